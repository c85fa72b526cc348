//! One voter slot on one Raft group: the only code that touches the Raft library.
//!
//! A Raft group's voter slots are fixed and end with their processes, so its Raft log lives in memory and needs neither
//! snapshots nor configuration changes. The library is never ticked: elections and heartbeats run on the timers
//! here, which keeps its unseeded random timeouts out of play.
//!
//! A leader proposes only once all of its log is committed. So only the last delta that a voter accepted can be in
//! doubt, and that one goes to disk, through the cluster state, before anyone hears of it.

mod wire;

use std::sync::Arc;

use raft::eraftpb::{Entry, Message};
use raft::{Config, INVALID_ID, RawNode, StateRole, storage::MemStorage};
use upwell_protocol::coordination::{
    Body, Delta, Proposal, RaftGroup, RaftGroupId, RaftKind, RaftMessage, Rank, State,
};
use upwell_protocol::{Duration, Peer, Time, Timeouts, codec, earliest};

use crate::{cluster_state::ClusterState, delays::Delays, outbox::Outbox, random::Random};

/// Half as often as beats on the ring, so that leading four voters costs an idle node no more than its two neighbours
/// do.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Heartbeats also repair lost appends, so they quicken while something is uncommitted.
const BUSY_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// How long a new Raft group waits for the leader of the last one to lead again.
const HANDOVER: Duration = Duration::from_millis(300);
/// Voters stand for election this far apart, so that votes are seldom split.
const STAGGER: Duration = Duration::from_millis(30);
const SLOWEST_CAMPAIGN: Duration = Duration::from_millis(300);
/// A Raft group whose log is this long is replaced by one with the same voter slots, which is how the log is cut.
const LONGEST_LOG: u64 = 512;

pub(crate) struct VoterSlot {
    me: Peer,
    raft_group: RaftGroup,
    raft: RawNode<MemStorage>,
    random: Random,
    timeouts: Timeouts,
    /// How much longer than usual to wait, since this node's link or the leader's is slow.
    grace: Duration,
    /// A delta on its way to disk, and the term that it is for.
    staged: Option<(u64, Arc<Delta>)>,
    /// Until then, this voter is expected to lead although it has not been elected yet.
    successor_until: Option<Time>,
    /// The leader is said to be silent, and is deposed unless it is heard by then.
    leader_must_answer_by: Option<Time>,
    /// The view calls this node slow, so it lets the others stand first.
    is_slow: bool,
    last_heard: Vec<Time>,
    last_heartbeat: Time,
    next_campaign: Time,
    campaign_interval: Duration,
}

impl VoterSlot {
    /// `None` unless `me` has a voter slot on the state's Raft group.
    pub fn take(now: Time, me: Peer, state: &State, timeouts: Timeouts, seed: u64) -> Option<VoterSlot> {
        let raft_group = state.raft_group.clone();
        let config = Config {
            id: raft_id(&raft_group, me)?,
            pre_vote: true,
            // Without ticks, all that this does is to ignore candidates while a leader is known.
            check_quorum: true,
            max_size_per_msg: raft::NO_LIMIT,
            ..Config::default()
        };
        let storage = MemStorage::new_with_conf_state((1..=raft_group.voter_slots.len() as u64, []));
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut voter_slot = VoterSlot {
            me,
            raft: RawNode::new(&config, storage, &logger).expect("the configuration is valid"),
            random: Random::new(seed),
            timeouts,
            grace: Duration::ZERO,
            staged: None,
            successor_until: (state.leader == me).then_some(now + HANDOVER),
            leader_must_answer_by: None,
            is_slow: false,
            last_heard: vec![now; raft_group.voter_slots.len()],
            last_heartbeat: now,
            next_campaign: now,
            campaign_interval: STAGGER,
            raft_group,
        };
        if state.leader != me {
            voter_slot.next_campaign = now + HANDOVER + voter_slot.turn(state.leader);
        }
        Some(voter_slot)
    }

    pub fn raft_group(&self) -> RaftGroupId {
        self.raft_group.id
    }

    pub fn leader(&self) -> Option<Peer> {
        self.raft_group.voter_slots.get(self.raft.raft.leader_id.checked_sub(1)? as usize).copied()
    }

