//! Stops the other threads, forks, and lets them go.

mod layout;
mod memory;
mod writer;

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::net::{SendFlags, send};

use self::layout::PrivatelyShared;
pub use self::layout::{Contents, add_engine, attachments_of, is_left, plan, was_a_file};
pub use self::memory::{copy_pages, written_pages};
use self::writer::WorkItem;
pub use self::writer::{Written, complete};
use crate::descriptors::Inventory;
use crate::output_snapshot::arena::{self, Loan};
use crate::pause::{self, Moment, incarnation};
use crate::restore::Handover;
use crate::sys::PAGE_BYTES;
use crate::threads::{Rseq, Stopped};
use crate::tree::{self, Copies, Tree};
use crate::{Declined, maps, process, sys};

/// Room in the list of mappings for each that was there just before the pause, and for as many again.
const MAPS_BYTES_PER_LINE: usize = 512;

/// What the caller answers for itself. Anything else that cannot be carried is declined.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Options<'a> {
    /// Indexes of earlier images that will be kept, and so need not be repeated.
    pub earlier: Vec<&'a [u8]>,
    /// Whether the writer does nothing until it is given a reference, or is waited for.
    pub awaits_reference: bool,
    /// After a restore, each of these numbers is whatever it was in the restoring process.
    pub inherit_descriptors: Vec<RawFd>,
    /// After a restore, these can only be closed, unless they are of shared memory that comes back with its children.
    pub leave_descriptors: Vec<RawFd>,
    /// These may hold locks, which the caller will take again. The writer shares them until it has ended.
    pub locked_descriptors: Vec<RawFd>,
    /// A shared mapping of one of these, or a descriptor, comes back as one of whatever then has its path.
    pub updated_files: Vec<PathBuf>,
    /// Names of files in memory, each with the path that its mappings are taken for. They must also be left.
    pub stand_ins: Vec<(PathBuf, PathBuf)>,
    /// One of these comes back as private memory. It must not change until the image has been written.
    pub copied_files: Vec<PathBuf>,
    /// The inodes of files that have lost their paths, or are about to. Each comes back as one file in memory.
    pub removed_files: Vec<u64>,
    /// Threads whose names begin so are not restored.
    pub leave_threads: Vec<String>,
    /// Mappings whose paths contain any of these come back as reserved addresses that cannot be read.
    pub leave_mappings: Vec<String>,
    /// Shared mappings whose paths contain any of these come back as private memory, whatever others write there.
    pub cache_mappings: Vec<String>,
    /// Parts of the mappings that are left, which come back after all, as private memory. They must not change until it
    /// is written.
    pub copy_ranges: Vec<Range<usize>>,
    /// Those of them that the last output snapshot was given too, and that have not changed since. A snapshot need not
    /// read them.
    pub unchanged_ranges: Vec<Range<usize>>,
    /// An output snapshot is declined if more than this has changed. There is a limit in any case.
    pub max_delta_bytes: Option<usize>,
    /// Whether a socket that leads out of the process comes back bound again or reset, rather than is declined.
    pub carries_sockets: bool,
    /// The inodes of those that do so in any case.
    pub carried_sockets: Vec<u64>,
    /// Whether its descendants come back with it, rather than are declined.
    pub carries_children: bool,
    /// Whether it does without unusual POSIX timers, a deleted working folder, what is on its way to a socket, and
    /// any children that are not carried. It then also takes an input that has changed since the pause.
    pub is_last_resort: bool,
    /// Whether they then stand still.
    pub hold: tree::Hold,
}

impl Options<'_> {
    /// Only those that bear on how mappings come back.
    pub(crate) fn for_mappings(&self) -> Options<'static> {
        Options {
            updated_files: self.updated_files.clone(),
            stand_ins: self.stand_ins.clone(),
            copied_files: self.copied_files.clone(),
            leave_mappings: self.leave_mappings.clone(),
            cache_mappings: self.cache_mappings.clone(),
            copy_ranges: self.copy_ranges.clone(),
            ..Options::default()
        }
    }

    /// The whole pages of the unchanged ranges, in order.
    pub(crate) fn unchanged_pages(&self) -> Vec<Range<usize>> {
        let inner = |it: &Range<usize>| it.start.next_multiple_of(PAGE_BYTES)..it.end / PAGE_BYTES * PAGE_BYTES;
        let mut pages: Vec<_> = self.unchanged_ranges.iter().map(inner).filter(|it| !it.is_empty()).collect();
        pages.sort_unstable_by_key(|range| range.start);
        pages
    }
}

