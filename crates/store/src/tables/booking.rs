//! Lets a declared task step a declared actor without waiting for the log.
//!
//! The order in which an actor serves its callers is a choice, so a reply normally waits until that choice is saved.
//! But once the log says that the actor is serving this task, the task's further calls follow from its own lineage,
//! provided that nobody else gets in first after a crash. So a new primary *books* the actor for the task, and other
//! callers wait until the task's re-run has made every call that the lost end of the log could have held.
//!
//! A streak may go on by a [`upwell_protocol::hotline`]. The actor then runs ahead of the log, so others wait too.
//!
//! In both cases kills and cancellations are *held*. They might otherwise fail a call whose reply the task has seen,
//! and acted on. They stay held until the streak's calls have been answered again, even if the task has ended by then,
//! since other declared code may have read those replies too. No reply outside a streak is shown before it is saved.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use upwell_protocol::hotline::MAX_UNSAVED_CALLS;
use upwell_protocol::{ActorId, Lsn, Resources, Spec, TaskId};

use super::actor::Actor;
use super::delivery::Delivery;
use super::job::{Job, Step};
use super::record::Errand;
use super::{Effect, Tables, cancel, errands};

/// Whose calls an actor is taking.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) enum Service {
    #[default]
    Anyone,
    /// Anyone's, but since the record at `since` all have come from one task in this shard.
    Streak {
        task: TaskId,
        #[serde(skip)]
        since: Lsn,
    },
    /// Only this task's, until the actor hangs up.
    Hotline {
        task: TaskId,
        #[serde(skip)]
        since: Lsn,
        /// The index of the first step that it can carry.
        first: u64,
        waiting: Vec<Arc<Spec>>,
    },
    /// Only this task's, until it has made `until` of them.
    Booked { task: TaskId, calls: u32, until: u32, waiting: Vec<Arc<Spec>> },
}

/// Who is waiting for an actor to hang up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    Nobody,
    Callers,
    /// This call, which came by the hotline, is to be cancelled.
    Canceller(TaskId),
    Killers,
}

/// The actor that a task called last, where that call was fit for a streak.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Partner {
    pub actor: ActorId,
    /// If the actor is booked, the calls that the task has made since.
    booked_calls: Option<u32>,
}

impl Service {
    /// The calls that enter the actor's log now that this one has come.
    pub fn admit(&mut self, caller: TaskId, spec: Arc<Spec>) -> impl Iterator<Item = Arc<Spec>> + use<> {
        let admitted = match self {
            Service::Booked { task, calls, .. } if *task == caller => {
                *calls += 1;
                Some(spec)
            }
            Service::Hotline { task, .. } if *task == caller => Some(spec),
            Service::Booked { waiting, .. } | Service::Hotline { waiting, .. } => {
                waiting.push(spec);
                None
            }
            Service::Anyone | Service::Streak { .. } => Some(spec),
        };
        admitted.into_iter().chain(self.end_if_over())
    }

    /// Ends a streak, or a booking that has run its course. Returns the calls that were waiting.
    pub fn end_if_over(&mut self) -> Vec<Arc<Spec>> {
        match *self {
            Service::Booked { calls, until, .. } if calls < until => Vec::new(),
            Service::Hotline { .. } => Vec::new(),
            _ => self.end(),
        }
    }

    pub fn end(&mut self) -> Vec<Arc<Spec>> {
        match std::mem::take(self) {
            Service::Booked { waiting, .. } | Service::Hotline { waiting, .. } => waiting,
            Service::Anyone | Service::Streak { .. } => Vec::new(),
        }
    }

    pub fn waiting(&self) -> &[Arc<Spec>] {
        if let Service::Booked { waiting, .. } | Service::Hotline { waiting, .. } = self { waiting } else { &[] }
    }

    /// Takes a call out of those that are waiting.
    pub fn withdraw(&mut self, call: TaskId) -> Option<Arc<Spec>> {
        let (Service::Booked { waiting, .. } | Service::Hotline { waiting, .. }) = self else { return None };
        Some(waiting.remove(waiting.iter().position(|spec| spec.id == call)?))
    }

    pub fn streak(&self) -> Option<(TaskId, Lsn)> {
        match *self {
            Service::Streak { task, since } | Service::Hotline { task, since, .. } => Some((task, since)),
            Service::Anyone | Service::Booked { .. } => None,
        }
    }

    /// Whether the actor may have answered calls that the log shows as open.
    pub fn is_exclusive(&self) -> bool {
        matches!(self, Service::Hotline { .. } | Service::Booked { .. })
    }

    /// Whether a reply may have been shown that depends on this step, although the log shows it as open.
    pub fn is_unsure_of(&self, index: u64) -> bool {
        self.is_booked() || matches!(self, Service::Hotline { first, .. } if index >= *first)
    }

    pub fn is_booked(&self) -> bool {
        matches!(self, Service::Booked { .. })
    }
}

