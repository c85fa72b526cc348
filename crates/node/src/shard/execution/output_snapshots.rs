//! Keeps the output snapshots that go with a worker's outputs, and has a new worker go on from the last.
//!
//! See [`upwell_store::tables::Chain`].

use upwell_protocol::session::{Op, OutputSnapshot, Reply, Request, Warning};
use upwell_protocol::{Body, SessionId, Spec, TaskId, Value};
use upwell_store::tables::{Begun, Link, Record, StepId, WorkItem};

use super::attempt::Attempt;
use super::executor::Executor;
use crate::context::Context;
use crate::shard::log::{Lack, ShardLog, Waiter};

/// Each may be as large as anything that is inline.
const DELTAS_PER_REPLY: usize = 64;

/// The work item that a worker is running.
pub(crate) fn work_item_on(executor: &Executor, worker: SessionId) -> Option<TaskId> {
    executor.actor_on(worker).or_else(|| executor.waiter(worker, None))
}

/// Asked before the output snapshot's requests are served. A process that is restored from it takes its own proposals
/// for the true IDs, and is sent no finished call. So this one must have nothing left to replay.
pub(crate) fn can_keep(
    shard_log: &ShardLog,
    executor: &Executor,
    worker: SessionId,
    output_snapshot: &OutputSnapshot,
) -> bool {
    let Some(work_item) = work_item_on(executor, worker).and_then(|id| shard_log.tables().work_item(id)) else {
        return false;
    };
    let is_whole = has_caught_up(executor, work_item, |attempt| {
        work_item.step(attempt.step.index).is_none_or(|step| attempt.has_more_to_replay(step))
    });
    is_whole
        && (output_snapshot.is_base || work_item.has_chain())
        && !work_item.spec().keeps_no_history()
        && !work_item.is_dead()
}

fn has_caught_up(executor: &Executor, work_item: &WorkItem, is_behind: impl Fn(&Attempt) -> bool) -> bool {
    let steps: Vec<_> = match executor.instances.get(&work_item.spec().id) {
        Some(instance) if !instance.has_caught_up(work_item) => return false,
        Some(instance) => {
            instance.in_flight().iter().filter_map(|sent| Some(work_item.step(sent.index)?.spec.id)).collect()
        }
        None => vec![work_item.spec().id],
    };
    steps.iter().all(|step| executor.attempts.get(step).is_some_and(|attempt| !is_behind(attempt)))
}

/// For a new output of the step. If one thread makes that while another is still replaying, no output snapshot can go
/// with it, and it would outdate the reserve. If this returns true, the work item goes on from there, and its worker
/// must be heard no more.
pub(crate) fn outruns_replay(cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor, step: StepId) -> bool {
    let Some(work_item) = shard_log
        .tables()
        .work_item(step.work_item)
        .filter(|work_item| work_item.has_reserve() && !work_item.has_call_on_trial())
    else {
        return false;
    };
    !has_caught_up(executor, work_item, |attempt| attempt.is_behind_history(work_item))
        && turn_to_reserve(cx, shard_log, step.work_item)
}

/// What the requests that go with an output snapshot come to.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    /// They show something to other work.
    Output,
    /// A thread waits for the output snapshot, ahead of a change to the outside.
    Change,
    Idle,
}

impl Occasion {
    pub fn of(requests: &[Request]) -> Self {
        match requests.iter().all(|it| it.op.is_quiet()) {
            false => Occasion::Output,
            true if requests.iter().any(|it| it.confirm || matches!(it.op, Op::Flush)) => Occasion::Change,
            true => Occasion::Idle,
        }
    }
}

