//! The regions of an output snapshot. Reading and planning them takes a millisecond, so they are kept while nothing has
//! changed.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use super::arena;
use crate::capture::{Contents, add_engine, plan};
use crate::image::delta::{Item, Items};
use crate::image::{FileCatalog, NeededFile, Region};
use crate::maps::{self, Mapping};
use crate::sys::{address_mut, syscall};
use crate::tree::{self, Living};
use crate::{Declined, Options};

/// Libraries notice forks by a page or two that a fork wipes.
const MAX_WIPED_BYTES: usize = 16 << 10;
/// Linux 6.11's.
const PROCMAP_QUERY: usize = 0xc068_6611;
const COVERING_OR_NEXT: u64 = 0x10;

#[derive(Default)]
pub struct Layout {
    pub regions: Vec<(Region, Contents)>,
    /// The regions, encoded.
    pub items: Items,
    /// The rest is what those were made from.
    mappings: Vec<Mapping>,
    fingerprint: Vec<u8>,
    options: Options<'static>,
    files: Vec<NeededFile>,
}

impl Layout {
    /// Adds the mapped files to the catalog, which must be empty.
    pub fn refresh(&mut self, options: &Options, catalog: &mut FileCatalog) -> Result<(), Declined> {
        let (fingerprint, options) = (fingerprint()?, options.for_mappings());
        let is_same = fingerprint == self.fingerprint && options == self.options && catalog.segments.is_empty();
        if is_same && catalog.add_if_unchanged(&self.files) {
            return Ok(());
        }
        self.fingerprint.clear();
        self.take_mappings(maps::own()?, "/proc/thread-self/smaps")?;
        add_engine(&self.mappings, catalog)?;
        (self.regions, self.items) = (plan(&self.mappings, &options, catalog)?, Items::default());
        for (region, contents) in &mut self.regions {
            if region.is_shared && region.file.is_none() {
                (region.has_pages, *contents) = (true, Contents::All);
            }
            self.items.push(&Item::Region(region.clone()))?;
        }
        (self.fingerprint, self.options, self.files) = (fingerprint, options, catalog.needed().cloned().collect());
        Ok(())
    }

    /// The same for a member, after the process itself.
    pub fn refresh_for(
        &mut self,
        member: &Living,
        options: &Options,
        catalog: &mut FileCatalog,
    ) -> Result<(), Declined> {
        self.take_mappings(member.mappings().to_vec(), &format!("/proc/{}/smaps", member.id))?;
        self.regions = plan(&self.mappings, options, catalog)?;
        Ok(())
    }

    pub fn list_for(&self, member: &Living, items: &mut Items) -> io::Result<()> {
        let shift = tree::addresses_of(member.slot).start;
        self.regions.iter().try_for_each(|(region, _)| items.push(&Item::Region(region.clone().moved_up(shift))))
    }

    pub fn vdso(&self) -> Range<usize> {
        maps::vdso(&self.mappings)
    }

    /// Only `smaps` has the advice that was given for a mapping, and it walks every page table. So the advice is taken
    /// to be as it was, unless there is a new mapping of the kind for which it changes what a program does.
    fn take_mappings(&mut self, mut mappings: Vec<Mapping>, smaps: &str) -> io::Result<()> {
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
        self.mappings = if has_doubt { maps::parse(&fs::read(smaps)?)? } else { mappings };
        self.mappings.iter_mut().for_each(|mapping| mapping.has_own_pages = !mapping.is_shared);
        Ok(())
    }
}

/// All that the kernel says of the mappings, but for their names if it can leave those out, since they cost the most.
fn fingerprint() -> io::Result<Vec<u8>> {
    let (list, mut fingerprint, mut address) = (File::open("/proc/thread-self/maps")?, Vec::new(), 0);
    loop {
        let mut query = [0_u64; 13];
        query[..3].copy_from_slice(&[size_of::<[u64; 13]>() as u64, COVERING_OR_NEXT, address]);
        // SAFETY: it is a `procmap_query`, which asks for no name.
        match unsafe { syscall(libc::SYS_ioctl, [list.as_raw_fd() as usize, PROCMAP_QUERY, address_mut(&mut query)]) } {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(fingerprint),
            Err(_) => return upwell_proc::maps::read("thread-self"),
            Ok(_) => address = query[4],
        }
        if !arena::ADDRESSES.contains(&(query[3] as usize)) {
            query[3..10].iter().for_each(|word| fingerprint.extend_from_slice(&word.to_ne_bytes()));
        }
    }
}
