//! Feeds one actor's log to the worker that instances it.

mod restoring;
mod saving;

use std::collections::VecDeque;

use upwell_protocol::session::Op;
use upwell_protocol::{Duration, Lsn, ObjectId, SessionId, TaskId, Time, Value};
use upwell_store::tables::{Progress, Record, StepId, WorkItem};

use self::restoring::Restoring;
use self::saving::{Checkpoint, cost_of};
use super::attempt::Attempt;
use super::checkpoints::{Effort, Schedule};
use super::divergence::ActorFindings;
use super::favourites::Traffic;
use super::interruptions::SHUTDOWN_HOOK_TIMEOUT;
use super::lead;
use super::matcher::Matcher;
use super::read_ahead::ReadAhead;
use super::stats::ActorStats;
use super::unwinding::Trial;
use crate::context::Context;
use crate::shard::log::{Deferred, Mark, ShardLog, Visibility, Waiter};

/// A concurrent actor has no such limit, since its calls may be waiting for one that is yet to be sent.
const MAX_STEPS_IN_FLIGHT: usize = 256;
/// A checkpoint waits behind the steps that are in flight, and so they add to a replay.
/// They are kept to this much work.
const WORK_IN_FLIGHT: Duration = Duration::from_millis(250);
/// The worker always has its next step.
const MIN_STEPS_IN_FLIGHT: usize = 2;

pub(crate) struct ActorInstance {
    pub work_item: TaskId,
    pub session: SessionId,
    /// Its worker's process has.
    pub has_ended: bool,
    gpus: Vec<u32>,
    /// The index of the next step to send, or `None` until the worker has the state to start from.
    next: Option<u64>,
    /// Sent and not finished, so the first is running.
    in_flight: VecDeque<StepId>,
    /// What the worker has yet to say that it has loaded.
    restoring: Option<Restoring>,
    /// It is restored from its chain.
    is_from_output_snapshot: bool,
    /// The steps from this one on have come since the worker was given the actor.
    inherited_end: u64,
    /// The next step lacks something, and will be retried when that comes.
    stalled: bool,
    read_ahead: ReadAhead,
    checkpoint: Checkpoint,
    /// Its worker has answered the last order with an image, which is still being written or copied.
    is_imaging: bool,
    reminders: u8,
    /// The steps before this were covered by the last checkpoint, or by the last attempt at one.
    covered: u64,
    /// No checkpoint is taken until the steps before this have been sent, since it would cut the record of their turns.
    scripted: u64,
    /// The steps from this one on have taken no turn in an earlier worker.
    first_new: u64,
    /// How many replies, submissions and the like its worker has made.
    outputs: u64,
    /// Of those, the submissions.
    submissions: u64,
    /// Its background has grown since the last attempt at a checkpoint.
    has_new_turns: bool,
    /// What of its background's history the worker has yet to repeat, until it has been told that there is no more.
    pub background_replayed: Option<Matcher>,
    /// The steps before this have been searched for handles to the actor itself.
    disowned: u64,
    /// Overlapping calls were still running when a checkpoint of the steps before this was tried. Unless others follow,
    /// it is tried again once they have finished.
    interrupted: Option<u64>,
    pub schedule: Schedule,
    is_known_to_lag: bool,
    pub findings: ActorFindings,
    pub trial: Option<Trial>,
    /// It is cut by each slow step, and grows by one with each quick one. `None` if calls may overlap.
    max_in_flight: Option<usize>,
    departure: Departure,
    /// It is to leave because it is idle and its driver is absent.
    is_suspending: bool,
    /// It is to leave for a node that has more room.
    is_rebalancing: bool,
    keeps_no_history: bool,
    /// Its worker is running its hooks, and has until then.
    shutdown_hook_by: Option<Time>,
    pub stats: ActorStats,
    pub traffic: Traffic,
}

/// An actor that is about to move takes a checkpoint, and no more calls.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Departure {
    Staying,
    /// For a last checkpoint, or whether its images fit the machines that there now are.
    ToBeAsked,
    Leaving,
}

