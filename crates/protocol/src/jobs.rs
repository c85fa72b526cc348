//! Submitted jobs: what their processes tell the shard that lists them, and what that shard tells a watcher.
//!
//! A job is known by the driver that submitted it, whose shard keeps its entry and its output. See journal/jobs.md.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Bundle, CallerId, GroupId, NodeId, ObjectId, Resources, Spec, TaskId};

/// A longer stretch of a script's stream is sent as several notes.
pub const MAX_NOTE_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobNote {
    /// Unix time. The runtime fills it in, since a worker that read a clock would have that recorded.
    pub at_ms: u64,
    pub news: JobNews,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobNews {
    Submitted(Description),
    /// The job ends with this result. A script that is started afresh names its successor's.
    Runs(ObjectId),
    /// Part of what the script has written. A replay sends the same bytes at the same offsets.
    Wrote {
        run: TaskId,
        stream: Stream,
        offset: u64,
        bytes: Bytes,
    },
    /// What a task or an actor has printed. A replay gives it the same `key`, unless that is 0.
    Printed {
        key: u64,
        stream: Stream,
        source: String,
        /// The node fills it in.
        actor: Option<Author>,
        text: String,
    },
    /// It goes ahead of the script's result, which no node can read.
    Exited {
        run: TaskId,
        exit: Exit,
    },
    /// An operator is about to stop it.
    Stopped,
    Deleted,
    /// The shard makes this object, which the script's actor needs, and seals it once the job may run.
    Queued {
        ticket: ObjectId,
        value: Bytes,
        claim: Claim,
    },
    Stands(Standing),
    /// A `Printed` by a step, whose `number`th print it is. The step's own shard keeps it once, however long it runs.
    /// The number is 0 for an actor's thread that belongs to no call, and `step` then has no meaning.
    PrintedAt {
        step: TaskId,
        number: u64,
        key: u64,
        stream: Stream,
        source: String,
        text: String,
    },
    /// The ID by which its own code knows the job. From now on its name is kept for as long as it is listed.
    Identified(String),
    /// Another wants its name. It gives that up, and is no job, if its submitter has not got as far as its script.
    Challenged,
}

/// The part of the cluster that a job waits for, and that is counted as its own while it runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub resources: Resources,
    pub priority: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Queued,
    Running,
    /// Its actors, tasks and groups are suspended, or about to be.
    Parked,
    /// It runs, since it would not let go of what it held.
    Unparkable,
    /// Parked, since it and the `holder` each had what the other needed. The two had so much `room` between them, in
    /// [`crate::UNIT`]s of CPUs and GPUs, and it goes on once there is more or the holder is gone.
    Yielded {
        holder: CallerId,
        room: i64,
    },
    /// Parked for a more urgent job. It was charged so many [`crate::UNIT`]s, and goes on once that much is free.
    MadeWay {
        cpu: i64,
        gpus: i64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub claim: Claim,
    pub standing: Standing,
    pub since_ms: u64,
}

/// On one node. Where there is no driver, the work is detached.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// This leaves out what is in a group.
    pub by_driver: BTreeMap<Option<CallerId>, Holding>,
    pub reserved: Vec<(GroupId, Resources)>,
    /// Of the groups that were made here.
    pub owners: Vec<(GroupId, Option<CallerId>)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    /// By its actors and groups, and by the tasks that seem to be endless.
    pub lasting: Resources,
    pub by_tasks: Resources,
    /// One of its actors could not be brought back as it is.
    pub keeps_no_history: bool,
    /// Some work that parking would leave running has more than cores to lend.
    pub is_immovable: bool,
    /// Of a parked job, the first of another program's calls that one of its actors has yet to answer.
    pub awaited: Option<TaskId>,
}

/// What a task, an actor or a group that could start is waiting for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub driver: CallerId,
    pub bundles: Vec<Bundle>,
    /// No two of them may share a node.
    pub is_spread: bool,
    /// No other will do.
    pub node: Option<NodeId>,
    pub asker: Asker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Asker {
    Program,
    /// It does not end with its program, and is never parked.
    Detached,
    /// It would wait for this if its job went on.
    Parked,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub name: Option<String>,
    /// Its script's file or module, which stands in for a name.
    pub script: String,
    pub owner: String,
    pub command: String,
    /// How long its actors may stay busy once its script has ended. `None` is for ever.
    pub linger_ms: Option<u64>,
}

