//! Notices that a replay is not doing what its history says, tells the program, and fails the step, ends its actor
//! or lets it go on.
//!
//! Deterministic code has promised to repeat itself, so it has no such choice: see `outcome`.

use std::collections::BTreeSet;
use std::fmt;

use upwell_protocol::session::{CallSite, Finish, InputStream, Reply, Warning};
use upwell_protocol::{Digest, Failure, Kind, OnDivergence, Spec};
use upwell_store::tables::{Answer, Progress, Record, Step, StepId, WorkItem};

use super::actor::ActorInstance;
use super::attempt::{Attempt, Verdict};
use super::forgetting::fail_as_crashed;
use super::output_snapshots;
use crate::context::Context;
use crate::shard::log::ShardLog;

const CURE_FOR_TURNS: &str = "Its threads or calls overlapped in a way that cannot be replayed. \
    Have them share state only under a lock or through a queue, or give the class on_divergence=\"warn\" to go on regardless.";

const CURE_FOR_TASK: &str = " With checkpoint=\"every_output\" it would go on from a snapshot.";
const CURE_FOR_OPEN_STEP: &str = "What it had done before stays done, once. To go on regardless, with the two runs mixed, give it \
    on_divergence=\"warn\", or set UPWELL_ON_DIVERGENCE=warn where its script is run or submitted.";

/// Formats 35 and 36 did not record tracebacks, which had the engine's own lines. A worker that reports this has not
/// differed yet, but is expected to. It is no request of its own, since the engine in an old image must send it.
const OTHER_LINES: &str = "it made a traceback with another release's lines";

/// A request that a history records.
#[derive(Clone, Copy)]
pub(crate) struct Question<'a> {
    pub input_stream: InputStream,
    pub digest: Digest,
    pub site: Option<CallSite>,
    pub asks: Asks<'a>,
}

#[derive(Clone, Copy)]
pub(crate) enum Asks<'a> {
    Wait,
    Put,
    Submission(&'a Spec),
}

impl Asks<'_> {
    pub fn is_call(self) -> bool {
        matches!(self, Asks::Submission(spec) if matches!(spec.kind, Kind::Task(_) | Kind::Actor(..) | Kind::Call(_) | Kind::Kill { .. }))
    }
}

enum Difference {
    Reply,
    /// A retry follows an exception, in the same attempt, and reads new inputs.
    Items {
        is_retry: bool,
    },
    /// `number` counts the step's calls from 1, and `before` is what it called next the first time.
    Request {
        number: usize,
        now: Now,
        before: Option<String>,
    },
    Omission {
        count: usize,
        first: String,
    },
    /// A call was taken for a logged one with other values.
    Values {
        number: usize,
        callee: String,
    },
    Reported(String),
    /// It is about to make a change again, or to make up what has been lost.
    Repeat(String),
}

/// What becomes of a step that has differed.
#[derive(Clone, Copy, PartialEq)]
enum Response {
    GoOn,
    /// Its actor goes on as if it had not been called.
    FailCall,
    FailWorkItem,
}

enum Now {
    Waited,
    Put,
    Called(String),
}

/// What has come to light of how an attempt differs from earlier ones.
#[derive(Default)]
pub(crate) struct AttemptFindings {
    /// Its driver has been told that it differs.
    has_warned: bool,
    /// It has read what no log has.
    has_read_afresh: bool,
    /// It has made a traceback whose text, in an earlier release, it cannot repeat.
    has_other_lines: bool,
    /// Its process is not to be heard any more, since it may have been given a wrong reply, or would be.
    must_end: bool,
}

impl AttemptFindings {
    pub fn has_warned(&self) -> bool {
        self.has_warned
    }

    pub fn has_other_lines(&self) -> bool {
        self.has_other_lines
    }

    pub fn note_read_afresh(&mut self) {
        self.has_read_afresh = true;
    }
}

/// The same for all of an actor's replay.
#[derive(Default)]
pub(crate) struct ActorFindings {
    /// A finished call has differed, and the actor goes on all the same.
    has_warned: bool,
    /// The worker has said that its replay may not take effect in the first run's order.
    is_unsure: bool,
    /// The release that began its history did not record all that it has read.
    lacks_inputs: bool,
    /// The actor is to go on from its last output snapshot.
    must_end: bool,
}

