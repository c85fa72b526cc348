//! What watchers are told of an actor's time in one worker.

use upwell_protocol::watch::{self, Subject, What};
use upwell_protocol::{Duration, Time};
use upwell_store::tables::{Progress, WorkItem};

use crate::context::Context;

#[derive(Default)]
pub(crate) struct ActorStats {
    checkpointed_at: Option<Time>,
    /// How long the steps since then took.
    uncovered_us: u64,
    /// When the last of them finished.
    finished_at: Time,
    recovery: Option<Recovery>,
}

struct Recovery {
    since: Time,
    steps: u64,
    left: u64,
}

impl ActorStats {
    pub fn begin(cx: &mut Context, work_item: &WorkItem) -> Self {
        if !work_item.has_state() {
            cx.event_buffer.note(cx.now, subject(work_item), What::Started);
            return ActorStats::default();
        }
        let first = work_item.savepoint().map_or(0, |(index, _)| index).max(work_item.indices().start);
        let first = if work_item.current_chain().is_some() { work_item.indices().end } else { first };
        let steps = (first..work_item.indices().end).filter_map(|index| work_item.step(index));
        let steps = steps.filter(|step| matches!(step.progress, Progress::Finished(_))).count() as u64;
        ActorStats { recovery: Some(Recovery { since: cx.now, steps, left: steps }), ..ActorStats::default() }
    }

    pub fn note_checkpoint(&mut self, now: Time) {
        (self.checkpointed_at, self.uncovered_us) = (Some(now), 0);
    }

    /// One that was taken at that time has only now been copied.
    pub fn note_capture(&mut self, at: Time) {
        let since_us = if self.finished_at > at { (self.finished_at - at).as_micros() as u64 } else { 0 };
        (self.checkpointed_at, self.uncovered_us) = (Some(at), self.uncovered_us.min(since_us));
    }

    /// The worker has been sent the checkpoint to start from.
    pub fn note_restore(&mut self, cx: &mut Context, work_item: &WorkItem) {
        self.note_checkpoint(cx.now);
        self.end_recovery(cx, work_item);
    }

    pub fn note_step(&mut self, cx: &mut Context, work_item: &WorkItem, took_us: u32, is_new: bool) {
        // A savepoint may have covered most of it.
        let age_us = self.checkpointed_at.map_or(u64::MAX, |at| (cx.now - at).as_micros() as u64);
        (self.uncovered_us, self.finished_at) = (self.uncovered_us + age_us.min(took_us.into()), cx.now);
        if let Some(recovery) = &mut self.recovery {
            recovery.left = recovery.left.saturating_sub(u64::from(!is_new));
            self.end_recovery(cx, work_item);
        }
    }

    fn end_recovery(&mut self, cx: &mut Context, work_item: &WorkItem) {
        if let Some(Recovery { since, steps, .. }) = self.recovery.take_if(|recovery| recovery.left == 0) {
            let what = What::Restored { replayed: steps, took_us: (cx.now - since).as_micros() as u64 };
            cx.event_buffer.note(cx.now, subject(work_item), what);
        }
    }

    /// How long the steps since the last checkpoint took.
    pub fn uncovered(&self) -> Duration {
        Duration::from_micros(self.uncovered_us)
    }

    pub fn left_to_replay(&self) -> u64 {
        self.recovery.as_ref().map_or(0, |recovery| recovery.left)
    }

    /// `sent_at` is when the worker was given the step that it is running.
    pub fn describe(&self, now: Time, sent_at: Option<Time>, stats: &mut watch::ActorStats) {
        let since = sent_at.map(|at| at.max(self.finished_at).max(self.checkpointed_at.unwrap_or_default()));
        stats.checkpoint_age_us = self.checkpointed_at.map(|at| (now - at).as_micros() as u64);
        stats.replay_us = self.uncovered_us + since.map_or(0, |since| (now - since).as_micros() as u64);
    }
}

fn subject(work_item: &WorkItem) -> Subject {
    Subject::WorkItem(work_item.spec().id, work_item.spec().label.clone())
}
