//! Keeps one copy on disk.

use std::collections::VecDeque;

use upwell_protocol::ShardId;
use upwell_protocol::replication::{Entry, Position};

use super::{Address, Piece, Wal};
use crate::copies::Limits;
use crate::copies::log::{Log, Snapshot, weight};

pub struct SegmentWriter {
    shard: ShardId,
    /// What a rewrite may put in front of one sync.
    step_bytes: usize,
    /// The base that was last written, or is being written.
    base: Position,
    /// Whether what has been written joins up, so that a new entry makes the copy on disk longer.
    joined: bool,
    rewrite: Option<Rewrite>,
    wants_rewrite: bool,
    /// How many parts of rewrites have been written. Each waits for the sync of the one before.
    steps: u64,
    /// Frames that await their sync, each with the tip that it completes.
    tips: VecDeque<(Address, Position)>,
    durable: Position,
    /// The frame of an anchor that awaits its sync, and the start of its rewrite.
    anchor: Option<(Address, Address)>,
    needs_from: Option<Address>,
}

/// The log as it was when the rewrite began. All that has come since was written as it came.
struct Rewrite {
    start: Address,
    /// `None` once it is all written.
    snapshot: Option<(Snapshot, usize)>,
    after: Position,
    entries: VecDeque<Entry>,
    last_frame: Option<Address>,
    written_bytes: usize,
    total_bytes: usize,
    /// New entries written since the last step. The next step matches them, so that it keeps pace with any load.
    credit_bytes: usize,
}

impl SegmentWriter {
    pub fn new(shard: ShardId, limits: Limits) -> Self {
        Self {
            shard,
            step_bytes: 2 * limits.message_bytes,
            base: Position::ORIGIN,
            joined: false,
            rewrite: None,
            wants_rewrite: false,
            steps: 0,
            tips: VecDeque::new(),
            durable: Position::ORIGIN,
            anchor: None,
            needs_from: None,
        }
    }

    /// For a log that is whole on the disk from this address on. It is left as it is, so a start needs no room.
    pub fn intact(shard: ShardId, limits: Limits, log: &mut Log, needs_from: Address) -> Self {
        log.take_first_unwritten();
        let (base, durable) = (log.base().at, log.tip());
        Self { base, joined: true, durable, needs_from: Some(needs_from), ..Self::new(shard, limits) }
    }

    /// For a log that has been put together from pieces. It is not durable until it has been rewritten.
    pub fn mended(shard: ShardId, limits: Limits) -> Self {
        Self { needs_from: Some(Address::default()), ..Self::new(shard, limits) }
    }

    pub fn durable(&self) -> Position {
        self.durable
    }

    /// How far the copy will be durable once all that has been staged is written and synced.
    pub fn staged(&self) -> Position {
        self.tips.back().map_or(self.durable, |(_, tip)| *tip)
    }

    /// `None` if a new entry is durable after one sync. Until then, this rises with the rewrite that it waits for.
    pub fn steps_towards_whole(&self) -> Option<u64> {
        (!self.joined).then_some(self.steps)
    }

    /// Of the rewrite that is under way.
    pub fn rewritten_bytes(&self) -> usize {
        self.rewrite.as_ref().map_or(0, |rewrite| rewrite.written_bytes)
    }

    /// Not while a rewrite waits for room.
    pub fn is_rewriting(&self, wal: &Wal) -> bool {
        self.anchor.is_some() || self.rewrite.as_ref().is_some_and(|rewrite| !rewrite.lacks_room(wal))
    }

    /// Whether all of the log is durable, and none of it is to be written again.
    pub fn is_at_rest(&self, log: &Log) -> bool {
        let is_rewriting = self.rewrite.is_some() || self.anchor.is_some() || self.wants_rewrite;
        !is_rewriting && self.tips.is_empty() && (self.base, self.durable) == (log.base().at, log.tip())
    }

    pub fn needs_from(&self) -> Option<Address> {
        self.needs_from
    }

    /// Has the copy rewritten if it needs anything before `horizon`.
    pub fn move_past(&mut self, horizon: Address) {
        let settled = self.rewrite.is_none() && self.anchor.is_none();
        self.wants_rewrite |= settled && self.needs_from.is_some_and(|from| from < horizon);
    }

