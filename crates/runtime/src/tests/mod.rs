//! The whole runtime, on real sockets, files and processes, around a puppet that the test works by hand.

mod blobs;
mod disk;
mod peers;
mod rig;
mod sessions;
