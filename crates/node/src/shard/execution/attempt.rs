//! One run of one step, and how its requests compare with the step's history.

use std::collections::VecDeque;

use upwell_protocol::session::{InputStream, Reply};
use upwell_protocol::{Digest, Lsn, SessionId, Set, ShardId, Spec, TaskId, Time};
use upwell_scheduler::Spell;
use upwell_store::tables::{Act, Answer, By, Event, Progress, Slot, Step, StepId, WorkItem};

use super::divergence::{Asks, Question};
use super::forgetting::{Changes, LastAppends};
use super::lines::Lines;
use super::matcher::Matcher;
use crate::shard::log::ShardLog;

pub(crate) struct Attempt {
    pub step: StepId,
    pub session: SessionId,
    pub started_at: Time,
    /// The end of the log when the attempt began, and so of the history that it replays.
    pub began: Lsn,
    /// The worker waits to be told the ID of each thing that it makes.
    pub replaying: bool,
    fidelity: Fidelity,
    /// How many of its reads are waiting for other work.
    pub blocked: u32,
    /// The latest in which there were any.
    pub spell: Spell,
    /// Its worker has yet to say that it has begun.
    pub is_pending: bool,
    /// How many submissions, puts, waits and items it has made, new or repeated.
    pub outputs: u64,
    /// How many items its stream has, as far as this attempt has got.
    pub items: u32,
    /// How many outputs its actor's worker had made when it began.
    pub outputs_before: u64,
    /// It is a bundle of one, so its worker does not say when it begins.
    pub is_unannounced: bool,
    pub waking: Waking,
    pub lines: Lines,
    /// The rest of its bundle.
    pub followers: VecDeque<TaskId>,
    /// How many tasks lie between its driver and this one.
    pub depth: u16,
    /// The last work item that was started on its CPU while it polled.
    pub borrower: Option<TaskId>,
    /// Its worker was free when it was sent, so all the time that it takes beyond running is overhead.
    pub is_timed: bool,
    /// The children that it has made private.
    pub private: Vec<TaskId>,
    /// The shards whose blobs it has been given, if it is an actor's.
    pub blob_owners: Set<ShardId>,
    /// It began at a savepoint, in a worker of its own.
    pub is_resumed: bool,
    /// The input stream that its next requests come from.
    pub input_stream: InputStream,
    /// Its worker is yet to be told that the history is used up.
    is_behind: bool,
    /// Its driver has been told that it differs.
    pub has_warned: bool,
    /// How many calls it has made, and how many the history had when it began.
    pub calls: usize,
    logged_calls: usize,
    /// Threads have asked, in this attempt or an earlier one, so even deterministic code has no one order.
    has_threads: bool,
    /// Its process has run other tasks, whose caches may change what it asks.
    pub is_warm: bool,
    /// It has read what no log has.
    pub has_read_afresh: bool,
    /// It has made a traceback whose text, in an earlier release, it cannot repeat.
    pub has_other_lines: bool,
    /// It replays a history that is inexact.
    pub is_after_inexact: bool,
    /// If its process ends, that is not for anything in its input log.
    pub keeps_inputs: bool,
    pub changes: Changes,
    pub last_appends: LastAppends,
    /// Its process is not to be heard any more, since it may have been given a wrong reply, or would be.
    pub must_end: bool,
    matcher: Matcher,
}

/// How an attempt's requests compare with its step's history. It only gets worse.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fidelity {
    Same,
    /// It has asked something that is not in the history.
    Differed,
    /// And it had no right to.
    Diverged,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Waking {
    NotEvicted,
    /// The attempt before it was ended to evict the task.
    Woken,
    /// Since then it has waited for a value that was not made yet.
    BlockedAgain,
}

pub(crate) enum Verdict {
    /// The same was asked before.
    Known(Answer),
    /// The request is new, and is to be recorded as this.
    New(By),
    /// The request is new, but the step's history is closed.
    Diverged,
}

impl Attempt {
    pub fn new(shard_log: &ShardLog, id: StepId, session: SessionId, now: Time) -> Self {
        let step = shard_log.tables().step(id);
        let savepoint = shard_log.tables().work_item(id.work_item).and_then(|work_item| work_item.savepoint());
        Attempt {
            step: id,
            session,
            started_at: now,
            began: shard_log.appended(),
            replaying: step.is_some_and(Step::has_run),
            fidelity: Fidelity::Same,
            blocked: 0,
            spell: Spell::default(),
            is_pending: false,
            outputs: 0,
            items: savepoint.filter(|(index, _)| *index == id.index).map_or(0, |(_, savepoint)| savepoint.yielded),
            outputs_before: 0,
            is_unannounced: false,
            waking: Waking::NotEvicted,
            lines: Lines::default(),
            followers: VecDeque::new(),
            depth: 0,
            borrower: None,
            is_timed: false,
            private: Vec::new(),
            blob_owners: Set::default(),
            is_resumed: step.is_some_and(|step| step.is_cut),
            input_stream: InputStream::MAIN,
            is_behind: step.is_some_and(|step| !step.spec.deterministic && step.has_run()),
            has_warned: false,
            calls: 0,
            logged_calls: step.map_or(0, |step| step.history.iter().filter(|event| event.is_call()).count()),
            has_threads: step
                .is_some_and(|step| step.history.iter().any(|event| event.input_stream != InputStream::MAIN)),
            is_warm: false,
            has_read_afresh: false,
            has_other_lines: false,
            is_after_inexact: step.is_some_and(Step::has_run)
                && shard_log.tables().work_item(id.work_item).is_some_and(|it| it.why_inexact().is_some()),
            keeps_inputs: false,
            changes: Changes::default(),
            last_appends: LastAppends::default(),
            must_end: false,
            matcher: step.map(|step| Matcher::new(&step.history)).unwrap_or_default(),
        }
    }

