//! One node's resources, and the jobs that wait for them.

mod blocked;
mod flow;
mod helpers;
mod overflow;
mod pace;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use upwell_protocol::{Class, Duration, Load, Resources, Seat, Shape, TaskId, Time, UNIT, Want, earliest};

use self::blocked::Blocked;
pub use self::blocked::Spell;
use self::helpers::Helpers;
use self::overflow::OverflowMeter;
use self::pace::Pace;
use self::queue::{Arrival, End, Queue};
use crate::RunTime;
use crate::cost::{BULK_MOVE_WORK, Costs, LEAST_MOVE_TIME};
use crate::gpus::Gpus;

/// Jobs that have been passed on twice stay, unless none has started for this long.
/// They must not starve beside idle cores.
const RELUCTANCE: Duration = Duration::from_secs(1);
/// Deep jobs go first, so the shallowest would starve on a busy node without a turn of its own after this long...
const STARVATION: Duration = Duration::from_millis(100);
/// ...and each such turn may leave one more parent blocked, so they are rationed.
const STARVED_TURN_GAP: Duration = Duration::from_millis(10);
/// How far [`Mobility::Guest`]s may overcommit a node.
const GUEST_CPU: i64 = 2 * UNIT;
/// A task that asks for no CPU always fits, so it stays queued while this many jobs lack a worker. Otherwise a whole tree
/// of them would start, each in a process, before any was blocked.
const MAX_UNSTAFFED: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mobility {
    Pinned,
    /// Leaves only if actors hold what it needs.
    Settled,
    /// Leaves if it has to wait long.
    Reluctant,
    /// Leaves if it has to wait.
    Free,
    /// The same, but it is brief and another node's overflow, so it gives way for a moment. Were a node's own brief tasks
    /// to wait behind a parcel, they would soon overflow in their turn.
    Visitor,
    /// Free, and so brief that it may overcommit a node whose cores are all held by actors.
    Guest,
}

pub struct Local {
    load: Load,
    gpus: Gpus,
    queues: BTreeMap<(Shape, Mobility), Queue>,
    blocked: Blocked,
    pace: Pace,
    unstaffed: usize,
    next_starved_turn: Time,
    costs: Costs,
    overflow: OverflowMeter,
    helpers: Helpers,
    /// Of the latest task of this node's own whose function was known.
    last_run_time: RunTime,
}

fn is_coreless(shape: &Shape) -> bool {
    shape.class == Class::Task && shape.resources.cpu == 0 && shape.terms.seat.is_none()
}

impl Local {
    pub fn new(total: Resources) -> Self {
        let gpus = Gpus::new(total.gpus());
        let cores = (total.cpu / UNIT).max(0) as u32;
        let (blocked, pace) = (Blocked::new(cores), Pace::new(cores));
        let load = Load { free: total.clone(), capacity: total, ..Load::default() };
        let (queues, next_starved_turn, costs, overflow, helpers, last_run_time) = Default::default();
        Local {
            load,
            gpus,
            queues,
            blocked,
            pace,
            unstaffed: 0,
            next_starved_turn,
            costs,
            overflow,
            helpers,
            last_run_time,
        }
    }

    pub fn load(&self) -> &Load {
        &self.load
    }

    /// Tells how slow the network and the disks are, and so what moving a job costs.
    pub fn set_save_time(&mut self, save_time: Duration) {
        self.costs = Costs { save_time };
    }

    /// Tells how many started jobs are waiting for a worker.
    pub fn set_unstaffed(&mut self, count: usize) {
        self.unstaffed = count;
    }

    pub fn move_time(&self) -> Duration {
        self.costs.move_time()
    }

    /// Those that actors do not hold, or else one.
    fn task_cores(&self) -> u32 {
        (self.load.capacity.cpu / UNIT).max(1) as u32
    }

    /// Whether jobs are waiting that take less time than a letter does.
    pub fn has_brief_queue(&self) -> bool {
        self.queues
            .iter()
            .any(|((_, mobility), queue)| *mobility == Mobility::Visitor || queue.is_dear_to_move(self.costs))
    }

    /// Whether all that waits here will have run before a task from elsewhere could arrive.
    pub fn is_calm(&self) -> bool {
        self.queues.iter().all(|((_, mobility), queue)| match mobility {
            Mobility::Visitor => queue.is_short_visit(self.costs, self.task_cores()),
            _ => queue.is_short(self.costs, self.task_cores()),
        })
    }

    /// The devices of a job that has started.
    pub fn gpus_of(&self, job: TaskId) -> Vec<u32> {
        self.gpus.of(job)
    }

