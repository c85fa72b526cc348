//! Files that native code reads, or writes afresh, with no input log to follow it.
//!
//! A replay would read such a file as it is by then, and the work item's own next change may be to that very file. So
//! an output snapshot goes ahead of that change, even if it is logged or may as well be made twice.

use std::collections::BTreeSet;
use std::fs;
use std::os::fd::RawFd;
use std::path::Path;
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use upwell_interpose::{Global, Syscall};

use super::calls::{self, PathArgument};
use super::repeats::{self, WriteMode};
use super::{barrier, held, native, opened, output_snapshots, sessions};

/// There has been a read that neither an output snapshot nor an image is sure to hold.
static HAS_READ: AtomicBool = AtomicBool::new(false);
/// The descriptors that are being written afresh. An output snapshot goes ahead of closing one, since others may write
/// there next.
static AUTHORS: Global<BTreeSet<RawFd>> = Global::new(BTreeSet::new);

fn authors() -> MutexGuard<'static, BTreeSet<RawFd>> {
    AUTHORS.lock()
}

pub fn note_read() {
    HAS_READ.store(true, SeqCst);
}

/// It is about to be read.
pub fn note_file(path: &Path, is_writable: bool) {
    if let Some(file) = fs::metadata(path).ok().filter(fs::Metadata::is_file) {
        note_read();
        repeats::note_read(path, opened::stamp_of(&file), is_writable);
    }
}

pub fn has_read() -> bool {
    HAS_READ.load(SeqCst)
}

/// For whoever is about to save the process, or has no more need to.
pub fn take_read() -> bool {
    has_read() && HAS_READ.swap(false, SeqCst)
}

pub fn end_task() {
    take_read();
}

/// Ahead of a change that would have no output snapshot otherwise.
pub fn cover_reads() {
    if !upwell_interpose::is_in_handler() && take_read() && !held::cover_draw() {
        note_read();
    }
}

/// It allocates only for a file with contents, since the C library reads `/proc` with the allocator's lock held.
pub fn handle_read(descriptor: RawFd) -> Option<()> {
    (descriptor >= 0 && !has_read() && upwell_interpose::is_unknown(descriptor)).then_some(())?;
    let status = rustix::fs::fstat(opened::borrow(descriptor)).ok()?;
    (status.st_mode & libc::S_IFMT == libc::S_IFREG && status.st_nlink > 0 && status.st_size > 0).then_some(())?;
    native::is_for_input_log(&fs::read_link(opened::link_to(descriptor)).ok()?).then(note_read)
}

/// For any call. No input log has a file's attributes, or a folder's entries as native code lists them.
pub fn handle_question(call: &Syscall) -> Option<()> {
    const FIRST: PathArgument = PathArgument { folder: None, path: 0 };
    let descriptor = call.arguments[0] as RawFd;
    let path = match call.number {
        libc::SYS_getxattr | libc::SYS_lgetxattr | libc::SYS_listxattr | libc::SYS_llistxattr => {
            FIRST.absolute(call)?
        }
        libc::SYS_fgetxattr | libc::SYS_flistxattr | libc::SYS_getdents | libc::SYS_getdents64
            if upwell_interpose::is_unknown(descriptor) =>
        {
            fs::read_link(opened::link_to(descriptor)).ok()?
        }
        _ => return None,
    };
    native::is_for_input_log(&path).then(note_read)
}

/// For a question about a path. A folder that native code makes is made again.
pub fn handle_status(path: &Path) -> Option<i64> {
    (!has_read() && !held::has_saver() && native::is_for_input_log(path) && !path.is_dir()).then(note_read);
    None
}

/// The result, unless the call is to be made as any other is.
pub fn open(call: &Syscall, path: &Path, flags: i32) -> Option<i64> {
    let is_followed = !upwell_interpose::is_in_handler() && !output_snapshots::is_unrecorded() && !held::has_saver();
    (is_followed && native::is_for_input_log(path) && output_snapshots::gate().is_some()).then_some(())?;
    if flags & libc::O_TRUNC == 0 || fs::metadata(path).is_ok_and(|it| !it.is_file()) {
        (flags & libc::O_ACCMODE != libc::O_WRONLY).then(|| note_file(path, flags & libc::O_ACCMODE == libc::O_RDWR));
        return None;
    }
    cover_reads();
    crate::nondeterminism::output_gate::hold(call, upwell_interpose::Output::Lasting);
    let note = || !has_read() || repeats::save(&repeats::note_change(path, WriteMode::Afresh));
    let result = if note() { barrier::pass(|| calls::perform(call)) } else { sessions::FAILED };
    if result >= 0 {
        upwell_interpose::mark_as_recorded(result as RawFd, true);
        authors().insert(result as RawFd);
    }
    Some(result)
}

/// Whether native code has opened it, to begin the file afresh.
pub fn is_author(descriptor: RawFd) -> bool {
    authors().contains(&descriptor)
}

/// For a descriptor that is about to be closed.
pub fn take_author(descriptor: RawFd) -> bool {
    upwell_interpose::is_rewritten(descriptor) && authors().remove(&descriptor)
}
