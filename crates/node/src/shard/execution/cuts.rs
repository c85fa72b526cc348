//! Keeps the cuts that go with a worker's outputs, and has a new worker go on from the last.
//!
//! See [`upwell_store::tables::Chain`].

use upwell_protocol::session::{Cut, Reply};
use upwell_protocol::{Body, SessionId, TaskId, Value};
use upwell_store::tables::{Begun, Job, Link, Record, StepId};

use super::attempt::Attempt;
use super::executor::Executor;
use crate::context::Context;
use crate::shard::log::{Lack, Ledger, Waiter};

/// Each may be as large as anything that is inline.
const DELTAS_PER_REPLY: usize = 64;

/// The job that a worker is running.
fn job_on(executor: &Executor, worker: SessionId) -> Option<TaskId> {
    executor.actor_on(worker).or_else(|| executor.waiter(worker, None))
}

/// Asked before the cut's requests are served. A process that is restored from it takes its own proposals for the true
/// IDs, and is sent no finished call. So this one must have nothing left to replay.
pub(crate) fn can_keep(ledger: &Ledger, executor: &Executor, worker: SessionId, cut: &Cut) -> bool {
    let Some(job) = job_on(executor, worker).and_then(|id| ledger.tables().job(id)) else { return false };
    let is_whole = has_caught_up(executor, job, |attempt| {
        job.step(attempt.step.index).is_none_or(|step| attempt.has_more_to_replay(step))
    });
    is_whole && (cut.is_base || job.has_chain()) && !job.spec().keeps_no_history() && !job.is_dead()
}

fn has_caught_up(executor: &Executor, job: &Job, is_behind: impl Fn(&Attempt) -> bool) -> bool {
    let steps: Vec<_> = match executor.hosts.get(&job.spec().id) {
        Some(host) if !host.has_caught_up(job) => return false,
        Some(host) => host.in_flight.iter().filter_map(|sent| Some(job.step(sent.index)?.spec.id)).collect(),
        None => vec![job.spec().id],
    };
    steps.iter().all(|step| executor.attempts.get(step).is_some_and(|attempt| !is_behind(attempt)))
}

/// For a new output of the step. If one thread makes that while another is still replaying, no cut can go with it, and
/// it would outdate the reserve. If this returns true, the job goes on from there, and its worker must be heard no more.
pub(crate) fn outruns_replay(cx: &mut Context, ledger: &mut Ledger, executor: &Executor, step: StepId) -> bool {
    let Some(job) = ledger.tables().job(step.job).filter(|job| job.has_reserve() && !job.has_call_on_trial()) else {
        return false;
    };
    !has_caught_up(executor, job, |attempt| attempt.is_behind_history(job)) && turn_to_reserve(cx, ledger, step.job)
}

/// Follows the cut's requests. One that is not kept breaks the chain, since each delta rests on the last.
pub(crate) fn record(
    cx: &mut Context,
    ledger: &mut Ledger,
    executor: &Executor,
    worker: SessionId,
    Cut { state, is_base, holds, has_all_holds, begun, is_reserve, .. }: Cut,
    may_keep: bool,
) {
    let job = job_on(executor, worker).and_then(|id| ledger.tables().job(id)).filter(|job| !job.is_dead());
    let Some(job) = job else { return cx.reply(worker, Reply::Cut { is_kept: false }) };
    // One that has no attempt had failed before the process was restored.
    let mut attempts = begun.iter().filter_map(|step| executor.attempts.get(step)).filter(|it| it.session == worker);
    let place =
        |it: &Attempt| job.is_open(it.step.index).then_some(Begun { index: it.step.index, outputs: it.outputs });
    let begun: Option<Vec<_>> = attempts.clone().map(place).collect();
    // Its requests may have had the last items to be repeated.
    let may_keep = may_keep && attempts.all(|attempt| attempt.items >= job.yielded(attempt.step.index));
    let fits = |begun: &Vec<_>| may_keep && (is_base || job.has_chain()) && (job.actor.is_some() || !begun.is_empty());
    // A replay may offer a base too soon, and may yet need the reserve.
    let is_broken = job.has_chain() && !(is_base && job.has_reserve());
    let (id, begun) = (job.spec().id, begun.filter(fits));
    cx.reply(worker, Reply::Cut { is_kept: begun.is_some() });
    if let Some(mut begun) = begun {
        begun.sort_unstable_by_key(|it| it.index);
        begun.dedup_by_key(|it| it.index);
        let link = Link { state, is_base, holds, has_all_holds, begun, is_reserve };
        ledger.commit(cx, Record::Cut { job: id, link: link.into() });
    } else if is_broken {
        ledger.commit(cx, Record::DropChain(id));
    }
}

