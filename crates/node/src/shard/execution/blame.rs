//! Which of a worker's steps its crash counts against.

use std::collections::BTreeMap;

use upwell_protocol::{Map, SessionId, Set, TaskId};
use upwell_store::tables::{Crash, During, Record, WorkItem};

use super::actor::ActorInstance;
use super::attempt::Attempt;
use crate::context::Context;
use crate::shard::log::ShardLog;

/// What workers have said that bears on their deaths.
#[derive(Default)]
pub(crate) struct CrashEvidence {
    /// They have been given a work item, and have begun nothing of it.
    silent: Set<SessionId>,
    /// They have died without reading all that they were sent.
    behind: Set<SessionId>,
    /// They are ending their own processes, each in this step if the thread that does so acts for one.
    dying: Map<SessionId, Option<TaskId>>,
}

/// How a worker's death came about.
#[derive(Clone, Copy)]
pub(super) struct Death {
    has_begun: bool,
    is_behind: bool,
    is_own_doing: bool,
    culprit: Option<TaskId>,
}

impl CrashEvidence {
    pub(super) fn hand_over(&mut self, worker: SessionId) {
        self.silent.insert(worker);
    }

    pub fn handle_begin(&mut self, worker: SessionId) {
        self.silent.remove(&worker);
    }

    pub fn handle_dying(&mut self, worker: SessionId, within: Option<TaskId>) {
        self.dying.entry(worker).or_insert(within);
    }

    pub fn handle_end(&mut self, worker: SessionId, is_own_doing: bool, is_behind: bool) {
        if is_own_doing {
            self.handle_dying(worker, None);
        }
        self.behind.extend(is_behind.then_some(worker));
    }

    pub(super) fn is_dying(&self, worker: SessionId) -> bool {
        self.dying.contains_key(&worker)
    }

    pub(super) fn take(&mut self, worker: SessionId) -> Death {
        let (is_silent, last_words) = (self.silent.remove(&worker), self.dying.remove(&worker));
        let (is_own_doing, is_behind) = (last_words.is_some(), self.behind.remove(&worker));
        Death { has_begun: !is_silent || is_own_doing, is_behind, is_own_doing, culprit: last_words.flatten() }
    }
}

impl Death {
    /// Of a worker that was loading a task's savepoint.
    pub fn in_restore(self) -> Option<Crash> {
        self.has_begun.then(|| Crash { is_own_doing: false, during: During::Steps(vec![(0, 0)]) })
    }

    pub fn in_task(self, attempt: &Attempt) -> Option<Crash> {
        let during = During::Steps(vec![(0, attempt.outputs())]);
        let has_begun = self.is_own_doing || !attempt.is_pending() || attempt.is_unannounced();
        has_begun.then_some(Crash { is_own_doing: self.is_own_doing && !attempt.keeps_inputs(), during })
    }

    pub fn in_actor(
        self,
        work_item: &WorkItem,
        instance: &ActorInstance,
        attempts: &BTreeMap<TaskId, &Attempt>,
    ) -> Option<Crash> {
        let culprit = self.culprit.and_then(|culprit| attempts.get(&culprit)).filter(|_| !instance.is_restoring());
        let may_be_running = |attempt: &&Attempt| match instance.allows_overlap() {
            true => !instance.is_restoring() && !attempt.is_pending(),
            false => instance.running() == Some(attempt.step) && (self.is_own_doing || !attempt.is_pending()),
        };
        let running: Vec<_> = match culprit.filter(|_| instance.allows_overlap()) {
            Some(culprit) => vec![*culprit],
            None => attempts.values().copied().filter(may_be_running).collect(),
        };
        let open = running.iter().filter(|attempt| work_item.is_open(attempt.step.index));
        let open: Vec<_> = open.map(|attempt| (attempt.step.index, attempt.outputs())).collect();
        let during = match open.is_empty() {
            false => During::Steps(open),
            true if instance.is_restoring() || !running.is_empty() => During::Recovery,
            true => During::Rest,
        };
        let is_own_doing = self.is_own_doing && !running.iter().any(|attempt| attempt.keeps_inputs());
        self.has_begun.then_some(Crash { is_own_doing, during })
    }
}

/// What a worker had in hand when it ended.
pub(super) struct Blame {
    running: Vec<TaskId>,
    /// Those of a bundle, through which the worker may have gone on unseen.
    suspects: Vec<TaskId>,
}

impl Blame {
    /// A bundle of one has begun if its worker has read it. Last words come after all that a longer one had finished.
    pub fn new(attempts: BTreeMap<TaskId, &Attempt>, death: Death) -> Self {
        let mut suspects = Vec::new();
        for (task, attempt) in &attempts {
            let may_be_unread = attempt.is_unannounced() && death.is_behind && !death.is_own_doing;
            if may_be_unread || (!attempt.followers().is_empty() && death.culprit != Some(*task)) {
                suspects.push(*task);
                suspects.extend(attempt.followers());
            }
        }
        Blame { running: attempts.into_keys().collect(), suspects }
    }

    pub fn running(&self) -> impl Iterator<Item = TaskId> {
        self.running.iter().copied()
    }

    /// The worker may have got further than it said. Run singly, the culprit will give itself away.
    pub fn record_suspects(&self, cx: &mut Context, shard_log: &mut ShardLog) {
        self.suspects.iter().for_each(|task| shard_log.commit(cx, Record::Suspect(*task)));
    }

    pub fn falls_on(&self, task: TaskId) -> bool {
        !self.suspects.contains(&task)
    }
}
