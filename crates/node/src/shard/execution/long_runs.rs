//! Tells the tasks that may never end from those that are merely long.

use upwell_protocol::{Duration, Map, ObjectId};

/// No task is taken for endless before this, or before it has run twice as long as any other of its function.
const LEAST_ENDLESS: Duration = Duration::from_secs(30);
const MAX_FUNCTIONS: usize = 4096;

/// The longest run that has ended here, by the ID of its code.
#[derive(Default)]
pub(crate) struct LongRuns(Map<ObjectId, Duration>);

impl LongRuns {
    pub fn note(&mut self, code: ObjectId, took: Duration) {
        if took * 2 > LEAST_ENDLESS {
            if self.0.len() >= MAX_FUNCTIONS {
                self.0.clear();
            }
            self.0.entry(code).and_modify(|longest| *longest = took.max(*longest)).or_insert(took);
        }
    }

    pub fn seems_endless(&self, code: Option<ObjectId>, so_far: Duration) -> bool {
        so_far > code.and_then(|code| self.0.get(&code)).map_or(LEAST_ENDLESS, |longest| *longest * 2)
    }
}
