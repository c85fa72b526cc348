use std::io::{Read, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::tempdir;
use upwell_link::tls::{self, Tls};
use upwell_link::{Key, frame, frame::FrameReader};
use upwell_node::{Input, Output};
use upwell_protocol::wire::{ClientFrame, Hello, NodeFrame};
use upwell_protocol::{Generation, PartialBlob, Piece, Purpose, Time};

use super::rig::*;
use crate::blobs::Blobs;
use crate::disk::Folder;
use crate::mailbox::{Event, Inbox, Mailbox, News};

const MB: usize = 1_000_000;

#[test]
fn three_times_the_store_can_be_put_and_then_read_at_once() {
    let rig = Rig::embedded();
    let mut driver = rig.local_driver();
    let numbers: Vec<u64> = (0..3 * STORE_BYTES / MB as u64).collect();
    numbers.iter().for_each(|number| rig.put(&mut driver, *number, MB));
    let expected: Vec<_> = numbers.iter().map(|number| pattern(*number, MB)).collect();
    for _ in 0..2 {
        assert!(rig.get(&mut driver, &numbers) == expected);
    }
}

#[test]
fn a_blob_larger_than_the_store_reaches_local_and_remote_drivers() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    let mut drivers = [rig.local_driver(), rig.remote_driver()];
    rig.put(&mut drivers[0], 1, 20 * MB);
    rig.put(&mut drivers[1], 2, MB);
    for driver in &mut drivers {
        assert!(rig.get(driver, &[1, 2, 2]) == [pattern(1, 20 * MB), pattern(2, MB), pattern(2, MB)]);
    }
}

#[test]
fn a_pin_outlives_both_its_blob_and_its_session() {
    let rig = Rig::embedded();
    let (mut reader, mut writer) = (rig.local_driver(), rig.local_driver());
    rig.put(&mut writer, 1, MB);
    rig.order([values(reader.session, &[1]), Output::RemoveBlob(blob(1))]);
    let Some(NodeFrame::Lent { offset, size_bytes, .. }) = reader.receive() else { panic!("expected a loan") };
    reader.send(ClientFrame::Goodbye);
    while reader.receive().is_some() {}
    let memory = reader.memory.take();
    drop(reader);
    (1..10).for_each(|number| rig.put(&mut writer, number, MB - 1));
    writer.memory = memory;
    assert!(writer.peek(offset, size_bytes) == pattern(1, MB));
    assert!(rig.get(&mut writer, &[1]) == [pattern(1, MB - 1)]);
}

#[test]
fn a_copy_outlives_its_original() {
    let rig = Rig::embedded();
    let mut driver = rig.local_driver();
    rig.put(&mut driver, 1, MB);
    rig.order([Output::CopyBlob { from: blob(1), to: blob(2) }, Output::RemoveBlob(blob(1))]);
    hear!(rig, Input::BlobStored(stored, _) if stored == blob(2));
    assert!(rig.get(&mut driver, &[2]) == [pattern(1, MB)]);
}

fn persist(rig: &Rig, number: u64, size_bytes: usize) {
    rig.put(&mut rig.local_driver(), number, size_bytes);
    rig.order([Output::PersistBlob { blob: blob(number), purpose: Purpose::Awaited }]);
    hear!(rig, Input::BlobPersisted(persisted) if persisted == blob(number));
}

#[test]
fn a_persisted_blob_is_found_again_and_a_reply_outruns_its_removal() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    persist(&rig, 1, 3 * MB);
    rig.put(&mut rig.local_driver(), 2, 100_000);
    assert_eq!(Vec::from_iter(rig.restart().1.blobs.into_keys()), [blob(1)]);

    let mut driver = rig.local_driver();
    rig.order([values(driver.session, &[1]), Output::RemoveBlob(blob(1))]);
    assert!(driver.read_values() == [pattern(1, 3 * MB)]);
    await_files(dir.path(), <[_]>::is_empty);
}

