//! Chooses a node for each of a placement group's vacant bundles, or for none.

use std::cmp::Reverse;

use upwell_protocol::{Bundle, GroupSpec, Layout, NodeId, NodeInfo, Resources, Strategy};

use crate::packing::Searches;

/// A node, and what it is believed to have free.
#[derive(Clone)]
pub struct Room<'a> {
    pub info: &'a NodeInfo,
    pub free: Resources,
}

impl Room<'_> {
    fn node(&self) -> NodeId {
        self.info.peer.node
    }

    pub(crate) fn suits(&self, bundle: &Bundle) -> bool {
        self.free.covers(&bundle.resources) && bundle.selector.matches(self.info)
    }
}

/// Takes what it chooses out of `rooms`, so that the next group is planned around it.
pub fn arrange(
    spec: &GroupSpec,
    layout: &Layout,
    rooms: &mut [Room],
    searches: &mut Searches,
) -> Option<Vec<(u32, NodeId)>> {
    let mut vacant: Vec<_> = (0..).zip(&spec.bundles).filter(|(index, _)| layout[*index as usize].is_none()).collect();
    // The hardest to place go first.
    vacant.sort_by_cached_key(|(_, bundle)| {
        let choices = rooms.iter().filter(|room| room.suits(bundle)).count();
        (choices, Reverse((bundle.resources.gpus(), bundle.resources.cpu)))
    });
    let (indices, bundles): (Vec<u32>, Vec<&Bundle>) = vacant.into_iter().unzip();
    let kept: Vec<_> = rooms.iter().map(|room| layout.iter().filter(|at| **at == Some(room.node())).count()).collect();

    // Where all are alike, no choice was better than another.
    let search = || bundles.windows(2).any(|pair| pair[0] != pair[1]).then(|| searches.find(&bundles, rooms))?;
    let packed = || one_by_one(&bundles, rooms, &kept, |count| -count).or_else(search);
    let chosen = match spec.strategy {
        Strategy::StrictPack => together(&bundles, rooms, &kept),
        Strategy::Pack => together(&bundles, rooms, &kept).or_else(packed),
        Strategy::Spread => {
            apart(&bundles, rooms, &kept).or_else(|| one_by_one(&bundles, rooms, &kept, |count| count)).or_else(packed)
        }
        Strategy::StrictSpread => apart(&bundles, rooms, &kept),
    }?;
    bundles.iter().zip(&chosen).for_each(|(bundle, room)| rooms[*room].free.subtract(&bundle.resources));
    Some(indices.into_iter().zip(chosen).map(|(index, room)| (index, rooms[room].node())).collect())
}

/// Each of these gives a room for each bundle. `kept` counts the group's other bundles in each room.
fn together(bundles: &[&Bundle], rooms: &[Room], kept: &[usize]) -> Option<Vec<usize>> {
    let mut all = Resources::default();
    bundles.iter().for_each(|bundle| all.add(&bundle.resources));
    let has_room = |room: &Room| room.free.covers(&all) && bundles.iter().all(|it| it.selector.matches(room.info));
    let roomy = (0..rooms.len()).filter(|room| has_room(&rooms[*room]));
    let best = roomy.min_by_key(|room| (Reverse(kept[*room]), preference(&rooms[*room])))?;
    Some(vec![best; bundles.len()])
}

/// GPUs are left to those who need them, and otherwise the emptiest node is best.
fn preference(room: &Room) -> impl Ord + use<> {
    (room.info.resources.gpus() > 0, Reverse(room.free.cpu))
}

/// Each bundle takes the room with the lowest `rank`, given how many of the group's are there.
fn one_by_one(bundles: &[&Bundle], rooms: &[Room], kept: &[usize], rank: fn(isize) -> isize) -> Option<Vec<usize>> {
    let (mut rooms, mut counts) = (rooms.to_vec(), kept.to_vec());
    let place = |bundle: &&Bundle| {
        let roomy = (0..rooms.len()).filter(|room| rooms[*room].suits(bundle));
        let best = roomy.min_by_key(|room| (rank(counts[*room] as isize), preference(&rooms[*room])))?;
        rooms[best].free.subtract(&bundle.resources);
        counts[best] += 1;
        Some(best)
    };
    bundles.iter().map(place).collect()
}

/// A matching, so it succeeds whenever that is possible.
fn apart(bundles: &[&Bundle], rooms: &[Room], kept: &[usize]) -> Option<Vec<usize>> {
    let mut unused: Vec<_> = (0..rooms.len()).filter(|room| kept[*room] == 0).collect();
    if unused.len() < bundles.len() {
        return None;
    }
    unused.sort_by_key(|room| preference(&rooms[*room]));
    let choices_of = |bundle: &&Bundle| unused.iter().copied().filter(|room| rooms[*room].suits(bundle)).collect();
    let choices: Vec<Vec<usize>> = bundles.iter().map(choices_of).collect();
    let (mut tenants, mut chosen) = (vec![None; rooms.len()], vec![0; bundles.len()]);
    for bundle in 0..bundles.len() {
        if !lodge(bundle, &choices, &mut tenants, &mut vec![false; rooms.len()]) {
            return None;
        }
    }
    for (room, tenant) in tenants.into_iter().enumerate() {
        if let Some(bundle) = tenant {
            chosen[bundle] = room;
        }
    }
    Some(chosen)
}

