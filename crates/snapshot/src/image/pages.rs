//! Stores each distinct page once, and finds it again.

use std::collections::BTreeMap;
use std::io::{self, Write};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;
use zstd::bulk::{Compressor, Decompressor};

use super::{COMPRESSION_LEVEL, Digest, ImageId, Index, digest};
use crate::Refused;
use crate::sys::PAGE_BYTES;

/// Pages that are compressed together.
const BLOCK_PAGES: usize = 64;
const BLOCK_BYTES: usize = BLOCK_PAGES * PAGE_BYTES;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PageTable {
    pub needs: Vec<ImageId>,
    runs: Vec<Run>,
    /// Of the pages that this image holds itself, in order.
    digests: Vec<Digest>,
    block_lengths: Vec<usize>,
    body_digest: Digest,
}

/// Pages that are neighbours both in memory and in the block that holds them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    address: usize,
    pages: usize,
    first: Location,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Location {
    /// 0 for this image, and otherwise one more than its place among the earlier ones.
    image: u32,
    page: u32,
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
            packed: Vec::with_capacity(zstd::compress_bound(BLOCK_BYTES)),
            compressor: Compressor::new(COMPRESSION_LEVEL)?,
            body: Xxh3::new(),
        })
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

    fn refer(&mut self, address: usize, location: Location) {
        match self.table.runs.last_mut() {
            Some(run) if run.is_followed_by(address, location) => run.pages += 1,
            _ => self.table.runs.push(Run { address, pages: 1, first: location }),
        }
    }

    fn write_block(&mut self) -> io::Result<()> {
        self.packed.clear();
        self.compressor.compress_to_buffer(&self.block, &mut self.packed)?;
        self.block.clear();
        self.body.update(&self.packed);
        self.table.block_lengths.push(self.packed.len());
        self.out.write_all(&self.packed)
    }

    pub fn finish(mut self) -> io::Result<PageTable> {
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
        Ok(table)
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
pub fn digests_by_address(indexes: &[Index]) -> Result<Vec<(usize, Digest)>, Refused> {
    let (newest, mut digests) = (&indexes[0], Vec::new());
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

/// Gives `place` every run of pages in the first image, and its address. The others must include those that it needs.
pub fn read_pages(
    images: &[(Index, &[u8])],
    mut place: impl FnMut(usize, &[u8]) -> Result<(), Refused>,
) -> Result<(), Refused> {
    let damaged = |why: &str| Refused::Damaged(why.into());
    let newest = &images[0].0;
    let mut blocks_by_image = Vec::new();
    for id in [newest.id].iter().chain(newest.needs()) {
        let found = images.iter().find(|(index, _)| index.id == *id);
        let (index, image) = found.ok_or_else(|| Refused::MissingBase(id.to_string()))?;
        let (table, mut body) = (&index.manifest.pages, &image[..image.len() - index.bytes]);
        if body.len() != table.body_bytes() || digest(body) != table.body_digest {
            return Err(damaged("its pages do not match their digest"));
        }
        let blocks = table.block_lengths.iter().filter_map(|&length| body.split_off(..length));
        blocks_by_image.push(blocks.collect::<Vec<_>>());
    }
    let mut runs_by_block = BTreeMap::<_, Vec<&Run>>::new();
    for run in &newest.manifest.pages.runs {
        runs_by_block.entry((run.first.image as usize, run.first.page as usize / BLOCK_PAGES)).or_default().push(run);
    }
    let (mut decompressor, mut block) = (Decompressor::new()?, Vec::with_capacity(BLOCK_BYTES));
    for ((image, number), runs) in runs_by_block {
        let packed = blocks_by_image.get(image).and_then(|blocks| blocks.get(number));
        block.clear();
        decompressor.decompress_to_buffer(packed.ok_or_else(|| damaged("a block is missing"))?, &mut block)?;
        for run in runs {
            let start = run.first.page as usize % BLOCK_PAGES * PAGE_BYTES;
            let pages = block.get(start..start + run.pages * PAGE_BYTES);
            place(run.address, pages.ok_or_else(|| damaged("a page is missing"))?)?;
        }
    }
    Ok(())
}
