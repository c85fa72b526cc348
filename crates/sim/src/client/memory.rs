//! What a running function knows, and what an actor carries from one call to the next.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, ObjectId};

use crate::oracle::Applied;
use crate::rng::mix;
use crate::workload::{FunctionId, Outcome, Slot};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Memory {
    /// All that it has learnt, mixed together. IDs are never part of it.
    pub number: u64,
    pub slots: Vec<Option<ObjectId>>,
    /// The token of its latest call to each actor.
    pub last_calls: BTreeMap<ActorId, u64>,
    pub kept: Option<ObjectId>,
}

/// All of an actor, as a checkpoint has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActorState {
    pub class: FunctionId,
    /// Its slots are those that the constructor was given.
    pub memory: Memory,
    pub applied: Vec<Applied>,
}

impl Memory {
    pub fn new(number: u64, refs: &[ObjectId]) -> Self {
        Memory { number, slots: refs.iter().copied().map(Some).collect(), ..Memory::default() }
    }

    pub fn learn(&mut self, word: u64) {
        self.number = mix(self.number, word);
    }

    /// Programs catch every error, and go on.
    pub fn learn_outcome(&mut self, outcome: &Outcome) {
        self.learn(outcome.as_ref().map_or(u64::MAX, |datum| datum.number));
    }

    /// Leaves out the empty slots.
    pub fn objects(&self, slots: &[Slot]) -> Vec<ObjectId> {
        let mut objects = Vec::new();
        for object in slots.iter().filter_map(|slot| self.slots[*slot]) {
            if !objects.contains(&object) {
                objects.push(object);
            }
        }
        objects
    }

    /// `None` if any slot is empty.
    pub fn all_objects(&self, slots: &[Slot]) -> Option<Vec<ObjectId>> {
        slots.iter().map(|slot| self.slots[*slot]).collect()
    }

    pub fn refs(&self) -> Vec<ObjectId> {
        self.slots.iter().flatten().copied().chain(self.kept).collect()
    }
}