/// Follows the output snapshot's requests. One that is not kept breaks the chain, since each delta rests on the last.
pub(crate) fn record(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &mut Executor,
    worker: SessionId,
    OutputSnapshot { state, is_base, holds, has_all_holds, begun: steps, is_reserve, .. }: OutputSnapshot,
    may_keep: bool,
    occasion: Occasion,
) {
    let work_item = work_item_on(executor, worker)
        .and_then(|id| shard_log.tables().work_item(id))
        .filter(|work_item| !work_item.is_dead());
    let Some(work_item) = work_item else { return cx.reply(worker, Reply::OutputSnapshot { is_kept: false }) };
    // One that has no attempt had failed before the process was restored.
    let mut attempts = steps.iter().filter_map(|step| executor.attempts.get(step)).filter(|it| it.session == worker);
    let place = |it: &Attempt| {
        work_item.is_open(it.step.index).then_some(Begun { index: it.step.index, outputs: it.outputs() })
    };
    let begun: Option<Vec<_>> = attempts.clone().map(place).collect();
    // Its requests may have had the last items to be repeated.
    let may_keep = may_keep && attempts.all(|attempt| attempt.items() >= work_item.yielded(attempt.step.index));
    // A replay that has yet to be sent one of the reserve's calls cannot know that it will not need that.
    let may_keep = may_keep && !(is_base && begun.as_ref().is_some_and(|begun| work_item.is_reserve_ahead_of(begun)));
    let fits = |begun: &Vec<_>| {
        may_keep && (is_base || work_item.has_chain()) && (work_item.actor.is_some() || !begun.is_empty())
    };
    // A replay may offer a base too soon, and may yet need the reserve.
    let is_broken = work_item.has_chain() && !(is_base && work_item.has_reserve());
    let (id, begun) = (work_item.spec().id, begun.filter(fits));
    cx.reply(worker, Reply::OutputSnapshot { is_kept: begun.is_some() });
    if let Some(mut begun) = begun {
        begun.sort_unstable_by_key(|it| it.index);
        begun.dedup_by_key(|it| it.index);
        let keeps_holds = !has_all_holds || work_item.has_gone_to_waypoint();
        if occasion != Occasion::Output && keeps_holds && !is_base && work_item.is_covered() {
            shard_log.commit(cx, Record::Waypoint { work_item: id, is_next_idle: occasion == Occasion::Idle });
        }
        let link = Link { state, is_base, holds, has_all_holds, begun, is_reserve };
        shard_log.commit(cx, Record::OutputSnapshot { work_item: id, link: link.into() });
        for step in steps {
            let attempt = executor.attempt(worker, Some(step));
            attempt.and_then(|it| it.has_extended_chain.as_mut()).into_iter().for_each(|it| *it = true);
        }
    } else if is_broken {
        shard_log.commit(cx, Record::DropChain(id));
    }
}

pub(crate) fn uncover(cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor, worker: SessionId) {
    if let Some(work_item) =
        work_item_on(executor, worker).filter(|id| shard_log.tables().work_item(*id).is_some_and(WorkItem::has_chain))
    {
        shard_log.commit(cx, Record::Uncover(work_item));
    }
}

/// Ahead of the worker's outputs that have no output snapshot.
pub(crate) fn pass_inexact(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &Executor,
    worker: SessionId,
    reason: String,
) {
    if let Some(work_item) = work_item_on(executor, worker) {
        note_inexact(cx, shard_log, work_item, reason);
    }
}

fn note_inexact(cx: &mut Context, shard_log: &mut ShardLog, id: TaskId, reason: String) {
    let work_item = shard_log.tables().work_item(id).filter(|it| !it.is_all_inexact() && !it.is_dead());
    let Some(work_item) = work_item else { return };
    if work_item.why_inexact().is_none() {
        let Spec { label, driver, .. } = work_item.spec();
        let text = format!(
            "{label} goes on without an output snapshot, since {reason}. So it is recovered by a replay, and fails \
             if that differs."
        );
        shard_log.commit(cx, Record::Warn(*driver, Warning { key: format!("inexact:{label}"), text }));
    }
    shard_log.commit(cx, Record::Inexact { work_item: id, reason });
}

