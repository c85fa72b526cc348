//! Feeds one actor's log to the worker that hosts it, and decides when it takes a checkpoint.

use std::collections::VecDeque;

use upwell_protocol::session::Reply;
use upwell_protocol::{BlobId, Body, Duration, Failure, Purpose, SessionId, TaskId, Time, Value};
use upwell_store::tables::{Job, Progress, Record, StepId};

use super::hotline::Hotline;
use super::vitals::Vitals;
use crate::context::Context;
use crate::shard::log::{Deferred, Ledger, Sight, Waiter};
use crate::shard::upkeep::Keeper;

/// About the most that a replay should take.
const REPLAY_BUDGET: Duration = Duration::from_millis(2500);
/// A busier actor takes its checkpoints sooner, to bound its log.
const MAX_STEPS_BETWEEN_CHECKPOINTS: u64 = 20_000;
/// Whoever takes over the shard reads the logs of all its actors before any of them answers, so they share this many...
const MAX_STEPS_IN_SHARD: u64 = 100_000;
/// ...but calls as few as this are not worth a checkpoint, however many actors there are.
const MIN_STEPS_BETWEEN_CHECKPOINTS: u64 = 1000;
/// Checkpoints come no more often than this many times their own cost.
const CHECKPOINT_COST_RATIO: u32 = 50;
/// What copying a checkpoint costs the cluster, beyond the actor's own pause.
const COPY_COST_NS_PER_BYTE: u64 = 2;
/// A concurrent actor has no such limit, since its calls may be waiting for one that is yet to be sent.
const MAX_STEPS_IN_FLIGHT: usize = 256;
/// A checkpoint waits behind the steps that are in flight, and so they add to a replay.
/// They are kept to this much work.
const WORK_IN_FLIGHT: Duration = Duration::from_millis(250);
/// The worker always has its next step.
const MIN_STEPS_IN_FLIGHT: usize = 2;
const TURN_PIECES_PER_ORDER: usize = 16;

pub(crate) struct Host {
    job: TaskId,
    pub session: SessionId,
    gpus: Vec<u32>,
    /// The index of the next step to send, or `None` until the worker has the state to start from.
    pub next: Option<u64>,
    /// Sent and not finished, so the first is running.
    pub in_flight: VecDeque<StepId>,
    /// The worker has yet to say that it has loaded its checkpoint.
    pub is_restoring: bool,
    /// The next step lacks something, and will be retried when that comes.
    pub stalled: bool,
    checkpoint: Checkpoint,
    /// The steps before this were covered by the last checkpoint, or by the last attempt at one.
    covered: u64,
    /// No checkpoint is taken until the steps before this have been sent, since it would cut the record of their turns.
    scripted: u64,
    /// The steps before this have been searched for handles to the actor itself.
    disowned: u64,
    /// Overlapping calls were still running when a checkpoint of the steps before this was tried. Unless others follow,
    /// it is tried again once they have finished.
    interrupted: Option<u64>,
    /// The next checkpoint is due at the second time, or from the first if the log is long.
    window: (Time, Time),
    /// How long the last checkpoint took its worker.
    last_pause: Duration,
    /// How many steps make the log long.
    max_uncovered: u64,
    pub warned: bool,
    /// The worker has said that its replay may not take effect in the first run's order.
    pub is_unsure: bool,
    /// It is cut by each slow step, and grows by one with each quick one. `None` if calls may overlap.
    max_in_flight: Option<usize>,
    /// The actor is about to move, so it takes a checkpoint and no more calls.
    pub is_leaving: bool,
    pub keeps_no_history: bool,
    /// While it has one, it is sent nothing else.
    pub hotline: Option<Hotline>,
    /// It is offered no hotline before this.
    pub rests_until: Time,
    pub vitals: Vitals,
}

enum Checkpoint {
    None,
    /// Of the state before step `index`.
    Ordered {
        index: u64,
    },
    Copying {
        index: u64,
        state: Value,
    },
}

