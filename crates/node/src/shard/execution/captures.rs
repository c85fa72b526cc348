//! What the executor does about savepoints and images: where they may be taken, and how a work item comes back from
//! one.

use upwell_protocol::session::Reply;
use upwell_protocol::{Body, NodeId, Placement, Purpose, SessionId, TaskId};
use upwell_store::tables::{Prefix, Record, StepId};

use super::checkpoints::{Point, retained_logs};
use super::executor::{Assignment, Executor};
use super::interruptions::Interruptions;
use super::{dispatch_batch, output_snapshots};
use crate::context::Context;
use crate::shard::log::{ShardLog, Waiter};
use crate::shard::upkeep::BlobReplicator;

/// So many workers in a row may die in loading a checkpoint before it is blamed.
const DOUBTFUL_DEATHS: u32 = 2;
/// The history behind a chain may not repeat itself, so that is given up far less readily.
const DOUBTFUL_DEATHS_ON_CHAIN: u32 = 16;

pub(crate) fn begin(
    cx: &Context,
    shard_log: &ShardLog,
    executor: &mut Executor,
    worker: SessionId,
    task: Option<TaskId>,
) {
    let point = match task {
        Some(_) => amid_step(shard_log, executor, worker, task),
        None => executor.host_on(worker).and_then(|instance| instance.between_steps()).map(|step| (step, None)),
    };
    let point = point.and_then(|(step, covered)| {
        let work_item =
            shard_log.tables().work_item(step.work_item).filter(|work_item| !work_item.spec().keeps_no_history())?;
        let background = work_item.background_extent();
        let point = Point { step, covered, background, at: cx.now };
        (covered.is_none() || !work_item.spec().is_concurrent()).then_some(point)
    });
    executor.pending_checkpoints.begin(worker, point);
}

/// Deterministic code is left out, since what it has been shown may rest on its whole lineage.
fn amid_step(
    shard_log: &ShardLog,
    executor: &mut Executor,
    worker: SessionId,
    task: Option<TaskId>,
) -> Option<(StepId, Option<Prefix>)> {
    let attempt = executor.attempt(worker, task)?;
    let (id, work_item) = (attempt.step, shard_log.tables().work_item(attempt.step.work_item)?);
    work_item.step(id.index).filter(|step| !step.spec.deterministic && work_item.is_open(id.index))?;
    let has_caught_up = !attempt.is_behind_history(work_item);
    let instance = executor.instances.get(&id.work_item);
    let is_running = instance.is_none_or(|it| it.running() == Some(id) && it.has_background_caught_up());
    (has_caught_up && is_running).then(|| (id, work_item.prefix(id.index)))
}

/// The worker's checkpoint may have been written, or copied.
pub(crate) fn advance(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    blob_replicator: &mut BlobReplicator,
    executor: &mut Executor,
    worker: SessionId,
) {
    let purpose = executor.host_on(worker).map_or(Purpose::Checkpoint, |instance| instance.checkpoint_purpose());
    let point = executor.pending_checkpoints.advance(cx, shard_log, blob_replicator, worker, purpose);
    let actor = executor.actor_on(worker).filter(|_| !executor.pending_checkpoints.is_under_way(worker));
    executor.alarms.extend(actor.map(|actor| (cx.now, actor)));
    let Some(Point { step, covered, at, .. }) = point else { return };
    retained_logs::trim(cx, shard_log, step.work_item, executor.instances.len() + executor.pending_checkpoints.count());
    let task = shard_log.tables().step(step).map(|step| step.spec.id);
    if let Some(attempt) = executor.attempt(worker, task).filter(|_| covered.is_some()) {
        attempt.forget_history();
    }
    if let Some(instance) = executor.host_on(worker) {
        instance.note_capture(at, step.index, covered.is_none());
    }
}

/// Gives a task's savepoint to a worker. Returns false if the task must go on waiting for one.
pub(super) fn restore_task(cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: TaskId) -> bool {
    let work_item = shard_log.tables().work_item(id).expect("it is being staffed");
    if work_item.current_chain().is_some() {
        return restore_task_from_chain(cx, shard_log, executor, id);
    }
    let (spec, state) =
        (work_item.spec().without_arguments(), work_item.savepoint().expect("it has one").1.state.clone());
    let has_retained_log = work_item.has_retained_log();
    let tenant = work_item.demand().tenant;
    let Ok(mut fetched) = shard_log.fetch(cx, Waiter::WorkItem(id), vec![state]) else {
        return executor.worker_pool.put_off(shard_log, id);
    };
    let checkpoint = fetched.remove(0);
    if let Body::Failure(failure) = checkpoint.body {
        if retained_logs::fall_back(cx, shard_log, id) {
            return false;
        }
        executor.worker_pool.release(id);
        shard_log.commit(cx, Record::Fail { work_item: id, failure });
        return true;
    }
    let Some(worker) = executor.worker_pool.claim_unused(id, tenant) else { return false };
    executor.workers.assign(worker, Assignment::RestoringTask(id));
    executor.crash_evidence.hand_over(worker);
    cx.reply(
        worker,
        Reply::Restore {
            spec: spec.into(),
            checkpoint,
            gpus: executor.worker_pool.local.gpus_of(id),
            has_retained_log,
        },
    );
    true
}

