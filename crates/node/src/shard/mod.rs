//! A shard, while this node is its primary.
//!
//! The [`ShardLog`] holds all that is durable. Every other part here can be rebuilt from it, and is, on promotion.
//! A work item comes in through [`sessions`], is recorded in the [`log`], is given a node by [`placement`], and is run
//! by [`execution`]. Its large results are left to [`upkeep`]. The parts hear of each other's records as [`Effect`]s.

mod execution;
mod inspection;
pub(crate) mod job_queries;
mod log;
mod placement;
mod rounds;
mod sessions;
mod upkeep;

use bytes::Bytes;
use upwell_protocol::replication::Position;
use upwell_protocol::session::{Notice, Reply, Request};
use upwell_protocol::watch::{Account, Query};
use upwell_protocol::{
    BlobId, CallerId, Counts, Displaced, Duration, Duty, Epoch, Failure, Forwarded, GroupId, Lsn, MessageBatch, Need,
    NodeId, Prospect, Resources, SessionId, Shape, ShardId, TaskId, Time, earliest,
};
use upwell_store::tables::{Displacement, Effect, MoveReason, Record, orphan_sets};

pub use self::execution::recording::{Cue, Player, Recording};
use self::execution::{Executor, Interruptions, SHUTDOWN_HOOK_TIMEOUT, captures};
use self::inspection::Inspection;
pub(crate) use self::log::Reached;
use self::log::{
    Advances, Appender, Deferred, Mark, Messenger, NameTimer, ShardLog, ShardMonitor, Snapshots, Sweeper, Waiter,
    forwarding, retention,
};
pub(crate) use self::placement::Ticket;
use self::placement::suspension::{self, Suspension};
use self::placement::{BundleSlots, Drain, Intake, Placer, Planner, Rebalancer, Surveys, bundle_slots};
use self::rounds::{Extent, Rounds};
use self::sessions::{
    Burst, Callers, FlushPredictor, Lingering, QuotaTimer, Reads, RequestHandler, SessionRouter, TerminationCheck,
    Throttle,
};
use self::upkeep::BlobReplicator;
use crate::appends::{AppendOutcome, AppendTarget};
use crate::blobs::Blobs;
use crate::context::Context;
use crate::io::Output;
use crate::replay::Inheritance;

/// For an actor with hooks to finish the calls that come before them, once its private node has been told to end.
const LAST_CALLS_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Shard {
    shard_log: ShardLog,
    advances: Advances,
    appender: Appender,
    callers: Callers,
    termination_check: TerminationCheck,
    lingering: Lingering,
    executor: Executor,
    intake: Intake,
    interruptions: Interruptions,
    blob_replicator: BlobReplicator,
    shard_monitor: ShardMonitor,
    messenger: Messenger,
    name_timer: NameTimer,
    flush_predictor: FlushPredictor,
    placer: Placer,
    planner: Planner,
    rebalancer: Rebalancer,
    quota_timer: QuotaTimer,
    burst: Burst,
    reads: Reads,
    rounds: Rounds,
    bundle_slots: BundleSlots,
    surveys: Surveys,
    suspension: Suspension,
    sweeper: Sweeper,
    throttle: Throttle,
    drain: Option<Drain>,
}

