//! The changed pages of a delta, each either whole or as the bytes in which it differs.
//!
//! A difference is a mask of the lines that differ. Each such line has a mask of words, and each such word a mask of
//! bytes, and then those bytes, XORed with the old ones.

use crate::sys::PAGE_BYTES;

pub type Page = [u8; PAGE_BYTES];
pub const ZEROS: Page = [0; PAGE_BYTES];

const MAX_BYTES: usize = 250 << 20;
const LINE_BYTES: usize = 64;
/// A longer difference saves little, and compresses worse than the page.
const MAX_DIFFERENCE_BYTES: usize = PAGE_BYTES * 3 / 4;

/// Each page is how many pages it lies beyond the last, the length of its difference, and that. A length of a whole
/// page stands for the page itself.
#[derive(Default)]
pub struct Changes {
    pub bytes: Vec<u8>,
    pub pages: usize,
    pub max_bytes: Option<usize>,
    last_address: usize,
}

impl Changes {
    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.pages, self.last_address) = (0, 0);
    }

    /// A larger delta would take as long as an image, and three times its size in memory. Nothing more is added then.
    pub fn is_too_large(&self) -> bool {
        self.bytes.len() > MAX_BYTES.min(self.max_bytes.unwrap_or(MAX_BYTES))
    }

    /// In the order of their addresses.
    pub fn add(&mut self, address: usize, old: Option<&Page>, new: &Page) {
        if self.is_too_large() {
            return;
        }
        let mut room = [0; PAGE_BYTES];
        let change = old.and_then(|old| difference(old, new, &mut room)).unwrap_or(new);
        let distance = (address - self.last_address) / PAGE_BYTES;
        postcard::to_io(&(distance, change.len()), &mut self.bytes).expect("a vector takes anything");
        self.bytes.extend_from_slice(change);
        (self.pages, self.last_address) = (self.pages + 1, address);
    }
}

fn difference<'a>(old: &Page, new: &Page, room: &'a mut Page) -> Option<&'a [u8]> {
    let (mut lines, mut length) = (0_u64, size_of::<u64>());
    for (line, (old, new)) in old.as_chunks::<LINE_BYTES>().0.iter().zip(new.as_chunks::<LINE_BYTES>().0).enumerate() {
        let word = |line: &[u8; LINE_BYTES], number: usize| u64::from_le_bytes(line.as_chunks().0[number]);
        let flips: [u64; 8] = std::array::from_fn(|number| word(old, number) ^ word(new, number));
        if flips.iter().fold(0, |any, flip| any | flip) == 0 {
            continue;
        }
        let words_at = length;
        (lines, length) = (lines | 1 << line, length + 1);
        for (number, flip) in flips.into_iter().enumerate().filter(|(_, flip)| *flip != 0) {
            let (bytes_at, mut mask) = (length, 0);
            length += 1;
            for (place, byte) in flip.to_le_bytes().into_iter().enumerate() {
                room[length] = byte;
                mask |= u8::from(byte != 0) << place;
                length += usize::from(byte != 0);
            }
            room[words_at] |= 1 << number;
            room[bytes_at] = mask;
        }
        if length > MAX_DIFFERENCE_BYTES {
            return None;
        }
    }
    room[..size_of::<u64>()].copy_from_slice(&lines.to_le_bytes());
    Some(&room[..length])
}

/// Gives each page's address and change, or `None` if they cannot be read.
pub fn split(mut bytes: &[u8]) -> Option<Vec<(usize, &[u8])>> {
    let (mut changes, mut address) = (Vec::new(), 0_usize);
    while !bytes.is_empty() {
        let ((distance, change), rest): ((usize, &[u8]), _) = postcard::take_from_bytes(bytes).ok()?;
        (address, bytes) = (address.checked_add(distance.checked_mul(PAGE_BYTES)?)?, rest);
        changes.push((address, change));
    }
    Some(changes)
}

pub fn is_whole(change: &[u8]) -> bool {
    change.len() == PAGE_BYTES
}

pub fn apply(change: &[u8], page: &mut Page) -> Option<()> {
    if is_whole(change) {
        page.copy_from_slice(change);
        return Some(());
    }
    let (lines, rest) = change.split_first_chunk()?;
    let mut rest = rest.iter().copied();
    for line in ones(u64::from_le_bytes(*lines)) {
        for word in ones(rest.next()?.into()) {
            for byte in ones(rest.next()?.into()) {
                page[line * LINE_BYTES + word * 8 + byte] ^= rest.next()?;
            }
        }
    }
    Some(())
}

fn ones(mask: u64) -> impl Iterator<Item = usize> {
    let fewer = |mask: &u64| Some(mask & mask.wrapping_sub(1));
    std::iter::successors(Some(mask), fewer).take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_any_density_turns_the_old_page_into_the_new() {
        let old: Page = std::array::from_fn(|place| (place * 7) as u8);
        for step in [1, 2, 3, 9, 64, 1000, PAGE_BYTES - 1] {
            let (mut new, mut changes, mut page) = (old, Changes::default(), old);
            new.iter_mut().step_by(step).for_each(|byte| *byte = !*byte);
            changes.add(5 * PAGE_BYTES, Some(&old), &new);
            let [(address, change)] = split(&changes.bytes).unwrap()[..] else { panic!() };
            apply(change, &mut page).unwrap();
            assert_eq!((address, page), (5 * PAGE_BYTES, new));
            assert!(change.len() <= PAGE_BYTES.min(8 + 3 * PAGE_BYTES.div_ceil(step)));
        }
    }
}