    /// Gives a job these devices for its own, if they have room. Returns all of the node's, and first the job's.
    pub fn exchange_gpus(&mut self, job: TaskId, wanted: &[u32]) -> Vec<u32> {
        self.gpus.exchange(job, wanted);
        let own = self.gpus.of(job);
        own.iter().copied().chain(self.gpus.devices().filter(|device| !own.contains(device))).collect()
    }

    pub fn push(
        &mut self,
        now: Time,
        job: TaskId,
        shape: Shape,
        depth: u16,
        mobility: Mobility,
        run_time: impl Into<RunTime>,
    ) {
        let run_time = self.assume(run_time.into(), &shape);
        self.enqueue(now, (shape, mobility), Arrival { job, depth, run_time, is_visitor: false });
    }

    /// For a job that another node has passed on, and that is still [`Mobility::Free`].
    pub fn push_visitor(&mut self, now: Time, job: TaskId, shape: Shape, depth: u16, run_time: impl Into<RunTime>) {
        let run_time = run_time.into();
        let mobility = if run_time.usual >= BULK_MOVE_WORK && self.costs.outweigh(run_time.quick) {
            Mobility::Visitor
        } else {
            Mobility::Free
        };
        self.enqueue(now, (shape, mobility), Arrival { job, depth, run_time, is_visitor: true });
    }

    fn enqueue(&mut self, now: Time, key: (Shape, Mobility), arrival: Arrival) {
        self.queues.entry(key).or_insert_with(|| Queue::new(arrival.run_time)).push(now, arrival);
        self.load.queued += 1;
    }

    /// The next job that can start, and what has been taken for it.
    pub fn start(&mut self, now: Time) -> Option<(TaskId, Shape)> {
        self.start_from(now, 0)
    }

    /// The same, on the CPU of a task at this depth that is polling. It may be waiting for a deeper job, so such a one
    /// starts even if the node is overcommitted.
    pub fn start_on_loan(&mut self, now: Time, lender: &Shape, depth: u16) -> Option<(TaskId, Shape)> {
        let debt = (-self.load.free.cpu).max(0);
        self.lend(lender, 1);
        self.load.free.cpu += debt;
        let deeper = self.start_from(now, depth.saturating_add(1));
        self.load.free.cpu -= debt;
        let started = deeper.or_else(|| self.start(now));
        self.lend(lender, -1);
        started
    }

    fn start_from(&mut self, now: Time, least_depth: u16) -> Option<(TaskId, Shape)> {
        self.pace.poll(now);
        let are_enough_starting = self.unstaffed >= MAX_UNSTAFFED || self.pace.is_full();
        let fits = |(shape, mobility): &(Shape, Mobility)| match shape.class {
            Class::Task if are_enough_starting && is_coreless(shape) => false,
            Class::Task if *mobility == Mobility::Guest => shape.resources.cpu <= self.load.free.cpu + GUEST_CPU,
            Class::DisplacedActor => self.load.free.covers_other(&shape.resources),
            Class::Actor | Class::Task => self.load.free.covers(&shape.resources),
        };
        let has_gpus = |shape: &Shape| self.gpus.has_room_for(shape.terms.seat, shape.gpus());
        let is_deep_enough = |queue: &Queue| queue.depth_at(End::Deepest) >= least_depth;
        let mut startable =
            self.queues.iter().filter(|(key, queue)| fits(key) && has_gpus(&key.0) && is_deep_enough(queue));
        self.blocked.poll(now);
        let is_held_back = |key: &(Shape, Mobility), end| {
            key.0.class == Class::Task && self.blocked.holds_back(self.queues[key].depth_at(end))
        };
        let Some((first, _)) = startable.clone().find(|(key, _)| !is_held_back(key, End::Deepest)) else {
            let depth = startable.next()?.1.depth_at(End::Deepest);
            self.blocked.note_held(now, depth);
            return None;
        };
        let is_starved = |((shape, _), queue): &(&(Shape, Mobility), &Queue)| {
            now - queue.shallowest_since() >= STARVATION && shape.terms.priority == first.0.terms.priority
        };
        let starved = (least_depth == 0 && now >= self.next_starved_turn).then(|| startable.find(is_starved)).flatten();
        let has_given_way = |((shape, mobility), queue): &(&(Shape, Mobility), &Queue)| {
            *mobility == Mobility::Visitor
                && *shape == first.0
                && now - queue.shallowest_since() >= self.costs.move_time() / 2
        };
        let first = self
            .queues
            .iter()
            .find(has_given_way)
            .filter(|_| least_depth == 0 && first.1 == Mobility::Free)
            .map_or(first, |(key, _)| key);
        let (key, end) = starved.map_or((first, End::Deepest), |(key, _)| (key, End::Shallowest));
        let key = key.clone();
        if end == End::Shallowest {
            let gap = if is_held_back(&key, end) { self.blocked.patience() } else { STARVED_TURN_GAP };
            self.next_starved_turn = now + gap;
        } else if key.0.class == Class::Task {
            self.blocked.note_started(self.queues[&key].depth_at(end));
        }
        if is_coreless(&key.0) {
            self.pace.note_started(now, self.queues[&key].depth_at(end));
        }
        self.queues.get_mut(&key)?.served_at = now;
        let job = self.pop(&key, end)?;
        self.overflow.note_started();
        let (mut taken, _) = key;
        if taken.class == Class::DisplacedActor {
            // Tasks keep a core, or a run that filled its cluster would stop for good on losing a machine.
            taken.resources.cpu = taken.resources.cpu.min(self.load.capacity.cpu - UNIT).max(0);
        }
        self.load.free.subtract(&taken.resources);
        self.load.note_change(&taken.resources);
        self.gpus.take(job, taken.terms.seat, taken.gpus());
        if taken.class != Class::Task {
            self.load.capacity.subtract(&taken.resources);
            self.load.actors += 1;
        }
        Some((job, taken))
    }

