//! The tasks that a shard runs again, because someone wants a lost result that has only lineage.
//!
//! The task has succeeded once, so a re-run that fails says nothing of its result, and another follows.

use std::collections::BTreeSet;
use std::sync::Arc;

use upwell_protocol::{
    BlobId, CallerId, Duration, Kind, Map, PlacementMessage, Resources, ShardId, Spec, TaskId, Time, earliest,
};
use upwell_scheduler::{LaneLimits, RecoveryLane, Schedulers};
use upwell_store::tables::{By, Record, RecoverySource};

use super::pricing::{Inputs, REBUILD_OVERHEAD};
use crate::context::Context;
use crate::shard::log::ShardLog;

/// The pause after a failed re-run doubles between these.
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Readers are given an error once the task's own code has failed so often, and for so long.
const TRIES_BEFORE_ERROR: u32 = 8;
const TIME_BEFORE_ERROR: Duration = Duration::from_secs(20);

pub(crate) struct Reruns {
    /// By the task that first made the blobs. Its lost results share one re-run.
    open: Map<TaskId, Rerun>,
    makers: Map<BlobId, TaskId>,
    lane: RecoveryLane,
    /// When each of those that have failed goes back to the lane.
    retries: BTreeSet<(Time, TaskId)>,
    /// Since when, and how often, each blob's re-runs have raised or crashed.
    failures: Map<BlobId, (Time, u32)>,
    /// The last ID under which the shard itself submitted a re-run.
    last_id: TaskId,
}

#[derive(Default)]
struct Rerun {
    /// `None` while it waits in the lane.
    spec: Option<Arc<Spec>>,
    blobs: Vec<BlobId>,
    backoff: Duration,
}

fn limits(cx: &Context, shard: ShardId) -> LaneLimits {
    let lost_node = cx.view.members.get(&shard.home()).map_or(0, |member| member.info.resources.cpu);
    LaneLimits::new(lost_node, cx.view.living_nodes().map(|info| info.resources.cpu).sum())
}

impl Reruns {
    pub fn new(caller: CallerId) -> Self {
        let (open, makers, lane, retries, failures) = Default::default();
        let last_id = TaskId { caller, position: TaskId::RERUN_POSITIONS.start };
        Reruns { open, makers, lane, retries, failures, last_id }
    }

    pub fn covers(&self, blob: BlobId) -> bool {
        self.makers.contains_key(&blob)
    }

    /// Asks for `maker` to be run again for this blob's sake. Returns the re-run, once it has been submitted.
    pub fn demand(&mut self, now: Time, blob: BlobId, maker: TaskId) -> Option<Arc<Spec>> {
        let rerun = self.open.entry(maker).or_insert_with(|| {
            self.lane.push(now, maker);
            Rerun::default()
        });
        if self.makers.insert(blob, maker).is_none() {
            rerun.blobs.push(blob);
        }
        rerun.spec.clone()
    }

    /// Submits the next re-run that the lane has room for. Returns the blobs that were waiting for it.
    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) -> Option<Vec<BlobId>> {
        while let Some(&(_, maker)) = self.retries.first().filter(|(at, _)| *at <= cx.now) {
            self.retries.pop_first();
            self.lane.push(cx.now, maker);
        }
        let Some(maker) = self.lane.admit(cx.now) else {
            if self.lane.poll_gauge(cx.now)
                && let Some(scheduler) = Schedulers::of(cx.view, cx.me()).nth(0)
            {
                cx.send(scheduler, PlacementMessage::Gauge(shard_log.shard));
            }
            return None;
        };
        let Some(rerun) = self.open.get_mut(&maker).filter(|rerun| rerun.spec.is_none()) else {
            return Some(Vec::new());
        };
        let objects = shard_log.tables().objects();
        let lineage = rerun.blobs.iter().find_map(|id| match objects.recovery_source(*id)? {
            RecoverySource::Lineage { producer, blob, .. } => Some((producer, blob)),
            _ => None,
        });
        if let Some((producer, blob)) = lineage {
            let inherited = Inputs::of(objects, producer).map(|it| it.rebuild_time()).unwrap_or_default();
            let cost = Duration::from_micros(blob.rebuild_us.into()).saturating_sub(inherited).max(REBUILD_OVERHEAD);
            self.lane.charge(cx.now, cost, limits(cx, shard_log.shard));
            self.last_id.position += 1;
            let mut spec = Spec { id: self.last_id, ..(**producer).clone() };
            // Actors may hold every core for good. It is brief, and the lane has rationed it already.
            if let Kind::Task(demand) = &mut spec.kind {
                demand.resources = Resources::default();
            }
            let spec = Arc::new(spec);
            rerun.spec = Some(spec.clone());
            shard_log.commit(cx, Record::Submit { by: by(self.last_id.caller), spec });
        }
        Some(rerun.blobs.clone())
    }

    pub fn handle_gauge(&mut self, cx: &Context, shard: ShardId, free_percent: u8) {
        self.lane.handle_gauge(cx.now, free_percent, limits(cx, shard));
    }

    /// The blob's re-run has failed, so another is to follow.
    pub fn retry(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob: BlobId) {
        let maker = self.makers[&blob];
        let rerun = self.open.get_mut(&maker).expect("a re-run stays open while a blob needs it");
        rerun.backoff = (rerun.backoff * 2).clamp(FIRST_BACKOFF, MAX_BACKOFF);
        self.retries.insert((cx.now + rerun.backoff, maker));
        rerun.spec.take().into_iter().for_each(|spec| release(cx, shard_log, &spec));
    }

    pub fn is_retry(&self, blob: BlobId) -> bool {
        !self.open[&self.makers[&blob]].backoff.is_zero()
    }

    /// The task's own code has failed. Returns whether those that wait for the blob should be told by now.
    pub fn count_failure(&mut self, now: Time, blob: BlobId) -> bool {
        let (since, count) = self.failures.entry(blob).or_insert((now, 0));
        *count = count.saturating_add(1);
        *count >= TRIES_BEFORE_ERROR && now - *since >= TIME_BEFORE_ERROR
    }

    pub fn forget_failures(&mut self, blob: BlobId) {
        self.failures.remove(&blob);
    }

    /// The blob has no more use for its re-run. Returns whether it had one.
    pub fn end(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob: BlobId) -> bool {
        let Some(maker) = self.makers.remove(&blob) else { return false };
        let rerun = self.open.get_mut(&maker).expect("a re-run stays open while a blob needs it");
        rerun.blobs.retain(|other| *other != blob);
        if rerun.blobs.is_empty()
            && let Some(spec) = self.open.remove(&maker).and_then(|rerun| rerun.spec)
        {
            release(cx, shard_log, &spec);
        }
        true
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.lane.deadline(), self.retries.first().map(|(at, _)| *at)])
    }
}

fn release(cx: &mut Context, shard_log: &mut ShardLog, rerun: &Spec) {
    shard_log.commit(cx, Record::Release { by: by(rerun.id.caller), objects: rerun.results().collect() });
}

fn by(caller: CallerId) -> By {
    By::Lease { caller, number: 0, driver: false, work_item: None }
}
