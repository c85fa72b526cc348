//! Stores each distinct page once, and finds it again.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;
use zstd::bulk::Compressor;

use super::blocks::Blocks;
use super::changes::{Page, ZEROS};
use super::{COMPRESSION_LEVEL, Digest, ImageId, Index, NeededFile, carried, digest, words};
use crate::Refused;
use crate::sys::PAGE_BYTES;

/// Pages that are compressed together.
pub const BLOCK_PAGES: usize = 64;
const BLOCK_BYTES: usize = BLOCK_PAGES * PAGE_BYTES;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PageTable {
    pub needs: Vec<ImageId>,
    runs: Vec<Run>,
    /// Of the pages that this image holds itself, in order.
    digests: Vec<Digest>,
    pub(super) block_lengths: Vec<usize>,
    pub(super) body_digest: Digest,
}

/// For each page that an image holds itself, the one of its reference's from which it is a difference, or else zeros.
#[derive(Debug, Serialize, Deserialize)]
pub struct Counterparts {
    pub(super) reference: ImageId,
    pub(super) pages: Vec<Option<u32>>,
}

/// The reference of an image that is being written.
struct Reference<'a> {
    blocks: Blocks<'a>,
    /// Its pages, by their addresses.
    pages: FxHashMap<usize, u32>,
    counterparts: Counterparts,
    /// Those of the block that is being filled.
    block: Vec<Page>,
    encoded: Vec<u8>,
}

/// Pages that are neighbours both in memory and in the block that holds them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    address: usize,
    pages: usize,
    first: Location,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Location {
    /// 0 for this image, and otherwise one more than its place among the earlier ones.
    image: u32,
    page: u32,
}

impl Location {
    /// A page's block, and its place in that.
    pub fn split(page: u32) -> (usize, usize) {
        (page as usize / BLOCK_PAGES, page as usize % BLOCK_PAGES)
    }
}

impl PageTable {
    pub fn body_bytes(&self) -> usize {
        self.block_lengths.iter().sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.pages * PAGE_BYTES).sum()
    }

    pub fn addresses(&self) -> impl Iterator<Item = usize> {
        self.runs.iter().flat_map(|run| (run.address..).step_by(PAGE_BYTES).take(run.pages))
    }

    /// Each page's address, and its place among those of the image that holds it.
    pub fn places(&self) -> impl Iterator<Item = (usize, u32)> {
        self.addresses().zip(self.runs.iter().flat_map(|run| (run.first.page..).take(run.pages)))
    }

    /// Where each is in the image.
    pub fn blocks(&self) -> impl Iterator<Item = Range<usize>> {
        self.block_lengths.iter().scan(0, |end, length| Some(std::mem::replace(end, *end + length)..*end))
    }
}

pub struct PageWriter<'a, W> {
    out: W,
    table: PageTable,
    earlier: &'a [Index],
    known: FxHashMap<Digest, Location>,
    block: Vec<u8>,
    packed: Vec<u8>,
    compressor: Compressor<'static>,
    body: Xxh3,
    reference: Option<Reference<'a>>,
}

impl<'a, W: Write> PageWriter<'a, W> {
    pub fn new(out: W, earlier: &'a [Index]) -> io::Result<Self> {
        let mut known = FxHashMap::default();
        known.reserve(earlier.iter().map(|index| index.manifest.pages.digests.len()).sum());
        for (image, index) in (1..).zip(earlier) {
            for (page, digest) in (0..).zip(&index.manifest.pages.digests) {
                known.entry(*digest).or_insert(Location { image, page });
            }
        }
        Ok(PageWriter {
            out,
            table: PageTable::default(),
            earlier,
            known,
            block: Vec::with_capacity(BLOCK_BYTES),
            packed: Vec::with_capacity(zstd::compress_bound(BLOCK_PAGES * words::MAX_BYTES)),
            compressor: Compressor::new(COMPRESSION_LEVEL)?,
            body: Xxh3::new(),
            reference: None,
        })
    }

