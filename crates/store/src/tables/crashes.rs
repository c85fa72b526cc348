//! What the end of its worker costs a work item.
//!
//! A death counts only against code that was running, and only until that code gets further than it ever has. A call
//! that kills its worker fails alone, and its actor carries on without it. So when the engine tries such a call again
//! without having been asked to, the restarts that this takes are not counted.

use serde::{Deserialize, Serialize};
use upwell_protocol::{ExtraOptions, Failure, TaskId};

use super::delivery::Delivery;
use super::work_item::{StepId, WorkItem};
use super::{Tables, actor_messages, cancel, output_snapshots, progress, restarts, retained_log, unwinding, waypoints};

/// Forgetting inputs gives up an exact replay, so a crash that may be mere chance gets this many first, at no cost.
const EXACT_RERUNS: u8 = 3;
/// In place of a count of those, for the re-run that follows them if the step has left a marker.
const SEES_MARKER: u8 = EXACT_RERUNS + 1;
/// A step that has very many retries does not wait for the last before it forgets more than its tail.
const MAX_RETRIES_ON_TAIL: u32 = 10;

/// A work item whose workers are killed so often before it gets any further may be the cause, as by the memory that it
/// takes.
const MAX_DEATHS_ON_CHAIN: u32 = 64;
/// An actor that is killed when it is whole may need a pause or another machine, but its chain is not to blame.
const MAX_DEATHS_AT_REST: u32 = 8;
const COUNTS_IN_A_ROW_SINCE: u32 = 39;
const SPARES_CHAINS_SINCE: u32 = 39;

/// How a worker died.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crash {
    /// The code that was running ended its own process. Otherwise it was killed, and its inputs had no part in that.
    pub is_own_doing: bool,
    pub during: During,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum During {
    /// The actor was whole, and none of its calls was running.
    Rest,
    /// The actor was loading its checkpoint, or repeating calls that it had finished.
    Recovery,
    /// Each open step that was running, with the number of outputs that this attempt at it had made.
    Steps(Vec<(u64, u64)>),
}

/// The deaths of one open step's workers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deaths {
    /// The most outputs that any attempt has made since the last savepoint.
    furthest: u64,
    /// The retries that it has used since it first got so far.
    charged: u32,
    exact_reruns: u8,
    has_forgotten_tail: bool,
    /// It has given up its savepoints, so what it does again from there on is no progress.
    pub has_gone_back: bool,
}

impl Deaths {
    fn is_passed_by(self, outputs: u64) -> bool {
        outputs > self.furthest && !self.has_gone_back
    }

    fn after(self, outputs: u64) -> Self {
        if self.is_passed_by(outputs) { Deaths { furthest: outputs, ..Deaths::default() } } else { self }
    }
}

pub(super) fn crash(d: &mut Delivery, id: TaskId, Crash { is_own_doing, during }: Crash) {
    let work_item = d.tables.work_items.named(id);
    work_item.count_restart();
    if d.tables.format >= COUNTS_IN_A_ROW_SINCE {
        work_item.crashes = work_item.crashes.min(most_in_a_row(work_item, &during));
    }
    if work_item.has_state_to_lose() {
        return restarts::lose(d, id, "its worker ended");
    }
    if is_own_doing && work_item.has_call_on_trial() && matches!(during, During::Recovery) {
        return unwinding::readmit(d, id);
    }
    // A replay that has come as far as the crash has no need of a doomed reserve.
    let is_last_rerun = is_own_doing && work_item.has_waypoints() && is_last_exact_rerun(work_item, &during);
    let is_doomed =
        is_own_doing && (work_item.is_reserve_doomed() || is_last_rerun || is_chain_doomed(work_item, &during));
    if work_item.crashes >= MAX_DEATHS_ON_CHAIN {
        output_snapshots::discard(d.tables, id);
    } else if is_doomed && d.tables.format >= SPARES_CHAINS_SINCE && may_unwind_in_chain(d.tables, id, &during) {
        output_snapshots::put_in_reserve(d.tables, id);
    } else if is_doomed && waypoints::handle_doom(d.tables, id) {
        return;
    }
    let work_item = d.tables.work_items.named(id);
    let extension = work_item.extension.get_or_insert_default();
    let is_in_a_row = work_item.crashes > 0 && matches!(during, During::Recovery);
    extension.failed_recoveries *= u32::from(is_in_a_row);
    extension.failed_recoveries += u32::from(is_own_doing && matches!(during, During::Recovery));
    let failed_recoveries = extension.failed_recoveries;
    work_item.crashes = work_item.crashes.saturating_add(1);
    // The next attempt would give up the chain, though no replay has been seen to come as far as the crash.
    if is_last_rerun && work_item.has_waypoints() {
        return;
    }

    let mut steps = if let During::Steps(steps) = during { steps } else { Vec::new() };
    steps.retain(|(index, _)| work_item.is_open(*index));
    if work_item.actor.is_some() {
        let max_restarts = limit(work_item, |extra_options| extra_options.max_restarts);
        let is_hopeless = max_restarts.is_none() && failed_recoveries > work_item.demand().max_retries;
        let is_own_retry = steps.iter().any(|(index, _)| is_retried_unasked(work_item, *index));
        if is_hopeless || (!is_own_retry && !may_restart(work_item)) {
            let culprit = steps.first().and_then(|(index, _)| work_item.step(*index));
            let function = culprit.map_or(work_item.spec(), |step| &step.spec).label.clone();
            let crashes = work_item.extension.as_ref().map_or(0, |extension| extension.restarts).max(failed_recoveries);
            return bury(d, id, Failure::WorkerCrashed { function, crashes }.to_string());
        }
    }
    // Of several that were running, none is known to have died of its inputs.
    let may_blame_inputs = is_own_doing && steps.len() == 1;
    steps.retain(|(index, _)| work_item.unwinding(*index).is_none());
    for (index, outputs) in steps {
        strike(d, StepId { work_item: id, index }, outputs, may_blame_inputs);
    }
    waypoints::give_way_to_replay(d.tables, id);
}

