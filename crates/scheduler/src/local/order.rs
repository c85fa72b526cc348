//! Which queue goes next.
//!
//! Each is *due* from when it was last served, and later the more its program holds of what it needs. Of those with the
//! highest priority, the one that is due first goes first. If its work item does not fit, others go before it until the
//! node saves up for it: see [`super::saving`].

use std::cmp::Reverse;

use upwell_protocol::{CallerId, Class, Conditions, Duration, Shape, Time, UNIT};

use super::queue::{End, Queue};
use super::{Key, Local, Mobility, is_coreless};
use crate::OVERDUE;

/// How much later a queue is due if its program holds all that there is. So shares are even, and yet a program whose
/// tasks never end can start one more.
pub(super) const WHOLE_NODE_DELAY: Duration = Duration::from_secs(60);
/// How much later a backlog is due for each of its program's consumers that waits in another queue...
const DELAY_PER_CONSUMER: Duration = Duration::from_secs(2);
/// ...and at most.
const LONGEST_PRODUCERS_DELAY: Duration = Duration::from_secs(30);
/// Deep work items go first, so shallower ones get turns of their own once they are overdue. Each may leave one more
/// parent blocked, so they are rationed.
const STARVED_TURN_GAP: Duration = Duration::from_millis(10);
/// How far [`Mobility::OversubscribedTask`]s may overcommit a node.
const OVERSUBSCRIBED_TASK_CPU: i64 = 2 * UNIT;
/// A longer queue is a backlog, which more slots on the same cores would not shorten.
const LONGEST_BORROWING_QUEUE: u32 = 16;
/// A task that asks for no CPU always fits, so it stays queued while this many work items lack a worker. Otherwise a
/// whole tree of them would start, each in a process, before any was blocked.
pub(super) const MAX_UNSTAFFED: usize = 16;
/// A program with fewer blocked tasks than this is not held back by those of others.
const FEW_BLOCKED: u32 = 8;

/// The least goes first, and then the least key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    is_new_work: bool,
    displaced_width: Reverse<[i64; 3]>,
    priority: Reverse<i8>,
    due_in_us: i64,
    program_served: (Time, u64),
}

/// What a queue's rank depends on among the others.
struct Field {
    top_priority: Reverse<i8>,
    /// The program and the length of each queue that has consumers.
    consuming: Vec<(CallerId, u32)>,
}

pub(super) struct Choice {
    pub key: Key,
    pub end: End,
    pub backfills_until: Option<Time>,
}

impl Local {
    fn field(&self) -> Field {
        let mut field = Field { top_priority: Reverse(i8::MIN), consuming: Vec::new() };
        for ((shape, _, program), queue) in self.queues.iter().filter(|(key, _)| key.0.class == Class::Task) {
            field.top_priority = field.top_priority.min(shape.constraints.priority);
            field.consuming.extend((self.queues.len() > 1 && queue.has_consumers()).then_some((*program, queue.len)));
        }
        field
    }

    fn rank(&self, now: Time, field: &Field, (shape, _, program): &Key, queue: &Queue) -> Rank {
        let (share, capacity) = (self.shares.of(*program), &self.load.capacity);
        let part = |held: i64, all: i64| (held as f32 / all.max(1) as f32).min(1.0);
        let held = share.map_or(0.0, |share| {
            let of_other = |name| Some(part(*share.held.other.get(name)?, *capacity.other.get(name)?));
            let of_cpu = if shape.resources.cpu > 0 { part(share.held.cpu, capacity.cpu) } else { 0.0 };
            shape.resources.other.keys().filter_map(of_other).fold(of_cpu, f32::max)
        });
        let is_producing =
            queue.len > self.task_cores() && !queue.has_consumers() && now - queue.shallowest_since() >= OVERDUE;
        let consuming = field.consuming.iter().take_while(|_| is_producing).filter(|(owner, _)| owner == program);
        let giving_way = (DELAY_PER_CONSUMER * consuming.map(|(_, len)| len).sum()).min(LONGEST_PRODUCERS_DELAY);
        // A short wait counts for nothing, which leaves the order to the keys.
        let waited = Some(queue.unserved_for(now)).filter(|waited| *waited >= OVERDUE).unwrap_or_default();
        let us = |length: Duration| length.as_micros() as i64;
        let delay_us = (held * us(WHOLE_NODE_DELAY) as f32) as i64 + us(giving_way);
        let has_begun = shape.constraints.priority == Conditions::BEGUN;
        let may_await_others = has_begun && self.has_deeper_rival(shape, *program, queue);
        Rank {
            is_new_work: shape.class != Class::DisplacedActor && (!has_begun || may_await_others),
            displaced_width: Reverse(shape.displaced_width()),
            // No task's priority shuts an actor out.
            priority: match shape.class {
                Class::Task if may_await_others => Reverse(i8::MIN),
                Class::Task => shape.constraints.priority,
                Class::Actor | Class::DisplacedActor => shape.constraints.priority.min(field.top_priority),
            },
            due_in_us: delay_us - us(waited),
            program_served: share.map(|share| share.served).unwrap_or_default(),
        }
    }

