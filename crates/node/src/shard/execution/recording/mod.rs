//! All that a step which has failed was given, copied out of the tables so that it can be run again under a debugger.
//!
//! It is what a recovery would use. But it is a copy, so it takes no holds and keeps nothing alive in the cluster.

mod player;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::session::Notice;
use upwell_protocol::{Blob, CallerId, Map, NodeId, ObjectId, Set, Spec, TaskId, Value};
use upwell_store::tables::{Crash, During, Record, Step, StepId, Tables, WorkItem};

pub use self::player::{Cue, Player};
use super::forgetting::{Changes, Remembered, judge_forgetting};
use crate::Output;
use crate::context::Context;
use crate::shard::log::ShardLog;

/// Values beyond this are left out, the least likely to be read first.
const MAX_RECORDING_BYTES: u64 = 512 << 20;
/// The node's loop waits while a recording is made, so it copies no more steps and events than this...
const MAX_ENTRIES: usize = 100_000;
/// ...and no more inputs, and looks at no more values.
const MAX_INPUT_BYTES: usize = 16 << 20;
const MAX_VALUES: usize = 100_000;

#[derive(Debug, Serialize, Deserialize)]
pub struct Recording {
    /// What its worker told the user to call it.
    pub name: String,
    pub failed: TaskId,
    /// The function, or the class and the method.
    pub subject: String,
    pub node: NodeId,
    /// Or why that could not be kept.
    pub past: Result<Past, String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Past {
    /// The work item's spec, and its last checkpoint or savepoint.
    restore: Option<(Arc<Spec>, Value)>,
    /// Those before the one that failed, that one, and any that overlapped it.
    steps: Vec<Step>,
    background: Option<Step>,
    turns: Vec<Bytes>,
    values: Map<ObjectId, Value>,
}

/// Logs the death of a work item's worker, and keeps a recording if that is the end of the step that was running.
pub(super) fn record_crash(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    work_item: TaskId,
    crash: Crash,
    changes: Changes,
) {
    let during = if let During::Steps(steps) = &crash.during { steps.first().map(|step| step.0) } else { None };
    let is_open = |shard_log: &ShardLog, index: u64| {
        shard_log.tables().work_item(work_item).is_some_and(|work_item| work_item.is_open(index))
    };
    let step = during.filter(|index| is_open(shard_log, *index)).map(|index| StepId { work_item, index });
    let outputs = if let During::Steps(steps) = &crash.during { steps.first().map(|step| step.1) } else { None };
    let recording = step.and_then(|step| Recording::of(cx, shard_log.tables(), step, None, "crash".into()));
    let driver = shard_log.tables().work_item(work_item).map(|work_item| work_item.spec().driver);
    let before = step.and_then(|id| Some((id, Remembered::of(shard_log.tables().step(id)?, changes, outputs?))));
    shard_log.commit(cx, Record::Crash { work_item, crash });
    if let Some((id, before)) = before {
        judge_forgetting(cx, shard_log, id, before);
    }
    if let Some((recording, driver)) =
        recording.zip(driver).filter(|_| during.is_some_and(|it| !is_open(shard_log, it)))
    {
        keep(cx, recording, driver);
    }
}

/// The same for a step that its worker's exit record is about to finish.
pub(crate) fn keep_last_crash(cx: &mut Context, tables: &Tables, step: StepId) {
    if let Some((recording, work_item)) =
        Recording::of(cx, tables, step, None, "crash".into()).zip(tables.work_item(step.work_item))
    {
        keep(cx, recording, work_item.spec().driver);
    }
}

fn keep(cx: &mut Context, recording: Recording, driver: CallerId) {
    if recording.past.is_ok() {
        let text = format!("upwell: to run it again under a debugger: upwell replay {}\n", recording.failed.result(0));
        cx.notify(driver, Notice::Stderr { source: recording.subject.clone(), text });
    }
    cx.outbox.push(Output::Keep(recording.into()));
}

impl Recording {
    /// `sent` is the index of the first step that the actor's worker has not been sent.
    pub(crate) fn of(cx: &Context, tables: &Tables, id: StepId, sent: Option<u64>, name: String) -> Option<Self> {
        let (work_item, step) = (tables.work_item(id.work_item)?, tables.step(id)?);
        let subject = match step.spec.callee() {
            Some(_) => format!("{}.{}", work_item.spec().label, step.spec.label),
            None => step.spec.label.clone(),
        };
        let end = sent.filter(|_| work_item.spec().is_concurrent()).unwrap_or_default().max(id.index + 1);
        Some(Recording {
            name,
            failed: step.spec.id,
            subject,
            node: cx.me(),
            past: Past::of(cx, tables, work_item, end),
        })
    }

