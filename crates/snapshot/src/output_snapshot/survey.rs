//! Finds all that an output snapshot holds besides pages: mappings, descriptors, and the files that those need.

use std::collections::BTreeMap;
use std::fs::File;
use std::time::SystemTime;

use super::layout::Layout;
use crate::arch::Context;
use crate::descriptors::Inventory;
use crate::image::delta::{Item, Items};
use crate::image::{FileCatalog, NeededFile, Requirements};
use crate::process::{self, Bounds};
use crate::tree::Tree;
use crate::{Declined, Options};

/// What the last output snapshot found.
pub struct Surveyor {
    pub layout: Layout,
    /// By their slots.
    pub members: BTreeMap<usize, Layout>,
    /// Each with its slot, if it is carried.
    files: Vec<(NeededFile, Option<usize>)>,
    /// Without the files.
    requirements: Requirements,
}

pub struct Survey {
    pub items: Items,
    /// The slot and the size of each carried file, in order, and the file if it may have changed.
    pub carried: Vec<(usize, u64, Option<File>)>,
    pub has_new_needs: bool,
}

impl Surveyor {
    pub fn new(files: Vec<(NeededFile, Option<usize>)>, requirements: Requirements) -> Self {
        Surveyor { layout: Layout::default(), members: BTreeMap::new(), files, requirements }
    }

    pub fn requirements(&self) -> Requirements {
        self.requirements.clone().with_files(self.files.iter().map(|(file, _)| file.clone()).collect())
    }

    /// The process must be stopped. If it is declined, nothing that the chain depends on has changed.
    pub fn survey(
        &mut self,
        options: &Options,
        inventory: &Inventory,
        tree: &Tree,
        first_thread: Context,
        has_threads: bool,
    ) -> Result<Survey, Declined> {
        let mut catalog = FileCatalog::new(self.files.iter().map(|(file, _)| file).collect(), SystemTime::now())?;
        (catalog.trusts_libraries, catalog.segments) = (true, &tree.segments);
        catalog.lets_inputs_change = true; // Only another can change one now, and the process would see that anyway.
        self.layout.refresh(options, &mut catalog)?;
        self.members.retain(|slot, _| tree.living.iter().any(|member| member.slot == *slot));
        let mut items = self.layout.items.clone();
        for member in &tree.living {
            let layout = self.members.entry(member.slot).or_default();
            layout.refresh_for(member, options, &mut catalog)?;
            layout.list_for(member, &mut items)?;
        }
        tree.members.iter().try_for_each(|member| items.push(&Item::Member(member.clone())))?;
        let (descriptors, paths) = inventory.describe(&inventory.numbers(), &mut catalog)?;
        let requirements = self.requirements.renewed(has_threads || !tree.members.is_empty(), paths);

        let (found, opened): (Vec<_>, Vec<_>) = catalog.into_files().into_iter().unzip();
        let files = self.give_slots(found);
        items.push(&Item::Requirements(requirements.clone()))?;
        files.iter().try_for_each(|(file, slot)| items.push(&Item::File(file.clone(), *slot)))?;
        descriptors.into_iter().try_for_each(|descriptor| items.push(&Item::Descriptor(descriptor)))?;
        let (bounds, vdso) = (Bounds::read(process::heap_end())?, self.layout.vdso());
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
        // A file that it has let go of may be removed next, and no restore must then ask for it.
        let count = |files: &[(NeededFile, _)]| files.iter().filter(|(file, _)| !file.is_segment()).count();
        let has_new_needs = requirements != self.requirements
            || count(&files) < count(&self.files)
            || files.iter().enumerate().any(|(place, (file, _))| !file.is_segment() && !was_needed(place, file));
        (self.files, self.requirements) = (files, requirements);
        Ok(Survey { items, carried, has_new_needs })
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
}
