//! A global scheduler: it hears load summaries and spillback, and hands out credit. It never sees a work item.

mod rebalancing;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use upwell_protocol::{
    Class, Displaced, Duration, GroupId, Load, NodeId, Outlook, Overdue, Prospect, Resources, Shape, Strain, Time,
    UNIT, View, Want,
};

use crate::displaced::DisplacedActors;
use crate::local::LASTING;
use crate::uplink::{Schedulers, cells};

/// Credit is bound late and may go unused, so it is counted against a node only until it would show in a report...
const CREDIT_LIFETIME: Duration = Duration::from_millis(20);
/// ...or, for tasks, until a short one would be over: it comes and goes without ever showing.
const TASK_CREDIT_LIFETIME: Duration = Duration::from_millis(4);
/// A task's last move must find its core idle, so that credit outlasts even a calm node's gap between reports.
const LAST_MOVE_CREDIT_LIFETIME: Duration = Duration::from_millis(50);
/// Credit that is used shows in a report within this long. A node that has sent none may have stopped, so it is asked
/// for one, and its credit stands until that comes. Or it would be granted to the whole cluster, again and again.
const REPORT_TIMEOUT: Duration = Duration::from_millis(150);
/// A displaced actor may take this long to show in a report. Other shards are placing theirs meanwhile.
const ARRIVAL_TIME: Duration = Duration::from_secs(1);
/// A node that has not reported for this long has died, or reports elsewhere now.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// The owner of a stuck group surveys several times in this.
const STUCK_LIFETIME: Duration = Duration::from_secs(1);
/// How many displaced groups a scheduler remembers, and so passes on with each survey.
pub const MAX_DISPLACED: usize = 64;
/// The longest queue that credit builds on another node, in work items for each that can run there at once.
const MAX_BACKLOG_PER_SLOT: u64 = 32;
/// A work item that is sent to wait for actors or groups to leave must have time to start there, before another looks
/// as good.
const WAITS_PER_TURNOVER: u32 = 4;

#[derive(Default)]
pub struct Global {
    nodes: BTreeMap<NodeId, Account>,
    pool_size: usize,
    /// The first of the placement groups that are said to be stuck, and when that was last said.
    stuck: Option<(GroupId, Time)>,
    displaced: BTreeMap<GroupId, (Displaced, Time)>,
    displaced_actors: DisplacedActors,
    /// The nodes that are to be asked for a report.
    late_reporters: Vec<NodeId>,
    /// How many wants it has answered.
    pub heard: u64,
}

struct Account {
    reported: Load,
    reported_at: Time,
    /// With the credit that overdue lines have been given since.
    outlook: Outlook,
    /// The report, plus the credit given since.
    expected: Load,
    /// What that credit has taken of what is free.
    credit: Resources,
    credit_ends_at: Option<Time>,
    granted_at: Time,
    /// Spill batches that are on their way to the node: how many work items, and until when.
    coming: (u32, Time),
    /// How many actors it will have once the displaced ones that it was granted have come, and until when that holds.
    promised: (u32, Time),
    next_report: NextReport,
}

#[derive(Clone, Copy, PartialEq)]
enum NextReport {
    /// The node has not been granted since its last.
    NotDue,
    DueAt(Time),
    Requested,
}

impl Account {
    fn forget_credit(&mut self) {
        self.expected.free.add(&std::mem::take(&mut self.credit));
        (self.expected.queued, self.expected.actors) = (self.reported.queued, self.reported.actors);
        self.credit_ends_at = None;
    }

    fn count_promised_actors(&mut self, now: Time) {
        if now < self.promised.1 {
            self.expected.actors = self.expected.actors.max(self.promised.0);
        }
    }

    /// Whether one more actor could have cores of its own there, if those that are coming are like it.
    fn has_cores_for(&self, needs: &Resources) -> bool {
        let coming = i64::from(self.expected.actors.saturating_sub(self.reported.actors));
        needs.cpu == 0
            || needs.cpu.saturating_mul(coming + 1) <= self.reported.capacity.cpu - self.reported.strain.owed_cpu
    }

