//! Goes over the memory and the carried files of a stopped process, and compares what may have changed.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::ptr;

use super::page_index::{PageIndex, extend};
use super::watch::{Span, State, Watch};
use crate::capture::Contents;
use crate::image::changes::{Changes, Page, ZEROS};
use crate::image::{Region, carried};
use crate::sys::PAGE_BYTES;
use crate::tree;

const READ_PAGES: usize = 32;
/// To tell whether so many pages are a file's costs more than another question.
const LARGE_BYTES: usize = 256 << 10;

pub struct Pass<'a> {
    page_index: &'a mut PageIndex,
    changes: &'a mut Changes,
    held: Vec<Range<usize>>,
    buffer: Vec<Page>,
    /// How much further up the pages are stored than they lie, while they are a member's.
    shift: usize,
    pub compared_pages: usize,
}

impl<'a> Pass<'a> {
    pub fn new(page_index: &'a mut PageIndex, changes: &'a mut Changes) -> Self {
        Pass { page_index, changes, held: Vec::new(), buffer: vec![ZEROS; READ_PAGES], shift: 0, compared_pages: 0 }
    }

    /// Processes must come in the order of their slots. `unchanged` are ranges that the caller answers for.
    pub fn memory(
        &mut self,
        (slot, memory): (usize, &File),
        regions: &[(Region, Contents)],
        watch: &Watch,
        unchanged: &[Range<usize>],
    ) -> io::Result<()> {
        self.shift = tree::addresses_of(slot).start;
        let spans = self.find_own(regions, watch)?;
        let mut rest = &spans[..];
        for (region, contents) in regions {
            let Range { start, end } = region.range;
            rest = &rest[rest.partition_point(|span| span.range.end <= start)..];
            let within = rest.iter().take_while(|span| span.range.start < end);
            let within = within.map(|it| Span { range: it.range.start.max(start)..it.range.end.min(end), ..*it });
            match contents {
                Contents::Nothing => {}
                Contents::All => self.copied(memory, region, unchanged),
                Contents::Written => {
                    if within.clone().any(|span| span.state == State::Unwatched) {
                        watch.register(&region.range);
                    }
                    within.for_each(|span| self.own(memory, region, span, watch));
                }
            }
        }
        self.shift = 0;
        Ok(())
    }

    fn stored(&self, range: &Range<usize>) -> Range<usize> {
        range.start + self.shift..range.end + self.shift
    }

    fn hold(&mut self, range: &Range<usize>) {
        let stored = self.stored(range);
        extend(&mut self.held, stored);
    }

    /// In order. It asks about many regions at once.
    fn find_own(&self, regions: &[(Region, Contents)], watch: &Watch) -> io::Result<Vec<Span>> {
        let mut questions: Vec<(Range<usize>, bool)> = Vec::new();
        let mut may_join = false;
        for (region, contents) in regions {
            let (range, is_large) = (&region.range, region.range.len() >= LARGE_BYTES);
            let may_be_the_files = is_large
                && region.file.is_some()
                && watch.is_protecting()
                && self.page_index.has_output_snapshot()
                && !self.page_index.holds_any(&self.stored(range));
            if *contents != Contents::Written || (may_be_the_files && watch.is_still_the_files(range)?) {
                may_join = false;
                continue;
            }
            let has_files = region.file.is_some() || !is_large;
            let can_bridge = |gap: Range<usize>| gap.is_empty() || (watch.skips_gaps() && !holds_arena(gap));
            match questions.last_mut() {
                Some((last, had_files)) if may_join && *had_files == has_files && can_bridge(last.end..range.start) => {
                    last.end = range.end;
                }
                _ => questions.push((range.clone(), has_files)),
            }
            may_join = true;
        }
        let mut spans = Vec::new();
        questions.into_iter().try_for_each(|(range, has_files)| watch.find(range, has_files, &mut spans))?;
        Ok(spans)
    }

    fn own(&mut self, memory: &File, region: &Region, span: Span, watch: &Watch) {
        self.hold(&span.range);
        if span.state == State::Clean && self.page_index.has_output_snapshot() {
            return;
        }
        // They are protected first, so that no write can fall between that and the comparison.
        if watch.is_protecting() && span.state != State::Absent {
            let mut cold_from = span.range.start;
            for address in
                span.range.clone().step_by(PAGE_BYTES).filter(|address| self.page_index.is_hot(address + self.shift))
            {
                watch.protect(cold_from..address);
                cold_from = address + PAGE_BYTES;
            }
            watch.protect(cold_from..span.range.end);
        }
        if self.shift > 0 || span.state == State::Absent || region.protection as i32 & libc::PROT_READ == 0 {
            return self.read(memory, span.range.start, span.range, region.file.is_some());
        }
        for address in span.range.step_by(PAGE_BYTES) {
            // SAFETY: the page is there and readable, and every thread that could change that is stopped.
            let page = unsafe { &*ptr::with_exposed_provenance(address) };
            self.page_index.compare(address, page, region.file.is_some(), self.changes);
            self.compared_pages += 1;
        }
    }

    /// Memory that others could write with no fault here.
    fn copied(&mut self, memory: &File, region: &Region, unchanged: &[Range<usize>]) {
        self.hold(&region.range);
        let mut start = region.range.start;
        for known in unchanged.iter().filter(|it| region.range.start <= it.start && it.end <= region.range.end) {
            if self.page_index.has_output_snapshot()
                && known.start >= start
                && self.page_index.holds_any(&self.stored(known))
            {
                self.read(memory, start, start..known.start, false);
                start = known.end;
            }
        }
        self.read(memory, start, start..region.range.end, false);
    }

    /// Files must come in the order of their slots. One that is not given is as it was.
    pub fn file(&mut self, slot: usize, bytes: u64, changed: Option<&File>) {
        let start = carried::address_of(slot);
        let range = start..start + (bytes as usize).next_multiple_of(PAGE_BYTES);
        self.hold(&range);
        if let Some(file) = changed {
            self.read(file, 0, range, true);
        }
    }

    /// What cannot be read, the process could not read either. It counts as zeros.
    fn read(&mut self, from: &File, mut offset: usize, mut range: Range<usize>, has_file: bool) {
        while !range.is_empty() {
            let room = self.buffer[..(range.len() / PAGE_BYTES).min(READ_PAGES)].as_flattened_mut();
            let filled = from.read_at(room, offset as u64).unwrap_or(0);
            let bytes = filled.max(1).next_multiple_of(PAGE_BYTES);
            room[filled..bytes].fill(0);
            for (address, page) in range.clone().step_by(PAGE_BYTES).zip(&self.buffer[..bytes / PAGE_BYTES]) {
                self.page_index.compare(address + self.shift, page, has_file, self.changes);
            }
            self.compared_pages += bytes / PAGE_BYTES;
            (range.start, offset) = (range.start + bytes, offset + bytes);
        }
    }

    /// Gives the pages that the chain must drop.
    pub fn finish(self) -> Vec<Range<usize>> {
        self.page_index.finish(self.held)
    }
}

fn holds_arena(gap: Range<usize>) -> bool {
    gap.contains(&super::arena::ADDRESSES.start)
}