    pub fn handle_synced(&mut self, synced: Address) {
        while let Some((_, tip)) = self.tips.pop_front_if(|(frame, _)| *frame < synced) {
            self.durable = tip;
        }
        if let Some((_, start)) = self.anchor.take_if(|(frame, _)| *frame < synced) {
            self.needs_from = Some(start);
        }
    }

    pub fn write(&mut self, log: &mut Log, wal: &mut Wal) {
        if log.tip() == Position::ORIGIN {
            return;
        }
        let first = log.take_first_unwritten();
        let mut grown = first <= log.tip().index;
        match first.checked_sub(1).and_then(|previous| log.position(previous)) {
            Some(after) => self.write_entries(after, log, wal),
            None => (self.joined, self.rewrite, self.wants_rewrite) = (false, None, true),
        }
        let has_new_base = self.base != log.base().at;
        let is_paused = self.rewrite.as_ref().is_some_and(|rewrite| rewrite.lacks_room(wal));
        // A later snapshot may fit where the one that is being written does not.
        let is_due =
            if self.rewrite.is_none() { self.wants_rewrite || has_new_base } else { is_paused && has_new_base };
        if is_due && wal.has_room(log.bytes()) {
            self.begin_rewrite(log, wal.end());
        }
        if let Some(rewrite) = self.rewrite.as_mut().filter(|rewrite| rewrite.lacks_room(wal)) {
            rewrite.credit_bytes = 0;
        } else if let Some(rewrite) = &mut self.rewrite
            && rewrite.last_frame.is_none_or(|frame| wal.is_durable(frame))
        {
            self.steps += 1;
            if rewrite.step(self.shard, self.step_bytes, wal) {
                self.anchor = Some((wal.end(), rewrite.start));
                (self.rewrite, self.joined, grown) = (None, true, true);
            }
        }
        if self.joined && grown {
            wal.note_tip(self.shard, log.tip());
            self.tips.push_back((wal.end(), log.tip()));
        }
    }

    fn write_entries(&mut self, mut after: Position, log: &Log, wal: &mut Wal) {
        if let Some(rewrite) = &mut self.rewrite {
            rewrite.credit_bytes += log.bytes_after(after.index);
        }
        for entry in log.entries_after(after.index) {
            wal.stage(&Piece::Entry { shard: self.shard, after, entry: entry.clone() });
            after = entry.at;
        }
    }

    fn begin_rewrite(&mut self, log: &Log, start: Address) {
        (self.base, self.wants_rewrite) = (log.base().at, false);
        self.needs_from.get_or_insert(start);
        self.rewrite = Some(Rewrite {
            start,
            snapshot: Some((log.base().clone(), 0)),
            after: log.base().at,
            entries: log.entries_after(0).cloned().collect(),
            last_frame: None,
            written_bytes: 0,
            total_bytes: log.bytes(),
            credit_bytes: 0,
        });
    }
}

impl Rewrite {
    fn lacks_room(&self, wal: &Wal) -> bool {
        !wal.has_room(self.total_bytes.saturating_sub(self.written_bytes))
    }

    /// Writes the next part, and says whether it was the last.
    fn step(&mut self, shard: ShardId, step_bytes: usize, wal: &mut Wal) -> bool {
        let mut budget = step_bytes + std::mem::take(&mut self.credit_bytes);
        self.last_frame = Some(wal.end());
        wal.hurry();
        if let Some((snapshot, offset)) = &mut self.snapshot {
            let chunk = snapshot.chunk(*offset, budget);
            budget -= chunk.bytes.len();
            *offset += chunk.bytes.len();
            self.written_bytes += chunk.bytes.len();
            wal.stage(&Piece::Chunk { shard, rewrite: self.start, chunk });
        }
        self.snapshot.take_if(|(snapshot, offset)| *offset == snapshot.tables.len());
        while budget > 0
            && let Some(entry) = self.entries.pop_front()
        {
            budget = budget.saturating_sub(weight(&entry));
            self.written_bytes += weight(&entry);
            let after = std::mem::replace(&mut self.after, entry.at);
            wal.stage(&Piece::Entry { shard, after, entry });
        }
        let finished = self.snapshot.is_none() && self.entries.is_empty();
        if finished {
            wal.stage(&Piece::Anchor { shard, rewrite: self.start });
        }
        finished
    }
}
