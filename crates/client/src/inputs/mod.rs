//! Records what nondeterministic steps read from clocks, entropy and the outside world, and gives it back in a replay.
//!
//! A step's inputs stay in its worker until it makes an *output*: a submission, an item, an actor's reply. They then go
//! into the log just ahead of that. So a task that only computes its result logs none.

mod appends;
mod burst;
mod contents;
mod input_log;
mod pace;
mod recorder;
pub mod span;
pub mod tally;
mod ticks;
mod timeline;
mod track;
pub mod unsynced;

use std::time::Instant;

use bytes::Bytes;
use upwell_protocol::session::{InputStream, Op, When};
use upwell_protocol::{Fingerprint, Map, Set, TaskId, codec};
use upwell_session::{RecordedInputs, Staged};

pub use self::appends::{Entry, Handed, Handover, identify};
pub use self::burst::NativeReading;
use self::contents::Contents;
pub use self::input_log::Site;
use self::input_log::{Cursor, InputLog, Key};
pub use self::recorder::{OwnInputLog, Recorder, Usage};
pub use self::timeline::Clock;

/// All that recorded inputs are encoded as, for the test that pins the formats.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct InputFormats(input_log::Chunk, timeline::Anchor, track::Run, Place);

#[derive(Default)]
pub struct Inputs {
    /// Only of steps that have read any, or are being replayed.
    steps: Map<TaskId, StepInputs>,
    /// The steps that may have something to be logged.
    changed: Vec<TaskId>,
    /// The last step that has made outputs before it read any input, and how many.
    early_outputs: Option<(TaskId, u64)>,
    looked_at: Option<Instant>,
    is_actor: bool,
    is_concurrent: bool,
    /// Its steps take turns with other threads or coroutines.
    pub has_logical_threads: bool,
    /// The last savepoint was taken because its step cannot be replayed.
    pub is_capture_unrepeatable: bool,
    /// The replay of one of its steps has differed, and it has gone on regardless.
    has_diverged: bool,
    /// The same, since a call last ended.
    has_just_diverged: bool,
}

#[derive(Default)]
struct StepInputs {
    input_log: InputLog,
    contents: Contents,
    /// How much of what it did before it has yet to do again.
    has_history: bool,
    yielded: u32,
    saved_items: Vec<(u32, Fingerprint)>,
    /// It will not do all of that again.
    has_diverged: bool,
    is_rerun: bool,
    is_listed: bool,
    sees_marker: bool,
    /// How many outputs it had made at its latest [lasting change](Op::HasChanged).
    changed_at: Option<u64>,
    is_resumable: bool,
    /// How many appends its native code has made to each file.
    native_appends: Map<u64, u64>,
    /// The paths at which it has looked before any lasting change. It may go on from what it finds there.
    first_looks: Set<u64>,
    /// By all its input streams, since it first read any input.
    all_outputs: u64,
    /// How many its main input stream has made. Those of overlapping calls are not counted.
    outputs: Option<u64>,
    /// For each place, how many input streams have been started there, or objects numbered.
    started: Map<Key, u64>,
    /// For each global generator, how many outputs had been made when its seed was last seen to.
    seeded_at: Map<Key, u64>,
}

/// Where a step's inputs stood at a savepoint.
#[derive(serde::Serialize, serde::Deserialize)]
struct Place {
    cursor: Cursor,
    outputs: Option<u64>,
    started: Vec<(Key, u64)>,
    seeded_at: Vec<(Key, u64)>,
}

impl StepInputs {
    fn is_behind(&self) -> bool {
        !self.has_diverged && (self.has_history || self.yielded > 0)
    }
}

fn early_outputs_of(step: TaskId, last: Option<(TaskId, u64)>) -> u64 {
    last.filter(|(counted, _)| *counted == step).map_or(0, |(_, outputs)| outputs)
}

impl RecordedInputs for Inputs {
    fn become_actor(&mut self, is_concurrent: bool) {
        (self.is_actor, self.is_concurrent) = (true, is_concurrent);
    }

