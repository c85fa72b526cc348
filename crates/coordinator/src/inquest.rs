//! The leader's part in failure detection. A node is alive if, and only if, it answers the leader.
//!
//! With one judge, a broken link between two other nodes kills neither. And since joining takes the same round
//! trip, a node that was declared dead stays out until its fault has healed.

use std::{collections::BTreeMap, net::SocketAddr};

use upwell_protocol::coordination::{Body, State};
use upwell_protocol::{Duration, Peer, Time};

use crate::patience::{self, Patience};
use crate::{outbox::Outbox, topology};

/// How often a suspect is asked before the leader's patience ends.
const PINGS: u32 = 12;
/// A suspect that has used up this part of it has probably died, and then nobody is left to report its neighbours.
const WIDEN_AFTER_ONE_IN: u32 = 4;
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
    /// When the cases were opened of those that were lately declared dead. Their answers may yet come.
    closed: BTreeMap<Peer, Time>,
    patience: Patience,
}

impl Inquest {
    pub fn open(&mut self, now: Time, peer: Peer) {
        self.cases.entry(peer).or_insert(Case { opened: now, next_ping: now, widened: false, convicted: None });
    }

    pub fn dismiss(&mut self, peer: Peer) {
        self.cases.remove(&peer);
    }

    pub fn acquit(&mut self, now: Time, peer: Peer) {
        if let Some(opened) = self.cases.remove(&peer).map(|case| case.opened).or_else(|| self.closed.remove(&peer)) {
            self.patience.note_answer(now, peer.node, now - opened);
        }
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
        self.closed.retain(|_, opened| now - *opened < patience::MOST);
        let patience = self.patience.at(now);
        let mut unwatched = Vec::new();
        for (peer, case) in &mut self.cases {
            if now - case.opened >= patience {
                case.convicted.get_or_insert(now);
            }
            if !case.widened && (case.convicted.is_some() || now - case.opened >= patience / WIDEN_AFTER_ONE_IN) {
                case.widened = true;
                unwatched.extend(topology::neighbours(state, peer.node));
            }
        }
        unwatched.into_iter().for_each(|peer| self.open(now, peer));
        let over = self.cases.extract_if(.., |peer, _| *peer == me || !topology::is_living(&state.view, *peer));
        self.closed.extend(over.map(|(peer, case)| (peer, case.opened)));
        for (peer, case) in self.cases.iter_mut().filter(|(_, case)| now >= case.next_ping) {
            case.next_ping = now + patience / PINGS;
            outbox.send(peer.address, Body::Ping);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.cases.values().map(|case| case.next_ping).min()
    }
}
