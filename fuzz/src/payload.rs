//! The bytes of a value: the layout of a pickle and its buffers, and the digest that runs the pickle.

use bytes::Bytes;
use upwell_client::{Incoming, Outgoing};

pub fn check(input: &[u8]) -> bool {
    let Ok(found) = Incoming::parse(Bytes::copy_from_slice(input), Vec::new()) else { return false };
    let buffers = found.buffers.iter().map(|buffer| &buffer[..]).collect();
    let whole = Outgoing { tag: found.tag, buffers, ..Outgoing::plain(&found.stream) };

    let again = Incoming::parse(whole.to_bytes(), Vec::new()).expect("what was laid out can be read");
    assert!((again.tag, &again.stream, &again.buffers) == (found.tag, &found.stream, &found.buffers));

    let piece_bytes = 1 + usize::from(input.last().copied().unwrap_or_default() % 16);
    let pieces = Outgoing { stream: found.stream.chunks(piece_bytes).collect(), ..whole.clone() };
    assert_eq!(pieces.digest(), whole.digest(), "a digest depends on how the pickle was cut");
    true
}
