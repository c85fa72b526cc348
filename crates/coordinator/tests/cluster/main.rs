//! Whole clusters of coordinators, run from a seed.

mod checks;
mod congestion;
mod crowds;
mod harness;
mod membership;
mod old_disks;
mod random_faults;
mod shards;
mod slow_nodes;
mod spot;
mod voter_restarts;
