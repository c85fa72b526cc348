//! Asks the kernel which pages the process owns, and which of those it may have written since they were protected.
//!
//! A protected page costs its next writer one fault, which the kernel settles by itself. Where it cannot do that, every
//! page counts as written.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::SeqCst};

use crate::capture::written_pages;
use crate::sys::{self, address_mut, borrow, syscall};
use crate::tree::{Living, ids};

// These are Linux 6.7's.
const PAGEMAP_SCAN: usize = 0xc060_6610;
const CAN_BE_PROTECTED: u64 = 1;
const WRITTEN: u64 = 2;
const FILES_OWN: u64 = 4;
const PRESENT: u64 = 8;
const SWAPPED: u64 = 16;
const UFFDIO_API: usize = 0xc018_aa3f;
const UFFDIO_REGISTER: usize = 0xc020_aa00;
const UFFDIO_WRITEPROTECT: usize = 0xc018_aa06;
const UFFD_API: u64 = 0xaa;
const UFFD_USER_MODE_ONLY: usize = 1;
const UFFD_FEATURE_WP_ASYNC: u64 = 1 << 15;
const REGISTER_MODE_WP: u64 = 2;
const WRITEPROTECT_MODE_WP: u64 = 1;
const SCAN_BATCH: usize = 512;

static DESCRIPTOR: AtomicI32 = AtomicI32::new(-1);
static INODE: AtomicU64 = AtomicU64::new(0);

/// How changes are found. Each is exact, and gives way to the next where the kernel refuses it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tracking {
    /// Compares only the pages that were written, by `userfaultfd`.
    #[default]
    Faults,
    /// Compares all of the process's own pages, as `PAGEMAP_SCAN` lists them.
    Scan,
    /// The same, by reading `pagemap`.
    Pagemap,
}

/// Neighbouring pages that are the process's own.
#[derive(Clone, Debug)]
pub struct Span {
    pub range: Range<usize>,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Clean,
    Written,
    /// It is in a mapping that is new to the watch.
    Unwatched,
    /// It may be swapped out, or be only the mark of a page that has gone, so reading it may fail.
    Absent,
}

/// The `userfaultfd`, unless the program has closed it.
pub fn descriptor() -> Option<RawFd> {
    let is_ours = |number: &RawFd| rustix::fs::fstat(borrow(*number)).is_ok_and(|it| it.st_ino == INODE.load(SeqCst));
    Some(DESCRIPTOR.load(SeqCst)).filter(|number| *number >= 0).filter(is_ours)
}

/// Gives the best way that this kernel allows.
pub fn start(wanted: Tracking) -> Tracking {
    stop();
    let can_scan =
        || File::open("/proc/thread-self/pagemap").and_then(|it| scan(&it, 0..0, Wanted::Present, &mut vec![])).is_ok();
    match wanted {
        _ if !can_scan() => Tracking::Pagemap,
        Tracking::Faults if open().is_err() => Tracking::Scan,
        _ => wanted,
    }
}

/// It stays open, and a program may count on a low number that it has closed being free.
pub fn out_of_the_way(descriptor: OwnedFd) -> OwnedFd {
    const FIRST_NUMBER: RawFd = 256;
    rustix::io::fcntl_dupfd_cloexec(&descriptor, FIRST_NUMBER).unwrap_or(descriptor)
}

fn open() -> io::Result<()> {
    // SAFETY: the first makes a descriptor, and the second reads and writes three words.
    unsafe {
        let number = syscall(libc::SYS_userfaultfd, [libc::O_CLOEXEC as usize | UFFD_USER_MODE_ONLY])? as RawFd;
        let number = out_of_the_way(OwnedFd::from_raw_fd(number)).into_raw_fd();
        INODE.store(rustix::fs::fstat(borrow(number))?.st_ino, SeqCst);
        DESCRIPTOR.store(number, SeqCst);
        control(number, UFFDIO_API, &mut [UFFD_API, UFFD_FEATURE_WP_ASYNC, 0]).map(drop).inspect_err(|_| stop())
    }
}

/// If the kernel refuses, all of its pages are compared.
pub fn start_in(member: &Living) {
    let open = || -> io::Result<()> {
        let faults = member.open(libc::SYS_userfaultfd, &[libc::O_CLOEXEC as usize | UFFD_USER_MODE_ONLY])?;
        // SAFETY: it reads and writes three words.
        unsafe { control(faults.as_raw_fd(), UFFDIO_API, &mut [UFFD_API, UFFD_FEATURE_WP_ASYNC, 0]) }?;
        ids::set_watch(member.slot, out_of_the_way(faults));
        Ok(())
    };
    if descriptor().is_some() && ids::watch_of(member.slot).is_none() {
        _ = open();
    }
}

pub fn stop() {
    ids::end_watches();
    if let Some(number) = descriptor() {
        // SAFETY: it is this module's.
        unsafe { sys::close(number) };
    }
    DESCRIPTOR.store(-1, SeqCst);
}

/// In a restored process, where that number was left.
pub fn forget() {
    let number = DESCRIPTOR.swap(-1, SeqCst);
    if number >= 0 && sys::was_left(number) {
        // SAFETY: it only kept the number.
        unsafe { sys::close(number) };
    }
}

