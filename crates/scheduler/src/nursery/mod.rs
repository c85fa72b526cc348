//! The brief children that a worker keeps to itself, instead of submitting them.
//!
//! A declared child of a declared task follows from its parent's lineage, and so does its result. Until some request
//! names it, nobody outside the worker can know of it. So it waits here, runs in whichever thread asks for its value,
//! and costs the node nothing. The first request that names it makes it an ordinary task,
//! at whatever stage it has reached.

mod litters;
mod pace;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use upwell_protocol::session::{Child, Finish, Op, Run, Stage};
use upwell_protocol::{
    Body, Conditions, Demand, Digest, Duration, Kind, Map, ObjectId, Placement, Resources, Spec, TaskId, Time, Value,
    earliest,
};

pub use self::litters::Newborn;
use self::litters::{Kept, Litter, Litters, State};
use self::pace::Pace;
use crate::cost::SUBMIT_WORK;

/// Children that nobody has asked for are submitted after this long, plus the time that it takes to make and run them.
const PATIENCE: Duration = Duration::from_millis(50);
/// Each time that a child has run for this long, more of those behind it are submitted: this many, and then four times
/// as many as before. It may only have lost its core for a moment,
/// and submitting thousands would take far longer than that.
const STALL: Duration = Duration::from_millis(2);
const FIRST_RESCUE: usize = 16;
const MAX_WAITING_BYTES: usize = 32 << 20;

/// Requests that the node must be sent, in order, each with the step that it is made within.
pub type News = Vec<(TaskId, Op)>;

pub struct Nursery {
    /// The declared tasks that the node knows to be running here.
    parents: Map<TaskId, Parent>,
    /// By the ID of each function's code.
    paces: Map<ObjectId, Pace>,
    litters: Litters,
    /// The most work that may wait here, as the node last said.
    allowance: Duration,
    /// When the waiting children have waited too long.
    due_at: Time,
    /// There is one at most, so children add at most one busy core to their parents'.
    running: Option<Running>,
    /// A submission's digest, from [`Newborn::seed`] and its arguments. Only a child that is revealed needs one.
    digest_of: fn(Digest, &[u8]) -> Digest,
}

#[derive(Default)]
struct Parent {
    /// How many declared tasks it has made, kept or not.
    children: u64,
    may_keep: bool,
    environment: u64,
    /// Its node must then see all its reads, since they end its exclusive sessions.
    has_called: bool,
}

struct Running {
    id: TaskId,
    began: Time,
    stalls_at: Time,
    next_rescue: usize,
}

/// Whether the task asks for nothing that running in its parent's stead could not give it.
fn is_keepable(spec: &Spec, environment: u64) -> bool {
    let Spec { kind, needs, refs, deterministic, extras, returns, id: _, driver: _, runs_ahead: _, label: _, args: _ } =
        spec;
    let Kind::Task(Demand { resources, placement, max_retries, terms, on_divergence: _ }) = kind else { return false };
    let is_usual = **terms == Conditions { environment, ..Conditions::default() };
    let is_plain = is_usual && *placement == Placement::Anywhere && Resources::cpus(1).covers(resources);
    let stands_alone = needs.len() == 1 && refs.is_empty();
    is_plain && stands_alone && *deterministic && *max_retries > 0 && *returns == 1 && extras.is_none()
}

impl Nursery {
    pub fn new(digest_of: fn(Digest, &[u8]) -> Digest) -> Self {
        let (parents, paces, litters, allowance, due_at, running) = Default::default();
        Nursery { parents, paces, litters, allowance, due_at, running, digest_of }
    }

    /// The worker begins a step that its node sent.
    pub fn handle_run(&mut self, run: &Run) {
        if run.spec.is_declared_task() {
            // A child's crash would look like its parent's.
            let may_keep = run.unhurried && run.gpus.is_empty();
            let environment = run.spec.demand().map_or(0, |demand| demand.terms.environment);
            self.parents.insert(run.spec.id, Parent { may_keep, environment, ..Parent::default() });
        }
    }

    pub fn handle_brief(&mut self, code: ObjectId, value: Value, takes: Duration, allowance: Duration) {
        self.allowance = allowance;
        self.paces.entry(code).and_modify(|pace| pace.learn(value, takes));
    }

    /// The task relies on state of its process that a child could disturb.
    pub fn keep_apart(&mut self, parent: TaskId) {
        self.parents.entry(parent).and_modify(|parent| parent.may_keep = false);
    }

