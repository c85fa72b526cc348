//! Real nodes, with a network and disks that take no time and lose nothing.

use std::collections::{BTreeMap, VecDeque};
use std::{env, net::SocketAddr, sync::Arc, sync::LazyLock};

use upwell_node::{Config, Hook, Input, Limits, Node, Output};
use upwell_protocol::session::{Reply, Request};
use upwell_protocol::{
    CallerId, ClusterConfig, DiskImage, DiskOp, Durability, Duration, Incarnation, NodeId, NodeInfo, Peer, Resources,
    SessionId, Spec, TaskId, Time, UNIT,
};

pub const NODES: usize = 2;
const CPUS: u32 = 2;
/// Short enough to pass within one input.
const RETENTION_S: u32 = 4;
/// Small enough that a few requests cause snapshots, shard messages in parts and encoded work items.
const UNIT_BYTES: usize = 128;
/// Nodes that are still talking after this, with no time passing, would go on for ever.
const MAX_ROUNDS: usize = 1_000;

pub static IS_TRACED: LazyLock<bool> = LazyLock::new(|| env::var_os("FUZZ_TRACE").is_some());

/// A driver or a worker, as far as its node has told it things.
#[derive(Clone)]
pub struct Client {
    pub node: usize,
    pub caller: Option<CallerId>,
    pub requests: u64,
    /// Those that it has been given, and has not finished.
    pub steps: Vec<Arc<Spec>>,
}

pub struct Cluster {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub clients: BTreeMap<SessionId, Client>,
    /// The lines that the nodes have logged about panics.
    pub panics: Vec<String>,
    /// The nodes have been left talking to each other without end.
    pub is_restless: bool,
    inbox: VecDeque<(usize, Input)>,
    sessions: u64,
}

pub fn peer(node: usize) -> Peer {
    let address = SocketAddr::from(([127, 0, 0, 1], node as u16));
    Peer { node: NodeId(node as u32), incarnation: Incarnation(1 + node as u64), address }
}

fn config(node: usize) -> Config {
    let resources = Resources { other: [("GPU".into(), UNIT), ("a".into(), UNIT)].into(), ..Resources::cpus(CPUS) };
    let info = NodeInfo { peer: peer(node), machine: node.to_string(), rack: None, resources, labels: BTreeMap::new() };
    let limits = Limits {
        message_bytes: UNIT_BYTES,
        snapshot_after_bytes: 8 * UNIT_BYTES,
        open_work_items: 2,
        ..Limits::default()
    };
    Config {
        info,
        found: (node == 0).then_some(ClusterConfig {
            durability: Durability::Disk,
            copies: 1,
            retention_s: RETENTION_S,
            boot: None,
        }),
        contacts: (0..node).map(|other| peer(other).address).collect(),
        seed: 0,
        limits,
        replays_go_first: true,
        workers_run_ahead: true,
    }
}

impl Cluster {
    pub fn start(hook: &Hook) -> Self {
        let (now, clients, panics, is_restless, inbox, sessions) = Default::default();
        let nodes = (0..NODES).map(|node| Node::new(config(node), DiskImage::default(), now).with_hook(hook.clone()));
        let mut cluster = Cluster { now, nodes: nodes.collect(), clients, panics, is_restless, inbox, sessions };
        while !cluster.nodes.iter().all(|node| node.status().ready) {
            cluster.pass(Duration::from_millis(50));
        }
        cluster
    }

    pub fn open_session(&mut self, node: usize) -> SessionId {
        self.sessions += 1;
        self.clients.insert(SessionId(self.sessions), Client { node, caller: None, requests: 0, steps: Vec::new() });
        SessionId(self.sessions)
    }

    pub fn worker_of(&self, step: TaskId) -> Option<SessionId> {
        self.clients.iter().find(|(_, client)| client.steps.iter().any(|spec| spec.id == step)).map(|(id, _)| *id)
    }

    pub fn request(&mut self, session: SessionId, request: Request) {
        let Some(&Client { node, .. }) = self.clients.get(&session) else { return };
        self.tell(node, Input::Request { session, request });
    }

    pub fn tell(&mut self, node: usize, input: Input) {
        if *IS_TRACED && !matches!(input, Input::Message { .. } | Input::Synced { .. }) {
            println!("{:?} n{node} {input:?}", self.now);
        }
        self.nodes[node].handle(self.now, input);
    }

    /// Lets time pass, and then all that follows happen.
    pub fn pass(&mut self, span: Duration) {
        self.now = self.now + span;
        for _ in 0..MAX_ROUNDS {
            std::mem::take(&mut self.inbox).into_iter().for_each(|(node, input)| self.tell(node, input));
            for node in 0..NODES {
                let mut outputs = Vec::new();
                self.nodes[node].poll(self.now, &mut outputs);
                outputs.into_iter().for_each(|output| self.perform(node, output));
            }
            if self.inbox.is_empty() && self.nodes.iter().all(|node| node.deadline().is_none_or(|at| at > self.now)) {
                return;
            }
        }
        assert!(!self.inbox.is_empty(), "a node's deadline stays in the past");
        self.is_restless = true;
    }

    fn perform(&mut self, node: usize, output: Output) {
        let input = match output {
            Output::Send { to, message } => {
                return self.inbox.push_back((to.port().into(), Input::Message { from: peer(node), message }));
            }
            Output::Disk(volume, DiskOp::Sync { ticket }) => Input::Synced { volume, ticket },
            Output::Replay(replay) => Input::Replayed(replay.run()),
            Output::PersistBlob { blob, .. } | Output::ReplicateBlob(blob) => Input::BlobPersisted(blob),
            Output::StartWorker(variables) => Input::WorkerStarted(self.open_session(node), variables),
            Output::Dismiss(session) if self.clients.remove(&session).is_some() => {
                Input::Closed { session, for_good: false }
            }
            Output::Close(session) => return drop(self.clients.remove(&session)),
            Output::Reply { session, reply } => return self.hear(session, reply),
            Output::Panicked(line) => return self.panics.push(line),
            Output::Restart { reason, .. } => panic!("a node restarts, since {reason}"),
            _ => return,
        };
        self.inbox.push_back((node, input));
    }

    fn hear(&mut self, session: SessionId, reply: Reply) {
        let Some(client) = self.clients.get_mut(&session) else { return };
        match reply {
            Reply::Welcome { caller, applied, .. } => (client.caller, client.requests) = (Some(caller), applied),
            Reply::Run(run) => client.steps.push(run.spec),
            Reply::DispatchBatch(runs) => client.steps.extend(runs.into_iter().map(|run| run.spec)),
            _ => {}
        }
    }
}
