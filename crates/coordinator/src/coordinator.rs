//! Routes each message to the part that it concerns, and keeps those parts in line with the latest state.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use upwell_protocol::coordination::{Body, ClusterId, Message, Position, RecoveryHistory, Request, Rival};
use upwell_protocol::events::{LogEvent, Suspicion};
use upwell_protocol::{
    Awaited, ClusterConfig, DiskUsage, Duration, Duty, Files, Incarnation, NodeId, NodeInfo, Peer, Room, ShardChange,
    Slowness, Time, Timeouts, Vacancy, View, earliest,
};

use crate::clock::Clock;
use crate::cluster_state::ClusterState;
use crate::disk::{Caveats, Record};
use crate::genesis::{GENESIS, genesis};
use crate::joining::Joining;
use crate::leader::Leader;
use crate::leader_route::LeaderRoute;
use crate::outbox::{Event, Outbox};
use crate::petitions::Petitions;
use crate::probation::Probation;
use crate::random::Random;
use crate::recovery::Recovery;
use crate::recovery_history::{self, Kinship};
use crate::relay::Relay;
use crate::role::Role;
use crate::topology;
use crate::view_check::ViewCheck;
use crate::watch::Watch;

enum Membership {
    Joining(Box<Joining>),
    Member(Watch),
    /// It has met a rival. It starts again once that is on its disk.
    Stopping,
    Expelled,
}

/// One node's part in coordinating the cluster. Call [`Coordinator::poll`] after any inputs, and at the deadline.
pub struct Coordinator {
    info: NodeInfo,
    timeouts: Timeouts,
    clock: Clock,
    random: Random,
    outbox: Outbox,
    cluster_state: ClusterState,
    membership: Membership,
    role: Role,
    /// The position that the parts above were last brought into line with.
    aligned: Position,
    view: Option<Arc<View>>,
    logged_leader: Option<NodeId>,
    /// Where nodes of other histories have been logged.
    logged_strangers: BTreeSet<SocketAddr>,
    leader_route: LeaderRoute,
    relay: Relay,
    petitions: Petitions,
    probation: Probation,
    view_check: ViewCheck,
    /// When `poll` next has work to do, on the coordinator's own clock.
    due: Option<Time>,
}

impl Coordinator {
    /// Founds a cluster if given a cluster config, unless there are `files`, however damaged.
    pub fn new(
        info: NodeInfo,
        found: Option<ClusterConfig>,
        contacts: Vec<SocketAddr>,
        files: Files,
        timeouts: Timeouts,
        seed: u64,
        now: Time,
    ) -> Self {
        let me = info.peer;
        let mut random = Random::new(seed ^ me.incarnation.0.rotate_left(32));
        let record = Record::read(&files);
        let mut outbox = Outbox::new(me.address, record.as_ref());
        let remembered = record.as_ref().map(|record| record.contacts.clone()).unwrap_or_default();
        let cluster_state = match record {
            Some(record) => ClusterState::recall(me, record),
            None if files.is_empty() => {
                ClusterState::new(me, found.map(|cluster_config| genesis(me, cluster_config, &mut random)))
            }
            None => {
                outbox.log(LogEvent::RecordUnreadable);
                ClusterState::new(me, None)
            }
        };
        if let Some(state) = cluster_state.state() {
            outbox.stamp_with(state);
        }
        cluster_state
            .rivals()
            .standing()
            .into_iter()
            .for_each(|it| outbox.log(LogEvent::Awaits(Awaited::Rival(it.node))));
        let mut coordinator = Coordinator {
            membership: Membership::Joining(Box::new(Joining::new(info.clone(), contacts, remembered))),
            info,
            timeouts,
            clock: Clock::new(now),
            random,
            outbox,
            cluster_state,
            role: Role::new(timeouts),
            aligned: Position::default(),
            view: None,
            logged_leader: None,
            logged_strangers: BTreeSet::new(),
            leader_route: LeaderRoute::default(),
            relay: Relay::default(),
            petitions: Petitions::default(),
            probation: Probation::default(),
            view_check: ViewCheck::default(),
            due: Some(now),
        };
        coordinator.work(now);
        coordinator
    }