/// How many earlier deaths may still count against it.
fn most_in_a_row(work_item: &WorkItem, during: &During) -> u32 {
    let has_got_further = |(index, outputs): &(u64, u64)| {
        let deaths = work_item.extension.as_ref().and_then(|extension| extension.deaths.get(index));
        work_item.is_open(*index) && deaths.copied().unwrap_or_default().is_passed_by(*outputs)
    };
    match during {
        During::Steps(steps) if steps.iter().any(has_got_further) => 0,
        During::Rest => MAX_DEATHS_AT_REST,
        During::Steps(_) | During::Recovery => u32::MAX,
    }
}

/// A process that has ended itself once may have had bad luck. If it does so again and has got no further, the cause
/// may lie in its state, and only a replay can be made to forget anything.
fn is_chain_doomed(work_item: &WorkItem, during: &During) -> bool {
    let (Some(chain), Some(extension)) = (work_item.current_chain(), &work_item.extension) else { return false };
    // Unwinding counts its own workers.
    if work_item.calls_to_unwind().next().is_some() {
        return false;
    }
    let is_stuck = |&(index, outputs): &(u64, u64)| {
        chain.has_begun(index) && extension.deaths.get(&index).is_some_and(|deaths| outputs <= deaths.furthest)
    };
    match during {
        During::Steps(steps) => steps.iter().any(is_stuck),
        During::Rest | During::Recovery => work_item.crashes > 0,
    }
}

/// A call that overlaps with others can be unwound in a doomed chain once it has failed. If no replay repeats the others,
/// that is the only way for their actor to live.
fn may_unwind_in_chain(tables: &Tables, id: TaskId, during: &During) -> bool {
    let (During::Steps(steps), Some(work_item)) = (during, tables.work_item(id)) else { return false };
    work_item.background().is_some()
        && work_item.current_chain().is_some()
        && !work_item.has_waypoints()
        && steps.iter().all(|(index, _)| *index > 0 && work_item.can_unwind(*index))
}

fn is_last_exact_rerun(work_item: &WorkItem, during: &During) -> bool {
    let (During::Steps(steps), Some(extension)) = (during, &work_item.extension) else { return false };
    steps.iter().any(|(index, outputs)| {
        extension.deaths.get(index).is_some_and(|deaths| deaths.after(*outputs).exact_reruns == EXACT_RERUNS)
    })
}

/// Whether the attempt that has died was the engine's own idea, so that its restart has been paid for.
fn is_retried_unasked(work_item: &WorkItem, index: u64) -> bool {
    let deaths = work_item.extension.as_ref().and_then(|extension| extension.deaths.get(&index));
    work_item.unwinding(index).is_some()
        || deaths
            .is_some_and(|deaths| deaths.exact_reruns > 0 || (index > 0 && retry_limit(work_item, index).is_none()))
}

fn deaths_of(work_item: &mut WorkItem, index: u64) -> &mut Deaths {
    work_item.extension.get_or_insert_default().deaths.entry(index).or_default()
}

fn strike(d: &mut Delivery, id: StepId, outputs: u64, may_blame_inputs: bool) {
    let Some(work_item) = d.tables.work_items.get_mut(&id.work_item).filter(|work_item| work_item.is_open(id.index))
    else {
        return;
    };
    let deaths = deaths_of(work_item, id.index);
    *deaths = deaths.after(outputs);
    if !(may_blame_inputs && is_spared_by_its_inputs(d, id, outputs)) {
        charge(d, id, |function, crashes| match id.index {
            0 => Failure::WorkerCrashed { function, crashes },
            _ => call_crashed(function, crashes),
        });
    }
}

