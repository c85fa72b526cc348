//! The brief children that a worker keeps to itself, instead of submitting them.
//!
//! A declared child of a declared task follows from its parent's lineage, and so does its result. Until some request
//! names it, nobody outside the worker can know of it. So it waits here, runs in whichever thread asks for its value,
//! and costs the node nothing. The first request that names it makes it an ordinary task, at whatever stage it has reached.

mod pace;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use upwell_protocol::session::{Child, Finish, Op, Run, Stage};
use upwell_protocol::{
    Conditions, Demand, Digest, Duration, Kind, Map, ObjectId, Placement, Resources, Spec, TaskId, Time, Value,
    earliest,
};

pub use self::pace::MOST_KEPT_WORK;
use self::pace::{Pace, TRIFLE};

/// Children that nobody has asked for are submitted after this long, plus the time that it takes to make and run them.
const PATIENCE: Duration = Duration::from_millis(50);
/// Each time that a child has run for this long, more of those behind it are submitted: this many, and then four times as
/// many as before. It may only have lost its core for a moment, and submitting thousands would take far longer than that.
const STALL: Duration = Duration::from_millis(2);
const FIRST_RESCUE: usize = 16;
const MAX_WAITING_BYTES: usize = 32 << 20;
/// About what a child takes up, beyond its arguments.
const OVERHEAD_BYTES: usize = 512;
/// Trifles count as no work, so only this keeps them from delaying a parent that runs them unasked.
const MAX_PASTIME: usize = 16;
const FIRST_SWEEP: usize = 4096;

/// Requests that the node must be sent, in order, each with the step that it is made within.
pub type News = Vec<(TaskId, Op)>;

#[derive(Default)]
pub struct Nursery {
    /// The declared tasks that the node knows to be running here.
    parents: Map<TaskId, Parent>,
    /// By the ID of each function's code.
    paces: Map<ObjectId, Pace>,
    waiting: BTreeMap<TaskId, Kept>,
    backlog: Backlog,
    /// There is one at most, so children add at most one busy core to their parents'.
    running: Option<(Kept, Watch)>,
    finished: Map<TaskId, (Kept, Finish)>,
    /// How many of `finished` still had refs at the last sweep.
    survivors: usize,
    /// Threads that steps have started read values in this process, so a child may have one waiting for it.
    has_other_readers: bool,
}

#[derive(Default)]
struct Parent {
    /// How many declared tasks it has made, kept or not.
    children: u64,
    may_keep: bool,
    environment: u64,
    /// Its node must then see all its reads, since they end its streaks and bookings.
    has_called: bool,
}

struct Kept {
    /// Each ref to a result shares this.
    spec: Arc<Spec>,
    digest: Digest,
    parent: TaskId,
    place: u64,
    /// How much it adds to the backlog.
    work: Duration,
}

struct Watch {
    began: Time,
    stalls_at: Time,
    next_rescue: usize,
}

#[derive(Default)]
struct Backlog {
    work: Duration,
    size_bytes: usize,
    due_at: Time,
}

/// Whether the task asks for nothing that running in its parent's stead could not give it.
fn is_keepable(spec: &Spec, environment: u64) -> bool {
    let Spec { kind, needs, refs, deterministic, extras, id: _, driver: _, label: _, args: _, returns: _ } = spec;
    let Kind::Task(Demand { resources, placement, max_retries, terms }) = kind else { return false };
    let is_usual = **terms == Conditions { environment, ..Conditions::default() };
    let is_plain = is_usual && *placement == Placement::Anywhere && Resources::cpus(1).covers(resources);
    is_plain && *deterministic && *max_retries > 0 && needs.len() == 1 && refs.is_empty() && extras.is_none()
}

impl Kept {
    fn code(&self) -> ObjectId {
        self.spec.needs[0]
    }

    fn size_bytes(&self) -> usize {
        self.spec.args.len() + OVERHEAD_BYTES
    }

    fn submission(self, stage: Stage) -> (TaskId, Op) {
        let child = Some(Child { place: self.place, stage });
        (self.parent, Op::Submit { spec: self.spec, digest: self.digest, child })
    }
}

impl Nursery {
    /// The worker begins a step that its node sent.
    pub fn handle_run(&mut self, run: &Run) {
        if run.spec.is_declared_task() {
            // A child's crash would look like its parent's.
            let may_keep = run.unhurried && run.gpus.is_empty();
            let environment = run.spec.demand().map_or(0, |demand| demand.terms.environment);
            self.parents.insert(run.spec.id, Parent { may_keep, environment, ..Parent::default() });
        }
    }