impl Shard {
    /// Takes up where the last primary left off. `first` is the first ID for callers in this epoch.
    pub fn recover(cx: &mut Context, first: CallerId, inheritance: Inheritance, saved: Option<Reached>) -> Self {
        let (id, Inheritance { tables, end, snapshot_entries, ready, copied_blobs }) = (first.shard, inheritance);
        cx.blobs.copy_sizes.retain(id, &copied_blobs);
        cx.copies.adopt_blobs(cx.now, id, copied_blobs);
        let leases: Vec<_> = tables.leases().iter().map(|(caller, lease)| (caller, lease.driver)).collect();

        let mut shard_log = ShardLog::new(id, tables, end, Snapshots::new(first.epoch, snapshot_entries, cx.now));
        let appender = Appender::recover(cx.now, first.epoch, cx.copies.limits().appended_files, &mut shard_log);
        if let Some(through) = saved {
            shard_log.handle_saved(through);
        }
        let resources = cx.view.living(id.home()).filter(|_| id.home() == cx.me()).map(|info| info.resources.clone());
        let mut callers = Callers::new(first);
        let messenger = Messenger::recover(&mut shard_log);
        // What the last primary had to show to watchers has gone with it.
        for warning in shard_log.tables().warnings().iter() {
            cx.event_buffer.note_notice(cx.now, &Notice::Saved(warning.clone()));
        }
        shard_log.commit(cx, Record::ResumeIn(upwell_protocol::codec::FORMAT_VERSION));
        if !orphan_sets::keeps_destinations_in(shard_log.tables(), first.epoch) {
            shard_log.commit(cx, Record::KeepDestinations(first.epoch));
        }
        for (caller, driver) in leases {
            if driver {
                callers.expect_back(caller, cx.now..cx.now + retention(cx))
            } else {
                shard_log.commit(cx, Record::Leave(caller))
            }
        }
        let mut planner = Planner::default();
        planner.restarts.begin(cx.now, cx.view, first.epoch);
        Shard {
            termination_check: TerminationCheck::recover(cx.now, &shard_log),
            lingering: Lingering::recover(cx, &shard_log),
            planner,
            executor: Executor::new(resources.unwrap_or_default()),
            shard_log,
            advances: Advances::default(),
            appender,
            callers,
            intake: Intake::new(ready, cx.copies.limits().open_work_items),
            interruptions: Interruptions::default(),
            blob_replicator: BlobReplicator::new(first),
            shard_monitor: ShardMonitor::default(),
            messenger,
            name_timer: NameTimer::default(),
            flush_predictor: FlushPredictor::default(),
            placer: Placer::default(),
            rebalancer: Rebalancer::default(),
            quota_timer: QuotaTimer::default(),
            burst: Burst::default(),
            reads: Reads::default(),
            rounds: Rounds::default(),
            bundle_slots: BundleSlots::default(),
            surveys: Surveys::default(),
            suspension: Suspension::default(),
            sweeper: Sweeper::default(),
            throttle: Throttle::default(),
            drain: None,
        }
    }

    /// Does something, and then all that follows from it.
    pub fn act(&mut self, cx: &mut Context, act: impl FnOnce(&mut Shard, &mut Context)) {
        self.rounds.stir();
        self.act_unstirred(cx, act);
    }

    fn act_unstirred(&mut self, cx: &mut Context, act: impl FnOnce(&mut Shard, &mut Context)) {
        self.name_timer.end_leases(cx, &mut self.shard_log);
        act(self, cx);
        self.follow_up(cx);
    }

    pub fn handle_request(&mut self, cx: &mut Context, session: SessionId, request: Request) {
        if rounds::is_routine(&request.op) {
            self.rounds.note_routine()
        } else {
            self.rounds.stir()
        }
        self.act_unstirred(cx, |shard, cx| shard.session_router().handle_request(cx, session, request));
    }

