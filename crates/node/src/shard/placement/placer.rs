//! Decides which node each ready work item goes to, and passes spillback on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use upwell_protocol::{
    ActorId, BlobId, CallerId, Class, Demand, Duration, Duty, Failure, GroupId, Line, NodeId, NodeInfo, Overdue, Peer,
    Placement, PlacementMessage, Resources, ShardId, Spec, TaskId, Time, WhenBusy, earliest,
};
use upwell_scheduler::{Asker, Local, Mobility, OVERDUE, Reach, Reporter, Schedulers, Surplus};
use upwell_store::tables::{Decision, Displacement, MoveReason, Record, Tables, WorkItem};

use super::demand::{MAX_MOVES, has_run, mobility_of, shape_of};
use super::outbound::Outbound;
use super::starvation::Starvation;
use super::surveys::STALE_VIEW_GAP;
use super::ticket::Ticket;
use super::waiting;
use crate::context::Context;
use crate::shard::execution::{Executor, retained_logs};
use crate::shard::log::ShardLog;

/// An actor that has left recovery to its user waits only this long for the one node that it may run on.
const RESTART_GRACE: Duration = Duration::from_secs(10);
/// A node that has never been heard of gets this long to join, and then until the view is known to be that recent.
const STRANGER_GRACE: Duration = Duration::from_secs(1);
/// Moving a task is cheaper than moving an argument of this size.
const LARGE_ARGUMENT_BYTES: u64 = 1 << 20;
/// A work item that could run here goes round a broken link only once it has found no other room for this long.
const BYPASS_RELUCTANCE: Duration = Duration::from_secs(1);
/// By then the executor has started all that it could.
const NEXT_TURN: Duration = Duration::from_millis(1);
const RECENT_ARGUMENTS: usize = 16;

#[derive(Default)]
pub(crate) struct Placer {
    outbound: Outbound,
    /// Work items that wait for one particular node, or for displaced work to start: until when, and since when.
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
    /// From its home node. It then has no load to report.
    is_away: bool,
    /// Large arguments that a task was sent to. A second task fetches one instead, or popular data would draw a crowd.
    followed: VecDeque<BlobId>,
    last_spread: Option<NodeId>,
    /// The last shard that was told that this node is full, and when.
    told_full: Option<(ShardId, Time)>,
    warned: BTreeSet<(CallerId, Resources)>,
    told_of_loans: BTreeSet<CallerId>,
    told_of_disks: BTreeSet<(NodeId, CallerId)>,
    pub starvation: Starvation,
}

enum Destination {
    Node(NodeId),
    Outbound,
    Stranded,
    Nowhere(String),
}

/// Whether the work item may run only on this node, which is draining and can still take it.
fn is_bound_here(cx: &Context, work_item: &WorkItem) -> bool {
    let Demand { placement, resources, .. } = work_item.demand();
    *placement == Placement::Node { node: cx.me(), soft: false }
        && cx.view.duty(cx.me()) == Duty::Draining
        && cx.view.living(cx.me()).is_some_and(|info| info.resources.covers(resources))
}

fn has_begun(tables: &Tables, id: TaskId) -> bool {
    tables.work_item(id).is_some_and(|it| has_run(it) || (it.actor.is_some() && it.has_state()))
}

fn first_actor(work_item: &WorkItem) -> Option<ActorId> {
    work_item.spec().refs.iter().find_map(|id| id.as_actor())
}

fn is_absent(cx: &Context, node: NodeId) -> bool {
    cx.view.members.get(&node).is_some_and(|member| !member.alive)
}

/// How long a work item waits for the one node that it may run on. `None` is until that returns, is forgotten or is
/// lost.
fn grace(cx: &Context, work_item: &WorkItem) -> Option<Duration> {
    match work_item.demand().placement {
        Placement::Node { node, .. } if !cx.view.members.contains_key(&node) => Some(STRANGER_GRACE),
        Placement::Node { node, .. } if cx.view.duty(node) == Duty::Forgotten || cx.view.is_lost(node.shard()) => {
            Some(Duration::ZERO)
        }
        _ => work_item.spec().keeps_no_history().then_some(RESTART_GRACE),
    }
}