    fn has_unlent_room_for(&self, needs: &Resources) -> bool {
        let mut left = self.reported.capacity.of_kinds_in(needs);
        left.subtract(needs);
        left.covers(&self.outlook.on_loan.of_kinds_in(needs))
    }

    /// As of now, if all that was held then still is.
    fn prospect(&self, now: Time, node: NodeId, total: &Resources) -> Prospect {
        let mut too_young = total.clone();
        too_young.subtract(&self.reported.free.among(total.other.keys()));
        let mut own = self.outlook.lasting.clone();
        own.iter_mut().for_each(|(_, held)| held.other.retain(|name, _| total.other.contains_key(name)));
        own.iter().for_each(|(_, held)| too_young.subtract(held));
        let all = own.into_iter().chain([(LASTING, too_young)]);
        let lasting = all.map(|(age, held)| (age.saturating_add(now - self.reported_at), held)).collect();
        Prospect { node, capacity: self.reported.capacity.among(total.other.keys()), lasting }
    }

    /// Whether its bundles would have room, but for the actors that have come in this time.
    fn bundles_turn_over(&self, now: Time, needs: &Resources, within: Duration) -> bool {
        let mut room = self.reported.capacity.of_kinds_in(needs);
        let young = self.outlook.lasting.iter().filter(|(age, _)| age.saturating_add(now - self.reported_at) < within);
        young.for_each(|(_, held)| room.add(&held.of_kinds_in(needs)));
        room.covers(needs)
    }

    /// What is queued there, or soon will be.
    fn backlog(&self) -> u32 {
        self.expected.queued.max(self.reported.queued + self.coming.0)
    }

    /// Whether a long queue of such tasks waits there beside a free core, as it does behind many that are blocked.
    fn holds_back(&self, want: &Want, overdue: Option<Overdue>) -> bool {
        let Load { free, capacity, queued, .. } = &self.reported;
        let needs = &want.shape.resources;
        overdue.is_some()
            && needs.cpu > 0
            && free.covers(needs)
            && u64::from(self.backlog_for(overdue).min(*queued)) >= MAX_BACKLOG_PER_SLOT * slots(capacity, needs).max(1)
    }

    /// What such work items would wait behind. Those that are overdue count only their own line, which takes turns with
    /// the rest.
    fn backlog_for(&self, overdue: Option<Overdue>) -> u32 {
        let Some(Overdue { line, .. }) = overdue else { return self.backlog() };
        self.outlook.queued.iter().filter(|(queued, _)| *queued == line).map(|(_, count)| count).sum()
    }
}

impl Global {
    /// When the pool changes size, nodes report elsewhere, and what they last said here would be granted twice.
    pub fn handle_view(&mut self, view: &View, me: NodeId) {
        if std::mem::replace(&mut self.pool_size, view.schedulers.len()) != view.schedulers.len() {
            self.nodes.retain(|node, _| Schedulers::of(view, *node).reports_to(me));
        }
    }

    pub fn handle_report(&mut self, now: Time, node: NodeId, load: Load, outlook: Outlook) {
        let (granted_at, coming, promised) =
            self.nodes.get(&node).map(|old| (old.granted_at, old.coming, old.promised)).unwrap_or_default();
        let (expected, reported) = (load.clone(), load);
        let account = Account {
            expected,
            reported,
            reported_at: now,
            outlook,
            credit: Resources::default(),
            credit_ends_at: None,
            granted_at,
            coming,
            promised,
            next_report: NextReport::NotDue,
        };
        self.nodes.insert(node, account);
    }

    /// Returns false if they are changes to a report that it does not have.
    pub fn handle_changes(&mut self, now: Time, node: NodeId, since: u32, changes: &Load, outlook: Outlook) -> bool {
        let Some(account) = self.nodes.get_mut(&node).filter(|it| it.reported.generation == since) else {
            return false;
        };
        account.forget_credit();
        account.reported.apply(changes);
        account.expected.apply(changes);
        (account.reported_at, account.outlook, account.next_report) = (now, outlook, NextReport::NotDue);
        true
    }

    /// A node that is to be asked for a report. Call after [`Global::grant`].
    pub fn poll_late_reporter(&mut self) -> Option<NodeId> {
        self.late_reporters.pop()
    }

