//! Gathers pieces into frames and frames into segments, and removes the segments that no copy needs.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use upwell_protocol::replication::Position;
use upwell_protocol::{DiskOp, DiskSpace, Durability, Duration, Files, Need, ShardId, Time, codec, earliest};

use super::frame::{self, HEADER_BYTES, Header};
use super::{Address, Piece, Recovered, recovery, repair, segment_name, segments, splice};
use crate::copies::limits::{BACKGROUND_SYNC_DELAY, SEAL_DELAY};
use crate::copies::{Event, Limits};

/// The log may span this many times what is live in it, and [`SLACK_SEGMENTS`] more, before old copies are rewritten.
const SPAN_TO_LIVE_RATIO: usize = 3;
/// The same in quarters, on a disk that is nearly full.
const TIGHT_SPAN_QUARTERS: usize = 5;
const SLACK_SEGMENTS: usize = 2;

pub struct Wal {
    limits: Limits,
    /// The segments that earlier incarnations left.
    found: Vec<u32>,
    spare_found: bool,
    /// The first segment of this incarnation, and the first that it has not removed.
    incarnation: u32,
    oldest: u32,
    /// Where the open frame will go.
    end: Address,
    open: Vec<u8>,
    /// Frames that are yet to be written, each with its file.
    closed: Vec<(String, Bytes)>,
    tips: BTreeMap<ShardId, Position>,
    /// Damage has been found before here.
    sound_from: Address,
    space: Option<DiskSpace>,
    /// Set while there are frames that no sync has been asked for.
    sync_at: Option<Time>,
    is_hurried: bool,
    synced: Address,
    /// The end of each unsynced frame, and what its header says is synced.
    claims: VecDeque<(Address, Address)>,
    /// The disk itself says that it is synced this far, so recovery will not take a removal below here for a tear.
    attested: Address,
    sealed: bool,
    seal_at: Option<Time>,
}

impl Wal {
    /// Also returns what the files hold. They must have been synced.
    pub fn open(files: Files, limits: Limits) -> (Self, Recovered) {
        let (mut segments, mut was_repaired) = (segments(files), false);
        for (segment, bytes) in &mut segments {
            if let Some(repaired) = repair::repair(*segment, bytes) {
                (*bytes, was_repaired) = (repaired, true);
            }
        }
        let (recovered, tips) = recovery::recover(&segments);
        let incarnation = segments.keys().next_back().map_or(1, |last| last + 1);
        let start = Address::start_of(incarnation);
        let wal = Self {
            limits,
            found: segments.keys().copied().collect(),
            spare_found: false,
            incarnation,
            oldest: incarnation,
            end: start,
            open: vec![0; HEADER_BYTES],
            closed: Vec::new(),
            tips,
            sound_from: if was_repaired { start } else { Address::default() },
            space: None,
            sync_at: None,
            is_hurried: false,
            synced: start,
            claims: VecDeque::new(),
            attested: start,
            sealed: true,
            seal_at: None,
        };
        (wal, recovered)
    }

    pub fn spare_found_files(&mut self, spare: bool) {
        self.spare_found = spare;
    }

    /// The address of the frame that pieces now go into. It is durable once the log is synced past this.
    pub(super) fn end(&self) -> Address {
        self.end
    }

    pub(super) fn is_durable(&self, frame: Address) -> bool {
        self.synced > frame
    }

    pub(super) fn stage(&mut self, piece: &Piece) {
        if self.open.len() > HEADER_BYTES + self.limits.window_bytes {
            self.close_frame(false);
        }
        let at = Address { offset: self.end.offset + self.open.len() as u32, ..self.end };
        if let Some(checksum) = splice::checksum_for(piece, at) {
            codec::encode_into(&checksum, &mut self.open);
        }
        codec::encode_into(piece, &mut self.open);
    }

    /// All that has been staged makes the copy reach this far.
    pub(super) fn note_tip(&mut self, shard: ShardId, tip: Position) {
        self.tips.insert(shard, tip);
    }

    pub fn forget(&mut self, shard: ShardId) {
        self.tips.remove(&shard);
    }

    pub fn handle_space(&mut self, space: DiskSpace) {
        self.space = Some(space);
    }

    /// Whether a rewrite of this size may go on. It may use half of the reserve, since it frees more than it takes.
    pub(super) fn has_room(&self, size_bytes: usize) -> bool {
        let room_bytes = |space: DiskSpace| space.room_bytes(Need::Control).max((space.free_bytes / 2).into());
        self.space.is_none_or(|space| size_bytes as i128 <= room_bytes(space))
    }

