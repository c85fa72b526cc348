//! Carrying on after restarts have left a council without a leader.
//!
//! A restarted voter's disk may be old or empty, so a majority of such disks proves nothing. Instead a *quorum* of the
//! council's nodes, in whatever lives they now have, takes part in one round of Paxos for the next version. It is so
//! large that it meets every majority in more than one machine: four voters of five, three of four, or all of fewer.
//! A good disk then reveals a delta that may have been committed, and that delta is decided again. When there is none,
//! the decision is a new council of those that took part. A disk that remembers an earlier council gets nowhere, since
//! the others answer with the later state instead of a promise.
//!
//! A promise costs a voter its seat. So none is asked for until a quorum has said that it is *stranded*.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use upwell_protocol::coordination::{
    Ballot, Body, Council, CouncilId, Delta, Position, Proposal, Rank, RecoveryMessage, State,
};
use upwell_protocol::{Durability, Duration, NodeId, NodeInfo, Peer, Time, Timeouts};

use crate::{ledger::Ledger, outbox::Outbox, plan, random::Random};

const RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// A node that turns up at a new address stands for its seat only once the seat's holder has been silent this long.
const MOVED_AFTER: Duration = Duration::from_millis(2000);
/// A founder whose disk says that it is alone listens this long for a cluster that knows better.
const LONE_GRACE: Duration = Duration::from_millis(1000);
/// How long a node leaves the floor to another convener. It doubles each time that its own ballot is outbid.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(1600);

/// A node's part in the council's Raft group.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Standing {
    Led,
    Leaderless,
    /// It has restarted, or has promised.
    Unseated,
}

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
    accepted_by: BTreeSet<NodeId>,
    next_send: Time,
}

/// What is known of the node behind one seat.
struct Holder {
    seat: Peer,
    seat_last_heard: Time,
    /// The later life that now stands for the seat.
    successor: Option<Peer>,
    /// When it last said that it is stranded, and whether it was still seated.
    stranded: Option<(Time, bool)>,
    /// An operator has said that it will not return, and it has not been heard since.
    is_gone: bool,
}

impl Holder {
    fn peer(&self) -> Peer {
        self.successor.unwrap_or(self.seat)
    }
}

/// One node's part in the recovery of one council. Any that reaches a quorum may convene it.
pub(crate) struct Recovery {
    info: NodeInfo,
    council: Council,
    timeouts: Timeouts,
    random: Random,
    safe_quorum: usize,
    started: Time,
    holders: Vec<Holder>,
    /// And since when.
    standing: (Standing, Time),
    next_canvass: Time,
    quorum_since: Option<Time>,
    pause: Duration,
    paused_until: Time,
    attempt: Option<Attempt>,
    last_round: u64,
    next_check: Option<Time>,
}

impl Recovery {
    /// `None` unless this node, in some life, has a seat on the state's council.
    pub fn new(now: Time, info: &NodeInfo, state: &State, timeouts: Timeouts, seed: u64) -> Option<Self> {
        let holder = |&seat| Holder { seat, seat_last_heard: now, successor: None, stranded: None, is_gone: false };
        state.council.includes(info.peer.node).then(|| Recovery {
            info: info.clone(),
            council: state.council.clone(),
            timeouts,
            random: Random::new(seed),
            safe_quorum: safe_quorum(state),
            started: now,
            holders: state.council.seats.iter().map(holder).collect(),
            standing: (Standing::Led, now),
            next_canvass: now,
            quorum_since: None,
            pause: FIRST_PAUSE,
            paused_until: now,
            attempt: None,
            last_round: 0,
            next_check: None,
        })
    }

    pub fn note_standing(&mut self, now: Time, standing: Standing) {
        if standing != self.standing.0 {
            self.standing = (standing, now);
        }
    }

    /// Called for every message. Only a later life can know of a council that seats an earlier one.
    pub fn note_sender(&mut self, now: Time, from: Peer, position: Position) {
        let Some(holder) = self.holders.iter_mut().find(|holder| holder.seat.node == from.node) else { return };
        holder.is_gone = false;
        if from == holder.seat {
            holder.seat_last_heard = now;
        } else if position.council == self.council.id
            && (from.address == holder.seat.address || now - holder.seat_last_heard >= MOVED_AFTER)
        {
            holder.successor = Some(from);
        }
    }

