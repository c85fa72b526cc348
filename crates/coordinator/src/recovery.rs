//! Carrying on after restarts have left a Raft group without a leader.
//!
//! A restarted voter's disk may be old or empty, so a majority of such disks proves nothing. Instead a *quorum* of the
//! Raft group's nodes, in whatever incarnations they now have, takes part in one round of Paxos for the next version:
//! see [`crate::quorum`]. A good disk then reveals a delta that may have been committed, and that delta is decided
//! again. When there is none, the decision is a new Raft group of those that took part. A disk that remembers an
//! earlier Raft group gets nowhere, since the others answer with the later state instead of a promise.
//!
//! While there is a *doubt*, which is any sign that the Raft group ended long ago, nothing is decided without an
//! operator.
//!
//! A promise costs a voter its voter slot. So none is asked for until a quorum has said that it is *stranded*.

use std::collections::{BTreeMap, BTreeSet};
use std::{net::SocketAddr, sync::Arc};

use upwell_protocol::coordination::{
    Ballot, Body, Delta, Position, Proposal, RaftGroup, RaftGroupId, Rank, RecoveryMessage, State,
};
use upwell_protocol::events::LogEvent;
use upwell_protocol::{Awaited, Duration, Incarnation, NodeId, NodeInfo, Peer, Time, Timeouts};

use crate::quorum::{Evidence, Turnout};
use crate::{cluster_state::ClusterState, outbox::Outbox, plan, random::Random};

const RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// A node that turns up at a new address stands for its voter slot only once the voter slot's holder has been silent
/// this long.
const MOVED_AFTER: Duration = Duration::from_millis(2000);
/// Voters that have all restarted listen this long for a cluster that knows better.
const GRACE: Duration = Duration::from_millis(1000);
/// Machines seldom start at the same moment, so a shorter wait for one is not worth a warning.
const NOTABLE_WAIT: Duration = Duration::from_secs(10);
/// How long a node leaves the floor to another convener. It doubles each time that its own ballot is outbid.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(1600);

/// A node's part in the Raft group's Raft group.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Standing {
    Led,
    Leaderless,
    /// It has restarted, or has promised.
    Vacated,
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

/// What is known of the node behind one voter slot.
struct Holder {
    voter_slot: Peer,
    voter_slot_last_heard: Time,
    /// The later incarnation that now stands for the voter slot.
    successor: Option<Peer>,
    /// The latest incarnation that is known to have lost nothing since the voter slot's.
    sure: Peer,
    /// The latest incarnation that has said that it began with an empty disk.
    emptied: Option<Peer>,
    /// When it last said that it is stranded, and whether it was still seated.
    stranded: Option<(Time, bool)>,
    /// An operator has said that it will not return, and it has not been heard since.
    is_gone: bool,
}

impl Holder {
    fn peer(&self) -> Peer {
        self.successor.unwrap_or(self.voter_slot)
    }

    fn evidence(&self) -> Evidence {
        match self.successor {
            None => Evidence::Unbroken,
            incarnation if incarnation == self.emptied => Evidence::Empty,
            Some(incarnation) if incarnation == self.sure => Evidence::Sure,
            Some(_) => Evidence::Disk,
        }
    }

    /// If it has lately said that it is stranded, whether it was still seated.
    fn answer(&self, now: Time, timeouts: Timeouts) -> Option<bool> {
        self.stranded.filter(|(at, _)| now - *at < timeouts.failure).map(|(_, has_voter_slot)| has_voter_slot)
    }
}

/// One node's part in the recovery of one Raft group. Any that reaches a quorum may convene it.
pub(crate) struct Recovery {
    info: NodeInfo,
    raft_group: RaftGroup,
    timeouts: Timeouts,
    random: Random,
    is_sure: bool,
    started: Time,
    holders: Vec<Holder>,
    /// And since when.
    standing: (Standing, Time),
    /// This node has gone without a leader for the failure timeout, at some time in this Raft group.
    has_been_stuck: bool,
    next_canvass: Time,
    quorum_since: Option<Time>,
    /// A doubt, or the voters for lack of which there is no quorum, if the rest could go on without them.
    pub awaited: Option<Awaited>,
    logged_wait: Option<Awaited>,
    /// The latest version that a node without a state remembers.
    remembered: Option<(u64, NodeId)>,
    /// An operator has said to go on in spite of any doubt.
    is_reported_alive: bool,
    pause: Duration,
    paused_until: Time,
    attempt: Option<Attempt>,
    last_round: u64,
    next_check: Option<Time>,
}

