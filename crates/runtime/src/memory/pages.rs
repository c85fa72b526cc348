//! Moves the pages of the swap file between memory and disk. The kernel would do that for a mapped file, but it would
//! believe whatever the disk gave back. Here each page has a checksum, and a node that reads a damaged one ends.
//!
//! A page that is not in memory is inaccessible, and is loaded by the handler of SIGSEGV. So nothing here allocates.
//! A system call gets no such signal, and its buffers must be [pinned](Pages::pin).

use std::collections::VecDeque;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io::IoSlice;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};
use std::{io, mem, process, ptr, slice, thread, time::Duration};

use memmap2::{MmapOptions, MmapRaw};
use rustix::mm::{self, MapFlags, MprotectFlags, MremapFlags, ProtFlags};
use xxhash_rust::xxh3::xxh3_64;

pub const FILE_BYTES: usize = 2 << 40;
/// mimalloc takes and gives back whole numbers of these.
pub const PAGE_BYTES: usize = 64 << 10;
/// Each may split a mapping in three, and a process has some 65,000.
const MAX_RESIDENT: usize = 16 << 10;
/// A system call with a longer buffer moves at least this much, and returns a short count.
const MAX_PINNED_BYTES: usize = 16 << 20;
const RESERVED: MapFlags = MapFlags::PRIVATE.union(MapFlags::NORESERVE);
/// Not a yield, since the thread that is waited for may be the nicer one.
const RETRY_GAP: Duration = Duration::from_micros(20);

const ABSENT: u32 = 0;
/// One thread is moving it.
const BUSY: u32 = 1;
/// Each pin adds one.
const RESIDENT: u32 = 2;

static PAGES: OnceLock<Pages> = OnceLock::new();

struct Page {
    state: AtomicU32,
    /// Of what the file has. Zero if it has never been written, and so is all zeros.
    checksum: AtomicU64,
}

pub struct Pages {
    pub file: File,
    start: usize,
    table: MmapRaw,
    /// In the order in which they were loaded. Some may have been discarded since.
    queue: Mutex<VecDeque<usize>>,
    max_resident: AtomicUsize,
    resident: AtomicUsize,
    /// Since somebody last set it to zero.
    pub written_bytes: AtomicU64,
    owner: u32,
}

/// Its pages stay in memory until it is dropped.
pub struct Pin(Range<usize>);

