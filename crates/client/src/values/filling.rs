//! Writes a blob to the room that its node has granted. Most of the time goes to new pages, which threads can share.

use std::mem::MaybeUninit;
use std::{io, thread};

use bytes::Bytes;
use upwell_session::Role;

use crate::Mutex;
use crate::transport::memory::Memory;

/// Copying more than this takes long enough to be worth a thread.
const LONG_COPY_BYTES: usize = 2 << 20;
/// A thread takes so much at a time, and is started only for as much.
const SHARE_BYTES: usize = 16 << 20;
const MAX_THREADS: usize = 8;

enum Job<'a> {
    Share { offset: u64, parts: Vec<&'a [u8]> },
    Keep { room: &'a mut [MaybeUninit<u8>], parts: Vec<&'a [u8]> },
}

/// Returns a copy, if it may have to be sent again: a node may reuse the room before the blob is saved.
pub fn fill(memory: &Memory, offset: u64, pieces: &[&[u8]], role: Role) -> io::Result<Option<Bytes>> {
    let (size_bytes, must_keep) = (pieces.iter().map(|piece| piece.len()).sum(), role == Role::RoamingDriver);
    if role == Role::Worker || size_bytes <= LONG_COPY_BYTES {
        return memory.write(offset, pieces).map(|()| must_keep.then(|| pieces.concat().into()));
    }
    let (mut kept, shares) =
        (Box::new_uninit_slice(if must_keep { size_bytes } else { 0 }), shares_of(pieces, SHARE_BYTES));
    let mut jobs: Vec<_> =
        kept.chunks_mut(SHARE_BYTES).zip(shares.clone()).map(|(room, parts)| Job::Keep { room, parts }).collect();
    jobs.extend((offset..).step_by(SHARE_BYTES).zip(shares).map(|(offset, parts)| Job::Share { offset, parts }));
    let threads = jobs.len().min(MAX_THREADS).min(thread::available_parallelism().map_or(1, usize::from));
    let jobs = Mutex::new(jobs);
    let work = || std::iter::from_fn(|| jobs.lock().pop()).try_for_each(|job| job.run(memory));
    thread::scope(|scope| {
        let helpers: Vec<_> =
            (1..threads).filter_map(|_| thread::Builder::new().spawn_scoped(scope, work).ok()).collect();
        work()?;
        helpers.into_iter().try_for_each(|helper| helper.join().expect("it only copies"))
    })?;
    drop(jobs);
    // SAFETY: every job has been run, and each has filled its chunk with a share of that size.
    Ok(must_keep.then(|| unsafe { kept.assume_init() }.into()))
}

impl Job<'_> {
    fn run(self, memory: &Memory) -> io::Result<()> {
        match self {
            Job::Share { offset, parts } => memory.copy_in(offset, &parts),
            Job::Keep { mut room, parts } => {
                for part in parts {
                    room.split_off_mut(..part.len()).expect("a share fits its chunk").write_copy_of_slice(part);
                }
                Ok(())
            }
        }
    }
}

/// The same bytes, in runs of `share_bytes` but for the last.
fn shares_of<'a>(pieces: &[&'a [u8]], share_bytes: usize) -> Vec<Vec<&'a [u8]>> {
    let (mut shares, mut room_bytes) = (Vec::<Vec<_>>::new(), 0);
    for mut piece in pieces.iter().copied() {
        while !piece.is_empty() {
            if room_bytes == 0 {
                shares.push(Vec::new());
                room_bytes = share_bytes;
            }
            let (part, rest) = piece.split_at(piece.len().min(room_bytes));
            shares.last_mut().expect("one has been begun").push(part);
            (piece, room_bytes) = (rest, room_bytes - part.len());
        }
    }
    shares
}

#[test]
fn shares_are_full_wherever_the_pieces_end() {
    let shares = shares_of(&[b"a", b"", b"bcdefgh", b"i", b"j"], 3);
    assert_eq!(shares.iter().map(|parts| parts.concat()).collect::<Vec<_>>(), [&b"abc"[..], b"def", b"ghi", b"j"]);
}
