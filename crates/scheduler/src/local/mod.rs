//! One node's resources, and the work items that wait for them.

mod blocked;
mod crowd;
mod debts;
mod flow;
mod fullness;
mod level;
mod order;
mod pace;
mod queue;
mod recoveries;
mod rounding;
mod saving;
mod shares;
mod spill_targets;
mod spillback;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{
    BundleSlot, CallerId, Class, Duration, GroupId, Line, Load, Outlook, Resources, Shape, TaskId, Time, UNIT, Want,
    earliest,
};

use self::blocked::Blocked;
pub use self::blocked::BlockedPeriod;
use self::crowd::Crowd;
use self::fullness::Fullness;
pub use self::level::Function;
use self::order::Choice;
use self::pace::Pace;
pub use self::queue::Arrival;
use self::queue::Queue;
use self::recoveries::Recoveries;
pub use self::saving::max_wait_after;
use self::saving::{Claim, Claimant};
use self::shares::{Grant, Shares};
use self::spill_targets::SpillTargets;
use self::spillback::SpillbackMeter;
use crate::RunTime;
use crate::cost::{BULK_MOVE_WORK, Costs, LEAST_MOVE_TIME, fetch_time};
use crate::gpus::Gpus;

/// A work item that has been passed on twice waits this long for each further move, and goes only to an idle core.
const RELUCTANCE: Duration = Duration::from_secs(1);
/// A crowded node has many slots for brief tasks, and no processor time to spare for moving them. So they leave only
/// once they have waited this long.
const CROWDED_WAIT: Duration = Duration::from_millis(500);
/// A displaced actor that is only waiting for its turn to fill memory would have to wait on another node too.
const PACED_WAIT: Duration = Duration::from_secs(5);
/// Less steal than this is not worth moving an actor for. More than that is not believed.
const NOTABLE_STEAL_PERCENT: u32 = 25;
const MOST_STEAL_PERCENT: u32 = 90;
const MOST_CORES_FOR_BATCHES: f32 = 2.0;
/// A report lists what tasks hold once they have run for this long.
pub(crate) const LASTING: Duration = Duration::from_millis(50);
/// How many queues a report names. They are the longest.
const MAX_REPORTED_LINES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mobility {
    Pinned,
    /// Leaves only if actors hold what it needs.
    Settled,
    /// Leaves if it has to wait long.
    Reluctant,
    /// Leaves if it has to wait.
    Free,
    /// The same, but it is brief and another node's spillback, so it gives way for a moment. Were a node's own brief
    /// tasks to wait behind a spill batch, they would soon spill back in their turn.
    ForwardedTask,
    /// Free, and so brief that it may overcommit a node whose cores are all held by actors.
    OversubscribedTask,
}

/// The work items of one queue have one shape, one mobility and one program.
type Key = (Shape, Mobility, CallerId);

/// One program's work items that are to be passed on.
#[derive(Clone)]
pub struct Surplus {
    pub want: Want,
    pub program: CallerId,
    pub since: Time,
    /// See [`upwell_protocol::Overdue`] for these.
    pub must_leave: bool,
    pub is_for_good: bool,
    /// Their node is saving up for them, so they leave only for room that is there already.
    pub is_saved_for: bool,
}

pub struct Local {
    load: Load,
    /// See [`Outlook::on_loan`].
    pub on_loan: Resources,
    gpus: Gpus,
    queues: BTreeMap<Key, Queue>,
    shares: Shares,
    /// The CPU that is owed to each displaced actor.
    debts: BTreeMap<TaskId, i64>,
    /// The same for a parked job's actors, once that goes on.
    lent_by_actors: BTreeMap<TaskId, i64>,
    /// Those with debts that cannot be moved.
    staying: BTreeSet<TaskId>,
    is_machine_missing: bool,
    claims: BTreeMap<Claimant, Claim>,
    /// The claims are not reviewed before this.
    look_at: Time,
    /// When to see whether a work item that was kept out of saved room may backfill it.
    retry_at: Option<Time>,
    blocked: Blocked,
    pace: Pace,
    recoveries: Recoveries,
    crowd: Crowd,
    fullness: Fullness,
    actors: u32,
    /// Zero unless it is notable.
    stolen_percent: u32,
    unstaffed: usize,
    next_starved_turn: Time,
    costs: Costs,
    spillback: SpillbackMeter,
    spill_targets: SpillTargets,
    /// Of the latest task of this node's own whose function was known.
    last_run_time: RunTime,
}

