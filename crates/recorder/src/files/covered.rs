//! A change to a file that no input log has is *covered*: an output snapshot is saved ahead of it, so nothing before it
//! is run again.
//!
//! That goes for a library's own thread, a file that is mapped too, and a descriptor from an earlier step. A process
//! that is restored from the snapshot stands in the call, which is the one change in doubt. It is made again if it has
//! a place, and looked for if it has none.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::fs;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

use libc::*;
use upwell_interpose::{Global, Syscall};

use super::append_marks::Begun;
use super::calls::{self, ByDescriptor, ByPath};
use super::input_log::InputLog;
use super::output_snapshots::{self, Outcome};
use super::repeats::{self, WriteMode};
use super::{barrier, deferred, held, native, opened, reservations, sessions, unlogged};

const MAX_ATTRIBUTE_NAMES_BYTES: usize = 64 << 10;

enum Change {
    /// It does the same if it is made twice.
    Placed(RawFd),
    Append(RawFd),
    /// Others may have the file after this call.
    Release(RawFd),
    /// It has been made once this path has appeared, or has gone.
    Naming(PathBuf),
}

/// What shows later whether a change has been made.
enum Sign {
    Append(Begun),
    Name,
}

/// It is held from ahead of an output snapshot until the change has been made, and never while the interpreter's lock
/// is.
static TURN: Global<()> = Global::new(|| ());

impl Change {
    fn of(call: &Syscall) -> Option<Self> {
        let Some((kind, arguments)) = calls::by_path(call) else { return Change::to_descriptor(call) };
        let argument = match kind {
            ByPath::Make if held::has_saver() => None,
            ByPath::Open { flags } if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => arguments.first(),
            ByPath::Remove | ByPath::Move => arguments.first(),
            // A link that rests on no draw is left to be made again, since programs mark their first attempt by one.
            ByPath::Make
                if [SYS_mkdir, SYS_mkdirat].contains(&call.number)
                    || crate::nondeterminism::output_gate::has_drawn() =>
            {
                arguments.last()
            }
            _ => None,
        };
        let is_in_vain = |path: &PathBuf| {
            kind == ByPath::Make && (path.symlink_metadata().is_ok() || !path.parent().is_some_and(|it| it.is_dir()))
        };
        argument?.absolute(call).filter(|path| native::is_for_input_log(path) && !is_in_vain(path)).map(Change::Naming)
    }

