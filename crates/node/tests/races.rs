//! Races that last one turn or one message, which the simulator meets once in tens of thousands of seeds.

use std::net::SocketAddr;

use upwell_node::{Config, Input, Limits, Node, Output};
use upwell_protocol::session::{Op, PutKind, Reply, Request};
use upwell_protocol::*;

const SESSION: SessionId = SessionId(1);

/// Two nodes with no disks, on a perfect network.
struct Pair {
    nodes: [Node; 2],
    now: Time,
}

fn peer(index: usize) -> Peer {
    let address = SocketAddr::from(([127, 0, 0, 1], 1 + index as u16));
    Peer { node: NodeId(index as u32), incarnation: Incarnation(1 + index as u64), address }
}

impl Pair {
    fn new() -> Self {
        let cluster_config = ClusterConfig { durability: Durability::None, copies: 1, retention_s: 60, boot: None };
        let nodes = [0, 1].map(|index| {
            let (machine, resources, labels) = (index.to_string(), Resources::cpus(1), Default::default());
            let info = NodeInfo { peer: peer(index), machine, rack: None, resources, labels };
            let (found, contacts) = ((index == 0).then_some(cluster_config), vec![peer(0).address]);
            let config = Config {
                info,
                found,
                contacts,
                seed: 1,
                limits: Limits::default(),
                replays_go_first: false,
                workers_run_ahead: false,
            };
            Node::new(config, DiskImage::default(), Time(1))
        });
        let mut pair = Pair { nodes, now: Time(1) };
        pair.run();
        assert!(pair.nodes.iter().all(|node| node.status().ready));
        pair
    }

    /// For a second. Returns all that the first node does, but for its messages.
    fn run(&mut self) -> Vec<Output> {
        let mut done = Vec::new();
        for from in (0..1_000).flat_map(|_| [0, 1]) {
            let mut outputs = Vec::new();
            self.now = self.now + Duration::from_micros(500);
            self.nodes[from].poll(self.now, &mut outputs);
            for output in outputs {
                match output {
                    Output::Send { message, .. } => {
                        self.nodes[1 - from].handle(self.now, Input::Message { from: peer(from), message })
                    }
                    output => done.extend((from == 0).then_some(output)),
                }
            }
        }
        done
    }

    fn tell(&mut self, input: Input) {
        self.nodes[0].handle(self.now, input);
    }

    fn ask(&mut self, number: u64, op: Op) {
        self.tell(Input::Request { session: SESSION, request: Request { number, within: None, confirm: true, op } });
    }
}

#[test]
fn no_reply_lends_a_blob_that_is_found_damaged_in_the_same_turn() {
    for is_damaged in [false, true] {
        let mut pair = Pair::new();
        pair.tell(Input::DriverArrived { session: SESSION, resume: None });
        let welcome = pair.run().into_iter().find_map(|output| match output {
            Output::Reply { reply: Reply::Welcome { caller, .. }, .. } => Some(caller),
            _ => None,
        });
        let (id, digest) = (TaskId { caller: welcome.unwrap(), position: 0 }, Digest::default());
        let blob = Blob { id: id.blob(), size_bytes: 1 << 20, digest, rebuild_us: 0 };
        pair.tell(Input::BlobStored(blob.id, blob.size_bytes));
        let value = Value { body: Body::Blob(blob), ..Value::done() };
        pair.ask(1, Op::Put { id, value, digest, kind: PutKind::Value });
        pair.run();

        pair.ask(2, Op::Get(vec![id.result(0)]));
        if is_damaged {
            pair.tell(Input::BlobDamaged(id.blob()));
        }
        let done = pair.run();
        let lends = |output: &Output| matches!(output, Output::Reply { reply, .. } if reply.values().any(|it| it.blob().is_some()));
        assert_eq!(done.iter().any(lends), !is_damaged);
        assert_eq!(done.iter().any(|output| matches!(output, Output::Close(SESSION))), is_damaged);
    }
}

#[test]
fn a_primary_that_may_have_been_replaced_reads_no_shard_message_from_a_later_view() {
    for is_later in [false, true] {
        let mut pair = Pair::new();
        let view = pair.nodes[0].view().unwrap().version + u64::from(is_later);
        // A whole shard message of which it can make no sense, as of an answer to its successor.
        let shard_messages = vec![vec![0xff, 0xff, 0].into()];
        let message_batch = MessageBatch {
            from: ShardId(1),
            to: ShardId(0),
            view,
            acknowledged: 0,
            first: 0,
            shard_messages,
            inquiry: None,
        };
        pair.tell(Input::Message { from: peer(1), message: Message::MessageBatch(message_batch) });
        assert_eq!(pair.run().iter().any(|output| matches!(output, Output::Panicked(_))), !is_later);
    }
}
