//! Whole clusters of coordinators, run from a seed.

mod checks;
mod harness;
mod membership;
mod random_faults;
mod shards;