    /// The operator thereby vouches for the disks of the rest.
    pub fn give_up_on(&mut self, node: NodeId) {
        self.holders.iter_mut().for_each(|holder| holder.is_gone |= holder.seat.node == node);
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        from: Peer,
        position: Position,
        message: RecoveryMessage,
        ledger: &mut Ledger,
        outbox: &mut Outbox,
    ) {
        let is_stranded = self.is_stranded(now);
        let holder = self.holders.iter_mut().find(|holder| holder.peer() == from);
        match (message, holder) {
            (RecoveryMessage::Canvass, _) if is_stranded => {
                let is_seated = self.standing.0 != Standing::Unseated;
                outbox.send(from.address, Body::Recovery(RecoveryMessage::Stranded { is_seated }));
            }
            (RecoveryMessage::Prepare(asked), _) if is_stranded => {
                let (ballot, accepted) = (ledger.promise(asked, outbox), ledger.accepted().cloned());
                if ballot == asked && from != self.info.peer {
                    self.give_way(now, ballot);
                }
                let promise = RecoveryMessage::Promise { ballot, info: Box::new(self.info.clone()), accepted };
                outbox.send_when_synced(from.address, Body::Recovery(promise));
            }
            (RecoveryMessage::Accept { ballot, delta }, _)
                if ledger.promised() == Some(ballot) && delta.base == ledger.position() =>
            {
                ledger.accept(Proposal { rank: Rank::Ballot(ballot), delta }, outbox);
                outbox.send_when_synced(from.address, Body::Recovery(RecoveryMessage::Accepted(ballot)));
            }
            (RecoveryMessage::Stranded { is_seated }, Some(holder)) => holder.stranded = Some((now, is_seated)),
            (RecoveryMessage::Promise { ballot, info, accepted }, Some(_)) => match &mut self.attempt {
                Some(attempt) if ballot == attempt.ballot => {
                    attempt.promises.insert(from.node, Promise { info: *info, version: position.version, accepted });
                }
                Some(attempt) if ballot > attempt.ballot => self.give_way(now, ballot),
                _ => {}
            },
            (RecoveryMessage::Accepted(ballot), Some(_)) => {
                if let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.ballot == ballot) {
                    attempt.accepted_by.insert(from.node);
                }
            }
            _ => {}
        }
    }

    /// `contacts_agree` says that no node that this one was told of knows a later state.
    pub fn poll(&mut self, now: Time, contacts_agree: bool, ledger: &mut Ledger, outbox: &mut Outbox) {
        let Some(state) = ledger.state().cloned() else { return };
        self.note_sender(now, self.info.peer, state.position());
        // A voter that is alone because the other was forgotten still has that one among its contacts.
        let is_unopposed = contacts_agree || state.view.members.len() > 1;
        let is_sure = self.holders.len() > 1 || (is_unopposed && now - self.started >= LONE_GRACE);
        if !is_sure || !self.is_stranded(now) {
            (self.next_check, self.quorum_since) = (None, None);
            return;
        }
        if now >= self.next_canvass {
            self.next_canvass = now + RESEND_INTERVAL;
            self.holders.iter().for_each(|it| outbox.send(it.peer().address, Body::Recovery(RecoveryMessage::Canvass)));
        }
        self.next_check = Some(self.next_canvass);
        let (quorum, Some(present)) = (self.quorum(), self.may_convene(now)) else { return };

        self.attempt.take_if(|attempt| attempt.base != state.position());
        let attempt = self.attempt.get_or_insert_with(|| {
            self.last_round = self.last_round.max(ledger.promised().map_or(0, |ballot| ballot.round)) + 1;
            Attempt::new(now, Ballot { round: self.last_round, convener: self.info.peer.incarnation }, state.position())
        });
        if attempt.delta.is_none() && present.iter().all(|peer| attempt.promises.contains_key(&peer.node)) {
            attempt.choose(now, &state, self.info.peer, self.random.draw());
        }
        if let Some(delta) = attempt.delta.clone().filter(|_| attempt.accepted_by.len() >= quorum) {
            ledger.commit(delta, outbox);
            self.next_check = Some(now);
        } else if now >= attempt.next_send {
            attempt.next_send = self.next_canvass;
            present.into_iter().for_each(|peer| attempt.ask(peer, outbox));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_check
    }

    /// Whether, as far as this node can tell, Raft will decide nothing more.
    fn is_stranded(&self, now: Time) -> bool {
        let unchanged = self.holders.iter().filter(|holder| holder.successor.is_none()).count();
        match self.standing {
            (Standing::Unseated, _) => true,
            (Standing::Leaderless, since) if now - since >= self.timeouts.failure => true,
            _ => unchanged < self.council.majority(),
        }
    }

    /// Whoever is gone, it meets every majority.
    fn quorum(&self) -> usize {
        let expected = self.holders.iter().filter(|holder| !holder.is_gone).count();
        expected.clamp(self.holders.len() + 1 - self.council.majority(), self.safe_quorum)
    }

    /// If so, returns the nodes that are stranded too. They are a quorum, and the rest have been given time to turn up.
    fn may_convene(&mut self, now: Time) -> Option<Vec<Peer>> {
        let answer = |holder: &Holder| holder.stranded.filter(|(at, _)| now - *at < self.timeouts.failure);
        let present: Vec<_> = self.holders.iter().filter(|holder| answer(holder).is_some()).map(Holder::peer).collect();
        // While all of them have their seats, an election does as well, if they are a majority.
        let has_lost_seats = self.holders.iter().filter_map(answer).any(|(_, is_seated)| !is_seated);
        let is_needed = has_lost_seats || present.len() < self.council.majority();
        self.quorum_since = (is_needed && present.len() >= self.quorum()).then(|| self.quorum_since.unwrap_or(now));
        let has_waited = now - self.quorum_since? >= self.timeouts.failure || present.len() == self.holders.len();
        (has_waited && now >= self.paused_until).then_some(present)
    }

    /// Another convener has the higher ballot. The two may not hear each other, so the pause is drawn.
    fn give_way(&mut self, now: Time, ballot: Ballot) {
        self.last_round = self.last_round.max(ballot.round);
        self.paused_until = now + self.pause + self.random.up_to(self.pause);
        if self.attempt.take().is_some() {
            self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        }
    }
}