fn spill(cx: &mut Context, shard_log: &mut ShardLog, work_item: TaskId, to: ShardId) {
    let is_at_home = shard_log.shard.home() == cx.me() && cx.view.duty(cx.me()) == Duty::Working;
    let reason = if is_at_home { MoveReason::Spillback } else { MoveReason::Evacuation };
    shard_log.commit(cx, Record::Move { work_item, to, reason });
}

fn pass_to_spill_targets(cx: &mut Context, shard_log: &mut ShardLog, local: &mut Local) {
    local.poll_flow(cx.now, |node| cx.view.working(node).is_some_and(|info| !cx.outbox.bypasses.is_broken(info.peer)));
    while let Some((spill_target, tasks)) = local.surrender_to_spill_target(cx.now, shard_log.shard) {
        for work_item in tasks {
            match shard_log.tables().work_item(work_item) {
                Some(_) => shard_log
                    .commit(cx, Record::Move { work_item, to: spill_target.shard(), reason: MoveReason::Spillback }),
                None => local.handle_passed_on(work_item),
            }
        }
    }
}

fn request_for_credit(now: Time, ticket: u64, surplus: &[Surplus]) -> PlacementMessage {
    let is_overdue = |it: &Surplus| now - it.since >= OVERDUE || it.is_for_good;
    if !surplus.iter().any(is_overdue) {
        return PlacementMessage::Spillback { ticket, wants: surplus.iter().map(|it| it.want.clone()).collect() };
    }
    let overdue = |it: &Surplus| {
        is_overdue(it).then(|| Overdue {
            line: Line::of(it.program, &it.want.shape),
            must_leave: it.must_leave,
            is_for_good: it.is_for_good,
        })
    };
    let shut_out_for = |it: &Surplus| (it.must_leave && !it.is_saved_for).then(|| now - it.since);
    if surplus.iter().any(|it| shut_out_for(it).is_some()) {
        let wants = surplus.iter().map(|it| (it.want.clone(), overdue(it), shut_out_for(it).unwrap_or_default()));
        return PlacementMessage::ShutOut { ticket, wants: wants.collect() };
    }
    PlacementMessage::Overdue { ticket, wants: surplus.iter().map(|it| (it.want.clone(), overdue(it))).collect() }
}

/// Lets a task wait for its arguments on the one node that it may run on. They then need no save on their way to it.
pub(crate) fn send_ahead(cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) {
    let work_item = shard_log.tables().work_item(id).filter(|_| shard_log.tables().lacks_arguments(id));
    let Some(Demand { placement: Placement::Node { node, .. }, resources, constraints, .. }) =
        work_item.map(WorkItem::demand)
    else {
        return;
    };
    let suits = constraints.filter(cx.view, resources);
    let fits = cx.view.working(*node).is_some_and(|info| info.resources.covers(resources) && suits(info));
    let to = node.shard();
    if fits && to != shard_log.shard && constraints.bundle_slot.is_none() {
        drop(suits);
        shard_log.commit(cx, Record::Move { work_item: id, to, reason: MoveReason::Preference });
    }
}

impl Placer {
    pub fn place(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: TaskId) {
        let since = match shard_log.tables().work_item(id).map(|work_item| work_item.demand().placement) {
            Some(Placement::Node { node, soft: false }) if is_absent(cx, node) => {
                *self.awaited.entry(node).or_insert(cx.now)
            }
            _ => cx.now,
        };
        self.place_since(cx, shard_log, executor, id, since);
    }

    /// For a work item that has been turned away from room that is only on loan.
    pub fn place_for_good(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: TaskId) {
        let Some(work_item) = shard_log.tables().work_item(id).filter(|work_item| !work_item.is_dead()) else { return };
        let (driver, node) = (work_item.spec().driver, cx.me());
        let text = format!(
            "{} cannot have the room on node {node}, which is kept for a script that is out of touch, since it could not give \
             that back. If the script is dead, `upwell stop` frees it.",
            work_item.spec().label
        );
        if work_item.spec().group().is_none() && mobility_of(work_item, shard_log.shard) != Mobility::Pinned {
            self.outbound.push_for_good(cx.now, id, shape_of(work_item), driver);
        } else {
            self.place(cx, shard_log, executor, id);
        }
        if self.told_of_loans.insert(driver) {
            waiting::warn(cx, shard_log, driver, "lent room", text);
        }
    }