fn is_coreless(shape: &Shape) -> bool {
    shape.class == Class::Task && shape.resources.cpu == 0 && shape.constraints.bundle_slot.is_none()
}

impl Local {
    pub fn new(total: Resources) -> Self {
        let gpus = Gpus::new(total.gpus());
        let cores = (total.cpu / UNIT).max(0) as u32;
        let (blocked, pace) = (Blocked::new(cores), Pace::new(cores));
        let load = Load { free: total.clone(), capacity: total, ..Load::default() };
        let (queues, next_starved_turn, costs, spillback, spill_targets, last_run_time) = Default::default();
        Local {
            load,
            on_loan: Resources::default(),
            gpus,
            queues,
            shares: Shares::default(),
            debts: BTreeMap::new(),
            lent_by_actors: BTreeMap::new(),
            staying: BTreeSet::new(),
            is_machine_missing: false,
            claims: BTreeMap::new(),
            look_at: Time(0),
            retry_at: None,
            blocked,
            pace,
            recoveries: Recoveries::default(),
            crowd: Crowd::new(cores),
            fullness: Fullness::new(cores),
            actors: 0,
            stolen_percent: 0,
            unstaffed: 0,
            next_starved_turn,
            costs,
            spillback,
            spill_targets,
            last_run_time,
        }
    }

    pub fn load(&self) -> &Load {
        &self.load
    }

    pub(crate) fn load_mut(&mut self) -> &mut Load {
        &mut self.load
    }

    /// Tells how slow the network and the disks are, and so what moving a work item costs.
    pub fn set_save_time(&mut self, save_time: Duration) {
        self.costs = Costs { save_time };
    }

    /// Tells how many started work items are waiting for a worker.
    pub fn set_unstaffed(&mut self, count: usize) {
        self.unstaffed = count;
    }

    /// An actor's call has ended, and took so much processor time.
    pub fn note_actors_work(&mut self, work: Duration) {
        self.crowd.note_work(work);
    }

    /// Call in every turn. `count_busy` says how many actors are in a call.
    pub fn poll_crowd(&mut self, now: Time, count_busy: impl FnOnce() -> usize) {
        self.crowd.poll(now, count_busy);
    }

    /// Call in every turn, once all has started that can.
    pub fn poll_fullness(&mut self, now: Time) {
        let (free, all) = (self.load.free.cpu, self.load.capacity.cpu);
        self.fullness.poll(now, (1.0 - free as f32 / all.max(1) as f32).clamp(0.0, 1.0));
        self.load.strain.is_crowded = self.crowd.extra_cpu > 0 || self.fullness.is_full;
    }

    /// Whether its own tasks leave no time for those of other nodes.
    pub fn is_full(&self) -> bool {
        self.fullness.is_full
    }

    /// A full node that is this small has no core for its own loop. A larger one would delay many to disturb few.
    pub fn wants_batches(&self) -> bool {
        self.is_full() && self.crowd.cores <= MOST_CORES_FOR_BATCHES
    }

    /// Tells how much of the machine's memory displaced actors may take.
    pub fn set_room_for_recoveries(&mut self, spare_bytes: u64) {
        self.recoveries.set_spare_bytes(spare_bytes);
    }

    /// Whether the machine's memory keeps displaced actors waiting, here or elsewhere.
    pub fn turns_recoveries_away(&self) -> bool {
        let has_any = || self.queues.keys().any(|(shape, ..)| shape.class == Class::DisplacedActor);
        self.recoveries.is_cramped() && (self.is_machine_missing || has_any())
    }

    /// Tells how much of the cores' time goes to other virtual machines.
    pub fn set_steal(&mut self, percent: u8) {
        let least = if self.is_robbed() { NOTABLE_STEAL_PERCENT / 2 } else { NOTABLE_STEAL_PERCENT };
        self.stolen_percent = Some(percent.into()).filter(|it| *it >= least).unwrap_or(0).min(MOST_STEAL_PERCENT);
        self.count_actors(self.actors);
    }

    /// Whether much of it does.
    pub fn is_robbed(&self) -> bool {
        self.stolen_percent > 0
    }

    fn count_actors(&mut self, actors: u32) {
        (self.actors, self.load.actors) = (actors, actors * 100 / (100 - self.stolen_percent));
    }

    /// How many cores the node has, if it is crowded.
    pub fn crowded_cores(&self) -> Option<usize> {
        (self.crowd.extra_cpu > 0).then_some(self.crowd.cores as usize)
    }