/// For a replay that has differed. If this returns true, its worker must be heard no more.
pub(crate) fn turn_to_reserve(cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) -> bool {
    if shard_log.tables().work_item(id).is_some_and(WorkItem::has_call_on_trial) {
        shard_log.commit(cx, Record::Readmit(id));
        return true;
    }
    let work_item = shard_log.tables().work_item(id);
    let Some(work_item) = work_item.filter(|it| it.has_reserve() && !it.is_dead() && !it.is_meant_to_differ()) else {
        return false;
    };
    // Code that finds its marker takes another way.
    if work_item.is_reserve_doomed() && !work_item.has_marker() {
        let Spec { label, driver, .. } = work_item.spec();
        let text = format!(
            "{label} keeps ending its own process, so it goes on from an earlier output snapshot. It may repeat its \
             latest side effects."
        );
        shard_log.commit(cx, Record::Warn(*driver, Warning { key: format!("waypoint:{label}"), text }));
    }
    shard_log.commit(cx, Record::TurnToReserve(id));
    true
}

/// For [`Op::StaleLook`]. If this returns true, the worker must be heard no more.
pub(crate) fn go_further_back(cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) -> bool {
    let can_go = shard_log.tables().work_item(id).is_some_and(WorkItem::can_go_further_back);
    can_go.then(|| shard_log.commit(cx, Record::GoBack(id))).is_some()
}

/// For a work item that is about to be given a worker, which could not add to a chain that it was not restored from.
pub(super) fn drop_if_behind(cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) {
    if shard_log.tables().work_item(id).is_some_and(|work_item| {
        let is_of_use = || work_item.has_reserve() && !work_item.is_meant_to_differ();
        work_item.has_chain() && work_item.current_chain().is_none() && !is_of_use()
    }) {
        shard_log.commit(cx, Record::DropChain(id));
    }
}

/// The work item's current chain, with all its blobs on this node.
pub(super) struct Fetched {
    base: Value,
    deltas: Vec<Value>,
}

/// `None` if part of it is lost, and the work item has fallen back on its history.
pub(super) fn fetch(cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) -> Result<Option<Fetched>, Lack> {
    let chain = shard_log.tables().work_item(id).and_then(WorkItem::current_chain).expect("it is restored from one");
    let links = chain.deltas.iter().chain([&chain.base]).cloned().collect();
    let mut deltas = shard_log.fetch(cx, Waiter::WorkItem(id), links)?;
    if deltas.iter().any(|link| matches!(link.body, Body::Failure(_))) {
        shard_log.commit(cx, Record::FallBackFromChain(id));
        return Ok(None);
    }
    Ok(deltas.pop().map(|base| Fetched { base, deltas }))
}

impl Fetched {
    pub fn send(self, cx: &mut Context, work_item: &WorkItem, worker: SessionId, gpus: Vec<u32>) {
        self.deltas.chunks(DELTAS_PER_REPLY).for_each(|deltas| cx.reply(worker, Reply::Deltas(deltas.to_vec())));
        let spec = work_item.spec().without_arguments().into();
        cx.reply(worker, Reply::Restore { spec, checkpoint: self.base, gpus, has_retained_log: true });
    }
}

/// The actor's process is back. Returns false if one of its calls has been skipped meanwhile, so that it must go.
pub(super) fn resume_actor(cx: &mut Context, shard_log: &ShardLog, executor: &mut Executor, actor: TaskId) -> bool {
    let Some((work_item, instance)) = shard_log.tables().work_item(actor).zip(executor.instances.get_mut(&actor))
    else {
        return false;
    };
    let Some(chain) = work_item.current_chain() else { return false };
    instance.go_on_from_output_snapshot(work_item);
    for &Begun { index, outputs } in &chain.begun {
        let Some((id, step)) = work_item.step(index).map(|step| (StepId { work_item: actor, index }, step)) else {
            continue;
        };
        if !work_item.is_open(index) {
            cx.reply(instance.session, Reply::Cancel(step.spec.id));
            continue;
        }
        let mut attempt = Attempt::new(shard_log, id, instance.session, cx.now);
        attempt.go_on_from_output_snapshot(outputs, work_item.yielded(index));
        executor.attempts.insert(step.spec.id, attempt);
        instance.resume_call(id);
    }
    true
}
