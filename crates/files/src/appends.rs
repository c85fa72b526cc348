//! Settles an append that was not synced when its attempt ended.
//!
//! A power cut may leave it *torn*: the file has grown, but has zeros in place of the bytes from some sector on.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::apart::{apart, open};

pub const SECTOR_BYTES: u64 = 512;

/// For one that was begun when the file had this size. Returns where it is, whole and synced, unless it was not made.
pub fn find(path: &Path, size_bytes: u64, data: &[u8], claim_thread: fn()) -> io::Result<Option<u64>> {
    apart(claim_thread, || {
        let tail = read(path, size_bytes)?;
        let ends_with_sector = !tail.is_empty() && (size_bytes + tail.len() as u64).is_multiple_of(SECTOR_BYTES);
        let may_be_torn = tail.len() >= data.len() || ends_with_sector;
        let position = match memchr::memmem::find(&tail, data) {
            Some(at) => size_bytes + at as u64,
            None if may_be_torn && mend(path, size_bytes, data, &tail)? => size_bytes,
            None => return Ok(None),
        };
        open(path)?.sync_data().map(|()| Some(position))
    })
}

fn read(path: &Path, position: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (open(path)?, Vec::new());
    file.seek(SeekFrom::Start(position))?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}

/// Whether what was `found` from that position on is the data, as far as both go, but for sectors that a power cut took.
/// Another's record that only has more zeros is not.
pub fn may_be_torn_from(position: u64, data: &[u8], found: &[u8]) -> bool {
    let size_bytes = data.len().min(found.len());
    let head_bytes = size_bytes.min((SECTOR_BYTES - position % SECTOR_BYTES) as usize);
    let sectors = |bytes| -> Vec<&[u8]> {
        let (head, rest) = <[u8]>::split_at(bytes, head_bytes);
        std::iter::once(head).chain(rest.chunks(SECTOR_BYTES as usize)).collect()
    };
    let mut pairs = sectors(&found[..size_bytes]).into_iter().zip(sectors(&data[..size_bytes]));
    pairs.all(|(found, written)| found == written || found.iter().all(|it| *it == 0))
}

/// Returns false if what was `found` from that position on is something else.
fn mend(path: &Path, position: u64, data: &[u8], found: &[u8]) -> io::Result<bool> {
    let is_torn = may_be_torn_from(position, data, found);
    if is_torn {
        File::options().write(true).open(path)?.write_all_at(data, position)?;
    }
    Ok(is_torn)
}