    /// Whether these tasks have the extra slots of a crowded node.
    fn joins_crowd(&self, (shape, ..): &Key, queue: &Queue) -> bool {
        self.crowd.extra_cpu > 0
            && shape.class == Class::Task
            && (1..=UNIT.min(self.load.capacity.cpu)).contains(&shape.resources.cpu)
            && queue.fits_in_a_time_slice()
    }

    /// Tells whether a work item would have to wait long for a worker.
    pub fn set_cold(&mut self, is_cold: bool) {
        self.load.strain.is_cold = is_cold;
    }

    pub fn move_time(&self) -> Duration {
        self.costs.move_time()
    }

    /// Those that actors do not hold, or else one.
    fn task_cores(&self) -> u32 {
        (self.load.capacity.cpu / UNIT).max(1) as u32
    }

    /// Whether work items are waiting that take less time than a shard message does.
    pub fn has_brief_queue(&self) -> bool {
        self.queues
            .iter()
            .any(|((_, mobility, _), queue)| *mobility == Mobility::ForwardedTask || queue.is_dear_to_move(self.costs))
    }

    /// Whether all that waits here will have run before a task from elsewhere could arrive.
    pub fn is_calm(&self) -> bool {
        self.queues.iter().all(|(key @ (_, mobility, _), queue)| match mobility {
            _ if self.joins_crowd(key, queue) => true,
            Mobility::ForwardedTask => queue.is_short_visit(self.costs, self.task_cores()),
            _ => queue.is_short(self.costs, self.task_cores()),
        })
    }

    /// The devices of a work item that has started.
    pub fn gpus_of(&self, work_item: TaskId) -> Vec<u32> {
        self.gpus.of(work_item)
    }

    /// Gives a work item these devices for its own, if they have room. Returns all of the node's, and first the work
    /// item's.
    pub fn exchange_gpus(&mut self, work_item: TaskId, wanted: &[u32]) -> Vec<u32> {
        self.gpus.exchange(work_item, wanted);
        let own = self.gpus.of(work_item);
        own.iter().copied().chain(self.gpus.devices().filter(|device| !own.contains(device))).collect()
    }

    pub fn push(&mut self, now: Time, mut arrival: Arrival, mobility: Mobility) {
        arrival.run_time = self.assume(arrival.run_time, &arrival.shape);
        if arrival.shape.resources.cpu > 0 && mobility != Mobility::Reluctant {
            self.fullness.note_own();
        }
        self.enqueue(now, arrival, mobility, false);
    }

    /// For a work item that another node has passed on, and that is still [`Mobility::Free`].
    pub fn push_forwarded_task(&mut self, now: Time, arrival: Arrival) {
        let is_brief = arrival.run_time.usual >= BULK_MOVE_WORK && self.costs.outweigh(arrival.run_time.quick);
        self.enqueue(now, arrival, if is_brief { Mobility::ForwardedTask } else { Mobility::Free }, true);
    }

    fn enqueue(&mut self, now: Time, arrival: Arrival, mobility: Mobility, is_forwarded_task: bool) {
        let Arrival { work_item, program, shape, function, depth, run_time, fetched_bytes } = arrival;
        let queue = self.queue_for(now, work_item, (shape, mobility, program), run_time);
        queue.has_forwarded_tasks = is_forwarded_task;
        queue.refetch_time = fetch_time(fetched_bytes).min(RELUCTANCE);
        queue.note_run_time(run_time);
        queue.admit(depth).push(now, work_item, function);
        self.load.queued += 1;
    }

    fn queue_for(&mut self, now: Time, work_item: TaskId, mut key: Key, run_time: RunTime) -> &mut Queue {
        let asked = self.rounded(&key).map(|rounded| std::mem::replace(&mut key.0, rounded).resources);
        let queue = self.queues.entry(key).or_insert_with(|| Queue::new(now, run_time));
        if let Some(asked) = asked {
            queue.least = Some(queue.least.as_ref().unwrap_or(&asked).clone().at_most(&asked));
            queue.asked.insert(work_item, asked);
        }
        queue
    }

    /// Whether the work item has been given its resources.
    pub fn has_started(&self, work_item: TaskId) -> bool {
        self.shares.grant(work_item).is_some()
    }

    /// The shape of a work item that has started, with what it holds.
    pub fn taken_by(&self, work_item: TaskId) -> Option<&Shape> {
        self.shares.grant(work_item).map(|grant| &grant.taken)
    }

