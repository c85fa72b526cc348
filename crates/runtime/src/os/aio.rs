//! One durable write at a time that no thread waits for, by Linux's native asynchronous I/O.
//!
//! io_uring was no quicker for this, and containers commonly forbid it.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use memmap2::MmapMut;
use rustix::event::{EventfdFlags, eventfd};

/// From the kernel's `aio_abi.h`.
const COMMAND_WRITE: u16 = 1;
const FLAG_EVENTFD: u32 = 1;

#[repr(C)]
#[derive(Default)]
struct Request {
    data: u64,
    key: u32,
    write_flags: i32,
    command: u16,
    priority: i16,
    file: u32,
    buffer: u64,
    size_bytes: u64,
    offset: u64,
    reserved: u64,
    flags: u32,
    eventfd: u32,
}

#[repr(C)]
#[derive(Default)]
struct Completion {
    data: u64,
    request: u64,
    result: i64,
    reserved: i64,
}

/// Becomes readable when a write ends. Dropping it waits for one that has not.
pub struct Aio {
    context: libc::c_ulong,
    ended: OwnedFd,
    /// Aligned to a page, as a direct write needs.
    stage: MmapMut,
    /// The size of the write that is under way. Until it ends the kernel reads `stage`.
    writing_bytes: Option<usize>,
}

impl Aio {
    pub fn new(stage_bytes: usize) -> io::Result<Self> {
        let (ended, stage) = (eventfd(0, EventfdFlags::CLOEXEC)?, MmapMut::map_anon(stage_bytes)?);
        let mut context = 0;
        // SAFETY: the kernel writes one word, to `context`.
        check(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) })?;
        Ok(Aio { context, ended, stage, writing_bytes: None })
    }

    /// Starts to write `bytes`, padded with zeros to `size_bytes`, as lastingly as `fdatasync` would. This or
    /// [`Aio::finish`] fails with `WouldBlock` if the kernel could not do it without making the caller wait.
    pub fn start(&mut self, file: &File, offset: u64, bytes: &[u8], size_bytes: usize) -> io::Result<()> {
        assert!(self.writing_bytes.is_none(), "the stage is in use");
        self.stage[..bytes.len()].copy_from_slice(bytes);
        self.stage[bytes.len()..size_bytes].fill(0);
        let mut request = Request {
            write_flags: libc::RWF_DSYNC | libc::RWF_NOWAIT,
            command: COMMAND_WRITE,
            file: file.as_raw_fd() as u32,
            buffer: self.stage.as_ptr() as u64,
            size_bytes: size_bytes as u64,
            offset,
            flags: FLAG_EVENTFD,
            eventfd: self.ended.as_raw_fd() as u32,
            ..Request::default()
        };
        let requests = [&raw mut request];
        // SAFETY: the kernel is done with the request when this returns. It goes on reading the stage, which is
        // neither changed nor unmapped before the write has ended.
        check(unsafe { libc::syscall(libc::SYS_io_submit, self.context, 1, requests.as_ptr()) })?;
        self.writing_bytes = Some(size_bytes);
        Ok(())
    }

    /// How the write ended, if it has.
    pub fn finish(&mut self) -> Option<io::Result<()>> {
        let size_bytes = self.writing_bytes?;
        let (mut completion, at_once) = (Completion::default(), libc::timespec::default());
        // SAFETY: the kernel writes at most one completion, and only reads the timeout.
        let count = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.context, 0, 1, &raw mut completion, &raw const at_once)
        };
        (count == 1).then(|| {
            self.writing_bytes = None;
            match completion.result {
                written if written == size_bytes as i64 => Ok(()),
                0.. => Err(io::ErrorKind::WouldBlock.into()),
                errno => Err(io::Error::from_raw_os_error(-errno as i32)),
            }
        })
    }
}

impl AsFd for Aio {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ended.as_fd()
    }
}

impl Drop for Aio {
    fn drop(&mut self) {
        // SAFETY: the context is this object's own, and is not used again.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

fn check(result: libc::c_long) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
