//! A watcher's way to a cluster's nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, SystemTime};

use serde::de::DeserializeOwned;
use upwell_client::{Viewing, Way};
use upwell_link::{Address, Key, tls::Tls};
use upwell_protocol::debug::Inquiry;
use upwell_protocol::jobs::JobQuery;
use upwell_protocol::watch::{Observation, Query};
use upwell_protocol::{NodeId, Peer, View, codec};

/// Whoever keeps watching asks no more nodes than this in a second, however many there are.
pub const NODES_PER_S: usize = 64;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECTIONS_AT_ONCE: usize = 32;
/// The view is asked of this many nodes, so that one that is cut off cannot keep it old.
const CONTACTS: usize = 5;
/// A node that does not answer is asked by way of this many others, since only the link to it may be broken.
const RELAYS: usize = 2;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no node of the cluster answers with a view of it; `upwell status` shows what is down")]
    NoView,
    #[error("the cluster has no living node {0}; `upwell list nodes` shows those that it has")]
    NoSuchNode(NodeId),
    #[error(
        "{name:?} is no ID, and no job and {count} actors have that name; `upwell list jobs` and `upwell list actors` \
         show their IDs"
    )]
    NoSuchName { name: String, count: usize },
    #[error("{count} jobs have run {name}; give the ID of one, from `upwell list jobs`")]
    Namesakes { name: String, count: usize },
    #[error("no job that is listed has the name {name:?}, but the shard of node {node} does not answer; an ID will do")]
    JobsUnheard { name: String, node: NodeId },
    #[error("node {node} cannot answer: {why}")]
    Unanswered { node: NodeId, why: String },
    #[error(transparent)]
    Link(#[from] upwell_link::Error),
}

pub struct Line {
    tls: Tls,
    endpoints: Vec<SocketAddr>,
    view: Option<Arc<View>>,
    /// Those that did not answer for the view last time, and are not waited for again while others do.
    silent: BTreeSet<SocketAddr>,
    /// By endpoint, the relay that has last led there.
    detours: Mutex<BTreeMap<SocketAddr, SocketAddr>>,
    /// So that each try is by way of other nodes.
    next_relay: AtomicUsize,
}

/// One node's answer, and when it came.
pub struct Sighting {
    pub seen: Observation,
    pub unix_s: f64,
}

pub fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl Sighting {
    pub fn local(socket: &str, query: &Query) -> Result<Self, Error> {
        Ok(Sighting { seen: upwell_client::observe_local(socket, query, ANSWER_TIMEOUT)?, unix_s: unix_s() })
    }

    pub fn node(&self) -> NodeId {
        self.seen.status.node
    }

    /// Turns a time on the node's clock into one on the watcher's.
    pub fn when(&self, at_us: u64) -> f64 {
        self.unix_s - self.seen.account.now_us.saturating_sub(at_us) as f64 / 1e6
    }
}

/// What programs have measured, as the node behind this socket has it.
pub(crate) fn local_readings(socket: &str) -> Vec<upwell_protocol::metrics::Reading> {
    ask_of_local_jobs(socket, JobQuery::Metrics).unwrap_or_default()
}

pub(crate) fn ask_of_local_jobs<T: DeserializeOwned>(socket: &str, query: JobQuery) -> Option<T> {
    codec::decode(&upwell_client::inquire_local(socket, Inquiry::Jobs(query), ANSWER_TIMEOUT).ok()?.ok()?).ok()
}

/// With several at a time, and in no order.
fn with_each<T: Send>(peers: &[Peer], call: impl Fn(&Peer) -> Option<T> + Sync) -> Vec<T> {
    let (unasked, answers) = (Mutex::new(peers.iter()), Mutex::new(Vec::new()));
    let next = || unasked.lock().expect("nothing panics under it").next();
    let work = || {
        for answer in std::iter::from_fn(next).filter_map(&call) {
            answers.lock().expect("nothing panics under it").push(answer);
        }
    };
    thread::scope(|scope| (0..peers.len().min(CONNECTIONS_AT_ONCE)).for_each(|_| drop(scope.spawn(work))));
    answers.into_inner().expect("nothing panics under it")
}

impl Line {
    pub fn new(endpoints: Vec<SocketAddr>, key: &Key) -> Self {
        let (view, silent, detours, next_relay) = Default::default();
        Line { tls: Tls::new(key), endpoints, view, silent, detours, next_relay }
    }

    pub fn open(address: &Address) -> Result<Self, Error> {
        Ok(Line::new(address.resolve()?, &address.key()?))
    }

