//! Finds out which of an earlier primary's appends are in their file.
//!
//! A power cut may leave one *torn*: the file has zeros in place of some of its bytes, or ends in the middle of it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::{io, thread};

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};
use upwell_files::appends::{SECTOR_BYTES, may_be_torn_from};
use upwell_node::{Placed, Unsettled};

use super::marks::{self, Batch, Mark};
use super::{MAX_DELAY, join, reopen};

/// More than others can append between a look at the size and the write that follows.
const SEARCHED_BYTES: u64 = 64 << 20;

struct Search<'a> {
    file: &'a File,
    /// Nothing from here on is that primary's.
    cap: u64,
    is_suspect: bool,
    /// There has been no power cut, so whatever was written and has gone is somebody's doing.
    has_lost_nothing: bool,
}

/// Where each is, the placed ones first. `None` if the shard has a later primary.
pub fn settle(file: &File, own: &Mark, unsettled: &Unsettled) -> io::Result<Option<Vec<Option<u64>>>> {
    let Unsettled { epoch, anchor, placed, unplaced, is_suspect } = unsettled;
    if own.has_successor(file)? {
        return Ok(None);
    }
    if placed.is_empty() && unplaced.is_empty() {
        _ = own.claim(file).and_then(|()| file.sync_all());
        return marks::cap_all(file).map(|()| Some(Vec::new()));
    }
    own.claim(file)?;
    // What this primary goes on to write can be capped only if its mark outlasts a power cut.
    let is_suspect = file.sync_all().is_err() || *is_suspect;
    let earlier = own.in_epoch(*epoch);
    if earlier.read(file)?.0.last().is_some_and(|batch| !batch.is_written) {
        thread::sleep(MAX_DELAY); // It may be about to write.
    }
    let has_lost_nothing = !is_suspect && earlier.is_of_same_mount(file)?;
    let discarded = count_discarded(file, anchor.as_ref(), placed)?;
    if discarded == 0 && !has_lost_nothing {
        make_room_for_others(file, own)?;
    }
    marks::cap_all(file)?;
    let (batches, cap) = earlier.read(file)?;
    // One that has synced anything without a mark could not be given one.
    let has_lost_all = anchor.is_none() && !earlier.is_on(file)?;
    let cap = if has_lost_all { 0 } else { cap.unwrap_or(u64::MAX) };
    let search = Search { file, cap, is_suspect, has_lost_nothing };

    let mut positions = Vec::from_iter(placed[..discarded].iter().map(|it| Some(it.position)));
    for Placed { position, bytes, .. } in &placed[discarded..] {
        positions.push(search.mend(*position, bytes, true)?.then_some(*position));
    }
    let batch_of =
        |number: u64| batches.iter().position(|it| number <= it.last).map(|at| (at, number >= batches[at].first));
    let mut from = placed.last().or(anchor.as_ref()).map_or(0, end_of);
    for group in unplaced.chunk_by(|one, other| batch_of(one.0) == batch_of(other.0)) {
        match batch_of(group[0].0) {
            Some((at, true)) => positions.extend(search.find_batch(batches[at], group)?),
            // The mark lists them no more, since the log had their places. But it had not synced those.
            Some((_, false)) => {
                for (_, bytes) in group {
                    let position = search.find(from, bytes)?;
                    from = position.map_or(from, |position| position + bytes.len() as u64);
                    positions.push(position);
                }
            }
            None => positions.extend(group.iter().map(|_| None)),
        }
    }
    Ok(Some(positions))
}

fn end_of(placed: &Placed) -> u64 {
    placed.position + placed.bytes.len() as u64
}

/// How many of the first have gone because somebody has truncated the file, and so are to stay gone.
fn count_discarded(file: &File, anchor: Option<&Placed>, placed: &[Placed]) -> io::Result<usize> {
    let ends = std::iter::once(anchor.map_or(0, end_of)).chain(placed.iter().map(end_of));
    let rewinds = placed.iter().zip(ends).enumerate().filter(|(_, (it, earlier_end))| it.position < *earlier_end);
    Ok(match (rewinds.last(), anchor) {
        (Some((index, _)), _) => index,
        (None, Some(it)) if read(file, it.position, it.bytes.len() as u64)? != it.bytes => placed.len(),
        (None, _) => 0,
    })
}

/// The file may end in the middle of another shard's line, which only that shard can complete.
fn make_room_for_others(file: &File, own: &Mark) -> io::Result<()> {
    let (size_bytes, mut end) = (file.metadata()?.len(), 0);
    for mark in marks::all(file)?.iter().filter(|it| !it.is_of_same_shard(own)) {
        if let (batches, None) = mark.read(file)? {
            end = batches.iter().filter(|it| it.is_written).map(|it| it.position + it.size_bytes).fold(end, u64::max);
        }
    }
    // A live writer's mark may be later than the first look at the size.
    if size_bytes > 0 && size_bytes.is_multiple_of(SECTOR_BYTES) && end > file.metadata()?.len() {
        fallocate(reopen(file, File::options().write(true))?, FallocateFlags::empty(), size_bytes, end - size_bytes)?;
    }
    Ok(())
}

/// Fewer only at the file's end.
fn read(file: &File, position: u64, size_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size_bytes.min(file.metadata()?.len().saturating_sub(position)) as usize];
    file.read_exact_at(&mut bytes, position).map(|()| bytes)
}

impl Search<'_> {
    /// Whether the bytes are there, or were torn there and are now whole, or are to stay gone.
    fn mend(&self, position: u64, bytes: &[u8], was_written: bool) -> io::Result<bool> {
        let found = read(self.file, position, bytes.len() as u64)?;
        let is_own = !found.is_empty() && position + found.len() as u64 <= self.cap;
        let stays_gone = was_written && self.has_lost_nothing;
        let differs =
            !bytes.starts_with(&found) && (self.has_lost_nothing || !may_be_torn_from(position, bytes, &found));
        if !is_own || differs || (stays_gone && found.len() < bytes.len()) {
            return Ok(stays_gone);
        }
        if found != bytes || self.is_suspect {
            reopen(self.file, File::options().write(true))?.write_all_at(bytes, position)?;
        }
        Ok(true)
    }

    /// The ending of another's line does not pass for them.
    fn find(&self, from: u64, bytes: &[u8]) -> io::Result<Option<u64>> {
        let tail = read(self.file, from, SEARCHED_BYTES.min(self.cap.saturating_sub(from)))?;
        let is_whole = |at: &usize| *at == 0 || tail[at - 1] == b'\n' || !bytes.ends_with(b"\n");
        Ok(memchr::memmem::find_iter(&tail, bytes).find(is_whole).map(|at| from + at as u64))
    }

    fn find_batch(&self, batch: Batch, appends: &[(u64, Bytes)]) -> io::Result<Vec<Option<u64>>> {
        let found = if batch.is_written { None } else { self.find(batch.position, &join(appends))? };
        let (mut position, mut positions) = (Some(found.unwrap_or(batch.position)), Vec::new());
        for (_, bytes) in appends {
            let is_there = position.map_or(Ok(false), |position| {
                self.mend(position, bytes, position + bytes.len() as u64 <= batch.position + batch.size_bytes)
            })?;
            positions.push(position.filter(|_| is_there));
            position = position.filter(|_| is_there).map(|position| position + bytes.len() as u64);
        }
        Ok(positions)
    }
}
