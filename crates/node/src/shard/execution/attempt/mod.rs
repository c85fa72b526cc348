//! One run of one step.

mod history;

use std::collections::VecDeque;

use upwell_protocol::session::{InputStream, NativeAppend, When};
use upwell_protocol::{Duration, Lsn, SessionId, Set, ShardId, TaskId, Time, Value};
use upwell_store::tables::StepId;

pub(crate) use self::history::Verdict;
use self::history::{Fidelity, Replay};
use super::divergence::AttemptFindings;
use super::forgetting::{Changes, LastAppends};
use super::lines::Lines;
use super::worker_pool::CpuLoan;
use crate::shard::log::ShardLog;

pub(crate) struct Attempt {
    pub step: StepId,
    pub session: SessionId,
    pub findings: AttemptFindings,
    pub loan: CpuLoan,
    started_at: Time,
    /// The end of the log when the attempt began, and so of the history that it replays.
    began: Lsn,
    /// A first run has none, and nor has a process that goes on from an output snapshot.
    replay: Option<Box<Replay>>,
    fidelity: Fidelity,
    /// Threads have asked, in this attempt or an earlier one, so even deterministic code has no one order.
    has_threads: bool,
    /// The input stream that its next requests come from.
    input_stream: InputStream,
    start: Start,
    process: Process,
    /// Its worker was free when it was sent, so all the time that it takes beyond running is overhead.
    is_timed: bool,
    /// How many submissions, puts, waits and items it has made, new or repeated.
    outputs: u64,
    /// How many calls are among them.
    calls: usize,
    /// How many items its stream has, as far as this attempt has got.
    items: u32,
    /// How many outputs its actor's worker had made when it began.
    outputs_before: u64,
    waking: Waking,
    lines: Lines,
    /// The rest of its dispatch batch.
    followers: VecDeque<TaskId>,
    /// The children that it has made private.
    private: Vec<TaskId>,
    /// The shards whose blobs it has been given, if it is an actor's.
    blob_owners: Set<ShardId>,
    /// If its process ends, that is not for anything in its input log.
    keeps_inputs: bool,
    /// Set if it has gone on from an output snapshot, to whether another has been kept since.
    pub has_extended_chain: Option<bool>,
    changes: Changes,
    last_appends: LastAppends,
}

