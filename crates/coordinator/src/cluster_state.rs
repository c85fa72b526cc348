//! One node's copy of the committed state, and how copies catch up with each other.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc};

use upwell_protocol::coordination::{
    Ballot, Body, ClusterId, Delta, Position, Proposal, RecoveryHistory, Rival, State,
};
use upwell_protocol::{Durability, Duration, Peer, Time};

use crate::disk::{Caveats, Record};
use crate::recovery_history::{self, Kinship};
use crate::{outbox::Outbox, rivals::Rivals, topology};

/// A node that is further behind than this is sent the whole state.
const RECENT_DELTAS: usize = 64;
const PULL_INTERVAL: Duration = Duration::from_millis(200);
/// How many members besides the voters a node remembers, in case all the voters change while it is down.
const SPARE_CONTACTS: usize = 8;
/// The most that the leader tells of a change directly.
const PRIMARIES_TOLD: usize = 8;

pub(crate) struct ClusterState {
    me: Peer,
    state: Option<Arc<State>>,
    /// The highest proposal for the next version that this node has accepted.
    accepted: Option<Proposal>,
    /// The highest ballot that it has seen in the recovery of this Raft group.
    promised: Option<Ballot>,
    /// What its disk said, which counts until it has a state.
    remembered: Option<RecoveryHistory>,
    /// It may have taken part in decisions of which it has no record.
    was_emptied: bool,
    rivals: Rivals,
    recent: VecDeque<Arc<Delta>>,
    /// The position that this node last told its children of.
    spread: Position,
    /// Someone who was seen to be ahead, and their version.
    ahead: Option<(SocketAddr, u64)>,
    next_pull: Time,
}

impl ClusterState {
    pub fn new(me: Peer, state: Option<Arc<State>>) -> Self {
        let (accepted, promised, remembered, rivals, recent, spread, next_pull) = Default::default();
        let was_emptied = state.is_none();
        ClusterState {
            me,
            state,
            accepted,
            promised,
            remembered,
            was_emptied,
            rivals,
            recent,
            spread,
            ahead: None,
            next_pull,
        }
    }

    pub fn recall(
        me: Peer,
        Record { recovery_history, mut state, mut accepted, mut promised, caveats, .. }: Record,
    ) -> Self {
        // A Raft group of one has decided what it has written down, and the node's log may already follow from that.
        if let Some(state) = state.as_mut().filter(|state| state.raft_group.voter_slots.len() == 1)
            && let Some(proposal) = accepted.take()
        {
            apply(Arc::make_mut(state), &proposal.delta);
            promised.take_if(|_| proposal.delta.raft_group.is_some());
        }
        let (was_emptied, rivals) = (caveats.was_emptied, Rivals(caveats.rivals));
        ClusterState {
            accepted,
            promised,
            remembered: Some(recovery_history),
            was_emptied,
            rivals,
            ..ClusterState::new(me, state)
        }
    }

    /// For a node that its cluster has never heard of, and that is about to join. It has lost nothing, and without this
    /// record a power cut just as it is given a voter slot would leave it looking as if it had.
    pub fn enrol(&mut self, cluster: ClusterId, leader: SocketAddr, outbox: &mut Outbox) {
        if self.was_emptied && self.recovery_history().is_none() {
            self.was_emptied = false;
            let recovery_history = RecoveryHistory { recoveries: Vec::new(), version: 0, members: 0 };
            outbox.write(Record::without_state(cluster, recovery_history, leader, Caveats::default()).write());
        }
    }

    pub fn was_emptied(&self) -> bool {
        self.was_emptied
    }

    pub fn rivals(&self) -> &Rivals {
        &self.rivals
    }

    /// Writes it down, if it is news. Returns whether it was.
    pub fn note_rival(&mut self, rival: Rival, outbox: &mut Outbox) -> bool {
        let is_news = self.rivals.note(rival);
        if is_news {
            self.write(outbox);
        }
        is_news
    }

