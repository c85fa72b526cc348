//! One shard: real tables, as of its last saved record and as of its last record.

use std::hash::{Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use upwell_protocol::{Lsn, ShardId, codec};
use upwell_store::tables::{Record, Tables};

/// One of the tables' own assertions failed.
pub struct Panicked;

#[derive(Clone, Debug)]
pub struct Shard {
    snapshot: Bytes,
    /// The encoded records after the snapshot, none of them saved. The first has `Lsn(1)`.
    tail: Vec<Bytes>,
    pub saved: Arc<Tables>,
    pub live: Arc<Tables>,
}

impl Shard {
    pub fn new(id: ShardId) -> Self {
        let snapshot = codec::encode(&Tables::new(id, ShardId(0))).into();
        let saved = Arc::new(load(&snapshot));
        Shard { snapshot, tail: Vec::new(), live: saved.clone(), saved }
    }

    pub fn unsaved(&self) -> usize {
        self.tail.len()
    }

    pub fn commit(&mut self, record: &Record) -> Result<(), Panicked> {
        self.tail.push(codec::encode(record).into());
        self.replay()
    }

    /// Saves the oldest record that is not yet saved, and returns it.
    pub fn save(&mut self) -> Result<Record, Panicked> {
        let record = self.tail.remove(0);
        self.commit_ahead(decode(&record))?;
        Ok(decode(&record))
    }

    /// Saves a record at once, ahead of the tail.
    pub fn commit_ahead(&mut self, record: Record) -> Result<(), Panicked> {
        let mut tables = load(&self.snapshot);
        apply(&mut tables, record, Lsn(0))?;
        (self.snapshot, self.saved) = (codec::encode(&tables).into(), Arc::new(tables));
        self.replay()
    }

    pub fn cut_tail(&mut self) {
        self.tail.clear();
        self.live = self.saved.clone();
    }

    fn replay(&mut self) -> Result<(), Panicked> {
        if self.tail.is_empty() {
            self.live = self.saved.clone();
            return Ok(());
        }
        let mut tables = load(&self.snapshot);
        (1..).zip(&self.tail).try_for_each(|(lsn, record)| apply(&mut tables, decode(record), Lsn(lsn)))?;
        self.live = Arc::new(tables);
        Ok(())
    }
}

fn load(snapshot: &Bytes) -> Tables {
    codec::decode(snapshot).expect("tables decode as they were encoded")
}

fn decode(record: &Bytes) -> Record {
    codec::decode(record).expect("a record decodes as it was encoded")
}

fn apply(tables: &mut Tables, record: Record, lsn: Lsn) -> Result<(), Panicked> {
    catch_unwind(AssertUnwindSafe(|| tables.apply(record, lsn, &mut Vec::new()))).map_err(|_| Panicked)
}

/// Equal tables may encode differently, as their maps have no order. That costs visits, and hides no state.
impl PartialEq for Shard {
    fn eq(&self, other: &Self) -> bool {
        (&self.snapshot, &self.tail) == (&other.snapshot, &other.tail)
    }
}

impl Hash for Shard {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.snapshot, &self.tail).hash(hasher);
    }
}
