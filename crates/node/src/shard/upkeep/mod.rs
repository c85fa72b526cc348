//! Seeing to it that large values can be had again, from copies or from lineage.

mod keeper;
mod reruns;

pub(crate) use self::keeper::Keeper;
pub(crate) use self::reruns::{REBUILD_BUDGET, REBUILD_OVERHEAD, cost_of_inputs};
