//! Builds an image's address space in a zone that neither it nor this process uses.
//!
//! The zone holds the switch's code, its data, room for the kernel's vDSO, and then each region in turn.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{io, ptr, slice};

use super::vdso;
use crate::Refused;
use crate::arch::{self, Call};
use crate::image::{OpenedFile, Region, Space};
use crate::maps::{self, Mapping};
use crate::process::Bounds;
use crate::sys::{PAGE_BYTES, syscall};
use crate::threads::owners;

/// Far from where programs, heaps, libraries and mimalloc's arenas are put.
const FIRST_ZONE: usize = 0x2a00_0000_0000;
const ZONE_STEP: usize = 1 << 30;
/// Calls of the switch besides one for each region.
const OTHER_CALLS: usize = 16;
const READ_WRITE: usize = (libc::PROT_READ | libc::PROT_WRITE) as usize;
const MOVE: usize = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
const SWAPPED_FROM_BYTES: usize = 1 << 20;
const NO_FILE: usize = usize::MAX;

pub struct Staging<'a> {
    space: &'a Space,
    zone: Range<usize>,
    scaffold: Range<usize>,
    /// This process's vDSO and the pages that it reads, which must keep their distances.
    kernel_pages: Vec<Mapping>,
    /// Where each region is for now.
    places: Vec<usize>,
    /// Each within one region.
    filled: Vec<Range<usize>>,
    /// The regions that began with the pages of a parent's, in order.
    inherited: Vec<Range<usize>>,
}

/// The last step, ready to run.
pub struct Switch<'a> {
    staging: Staging<'a>,
    calls: &'a [Call],
    handover: usize,
}

impl<'a> Staging<'a> {
    pub fn map(space: &'a Space, files: &[OpenedFile], handover_bytes: usize) -> Result<Self, Refused> {
        let kernel_pages: Vec<_> = maps::own()?.into_iter().filter(|it| it.is_vdso() || it.is_vvar()).collect();
        let kernel_bytes = kernel_pages.last().map_or(0, |last| last.range.end - kernel_pages[0].range.start);
        let calls_bytes = (space.regions.len() + OTHER_CALLS) * size_of::<Call>();
        let scaffold_bytes =
            (PAGE_BYTES + size_of::<Bounds>() + calls_bytes + handover_bytes).next_multiple_of(PAGE_BYTES);
        let regions_bytes: usize = space.regions.iter().map(|region| region.range.len()).sum();
        let zone = reserve(scaffold_bytes + kernel_bytes + regions_bytes, &space.regions)?;
        let scaffold = zone.start..zone.start + scaffold_bytes;
        let mut place = scaffold.end + kernel_bytes;
        let mut staging = Staging {
            space,
            zone,
            scaffold,
            kernel_pages,
            places: Vec::new(),
            filled: Vec::new(),
            inherited: Vec::new(),
        };
        for region in &space.regions {
            staging.map_region(region, place, files)?;
            staging.places.push(place);
            place += region.range.len();
        }
        Ok(staging)
    }

    fn map_region(&self, region: &Region, place: usize, files: &[OpenedFile]) -> io::Result<()> {
        let mut flags = libc::MAP_FIXED | libc::MAP_NORESERVE;
        flags |= if region.is_shared { libc::MAP_SHARED } else { libc::MAP_PRIVATE };
        flags |= if region.grows_down { libc::MAP_GROWSDOWN } else { 0 };
        flags |= if region.file.is_none() { libc::MAP_ANONYMOUS } else { 0 };
        let (file, offset) =
            region.file.map_or((NO_FILE, 0), |(file, at)| (files[file.0].file.as_raw_fd() as usize, at));
        let protection = if self.is_filled(region) { READ_WRITE } else { region.protection as usize };
        // SAFETY: the place is within the zone, which nothing else uses.
        unsafe {
            syscall(libc::SYS_mmap, [place, region.range.len(), protection, flags as usize, file, offset as usize])?;
            for &advice in &region.advice {
                _ = syscall(libc::SYS_madvise, [place, region.range.len(), advice as usize]);
            }
        }
        Ok(())
    }

    /// Before any is filled. The large regions of plain memory become parts of this file.
    pub fn back_with(&self, swap: &File) -> io::Result<()> {
        swap.set_len(self.zone.len() as u64)?;
        for (region, &place) in self.space.regions.iter().zip(&self.places) {
            let is_plain = region.has_pages && region.file.is_none() && !region.grows_down;
            if is_plain && region.range.len() >= SWAPPED_FROM_BYTES {
                let (flags, file) = ((libc::MAP_FIXED | libc::MAP_SHARED) as usize, swap.as_raw_fd() as usize);
                // SAFETY: the place is within the zone, and has nothing in it yet.
                unsafe {
                    syscall(
                        libc::SYS_mmap,
                        [place, region.range.len(), READ_WRITE, flags, file, place - self.zone.start],
                    )
                }?;
            }
        }
        Ok(())
    }

