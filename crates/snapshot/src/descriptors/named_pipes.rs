//! A named pipe that is read within the image, and written there or nowhere.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::{CWD, FileType, Mode, OFlags, fcntl_setfl, fstat, mkfifoat};

/// Gives the end that is asked for, and another that keeps what is queued until all are open.
pub fn open(path: &Path, flags: OFlags, queued: &[u8]) -> io::Result<(OwnedFd, OwnedFd)> {
    path.parent().map(std::fs::create_dir_all).transpose()?;
    _ = mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR);
    let keeper = rustix::fs::open(path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty())?;
    if FileType::from_raw_mode(fstat(&keeper)?.st_mode) != FileType::Fifo {
        return Err(io::Error::other(format!("{} is no named pipe", path.display())));
    }
    if rustix::io::ioctl_fionread(&keeper)? == 0 {
        super::reopening::refill(&keeper, true, queued)?;
    }
    let end = rustix::fs::open(path, flags, Mode::empty())?;
    fcntl_setfl(&end, flags)?;
    Ok((end, keeper))
}
