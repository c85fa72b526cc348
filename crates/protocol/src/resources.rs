//! Logical, fractional resources.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

/// One whole CPU, or one whole of any other resource. Amounts are integers so that fractions add up exactly.
pub const UNIT: i64 = 10_000;

/// What a node has, or what a work item needs. A node's free amount goes below zero when it is overcommitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Resources {
    pub cpu: i64,
    /// `GPU`, `memory` and custom resources, by name.
    pub other: BTreeMap<String, i64>,
}

impl Resources {
    pub fn cpus(count: u32) -> Self {
        Resources { cpu: i64::from(count) * UNIT, other: BTreeMap::new() }
    }

    pub fn gpus(&self) -> i64 {
        self.other.get("GPU").copied().unwrap_or(0)
    }

    pub fn covers(&self, needs: &Resources) -> bool {
        (needs.cpu == 0 || needs.cpu <= self.cpu) && self.covers_other(needs)
    }

    pub fn covers_other(&self, needs: &Resources) -> bool {
        needs.other.iter().all(|(name, amount)| *amount <= self.other.get(name).copied().unwrap_or(0))
    }

    /// The CPU, and the amounts with these names.
    pub fn among<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> Resources {
        let amount = |name: &String| (name.clone(), self.other.get(name).copied().unwrap_or(0));
        Resources { cpu: self.cpu, other: names.into_iter().map(amount).collect() }
    }

    pub fn of_kinds_in(&self, needs: &Resources) -> Resources {
        Resources { cpu: if needs.cpu > 0 { self.cpu } else { 0 }, ..self.among(needs.other.keys()) }
    }

    pub fn at_most(mut self, limit: &Resources) -> Resources {
        self.cpu = self.cpu.min(limit.cpu);
        self.other
            .iter_mut()
            .for_each(|(name, amount)| *amount = limit.other.get(name).map_or(0, |it| *it).min(*amount));
        self
    }

    pub fn add(&mut self, more: &Resources) {
        self.add_times(more, 1);
    }

    pub fn subtract(&mut self, less: &Resources) {
        self.add_times(less, -1);
    }

    /// The names of a placement group's resources are not worth keeping once it has gone.
    pub fn drop_zeros(&mut self, among: &Resources) {
        for name in among.other.keys() {
            if self.other.get(name) == Some(&0) {
                self.other.remove(name);
            }
        }
    }

    fn add_times(&mut self, change: &Resources, times: i64) {
        // A group may ask for any amount, many times over.
        self.cpu = self.cpu.saturating_add(change.cpu * times);
        for (name, amount) in &change.other {
            let total = self.other.entry(name.clone()).or_default();
            *total = total.saturating_add(amount * times);
        }
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let whole = |amount: i64| amount as f64 / UNIT as f64;
        write!(f, "{{CPU: {}", whole(self.cpu))?;
        self.other.iter().try_for_each(|(name, amount)| write!(f, ", {name}: {}", whole(*amount)))?;
        write!(f, "}}")
    }
}
