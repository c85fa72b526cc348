//! What the coordinator's parts say to each other.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Duty, Incarnation, Member, NodeId, NodeInfo, Peer, ShardChange, ShardConfig, ShardId, View};

/// Drawn at random by the founder, so that two clusters never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// Drawn at random for each [`Council`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CouncilId(pub u64);

/// One Raft group. Its seats never change: the last thing that a council commits is its successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Council {
    pub id: CouncilId,
    /// A seat belongs to one life of a node, so a restarted voter has no vote.
    pub seats: Vec<Peer>,
}

impl Council {
    pub fn includes(&self, node: NodeId) -> bool {
        self.seats.iter().any(|seat| seat.node == node)
    }

    pub fn majority(&self) -> usize {
        self.seats.len() / 2 + 1
    }
}

/// All that has been committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub cluster: ClusterId,
    pub view: Arc<View>,
    /// The council that decides the next change.
    pub council: Council,
    /// The seat that decided the last change.
    pub leader: Peer,
    /// Every node that has ever had a seat. These keep the state on disk.
    pub veterans: BTreeSet<NodeId>,
    /// The living nodes, in the order of their places in the tree that news travels down.
    pub roll: Vec<NodeId>,
}

/// Names one [`State`]. The default comes before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub version: u64,
    pub council: CouncilId,
}

impl State {
    pub fn position(&self) -> Position {
        Position { version: self.view.version, council: self.council.id }
    }
}

/// What differs between the state at `base` and the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub base: Position,
    pub leader: Peer,
    pub members: Vec<Arc<Member>>,
    pub shards: Vec<(ShardId, Arc<ShardConfig>)>,
    pub schedulers: Option<Vec<NodeId>>,
    pub council: Option<Council>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// `None` from a node that has never seen a cluster.
    pub cluster: Option<ClusterId>,
    /// How far the sender has got. Whoever is behind pulls, which is how lost news is repaired.
    pub position: Position,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// From a node that is not yet a member. Answered by a referral.
    Knock,
    /// `known_as` is the life of the knocking node that the sender has on record.
    Referral {
        leader: Option<Peer>,
        known_as: Option<Incarnation>,
        members: usize,
    },
    /// Ignored unless `replaces` is still on record, so a late join from an earlier life changes nothing.
    Join {
        info: Box<NodeInfo>,
        replaces: Option<Incarnation>,
    },

    Beat(Beat),
    /// For the leader, who passes it on to the other voters: beats between these two have lately been slow.
    Slow {
        between: [NodeId; 2],
        round_trip_ms: u32,
        forwarded: bool,
    },
    Ping,
    Pong,
    /// For the leader. Anyone else passes it on, unless it has been `forwarded` already.
    Request {
        request: Request,
        forwarded: bool,
    },

    Pull,
    /// Committed changes, in order. With none, this only shows the sender's position.
    News(Vec<Arc<Delta>>),
    State(Arc<State>),

    Raft(RaftMessage),
    Recovery(RecoveryMessage),
}

/// Between neighbours on the ring.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat {
    /// The receiver's own beats are arriving.
    pub heard: bool,
    /// On the sender's clock.
    pub sent_at_us: u64,
    /// The `sent_at_us` of the receiver's last beat, plus the time since that came. It is one round trip old on arrival.
    pub echo_us: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Suspect(Peer),
    /// From a node that is on its way out, about itself, or from an operator about one that is dead.
    Withdraw(Peer, Duty),
    Change(ShardChange),
}

/// The fields of the Raft library's message that are in use, so that protobuf never parses bytes from the network.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    /// Each entry's term, and its encoded [`Delta`] if it has one. They follow `index`.
    pub entries: Vec<(u64, Bytes)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
}

/// One attempt to recover a council that has lost its majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub convener: Incarnation,
}

/// Of two proposals for one version, only the higher can have been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    Term(u64),
    Ballot(Ballot),
}

/// A change that a voter has accepted, and that may or may not have been committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub rank: Rank,
    pub delta: Arc<Delta>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryMessage {
    Prepare(Ballot),
    /// `ballot` is the highest that the sender has seen, which may not be the one that was asked for.
    Promise {
        ballot: Ballot,
        info: Box<NodeInfo>,
        accepted: Option<Proposal>,
    },
    /// Only for the incarnation whose promise was counted. A later one may since have taken part in a lower ballot.
    Accept {
        ballot: Ballot,
        promiser: Incarnation,
        delta: Arc<Delta>,
    },
    Accepted(Ballot),
}
