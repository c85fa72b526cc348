//! A shard, while this node is its primary.
//!
//! The [`Ledger`] holds all that is durable. Every other part here can be rebuilt from it, and is, on promotion.
//! A job comes in through [`sessions`], is recorded in the [`log`], is given a node by [`placement`], and is run by
//! [`execution`]. Its large results are left to [`upkeep`]. The parts hear of each other's records as [`Effect`]s.

mod execution;
mod inspection;
mod log;
mod placement;
mod sessions;
mod upkeep;

use bytes::Bytes;
use upwell_protocol::replication::Position;
use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::watch::{Account, Query};
use upwell_protocol::{
    BlobId, CallerId, Counts, Displaced, Duration, Duty, Epoch, Failure, Forwarded, GroupId, Lsn, Mail, Need, NodeId,
    Prospect, Resources, SessionId, ShardId, TaskId, Time, earliest,
};
use upwell_store::tables::{Effect, Record};

pub use self::execution::recording::{Cue, Player, Recording};
use self::execution::{Executor, FAREWELL_TIMEOUT, Interruptions, captures};
use self::inspection::Inspection;
pub(crate) use self::log::Reached;
use self::log::{Advances, Deferred, Ledger, Lookout, Mailer, Mark, Snapshots, Sweeper, Waiter, forwarding, retention};
pub(crate) use self::placement::Ticket;
use self::placement::suspension::{self, Suspension};
use self::placement::{Drain, Intake, Placer, Planner, Seats, Surveys, seats};
use self::sessions::{Burst, Callers, Census, Desk, Pairing, QuotaTimer, Reads, Reception, Throttle};
use self::upkeep::Keeper;
use crate::blobs::Blobs;
use crate::context::Context;
use crate::io::Output;
use crate::replay::Inheritance;