    /// What its disk remembers, if that is more than a recovery from this version could find out.
    pub fn remembered_beyond(&self, version: u64) -> Option<&RecoveryHistory> {
        self.remembered.as_ref().filter(|mine| self.state.is_none() && mine.version > version + 1)
    }

    /// `None` if this node has never seen a cluster.
    pub fn recovery_history(&self) -> Option<RecoveryHistory> {
        self.state.as_ref().map(|state| state.recovery_history()).or_else(|| self.remembered.clone())
    }

    pub fn state(&self) -> Option<&Arc<State>> {
        self.state.as_ref()
    }

    pub fn position(&self) -> Position {
        self.state.as_ref().map(|state| state.position()).unwrap_or_default()
    }

    pub fn accepted(&self) -> Option<&Proposal> {
        self.accepted.as_ref()
    }

    pub fn promised(&self) -> Option<Ballot> {
        self.promised
    }

    /// Writes down the ballot, unless a higher one is there already. Returns the higher.
    pub fn promise(&mut self, ballot: Ballot, outbox: &mut Outbox) -> Ballot {
        if let Some(promised) = self.promised.filter(|promised| *promised >= ballot) {
            return promised;
        }
        self.promised = Some(ballot);
        self.write(outbox);
        ballot
    }

    /// Writes down a proposal for the next version, unless a higher one is there already.
    pub fn accept(&mut self, proposal: Proposal, outbox: &mut Outbox) {
        let is_higher = self.accepted.as_ref().is_none_or(|accepted| accepted.rank < proposal.rank);
        if proposal.delta.base == self.position() && is_higher {
            self.accepted = Some(proposal);
            self.write(outbox);
        }
    }

    /// Applies a committed delta, if it is the next one.
    pub fn commit(&mut self, delta: Arc<Delta>, outbox: &mut Outbox) {
        let Some(state) = self.state.as_mut().filter(|state| state.position() == delta.base) else { return };
        apply(Arc::make_mut(state), &delta);
        let is_written = self.accepted.as_ref().is_some_and(|accepted| accepted.delta == delta);
        self.advanced(delta.raft_group.is_some(), is_written, outbox);
        if self.recent.len() == RECENT_DELTAS {
            self.recent.pop_front();
        }
        self.recent.push_back(delta);
    }

    /// Takes a whole committed state, if it is a later one of the same history.
    pub fn adopt(&mut self, state: Arc<State>, outbox: &mut Outbox) {
        let before = self.position();
        let is_kin = self
            .recovery_history()
            .is_none_or(|mine| recovery_history::compare(&mine, &state.recovery_history()) == Kinship::Same);
        if is_kin && state.view.version > before.version && self.remembered_beyond(state.view.version).is_none() {
            let new_raft_group = state.raft_group.id != before.raft_group;
            self.state = Some(state);
            self.recent.clear();
            self.advanced(new_raft_group, false, outbox);
        }
    }

    pub fn note_position(&mut self, holder: SocketAddr, position: Position) {
        if position.version > self.position().version {
            self.ahead = Some((holder, position.version));
        }
    }

    pub fn answer_pull(&self, from: SocketAddr, position: Position, outbox: &mut Outbox) {
        if let Some(state) = self.state.as_ref().filter(|state| state.view.version > position.version) {
            outbox.send(from, self.since(position).map_or_else(|| Body::State(state.clone()), Body::News));
        }
    }

