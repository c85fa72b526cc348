//! The judge. It hears all that clients send and get, knows nothing of the engine's insides, and keeps the first
//! promise that it sees broken.
//!
//! A value is *shown* when a driver or a nondeterministic step reads it. A deterministic step only *glimpses* values,
//! since nothing that it does counts until it is saved. What it glimpsed is shown when its own result is. Even so,
//! every read of one object must agree, since a step has side effects.
//!
//! A program that runs [`ahead`] only glimpses its own values, and is shown all others as strictly as anyone.
//! A worker behind a gate glimpses all, and is shown it as it acts on the outside.
//!
//! With `memory` durability the judge is as strict, until [`power_cuts`] finds that a shard may have lost its tail. It
//! then forgets what only that shard's steps have read, and its submissions that were only replicated.

mod actors;
mod ahead;
mod bundle_slots;
mod glimpses;
mod notebook;
mod power_cuts;
mod reruns;
mod shortages;
mod shown;
mod streams;
mod submission_log;
mod violation;

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use upwell_protocol::OnDivergence::GoOn;
use upwell_protocol::session::Run;
use upwell_protocol::{
    ActorId, CallerId, Cancel, Digest, DiskSpace, Failure, Flow, Kind, Map, NodeId, ObjectId, Placement, Set, ShardId,
    Spec, Strategy, StreamPart, TaskId, Time, View,
};

pub use actors::Applied;
pub use ahead::Cohort;
pub use power_cuts::Audience;
pub use submission_log::{Origin, Product, Reading};
pub use violation::{Promise, Violation};

use crate::context::{HostId, HostIncarnation};
use crate::workload::{BLOB_BYTES, Checkpoints, Datum, Function, FunctionId, Library};
use actors::Actors;
use ahead::Ahead;
use bundle_slots::{BundleSlots, Stay};
use glimpses::Glimpses;
use notebook::Notebook;
use power_cuts::PowerCuts;
use reruns::Reruns;
use shortages::Shortages;
use shown::{Showing, Shown};
use streams::Streams;
use submission_log::{Entry, SubmissionLog};

pub struct Oracle {
    library: Rc<Library>,
    submission_log: SubmissionLog,
    actors: Actors,
    ahead: Ahead,
    reruns: Reruns,
    bundle_slots: BundleSlots,
    streams: Streams,
    cancels: Map<TaskId, Cancel>,
    /// Their drivers went without hearing that these cancellations were saved.
    doubtful_cancels: Set<TaskId>,
    callers: Set<CallerId>,
    shown: Shown,
    /// Every read, to be judged again without those that a lost tail takes with it.
    reads: Vec<(Audience, Reading)>,
    /// Submissions that have returned, and that nobody has yet been told are on the disks.
    only_replicated: BTreeSet<TaskId>,
    pub(crate) power_cuts: PowerCuts,
    glimpses: Glimpses,
    /// What each deterministic step's first attempt got from each of its reads.
    first_glimpses: Map<(TaskId, usize), u64>,
    pub(crate) notebook: Notebook,
    /// A function has been caught making a false claim to be deterministic.
    has_liar: bool,
    /// Every copy of something is gone. Anything may depend on it, so from then on anything may fail as lost.
    has_loss: bool,
    shortages: Shortages,
    /// The host of each start of each function.
    starts: Map<usize, Vec<HostId>>,
    failures_shown: Vec<Failure>,
    violation: Option<Violation>,
}

impl Oracle {
    pub(crate) fn new(library: Rc<Library>) -> Self {
        Oracle {
            library,
            submission_log: SubmissionLog::default(),
            actors: Actors::default(),
            ahead: Ahead::default(),
            reruns: Reruns::default(),
            bundle_slots: BundleSlots::default(),
            streams: Streams::default(),
            cancels: Map::default(),
            doubtful_cancels: Set::default(),
            callers: Set::default(),
            shown: Shown::default(),
            reads: Vec::new(),
            only_replicated: BTreeSet::new(),
            power_cuts: PowerCuts::default(),
            glimpses: Glimpses::default(),
            first_glimpses: Map::default(),
            notebook: Notebook::default(),
            has_liar: false,
            has_loss: false,
            shortages: Shortages::default(),
            starts: Map::default(),
            failures_shown: Vec::new(),
            violation: None,
        }
    }