pub(crate) fn uncover(cx: &mut Context, ledger: &mut Ledger, executor: &Executor, worker: SessionId) {
    if let Some(job) = job_on(executor, worker).filter(|id| ledger.tables().job(*id).is_some_and(Job::has_chain)) {
        ledger.commit(cx, Record::Uncover(job));
    }
}

/// For a replay that has differed. If this returns true, its worker must be heard no more.
pub(crate) fn turn_to_reserve(cx: &mut Context, ledger: &mut Ledger, id: TaskId) -> bool {
    if ledger.tables().job(id).is_some_and(Job::has_call_on_trial) {
        ledger.commit(cx, Record::Readmit(id));
        return true;
    }
    // A step that kept crashing has been made to differ.
    let is_meant = |job: &Job, index| {
        job.is_open(index) && job.step(index).is_some_and(|step| step.has_redrawn() || step.has_seen_marker())
    };
    let job = ledger.tables().job(id).filter(|job| job.has_reserve() && !job.is_dead());
    let turns = job.is_some_and(|job| !job.indices().any(|index| is_meant(job, index)));
    if turns {
        ledger.commit(cx, Record::TurnToReserve(id));
    }
    turns
}

/// For a job that is about to be given a worker, which could not add to a chain that it was not restored from.
pub(super) fn drop_if_behind(cx: &mut Context, ledger: &mut Ledger, id: TaskId) {
    if ledger.tables().job(id).is_some_and(|job| job.has_chain() && job.current_chain().is_none() && !job.has_reserve())
    {
        ledger.commit(cx, Record::DropChain(id));
    }
}

/// The job's current chain, with all its blobs on this node.
pub(super) struct Fetched {
    base: Value,
    deltas: Vec<Value>,
}

/// `None` if part of it is lost, and the job has fallen back on its history.
pub(super) fn fetch(cx: &mut Context, ledger: &mut Ledger, id: TaskId) -> Result<Option<Fetched>, Lack> {
    let chain = ledger.tables().job(id).and_then(Job::current_chain).expect("it is restored from one");
    let links = chain.deltas.iter().chain([&chain.base]).cloned().collect();
    let mut deltas = ledger.fetch(cx, Waiter::Job(id), links)?;
    if deltas.iter().any(|link| matches!(link.body, Body::Failure(_))) {
        ledger.commit(cx, Record::FallBackFromChain(id));
        return Ok(None);
    }
    Ok(deltas.pop().map(|base| Fetched { base, deltas }))
}

impl Fetched {
    pub fn send(self, cx: &mut Context, job: &Job, worker: SessionId, gpus: Vec<u32>) {
        self.deltas.chunks(DELTAS_PER_REPLY).for_each(|deltas| cx.reply(worker, Reply::Deltas(deltas.to_vec())));
        let spec = job.spec().without_arguments().into();
        cx.reply(worker, Reply::Restore { spec, checkpoint: self.base, gpus, has_fallback: true });
    }
}

/// The actor's process is back. Returns false if one of its calls has been skipped meanwhile, so that it must go.
pub(super) fn resume_actor(cx: &mut Context, ledger: &Ledger, executor: &mut Executor, actor: TaskId) -> bool {
    let Some((job, host)) = ledger.tables().job(actor).zip(executor.hosts.get_mut(&actor)) else { return false };
    let Some(chain) = job.current_chain() else { return false };
    host.go_on_from_cut(job);
    for &Begun { index, outputs } in &chain.begun {
        let Some((id, step)) = job.step(index).map(|step| (StepId { job: actor, index }, step)) else { continue };
        if !job.is_open(index) {
            cx.reply(host.session, Reply::Cancel(step.spec.id));
            continue;
        }
        let mut attempt = Attempt::new(ledger, id, host.session, cx.now);
        attempt.go_on_from_cut(outputs, job.yielded(index));
        executor.attempts.insert(step.spec.id, attempt);
        host.in_flight.push_back(id);
    }
    true
}