/// `None` unless the actor is on a hotline.
pub(super) fn queue(actor: &Actor) -> Option<Queue> {
    let Service::Hotline { waiting, .. } = &actor.service else { return None };
    Some(match actor.held.last() {
        None if waiting.is_empty() => Queue::Nobody,
        None => Queue::Callers,
        Some(Errand::Cancel(cancel)) if actor.held.iter().all(|it| matches!(it, Errand::Cancel(_))) => {
            Queue::Canceller(cancel.task)
        }
        Some(_) => Queue::Killers,
    })
}

/// A step has ended in a way that a re-run might not repeat: it was cancelled or skipped, or was slow enough to be
/// taken for one that hangs. So no later reply is shown until this record is saved, and a streak counts from here.
pub(super) fn upset(job: &mut Job, lsn: Lsn) {
    let Some(actor) = &mut job.actor else { return };
    actor.upset_at = lsn;
    if let Service::Streak { since, .. } | Service::Hotline { since, .. } = &mut actor.service {
        *since = lsn;
    }
}

/// Whether this call's reply follows from a saved log in which no kill or cancellation could get ahead of it.
pub(super) fn protects(job: &Job, call: &Step) -> bool {
    protected_streak(job).is_some_and(|since| since <= call.rests_on)
}

/// The end of a placement group waits for nothing, and an actor that keeps no history repeats nothing.
fn protected_streak(job: &Job) -> Option<Lsn> {
    let (_, since) = job.actor.as_ref()?.service.streak()?;
    (job.spec().group().is_none() && !job.spec().keeps_no_history()).then_some(since)
}

pub(super) fn must_hold_kills(job: &Job) -> bool {
    job.actor.as_ref().is_some_and(|actor| actor.service.is_exclusive()) || job.unsure_calls().next().is_some()
}

/// The calls that what is held would fail or alter, unless a booking holds it anyway. The last comes first.
pub(super) fn calls_in_the_way(job: &Job) -> Vec<u64> {
    let Some(actor) = job.actor.as_ref().filter(|actor| !actor.service.is_exclusive()) else { return Vec::new() };
    let first_affected = |errand: &Errand| match errand {
        Errand::Cancel(it) => job.unsure_calls().find(|index| job.step(*index).is_some_and(|s| s.spec.id == it.task)),
        _ => Some(0),
    };
    let first = actor.held.iter().filter_map(first_affected).min().unwrap_or(u64::MAX);
    job.unsure_calls().take_while(|index| *index >= first).collect()
}

/// One of the job's steps is no longer open.
pub(super) fn note_answer(d: &mut Delivery, id: TaskId) {
    let has_held = |job: &&Job| job.actor.as_ref().is_some_and(|actor| !actor.held.is_empty());
    if d.tables.job(id).filter(has_held).is_some_and(|job| !must_hold_kills(job)) {
        release_held(d, id.actor());
    }
}

pub(super) fn hold(d: &mut Delivery, id: ActorId, errand: Errand) {
    d.tables.jobs.actor_mut(id).expect("it has a service").held.push(errand);
    d.effects.extend([Effect::Called(id.task), Effect::Held(id)]);
}

impl Partner {
    pub fn is_booked(self) -> bool {
        self.booked_calls.is_some()
    }
}

fn service(tables: &mut Tables, actor: ActorId) -> Option<&mut Service> {
    tables.jobs.actor_mut(actor).map(|actor| &mut actor.service)
}

fn set_partner(tables: &mut Tables, task: TaskId, partner: Partner) {
    tables.jobs.get_mut(&task).expect("the task is here").partner = Some(partner);
}

/// Only a task that can run again on any node may keep others waiting. It will not wait for a core to do so.
fn may_book(job: &Job) -> bool {
    job.actor.is_none() && job.spec().deterministic && Resources::cpus(1).covers(&job.demand().resources)
}

/// Has `deliver` send a job's call on its way, and notes what that means for a streak or a booking.
pub(super) fn call(d: &mut Delivery, caller: TaskId, actor: ActorId, spec: &Spec, deliver: impl FnOnce(&mut Delivery)) {
    let is_same_program = d.tables.job(actor.task).is_none_or(|it| it.spec().program_ahead() == spec.program_ahead());
    let Some(job) = d.tables.jobs.get_mut(&caller).filter(|job| may_book(job)) else { return deliver(d) };
    // An argument might come from one of the calls that a booking holds up.
    let is_fit = spec.deterministic && spec.needs.is_empty() && is_same_program;
    match &mut job.partner {
        Some(Partner { actor: booked, booked_calls: Some(calls) }) if is_fit && *booked == actor => {
            *calls += 1;
            let is_over = *calls == MAX_UNSAVED_CALLS;
            job.partner.take_if(|_| is_over);
            return deliver(d);
        }
        _ => end(d, caller),
    }
    let since = d.tables.streak(actor).filter(|(task, _)| *task == caller).map_or(d.lsn, |(_, since)| since);
    deliver(d);
    let last = d.tables.job(actor.task).and_then(|job| job.step(job.indices().end.checked_sub(1)?));
    if is_fit && last.is_some_and(|step| step.spec.id == spec.id) {
        match service(d.tables, actor) {
            Some(service @ Service::Anyone) => *service = Service::Streak { task: caller, since },
            Some(Service::Hotline { .. }) => {}
            _ => return,
        }
        set_partner(d.tables, caller, Partner { actor, booked_calls: None });
    }
}