impl ActorFindings {
    pub fn note_unsure(&mut self) {
        self.is_unsure = true;
    }

    pub fn must_end(&self) -> bool {
        self.must_end
    }

    pub fn end(&mut self) {
        self.must_end = true;
    }
}

/// An attempt, and what it takes to act on its differences.
pub(crate) struct Replay<'a> {
    pub attempt: &'a mut Attempt,
    /// That of the step's actor, if it has one.
    pub instance: Option<&'a mut ActorInstance>,
}

impl Replay<'_> {
    /// Whether the attempt's process is not to be heard any more.
    pub fn must_end(&self) -> bool {
        self.attempt.findings.must_end
    }

    /// `None` if the request has ended the work item or the attempt.
    pub fn consult(&mut self, cx: &mut Context, shard_log: &mut ShardLog, question: Question) -> Option<Verdict> {
        let id = self.attempt.step;
        let (work_item, step) = shard_log.tables().work_item(id.work_item).zip(shard_log.tables().step(id))?;
        if question.asks.is_call() {
            self.attempt.note_call();
        }
        let answer = self.attempt.recall(step, question.input_stream, question.digest);
        if answer.is_some() || self.attempt.findings.must_end {
            return answer.map(Verdict::Known);
        }
        if step.spec.deterministic {
            return Some(self.attempt.admit(step, question));
        }
        if work_item.has_reserve()
            && matches!(question.asks, Asks::Submission(_))
            && self.attempt.owes_calls(step)
            && self.turns_to_reserve(cx, shard_log)
        {
            return None;
        }
        let (work_item, step) = shard_log.tables().work_item(id.work_item).zip(shard_log.tables().step(id))?;
        if step.progress != Progress::Open {
            return self.consult_finished(cx, shard_log, question);
        }
        if !question.asks.is_call() || !self.attempt.owes_calls(step) {
            return Some(self.attempt.admit(step, question));
        }
        if let Asks::Submission(spec) = question.asks
            && must_be_exact(step)
            && self.attempt.owes_call_like(step, spec)
        {
            self.attempt.findings.must_end = id.index > 0;
            fail_as_crashed(cx, shard_log, id);
            return None;
        }
        let difference = self.difference_at(step, question);
        if self.response(shard_log, &difference) != Response::GoOn {
            // A thread may get further than before while another has yet to catch up.
            let is_exact = work_item.demand().on_divergence == Some(OnDivergence::Fail) || self.would_mix(step);
            let is_for_another = matches!(question.asks, Asks::Submission(it) if self.attempt.owes_call_like(step, it));
            let owes_own =
                self.attempt.unrepeated(step).any(|it| it.input_stream == question.input_stream && it.is_call());
            if owes_own || (is_exact && is_for_another) {
                self.judge(cx, shard_log, &difference);
                return None;
            }
            return Some(self.attempt.admit(step, question));
        }
        // Code that has found its marker means to make other calls. Any that it leaves out are reported at its end.
        let alike = if step.has_seen_marker() { None } else { self.attempt.recall_alike(step, question) };
        if let (Some(_), Asks::Submission(spec)) = (&alike, question.asks) {
            if !self.attempt.findings.has_warned {
                cx.reply(self.attempt.session, Reply::Differed);
            }
            self.judge(cx, shard_log, &Difference::Values { number: self.attempt.calls(), callee: spec.label.clone() });
        }
        let step = shard_log.tables().step(id).filter(|_| !self.must_end())?;
        Some(alike.map_or_else(|| self.attempt.admit(step, question), Verdict::Known))
    }

    /// A call that has been answered can do nothing new. If its actor goes on, a request that only has other values is
    /// taken for the one that took effect in its place, which keeps the actor closest to what its callers have seen.
    fn consult_finished(&mut self, cx: &mut Context, shard_log: &mut ShardLog, question: Question) -> Option<Verdict> {
        // A thread that watches futures outlasts calls, so whether a wait of its ends within one is a matter of timing.
        if question.input_stream != InputStream::MAIN && matches!(question.asks, Asks::Wait) {
            return Some(Verdict::Diverged);
        }
        let step = shard_log.tables().step(self.attempt.step)?;
        if !self.has_warned(step) {
            self.judge(cx, shard_log, &self.difference_at(step, question));
        }
        let step = shard_log.tables().step(self.attempt.step).filter(|_| !self.attempt.findings.must_end)?;
        let answer = self.attempt.stand_in(step, question);
        Some(answer.map_or_else(|| self.attempt.admit(step, question), Verdict::Known))
    }

    /// The attempt is about to finish. Returns whether it may, or else must be heard no more.
    pub fn may_finish(&mut self, cx: &mut Context, shard_log: &mut ShardLog, finish: &Finish) -> bool {
        if !self.ends_otherwise(shard_log, finish.digest) {
            return true;
        }
        if self.turns_to_reserve(cx, shard_log) {
            return false;
        }
        let step = shard_log.tables().step(self.attempt.step);
        let step = step.filter(|step| step.progress == Progress::Open && !step.spec.deterministic);
        if let Some(omission) = step.and_then(|step| self.omission(step)) {
            // An error of its own says more about the cause.
            let has_raised = finish.results.iter().any(|result| result.is_error);
            let response = if has_raised { Response::GoOn } else { self.response(shard_log, &omission) };
            if !self.tries_cold_worker() {
                self.respond(cx, shard_log, &omission, response);
            }
        }
        !self.attempt.findings.must_end
    }

    /// The replay of a call that has been answered is over, and this is the digest of its results.
    pub fn finish(&mut self, cx: &mut Context, shard_log: &mut ShardLog, digest: Digest) {
        let Some(step) = shard_log.tables().step(self.attempt.step) else { return };
        // The calls that it made before it forgot its inputs were not repeated by the attempt that finished, either.
        match (step.progress, self.omission(step).filter(|_| !is_meant_to_differ(step))) {
            (Progress::Open, _) => {}
            (_, Some(omission)) => self.judge(cx, shard_log, &omission),
            (Progress::Finished(sealed), None) if sealed != digest => self.judge(cx, shard_log, &Difference::Reply),
            _ => {}
        }
    }

    /// Its worker has found a difference. What the attempt goes on to ask may still be in the history.
    pub fn report(&mut self, cx: &mut Context, shard_log: &mut ShardLog, reason: String) {
        if reason != OTHER_LINES {
            self.judge(cx, shard_log, &Difference::Reported(reason));
            return;
        }
        self.attempt.findings.has_other_lines = true;
        if let Some(instance) = &mut self.instance {
            instance.findings.lacks_inputs = true;
        }
    }

    /// Its worker is about to make a change again, or to make up what has been lost. If the step goes on, it is for the
    /// worker to tell the driver.
    pub fn refuse_repeat(&mut self, cx: &mut Context, shard_log: &mut ShardLog, reason: String) {
        let repeat = Difference::Repeat(reason);
        let response = self.response(shard_log, &repeat);
        if !self.turns_to_reserve(cx, shard_log) && response != Response::GoOn {
            self.respond(cx, shard_log, &repeat, response);
        }
    }

    /// Its worker may be about to change the outside otherwise than before, and there is no output snapshot to turn to.
    pub fn doubt(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        if shard_log.tables().step(self.attempt.step).is_some_and(|step| self.crosses_inexact(step)) {
            self.report(cx, shard_log, "it came to other side effects".into());
        }
    }

    fn crosses_inexact(&self, step: &Step) -> bool {
        self.attempt.replays_inexact_history() && !is_meant_to_differ(step)
    }

    /// Whether it is known to rest on something that the first run did not.
    fn would_mix(&self, step: &Step) -> bool {
        (self.attempt.findings.has_read_afresh && !is_meant_to_differ(step)) || self.crosses_inexact(step)
    }

    /// A generator has not repeated its saved items. Returns false if its stream is to end there.
    pub fn pass_over_items(&mut self, cx: &mut Context, shard_log: &mut ShardLog, is_retry: bool) -> bool {
        let items = Difference::Items { is_retry };
        let is_exact = shard_log.tables().step(self.attempt.step).is_none_or(must_be_exact);
        let goes_on = !is_exact && self.response(shard_log, &items) == Response::GoOn;
        if goes_on {
            self.respond(cx, shard_log, &items, Response::GoOn);
        }
        goes_on
    }

    /// The replay has differed. Returns whether it ends here, since the cause may be what other tasks left in its worker.
    pub fn tries_cold_worker(&mut self) -> bool {
        let tries = self.attempt.is_warm() && self.attempt.is_replaying();
        self.attempt.findings.must_end |= tries;
        tries
    }

    /// The replay has differed. Returns whether it ends here, and the work item goes on from its last output snapshot.
    pub fn turns_to_reserve(&mut self, cx: &mut Context, shard_log: &mut ShardLog) -> bool {
        let turns = output_snapshots::turn_to_reserve(cx, shard_log, self.attempt.step.work_item);
        self.attempt.findings.must_end |= turns;
        turns
    }

    /// Whether the attempt, whose results have this digest, has left anything out or changed its reply.
    fn ends_otherwise(&self, shard_log: &ShardLog, digest: Digest) -> bool {
        let (id, tables) = (self.attempt.step, shard_log.tables());
        let differs = |step: &Step| match step.progress {
            Progress::Finished(sealed) => sealed != digest || self.attempt.owes_calls(step),
            _ => self.attempt.unrepeated(step).any(|event| matches!(event.answer, Answer::Made(_))),
        };
        self.attempt.is_replaying() && tables.cancellation(id).is_none() && tables.step(id).is_some_and(differs)
    }

    fn response(&self, shard_log: &ShardLog, difference: &Difference) -> Response {
        let (id, tables) = (self.attempt.step, shard_log.tables());
        let Some((work_item, step)) = tables.work_item(id.work_item).zip(tables.step(id)) else {
            return Response::GoOn;
        };
        let (is_open, chosen) = (step.progress == Progress::Open, work_item.demand().on_divergence);
        let failure = if id.index > 0 && is_open { Response::FailCall } else { Response::FailWorkItem };
        if step.spec.deterministic {
            return Response::FailWorkItem;
        } else if let Difference::Repeat(_) = difference {
            return if is_open && chosen != Some(OnDivergence::GoOn) { failure } else { Response::GoOn };
        } else if let Some(chosen) = chosen {
            return if chosen == OnDivergence::Fail { Response::FailWorkItem } else { Response::GoOn };
        }
        let lacks_inputs =
            self.attempt.findings.has_other_lines || self.instance.as_ref().is_some_and(|it| it.findings.lacks_inputs);
        let is_reported = matches!(difference, Difference::Reported(_));
        let is_alone = work_item.actor.is_none() || (id.index > 0 && work_item.has_one_thread());
        if !is_alone && is_excused_actor(work_item) {
            return Response::GoOn;
        }
        // A report may be about the turns of finished calls.
        if !is_open || (is_reported && !is_alone) {
            let goes_on = (lacks_inputs && !self.would_mix(step)) || is_excused_actor(work_item);
            return if goes_on { Response::GoOn } else { Response::FailWorkItem };
        }
        // It has failed already, and its trial has shown that other calls rest on it.
        let is_needed = !is_alone && work_item.unwinding(id.index).is_some_and(|it| !it.was_cancelled);
        let is_interrupted = tables.cancellation(id).is_some() && !is_needed;
        let is_retry = matches!(difference, Difference::Items { is_retry: true });
        let is_excused = lacks_inputs || is_interrupted || is_retry || is_excused_actor(work_item);
        match (is_excused && !self.would_mix(step)) || (is_meant_to_differ(step) && !is_reported) {
            true => Response::GoOn,
            false if is_needed => Response::FailWorkItem,
            false => failure,
        }
    }

    fn has_warned(&self, step: &Step) -> bool {
        self.attempt.findings.has_warned
            || (step.progress != Progress::Open
                && self.instance.as_ref().is_some_and(|instance| instance.findings.has_warned))
    }

    fn difference_at(&self, step: &Step, Question { input_stream, asks, .. }: Question) -> Difference {
        if input_stream != InputStream::MAIN {
            let what =
                if let Asks::Submission(spec) = asks { &format!("call to {}", spec.label) } else { "put or wait" };
            return Difference::Reported(format!("one of its threads made a different {what}"));
        }
        let mut own = self.attempt.unrepeated(step).filter(|event| event.input_stream == input_stream);
        let before = own.find_map(|event| step.callee_of(event)).map(str::to_owned);
        let now = match asks {
            Asks::Wait => Now::Waited,
            Asks::Put => Now::Put,
            Asks::Submission(spec) => Now::Called(spec.label.clone()),
        };
        Difference::Request { number: self.attempt.calls() + usize::from(!asks.is_call()), now, before }
    }

    fn omission(&self, step: &Step) -> Option<Difference> {
        let mut calls = self.attempt.unrepeated(step).filter_map(|event| step.callee_of(event));
        Some(Difference::Omission { first: calls.next()?.to_owned(), count: 1 + calls.count() })
    }

    fn judge(&mut self, cx: &mut Context, shard_log: &mut ShardLog, difference: &Difference) {
        if !self.turns_to_reserve(cx, shard_log) && !self.tries_cold_worker() {
            self.respond(cx, shard_log, difference, self.response(shard_log, difference));
        }
    }

    fn respond(&mut self, cx: &mut Context, shard_log: &mut ShardLog, difference: &Difference, response: Response) {
        let id = self.attempt.step;
        let Some((work_item, step)) = shard_log.tables().work_item(id.work_item).zip(shard_log.tables().step(id))
        else {
            return;
        };
        let is_unsure = self.instance.as_ref().is_some_and(|instance| instance.findings.is_unsure);
        let failure = match (response, &work_item.actor) {
            (Response::GoOn, _) if self.has_warned(step) => return,
            (Response::GoOn, _) => None,
            (Response::FailWorkItem, Some(actor)) => {
                let (what, cure) = (what_happened(work_item, step, difference), cure(work_item, step, is_unsure));
                Some(actor.died(format!("{what} {cure}")))
            }
            _ => {
                let cause = work_item.why_inexact().map(|it| format!(" It had no output snapshot, since {it}."));
                let is_curable = work_item.actor.is_none()
                    && !matches!(difference, Difference::Repeat(_) | Difference::Reported(_))
                    && work_item.demand().resources.gpus() == 0;
                let cause = cause.unwrap_or_else(|| if is_curable { CURE_FOR_TASK } else { "" }.into());
                let difference = format!("{difference}.{cause} {CURE_FOR_OPEN_STEP}");
                Some(Failure::ReplayDiffered { function: name_of(work_item, step), difference })
            }
        };
        let text = failure.as_ref().map_or_else(|| going_on(work_item, step, difference), Failure::to_string);
        self.attempt.findings.must_end |= failure.is_some() && step.progress == Progress::Open;
        self.attempt.findings.has_warned = true;
        if let Some(instance) = &mut self.instance {
            instance.findings.has_warned |= failure.is_none() && step.progress != Progress::Open;
        }
        // An actor may have outlived the program that made it, and be serving others.
        let drivers = work_item
            .indices()
            .filter_map(|index| Some(work_item.step(index)?.spec.driver))
            .chain([work_item.spec().driver]);
        let warning = Warning { key: format!("diverged:{}", work_item.spec().label), text };
        for driver in drivers.collect::<BTreeSet<_>>() {
            shard_log.commit(cx, Record::Warn(driver, warning.clone()));
        }
        match failure {
            Some(failure) if response == Response::FailCall => shard_log.commit(cx, Record::Skip { step: id, failure }),
            Some(failure) => shard_log.commit(cx, Record::Fail { work_item: id.work_item, failure }),
            None => {}
        }
    }
}

