//! What a driver or a worker says to its node, and hears back. A session is ordered and loses nothing while it lasts.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::appends::{Append, Appended, Receipt};
use crate::jobs::{JobNews, JobNote, Stream};
use crate::metrics::Measures;
use crate::watch::Remark;
use crate::{
    BlobId, CallerId, Cancel, Digest, Duration, Failure, NodeId, NodeInfo, ObjectId, Peer, Resources, ShardId, Spec,
    TaskId, Value, Yield,
};

/// No [`Reply::Values`] has more, so that none is too large for a frame.
pub const VALUES_PER_REPLY: usize = 8192;
/// Lets a `get` with no time to wait fetch a large value that is ready on another node.
pub const FETCH_ALLOWANCE: Duration = Duration::from_secs(1);

/// Whether one of these may fail while another is still to come. One task's results come together.
pub fn is_race(objects: &[ObjectId]) -> bool {
    objects.iter().any(|object| object.task != objects[0].task)
}

/// One line of control within a step: its own, that of a thread which it started, or a piece of work that it gave to a
/// pool. Input streams race, so each finds its own part of the step's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InputStream {
    /// The same in every attempt.
    pub id: u64,
    /// It may take its work from a common source, and so do in one attempt what another such input stream did in the
    /// last.
    pub shares_work: bool,
}

impl InputStream {
    pub const MAIN: InputStream = InputStream { id: 0, shares_work: false };
}

/// In a re-run that goes on after it has differed, a call that matches nothing takes the place of a logged one from the same site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallSite {
    /// Stands for an actor's method, or a class, and for the stack from which it was called.
    pub stack: u32,
    /// Nothing reads it. It is 0 since format 38.
    #[serde(rename = "subject")]
    pub match_key: u16,
}

