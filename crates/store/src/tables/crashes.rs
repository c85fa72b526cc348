//! What the end of its worker costs a job.
//!
//! A call that kills its worker fails alone, and its actor carries on without it. So when the engine tries such a call
//! again without having been asked to, the restarts that this takes are not counted.

use upwell_protocol::{Extras, Failure, TaskId};

use super::delivery::Delivery;
use super::job::{Job, Progress, StepId};
use super::{cancel, errands, progress, restarts};

/// Fresh inputs give up an exact replay, and two kills from outside may well find a step in the same long computation.
const DEATHS_TO_BLAME_INPUTS: u32 = 3;
const DEATHS_TO_BLAME_INPUTS_BEFORE_LAST_TRY: u32 = 2;

/// Comes just before the [`crash`] that it tells more of.
pub(super) fn stumble(job: &mut Job, index: u64) {
    let is_last_chance = retries_left(job, index) <= 1;
    let enough = if is_last_chance { DEATHS_TO_BLAME_INPUTS_BEFORE_LAST_TRY } else { DEATHS_TO_BLAME_INPUTS };
    job.step_mut(index).note_crash(enough);
}

fn retries_left(job: &Job, index: u64) -> u32 {
    let own_crashes = job.annex.as_ref().and_then(|annex| annex.crashes.get(&index).copied());
    let max_retries = retry_limit(job, index).unwrap_or(job.demand().max_retries);
    let restarts = job.annex.as_ref().map_or(0, |annex| annex.restarts);
    let restarts_left = limit(job, |extras| extras.max_restarts).map_or(u32::MAX, |max| max.saturating_sub(restarts));
    max_retries.saturating_sub(own_crashes.unwrap_or(job.crashes)).min(restarts_left)
}

impl Job {
    pub fn has_crashed_repeatedly(&self) -> bool {
        self.crashes >= 2
    }
}

/// `during` is the index of the step that was running, if one was.
pub(super) fn crash(d: &mut Delivery, id: TaskId, during: Option<u64>) {
    let job = d.tables.jobs.named(id);
    job.count_restart();
    if job.has_state_to_lose() {
        return restarts::lose(d, id, "its worker ended");
    }
    if let Some(index) = during.filter(|index| job.is_open(*index)) {
        job.step_mut(index).drop_provisional_inputs();
    }
    if has_limits(job, during) {
        return crash_within_limits(d, id, during);
    }
    job.crashes += 1;
    let (crashes, max_retries) = (job.crashes, job.demand().max_retries);
    if crashes <= max_retries {
        return;
    }
    let culprit = during.and_then(|index| job.step(index).map(|step| (index, step)));
    let function = culprit.map_or(job.spec(), |(_, step)| &step.spec).label.clone();
    let failure = Failure::WorkerCrashed { function: function.clone(), crashes };
    match (&job.actor, culprit) {
        // One poisonous call need not take its actor with it, unless the actor asked never to be restarted.
        (Some(_), Some((index @ 1.., step))) if step.progress == Progress::Open && max_retries > 0 => {
            job.crashes = 0;
            cancel::skip(d, StepId { job: id, index }, Failure::CallCrashed { function, crashes });
        }
        (Some(actor), _) => {
            let death = actor.died(failure.to_string());
            errands::bury(d, id, death, None);
        }
        (None, _) => progress::fail_job(d, id, failure),
    }
}

/// Whether this is an actor that may have limits of its own, or whose running call may.
fn has_limits(job: &Job, during: Option<u64>) -> bool {
    let step = during.and_then(|index| job.step(index));
    job.actor.is_some() && (job.spec().extras.is_some() || step.is_some_and(|step| step.spec.extras.is_some()))
}