/// For a step that has ended its own process. Returns true if it is to be run again just as it was, at no cost.
///
/// Code often leaves a file to tell its next attempt that the last one crashed. So once that has failed often enough it
/// is shown its marker, and then forgets what it read after its last output. If there is none, or that has not helped,
/// it forgets the rest too, and the savepoints that hold it. A call that overlaps with others never does, since they
/// have been shown what it read.
fn is_spared_by_its_inputs(d: &mut Delivery, StepId { work_item: id, index }: StepId, outputs: u64) -> bool {
    let work_item = d.tables.work_items.named(id);
    let (mut deaths, is_alone, has_retained_log) =
        (*deaths_of(work_item, index), work_item.has_one_thread(), work_item.has_retained_log());
    let retries_left = max_retries(work_item, index).saturating_sub(deaths.charged);
    let step = work_item.step_mut(index);
    let can_go_back = step.is_cut && has_retained_log;
    // A call that has a history draws from its actor's generators as it did before, with no input of its own.
    let has_old_seeds = index > 0 && !step.spec.deterministic && step.has_submitted() && !step.has_redrawn();
    let has_rest = is_alone && (can_go_back || has_old_seeds || !step.inputs.is_empty());
    let has_tail = step.has_provisional_inputs();
    // One that died short of where it had been before was not following its inputs there, unless they were new.
    let is_astray = outputs < deaths.furthest && !step.has_redrawn() && !step.has_seen_marker;
    if retries_left == 0 || !(step.has_marker || has_tail || has_rest) || is_astray {
        deaths_of(work_item, index).exact_reruns %= SEES_MARKER;
        return false;
    }
    let is_last_chance = retries_left == 1 || deaths.charged >= MAX_RETRIES_ON_TAIL;
    let is_in_vain = step.has_seen_marker && is_last_chance && has_rest;
    let sees_marker = deaths.exact_reruns == EXACT_RERUNS && std::mem::take(&mut step.has_marker) && !is_in_vain;
    step.has_seen_marker |= sees_marker;
    let is_spared = deaths.exact_reruns < EXACT_RERUNS || sees_marker;
    deaths.exact_reruns = if is_spared { deaths.exact_reruns + 1 } else { 0 };
    if !is_spared {
        if has_rest && (!has_tail || (deaths.has_forgotten_tail && is_last_chance)) {
            if can_go_back {
                retained_log::fall_back(d, id);
                deaths.has_gone_back = true;
            }
            d.tables.work_items.named(id).step_mut(index).redraw();
        } else {
            step.drop_provisional_inputs();
        }
        deaths.has_forgotten_tail |= has_tail;
    }
    *deaths_of(d.tables.work_items.named(id), index) = deaths;
    is_spared
}

impl WorkItem {
    /// Whether the step would fail if its worker died now, having made so many outputs.
    pub fn is_last_attempt(&self, index: u64, outputs: u64) -> bool {
        let deaths = self.extension.as_ref().and_then(|extension| extension.deaths.get(&index));
        deaths.map_or(0, |deaths| deaths.after(outputs).charged) >= max_retries(self, index)
    }

    /// Whether a replay must do without a call that had begun, and on which the actor's other threads may have built.
    pub fn lacks_a_call(&self) -> bool {
        self.extension.as_ref().and_then(|extension| extension.left_out).is_some_and(|index| self.step(index).is_some())
    }

    /// Whether an open step kept crashing, and its next attempt is given other inputs.
    pub fn is_meant_to_differ(&self) -> bool {
        let mut open = self.indices().filter(|index| self.is_open(*index));
        open.any(|index| self.sees_marker(index) || self.step(index).is_some_and(|step| step.has_redrawn()))
    }

    /// Whether an open step's last change was to a file that it had looked for.
    pub fn has_marker(&self) -> bool {
        self.indices().any(|index| self.is_open(index) && self.step(index).is_some_and(|step| step.has_marker))
    }

    /// Whether the step's next attempt is to be shown its marker.
    pub fn sees_marker(&self, index: u64) -> bool {
        let deaths = self.extension.as_ref().and_then(|extension| extension.deaths.get(&index));
        deaths.is_some_and(|deaths| deaths.exact_reruns == SEES_MARKER)
    }
}

/// The step is changing the outside world. If it has just been shown its marker, this attempt is a retry from now on.
pub(super) fn note_change(work_item: &mut WorkItem, index: u64, has_marker: bool) {
    work_item.step_mut(index).has_marker = has_marker;
    if work_item.sees_marker(index) {
        let deaths = deaths_of(work_item, index);
        (deaths.charged, deaths.exact_reruns) = (deaths.charged.saturating_add(1), 0);
        deaths.has_forgotten_tail = true;
    }
}