/// A worker starts no task of a [`Reply::DispatchBatch`] later than this, and keeps no result back for longer.
pub const DISPATCH_BATCH_LIFETIME: Duration = Duration::from_millis(1);
/// The same after a [`Reply::Unhurried`].
pub const UNHURRIED_BATCH_LIFETIME: Duration = Duration::from_millis(12);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Rises with each request of a caller, from 1, across reconnections. Replies quote it.
    pub number: u64,
    /// The task or call on whose behalf this is asked. That step's history then records the request, and holds
    /// whatever it names until the step can no longer be replayed. With `None`, the caller's own lease holds it,
    /// until [`Op::Release`].
    pub within: Option<TaskId>,
    /// Asks for a [`Reply::Saved`], or a [`Reply::Replicated`].
    pub confirm: bool,
    pub op: Op,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Op {
    /// `digest` covers all that makes this the same submission on a replay: the code's meaning (but not the ID under
    /// which this process put it), the target, the arguments and the refs. It is ignored without `within`.
    Submit {
        spec: Arc<Spec>,
        digest: Digest,
        site: Option<CallSite>,
    },
    /// Creates `id.result(0)`.
    Put {
        id: TaskId,
        value: Value,
        digest: Digest,
        kind: PutKind,
    },
    /// Takes a hold on objects whose IDs came from inside a value, or from outside the engine. A step need not do this
    /// for refs inside its arguments or inside values that it reads, since those outlive it anyway.
    Hold(Vec<ObjectId>),
    /// Gives up the lease's hold. A lease holds an object once, however often it was taken.
    Release(Vec<ObjectId>),
    /// The ID is about to be written down, so keep the object for the retention period.
    Pin(ObjectId),
    /// Does nothing to a submission that has ended, so it may be repeated, and no history records it.
    Cancel(Cancel),
    /// The reader of a paced stream has taken this many items. It may be repeated too.
    Consume {
        task: TaskId,
        count: u32,
    },
    /// Does nothing, to be confirmed.
    Flush,

    /// Answered by [`Reply::Values`] once all are sealed. A step gives up its CPU meanwhile.
    ///
    /// If they are [a race](is_race), and one is an error while others keep it waiting, the answer is an empty
    /// [`Reply::Ready`]. That shows nothing, so no history records it: the reader goes on with a wait `until_error`.
    Get(Vec<ObjectId>),
    /// Answered by [`Reply::Ready`]. A `get` with a timeout is a wait for all, and then a get.
    Wait {
        objects: Vec<ObjectId>,
        count: u32,
        timeout: Option<Duration>,
        /// For a wait for all. If they are not all ready, the answer is one that is an error, or else none.
        until_error: bool,
        /// For a wait for all. They count as ready only once their blobs are on this node, for which it is given at
        /// least [`FETCH_ALLOWANCE`].
        fetches: bool,
    },
    /// Answered by an empty [`Reply::Ready`] once fewer than this many of the shard's submissions are unfinished, or
    /// else after a while, since they may be waiting for this very caller. But if they fill the node's memory, not
    /// before the caller's last one has finished. A step gives up its CPU meanwhile.
    AwaitRoom {
        below: u64,
    },
    /// The get or wait with this number is no longer wanted. Its answer may already be on the way.
    Abandon(u64),
    /// Answered by [`Reply::Cluster`].
    Describe,
    /// Answered by a [`Reply::Ready`], which is empty unless this is an unfinished call that was made in this shard.
    IsCall(TaskId),

    /// The next submissions, puts and waits of the step `within` come from this input stream.
    #[serde(rename = "Branch")]
    InputStream(InputStream),
    /// The next submission, if it is a call on the lease, keeps its place among those of this task, which has ended.
    Follow(TaskId),
    /// More of what the step `within` has read from clocks and the like. It goes ahead of all that may depend on it.
    /// Only a worker knows what the bytes mean.
    Inputs {
        piece: Bytes,
        /// It goes ahead of a write to a file, and not of an output. It is dropped if the worker crashes before more
        /// come, since code often leaves a file to tell its next attempt that the last one failed.
        is_provisional: bool,
        /// If it is provisional: the step's latest change is to a *marker*, a file that may tell it that it has run
        /// before.
        has_marker: bool,
    },
    /// The step `within` is about to run, if [`Run::is_announced`], or a concurrent actor's call is. Without `within`,
    /// a restore is. A worker may be dead before it is sent anything, and its death counts only against what has begun.
    Begin,
    /// The worker is ending its own process, by an exit or a fault of the thread that acts for `within`.
    Dying,
    /// The step `within` is over.
    Finish(Finish),
    /// The step `within` has more for its stream.
    Yield(Yield),
    /// The step `within` is cancelled or void, and has not begun. It never will.
    Withdraw,
    /// How an actor's threads and coroutines have taken turns since it last said. It says so before anything else.
    Turns(Bytes),
    /// This concurrent actor cannot repeat the order in which its calls took effect, which explains a replay that
    /// differs. Within a step, that may have differed. If its work item has an output snapshot in reserve, it goes on
    /// from that instead.
    Unsure,
    /// This deterministic task's results rest on something that its lineage lacks, so they are to be copied.
    Unrepeatable,
    /// This worker wants no more tasks, and is to be ended once it has finished those that it has.
    Retire,
    /// This worker has loaded code that its latest order must not run with. It is ended at once, and what it was given
    /// goes to another at no cost in retries.
    Outdated,
    /// The tasks that follow `within` in its dispatch batch will not be run here.
    Decline,
    /// Answers [`Reply::Checkpoint`]. There is no `state` if the actor cannot be saved just now.
    Checkpoint {
        state: Option<Value>,
        took_us: u32,
    },
    /// The worker has captured its state as it is at this point among its requests, and goes on while that is written.
    /// With `within` it is a *savepoint*, in the middle of that step. Without, it is an image of an actor's process
    /// between two steps. A worker has one under way at most.
    BeginCheckpoint,
    /// Follows each [`Op::BeginCheckpoint`], with `None` if it has come to nothing. Answered by
    /// [`Reply::Checkpointed`].
    EndCheckpoint(Option<Box<Capture>>),
    /// This machine lacks something that the image in its [`Reply::Restore`] needs. If the work item may run elsewhere
    /// the worker is ended, and this life of the node is not tried again. With no node left to try, the work item falls
    /// back on the history behind its image, if that has been kept.
    Unfit,
    /// The actor cannot be saved, but its process has no handle to it.
    /// So those in its finished calls need not keep it alive.
    Disown,
    /// This worker has dropped its last handle to each of these actors, so what it has run need not keep them alive.
    /// The other objects are values that it has seen those handles in, and has no ref to either.
    LetGo(Vec<ObjectId>),
    /// Answers [`Reply::Restore`].
    Restored,
    /// The actor that this worker hosts ends for good, say because its constructor raised. Before
    /// [`Op::Restored`] it is the checkpoint that has failed, and a work item that has the history behind that goes on.
    Exit {
        reason: String,
    },
    Notify {
        driver: CallerId,
        notice: Notice,
    },
    /// Unlike a notice, this is saved, and a program is told once for each key.
    Warn {
        driver: CallerId,
        warning: Warning,
    },
    /// The step `within` is being replayed, and its worker has found that it is not going as it did.
    Diverge {
        reason: String,
    },
    Remark(Box<Remark>),
    /// The step `within` has raised. Its node is to keep all that it was given, for a debugger, under this name.
    KeepRecording {
        name: String,
    },
    /// The actor that this worker is to host had these GPUs before, and takes them in place of its own if they are
    /// free. Answered by a [`Reply::Ready`] with all of the node's GPUs, and first those that the actor then has.
    KeepGpus(Vec<u32>),
    /// Accepts [`Reply::OfferEviction`]. If the read with this number is still open, the worker is ended.
    #[serde(rename = "AcceptDormancy")]
    AcceptEviction(u64),
    /// It takes the place of any earlier one. Only the runtime reads it.
    #[serde(rename = "Will")]
    ExitRecord(Box<ExitRecord>),
    /// The step `within` is about to use an input of this many bytes. It waits for room as that would, and is answered
    /// by an empty [`Reply::Ready`]. If there is none, and the step cannot be left out of a replay, by a
    /// [`Reply::Stuck`].
    MayRecord(u64),
    /// The worker's whole process as it was once it had made the requests that follow. Answered by
    /// [`Reply::OutputSnapshot`].
    #[serde(rename = "Cut")]
    OutputSnapshot(Box<OutputSnapshot>),
    /// What follows comes with no output snapshot, so until the next one the work item could be recovered only by a
    /// replay.
    Uncover,
    /// The worker is writing a whole image, and would rather store what differs from one of a process of this `kind`.
    /// Answered by a [`Reply::Identity`] with the base that such processes share, which is the one `proposed` if there
    /// is none, or by an empty [`Reply::Ready`] while another worker is making it.
    FindReference {
        kind: Digest,
        proposed: TaskId,
    },
    /// The step's replay has read something afresh, so nothing excuses a call that differs.
    ReadAfresh,
    /// As [`Op::Describe`], but nobody is asked what is free. That takes a message to an eighth of all nodes.
    ListMembers,
    /// As [`Op::ListMembers`], but answered only once the node is sure to have heard of all that have joined by now.
    ListLatestMembers,
    /// What follows needed an output snapshot, and has none for this reason. So no recovery is sure to agree with it.
    Inexact(String),
    /// The task is about to die of a fault, and has logged only changes. To forget them would just make them again.
    KeepInputs,
    /// A task's replay has read a cancellation. If that has spread from its own, this is where it had been waiting.
    ReadCancellation,
    /// The actor has come to need [a last step](TaskId::shutdown_hook), though its class may have no hooks.
    #[serde(rename = "ExpectFarewell")]
    ExpectShutdownHook,
    /// Answered by [`Reply::SavedAsOf`]. Unlike a confirmation it overtakes what waits for an output snapshot, and
    /// calls for none.
    AwaitSave,
    /// The node is to make this append, once it is saved. It has inputs unless it is no step's. Answered by
    /// [`Reply::Appended`], but of those that are deferred only the last to each file, ahead of a [`Reply::SavedAsOf`].
    Append(Box<Append>),
    /// The worker has synced the file since it was given this, and is closing it. So does the node, before it serves
    /// any request that could show that.
    Synced(Receipt),
    /// The step `within` is about to make a change again, or to make up what has been lost. If it is open it fails, and
    /// its worker is heard no more, unless it has [asked to go on](crate::OnDivergence::GoOn).
    Repeat {
        reason: String,
    },
    /// What the worker holds back needs an output snapshot, and has long had none for this reason. Its running steps
    /// are to fail.
    Obstructed(String),
    /// A change to a file has failed that the step had looked at before its process was restored. If that has gone back
    /// to a waypoint, the lost run has changed the file, and an earlier waypoint is to be tried.
    StaleLook,
    /// The step `within` has made a change that would show if it were made twice, such as an append or a commit. If the
    /// step keeps crashing, it fails rather than forget that.
    HasChanged(When),
    /// As [`Op::Unfit`], but that node has what the image needs, so the work item is to prefer it from now on.
    UnfitBut(NodeId),
    /// Native code of the step `within` is about to append to a file. If an attempt that crashed has made that append,
    /// this is an [`Op::Repeat`].
    WillAppend(NativeAppend),
    /// It has done so, or its replay has passed over that.
    HasAppended(NativeAppend),
    /// Follows each [`Op::Restored`] of an engine that knows [`Reply::Unsaved`]. An image may hold an older one.
    KnowsLead,
    /// The worker is installing what the step `within` needs, which may take minutes, and will then give way to
    /// another or fail the step. Until then the step needs no core, and tasks with its [`Variables`](crate::Variables)
    /// need no worker.
    Preparing,
    /// The worker has gone on from a result with these bytes, which its actor has handed it directly. Nothing after this
    /// is served until the result has come. If it is any other, the worker is ended, at no cost in retries.
    Hinted {
        object: ObjectId,
        digest: Digest,
    },
    /// Answered by a [`Reply::Ready`], which is empty unless a submission with this digest is the next of its callee
    /// that a replay has to repeat.
    IsNextInHistory(Digest),
    /// As [`Op::Synced`], of a file that it keeps open.
    SyncedOpen(Receipt),
    /// Native code of the step `within` has written to a stored value, and the worker is dying of that. The step fails
    /// with no retry.
    WroteToValue,
    /// The step is about to get the exception of its cancellation. What it submits from here on is its cleaning up.
    Interrupted,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NativeAppend {
    /// A digest of the file's inode and birth.
    pub file: u64,
    /// It counts the step's appends to that file from 1.
    pub number: u64,
    /// The file's, at this moment.
    pub size_bytes: u64,
}

/// Of an [`Op::HasChanged`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum When {
    /// Since the last output snapshot. Work with no snapshots does not say so.
    Now,
    /// Its replay has just passed over it.
    Replayed,
    /// It is about to die, and the change may lie before its savepoint.
    Ever,
    /// But it keeps its progress in a file, which it reads ahead of all such changes. So it may forget them after all.
    Resumable,
}

