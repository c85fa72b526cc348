//! A network, disks, and just enough of the shards' copies to answer the coordinator.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use upwell_coordinator::{Coordinator, Event};
use upwell_protocol::coordination::Message;
use upwell_protocol::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::checks;

pub const CLUSTER_CONFIG: ClusterConfig =
    ClusterConfig { durability: Durability::Disk, copies: 3, retention_s: 60, boot: None };
const FIRST_PORT: u16 = 1000;
const COPIES_INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(60);

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

enum Happening {
    Message(Peer, Message),
    Refused(SocketAddr),
    Synced(Incarnation, u64, Vec<DiskOp>),
    Timer,
    CopiesTurn(Incarnation),
}

pub struct Node {
    pub info: NodeInfo,
    pub process: Option<Coordinator>,
    pub disk: Files,
    /// What this node offers for any shard that waits for it.
    pub reach: Option<(Epoch, Lsn)>,
    pub damaged: Option<(Epoch, Lsn)>,
    pub frozen_until: Time,
    pub expulsions: u32,
    pub messages_sent: u64,
    unsynced: Vec<DiskOp>,
    /// In the machine's memory: the incarnations that have lost nothing, and the disk as the last one left it.
    incarnations: Vec<Incarnation>,
    watermark: Files,
    last_sync: Time,
    timer: Option<Time>,
}

pub struct LeftBehind {
    index: usize,
    disk: Files,
    incarnations: Vec<Incarnation>,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub now: Time,
    pub loss_percent: u64,
    pub slowest_message: Duration,
    /// How long a newcomer's takes, if not as long as the slowest message.
    pub first_sync: Option<Duration>,
    /// How long each message waits at each of these nodes' links, going either way.
    pub queues: Map<usize, Duration>,
    pub timeouts: Timeouts,
    /// Directed links that drop everything.
    pub cuts: Set<(usize, usize)>,
    pub proves_learners: bool,
    /// Every view that any node has seen.
    pub views: BTreeMap<u64, Arc<View>>,
    /// Every message that was sent, if wanted.
    pub recording: Option<Vec<(Peer, usize, Message)>>,
    cluster_config: ClusterConfig,
    agenda: BTreeMap<(Time, u64), (usize, Happening)>,
    scheduled: u64,
    random: u64,
}

impl Cluster {
    pub fn empty(seed: u64, cluster_config: ClusterConfig) -> Self {
        Cluster {
            nodes: Vec::new(),
            now: Time(1),
            loss_percent: 0,
            slowest_message: ms(1),
            first_sync: None,
            queues: Map::default(),
            timeouts: Timeouts::default(),
            cuts: Set::default(),
            proves_learners: true,
            views: BTreeMap::new(),
            recording: None,
            cluster_config,
            agenda: BTreeMap::new(),
            scheduled: 0,
            random: seed,
        }
    }

    /// A settled cluster with one node on each machine.
    pub fn of(size: usize, seed: u64) -> Self {
        Cluster::empty(seed, CLUSTER_CONFIG).grown_to(size)
    }

    pub fn grown_to(mut self, size: usize) -> Self {
        for index in self.nodes.len()..size {
            self.add(NodeId(index as u32), index, None);
        }
        self.settle();
        self
    }

    pub fn below(&mut self, limit: u64) -> u64 {
        self.random = xxh3_64(&self.random.to_le_bytes());
        self.random % limit
    }

    pub fn add(&mut self, node: NodeId, machine: usize, rack: Option<usize>) -> usize {
        self.add_labelled(node, machine, rack, None)
    }

    pub fn add_labelled(
        &mut self,
        node: NodeId,
        machine: usize,
        rack: Option<usize>,
        label: Option<(&str, &str)>,
    ) -> usize {
        let index = self.nodes.len();
        let info = NodeInfo {
            peer: Peer { node, incarnation: Incarnation(0), address: address(index) },
            machine: format!("machine-{machine}"),
            labels: label.map(|(key, value)| (key.to_owned(), value.to_owned())).into_iter().collect(),
            rack: rack.map(|rack| format!("rack-{rack}")),
            resources: Resources::cpus(1),
        };
        self.nodes.push(Node {
            info,
            process: None,
            disk: Files::new(),
            reach: Some((Epoch(1), Lsn(1))),
            damaged: None,
            frozen_until: Time(0),
            expulsions: 0,
            messages_sent: 0,
            unsynced: Vec::new(),
            incarnations: Vec::new(),
            watermark: Files::new(),
            last_sync: Time(0),
            timer: None,
        });
        self.start_with(index, (index == 0).then_some(self.cluster_config), vec![address(0)]);
        index
    }

    /// Starts the node anew, with the first few nodes as its contacts.
    pub fn restart(&mut self, index: usize) {
        self.start_with(index, None, (0..self.nodes.len().min(3)).map(address).collect());
    }

