//! The leader's part in failure detection. A node is alive if, and only if, it answers the leader.
//!
//! With one judge, a broken link between two other nodes kills neither. And since joining takes the same round
//! trip, a node that was declared dead stays out until its fault has healed.

use std::{collections::BTreeMap, net::SocketAddr};

use upwell_protocol::coordination::{Body, State};
use upwell_protocol::{Duration, Peer, Time};

use crate::{outbox::Outbox, topology};

const PING_INTERVAL: Duration = Duration::from_millis(50);
const DEAD_AFTER: Duration = Duration::from_millis(600);
/// A suspect that is this slow has probably died, and then nobody is left to report its neighbours.
const WIDEN_AFTER: Duration = Duration::from_millis(150);
/// How long a verdict waits for other open cases, so that deaths that came together are committed together.
const GATHER_FOR: Duration = Duration::from_millis(100);
/// How long an answer counts as evidence that a node is fit for a seat.
const VOUCH_FOR: Duration = Duration::from_millis(1000);

struct Case {
    opened: Time,
    next_ping: Time,
    widened: bool,
    convicted: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Inquest {
    cases: BTreeMap<Peer, Case>,
    answered: BTreeMap<Peer, Time>,
}

impl Inquest {
    pub fn open(&mut self, now: Time, peer: Peer) {
        self.cases.entry(peer).or_insert(Case { opened: now, next_ping: now, widened: false, convicted: None });
    }

    pub fn dismiss(&mut self, peer: Peer) {
        self.cases.remove(&peer);
    }

    pub fn acquit(&mut self, now: Time, peer: Peer) {
        self.cases.remove(&peer);
        self.answered.insert(peer, now);
    }

    /// A refusal convicts only a node that is already suspect: on its own it may date from before the node started.
    pub fn handle_refused(&mut self, now: Time, address: SocketAddr) {
        for (_, case) in self.cases.iter_mut().filter(|(peer, case)| peer.address == address && case.opened < now) {
            case.convicted.get_or_insert(now);
        }
    }

    pub fn vouches_for(&self, peer: Peer) -> bool {
        self.answered.contains_key(&peer) && !self.cases.contains_key(&peer)
    }

    /// The nodes to declare dead now.
    pub fn verdicts(&self, now: Time) -> Vec<Peer> {
        if self.verdicts_due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.cases.iter().filter(|(_, case)| case.convicted.is_some()).map(|(peer, _)| *peer).collect()
    }

    pub fn verdicts_due(&self) -> Option<Time> {
        let first = self.cases.values().filter_map(|case| case.convicted).min()?;
        Some(if self.cases.values().all(|case| case.convicted.is_some()) { first } else { first + GATHER_FOR })
    }

    pub fn poll(&mut self, now: Time, me: Peer, state: &State, outbox: &mut Outbox) {
        self.answered.retain(|_, at| now - *at < VOUCH_FOR);
        let mut unwatched = Vec::new();
        for (peer, case) in &mut self.cases {
            if now - case.opened >= DEAD_AFTER {
                case.convicted.get_or_insert(now);
            }
            if !case.widened && (case.convicted.is_some() || now - case.opened >= WIDEN_AFTER) {
                case.widened = true;
                unwatched.extend(topology::neighbours(state, peer.node));
            }
        }
        unwatched.into_iter().for_each(|peer| self.open(now, peer));
        self.cases.retain(|peer, _| *peer != me && topology::is_living(&state.view, *peer));
        for (peer, case) in self.cases.iter_mut().filter(|(_, case)| now >= case.next_ping) {
            case.next_ping = now + PING_INTERVAL;
            outbox.send(peer.address, Body::Ping);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.cases.values().map(|case| case.next_ping).min()
    }
}
