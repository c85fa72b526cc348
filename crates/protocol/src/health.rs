//! What the view says of a living node that is short of room, or slow.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Duration, NodeId, NodeInfo, Set, View};

/// One machine in so many may count as slow, or two in a small cluster. Beyond that, slowness is the cluster's.
const MACHINES_PER_SLOW_ONE: usize = 32;
/// A machine takes the place of one that counts as slow only if its ratio is this many times as high.
const DISPLACEMENT_FACTOR: u32 = 3;
/// Busy virtual machines that are all healthy differ by less than this.
const GRAVE_RATIO: u32 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredHealth", into = "StoredHealth")]
pub struct Health {
    pub room: Room,
    /// While there is any, other machines hold the copies that this node would.
    pub slowness: Option<Slowness>,
}

/// What a node last said of its disk, in any life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    #[default]
    Enough,
    Full,
    /// Something else has filled it. It would have others take its copies and its shard, until it has this much free.
    CrowdedOut {
        wanted_bytes: u64,
    },
}

/// How a backup has held up a primary's saves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    pub cause: SlowPart,
    /// The mean time that it took over those saves, and that the other copies took.
    pub took_us: u32,
    pub others_took_us: u32,
}

impl Slowness {
    pub fn took(&self) -> Duration {
        Duration::from_micros(self.took_us.into())
    }

    pub fn is_grave(&self) -> bool {
        self.ratio() >= GRAVE_RATIO
    }

    /// Unlike the times, it does not grow with the whole cluster's load.
    fn ratio(&self) -> u32 {
        self.took_us / self.others_took_us.max(1)
    }
}

impl fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let cause = match self.cause {
            SlowPart::Disk => "its disk is slow to sync",
            SlowPart::Link => "its link is slow or loses packets, or its machine keeps pausing",
            SlowPart::LargeValues => "its link or its disk is slow to take large values",
        };
        let [took, others] = [self.took_us, self.others_took_us].map(|us| f64::from(us) / 1000.0);
        write!(formatter, "{cause}. It took {took:.1} ms over saves that other machines did in {others:.1} ms")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SlowPart {
    /// It answers at once, but syncs late.
    Disk,
    /// It answers late. A machine that pauses looks the same.
    Link,
    /// It answers at once, but is late with the blobs that go with the log.
    LargeValues,
}

/// Format 35 had only the room.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Room")]
enum StoredHealth {
    Enough,
    Full,
    CrowdedOut { wanted_bytes: u64 },
    Slow { room: Room, slowness: Slowness },
}

impl From<Health> for StoredHealth {
    fn from(Health { room, slowness }: Health) -> Self {
        match (room, slowness) {
            (room, Some(slowness)) => Self::Slow { room, slowness },
            (Room::Enough, None) => Self::Enough,
            (Room::Full, None) => Self::Full,
            (Room::CrowdedOut { wanted_bytes }, None) => Self::CrowdedOut { wanted_bytes },
        }
    }
}

impl From<StoredHealth> for Health {
    fn from(stored: StoredHealth) -> Self {
        let (room, slowness) = match stored {
            StoredHealth::Enough => (Room::Enough, None),
            StoredHealth::Full => (Room::Full, None),
            StoredHealth::CrowdedOut { wanted_bytes } => (Room::CrowdedOut { wanted_bytes }, None),
            StoredHealth::Slow { room, slowness } => (room, Some(slowness)),
        };
        Health { room, slowness }
    }
}

/// Whether one more node may count as slow.
pub enum Vacancy {
    Open,
    /// If these, the nodes of the least slow machine, no longer do.
    InPlaceOf(Vec<NodeId>),
    None,
}

impl View {
    pub fn slowness(&self, node: NodeId) -> Option<Slowness> {
        self.members.get(&node).filter(|member| member.alive)?.health.slowness
    }

    pub fn slow_nodes(&self) -> impl Iterator<Item = (&NodeInfo, Slowness)> {
        self.members.values().filter(|it| it.alive).filter_map(|it| Some((&it.info, it.health.slowness?)))
    }

    /// With no other members, and no shards or roles.
    pub fn of_slow_nodes(&self) -> View {
        let slow = self.members.iter().filter(|(_, member)| member.alive && member.health.slowness.is_some());
        let (shards, voters, schedulers) = Default::default();
        View {
            members: slow.map(|(node, member)| (*node, member.clone())).collect(),
            shards,
            voters,
            schedulers,
            ..*self
        }
    }

    /// How many machines may be passed over at once for being slow. It bounds the copying that noise can cause.
    pub fn most_slow_machines(&self) -> usize {
        let machines = self.living_nodes().map(|info| &info.machine).collect::<Set<_>>().len();
        (machines / MACHINES_PER_SLOW_ONE).max(2).min(machines.saturating_sub(1) / 2)
    }

    pub fn vacancy_for(&self, node: NodeId, slowness: Slowness) -> Vacancy {
        let Some(info) = self.living(node).filter(|_| self.slowness(node).is_none()) else { return Vacancy::None };
        let slow: Vec<_> = self.slow_nodes().collect();
        let machines: Set<_> = slow.iter().map(|(info, _)| &info.machine).collect();
        let is_known = machines.contains(&info.machine);
        // Copying slows the machines that do it, and must not lead to more.
        if !is_known && !slowness.is_grave() && self.shards.values().any(|config| !config.learners.is_empty()) {
            return Vacancy::None;
        }
        if is_known || machines.len() < self.most_slow_machines() {
            return Vacancy::Open;
        }
        let on = |machine| slow.iter().filter(move |(info, _)| &info.machine == machine);
        let worst = |machine| on(machine).map(|(_, slowness)| slowness.ratio()).max().unwrap_or(0);
        match machines.into_iter().map(|machine| (worst(machine), machine)).min() {
            Some((ratio, machine)) if slowness.is_grave() && ratio <= slowness.ratio() / DISPLACEMENT_FACTOR => {
                Vacancy::InPlaceOf(on(machine).map(|(info, _)| info.peer.node).collect())
            }
            _ => Vacancy::None,
        }
    }
}
