//! A disk that keeps exactly the promises of [`DiskOp`], and no more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use upwell_protocol::{BlobId, DiskImage, DiskOp, DiskSpace, Files, Time, Volume};

use crate::rng::Rng;
use crate::workload::BLOB_BYTES;

const MAX_TRAILING_ZEROS: usize = 600;
/// More than a frame can repair by itself.
const SPOILT_BYTES: usize = 16;
const RESERVE_BYTES: u64 = 8 * BLOB_BYTES;

/// What happens to a disk while its node is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Emptied,
    /// It is swapped for the copy that was last taken of it.
    Old,
    /// The same, for a founder that is then started as it first was, with no contacts.
    First,
    FlippedBits,
    /// A few bytes go bad, this far into the log.
    InLog {
        percent: usize,
    },
}

type Folder = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Default)]
struct Drive {
    lasting: Folder,
    unsynced: VecDeque<DiskOp>,
    last_append_bytes: BTreeMap<String, usize>,
}

#[derive(Clone, Default)]
pub struct Disk {
    drives: [Drive; 2],
    pub blobs: BTreeMap<BlobId, Bytes>,
    /// Those of them that are only in the page cache.
    pub cached_blobs: BTreeSet<BlobId>,
    /// Blobs whose bytes no longer match their checksums, which nobody has noticed yet.
    pub rotten: BTreeSet<BlobId>,
    /// The most that it holds, and until when.
    capacity: (usize, Time),
    /// How many new values it takes, if it is measured.
    pub most_blobs: Option<u64>,
}

fn apply(folder: &mut Folder, op: DiskOp) {
    match op {
        DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes } => {
            folder.entry(file).or_default().extend_from_slice(&bytes)
        }
        DiskOp::Replace { file, bytes } => drop(folder.insert(file, bytes.to_vec())),
        DiskOp::Remove { file } => drop(folder.remove(&file)),
        DiskOp::Sync { .. } => {}
    }
}

pub fn written_bytes(op: &DiskOp) -> usize {
    match op {
        DiskOp::Append { bytes, .. } | DiskOp::Write { bytes, .. } | DiskOp::Replace { bytes, .. } => bytes.len(),
        DiskOp::Remove { .. } | DiskOp::Sync { .. } => 0,
    }
}

impl Drive {
    fn lose_power(&mut self, rng: &mut Rng) {
        let survival_percent = rng.pick(&[0, 50, 90]);
        // An append that was lost still took its place in the file, so any later one lands beyond a hole.
        let mut holes: BTreeMap<String, usize> = BTreeMap::new();
        for op in self.unsynced.drain(..) {
            let survives = rng.percent(survival_percent);
            match op {
                DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes } => {
                    let torn_bytes = if rng.percent(30) { rng.within(0..=bytes.len()) } else { 0 };
                    let kept_bytes = if survives { bytes.len() } else { torn_bytes };
                    let hole_bytes = holes.entry(file.clone()).or_default();
                    if kept_bytes > 0 {
                        let contents = self.lasting.entry(file).or_default();
                        contents.resize(contents.len() + std::mem::take(hole_bytes), 0);
                        contents.extend_from_slice(&bytes[..kept_bytes]);
                    }
                    *hole_bytes += bytes.len() - kept_bytes;
                }
                op if survives => apply(&mut self.lasting, op),
                _ => {}
            }
        }
    }

    /// What a process that starts now finds. Starting syncs whatever an earlier process left in the page cache.
    fn mount(&mut self) -> Files {
        self.unsynced.drain(..).for_each(|op| apply(&mut self.lasting, op));
        self.lasting.iter().map(|(name, bytes)| (name.clone(), Bytes::from(bytes.clone()))).collect()
    }
}

impl Disk {
    pub fn with_coordinator(files: Files) -> Self {
        let mut disk = Disk::default();
        disk.drives[Volume::Coordinator as usize].lasting.extend(files.into_iter().map(|(name, it)| (name, it.into())));
        disk
    }