    /// The step has drawn something that a re-run would not. If it is a kept child, its result must be logged after all.
    pub fn handle_entropy(&mut self, step: TaskId) -> News {
        let mut news = News::new();
        self.reveal(step, &mut news);
        news
    }

    /// Keeps the child, unless it is better submitted, and returns what each ref to its result must share. The parent
    /// must be implied, and not replaying. `spec` makes the child's, without its arguments.
    pub fn keep(&mut self, now: Time, child: Newborn, spec: impl FnOnce() -> Spec) -> Option<Arc<Spec>> {
        let parent = self.parents.get_mut(&child.parent).filter(|parent| parent.may_keep)?;
        let open = self.litters.open_to(&child);
        let spec = open.is_none().then(spec);
        if spec.as_ref().is_some_and(|spec| !is_keepable(spec, parent.environment)) {
            return None;
        }
        let work = self.paces.entry(child.code).or_default().offer()?;
        let backlog = self.litters.backlog();
        let has_room = backlog.work + work <= self.allowance && backlog.size_bytes <= MAX_WAITING_BYTES;
        if !has_room {
            return None;
        }
        let spec = spec.or_else(|| {
            let unlike = open.filter(|litter| litter.work != work)?;
            Some(Spec { id: child.id, ..Spec::clone(&unlike.spec) })
        });
        let new = spec.map(|spec| Litter::new(&child, spec, parent.children, work));
        parent.children += 1;
        self.due_at = if self.litters.has_waiting() { self.due_at + 2 * SUBMIT_WORK } else { now + PATIENCE };
        Some(self.litters.add(child.args, new))
    }

    pub fn is_empty(&self) -> bool {
        self.litters.is_empty()
    }

    pub fn is_waiting(&self, id: TaskId) -> bool {
        self.litters.get(id).is_some_and(|child| *child.state() == State::Waiting)
    }

    /// The order to run a waiting child, for its parent or, with `None`, for a thread that declared code started.
    pub fn start(&mut self, now: Time, reader: Option<TaskId>, id: TaskId) -> Option<Run> {
        let child = self.litters.get(id).filter(|child| self.running.is_none() && *child.state() == State::Waiting)?;
        let Litter { parent, work, .. } = *child.litter;
        let is_welcome = reader.is_none_or(|reader| reader == parent) && self.parents[&parent].may_keep;
        let code = self.paces.get_mut(&child.litter.code()).filter(|_| is_welcome)?.start(work)?.clone();
        self.running = Some(Running::new(now, id));
        Some(Run::implied(self.litters.start(id).spec(), vec![code]))
    }

    /// Keeps the result of the running child, if it is small and has no refs. Any other finish comes back.
    pub fn finish(&mut self, id: TaskId, finish: Finish) -> Option<Finish> {
        let [Value { body: Body::Inline(result), refs, .. }] = &finish.results[..] else { return Some(finish) };
        if self.running.take_if(|running| running.id == id && refs.is_empty()).is_none() {
            return Some(finish);
        }
        let code = self.litters.finish(id, result, finish.took_us).litter.code();
        self.paces.entry(code).and_modify(|pace| pace.note(Duration::from_micros(finish.took_us.into())));
        None
    }

    /// Finishes the running child and starts the one after it, whose order differs only in its ID and in the arguments
    /// that this returns. Does nothing unless `next` is that child, and can start.
    pub fn go_on(&mut self, now: Time, id: TaskId, result: &[u8], next: TaskId) -> Option<&[u8]> {
        let took = now - self.running.as_ref().filter(|running| running.id == id)?.began;
        let follows = next == TaskId { position: id.position + 1, ..id };
        let child = self.litters.get(next).filter(|it| follows && it.index > 0 && *it.state() == State::Waiting)?;
        let pace = self.paces.get_mut(&child.litter.code()).filter(|_| self.parents[&child.litter.parent].may_keep)?;
        pace.start(child.litter.work)?;
        pace.note(took);
        self.litters.finish(id, result, took.as_micros().try_into().unwrap_or(u32::MAX));
        self.running = Some(Running::new(now, next));
        Some(self.litters.start(next).args())
    }

    /// A result that the reader may be shown without asking the node.
    pub fn value(&self, reader: Option<TaskId>, object: ObjectId) -> Option<&[u8]> {
        let child = self.litters.get(object.task).filter(|_| object.index == 0)?;
        let may_read = |reader| reader == child.litter.parent && !self.parents[&reader].has_called;
        child.result().filter(|_| reader.is_none_or(may_read))
    }

