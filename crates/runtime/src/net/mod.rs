//! Sockets. The event loop sees only connections that are established and carry small frames: handshakes happen at
//! the door, and blobs travel on threads of their own.

mod connection;
mod door;
mod peers;
mod stripes;
mod switchboard;
mod transfers;

pub use connection::Connection;
pub use door::Door;
pub use peers::Peers;
pub use switchboard::{Line, Switchboard};
pub use transfers::Transfers;