    pub fn write(&mut self, volume: Volume, op: DiskOp) {
        let drive = &mut self.drives[volume as usize];
        if let DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes } = &op {
            drive.last_append_bytes.insert(file.clone(), bytes.len());
        }
        drive.unsynced.push_back(op);
    }

    pub fn fill(&mut self, room_bytes: usize, until: Time) {
        self.capacity = (self.taken_bytes() + room_bytes, until);
    }

    /// `None` unless the disk is nearly full.
    pub fn room_bytes(&self, now: Time) -> Option<usize> {
        let (capacity_bytes, until) = self.capacity;
        (now < until).then(|| capacity_bytes.saturating_sub(self.taken_bytes()))
    }

    pub fn measure(&self, disk: u64) -> Option<DiskSpace> {
        let blob_bytes = self.blobs.len() as u64 * BLOB_BYTES;
        let free_bytes = (self.most_blobs? * BLOB_BYTES + 2 * RESERVE_BYTES).saturating_sub(blob_bytes);
        Some(DiskSpace {
            disk,
            free_bytes,
            reserve_bytes: RESERVE_BYTES,
            used_bytes: blob_bytes,
            blob_bytes,
            ..DiskSpace::default()
        })
    }

    fn taken_bytes(&self) -> usize {
        let unsynced = self.drives.iter().flat_map(|drive| &drive.unsynced).map(written_bytes);
        self.used_bytes() + unsynced.chain(self.blobs.values().map(Bytes::len)).sum::<usize>()
    }

    /// Completes the oldest sync that was asked for.
    pub fn sync(&mut self, volume: Volume) {
        let drive = &mut self.drives[volume as usize];
        while let Some(op) = drive.unsynced.pop_front().filter(|op| !matches!(op, DiskOp::Sync { .. })) {
            apply(&mut drive.lasting, op);
        }
    }

    /// The process is gone, with the operations that it had queued but not yet made.
    pub fn lose_queues(&mut self, rng: &mut Rng) {
        for drive in &mut self.drives {
            let queued = drive.unsynced.split_off(rng.within(0..=drive.unsynced.len()));
            drive.unsynced.extend(queued.into_iter().filter(|op| matches!(op, DiskOp::Write { .. })));
        }
    }

    /// Whether the page cache has any of the log that the disk lacks.
    pub fn has_cached_tail(&self) -> bool {
        self.drives[Volume::Log as usize].unsynced.iter().any(|op| matches!(op, DiskOp::Write { .. }))
    }

    pub fn lose_power(&mut self, rng: &mut Rng) {
        self.drives.iter_mut().for_each(|drive| drive.lose_power(rng));
        for blob in std::mem::take(&mut self.cached_blobs).into_iter().filter(|_| rng.percent(70)) {
            self.remove_blob(blob);
        }
    }

    pub fn remove_blob(&mut self, blob: BlobId) {
        self.blobs.remove(&blob);
        self.cached_blobs.remove(&blob);
        self.rotten.remove(&blob);
    }

    /// Files that were appended to may have been given room in advance. Those that go through the page cache are not.
    pub fn pad(&mut self, volume: Volume, file: &str, rng: &mut Rng) {
        let is_cached = volume == Volume::Log && self.has_cached_tail();
        if let Some(contents) = self.drives[volume as usize].lasting.get_mut(file).filter(|_| !is_cached) {
            contents.resize(contents.len() + rng.within(0..=MAX_TRAILING_ZEROS), 0);
        }
    }

    pub fn flip_bits(&mut self, rng: &mut Rng) {
        let files = self.drives.iter_mut().flat_map(|drive| drive.lasting.values_mut());
        for contents in files.filter(|contents| !contents.is_empty()) {
            if rng.percent(50) {
                let at = rng.below(contents.len());
                // A log's frame can repair one word, but not two.
                let (bit, words) = (1 << rng.below(8), 1 + at % 2);
                contents.iter_mut().skip(at).step_by(4).take(words).for_each(|byte| *byte ^= bit);
            }
        }
        self.rotten.extend(self.blobs.keys().filter(|_| rng.percent(30)));
    }

    pub fn spoil_log(&mut self, percent: usize) {
        let files = &mut self.drives[Volume::Log as usize].lasting;
        let at = files.values().map(Vec::len).sum::<usize>() * percent / 100;
        files.values_mut().flatten().skip(at).take(SPOILT_BYTES).for_each(|byte| *byte = !*byte);
    }

    pub fn settle(&mut self) {
        self.cached_blobs.clear();
        self.drives.iter_mut().for_each(|drive| drop(drive.mount()));
    }

    pub fn mount(&mut self) -> DiskImage {
        self.cached_blobs.clear();
        DiskImage {
            log: self.drives[Volume::Log as usize].mount(),
            coordinator: self.drives[Volume::Coordinator as usize].mount(),
            blobs: self.blobs.keys().map(|blob| (*blob, BLOB_BYTES)).collect(),
            ..DiskImage::default()
        }
    }

    pub fn files(&self, volume: Volume) -> usize {
        self.drives[volume as usize].lasting.len()
    }

    /// How far log files were taken beyond `segment_bytes` by their last frames, which cannot be split.
    pub fn overshoot_bytes(&self, segment_bytes: usize) -> usize {
        let Drive { lasting, last_append_bytes, .. } = &self.drives[Volume::Log as usize];
        let last_frame = |file| last_append_bytes.get(file).copied().unwrap_or_default();
        lasting.iter().map(|(file, bytes)| bytes.len().saturating_sub(segment_bytes).min(last_frame(file))).sum()
    }

    pub fn used_bytes(&self) -> usize {
        self.drives.iter().flat_map(|drive| drive.lasting.values()).map(Vec::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append(bytes: &'static [u8]) -> DiskOp {
        DiskOp::Append { file: "a".into(), bytes: Bytes::from_static(bytes) }
    }

    #[test]
    fn a_power_loss_spares_what_was_synced_and_may_tear_or_hole_the_rest() {
        let outcomes: Vec<Bytes> = (0..300)
            .map(|seed| {
                let mut disk = Disk::default();
                for op in [append(b"ab"), DiskOp::Sync { ticket: 1 }, append(b"cd"), append(b"ef")] {
                    disk.write(Volume::Log, op);
                }
                disk.sync(Volume::Log);
                disk.lose_power(&mut Rng::new(seed, "test"));
                disk.mount().log["a"].clone()
            })
            .collect();
        assert!(outcomes.iter().all(|bytes| bytes.starts_with(b"ab")));
        for expected in [&b"ab"[..], b"abc", b"abcdef", b"ab\0\0ef"] {
            assert!(outcomes.iter().any(|bytes| bytes == expected), "{expected:?} never happened");
        }
    }
}