#[derive(Debug)]
pub enum Captured {
    /// This is the process that called.
    Writing(Writer),
    /// This is one that has been restored from the image.
    Resumed(Resumed),
}

/// What the restoring process passed on.
#[derive(Debug)]
pub struct Resumed {
    pub note: Vec<u8>,
    pub descriptors: Vec<OwnedFd>,
    /// As [`Supervisor::start`](crate::Supervisor::start) gave it.
    pub supervisor: Option<OwnedFd>,
    /// Of each delta of the chain, in order.
    pub attachments: Vec<Vec<u8>>,
}

/// Starts writing an image of this process to `out`, an empty file. It returns once here, and once more in each
/// process that is restored from the image.
///
/// # Safety
/// In a restored process nothing may read the mappings that were left, or depend on the threads that were.
pub unsafe fn capture(out: BorrowedFd, options: &Options) -> Result<Captured, Declined> {
    let _turn = pause::take_turn();
    let began = Instant::now();
    if let Some(shortcoming) = process::shortcoming() {
        return Err(Declined::Platform(shortcoming.into()));
    }
    let (outcome, report) = UnixStream::pair()?;
    if options.earlier.is_empty() {
        process::trim_heap();
    }
    let own = [out.as_raw_fd(), report.as_raw_fd(), outcome.as_raw_fd()];
    Rseq::find();
    let is_inherited = |it: &maps::Mapping| it.is_shared && layout::is_left(it, options);
    let mappings = options.awaits_reference.then(maps::own).transpose()?.unwrap_or_default();
    let inherited = mappings.into_iter().filter(is_inherited).map(|it| it.range).collect();
    Ok(match if Tree::is_wanted(options) { fork_tree(options, own) } else { fork_alone(options, own) }? {
        // SAFETY: `restore` gave that address, and nothing else takes it.
        Forked::Restored(handover) => Captured::Resumed(unsafe { Handover::take(handover) }),
        Forked::Writer(child) => Captured::Writing(Writer {
            child: Some(child),
            parent: incarnation(),
            outcome,
            awaits_reference: options.awaits_reference,
            inherited,
            pause: began.elapsed(),
        }),
    })
}

enum Forked {
    Writer(libc::pid_t),
    /// With the address of the handover.
    Restored(usize),
}

/// `own` are the descriptors of the image, of the writer's report, and of the other end of that.
fn fork_alone(options: &Options, own: [RawFd; 3]) -> Result<Forked, Declined> {
    let mut descriptors = Inventory::take(options, &own, None)?;
    process::check_can_be_carried(options, options.carries_children)?;
    let mappings = maps::own()?;
    let mut shared = PrivatelyShared::find(&mappings, options)?;
    let mut listing = vec![0; (mappings.len() + 64) * MAPS_BYTES_PER_LINE];

    let others = Stopped::all(&options.leave_threads, &maps::vdso(&mappings))?;
    // Until they are released nothing may allocate, not even an error.
    let listing = match process::has_children() {
        true => Err(rustix::io::Errno::AGAIN.into()),
        false => descriptors
            .refresh()
            .and(shared.save())
            .and_then(|()| sys::read_into(c"/proc/thread-self/maps", &mut listing)),
    };
    let listing = match listing {
        Ok(listing) => listing,
        Err(error) => {
            drop(others);
            return Err(error.into());
        }
    };
    let mut forked = Err(io::ErrorKind::Other.into());
    let fork = |moment: &Moment| forked = WorkItem::new(options, &descriptors, &shared, listing, moment, own).start();
    // SAFETY: it is called only in the restored process, before its threads are released.
    let restored = pause::hold(others, fork, || unsafe { shared.put_back() });
    restored.map_or_else(|| Ok(Forked::Writer(forked?)), |handover| Ok(Forked::Restored(handover)))
}