    /// The next work item that can start. It has its resources until [`Local::stop`].
    pub fn start(&mut self, now: Time) -> Option<TaskId> {
        self.start_from(now, 0)
    }

    /// The same, on the CPU of a task at this depth that is polling. It may be waiting for a deeper work item, so such
    /// a one starts even if the node is overcommitted.
    pub fn start_on_loan(&mut self, now: Time, lender: TaskId, depth: u32) -> Option<TaskId> {
        let debt = (-self.load.free.cpu).max(0);
        self.set_lent(lender, true);
        self.load.free.cpu += debt;
        let deeper = self.start_from(now, depth.saturating_add(1));
        self.load.free.cpu -= debt;
        let started = deeper.or_else(|| self.start(now));
        self.set_lent(lender, false);
        started
    }

    fn start_from(&mut self, now: Time, least_depth: u32) -> Option<TaskId> {
        let Choice { key, end, backfills_until } = self.choose(now, least_depth)?;
        let (work_item, asked) = self.pop_with(&key, |queue| {
            queue.served_at = now;
            queue.pop_next(now, end)
        })?;
        self.note_served(&key);
        self.spillback.note_started();
        self.fullness.note_started();
        let (mut taken, _, program) = key;
        taken.resources = asked.unwrap_or(taken.resources);
        if taken.class == Class::DisplacedActor {
            self.recoveries.note_started(now);
            taken.resources.cpu = self.borrow_cpu(work_item, taken.resources.cpu);
        }
        self.load.free.subtract(&taken.resources);
        self.load.note_change(&taken.resources);
        self.gpus.take(work_item, taken.constraints.bundle_slot, taken.gpus());
        if taken.class != Class::Task {
            self.load.capacity.subtract(&taken.resources);
            self.count_actors(self.actors + 1);
        }
        self.shares.insert(work_item, Grant { taken, program, since: now, is_lent: false, backfills_until });
        Some(work_item)
    }

    /// Takes a program's next work item of this shape if it is `wanted`, to run on what another work item has taken.
    pub fn take_next(&mut self, shape: &Shape, program: CallerId, wanted: impl Fn(TaskId) -> bool) -> Option<TaskId> {
        let mut alike =
            self.queues.iter_mut().filter(|(key, queue)| key.2 == program && key.0 == *shape && queue.asked.is_empty());
        let (work_item, emptied) =
            alike.find_map(|(key, queue)| Some((queue.pop_if(&wanted)?, (queue.len == 0).then(|| key.clone()))))?;
        self.spillback.note_started();
        self.fullness.note_started();
        self.load.queued -= 1;
        emptied.inspect(|key| _ = self.remove_queue(key));
        Some(work_item)
    }

    /// Returns a work item that was taken to the head of its queue.
    pub fn put_back(&mut self, now: Time, arrival: Arrival, mobility: Mobility) {
        let Arrival { work_item, program, shape, function, depth, .. } = arrival;
        let queue = self.queue_for(now, work_item, (shape, mobility, program), RunTime::default());
        queue.admit(depth).put_back(now, work_item, function);
        self.load.queued += 1;
    }

    /// Gives `next` all that `task` had taken.
    pub fn pass_on(&mut self, task: TaskId, next: TaskId) {
        self.shares.pass_on(task, next);
    }

    /// The queued work items for each core that tasks have.
    pub fn even_share(&self) -> usize {
        self.load.queued.div_ceil(self.task_cores()) as usize
    }

    /// The task has run to its end.
    pub fn note_finished(&mut self, now: Time, task: TaskId) {
        self.shares.note_finished(now, task);
    }

    /// Takes back the work item's resources, if it has any.
    pub fn stop(&mut self, work_item: TaskId) {
        let Some(taken) = self.shares.remove(work_item) else { return };
        if is_coreless(&taken) {
            self.pace.note_stopped();
        }
        self.gpus.give_back(work_item);
        self.load.free.add(&taken.resources);
        self.load.note_change(&taken.resources);
        if taken.class != Class::Task {
            self.load.capacity.add(&taken.resources);
            self.count_actors(self.actors - 1);
            self.settle_debts(work_item);
        }
        if taken.constraints.bundle_slot.is_some() {
            self.load.drop_zeros(&taken.resources);
        }
    }