    /// Takes the next job of this shape if it is `wanted`, to run on what another job has taken.
    pub fn take_next(&mut self, shape: &Shape, wanted: impl Fn(TaskId) -> bool) -> Option<TaskId> {
        let mut alike = self.queues.iter().filter(|((queued, _), _)| queued == shape);
        let key = alike.find(|(_, queue)| wanted(queue.deepest()))?.0.clone();
        self.overflow.note_started();
        self.pop(&key, End::Deepest)
    }

    /// Returns a job that was taken to the head of its queue.
    pub fn put_back(&mut self, now: Time, job: TaskId, shape: Shape, depth: u16, mobility: Mobility) {
        self.queues.entry((shape, mobility)).or_default().put_back(now, job, depth);
        self.load.queued += 1;
    }

    /// The queued jobs for each core that tasks have.
    pub fn even_share(&self) -> usize {
        self.load.queued.div_ceil(self.task_cores()) as usize
    }

    pub fn stop(&mut self, job: TaskId, taken: &Shape) {
        if is_coreless(taken) {
            self.pace.note_stopped();
        }
        self.gpus.give_back(job);
        self.load.free.add(&taken.resources);
        self.load.note_change(&taken.resources);
        if taken.class != Class::Task {
            self.load.capacity.add(&taken.resources);
            self.load.actors -= 1;
        }
        if taken.terms.seat.is_some() {
            self.load.drop_zeros(&taken.resources);
        }
    }

