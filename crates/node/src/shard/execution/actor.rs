//! Feeds one actor's log to the worker that instances it, and has it take checkpoints.

use std::collections::VecDeque;

use upwell_protocol::session::{Backlog, Reply, Warning};
use upwell_protocol::{BlobId, Body, Duration, Lsn, ObjectId, Purpose, SessionId, TaskId, Time, Value, earliest};
use upwell_store::tables::{Extent, Progress, Record, StepId, WorkItem};

use super::attempt::Attempt;
use super::checkpoints::{Cost, Effort, Pacer, Schedule, Urgency, retained_logs};
use super::favourites::Traffic;
use super::matcher::Matcher;
use super::read_ahead::ReadAhead;
use super::unwinding::Trial;
use super::vitals::Vitals;
use super::{cuts, lead};
use crate::Output;
use crate::context::Context;
use crate::shard::log::{Deferred, Mark, ShardLog, Visibility, Waiter};
use crate::shard::upkeep::BlobReplicator;

/// A concurrent actor has no such limit, since its calls may be waiting for one that is yet to be sent.
const MAX_STEPS_IN_FLIGHT: usize = 256;
/// A checkpoint waits behind the steps that are in flight, and so they add to a replay.
/// They are kept to this much work.
const WORK_IN_FLIGHT: Duration = Duration::from_millis(250);
/// The worker always has its next step.
const MIN_STEPS_IN_FLIGHT: usize = 2;
const TURN_PIECES_PER_ORDER: usize = 16;
/// A history that took this long to make, or that keeps this much, is worth an image even of an actor that mostly
/// waits.
const HEAVY_TIME: Duration = Duration::from_secs(2);
const HEAVY_BYTES: u64 = 8 << 20;
/// A worker puts an image off until it can afford one. So it is asked this often more, even if it is called no more.
const MAX_REMINDERS: u8 = 40;

pub(crate) struct ActorInstance {
    pub work_item: TaskId,
    pub session: SessionId,
    gpus: Vec<u32>,
    /// The index of the next step to send, or `None` until the worker has the state to start from.
    pub next: Option<u64>,
    /// Sent and not finished, so the first is running.
    pub in_flight: VecDeque<StepId>,
    /// What the worker has yet to say that it has loaded.
    restoring: Option<Restoring>,
    /// It is restored from its chain.
    pub is_from_cut: bool,
    /// The steps from this one on have come since the worker was given the actor.
    inherited_end: u64,
    /// The next step lacks something, and will be retried when that comes.
    pub stalled: bool,
    read_ahead: ReadAhead,
    checkpoint: Checkpoint,
    /// Its worker has answered the last order with an image, which is still being written or copied.
    is_imaging: bool,
    pub reminders: u8,
    /// The steps before this were covered by the last checkpoint, or by the last attempt at one.
    covered: u64,
    /// No checkpoint is taken until the steps before this have been sent, since it would cut the record of their turns.
    scripted: u64,
    /// The steps from this one on have taken no turn in an earlier worker.
    first_new: u64,
    /// How many replies, submissions and the like its worker has made.
    pub outputs: u64,
    /// Of those, the submissions.
    pub submissions: u64,
    /// Its background has grown since the last attempt at a checkpoint.
    pub has_new_turns: bool,
    /// What of its background's history the worker has yet to repeat, until it has been told that there is no more.
    pub background_replayed: Option<Matcher>,
    /// The steps before this have been searched for handles to the actor itself.
    disowned: u64,
    /// Overlapping calls were still running when a checkpoint of the steps before this was tried. Unless others follow,
    /// it is tried again once they have finished.
    interrupted: Option<u64>,
    pub schedule: Schedule,
    is_known_to_lag: bool,
    /// A finished call has differed in this replay, and the actor goes on all the same.
    pub warned: bool,
    /// The worker has said that its replay may not take effect in the first run's order.
    pub is_unsure: bool,
    /// The release that began its history did not record all that it has read.
    pub lacks_inputs: bool,
    /// Its replay has differed, and the actor is to go on from its last cut.
    pub must_end: bool,
    pub trial: Option<Trial>,
    /// It is cut by each slow step, and grows by one with each quick one. `None` if calls may overlap.
    max_in_flight: Option<usize>,
    departure: Departure,
    /// It is to leave because it is idle and its driver is absent.
    pub is_suspending: bool,
    /// It is to leave for a node that has more room.
    pub is_rebalancing: bool,
    pub keeps_no_history: bool,
    /// Its worker is running its hooks, and has until then.
    pub farewell_by: Option<Time>,
    pub vitals: Vitals,
    pub traffic: Traffic,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Restoring {
    Pickle,
    /// It may replace the whole process, which would lose any order that came meanwhile.
    Capture,
}

/// An actor that is about to move takes a checkpoint, and no more calls.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Departure {
    Staying,
    /// For a last checkpoint, or whether its images fit the machines that there now are.
    ToBeAsked,
    Leaving,
}

