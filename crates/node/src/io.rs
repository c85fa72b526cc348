//! Everything that passes between a [`crate::Node`] and whatever drives it.

use std::net::SocketAddr;

use upwell_protocol::events::LogEvent;
use upwell_protocol::session::{Finish, Notice, Reply, Request};
use upwell_protocol::{
    BlobId, CallerId, ClusterConfig, Command, DiskOp, DiskSpace, Message, NodeInfo, PartialBlob, Peer, Piece, Purpose,
    SessionId, TaskId, Variables, Volume,
};
pub use upwell_store::copies::Limits;

use crate::{AppendJob, AppendOutcome, AppendTarget, Recording, Replay, Replayed};

#[derive(Clone, Debug)]
pub struct Config {
    pub info: NodeInfo,
    /// Founds a cluster with this cluster config, unless the disk shows that the node already belongs to one.
    pub found: Option<ClusterConfig>,
    /// Any nodes of the cluster to join.
    pub contacts: Vec<SocketAddr>,
    pub seed: u64,
    pub limits: Limits,
    /// Whether a worker that is replaying can be put ahead of the others on its machine.
    pub replays_go_first: bool,
    /// Its workers submit and read with no wait for the log, behind their output gates.
    pub workers_run_ahead: bool,
}

#[derive(Debug)]
pub enum Input {
    Message {
        from: Peer,
        message: Message,
    },
    /// A signal has asked the process to end. It drains first, as far as it can.
    Terminate,
    /// A connection to this address was refused, by its machine or by a firewall. A mere reset or silence is not this.
    Refused(SocketAddr),
    /// Where the names that this node was told to join lead now.
    Contacts(Vec<SocketAddr>),
    /// That node is alive, but in too long a turn to answer.
    Busy(Peer),
    /// A connection to this address broke, so recent messages may be lost.
    Disconnected(SocketAddr),
    Synced {
        volume: Volume,
        ticket: u64,
    },
    Replayed(Replayed),
    /// At the start, and whenever it differs from what the node was last told. Until then, the disk has no limit.
    DiskSpace(DiskSpace),
    /// Whenever it changes.
    MemoryPressure(MemoryPressure),
    /// Now and then: how many bytes of the machine's memory recovered actors may take.
    RoomForRecoveries(u64),
    /// Now and then: how much of its busy cores' time the machine's hypervisor has lately given to others.
    Steal {
        percent: u8,
    },
    /// Some file of the log no longer has what was written to it.
    LogDamaged,

    /// This many bytes are now on this node, from a client or a copy. They stay until they are removed. If the blob was
    /// here already, it keeps the bytes that it had.
    BlobStored(BlobId, u64),
    /// The piece's bytes are in its partial blob, which is made if need be.
    PieceArrived(Box<Piece>),
    /// A connection broke in the middle of a piece, for which this partial blob may have been made.
    PieceBroke(PartialBlob),
    /// Answers [`Output::SendPiece`], once the other node has the piece or the connection has broken.
    PieceSent {
        ticket: u64,
        has_arrived: bool,
    },
    BlobReplicated(BlobId),
    BlobPersisted(BlobId),
    /// The bytes turned out to be damaged, and have been removed.
    BlobDamaged(BlobId),

    /// Answers one [`Output::StartWorker`].
    WorkerStarted(SessionId, Variables),
    /// Why workers that were asked for do not come. It is repeated while that lasts.
    NoWorkers(String),
    DriverArrived {
        session: SessionId,
        resume: Option<CallerId>,
    },
    Request {
        session: SessionId,
        request: Request,
    },
    /// The session ended. `for_good` if its process is known to have died. A worker is gone either way, but without
    /// `for_good` the runtime ended it through no fault of its own.
    Closed {
        session: SessionId,
        for_good: bool,
    },
    /// Comes before the news of that worker's death.
    KilledForMemory(SessionId, MemoryKill),
    /// As [`Input::Closed`] for good, with what is known of how it came about.
    WorkerDied {
        session: SessionId,
        /// By its exit status.
        is_own_doing: bool,
        left_replies_unread: bool,
        last_result: Option<Box<LastResult>>,
    },
    /// What a worker has written to its descriptors, or how it has ended.
    Notice {
        driver: CallerId,
        notice: Notice,
    },
    /// Answers [`Output::Append`].
    Appended(AppendTarget, AppendOutcome),

    Command(Command),
}

#[derive(Debug)]
pub enum Output {
    /// Best effort. Never addressed to this node itself.
    Send {
        to: SocketAddr,
        message: Message,
    },
    Disk(Volume, DiskOp),
    /// Run this on another thread, and answer with [`Input::Replayed`].
    Replay(Replay),

