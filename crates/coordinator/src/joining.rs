//! How a node that has just started finds the leader.

use std::{collections::BTreeSet, net::SocketAddr};

use upwell_protocol::coordination::{Body, State};
use upwell_protocol::{Duration, Incarnation, NodeInfo, Peer, Time};

use crate::{outbox::Outbox, petitions};

const FIRST_RETRY: Duration = Duration::from_millis(20);
const SLOWEST_RETRY: Duration = Duration::from_millis(250);
/// A leader that has been named for this long, and has not answered, may be beyond a broken link.
const DETOUR_AFTER: Duration = Duration::from_secs(1);
const CONTACTS_PER_ROUND: usize = 3;

pub(crate) struct Joining {
    info: NodeInfo,
    contacts: Vec<SocketAddr>,
    next_contact: usize,
    /// How many other nodes it was told of, apart from those on its disk.
    told_of: usize,
    /// Those of them that may know of a later state.
    doubters: Vec<SocketAddr>,
    knocked_this_round: Vec<SocketAddr>,
    last_round: Time,
    next_round: Time,
    retry: Duration,
    /// The round in which a contact first said that this incarnation has been admitted.
    admitted_in: Option<Time>,
    /// The leader that others name, and since when it has not answered.
    unanswered: Option<(Peer, Time)>,
}

impl Joining {
    pub fn new(info: NodeInfo, told_of: Vec<SocketAddr>, remembered: Vec<SocketAddr>) -> Self {
        let me = info.peer.address;
        let others = |all: &[SocketAddr]| BTreeSet::from_iter(all.iter().copied().filter(|other| *other != me));
        let contacts = Vec::from_iter(&others(&told_of) | &others(&remembered));
        // One name may stand for a node's addresses of both kinds.
        let doubters = Vec::from_iter(others(&told_of).into_iter().filter(|other| other.is_ipv4() == me.is_ipv4()));
        Joining {
            next_contact: info.peer.node.0 as usize,
            info,
            told_of: doubters.len(),
            doubters,
            contacts,
            knocked_this_round: Vec::new(),
            last_round: Time::default(),
            next_round: Time::default(),
            retry: FIRST_RETRY,
            admitted_in: None,
            unanswered: None,
        }
    }

    pub fn add_contacts(&mut self, contacts: Vec<SocketAddr>) {
        let others = contacts.into_iter().filter(|other| *other != self.info.peer.address);
        self.contacts = Vec::from_iter(BTreeSet::from_iter(self.contacts.drain(..).chain(others)));
    }

    /// This contact knows of no later state than this node does.
    pub fn note_agreement(&mut self, contact: SocketAddr) {
        self.doubters.retain(|other| *other != contact);
    }

    pub fn note_crowd(&mut self, members: usize) {
        self.next_round = self.next_round.max(self.last_round + petitions::pause(members));
    }

    pub fn contacts(&self) -> &[SocketAddr] {
        &self.contacts
    }

    /// If it was told of more nodes than this state has ever had, those of them that may have joined since.
    pub fn doubters(&self, state: &State) -> Vec<SocketAddr> {
        let members = &state.view.members;
        let is_unknown = |contact: &SocketAddr| members.values().all(|member| member.info.peer.address != *contact);
        self.doubters.iter().copied().filter(|contact| self.told_of >= members.len() && is_unknown(contact)).collect()
    }

    /// Whether a node that has no state should get it from a contact. A newcomer waits for its parent in the tree,
    /// or thousands would ask the same few nodes. One that had an earlier incarnation may be needed to recover a Raft
    /// group.
    pub fn should_pull(&mut self, known_as: Option<Incarnation>) -> bool {
        match known_as {
            Some(incarnation) if incarnation == self.info.peer.incarnation => {
                *self.admitted_in.get_or_insert(self.last_round) < self.last_round
            }
            earlier => earlier.is_some(),
        }
    }

    /// A join answers the leader's own referral, so it shows that the two can reach each other. Failing that, it
    /// answers the voters'.
    pub fn handle_referral(
        &mut self,
        now: Time,
        from: Peer,
        leader: Option<Peer>,
        known_as: Option<Incarnation>,
        outbox: &mut Outbox,
    ) {
        let Some(leader) = leader else { return };
        self.unanswered.take_if(|(earlier, _)| *earlier != leader || from == leader);
        if from != leader {
            self.knock(leader.address, outbox);
            if now - self.unanswered.get_or_insert((leader, now)).1 < DETOUR_AFTER {
                return;
            }
        }
        outbox.send(from.address, Body::Join { info: Box::new(self.info.clone()), replaces: known_as });
    }

    pub fn poll(&mut self, now: Time, state: Option<&State>, outbox: &mut Outbox) {
        if now < self.next_round {
            return;
        }
        (self.last_round, self.next_round) = (now, now + self.retry);
        self.retry = (self.retry * 2).min(SLOWEST_RETRY);
        self.knocked_this_round.clear();
        for _ in 0..CONTACTS_PER_ROUND.min(self.contacts.len()) {
            self.next_contact = (self.next_contact + 1) % self.contacts.len();
            self.knock(self.contacts[self.next_contact], outbox);
        }
        // Besides finding the leader, this tells a Raft group that one of its voters has restarted.
        for voter_slot in state.iter().flat_map(|state| &state.raft_group.voter_slots) {
            self.knock(voter_slot.address, outbox);
        }
    }

    pub fn deadline(&self) -> Time {
        self.next_round
    }

    fn knock(&mut self, address: SocketAddr, outbox: &mut Outbox) {
        if address != self.info.peer.address && !self.knocked_this_round.contains(&address) {
            self.knocked_this_round.push(address);
            outbox.send(address, Body::Knock);
        }
    }
}