    pub fn has_heard_from(&self, now: Time, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|account| now - account.reported_at < REPORT_LIFETIME)
    }

    pub fn first_stuck(&mut self, now: Time, named: Option<GroupId>) -> Option<GroupId> {
        self.stuck.take_if(|(group, at)| now - *at >= STUCK_LIFETIME || named.is_some_and(|named| named <= *group));
        self.stuck = self.stuck.or(named.map(|group| (group, now)));
        self.stuck.map(|(group, _)| group)
    }

    pub fn displaced(&mut self, now: Time, named: Vec<Displaced>) -> Vec<Displaced> {
        self.displaced.retain(|_, (_, at)| now - *at < STUCK_LIFETIME);
        self.displaced.extend(named.into_iter().map(|it| (it.group, (it, now))));
        while self.displaced.len() > MAX_DISPLACED {
            self.displaced.pop_last();
        }
        self.displaced.values().map(|(it, _)| it.clone()).collect()
    }

    pub fn survey(&self, now: Time, view: &View) -> Vec<(NodeId, Resources)> {
        let room = |(node, Account { reported, .. }): (&NodeId, &Account)| {
            let mut free = unreserved(&reported.vacant(), view, *node);
            self.displaced_actors.claimed(now, reported).for_each(|name| _ = free.other.remove(name));
            (*node, free)
        };
        self.nodes.iter().map(room).collect()
    }

    pub fn prospects(&self, now: Time, view: &View) -> Vec<Prospect> {
        let prospect = |(&node, account): (&NodeId, &Account)| {
            let total = &view.working(node)?.resources;
            let mut prospect = account.prospect(now, node, total);
            let claimed = total.among(self.displaced_actors.claimed(now, &account.reported));
            prospect.withhold(&Resources { cpu: 0, ..claimed });
            Some(prospect)
        };
        self.nodes.iter().filter_map(prospect).collect()
    }

    /// For work items that must leave, and that [`Global::grant`] has found no room. One may wait where actors or
    /// groups come and go, and that node will save up for it.
    pub fn grant_turnover<'a>(
        &mut self,
        now: Time,
        asker: NodeId,
        (want, overdue, waited): (&Want, Overdue, Duration),
        total: impl Fn(NodeId) -> Option<&'a Resources>,
    ) -> Option<NodeId> {
        let is_waiting = self.nodes.iter().any(|(node, it)| *node != asker && it.backlog_for(Some(overdue)) > 0);
        if is_waiting {
            return None;
        }
        let (needs, within) = (&want.shape.resources, waited / WAITS_PER_TURNOVER);
        let (node, account) = self.nodes.iter_mut().find(|(node, account)| {
            let turns_over = |total| match want.shape.constraints.bundle_slot {
                // Such work is not even queued on its own node until there is room, and loses nothing by waiting there.
                Some(_) if **node == asker => {
                    account.backlog_for(Some(overdue)) == 0 && account.bundles_turn_over(now, needs, Duration::MAX)
                }
                Some(_) => account.bundles_turn_over(now, needs, within),
                None => {
                    **node != asker && account.prospect(now, **node, total).turnover_within(total, within).covers(needs)
                }
            };
            !account.reported.capacity.covers(needs)
                && (!overdue.is_for_good || account.outlook.on_loan == Resources::default())
                && total(**node).is_some_and(turns_over)
        })?;
        account.outlook.queued.push((overdue.line, 1));
        Some(*node)
    }

    /// How much of the CPU of the nodes that report here is free, less what their queues are about to take.
    pub fn free_percent<'a>(&self, total: impl Fn(NodeId) -> Option<&'a Resources>) -> u8 {
        let working = self.nodes.iter().filter_map(|(node, account)| Some((&account.reported, total(*node)?.cpu)));
        let spare = |load: &Load| (load.free.cpu - i64::from(load.queued) * UNIT).max(0);
        let (free, all) = working.fold((0, 0), |(free, all), (load, cpu)| (free + spare(load), all + cpu));
        (100 * free).checked_div(all).unwrap_or(0).min(100) as u8
    }

    /// Says where `asker` may send the work items that it wants to be rid of. `total` is `None` for a node that is not
    /// working, and `suits` says whether one has the right labels. Work items that are `overdue` come with their line.
    pub fn grant<'a>(
        &mut self,
        now: Time,
        asker: NodeId,
        (want, overdue): (&Want, Option<Overdue>),
        total: impl Fn(NodeId) -> Option<&'a Resources>,
        suits: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, u32)> {
        self.heard += 1;
        self.nodes.retain(|node, account| total(*node).is_some() && now - account.reported_at < REPORT_LIFETIME);
        let needs = &want.shape.resources;
        let (cells, cell_size) = (cells(self.pool_size) as u64, self.nodes.len() as u32);
        // Only a node's reports tell which bundles it has.
        let is_in_bundle = want.shape.constraints.bundle_slot.is_some();
        let asker_has =
            if is_in_bundle { self.nodes.get(&asker).map(|it| &it.reported.capacity) } else { total(asker) };
        let may_stay = suits(asker) && !overdue.is_some_and(|it| it.must_leave);
        let asker_slots = asker_has.filter(|_| may_stay).map_or(0, |has| slots(has, needs));
        let may_wait_at_home = want.shape.class == Class::Task && asker_slots > 0;
        let mut candidates = Vec::new();
        for (node, account) in &mut self.nodes {
            if account.credit_ends_at.is_some_and(|at| now >= at) && account.next_report != NextReport::Requested {
                account.forget_credit();
            }
            if now >= account.coming.1 {
                account.coming.0 = 0;
            }
            if want.shape.class == Class::DisplacedActor {
                account.count_promised_actors(now);
            }
            // An actor has no reason to stay where it was made, but no reason to leave either.
            if total(*node).is_some_and(|total| is_in_bundle || total.covers(needs))
                && suits(*node)
                && overdue.is_none_or(|it| !it.is_for_good || account.has_unlent_room_for(needs))
                && !((account.reported.is_overflowing || account.reported.strain.is_cold) && may_wait_at_home)
                && !(account.reported.strain.is_crowded && may_wait_at_home && overdue.is_none())
                && !account.holds_back(want, overdue)
                && !(account.reported.strain.is_cramped && want.shape.class == Class::DisplacedActor)
                && !(want.shape.class == Class::Actor && self.displaced_actors.claim(now, &account.reported, needs))
                && (*node != asker || want.shape.class != Class::Task)
            {
                candidates.push(Candidate { node: *node, account, granted: 0 });
            }
        }
        // A node is given no CPUs to keep work off it, which an actor that asks for nothing should respect.
        let has_cpus = |candidate: &Candidate| total(candidate.node).is_some_and(|total| total.cpu > 0);
        if want.shape.class != Class::Task && *needs == Resources::default() && candidates.iter().any(has_cpus) {
            candidates.retain(has_cpus);
        }
        pass_over_laggards(&mut candidates, &want.shape);
        // Actors are dealt round the cells, or the first would be filled while others stayed empty.
        let is_dealt = want.shape.class != Class::Task && cells > 1;
        let count = if is_dealt { want.count.min(cell_size) } else { want.count };
        let left = fill(&mut candidates, want, count, is_dealt);
        match want.shape.class {
            _ if !want.may_queue => {}
            Class::Task => level(&mut candidates, (want, overdue), left, cells, asker_slots),
            Class::Actor | Class::DisplacedActor => {
                overdue.into_iter().for_each(|it| queue_behind_tasks(&mut candidates, want, it, left))
            }
        }
        candidates.retain(|candidate| candidate.granted > 0);
        self.displaced_actors.note(now, &want.shape);
        let life = match want.shape.class {
            Class::Task if want.may_queue => TASK_CREDIT_LIFETIME,
            Class::Task => LAST_MOVE_CREDIT_LIFETIME,
            Class::Actor | Class::DisplacedActor => CREDIT_LIFETIME,
        };
        for Candidate { node, account, granted } in &mut candidates {
            match account.next_report {
                // A bundle's work has few other places to go, and a full report lists every bundle.
                NextReport::NotDue if !is_in_bundle => account.next_report = NextReport::DueAt(now + REPORT_TIMEOUT),
                NextReport::DueAt(at) if now >= at => {
                    account.next_report = NextReport::Requested;
                    self.late_reporters.push(*node);
                }
                _ => {}
            }
            if let Some(spill_batch) = want.spill_batch {
                account.coming = (account.coming.0 + *granted, now + spill_batch.takes);
            }
            if want.shape.class == Class::DisplacedActor {
                account.promised = (account.expected.actors, now + ARRIVAL_TIME);
            }
            account.credit_ends_at = account.credit_ends_at.max(Some(now + life));
            account.granted_at = now;
            account.outlook.queued.extend(overdue.map(|it| (it.line, *granted)));
        }
        candidates.iter().map(|candidate| (candidate.node, candidate.granted)).collect()
    }
}