/// For an actor with hooks to finish the calls that come before them, once its private node has been told to end.
const LAST_CALLS_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Shard {
    ledger: Ledger,
    advances: Advances,
    callers: Callers,
    census: Census,
    executor: Executor,
    intake: Intake,
    interruptions: Interruptions,
    keeper: Keeper,
    lookout: Lookout,
    mailer: Mailer,
    pairing: Pairing,
    placer: Placer,
    planner: Planner,
    quota_timer: QuotaTimer,
    burst: Burst,
    reads: Reads,
    seats: Seats,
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
        cx.copies.adopt_blobs(cx.now, id, copied_blobs);
        let leases: Vec<_> = tables.leases().iter().map(|(caller, lease)| (caller, lease.driver)).collect();

        let mut ledger = Ledger::new(id, tables, end, Snapshots::new(first.epoch, snapshot_entries, cx.now));
        if let Some(through) = saved {
            ledger.handle_saved(through);
        }
        let resources = cx.view.living(id.home()).filter(|_| id.home() == cx.me()).map(|info| info.resources.clone());
        let mut callers = Callers::new(first);
        let mailer = Mailer::recover(&mut ledger);
        // What the last primary had to show to watchers has gone with it.
        for warning in ledger.tables().warnings().iter() {
            cx.chronicle.note_notice(cx.now, &Notice::Saved(warning.clone()));
        }
        ledger.commit(cx, Record::ResumeIn(upwell_protocol::codec::FORMAT_VERSION));
        for (caller, driver) in leases {
            if driver {
                callers.expect_back(caller, cx.now..cx.now + retention(cx))
            } else {
                ledger.commit(cx, Record::Leave(caller))
            }
        }
        Shard {
            census: Census::recover(cx.now, &ledger),
            executor: Executor::new(resources.unwrap_or_default()),
            ledger,
            advances: Advances::default(),
            callers,
            intake: Intake::new(ready, cx.copies.limits().open_jobs),
            interruptions: Interruptions::default(),
            keeper: Keeper::new(first),
            lookout: Lookout::default(),
            mailer,
            pairing: Pairing::default(),
            placer: Placer::default(),
            planner: Planner::default(),
            quota_timer: QuotaTimer::default(),
            burst: Burst::default(),
            reads: Reads::default(),
            seats: Seats::default(),
            surveys: Surveys::default(),
            suspension: Suspension::default(),
            sweeper: Sweeper::default(),
            throttle: Throttle::default(),
            drain: None,
        }
    }

    /// Does something, and then all that follows from it.
    pub fn act(&mut self, cx: &mut Context, act: impl FnOnce(&mut Shard, &mut Context)) {
        act(self, cx);
        self.follow_up(cx);
    }

    pub fn reception(&mut self) -> Reception<'_> {
        let Shard {
            callers,
            quota_timer,
            burst,
            ledger,
            executor,
            interruptions,
            keeper,
            pairing,
            reads,
            surveys,
            throttle,
            ..
        } = self;
        Reception {
            callers,
            quota_timer,
            burst,
            desk: Desk { ledger, executor, interruptions, keeper, pairing, reads, surveys, throttle },
        }
    }

    fn follow_up(&mut self, cx: &mut Context) -> bool {
        let mut acted = false;
        while let Some(deferred) = self.ledger.next_deferred() {
            acted = true;
            let Shard { ledger, executor, keeper, .. } = self;
            match deferred {
                Deferred::Effect(effect) => self.handle_effect(cx, effect),
                Deferred::Retry(Waiter::Read(read)) => self.reads.retry(cx, ledger, executor, read),
                Deferred::Retry(Waiter::Job(job)) => executor.retry(cx, ledger, keeper, job),
                Deferred::Retry(Waiter::Session(session)) => self.reception().serve_backlog(cx, session),
                Deferred::Retry(Waiter::Draft(worker)) => captures::advance(cx, ledger, keeper, executor, worker),
                Deferred::Retry(Waiter::Rebuild(blob)) => keeper.rebuild(cx, ledger, blob),
                Deferred::Confirm(session, _) | Deferred::Reply(session, _) if self.callers.get(session).is_none() => {}
                Deferred::Confirm(session, confirmation) => {
                    self.pairing.handle_confirmed(cx.now, session);
                    cx.reply(
                        session,
                        match confirmation {
                            (Mark::Mirrored, number) => Reply::Mirrored(number),
                            (Mark::Saved, number) => Reply::Saved(number),
                        },
                    )
                }
                Deferred::Reply(session, reply) => cx.reply(session, *reply),
                Deferred::Post(to, count) => self.mailer.post(to, count),
                Deferred::Acknowledge(from, count) => self.mailer.acknowledge(cx.now, from, count),
                Deferred::DropBlob(blob) => keeper.drop_blob(cx, ledger, blob),
            }
        }
        acted
    }

    fn handle_effect(&mut self, cx: &mut Context, effect: Effect) {
        let Shard { ledger, executor, keeper, .. } = self;
        match effect {
            Effect::Sealed(object) => {
                self.pairing.handle_sealed(ledger, object);
                self.reads.handle_sealed(cx, ledger, object);
                execution::carriers::handle_sealed(cx, ledger, &mut self.callers, executor, object);
                ledger.wake(object)
            }
            Effect::Returned(task) => executor.staffing.local.handle_result(cx.now, task),
            Effect::PassedOn(task) => executor.staffing.local.handle_passed_on(task),
            Effect::Ready(job) => {
                if self.intake.admit(cx.now, job) {
                    self.place(cx, job);
                }
            }
            Effect::Pinned(task) => placement::send_ahead(cx, ledger, task),
            Effect::Called(actor) if self.suspension.is_suspended(actor) => self.place(cx, actor),
            Effect::Called(actor) => executor.pump(cx, ledger, keeper, actor),
            Effect::Stopped(actor) => {
                self.reads.wake(ledger, executor, actor);
                if let Some(worker) = executor.worker_of(actor)
                    && !self.interruptions.is_departing(worker)
                {
                    cx.outbox.push(Output::SpareSetApart(worker));
                    self.reception().close(cx, worker);
                }
            }
            Effect::Misplaced(job) => {
                if let Some(worker) = executor.worker_of(job) {
                    self.evict(cx, job, worker);
                }
            }
            Effect::Dismissed(actor) => {
                if let Some(worker) = executor.worker_of(actor) {
                    self.interruptions.dismiss(cx, worker);
                }
            }
            Effect::Cancelled(step) => {
                self.reads.wake(ledger, executor, step.job);
                self.interruptions.cancel(cx.now, executor, step)
            }
            Effect::Posted(to, count) => {
                self.advances.handle_posted(to);
                let (lsn, deadline) =
                    (ledger.appended(), executor.pooling.handle_posted(cx.now, to, ledger.appended()));
                ledger.flush_by(Mark::Saved, lsn, deadline);
                ledger.defer(Mark::Saved, lsn, Deferred::Post(to, count))
            }
            Effect::PostedAtLeisure(to, count) => {
                ledger.defer(Mark::Saved, ledger.appended(), Deferred::Post(to, count))
            }
            Effect::BlobMentioned(blob, to) => {
                ledger.provisional.handle_mentioned(blob);
                if let Some(reader) = cx.view.primary(to) {
                    cx.blobs.handle_mentioned(cx.now, blob, reader, cx.view, cx.outbox);
                }
            }
            Effect::Forwardable(object, to) => forwarding::forward(cx, ledger, object, to),
            Effect::BlobFreed(blob) => keeper.handle_freed(ledger, blob),
            Effect::GroupNeeded(group) => {
                if self.suspension.handle_needed(cx.now, group) {
                    self.place(cx, group.task);
                }
            }
            Effect::RoomDeclined(group) => self.suspension.handle_declined(group),
            Effect::AbsencesChanged => self.suspension.hurry(cx.now),
            Effect::Departed(driver) => self.census.begin(cx.now, driver),
            Effect::Polled(driver, poll) => Census::answer(cx, ledger, driver, poll),
            Effect::Answered(answer) => self.census.handle_answer(cx, ledger, answer),
            Effect::Warned(driver, index) => self.reception().handle_warning(cx, driver, index),
            Effect::Reserved(group) => self.settle_seats(cx, group),
            Effect::Disbanded(group) => self.disband(cx, group),
        }
    }

    fn place(&mut self, cx: &mut Context, id: TaskId) {
        if self.suspension.withholds(&self.ledger, id) {
            return;
        }
        let Some(job) = self.ledger.tables().job(id) else { return };
        if job.group().is_some() {
            return self.planner.consider(cx.now, &self.ledger, id.group());
        }
        if self.ledger.tables().stops().forbid(job) {
            let cancelled = || Failure::Cancelled { function: job.spec().label.clone() };
            let failure = job.actor.as_ref().map_or_else(cancelled, |actor| actor.died("its program was stopped"));
            return self.ledger.commit(cx, Record::Fail { job: id, failure });
        }
        if let Some(group) = job.spec().group() {
            self.seats.watch(cx, &mut self.ledger, group);
        }
        self.placer.place(cx, &mut self.ledger, &mut self.executor, id);
    }

    fn evict(&mut self, cx: &mut Context, job: TaskId, worker: SessionId) {
        self.reception().close(cx, worker);
        self.executor.staffing.withdraw(job);
        self.place(cx, job);
    }

    fn settle_seats(&mut self, cx: &mut Context, group: GroupId) {
        let unseated = if self.seats.are_closing(&self.ledger, group) { self.unseat(cx, group) } else { Vec::new() };
        let is_welcome = !self.suspension.is_recalled(group.task);
        self.seats.settle(cx, &mut self.ledger, &mut self.executor.staffing.local, group, is_welcome);
        self.suspension.handle_seats(&self.ledger, &mut self.executor, group);
        self.placer.handle_group(cx, &mut self.ledger, &mut self.executor, group);
        unseated.into_iter().for_each(|job| self.place(cx, job));
    }

    /// Stops the group's jobs that are running here, and returns those and the ones that were queued.
    fn unseat(&mut self, cx: &mut Context, group: GroupId) -> Vec<TaskId> {
        for job in self.ledger.tables().ready_jobs_in(group) {
            if let Some(worker) = self.executor.worker_of(job) {
                self.reception().close(cx, worker);
            }
        }
        self.executor.staffing.unseat(&self.ledger, group)
    }

    fn disband(&mut self, cx: &mut Context, group: GroupId) {
        self.unseat(cx, group);
        for job in self.ledger.tables().ready_jobs_in(group) {
            if let Some(failure) = self.ledger.tables().job(job).map(seats::eviction) {
                self.ledger.commit(cx, Record::Fail { job, failure });
            }
        }
        self.seats.forget(group);
        self.settle_seats(cx, group);
        self.planner.hurry(cx.now);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.collect(cx);
        self.poll_suspension(cx);
        if cx.disks.shortage(cx.view, self.ledger.shard, 0, Need::Upkeep).is_some() {
            self.executor.give_up_fallbacks(cx, &mut self.ledger);
            self.executor.give_up_a_checkpoint(cx, &mut self.ledger, &mut self.keeper);
        }
        for session in self.quota_timer.poll(cx.now, &self.callers) {
            self.reception().serve_backlog(cx, session);
        }
        self.mailer.take_early_mail(cx, &mut self.ledger);
        self.follow_up(cx);
        if self.lookout.poll(cx, &mut self.ledger, &self.callers, &self.reads) {
            self.reception().probe_reads(cx);
        }
        self.reads.poll(cx, &mut self.ledger, &mut self.executor);
        while let Some(job) = self.intake.poll(cx.now, &self.ledger) {
            self.place(cx, job);
        }
        self.follow_up(cx);
        loop {
            while let Some(worker) = self.interruptions.poll(cx, &mut self.ledger, &self.executor) {
                // An actor goes on elsewhere, and starts them again.
                if self.executor.actor_on(worker).is_none() {
                    cx.outbox.push(Output::SpareSetApart(worker));
                }
                self.reception().close(cx, worker);
            }
            self.poll_drain(cx);
            self.keeper.poll(cx, &mut self.ledger);
            self.poll_claims(cx);
            self.executor.poll(cx, &mut self.ledger, &mut self.keeper);
            while let Some(worker) = self.executor.staffing.poll_retirement(cx.now) {
                self.reception().close(cx, worker);
            }
            self.placer.poll(cx, &mut self.ledger, &mut self.executor);
            self.poll_surveys(cx);
            if !self.follow_up(cx) {
                break;
            }
        }
        if self.executor.pooling.is_on() && !self.executor.staffing.local.has_brief_queue() {
            self.executor.pooling.stop(&mut self.ledger);
        }
        self.mailer.poll(cx, &self.ledger);
        self.ledger.poll(cx);
        if self.ledger.is_flushed() {
            self.executor.pooling.stop(&mut self.ledger);
        }
        self.advances.poll(cx, &self.ledger, &self.mailer);
        self.reads.offer_dormancy(cx);
        self.reads.arm(cx.now, &self.ledger);
        self.lookout.arm(cx.now, &self.ledger);
        self.quota_timer.arm(cx, &self.callers);
        self.sweeper.arm(cx, &self.ledger);
    }

    fn poll_suspension(&mut self, cx: &mut Context) {
        for step in self.suspension.poll(cx, &mut self.ledger, &self.callers, &mut self.executor) {
            match step {
                suspension::Step::Evict(actor, worker) => self.evict(cx, actor, worker),
                suspension::Step::Pump(actor) => self.executor.pump(cx, &mut self.ledger, &mut self.keeper, actor),
                suspension::Step::Place(job) => self.place(cx, job),
                suspension::Step::PlaceForGood(job) => {
                    self.placer.place_for_good(cx, &mut self.ledger, &mut self.executor, job)
                }
                suspension::Step::Settle(group) => self.settle_seats(cx, group),
            }
        }
    }

    fn poll_claims(&mut self, cx: &mut Context) {
        for group in self.executor.staffing.local.poll_claims(cx.now, |job| self.ledger.tables().job(job).is_none()) {
            self.settle_seats(cx, group);
        }
    }

    fn poll_surveys(&mut self, cx: &mut Context) {
        self.planner.poll(cx, &self.ledger, &mut self.surveys);
        let at_home = self.ledger.shard.home() == cx.me();
        if let Some(free) = self.surveys.poll(cx, at_home.then(|| &self.executor.staffing.local.load().free)) {
            self.planner.forget(|group| self.suspension.is_suspended(group.task));
            self.planner.handle_survey(cx, &mut self.ledger, &free);
        }
    }

    fn poll_drain(&mut self, cx: &mut Context) {
        while let Shard { drain: Some(drain), ledger, executor, keeper, placer, .. } = self
            && let Some(worker) = drain.poll(cx, ledger, executor, keeper, placer)
        {
            self.reception().close(cx, worker);
        }
    }

    /// Lets go of what only time can tell is no longer needed.
    fn collect(&mut self, cx: &mut Context) {
        self.sweeper.poll(cx, &mut self.ledger);
        while let Some(driver) = self.callers.poll_departed(cx.now) {
            self.ledger.commit(cx, Record::Leave(driver));
        }
        self.census.poll(cx, &mut self.ledger);
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.ledger.deadline(),
            self.callers.deadline(),
            self.census.deadline(),
            self.executor.deadline(),
            self.keeper.reruns.deadline(),
            self.intake.deadline(&self.ledger),
            self.interruptions.deadline(),
            self.lookout.deadline(),
            self.mailer.deadline(),
            self.placer.deadline(self.ledger.shard, &self.executor),
            self.planner.deadline(),
            self.quota_timer.deadline(),
            self.reads.deadline(),
            self.surveys.deadline(),
            self.drain.as_ref().and_then(Drain::deadline),
            self.suspension.deadline(),
            self.sweeper.deadline(),
        ])
    }

    pub fn handle_view(&mut self, cx: &mut Context) {
        if self.drain.is_none() && self.ledger.shard.home() == cx.me() && cx.view.duty(cx.me()) == Duty::Draining {
            self.drain = Some(Drain::begin(cx.now, &self.ledger, &mut self.executor));
        }
        self.planner.hurry(cx.now);
        self.placer.handle_view(cx, &mut self.ledger, &mut self.executor);
    }

    pub fn handle_saved(&mut self, through: Reached) {
        self.ledger.handle_saved(through);
    }

    pub fn handle_snapshot(&mut self, cx: &mut Context, epoch: Epoch, at: Position, tables: Bytes) {
        self.ledger.handle_snapshot(cx, epoch, at, tables);
    }

    pub fn handle_failed_snapshot(&mut self, cx: &mut Context, epoch: Epoch) {
        self.ledger.handle_failed_snapshot(cx, epoch);
    }

    pub fn warn_drivers(&self, cx: &mut Context, text: &str) {
        log::warn_drivers(cx, &self.ledger, &self.callers, text);
    }

    pub fn handle_mail(&mut self, cx: &mut Context, mail: Mail) {
        self.mailer.handle_mail(cx, &mut self.ledger, mail);
    }

    pub fn handle_forwarded(&mut self, cx: &mut Context, forwarded: Forwarded) {
        forwarding::handle(cx, &mut self.ledger, forwarded);
    }

    pub fn handle_credit(&mut self, cx: &mut Context, number: u32, grants: Vec<Vec<(NodeId, u32)>>) {
        self.placer.handle_credit(cx, &mut self.ledger, &mut self.executor, number, grants);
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

    pub fn expect_group(&mut self, now: Time, group: GroupId, patience: Duration) {
        self.executor.staffing.local.expect_group(now, group, patience);
    }

    pub fn handle_no_workers(&mut self, cx: &mut Context, reason: &str) {
        if !self.executor.staffing.retire_idle_workers() {
            self.placer.starvation.handle_no_workers(cx, &mut self.ledger, &self.executor, reason);
        }
    }

    pub fn handle_late(&mut self, now: Time, driver: CallerId, function: String) {
        self.throttle.handle_late(now, self.ledger.tables().unfinished(), driver, function);
    }

    pub fn handle_gauge(&mut self, cx: &mut Context, free_percent: u8) {
        self.keeper.reruns.handle_gauge(cx, self.ledger.shard, free_percent);
    }

    pub fn handle_blob_copied(&mut self, blob: BlobId) {
        self.keeper.handle_copied(&mut self.ledger, blob);
    }

    pub fn handle_blob_settled(&mut self, blob: BlobId) {
        self.ledger.wake(blob.object());
    }

    pub fn rebuild(&mut self, cx: &mut Context, blob: BlobId) {
        self.keeper.rebuild(cx, &mut self.ledger, blob);
    }

    pub fn holds(&self, blob: BlobId) -> bool {
        self.ledger.tables().objects().contains(blob.object())
    }

    pub fn lender_of(&self, blob: BlobId) -> Option<ShardId> {
        self.ledger.tables().objects().source(blob.object())
    }

    /// Whether the client that wrote the blob is still attached.
    pub fn may_yet_name(&self, blob: BlobId) -> bool {
        self.callers.session_of(blob.task.caller).is_some()
    }

    /// Whether handing the shard over would cost no work. One that came home during the drain has started none.
    pub fn stop_program(&mut self, cx: &mut Context, driver: CallerId) {
        if !self.ledger.tables().stops().contains(driver) {
            self.ledger.commit(cx, Record::Stop(driver));
        }
    }

    /// How long a node whose script has ended waits for `__ray_shutdown__` and `__del__`, as things stand.
    pub fn patience_for_hooks(&self) -> Duration {
        let actors =
            self.ledger.tables().open_jobs().filter(|job| !job.is_detached).filter_map(|job| job.actor.as_ref());
        let hooked = actors.filter(|actor| actor.spec.extras.as_ref().is_some_and(|extras| extras.says_farewell));
        let living = hooked.filter(|actor| actor.death.is_none());
        let patiences = living.map(|actor| if actor.is_dismissed { FAREWELL_TIMEOUT } else { LAST_CALLS_PATIENCE });
        patiences.chain(self.interruptions.has_departing().then_some(FAREWELL_TIMEOUT)).max().unwrap_or_default()
    }

    pub fn is_drained(&self) -> bool {
        self.drain.as_ref().is_none_or(|drain| drain.is_done(&self.ledger))
    }

    pub fn is_saving(&self) -> bool {
        self.ledger.is_saved(Lsn(0))
    }

    /// This shard, and when the save began that it is waiting for.
    pub fn pending_save(&self) -> Option<(ShardId, Time)> {
        Some((self.ledger.shard, self.ledger.stopwatch.running_since()?))
    }

    pub fn epoch(&self) -> Epoch {
        self.ledger.snapshots.epoch
    }

    pub fn driver_on(&self, session: SessionId) -> Option<CallerId> {
        self.callers.driver_on(session)
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.callers.iter().map(|(session, _)| session)
    }

    pub fn inspect(&self, now: Time, blobs: &Blobs, query: &Query, account: &mut Account) {
        let Shard { ledger, executor, reads, suspension, .. } = self;
        account.drivers.extend(self.callers.iter().filter(|(_, caller)| caller.driver).map(|(_, caller)| caller.id));
        Inspection { now, ledger, executor, reads, blobs, suspension }.answer(query, account);
    }

    pub fn count(&self, counts: &mut Counts) {
        let tables = self.ledger.tables();
        counts.jobs += tables.job_count() as u64;
        counts.objects += tables.objects().count() as u64;
        counts.letters += tables.post().channels().map(|(_, channel)| channel.outbox.len() as u64).sum::<u64>();
        counts.letters_written += tables.post().channels().map(|(_, channel)| channel.written()).sum::<u64>();
        counts.workers += self.callers.iter().filter(|(_, caller)| !caller.driver).count() as u64;
        counts.tasks_started_where_made += self.executor.started_where_made;
        counts.tasks_started_for_others += self.executor.started_for_others;
        counts.most_moves = counts.most_moves.max(self.executor.most_moves);
        counts.blobs_rebuilt += self.keeper.rebuilt;
    }
}