/// A link of a work item's *chain*: an image of its process, and then a delta for each batch of outputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputSnapshot {
    /// So many of the next requests enter the log together with it, or not at all. A process that is restored from it
    /// therefore knows that they have taken effect, under the IDs that it proposed.
    pub requests: u32,
    pub state: Value,
    /// It is a whole image, and replaces the chain that there was.
    pub is_base: bool,
    /// The objects that the process has refs to: all of them, or else those that the chain does not hold yet.
    pub holds: Vec<ObjectId>,
    pub has_all_holds: bool,
    /// The steps that the process is in the middle of.
    pub begun: Vec<TaskId>,
    /// A replay may do better, so this is used only if that differs.
    pub is_reserve: bool,
    /// It is only a precaution. If no room for it comes, the outputs leave without it and their steps do not fail.
    pub is_optional: bool,
}

/// How a submitted script's node is to finish its step, if its process exits or has crashed for the last
/// time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExitRecord {
    pub step: TaskId,
    /// Of the result. Its first buffer is the exit status, or for a crash 1 and the signal. The others are the output.
    pub pickle: Bytes,
    pub refs: Vec<ObjectId>,
    /// An ID that is kept for the result.
    pub blob: BlobId,
    pub checkpoint: Option<Value>,
    pub spools: [Spool; 2],
}

