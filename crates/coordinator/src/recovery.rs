//! Carrying on after restarts have left a council without a leader.
//!
//! A restarted voter's disk may be old or empty, so a majority of such disks proves nothing. Instead a *quorum* of the
//! council's nodes, in whatever lives they now have, takes part in one round of Paxos for the next version: see
//! [`crate::quorum`]. A good disk then reveals a delta that may have been committed, and that delta is decided again.
//! When there is none, the decision is a new council of those that took part. A disk that remembers an earlier council
//! gets nowhere, since the others answer with the later state instead of a promise.
//!
//! While there is a *doubt*, which is any sign that the council ended long ago, nothing is decided without an operator.
//!
//! A promise costs a voter its seat. So none is asked for until a quorum has said that it is *stranded*.

use std::collections::{BTreeMap, BTreeSet};
use std::{net::SocketAddr, sync::Arc};

use upwell_protocol::coordination::{
    Ballot, Body, Council, CouncilId, Delta, Position, Proposal, Rank, RecoveryMessage, State,
};
use upwell_protocol::events::LogEvent;
use upwell_protocol::{Awaited, Duration, Incarnation, NodeId, NodeInfo, Peer, Time, Timeouts};

use crate::quorum::{Evidence, Turnout};
use crate::{ledger::Ledger, outbox::Outbox, plan, random::Random};

const RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// A node that turns up at a new address stands for its seat only once the seat's holder has been silent this long.
const MOVED_AFTER: Duration = Duration::from_millis(2000);
/// Voters that have all restarted listen this long for a cluster that knows better.
const GRACE: Duration = Duration::from_millis(1000);
/// Machines seldom start at the same moment, so a shorter wait for one is not worth a warning.
const NOTABLE_WAIT: Duration = Duration::from_secs(10);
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
    accepted_by: BTreeSet<Peer>,
    next_send: Time,
}

/// What is known of the node behind one seat.
struct Holder {
    seat: Peer,
    seat_last_heard: Time,
    /// The later life that now stands for the seat.
    successor: Option<Peer>,
    /// The latest life that is known to have lost nothing since the seat's.
    sure: Peer,
    /// The latest life that has said that it began with an empty disk.
    emptied: Option<Peer>,
    /// When it last said that it is stranded, and whether it was still seated.
    stranded: Option<(Time, bool)>,
    /// An operator has said that it will not return, and it has not been heard since.
    is_gone: bool,
}

impl Holder {
    fn peer(&self) -> Peer {
        self.successor.unwrap_or(self.seat)
    }

    fn evidence(&self) -> Evidence {
        match self.successor {
            None => Evidence::Unbroken,
            life if life == self.emptied => Evidence::Empty,
            Some(life) if life == self.sure => Evidence::Sure,
            Some(_) => Evidence::Disk,
        }
    }

    /// If it has lately said that it is stranded, whether it was still seated.
    fn answer(&self, now: Time, timeouts: Timeouts) -> Option<bool> {
        self.stranded.filter(|(at, _)| now - *at < timeouts.failure).map(|(_, is_seated)| is_seated)
    }
}

/// One node's part in the recovery of one council. Any that reaches a quorum may convene it.
pub(crate) struct Recovery {
    info: NodeInfo,
    council: Council,
    timeouts: Timeouts,
    random: Random,
    is_sure: bool,
    started: Time,
    holders: Vec<Holder>,
    /// And since when.
    standing: (Standing, Time),
    /// This node has gone without a leader for the failure timeout, at some time in this council.
    has_been_stuck: bool,
    next_canvass: Time,
    quorum_since: Option<Time>,
    /// A doubt, or the voters for lack of which there is no quorum, if the rest could go on without them.
    pub awaited: Option<Awaited>,
    logged_wait: Option<Awaited>,
    /// The latest version that a node without a state remembers.
    remembered: Option<(u64, NodeId)>,
    /// An operator has said to go on in spite of any doubt.
    is_vouched_for: bool,
    pause: Duration,
    paused_until: Time,
    attempt: Option<Attempt>,
    last_round: u64,
    next_check: Option<Time>,
}

