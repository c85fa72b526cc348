//! Brings an actor's new worker to where the last one was.

use upwell_protocol::session::Reply;
use upwell_protocol::{Body, Duration};
use upwell_store::tables::{Progress, Record, StepId, WorkItem};

use super::ActorInstance;
use super::saving::cost_of;
use crate::Output;
use crate::context::Context;
use crate::shard::execution::checkpoints::retained_logs;
use crate::shard::execution::matcher::Matcher;
use crate::shard::execution::output_snapshots;
use crate::shard::log::{ShardLog, Waiter};

const TURN_PIECES_PER_ORDER: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Restoring {
    Pickle,
    /// It may replace the whole process, which would lose any order that came meanwhile.
    Capture,
}

impl ActorInstance {
    /// Lets the actor's calls overlap if they may, and tells its new worker how they and its threads took turns before.
    pub fn arrange_turns(&mut self, cx: &mut Context, work_item: &WorkItem, never_sent: Option<u64>) {
        self.max_in_flight.take_if(|_| work_item.spec().is_concurrent());
        (self.inherited_end, self.is_from_output_snapshot) =
            (work_item.indices().end, work_item.current_chain().is_some());
        if self.is_from_output_snapshot {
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
    pub fn go_on_from_output_snapshot(&mut self, work_item: &WorkItem) {
        let end = work_item.indices().end;
        (self.inherited_end, self.scripted, self.first_new, self.background_replayed) = (end, end, end, None);
    }

    /// Whether its worker has repeated all the finished calls, and all that its background had made.
    pub fn has_caught_up(&self, work_item: &WorkItem) -> bool {
        let is_finished =
            |index| work_item.step(index).is_some_and(|step| matches!(step.progress, Progress::Finished(_)));
        let Some(next) = self.next.filter(|_| !self.is_restoring()) else { return false };
        (self.is_from_output_snapshot || !(next..self.inherited_end).any(is_finished))
            && self.has_background_caught_up()
    }

    pub fn has_background_caught_up(&self) -> bool {
        self.background_replayed.as_ref().is_none_or(Matcher::is_done)
    }

    pub fn is_restoring(&self) -> bool {
        self.restoring.is_some()
    }

    /// Returns whether it was being restored from an output snapshot.
    pub fn end_restoring(&mut self) -> bool {
        self.restoring.take().is_some() && self.is_from_output_snapshot
    }

    pub fn is_being_replaced(&self) -> bool {
        self.restoring == Some(Restoring::Capture)
    }

    /// Gives the worker the last checkpoint, if there is one. Returns the index of the step that follows it.
    pub(super) fn restore(&mut self, cx: &mut Context, shard_log: &mut ShardLog) -> Option<u64> {
        if self.is_from_output_snapshot {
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
        self.stats.note_restore(cx, shard_log.tables().work_item(self.work_item)?);
        Some(first)
    }

    fn restore_chain(&mut self, cx: &mut Context, shard_log: &mut ShardLog) -> Option<u64> {
        self.stalled = true;
        if shard_log.tables().work_item(self.work_item)?.current_chain().is_none() {
            // A call has been skipped since, and this worker has not been told of the turns that a replay needs.
            cx.outbox.push(Output::Dismiss(self.session));
            return None;
        }
        let chain = output_snapshots::fetch(cx, shard_log, self.work_item).ok()??;
        let work_item = shard_log.tables().work_item(self.work_item)?;
        chain.send(cx, work_item, self.session, self.gpus.clone());
        (self.stalled, self.restoring) = (false, Some(Restoring::Capture));
        (self.covered, self.schedule.may_take_image) = (work_item.indices().start, true);
        self.stats.note_restore(cx, work_item);
        Some(self.covered)
    }

    /// The process that was restored from an output snapshot is in the middle of this call.
    pub fn resume_call(&mut self, step: StepId) {
        self.in_flight.push_back(step);
    }
}