    fn place_since(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        id: TaskId,
        since: Time,
    ) {
        retained_logs::fall_back_if_unfit(cx, shard_log, id);
        let Some(work_item) = shard_log.tables().work_item(id) else { return };
        if work_item.actor.is_some() && work_item.group().is_none() {
            self.starvation.watch(cx.now, id);
        }
        // A node that is draining keeps only what cannot run anywhere else.
        let at_home = shard_log.shard.home() == cx.me()
            && (cx.view.duty(cx.me()) == Duty::Working || is_bound_here(cx, work_item));
        match self.choose(cx, shard_log.tables(), &executor.worker_pool.local, work_item, at_home, since) {
            Destination::Node(node) if node.shard() != shard_log.shard => {
                let reason = if at_home { MoveReason::Preference } else { MoveReason::Rescue };
                shard_log.commit(cx, Record::Move { work_item: id, to: node.shard(), reason });
            }
            Destination::Node(_) if at_home => {
                if work_item.last_move == Some(MoveReason::Spillback) && executor.worker_pool.local.is_full() {
                    self.say_full(cx, id.owner());
                }
                executor.enqueue(cx.now, work_item, mobility_of(work_item, shard_log.shard))
            }
            Destination::Stranded if let Some(grace) = grace(cx, work_item) => {
                let until = if cx.now < since + grace { since + grace } else { cx.now + STALE_VIEW_GAP };
                self.stranded.insert((until, since, id));
            }
            Destination::Node(_) | Destination::Stranded => {
                self.warn_if_node_is_absent(cx, shard_log, id);
                self.warn_if_disk_is_full(cx, shard_log, id);
                self.patient.push(id);
            }
            Destination::Outbound => {
                self.outbound.push(cx.now, id, shape_of(work_item), work_item.spec().driver);
                self.warn_if_too_large(cx, shard_log, id);
                self.warn_if_disk_is_full(cx, shard_log, id);
                self.asker.hurry();
            }
            Destination::Nowhere(reason) => {
                let (function, is_actor) = (work_item.spec().label.clone(), work_item.actor.is_some());
                let failure = Failure::Unschedulable { function, reason, is_actor };
                shard_log.commit(cx, Record::Fail { work_item: id, failure });
            }
        }
    }

    /// Once for each batch of tasks.
    fn say_full(&mut self, cx: &mut Context, to: ShardId) {
        if self.told_full.replace((to, cx.now)) != Some((to, cx.now)) {
            cx.send(to.home(), PlacementMessage::Full(to));
        }
    }

    fn choose(
        &mut self,
        cx: &Context,
        tables: &Tables,
        local: &Local,
        work_item: &WorkItem,
        at_home: bool,
        since: Time,
    ) -> Destination {
        let (view, Demand { resources: needs, constraints, .. }) = (cx.view, work_item.demand());
        if constraints.bundle_slot.is_some() {
            // Only the global schedulers know where the other bundles are.
            let is_here = at_home && local.load().capacity.covers(&shape_of(work_item).resources);
            return if is_here { Destination::Node(cx.me()) } else { Destination::Outbound };
        }
        let suits = constraints.filter(view, needs);
        let fits = |node: &NodeId| view.working(*node).is_some_and(|info| info.resources.covers(needs) && suits(info));
        let is_fresh = work_item.moves == 0 || !at_home;
        match work_item.demand().placement {
            Placement::Node { node, .. }
                if constraints.when_busy == WhenBusy::Fail
                    && at_home
                    && node == cx.me()
                    && !local.load().free.covers(needs) =>
            {
                return Destination::Nowhere(format!("node {node} does not have {needs} free"));
            }
            Placement::Node { node, soft }
                if fits(&node) && (!soft || work_item.last_move != Some(MoveReason::Spillback)) =>
            {
                return Destination::Node(node);
            }
            Placement::Node { node, .. } if at_home && is_bound_here(cx, work_item) => return Destination::Node(node),
            Placement::Node { node, soft: false } => {
                return match view.working(node) {
                    Some(info) if !suits(info) => Destination::Nowhere(format!("node {node} has the wrong labels")),
                    Some(info) => {
                        Destination::Nowhere(format!("it needs {needs}, and node {node} has {}", info.resources))
                    }
                    None if grace(cx, work_item).is_none_or(|grace| cx.now - since < grace) => Destination::Stranded,
                    None if !view.members.contains_key(&node) && !cx.is_view_as_recent_as(since) => {
                        Destination::Stranded
                    }
                    None => Destination::Nowhere(format!("it may run only on node {node}, which is not alive")),
                };
            }
            Placement::Spread if is_fresh && work_item.actor.is_none() => {
                // Each node goes round from itself, or all would begin with the same few.
                let last = self.last_spread.unwrap_or(cx.me());
                let round = view.members.range((Excluded(last), Unbounded)).chain(view.members.range(..=last));
                self.last_spread = round.map(|(node, _)| *node).find(fits);
                return self.last_spread.map_or(Destination::Outbound, Destination::Node);
            }
            // Its node has come back. Others would take its resources while it asked where to go.
            _ if at_home && !needs.other.is_empty() && work_item.has_state() && fits(&cx.me()) => {
                return Destination::Node(cx.me());
            }
            // An actor is placed for life, which is worth a look at the whole cluster.
            _ if is_fresh && work_item.actor.is_some() && view.members.len() > 1 => return Destination::Outbound,
            // A long queue stays in this log until other nodes have room for it, and so is written only once more.
            _ if !at_home && needs.cpu > 0 && tables.work_item_count() > cx.copies.limits().open_work_items => {
                return Destination::Outbound;
            }
            // These would never spill back, so all of a dead node's would be replayed on the one that has its shard.
            _ if !at_home && work_item.actor.is_none() && needs.cpu == 0 && has_run(work_item) => {
                return Destination::Outbound;
            }
            _ => {}
        }
        let is_following =
            is_fresh || (work_item.moves < MAX_MOVES && work_item.last_move == Some(MoveReason::Preference));
        let follows = is_following && work_item.actor.is_none() && work_item.demand().placement != Placement::Spread;
        let preferred = follows.then(|| self.attraction(cx, tables, work_item)).flatten();
        preferred.filter(fits).or(Some(cx.me()).filter(fits)).map_or(Destination::Outbound, Destination::Node)
    }

