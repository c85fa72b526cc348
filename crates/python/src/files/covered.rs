//! A change to a file that no tape has is *covered*: a cut is saved ahead of it, so nothing before it is run again.
//!
//! That goes for a library's own thread, a file that is mapped too, and a descriptor from an earlier step. A process
//! that is restored from the cut stands in the call, which is the one change in doubt. It is made again if it has a
//! place, and looked for if it has none.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::fs;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use libc::*;
use upwell_interpose::Syscall;

use super::calls::{self, ByDescriptor, ByPath};
use super::cutting::{self, Outcome};
use super::{deferred, held, native, opened, sessions};

/// A job that makes millions of changes would never end. It may wait for cuts so long at a stretch...
const CREDIT: Duration = Duration::from_secs(20);
/// ...and in the long run so many times as long as it does anything else.
const WAITING_RATIO: u32 = 9;
/// Once that is used up, it is left to its history until it has earned this much again.
const LEAST_CREDIT: Duration = Duration::from_secs(1);

enum Change {
    /// It does the same if it is made twice.
    Placed(RawFd),
    Append(RawFd),
    /// Others may have the file after this call.
    Release(RawFd),
    /// It has been made once this path has appeared, or has gone.
    Naming(PathBuf),
}

struct Budget {
    credit: Duration,
    is_spent: bool,
    rested_since: Option<Instant>,
}

const FULL_BUDGET: Budget = Budget { credit: CREDIT, is_spent: false, rested_since: None };

/// Its lock is held from ahead of a cut until the change has been made, and never while the interpreter's is.
static TURN: Mutex<Budget> = Mutex::new(FULL_BUDGET);

impl Budget {
    fn allows_wait(&mut self) -> bool {
        let earned = self.rested_since.replace(Instant::now()).map_or(Duration::ZERO, |it| it.elapsed().min(CREDIT));
        self.credit = (self.credit + earned * WAITING_RATIO).min(CREDIT);
        self.is_spent &= self.credit < LEAST_CREDIT;
        !self.is_spent
    }

    fn end_wait(&mut self) {
        let waited = self.rested_since.replace(Instant::now()).map_or(Duration::ZERO, |it| it.elapsed());
        self.credit = self.credit.saturating_sub(waited.min(LEAST_CREDIT)); // A machine may have been slow.
        self.is_spent = self.credit.is_zero();
    }
}

pub fn end_task() {
    _ = TURN.try_lock().map(|mut budget| *budget = FULL_BUDGET);
}

impl Change {
    fn of(call: &Syscall) -> Option<Self> {
        let Some((kind, arguments)) = calls::by_path(call) else { return Change::to_descriptor(call) };
        let argument = match kind {
            ByPath::Open { flags } if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => arguments.first(),
            ByPath::Remove | ByPath::Move => arguments.first(),
            ByPath::Make => arguments.last(),
            _ => None,
        };
        let is_in_vain = |path: &PathBuf| {
            kind == ByPath::Make && (path.symlink_metadata().is_ok() || !path.parent().is_some_and(|it| it.is_dir()))
        };
        argument?.absolute(call).filter(|path| native::is_for_tape(path) && !is_in_vain(path)).map(Change::Naming)
    }

    /// It allocates only for a file, since the C library may write elsewhere with the allocator's lock held.
    fn to_descriptor(call: &Syscall) -> Option<Self> {
        let descriptor = call.arguments[0] as RawFd;
        let is_release = match calls::by_descriptor(call) {
            ByDescriptor::Write | ByDescriptor::Change => false,
            ByDescriptor::Close if held::has_changes() => true,
            ByDescriptor::Lock { .. } if held::has_changes() && calls::unlocks_all(call) => true,
            _ => return None,
        };
        if upwell_interpose::is_accounted_for(descriptor) && !crate::claims::is_claimed(call) {
            return None;
        }
        let file = opened::borrow(descriptor.max(0));
        let status = rustix::fs::fstat(file).ok().filter(|it| it.st_mode & S_IFMT == S_IFREG && it.st_nlink > 0)?;
        if is_release {
            return held::take_change(status.st_ino).then_some(Change::Release(descriptor));
        }
        native::is_for_tape(&fs::read_link(opened::link_to(descriptor)).ok()?).then_some(())?;
        let appends = rustix::fs::fcntl_getfl(file).ok()?.contains(rustix::fs::OFlags::APPEND);
        let is_append = appends && calls::by_descriptor(call) == ByDescriptor::Write;
        Some(if is_append { Change::Append(descriptor) } else { Change::Placed(descriptor) })
    }