/// Without those that are offered to placement groups' work items alone.
fn unreserved(resources: &Resources, view: &View, node: NodeId) -> Resources {
    resources.among(view.members.get(&node).into_iter().flat_map(|member| member.info.resources.other.keys()))
}

struct Candidate<'a> {
    node: NodeId,
    account: &'a mut Account,
    granted: u32,
}

/// Leaves out the nodes on which work would be slow to start, if they are few, and another has room for it. Were they
/// many, as when a cluster starts, the rest would be swamped. A new actor can wait for a cold node, which it has for life.
fn pass_over_laggards(candidates: &mut Vec<Candidate>, shape: &Shape) {
    let lags = |it: &Candidate| {
        let Strain { is_cold, is_starved, .. } = it.account.reported.strain;
        is_starved || (is_cold && shape.class != Class::Actor)
    };
    let has_room = |it: &Candidate| match shape.class {
        Class::Task => it.account.reported.capacity.covers(&shape.resources),
        Class::Actor | Class::DisplacedActor => fits(&it.account.expected, shape),
    };
    let laggards = candidates.iter().filter(|it| lags(it)).count();
    if laggards > 0 && 2 * laggards <= candidates.len() && candidates.iter().any(|it| !lags(it) && has_room(it)) {
        candidates.retain(|it| !lags(it));
    }
}

