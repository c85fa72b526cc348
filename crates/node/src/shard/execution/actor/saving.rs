//! Has an actor's worker take checkpoints.

use upwell_protocol::session::{Backlog, Reply, Warning};
use upwell_protocol::{BlobId, Duration, Purpose, Time, Value, earliest};
use upwell_store::tables::{Extent, Record, StepId};

use super::{ActorInstance, Departure};
use crate::context::Context;
use crate::shard::execution::checkpoints::{Cost, Pacer, Urgency, retained_logs};
use crate::shard::log::{ShardLog, Waiter};
use crate::shard::upkeep::BlobReplicator;

/// A history that took this long to make, or that keeps this much, is worth an image even of an actor that mostly
/// waits.
const HEAVY_TIME: Duration = Duration::from_secs(2);
const HEAVY_BYTES: u64 = 8 << 20;
/// A worker puts an image off until it can afford one. So it is asked this often more, even if it is called no more.
const MAX_REMINDERS: u8 = 40;

pub(super) enum Checkpoint {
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

pub(super) fn cost_of(state: Option<&Value>, pause: Duration) -> Cost {
    Cost { pause, blob_bytes: state.and_then(Value::blob).map_or(0, |blob| blob.size_bytes) }
}

impl ActorInstance {
    /// Its background has grown. Returns whether it had already, since the last attempt at a checkpoint.
    pub fn note_turns(&mut self) -> bool {
        std::mem::replace(&mut self.has_new_turns, true)
    }

    /// A savepoint or an image, taken at that time in or before this step, has now been copied.
    pub fn note_capture(&mut self, at: Time, index: u64, is_between_steps: bool) {
        self.stats.note_capture(at);
        self.schedule.note_cut(index);
        if is_between_steps && self.schedule.spoilt_before.is_none() {
            (self.schedule.takes_images, self.reminders) = (true, 0);
        }
    }

    /// Calls that come faster than checkpoints can cut them would fill every copy's memory.
    pub fn holds_calls_until(&self) -> Option<Time> {
        self.schedule.may_gather_more_at().filter(|_| self.is_imaging || self.is_copying_checkpoint())
    }

    /// A checkpoint that anything waits for does not keep to its share of the link.
    pub fn checkpoint_purpose(&self) -> Purpose {
        if self.is_leaving() || self.holds_calls_until().is_some() { Purpose::Awaited } else { Purpose::Checkpoint }
    }

    /// The step before which the worker stands, if it is answering an order to take a checkpoint.
    pub fn between_steps(&self) -> Option<StepId> {
        let Checkpoint::Ordered { index } = self.checkpoint else { return None };
        (!self.is_amid_checkpointed_step()).then_some(StepId { work_item: self.work_item, index })
    }

    /// Its history may name values that it had, and that are now gone. So it is saved while it still has its state.
    pub fn handle_loss(&mut self) {
        (self.schedule.spoilt_before, self.reminders) = (self.next, MAX_REMINDERS);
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
    /// One that would go on from an output snapshot has nothing to replay.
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
                    works_unasked || self.schedule.spoilt_before.is_some() || self.stats.uncovered() >= HEAVY_TIME;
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
            self.stats.note_checkpoint(now);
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
