//! Blobs on a node's connections. As in the real runtime each peer has a lane for small ones and a lane for large ones.
//! A lane is a TCP connection: it sends ever more until a queue on its way is full, and then half as much.

use std::collections::VecDeque;

use upwell_protocol::{BlobId, Duration, Map, Time};

use crate::client::Content;

const LEAST_WINDOW_BYTES: u64 = 3_000;
const FIRST_WINDOW_BYTES: u64 = 15_000;
/// A socket's buffer.
const MOST_WINDOW_BYTES: u64 = 4 << 20;
const SEGMENT_BYTES: u64 = 1_500;
/// A window is sent in this many pieces, unless they would be smaller than the least window.
const PIECES_PER_WINDOW: u64 = 4;
/// A lane that makes no progress for this long is given up, with all that waits in it.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Transfers {
    /// None is idle.
    lanes: Map<Route, Lane>,
    opened: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Route {
    pub to: usize,
    is_small: bool,
}

struct Lane {
    serial: u64,
    blobs: VecDeque<(BlobId, Content)>,
    /// Of the first.
    sent_bytes: u64,
    in_flight_bytes: u64,
    window_bytes: u64,
    /// Marks on what had been sent by then are the same news again. `None` in slow start.
    slowed_at: Option<Time>,
    heard_at: Time,
}

pub struct Piece {
    pub receipt: Receipt,
    /// The blob, if this is the last of it.
    pub completes: Option<(BlobId, Content)>,
}

/// What the receiver sends back for a piece.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub route: Route,
    pub size_bytes: u64,
    lane: u64,
    sent_at: Time,
}

impl Transfers {
    pub fn queue(&mut self, now: Time, to: usize, blob: BlobId, content: Content) -> Route {
        let route = Route { to, is_small: content.is_small() };
        if self.lanes.get(&route).is_none_or(|lane| now - lane.heard_at >= TIMEOUT) {
            self.opened += 1;
            self.lanes.insert(route, Lane::new(now, self.opened));
        }
        let blobs = &mut self.lanes.get_mut(&route).expect("it is open").blobs;
        if blobs.iter().all(|(queued, _)| *queued != blob) {
            blobs.push_back((blob, content));
        }
        route
    }

    /// The next piece that the lane's window has room for.
    pub fn next_piece(&mut self, now: Time, route: Route) -> Option<Piece> {
        let lane = self.lanes.get_mut(&route).filter(|lane| lane.in_flight_bytes < lane.window_bytes)?;
        let left_bytes = lane.blobs.front()?.1.size_bytes - lane.sent_bytes;
        let size_bytes = left_bytes.min((lane.window_bytes / PIECES_PER_WINDOW).max(LEAST_WINDOW_BYTES));
        let completes = lane.blobs.pop_front_if(|_| size_bytes == left_bytes);
        lane.sent_bytes = if completes.is_some() { 0 } else { lane.sent_bytes + size_bytes };
        lane.in_flight_bytes += size_bytes;
        Some(Piece { receipt: Receipt { route, size_bytes, lane: lane.serial, sent_at: now }, completes })
    }

    pub fn handle_receipt(&mut self, now: Time, receipt: Receipt, was_marked: bool) {
        let Some(lane) = self.lanes.get_mut(&receipt.route).filter(|lane| lane.serial == receipt.lane) else { return };
        (lane.in_flight_bytes, lane.heard_at) = (lane.in_flight_bytes.saturating_sub(receipt.size_bytes), now);
        let window_bytes = match lane.slowed_at {
            _ if was_marked && lane.slowed_at.is_none_or(|at| at <= receipt.sent_at) => {
                lane.slowed_at = Some(now);
                lane.window_bytes / 2
            }
            None => lane.window_bytes + receipt.size_bytes,
            Some(_) => lane.window_bytes + SEGMENT_BYTES * receipt.size_bytes / lane.window_bytes,
        };
        lane.window_bytes = window_bytes.clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES);
        if lane.in_flight_bytes == 0 && lane.blobs.is_empty() {
            self.lanes.remove(&receipt.route);
        }
    }
}

impl Lane {
    fn new(now: Time, serial: u64) -> Self {
        let (blobs, sent_bytes, in_flight_bytes, slowed_at) = Default::default();
        Lane { serial, blobs, sent_bytes, in_flight_bytes, window_bytes: FIRST_WINDOW_BYTES, slowed_at, heard_at: now }
    }
}