/// Finds the bundle an empty room, or one whose tenant can be lodged elsewhere.
fn lodge(bundle: usize, choices: &[Vec<usize>], tenants: &mut [Option<usize>], tried: &mut [bool]) -> bool {
    let mut rooms = choices[bundle].iter().copied();
    let found = rooms.clone().find(|room| tenants[*room].is_none()).or_else(|| {
        rooms.find(|room| {
            !std::mem::replace(&mut tried[*room], true)
                && tenants[*room].is_some_and(|tenant| lodge(tenant, choices, tenants, tried))
        })
    });
    if let Some(room) = found {
        tenants[room] = Some(bundle);
    }
    found.is_some()
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{Duration, Incarnation, Peer, Time};

    use super::{Strategy::*, *};

    /// The node of each vacant bundle. Nodes and bundles are given by their CPUs.
    fn nodes_for(strategy: Strategy, bundles: &[u32], kept: &[u32], nodes: &[u32]) -> Option<Vec<u32>> {
        let info = |(node, cpus): (u32, &u32)| NodeInfo {
            peer: Peer { node: NodeId(node), incarnation: Incarnation(0), address: ([127, 0, 0, 1], 1).into() },
            machine: String::new(),
            rack: None,
            resources: Resources::cpus(*cpus),
            labels: Default::default(),
        };
        let infos: Vec<_> = (0..).zip(nodes).map(info).collect();
        let mut rooms: Vec<_> = infos.iter().map(|info| Room { info, free: info.resources.clone() }).collect();
        let layout = (0..bundles.len()).map(|index| kept.get(index).copied().map(NodeId)).collect();
        let bundles = bundles.iter().map(|cpus| Bundle { resources: Resources::cpus(*cpus), ..Bundle::default() });
        let (spec, mut searches) = (GroupSpec { strategy, bundles: bundles.collect() }, Searches::default());
        let mut chosen = arrange(&spec, &layout, &mut rooms, &mut searches).or_else(|| {
            while let Some(now) = searches.deadline() {
                assert!(now - Time(0) < Duration::from_secs(10), "the search takes too long");
                searches.poll(now);
            }
            arrange(&spec, &layout, &mut rooms, &mut searches)
        })?;
        chosen.sort_unstable();
        Some(chosen.into_iter().map(|(_, node)| node.0).collect())
    }

    #[test]
    fn only_a_strict_strategy_would_rather_wait() {
        assert_eq!(nodes_for(Pack, &[1, 1, 1], &[], &[2, 2]), Some(vec![0, 0, 1]));
        assert_eq!(nodes_for(StrictPack, &[1, 1, 1], &[], &[2, 2]), None);
        assert_eq!(nodes_for(Spread, &[1, 1, 1], &[], &[2, 2]), Some(vec![0, 1, 0]));
        assert_eq!(nodes_for(StrictSpread, &[1, 1, 1], &[], &[2, 2]), None);
    }

    #[test]
    fn a_group_is_packed_even_if_the_first_choices_were_wrong() {
        assert_eq!(nodes_for(Pack, &[3, 3, 2, 2, 2, 2], &[], &[7, 7]), Some(vec![0, 1, 0, 0, 1, 1]));
        assert!(nodes_for(Pack, &[[3; 8], [2; 8], [2; 8]].concat(), &[], &[7; 8]).is_some());
        assert_eq!(nodes_for(Pack, &[4, 4, 4, 1], &[], &[7, 7]), None);
    }

    fn draws(seed: u64) -> impl FnMut(u32) -> u32 {
        let mut state = seed;
        move |below| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as u32 % below
        }
    }

    #[test]
    fn unlike_bundles_that_just_fill_eight_nodes_are_packed() {
        for mut draw in (0..10).map(draws) {
            let triples = [(); 8].map(|()| [(); 3].map(|()| 400 + draw(200)));
            let bundles = triples.map(|[a, b, c]| [a, b, c, 2_000 - a - b - c]).concat();
            assert!(nodes_for(Pack, &bundles, &[], &[2_000; 8]).is_some());
        }
    }

    #[test]
    fn a_packing_is_found_whenever_there_is_one() {
        for mut draw in (0..3_000).map(draws) {
            let (bundles, nodes) = ([(); 7].map(|()| 2 + draw(5)), [(); 3].map(|()| 8 + draw(4)));
            let fits = |places: &[u32]| {
                let load =
                    |node| bundles.iter().zip(places).filter(|(_, at)| **at == node).map(|(it, _)| it).sum::<u32>();
                (0..3).all(|node| load(node) <= nodes[node as usize])
            };
            let is_possible =
                (0..3_u32.pow(7)).any(|way| fits(&[0, 1, 2, 3, 4, 5, 6].map(|at| way / 3_u32.pow(at) % 3)));
            assert_eq!(nodes_for(Pack, &bundles, &[], &nodes).map(|places| fits(&places)), is_possible.then_some(true));
        }
    }

    #[test]
    fn a_small_bundle_leaves_the_only_large_node_to_a_large_one() {
        assert_eq!(nodes_for(StrictSpread, &[1, 4], &[], &[4, 1]), Some(vec![1, 0]));
        assert_eq!(nodes_for(Pack, &[1, 4], &[], &[4, 1]), Some(vec![1, 0]));
    }

    #[test]
    fn a_bundle_that_is_made_anew_minds_those_that_are_left() {
        assert_eq!(nodes_for(StrictSpread, &[1, 1], &[0], &[4, 1]), Some(vec![1]));
        assert_eq!(nodes_for(Pack, &[1, 1], &[1], &[4, 1]), Some(vec![1]));
    }
}