    /// Sets all of these bundles aside, or none.
    pub fn reserve<'a>(
        &mut self,
        group: GroupId,
        bundles: impl Iterator<Item = (BundleSlot, &'a Resources)> + Clone,
    ) -> bool {
        let mut all = Resources::default();
        bundles.clone().for_each(|(_, resources)| all.add(resources));
        if !self.has_room_for_group(group, &all)
            || !bundles.clone().all(|(bundle_slot, it)| self.gpus.reserve(bundle_slot, it.gpus()))
        {
            bundles.for_each(|(bundle_slot, _)| self.gpus.release(bundle_slot));
            return false;
        }
        let overtaken = self.queues.iter().filter(|(key, queue)| !queue.has_claim && !self.has_room_for(key, queue));
        let overtaken = Vec::from_iter(overtaken.map(|(key, _)| key.clone()));
        overtaken.into_iter().for_each(|key| self.note_overtaken(self.shares.now, key));
        bundles.for_each(|(bundle_slot, resources)| self.shares.reserve(bundle_slot, resources));
        self.claims.remove(&Claimant::Group(group));
        self.load.shrink(&all);
        true
    }

    /// Lets work items into bundles that were reserved.
    pub fn open<'a>(&mut self, bundles: impl Iterator<Item = (BundleSlot, &'a Resources)>) {
        for (bundle_slot, resources) in bundles {
            self.shares.open(bundle_slot);
            self.load.grow(&bundle_slot.supply(resources));
        }
    }

    pub fn release<'a>(&mut self, bundles: impl Iterator<Item = (BundleSlot, &'a Resources)>, were_open: bool) {
        for (bundle_slot, resources) in bundles {
            self.gpus.release(bundle_slot);
            self.shares.release(bundle_slot, were_open);
            self.load.grow(resources);
            if were_open {
                let supply = bundle_slot.supply(resources);
                self.load.shrink(&supply);
                self.load.drop_zeros(&supply);
            }
        }
    }

    /// When a work item that fits, but is kept waiting, may start after all.
    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.blocked.deadline(),
            self.pace.deadline(),
            self.recoveries.deadline(),
            self.retry_at,
            self.saving_ends_at(),
            self.fullness.deadline(),
        ])
    }

    /// A blocked task lends out its CPU.
    pub fn block(&mut self, task: TaskId, depth: u32) -> BlockedPeriod {
        if is_coreless(self.set_lent(task, true)) {
            self.pace.note_stopped();
        }
        self.blocked.add(depth)
    }

    /// It takes the CPU back at once, even if that overcommits the node: it has done part of its work already.
    pub fn unblock(&mut self, task: TaskId, blocked_period: BlockedPeriod) {
        self.blocked.remove(blocked_period);
        self.set_lent(task, false);
    }

    /// Returns what the task has taken.
    fn set_lent(&mut self, task: TaskId, is_lent: bool) -> &Shape {
        let (grant, cpu) = self.shares.set_lent(task, is_lent);
        match is_lent {
            true => self.load.free.add(&cpu),
            false => self.load.free.subtract(&cpu),
        }
        self.load.note_change(&cpu);
        &grant.taken
    }

    pub fn outlook(&self, now: Time) -> Outlook {
        let mut queues = Vec::from_iter(&self.queues);
        if queues.len() > MAX_REPORTED_LINES {
            queues.select_nth_unstable_by_key(MAX_REPORTED_LINES, |(_, queue)| std::cmp::Reverse(queue.len));
            queues.truncate(MAX_REPORTED_LINES);
        }
        let queued = queues.into_iter().map(|((shape, _, program), queue)| (Line::of(*program, shape), queue.len));
        Outlook { queued: queued.collect(), lasting: self.shares.lasting(now, LASTING), on_loan: self.on_loan.clone() }
    }

    /// Whether this is a task that lacks only CPU, and cannot have it until an actor ends.
    pub fn shuts_out(&self, shape: &Shape) -> bool {
        shape.class == Class::Task && shape.resources.other.is_empty() && shape.resources.cpu > self.load.capacity.cpu
    }

    fn movable(&self) -> impl Iterator<Item = (&Key, &Queue, Time)> {
        self.queues.iter().filter_map(|(key @ (shape, mobility, _), queue)| {
            let since = queue.shallowest_since();
            let at = match mobility {
                Mobility::Pinned => return None,
                Mobility::OversubscribedTask => since + LEAST_MOVE_TIME,
                _ if !self.load.capacity.covers(&shape.resources) => return Some((key, queue, since)),
                Mobility::Settled => return None,
                _ if shape.class == Class::DisplacedActor && self.recoveries.is_pacing() => since + PACED_WAIT,
                Mobility::Reluctant => since + RELUCTANCE,
                _ if self.joins_crowd(key, queue) => since + CROWDED_WAIT,
                Mobility::ForwardedTask => queue.visit_ends_at(self.costs, self.task_cores()),
                Mobility::Free => self.asks_at(key, queue, queue.overflows_at(self.costs, self.task_cores())),
            };
            Some((key, queue, at.max(since + queue.refetch_time)))
        })
    }

    /// When there will first be a work item to pass on.
    pub fn surplus_at(&self) -> Option<Time> {
        self.movable().map(|(_, _, at)| at).min()
    }

    pub fn surplus(&self, now: Time) -> impl Iterator<Item = Surplus> {
        let due = self.movable().filter(move |(_, _, at)| *at <= now);
        due.map(|(key, queue, _)| Surplus {
            want: self.want(key, queue),
            program: key.2,
            since: queue.shallowest_since(),
            is_for_good: false,
            is_saved_for: queue.has_claim && self.queues_saved_for().any(|(other, _)| other == key),
            must_leave: !self.load.capacity.covers(&key.0.resources),
        })
    }

    fn want(&self, key: &Key, queue: &Queue) -> Want {
        let (spill_batch, beyond_spill_targets) = (
            self.spill_batch(key, queue),
            queue.len.saturating_sub(self.left_to_spill_targets(key, queue).unwrap_or(0)),
        );
        let count =
            beyond_spill_targets.max(spill_batch.map_or(0, |spill_batch| spill_batch.work_items)).min(queue.len);
        Want { shape: key.0.clone(), count, may_queue: self.may_queue(key, queue), spill_batch }
    }

    fn may_queue(&self, (shape, mobility, _): &Key, queue: &Queue) -> bool {
        (shape.class == Class::Task && *mobility != Mobility::Reluctant && !queue.has_forwarded_tasks)
            || !self.load.capacity.covers(&shape.resources)
    }

    /// Gives up a work item of the kind that credit was asked for, if one is still waiting.
    pub fn surrender(&mut self, now: Time, want: &Want, program: CallerId) -> Option<TaskId> {
        let is_willing = |key: &Key, queue: &Queue, at| {
            let would_stay = self.joins_crowd(key, queue) || queue.is_worth_keeping(self.costs, self.task_cores());
            at <= now || (key.1 == Mobility::Free && !would_stay)
        };
        let mut alike = self.movable().filter(|(key, queue, _)| {
            key.2 == program && key.0 == want.shape && (!want.may_queue || self.may_queue(key, queue))
        });
        let key = alike.find(|(key, queue, at)| is_willing(key, queue, *at))?.0.clone();
        drop(alike);
        self.spillback.note_passed();
        self.pop_with(&key, Queue::pop_shallowest).map(|(work_item, _)| work_item)
    }

    /// Gives up every waiting work item that could run elsewhere.
    pub fn surrender_all(&mut self) -> Vec<TaskId> {
        self.surrender_where(|_, mobility| mobility != Mobility::Pinned)
    }

    pub fn surrender_where(&mut self, unwanted: impl Fn(&Shape, Mobility) -> bool) -> Vec<TaskId> {
        self.surrender_queues(
            self.queues.keys().filter(|(shape, mobility, _)| unwanted(shape, *mobility)).cloned().collect(),
        )
    }

    fn surrender_queues(&mut self, keys: Vec<Key>) -> Vec<TaskId> {
        let work_items: Vec<_> = keys.iter().flat_map(|key| self.remove_queue(key).into_work_items()).collect();
        self.load.queued -= work_items.len() as u32;
        work_items
    }

    /// With what it has asked for, if that is less than the key says.
    fn pop_with(
        &mut self,
        key: &Key,
        pop: impl FnOnce(&mut Queue) -> Option<TaskId>,
    ) -> Option<(TaskId, Option<Resources>)> {
        let queue = self.queues.get_mut(key)?;
        let work_item = pop(queue)?;
        let asked = queue.asked.remove(&work_item);
        if queue.len == 0 {
            self.remove_queue(key);
        }
        self.load.queued -= 1;
        Some((work_item, asked))
    }

    fn remove_queue(&mut self, key: &Key) -> Queue {
        let (key, queue) = self.queues.remove_entry(key).expect("it was just found");
        if queue.has_claim {
            self.claims.remove(&Claimant::Queue(key));
        }
        queue
    }
}
