//! Decides when a shard's log is replaced by a snapshot of its tables, and where that is made.

use bytes::Bytes;
use upwell_protocol::replication::Position;
use upwell_protocol::{Duration, Epoch, Need, ShardId, Time, codec};
use upwell_store::tables::Tables;

use crate::context::Context;
use crate::replay::Purpose;
use crate::{Output, Replay};

/// How often tables that are changing are looked at, to see whether they have shrunk well below their last snapshot.
/// Left to the log's own growth, a shard that has gone quiet would keep that snapshot for ever.
const TIDY_GAP: Duration = Duration::from_secs(5);
/// A snapshot that is made for the sake of room is used only if it frees at least one part in this many.
const LEAST_GAIN_RATIO: usize = 8;
/// Of the shortest log that has snapshots.
const LONG_LOG_RATIO: usize = 8;
/// No entry is encoded in less.
const LEAST_ENTRY_BYTES: usize = 16;

pub(crate) struct Snapshots {
    pub epoch: Epoch,
    /// How many entries the last snapshot has.
    entries: usize,
    /// What the tables came to, when a snapshot was last put off for that.
    live_bytes: usize,
    tidy_at: Option<Time>,
    /// One is being made from the log, on another thread.
    is_replaying: bool,
    /// The size beyond which that one is not worth writing.
    worth_bytes: usize,
    /// A request has had to wait for room since the tables were last looked at.
    is_room_wanted: bool,
    /// When the last snapshot was begun, and the last that has been made.
    begun_at: Time,
    made_from: Time,
}

impl Snapshots {
    pub fn new(epoch: Epoch, entries: usize, now: Time) -> Self {
        Snapshots {
            epoch,
            entries,
            live_bytes: 0,
            tidy_at: Some(now + TIDY_GAP),
            is_replaying: false,
            worth_bytes: usize::MAX,
            is_room_wanted: false,
            begun_at: Time(0),
            made_from: Time(0),
        }
    }

    pub fn handle_change(&mut self, now: Time) {
        self.tidy_at.get_or_insert(now + TIDY_GAP);
    }

    /// Values that have been dropped keep their room in the log until the next snapshot.
    pub fn want_room(&mut self, now: Time) {
        self.is_room_wanted = true;
        self.tidy_at = self.tidy_at.map(|_| now);
    }

    /// Whether what had been dropped by then may have room in the log that is yet to be freed.
    pub fn is_making_room(&self, cx: &mut Context, shard: ShardId, since: Time) -> bool {
        let is_under_way = self.is_replaying || (self.is_room_wanted && self.tidy_at.is_some());
        (is_under_way && self.made_from < since) || cx.copies.is_spreading_snapshot(shard)
    }

    pub fn handle_flushed(&mut self, cx: &mut Context, shard: ShardId, tables: &Tables) {
        if cx.copies.wants_snapshot(shard) && !self.is_replaying && !self.would_free_little(cx, shard, tables) {
            self.take(cx, shard, tables, usize::MAX);
        }
    }

    /// So it is with a long log of values that are all still held. Making a snapshot takes twice their room again.
    fn would_free_little(&mut self, cx: &Context, shard: ShardId, tables: &Tables) -> bool {
        let short_bytes = cx.copies.limits().snapshot_after_bytes;
        let Some(bytes) = cx.copies.bytes_if_large(shard).filter(|bytes| bytes / LONG_LOG_RATIO > short_bytes) else {
            return false;
        };
        if bytes >= 2 * self.live_bytes {
            self.live_bytes = codec::size_within(tables, short_bytes).unwrap_or(0);
            self.entries = tables.entry_count();
            // Or else it would be measured again at once.
            self.live_bytes *= usize::from(2 * bytes < 3 * self.live_bytes);
        }
        bytes < 2 * self.live_bytes
    }

    pub fn handle_made(&mut self, cx: &mut Context, shard: ShardId, epoch: Epoch, at: Position, tables: Bytes) {
        if epoch == self.epoch {
            (self.is_replaying, self.made_from) = (false, self.begun_at);
            if self.is_room_wanted {
                self.want_room(cx.now);
            }
            if tables.len() <= self.worth_bytes {
                self.handle_change(cx.now);
                cx.copies.snapshot(cx.now, shard, Some(at), tables);
            }
        }
    }

    /// The log cannot be replayed, so only a snapshot of the living tables can save the shard from its next failover.
    pub fn handle_failed(&mut self, cx: &mut Context, shard: ShardId, epoch: Epoch, tables: &Tables) {
        if epoch == self.epoch {
            self.is_replaying = false;
            cx.copies.snapshot(cx.now, shard, None, codec::encode(tables).into());
        }
    }

    pub fn poll(&mut self, cx: &mut Context, shard: ShardId, tables: &Tables) {
        if self.tidy_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        if self.is_replaying {
            return self.handle_change(cx.now);
        }
        let is_room_wanted = std::mem::take(&mut self.is_room_wanted);
        let Some(bytes) = cx.copies.bytes_if_large(shard) else { return };
        if 2 * tables.entry_count() <= self.entries {
            self.take(cx, shard, tables, usize::MAX);
        } else if is_room_wanted || cx.disks.shortage(cx.view, shard, bytes as u64, Need::Log).is_some() {
            self.take(cx, shard, tables, bytes - bytes / LEAST_GAIN_RATIO);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.tidy_at
    }

    /// Encoding the tables as they stand is several times cheaper than replaying the log, but holds up the node.
    fn take(&mut self, cx: &mut Context, shard: ShardId, tables: &Tables, worth_bytes: usize) {
        if self.is_replaying {
            return;
        }
        (self.entries, self.worth_bytes, self.live_bytes) = (tables.entry_count(), worth_bytes, 0);
        let max_bytes = cx.copies.limits().snapshot_after_bytes;
        let may_fit = self.entries * LEAST_ENTRY_BYTES <= max_bytes;
        if let Some(bytes) = may_fit.then(|| codec::encode_within(tables, max_bytes)).flatten() {
            return cx.copies.snapshot(cx.now, shard, None, bytes.into());
        }
        cx.copies.flush(cx.now, shard);
        if let Some(contents) = cx.copies.contents(shard) {
            self.is_replaying = true;
            let replay = Replay::new(cx, shard, self.epoch, contents, Purpose::Snapshot);
            cx.outbox.push(Output::Replay(replay));
        }
    }
}
