//! A hash of what a pickle means.
//!
//! Equal values can have different pickles: an object that appears twice is written once and then fetched from the
//! memo, sets come in the order of their hashes, and frames fall anywhere. So this runs the pickle as an unpickler
//! would, with hashes in place of objects. If an object turns out to contain itself, it is run again to build a graph.

mod graph;
mod hash;
mod input;
mod machine;
pub mod op;

use upwell_protocol::Digest;
use xxhash_rust::xxh3::Xxh3;

pub use self::hash::Hash;
use self::{
    graph::Graph,
    machine::{Hashes, Machine, STAND_IN_PREFIX},
};

/// Anything but one well-formed binary pickle is hashed as it is. As in Python, bytes equal a `bytearray`, and the
/// order of a set does not count. A dict's does, since Python shows it.
pub fn digest(stream: &[&[u8]], buffers: &[&[u8]]) -> Digest {
    let mut hashes = Hashes::default();
    let mut hash = Machine::new(stream, buffers, &mut hashes).run();
    if hashes.found_cycle {
        let mut graph = Graph::default();
        hash = Machine::new(stream, buffers, &mut graph).run().map(|root| graph.hash_of(root));
    }
    hash.unwrap_or_else(|| {
        let mut raw = Xxh3::new();
        stream.iter().for_each(|piece| raw.update(piece));
        buffers.iter().fold(Hash(raw.digest128()), |hash, buffer| hash.then_bytes(buffer))
    })
    .into()
}

/// Bytes that stand for this pickle's value. In another pickle, a call `f(stand_in, x)` is hashed as that value would
/// be, whatever `x` is. So a value can travel in one form and be compared in another.
pub fn stand_in(stream: &[&[u8]], buffers: &[&[u8]]) -> Vec<u8> {
    [STAND_IN_PREFIX, &digest(stream, buffers).0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(pickle: &[u8]) -> Digest {
        digest(&[pickle], &[])
    }

    #[test]
    fn one_object_twice_equals_two_equal_objects() {
        // [x, x] and [[1], [1]], for x = [1]; then [[1], [2]].
        let shared = of(b"\x80\x05\x95\x0c\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94K\x01ah\x01e\x2e");
        assert_eq!(shared, of(b"\x80\x05\x95\x0f\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94K\x01a]\x94K\x01ae\x2e"));
        assert_ne!(shared, of(b"\x80\x05\x95\x0f\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94K\x01a]\x94K\x02ae\x2e"));
    }

    #[test]
    fn order_counts_in_a_list_but_not_in_a_set() {
        // {0, 8} and {8, 0}; then the same as lists.
        assert_eq!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00\x8f\x94\x28K\x00K\x08\x90\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00\x8f\x94\x28K\x08K\x00\x90\x2e")
        );
        assert_ne!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28K\x00K\x08e\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28K\x08K\x00e\x2e")
        );
    }

    #[test]
    fn cycles_of_different_shapes_differ() {
        // a = [a, []] and b = [[], b]; then c = [[c]] and [d], for d = [d].
        assert_ne!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28h\x00]\x94e\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94h\x00e\x2e")
        );
        assert_ne!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94]\x94h\x00aa\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94]\x94h\x01aa\x2e")
        );
    }

    #[test]
    fn a_cycle_through_sets_is_the_same_from_whichever_side_it_was_walked() {
        // {a, b} and {b, a}, where a = [1, {b}] and b = [2, {a}] stand for objects that are hashed by address.
        let walk = |first: u8, second: u8| {
            of(&[
                b"\x80\x05\x8f\x94\x28]\x94\x28K",
                &[first][..],
                b"\x8f\x94\x28]\x94\x28K",
                &[second],
                b"\x8f\x94\x28h\x01\x90e\x90eh\x03\x90\x2e",
            ]
            .concat())
        };
        assert_eq!(walk(1, 2), walk(2, 1));
        assert_ne!(walk(1, 2), walk(1, 3));
    }

    #[test]
    fn a_call_with_a_stand_in_is_hashed_as_what_that_stands_for() {
        let seven = b"\x80\x05K\x07\x2e";
        let stand_in = stand_in(&[seven], &[]);
        let call = [b"\x80\x05NC", &[stand_in.len() as u8][..], &stand_in, b"\x94K\x09\x86\x94R\x94\x2e"].concat();
        assert_eq!(of(&call), of(seven));
    }

    #[test]
    fn frames_and_pieces_do_not_count_and_a_cut_pickle_is_still_hashed() {
        let pickle =
            b"\x80\x05\x95\x13\x00\x00\x00\x00\x00\x00\x00\x8c\x04text\x94G@\x04\x00\x00\x00\x00\x00\x00\x86\x94\x2e";
        let unframed = [&pickle[..2], &pickle[11..]];
        assert_eq!(digest(&unframed, &[]), of(pickle));
        for cut in 0..pickle.len() {
            assert_eq!(digest(&[&pickle[..cut], &pickle[cut..]], &[]), of(pickle));
            assert_ne!(of(&pickle[..cut]), of(pickle));
        }
    }
}
