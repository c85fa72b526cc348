//! The vocabulary that every other crate shares: identities, submissions, messages, errors and the codec.

pub mod appends;
pub mod codec;
pub mod coordination;
pub mod debug;
pub mod events;
pub mod jobs;
pub mod metrics;
pub mod replication;
pub mod session;
pub mod watch;
pub mod wire;

mod cluster;
mod constraints;
mod dependency;
mod disk;
mod extra_options;
mod group;
mod health;
mod ids;
mod message;
mod outage;
mod resources;
mod spec;
mod time;
mod timeouts;
mod transfer;
mod validation;
mod value;

pub use cluster::*;
pub use constraints::*;
pub use dependency::*;
pub use disk::*;
pub use extra_options::*;
pub use group::*;
pub use health::*;
pub use ids::*;
pub use message::*;
pub use outage::*;
pub use resources::*;
pub use spec::*;
pub use time::*;
pub use timeouts::Timeouts;
pub use transfer::*;
pub use validation::*;
pub use value::*;

/// A hash map whose order is the same on every run.
pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
/// A hash set whose order is the same on every run.
pub type Set<T> = rustc_hash::FxHashSet<T>;