    /// The bytes are in `from`, or else in the whole blob. The receiver gets [`Input::PieceArrived`].
    SendPiece {
        to: SocketAddr,
        ticket: u64,
        from: Option<PartialBlob>,
        piece: Box<Piece>,
    },
    /// More has come of a blob that is to be persisted, so its file may be written that far. No input follows.
    DraftBlob(PartialBlob, Purpose),
    /// All of its pieces have come, and from now on it is the blob. No input follows.
    CompleteBlob(PartialBlob),
    DropPartial(PartialBlob),
    /// Write the blob to disk and sync it. Answered by [`Input::BlobPersisted`], unless it is removed first.
    PersistBlob {
        blob: BlobId,
        purpose: Purpose,
    },
    /// The same, for an awaited blob. [`Input::BlobReplicated`] may come first, once the next life would find the blob
    /// unless the power fails.
    ReplicateBlob(BlobId),
    /// Store the bytes of `from` under the name `to` as well. Answered by [`Input::BlobStored`].
    CopyBlob {
        from: BlobId,
        to: BlobId,
    },
    /// From memory and from disk. Loans and pieces that are under way run to their end.
    RemoveBlob(BlobId),

    /// Always answered by [`Input::WorkerStarted`], however many tries that takes.
    StartWorker(Variables),
    Reply {
        session: SessionId,
        reply: Reply,
    },
    /// Ends the session once its replies are out, and kills its process if it is a worker. No input follows from it.
    Close(SessionId),
    /// Kills a worker, but hears it out: all that it has written follows, and then [`Input::Closed`], not for good.
    Dismiss(SessionId),
    /// The worker's work item is over for good, so what it has started in a process group of its own may outlast it.
    SpareSetApart(SessionId),
    /// The worker should go ahead of the others on its machine for a moment.
    Favour(SessionId, Favour),
    Append(Box<AppendJob>),
    /// No step may defer appends to the file now, so it need not be open for writing.
    EndRun(AppendTarget),

    /// Keep this, and the bytes of its blobs, for a debugger. No input follows.
    Keep(Box<Recording>),
    /// Something that has happened to the cluster, for the node's log.
    Event(Box<LogEvent>),
    /// A line for the node's operator.
    Log(String),
    /// The same, about a panic that the node has caught and outlived.
    Panicked(String),

    /// This life is over, because the cluster has moved on without it. Kill the workers, end every session, and start
    /// again from the disk as a new incarnation.
    Restart {
        reason: String,
    },
    /// Keep these in the machine's memory for the next life, in place of the last. Do so before all that follows.
    Watermarks(bytes::Bytes),
    /// As [`Output::Restart`], but the node had gone on from an old disk, and nothing that it has may be used again.
    /// Between the two lives, set its log and its blobs aside, and only then give the coordinator these files.
    Disown {
        reason: String,
        coordinator: upwell_protocol::Files,
    },
    /// Answers [`Command::Drain`] or [`Input::Terminate`]: the process should end, and `outcome` says how far the
    /// handover got.
    Exit {
        outcome: String,
    },
}

/// What a dead worker's [will](upwell_protocol::session::Will) has come to. Its blob has been stored.
#[derive(Debug)]
pub struct LastResult {
    pub step: TaskId,
    pub finish: Finish,
    /// Otherwise it has crashed, and this counts only if the step is not to be tried again.
    pub has_exited: bool,
    /// For its job's entry, if it counts.
    pub notes: Vec<upwell_protocol::jobs::JobNote>,
}

#[derive(Clone, Debug)]
pub struct MemoryKill {
    pub peak_bytes: u64,
    /// The kernel has counted it. Otherwise all that is known is that the worker was large, and was killed.
    pub is_certain: bool,
    /// The other workers that take much, if it is certain.
    pub rivals: Vec<SessionId>,
}

/// What the node's memory means for those who add to a backlog that is longer than [`Limits::backlog`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryPressure {
    #[default]
    None,
    /// Some of its heap is only on disk. They are slowed.
    Swapping,
    /// It could not grow as it may have to, in memory or on disk. They are stopped.
    Exhausted,
}

/// Why a worker goes ahead of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Favour {
    /// It is redoing lost work.
    Replay,
    /// Many wait for it.
    Awaited,
    /// It is about to fork the writer of an image for which its siblings wait.
    Reference,
    /// It is taking long over one thing.
    Straggler,
}
