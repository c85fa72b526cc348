//! Unpacks the blocks of pages that images hold.

use std::collections::VecDeque;

use zstd::bulk::Decompressor;

use super::changes::{Page, ZEROS};
use super::pages::{BLOCK_PAGES, Location};
use super::{ImageId, Index, digest, words};
use crate::Refused;
use crate::sys::PAGE_BYTES;

/// Counterparts come nearly in order, so few blocks of them are wanted at a time.
const CACHED_BLOCKS: usize = 16;

fn damaged(why: &str) -> Refused {
    Refused::Damaged(why.into())
}

/// The blocks of one image.
pub struct Blocks<'a> {
    index: &'a Index,
    packed: Vec<&'a [u8]>,
    /// Of the sibling's image, if this one's pages are differences from that.
    reference: Option<Box<Blocks<'a>>>,
    cache: VecDeque<(usize, Vec<Page>)>,
    decompressor: Decompressor<'static>,
}

impl<'a> Blocks<'a> {
    pub fn of(id: ImageId, images: &'a [(Index, &'a [u8])]) -> Result<Self, Refused> {
        let found = images.iter().find(|(index, _)| index.id == id);
        let (index, image) = found.ok_or_else(|| Refused::MissingBase(id.to_string()))?;
        let reference = index.counterparts.as_ref().map(|it| Blocks::of(it.reference, images).map(Box::new));
        Ok(Blocks { reference: reference.transpose()?, ..Blocks::alone(index, image)? })
    }

    pub fn alone(index: &'a Index, image: &'a [u8]) -> Result<Self, Refused> {
        let (table, mut body) = (&index.manifest.pages, &image[..image.len() - index.bytes]);
        if body.len() != table.body_bytes() || digest(body) != table.body_digest {
            return Err(damaged("its pages do not match their digest"));
        }
        let packed = table.block_lengths.iter().filter_map(|&length| body.split_off(..length)).collect();
        Ok(Blocks { index, packed, reference: None, cache: VecDeque::new(), decompressor: Decompressor::new()? })
    }

    /// Puts the pages of a block in place of those given.
    pub fn unpack(&mut self, number: usize, pages: &mut Vec<Page>) -> Result<(), Refused> {
        let packed = self.packed.get(number).ok_or_else(|| damaged("a block is missing"))?;
        let Some((counterparts, reference)) = self.index.counterparts.as_ref().zip(self.reference.as_mut()) else {
            pages.resize(BLOCK_PAGES, ZEROS);
            let bytes = self.decompressor.decompress_to_buffer(packed, pages.as_flattened_mut())?;
            pages.truncate(bytes / PAGE_BYTES);
            return Ok(());
        };
        pages.clear();
        for counterpart in counterparts.pages.chunks(BLOCK_PAGES).nth(number).unwrap_or_default() {
            pages.push(counterpart.map_or(Ok(ZEROS), |page| reference.page(page).copied())?);
        }
        let block = self.decompressor.decompress(packed, BLOCK_PAGES * words::MAX_BYTES)?;
        words::decode(&block, pages).ok_or_else(|| damaged("a block cannot be read"))
    }

    /// By its place among the pages that this image holds.
    pub fn page(&mut self, page: u32) -> Result<&Page, Refused> {
        let (number, place) = Location::split(page);
        self.block(number)?.get(place).ok_or_else(|| damaged("a page is missing"))
    }

    pub fn block_of_reference(&mut self, number: usize) -> Result<&[Page], Refused> {
        self.reference.as_mut().ok_or_else(|| damaged("a block is missing"))?.block(number)
    }

    fn block(&mut self, number: usize) -> Result<&[Page], Refused> {
        let cached = self.cache.iter().position(|(cached, _)| *cached == number).and_then(|it| self.cache.remove(it));
        let block = match cached {
            Some(block) => block,
            None => {
                let oldest = (self.cache.len() == CACHED_BLOCKS).then(|| self.cache.pop_back()).flatten();
                let mut pages = oldest.map(|(_, pages)| pages).unwrap_or_default();
                self.unpack(number, &mut pages)?;
                (number, pages)
            }
        };
        self.cache.push_front(block);
        Ok(&self.cache[0].1)
    }
}
