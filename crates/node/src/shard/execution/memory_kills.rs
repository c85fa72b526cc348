//! What follows when a worker is killed for the memory that it takes.
//!
//! If other tasks took much beside it, their functions are *hungry*, and fewer such tasks run at once. That death is
//! free. So is that of a task or actor beside large actors, which pauses and moves on, for as long as it has machines
//! to try or one is away. A step that keeps being killed with nobody else to blame tries other machines, and then fails,
//! however many retries it has.

use upwell_protocol::session::Warning;
use upwell_protocol::{Demand, Duration, Failure, Map, NodeId, ObjectId, Placement, SessionId, Set, TaskId, Time};
use upwell_store::tables::{Record, StepId, WorkItem};

use super::{Attempt, Executor};
use crate::MemoryKill;
use crate::context::Context;
use crate::shard::log::ShardLog;

/// At one point of one step.
const MAX_KILLS: u32 = 8;
/// An actor tries another machine after so many, and a task after one, unless it has been passed on this often.
const KILLS_BEFORE_MOVING: u32 = 2;
const MAX_MOVES: usize = 16;
const MAX_FREE_KILLS: u32 = 16;
/// Something other than the kernel may keep a limit. Its kills come at sizes that differ by less than one part in this
/// many.
const SAME_SIZE_RATIO: u64 = 8;
/// One more hungry task is let in once this many have finished for each that may run.
const FINISHES_PER_PLACE: usize = 16;
/// A task that has been blocked for this long may be waiting for one that is held back, so it gives up its place.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a work item that was crowded out waits. It doubles with each of its kills here, until it has long had none.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct MemoryKills {
    /// Of the workers whose deaths are about to be handled.
    pub reports: Map<SessionId, MemoryKill>,
    series: Map<TaskId, Series>,
    limit: Option<Limit>,
    /// The work items that are to try other nodes.
    pub leaving: Vec<(TaskId, NodeId)>,
    pauses: Vec<Pause>,
    /// When each work item's latest began, and its length.
    last_pauses: Map<TaskId, (Time, Duration)>,
    /// Those whose latest began while a machine was away. Once it is back they go round again, however often they have.
    awaiting: Set<TaskId>,
}

/// Of a work item that actors have crowded out.
struct Pause {
    id: TaskId,
    until: Time,
    /// The nodes that it could have gone to. Any other ends the pause.
    known: Vec<NodeId>,
}

/// The kills of one job since it last got any further.
#[derive(Clone, Copy, Default)]
struct Series {
    /// The index of its first open step, and that step's outputs.
    point: (u64, u64),
    peak_bytes: u64,
    kills: u32,
    free_kills: u32,
}

#[derive(Default)]
struct Limit {
    /// By their code.
    hungry: Set<ObjectId>,
    places: usize,
    /// With more than this, there is no limit any more.
    most_places: usize,
    finishes: usize,
    /// When each blocked hungry task was first seen so, and how many outputs it had made.
    blocked: Map<TaskId, (Time, u64)>,
    review_at: Time,
}

impl Limit {
    fn covers(&self, shard_log: &ShardLog, task: TaskId) -> bool {
        code_of(shard_log, task).is_some_and(|code| self.hungry.contains(&code))
    }
}

fn code_of(shard_log: &ShardLog, task: TaskId) -> Option<ObjectId> {
    shard_log.tables().work_item(task).filter(|work_item| work_item.actor.is_none())?.spec().code()
}

impl MemoryKills {
    pub fn is_paused(&self, id: TaskId) -> bool {
        self.pauses.iter().any(|pause| pause.id == id)
    }

    pub fn end_pauses(&mut self, cx: &Context, shard_log: &ShardLog) {
        self.pauses.retain(|Pause { id, until, known }| {
            let Some(work_item) = shard_log.tables().work_item(*id).filter(|it| !it.is_dead()) else { return false };
            let others = other_machines(cx, work_item);
            let newcomer = others.iter().copied().find(|node| known.binary_search(node).is_err());
            let is_over = newcomer.is_some() || *until <= cx.now;
            // Waiting work would take any resources but cores that it left, so it gives its neighbours a second chance.
            let is_first = self.last_pauses.get(id).is_some_and(|(_, length)| *length == FIRST_PAUSE);
            let stays = is_first && !work_item.demand().resources.other.is_empty();
            let next = newcomer.or(next_of(cx, &others).filter(|_| !stays));
            self.leaving.extend(next.filter(|_| is_over).map(|node| (*id, node)));
            !is_over
        });
    }

    /// Returns when the pause ends.
    fn pause(&mut self, now: Time, id: TaskId, known: Vec<NodeId>) -> Time {
        // It may have paused on each of the others meanwhile.
        let memory = LONGEST_PAUSE * (2 + known.len() as u32);
        self.last_pauses.retain(|_, (began, _)| now - *began < memory);
        self.awaiting.retain(|id| self.last_pauses.contains_key(id));
        let length = self.last_pauses.get(&id).map_or(FIRST_PAUSE, |(_, last)| (*last * 2).min(LONGEST_PAUSE));
        self.last_pauses.insert(id, (now, length));
        let until = now + length;
        self.pauses.push(Pause { id, until, known });
        until
    }

