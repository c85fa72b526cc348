//! A member's locks on files, which it takes again at a restore.
//!
//! They died with it, and its memory may describe what it had locked. So it cannot go on if another has written there.

use std::fs;
use std::io;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use serde::{Deserialize, Serialize};

use super::{Held, status};

/// Which process has last let a descendant change the file, and when.
const MARK: &str = "user.upwell.child";
/// A file is dated as a write begins. This allows for a busy processor.
const WRITE_BEGINS_WITHIN: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Owner {
    /// By `flock`.
    WholeOpenFile,
    OpenFile,
    Process,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lock {
    descriptor: RawFd,
    owner: Owner,
    is_exclusive: bool,
    start: i64,
    /// Zero if it has no end.
    length: i64,
    #[serde(with = "crate::stored_path")]
    path: PathBuf,
    inode: u64,
    modified: SystemTime,
}

/// Just before a descendant changes a file that it has locked.
pub fn mark_change(path: &Path) {
    let mark = postcard::to_stdvec(&(std::process::id() as i32, SystemTime::now()));
    _ = mark.map(|mark| setxattr(path, MARK, &mark, XattrFlags::empty()));
}

impl Lock {
    pub fn all_of(member: i32, descriptors: &[Held]) -> io::Result<Vec<Lock>> {
        let mut locks = Vec::new();
        for &Held { number: descriptor, .. } in descriptors {
            let about = status::text_of(member, &format!("fdinfo/{descriptor}"))?;
            for line in about.lines().filter(|line| line.starts_with("lock:")) {
                let unknown = || io::Error::other(format!("a child process has an unknown {line}"));
                let [_, _, owner, _, kind, _, _, first, last] = line.split_whitespace().collect::<Vec<_>>()[..] else {
                    return Err(unknown());
                };
                let owner = match owner {
                    "FLOCK" => Owner::WholeOpenFile,
                    "OFDLCK" => Owner::OpenFile,
                    "POSIX" => Owner::Process,
                    _ => return Err(unknown()),
                };
                let (link, start) = (format!("/proc/{member}/fd/{descriptor}"), first.parse().map_err(|_| unknown())?);
                let (file, path) = (fs::metadata(&link)?, fs::read_link(&link)?);
                let length = last.parse().map_or(0, |last: i64| last - start + 1);
                let (is_exclusive, inode, modified) = (kind == "WRITE", file.ino(), file.modified()?);
                locks.push(Lock { descriptor, owner, is_exclusive, start, length, path, inode, modified });
            }
        }
        Ok(locks)
    }

    /// `root` is the ID that the process had, whose member held it.
    pub fn check(&self, root: i32) -> io::Result<()> {
        let Some(file) = fs::metadata(&self.path).ok().filter(|it| it.ino() == self.inode && it.is_file()) else {
            return Ok(());
        };
        let (modified, mut mark) = (file.modified()?, [0; 32]);
        let is_own = getxattr(&self.path, MARK, &mut mark[..]).is_ok()
            && postcard::from_bytes(&mark)
                .is_ok_and(|(id, time): (i32, SystemTime)| id == root && modified <= time + WRITE_BEGINS_WITHIN);
        match modified == self.modified || is_own {
            true => Ok(()),
            false => Err(io::Error::other(format!("{} as it was while a child had it locked", self.path.display()))),
        }
    }

    /// In the fork that is about to become the member, once it has that one's descriptors.
    pub fn take_again(&self) -> io::Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while !self.try_to_take() {
            (Instant::now() < deadline).then_some(()).ok_or_else(io::Error::last_os_error)?;
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    fn try_to_take(&self) -> bool {
        let (kind, whole) =
            if self.is_exclusive { (libc::F_WRLCK, libc::LOCK_EX) } else { (libc::F_RDLCK, libc::LOCK_SH) };
        let range = libc::flock { l_type: kind as _, l_whence: 0, l_start: self.start, l_len: self.length, l_pid: 0 };
        // SAFETY: the kernel only reads the range.
        0 == unsafe {
            match self.owner {
                Owner::WholeOpenFile => libc::flock(self.descriptor, whole | libc::LOCK_NB),
                Owner::OpenFile => libc::fcntl(self.descriptor, libc::F_OFD_SETLK, &range),
                Owner::Process => libc::fcntl(self.descriptor, libc::F_SETLK, &range),
            }
        }
    }
}
