//! Large writable maps, of which no whole copy can be saved: see `_worker/inputs/maps.py`.
//!
//! Such a map is *protected* for each stretch. The first store to a block faults, and what the block held is saved before
//! the store goes on. A re-run is shown those blocks privately, and then writes only the words that it has changed.
//!
//! The program must notice nothing. So a block is opened ahead of any system call that is given it, and protection ends
//! ahead of a fork, of a change to the mapping, or of another handler for faults.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io, mem, ptr};

use libc::*;
use upwell_client::Site;
use upwell_files::entries::{Entry, Outcome};
use upwell_interpose::{Syscall, read_memory};

use super::tape::{Tape, fill};
use super::{calls, cutting, faults};

const MAX_MAPS: usize = 32;
const BLOCK_BYTES: usize = 16 << 10;
const MAX_BLOCKS_AT_ONCE: usize = 512;
/// Each fault waits for a save, so after so many each opens twice as much.
const FAULTS_PER_DOUBLING: usize = 32;
const WORD_BYTES: usize = 8;
const MAX_PIECES: usize = 1024;

/// The start and the end of each map. A call may be made with the allocator's lock held, so this is asked first.
static SPANS: [[AtomicUsize; 2]; MAX_MAPS] = [const { [const { AtomicUsize::new(0) }; 2] }; MAX_MAPS];
static MAPS: Mutex<Vec<Map>> = Mutex::new(Vec::new());

pub struct Region {
    pub span: Range<usize>,
    pub path: PathBuf,
    pub offset: u64,
}

struct Map {
    region: Region,
    tape: Tape,
    site: Site,
    is_open: Vec<bool>,
    /// The blocks that were opened last. A sweep goes on from there.
    last: Range<usize>,
    faults: usize,
    /// The parts that a re-run has to itself: where each begins, and what the file has of it.
    views: Vec<(usize, Vec<u8>)>,
    file: Option<File>,
}

fn maps() -> MutexGuard<'static, Vec<Map>> {
    // Its holder may be waiting for a cut.
    let wait = |_| cutting::without_interpreter(|| MAPS.lock().unwrap_or_else(PoisonError::into_inner));
    MAPS.try_lock().unwrap_or_else(wait)
}

fn spans() -> impl Iterator<Item = Range<usize>> {
    SPANS.iter().map(|[start, end]| start.load(SeqCst)..end.load(SeqCst)).filter(|span| !span.is_empty())
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> Option<Range<usize>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|it| !it.is_empty())
}

fn allow(span: Range<usize>, protection: c_int) -> bool {
    // SAFETY: it lies within a writable map, which the program has not changed since it was protected.
    0 == unsafe { mprotect(ptr::with_exposed_provenance_mut(span.start), span.len(), protection) }
}

/// What earlier attempts found in the parts that they stored to, each with where it begins.
fn originals(tape: Tape, site: Site) -> impl Iterator<Item = (usize, Vec<u8>)> {
    std::iter::from_fn(move || tape.recall(site)).filter_map(move |entry| {
        let Entry::Done((_, [start, length, _]), outcome) = entry else { return None };
        let mut bytes = tape.fetch(&outcome.output)?;
        bytes.resize(length as usize, 0);
        Some((start as usize, bytes))
    })
}

impl Map {
    fn span_of(&self, blocks: &Range<usize>) -> Range<usize> {
        let Range { start, end } = self.region.span;
        start + blocks.start * BLOCK_BYTES..end.min(start + blocks.end * BLOCK_BYTES)
    }

    fn open(&mut self, wanted: Range<usize>) {
        let (first, end) = (wanted.start - self.region.span.start, wanted.end - self.region.span.start);
        let end = end.div_ceil(BLOCK_BYTES);
        for first in first / BLOCK_BYTES..end {
            let least = 1 << (self.faults / FAULTS_PER_DOUBLING).min(MAX_BLOCKS_AT_ONCE.ilog2() as usize);
            let ahead = if first == self.last.end { 2 * self.last.len() } else { 0 };
            let closed = self.is_open[first..].iter().take_while(|is_open| !**is_open);
            let blocks =
                first..first + closed.take((end - first).max(least).max(ahead).min(MAX_BLOCKS_AT_ONCE)).count();
            if blocks.is_empty() {
                continue;
            }
            if !(self.save(self.span_of(&blocks)) && allow(self.span_of(&blocks), PROT_READ | PROT_WRITE)) {
                self.is_open.fill(true);
                allow(self.region.span.clone(), PROT_READ | PROT_WRITE);
            }
            self.is_open[blocks.clone()].fill(true);
            (self.last, self.faults) = (blocks, self.faults + 1);
        }
    }