    /// It has got further.
    pub fn forget(&mut self, id: TaskId) {
        self.series.remove(&id);
    }

    pub fn note_finish(&mut self, code: ObjectId) {
        let Some(limit) = self.limit.as_mut().filter(|limit| limit.hungry.contains(&code)) else { return };
        limit.finishes += 1;
        if limit.finishes >= FINISHES_PER_PLACE * limit.places {
            (limit.places, limit.finishes) = (limit.places + 1, 0);
        }
        self.limit.take_if(|limit| limit.places > limit.most_places);
    }
}

/// Whether the task must wait for a place. It never waits for those that are less deep, which may be its ancestors.
pub(super) fn holds_back(now: Time, shard_log: &ShardLog, executor: &mut Executor, work_item: &WorkItem) -> bool {
    let id = work_item.spec().id;
    let Some(limit) = executor.memory_kills.limit.as_mut().filter(|limit| limit.covers(shard_log, id)) else {
        return false;
    };
    let is_rival =
        |attempt: &&Attempt| attempt.loan.depth() >= work_item.depth && limit.covers(shard_log, attempt.step.work_item);
    let (mut blocked, mut taken) =
        (Map::default(), executor.workers.restoring_tasks().filter(|(_, it)| limit.covers(shard_log, *it)).count());
    for attempt in executor.attempts.values().filter(is_rival) {
        let earlier = limit.blocked.get(&attempt.step.work_item).filter(|(_, outputs)| *outputs == attempt.outputs());
        let since = earlier.filter(|_| attempt.loan.is_blocked()).map_or(now, |(since, _)| *since);
        blocked.extend((attempt.loan.is_blocked()).then_some((attempt.step.work_item, (since, attempt.outputs()))));
        taken += usize::from(now - since < BLOCKED_TIMEOUT);
    }
    limit.blocked = blocked;
    if taken >= limit.places && limit.review_at <= now {
        limit.review_at = now + BLOCKED_TIMEOUT;
        executor.alarms.insert((limit.review_at, id));
    }
    taken >= limit.places
}

/// For a worker that has died. Returns whether that is dealt with, so that it is to count as no crash.
pub(super) fn handle(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &mut Executor,
    worker: SessionId,
    kill: MemoryKill,
) -> bool {
    let Some((id, work_item)) =
        executor.work_item_on(worker).and_then(|id| Some((id, shard_log.tables().work_item(id)?)))
    else {
        return false;
    };
    let has_made_room = make_room(shard_log, executor, id, &kill.rivals);
    let (driver, subject) = (work_item.spec().driver, work_item.spec().label.clone());
    let may_restart = work_item.demand().max_retries > 0 && !work_item.spec().keeps_no_history();
    let is_crowded_out = kill.rivals.iter().any(|rival| executor.actor_on(*rival).is_some());
    if may_restart && is_crowded_out && (work_item.actor.is_some() || !has_made_room) {
        let others = other_machines(cx, work_item);
        let away = cx.view.listed_members().find(|member| !member.alive && member.info.takes_work());
        let has_awaited = executor.memory_kills.awaiting.remove(&id);
        let may_move = !others.is_empty() && (has_awaited || usize::from(work_item.moves) <= max_moves(&others));
        if away.is_some() || may_move {
            executor.alarms.insert((executor.memory_kills.pause(cx.now, id, others), id));
            executor.memory_kills.awaiting.extend(away.map(|_| id));
            let ending = away.map(|member| member.info.peer.node).map(|node| {
                format!(" It cannot fail while node {node} may return, which `upwell forget {node}` rules out.")
            });
            let text = format!(
                "Node {} has too little memory for {subject} beside its other actors. It will be tried again, ever less \
                 often, and at once if a node joins. Reserve what each needs by the option `memory`.{}",
                cx.me(),
                ending.unwrap_or_default()
            );
            shard_log.commit(cx, Record::Warn(driver, Warning { key: format!("out of memory:{subject}"), text }));
            return true;
        }
    }
    let index = work_item.indices().find(|index| work_item.is_open(*index) && work_item.unwinding(*index).is_none());
    let Some((index, step)) = index.and_then(|index| Some((index, work_item.step(index)?))) else { return false };
    let outputs = executor.attempts.get(&step.spec.id).map_or(0, |attempt| attempt.outputs());

    let all = &mut executor.memory_kills.series;
    all.retain(|work_item, _| shard_log.tables().work_item(*work_item).is_some());
    let series = all.entry(id).or_default();
    let is_alike = kill.is_certain || series.peak_bytes.abs_diff(kill.peak_bytes) < kill.peak_bytes / SAME_SIZE_RATIO;
    if index != series.point.0 || outputs > series.point.1 || !is_alike {
        *series = Series { point: (index, outputs), peak_bytes: kill.peak_bytes, ..Series::default() };
    }
    let (is_task, max_retries) = (work_item.actor.is_none(), work_item.demand().max_retries);
    if has_made_room && is_task && max_retries > 0 && series.free_kills < MAX_FREE_KILLS {
        series.free_kills += 1;
        let text = format!(
            "Node {} ran out of memory, so it now runs fewer tasks such as {subject} at once. To spare them being \
             killed and run again, reserve what each needs by the option `memory`.",
            cx.me()
        );
        shard_log.commit(cx, Record::Warn(driver, Warning { key: format!("out of memory:{subject}"), text }));
        return true;
    }
    series.kills += 1;
    // A task that dies in loading its arguments has not begun, and so has used no retry.
    let is_out_of_retries = match is_task {
        true => work_item.is_last_attempt(0, outputs) || series.kills > max_retries,
        false => work_item.is_last_attempt(index, outputs) && series.kills > 1 && !work_item.has_state_to_lose(),
    };
    if series.kills < MAX_KILLS && !(kill.is_certain && is_out_of_retries) {
        if (is_task || series.kills >= KILLS_BEFORE_MOVING) && kill.is_certain {
            executor.memory_kills.leaving.extend(next_machine(cx, work_item).map(|node| (id, node)));
        }
        return false;
    }
    let record = failure_of(StepId { work_item: id, index }, &step.spec.label, series.kills, &kill);
    shard_log.commit(cx, record);
    true
}

