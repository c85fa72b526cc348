//! Carrying on after most of a council has restarted.
//!
//! A restarted voter's disk may be old or empty, so a majority of such disks proves nothing. Instead *every* node
//! of the council, in whatever life it now has, takes part in one round of Paxos for the next version. Any one good
//! disk then reveals a delta that may have been committed, and that delta is decided again. When there is none, the
//! decision is a new council of the same nodes. A disk that remembers an earlier council gets nowhere, since the
//! others answer with the later state instead of a promise.

use std::{collections::BTreeMap, sync::Arc};

use upwell_protocol::coordination::{
    Ballot, Body, Council, CouncilId, Delta, Position, Proposal, Rank, RecoveryMessage, State,
};
use upwell_protocol::{Duration, NodeId, NodeInfo, Peer, Time};

use crate::{ledger::Ledger, outbox::Outbox, plan};

const RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// A node that turns up at a new address stands for its seat only once the seat's holder has been silent this long.
const MOVED_AFTER: Duration = Duration::from_millis(2000);
/// A founder whose disk says that it is alone listens this long for a cluster that knows better.
const LONE_GRACE: Duration = Duration::from_millis(1000);

struct Promise {
    info: NodeInfo,
    version: u64,
    accepted: Option<Proposal>,
}

struct Attempt {
    ballot: Ballot,
    base: Position,
    promises: BTreeMap<NodeId, Promise>,
    delta: Option<Arc<Delta>>,
    accepted_by: Vec<Peer>,
    next_send: Time,
}

/// What is known of the node behind one seat.
struct Holder {
    seat: Peer,
    seat_last_heard: Time,
    /// The later life that now stands for the seat.
    successor: Option<Peer>,
}

/// One node's part in the recovery of one council. The node with the lowest ID convenes it.
pub(crate) struct Recovery {
    info: NodeInfo,
    council: Council,
    /// For the council that this node would propose.
    next_council: CouncilId,
    started: Time,
    holders: Vec<Holder>,
    promised: Option<Ballot>,
    attempt: Option<Attempt>,
    last_round: u64,
    next_check: Option<Time>,
}

impl Recovery {
    /// `None` unless this node, in some life, has a seat on the council.
    pub fn new(now: Time, info: &NodeInfo, council: &Council, next_council: CouncilId) -> Option<Self> {
        council.includes(info.peer.node).then(|| Recovery {
            info: info.clone(),
            council: council.clone(),
            next_council,
            started: now,
            holders: council.seats.iter().map(|&seat| Holder { seat, seat_last_heard: now, successor: None }).collect(),
            promised: None,
            attempt: None,
            last_round: 0,
            next_check: None,
        })
    }

    /// A node that has promised must leave the council's Raft group for good.
    pub fn has_promised(&self) -> bool {
        self.promised.is_some()
    }

    /// Called for every message. Only a later life can know of a council that seats an earlier one.
    pub fn note_sender(&mut self, now: Time, from: Peer, position: Position) {
        let Some(holder) = self.holders.iter_mut().find(|holder| holder.seat.node == from.node) else { return };
        if from == holder.seat {
            holder.seat_last_heard = now;
        } else if position.council == self.council.id
            && (from.address == holder.seat.address || now - holder.seat_last_heard >= MOVED_AFTER)
        {
            holder.successor = Some(from);
        }
    }

