//! Which nodes vote, and which act as global schedulers.

use upwell_protocol::{Duty, NodeId, NodeInfo, Peer, Set, View};

use crate::{random::scatter, topology};

const MOST_VOTERS: usize = 5;
/// From this many machines up, one voter on each survives the loss of any of them, and a second could spoil that.
/// Those that are down count too: a machine that had a majority meanwhile could be the only one to know what it
/// decided.
const MACHINES_FOR_ONE_VOTER_EACH: usize = 3;
const FEWEST_SCHEDULERS: usize = 2;
/// Each node reports to two, so each hears twice this many.
const NODES_PER_SCHEDULER: usize = 8;

/// Spreads voter slots over machines, then over racks, and otherwise leaves them where they are. The answer is in
/// order. Given two steady machines, most voter slots are on such machines, and given three, all are.
pub(crate) fn choose_voters(
    view: &View,
    mut nodes: Vec<&NodeInfo>,
    leader: Peer,
    slot_holders: &[Peer],
    is_present: impl Fn(Peer) -> bool,
) -> Vec<Peer> {
    let steady = nodes.iter().filter(|info| !info.is_spot()).map(|info| &info.machine).collect::<Set<_>>().len();
    if steady >= MACHINES_FOR_ONE_VOTER_EACH {
        nodes.retain(|info| !info.is_spot());
    }
    let most = if steady == 2 && nodes.iter().any(|info| info.is_spot()) { steady + 1 } else { MOST_VOTERS };
    let machines = nodes.iter().map(|info| &info.machine).collect::<Set<_>>().len();
    let expected = view.members.values().filter(|member| member.duty < Duty::Leaving);
    let expected = expected.map(|member| &member.info.machine).collect::<Set<_>>().len();
    let count = if machines.max(expected) >= MACHINES_FOR_ONE_VOTER_EACH { machines.max(2) } else { nodes.len() };
    let mut chosen: Vec<&NodeInfo> = Vec::new();
    for _ in 0..count.min(most) {
        let best = (0..nodes.len()).min_by_key(|&index| {
            let NodeInfo { peer, machine, rack, .. } = nodes[index];
            let on_machine = chosen.iter().filter(|other| other.machine == *machine).count();
            let in_rack = chosen.iter().filter(|other| other.rack == *rack).count();
            (
                *peer != leader,
                on_machine,
                nodes[index].is_spot(),
                in_rack,
                !slot_holders.contains(peer),
                !is_present(*peer),
                *peer,
            )
        });
        chosen.extend(best.map(|index| nodes.swap_remove(index)));
    }
    let mut voter_slots: Vec<Peer> = chosen.iter().map(|info| info.peer).collect();
    voter_slots.sort();
    voter_slots
}

/// Prefers nodes that are not slow, and do not vote. A node finds its schedulers by their places in the pool, so those
/// who have the role keep their places, and the pool shrinks only once it is twice too large.
pub(super) fn choose_schedulers(view: &View) -> Vec<NodeId> {
    let current: Set<NodeId> = view.schedulers.iter().copied().collect();
    let mut nodes: Vec<NodeId> = topology::staying(view).iter().map(|info| info.peer.node).collect();
    let needed = nodes.len().div_ceil(NODES_PER_SCHEDULER).max(FEWEST_SCHEDULERS);
    // Every other scheduler of an even pool hears each node exactly once.
    let needed = if needed > FEWEST_SCHEDULERS { needed.next_multiple_of(2) } else { needed };
    let count = if (needed..2 * needed).contains(&current.len()) { current.len() } else { needed };
    // In the order of a hash, since nodes with neighbouring IDs share a copyset and perhaps a rack.
    nodes.sort_by_cached_key(|node| {
        (view.slowness(*node).is_some(), view.voters.contains(node), !current.contains(node), scatter(node.0))
    });
    nodes.truncate(count);
    let (kept, mut new): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|node| current.contains(node));
    let places = view.schedulers.iter().filter_map(|node| kept.contains(node).then_some(*node).or_else(|| new.pop()));
    [places.collect(), new].concat()
}
