//! Decides which node each ready job goes to, and passes overflow on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use upwell_protocol::{
    ActorId, BlobId, CallerId, Class, Demand, Duration, Duty, Failure, GroupId, Line, NodeId, NodeInfo, Overdue, Peer,
    Placement, PlacementMessage, Resources, ShardId, Spec, TaskId, Time, WhenBusy, earliest,
};
use upwell_scheduler::{Asker, Local, Mobility, OVERDUE, Reach, Reporter, Schedulers, Surplus};
use upwell_store::tables::{Job, MoveReason, Record, Tables};

use super::demand::{MAX_MOVES, mobility_of, shape_of};
use super::outbound::Outbound;
use super::starvation::Starvation;
use super::ticket::Ticket;
use super::waiting;
use crate::context::Context;
use crate::shard::execution::{Executor, fallbacks};
use crate::shard::log::Ledger;

/// An actor that has left recovery to its user waits only this long for the one node that it may run on.
const RESTART_GRACE: Duration = Duration::from_secs(10);
/// A node that has never been heard of gets only the time that news of its joining could take.
const STRANGER_GRACE: Duration = Duration::from_secs(1);
/// Moving a task is cheaper than moving an argument of this size.
const LARGE_ARGUMENT_BYTES: u64 = 1 << 20;
/// A job that could run here goes round a broken link only once it has found no other room for this long.
const BYPASS_RELUCTANCE: Duration = Duration::from_secs(1);
const RECENT_ARGUMENTS: usize = 16;

#[derive(Default)]
pub(crate) struct Placer {
    outbound: Outbound,
    /// Jobs that wait for one particular node: until when, and since when.
    stranded: BTreeSet<(Time, Time, TaskId)>,
    /// Those that wait for it without a limit, in the order in which they came.
    patient: Vec<TaskId>,
    /// The drivers that have been told so, since that node was last here.
    told_of: BTreeSet<(NodeId, CallerId)>,
    /// Since when each such node has been waited for. Otherwise every link of a chain would wait in its turn.
    awaited: BTreeMap<NodeId, Time>,
    asker: Asker,
    /// The open request for credit.
    asked: Vec<Surplus>,
    /// Who has yet to answer it.
    unanswered_by: Option<Peer>,
    reporter: Reporter,
    /// Large arguments that a task was sent to. A second task fetches one instead, or popular data would draw a crowd.
    followed: VecDeque<BlobId>,
    last_spread: Option<NodeId>,
    warned: BTreeSet<(CallerId, Resources)>,
    told_of_loans: BTreeSet<CallerId>,
    pub starvation: Starvation,
}

enum Destination {
    Node(NodeId),
    Outbound,
    Stranded,
    Nowhere(String),
}

/// Whether the job may run only on this node, which is draining and can still take it.
fn is_bound_here(cx: &Context, job: &Job) -> bool {
    let Demand { placement, resources, .. } = job.demand();
    *placement == Placement::Node { node: cx.me(), soft: false }
        && cx.view.duty(cx.me()) == Duty::Draining
        && cx.view.living(cx.me()).is_some_and(|info| info.resources.covers(resources))
}

fn has_run(task: &Job) -> bool {
    task.step(0).is_some_and(|step| step.has_run())
}

fn first_actor(job: &Job) -> Option<ActorId> {
    job.spec().refs.iter().find_map(|id| id.as_actor())
}

fn is_absent(cx: &Context, node: NodeId) -> bool {
    cx.view.members.get(&node).is_some_and(|member| !member.alive)
}

/// How long a job waits for the one node that it may run on. `None` is until that returns, is forgotten or is lost.
fn grace(cx: &Context, job: &Job) -> Option<Duration> {
    match job.demand().placement {
        Placement::Node { node, .. } if !cx.view.members.contains_key(&node) => Some(STRANGER_GRACE),
        Placement::Node { node, .. } if cx.view.duty(node) == Duty::Forgotten || cx.view.is_lost(node.shard()) => {
            Some(Duration::ZERO)
        }
        _ => job.spec().keeps_no_history().then_some(RESTART_GRACE),
    }
}

fn pass_to_helpers(cx: &mut Context, ledger: &mut Ledger, local: &mut Local) {
    local.poll_flow(cx.now, |node| cx.view.working(node).is_some_and(|info| !cx.outbox.bypasses.is_broken(info.peer)));
    while let Some((helper, tasks)) = local.surrender_to_helper(cx.now, ledger.shard) {
        for job in tasks {
            match ledger.tables().job(job) {
                Some(_) => ledger.commit(cx, Record::Move { job, to: helper.shard(), reason: MoveReason::Overflow }),
                None => local.handle_passed_on(job),
            }
        }
    }
}

