//! What every node runs before each record: a check of its tables, and panics that are planted as a bug would be.

use std::panic::resume_unwind;
use std::sync::{Arc, Mutex, MutexGuard};

use upwell_node::{Applying, Hook};
use upwell_protocol::ShardId;
use upwell_store::tables::Record;

/// Tells a planted panic from a real one.
pub const PLANTED: &str = "planted by the simulator";

/// Checking larger tables before each record would take a time that grows as the square of their size.
const MAX_ENTRIES_CHECKED: usize = 1_000;

#[derive(Clone, Copy, Debug)]
pub struct Plant {
    pub shard: ShardId,
    pub at: fn(&Record, Applying) -> bool,
    /// How often it goes off.
    pub times: u32,
}

#[derive(Clone, Default)]
pub struct Tripwire(Arc<Mutex<Vec<Plant>>>);

impl Tripwire {
    pub fn plant(&self, plant: Plant) {
        self.plants().push(plant);
    }

    /// As if every node had been given a version with a fix.
    pub fn clear(&self) {
        self.plants().clear();
    }

    pub fn hook(&self) -> Hook {
        let wire = self.clone();
        Arc::new(move |tables, record, applying| {
            if applying == Applying::FirstTime && tables.entry_count() <= MAX_ENTRIES_CHECKED {
                tables.check_invariants();
            }
            let is_hit = |it: &&mut Plant| it.shard == tables.shard() && it.times > 0 && (it.at)(record, applying);
            let goes_off = wire.plants().iter_mut().find(is_hit).map(|plant| plant.times -= 1).is_some();
            if goes_off {
                // Unlike `panic!`, this prints nothing.
                resume_unwind(Box::new(PLANTED));
            }
        })
    }

    fn plants(&self) -> MutexGuard<'_, Vec<Plant>> {
        self.0.lock().expect("nothing panics with the lock")
    }
}