fn crash_within_limits(d: &mut Delivery, id: TaskId, during: Option<u64>) {
    let job = d.tables.jobs.named(id);
    let suspects = running_calls(job, during);
    // A crash outside any new call will come again on every start.
    job.crashes += u32::from(suspects.is_empty());
    let is_hopeless = limit(job, |extras| extras.max_restarts).is_none() && job.crashes > job.demand().max_retries;
    let has_crashed = |index: &u64| job.annex.as_ref().is_some_and(|annex| annex.crashes.contains_key(index));
    let is_own_retry = suspects.iter().any(|index| has_crashed(index) && retry_limit(job, *index).is_none());
    if is_hopeless || (!is_own_retry && !may_restart(job)) {
        let function = during.and_then(|index| job.step(index)).map_or(job.spec(), |step| &step.spec).label.clone();
        let crashes = job.annex.as_ref().map_or(0, |annex| annex.restarts).max(job.crashes);
        return bury(d, id, Failure::WorkerCrashed { function, crashes }.to_string());
    }
    suspects.into_iter().for_each(|index| charge(d, StepId { job: id, index }, call_crashed));
}

/// The actor's worker is ended on purpose. That counts only against limits that were asked for.
pub(super) fn kill(d: &mut Delivery, id: TaskId) {
    let job = d.tables.jobs.get_mut(&id).expect("the actor was just found");
    if job.has_state_to_lose() {
        // It is charged when its worker has gone, as for any other loss.
        return;
    }
    if !may_restart(job) {
        return bury(d, id, "it was killed by kill(), and max_restarts allows no more restarts".into());
    }
    let first_open = job.indices().find(|index| job.is_open(*index));
    let mut running = running_calls(job, first_open);
    running.retain(|index| retry_limit(job, *index).is_some());
    running.into_iter().for_each(|index| charge(d, StepId { job: id, index }, call_crashed));
}

fn bury(d: &mut Delivery, id: TaskId, reason: String) {
    let death = d.tables.jobs.actor(id.actor()).expect("only actors restart").died(reason);
    errands::bury(d, id, death, None);
}

/// The open calls that may have begun, given the first step that the worker had not finished.
fn running_calls(job: &Job, first: Option<u64>) -> Vec<u64> {
    let Some(first) = first.filter(|first| *first > 0) else { return Vec::new() };
    let end = if job.spec().is_concurrent() { job.indices().end } else { first + 1 };
    (first..end).filter(|index| job.is_open(*index)).collect()
}

fn limit(job: &Job, of: impl FnOnce(&Extras) -> Option<u32>) -> Option<u32> {
    job.spec().extras.as_deref().and_then(of)
}

fn retry_limit(job: &Job, index: u64) -> Option<u32> {
    let own = job.step(index).and_then(|step| step.spec.extras.as_ref()?.max_call_retries);
    own.or(limit(job, |extras| extras.max_call_retries))
}

/// Uses a restart up.
pub(super) fn may_restart(job: &mut Job) -> bool {
    let Some(max_restarts) = limit(job, |extras| extras.max_restarts) else { return true };
    let annex = job.annex.get_or_insert_default();
    annex.restarts += 1;
    annex.restarts <= max_restarts
}

fn call_crashed(function: String, crashes: u32) -> Failure {
    Failure::CallCrashed { function, crashes }
}

/// Uses up one of the call's retries, if it is open. `failure` is given its label and the number of its attempts.
pub(super) fn charge(d: &mut Delivery, id: StepId, failure: impl FnOnce(String, u32) -> Failure) {
    let Some(job) = d.tables.jobs.get_mut(&id.job).filter(|job| job.is_open(id.index)) else { return };
    let max_retries = retry_limit(job, id.index).unwrap_or(job.demand().max_retries);
    let function = job.step(id.index).expect("it is open").spec.label.clone();
    let crashes = job.annex.get_or_insert_default().crashes.entry(id.index).or_default();
    *crashes += 1;
    if *crashes > max_retries {
        let failure = failure(function, *crashes);
        cancel::skip(d, id, failure);
    }
}