/// Two of a worker's descriptors. One stream of its output is in the file from `offset` on, and then in the pipe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spool {
    pub pipe: i32,
    pub file: i32,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PutKind {
    Value,
    /// The arguments of a submission that follows, which were too large for it. Nothing else will be given the ref.
    Arguments,
    /// Its process will go on using it whether or not it was refused, so it is not refused if it is inline.
    Code,
    /// Something large that the step `within` has read. Its inputs name it, and it has no place in its history. A
    /// replay cannot do without it, so it waits for room.
    Input,
    /// The same, from a file that the step does not write. If it is refused, a replay reads the file anew.
    File,
}

impl Op {
    /// Whether a driver must keep this until it is saved, to repeat it after reconnecting.
    pub fn is_logged(&self) -> bool {
        matches!(
            self,
            Op::Submit { .. }
                | Op::Put { .. }
                | Op::Hold(_)
                | Op::Release(_)
                | Op::Pin(_)
                | Op::Cancel(_)
                | Op::Consume { .. }
        ) || self.is_kept_notice()
    }

    /// Whether it is for people to read, and yet enters the log.
    pub fn is_kept_notice(&self) -> bool {
        matches!(
            self,
            Op::Notify { notice: Notice::Job(_) | Notice::Measured(_) | Notice::MeasuredOnce(..), .. }
                | Op::Warn { .. }
        )
    }

    /// Whether this may make a lasting difference that depends on its step's inputs.
    pub fn is_output(&self) -> bool {
        matches!(
            self,
            Op::Submit { .. }
                | Op::Put { .. }
                | Op::Cancel(_)
                | Op::Wait { .. }
                | Op::Yield(_)
                | Op::Turns(_)
                | Op::LetGo(_)
                | Op::Finish(_)
                | Op::KeepRecording { .. }
        )
    }

    /// Whether it shows nothing to other work, so that a process may go back to an output snapshot from before it.
    pub fn is_quiet(&self) -> bool {
        match self {
            Op::Turns(_) | Op::Put { kind: PutKind::Input | PutKind::File, .. } => true,
            Op::Pin(_) | Op::Consume { .. } | Op::Withdraw | Op::Exit { .. } => false,
            Op::Checkpoint { state: Some(_), .. } | Op::HasChanged(When::Now) => false,
            _ => !self.is_output(),
        }
    }

