//! Finds the node for a driver. Each node is asked on a thread of its own, so a frozen one holds nothing up.
//! A primary that does not answer is asked through another node, since it may be only the link to it that is broken.

use std::collections::VecDeque;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use upwell_link::{Address, tls::Tls};
use upwell_protocol::wire::{ClientFrame, Hello};
use upwell_protocol::{Awaited, CallerId, Peer, Set, ShardId, View};

use super::{connection::Connection, status::status_through};
use crate::threads::alarm::Alarm;
use crate::{Error, Host, Report, Viewing, status, survey};

pub const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a new driver waits for a cluster that answers to have a node that is ready.
pub const READY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a preferred node may keep a new driver from one that is ready.
const PREFERENCE_GRACE: Duration = Duration::from_millis(200);
const ROUND: Duration = Duration::from_millis(100);
/// A node hangs up on all its callers when it begins another life. Whatever does so more often is no node.
const HANG_UPS_BORNE: usize = 5;
const NODES_PER_ROUND: usize = 4;
const NODES_PER_PROBE: usize = 2;
/// While no node answers, the cluster's names are looked up again this often.
const LOOKUP_GAP: Duration = Duration::from_secs(3);

type Answer = (Route, Result<Report, upwell_link::Error>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Route {
    endpoint: SocketAddr,
    relay: Option<SocketAddr>,
}

impl From<SocketAddr> for Route {
    fn from(endpoint: SocketAddr) -> Self {
        Route { endpoint, relay: None }
    }
}

pub struct Discovery {
    tls: Tls,
    alarm: Arc<Alarm>,
    /// Every address that has been listed or has been a member's, in the order in which to ask them.
    endpoints: VecDeque<SocketAddr>,
    address: Address,
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    looked_up_at: Instant,
    asking: Set<Route>,
    channel: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    /// The newest that any node has shown.
    view: View,
    /// The primary to which the driver was last attached.
    attached: Option<Peer>,
    /// The node through which it was, if any.
    relay: Option<SocketAddr>,
    /// The last that answered directly.
    last_reached: Option<SocketAddr>,
    answered_at: Instant,
    /// As a node has said, since the view last changed or the driver was last attached.
    awaited: Option<Awaited>,
}

impl Discovery {
    /// Attaches a new driver to a ready node: one on this machine if there is any, and else the first listed.
    pub fn join(host: &impl Host, address: &Address, alarm: &Arc<Alarm>) -> Result<(Self, Connection), Error> {
        let unreachable = |cause| match cause {
            cause @ upwell_link::Error::Io(_) => Error::Unreachable { address: address.to_string(), cause },
            cause => cause.into(),
        };
        let (mut endpoints, key) = host.block(|| Ok((address.resolve()?, address.key()?))).map_err(unreachable)?;
        endpoints.sort_by_cached_key(|endpoint| !is_on_this_machine(*endpoint));
        let tls = Tls::new(&key);
        let (mut deadline, mut told) = (Instant::now() + READY_TIMEOUT, None);
        let mut hang_ups = 0..HANG_UPS_BORNE;
        loop {
            let chosen = match host.block(|| choose(&endpoints, &tls)) {
                Err(error) if is_hang_up(&error) && hang_ups.next().is_some() => None,
                chosen => chosen.map_err(unreachable)?,
            };
            if let Some((endpoint, report, view)) = chosen {
                let mut discovery = Discovery {
                    tls: tls.clone(),
                    alarm: alarm.clone(),
                    endpoints: endpoints.iter().copied().collect(),
                    address: address.clone(),
                    lookup: None,
                    looked_up_at: Instant::now(),
                    asking: Set::default(),
                    channel: mpsc::channel(),
                    view,
                    attached: None,
                    relay: None,
                    last_reached: None,
                    answered_at: Instant::now(),
                    awaited: None,
                };
                discovery.learn_members();
                if let Some(connection) = host.block(|| discovery.attach_nearby(endpoint, &report)) {
                    return Ok((discovery, connection));
                }
            }
            host.block(|| thread::sleep(ROUND));
            host.check_interrupt()?;
            if Instant::now() >= deadline {
                // A cluster that says what it waits for will answer once that has come, as it would an earlier driver.
                let answers = || survey(endpoints.iter().copied(), &tls, Viewing::Never, STATUS_TIMEOUT);
                let awaited = host.block(|| answers().iter().find_map(|it| it.1.ok()?.status.awaited));
                match (awaited, told.take()) {
                    (None, None) => return Err(Error::NotReady { address: address.to_string() }),
                    (Some(awaited), before) if before.as_ref() != Some(&awaited) => {
                        eprintln!("upwell: warning: {}", told.insert(awaited));
                    }
                    (awaited, _) => told = awaited,
                }
                deadline = Instant::now() + READY_TIMEOUT;
            }
        }
    }

    pub fn awaited(&self) -> Option<&Awaited> {
        self.awaited.as_ref()
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn answered_at(&self) -> Instant {
        self.answered_at
    }

    /// Asks a few nodes for their view, without waiting.
    pub fn probe(&mut self) {
        self.ask_next(NODES_PER_PROBE);
    }

    /// Whether any answer so far shows that the cluster has taken the shard from the node that the driver is at, or has
    /// given up the one that it goes through.
    pub fn has_moved(&mut self, shard: ShardId) -> bool {
        while self.hear(Duration::ZERO).is_some() {}
        self.view.primary(shard) != self.attached || self.relay.is_some_and(|relay| !self.is_living(relay))
    }

    fn is_living(&self, address: SocketAddr) -> bool {
        self.view.living_nodes().any(|info| info.peer.address == address)
    }

    /// One round of looking for the shard's primary.
    pub fn rejoin(&mut self, caller: CallerId) -> Option<Connection> {
        let end = Instant::now() + ROUND;
        let mut asked = None;
        self.ask_next(NODES_PER_ROUND);
        loop {
            let primary = self.view.primary(caller.shard);
            if let Some(primary) = primary.filter(|primary| asked.replace(*primary) != Some(*primary)) {
                self.ask(primary.address.into());
            }
            let (route, report) = match self.hear(end.saturating_duration_since(Instant::now()))? {
                (route, Ok(report)) => (route, report),
                // Even a refusal may be a firewall's.
                (Route { endpoint, relay: None }, Err(upwell_link::Error::Io(_)))
                    if primary.is_some_and(|primary| primary.address == endpoint) =>
                {
                    let relay = self.last_reached.filter(|relay| *relay != endpoint && self.is_living(*relay));
                    if relay.is_some() {
                        self.ask(Route { endpoint, relay });
                    }
                    continue;
                }
                _ => continue,
            };
            let primary = self.view.primary(caller.shard).filter(|primary| primary.node == report.status.node);
            if primary.is_some_and(|primary| self.remembers(route, primary))
                && let Some(connection) = self.attach(route, &report, Some(caller))
            {
                (self.attached, self.relay, self.awaited) = (primary, route.relay, None);
                return Some(connection);
            }
        }
    }

    /// A founder that has gone on from its first disk has the same ID and address, and would say that the driver's
    /// session is lost. It gives that history up as soon as it meets one of the nodes that it has never heard of.
    fn remembers(&self, route: Route, primary: Peer) -> bool {
        let report = status_through(route.relay, route.endpoint, &self.tls, Viewing::Always, STATUS_TIMEOUT);
        report.ok().and_then(|report| report.status.view).is_some_and(|view| {
            view.living(primary.node).is_some_and(|info| info.peer == primary) || self.has_every_member(&view)
        })
    }

    /// No later view of the same history lacks any.
    fn has_every_member(&self, view: &View) -> bool {
        self.view.members.keys().all(|node| view.members.contains_key(node))
    }

    /// A member on this machine is better than a listed node on another, since it shares its memory.
    fn attach_nearby(&mut self, endpoint: SocketAddr, report: &Report) -> Option<Connection> {
        let working = self.view.working_nodes();
        let nearby = working.map(|info| info.peer.address).take_while(|_| !is_on_this_machine(endpoint));
        let nearby = nearby.filter(|address| is_on_this_machine(*address)).take(1).find_map(|address| {
            let report = status(address, &self.tls, Viewing::Never, PREFERENCE_GRACE)
                .ok()
                .filter(|report| report.status.ready)?;
            self.attach(address.into(), &report, None)
        });
        let connection = nearby.or_else(|| self.attach(endpoint.into(), report, None))?;
        self.attached = self.view.primary(connection.welcome.caller.shard);
        Some(connection)
    }

    fn attach(&self, route: Route, report: &Report, resume: Option<CallerId>) -> Option<Connection> {
        let hello = Hello::Driver { resume };
        let mut connection = Connection::local(&report.socket, &hello, None, &self.alarm)
            .or_else(|_| Connection::remote(route.relay, route.endpoint, &self.tls, &hello))
            .ok()?;
        connection.outbox.push(&ClientFrame::FollowContacts);
        Some(connection)
    }

    /// Nodes may have come back at other addresses under the same name. A lookup may hang, so it has a thread.
    fn look_up(&mut self) {
        if let Some(lookup) = self.lookup.take_if(|it| it.is_finished()) {
            self.learn(lookup.join().unwrap_or_default());
        }
        if self.lookup.is_none() && self.answered_at.max(self.looked_up_at).elapsed() > LOOKUP_GAP {
            let address = self.address.clone();
            self.lookup = thread::Builder::new().spawn(move || address.resolve().unwrap_or_default()).ok();
            self.looked_up_at = Instant::now();
        }
    }

    fn ask_next(&mut self, count: usize) {
        self.look_up();
        for _ in 0..count.min(self.endpoints.len()) {
            self.ask(self.endpoints[0].into());
            self.endpoints.rotate_left(1);
        }
    }

    fn ask(&mut self, route: Route) {
        let (answers, tls, viewing) = (self.channel.0.clone(), self.tls.clone(), Viewing::After(self.view.version));
        let status = move || status_through(route.relay, route.endpoint, &tls, viewing, STATUS_TIMEOUT);
        let ask = move || answers.send((route, status())).is_ok();
        if !self.asking.contains(&route) && thread::Builder::new().spawn(ask).is_ok() {
            self.asking.insert(route);
        }
    }

    fn hear(&mut self, timeout: Duration) -> Option<Answer> {
        let (route, mut answer) = self.channel.1.recv_timeout(timeout).ok()?;
        self.asking.remove(&route);
        if let Ok(report) = &mut answer {
            (self.answered_at, self.last_reached) = (Instant::now(), Some(route.relay.unwrap_or(route.endpoint)));
            self.awaited = report.status.awaited.take().or(self.awaited.take());
            let is_later = |view: &View| view.version > self.view.version && self.has_every_member(view);
            if let Some(view) = report.status.view.take().filter(is_later) {
                (self.view, self.awaited) = (view, None);
                self.learn_members();
            }
        }
        Some((route, answer))
    }

    fn learn_members(&mut self) {
        self.learn(self.view.listed_members().map(|member| member.info.peer.address).collect());
    }

    pub fn learn(&mut self, endpoints: Vec<SocketAddr>) {
        let mut known: Set<SocketAddr> = self.endpoints.iter().copied().collect();
        self.endpoints.extend(endpoints.into_iter().filter(|address| known.insert(*address)));
    }
}

/// The earliest of `endpoints` that is ready, `None` if some answer but none is ready, and else why none answers.
fn choose(endpoints: &[SocketAddr], tls: &Tls) -> Result<Option<(SocketAddr, Report, View)>, upwell_link::Error> {
    let answers = survey(endpoints.iter().copied(), tls, Viewing::Always, STATUS_TIMEOUT);
    let rank = |endpoint| endpoints.iter().position(|listed| *listed == endpoint);
    let mut unheard = endpoints.to_vec();
    let mut deadline = Instant::now() + 2 * STATUS_TIMEOUT;
    let mut best = Err(upwell_link::Error::Io(std::io::ErrorKind::TimedOut.into()));
    while let Ok((endpoint, answer)) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        unheard.retain(|listed| *listed != endpoint);
        best = match (best, answer) {
            (Ok(Some((ours, report, view))), _) if rank(ours) < rank(endpoint) => Ok(Some((ours, report, view))),
            (_, Ok(report))
                if report.status.ready
                    && let Some(view) = report.status.view.clone() =>
            {
                deadline = deadline.min(Instant::now() + PREFERENCE_GRACE);
                Ok(Some((endpoint, report, view)))
            }
            (Err(_), Ok(_)) => Ok(None),
            (Err(earlier), Err(error)) if error.is_mismatch() || !(earlier.is_mismatch() || is_hang_up(&earlier)) => {
                Err(error)
            }
            (best, _) => best,
        };
        if matches!(&best, Ok(Some((chosen, ..))) if unheard.iter().all(|other| rank(*other) > rank(*chosen))) {
            break;
        }
    }
    best
}

fn is_on_this_machine(endpoint: SocketAddr) -> bool {
    UdpSocket::bind((endpoint.ip(), 0)).is_ok()
}

fn is_hang_up(error: &upwell_link::Error) -> bool {
    matches!(error, upwell_link::Error::Io(cause) if [BrokenPipe, ConnectionReset, UnexpectedEof].contains(&cause.kind()))
}
