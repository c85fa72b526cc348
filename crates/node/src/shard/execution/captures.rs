//! What the executor does about savepoints and images: where they may be taken, and how a job comes back from one.

use upwell_protocol::session::Reply;
use upwell_protocol::{Body, Placement, Purpose, SessionId, TaskId};
use upwell_store::tables::{Prefix, Record, StepId};

use super::checkpoints::{Point, fallbacks};
use super::executor::Executor;
use super::interruptions::Interruptions;
use super::{bundle, cuts};
use crate::context::Context;
use crate::shard::log::{Ledger, Waiter};
use crate::shard::upkeep::Keeper;

/// So many workers in a row may die in loading a checkpoint before it is blamed.
const DOUBTFUL_DEATHS: u32 = 2;
/// The history behind a chain may not repeat itself, so that is given up far less readily.
const DOUBTFUL_DEATHS_ON_CHAIN: u32 = 16;

pub(crate) fn begin(cx: &Context, ledger: &Ledger, executor: &mut Executor, worker: SessionId, task: Option<TaskId>) {
    let point = match task {
        Some(_) => amid_step(ledger, executor, worker, task),
        None => executor.host_on(worker).and_then(|host| host.between_steps()).map(|step| (step, None)),
    };
    let point = point.and_then(|(step, covered)| {
        let job = ledger.tables().job(step.job).filter(|job| !job.spec().keeps_no_history())?;
        // An actor's threads have a history of their own, which is cut only between its calls.
        let background = job.background_extent();
        (covered.is_none() || job.has_one_thread()).then_some(Point { step, covered, background, at: cx.now })
    });
    executor.drafts.begin(worker, point);
}

/// Declared code is left out, since what it has been shown may rest on its whole lineage.
fn amid_step(
    ledger: &Ledger,
    executor: &mut Executor,
    worker: SessionId,
    task: Option<TaskId>,
) -> Option<(StepId, Option<Prefix>)> {
    let attempt = executor.attempt(worker, task)?;
    let (id, job) = (attempt.step, ledger.tables().job(attempt.step.job)?);
    let step = job.step(id.index).filter(|step| !step.spec.deterministic && job.is_open(id.index))?;
    let has_caught_up = !attempt.has_more_to_replay(step);
    let is_running = executor.hosts.get(&id.job).is_none_or(|host| host.running() == Some(id));
    (has_caught_up && is_running).then(|| (id, job.prefix(id.index)))
}

/// The worker's checkpoint may have been written, or copied.
pub(crate) fn advance(
    cx: &mut Context,
    ledger: &mut Ledger,
    keeper: &mut Keeper,
    executor: &mut Executor,
    worker: SessionId,
) {
    let is_leaving = executor.host_on(worker).is_some_and(|host| host.is_leaving);
    let purpose = if is_leaving { Purpose::Awaited } else { Purpose::Checkpoint };
    let point = executor.drafts.advance(cx, ledger, keeper, worker, purpose);
    let actor = executor.actor_on(worker).filter(|_| !executor.drafts.is_under_way(worker));
    executor.alarms.extend(actor.map(|actor| (cx.now, actor)));
    let Some(Point { step, covered, at, .. }) = point else { return };
    fallbacks::trim(cx, ledger, step.job, executor.hosts.len() + executor.drafts.count());
    let task = ledger.tables().step(step).map(|step| step.spec.id);
    if let Some(attempt) = executor.attempt(worker, task).filter(|_| covered.is_some()) {
        attempt.forget_history();
        attempt.outputs = 0;
    }
    if let Some(host) = executor.host_on(worker) {
        host.vitals.note_capture(at);
        if covered.is_none() {
            (host.schedule.takes_images, host.reminders) = (true, 0);
        }
    }
}

/// Gives a task's savepoint to a worker. Returns false if the task must go on waiting for one.
pub(super) fn restore_task(cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, id: TaskId) -> bool {
    let job = ledger.tables().job(id).expect("it is being staffed");
    if job.current_chain().is_some() {
        return restore_task_from_chain(cx, ledger, executor, id);
    }
    let (spec, state) = (job.spec().without_arguments(), job.savepoint().expect("it has one").1.state.clone());
    let has_fallback = job.has_fallback();
    let tenant = job.demand().tenant;
    let Ok(mut fetched) = ledger.fetch(cx, Waiter::Job(id), vec![state]) else {
        executor.staffing.release(id);
        return true;
    };
    let checkpoint = fetched.remove(0);
    if let Body::Failure(failure) = checkpoint.body {
        if fallbacks::fall_back(cx, ledger, id) {
            return false;
        }
        executor.staffing.release(id);
        ledger.commit(cx, Record::Fail { job: id, failure });
        return true;
    }
    let Some(worker) = executor.staffing.claim_unused(id, tenant) else { return false };
    executor.restoring.insert(worker, id);
    executor.testimony.hand_over(worker);
    cx.reply(
        worker,
        Reply::Restore { spec: spec.into(), checkpoint, gpus: executor.staffing.local.gpus_of(id), has_fallback },
    );
    true
}

