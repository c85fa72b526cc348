//! A shard, while this node is its primary.
//!
//! The [`Ledger`] holds all that is durable. Every other part here can be rebuilt from it, and is, on promotion.

mod execution;
mod inspection;
mod log;
mod placement;
mod sessions;
mod upkeep;

use bytes::Bytes;
use upwell_protocol::replication::Position;
use upwell_protocol::session::{Notice, Op, Reply, Request};
use upwell_protocol::watch::{Account, Query};
use upwell_protocol::{
    BlobId, CallerId, Counts, Durability, Duration, Duty, Epoch, GroupId, Lsn, Mail, NodeId, Resources, SessionId,
    ShardId, TaskId, Time, Value, earliest,
};
use upwell_store::tables::{Effect, RETENTION_TICKS, Record, Tables};

use self::execution::{Executor, Interruptions, Standing, hotline};
use self::inspection::Inspection;
use self::log::{Deferred, Ledger, Lookout, Mailer, Snapshots, Waiter};
use self::placement::{Drain, Intake, Placer, Planner, Seats, Surveys, seats};
use self::sessions::{Callers, Census, Desk, Pairing, Reads};
use self::upkeep::Keeper;
use crate::Output;
use crate::blobs::Blobs;
use crate::context::Context;
use crate::replay::Inheritance;

/// Holds are given back to other shards in batches, this often.
const SETTLE_GAP: Duration = Duration::from_millis(50);

pub(crate) struct Shard {
    ledger: Ledger,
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
    reads: Reads,
    seats: Seats,
    surveys: Surveys,
    drain: Option<Drain>,
    settle_at: Option<Time>,
    age_at: Option<Time>,
}

/// Names a question to a global scheduler, so that the answer finds the shard that asked.
pub(crate) struct Ticket {
    pub shard: ShardId,
    pub number: u32,
}

impl From<Ticket> for u64 {
    fn from(ticket: Ticket) -> u64 {
        u64::from(ticket.shard.0) << 32 | u64::from(ticket.number)
    }
}

impl From<u64> for Ticket {
    fn from(ticket: u64) -> Ticket {
        Ticket { shard: ShardId((ticket >> 32) as u32), number: ticket as u32 }
    }
}

fn retention(cx: &Context) -> Duration {
    Duration::from_secs(cx.view.charter.retention_s.into())
}

fn welcome(cx: &Context, caller: CallerId, applied: u64) -> Reply {
    Reply::Welcome { caller, node: cx.me(), applied, saves: cx.view.charter.durability != Durability::None }
}

/// The values that a request wants recorded before anything after it is served.
fn values_of(request: &Request) -> impl Iterator<Item = &Value> {
    let (values, checkpoint) = match &request.op {
        Op::Put { value, .. } => (std::slice::from_ref(value), None),
        Op::Yield(yielded) => (yielded.item.as_slice(), None),
        Op::Finish(finish) => (&finish.results[..], finish.checkpoint.as_ref()),
        _ => (&[][..], None),
    };
    values.iter().chain(checkpoint)
}

fn blobs_of(request: &Request) -> Vec<BlobId> {
    values_of(request).filter_map(Value::blob).map(|blob| blob.id).collect()
}

/// A kept child may be submitted long after it was named, and its ID may have leaked meanwhile.
fn is_late_child(request: &Request) -> bool {
    matches!(request.op, Op::Submit { child: Some(_), .. })
}

/// Whether a driver's request makes something that has been read as expired. Its driver gave up on it, and settled it by
/// its ID while it was still on its way. That answer must stand, so nothing more of that driver's may take effect.
fn is_too_late(tables: &Tables, caller: CallerId, request: &Request) -> bool {
    let exists = match &request.op {
        Op::Submit { spec, .. } => spec.creates().any(|id| tables.objects().contains(id)),
        Op::Put { id, .. } => tables.objects().contains(id.result(0)),
        _ => false,
    };
    exists && tables.leases().get(caller).is_none_or(|lease| request.number > lease.applied)
}

