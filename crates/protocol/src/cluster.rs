//! What the coordinator has agreed on, as every node sees it.

use std::collections::BTreeMap;
use std::{net::SocketAddr, sync::Arc};

use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{DiskSpace, Epoch, Health, Incarnation, Lsn, NodeId, Resources, Room, Set, ShardId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// Saved means synced to every copy's disk.
    #[default]
    Disk,
    /// The same, but submissions and a node's own workers go on as soon as a record is *replicated*: handed to every
    /// copy's kernel.
    Memory,
    /// Nothing is written: an embedded cluster ends with its script.
    None,
}

/// Fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    pub durability: Durability,
    /// How many copies a shard should have. Only if this is 1 does a lone copy acknowledge anything.
    pub copies: u8,
    /// How long a gone driver's refs, and IDs that were written down, stay readable.
    pub retention_s: u32,
    /// The founder's. Every worker's monotonic clock counts from it.
    pub boot: Option<Boot>,
}

/// When a machine's monotonic clock began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    /// Equal for processes that have the very same clock.
    pub id: u64,
    pub wall_ns: i64,
}

/// One incarnation of one node: the sender of a message, or the holder of a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub peer: Peer,
    pub machine: String,
    pub rack: Option<String>,
    pub resources: Resources,
    /// What a [`crate::Selector`] looks at.
    pub labels: BTreeMap<String, String>,
}

/// The label, under Ray's name, by which a node says that its machine may be taken away together with many others.
pub const SPOT_LABEL: (&str, &str) = ("ray.io/market-type", "spot");

/// The minor version of Python that a node's workers run. Code travels as bytecode, so a cluster has only one.
pub const PYTHON_LABEL: &str = "upwell/python";

/// The label of a node whose workers' system calls cannot be caught. Its value says why.
pub const NO_INTERCEPTION_LABEL: &str = "upwell/no-net";

/// The label of a node whose folder had a history that it has given up, when it started. Its value describes that.
pub const ABANDONED_LABEL: &str = "upwell/abandoned";

impl NodeInfo {
    /// A node that is not on a spot machine is *steady*.
    pub fn is_spot(&self) -> bool {
        self.labels.get(SPOT_LABEL.0).is_some_and(|market| market == SPOT_LABEL.1)
    }

    /// A node that has no resources at all only votes and keeps copies.
    pub fn takes_work(&self) -> bool {
        self.resources.cpu > 0 || !self.resources.other.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The node's latest incarnation. An incarnation that has been declared dead never comes back.
    pub info: NodeInfo,
    /// How many nodes joined before this one first did. IDs are random, so what must come out even goes by this.
    pub seniority: usize,
    pub alive: bool,
    pub duty: Duty,
    #[serde(rename = "room")]
    pub health: Health,
}

/// How far one incarnation of a node has got with leaving. It only ever advances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Duty {
    #[default]
    Working,
    /// It is given no more work items, and finishes or passes on those that it has.
    Draining,
    /// Its shards, its copies and its roles go to other nodes.
    Leaving,
    /// It is dead, and an operator does not expect it back. Its shard lives on with its copies.
    Forgotten,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardConfig {
    /// Rises whenever the primary changes or is to start again, and only then.
    pub epoch: Epoch,
    /// Rises with every change to this configuration.
    pub version: u64,
    /// `None` while no in-sync copy is alive. The shard then waits for `last_in_sync` to return.
    pub primary: Option<Peer>,
    /// In-sync copies: each has every saved record and blob, so any of them may be promoted.
    pub backups: Vec<Peer>,
    /// Copies that are catching up.
    pub learners: Vec<Peer>,
    /// While there are no backups, the nodes that were in sync when the shard was last able to save. Their disks may
    /// hold the furthest log, so they must keep it. If there are none, the shard has never saved anything, and a
    /// new primary may start from whatever it has, or from nothing.
    /// They are listed beside backups too, from the death of one of them until the primary asks to go on without it.
    /// Each comes with the incarnation that had all that is saved.
    #[serde(rename = "last_proven")]
    pub last_in_sync: BTreeMap<NodeId, Incarnation>,
    /// All of `last_in_sync` came back empty, or an operator gave up on them. This is final: other shards
    /// fail what depended on this one, so it never has a primary again.
    pub lost: bool,
    /// The message of the panic for which the shard is not being run. Its log is kept and copied as ever.
    pub quarantine: Option<String>,
    /// Shards with the same number are kept on each other's home nodes, once the cluster is large.
    pub copyset: u32,
}

impl ShardConfig {
    /// The primary, and then the backups.
    pub fn in_sync(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.primary.iter().chain(&self.backups)
    }

