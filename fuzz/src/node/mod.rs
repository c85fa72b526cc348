//! Applies well-formed requests and shard messages to real nodes, whose tables are checked before every record.
//!
//! No series of requests may cause a panic, there or in any shard that they cause shard messages to, or in a replay. A
//! made-up shard message may stop shards, or be passed to and fro for ever, but it may not end a node or block its
//! loop.

mod cluster;
mod draws;
mod requests;
mod scenes;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{self, UnwindSafe, resume_unwind};
use std::sync::{Arc, Mutex, Once};

use upwell_node::{Hook, Input};
use upwell_protocol::watch::Query;
use upwell_protocol::{Command, Duration, Message, MessageBatch, ShardId, codec};
use upwell_store::tables::{Envelope, Record};

use self::cluster::{Cluster, IS_TRACED, NODES, peer};
use self::draws::Draws;
use crate::generate::generate;

const PAUSES_MS: [u64; 8] = [1, 1, 1, 20, 20, 300, 1_100, 3_000];
const RESTART: &str = "a restart that the input asked for";
/// Ends a shard message that is in one part.
const LAST_PART: u8 = 0;

/// What the hook and the input tell each other.
#[derive(Default)]
struct Shared {
    /// This shard is to panic at its next record, and so to replay its log.
    restart: Option<ShardId>,
    /// How many shard messages each shard has had from each other.
    received: BTreeMap<(ShardId, ShardId), u64>,
}

pub(crate) fn check_requests(input: &[u8]) -> bool {
    let (Cluster { panics, is_restless, .. }, has_worked) = play(input, false);
    assert!(!is_restless, "the nodes never come to rest");
    assert!(panics.iter().all(|line| line.contains(RESTART)), "{panics:#?}");
    has_worked
}

pub(crate) fn check_shard_messages(input: &[u8]) -> bool {
    hush_panics(|| play(input, true).1)
}

/// Keeps this thread's panics from the process's hook, unless they escape. libFuzzer's hook would abort at a panic that
/// a node is about to catch, and the usual one takes more memory for a backtrace than an input is allowed.
fn hush_panics<T>(work: impl FnOnce() -> T + UnwindSafe) -> T {
    thread_local!(static HUSHED: RefCell<Option<String>> = const { RefCell::new(None) });
    static HOOKED: Once = Once::new();
    HOOKED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if HUSHED.with_borrow_mut(|last| last.as_mut().map(|last| *last = info.to_string())).is_none() {
                usual(info);
            }
        }));
    });
    HUSHED.set(Some(String::new()));
    let outcome = panic::catch_unwind(work);
    let last = HUSHED.take().unwrap_or_default();
    outcome.unwrap_or_else(|_| panic!("a panic escaped: {last}"))
}

fn hook(shared: Arc<Mutex<Shared>>) -> Hook {
    Arc::new(move |tables, record, applying| {
        tables.check_invariants();
        if *IS_TRACED {
            println!("    {:?} {applying:?} {record:?}", tables.shard());
        }
        let mut shared = shared.lock().expect("nothing panics with the lock");
        for (from, channel) in tables.shard_outbox().channels() {
            shared.received.insert((tables.shard(), from), channel.received);
        }
        if let Record::ShardMessage { from, .. } = record {
            *shared.received.entry((tables.shard(), *from)).or_default() += 1;
        }
        if shared.restart.take_if(|shard| *shard == tables.shard()).is_some() {
            drop(shared);
            resume_unwind(Box::new(RESTART));
        }
    })
}

/// Returns the cluster as it ends, and whether any worker was given anything to do.
fn play(input: &[u8], forges_shard_messages: bool) -> (Cluster, bool) {
    let shared = Arc::new(Mutex::new(Shared::default()));
    let (mut cluster, mut draws) = (Cluster::start(&hook(shared.clone())), Draws::new(input));
    let mut has_worked = draws.below(2) == 1 && scenes::play(&mut cluster, 0, &mut draws).is_some();
    while !draws.is_spent() && !cluster.is_restless {
        let node = draws.below(NODES);
        let (shard, mut pause_ms) = (peer(node).node.shard(), 0);
        match draws.below(64) {
            action if action == 0 || cluster.clients.is_empty() => requests::arrive(&mut cluster, node, &mut draws),
            1 => requests::leave(&mut cluster, &mut draws),
            2 if draws.below(4) == 3 => shared.lock().expect("nothing panics with the lock").restart = Some(shard),
            3 => cluster.tell(node, Input::Command(Command::Retry(shard))),
            4 if let Ok(query) = generate::<Query>(&mut draws) => {
                drop(cluster.nodes[node].account(cluster.now, &query))
            }
            5 => _ = scenes::play(&mut cluster, node, &mut draws),
            6..8 if forges_shard_messages => forge_shard_message(&mut cluster, node, &shared, &mut draws),
            8..16 => pause_ms = PAUSES_MS[draws.below(PAUSES_MS.len())],
            _ => requests::send(&mut cluster, &mut draws),
        }
        // Otherwise the next input shares this one's turn.
        if pause_ms > 0 || draws.below(4) < 3 {
            cluster.pass(Duration::from_millis(pause_ms));
        }
        has_worked |= cluster.clients.values().any(|client| !client.steps.is_empty());
    }
    // Every client dies, and all that they held expires.
    for (session, client) in std::mem::take(&mut cluster.clients) {
        cluster.tell(client.node, Input::Closed { session, for_good: true });
    }
    (0..8).for_each(|_| cluster.pass(Duration::from_secs(1)));
    (cluster, has_worked)
}

fn forge_shard_message(cluster: &mut Cluster, node: usize, shared: &Mutex<Shared>, draws: &mut Draws) {
    let (Ok(mut message_batch), Ok(envelope)) = (generate::<MessageBatch>(draws), generate::<Envelope>(draws)) else {
        return;
    };
    let from = peer((node + 1) % NODES);
    if !draws.rarely() {
        (message_batch.from, message_batch.to, message_batch.view) = (from.node.shard(), peer(node).node.shard(), 0);
        let received = &shared.lock().expect("nothing panics with the lock").received;
        message_batch.first = received.get(&(message_batch.to, message_batch.from)).copied().unwrap_or(0);
        message_batch.shard_messages = vec![[codec::encode(&envelope), vec![LAST_PART]].concat().into()];
    }
    cluster.tell(node, Input::Message { from, message: Message::MessageBatch(message_batch) });
}