    /// Whether a deeper task of the program waits for resources that these would keep while they were blocked on it.
    fn has_deeper_rival(&self, shape: &Shape, program: CallerId, queue: &Queue) -> bool {
        self.queues.iter().any(|((other, _, owner), theirs)| {
            (*owner, other.class) == (program, Class::Task)
                && theirs.depth_at(End::Deepest) > queue.depth_at(End::Deepest)
                && other.resources.other.keys().any(|name| shape.resources.other.contains_key(name))
        })
    }

    pub(super) fn has_room_for(&self, key @ (shape, mobility, _): &Key, queue: &Queue) -> bool {
        let is_free = match shape.class {
            Class::Task if *mobility == Mobility::OversubscribedTask => {
                shape.resources.cpu <= self.load.free.cpu + OVERSUBSCRIBED_TASK_CPU
            }
            Class::Task if self.joins_crowd(key, queue) => {
                shape.resources.cpu <= self.load.free.cpu + self.crowd.extra_cpu
                    && self.load.free.covers_other(&shape.resources)
            }
            Class::DisplacedActor => self.load.free.covers_other(&shape.resources),
            Class::Actor => self.load.has_vacancy_for(&shape.resources),
            Class::Task => {
                let free = &self.load.free;
                free.covers(&shape.resources)
                    || (self.may_borrow(key, queue)
                        && shape.resources.cpu <= free.cpu + self.cpu_to_borrow()
                        && free.covers_other(&shape.resources))
            }
        };
        is_free && self.gpus.has_room_for(shape.constraints.bundle_slot, shape.gpus())
    }

    /// A brief task holds its slot mostly while it and its node wake each other. So where actors have left few slots,
    /// a few such tasks would queue beside idle cores. See `journal/the-slowest-calls.md`.
    fn may_borrow(&self, (shape, mobility, _): &Key, queue: &Queue) -> bool {
        (1..=UNIT.min(self.load.capacity.cpu)).contains(&shape.resources.cpu)
            && shape.constraints.bundle_slot.is_none()
            && *mobility != Mobility::ForwardedTask
            && queue.len <= LONGEST_BORROWING_QUEUE
            && queue.fits_in_a_time_slice()
    }

    /// One CPU for each three that actors hold, if that is most of them.
    fn cpu_to_borrow(&self) -> i64 {
        let all = self.crowd.cores as i64 * UNIT;
        let held = (all - self.load.capacity.cpu).min(i64::from(self.actors) * UNIT);
        if 2 * held > all { (held / 3).min(OVERSUBSCRIBED_TASK_CPU) } else { 0 }
    }

    fn is_held_back(&self, (shape, _, program): &Key, depth: u32) -> bool {
        shape.class == Class::Task
            && self.blocked.holds_back(depth)
            && self.shares.of(*program).is_some_and(|share| share.blocked >= FEW_BLOCKED)
    }