    pub fn handle_brief(&mut self, code: ObjectId, value: Value, takes: Duration) {
        self.paces.entry(code).and_modify(|pace| pace.learn(value, takes));
    }

    /// The task relies on state of its process that a child could disturb.
    pub fn keep_apart(&mut self, parent: TaskId) {
        self.parents.entry(parent).and_modify(|parent| parent.may_keep = false);
    }

    /// Keeps the child, unless it is better submitted. The parent must be implied, and not replaying.
    pub fn keep(&mut self, now: Time, parent: TaskId, spec: &Arc<Spec>, digest: Digest) -> bool {
        let Some(state) = self.parents.get_mut(&parent).filter(|it| it.may_keep && is_keepable(spec, it.environment))
        else {
            return false;
        };
        let Some(work) = self.paces.entry(spec.needs[0]).or_default().offer() else { return false };
        let (backlog, child) =
            (&mut self.backlog, Kept { spec: spec.clone(), digest, parent, place: state.children, work });
        if backlog.work + work > MOST_KEPT_WORK || backlog.size_bytes + child.size_bytes() > MAX_WAITING_BYTES {
            return false;
        }
        state.children += 1;
        backlog.due_at = if self.waiting.is_empty() { now + PATIENCE } else { backlog.due_at + 2 * TRIFLE };
        (backlog.work, backlog.size_bytes) = (backlog.work + work, backlog.size_bytes + child.size_bytes());
        self.waiting.insert(spec.id, child);
        true
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_none() && self.finished.is_empty()
    }

    pub fn is_waiting(&self, id: TaskId) -> bool {
        self.waiting.contains_key(&id)
    }

    /// The children that a parent might as well run now, since it would otherwise be idle for this long.
    pub fn pastime(&self, parent: TaskId, idle: Duration) -> impl Iterator<Item = TaskId> {
        let fits = !self.has_other_readers && self.backlog.work < idle;
        let own = self.waiting.values().take(if fits { MAX_PASTIME } else { 0 }).filter(move |it| it.parent == parent);
        own.map(|child| child.spec.id)
    }

    /// The order to run a waiting child, for its parent or, with `None`, for a thread that declared code started.
    pub fn start(&mut self, now: Time, reader: Option<TaskId>, id: TaskId) -> Option<Run> {
        let child = self.waiting.get(&id).filter(|_| self.running.is_none())?;
        let is_welcome = reader.is_none_or(|reader| reader == child.parent) && self.parents[&child.parent].may_keep;
        let code = self.paces.get_mut(&child.code()).filter(|_| is_welcome)?.start(child.work)?;
        let child = self.take_waiting(id)?;
        let run = Run::implied(child.spec.clone(), vec![code]);
        self.running = Some((child, Watch { began: now, stalls_at: now + STALL, next_rescue: FIRST_RESCUE }));
        Some(run)
    }

    /// Keeps the results of the running child, if they are small and have no refs. Any others come back.
    pub fn finish(&mut self, id: TaskId, finish: Finish) -> Option<Finish> {
        let is_plain = || finish.results.iter().all(|value| value.holds().next().is_none());
        let Some((child, _)) = self.running.take_if(|(child, _)| child.spec.id == id && is_plain()) else {
            return Some(finish);
        };
        self.paces.entry(child.code()).and_modify(|pace| pace.note(Duration::from_micros(finish.took_us.into())));
        if self.finished.len() >= FIRST_SWEEP.max(2 * self.survivors) {
            self.finished.retain(|_, (child, _)| Arc::strong_count(&child.spec) > 1);
            self.survivors = self.finished.len();
        }
        self.finished.insert(id, (child, finish));
        None
    }

    /// A result that the reader may be shown without asking the node.
    pub fn value(&self, reader: Option<TaskId>, object: ObjectId) -> Option<&Value> {
        let (child, finish) = self.finished.get(&object.task)?;
        let may_read = reader.is_none_or(|reader| reader == child.parent && !self.parents[&reader].has_called);
        finish.results.get(object.index as usize).filter(|_| may_read)
    }