    /// It allocates only for a file, since the C library may write elsewhere with the allocator's lock held.
    fn to_descriptor(call: &Syscall) -> Option<Self> {
        let descriptor = call.arguments[0] as RawFd;
        let is_release = match calls::by_descriptor(call) {
            ByDescriptor::Write | ByDescriptor::Change => false,
            ByDescriptor::Close if unlogged::take_author(descriptor) => return Some(Change::Release(descriptor)),
            ByDescriptor::Close | ByDescriptor::Lock { .. } if reservations::is_last_release(descriptor) => {
                return Some(Change::Release(descriptor));
            }
            ByDescriptor::Close if held::has_changes() => true,
            ByDescriptor::Lock { .. } if held::has_changes() && calls::unlocks_all(calls::request_of(call)) => true,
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
        native::is_for_input_log(&fs::read_link(opened::link_to(descriptor)).ok()?).then_some(())?;
        let appends = rustix::fs::fcntl_getfl(file).ok()?.contains(rustix::fs::OFlags::APPEND);
        let is_append = appends && calls::by_descriptor(call) == ByDescriptor::Write;
        Some(if is_append { Change::Append(descriptor) } else { Change::Placed(descriptor) })
    }

    /// Waits for an output snapshot, and returns what makes the change. None if the work item is left to its history.
    fn cover<'a>(&'a self, call: &'a Syscall) -> Option<impl Fn() -> i64 + use<'a>> {
        if matches!(self, Change::Naming(_)) && may_differ() {
            held::note_changes(); // A replay would come to another name, or to other contents.
        }
        let may_take_output_snapshot = output_snapshots::is_possible() && self.close_gate(call);
        let unsaved = self.note(call);
        let (sign, restores) = (self.sign(Some(held::token())), held::restores());
        let released = if let Change::Release(descriptor) = self { Some(*descriptor) } else { None };
        let outcome = if may_take_output_snapshot { held::take_output_snapshot(released) } else { Outcome::Refused };
        let is_restored = held::restores() != restores;
        let is_superseded = match outcome {
            Outcome::Refused if !is_restored && repeats::save(&unsaved) => return None,
            Outcome::Refused => !is_restored,
            Outcome::Superseded => released.is_none(),
            Outcome::Taken => false,
        };
        let make = move || self.make(call, &sign, restores);
        Some(move || match self {
            _ if is_superseded => sessions::FAILED,
            Change::Placed(descriptor) | Change::Append(descriptor) => held::change(*descriptor, &make),
            Change::Release(_) | Change::Naming(_) => make(),
        })
    }

    /// Only a current output snapshot keeps the note of a change from being saved ahead of that change's own snapshot.
    /// A replay would then fail for a change that was never made. Returns false if snapshots are refused.
    fn close_gate(&self, call: &Syscall) -> bool {
        let is_fatal = self.folder_of_new_name(call).is_some()
            || matches!(self, Change::Placed(it) | Change::Append(it) if !opened::is_log(*it));
        let is_closed = held::has_changes() && output_snapshots::gate().is_some_and(|it| it.is_covered());
        !is_fatal
            || is_closed
            || (held::note_changes(), !matches!(held::take_output_snapshot(None), Outcome::Refused)).1
    }

    /// The `sign` and the count of `restores` are from ahead of any output snapshot that may have found the thread in
    /// this call.
    fn make(&self, call: &Syscall, sign: &Option<Sign>, restores: u64) -> i64 {
        (held::restores() != restores).then(|| self.settle(call, sign)).flatten().unwrap_or_else(|| match sign {
            Some(Sign::Append(append)) => append.make(call),
            _ => calls::perform(call),
        })
    }

    /// For a replay that would come to it again. A restore puts a claimed file back.
    fn note(&self, call: &Syscall) -> Vec<InputLog> {
        match (self, calls::by_path(call)) {
            _ if crate::claims::is_claimed(call) => Vec::new(),
            (Change::Placed(descriptor) | Change::Append(descriptor), _) if !is_counted(*descriptor) => {
                let write_mode = if opened::is_log(*descriptor) { WriteMode::Tolerable } else { WriteMode::InPlace };
                let path = fs::read_link(opened::link_to(*descriptor));
                path.map(|path| repeats::note_change(&path, write_mode)).unwrap_or_default()
            }
            (Change::Naming(source), Some((ByPath::Move, _))) => repeats::note_change(source, WriteMode::Afresh),
            _ if let Some(folder) = self.folder_of_new_name(call) => repeats::note_change(folder, WriteMode::InPlace),
            _ => Vec::new(),
        }
    }

    /// That stands for a name which may be another in a replay.
    fn folder_of_new_name(&self, call: &Syscall) -> Option<&Path> {
        let (Change::Naming(path), Some((ByPath::Make, _))) = (self, calls::by_path(call)) else { return None };
        path.parent().filter(|_| may_differ() && output_snapshots::is_possible())
    }

    /// An append is marked if it has a `writer`.
    fn sign(&self, writer: Option<u64>) -> Option<Sign> {
        match self {
            Change::Append(descriptor) => {
                Some(Sign::Append(Begun::new(*descriptor, writer, opened::stamp_at(*descriptor)?.0)))
            }
            Change::Naming(path) => path.symlink_metadata().ok().map(|_| Sign::Name),
            Change::Placed(_) | Change::Release(_) => None,
        }
    }

    /// In a restored process. The result, if the process that was captured had made it.
    fn settle(&self, call: &Syscall, sign: &Option<Sign>) -> Option<i64> {
        match self {
            Change::Append(descriptor) => matches!(sign, Some(Sign::Append(it)) if it.was_made(call)).then(|| {
                _ = rustix::fs::seek(opened::borrow(*descriptor), rustix::fs::SeekFrom::End(0));
                calls::written_bytes(call) as i64
            }),
            Change::Naming(_) => match (calls::by_path(call)?.0, sign, self.sign(None)) {
                (ByPath::Open { .. }, None, Some(_)) => Some(calls::perform(&calls::without_exclusion(call))),
                (ByPath::Remove | ByPath::Move, Some(_), None) | (ByPath::Make, None, Some(_)) => Some(0),
                _ => None,
            },
            Change::Placed(_) | Change::Release(_) => None,
        }
    }
}

/// Whether a replay could come to other changes.
pub fn may_differ() -> bool {
    use crate::nondeterminism::{output_gate, races::Races};
    output_gate::has_drawn() || Races::has_any() || unlogged::has_read()
}

/// Whether it is a log that Python's threads append to. A replay leaves out what they have written there.
fn is_counted(descriptor: RawFd) -> bool {
    let mut names = vec![0_u8; if opened::is_log(descriptor) { MAX_ATTRIBUTE_NAMES_BYTES } else { return false }];
    let length = rustix::fs::flistxattr(opened::borrow(descriptor), &mut names[..]).unwrap_or(0);
    memchr::memmem::find(&names[..length], b"user.upwell.appended.").is_some()
}

/// For changes that have been made, and that the input log no longer answers for.
pub fn cover_past() {
    if !upwell_interpose::is_claimed() && output_snapshots::is_possible() {
        held::note_changes();
        output_snapshots::without_interpreter(output_snapshots::take);
    }
}

/// For a descriptor that the caller will close itself.
pub fn cover_closing(call: &Syscall) {
    if let Some(Change::Release(descriptor)) =
        Change::of(call).filter(|_| output_snapshots::is_possible() && !output_snapshots::is_unrecorded())
    {
        cover_release(Some(descriptor));
    }
}

/// For a lock that the last output snapshot counts on. It has been given up, or is about to be by this descriptor.
pub fn cover_release(descriptor: Option<RawFd>) {
    let _covering = held::Covering::begin();
    output_snapshots::without_interpreter(|| {
        let _turn = TURN.lock();
        held::take_output_snapshot(descriptor);
    });
}

/// For a call that no stand-in and no input log has. The result, unless it is to be made as any other is.
pub fn handle(call: &Syscall) -> Option<i64> {
    let change =
        Change::of(call).filter(|_| !upwell_interpose::is_in_handler() && !output_snapshots::is_unrecorded())?;
    if let Change::Append(descriptor) = change {
        if let Some(result) = deferred::add(call, descriptor) {
            return Some(result);
        }
        deferred::await_all();
    }
    output_snapshots::gate()?;
    let _covering = held::Covering::begin();
    if !output_snapshots::is_possible() {
        return change.cover(call).map(|make| make());
    }
    output_snapshots::without_interpreter(|| {
        let _turn = TURN.lock();
        let make = change.cover(call)?;
        upwell_interpose::note(call);
        (call.number == SYS_close).then(|| upwell_interpose::mark_as_closed(call.arguments[0] as RawFd));
        Some(barrier::pass(make))
    })
}

/// For a change that needs no output snapshot, since a stand-in has it or it may be made twice. Another thread may be
/// taking one.
pub fn make_behind_barrier(call: &Syscall) -> Option<i64> {
    (barrier::is_in_use() && !upwell_interpose::is_in_handler()).then_some(())?;
    let is_write = matches!(calls::by_descriptor(call), ByDescriptor::Write | ByDescriptor::Change);
    let is_afresh = match calls::by_path(call) {
        Some((ByPath::Open { flags }, [name])) if flags & (O_TRUNC | O_EXCL) == O_TRUNC && call.is_claimed => name
            .absolute(call)
            .is_some_and(|path| native::is_for_input_log(&path) && (path.is_file() || !path.exists())),
        Some(_) => false,
        None => is_write.then(|| upwell_interpose::is_rewritten(call.arguments[0] as RawFd))?,
    };
    if is_afresh {
        (!call.is_claimed)
            .then(|| crate::nondeterminism::output_gate::hold(call, upwell_interpose::Output::Repeatable));
        let make = || calls::perform(call);
        return Some(barrier::pass(|| if is_write { held::marked(call.arguments[0] as RawFd, make) } else { make() }));
    }
    let (restores, change) = (held::restores(), call.is_claimed.then(|| Change::of(call))??);
    let sign = change.sign(None);
    Some(barrier::pass(|| change.make(call, &sign, restores)))
}

/// For a batch of deferred appends. `write` is given what makes it, whether or not that could have an output snapshot.
pub fn append(call: &Syscall, write: impl FnOnce(&dyn Fn() -> i64)) {
    with_cover(call, &Change::Append(call.arguments[0] as RawFd), write);
}

/// For a thread of the engine's that does not hold the interpreter.
fn with_cover<T>(call: &Syscall, change: &Change, act: impl FnOnce(&dyn Fn() -> i64) -> T) -> T {
    let (_covering, _turn) = (held::Covering::begin(), TURN.lock());
    match change.cover(call) {
        Some(make) => barrier::pass(|| act(&make)),
        None => act(&|| (upwell_interpose::note(call), calls::perform(call)).1),
    }
}