fn request_for_credit(now: Time, ticket: u64, surplus: &[Surplus]) -> PlacementMessage {
    let is_overdue = |it: &Surplus| now - it.since >= OVERDUE || it.is_for_good;
    if !surplus.iter().any(is_overdue) {
        return PlacementMessage::Overflow { ticket, wants: surplus.iter().map(|it| it.want.clone()).collect() };
    }
    let overdue = |it: &Surplus| {
        is_overdue(it).then(|| Overdue {
            line: Line::of(it.program, &it.want.shape),
            must_leave: it.must_leave,
            is_for_good: it.is_for_good,
        })
    };
    PlacementMessage::Overdue { ticket, wants: surplus.iter().map(|it| (it.want.clone(), overdue(it))).collect() }
}

/// Lets a task wait for its arguments on the one node that it may run on. They then need no save on their way to it.
pub(crate) fn send_ahead(cx: &mut Context, ledger: &mut Ledger, id: TaskId) {
    let job = ledger.tables().job(id).filter(|_| ledger.tables().lacks_arguments(id));
    let Some(Demand { placement: Placement::Node { node, .. }, resources, terms, .. }) = job.map(Job::demand) else {
        return;
    };
    let suits = terms.filter(cx.view, resources);
    let fits = cx.view.working(*node).is_some_and(|info| info.resources.covers(resources) && suits(info));
    let to = node.shard();
    if fits && to != ledger.shard && terms.seat.is_none() {
        drop(suits);
        ledger.commit(cx, Record::Move { job: id, to, reason: MoveReason::Preference });
    }
}

impl Placer {
    pub fn place(&mut self, cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, id: TaskId) {
        let since = match ledger.tables().job(id).map(|job| job.demand().placement) {
            Some(Placement::Node { node, soft: false }) if is_absent(cx, node) => {
                *self.awaited.entry(node).or_insert(cx.now)
            }
            _ => cx.now,
        };
        self.place_since(cx, ledger, executor, id, since);
    }

    /// For a job that has been turned away from room that is only on loan.
    pub fn place_for_good(&mut self, cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, id: TaskId) {
        let Some(job) = ledger.tables().job(id).filter(|job| !job.is_dead()) else { return };
        let (driver, node) = (job.spec().driver, cx.me());
        let text = format!(
            "{} cannot have the room on node {node}, which is kept for a script that is out of touch, since it could not give \
             that back. If the script is dead, `upwell stop` frees it.",
            job.spec().label
        );
        if job.spec().group().is_none() && mobility_of(job, ledger.shard) != Mobility::Pinned {
            self.outbound.push_for_good(cx.now, id, shape_of(job), driver);
        } else {
            self.place(cx, ledger, executor, id);
        }
        if self.told_of_loans.insert(driver) {
            waiting::warn(cx, ledger, driver, "lent room", text);
        }
    }

    fn place_since(&mut self, cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, id: TaskId, since: Time) {
        fallbacks::fall_back_if_unfit(cx, ledger, id);
        let Some(job) = ledger.tables().job(id) else { return };
        if job.actor.is_some() && job.group().is_none() {
            self.starvation.watch(cx.now, id);
        }
        // A node that is draining keeps only what cannot run anywhere else.
        let at_home =
            ledger.shard.home() == cx.me() && (cx.view.duty(cx.me()) == Duty::Working || is_bound_here(cx, job));
        match self.choose(cx, ledger.tables(), &executor.staffing.local, job, at_home, since) {
            Destination::Node(node) if node.shard() != ledger.shard => {
                let reason = if at_home { MoveReason::Preference } else { MoveReason::Rescue };
                ledger.commit(cx, Record::Move { job: id, to: node.shard(), reason });
            }
            Destination::Node(_) if at_home => executor.enqueue(cx.now, job, mobility_of(job, ledger.shard)),
            Destination::Stranded if let Some(grace) = grace(cx, job) => {
                _ = self.stranded.insert((since + grace, since, id))
            }
            Destination::Node(_) | Destination::Stranded => {
                self.warn_if_node_is_absent(cx, ledger, id);
                self.patient.push(id);
            }
            Destination::Outbound => {
                self.outbound.push(cx.now, id, shape_of(job), job.spec().driver);
                self.warn_if_too_large(cx, ledger, id);
                self.asker.hurry();
            }
            Destination::Nowhere(reason) => {
                let (function, is_actor) = (job.spec().label.clone(), job.actor.is_some());
                let failure = Failure::Unschedulable { function, reason, is_actor };
                ledger.commit(cx, Record::Fail { job: id, failure });
            }
        }
    }