fn restore_task_from_chain(cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: TaskId) -> bool {
    let Ok(fetched) = output_snapshots::fetch(cx, shard_log, id) else {
        return executor.worker_pool.put_off(shard_log, id);
    };
    let Some((chain, work_item)) = fetched.zip(shard_log.tables().work_item(id)) else { return false };
    let Some(worker) = executor.worker_pool.claim_unused(id, work_item.demand().tenant) else { return false };
    executor.workers.assign(worker, Assignment::RestoringTask(id));
    executor.crash_evidence.hand_over(worker);
    chain.send(cx, work_item, worker, executor.worker_pool.local.gpus_of(id));
    true
}

pub(crate) fn handle_restored(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    blob_replicator: &mut BlobReplicator,
    executor: &mut Executor,
    interruptions: &mut Interruptions,
    worker: SessionId,
) {
    if let Some(instance) = executor.host_on(worker) {
        let (actor, is_from_output_snapshot) = (instance.work_item, instance.end_restoring());
        if is_from_output_snapshot && !output_snapshots::resume_actor(cx, shard_log, executor, actor) {
            return interruptions.silence(worker);
        }
        return executor.pump(cx, shard_log, blob_replicator, actor);
    }
    let Some(id) = executor.workers.assignment(worker).restoring_task() else { return };
    let Some(work_item) = shard_log.tables().work_item(id) else { return interruptions.silence(worker) };
    if let Some(begun) = work_item.current_chain().and_then(|chain| chain.begun.first()) {
        executor.begin_task(cx.now, shard_log, id, worker, Default::default());
        executor
            .attempts
            .entry(id)
            .and_modify(|attempt| attempt.go_on_from_output_snapshot(begun.outputs, work_item.yielded(0)));
        return;
    }
    let step = StepId { work_item: id, index: 0 };
    dispatch_batch::prepare_replay(cx, shard_log, worker, step);
    cx.reply(worker, Reply::Run(dispatch_batch::order(shard_log, step, Vec::new(), Vec::new())));
    executor.begin_task(cx.now, shard_log, id, worker, Default::default());
}

/// The work item whose checkpoint or savepoint the worker is loading.
fn being_restored(executor: &mut Executor, worker: SessionId) -> Option<TaskId> {
    let actor = executor.host_on(worker).filter(|instance| instance.is_restoring()).map(|instance| instance.work_item);
    actor.or(executor.workers.assignment(worker).restoring_task())
}

/// The worker has given up. Returns whether that was in loading a checkpoint, and its work item can do without that.
pub(crate) fn handle_failure(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &mut Executor,
    worker: SessionId,
) -> bool {
    being_restored(executor, worker).is_some_and(|work_item| retained_logs::fall_back(cx, shard_log, work_item))
}

/// The same for a worker that has died. One that has not said so may have been killed from outside.
pub(super) fn handle_crash(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &mut Executor,
    worker: SessionId,
) -> bool {
    let work_item = being_restored(executor, worker).and_then(|work_item| shard_log.tables().work_item(work_item));
    let most = if work_item.is_some_and(|work_item| work_item.current_chain().is_some()) {
        DOUBTFUL_DEATHS_ON_CHAIN
    } else {
        DOUBTFUL_DEATHS
    };
    let is_to_blame =
        executor.crash_evidence.is_dying(worker) || work_item.is_some_and(|work_item| work_item.crashes() >= most);
    is_to_blame && handle_failure(cx, shard_log, executor, worker)
}

/// A work item that may run only here falls back. If it cannot, its worker waits for the machine to be put right.
pub(crate) fn handle_unfit(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &mut Executor,
    worker: SessionId,
    within: Option<TaskId>,
    fit: Option<NodeId>,
) {
    let rerun = within.filter(|task| task.is_rerun());
    let Some(work_item) = being_restored(executor, worker).or(rerun).and_then(|id| shard_log.tables().work_item(id))
    else {
        return;
    };
    let id = work_item.spec().id;
    if work_item.spec().group().is_some() || matches!(work_item.demand().placement, Placement::Node { soft: false, .. })
    {
        retained_logs::fall_back(cx, shard_log, id);
    } else if let Some(me) = cx.view.living(cx.me()) {
        // One that it has preferred already cannot take it, and to forget that it is unfit would never end.
        let placement = work_item.demand().placement;
        if let Some(node) = fit.filter(|node| placement != Placement::Node { node: *node, soft: true }) {
            shard_log.commit(cx, Record::Prefer(id, node));
        }
        shard_log.commit(cx, Record::Unfit { work_item: id, node: me.peer });
    }
}
