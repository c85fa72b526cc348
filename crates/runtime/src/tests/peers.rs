use std::io::Write;
use std::net::TcpStream;

use tempfile::{TempDir, tempdir};
use upwell_link::Key;
use upwell_node::{Input, Output};
use upwell_protocol::{Message, MessageBatch, ShardId};

use super::rig::*;
use crate::Options;

fn node(key: &Key) -> (Rig, TempDir) {
    let dir = tempdir().unwrap();
    (Rig::new(dir.path(), key), dir)
}

fn message_batch(to: &Rig, first: u64, size_bytes: usize) -> Output {
    let shard_messages = vec![pattern(first, size_bytes).into()];
    let message_batch = MessageBatch {
        from: ShardId(0),
        to: ShardId(0),
        view: 0,
        acknowledged: 0,
        first,
        shard_messages,
        inquiry: None,
    };
    Output::Send { to: to.at.address, message: Message::MessageBatch(message_batch) }
}

fn next_message_batch(at: &Rig, sender: &Rig) -> MessageBatch {
    let (from, message_batch) =
        hear!(at, Input::Message { from, message: Message::MessageBatch(message_batch) } => (from, message_batch));
    assert_eq!((from.node, from.address), (sender.at.node, sender.at.address));
    message_batch
}

#[test]
fn nodes_that_dial_each_other_at_once_lose_nothing() {
    let key = Key::generate();
    let (a, b) = (node(&key), node(&key));
    let sizes = [10, 20_000_000, 0, 300_000];
    for (from, to) in [(&a.0, &b.0), (&b.0, &a.0)] {
        from.order(
            (0..).zip(sizes).map(|(first, size_bytes)| message_batch(to, first, size_bytes)).collect::<Vec<_>>(),
        );
    }
    for (from, to) in [(&a.0, &b.0), (&b.0, &a.0)] {
        for (first, size_bytes) in (0..).zip(sizes) {
            assert!(next_message_batch(to, from).shard_messages == [pattern(first, size_bytes)]);
        }
    }
}

#[test]
fn a_peer_that_stops_is_refused_unasked_and_reached_again_on_its_return() {
    let key = Key::generate();
    let (a, dir) = (node(&key), tempdir().unwrap());
    // An address of its own, so that no other test takes the port meanwhile.
    let start = |listen| Rig::start(Options { listen, ..options(Some(dir.path()), &key) });
    let b = start("127.0.7.1:0".parse().unwrap());
    b.order([message_batch(&a.0, 1, 1)]);
    next_message_batch(&a.0, &b);
    let address = b.at.address;
    drop(b);
    hear!(a.0, Input::Disconnected(lost) if lost == address);
    hear!(a.0, Input::Refused(refused) if refused == address);

    let b = start(address);
    a.0.order([message_batch(&b, 2, 1)]);
    assert_eq!(next_message_batch(&b, &a.0).first, 2);
}

#[test]
fn a_peer_that_starts_a_new_life_is_heard_as_a_new_incarnation() {
    let key = Key::generate();
    let (a, b) = (node(&key), node(&key));
    b.0.order([message_batch(&a.0, 1, 1)]);
    let old = hear!(a.0, Input::Message { from, .. } => from);
    let new = b.0.restart().0.info.peer;
    b.0.order([message_batch(&a.0, 2, 1)]);
    assert_eq!(hear!(a.0, Input::Message { from, .. } => from), new);
    assert_ne!(old, new);
}

#[test]
fn strangers_are_not_heard_and_do_not_keep_peers_out() {
    let key = Key::generate();
    let (a, b, stranger) = (node(&key), node(&key), node(&Key::generate()));
    stranger.0.order([message_batch(&a.0, 1, 1)]);
    assert!(matches!(stranger.0.next_input(), Input::Disconnected(_)));
    let crowd: Vec<_> = (0..1_000).map(|_| TcpStream::connect(a.0.at.address).unwrap()).collect();
    for mut socket in crowd.iter().step_by(10) {
        let _ = socket.write_all(&pattern(22, 1_000));
    }
    b.0.order([message_batch(&a.0, 2, 1)]);
    assert_eq!(next_message_batch(&a.0, &b.0).first, 2);
}