/// It kept crashing, and has been shown its marker or given other inputs.
fn is_meant_to_differ(step: &Step) -> bool {
    step.has_redrawn() || step.has_seen_marker()
}

/// The last bits of a GPU's arithmetic are expected to differ. So is a replay that lacks a call, whose caller has been
/// told that the actor goes on without it.
fn is_excused_actor(work_item: &WorkItem) -> bool {
    work_item.actor.is_some() && (work_item.demand().resources.gpus() > 0 || work_item.lacks_a_call())
}

/// A step that kept crashing has been made to forget inputs on which its logged calls may rest. It cannot take those
/// back, so it may not make them with other values. It may leave them out, as one does that finds its own marker.
fn must_be_exact(step: &Step) -> bool {
    step.has_redrawn() && step.progress == Progress::Open
}

/// The difference is in what an actor does outside its steps. Returns whether it goes on.
pub(crate) fn judge_background(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    instance: &mut ActorInstance,
    difference: &str,
) -> bool {
    if output_snapshots::turn_to_reserve(cx, shard_log, instance.work_item) {
        instance.findings.end();
        return false;
    }
    let Some((work_item, actor)) = shard_log
        .tables()
        .work_item(instance.work_item)
        .and_then(|work_item| Some((work_item, work_item.actor.as_ref()?)))
    else {
        return false;
    };
    let (class, driver) = (work_item.spec().label.clone(), work_item.spec().driver);
    let what = format!("{class} was run again after a failure, and {difference}.");
    let fails = work_item.step(StepId::background(instance.work_item).index).is_none_or(|step| {
        let chosen = work_item.demand().on_divergence;
        step.spec.deterministic || chosen.map_or(!is_excused_actor(work_item), |it| it == OnDivergence::Fail)
    });
    let failure = fails.then(|| actor.died(format!("{what} {CURE_FOR_TURNS}")));
    let going_on = || format!("{what} It goes on, but its state may differ, and so may its threads' calls.");
    let text = failure.as_ref().map_or_else(going_on, Failure::to_string);
    shard_log.commit(cx, Record::Warn(driver, Warning { key: format!("diverged:{class}"), text }));
    if let Some(failure) = failure {
        shard_log.commit(cx, Record::Fail { work_item: instance.work_item, failure });
    }
    !fails
}