    /// The backups, and then the learners.
    pub fn followers(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.backups.iter().chain(&self.learners)
    }

    /// While the primary is alone, the nodes that last had all that it has saved.
    pub fn last_backups(&self) -> impl Iterator<Item = NodeId> {
        let lone_primary = self.primary.filter(|_| self.backups.is_empty());
        self.last_in_sync.keys().copied().filter(move |node| lone_primary.is_some_and(|primary| primary.node != *node))
    }

    /// Whether the primary may save with these backups.
    pub fn has_settled_backups(&self) -> bool {
        !self.backups.is_empty() && self.last_in_sync.is_empty()
    }

    /// Whether the node, in any incarnation, must keep what it has of the shard.
    pub fn lists(&self, node: NodeId) -> bool {
        self.holders().any(|peer| peer.node == node) || self.last_in_sync.contains_key(&node)
    }

    /// Every copy.
    pub fn holders(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.in_sync().chain(&self.learners)
    }
}

/// What a copy of a shard asks of the coordinator. Each is repeated until the view shows its outcome.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ShardChange {
    /// From the primary: `learner` has caught up, and every save now waits for it. Ignored unless `version` is current.
    Prove { shard: ShardId, version: u64, learner: Peer },
    /// From the primary: `copy` is too slow or out of reach. Ignored unless `version` is current.
    Evict { shard: ShardId, version: u64, copy: Peer },
    /// From a node in `last_in_sync`: how far its disk goes, or `None` if it has nothing usable. If its copy is
    /// damaged, `damaged` is how far the sound parts show the log to have been saved. No shorter one is then taken.
    #[serde(rename = "Offer")]
    ReplicaReport {
        shard: ShardId,
        version: u64,
        from: Peer,
        reach: Option<(Epoch, Lsn)>,
        damaged: Option<(Epoch, Lsn)>,
        /// The node knows that it has lost nothing since the incarnation that `last_in_sync` names.
        is_sure: bool,
    },
    /// From an operator: the shard, which has no primary or is quarantined, is lost. Going on from a shorter log is no
    /// alternative, since other shards have counted its shard messages.
    Abandon { shard: ShardId, version: u64 },
    /// From a primary that has panicked, or from an operator: begin a new epoch, in quarantine or out of it.
    Restart { shard: ShardId, version: u64, quarantine: Option<String> },
    /// From the primary: this backup has fallen silent. It is to be a learner, which keeps its copy but holds up no
    /// save.
    Demote { shard: ShardId, version: u64, copy: Peer },
    /// From the primary: it is about to save what the dead among `last_in_sync` do not have.
    Proceed { shard: ShardId, version: u64 },
}

impl ShardChange {
    /// The shard, and the version of its configuration under which the request was made.
    pub fn subject(&self) -> (ShardId, u64) {
        let (ShardChange::Prove { shard, version, .. }
        | ShardChange::Evict { shard, version, .. }
        | ShardChange::Demote { shard, version, .. }
        | ShardChange::ReplicaReport { shard, version, .. }
        | ShardChange::Restart { shard, version, .. }
        | ShardChange::Proceed { shard, version }
        | ShardChange::Abandon { shard, version }) = *self;
        (shard, version)
    }
}

/// Successive views share all that is the same in them, so making one and comparing two cost only what has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Rises with every change.
    pub version: u64,
    #[serde(rename = "charter")]
    pub cluster_config: ClusterConfig,
    /// The founder's shard, which keeps actors' names until it is lost.
    pub registry: ShardId,
    #[serde(deserialize_with = "decode_map")]
    pub members: OrdMap<NodeId, Arc<Member>>,
    /// One for each node that has ever joined.
    #[serde(deserialize_with = "decode_map")]
    pub shards: OrdMap<ShardId, Arc<ShardConfig>>,
    pub voters: Vec<NodeId>,
    /// The living nodes that act as global schedulers.
    pub schedulers: Vec<NodeId>,
}

/// `OrdMap` itself would first reserve room for as many entries as the bytes claim.
fn decode_map<'de, D, K, V>(decoder: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Vec::<(K, V)>::deserialize(decoder).map(OrdMap::from_iter)
}

impl View {
    /// The living voters' addresses. While the cluster works at all, one of them answers.
    pub fn contacts(&self) -> Vec<SocketAddr> {
        self.voters.iter().filter_map(|voter| Some(self.living(*voter)?.peer.address)).collect()
    }

