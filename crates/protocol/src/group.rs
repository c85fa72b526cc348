//! Placement groups: bundles of resources that are reserved together, or not at all.
//!
//! A node that has reserved a bundle offers its resources again under names that include the group's ID. A work item
//! with a [`BundleSlot`] asks for those names, so it is scheduled like any other, and follows its bundle if that is
//! made anew.

use serde::{Deserialize, Serialize};

use crate::{GroupId, NodeId, Resources, Selector, UNIT};

/// The node of each bundle, where it has one.
pub type Layout = Vec<Option<NodeId>>;

/// A group that has had all of its bundles, and now lacks some. It goes before those that have never had theirs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Displaced {
    pub group: GroupId,
    pub spec: GroupSpec,
    pub layout: Layout,
}

/// Every bundle has plenty of this and every bundle slot needs a little, so that a work item that needs nothing else
/// still finds it.
const MARKER: &str = "bundle";
const MARKER_SUPPLY: i64 = 1000 * UNIT;
const MARKER_NEED: i64 = UNIT / 1000;
const INFIX: &str = "_group_";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSpec {
    pub strategy: Strategy,
    pub bundles: Vec<Bundle>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub resources: Resources,
    pub selector: Selector,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    /// On as few nodes as there is room for.
    Pack,
    /// On as many.
    Spread,
    StrictPack,
    StrictSpread,
}

/// A work item's place in a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BundleSlot {
    pub group: GroupId,
    /// `None` stands for any.
    pub bundle: Option<u32>,
}

impl BundleSlot {
    /// What a work item that takes this bundle slot asks for in place of `needs`.
    pub fn needs(self, needs: &Resources) -> Resources {
        self.rename(needs, MARKER_NEED)
    }

    /// What a node offers for having reserved `bundle` as this bundle slot.
    pub fn supply(self, bundle: &Resources) -> Resources {
        self.rename(bundle, MARKER_SUPPLY)
    }

    /// What stands for the resource `name` here: its total in the group, and then its amount in the one bundle.
    pub fn names(self, name: &str) -> impl Iterator<Item = String> + use<> {
        let BundleSlot { group, bundle } = self;
        let in_bundle = bundle.map(|index| format!("{name}{INFIX}{index}_{group}"));
        [format!("{name}{INFIX}{group}")].into_iter().chain(in_bundle)
    }

    /// How much of the resource `name` is among needs that were made for this bundle slot.
    pub fn amount(self, needs: &Resources, name: &str) -> i64 {
        self.names(name).find_map(|name| needs.other.get(&name).copied()).unwrap_or(0)
    }

    fn rename(self, plain: &Resources, marker: i64) -> Resources {
        let named = plain.other.iter().map(|(name, amount)| (name.as_str(), *amount));
        let amounts = named.chain([("CPU", plain.cpu), (MARKER, marker)]).filter(|(_, amount)| *amount > 0);
        let other = amounts.flat_map(|(name, amount)| self.names(name).map(move |name| (name, amount)));
        Resources { cpu: 0, other: other.collect() }
    }
}