    /// The newest that any contact has. It crosses the network only if it has changed.
    pub fn view(&mut self) -> Result<Arc<View>, Error> {
        let voters = self.view.iter().flat_map(|view| view.voters.iter().filter_map(|voter| view.living(*voter)));
        let all: Vec<_> = voters.map(|info| info.peer.address).chain(self.endpoints.iter().copied()).collect();
        let trusted: BTreeSet<_> = all.iter().copied().filter(|it| !self.silent.contains(it)).take(CONTACTS).collect();
        if !self.ask_for_view(trusted) && !self.ask_for_view(all.into_iter().collect()) {
            return Err(Error::NoView);
        }
        self.view.clone().ok_or(Error::NoView)
    }

    /// Returns whether any answered.
    fn ask_for_view(&mut self, contacts: BTreeSet<SocketAddr>) -> bool {
        let viewing = self.view.as_ref().map_or(Viewing::Always, |view| Viewing::After(view.version));
        let mut is_answered = false;
        for (contact, answer) in upwell_client::survey(contacts, &self.tls, viewing, ANSWER_TIMEOUT) {
            let Ok(report) = answer else {
                self.silent.insert(contact);
                continue;
            };
            self.silent.remove(&contact);
            is_answered = true;
            let is_newer = |view: &View| self.view.as_ref().is_none_or(|known| known.version < view.version);
            self.view = report.status.view.filter(is_newer).map(Arc::new).or(self.view.take());
        }
        is_answered
    }

    /// Every living node, or just the one that is named.
    pub fn peers(&mut self, only: Option<NodeId>) -> Result<Vec<Peer>, Error> {
        let view = self.view()?;
        match only {
            Some(node) => Ok(vec![view.living(node).ok_or(Error::NoSuchNode(node))?.peer]),
            None => Ok(view.living_nodes().map(|info| info.peer).collect()),
        }
    }

    /// Directly, or else by way of another node.
    fn reach<T: Send>(&self, peer: &Peer, call: impl Fn(Way) -> Option<T> + Sync) -> Option<T> {
        let (endpoint, detours) = (peer.address, || self.detours.lock().expect("nothing panics under it"));
        let relay = detours().get(&endpoint).copied();
        if let Some(answer) = call(Way { relay, endpoint }) {
            return Some(answer);
        }
        detours().remove(&endpoint);
        let others = self.view.iter().flat_map(|view| view.living_nodes()).map(|it| it.peer);
        let mut others = Vec::from_iter(others.filter(|it| it.node != peer.node));
        let first = self.next_relay.fetch_add(RELAYS, Relaxed).checked_rem(others.len())?;
        others.rotate_left(first);
        others.truncate(RELAYS);
        let by_way_of = |it: &Peer| Some((it.address, call(Way { relay: Some(it.address), endpoint })?));
        let (relay, answer) = with_each(&others, by_way_of).pop()?;
        detours().insert(endpoint, relay);
        Some(answer)
    }

    /// In the order of the nodes' IDs. One that does not answer is left out.
    pub fn ask(&self, peers: &[Peer], query: impl Fn(&Peer) -> Query + Sync) -> Vec<Sighting> {
        let mut answers = with_each(peers, |peer| {
            let seen =
                self.reach(peer, |way| upwell_client::observe(way, &self.tls, &query(peer), ANSWER_TIMEOUT).ok())?;
            Some(Sighting { seen, unix_s: unix_s() })
        });
        answers.sort_by_key(Sighting::node);
        answers
    }

    /// Returns whether all have heard it.
    pub fn command(&self, peers: &[Peer], command: upwell_protocol::Command) -> bool {
        let tell = |peer: &Peer| {
            self.reach(peer, |way| upwell_client::command(way, &self.tls, command, ANSWER_TIMEOUT).ok().map(drop))
        };
        with_each(peers, tell).len() == peers.len()
    }

    pub fn inquire(&self, peer: &Peer, inquiry: Inquiry) -> Result<Vec<u8>, Error> {
        let sampling_s = if let Inquiry::Profile { seconds, .. } = inquiry { seconds.into() } else { 0 };
        let timeout = INQUIRY_TIMEOUT + Duration::from_secs(sampling_s);
        let finding = upwell_client::inquire(peer.address, &self.tls, inquiry, timeout)?;
        finding.map(Into::into).map_err(|why| Error::Unanswered { node: peer.node, why })
    }

    /// One that does not answer is left out.
    pub(crate) fn ask_of_jobs<T: DeserializeOwned + Send>(&self, peers: &[Peer], query: &JobQuery) -> Vec<(NodeId, T)> {
        with_each(peers, |peer| {
            let inquire =
                |way| upwell_client::inquire(way, &self.tls, Inquiry::Jobs(query.clone()), ANSWER_TIMEOUT).ok();
            Some((peer.node, codec::decode(&self.reach(peer, inquire)?.ok()?).ok()?))
        })
    }

    pub fn ask_all(&mut self, query: &Query) -> Result<Vec<Sighting>, Error> {
        let peers = self.peers(None)?;
        Ok(self.ask(&peers, |_| query.clone()))
    }
}