    /// For a fork of the process that has the `parent`. Pages that are the same in both then stay shared, as they were.
    ///
    /// # Safety
    /// The parent's memory must not be used again in this process.
    pub unsafe fn inherit(&mut self, parent: &Staging) -> io::Result<()> {
        for (region, &place) in self.space.regions.iter().zip(&self.places) {
            let (start, number) = (region.range.start, parent.number_at(region.range.start));
            let kind = |it: &Region| {
                let file = it.file.map(|(file, offset)| (file, offset + (start - it.range.start) as u64));
                (it.has_pages && !it.is_shared).then(|| (file, it.grows_down, it.advice.clone()))
            };
            let theirs = parent.space.regions.get(number).filter(|it| it.range.start <= start);
            if let Some(theirs) = theirs.filter(|theirs| kind(theirs).is_some() && kind(theirs) == kind(region)) {
                let (from, bytes) = (parent.place_of(start), theirs.range.end.min(region.range.end) - start);
                // SAFETY: the caller's promise, and the place is within the zone.
                unsafe { syscall(libc::SYS_mremap, [from, bytes, region.range.len(), MOVE, place]) }?;
                self.inherited.push(region.range.clone());
            }
        }
        Ok(())
    }

    /// Once all pages are in place, it gives up those that only its parent has.
    pub fn drop_unfilled(&mut self) -> io::Result<()> {
        self.filled.sort_unstable_by_key(|range| range.start);
        for &Range { mut start, end } in &self.inherited {
            let within = self.filled[self.filled.partition_point(|it| it.start < start)..].iter();
            for next in within.take_while(|it| it.start < end).chain([&(end..end)]) {
                if start < next.start {
                    // SAFETY: it is within the zone, and nothing borrows it now.
                    unsafe {
                        syscall(
                            libc::SYS_madvise,
                            [self.place_of(start), next.start - start, libc::MADV_DONTNEED as usize],
                        )
                    }?;
                }
                start = next.end;
            }
        }
        Ok(())
    }

    /// Of the first region that ends beyond the address.
    fn number_at(&self, address: usize) -> usize {
        self.space.regions.partition_point(|region| region.range.end <= address)
    }

    fn place_of(&self, address: usize) -> usize {
        let number = self.number_at(address);
        self.places[number] + (address - self.space.regions[number].range.start)
    }

    fn is_filled(&self, region: &Region) -> bool {
        region.has_pages || region.range.end == self.space.vdso.start
    }

    /// The staged memory that is to be at `address`, as far as the end of its region.
    fn at(&mut self, address: usize) -> Result<&mut [u8], Refused> {
        let region = self
            .space
            .regions
            .get(self.number_at(address))
            .filter(|it| it.range.start <= address && self.is_filled(it));
        let range = &region.ok_or_else(|| Refused::Damaged(format!("no region holds {address:#x}")))?.range;
        let start = ptr::with_exposed_provenance_mut(self.place_of(address));
        // SAFETY: it was mapped writable, and only this borrow of `self` reaches it.
        Ok(unsafe { slice::from_raw_parts_mut(start, range.end - address) })
    }

    pub fn fill(&mut self, mut address: usize, mut bytes: &[u8]) -> Result<(), Refused> {
        while !bytes.is_empty() {
            let next = self.inherited.get(self.inherited.partition_point(|range| range.end <= address));
            let (is_inherited, room) = (next.is_some_and(|range| range.start <= address), self.at(address)?);
            let (part, rest) = bytes.split_at(bytes.len().min(room.len()));
            if is_inherited {
                let pages = room[..part.len()].chunks_mut(PAGE_BYTES).zip(part.chunks(PAGE_BYTES));
                pages.filter(|(old, new)| old != new).for_each(|(old, new)| old.copy_from_slice(new));
            } else {
                // One call costs less than a fault for each page. Older kernels refuse it.
                let populate = [room.as_ptr().addr(), part.len(), libc::MADV_POPULATE_WRITE as usize];
                // SAFETY: it changes no contents.
                _ = unsafe { syscall(libc::SYS_madvise, populate) };
                room[..part.len()].copy_from_slice(part);
            }
            self.filled.push(address..address + part.len());
            (address, bytes) = (address + part.len(), rest);
        }
        Ok(())
    }

    /// Once all pages are in place. See [`owners`].
    pub fn find_owners_of_locks(&mut self) -> Result<Vec<usize>, Refused> {
        let (mut found, regions) = (Vec::new(), &self.space.regions);
        for range in std::mem::take(&mut self.filled) {
            let region = &regions[regions.partition_point(|region| region.range.end <= range.start)];
            if region.protection as i32 & libc::PROT_WRITE != 0 {
                let memory = self.at(range.start)?;
                let reach = memory.len().min(range.len() + owners::LOCK_BYTES);
                owners::find(&memory[..reach], range.len(), range.start, &mut found);
            }
        }
        Ok(found)
    }

    fn moved_kernel_page(&self, address: usize) -> usize {
        self.scaffold.end + (address - self.kernel_pages[0].range.start)
    }