    /// Visits each object that the node must know of to carry this out, but for actors.
    pub fn for_each_named(&self, mut visit: impl FnMut(ObjectId)) {
        match self {
            Op::Submit { spec, .. } => spec.holds().for_each(visit),
            Op::Put { value, .. } | Op::Checkpoint { state: Some(value), .. } => value.holds().for_each(visit),
            Op::Hold(objects) | Op::Get(objects) | Op::Wait { objects, .. } => objects.iter().copied().for_each(visit),
            Op::Pin(object) | Op::Hinted { object, .. } => visit(*object),
            Op::EndCheckpoint(capture) => {
                capture.iter().flat_map(|it| it.values()).flat_map(Value::holds).for_each(visit)
            }
            Op::Finish(finish) => {
                finish.results.iter().chain(&finish.checkpoint).flat_map(Value::holds).for_each(visit)
            }
            Op::OutputSnapshot(output_snapshot) => {
                output_snapshot.state.holds().chain(output_snapshot.holds.iter().copied()).for_each(visit)
            }
            Op::Cancel(cancel) => visit(cancel.task.result(0)),
            Op::Yield(yielded) => yielded.item.iter().flat_map(Value::holds).for_each(visit),
            Op::Consume { .. }
            | Op::IsCall(_)
            | Op::IsNextInHistory(_)
            | Op::FindReference { .. }
            | Op::KeepGpus(_)
            | Op::MayRecord(_)
            | Op::InputStream(_)
            | Op::Follow(_)
            | Op::Inputs { .. }
            | Op::Withdraw
            | Op::Turns(_)
            | Op::Begin
            | Op::Dying
            | Op::KeepInputs
            | Op::ReadCancellation
            | Op::Unsure
            | Op::ReadAfresh
            | Op::Unrepeatable
            | Op::Retire
            | Op::Outdated
            | Op::Preparing
            | Op::Release(_)
            | Op::Flush
            | Op::AwaitRoom { .. }
            | Op::Abandon(_)
            | Op::AcceptEviction(_)
            | Op::ExitRecord(_)
            | Op::Describe
            | Op::ListMembers
            | Op::ListLatestMembers
            | Op::Remark(_)
            | Op::KeepRecording { .. }
            | Op::Restored
            | Op::BeginCheckpoint
            | Op::Unfit
            | Op::UnfitBut(_)
            | Op::ExpectShutdownHook
            | Op::Append(_)
            | Op::Synced(_)
            | Op::SyncedOpen(_)
            | Op::AwaitSave
            | Op::KnowsLead
            | Op::Disown
            | Op::LetGo(_)
            | Op::Decline
            | Op::Uncover
            | Op::Inexact(_)
            | Op::Obstructed(_)
            | Op::StaleLook
            | Op::WroteToValue
            | Op::Interrupted
            | Op::Checkpoint { state: None, .. }
            | Op::Exit { .. }
            | Op::Warn { .. }
            | Op::Diverge { .. }
            | Op::Repeat { .. }
            | Op::HasChanged(_)
            | Op::WillAppend(_)
            | Op::HasAppended(_)
            | Op::Notify { .. } => {}
        }
    }
}

/// What an actor's history has come to, for a worker that weighs an image against it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// It is long, or keeps much alive, however little the processor has had to do. If the actor is leaving, it has
    /// been too much to keep, so that only an image can bring the actor back.
    pub is_heavy: bool,
    /// The actor is about to move, and would have to replay it.
    pub is_leaving: bool,
    /// The other actors that it keeps alive.
    pub handles: Vec<ObjectId>,
}

/// What a checkpoint that was begun earlier has come to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Capture {
    /// It has refs to all that the work item may yet use, since what the history held is given up.
    pub state: Value,
    /// A large part that later checkpoints may share. It becomes an object on the worker's lease, as if it were put.
    pub base: Option<(TaskId, Value)>,
    /// What it covers could not be replayed, and so is no use as a retained log.
    pub is_unrepeatable: bool,
}