/// What the node knows of whether the worker has begun the step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Start {
    /// The worker has yet to say so.
    Pending,
    /// It is a dispatch batch of one, so the worker will not say.
    Unannounced,
    Begun,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Process {
    /// It has run nothing but this work item.
    Cold,
    /// It has run other tasks, whose caches may change what this one asks.
    Warm,
    /// It was restored in the middle of the step.
    Resumed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Waking {
    NotEvicted,
    /// The attempt before it was ended to evict the task.
    Woken,
    /// Since then it has waited for a value that was not made yet.
    BlockedAgain,
}

impl Attempt {
    pub fn new(shard_log: &ShardLog, id: StepId, session: SessionId, now: Time) -> Self {
        let (work_item, step) = (shard_log.tables().work_item(id.work_item), shard_log.tables().step(id));
        let savepoint = work_item.and_then(|work_item| work_item.savepoint());
        Attempt {
            step: id,
            session,
            findings: AttemptFindings::default(),
            loan: CpuLoan::at_depth(work_item.filter(|it| it.actor.is_none()).map_or(0, |task| task.depth)),
            started_at: now,
            began: shard_log.appended(),
            replay: work_item.zip(step).and_then(|(work_item, step)| Replay::of(work_item, step)),
            fidelity: Fidelity::Same,
            has_threads: step
                .is_some_and(|step| step.history.iter().any(|event| event.input_stream != InputStream::MAIN)),
            input_stream: InputStream::MAIN,
            start: Start::Begun,
            process: if step.is_some_and(|step| step.is_cut) { Process::Resumed } else { Process::Cold },
            is_timed: false,
            outputs: 0,
            calls: 0,
            items: savepoint.filter(|(index, _)| *index == id.index).map_or(0, |(_, savepoint)| savepoint.yielded),
            outputs_before: 0,
            waking: Waking::NotEvicted,
            lines: Lines::default(),
            followers: VecDeque::new(),
            private: Vec::new(),
            blob_owners: Set::default(),
            keeps_inputs: false,
            has_extended_chain: None,
            changes: Changes::default(),
            last_appends: LastAppends::default(),
        }
    }

    /// It has been sent to a worker of the pool, at the head of its followers.
    pub fn note_sent_as_task(&mut self, start: Start, is_warm: bool) {
        (self.start, self.is_timed) = (start, self.followers.is_empty());
        self.process = if is_warm { Process::Warm } else { self.process };
    }

    /// It has been sent to its actor's worker, which has made so many outputs.
    pub fn note_sent_to_actor(&mut self, is_announced: bool, is_timed: bool, actors_outputs: u64) {
        self.start = if is_announced && !self.is_resumed() { Start::Pending } else { Start::Begun };
        (self.is_timed, self.outputs_before) = (is_timed, actors_outputs);
    }

    pub fn handle_begin(&mut self, actors_outputs: u64) {
        (self.start, self.outputs_before) = (Start::Begun, actors_outputs);
    }

    /// Its process has been restored in the middle of it, and has nothing to repeat.
    pub fn go_on_from_output_snapshot(&mut self, outputs: u64, items: u32) {
        (self.outputs, self.items, self.process, self.replay) = (outputs, items, Process::Resumed, None);
        self.has_extended_chain = Some(false);
    }

    pub fn started_at(&self) -> Time {
        self.started_at
    }

    pub fn began(&self) -> Lsn {
        self.began
    }

    /// Whether its worker has not said that it has begun.
    pub fn is_pending(&self) -> bool {
        self.start != Start::Begun
    }

    pub fn is_unannounced(&self) -> bool {
        self.start == Start::Unannounced
    }

    pub fn is_warm(&self) -> bool {
        self.process == Process::Warm
    }

    pub fn is_resumed(&self) -> bool {
        self.process == Process::Resumed
    }

    /// All that it has taken beyond its own run, unless it has also waited behind others.
    pub fn overhead(&self, now: Time, took: Duration) -> Option<Duration> {
        self.is_timed.then(|| now - (self.started_at + took))
    }

    pub fn input_stream(&self) -> InputStream {
        self.input_stream
    }

    pub fn set_input_stream(&mut self, input_stream: InputStream) {
        self.input_stream = input_stream;
    }

    pub fn outputs(&self) -> u64 {
        self.outputs
    }

    pub fn note_output(&mut self) {
        self.outputs += 1;
    }

    /// Whether its own are all the outputs that its actor's worker has made since it began.
    pub fn made_all_since_start(&self, actors_outputs: u64) -> bool {
        actors_outputs == self.outputs_before + self.outputs
    }

    pub fn calls(&self) -> usize {
        self.calls
    }

    pub fn note_call(&mut self) {
        self.calls += 1;
    }

    pub fn items(&self) -> u32 {
        self.items
    }

    /// Returns whether it has yielded that item before.
    pub fn note_item(&mut self, index: u32) -> bool {
        let is_retry = index < self.items;
        self.items = self.items.max(index.saturating_add(1));
        is_retry
    }

    pub fn followers(&self) -> &VecDeque<TaskId> {
        &self.followers
    }

    pub fn replace_followers(&mut self, followers: VecDeque<TaskId>) -> VecDeque<TaskId> {
        std::mem::replace(&mut self.followers, followers)
    }

    pub fn private_children(&self) -> &[TaskId] {
        &self.private
    }

    pub fn add_private_child(&mut self, child: TaskId) {
        self.private.push(child);
    }

    pub fn note_given(&mut self, values: &[Value]) {
        self.blob_owners.extend(values.iter().filter_map(Value::blob).map(|blob| blob.id.owner()));
    }

    pub fn has_blob_of(&self, owner: ShardId) -> bool {
        self.blob_owners.contains(&owner)
    }

    /// Returns what the next attempt is not to print again.
    pub fn evict(&mut self) -> Lines {
        std::mem::take(&mut self.lines).begin_again()
    }

    /// The attempt before it was evicted, having printed these.
    pub fn wake(&mut self, lines: Lines) {
        (self.waking, self.lines) = (Waking::Woken, lines);
    }

    pub fn follows_eviction(&self) -> bool {
        self.waking != Waking::NotEvicted
    }

    /// Whether it has yet to get back to where it was evicted.
    pub fn is_returning(&self) -> bool {
        self.waking == Waking::Woken
    }

    /// It waits for a value that is not made yet.
    pub fn note_blocked(&mut self) {
        if self.waking == Waking::Woken {
            self.waking = Waking::BlockedAgain;
        }
    }

    /// Whether its driver has yet to be shown this text.
    pub fn is_new_output(&mut self, text: &str) -> bool {
        self.lines.is_news(text)
    }

    pub fn keeps_inputs(&self) -> bool {
        self.keeps_inputs
    }

    /// In a restored process the cause of its end may lie in the state, unless a script has left its chain behind.
    pub fn keep_inputs(&mut self, is_past_chain: bool) {
        self.keeps_inputs = !self.is_resumed() || is_past_chain;
    }

    pub fn changes(&self) -> (&Changes, &LastAppends) {
        (&self.changes, &self.last_appends)
    }

    pub fn note_change(&mut self, when: When) {
        self.changes.note(when, self.outputs);
    }

    pub fn note_native_append(&mut self, append: NativeAppend) {
        self.last_appends.insert(append.file, append);
    }
}
