//! How a popular blob spreads. Its shard's primary only tells each reader whom to ask: the readers form a tree, in the
//! order in which they first came, and one that is asked for bytes that it lacks fetches them from its own parent.

use std::iter;

use upwell_protocol::NodeId;

const FAN_OUT: usize = 2;
/// A relay that has ignored this many requests in a row is out of reach.
const UNANSWERED_LIMIT: u8 = 2;

/// The primary's record of who has asked for one blob. A reader keeps its place, so no two can wait for each other.
#[derive(Default)]
pub(crate) struct Tree {
    readers: Vec<NodeId>,
}

impl Tree {
    /// The nodes that `reader` should try, best first. After them comes the primary itself.
    pub fn relays(&mut self, reader: NodeId, copies: Vec<NodeId>) -> impl Iterator<Item = NodeId> {
        let place = self.readers.iter().position(|other| *other == reader).unwrap_or_else(|| {
            self.readers.push(reader);
            self.readers.len() - 1
        });
        let line = iter::successors(Some(place), |place| (place / FAN_OUT).checked_sub(1));
        // Sending the copies has cost the primary enough, so it serves just the first reader, who may be the only one.
        let copies = copies.into_iter().filter(move |_| place > 0);
        line.skip(1).map(|place| self.readers[place]).chain(copies)
    }
}

/// A reader's record of the relays that have failed it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Detour {
    passed: u8,
    unanswered: u8,
}

impl Detour {
    pub fn note_request(&mut self) {
        self.unanswered = self.unanswered.saturating_add(1);
    }

    pub fn note_answer(&mut self) {
        self.unanswered = 0;
    }

    /// Has the primary pass over every relay.
    pub fn go_straight(&mut self) {
        self.passed = u8::MAX;
    }

    /// How many relays the primary should pass over.
    pub fn passed(&mut self) -> u8 {
        if self.unanswered >= UNANSWERED_LIMIT {
            *self = Detour { passed: self.passed.saturating_add(1), unanswered: 0 };
        }
        self.passed
    }
}