impl ActorInstance {
    pub fn new(
        cx: &mut Context,
        work_item: &WorkItem,
        session: SessionId,
        gpus: Vec<u32>,
        background: Matcher,
    ) -> Self {
        let id = work_item.spec().id;
        ActorInstance {
            work_item: id,
            session,
            has_ended: false,
            gpus,
            next: None,
            in_flight: VecDeque::new(),
            restoring: None,
            is_from_output_snapshot: false,
            inherited_end: 0,
            stalled: false,
            read_ahead: ReadAhead::default(),
            checkpoint: Checkpoint::None,
            is_imaging: false,
            reminders: 0,
            covered: 0,
            scripted: 0,
            first_new: 0,
            outputs: 0,
            submissions: 0,
            has_new_turns: false,
            background_replayed: Some(background),
            disowned: 0,
            interrupted: None,
            schedule: Schedule::new(cx.now, id.position),
            is_known_to_lag: false,
            findings: ActorFindings::default(),
            trial: Trial::of(cx.now, work_item),
            max_in_flight: Some(MIN_STEPS_IN_FLIGHT),
            departure: Departure::Staying,
            is_suspending: false,
            is_rebalancing: false,
            keeps_no_history: work_item.spec().keeps_no_history(),
            shutdown_hook_by: None,
            stats: ActorStats::begin(cx, work_item),
            traffic: Traffic::default(),
        }
    }

    pub fn next(&self) -> Option<u64> {
        self.next
    }

