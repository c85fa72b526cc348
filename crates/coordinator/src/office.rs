//! A node's part in the council, if it has any: its seat, the leader's desk, and the recovery of a lost majority.

use std::net::SocketAddr;

use upwell_protocol::coordination::{Body, CouncilId, Position, RaftMessage, RecoveryMessage, Request, State};
use upwell_protocol::events::Suspicion;
use upwell_protocol::{Duration, Incarnation, NodeInfo, Peer, ShardChange, Time, Timeouts, View, earliest};

use crate::complaints::Complaints;
use crate::council::Seat;
use crate::delays::Delays;
use crate::demotions::Demotions;
use crate::genesis::GENESIS;
use crate::leader::Leader;
use crate::ledger::Ledger;
use crate::outbox::Outbox;
use crate::random::Random;
use crate::recovery::{Recovery, Standing};

const APPEALS_KEPT_FOR: Duration = Duration::from_secs(1);
/// A seat doubts a leader at most once in this time, since each election costs the cluster what that leader knew.
const DOUBT_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Office {
    timeouts: Timeouts,
    /// These three outlast councils and leaders.
    pub delays: Delays,
    pub demotions: Demotions,
    complaints: Complaints,
    /// Requests that the leader itself is the subject of, with their times. This seat sees to them if it takes over.
    appeals: Vec<(Time, Request)>,
    no_doubt_until: Time,
    /// The earlier lives that had nothing which this one lacks.
    pub lives: Vec<Incarnation>,
    seat: Option<Seat>,
    pub leader: Option<Leader>,
    pub recovery: Option<Recovery>,
}

impl Office {
    pub fn new(timeouts: Timeouts) -> Self {
        let (delays, demotions, complaints, appeals, no_doubt_until, lives) = Default::default();
        Office {
            timeouts,
            delays,
            demotions,
            complaints,
            appeals,
            no_doubt_until,
            lives,
            seat: None,
            leader: None,
            recovery: None,
        }
    }

    pub fn is_seated(&self) -> bool {
        self.seat.is_some()
    }

    /// The leader that a voter follows now. Any other node goes by who made the latest state.
    pub fn leader_peer(&self, me: Peer, ledger: &Ledger) -> Option<Peer> {
        match &self.seat {
            _ if self.leader.is_some() => Some(me),
            Some(seat) => seat.leader(),
            None => ledger.state().map(|state| state.leader).filter(|peer| peer.node != me.node),
        }
    }

    /// The state has a council that this node has not seen before. A leader that it seats again keeps its desk.
    pub fn handle_council(&mut self, now: Time, info: &NodeInfo, state: &State, random: &mut Random) {
        self.seat = Seat::take(now, info.peer, state, self.timeouts, random.draw());
        self.recovery = Recovery::new(now, info, state, self.timeouts, random.draw());
        self.leader.take_if(|_| self.seat.is_none() || state.leader != info.peer);
    }

    /// Nothing listens at the peer's address.
    pub fn handle_gone(&mut self, now: Time, peer: Peer) {
        if let Some(seat) = &mut self.seat {
            seat.handle_gone(now, peer);
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_refused(now, peer.address);
        }
    }

    /// For a sender that knows of this council. If it has the leader's address and is not the leader, it came later.
    /// A node that starts again at once refuses no connection, so this may be the only sign that the leader is gone.
    pub fn note_sender(&mut self, now: Time, from: Peer) {
        self.seat.iter_mut().for_each(|seat| seat.note_sender(from));
        if let Some(seat) = &mut self.seat
            && let Some(leader) = seat.leader().filter(|leader| leader.address == from.address && *leader != from)
        {
            seat.handle_gone(now, leader);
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
        let Some(seat) = self.seat.as_mut().filter(|_| is_upheld) else { return };
        match (seat.leader(), &request) {
            (Some(leader), Request::Lags { how, .. }) if how.is_grave() => seat.depose(now, leader),
            (Some(leader), Request::Change(_)) if now >= self.no_doubt_until => {
                self.no_doubt_until = now + DOUBT_INTERVAL;
                outbox.send(leader.address, Body::Ping);
                seat.doubt_leader(now);
            }
            _ => {}
        }
        self.appeals.retain(|(at, _)| now - *at < APPEALS_KEPT_FOR);
        self.appeals.push((now, request));
    }

    pub fn handle_raft(&mut self, now: Time, from: Peer, message: RaftMessage) {
        if let Some(seat) = &mut self.seat {
            seat.handle_message(now, from, message);
        }
    }

    pub fn handle_recovery(
        &mut self,
        now: Time,
        from: Peer,
        position: Position,
        message: RecoveryMessage,
        ledger: &mut Ledger,
        outbox: &mut Outbox,
    ) {
        let Some(recovery) = &mut self.recovery else { return };
        recovery.note_standing(now, standing(self.seat.as_ref()), &self.lives);
        recovery.handle_message(now, from, position, message, ledger, outbox);
        // A node that has promised must leave the council's Raft group for good.
        if ledger.promised().is_some() {
            (self.seat, self.leader) = (None, None);
        }
    }

    pub fn poll_recovery(&mut self, now: Time, doubters: Vec<SocketAddr>, ledger: &mut Ledger, outbox: &mut Outbox) {
        if let Some(recovery) = &mut self.recovery {
            recovery.note_standing(now, standing(self.seat.as_ref()), &self.lives);
            recovery.poll(now, doubters, ledger, outbox);
        }
    }

    /// Returns whether a change was proposed.
    pub fn poll(
        &mut self,
        now: Time,
        info: &NodeInfo,
        ledger: &mut Ledger,
        outbox: &mut Outbox,
        random: &mut Random,
    ) -> bool {
        let Some(seat) = &mut self.seat else { return false };
        self.delays.poll(now);
        seat.poll(now, &self.delays, ledger, outbox);
        let Some(state) = ledger.state().filter(|state| state.council.id == seat.council()) else { return false };
        if !seat.is_in_charge(now) {
            self.leader = None;
            return false;
        }

        let take_office = || Leader::new(now, info.peer, state, seat.last_heard(state.leader), self.timeouts);
        let leader = self.leader.get_or_insert_with(take_office);
        for (_, request) in self.appeals.drain(..).filter(|(at, _)| now - *at < APPEALS_KEPT_FOR) {
            leader.handle_request(now, &state.view, request, Suspicion::FormerLeader, &self.delays);
        }
        if state.view.version == GENESIS && seat.can_propose() {
            leader.handle_join(now, &state.view, info.clone(), None);
        }
        let delta = seat.can_propose().then(|| leader.plan(now, state, CouncilId(random.draw()), seat.is_worn_out()));
        leader.poll(now, state, &self.delays, outbox);
        let Some(delta) = delta.flatten() else { return false };
        seat.propose(delta, ledger, outbox);
        true
    }

    pub fn deadline(&self) -> Option<Time> {
        let can_propose = self.seat.as_ref().is_some_and(Seat::can_propose);
        earliest([
            self.seat.as_ref().and_then(Seat::deadline),
            self.leader.as_ref().and_then(|leader| leader.deadline(can_propose)),
            self.recovery.as_ref().and_then(Recovery::deadline),
        ])
    }
}

fn standing(seat: Option<&Seat>) -> Standing {
    seat.map_or(Standing::Unseated, |seat| if seat.leader().is_some() { Standing::Led } else { Standing::Leaderless })
}
