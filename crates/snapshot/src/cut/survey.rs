//! Finds all that a cut holds besides pages: mappings, descriptors, and the files that those need.

use std::fs::{self, File};
use std::ops::Range;
use std::time::SystemTime;

use crate::arch::Context;
use crate::capture::{Contents, plan};
use crate::descriptors::Inventory;
use crate::image::delta::{Item, Items};
use crate::image::{FileCatalog, NeededFile, Region, Requirements};
use crate::maps::{self, Mapping};
use crate::process::{self, Bounds};
use crate::{Declined, Options};

/// Libraries notice forks by a page or two that a fork wipes.
const MAX_WIPED_BYTES: usize = 16 << 10;

/// What the last cut found.
pub struct Surveyor {
    mappings: Vec<Mapping>,
    /// Each with its slot, if it is carried.
    files: Vec<(NeededFile, Option<usize>)>,
    /// Without the files.
    requirements: Requirements,
}

pub struct Survey {
    pub items: Items,
    pub regions: Vec<(Region, Contents)>,
    /// The slot and the size of each carried file, in order, and the file if it may have changed.
    pub carried: Vec<(usize, u64, Option<File>)>,
    pub has_new_needs: bool,
}

impl Surveyor {
    pub fn new(files: Vec<(NeededFile, Option<usize>)>, requirements: Requirements) -> Self {
        Surveyor { mappings: Vec::new(), files, requirements }
    }

    pub fn requirements(&self) -> Requirements {
        self.requirements.clone().with_files(self.files.iter().map(|(file, _)| file.clone()).collect())
    }

    /// The process must be stopped. If it is declined, nothing that the chain depends on has changed.
    pub fn survey(
        &mut self,
        options: &Options,
        inventory: &Inventory,
        first_thread: Context,
        has_threads: bool,
    ) -> Result<Survey, Declined> {
        self.read_mappings()?;
        let mut catalog = FileCatalog::new(self.files.iter().map(|(file, _)| file).collect(), SystemTime::now())?;
        catalog.trusts_libraries = true;
        let mut regions = plan(&self.mappings, options, &mut catalog)?;
        for (region, contents) in regions.iter_mut().filter(|(region, _)| region.is_shared && region.file.is_none()) {
            (region.has_pages, *contents) = (true, Contents::All);
        }
        let (descriptors, paths) = inventory.describe(&inventory.numbers(), &mut catalog)?;
        let requirements = self.requirements.renewed(has_threads, paths);
        let requirements = requirements.map_err(|_| Declined::Holds("a deleted working folder".into()))?;

        let (found, opened): (Vec<_>, Vec<_>) = catalog.into_files().into_iter().unzip();
        let files = self.give_slots(found);
        let mut items = Items::default();
        items.push(&Item::Requirements(requirements.clone()))?;
        files.iter().try_for_each(|(file, slot)| items.push(&Item::File(file.clone(), *slot)))?;
        regions.iter().try_for_each(|(region, _)| items.push(&Item::Region(region.clone())))?;
        descriptors.into_iter().try_for_each(|descriptor| items.push(&Item::Descriptor(descriptor)))?;
        let (bounds, vdso) = (Bounds::read(process::heap_end())?, maps::vdso(&self.mappings));
        items.push(&Item::Process { bounds, vdso, first_thread })?;

        let mut carried = Vec::new();
        for (now @ (file, slot), opened) in files.iter().zip(opened) {
            let is_same = || file.is_settled() && self.files.contains(now);
            carried.extend(slot.map(|slot| (slot, file.bytes, opened.filter(|_| !is_same()))));
        }
        carried.sort_unstable_by_key(|(slot, ..)| *slot);
        let was_needed = |place: usize, file: &NeededFile| {
            self.files.get(place).into_iter().chain(&self.files).any(|(old, _)| old.is_same_need(file))
        };
        let has_new_needs = requirements != self.requirements
            || files.iter().enumerate().any(|(place, (file, _))| !was_needed(place, file));
        (self.files, self.requirements) = (files, requirements);
        Ok(Survey { items, regions, carried, has_new_needs })
    }

    /// A file keeps its slot, so that its pages need not be sent again.
    fn give_slots(&self, files: Vec<NeededFile>) -> Vec<(NeededFile, Option<usize>)> {
        let mut free: Vec<_> = self.files.iter().filter_map(|(file, slot)| Some((&file.path, (*slot)?))).collect();
        let was_taken: Vec<usize> = free.iter().map(|(_, slot)| *slot).collect();
        let mut unused = (0..).filter(|slot| !was_taken.contains(slot));
        let mut slot_of = |file: &NeededFile| match free.iter().position(|(path, _)| **path == file.path) {
            Some(place) => Some(free.remove(place).1),
            None => unused.next(),
        };
        let slots: Vec<_> = files.iter().map(|file| if file.is_carried() { slot_of(file) } else { None }).collect();
        files.into_iter().zip(slots).collect()
    }

    /// Only `smaps` has the advice that was given for a mapping, and it walks every page table. So the advice is taken
    /// to be as it was, unless there is a new mapping of the kind for which it changes what a program does.
    fn read_mappings(&mut self) -> std::io::Result<()> {
        let mut mappings = maps::own()?;
        let overlapping = |range: &Range<usize>| {
            let place = self.mappings.partition_point(|old| old.range.end <= range.start);
            self.mappings.get(place).filter(|old| old.range.start < range.end)
        };
        let mut has_doubt = self.mappings.is_empty();
        for mapping in &mut mappings {
            let old = overlapping(&mapping.range);
            let may_be_wiped = !mapping.has_file() && !mapping.protection.is_empty();
            has_doubt |= old.is_none_or(|old| old.range != mapping.range)
                && ((may_be_wiped && mapping.range.len() <= MAX_WIPED_BYTES)
                    || old.is_some_and(|it| it.has_flag("wf")));
            old.inspect(|old| mapping.inherit_flags(old));
        }
        self.mappings = if has_doubt { maps::parse(&fs::read("/proc/thread-self/smaps")?)? } else { mappings };
        self.mappings.iter_mut().for_each(|mapping| mapping.has_own_pages = !mapping.is_shared);
        Ok(())
    }
}