pub(super) fn open_hotline(tables: &mut Tables, actor: ActorId) {
    let first = tables.jobs.named(actor.task).indices().end;
    let service = service(tables, actor).expect("only an actor is given a hotline");
    let (task, since) = service.streak().expect("only a streak is given a hotline");
    *service = Service::Hotline { task, since, first, waiting: Vec::new() };
}

/// Lets in those that were waiting. If nobody was, the streak goes on.
pub(super) fn hang_up(d: &mut Delivery, actor: ActorId) {
    let Some(service) = service(d.tables, actor) else { return };
    let Service::Hotline { task, since, .. } = *service else { return };
    let waiting = service.end();
    if waiting.is_empty() {
        *service = Service::Streak { task, since };
    }
    let_in(d, actor, waiting);
}

/// Adds the calls that were waiting to the actor's log, and sees to its kills.
fn let_in(d: &mut Delivery, actor: ActorId, waiting: Vec<Arc<Spec>>) {
    d.tables.jobs.get_mut(&actor.task).expect("it has a service").append(waiting, d.lsn);
    d.effects.push(Effect::Called(actor.task));
    release_held(d, actor);
}

/// Carries out what was held, unless it still must be.
pub(super) fn release_held(d: &mut Delivery, id: ActorId) {
    let actor = d.tables.jobs.actor_mut(id);
    let held = actor.filter(|actor| !actor.service.is_exclusive()).map(|actor| std::mem::take(&mut actor.held));
    for errand in held.into_iter().flatten() {
        errands::send(d, id, errand);
    }
}

/// Carries out what is held, unless for a hotline. A booking stays, in case the actor lives on.
pub(super) fn force_held(d: &mut Delivery, id: ActorId) {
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

/// Ends the actor's booking, if it has one, however far the task has got.
fn break_off(d: &mut Delivery, actor: ActorId) {
    let Some(waiting) = service(d.tables, actor).filter(|service| service.is_booked()).map(Service::end) else {
        return;
    };
    let_in(d, actor, waiting);
}

fn actors_where(tables: &Tables, test: impl Fn(&Actor) -> bool) -> Vec<ActorId> {
    let found = tables.jobs.open().filter(|(_, job)| job.actor.as_deref().is_some_and(&test));
    let mut actors: Vec<_> = found.map(|(job, _)| job.actor()).collect();
    actors.sort_unstable();
    actors
}

/// The log may have lost its end, so every streak that was under way becomes a booking, and hotlines are gone.
pub(super) fn resume(d: &mut Delivery) {
    for (_, job) in d.tables.jobs.open_mut() {
        let (end, has_children) = (job.indices().end, job.step(0).is_some_and(|step| !step.children.is_empty()));
        let was_in_streak = protected_streak(job).is_some();
        match &mut job.actor {
            Some(actor) if was_in_streak => actor.unsure_before = end,
            None if has_children => job.annex.get_or_insert_default().has_unsure_children = true,
            _ => {}
        }
    }
    book_streaks(d.tables);
    actors_where(d.tables, |actor| queue(actor).is_some()).into_iter().for_each(|actor| hang_up(d, actor));
    d.effects.extend(actors_where(d.tables, |actor| !actor.held.is_empty()).into_iter().map(Effect::Held));
}

fn book_streaks(tables: &mut Tables) {
    let partners = tables.jobs.open().filter_map(|(task, job)| Some((*task, job.partner?)));
    let in_streak =
        |(task, partner): &(TaskId, Partner)| tables.streak(partner.actor).is_some_and(|(it, _)| it == *task);
    for (task, Partner { actor, .. }) in partners.filter(in_streak).collect::<Vec<_>>() {
        let service = service(tables, actor).expect("it is in a streak");
        *service = Service::Booked { task, calls: 0, until: MAX_UNSAVED_CALLS, waiting: service.end() };
        set_partner(tables, task, Partner { actor, booked_calls: Some(0) });
    }
}

/// The task has done something that would have ended its streak, so it has repeated all that was lost.
pub(super) fn end(d: &mut Delivery, task: TaskId) {
    let partner = d.tables.jobs.get_mut(&task).and_then(|job| job.partner.take());
    if let Some(Partner { actor, booked_calls: Some(calls) }) = partner {
        errands::send(d, actor, Errand::Unbook { task, calls });
    }
}

/// The letter may have overtaken the task's last calls, which is why it counts them.
pub(super) fn unbook(d: &mut Delivery, actor: ActorId, by: TaskId, calls: u32) {
    let Some(service) = service(d.tables, actor) else { return };
    if let Service::Booked { task, until, .. } = service
        && *task == by
    {
        *until = calls;
        let waiting = service.end_if_over();
        let_in(d, actor, waiting);
    }
}

/// A task that was lost for good would never end its booking, and nothing here says where a task is.
pub(super) fn end_all(d: &mut Delivery) {
    actors_where(d.tables, |actor| actor.service.is_booked()).into_iter().for_each(|actor| break_off(d, actor));
}
