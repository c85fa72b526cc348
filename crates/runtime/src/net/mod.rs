//! Sockets. The event loop sees only connections that are established and carry small frames: handshakes happen at
//! the door, and blobs travel on threads of their own.

mod connection;
mod door;
mod io_threads;
mod peers;
mod receivers;
mod relay;
mod senders;
mod switchboard;
mod vouching;

pub use connection::Connection;
pub use door::Door;
pub use io_threads::{IoQueue, IoThreads, Returned};
pub use peers::Peers;
pub use receivers::Receivers;
pub use senders::{Parcel, Senders, Source};
pub use switchboard::{Line, Switchboard};
pub use vouching::Voucher;
