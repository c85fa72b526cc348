//! Takes back the resources that absent drivers' idle actors and placement groups hold, and returns them on demand.
//!
//! The store's `absences` says which drivers those are. That something is suspended is not saved: a new primary finds
//! its idle actors so when it comes to place them, and its groups after a while.
//!
//! A driver that has gone for good counts as absent too, once its work waits only for groups that find no room. What its
//! program gives up is no loan. Nor is what a parked job gives up, which is absent for as long as it is parked.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{CallerId, Duration, GroupId, Resources, SessionId, TaskId, Time, earliest};
use upwell_store::tables::{Decision, Record, WorkItem, orphan_sets};

use super::lent_room::can_be_stopped;
use super::parking::{Parking, is_parked_task};
use crate::context::Context;
use crate::shard::execution::Executor;
use crate::shard::log::ShardLog;
use crate::shard::sessions::Callers;

/// Longer than a driver takes to find its shard again after a failover.
const ABSENT_AFTER: Duration = Duration::from_secs(10);
const LOOK_GAP: Duration = Duration::from_secs(1);
/// An actor that has had no call for this long takes a checkpoint and is suspended...
const ACTOR_IDLE: Duration = Duration::from_secs(3);
/// ...or, after this long, is suspended with its log alone.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(15);
/// Another program's actors are suspended only if the lenders have found no other room in this time.
const STRANGERS_GRACE: Duration = Duration::from_secs(3);
/// A lender that finds no room in this time has lost it to what cannot be suspended, and holds the others up no longer.
const RECALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A borrower that has no checkpoint when only this much of that time is left is suspended with its log alone.
const LENDERS_START: Duration = Duration::from_secs(3);
/// A group gives up its bundles once no shard has said for this long that it has work in it.
const GROUP_IDLE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Suspension {
    /// `None` while there are no absences.
    look_at: Option<Time>,
    announce_at: Option<Time>,
    shards_told: usize,
    /// When to look at the programs of this shard's drivers that have gone, and those that were stuck at the last look.
    stuck: (Time, BTreeSet<CallerId>),
    /// The absent drivers that will not return.
    gone: BTreeSet<CallerId>,
    /// The idle actors that have workers: where each one's log ends, how many calls it has made, and since when.
    idle: BTreeMap<TaskId, ((u64, u64), Time)>,
    /// When each group that this shard owns was last needed.
    needed_at: BTreeMap<GroupId, Time>,
    /// Actors and groups.
    suspended: BTreeSet<TaskId>,
    /// The actors that had workers at the last look.
    hosted: BTreeSet<TaskId>,
    /// What each group had here then.
    reserved: BTreeMap<GroupId, Resources>,
    /// The drivers of those whose drivers were absent.
    absent_drivers: BTreeMap<GroupId, CallerId>,
    /// For each driver, what has become of the room that its actors gave up on this node.
    loans: BTreeMap<CallerId, Loan>,
    parking: Parking,
}

/// Waiting actors and groups may take the room of a driver's suspended ones, but must give it back when it returns.
#[derive(Default)]
struct Loan {
    lenders: BTreeSet<TaskId>,
    lending_groups: BTreeMap<GroupId, Resources>,
    /// Those that have got their workers here since.
    borrowers: BTreeSet<TaskId>,
    /// The same for other programs' actors, and for groups. Those that are in the lenders' way become borrowers.
    strangers: BTreeSet<TaskId>,
    /// Once the driver is back, the borrowers are kept suspended until the lenders have started, or until then.
    recalled_until: Option<Time>,
}

