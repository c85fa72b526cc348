//! The rarer things that a work item may ask of the node that runs it.

use std::cmp::{Ordering, Reverse};
use std::{ops::Deref, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{BundleSlot, NodeInfo, Peer, Resources, View};

/// [`Conditions`] that cost a work item one pointer, and its record one byte, unless it has any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Constraints(Option<Arc<Conditions>>);

/// The order is that in which queues are served.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Conditions {
    /// Of the work items that could start on a node, those with the highest go first.
    pub priority: Reverse<i8>,
    #[serde(rename = "seat")]
    pub bundle_slot: Option<BundleSlot>,
    /// The first that some node satisfies is the one that counts.
    pub selectors: Vec<Selector>,
    pub when_busy: WhenBusy,
    /// Those that have found that they cannot restore the work item's image.
    pub unfit: Vec<Peer>,
}

/// What a work item does if the node that it named has no room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WhenBusy {
    #[default]
    Wait,
    Leave,
    Fail,
}

/// Picks the nodes whose labels meet every constraint.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Selector(pub Vec<Constraint>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Constraint {
    pub key: String,
    /// `None` stands for any value.
    pub values: Option<Vec<String>>,
    pub negated: bool,
}

static USUAL: Conditions = Conditions {
    priority: Reverse(0),
    bundle_slot: None,
    selectors: Vec::new(),
    when_busy: WhenBusy::Wait,
    unfit: Vec::new(),
};

impl Selector {
    pub fn matches(&self, node: &NodeInfo) -> bool {
        self.0.iter().all(|Constraint { key, values, negated }| {
            let label = node.labels.get(key);
            label.is_some_and(|label| values.as_ref().is_none_or(|values| values.contains(label))) != *negated
        })
    }
}

impl Conditions {
    /// The priority of a task that has begun, and must have its GPUs or custom resources back. No option gives it.
    pub const BEGUN: Reverse<i8> = Reverse(i8::MAX);

    /// Which nodes suit a work item with these needs, as the cluster is now.
    pub fn filter<'a>(&'a self, view: &View, needs: &Resources) -> impl Fn(&NodeInfo) -> bool + use<'a> {
        let can_be_met = |selector: &&Selector| {
            let mut nodes = view.working_nodes();
            nodes.any(|node| selector.matches(node) && node.resources.covers(needs))
        };
        let selector = self.selectors.split_last().map(|(last, better)| better.iter().find(can_be_met).unwrap_or(last));
        move |node| {
            node.takes_work()
                && !self.unfit.contains(&node.peer)
                && selector.is_none_or(|selector| selector.matches(node))
        }
    }

    /// Whether the work item could run wherever there are the resources, now or later.
    pub fn allow_any_node(&self) -> bool {
        self.bundle_slot.is_none() && !self.are_selective()
    }

    /// Whether [`Conditions::filter`] may turn down a node that takes work.
    pub fn are_selective(&self) -> bool {
        !self.selectors.is_empty() || !self.unfit.is_empty()
    }
}

impl From<Conditions> for Constraints {
    fn from(conditions: Conditions) -> Self {
        Constraints((conditions != USUAL).then(|| Arc::new(conditions)))
    }
}

impl Deref for Constraints {
    type Target = Conditions;

    fn deref(&self) -> &Conditions {
        self.0.as_deref().unwrap_or(&USUAL)
    }
}

impl Ord for Constraints {
    fn cmp(&self, other: &Self) -> Ordering {
        if std::ptr::eq::<Conditions>(&**self, &**other) { Ordering::Equal } else { Conditions::cmp(self, other) }
    }
}

impl PartialOrd for Constraints {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
