//! Folds an image and its deltas into the process as it was at the last output snapshot.

use std::collections::{BTreeMap, BTreeSet};

use super::changes::{self, ZEROS};
use super::delta::{self, Edit, Item, Summary, Tip};
use super::files::NeededFile;
use super::pages::digests_by_address;
use super::{Digest, FileId, Index, Manifest, Requirements, carried, digest, read_pages};
use crate::Refused;
use crate::sys::PAGE_BYTES;

/// The deltas that follow an image, checked and unpacked.
pub struct Chain {
    bodies: Vec<Vec<u8>>,
    link: Digest,
    bytes: usize,
    changed_pages: usize,
    /// It has no pages.
    pub(crate) manifest: Manifest,
    /// For each of its files.
    slots: Vec<Option<usize>>,
}

/// Where a page of the chain goes.
pub enum Place {
    Memory(usize),
    File(FileId, u64),
}

/// What the deltas have done to a page.
#[derive(Default)]
struct History<'a> {
    has_left_base: bool,
    changes: Vec<&'a [u8]>,
}

fn unreadable() -> Refused {
    Refused::Damaged("a delta cannot be read".into())
}

fn parse(body: &[u8]) -> Result<(Summary<'_>, &[u8]), Refused> {
    postcard::take_from_bytes(body).map_err(|_| unreadable())
}

impl Chain {
    /// There must be a delta.
    pub fn read(base: &Index, deltas: &[&[u8]]) -> Result<Self, Refused> {
        let mut link = base.id.0;
        let bodies = deltas.iter().map(|delta| delta::unseal(delta, &mut link)).collect::<Result<Vec<_>, _>>()?;
        let mut items: Vec<&[u8]> = Vec::new();
        for body in &bodies {
            let old = std::mem::take(&mut items);
            for edit in parse(body)?.0.edits {
                match edit {
                    Edit::Keep(places) => items.extend(old.get(places).ok_or_else(unreadable)?),
                    Edit::Add(item) => items.push(item),
                }
            }
        }
        let (manifest, slots) = assemble(&items).ok_or_else(unreadable)?;
        let bytes = deltas.iter().map(|delta| delta.len()).sum();
        let mut chain = Chain { bodies, link, bytes, changed_pages: 0, manifest, slots };
        let changed = chain.histories()?.into_iter().filter(|(_, it)| !it.changes.is_empty()).map(|(at, _)| at);
        let mut addresses: Vec<usize> = changed.collect();
        chain.changed_pages = addresses.len();
        addresses.extend(base.manifest.pages.addresses());
        addresses.sort_unstable();
        for region in &mut chain.manifest.regions {
            let first = addresses.get(addresses.partition_point(|address| *address < region.range.start));
            region.has_pages &= first.is_some_and(|address| *address < region.range.end);
        }
        Ok(chain)
    }

    pub fn requirements(&self) -> &Requirements {
        &self.manifest.requirements
    }

    /// One for each delta, in order.
    pub fn attachments(&self) -> Vec<&[u8]> {
        self.bodies.iter().filter_map(|body| Some(parse(body).ok()?.0.attachment)).collect()
    }

    /// More than the attachments and the tip can come to, when they are encoded.
    pub(crate) fn max_sequel_bytes(&self, base: &Index) -> usize {
        const ENTRY_BYTES: usize = 32;
        // A body has its attachment and its new files.
        let bodies: usize = self.bodies.iter().map(|body| body.len() + ENTRY_BYTES).sum();
        PAGE_BYTES + bodies + (base.memory_bytes() / PAGE_BYTES + self.changed_pages) * ENTRY_BYTES
    }