    pub fn handle_message(
        &mut self,
        from: Peer,
        position: Position,
        message: RecoveryMessage,
        ledger: &mut Ledger,
        outbox: &mut Outbox,
    ) {
        match message {
            RecoveryMessage::Prepare(ballot) => {
                let accepted = ledger.accepted().cloned();
                let ballot = match accepted.as_ref().map(|proposal| proposal.rank) {
                    Some(Rank::Ballot(earlier)) => ballot.max(earlier),
                    _ => ballot,
                };
                let ballot = *self.promised.insert(self.promised.map_or(ballot, |promised| promised.max(ballot)));
                let promise = RecoveryMessage::Promise { ballot, info: Box::new(self.info.clone()), accepted };
                outbox.send(from.address, Body::Recovery(promise));
            }
            RecoveryMessage::Accept { ballot, promiser, delta } => {
                if promiser == self.info.peer.incarnation
                    && self.promised == Some(ballot)
                    && delta.base == ledger.position()
                {
                    ledger.accept(Proposal { rank: Rank::Ballot(ballot), delta }, outbox);
                    outbox.send_when_synced(from.address, Body::Recovery(RecoveryMessage::Accepted(ballot)));
                }
            }
            RecoveryMessage::Promise { ballot, info, accepted } => {
                self.handle_promise(ballot, Promise { info: *info, version: position.version, accepted });
            }
            RecoveryMessage::Accepted(ballot) => {
                if let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.ballot == ballot) {
                    attempt.accepted_by.push(from);
                }
            }
        }
    }

    /// `contacts_agree` says that no node that this one was told of knows a later state.
    pub fn poll(&mut self, now: Time, contacts_agree: bool, ledger: &mut Ledger, outbox: &mut Outbox) {
        let Some(state) = ledger.state().cloned() else { return };
        self.note_sender(now, self.info.peer, state.position());
        self.next_check = None;
        if !self.must_convene(now, contacts_agree) {
            return;
        }
        self.attempt.take_if(|attempt| attempt.base != state.position());
        let attempt = self.attempt.get_or_insert_with(|| {
            self.last_round += 1;
            Attempt::new(now, Ballot { round: self.last_round, convener: self.info.peer.incarnation }, state.position())
        });
        if attempt.delta.is_none() {
            attempt.choose(now, &state, self.info.peer, self.next_council);
        }
        if let Some(delta) = attempt.decision() {
            ledger.commit(delta, outbox);
            self.next_check = Some(now);
            return;
        }
        if now >= attempt.next_send {
            attempt.next_send = now + RESEND_INTERVAL;
            for holder in &self.holders {
                attempt.ask(holder.successor.unwrap_or(holder.seat), outbox);
            }
        }
        self.next_check = Some(attempt.next_send);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_check
    }

    fn must_convene(&self, now: Time, contacts_agree: bool) -> bool {
        let unchanged = self.holders.iter().filter(|holder| holder.successor.is_none()).count();
        let is_sure = self.holders.len() > 1 || (contacts_agree && now - self.started >= LONE_GRACE);
        let is_convener = self.council.seats.iter().all(|seat| seat.node >= self.info.peer.node);
        is_convener && is_sure && unchanged < self.council.majority()
    }

    fn handle_promise(&mut self, ballot: Ballot, promise: Promise) {
        self.last_round = self.last_round.max(ballot.round);
        let peer = promise.info.peer;
        let is_holder = self.holders.iter().any(|holder| holder.successor.unwrap_or(holder.seat) == peer);
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| is_holder && ballot >= attempt.ballot) else {
            return;
        };
        // A promise is kept in memory, so it holds only for the life that made it.
        let first = attempt.promises.entry(peer.node).or_insert(promise);
        if ballot > attempt.ballot || first.info.peer != peer {
            self.attempt = None;
        }
    }
}

impl Attempt {
    fn new(now: Time, ballot: Ballot, base: Position) -> Self {
        Attempt { ballot, base, promises: BTreeMap::new(), delta: None, accepted_by: Vec::new(), next_send: now }
    }

    /// Picks the delta to decide, once all have promised and none of them is ahead.
    fn choose(&mut self, now: Time, state: &State, convener: Peer, next_council: CouncilId) {
        let promises = self.promises.values();
        if promises.len() < state.council.seats.len() || promises.clone().any(|each| each.version > self.base.version) {
            return;
        }
        let in_doubt = promises.clone().flat_map(|each| &each.accepted).filter(|each| each.delta.base == self.base);
        self.delta = Some(match in_doubt.max_by_key(|proposal| proposal.rank) {
            Some(proposal) => proposal.delta.clone(),
            None => Arc::new(plan::reseat(state, convener, promises.map(|each| &each.info), next_council)),
        });
        self.next_send = now;
    }

    fn decision(&self) -> Option<Arc<Delta>> {
        let is_unanimous = self.promises.values().all(|promise| self.accepted_by.contains(&promise.info.peer));
        self.delta.clone().filter(|_| is_unanimous)
    }

    /// Repeats the first phase along with the second, since its answer is what reveals another restart.
    fn ask(&self, peer: Peer, outbox: &mut Outbox) {
        outbox.send(peer.address, Body::Recovery(RecoveryMessage::Prepare(self.ballot)));
        if let Some((delta, promise)) = self.delta.clone().zip(self.promises.get(&peer.node)) {
            let accept =
                RecoveryMessage::Accept { ballot: self.ballot, promiser: promise.info.peer.incarnation, delta };
            outbox.send(peer.address, Body::Recovery(accept));
        }
    }
}