impl Pages {
    /// A process has one set, for as long as it lives.
    pub fn install(file: File) -> io::Result<&'static Self> {
        // SAFETY: the kernel chooses the place.
        let start =
            unsafe { mm::mmap_anonymous(ptr::null_mut(), FILE_BYTES + PAGE_BYTES, ProtFlags::empty(), RESERVED) };
        let pages = Pages {
            file,
            start: start?.expose_provenance().next_multiple_of(PAGE_BYTES),
            table: MmapOptions::new()
                .len(FILE_BYTES / PAGE_BYTES * size_of::<Page>())
                .no_reserve_swap()
                .map_anon()?
                .into(),
            queue: VecDeque::with_capacity(4 * MAX_RESIDENT).into(),
            max_resident: MAX_RESIDENT.into(),
            resident: 0.into(),
            written_bytes: 0.into(),
            owner: process::id(),
        };
        PAGES.set(pages).map_err(|_| io::ErrorKind::AlreadyExists)?;
        // SAFETY: zeros are a valid action, and the handler has the signature that its flag asks for.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = ((handle_fault as *const ()).addr(), libc::SA_SIGINFO);
            libc::sigaction(libc::SIGSEGV, &action, ptr::null_mut());
        }
        Ok(PAGES.wait())
    }

    pub fn addresses(&self) -> Range<usize> {
        self.start..self.start + FILE_BYTES
    }

    pub fn at(&self, offset: usize) -> *mut c_void {
        ptr::with_exposed_provenance_mut(self.start + offset)
    }

    pub fn resident_bytes(&self) -> u64 {
        (self.resident.load(SeqCst) * PAGE_BYTES) as u64
    }

    pub fn set_limit(&self, resident_bytes: u64) {
        self.max_resident.store((resident_bytes as usize / PAGE_BYTES).min(MAX_RESIDENT), SeqCst);
    }

    /// For a buffer that is given to the kernel. `None` if it is not swapped.
    #[inline]
    pub fn pin<T>(buffer: *const T, size_bytes: usize) -> Option<Pin> {
        let pages = PAGES.get().filter(|pages| size_bytes > 0 && pages.addresses().contains(&buffer.addr()))?;
        let offset = buffer.addr() - pages.start;
        let numbers = offset / PAGE_BYTES..(offset + size_bytes.min(MAX_PINNED_BYTES)).div_ceil(PAGE_BYTES);
        for number in numbers.clone() {
            while pages.page(number).state.fetch_update(SeqCst, SeqCst, |it| (it >= RESIDENT).then(|| it + 1)).is_err()
            {
                pages.load(number);
            }
        }
        Some(Pin(numbers))
    }

    /// It allocates only if something is swapped.
    pub fn pin_slices(slices: &[IoSlice]) -> Vec<Pin> {
        let pins = slices.iter().map(|it| Self::pin(it.as_ptr(), it.len()));
        pins.chain([Self::pin(slices.as_ptr(), size_of_val(slices))]).flatten().collect()
    }

    /// These offsets will read as zeros.
    ///
    /// # Safety
    /// Nothing may be using them.
    pub unsafe fn discard(&self, part: Range<usize>) {
        for number in part.start / PAGE_BYTES..part.end / PAGE_BYTES {
            let page = self.page(number);
            let state = loop {
                match page.state.swap(BUSY, SeqCst) {
                    BUSY => thread::sleep(RETRY_GAP),
                    state => break state,
                }
            };
            page.checksum.store(0, SeqCst);
            if state != ABSENT {
                // SAFETY: the caller's promise.
                unsafe { self.unmap(number) }.unwrap_or_else(|_| end_process());
            }
            page.state.store(ABSENT, SeqCst);
        }
    }

    /// Blocks to write out the oldest page, unless it is pinned. Returns false if no more are in memory than may be.
    pub fn evict(&self) -> bool {
        let mut queue = self.queue.lock().unwrap();
        let is_full = queue.len() > self.max_resident.load(SeqCst);
        let Some(number) = queue.pop_front_if(|_| is_full) else { return false };
        let page = self.page(number);
        if let Err(state) = page.state.compare_exchange(RESIDENT, BUSY, SeqCst, SeqCst) {
            queue.extend((state > RESIDENT).then_some(number));
            return true;
        }
        drop(queue);
        self.write_out(number).unwrap_or_else(|_| end_process());
        page.state.store(ABSENT, SeqCst);
        true
    }

    fn page(&self, number: usize) -> &Page {
        // SAFETY: the table has that many, and zeros are a valid one.
        &(unsafe { slice::from_raw_parts(self.table.as_ptr().cast(), FILE_BYTES / PAGE_BYTES) })[number]
    }

    /// It may be absent again by the time that this returns.
    fn load(&self, number: usize) {
        let page = self.page(number);
        if page.state.compare_exchange(ABSENT, BUSY, SeqCst, SeqCst).is_err() {
            return thread::sleep(RETRY_GAP);
        }
        self.read_in(number).unwrap_or_else(|_| end_process());
        self.resident.fetch_add(1, SeqCst);
        page.state.store(RESIDENT, SeqCst);
        // A fork shares the file.
        if process::id() == self.owner {
            self.queue.lock().unwrap().push_back(number);
            _ = self.evict() && self.evict();
        }
    }

    /// No other thread sees the page before it has been checked.
    fn read_in(&self, number: usize) -> io::Result<()> {
        let (offset, checksum) = (number * PAGE_BYTES, self.page(number).checksum.load(SeqCst));
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::POPULATE);
        // SAFETY: the new mapping is this thread's alone, and takes the place of one that nobody can access.
        unsafe {
            let fresh = mm::mmap_anonymous(ptr::null_mut(), PAGE_BYTES, access, flags)?;
            if checksum != 0 {
                let bytes = slice::from_raw_parts_mut(fresh.cast(), PAGE_BYTES);
                self.file.read_exact_at(bytes, offset as u64)?;
                (checksum_of(bytes) == checksum).then_some(()).ok_or(io::ErrorKind::InvalidData)?;
            }
            mm::mremap_fixed(fresh, PAGE_BYTES, PAGE_BYTES, MremapFlags::MAYMOVE, self.at(offset))?;
        }
        Ok(())
    }

    fn write_out(&self, number: usize) -> io::Result<()> {
        let offset = number * PAGE_BYTES;
        // SAFETY: the page is mapped. A thread that writes to it from now on waits, and then loads it from the file.
        unsafe {
            mm::mprotect(self.at(offset), PAGE_BYTES, MprotectFlags::READ)?;
            let bytes = slice::from_raw_parts(self.at(offset).cast(), PAGE_BYTES);
            let checksum = checksum_of(bytes);
            if self.page(number).checksum.swap(checksum, SeqCst) != checksum {
                // The C library's function would pin it.
                let count = rustix::io::retry_on_intr(|| rustix::io::pwrite(&self.file, bytes, offset as u64))?;
                (count == PAGE_BYTES).then_some(()).ok_or(io::ErrorKind::WriteZero)?;
                self.written_bytes.fetch_add(PAGE_BYTES as u64, SeqCst);
            }
            self.unmap(number)
        }
    }

    /// # Safety
    /// The page must be busy for this thread, and be in the file or unused.
    unsafe fn unmap(&self, number: usize) -> io::Result<()> {
        let flags = RESERVED | MapFlags::FIXED;
        // SAFETY: the caller's promise.
        unsafe { mm::mmap_anonymous(self.at(number * PAGE_BYTES), PAGE_BYTES, ProtFlags::empty(), flags) }?;
        self.resident.fetch_sub(1, SeqCst);
        Ok(())
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.0.clone().for_each(|number| _ = PAGES.wait().page(number).state.fetch_sub(1, SeqCst));
    }
}

fn checksum_of(bytes: &[u8]) -> u64 {
    xxh3_64(bytes).max(1)
}

extern "C" fn handle_fault(signal: c_int, info: &libc::siginfo_t, _: *mut c_void) {
    // SAFETY: this signal comes with an address. Nothing below minds that `errno` is put back.
    unsafe {
        let (address, errno) = (info.si_addr().addr(), *libc::__errno_location());
        match PAGES.get().filter(|pages| pages.addresses().contains(&address)) {
            Some(pages) => pages.load((address - pages.start) / PAGE_BYTES),
            None => _ = (libc::signal(signal, libc::SIG_DFL), libc::raise(signal)),
        }
        *libc::__errno_location() = errno;
    }
}

/// Any thread may need the page, so nothing is wound up.
fn end_process() -> ! {
    const TEXT: &[u8] = b"error: this node's swap file is damaged, or cannot be read or written, so the node stops. \
        Check its disk, and start it again.\n";
    // SAFETY: the text is that long.
    unsafe {
        libc::write(libc::STDERR_FILENO, TEXT.as_ptr().cast(), TEXT.len());
        libc::_exit(1)
    }
}
