//! A deterministic simulator: real nodes in a made-up world, where every delay and every fault comes from one seed.
//!
//! - `cluster` is what the runtime and the hardware would be: processes, disks, clocks and a network.
//! - `client` has the drivers and workers, which interpret the programs of [`workload`].
//! - `nemesis` chooses faults. `oracle` judges each thing that a client sees, and [`audit()`] what is left at the end.

pub mod workload;

mod agenda;
mod audit;
mod broken_links;
mod catastrophe;
mod client;
mod cluster;
mod context;
mod fault;
mod idleness;
mod nemesis;
mod oracle;
mod outage;
mod rng;
mod run;
mod setup;
mod simulation;
mod tight_disks;
mod trace;
mod tripwire;

pub use agenda::Agenda;
pub use audit::{audit, finish_work};
pub use broken_links::{run_broken_links, run_sparse_links};
pub use catastrophe::run_catastrophe;
pub use cluster::{Bottleneck, Congestion, Cut, Damage, Noise, Sickness, address_of, host_at};
pub use context::{Activity, DriverId, HostId};
pub use fault::{Death, Fault};
pub use oracle::{Oracle, Promise, Violation};
pub use outage::run_outage;
pub use rng::{Rng, mix};
pub use run::{
    Report, run_ahead, run_behind_gates, run_dense, run_in_memory, run_panics, run_seed, run_seeds, run_sick,
    run_with_appends, run_with_output_snapshots, run_with_reserves,
};
pub use setup::{Costs, Setup};
pub use simulation::Simulation;
pub use tight_disks::run_tight_disks;
pub use trace::{Detail, Passage, Tap, Trace};
pub use tripwire::Plant;
