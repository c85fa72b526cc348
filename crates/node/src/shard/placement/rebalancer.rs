//! Spreads displaced actors out again once there is room, and takes actors off a machine that stays very slow. A
//! crowded one whose hypervisor takes much of its time gives up that share of them.
//!
//! An actor moves as in a drain: it finishes its calls, takes a checkpoint and is restored elsewhere. That may cost it
//! what a failure would. So one that has met no failure stays on a sound machine, and so does any whose recovery is more
//! than a checkpoint and a short replay. So does one that many call, since they would all wait.
//! See `journal/spreading-again.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use upwell_protocol::{Class, Duration, NodeId, PlacementMessage, SessionId, Shape, TaskId, Time, Want};
use upwell_scheduler::{Mobility, Schedulers};
use upwell_store::tables::WorkItem;

use super::demand::{mobility_of, shape_of};
use crate::context::Context;
use crate::shard::execution::Executor;
use crate::shard::log::ShardLog;

const LOOK_GAP: Duration = Duration::from_secs(1);
/// For the recoveries that filled the node to end first.
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// The same for those on other nodes, after any death. A move competes with them for the same links and cores.
const RECOVERY_TIME: Duration = Duration::from_secs(20);
/// Where deaths never cease, actors may move after this long, until the next.
const LONGEST_RECOVERY_TIME: Duration = Duration::from_secs(120);
/// A move must leave the other node less full than this one by one part in so many.
const LEAST_GAIN_ONE_IN: u32 = 8;
const SLOW_TIME: Duration = Duration::from_secs(30);
/// An actor takes no calls while it is about to move, so it stays if it has not got that far by then.
const PACKING_TIMEOUT: Duration = Duration::from_secs(5);
const SLOW_PACKING_TIMEOUT: Duration = Duration::from_secs(60);
/// It is then left alone for this long.
const RETRY_GAP: Duration = Duration::from_secs(300);
const MAX_MOVING: usize = 4;
/// Of those that have met no failure, from a machine that still works. Each pauses for as long as all their images take.
const MAX_SHED: usize = 2;
/// Since it last lost its machine.
const MAX_MOVES: u8 = 4;
const MAX_CHECKPOINT_BYTES: u64 = 256 << 20;
const LONGEST_REPLAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Rebalancer {
    /// No deadline is set for it, since the node's load is reported as often.
    look_at: Time,
    view_version: u64,
    living: usize,
    recovery: Range<Time>,
    overfull_since: Option<Time>,
    slow_since: Option<Time>,
    /// How many questions it has asked.
    asked: usize,
    /// Where each is going, and when that is given up.
    moving: BTreeMap<TaskId, (NodeId, Time)>,
    /// Those that were to move and did not, each with when it may be tried again.
    staying: BTreeMap<TaskId, Time>,
}

fn can_move(shard_log: &ShardLog, work_item: &WorkItem) -> bool {
    let checkpoint = work_item.actor.as_ref().and_then(|actor| actor.checkpoint.as_ref()?.blob());
    work_item.has_state()
        && work_item.has_one_thread()
        && !work_item.spec().keeps_no_history()
        && work_item.spec().group().is_none()
        && work_item.demand().resources.other.keys().all(|name| name == "memory")
        && work_item.current_chain().is_none()
        && !work_item.has_reserve()
        && work_item.moves <= MAX_MOVES
        && checkpoint.is_none_or(|blob| blob.size_bytes <= MAX_CHECKPOINT_BYTES)
        && mobility_of(work_item, shard_log.shard) > Mobility::Settled
}

fn is_shedding(executor: &Executor) -> bool {
    let local = &executor.worker_pool.local;
    local.is_robbed() && local.crowded_cores().is_some()
}