    /// Has every copy move on to new files, after which the present ones are removed.
    pub fn handle_damage(&mut self) {
        self.close_frame(true);
        (self.sound_from, self.sealed) = (self.end, false);
    }

    /// Has the next [`Self::write`] ask for a sync, whatever the durability.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn handle_synced(&mut self, now: Time, ticket: u64) -> Address {
        self.synced = self.synced.max(Address::from_bits(ticket));
        while let Some((_, claim)) = self.claims.pop_front_if(|(end, _)| *end <= self.synced) {
            self.attested = claim;
        }
        if self.synced == self.end && !self.sealed {
            self.seal_at = Some(now + SEAL_DELAY);
        }
        self.synced
    }

    /// Writes the open frame, and asks for a sync if it is time. It never waits for an earlier sync.
    pub fn write(&mut self, now: Time, durability: Durability, events: &mut Vec<Event>) {
        let is_hurried = std::mem::take(&mut self.is_hurried);
        if self.open.len() > HEADER_BYTES || self.seal_at.is_some_and(|at| at <= now) {
            self.close_frame(false);
        }
        for (file, bytes) in self.closed.drain(..) {
            let (op, delay) = match durability {
                Durability::Memory => (DiskOp::Write { file, bytes }, BACKGROUND_SYNC_DELAY),
                Durability::Disk | Durability::None => (DiskOp::Append { file, bytes }, Duration::ZERO),
            };
            events.push(Event::Disk(op));
            self.sync_at.get_or_insert(now + delay);
        }
        if self.sync_at.take_if(|at| is_hurried || *at <= now).is_some() {
            events.push(Event::Disk(DiskOp::Sync { ticket: self.end.to_bits() }));
        }
    }

    fn close_frame(&mut self, must_end_segment: bool) {
        let empty = self.open.len() == HEADER_BYTES;
        codec::encode_into(&Piece::Tips(self.tips.iter().map(|(shard, tip)| (*shard, *tip)).collect()), &mut self.open);
        codec::encode_into(&Piece::Sums(Default::default()), &mut self.open);
        let Address { segment, offset } = self.end;
        let size = offset as usize + self.open.len();
        let ends_segment = must_end_segment || size >= self.limits.segment_bytes;
        frame::finish(
            &mut self.open,
            self.end,
            Header { incarnation: self.incarnation, synced: self.synced, ends_segment },
        );
        let bytes = Bytes::copy_from_slice(&self.open);
        self.open.truncate(HEADER_BYTES);
        self.open.shrink_to(self.limits.window_bytes);
        self.end = if ends_segment { Address::start_of(segment + 1) } else { Address { segment, offset: size as u32 } };
        self.claims.push_back((self.end, self.synced));
        (self.seal_at, self.sealed) = (None, empty);
        self.closed.push((segment_name(segment), bytes));
    }

    /// A copy that needs anything before this address should be rewritten.
    pub fn horizon(&self, live_bytes: usize) -> Address {
        let usual_bytes = SPAN_TO_LIVE_RATIO * live_bytes;
        let is_tight = self.space.is_some_and(|space| space.room_bytes(Need::Data) < usual_bytes as i128);
        let span_bytes = if is_tight { TIGHT_SPAN_QUARTERS * live_bytes / 4 } else { usual_bytes };
        let span = SLACK_SEGMENTS + span_bytes / self.limits.segment_bytes;
        Address::start_of(self.end.segment.saturating_sub(span as u32)).max(self.sound_from)
    }

    pub fn remove_before(&mut self, needed: Option<Address>, events: &mut Vec<Event>) {
        let first_kept = needed.unwrap_or(self.attested).min(self.attested).segment;
        let remove = |segment| Event::Disk(DiskOp::Remove { file: segment_name(segment) });
        let earlier_events = events.len();
        if !self.spare_found {
            events.extend(self.found.extract_if(.., |segment| *segment < first_kept).map(remove));
        }
        events.extend((self.oldest..first_kept).map(remove));
        self.oldest = self.oldest.max(first_kept);
        if events.len() > earlier_events {
            // An idle log has no next sync to make the removals last.
            events.push(Event::Disk(DiskOp::Sync { ticket: self.end.to_bits() }));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.sync_at, self.seal_at])
    }
}
