//! What a node tells someone who is watching. Nothing here is saved, and asking changes nothing.
//!
//! Every `at_us` is on the answering node's own clock, and means something only beside [`Account::now_us`].

mod histogram;

pub use histogram::{BOUNDS_US, Histogram};
use serde::{Deserialize, Serialize};

use crate::{
    ActorId, CallerId, Demand, Duration, Incarnation, NodeId, ObjectId, Resources, SessionId, ShardId, Status, TaskId,
};

/// A node's loop waits for an answer to be made, so each of its shards lists no more tasks, or actors, than this.
pub const MAX_LISTED: usize = 2_000;

/// The default asks for the counters alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    /// Leaves out all that happened earlier. An account's `now_us` is the place to go on from.
    pub since_us: u64,
    /// The most of each kind to send, the latest first.
    pub spans: u32,
    pub incidents: u32,
    pub errors: u32,
    pub prints: u32,
    pub tasks: u32,
    pub actors: u32,
    /// Keeps tasks and actors to those of this driver, less detached actors and all that descends from them.
    pub driver: Option<CallerId>,
    /// These are the most lately active, whatever `since_us` is.
    pub programs: u32,
    /// Keeps spans and incidents to those of this task, call or actor, and asks how it stands.
    pub about: Option<ObjectId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observation {
    /// Its view has only the members that count as slow.
    pub status: Status,
    pub incarnation: Incarnation,
    pub usage: Usage,
    pub account: Account,
}

/// What the runtime knows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Of a worker that has ended, what it used after it was last asked about is missing.
    pub worker_cpu_us: u64,
    pub store_bytes: u64,
    /// In memory or on disk, copies for other nodes included.
    pub blob_bytes: u64,
    /// Of the whole machine, or of the node's container if that has a limit. Caches that can be dropped count as free.
    pub memory_used_bytes: u64,
    pub memory_bytes: u64,
}

/// What the core knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub now_us: u64,
    pub totals: Totals,
    pub transfers: Transfers,
    pub free: Resources,
    pub queued: u32,
    pub running: u32,
    pub actor_count: u32,
    pub drivers: Vec<CallerId>,
    pub spans: Vec<Span>,
    pub incidents: Vec<Incident>,
    pub errors: Vec<ErrorGroup>,
    pub prints: Vec<Print>,
    #[serde(rename = "jobs")]
    pub work_items: Vec<WorkItemReport>,
    pub programs: Vec<ProgramReport>,
    pub backlog: Vec<Backlog>,
    /// What the owner of the query's subject knows of it, if that shard is here.
    pub outcome: Option<Outcome>,
}

/// Since this life began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Finished here.
    pub tasks: u64,
    pub calls: u64,
    pub errors: u64,
    pub crashes: u64,
    /// Living copies that the shards led here have lost: for being slow, or to make way for better placed ones.
    pub copies_dropped: u64,
    /// How often a caller was told to wait, because what it submits is backing up.
    pub held_back: u64,
    /// From handing a step to a worker that is free until its result is back, less the time that it ran.
    /// Waiting for a core, and saves that precede a read, are not in it.
    pub overhead: Histogram,
    /// A sample of the time from sending a batch of the log until every copy has it.
    pub saves: Histogram,
}

/// The blobs that a node exchanges with others. Counts are since this life began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Transfers {
    pub sending: Direction,
    pub receiving: Direction,
    /// Received, but had arrived before, or belonged to a download that had to start again.
    pub repeated_bytes: u64,
    pub congestion: Congestion,
}

/// What a node knows of its link, for those who can choose to send less.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Congestion {
    /// For most of the last second or so, one direction had all that it could carry.
    pub is_congested: bool,
    /// In the worse direction.
    pub queueing: Duration,
    /// How fast recent checkpoints reached all of their replicas.
    pub checkpoint_bytes_per_s: Option<u64>,
}

/// One direction of a node's link.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Direction {
    /// In the order of [`crate::Purpose::ALL`].
    pub moved_bytes: [u64; 3],
    /// Could move now, but for flow control.
    pub waiting_bytes: u64,
    /// This and the rest leave out nodes on the same machine.
    pub window_bytes: u64,
    /// How much longer than its path's quickest a piece has lately taken.
    pub queueing_us: u64,
    /// For how long the link has had all that it could carry.
    pub busy_us: u64,
}

