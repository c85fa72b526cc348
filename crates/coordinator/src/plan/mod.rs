//! The rules by which one state leads to the next. Only a leader, or the convener of a recovery, runs them.

mod capacity;
mod evictions;
mod placement;
mod replica_reports;
mod roles;
mod shards;

use std::sync::Arc;

use upwell_protocol::coordination::{Delta, RaftGroup, RaftGroupId, State};
use upwell_protocol::{Duty, Health, Member, NodeId, NodeInfo, Peer, Room, ShardChange, Slowness, Time, Vacancy, View};

pub(crate) use capacity::Usages;
pub(crate) use evictions::Evictions;
pub(crate) use replica_reports::{ReplicaReport, ReplicaReports};
pub(crate) use roles::choose_voters;
pub(crate) use shards::is_current;

use crate::topology;

/// The next view, while it is being worked out.
pub(crate) struct Draft<'a> {
    base: &'a State,
    leader: Peer,
    view: View,
    raft_group: Option<RaftGroup>,
    doubts: Doubts,
}

/// Signs that more nodes may have died than is known yet.
#[derive(Default)]
pub(crate) struct Doubts {
    /// These have restarted before anyone missed them.
    superseded: Vec<Peer>,
    /// So have all of the voters.
    is_blackout: bool,
    /// These have just been heard.
    present: Vec<Peer>,
}

impl<'a> Draft<'a> {
    pub fn new(base: &'a State, leader: Peer) -> Self {
        Draft { base, leader, view: View::clone(&base.view), raft_group: None, doubts: Doubts::default() }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn bury(&mut self, peer: Peer) {
        if let Some(member) = self.view.members.get_mut(&peer.node).filter(|member| member.info.peer == peer) {
            Arc::make_mut(member).alive = false;
        }
    }

    pub fn withdraw(&mut self, peer: Peer, duty: Duty) {
        if let Some(member) = self.view.members.get_mut(&peer.node).filter(|member| member.info.peer == peer)
            && !(member.alive && duty == Duty::Forgotten)
        {
            Arc::make_mut(member).duty = duty.max(member.duty);
        }
    }

    pub fn set_room(&mut self, peer: Peer, room: Room) {
        if let Some(member) = self.view.members.get_mut(&peer.node).filter(|member| member.info.peer == peer) {
            Arc::make_mut(member).health.room = room;
        }
    }

    /// Nothing happens if too many machines count as slow already.
    pub fn set_slowness(&mut self, peer: Peer, slowness: Option<Slowness>) {
        match slowness.map(|slowness| self.view.vacancy_for(peer.node, slowness)) {
            _ if !topology::is_living(&self.view, peer) => return,
            Some(Vacancy::None) => return,
            Some(Vacancy::InPlaceOf(nodes)) => nodes.into_iter().for_each(|node| self.put_slowness(node, None)),
            Some(Vacancy::Open) | None => {}
        }
        self.put_slowness(peer.node, slowness);
    }

    fn put_slowness(&mut self, node: NodeId, slowness: Option<Slowness>) {
        if let Some(member) = self.view.members.get_mut(&node) {
            Arc::make_mut(member).health.slowness = slowness;
        }
    }

    /// Supersedes any earlier incarnation of the same node.
    pub fn admit(&mut self, info: NodeInfo) {
        if !topology::is_living(&self.view, info.peer) {
            self.doubts.superseded.extend(self.view.living(info.peer.node).map(|earlier| earlier.peer));
            let seniority = self.view.members.get(&info.peer.node).map_or(self.view.members.len(), |it| it.seniority);
            let room = self.view.members.get(&info.peer.node).map(|it| it.health.room).unwrap_or_default();
            let health = Health { room, slowness: None };
            self.view
                .members
                .insert(info.peer.node, Arc::new(Member { info, seniority, alive: true, duty: Duty::Working, health }));
        }
    }

    pub fn report_alive(&mut self, peers: impl IntoIterator<Item = Peer>) {
        self.doubts.present.extend(peers);
    }

    pub fn voter_slot(&mut self, raft_group: RaftGroup) {
        self.view.voters = raft_group.voter_slots.iter().map(|voter_slot| voter_slot.node).collect();
        self.raft_group = Some(raft_group);
    }

    /// Brings the shards and the schedulers into line with the members.
    pub fn settle(
        &mut self,
        now: Time,
        changes: &[ShardChange],
        replica_reports: &mut ReplicaReports,
        evictions: &mut Evictions,
        usages: &mut Usages,
    ) {
        shards::create_missing(&mut self.view);
        let revised = shards::revise(now, &self.view, changes, &self.doubts, replica_reports, evictions, usages);
        self.view.shards.extend(revised.into_iter().map(|(shard, config)| (shard, Arc::new(config))));
        self.view.schedulers = roles::choose_schedulers(&self.view);
    }

    pub fn finish(self) -> Delta {
        let old = &self.base.view;
        let members = self.view.members.into_iter().filter(|(node, member)| old.members.get(node) != Some(member));
        Delta {
            base: self.base.position(),
            leader: self.leader,
            members: members.map(|(_, member)| member).collect(),
            shards: self.view.shards.into_iter().filter(|(id, config)| old.shards.get(id) != Some(config)).collect(),
            schedulers: Some(self.view.schedulers).filter(|schedulers| *schedulers != old.schedulers),
            raft_group: self.raft_group,
            is_recovery: false,
        }
    }
}

pub(crate) fn changes_anything(delta: &Delta) -> bool {
    !delta.members.is_empty() || !delta.shards.is_empty() || delta.schedulers.is_some() || delta.raft_group.is_some()
}

/// Replaces the Raft group with the present incarnations of those of its nodes that are there.
pub(crate) fn reseat<'a>(
    state: &State,
    leader: Peer,
    voters: impl Iterator<Item = &'a NodeInfo>,
    id: RaftGroupId,
) -> Delta {
    let mut draft = Draft::new(state, leader);
    let mut voter_slots = Vec::new();
    for info in voters {
        voter_slots.push(info.peer);
        draft.admit(info.clone());
    }
    draft.doubts.is_blackout = voter_slots.iter().all(|voter_slot| !state.raft_group.voter_slots.contains(voter_slot));
    draft.report_alive(voter_slots.iter().copied());
    draft.voter_slot(RaftGroup { id, voter_slots });
    draft.settle(
        Time::default(),
        &[],
        &mut ReplicaReports::default(),
        &mut Evictions::default(),
        &mut Usages::default(),
    );
    Delta { is_recovery: true, ..draft.finish() }
}