/// Nothing says how much memory another machine has free, so those that could take the work item are tried in turn.
fn next_machine(cx: &Context, work_item: &WorkItem) -> Option<NodeId> {
    let others = other_machines(cx, work_item);
    // An actor may have moved any number of times for other reasons.
    let for_memory = if work_item.actor.is_some() { work_item.crashes() / KILLS_BEFORE_MOVING } else { u32::MAX };
    let moves = for_memory.min(work_item.moves.into()) as usize;
    next_of(cx, &others).filter(|_| moves <= max_moves(&others))
}

/// The nodes of other machines that could take the work item, in order.
fn other_machines(cx: &Context, work_item: &WorkItem) -> Vec<NodeId> {
    let Demand { resources, constraints, placement, .. } = work_item.demand();
    let is_bound = constraints.bundle_slot.is_some() || matches!(placement, Placement::Node { soft: false, .. });
    let Some(here) = cx.view.living(cx.me()).filter(|_| !is_bound) else { return Vec::new() };
    let suits = constraints.filter(cx.view, resources);
    let others = cx.view.working_nodes().filter(|info| info.machine != here.machine && info.takes_work());
    others.filter(|info| info.resources.covers(resources) && suits(info)).map(|info| info.peer.node).collect()
}

fn next_of(cx: &Context, others: &[NodeId]) -> Option<NodeId> {
    others.iter().find(|node| **node > cx.me()).or(others.first()).copied()
}

fn max_moves(others: &[NodeId]) -> usize {
    (2 * others.len()).min(MAX_MOVES)
}

/// Ends the rivals that are idle, and limits those that run tasks. Returns whether there were any of either.
fn make_room(shard_log: &ShardLog, executor: &mut Executor, victim: TaskId, rivals: &[SessionId]) -> bool {
    let idle: Vec<_> = rivals.iter().copied().filter(|worker| executor.work_item_on(*worker).is_none()).collect();
    for &worker in &idle {
        executor.worker_pool.withhold(worker);
        executor.worker_pool.retire(worker);
    }
    let mut codes: Vec<_> =
        rivals.iter().filter_map(|worker| code_of(shard_log, executor.work_item_on(*worker)?)).collect();
    if codes.is_empty() {
        return !idle.is_empty();
    }
    codes.extend(code_of(shard_log, victim));
    let limit = executor.memory_kills.limit.get_or_insert_with(|| Limit { places: usize::MAX, ..Limit::default() });
    (limit.places, limit.finishes) = (limit.places.min(codes.len() - 1).max(1), 0);
    limit.most_places = limit.most_places.max(codes.len());
    limit.hungry.extend(codes);
    true
}

/// It is no variant of its own, since a worker that has been restored from an old image must be able to read it.
fn failure_of(step: StepId, label: &str, crashes: u32, kill: &MemoryKill) -> Record {
    let (size_mb, doubt) = (kill.peak_bytes >> 20, if kill.is_certain { "" } else { "probably " });
    let cure = match step.index {
        0 => "make it need less, or ask for a larger machine by the option `memory`",
        _ => "a recovery brings back all that an actor has leaked, but `recovery=\"restart\"` starts it afresh",
    };
    let function = format!("{label} ({doubt}out of memory at {size_mb} MB: {cure})");
    match step.index {
        0 => Record::Fail { work_item: step.work_item, failure: Failure::WorkerCrashed { function, crashes } },
        _ => Record::Skip { step, failure: Failure::CallCrashed { function, crashes } },
    }
}