impl Shard {
    /// Takes up where the last primary left off. `first` is the first ID for callers in this epoch.
    pub fn recover(cx: &mut Context, first: CallerId, inheritance: Inheritance, saved: Option<Lsn>) -> Self {
        let (id, Inheritance { tables, end, snapshot_entries, ready, copied_blobs }) = (first.shard, inheritance);
        cx.copies.adopt_blobs(cx.now, id, copied_blobs);
        let leases: Vec<_> = tables.leases().iter().map(|(caller, lease)| (caller, lease.driver)).collect();

        let mut ledger = Ledger::new(id, tables, end, Snapshots::new(first.epoch, snapshot_entries, cx.now));
        saved.into_iter().for_each(|through| ledger.handle_saved(through));
        let resources = cx.view.living(id.home()).filter(|_| id.home() == cx.me()).map(|info| info.resources.clone());
        let mut callers = Callers::new(first);
        let mailer = Mailer::recover(&mut ledger);
        ledger.commit(cx, Record::Resume);
        for (caller, driver) in leases {
            if driver {
                callers.expect_back(caller, cx.now + retention(cx))
            } else {
                ledger.commit(cx, Record::Leave(caller))
            }
        }
        Shard {
            census: Census::recover(cx.now, &ledger),
            ledger,
            callers,
            executor: Executor::new(resources.unwrap_or_default()),
            intake: Intake::new(ready, cx.copies.limits().open_jobs),
            interruptions: Interruptions::default(),
            keeper: Keeper::new(first),
            lookout: Lookout::default(),
            mailer,
            pairing: Pairing::default(),
            placer: Placer::default(),
            planner: Planner::default(),
            reads: Reads::default(),
            seats: Seats::default(),
            surveys: Surveys::default(),
            drain: None,
            settle_at: None,
            age_at: None,
        }
    }

