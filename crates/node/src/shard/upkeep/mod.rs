//! Seeing to it that large values can be had again, from copies or from lineage.

mod keeper;
mod pricing;
mod reruns;

pub(crate) use self::keeper::Keeper;
pub(crate) use self::pricing::price;
