//! What an actor has done beside its steps: the turns that its threads and coroutines took, and what they made.
//!
//! That goes on while a checkpoint is being copied, and with no new step. So a checkpoint says how much of it it
//! covers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{Spec, TaskId};

use super::retained_log::Cut;
use super::work_item::{Front, Step, StepId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Background {
    /// The worker's own account, which the core does not read.
    pub turns: Vec<Bytes>,
    /// It never finishes, and its history is one for all threads, since their turns decide its order.
    pub step: Step,
}

/// The length of each part of a [`Background`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    turns: usize,
    history: usize,
    held: usize,
}

impl StepId {
    pub(super) const BACKGROUND: u64 = u64::MAX;

    /// Stands for the [`Background`] of an actor.
    pub fn background(work_item: TaskId) -> Self {
        StepId { work_item, index: Self::BACKGROUND }
    }
}

impl Background {
    pub(super) fn new(actor: &Spec) -> Self {
        Background { turns: Vec::new(), step: Step::new(actor.clone().into(), Default::default()) }
    }

    pub fn extent(&self) -> Extent {
        Extent { turns: self.turns.len(), history: self.step.history.len(), held: self.step.held.len() }
    }

    pub(super) fn cut(&mut self, covered: Extent) -> [Cut; 2] {
        let history = self.step.history.drain(..covered.history).collect();
        let front = Front { history, held: self.step.held.drain(..covered.held).collect(), ..Front::default() };
        [Cut::Turns(self.turns.drain(..covered.turns).collect()), Cut::Front { index: StepId::BACKGROUND, front }]
    }
}