/// Ends an actor whose replay of a finished step meets a loss where the first run may have had a value. It would
/// otherwise go on from a state that contradicts its earlier replies. Returns whether it did.
pub(crate) fn end_if_replay_is_lost(cx: &mut Context, ledger: &mut Ledger, step: StepId, values: &[Value]) -> bool {
    let is_lost = values.iter().any(|value| matches!(value.body, Body::Failure(Failure::Lost)))
        && ledger.tables().step(step).is_some_and(|step| step.progress != Progress::Open);
    if is_lost {
        ledger.commit(cx, Record::Fail { job: step.job, failure: Failure::Lost });
    }
    is_lost
}

impl Host {
    pub fn new(now: Time, job: TaskId, session: SessionId, gpus: Vec<u32>) -> Self {
        let mut host = Host {
            job,
            session,
            gpus,
            next: None,
            in_flight: VecDeque::new(),
            is_restoring: false,
            stalled: false,
            checkpoint: Checkpoint::None,
            covered: 0,
            scripted: 0,
            disowned: 0,
            interrupted: None,
            window: (now, now),
            last_pause: Duration::ZERO,
            max_uncovered: MAX_STEPS_BETWEEN_CHECKPOINTS,
            warned: false,
            is_unsure: false,
            max_in_flight: Some(MIN_STEPS_IN_FLIGHT),
            is_leaving: false,
            keeps_no_history: false,
            hotline: None,
            rests_until: now,
            vitals: Vitals::default(),
        };
        host.plan_checkpoint(now, Duration::ZERO);
        host
    }

    /// Lets the actor's calls overlap, and tells its new worker how they did before.
    pub fn allow_overlap(&mut self, cx: &mut Context, job: &Job) {
        (self.max_in_flight, self.scripted) = (None, job.indices().end);
        let steps = job.indices().filter_map(|index| job.step(index));
        let mut skipped = steps.filter(|step| step.progress == Progress::Skipped).map(|step| step.spec.id).collect();
        let pieces: Vec<_> = job.annex.iter().flat_map(|annex| annex.turns()).cloned().collect();
        for pieces in pieces.chunks(TURN_PIECES_PER_ORDER) {
            cx.reply(self.session, Reply::Turns { pieces: pieces.to_vec(), skipped: std::mem::take(&mut skipped) });
        }
    }

    pub fn allows_overlap(&self) -> bool {
        self.max_in_flight.is_none()
    }

    /// What the worker says now must outlast a checkpoint that it has taken, and that is yet to cut the log here.
    pub fn last_cut(&self) -> StepId {
        let index = if let Checkpoint::Copying { index, .. } = self.checkpoint { index } else { 0 };
        StepId { job: self.job, index }
    }