    pub fn living(&self, node: NodeId) -> Option<&NodeInfo> {
        self.members.get(&node).filter(|member| member.alive).map(|member| &member.info)
    }

    /// In the order of their IDs.
    pub fn living_nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        self.members.values().filter(|member| member.alive).map(|member| &member.info)
    }

    /// The living, and the dead that have not been forgotten, in the order of their IDs.
    pub fn listed_members(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.duty != Duty::Forgotten).map(Arc::as_ref)
    }

    /// Those for which [`View::working`] holds, in the order of their IDs.
    pub fn working_nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        self.members.keys().filter_map(|node| self.working(*node))
    }

    /// The node that runs the shard. Nobody runs one that is quarantined, though one of its copies leads the others.
    pub fn primary(&self, shard: ShardId) -> Option<Peer> {
        self.shards.get(&shard).filter(|config| config.quarantine.is_none())?.primary
    }

    /// The shards that are new since an earlier view, or differ from it. With no earlier view, that is all of them.
    pub fn shards_changed_since(&self, earlier: Option<&View>) -> Vec<ShardId> {
        let Some(earlier) = earlier else { return self.shards.keys().copied().collect() };
        let changed = earlier.shards.diff(&self.shards).map(|change| match change {
            DiffItem::Add(shard, _) | DiffItem::Update { new: (shard, _), .. } | DiffItem::Remove(shard, _) => *shard,
        });
        changed.collect()
    }

    /// The members that have joined, died or begun another incarnation since an earlier view.
    pub fn incarnations_changed_since<'a>(&'a self, earlier: &'a View) -> impl Iterator<Item = &'a Member> {
        let incarnation = |member: &Member| (member.alive, member.info.peer);
        earlier.members.diff(&self.members).filter_map(move |change| match change {
            DiffItem::Add(_, new) => Some(&**new),
            DiffItem::Update { old: (_, old), new: (_, new) } => {
                (incarnation(old) != incarnation(new)).then_some(&**new)
            }
            DiffItem::Remove(..) => None,
        })
    }

    pub fn has_all_copies(&self, shard: ShardId) -> bool {
        let in_sync = self.shards.get(&shard).map_or(0, |it| it.in_sync().count());
        in_sync >= self.cluster_config.copies.into()
    }

    /// A node takes work only while it is the primary of its own shard, and means to stay.
    pub fn working(&self, node: NodeId) -> Option<&NodeInfo> {
        let member = self.members.get(&node).filter(|member| member.alive && member.duty == Duty::Working)?;
        Some(&member.info).filter(|info| self.primary(node.shard()) == Some(info.peer))
    }

    pub fn is_lost(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|config| config.lost)
    }

    pub fn is_quarantined(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|config| config.quarantine.is_some() && !config.lost)
    }

    pub fn seniority(&self, node: NodeId) -> usize {
        self.members.get(&node).map_or(0, |member| member.seniority)
    }

    pub fn duty(&self, node: NodeId) -> Duty {
        self.members.get(&node).map(|member| member.duty).unwrap_or_default()
    }

    /// Whether the nodes that mean to stay could take over this one's copies and its vote.
    pub fn can_spare(&self, node: NodeId) -> bool {
        self.can_spare_vote_of(node) && self.shard_waiting_with(node).is_none()
    }

    /// The same, but for its copies of shards that have no primary.
    pub fn can_spare_vote_of(&self, node: NodeId) -> bool {
        // The coordinator never gives up its last two voter slots.
        self.successors_of(node).count() >= 2 && self.can_spare_copies_of(node)
    }

    /// Whether they could take over its in-sync copies, and still save.
    pub fn can_spare_copies_of(&self, node: NodeId) -> bool {
        let Some(leaver) = self.living(node) else { return false };
        let machines: Set<_> = self.successors_of(node).map(|info| &info.machine).collect();
        let steady: Set<_> = self.successors_of(node).filter(|it| !it.is_spot()).map(|it| &it.machine).collect();
        // With fewer than two steady machines, most votes would go to spot ones.
        let leaves_all_to_spot = !leaver.is_spot() && steady.len() < machines.len() && steady.len() < 2;
        machines.len() >= self.copies_to_save()
            && machines.iter().any(|machine| **machine != leaver.machine)
            && (!leaves_all_to_spot || steady.contains(&leaver.machine))
    }

    fn successors_of(&self, node: NodeId) -> impl Iterator<Item = &NodeInfo> {
        let staying = self.members.values().filter(|member| member.alive && member.duty == Duty::Working);
        staying.map(|member| &member.info).filter(move |info| info.peer.node != node)
    }

    /// A shard without a primary, of which the node has one of the last copies. Nobody can be given that.
    pub fn shard_waiting_with(&self, node: NodeId) -> Option<ShardId> {
        let mut waiting = self.shards.iter().filter(|(_, config)| config.primary.is_none());
        waiting.find(|(_, config)| config.last_in_sync.contains_key(&node)).map(|(shard, _)| *shard)
    }

    /// Whether the machines that have room are enough for a shard to save. If not for all its copies, it does with
    /// fewer. They must not all be spot machines, unless there are no others.
    pub fn has_room_elsewhere(&self) -> bool {
        let living = || self.members.values().filter(|it| it.alive);
        let roomy = || living().filter(|it| it.duty == Duty::Working && it.health.room == Room::Enough);
        roomy().map(|member| &member.info.machine).collect::<Set<_>>().len() >= self.copies_to_save()
            && (roomy().any(|it| !it.info.is_spot()) || living().all(|it| it.info.is_spot()))
    }

    pub fn is_crowded_out(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| matches!(member.health.room, Room::CrowdedOut { .. }))
    }

    /// Whether the node is alive, and takes no work until its disk has room.
    pub fn awaits_room(&self, node: NodeId) -> bool {
        self.is_crowded_out(node) && self.living(node).is_some() && self.working(node).is_none()
    }

    /// The fewest in-sync copies with which a shard saves anything.
    pub fn copies_to_save(&self) -> usize {
        usize::from(self.cluster_config.copies).clamp(1, 2)
    }

    /// Whether the node has a voter slot, or a copy that any shard relies on.
    pub fn relies_on(&self, node: NodeId) -> bool {
        self.has_in_sync_copy_on(node) || self.shard_waiting_with(node).is_some() || self.voters.contains(&node)
    }

    pub fn has_in_sync_copy_on(&self, node: NodeId) -> bool {
        self.shards.values().flat_map(|config| config.in_sync()).any(|copy| copy.node == node)
    }
}

