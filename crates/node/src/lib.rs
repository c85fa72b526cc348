//! One node, as a pure state machine: the real runtime and the simulator drive this same code.

mod appends;
mod blobs;
mod bypasses;
mod context;
mod departure;
mod disks;
mod event_buffer;
mod event_log;
mod follower_acks;
mod io;
mod node;
mod panics;
mod programs;
mod rehearsals;
mod relaying;
mod replay;
mod scheduling;
mod shard;
mod shards;
mod sleepers;
mod spreading;
mod supervisor;
mod trackers;
mod transfer;
mod usage_reporter;
mod watermarks;

pub use appends::*;
pub use io::*;
pub use node::Node;
pub use panics::{Applying, Hook};
pub use replay::{Replay, Replayed};
pub use shard::{Cue, Player, Recording};
