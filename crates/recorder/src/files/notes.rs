//! What native code is about to do to files, kept until the owned files is next looked at.
//!
//! The caller's thread may hold any lock, so this uses neither the allocator nor thread-local variables.

use std::ffi::{CStr, OsStr, c_int};
use std::io::{Cursor, Write};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{ptr, slice, thread};

use rustix::fd::BorrowedFd;
use rustix::fs::{AtFlags, CWD, readlinkat_raw, statat};
use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap_anonymous, mremap};
use upwell_interpose::Global;

const FIRST_BYTES: usize = 64 << 10;
/// A signal's handler may find the lock held by its own thread.
const MAX_YIELDS: usize = 100_000;

#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Act {
    Make = 1,
    Write,
    /// The next note has its target.
    Move,
}

/// A path, and the folder's descriptor that it is relative to.
pub type Name<'a> = (c_int, &'a CStr);

/// Each is its act, an absolute path and a NUL.
struct Notes {
    address: usize,
    length: usize,
    capacity: usize,
}

const NO_NOTES: Notes = Notes { address: 0, length: 0, capacity: 0 };

static NOTES: Global<Notes> = Global::new(|| NO_NOTES);
static HAS_NEWS: AtomicBool = AtomicBool::new(false);

impl Notes {
    fn lock() -> Option<MutexGuard<'static, Self>> {
        (0..MAX_YIELDS).find_map(|_| NOTES.try_lock().or_else(|| (thread::yield_now(), None).1))
    }

    fn extend(&mut self, parts: &[&[u8]]) -> rustix::io::Result<()> {
        let needed = self.length + parts.iter().map(|part| part.len()).sum::<usize>();
        if needed > self.capacity {
            let (capacity, old) = (needed.next_power_of_two().max(FIRST_BYTES), self.start().cast());
            // SAFETY: the mapping is this one's alone, and nothing refers to it while the lock is held.
            let new = unsafe {
                match self.capacity {
                    0 => mmap_anonymous(old, capacity, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE),
                    _ => mremap(old, self.capacity, capacity, MremapFlags::MAYMOVE),
                }
            }?;
            (self.address, self.capacity) = (new.expose_provenance(), capacity);
        }
        for part in parts {
            // SAFETY: room has just been made for it.
            unsafe { self.start().add(self.length).copy_from_nonoverlapping(part.as_ptr(), part.len()) };
            self.length += part.len();
        }
        Ok(())
    }

    fn start(&self) -> *mut u8 {
        ptr::with_exposed_provenance_mut(self.address)
    }
}

/// For a call that opens a file.
pub fn note_open(name: Name, flags: c_int) -> Option<()> {
    let is_nameless = flags & libc::O_TMPFILE == libc::O_TMPFILE;
    (flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) != 0 && !is_nameless).then_some(())?;
    let is_afresh = flags & libc::O_TRUNC != 0 || (flags & libc::O_CREAT != 0 && !exists(name));
    note(&[(if is_afresh { Act::Make } else { Act::Write }, name)])
}

pub fn exists((folder, path): Name) -> bool {
    // SAFETY: it is only asked about, during a call that was given it.
    let folder = if folder < 0 { CWD } else { unsafe { BorrowedFd::borrow_raw(folder) } };
    statat(folder, path, AtFlags::SYMLINK_NOFOLLOW).is_ok()
}

/// All of them, or none.
pub fn note(acts: &[(Act, Name)]) -> Option<()> {
    let mut notes = Notes::lock()?;
    let length = notes.length;
    let mut buffer = [MaybeUninit::uninit(); libc::PATH_MAX as usize];
    let noted = acts.iter().try_for_each(|&(act, name)| {
        notes.extend(&[&[act as u8], folder_of(name, &mut buffer)?, b"/", name.1.to_bytes_with_nul()]).ok()
    });
    if noted.is_none() {
        notes.length = length;
    }
    HAS_NEWS.store(true, Relaxed);
    noted
}

fn folder_of<'a>((folder, path): Name, buffer: &'a mut [MaybeUninit<u8>]) -> Option<&'a [u8]> {
    if path.to_bytes().starts_with(b"/") {
        return Some(b"");
    }
    let mut link = [0; 40];
    let mut cursor = Cursor::new(&mut link[..]);
    match folder {
        libc::AT_FDCWD => write!(cursor, "/proc/thread-self/cwd"),
        _ => write!(cursor, "/proc/thread-self/fd/{folder}"),
    }
    .ok()?;
    Some(readlinkat_raw(CWD, CStr::from_bytes_until_nul(&link).ok()?, buffer).ok()?.0)
}

/// Those since last time, in order.
pub fn take() -> Vec<(Act, PathBuf)> {
    let has_news = HAS_NEWS.load(Relaxed) && HAS_NEWS.swap(false, Relaxed);
    let Some(mut notes) = has_news.then(Notes::lock).flatten().filter(|notes| notes.length > 0) else {
        return Vec::new();
    };
    // SAFETY: so much of the mapping has been written, and the lock is held until all has been copied.
    let bytes = unsafe { slice::from_raw_parts(notes.start(), std::mem::take(&mut notes.length)) };
    let decode = |(act, path): (&u8, &[u8])| {
        let act = [Act::Make, Act::Write, Act::Move].into_iter().find(|it| *it as u8 == *act)?;
        Some((act, PathBuf::from(OsStr::from_bytes(path)).components().collect()))
    };
    bytes.split(|byte| *byte == 0).filter_map(|note| decode(note.split_first()?)).collect()
}
