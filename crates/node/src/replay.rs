//! Reading a large shard's tables back from its log. That can take seconds, and a node that is silent for so long is
//! taken for dead, so it is done beside the node's loop.

use std::fmt;

use bytes::Bytes;
use upwell_protocol::replication::Position;
use upwell_protocol::{BlobId, Epoch, Lsn, ShardId, TaskId, codec};
use upwell_store::copies::{Contents, Limits};
use upwell_store::tables::Tables;

use crate::context::Context;
use crate::{Applying, Hook, panics};

/// Pure work, which shares nothing with the node that asked for it.
pub struct Replay {
    shard: ShardId,
    epoch: Epoch,
    registry: ShardId,
    limits: Limits,
    /// What the contents follow, if they have no snapshot.
    earlier: Option<Box<Rehearsed>>,
    contents: Contents,
    purpose: Purpose,
    hook: Option<Hook>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    Promotion,
    Snapshot,
    /// See [`crate::rehearsals`].
    Rehearsal,
    /// To free large tables takes about half as long as to make them.
    Disposal,
}

/// The tables, as of some place in the log.
pub(crate) struct Rehearsed {
    pub tables: Tables,
    pub at: Position,
    pub snapshot_entries: usize,
}

pub struct Replayed {
    pub(crate) shard: ShardId,
    pub(crate) epoch: Epoch,
    pub(crate) product: Product,
}

pub(crate) enum Product {
    Inheritance(Box<Inheritance>),
    Snapshot { at: Position, tables: Bytes },
    Rehearsed(Box<Rehearsed>),
    Nothing,
    Panic(Purpose, String),
}

/// What a new primary starts from.
pub(crate) struct Inheritance {
    pub tables: Tables,
    pub end: Lsn,
    /// How many entries the last snapshot has.
    pub snapshot_entries: usize,
    pub ready: Vec<TaskId>,
    pub copied_blobs: Vec<BlobId>,
}

impl Replay {
    pub(crate) fn new(cx: &Context, shard: ShardId, epoch: Epoch, contents: Contents, purpose: Purpose) -> Self {
        let (registry, limits, hook) = (cx.view.registry, cx.copies.limits(), cx.hook.clone());
        Replay { shard, epoch, registry, limits, earlier: None, contents, purpose, hook }
    }

    pub(crate) fn after(self, earlier: Box<Rehearsed>) -> Self {
        Replay { earlier: Some(earlier), ..self }
    }

    pub(crate) fn disposal(cx: &Context, shard: ShardId, tables: Tables) -> Self {
        let (at, snapshot_entries) = (Position::ORIGIN, 0);
        let contents = Contents { snapshot: None, batches: Vec::new(), end: at };
        let tables = Rehearsed { tables, at, snapshot_entries };
        Replay::new(cx, shard, Epoch(0), contents, Purpose::Disposal).after(tables.into())
    }

    /// Whether all of the shard's work stands still until it is done.
    pub fn is_awaited(&self) -> bool {
        matches!(self.purpose, Purpose::Promotion)
    }

    /// Of the snapshot and the log that it reads.
    pub fn size_bytes(&self) -> usize {
        self.contents.snapshot.iter().chain(&self.contents.batches).map(Bytes::len).sum()
    }

    pub fn run(self) -> Replayed {
        let Replay { shard, epoch, purpose, .. } = self;
        let product = panics::catch(|| self.produce()).unwrap_or_else(|message| Product::Panic(purpose, message));
        Replayed { shard, epoch, product }
    }

    fn produce(self) -> Product {
        let Replay { shard, registry, limits, earlier, contents, purpose, hook, .. } = self;
        let Contents { snapshot, batches, end } = contents;
        let (mut tables, snapshot_entries) = earlier.map(|it| (it.tables, it.snapshot_entries)).unwrap_or_else(|| {
            let tables = snapshot.map_or_else(|| Ok(Tables::new(shard, registry)), |bytes| codec::decode(&bytes));
            let tables: Tables = tables.expect("a snapshot that passed its checksum is well formed");
            let snapshot_entries = tables.entry_count();
            (tables, snapshot_entries)
        });
        tables.limit(limits.open_work_items, limits.message_bytes);
        let before = |tables: &_, record: &_| hook.iter().for_each(|hook| hook(tables, record, Applying::Replay));
        for batch in batches {
            tables.replay(&batch, before).expect("a log that passed its checksums is well formed");
        }
        match purpose {
            Purpose::Promotion => {
                let (ready, copied_blobs) = (tables.ready_work_items(), tables.objects().copied_blobs());
                Product::Inheritance(Box::new(Inheritance {
                    tables,
                    end: end.lsn,
                    snapshot_entries,
                    ready,
                    copied_blobs,
                }))
            }
            Purpose::Snapshot => Product::Snapshot { at: end, tables: codec::encode_exactly(&tables).into() },
            Purpose::Rehearsal => Product::Rehearsed(Rehearsed { tables, at: end, snapshot_entries }.into()),
            Purpose::Disposal => Product::Nothing,
        }
    }
}

impl fmt::Debug for Replay {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?} of {:?} at {:?}", self.purpose, self.shard, self.contents.end)
    }
}

impl fmt::Debug for Replayed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?} in {:?}", self.shard, self.epoch)
    }
}