    pub fn start_with(&mut self, index: usize, found: Option<ClusterConfig>, contacts: Vec<SocketAddr>) {
        self.kill(index);
        let incarnation = Incarnation(self.below(u64::MAX));
        let node = &mut self.nodes[index];
        node.info.peer.incarnation = incarnation;
        node.incarnations.retain(|_| !node.disk.is_empty() && node.disk == node.watermark && node.reach.is_some());
        node.incarnations.push(incarnation);
        node.watermark = node.disk.clone();
        let process =
            Coordinator::new(node.info.clone(), found, contacts, node.disk.clone(), self.timeouts, 7, self.now);
        node.process = Some(process.successor_of(&node.incarnations));
        self.schedule(self.now, index, Happening::CopiesTurn(incarnation));
    }

    /// Whatever was not synced is lost.
    pub fn kill(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        (node.process, node.timer, node.frozen_until) = (None, None, Time(0));
        node.unsynced.clear();
    }

    pub fn power_off(&mut self, index: usize) {
        self.kill(index);
        self.nodes[index].incarnations.clear();
    }

    /// Kills the node, and gives it a new machine with a copy of its disk. Returns the machine that is left behind.
    pub fn move_away(&mut self, index: usize) -> LeftBehind {
        let node = &self.nodes[index];
        let left = LeftBehind { index, disk: node.disk.clone(), incarnations: node.incarnations.clone() };
        self.power_off(index);
        left
    }

    pub fn move_back(&mut self, LeftBehind { index, disk, incarnations }: LeftBehind) {
        let node = &mut self.nodes[index];
        (node.watermark, node.disk, node.incarnations) = (disk.clone(), disk, incarnations);
        self.restart(index);
    }

    pub fn isolate(&mut self, index: usize) {
        self.cuts.extend((0..self.nodes.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    pub fn deliver(&mut self, from: Peer, to: usize, message: Message) {
        self.schedule(self.now, to, Happening::Message(from, message));
    }

    pub fn propose(&mut self, index: usize, change: ShardChange) {
        self.nodes[index].process.as_mut().unwrap().propose(self.now, change);
        self.poll(index);
    }

    pub fn report_lag(&mut self, index: usize, copy: usize, how: Slowness) {
        let copy = self.peer(copy);
        self.nodes[index].process.as_mut().unwrap().report_lag(self.now, copy, how);
        self.poll(index);
    }

    /// As an operator would, by way of the node at `index`.
    pub fn forget(&mut self, index: usize, gone: usize) {
        self.nodes[index].process.as_mut().unwrap().forget(self.now, NodeId(gone as u32));
        self.poll(index);
    }

    /// Gives an operator's word to every node that runs.
    pub fn resume(&mut self) {
        for index in 0..self.nodes.len() {
            if let Some(process) = &mut self.nodes[index].process {
                process.resume(self.now);
                self.poll(index);
            }
        }
    }

    pub fn awaited(&self, index: usize) -> Option<Awaited> {
        self.nodes[index].process.as_ref()?.awaited()
    }

    /// Whether no node has a view, and so none answers.
    pub fn is_silent(&self) -> bool {
        self.nodes.iter().flat_map(|node| &node.process).all(|process| process.view().is_none())
    }

    pub fn view(&self) -> &Arc<View> {
        self.views.values().next_back().expect("the cluster has been founded")
    }

    pub fn shard(&self, home: usize) -> &ShardConfig {
        &self.view().shards[&ShardId(home as u32)]
    }

    pub fn peer(&self, index: usize) -> Peer {
        self.nodes[index].info.peer
    }

    pub fn is_listed(&self, index: usize) -> bool {
        self.view().living(self.peer(index).node) == Some(&self.nodes[index].info)
    }

    pub fn leader(&self) -> usize {
        let leads = |node: &Node| node.process.as_ref().and_then(Coordinator::leader) == Some(node.info.peer.node);
        self.nodes.iter().position(leads).expect("there is a leader")
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((at, _), (index, happening)) = entry.remove_entry();
            self.now = at;
            self.happen(index, happening);
        }
        self.now = end;
    }

    /// Returns how much simulated time it took.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < TIMEOUT, "gave up waiting:\n{}", checks::describe(self));
            self.run_for(ms(5));
        }
        self.now - start
    }

    #[track_caller]
    pub fn settle(&mut self) -> Duration {
        self.run_until(checks::is_settled)
    }

    fn schedule(&mut self, at: Time, index: usize, happening: Happening) {
        self.scheduled += 1;
        self.agenda.insert((at, self.scheduled), (index, happening));
    }

