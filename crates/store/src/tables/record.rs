//! What a shard's log says, and what a shard says to another.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::appends::FileId;
use upwell_protocol::jobs::{JobNews, JobNote};
use upwell_protocol::metrics::Measures;
use upwell_protocol::session::{CallSite, Finish, InputStream, Warning};
use upwell_protocol::{
    ActorId, BlobId, CallerId, Cancel, Digest, Epoch, Failure, GroupId, Name, NodeId, ObjectId, Peer, ShardId,
    SourceOffer, Spec, TaskId, Value, Yield,
};

use super::absences::Absence;
use super::actor::{Call, Fence, Turn};
use super::appends::AppendRecord;
use super::background::Extent;
use super::crashes::Crash;
use super::groups::{Decision, Note};
use super::name_leases::Lapse;
use super::names::Hearsay;
use super::orphan_sets::{Ruling, Word};
use super::output_snapshots::Link;
use super::ref_batch::Bag;
use super::savepoints::Prefix;
use super::streams::Piece;
use super::succession::Roll;
use super::work_item::{StepId, WorkItem};

/// One input to the tables. Their whole state follows from these, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    Submit {
        by: By,
        spec: Arc<Spec>,
    },
    /// A submission that must not run: its results are `failure` from the start.
    Refuse {
        by: By,
        spec: Arc<Spec>,
        failure: Failure,
    },
    Put {
        by: By,
        id: TaskId,
        value: Value,
        /// As in [`super::Marks`], which matter only to the primary that wrote this.
        #[serde(skip)]
        program: Option<CallerId>,
        /// It is a driver's, and stands for the arguments of one submission. That may start before its own record is
        /// saved, and so it may before this one is.
        #[serde(skip)]
        is_arguments: bool,
    },
    Hold {
        by: By,
        objects: Vec<ObjectId>,
        /// By owner, the shards through which to borrow those that nothing here holds yet.
        routes: Vec<(ShardId, Vec<ShardId>)>,
    },
    Release {
        by: By,
        objects: Vec<ObjectId>,
    },
    Pin {
        by: By,
        object: ObjectId,
    },
    Cancel {
        by: By,
        cancel: Cancel,
    },
    /// The reader of a paced stream has taken this many items.
    Consume {
        by: By,
        task: TaskId,
        count: u32,
    },
    /// The outcome of a `wait`.
    Choose {
        by: By,
        ready: Vec<u32>,
    },
    /// More of what an open step has read from clocks and the like.
    Inputs {
        step: StepId,
        piece: Bytes,
        is_provisional: bool,
        has_marker: bool,
    },
    /// Someone here wants the values of these objects of other shards.
    Want(Vec<ObjectId>),
    Leave(CallerId),
    /// The shards that later lookups ask in turn. The last is the registry.
    NameRoute(Vec<ShardId>),
    /// The registry is lost, and `successor` takes its place. In the successor's own log, `owners` is every shard.
    Succession {
        #[serde(rename = "heir")]
        successor: ShardId,
        owners: Vec<ShardId>,
    },

    Finish {
        step: StepId,
        finish: Finish,
    },
    /// Only if it [is news](super::is_news).
    Yield {
        step: StepId,
        yielded: Yield,
    },
    /// An open step fails without being run, or any further.
    Skip {
        step: StepId,
        failure: Failure,
    },
    /// More of how an actor's threads and coroutines took turns.
    Turns {
        #[serde(rename = "job")]
        work_item: TaskId,
        piece: Bytes,
    },
    /// The actor's state after all steps before `step`, and this much of its background.
    Checkpoint {
        step: StepId,
        background: Extent,
        state: Value,
        is_image: bool,
    },
    /// The work item's state in the middle of `step`, after this much of its history.
    Savepoint {
        step: StepId,
        covered: Prefix,
        state: Value,
    },
    /// The work item cannot be restored from its checkpoint or its savepoint, so it goes back to its retained log.
    FallBack(TaskId),
    /// The history behind the work item's checkpoints is no longer worth keeping.
    #[serde(rename = "DropFallback")]
    DropRetainedLog(TaskId),
    /// The work item's image cannot be restored on that node.
    Unfit {
        #[serde(rename = "job")]
        work_item: TaskId,
        node: Peer,
    },
    /// A dismissed actor's worker has run its hooks, and is to exit.
    #[serde(rename = "Farewell")]
    ShutdownHook(ActorId),
    /// The work item's process has no handle to these actors left, so the steps that have ended `before` that one, and
    /// those `running`, let go. Values may be listed too: see [`super::abandonment`].
    LetGo {
        #[serde(rename = "job")]
        work_item: TaskId,
        before: u64,
        running: Vec<u64>,
        actors: Vec<ObjectId>,
    },
    /// The actor cannot be saved, and has kept no handle to itself from these calls, which are over.
    Disown {
        #[serde(rename = "job")]
        work_item: TaskId,
        steps: Range<u64>,
    },
    /// The work item's worker died.
    Crash {
        #[serde(rename = "job")]
        work_item: TaskId,
        crash: Crash,
    },
    /// The task's worker died while running it or another, and there is no telling which.
    Suspect(TaskId),
    Fail {
        #[serde(rename = "job")]
        work_item: TaskId,
        failure: Failure,
    },
    Move {
        #[serde(rename = "job")]
        work_item: TaskId,
        to: ShardId,
        reason: MoveReason,
    },

    Group(GroupId, Decision),
    #[serde(rename = "Estate")]
    OrphanSet(CallerId, Ruling),
    /// Tells these shards that a driver of this one has been out of touch for a while, or is so no longer.
    Absence {
        driver: CallerId,
        is_absent: bool,
        shards: Vec<ShardId>,
    },
    Warn(CallerId, Warning),

    /// A blob that had only lineage now has copies.
    Copied(BlobId),
    /// A blob's lineage did not give it back.
    Broken {
        blob: BlobId,
        failure: Failure,
    },

    /// The next shard message from a shard, or the next part of one, as it was sent.
    #[serde(rename = "Letter")]
    ShardMessage {
        from: ShardId,
        envelope: Bytes,
    },
    /// A value that was asked for, and that holds nothing, has come ahead of its shard message.
    Forwarded {
        object: ObjectId,
        value: Value,
    },
    Acknowledged {
        by: ShardId,
        count: u64,
    },
    /// That shard is gone for good. Nothing more comes from it, and all that depends on it fails.
    Lost(ShardId),
    /// A new primary has taken over, and the log before this may have lost its end.
    Resume,
    /// Gives up some of the holds that were put off, and gives other shards back those that are owed to them.
    Settle,
    /// One more tick of the retention period has passed.
    Age,

    /// The work item's process as it is after all its outputs so far.
    #[serde(rename = "Cut")]
    OutputSnapshot {
        #[serde(rename = "job")]
        work_item: TaskId,
        link: Box<Link>,
    },
    /// The work item makes an output that its chain does not cover.
    Uncover(TaskId),
    /// Nothing more will be added to the work item's chain, which is behind.
    DropChain(TaskId),
    /// The work item cannot be restored from its chain, so it goes back to its history.
    FallBackFromChain(TaskId),
    /// No more of this program is to be started.
    Stop(CallerId),
    /// The work item's replay has differed, so it goes on from the chain that it has in reserve.
    TurnToReserve(TaskId),
    /// As [`Record::Resume`], by a primary of this format.
    ResumeIn(u32),
    /// While this call runs, its actor lets go of these others, to which its state before the call has handles.
    Dropped {
        step: StepId,
        actors: Vec<ObjectId>,
    },
    /// The actor cannot do without its calls on trial.
    Readmit(TaskId),
    /// One more worker is to try to unwind this call.
    Unwind(StepId),
    /// The work item has an output that neither a replay nor an output snapshot is sure to agree with.
    Inexact {
        work_item: TaskId,
        reason: String,
    },
    NameLapse(Lapse),
    /// The work item's next output snapshot goes with no call, item or reply, so it may yet go back to the present one.
    Waypoint {
        work_item: TaskId,
        /// No thread waits for that next output snapshot, so it is only by chance that there is one.
        is_next_idle: bool,
    },
    /// Every shard knows where it has sent the work of the drivers of this epoch, and of later ones.
    KeepDestinations(Epoch),
    /// The actor is to have [a last step](TaskId::shutdown_hook), whatever it was created with.
    #[serde(rename = "ExpectFarewell")]
    ExpectShutdownHook(TaskId),
    Append(FileId, AppendRecord),
    /// The waypoint that the work item has gone back to is of no use, so it goes to the one before.
    GoBack(TaskId),
    /// That node has what the work item's image needs, so it has a soft affinity for it from now on.
    Prefer(TaskId, NodeId),
    Job(CallerId, Box<JobNote>),
    /// `work_item` is set if the step that has measured these is open.
    Measured {
        driver: CallerId,
        work_item: Option<TaskId>,
        measures: Box<Measures>,
    },
    /// Follows a [`Record::Savepoint`] that holds its actor's threads too.
    CutBackground(TaskId, Extent),
    /// A job's note of the `number`th print of a step that is open, and has not printed that before. With no `step`, it
    /// is by a thread that belongs to no call.
    Printed {
        work_item: TaskId,
        step: Option<TaskId>,
        number: u64,
        driver: CallerId,
        note: Box<JobNote>,
    },
    /// By a thread of this actor that belongs to no call.
    MeasuredOnce {
        actor: TaskId,
        key: u64,
        driver: CallerId,
        measures: Box<upwell_protocol::metrics::Measures>,
    },
    /// The step's worker has been killed, after an output snapshot beyond the one that it was restored from.
    GotFurther(StepId),
    /// The cancelled step has been interrupted. A recursive cancellation reaches all that it has submitted until now.
    Interrupted(StepId),
}