    /// False if the step has no room for it.
    fn save(&self, span: Range<usize>) -> bool {
        let mut bytes = calls::copy_from(span.start, span.len());
        let request = (SYS_mmap, [span.start - self.region.span.start, bytes.len(), 0].map(|it| it as u64));
        bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1));
        let save = || {
            let output = self.tape.output_of(bytes, self.faults > FAULTS_PER_DOUBLING)?;
            self.tape.record(self.site, &Entry::Done(request, Outcome { output, ..Outcome::default() }));
            self.tape.save().then_some(())
        };
        self.tape.as_branch(self.tape.branch.id, save).flatten().is_some()
    }

    fn map_again(&self, start: usize, length: usize, sharing: c_int) -> io::Result<()> {
        let address = ptr::with_exposed_provenance_mut(self.region.span.start + start);
        let (file, offset) = (self.file.as_ref().map_or(-1, File::as_raw_fd), self.region.offset + start as u64);
        // SAFETY: that part of the map is there, or else a view of it.
        let mapped = unsafe { mmap(address, length, PROT_READ | PROT_WRITE, sharing | MAP_FIXED, file, offset as i64) };
        if mapped == address { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Unless they are news, the lost attempt has made the changes so far.
    fn publish(&mut self, is_news: bool) -> io::Result<()> {
        for (start, old) in &mut self.views {
            let new = calls::copy_from(self.region.span.start + *start, old.len());
            let changes: Vec<_> =
                old.chunks(WORD_BYTES).zip(new.chunks(WORD_BYTES)).map(|(old, new)| old != new).collect();
            let mut at = 0;
            for run in changes.chunk_by(bool::eq) {
                let words = &new[at..new.len().min(at + run.len() * WORD_BYTES)];
                if let Some(file) = self.file.as_ref().filter(|_| is_news && run[0]) {
                    file.write_all_at(words, self.region.offset + (*start + at) as u64)?;
                }
                at += words.len();
            }
            *old = new;
        }
        Ok(())
    }

    fn end_views(&mut self, is_news: bool) -> io::Result<()> {
        self.publish(is_news)?;
        mem::take(&mut self.views).iter().try_for_each(|(start, bytes)| self.map_again(*start, bytes.len(), MAP_SHARED))
    }

    fn end(mut self, is_news: bool) -> io::Result<()> {
        allow(self.region.span.clone(), PROT_READ | PROT_WRITE);
        let is_its = |[start, _]: &&[AtomicUsize; 2]| start.load(SeqCst) == self.region.span.start;
        SPANS.iter().filter(is_its).for_each(|[_, end]| end.store(0, SeqCst));
        self.end_views(is_news)
    }
}

/// For a stretch that no attempt has completed. Unless it `has_views`, the file lacks what earlier attempts stored.
pub fn begin(region: Region, site: Site, has_views: bool) -> io::Result<()> {
    let free = SPANS.iter().find(|[_, end]| end.load(SeqCst) == 0);
    let Some((tape, [start, end])) = Tape::of_this_thread().zip(free).filter(|_| upwell_interpose::is_up()) else {
        return Ok(());
    };
    faults::catch();
    let (span, is_open) = (region.span.clone(), vec![false; region.span.len().div_ceil(BLOCK_BYTES)]);
    let past: Vec<_> = originals(tape, site).filter(|(at, it)| !it.is_empty() && at + it.len() <= span.len()).collect();
    let open = || File::options().read(true).write(true).open(&region.path);
    let file = (has_views && !past.is_empty()).then(open).transpose()?;
    let mut maps = maps();
    maps.push(Map { region, tape, site, is_open, last: 0..0, faults: 0, views: Vec::new(), file });
    start.store(span.start, SeqCst);
    end.store(span.end, SeqCst);
    upwell_interpose::set_memory_watcher(Some(go_ahead_of));
    allow(span.clone(), PROT_READ);
    let map = maps.last_mut().expect("it has just been added");
    for (at, bytes) in past {
        let blocks = at / BLOCK_BYTES..(at + bytes.len()).div_ceil(BLOCK_BYTES);
        allow(map.span_of(&blocks), PROT_READ | PROT_WRITE);
        map.is_open[blocks].fill(true);
        if has_views {
            map.map_again(at, bytes.len(), MAP_SHARED | MAP_ANONYMOUS)?;
            // SAFETY: so much has just been mapped there.
            unsafe { fill(span.start + at, &bytes) };
            map.views.push((at, bytes));
        }
    }
    Ok(())
}

/// For a stretch that was completed.
///
/// # Safety
/// The span must be a private writable mapping.
pub unsafe fn show_originals(span: Range<usize>, site: Site) {
    let past = Tape::of_this_thread().into_iter().flat_map(|tape| originals(tape, site));
    for (at, bytes) in past.filter(|(at, it)| at + it.len() <= span.len()) {
        // SAFETY: the caller's promise.
        unsafe { fill(span.start + at, &bytes) };
    }
}

/// Ahead of what may show another process the files.
pub fn catch_up(is_news: bool) -> io::Result<()> {
    maps().iter_mut().try_for_each(|map| {
        if is_news {
            map.end_views(true)?
        } else {
            map.publish(false)?
        }
        let Range { start, end } = map.region.span;
        if map.tape.is_durable() && (map.faults > 0 || map.file.is_some()) {
            // SAFETY: it changes no memory. A replay will not write this again, so it must outlive the machine.
            unsafe { msync(ptr::with_exposed_provenance_mut(start), end - start, MS_SYNC) };
        }
        Ok(())
    })
}

pub fn end(is_news: bool) -> io::Result<()> {
    let outcomes: Vec<_> = maps().drain(..).map(|map| map.end(is_news)).collect();
    upwell_interpose::set_memory_watcher(None);
    outcomes.into_iter().collect()
}

/// No store faults for the rest of the stretch. It takes no lock.
pub fn lift() {
    spans().for_each(|span| _ = allow(span, PROT_READ | PROT_WRITE));
}

/// Returns whether any of it is in a map.
fn open(wanted: Range<usize>) -> bool {
    let is_in_map = spans().any(|span| overlap(&span, &wanted).is_some());
    for map in is_in_map.then(maps).iter_mut().flat_map(|maps| maps.iter_mut()) {
        overlap(&map.region.span, &wanted).into_iter().for_each(|part| map.open(part));
    }
    is_in_map
}

fn words_at<const N: usize>(address: usize) -> [usize; N] {
    let mut words = [[0; 8]; N];
    read_memory(address, words.as_flattened_mut());
    words.map(usize::from_ne_bytes)
}

fn go_ahead_of(call: &Syscall) -> Option<i64> {
    let [first, second, third, fourth, ..] = call.arguments;
    let span = |[start, length]: [usize; 2]| start..start.saturating_add(length);
    let open_pieces = |[table, count]: [usize; 2]| {
        (0..count.min(MAX_PIECES)).for_each(|at| _ = open(span(words_at(table.wrapping_add(at * size_of::<iovec>())))));
    };
    match call.number {
        faults::REPORT if second == faults::PASSWORD => return Some(open(span([first, 1])).into()),
        SYS_read | SYS_pread64 | SYS_recvfrom => _ = open(span([second, third])),
        SYS_getrandom => _ = open(span([first, second])),
        SYS_readv | SYS_preadv | SYS_preadv2 | SYS_process_vm_readv | SYS_vmsplice => open_pieces([second, third]),
        SYS_recvmsg => open_pieces(words_at(second.wrapping_add(mem::offset_of!(msghdr, msg_iov)))),
        SYS_rt_sigaction if first as c_int == SIGSEGV && second != 0 => lift(),
        SYS_clone if first & CLONE_VM as usize == 0 => lift(),
        // A device's driver may be given any memory. A question about a terminal has no size in its number.
        SYS_ioctl if second as u32 > u16::MAX.into() => lift(),
        SYS_fork | SYS_recvmmsg | SYS_io_submit | SYS_io_uring_enter | SYS_io_uring_register => lift(),
        SYS_munmap | SYS_mremap | SYS_mprotect => end_within(span([first, second])),
        SYS_madvise if [MADV_DONTNEED, MADV_REMOVE, MADV_POPULATE_WRITE].contains(&(third as c_int)) => {
            end_within(span([first, second]));
        }
        SYS_mmap if fourth as c_int & MAP_FIXED != 0 => end_within(span([first, second])),
        SYS_rt_sigreturn | SYS_mmap | SYS_madvise | SYS_msync | SYS_write | SYS_pwrite64 | SYS_sendto => {}
        _ => call.arguments[..2].iter().for_each(|address| _ = open(span([*address, 1]))),
    }
    None
}

fn end_within(changed: Range<usize>) {
    if spans().any(|span| overlap(&span, &changed).is_some()) {
        for map in maps().extract_if(.., |map| overlap(&map.region.span, &changed).is_some()) {
            let is_news = !map.tape.is_replaying();
            _ = map.end(is_news);
        }
    }
}