/// Its retries count anew from here.
pub(super) fn note_progress(work_item: &mut WorkItem, index: u64) {
    deaths_of(work_item, index).charged = 0;
}

/// The actor's worker is ended on purpose. That counts only against limits that were asked for.
pub(super) fn kill(d: &mut Delivery, id: TaskId) {
    let work_item = d.tables.work_items.get_mut(&id).expect("the actor was just found");
    if work_item.has_state_to_lose() {
        // It is charged when its worker has gone, as for any other loss.
        return;
    }
    if !may_restart(work_item) {
        return bury(d, id, "it was killed by kill(), and max_restarts allows no more restarts".into());
    }
    // That is how a stuck call is ended, so it is not run to its end even if others have seen it at work.
    let first =
        work_item.indices().find(|index| work_item.is_open(*index)).map(|index| StepId { work_item: id, index });
    if let Some(step) =
        first.filter(|_| work_item.has_one_thread()).filter(|step| d.tables.cancellation(*step).is_some())
    {
        let function = d.tables.step(step).expect("it is open").spec.label.clone();
        if d.tables.format >= unwinding::SINCE_FORMAT {
            d.tables.work_items.named(id).crashes = 1;
        }
        return cancel::skip(d, step, Failure::Cancelled { function });
    }
    let work_item = d.tables.work_items.named(id);
    let open = work_item.indices().filter(|index| work_item.is_open(*index));
    let mut running: Vec<_> = open.take(if work_item.spec().is_concurrent() { usize::MAX } else { 1 }).collect();
    running.retain(|index| work_item.has_state() && retry_limit(work_item, *index).is_some());
    running.into_iter().for_each(|index| charge(d, StepId { work_item: id, index }, call_crashed));
}

fn bury(d: &mut Delivery, id: TaskId, reason: String) {
    let death = d.tables.work_items.actor(id.actor()).expect("only actors restart").died(reason);
    actor_messages::bury(d, id, death, None);
}

fn limit(work_item: &WorkItem, of: impl FnOnce(&ExtraOptions) -> Option<u32>) -> Option<u32> {
    work_item.spec().extra_options.as_deref().and_then(of)
}

fn retry_limit(work_item: &WorkItem, index: u64) -> Option<u32> {
    let own = work_item.step(index).and_then(|step| step.spec.extra_options.as_ref()?.max_call_retries);
    own.or(limit(work_item, |extra_options| extra_options.max_call_retries))
}

/// A constructor is retried for as long as its actor may be restarted, if that has a limit.
fn max_retries(work_item: &WorkItem, index: u64) -> u32 {
    let own = match index {
        0 => limit(work_item, |extra_options| extra_options.max_restarts)
            .filter(|_| work_item.actor.is_some())
            .map(|_| u32::MAX),
        _ => retry_limit(work_item, index),
    };
    own.unwrap_or(work_item.demand().max_retries)
}

/// Uses a restart up.
pub(super) fn may_restart(work_item: &mut WorkItem) -> bool {
    let Some(max_restarts) = limit(work_item, |extra_options| extra_options.max_restarts) else { return true };
    let extension = work_item.extension.get_or_insert_default();
    extension.restarts += 1;
    extension.restarts <= max_restarts
}

fn call_crashed(function: String, crashes: u32) -> Failure {
    Failure::CallCrashed { function, crashes }
}

/// Uses up one of the step's retries, if it is open. `failure` is given its label and the number of its attempts.
pub(super) fn charge(d: &mut Delivery, id: StepId, failure: impl FnOnce(String, u32) -> Failure) {
    let Some(work_item) = d.tables.work_items.get_mut(&id.work_item).filter(|work_item| work_item.is_open(id.index))
    else {
        return;
    };
    let deaths = deaths_of(work_item, id.index);
    deaths.charged = deaths.charged.saturating_add(1);
    let attempts = deaths.charged;
    if attempts <= max_retries(work_item, id.index) {
        return;
    }
    let failure = failure(work_item.step(id.index).expect("it is open").spec.label.clone(), attempts);
    match (&work_item.actor, id.index) {
        (None, _) => progress::fail_work_item(d, id.work_item, failure),
        (Some(_), 0) => bury(d, id.work_item, failure.to_string()),
        (Some(_), _) => {
            work_item.crashes = 0;
            if !work_item.has_one_thread() && d.tables.format < unwinding::SINCE_FORMAT {
                let extension = work_item.extension.get_or_insert_default();
                extension.left_out = extension.left_out.max(Some(id.index));
            }
            cancel::skip(d, id, failure)
        }
    }
}