    pub fn session_router(&mut self) -> SessionRouter<'_> {
        let Shard {
            callers,
            quota_timer,
            burst,
            shard_log,
            appender,
            executor,
            interruptions,
            blob_replicator,
            flush_predictor,
            reads,
            surveys,
            throttle,
            ..
        } = self;
        SessionRouter {
            callers,
            quota_timer,
            burst,
            handler: RequestHandler {
                shard_log,
                appender,
                executor,
                interruptions,
                blob_replicator,
                flush_predictor,
                reads,
                surveys,
                throttle,
            },
        }
    }

    fn follow_up(&mut self, cx: &mut Context) -> bool {
        let mut acted = false;
        self.shard_log.release_prints(cx);
        while let Some(deferred) = self.shard_log.next_deferred() {
            acted = true;
            let Shard { shard_log, executor, blob_replicator, .. } = self;
            match deferred {
                Deferred::Effect(effect) => self.handle_effect(cx, effect),
                Deferred::Retry(Waiter::Read(read)) => self.reads.retry(cx, shard_log, executor, read),
                Deferred::Retry(Waiter::WorkItem(work_item)) => {
                    executor.retry(cx, shard_log, blob_replicator, work_item)
                }
                Deferred::Retry(Waiter::Session(session)) => self.session_router().serve_backlog(cx, session),
                Deferred::Retry(Waiter::PendingCheckpoint(worker)) => {
                    captures::advance(cx, shard_log, blob_replicator, executor, worker)
                }
                Deferred::Retry(Waiter::Rebuild(blob)) => blob_replicator.rebuild(cx, shard_log, blob),
                Deferred::Confirm(session, _) | Deferred::Reply(session, _) | Deferred::SavedAsOf(session, _)
                    if self.callers.get(session).is_none() => {}
                Deferred::Confirm(session, confirmation) => {
                    self.flush_predictor.handle_confirmed(cx.now, session);
                    cx.reply(
                        session,
                        match confirmation {
                            (Mark::Replicated, number) => Reply::Replicated(number),
                            (Mark::Saved, number) => Reply::Saved(number),
                        },
                    )
                }
                Deferred::Reply(session, reply) => cx.reply(session, *reply),
                Deferred::SavedAsOf(session, number) => {
                    match self.appender.is_late(&self.shard_log, || self.executor.work_item_on(session)) {
                        true => self.appender.park(Deferred::SavedAsOf(session, number)),
                        false => {
                            self.appender.tell_outcomes(cx, session);
                            cx.reply(session, Reply::SavedAsOf(number))
                        }
                    }
                }
                Deferred::Dismissal(worker) => {
                    self.rounds.stir();
                    self.interruptions.tell_of_dismissal(cx, worker)
                }
                Deferred::Post(to, count) => self.messenger.post(to, count),
                Deferred::Acknowledge(from, count) => self.messenger.acknowledge(cx.now, from, count),
                Deferred::DropBlob(blob) => blob_replicator.drop_blob(cx, shard_log, blob),
            }
        }
        acted
    }

    fn handle_effect(&mut self, cx: &mut Context, effect: Effect) {
        if !matches!(effect, Effect::Sealed(_) | Effect::Ready(_) | Effect::Called(_)) {
            self.rounds.stir();
        }
        let Shard { shard_log, executor, blob_replicator, .. } = self;
        match effect {
            Effect::Sealed(object) => {
                self.flush_predictor.handle_sealed(shard_log, object);
                self.reads.handle_sealed(cx, shard_log, object);
                execution::carriers::handle_sealed(cx, shard_log, &mut self.callers, executor, object);
                shard_log.wake(object)
            }
            Effect::Returned(task) => executor.worker_pool.local.handle_result(cx.now, task),
            Effect::PassedOn(task) => executor.worker_pool.local.handle_passed_on(task),
            Effect::Ready(work_item) => {
                if self.intake.admit(cx.now, work_item) {
                    self.place(cx, work_item);
                }
            }
            Effect::Pinned(task) => placement::send_ahead(cx, shard_log, task),
            Effect::Called(actor) if self.suspension.is_suspended(actor) => self.place(cx, actor),
            Effect::Called(actor) => executor.pump(cx, shard_log, blob_replicator, actor),
            Effect::Stopped(actor) => {
                self.reads.wake(shard_log, executor, actor);
                if let Some(worker) = executor.worker_of(actor)
                    && !self.interruptions.is_departing(worker)
                {
                    cx.outbox.push(Output::SpareSetApart(worker));
                    self.session_router().close(cx, worker);
                }
            }
            Effect::Misplaced(work_item) => {
                if let Some(worker) = executor.worker_of(work_item) {
                    self.evict(cx, work_item, worker);
                }
            }
            Effect::Dismissed(actor) => {
                if let Some(worker) = executor.worker_of(actor) {
                    self.interruptions.dismiss(shard_log, worker, shard_log.appended());
                }
            }
            Effect::Cancelled(step) => {
                self.reads.wake(shard_log, executor, step.work_item);
                self.interruptions.cancel(cx.now, executor, step)
            }
            Effect::Posted(to, count) => {
                self.advances.handle_posted(to);
                let (lsn, deadline) =
                    (shard_log.appended(), executor.pooling.handle_posted(cx.now, to, shard_log.appended()));
                shard_log.flush_by(Mark::Saved, lsn, deadline);
                shard_log.defer(Mark::Saved, lsn, Deferred::Post(to, count))
            }
            Effect::PostedAtLeisure(to, count) => {
                shard_log.defer(Mark::Saved, shard_log.appended(), Deferred::Post(to, count))
            }
            Effect::BlobMentioned(blob, to) => {
                shard_log.provisional.handle_mentioned(blob);
                if let Some(reader) = cx.view.primary(to) {
                    cx.blobs.handle_mentioned(cx.now, blob, reader, cx.view, cx.outbox);
                }
            }
            Effect::Forwardable(object, to) => forwarding::forward(cx, shard_log, object, to),
            Effect::BlobFreed(blob) => blob_replicator.handle_freed(cx, shard_log, blob),
            Effect::GroupNeeded(group) => {
                if self.suspension.handle_needed(cx.now, group) {
                    self.place(cx, group.task);
                }
            }
            Effect::RoomDeclined(group) => self.suspension.handle_declined(group),
            Effect::Displacement(group, step) => self.handle_displacement(cx, group, step),
            Effect::AbsencesChanged => self.suspension.hurry(cx.now),
            Effect::Departed(driver) => {
                self.termination_check.begin(cx.now, driver);
                // A task that a job has left may be the first to make an actor.
                self.lingering.handle_end(cx, shard_log, driver)
            }
            Effect::JobEnded(driver) => self.lingering.handle_end(cx, shard_log, driver),
            Effect::Polled(driver, poll) => {
                self.suspension.handle_poll(shard_log, driver);
                TerminationCheck::answer(cx, shard_log, driver, poll)
            }
            Effect::Answered(answer) => self.termination_check.handle_answer(cx, shard_log, answer),
            Effect::Warned(driver, index) => self.session_router().handle_warning(cx, driver, index),
            Effect::Reserved(group) => self.settle_bundle_slots(cx, group),
            Effect::Disbanded(group) => self.disband(cx, group),
        }
    }

    fn place(&mut self, cx: &mut Context, id: TaskId) {
        if self.suspension.withholds(cx.now, &self.shard_log, id) {
            return;
        }
        let Some(work_item) = self.shard_log.tables().work_item(id) else { return };
        if work_item.group().is_some() {
            return self.planner.consider(cx.now, &self.shard_log, id.group());
        }
        if self.shard_log.tables().stops().forbid(work_item) {
            let cancelled = || Failure::Cancelled { function: work_item.spec().label.clone() };
            let failure =
                work_item.actor.as_ref().map_or_else(cancelled, |actor| actor.died("its program was stopped"));
            return self.shard_log.commit(cx, Record::Fail { work_item: id, failure });
        }
        if let Some(group) = work_item.spec().group() {
            self.bundle_slots.watch(cx, &mut self.shard_log, group);
        }
        self.placer.place(cx, &mut self.shard_log, &mut self.executor, id);
    }

    fn evict(&mut self, cx: &mut Context, work_item: TaskId, worker: SessionId) {
        self.session_router().close(cx, worker);
        self.executor.worker_pool.withdraw(work_item);
        self.place(cx, work_item);
    }

    fn handle_displacement(&mut self, cx: &mut Context, group: GroupId, step: Displacement) {
        match step {
            Displacement::Lost(_) => {}
            Displacement::KeepFor(shard) => self.bundle_slots.keep_for(group, shard),
            Displacement::SendTo(shard) => self.bundle_slots.handle_request(group, shard),
            Displacement::SentBy(shard) => {
                self.bundle_slots.handle_sent(group, shard);
                self.settle_bundle_slots(cx, group);
            }
        }
    }

    fn settle_bundle_slots(&mut self, cx: &mut Context, group: GroupId) {
        let unseated =
            if self.bundle_slots.are_closing(&self.shard_log, group) { self.unseat(cx, group) } else { Vec::new() };
        // Inherited work may be about to take back its resources.
        let is_welcome = self.intake.is_empty() && !self.suspension.is_recalled(group.task);
        self.bundle_slots.settle(cx, &mut self.shard_log, &mut self.executor.worker_pool.local, group, is_welcome);
        self.suspension.handle_bundle_slots(&self.shard_log, &mut self.executor, group);
        self.placer.handle_group(cx, &mut self.shard_log, &mut self.executor, group);
        unseated.into_iter().for_each(|work_item| self.place(cx, work_item));
    }

    /// Stops the group's work items that are running here, and returns those and the ones that were queued.
    fn unseat(&mut self, cx: &mut Context, group: GroupId) -> Vec<TaskId> {
        for work_item in self.shard_log.tables().ready_work_items_in(group) {
            if let Some(worker) = self.executor.worker_of(work_item) {
                self.session_router().close(cx, worker);
            }
        }
        self.executor.worker_pool.unseat(&self.shard_log, group)
    }

    fn disband(&mut self, cx: &mut Context, group: GroupId) {
        self.unseat(cx, group);
        for work_item in self.shard_log.tables().ready_work_items_in(group) {
            if let Some(failure) = self.shard_log.tables().work_item(work_item).map(bundle_slots::eviction) {
                self.shard_log.commit(cx, Record::Fail { work_item, failure });
            }
        }
        self.bundle_slots.forget(group);
        self.settle_bundle_slots(cx, group);
        self.planner.hurry(cx.now);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let is_done = match self.rounds.poll(cx.now) {
            Extent::None => true,
            Extent::Routine => self.poll_routine(cx),
            Extent::All => false,
        };
        if !is_done {
            self.act_unstirred(cx, Shard::poll_all);
            self.rounds.note_round(cx.now, self.deadline_of_all());
        }
    }

    /// Returns false if some other part is concerned after all.
    fn poll_routine(&mut self, cx: &mut Context) -> bool {
        if !self.interruptions.is_idle() || !self.intake.is_empty() || self.drain.is_some() {
            return false;
        }
        self.reads.poll(cx, &mut self.shard_log, &mut self.executor);
        self.executor.poll(cx, &mut self.shard_log, &mut self.blob_replicator);
        let is_settled = self.executor.worker_pool.is_settled() && !self.executor.pooling.is_on();
        if self.follow_up(cx) || !is_settled || !self.placer.is_idle() {
            return false;
        }
        self.shard_log.poll(cx);
        self.rounds.note_deadline(earliest([self.shard_log.deadline(), self.executor.next_alarm()]));
        true
    }

    fn poll_all(&mut self, cx: &mut Context) {
        self.name_timer.poll(cx, &mut self.shard_log);
        self.collect(cx);
        self.poll_suspension(cx);
        self.move_outgrown_work(cx);
        if cx.disks.shortage(cx.view, self.shard_log.shard, 0, Need::Upkeep).is_some() {
            self.executor.give_up_retained_logs(cx, &mut self.shard_log);
            self.executor.give_up_a_checkpoint(cx, &mut self.shard_log, &mut self.blob_replicator);
        }
        for session in self.quota_timer.poll(cx.now, &self.callers) {
            self.session_router().serve_backlog(cx, session);
        }
        self.messenger.take_early_message_batch(cx, &mut self.shard_log);
        while let Some(warning) = self.appender.poll_hang(cx, &mut self.shard_log) {
            self.warn_of_appends(cx, warning);
        }
        self.follow_up(cx);
        if self.shard_monitor.poll(cx, &mut self.shard_log, &self.callers, &self.reads) {
            self.session_router().probe_reads(cx);
        }
        if std::mem::take(&mut self.shard_monitor.has_logged_loss) {
            self.executor.handle_loss(cx.now);
        }
        self.reads.poll(cx, &mut self.shard_log, &mut self.executor);
        while let Some(work_item) = self.intake.poll(cx.now, &self.shard_log) {
            self.place(cx, work_item);
        }
        self.follow_up(cx);
        loop {
            while let Some(worker) = self.interruptions.poll(cx, &mut self.shard_log, &mut self.executor) {
                // An actor goes on elsewhere, and starts them again.
                if self.executor.actor_on(worker).is_none() {
                    cx.outbox.push(Output::SpareSetApart(worker));
                }
                self.session_router().close(cx, worker);
            }
            self.poll_drain(cx);
            self.blob_replicator.poll(cx, &mut self.shard_log);
            self.rebalance(cx);
            self.poll_claims(cx);
            self.executor.poll(cx, &mut self.shard_log, &mut self.blob_replicator);
            while let Some(worker) = self.executor.worker_pool.poll_retirement(cx.now) {
                if !self.interruptions.dismiss_if_closing(&mut self.shard_log, &mut self.executor, worker) {
                    self.session_router().close(cx, worker);
                }
            }
            self.send_displaced_work(cx);
            self.placer.poll(cx, &mut self.shard_log, &mut self.executor);
            self.poll_surveys(cx);
            if !self.follow_up(cx) {
                break;
            }
        }
        if self.executor.pooling.is_on() && !self.executor.worker_pool.local.has_brief_queue() {
            self.executor.pooling.stop(&mut self.shard_log);
        }
        self.messenger.poll(cx, &self.shard_log);
        self.appender.poll(cx, &mut self.shard_log);
        self.shard_log.poll(cx);
        if self.shard_log.is_flushed() {
            self.executor.pooling.stop(&mut self.shard_log);
        }
        self.advances.poll(cx, &self.shard_log, &self.messenger);
        self.reads.offer_eviction(cx);
        self.reads.arm(cx.now, &self.shard_log);
        self.shard_monitor.arm(cx.now, &self.shard_log);
        self.quota_timer.arm(cx, &self.callers);
        self.sweeper.arm(cx, &self.shard_log);
    }

    fn move_outgrown_work(&mut self, cx: &mut Context) {
        self.executor.memory_kills.end_pauses(cx, &self.shard_log);
        for (id, node) in std::mem::take(&mut self.executor.memory_kills.leaving) {
            let is_alive = self.shard_log.tables().work_item(id).is_some_and(|work_item| !work_item.is_dead());
            if is_alive && self.executor.worker_of(id).is_none() {
                self.executor.worker_pool.withdraw(id);
                let record = Record::Move { work_item: id, to: node.shard(), reason: MoveReason::Spillback };
                self.shard_log.commit(cx, record);
            }
        }
    }

    fn rebalance(&mut self, cx: &mut Context) {
        while let Some((actor, worker, to)) = self.rebalancer.poll(cx, &self.shard_log, &mut self.executor) {
            self.session_router().close(cx, worker);
            self.executor.worker_pool.withdraw(actor);
            if self.shard_log.tables().work_item(actor).is_some() {
                let record = Record::Move { work_item: actor, to: to.shard(), reason: MoveReason::Spillback };
                self.shard_log.commit(cx, record);
            }
        }
    }

    fn poll_suspension(&mut self, cx: &mut Context) {
        for step in self.suspension.poll(cx, &mut self.shard_log, &self.callers, &mut self.executor) {
            match step {
                suspension::Step::Evict(actor, worker) => self.evict(cx, actor, worker),
                suspension::Step::Stop(worker) => self.session_router().close(cx, worker),
                suspension::Step::Pump(actor) => {
                    self.executor.pump(cx, &mut self.shard_log, &mut self.blob_replicator, actor)
                }
                suspension::Step::Place(work_item) => self.place(cx, work_item),
                suspension::Step::PlaceForGood(work_item) => {
                    self.placer.place_for_good(cx, &mut self.shard_log, &mut self.executor, work_item)
                }
                suspension::Step::Settle(group) => self.settle_bundle_slots(cx, group),
            }
        }
    }

    /// Inherited work may be among it.
    fn send_displaced_work(&mut self, cx: &mut Context) {
        if self.intake.is_empty() {
            for (group, to) in self.bundle_slots.poll_requests(self.shard_log.shard) {
                self.placer.send_displaced(cx, &mut self.shard_log, &mut self.executor, group, to);
            }
        }
    }

    fn poll_claims(&mut self, cx: &mut Context) {
        for group in self
            .executor
            .worker_pool
            .local
            .poll_claims(cx.now, |work_item| self.shard_log.tables().work_item(work_item).is_none())
        {
            self.settle_bundle_slots(cx, group);
        }
    }

    fn poll_surveys(&mut self, cx: &mut Context) {
        self.planner.poll(cx, &self.shard_log, &mut self.surveys);
        let at_home = self.shard_log.shard.home() == cx.me();
        if let Some(free) = self.surveys.poll(cx, at_home.then(|| self.executor.worker_pool.local.load())) {
            self.planner.forget(|group| self.suspension.is_suspended(group.task));
            self.planner.handle_survey(cx, &mut self.shard_log, &free);
        }
    }

    fn poll_drain(&mut self, cx: &mut Context) {
        while let Shard { drain: Some(drain), shard_log, executor, blob_replicator, placer, .. } = self
            && let Some(worker) = drain.poll(cx, shard_log, executor, blob_replicator, placer)
        {
            self.session_router().close(cx, worker);
        }
    }

    /// Lets go of what only time can tell is no longer needed.
    fn collect(&mut self, cx: &mut Context) {
        self.sweeper.poll(cx, &mut self.shard_log);
        while let Some(driver) = self.callers.poll_departed(cx.now) {
            self.shard_log.commit(cx, Record::Leave(driver));
        }
        self.termination_check.poll(cx, &mut self.shard_log);
        self.lingering.poll(cx, &mut self.shard_log);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.rounds.deadline().or_else(|| self.deadline_of_all())
    }

    fn deadline_of_all(&self) -> Option<Time> {
        earliest([
            self.shard_log.deadline(),
            self.appender.deadline(),
            self.callers.deadline(),
            self.termination_check.deadline(),
            self.lingering.deadline(),
            self.executor.deadline(),
            self.blob_replicator.reruns.deadline(),
            self.blob_replicator.shared_inputs.deadline(),
            self.intake.deadline(&self.shard_log),
            self.interruptions.deadline(),
            self.shard_monitor.deadline(),
            self.messenger.deadline(),
            self.name_timer.deadline(),
            self.placer.deadline(self.shard_log.shard, &self.executor),
            self.planner.deadline(),
            self.rebalancer.deadline(),
            self.quota_timer.deadline(),
            self.reads.deadline(),
            self.surveys.deadline(),
            self.drain.as_ref().and_then(Drain::deadline),
            self.suspension.deadline(),
            self.sweeper.deadline(),
        ])
    }

    /// Whether only its deadline, a view or something that names it could give it anything to do.
    pub fn is_at_rest(&self) -> bool {
        self.shard_log.is_at_rest()
            && self.sessions().next().is_none()
            && self.blob_replicator.shared_inputs.to_copy.is_empty()
    }

    pub fn handle_view(&mut self, cx: &mut Context) {
        if self.drain.is_none() && self.shard_log.shard.home() == cx.me() && cx.view.duty(cx.me()) == Duty::Draining {
            self.drain = Some(Drain::begin(cx.now, &self.shard_log, &mut self.executor));
        }
        self.planner.hurry(cx.now);
        self.planner.restarts.handle_view(cx.now, cx.view);
        self.placer.handle_view(cx, &mut self.shard_log, &mut self.executor);
        self.bundle_slots.kept_groups().into_iter().for_each(|group| self.settle_bundle_slots(cx, group));
    }

    pub fn handle_saved(&mut self, through: Reached) {
        self.shard_log.handle_saved(through);
    }

    pub fn handle_appended(&mut self, cx: &mut Context, target: AppendTarget, outcome: AppendOutcome) {
        if let Some(warning) = self.appender.handle(cx, &mut self.shard_log, target, outcome) {
            self.warn_of_appends(cx, warning);
        }
    }

    fn warn_of_appends(&self, cx: &mut Context, warning: String) {
        self.warn_drivers(cx, &warning);
        cx.outbox.push(Output::Log(warning));
    }

    pub fn handle_snapshot(&mut self, cx: &mut Context, epoch: Epoch, at: Position, tables: Bytes) {
        self.shard_log.handle_snapshot(cx, epoch, at, tables);
    }

    pub fn handle_failed_snapshot(&mut self, cx: &mut Context, epoch: Epoch) {
        self.shard_log.handle_failed_snapshot(cx, epoch);
    }

    pub fn notify_once_saved(&mut self, cx: &mut Context, driver: CallerId, notice: Notice) {
        self.shard_log.notify_once_saved(cx, driver, notice);
    }

    pub fn note_told(&mut self, session: SessionId) {
        self.shard_log.note_known(session);
    }

    pub fn warn_drivers(&self, cx: &mut Context, text: &str) {
        log::warn_drivers(cx, &self.shard_log, &self.callers, text);
    }

    pub fn handle_message_batch(&mut self, cx: &mut Context, message_batch: MessageBatch) {
        self.messenger.handle_message_batch(cx, &mut self.shard_log, message_batch);
    }

    pub fn handle_forwarded(&mut self, cx: &mut Context, forwarded: Forwarded) {
        forwarding::handle(cx, &mut self.shard_log, forwarded);
    }

    pub fn handle_credit(&mut self, cx: &mut Context, number: u32, grants: Vec<Vec<(NodeId, u32)>>) {
        self.placer.handle_credit(cx, &mut self.shard_log, &mut self.executor, number, grants);
    }

    pub fn handle_full(&mut self, spill_target: NodeId) {
        self.executor.worker_pool.local.handle_full(spill_target);
    }

    pub fn wants_batches(&self) -> bool {
        self.executor.worker_pool.local.wants_batches()
    }

    pub fn handle_steal(&mut self, percent: u8) {
        self.executor.worker_pool.local.set_steal(percent);
    }

    pub fn handle_vacancies(&mut self, cx: &mut Context, shape: &Shape, grants: Vec<(NodeId, u32)>) {
        self.rebalancer.handle_vacancies(cx, &self.shard_log, &mut self.executor, shape, grants);
    }

    pub fn handle_surveyed(
        &mut self,
        number: u32,
        free: Vec<(NodeId, Resources)>,
        stuck: Option<GroupId>,
        displaced: Vec<Displaced>,
    ) {
        self.surveys.handle_answer(number, free);
        self.planner.handle_stuck(stuck);
        self.planner.handle_displaced(displaced);
    }

    pub fn handle_prospects(&mut self, prospects: Vec<Prospect>) {
        self.planner.handle_prospects(prospects);
    }

    pub fn report_all(&mut self) {
        self.placer.report_all();
    }

    pub fn expect_group(&mut self, now: Time, group: GroupId, max_wait: Duration) {
        self.executor.worker_pool.local.expect_group(now, group, max_wait);
    }

    pub fn handle_no_workers(&mut self, cx: &mut Context, reason: &str) {
        if !self.executor.worker_pool.retire_idle_workers() {
            self.placer.starvation.handle_no_workers(cx, &mut self.shard_log, &self.executor, reason);
        }
    }

    pub fn handle_late(&mut self, now: Time, driver: CallerId, function: String) {
        self.throttle.handle_late(now, self.shard_log.tables().unfinished(), driver, function);
    }

    pub fn handle_gauge(&mut self, cx: &mut Context, free_percent: u8) {
        self.blob_replicator.reruns.handle_gauge(cx, self.shard_log.shard, free_percent);
    }

    pub fn handle_blob_copied(&mut self, blob: BlobId) {
        self.blob_replicator.handle_copied(&mut self.shard_log, blob);
    }

    pub fn handle_blob_settled(&mut self, blob: BlobId) {
        self.shard_log.wake(blob.object());
    }

    pub fn rebuild(&mut self, cx: &mut Context, blob: BlobId) {
        self.blob_replicator.rebuild(cx, &mut self.shard_log, blob);
    }

    pub fn holds(&self, blob: BlobId) -> bool {
        self.shard_log.tables().objects().contains(blob.object())
    }

    pub fn lender_of(&self, blob: BlobId) -> Option<ShardId> {
        self.shard_log.tables().objects().source(blob.object())
    }

    /// Whether the client that wrote the blob is still attached.
    pub fn may_yet_name(&self, blob: BlobId) -> bool {
        self.callers.session_of(blob.task.caller).is_some()
    }

    pub fn stop_program(&mut self, cx: &mut Context, driver: CallerId) {
        if !self.shard_log.tables().stops().contains(driver) {
            self.shard_log.commit(cx, Record::Stop(driver));
        }
    }

    /// How long a node whose script has ended waits for `__ray_shutdown__` and `__del__`, as things stand.
    pub fn max_wait_for_hooks(&self) -> Duration {
        let actors = self
            .shard_log
            .tables()
            .open_work_items()
            .filter(|work_item| !work_item.is_detached)
            .filter_map(|work_item| work_item.actor.as_ref());
        let hooked = actors.filter(|actor| actor.has_shutdown_hook());
        let living = hooked.filter(|actor| actor.death.is_none());
        let max_waits = living.map(|actor| if actor.is_dismissed { SHUTDOWN_HOOK_TIMEOUT } else { LAST_CALLS_TIMEOUT });
        max_waits.chain(self.interruptions.has_departing().then_some(SHUTDOWN_HOOK_TIMEOUT)).max().unwrap_or_default()
    }

    /// Whether tasks have left files open in an idle worker.
    pub fn has_files_to_close(&self) -> bool {
        self.interruptions.next_to_close(&self.executor).is_some()
    }

    /// For a node that is about to exit.
    pub fn close_files(&mut self) {
        while let Some(worker) = self.interruptions.next_to_close(&self.executor) {
            self.interruptions.dismiss_if_closing(&mut self.shard_log, &mut self.executor, worker);
        }
    }

    pub fn max_wait_for_files(&self) -> Duration {
        if self.interruptions.is_any_closing() { SHUTDOWN_HOOK_TIMEOUT } else { Duration::default() }
    }

    /// Whether handing the shard over would cost no work. One that came home during the drain has started none.
    pub fn is_drained(&self) -> bool {
        self.drain.as_ref().is_none_or(|drain| drain.is_done(&self.shard_log)) && !self.interruptions.is_any_closing()
    }

    pub fn is_saving(&self) -> bool {
        self.shard_log.is_saved(Lsn(0)) || self.appender.is_stalled()
    }

    /// This shard, and when the save began that it is waiting for.
    pub fn pending_save(&self) -> Option<(ShardId, Time)> {
        Some((self.shard_log.shard, self.shard_log.stopwatch.running_since()?))
    }

    pub fn into_tables(self) -> upwell_store::tables::Tables {
        self.shard_log.into_tables()
    }

    pub fn epoch(&self) -> Epoch {
        self.shard_log.snapshots.epoch
    }

    pub fn driver_on(&self, session: SessionId) -> Option<CallerId> {
        self.callers.driver_on(session)
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.callers.iter().map(|(session, _)| session)
    }

    pub fn inspect(&self, now: Time, blobs: &Blobs, query: &Query, account: &mut Account) {
        let Shard { shard_log, executor, reads, suspension, .. } = self;
        account.drivers.extend(self.callers.iter().filter(|(_, caller)| caller.driver).map(|(_, caller)| caller.id));
        Inspection { now, shard_log, executor, reads, blobs, suspension }.answer(query, account);
    }

    pub fn count(&self, counts: &mut Counts) {
        let tables = self.shard_log.tables();
        counts.work_items += tables.work_item_count() as u64;
        counts.objects += tables.objects().count() as u64;
        counts.shard_messages +=
            tables.shard_outbox().channels().map(|(_, channel)| channel.outbox.len() as u64).sum::<u64>();
        counts.shard_messages_written +=
            tables.shard_outbox().channels().map(|(_, channel)| channel.written()).sum::<u64>();
        counts.workers += self.callers.iter().filter(|(_, caller)| !caller.driver).count() as u64;
        counts.tasks_started_where_made += self.executor.started_where_made;
        counts.tasks_started_for_others += self.executor.started_for_others;
        counts.most_moves = counts.most_moves.max(self.executor.most_moves);
        counts.blobs_rebuilt += self.blob_replicator.rebuilt;
    }
}
