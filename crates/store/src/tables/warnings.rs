//! The warnings that a program has had. Its driver's shard keeps them, so they outlive any node, and each is given
//! once.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::session::Warning;
use upwell_protocol::{CallerId, TaskId, Value, codec};

use super::Effect;
use super::delivery::Delivery;
use super::leases::Leases;

const MAX_WARNINGS_PER_PROGRAM: usize = 1000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Warnings(BTreeMap<CallerId, Kept>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Kept {
    /// Oldest first.
    warnings: Vec<Warning>,
    /// The ticks of the retention period since there was last any sign of the program.
    idle_ticks: u8,
}

impl Warnings {
    pub fn of(&self, driver: CallerId) -> &[Warning] {
        self.0.get(&driver).map_or(&[], |kept| &kept.warnings)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Warning> {
        self.0.values().flat_map(|kept| &kept.warnings)
    }

    /// A submitted script's driver leaves at once, so its warnings last for as long as its result can be waited for.
    pub(super) fn age(&mut self, leases: &Leases) {
        self.0.retain(|driver, kept| leases.age_program(*driver, &mut kept.idle_ticks));
    }
}

pub(super) fn receive(d: &mut Delivery, driver: CallerId, mut warning: Warning) {
    let warnings = &mut d.tables.warnings.0.entry(driver).or_default().warnings;
    if warnings.len() > MAX_WARNINGS_PER_PROGRAM || warnings.iter().any(|earlier| earlier.key == warning.key) {
        return;
    }
    if warnings.len() == MAX_WARNINGS_PER_PROGRAM {
        warning.text += &format!("\nThis program has had {MAX_WARNINGS_PER_PROGRAM} warnings, and gets no more.");
    }
    d.effects.push(Effect::Warned(driver, warnings.len()));
    d.tables.jobs.note_warning(d.lsn, driver, &warning.text);
    warnings.push(warning);
}

pub(super) fn list(d: &mut Delivery, task: TaskId, driver: CallerId) {
    let warnings = codec::encode(&d.tables.warnings.of(driver));
    d.answer(task, Value::inline(warnings));
}