/// The fewest voters that meet every majority outside any one machine. Where nothing is written, no disk is good.
fn safe_quorum(State { council, view, .. }: &State) -> usize {
    let machines: Vec<_> =
        council.seats.iter().map(|it| view.members.get(&it.node).map(|it| &it.info.machine)).collect();
    let most_on_one = machines.iter().map(|machine| machines.iter().filter(|other| *other == machine).count()).max();
    let spare = (council.majority() - 1).saturating_sub(most_on_one.unwrap_or(0));
    council.seats.len() - if view.charter.durability == Durability::None { 0 } else { spare }
}

impl Attempt {
    fn new(now: Time, ballot: Ballot, base: Position) -> Self {
        Attempt { ballot, base, promises: BTreeMap::new(), delta: None, accepted_by: BTreeSet::new(), next_send: now }
    }

    /// Picks the delta to decide, unless any that has promised is ahead.
    fn choose(&mut self, now: Time, state: &State, convener: Peer, random: u64) {
        let promises = self.promises.values();
        if promises.clone().any(|each| each.version > self.base.version) {
            return;
        }
        let machines = BTreeSet::from_iter(promises.clone().map(|each| &each.info.machine));
        let next_council = CouncilId::of_recovery(random, machines.len() == 1);
        let in_doubt = promises.clone().flat_map(|each| &each.accepted).filter(|each| each.delta.base == self.base);
        self.delta = Some(match in_doubt.max_by_key(|proposal| proposal.rank) {
            Some(proposal) => proposal.delta.clone(),
            None => Arc::new(plan::reseat(state, convener, promises.map(|each| &each.info), next_council)),
        });
        self.next_send = now;
    }

    /// Repeats the first phase along with the second, since its answer is what reveals a higher ballot.
    fn ask(&self, peer: Peer, outbox: &mut Outbox) {
        outbox.send(peer.address, Body::Recovery(RecoveryMessage::Prepare(self.ballot)));
        if let Some(delta) = self.delta.clone() {
            outbox.send(peer.address, Body::Recovery(RecoveryMessage::Accept { ballot: self.ballot, delta }));
        }
    }
}
