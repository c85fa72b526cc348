//! Decides which piece may leave next, in one direction. It keeps the windows, and shares them between purposes and
//! peers.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::watch::Direction;
use upwell_protocol::{Duration, Map, Piece, Purpose, Time, View};

use super::Path;
use super::window::{Sample, Window};

/// What a byte of each purpose is charged. So when all three want a full link, the last two have a tenth each.
const PRICES: [u64; 3] = [1, 8, 8];
/// The background need not have its share during a burst of awaited bytes, if it had the link to itself before. A burst
/// may be this many windows, which take about a second.
const BURST_WINDOWS: u64 = 100;
/// A piece that is out for this many times as long as is usual gives up its room, so that one stuck peer stops no
/// other.
const OVERDUE_RATIO: u32 = 4;
const MIN_OVERDUE: Duration = Duration::from_millis(50);

/// The pieces of one purpose on one path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane {
    pub path: Path,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Default)]
struct Load {
    bytes: u64,
    overdue_pieces: u32,
}

/// A piece that has been let go, and has not been heard of since.
pub struct Flight<T> {
    pub lane: Lane,
    pub cargo: T,
    pub left_at: Time,
    bytes: u64,
    overdue_at: Time,
    was_limited: bool,
}

#[derive(Default)]
struct History {
    quickest: Duration,
    landed_at: Time,
    /// When its turn last came, as the number of a flight.
    last_turn: u64,
}

/// What one window is shared by.
#[derive(Default)]
struct Link {
    window: Window,
    /// What each purpose has been charged. The one that has paid least goes next.
    paid: [u64; 3],
    /// The most that any had paid when its turn came.
    par: u64,
    awaited_pieces: u32,
    /// The number of the flight that landed last, and when the one behind it is overdue at the earliest.
    last_landing: (u64, Time),
}

impl Link {
    /// A purpose that was idle has saved nothing up, but for one burst of awaited bytes.
    fn standing(&self, purpose: Purpose) -> u64 {
        let credit = if purpose == Purpose::Awaited { BURST_WINDOWS * self.window.size_bytes() } else { 0 };
        self.paid[purpose as usize].max(self.par.saturating_sub(credit))
    }
}

pub struct FlowControl<T> {
    remote: Link,
    /// Between the nodes of one machine. Its speed must not be taken for the network's.
    local: Link,
    flights: BTreeMap<u64, Flight<T>>,
    /// Those that still take room in a window.
    timely: BTreeSet<(Time, u64)>,
    loads: Map<Lane, Load>,
    histories: Map<Path, History>,
    next_number: u64,
    moved_bytes: [u64; 3],
    /// Until then the node's cores are taken to be crowded.
    pub crowded_until: Time,
}

impl<T> FlowControl<T> {
    pub fn new(first_number: u64) -> Self {
        let (remote, local, flights, timely, loads, histories, moved_bytes, crowded_until) = Default::default();
        FlowControl {
            remote,
            local,
            flights,
            timely,
            loads,
            histories,
            next_number: first_number,
            moved_bytes,
            crowded_until,
        }
    }

    fn link(&self, path: Path) -> &Link {
        if path.is_local { &self.local } else { &self.remote }
    }

    fn link_mut(&mut self, path: Path) -> &mut Link {
        if path.is_local { &mut self.local } else { &mut self.remote }
    }

    pub fn window_bytes(&self, path: Path) -> u64 {
        self.link(path).window.size_bytes()
    }

    pub fn remote_window(&self) -> &Window {
        &self.remote.window
    }

    pub fn flight(&self, number: u64) -> Option<&Flight<T>> {
        self.flights.get(&number)
    }

    /// The oldest first.
    pub fn flights(&self) -> impl Iterator<Item = (u64, &Flight<T>)> {
        self.flights.iter().map(|(number, flight)| (*number, flight))
    }

    pub fn bytes_in(&self, lane: Lane) -> u64 {
        self.loads.get(&lane).map_or(0, |load| load.bytes)
    }

    pub fn is_overdue(&self, lane: Lane) -> bool {
        self.loads.get(&lane).is_some_and(|load| load.overdue_pieces > 0)
    }

    pub fn last_landing(&self, path: Path) -> Option<Time> {
        self.histories.get(&path).map(|history| history.landed_at)
    }

    /// An awaited piece never waits for a window that has only background pieces in it.
    pub fn admits(&self, lane: Lane) -> bool {
        let link = self.link(lane.path);
        let jumps_the_queue = lane.purpose == Purpose::Awaited && link.awaited_pieces == 0;
        (link.window.has_room() || jumps_the_queue) && !self.is_overdue(lane)
    }

    /// Within a purpose, the peer with the least in flight goes first, so that slow ones cannot gather the whole
    /// window.
    pub fn choose(&self, waiting: impl Iterator<Item = Lane>) -> Option<Lane> {
        waiting.filter(|lane| self.admits(*lane)).min_by_key(|lane| {
            let link = self.link(lane.path);
            let ahead = link.standing(lane.purpose) as i64 - link.par as i64;
            let last_turn = self.histories.get(&lane.path).map(|history| history.last_turn);
            (ahead, lane.purpose, self.bytes_in(*lane), last_turn)
        })
    }