impl Description {
    /// As `linger_ms`, it stands for the cluster's retention period.
    pub const UNTIL_RETENTION: u64 = u64::MAX;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stream {
    Stdout,
    Stderr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub id: ObjectId,
    pub class: String,
    /// With its namespace, as [`crate::Name::key`].
    pub name: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    Status(u8),
    /// Its worker died each time that it was run, at last of this signal, or of 0 if that is not known.
    Crash(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    pub at_ms: u64,
    /// `None` if it was ended from outside.
    pub exit: Option<Exit>,
    /// Why the script has given no result, if it has not.
    pub failure: Option<String>,
}

/// One entry of a job's output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub at_ms: u64,
    pub stream: Stream,
    pub origin: Origin,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Its entries may end in the middle of a line, or of a character.
    Script,
    Worker {
        source: String,
        actor: Option<Author>,
    },
    Engine,
}

/// Entries that follow each other, encoded one after the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The number of the first among all of its job's, from 0.
    pub first: u64,
    /// By zstd.
    pub is_compressed: bool,
    pub bytes: Bytes,
}

/// Each is answered for all the shards that the node leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobQuery {
    /// By a [`Listing`].
    List,
    /// By an `Option` of a [`Page`], which begins with the block that has this entry, or else with the next.
    Output { driver: CallerId, from: u64 },
    /// By a `Vec` of [`crate::metrics::Reading`]s.
    Metrics,
    /// By a `bool`: whether a job is queued or parked.
    HasWaiting,
    /// By [`Holdings`].
    Holdings,
    /// By a `bool`: whether a job has yet to end.
    HasUnended,
    /// By a `Vec` of [`Request`]s, no two alike.
    Requests,
    /// By a `bool`: whether a job has ended a while ago, and may still have actors.
    HasLingering,
    /// By an `Option<i64>`: in how many microseconds this job's timeouts begin to count, if it has been parked.
    TimeoutsBegin(CallerId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    /// Those that have answered, so that a job which is not listed is known not to be theirs.
    pub shards: Vec<crate::ShardId>,
    pub jobs: Vec<JobReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobReport {
    pub driver: CallerId,
    /// What `upwell submit` has printed.
    pub id: ObjectId,
    /// The same, unless its script has been started afresh.
    pub result: ObjectId,
    /// Whether `id` can still be read.
    pub is_readable: bool,
    pub description: Description,
    /// The ID by which its own code knows it, from format 39 on.
    pub program: Option<String>,
    pub submitted_ms: u64,
    pub is_stopped: bool,
    /// Why it waits for `upwell resume`, if it does.
    pub pause: Option<String>,
    pub ending: Option<Ending>,
    /// Some of its actors may be alive.
    pub may_have_actors: bool,
    /// `None` unless it has a claim, or has had to yield.
    pub turn: Option<Turn>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub blocks: Vec<Block>,
    /// The entries before this are saved. Later ones are not to be shown yet.
    pub saved: u64,
    pub all: u64,
    pub job: JobReport,
}

impl Claim {
    /// The amounts are in [`crate::UNIT`]s.
    pub fn new(cpu: i64, gpus: i64, priority: i32) -> Self {
        let other = (gpus > 0).then(|| ("GPU".to_owned(), gpus)).into_iter().collect();
        Claim { resources: Resources { cpu, other }, priority }
    }
}

impl Standing {
    pub fn waits(self) -> bool {
        self == Standing::Queued || self.is_parked()
    }

    pub fn is_parked(self) -> bool {
        matches!(self, Standing::Parked | Standing::Yielded { .. } | Standing::MadeWay { .. })
    }
}

impl JobNews {
    pub fn size_bytes(&self) -> usize {
        match self {
            JobNews::Wrote { bytes, .. } => bytes.len(),
            JobNews::Printed { source, text, .. } | JobNews::PrintedAt { source, text, .. } => {
                source.len() + text.len()
            }
            _ => 0,
        }
    }

    /// The last of what a script has written, from `offset` on, and then how it has ended.
    pub fn of_ending(run: TaskId, rests: [(u64, &[u8]); 2], exit: Exit) -> Vec<JobNews> {
        /// What lies further back has been sent as it came, unless the script has just flooded its stream.
        const MAX_REST_BYTES: usize = 8 << 20;
        let mut all = Vec::new();
        for (stream, (offset, bytes)) in [Stream::Stdout, Stream::Stderr].into_iter().zip(rests) {
            let starts = (bytes.len().saturating_sub(MAX_REST_BYTES)..bytes.len()).step_by(MAX_NOTE_BYTES);
            all.extend(starts.map(|start| {
                let bytes = Bytes::copy_from_slice(&bytes[start..bytes.len().min(start + MAX_NOTE_BYTES)]);
                JobNews::Wrote { run, stream, offset: offset + start as u64, bytes }
            }));
        }
        all.push(JobNews::Exited { run, exit });
        all
    }
}

impl Author {
    /// `None` unless this made an actor.
    pub fn of(spec: &Spec) -> Option<Author> {
        let crate::Kind::Actor(_, options) = &spec.kind else { return None };
        let name = options.name.as_ref().map(|name| name.key.clone());
        Some(Author { id: spec.id.actor().object(), class: spec.label.clone(), name })
    }
}
