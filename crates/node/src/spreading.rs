//! How a popular blob spreads. Its shard's primary only tells each reader whom to ask. The first reader on each machine
//! joins a tree of machines, and the others on that machine form a tree below it. So the blob enters a machine once.
//! A relay passes on each piece as it comes.

use std::iter;

use upwell_protocol::{Map, NodeId, View};

const FAN_OUT: usize = 2;
/// A relay that has ignored this many requests in a row is out of reach.
const UNANSWERED_LIMIT: u8 = 2;

/// The primary's record of who has asked for one blob. A reader keeps its place, so no two can wait for each other.
#[derive(Default)]
pub(crate) struct Tree {
    /// The readers on each machine, in the order in which they first came.
    machines: Map<String, Machine>,
    /// The first reader of each machine that had no replica when it came.
    entrances: Vec<NodeId>,
}

struct Machine {
    readers: Vec<NodeId>,
    /// Among the entrances.
    place: Option<usize>,
}

impl Tree {
    pub fn has_several(&self) -> bool {
        self.machines.values().flat_map(|machine| &machine.readers).nth(1).is_some()
    }

    /// The nodes that `reader` should try, best first. After them comes the primary itself.
    pub fn relays(
        &mut self,
        reader: NodeId,
        primary: NodeId,
        backups: &[NodeId],
        is_large: bool,
        view: &View,
    ) -> Vec<NodeId> {
        let machine_of = |node: NodeId| view.members.get(&node).map(|member| &member.info.machine);
        let Some(name) = machine_of(reader) else { return Vec::new() };
        let is_near = |node: &NodeId| machine_of(*node) == Some(name);
        let near_backup = backups.iter().copied().find(is_near);
        let machine = self.machines.entry(name.clone()).or_insert_with(|| {
            let place = (near_backup.is_none() && !is_near(&primary)).then_some(self.entrances.len());
            self.entrances.extend(place.map(|_| reader));
            Machine { readers: Vec::new(), place }
        });
        let rank = machine.readers.iter().position(|other| *other == reader).unwrap_or_else(|| {
            machine.readers.push(reader);
            machine.readers.len() - 1
        });
        let neighbours = iter::successors(Some(rank), |rank| Some(rank.checked_sub(1)? / FAN_OUT)).skip(1);
        let mut relays: Vec<_> = neighbours.map(|rank| machine.readers[rank]).chain(near_backup).collect();
        if let Some(place) = machine.place {
            let line: Vec<_> = iter::successors(Some(place), |place| (place / FAN_OUT).checked_sub(1)).collect();
            relays.extend(line[1..].iter().map(|place| self.entrances[*place]));
            // Copying has cost the primary enough, and the last of the chain has sent nothing yet. But the first reader
            // may be the only one, and for a small blob a referral costs more than it saves.
            let turns = backups.iter().rev().cycle().skip(line[line.len() - 1]).take(backups.len());
            relays.extend(turns.filter(|_| place > 0 || is_large));
        }
        relays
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
