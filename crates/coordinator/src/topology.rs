//! Who talks to whom. Both shapes follow from the view, and give each node a fixed number of peers.

use upwell_protocol::{Duty, NodeId, NodeInfo, Peer, Set, View};

use crate::random::scatter;

const TREE_FANOUT: usize = 6;

pub(crate) fn living(view: &View) -> impl Iterator<Item = &NodeInfo> {
    view.members.values().filter(|member| member.alive).map(|member| &member.info)
}

/// The nodes that should have copies and roles: those that are not leaving, unless they are too few to save anything.
pub(crate) fn staying(view: &View) -> Vec<&NodeInfo> {
    let staying: Vec<_> = living(view).filter(|info| view.duty(info.peer.node) != Duty::Leaving).collect();
    let machines: Set<_> = staying.iter().map(|info| &info.machine).collect();
    if machines.len() >= view.copies_to_save() { staying } else { living(view).collect() }
}

pub(crate) fn is_living(view: &View, peer: Peer) -> bool {
    view.living(peer.node).is_some_and(|info| info.peer == peer)
}

/// The living nodes on either side of `node` on a ring. Its order is a hash's, so that neighbours seldom die together.
pub(crate) fn neighbours(view: &View, node: NodeId) -> Vec<Peer> {
    let origin = scatter(node.0);
    let mut others = living(view)
        .filter(|info| info.peer.node != node)
        .map(|info| (scatter(info.peer.node.0).wrapping_sub(origin), info.peer));
    let Some(first) = others.next() else { return Vec::new() };
    let (next, previous) =
        others.fold((first, first), |(next, previous), other| (next.min(other), previous.max(other)));
    if next == previous { vec![next.1] } else { vec![next.1, previous.1] }
}

/// The top of the tree that news travels down.
pub(crate) fn roots(view: &View) -> impl Iterator<Item = Peer> {
    living(view).take(TREE_FANOUT).map(|info| info.peer)
}

pub(crate) fn children(view: &View, parent: Peer) -> impl Iterator<Item = Peer> {
    let place = living(view).position(|info| info.peer == parent);
    let levels = place.map(|place| living(view).skip((place + 1) * TREE_FANOUT).take(TREE_FANOUT));
    levels.into_iter().flatten().map(|info| info.peer)
}
