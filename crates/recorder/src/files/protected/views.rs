//! A *view* is private memory in the place of a run, which shows a recovered process that run as it was saved.
//!
//! A byte that is otherwise in the file is *in doubt*: it is the lost attempt's, or another process's. It is the former
//! if this process stores to it too, and only such bytes are *published*. A store may leave no trace, as when a flag is
//! set and then cleared. So each instruction that stores to a page in doubt is run alone, and its effect is noted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::ptr;

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_PRIVATE, MAP_SHARED, PROT_READ};
use upwell_interpose::read_memory;

use super::blocks::{Map, MappedFile, PAGE_BYTES, Run, page_at};
use super::lent_views::Loan;
use super::spans::{self, WRITABLE};
use crate::files::calls::copy_from;
use crate::files::input_log::fill;

/// A step takes some twenty microseconds. After so many, a word is taken to be stored to if it has changed.
const MAX_STEPS: u32 = 20_000;
const WORD_BYTES: usize = 8;

#[derive(Default)]
pub struct View {
    /// For each page whose every store has been seen, by where it is in the run: which bytes have been stored to.
    stored: BTreeMap<usize, Vec<bool>>,
    steps: u32,
    is_shared: bool,
}

impl Run {
    /// An output snapshot holds private memory more readily.
    fn show(&self, bytes: &[u8], maps: [&[Map]; 2], sharing: i32) {
        let found = maps.into_iter().flatten().filter_map(|map| Some((map.span.start, map.find(&self.places)?)));
        let others = found.filter(|(start, (_, at))| start + at != self.address);
        let sharing = if others.clone().next().is_some() { MAP_SHARED } else { sharing };
        let address = ptr::with_exposed_provenance_mut(self.address);
        // SAFETY: only parts of the file's maps are replaced, and the aliases keep the file.
        unsafe {
            libc::mmap(address, self.places.len(), WRITABLE, sharing | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
            fill(self.address, bytes);
            for (start, (part, at)) in others {
                spans::duplicate(self.address + part.start - self.places.start, part.len(), Some(start + at));
            }
        }
    }

    fn has_doubt_at(&self, at: usize) -> bool {
        let (twin, filed) = (&self.twin[at..at + PAGE_BYTES], page_at(self.alias + at));
        *twin != filed && {
            let (own, stored) = (page_at(self.address + at), self.view.as_ref().and_then(|it| it.stored.get(&at)));
            let is_stored = |byte: usize| stored.is_some_and(|it| it.get(byte) == Some(&true));
            own != filed && (0..PAGE_BYTES).any(|it| filed[it] != twin[it] && filed[it] != own[it] && !is_stored(it))
        }
    }

    /// Unless they are news, the lost attempt has made the stores so far.
    fn publish(&mut self, is_news: bool) -> Option<()> {
        let view = self.view.as_mut()?;
        for (twin, at) in self.twin.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            let (own, stored) = (page_at(self.address + at), view.stored.get_mut(&at).map(std::mem::take));
            if *twin == own && stored.as_ref().is_none_or(Vec::is_empty) {
                continue;
            }
            let unit = if stored.is_some() { 1 } else { WORD_BYTES };
            let is_stored = |it: &usize| {
                own[*it..*it + unit] != twin[*it..*it + unit] || stored.as_ref().and_then(|s| s.get(*it)) == Some(&true)
            };
            let is_in_file = is_news && read_memory(self.alias + at, &mut [0]) > 0;
            is_in_file.then(super::fence::await_lease);
            for start in (0..PAGE_BYTES).step_by(unit).filter(|it| is_in_file && is_stored(it)) {
                // SAFETY: the alias is writable, and its file has that page.
                unsafe { fill(self.alias + at + start, &own[start..start + unit]) };
            }
            twin.copy_from_slice(&own);
        }
        Some(())
    }
}

impl MappedFile {
    /// Gives a view to each run that has a twin. It must not allocate.
    pub fn show_twins(&mut self) {
        for run in self.runs.values_mut().filter(|it| it.view.is_none() && !it.twin.is_empty()) {
            run.show(&run.twin, [&self.maps, &self.readers], MAP_PRIVATE);
            run.view = Some(View::default());
        }
        self.close();
    }

    /// A new map is to have them too.
    pub fn show_views_again(&mut self) {
        self.runs.values_mut().flat_map(|it| &mut it.view).for_each(|it| it.is_shared = false);
        self.share_views();
    }

    /// To a child that is about to be forked.
    pub fn lend_views(&mut self) {
        self.share_views();
        if self.has_views() {
            self.loan = self.loan.or_else(Loan::new).inspect(|it| it.add_fork());
        }
    }