#[test]
fn a_replicated_blob_has_its_file_before_it_is_persisted() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    rig.put(&mut rig.local_driver(), 1, 100_000);
    rig.order([Output::ReplicateBlob(blob(1))]);
    hear!(rig, Input::BlobReplicated(replicated) if replicated == blob(1));
    assert_eq!(Vec::from_iter(rig.restart().1.blobs.into_keys()), [blob(1)]);
    assert!(rig.get(&mut rig.local_driver(), &[1]) == [pattern(1, 100_000)]);
}

fn await_files(dir: &Path, are_right: impl Fn(&[PathBuf]) -> bool) -> Vec<PathBuf> {
    let start = Instant::now();
    loop {
        let files: Vec<_> = fs::read_dir(dir.join("blobs")).unwrap().map(|entry| entry.unwrap().path()).collect();
        if are_right(&files) {
            return files;
        }
        assert!(start.elapsed() < TIMEOUT);
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_file_that_is_used_again_never_passes_for_the_blob_that_it_held() {
    let dir = tempdir().unwrap();
    let (key, the_file) = (Key::generate(), || await_files(dir.path(), |files| files.len() == 1).remove(0));
    let rig = Rig::new(dir.path(), &key);
    persist(&rig, 1, 150_000);
    let old_name = the_file();
    rig.order([Output::RemoveBlob(blob(1))]);
    await_files(dir.path(), |files| !files.contains(&old_name));
    persist(&rig, 2, 100_000);
    drop(rig);

    // As if the power had failed before the old name was taken from the disk.
    fs::copy(the_file(), old_name).unwrap();
    let folder = Folder::open(dir.path()).unwrap();
    let (mailbox, _mail) = Mailbox::new(mio::Poll::new().unwrap().registry(), mio::Token(0)).unwrap();
    let mut blobs = Blobs::open(Some(&folder), STORE_BYTES, mailbox).unwrap();
    blobs.verify_all().unwrap();
    assert_eq!(blobs.ids(), [blob(2)]);
    assert!(blobs.store.load(&blobs.get(blob(2)).unwrap()).unwrap().bytes() == pattern(2, 100_000));
}

#[test]
fn blobs_that_are_persisted_together_are_all_found_again() {
    let dir = tempdir().unwrap();
    let rig = Rig::new(dir.path(), &Key::generate());
    let (mut driver, numbers) = (rig.local_driver(), Vec::from_iter(0..50));
    numbers.iter().for_each(|number| rig.put(&mut driver, *number, 100_000));
    rig.order(numbers.iter().map(|number| Output::PersistBlob { blob: blob(*number), purpose: Purpose::Repair }));
    hear!(rig, Input::BlobPersisted(last) if last == blob(49));
    rig.restart();
    let expected: Vec<_> = numbers.iter().map(|number| pattern(*number, 100_000)).collect();
    assert!(rig.get(&mut rig.local_driver(), &numbers) == expected);
}

fn flip_a_bit(dir: &Path) {
    let path = fs::read_dir(dir.join("blobs")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&path).unwrap();
    bytes[50_000] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// A node whose one blob is on disk only, and has been damaged since start-up.
fn rotten_rig(dir: &Path) -> Rig {
    let key = Key::generate();
    persist(&Rig::new(dir, &key), 1, 100_000);
    let rig = Rig::new(dir, &key);
    drop(rig.local_driver());
    hear!(rig, Input::Closed { .. });
    flip_a_bit(dir);
    rig
}

#[test]
fn a_reply_waits_for_a_damaged_blob_to_be_stored_again() {
    let dir = tempdir().unwrap();
    let rig = rotten_rig(dir.path());
    let (mut reader, mut writer) = (rig.local_driver(), rig.local_driver());
    rig.order([values(reader.session, &[1])]);
    hear!(rig, Input::BlobDamaged(damaged) if damaged == blob(1));
    rig.put(&mut writer, 1, 100_000);
    assert!(reader.read_values() == [pattern(1, 100_000)]);
}

#[test]
fn a_damaged_blob_that_does_not_come_back_is_never_shown_and_blames_nobody() {
    let dir = tempdir().unwrap();
    let rig = rotten_rig(dir.path());
    let mut driver = rig.local_driver();
    rig.order([values(driver.session, &[1])]);
    hear!(rig, Input::BlobDamaged(damaged) if damaged == blob(1));
    hear!(rig, Input::Closed { for_good: false, .. });
    assert!(driver.receive().is_none());
}

#[test]
fn a_blob_that_was_damaged_while_the_node_was_down_is_not_found() {
    let (dir, key) = (tempdir().unwrap(), Key::generate());
    persist(&Rig::new(dir.path(), &key), 1, 100_000);
    flip_a_bit(dir.path());
    assert_eq!(Vec::from_iter(Rig::new(dir.path(), &key).restart().1.blobs.into_keys()), []);
}

#[test]
fn of_several_files_of_a_blob_the_sound_one_is_kept() {
    let (dir, key) = (tempdir().unwrap(), Key::generate());
    persist(&Rig::new(dir.path(), &key), 1, 100_000);
    let folder = Folder::open(dir.path()).unwrap().blobs();
    // A power cut can bring back the old name of a file that has since been written over.
    for suffix in (0..30).flat_map(|n| [n, u64::MAX - n]) {
        fs::write(folder.join(format!("{}-{suffix:016x}", blob(1))), [0; 4096]).unwrap();
    }
    assert_eq!(Vec::from_iter(Rig::new(dir.path(), &key).restart().1.blobs.into_keys()), [blob(1)]);
}

#[test]
fn damage_that_nobody_reads_is_found_in_the_background() {
    let dir = tempdir().unwrap();
    persist(&Rig::new(dir.path(), &Key::generate()), 1, 3 * MB);
    let (folder, poll) = (Folder::open(dir.path()).unwrap(), mio::Poll::new().unwrap());
    let (mailbox, mail) = Mailbox::new(poll.registry(), mio::Token(0)).unwrap();
    let mut blobs = Blobs::open(Some(&folder), STORE_BYTES, mailbox).unwrap();
    blobs.verify_all().unwrap();
    flip_a_bit(dir.path());

    blobs.scrub(Time(0));
    blobs.scrub(blobs.deadline().unwrap());
    assert!(matches!(mail.recv_timeout(TIMEOUT), Ok(Event::News(News::Rotten(rotten))) if rotten == blob(1)));
    blobs.rewrite(blob(1), &mut Inbox::default());
    assert!(matches!(mail.recv_timeout(TIMEOUT), Ok(Event::News(News::Damaged(_)))));
}

fn piece(number: u64, range: Range<u64>) -> Box<Piece> {
    let of = PartialBlob { download: number, blob: blob(number), generation: Generation(0) };
    Box::new(Piece {
        read: 0,
        of,
        range,
        size_bytes: 0,
        purpose: Default::default(),
        held: Duration::ZERO,
        window_bytes: 0,
    })
}

#[test]
fn blobs_of_every_size_are_relayed_piece_by_piece_in_any_order() {
    let (dirs, key) = ([(); 3].map(|()| tempdir().unwrap()), Key::generate());
    let [from, relay, to] = dirs.each_ref().map(|dir| Rig::new(dir.path(), &key));
    let (mut writer, mut reader) = (from.local_driver(), to.local_driver());
    for (number, size_bytes) in (1..).zip([100_000, 0, 3 * MB, 10 * MB, MB]) {
        from.put(&mut writer, number, size_bytes);
        let partial = piece(number, 0..0).of;
        // The first reaches beyond the end, and the last overlaps the others.
        let (half, end) = (size_bytes as u64 / 2, size_bytes as u64 + 7);
        for (ticket, range) in (0..).zip([half..end, 0..half, half / 2..half + 1]) {
            for (sender, receiver, from) in [(&from, &relay, None), (&relay, &to, Some(partial))] {
                let piece = piece(number, range.clone());
                sender.order([Output::SendPiece { to: receiver.at.address, ticket, from, piece }]);
                hear!(receiver, Input::PieceArrived(piece) if piece.size_bytes == size_bytes as u64);
                hear!(sender, Input::PieceSent { ticket: sent, has_arrived: true } if sent == ticket);
            }
        }
        to.order([Output::CompleteBlob(partial)]);
        assert!(to.get(&mut reader, &[number]) == [pattern(number, size_bytes)]);
    }
}

#[test]
fn a_large_blob_is_written_while_it_arrives_and_has_a_file_only_once_it_is_whole() {
    let (dirs, key) = ([(); 2].map(|()| tempdir().unwrap()), Key::generate());
    let [from, to] = dirs.each_ref().map(|dir| Rig::new(dir.path(), &key));
    let send = |number, range| {
        from.order([Output::SendPiece { to: to.at.address, ticket: 0, from: None, piece: piece(number, range) }]);
        hear!(to, Input::PieceArrived(_));
        to.order([Output::DraftBlob(piece(number, 0..0).of, Purpose::Awaited)]);
    };
    let is_begun = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() >= 2 << 20);
    // The last fills its pieces exactly.
    let sizes_bytes = [3 * MB, 3 * MB + 1, (3 << 20) - 16];
    for (number, size_bytes) in (0..).zip(sizes_bytes) {
        from.put(&mut from.local_driver(), number, size_bytes);
        [MB..2 * MB + MB / 2, 0..MB].into_iter().for_each(|it| send(number, it.start as u64..it.end as u64));
        let count = number.max(1) as usize;
        await_files(dirs[1].path(), |files| files.len() == count && files.iter().all(is_begun));
        let partial = piece(number, 0..0).of;
        if number == 0 {
            to.order([Output::DropPartial(partial)]);
            await_files(dirs[1].path(), <[_]>::is_empty);
            continue;
        }
        send(number, 2 * MB as u64..size_bytes as u64);
        to.order([
            Output::CompleteBlob(partial),
            Output::PersistBlob { blob: blob(number), purpose: Purpose::Awaited },
        ]);
        hear!(to, Input::BlobPersisted(persisted) if persisted == blob(number));
    }
    from.put(&mut from.local_driver(), 3, 3 * MB);
    send(3, 0..3 * MB as u64 - 1);
    await_files(dirs[1].path(), |files| files.len() == 3 && files.iter().all(is_begun));

    assert_eq!(Vec::from_iter(to.restart().1.blobs.into_keys()), [blob(1), blob(2)]);
    await_files(dirs[1].path(), |files| files.len() == 2);
    assert!(to.get(&mut to.local_driver(), &[1, 2]) == [1, 2].map(|it| pattern(it, sizes_bytes[it as usize])));
}

#[test]
fn a_piece_that_cannot_be_delivered_is_reported() {
    let (dirs, key) = ([tempdir().unwrap(), tempdir().unwrap()], Key::generate());
    let (rig, stranger) = (Rig::new(dirs[0].path(), &key), Rig::new(dirs[1].path(), &Key::generate()));
    let mut writer = rig.local_driver();
    rig.put(&mut writer, 1, MB);
    rig.order([Output::SendPiece { to: stranger.at.address, ticket: 7, from: None, piece: piece(1, 0..9) }]);
    hear!(rig, Input::PieceSent { ticket: 7, has_arrived: false });
}

#[test]
fn a_blob_from_each_of_more_nodes_than_there_may_be_streams_is_taken() {
    let (dir, key) = (tempdir().unwrap(), Key::generate());
    let (rig, tls, mut senders) = (Rig::new(dir.path(), &key), Tls::new(&key), Vec::new());
    for number in 0..1_100 {
        let mut stream = dial_for_blobs(&rig, &tls);
        let header = upwell_link::blob::encode_header(&Piece { size_bytes: 1, ..*piece(number, 0..1) });
        stream.write_all(&[&header[..], &[7]].concat()).unwrap();
        hear!(rig, Input::PieceArrived(piece) if piece.of.blob == blob(number));
        senders.push(stream);
    }
}

#[test]
fn pieces_that_have_been_ordered_outrun_the_removal_of_their_blob() {
    let (dirs, key) = ([(); 3].map(|()| tempdir().unwrap()), Key::generate());
    let [from, relay, to] = dirs.each_ref().map(|dir| Rig::new(dir.path(), &key));
    let (mut writer, mut reader) = (from.local_driver(), to.local_driver());
    for (number, size_bytes) in (1..).zip([100_000, 0, 3 * MB, 10 * MB, MB]) {
        from.put(&mut writer, number, size_bytes);
        let partial = piece(number, 0..0).of;
        let (half, end) = (size_bytes as u64 / 2, size_bytes as u64 + 1);
        let ranges = [0..half, half..end, 0..end];
        let hops = [
            (&from, &relay, None, Output::RemoveBlob(blob(number))),
            (&relay, &to, Some(partial), Output::DropPartial(partial)),
        ];
        for (sender, receiver, from, removal) in hops {
            let to = receiver.at.address;
            let send = |(ticket, range)| Output::SendPiece { to, ticket, from, piece: piece(number, range) };
            sender.order((0..).zip(ranges.clone()).map(send).chain([removal]));
            // This would take the room of the removed blob, if that were free.
            sender.put(&mut sender.local_driver(), 100 + number, size_bytes.min(MB));
            for _ in &ranges {
                hear!(receiver, Input::PieceArrived(piece) if piece.of == partial);
            }
        }
        to.order([Output::CompleteBlob(partial)]);
        assert!(to.get(&mut reader, &[number]) == [pattern(number, size_bytes)]);
    }
}

#[test]
fn a_piece_that_breaks_off_never_arrives_and_can_be_sent_again() {
    let (dir, key) = (tempdir().unwrap(), Key::generate());
    let (rig, tls) = (Rig::new(dir.path(), &key), Tls::new(&key));
    let mut reader = rig.local_driver();
    // Says whether the piece arrived, when its connection ends this far short.
    let send = |number, range: Range<usize>, cut_bytes| {
        let piece = Piece { size_bytes: MB as u64, ..*piece(number, range.start as u64..range.end as u64) };
        let mut stream = dial_for_blobs(&rig, &tls);
        stream.write_all(&upwell_link::blob::encode_header(&piece)).unwrap();
        stream.write_all(&pattern(number, MB)[range.start..range.end - cut_bytes]).unwrap();
        stream.flush().unwrap();
        stream.sock.shutdown(Shutdown::Write).unwrap();
        let is_acknowledged = stream.read_exact(&mut [0]).is_ok();
        let news = hear!(rig, news @ (Input::PieceArrived(_) | Input::PieceBroke(_)) => news);
        match news {
            Input::PieceArrived(arrived) => assert!(is_acknowledged && arrived.range == piece.range),
            _ => assert!(!is_acknowledged && matches!(news, Input::PieceBroke(of) if of == piece.of)),
        }
        is_acknowledged
    };
    for (number, cut_bytes) in (1..).zip([1, MB / 4, MB / 2]) {
        assert!(send(number, 0..MB / 2, 0));
        assert!(!send(number, MB / 2..MB, cut_bytes));

        let partial = piece(number, 0..0).of;
        let piece = piece(number, MB as u64 / 2..MB as u64);
        rig.order([Output::SendPiece { to: rig.at.address, ticket: number, from: Some(partial), piece }]);
        assert!(!hear!(rig, Input::PieceSent { has_arrived, .. } => has_arrived), "a gap was relayed");

        assert!(send(number, MB / 2..MB, 0));
        rig.order([Output::CompleteBlob(partial)]);
        assert!(rig.get(&mut reader, &[number]) == [pattern(number, MB)]);
    }
}

fn dial_for_blobs(rig: &Rig, tls: &Tls) -> tls::Stream {
    let mut stream = tls.dial(rig.at.address, TIMEOUT).unwrap();
    stream.sock.set_nodelay(true).unwrap();
    stream.write_all(&frame::encode(&Hello::Blobs)).unwrap();
    FrameReader::default().read_frame::<Hello>(&mut stream).unwrap();
    stream
}
