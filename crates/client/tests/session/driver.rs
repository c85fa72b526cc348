use std::{net::TcpListener, os::unix::fs::FileExt, thread, time::Duration};

use upwell_client::{Ending, Error, Host, Outgoing, Plain, Session};
use upwell_protocol::session::{Notice, Op, Reply};
use upwell_protocol::wire::{Chunk, ClientFrame, NodeFrame};
use upwell_protocol::{Durability, Value};

use crate::fake::*;

fn embedded() -> (Node, Session, Wire) {
    let node = Node::alone(Place::SameMachine, Durability::None);
    let address = upwell_link::Address::Local(node.socket.clone());
    let (session, wire) = node.attach(|| Session::driver(&Plain, &address, TIMEOUT).unwrap());
    (node, session, wire)
}

#[test]
fn a_frozen_endpoint_does_not_keep_a_driver_from_the_next() {
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = Node::alone(Place::Elsewhere, Durability::Disk);
    let address = address(&[frozen.local_addr().unwrap(), node.peer.address]);
    let (session, _wire) = node.attach(|| Session::driver(&Plain, &address, TIMEOUT).unwrap());
    assert_eq!(session.node().unwrap(), node.peer.node);
}

#[test]
fn an_address_without_a_fingerprint_is_enough_for_a_user_who_has_the_key() {
    let node = Node::alone(Place::Elsewhere, Durability::Disk);
    let bare = node.peer.address.to_string().parse().unwrap();
    node.attach(|| Session::driver(&Plain, &bare, TIMEOUT).unwrap());
}

#[test]
fn a_node_that_hangs_up_as_it_begins_another_life_is_asked_again() {
    let node = Node::alone(Place::Elsewhere, Durability::Disk);
    node.is_restarting.store(true, std::sync::atomic::Ordering::Relaxed);
    node.driver();
}

#[test]
fn a_dead_address_is_an_error() {
    let dead = Node::start(1, Place::Elsewhere);
    assert!(matches!(Session::driver(&Plain, &address(&[dead.peer.address]), TIMEOUT), Err(Error::Unreachable { .. })));
}

#[test]
fn a_batch_streams_at_once_and_waits_only_at_its_end() {
    let node = Node::alone(Place::SameMachine, Durability::Disk);
    let (session, mut wire) = node.driver();
    session.begin_batch();
    let refs: Vec<_> = (0..100).map(|_| call(&session, b"").unwrap()).collect();
    let last = (0..refs.len()).map(|_| wire.request()).last().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            let flush = std::iter::repeat_with(|| wire.request_or_flush()).find(|request| request.confirm).unwrap();
            assert!(flush.number > last.number);
            wire.reply(Reply::Saved(flush.number));
        });
        session.end_batch(&Plain).unwrap();
    });
}

#[test]
fn the_tail_of_a_burst_is_sent_though_the_caller_never_comes_back() {
    let (_node, session, mut wire) = embedded();
    let refs: Vec<_> = (0..1_000).map(|_| call(&session, b"").unwrap()).collect();
    for object in &refs {
        let request = wire.request_or_flush();
        assert!(!request.confirm && matches!(request.op, Op::Submit { spec, .. } if spec.id == object.id().task));
    }
}

#[test]
fn a_ref_inside_a_value_is_held_once_and_released_with_its_last_copy() {
    let (_node, session, mut wire) = embedded();
    let mut read = || {
        let script = || {
            let number = wire.request().number;
            wire.reply(Reply::Values { number, values: vec![Value { refs: vec![object(2)], ..plain(b"") }] });
        };
        together(|| get(&session, object(1)).refs.remove(0), script).0
    };
    let first = read();
    assert!(matches!(wire.request().op, Op::Hold(held) if held == [object(2)]));
    let second = session.hold(object(2)).unwrap();
    drop(first);
    let marker = call(&session, b"").unwrap();
    assert!(matches!(wire.request().op, Op::Submit { spec, .. } if spec.id == marker.id().task));
    drop(second);
    assert!(matches!(wire.request().op, Op::Release(released) if released == [object(2)]));
}

#[test]
fn a_large_value_goes_through_shared_memory_and_its_pin_outlives_the_node() {
    let (node, session, mut wire) = embedded();
    let array = vec![7; 1 << 20];
    let payload = Outgoing { stream: vec![b"pickle"], buffers: vec![&array], ..Outgoing::default() };
    let (stored, bytes) = together(|| session.put(&Plain, &payload).unwrap(), || node.take_blob(&mut wire, 4_096));
    let Op::Put { value, .. } = wire.request().op else { panic!("expected a put") };
    let id = value.blob().unwrap().id;

    let read = |wire: &mut Wire| {
        let script = || {
            let number = wire.request().number;
            wire.send(NodeFrame::Lent { blob: id, offset: 4_096, size_bytes: bytes.len() as u64 });
            wire.reply(Reply::Values { number, values: vec![value.clone()] });
        };
        together(|| get(&session, stored.id()).buffers.remove(0), script).0
    };
    drop(read(&mut wire));
    assert!(matches!(wire.frame(), ClientFrame::Return(returned) if returned == id));

    let lent = read(&mut wire);
    drop(wire);
    assert!(matches!(session.get(&Plain, &[stored.id()], None), Err(Error::Ended(Ending::NodeGone(_)))));
    drop(session);
    assert!(lent == array);
    node.memory.write_all_at(&[8], 4_096 + bytes.len() as u64 - 1).unwrap();
    assert_eq!(std::hint::black_box(&lent).last(), Some(&8), "it is no copy");
}