    fn share_views(&mut self) {
        for run in self.runs.values().filter(|it| it.view.as_ref().is_some_and(|it| !it.is_shared)) {
            run.show(&copy_from(run.address, run.places.len()), [&self.maps, &self.readers], MAP_SHARED);
        }
        self.runs.values_mut().flat_map(|it| &mut it.view).for_each(|it| it.is_shared = true);
        self.close();
    }

    pub fn pages_in_doubt(&self) -> impl Iterator<Item = usize> {
        let viewed = self.runs.values().filter(|it| it.view.is_some());
        viewed.flat_map(|run| (0..run.places.len()).step_by(PAGE_BYTES).filter(|at| run.has_doubt_at(*at)))
    }

    pub fn has_doubt_in(&self, memory: &Range<usize>) -> bool {
        let viewed = self.runs.values().filter(|it| it.view.is_some());
        let mut pages = viewed.flat_map(|run| (0..run.places.len()).step_by(PAGE_BYTES).map(move |at| (run, at)));
        pages.any(|(run, at)| {
            let is_meant = |(_, places): (_, Range<usize>)| spans::overlap(&places, &places_of_page(run, at)).is_some();
            self.places_of(memory.clone()).any(is_meant) && run.has_doubt_at(at)
        })
    }

    /// The run that has this address, and where its page is in that.
    fn page_of(&mut self, address: usize) -> Option<(&mut Run, usize)> {
        let place = self.places_of(address..address + 1).next()?.1.start;
        let run = self.runs.range_mut(..=place).next_back().filter(|(_, it)| it.places.contains(&place))?.1;
        let at = (place - run.places.start) / PAGE_BYTES * PAGE_BYTES;
        Some((run, at))
    }

    /// For a store that has been admitted. Returns whether it is to be run alone, with [`Self::end_step`] after it.
    /// One that `is_past` was made by the lost attempt, and so were all until the blocks are next closed.
    pub fn let_store(&mut self, address: usize, is_past: bool) -> Option<bool> {
        self.end_step(address);
        let (run, at) = self.page_of(address)?;
        let is_stepped = run.view.as_ref().is_some_and(|it| it.steps < MAX_STEPS);
        let (is_in_doubt, page) = (run.view.is_some() && !is_past && run.has_doubt_at(at), places_of_page(run, at));
        let places = match &mut run.view {
            None => run.places.clone(),
            Some(view) if is_in_doubt && !is_stepped => (view.stored.remove(&at), page).1,
            Some(view) => {
                view.stored.entry(at).or_default();
                view.steps += u32::from(is_in_doubt);
                page
            }
        };
        self.allow(&places, WRITABLE);
        Some(is_in_doubt && is_stepped)
    }

    pub fn end_step(&mut self, address: usize) -> Option<()> {
        let (run, at) = self.page_of(address)?;
        let (own, page, view) = (page_at(run.address + at), places_of_page(run, at), run.view.as_mut()?);
        let stored = view.stored.get_mut(&at)?;
        stored.resize(PAGE_BYTES, false);
        const LINE_BYTES: usize = 64;
        let lines = own.chunks(LINE_BYTES).zip(run.twin[at..].chunks(LINE_BYTES)).zip(stored.chunks_mut(LINE_BYTES));
        for ((own, twin), stored) in lines.filter(|((own, twin), _)| own != twin) {
            (0..LINE_BYTES).for_each(|it| stored[it] |= own[it] != twin[it]);
        }
        self.allow(&page, PROT_READ);
        Some(())
    }

    /// For views whose stores will not be news.
    pub fn do_without_steps(&mut self) {
        self.runs.values_mut().flat_map(|it| &mut it.view).for_each(|it| it.steps = MAX_STEPS);
    }

    pub fn has_views(&self) -> bool {
        self.runs.values().any(|it| it.view.is_some())
    }

    pub fn publish(&mut self, is_news: bool) {
        if self.has_views() {
            self.close();
            self.runs.values_mut().for_each(|run| _ = run.publish(is_news));
        }
    }

    pub fn end_views(&mut self, is_news: bool) {
        match self.loan.take() {
            Some(loan) => loan.end(|| self.publish(is_news)),
            None => self.publish(is_news),
        }
        let had_views = self.has_views();
        for run in self.runs.values_mut().filter_map(|run| run.view.take().map(|_| run)) {
            for (map, (part, at)) in
                self.maps.iter().chain(&self.readers).filter_map(|map| Some((map, map.find(&run.places)?)))
            {
                // It must be closed from the first.
                let source = map.alias + at..map.alias + at + part.len();
                spans::allow(source.clone(), PROT_READ);
                // SAFETY: only the view is replaced.
                unsafe { spans::duplicate(source.start, part.len(), Some(map.span.start + at)) };
                spans::allow(source, WRITABLE);
            }
            run.twin = Vec::new();
        }
        had_views.then(|| self.close());
    }
}

fn places_of_page(run: &Run, at: usize) -> Range<usize> {
    run.places.start + at..run.places.start + at + PAGE_BYTES
}
