//! The durable side of an [exclusive session](upwell_protocol::exclusive): whom an actor is serving, and who must wait.

mod held;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use upwell_protocol::exclusive::{WINDOW_CALLS, may_include, may_speculate};
use upwell_protocol::{ActorId, Lsn, Resources, Spec, TaskId};

pub(super) use self::held::{calls_in_the_way, force_held, hold, must_hold_kills, note_answer, protects, release_held};
use super::actor::Actor;
use super::delivery::Delivery;
use super::job::{Job, Step};
use super::record::Errand;
use super::{Effect, Tables, errands};

/// An actor's session, if it has one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Exclusivity(Option<Session>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Session {
    task: TaskId,
    /// No reply is shown before this record is saved. All calls since have come from the task.
    #[serde(skip)]
    since: Lsn,
    phase: Phase,
    /// Other callers' calls.
    waiting: Vec<Arc<Spec>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    /// Calls pass through the log in order, so any other caller just ends the session.
    Preemptible,
    /// They go by a direct channel, from the step with this index on. Others wait until the actor has closed that.
    Direct { first: u64 },
    /// The log may have lost its end. Others wait until the task's re-run has made `until` calls.
    Recovering { calls: u32, until: u32 },
}

/// Who is waiting for an actor to close its channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    Nobody,
    Callers,
    /// This call, which came by the channel, is to be cancelled.
    Canceller(TaskId),
    Killers,
}

/// A task's side: the actor that it called last, where that call could be part of a session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Partner {
    pub actor: ActorId,
    /// If the session is recovering, the calls that the task has made since that began.
    recovered_calls: Option<u32>,
}

impl Exclusivity {
    /// The calls that enter the actor's log now that this one has come.
    pub fn admit(&mut self, caller: TaskId, spec: Arc<Spec>) -> impl Iterator<Item = Arc<Spec>> + use<> {
        let admitted = match &mut self.0 {
            Some(session) if session.phase != Phase::Preemptible && session.task != caller => {
                session.waiting.push(spec);
                None
            }
            Some(Session { phase: Phase::Recovering { calls, .. }, .. }) => {
                *calls += 1;
                Some(spec)
            }
            _ => Some(spec),
        };
        admitted.into_iter().chain(self.end_if_over())
    }

    /// Ends a session that is preemptible, or has recovered. Returns the calls that were waiting.
    fn end_if_over(&mut self) -> Vec<Arc<Spec>> {
        match self.phase() {
            Some(Phase::Recovering { calls, until }) if calls < until => Vec::new(),
            Some(Phase::Direct { .. }) => Vec::new(),
            _ => self.end(),
        }
    }

    pub fn end(&mut self) -> Vec<Arc<Spec>> {
        self.0.take().map(|session| session.waiting).unwrap_or_default()
    }

    fn phase(&self) -> Option<Phase> {
        self.0.as_ref().map(|session| session.phase)
    }

    pub fn waiting(&self) -> &[Arc<Spec>] {
        self.0.as_ref().map_or(&[], |session| &session.waiting)
    }

    /// Takes a call out of those that are waiting.
    pub fn withdraw(&mut self, call: TaskId) -> Option<Arc<Spec>> {
        let waiting = &mut self.0.as_mut()?.waiting;
        Some(waiting.remove(waiting.iter().position(|spec| spec.id == call)?))
    }

    /// The task that may be shown replies ahead of the log, and the record that they all rest on.
    pub fn speculator(&self) -> Option<(TaskId, Lsn)> {
        self.0.as_ref().filter(|_| !self.is_recovering()).map(|session| (session.task, session.since))
    }

    /// If so, the actor may have answered calls that the log shows as open.
    fn shuts_out_others(&self) -> bool {
        self.phase().is_some_and(|phase| phase != Phase::Preemptible)
    }