#[test]
fn a_large_value_crosses_the_network_in_chunks() {
    let node = Node::alone(Place::Elsewhere, Durability::Disk);
    let (session, mut wire) = node.driver();
    let stream: Vec<u8> = (0..20_000_000u32).map(|i| (i % 251) as u8).collect();
    let client = || {
        let stored = session.put(&Plain, &Outgoing::plain(&stream)).unwrap();
        get(&session, stored.id())
    };
    let (received, ()) = together(client, || {
        let bytes = wire.take_chunks();
        let Op::Put { value, .. } = wire.save_next().op else { panic!("expected a put") };
        let (number, blob, size_bytes) = (wire.request().number, value.blob().unwrap().id, bytes.len() as u64);
        for (offset, part) in (0..).step_by(1 << 18).zip(bytes.chunks(1 << 18)) {
            wire.send(NodeFrame::Chunk(Chunk { blob, size_bytes, offset, bytes: part.to_vec().into() }));
        }
        wire.reply(Reply::Values { number, values: vec![value] });
    });
    assert!(received.stream == stream);
}

#[test]
fn each_of_many_threads_gets_its_own_answers_in_whatever_order_they_come() {
    const THREADS: u64 = 8;
    const ROUNDS: u64 = 2_000;
    let (_node, session, mut wire) = embedded();
    let ask = |asker: u64| {
        for wanted in (0..ROUNDS).map(|round| object(round * THREADS + asker)) {
            assert_eq!(get(&session, wanted).stream, &wanted.to_bytes()[..]);
        }
    };
    let clients = || thread::scope(|scope| (0..THREADS).for_each(|asker| _ = scope.spawn(move || ask(asker))));
    together(clients, || {
        for round in 0..ROUNDS {
            let mut requests: Vec<_> = (0..THREADS).map(|_| wire.request()).collect();
            requests.rotate_left((round % THREADS) as usize);
            for request in requests {
                let Op::Get(objects) = request.op else { panic!("expected a get") };
                wire.reply(Reply::Values { number: request.number, values: vec![plain(&objects[0].to_bytes())] });
            }
        }
    });
}

#[test]
fn an_interrupted_get_is_abandoned() {
    struct Impatient;
    impl Host for Impatient {
        fn is_interruptible(&self) -> bool {
            true
        }

        fn check_interrupt(&self) -> Result<(), Error> {
            Err(Error::Interrupted("Ctrl-C".into()))
        }
    }

    let (_node, session, mut wire) = embedded();
    assert!(matches!(session.get(&Impatient, &[object(1)], None), Err(Error::Interrupted(_))));
    let get = wire.request();
    assert!(matches!(wire.request().op, Op::Abandon(number) if number == get.number));
}

#[test]
fn a_timeout_holds_even_if_the_node_is_frozen() {
    let (_node, session, _wire) = embedded();
    assert!(session.get(&Plain, &[object(1)], Some(Duration::ZERO)).unwrap().is_none());
}

#[test]
fn notices_reach_a_driver_that_is_waiting_for_nothing_else() {
    let (_node, session, mut wire) = embedded();
    let notice = Notice::Warning("look out".into());
    wire.reply(Reply::Notice(notice.clone()));
    assert_eq!(session.next_notices(&Plain).unwrap(), [notice]);
    session.close();
    assert!(matches!(wire.frame(), ClientFrame::Goodbye));
    assert!(wire.has_ended());
    assert!(matches!(session.next_notices(&Plain), Err(Error::Ended(Ending::Closed))));
}

#[test]
fn a_very_long_list_is_asked_for_in_parts() {
    let objects: Vec<_> = (0..200_000).map(object).collect();
    for waits in [false, true] {
        let (_node, session, mut wire) = embedded();
        let read = || match waits {
            false => drop(session.get(&Plain, &objects, Some(TIMEOUT))),
            true => drop(session.wait(&Plain, &objects, objects.len(), None)),
        };
        let (_, request) = together(read, || (wire.request(), session.close()).0);
        let (Op::Get(part) | Op::Wait { objects: part, .. }) = request.op else { panic!("expected a read") };
        assert!(part.len() < objects.len());
    }
}

#[test]
fn very_many_refs_are_released_in_parts() {
    let (_node, session, mut wire) = embedded();
    let script = || {
        let (number, refs) = (wire.request().number, (1..100_000).map(object).collect());
        wire.reply(Reply::Values { number, values: vec![Value { refs, ..plain(b"") }] });
        assert!(matches!(wire.request().op, Op::Hold(_)));
    };
    let refs = together(|| get(&session, object(0)).refs, script).0;
    let mut left = refs.len();
    drop(refs);
    while left > 0 {
        let Op::Release(part) = wire.request().op else { panic!("expected a release") };
        assert!(part.len() <= 8_192);
        left -= part.len();
    }
}