impl Recovery {
    /// `None` unless this node, in some life, has a seat on the state's council.
    pub fn new(now: Time, info: &NodeInfo, state: &State, timeouts: Timeouts, seed: u64) -> Option<Self> {
        let holder = |&seat| Holder {
            seat,
            seat_last_heard: now,
            successor: None,
            sure: seat,
            emptied: None,
            stranded: None,
            is_gone: false,
        };
        state.council.includes(info.peer.node).then(|| Recovery {
            info: info.clone(),
            council: state.council.clone(),
            timeouts,
            random: Random::new(seed),
            is_sure: false,
            started: now,
            holders: state.council.seats.iter().map(holder).collect(),
            standing: (Standing::Led, now),
            has_been_stuck: false,
            next_canvass: now,
            quorum_since: None,
            awaited: None,
            logged_wait: None,
            remembered: None,
            is_vouched_for: false,
            pause: FIRST_PAUSE,
            paused_until: now,
            attempt: None,
            last_round: 0,
            next_check: None,
        })
    }

    pub fn note_standing(&mut self, now: Time, standing: Standing, forebears: &[Incarnation]) {
        self.is_sure = self.council.seats.iter().any(|seat| forebears.contains(&seat.incarnation));
        if standing != self.standing.0 {
            self.standing = (standing, now);
        }
        self.has_been_stuck |= standing != Standing::Led && now - self.standing.1 >= self.timeouts.failure;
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

    /// It counts only as the answer to a doubt that has been shown.
    pub fn vouch(&mut self) {
        self.is_vouched_for |= self.awaited.as_ref().is_some_and(Awaited::is_doubt);
    }

    pub fn note_remembered(&mut self, node: NodeId, version: u64) {
        self.remembered = self.remembered.max(Some((version, node)));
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
            (RecoveryMessage::Canvass, _) if is_stranded && ledger.was_emptied() => {
                outbox.send(from.address, Body::Recovery(RecoveryMessage::Emptied));
            }
            (RecoveryMessage::Canvass, _) if is_stranded => {
                let (is_seated, is_sure) = (self.standing.0 != Standing::Unseated, self.is_sure);
                outbox.send(from.address, Body::Recovery(RecoveryMessage::Stranded { is_seated, is_sure }));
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
            (RecoveryMessage::Stranded { is_seated, is_sure }, Some(holder)) => {
                holder.stranded = Some((now, is_seated));
                if is_sure {
                    holder.sure = from;
                }
            }
            (RecoveryMessage::Emptied, Some(holder)) => {
                (holder.stranded, holder.emptied) = (Some((now, false)), Some(from));
            }
            (RecoveryMessage::Promise { ballot, info, accepted }, Some(_)) => match &mut self.attempt {
                Some(attempt) if ballot == attempt.ballot => {
                    attempt.promises.insert(from.node, Promise { info: *info, version: position.version, accepted });
                }
                Some(attempt) if ballot > attempt.ballot => self.give_way(now, ballot),
                _ => {}
            },
            (RecoveryMessage::Accepted(ballot), Some(_)) => {
                if let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.ballot == ballot) {
                    attempt.accepted_by.insert(from);
                }
            }
            _ => {}
        }
    }

    /// `doubters` are nodes that this one was told of, and that may know a later state.
    pub fn poll(&mut self, now: Time, doubters: Vec<SocketAddr>, ledger: &mut Ledger, outbox: &mut Outbox) {
        let Some(state) = ledger.state().cloned() else { return };
        self.note_sender(now, self.info.peer, state.position());
        self.awaited = None;
        if !self.is_stranded(now) {
            (self.next_check, self.quorum_since) = (None, None);
            return;
        }
        if now >= self.next_canvass {
            self.next_canvass = now + RESEND_INTERVAL;
            self.holders.iter().for_each(|it| outbox.send(it.peer().address, Body::Recovery(RecoveryMessage::Canvass)));
        }
        self.next_check = Some(self.next_canvass);
        let Some(present) = self.may_convene(now) else { return self.show_wait(now, self.absentees(now), outbox) };
        if let Some(doubt) = self.doubt(&state, &present, doubters).filter(|_| !self.is_vouched_for) {
            return self.show_wait(now, Some(doubt), outbox);
        }

        self.attempt.take_if(|attempt| attempt.base != state.position());
        let mut attempt = self.attempt.take().unwrap_or_else(|| {
            self.last_round = self.last_round.max(ledger.promised().map_or(0, |ballot| ballot.round)) + 1;
            Attempt::new(now, Ballot { round: self.last_round, convener: self.info.peer.incarnation }, state.position())
        });
        // One that was ahead and has fallen silent may never tell its news. That is as if its promise had been lost.
        attempt.promises.retain(|_, it| it.version <= state.view.version || present.contains(&it.info.peer));
        let has_promised = |peer: &Peer| attempt.promises.get(&peer.node).is_some_and(|it| it.info.peer == *peer);
        if attempt.delta.is_none() && present.iter().all(has_promised) {
            attempt.choose(now, &state, self.info.peer, self.random.draw());
        }
        let is_decided = self.judge(&Vec::from_iter(attempt.accepted_by.iter().copied()), |turnout| {
            turnout.is_quorum() && (self.is_vouched_for || !turnout.rests_on_empty_disks())
        });
        if let Some(delta) = attempt.delta.clone().filter(|_| is_decided) {
            ledger.commit(delta, outbox);
            self.next_check = Some(now);
        } else if now >= attempt.next_send {
            attempt.next_send = self.next_canvass;
            present.into_iter().for_each(|peer| attempt.ask(peer, outbox));
        }
        self.attempt = Some(attempt);
    }

