//! Kills and cancellations are *held* while a session shuts others out. They might otherwise fail a call whose reply the
//! task has seen, and acted on. They stay held until the session's calls have been answered again, even if the task has
//! ended by then, since other declared code may have read those replies too.

use upwell_protocol::{ActorId, Lsn, TaskId};

use super::queue;
use crate::tables::delivery::Delivery;
use crate::tables::job::{Job, Step};
use crate::tables::record::Errand;
use crate::tables::{Effect, cancel, errands};

/// Whether this call's reply follows from a saved log in which no kill or cancellation could get ahead of it.
pub fn protects(job: &Job, call: &Step) -> bool {
    protected_since(job).is_some_and(|since| since <= call.rests_on)
}

/// The end of a placement group waits for nothing, and an actor that keeps no history repeats nothing.
pub(super) fn protected_since(job: &Job) -> Option<Lsn> {
    let (_, since) = job.actor.as_ref()?.exclusivity.speculator()?;
    (job.spec().group().is_none() && !job.spec().keeps_no_history()).then_some(since)
}

pub fn must_hold_kills(job: &Job) -> bool {
    job.actor.as_ref().is_some_and(|actor| actor.exclusivity.shuts_out_others()) || job.unsure_calls().next().is_some()
}

/// The calls that what is held would fail or alter, unless a recovery holds it anyway. The last comes first.
pub fn calls_in_the_way(job: &Job) -> Vec<u64> {
    let Some(actor) = job.actor.as_ref().filter(|actor| !actor.exclusivity.shuts_out_others()) else {
        return Vec::new();
    };
    let first_affected = |errand: &Errand| match errand {
        Errand::Cancel(it) => job.unsure_calls().find(|index| job.step(*index).is_some_and(|s| s.spec.id == it.task)),
        _ => Some(0),
    };
    let first = actor.held.iter().filter_map(first_affected).min().unwrap_or(u64::MAX);
    job.unsure_calls().take_while(|index| *index >= first).collect()
}

/// One of the job's steps is no longer open.
pub fn note_answer(d: &mut Delivery, id: TaskId) {
    let has_held = |job: &&Job| job.actor.as_ref().is_some_and(|actor| !actor.held.is_empty());
    if d.tables.job(id).filter(has_held).is_some_and(|job| !must_hold_kills(job)) {
        release_held(d, id.actor());
    }
}

pub fn hold(d: &mut Delivery, id: ActorId, errand: Errand) {
    d.tables.jobs.actor_mut(id).expect("only an actor holds errands").held.push(errand);
    d.effects.extend([Effect::Called(id.task), Effect::Held(id)]);
}

/// Carries out what was held, unless it still must be.
pub fn release_held(d: &mut Delivery, id: ActorId) {
    let actor = d.tables.jobs.actor_mut(id);
    let held = actor.filter(|actor| !actor.exclusivity.shuts_out_others()).map(|actor| std::mem::take(&mut actor.held));
    for errand in held.into_iter().flatten() {
        errands::send(d, id, errand);
    }
}

/// Carries out what is held, unless for a direct channel. A recovery goes on, in case the actor lives on.
pub fn force_held(d: &mut Delivery, id: ActorId) {
    let actor = d.tables.jobs.actor_mut(id);
    let held = actor.filter(|actor| queue(actor).is_none()).map(|actor| std::mem::take(&mut actor.held));
    for errand in held.into_iter().flatten() {
        match errand {
            Errand::Cancel(it) => {
                if let Some(step) = cancel::find(d, id.task, it) {
                    cancel::mark(d, step, it);
                }
            }
            kill => errands::run_at_once(d, id, kill),
        }
    }
}
