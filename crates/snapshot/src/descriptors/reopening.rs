use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, IntoRawFd, OwnedFd, RawFd};

use rustix::fs::{Mode, OFlags, SeekFrom, open, seek};
use rustix::io::fcntl_dupfd_cloexec;

use super::{Descriptor, Target};
use crate::sys::{self, borrow, syscall};

/// An image's descriptors, open under spare numbers. Nothing has been created, cut short or written.
pub struct Reopened {
    /// Each with the number that it is to have, and whether it closes on `exec`.
    waiting: Vec<(OwnedFd, RawFd, bool)>,
    passed: Vec<OwnedFd>,
}

impl Reopened {
    /// `files` are the image's, already checked. `own` are those that the process had before it began to restore, and
    /// `pass` are to outlive that, under any numbers.
    pub fn open(descriptors: &[Descriptor], files: &[File], own: &[RawFd], pass: &[RawFd]) -> io::Result<Self> {
        let spare = descriptors.iter().map(|descriptor| descriptor.number + 1).max().unwrap_or(0);
        let mut waiting: Vec<(OwnedFd, RawFd, bool)> = Vec::new();
        let dud = || open("/dev/null", OFlags::PATH, Mode::empty());
        for &Descriptor { number, closes_on_exec, flags, ref target } in descriptors {
            let flags = OFlags::from_bits_retain(flags) - OFlags::NOFOLLOW;
            let opened = match target {
                Target::Inherited if own.contains(&number) => borrow(number).try_clone_to_owned()?,
                Target::Inherited | Target::Left => dud()?,
                Target::Duplicate(original) => {
                    let found = waiting.iter().find(|(_, number, _)| number == original);
                    found.ok_or(io::ErrorKind::InvalidData)?.0.try_clone()?
                }
                Target::File { file, offset } => {
                    // Not by its path, which may have been given to another file since the check.
                    let checked = format!("/proc/thread-self/fd/{}", files[file.0].as_raw_fd());
                    let opened = open(checked, flags, Mode::empty())?;
                    seek(&opened, SeekFrom::Start(*offset))?;
                    opened
                }
                Target::Path(path) => open(path, flags, Mode::empty())?,
            };
            waiting.push((fcntl_dupfd_cloexec(opened.as_fd(), spare)?, number, closes_on_exec));
        }
        let passed = pass.iter().map(|&number| fcntl_dupfd_cloexec(borrow(number), spare));
        Ok(Reopened { waiting, passed: passed.collect::<Result<_, _>>()? })
    }

    pub fn passed(&self) -> impl Iterator<Item = RawFd> {
        self.passed.iter().map(AsRawFd::as_raw_fd)
    }

    /// Gives them their numbers, and closes every other descriptor.
    ///
    /// # Safety
    /// Nothing that owns a descriptor may run afterwards.
    pub unsafe fn install(self) -> io::Result<()> {
        let mut kept: Vec<RawFd> = self.passed.into_iter().map(IntoRawFd::into_raw_fd).collect();
        for (opened, number, closes_on_exec) in self.waiting {
            let flags = if closes_on_exec { libc::O_CLOEXEC as usize } else { 0 };
            // SAFETY: the caller's promise.
            unsafe { syscall(libc::SYS_dup3, [opened.as_raw_fd() as usize, number as usize, flags]) }?;
            kept.push(number);
        }
        for number in sys::open_descriptors()?.into_iter().filter(|number| !kept.contains(number)) {
            // SAFETY: the caller's promise.
            unsafe { sys::close(number) };
        }
        Ok(())
    }
}
