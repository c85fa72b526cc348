//! Gathers pieces into frames and frames into segments, and removes the segments that no copy needs.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use upwell_protocol::{DiskOp, Durability, Duration, Files, ShardId, Time, codec, earliest};

use super::frame::{self, HEADER_BYTES, Header};
use super::{Address, Piece, recovery, segment_name, segment_number};
use crate::copies::limits::{BACKGROUND_SYNC_DELAY, SEAL_DELAY};
use crate::copies::{Event, Limits, log::Log};

/// The log may span this many times what is live in it, and [`SLACK_SEGMENTS`] more, before old copies are rewritten.
const SPAN_TO_LIVE_RATIO: usize = 3;
const SLACK_SEGMENTS: usize = 2;

pub struct Wal {
    limits: Limits,
    /// The segments that earlier lives left.
    found: Vec<u32>,
    spare_found: bool,
    /// The first segment of this life, and the first that it has not removed.
    life: u32,
    oldest: u32,
    /// Where the open frame will go.
    end: Address,
    open: Vec<u8>,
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
    /// Also returns each copy that the files hold and that can be trusted.
    pub fn open(files: Files, limits: Limits) -> (Self, BTreeMap<ShardId, Log>) {
        let segments: BTreeMap<u32, Bytes> =
            files.into_iter().filter_map(|(name, bytes)| Some((segment_number(&name)?, bytes))).collect();
        let life = segments.keys().next_back().map_or(1, |last| last + 1);
        let start = Address::start_of(life);
        let wal = Self {
            limits,
            found: segments.keys().copied().collect(),
            spare_found: false,
            life,
            oldest: life,
            end: start,
            open: vec![0; HEADER_BYTES],
            sync_at: None,
            is_hurried: false,
            synced: start,
            claims: VecDeque::new(),
            attested: start,
            sealed: true,
            seal_at: None,
        };
        (wal, recovery::recover(&segments))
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
        codec::encode_into(piece, &mut self.open);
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
            let (file, bytes) = self.close_frame();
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

    /// Returns the frame, and the file that it is for.
    fn close_frame(&mut self) -> (String, Bytes) {
        let empty = self.open.len() == HEADER_BYTES;
        let Address { segment, offset } = self.end;
        let size = offset as usize + self.open.len();
        let ends_segment = size >= self.limits.segment_bytes;
        frame::finish(&mut self.open, self.end, Header { life: self.life, synced: self.synced, ends_segment });
        let bytes = Bytes::copy_from_slice(&self.open);
        self.open.truncate(HEADER_BYTES);
        self.open.shrink_to(self.limits.window_bytes);
        self.end = if ends_segment { Address::start_of(segment + 1) } else { Address { segment, offset: size as u32 } };
        self.claims.push_back((self.end, self.synced));
        (self.seal_at, self.sealed) = (None, empty);
        (segment_name(segment), bytes)
    }

    /// A copy that needs anything before this address should be rewritten.
    pub fn horizon(&self, live_bytes: usize) -> Address {
        let span = SLACK_SEGMENTS + SPAN_TO_LIVE_RATIO * live_bytes / self.limits.segment_bytes;
        Address::start_of(self.end.segment.saturating_sub(span as u32))
    }

    pub fn remove_before(&mut self, needed: Option<Address>, events: &mut Vec<Event>) {
        let first_kept = needed.unwrap_or(self.attested).min(self.attested).segment;
        let remove = |segment| Event::Disk(DiskOp::Remove { file: segment_name(segment) });
        let earlier_events = events.len();
        if first_kept >= self.life && !self.spare_found {
            events.extend(self.found.drain(..).map(remove));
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