fn restore_task_from_chain(cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, id: TaskId) -> bool {
    let Ok(fetched) = cuts::fetch(cx, ledger, id) else {
        executor.staffing.release(id);
        return true;
    };
    let Some((chain, job)) = fetched.zip(ledger.tables().job(id)) else { return false };
    let Some(worker) = executor.staffing.claim_unused(id, job.demand().tenant) else { return false };
    executor.restoring.insert(worker, id);
    executor.testimony.hand_over(worker);
    chain.send(cx, job, worker, executor.staffing.local.gpus_of(id));
    true
}

pub(crate) fn handle_restored(
    cx: &mut Context,
    ledger: &mut Ledger,
    keeper: &mut Keeper,
    executor: &mut Executor,
    interruptions: &mut Interruptions,
    worker: SessionId,
) {
    if let Some(host) = executor.host_on(worker) {
        let (actor, is_from_cut) = (host.job, std::mem::take(&mut host.is_restoring) && host.is_from_cut);
        if is_from_cut && !cuts::resume_actor(cx, ledger, executor, actor) {
            return interruptions.silence(worker);
        }
        return executor.pump(cx, ledger, keeper, actor);
    }
    let Some(&id) = executor.restoring.get(&worker) else { return };
    let Some(job) = ledger.tables().job(id) else { return interruptions.silence(worker) };
    executor.restoring.remove(&worker);
    if let Some(begun) = job.current_chain().and_then(|chain| chain.begun.first()) {
        executor.begin_task(cx.now, ledger, id, worker, Default::default());
        executor.attempts.entry(id).and_modify(|attempt| attempt.go_on_from_cut(begun.outputs, job.yielded(0)));
        return;
    }
    let step = StepId { job: id, index: 0 };
    bundle::prepare_replay(cx, ledger, worker, step);
    cx.reply(worker, Reply::Run(bundle::order(ledger, step, Vec::new(), Vec::new())));
    executor.begin_task(cx.now, ledger, id, worker, Default::default());
}

/// The job whose checkpoint or savepoint the worker is loading.
fn being_restored(executor: &mut Executor, worker: SessionId) -> Option<TaskId> {
    let actor = executor.host_on(worker).filter(|host| host.is_restoring).map(|host| host.job);
    actor.or(executor.restoring.get(&worker).copied())
}

/// The worker has given up. Returns whether that was in loading a checkpoint, and its job can do without that.
pub(crate) fn handle_failure(
    cx: &mut Context,
    ledger: &mut Ledger,
    executor: &mut Executor,
    worker: SessionId,
) -> bool {
    being_restored(executor, worker).is_some_and(|job| fallbacks::fall_back(cx, ledger, job))
}

/// The same for a worker that has died. One that has not said so may have been killed from outside.
pub(super) fn handle_crash(cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, worker: SessionId) -> bool {
    let job = being_restored(executor, worker).and_then(|job| ledger.tables().job(job));
    let most =
        if job.is_some_and(|job| job.current_chain().is_some()) { DOUBTFUL_DEATHS_ON_CHAIN } else { DOUBTFUL_DEATHS };
    let is_to_blame = executor.testimony.is_dying(worker) || job.is_some_and(|job| job.crashes() >= most);
    is_to_blame && handle_failure(cx, ledger, executor, worker)
}

/// A job that may run only here falls back. If it cannot, its worker waits for the machine to be put right.
pub(crate) fn handle_unfit(
    cx: &mut Context,
    ledger: &mut Ledger,
    executor: &mut Executor,
    worker: SessionId,
    within: Option<TaskId>,
) {
    let rerun = within.filter(|task| task.is_rerun());
    let Some(job) = being_restored(executor, worker).or(rerun).and_then(|id| ledger.tables().job(id)) else { return };
    let id = job.spec().id;
    if job.spec().group().is_some() || matches!(job.demand().placement, Placement::Node { soft: false, .. }) {
        fallbacks::fall_back(cx, ledger, id);
    } else if let Some(me) = cx.view.living(cx.me()) {
        ledger.commit(cx, Record::Unfit { job: id, node: me.peer });
    }
}
