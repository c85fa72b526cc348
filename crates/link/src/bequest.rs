//! How a forked child keeps parts of a node's shared memory from being used again.
//!
//! The child has no session, and may outlive its parent's. So it inherits locks on those parts, which the node looks
//! for. They belong to a mapping, and not to a descriptor that the child might close: they last until it ends or execs.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use memmap2::{MmapOptions, MmapRaw};
use upwell_protocol::INLINE_LIMIT_BYTES;

/// The locks go once no process has this.
pub struct Bequest(#[expect(dead_code, reason = "it is only kept")] MmapRaw);

impl Bequest {
    pub fn new(memory: BorrowedFd, mut parts: Vec<Range<u64>>) -> io::Result<Self> {
        // A copy of the descriptor would share its locks with the node's own.
        let file = File::open(format!("/proc/self/fd/{}", memory.as_raw_fd()))?;
        // The kernel keeps a list of locks, so neighbours share one if no blob fits between them.
        parts.sort_unstable_by_key(|part| part.start);
        parts.dedup_by(|next, part| {
            let is_neighbour = next.start < part.end + INLINE_LIMIT_BYTES as u64;
            if is_neighbour {
                part.end = part.end.max(next.end);
            }
            is_neighbour
        });
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            control(&file, libc::F_OFD_SETLK, libc::F_RDLCK, part)?;
        }
        MmapOptions::new().len(1).map_raw_read_only(&file).map(Bequest)
    }
}

/// Whether some child may still read any of these bytes.
pub fn is_bequeathed(memory: BorrowedFd, part: Range<u64>) -> bool {
    !part.is_empty() && control(&memory, libc::F_OFD_GETLK, libc::F_WRLCK, part).is_ok_and(|kind| kind != libc::F_UNLCK)
}

fn control(file: &impl AsRawFd, command: i32, kind: i32, part: Range<u64>) -> io::Result<i32> {
    let (l_start, l_len) = (part.start.cast_signed(), (part.end - part.start).cast_signed());
    let mut lock = libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start, l_len, l_pid: 0 };
    // SAFETY: both commands take a pointer to one `flock`, which outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock.l_type.into()),
        _ => Err(io::Error::last_os_error()),
    }
}
