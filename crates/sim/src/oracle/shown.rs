//! What each object has been shown to be.

use upwell_protocol::{Map, ObjectId};

use super::{Promise, Reading, Violation};
use crate::workload::Outcome;

/// A reading that has come to count, as far as it can be known from outside.
pub struct Showing {
    pub reading: Reading,
    /// Outcomes that the attempt that counted may have read instead. They differ only in the ID that they hold.
    pub twins: Vec<Outcome>,
}

impl Showing {
    pub fn allows(&self, outcome: &Outcome) -> bool {
        self.reading.outcome == *outcome || self.twins.contains(outcome)
    }
}

/// For each object, the outcomes that agree with every showing so far.
#[derive(Default)]
pub struct Shown(Map<ObjectId, Vec<Outcome>>);

impl Shown {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Returns whether this says more of the object than was known.
    pub fn add(&mut self, showing: &Showing) -> Result<bool, Violation> {
        let Reading { object, outcome } = &showing.reading;
        let Some(possible) = self.0.get_mut(object) else {
            self.0.insert(*object, showing.twins.iter().chain([outcome]).cloned().collect());
            return Ok(true);
        };
        if !possible.iter().any(|before| showing.allows(before)) {
            let evidence = format!("{object:?} read as {:?}, and then as {outcome:?}", possible[0]);
            return Err(Violation { promise: Promise::OneValue, evidence });
        }
        Ok(possible.extract_if(.., |before| !showing.allows(before)).count() > 0)
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId, TaskId};

    use super::*;
    use crate::workload::Datum;

    fn showing(inners: &[u64]) -> Showing {
        let caller = CallerId { shard: ShardId(0), epoch: Epoch(1), serial: 0 };
        let object = |position| TaskId { caller, position }.result(0);
        let mut twins: Vec<_> = inners.iter().map(|it| Ok(Datum { number: 7, inner: Some(object(*it)) })).collect();
        Showing { reading: Reading { object: object(0), outcome: twins.remove(0) }, twins }
    }

    #[test]
    fn an_object_may_turn_out_to_be_either_twin_but_not_both_and_nothing_else() {
        let mut shown = Shown::default();
        assert!(shown.add(&showing(&[1, 2])).is_ok());
        assert!(shown.add(&showing(&[3])).is_err());
        assert!(shown.add(&showing(&[2])).is_ok());
        assert!(shown.add(&showing(&[1])).is_err());
    }
}
