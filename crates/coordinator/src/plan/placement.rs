//! Where a shard's copies belong.
//!
//! In a small cluster they go on the nodes that follow the shard's home, which loads all nodes evenly. In a larger
//! one, nodes form disjoint copysets that hold each other's shards, so that few combinations of deaths lose anything.
//! Spot machines may all go at once, so one copy of every shard belongs on a steady one.
//! In any of these, a node whose disk is short of room is passed over.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use upwell_protocol::{Duty, NodeId, NodeInfo, Peer, Set, ShardConfig, ShardId, View};

use super::capacity::{Capacity, Fit};
use super::evictions::{Evictions, Standing};
use crate::topology;

const LARGEST_RING: usize = 8;
const LARGE_CLUSTER_MACHINES: usize = 200;
const LARGE_CLUSTER_COPIES: usize = 4;

pub(super) struct Placement<'a> {
    view: &'a View,
    /// How many copies each shard should have.
    pub copies: usize,
    /// Without those that are leaving, or that others can relieve of a full disk, here and below.
    living: Vec<&'a NodeInfo>,
    /// Those that are not on spot machines. It is left empty if none is, since then there is nothing to see to.
    steady: Vec<&'a NodeInfo>,
    shards: Vec<ShardId>,
    pub living_machines: usize,
    has_several_racks: bool,
    /// The living nodes of each copyset.
    copysets: BTreeMap<u32, Vec<&'a NodeInfo>>,
    /// Some node that was considered has less than ample room.
    pub has_met_shortage: Cell<bool>,
}

impl<'a> Placement<'a> {
    pub fn new(view: &'a View) -> Self {
        let mut living = topology::staying(view);
        if living.iter().any(|info| view.is_crowded_out(info.peer.node)) && view.has_room_elsewhere() {
            living.retain(|info| !view.is_crowded_out(info.peer.node));
        }
        let mut copysets = BTreeMap::<_, Vec<_>>::new();
        for (shard, config) in &view.shards {
            copysets.entry(config.copyset).or_default().extend(find(&living, shard.home()));
        }
        // Machines that have died count until they are forgotten, so that a mass death does not lower the copies.
        let expected = view.listed_members().filter(|member| member.alive || member.duty < Duty::Leaving);
        let machines = expected.map(|member| &member.info.machine).collect::<Set<_>>().len();
        let copies = match usize::from(view.cluster_config.copies) {
            0 | 1 => 1,
            copies if machines >= LARGE_CLUSTER_MACHINES => copies.max(LARGE_CLUSTER_COPIES),
            copies => copies,
        };
        let mut steady: Vec<_> = living.iter().copied().filter(|info| !info.is_spot()).collect();
        if steady.len() == living.len() {
            steady.clear();
        }
        Placement {
            view,
            steady,
            copies,
            living_machines: living.iter().map(|info| &info.machine).collect::<Set<_>>().len(),
            has_several_racks: living.iter().any(|info| info.rack != living[0].rack),
            living,
            shards: view.shards.keys().copied().collect(),
            copysets,
            has_met_shortage: Cell::new(false),
        }
    }

    /// Puts a new node in the first copyset that has room for it.
    pub fn join_copyset(&mut self, info: &'a NodeInfo) -> u32 {
        let open = self.copysets.iter().find(|(_, nodes)| nodes.len() < self.copies && self.suits(nodes, info));
        let copyset = open.map_or(self.copysets.len() as u32, |(copyset, _)| *copyset);
        self.copysets.entry(copyset).or_default().push(info);
        copyset
    }

    pub fn is_staying(&self, node: NodeId) -> bool {
        find(&self.living, node).is_some()
    }

