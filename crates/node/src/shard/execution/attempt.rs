//! One run of one step, and how its requests compare with the step's history.

use std::collections::VecDeque;

use upwell_protocol::session::{Branch, Reply};
use upwell_protocol::{Digest, Lsn, SessionId, TaskId, Time};
use upwell_store::tables::{Act, Answer, By, Event, Place, Progress, Slot, Step, StepId, Unrepeated};

use super::branches::Unclaimed;
use super::divergence::{Asks, Question};
use super::exclusive::Holder;
use crate::shard::log::Ledger;

pub(crate) struct Attempt {
    pub step: StepId,
    pub session: SessionId,
    pub started_at: Time,
    /// The end of the log when the attempt began, and so of the history that it replays.
    pub began: Lsn,
    /// The worker waits to be told the ID of each thing that it makes.
    pub replaying: bool,
    /// The step had no right to do something new, and did.
    pub diverged: bool,
    /// How many of its reads are waiting for other work.
    pub blocked: u32,
    /// Its worker has yet to say that it has begun.
    pub is_pending: bool,
    /// How many submissions, puts, waits and items it has made, new or repeated.
    pub outputs: u64,
    /// The rest of its bundle.
    pub followers: VecDeque<TaskId>,
    pub exclusive: Holder,
    /// The task that kept this one, and counts as blocked until it is over.
    pub parent: Option<TaskId>,
    /// Its worker was free when it was sent, so all the time that it takes beyond running is overhead.
    pub is_timed: bool,
    /// The children that it has made private.
    pub private: Vec<TaskId>,
    /// It began at a savepoint, in a worker of its own.
    pub is_resumed: bool,
    /// The branch that its next requests come from.
    pub branch: Branch,
    /// Its worker is yet to be told that the history is used up.
    is_behind: bool,
    /// It has left its history, so nothing more is looked up there.
    has_forked: bool,
    position: usize,
    unclaimed: Unclaimed,
    /// One more than the highest place of a child that it has submitted.
    children: usize,
}

pub(crate) enum Verdict {
    /// The same was asked at this position before.
    Known(Answer),
    /// The request is new, and is to be recorded as this.
    New(By),
    /// The request is new, but the step's history is closed.
    Diverged,
}

impl Attempt {
    pub fn new(ledger: &Ledger, id: StepId, session: SessionId, now: Time) -> Self {
        let step = ledger.tables().step(id);
        Attempt {
            step: id,
            session,
            started_at: now,
            began: ledger.appended(),
            replaying: step.is_some_and(Step::has_run),
            diverged: false,
            blocked: 0,
            is_pending: false,
            outputs: 0,
            followers: VecDeque::new(),
            exclusive: Holder::default(),
            parent: None,
            is_timed: false,
            private: Vec::new(),
            is_resumed: step.is_some_and(|step| step.is_cut),
            branch: Branch::MAIN,
            is_behind: step.is_some_and(|step| !step.spec.deterministic && step.has_run()),
            has_forked: false,
            position: 0,
            unclaimed: step.map(Unclaimed::of).unwrap_or_default(),
            children: 0,
        }
    }

    /// The recorded answer, if `question` is what was asked next last time.
    pub fn recall(&mut self, step: &Step, branch: Branch, question: Digest) -> Option<Answer> {
        if branch != Branch::MAIN {
            let index = self.unclaimed.claim(branch, question)?;
            return Some(step.branches[index].1.answer.clone());
        }
        let event = step.history.get(self.position).filter(|event| event.question == question)?;
        self.position += 1;
        Some(event.answer.clone())
    }

    pub fn consult(&mut self, step: &Step, branch: Branch, question: Digest) -> Verdict {
        if let Some(answer) = self.recall(step, branch, question) {
            return Verdict::Known(answer);
        }
        // A finished call's effects are final, and declared code promised to have only one history.
        let may_fork = !step.spec.deterministic || self.is_past(step);
        let place = if branch == Branch::MAIN { Place::Main(self.position) } else { Place::Branch(branch) };
        self.position += usize::from(branch == Branch::MAIN);
        let slot = Slot { place, question };
        self.diverged |= step.progress != Progress::Open || !may_fork;
        if self.diverged { Verdict::Diverged } else { Verdict::New(By::Step { step: self.step, slot: Some(slot) }) }
    }

