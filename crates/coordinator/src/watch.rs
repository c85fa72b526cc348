//! Each member's part in failure detection. It only raises suspicions, and reports slow links: the leader decides.

use upwell_protocol::coordination::{Beat, Body};
use upwell_protocol::events::LogEvent;
use upwell_protocol::{Duration, NodeId, Peak, Peer, Time, Timeouts, earliest};

use crate::clock::Clock;
use crate::delays::{self, NOTABLE};
use crate::outbox::Outbox;

const BEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A link that stays slow is reported this often, or at once if its round trip has doubled.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

struct Neighbour {
    peer: Peer,
    last_beat: Time,
    /// When that beat left, on the neighbour's clock.
    last_sent_at: Option<Time>,
    /// Put off by each beat that shows the link to work in both directions.
    suspect_at: Time,
    is_suspect: bool,
    /// The latest round trip. Of beats that arrive together after a break, only the last says how the link is now.
    sample: Option<Duration>,
    last_round_trip: Duration,
    round_trip: Peak,
    /// The last round trip that was reported, and when.
    reported: (Duration, Time),
    unreported: Option<Duration>,
}

impl Neighbour {
    fn max_wait(&self, now: Time, timeouts: Timeouts) -> Duration {
        timeouts.with_grace(timeouts.suspicion(), delays::grace(self.round_trip.get(now)))
    }

    fn is_heard(&self, now: Time, timeouts: Timeouts) -> bool {
        now - self.last_beat < self.max_wait(now, timeouts)
    }

    fn take_sample(&mut self, now: Time) {
        let Some(latest) = self.sample.take() else { return };
        // A node that pauses makes one round trip long. A queue makes the next one long too.
        let lasting = latest.min(std::mem::replace(&mut self.last_round_trip, latest));
        self.round_trip.note(now, lasting);
        let (reported, at) = self.reported;
        if lasting > NOTABLE && (lasting >= reported * 2 || now - at >= REPORT_INTERVAL) {
            (self.reported, self.unreported) = ((lasting, now), Some(lasting));
        }
    }
}

pub(crate) struct Watch {
    timeouts: Timeouts,
    neighbours: Vec<Neighbour>,
    next_beat: Time,
    /// In the node's time, which beats carry too, so that nothing from before a pause passes for news after it.
    heard_at: Time,
    /// The first and the last moment of an unbroken period in which the leader has counted this node as a member.
    counted: (Time, Time),
}

impl Watch {
    pub fn new(timeouts: Timeouts) -> Self {
        Watch { timeouts, neighbours: Vec::new(), next_beat: Time(0), heard_at: Time(0), counted: (Time(0), Time(0)) }
    }

    pub fn heard_at(&self) -> Option<Time> {
        (!self.neighbours.is_empty()).then_some(self.heard_at)
    }

    /// The leader has probed this node, or is this node. One that no neighbour hears may live on like that. A single probe
    /// shows nothing, since it may have lain waiting while the node was declared dead.
    pub fn note_leader(&mut self, now: Time, clock: &Clock) {
        let since = if now - self.counted.1 < self.timeouts.failure * 2 { self.counted.0 } else { now };
        self.counted = (since, now);
        if now - since > self.timeouts.longest {
            let probed_at = Time(clock.node_time().0 - self.timeouts.longest.as_micros() as u64);
            self.heard_at = self.heard_at.max(probed_at);
        }
    }

    /// Called for each new state. That may have a new leader, who has heard no reports, so they are repeated at once.
    pub fn set_neighbours(&mut self, now: Time, peers: Vec<Peer>) {
        // If it is this node's own link that is slow, it will be for a new neighbour too.
        let round_trip = self.neighbours.iter().map(|it| it.round_trip).min_by_key(|peak| peak.get(now));
        self.neighbours.retain(|neighbour| peers.contains(&neighbour.peer));
        for neighbour in self.neighbours.iter_mut().filter(|neighbour| !neighbour.is_heard(now, self.timeouts)) {
            neighbour.suspect_at = now;
        }
        for peer in peers {
            if !self.includes(peer) {
                let mut neighbour = Neighbour {
                    peer,
                    last_beat: now,
                    last_sent_at: None,
                    suspect_at: now,
                    is_suspect: false,
                    sample: None,
                    last_round_trip: Duration::ZERO,
                    round_trip: round_trip.unwrap_or_default(),
                    reported: (Duration::ZERO, now),
                    unreported: None,
                };
                neighbour.suspect_at = now + neighbour.max_wait(now, self.timeouts);
                self.neighbours.push(neighbour);
            }
        }
    }

    pub fn includes(&self, peer: Peer) -> bool {
        self.neighbours.iter().any(|neighbour| neighbour.peer == peer)
    }

    pub fn handle_beat(&mut self, now: Time, clock: &Clock, from: Peer, Beat { heard, sent_at_us, echo_us }: Beat) {
        let Some(neighbour) = self.neighbours.iter_mut().find(|neighbour| neighbour.peer == from) else { return };
        (neighbour.last_beat, neighbour.last_sent_at) = (now, Some(Time(sent_at_us)));
        neighbour.sample = echo_us.map(|echo_us| clock.elapsed(Time(echo_us)).min(self.timeouts.longest));
        if heard {
            self.heard_at = self.heard_at.max(Time(echo_us.unwrap_or(0)).min(clock.node_time()));
            neighbour.is_suspect = false;
            neighbour.suspect_at = now + neighbour.max_wait(now, self.timeouts);
        }
    }

    /// Returns the neighbours to report. A silent one is returned again once for each beat.
    pub fn poll(&mut self, now: Time, clock: &Clock, outbox: &mut Outbox) -> Vec<Peer> {
        if now >= self.next_beat {
            self.next_beat = now + BEAT_INTERVAL;
            for neighbour in &mut self.neighbours {
                neighbour.take_sample(now);
                let echo_us = neighbour.last_sent_at.map(|at| (at + (now - neighbour.last_beat)).0);
                let sent_at_us = clock.node_time().0;
                let beat = Beat { heard: neighbour.is_heard(now, self.timeouts), sent_at_us, echo_us };
                outbox.send(neighbour.peer.address, Body::Beat(beat));
            }
        }
        let mut suspects = Vec::new();
        for neighbour in self.neighbours.iter_mut().filter(|neighbour| now >= neighbour.suspect_at) {
            neighbour.suspect_at = now + BEAT_INTERVAL;
            suspects.push(neighbour.peer);
            if !std::mem::replace(&mut neighbour.is_suspect, true) {
                let (silent_for, max_wait) = (now - neighbour.last_beat, neighbour.max_wait(now, self.timeouts));
                outbox.log(LogEvent::Reported { suspect: neighbour.peer, silent_for, max_wait });
            }
        }
        suspects
    }

    /// The neighbours whose links are to be reported as slow, with their round trips.
    pub fn poll_slow(&mut self) -> Vec<(NodeId, Duration)> {
        self.neighbours.iter_mut().filter_map(|it| Some((it.peer.node, it.unreported.take()?))).collect()
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest(self.neighbours.iter().map(|neighbour| Some(neighbour.suspect_at.min(self.next_beat))))
    }
}
