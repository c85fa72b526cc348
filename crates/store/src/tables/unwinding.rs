//! Calls that have failed, and that their actor cannot do without, since others have seen what they did.
//!
//! Such a call is *unwound*: its caller gets its error at once, but it stays open. A new worker brings it back to where
//! it was, and raises an exception in it there. It then finishes like any other call, with results that go to nobody.
//!
//! Where an actor has several threads, only a replay can tell whether a call was seen. So it is first left out *on
//! trial*.

use serde::{Deserialize, Serialize};
use upwell_protocol::{Cancel, Failure, ObjectId, TaskId};

use super::delivery::Delivery;
use super::record::{By, Record};
use super::work_item::{Progress, StepId, WorkItem};
use super::{Effect, Tables, cancel, output_snapshots};

/// The first format whose logs are applied with these rules.
pub(super) const SINCE_FORMAT: u32 = 36;
/// What a call has done may be what ends every worker. After this many it is left out after all.
pub const MAX_UNWINDINGS: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unwinding {
    stage: Stage,
    /// Actors that were let go while it ran, and that the state before it has handles to.
    pub dropped: Vec<ObjectId>,
    /// Otherwise it has used up its retries, differed in a replay, or met a full disk or an obstacle to its output
    /// snapshot.
    pub was_cancelled: bool,
    /// How many workers have been given the actor since it was to be unwound.
    pub workers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    /// It has not failed.
    Running,
    /// The actor had this many pieces of turns when the trial began.
    OnTrial {
        turns: usize,
    },
    Due,
}

impl WorkItem {
    fn unwindings(&self) -> impl Iterator<Item = (u64, &Unwinding)> {
        self.extension.iter().flat_map(|extension| &extension.unwindings).map(|(index, it)| (*index, it))
    }

    fn unwinding_mut(&mut self, index: u64) -> &mut Unwinding {
        let fresh = Unwinding { stage: Stage::Running, dropped: Vec::new(), was_cancelled: false, workers: 0 };
        self.extension.get_or_insert_default().unwindings.entry(index).or_insert(fresh)
    }

    /// `None` unless the call is to be unwound.
    pub fn unwinding(&self, index: u64) -> Option<&Unwinding> {
        self.extension.as_ref()?.unwindings.get(&index).filter(|it| it.stage == Stage::Due)
    }

    /// Deterministic code records nothing, and so no replay would know where it had been stopped.
    pub fn can_unwind(&self, index: u64) -> bool {
        !self.spec().keeps_no_history() && self.step(index).is_some_and(|step| !step.spec.deterministic)
    }

    pub fn calls_to_unwind(&self) -> impl Iterator<Item = u64> {
        self.unwindings().filter(|(_, it)| it.stage == Stage::Due).map(|(index, _)| index)
    }

    pub fn has_call_on_trial(&self) -> bool {
        self.unwindings().any(|(_, it)| matches!(it.stage, Stage::OnTrial { .. }))
    }

    /// Whether the call's own outputs have shown it at work.
    pub fn has_shown(&self, index: u64) -> bool {
        self.step(index).is_some_and(|step| step.has_submitted() || step.is_cut)
            || self.yielded(index) > 0
            || self.has_dropped_actors(index)
    }

    fn has_dropped_actors(&self, index: u64) -> bool {
        self.extension
            .as_ref()
            .and_then(|extension| extension.unwindings.get(&index))
            .is_some_and(|it| !it.dropped.is_empty())
    }

    /// Whether the actor's state without its open calls may hold any of these.
    pub fn held_before_open_calls(&self, objects: &[ObjectId]) -> bool {
        let Some(actor) = self.actor.as_ref().filter(|actor| !actor.spec.keeps_no_history()) else { return false };
        let steps = self.indices().filter(|index| !self.is_open(*index)).chain([StepId::BACKGROUND]);
        let held = steps.filter_map(|index| self.step(index)).flat_map(|step| step.held.iter().chain(&step.spec.refs));
        actor.checkpoint.iter().flat_map(|state| &state.refs).chain(held).any(|id| objects.contains(id))
    }
}

pub(super) fn note_dropped(tables: &mut Tables, id: StepId, actors: Vec<ObjectId>) {
    let dropped = &mut tables.work_items.named(id.work_item).unwinding_mut(id.index).dropped;
    dropped.extend(actors);
    dropped.sort_unstable();
    dropped.dedup();
}