    fn happen(&mut self, index: usize, happening: Happening) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        if now < node.frozen_until {
            let thaw = node.frozen_until;
            return self.schedule(thaw, index, happening);
        }
        let Some(process) = &mut node.process else { return };
        let me = node.info.peer;
        match happening {
            Happening::Message(from, message) => process.handle_message(now, from, message),
            Happening::Refused(address) => process.handle_refused(now, address),
            Happening::Synced(incarnation, ticket, operations) if incarnation == me.incarnation => {
                for operation in operations {
                    let DiskOp::Replace { file, bytes } = operation else { panic!("unexpected {operation:?}") };
                    node.disk.insert(file, bytes);
                }
                node.watermark = node.disk.clone();
                process.handle_synced(now, ticket);
            }
            Happening::Timer => drop(node.timer.take_if(|at| *at <= now)),
            Happening::CopiesTurn(incarnation) if incarnation == me.incarnation => {
                let changes = process.view().map(|view| {
                    requests_of(view, me, &node.incarnations, [node.reach, node.damaged], self.proves_learners)
                });
                changes.into_iter().flatten().for_each(|change| process.propose(now, change));
                self.schedule(now + COPIES_INTERVAL, index, Happening::CopiesTurn(incarnation));
            }
            Happening::Synced(..) | Happening::CopiesTurn(_) => {}
        }
        self.poll(index);
    }

    fn poll(&mut self, index: usize) {
        let mut events = Vec::new();
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        process.poll(self.now, &mut events);
        let (me, view, is_newcomer) = (node.info.peer, process.view().cloned(), process.cluster().is_none());
        if let Some(at) = process.deadline().filter(|at| node.timer.is_none_or(|timer| *at < timer)) {
            node.timer = Some(at);
            self.schedule(at.max(Time(self.now.0 + 1)), index, Happening::Timer);
        }
        for event in events {
            match event {
                Event::Send { to, message } => self.send(index, usize::from(to.port() - FIRST_PORT), message),
                Event::Disk(DiskOp::Sync { ticket }) => {
                    let done = self.now
                        + if is_newcomer { self.first_sync.unwrap_or(self.slowest_message) } else { self.delay() };
                    let node = &mut self.nodes[index];
                    node.last_sync = node.last_sync.max(done);
                    let (at, operations) = (node.last_sync, std::mem::take(&mut node.unsynced));
                    self.schedule(at, index, Happening::Synced(me.incarnation, ticket, operations));
                }
                Event::Disk(operation) => self.nodes[index].unsynced.push(operation),
                Event::ViewChanged => checks::record_view(&mut self.views, view.clone().unwrap()),
                Event::Log(_) => {}
                Event::Disowned { files, .. } => {
                    let node = &mut self.nodes[index];
                    (node.disk, node.reach) = (files, None);
                    return self.start_with(index, None, Vec::new());
                }
                Event::Expelled { .. } => {
                    self.nodes[index].expulsions += 1;
                    return self.restart(index);
                }
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        assert_ne!(from, to, "a node sent a message to itself");
        self.nodes[from].messages_sent += 1;
        let sender = self.peer(from);
        if let Some(recording) = &mut self.recording {
            recording.push((sender, to, message.clone()));
        }
        if self.cuts.contains(&(from, to)) || self.below(100) < self.loss_percent {
            return;
        }
        let queueing: Duration = [from, to].iter().filter_map(|end| self.queues.get(end)).sum();
        let at = self.now + queueing + self.delay();
        if self.nodes.get(to).is_some_and(|node| node.process.is_some()) {
            self.schedule(at, to, Happening::Message(sender, message));
        } else {
            self.schedule(at, from, Happening::Refused(address(to)));
        }
    }

    fn delay(&mut self) -> Duration {
        Duration::from_micros(1 + self.below(self.slowest_message.as_micros() as u64))
    }
}

pub fn address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], FIRST_PORT + index as u16))
}

/// What the copies on node `me` would ask for, if they always had something to save and learners caught up at once.
fn requests_of(
    view: &View,
    me: Peer,
    incarnations: &[Incarnation],
    [reach, damaged]: [Option<(Epoch, Lsn)>; 2],
    proves: bool,
) -> Vec<ShardChange> {
    let mut changes = Vec::new();
    for (&shard, config) in &view.shards {
        let version = config.version;
        if config.primary == Some(me) && !config.backups.is_empty() && !config.has_settled_backups() {
            changes.push(ShardChange::Proceed { shard, version });
        }
        if config.primary == Some(me) && proves {
            changes.extend(config.learners.iter().map(|&learner| ShardChange::Prove { shard, version, learner }));
        } else if let Some(incarnation) = config.last_in_sync.get(&me.node).filter(|_| config.primary.is_none()) {
            changes.push(ShardChange::ReplicaReport {
                shard,
                version,
                from: me,
                reach,
                damaged,
                is_sure: incarnations.contains(incarnation),
            });
        }
    }
    changes
}
