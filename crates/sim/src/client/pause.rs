//! Why a thread is not running.

use upwell_protocol::session::{Op, Run};
use upwell_protocol::{Duration, TaskId};

/// Stands for the number of a get that waits on a hotline, and has not been put to the node.
pub const UNASKED: u64 = 0;

/// What a thread tells its process when it stops.
pub enum Pause {
    Blocked,
    Computing(Duration),
    /// Until this kept child has run.
    Minding(Box<Run>),
    Crashed,
    Done,
}

/// What would let it go on.
#[derive(Debug)]
pub enum Awaited {
    Computation,
    /// With `disk` durability that is the same as saved.
    Mirrored(u64),
    Saved(u64),
    /// What this proposal stands for. It filled the slots from `first_slot` on.
    Identity {
        number: u64,
        proposed: TaskId,
        first_slot: usize,
    },
    Answer {
        number: u64,
        question: Op,
        opens: bool,
    },
}
