//! A file's maps, and the *runs* of its blocks that a save covers. A *place* is an offset in the file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::{mem, ptr};

use libc::{PROT_READ, pthread_t};
use upwell_client::Site;
use upwell_interpose::read_memory;

use super::lent_views::Loan;
use super::spans::{self, WRITABLE, allow, overlap};
use super::views::View;
use crate::files::input_log::InputLog;

pub const PAGE_BYTES: usize = 4 << 10;
const BLOCK_BYTES: usize = 16 << 10;
const MAX_RUN_BYTES: usize = 8 << 20;
/// Each fault waits for a save, so after so many runs each is twice as long.
const RUNS_PER_DOUBLING: usize = 16;
/// Each open one is a mapping of its own.
const MAX_RUNS: usize = 8192;
/// Of twins. It doubles whenever runs that were given up for its sake are stored to again.
const FIRST_BUDGET_BYTES: usize = 64 << 20;

/// A device and an inode.
pub type Identity = (u64, u64);

pub struct Map {
    pub span: Range<usize>,
    pub offset: usize,
    /// Where the same is mapped for the engine.
    pub alias: usize,
}

/// What a replay of the running stretch would know of the file, with no output snapshot.
#[derive(Clone, Copy, Default)]
pub enum Originals {
    #[default]
    Unsaved,
    Copied(InputLog),
    Logged {
        input_log: InputLog,
        site: Site,
        is_enough: bool,
    },
}

pub struct Run {
    pub places: Range<usize>,
    /// Where it begins in a map that has all of it, and in that map's alias.
    pub address: usize,
    pub alias: usize,
    /// What it held at the last capture, or what the file has been given of its view.
    pub twin: Vec<u8>,
    pub view: Option<View>,
}

#[derive(Default)]
pub struct MappedFile {
    pub maps: Vec<Map>,
    /// Those that are only read. They must show its views too.
    pub readers: Vec<Map>,
    pub originals: Originals,
    pub path: PathBuf,
    /// The threads whose present turns began with a copy of it. They are of an actor that has no output snapshots.
    pub copied_for: Vec<pthread_t>,
    /// By their first places.
    pub runs: BTreeMap<usize, Run>,
    /// The memory that each thread's system call may be filling, and that so stays open.
    pub pins: Vec<(pthread_t, Range<usize>)>,
    /// While forks share its views.
    pub loan: Option<&'static Loan>,
    /// A sweep goes on from there.
    last: Range<usize>,
    given_up: Vec<Range<usize>>,
    doublings: u32,
    is_dirty: bool,
}

impl Originals {
    pub fn input_log(self) -> Option<InputLog> {
        match self {
            Originals::Copied(input_log) | Originals::Logged { input_log, .. } => Some(input_log),
            Originals::Unsaved => None,
        }
    }
}

impl Map {
    fn places(&self) -> Range<usize> {
        self.offset..self.offset + self.span.len()
    }

    /// The part that it has of these, and where that begins in it.
    pub fn find(&self, places: &Range<usize>) -> Option<(Range<usize>, usize)> {
        overlap(&self.places(), places).map(|part| (part.clone(), part.start - self.offset))
    }

    pub fn span_of(&self, places: &Range<usize>) -> Option<Range<usize>> {
        self.find(places).map(|(part, at)| self.span.start + at..self.span.start + at + part.len())
    }
}

impl MappedFile {
    pub fn add_map(&mut self, span: Range<usize>, offset: usize, inode: u64, is_writable: bool) -> Option<()> {
        // SAFETY: nothing is replaced.
        let alias = unsafe { spans::duplicate(span.start, span.len(), None) }?;
        spans::add(&span, alias, inode)?;
        allow(span.clone(), PROT_READ);
        if is_writable { &mut self.maps } else { &mut self.readers }.push(Map { span, offset, alias });
        Some(())
    }

