//! What a node reports for its operator's log, so that an incident can be read afterwards. No decision depends on any
//! of it, and none of it is sent or stored.

use crate::watch::{Subject, What};
use crate::{Duration, Epoch, NodeId, Peer, ShardId, Slowness};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogEvent {
    /// This incarnation has been admitted.
    Admitted {
        view: u64,
        members: usize,
    },
    /// `None` during an election.
    Leader {
        leader: Option<NodeId>,
        view: u64,
    },
    Voters {
        voters: Vec<NodeId>,
        view: u64,
    },
    /// The node has data but no readable record of its cluster, so it waits to be found.
    RecordUnreadable,
    /// This node has the same key, but belongs to another cluster or to another history of this one. It is ignored.
    OtherHistory(Peer),
    /// The other voters would be enough to go on, if an operator vouched for their disks.
    Awaits(crate::Awaited),

    /// A neighbour's heartbeats have stopped, or say that it does not hear this node's.
    Reported {
        suspect: Peer,
        silent_for: Duration,
        max_wait: Duration,
    },
    SlowLink {
        to: NodeId,
        round_trip: Duration,
    },
    /// The leader has begun to ping a node.
    Suspected {
        suspect: Peer,
        why: Suspicion,
    },
    /// If it is `too_late`, the suspect has been taken for dead already.
    Answered {
        suspect: Peer,
        after: Duration,
        too_late: bool,
    },
    /// `voters_took` is how long most voters took to answer the pings that they were sent for comparison.
    TimedOut {
        suspect: Peer,
        after: Duration,
        max_wait: Duration,
        voters_took: Option<Duration>,
    },
    /// Nothing listens at the suspect's address.
    Refused {
        suspect: Peer,
        after: Duration,
    },

    /// A primary has begun to ask that a copy be evicted.
    CopyStalled {
        shard: ShardId,
        copy: NodeId,
        owes: Owed,
        max_wait: Duration,
    },
    /// It has begun to ask that a backup be demoted.
    CopySilent {
        shard: ShardId,
        copy: NodeId,
    },
    /// The view has begun to call the node slow, or has stopped.
    SlowNode {
        node: NodeId,
        how: Option<Slowness>,
    },
    CopyDropped {
        shard: ShardId,
        copy: NodeId,
        is_alive: bool,
        view: u64,
    },
    /// The copies of a shard that this node leads have changed.
    Copies {
        shard: ShardId,
        epoch: Epoch,
        backups: Vec<NodeId>,
        learners: Vec<NodeId>,
        view: u64,
    },
    /// This node has stopped leading a shard.
    HandedOver {
        shard: ShardId,
        to: Option<NodeId>,
        view: u64,
    },
    /// No in-sync copy is alive. Unless the shard is `lost`, it waits for these nodes.
    NoPrimary {
        shard: ShardId,
        awaited: Vec<NodeId>,
        lost: bool,
        view: u64,
    },
    SavesStopped {
        shard: ShardId,
        waited: Duration,
        backups: Vec<NodeId>,
    },
    SavesResumed {
        shard: ShardId,
        after: Duration,
    },

    /// What watchers are told of too.
    Incident(Subject, What),
}

/// Why the leader asks whether a node is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspicion {
    /// If the report was `forwarded`, this is only the node that passed it on.
    Reported {
        by: NodeId,
        forwarded: bool,
    },
    /// The node that watched it seems to be dead.
    NeighbourOf(NodeId),
    FormerLeader,
    /// A process elsewhere asks to join with its ID.
    Duplicate,
    /// It is about to be made a voter.
    Candidate,
}

/// What a primary is waiting for from a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owed {
    Greeting,
    Log,
    Blobs,
}