fn fits(load: &Load, shape: &Shape) -> bool {
    match shape.class {
        Class::DisplacedActor => load.free.covers_other(&shape.resources),
        Class::Actor => load.has_vacancy_for(&shape.resources),
        Class::Task => load.free.covers(&shape.resources),
    }
}

/// Grants room that is free now. Returns how many work items are left. Reports lag behind a flood of actors, so when
/// those are dealt, each node gets one before the one that looks emptiest gets more.
fn fill(candidates: &mut [Candidate], want: &Want, mut left: u32, is_dealt: bool) -> u32 {
    let shape = &want.shape;
    // A core that a spill batch is about to take still looks free.
    let is_spoken_for = |account: &Account| {
        want.spill_batch.is_some_and(|it| {
            i64::from(account.coming.0.div_ceil(it.work_items.max(1))) * UNIT >= account.reported.free.cpu.max(1)
        })
    };
    // Tasks come and go too fast to place an actor by them.
    let crowding = |load: &Load| match shape.class {
        Class::Task => (load.strain.is_crowded.into(), Reverse(load.free.cpu)),
        Class::Actor | Class::DisplacedActor => (load.actors, Reverse(load.capacity.cpu)),
    };
    // Tasks that go to one node share packets and saves at both ends. Half of its room is left for other askers.
    let shares_a_trip = |Candidate { account, granted, .. }: &Candidate| {
        shape.class == Class::Task && *granted > 0 && 2 * account.expected.free.cpu > account.reported.free.cpu
    };
    while left > 0 {
        let roomy = candidates.iter_mut().filter(|it| fits(&it.account.expected, shape) && !is_spoken_for(it.account));
        // Equals take turns, or the first of them would get every small spillback.
        let Some(best) = roomy.min_by_key(|c| {
            (
                // Nothing else would keep one node from getting all the tasks that reserve no CPU.
                if shape.class == Class::Task && shape.resources.cpu == 0 { c.granted } else { 0 },
                !shares_a_trip(c),
                shape.class == Class::DisplacedActor && !c.account.has_cores_for(&shape.resources),
                is_dealt && c.granted > 0,
                crowding(&c.account.expected),
                c.granted,
                c.account.granted_at,
            )
        }) else {
            break;
        };
        let spill_batch = least_grant(want).min(left);
        (best.granted, left) = (best.granted + spill_batch, left - spill_batch);
        best.account.expected.queued += spill_batch - 1;
        best.account.expected.free.subtract(&shape.resources);
        best.account.credit.add(&shape.resources);
        best.account.expected.actors += u32::from(shape.class != Class::Task);
    }
    left
}