    /// Gives the program those that lie there, as it had made them. No run may have a view.
    pub fn remove_maps(&mut self, within: &Range<usize>) -> Vec<Map> {
        if self.places_of(within.clone()).next().is_some() {
            self.sync();
            self.forget_runs();
        }
        let removed: Vec<_> = self.maps.extract_if(.., |it| overlap(&it.span, within).is_some()).collect();
        let readers = self.readers.extract_if(.., |it| self.maps.is_empty() || overlap(&it.span, within).is_some());
        for Map { span, alias, .. } in removed.iter().chain(&Vec::from_iter(readers)) {
            self.pins.retain(|(_, pin)| overlap(pin, span).is_none());
            // SAFETY: only its runs referred to the alias. It becomes one mapping again, since `mremap` needs that.
            unsafe {
                spans::duplicate(*alias, span.len(), Some(span.start));
                libc::munmap(ptr::with_exposed_provenance_mut(*alias), span.len());
            }
            spans::remove(span);
        }
        removed
    }

    pub fn is_mapped_in(&self, memory: &Range<usize>) -> bool {
        self.maps.iter().chain(&self.readers).any(|it| overlap(&it.span, memory).is_some())
    }

    pub fn places_of(&self, memory: Range<usize>) -> impl Iterator<Item = (&Map, Range<usize>)> {
        self.maps.iter().filter_map(move |map| {
            let place = |address| address - map.span.start + map.offset;
            overlap(&map.span, &memory).map(|part| (map, place(part.start)..place(part.end)))
        })
    }

    /// The first part of these that no run has.
    fn gap_in(&self, mut places: Range<usize>) -> Option<Range<usize>> {
        let first = self.runs.range(..=places.start).next_back().map_or(0, |(start, _)| *start);
        for run in self.runs.range(first..places.end.max(first)).map(|(_, run)| &run.places) {
            if run.start > places.start {
                return Some(places.start..run.start);
            }
            places.start = places.start.max(run.end);
        }
        Some(places).filter(|it| !it.is_empty())
    }

    pub fn has_runs_for(&self, memory: &Range<usize>) -> bool {
        self.places_of(memory.clone()).all(|(_, places)| self.gap_in(places).is_none())
    }

    fn add_run(&mut self, places: Range<usize>) -> Option<&mut Run> {
        let has_all = |map: &&Map| map.find(&places).is_some_and(|(part, _)| part == places);
        let map = self.maps.iter().find(has_all)?;
        let at = places.start - map.offset;
        let (address, alias) = (map.span.start + at, map.alias + at);
        Some(self.runs.entry(places.start).or_insert(Run { places, address, alias, twin: Vec::new(), view: None }))
    }

    /// For a file that is closed. Returns each new run's first place, and its memory.
    pub fn add_runs(&mut self, memory: &Range<usize>, has_output_snapshots: bool) -> Vec<(usize, Range<usize>)> {
        self.keep_within_budget(has_output_snapshots);
        let wanted: Vec<_> = self.places_of(memory.clone()).map(|(map, places)| (map.places(), places)).collect();
        let mut added = Vec::new();
        for (bounds, places) in wanted {
            let is_free = !has_output_snapshots && matches!(self.originals, Originals::Copied(_));
            let places = if is_free { bounds.clone() } else { places };
            let places = (places.start / BLOCK_BYTES * BLOCK_BYTES).max(bounds.start)..places.end;
            while let Some(gap) = self.gap_in(places.clone()) {
                let least = BLOCK_BYTES << (self.runs.len() / RUNS_PER_DOUBLING).min(MAX_RUN_BYTES.ilog2() as usize);
                let ahead = if gap.start == self.last.end { 4 * self.last.len() } else { 0 };
                let length = gap.len().next_multiple_of(BLOCK_BYTES).max(least).max(ahead).min(MAX_RUN_BYTES);
                self.last = self.gap_in(gap.start..bounds.end.min(gap.start + length)).expect("it begins with a gap");
                if self.given_up.iter().any(|it| it.contains(&gap.start)) {
                    (self.given_up, self.doublings) = (Vec::new(), self.doublings + 1);
                }
                let run = self.add_run(self.last.clone()).expect("it lies within one map");
                added.push((run.places.start, run.alias..run.alias + run.places.len()));
            }
        }
        added
    }