    /// Passes on what is new, and asks for what is missing.
    pub fn poll(&mut self, now: Time, outbox: &mut Outbox) {
        self.spread_news(outbox);
        let version = self.position().version;
        self.ahead.take_if(|(_, theirs)| *theirs <= version);
        if let Some((holder, _)) = self.ahead.take_if(|_| now >= self.next_pull) {
            outbox.send(holder, Body::Pull);
            self.next_pull = now + PULL_INTERVAL;
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.ahead.map(|_| self.next_pull)
    }

    /// `is_written` if the disk has this change already, as a proposal.
    fn advanced(&mut self, new_raft_group: bool, is_written: bool, outbox: &mut Outbox) {
        self.accepted = None;
        self.next_pull = Time::default();
        let was_emptied = self.was_emptied;
        if let Some(state) = &self.state {
            outbox.stamp_with(state);
            self.was_emptied &= !topology::is_living(&state.view, self.me);
        }
        self.promised.take_if(|_| new_raft_group);
        // A voter that a majority did without may yet have the only good disk.
        let is_missing = !is_written && self.state.as_ref().is_some_and(|it| it.raft_group.includes(self.me.node));
        // One that is admitted again may be given a voter slot, and be killed before it hears of that.
        if new_raft_group || is_missing || was_emptied != self.was_emptied {
            self.write(outbox);
        }
    }

    fn since(&self, position: Position) -> Option<Vec<Arc<Delta>>> {
        let first = self.recent.iter().position(|delta| delta.base == position)?;
        Some(self.recent.range(first..).cloned().collect())
    }

    fn spread_news(&mut self, outbox: &mut Outbox) {
        let Some(state) = self.state.as_ref().filter(|state| state.position() != self.spread) else { return };
        let mut audience: Vec<Peer> = topology::children(state, self.me).collect();
        if state.leader == self.me {
            audience.extend(topology::roots(state));
            if state.raft_group.id != self.spread.raft_group {
                audience.extend(&state.raft_group.voter_slots);
            }
            // A shard that has lost a copy saves nothing until its primary knows, and that copy may be in the tree.
            let changed = self.recent.back().into_iter().flat_map(|delta| &delta.shards);
            let short = changed.filter(|(_, config)| !config.learners.is_empty());
            audience.extend(short.filter_map(|(_, config)| config.primary).take(PRIMARIES_TOLD));
        }
        audience.sort();
        audience.dedup();
        let news = self.since(self.spread).unwrap_or_default();
        for peer in audience.into_iter().filter(|peer| *peer != self.me) {
            outbox.send(peer.address, Body::News(news.clone()));
        }
        self.spread = state.position();
    }

    /// A former voter goes on writing the state: it is the proof, to anyone with an old disk, that their Raft group
    /// ended.
    fn write(&self, outbox: &mut Outbox) {
        let Some(state) = self.state.as_ref().filter(|state| state.view.cluster_config.durability != Durability::None)
        else {
            return;
        };
        let spares = state.view.living_nodes().take(SPARE_CONTACTS).map(|info| &info.peer);
        let record = Record {
            cluster: state.cluster,
            recovery_history: state.recovery_history(),
            contacts: state.raft_group.voter_slots.iter().chain(spares).map(|peer| peer.address).collect(),
            state: state.veterans.contains(&self.me.node).then(|| state.clone()),
            accepted: self.accepted.clone(),
            promised: self.promised,
            caveats: Caveats { was_emptied: self.was_emptied, rivals: self.rivals.0.clone() },
        };
        outbox.write(record.write());
    }
}

fn apply(state: &mut State, delta: &Delta) {
    let view = Arc::make_mut(&mut state.view);
    view.version += 1;
    delta.members.iter().for_each(|member| topology::amend_roll(&mut state.roll, view, member));
    view.members.extend(delta.members.iter().map(|member| (member.info.peer.node, member.clone())));
    view.shards.extend(delta.shards.iter().cloned());
    if let Some(schedulers) = &delta.schedulers {
        view.schedulers.clone_from(schedulers);
    }
    if let Some(raft_group) = &delta.raft_group {
        view.voters = raft_group.voter_slots.iter().map(|voter_slot| voter_slot.node).collect();
        state.veterans.extend(&view.voters);
        state.raft_group = raft_group.clone();
        state.recoveries.extend(delta.is_recovery.then_some((view.version, raft_group.id)));
    }
    state.leader = delta.leader;
}