enum Checkpoint {
    None,
    Granted,
    /// Of the state before step `index`.
    Ordered {
        index: u64,
    },
    Copying {
        index: u64,
        background: Extent,
        state: Value,
    },
}

fn cost_of(state: Option<&Value>, pause: Duration) -> Cost {
    Cost { pause, blob_bytes: state.and_then(Value::blob).map_or(0, |blob| blob.size_bytes) }
}

impl ActorInstance {
    pub fn new(now: Time, work_item: TaskId, session: SessionId, gpus: Vec<u32>, background: Matcher) -> Self {
        ActorInstance {
            work_item,
            session,
            gpus,
            next: None,
            in_flight: VecDeque::new(),
            restoring: None,
            is_from_cut: false,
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
            schedule: Schedule::new(now, work_item.position),
            is_known_to_lag: false,
            warned: false,
            is_unsure: false,
            lacks_inputs: false,
            must_end: false,
            trial: None,
            max_in_flight: Some(MIN_STEPS_IN_FLIGHT),
            departure: Departure::Staying,
            is_suspending: false,
            is_rebalancing: false,
            keeps_no_history: false,
            farewell_by: None,
            vitals: Vitals::default(),
            traffic: Traffic::default(),
        }
    }

    /// Lets the actor's calls overlap if they may, and tells its new worker how they and its threads took turns before.
    pub fn arrange_turns(&mut self, cx: &mut Context, work_item: &WorkItem, never_sent: Option<u64>) {
        self.max_in_flight.take_if(|_| work_item.spec().is_concurrent());
        (self.inherited_end, self.is_from_cut) = (work_item.indices().end, work_item.current_chain().is_some());
        if self.is_from_cut {
            // The process goes on at once, and one of these may be about to crash. Each is named once for every
            // worker that has been given it.
            let named =
                |index| Some(vec![work_item.step(index)?.spec.id; work_item.unwinding(index)?.workers.max(1).into()]);
            let skipped = Vec::from_iter(work_item.calls_to_unwind().filter_map(named).flatten());
            if !skipped.is_empty() {
                cx.reply(self.session, Reply::Turns { pieces: Vec::new(), skipped });
            }
            return;
        }
        let pieces = work_item.background().map_or(&[][..], |background| &background.turns);
        if pieces.is_empty() && !self.allows_overlap() {
            return;
        }
        self.scripted = work_item.indices().end;
        self.first_new = if pieces.is_empty() { 0 } else { never_sent.unwrap_or(self.scripted) };
        let steps = work_item.indices().filter_map(|index| work_item.step(index));
        let mut skipped = steps.filter(|step| step.progress == Progress::Skipped).map(|step| step.spec.id).collect();
        for pieces in pieces.chunks(TURN_PIECES_PER_ORDER) {
            cx.reply(self.session, Reply::Turns { pieces: pieces.to_vec(), skipped: std::mem::take(&mut skipped) });
        }
    }

    /// Its process has all the finished calls in it, and all that its background has done.
    pub fn go_on_from_cut(&mut self, work_item: &WorkItem) {
        let end = work_item.indices().end;
        (self.inherited_end, self.scripted, self.first_new, self.background_replayed) = (end, end, end, None);
    }

    /// Whether its worker has repeated all the finished calls, and all that its background had made.
    pub fn has_caught_up(&self, work_item: &WorkItem) -> bool {
        let is_finished =
            |index| work_item.step(index).is_some_and(|step| matches!(step.progress, Progress::Finished(_)));
        let Some(next) = self.next.filter(|_| !self.is_restoring()) else { return false };
        (self.is_from_cut || !(next..self.inherited_end).any(is_finished)) && self.has_background_caught_up()
    }

    pub fn has_background_caught_up(&self) -> bool {
        self.background_replayed.as_ref().is_none_or(Matcher::is_done)
    }

    /// Whether the step needs no order: it is never to run, or else the process that was restored has it already.
    fn passes_over(&self, work_item: &WorkItem, index: u64) -> bool {
        let is_in_cut =
            || !work_item.is_open(index) || self.in_flight.contains(&StepId { work_item: self.work_item, index });
        work_item.step(index).is_some_and(|step| {
            step.progress == Progress::Skipped || (self.is_from_cut && index < self.inherited_end && is_in_cut())
        })
    }

