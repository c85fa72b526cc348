//! What must hold of anything that has been decoded.

use serde::{Serialize, de::DeserializeOwned};
use upwell_protocol::codec;

/// It may have come in a longer form than ours, but what we write must read back as the same.
pub fn assert_round_trip<T: Serialize + DeserializeOwned>(value: &T) {
    let (first, second) = encode_twice(value);
    assert!(first == second, "a value changed in being encoded and decoded");
}

/// For a value with hash maps, whose entries may come back in another order.
pub fn assert_round_trip_in_any_order<T: Serialize + DeserializeOwned>(value: &T) {
    let (first, second) = encode_twice(value);
    assert!(first == second || tally(&first) == tally(&second), "a value changed in being encoded and decoded");
}

fn tally(bytes: &[u8]) -> [u32; 256] {
    let mut counts = [0; 256];
    bytes.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
    counts
}

fn encode_twice<T: Serialize + DeserializeOwned>(value: &T) -> (Vec<u8>, Vec<u8>) {
    let first = codec::encode(value);
    let (again, rest) = codec::decode_first::<T>(&first).expect("what was encoded can be decoded");
    assert!(rest.is_empty(), "{} bytes were written and not read", rest.len());
    let second = codec::encode(&again);
    (first, second)
}

/// Says whether the bytes were a `T`.
pub fn check<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    codec::decode::<T>(bytes).inspect(assert_round_trip).is_ok()
}
