//! Sockets. The event loop sees only connections that are established and carry small frames: handshakes happen at
//! the peer acceptor, and blobs travel on threads of their own, unless a firewall prevents that.

mod connection;
mod contact_lookup;
mod in_band;
mod io_threads;
mod liveness_reports;
mod peer_acceptor;
mod peers;
mod receivers;
mod relay;
mod senders;
mod shared_clock;
mod switchboard;

pub use connection::Connection;
pub use contact_lookup::ContactLookup;
pub use in_band::InBand;
pub use io_threads::{IoQueue, IoThreads, Returned};
pub use liveness_reports::Voucher;
pub use peer_acceptor::PeerAcceptor;
pub use peers::Peers;
pub use receivers::Receivers;
pub use senders::{Parcel, Senders, Source};
pub use shared_clock::{ClockNote, SharedClock};
pub use switchboard::{Line, Switchboard};
