//! A node's part in the Raft group, if it has any: its voter slot, the leader's state, and the recovery of a lost
//! majority.

use std::net::SocketAddr;

use upwell_protocol::coordination::{Body, Position, RaftGroupId, RaftMessage, RecoveryMessage, Request, State};
use upwell_protocol::events::Suspicion;
use upwell_protocol::{Duration, Incarnation, NodeInfo, Peer, ShardChange, Time, Timeouts, View, earliest};

use crate::cluster_state::ClusterState;
use crate::complaints::Complaints;
use crate::delays::Delays;
use crate::demotions::Demotions;
use crate::genesis::GENESIS;
use crate::leader::Leader;
use crate::outbox::Outbox;
use crate::raft_group::VoterSlot;
use crate::random::Random;
use crate::recovery::{Recovery, Standing};

const APPEALS_KEPT_FOR: Duration = Duration::from_secs(1);
/// A voter doubts a leader at most once in this time, since each election costs the cluster what that leader knew.
const DOUBT_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Role {
    timeouts: Timeouts,
    /// These three outlast Raft groups and leaders.
    pub delays: Delays,
    pub demotions: Demotions,
    complaints: Complaints,
    /// Requests that the leader itself is the subject of, with their times. This voter sees to them if it takes over.
    appeals: Vec<(Time, Request)>,
    no_doubt_until: Time,
    no_resignation_until: Time,
    /// The earlier incarnations that had nothing which this one lacks.
    pub incarnations: Vec<Incarnation>,
    voter_slot: Option<VoterSlot>,
    pub leader: Option<Leader>,
    pub recovery: Option<Recovery>,
}

impl Role {
    pub fn new(timeouts: Timeouts) -> Self {
        let (delays, demotions, complaints, appeals, no_doubt_until, no_resignation_until, incarnations) =
            Default::default();
        Role {
            timeouts,
            delays,
            demotions,
            complaints,
            appeals,
            no_doubt_until,
            no_resignation_until,
            incarnations,
            voter_slot: None,
            leader: None,
            recovery: None,
        }
    }

    pub fn has_voter_slot(&self) -> bool {
        self.voter_slot.is_some()
    }

    /// The leader that a voter follows now. Any other node goes by who made the latest state.
    pub fn leader_peer(&self, me: Peer, cluster_state: &ClusterState) -> Option<Peer> {
        match &self.voter_slot {
            _ if self.leader.is_some() => Some(me),
            Some(voter_slot) => voter_slot.leader(),
            None => cluster_state.state().map(|state| state.leader).filter(|peer| peer.node != me.node),
        }
    }

    /// The state has a Raft group that this node has not seen before. A leader that gets a slot again keeps its state.
    pub fn handle_raft_group(&mut self, now: Time, info: &NodeInfo, state: &State, random: &mut Random) {
        self.voter_slot = VoterSlot::take(now, info.peer, state, self.timeouts, random.draw());
        self.recovery = Recovery::new(now, info, state, self.timeouts, random.draw());
        self.leader.take_if(|_| self.voter_slot.is_none() || state.leader != info.peer);
    }

    /// Nothing listens at the peer's address, as far as this node can tell.
    pub fn handle_refused(&mut self, now: Time, me: Peer, peer: Peer, outbox: &mut Outbox) {
        let Some(voter_slot) = &mut self.voter_slot else { return };
        voter_slot.handle_gone(now, peer);
        match (&mut self.leader, voter_slot.leader()) {
            (Some(leader), _) => leader.handle_refused(now, peer, me),
            (None, Some(leader)) => outbox.send(leader.address, Body::Refused(peer)),
            (None, None) => {}
        }
    }

    /// For a sender that knows of this Raft group. If it has the leader's address and is not the leader, it came later.
    /// A node that starts again at once refuses no connection, so this may be the only sign that the leader is gone.
    pub fn note_sender(&mut self, now: Time, from: Peer) {
        self.voter_slot.iter_mut().for_each(|voter_slot| voter_slot.note_sender(from));
        if let Some(voter_slot) = &mut self.voter_slot
            && let Some(leader) = voter_slot.leader().filter(|leader| leader.address == from.address && *leader != from)
        {
            voter_slot.handle_gone(now, leader);
        }
    }

    pub fn note_view(&mut self, now: Time, before: &View, view: &View) {
        self.demotions.note_view(now, before, view);
        // A leader that has just made a view may be silent because it has much to do, and so would the next be.
        self.no_doubt_until = self.no_doubt_until.max(now + self.timeouts.failure);
    }

    /// Whether a request is to be acted on. Those about slow or silent backups are often false alarms.
    pub fn upholds(&mut self, now: Time, view: &View, request: &Request) -> bool {
        match *request {
            Request::Lags { copy, witness, .. } => self.complaints.note(now, copy, witness),
            Request::Change(ShardChange::Demote { copy, .. }) => {
                self.demotions.allow(now, view, copy).then(|| self.demotions.note(now, view, copy)).is_some()
            }
            _ => true,
        }
    }

