//! How an attempt's requests compare with its step's history.

use upwell_protocol::session::{InputStream, Reply};
use upwell_protocol::{Digest, Spec};
use upwell_store::tables::{Act, Answer, By, Event, Progress, Slot, Step, WorkItem};

use super::Attempt;
use crate::shard::execution::divergence::{Asks, Question};
use crate::shard::execution::matcher::Matcher;

/// What an attempt has to repeat of earlier ones.
pub(super) struct Replay {
    matcher: Matcher,
    /// The worker waits to be told the ID of each thing that it makes.
    awaits_ids: bool,
    /// The worker is yet to be told that the history is used up.
    is_behind: bool,
    /// How many calls the history had when the attempt began.
    logged_calls: usize,
    is_inexact: bool,
}

/// It only gets worse.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fidelity {
    Same,
    /// It has asked something that is not in the history.
    Differed,
    /// And it had no right to.
    Diverged,
}

pub(crate) enum Verdict {
    /// The same was asked before.
    Known(Answer),
    /// The request is new, and is to be recorded as this.
    New(By),
    /// The request is new, but the step's history is closed.
    Diverged,
}

impl Replay {
    pub(super) fn of(work_item: &WorkItem, step: &Step) -> Option<Box<Self>> {
        step.has_run().then(|| {
            Box::new(Replay {
                matcher: Matcher::new(&step.history),
                awaits_ids: true,
                is_behind: !step.spec.deterministic,
                logged_calls: step.history.iter().filter(|event| event.is_call()).count(),
                is_inexact: work_item.why_inexact().is_some(),
            })
        })
    }
}

impl Attempt {
    /// Whether its worker waits to be told the ID of each thing that it makes.
    pub fn is_replaying(&self) -> bool {
        self.replay.as_ref().is_some_and(|replay| replay.awaits_ids)
    }

    /// Its worker is being told an ID. Returns whether it must wait for the next too.
    pub fn goes_on_replaying(&mut self, step: Option<&Step>) -> bool {
        let goes_on = step.is_some_and(|step| self.has_more_to_replay(step));
        self.replay.iter_mut().for_each(|replay| replay.awaits_ids = goes_on);
        goes_on
    }

    pub fn replays_inexact_history(&self) -> bool {
        self.replay.as_ref().is_some_and(|replay| replay.is_inexact)
    }

    fn matcher(&mut self) -> Option<&mut Matcher> {
        Some(&mut self.replay.as_mut()?.matcher)
    }

    fn has_matched_all(&self) -> bool {
        self.replay.as_ref().is_none_or(|replay| replay.matcher.is_done())
    }

    fn has_diverged(&self) -> bool {
        self.fidelity == Fidelity::Diverged
    }

    fn must_keep_order(&self, step: &Step) -> bool {
        step.spec.deterministic && !self.has_threads
    }

    /// The recorded answer, if an earlier attempt asked the same. Once the attempt is past its history, its worker takes
    /// what it proposes for the true ID, so a put or an inquiry that a slower thread repeats then is made anew.
    pub fn recall(&mut self, step: &Step, input_stream: InputStream, question: Digest) -> Option<Answer> {
        self.has_threads |= input_stream != InputStream::MAIN;
        let claim = if self.must_keep_order(step) { Matcher::claim_next } else { Matcher::claim };
        let may_give_id = self.has_more_to_replay(step);
        let answer = &claim(self.matcher()?, &step.history, input_stream, question)?.answer;
        (may_give_id || !matches!(answer, Answer::Made(_))).then(|| answer.clone())
    }

    /// The answer of the logged call that this one is taken for, though it has other values in it.
    pub fn recall_alike(&mut self, step: &Step, question: Question) -> Option<Answer> {
        let event = match (question.site, question.asks) {
            (Some(site), _) => self.matcher()?.claim_alike(&step.history, question.input_stream, site),
            (None, Asks::Submission(spec)) if self.findings.has_other_lines() => {
                let is_alike = |event: &Event| step.callee_of(event) == Some(&spec.label);
                self.matcher()?.claim_next_call(&step.history, question.input_stream, is_alike)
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
            Some(self.matcher()?.claim_any(&step.history, question.input_stream).filter(is_alike)?.answer.clone())
        })
    }

    /// For a request that is not in the history.
    pub fn admit(&mut self, step: &Step, Question { input_stream, digest, site, .. }: Question) -> Verdict {
        // A finished call's effects are final, and deterministic code promised to have only one history.
        let is_closed = step.progress != Progress::Open || (self.must_keep_order(step) && !self.has_matched_all());
        self.fidelity = self.fidelity.max(if is_closed { Fidelity::Diverged } else { Fidelity::Differed });
        let slot = Some(Slot { input_stream, question: digest, site });
        if self.has_diverged() { Verdict::Diverged } else { Verdict::New(By::Step { step: self.step, slot }) }
    }

    /// A savepoint has cut the history, all of which had been replayed.
    pub fn forget_history(&mut self) {
        self.matcher().map(std::mem::take);
        self.outputs = 0;
    }

    pub fn owes_calls(&self, step: &Step) -> bool {
        self.replay.as_ref().is_some_and(|replay| replay.matcher.has_calls(&step.history))
    }

    pub fn owes_call_like(&self, step: &Step, spec: &Spec) -> bool {
        self.unrepeated(step).any(|event| step.callee_of(event) == Some(&spec.label))
    }

    /// The logged requests that it has not repeated, in order.
    pub fn unrepeated<'a>(&self, step: &'a Step) -> impl Iterator<Item = &'a Event> + use<'a> {
        self.replay
            .as_ref()
            .map(|replay| replay.matcher.rest())
            .unwrap_or_default()
            .into_iter()
            .map(|place| &step.history[place])
    }

    /// Whether all of the history has been replayed. A run that differs leaves puts and waits behind, which nobody
    /// misses.
    pub fn is_past(&self, step: &Step) -> bool {
        self.has_matched_all()
            || (self.fidelity != Fidelity::Same && !step.spec.deterministic && !self.owes_calls(step))
    }

    /// Tells the worker, once, that it has got as far as earlier attempts did.
    pub fn news_of_catching_up(&mut self, step: &Step) -> Option<Reply> {
        let logged_calls = self.replay.as_ref().filter(|replay| replay.is_behind)?.logged_calls;
        let is_over = step.progress == Progress::Open && (self.is_past(step) || self.calls > logged_calls);
        let is_news = self.has_diverged() || is_over;
        self.replay.as_mut()?.is_behind = !is_news;
        is_news.then_some(Reply::CaughtUp {
            task: step.spec.id,
            has_diverged: self.has_diverged() || !self.has_matched_all(),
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
