//! What the chain holds for each page: a digest, or for one that has changed lately a copy, against which the next
//! change is a few bytes.

use std::collections::hash_map::Entry;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::base_pages::BasePages;
use crate::image::changes::{Changes, Page, ZEROS};
use crate::image::{Digest, digest};
use crate::sys::PAGE_BYTES;

/// Beyond these, copies are dropped once their pages have not changed for `COLD_SNAPSHOTS`.
const USUAL_COPIES: usize = 1024;
const MAX_COPIES: usize = 8192;
/// A page that differs from the base's by less has mostly had a count of references changed once, and gets no copy.
const SLIGHT_BYTES: usize = 64;
const COLD_SNAPSHOTS: u32 = 32;
/// A fault and the protection before it cost about as much as this many comparisons.
const WORTH_SNAPSHOTS: u32 = 16;
const MAX_TIMEOUT_SNAPSHOTS: u32 = 1024;

pub struct PageIndex {
    /// By page number. A page that is not here is its file's, or zeros.
    pages: FxHashMap<usize, Record>,
    /// All pages that may be in the chain, in order.
    held: Vec<Range<usize>>,
    /// The numbers of those that have copies.
    copied: Vec<usize>,
    output_snapshots: u32,
    /// Until the first output snapshot has ended.
    base: Option<BasePages>,
}

struct Record {
    contents: Contents,
    changed_at: u32,
    /// The output snapshot at which it was last protected, or will next be.
    protected_at: u32,
    max_wait: u32,
}

enum Contents {
    Digest(Digest),
    Copy(Box<Page>),
}

impl Record {
    fn new(contents: Contents) -> Self {
        Record { contents, changed_at: 0, protected_at: 0, max_wait: 0 }
    }
}

impl PageIndex {
    /// From the pages' addresses, in order, and their digests.
    pub fn new(digests: &[(usize, Digest)], base: Option<BasePages>) -> Self {
        let mut held = Vec::new();
        digests.iter().for_each(|&(address, _)| extend(&mut held, address..address + PAGE_BYTES));
        let pages = digests.iter().map(|&(address, it)| (address / PAGE_BYTES, Record::new(Contents::Digest(it))));
        PageIndex { pages: pages.collect(), held, copied: Vec::new(), output_snapshots: 0, base }
    }

    /// Until then nothing is known about what has been written.
    pub fn has_output_snapshot(&self) -> bool {
        self.output_snapshots > 0
    }

    pub fn output_snapshots(&self) -> u32 {
        self.output_snapshots
    }

    /// Whether the process had any page of its own there at the last output snapshot.
    pub fn holds_any(&self, range: &Range<usize>) -> bool {
        self.held.get(self.held.partition_point(|held| held.end <= range.start)).is_some_and(|it| it.start < range.end)
    }

    /// Whether a page that has been written is better compared in the next output snapshot too, than protected. Counts
    /// of references write many pages in every call and never change them, so it goes by how soon a page is written
    /// again.
    pub fn is_hot(&mut self, address: usize) -> bool {
        let Some(record) = self.pages.get_mut(&(address / PAGE_BYTES)) else { return false };
        if self.output_snapshots > record.protected_at {
            let is_back_soon = self.output_snapshots - record.protected_at <= WORTH_SNAPSHOTS;
            record.max_wait = if is_back_soon { (record.max_wait * 4).clamp(2, MAX_TIMEOUT_SNAPSHOTS) } else { 0 };
            record.protected_at = self.output_snapshots + record.max_wait;
        } else if record.changed_at + 2 >= self.output_snapshots && record.max_wait > 0 {
            record.protected_at = record.protected_at.max(self.output_snapshots + 2);
        }
        record.protected_at > self.output_snapshots
    }

    /// Brings the chain up to date with a page. Where there is no file, zeros go without saying.
    pub fn compare(&mut self, address: usize, live: &Page, has_file: bool, changes: &mut Changes) {
        let number = address / PAGE_BYTES;
        let record = match self.pages.entry(number) {
            Entry::Vacant(_) if !has_file && *live == ZEROS => return,
            Entry::Vacant(vacant) => vacant.insert(Record::new(Contents::Digest(Digest::default()))),
            Entry::Occupied(occupied) => occupied.into_mut(),
        };
        match &mut record.contents {
            Contents::Copy(copy) if **copy == *live => return,
            Contents::Digest(known) if *known == digest(live) => return,
            Contents::Copy(copy) => {
                let now = *live;
                changes.add(address, Some(copy), &now);
                **copy = now;
            }
            Contents::Digest(known) => {
                let (now, before) = (*live, changes.bytes.len());
                changes.add(address, self.base.as_mut().and_then(|base| base.at(address, *known)), &now);
                let is_likely_cold = changes.bytes.len() - before < SLIGHT_BYTES;
                record.contents = match self.copied.len() < MAX_COPIES && !is_likely_cold {
                    true => (self.copied.push(number), Contents::Copy(Box::new(now))).1,
                    false => Contents::Digest(digest(&now)),
                };
            }
        }
        record.changed_at = self.output_snapshots;
    }

    /// Ends an output snapshot, in which the process had just these pages, in order. Gives those that it no longer has.
    pub fn finish(&mut self, held: Vec<Range<usize>>) -> Vec<Range<usize>> {
        let (mut dropped, mut kept) = (Vec::new(), held.iter().peekable());
        for old in &self.held {
            let mut address = old.start;
            while address < old.end {
                while kept.next_if(|kept| kept.end <= address).is_some() {}
                match kept.peek() {
                    Some(kept) if kept.start <= address => address = kept.end,
                    _ => {
                        if self.pages.remove(&(address / PAGE_BYTES)).is_some() {
                            extend(&mut dropped, address..address + PAGE_BYTES);
                        }
                        address += PAGE_BYTES;
                    }
                }
            }
        }
        (self.held, self.output_snapshots, self.base) = (held, self.output_snapshots + 1, None);
        if self.output_snapshots.is_multiple_of(COLD_SNAPSHOTS) && self.copied.len() > USUAL_COPIES {
            self.drop_cold_copies();
        }
        dropped
    }

    fn drop_cold_copies(&mut self) {
        self.copied.sort_unstable();
        self.copied.dedup();
        self.copied.retain(|number| match self.pages.get_mut(number) {
            Some(Record { contents: Contents::Copy(_), changed_at, .. })
                if *changed_at + COLD_SNAPSHOTS >= self.output_snapshots =>
            {
                true
            }
            Some(Record { contents, .. }) => {
                if let Contents::Copy(copy) = contents {
                    *contents = Contents::Digest(digest(&**copy));
                }
                false
            }
            None => false,
        });
    }
}

/// Adds a range that begins no earlier than the last one ends.
pub fn extend(ranges: &mut Vec<Range<usize>>, range: Range<usize>) {
    match ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}
