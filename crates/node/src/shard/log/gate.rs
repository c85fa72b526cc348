//! Holds things back until the log has reached one of its two marks.

use std::collections::BTreeMap;

use upwell_protocol::Lsn;

/// The two are one, unless the durability is `memory`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mark {
    /// In every copy's memory. That is enough for the shard's own workers, which die with whatever a power cut takes.
    Replicated,
    /// On every copy's disk. Whoever might outlive the shard's machines is told of nothing less.
    Saved,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reached {
    pub replicated: Lsn,
    pub saved: Lsn,
}

impl Reached {
    pub fn of(self, mark: Mark) -> Lsn {
        match mark {
            Mark::Replicated => self.replicated,
            Mark::Saved => self.saved,
        }
    }
}

pub(super) struct Gate<T> {
    /// For each mark, by the position awaited and then by the order of arrival.
    waiting: [BTreeMap<(Lsn, u64), T>; 2],
    arrivals: u64,
}

impl<T> Gate<T> {
    pub fn new() -> Self {
        Gate { waiting: Default::default(), arrivals: 0 }
    }

    pub fn hold(&mut self, mark: Mark, lsn: Lsn, thing: T) {
        self.arrivals += 1;
        self.waiting[mark as usize].insert((lsn, self.arrivals), thing);
    }

    /// What passes together keeps its order, whichever mark it was waiting for.
    pub fn release(&mut self, reached: Reached) -> Option<T> {
        let first = |mark: Mark| Some((*self.waiting[mark as usize].first_key_value()?.0, mark));
        let firsts = [Mark::Replicated, Mark::Saved].into_iter().filter_map(first);
        let (_, mark) = firsts.filter(|((lsn, _), mark)| *lsn <= reached.of(*mark)).min_by_key(|(key, _)| *key)?;
        self.waiting[mark as usize].pop_first().map(|(_, thing)| thing)
    }
}
