//! Notices that a replay is not doing what its history says, tells the program, and ends the job or lets it go on.
//!
//! Declared code has promised to repeat itself, so it has no such choice: see `outcome`.

use std::collections::BTreeSet;
use std::fmt;

use upwell_protocol::session::{Branch, Warning};
use upwell_protocol::{Digest, Failure, OnDivergence, Spec, TaskId};
use upwell_store::tables::{Job, Progress, Record, Step, StepId, Unrepeated};

use super::actor::Host;
use super::attempt::{Attempt, Verdict};
use crate::context::Context;
use crate::shard::log::Ledger;

const CURE_FOR_TURNS: &str = "Its threads or calls overlapped in a way that cannot be replayed. \
    Have them share state only under a lock or through a queue, or give the class on_divergence=\"warn\" to go on regardless.";

/// A request that a history records.
#[derive(Clone, Copy)]
pub(crate) struct Question<'a> {
    pub branch: Branch,
    pub digest: Digest,
    pub asks: Asks<'a>,
}

#[derive(Clone, Copy)]
pub(crate) enum Asks<'a> {
    Wait,
    Put,
    Submission(&'a Spec),
}

enum Difference {
    Reply,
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
    Reported(String),
}

enum Now {
    Waited,
    Put,
    Called(String),
}

/// An attempt, and what it takes to act on its differences.
pub(crate) struct Replay<'a> {
    pub attempt: &'a mut Attempt,
    /// That of the step's actor, if it has one.
    pub host: Option<&'a mut Host>,
    /// The next ID under which the shard itself may kill an actor.
    pub kills: &'a mut TaskId,
}

impl Replay<'_> {
    /// As [`Attempt::consult`]. `None` if the request has ended the job.
    pub fn consult(&mut self, cx: &mut Context, ledger: &mut Ledger, question: Question) -> Option<Verdict> {
        self.fork_if_new(cx, ledger, question);
        let step = ledger.tables().step(self.attempt.step)?;
        if step.spec.deterministic || !matches!(step.progress, Progress::Finished(_)) {
            return Some(self.attempt.consult(step, question.branch, question.digest));
        }
        if let Some(answer) = self.attempt.recall(step, question.branch, question.digest) {
            return Some(Verdict::Known(answer));
        }
        // A thread that watches futures outlasts calls, so whether a wait of its ends within one is a matter of timing.
        if question.branch != Branch::MAIN && matches!(question.asks, Asks::Wait) {
            return Some(Verdict::Diverged);
        }
        if !self.has_warned() {
            self.judge(cx, ledger, &self.difference_at(step, question), 0);
        }
        Some(self.attempt.stand_in(ledger.tables().step(self.attempt.step)?, question))
    }

    /// Has an open step leave its history, if the next thing there is not this.
    pub fn fork_if_new(&mut self, cx: &mut Context, ledger: &mut Ledger, question: Question) {
        if self.attempt.replaying
            && let Some(step) = ledger.tables().step(self.attempt.step)
            && let Some(rest) = self.attempt.left_by(step, question)
        {
            self.fork(cx, ledger, &self.difference_at(step, question), rest);
        }
    }

    /// The attempt is over, and this is the digest of its results.
    pub fn finish(&mut self, cx: &mut Context, ledger: &mut Ledger, digest: Digest) {
        let Some(step) = ledger.tables().step(self.attempt.step) else { return };
        let omission = (!self.attempt.is_past(step)).then(|| self.omission(step)).flatten();
        match (step.progress, omission) {
            (Progress::Open, Some(omission)) => self.fork(cx, ledger, &omission, self.attempt.unrepeated()),
            (Progress::Finished(_), Some(omission)) => self.judge(cx, ledger, &omission, 0),
            (Progress::Finished(sealed), None) if sealed != digest => self.judge(cx, ledger, &Difference::Reply, 0),
            _ => {}
        }
    }

    /// Its worker has found a difference. What the attempt goes on to ask may still be in the history.
    pub fn report(&mut self, cx: &mut Context, ledger: &mut Ledger, reason: String) {
        self.judge(cx, ledger, &Difference::Reported(reason), 0);
    }

    fn has_warned(&self) -> bool {
        self.host.as_ref().is_some_and(|host| host.warned)
    }

    fn difference_at(&self, step: &Step, Question { branch, asks, .. }: Question) -> Difference {
        if branch != Branch::MAIN {
            let what =
                if let Asks::Submission(spec) = asks { &format!("call to {}", spec.label) } else { "put or wait" };
            return Difference::Reported(format!("one of its threads made a different {what}"));
        }
        let rest = self.attempt.unrepeated();
        let done = &step.history[..rest.position.min(step.history.len())];
        let number = 1 + done.iter().filter_map(|event| step.callee_of(event)).count();
        let before = rest.events(step).find_map(|event| step.callee_of(event)).map(str::to_owned);
        let now = match asks {
            Asks::Wait => Now::Waited,
            Asks::Put => Now::Put,
            Asks::Submission(spec) => Now::Called(spec.label.clone()),
        };
        Difference::Request { number, now, before }
    }

    fn omission(&self, step: &Step) -> Option<Difference> {
        let rest = self.attempt.unrepeated();
        let mut calls = rest.events(step).filter_map(|event| step.callee_of(event));
        Some(Difference::Omission { first: calls.next()?.to_owned(), count: 1 + calls.count() })
    }

    /// If no call is left behind, nobody can tell the re-run from a first run, and there is nothing to say.
    fn fork(&mut self, cx: &mut Context, ledger: &mut Ledger, difference: &Difference, rest: Unrepeated) {
        let id = self.attempt.step;
        let Some(step) = ledger.tables().step(id) else { return };
        let calls = rest.events(step).filter_map(|event| step.callee_of(event)).count();
        let kills = *self.kills;
        self.kills.position += rest.actors(step).count() as u64;
        self.attempt.fork(step, &rest);
        if calls > 0 {
            self.judge(cx, ledger, difference, calls);
        }
        if ledger.tables().step(id).is_some() {
            ledger.commit(cx, Record::Fork { step: id, rest, kills });
        }
    }

    /// `left_behind` counts the calls of an open step's earlier runs that it will not find again.
    fn judge(&mut self, cx: &mut Context, ledger: &mut Ledger, difference: &Difference, left_behind: usize) {
        let id = self.attempt.step;
        let Some((job, step)) = ledger.tables().job(id.job).zip(ledger.tables().step(id)) else { return };
        let is_unsure = self.host.as_ref().is_some_and(|host| host.is_unsure);
        let (text, failure) = match (policy(job, step), &job.actor) {
            (OnDivergence::GoOn, _) if self.has_warned() && step.progress != Progress::Open => return,
            (OnDivergence::GoOn, _) => (going_on(job, step, difference, left_behind), None),
            (OnDivergence::Fail, Some(actor)) => {
                let failure =
                    actor.died(format!("{} {}", what_happened(job, step, difference), cure(job, step, is_unsure)));
                (failure.to_string(), Some(failure))
            }
            (OnDivergence::Fail, None) => {
                let failure =
                    Failure::ReplayDiffered { function: step.spec.label.clone(), difference: difference.to_string() };
                (failure.to_string(), Some(failure))
            }
        };
        if let Some(host) = &mut self.host {
            host.warned |= failure.is_none() && step.progress != Progress::Open;
        }
        // An actor may have outlived the program that made it, and be serving others.
        let drivers = job.indices().filter_map(|index| Some(job.step(index)?.spec.driver)).chain([job.spec().driver]);
        let warning = Warning { key: format!("diverged:{}", job.spec().label), text };
        for driver in drivers.collect::<BTreeSet<_>>() {
            ledger.commit(cx, Record::Warn(driver, warning.clone()));
        }
        if let Some(failure) = failure {
            ledger.commit(cx, Record::Fail { job: id.job, failure });
        }
    }
}

