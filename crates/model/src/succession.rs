//! Raft groups succeed each other as nodes come and go, while disks are emptied, put back from backups, or moved.
//!
//! A Raft group that is given two successors is a fork. Who may recover one is decided by the real
//! [`upwell_coordinator::quorum`]. The rest is written by hand, and leaves out:
//!
//! - How a successor is agreed on. That happens at once here, and [`crate::recovery`] checks the rounds.
//! - All changes but those of the Raft group, and nodes without a voter slot, which could only add witnesses.
//! - Operators, and the doubts that come of contacts or of a node's later memory. Those only hold a recovery back.
//! - Being down or cut off, as a state. Any node may be left out of any step.

use stateright::{Model, Property};
use upwell_coordinator::quorum::{Evidence, Turnout};

pub const NO_FORK: &str = "no council has two successors";

pub const GROWN_AND_RECOVERED: &str = "a council with more seats than the first two has been recovered";
pub const RECOVERED_WITH_A_BAD_DISK: &str = "a council has been recovered after every bad disk has struck";
pub const RECOVERED_BY_A_MAJORITY: &str = "a council has been recovered without one of its voters";

/// A set of nodes, with a bit for each.
type Nodes = u8;
/// Raft groups are numbered in order, up to a fork.
type RaftGroup = u8;

#[derive(Clone, Copy, Debug)]
pub struct Succession {
    pub nodes: usize,
    /// The voter slots of the first Raft group. One is a founder.
    pub first: usize,
    /// A voter may miss the end of its Raft group, as one does that is declared dead.
    pub has_laggards: bool,
    pub budget: Budget,
    pub defect: Option<Defect>,
}

/// How often each may happen in one run. Nodes restart and machines reboot without limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub raft_groups: u8,
    pub backups: u8,
    pub empty_disks: u8,
    /// A node goes on from a copy of its folder. The original may be started again on a machine that never rebooted.
    /// This is done only while every Raft group has had three voter slots, since two old disks are all of a smaller
    /// one.
    pub moves: u8,
}

/// A defence to take away, to show that the checker would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    CountsEmptyDisks,
    TrustsAMajorityThatIsSure,
    LoneFounderGoesOn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// The last that it knows of.
    raft_group: Option<RaftGroup>,
    was_emptied: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    /// A bit for each Raft group that has seated this very process.
    slot_in: u8,
    /// The same for all processes of which the machine's memory shows that nothing is lost.
    sure_of: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    /// What each node may be put back to.
    copies: Vec<Option<Node>>,
    voter_slots: Vec<Nodes>,
    has_forked: bool,
    /// How many took part in the last step if that was a recovery, and of how many.
    recovered: Option<(u32, u32)>,
    budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// By Raft.
    Change {
        raft_group: RaftGroup,
        by: Nodes,
        voter_slots: Nodes,
    },
    Recover {
        raft_group: RaftGroup,
        by: Nodes,
    },
    Learn {
        node: usize,
        raft_group: RaftGroup,
    },
    Kill(usize),
    Reboot(usize),
    Empty(usize),
    BackUp(usize),
    Move(usize),
    PutBack(usize),
}

fn has(raft_groups: u8, raft_group: RaftGroup) -> bool {
    raft_groups >> raft_group & 1 == 1
}

impl Succession {
    fn members(&self, nodes: Nodes) -> impl Iterator<Item = usize> + use<> {
        (0..self.nodes).filter(move |node| nodes >> node & 1 == 1)
    }

    fn subsets(&self, of: Nodes) -> impl Iterator<Item = Nodes> + use<> {
        (1..=of).filter(move |some| some & !of == 0)
    }

    fn evidence(&self, node: Node, raft_group: RaftGroup) -> Evidence {
        match self.defect {
            _ if has(node.slot_in, raft_group) => Evidence::Unbroken,
            Some(Defect::TrustsAMajorityThatIsSure) if has(node.sure_of, raft_group) => Evidence::Unbroken,
            _ if has(node.sure_of, raft_group) => Evidence::Sure,
            defect if node.disk.was_emptied && defect != Some(Defect::CountsEmptyDisks) => Evidence::Empty,
            _ => Evidence::Disk,
        }
    }

    fn may_recover(&self, world: &World, raft_group: RaftGroup, by: Nodes) -> bool {
        let present = Vec::from_iter(self.members(by).map(|node| self.evidence(world.nodes[node], raft_group)));
        let turnout = Turnout {
            voter_slots: world.voter_slots[usize::from(raft_group)].count_ones() as usize,
            present: &present,
            gone: 0,
        };
        let waits_alone = turnout.is_alone_and_unsure() && self.defect != Some(Defect::LoneFounderGoesOn);
        turnout.is_quorum() && !turnout.rests_on_empty_disks() && !waits_alone
    }

    fn succeed(&self, world: &mut World, raft_group: RaftGroup, by: Nodes, voter_slots: Nodes) {
        world.has_forked = usize::from(raft_group) + 1 < world.voter_slots.len();
        let next = Some(raft_group + 1);
        let told = if self.has_laggards { by } else { by | voter_slots | world.voter_slots[usize::from(raft_group)] };
        self.members(told).for_each(|node| world.nodes[node].disk.raft_group = next);
        for node in self.members(voter_slots) {
            let node = &mut world.nodes[node];
            (node.slot_in, node.sure_of) = (node.slot_in | 2 << raft_group, node.sure_of | 2 << raft_group);
            node.disk.was_emptied &= node.disk.raft_group != next;
        }
        world.voter_slots.push(voter_slots);
        world.budget.raft_groups = world.budget.raft_groups.saturating_sub(1);
    }
}