    fn choose(
        &mut self,
        cx: &Context,
        tables: &Tables,
        local: &Local,
        job: &Job,
        at_home: bool,
        since: Time,
    ) -> Destination {
        let (view, Demand { resources: needs, terms, .. }) = (cx.view, job.demand());
        if terms.seat.is_some() {
            // Only the global schedulers know where the other bundles are.
            let is_here = at_home && local.load().capacity.covers(&shape_of(job).resources);
            return if is_here { Destination::Node(cx.me()) } else { Destination::Outbound };
        }
        let suits = terms.filter(view, needs);
        let fits = |node: &NodeId| view.working(*node).is_some_and(|info| info.resources.covers(needs) && suits(info));
        let is_fresh = job.moves == 0 || !at_home;
        match job.demand().placement {
            Placement::Node { node, .. }
                if terms.when_busy == WhenBusy::Fail
                    && at_home
                    && node == cx.me()
                    && !local.load().free.covers(needs) =>
            {
                return Destination::Nowhere(format!("node {node} does not have {needs} free"));
            }
            Placement::Node { node, soft } if fits(&node) && (!soft || job.last_move != Some(MoveReason::Overflow)) => {
                return Destination::Node(node);
            }
            Placement::Node { node, .. } if at_home && is_bound_here(cx, job) => return Destination::Node(node),
            Placement::Node { node, soft: false } => {
                return match view.working(node) {
                    Some(info) if !suits(info) => Destination::Nowhere(format!("node {node} has the wrong labels")),
                    Some(info) => {
                        Destination::Nowhere(format!("it needs {needs}, and node {node} has {}", info.resources))
                    }
                    None if grace(cx, job).is_none_or(|grace| cx.now - since < grace) => Destination::Stranded,
                    None => Destination::Nowhere(format!("it may run only on node {node}, which is not alive")),
                };
            }
            Placement::Spread if is_fresh && job.actor.is_none() => {
                // Each node goes round from itself, or all would begin with the same few.
                let last = self.last_spread.unwrap_or(cx.me());
                let round = view.members.range((Excluded(last), Unbounded)).chain(view.members.range(..=last));
                self.last_spread = round.map(|(node, _)| *node).find(fits);
                return self.last_spread.map_or(Destination::Outbound, Destination::Node);
            }
            // An actor is placed for life, which is worth a look at the whole cluster.
            _ if is_fresh && job.actor.is_some() && view.members.len() > 1 => return Destination::Outbound,
            // These would never overflow, so all of a dead node's would be replayed on the one that has its shard.
            _ if !at_home && job.actor.is_none() && needs.cpu == 0 && has_run(job) => return Destination::Outbound,
            _ => {}
        }
        let is_following = is_fresh || (job.moves < MAX_MOVES && job.last_move == Some(MoveReason::Preference));
        let follows = is_following && job.actor.is_none() && job.demand().placement != Placement::Spread;
        let preferred = follows.then(|| self.attraction(cx, tables, job)).flatten();
        preferred.filter(fits).or(Some(cx.me()).filter(fits)).map_or(Destination::Outbound, Destination::Node)
    }

    /// The node of the first actor whose handle the task takes, or else that of its largest absent argument.
    fn attraction(&mut self, cx: &Context, tables: &Tables, job: &Job) -> Option<NodeId> {
        if let Some(actor) = first_actor(job) {
            return Some(tables.host(actor).home());
        }
        let blobs = job.spec().needs.iter().filter_map(|id| tables.objects().value(*id)?.0.blob());
        let largest =
            blobs.filter(|blob| blob.size_bytes >= LARGE_ARGUMENT_BYTES).max_by_key(|blob| blob.size_bytes)?;
        if cx.blobs.is_present(largest.id) || self.followed.contains(&largest.id) {
            return None;
        }
        self.followed.truncate(RECENT_ARGUMENTS - 1);
        self.followed.push_front(largest.id);
        cx.view.primary(largest.id.owner()).map(|primary| primary.node)
    }