    /// Must see every request before it is sent. Returns those that must go first.
    pub fn precede(&mut self, within: Option<TaskId>, op: &mut Op) -> News {
        let mut news = News::new();
        if !self.is_empty() {
            within.into_iter().for_each(|step| self.reveal(step, &mut news));
            op.for_each_named(|object| self.reveal(object.task, &mut news));
        }
        match (within.and_then(|step| Some((step, self.parents.get_mut(&step)?))), op) {
            (Some((_, parent)), Op::Submit { spec, child, .. }) if spec.is_declared_task() => {
                let pace = spec.code().filter(|_| parent.may_keep).and_then(|code| self.paces.get_mut(&code));
                let stage = if pace.is_some_and(Pace::asks) { Stage::Asking } else { Stage::Waiting };
                *child = Some(Child { place: parent.children, stage });
                parent.children += 1;
            }
            (Some((_, parent)), Op::Submit { spec, .. }) => parent.has_called |= matches!(spec.kind, Kind::Call(_)),
            (Some((step, _)), Op::Finish(_) | Op::Withdraw) => {
                self.reveal_unfinished(|child| child.parent == step, &mut news);
                self.finished.retain(|_, (child, _)| child.parent != step);
                self.parents.remove(&step);
            }
            (_, Op::Get(_)) => self.has_other_readers |= within.is_none(),
            (_, Op::Release(objects)) => objects.iter().for_each(|code| self.forget(*code, &mut news)),
            _ => {}
        }
        news
    }

    /// When [`Nursery::poll`] will have news, unless things move on.
    pub fn deadline(&self) -> Option<Time> {
        let stalls_at = self.running.as_ref().filter(|_| !self.waiting.is_empty()).map(|(_, watch)| watch.stalls_at);
        earliest([stalls_at, self.patience_ends_at()])
    }

    fn patience_ends_at(&self) -> Option<Time> {
        let for_running = self.running.as_ref().map(|(_, watch)| watch.began + PATIENCE);
        earliest([for_running, (!self.waiting.is_empty()).then_some(self.backlog.due_at)])
    }

    pub fn poll(&mut self, now: Time) -> News {
        let mut news = News::new();
        if self.patience_ends_at().is_some_and(|at| at <= now) {
            self.reveal_unfinished(|_| true, &mut news);
        } else if let Some((_, watch)) = self.running.as_mut().filter(|(_, watch)| watch.stalls_at <= now) {
            let rescued: Vec<_> = self.waiting.keys().copied().take(watch.next_rescue).collect();
            (watch.stalls_at, watch.next_rescue) = (now + STALL, watch.next_rescue.saturating_mul(4));
            rescued.into_iter().for_each(|id| self.reveal(id, &mut news));
        }
        news
    }

    /// The code is about to be let go of, so only the node can hold it for these children.
    fn forget(&mut self, code: ObjectId, news: &mut News) {
        if self.paces.remove(&code).is_some() {
            self.reveal_unfinished(|child| child.code() == code, news);
            let wanted = |child: &Kept| child.code() == code && Arc::strong_count(&child.spec) > 1;
            let mut finished: Vec<_> =
                self.finished.iter().filter(|(_, it)| wanted(&it.0)).map(|(id, _)| *id).collect();
            finished.sort_unstable();
            finished.into_iter().for_each(|id| self.reveal(id, news));
        }
    }

    fn reveal_unfinished(&mut self, is_chosen: impl Fn(&Kept) -> bool, news: &mut News) {
        let unfinished = self.running.iter().map(|(child, _)| child).chain(self.waiting.values());
        let chosen: Vec<_> = unfinished.filter(|child| is_chosen(child)).map(|child| child.spec.id).collect();
        chosen.into_iter().for_each(|id| self.reveal(id, news));
    }

    /// Makes an ordinary task of the child, if it is kept.
    fn reveal(&mut self, id: TaskId, news: &mut News) {
        if let Some(child) = self.take_waiting(id) {
            let asks = self.paces.get_mut(&child.code()).is_some_and(Pace::note_unwanted);
            news.push(child.submission(if asks { Stage::Asking } else { Stage::Waiting }));
        } else if let Some((child, _)) = self.running.take_if(|(child, _)| child.spec.id == id) {
            self.paces.entry(child.code()).and_modify(Pace::doubt);
            self.parents.insert(id, Parent::default());
            news.push(child.submission(Stage::Begun));
        } else if let Some((child, finish)) = self.finished.remove(&id) {
            news.extend([child.submission(Stage::Begun), (id, Op::Finish(finish))]);
        }
    }

    fn take_waiting(&mut self, id: TaskId) -> Option<Kept> {
        let child = self.waiting.remove(&id)?;
        self.backlog.work -= child.work;
        self.backlog.size_bytes -= child.size_bytes();
        Some(child)
    }
}