impl Rebalancer {
    /// Returns an actor that is to go now, with its worker and its new node.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        shard_log: &ShardLog,
        executor: &mut Executor,
    ) -> Option<(TaskId, SessionId, NodeId)> {
        if std::mem::replace(&mut self.view_version, cx.view.version) != cx.view.version
            && shard_log.shard.home() == cx.me()
        {
            let is_missing = cx.view.members.values().any(|member| !member.alive && member.info.takes_work());
            executor.worker_pool.local.set_machine_missing(is_missing);
            if std::mem::replace(&mut self.living, cx.view.living_nodes().count()) > self.living {
                let start = if self.recovery.contains(&cx.now) { self.recovery.start } else { cx.now };
                self.recovery = start..(cx.now + RECOVERY_TIME).min(start + LONGEST_RECOVERY_TIME);
            }
        }
        if self.look_at <= cx.now {
            self.look_at = cx.now + LOOK_GAP;
            self.look(cx, shard_log, executor);
            executor.worker_pool.local.set_staying(|actor| {
                self.staying.contains_key(&actor)
                    || executor.instances.get(&actor).is_some_and(|it| it.traffic.is_popular(cx.now))
                    || shard_log.tables().work_item(actor).is_some_and(|it| it.has_state() && !can_move(shard_log, it))
            });
        }
        while let Some((actor, (to, until))) = self.take_settled(cx.now, executor) {
            let Some(instance) = executor.instances.get_mut(&actor) else { continue };
            if cx.now < until
                && instance.schedule.replay_time() <= LONGEST_REPLAY
                && cx.view.working(to).is_some()
                && shard_log.tables().work_item(actor).is_some_and(|work_item| can_move(shard_log, work_item))
            {
                return Some((actor, instance.session, to));
            }
            instance.set_rebalancing(false);
            executor.alarms.insert((cx.now, actor));
            self.staying.insert(actor, cx.now + RETRY_GAP);
        }
        None
    }

    /// One that is ready to move, or will not be.
    fn take_settled(&mut self, now: Time, executor: &Executor) -> Option<(TaskId, (NodeId, Time))> {
        let is_settled = |actor: &TaskId, (_, until): &mut (NodeId, Time)| {
            let instance = executor.instances.get(actor).filter(|it| it.is_rebalancing() && now < *until);
            instance.is_none_or(|instance| instance.is_leaving() && executor.is_packed(instance))
        };
        self.moving.extract_if(.., is_settled).next()
    }

    fn look(&mut self, cx: &mut Context, shard_log: &ShardLog, executor: &Executor) {
        let load = executor.worker_pool.local.load();
        let since = |earlier: Option<Time>, holds: bool| holds.then_some(earlier.unwrap_or(cx.now));
        let is_slow = load.strain.is_starved || cx.view.slowness(cx.me()).is_some_and(|how| how.is_grave());
        self.slow_since = since(self.slow_since, is_slow);
        let is_crowded = executor.worker_pool.local.crowded_cores().is_some();
        self.overfull_since = since(self.overfull_since, is_crowded || load.strain.owed_cpu > 0);
        self.staying.retain(|_, until| cx.now < *until);

        let mut shapes = BTreeMap::<Shape, usize>::new();
        self.movable(cx, shard_log, executor).into_iter().for_each(|(_, shape)| *shapes.entry(shape).or_default() += 1);
        let turn = self.asked.checked_rem(shapes.len()).filter(|_| self.moving.is_empty());
        let Some((shape, count)) = turn.and_then(|turn| shapes.into_iter().nth(turn)) else { return };
        // Actors that have too few cores between them are better off wherever there are any.
        let lacking_cpu = load.strain.owed_cpu - load.capacity.cpu;
        let fewer = load.actors - load.actors / LEAST_GAIN_ONE_IN;
        let (count, actors) = match shape.resources.cpu {
            _ if self.has_been_slow(cx.now) => (count, None),
            cpu if cpu > 0 && lacking_cpu > 0 => (count.min(((lacking_cpu + cpu - 1) / cpu) as usize), None),
            _ if is_shedding(executor) => (count.min(MAX_SHED), Some(fewer)),
            _ => (count, Some(fewer)),
        };
        let want = Want { shape, count: count.min(MAX_MOVING) as u32, may_queue: false, spill_batch: None };
        if let Some(scheduler) = Schedulers::of(cx.view, cx.me()).nth(self.asked) {
            cx.send(scheduler, PlacementMessage::Rebalance { want, actors });
        }
        self.asked += 1;
    }

    fn has_been_slow(&self, now: Time) -> bool {
        self.slow_since.is_some_and(|since| now - since >= SLOW_TIME)
    }

    /// In the order of their IDs.
    fn movable(&self, cx: &Context, shard_log: &ShardLog, executor: &Executor) -> BTreeMap<TaskId, Shape> {
        let (local, has_been_slow) = (&executor.worker_pool.local, self.has_been_slow(cx.now));
        let is_settled = |since: Time| cx.now >= self.recovery.end.max(since + SETTLING_TIME);
        let is_overfull = self.overfull_since.is_some_and(is_settled);
        let is_wanted = (has_been_slow || is_overfull) && !executor.is_draining;
        let movable = executor.instances.iter().filter(|_| is_wanted).filter_map(|(actor, instance)| {
            let work_item = shard_log.tables().work_item(*actor)?;
            let may_move =
                (has_been_slow || is_shedding(executor) || local.taken_by(*actor)?.class == Class::DisplacedActor)
                    && (has_been_slow || !instance.traffic.is_popular(cx.now))
                    && !self.staying.contains_key(actor)
                    && !instance.is_leaving()
                    && !instance.is_restoring()
                    && !instance.is_catching_up(work_item);
            (may_move && can_move(shard_log, work_item)).then(|| (*actor, shape_of(work_item)))
        });
        movable.collect()
    }

    pub fn handle_vacancies(
        &mut self,
        cx: &Context,
        shard_log: &ShardLog,
        executor: &mut Executor,
        shape: &Shape,
        grants: Vec<(NodeId, u32)>,
    ) {
        let others = grants.into_iter().filter(|(node, _)| *node != cx.me());
        let places = others.flat_map(|(node, count)| (0..count).map(move |_| node));
        let actors = self.movable(cx, shard_log, executor).into_iter().filter(|(_, its)| its == shape);
        let until = cx.now + if self.has_been_slow(cx.now) { SLOW_PACKING_TIMEOUT } else { PACKING_TIMEOUT };
        for ((actor, _), to) in actors.zip(places).take(MAX_MOVING.saturating_sub(self.moving.len())) {
            self.moving.insert(actor, (to, until));
            executor.instances.entry(actor).and_modify(|instance| instance.set_rebalancing(true));
            executor.alarms.insert((cx.now, actor));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.moving.values().map(|(_, until)| *until).min()
    }
}
