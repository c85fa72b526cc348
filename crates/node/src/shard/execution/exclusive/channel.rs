//! The node's part in a session's direct channel: it opens one, follows it in the log, and has it closed.

use upwell_protocol::exclusive::{MAX_PAUSE, Seen};
use upwell_protocol::session::{Op, Reply, Request};
use upwell_protocol::{ActorId, Duration, SessionId, TaskId, Time};
use upwell_store::tables::{Queue, Record, StepId};

use crate::Output;
use crate::context::Context;
use crate::shard::execution::actor::Host;
use crate::shard::execution::attempt::Attempt;
use crate::shard::execution::bundle;
use crate::shard::execution::executor::Executor;
use crate::shard::log::{Ledger, Sight, Waiter};
use crate::shard::sessions::ReadId;

/// A channel that carried fewer calls than this cost more than it saved...
const WORTHWHILE_CALLS: u64 = 3;
/// ...so its actor has no other for this long.
const REST: Duration = Duration::from_millis(100);

pub(crate) struct Channel {
    task: TaskId,
    /// The task's worker.
    session: SessionId,
    /// The node does not hear when the task waits, so its CPU is lent out for as long as the channel lasts.
    lent_cpu: i64,
    /// The index of its first call.
    first: u64,
    /// It is closed at this time if no call has come since the last look.
    look_at: Time,
    is_quiet: bool,
    /// One of its calls has failed to take its place in the actor's log.
    is_broken: bool,
    /// Whom the actor has been told to make way for, if it has been told to close it.
    closing_for: Option<Queue>,
}

/// Whether a request of a worker's can be served yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Known,
    /// It follows from a call or a reply that the node has yet to read from the channel's other end.
    Early,
    /// The same, but the node never will. The worker's state is ahead of its log for good.
    Unfounded,
}

/// Opens a direct channel for a task that is in step with the actor, and is reading its latest reply, if nothing is in the way.
/// Returns how soon that reply may then be shown.
pub(crate) fn offer(
    cx: &mut Context,
    ledger: &mut Ledger,
    executor: &mut Executor,
    read: ReadId,
    task: TaskId,
) -> Option<Sight> {
    let (ReadId { session, number }, tables) = (read, ledger.tables());
    let attempt = executor.attempt(session, Some(task)).filter(|attempt| !attempt.replaying)?;
    let (actor, sight) = attempt.exclusive.handover()?;
    let (host, job) = (executor.hosts.get(&actor.task)?, tables.job(actor.task)?);
    let (first, callee) = (job.indices().end, host.session);
    let is_free = host.channel.is_none() && host.rests_until <= cx.now && !host.is_needed(first);
    // A reply that has been shown must outlive a crash of the actor, and the end of a group would not wait for it.
    let is_in_group = [actor.task, task].iter().any(|id| tables.job(*id).is_none_or(|it| it.spec().group().is_some()));
    let is_sturdy = job.can_risk_a_crash() && !is_in_group;
    if !is_free || !is_sturdy || tables.speculator(actor).is_none_or(|(holder, _)| holder != task) {
        return None;
    }
    let (lent_cpu, look_at) = (executor.staffing.lend_cpu(&executor.attempts[&task]), cx.now + MAX_PAUSE);
    let channel =
        Channel { task, session, lent_cpu, first, look_at, is_quiet: true, is_broken: false, closing_for: None };
    executor.hosts.entry(actor.task).and_modify(|host| host.channel = Some(channel));
    executor.alarms.insert((look_at, actor.task));
    ledger.commit(cx, Record::OpenChannel(actor));
    cx.outbox.push(Output::Channel([session, callee]));
    cx.reply(session, Reply::OfferChannel { number, task, actor });
    cx.reply(callee, Reply::Listen);
    Some(sight)
}

/// Counts a call that has just been submitted as sent. One that comes after the actor has closed the channel is like any other.
pub(crate) fn follow(
    now: Time,
    ledger: &mut Ledger,
    executor: &mut Executor,
    caller: (SessionId, Option<TaskId>),
    actor: ActorId,
    call: TaskId,
) {
    let Some(host) = executor.hosts.get_mut(&actor.task) else { return };
    let is_theirs = |it: &&mut Channel| it.session == caller.0 && caller.1.is_none_or(|task| task == it.task);
    let Some(channel) = host.channel.as_mut().filter(is_theirs) else { return };
    let next = host.next.map(|index| StepId { job: actor.task, index });
    match next.filter(|next| ledger.tables().step(*next).is_some_and(|step| step.spec.id == call)) {
        Some(step) => {
            channel.is_quiet = false;
            host.count_as_sent(step);
            executor.attempts.insert(call, Attempt::new(ledger, step, host.session, now));
        }
        None => channel.is_broken = true,
    }
    ledger.wake(actor.object());
}

