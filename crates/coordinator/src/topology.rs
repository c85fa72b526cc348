//! Who talks to whom. Both shapes follow from the state, and give each node a fixed number of peers.

use upwell_protocol::coordination::State;
use upwell_protocol::{Duty, Member, NodeId, NodeInfo, Peer, Set, View};

use crate::random::scatter;

const TREE_FANOUT: usize = 6;

/// The nodes that should have copies and roles: those that are not leaving, unless they are too few to save anything.
pub(crate) fn staying(view: &View) -> Vec<&NodeInfo> {
    let staying: Vec<_> = view.living_nodes().filter(|info| view.duty(info.peer.node) != Duty::Leaving).collect();
    let machines: Set<_> = staying.iter().map(|info| &info.machine).collect();
    if machines.len() >= view.copies_to_save() { staying } else { view.living_nodes().collect() }
}

pub(crate) fn is_living(view: &View, peer: Peer) -> bool {
    view.living(peer.node).is_some_and(|info| info.peer == peer)
}

/// The living nodes on either side of `node` on a ring. Its order is a hash's, so that neighbours seldom die together.
pub(crate) fn neighbours(state: &State, node: NodeId) -> Vec<Peer> {
    let origin = scatter(node.0);
    let mut others =
        state.roll.iter().filter(|other| **other != node).map(|other| (scatter(other.0).wrapping_sub(origin), *other));
    let Some(first) = others.next() else { return Vec::new() };
    let (next, previous) =
        others.fold((first, first), |(next, previous), other| (next.min(other), previous.max(other)));
    peers(state, [next.1].into_iter().chain((next != previous).then_some(previous.1))).collect()
}

/// The last on the roll takes a dead node's place. All others keep theirs, and so their connections.
pub(crate) fn amend_roll(roll: &mut Vec<NodeId>, before: &View, member: &Member) {
    let node = member.info.peer.node;
    match (before.living(node).is_some(), member.alive) {
        (false, true) => roll.push(node),
        (true, false) => {
            _ = roll.swap_remove(roll.iter().position(|it| *it == node).expect("the living are on the roll"))
        }
        _ => {}
    }
}

/// The top of the tree that news travels down.
pub(crate) fn roots(state: &State) -> impl Iterator<Item = Peer> {
    peers(state, state.roll.iter().copied().take(TREE_FANOUT))
}

pub(crate) fn children(state: &State, parent: Peer) -> impl Iterator<Item = Peer> {
    let place = state.roll.iter().position(|node| *node == parent.node).filter(|_| is_living(&state.view, parent));
    let below = place.and_then(|place| state.roll.get((place + 1) * TREE_FANOUT..)).unwrap_or_default();
    peers(state, below.iter().copied().take(TREE_FANOUT))
}

fn peers(state: &State, nodes: impl Iterator<Item = NodeId>) -> impl Iterator<Item = Peer> {
    nodes.filter_map(|node| Some(state.view.living(node)?.peer))
}
