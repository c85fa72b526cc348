//! Blobs on a machine's link. As in the real runtime each peer has a lane for small ones and a lane for large ones, and
//! the lanes share the link. Messages have connections of their own, and are not held up.

use std::collections::VecDeque;

use upwell_protocol::{BlobId, Time};

use crate::client::Content;
use crate::costs::Costs;

/// Lanes take turns to send this much.
const PIECE_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Transfers {
    /// The next to have a turn is first. None is empty.
    lanes: VecDeque<Lane>,
    is_sending: bool,
    received_at: Time,
}

struct Lane {
    to: usize,
    is_small: bool,
    blobs: VecDeque<(BlobId, Content)>,
    /// Of the first.
    sent_bytes: u64,
}

pub struct Piece {
    pub size_bytes: u64,
    /// The blob, if this is the last of it.
    pub completes: Option<(BlobId, Content)>,
}

impl Transfers {
    /// Returns whether the link was idle, so that [`Transfers::next_piece`] is due.
    pub fn queue(&mut self, to: usize, blob: BlobId, content: Content) -> bool {
        let is_small = content.is_small();
        match self.lanes.iter_mut().find(|lane| (lane.to, lane.is_small) == (to, is_small)) {
            Some(lane) if lane.blobs.iter().any(|(queued, _)| *queued == blob) => {}
            Some(lane) => lane.blobs.push_back((blob, content)),
            None => self.lanes.push_back(Lane { to, is_small, blobs: [(blob, content)].into(), sent_bytes: 0 }),
        }
        !std::mem::replace(&mut self.is_sending, true)
    }

    /// What to send now that the link is free, and to which machine.
    pub fn next_piece(&mut self) -> Option<(usize, Piece)> {
        self.is_sending = !self.lanes.is_empty();
        let mut lane = self.lanes.pop_front()?;
        let (to, left_bytes) = (lane.to, lane.blobs[0].1.size_bytes - lane.sent_bytes);
        let completes = lane.blobs.pop_front_if(|_| left_bytes <= PIECE_BYTES);
        lane.sent_bytes = if completes.is_some() { 0 } else { lane.sent_bytes + PIECE_BYTES };
        self.lanes.extend(Some(lane).filter(|lane| !lane.blobs.is_empty()));
        Some((to, Piece { size_bytes: left_bytes.min(PIECE_BYTES), completes }))
    }

    /// The piece's first byte is at the door. Returns when its last is in.
    pub fn receive(&mut self, now: Time, piece: &Piece, costs: &Costs) -> Time {
        self.received_at = self.received_at.max(now) + costs.transfer(piece.size_bytes);
        self.received_at
    }
}