/// If the request is early, its session is tried again later.
pub(crate) fn standing(
    ledger: &mut Ledger,
    executor: &Executor,
    session: SessionId,
    request: Option<&Request>,
) -> Standing {
    let within = request.and_then(|request| request.within).filter(|step| *step != step.caller.background());
    if let Some(Request { op: Op::Saw(seen), .. }) = request {
        let is_running = within.is_some_and(|task| executor.attempts.contains_key(&task));
        return if is_running { standing_of_reply(ledger, session, *seen) } else { Standing::Known };
    }
    let unknown = within.and_then(|step| executor.actor_on(session).filter(|_| !executor.attempts.contains_key(&step)));
    let Some((actor, channel)) = unknown.and_then(|actor| Some((actor, executor.hosts[&actor].channel.as_ref()?)))
    else {
        return Standing::Known;
    };
    if channel.is_broken || !channel.has_caller(executor) {
        return Standing::Unfounded;
    }
    ledger.unpark(actor.actor().object(), Waiter::Session(session));
    ledger.park(actor.actor().object(), Waiter::Session(session));
    Standing::Early
}

/// The results differ if they were refused, or if the actor was ended unheard and has run the call again.
fn standing_of_reply(ledger: &mut Ledger, session: SessionId, seen: Seen) -> Standing {
    let (objects, first) = (ledger.tables().objects(), seen.call.result(0));
    if objects.is_pending(first) {
        ledger.unpark(first, Waiter::Session(session));
        ledger.park(first, Waiter::Session(session));
        return Standing::Early;
    }
    let logged = (0..seen.returns).map_while(|index| Some(objects.value(seen.call.result(index))?.0));
    if Seen::new(seen.call, logged) == seen { Standing::Known } else { Standing::Unfounded }
}

/// Asks the actor to close its channel, if it is wanted for anything else. Returns whether it has one.
pub(crate) fn tend(cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, actor: TaskId) -> bool {
    let Some(host) = executor.hosts.get_mut(&actor).filter(|host| host.channel.is_some()) else { return false };
    let (Some(job), Some(queue)) = (ledger.tables().job(actor), ledger.tables().channel_queue(actor.actor())) else {
        return true;
    };
    let mut is_over = queue != Queue::Nobody || host.is_needed(job.indices().end);
    let channel = host.channel.as_mut().expect("it was looked at");
    if channel.look_at <= cx.now {
        is_over |= std::mem::replace(&mut channel.is_quiet, true);
        channel.look_at = cx.now + MAX_PAUSE;
        executor.alarms.insert((channel.look_at, actor));
        // An early request may have become unfounded.
        ledger.wake(actor.actor().object());
    }
    match (queue, channel.closing_for) {
        (_, Some(Queue::Killers)) => {}
        (Queue::Killers, _) => cx.outbox.push(Output::Dismiss(host.session)),
        (Queue::Canceller(call), told) if told != Some(queue) => {
            cx.reply(host.session, Reply::CloseChannel);
            cx.reply(host.session, Reply::Cancel(call));
        }
        (_, Some(_)) => {}
        _ if is_over => cx.reply(host.session, Reply::CloseChannel),
        _ => {}
    }
    channel.closing_for = if is_over { Some(queue) } else { channel.closing_for };
    true
}

/// Asks the actor to close its channel, for a caller that is yet to come.
pub(crate) fn make_way(cx: &mut Context, executor: &mut Executor, actor: TaskId) {
    let Some(Host { session, channel: Some(channel), .. }) = executor.hosts.get_mut(&actor) else { return };
    if channel.closing_for.is_none() {
        channel.closing_for = Some(Queue::Callers);
        cx.reply(*session, Reply::CloseChannel);
    }
}

/// The actor has finished all that it took from its channel, but for `unfinished`, so any other call that counted as sent is sent now.
pub(crate) fn handle_closed(
    cx: &mut Context,
    ledger: &mut Ledger,
    executor: &mut Executor,
    session: SessionId,
    unfinished: Option<TaskId>,
) {
    let Some(actor) = executor.actor_on(session) else { return };
    let Some(first) = close(cx, ledger, executor, actor) else { return };
    let untaken = executor.hosts[&actor].in_flight.iter().filter(|step| step.index >= first);
    for step in untaken.filter(|step| ledger.tables().step(**step).is_some_and(|it| Some(it.spec.id) != unfinished)) {
        cx.reply(session, Reply::Run(bundle::order(ledger, *step, Vec::new(), Vec::new())));
    }
}

/// Ends the actor's channel, if it has one, and returns the index of the first call that it could have carried.
pub(crate) fn close(cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, actor: TaskId) -> Option<u64> {
    let host = executor.hosts.get_mut(&actor)?;
    let channel = host.channel.take()?;
    if host.next < Some(channel.first + WORTHWHILE_CALLS) {
        host.rests_until = cx.now + REST;
    }
    if channel.has_caller(executor) {
        executor.staffing.reclaim_cpu(&executor.attempts[&channel.task], channel.lent_cpu);
    }
    ledger.wake(actor.actor().object());
    ledger.commit(cx, Record::CloseChannel(actor.actor()));
    Some(channel.first)
}

impl Channel {
    fn has_caller(&self, executor: &Executor) -> bool {
        executor.attempts.get(&self.task).is_some_and(|attempt| attempt.session == self.session)
    }
}
