//! Which member has which slot, and by which ID the process knows it. A restored member has another.
//!
//! It takes no lock, since signal handlers ask too. It changes only while the other threads are stopped.

use std::os::fd::{IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::Relaxed};

use super::status::Status;
use crate::{Declined, process, sys};

pub const MAX_MEMBERS: usize = 1000;

struct Entry {
    /// Zero if the slot is free.
    present: AtomicI32,
    known_as: AtomicI32,
    /// Zero until it has been seen since its restore.
    started_ticks: AtomicU64,
    /// The `userfaultfd` that watches its memory, and the inode of that, which is zero if there is none.
    watch: (AtomicI32, AtomicU64),
}

/// The first is the process itself, and is not used.
static ENTRIES: [Entry; MAX_MEMBERS + 1] = [const {
    let (present, known_as, started_ticks) = (AtomicI32::new(0), AtomicI32::new(0), AtomicU64::new(0));
    Entry { present, known_as, started_ticks, watch: (AtomicI32::new(0), AtomicU64::new(0)) }
}; MAX_MEMBERS + 1];
/// No later slot has ever been taken.
static USED: AtomicUsize = AtomicUsize::new(0);

impl Entry {
    fn watch(&self) -> Option<RawFd> {
        let (number, inode) = (self.watch.0.load(Relaxed), self.watch.1.load(Relaxed));
        (inode != 0 && rustix::fs::fstat(sys::borrow(number)).is_ok_and(|it| it.st_ino == inode)).then_some(number)
    }

    fn end_watch(&self) {
        // SAFETY: it is this module's.
        self.watch().inspect(|number| unsafe { sys::close(*number) });
        self.watch.1.store(0, Relaxed);
    }

    fn is_for(&self, member: &Status) -> bool {
        self.present.load(Relaxed) == member.id && [0, member.started_ticks].contains(&self.started_ticks.load(Relaxed))
    }
}

fn entries() -> &'static [Entry] {
    &ENTRIES[..=USED.load(Relaxed)]
}

/// The known and the present ID of each member that has been restored.
pub fn renamed() -> impl Iterator<Item = (i32, i32)> {
    let both = entries().iter().map(|entry| (entry.known_as.load(Relaxed), entry.present.load(Relaxed)));
    both.filter(|(known, present)| known != present)
}

/// For a process, or below zero for a group. A child that has since been given that very ID keeps it.
pub fn present(known: i32) -> i32 {
    let found = renamed().find(|(other, _)| *other == known.wrapping_abs()).filter(|(id, _)| !process::is_child(*id));
    found.map_or(known, |(_, present)| present * known.signum())
}

pub fn known(present: i32) -> i32 {
    renamed().find(|(_, other)| *other == present).map_or(present, |(known, _)| known)
}

pub(super) fn has_had_members() -> bool {
    USED.load(Relaxed) > 0
}

/// Each keeps the slot that it had. Gives those, with the IDs that they are known by.
pub(super) fn give_slots(members: &[Status]) -> Result<Vec<(usize, i32)>, Declined> {
    for gone in entries().iter().filter(|entry| !members.iter().any(|member| entry.is_for(member))) {
        gone.end_watch();
        gone.present.store(0, Relaxed);
        gone.known_as.store(0, Relaxed);
    }
    let give = |member: &Status| {
        let find = |id| (1..=MAX_MEMBERS).find(|slot| ENTRIES[*slot].present.load(Relaxed) == id);
        let slot =
            find(member.id).or_else(|| find(0).inspect(|free| ENTRIES[*free].known_as.store(member.id, Relaxed)));
        let slot = slot.ok_or_else(|| Declined::Holds(format!("more than {MAX_MEMBERS} child processes")))?;
        ENTRIES[slot].present.store(member.id, Relaxed);
        ENTRIES[slot].started_ticks.store(member.started_ticks, Relaxed);
        USED.fetch_max(slot, Relaxed);
        Ok((slot, ENTRIES[slot].known_as.load(Relaxed)))
    };
    members.iter().map(give).collect()
}

/// In a restored process, with the slot and the new ID of each member.
pub(crate) fn note_restored(members: impl Iterator<Item = (usize, i32)>) {
    for entry in entries() {
        let number = entry.watch.0.load(Relaxed);
        if entry.watch.1.swap(0, Relaxed) != 0 && sys::was_left(number) {
            // SAFETY: it only kept the number.
            unsafe { sys::close(number) };
        }
    }
    super::copies::forget();
    for (slot, id) in members {
        ENTRIES[slot].present.store(id, Relaxed);
        ENTRIES[slot].started_ticks.store(0, Relaxed);
    }
}

pub(crate) fn watch_of(slot: usize) -> Option<RawFd> {
    ENTRIES[slot].watch()
}

pub(crate) fn set_watch(slot: usize, watch: OwnedFd) {
    ENTRIES[slot].watch.1.store(rustix::fs::fstat(&watch).map_or(0, |it| it.st_ino), Relaxed);
    ENTRIES[slot].watch.0.store(watch.into_raw_fd(), Relaxed);
}

pub(crate) fn watches() -> impl Iterator<Item = RawFd> {
    entries().iter().filter_map(Entry::watch)
}

pub(crate) fn end_watches() {
    entries().iter().for_each(Entry::end_watch);
}
