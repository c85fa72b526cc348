//! Keeps a submitted script's native code from closing or replacing the engine's descriptors.
//!
//! A stub hands over the arguments of each such call, and they are changed so that it passes over those. The engine's
//! own native code has no stubs. This may run in a signal's handler, or between `vfork` and `exec`, so it takes no
//! lock.

use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};
use std::process;
use std::sync::atomic::{AtomicI32, AtomicU32, AtomicU64, Ordering::SeqCst};

use rustix::fs::{Stat, fstat, stat};
use rustix::io::fcntl_dupfd_cloexec;

const MAX_KEPT: usize = 64;
/// As a descriptor, or as the first or the last of a range, it is none that could be open.
const NONE: usize = u32::MAX as usize;

struct Kept {
    /// 0 ends the list.
    number: AtomicI32,
    /// The engine may have closed it since, and the number may now be the script's.
    identity: [AtomicU64; 2],
}

/// In order.
static KEPT: [Kept; MAX_KEPT] =
    [const { Kept { number: AtomicI32::new(0), identity: [const { AtomicU64::new(0) }; 2] } }; MAX_KEPT];
/// A child may close them.
static SCRIPT_PID: AtomicU32 = AtomicU32::new(0);

pub fn keep(mut numbers: Vec<RawFd>) {
    numbers.sort_unstable();
    SCRIPT_PID.store(process::id(), SeqCst);
    let mut open = numbers.into_iter().filter_map(|number| Some((number, identity_of(number)?)));
    for kept in &KEPT {
        let (number, [device, inode]) = open.next().unwrap_or_default();
        kept.identity[0].store(device, SeqCst);
        kept.identity[1].store(inode, SeqCst);
        kept.number.store(number, SeqCst);
    }
}

/// It is given a copy to close.
pub fn handle_close(number: &mut usize) {
    if is_kept(*number) {
        *number = fcntl_dupfd_cloexec(borrow(*number as RawFd), 0).map_or(NONE, |copy| copy.into_raw_fd() as usize);
    }
}

/// For `fdopen`, whose stream would be closed by no stub.
pub fn handle_adoption(number: &mut usize) {
    if is_kept(*number) {
        *number = NONE;
    }
}

/// It fails, unless it is from `/dev/null`, which is another way to close a descriptor.
pub fn handle_dup(from: &mut usize, onto: &mut usize) {
    if is_kept(*onto) {
        let is_close = stat(c"/dev/null").is_ok_and(|null| identity_of(*from as RawFd) == Some(identity(&null)));
        *from = if is_close { *onto } else { NONE };
    }
}

/// Closes all that lies below the last one that is kept, and leaves the rest to the call. False if there is no rest.
pub fn handle_close_range(first: &mut usize, last: u32) -> bool {
    for number in kept_among(*first as u32, last) {
        // SAFETY: the caller has asked for these to be closed.
        (*first as RawFd..number).for_each(|other| unsafe { rustix::io::close(other) });
        *first = number as usize + 1;
        if number.cast_unsigned() == last {
            return false;
        }
    }
    true
}

/// The same for the arguments of `close_range`. With a flag it would leave them open, for other threads at least.
pub fn handle_range([first, last, flags]: &mut [usize; 3]) {
    if *flags as u32 == 0 && !handle_close_range(first, *last as u32) {
        (*first, *last) = (NONE, NONE);
    }
}

fn is_kept(number: usize) -> bool {
    kept_among(number as u32, number as u32).next().is_some()
}

/// In order. The link to the children's supervisor may have been opened since the others were listed.
fn kept_among(first: u32, last: u32) -> impl Iterator<Item = RawFd> {
    let link = (SCRIPT_PID.load(SeqCst) != 0).then(|| upwell_snapshot::SUPERVISOR.get()?.descriptor()).flatten();
    let link = link.filter(|it| (first..=last).contains(&it.cast_unsigned()));
    let middle = link.unwrap_or(RawFd::MAX);
    let below = listed_among(first, last).filter(move |it| *it < middle);
    below.chain(link).chain(listed_among(first, last).filter(move |it| *it > middle))
}

fn listed_among(first: u32, last: u32) -> impl Iterator<Item = RawFd> {
    let listed = KEPT.iter().map(|it| (it.number.load(SeqCst), it)).take_while(|(number, _)| *number != 0);
    listed.filter(move |(number, _)| (first..=last).contains(&number.cast_unsigned())).filter_map(|(number, kept)| {
        let is_same = || identity_of(number) == Some(kept.identity.each_ref().map(|it| it.load(SeqCst)));
        (SCRIPT_PID.load(SeqCst) == process::id() && is_same()).then_some(number)
    })
}

fn identity_of(number: RawFd) -> Option<[u64; 2]> {
    (number >= 0).then(|| fstat(borrow(number)).ok()).flatten().as_ref().map(identity)
}

fn identity(status: &Stat) -> [u64; 2] {
    [status.st_dev, status.st_ino]
}

fn borrow(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: it is not negative, and is only asked about or copied.
    unsafe { BorrowedFd::borrow_raw(number) }
}
