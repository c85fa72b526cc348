//! The leader's desk: what has been asked of it since its last proposal. None of it needs to outlive the leader,
//! since every request is repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use upwell_protocol::coordination::{Delta, RaftGroup, RaftGroupId, Request, State};
use upwell_protocol::events::Suspicion;
use upwell_protocol::{
    Duration, Duty, Incarnation, NodeId, NodeInfo, Peer, Room, ShardChange, ShardId, Slowness, Time, Timeouts, View,
    earliest,
};

use crate::plan::{self, Draft, Evictions, ReplicaReport, ReplicaReports, Usages};
use crate::relays::Relays;
use crate::{
    delays::Delays, failure_probe::FailureProbe, outbox::Outbox, petitions, slow_copies::SlowCopies, topology,
};

/// Every member pays for every view, so the pause between views grows with the cluster.
const PAUSE_PER_MEMBER: Duration = Duration::from_micros(50);
/// How often a dead founder is called. Only its disk can remember a Raft group of one, which would recover by itself.
const FOUNDER_CALL_INTERVAL: Duration = Duration::from_millis(300);

pub(crate) struct Leader {
    me: Peer,
    timeouts: Timeouts,
    failure_probe: FailureProbe,
    relays: Relays,
    slow_copies: SlowCopies,
    joins: BTreeMap<NodeId, (NodeInfo, Option<Incarnation>)>,
    withdrawals: Vec<(Peer, Duty)>,
    rooms: BTreeMap<Peer, Room>,
    slownesses: BTreeMap<Peer, Option<Slowness>>,
    drains: BTreeSet<Peer>,
    changes: BTreeSet<ShardChange>,
    replica_reports: ReplicaReports,
    evictions: Evictions,
    usages: Usages,
    /// Nodes that should have a voter slot, once they have shown that they are there.
    candidates: Vec<Peer>,
    has_news: bool,
    next_plan: Time,
    next_founder_call: Option<Time>,
}

impl Leader {
    /// The former leader has as long from when it was `last_heard` as any node has, however soon it was deposed.
    pub fn new(now: Time, me: Peer, state: &State, last_heard: Time, timeouts: Timeouts) -> Self {
        let mut failure_probe = FailureProbe::new(timeouts);
        failure_probe.open_from(now, now.max(last_heard + timeouts.suspicion()), state.leader, Suspicion::FormerLeader);
        Leader {
            me,
            timeouts,
            failure_probe,
            relays: Relays::default(),
            slow_copies: SlowCopies::default(),
            joins: BTreeMap::new(),
            withdrawals: Vec::new(),
            drains: BTreeSet::new(),
            changes: BTreeSet::new(),
            rooms: BTreeMap::new(),
            slownesses: BTreeMap::new(),
            replica_reports: ReplicaReports::default(),
            evictions: Evictions::default(),
            usages: Usages::default(),
            candidates: Vec::new(),
            has_news: true,
            next_plan: now,
            next_founder_call: None,
        }
    }

    pub fn handle_join(&mut self, now: Time, view: &View, info: NodeInfo, replaces: Option<Incarnation>) {
        if !is_current(view, info.peer, replaces) {
            return;
        }
        match view.living(info.peer.node) {
            // Two processes cannot share an address, but an incarnation elsewhere may well be going on.
            Some(other) if other.peer.address != info.peer.address => {
                self.failure_probe.open(now, other.peer, Suspicion::Duplicate)
            }
            _ => {
                self.joins.insert(info.peer.node, (info, replaces));
                self.has_news = true;
            }
        }
    }

    /// Whether what `from` has brought counts as the node's own word.
    pub fn hears(&mut self, now: Time, node: Peer, from: Peer, raft_group: &RaftGroup) -> bool {
        from == node || self.relays.note(now, node, from, raft_group, self.me)
    }

    pub fn joining(&self) -> usize {
        self.joins.len()
    }

    pub fn handle_request(&mut self, now: Time, view: &View, request: Request, source: Suspicion, delays: &Delays) {
        match request {
            Request::Suspect(peer) => self.failure_probe.open(now, peer, source),
            Request::Withdraw(peer, duty) => {
                if view.duty(peer.node) < duty && !self.withdrawals.contains(&(peer, duty)) {
                    self.withdrawals.push((peer, duty));
                    self.has_news = true;
                }
            }
            Request::Room(peer, room) => self.has_news |= self.rooms.insert(peer, room) != Some(room),
            Request::Usage(peer, usage) => self.has_news |= self.usages.record(peer, usage),
            Request::Lags { copy, how, .. } => self.has_news |= self.slownesses.insert(copy, Some(how)).is_none(),
            Request::Recovered(peer) => self.has_news |= self.slownesses.insert(peer, None).is_none(),
            Request::Drain(peer) => self.has_news |= view.duty(peer.node) == Duty::Working && self.drains.insert(peer),
            Request::Change(ShardChange::ReplicaReport { shard, version, from, reach, damaged, is_sure }) => {
                self.has_news |=
                    self.replica_reports.record(view, shard, ReplicaReport { from, reach, damaged, is_sure, version });
            }
            Request::Change(ShardChange::Evict { shard, copy, .. })
                if !self.may_evict(now, view, shard, copy, delays) => {}
            Request::Change(change) => self.has_news |= plan::is_current(view, &change) && self.changes.insert(change),
        }
    }