    /// Waits for a cut, and returns what makes the change. None if the job is left to its history.
    fn cover<'a>(
        &'a self,
        call: &'a Syscall,
        budget: &mut Budget,
        is_awaited: fn() -> bool,
    ) -> Option<impl Fn() -> i64 + use<'a>> {
        if !budget.allows_wait() {
            return (held::go_without_cut(), None).1;
        }
        if matches!(self, Change::Naming(_)) && crate::noise::output_gate::has_drawn() {
            held::note_changes(); // A replay would come to another name.
        }
        let (sign, restores) = (self.sign(), held::restores());
        let released = if let Change::Release(descriptor) = self { Some(*descriptor) } else { None };
        let (outcome, is_restored) = (held::take_cut(released), held::restores() != restores);
        is_awaited().then(|| budget.end_wait());
        let is_superseded = matches!(outcome, Outcome::Superseded) && released.is_none();
        let make =
            move || is_restored.then(|| self.settle(call, sign)).flatten().unwrap_or_else(|| calls::perform(call));
        (is_restored || !matches!(outcome, Outcome::Refused)).then_some(move || match self {
            _ if is_superseded => sessions::FAILED,
            Change::Placed(descriptor) | Change::Append(descriptor) => held::change(*descriptor, make),
            Change::Release(_) | Change::Naming(_) => make(),
        })
    }

    /// What shows later whether it has been made.
    fn sign(&self) -> Option<u64> {
        match self {
            Change::Append(descriptor) => opened::stamp_at(*descriptor).map(|(size_bytes, _)| size_bytes),
            Change::Naming(path) => path.symlink_metadata().ok().map(|it| it.ino()),
            Change::Placed(_) | Change::Release(_) => None,
        }
    }

    /// In a restored process. The result, if the process that was cut had made it.
    fn settle(&self, call: &Syscall, sign: Option<u64>) -> Option<i64> {
        match self {
            Change::Append(descriptor) => sessions::has_from(*descriptor, sign?, call).then(|| {
                _ = rustix::fs::seek(opened::borrow(*descriptor), rustix::fs::SeekFrom::End(0));
                calls::written_bytes(call) as i64
            }),
            Change::Naming(_) => match (calls::by_path(call)?.0, sign, self.sign()) {
                (ByPath::Open { .. }, None, Some(_)) => Some(calls::perform(&calls::without_exclusion(call))),
                (ByPath::Remove | ByPath::Move, Some(_), None) | (ByPath::Make, None, Some(_)) => Some(0),
                _ => None,
            },
            Change::Placed(_) | Change::Release(_) => None,
        }
    }
}

/// For changes that have been made, and that the tape no longer answers for.
pub fn cover_past() {
    if !upwell_interpose::is_claimed() && cutting::is_possible() {
        held::note_changes();
        cutting::without_interpreter(cutting::take);
    }
}

/// For a call that no stand-in and no tape has. The result, unless it is to be made as any other is.
pub fn handle(call: &Syscall) -> Option<i64> {
    let change = Change::of(call).filter(|_| !upwell_interpose::is_in_handler() && !cutting::is_unrecorded())?;
    if let Change::Append(descriptor) = change {
        if let Some(result) = deferred::add(call, descriptor) {
            return Some(result);
        }
        deferred::await_all();
    }
    cutting::is_possible().then_some(())?;
    let _covering = held::Covering::begin();
    cutting::without_interpreter(|| {
        let mut budget = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let make = change.cover(call, &mut budget, || true)?;
        upwell_interpose::note(call);
        (call.number == SYS_close).then(|| upwell_interpose::mark_as_closed(call.arguments[0] as RawFd));
        Some(make())
    })
}

/// For a batch of deferred appends. `write` is given what makes it, whether or not that could have a cut.
pub fn append(call: &Syscall, is_awaited: fn() -> bool, write: impl FnOnce(&dyn Fn() -> i64)) {
    let _covering = held::Covering::begin();
    let (change, mut budget) =
        (Change::Append(call.arguments[0] as RawFd), TURN.lock().unwrap_or_else(PoisonError::into_inner));
    match change.cover(call, &mut budget, is_awaited) {
        Some(make) => write(&make),
        None => write(&|| (upwell_interpose::note(call), calls::perform(call)).1),
    }
}