    /// The node of the first actor whose handle the task takes, or else that of its largest absent argument.
    fn attraction(&mut self, cx: &Context, tables: &Tables, work_item: &WorkItem) -> Option<NodeId> {
        if let Some(actor) = first_actor(work_item) {
            return Some(tables.host(actor).home());
        }
        let blobs = work_item.spec().needs.iter().filter_map(|id| tables.objects().value(*id)?.0.blob());
        let largest =
            blobs.filter(|blob| blob.size_bytes >= LARGE_ARGUMENT_BYTES).max_by_key(|blob| blob.size_bytes)?;
        if cx.blobs.is_present(largest.id) || self.followed.contains(&largest.id) {
            return None;
        }
        self.followed.truncate(RECENT_ARGUMENTS - 1);
        self.followed.push_front(largest.id);
        cx.view.primary(largest.id.owner()).map(|primary| primary.node)
    }

    fn warn_if_node_is_absent(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) {
        let Some(work_item) = shard_log.tables().work_item(id) else { return };
        let Spec { driver, label, .. } = work_item.spec();
        if let Placement::Node { node, .. } = work_item.demand().placement
            && is_absent(cx, node)
            && self.told_of.insert((node, *driver))
        {
            let text = format!(
                "{label} may run only on node {node}, and waits for it to return. If it never will, `upwell forget {node}` \
                 makes all such work fail."
            );
            let (driver, life) = (*driver, cx.view.members[&node].info.peer.incarnation);
            waiting::warn(cx, shard_log, driver, format_args!("node {node} after {life:?}"), text);
        }
    }

    fn warn_if_disk_is_full(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) {
        let Some(work_item) = shard_log.tables().work_item(id) else { return };
        let Spec { driver, label, .. } = work_item.spec();
        if let Some(node) = work_item.demand().awaited_disk(cx.view)
            && self.told_of_disks.insert((node, *driver))
        {
            let text = format!(
                "{label} needs node {node}, which takes no work while its disk is full. It waits for room there."
            );
            waiting::warn(cx, shard_log, *driver, format_args!("the disk of node {node}"), text);
        }
    }

