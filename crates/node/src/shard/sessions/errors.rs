//! Finds the reads that wait for several objects, of which one is an error already. The others may never come, as when
//! they wait at a barrier for the one that failed.
//!
//! A read is searched only after an error has been sealed in its shard, so it costs next to nothing while none is.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, ObjectId, Time};
use upwell_store::tables::Objects;

use super::reads::ReadId;

/// A read that is over sooner than this raises the first error in its list, whichever came first.
const GRACE: Duration = Duration::from_millis(100);
/// Several times what searching an object takes, so that a stream of errors cannot keep the node searching long reads.
const REST_PER_OBJECT: Duration = Duration::from_micros(1);

#[derive(Default)]
pub(super) struct ErrorWatch {
    reads: BTreeMap<ReadId, Watched>,
    /// How many errors had been sealed when every read was last known to have none, if they all are.
    all_clear_at: Option<u64>,
    look_at: Option<Time>,
}

struct Watched {
    search_from: Time,
    /// How many errors had been sealed when it was last searched.
    clear_at: u64,
}

impl ErrorWatch {
    pub fn add(&mut self, now: Time, id: ReadId) {
        self.reads.insert(id, Watched { search_from: now + GRACE, clear_at: 0 });
        self.all_clear_at = None;
    }

    pub fn remove(&mut self, id: ReadId) {
        self.reads.remove(&id);
    }

    /// The reads that should end now.
    pub fn poll<'a>(
        &mut self,
        now: Time,
        table: &Objects,
        objects_of: impl Fn(ReadId) -> &'a [ObjectId],
    ) -> Vec<ReadId> {
        let (errors, mut failed) = (table.errors_sealed(), Vec::new());
        if self.look_at.take_if(|at| *at <= now).is_none() {
            return failed;
        }
        for (id, read) in self.reads.iter_mut().filter(|(_, read)| read.clear_at < errors && read.search_from <= now) {
            let objects = objects_of(*id);
            failed.extend(objects.iter().any(|object| table.is_error(*object)).then_some(*id));
            *read = Watched { search_from: now + REST_PER_OBJECT * objects.len() as u32, clear_at: errors };
        }
        self.all_clear_at = self.reads.values().all(|read| read.clear_at == errors).then_some(errors);
        failed
    }

    /// Call once all else has acted.
    pub fn arm(&mut self, now: Time, table: &Objects) {
        let errors = table.errors_sealed();
        if errors > 0 && self.all_clear_at != Some(errors) && !self.reads.is_empty() {
            self.look_at.get_or_insert(now + GRACE);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.look_at
    }
}
