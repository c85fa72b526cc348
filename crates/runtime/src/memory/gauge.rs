//! Sets the budgets of the heap and the object store by what their machine has free, and tells the node when its
//! backlogs must stop growing.

use std::io;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use tracing::info;
use upwell_link::memory::{self, Usage};
use upwell_node::MemoryPressure;
use upwell_protocol::{Duration, Time};

use super::allocator::{Budget, MIN_ROOM_BYTES, Statm};
use super::pager;
use crate::blobs::Blobs;

const MEASURING_GAP: Duration = Duration::from_millis(50);
/// The heap may have one part in so many of all memory while as much again stays free, and the smaller part in any
/// case.
const LARGEST_BUDGET_RATIO: u64 = 4;
const SMALLEST_BUDGET_RATIO: u64 = 16;
const MIN_BUDGET_BYTES: u64 = 48 << 20;
/// The object store gives up what nobody is reading, so that one part in this many stays free.
const KEPT_FREE_RATIO: u64 = 6;
/// A swap file of up to this size is no reason to slow anybody.
const TRIFLING_SWAP_BYTES: u64 = 512 << 20;
/// Recovered actors leave one part in this many free, or else this much. That is a little more than is left when a worker
/// is killed for lack of memory.
const RECOVERY_RESERVE_RATIO: u64 = 16;
const MOST_RECOVERY_RESERVE_BYTES: u64 = 1_280 << 20;
const ROOM_GAP: Duration = Duration::from_millis(250);
/// Programs are taken to fill a machine's memory no faster than this.
const FASTEST_BYTES_PER_US: u128 = 32_000;

/// It has no deadline, since an idle node takes nothing.
pub struct Gauge {
    statm: Statm,
    has_log: bool,
    all_bytes: u64,
    pressure: MemoryPressure,
    next_at: Time,
    room_at: Time,
}

impl Gauge {
    /// `folder` is that of the node's log, if it has one.
    pub fn start(folder: Option<&Path>) -> io::Result<Self> {
        let all_bytes = memory::limit_bytes().unwrap_or(u64::MAX);
        let swap_to = |file| pager::start(file, smallest_budget_bytes(all_bytes));
        match folder {
            _ if Budget::get().is_some() => {}
            Some(folder) => memory::disk_file_in(folder).and_then(swap_to).unwrap_or_else(|error| {
                info!("the node will keep all its tables in memory, as it can have no swap file: {error}")
            }),
            None => _ = memory::disk_file().and_then(swap_to),
        }
        let (pressure, next_at, room_at) = Default::default();
        Ok(Gauge { statm: Statm::open()?, has_log: folder.is_some(), all_bytes, pressure, next_at, room_at })
    }

    /// The pressure, if that has changed.
    pub fn poll(&mut self, now: Time, blobs: &Blobs) -> Option<MemoryPressure> {
        if now < self.next_at {
            return None;
        }
        self.next_at = now + MEASURING_GAP;
        let pressure = self.measure(blobs)?;
        (std::mem::replace(&mut self.pressure, pressure) != pressure).then_some(pressure)
    }

    /// Now and then, how many bytes recovered actors may take.
    pub fn poll_room(&mut self, now: Time) -> Option<u64> {
        (self.room_at <= now).then(|| self.room_at = now + ROOM_GAP)?;
        let usage = memory::usage()?;
        let reserve_bytes = (usage.all_bytes / RECOVERY_RESERVE_RATIO).min(MOST_RECOVERY_RESERVE_BYTES);
        Some(usage.free_bytes().saturating_sub(reserve_bytes))
    }

    fn measure(&self, blobs: &Blobs) -> Option<MemoryPressure> {
        let (own_bytes, budget) = (self.statm.own_bytes(), Budget::get());
        let smallest_bytes = smallest_budget_bytes(self.all_bytes);
        let (swapped_bytes, store_bytes) = (super::swapped_bytes(), blobs.store.arena.resident_bytes());
        if own_bytes + swapped_bytes + store_bytes < self.all_bytes / SMALLEST_BUDGET_RATIO / 2 {
            budget.inspect(|budget| budget.set(smallest_bytes));
            return Some(MemoryPressure::None);
        }
        let Usage { used_bytes, all_bytes } = memory::usage()?;
        let free_bytes = all_bytes.saturating_sub(used_bytes.max(own_bytes));
        blobs.shrink_by((all_bytes / KEPT_FREE_RATIO).saturating_sub(free_bytes));
        let largest_bytes = self.all_bytes / LARGEST_BUDGET_RATIO;
        let spare_bytes = (own_bytes + free_bytes).saturating_sub(largest_bytes);
        // The last third is for the swap file's loaded pages.
        budget.inspect(|budget| budget.set((spare_bytes.min(largest_bytes) / 3 * 2).max(smallest_bytes)));

        // Without a log, only the largest table may double.
        let heap_bytes = own_bytes + swapped_bytes;
        let growth_bytes = if self.has_log { snapshot_bytes(heap_bytes) } else { heap_bytes / 2 };
        let disk_bytes = budget.map_or(0, |budget| budget.swap.room_bytes().saturating_sub(MIN_ROOM_BYTES));
        Some(if growth_bytes > free_bytes + disk_bytes {
            MemoryPressure::Exhausted
        } else if swapped_bytes > free_bytes.max(TRIFLING_SWAP_BYTES) {
            MemoryPressure::Swapping
        } else {
            MemoryPressure::None
        })
    }
}

/// A snapshot of the log makes all the tables again, and encodes them.
fn snapshot_bytes(heap_bytes: u64) -> u64 {
    heap_bytes + heap_bytes / 2
}

/// It counts as used all that a node with no swap file may need for its next snapshot.
#[derive(Default)]
pub struct PeakUsage(Mutex<Option<(Usage, Instant)>>);

impl PeakUsage {
    /// Blocks. A reading takes several of the kernel's files, so it stands until half of what was free could be gone.
    pub fn measure(&self) -> Option<Usage> {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let stands = |(usage, at): &(Usage, Instant)| {
            at.elapsed().as_micros() * FASTEST_BYTES_PER_US < u128::from(usage.free_bytes() / 2)
        };
        if !last.as_ref().is_some_and(stands) {
            let (usage, heap_bytes) = (memory::usage()?, Statm::open().ok()?.own_bytes());
            let used_bytes = usage.used_bytes + snapshot_bytes(heap_bytes);
            *last = Some((Usage { used_bytes, ..usage }, Instant::now()));
        }
        last.map(|(usage, _)| usage)
    }
}

fn smallest_budget_bytes(all_bytes: u64) -> u64 {
    (all_bytes / SMALLEST_BUDGET_RATIO).max(MIN_BUDGET_BYTES)
}

/// Blocks. Whether the object store may take so much more, for a blob that could do without.
pub fn can_spare(size_bytes: u64) -> bool {
    memory::usage()
        .is_none_or(|usage| usage.free_bytes() >= size_bytes.saturating_add(usage.all_bytes / KEPT_FREE_RATIO))
}