    fn plan_checkpoint(&mut self, now: Time, cost: Duration) {
        // Actors that were made together must not all pause, and fill the disks, together.
        let scatter = (self.job.position ^ self.covered ^ now.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        let budget = REPLAY_BUDGET - REPLAY_BUDGET / 1024 * scatter as u32;
        let rest = cost * CHECKPOINT_COST_RATIO;
        self.window = (now + rest, now + rest.max(budget));
    }

    /// The next step to send, with the values that it needs.
    pub fn next_step(&mut self, cx: &mut Context, ledger: &mut Ledger) -> Option<(StepId, Vec<Value>)> {
        if self.stalled || self.is_leaving || self.max_in_flight.is_some_and(|max| self.in_flight.len() >= max) {
            return None;
        }
        let next = self.next.or_else(|| self.restore(cx, ledger))?;
        let job = ledger.tables().job(self.job)?;
        let mut index = next.max(job.indices().start);
        while job.step(index).is_some_and(|step| step.progress == Progress::Skipped) {
            index += 1;
        }
        self.next = Some(index);
        let step = job.step(index)?;
        if self.keeps_no_history && index > 0 {
            // A call that the next primary had not heard of would be run again, though it may have no retries.
            let basis = job.has_state().then(|| job.basis_of(step))?;
            if !ledger.is_saved(basis) {
                self.stalled = true;
                ledger.after(basis, Deferred::Retry(Waiter::Job(self.job)));
                return None;
            }
        }
        let (needs, sight, rests_on) = (step.spec.needs.clone(), Sight::of(&step.spec), step.rests_on);
        if sight == Sight::Declared && ledger.tables().streak(self.job.actor()).is_none() {
            // The reply waits only for the call's place in the order, which can be saved while the call runs.
            ledger.hasten(rests_on);
        }
        let values = ledger.gather(cx, Waiter::Job(self.job), &needs, 0, sight);
        self.stalled = values.is_err();
        let (id, values) = (StepId { job: self.job, index }, values.ok()?);
        if end_if_replay_is_lost(cx, ledger, id, &values) {
            return None;
        }
        self.count_as_sent(id);
        Some((id, values))
    }

    pub fn count_as_sent(&mut self, step: StepId) {
        self.next = Some(step.index + 1);
        self.in_flight.push_back(step);
    }

    /// The step that the worker is running, unless it is loading or taking a checkpoint.
    pub fn running(&self) -> Option<StepId> {
        let is_behind_checkpoint =
            |step: &StepId| matches!(self.checkpoint, Checkpoint::Ordered { index } if index <= step.index);
        self.in_flight.front().copied().filter(|step| !self.is_restoring && !is_behind_checkpoint(step))
    }

    /// Whether the node has an order for the actor, whose log ends before step `end`.
    pub fn is_needed(&self, now: Time, end: u64) -> bool {
        self.is_leaving || self.next != Some(end) || self.checkpoint_at().is_some_and(|at| at <= now)
    }

    /// Gives the worker the last checkpoint, if there is one. Returns the index of the step that follows it.
    fn restore(&mut self, cx: &mut Context, ledger: &mut Ledger) -> Option<u64> {
        let job = ledger.tables().job(self.job)?;
        let actor = job.actor.as_ref().expect("only actors are hosted");
        let Some(state) = actor.checkpoint.clone() else { return Some(0) };
        let (first, actor) = (job.indices().start, actor.clone());
        let fetched = ledger.fetch(cx, Waiter::Job(self.job), vec![state]);
        self.stalled = fetched.is_err();
        let checkpoint = fetched.ok()?.remove(0);
        if let Body::Failure(failure) = &checkpoint.body {
            ledger.commit(cx, Record::Fail { job: self.job, failure: actor.died(failure.to_string()) });
            return None;
        }
        cx.reply(self.session, Reply::Restore { spec: actor.spec.into(), checkpoint, gpus: self.gpus.clone() });
        (self.covered, self.is_restoring) = (first, true);
        self.vitals.note_restore(cx, ledger.tables().job(self.job)?);
        Some(first)
    }

    pub fn handle_finished(&mut self, now: Time, step: StepId, took: Duration, with_checkpoint: bool) {
        let affordable = (WORK_IN_FLIGHT.as_micros() / took.as_micros().max(1)) as usize;
        let adapt = |max: usize| affordable.min(max + 1).clamp(MIN_STEPS_IN_FLIGHT, MAX_STEPS_IN_FLIGHT);
        self.max_in_flight = self.max_in_flight.map(adapt);
        if let Some(position) = self.in_flight.iter().position(|sent| *sent == step) {
            self.in_flight.remove(position);
        }
        if with_checkpoint {
            self.vitals.note_checkpoint(now);
            self.covered = self.covered.max(step.index + 1);
            self.plan_checkpoint(now, Duration::ZERO);
        }
    }

    pub fn share_log_with(&mut self, actors: usize) {
        self.max_uncovered =
            (MAX_STEPS_IN_SHARD / actors as u64).clamp(MIN_STEPS_BETWEEN_CHECKPOINTS, MAX_STEPS_BETWEEN_CHECKPOINTS);
    }

    pub fn checkpoint_at(&self) -> Option<Time> {
        let uncovered = self.next.filter(|next| *next >= self.scripted)?.saturating_sub(self.covered);
        let due = if uncovered >= self.max_uncovered { self.window.0 } else { self.window.1 };
        let due = if self.is_leaving { Time(0) } else { due };
        let is_futile = self.interrupted == self.next && !self.in_flight.is_empty();
        (uncovered > 0 && !is_futile && !self.keeps_no_history && matches!(self.checkpoint, Checkpoint::None))
            .then_some(due)
    }

    /// Whether all that the worker was sent has finished, and has been checkpointed if it can be.
    pub fn is_packed(&self) -> bool {
        let is_idle = self.in_flight.is_empty() && self.hotline.is_none();
        is_idle && matches!(self.checkpoint, Checkpoint::None) && self.checkpoint_at().is_none()
    }

    pub fn order_checkpoint_if_due(&mut self, cx: &mut Context) {
        if let Some(index) = self.next
            && self.checkpoint_at().is_some_and(|at| at <= cx.now)
        {
            self.checkpoint = Checkpoint::Ordered { index };
            cx.reply(self.session, Reply::Checkpoint);
        }
    }

    pub fn handle_checkpoint(&mut self, now: Time, state: Option<Value>, took: Duration) {
        let Checkpoint::Ordered { index } = self.checkpoint else { return };
        let size_bytes = state.as_ref().and_then(Value::blob).map_or(0, |blob| blob.size_bytes);
        self.interrupted = self.in_flight.front().filter(|running| running.index < index).map(|_| index);
        if self.interrupted.is_none() {
            self.covered = self.covered.max(index);
        }
        if state.is_some() {
            self.vitals.note_checkpoint(now);
        }
        // One slow checkpoint may only have waited for a core, and must not put off the next for fifty times as long.
        let pause = took.min(std::mem::replace(&mut self.last_pause, took));
        self.plan_checkpoint(now, pause + Duration::from_nanos(size_bytes * COPY_COST_NS_PER_BYTE));
        self.checkpoint = state.map_or(Checkpoint::None, |state| Checkpoint::Copying { index, state });
    }

    /// The log of an actor that cannot be saved is never cut, so a call that was given the actor's own handle would
    /// keep it alive for ever. But its worker has said that it has no such handle left.
    pub fn disown(&mut self, cx: &mut Context, ledger: &mut Ledger) {
        let Some((job, next)) = ledger.tables().job(self.job).zip(self.next) else { return };
        let end = self.in_flight.front().map_or(next, |running| running.index);
        let steps = std::mem::replace(&mut self.disowned, end).max(job.indices().start)..end;
        if steps.clone().filter_map(|index| job.step(index)).any(|step| step.holds_on_callee().next().is_some()) {
            ledger.commit(cx, Record::Disown { job: self.job, steps });
        }
    }

    /// Cuts the log once the checkpoint is copied. The actor goes on serving calls meanwhile.
    pub fn record_checkpoint(&mut self, cx: &mut Context, ledger: &mut Ledger, keeper: &mut Keeper) {
        let Checkpoint::Copying { index, state } = &self.checkpoint else { return };
        let purpose = if self.is_leaving { Purpose::Awaited } else { Purpose::Checkpoint };
        if !keeper.secure(cx, ledger, Waiter::Job(self.job), state, purpose) {
            return;
        }
        if ledger.tables().job(self.job).map(Job::indices).is_some_and(|steps| steps.start < *index) {
            ledger
                .commit(cx, Record::Checkpoint { step: StepId { job: self.job, index: *index }, state: state.clone() });
        }
        if let Some(blob) = self.drop_checkpoint() {
            keeper.let_go(ledger, blob);
        }
    }

    /// Returns the blob that was being copied, if any.
    pub fn drop_checkpoint(&mut self) -> Option<BlobId> {
        let Checkpoint::Copying { state, .. } = std::mem::replace(&mut self.checkpoint, Checkpoint::None) else {
            return None;
        };
        state.blob().map(|blob| blob.id)
    }
}