    /// For a node that knows its file to have all that these incarnations had.
    pub fn successor_of(mut self, incarnations: &[Incarnation]) -> Self {
        self.role.incarnations.extend(incarnations);
        self
    }

    pub fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        let (now, is_relayed) = (self.stir(now), matches!(message.body, Body::Relay { .. }));
        let Some((from, message)) = self.relay.open(now, self.info.peer, from, message, &mut self.outbox) else {
            return;
        };
        if let Some((theirs, _)) = message.cluster.zip(self.outbox.cluster()).filter(|(theirs, ours)| theirs != ours) {
            return self.handle_other_cluster(from, theirs, message.body);
        }
        // A founder keeps quiet until its cluster is on disk, or a power loss could leave others in a phantom one.
        if !self.is_founding() && !self.is_over() {
            self.receive(now, from, message, is_relayed);
        }
    }

    /// A connection to `address` was refused, so whoever was there has probably died.
    pub fn handle_refused(&mut self, now: Time, address: SocketAddr) {
        let now = self.stir(now);
        let Some(peer) = self.member_at(address) else { return };
        self.role.handle_refused(now, self.info.peer, peer, &mut self.outbox);
        // Any number of nodes may have been talking to the dead one, but its neighbours were for certain.
        let is_watched = matches!(&self.membership, Membership::Member(watch) if watch.includes(peer));
        if (is_watched || self.role.leader.is_some())
            && self.view.is_some()
            && self.leader_route.may_report(now, address)
        {
            self.request(now, Request::Suspect(peer));
        }
    }

    pub fn handle_contacts(&mut self, contacts: Vec<SocketAddr>) {
        if let Membership::Joining(joining) = &mut self.membership {
            joining.add_contacts(contacts);
        }
    }

    /// As good as an answer to a ping.
    pub fn handle_busy(&mut self, now: Time, peer: Peer) {
        let now = self.stir(now);
        if let Some(leader) = &mut self.role.leader {
            leader.handle_pong(now, peer, &mut self.role.delays);
        }
    }

    /// A connection to `address` broke. Calling again at once finds a killed process without waiting for a beat.
    pub fn handle_disconnected(&mut self, now: Time, address: SocketAddr) {
        self.stir(now);
        if self.member_at(address).is_some() {
            self.outbox.show_position(address);
        }
    }

    pub fn handle_synced(&mut self, now: Time, ticket: u64) {
        self.stir(now);
        self.outbox.handle_synced(ticket);
    }

    /// Best effort: repeat it until the view shows its outcome.
    pub fn propose(&mut self, now: Time, change: ShardChange) {
        let now = self.stir(now);
        if let (ShardChange::Demote { copy, .. }, Some(view)) = (&change, &self.view)
            && !self.role.demotions.allow(now, view, *copy)
        {
            return;
        }
        if self.petitions.admit(now, &change, self.leader_peer(), self.members()) {
            self.request(now, Request::Change(change));
        }
    }

    /// Says that a backup keeps holding up this node's saves, unless nothing could come of that. It must be repeated.
    pub fn report_lag(&mut self, now: Time, copy: Peer, how: Slowness) {
        let now = self.stir(now);
        if self.view.as_ref().is_some_and(|view| !matches!(view.vacancy_for(copy.node, how), Vacancy::None)) {
            self.request(now, Request::Lags { copy, witness: self.info.peer.node, how });
        }
    }

    /// A node that counts as slow goes by its own saves to tell when it is well again.
    pub fn note_save(&mut self, took: Duration) {
        self.probation.note_save(took);
    }

    /// Asks that this node's duty advance. Like a proposal, it must be repeated.
    pub fn withdraw(&mut self, now: Time, duty: Duty) {
        let now = self.stir(now);
        self.request(now, Request::Withdraw(self.info.peer, duty));
    }

    /// Asks that the view say this of the node's disk. It must be repeated.
    pub fn report_room(&mut self, now: Time, room: Room) {
        let now = self.stir(now);
        self.request(now, Request::Room(self.info.peer, room));
    }

    /// Tells the leader what is on this node's disk. It must be repeated, since no later leader will know.
    pub fn report_usage(&mut self, now: Time, usage: DiskUsage) {
        let now = self.stir(now);
        self.request(now, Request::Usage(self.info.peer, usage));
    }

    /// As [`Coordinator::withdraw`], for [`Duty::Draining`], but it is granted only if the others can spare this node.
    pub fn ask_to_drain(&mut self, now: Time) {
        let now = self.stir(now);
        self.request(now, Request::Drain(self.info.peer));
    }

    /// Asks that a dead node be neither listed nor waited for any more. This too must be repeated. It needs no view.
    pub fn forget(&mut self, now: Time, node: NodeId) {
        let now = self.stir(now);
        self.tell_voters(Body::Gone(node));
        if let Some(peer) = self.view.as_ref().and_then(|view| Some(view.members.get(&node)?.info.peer)) {
            self.request(now, Request::Withdraw(peer, Duty::Forgotten));
        }
    }

    /// Gives an operator's word to go on in spite of a doubt or a rival. It must be repeated, and needs no view.
    pub fn resume(&mut self, now: Time) {
        self.stir(now);
        while let Some(rival) = self.cluster_state.rivals().standing().filter(|_| !self.is_over()) {
            self.cluster_state.note_rival(Rival { is_overruled: true, ..rival }, &mut self.outbox);
        }
        self.role.recovery.iter_mut().for_each(Recovery::vouch);
        self.tell_voters(Body::Resume);
    }

    /// Asks the voters whether this node's view is the latest. It must be repeated.
    pub fn check_view(&mut self, now: Time) {
        if self.view_check.may_ask(now) {
            self.stir(now);
            self.tell_voters(Body::CheckView(now.0));
        }
    }

    /// The last time, on the node's clock, at which the view is known to have lacked nothing.
    pub fn view_latest_at(&self) -> Option<Time> {
        self.view_check.latest_at
    }

    /// Fires timers, and appends all that is to be done. It costs next to nothing when nothing is due.
    pub fn poll(&mut self, now: Time, events: &mut Vec<Event>) {
        let now = self.clock.advance(now);
        if self.due.is_none_or(|due| now < due) {
            return;
        }
        self.work(now);
        let first = events.len();
        self.outbox.drain_into(events);
        if self.role.recovery.as_ref().is_some_and(|recovery| recovery.needs_relay()) {
            events.extend(self.relay.copies(now, self.info.peer, &events[first..]));
        }
        self.due = self.next_timer();
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due.map(|due| self.clock.wake_for(due))
    }

    /// `None` until a committed view lists this incarnation as alive. It changes only in [`Coordinator::poll`].
    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// When, in the node's time, a neighbour is last known to have heard it, if it has any.
    pub fn heard_at(&self) -> Option<Time> {
        if let Membership::Member(watch) = &self.membership { watch.heard_at() } else { None }
    }

    /// A voter names the leader that it follows now, and any other node the one that made the latest view.
    pub fn leader(&self) -> Option<NodeId> {
        self.view.as_ref().and(self.leader_peer()).map(|leader| leader.node)
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.outbox.cluster()
    }

    pub fn awaited(&self) -> Option<Awaited> {
        match (&self.membership, self.cluster_state.rivals().standing()) {
            (_, Some(rival)) => Some(Awaited::Rival(rival.node)),
            (Membership::Joining(joining), _) if joining.contacts().is_empty() && self.cluster().is_none() => {
                Some(Awaited::Cluster)
            }
            _ => self.role.recovery.as_ref()?.awaited.clone(),
        }
    }

    fn stir(&mut self, now: Time) -> Time {
        *self.due.insert(self.clock.advance(now))
    }

    fn is_over(&self) -> bool {
        matches!(self.membership, Membership::Stopping | Membership::Expelled)
    }

    fn tell_voters(&mut self, body: Body) {
        let voters = match (self.cluster_state.state(), &self.membership) {
            (Some(state), _) => state.raft_group.voter_slots.iter().map(|voter_slot| voter_slot.address).collect(),
            (None, Membership::Joining(joining)) => joining.contacts().to_vec(),
            (None, _) => Vec::new(),
        };
        voters.into_iter().for_each(|voter| self.outbox.send(voter, body.clone()));
    }

    fn is_founding(&self) -> bool {
        self.cluster_state.position().version == GENESIS && self.role.has_voter_slot()
    }

    /// With those that this node, if it leads, is about to admit.
    fn members(&self) -> usize {
        let joining = self.role.leader.as_ref().map_or(0, Leader::joining);
        joining + self.cluster_state.state().map_or(0, |state| state.roll.len())
    }

    fn member_at(&self, address: SocketAddr) -> Option<Peer> {
        let mut peers = self.cluster_state.state()?.view.living_nodes().map(|info| info.peer);
        peers.find(|peer| peer.address == address && *peer != self.info.peer)
    }

    fn leader_peer(&self) -> Option<Peer> {
        self.role.leader_peer(self.info.peer, &self.cluster_state)
    }

    fn receive(&mut self, now: Time, from: Peer, message: Message, is_relayed: bool) {
        let Message { cluster, last_recovery, position, body } = message;
        let mine = self.cluster_state.position();
        if cluster.is_some()
            && last_recovery != self.outbox.last_recovery()
            && let Some(recovery_history) = self.cluster_state.recovery_history()
        {
            if let Body::RecoveryHistory(theirs) = body {
                return self.handle_recovery_history(from, position, recovery_history, theirs);
            }
            self.outbox.send(from.address, Body::RecoveryHistory(recovery_history));
            // These mean something only within one history, and are repeated.
            if matches!(body, Body::Referral { .. } | Body::Join { .. } | Body::Request { .. }) {
                return self.cluster_state.note_position(from.address, position);
            }
        }
        let is_own_history = last_recovery == self.outbox.last_recovery();
        match (&body, self.cluster_state.rivals().standing()) {
            (Body::Rival(rival), _) if is_own_history => return self.handle_rival(from, *rival),
            (Body::Rival(_), _) => return,
            // Those that are only behind must be able to catch up, and so learn whose history this is.
            (Body::Pull | Body::News(_) | Body::State(_), _) | (_, None) => {}
            (_, Some(rival)) => return self.outbox.send(from.address, Body::Rival(rival)),
        }
        if let (Body::Referral { .. }, Some(later)) = (&body, self.cluster_state.remembered_beyond(position.version)) {
            self.outbox.send(from.address, Body::RecoveryHistory(later.clone()));
        }
        // A leader that it has never met shows that this node is new.
        if let (Body::Referral { leader: Some(leader), known_as: None, .. }, Some(cluster)) = (&body, cluster)
            && *leader == from
        {
            self.cluster_state.enrol(cluster, from.address, &mut self.outbox);
        }
        let same_raft_group = position.raft_group == mine.raft_group;
        let gets_no_answer = match body {
            Body::Beat(_) | Body::Request { .. } => true,
            Body::Raft(_) | Body::Recovery(_) => !same_raft_group,
            _ => false,
        };
        // This is how a node that was cut off, perhaps declared dead, finds out.
        if gets_no_answer && position.version < mine.version {
            self.outbox.show_position(from.address);
        }
        if let Some(recovery) = &mut self.role.recovery {
            recovery.note_sender(now, from, position);
        }
        if same_raft_group {
            self.role.note_sender(now, from);
        }
        let is_worth_following = match (&mut self.membership, &body) {
            (Membership::Joining(joining), Body::Referral { known_as, .. }) => joining.should_pull(*known_as),
            _ => true,
        };
        self.dispatch(now, from, position, body);
        // A sender that is out of reach would take every pull, and answer none.
        if !is_relayed && (is_worth_following || self.cluster_state.state().is_some()) {
            self.cluster_state.note_position(from.address, position);
        }
        self.align(now);
    }

    fn handle_recovery_history(
        &mut self,
        from: Peer,
        position: Position,
        mine: RecoveryHistory,
        theirs: RecoveryHistory,
    ) {
        match (recovery_history::compare(&mine, &theirs), self.outbox.cluster()) {
            (Kinship::Same, _) => {
                self.note_remembered(from, position, &theirs);
                self.cluster_state.note_position(from.address, position);
            }
            (Kinship::Yields, Some(cluster)) => self.give_up_history(from, cluster, theirs),
            (Kinship::Prevails, _) => {
                self.log_stranger(from);
                self.outbox.send(from.address, Body::RecoveryHistory(mine));
            }
            (Kinship::Yields | Kinship::Stale, _) => {
                let last_recovery = recovery_history::last_recovery(&theirs.recoveries);
                self.log_stranger(from);
                self.note_rival(Rival { last_recovery, node: from.node, is_overruled: false });
            }
        }
    }

    /// From a node that has a state, the state itself can be had.
    fn note_remembered(&mut self, from: Peer, position: Position, theirs: &RecoveryHistory) {
        if let Some(recovery) = self.role.recovery.as_mut().filter(|_| position == Position::default()) {
            recovery.note_remembered(from.node, theirs.version);
        }
    }

    fn handle_rival(&mut self, from: Peer, rival: Rival) {
        self.note_rival(rival);
        if let Some(known) =
            self.cluster_state.rivals().get(rival).filter(|known| known.is_overruled && !rival.is_overruled)
        {
            self.outbox.send(from.address, Body::Rival(known));
        }
    }

    fn note_rival(&mut self, rival: Rival) {
        // A node without a state serves nothing, and has nowhere to write it down.
        let is_moot = self.cluster_state.state().is_none() && !rival.is_overruled;
        if is_moot || !self.cluster_state.note_rival(rival, &mut self.outbox) {
            return;
        }
        self.tell_voters(Body::Rival(rival));
        if !rival.is_overruled {
            (self.membership, self.role) = (Membership::Stopping, Role::new(self.timeouts));
        }
    }

    /// A founder that has lost its disk but not its key founds a second cluster. It gives that up if it can have saved
    /// nothing, and one with the same key says that its own founder had this address.
    fn handle_other_cluster(&mut self, from: Peer, cluster: ClusterId, body: Body) {
        let Some(state) = self.cluster_state.state().filter(|_| !self.is_over()) else {
            return self.log_stranger(from);
        };
        let (mine, founder) = (state.recovery_history(), state.view.members.get(&state.view.registry.home()));
        let is_from_founder = founder.is_some_and(|founder| founder.info.peer.address == from.address);
        match (body, mine.members) {
            (_, 1) if state.view.copies_to_save() == 1 => {}
            (Body::RecoveryHistory(theirs), 1) if theirs.members > 1 => {
                return self.give_up_history(from, cluster, theirs);
            }
            (Body::RecoveryHistory(theirs), 2..) if theirs.members == 1 && is_from_founder => {
                self.outbox.send(from.address, Body::RecoveryHistory(mine))
            }
            (Body::RecoveryHistory(_), _) => {}
            (_, 1) => self.outbox.send(from.address, Body::RecoveryHistory(mine)),
            _ => {}
        }
        self.log_stranger(from);
    }

    fn give_up_history(&mut self, from: Peer, cluster: ClusterId, recovery_history: RecoveryHistory) {
        let (me, other) = (self.info.peer.node, from.node);
        let reason = format!("node {me} had gone on from an old or empty disk, and node {other} knows a later history");
        let record = Record::without_state(
            cluster,
            recovery_history,
            from.address,
            Caveats { was_emptied: true, rivals: Vec::new() },
        );
        self.outbox.announce(Event::Disowned { reason, files: record.to_files() });
        (self.membership, self.role) = (Membership::Expelled, Role::new(self.timeouts));
    }

    fn log_stranger(&mut self, peer: Peer) {
        if self.logged_strangers.insert(peer.address) {
            self.outbox.log(LogEvent::OtherHistory(peer));
        }
    }

    fn dispatch(&mut self, now: Time, from: Peer, position: Position, body: Body) {
        let same_raft_group = position.raft_group == self.cluster_state.position().raft_group;
        match body {
            Body::Knock => {
                let member = self.cluster_state.state().and_then(|state| state.view.members.get(&from.node));
                let known_as = member.map(|member| member.info.peer.incarnation);
                let referral = Body::Referral { leader: self.leader_peer(), known_as, members: self.members() };
                self.outbox.send(from.address, referral);
            }
            Body::Referral { leader, known_as, members } => {
                if let Membership::Joining(joining) = &mut self.membership {
                    if position.version <= self.cluster_state.position().version {
                        joining.note_agreement(from.address);
                    }
                    joining.note_crowd(members);
                    joining.handle_referral(now, from, leader, known_as, &mut self.outbox);
                }
            }
            Body::Join { info, replaces } => {
                if let (Some(leader), Some(state)) = (&mut self.role.leader, self.cluster_state.state()) {
                    if leader.hears(now, info.peer, from, &state.raft_group) {
                        leader.handle_join(now, &state.view, *info, replaces);
                    }
                } else if let Some(leader) =
                    self.leader_peer().filter(|_| from == info.peer && self.role.has_voter_slot())
                {
                    self.outbox.send(leader.address, Body::Join { info, replaces });
                }
            }
            Body::Beat(beat) => {
                if let Membership::Member(watch) = &mut self.membership {
                    watch.handle_beat(now, &self.clock, from, beat);
                }
            }
            Body::Slow { between, round_trip_ms, forwarded } => {
                let round_trip = Duration::from_millis(round_trip_ms.into());
                between.into_iter().for_each(|node| self.role.delays.note(now, node, round_trip));
                // One of them may have to take over, and would otherwise convict in haste.
                let voter_slots = self
                    .cluster_state
                    .state()
                    .filter(|_| !forwarded)
                    .into_iter()
                    .flat_map(|it| &it.raft_group.voter_slots);
                for voter_slot in voter_slots.filter(|voter_slot| **voter_slot != self.info.peer) {
                    self.outbox.send(voter_slot.address, Body::Slow { between, round_trip_ms, forwarded: true });
                }
            }
            Body::Ping => self.answer_probe(now, from, Body::Pong),
            Body::Pong => {
                if let Some(leader) = &mut self.role.leader {
                    leader.handle_pong(now, from, &mut self.role.delays);
                }
            }
            Body::Refused(peer) => self.role.leader.iter_mut().for_each(|it| it.handle_refused(now, peer, from)),
            Body::Detour { leader, suspect, is_answered } => {
                self.handle_detour(now, from, leader, suspect, is_answered)
            }
            Body::Request { request, forwarded } => self.handle_request(now, from, request, forwarded),
            Body::Pull => self.cluster_state.answer_pull(from.address, position, &mut self.outbox),
            Body::News(deltas) => {
                deltas.into_iter().for_each(|delta| self.cluster_state.commit(delta, &mut self.outbox))
            }
            Body::State(state) => self.cluster_state.adopt(state, &mut self.outbox),
            Body::Raft(message) if same_raft_group => self.role.handle_raft(now, from, message),
            Body::Recovery(message) if same_raft_group => {
                self.role.handle_recovery(now, from, position, message, &mut self.cluster_state, &mut self.outbox);
            }
            Body::CheckView(_) | Body::ViewIsLatest(_) if position != self.cluster_state.position() => {
                self.outbox.show_position(from.address)
            }
            Body::CheckView(asked_at) => {
                if self.cluster_state.accepted().is_none() {
                    self.outbox.send(from.address, Body::ViewIsLatest(asked_at));
                }
            }
            Body::ViewIsLatest(asked_at) => {
                if let Some(state) = self.cluster_state.state() {
                    self.view_check.handle_answer(from, Time(asked_at), &state.raft_group);
                }
            }
            Body::Gone(node) => self.role.recovery.iter_mut().for_each(|recovery| recovery.give_up_on(node)),
            Body::Resume => self.role.recovery.iter_mut().for_each(Recovery::vouch),
            Body::RecoveryHistory(theirs) => self.note_remembered(from, position, &theirs),
            Body::Raft(_) | Body::Recovery(_) | Body::Rival(_) | Body::Relay { .. } => {}
        }
    }

    fn answer_probe(&mut self, now: Time, from: Peer, answer: Body) {
        if let Membership::Member(watch) = &mut self.membership {
            watch.note_leader(now, &self.clock);
        }
        self.outbox.send(from.address, answer);
    }

    fn handle_detour(&mut self, now: Time, from: Peer, leader: Peer, suspect: Peer, is_answered: bool) {
        let (origin, destination) = if is_answered { (suspect, leader) } else { (leader, suspect) };
        if destination != self.info.peer {
            if from == origin {
                self.outbox.send(destination.address, Body::Detour { leader, suspect, is_answered });
            }
        } else if !is_answered {
            self.answer_probe(now, from, Body::Detour { leader, suspect, is_answered: true });
        } else if let (Some(leader), Some(state)) = (&mut self.role.leader, self.cluster_state.state())
            && leader.hears(now, suspect, from, &state.raft_group)
        {
            leader.handle_pong(now, suspect, &mut self.role.delays);
        }
    }

    fn handle_request(&mut self, now: Time, from: Peer, request: Request, forwarded: bool) {
        let Some(state) = self.cluster_state.state() else { return };
        if self.role.leader.is_some() && !self.role.upholds(now, &state.view, &request) {
            return;
        }
        if let Some(leader) = &mut self.role.leader {
            let source = Suspicion::Reported { by: from.node, forwarded };
            return leader.handle_request(now, &state.view, request, source, &self.role.delays);
        }
        match (self.leader_peer(), request) {
            (leader, request @ (Request::Lags { copy, .. } | Request::Change(ShardChange::Demote { copy, .. })))
                if leader.is_none_or(|leader| leader == copy) =>
            {
                self.role.handle_appeal(now, &state.view, request, &mut self.outbox)
            }
            (Some(leader), Request::Suspect(peer)) if peer == leader && from == leader => self.role.depose(now, leader),
            // If the leader is dead, this is refused, and the election need not wait for a timeout.
            (Some(leader), Request::Suspect(peer)) if peer == leader => self.outbox.show_position(leader.address),
            (Some(leader), request) if !forwarded => {
                self.outbox.send(leader.address, Body::Request { request, forwarded: true });
            }
            _ => {}
        }
    }

    fn request(&mut self, now: Time, request: Request) {
        let Some(state) = self.cluster_state.state() else { return };
        let route = self.leader_route.route(
            now,
            &request,
            state,
            self.leader_peer(),
            self.role.leader.is_some(),
            &mut self.random,
        );
        for peer in route {
            self.outbox.send(peer.address, Body::Request { request: request.clone(), forwarded: false });
        }
    }

    /// Lets every part act, until none has anything more to do at this time.
    fn work(&mut self, now: Time) {
        loop {
            self.align(now);
            if matches!(self.membership, Membership::Stopping) && self.outbox.is_synced() {
                self.outbox.announce(Event::Expelled { reason: "its cluster went on from old disks".to_owned() });
                self.membership = Membership::Expelled;
            }
            if self.is_over() {
                return;
            }
            self.cluster_state.poll(now, &mut self.outbox);
            self.poll_membership(now);
            let proposed = self.poll_raft_group(now);
            let mut received = false;
            while let Some(message) = self.outbox.take_message_to_self() {
                self.align(now);
                self.receive(now, self.info.peer, message, false);
                received = true;
            }
            if !proposed && !received && self.aligned == self.cluster_state.position() {
                break;
            }
        }
        self.publish_view(now);
        self.log_leader();
    }

    fn poll_membership(&mut self, now: Time) {
        match &mut self.membership {
            Membership::Joining(joining) if !self.role.has_voter_slot() => {
                joining.poll(now, self.cluster_state.state().map(Arc::as_ref), &mut self.outbox);
            }
            Membership::Member(watch) => {
                self.role.leader.is_some().then(|| watch.note_leader(now, &self.clock));
                let (suspects, slow) = (watch.poll(now, &self.clock, &mut self.outbox), watch.poll_slow());
                slow.into_iter().for_each(|(neighbour, round_trip)| self.report_slow(now, neighbour, round_trip));
                suspects.into_iter().for_each(|suspect| self.request(now, Request::Suspect(suspect)));
                if self.probation.poll(now) {
                    self.request(now, Request::Recovered(self.info.peer));
                }
            }
            _ => {}
        }
    }

    fn report_slow(&mut self, now: Time, neighbour: NodeId, round_trip: Duration) {
        self.outbox.log(LogEvent::SlowLink { to: neighbour, round_trip });
        let between = [self.info.peer.node, neighbour];
        between.into_iter().for_each(|node| self.role.delays.note(now, node, round_trip));
        let slow = Body::Slow { between, round_trip_ms: round_trip.as_millis() as u32, forwarded: false };
        // Only a voter can know of no leader, and it passes the report on itself.
        self.outbox.send(self.leader_peer().unwrap_or(self.info.peer).address, slow);
    }

    /// Returns whether a change was proposed.
    fn poll_raft_group(&mut self, now: Time) -> bool {
        if self.cluster_state.rivals().standing().is_some() {
            return false;
        }
        let doubters = match (&self.membership, self.cluster_state.state()) {
            (Membership::Joining(joining), Some(state)) => joining.doubters(state),
            _ => Vec::new(),
        };
        // A starved leader's clock hardly moves, so it would bury nobody. Voters depose one that suspects itself.
        if self.clock.is_starved() && self.role.may_resign(now) {
            self.tell_voters(Body::Request { request: Request::Suspect(self.info.peer), forwarded: true });
        }
        self.role.poll_recovery(now, doubters, &mut self.cluster_state, &mut self.outbox);
        self.role.poll(now, &self.info, &mut self.cluster_state, &mut self.outbox, &mut self.random)
    }

    /// Takes up or lays down whatever roles a new state calls for.
    fn align(&mut self, now: Time) {
        if self.is_over() {
            return;
        }
        let Some(state) = self.cluster_state.state().filter(|state| state.position() != self.aligned) else { return };
        let me = self.info.peer;
        if state.raft_group.id != self.aligned.raft_group {
            self.role.handle_raft_group(now, &self.info, state, &mut self.random);
        }
        self.aligned = state.position();
        self.leader_route.handle_news();

        let is_on_record = state.view.members.get(&me.node).is_some_and(|member| member.info.peer == me);
        let is_alive = topology::is_living(&state.view, me);
        if is_alive && matches!(self.membership, Membership::Joining(_)) {
            self.membership = Membership::Member(Watch::new(self.timeouts));
        }
        let fate = match &mut self.membership {
            Membership::Member(watch) if is_alive => {
                return watch.set_neighbours(now, topology::neighbours(state, me.node));
            }
            Membership::Member(_) | Membership::Joining(_) if is_on_record => "was declared dead",
            Membership::Member(_) => "was superseded by another process with its ID",
            Membership::Joining(_) | Membership::Stopping | Membership::Expelled => return,
        };
        let reason = format!("node {} {fate}, as of view {}", me.node, state.view.version);
        self.outbox.announce(Event::Expelled { reason });
        (self.membership, self.role) = (Membership::Expelled, Role::new(self.timeouts));
    }

    fn publish_view(&mut self, now: Time) {
        if let (Membership::Member(_), Some(state)) = (&self.membership, self.cluster_state.state())
            && self.view.as_ref().is_none_or(|view| view.version < state.view.version)
        {
            if let Some(before) = self.view.replace(state.view.clone()) {
                self.role.note_view(now, &before, &state.view);
            }
            self.probation.set(now, state.view.slowness(self.info.peer.node));
            self.outbox.announce(Event::ViewChanged);
        }
    }

    fn log_leader(&mut self) {
        // A node that is alone has nobody to lead.
        let leader = self.leader().filter(|_| self.view.as_ref().is_some_and(|view| view.members.len() > 1));
        if std::mem::replace(&mut self.logged_leader, leader) != leader {
            self.outbox.log(LogEvent::Leader { leader, view: self.aligned.version });
        }
    }

    fn next_timer(&self) -> Option<Time> {
        let membership = match &self.membership {
            Membership::Joining(joining) => (!self.role.has_voter_slot()).then(|| joining.deadline()),
            Membership::Member(watch) => watch.deadline(),
            Membership::Stopping | Membership::Expelled => return None,
        };
        let role = self.role.deadline().filter(|_| self.cluster_state.rivals().standing().is_none());
        earliest([membership, self.cluster_state.deadline(), role])
    }
}
