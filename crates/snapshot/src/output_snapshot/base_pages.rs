//! The pages of a chain's base, so that the first delta has only the bytes in which the process differs from those.
//!
//! That makes a sibling's image as good a base as the process's own. See `journal/first-snapshots.md`.

use std::ops::Range;

use super::packer::Unpacker;
use crate::image::changes::{Page, ZEROS};
use crate::image::{BLOCK_PAGES, Digest, Index, Location, carried, digest};

pub struct BasePages {
    /// A copy, since whatever lends the image would be part of the output snapshot.
    packed: Vec<u8>,
    blocks: Vec<Range<usize>>,
    /// The place of each page among those that the base holds, in the order of their addresses.
    places: Vec<(usize, u32)>,
    unpacker: Unpacker,
    /// The block that is unpacked, and the number of the next.
    block: Vec<Page>,
    next: usize,
}

impl BasePages {
    /// `None` unless the image is whole.
    pub fn of(index: &Index, image: &[u8]) -> Option<Self> {
        let table = Some(&index.manifest.pages).filter(|table| table.needs.is_empty())?;
        let mut places = Vec::from_iter(table.places().filter(|(address, _)| carried::locate(*address).is_none()));
        places.sort_unstable();
        let count = Location::split(places.iter().map(|(_, place)| *place).max()?).0 + 1;
        let blocks = Vec::from_iter(table.blocks().take(count));
        let packed = image.get(..blocks.last()?.end)?.to_vec();
        Some(BasePages { packed, blocks, places, unpacker: Unpacker::new(), block: vec![ZEROS; BLOCK_PAGES], next: 0 })
    }

    /// The page that has this digest, if it is at hand. Addresses must rise, and no block is unpacked twice.
    pub fn at(&mut self, address: usize, wanted: Digest) -> Option<&Page> {
        let found = self.places.binary_search_by_key(&address, |(address, _)| *address).ok()?;
        let (number, place) = Location::split(self.places[found].1);
        if number >= self.next {
            self.unpacker.unpack(&self.packed[self.blocks.get(number)?.clone()], self.block.as_flattened_mut());
            self.next = number + 1;
        }
        Some(&self.block[place]).filter(|page| digest(*page) == wanted)
    }
}
