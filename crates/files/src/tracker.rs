//! Finds what has changed in a work item's files. It keeps a digest of each block, and none of their bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{SeekFrom, seek};
use xxhash_rust::xxh3::xxh3_128;

use crate::apart::{apart, open};
use crate::changes::{Entry, Record};
use crate::{Disks, OwnedFiles};

const BLOCK_BYTES: usize = 16 << 10;
const READ_BYTES: usize = 16 * BLOCK_BYTES;
/// A file that was changed more lately than this may change again and keep its dates.
const CLOCK_GRAIN: Duration = Duration::from_millis(20);
/// The digest of any run of zeros, which is what a file holds until it is written.
const ZEROS: u128 = 0;

#[derive(Clone, Debug)]
struct Known {
    entry: Entry,
    /// Its last change, if no other could have the same date. While it has this, it need not be read.
    changed: Option<SystemTime>,
    digests: Vec<u128>,
}

/// Each link that it gives follows from all that it gave before. If one is lost, begin another chain with a new
/// tracker.
#[derive(Clone, Debug, Default)]
pub struct Tracker {
    known: BTreeMap<PathBuf, Known>,
    /// The files that have yet to be read, each with how far it has been.
    unread: VecDeque<(PathBuf, u64)>,
    /// The beginning of the next link.
    records: Vec<u8>,
}

impl Tracker {
    /// Looks for changes, which `next_link` then gives. It opens none of the files.
    pub fn look(&mut self, owned_files: &OwnedFiles, disks: &Disks) -> io::Result<()> {
        let found = owned_files.at_risk(disks);
        for (path, _) in self.known.extract_if(.., |path, _| !found.contains_key(path)) {
            Record::Gone(path.as_os_str().as_bytes()).append_to(&mut self.records);
        }
        let (mapped, now) = (if found.is_empty() { BTreeSet::new() } else { writable_maps()? }, SystemTime::now());
        for (path, metadata) in found {
            let entry = Entry::of(&path, &metadata, mapped.contains(&path));
            let changed = UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
            let before = self.known.remove(&path);
            if before.as_ref().is_none_or(|it| it.entry != entry) {
                entry.append_to(&path, &mut self.records);
            }
            let is_as_read = before.as_ref().is_some_and(|it| it.entry == entry && it.changed == Some(changed));
            if !is_as_read && entry.size_bytes > 0 {
                self.unread.push_back((path.clone(), 0));
            }
            let mut digests = before.map(|it| it.digests).unwrap_or_default();
            digests.resize(entry.size_bytes.div_ceil(BLOCK_BYTES as u64) as usize, ZEROS);
            // A store to a map need leave no date.
            let changed = (!entry.is_mapped && changed + CLOCK_GRAIN < now).then_some(changed);
            self.known.insert(path, Known { entry, changed, digests });
        }
        Ok(())
    }

    /// It has little more than `max_bytes`, and is empty once all has been given. `claim_thread` is called on any
    /// thread that is started for this.
    pub fn next_link(&mut self, max_bytes: usize, claim_thread: fn()) -> io::Result<Vec<u8>> {
        let mut link = std::mem::take(&mut self.records);
        if self.unread.is_empty() {
            return Ok(link);
        }
        apart(claim_thread, || {
            while link.len() < max_bytes
                && let Some((path, offset)) = self.unread.pop_front()
            {
                let known = self.known.get_mut(&path).expect("it was found by the last look");
                let read = open(&path).and_then(|file| known.read(&path, &file, offset, &mut link, max_bytes));
                let offset = read.map_err(|it| io::Error::new(it.kind(), format!("{}: {it}", path.display())))?;
                if offset < known.entry.size_bytes {
                    self.unread.push_front((path, offset));
                }
            }
            Ok(link)
        })
    }

    /// All that the chain holds so far.
    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.known.keys().map(PathBuf::as_path)
    }

    /// The sizes of the files that the last look found, holes and all.
    pub fn listed_bytes(&self) -> u64 {
        self.known.values().map(|known| known.entry.size_bytes).sum()
    }

    /// About what a new chain would take.
    pub fn whole_bytes(&self) -> usize {
        let blocks = |known: &Known| known.digests.iter().filter(|digest| **digest != ZEROS).count();
        let bytes = |known: &Known| (blocks(known) * BLOCK_BYTES).min(known.entry.size_bytes as usize);
        self.known.iter().map(|(path, known)| path.as_os_str().len() + size_of::<Entry>() + bytes(known)).sum()
    }
}

impl Known {
    /// Adds the changed blocks from `offset` on, until the link is full. Returns how far it has come.
    fn read(&mut self, path: &Path, file: &File, mut offset: u64, link: &mut Vec<u8>, max: usize) -> io::Result<u64> {
        let (mut buffer, mut is_named) = (vec![0; READ_BYTES.min(self.entry.size_bytes as usize)], false);
        while offset < self.entry.size_bytes && link.len() < max {
            let piece = &mut buffer[..READ_BYTES.min((self.entry.size_bytes - offset) as usize)];
            let (start, first_block) = (offset, offset as usize / BLOCK_BYTES);
            offset += piece.len() as u64;
            let digests = &mut self.digests[first_block..][..piece.len().div_ceil(BLOCK_BYTES)];
            if digests.iter().all(|digest| *digest == ZEROS) && is_hole(file, start, offset) {
                continue;
            }
            file.read_exact_at(piece, start)?;
            for (place, (block, known)) in piece.chunks(BLOCK_BYTES).zip(digests).enumerate() {
                static BLANK: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
                let digest = if *block == BLANK[..block.len()] { ZEROS } else { xxh3_128(block) };
                if std::mem::replace(known, digest) != digest {
                    if !std::mem::replace(&mut is_named, true) {
                        self.entry.append_to(path, link);
                    }
                    Record::Block(start + (place * BLOCK_BYTES) as u64, block).append_to(link);
                }
            }
        }
        Ok(offset)
    }
}

fn is_hole(file: &File, start: u64, end: u64) -> bool {
    seek(file, SeekFrom::Data(start)).map_or_else(|error| error == rustix::io::Errno::NXIO, |data| data >= end)
}

fn writable_maps() -> io::Result<BTreeSet<PathBuf>> {
    let table = upwell_proc::maps::read("self")?;
    Ok(upwell_proc::maps::lines(&table).filter_map(|line| line.written_path()).map(PathBuf::from).collect())
}