    fn may_evict(&mut self, now: Time, view: &View, shard: ShardId, copy: Peer, delays: &Delays) -> bool {
        let ends = view.primary(shard).into_iter().chain([copy]).map(|peer| peer.node);
        let grace = self.timeouts.with_grace(Duration::ZERO, delays.grace(now, ends));
        grace.is_zero()
            || view.slowness(copy.node).is_some()
            || self.slow_copies.is_overdue(now, shard, copy, grace, petitions::pause(view.members.len()))
    }

    pub fn handle_pong(&mut self, now: Time, from: Peer, delays: &mut Delays) {
        self.failure_probe.acquit(now, from, delays);
        self.has_news |= self.candidates.contains(&from);
    }

    pub fn handle_refused(&mut self, now: Time, peer: Peer, voter: Peer) {
        self.failure_probe.handle_refused(now, self.me, peer, voter);
    }

    pub fn poll(&mut self, now: Time, state: &State, delays: &Delays, outbox: &mut Outbox) {
        let view = &state.view;
        self.failure_probe.poll(now, self.me, state, delays, outbox);
        self.has_news |= self.evictions.poll(now);
        let Some(founder) = view.members.get(&view.registry.home()).filter(|founder| !founder.alive) else {
            self.next_founder_call = None;
            return;
        };
        if self.next_founder_call.is_none_or(|at| now >= at) {
            self.next_founder_call = Some(now + FOUNDER_CALL_INTERVAL);
            outbox.show_position(founder.info.peer.address);
        }
    }

    /// The next change, if one is due. A new Raft group takes `next_raft_group` as its ID, and `renew` calls for one.
    pub fn plan(&mut self, now: Time, state: &State, next_raft_group: RaftGroupId, renew: bool) -> Option<Delta> {
        if self.plan_due().is_none_or(|due| now < due) {
            return None;
        }
        self.has_news = false;
        self.next_plan = now + PAUSE_PER_MEMBER * state.view.members.len() as u32;

        let mut draft = Draft::new(state, self.me);
        let mut slot_holders = state.raft_group.voter_slots.clone();
        for peer in self.failure_probe.verdicts(now) {
            // A Raft group of one could be brought back by one old disk, so the last two voter slots are never given
            // up.
            if slot_holders.len() > 2 || !slot_holders.contains(&peer) {
                slot_holders.retain(|voter_slot| *voter_slot != peer);
                draft.bury(peer);
            } else {
                self.failure_probe.dismiss(peer);
            }
        }
        self.withdrawals.drain(..).for_each(|(peer, duty)| draft.withdraw(peer, duty));
        mem::take(&mut self.rooms).into_iter().for_each(|(peer, room)| draft.set_room(peer, room));
        mem::take(&mut self.slownesses).into_iter().for_each(|(peer, how)| draft.set_slowness(peer, how));
        for peer in mem::take(&mut self.drains) {
            if draft.view().can_spare(peer.node) {
                draft.withdraw(peer, Duty::Draining);
            }
        }
        let mut joined = Vec::new();
        for (info, replaces) in mem::take(&mut self.joins).into_values() {
            if is_current(&state.view, info.peer, replaces) {
                joined.push(info.peer);
                draft.admit(info);
            }
        }

        let voter_slots = self.choose_voter_slots(now, state, draft.view(), &joined);
        if renew || voter_slots != state.raft_group.voter_slots {
            draft.voter_slot(RaftGroup { id: next_raft_group, voter_slots });
        }
        draft.report_alive([self.me]);
        draft.settle(
            now,
            &Vec::from_iter(mem::take(&mut self.changes)),
            &mut self.replica_reports,
            &mut self.evictions,
            &mut self.usages,
        );
        Some(draft.finish()).filter(|delta| delta.leader != state.leader || plan::changes_anything(delta))
    }

    /// `can_propose` is false while an earlier proposal is under way.
    pub fn deadline(&self, can_propose: bool) -> Option<Time> {
        let plan = self.plan_due().filter(|_| can_propose);
        earliest([plan, self.failure_probe.deadline(), self.evictions.deadline(), self.next_founder_call])
    }

    fn plan_due(&self) -> Option<Time> {
        let due = if self.has_news { Some(self.next_plan) } else { self.failure_probe.verdicts_due() };
        due.map(|due| due.max(self.next_plan))
    }

    /// Gives voter slots only to nodes that were heard from just now: a Raft group whose majority is already dead could
    /// never act.
    fn choose_voter_slots(&mut self, now: Time, state: &State, view: &View, joined: &[Peer]) -> Vec<Peer> {
        let slot_holders = &state.raft_group.voter_slots;
        let is_present =
            |peer| slot_holders.contains(&peer) || joined.contains(&peer) || self.failure_probe.reports_alive(peer);
        let staying = topology::staying(view);
        let mut present: Vec<_> = staying.iter().copied().filter(|info| is_present(info.peer)).collect();
        if present.len() < 2 {
            // A node that is leaving keeps its voter slot, rather than leave a Raft group of one.
            present = view.living_nodes().filter(|info| is_present(info.peer)).collect();
        }
        let voter_slots = plan::choose_voters(view, present, self.me, slot_holders, is_present);
        self.candidates = plan::choose_voters(view, staying, self.me, &voter_slots, is_present);
        self.candidates.retain(|peer| !is_present(*peer));
        self.candidates.iter().for_each(|peer| self.failure_probe.check(now, *peer, Suspicion::Candidate));
        voter_slots
    }
}

/// Whether a join would replace the very incarnation that it was meant to.
fn is_current(view: &View, peer: Peer, replaces: Option<Incarnation>) -> bool {
    let on_record = view.members.get(&peer.node).map(|member| member.info.peer.incarnation);
    on_record == replaces && on_record != Some(peer.incarnation)
}
