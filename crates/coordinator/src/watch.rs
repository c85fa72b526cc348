//! Each member's part in failure detection. It only raises suspicions: the leader decides.

use upwell_protocol::coordination::Body;
use upwell_protocol::{Duration, Peer, Time, earliest};

use crate::outbox::Outbox;

const BEAT_INTERVAL: Duration = Duration::from_millis(250);
const SUSPECT_AFTER: Duration = Duration::from_millis(1000);

struct Neighbour {
    peer: Peer,
    last_beat: Time,
    /// Put off by each beat that shows the link to work in both directions.
    suspect_at: Time,
}

#[derive(Default)]
pub(crate) struct Watch {
    neighbours: Vec<Neighbour>,
    next_beat: Time,
}

impl Watch {
    /// Called for each new state. That may have a new leader, who has heard no reports, so they are repeated at once.
    pub fn set_neighbours(&mut self, now: Time, peers: Vec<Peer>) {
        self.neighbours.retain(|neighbour| peers.contains(&neighbour.peer));
        for neighbour in self.neighbours.iter_mut().filter(|neighbour| now - neighbour.last_beat >= SUSPECT_AFTER) {
            neighbour.suspect_at = now;
        }
        for peer in peers {
            if !self.includes(peer) {
                self.neighbours.push(Neighbour { peer, last_beat: now, suspect_at: now + SUSPECT_AFTER });
            }
        }
    }

    pub fn includes(&self, peer: Peer) -> bool {
        self.neighbours.iter().any(|neighbour| neighbour.peer == peer)
    }

    pub fn handle_beat(&mut self, now: Time, from: Peer, heard: bool) {
        if let Some(neighbour) = self.neighbours.iter_mut().find(|neighbour| neighbour.peer == from) {
            neighbour.last_beat = now;
            if heard {
                neighbour.suspect_at = now + SUSPECT_AFTER;
            }
        }
    }

    /// Returns the neighbours to report. A silent one is returned again once for each beat.
    pub fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Vec<Peer> {
        if now >= self.next_beat {
            self.next_beat = now + BEAT_INTERVAL;
            for neighbour in &self.neighbours {
                outbox.send(neighbour.peer.address, Body::Beat { heard: now - neighbour.last_beat < SUSPECT_AFTER });
            }
        }
        let mut suspects = Vec::new();
        for neighbour in self.neighbours.iter_mut().filter(|neighbour| now >= neighbour.suspect_at) {
            neighbour.suspect_at = now + BEAT_INTERVAL;
            suspects.push(neighbour.peer);
        }
        suspects
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest(self.neighbours.iter().map(|neighbour| Some(neighbour.suspect_at.min(self.next_beat))))
    }
}
