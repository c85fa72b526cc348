//! Reads the memory of the frozen copy.
//!
//! Most pages are in an earlier image, so the copy hashes them where they lie, and only the rest are read out of it.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::{ptr, slice};

use rustix::fs::{MemfdFlags, memfd_create};

use super::layout::Contents;
use crate::arch;
use crate::image::{Digest, PageWriter, Region, digest};
use crate::maps::{self, Mapping};
use crate::sys::{self, PAGE_BYTES};

/// Small enough to stay in a core's cache while it is hashed and compressed.
const READ_PAGES: usize = 64;
const PAGEMAP_READ_PAGES: usize = 8192;
/// Digests that the frozen copy gathers on its stack, which may be a small one.
const DIGEST_BATCH: usize = 256;
/// It uses no more of the stack than this.
const OWN_STACK_BYTES: usize = 64 << 10;
const PREFETCH_BYTES: usize = 2 * PAGE_BYTES;

const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const FILES_OWN: u64 = 1 << 61;
const GUARD: u64 = 1 << 58;

/// A fork that writes to nothing but the unused end of its stack, so that its memory stays as it was at the pause
/// while the writer's own changes.
pub struct Frozen {
    id: libc::pid_t,
    /// It is sent ranges of pages, and hangs up once their digests are in the file.
    requests: UnixStream,
    digests: File,
}

impl Frozen {
    /// All signals must be blocked.
    pub fn fork() -> io::Result<Self> {
        let (parent, (requests, served)) = (rustix::process::getpid(), UnixStream::pair()?);
        let digests = File::from(memfd_create(c"digests", MemfdFlags::CLOEXEC)?);
        // SAFETY: the child does not allocate.
        if let Some(id) = unsafe { sys::fork_unseen() }? {
            return Ok(Frozen { id, requests, digests });
        }
        sys::die_with(parent);
        // They would hide the worker's death from its peers, and the writer's from the worker.
        _ = sys::for_each_number(c"/proc/self/fd", |number, own| {
            if ![own, served.as_raw_fd(), digests.as_raw_fd()].contains(&number) {
                // SAFETY: their owners never run here.
                unsafe { sys::close(number) }
            }
        });
        _ = hash_on_request(served, &digests);
        loop {
            rustix::event::pause();
        }
    }

    pub fn descriptors(&self) -> [i32; 2] {
        [self.requests.as_raw_fd(), self.digests.as_raw_fd()]
    }

    pub fn mappings(&self) -> io::Result<Vec<Mapping>> {
        maps::parse(&fs::read(format!("/proc/{}/smaps", self.id))?)
    }

    pub fn copy(self, regions: &[(Region, Contents)], pages: &mut PageWriter<impl Write>) -> io::Result<()> {
        let pagemap = File::open(format!("/proc/{}/pagemap", self.id))?;
        // Each range, and whether zeros go without saying there.
        let (mut hashed, mut unknown) = (Vec::new(), Vec::new());
        for (region, contents) in regions {
            let ranges = match contents {
                Contents::Nothing => continue,
                Contents::Written => written_pages(&pagemap, &region.range)?,
                Contents::All => vec![region.range.clone()],
            };
            let list = if region.protection as i32 & libc::PROT_READ != 0 { &mut hashed } else { &mut unknown };
            list.extend(ranges.into_iter().map(|range| (range, region.file.is_none())));
        }

        let zeros = digest(&[0; PAGE_BYTES]);
        let digests = self.hash(hashed.iter().map(|(range, _)| range))?;
        let addresses =
            hashed.into_iter().flat_map(|(range, omit)| range.step_by(PAGE_BYTES).map(move |it| (it, omit)));
        for ((address, omits_zeros), digest) in addresses.zip(digests) {
            if (omits_zeros && digest == zeros) || pages.add_if_known(address, digest) {
                continue;
            }
            match unknown.last_mut() {
                Some((last, omits)) if last.end == address && *omits == omits_zeros => last.end += PAGE_BYTES,
                _ => unknown.push((address..address + PAGE_BYTES, omits_zeros)),
            }
        }

        // `process_vm_readv` pins what it reads, and the kernel copies each shared page in order to pin it.
        copy_pages(&File::open(format!("/proc/{}/mem", self.id))?, unknown, 0, pages)
    }

    fn hash<'a>(&self, ranges: impl Iterator<Item = &'a Range<usize>> + Clone) -> io::Result<Vec<Digest>> {
        let request: Vec<u8> = ranges.clone().flat_map(|it| [it.start, it.end]).flat_map(usize::to_ne_bytes).collect();
        (&self.requests).write_all(&request)?;
        self.requests.shutdown(Shutdown::Write)?;
        (&self.requests).read_to_end(&mut Vec::new())?;
        let mut digests = vec![Digest::default(); ranges.map(|range| range.len() / PAGE_BYTES).sum()];
        let read = self.digests.read_exact_at(digests.as_flattened_mut(), 0);
        read.map(|()| digests).map_err(|_| io::Error::other("some of the memory could not be read"))
    }
}

/// Each range says whether zeros go without saying there. It is stored `shift` bytes further up.
pub fn copy_pages(
    memory: &File,
    ranges: Vec<(Range<usize>, bool)>,
    shift: usize,
    pages: &mut PageWriter<impl Write>,
) -> io::Result<()> {
    let mut buffer = vec![0; READ_PAGES * PAGE_BYTES];
    for (range, omits_zeros) in ranges {
        for start in range.clone().step_by(buffer.len()) {
            let part = &mut buffer[..(range.end - start).min(READ_PAGES * PAGE_BYTES)];
            let named = |error| io::Error::other(format!("cannot read the memory at {start:#x}: {error}"));
            memory.read_exact_at(part, start as u64).map_err(named)?;
            for (address, page) in (start + shift..).step_by(PAGE_BYTES).zip(part.chunks(PAGE_BYTES)) {
                if !omits_zeros || page != [0; PAGE_BYTES] {
                    pages.add(address, page)?;
                }
            }
        }
    }
    Ok(())
}

fn hash_on_request(mut requests: UnixStream, mut digests: &File) -> io::Result<()> {
    let (mut request, mut batch, mut count) = ([[0; size_of::<usize>()]; 2], [Digest::default(); DIGEST_BATCH], 0);
    while requests.read_exact(request.as_flattened_mut()).is_ok() {
        let [start, end] = request.map(usize::from_ne_bytes);
        for address in (start..end).step_by(PAGE_BYTES) {
            arch::prefetch_page(address + PREFETCH_BYTES);
            batch[count] = match address.abs_diff(sys::address(&request)) < OWN_STACK_BYTES {
                // No page has this digest, so the writer will read it.
                true => Digest::default(),
                // SAFETY: the writer asks only for pages that can be read, and nothing here writes to those.
                false => digest(unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(address), PAGE_BYTES) }),
            };
            count = (count + 1) % DIGEST_BATCH;
            if count == 0 {
                digests.write_all(batch.as_flattened())?;
            }
        }
    }
    digests.write_all(batch[..count].as_flattened())
}

impl Drop for Frozen {
    fn drop(&mut self) {
        sys::kill(self.id);
        _ = sys::reap(self.id);
    }
}

pub fn written_pages(pagemap: &File, range: &Range<usize>) -> io::Result<Vec<Range<usize>>> {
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