impl Recovery {
    /// `None` unless this node, in some incarnation, has a voter slot on the state's Raft group.
    pub fn new(now: Time, info: &NodeInfo, state: &State, timeouts: Timeouts, seed: u64) -> Option<Self> {
        let holder = |&voter_slot| Holder {
            voter_slot,
            voter_slot_last_heard: now,
            successor: None,
            sure: voter_slot,
            emptied: None,
            stranded: None,
            is_gone: false,
        };
        state.raft_group.includes(info.peer.node).then(|| Recovery {
            info: info.clone(),
            raft_group: state.raft_group.clone(),
            timeouts,
            random: Random::new(seed),
            is_sure: false,
            started: now,
            holders: state.raft_group.voter_slots.iter().map(holder).collect(),
            standing: (Standing::Led, now),
            has_been_stuck: false,
            next_canvass: now,
            quorum_since: None,
            awaited: None,
            logged_wait: None,
            remembered: None,
            is_reported_alive: false,
            pause: FIRST_PAUSE,
            paused_until: now,
            attempt: None,
            last_round: 0,
            next_check: None,
        })
    }

    pub fn note_standing(&mut self, now: Time, standing: Standing, forebears: &[Incarnation]) {
        self.is_sure = self.raft_group.voter_slots.iter().any(|voter_slot| forebears.contains(&voter_slot.incarnation));
        if standing != self.standing.0 {
            self.standing = (standing, now);
        }
        self.has_been_stuck |= standing != Standing::Led && now - self.standing.1 >= self.timeouts.failure;
    }

    /// Called for every message. Only a later incarnation can know of a Raft group in which an earlier one votes.
    pub fn note_sender(&mut self, now: Time, from: Peer, position: Position) {
        let Some(holder) = self.holders.iter_mut().find(|holder| holder.voter_slot.node == from.node) else { return };
        holder.is_gone = false;
        if from == holder.voter_slot {
            holder.voter_slot_last_heard = now;
        } else if position.raft_group == self.raft_group.id
            && (from.address == holder.voter_slot.address || now - holder.voter_slot_last_heard >= MOVED_AFTER)
        {
            holder.successor = Some(from);
        }
    }

    /// The operator thereby vouches for the disks of the rest.
    pub fn give_up_on(&mut self, node: NodeId) {
        self.holders.iter_mut().for_each(|holder| holder.is_gone |= holder.voter_slot.node == node);
    }

