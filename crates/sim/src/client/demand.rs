//! What a thread asks of the scheduler for each work item that it submits.

use std::cmp::Reverse;

use upwell_protocol::{BundleSlot, Conditions, Demand, Placement, Resources, UNIT};

use super::memory::Memory;
use crate::context::Context;
use crate::workload::groups::{Constraints, desks};
use crate::workload::{AMPLE_RETRIES, FunctionId};

/// Small enough that a run's actors can never take the last core from its tasks.
pub const ACTOR_CPU: i64 = UNIT / 500;
const CRASHER_RETRIES: u32 = 2;

pub fn demand(
    wanted: Constraints,
    memory: &Memory,
    cpu: i64,
    placement: Placement,
    function: FunctionId,
    cx: &Context,
) -> Demand {
    let max_retries = match &cx.library[function] {
        function if function.crashes() => CRASHER_RETRIES,
        function if function.retried => AMPLE_RETRIES,
        _ => cx.library.max_retries,
    };
    let bundle_slot = wanted
        .bundle_slot
        .and_then(|(group, bundle)| Some(BundleSlot { group: memory.slots[group]?.task.group(), bundle }));
    let resources = bundle_slot.map_or(Resources { cpu, ..Resources::default() }, |_| desks(1));
    let (priority, selectors) = (Reverse(wanted.priority), wanted.selectors());
    let constraints = Conditions { priority, bundle_slot, selectors, ..Conditions::default() }.into();
    Demand {
        resources,
        placement,
        max_retries,
        constraints,
        tenant: Default::default(),
        on_divergence: cx.library[function].on_divergence,
    }
}