    pub fn first_never_sent(&self) -> u64 {
        self.first_new.max(self.next.unwrap_or(0))
    }

    /// Whether nothing but the attempt's own outputs can have shown what its step has done.
    pub fn has_not_shown(&self, attempt: &Attempt) -> bool {
        attempt.step.index >= self.first_new
            && (attempt.is_pending || self.outputs == attempt.outputs_before + attempt.outputs)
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

    /// Calls that come faster than checkpoints can cut them would fill every copy's memory.
    pub fn holds_calls_until(&self) -> Option<Time> {
        self.schedule.may_gather_more_at().filter(|_| self.is_imaging || self.is_copying_checkpoint())
    }

    /// A checkpoint that anything waits for does not keep to its share of the link.
    pub fn checkpoint_purpose(&self) -> Purpose {
        if self.is_leaving() || self.holds_calls_until().is_some() { Purpose::Awaited } else { Purpose::Checkpoint }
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
    pub fn is_due_for_farewell(&self, shard_log: &ShardLog) -> bool {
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

    pub fn is_restoring(&self) -> bool {
        self.restoring.is_some()
    }

    /// Returns whether it was restoring.
    pub fn end_restoring(&mut self) -> bool {
        self.restoring.take().is_some()
    }

    pub fn is_being_replaced(&self) -> bool {
        self.restoring == Some(Restoring::Capture)
    }

    /// The step before which the worker stands, if it is answering an order to take a checkpoint.
    pub fn between_steps(&self) -> Option<StepId> {
        let Checkpoint::Ordered { index } = self.checkpoint else { return None };
        (!self.is_amid_checkpointed_step()).then_some(StepId { work_item: self.work_item, index })
    }

    /// Gives the worker the last checkpoint, if there is one. Returns the index of the step that follows it.
    fn restore(&mut self, cx: &mut Context, shard_log: &mut ShardLog) -> Option<u64> {
        if self.is_from_cut {
            return self.restore_chain(cx, shard_log);
        }
        let work_item = shard_log.tables().work_item(self.work_item)?;
        let actor = work_item.actor.as_ref().expect("only actors are hosted");
        let savepoint = work_item.savepoint().map(|(index, savepoint)| (index, &savepoint.state));
        let Some((first, state)) =
            savepoint.or(actor.checkpoint.as_ref().map(|state| (work_item.indices().start, state)))
        else {
            return Some(0);
        };
        let is_from_capture = work_item.is_captured();
        let (state, actor, has_retained_log) = (state.clone(), actor.clone(), work_item.has_retained_log());
        let fetched = shard_log.fetch(cx, Waiter::WorkItem(self.work_item), vec![state]);
        self.stalled = fetched.is_err();
        let checkpoint = fetched.ok()?.remove(0);
        if let Body::Failure(failure) = &checkpoint.body {
            self.stalled = true;
            if !retained_logs::fall_back(cx, shard_log, self.work_item) {
                shard_log
                    .commit(cx, Record::Fail { work_item: self.work_item, failure: actor.died(failure.to_string()) });
            }
            return None;
        }
        let cost = cost_of(Some(&checkpoint).filter(|_| !is_from_capture), Duration::ZERO);
        cx.reply(
            self.session,
            Reply::Restore { spec: actor.spec.into(), checkpoint, gpus: self.gpus.clone(), has_retained_log },
        );
        self.covered = first;
        self.restoring = Some(if is_from_capture { Restoring::Capture } else { Restoring::Pickle });
        self.schedule.may_take_image = is_from_capture;
        self.schedule.note_checkpoint(cx.now, cost);
        self.vitals.note_restore(cx, shard_log.tables().work_item(self.work_item)?);
        Some(first)
    }

    fn restore_chain(&mut self, cx: &mut Context, shard_log: &mut ShardLog) -> Option<u64> {
        self.stalled = true;
        if shard_log.tables().work_item(self.work_item)?.current_chain().is_none() {
            // A call has been skipped since, and this worker has not been told of the turns that a replay needs.
            cx.outbox.push(Output::Dismiss(self.session));
            return None;
        }
        let chain = cuts::fetch(cx, shard_log, self.work_item).ok()??;
        let work_item = shard_log.tables().work_item(self.work_item)?;
        chain.send(cx, work_item, self.session, self.gpus.clone());
        (self.stalled, self.restoring) = (false, Some(Restoring::Capture));
        (self.covered, self.schedule.may_take_image) = (work_item.indices().start, true);
        self.vitals.note_restore(cx, work_item);
        Some(self.covered)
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
            self.vitals.note_checkpoint(now);
            self.covered = self.covered.max(step.index + 1);
            self.schedule.note_checkpoint(now, cost_of(checkpoint, Duration::ZERO));
            (self.has_new_turns, self.schedule.may_take_image) = (false, false);
        }
    }

    /// Its history may name values that it had, and that are now gone. So it is saved while it still has its state.
    pub fn handle_loss(&mut self) {
        (self.schedule.spoilt_before, self.reminders) = (self.next, MAX_REMINDERS);
    }

    pub fn set_leaving(&mut self, shard_log: &ShardLog, is_leaving: bool) {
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

    /// How many steps a checkpoint would cover, if one can be taken.
    fn steps_to_cover(&self) -> Option<u64> {
        let uncovered =
            self.next.filter(|next| *next >= self.scripted && !self.is_being_replaced())?.saturating_sub(self.covered);
        let is_futile = self.interrupted == self.next && !self.in_flight.is_empty();
        // A background loop would otherwise keep a leaving actor here for ever.
        let has_news = match self.departure {
            Departure::Staying => self.has_new_turns || self.reminders > 0,
            Departure::ToBeAsked => true,
            Departure::Leaving => false,
        };
        let is_stale = uncovered > 0 || has_news;
        let is_free = matches!(self.checkpoint, Checkpoint::None) && !self.is_imaging;
        (is_stale && !is_futile && !self.keeps_no_history && is_free).then_some(uncovered)
    }

    /// Asks for a turn to take a checkpoint, if one is due. Returns when to ask again.
    pub fn request_checkpoint(&mut self, now: Time, pacer: &mut Pacer) -> Option<Time> {
        let steps = self.steps_to_cover()?;
        let times = [Urgency::Overdue, Urgency::Wanted].map(|urgency| (urgency, self.schedule.due_at(urgency, steps)));
        let due = times.iter().find(|(_, at)| self.is_leaving() || at.is_some_and(|at| at <= now));
        match due {
            Some((urgency, _)) if self.schedule.may_need_copying() && !self.is_leaving() => {
                pacer.request(now, self.work_item, *urgency)
            }
            Some(_) => {
                pacer.withdraw(self.work_item);
                self.grant_checkpoint();
                return None;
            }
            None => {}
        }
        earliest(times.map(|(_, at)| at.filter(|at| *at > now))).map(|at| at.min(self.schedule.next_look(now)))
    }

    /// Returns whether the actor has a use for it.
    pub fn grant_checkpoint(&mut self) -> bool {
        let is_useful = self.steps_to_cover().is_some();
        if is_useful {
            self.checkpoint = Checkpoint::Granted;
        }
        is_useful
    }

    /// Warns if it is the network or the state's size that keeps a checkpoint back, and not the actor's own calls.
    /// One that would go on from a cut has nothing to replay.
    pub fn warn_if_far_behind(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        let is_held_back = self.steps_to_cover().is_some() || matches!(self.checkpoint, Checkpoint::Copying { .. });
        if self.schedule.is_far_behind(cx.now)
            && is_held_back
            && let Some(work_item) = shard_log.tables().work_item(self.work_item)
            && work_item.current_chain().is_none()
            && !std::mem::replace(&mut self.is_known_to_lag, true)
        {
            let spec = work_item.spec();
            let text = format!(
                "The checkpoints of {} are falling behind, because its state is large or the network is full. Nothing \
                 is at risk, but if its machine died now, one such actor would take at least {} s to come back. A smaller \
                 state, as from __upwell_save__, would help.",
                spec.label,
                self.schedule.replay_time().as_secs(),
            );
            let warning = Warning { key: format!("slow-recovery {}", spec.label), text };
            shard_log.commit(cx, Record::Warn(spec.driver, warning));
        }
    }

    /// Whether all that the worker was sent has finished, and has been checkpointed if it can be.
    pub fn is_packed(&self) -> bool {
        let is_idle = self.in_flight.is_empty();
        is_idle && matches!(self.checkpoint, Checkpoint::None) && self.steps_to_cover().is_none()
    }

    pub fn order_checkpoint_if_granted(&mut self, cx: &mut Context, shard_log: &ShardLog) {
        if let Some(index) = self.next
            && matches!(self.checkpoint, Checkpoint::Granted)
        {
            self.checkpoint = Checkpoint::Ordered { index };
            let mut backlog = Backlog::default();
            if self.schedule.may_take_image {
                backlog = shard_log.tables().backlog(self.work_item, index, HEAVY_BYTES);
                let works_unasked = self.has_new_turns && index == self.covered;
                backlog.is_heavy |=
                    works_unasked || self.schedule.spoilt_before.is_some() || self.vitals.uncovered() >= HEAVY_TIME;
                if self.is_leaving() {
                    (backlog.is_leaving, backlog.is_heavy) = (true, self.is_tied(shard_log));
                }
            }
            if self.departure == Departure::ToBeAsked {
                self.departure = Departure::Leaving;
            }
            self.reminders = match backlog.is_heavy || !backlog.handles.is_empty() {
                true if index > self.covered => MAX_REMINDERS,
                true => self.reminders.saturating_sub(1),
                false => 0,
            };
            cx.reply(self.session, Reply::Checkpoint(backlog));
        }
    }

    /// Whether a checkpoint has been ordered of the state after a step that has not finished.
    pub fn is_amid_checkpointed_step(&self) -> bool {
        let Checkpoint::Ordered { index } = self.checkpoint else { return false };
        self.in_flight.front().is_some_and(|running| running.index < index)
    }

    pub fn handle_checkpoint(
        &mut self,
        now: Time,
        pacer: &mut Pacer,
        (state, has_pending_checkpoint): (Option<Value>, bool),
        background: Extent,
        took: Duration,
    ) {
        let Checkpoint::Ordered { index } = self.checkpoint else { return };
        self.has_new_turns = false;
        self.interrupted = self.is_amid_checkpointed_step().then_some(index);
        if self.interrupted.is_none() {
            self.covered = self.covered.max(index);
        }
        (self.schedule.may_take_image, self.is_imaging) = (state.is_none(), state.is_none() && has_pending_checkpoint);
        if state.is_some() {
            (self.schedule.takes_images, self.reminders) = (false, 0);
            self.schedule.note_cut(index);
            self.vitals.note_checkpoint(now);
        }
        if state.is_some() || self.is_imaging {
            pacer.handle_copying(now, self.work_item);
        } else {
            pacer.withdraw(self.work_item);
        }
        self.schedule.note_checkpoint(now, cost_of(state.as_ref(), took));
        self.checkpoint = state.map_or(Checkpoint::None, |state| Checkpoint::Copying { index, background, state });
    }

    /// The time that its image took to write says nothing of the link.
    pub fn handle_image_written(&self, now: Time, pacer: &mut Pacer) {
        if self.is_imaging {
            pacer.handle_copying(now, self.work_item);
        }
    }

    /// Its worker has no image under way, so the turn that it had for one is over.
    pub fn end_image(&mut self, now: Time, pacer: &mut Pacer) {
        if std::mem::take(&mut self.is_imaging) {
            pacer.handle_copied(now, self.work_item);
        }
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

    /// Cuts the log once the checkpoint is copied. The actor goes on serving calls meanwhile.
    pub fn record_checkpoint(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        pacer: &mut Pacer,
    ) {
        let Checkpoint::Copying { index, background, state } = &self.checkpoint else { return };
        let purpose = self.checkpoint_purpose();
        if !blob_replicator.secure(cx, shard_log, Waiter::WorkItem(self.work_item), state, purpose) {
            return;
        }
        pacer.handle_copied(cx.now, self.work_item);
        if shard_log
            .tables()
            .work_item(self.work_item)
            .is_some_and(|work_item| !work_item.is_dead() && work_item.indices().start <= *index)
        {
            let step = StepId { work_item: self.work_item, index: *index };
            shard_log.commit(
                cx,
                Record::Checkpoint { step, background: *background, state: state.clone(), is_image: false },
            );
            retained_logs::trim(cx, shard_log, self.work_item, pacer.crowding.actors);
        }
        if let Some(blob) = self.drop_checkpoint() {
            blob_replicator.let_go(shard_log, blob);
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

    pub fn is_copying_checkpoint(&self) -> bool {
        matches!(self.checkpoint, Checkpoint::Copying { .. })
    }

    /// Returns the blob that was being copied, if any.
    pub fn drop_checkpoint(&mut self) -> Option<BlobId> {
        let Checkpoint::Copying { state, .. } = std::mem::replace(&mut self.checkpoint, Checkpoint::None) else {
            return None;
        };
        state.blob().map(|blob| blob.id)
    }
}