    /// It counts only as the answer to a doubt that has been shown.
    pub fn vouch(&mut self) {
        self.is_reported_alive |= self.awaited.as_ref().is_some_and(Awaited::is_doubt);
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
        cluster_state: &mut ClusterState,
        outbox: &mut Outbox,
    ) {
        let is_stranded = self.is_stranded(now);
        let holder = self.holders.iter_mut().find(|holder| holder.peer() == from);
        match (message, holder) {
            (RecoveryMessage::Canvass, _) if is_stranded && cluster_state.was_emptied() => {
                outbox.send(from.address, Body::Recovery(RecoveryMessage::Emptied));
            }
            (RecoveryMessage::Canvass, _) if is_stranded => {
                let (has_voter_slot, is_sure) = (self.standing.0 != Standing::Vacated, self.is_sure);
                outbox.send(from.address, Body::Recovery(RecoveryMessage::Stranded { has_voter_slot, is_sure }));
            }
            (RecoveryMessage::Prepare(asked), _) if is_stranded => {
                let (ballot, accepted) = (cluster_state.promise(asked, outbox), cluster_state.accepted().cloned());
                if ballot == asked && from != self.info.peer {
                    self.give_way(now, ballot);
                }
                let promise = RecoveryMessage::Promise { ballot, info: Box::new(self.info.clone()), accepted };
                outbox.send_when_synced(from.address, Body::Recovery(promise));
            }
            (RecoveryMessage::Accept { ballot, delta }, _)
                if cluster_state.promised() == Some(ballot) && delta.base == cluster_state.position() =>
            {
                cluster_state.accept(Proposal { rank: Rank::Ballot(ballot), delta }, outbox);
                outbox.send_when_synced(from.address, Body::Recovery(RecoveryMessage::Accepted(ballot)));
            }
            (RecoveryMessage::Stranded { has_voter_slot, is_sure }, Some(holder)) => {
                holder.stranded = Some((now, has_voter_slot));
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
    pub fn poll(
        &mut self,
        now: Time,
        doubters: Vec<SocketAddr>,
        cluster_state: &mut ClusterState,
        outbox: &mut Outbox,
    ) {
        let Some(state) = cluster_state.state().cloned() else { return };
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
        if let Some(doubt) = self.doubt(&state, &present, doubters).filter(|_| !self.is_reported_alive) {
            return self.show_wait(now, Some(doubt), outbox);
        }

        self.attempt.take_if(|attempt| attempt.base != state.position());
        let mut attempt = self.attempt.take().unwrap_or_else(|| {
            self.last_round = self.last_round.max(cluster_state.promised().map_or(0, |ballot| ballot.round)) + 1;
            Attempt::new(now, Ballot { round: self.last_round, convener: self.info.peer.incarnation }, state.position())
        });
        // One that was ahead and has fallen silent may never tell its news. That is as if its promise had been lost.
        attempt.promises.retain(|_, it| it.version <= state.view.version || present.contains(&it.info.peer));
        let has_promised = |peer: &Peer| attempt.promises.get(&peer.node).is_some_and(|it| it.info.peer == *peer);
        if attempt.delta.is_none() && present.iter().all(has_promised) {
            attempt.choose(now, &state, self.info.peer, self.random.draw());
        }
        let is_decided = self.judge(&Vec::from_iter(attempt.accepted_by.iter().copied()), |turnout| {
            turnout.is_quorum() && (self.is_reported_alive || !turnout.rests_on_empty_disks())
        });
        if let Some(delta) = attempt.delta.clone().filter(|_| is_decided) {
            cluster_state.commit(delta, outbox);
            self.next_check = Some(now);
        } else if now >= attempt.next_send {
            attempt.next_send = self.next_canvass;
            present.into_iter().for_each(|peer| attempt.ask(peer, outbox));
        }
        self.attempt = Some(attempt);
    }

    /// In a larger Raft group, the voter that reaches all the others can lead or convene.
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
            (Standing::Vacated, _) => true,
            (Standing::Leaderless, since) if now - since >= self.timeouts.failure => true,
            _ => unchanged < self.raft_group.majority(),
        }
    }

    fn judge(&self, peers: &[Peer], rule: impl FnOnce(Turnout) -> bool) -> bool {
        let (present, absent): (Vec<_>, Vec<_>) = self.holders.iter().partition(|it| peers.contains(&it.peer()));
        let present = Vec::from_iter(present.into_iter().map(Holder::evidence));
        let gone = absent.iter().filter(|holder| holder.is_gone).count();
        rule(Turnout { voter_slots: self.holders.len(), present: &present, gone })
    }

    /// A reason to think that this quorum's Raft group may have ended.
    fn doubt(&self, state: &State, present: &[Peer], doubters: Vec<SocketAddr>) -> Option<Awaited> {
        let with = |evidence| self.holders.iter().filter(move |holder| holder.evidence() == evidence);
        let is_any_unbroken = with(Evidence::Unbroken).any(|holder| present.contains(&holder.voter_slot));
        if let Some((_, node)) = self.remembered.filter(|(version, _)| *version > state.view.version + 1) {
            Some(Awaited::Later(node))
        } else if !doubters.is_empty() && !is_any_unbroken {
            Some(Awaited::Contacts(doubters))
        } else if self.judge(present, |turnout| turnout.rests_on_empty_disks()) {
            Some(Awaited::EmptyDisks(with(Evidence::Empty).map(|holder| holder.voter_slot.node).collect()))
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
        // While all of them have their voter slots, an election does as well, if they are a majority.
        let has_lost_voter_slots = self.holders.iter().filter_map(answer).any(|has_voter_slot| !has_voter_slot);
        let is_needed = has_lost_voter_slots || present.len() < self.raft_group.majority();
        self.quorum_since = (is_needed && self.judge(&present, |turnout| turnout.is_quorum()))
            .then(|| self.quorum_since.unwrap_or(now));
        let has_waited = now - self.quorum_since? >= self.timeouts.failure || present.len() == self.holders.len();
        let has_listened = now - self.started >= GRACE || self.holders.iter().any(|holder| holder.successor.is_none());
        (has_waited && has_listened && now >= self.paused_until).then_some(present)
    }

    fn absentees(&self, now: Time) -> Option<Awaited> {
        let absent = self.holders.iter().filter(|it| !it.is_gone && it.answer(now, self.timeouts).is_none());
        let absent: Vec<_> = absent.map(|holder| holder.voter_slot.node).collect();
        let gone = Vec::from_iter(self.holders.iter().filter(|it| it.is_gone).map(|holder| holder.voter_slot.node));
        let is_stuck = self.quorum_since.is_none() && now - self.standing.1 >= self.timeouts.failure;
        (is_stuck && !absent.is_empty() && absent.len() + gone.len() < self.raft_group.majority())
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
        let next_raft_group = RaftGroupId::of_recovery(random, machines.len() == 1);
        let in_doubt = promises.clone().flat_map(|each| &each.accepted).filter(|each| each.delta.base == self.base);
        self.delta = Some(match in_doubt.max_by_key(|proposal| proposal.rank) {
            Some(proposal) => proposal.delta.clone(),
            None => Arc::new(plan::reseat(state, convener, promises.map(|each| &each.info), next_raft_group)),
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
