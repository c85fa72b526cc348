//! Which workers run ahead of the log behind their output gates, and which of their orders rest on that.
//!
//! Such a worker is shown unsaved things at once, each after a [`Reply::Unsaved`]. It is for the worker to wait, as it
//! acts on the outside or at once. One that could not understand that is shown nothing until it is saved.

use upwell_protocol::session::Reply;
use upwell_protocol::{Lsn, SessionId};
use upwell_store::tables::{StepId, WorkItem};

use super::Executor;
use crate::context::Context;
use crate::shard::log::{ShardLog, Visibility};

pub(crate) fn allow(cx: &mut Context, worker: SessionId) {
    if cx.workers_run_ahead {
        cx.reply(worker, Reply::MayRunAhead);
    }
}

/// What deterministic code reads must be there for lineage, and a program that has chosen to run ahead has no gate.
pub(super) fn suits(cx: &Context, work_item: &WorkItem) -> bool {
    cx.workers_run_ahead && !work_item.spec().deterministic && !work_item.spec().runs_ahead
}

pub(crate) fn may_run_ahead(cx: &Context, shard_log: &ShardLog, executor: &Executor, worker: SessionId) -> bool {
    let work_item = executor.work_item_on(worker).and_then(|id| shard_log.tables().work_item(id));
    let is_restoring = |id| executor.instances.get(&id).is_some_and(|instance| instance.is_restoring());
    work_item.is_some_and(|it| suits(cx, it) && !is_restoring(it.spec().id))
        && !executor.workers.is_older_engine(worker)
        && executor.workers.assignment(worker).restoring_task().is_none()
}

/// How far the log must get for the step's submitter to have waited for it. It is 0 unless that may have run ahead.
pub(super) fn of_submission(cx: &Context, shard_log: &ShardLog, id: StepId) -> Lsn {
    let Some(step) = shard_log.tables().step(id).filter(|_| cx.workers_run_ahead) else { return Lsn(0) };
    let is_from_worker = step.spec.id.caller != step.spec.driver && step.spec.id.owner() == shard_log.shard;
    if is_from_worker && !step.spec.runs_ahead { step.rests_on.min(shard_log.last_unawaited) } else { Lsn(0) }
}

/// The same for all that its order shows, if its arguments are gathered with this visibility.
pub(super) fn of_order(cx: &Context, shard_log: &ShardLog, id: StepId, visibility: Visibility) -> Lsn {
    let needs = shard_log.tables().step(id).into_iter().flat_map(|step| &step.spec.needs).copied();
    shard_log.lead_of(needs, visibility).max(of_submission(cx, shard_log, id))
}
