//! A worker's look at its node's [write lease](upwell_link::write_lease). It takes no lock, and does not allocate.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::SeqCst};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use upwell_link::write_lease::{self, UNLIMITED};

/// A restored process has another node, and a lone node may have been joined. So no look is trusted for longer.
const TRUSTED_US: u64 = 250_000;

/// The session's socket, and the node's memory.
static DESCRIPTORS: [AtomicI32; 2] = [const { AtomicI32::new(RawFd::MAX) }; 2];
static HELD_UNTIL_US: AtomicU64 = AtomicU64::new(0);

pub(crate) fn follow(descriptors: [RawFd; 2]) {
    DESCRIPTORS.iter().zip(descriptors).for_each(|(kept, descriptor)| kept.store(descriptor, SeqCst));
}

pub(crate) fn descriptors() -> [BorrowedFd<'static>; 2] {
    // SAFETY: they are only asked about. In a process that is being restored they may be closed, and so have no lease.
    DESCRIPTORS.each_ref().map(|it| unsafe { BorrowedFd::borrow_raw(it.load(SeqCst)) })
}

/// The node's, which has it.
pub fn memory() -> BorrowedFd<'static> {
    descriptors()[1]
}

/// When it runs out, unless it is renewed.
pub fn until_us() -> u64 {
    write_lease::read(memory()).unwrap_or(UNLIMITED)
}

/// If it has run out and the node has gone, the process ends here, as it was about to.
pub fn is_held() -> bool {
    let is_in_force = || (1..=TRUSTED_US).contains(&HELD_UNTIL_US.load(SeqCst).wrapping_sub(write_lease::now_us()));
    if is_in_force() {
        return true;
    }
    let (asked_us, until_us, [socket, _]) = (write_lease::now_us(), until_us(), descriptors());
    HELD_UNTIL_US.store(until_us.min(asked_us + TRUSTED_US), SeqCst);
    let has_node_gone = || poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1);
    if until_us < asked_us && has_node_gone() {
        _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
    }
    is_in_force()
}