    /// Of the work items that are at least so deep.
    pub(super) fn choose(&mut self, now: Time, least_depth: u32) -> Option<Choice> {
        self.pace.poll(now);
        self.blocked.poll(now);
        self.recoveries.poll(now, self.is_machine_missing);
        self.load.strain.is_cramped = self.recoveries.is_cramped();
        self.retry_at.take_if(|at| *at <= now);
        let are_enough_starting = self.unstaffed >= MAX_UNSTAFFED || self.pace.is_full();
        let may_start = |(key, queue): &(&Key, &Queue)| {
            self.has_room_for(key, queue)
                && !(are_enough_starting && is_coreless(&key.0))
                && (key.0.class != Class::DisplacedActor || self.recoveries.may_start())
                && queue.depth_at(End::Deepest) >= least_depth
        };
        let mut startable = self.queues.iter().filter(may_start).peekable();
        startable.peek()?;
        let field = self.field();
        let savings = self.savings(now, |key| self.rank(now, &field, key, &self.queues[key]));
        let is_starved =
            |queue: &Queue| least_depth == 0 && now >= self.next_starved_turn && now - queue.oldest_since() >= OVERDUE;
        let (mut best, mut held_depth, mut is_any_free, mut is_any_kept_out) = (None, None, false, false);
        for (key, queue) in startable {
            let place = (self.rank(now, &field, key, queue), key);
            let is_exempt = key.0.class == Class::DisplacedActor || key.1 == Mobility::OversubscribedTask;
            let ahead = savings.iter().filter(|saving| !is_exempt && saving.rank < Some(place));
            let against = ahead.filter(|saving| saving.is_against(&key.0, &self.load.free));
            let backfills_until = against.map(|saving| saving.backfills_until).min();
            if backfills_until.is_some_and(|until| {
                until.is_none() || key.0.class != Class::Task || !self.shares.may_backfill(now, key.2)
            }) {
                is_any_kept_out = true;
                continue;
            }
            let depth = queue.depth_at(End::Deepest);
            let is_free = !self.is_held_back(key, depth);
            is_any_free |= is_free;
            held_depth = held_depth.or((!is_free).then_some(depth));
            if (is_free || is_starved(queue)) && best.is_none_or(|(best, _, _)| place < best) {
                best = Some((place, queue, backfills_until.flatten()));
            }
        }
        let Some((place @ (_, key), queue, backfills_until)) = best.filter(|_| is_any_free) else {
            held_depth.into_iter().for_each(|depth| self.blocked.note_held(now, depth));
            self.retry_at = self.retry_at.or(is_any_kept_out.then_some(now + OVERDUE));
            return None;
        };
        // A task that has begun may be waiting for a deeper one, which then needs the resources first.
        let is_turn_spent = is_starved(queue)
            && key.0.constraints.priority != Conditions::BEGUN
            && (queue.depth_at(End::Oldest) < queue.depth_at(End::Deepest)
                || self.is_held_back(key, queue.depth_at(End::Oldest)));
        // Each episode of a loop is deeper than the last, so whoever lagged would wait longest.
        let is_backlog = least_depth == 0
            && self.joins_crowd(key, queue)
            && now - queue.oldest_since() >= OVERDUE
            && key.0.constraints.priority != Conditions::BEGUN
            && !self.is_held_back(key, queue.depth_at(End::Oldest));
        let (key, end) = match is_turn_spent || is_backlog {
            true => (key, End::Oldest),
            false => (self.forwarded_tasks_before(now, key).filter(|_| least_depth == 0).unwrap_or(key), End::Deepest),
        };
        let is_overtaken = |(other, queue): &(&Key, &Queue)| {
            !queue.has_claim
                && !self.has_room_for(other, queue)
                && (self.rank(now, &field, other, queue), *other) < place
        };
        let overtaken = Vec::from_iter(self.queues.iter().filter(is_overtaken).map(|(other, _)| other.clone()));
        let (depth, key) = (self.queues[key].depth_at(end), key.clone());
        overtaken.into_iter().for_each(|other| self.note_overtaken(now, other));
        if is_turn_spent {
            let gap = if self.is_held_back(&key, depth) { self.blocked.max_wait() } else { STARVED_TURN_GAP };
            self.next_starved_turn = now + gap;
        } else if key.0.class == Class::Task {
            self.blocked.note_started(depth);
        }
        if is_coreless(&key.0) {
            self.pace.note_started(now, depth);
        }
        Some(Choice { key, end, backfills_until })
    }

    /// Those that have given way to this queue for long enough.
    fn forwarded_tasks_before(&self, now: Time, key @ (shape, mobility, program): &Key) -> Option<&Key> {
        let has_given_way = |(other, queue): &(&Key, &Queue)| {
            (other.1, *mobility) == (Mobility::ForwardedTask, Mobility::Free)
                && (&other.0, &other.2) == (shape, program)
                && now - queue.shallowest_since() >= self.costs.move_time() / 2
        };
        let (forwarded_tasks, _) = self.queues.iter().find(has_given_way)?;
        (self.queues[key].unserved_for(now) < OVERDUE).then_some(forwarded_tasks)
    }
}
