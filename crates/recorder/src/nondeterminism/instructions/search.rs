//! Finds `rdtsc`, `rdtscp`, `rdrand` and `rdseed` in a library's code.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use memchr::memmem::Finder;
use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::amd64::{InstDecoder, Opcode};

const PIECE_BYTES: usize = 128 << 10;
const MAX_INSTRUCTION_BYTES: usize = 15;

/// Part of a library, as it is mapped.
pub struct Code<'a> {
    pub bytes: &'a [u8],
    /// With its offset there. To read PyTorch's from memory would add 800 MB to each process's resident size.
    pub file: Option<(&'a File, u64)>,
}

pub struct Found<'a> {
    pub instructions: Vec<&'a [u8]>,
    /// No others can be hidden in what could not be decoded.
    pub is_whole: bool,
}

impl<'a> Code<'a> {
    fn read<'b>(&'b self, range: Range<usize>, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        let range = range.start..range.end.min(self.bytes.len());
        buffer.resize(range.len(), 0);
        let is_read = |(file, offset): (&File, u64)| file.read_exact_at(buffer, offset + range.start as u64).is_ok();
        if self.file.is_some_and(is_read) { buffer } else { &self.bytes[range] }
    }

    /// Where their bytes turn up, which may be within other instructions.
    fn suspects(&self, range: Range<usize>) -> Vec<usize> {
        let finders = [&[0x0f, 0x31][..], &[0x0f, 0x01, 0xf9], &[0x0f, 0xc7]].map(Finder::new);
        let (mut suspects, mut buffer) = (Vec::new(), Vec::new());
        for start in range.clone().step_by(PIECE_BYTES) {
            let piece = self.read(start..range.end.min(start + PIECE_BYTES + 2), &mut buffer);
            let places = finders.iter().flat_map(|it| it.find_iter(piece));
            suspects.extend(places.filter(|at| !matches!(piece[*at..], [_, 0xc7, ..0xf0, ..])).map(|at| start + at));
        }
        suspects.sort_unstable();
        suspects
    }

    /// Each function that has a suspect is decoded as far as that.
    pub fn search(&self, range: Range<usize>) -> Found<'a> {
        let (mut found, mut next, mut buffer) = (Found { instructions: Vec::new(), is_whole: true }, 0, Vec::new());
        for suspect in self.suspects(range) {
            let decoded = start_of_function(self.bytes, suspect).and_then(|function| {
                next = next.max(function);
                let mut rest = self.read(next..next.max(suspect + MAX_INSTRUCTION_BYTES), &mut buffer);
                while next <= suspect {
                    let instruction = InstDecoder::default().decode_slice(rest).ok()?;
                    let bytes = rest.split_off(..instruction.len().to_const() as usize)?;
                    let mapped = &self.bytes[next..][..bytes.len()];
                    if matches!(instruction.opcode(), Opcode::RDTSC | Opcode::RDTSCP | Opcode::RDRAND | Opcode::RDSEED)
                    {
                        found.instructions.extend((mapped == bytes).then_some(mapped));
                    }
                    next += bytes.len();
                }
                Some(())
            });
            found.is_whole &= decoded.is_some();
        }
        found
    }

    /// Whether it is all that oneDNN's `get_timestamp` does. PyTorch calls that in each convolution, and only to order
    /// a cache.
    pub fn is_timestamp(&self, instruction: &[u8]) -> bool {
        const BODY: [u8; 12] = [0x0f, 0x31, 0x48, 0xc1, 0xe2, 0x20, 0x89, 0xc0, 0x48, 0x09, 0xd0, 0xc3];
        let offset = instruction.as_ptr().addr() - self.bytes.as_ptr().addr();
        self.bytes[offset..].starts_with(&BODY)
            && start_of_function(self.bytes, offset).is_some_and(|it| offset - it <= 4)
    }
}

/// The part of `code` from its first function to its last, by the `index` of its table for unwinding.
pub fn functions_in(code: &[u8], index: Option<&[u8]>) -> Range<usize> {
    /// As linkers encode it. The count and the pairs of offsets are four bytes each.
    const HEADING: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
    let within = |index: &[u8]| {
        let (entries, _) = index.strip_prefix(&HEADING)?.get(8..)?.as_chunks::<8>();
        let offset_of = |&[a, b, c, d, ..]: &[u8; 8]| {
            let address = index.as_ptr().addr().wrapping_add_signed(i32::from_le_bytes([a, b, c, d]) as isize);
            address.checked_sub(code.as_ptr().addr()).filter(|offset| *offset < code.len())
        };
        let (first, last) = (entries.iter().find_map(offset_of)?, entries.iter().rev().find_map(offset_of)?);
        Some(first..code.len().min(last + function_around(&code[last])?.1))
    };
    index.and_then(within).unwrap_or(0..code.len())
}

fn start_of_function(code: &[u8], offset: usize) -> Option<usize> {
    function_around(&code[offset])?.0.checked_sub(code.as_ptr().addr())
}

/// Its address and its length, by the table for unwinding.
fn function_around(place: &u8) -> Option<(usize, usize)> {
    /// Where an entry has the length of its function, as compilers encode it for this processor.
    const LENGTH_AT: usize = 12;
    unsafe extern "C" {
        fn _Unwind_Find_FDE(place: *const u8, bases: &mut [usize; 3]) -> *const u32;
    }
    let mut bases = [0; 3];
    // SAFETY: it only looks the place up, and returns an entry or null.
    let length = unsafe {
        let entry = _Unwind_Find_FDE(place, &mut bases);
        (!entry.is_null()).then(|| entry.byte_add(LENGTH_AT).read_unaligned())?
    };
    Some((bases[2], length as usize))
}

#[cfg(test)]
mod tests {
    use super::*;

    // The first two bytes that the `mov` loads are those of `rdtsc`.
    std::arch::global_asm!(
        ".globl upwell_test_code, upwell_test_code_end",
        "upwell_test_code:",
        ".cfi_startproc",
        "mov eax, 0x310f",
        "rdtsc",
        "cmpxchg8b [rdi]",
        "rdrand eax",
        "ret",
        ".cfi_endproc",
        "upwell_test_code_end:",
    );

    unsafe extern "C" {
        static upwell_test_code: u8;
        static upwell_test_code_end: u8;
    }

    #[test]
    fn instructions_are_found_but_not_their_bytes_within_others() {
        // SAFETY: the two labels enclose code, which is never changed.
        let bytes = unsafe {
            let (start, end) = (&raw const upwell_test_code, &raw const upwell_test_code_end);
            std::slice::from_raw_parts(start, end.addr() - start.addr())
        };
        let found = Code { bytes, file: None }.search(0..bytes.len());
        assert_eq!(found.instructions, [&[0x0f, 0x31][..], &[0x0f, 0xc7, 0xf0]]);
        assert!(found.is_whole);
    }

    #[test]
    fn a_suspect_in_no_known_function_leaves_the_search_incomplete_even_between_two_pieces() {
        let mut bytes = vec![0; 2 * PIECE_BYTES];
        assert!(Code { bytes: &bytes, file: None }.search(0..bytes.len()).is_whole);
        bytes[PIECE_BYTES - 1..][..3].copy_from_slice(&[0x0f, 0x01, 0xf9]);
        assert!(!Code { bytes: &bytes, file: None }.search(0..bytes.len()).is_whole);
    }
}