impl Loan {
    /// As few as will make room for the lenders, and none if that cannot be done.
    fn recall_from_strangers(
        &mut self,
        shard_log: &ShardLog,
        executor: &Executor,
        reserved: &BTreeMap<GroupId, Resources>,
    ) {
        let work_item_of = |actor: &TaskId| {
            shard_log.tables().work_item(*actor).filter(|work_item| work_item.spec().group().is_none())
        };
        let (mut needs, mut room) = (Resources::default(), executor.worker_pool.local.load().capacity.clone());
        self.lenders.iter().filter_map(work_item_of).for_each(|work_item| needs.add(&work_item.demand().resources));
        self.lending_groups.values().for_each(|resources| needs.add(resources));
        let held_by = |id: &TaskId| match reserved.get(&id.group()) {
            Some(held) => running_in(shard_log, executor, id.group()).all(can_be_stopped).then_some(held),
            None => work_item_of(id)
                .filter(|_| executor.instances.contains_key(id))
                .map(|work_item| &work_item.demand().resources),
        };
        // What is on its way out counts as room.
        self.borrowers.iter().filter_map(held_by).for_each(|held| room.add(held));
        let mut in_the_way = Vec::from_iter(self.strangers.iter().filter_map(|id| Some((*id, held_by(id)?))));
        in_the_way.iter().for_each(|(_, held)| room.add(held));
        in_the_way.retain(|(_, held)| {
            let mut without = room.clone();
            without.subtract(held);
            let is_spared = without.covers(&needs) || !room.covers(&needs);
            if is_spared {
                room = without;
            }
            !is_spared
        });
        for (id, _) in in_the_way {
            self.strangers.remove(&id);
            self.borrowers.insert(id);
            let actors = running_in(shard_log, executor, id.group()).filter(|work_item| work_item.actor.is_some());
            self.borrowers.extend(actors.map(|work_item| work_item.spec().id));
        }
    }

    fn is_over(&self) -> bool {
        self.lenders.is_empty() && self.lending_groups.is_empty()
    }
}

fn running_in<'a>(shard_log: &'a ShardLog, executor: &Executor, group: GroupId) -> impl Iterator<Item = &'a WorkItem> {
    let ready = shard_log.tables().ready_work_items_in(group).into_iter();
    ready
        .filter(|work_item| executor.worker_of(*work_item).is_some())
        .filter_map(|work_item| shard_log.tables().work_item(work_item))
}

/// What the shard is to do.
pub(crate) enum Step {
    /// End this worker, take back its actor's resources, and place the actor again.
    Evict(TaskId, SessionId),
    /// End this worker, whose task is then queued again.
    Stop(SessionId),
    /// The actor's `is_suspending` has changed.
    Pump(TaskId),
    Place(TaskId),
    /// The same for one that must not have lent room.
    PlaceForGood(TaskId),
    /// The group's bundles here have been given up.
    Settle(GroupId),
}

impl Suspension {
    pub fn is_suspended(&self, work_item: TaskId) -> bool {
        self.suspended.contains(&work_item)
    }

    /// Returns whether the work item, which is ready, is to stay suspended instead of being placed.
    pub fn withholds(&mut self, now: Time, shard_log: &ShardLog, id: TaskId) -> bool {
        let Some(work_item) = shard_log.tables().work_item(id) else { return false };
        if work_item.actor.is_none() {
            return self.parking.withholds(now, shard_log.tables(), work_item);
        }
        let is_suspended = shard_log.tables().may_suspend(work_item)
            || (work_item.group().is_some() && self.is_suspended(id))
            || self.is_recalled(id);
        _ = if is_suspended { self.suspended.insert(id) } else { self.suspended.remove(&id) };
        is_suspended
    }

    pub fn is_recalled(&self, actor: TaskId) -> bool {
        self.recalled_until(actor).is_some()
    }

    fn recalled_until(&self, actor: TaskId) -> Option<Time> {
        self.loans.values().filter(|loan| loan.borrowers.contains(&actor)).filter_map(|loan| loan.recalled_until).min()
    }

    /// Returns whether the group must be placed again.
    pub fn handle_needed(&mut self, now: Time, group: GroupId) -> bool {
        self.needed_at.entry(group).and_modify(|at| *at = now);
        self.suspended.remove(&group.task)
    }

    pub fn handle_declined(&mut self, group: GroupId) {
        self.loans.values_mut().for_each(|loan| _ = loan.lending_groups.remove(&group));
    }

    /// Only a driver that has gone is the subject of a poll.
    pub fn handle_poll(&mut self, shard_log: &ShardLog, driver: CallerId) {
        self.gone.extend(shard_log.tables().absences().drivers().filter(|it| *it == driver));
    }

