//! Why a shard is not saving, or a cluster is not starting, in words for whoever is waiting for it.

use std::{fmt, net::SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardId, View};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    pub shard: ShardId,
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The view shows nothing wrong, since it cannot change without a majority of these voters.
    Unexplained {
        copies: Vec<NodeId>,
        voters: Vec<NodeId>,
    },
    /// The primary has no in-sync backup.
    Alone,
    /// No copy is alive, and these nodes may have the furthest log.
    Awaits(Vec<NodeId>),
    /// No copy is whole, though these nodes, which had them, are all back.
    Damaged(Vec<NodeId>),
    /// It kept panicking, last with this message.
    Quarantined(String),
    Lost,
}

impl Outage {
    /// `None` if the view knows of nothing that would keep the shard from saving.
    pub fn of(view: &View, shard: ShardId) -> Option<Self> {
        let config = view.shards.get(&shard)?;
        let absent: Vec<_> = config.last_in_sync.keys().copied().filter(|node| view.living(*node).is_none()).collect();
        let cause = match config.primary {
            _ if let Some(message) = config.quarantine.clone().filter(|_| !config.lost) => Cause::Quarantined(message),
            Some(_) if 1 + config.backups.len() >= view.copies_to_save() => return None,
            Some(_) => Cause::Alone,
            None if config.lost => Cause::Lost,
            None if !absent.is_empty() => Cause::Awaits(absent),
            None => Cause::Damaged(config.last_in_sync.keys().copied().collect()),
        };
        Some(Outage { shard, cause })
    }

    /// For a shard that has been seen not to save, whatever the view says.
    pub fn observed(view: &View, shard: ShardId) -> Self {
        Outage::of(view, shard).unwrap_or_else(|| {
            let in_sync = view.shards.get(&shard).into_iter().flat_map(|it| it.in_sync());
            let (copies, voters) = (in_sync.map(|copy| copy.node).collect(), view.voters.clone());
            Outage { shard, cause: Cause::Unexplained { copies, voters } }
        })
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let home = self.shard.home();
        write!(f, "The shard of node {home} ")?;
        match &self.cause {
            Cause::Unexplained { copies, voters } => write!(
                f,
                "is not saving, so what depends on it waits. It needs its copies on nodes {} to answer, or else a \
                 majority of the voters {} to replace them. If one will never return, `upwell forget NODE` says so.",
                list(copies),
                list(voters)
            ),
            Cause::Alone => write!(
                f,
                "cannot save for lack of a second copy, so what depends on it waits for a node on another machine to \
                 join and catch up. That one's disk must have room for the shard, which dropping refs makes smaller."
            ),
            Cause::Awaits(nodes) => write!(
                f,
                "has no copy in reach, so what depends on it waits for nodes {} to return. If one never will, \
                 `upwell forget NODE` goes on from the other copies. Only if all are gone, `upwell declare-lost \
                 {home}` fails that work instead.",
                list(nodes)
            ),
            Cause::Damaged(nodes) => write!(
                f,
                "has no whole copy yet, so what depends on it waits for nodes {} to put one together. If this lasts, \
                 the same part is damaged on every disk: start one of them on a backup of its folder, or have \
                 `upwell declare-lost {home}` fail that work instead.",
                list(nodes)
            ),
            Cause::Quarantined(message) => write!(
                f,
                "is quarantined, since it keeps meeting a bug in Upwell ({message}). Its data is kept. `upwell retry \
                 {home}` runs it again, say on a version with a fix, and `upwell declare-lost {home}` fails what \
                 depends on it for good."
            ),
            Cause::Lost => write!(
                f,
                "is lost, and what depended on it has failed. The node can run no work under this ID: drain it if it \
                 is running, and replace it by `upwell node --join` with an empty folder."
            ),
        }
    }
}

/// Whom a node must hear from before there can be another view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// Few enough to be done without, on an operator's word.
    Voters {
        absent: Vec<NodeId>,
        /// An operator has said so of these, and no view has been made since.
        gone: Vec<NodeId>,
    },
    /// It was told of more nodes than its disk remembers, and these are silent.
    Contacts(Vec<SocketAddr>),
    /// These voters have lost their disks, and the rest are too few to show that theirs are the latest.
    EmptyDisks(Vec<NodeId>),
    /// Its disk says that it is alone, and so can save nothing.
    Alone,
    /// This node remembers a later state than the voters do.
    Later(NodeId),
    /// This node is of another history, which may have saved what this one lacks.
    Rival(NodeId),
    /// It has no data and no contacts, and was not to found a cluster.
    Cluster,
}

impl Awaited {
    /// Whether [`crate::Command::Resume`] ends the wait.
    pub fn is_doubt(&self) -> bool {
        !matches!(self, Awaited::Voters { .. } | Awaited::Cluster)
    }
}

const RESUME: &str = "`upwell resume` goes on from these disks, and loses whatever was saved after them.";

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Awaited::Voters { absent: nodes, .. } => write!(
                f,
                "The cluster waits for nodes {}, whose disks may be the latest. Start them, or if they will never \
                 return, run {}. That loses whatever only those disks have.",
                list(nodes),
                list(&Vec::from_iter(nodes.iter().map(|node| format!("`upwell forget {node}`"))))
            ),
            Awaited::Contacts(addresses) => write!(
                f,
                "The disks may be from before the nodes at {} joined, so the cluster waits for those. Start them. If \
                 they will never return, {RESUME}",
                list(addresses)
            ),
            Awaited::EmptyDisks(nodes) => write!(
                f,
                "Nodes {} have empty disks, and the rest may be old, so the cluster waits for a node that knows better. \
                 Start any that is down. If there is none, {RESUME}",
                list(nodes)
            ),
            Awaited::Alone => write!(
                f,
                "This node's disk says that it is alone, but it may be from before others joined, so it waits for \
                 them. Start them. If there are none, {RESUME}"
            ),
            Awaited::Later(node) => write!(
                f,
                "Node {node} remembers more than the voters do, so their disks are old. Start the nodes that are down. \
                 If you are restoring a backup, {RESUME}"
            ),
            Awaited::Rival(node) => write!(
                f,
                "These nodes have stopped: they went on from old disks, and node {node} knows another history of the \
                 cluster. To keep that one, start these with --join and empty folders. To keep this one, do so with \
                 the other's nodes, and run `upwell resume`. Whichever is not kept is lost, and either may be the right \
                 one, so copy its folders first."
            ),
            Awaited::Cluster => write!(
                f,
                "This node has no data, and its key has already founded a cluster, so it waits for that one to call. \
                 Start it with --join and another node's address. To found a new cluster instead, give --found once."
            ),
        }
    }
}

fn list(items: &[impl ToString]) -> String {
    Vec::from_iter(items.iter().map(ToString::to_string)).join(", ")
}