    /// Whether a reply may have been shown that depends on this step, although the log shows it as open.
    pub fn is_unsure_of(&self, index: u64) -> bool {
        self.is_recovering() || matches!(self.phase(), Some(Phase::Direct { first }) if index >= first)
    }

    fn is_recovering(&self) -> bool {
        matches!(self.phase(), Some(Phase::Recovering { .. }))
    }
}

/// `None` unless the actor has a direct channel.
pub(super) fn queue(actor: &Actor) -> Option<Queue> {
    let Some(Session { phase: Phase::Direct { .. }, waiting, .. }) = &actor.exclusivity.0 else { return None };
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
/// taken for one that hangs. So no later reply is shown until this record is saved, and the window counts from here.
pub(super) fn upset(job: &mut Job, lsn: Lsn) {
    let Some(actor) = &mut job.actor else { return };
    actor.upset_at = lsn;
    if let Some(session) = &mut actor.exclusivity.0 {
        session.since = lsn;
    }
}

impl Partner {
    pub fn is_recovering(self) -> bool {
        self.recovered_calls.is_some()
    }
}

fn exclusivity(tables: &mut Tables, actor: ActorId) -> Option<&mut Exclusivity> {
    tables.jobs.actor_mut(actor).map(|actor| &mut actor.exclusivity)
}

fn session(tables: &mut Tables, actor: ActorId) -> Option<&mut Session> {
    exclusivity(tables, actor)?.0.as_mut()
}

fn set_partner(tables: &mut Tables, task: TaskId, partner: Partner) {
    tables.jobs.get_mut(&task).expect("the task is here").partner = Some(partner);
}

/// Only a task that can run again on any node may keep others waiting. It will not wait for a core to do so.
fn may_hold_session(job: &Job) -> bool {
    job.actor.is_none() && may_speculate(job.spec()) && Resources::cpus(1).covers(&job.demand().resources)
}

/// Has `deliver` send a job's call on its way, and notes what that means for a session.
pub(super) fn call(d: &mut Delivery, caller: TaskId, actor: ActorId, spec: &Spec, deliver: impl FnOnce(&mut Delivery)) {
    let is_same_program = d.tables.job(actor.task).is_none_or(|it| it.spec().program_ahead() == spec.program_ahead());
    let Some(job) = d.tables.jobs.get_mut(&caller).filter(|job| may_hold_session(job)) else { return deliver(d) };
    let is_fit = may_include(actor, spec) && is_same_program;
    match &mut job.partner {
        Some(Partner { actor: partner, recovered_calls: Some(calls) }) if is_fit && *partner == actor => {
            *calls += 1;
            let is_over = *calls == WINDOW_CALLS as u32;
            job.partner.take_if(|_| is_over);
            return deliver(d);
        }
        _ => end(d, caller),
    }
    let since = d.tables.speculator(actor).filter(|(task, _)| *task == caller).map_or(d.lsn, |(_, since)| since);
    deliver(d);
    let last = d.tables.job(actor.task).and_then(|job| job.step(job.indices().end.checked_sub(1)?));
    if is_fit && last.is_some_and(|step| step.spec.id == spec.id) {
        let Some(exclusivity) = exclusivity(d.tables, actor).filter(|it| !it.is_recovering()) else { return };
        exclusivity.0.get_or_insert(Session { task: caller, since, phase: Phase::Preemptible, waiting: Vec::new() });
        set_partner(d.tables, caller, Partner { actor, recovered_calls: None });
    }
}

pub(super) fn open_channel(tables: &mut Tables, actor: ActorId) {
    let first = tables.jobs.named(actor.task).indices().end;
    let session = session(tables, actor).filter(|session| session.phase == Phase::Preemptible);
    session.expect("only a preemptible session is given a channel").phase = Phase::Direct { first };
}

/// Lets in those that were waiting. If nobody was, the session goes on.
pub(super) fn close_channel(d: &mut Delivery, actor: ActorId) {
    let Some(Exclusivity(slot @ Some(Session { phase: Phase::Direct { .. }, .. }))) = exclusivity(d.tables, actor)
    else {
        return;
    };
    slot.iter_mut().for_each(|session| session.phase = Phase::Preemptible);
    let waiting = slot.take_if(|session| !session.waiting.is_empty()).map(|session| session.waiting);
    let_in(d, actor, waiting.unwrap_or_default());
}

/// Adds the calls that were waiting to the actor's log, and sees to its kills.
fn let_in(d: &mut Delivery, actor: ActorId, waiting: Vec<Arc<Spec>>) {
    d.tables.jobs.get_mut(&actor.task).expect("it has had a session").append(waiting, d.lsn);
    d.effects.push(Effect::Called(actor.task));
    release_held(d, actor);
}

/// Ends the actor's recovery, if it is in one, however far the task has got.
fn break_off(d: &mut Delivery, actor: ActorId) {
    let Some(waiting) = exclusivity(d.tables, actor).filter(|it| it.is_recovering()).map(Exclusivity::end) else {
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

/// The log may have lost its end, so every session that was under way must recover, and channels are gone.
pub(super) fn resume(d: &mut Delivery) {
    for (_, job) in d.tables.jobs.open_mut() {
        let (end, has_children) =
            (job.indices().end, job.spec().is_declared_task() && job.step(0).is_some_and(Step::has_submitted));
        let was_in_session = held::protected_since(job).is_some() && !job.spec().runs_ahead;
        match &mut job.actor {
            Some(actor) if was_in_session => actor.unsure_before = end,
            None if has_children => job.annex.get_or_insert_default().has_unsure_children = true,
            _ => {}
        }
    }
    begin_recoveries(d.tables);
    actors_where(d.tables, |actor| queue(actor).is_some()).into_iter().for_each(|actor| close_channel(d, actor));
    d.effects.extend(actors_where(d.tables, |actor| !actor.held.is_empty()).into_iter().map(Effect::Held));
}

fn begin_recoveries(tables: &mut Tables) {
    let owed = tables.jobs.open().filter(|(_, job)| !job.spec().runs_ahead);
    let partners = owed.filter_map(|(task, job)| Some((*task, job.partner?)));
    let is_current =
        |(task, partner): &(TaskId, Partner)| tables.speculator(partner.actor).is_some_and(|(it, _)| it == *task);
    for (task, Partner { actor, .. }) in partners.filter(is_current).collect::<Vec<_>>() {
        let recovering = Phase::Recovering { calls: 0, until: WINDOW_CALLS as u32 };
        session(tables, actor).expect("it has a speculator").phase = recovering;
        set_partner(tables, task, Partner { actor, recovered_calls: Some(0) });
    }
}

/// The task has done something that ends a session, so it has repeated all that was lost.
pub(super) fn end(d: &mut Delivery, task: TaskId) {
    let partner = d.tables.jobs.get_mut(&task).and_then(|job| job.partner.take());
    if let Some(Partner { actor, recovered_calls: Some(calls) }) = partner {
        errands::send(d, actor, Errand::EndRecovery { task, calls });
    }
}

/// The letter may have overtaken the task's last calls, which is why it counts them.
pub(super) fn end_recovery(d: &mut Delivery, actor: ActorId, by: TaskId, calls: u32) {
    let Some(exclusivity) = exclusivity(d.tables, actor) else { return };
    if let Some(Session { task, phase: Phase::Recovering { until, .. }, .. }) = &mut exclusivity.0
        && *task == by
    {
        *until = calls;
        let waiting = exclusivity.end_if_over();
        let_in(d, actor, waiting);
    }
}

/// A task that was lost for good would never end its recovery, and nothing here says where a task is.
pub(super) fn end_all(d: &mut Delivery) {
    actors_where(d.tables, |actor| actor.exclusivity.is_recovering()).into_iter().for_each(|actor| break_off(d, actor));
}
