//! What each object was first read as, by anyone: even by a run that was lost, and of which nothing was saved.

use upwell_protocol::{Failure, Map, ObjectId};

use super::{Promise, Reading, Violation};

/// Two attempts may put different IDs in one result, so only its number is kept.
#[derive(Default)]
pub struct Glimpses(Map<ObjectId, Result<u64, Failure>>);

impl Glimpses {
    pub fn add(&mut self, Reading { object, outcome }: &Reading) -> Result<(), Violation> {
        // None of these stands in for a value.
        if matches!(outcome, Err(Failure::Expired | Failure::Diverged { .. } | Failure::Lost)) {
            return Ok(());
        }
        let now = outcome.clone().map(|datum| datum.number);
        match self.0.entry(*object).or_insert_with(|| now.clone()) {
            first if *first == now => Ok(()),
            first => Promise::OneValue.broken(format!("{object:?} was glimpsed as {first:?}, and then as {now:?}")),
        }
    }
}