    /// The save that follows makes all earlier stores part of the past.
    fn keep_within_budget(&mut self, has_output_snapshots: bool) {
        let size_bytes: usize = self.runs.values().map(|it| it.places.len()).sum();
        if self.runs.len() >= MAX_RUNS || (has_output_snapshots && size_bytes >= FIRST_BUDGET_BYTES << self.doublings) {
            let runs = self.runs.extract_if(.., |_, run| run.view.is_none());
            self.given_up.extend(runs.map(|(_, run)| run.places));
        }
    }

    /// A run that is in the input log. Of two that overlap, the earlier has what the stretch began with.
    pub fn add_past(&mut self, place: usize, bytes: &[u8], has_view: bool) {
        let end = (place + bytes.len()).next_multiple_of(PAGE_BYTES);
        while let Some(run) = self.gap_in(place..end).and_then(|gap| self.add_run(gap)) {
            if has_view {
                run.twin = bytes[run.places.start - place..].to_vec();
                run.twin.resize(run.places.len(), 0);
            }
        }
        self.show_twins();
    }

    pub fn forget_runs(&mut self) {
        self.runs.retain(|_, run| run.view.is_some());
    }

    pub fn close(&self) {
        self.maps.iter().chain(&self.readers).for_each(|map| allow(map.span.clone(), PROT_READ));
        self.pins.iter().for_each(|(_, memory)| allow(memory.clone(), WRITABLE));
    }

    /// A view is opened only as it is stored to.
    pub fn open(&mut self) {
        self.is_dirty |= !self.runs.is_empty();
        self.runs.values().filter(|it| it.view.is_none()).for_each(|run| self.allow(&run.places, WRITABLE));
    }

    pub fn allow(&self, places: &Range<usize>, protection: i32) {
        self.maps.iter().filter_map(|map| map.span_of(places)).for_each(|span| allow(span, protection));
    }

    pub fn pin(&mut self, thread: pthread_t, memory: &Range<usize>) {
        for part in self.maps.iter().filter_map(|map| overlap(&map.span, memory)) {
            let pages = part.start / PAGE_BYTES * PAGE_BYTES..part.end.next_multiple_of(PAGE_BYTES);
            allow(pages.clone(), WRITABLE);
            if !self.pins.contains(&(thread, pages.clone())) {
                self.pins.push((thread, pages));
            }
        }
    }

    /// The next store there faults, whether or not the blocks are open.
    pub fn unpin(&mut self, thread: pthread_t) {
        if self.pins.extract_if(.., |it| it.0 == thread).count() > 0 {
            self.close();
        }
    }

    /// For a file that is closed. A twin's page is written only if it differs, so zeros take no memory.
    pub fn keep_twins(&mut self, are_needed: bool) {
        for run in self.runs.values_mut().filter(|it| are_needed && it.view.is_none()) {
            if run.twin.is_empty() {
                run.twin = vec![0; run.places.len()];
            }
            for (twin, at) in run.twin.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
                let page = page_at(run.alias + at);
                (*twin != page).then(|| twin.copy_from_slice(&page));
            }
        }
    }

    /// No recovery will make its stores again, so they must outlive the machine.
    pub fn sync(&mut self) {
        for map in mem::take(&mut self.is_dirty).then_some(&self.maps).into_iter().flatten() {
            // SAFETY: it changes no memory.
            unsafe { libc::msync(ptr::with_exposed_provenance_mut(map.alias), map.span.len(), libc::MS_SYNC) };
        }
    }
}

/// Zeros, if it lies beyond the end of its file.
pub fn page_at(address: usize) -> [u8; PAGE_BYTES] {
    let mut page = [0; PAGE_BYTES];
    read_memory(address, &mut page);
    page
}