/// Grants actors room that only tasks are using, which may never be free for as long as it takes to report.
fn queue_behind_tasks(candidates: &mut [Candidate], want: &Want, overdue: Overdue, left: u32) {
    let cpu = if want.shape.class == Class::DisplacedActor { 0 } else { want.shape.resources.cpu };
    let needs = Resources { cpu, other: want.shape.resources.other.clone() };
    let waiting = |it: &Candidate| it.account.backlog_for(Some(overdue)) + it.granted;
    let room = |Load { capacity, strain, .. }: &Load| Resources {
        cpu: if cpu > 0 { capacity.cpu - strain.withheld_cpu } else { capacity.cpu },
        ..capacity.among(needs.other.keys())
    };
    for _ in 0..left {
        let roomy =
            candidates.iter_mut().filter(|it| u64::from(waiting(it)) < slots(&room(&it.account.reported), &needs));
        let crowding =
            |it: &&mut Candidate| (it.account.reported.actors + waiting(it), Reverse(it.account.reported.capacity.cpu));
        // Where tasks have lasted longest, they are least likely to end soon.
        let longest_task = |it: &Candidate| {
            it.account.outlook.lasting.iter().rfind(|(age, _)| *age < Duration::MAX).map_or(0, |(age, _)| age.as_secs())
        };
        let Some(best) = roomy.min_by_key(|it| (longest_task(it).checked_ilog2(), crowding(it))) else { break };
        best.granted += 1;
    }
}

/// Evens out queues, so that a node with a long one need not wait for a report to pass on each short task.
fn level(
    candidates: &mut [Candidate],
    (want, overdue): (&Want, Option<Overdue>),
    mut left: u32,
    cells: u64,
    asker_slots: u64,
) {
    let needs = &want.shape.resources;
    let loads = || candidates.iter().map(|candidate| &candidate.account.expected);
    let all_slots = asker_slots + loads().map(|load| slots(&load.capacity, needs)).sum::<u64>();
    let queued = candidates.iter().map(|candidate| u64::from(candidate.account.backlog_for(overdue))).sum::<u64>();
    // The other cells will be asked too. If this one took their shares, it would have to pass them on.
    let Some(even) = (u64::from(left) / cells + queued).checked_div(all_slots) else { return };
    let backlog = even.clamp(u64::from(asker_slots == 0), MAX_BACKLOG_PER_SLOT);
    // Nor may the asker end up with less than the others, or it would be the next to be topped up.
    left = left.saturating_sub((even * asker_slots).try_into().unwrap_or(u32::MAX));
    for Candidate { account, granted, .. } in candidates {
        let queued = account.backlog_for(overdue);
        let share = (backlog * slots(&account.expected.capacity, needs)) as u32;
        // Only a queue under half its share is topped up, or nodes would trade work items back and forth.
        if 2 * queued < share && left.min(share - queued) >= least_grant(want) {
            let more = left.min(share - queued);
            (*granted, account.expected.queued, left) = (*granted + more, account.backlog() + more, left - more);
        }
    }
}

fn least_grant(want: &Want) -> u32 {
    want.spill_batch.map_or(1, |spill_batch| spill_batch.work_items.max(1))
}