/// Who asked, and so who holds what was made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum By {
    Lease {
        caller: CallerId,
        number: u64,
        driver: bool,
        /// The work item whose threads are asking, and whose calls so must not be overtaken.
        #[serde(rename = "job")]
        work_item: Option<TaskId>,
    },
    /// With a `slot`, the request enters the step's history.
    Step { step: StepId, slot: Option<Slot> },
}

/// Where a step remembers a request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slot {
    #[serde(rename = "branch")]
    pub input_stream: InputStream,
    pub question: Digest,
    pub site: Option<CallSite>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveReason {
    /// Towards its actor, its data or the node that it asked for.
    Preference,
    /// To where there is room.
    #[serde(rename = "Overflow")]
    Spillback,
    /// Out of a shard that is away from home. Placement starts afresh.
    Rescue,
    /// The same, to where there is room. It counts as the first move.
    Evacuation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    #[serde(rename = "letter")]
    pub(super) shard_message: ShardMessage,
    /// Values that the receiver would otherwise have to ask for.
    pub(super) values: Vec<(ObjectId, Value)>,
    /// Where the sender last heard of the actors that the shard message mentions.
    pub(super) hosts: Vec<(ActorId, ShardId)>,
    /// What the sender is borrowing and has not been lent yet, so that a hold there may keep nothing alive.
    pub(super) unsure: Vec<ObjectId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ShardMessage {
    #[serde(rename = "Job")]
    WorkItem(Box<WorkItem>),
    /// Holds of the work item that comes next.
    #[serde(rename = "Luggage")]
    RefBatch(Bag),
    Results {
        task: TaskId,
        values: Vec<Value>,
    },
    Yielded {
        task: TaskId,
        index: u32,
        piece: Piece,
    },
    /// To a stream's owner.
    Consumed {
        task: TaskId,
        count: u32,
    },
    /// To a submission's owner.
    Cancel(Cancel),
    /// To the shard that sent the task `to` another, and from there to that one.
    Chase {
        cancel: Cancel,
        to: ShardId,
    },
    /// To a task's owner, from a shard that passes it on. `hops` counts the task's moves, this one included.
    Moved {
        task: TaskId,
        to: ShardId,
        hops: u32,
    },
    /// To a submission's owner: it went towards a lost shard, so its results may never come.
    GiveUp(TaskId),
    /// Answers an [`ActorMessage::Probe`].
    ActorLost(ActorId),
    /// Passed along the actor's trail until it finds the actor.
    ToActor {
        actor: ActorId,
        #[serde(rename = "errand")]
        actor_message: ActorMessage,
    },
    /// To an actor's owner, from its new host.
    Hosting(ActorId),
    /// The actor has ended, so stop forwarding to it.
    Forget(ActorId),

    /// Takes a hold, for an ID that came from outside the engine. A shard that has none itself borrows from the first
    /// of these, or else from the owner.
    Borrow(ObjectId, Vec<ShardId>),
    /// Answers a borrow, once holds lead all the way to the owner.
    Lent(ObjectId),
    Release(Vec<ObjectId>),
    Want(ObjectId),
    /// Answers a want, in its envelope.
    Value(ObjectId),

    Group(GroupId, Note),
    #[serde(rename = "Estate")]
    OrphanSet(CallerId, Word),
    Absence(CallerId, Option<Absence>),
    /// These two go to the driver's shard.
    Warn(CallerId, Warning),
    ListWarnings {
        task: TaskId,
        driver: CallerId,
    },

    Claim {
        actor: ActorId,
        name: Name,
    },
    /// Answers a claim that has succeeded.
    Won(ActorId),
    Lookup {
        task: TaskId,
        key: String,
    },
    ListNames {
        task: TaskId,
        prefix: String,
    },
    Hearsay(String, Hearsay),
    /// To a named actor's owner, which passes it on to the registry as [`ShardMessage::Unname`].
    Ended {
        actor: ActorId,
        key: String,
        killer: Option<TaskId>,
    },
    /// To a new registry: the names that the sender's actors have.
    Roll(Roll),
    /// `killer` is answered once the name is free.
    Unname {
        actor: ActorId,
        key: String,
        killer: Option<TaskId>,
    },
    Spent(super::abandonment::Spent),
    /// Answers an [`ActorMessage::Fence`].
    Entered(TaskId),
    /// To the driver's shard.
    OfferSource {
        task: TaskId,
        offer: Box<SourceOffer>,
    },
    #[serde(rename = "JobNote")]
    Job(CallerId, Box<JobNote>),
    /// What has been counted of the open steps of a work item that follows.
    Counted(TaskId, super::metrics::OpenSteps),
    /// An absence, of a job that is to make room for another.
    Parked(CallerId, Absence),
    /// What has been kept of the prints of the open steps of a work item that follows.
    Prints(TaskId, super::prints::OpenSteps),
    /// The values that an actor which follows has given to gauges.
    Gauges(super::metrics::Gauges),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ActorMessage {
    Call(Call),
    Cancel(Cancel),
    Kill {
        task: TaskId,
        #[serde(rename = "manner")]
        mode: Kill,
    },
    /// The driver that made the actor has gone, and its program has no work left.
    Orphan,
    /// The last handle is gone.
    End,
    /// Answered only if the actor is, or has ever been, in the lost shard.
    Probe {
        asker: ShardId,
        lost: ShardId,
    },
    Fence(Fence),
    /// Its job's script has ended, and its time is up.
    Expel,
    /// As `Cancel`, for a call that has a turn before this one. It may overtake that call, and then waits for it.
    CancelBefore(Cancel, Turn),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Kill {
    Restart,
    ForGood,
    /// It only asks whether the actor lives.
    Ping,
}

impl ShardMessage {
    /// The submissions that it carries.
    fn specs(&self) -> impl Iterator<Item = &Spec> {
        let (work_item, call) = match self {
            ShardMessage::WorkItem(work_item) => (Some(work_item), None),
            ShardMessage::ToActor { actor_message: ActorMessage::Call(call), .. } => (None, Some(&*call.spec)),
            _ => (None, None),
        };
        work_item.into_iter().flat_map(|work_item| work_item.specs()).chain(call)
    }

    /// The objects whose values should travel with the shard message.
    pub fn needs(&self) -> Vec<ObjectId> {
        match self {
            ShardMessage::Value(object) => vec![*object],
            _ => self.specs().flat_map(|spec| &spec.needs).copied().collect(),
        }
    }
}

impl Envelope {
    /// The sender holds each of these for the receiver, until the receiver releases it.
    pub fn holds(&self) -> Vec<ObjectId> {
        let mut holds: Vec<_> = match &self.shard_message {
            ShardMessage::WorkItem(work_item) => work_item.holds().collect(),
            ShardMessage::RefBatch(bag) => bag.holds.clone(),
            ShardMessage::OrphanSet(_, Word::Keep(group)) => vec![group.object()],
            ShardMessage::Job(_, note) if let JobNews::Runs(result) = note.news => vec![result],
            ShardMessage::Results { values, .. } => values.iter().flat_map(Value::holds).collect(),
            ShardMessage::Yielded { piece, .. } => piece.holds().collect(),
            ShardMessage::ToActor { actor_message: ActorMessage::Call(call), .. } => call.spec.holds().collect(),
            _ => Vec::new(),
        };
        holds.extend(self.values.iter().flat_map(|(_, value)| value.holds()));
        holds.sort_unstable();
        holds.dedup();
        holds
    }
}