    /// Before any page is added. The image must be whole, and the first of the earlier ones.
    pub fn lean_on(&mut self, image: &'a [u8]) -> Result<(), Refused> {
        let index = self.earlier.first().filter(|index| index.needs().is_empty());
        let index = index.ok_or_else(|| Refused::Failed("a reference must be whole".into()))?;
        self.reference = Some(Reference {
            blocks: Blocks::alone(index, image)?,
            pages: index.manifest.pages.places().collect(),
            counterparts: Counterparts { reference: index.id, pages: Vec::new() },
            block: Vec::with_capacity(BLOCK_PAGES),
            encoded: Vec::new(),
        });
        Ok(())
    }

    pub fn add(&mut self, address: usize, page: &[u8]) -> io::Result<()> {
        let digest = digest(page);
        if self.add_if_known(address, digest) {
            return Ok(());
        }
        let location = Location { image: 0, page: self.table.digests.len() as u32 };
        self.known.insert(digest, location);
        self.table.digests.push(digest);
        self.refer(address, location);
        self.block.extend_from_slice(page);
        if let Some(Reference { blocks, pages, counterparts, block, .. }) = &mut self.reference {
            let number = pages.get(&address).copied();
            let there = number.map(|number| blocks.page(number)).transpose().map_err(io::Error::other)?;
            let there = there.filter(|there| page.first_chunk().is_some_and(|page| words::are_alike(page, there)));
            counterparts.pages.push(number.filter(|_| there.is_some()));
            block.push(*there.unwrap_or(&ZEROS));
        }
        if self.block.len() == BLOCK_BYTES { self.write_block() } else { Ok(()) }
    }

    pub fn add_if_known(&mut self, address: usize, digest: Digest) -> bool {
        // Most often it is the page after the last one, and finding it so spares a miss of the cache.
        let next = self.table.runs.last().map(|run| Location { page: run.first.page + run.pages as u32, ..run.first });
        let is_there = |next: &Location| {
            let index = (next.image as usize).checked_sub(1).map(|place| &self.earlier[place]);
            index.is_some_and(|index| index.manifest.pages.digests.get(next.page as usize) == Some(&digest))
        };
        let location = next.filter(is_there).or_else(|| self.known.get(&digest).copied());
        location.map(|location| self.refer(address, location)).is_some()
    }

    /// Of all the pages of a file that an earlier image has carried just as it is now, as each does the engine.
    pub fn digests_of(&self, file: &NeededFile) -> Vec<Digest> {
        let find = |first: usize| {
            let slot = self.earlier[first].files().iter().position(|it| it == file && it.is_unchanging())?;
            let mut digests = digests_by_address(&self.earlier[first..]).ok()?;
            digests.retain(|(address, _)| carried::locate(*address).is_some_and(|(it, _)| it.0 == slot));
            (digests.len() as u64 == file.bytes.div_ceil(PAGE_BYTES as u64)).then_some(digests)
        };
        (0..self.earlier.len()).find_map(find).into_iter().flatten().map(|(_, digest)| digest).collect()
    }

    fn refer(&mut self, address: usize, location: Location) {
        match self.table.runs.last_mut() {
            Some(run) if run.is_followed_by(address, location) => run.pages += 1,
            _ => self.table.runs.push(Run { address, pages: 1, first: location }),
        }
    }

    fn write_block(&mut self) -> io::Result<()> {
        self.packed.clear();
        let plain = match &mut self.reference {
            None => &self.block,
            Some(Reference { block, encoded, .. }) => {
                words::encode(self.block.as_chunks().0, block, encoded);
                block.clear();
                encoded
            }
        };
        self.compressor.compress_to_buffer(plain, &mut self.packed)?;
        self.block.clear();
        self.body.update(&self.packed);
        self.table.block_lengths.push(self.packed.len());
        self.out.write_all(&self.packed)
    }