fn name_of(work_item: &WorkItem, step: &Step) -> String {
    let (class, label) = (&work_item.spec().label, &step.spec.label);
    match step.spec.callee() {
        Some(_) => format!("{class}.{label}"),
        None if work_item.actor.is_some() => format!("{class}.__init__"),
        None => label.clone(),
    }
}

fn what_happened(work_item: &WorkItem, step: &Step, difference: &Difference) -> String {
    format!("{} was run again after a failure, and {difference}.", name_of(work_item, step))
}

fn cure(work_item: &WorkItem, step: &Step, is_unsure: bool) -> &'static str {
    match step.progress {
        _ if step.spec.deterministic => "So its deterministic=True is false.",
        _ if is_unsure => CURE_FOR_TURNS,
        Progress::Finished(_) if !work_item.spec().is_concurrent() => {
            "It depends on something that cannot be replayed. If you were warned that it cannot be checkpointed, cure \
             that. Otherwise give the class checkpoint=\"every_call\", so that no finished call is run again, or \
             on_divergence=\"warn\" to go on regardless."
        }
        _ => {
            "It depends on something that cannot be replayed. Have a task work that out, since a task's result is saved, \
             or give the class on_divergence=\"warn\" to go on regardless."
        }
    }
}

fn going_on(work_item: &WorkItem, step: &Step, difference: &Difference) -> String {
    let consequence = match (step.progress, difference) {
        (Progress::Open, Difference::Values { .. }) => {
            "That is taken for the call which was made there before, so it is not applied, and gets that one's reply."
        }
        (Progress::Open, Difference::Items { .. }) => {
            "Its reader keeps those that were saved, and is given the later ones."
        }
        (Progress::Open, Difference::Omission { .. }) => "Those stay applied, and its result may not agree with them.",
        (Progress::Open, _) => "It goes on, and its result may differ from what it would have been.",
        _ => "The actor goes on, and its state may differ from before. No call that it made is repeated.",
    };
    let what = what_happened(work_item, step, difference);
    format!("{what} {consequence} This is said once for {}.", work_item.spec().label)
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Difference::Items { .. } => write!(f, "it did not yield the same values"),
            Difference::Reply => write!(f, "its reply was different"),
            Difference::Values { number, callee } => write!(f, "its call number {number}, to {callee}, was different"),
            Difference::Reported(reason) | Difference::Repeat(reason) => write!(f, "{reason}"),
            Difference::Omission { count, first } => {
                write!(f, "it left out {count} call(s), the first of them to {first}")
            }
            Difference::Request { number, now, before } => match (now, before) {
                (Now::Called(now), Some(before)) if now == before => {
                    write!(f, "its call number {number}, to {now}, was different")
                }
                (Now::Called(now), Some(before)) => {
                    write!(f, "its call number {number} was to {now}, and not to {before}")
                }
                (Now::Called(now), None) => write!(f, "it made a call to {now} that it had not made before"),
                (Now::Put, Some(before)) => {
                    write!(
                        f,
                        "a value that it put, or a large argument of its call number {number}, to {before}, was different"
                    )
                }
                (Now::Put, None) => write!(f, "a value that it put was different"),
                (Now::Waited, Some(before)) => {
                    write!(f, "it waited for something else ahead of its call number {number}, to {before}")
                }
                (Now::Waited, None) => write!(f, "it waited for something else"),
            },
        }
    }
}