/// Nothing can be listed until the members are stopped, so all is done during the pause, in the arena.
fn fork_tree(options: &Options, own: [RawFd; 3]) -> Result<Forked, Declined> {
    process::check_can_be_carried(options, true)?;
    let mut loan = Loan::begin()?;
    let others = Stopped::all(&options.leave_threads, &maps::vdso(&maps::own()?))?;
    let fork = |moment: &Moment| -> Result<_, Declined> {
        let tree = Tree::stop(options)?;
        let mut descriptors = Inventory::take(options, &own, Some(&tree))?;
        descriptors.refresh()?;
        let (shared, listing) = (PrivatelyShared::default(), upwell_proc::maps::read("thread-self")?);
        let work_item = WorkItem::new(options, &descriptors, &shared, &listing, moment, own);
        let started = Copies::of(&tree)
            .and_then(|copies| arena::shown_to_forks(|| WorkItem { copies: Some(&copies), ..work_item }.start()));
        Ok(started.inspect_err(|_| tree::end_copies())?)
    };
    let mut forked = None;
    // SAFETY: only an error leaves the arena, and is copied before the loan ends. A restored process has none.
    match pause::hold(others, |moment| forked = Some(unsafe { loan.inside(|| fork(moment)) }), arena::leave) {
        Some(handover) => {
            std::mem::forget(loan);
            Ok(Forked::Restored(handover))
        }
        None => forked.expect("it was not cut off").map(Forked::Writer).map_err(|declined| declined.clone()),
    }
}

/// The process that is writing an image. It is killed if this is dropped, or if the thread that captured ends.
#[derive(Debug)]
pub struct Writer {
    child: Option<libc::pid_t>,
    /// A copy of this in a fork, or in a later image, has no child.
    parent: (u32, u32),
    outcome: UnixStream,
    awaits_reference: bool,
    /// The shared mappings that are left, which the writer has at the same addresses.
    inherited: Vec<Range<usize>>,
    pause: Duration,
}

impl Writer {
    /// How long the call to `capture` took.
    pub fn pause(&self) -> Duration {
        self.pause
    }

    /// It becomes readable when `wait` would return. A capture made meanwhile must be told to leave it.
    pub fn descriptor(&self) -> RawFd {
        self.outcome.as_raw_fd()
    }

    /// A whole image of a sibling, which will be kept. If the writer has failed, `wait` says why.
    ///
    /// One that is in a shared mapping which is left is read where it lies, so it must not change until `wait` returns.
    pub fn give_reference(&mut self, image: &[u8]) {
        if std::mem::take(&mut self.awaits_reference) && self.own_child().is_some() {
            let start = image.as_ptr().expose_provenance();
            let is_inherited = self.inherited.iter().any(|it| it.start <= start && start + image.len() <= it.end);
            let (address, copy) = if is_inherited { (start, &[][..]) } else { (0, image) };
            for mut rest in [[image.len(), address].map(usize::to_ne_bytes).as_flattened(), copy] {
                while !rest.is_empty() {
                    match rustix::io::retry_on_intr(|| send(&self.outcome, rest, SendFlags::NOSIGNAL)) {
                        Ok(bytes) => rest = &rest[bytes..],
                        Err(_) => return,
                    }
                }
            }
        }
    }

    pub fn wait(mut self) -> Result<Written, Declined> {
        self.give_reference(&[]);
        let child = self.own_child().ok_or_else(|| Declined::Failed("its writer belongs to another process".into()))?;
        let mut report = Vec::new();
        // A writer that ends with bytes unread resets the link. Its report or its status says more than that.
        _ = io::Read::read_to_end(&mut self.outcome, &mut report);
        self.child = None;
        let (status, cpu) = sys::reap(child)?;
        tree::end_copies();
        writer::read_report(&report, status, cpu)
    }

    fn own_child(&self) -> Option<libc::pid_t> {
        self.child.filter(|_| self.parent == incarnation())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some(child) = self.own_child() {
            sys::kill(child);
            _ = sys::reap(child);
            tree::end_copies();
        }
    }
}
