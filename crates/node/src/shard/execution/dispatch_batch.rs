//! Orders for workers: one step, or a dispatch batch of brief tasks that run one after another on a single grant.

use std::collections::VecDeque;

use bytes::Bytes;
use upwell_protocol::session::{Reply, Run};
use upwell_protocol::{SessionId, Spec, TaskId, Value};
use upwell_scheduler::{Local, RunTimes};
use upwell_store::tables::{Progress, StepId, WorkItem};

use super::unwinding;
use crate::context::Context;
use crate::shard::log::{Mark, ShardLog, Visibility, Waiter};

/// A dispatch batch takes no more tasks once their arguments come to this, since they are copied while other workers
/// wait.
const MAX_DISPATCH_BATCH_BYTES: usize = 64 << 10;
const INPUT_BYTES_PER_REPLY: usize = 1 << 20;

/// Tells a worker what it needs to replay a step, ahead of the order to run it.
pub(crate) fn prepare_replay(cx: &mut Context, shard_log: &ShardLog, session: SessionId, id: StepId) {
    let Some((work_item, step)) = shard_log.tables().work_item(id.work_item).zip(shard_log.tables().step(id)) else {
        return;
    };
    if let Some(order) = unwinding::order(work_item, id.index).filter(|_| unwinding::is_at_once(work_item, id.index)) {
        cx.reply(session, order);
    }
    let saved =
        work_item.savepoint().filter(|(index, _)| *index == id.index).map_or(0, |(_, savepoint)| savepoint.yielded);
    let (has_history, yielded) = (step.events().next().is_some(), work_item.yielded(id.index).saturating_sub(saved));
    let is_resumed = step.progress == Progress::Open && (has_history || yielded > 0 || step.is_cut);
    if step.spec.deterministic || (step.inputs.is_empty() && !is_resumed) {
        return;
    }
    // One that has just forgotten its inputs is to follow its history in nothing, not even its actor's random numbers.
    let has_history = has_history && !(is_resumed && step.has_redrawn() && step.inputs.is_empty());
    let sees_marker = work_item.sees_marker(id.index);
    let parts = step.inputs.chunks(INPUT_BYTES_PER_REPLY).map(Bytes::copy_from_slice);
    let mut items = work_item.last_items(id.index, yielded);
    for inputs in parts.chain(step.inputs.is_empty().then(Bytes::new)) {
        let items = std::mem::take(&mut items);
        cx.reply(session, Reply::Replay { task: step.spec.id, inputs, has_history, sees_marker, yielded, items });
    }
}

pub(crate) fn order(shard_log: &ShardLog, id: StepId, values: Vec<Value>, gpus: Vec<u32>) -> Run {
    let work_item = shard_log.tables().work_item(id.work_item).expect("a step is run from the tables");
    let step = work_item.step(id.index).expect("a step is run from the tables");
    let is_restart =
        id.index == 0 && work_item.actor.as_ref().is_some_and(|it| it.spec.keeps_no_history() && it.restarts > 0);
    Run {
        spec: if step.is_cut { step.spec.without_arguments().into() } else { step.spec.clone() },
        values,
        replaying: step.has_run() || is_restart,
        finished: step.progress != Progress::Open,
        derivable: step.spec.deterministic
            && (work_item.spec().runs_ahead || shard_log.has_reached(Mark::Replicated, step.rests_on)),
        gpus,
        deferrable: work_item.can_risk_a_crash() && step.spec.allows_haste(),
    }
}

/// Orders `run`, with as many queued tasks behind it as its function's briefness warrants. Returns those too.
pub(crate) fn lead(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    local: &mut Local,
    run_times: &RunTimes,
    session: SessionId,
    run: Run,
) -> (Reply, VecDeque<TaskId>) {
    let code = run.spec.code().filter(|_| local.load().queued > 0);
    let is_unhurried = local.wants_batches();
    let size_for = if is_unhurried { RunTimes::unhurried_batch_size } else { RunTimes::dispatch_batch_size };
    let Some(size @ 2..) = code.map(|code| size_for(run_times, code, local.even_share())) else {
        let is_brief = run.spec.code().is_some_and(|code| run_times.is_brief(code));
        return (if is_brief { Reply::DispatchBatch(vec![run]) } else { Reply::Run(run) }, VecDeque::new());
    };
    let runs = fill(cx, shard_log, local, run, size);
    if is_unhurried {
        cx.reply(session, Reply::Unhurried);
    }
    let followers = runs[1..].iter().map(|run| run.spec.id).collect();
    (Reply::DispatchBatch(runs), followers)
}

/// Takes queued tasks that can follow `first`, up to `size` in all, and returns the orders for the whole dispatch
/// batch.
fn fill(cx: &mut Context, shard_log: &mut ShardLog, local: &mut Local, first: Run, size: usize) -> Vec<Run> {
    let shape = local.taken_by(first.spec.id).expect("a task that is run has started").clone();
    // Code that may be shown to a deterministic task may not yet be shown to others.
    let batch_key = |spec: &Spec| (spec.code(), spec.driver, spec.deterministic, spec.runs_ahead);
    let (alike, program) = (batch_key(&first.spec), first.spec.driver);
    let can_follow = |work_item: &WorkItem| {
        let is_fresh = work_item.step(0).is_some_and(|step| !step.has_run());
        is_fresh && work_item.can_risk_a_crash() && batch_key(work_item.spec()) == alike
    };
    let (mut runs, mut size_bytes) = (Vec::with_capacity(size.min(1 + local.load().queued as usize)), 0);
    runs.push(first);
    while runs.len() < size && size_bytes < MAX_DISPATCH_BATCH_BYTES {
        let is_wanted = |id: TaskId| shard_log.tables().work_item(id).is_some_and(can_follow);
        let Some(work_item) = local.take_next(&shape, program, is_wanted) else { break };
        let mut run = order(shard_log, StepId { work_item, index: 0 }, Vec::new(), Vec::new());
        let visibility = Visibility::of_arguments(&run.spec, &run.spec).behind_gate(cx.workers_run_ahead);
        // A task whose values cannot be shown yet is queued again when they can.
        if let Ok(values) = shard_log.gather(cx, Waiter::WorkItem(work_item), &run.spec.needs[1..], 0, visibility) {
            size_bytes += run.spec.args.len() + values.iter().map(Value::inline_bytes).sum::<usize>();
            run.values = values;
            runs.push(run);
        }
    }
    runs
}