    pub fn redirect_vdso(&mut self) -> Result<(), Refused> {
        let old = self.space.vdso.clone();
        if old.is_empty() {
            return Ok(());
        }
        let own = self.kernel_pages.iter().find(|mapping| mapping.is_vdso()).map(|vdso| &vdso.range);
        // SAFETY: the kernel keeps it readable and unchanged.
        let code = |own: &Range<usize>| unsafe { slice::from_raw_parts(own.start as *const u8, own.len()) };
        let new = own.map(|own| (code(own), self.moved_kernel_page(own.start)));
        for (address, bytes) in vdso::redirections((self.at(old.start)?, old.start), new)? {
            self.fill(address, &bytes)?;
        }
        Ok(())
    }

    /// It has the switch, and outlasts it.
    pub fn scaffold(&self) -> Range<usize> {
        self.scaffold.clone()
    }

    /// The `last_calls` are made once the memory is in place.
    pub fn finish(self, handover: &[u8], last_calls: &[Call]) -> io::Result<Switch<'a>> {
        let staged = self.space.regions.iter().zip(&self.places);
        for (region, &place) in staged.clone().filter(|(region, _)| self.is_filled(region)) {
            // SAFETY: it is within the zone, and nothing borrows it now.
            unsafe { syscall(libc::SYS_mprotect, [place, region.range.len(), region.protection as usize]) }?;
        }
        let (code, bounds) = (self.scaffold.start, self.scaffold.start + PAGE_BYTES);
        let move_to = |from, bytes, to| [libc::SYS_mremap as usize, from, bytes, bytes, MOVE, to, 0];
        let unmap = |start: usize, end: usize| [libc::SYS_munmap as usize, start, end - start, 0, 0, 0, 0];
        let mut calls: Vec<Call> = Vec::new();
        for Mapping { range, .. } in &self.kernel_pages {
            calls.push(move_to(range.start, range.len(), self.moved_kernel_page(range.start)));
        }
        calls.extend([unmap(0, self.zone.start), unmap(self.zone.end, arch::ADDRESS_SPACE_END)]);
        calls.extend(staged.map(|(region, &place)| move_to(place, region.range.len(), region.range.start)));
        calls.push(Bounds::set_from(bounds));
        calls.extend(last_calls);
        assert!(calls.len() <= self.space.regions.len() + OTHER_CALLS);

        let calls_at = bounds + size_of::<Bounds>();
        let handover_at = calls_at + size_of_val(&calls[..]);
        // SAFETY: the scaffold is within the zone, and was sized for these, each of which is whole words long.
        let calls = unsafe {
            syscall(libc::SYS_mprotect, [code, self.scaffold.len(), READ_WRITE])?;
            put(code, arch::switch_code());
            put(bounds, &[self.space.bounds]);
            put(handover_at, handover);
            syscall(libc::SYS_mprotect, [code, PAGE_BYTES, (libc::PROT_READ | libc::PROT_EXEC) as usize])?;
            put(calls_at, &calls)
        };
        Ok(Switch { staging: self, calls, handover: handover_at })
    }
}

impl Drop for Staging<'_> {
    fn drop(&mut self) {
        // SAFETY: nothing else uses the zone.
        _ = unsafe { syscall(libc::SYS_munmap, [self.zone.start, self.zone.len()]) };
    }
}

impl Switch<'_> {
    /// # Safety
    /// This must be the only thread, with signals blocked, and the kernel must have no cause to write to its memory.
    pub unsafe fn run(self, stack: usize) -> ! {
        // SAFETY: the calls spare the zone, and leave the image's memory and thread pointer in place.
        unsafe { arch::switch(self.staging.scaffold.start, self.calls, stack, self.handover) }
    }
}

/// # Safety
/// There must be aligned, writable room for them there, for as long as the result is used.
unsafe fn put<'a, T: Copy>(address: usize, items: &[T]) -> &'a [T] {
    let start = ptr::with_exposed_provenance_mut(address);
    // SAFETY: the caller's promise.
    unsafe {
        ptr::copy_nonoverlapping(items.as_ptr(), start, items.len());
        slice::from_raw_parts(start, items.len())
    }
}

fn reserve(bytes: usize, regions: &[Region]) -> io::Result<Range<usize>> {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    for start in (FIRST_ZONE..arch::ADDRESS_SPACE_END.saturating_sub(bytes)).step_by(ZONE_STEP) {
        if regions.iter().any(|region| region.range.start < start + bytes && start < region.range.end) {
            continue;
        }
        // SAFETY: the address is only a hint, so nothing is replaced, and a mapping made elsewhere is given back.
        unsafe {
            match syscall(libc::SYS_mmap, [start, bytes, libc::PROT_NONE as usize, flags as usize, NO_FILE, 0])? {
                mapped if mapped == start => return Ok(start..start + bytes),
                elsewhere => syscall(libc::SYS_munmap, [elsewhere, bytes])?,
            };
        }
    }
    Err(io::Error::other("no addresses are free to build it in"))
}