    /// The nodes that should hold the shard. The first should be its primary.
    pub fn wanted(
        &self,
        shard: ShardId,
        config: &ShardConfig,
        evictions: &Evictions,
        capacity: &Capacity,
    ) -> Vec<Peer> {
        let standing = |info: &NodeInfo| {
            let pace = if self.view.slowness(info.peer.node).is_some() { Standing::Slow } else { Standing::Good };
            evictions.standing(shard, info.peer).max(pace)
        };
        let roomiest = |candidates: &mut dyn Iterator<Item = &'a NodeInfo>, worst: Fit| {
            let mut fitting = Vec::new();
            for info in candidates {
                match capacity.fit(shard, config, info.peer) {
                    Fit::Ample => return Some(info),
                    fit => fitting.extend((fit <= worst).then_some((fit, info))),
                }
                self.has_met_shortage.set(true);
            }
            let best = fitting.into_iter().min_by_key(|(fit, info)| {
                let is_new = config.holders().all(|holder| *holder != info.peer);
                (is_new, *fit, Reverse(capacity.left_bytes(shard, info.peer)))
            });
            best.map(|(_, info)| info)
        };
        // A shard cannot save without a second copy, nor a node leave without a successor.
        let is_draining = config.in_sync().any(|copy| self.view.duty(copy.node) != Duty::Working);
        let worst_fit = |chosen: &[&NodeInfo]| {
            let is_second = config.backups.is_empty() && chosen.iter().all(|info| config.primary == Some(info.peer));
            if is_draining || is_second { Fit::InPlaceOfOthers } else { Fit::Tight }
        };
        let home = roomiest(&mut find(&self.living, shard.home()).into_iter(), Fit::InPlaceOfOthers);
        let home = home.filter(|info| evictions.standing(shard, info.peer) != Standing::Barred);
        let mut chosen: Vec<_> = home.or_else(|| self.view.living(config.primary?.node)).into_iter().collect();
        // A primary that is leaving needs a successor, even if the shard has no other use for a second copy.
        let fewest = if chosen.iter().all(|first| self.is_staying(first.peer.node)) { 1 } else { 2 };
        let count = self.copies.min(self.living_machines).max(fewest);
        if chosen.len() < count && !chosen.iter().any(|info| self.is_steady(info.peer.node)) {
            let first = |worst| {
                let fits = |info: &&NodeInfo| is_new_machine(&chosen, info) && standing(info) <= worst;
                // If none has room, one is chosen all the same, so that its full disk refuses the shard's new values.
                let steady = |fit| roomiest(&mut self.steady_candidates(shard, config).filter(fits), fit);
                steady(Fit::InPlaceOfOthers).or_else(|| steady(Fit::Not))
            };
            chosen.extend([Standing::Good, Standing::Slow, Standing::Avoided].into_iter().find_map(first));
        }
        // Every member reaches some of the voters, though it may reach nobody else.
        let voters = self.view.voters.iter().filter(|_| evictions.suggests_isolation(shard));
        let voters: Vec<_> = voters.filter_map(|voter| find(&self.living, *voter)).collect();
        while chosen.len() < count {
            let first = |worst, mind_racks| {
                let mut candidates = voters.iter().copied().chain(self.candidates(shard, config)).filter(|info| {
                    let fits = if mind_racks { self.suits(&chosen, info) } else { is_new_machine(&chosen, info) };
                    fits && standing(info) <= worst
                });
                roomiest(&mut candidates, worst_fit(&chosen))
            };
            let unevicted =
                |mind_racks| first(Standing::Good, mind_racks).or_else(|| first(Standing::Slow, mind_racks));
            let next = unevicted(true).or_else(|| unevicted(false));
            let Some(next) = next.or_else(|| first(Standing::Avoided, false)) else { break };
            chosen.push(next);
        }
        chosen.iter().map(|info| info.peer).collect()
    }

    /// False of every node in a cluster without spot machines.
    pub fn is_steady(&self, node: NodeId) -> bool {
        find(&self.steady, node).is_some()
    }

    /// Whether a steady node is worth waiting for: it has not failed the shard lately, and is not on the primary's
    /// machine.
    pub fn has_steady_candidate(&self, shard: ShardId, config: &ShardConfig, evictions: &Evictions) -> bool {
        let primary = config.primary.and_then(|primary| self.view.living(primary.node));
        let fits = |info: &&NodeInfo| is_new_machine(primary.as_slice(), info);
        self.steady.iter().copied().filter(fits).any(|info| evictions.standing(shard, info.peer) == Standing::Good)
    }

    /// They are taken in turn, so that each has its share of the shards. Those that have a copy come first, but not in a
    /// ring, where every newcomer's would be the same few.
    fn steady_candidates(&self, shard: ShardId, config: &ShardConfig) -> impl Iterator<Item = &'a NodeInfo> {
        let (before, after) = self.steady.split_at(self.view.seniority(shard.home()) % self.steady.len().max(1));
        let holders = config.holders().filter_map(|peer| find(&self.steady, peer.node));
        holders.filter(|_| self.view.members.len() > LARGEST_RING).chain(after.iter().chain(before).copied())
    }

    /// Every living node, best first. Some come up twice.
    pub fn candidates(&self, shard: ShardId, config: &ShardConfig) -> impl Iterator<Item = &'a NodeInfo> {
        let mut preferred: Vec<&NodeInfo> = Vec::new();
        let start = if self.view.members.len() <= LARGEST_RING {
            self.living.partition_point(|info| info.peer.node < shard.home())
        } else {
            let holders = config.holders();
            let holders: Vec<_> = holders.filter_map(|peer| find(&self.living, peer.node)).collect();
            // Or each newcomer to a copyset would be sent the shards of all that have left it.
            preferred.extend(holders.iter().filter(|_| find(&self.living, shard.home()).is_none()));
            preferred.extend(self.copysets.get(&config.copyset).into_iter().flatten());
            preferred.sort_by_key(|mate| holders.iter().all(|holder| holder.peer != mate.peer));
            preferred.extend(holders);
            // Each shard turns to a stand-in of its own, half the cluster away, so that no node is sent many at once.
            let rank = self.shards.partition_point(|other| *other < shard);
            (rank * self.living.len() / self.shards.len().max(1) + self.living.len() / 2) % self.living.len().max(1)
        };
        let (before, after) = self.living.split_at(start);
        preferred.into_iter().chain(after.iter().chain(before).copied())
    }

    /// The last place among a shard's copies is kept for a second rack.
    fn suits(&self, chosen: &[&NodeInfo], info: &NodeInfo) -> bool {
        let needs_rack = self.has_several_racks && chosen.len() + 1 == self.copies && self.copies > 1;
        is_new_machine(chosen, info) && !(needs_rack && chosen.iter().all(|other| other.rack == info.rack))
    }
}

/// `nodes` are in the order of their IDs.
fn find<'a>(nodes: &[&'a NodeInfo], node: NodeId) -> Option<&'a NodeInfo> {
    nodes.binary_search_by_key(&node, |info| info.peer.node).ok().map(|index| nodes[index])
}

fn is_new_machine(chosen: &[&NodeInfo], info: &NodeInfo) -> bool {
    chosen.iter().all(|other| other.machine != info.machine)
}
