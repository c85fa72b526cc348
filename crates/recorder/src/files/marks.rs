//! A *mark* is an attribute that says who made a file's last change. It has a token, a size and a date.

use std::fs;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{StatVfsMountFlags, XattrFlags, fsetxattr, getxattr, statvfs};
use upwell_client::Clock;
use upwell_files::entries::Stamp;

use super::opened;

/// A file is dated as a write begins. This allows for a busy processor.
const WRITE_BEGINS_WITHIN_NS: i64 = 10_000_000;
/// The same if nobody has read the file since, as any other library would have before it wrote there.
const UNREAD_WITHIN_NS: i64 = 5_000_000_000;
/// Stands for the size, until the change has been made. The date is then the time at which that began.
const UNDER_WAY: u64 = u64::MAX;

/// Has a change made, and leaves a mark of this name.
pub fn around(descriptor: RawFd, name: &str, token: u64, make: impl FnOnce() -> i64) -> i64 {
    let mark = |(size_bytes, date_ns): Stamp| {
        let words = [token, size_bytes, date_ns.cast_unsigned()].map(u64::to_le_bytes);
        _ = fsetxattr(opened::borrow(descriptor), name, words.as_flattened(), XattrFlags::empty());
    };
    mark((UNDER_WAY, Clock::Wall.real_ns()));
    let result = make();
    opened::stamp_at(descriptor).map(mark);
    result
}

/// A power cut may have kept a write's date, and not the size that it gave the file.
pub fn is_last_change_by(path: &Path, name: &str, token: u64) -> bool {
    let mut mark = [[0; 8]; 3];
    let (Ok(file), Ok(_)) = (fs::metadata(path), getxattr(path, name, mark.as_flattened_mut())) else { return false };
    let ([maker, size_bytes, date_ns], found) = (mark.map(u64::from_le_bytes), opened::stamp_of(&file));
    let date_ns = date_ns.cast_signed();
    if maker != token || size_bytes != UNDER_WAY {
        return maker == token && found.0 <= size_bytes && found.1 == date_ns;
    }
    let shows_reads = statvfs(path).is_ok_and(|it| !it.f_flag.contains(StatVfsMountFlags::NOATIME));
    let is_unread = shows_reads && file.atime().saturating_mul(1_000_000_000) + file.atime_nsec() <= date_ns;
    found.1 <= date_ns + if is_unread { UNREAD_WITHIN_NS } else { WRITE_BEGINS_WITHIN_NS }
}