    pub fn finish(mut self) -> io::Result<(PageTable, Option<Counterparts>)> {
        if !self.block.is_empty() {
            self.write_block()?;
        }
        let mut table = PageTable { body_digest: self.body.digest128().to_le_bytes(), ..self.table };
        let mut renumbered = vec![None; self.earlier.len()];
        for run in table.runs.iter_mut().filter(|run| run.first.image != 0) {
            let place = run.first.image as usize - 1;
            run.first.image = *renumbered[place].get_or_insert_with(|| {
                table.needs.push(self.earlier[place].id);
                table.needs.len() as u32
            });
        }
        let counterparts = self.reference.map(|reference| reference.counterparts);
        table.needs.extend(counterparts.as_ref().map(|it| it.reference).filter(|_| renumbered[0].is_none()));
        Ok((table, counterparts))
    }
}

impl Run {
    fn is_followed_by(&self, address: usize, location: Location) -> bool {
        address == self.address + self.pages * PAGE_BYTES
            && location == Location { page: self.first.page + self.pages as u32, ..self.first }
            && !(location.page as usize).is_multiple_of(BLOCK_PAGES)
    }
}

/// Of every page in the first image, in order. The others must include those that it needs.
pub fn digests_by_address<'a>(indexes: impl IntoIterator<Item = &'a Index>) -> Result<Vec<(usize, Digest)>, Refused> {
    let indexes = Vec::from_iter(indexes);
    let (newest, mut digests) = (indexes[0], Vec::new());
    let find = |id: &ImageId| indexes.iter().find(|it| it.id == *id).ok_or(Refused::MissingBase(id.to_string()));
    let holders = [newest.id].iter().chain(newest.needs()).map(find).collect::<Result<Vec<_>, _>>()?;
    for run in &newest.manifest.pages.runs {
        let held = holders.get(run.first.image as usize).map(|holder| &holder.manifest.pages.digests);
        let held = held.and_then(|all| all.get(run.first.page as usize..)?.get(..run.pages));
        let held = held.ok_or_else(|| Refused::Damaged("a page is missing".into()))?;
        digests.extend((run.address..).step_by(PAGE_BYTES).zip(held.iter().copied()));
    }
    digests.sort_unstable_by_key(|(address, _)| *address);
    Ok(digests)
}

/// Gives `place` each run of the first image's pages whose address `is_wanted`. The others must include those that it
/// needs.
pub fn read_pages(
    images: &[(Index, &[u8])],
    is_wanted: &dyn Fn(usize) -> bool,
    mut place: impl FnMut(usize, &[u8]) -> Result<(), Refused>,
) -> Result<(), Refused> {
    let damaged = |why: &str| Refused::Damaged(why.into());
    let newest = &images[0].0;
    let (mut own, reference) = (Blocks::of(newest.id, images)?, newest.counterparts.as_ref().map(|it| it.reference));
    let holder_of = |id: &ImageId| (Some(*id) != reference).then(|| Blocks::of(*id, images)).transpose();
    let mut others = newest.needs().iter().map(holder_of).collect::<Result<Vec<_>, _>>()?;
    let mut runs_by_block = BTreeMap::<_, Vec<&Run>>::new();
    for run in newest.manifest.pages.runs.iter().filter(|run| is_wanted(run.address)) {
        runs_by_block.entry((run.first.image as usize, run.first.page as usize / BLOCK_PAGES)).or_default().push(run);
    }
    // So a block of the reference is unpacked once, both for its own pages and for those that differ from them.
    let mut runs_by_block = Vec::from_iter(runs_by_block);
    runs_by_block.sort_by_key(|(_, runs)| runs[0].address);
    let mut unpacked = Vec::with_capacity(BLOCK_PAGES);
    for ((image, number), runs) in runs_by_block {
        let block = match image.checked_sub(1).map(|place| others.get_mut(place)) {
            None => own.unpack(number, &mut unpacked).map(|()| &unpacked[..])?,
            Some(Some(Some(other))) => other.unpack(number, &mut unpacked).map(|()| &unpacked[..])?,
            Some(Some(None)) => own.block_of_reference(number)?,
            Some(None) => return Err(damaged("a block is missing")),
        };
        for run in runs {
            let start = run.first.page as usize % BLOCK_PAGES * PAGE_BYTES;
            let pages = block.as_flattened().get(start..start + run.pages * PAGE_BYTES);
            place(run.address, pages.ok_or_else(|| damaged("a page is missing"))?)?;
        }
    }
    Ok(())
}