    fn handle_replay(
        &mut self,
        step: TaskId,
        past: &[u8],
        has_history: bool,
        yielded: u32,
        items: Vec<(u32, Fingerprint)>,
    ) {
        let inputs = self.steps.entry(step).or_default();
        inputs.input_log.add_past(past);
        inputs.saved_items.extend(items);
        (inputs.has_history, inputs.yielded, inputs.is_rerun) = (has_history, yielded, true);
        inputs.outputs = (!self.is_concurrent).then_some(inputs.outputs.unwrap_or(0));
    }

    fn show_marker(&mut self, step: TaskId) {
        self.steps.entry(step).or_default().sees_marker = true;
    }

    fn handle_caught_up(&mut self, step: TaskId, has_diverged: bool) {
        if has_diverged {
            self.handle_difference();
        }
        self.advance(step, |inputs| (inputs.has_history, inputs.has_diverged) = (false, has_diverged));
    }

    fn handle_difference(&mut self) {
        (self.has_diverged, self.has_just_diverged) = (true, true);
    }

    fn take_ahead_of(
        &mut self,
        within: Option<TaskId>,
        input_stream: impl Fn() -> InputStream,
        op: &Op,
    ) -> Vec<(TaskId, Bytes)> {
        // The history behind a savepoint may yet be replayed.
        let is_parting = matches!(op, Op::AcceptEviction(_));
        if let Some(step) = within.filter(|step| op.is_output() && !self.steps.contains_key(step)) {
            self.early_outputs = Some((step, early_outputs_of(step, self.early_outputs) + 1));
        }
        if self.steps.is_empty()
            || !(op.is_output() || is_parting || (matches!(op, Op::BeginCheckpoint) && !self.is_capture_unrepeatable))
        {
            return Vec::new();
        }
        match (op, within) {
            // Such a step is never run again. A constructor, which has no results, is if its checkpoint does not load.
            (Op::Finish(finish), _)
                if !self.is_actor || (finish.checkpoint.is_some() && !finish.results.is_empty()) =>
            {
                return Vec::new();
            }
            (Op::Yield(_), Some(step)) => {
                self.advance(step, |inputs| inputs.yielded = inputs.yielded.saturating_sub(1))
            }
            _ => {}
        }
        if let Some(inputs) = within.filter(|_| op.is_output()).and_then(|step| self.steps.get_mut(&step)) {
            inputs.all_outputs += 1;
        }
        // Other input streams race with the main one, so a count of theirs would mark no fixed point.
        if let Some(inputs) = within.filter(|_| op.is_output()).and_then(|step| self.steps.get_mut(&step))
            && let Some(outputs) = inputs.outputs.as_mut().filter(|_| input_stream() == InputStream::MAIN)
        {
            *outputs += 1;
            (inputs.is_rerun || !inputs.seeded_at.is_empty()).then(span::end);
        }
        let mut pieces = Vec::new();
        for step in self
            .changed
            .extract_if(.., |step| self.is_actor || is_parting || matches!(op, Op::LetGo(_)) || Some(*step) == within)
        {
            let inputs = self.steps.get_mut(&step).expect("a step is listed only until it is forgotten");
            inputs.is_listed = false;
            pieces.extend(inputs.input_log.take_pieces().into_iter().map(|piece| (step, piece)));
        }
        pieces
    }

    fn take_contents(&mut self, step: TaskId) -> Vec<(Op, Staged)> {
        self.steps.get_mut(&step).map(|inputs| inputs.contents.take_unsent()).unwrap_or_default()
    }

    fn go_on_from_output_snapshot(&mut self, begun: &[TaskId]) {
        // The node will say again what it had said of the others.
        self.steps.retain(|step, _| begun.contains(step));
        self.changed.retain(|step| begun.contains(step));
        begun.iter().for_each(|step| self.advance(*step, |inputs| inputs.has_history = false));
    }

