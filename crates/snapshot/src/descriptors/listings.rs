//! A folder that a member is part of the way through, as `find`, `cp -r` and `rm -r` always are.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, RawDir, SeekFrom, fstat, open, seek};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    #[serde(with = "crate::stored_path")]
    path: PathBuf,
    /// The folder's inode and the place in it, unless nothing is left. The place means nothing in another folder.
    next: Option<(u64, u64)>,
}

impl Listing {
    pub fn at(path: &Path, place: u64) -> io::Result<Self> {
        let folder = open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        seek(&folder, SeekFrom::Start(place))?;
        Ok(Listing { path: path.into(), next: read_on(&folder)?.then_some((fstat(&folder)?.st_ino, place)) })
    }

    pub fn open(&self, flags: OFlags) -> io::Result<OwnedFd> {
        let folder = open(&self.path, flags, Mode::empty())?;
        match self.next {
            None => while read_on(&folder)? {},
            Some((inode, place)) if fstat(&folder)?.st_ino == inode => _ = seek(&folder, SeekFrom::Start(place))?,
            Some(_) => {
                Err(io::Error::other(format!("{} is not the folder that was being listed", self.path.display())))?
            }
        }
        Ok(folder)
    }
}

/// Returns whether it had any more entries.
fn read_on(folder: &OwnedFd) -> io::Result<bool> {
    Ok(RawDir::new(folder, &mut [MaybeUninit::uninit(); 4096]).next().transpose()?.is_some())
}
