//! Membership, epochs and copysets, as a pure state machine. One [`Coordinator`] runs on every node.
//!
//! The cluster's state is a chain of versions, each made from the last by one delta.
//!
//! - Every node keeps the state in its `ledger`, passes news down a tree, and keeps `watch` on two neighbours.
//! - Up to five nodes sit on the `council`, a Raft group that commits one delta at a time.
//! - The council's `leader` holds an `inquest` on each suspect, and works out the next delta by the rules in `plan`.
//! - Each wait for a node grows with the `delays` that have been reported of it.
//! - Primaries' `complaints` have a node count as slow until its `probation` ends. Their `demotions` are rationed.
//! - If restarts leave the council without a leader, `recovery` forms another from the voters' disks.
//! - A council of two that a broken link leaves without one has its messages carried by a `relay`.
//! - Each state has an `ancestry`, so that one which was recovered from old disks is never taken for a later one.

mod ancestry;
mod clock;
mod complaints;
mod coordinator;
mod council;
mod courier;
mod delays;
mod demotions;
mod disk;
mod genesis;
mod go_betweens;
mod inquest;
mod joining;
mod leader;
mod ledger;
mod office;
mod outbox;
mod petitions;
mod plan;
mod probation;
pub mod quorum;
mod random;
mod recovery;
mod relay;
mod rivals;
mod slow_copies;
mod topology;
mod watch;

pub use coordinator::Coordinator;
pub use disk::Record as DiskRecord;
pub use outbox::Event;
