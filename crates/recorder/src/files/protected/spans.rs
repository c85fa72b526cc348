//! Where the protected maps lie. It takes no lock, since a system call may be made with the allocator's held.

use std::ffi::c_int;
use std::ops::Range;
use std::ptr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

/// Each takes two mappings, so the kernel allows no more.
const MAX_MAPS: usize = 1 << 15;
pub const WRITABLE: c_int = libc::PROT_READ | libc::PROT_WRITE;

/// Each map's start, its end, its alias and its inode. A free slot ends at 0.
static SLOTS: [[AtomicUsize; 4]; MAX_MAPS] = [const { [const { AtomicUsize::new(0) }; 4] }; MAX_MAPS];
static USED: AtomicUsize = AtomicUsize::new(0);
static IS_IN_FORK: AtomicBool = AtomicBool::new(false);

pub fn all() -> impl Iterator<Item = (Range<usize>, usize)> {
    let slots = SLOTS[..USED.load(SeqCst)].iter().map(|slot| slot.each_ref().map(|it| it.load(SeqCst)));
    slots.map(|[start, end, alias, _]| (start..end, alias)).filter(|(span, _)| !span.is_empty())
}

pub fn has_any() -> bool {
    all().next().is_some()
}

pub fn has_inode(wanted: u64) -> bool {
    SLOTS[..USED.load(SeqCst)]
        .iter()
        .any(|[_, end, _, inode]| end.load(SeqCst) != 0 && inode.load(SeqCst) as u64 == wanted)
}

pub fn overlap(one: &Range<usize>, other: &Range<usize>) -> Option<Range<usize>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|it| !it.is_empty())
}

pub fn overlaps(range: &Range<usize>) -> bool {
    all().any(|(span, _)| overlap(&span, range).is_some())
}

/// Only the holder of the state's lock adds or removes one.
pub fn add(span: &Range<usize>, alias: usize, inode: u64) -> Option<()> {
    let free = SLOTS.iter().position(|[_, end, ..]| end.load(SeqCst) == 0)?;
    [(0, span.start), (2, alias), (3, inode as usize), (1, span.end)]
        .iter()
        .for_each(|(at, word)| SLOTS[free][*at].store(*word, SeqCst));
    USED.fetch_max(free + 1, SeqCst);
    Some(())
}

pub fn remove(span: &Range<usize>) {
    let slots = SLOTS[..USED.load(SeqCst)].iter().filter(|[start, ..]| start.load(SeqCst) == span.start);
    slots.for_each(|[_, end, ..]| end.store(0, SeqCst));
}

pub fn allow(span: Range<usize>, protection: c_int) {
    // SAFETY: it lies within a writable map, which the program has not changed since it was protected.
    unsafe { libc::mprotect(ptr::with_exposed_provenance_mut(span.start), span.len(), protection) };
}

/// Maps the same shared memory a second time: at `target`, or else anywhere.
///
/// # Safety
/// Whatever is at `target` must be the caller's to replace.
pub unsafe fn duplicate(source: usize, length: usize, target: Option<usize>) -> Option<usize> {
    let flags = libc::MREMAP_MAYMOVE | target.map_or(0, |_| libc::MREMAP_FIXED);
    // SAFETY: the caller's promise. With an old size of 0 the source stays.
    let made = unsafe { libc::mremap(ptr::with_exposed_provenance_mut(source), 0, length, flags, target.unwrap_or(0)) };
    (made != libc::MAP_FAILED).then(|| made.expose_provenance())
}

/// For a thread that interception has lost, or a fork by a bare system call, whose store cannot be seen to. False if
/// that is in no map.
pub fn lift_at(address: usize) -> bool {
    let lift = |(span, _): (Range<usize>, _)| {
        crate::files::children::maps::announce_fork(true);
        // SAFETY: as in `allow`.
        0 == unsafe { libc::mprotect(ptr::with_exposed_provenance_mut(span.start), span.len(), WRITABLE) }
    };
    all().find(|(span, _)| span.contains(&address)).is_some_and(lift)
}

pub fn is_in_fork() -> bool {
    IS_IN_FORK.load(SeqCst)
}

/// A child's stores are not seen to.
pub fn lift_in_forks() {
    extern "C" fn lift() {
        if let Some(state) = super::STATE.try_lock()
            && !is_in_fork()
        {
            state.iter().flat_map(|it| it.files.values()).for_each(super::lent_views::borrow);
        }
        for (span, alias) in all() {
            allow(span.clone(), WRITABLE);
            // SAFETY: nothing refers to the alias any more.
            unsafe { libc::munmap(ptr::with_exposed_provenance_mut(alias), span.len()) };
        }
        USED.store(0, SeqCst);
        super::IS_OPEN.store(false, SeqCst);
        IS_IN_FORK.store(true, SeqCst);
        upwell_interpose::set_memory_watcher(None);
    }
    // SAFETY: the handler waits for no lock, and the C library has renewed its own by then.
    unsafe { libc::pthread_atfork(None, None, Some(lift)) };
}