    /// Returns the flight's number.
    pub fn launch(&mut self, now: Time, lane: Lane, bytes: u64, cargo: T) -> u64 {
        self.next_number += 1;
        let number = self.next_number;
        let quickest = self.histories.get_mut(&lane.path).map_or(Duration::ZERO, |history| {
            history.last_turn = number;
            history.quickest
        });
        let link = self.link_mut(lane.path);
        link.window.take(now, bytes);
        link.awaited_pieces += u32::from(lane.purpose == Purpose::Awaited);
        let standing = link.standing(lane.purpose);
        link.par = link.par.max(standing);
        link.paid[lane.purpose as usize] = standing + bytes * PRICES[lane.purpose as usize];
        let overdue_at = now + ((quickest + link.window.queueing(now)) * OVERDUE_RATIO).max(MIN_OVERDUE);
        let was_limited = link.window.is_busy();
        self.flights.insert(number, Flight { lane, cargo, left_at: now, bytes, overdue_at, was_limited });
        self.timely.insert((overdue_at, number));
        self.loads.entry(lane).or_default().bytes += bytes;
        number
    }

    /// A reader passes the piece, since only that says what the source made of the read.
    pub fn land(&mut self, now: Time, number: u64, piece: Option<&Piece>) -> Option<Flight<T>> {
        let flight = self.abandon(now, number)?;
        let path = flight.lane.path;
        let (bytes, purpose, held) = piece.map_or((flight.bytes, flight.lane.purpose, Duration::ZERO), |piece| {
            (piece.length_bytes().min(flight.bytes), piece.purpose, piece.held)
        });
        let took = (now - flight.left_at).saturating_sub(held);
        // A path that is first used behind a queue would take that for its length, and add a queue of its own.
        let quickest = took.saturating_sub(self.link(path).window.standing_queue(now));
        let history = self.histories.entry(path).or_insert(History { quickest, ..History::default() });
        (history.quickest, history.landed_at) = (history.quickest.min(took), now);
        let (base, was_limited) = (history.quickest, flight.was_limited && held <= took);
        let is_crowded = now < self.crowded_until;
        let link = self.link_mut(path);
        link.window.adapt(now, Sample { bytes, purpose, took, base, was_limited, is_crowded });
        link.last_landing = (number, now + MIN_OVERDUE);
        self.moved_bytes[purpose as usize] += bytes;
        Some(flight)
    }

    pub fn abandon(&mut self, now: Time, number: u64) -> Option<Flight<T>> {
        let flight = self.flights.remove(&number)?;
        let was_timely = self.timely.remove(&(flight.overdue_at, number));
        if was_timely {
            self.release(now, flight.lane, flight.bytes);
        }
        let load = self.loads.get_mut(&flight.lane).expect("a flight is counted in its lane");
        load.bytes -= flight.bytes;
        load.overdue_pieces -= u32::from(!was_timely);
        if load.bytes == 0 {
            self.loads.remove(&flight.lane);
        }
        Some(flight)
    }

    fn release(&mut self, now: Time, lane: Lane, bytes: u64) {
        let link = self.link_mut(lane.path);
        link.window.release(now, bytes);
        link.awaited_pieces -= u32::from(lane.purpose == Purpose::Awaited);
    }

    /// Returns the numbers of the flights whose peers are gone.
    pub fn handle_view(&mut self, view: &View) -> Vec<u64> {
        self.histories.retain(|path, _| path.is_living(view));
        let orphans = self.flights.iter().filter(|(_, flight)| !flight.lane.path.is_living(view));
        orphans.map(|(number, _)| *number).collect()
    }

    pub fn note_overdue(&mut self, now: Time) {
        while let Some(&(_, number)) = self.timely.first().filter(|(at, _)| *at <= now) {
            self.timely.pop_first();
            let Flight { lane, bytes, .. } = self.flights[&number];
            // While earlier pieces keep landing it may only be in line behind them, and another would join that line.
            let (landed, until) = self.link(lane.path).last_landing;
            if landed < number && now < until {
                self.flights.entry(number).and_modify(|flight| flight.overdue_at = until);
                self.timely.insert((until, number));
                continue;
            }
            self.release(now, lane, bytes);
            self.loads.entry(lane).or_default().overdue_pieces += 1;
        }
    }

    /// When some room may come free without any news.
    pub fn deadline(&self) -> Option<Time> {
        self.timely.first().map(|(at, _)| *at)
    }

    pub fn report(&self, now: Time, waiting_bytes: u64) -> Direction {
        let window = &self.remote.window;
        Direction {
            moved_bytes: self.moved_bytes,
            waiting_bytes,
            window_bytes: window.size_bytes(),
            queueing_us: window.queueing(now).as_micros() as u64,
            busy_us: window.busy_time(now).as_micros() as u64,
        }
    }
}
