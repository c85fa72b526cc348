//! Gives work items their workers, and actors their calls.

use std::collections::VecDeque;

use upwell_protocol::session::{DISPATCH_BATCH_LIFETIME, Reply};
use upwell_protocol::{Failure, SessionId, TaskId, Time};
use upwell_scheduler::{Mobility, RunTime};
use upwell_store::tables::{Record, StepId, WorkItem};

use super::{Assignment, Executor};
use crate::context::Context;
use crate::shard::execution::actor::ActorInstance;
use crate::shard::execution::attempt::{Attempt, Start};
use crate::shard::execution::matcher::Matcher;
use crate::shard::execution::{
    captures, carriers, dispatch_batch, lateness, lead, losses, memory_kills, output_snapshots, unwinding,
};
use crate::shard::log::{ShardLog, Visibility, Waiter};
use crate::shard::placement::{arrival_of, is_pinned, mobility_of};
use crate::shard::upkeep::BlobReplicator;
use crate::{Favour, Output};

/// Asking for this many values takes some milliseconds. All of a long history's would silence the node for seconds.
const MAX_FETCHED_AHEAD: usize = 16 << 10;

impl Executor {
    /// Starts all that can start.
    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob_replicator: &mut BlobReplicator) {
        while let Some(&(_, work_item)) = self.alarms.first().filter(|(at, _)| *at <= cx.now) {
            self.alarms.pop_first();
            self.pump(cx, shard_log, blob_replicator, work_item);
        }
        self.backoffs.retain(|_, until| *until > cx.now);
        lateness::report(cx, shard_log, self);
        let count_busy = || self.instances.values().filter(|instance| !instance.in_flight().is_empty()).count();
        self.worker_pool.local.poll_crowd(cx.now, count_busy);
        if let Some(cores) = self.worker_pool.local.crowded_cores() {
            cx.blobs.note_crowded(cx.now);
            self.grant_favours(cx, cores);
        }
        while let Some(actor) = self.checkpoints.poll(cx.now) {
            match self.instances.get_mut(&actor).is_some_and(ActorInstance::grant_checkpoint) {
                true => self.pump(cx, shard_log, blob_replicator, actor),
                false => self.checkpoints.withdraw(actor),
            }
        }
        cx.room_for_recoveries.inspect(|it| self.worker_pool.local.set_room_for_recoveries(*it));
        let mut waiting = self.worker_pool.take_unstaffed().into_iter();
        while let Some(work_item) = waiting.next().or_else(|| self.worker_pool.start_next(cx.now, shard_log)) {
            if !self.staff(cx, shard_log, blob_replicator, work_item) {
                self.worker_pool.await_worker(work_item);
            }
        }
        self.worker_pool.local.poll_fullness(cx.now);
        for variables in self.worker_pool.poll_starts(cx.now) {
            cx.outbox.push(Output::StartWorker(variables));
        }
    }

    fn grant_favours(&mut self, cx: &mut Context, cores: usize) {
        let actors = self.instances.values().map(|instance| (instance.session, &instance.traffic));
        let tasks = self.workers.running_tasks().filter_map(|task| self.attempts.get(&task));
        let silent_tasks =
            tasks.filter(|it| it.outputs() == 0 && !it.loan.is_blocked()).map(|it| (it.started_at(), it.session));
        let moving = self.instances.values().filter(|it| it.is_rebalancing()).map(|it| it.session);
        for (worker, favour) in self.favourites.poll(cx.now, cores, actors, silent_tasks, moving) {
            cx.outbox.push(Output::Favour(worker, favour));
        }
    }

    /// Returns false if the work item must go on waiting for a worker.
    fn staff(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        id: TaskId,
    ) -> bool {
        output_snapshots::drop_if_behind(cx, shard_log, id);
        unwinding::end_if_hopeless(cx, shard_log, id);
        // What a work item read before it moved stayed behind. Asked for one by one, each would cost a replay two shard
        // messages.
        let held = shard_log.tables().work_item(id).into_iter().flat_map(WorkItem::held_by_steps);
        let left_behind: Vec<_> = held.take(MAX_FETCHED_AHEAD).collect();
        shard_log.ask_for(cx, left_behind.iter().copied());
        let Some(work_item) = shard_log.tables().work_item(id) else {
            self.evicted.remove(&id);
            self.never_sent.remove(&id);
            self.worker_pool.release(id);
            return true;
        };
        let (tenant, gpus) = (work_item.demand().tenant, self.worker_pool.local.gpus_of(id));
        if self.memory_kills.is_paused(id) {
            return false;
        }
        if work_item.actor.is_some() {
            if self.backoffs.contains_key(&id) {
                return false;
            }
            let Some(session) = self.worker_pool.claim_unused(id, tenant) else { return false };
            unwinding::count_worker(cx, shard_log, id);
            let work_item = shard_log.tables().work_item(id).expect("that ends no actor");
            let background = shard_log.tables().step(StepId::background(id)).map(|step| Matcher::new(&step.history));
            let mut instance = ActorInstance::new(cx, work_item, session, gpus, background.unwrap_or_default());
            instance.arrange_turns(cx, work_item, self.never_sent.remove(&id));
            self.instances.insert(id, instance);
            self.workers.assign(session, Assignment::Actor(id));
            self.crash_evidence.hand_over(session);
            carriers::tell_of_all(cx, shard_log, session, &left_behind);
            self.pump(cx, shard_log, blob_replicator, id);
            return true;
        }
        if self.worker_pool.is_fetching(id) || memory_kills::holds_back(cx.now, shard_log, self, work_item) {
            return false;
        }
        if self.preparations.holds_back(tenant.variables, id) {
            return self.worker_pool.put_off(shard_log, id);
        }
        // It may have moved since, but several nodes' workers may be killed together.
        if work_item.crashes() > 0 {
            self.worker_pool.require_new_worker(cx.now, id);
        }
        if work_item.is_captured() || work_item.current_chain().is_some() {
            return captures::restore_task(cx, shard_log, self, id);
        }
        let visibility = Visibility::of_arguments(work_item.spec(), work_item.spec());
        let (needs, visibility) = (work_item.spec().needs.clone(), visibility.behind_gate(lead::suits(cx, work_item)));
        let Ok(values) = shard_log.gather(cx, Waiter::WorkItem(id), &needs, 0, visibility) else {
            return self.worker_pool.put_off(shard_log, id);
        };
        let must_be_cold = self.cold_tasks.contains(&id) || self.evicted.contains_key(&id);
        let Some((session, is_warm)) = self.worker_pool.claim_for_task(id, tenant, must_be_cold) else { return false };
        if self.workers.is_redone(id) {
            cx.outbox.push(Output::Favour(session, Favour::Replay));
        }
        carriers::tell_of_all(cx, shard_log, session, &left_behind);
        let step = StepId { work_item: id, index: 0 };
        dispatch_batch::prepare_replay(cx, shard_log, session, step);
        let run = dispatch_batch::order(shard_log, step, values, gpus);
        let may_lead = run.deferrable && run.gpus.is_empty();
        let (reply, followers) = match may_lead {
            true => dispatch_batch::lead(cx, shard_log, &mut self.worker_pool.local, &self.run_times, session, run),
            false => (Reply::Run(run), VecDeque::new()),
        };
        let is_unannounced = followers.is_empty() && matches!(reply, Reply::DispatchBatch(_));
        let start = if is_unannounced { Start::Unannounced } else { Start::Pending };
        let steps = followers.iter().chain([&id]).map(|task| StepId { work_item: *task, index: 0 });
        let lead = steps.map(|step| lead::of_order(cx, shard_log, step, visibility)).max().unwrap_or_default();
        shard_log.warn_if_unsaved(cx, session, lead);
        cx.reply(session, reply);
        self.begin_task(cx.now, shard_log, id, session, followers);
        self.attempts.entry(id).and_modify(|attempt| attempt.note_sent_as_task(start, is_warm));
        true
    }

    pub(in crate::shard::execution) fn begin_task(
        &mut self,
        now: Time,
        shard_log: &ShardLog,
        id: TaskId,
        session: SessionId,
        followers: VecDeque<TaskId>,
    ) {
        *(if id.owner() == shard_log.shard { &mut self.started_where_made } else { &mut self.started_for_others }) += 1;
        let mut attempt = Attempt::new(shard_log, StepId { work_item: id, index: 0 }, session, now);
        attempt.replace_followers(followers);
        if let Some(lines) = self.evicted.remove(&id) {
            attempt.wake(lines);
        }
        if let Some(work_item) = shard_log.tables().work_item(id) {
            self.most_moves = self.most_moves.max(work_item.moves);
        }
        self.worker_pool.end_wait(id);
        self.attempts.insert(id, attempt);
        self.workers.assign(session, Assignment::Task(id));
    }

    /// Several tasks may have been given workers before any said this. All but the first wait without theirs.
    pub fn handle_preparing(
        &mut self,
        cx: &mut Context,
        shard_log: &ShardLog,
        worker: SessionId,
        step: Option<TaskId>,
    ) {
        let work_item = self.attempt(worker, step).and_then(|it| shard_log.tables().work_item(it.step.work_item));
        let Some((step, work_item)) = step.zip(work_item) else { return };
        let is_first = self.preparations.begin(work_item.demand().tenant.variables, step);
        if work_item.actor.is_none() {
            self.take_back(cx.now, shard_log, step);
            match is_first {
                true => self.block(worker, step),
                false => cx.outbox.push(Output::Dismiss(worker)),
            }
        }
    }

    /// The attempt's process is about to be ended, and the next is to have a cold one.
    pub fn require_cold_worker(&mut self, shard_log: &ShardLog, task: TaskId) {
        self.cold_tasks.insert(task);
        self.cold_tasks.retain(|task| shard_log.tables().work_item(*task).is_some());
    }

    /// Queues the rest of a running task's dispatch batch again, since the task has turned out not to be brief.
    pub fn take_back(&mut self, now: Time, shard_log: &ShardLog, task: TaskId) {
        let followers = self.attempts.get_mut(&task).map(|attempt| attempt.replace_followers(VecDeque::new()));
        for work_item in followers.into_iter().flatten().rev().filter_map(|id| shard_log.tables().work_item(id)) {
            self.worker_pool.local.put_back(
                now,
                arrival_of(work_item, RunTime::default()),
                mobility_of(work_item, shard_log.shard),
            );
        }
        if let Some(code) = shard_log.tables().work_item(task).and_then(|work_item| work_item.spec().code()) {
            self.run_times.note(code, DISPATCH_BATCH_LIFETIME);
        }
    }

    /// Something that the work item lacked may have come.
    pub fn retry(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        id: TaskId,
    ) {
        if let Some(instance) = self.instances.get_mut(&id) {
            instance.retry();
            return self.pump(cx, shard_log, blob_replicator, id);
        }
        if !self.worker_pool.end_wait(id) {
            return;
        }
        if let Some(task) = shard_log.tables().work_item(id).filter(|work_item| work_item.actor.is_none()) {
            // Only this node knows what an evicted task has printed.
            let at_most = match self.evicted.get(&id) {
                Some(lines) if lines.is_empty() => Mobility::Reluctant,
                Some(_) => Mobility::Settled,
                None => Mobility::Free,
            };
            let blobs = task.spec().needs.iter().filter_map(|id| shard_log.tables().objects().value(*id)?.0.blob());
            let fetched_bytes = blobs.map(|blob| blob.size_bytes).fold(0, u64::saturating_add);
            self.enqueue_fetched(cx.now, task, mobility_of(task, shard_log.shard).min(at_most), fetched_bytes);
        } else {
            self.evicted.remove(&id);
        }
    }

    /// Gives an actor all that is ready for it.
    pub fn pump(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        actor: TaskId,
    ) {
        self.checkpoints.review(cx, self.instances.values().map(|instance| instance.schedule.work()));
        unwinding::review_trial(cx, shard_log, self, actor);
        let Some(instance) = self.instances.get_mut(&actor) else { return };
        instance.schedule.set_crowding(self.checkpoints.crowding);
        let is_drained = self.is_draining && !is_pinned(shard_log, actor);
        instance.review_departure(shard_log, is_drained);
        instance.record_checkpoint(cx, shard_log, blob_replicator, &mut self.checkpoints);
        if !self.pending_checkpoints.is_under_way(instance.session) {
            instance.end_image(cx.now, &mut self.checkpoints);
        }
        if instance.has_ended {
            return;
        }
        instance.warn_if_far_behind(cx, shard_log);
        let session = instance.session;
        let is_older = self.workers.is_older_engine(session);
        while let Some((step, values)) =
            self.instances.get_mut(&actor).and_then(|instance| instance.next_step(cx, shard_log, is_older))
        {
            let gpus = if step.index == 0 { self.worker_pool.local.gpus_of(actor) } else { Vec::new() };
            dispatch_batch::prepare_replay(cx, shard_log, session, step);
            let run = dispatch_batch::order(shard_log, step, values, gpus);
            let mut attempt = Attempt::new(shard_log, step, session, cx.now);
            let instance = &self.instances[&actor];
            let is_timed = instance.in_flight().len() == 1 && run.spec.callee().is_some() && !run.finished;
            attempt.note_sent_to_actor(run.is_announced(), is_timed, instance.outputs());
            self.attempts.insert(run.spec.id, attempt);
            if !losses::admit(cx, shard_log, self, run.spec.id, &run.spec.needs, &run.values) {
                return;
            }
            cx.reply(session, Reply::Run(run));
        }
        let instance = self.instances.get_mut(&actor).expect("running a step removes no host");
        if instance.is_due_for_shutdown_hook(shard_log) {
            return shard_log.commit(cx, Record::ShutdownHook(actor.actor()));
        }
        let running = instance.running().and_then(|step| shard_log.tables().step(step));
        if running.is_some_and(|step| step.spec.id.is_shutdown_hook()) {
            let by = instance.shutdown_hook_deadline(cx.now);
            if by <= cx.now {
                let (class, reason) = ("an actor".into(), "its hooks took too long".into());
                return shard_log
                    .commit(cx, Record::Fail { work_item: actor, failure: Failure::ActorDied { class, reason } });
            }
            self.alarms.insert((by, actor));
        }
        instance.read_ahead(cx, shard_log);
        if (instance.is_stalled() || instance.in_flight().len() > 1)
            && !instance.allows_overlap()
            && let Some(last) =
                shard_log.tables().work_item(actor).and_then(|work_item| work_item.indices().next_back())
        {
            self.lateness.note_queued_call(cx.now, StepId { work_item: actor, index: last });
        }
        self.alarms.extend(instance.request_checkpoint(cx.now, &mut self.checkpoints).map(|at| (at, actor)));
        instance.order_checkpoint_if_granted(cx, shard_log);
        if instance.holds_calls_until().is_some_and(|until| cx.now < until && self.alarms.insert((until, actor))) {
            // Its image has just become urgent.
            captures::advance(cx, shard_log, blob_replicator, self, session);
        }
    }
}
