//! A write to a file that was begun afresh waits for no output snapshot, since it may as well be made twice. That is
//! not so once a snapshot holds the file open and the library has read it back: restored from there, it would read its
//! own later writes.
//!
//! The same goes, with no snapshot, for a file that Python has opened for both reading and writing, and has given to
//! native code. A replay does not begin that afresh, unless an attribute says that it has had such a write with no
//! snapshot.

use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use upwell_interpose::{Global, Syscall};

use super::calls::{self, ByDescriptor, ByPath};
use super::{held, opened, output_snapshots, repeats, unlogged};

const UPDATED: &str = "user.upwell.updated";

/// The inodes of the files that the last output snapshot has open for writing, each with whether it has been read
/// since. Its holder never allocates, since the C library may read with the allocator's lock held.
static HELD: Global<Vec<(u64, bool)>> = Global::new(Vec::new);
static HAS_ANY: AtomicBool = AtomicBool::new(false);

fn held_files() -> MutexGuard<'static, Vec<(u64, bool)>> {
    HELD.lock()
}

pub fn watch(inodes: Vec<u64>) {
    if HAS_ANY.swap(!inodes.is_empty(), SeqCst) || !inodes.is_empty() {
        let mut files = Vec::from_iter(inodes.into_iter().map(|inode| (inode, false)));
        let mut held = held_files();
        // This output snapshot may come to nothing.
        files.iter_mut().for_each(|(inode, is_read)| *is_read = held.contains(&(*inode, true)));
        std::mem::swap(&mut *held, &mut files);
    }
}

/// Returns whether it had been read.
fn set_read(inode: u64, is_read: bool) -> bool {
    held_files().iter_mut().find(|it| it.0 == inode).is_some_and(|it| std::mem::replace(&mut it.1, is_read))
}

/// Whether a shim has given it to native code, and it can be both read and written.
fn is_updated_by_python(descriptor: RawFd) -> bool {
    let is_given = descriptor >= 0
        && !upwell_interpose::is_unknown(descriptor)
        && (upwell_interpose::is_rewritten(descriptor) || !upwell_interpose::is_accounted_for(descriptor));
    is_given
        && rustix::fs::fcntl_getfl(opened::borrow(descriptor)).is_ok_and(|it| it.contains(rustix::fs::OFlags::RDWR))
        && !unlogged::is_author(descriptor)
        && super::native::token_of(descriptor) == 0
}

fn cover_update(descriptor: RawFd) -> Option<()> {
    unlogged::cover_reads();
    (unlogged::has_read() && output_snapshots::gate().is_some() && !output_snapshots::is_unrecorded()).then_some(())?;
    let path = std::fs::read_link(opened::link_to(descriptor)).ok().filter(|it| it.is_file())?;
    _ = rustix::fs::fsetxattr(opened::borrow(descriptor), UPDATED, b"", rustix::fs::XattrFlags::CREATE);
    repeats::save(&repeats::note_change(&path, repeats::WriteMode::Tolerable)).then_some(())
}

/// Ahead of each of the program's own calls on files. A file's size counts as read too.
pub fn go_ahead_of(call: &Syscall) -> Option<()> {
    (!upwell_interpose::is_in_handler()).then_some(())?;
    let descriptor = call.arguments[0] as RawFd;
    match calls::by_descriptor(call) {
        ByDescriptor::Read if !unlogged::has_read() && is_updated_by_python(descriptor) => unlogged::note_read(),
        ByDescriptor::Write | ByDescriptor::Change if unlogged::has_read() && is_updated_by_python(descriptor) => {
            upwell_interpose::is_rewritten(descriptor).then(|| cover_update(descriptor));
        }
        _ => {}
    }
    HAS_ANY.load(SeqCst).then_some(())?;
    let inode = || Some(rustix::fs::fstat(opened::borrow(Some(descriptor).filter(|it| *it >= 0)?)).ok()?.st_ino);
    match (calls::by_path(call), calls::by_descriptor(call)) {
        (Some((ByPath::Ask { output: Some(_) }, [name])), _) if !name.is_installed(call) => {
            set_read(name.absolute(call)?.metadata().ok()?.ino(), true)
        }
        (None, ByDescriptor::Read | ByDescriptor::Ask { output: Some(_) }) => set_read(inode()?, true),
        (None, _) if call.number == libc::SYS_lseek && call.arguments[2] as i32 == libc::SEEK_END => {
            set_read(inode()?, true)
        }
        (None, ByDescriptor::Write | ByDescriptor::Change) if upwell_interpose::is_rewritten(descriptor) => {
            set_read(inode()?, false) && held::cover(false)
        }
        _ => false,
    };
    Some(())
}