    /// The runtime adds their bytes in this order, which is the same once it has been read back.
    pub fn blobs(&self) -> Vec<Blob> {
        let values = self.past.iter().flat_map(|past| past.values.values().chain(past.restore.iter().map(|it| &it.1)));
        let by_id: BTreeMap<_, _> = values.filter_map(Value::blob).map(|blob| (blob.id, *blob)).collect();
        by_id.into_values().collect()
    }
}

impl Past {
    fn of(cx: &Context, tables: &Tables, work_item: &WorkItem, end: u64) -> Result<Self, String> {
        if work_item.spec().keeps_no_history() {
            return Err("its actor keeps no history".into());
        }
        let first = work_item.savepoint().map_or(work_item.indices().start, |(index, _)| index);
        let steps = || (first..end).filter_map(|index| work_item.step(index));
        let background = work_item.background();
        let (mut entries, mut input_bytes, mut room) = (0, 0, MAX_RECORDING_BYTES);
        for step in steps().chain(background.map(|it| &it.step)) {
            entries += 1 + step.history.len();
            input_bytes += step.inputs.len();
            room = room.saturating_sub((step.inputs.len() + step.spec.args.len()) as u64);
            if entries > MAX_ENTRIES || input_bytes > MAX_INPUT_BYTES || room == 0 {
                return Err("it had done too much since it began, or since its last checkpoint".into());
            }
        }
        let mut admits = |value: &Value| {
            let size_bytes = value.blob().map_or(value.inline_bytes() as u64, |blob| blob.size_bytes);
            let fits = size_bytes <= room && value.blob().is_none_or(|blob| cx.blobs.is_present(blob.id));
            room -= if fits { size_bytes } else { 0 };
            fits
        };
        let savepoint = work_item.savepoint().map(|(_, savepoint)| &savepoint.state);
        let checkpoint = savepoint.or_else(|| work_item.actor.as_ref()?.checkpoint.as_ref());
        let restore = checkpoint.map(|state| (Arc::new(work_item.spec().without_arguments()), state.clone()));
        let has_checkpoint = restore.as_ref().is_none_or(|(_, checkpoint)| admits(checkpoint));

        let needs = || steps().filter(|step| !step.is_cut).flat_map(|step| step.spec.needs.iter().copied());
        let mut unseen: VecDeque<_> = needs().collect();
        unseen.extend(restore.iter().flat_map(|(_, checkpoint)| checkpoint.refs.iter().copied()));
        unseen.extend(steps().flat_map(|step| step.spec.refs.iter().copied()).take(MAX_VALUES));
        unseen.extend(work_item.held_by_steps().take(MAX_VALUES));
        let (mut values, mut seen) = (Map::default(), Set::default());
        while let Some(id) = unseen.pop_front().filter(|_| seen.len() < MAX_VALUES) {
            if seen.insert(id)
                && let Some((value, _)) = tables.objects().value(id).filter(|(value, _)| admits(value))
            {
                unseen.extend(value.refs.iter().take(MAX_VALUES.saturating_sub(unseen.len())));
                values.insert(id, value.clone());
            }
        }
        if !has_checkpoint || !needs().all(|id| values.contains_key(&id)) {
            let limit_mb = MAX_RECORDING_BYTES >> 20;
            return Err(format!("its arguments and its checkpoint were over {limit_mb} MB, or not at hand"));
        }
        let turns = background.map(|it| it.turns.clone()).unwrap_or_default();
        Ok(Past {
            restore,
            steps: steps().cloned().collect(),
            background: background.map(|it| it.step.clone()),
            turns,
            values,
        })
    }
}
