//! Finds addresses in a pickle, as `id`, a default `repr` or `threading.get_ident` leaves them there.

use std::ops::{Range, RangeInclusive};

/// The opcode of a long integer, and the length of one that is an address.
const LONG_OF_SIX_BYTES: [u8; 2] = [0x8a, 6];
/// A larger piece of a pickle is one string.
const MAX_FRAME_BYTES: usize = 256 << 10;
const HEX_DIGITS: usize = 12;
const DECIMAL_DIGITS: RangeInclusive<usize> = 14..=15;
/// Where Linux puts the heap and the mappings, on x86-64.
const ADDRESSES: Range<u64> = 0x5500_0000_0000..0x8000_0000_0000;
const ALIGNMENT_BYTES: u64 = 8;
const PAGE_BYTES: u64 = 4096;

/// A number that looks like an address. Every process finds the same ones in a pickle.
pub struct Address {
    pub place: Range<usize>,
    number: u64,
}

impl Address {
    fn at(place: Range<usize>, number: u64) -> Option<Self> {
        (ADDRESSES.contains(&number) && number.is_multiple_of(ALIGNMENT_BYTES)).then_some(Address { place, number })
    }

    /// The object may have been freed by now, but the memory around it seldom has.
    pub fn is_mapped(&self) -> bool {
        let page = std::ptr::without_provenance_mut((self.number - self.number % PAGE_BYTES) as usize);
        // SAFETY: the kernel only looks the page up, and writes one byte.
        unsafe { libc::mincore(page, 1, &mut 0) == 0 }
    }

    /// The number, if it will most likely mean the same when it is next shown: this thread, or a live object in a
    /// `repr`.
    ///
    /// An `id` will not do. It may be the key to an object, and another may have its address by then.
    pub fn if_lasting(&self) -> Option<u64> {
        // SAFETY: it cannot fail.
        let is_thread = self.number == unsafe { libc::pthread_self() } as u64;
        (is_thread || (self.place.len() == HEX_DIGITS && self.has_references())).then_some(self.number)
    }

    /// An object begins with their count, and a free block with zero or a pointer.
    fn has_references(&self) -> bool {
        let mut count = 0_u64;
        let word = |iov_base| libc::iovec { iov_base, iov_len: size_of::<u64>() };
        let (to, from) = (word((&raw mut count).cast()), word(std::ptr::without_provenance_mut(self.number as usize)));
        // SAFETY: the kernel writes only to the variable, and not even to that if it cannot read the word.
        unsafe { libc::process_vm_readv(libc::getpid(), &to, 1, &from, 1, 0) };
        (1..=u32::MAX.into()).contains(&count)
    }
}

pub fn find(pickle: &[u8]) -> impl Iterator<Item = Address> {
    let opcodes = if pickle.len() <= MAX_FRAME_BYTES { pickle } else { &[] };
    let integers = memchr::memmem::find_iter(opcodes, &LONG_OF_SIX_BYTES).filter_map(|at| {
        let start = at + LONG_OF_SIX_BYTES.len();
        let bytes = pickle[start..].first_chunk::<6>()?;
        Address::at(start..start + bytes.len(), bytes.iter().rfold(0, |number, byte| number << 8 | u64::from(*byte)))
    });
    integers.chain(runs_of_digits(pickle).filter_map(|run| spelt_in(pickle, run)))
}

/// Those that are long enough. Each covers one of the bytes that are looked at first.
fn runs_of_digits(pickle: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let at = (end + HEX_DIGITS - 1..pickle.len()).step_by(HEX_DIGITS).find(|at| is_digit(&pickle[*at]))?;
        end = at + pickle[at..].iter().take_while(|it| is_digit(it)).count();
        Some(at - pickle[..at].iter().rev().take_while(|it| is_digit(it)).count()..end)
    })
    .filter(|run| run.len() >= HEX_DIGITS)
}

fn is_digit(byte: &u8) -> bool {
    // A table, since no branch could be foretold in a hash's digits.
    const DIGITS: [bool; 256] = {
        let (mut digits, mut byte) = ([false; 256], 0);
        while byte < digits.len() {
            digits[byte] = (byte as u8).is_ascii_hexdigit();
            byte += 1;
        }
        digits
    };
    DIGITS[usize::from(*byte)]
}

/// The run may begin with zeros or with one other digit, such as the string's length, or end with the next opcode.
fn spelt_in(pickle: &[u8], run: Range<usize>) -> Option<Address> {
    let start = run.start + pickle[run.clone()].iter().take_while(|it| **it == b'0').count();
    let spelt = |count: usize, radix| {
        let starts = (count..=count + 1).contains(&(run.end - start)).then(|| start..=run.end - count)?;
        starts.rev().find_map(|at| {
            let digits = str::from_utf8(&pickle[at..at + count]).ok()?;
            Address::at(at..at + count, u64::from_str_radix(digits, radix).ok()?)
        })
    };
    spelt(HEX_DIGITS, 16).or_else(|| DECIMAL_DIGITS.rev().find_map(|count| spelt(count, 10)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: u64 = 0x7f12_3456_7890;

    fn numbers_in(pickle: &[u8]) -> Vec<u64> {
        find(pickle).map(|it| it.number).collect()
    }

    #[test]
    fn an_address_is_found_as_an_integer_and_in_either_base_wherever_it_lies() {
        let integer = [&LONG_OF_SIX_BYTES, &ADDRESS.to_le_bytes()[..6]].concat();
        for written in [integer, format!("<Plain object at {ADDRESS:#x}>").into(), format!("{ADDRESS}.").into()] {
            for offset in 0..2 * HEX_DIGITS {
                assert_eq!(numbers_in(&[&vec![b' '; offset], &written[..]].concat()), [ADDRESS], "at {offset}");
            }
        }
    }

    #[test]
    fn digests_times_and_unaligned_numbers_are_no_addresses() {
        let digest = format!("ab{ADDRESS:x}cdef0123456789abcdef");
        for text in [digest, "1736522646123456".into(), format!("{:#x}", ADDRESS + 1), format!("{:x}", 1_u64 << 47)] {
            assert_eq!(numbers_in(text.as_bytes()), [0_u64; 0], "{text}");
        }
    }

    #[test]
    fn an_integer_that_the_pickle_cuts_short_is_ignored() {
        assert_eq!(numbers_in(&[&LONG_OF_SIX_BYTES, &ADDRESS.to_le_bytes()[..5]].concat()), [0_u64; 0]);
    }

    #[test]
    fn only_a_live_object_in_a_repr_is_lasting() {
        let (live, freed) = (Box::new(1_u64), Box::new(0_u64));
        let shown = |count: &u64, digits| Address { place: 0..digits, number: std::ptr::from_ref(count).addr() as u64 };
        assert!(shown(&live, HEX_DIGITS).is_mapped() && shown(&live, HEX_DIGITS).if_lasting().is_some());
        assert_eq!(shown(&live, *DECIMAL_DIGITS.end()).if_lasting(), None);
        assert_eq!(shown(&freed, HEX_DIGITS).if_lasting(), None);
    }
}