    pub fn hurry(&mut self, now: Time) {
        self.look_at = Some(now);
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        callers: &Callers,
        executor: &mut Executor,
    ) -> Vec<Step> {
        self.announce(cx, shard_log, callers);
        self.announce_stuck_programs(cx, shard_log);
        if self.look_at.map_or(shard_log.tables().absences().is_empty(), |at| cx.now < at) {
            return Vec::new();
        }
        self.look_at_loans(cx.now, shard_log, executor);
        let mut steps = self.look_at_actors(cx.now, shard_log, executor);
        steps.extend(self.parking.look(cx.now, shard_log.tables(), executor));
        self.gone.extend(shard_log.tables().absences().drivers().filter(|it| shard_log.tables().is_parked(*it)));
        self.loans.retain(|driver, _| !self.gone.contains(driver));
        self.gone.retain(|driver| shard_log.tables().absences().drivers().any(|it| it == *driver));
        self.look_at_groups(cx, shard_log, executor);
        steps.extend(self.recall_from_groups(cx, shard_log, executor));
        let is_over = shard_log.tables().absences().is_empty() && self.loans.is_empty();
        self.look_at = (!is_over).then_some(cx.now + LOOK_GAP);
        let tables = shard_log.tables();
        let stays = |id: &TaskId| {
            let may_stay = |work_item| tables.may_suspend(work_item) || self.needed_at.contains_key(&id.group());
            tables.work_item(*id).is_some_and(may_stay) || self.is_recalled(*id)
        };
        let (staying, woken): (BTreeSet<_>, _) = self.suspended.iter().copied().partition(stays);
        self.suspended = staying;
        steps.extend(woken.into_iter().map(Step::Place));
        steps.extend(executor.worker_pool.lent_room.turned_away.drain(..).map(Step::PlaceForGood));
        self.count_lent_room(shard_log, executor);
        steps
    }

    /// Call whenever a group's bundles here have changed.
    pub fn handle_bundle_slots(&self, shard_log: &ShardLog, executor: &mut Executor, group: GroupId) {
        if self.absent_drivers.contains_key(&group) {
            self.count_lent_room(shard_log, executor);
        }
    }

    fn count_lent_room(&self, shard_log: &ShardLog, executor: &mut Executor) {
        let (tables, mut lent) = (shard_log.tables(), Resources::default());
        let lenders = self.loans.values().flat_map(|loan| &loan.lenders).filter_map(|actor| tables.work_item(*actor));
        lenders
            .filter(|work_item| work_item.spec().group().is_none())
            .for_each(|work_item| lent.add(&work_item.demand().resources));
        // An actor that comes back would rather share a core than wait for one.
        lent.cpu = 0;
        let may_return = self.absent_drivers.iter().filter(|(_, driver)| !self.gone.contains(driver));
        let just_left =
            may_return.map(|(group, _)| group).filter(|it| tables.groups().reservations(**it).next().is_none());
        let bundles = self.loans.values().flat_map(|loan| loan.lending_groups.values());
        bundles.chain(just_left.map(|group| &self.reserved[group])).for_each(|held| lent.add(held));
        let has_borrowed = |id| self.loans.values().any(|it| it.strangers.contains(id) || it.borrowers.contains(id));
        executor.worker_pool.lent_room.owners =
            self.reserved.keys().filter(|it| !has_borrowed(&it.task)).copied().collect();
        executor.worker_pool.local.on_loan = lent;
    }