impl Capture {
    pub fn values(&self) -> impl Iterator<Item = &Value> {
        self.base.iter().map(|(_, value)| value).chain([&self.state])
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finish {
    /// One for each of the spec's `returns`, but none for a constructor. Left empty if [`Run::finished`].
    pub results: Vec<Value>,
    /// Of all the results together. A replayed call is checked against it. Tasks may leave it at its default.
    pub digest: Digest,
    /// The actor's state after this step, saved together with the results. A nondeterministic constructor has one if it
    /// can.
    pub checkpoint: Option<Value>,
    /// How long the step took in its worker.
    pub took_us: u32,
    /// How much of that a replay would have to spend again, given a core of its own. Tasks may leave it at zero.
    pub work_us: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The first reply of a session. The caller names things `TaskId { caller, position }`, each position once.
    /// A returning driver repeats its logged requests with numbers above `applied`, then a [`Op::Flush`], and its open
    /// gets and waits. If `applied` is below a logged request that was confirmed, its lease has expired.
    Welcome {
        caller: CallerId,
        node: NodeId,
        applied: u64,
        /// Whether the cluster saves anything, and so whether a confirmation is worth waiting for.
        saves: bool,
        /// The founder's, by a wall clock that counts from the boot of this node's machine.
        boot: Option<crate::Boot>,
    },
    /// Instead of a welcome: the driver's shard is at this node or, with `None`, nowhere just now. The session ends.
    Redirect(Option<Peer>),
    /// The session ends, for this reason, and its caller is not to come back.
    Terminated(String),

    /// The put or submission with this ID has taken no effect, and its results are this failure. It comes before the
    /// confirmation, and only for what no step asked for.
    Refused {
        id: TaskId,
        failure: Failure,
    },
    /// Every request up to this number is saved.
    Saved(u64),
    /// With `memory` durability: every request up to this number is replicated. A driver keeps them until it hears that
    /// they are saved. A worker dies with the log's tail, so it need hear no more, unless it has pinned something.
    #[serde(rename = "Mirrored")]
    Replicated(u64),
    /// Answers each submit and put of a step that is replaying: use `id` in place of the proposed one, and treat it as
    /// saved. Once `replaying` is false, that step's proposals stand and get no such answer.
    Identity {
        number: u64,
        id: TaskId,
        replaying: bool,
    },
    /// In the order asked, up to [`VALUES_PER_REPLY`]. Every blob is on this node.
    Values {
        number: u64,
        values: Vec<Value>,
    },
    /// Indices into the objects asked about: ascending, and at most `count` for a step. Any other reader is told of
    /// all that it could be shown at once.
    Ready {
        number: u64,
        indices: Vec<u32>,
    },
    /// Ends a driver's get or wait that depends on a quarantined shard. The same read may succeed later.
    /// It also refuses an [`Op::MayRecord`].
    Stuck {
        number: u64,
        reason: String,
    },
    /// Small values that the reader may be about to get, and that anyone may be shown. Goes just before a `Ready` to a
    /// reader that is no step, or before the `Values` of one that is getting results in order.
    Previews(Vec<(ObjectId, Value)>),
    Cluster {
        number: u64,
        nodes: Vec<NodeReport>,
        /// All of them: a node that has been forgotten is not listed, but its shard lives on.
        shards: Vec<ShardId>,
    },
    Notice(Notice),
    /// What this process submits is backing up. It should send [`Op::AwaitRoom`] within so many submissions.
    SlowDown {
        after: u32,
    },
    /// Goes ahead of the answer to [`Op::AwaitRoom`] if the backlog is long. Until it asks again, the caller makes
    /// blobs of its arguments, which can spill to disk.
    Crowded,

    /// A worker has one task at a time. An actor's orders (`Run`, `Restore`, `Checkpoint`) are carried out one at a
    /// time, in the order sent.
    Run(Run),
    /// Precedes the [`Reply::Run`] of a nondeterministic step that has run before, as often as its inputs take.
    Replay {
        task: TaskId,
        /// The next part of all that it said in [`Op::Inputs`].
        inputs: Bytes,
        /// It has a history to get through, so a [`Reply::CaughtUp`] will follow unless it is finished.
        has_history: bool,
        /// It keeps ending its own process, and is to find its marker as that is now.
        sees_marker: bool,
        /// How many items its stream has.
        yielded: u32,
        /// The next of those, with their indices, unless they are too many.
        items: Vec<(u32, crate::Fingerprint)>,
    },
    /// Goes ahead of the answer to the request with which the step's replay used up its history, or gave up on it.
    CaughtUp {
        task: TaskId,
        has_diverged: bool,
    },
    /// A call of a replay has been taken for one with other values, so more may differ.
    Differed,
    /// Tasks of one function, for an idle worker to run in order. Each begins as the last finishes, unless the worker
    /// has said [`Op::Decline`], as it must if a task is about to block or [`DISPATCH_BATCH_LIFETIME`] is over. Only
    /// the first has the code among its values. A brief task may be a dispatch batch by itself, which spares it an
    /// [`Op::Begin`].
    #[serde(rename = "Bundle")]
    DispatchBatch(Vec<Run>),
    /// Become this actor, from a checkpoint in place of its constructor. `spec` has no arguments.
    ///
    /// A [`Capture`], of an actor or of a task, goes only to an unused worker, which is sent no step before it has said
    /// [`Op::Restored`]. After a savepoint the first step is the one to go on with, and comes without its arguments. If
    /// any other order comes first, that step has been cancelled, and the worker says [`Op::Outdated`].
    Restore {
        spec: Arc<Spec>,
        checkpoint: Value,
        gpus: Vec<u32>,
        /// The history behind the checkpoint has been kept, so the work item does not depend on it.
        #[serde(rename = "has_fallback")]
        has_retained_log: bool,
    },
    Checkpoint(Backlog),
    /// Says whether the [`Capture`] has taken the place of the history before it, and its base has been made.
    Checkpointed {
        is_kept: bool,
    },
    /// Precedes the replay of an actor that took turns, as often as it takes: what it said in [`Op::Turns`], and which
    /// of those calls will not be run again.
    Turns {
        pieces: Vec<Bytes>,
        skipped: Vec<TaskId>,
    },
    /// The actor's last handle has gone. Its worker cleans up, and exits.
    #[serde(rename = "Farewell")]
    ShutdownHook,
    /// Interrupt this step, or withdraw it. A worker that is computing does not read, so its runtime signals it.
    Cancel(TaskId),
    /// Too many tasks are blocked, this worker's among them, in the read with this number. If its process has nothing
    /// that a re-run would lack or repeat, it says [`Op::AcceptEviction`].
    #[serde(rename = "OfferDormancy")]
    OfferEviction(u64),
    /// A value that the worker's work item holds has handles to these actors inside. The worker may drop it unread, and
    /// is then to name them in an [`Op::LetGo`].
    Carrier {
        value: ObjectId,
        actors: Vec<ObjectId>,
    },
    /// Answers [`Op::OutputSnapshot`], whose requests are served either way. If it is not kept, neither is the chain
    /// before it.
    #[serde(rename = "Cut")]
    OutputSnapshot {
        is_kept: bool,
    },
    /// Precedes the [`Reply::Restore`] of a chain's base, as often as its deltas take. After [`Op::Restored`] the
    /// process goes on with the steps that it had begun, and is sent only the others.
    Deltas(Vec<Value>),
    /// This call has failed. An exception is to be raised in it once it is back where it was. It may precede the call.
    Unwind(TaskId, Unwind),
    /// All that the worker had sent or been told, ahead of its [`Op::AwaitSave`] with this number, is replicated.
    SavedAsOf(u64),
    Appended {
        number: u64,
        outcome: Appended,
    },
    /// The worker may run ahead of the log, behind its output gate. It follows the welcome, and [`Op::KnowsLead`].
    MayRunAhead,
    /// What follows may show what is not saved. Nothing outside may learn of it before an [`Op::AwaitSave`] is answered.
    Unsaved,
    /// What follows may come after appends that are not in their files. They are once an [`Op::AwaitSave`] is answered.
    Appending,
    /// The node has a backlog, so the dispatch batch that follows has [`UNHURRIED_BATCH_LIFETIME`].
    Unhurried,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unwind {
    /// These actors have been let go, so the call is not back until it has dropped their handles.
    pub dropped: Vec<ObjectId>,
    /// If they have been dropped before it begins, it is not to begin.
    pub may_undo: bool,
    /// Earlier workers could not do it, and no other will try.
    pub is_last_try: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// A task, a constructor or a call.
    pub spec: Arc<Spec>,
    /// One for each of `spec.needs`. Every blob is on this node.
    pub values: Vec<Value>,
    /// An earlier attempt left a history: each submit and put must wait for its [`Reply::Identity`].
    pub replaying: bool,
    /// The results are already sealed, and this run only rebuilds the actor's state.
    pub finished: bool,
    /// The step is declared deterministic and all that it rests on is saved, so its submissions need no confirming.
    /// For any other deterministic step this becomes true with its first confirmed request. Nothing rests on it in a
    /// program that runs ahead, where it is true at once.
    #[serde(rename = "implied")]
    pub derivable: bool,
    /// Which of the node's GPUs a task or a constructor has. A process that is given any has run nothing before, and
    /// will run no other work item.
    pub gpus: Vec<u32>,
    /// The step's finish may wait a moment to share a write with the next. A crash would then lose it, and hide which
    /// step was running, so this is never so for a work item that has crashed or that may not be retried.
    #[serde(rename = "unhurried")]
    pub deferrable: bool,
}

impl Run {
    /// Whether its worker says when it begins. The rest are calls that can afford to be taken for begun.
    pub fn is_announced(&self) -> bool {
        !self.deferrable || self.spec.callee().is_none()
    }
}

/// Text for the person running a driver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    Stdout {
        source: String,
        text: String,
    },
    Stderr {
        source: String,
        text: String,
    },
    /// Of a passing state of the cluster. Like a print, it is not saved.
    Warning(String),
    /// A driver that reconnects is sent all of these again.
    Saved(Warning),
    /// For the driver's library, which decides what to show. Only it and workers know what the topics mean.
    Event {
        topic: String,
        text: String,
    },
    /// It is logged, for the shard that lists the driver's job. No client is sent one.
    Job(Box<JobNote>),
    /// It is logged, and stays in that shard. No client is sent one either.
    Measured(Box<Measures>),
    /// The same from an actor's thread that belongs to no call, with a key that a replay repeats.
    MeasuredOnce(u64, Box<Measures>),
}

impl Notice {
    pub fn is_output(&self) -> bool {
        matches!(self, Notice::Stdout { .. } | Notice::Stderr { .. })
    }

