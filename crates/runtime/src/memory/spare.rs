//! The parts of the swap file that mimalloc has done with, and that still have their blocks on disk. Nothing here
//! allocates, since it is called from inside the allocator.

use std::ops::Range;

use super::pages::PAGE_BYTES as SLICE_BYTES;

const SLICES_PER_WORD: usize = u64::BITS as usize;

pub struct Spare {
    /// A bit for each slice.
    words: Vec<u64>,
    /// From here on they are all zero.
    end: usize,
}

impl Spare {
    pub fn new(size_bytes: usize) -> Self {
        Spare { words: vec![0; size_bytes / SLICE_BYTES / SLICES_PER_WORD], end: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.end == 0
    }

    pub fn insert(&mut self, part: Range<usize>) {
        for slice in part.start.div_ceil(SLICE_BYTES)..part.end / SLICE_BYTES {
            let word = slice / SLICES_PER_WORD;
            self.words[word] |= 1 << (slice % SLICES_PER_WORD);
            self.end = self.end.max(word + 1);
        }
    }

    /// Returns whether all of it was spare.
    pub fn remove(&mut self, part: Range<usize>) -> bool {
        let mut was_spare = true;
        for slice in part.start / SLICE_BYTES..part.end.div_ceil(SLICE_BYTES) {
            let (word, bit) = (&mut self.words[slice / SLICES_PER_WORD], 1 << (slice % SLICES_PER_WORD));
            was_spare &= *word & bit != 0;
            *word &= !bit;
        }
        was_spare
    }

    /// Takes a run of a few megabytes at most. The highest goes first, since it would be the last to be used again.
    pub fn pop(&mut self) -> Option<Range<usize>> {
        let word = (0..self.end).rfind(|word| self.words[*word] != 0);
        self.end = word.map_or(0, |word| word + 1);
        let (bits, first) = (self.words[word?], self.words[word?].trailing_zeros() as usize);
        let start = (word? * SLICES_PER_WORD + first) * SLICE_BYTES;
        let part = start..start + (bits >> first).trailing_ones() as usize * SLICE_BYTES;
        self.remove(part.clone());
        Some(part)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_in_use_again_is_never_given_back() {
        let (mut spare, slices) = (Spare::new(1 << 30), |from: usize, to: usize| from * SLICE_BYTES..to * SLICE_BYTES);
        spare.insert(slices(10, 130));
        assert!(spare.remove(slices(20, 30)) && !spare.remove(slices(129, 131)));
        let popped: Vec<_> = std::iter::from_fn(|| spare.pop()).collect();
        assert_eq!(popped, [slices(128, 129), slices(64, 128), slices(10, 20), slices(30, 64)]);
        assert!(spare.is_empty());
    }
}