/// The difference is in what an actor does outside its steps. Returns whether it goes on.
pub(crate) fn judge_background(cx: &mut Context, ledger: &mut Ledger, host: &Host, difference: &str) -> bool {
    let Some((job, actor)) = ledger.tables().job(host.job).and_then(|job| Some((job, job.actor.as_ref()?))) else {
        return false;
    };
    let (class, driver) = (job.spec().label.clone(), job.spec().driver);
    let what = format!("{class} was run again after a failure, and {difference}.");
    let fails = job.step(StepId::background(host.job).index).is_none_or(|step| policy(job, step) == OnDivergence::Fail);
    let failure = fails.then(|| actor.died(format!("{what} {CURE_FOR_TURNS}")));
    let going_on = || format!("{what} It goes on, but its state may differ, and its threads' calls may be repeated.");
    let text = failure.as_ref().map_or_else(going_on, Failure::to_string);
    ledger.commit(cx, Record::Warn(driver, Warning { key: format!("diverged:{class}"), text }));
    if let Some(failure) = failure {
        ledger.commit(cx, Record::Fail { job: host.job, failure });
    }
    !fails
}

fn policy(job: &Job, step: &Step) -> OnDivergence {
    let demand = job.demand();
    // The last bits of a GPU's arithmetic are expected to differ. So is a call that was given fresh inputs on purpose.
    let is_excused = job.actor.is_none() || demand.resources.gpus() > 0 || step.has_redrawn();
    match demand.on_divergence {
        _ if step.spec.deterministic => OnDivergence::Fail,
        Some(chosen) => chosen,
        None if is_excused => OnDivergence::GoOn,
        None => OnDivergence::Fail,
    }
}

fn what_happened(job: &Job, step: &Step, difference: &Difference) -> String {
    let (subject, label) = (&job.spec().label, &step.spec.label);
    let name = match step.spec.callee() {
        Some(_) => format!("{subject}.{label}"),
        None if job.actor.is_some() => format!("{subject}.__init__"),
        None => label.clone(),
    };
    format!("{name} was run again after a failure, and {difference}.")
}

fn cure(job: &Job, step: &Step, is_unsure: bool) -> &'static str {
    match step.progress {
        _ if step.spec.deterministic => "So its deterministic=True is false.",
        _ if is_unsure => CURE_FOR_TURNS,
        // Its constructor's end was its first chance to have one.
        Progress::Finished(_) if job.actor.as_ref().is_some_and(|actor| actor.checkpoint.is_none()) => {
            "It depends on something that cannot be replayed, and has never been checkpointed. Give the class \
             __upwell_save__ and __upwell_restore__ methods, or on_divergence=\"warn\" to go on regardless."
        }
        Progress::Finished(_) if !job.spec().is_concurrent() => {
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

fn going_on(job: &Job, step: &Step, difference: &Difference, left_behind: usize) -> String {
    let consequence = match (step.progress, left_behind) {
        (Progress::Open, 0) => "It goes on, and its result may differ from what it would have been.".to_owned(),
        (Progress::Open, calls) => format!(
            "It goes on, and its calls from there are new ones. So {calls} call(s) that it had made may be repeated, and \
             any actors or placement groups among them are ended."
        ),
        _ => "The actor goes on, and its state may differ from before. No call that it made is repeated.".to_owned(),
    };
    let what = what_happened(job, step, difference);
    format!(
        "{what} {consequence} With on_divergence=\"fail\" this is an error. It is said once for {}.",
        job.spec().label
    )
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Difference::Reply => write!(f, "its reply was different"),
            Difference::Reported(reason) => write!(f, "{reason}"),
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