    fn warn_if_too_large(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) {
        let Some(work_item) = shard_log.tables().work_item(id) else { return };
        let (spec, Demand { resources: needs, constraints, .. }) = (work_item.spec(), work_item.demand());
        let suits = constraints.filter(cx.view, needs);
        let fits = |info: &NodeInfo| info.resources.covers(needs) && suits(info);
        let could_fit = cx.view.living_nodes().any(fits);
        drop(suits);
        // The workers of those that are unfit have said what is needed.
        if !could_fit && constraints.unfit.is_empty() && self.warned.insert((spec.driver, needs.clone())) {
            let (label, such) =
                (&spec.label, if constraints.selectors.is_empty() { "" } else { " with the right labels" });
            let text =
                format!("{label} needs {needs}, which no node{such} has. It waits for a node that does to join.");
            let (driver, cause) = (spec.driver, format!("a node with {needs}"));
            waiting::warn(cx, shard_log, driver, cause, text);
        }
    }

    pub fn handle_view(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor) {
        self.reporter.reset();
        self.asker.hurry();
        self.awaited.retain(|node, _| is_absent(cx, *node));
        self.told_of.retain(|(node, _)| is_absent(cx, *node));
        self.told_of_disks.retain(|(node, _)| cx.view.awaits_room(*node));
        for work_item in std::mem::take(&mut self.patient) {
            self.place(cx, shard_log, executor, work_item);
        }
        for (_, since, work_item) in std::mem::take(&mut self.stranded) {
            self.place_since(cx, shard_log, executor, work_item, since);
        }
        // A global scheduler never tells a task to stay, but its selector may have fallen back on this node.
        // And the last node that might have restored an image may have gone.
        for work_item in self
            .outbound
            .take_where(|shape| shape.constraints.selectors.len() > 1 || !shape.constraints.unfit.is_empty())
        {
            self.place(cx, shard_log, executor, work_item);
        }
    }

    /// A bundle of the group has opened here, or the group has ended.
    pub fn handle_group(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        group: GroupId,
    ) {
        let waiting = self.outbound.take_group(group).into_iter();
        let (displaced, new): (Vec<_>, Vec<_>) = waiting.partition(|id| has_begun(shard_log.tables(), *id));
        if displaced.is_empty() {
            new.into_iter().for_each(|id| self.place(cx, shard_log, executor, id));
        } else {
            displaced.into_iter().for_each(|id| self.place(cx, shard_log, executor, id));
            self.stranded.extend(new.into_iter().map(|id| (cx.now + NEXT_TURN, cx.now, id)));
        }
    }

    /// That shard is about to open the bundles that take the place of this one's.
    pub fn send_displaced(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        group: GroupId,
        to: ShardId,
    ) {
        let queued = executor.worker_pool.local.surrender_where(|shape, _| {
            shape.class == Class::DisplacedActor && shape.constraints.bundle_slot.is_some_and(|it| it.group == group)
        });
        for work_item in self.outbound.in_group(group).chain(queued.iter().copied()) {
            if to != shard_log.shard && has_begun(shard_log.tables(), work_item) {
                spill(cx, shard_log, work_item, to);
            }
        }
        queued.into_iter().for_each(|id| self.place(cx, shard_log, executor, id));
        self.outbound.retain_in_group(group, |id| shard_log.tables().work_item(id).is_some());
        shard_log.commit(cx, Record::Group(group, Decision::Tell(to, Displacement::SentBy(shard_log.shard))));
    }

    /// Whether no work item is waiting to go to another node.
    pub fn is_idle(&self) -> bool {
        self.outbound.is_empty()
    }

    pub fn report_all(&mut self) {
        self.reporter.report_all();
    }