    /// Whether the node must be asked for all that the step reads.
    pub fn must_see_reads_of(&self, step: TaskId) -> bool {
        self.parents.get(&step).is_some_and(|parent| parent.has_called)
    }

    /// Must see every request before it is sent. Returns those that must go first.
    pub fn precede(&mut self, within: Option<TaskId>, op: &mut Op) -> News {
        let mut news = News::new();
        if !self.is_empty() {
            if let Some(step) = within {
                self.reveal(step, &mut news);
            }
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
                self.reveal_unfinished(|litter| litter.parent == step, &mut news);
                self.litters.remove_all(|litter| litter.parent == step);
                self.parents.remove(&step);
            }
            (_, Op::Release(objects)) => objects.iter().for_each(|code| self.forget(*code, &mut news)),
            _ => {}
        }
        news
    }

    /// When [`Nursery::poll`] will have news, unless things move on.
    pub fn deadline(&self) -> Option<Time> {
        let stalls_at = self.running.as_ref().filter(|_| self.litters.has_waiting()).map(|running| running.stalls_at);
        earliest([stalls_at, self.patience_ends_at()])
    }

    fn patience_ends_at(&self) -> Option<Time> {
        let for_running = self.running.as_ref().map(|running| running.began + PATIENCE);
        earliest([for_running, self.litters.has_waiting().then_some(self.due_at)])
    }

    pub fn poll(&mut self, now: Time) -> News {
        let mut news = News::new();
        if self.patience_ends_at().is_some_and(|at| at <= now) {
            self.reveal_unfinished(|_| true, &mut news);
        } else if let Some(running) = self.running.as_mut().filter(|running| running.stalls_at <= now) {
            let rescued: Vec<_> = self.litters.waiting().take(running.next_rescue).map(Kept::id).collect();
            (running.stalls_at, running.next_rescue) = (now + STALL, running.next_rescue.saturating_mul(4));
            rescued.into_iter().for_each(|id| self.reveal(id, &mut news));
        }
        news
    }

    /// The code is about to be let go of, so only the node can hold it for these children.
    fn forget(&mut self, code: ObjectId, news: &mut News) {
        if self.paces.remove(&code).is_some() {
            self.reveal_unfinished(|litter| litter.code() == code, news);
            let wanted = self.litters.iter().filter(|child| child.litter.code() == code && child.litter.is_wanted());
            wanted.map(Kept::id).collect::<Vec<_>>().into_iter().for_each(|id| self.reveal(id, news));
        }
    }

    fn reveal_unfinished(&mut self, is_chosen: impl Fn(&Litter) -> bool, news: &mut News) {
        let running = self.running.as_ref().and_then(|running| self.litters.get(running.id));
        let chosen = running.into_iter().chain(self.litters.waiting()).filter(|child| is_chosen(child.litter));
        chosen.map(Kept::id).collect::<Vec<_>>().into_iter().for_each(|id| self.reveal(id, news));
    }

    /// Makes an ordinary task of the child, if it is kept.
    fn reveal(&mut self, id: TaskId, news: &mut News) {
        let Some(child @ Kept { litter, index }) = self.litters.get(id) else { return };
        let pace = self.paces.get_mut(&litter.code());
        let stage = match child.state() {
            State::Revealed => return,
            State::Waiting if pace.is_some_and(Pace::note_unwanted) => Stage::Asking,
            State::Waiting => Stage::Waiting,
            State::Running => {
                self.paces.entry(litter.code()).and_modify(Pace::doubt);
                self.parents.insert(id, Parent::default());
                self.running = None;
                Stage::Begun
            }
            State::Finished { .. } => Stage::Begun,
        };
        let (digest, place) = ((self.digest_of)(litter.seed, child.args()), litter.first_place + index as u64);
        news.push((
            litter.parent,
            Op::Submit { spec: child.spec(), digest, site: None, child: Some(Child { place, stage }) },
        ));
        if let (&State::Finished { took_us, .. }, Some(result)) = (child.state(), child.result()) {
            let results = vec![Value::inline(result.to_vec())];
            news.push((
                id,
                Op::Finish(Finish { results, digest: Digest::default(), checkpoint: None, took_us, work_us: 0 }),
            ));
        }
        self.litters.reveal(id);
    }
}

impl Running {
    fn new(now: Time, id: TaskId) -> Self {
        Running { id, began: now, stalls_at: now + STALL, next_rescue: FIRST_RESCUE }
    }
}