    fn look_at_loans(&mut self, now: Time, shard_log: &ShardLog, executor: &Executor) {
        let tables = shard_log.tables();
        let before = std::mem::replace(&mut self.hosted, executor.instances.keys().copied().collect());
        let reserved_before = std::mem::replace(&mut self.reserved, tables.groups().reserved());
        for (group, held) in reserved_before.iter().filter(|(group, _)| !self.reserved.contains_key(group)) {
            if let Some(loan) = self.absent_drivers.get(group).map(|driver| self.loans.entry(*driver).or_default())
                && !loan.borrowers.contains(&group.task)
            {
                loan.lending_groups.insert(*group, held.clone());
            }
        }
        self.absent_drivers =
            self.reserved.keys().filter_map(|it| Some((*it, tables.absences().driver_of(*it)?))).collect();
        self.loans.retain(|driver, loan| {
            let new_groups = self.reserved.keys().filter(|group| !reserved_before.contains_key(group));
            loan.strangers.extend(new_groups.filter(|it| loan.lending_groups.remove(it).is_none()).map(|it| it.task));
            let could_give_back = |actor: &&TaskId| {
                tables.work_item(**actor).map(WorkItem::spec).is_some_and(|spec| {
                    let has_room = spec.demand().is_some_and(|demand| demand.resources != Resources::default());
                    has_room && !spec.keeps_no_history()
                })
            };
            let newcomers = self.hosted.difference(&before).filter(could_give_back);
            for actor in newcomers.filter(|actor| !loan.lenders.contains(actor)) {
                let is_own = tables.work_item(*actor).is_some_and(|work_item| work_item.spec().driver == *driver);
                (if is_own { &mut loan.borrowers } else { &mut loan.strangers }).insert(*actor);
            }
            loan.lenders.retain(|id| {
                !self.hosted.contains(id) && tables.work_item(*id).is_some_and(|work_item| !work_item.is_dead())
            });
            if loan.is_over() || tables.absences().drivers().any(|absent| absent == *driver) {
                return !loan.is_over();
            }
            let until = *loan.recalled_until.get_or_insert(now + RECALL_TIMEOUT);
            let after_grace = now + (RECALL_TIMEOUT - STRANGERS_GRACE);
            if until <= after_grace {
                // A group's task that cannot be stopped will end, and meanwhile nobody is held up.
                if loan.borrowers.is_empty() && loan.strangers.iter().any(|id| self.reserved.contains_key(&id.group()))
                {
                    loan.recalled_until = Some(after_grace);
                }
                loan.recall_from_strangers(shard_log, executor, &self.reserved);
            }
            now < until
        });
    }

    /// A group gives its bundles back once its actors have been suspended and its tasks have ended, or when that is
    /// overdue.
    fn recall_from_groups(&self, cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor) -> Vec<Step> {
        for loan in self.loans.values().filter(|loan| loan.recalled_until.is_some()) {
            loan.lending_groups
                .keys()
                .for_each(|group| shard_log.commit(cx, Record::Group(*group, Decision::OfferRoom)));
        }
        let mut steps = Vec::new();
        for &group in self.reserved.keys() {
            let Some(until) = self.recalled_until(group.task) else { continue };
            let is_overdue = until <= cx.now + LENDERS_START;
            if running_in(shard_log, executor, group).all(|work_item| is_overdue && can_be_stopped(work_item)) {
                let rounds = Vec::from_iter(shard_log.tables().groups().reservations(group).map(|(round, _)| round));
                rounds
                    .into_iter()
                    .for_each(|round| shard_log.commit(cx, Record::Group(group, Decision::GiveBack(round))));
                steps.push(Step::Settle(group));
            }
        }
        steps
    }

    /// Tells every shard when one of this shard's drivers has come to be absent, and when it has returned or gone.
    fn announce(&mut self, cx: &mut Context, shard_log: &mut ShardLog, callers: &Callers) {
        let (tables, now) = (shard_log.tables(), cx.now);
        let announced = || tables.absences().drivers().filter(|driver| driver.shard == shard_log.shard);
        // A job is driven by its script, whatever has become of the command that submitted it.
        let away = || callers.away().filter(|(driver, _)| !orphan_sets::has_running_script(tables, *driver));
        let unannounced = || away().filter(|(driver, _)| announced().all(|it| it != *driver));
        let may_stay = || callers.away().map(|(driver, _)| driver).chain(orphan_sets::open(tables));
        let over = announced().filter(|driver| may_stay().all(|it| it != *driver)).map(|it| (it, false));
        let new = unannounced().filter(|(_, since)| now - *since >= ABSENT_AFTER).map(|(it, _)| (it, true));
        // A shard that has joined since must hear of them too.
        let has_grown = std::mem::replace(&mut self.shards_told, cx.view.shards.len()) != cx.view.shards.len();
        let repeated = announced().filter(|_| has_grown).map(|it| (it, true));
        let parked = tables.jobs().parked();
        let to_park = parked.iter().filter(|it| !tables.is_parked(**it)).map(|it| (*it, true));
        let to_resume = announced().filter(|it| tables.is_parked(*it) && !parked.contains(it));
        let turns = to_park.chain(to_resume.map(|it| (it, false)));
        let changes: Vec<_> =
            repeated.chain(over.filter(|(it, _)| !parked.contains(it))).chain(new).chain(turns).collect();
        self.announce_at = unannounced().map(|(_, since)| since + ABSENT_AFTER).filter(|at| *at > now).min();
        for (driver, is_absent) in changes {
            let shards = cx.view.shards.keys().copied().collect();
            shard_log.commit(cx, Record::Absence { driver, is_absent, shards });
        }
    }

