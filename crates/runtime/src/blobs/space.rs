//! Watches the room on a node's disk, and keeps blobs out of the part that is reserved for the log.

use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{fs, io, os::unix::fs::MetadataExt};

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use upwell_protocol::{DiskSpace, Need};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::memory::PeakUsage;

/// The reserve is this small a part of the disk, within these bounds. Several nodes' logs may have to share it.
const RESERVE_RATIO: u64 = 16;
const MIN_RESERVE_BYTES: u64 = 64 << 20;
const MAX_RESERVE_BYTES: u64 = 512 << 20;
/// Each blob takes an inode. Once few are left they count as room, at the rate at which this many make the reserve.
const RESERVE_INODES: u64 = 128;
const FEW_INODES: u64 = 4 * RESERVE_INODES;
/// Nodes that share a disk may all find room for a blob at once. Unless this many would fit, each takes it by steps.
const MOST_RIVALS: i128 = 64;
const STEPS_PER_RESERVE: u64 = 64;
/// With less room for data than this, the files of removed blobs are not kept as spares.
const TIGHT_BYTES: i128 = 1 << 30;

pub fn reserve_bytes(total_bytes: u64) -> u64 {
    (total_bytes / RESERVE_RATIO).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES)
}

pub struct Space {
    folder: PathBuf,
    disk: u64,
    /// For a folder in `tmpfs`, which has no more room than the memory has.
    memory: Option<PeakUsage>,
    pub queued_bytes: AtomicU64,
    is_tight: AtomicBool,
}

impl Space {
    pub fn new(folder: PathBuf) -> io::Result<Self> {
        let boot = upwell_proc::boot_id().map(String::into_bytes).unwrap_or_default();
        let disk = xxh3_64_with_seed(&boot, fs::metadata(&folder)?.dev());
        let memory = upwell_link::memory::is_in_memory(&folder)?.then(PeakUsage::default);
        Ok(Space { folder, disk, memory, queued_bytes: AtomicU64::default(), is_tight: AtomicBool::default() })
    }

    /// `None` if the file system does not say.
    pub fn measure(&self) -> Option<DiskSpace> {
        let status = statvfs(&self.folder).ok().filter(|status| status.f_blocks > 0)?;
        let [total_bytes, free_bytes] = [status.f_blocks, status.f_bavail].map(|it| it.saturating_mul(status.f_frsize));
        let (total_bytes, free_bytes) = match self.memory.as_ref().and_then(PeakUsage::measure) {
            Some(usage) => (total_bytes.min(usage.all_bytes), free_bytes.min(usage.free_bytes())),
            None => (total_bytes, free_bytes),
        };
        let reserve_bytes = reserve_bytes(total_bytes);
        let has_few_inodes = status.f_files > 0 && status.f_favail < FEW_INODES;
        let inode_bytes = if has_few_inodes { status.f_favail * reserve_bytes / RESERVE_INODES } else { u64::MAX };
        let (free_bytes, queued_bytes) = (free_bytes.min(inode_bytes), self.queued_bytes.load(Relaxed));
        let (disk, used_bytes) =
            (self.disk, status.f_blocks.saturating_sub(status.f_bfree).saturating_mul(status.f_frsize));
        let space = DiskSpace { disk, free_bytes, queued_bytes, reserve_bytes, used_bytes, ..DiskSpace::default() };
        self.is_tight.store(space.room_bytes(Need::Data) < TIGHT_BYTES, Relaxed);
        Some(space)
    }

    /// As of the last measurement.
    pub fn is_tight(&self) -> bool {
        self.is_tight.load(Relaxed)
    }

    /// Whether so much more could be written now without leaving less than this need may.
    pub fn has_room(&self, size_bytes: i128, need: Need) -> bool {
        self.measure().is_none_or(|space| DiskSpace { queued_bytes: 0, ..space }.room_bytes(need) >= size_bytes)
    }

    /// Whether it is worth loading a blob of this size for the sake of a claim.
    pub fn may_claim(&self, size_bytes: u64) -> bool {
        let is_overrun = || self.measure().is_some_and(|space| space.is_overrun());
        !self.is_tight() || self.has_room(size_bytes.into(), Need::Upkeep) || is_overrun()
    }

    /// Blocks. Returns whether the file may grow from `start` to `end`. If not, it may have grown a little.
    pub fn claim(&self, file: &File, start: u64, end: u64) -> bool {
        let lacking = |from: u64| i128::from(end.saturating_sub(from));
        // To wait would not save an overrun node, and would hold up its shards until it had been replaced.
        let Some(space) = self.measure().filter(|space| !space.is_overrun()) else { return true };
        let step_bytes = space.reserve_bytes / STEPS_PER_RESERVE;
        space.room_bytes(Need::Upkeep) >= MOST_RIVALS * lacking(start)
            || (start..end).step_by(step_bytes as usize).all(|from| {
                let has_room = self.has_room(lacking(from), Need::Upkeep);
                if has_room {
                    // Not every file system can.
                    _ = fallocate(file, FallocateFlags::empty(), from, step_bytes.min(end - from));
                }
                has_room
            })
    }
}
