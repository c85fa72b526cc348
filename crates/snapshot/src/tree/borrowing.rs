//! Gives the process a descriptor for each open file that only its members have.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::{fs, io};

use rustix::fs::{FileType, Mode, OFlags, Stat, fstat, open, stat};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::{Held, status};
use crate::descriptors::{are_duplicates, is_same_file};
use crate::sys::{self, borrow};
use crate::{Declined, Options};

pub struct Lender(OwnedFd);

impl Lender {
    pub fn new(id: i32) -> io::Result<Self> {
        Ok(Lender(pidfd_open(Pid::from_raw(id).ok_or(io::ErrorKind::InvalidInput)?, PidfdFlags::empty())?))
    }

    pub fn lend(&self, number: RawFd) -> io::Result<OwnedFd> {
        Ok(pidfd_getfd(&self.0, number, PidfdGetfdFlags::empty())?)
    }
}

#[derive(Default)]
pub struct Borrowed {
    /// The process's own, and then those that it has borrowed.
    known: Vec<(RawFd, Stat)>,
    /// Those of its own, with whether it has a lock by each, once that has been looked up.
    locks: BTreeMap<RawFd, bool>,
    kept: Vec<OwnedFd>,
}

impl Borrowed {
    pub fn new() -> io::Result<Self> {
        let known = sys::open_descriptors()?.into_iter().filter_map(|it| Some((it, fstat(borrow(it)).ok()?)));
        Ok(Borrowed { known: known.collect(), locks: BTreeMap::new(), kept: Vec::new() })
    }

    pub fn add(&mut self, member: i32, options: &Options) -> Result<Vec<Held>, Declined> {
        let (lender, mut held) = (Lender::new(member)?, Vec::new());
        for number in status::numbers_in(member, "fd")? {
            let link = format!("/proc/{member}/fd/{number}");
            let (target, file) = (fs::read_link(&link)?.to_string_lossy().into_owned(), stat(&link)?);
            let info = status::text_of(member, &format!("fdinfo/{number}"))?;
            let flags = sys::field(&info, "flags:").and_then(|flags| i32::from_str_radix(flags, 8).ok()).unwrap_or(0);
            let is_engines = is_engines(&target, options);
            let is_file = FileType::from_raw_mode(file.st_mode) == FileType::RegularFile && !is_engines;
            let same = self.known.iter().filter(|(_, known)| is_same_file(known, &file)).map(|(known, _)| *known);
            let mut same: Vec<RawFd> = same.collect();
            // To close the borrowed one would give up the process's lock.
            let is_own = |known: &&RawFd| self.kept.iter().all(|it| it.as_raw_fd() != **known);
            let has_lock = |known: &RawFd| *self.locks.entry(*known).or_insert_with(|| is_locked(*known));
            if is_file && same.iter().filter(is_own).any(has_lock) {
                let why = "is a child's, for a file that is locked".into();
                return Err(Declined::Descriptor { number, target, why });
            }
            // The caller answers for a file only as far as the process itself goes.
            same.retain(|known| !is_file || file.st_nlink == 0 || !options.leave_descriptors.contains(known));
            let lent = match is_engines {
                true => open("/dev/null", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?,
                false => lender.lend(number).map_err(|error| match error.kind() {
                    io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported => {
                        Declined::Holds(format!("a child process whose descriptors it may not borrow ({error})"))
                    }
                    _ => error.into(),
                })?,
            };
            same.sort_by_key(|known| *known != number); // A fork has each under the same number.
            let original = same.into_iter().find(|known| are_duplicates(*known, lent.as_raw_fd()));
            let (is_lent, original) = (original.is_none(), original.unwrap_or(lent.as_raw_fd()));
            held.push(Held { number, closes_on_exec: flags & libc::O_CLOEXEC != 0, original, is_lent });
            if is_lent {
                self.known.push((original, file));
                self.kept.push(lent);
            }
        }
        Ok(held)
    }
}

/// A fork has copies of what the engine had open at the time, and never uses them.
fn is_engines(target: &str, options: &Options) -> bool {
    ["anon_inode:[userfaultfd]", "/proc/loadavg"].contains(&target)
        || target.starts_with(&format!("/proc/{}/", std::process::id()))
        || (target.starts_with("/proc/") && target.contains("/fdinfo/"))
        || (target.starts_with("/proc/")
            && target.contains("/task/")
            && ["/schedstat", "/io"].iter().any(|it| target.ends_with(it)))
        || options.leave_mappings.iter().any(|part| target.contains(part))
}

fn is_locked(number: RawFd) -> bool {
    fs::read_to_string(format!("/proc/thread-self/fdinfo/{number}")).is_ok_and(|info| info.contains("\nlock:"))
}