impl Model for Succession {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let voter = Node { disk: Disk { raft_group: Some(0), was_emptied: false }, slot_in: 1, sure_of: 1 };
        vec![World {
            nodes: Vec::from_iter((0..self.nodes).map(|node| if node < self.first { voter } else { Node::default() })),
            copies: vec![None; self.nodes],
            voter_slots: vec![(1 << self.first) - 1],
            has_forked: false,
            recovered: None,
            budget: self.budget,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let Budget { raft_groups, backups, empty_disks, moves } = world.budget;
        for (raft_group, &voter_slots) in (0..).zip(&world.voter_slots).filter(|_| !world.has_forked) {
            let those = |is: &dyn Fn(Node) -> bool| {
                self.members(voter_slots).filter(|node| is(world.nodes[*node])).map(|node| 1 << node).sum::<Nodes>()
            };
            // A second successor is looked for whatever the budget.
            if raft_groups == 0 && usize::from(raft_group) + 1 == world.voter_slots.len() {
                continue;
            }
            let (here, slot_holders) =
                (those(&|it| it.disk.raft_group == Some(raft_group)), those(&|it| has(it.slot_in, raft_group)));
            for by in self.subsets(here & slot_holders).filter(|by| 2 * by.count_ones() > voter_slots.count_ones()) {
                let everybody = (1 << self.nodes) - 1;
                let fewest = self.first.max(2) as u32;
                let successors = self.subsets(everybody).filter(|it| it.count_ones() >= fewest && it & by != 0);
                steps.extend(successors.map(|voter_slots| Step::Change { raft_group, by, voter_slots }));
            }
            let quorums =
                self.subsets(here).filter(|by| by & !slot_holders != 0 && self.may_recover(world, raft_group, *by));
            steps.extend(quorums.map(|by| Step::Recover { raft_group, by }));
        }
        let is_never_small = world.voter_slots.iter().all(|voter_slots| voter_slots.count_ones() > 2);
        for (node, own) in world.nodes.iter().enumerate().filter(|_| !world.has_forked) {
            let later = world.nodes.iter().filter(|other| other.disk.raft_group > own.disk.raft_group);
            steps.extend(
                later.flat_map(|other| other.disk.raft_group).map(|raft_group| Step::Learn { node, raft_group }),
            );
            steps.extend([Step::Kill(node), Step::Reboot(node)]);
            steps.extend((empty_disks > 0).then_some(Step::Empty(node)));
            match world.copies[node] {
                Some(_) => steps.push(Step::PutBack(node)),
                None => {
                    steps.extend((backups > 0).then_some(Step::BackUp(node)));
                    steps.extend((moves > 0 && is_never_small).then_some(Step::Move(node)));
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = World { recovered: None, ..world.clone() };
        let rebooted = |node: usize| Node { disk: world.nodes[node].disk, ..Node::default() };
        let killed = |node: usize| Node { slot_in: 0, ..world.nodes[node] };
        match step {
            Step::Change { raft_group, by, voter_slots } => self.succeed(&mut next, raft_group, by, voter_slots),
            Step::Recover { raft_group, by } => {
                next.recovered = Some((by.count_ones(), world.voter_slots[usize::from(raft_group)].count_ones()));
                self.succeed(&mut next, raft_group, by, by);
            }
            Step::Learn { node, raft_group } => {
                let node = &mut next.nodes[node];
                node.disk.raft_group = Some(raft_group);
                node.disk.was_emptied &= !has(node.slot_in, raft_group);
            }
            Step::Kill(node) => next.nodes[node] = killed(node),
            Step::Reboot(node) => next.nodes[node] = rebooted(node),
            Step::Empty(node) => {
                next.budget.empty_disks -= 1;
                next.nodes[node] = Node { disk: Disk { raft_group: None, was_emptied: true }, ..Node::default() };
            }
            Step::BackUp(node) => {
                next.budget.backups -= 1;
                next.copies[node] = Some(rebooted(node));
            }
            Step::Move(node) => {
                next.budget.moves -= 1;
                (next.copies[node], next.nodes[node]) = (Some(killed(node)), rebooted(node));
            }
            Step::PutBack(node) => next.nodes[node] = next.copies[node].take()?,
        }
        Some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, world: &World| !world.has_forked),
            Property::sometimes(GROWN_AND_RECOVERED, |_, world: &World| world.recovered.is_some_and(|(_, of)| of > 2)),
            Property::sometimes(RECOVERED_WITH_A_BAD_DISK, |_, world: &World| {
                let is_spent = Budget { raft_groups: 0, ..world.budget }
                    == Budget { raft_groups: 0, backups: 0, empty_disks: 0, moves: 0 };
                world.recovered.is_some() && is_spent && world.copies.iter().all(Option::is_none)
            }),
            Property::sometimes(RECOVERED_BY_A_MAJORITY, |_, world: &World| {
                world.recovered.is_some_and(|(by, of)| by < of)
            }),
        ]
    }
}