    fn warn_if_node_is_absent(&mut self, cx: &mut Context, ledger: &mut Ledger, id: TaskId) {
        let Some(job) = ledger.tables().job(id) else { return };
        let Spec { driver, label, .. } = job.spec();
        if let Placement::Node { node, .. } = job.demand().placement
            && is_absent(cx, node)
            && self.told_of.insert((node, *driver))
        {
            let text = format!(
                "{label} may run only on node {node}, and waits for it to return. If it never will, `upwell forget {node}` \
                 makes all such work fail."
            );
            let (driver, life) = (*driver, cx.view.members[&node].info.peer.incarnation);
            waiting::warn(cx, ledger, driver, format_args!("node {node} after {life:?}"), text);
        }
    }

    fn warn_if_too_large(&mut self, cx: &mut Context, ledger: &mut Ledger, id: TaskId) {
        let Some(job) = ledger.tables().job(id) else { return };
        let (spec, Demand { resources: needs, terms, .. }) = (job.spec(), job.demand());
        let suits = terms.filter(cx.view, needs);
        let fits = |info: &NodeInfo| info.resources.covers(needs) && suits(info);
        let could_fit = cx.view.living_nodes().any(fits);
        drop(suits);
        // The workers of those that are unfit have said what is needed.
        if !could_fit && terms.unfit.is_empty() && self.warned.insert((spec.driver, needs.clone())) {
            let (label, such) = (&spec.label, if terms.selectors.is_empty() { "" } else { " with the right labels" });
            let text =
                format!("{label} needs {needs}, which no node{such} has. It waits for a node that does to join.");
            let (driver, cause) = (spec.driver, format!("a node with {needs}"));
            waiting::warn(cx, ledger, driver, cause, text);
        }
    }

    pub fn handle_view(&mut self, cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor) {
        self.reporter.reset();
        self.asker.hurry();
        self.awaited.retain(|node, _| is_absent(cx, *node));
        self.told_of.retain(|(node, _)| is_absent(cx, *node));
        for job in std::mem::take(&mut self.patient) {
            self.place(cx, ledger, executor, job);
        }
        for (_, since, job) in std::mem::take(&mut self.stranded) {
            self.place_since(cx, ledger, executor, job, since);
        }
        // A global scheduler never tells a task to stay, but its selector may have fallen back on this node.
        // And the last node that might have restored an image may have gone.
        for job in self.outbound.take_where(|shape| shape.terms.selectors.len() > 1 || !shape.terms.unfit.is_empty()) {
            self.place(cx, ledger, executor, job);
        }
    }

    /// A bundle of the group has opened here, or the group has ended.
    pub fn handle_group(&mut self, cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, group: GroupId) {
        self.outbound.take_group(group).into_iter().for_each(|job| self.place(cx, ledger, executor, job));
    }

    pub fn report_all(&mut self) {
        self.reporter.report_all();
    }

    pub fn handle_credit(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        executor: &mut Executor,
        number: u32,
        grants: Vec<Vec<(NodeId, u32)>>,
    ) {
        if !self.asker.is_current(number) {
            return;
        }
        self.unanswered_by = None;
        let was_spare = self.outbound.is_empty() && grants.iter().any(|grants| !grants.is_empty());
        let (wanted, mut used) = (self.asked.iter().map(|it| it.want.count).sum(), 0);
        let (tasks, actors): (Vec<_>, Vec<_>) = (std::mem::take(&mut self.asked).into_iter().zip(grants))
            .partition(|(surplus, _)| surplus.want.shape.class == Class::Task);
        for (surplus, grants) in actors.into_iter().chain(tasks) {
            let has_followers = surplus.want.shape.class == Class::DisplacedActor && !grants.is_empty();
            for (node, count) in grants {
                used += (0..count).take_while(|_| self.pass_on(cx, ledger, executor, &surplus, node)).count() as u32;
            }
            if has_followers {
                self.send_after_actors(cx, ledger);
            }
        }
        self.asker.handle_answer(cx.now, wanted, used, was_spare);
    }

    /// Tasks that are to be replayed go where their actors have gone, as new ones would.
    fn send_after_actors(&mut self, cx: &mut Context, ledger: &mut Ledger) {
        self.outbound.retain_tasks_that_need_nothing(|shape, job| {
            let (tables, suits) = (ledger.tables(), shape.terms.filter(cx.view, &shape.resources));
            let host = tables.job(job).filter(|job| has_run(job)).and_then(first_actor).map(|actor| tables.host(actor));
            let to = host.filter(|to| *to != ledger.shard && cx.view.working(to.home()).is_some_and(suits));
            to.map(|to| ledger.commit(cx, Record::Move { job, to, reason: MoveReason::Overflow })).is_none()
        });
    }

