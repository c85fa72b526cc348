//! The threads that came back with this process, and the IDs by which its program knows them: those that they began
//! with.
//!
//! It takes no lock, since signal handlers ask too. It changes only while the other threads are stopped.

use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::Relaxed};

use super::MAX_THREADS;

/// The first ID of each, and its present one.
static ENTRIES: [[AtomicI32; 2]; MAX_THREADS + 1] = [const { [const { AtomicI32::new(0) }; 2] }; MAX_THREADS + 1];
static USED: AtomicUsize = AtomicUsize::new(0);

/// The first and the present ID of each. Some may have ended since, and in a fork they are its parent's.
pub fn restored() -> impl Iterator<Item = (i32, i32)> {
    ENTRIES[..USED.load(Relaxed)].iter().map(|[first, present]| (first.load(Relaxed), present.load(Relaxed)))
}

/// `None` for a thread that has begun since the last restore.
pub fn first(present: i32) -> Option<i32> {
    restored().find(|(_, other)| *other == present).map(|(first, _)| first)
}

pub fn present(first: i32) -> Option<i32> {
    restored().find(|(other, _)| *other == first).map(|(_, present)| present)
}

/// With the last ID and the new one of each thread. It does not allocate.
pub(super) fn note_restored(threads: impl Iterator<Item = (i32, i32)>) {
    let (mut renamed, mut count) = ([(0, 0); MAX_THREADS + 1], 0);
    for (place, (last, new)) in renamed.iter_mut().zip(threads) {
        (*place, count) = ((first(last).unwrap_or(last), new), count + 1);
    }
    for (entry, (first, present)) in ENTRIES.iter().zip(&renamed[..count]) {
        entry[0].store(*first, Relaxed);
        entry[1].store(*present, Relaxed);
    }
    USED.store(count, Relaxed);
}
