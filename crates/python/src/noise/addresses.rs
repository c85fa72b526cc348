//! Finds this process's addresses in a pickle, as `id`, a default `repr` or `threading.get_ident` leaves them there.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

/// The opcode of a long integer, and the length of one that is an address.
const LONG_OF_SIX_BYTES: [u8; 2] = [0x8a, 6];
const HEX_DIGITS: usize = 12;
const DECIMAL_DIGITS: RangeInclusive<usize> = 14..=15;
const ALIGNMENT_BYTES: usize = 8;
const PAGE_BYTES: usize = 4096;
/// The kernel is asked only about what is this near the heap or the libraries.
const NEAR_BYTES: usize = 1 << 40;

// SAFETY: this only asks where the heap ends.
static HEAP: LazyLock<usize> = LazyLock::new(|| unsafe { libc::sbrk(0) }.addr());

pub fn has_any(pickle: &[u8]) -> bool {
    has_integer(pickle) || has_text(pickle)
}

fn has_integer(pickle: &[u8]) -> bool {
    memchr::memmem::find_iter(pickle, &LONG_OF_SIX_BYTES).any(|at| {
        let bytes = pickle.get(at + LONG_OF_SIX_BYTES.len()..).and_then(<[u8]>::first_chunk::<6>);
        bytes.is_some_and(|bytes| is_address(bytes.iter().rfold(0, |number, byte| number << 8 | usize::from(*byte))))
    })
}

/// Any run of digits that is long enough covers one of the bytes that are looked at first.
fn has_text(pickle: &[u8]) -> bool {
    let mut at = HEX_DIGITS - 1;
    while at < pickle.len() {
        if pickle[at].is_ascii_hexdigit() {
            let start = at - pickle[..at].iter().rev().take_while(|it| it.is_ascii_hexdigit()).count();
            at += pickle[at..].iter().take_while(|it| it.is_ascii_hexdigit()).count();
            if at - start >= HEX_DIGITS && spells_address(&pickle[start..at]) {
                return true;
            }
        }
        at += HEX_DIGITS;
    }
    false
}

/// The run may begin with the string's length, or end with the next opcode, if that byte happens to be a digit.
fn spells_address(run: &[u8]) -> bool {
    let spells = |digits: &[u8], radix| {
        str::from_utf8(digits).ok().and_then(|it| usize::from_str_radix(it, radix).ok()).is_some_and(is_address)
    };
    let unpadded = &run[run.iter().take_while(|it| **it == b'0').count()..];
    (unpadded.len() <= HEX_DIGITS + 1 && unpadded.windows(HEX_DIGITS).any(|it| spells(it, 16)))
        || (run.len() <= DECIMAL_DIGITS.end() + 1
            && DECIMAL_DIGITS.flat_map(|count| run.windows(count)).any(|it| spells(it, 10)))
}

/// The object may have been freed by now, but the memory around it seldom has.
fn is_address(number: usize) -> bool {
    let is_near = [*HEAP, (&raw const HEAP).addr()].iter().any(|known| known.abs_diff(number) < NEAR_BYTES);
    let page = std::ptr::without_provenance_mut(number - number % PAGE_BYTES);
    // SAFETY: the kernel only looks the page up, and writes one byte.
    is_near && number.is_multiple_of(ALIGNMENT_BYTES) && unsafe { libc::mincore(page, 1, &mut 0) } == 0
}
