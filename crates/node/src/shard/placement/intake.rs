//! Rations the placing of jobs. A million can become ready at once, on a promotion or when one value is sealed, and
//! the node must go on answering its peers meanwhile.

use std::collections::VecDeque;

use upwell_protocol::{Duration, Lsn, TaskId, Time};

use crate::shard::log::Ledger;

const PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Intake {
    waiting: VecDeque<TaskId>,
    jobs_per_turn: usize,
    /// The time of the latest turn, and how many jobs were placed in it.
    turn: (Time, usize),
}

impl Intake {
    pub fn new(inherited: Vec<TaskId>, jobs_per_turn: usize) -> Self {
        Intake { waiting: inherited.into(), jobs_per_turn, turn: (Time(0), 0) }
    }

    /// Returns whether the job may be placed now. If not, it will come out of [`Intake::poll`].
    pub fn admit(&mut self, now: Time, job: TaskId) -> bool {
        let is_admitted = self.spend(now);
        self.waiting.extend((!is_admitted).then_some(job));
        is_admitted
    }

    /// Inherited jobs wait until the log that they came from is saved.
    pub fn poll(&mut self, now: Time, ledger: &Ledger) -> Option<TaskId> {
        if self.deadline(ledger).is_none() || !self.spend(now) {
            return None;
        }
        let job = self.waiting.pop_front();
        if self.waiting.is_empty() {
            self.waiting.shrink_to(self.jobs_per_turn);
        }
        job
    }

    pub fn deadline(&self, ledger: &Ledger) -> Option<Time> {
        (!self.waiting.is_empty() && ledger.is_saved(Lsn(0))).then_some(self.turn.0 + PAUSE)
    }

    fn spend(&mut self, now: Time) -> bool {
        self.turn = (now, if self.turn.0 == now { self.turn.1 + 1 } else { 1 });
        self.turn.1 <= self.jobs_per_turn
    }
}
