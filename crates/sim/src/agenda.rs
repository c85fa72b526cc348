//! The event queue, which is also the true clock.

use std::{cmp::Reverse, collections::BinaryHeap};

use upwell_protocol::Time;

/// Events come out by time, and in the order they went in when their times are equal.
pub struct Agenda<E> {
    now: Time,
    added: u64,
    /// Events are large, so the heap moves only their places in `slots`.
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    slots: Vec<Option<E>>,
    vacant: Vec<usize>,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Self::new()
    }
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Agenda { now: Time(0), added: 0, order: BinaryHeap::new(), slots: Vec::new(), vacant: Vec::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn add(&mut self, at: Time, event: E) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.added += 1;
        self.order.push(Reverse((at.max(self.now), self.added, slot)));
    }

    /// Moves the clock to the next event, or to `limit` if none is due by then.
    pub fn next(&mut self, limit: Time) -> Option<E> {
        let Some(&Reverse((at, _, slot))) = self.order.peek().filter(|Reverse((at, ..))| *at <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.order.pop();
        self.now = at;
        self.vacant.push(slot);
        self.slots[slot].take()
    }
}
