//! What a program that runs ahead may see unsaved: what it has made itself, in the same epoch of the same shard.
//!
//! Within that epoch such reads must agree. They count for more only once a result that was made from them is shown.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{CallerId, Epoch, ShardId, TaskId};

use super::glimpses::Glimpses;
use super::{Reading, Violation};

/// One program's workers on one node, which die together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cohort {
    pub program: CallerId,
    pub shard: ShardId,
    pub epoch: Epoch,
}

impl Cohort {
    pub fn of(program: CallerId, worker: CallerId) -> Self {
        Cohort { program, shard: worker.shard, epoch: worker.epoch }
    }

    /// All of the node's workers that run ahead behind their gates, whatever their programs. No driver has that name.
    pub fn behind_gates(worker: CallerId) -> Self {
        Cohort::of(CallerId { serial: 0, ..worker }, worker)
    }
}

#[derive(Default)]
pub struct Ahead {
    /// The steps that each has begun.
    begun: BTreeSet<(Cohort, TaskId)>,
    /// The program of each process that has run one of those last.
    programs: BTreeMap<CallerId, CallerId>,
    glimpses: BTreeMap<Cohort, Glimpses>,
    /// Drivers' submissions, until a result has been read that vouches for them.
    provisional: BTreeSet<TaskId>,
    /// The submissions that workers have gone on from behind their gates.
    pub unawaited: BTreeSet<TaskId>,
}

impl Ahead {
    pub fn begun(&mut self, step: TaskId, worker: CallerId, program: CallerId) {
        self.begun.insert((Cohort::of(program, worker), step));
        self.programs.insert(worker, program);
    }

    /// `is_put` if no step made it.
    pub fn is_own(&self, cohort: Cohort, maker: TaskId, is_put: bool) -> bool {
        let is_own_worker = |it| self.programs.get(&it).is_some_and(|program| Cohort::of(*program, it) == cohort);
        match is_put {
            true => (maker.caller == cohort.program && maker.owner() == cohort.shard) || is_own_worker(maker.caller),
            false => self.begun.contains(&(cohort, maker)),
        }
    }

    pub fn glimpsed(&mut self, cohort: Cohort, reading: &Reading) -> Result<(), Violation> {
        self.glimpses.entry(cohort).or_default().add(reading)
    }

    pub fn submitted_by_driver(&mut self, id: TaskId) {
        self.provisional.insert(id);
    }

    /// A driver has read a result of this submission. Returns those that must be saved for that: it, and all before it.
    pub fn report_alive(&mut self, id: TaskId) -> Vec<TaskId> {
        match self.provisional.contains(&id) {
            true => self.provisional.extract_if(TaskId { position: 0, ..id }..=id, |_| true).collect(),
            false => Vec::new(),
        }
    }
}