/// About how many such work items fit at once.
fn slots(have: &Resources, needs: &Resources) -> u64 {
    let by_cpu = have.cpu / if needs.cpu > 0 { needs.cpu } else { UNIT };
    let by_other = needs.other.iter().filter_map(|(name, need)| have.other.get(name)?.checked_div(*need));
    if have.covers(needs) { by_other.fold(by_cpu, i64::min).max(1) as u64 } else { 0 }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::SpillBatch;

    use super::*;

    /// Node 1 asks; each node has four CPUs, of which `free` are free.
    fn grant(global: &mut Global, now: Time, class: Class, count: u32) -> Vec<(u32, u32)> {
        let (total, want) = (
            Resources::cpus(4),
            Want {
                shape: Shape { class, constraints: Default::default(), resources: Resources::cpus(1) },
                count,
                may_queue: true,
                spill_batch: None,
            },
        );
        global
            .grant(now, NodeId(1), (&want, None), |_| Some(&total), |_| true)
            .into_iter()
            .map(|(node, n)| (node.0, n))
            .collect()
    }

    fn cluster(free: &[u32]) -> Global {
        let mut global = Global::default();
        for (node, free) in (1..).zip(free) {
            let load = Load { free: Resources::cpus(*free), capacity: Resources::cpus(4), ..Load::default() };
            global.handle_report(Time(0), NodeId(node), load, Outlook::default());
        }
        global
    }

    fn report_strain(global: &mut Global, node: u32, strain: Strain) {
        let load = Load { strain, ..global.nodes[&NodeId(node)].reported.clone() };
        global.handle_report(Time(0), NodeId(node), load, Outlook::default());
    }

    #[test]
    fn the_same_room_is_not_granted_twice_until_the_credit_lapses() {
        let mut global = cluster(&[0, 2, 0]);
        assert_eq!(grant(&mut global, Time(0), Class::Task, 3), [(2, 2)]);
        assert_eq!(grant(&mut global, Time(1), Class::Task, 3), []);
        assert_eq!(grant(&mut global, Time(0) + TASK_CREDIT_LIFETIME, Class::Task, 3), [(2, 2)]);
    }

    #[test]
    fn an_idle_node_that_falls_silent_is_soon_granted_no_more_until_it_reports() {
        let (mut global, at_ms) = (cluster(&[0, 1, 0]), |ms| Time(0) + Duration::from_millis(ms));
        let granted = (0..2_000).flat_map(|ms| grant(&mut global, at_ms(ms), Class::Task, 1)).count();
        assert!(granted < 2 * MAX_BACKLOG_PER_SLOT as usize, "{granted}");
        assert_eq!([global.poll_late_reporter(), global.poll_late_reporter()], [Some(NodeId(2)), None]);

        let load = global.nodes[&NodeId(2)].reported.clone();
        global.handle_report(at_ms(2_000), NodeId(2), load, Outlook::default());
        assert_eq!(grant(&mut global, at_ms(2_000), Class::Task, 1), [(2, 1)]);
    }

    #[test]
    fn a_few_tasks_go_to_one_node_but_take_only_half_of_its_room() {
        assert_eq!(grant(&mut cluster(&[0, 4, 4, 4]), Time(0), Class::Task, 3), [(2, 2), (3, 1)]);
    }

    #[test]
    fn tasks_that_reserve_no_cpu_are_dealt_round() {
        let shape = Shape { class: Class::Task, constraints: Default::default(), resources: Resources::default() };
        let (want, total) = (Want { shape, count: 6, may_queue: true, spill_batch: None }, Resources::cpus(4));
        let grants = cluster(&[0, 4, 1, 0]).grant(Time(0), NodeId(1), (&want, None), |_| Some(&total), |_| true);
        assert_eq!(grants, [2, 3, 4].map(|node| (NodeId(node), 2)));
    }

    #[test]
    fn a_long_queue_is_shared_with_busy_nodes() {
        assert_eq!(grant(&mut cluster(&[0, 0, 0]), Time(0), Class::Task, 120), [(2, 40), (3, 40)]);
    }

    #[test]
    fn one_cell_of_many_takes_only_its_share() {
        let mut global = cluster(&[4, 4, 4]);
        global.pool_size = 20;
        assert_eq!(grant(&mut global, Time(0), Class::Actor, 1000), [(1, 1), (2, 1), (3, 1)]);
        assert_eq!(grant(&mut global, Time(0), Class::Task, 100), [(2, 3), (3, 3)]);
        assert_eq!(grant(&mut global, Time(0), Class::Task, 120), [(2, 4), (3, 4)]);
    }

    #[test]
    fn brief_tasks_go_in_spill_batches_that_count_against_a_node_until_they_could_have_arrived() {
        let (mut global, total, takes) = (cluster(&[0, 1, 0]), Resources::cpus(4), Duration::from_millis(30));
        let shape = Shape { class: Class::Task, constraints: Default::default(), resources: Resources::cpus(1) };
        let want = Want { shape, count: 10, may_queue: true, spill_batch: Some(SpillBatch { work_items: 8, takes }) };
        let mut ask = |now| {
            let load = Load { free: Resources::cpus(1), capacity: total.clone(), ..Load::default() };
            global.handle_report(now, NodeId(2), load, Outlook::default());
            global.grant(now, NodeId(1), (&want, None), |_| Some(&total), |_| true)
        };
        assert_eq!(ask(Time(0)), [(NodeId(2), 8)]);
        assert_eq!(ask(Time(0) + takes / 2), []);
        assert_eq!(ask(Time(0) + takes), [(NodeId(2), 8)]);
    }

    #[test]
    fn a_node_that_is_passing_its_own_tasks_on_is_granted_to_nobody() {
        let mut global = cluster(&[0, 0, 0]);
        let (free, capacity) = (Resources::cpus(4), Resources::cpus(4));
        global.handle_report(
            Time(0),
            NodeId(2),
            Load { free, capacity, is_overflowing: true, ..Load::default() },
            Outlook::default(),
        );
        assert_eq!(grant(&mut global, Time(0), Class::Task, 40), [(3, 20)]);
    }

    #[test]
    fn a_crowded_node_is_not_taken_for_free() {
        let mut global = cluster(&[0, 4, 1]);
        report_strain(&mut global, 2, Strain { is_crowded: true, ..Strain::default() });
        assert_eq!(grant(&mut global, Time(0), Class::Task, 2), [(3, 1)]);
    }

    #[test]
    fn a_displaced_actor_goes_where_it_can_start_at_once_unless_few_nodes_are_fit() {
        for strain in [Strain { is_cold: true, ..Strain::default() }, Strain { is_starved: true, ..Strain::default() }]
        {
            let mut global = cluster(&[4, 4, 4]);
            report_strain(&mut global, 2, strain);
            assert_eq!(grant(&mut global, Time(0), Class::DisplacedActor, 4), [(1, 2), (3, 2)]);
            let mut global = cluster(&[4, 4, 4]);
            [2, 3].into_iter().for_each(|node| report_strain(&mut global, node, strain));
            assert_eq!(grant(&mut global, Time(0), Class::DisplacedActor, 3), [(1, 1), (2, 1), (3, 1)]);
        }
    }

    #[test]
    fn displaced_actors_count_against_their_nodes_before_any_report_shows_them() {
        let mut global = cluster(&[4, 4, 4]);
        global.nodes.get_mut(&NodeId(1)).unwrap().reported.actors = 1;
        (1..=3).for_each(|node| report_strain(&mut global, node, Strain::default()));
        assert_eq!(grant(&mut global, Time(0), Class::DisplacedActor, 2), [(2, 1), (3, 1)]);
        (1..=3).for_each(|node| report_strain(&mut global, node, Strain::default()));
        assert_eq!(grant(&mut global, Time(0), Class::DisplacedActor, 1), [(1, 1)]);
    }

    #[test]
    fn an_asker_keeps_its_own_share() {
        let granted = grant(&mut cluster(&[0, 0, 0]), Time(0), Class::Task, 36);
        assert_eq!(granted.iter().map(|(_, count)| count).sum::<u32>(), 24);
    }

    #[test]
    fn idle_nodes_take_turns() {
        let mut global = cluster(&[0, 4, 4, 4]);
        let granted = [1, 2, 3].map(|s| grant(&mut global, Time(0) + s * CREDIT_LIFETIME, Class::Task, 1));
        assert_eq!(granted, [[(2, 1)], [(3, 1)], [(4, 1)]]);
    }

    #[test]
    fn actors_are_spread_and_only_displaced_ones_go_to_full_nodes() {
        assert_eq!(grant(&mut cluster(&[4, 4, 4]), Time(0), Class::Actor, 6), [(1, 2), (2, 2), (3, 2)]);
        assert_eq!(grant(&mut cluster(&[0, 0]), Time(0), Class::Actor, 2), []);
        assert_eq!(grant(&mut cluster(&[0, 0]), Time(0), Class::DisplacedActor, 2), [(1, 1), (2, 1)]);
    }
}