    /// In a larger council, the voter that reaches all the others can lead or convene.
    pub fn needs_relay(&self) -> bool {
        self.has_been_stuck && self.holders.len() == 2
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

    fn judge(&self, peers: &[Peer], rule: impl FnOnce(Turnout) -> bool) -> bool {
        let (present, absent): (Vec<_>, Vec<_>) = self.holders.iter().partition(|it| peers.contains(&it.peer()));
        let present = Vec::from_iter(present.into_iter().map(Holder::evidence));
        let gone = absent.iter().filter(|holder| holder.is_gone).count();
        rule(Turnout { seats: self.holders.len(), present: &present, gone })
    }

    /// A reason to think that this quorum's council may have ended.
    fn doubt(&self, state: &State, present: &[Peer], doubters: Vec<SocketAddr>) -> Option<Awaited> {
        let with = |evidence| self.holders.iter().filter(move |holder| holder.evidence() == evidence);
        let is_any_unbroken = with(Evidence::Unbroken).any(|holder| present.contains(&holder.seat));
        if let Some((_, node)) = self.remembered.filter(|(version, _)| *version > state.view.version + 1) {
            Some(Awaited::Later(node))
        } else if !doubters.is_empty() && !is_any_unbroken {
            Some(Awaited::Contacts(doubters))
        } else if self.judge(present, |turnout| turnout.rests_on_empty_disks()) {
            Some(Awaited::EmptyDisks(with(Evidence::Empty).map(|holder| holder.seat.node).collect()))
        } else {
            // One that can save nothing alone loses nothing by waiting.
            (self.judge(present, |turnout| turnout.is_alone_and_unsure()) && state.view.copies_to_save() > 1)
                .then_some(Awaited::Alone)
        }
    }

    /// If so, returns the nodes that are stranded too. They are a quorum, and the rest have been given time to turn up.
    fn may_convene(&mut self, now: Time) -> Option<Vec<Peer>> {
        let answer = |holder: &Holder| holder.answer(now, self.timeouts);
        let present: Vec<_> = self.holders.iter().filter(|holder| answer(holder).is_some()).map(Holder::peer).collect();
        // While all of them have their seats, an election does as well, if they are a majority.
        let has_lost_seats = self.holders.iter().filter_map(answer).any(|is_seated| !is_seated);
        let is_needed = has_lost_seats || present.len() < self.council.majority();
        self.quorum_since = (is_needed && self.judge(&present, |turnout| turnout.is_quorum()))
            .then(|| self.quorum_since.unwrap_or(now));
        let has_waited = now - self.quorum_since? >= self.timeouts.failure || present.len() == self.holders.len();
        let has_listened = now - self.started >= GRACE || self.holders.iter().any(|holder| holder.successor.is_none());
        (has_waited && has_listened && now >= self.paused_until).then_some(present)
    }

    fn absentees(&self, now: Time) -> Option<Awaited> {
        let absent = self.holders.iter().filter(|it| !it.is_gone && it.answer(now, self.timeouts).is_none());
        let absent: Vec<_> = absent.map(|holder| holder.seat.node).collect();
        let gone = Vec::from_iter(self.holders.iter().filter(|it| it.is_gone).map(|holder| holder.seat.node));
        let is_stuck = self.quorum_since.is_none() && now - self.standing.1 >= self.timeouts.failure;
        (is_stuck && !absent.is_empty() && absent.len() + gone.len() < self.council.majority())
            .then_some(Awaited::Voters { absent, gone })
    }

    fn show_wait(&mut self, now: Time, awaited: Option<Awaited>, outbox: &mut Outbox) {
        self.awaited = awaited;
        if let Some(awaited) = self.awaited.clone().filter(|_| now - self.standing.1 >= NOTABLE_WAIT)
            && self.logged_wait.replace(awaited.clone()).as_ref() != Some(&awaited)
        {
            outbox.log(LogEvent::Awaits(awaited));
        }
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
