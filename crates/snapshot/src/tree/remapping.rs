//! Gives a process and all its members another file in the place of one that they have mapped, at one moment.

use std::ffi::{CString, c_long};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::OFlags;

use super::{Living, Tree, status};
use crate::maps::{self, Mapping};
use crate::output_snapshot::arena::Loan;
use crate::sys::{self, syscall};
use crate::threads::Stopped;
use crate::{Declined, pause};

/// Two mappings of the caller's own, which stay as they are.
pub struct Replacement {
    /// Each other shared mapping of the file that is at this address is replaced.
    pub from: usize,
    pub to: usize,
    /// Of the latter's file, for any process of the tree.
    pub path: PathBuf,
}

/// The way past the supervisor, which nobody answers during a pause.
#[derive(Clone, Copy)]
pub struct Pass(pub u32);

/// The process itself, or a member.
struct Caller<'a>(Option<&'a Living>, Pass);

/// Calls `during` while no thread of the tree runs. It may keep nothing that it allocates. Members that were
/// [parked](crate::Hold::Parked) go on afterwards.
pub fn remap(replacements: &[Replacement], pass: Pass, during: impl FnOnce()) -> Result<(), Declined> {
    with_tree(|tree| {
        during();
        let own = maps::own()?;
        let members = tree.living.iter().map(|it| (Caller(Some(it), pass), it.mappings()));
        for (caller, mappings) in members.chain([(Caller(None, pass), &own[..])]) {
            replacements.iter().try_for_each(|it| caller.replace(mappings, it, &own))?;
        }
        tree.living.iter_mut().flat_map(|it| &mut it.threads.0).for_each(|it| it.stays_parked = false);
        Ok(())
    })
}

/// Has the member with this thread map that file, by the other `arguments` of its own `mmap`.
pub fn map_in(thread: i32, path: &Path, arguments: [usize; 6], pass: Pass) -> Result<usize, Declined> {
    with_tree(|tree| {
        let living = tree.living.iter().find(|it| it.threads.0.iter().any(|it| it.id == thread));
        Caller(Some(living.ok_or(io::ErrorKind::NotFound)?), pass).map(path, arguments)
    })
}

fn with_tree<T: Copy>(work: impl FnOnce(&mut Tree) -> io::Result<T>) -> Result<T, Declined> {
    let _turn = pause::take_turn();
    let mut loan = Loan::begin()?;
    let others = Stopped::anywhere(&[], &(0..0))?;
    let mask = sys::set_signal_mask(sys::BLOCKED_IN_PAUSE);
    // SAFETY: only an error leaves the arena, and is copied before the loan ends.
    let outcome = unsafe { loan.inside(|| Ok::<_, Declined>(work(&mut Tree::halt(true)?.0)?)) };
    drop(others);
    sys::set_signal_mask(mask);
    outcome.map_err(|declined| declined.clone())
}

impl Caller<'_> {
    fn replace(&self, mappings: &[Mapping], replacement: &Replacement, own: &[Mapping]) -> io::Result<()> {
        let old = own.iter().find(|it| it.range.contains(&replacement.from)).ok_or(io::ErrorKind::NotFound)?;
        let is_old = |it: &&Mapping| it.is_shared && (it.device, it.inode) == (old.device, old.inode);
        let is_spared = |it: &Mapping| [replacement.from, replacement.to].iter().any(|at| it.range.contains(at));
        for it in mappings.iter().filter(is_old).filter(|it| !is_spared(it)) {
            let (protection, flags) = (it.protection.bits() as usize, (libc::MAP_SHARED | libc::MAP_FIXED) as usize);
            self.map(&replacement.path, [it.range.start, it.range.len(), protection, flags, 0, it.offset as usize])?;
        }
        Ok(())
    }

    /// To close a descriptor would give up the process's locks on its file, so one that is open already is used.
    fn map(&self, path: &Path, mut arguments: [usize; 6]) -> io::Result<usize> {
        let found = self.descriptor_of(path)?;
        let descriptor = found.map_or_else(|| self.open(path), |it| Ok(it as usize))?;
        arguments[4] = descriptor | self.mark();
        let address = self.call(libc::SYS_mmap, arguments);
        found.is_none().then(|| self.call(libc::SYS_close, [descriptor, 0, 0, 0, 0, 0])).transpose().and(address)
    }

    /// For the fifth argument of a call.
    fn mark(&self) -> usize {
        (self.1.0 as usize) << u32::BITS
    }

    fn descriptor_of(&self, path: &Path) -> io::Result<Option<RawFd>> {
        let (id, file) = (self.0.map_or(std::process::id() as i32, |it| it.id), path.metadata()?);
        let is_it = |number: &RawFd| {
            let flags = || {
                u32::from_str_radix(sys::field(&status::text_of(id, &format!("fdinfo/{number}")).ok()?, "flags:")?, 8)
                    .ok()
            };
            fs::metadata(format!("/proc/{id}/fd/{number}"))
                .is_ok_and(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
                && flags().is_some_and(|it| OFlags::from_bits_retain(it).contains(OFlags::RDWR))
        };
        Ok(status::numbers_in(id, "fd")?.into_iter().find(is_it))
    }

    fn open(&self, path: &Path) -> io::Result<usize> {
        let path = CString::new(path.as_os_str().as_bytes())?;
        let flags = (libc::O_RDWR | libc::O_CLOEXEC) as usize;
        let open = |at| self.call(libc::SYS_openat, [libc::AT_FDCWD as usize, at, flags, 0, self.mark(), 0]);
        let Some(living) = self.0 else { return open(path.as_ptr().expose_provenance()) };
        let (thread, bytes) = (&living.threads.0[0], path.as_bytes_with_nul());
        let at = thread.lend(&living.memory, bytes)?;
        let descriptor = open(at);
        thread.call(&living.memory, libc::SYS_munmap, &[at, bytes.len()]).and(descriptor)
    }

    fn call(&self, number: c_long, arguments: [usize; 6]) -> io::Result<usize> {
        match self.0 {
            Some(living) => living.call(number, &arguments),
            // SAFETY: it replaces only mappings that the caller has asked for, and closes only what it has opened.
            None => unsafe { syscall(number, arguments) },
        }
    }
}
