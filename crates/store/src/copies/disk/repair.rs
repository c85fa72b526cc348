//! Undoes damage to any one word of a frame. A frame may hold many records, and has much the same ones on every copy,
//! so a bad byte on each disk could otherwise cost all of them.
//!
//! A frame ends with two sums of its words, one plain and one weighted. The first says by how much a word is off, and
//! the second which. Nothing is taken for repaired unless the frame's checksum then agrees.

use bytes::Bytes;

use super::Address;
use super::frame::{self, CHECKSUM, HEADER_BYTES};

pub type Sums = [u8; SUMS_BYTES];
pub const SUMS_BYTES: usize = 16;
const WORD_BYTES: usize = 4;

/// Of the words between the checksum and the sums. The last has the weight 1, the one before it 2, and so on.
fn add_up(frame: &[u8]) -> [u64; 2] {
    let (words, rest) = frame[CHECKSUM.end..frame.len() - SUMS_BYTES].as_chunks();
    let mut last = [0; WORD_BYTES];
    last[..rest.len()].copy_from_slice(rest);
    words.iter().chain([&last]).fold([0u64; 2], |[plain, weighted], word| {
        let plain = plain.wrapping_add(u32::from_le_bytes(*word).into());
        [plain, weighted.wrapping_add(plain)]
    })
}

pub fn write_sums(frame: &mut [u8]) {
    let (sums, at) = (add_up(frame).map(u64::to_le_bytes), frame.len() - SUMS_BYTES);
    frame[at..].copy_from_slice(sums.as_flattened());
}

/// The segment with every frame repaired that can be, if there is any such.
pub fn repair(segment: u32, found: &[u8]) -> Option<Bytes> {
    let address = |offset: usize| Address { segment, offset: offset as u32 };
    let (mut repaired, mut offset, mut next_sound) = (None, 0, 0);
    while offset < found.len() {
        if let Some(frame) = frame::read(&found[offset..], address(offset)) {
            offset += HEADER_BYTES + frame.payload.len();
            continue;
        }
        let is_sound = |at: &usize| frame::read(&found[*at..], address(*at)).is_some();
        next_sound = (next_sound.max(offset)..found.len()).find(is_sound).unwrap_or(found.len());
        // The bad word may be the length itself.
        let gap = &found[offset..next_sound];
        let as_claimed = frame::claimed_bytes(gap).and_then(|length| gap.get(..length));
        match as_claimed.into_iter().chain([gap]).find_map(|bytes| repair_frame(bytes, address(offset))) {
            Some(frame) => {
                repaired.get_or_insert_with(|| found.to_vec())[offset..][..frame.len()].copy_from_slice(&frame);
                offset += frame.len();
            }
            None => offset = next_sound,
        }
    }
    repaired.map(Bytes::from)
}

fn repair_frame(found: &[u8], at: Address) -> Option<Vec<u8>> {
    let sums_at = found.len().checked_sub(SUMS_BYTES).filter(|at| *at >= HEADER_BYTES)?;
    let (stored, sums) = (found[sums_at..].as_chunks().0, add_up(found));
    let [error, weighted] = [0, 1].map(|which| u64::from_le_bytes(stored[which]).wrapping_sub(sums[which]) as i64);
    let mut frame = found.to_vec();
    if error != 0 && weighted != 0 {
        let weight = usize::try_from(weighted.checked_div(error)?).ok()?;
        let index = ((sums_at - CHECKSUM.end) / WORD_BYTES + 1).checked_sub(weight)?;
        let word = frame[CHECKSUM.end + index * WORD_BYTES..].first_chunk_mut()?;
        *word = u32::from_le_bytes(*word).wrapping_add(error as u32).to_le_bytes();
    }
    frame::seal(&mut frame, at);
    // If all else agrees, the bad word may be half of the checksum.
    let halves = |frame: &[u8]| [0, WORD_BYTES].map(|at| frame[CHECKSUM.start + at..][..WORD_BYTES].to_vec());
    let agreeing = halves(&frame).iter().zip(halves(found)).filter(|(ours, found)| *ours == found).count();
    let is_right = agreeing == 2 || (agreeing == 1 && error == 0 && weighted == 0);
    (is_right && frame::claimed_bytes(&frame) == Some(frame.len())).then_some(frame)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_bad_byte_of_each_frame_is_undone_and_more_is_never_undone_wrongly() {
        let mut sound = Vec::new();
        for payload_bytes in SUMS_BYTES + 1..SUMS_BYTES + 9 {
            let mut frame: Vec<_> = (0..HEADER_BYTES + payload_bytes).map(|at| (at * 97) as u8).collect();
            let header = frame::Header { incarnation: 1, synced: Address::start_of(1), ends_segment: false };
            frame::finish(&mut frame, Address { segment: 1, offset: sound.len() as u32 }, header);
            sound.extend(frame);
        }
        assert_eq!(repair(1, &sound), None);
        for (at, bits) in (0..sound.len()).flat_map(|at| [1, 0x80, 0xff].map(|bits| (at, bits))) {
            let mut found = sound.clone();
            found[at] ^= bits;
            found[(at + sound.len() / 2) % sound.len()] ^= bits;
            assert_eq!(repair(1, &found).as_deref(), Some(&sound[..]), "byte {at}");
            assert_eq!(repair(2, &found), None, "a frame is valid at one address only");
            found[(at + WORD_BYTES) % sound.len()] ^= bits;
            let repaired = repair(1, &found).expect("the other frame has only one");
            assert!((0..sound.len()).all(|at| [sound[at], found[at]].contains(&repaired[at])), "byte {at}");
        }
    }

    #[test]
    fn a_frame_that_is_torn_or_spoilt_twice_comes_back_as_it_was_written_or_not_at_all() {
        let mut sound: Vec<_> = (0..HEADER_BYTES + SUMS_BYTES + 30).map(|at| (at * 97) as u8).collect();
        let header = frame::Header { incarnation: 1, synced: Address::start_of(1), ends_segment: false };
        frame::finish(&mut sound, Address::start_of(1), header);
        for (from, to) in (0..sound.len()).flat_map(|from| (from..sound.len()).map(move |to| (from, to))) {
            let (mut torn, mut spoilt, mut mimicking) = (sound.clone(), sound.clone(), sound.clone());
            torn[from..=to].fill(0);
            (spoilt[from], spoilt[to]) = (!sound[from], sound[to] ^ 1);
            // To the sums, two equal errors look like one in the word between them.
            (mimicking[from], mimicking[to]) = (sound[from].wrapping_add(1), sound[to].wrapping_add(1));
            for found in [&torn[..], &torn[..to], &spoilt[..], &mimicking[..]] {
                assert!(repair(1, found).is_none_or(|repaired| repaired == sound), "bytes {from} and {to}");
            }
        }
    }
}