    pub fn of_job(news: JobNews) -> Notice {
        Notice::Job(JobNote { at_ms: 0, news }.into())
    }

    /// What a driver is to be sent of it.
    pub fn shown(self) -> Option<Notice> {
        match self {
            Notice::Job(note) => match note.news {
                JobNews::Printed { stream: Stream::Stdout, source, text, .. } => Some(Notice::Stdout { source, text }),
                JobNews::Printed { stream: Stream::Stderr, source, text, .. } => Some(Notice::Stderr { source, text }),
                _ => None,
            },
            Notice::Measured(_) | Notice::MeasuredOnce(..) => None,
            notice => Some(notice),
        }
    }

    /// What it takes to keep it.
    pub fn size_bytes(&self) -> usize {
        let text_bytes = match self {
            Notice::Warning(text) | Notice::Saved(Warning { text, .. }) => text.len(),
            Notice::Stdout { source, text }
            | Notice::Stderr { source, text }
            | Notice::Event { topic: source, text } => source.len() + text.len(),
            Notice::Job(note) => note.news.size_bytes(),
            Notice::Measured(measures) | Notice::MeasuredOnce(_, measures) => size_of_val(&measures.changes[..]),
        };
        size_of::<Notice>() + text_bytes
    }

    /// How many it would have shown.
    pub fn lines(&self) -> u64 {
        match self {
            Notice::Stdout { text, .. } | Notice::Stderr { text, .. } | Notice::Warning(text) => {
                text.lines().count() as u64
            }
            Notice::Saved(warning) => warning.text.lines().count() as u64,
            Notice::Event { .. } | Notice::Job(_) | Notice::Measured(_) | Notice::MeasuredOnce(..) => 0,
        }
    }