/// What this incarnation has seen of one driver's work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProgramReport {
    pub driver: CallerId,
    /// Only the node that the driver first came to knows this.
    pub name: Option<String>,
    pub first_at_us: u64,
    pub last_at_us: u64,
    pub functions: Vec<(String, Finished)>,
}

/// The runs of one function that have ended on a node, without replays.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Finished {
    pub succeeded: u64,
    pub failed: u64,
    pub took_us: u64,
}

/// The tasks or calls of one function that a shard has, and that have not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backlog {
    pub driver: CallerId,
    pub function: String,
    /// In a long queue, this is estimated from a sample.
    pub unfinished: u64,
    /// Those of them that a worker has.
    pub running: u64,
}

/// What a client tells its node, only for watchers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Remark {
    Raised {
        function: String,
        cause: String,
        traceback: String,
    },
    /// From a driver: what its program is called.
    Name(String),
    /// From a worker: it is of a submitted job, so what it writes to its descriptors is to be kept.
    OfJob,
}

/// One run of a task or a call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub task: TaskId,
    pub function: String,
    pub worker: u32,
    /// When the node heard that it had ended.
    pub at_us: u64,
    pub took_us: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incident {
    pub at_us: u64,
    pub subject: Subject,
    pub what: What,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    Node(NodeId, Incarnation),
    Shard(ShardId),
    #[serde(rename = "Job")]
    WorkItem(TaskId, String),
    Blob(ObjectId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum What {
    Joined,
    Died,
    Left,
    /// Its tables were rebuilt on this node.
    TakenOver {
        #[serde(rename = "jobs")]
        work_items: u64,
        took_us: u64,
    },
    Panicked(String),
    CopiesShort,
    CopiesRestored {
        took_us: u64,
    },
    Crashed,
    /// Sent on from a node that had died or was leaving.
    Rescued {
        to: NodeId,
    },
    Started,
    /// The actor has its state again.
    Restored {
        replayed: u64,
        took_us: u64,
    },
    Failed(String),
    Rebuilt,
    /// Work like this is backing up, and its callers on this node have begun to be held back.
    HeldBack,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorGroup {
    pub function: String,
    pub cause: String,
    pub count: u64,
    /// Of the latest.
    pub at_us: u64,
    pub traceback: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Print {
    pub at_us: u64,
    pub source: String,
    pub text: String,
}

/// A task, a call or an actor that has not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkItemReport {
    pub id: ObjectId,
    pub label: String,
    pub driver: CallerId,
    pub callee: Option<ActorId>,
    /// A call has none.
    pub demand: Option<Demand>,
    pub state: State,
    pub crashes: u32,
    pub has_savepoint: bool,
    pub worker: Option<SessionId>,
    /// Of that worker. The runtime fills it in.
    pub pid: Option<u32>,
    #[serde(rename = "vitals")]
    pub stats: Option<ActorStats>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    AwaitingArgument(ObjectId),
    FetchingArgument(ObjectId),
    /// A call that is behind this one or, with `None`, waits for its actor to be ready.
    Behind(Option<TaskId>),
    /// For resources, here or on another node.
    Queued,
    AwaitingWorker,
    Running {
        for_us: u64,
    },
    /// It is running, but inside a get or a wait.
    Blocked {
        on: ObjectId,
        for_us: u64,
    },
    /// An actor that is busy with this call.
    Serving(TaskId),
    Replaying {
        left: u64,
    },
    Idle,
    /// An idle actor that has no worker or resources, since its driver is out of touch.
    Suspended,
    Dead(String),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActorStats {
    pub name: Option<String>,
    pub restarts: u32,
    /// `None` unless it has taken or loaded one in its present worker.
    pub checkpoint_age_us: Option<u64>,
    /// The steps since its checkpoint, and how long they took. A recovery would take about as long.
    pub replay_steps: u64,
    pub replay_us: u64,
    /// About how much its log keeps for that replay: arguments, inputs, and the values that its steps made or read.
    pub kept_bytes: u64,
    pub restores_from: Origin,
}

/// Where an actor's recovery would begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Origin {
    #[default]
    Constructor,
    Pickle,
    /// An image of its process, between two calls.
    Snapshot,
    /// The middle of a call.
    Savepoint,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Pending,
    Finished,
    Failed(String),
    /// Nothing holds it, or it never was.
    Forgotten,
}
