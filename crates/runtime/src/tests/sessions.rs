use std::io::Write;

use tempfile::tempdir;
use upwell_link::frame::{self, FrameReader};
use upwell_link::{Key, tls::Tls};
use upwell_node::{Input, Output};
use upwell_protocol::SessionId;
use upwell_protocol::session::{Op, Reply, Request};
use upwell_protocol::wire::{ClientFrame, Hello, NodeFrame};

use super::rig::*;
use crate::Options;

#[test]
fn a_driver_is_heard_to_the_end_and_only_a_local_one_is_then_known_to_be_gone() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    for (mut driver, local) in [(rig.local_driver(), true), (rig.remote_driver(), false)] {
        for number in 1..=1_000 {
            driver.send(ClientFrame::Request(Request { number, within: None, confirm: false, op: Op::Flush }));
        }
        drop(driver);
        for number in 1..=1_000 {
            assert!(matches!(rig.next_input(), Input::Request { request, .. } if request.number == number));
        }
        assert!(matches!(rig.next_input(), Input::Closed { for_good, .. } if for_good == local));
    }
}

#[test]
fn a_closed_session_gets_its_replies_first() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    rig.put(&mut rig.local_driver(), 1, 9_000_000);
    for mut driver in [rig.local_driver(), rig.remote_driver()] {
        let session = driver.session;
        rig.order([values(session, &[1]), Output::Reply { session, reply: Reply::Saved(5) }, Output::Close(session)]);
        assert!(driver.read_values() == [pattern(1, 9_000_000)]);
        assert!(matches!(driver.receive(), Some(NodeFrame::Reply(Reply::Saved(5)))));
        assert!(driver.receive().is_none());
    }
}

#[test]
fn a_status_says_where_the_unix_socket_is() {
    let (dir, key) = (tempdir().unwrap(), Key::generate());
    let rig = Rig::new(dir.path(), &key);
    let mut stream = Tls::new(&key).dial(rig.at.address, TIMEOUT).unwrap();
    stream.write_all(&frame::encode(&Hello::Status { view_after: 0 })).unwrap();
    let answer = FrameReader::default().read_frame(&mut stream).unwrap();
    assert!(matches!(answer, NodeFrame::Status { socket, .. } if socket == rig.at.socket));
}

fn with_workers(temper: &str) -> Rig {
    let hello: String =
        frame::encode(&Hello::Worker(Default::default())).iter().map(|byte| format!("{byte:02x}")).collect();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/fork_server.py");
    let worker_command = ["python3", script, &hello, temper].map(Into::into).into();
    Rig::start(Options { worker_command, ..options(None, &Key::generate()) })
}

fn start_worker(rig: &Rig) -> SessionId {
    rig.order([Output::StartWorker(Default::default())]);
    hear!(rig, Input::WorkerStarted(session, _) => session)
}

#[test]
fn a_workers_death_is_noticed_though_its_child_keeps_the_socket() {
    let rig = with_workers("sturdy");
    let (closed, dying) = (start_worker(&rig), start_worker(&rig));
    rig.order([Output::Close(closed), Output::Reply { session: dying, reply: Reply::Checkpoint(Default::default()) }]);
    assert!(matches!(rig.next_input(), Input::WorkerDied { session, .. } if session == dying));
}

#[test]
fn workers_still_come_after_the_fork_server_dies() {
    let rig = with_workers("fragile");
    for _ in 0..3 {
        rig.order([Output::Reply { session: start_worker(&rig), reply: Reply::Checkpoint(Default::default()) }]);
        hear!(rig, Input::WorkerDied { .. });
    }
}