    /// Its process has been restored in the middle of it, and has nothing to repeat.
    pub fn go_on_from_cut(&mut self, outputs: u64, items: u32) {
        (self.outputs, self.items, self.is_resumed) = (outputs, items, true);
        (self.replaying, self.is_behind, self.matcher) = (false, false, Matcher::default());
        self.is_after_inexact = false;
    }

    /// It waits for a value that is not made yet.
    pub fn note_blocked(&mut self) {
        if self.waking == Waking::Woken {
            self.waking = Waking::BlockedAgain;
        }
    }

    fn has_diverged(&self) -> bool {
        self.fidelity == Fidelity::Diverged
    }

    fn must_keep_order(&self, step: &Step) -> bool {
        step.spec.deterministic && !self.has_threads
    }

    /// The recorded answer, if an earlier attempt asked the same.
    pub fn recall(&mut self, step: &Step, input_stream: InputStream, question: Digest) -> Option<Answer> {
        self.has_threads |= input_stream != InputStream::MAIN;
        let claim = if self.must_keep_order(step) { Matcher::claim_next } else { Matcher::claim };
        Some(claim(&mut self.matcher, &step.history, input_stream, question)?.answer.clone())
    }

    /// The answer of the logged call that this one is taken for, though it has other values in it.
    pub fn recall_alike(&mut self, step: &Step, question: Question) -> Option<Answer> {
        let event = match (question.site, question.asks) {
            (Some(site), _) => self.matcher.claim_alike(&step.history, question.input_stream, site),
            (None, Asks::Submission(spec)) if self.has_other_lines => {
                let is_alike = |event: &Event| step.callee_of(event) == Some(&spec.label);
                self.matcher.claim_next_call(&step.history, question.input_stream, is_alike)
            }
            _ => None,
        };
        Some(event?.answer.clone())
    }

    /// For a finished call, which has no other choice: the answer of the input stream's next request, if that was of
    /// this kind.
    pub fn stand_in(&mut self, step: &Step, question: Question) -> Option<Answer> {
        let is_alike = |event: &&Event| match question.asks {
            Asks::Wait => false,
            Asks::Put => event.act == Act::Put,
            Asks::Submission(spec) => step.callee_of(event) == Some(&spec.label),
        };
        self.recall_alike(step, question).or_else(|| {
            Some(self.matcher.claim_any(&step.history, question.input_stream).filter(is_alike)?.answer.clone())
        })
    }

    /// For a request that is not in the history.
    pub fn admit(&mut self, step: &Step, Question { input_stream, digest, site, .. }: Question) -> Verdict {
        // A finished call's effects are final, and deterministic code promised to have only one history.
        let is_closed = step.progress != Progress::Open || (self.must_keep_order(step) && !self.matcher.is_done());
        self.fidelity = self.fidelity.max(if is_closed { Fidelity::Diverged } else { Fidelity::Differed });
        let slot = Some(Slot { input_stream, question: digest, site });
        if self.has_diverged() { Verdict::Diverged } else { Verdict::New(By::Step { step: self.step, slot }) }
    }

    /// A savepoint has cut the history, all of which had been replayed.
    pub fn forget_history(&mut self) {
        self.matcher = Matcher::default();
    }

    pub fn owes_calls(&self, step: &Step) -> bool {
        self.matcher.has_calls(&step.history)
    }

    pub fn owes_call_like(&self, step: &Step, spec: &Spec) -> bool {
        self.unrepeated(step).any(|event| step.callee_of(event) == Some(&spec.label))
    }

    /// The logged requests that it has not repeated, in order.
    pub fn unrepeated<'a>(&self, step: &'a Step) -> impl Iterator<Item = &'a Event> + use<'a> {
        self.matcher.rest().into_iter().map(|place| &step.history[place])
    }

    /// Whether all of the history has been replayed. A run that differs leaves puts and waits behind, which nobody
    /// misses.
    pub fn is_past(&self, step: &Step) -> bool {
        self.matcher.is_done()
            || (self.fidelity != Fidelity::Same && !step.spec.deterministic && !self.owes_calls(step))
    }

    /// Tells the worker, once, that it has got as far as earlier attempts did.
    pub fn news_of_catching_up(&mut self, step: &Step) -> Option<Reply> {
        let is_over = step.progress == Progress::Open && (self.is_past(step) || self.calls > self.logged_calls);
        let is_news = self.is_behind && (self.has_diverged() || is_over);
        self.is_behind &= !is_news;
        is_news.then_some(Reply::CaughtUp {
            task: step.spec.id,
            has_diverged: self.has_diverged() || !self.matcher.is_done(),
        })
    }

    /// Whether a later request may still be given an ID other than the one that it proposes.
    pub fn has_more_to_replay(&self, step: &Step) -> bool {
        self.has_diverged() || step.progress != Progress::Open || !self.is_past(step)
    }

    /// Whether it has yet to repeat an output.
    pub fn is_behind_history(&self, work_item: &WorkItem) -> bool {
        let index = self.step.index;
        work_item.step(index).is_none_or(|step| self.has_more_to_replay(step)) || self.items < work_item.yielded(index)
    }

    /// Whether an attempt at deterministic code, now that it is over, did all that the history says and nothing that it
    /// forbids.
    pub fn was_faithful(&self, step: &Step, digest: Digest) -> bool {
        let is_same_reply = !matches!(step.progress, Progress::Finished(sealed) if sealed != digest);
        is_same_reply && !self.has_diverged() && self.is_past(step)
    }
}