    fn histories(&self) -> Result<BTreeMap<usize, History<'_>>, Refused> {
        let mut histories = BTreeMap::<usize, History>::new();
        for body in &self.bodies {
            let (summary, pages) = parse(body)?;
            for address in summary.dropped.into_iter().flat_map(|range| range.step_by(PAGE_BYTES)) {
                histories.insert(address, History { has_left_base: true, changes: Vec::new() });
            }
            for (address, change) in changes::split(pages).ok_or_else(unreadable)? {
                let history = histories.entry(address).or_default();
                if changes::is_whole(change) {
                    history.has_left_base = true;
                    history.changes.clear();
                }
                history.changes.push(change);
            }
        }
        Ok(histories)
    }

    /// Gives `place` every page that the process had at the last output snapshot, but for those of files that are not
    /// `needed`. The first of the images is the base.
    pub(crate) fn fold(
        &self,
        images: &[(Index, &[u8])],
        needed: impl Fn(FileId) -> bool,
        mut place: impl FnMut(Place, &[u8]) -> Result<(), Refused>,
    ) -> Result<Tip, Refused> {
        let file_in = |slot: FileId| self.slots.iter().position(|it| *it == Some(slot.0)).map(FileId);
        let histories = self.histories()?;
        let changed = BTreeSet::from_iter(histories.keys().filter_map(|it| Some(carried::locate(*it)?.0.0)));
        let is_wanted = |address| {
            carried::locate(address)
                .is_none_or(|(slot, _)| changed.contains(&slot.0) || file_in(slot).is_none_or(&needed))
        };
        // The base has the digests of the pages that no delta has changed.
        let mut digests = digests_by_address(images.iter().map(|(index, _)| index))?;
        digests.retain(|(address, _)| !histories.contains_key(address));
        Self::apply(&histories, images, &is_wanted, |address, pages| {
            let each = (address..).step_by(PAGE_BYTES).zip(pages.chunks(PAGE_BYTES));
            let each = each.filter(|(address, _)| histories.contains_key(address));
            digests.extend(each.map(|(address, page)| (address, digest(page))));
            let Some((slot, offset)) = carried::locate(address) else { return place(Place::Memory(address), pages) };
            place(Place::File(file_in(slot).ok_or_else(unreadable)?, offset), pages)
        })?;
        digests.sort_unstable_by_key(|(address, _)| *address);
        let files = self.manifest.requirements.files.iter().cloned().zip(self.slots.iter().copied()).collect();
        Ok(Tip { link: self.link, chain_bytes: self.bytes, pages: digests, files })
    }

    /// The same for only those whose address in the image `is_wanted`.
    pub(crate) fn read_pages(
        &self,
        images: &[(Index, &[u8])],
        is_wanted: &dyn Fn(usize) -> bool,
        give: impl FnMut(usize, &[u8]) -> Result<(), Refused>,
    ) -> Result<(), Refused> {
        Self::apply(&self.histories()?, images, is_wanted, give)
    }

    fn apply(
        histories: &BTreeMap<usize, History>,
        images: &[(Index, &[u8])],
        is_wanted: &dyn Fn(usize) -> bool,
        mut give: impl FnMut(usize, &[u8]) -> Result<(), Refused>,
    ) -> Result<(), Refused> {
        let latest = |old: &[u8], history: &History| {
            let mut page = old.try_into().map_err(|_| unreadable())?;
            history.changes.iter().try_for_each(|change| changes::apply(change, &mut page)).ok_or_else(unreadable)?;
            Ok::<changes::Page, Refused>(page)
        };
        read_pages(images, is_wanted, |start, pages| {
            let mut from = 0;
            for (address, history) in histories.range(start..start + pages.len()) {
                let offset = address - start;
                if from < offset {
                    give(start + from, &pages[from..offset])?;
                }
                from = offset + PAGE_BYTES;
                if !history.has_left_base {
                    give(*address, &latest(&pages[offset..from], history)?)?;
                }
            }
            if from < pages.len() { give(start + from, &pages[from..]) } else { Ok(()) }
        })?;
        for (address, history) in
            histories.iter().filter(|(at, it)| is_wanted(**at) && it.has_left_base && !it.changes.is_empty())
        {
            give(*address, &latest(&ZEROS, history)?)?;
        }
        Ok(())
    }
}

fn assemble(items: &[&[u8]]) -> Option<(Manifest, Vec<Option<usize>>)> {
    let (mut requirements, mut process, mut regions, mut descriptors) = (None, None, Vec::new(), Vec::new());
    let (mut files, mut slots, mut members) = (Vec::<NeededFile>::new(), Vec::new(), Vec::new());
    for item in items {
        match postcard::from_bytes(item).ok()? {
            Item::Requirements(it) => requirements = Some(it),
            Item::File(file, slot) => _ = (files.push(file), slots.push(slot)),
            Item::Region(region) => regions.push(region),
            Item::Descriptor(descriptor) => descriptors.push(descriptor),
            Item::Member(member) => members.push(member),
            Item::Process { bounds, vdso, first_thread } => process = Some((bounds, vdso, first_thread)),
        }
    }
    let (requirements, (bounds, vdso, first_thread)) = (requirements?.with_files(files), process?);
    Some((
        Manifest { requirements, regions, pages: Default::default(), descriptors, bounds, vdso, first_thread, members },
        slots,
    ))
}

impl Tip {
    /// Of a chain that is only the first of these images so far. The others must include those that it needs.
    pub fn of_base(indexes: &[Index]) -> Result<Self, Refused> {
        let base = indexes.first().ok_or_else(|| Refused::Failed("no image was given".into()))?;
        let files = base.manifest.requirements.files.iter().zip(0..);
        let files = files.map(|(file, slot)| (file.clone(), file.is_carried().then_some(slot))).collect();
        Ok(Tip { link: base.id.0, chain_bytes: 0, pages: digests_by_address(indexes)?, files })
    }
}