    pub fn in_flight(&self) -> &VecDeque<StepId> {
        &self.in_flight
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    /// What its next step lacked may have come.
    pub fn retry(&mut self) {
        self.stalled = false;
    }

    pub fn keeps_no_history(&self) -> bool {
        self.keeps_no_history
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn note_request(&mut self, op: &Op) {
        self.outputs += u64::from(op.is_output() && !matches!(op, Op::Turns(_)));
        self.submissions += u64::from(matches!(op, Op::Submit { .. }));
    }

    pub fn outputs(&self) -> u64 {
        self.outputs
    }

    pub fn submissions(&self) -> u64 {
        self.submissions
    }

    /// Its worker is running its hooks. Returns until when it may.
    pub fn shutdown_hook_deadline(&mut self, now: Time) -> Time {
        *self.shutdown_hook_by.get_or_insert(now + SHUTDOWN_HOOK_TIMEOUT)
    }

    /// Whether the step needs no order: it is never to run, or else the process that was restored has it already.
    fn passes_over(&self, work_item: &WorkItem, index: u64) -> bool {
        let is_in_output_snapshot =
            || !work_item.is_open(index) || self.in_flight.contains(&StepId { work_item: self.work_item, index });
        work_item.step(index).is_some_and(|step| {
            step.progress == Progress::Skipped
                || (self.is_from_output_snapshot && index < self.inherited_end && is_in_output_snapshot())
        })
    }

    pub fn first_never_sent(&self) -> u64 {
        self.first_new.max(self.next.unwrap_or(0))
    }

    /// Whether nothing but the attempt's own outputs can have shown what its step has done.
    pub fn has_not_shown(&self, attempt: &Attempt) -> bool {
        attempt.step.index >= self.first_new && (attempt.is_pending() || attempt.made_all_since_start(self.outputs))
    }

    pub fn allows_overlap(&self) -> bool {
        self.max_in_flight.is_none()
    }

    /// Whether calls that overlapped in an earlier worker have yet to be replayed, so that its state may lack them.
    pub fn is_catching_up(&self, work_item: &WorkItem) -> bool {
        self.allows_overlap()
            && (self.next.is_none_or(|next| next < self.scripted)
                || self.in_flight.iter().any(|step| !work_item.is_open(step.index)))
    }

    /// The next step to send, with the values that it needs.
    pub fn next_step(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        is_older_engine: bool,
    ) -> Option<(StepId, Vec<Value>)> {
        if self.stalled || self.is_leaving() || self.max_in_flight.is_some_and(|max| self.in_flight.len() >= max) {
            return None;
        }
        if self.holds_calls_until().is_some_and(|until| cx.now < until) {
            return None;
        }
        let next = self.next.or_else(|| self.restore(cx, shard_log))?;
        let work_item = shard_log.tables().work_item(self.work_item)?;
        let mut index = next.max(work_item.indices().start);
        while !self.is_being_replaced() && self.passes_over(work_item, index) {
            index += 1;
        }
        self.next = Some(index);
        let awaits_verdict = self.trial.as_ref().is_some_and(|trial| index >= trial.end);
        let step = work_item.step(index).filter(|_| !self.is_being_replaced() && !awaits_verdict)?;
        // A call that the next primary had not heard of would be run again, though it may have no retries.
        let may_run_only_once = self.keeps_no_history && index > 0;
        // Its arguments may hold what is unsaved, unless it came in a shard message, and that must not reach another
        // program.
        let is_from_ahead = step.spec.runs_ahead && step.spec.id.owner() == shard_log.shard;
        if may_run_only_once || (is_from_ahead && step.spec.program_ahead() != work_item.spec().program_ahead()) {
            let basis = (work_item.has_state() || !may_run_only_once).then(|| work_item.basis_of(step))?;
            if !shard_log.has_reached(Mark::Replicated, basis) {
                self.stalled = true;
                shard_log.wait_for(Mark::Replicated, basis, Deferred::Retry(Waiter::WorkItem(self.work_item)));
                return None;
            }
        }
        let id = StepId { work_item: self.work_item, index };
        let submitted_at = lead::of_submission(cx, shard_log, id);
        let has_no_gate = is_older_engine || work_item.spec().runs_ahead;
        if has_no_gate && submitted_at > Lsn(0) && !shard_log.has_reached(Mark::Replicated, submitted_at) {
            self.stalled = true;
            shard_log.wait_for(Mark::Replicated, submitted_at, Deferred::Retry(Waiter::WorkItem(self.work_item)));
            return None;
        }
        let needs = if step.is_cut { Vec::new() } else { step.spec.needs.clone() };
        let visibility = Visibility::of_arguments(work_item.spec(), &step.spec);
        let visibility = visibility.behind_gate(!is_older_engine && lead::suits(cx, work_item));
        let caller = step.spec.id.caller;
        let values = shard_log.gather(cx, Waiter::WorkItem(self.work_item), &needs, 0, visibility);
        self.stalled = values.is_err();
        if self.stalled {
            // The arguments of a step that was in a retained log have not travelled with it.
            shard_log.ask_for(cx, needs);
        }
        let values = values.ok()?;
        shard_log.warn_if_unsaved(cx, self.session, lead::of_order(cx, shard_log, id, visibility));
        self.next = Some(index + 1);
        self.in_flight.push_back(id);
        self.traffic.note_call(cx.now, caller);
        Some((id, values))
    }

    pub fn read_ahead(&mut self, cx: &mut Context, shard_log: &ShardLog) {
        let first = || Some(shard_log.tables().work_item(self.work_item)?.indices().start);
        if let Some(next) = self.next.or_else(first).filter(|_| !self.is_leaving()) {
            self.read_ahead.advance(cx, shard_log, self.work_item, next);
        }
    }

    /// The step that the worker is running, unless it is loading or taking a checkpoint.
    pub fn running(&self) -> Option<StepId> {
        let is_behind_checkpoint =
            |step: &StepId| matches!(self.checkpoint, Checkpoint::Ordered { index } if index <= step.index);
        self.in_flight.front().copied().filter(|step| !self.is_restoring() && !is_behind_checkpoint(step))
    }

    /// Whether its last handle has gone, and the worker has run its hooks.
    pub fn is_due_for_shutdown_hook(&self, shard_log: &ShardLog) -> bool {
        let is_idle = self.in_flight.is_empty() && !self.stalled && !self.is_being_replaced();
        is_idle
            && shard_log.tables().work_item(self.work_item).is_some_and(|work_item| {
                work_item.actor.as_ref().is_some_and(|actor| actor.is_dismissed)
                    && self.next == Some(work_item.indices().end)
            })
    }

    pub fn is_leaving(&self) -> bool {
        self.departure != Departure::Staying
    }

    pub fn handle_finished(&mut self, now: Time, step: StepId, effort: Effort, checkpoint: Option<&Value>) {
        let affordable = (WORK_IN_FLIGHT.as_micros() / effort.took.as_micros().max(1)) as usize;
        let adapt = |max: usize| affordable.min(max + 1).clamp(MIN_STEPS_IN_FLIGHT, MAX_STEPS_IN_FLIGHT);
        self.max_in_flight = self.max_in_flight.map(adapt);
        if let Some(position) = self.in_flight.iter().position(|sent| *sent == step) {
            self.in_flight.remove(position);
        }
        self.schedule.note_step(now, effort);
        self.traffic.note_finish(now, !self.in_flight.is_empty());
        if checkpoint.is_some() {
            self.stats.note_checkpoint(now);
            self.covered = self.covered.max(step.index + 1);
            self.schedule.note_checkpoint(now, cost_of(checkpoint, Duration::ZERO));
            (self.has_new_turns, self.schedule.may_take_image) = (false, false);
        }
    }

    /// Returns whether that is a change.
    pub fn set_suspending(&mut self, is_suspending: bool) -> bool {
        std::mem::replace(&mut self.is_suspending, is_suspending) != is_suspending
    }

    pub fn set_rebalancing(&mut self, is_rebalancing: bool) {
        self.is_rebalancing = is_rebalancing;
    }

    pub fn is_rebalancing(&self) -> bool {
        self.is_rebalancing
    }

    pub fn review_departure(&mut self, shard_log: &ShardLog, is_drained: bool) {
        let is_leaving = self.is_suspending || self.is_rebalancing || is_drained;
        if is_leaving != self.is_leaving() {
            // Its worker may have passed over the last order, as not yet worth an image.
            let has_history = || {
                shard_log.tables().work_item(self.work_item).is_some_and(|work_item| !work_item.indices().is_empty())
            };
            self.departure = match is_leaving {
                false => Departure::Staying,
                true if self.is_tied(shard_log) || has_history() => Departure::ToBeAsked,
                true => Departure::Leaving,
            };
        }
    }

    /// Whether it is to move, and only a machine that its images fit could take it.
    fn is_tied(&self, shard_log: &ShardLog) -> bool {
        !self.is_suspending && shard_log.tables().work_item(self.work_item).is_some_and(WorkItem::rests_on_images)
    }

    /// The log of an actor that cannot be saved is never cut, so a call that was given the actor's own handle would
    /// keep it alive for ever. But its worker has said that it has no such handle left.
    pub fn disown(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        let Some((work_item, next)) = shard_log.tables().work_item(self.work_item).zip(self.next) else { return };
        let end = self.in_flight.front().map_or(next, |running| running.index);
        let steps = std::mem::replace(&mut self.disowned, end).max(work_item.indices().start)..end;
        if steps.clone().filter_map(|index| work_item.step(index)).any(|step| step.holds_on_callee().next().is_some()) {
            shard_log.commit(cx, Record::Disown { work_item: self.work_item, steps });
        }
    }

    /// Its worker has dropped these actors. Returns the first step that it has yet to be sent or to replay, or nothing
    /// if it is loading a checkpoint: one that fails to load drops every handle, and the next worker needs them.
    pub fn let_go(&mut self, work_item: &WorkItem, dropped: &[ObjectId]) -> Option<u64> {
        if let Checkpoint::Copying { state, .. } = &mut self.checkpoint {
            state.refs.retain(|id| !id.is_actor() || !dropped.contains(id));
        }
        let replayed = self.in_flight.iter().map(|step| step.index).filter(|index| !work_item.is_open(*index)).min();
        replayed.or(self.next).filter(|_| !self.is_restoring())
    }

    /// Whether its background has caught up, and no checkpoint has counted its holds.
    pub fn may_background_let_go(&self) -> bool {
        !self.is_copying_checkpoint() && self.has_background_caught_up()
    }
}