    /// Spends one credit on whichever job of that shape is still waiting. Returns whether there was one.
    fn pass_on(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        executor: &mut Executor,
        Surplus { want, program, .. }: &Surplus,
        to: NodeId,
    ) -> bool {
        let (shape, stays) = (&want.shape, to.shard() == ledger.shard);
        let Some(taker) = cx.view.working(to).filter(|_| !stays || to == cx.me()) else { return false };
        let local = &mut executor.staffing.local;
        let is_shunned = cx.outbox.bypasses.is_broken(taker.peer)
            && local.surplus_at().is_none_or(|since| cx.now < since + BYPASS_RELUCTANCE);
        let outbound = self.outbound.pop(shape, *program);
        let was_queued = outbound.is_none();
        let Some(id) = outbound.or_else(|| (!stays && !is_shunned).then(|| local.surrender(cx.now, want, *program))?)
        else {
            return false;
        };
        match ledger.tables().job(id) {
            Some(job) if stays => executor.enqueue(cx.now, job, mobility_of(job, ledger.shard)),
            Some(job) => {
                if let Some(code) = job.spec().code().filter(|_| executor.staffing.local.shuts_out(shape)) {
                    executor.run_times.note_shut_out(code);
                }
                if was_queued && id.owner() == ledger.shard {
                    executor.staffing.local.note_credit_spent(cx.now, id, to, taker.resources.cpu, want);
                }
                ledger.commit(cx, Record::Move { job: id, to: to.shard(), reason: MoveReason::Overflow });
            }
            None => {}
        }
        true
    }

    pub fn poll(&mut self, cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor) {
        while let Some(&(_, since, job)) = self.stranded.first().filter(|(until, ..)| *until <= cx.now) {
            self.stranded.pop_first();
            self.place_since(cx, ledger, executor, job, since);
        }
        self.starvation.poll(cx, ledger, executor);
        executor.staffing.local.set_save_time(ledger.stopwatch.mean());
        pass_to_helpers(cx, ledger, &mut executor.staffing.local);
        let local = &mut executor.staffing.local;
        if self.reporter.deadline(local) <= cx.now {
            let report = self.reporter.report(cx.now, local);
            if ledger.shard.home() == cx.me() {
                Schedulers::of(cx.view, cx.me()).own().for_each(|scheduler| cx.send(scheduler, report.clone()));
            }
        }
        if self.ask_at(executor).is_some_and(|at| at <= cx.now) {
            self.asked = self.outbound.surplus(cx.now, |job| ledger.tables().job(job).is_none());
            self.asked.extend(executor.staffing.local.surplus(cx.now));
            let reach = match executor.staffing.local.surplus_at().filter(|_| self.outbound.is_empty()) {
                Some(since) => Reach::Nearby {
                    cores: self.asked.iter().map(|it| it.want.cores()).sum(),
                    waited: cx.now - since,
                    move_time: executor.staffing.local.move_time(),
                },
                None => Reach::Everywhere,
            };
            if let Some((scheduler, number)) = self.asker.ask(cx.now, Schedulers::of(cx.view, cx.me()), reach) {
                let asked = cx.view.living(scheduler).map(|info| info.peer);
                if let Some(silent) = std::mem::replace(&mut self.unanswered_by, asked) {
                    cx.outbox.bypasses.doubt(silent);
                }
                let ticket = Ticket { shard: ledger.shard, number }.into();
                cx.send(scheduler, request_for_credit(cx.now, ticket, &self.asked));
            }
        }
    }

    fn ask_at(&self, executor: &Executor) -> Option<Time> {
        let wanted_at = if self.outbound.is_empty() { executor.staffing.local.surplus_at()? } else { Time(0) };
        Some(wanted_at.max(self.asker.next_at()))
    }

    pub fn deadline(&self, shard: ShardId, executor: &Executor) -> Option<Time> {
        let stranded = self.stranded.first().map(|(until, ..)| *until);
        let local = &executor.staffing.local;
        earliest([
            stranded,
            self.starvation.deadline(),
            local.flow_at(shard),
            self.ask_at(executor),
            Some(self.reporter.deadline(local)),
        ])
    }
}
