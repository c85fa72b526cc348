//! Which of a worker's tasks its crash counts against.

use std::collections::BTreeMap;

use upwell_protocol::TaskId;
use upwell_store::tables::Record;

use super::attempt::Attempt;
use crate::context::Context;
use crate::shard::log::Ledger;

/// What a worker had in hand when it ended.
pub(super) struct Blame {
    /// Whether each was blocked.
    running: BTreeMap<TaskId, bool>,
    /// Those that shared the worker with others that it may have gone on to unseen: a bundle, or kept children.
    suspects: Vec<TaskId>,
}

impl Blame {
    pub fn new(ledger: &Ledger, attempts: BTreeMap<TaskId, &Attempt>, is_nursery: bool) -> Self {
        let mut suspects = Vec::new();
        for (task, attempt) in &attempts {
            let job = ledger.tables().job(*task);
            let may_have_kept = is_nursery && job.is_some_and(|job| job.spec().deterministic && job.can_risk_a_crash());
            if may_have_kept || !attempt.followers.is_empty() {
                suspects.push(*task);
                suspects.extend(&attempt.followers);
            }
        }
        let running = attempts.into_iter().map(|(task, attempt)| (task, attempt.blocked > 0)).collect();
        Blame { running, suspects }
    }

    pub fn running(&self) -> impl Iterator<Item = TaskId> {
        self.running.keys().copied()
    }

    /// The worker may have got further than it said. Run singly, the culprit will give itself away.
    pub fn record_suspects(&self, cx: &mut Context, ledger: &mut Ledger) {
        self.suspects.iter().for_each(|task| ledger.commit(cx, Record::Suspect(*task)));
    }

    /// A task that was blocked is blamed only if all were.
    pub fn falls_on(&self, task: TaskId) -> bool {
        let is_excused = self.running[&task] && !self.running.values().all(|blocked| *blocked);
        !is_excused && !self.suspects.contains(&task)
    }
}