/// # Safety
/// The request must take just such words.
unsafe fn control<const N: usize>(number: RawFd, request: usize, words: &mut [u64; N]) -> io::Result<usize> {
    // SAFETY: the caller's promise.
    unsafe { syscall(libc::SYS_ioctl, [number as usize, request, address_mut(words)]) }
}

#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    Present,
    /// To tell a file's page from a copy, the kernel must look at more than the page table, which takes ten times as
    /// long.
    Own,
    Unprotected,
}

fn scan(pagemap: &File, range: Range<usize>, wanted: Wanted, spans: &mut Vec<Span>) -> io::Result<()> {
    let (mut found, mut start) = (Vec::<[u64; 3]>::with_capacity(SCAN_BATCH), range.start as u64);
    let (inverted, required) = match wanted {
        Wanted::Present => (0, 0),
        Wanted::Own => (FILES_OWN, FILES_OWN),
        Wanted::Unprotected => (0, WRITTEN),
    };
    loop {
        let (room, told) = (found.as_mut_ptr().expose_provenance() as u64, CAN_BE_PROTECTED | WRITTEN | SWAPPED);
        let (end, batch) = (range.end as u64, SCAN_BATCH as u64);
        let mut request = [96, 0, start, end, 0, room, batch, 0, inverted, required, PRESENT | SWAPPED, told];
        // SAFETY: it is a `pm_scan_arg`, and the kernel says how much of the room it has filled.
        unsafe { found.set_len(control(pagemap.as_raw_fd(), PAGEMAP_SCAN, &mut request)?) };
        spans.extend(found.iter().map(|&[start, end, kind]| {
            let state = match kind {
                _ if kind & SWAPPED != 0 => State::Absent,
                _ if kind & CAN_BE_PROTECTED == 0 => State::Unwatched,
                _ if kind & WRITTEN != 0 => State::Written,
                _ => State::Clean,
            };
            Span { range: start as usize..end as usize, state }
        }));
        match found.last() {
            Some(&[_, last_end, _]) if found.len() == SCAN_BATCH && last_end < end => start = last_end,
            _ => return Ok(()),
        }
    }
}

/// The kernel's answers for one output snapshot.
pub struct Watch {
    tracking: Tracking,
    pagemap: File,
    faults: Option<RawFd>,
}

impl Watch {
    pub fn open(tracking: Tracking) -> io::Result<Self> {
        Ok(Watch { tracking, pagemap: File::open("/proc/thread-self/pagemap")?, faults: descriptor() })
    }

    pub fn of_member(tracking: Tracking, member: &Living) -> io::Result<Self> {
        Ok(Watch {
            tracking,
            pagemap: File::open(format!("/proc/{}/pagemap", member.id))?,
            faults: ids::watch_of(member.slot),
        })
    }

    pub fn is_protecting(&self) -> bool {
        self.faults.is_some()
    }

    /// Whether it is cheap to ask about addresses at which there is nothing.
    pub fn skips_gaps(&self) -> bool {
        self.tracking != Tracking::Pagemap
    }

    pub fn find(&self, range: Range<usize>, has_files: bool, spans: &mut Vec<Span>) -> io::Result<()> {
        if self.tracking == Tracking::Pagemap {
            let found = written_pages(&self.pagemap, &range)?;
            spans.extend(found.into_iter().map(|range| Span { range, state: State::Unwatched }));
            return Ok(());
        }
        let first = spans.len();
        scan(&self.pagemap, range, if has_files { Wanted::Own } else { Wanted::Present }, spans)?;
        // Whoever else protects pages does not do so for these output snapshots.
        for span in spans[first..].iter_mut().filter(|span| span.state == State::Clean && !self.is_protecting()) {
            span.state = State::Written;
        }
        Ok(())
    }

    /// For a mapping of a file in which the process had no page of its own, such as a library's code: whether that is
    /// still so. The file's pages are protected too, so that only those which are new or written need be looked at.
    pub fn is_still_the_files(&self, range: &Range<usize>) -> io::Result<bool> {
        let (mut touched, mut own) = (Vec::new(), Vec::new());
        scan(&self.pagemap, range.clone(), Wanted::Unprotected, &mut touched)?;
        let Some((first, last)) = touched.first().zip(touched.last()) else { return Ok(true) };
        scan(&self.pagemap, first.range.start..last.range.end, Wanted::Own, &mut own)?;
        if own.iter().any(|span| span.state != State::Absent) || touched.iter().any(|it| it.state == State::Absent) {
            return Ok(false);
        }
        if touched.iter().any(|span| span.state == State::Unwatched) {
            self.register(range);
        }
        touched.into_iter().for_each(|span| self.protect(span.range));
        Ok(true)
    }

    /// It takes a whole mapping, so as not to split it. If that fails, its pages are only compared again.
    pub fn register(&self, range: &Range<usize>) {
        let mut request = [range.start as u64, range.len() as u64, REGISTER_MODE_WP, 0];
        // SAFETY: it is a `uffdio_register`.
        _ = self.faults.map(|faults| unsafe { control(faults, UFFDIO_REGISTER, &mut request) });
    }

    pub fn protect(&self, range: Range<usize>) {
        let mut request = [range.start as u64, range.len() as u64, WRITEPROTECT_MODE_WP];
        let faults = self.faults.filter(|_| !range.is_empty());
        // SAFETY: it is a `uffdio_writeprotect`.
        _ = faults.map(|faults| unsafe { control(faults, UFFDIO_WRITEPROTECT, &mut request) });
    }
}
