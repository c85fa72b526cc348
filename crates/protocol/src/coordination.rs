//! What the coordinator's parts say to each other.

use std::net::SocketAddr;
use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Duty, Incarnation, Member, NodeId, NodeInfo, Peer, ShardChange, ShardConfig, ShardId, View};

/// Drawn at random by the founder, so that two clusters never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// Drawn at random for each [`RaftGroup`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftGroupId(pub u64);

impl RaftGroupId {
    /// The ID of a Raft group that a recovery forms also says whether one machine formed it by itself.
    pub fn of_recovery(random: u64, is_lone: bool) -> Self {
        RaftGroupId(random << 1 | u64::from(is_lone))
    }

    pub fn is_of_lone_recovery(self) -> bool {
        self.0 & 1 == 1
    }
}

/// One Raft group. Its voter slots never change: the last thing that a Raft group commits is its successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftGroup {
    pub id: RaftGroupId,
    /// A voter slot belongs to one incarnation of a node, so a restarted voter has no vote.
    #[serde(rename = "seats")]
    pub voter_slots: Vec<Peer>,
}

impl RaftGroup {
    pub fn includes(&self, node: NodeId) -> bool {
        self.voter_slots.iter().any(|voter_slot| voter_slot.node == node)
    }

    pub fn majority(&self) -> usize {
        self.voter_slots.len() / 2 + 1
    }
}

/// All that has been committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub cluster: ClusterId,
    pub view: Arc<View>,
    /// The Raft group that decides the next change.
    #[serde(rename = "council")]
    pub raft_group: RaftGroup,
    /// The voter slot that decided the last change.
    pub leader: Peer,
    /// Every node that has ever had a voter slot. These keep the state on disk.
    pub veterans: BTreeSet<NodeId>,
    /// The living nodes, in the order of their places in the tree that news travels down.
    pub roll: Vec<NodeId>,
    /// See [`RecoveryHistory`].
    pub recoveries: Vec<(u64, RaftGroupId)>,
}

/// Which history a state belongs to. Raft never forks one, but a recovery from disks that are all old does, and then
/// versions and epochs are counted twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryHistory {
    /// Each Raft group that a recovery has formed, with its first version.
    pub recoveries: Vec<(u64, RaftGroupId)>,
    pub version: u64,
    /// How many nodes had ever joined by then.
    pub members: usize,
}

/// Names one [`State`]. The default comes before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub version: u64,
    #[serde(rename = "council")]
    pub raft_group: RaftGroupId,
}

impl State {
    pub fn position(&self) -> Position {
        Position { version: self.view.version, raft_group: self.raft_group.id }
    }

    pub fn recovery_history(&self) -> RecoveryHistory {
        RecoveryHistory {
            recoveries: self.recoveries.clone(),
            version: self.view.version,
            members: self.view.members.len(),
        }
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
    #[serde(rename = "council")]
    pub raft_group: Option<RaftGroup>,
    /// A recovery has formed that Raft group.
    pub is_recovery: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// `None` from a node that has never seen a cluster.
    pub cluster: Option<ClusterId>,
    /// The last of the recoveries in the sender's [`RecoveryHistory`].
    pub last_recovery: Option<RaftGroupId>,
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
    /// Ignored unless `replaces` is still on record, so a late join from an earlier life changes nothing. A voter
    /// passes it on to the leader, for a node that cannot reach that itself.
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
    /// A ping by way of a voter, for a suspect that the leader cannot reach. It returns the way that it came.
    Detour {
        leader: Peer,
        suspect: Peer,
        is_answered: bool,
    },
    /// For the leader. Anyone else passes it on, unless it has been `forwarded` already.
    Request {
        request: Request,
        forwarded: bool,
    },

    Pull,
    /// Committed changes, in order. With none, this only shows the sender's position.
    News(Vec<Arc<Delta>>),
    State(Arc<State>),
    /// For a node whose last recovery is another. One of the two is behind, or else their histories have forked.
    #[serde(rename = "Ancestry")]
    RecoveryHistory(RecoveryHistory),

    Raft(RaftMessage),
    Recovery(RecoveryMessage),
    /// For the voters, from an operator: this node will never return, so a recovery is not to wait for it.
    Gone(NodeId),
    /// From one voter to another, by way of a third node. That passes on the whole message as it is.
    Relay {
        origin: Peer,
        to: SocketAddr,
        carried: Box<Carried>,
    },
    /// For the voters, from an operator: go on from the disks that you have.
    Resume,
    /// For a node of the sender's own history.
    Rival(Rival),
    /// For the voters, with the time on the sender's clock: is there anything later than its view?
    CheckView(u64),
    /// The only answer to that: this voter has not so much as accepted anything later.
    ViewIsLatest(u64),
    /// From a voter to the leader: this node has refused it a connection, so no detour can go that way.
    Refused(Peer),
}

/// Another history of the cluster, which may have saved what this one lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rival {
    /// It names that history.
    pub last_recovery: Option<RaftGroupId>,
    /// The node of it that was met.
    pub node: NodeId,
    /// An operator has said to go on all the same.
    pub is_overruled: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Carried {
    Raft(RaftMessage),
    Recovery(RecoveryMessage),
}

impl From<Carried> for Body {
    fn from(carried: Carried) -> Self {
        match carried {
            Carried::Raft(message) => Body::Raft(message),
            Carried::Recovery(message) => Body::Recovery(message),
        }
    }
}

/// Between neighbours on the ring.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat {
    /// The receiver's own beats are arriving.
    pub heard: bool,
    /// On the sender's clock.
    pub sent_at_us: u64,
    /// The `sent_at_us` of the receiver's last beat, plus the time since that came. It is one round trip old on
    /// arrival.
    pub echo_us: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Suspect(Peer),
    /// From a node that is on its way out, about itself, or from an operator about one that is dead.
    Withdraw(Peer, Duty),
    Change(ShardChange),
    /// From a node, about its own disk.
    Room(Peer, crate::Room),
    /// As a withdrawal to [`Duty::Draining`], but only if the node can be spared.
    Drain(Peer),
    /// From a primary, the `witness`: this backup keeps holding up its saves.
    Lags {
        copy: Peer,
        witness: NodeId,
        how: crate::Slowness,
    },
    /// From a node that counts as slow, and seems to be so no longer.
    Recovered(Peer),
    /// From a node, about its own disk. No view records it.
    Usage(Peer, crate::DiskUsage),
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

/// One attempt to recover a Raft group that has lost its majority.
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
    /// Asks who else has no leader. Only those answer.
    Canvass,
    Stranded {
        /// The sender is still in the Raft group.
        #[serde(rename = "is_seated")]
        has_voter_slot: bool,
        /// It knows that it has lost nothing since the incarnation that has the voter slot.
        is_sure: bool,
    },
    Prepare(Ballot),
    /// `ballot` is the highest that the sender has seen, which may not be the one that was asked for.
    Promise {
        ballot: Ballot,
        info: Box<NodeInfo>,
        accepted: Option<Proposal>,
    },
    Accept {
        ballot: Ballot,
        delta: Arc<Delta>,
    },
    Accepted(Ballot),
    /// In place of `Stranded`, from a voter that began with an empty disk.
    Emptied,
}