    /// Sets all of these bundles aside, or none.
    pub fn reserve<'a>(&mut self, bundles: impl Iterator<Item = (Seat, &'a Resources)> + Clone) -> bool {
        let mut all = Resources::default();
        bundles.clone().for_each(|(_, resources)| all.add(resources));
        if !self.load.free.covers(&all) || !bundles.clone().all(|(seat, it)| self.gpus.reserve(seat, it.gpus())) {
            bundles.for_each(|(seat, _)| self.gpus.release(seat));
            return false;
        }
        self.load.shrink(&all);
        true
    }

    /// Lets jobs into bundles that were reserved.
    pub fn open<'a>(&mut self, bundles: impl Iterator<Item = (Seat, &'a Resources)>) {
        bundles.for_each(|(seat, resources)| self.load.grow(&seat.supply(resources)));
    }

    pub fn release<'a>(&mut self, bundles: impl Iterator<Item = (Seat, &'a Resources)>, were_open: bool) {
        for (seat, resources) in bundles {
            self.gpus.release(seat);
            self.load.grow(resources);
            if were_open {
                let supply = seat.supply(resources);
                self.load.shrink(&supply);
                self.load.drop_zeros(&supply);
            }
        }
    }

    /// When a task that is held back, because so many are blocked, may start after all.
    pub fn deadline(&self) -> Option<Time> {
        earliest([self.blocked.deadline(), self.pace.deadline()])
    }

    /// A blocked task lends out its CPU.
    pub fn block(&mut self, taken: &Shape, depth: u16) -> Spell {
        if is_coreless(taken) {
            self.pace.note_stopped();
        }
        self.lend(taken, 1);
        self.blocked.add(depth)
    }

    /// It takes the CPU back at once, even if that overcommits the node: it has done part of its work already.
    pub fn unblock(&mut self, taken: &Shape, spell: Spell) {
        self.blocked.remove(spell);
        self.lend(taken, -1);
    }

    fn lend(&mut self, taken: &Shape, sign: i64) {
        self.load.free.cpu += sign * taken.resources.cpu;
        for name in taken.terms.seat.iter().flat_map(|seat| seat.names("CPU")) {
            if let Some(amount) = taken.resources.other.get(&name) {
                *self.load.free.other.entry(name).or_default() += sign * amount;
                self.load.note_change(&taken.resources);
            }
        }
    }

    /// Whether this is a task that lacks only CPU, and cannot have it until an actor ends.
    pub fn shuts_out(&self, shape: &Shape) -> bool {
        shape.class == Class::Task && shape.resources.other.is_empty() && shape.resources.cpu > self.load.capacity.cpu
    }

    fn movable(&self) -> impl Iterator<Item = (&(Shape, Mobility), &Queue, Time)> {
        self.queues.iter().filter_map(|(key @ (shape, mobility), queue)| {
            let since = queue.shallowest_since();
            match mobility {
                Mobility::Pinned => None,
                Mobility::Guest => Some((key, queue, since + LEAST_MOVE_TIME)),
                _ if !self.load.capacity.covers(&shape.resources) => Some((key, queue, since)),
                Mobility::Settled => None,
                Mobility::Reluctant => Some((key, queue, since.max(queue.served_at) + RELUCTANCE)),
                Mobility::Visitor => Some((key, queue, queue.visit_ends_at(self.costs, self.task_cores()))),
                Mobility::Free => {
                    Some((key, queue, self.asks_at(key, queue, queue.overflows_at(self.costs, self.task_cores()))))
                }
            }
        })
    }

    /// When there will first be a job to pass on.
    pub fn surplus_at(&self) -> Option<Time> {
        self.movable().map(|(_, _, at)| at).min()
    }

    pub fn surplus(&self, now: Time) -> impl Iterator<Item = Want> {
        let due = self.movable().filter(move |(_, _, at)| *at <= now);
        due.map(|(key, queue, _)| self.want(key, queue))
    }

    fn want(&self, key: &(Shape, Mobility), queue: &Queue) -> Want {
        let (parcel, beyond_helpers) =
            (self.parcel(key, queue), queue.len.saturating_sub(self.left_to_helpers(key, queue).unwrap_or(0)));
        let count = beyond_helpers.max(parcel.map_or(0, |parcel| parcel.jobs)).min(queue.len);
        Want { shape: key.0.clone(), count, may_queue: self.may_queue(key, queue), parcel }
    }

    fn may_queue(&self, (shape, mobility): &(Shape, Mobility), queue: &Queue) -> bool {
        (*mobility != Mobility::Reluctant && !queue.has_visitors) || !self.load.capacity.covers(&shape.resources)
    }

    /// Gives up a job of the kind that credit was asked for, if one is still waiting.
    pub fn surrender(&mut self, now: Time, want: &Want) -> Option<TaskId> {
        let is_willing = |mobility, queue: &Queue, at| {
            at <= now || (mobility == Mobility::Free && !queue.is_worth_keeping(self.costs, self.task_cores()))
        };
        let mut alike = self
            .movable()
            .filter(|(key, queue, _)| key.0 == want.shape && (!want.may_queue || self.may_queue(key, queue)));
        let key = alike.find(|((_, mobility), queue, at)| is_willing(*mobility, queue, *at))?.0.clone();
        drop(alike);
        self.overflow.note_passed();
        self.pop(&key, End::Shallowest)
    }

    /// Gives up every waiting job that could run elsewhere.
    pub fn surrender_all(&mut self) -> Vec<TaskId> {
        self.surrender_where(|_, mobility| mobility != Mobility::Pinned)
    }

    pub fn surrender_where(&mut self, unwanted: impl Fn(&Shape, Mobility) -> bool) -> Vec<TaskId> {
        let queues = self.queues.extract_if(.., |(shape, mobility), _| unwanted(shape, *mobility));
        let jobs: Vec<_> = queues.flat_map(|(_, queue)| queue.into_jobs()).collect();
        self.load.queued -= jobs.len() as u32;
        jobs
    }

    fn pop(&mut self, key: &(Shape, Mobility), end: End) -> Option<TaskId> {
        let queue = self.queues.get_mut(key)?;
        let job = queue.pop(end);
        if queue.len == 0 {
            self.queues.remove(key);
        }
        self.load.queued -= 1;
        Some(job)
    }
}
