//! Membership, epochs and copysets, as a pure state machine. One [`Coordinator`] runs on every node.
//!
//! The cluster's state is a chain of versions, each made from the last by one delta.
//!
//! - Every node keeps the state in its `cluster_state`, passes news down a tree, and keeps `watch` on two neighbours.
//! - Up to five nodes sit on the `raft_group`, a Raft group that commits one delta at a time.
//! - The Raft group's `leader` holds an `failure_probe` on each suspect, and works out the next delta by the rules in
//!   `plan`.
//! - Each wait for a node grows with the `delays` that have been reported of it.
//! - Primaries' `complaints` have a node count as slow until its `probation` ends. Their `demotions` are rationed.
//! - If restarts leave the Raft group without a leader, `recovery` forms another from the voters' disks.
//! - A Raft group of two that a broken link leaves without one has its messages carried by a `relay`.
//! - Each state has an `recovery_history`, so that one which was recovered from old disks is never taken for a later
//!   one.

mod clock;
mod cluster_state;
mod complaints;
mod coordinator;
mod delays;
mod demotions;
mod disk;
mod failure_probe;
mod genesis;
mod joining;
mod leader;
mod leader_route;
mod outbox;
mod petitions;
mod plan;
mod probation;
pub mod quorum;
mod raft_group;
mod random;
mod recovery;
mod recovery_history;
mod relay;
mod relays;
mod rivals;
mod role;
mod slow_copies;
mod topology;
mod view_check;
mod watch;

pub use coordinator::Coordinator;
pub use disk::Record as DiskRecord;
pub use outbox::Event;
