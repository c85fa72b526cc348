//! A step that keeps ending its own process is about to be run afresh: see `tables/crashes.rs`. It fails instead if it
//! would then make a change twice. Either way its program is told.

use upwell_protocol::session::{NativeAppend, Warning, When};
use upwell_protocol::{Failure, Map, OnDivergence, TaskId};
use upwell_store::tables::{Progress, Record, Step, StepId};

use super::attempt::Attempt;
use crate::context::Context;
use crate::shard::log::ShardLog;

/// What an attempt has said of the changes that would show if they were made twice.
#[derive(Clone, Copy, Default)]
pub(crate) struct Changes {
    has_any: bool,
    /// How many outputs it had made at the latest.
    outputs: Option<u64>,
    is_resumable: bool,
}

impl Changes {
    pub fn note(&mut self, when: When, outputs: u64) {
        self.has_any = true;
        self.is_resumable |= when == When::Resumable;
        self.outputs = if when == When::Ever { self.outputs } else { Some(outputs) };
    }
}

/// What the crashed attempts at each step have said. A replay does not start a child that had ended, so it cannot say
/// what that had changed.
#[derive(Default)]
pub(super) struct EarlierChanges(Map<(TaskId, u64), (Changes, LastAppends)>);

/// Native code's last append to each file. Many a library appends its error to a log and exits, and other inputs get it
/// past that. So such a step is run afresh, and fails only if it comes to the append again.
pub(crate) type LastAppends = Map<u64, NativeAppend>;

impl EarlierChanges {
    /// Returns all that is known of the step.
    pub fn add(&mut self, shard_log: &ShardLog, attempt: &Attempt, is_own_doing: bool) -> Changes {
        self.0.retain(|(id, index), _| shard_log.tables().work_item(*id).is_some_and(|it| it.is_open(*index)));
        let (all, appends) = self.0.entry((attempt.step.work_item, attempt.step.index)).or_default();
        let (changes, last_appends) = attempt.changes();
        if is_own_doing {
            appends.extend(last_appends);
        }
        all.has_any |= changes.has_any;
        all.outputs = all.outputs.max(changes.outputs);
        all.is_resumable |= changes.is_resumable;
        *all
    }

    /// It is none if the file has been cut back since.
    pub fn is_repeat(&mut self, step: StepId, append: NativeAppend) -> bool {
        let Some((all, appends)) = self.0.get_mut(&(step.work_item, step.index)) else { return false };
        let last = appends.remove(&append.file).filter(|_| !all.is_resumable);
        last.is_some_and(|last| append.number <= last.number && append.size_bytes >= last.size_bytes)
    }
}

/// How much a step's next attempt would be given of what its earlier ones read and did.
#[derive(Clone, Copy)]
pub(super) struct Remembered {
    input_bytes: usize,
    has_redrawn: bool,
    has_changes: bool,
    has_changes_since_output: bool,
}

impl Remembered {
    /// Its last attempt has died after so many `outputs`.
    pub fn of(step: &Step, changes: Changes, outputs: u64) -> Self {
        Remembered {
            input_bytes: step.inputs.len(),
            has_redrawn: step.has_redrawn(),
            has_changes: changes.has_any && !changes.is_resumable,
            has_changes_since_output: changes.outputs == Some(outputs) && !changes.is_resumable,
        }
    }
}

pub(super) fn judge_forgetting(cx: &mut Context, shard_log: &mut ShardLog, id: StepId, before: Remembered) {
    let Some((work_item, step)) = shard_log.tables().work_item(id.work_item).zip(shard_log.tables().step(id)) else {
        return;
    };
    let has_forgotten = step.inputs.len() < before.input_bytes || step.has_redrawn() != before.has_redrawn;
    if step.progress != Progress::Open || !has_forgotten {
        return;
    }
    let has_forgotten_all = step.has_redrawn() && step.inputs.is_empty();
    let would_repeat = if has_forgotten_all { before.has_changes } else { before.has_changes_since_output };
    let fails = would_repeat && work_item.demand().on_divergence != Some(OnDivergence::GoOn);
    let consequence = match fails {
        true => {
            "Other inputs might get it past that, but it would then append, commit or send a second time. So it \
             fails. With on_divergence=\"warn\" it is run afresh."
        }
        false => "So it uses a retry, and reads its inputs afresh. Its latest changes may be done a second time.",
    };
    let (function, driver, has_chain) = (&step.spec.label, step.spec.driver, work_item.has_chain());
    let text = format!("{function} has ended its own process each time that it was run just as before. {consequence}");
    shard_log.commit(cx, Record::Warn(driver, Warning { key: format!("afresh:{function}:{fails}"), text }));
    // A process from an output snapshot would go on writing the input log at places that this no longer has.
    if has_chain {
        shard_log.commit(cx, Record::DropChain(id.work_item));
    }
    if fails {
        fail_as_crashed(cx, shard_log, id);
    }
}

/// If it is a call, its actor goes on as if it had not been made, and so needs another process.
pub(super) fn fail_as_crashed(cx: &mut Context, shard_log: &mut ShardLog, id: StepId) {
    let Some((work_item, step)) = shard_log.tables().work_item(id.work_item).zip(shard_log.tables().step(id)) else {
        return;
    };
    let (function, crashes) = (step.spec.label.clone(), work_item.crashes().max(1));
    let record = if id.index > 0 {
        Record::Skip { step: id, failure: Failure::CallCrashed { function, crashes } }
    } else {
        let crash = Failure::WorkerCrashed { function, crashes };
        let failure = work_item.actor.as_ref().map(|it| it.died(crash.to_string())).unwrap_or(crash);
        Record::Fail { work_item: id.work_item, failure }
    };
    shard_log.commit(cx, record);
}
