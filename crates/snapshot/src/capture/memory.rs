//! Reads the memory of the frozen copy.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::layout::Contents;
use crate::image::{PageWriter, Region};
use crate::maps::{self, Mapping};
use crate::sys::{self, PAGE_BYTES};

/// Small enough to stay in a core's cache while it is hashed.
const READ_PAGES: usize = 64;
const PAGEMAP_READ_PAGES: usize = 8192;

const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const FILES_OWN: u64 = 1 << 61;
const GUARD: u64 = 1 << 58;

/// A fork that does nothing, so that its memory stays as it was at the pause while the writer's own changes.
pub struct Frozen(libc::pid_t);

impl Frozen {
    /// All signals must be blocked.
    pub fn fork() -> io::Result<Self> {
        let parent = rustix::process::getpid();
        // SAFETY: the child makes only system calls.
        if let Some(child) = unsafe { sys::fork_unseen() }? {
            return Ok(Frozen(child));
        }
        sys::die_with(parent);
        // They would hide the worker's death from its peers, and the writer's from the worker.
        _ = sys::for_each_number(c"/proc/self/fd", |number, own| {
            if number != own {
                // SAFETY: nothing more runs here.
                unsafe { sys::close(number) }
            }
        });
        loop {
            rustix::event::pause();
        }
    }

    pub fn mappings(&self) -> io::Result<Vec<Mapping>> {
        maps::parse(&fs::read(format!("/proc/{}/smaps", self.0))?)
    }

    pub fn copy(&self, regions: &[(Region, Contents)], pages: &mut PageWriter<impl Write>) -> io::Result<()> {
        let pagemap = File::open(format!("/proc/{}/pagemap", self.0))?;
        let mut buffer = vec![0; READ_PAGES * PAGE_BYTES];
        for (region, contents) in regions {
            let ranges = match contents {
                Contents::Nothing => continue,
                Contents::Written => written_pages(&pagemap, &region.range)?,
                Contents::All => vec![region.range.clone()],
            };
            for range in ranges {
                for start in range.clone().step_by(buffer.len()) {
                    let part = &mut buffer[..(range.end - start).min(READ_PAGES * PAGE_BYTES)];
                    self.read(start, part)?;
                    for (address, page) in (start..).step_by(PAGE_BYTES).zip(part.chunks(PAGE_BYTES)) {
                        if region.file.is_some() || page != [0; PAGE_BYTES] {
                            pages.add(address, page)?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    fn read(&self, address: usize, into: &mut [u8]) -> io::Result<()> {
        let local = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
        let remote = libc::iovec { iov_base: address as *mut _, iov_len: into.len() };
        // SAFETY: it writes only within `into`.
        if unsafe { libc::process_vm_readv(self.0, &local, 1, &remote, 1, 0) } == into.len() as isize {
            return Ok(());
        }
        // This is slower, but it reads protected pages too, and sandboxes allow it.
        let read = File::open(format!("/proc/{}/mem", self.0)).and_then(|it| it.read_exact_at(into, address as u64));
        read.map_err(|error| io::Error::other(format!("cannot read the memory at {address:#x}: {error}")))
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        sys::kill(self.0);
        _ = sys::reap(self.0);
    }
}

fn written_pages(pagemap: &File, range: &Range<usize>) -> io::Result<Vec<Range<usize>>> {
    let mut written: Vec<Range<usize>> = Vec::new();
    let mut entries = vec![[0; 8]; PAGEMAP_READ_PAGES.min(range.len() / PAGE_BYTES)];
    for start in range.clone().step_by(PAGEMAP_READ_PAGES * PAGE_BYTES) {
        let entries = &mut entries[..((range.end - start) / PAGE_BYTES).min(PAGEMAP_READ_PAGES)];
        pagemap.read_exact_at(entries.as_flattened_mut(), (start / PAGE_BYTES * 8) as u64)?;
        for (address, entry) in (start..).step_by(PAGE_BYTES).zip(entries) {
            let entry = u64::from_ne_bytes(*entry);
            if entry & (PRESENT | SWAPPED) == 0 || entry & (FILES_OWN | GUARD) != 0 {
                continue;
            }
            match written.last_mut() {
                Some(last) if last.end == address => last.end += PAGE_BYTES,
                _ => written.push(address..address + PAGE_BYTES),
            }
        }
    }
    Ok(written)
}

/// It does not allocate.
pub fn read_own(address: usize, into: &mut [u8]) -> io::Result<()> {
    File::open("/proc/thread-self/mem")?.read_exact_at(into, address as u64)
}
