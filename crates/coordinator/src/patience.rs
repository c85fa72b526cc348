//! How long the leader waits for a suspect to answer.
//!
//! On a congested network the living are slow too. Each that was declared dead would add the traffic of a recovery, and
//! its neighbours would be the next to be asked. So the wait follows how long the living have lately taken.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, NodeId, Time};

const LEAST: Duration = Duration::from_millis(600);
pub(crate) const MOST: Duration = Duration::from_secs(8);
/// The wait is this many times what the slow answers took...
const MARGIN: u32 = 6;
/// ...once so many nodes have given one. Fewer may have been slow by their own fault.
const WITNESSES: usize = 8;
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Patience {
    /// How long each node's slowest recent answer took, and when it came.
    slow: BTreeMap<NodeId, (Duration, Time)>,
}

impl Patience {
    pub fn note_answer(&mut self, now: Time, node: NodeId, took: Duration) {
        let is_slowest = self.slow.get(&node).is_none_or(|(slowest, at)| took >= *slowest || now - *at >= MEMORY);
        if took * MARGIN > LEAST && is_slowest {
            self.slow.insert(node, (took, now));
        }
    }

    pub fn at(&mut self, now: Time) -> Duration {
        self.slow.retain(|_, (_, at)| now - *at < MEMORY);
        let mut times: Vec<_> = self.slow.values().map(|(took, _)| *took).collect();
        let Some(rank) = times.len().checked_sub(WITNESSES) else { return LEAST };
        (*times.select_nth_unstable(rank).1 * MARGIN).clamp(LEAST, MOST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_only_once_many_nodes_are_slow_and_falls_back_when_they_are_forgotten() {
        let (mut patience, took) = (Patience::default(), Duration::from_millis(500));
        for node in 0..WITNESSES as u32 {
            assert_eq!(patience.at(Time(0)), LEAST);
            (0..20).for_each(|_| patience.note_answer(Time(0), NodeId(node), took));
        }
        assert_eq!(patience.at(Time(0)), took * MARGIN);
        assert_eq!(patience.at(Time(0) + MEMORY), LEAST);
    }
}
