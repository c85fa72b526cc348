//! Where a task or an actor may run, as `upwell._remote.placement` spells it.

use std::cmp::Reverse;

use pyo3::{exceptions::PyValueError, prelude::*};
use upwell_protocol::{
    Bundle, BundleSlot, Conditions, Constraint, Demand, GroupSpec, ObjectId, Placement, Selector, Strategy, WhenBusy,
};
use upwell_recorder::ids::parse_id;

use crate::text::{Amounts, resources_from};

/// Each is a key, its values or `None` for any, and whether it is negated.
type LabelConstraints = Vec<(String, Option<Vec<String>>, bool)>;
pub type BundleParts = (Amounts, LabelConstraints);

#[derive(FromPyObject, Default)]
pub struct Constraints {
    spread: bool,
    node: Option<String>,
    soft: bool,
    /// Whether it would rather leave that node, or fail if it may not leave, than wait there.
    impatient: bool,
    group: Option<String>,
    bundle: Option<u32>,
    selectors: Vec<LabelConstraints>,
    priority: i8,
}

fn selector(constraints: LabelConstraints) -> Selector {
    Selector(constraints.into_iter().map(|(key, values, negated)| Constraint { key, values, negated }).collect())
}

impl Constraints {
    /// A demand for nothing but these.
    pub fn into_demand(self) -> PyResult<Demand> {
        let Constraints { spread, node, soft, impatient, group, bundle, selectors, priority } = self;
        let placement = match node {
            Some(node) => Placement::Node { node: parse_id(&node)?, soft },
            None if spread => Placement::Spread,
            None => Placement::Anywhere,
        };
        let when_busy = match (impatient, soft) {
            (false, _) => WhenBusy::Wait,
            (true, true) => WhenBusy::Leave,
            (true, false) => WhenBusy::Fail,
        };
        let bundle_slot = group
            .as_deref()
            .map(parse_id::<ObjectId>)
            .transpose()?
            .map(|id| BundleSlot { group: id.task.group(), bundle });
        let selectors = selectors.into_iter().map(selector).collect();
        let constraints =
            Conditions { priority: Reverse(priority), bundle_slot, selectors, when_busy, unfit: Vec::new() }.into();
        Ok(Demand { placement, constraints, ..Demand::default() })
    }
}

pub fn group_spec(strategy: &str, bundles: Vec<BundleParts>) -> PyResult<GroupSpec> {
    let strategy = match strategy {
        "PACK" => Strategy::Pack,
        "SPREAD" => Strategy::Spread,
        "STRICT_PACK" => Strategy::StrictPack,
        "STRICT_SPREAD" => Strategy::StrictSpread,
        _ => return Err(PyValueError::new_err(format!("Invalid placement group strategy {strategy}."))),
    };
    let bundle = |(amounts, labels)| Bundle { resources: resources_from(amounts), selector: selector(labels) };
    Ok(GroupSpec { strategy, bundles: bundles.into_iter().map(bundle).collect() })
}
