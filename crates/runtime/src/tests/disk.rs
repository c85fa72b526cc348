use tempfile::tempdir;
use upwell_link::Key;
use upwell_node::{Input, Output};
use upwell_protocol::{DiskOp, Volume};

use super::rig::*;
use crate::Error;

fn append(file: &str, bytes: &[u8]) -> Output {
    Output::Disk(Volume::Log, DiskOp::Append { file: file.into(), bytes: bytes.to_vec().into() })
}

fn sync(ticket: u64) -> Output {
    Output::Disk(Volume::Log, DiskOp::Sync { ticket })
}

#[test]
fn the_next_incarnation_finds_what_was_synced_and_then_only_zeros() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    let mut expected = pattern(9, 5_000);
    rig.order([
        append("kept", b"overwritten"),
        append("gone", b"soon"),
        Output::Disk(Volume::Log, DiskOp::Replace { file: "kept".into(), bytes: expected.clone().into() }),
        Output::Disk(Volume::Log, DiskOp::Remove { file: "gone".into() }),
    ]);
    for (ticket, size_bytes) in (1..).zip([1, 3_191, 4_096, 700, 1_000_003, 131_072, 5]) {
        let bytes = pattern(ticket, size_bytes);
        rig.order([append("kept", &bytes), sync(ticket)]);
        hear!(rig, Input::Synced { volume: Volume::Log, ticket: synced } if synced == ticket);
        expected.extend(bytes);
    }
    let (config, disk) = rig.restart();
    assert_eq!((config.found, config.info.peer.address), (None, rig.at.address));
    assert_eq!(disk.log.keys().collect::<Vec<_>>(), ["kept"]);
    let (found, rest) = disk.log["kept"].split_at(expected.len());
    assert!(found == expected && rest.iter().all(|byte| *byte == 0));
}

#[test]
fn appends_keep_their_order_whether_the_loop_or_the_thread_writes_them_and_however_the_incarnation_ends() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    let mut expected = Vec::new();
    for ticket in 1..=600 {
        // Most are small enough for the loop. The large ones, and the file's growth, need the thread.
        let bytes = pattern(ticket, if ticket % 97 == 0 { 100_000 } else { 900 });
        rig.order([append("log", &bytes), sync(ticket)]);
        expected.extend(bytes);
        if ticket % 7 == 0 {
            hear!(rig, Input::Synced { ticket: synced, .. } if synced == ticket);
        }
    }
    let (_, disk) = rig.restart();
    let (found, rest) = disk.log["log"].split_at(expected.len());
    assert!(found == expected && rest.iter().all(|byte| *byte == 0));
}

#[test]
fn a_failed_write_stops_the_node() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    rig.order([append("no/such/folder", b"x"), sync(1)]);
    assert!(matches!(rig.outcome(), Err(Error::Disk { .. })));
}

#[test]
fn an_embedded_node_answers_syncs_without_a_disk() {
    let rig = Rig::embedded();
    rig.order([append("log", b"x"), sync(7)]);
    hear!(rig, Input::Synced { ticket: 7, .. });
}