    /// What an open, undeclared step leaves behind by asking this next, if it leaves anything.
    pub fn left_by(&self, step: &Step, Question { branch, digest, .. }: Question) -> Option<Unrepeated> {
        if step.progress != Progress::Open || step.spec.deterministic {
            return None;
        }
        if branch == Branch::MAIN {
            return step.history.get(self.position).filter(|it| it.question != digest).map(|_| self.unrepeated());
        }
        let branches = self.unclaimed.left_by(branch, digest);
        (!branches.is_empty()).then_some(Unrepeated { position: step.history.len(), branches })
    }

    /// A savepoint has taken so many events from the front of the history.
    pub fn forget(&mut self, events: usize) {
        self.position -= events;
    }

    pub fn unrepeated(&self) -> Unrepeated {
        Unrepeated { position: self.position, branches: self.unclaimed.places() }
    }

    /// This is about to be dropped from the step. Its other threads go on following theirs, unless its main one has not.
    pub fn fork(&mut self, step: &Step, rest: &Unrepeated) {
        self.has_forked |= rest.position < step.history.len();
        self.unclaimed.remove(&rest.branches);
    }

    /// For a finished call that goes on though it differs. A request that only has other arguments is taken for the one
    /// that took effect in its place, which keeps the actor closest to what its callers have seen.
    pub fn stand_in(&mut self, step: &Step, Question { branch, asks, .. }: Question) -> Verdict {
        let earlier = step.history.get(self.position).filter(|_| branch == Branch::MAIN);
        let is_alike = |event: &&Event| match asks {
            Asks::Wait => false,
            Asks::Put => event.act == Act::Put,
            Asks::Submission(spec) => step.callee_of(event) == Some(&spec.label),
        };
        self.position += usize::from(branch == Branch::MAIN);
        let answer = earlier.filter(is_alike).map(|event| event.answer.clone());
        self.diverged |= answer.is_none();
        answer.map_or(Verdict::Diverged, Verdict::Known)
    }

    /// An earlier attempt may have kept the child at this place, so a gap is no sign of anything.
    pub fn consult_children(&mut self, step: &Step, position: usize, question: Digest) -> Verdict {
        self.children = self.children.max(position.saturating_add(1));
        match step.children.get(&position) {
            Some(child) if child.question == question => return Verdict::Known(child.answer.clone()),
            earlier => self.diverged |= earlier.is_some(),
        }
        let slot = Some(Slot { place: Place::Child(position), question });
        if self.diverged { Verdict::Diverged } else { Verdict::New(By::Step { step: self.step, slot }) }
    }

    fn is_past_children(&self, step: &Step) -> bool {
        step.children.last_key_value().is_none_or(|(last, _)| *last < self.children)
    }

    /// Whether all of the history has been replayed.
    pub fn is_past(&self, step: &Step) -> bool {
        self.position >= step.history.len() && self.unclaimed.is_empty()
    }

    /// Tells the worker, once, that there is no more history to follow. It then draws its inputs afresh.
    pub fn news_of_catching_up(&mut self, step: &Step) -> Option<Reply> {
        let forked = self.has_forked || self.diverged;
        let is_news = self.is_behind && (forked || (step.progress == Progress::Open && self.is_past(step)));
        self.is_behind &= !is_news;
        is_news.then_some(Reply::CaughtUp { task: step.spec.id, forked })
    }

    /// Whether a later request may still be given an ID other than the one that it proposes.
    pub fn has_more_to_replay(&self, step: &Step) -> bool {
        self.diverged || step.progress != Progress::Open || !self.is_past(step) || !self.is_past_children(step)
    }

    /// Whether an attempt at declared code, now that it is over, did all that the history says and nothing that it forbids.
    pub fn was_faithful(&self, step: &Step, digest: Digest) -> bool {
        let is_same_reply = !matches!(step.progress, Progress::Finished(sealed) if sealed != digest);
        is_same_reply && !self.diverged && self.is_past(step) && self.is_past_children(step)
    }
}
