//! A forged write-ahead log, whose checksums are right whatever its frames say.
//!
//! The input is the number of the first segment and then the bytes of all, so a real log is a seed as it stands. Each
//! `UPWL` begins a frame, which is given its length and its checksum unless that begins with `LEAVE_UNSOUND`. The same
//! goes for its version, so that old findings stay alive.

use bytes::{Buf, BufMut};
use memchr::memmem::Finder;
use upwell_protocol::{Files, codec::FORMAT_VERSION};
use upwell_store::copies::read_logs;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::stored::{check_batch, check_snapshot};

const MAGIC: &[u8] = b"UPWL";
const LEAVE_UNSOUND: u8 = 0;

/// Where a header's fields begin.
const CHECKSUM: usize = 4;
const LENGTH: usize = 12;
const VERSION: usize = 16;
const LIFETIME: usize = 20;
const ENDS_SEGMENT: usize = 32;
const PAYLOAD: usize = 33;

pub(crate) fn check(input: &[u8]) -> bool {
    let logs = read_logs(forge(input));
    for contents in logs.values() {
        contents.snapshot.iter().for_each(|snapshot| _ = check_snapshot(snapshot));
        contents.batches.iter().for_each(|batch| _ = check_batch(batch));
    }
    !logs.is_empty()
}

/// The input that stands for these files.
pub fn seed(files: &Files) -> Option<Vec<u8>> {
    let first: u32 = files.keys().next()?.strip_suffix(".wal")?.parse().ok()?;
    Some(first.to_le_bytes().into_iter().chain(files.values().flatten().copied()).collect())
}

fn forge(mut input: &[u8]) -> Files {
    let mut files = Files::new();
    let Ok(mut number) = input.try_get_u32_le() else { return files };
    let (magic, mut segment) = (Finder::new(MAGIC), Vec::new());
    let mut close = |number: u32, segment: &mut Vec<u8>| {
        if !segment.is_empty() {
            files.insert(format!("{number:010}.wal"), std::mem::take(segment).into());
        }
    };
    while !input.is_empty() {
        let length = magic.find(&input[1..]).map_or(input.len(), |at| at + 1);
        let frame;
        (frame, input) = input.split_at(length);
        if length < PAYLOAD || frame[CHECKSUM] == LEAVE_UNSOUND {
            segment.extend_from_slice(frame);
            continue;
        }
        let incarnation = (&frame[LIFETIME..]).get_u32_le();
        if incarnation > number {
            close(std::mem::replace(&mut number, incarnation), &mut segment);
        }
        append_sound(frame, number, &mut segment);
        if frame[ENDS_SEGMENT] != 0 {
            close(number, &mut segment);
            number = number.wrapping_add(1);
        }
    }
    close(number, &mut segment);
    files
}

fn append_sound(frame: &[u8], number: u32, segment: &mut Vec<u8>) {
    let offset = segment.len();
    segment.extend_from_slice(frame);
    let frame = &mut segment[offset..];
    let payload_bytes = (frame.len() - PAYLOAD) as u32;
    (&mut frame[LENGTH..]).put_u32_le(payload_bytes);
    if frame[VERSION] != LEAVE_UNSOUND {
        (&mut frame[VERSION..]).put_u32_le(FORMAT_VERSION);
    }
    let checksum = xxh3_64_with_seed(&frame[LENGTH..], u64::from(number) << 32 | offset as u64);
    (&mut frame[CHECKSUM..]).put_u64_le(checksum);
}