    fn forget(&mut self, step: TaskId) {
        self.has_diverged &= self.is_actor;
        self.early_outputs.take_if(|(counted, _)| *counted == step);
        if !self.steps.is_empty() && self.steps.remove(&step).is_some_and(|inputs| inputs.is_listed) {
            self.changed.retain(|listed| *listed != step);
        }
    }
}

impl Inputs {
    pub fn is_any_behind(&self) -> bool {
        self.steps.values().any(StepInputs::is_behind)
    }

    pub(crate) fn has_any_changes_ahead(&mut self) -> bool {
        OwnInputLog::has_any_changes_ahead()
            || self.steps.values_mut().any(|StepInputs { input_log, .. }| {
                input_log.decode();
                input_log.has_changes_ahead()
            })
    }

    /// For the step's last words.
    pub(crate) fn changes_of(&self, step: TaskId) -> Option<When> {
        let inputs = self.steps.get(&step).filter(|inputs| inputs.changed_at.is_some())?;
        Some(if inputs.is_resumable { When::Resumable } else { When::Ever })
    }

    pub(crate) fn is_task_with_only_changes(&self, step: TaskId) -> bool {
        !self.is_actor && self.steps.get(&step).is_some_and(|inputs| inputs.input_log.has_only_changes())
    }

    pub(crate) fn with_news(&self, with_native_clocks: bool) -> impl Iterator<Item = TaskId> {
        self.changed.iter().copied().filter(move |step| self.steps[step].input_log.has_news(with_native_clocks))
    }

    pub fn take_saved_items(&mut self, step: TaskId) -> Vec<(u32, Fingerprint)> {
        self.steps.get_mut(&step).map(|inputs| std::mem::take(&mut inputs.saved_items)).unwrap_or_default()
    }

    /// For a savepoint. `None` while the step has yet to get past all that it did before.
    pub fn place_of(&mut self, step: TaskId) -> Option<Vec<u8>> {
        let inputs = self.open(step);
        let listed = |counts: &Map<Key, u64>| counts.iter().map(|(key, count)| (*key, *count)).collect();
        let (outputs, started, seeded_at) = (inputs.outputs, listed(&inputs.started), listed(&inputs.seeded_at));
        let cursor = (!inputs.is_behind()).then(|| inputs.input_log.cursor())?;
        inputs.contents.handle_savepoint();
        Some(codec::encode(&Place { cursor, outputs, started, seeded_at }))
    }

    /// Call it before the rest of the step's inputs can come.
    pub fn resume_at(&mut self, step: TaskId, place: &[u8]) -> Result<(), codec::Malformed> {
        let Place { cursor, outputs, started, seeded_at } = codec::decode(place)?;
        let (started, seeded_at) = (started.into_iter().collect(), seeded_at.into_iter().collect());
        self.steps
            .insert(step, StepInputs { input_log: cursor.into(), outputs, started, seeded_at, ..Default::default() });
        Ok(())
    }

    /// What is left in the input log of a step that has caught up is stale, unless a file was changed by it. And
    /// overlapping calls have shown each other their inputs, with or without an output of their own.
    fn advance(&mut self, step: TaskId, change: impl FnOnce(&mut StepInputs)) {
        let Some(inputs) = self.steps.get_mut(&step) else { return };
        let was_behind = inputs.is_behind();
        change(inputs);
        let has_caught_up = was_behind && !inputs.is_behind() && !inputs.has_diverged;
        if has_caught_up && !self.is_concurrent && !self.has_logical_threads {
            let input_log = &mut self.open(step).input_log;
            if !input_log.has_save_ahead() {
                input_log.discard_past();
            }
        }
    }

    fn open(&mut self, step: TaskId) -> &mut StepInputs {
        let outputs = || (!self.is_concurrent).then(|| early_outputs_of(step, self.early_outputs));
        let inputs = self.steps.entry(step).or_insert_with(|| StepInputs { outputs: outputs(), ..Default::default() });
        inputs.input_log.decode();
        if !std::mem::replace(&mut inputs.is_listed, true) {
            self.changed.push(step);
        }
        inputs
    }
}
