//! Where one thing in a stream ends and the next begins.

use bytes::{Buf, Bytes};
use upwell_link::{blob, frame::FrameReader};
use upwell_protocol::codec;

const FRAME_LIMIT_BYTES: usize = 32 << 10;

/// The first byte gives the size of each read. The frames must be those that a plain reading of the whole finds.
pub fn check_frames(input: &[u8]) -> bool {
    let [size, stream @ ..] = input else { return false };
    let (mut reader, mut found) = (FrameReader::with_limit(FRAME_LIMIT_BYTES), Vec::<Bytes>::new());
    let mut read_all = || {
        for mut piece in stream.chunks(1 + usize::from(*size).pow(2)) {
            while reader.read_from(&mut piece)? > 0 {
                while let Some(frame) = reader.next_frame()? {
                    found.push(frame);
                }
            }
        }
        Ok::<_, upwell_link::Error>(())
    };
    let is_sound = read_all().is_ok();
    assert!((found, is_sound) == split(stream), "the frames depend on how the stream was cut");
    is_sound
}

/// The frames up to the first fault, and whether there was none.
fn split(mut stream: &[u8]) -> (Vec<Bytes>, bool) {
    let mut frames = Vec::new();
    while let Ok(length) = stream.try_get_u32_le().map(|length| length as usize) {
        let Some((body, rest)) = stream.split_at_checked(length) else { return (frames, length <= FRAME_LIMIT_BYTES) };
        match codec::decode(body) {
            Ok(frame) if length <= FRAME_LIMIT_BYTES => frames.push(frame),
            _ => return (frames, false),
        }
        stream = rest;
    }
    (frames, true)
}

/// The receiver writes through a raw pointer, to wherever the range says.
pub fn check_blob(input: &[u8]) -> bool {
    let Ok(piece) = blob::read_header(&mut &input[..]) else { return false };
    assert!(
        piece.range.start <= piece.range.end && piece.range.end <= piece.size_bytes,
        "a piece lies outside its blob"
    );
    let again = blob::read_header(&mut &blob::encode_header(&piece)[..]);
    assert!(again.is_ok_and(|again| again == piece), "a header changed in being written and read");
    true
}