    /// The leader is said to be slow or silent, so it may take another to do anything about that.
    pub fn handle_appeal(&mut self, now: Time, view: &View, request: Request, outbox: &mut Outbox) {
        let is_upheld = self.upholds(now, view, &request);
        let Some(voter_slot) = self.voter_slot.as_mut().filter(|_| is_upheld) else { return };
        match (voter_slot.leader(), &request) {
            (Some(leader), Request::Lags { how, .. }) if how.is_grave() => voter_slot.depose(now, leader),
            (Some(leader), Request::Change(_)) if now >= self.no_doubt_until => {
                self.no_doubt_until = now + DOUBT_INTERVAL;
                outbox.send(leader.address, Body::Ping);
                voter_slot.doubt_leader(now);
            }
            _ => {}
        }
        self.appeals.retain(|(at, _)| now - *at < APPEALS_KEPT_FOR);
        self.appeals.push((now, request));
    }

    /// If so, it counts as done. Resignations are rationed as doubts are, since every voter may be starved.
    pub fn may_resign(&mut self, now: Time) -> bool {
        let is_due = self.leader.is_some() && now >= self.no_resignation_until;
        if is_due {
            self.no_resignation_until = now + DOUBT_INTERVAL;
        }
        is_due
    }

    pub fn depose(&mut self, now: Time, leader: Peer) {
        self.no_resignation_until = now + DOUBT_INTERVAL;
        self.voter_slot.iter_mut().for_each(|voter_slot| voter_slot.depose(now, leader));
    }

    pub fn handle_raft(&mut self, now: Time, from: Peer, message: RaftMessage) {
        if let Some(voter_slot) = &mut self.voter_slot {
            voter_slot.handle_message(now, from, message);
        }
    }

    pub fn handle_recovery(
        &mut self,
        now: Time,
        from: Peer,
        position: Position,
        message: RecoveryMessage,
        cluster_state: &mut ClusterState,
        outbox: &mut Outbox,
    ) {
        let Some(recovery) = &mut self.recovery else { return };
        recovery.note_standing(now, standing(self.voter_slot.as_ref()), &self.incarnations);
        recovery.handle_message(now, from, position, message, cluster_state, outbox);
        // A node that has promised must leave the Raft group's Raft group for good.
        if cluster_state.promised().is_some() {
            (self.voter_slot, self.leader) = (None, None);
        }
    }

    pub fn poll_recovery(
        &mut self,
        now: Time,
        doubters: Vec<SocketAddr>,
        cluster_state: &mut ClusterState,
        outbox: &mut Outbox,
    ) {
        if let Some(recovery) = &mut self.recovery {
            recovery.note_standing(now, standing(self.voter_slot.as_ref()), &self.incarnations);
            recovery.poll(now, doubters, cluster_state, outbox);
        }
    }

    /// Returns whether a change was proposed.
    pub fn poll(
        &mut self,
        now: Time,
        info: &NodeInfo,
        cluster_state: &mut ClusterState,
        outbox: &mut Outbox,
        random: &mut Random,
    ) -> bool {
        let Some(voter_slot) = &mut self.voter_slot else { return false };
        self.delays.poll(now, cluster_state.state().map_or(0, |state| state.roll.len()));
        voter_slot.poll(now, &self.delays, cluster_state, outbox);
        let Some(state) = cluster_state.state().filter(|state| state.raft_group.id == voter_slot.raft_group()) else {
            return false;
        };
        if !voter_slot.is_in_charge(now) {
            self.leader = None;
            return false;
        }

        let take_role = || Leader::new(now, info.peer, state, voter_slot.last_heard(state.leader), self.timeouts);
        let leader = self.leader.get_or_insert_with(take_role);
        for (_, request) in self.appeals.drain(..).filter(|(at, _)| now - *at < APPEALS_KEPT_FOR) {
            leader.handle_request(now, &state.view, request, Suspicion::FormerLeader, &self.delays);
        }
        if state.view.version == GENESIS && voter_slot.can_propose() {
            leader.handle_join(now, &state.view, info.clone(), None);
        }
        let delta = voter_slot
            .can_propose()
            .then(|| leader.plan(now, state, RaftGroupId(random.draw()), voter_slot.is_worn_out()));
        leader.poll(now, state, &self.delays, outbox);
        let Some(delta) = delta.flatten() else { return false };
        voter_slot.propose(delta, cluster_state, outbox);
        true
    }

    pub fn deadline(&self) -> Option<Time> {
        let can_propose = self.voter_slot.as_ref().is_some_and(VoterSlot::can_propose);
        earliest([
            self.voter_slot.as_ref().and_then(VoterSlot::deadline),
            self.leader.as_ref().and_then(|leader| leader.deadline(can_propose)),
            self.recovery.as_ref().and_then(Recovery::deadline),
        ])
    }
}

fn standing(voter_slot: Option<&VoterSlot>) -> Standing {
    voter_slot.map_or(Standing::Vacated, |voter_slot| {
        if voter_slot.leader().is_some() { Standing::Led } else { Standing::Leaderless }
    })
}