    /// Does something, and then all that follows from it.
    pub fn act(&mut self, cx: &mut Context, act: impl FnOnce(&mut Shard, &mut Context)) {
        act(self, cx);
        self.follow_up(cx);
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
                Deferred::Retry(Waiter::Session(session)) => self.serve_backlog(cx, session),
                Deferred::Retry(Waiter::Rebuild(blob)) => keeper.rebuild(cx, ledger, blob),
                Deferred::Saved(session, _) | Deferred::Reply(session, _) if self.callers.get(session).is_none() => {}
                Deferred::Saved(session, number) => {
                    self.pairing.handle_confirmed(cx.now, session);
                    cx.reply(session, Reply::Saved(number))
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
                ledger.wake(object)
            }
            Effect::Ready(job) if executor.adopted.remove(&job) => {}
            Effect::Ready(job) => {
                if self.intake.admit(cx.now, job) {
                    self.place(cx, job);
                }
            }
            Effect::Called(actor) => executor.pump(cx, ledger, keeper, actor),
            Effect::Stopped(actor) => {
                let worker = executor.worker_of(actor).filter(|worker| !self.interruptions.is_departing(*worker));
                worker.into_iter().for_each(|worker| self.close(cx, worker))
            }
            Effect::Dismissed(actor) => executor
                .worker_of(actor)
                .into_iter()
                .for_each(|worker| self.interruptions.dismiss(cx, executor, worker)),
            Effect::KillWaits(actor) => self.interruptions.condemn(cx.now, actor),
            Effect::Cancelled(step) => self.interruptions.cancel(step),
            Effect::Posted(to, count) => ledger.after(ledger.appended(), Deferred::Post(to, count)),
            Effect::BlobFreed(blob) => keeper.handle_freed(ledger, blob),
            Effect::Departed(driver) => self.census.begin(cx.now, driver),
            Effect::Polled(driver, poll) => Census::answer(cx, ledger, driver, poll),
            Effect::Answered(answer) => self.census.handle_answer(cx, ledger, answer),
            Effect::Reserved(group) => self.settle_seats(cx, group),
            Effect::Disbanded(group) => self.disband(cx, group),
        }
    }

    fn place(&mut self, cx: &mut Context, id: TaskId) {
        let Some(job) = self.ledger.tables().job(id) else { return };
        if job.group().is_some() {
            return self.planner.consider(cx.now, &self.ledger, id.actor());
        }
        if let Some(group) = job.spec().group() {
            self.seats.watch(cx, &mut self.ledger, group);
        }
        self.placer.place(cx, &mut self.ledger, &mut self.executor, id);
    }

    fn settle_seats(&mut self, cx: &mut Context, group: GroupId) {
        let unseated = if self.seats.are_closing(&self.ledger, group) { self.unseat(cx, group) } else { Vec::new() };
        self.seats.settle(cx, &mut self.ledger, &mut self.executor.local, group);
        self.placer.handle_group(cx, &mut self.ledger, &mut self.executor, group);
        unseated.into_iter().for_each(|job| self.place(cx, job));
    }

    /// Stops the group's jobs that are running here, and returns those and the ones that were queued.
    fn unseat(&mut self, cx: &mut Context, group: GroupId) -> Vec<TaskId> {
        for job in self.ledger.tables().ready_jobs_in(group) {
            self.executor.worker_of(job).into_iter().for_each(|worker| self.close(cx, worker));
        }
        self.executor.unseat(&self.ledger, group)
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
        self.mailer.take_early_mail(cx, &mut self.ledger);
        self.follow_up(cx);
        self.lookout.poll(cx, &mut self.ledger, &self.callers, &self.reads);
        self.reads.poll(cx, &mut self.ledger, &mut self.executor);
        while let Some(job) = self.intake.poll(cx.now, &self.ledger) {
            self.place(cx, job);
        }
        self.follow_up(cx);
        loop {
            while let Some(worker) = self.interruptions.poll(cx, &mut self.ledger, &self.executor) {
                self.close(cx, worker);
            }
            self.poll_drain(cx);
            self.keeper.poll(cx, &mut self.ledger);
            self.executor.poll(cx, &mut self.ledger, &mut self.keeper);
            while let Some(worker) = self.executor.poll_retirement(cx.now) {
                self.close(cx, worker);
            }
            self.placer.poll(cx, &mut self.ledger, &mut self.executor);
            self.poll_surveys(cx);
            if !self.follow_up(cx) {
                break;
            }
        }
        self.mailer.poll(cx, &self.ledger);
        self.pairing.poll(cx.now, &mut self.ledger);
        self.ledger.poll(cx);
        self.lookout.arm(cx.now, &self.ledger);

        let tables = self.ledger.tables();
        if tables.objects().owes() {
            self.settle_at.get_or_insert(cx.now + SETTLE_GAP);
        }
        if tables.leases().retains_any() {
            self.age_at.get_or_insert(cx.now + retention(cx) / RETENTION_TICKS.into());
        }
    }

    fn poll_surveys(&mut self, cx: &mut Context) {
        self.planner.poll(cx, &self.ledger, &mut self.surveys);
        let at_home = self.ledger.shard.home() == cx.me();
        if let Some(free) = self.surveys.poll(cx, at_home.then(|| &self.executor.local.load().free)) {
            self.planner.handle_survey(cx, &mut self.ledger, &free);
        }
    }

    fn poll_drain(&mut self, cx: &mut Context) {
        while let Shard { drain: Some(drain), ledger, executor, keeper, placer, .. } = self
            && let Some(worker) = drain.poll(cx, ledger, executor, keeper, placer)
        {
            self.close(cx, worker);
        }
    }

    /// Lets go of what only time can tell is no longer needed.
    fn collect(&mut self, cx: &mut Context) {
        if self.settle_at.take_if(|at| *at <= cx.now).is_some() {
            self.ledger.commit(cx, Record::Settle);
        }
        if self.age_at.take_if(|at| *at <= cx.now).is_some() {
            self.ledger.commit(cx, Record::Age);
        }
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
            self.pairing.deadline(),
            self.placer.deadline(&self.executor),
            self.planner.deadline(),
            self.reads.deadline(),
            self.surveys.deadline(),
            self.drain.as_ref().and_then(Drain::deadline),
            self.settle_at,
            self.age_at,
        ])
    }

    pub fn admit_worker(&mut self, cx: &mut Context, session: SessionId) {
        let caller = self.callers.add(session, None, false);
        cx.reply(session, welcome(cx, caller, 0));
        self.executor.add_worker(cx.now, session);
    }

    pub fn admit_driver(&mut self, cx: &mut Context, session: SessionId, resume: Option<CallerId>) {
        if let Some(earlier) = resume.and_then(|caller| self.callers.session_of(caller)) {
            self.close(cx, earlier);
        }
        let caller = self.callers.add(session, resume, true);
        let applied = self.ledger.tables().leases().get(caller).map_or(0, |lease| lease.applied);
        let welcome = welcome(cx, caller, applied);
        if resume.is_none() {
            return cx.reply(session, welcome);
        }
        // A primary that has been replaced may not know it, and would tell the driver that its saved requests are
        // gone. Saving any new record proves that this one is current.
        self.ledger.commit(cx, Record::Settle);
        let proof = self.ledger.appended();
        self.callers.get(session).expect("it was just added").welcomed_at = proof;
        self.ledger.after(proof, Deferred::Reply(session, Box::new(welcome)));
    }

    pub fn handle_request(&mut self, cx: &mut Context, session: SessionId, request: Request) {
        let Some(caller) = self.callers.get(session) else { return };
        if let (Op::Put { value, .. }, false) = (&request.op, caller.backlog.is_empty()) {
            self.keeper.copy_ahead(cx, &self.ledger, value);
        }
        caller.backlog.push_back(request);
        if caller.backlog.len() == 1 {
            self.serve_backlog(cx, session);
        }
    }

    fn serve_backlog(&mut self, cx: &mut Context, session: SessionId) {
        self.serve_in_order(cx, session);
        if let Some(for_good) = self.callers.get(session).and_then(|caller| caller.closed) {
            self.handle_closed(cx, session, for_good);
        }
    }

    fn serve_in_order(&mut self, cx: &mut Context, session: SessionId) {
        while let Some(caller) = self.callers.get(session) {
            let Shard { ledger, executor, interruptions, keeper, pairing, reads, surveys, .. } = self;
            let Some(request) = caller.backlog.front_mut() else { return };
            if (caller.driver || is_late_child(request)) && is_too_late(ledger.tables(), caller.id, request) {
                cx.outbox.push(Output::Close(session));
                return self.detach(cx, session, true);
            }
            match hotline::standing(ledger, executor, session, request.within) {
                Standing::Known => {}
                Standing::Early => return,
                Standing::Unfounded => return self.close(cx, session),
            }
            let blobs = blobs_of(request);
            if blobs.iter().any(|blob| !cx.blobs.is_present(*blob) && !ledger.tables().objects().contains(*blob)) {
                // A driver writes the blob again when it comes back, and a worker's step is run again.
                return self.close(cx, session);
            }
            if let (Op::Finish(finish), false) = (&mut request.op, blobs.is_empty()) {
                executor.price(cx.now, ledger, session, request.within, &mut finish.results);
            }
            if values_of(request).filter(|value| !keeper.secure(cx, ledger, Waiter::Session(session), value)).count()
                > 0
            {
                return;
            }
            let request = caller.backlog.pop_front().expect("it was looked at");
            Desk { ledger, executor, interruptions, keeper, pairing, reads, surveys }.serve(
                cx,
                session,
                caller.id,
                caller.driver,
                request,
            );
            blobs.into_iter().for_each(|blob| keeper.let_go(ledger, blob));
        }
    }

    /// Ends a session through no fault of its client.
    fn close(&mut self, cx: &mut Context, session: SessionId) {
        cx.outbox.push(Output::Close(session));
        self.detach(cx, session, false);
    }

    pub fn handle_closed(&mut self, cx: &mut Context, session: SessionId, for_good: bool) {
        let Some(caller) = self.callers.get(session) else { return };
        let within = caller.backlog.front().and_then(|request| request.within);
        match hotline::standing(&mut self.ledger, &self.executor, session, within) {
            Standing::Early => caller.closed = Some(for_good),
            // What it was waiting for may have only just come.
            _ if within.is_some() && caller.closed.replace(for_good).is_none() => self.serve_backlog(cx, session),
            Standing::Known | Standing::Unfounded => self.detach(cx, session, for_good),
        }
    }

    fn detach(&mut self, cx: &mut Context, session: SessionId, died: bool) {
        self.pairing.forget(session);
        let Shard { ledger, executor, keeper, reads, .. } = self;
        let Some(caller) = self.callers.remove(session) else { return };
        caller.backlog.iter().flat_map(blobs_of).for_each(|blob| keeper.let_go(ledger, blob));
        if !caller.driver {
            executor.remove_worker(cx, ledger, keeper, session, died);
            self.interruptions.remove_worker(session);
        }
        reads.of_session(session).into_iter().for_each(|read| reads.close(cx.now, ledger, executor, read));
        if caller.driver && !died {
            self.callers.expect_back(caller.id, cx.now + retention(cx));
        } else if ledger.tables().leases().get(caller.id).is_some() {
            ledger.commit(cx, Record::Leave(caller.id));
        }
    }

    pub fn handle_notice(&mut self, cx: &mut Context, driver: CallerId, notice: Notice) {
        if let Some(session) = self.callers.session_of(driver)
            && self.callers.get(session).is_some_and(|caller| self.ledger.is_saved(caller.welcomed_at))
        {
            cx.reply(session, Reply::Notice(notice));
        }
    }

    pub fn handle_view(&mut self, cx: &mut Context) {
        if self.drain.is_none() && self.ledger.shard.home() == cx.me() && cx.view.duty(cx.me()) == Duty::Draining {
            self.drain = Some(Drain::begin(cx.now, &self.ledger, &mut self.executor));
        }
        self.planner.hurry(cx.now);
        self.placer.handle_view(cx, &mut self.ledger, &mut self.executor);
    }

    pub fn handle_saved(&mut self, through: Lsn) {
        self.ledger.handle_saved(through);
    }

    pub fn handle_snapshot(&mut self, cx: &mut Context, epoch: Epoch, at: Position, tables: Bytes) {
        self.ledger.snapshots.handle_made(cx, self.ledger.shard, epoch, at, tables);
    }

    pub fn handle_mail(&mut self, cx: &mut Context, mail: Mail) {
        self.mailer.handle_mail(cx, &mut self.ledger, mail);
    }

    pub fn handle_credit(&mut self, cx: &mut Context, number: u32, grants: Vec<Vec<(NodeId, u32)>>) {
        self.placer.handle_credit(cx, &mut self.ledger, &mut self.executor, number, grants);
    }

    pub fn handle_surveyed(&mut self, number: u32, free: Vec<(NodeId, Resources)>, stuck: Option<GroupId>) {
        self.surveys.handle_answer(number, free);
        self.planner.handle_stuck(stuck);
    }

    pub fn handle_gauge(&mut self, cx: &mut Context, free_percent: u8) {
        self.keeper.reruns.handle_gauge(cx, self.ledger.shard, free_percent);
    }

    pub fn handle_blob_copied(&mut self, blob: BlobId) {
        self.keeper.handle_copied(&mut self.ledger, blob);
    }

    pub fn handle_blob_settled(&mut self, blob: BlobId) {
        self.ledger.wake(blob);
    }

    pub fn rebuild(&mut self, cx: &mut Context, blob: BlobId) {
        self.keeper.rebuild(cx, &mut self.ledger, blob);
    }

    pub fn holds(&self, blob: BlobId) -> bool {
        self.ledger.tables().objects().contains(blob)
    }

    /// Whether the client that wrote the blob is still attached.
    pub fn may_yet_name(&self, blob: BlobId) -> bool {
        self.callers.session_of(blob.task.caller).is_some()
    }

    /// Whether handing the shard over would cost no work. One that came home during the drain has started none.
    pub fn is_drained(&self) -> bool {
        self.drain.as_ref().is_none_or(|drain| drain.is_done(&self.ledger))
    }

    pub fn is_saving(&self) -> bool {
        self.ledger.is_saved(Lsn(0))
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.callers.iter().map(|(session, _)| session)
    }

    pub fn inspect(&self, now: Time, blobs: &Blobs, query: &Query, account: &mut Account) {
        let Shard { ledger, executor, reads, .. } = self;
        account.drivers.extend(self.callers.iter().filter(|(_, caller)| caller.driver).map(|(_, caller)| caller.id));
        Inspection { now, ledger, executor, reads, blobs }.answer(query, account);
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