/// What an operator may tell a node to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Hand everything over to other nodes, and exit. A node that cannot be spared stays.
    Drain,
    /// Stop waiting for a shard that has no primary, or is quarantined.
    DeclareLost(ShardId),
    /// Run a quarantined shard again.
    Retry(ShardId),
    /// Stop listing a dead node, and waiting for its vote or its copies.
    Forget(NodeId),
    /// Go on from the disks that there are, though they may be old.
    Resume,
    /// Have this node's shards start no more of this program, but for detached actors and their own.
    Stop(crate::CallerId),
    /// Have the shard that lists this job note that it is being stopped, at this Unix time.
    MarkStopped { job: crate::CallerId, at_ms: u64 },
    /// Have it forget a job that has ended, with its output.
    DeleteJob(crate::CallerId),
    /// Have it start, park or resume a job that has a claim.
    SetStanding { job: crate::CallerId, standing: crate::jobs::Standing, at_ms: u64 },
}

/// One node's account of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub node: NodeId,
    /// `None` until the node has joined, or if the asker has it already.
    pub view: Option<View>,
    pub leader: Option<NodeId>,
    /// The node's own shard is at home and saving, and the node is not draining.
    pub ready: bool,
    pub awaited: Option<crate::Awaited>,
    /// `None` if the node has no disk.
    pub disk: Option<DiskSpace>,
    pub counts: Counts,
}

/// What one node holds now, and what it has done in this incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    #[serde(rename = "jobs")]
    pub work_items: u64,
    pub objects: u64,
    pub blobs: u64,
    #[serde(rename = "letters")]
    pub shard_messages: u64,
    pub workers: u64,
    pub tasks_started_where_made: u64,
    pub tasks_started_for_others: u64,
    /// The most that any of those tasks had been passed on, since it was made or lost its machine.
    pub most_moves: u8,
    pub blobs_rebuilt: u64,
    /// By the shards that it leads, in all of their incarnations.
    #[serde(rename = "letters_written")]
    pub shard_messages_written: u64,
    /// Requests for credit that it has answered as a global scheduler.
    pub overflows_heard: u64,
    /// The runtime fills this in.
    pub traffic: Traffic,
}

/// What has passed between one node and the others in this incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub messages_sent: u64,
    pub messages_received: u64,
    pub message_bytes_sent: u64,
    pub blobs_sent: u64,
    pub connections_made: u64,
    pub connections_open: u64,
}
