//! How slow the network has lately been, as far as this node knows.
//!
//! On a congested network the living are slow too. Each that was declared dead would add the traffic of a recovery, and
//! its neighbours would be the next to be asked. So every wait for a node is longer by a multiple of how slow it has
//! been.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, NodeId, Peak, Time, Timeouts};

/// A quicker round trip is no sign of congestion.
pub(crate) const NOTABLE: Duration = Duration::from_millis(100);
/// A full queue drops packets, and TCP takes a few round trips to send one again.
const MARGIN: u32 = 6;
/// Once so many nodes are slow, any other may be next. Fewer may have been slow by their own fault.
const WITNESSES: usize = 8;
/// A large cluster always has that many. They show that machines pause, but it takes one node in this many to show that
/// the network is full.
const CONGESTED_ONE_IN: usize = 4;
/// Thousands of nodes may be slow, which is too many to rank for each message.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How much longer to wait for something that has had a round trip like this.
pub(crate) fn grace(round_trip: Duration) -> Duration {
    round_trip.saturating_sub(NOTABLE) * MARGIN
}

#[derive(Default)]
pub(crate) struct Delays {
    slow: BTreeMap<NodeId, Peak>,
    /// The same, and suspects that answered late. One of those by itself has probably just paused.
    witnesses: BTreeMap<NodeId, Peak>,
    /// The round trip that [`WITNESSES`] nodes reach, as of the last poll.
    common: Duration,
    /// The same for as many as it takes to show congestion.
    widespread: Duration,
    next_poll: Time,
}

impl Delays {
    pub fn note(&mut self, now: Time, node: NodeId, round_trip: Duration) {
        if round_trip > NOTABLE {
            self.slow.entry(node).or_default().note(now, round_trip);
            self.note_answer(now, node, round_trip);
        }
    }

    pub fn note_answer(&mut self, now: Time, node: NodeId, took: Duration) {
        if took > NOTABLE {
            self.witnesses.entry(node).or_default().note(now, took);
        }
    }

    pub fn poll(&mut self, now: Time, members: usize) {
        if now < self.next_poll {
            return;
        }
        self.next_poll = now + POLL_INTERVAL;
        self.slow.retain(|_, peak| peak.get(now) > NOTABLE);
        self.witnesses.retain(|_, peak| peak.get(now) > NOTABLE);
        let mut times: Vec<_> = self.witnesses.values().map(|peak| peak.get(now)).collect();
        [self.common, self.widespread] = [WITNESSES, WITNESSES.max(members / CONGESTED_ONE_IN)].map(|witnesses| {
            times.len().checked_sub(witnesses).map_or(Duration::ZERO, |rank| *times.select_nth_unstable(rank).1)
        });
    }

    /// How much longer than usual to wait for an exchange among these nodes.
    pub fn grace(&self, now: Time, nodes: impl IntoIterator<Item = NodeId>) -> Duration {
        self.own_grace(now, nodes).max(grace(self.common))
    }

    /// The same where a recovery may be waiting: a few strangers that are slow at most double the time to a verdict.
    pub fn urgent_grace(&self, now: Time, nodes: impl IntoIterator<Item = NodeId>, timeouts: Timeouts) -> Duration {
        self.own_grace(now, nodes).max(grace(self.common).min(timeouts.failure))
    }

    fn own_grace(&self, now: Time, nodes: impl IntoIterator<Item = NodeId>) -> Duration {
        let own = nodes.into_iter().filter_map(|node| Some(self.slow.get(&node)?.get(now)));
        grace(own.fold(self.widespread, Duration::max))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_earns_grace_for_itself_and_many_earn_it_for_all_until_they_are_forgotten() {
        let (mut delays, took, stranger) = (Delays::default(), Duration::from_millis(500), [NodeId(100)]);
        let mut now = Time(0);
        for node in (0..WITNESSES as u32).map(NodeId) {
            now = now + POLL_INTERVAL;
            assert_eq!(delays.grace(now, stranger), Duration::ZERO);
            (0..20).for_each(|_| delays.note(now, node, took));
            delays.poll(now, WITNESSES);
            assert_eq!(delays.grace(now, [node]), grace(took));
        }
        assert_eq!(delays.grace(now, stranger), grace(took));
        delays.poll(now + Peak::MEMORY, WITNESSES);
        assert_eq!(delays.grace(now + Peak::MEMORY, [NodeId(0)]), Duration::ZERO);
    }
}