    pub fn starts_of(&self, function: FunctionId) -> &[HostId] {
        self.starts.get(&function.0).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn starts(&self) -> usize {
        self.starts.values().map(Vec::len).sum()
    }

    pub fn failures_shown(&self) -> &[Failure] {
        &self.failures_shown
    }

    pub fn values_shown(&self) -> usize {
        self.shown.count()
    }

    /// How many calls all actors are known to have applied.
    pub fn acknowledged_calls(&self) -> usize {
        self.actors.acknowledged_calls()
    }

    pub(crate) fn violation(&self) -> Option<&Violation> {
        self.violation.as_ref()
    }

    pub(crate) fn flag(&mut self, promise: Promise, evidence: String) {
        self.violation.get_or_insert(Violation { promise, evidence });
    }

    fn judge(&mut self, verdict: Result<(), Violation>) {
        self.violation = self.violation.take().or(verdict.err());
    }

    pub(crate) fn submissions(&self) -> impl Iterator<Item = &Spec> {
        self.submission_log.specs()
    }

    pub(crate) fn accept_loss(&mut self) {
        self.has_loss = true;
    }

    pub(crate) fn note_disk(&mut self, host: HostId, space: DiskSpace) {
        self.shortages.note(NodeId(host as u32), space);
    }

    pub(crate) fn doom_all(&mut self) {
        self.actors.doom_all();
    }

    pub(crate) fn admitted(&mut self, caller: CallerId) {
        if !self.callers.insert(caller) {
            self.flag(Promise::OneValue, format!("two processes were named {caller:?}"));
        }
    }

    pub(crate) fn put(&mut self, id: TaskId, step: Option<TaskId>, instruction: usize, digest: Digest, datum: Datum) {
        let mut entry = Entry::new(None, Origin { step, instruction, digest, token: datum.number, function: None });
        self.proposed(&entry.origin);
        entry.products.push(Product { outcomes: vec![Ok(datum)], readings: Vec::new(), applied: Vec::new() });
        self.submission_log.enter(id, entry);
    }

    pub(crate) fn submitted(&mut self, spec: Spec, origin: Origin) {
        self.proposed(&origin);
        self.actors.submitted(&spec, &origin);
        if spec.runs_ahead && origin.step.is_none() {
            self.ahead.submitted_by_driver(spec.id);
        }
        if spec.extra_options.as_ref().is_some_and(|extra_options| extra_options.max_restarts.is_some()) {
            self.actors.doom(spec.id.actor());
        }
        if origin.function.map(|id| &self.library[id]).is_some_and(|it| it.may_be_cancelled || it.crashes()) {
            self.actors.excuse(origin.token);
        }
        self.submission_log.enter(spec.id, Entry::new(Some(spec), origin));
    }

    /// How often a shard may have lost what was replicated.
    pub fn tails_lost(&self) -> usize {
        self.power_cuts.count()
    }

    pub(crate) fn note_view(&mut self, view: &View) {
        self.power_cuts.note_view(view).into_iter().for_each(|shard| self.forget_tail_of(shard));
    }

    fn forget_tail_of(&mut self, shard: ShardId) {
        for id in self.only_replicated.extract_if(.., |id| id.caller.shard == shard) {
            if let Some(origin) = self.submission_log.unsave(id) {
                self.actors.unsave(id, origin.token);
                self.reruns.unsave(id);
            }
        }
        self.notebook.forget_tail_of(shard);
        (self.shown, self.glimpses, self.first_glimpses) = Default::default();
        let lookups = self.actors.forget_readings();
        self.streams.forget_readings();
        self.reruns.forget_starts_known_to(shard);
        let failures = self.failures_shown.len();
        let standing = std::mem::take(&mut self.reads).into_iter().filter(|(it, _)| !it.may_see_tail_of(shard));
        standing.for_each(|(audience, reading)| self.read(audience, reading));
        self.actors.restore_lookups(lookups);
        self.failures_shown.truncate(failures);
    }

    pub(crate) fn replicated(&mut self, id: TaskId) {
        if self.submission_log.get(id).is_some_and(|entry| !entry.is_saved) {
            self.only_replicated.insert(id);
        }
        self.confirmed(id);
    }

    pub(crate) fn saved(&mut self, id: TaskId) {
        self.only_replicated.remove(&id);
        self.confirmed(id);
    }

    fn confirmed(&mut self, id: TaskId) {
        let verdict = self.submission_log.saved(id);
        self.judge(verdict);
        if let Some(Entry { spec: Some(spec), origin, .. }) = self.submission_log.get(id) {
            self.actors.saved(spec, origin);
            let verdict = self.reruns.saved(spec, origin);
            self.judge(verdict);
        }
    }

    /// A replaying step proposed one ID, and was told to use `given`. Returns their tokens if those differ: a call may
    /// be taken for the one that its instruction made before, with other arguments.
    pub(crate) fn identified(&mut self, proposed: TaskId, given: TaskId, may_be_unsaved: bool) -> Option<(u64, u64)> {
        let (own, logged) = (self.submission_log.get(proposed)?, self.submission_log.get(given));
        let site = |entry: &Entry| entry.origin.site(entry.spec.as_ref()?);
        let is_same =
            |it: &&Entry| it.origin.digest == own.origin.digest || (site(it).is_some() && site(it) == site(own));
        let Some(logged) = logged.filter(is_same).map(|it| it.origin).filter(|it| it.step == own.origin.step) else {
            self.flag(Promise::OneValue, format!("{proposed:?} was given the ID of another question, {given:?}"));
            return None;
        };
        let tokens = Some((own.origin.token, logged.token)).filter(|(own, logged)| own != logged);
        self.reruns.note_guess(logged.step.filter(|_| tokens.is_some()));
        if !may_be_unsaved {
            self.replicated(given);
        }
        tokens
    }

    pub(crate) fn started(&mut self, run: &Run, host: HostId) {
        let spec = &run.spec;
        let same = |asked: &Spec| (&asked.args, &asked.needs, &asked.refs) == (&spec.args, &spec.needs, &spec.refs);
        // The engine may run a deterministic task again under an ID of its own, to rebuild a result.
        let is_rerun = |entry: &&Entry| entry.spec.as_ref().is_some_and(|asked| asked.deterministic && same(asked));
        let asked = self.submission_log.get(spec.id).filter(|entry| entry.spec.as_ref().is_some_and(same));
        let Some(entry) = asked.or_else(|| self.submission_log.finished_entries().find(is_rerun)) else {
            return self.flag(Promise::Contract, format!("nobody submitted {spec:?}"));
        };
        if let Some(function) = entry.origin.function {
            self.has_liar |= self.library[function].lies() && !entry.products.is_empty();
            self.starts.entry(function.0).or_default().push(host);
        }
        if run.derivable && !spec.deterministic {
            self.flag(Promise::Contract, format!("{:?} is nondeterministic, but was run as implied", spec.id));
        }
        self.count_start(run, NodeId(host as u32).shard());
    }

    /// A worker begins a step as part of a program that runs ahead, or with `None` of one that does not.
    pub(crate) fn begun_in(&mut self, spec: &Spec, worker: CallerId, program: Option<CallerId>) {
        if let Some(program) = program {
            self.ahead.begun(spec.id, worker, program);
        }
        // What is provisional may reach neither another node nor another program.
        if spec.runs_ahead && spec.id.owner() != worker.shard {
            self.saved(spec.id);
        } else if spec.runs_ahead && spec.program_ahead() != program {
            self.replicated(spec.id);
        }
    }

    pub(crate) fn went_on_from(&mut self, submission: TaskId) {
        self.ahead.unawaited.insert(submission);
    }

    /// A step begins in a worker that no gate keeps from showing it.
    pub(crate) fn begun_ungated(&mut self, step: TaskId) {
        if self.ahead.unawaited.contains(&step) {
            self.replicated(step);
        }
    }

    fn count_start(&mut self, Run { spec, replaying, .. }: &Run, shard: ShardId) {
        let starts = self.reruns.started(spec.id, shard);
        let actor = self.restarting_callee(spec.id);
        if actor.and_then(|it| it.extra_options.as_ref()?.max_call_retries).is_some_and(|retries| starts - 1 > retries)
        {
            self.flag(Promise::ActorCalls, format!("{:?} was begun more often than its retries allow", spec.id));
        }
        // A replay of unseeded code that differs may end its own actor, unless that is to go on.
        let unseeded = self.function_of(spec.id).and_then(Function::first_unseeded);
        if unseeded.is_none() || !*replaying || spec.deterministic {
            return;
        }
        let own = spec.callee().or(matches!(spec.kind, Kind::Actor(..)).then(|| spec.id.actor()));
        let own = own.filter(|actor| self.function_of(actor.task).is_some_and(|it| it.on_divergence != Some(GoOn)));
        self.reruns.stake(spec.id, own);
    }

    /// A run of the step has asked or answered otherwise than an earlier one.
    fn differed(&mut self, step: TaskId) {
        self.reruns.take_stake(step).into_iter().for_each(|actor| self.actors.doom(actor));
    }

    fn proposed(&mut self, origin: &Origin) {
        if let Some(step) = origin.step.filter(|step| self.reruns.proposes_otherwise(*step, origin)) {
            self.differed(step);
        }
    }

    /// The spec of the call's actor, if that keeps no history, and so promises nothing about its state.
    fn restarting_callee(&self, call: TaskId) -> Option<&Spec> {
        let actor = self.submission_log.get(call)?.spec.as_ref()?.callee()?;
        self.submission_log.get(actor.task)?.spec.as_ref().filter(|spec| spec.keeps_no_history())
    }

    /// Whether the task is to fail rather than differ from an earlier run, and may well differ.
    fn may_fail_for_differing(&self, task: TaskId) -> bool {
        self.function_of(task).is_some_and(|it| it.may_call_otherwise() && it.on_divergence != Some(GoOn))
    }

    pub(crate) fn warned(&mut self, driver: CallerId, key: &str) {
        self.reruns.warned(driver, key);
    }

    /// A driver is given a result of this submission, and it is no error.
    pub(crate) fn handed(&mut self, driver: CallerId, task: TaskId) {
        let spec = self.submission_log.get(task).and_then(|entry| entry.spec.as_ref());
        let own = spec.filter(|it| task.caller == driver && matches!(it.kind, Kind::Task(_)) && !it.deterministic);
        self.judge(own.map_or(Ok(()), |spec| self.reruns.handed(spec)));
    }

    /// An actor whose state has `applied` in it is about to apply `call`.
    pub(crate) fn applying(&mut self, call: TaskId, follows: Option<u64>, applied: &[Applied]) {
        if let Some(entry) = self.submission_log.get(call).filter(|_| self.restarting_callee(call).is_none()) {
            let verdict = self.actors.applying(call, entry.origin.token, follows, applied);
            self.judge(verdict);
        }
    }

    pub(crate) fn finished(&mut self, id: TaskId, product: Product) {
        if self
            .submission_log
            .get(id)
            .is_some_and(|entry| entry.products.iter().any(|it| it.outcomes != product.outcomes))
        {
            self.differed(id);
        }
        self.submission_log.finished(id, product);
    }

    /// A step has run from start to finish.
    pub(crate) fn stayed(&mut self, spec: &Spec, incarnation: HostIncarnation, during: Range<Time>) {
        let Some(bundle_slot) = spec.demand().and_then(|demand| demand.constraints.bundle_slot) else { return };
        let Some(Kind::Actor(_, options)) = self.submission_log.kind(bundle_slot.group.task) else { return };
        let is_spread = options.group.as_ref().is_some_and(|group| group.strategy == Strategy::StrictSpread);
        let counts = |stay: &Stay| !self.actors.is_doomed(stay.bundle_slot.group.actor());
        let verdict =
            self.bundle_slots.admit(incarnation, Stay { task: spec.id, bundle_slot, during }, is_spread, counts);
        self.judge(verdict);
    }

    fn has_doomed_group(&self, kind: &Kind) -> bool {
        matches!(kind, Kind::Task(demand) if demand.constraints.bundle_slot.is_some_and(|bundle_slot| self.actors.is_doomed(bundle_slot.group.actor())))
    }

    pub(crate) fn cancelled(&mut self, cancel: Cancel) {
        self.cancels.entry(cancel.task).or_insert(cancel).recursive |= cancel.recursive;
    }

    pub(crate) fn doubt_cancel(&mut self, task: TaskId) {
        self.doubtful_cancels.insert(task);
    }

    /// The task's own cancellation, and those of its ancestors that reach it.
    fn cancels_of(&self, task: TaskId) -> impl Iterator<Item = &Cancel> {
        let line = std::iter::successors(Some(task), |task| self.submission_log.get(*task)?.origin.step);
        line.filter_map(|it| self.cancels.get(&it)).filter(move |cancel| cancel.task == task || cancel.recursive)
    }

    fn is_cancelled(&self, task: TaskId) -> bool {
        self.cancels_of(task).next().is_some()
    }

    pub(crate) fn yielded(&mut self, task: TaskId, so_far: &[Datum]) {
        self.streams.yielded(task, so_far);
    }

    pub(crate) fn stream_part(&self, object: ObjectId) -> Option<StreamPart> {
        self.submission_log.get(object.task)?.spec.as_ref()?.stream().and(object.stream_part())
    }

    fn function_of(&self, task: TaskId) -> Option<&Function> {
        Some(&self.library[self.submission_log.get(task)?.origin.function?])
    }

    /// Whether the generator's stream is to end, rather than go on with the items of another run.
    fn is_one_run(&self, task: TaskId) -> bool {
        self.function_of(task).is_some_and(|it| it.deterministic || it.on_divergence != Some(GoOn))
    }

    fn may_diverge(&self, task: TaskId) -> bool {
        self.is_one_run(task) && self.function_of(task).is_some_and(|it| it.yields() > 0 && it.is_unseeded())
    }

    /// A stream ends where its generator does, unless that was stopped.
    fn judge_stream(&mut self, task: TaskId, part: StreamPart, datum: &Datum) -> Result<(), Violation> {
        match part {
            StreamPart::Item(index) if self.is_one_run(task) => self.streams.read(task, index, datum),
            StreamPart::Item(index) => self.streams.was_yielded(task, index, datum),
            StreamPart::Link(index) if datum.inner.is_none() && !self.is_cancelled(task) && !self.has_loss => {
                let length = self.function_of(task).map(Function::yields);
                if length == Some(index) {
                    Ok(())
                } else {
                    Promise::Completion.broken(format!("{task:?} ended at {index}"))
                }
            }
            StreamPart::Link(_) | StreamPart::Receipt(_) => Ok(()),
        }
    }

    pub(crate) fn doom(&mut self, actor: ActorId) {
        self.actors.doom(actor);
    }

    pub(crate) fn is_doomed(&self, actor: ActorId) -> bool {
        self.actors.is_doomed(actor)
    }

    /// Kills, lookups and claims of names have results that no program made.
    pub(crate) fn is_answered_by_engine(&self, object: ObjectId) -> bool {
        matches!(self.submission_log.kind(object.task), Some(Kind::Actor(..) | Kind::Kill { .. } | Kind::Lookup(_)))
    }

    fn glimpsed(&mut self, reading: &Reading) {
        if !self.library.has_liar() && !self.has_loss {
            let verdict = self.glimpses.add(reading);
            self.judge(verdict);
        }
        self.judge_origin(reading);
    }

    fn glimpsed_ahead(&mut self, cohort: Cohort, reading: &Reading) {
        if !self.library.has_liar() && !self.has_loss {
            let verdict = self.ahead.glimpsed(cohort, reading);
            self.judge(verdict);
        }
        match (self.stream_part(reading.object), &reading.outcome) {
            (Some(StreamPart::Item(index)), Ok(item)) => {
                self.judge(self.streams.was_yielded(reading.object.task, index, item))
            }
            _ => self.judge_origin(reading),
        }
    }

    /// Whatever is read must be what that very submission made, or an error that it has earned.
    fn judge_origin(&mut self, reading: &Reading) {
        let Reading { object, outcome } = reading;
        match outcome {
            _ if self.submission_log.product(reading).is_some() => {}
            Ok(datum) if let Some(part) = self.stream_part(*object) => {
                let verdict = self.judge_stream(object.task, part, datum);
                self.judge(verdict);
            }
            Ok(_) if self.is_answered_by_engine(*object) => {}
            Ok(datum) => self.flag(Promise::OneValue, format!("{object:?} read as {datum:?}, which it never made")),
            Err(failure) if self.is_earned(*object, failure) => {}
            Err(Failure::Expired) => self.flag(Promise::HeldValues, format!("{object:?} expired while it was held")),
            Err(failure) => self.flag(Promise::Completion, format!("{object:?} failed for no reason: {failure:?}")),
        }
    }

    /// A deterministic step's `nth` read gives the same in every attempt, saved or not, unless something that the
    /// engine cannot replay has interfered: a false claim, or a kill that came before a call that had to be made anew.
    fn reread(&mut self, step: TaskId, nth: usize, reading: &Reading) {
        let Ok(datum) = &reading.outcome else { return };
        let first = *self.first_glimpses.entry((step, nth)).or_insert(datum.number);
        if first != datum.number && !self.library.has_liar() && !self.actors.any_doomed() {
            self.flag(Promise::OneValue, format!("read {nth} of {step:?} gave {first}, and then {datum:?}"));
        }
    }

    fn is_earned(&self, object: ObjectId, failure: &Failure) -> bool {
        match (failure, self.submission_log.kind(object.task)) {
            (Failure::Expired, _) => self.notebook.may_expire(object),
            (&Failure::OutOfDisk { node, size_bytes, .. }, _) => {
                self.shortages.has_lacked(node, size_bytes) && self.may_need_room(object.task, size_bytes)
            }
            (Failure::Lost, _) => self.has_loss,
            // Deterministic code that reads a loss in place of a value goes on differently.
            (Failure::Diverged { .. }, _) => self.has_liar || self.has_loss,
            (Failure::WorkerCrashed { .. } | Failure::CallCrashed { .. }, _) => self.crashes(object.task),
            (Failure::ReplayDiffered { .. }, _) => self.may_fail_for_differing(object.task),
            (Failure::ActorRestarted { .. }, _) => self.restarting_callee(object.task).is_some(),
            (Failure::StreamDiverged { .. }, _) => self.may_diverge(object.task),
            // The engine itself cancels a generator whose stream it has had to end.
            (Failure::Cancelled { .. }, _) if self.may_diverge(object.task) => true,
            (Failure::Cancelled { .. } | Failure::Aborted { .. }, _) => self.is_cancelled(object.task),
            (Failure::Unschedulable { .. }, Some(kind)) => has_hard_affinity(kind),
            (Failure::GroupRemoved { is_actor: false, .. }, Some(kind)) => self.has_doomed_group(kind),
            (Failure::ActorDied { .. } | Failure::GroupRemoved { .. }, Some(Kind::Call(actor))) => {
                self.actors.is_doomed(*actor)
            }
            (Failure::NameTaken(name), Some(Kind::Actor(..))) => self.actors.has_rival(object.task.actor(), name),
            (Failure::NameUnknown(_), Some(Kind::Lookup(_))) => self.actors.may_find_nothing(object.task),
            _ => false,
        }
    }

    /// Only a put, the arguments of a task or a call, and a large result or item are ever refused.
    fn may_need_room(&self, id: TaskId, size_bytes: u64) -> bool {
        let Some(entry) = self.submission_log.get(id) else { return false };
        let Some(spec) = &entry.spec else { return true };
        let makes_blob = self.function_of(id).is_some_and(Function::makes_large_value);
        matches!(spec.kind, Kind::Task(_) | Kind::Call(_))
            && (size_bytes == spec.args.len() as u64 || (makes_blob && size_bytes == BLOB_BYTES))
    }

    fn crashes(&self, id: TaskId) -> bool {
        self.submission_log.get(id).and_then(|entry| entry.origin.function).is_some_and(|id| self.library[id].crashes())
    }

    pub(crate) fn read(&mut self, audience: Audience, reading: Reading) {
        let maker = reading.object.task;
        match audience {
            Audience::Driver => {
                let vouched = if reading.outcome.is_ok() { self.ahead.report_alive(maker) } else { Vec::new() };
                vouched.into_iter().for_each(|id| self.saved(id));
                self.shown(&reading)
            }
            Audience::Ahead(cohort) if self.ahead.is_own(cohort, maker, self.submission_log.kind(maker).is_none()) => {
                self.glimpsed_ahead(cohort, &reading)
            }
            Audience::BehindGate(cohort) => self.glimpsed_ahead(cohort, &reading),
            Audience::Ahead(_) | Audience::Nondeterministic { .. } => self.shown(&reading),
            Audience::Deterministic { step, nth, .. } => {
                self.glimpsed(&reading);
                self.reread(step, nth, &reading);
            }
        }
        self.reads.push((audience, reading));
    }

    fn shown(&mut self, reading: &Reading) {
        self.glimpsed(reading);
        let mut showings = vec![Showing { reading: reading.clone(), twins: Vec::new() }];
        while let Some(showing) = showings.pop() {
            let Reading { object, outcome } = &showing.reading;
            self.failures_shown.extend(outcome.clone().err());
            if matches!((self.submission_log.kind(object.task), outcome), (Some(Kind::Actor(..)), Err(Failure::Lost))) {
                self.actors.doom(object.task.actor());
            }
            // None of these stands in for a value, and each was judged when it was glimpsed.
            if matches!(outcome, Err(Failure::Expired | Failure::Diverged { .. } | Failure::Lost)) {
                continue;
            }
            match self.shown.add(&showing) {
                Ok(true) => showings.extend(self.submission_log.sources(&showing)),
                Ok(false) => continue,
                Err(violation) => return self.judge(Err(violation)),
            }
            let pasts: Vec<_> =
                self.submission_log.products(&showing.reading).map(|product| &product.applied[..]).collect();
            let verdict = match (self.submission_log.kind(object.task), &pasts[..], outcome) {
                // The engine may have said so itself, whatever an attempt that was never saved said.
                (_, _, Err(Failure::Cancelled { .. })) if self.is_cancelled(object.task) => Ok(()),
                _ if self.restarting_callee(object.task).is_some() => Ok(()),
                (Some(Kind::Call(actor)), [_, ..], _) => self.actors.acknowledge_any(*actor, &pasts),
                (Some(Kind::Actor(..)), _, Ok(_)) => self.actors.won_name(object.task.actor()),
                (Some(Kind::Lookup(name)), _, Ok(datum)) => {
                    self.actors.found(object.task, name, datum.inner.and_then(ObjectId::as_actor))
                }
                (Some(&Kind::Kill { actor, restart: false }), _, Ok(_)) => {
                    self.actors.was_killed(actor);
                    Ok(())
                }
                _ => Ok(()),
            };
            self.judge(verdict);
        }
    }

    pub(crate) fn names(&self) -> Vec<String> {
        self.actors.names()
    }

    /// An actor that cannot be saved keeps its whole log, and so every argument that it was ever given. If one of
    /// those leads back to its own handle, it keeps itself alive: the engine counts holds, and collects no cycles.
    pub(crate) fn actors_that_may_hold_themselves(&self) -> BTreeSet<ActorId> {
        let keeps_log = |entry: &&Entry| {
            entry.origin.function.is_some_and(|method| self.library[method].checkpoints == Checkpoints::Never)
        };
        let calls = self.submission_log.finished_entries().filter(keeps_log).flat_map(|entry| &entry.spec);
        let given_refs = calls.filter(|spec| !spec.needs.is_empty());
        let actors = given_refs.filter_map(|spec| if let Kind::Call(actor) = spec.kind { Some(actor) } else { None });
        // One that a driver made ends after that driver, whatever holds it.
        actors
            .filter(|actor| self.submission_log.get(actor.task).is_none_or(|entry| entry.origin.step.is_some()))
            .collect()
    }

    /// Nobody has been told that it is saved, but it may be, and then it has as much right to run as any. So
    /// has a task whose cancellation may have been lost with its driver.
    pub(crate) fn may_run_unconfirmed(&self, task: TaskId) -> bool {
        let is_in_doubt = self.is_cancelled(task) || self.submission_log.get(task).is_some_and(|entry| !entry.is_saved);
        is_in_doubt && self.cancels_of(task).all(|cancel| self.doubtful_cancels.contains(&cancel.task))
    }

    /// Saved tasks and calls that have not run to their end, and have no excuse.
    pub(crate) fn outstanding(&self) -> impl Iterator<Item = &Spec> {
        // A paced generator waits for a driver that has vanished until the driver's lease ends.
        let must_end = |spec: &&Spec| {
            let may_fail = self.may_fail_for_differing(spec.id) || self.restarting_callee(spec.id).is_some();
            !may_fail && !self.is_cancelled(spec.id) && !self.may_diverge(spec.id) && spec.stream() != Some(Flow::Paced)
        };
        self.submission_log.saved_but_unfinished().filter(must_end).filter(|spec| match &spec.kind {
            Kind::Task(_) => {
                !has_hard_affinity(&spec.kind) && !self.has_doomed_group(&spec.kind) && !self.crashes(spec.id)
            }
            Kind::Call(actor) => !self.actors.is_doomed(*actor) && !self.crashes(spec.id),
            Kind::Actor(..)
            | Kind::Kill { .. }
            | Kind::Lookup(_)
            | Kind::ListNames(_)
            | Kind::ListWarnings(_)
            | Kind::OfferSource(_)
            | Kind::Ping(_) => false,
        })
    }
}

fn has_hard_affinity(kind: &Kind) -> bool {
    matches!(kind, Kind::Task(demand) if matches!(demand.placement, Placement::Node { soft: false, .. }))
}