/// For a call whose caller has just been given this failure.
pub(super) fn give_up(d: &mut Delivery, id: StepId, failure: &Failure) {
    let may_unwind = d.tables.format >= SINCE_FORMAT;
    let work_item = d.tables.work_items.named(id.work_item);
    let may_unwind = may_unwind && work_item.can_unwind(id.index);
    let was_cancelled = matches!(failure, Failure::Cancelled { .. });
    // Any other that is cancelled has not begun.
    let is_cut_short = work_item.crashes > 0 && !work_item.spec().is_concurrent() && work_item.has_shown(id.index);
    // Its actor's state may be only in an output snapshot that has the call too.
    let is_in_chain = failure.is_obstructed()
        && work_item.background().is_none()
        && work_item.is_covered()
        && work_item.any_chain().is_some_and(|chain| chain.has_begun(id.index));
    if may_unwind && (if was_cancelled { is_cut_short } else { is_in_chain || work_item.has_dropped_actors(id.index) })
    {
        work_item.unwinding_mut(id.index).was_cancelled = was_cancelled;
        make_due(d, id);
    } else if may_unwind
        && matches!(failure, Failure::CallCrashed { .. } | Failure::ReplayDiffered { .. })
        && let Some(turns) = work_item.background().map(|background| background.turns.len())
    {
        work_item.unwinding_mut(id.index).stage = Stage::OnTrial { turns };
        work_item.step_mut(id.index).progress = Progress::Skipped;
        let extension = work_item.extension.get_or_insert_default();
        extension.cancelled.remove(&id.index);
        extension.chain.iter_mut().for_each(|chain| chain.handle_trial(id.index));
    } else {
        cancel::leave_out(d.tables, id);
    }
}

/// It counts as cancelled, since it need not repeat all that it had done.
fn make_due(d: &mut Delivery, id: StepId) {
    let work_item = d.tables.work_items.named(id.work_item);
    work_item.unwinding_mut(id.index).stage = Stage::Due;
    let cancel = Cancel { task: work_item.step_mut(id.index).spec.id, force: false, recursive: false, serial: 0 };
    work_item.extension.get_or_insert_default().cancelled.insert(id.index, cancel);
    d.effects.push(Effect::Cancelled(id));
}

/// The replay without the calls on trial has differed, so all that it has recorded is void.
pub(super) fn readmit(d: &mut Delivery, id: TaskId) {
    let stages: Vec<_> = d.tables.work_items.named(id).unwindings().map(|(index, it)| (index, it.stage)).collect();
    for (index, stage) in stages {
        if let Stage::OnTrial { turns } = stage {
            let work_item = d.tables.work_items.named(id);
            work_item.background_mut().turns.truncate(turns);
            work_item.step_mut(index).progress = Progress::Open;
            work_item.upset(d.lsn);
            make_due(d, StepId { work_item: id, index });
        }
    }
    if d.tables.work_items.named(id).has_reserve() {
        output_snapshots::turn_to_reserve(d.tables, id);
    }
}

/// The actor is about to be given a worker. The second to go on from an output snapshot also cancels the call's tasks.
/// If that could not unwind it, no other could.
pub(super) fn try_again(tables: &mut Tables, id: StepId) {
    let unwinding = tables.work_items.named(id.work_item).unwinding_mut(id.index);
    unwinding.workers = unwinding.workers.saturating_add(1);
    let workers = unwinding.workers;
    if workers >= MAX_UNWINDINGS {
        output_snapshots::discard(tables, id.work_item);
    }
    // A replay that differed would use up the last worker that may have the output snapshot.
    if workers + 1 == MAX_UNWINDINGS && tables.work_items.named(id.work_item).has_reserve() {
        output_snapshots::turn_to_reserve(tables, id.work_item);
    }
    if workers > MAX_UNWINDINGS {
        cancel::leave_out(tables, id);
    }
}

/// Whatever is new rests on a state without the calls on trial, so those are left out for good.
pub(super) fn end_trial(tables: &mut Tables, record: &Record) {
    let id = match record {
        Record::Submit { by: By::Step { step, .. }, .. }
        | Record::Finish { step, .. }
        | Record::Yield { step, .. }
        | Record::Checkpoint { step, .. } => step.work_item,
        Record::OutputSnapshot { work_item, .. } => *work_item,
        _ => return,
    };
    let on_trial = |(index, it): (u64, &Unwinding)| matches!(it.stage, Stage::OnTrial { .. }).then_some(index);
    while let Some(index) = tables.work_items.get(&id).and_then(|work_item| work_item.unwindings().find_map(on_trial)) {
        cancel::leave_out(tables, StepId { work_item: id, index });
    }
}