    /// What stands in for so many, unless that is none.
    pub fn for_dropped(lines: u64) -> Option<Notice> {
        let text = format!("{lines} lines of output have been dropped, since this script had fallen too far behind.");
        (lines > 0).then_some(Notice::Warning(text))
    }
}

/// Something that a program's author must hear of, even if a node dies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    /// Of the warnings with one key a program gets only the first, whichever workers they come from.
    pub key: String,
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub info: NodeInfo,
    pub alive: bool,
    /// As last reported to a global scheduler.
    pub free: Resources,
}

impl Reply {
    /// Whether a worker's program could learn from it of anything in the log.
    pub fn may_be_news(&self) -> bool {
        use Reply::*;
        !matches!(
            self,
            Replicated(_) | Saved(_) | SavedAsOf(_) | Checkpoint(_) | Checkpointed { .. } | OutputSnapshot { .. }
        )
    }

    /// The values in this reply, whose blobs the runtime lends to the client.
    pub fn values(&self) -> impl Iterator<Item = &Value> {
        let bundled = if let Reply::DispatchBatch(runs) = self { &runs[..] } else { &[] };
        let own = match self {
            Reply::Values { values, .. } | Reply::Run(Run { values, .. }) | Reply::Deltas(values) => values,
            Reply::Restore { checkpoint, .. } => std::slice::from_ref(checkpoint),
            _ => &[],
        };
        own.iter().chain(bundled.iter().flat_map(|run| &run.values))
    }

    /// The bytes of the inline values of a reply that may have any number of them.
    pub fn payloads_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let (own, bundled): (&mut [Value], &mut [Run]) = match self {
            Reply::Values { values, .. } | Reply::Run(Run { values, .. }) => (values, &mut []),
            Reply::DispatchBatch(runs) => (&mut [], runs),
            _ => (&mut [], &mut []),
        };
        let values = own.iter_mut().chain(bundled.iter_mut().flat_map(|run| &mut run.values));
        values.filter_map(|value| if let crate::Body::Inline(bytes) = &mut value.body { Some(bytes) } else { None })
    }
}
