//! A block of pages as the words in which each differs from its *counterpart*, the page that a sibling had at its
//! address.
//!
//! Forks of one template that have done the same hold the same objects at the same addresses, but differ in a count or
//! a pointer on nearly every page. The block is a bit for each word of each page, and then the words whose bits are
//! set.

use super::changes::Page;
use crate::sys::PAGE_BYTES;

const WORD_BYTES: usize = 8;
const MASK_BYTES: usize = PAGE_BYTES / WORD_BYTES / 8;
/// Of a block, for each of its pages.
pub const MAX_BYTES: usize = MASK_BYTES + PAGE_BYTES;

pub fn encode(pages: &[Page], counterparts: &[Page], out: &mut Vec<u8>) {
    out.clear();
    out.resize(pages.len() * MASK_BYTES, 0);
    let (new, old) = (pages.as_flattened().as_chunks::<WORD_BYTES>().0, counterparts.as_flattened().as_chunks().0);
    for (place, (word, _)) in new.iter().zip(old).enumerate().filter(|(_, (new, old))| new != old) {
        out[place / 8] |= 1 << (place % 8);
        out.extend_from_slice(word);
    }
}

/// Turns the counterparts into the pages.
pub fn decode(block: &[u8], pages: &mut [Page]) -> Option<()> {
    let (masks, words) = block.split_at_checked(pages.len() * MASK_BYTES)?;
    let mut words = words.as_chunks::<WORD_BYTES>().0.iter();
    let lines = pages.as_flattened_mut().as_chunks_mut::<WORD_BYTES>().0.chunks_mut(8);
    for (line, mask) in lines.zip(masks).filter(|(_, mask)| **mask != 0) {
        for (_, word) in line.iter_mut().enumerate().filter(|(place, _)| mask >> place & 1 != 0) {
            *word = *words.next()?;
        }
    }
    Some(())
}

/// Whether so many words are alike that the rest take less room than the page.
pub fn are_alike(page: &Page, other: &Page) -> bool {
    let pairs = page.as_chunks::<WORD_BYTES>().0.iter().zip(other.as_chunks().0);
    pairs.filter(|(word, other)| word == other && **word != [0; WORD_BYTES]).count() >= 16
}
