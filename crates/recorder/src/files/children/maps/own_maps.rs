//! The engine's own mappings of the files and their views. Neither the program nor its forks are to notice them.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{MutexGuard, Once};
use std::{io, ptr};

use upwell_interpose::Global;

use super::PAGE_BYTES;

/// Each with the descriptor that goes with it, if any.
type Spans = Vec<(Range<usize>, Option<RawFd>)>;

static SPANS: Global<Spans> = Global::new(Vec::new);

fn spans() -> MutexGuard<'static, Spans> {
    SPANS.lock()
}

fn release((span, descriptor): (Range<usize>, Option<RawFd>)) {
    // SAFETY: they are this module's, and their owner has gone.
    unsafe {
        libc::munmap(ptr::with_exposed_provenance_mut(span.start), span.len());
        descriptor.map(|it| libc::close(it));
    }
}

extern "C" fn release_in_fork() {
    _ = SPANS.try_lock().map(|mut spans| spans.drain(..).for_each(release));
}

pub struct OwnMap {
    pub address: usize,
    size_bytes: usize,
}

impl OwnMap {
    /// If it `takes_descriptor`, that is closed with it.
    pub fn of(descriptor: RawFd, size_bytes: usize, takes_descriptor: bool) -> io::Result<Self> {
        static ONCE: Once = Once::new();
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the handler waits for nothing, and the map replaces nothing.
        let made = unsafe {
            ONCE.call_once(|| _ = libc::pthread_atfork(None, None, Some(release_in_fork)));
            libc::mmap(ptr::null_mut(), size_bytes, access, libc::MAP_SHARED, descriptor, 0)
        };
        let address = address_of(made)?;
        spans().push((address..address + size_bytes, takes_descriptor.then_some(descriptor)));
        Ok(OwnMap { address, size_bytes })
    }

    pub fn resize(&mut self, size_bytes: usize) -> io::Result<()> {
        let (mut spans, old) = (spans(), ptr::with_exposed_provenance_mut(self.address));
        // SAFETY: nothing borrows it.
        let address = address_of(unsafe { libc::mremap(old, self.size_bytes, size_bytes, libc::MREMAP_MAYMOVE) })?;
        spans.iter_mut().filter(|it| it.0.start == self.address).for_each(|it| it.0 = address..address + size_bytes);
        (self.address, self.size_bytes) = (address, size_bytes);
        Ok(())
    }

    /// Zeros, if it lies beyond the end of the file.
    pub fn page_at(&self, at: usize) -> [u8; PAGE_BYTES] {
        let mut page = [0; PAGE_BYTES];
        transfer(libc::SYS_process_vm_readv, page.as_mut_ptr(), self.address + at, PAGE_BYTES);
        page
    }

    /// Nothing is written beyond the end of the file.
    pub fn write(&self, at: usize, bytes: &[u8]) {
        assert!(at % PAGE_BYTES + bytes.len() <= PAGE_BYTES && at < self.size_bytes);
        transfer(libc::SYS_process_vm_writev, bytes.as_ptr().cast_mut(), self.address + at, bytes.len());
    }
}

impl Drop for OwnMap {
    fn drop(&mut self) {
        spans().extract_if(.., |it| it.0.start == self.address).for_each(release);
    }
}

/// Through the kernel, since another process may shorten the file at any moment.
fn transfer(number: libc::c_long, buffer: *mut u8, address: usize, size_bytes: usize) {
    let here = libc::iovec { iov_base: buffer.cast(), iov_len: size_bytes };
    let there = libc::iovec { iov_base: ptr::with_exposed_provenance_mut(address), iov_len: size_bytes };
    // SAFETY: both callers have a buffer of that size, and an address within their map.
    unsafe { libc::syscall(number, std::process::id(), &here, 1_usize, &there, 1_usize, 0_usize) };
}

fn address_of(made: *mut libc::c_void) -> io::Result<usize> {
    if made == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(made.expose_provenance()) }
}

/// A line of the kernel's list of a process's mappings.
pub struct Listed {
    pub span: Range<usize>,
    is_shared: bool,
    is_writable: bool,
    pub inode: u64,
    pub path: PathBuf,
    /// The text up to its device, and from there on.
    head: Vec<u8>,
    tail: Vec<u8>,
}

pub fn list(process: &str) -> Vec<Listed> {
    let keep = |line: upwell_proc::maps::Line| Listed {
        is_shared: line.is_shared(),
        is_writable: line.access.contains('w'),
        span: line.range,
        inode: line.inode,
        path: OsStr::from_bytes(line.name).into(),
        head: line.halves.0.into(),
        tail: line.halves.1.into(),
    };
    upwell_proc::maps::lines(&upwell_proc::maps::read(process).unwrap_or_default()).map(keep).collect()
}

/// The inodes that this process may store to.
pub fn inodes_in(process: i32) -> impl Iterator<Item = u64> {
    list(&process.to_string()).into_iter().filter(|it| it.is_shared).map(|it| it.inode)
}

/// The files of the worker's protected maps that this fork of it has too.
pub fn writable_in(fork: i32) -> Vec<PathBuf> {
    let listed = list(&fork.to_string()).into_iter().filter(|it| it.is_shared && it.is_writable);
    let mut paths = super::with_state(|state| {
        let viewed = |inode| state.files.iter().find(|it| it.view.as_ref().is_some_and(|it| it.inode == inode));
        Vec::from_iter(listed.map(|it| viewed(it.inode).map_or(it.path, |file| file.path.clone())))
    });
    paths.retain(|it| it.is_file() && (super::is_work_items(it) || crate::files::protected::is_protected(it)));
    paths.dedup();
    paths
}

/// The kernel's list for this process, as it would be without these and without views.
pub fn table() -> io::Result<Vec<u8>> {
    if !super::has_any() {
        return upwell_proc::maps::read("self");
    }
    Ok(super::with_state(|state| {
        let (listed, own) = (list("self"), spans().clone());
        let beneath = |line: &Listed| {
            let file = state.files.iter().find(|it| it.view.as_ref().is_some_and(|it| it.inode == line.inode))?;
            listed.iter().find(|it| it.span.contains(&file.alias.address))
        };
        let programs = listed.iter().filter(|line| !own.iter().any(|(span, _)| span.contains(&line.span.start)));
        programs.flat_map(|it| [&it.head[..], &beneath(it).unwrap_or(it).tail, b"\n"].concat()).collect()
    }))
}