    pub fn handle_credit(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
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
                used += (0..count).take_while(|_| self.pass_on(cx, shard_log, executor, &surplus, node)).count() as u32;
            }
            if has_followers {
                self.send_after_actors(cx, shard_log);
            }
        }
        self.asker.handle_answer(cx.now, wanted, used, was_spare);
    }

    /// Tasks that are to be replayed go where their actors have gone, as new ones would.
    fn send_after_actors(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        self.outbound.retain_tasks_that_need_nothing(|shape, work_item| {
            let (tables, suits) = (shard_log.tables(), shape.constraints.filter(cx.view, &shape.resources));
            let instance = tables
                .work_item(work_item)
                .filter(|work_item| has_run(work_item))
                .and_then(first_actor)
                .map(|actor| tables.host(actor));
            let to = instance.filter(|to| *to != shard_log.shard && cx.view.working(to.home()).is_some_and(suits));
            to.map(|to| spill(cx, shard_log, work_item, to)).is_none()
        });
    }

    /// Spends one credit on whichever work item of that shape is still waiting. Returns whether there was one.
    fn pass_on(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        Surplus { want, program, .. }: &Surplus,
        to: NodeId,
    ) -> bool {
        let (shape, stays) = (&want.shape, to.shard() == shard_log.shard);
        let Some(taker) = cx.view.working(to).filter(|_| !stays || to == cx.me()) else { return false };
        let local = &mut executor.worker_pool.local;
        let is_shunned = cx.outbox.bypasses.is_broken(taker.peer)
            && local.surplus_at().is_none_or(|since| cx.now < since + BYPASS_RELUCTANCE);
        let outbound = self.outbound.pop(shape, *program);
        let was_queued = outbound.is_none();
        let Some(id) = outbound.or_else(|| (!stays && !is_shunned).then(|| local.surrender(cx.now, want, *program))?)
        else {
            return false;
        };
        match shard_log.tables().work_item(id) {
            Some(work_item) if stays => executor.enqueue(cx.now, work_item, mobility_of(work_item, shard_log.shard)),
            Some(work_item) => {
                if let Some(code) = work_item.spec().code().filter(|_| executor.worker_pool.local.shuts_out(shape)) {
                    executor.run_times.note_shut_out(code);
                }
                if was_queued && id.owner() == shard_log.shard {
                    executor.worker_pool.local.note_credit_spent(cx.now, id, to, taker.resources.cpu, want);
                }
                executor.handle_spilled(id);
                spill(cx, shard_log, id, to.shard());
            }
            None => {}
        }
        true
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor) {
        while let Some(&(_, since, work_item)) = self.stranded.first().filter(|(until, ..)| *until <= cx.now) {
            self.stranded.pop_first();
            self.place_since(cx, shard_log, executor, work_item, since);
        }
        for task in executor.worker_pool.local.surrender_overstated(cx.now) {
            self.place(cx, shard_log, executor, task);
        }
        self.starvation.poll(cx, shard_log, executor);
        executor.worker_pool.local.set_save_time(shard_log.stopwatch.mean());
        pass_to_spill_targets(cx, shard_log, &mut executor.worker_pool.local);
        let local = &mut executor.worker_pool.local;
        self.is_away = shard_log.shard.home() != cx.me();
        if !self.is_away {
            self.reporter.note_save(cx.now, shard_log.stopwatch.running_since());
            if let Some(report) = self.reporter.poll(cx.now, local) {
                Schedulers::of(cx.view, cx.me()).own().for_each(|scheduler| cx.send(scheduler, report.clone()));
            }
        }
        if self.ask_at(executor).is_some_and(|at| at <= cx.now) {
            self.asked = self.outbound.surplus(cx.now, |work_item| shard_log.tables().work_item(work_item).is_none());
            self.asked.extend(executor.worker_pool.local.surplus(cx.now));
            let reach = match executor.worker_pool.local.surplus_at().filter(|_| self.outbound.is_empty()) {
                Some(since) => Reach::Nearby {
                    cores: self.asked.iter().map(|it| it.want.cores()).sum(),
                    waited: cx.now - since,
                    move_time: executor.worker_pool.local.move_time(),
                },
                None => Reach::Everywhere,
            };
            if let Some((scheduler, number)) = self.asker.ask(cx.now, Schedulers::of(cx.view, cx.me()), reach) {
                let asked = cx.view.living(scheduler).map(|info| info.peer);
                if let Some(silent) = std::mem::replace(&mut self.unanswered_by, asked) {
                    cx.outbox.bypasses.doubt(silent);
                }
                let ticket = Ticket { shard: shard_log.shard, number }.into();
                cx.send(scheduler, request_for_credit(cx.now, ticket, &self.asked));
            }
        }
    }

    fn ask_at(&self, executor: &Executor) -> Option<Time> {
        let wanted_at = if self.outbound.is_empty() { executor.worker_pool.local.surplus_at()? } else { Time(0) };
        Some(wanted_at.max(self.asker.next_at()))
    }

    pub fn deadline(&self, shard: ShardId, executor: &Executor) -> Option<Time> {
        let stranded = self.stranded.first().map(|(until, ..)| *until);
        let local = &executor.worker_pool.local;
        earliest([
            stranded,
            self.starvation.deadline(),
            local.flow_at(shard),
            self.ask_at(executor),
            (!self.is_away).then(|| self.reporter.deadline(local)),
            self.reporter.stalls_at(),
        ])
    }
}