    /// Whether this voter leads, or is about to.
    pub fn is_in_charge(&self, now: Time) -> bool {
        self.leader().map_or(self.successor_until.is_some_and(|until| now < until), |leader| leader == self.me)
    }

    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.staged.is_none() && self.raft.raft.raft_log.applied == self.log_length()
    }

    pub fn is_worn_out(&self) -> bool {
        self.log_length() >= LONGEST_LOG
    }

    pub fn propose(&mut self, delta: Delta, cluster_state: &mut ClusterState, outbox: &mut Outbox) {
        assert!(self.can_propose(), "only one delta may be in doubt");
        let (term, delta) = (self.raft.raft.term, Arc::new(delta));
        cluster_state.accept(Proposal { rank: Rank::Term(term), delta: delta.clone() }, outbox);
        self.staged = Some((term, delta));
    }

    pub fn handle_message(&mut self, now: Time, from: Peer, message: RaftMessage) {
        let Some(sender) = raft_id(&self.raft_group, from) else { return };
        // An entry that this voter could not apply is never acknowledged, so nothing after it is applied here either.
        if message.entries.iter().any(|(_, data)| !data.is_empty() && codec::decode::<Delta>(data).is_err()) {
            return;
        }
        // A voter that stands for election cannot hear the leader, so it is no part of the leader's majority.
        if message.kind != RaftKind::PreVote {
            self.last_heard[sender as usize - 1] = now;
        } else if self.leader() == Some(from) && message.term > self.raft.raft.term {
            // The leader itself has stepped down, so there is no need to wait for its silence.
            self.forget_leader();
        }
        let kind = message.kind;
        // The library rejects only local kinds and unknown senders, and neither gets this far.
        let _ = self.raft.step(wire::incoming(sender, self.raft.raft.id, message));
        match kind {
            RaftKind::Append | RaftKind::Heartbeat if self.leader() == Some(from) => {
                self.next_campaign = now + self.timeouts.leader_silence() + self.turn(from);
                self.campaign_interval = STAGGER;
            }
            // Give the candidate time to win.
            RaftKind::Vote if self.raft.raft.vote == sender => {
                self.next_campaign = now + self.campaign_interval + self.turn(from);
            }
            _ => {}
        }
    }

    /// Nothing listens at this peer's address, so if it led there is no need to wait for its silence.
    pub fn handle_gone(&mut self, now: Time, peer: Peer) {
        if self.leader() == Some(peer) && peer != self.me {
            self.forget_leader();
            self.next_campaign = now + self.turn(peer);
        }
    }

    /// Has this voter vote for another leader, if the others are enough to elect one. Most must do so for it to happen.
    pub fn depose(&mut self, now: Time, leader: Peer) {
        if self.raft_group.voter_slots.len() > self.raft_group.majority() {
            self.handle_gone(now, leader);
        }
    }

    /// The leader has just been pinged.
    pub fn doubt_leader(&mut self, now: Time) {
        if self.grace.is_zero() {
            self.leader_must_answer_by.get_or_insert(now + self.timeouts.demotion() / 2);
        }
    }

    pub fn note_sender(&mut self, from: Peer) {
        if self.leader() == Some(from) {
            self.leader_must_answer_by = None;
        }
    }

    pub fn last_heard(&self, peer: Peer) -> Time {
        raft_id(&self.raft_group, peer).map_or(Time::default(), |id| self.last_heard[id as usize - 1])
    }

    /// Fires timers, sends what Raft has to say, and gives the cluster state what has been accepted or committed.
    pub fn poll(&mut self, now: Time, delays: &Delays, cluster_state: &mut ClusterState, outbox: &mut Outbox) {
        let concerned = [self.me].into_iter().chain(self.leader()).map(|peer| peer.node);
        self.grace = self.timeouts.with_grace(Duration::ZERO, delays.urgent_grace(now, concerned, self.timeouts));
        self.is_slow = cluster_state.state().is_some_and(|state| state.view.slowness(self.me.node).is_some());
        if let Some(leader) = self.leader_must_answer_by.take_if(|by| now >= *by).and(self.leader()) {
            self.depose(now, leader);
        }
        if self.is_leader() {
            self.lead(now);
        } else if now >= self.campaign_at() {
            self.campaign(now);
        }
        if let Some((term, delta)) = self.staged.take_if(|_| outbox.is_synced())
            && self.is_leader()
            && term == self.raft.raft.term
        {
            self.raft.propose(Vec::new(), codec::encode(&delta)).expect("a leader takes every proposal");
            self.last_heartbeat = now;
        }
        while self.raft.has_ready() {
            let mut ready = self.raft.ready();
            self.raft.store().wl().append(ready.entries()).expect("entries follow the log");
            commit(ready.committed_entries(), cluster_state, outbox);
            let appended = ready.entries().clone();
            let mut messages = [ready.take_messages(), ready.take_persisted_messages()].concat();
            let mut rest = self.raft.advance(ready);
            commit(rest.committed_entries(), cluster_state, outbox);
            self.raft.advance_apply();
            for (term, delta) in deltas(&appended) {
                cluster_state.accept(Proposal { rank: Rank::Term(term), delta }, outbox);
            }
            messages.append(&mut rest.take_messages());
            // Once a Raft group has committed its successor it has nothing more to say.
            if cluster_state.position().raft_group == self.raft_group.id {
                messages.into_iter().for_each(|message| self.send(message, outbox));
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.is_leader() {
            (self.raft_group.voter_slots.len() > 1).then(|| self.next_heartbeat())
        } else {
            earliest([Some(self.campaign_at()), self.leader_must_answer_by])
        }
    }

    /// An election that is begun again before its votes can arrive never ends. Nor does one in which all stand before
    /// they can hear of each other, so the voter slots spread out over the grace.
    fn campaign_at(&self) -> Time {
        let is_awaiting_answer = self.leader().is_some() || self.raft.raft.state != StateRole::Follower;
        let grace = self.grace * (self.raft.raft.id as u32 + 1) / 4;
        let deference = if self.is_slow && self.successor_until.is_none() { SLOWEST_CAMPAIGN } else { Duration::ZERO };
        self.next_campaign + deference + if is_awaiting_answer { grace } else { Duration::ZERO }
    }

    fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    fn log_length(&self) -> u64 {
        self.raft.raft.raft_log.last_index()
    }

    fn next_heartbeat(&self) -> Time {
        let is_busy = self.raft.raft.raft_log.committed < self.log_length();
        self.last_heartbeat + if is_busy { BUSY_HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL }
    }

    /// How long this voter leaves to those before it, when `absent` is not standing.
    fn turn(&self, absent: Peer) -> Duration {
        let before = self
            .raft_group
            .voter_slots
            .iter()
            .take_while(|voter_slot| **voter_slot != self.me)
            .filter(|voter_slot| **voter_slot != absent);
        STAGGER * before.count() as u32
    }

    fn lead(&mut self, now: Time) {
        self.last_heard[self.raft.raft.id as usize - 1] = now;
        self.next_campaign = now + self.timeouts.leader_silence();
        let silence = self.timeouts.majority_silence() + self.grace;
        if self.last_heard.iter().filter(|at| now - **at < silence).count() < self.raft_group.majority() {
            self.forget_leader();
        } else if now >= self.next_heartbeat() {
            self.last_heartbeat = now;
            self.raft.ping();
        }
    }

    fn campaign(&mut self, now: Time) {
        self.next_campaign = now + self.campaign_interval + self.random.up_to(self.campaign_interval);
        self.campaign_interval = (self.campaign_interval * 2).min(SLOWEST_CAMPAIGN);
        self.raft.campaign().expect("any voter may stand");
    }

    fn forget_leader(&mut self) {
        self.leader_must_answer_by = None;
        let term = self.raft.raft.term;
        self.raft.raft.become_follower(term, INVALID_ID);
    }

    fn send(&self, message: Message, outbox: &mut Outbox) {
        let to = self.raft_group.voter_slots[message.to as usize - 1].address;
        let message = wire::outgoing(message);
        match message.kind {
            // An acknowledgement speaks for this node's disk, and a new leader counts its own log as being there.
            RaftKind::AppendResponse | RaftKind::Vote => outbox.send_when_synced(to, Body::Raft(message)),
            _ => outbox.send(to, Body::Raft(message)),
        }
    }
}

fn raft_id(raft_group: &RaftGroup, peer: Peer) -> Option<u64> {
    raft_group.voter_slots.iter().position(|voter_slot| *voter_slot == peer).map(|index| index as u64 + 1)
}

fn commit(entries: &[Entry], cluster_state: &mut ClusterState, outbox: &mut Outbox) {
    deltas(entries).for_each(|(_, delta)| cluster_state.commit(delta, outbox));
}

/// Skips the empty entry with which each term begins.
fn deltas(entries: &[Entry]) -> impl Iterator<Item = (u64, Arc<Delta>)> {
    let entries = entries.iter().filter(|entry| !entry.data.is_empty());
    entries.map(|entry| (entry.term, codec::decode(&entry.data).expect("it was decoded when it arrived")))
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{ClusterConfig, Durability, Incarnation, NodeId};

    use super::*;
    use crate::genesis::genesis;

    #[test]
    fn an_entry_that_cannot_be_decoded_is_neither_acknowledged_nor_skipped() {
        let [leader, me] = [1, 2].map(|it| Peer {
            node: NodeId(it),
            incarnation: Incarnation(1),
            address: ([127, 0, 0, 1], it as u16).into(),
        });
        let cluster_config = ClusterConfig { durability: Durability::Disk, copies: 3, retention_s: 60, boot: None };
        let mut state = genesis(leader, cluster_config, &mut Random::new(0));
        Arc::make_mut(&mut state).raft_group.voter_slots.push(me);
        let log_after = |data: &'static [u8]| {
            let mut voter_slot = VoterSlot::take(Time::default(), me, &state, Timeouts::default(), 0).unwrap();
            let entries = vec![Entry { term: 1, data: data.into(), ..Entry::default() }].into();
            let msg_type = raft::eraftpb::MessageType::MsgAppend;
            let append = Message { msg_type, term: 1, commit: 1, entries, ..Message::default() };
            voter_slot.handle_message(Time::default(), leader, wire::outgoing(append));
            voter_slot.log_length()
        };
        assert_eq!(log_after(b""), 1);
        assert_eq!(log_after(b"\xff"), 0);
    }
}