    /// It needs no deadline, since each such program is checked for its end every few seconds.
    fn announce_stuck_programs(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        if cx.now < self.stuck.0 {
            return;
        }
        let tables = shard_log.tables();
        let stuck = orphan_sets::open(tables).filter(|driver| {
            !orphan_sets::has_running_script(tables, *driver)
                && orphan_sets::waits_behind_its_own_groups(tables, *driver)
        });
        let (_, before) = std::mem::replace(&mut self.stuck, (cx.now + LOOK_GAP, stuck.collect()));
        for &driver in self.stuck.1.intersection(&before) {
            let shards = Vec::from_iter(cx.view.shards.keys().copied());
            shard_log.commit(cx, Record::Absence { driver, is_absent: true, shards: shards.clone() });
            shard_log.commit(cx, Record::OrphanSet(driver, orphan_sets::Ruling::Ask(shard_log.appended(), shards)));
        }
    }

    fn look_at_actors(&mut self, now: Time, shard_log: &ShardLog, executor: &mut Executor) -> Vec<Step> {
        let (tables, before, mut steps) = (shard_log.tables(), std::mem::take(&mut self.idle), Vec::new());
        let hosted: BTreeSet<_> = executor.instances.keys().copied().collect();
        for actor in hosted {
            let instance = executor.instances.get_mut(&actor).expect("it was just listed");
            let work_item = tables.work_item(actor).filter(|work_item| tables.may_suspend(work_item));
            let is_parked = work_item.is_some_and(|work_item| tables.is_parked(work_item.spec().driver));
            let end = |it: &WorkItem| if is_parked { (0, 0) } else { (it.indices().end, instance.submissions()) };
            let idle_for = work_item.map(end).map_or(Duration::ZERO, |end| {
                let since = before.get(&actor).filter(|(earlier, _)| *earlier == end).map_or(now, |(_, since)| *since);
                self.idle.insert(actor, (end, since));
                now - since
            });
            let recalled_until = self.recalled_until(actor);
            let is_due = idle_for >= ACTOR_IDLE || is_parked || recalled_until.is_some();
            let is_overdue =
                idle_for >= CHECKPOINT_TIMEOUT || recalled_until.is_some_and(|it| it <= now + LENDERS_START);
            if instance.set_suspending(is_due) {
                steps.push(Step::Pump(actor));
            } else if is_due
                && (is_overdue
                    || (instance.is_packed() && !executor.pending_checkpoints.is_under_way(instance.session)))
            {
                steps.push(Step::Evict(actor, instance.session));
                if let Some(loan) = work_item.map(|work_item| self.loans.entry(work_item.spec().driver).or_default())
                    && !loan.borrowers.contains(&actor)
                {
                    loan.lenders.insert(actor);
                }
            }
        }
        steps
    }

    fn look_at_groups(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor) {
        let (tables, before) = (shard_log.tables(), std::mem::take(&mut self.needed_at));
        let groups: BTreeSet<_> = tables.absences().groups().collect();
        if groups.is_empty() {
            return;
        }
        let owned = groups.iter().copied().filter(|group| tables.work_item(group.task).is_some());
        self.needed_at = owned.map(|group| (group, before.get(&group).copied().unwrap_or(cx.now))).collect();
        let active = tables.open_work_items().filter(|work_item| {
            let may_rest = tables.may_suspend(work_item) || is_parked_task(tables, work_item);
            !work_item.is_dead() && (!may_rest || executor.worker_of(work_item.spec().id).is_some())
        });
        let needed: BTreeSet<_> =
            active.filter_map(|work_item| work_item.spec().group()).filter(|it| groups.contains(it)).collect();
        for (group, at) in &self.needed_at {
            if cx.now - *at >= GROUP_IDLE && !needed.contains(group) && self.suspended.insert(group.task) {
                shard_log.commit(cx, Record::Group(*group, Decision::Yield));
            }
        }
        needed.into_iter().for_each(|group| shard_log.commit(cx, Record::Group(group, Decision::Need)));
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.look_at, self.announce_at])
    }
}
