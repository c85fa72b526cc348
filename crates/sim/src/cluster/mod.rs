//! The world around each node: its process, its disk and the network.

mod blobs;
mod disk;
mod events;
mod fabric;
mod host;
mod logs;
mod network;
mod process;
mod sickness;
mod watcher;
mod writer;

pub use disk::Damage;
pub use events::HostEvent;
pub use fabric::{Bottleneck, Congestion};
pub use host::Host;
pub use logs::Logs;
pub use network::{Cut, Network, Noise, Packet, address_of, host_at};
pub use sickness::Sickness;
