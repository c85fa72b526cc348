//! Everything that can be done to a cluster.

use upwell_node::MemoryPressure;
use upwell_protocol::{DiskSpace, Duration};

use crate::cluster::{Congestion, Cut, Damage, Noise, Sickness};
use crate::context::{DriverId, HostId};
use crate::tripwire::Plant;

/// A fault that names a time ends by itself after it.
#[derive(Clone, Debug)]
pub enum Fault {
    /// Each of the node's workers dies with this chance.
    CrashWorkers {
        host: HostId,
        percent: usize,
    },
    Stop {
        hosts: Vec<HostId>,
        how: Death,
        damage: Option<Damage>,
        downtime: Duration,
    },
    /// The nodes are sent SIGTERM. Each comes back this long after it exits.
    Drain(Vec<HostId>, Duration),
    /// The same, by `upwell drain`, which a node may refuse.
    AskToDrain(Vec<HostId>, Duration),
    /// The nodes never return.
    Destroy {
        hosts: Vec<HostId>,
        how: Death,
    },
    /// The node's next sync fails, and takes the unsynced writes with it.
    FailDisk(HostId),
    /// The disk has room for only this much more. The write that does not fit is cut short and stops the node, which
    /// starts again and again on a disk that is still full.
    FillDisk {
        host: HostId,
        room_bytes: usize,
        span: Duration,
    },
    /// The node is told that its disk has this much room, until it is told otherwise. Its writes go on succeeding.
    MeasureDisk(HostId, DiskSpace),
    /// From now on the disk has room for this many blobs, beside its reserves. Its node measures it as it fills.
    SizeDisk(HostId, u64),
    /// The node is told that its memory is short.
    PressMemory(HostId, MemoryPressure, Duration),
    /// The node is told that so many per cent of its cores' time are stolen. Nothing gets slower.
    MeasureSteal(HostId, u8),
    StallDisk(HostId, Duration),
    /// The same, for so long that the runtime has the node fall silent until it is over.
    HangDisk(HostId, Duration),
    /// Every blob on the node's disk goes bad, and the node finds that out at once.
    RotBlobs(HostId),
    /// Takes the copy that [`Damage::Old`] puts back.
    BackUpDisks,
    Freeze(Vec<HostId>, Duration),
    JumpClock(HostId, Duration),
    Partition(Vec<Cut>, Duration),
    /// These last until [`Fault::MendLinks`].
    BreakLinks(Vec<Cut>),
    /// So do these, on which every connection is refused.
    RejectLinks(Vec<[HostId; 2]>),
    MendLinks,
    Sicken(Vec<HostId>, Sickness, Duration),
    Noise(Noise, Duration),
    Congest(Congestion, Duration),
    /// No blob gets from one node to another, though messages do.
    StallBlobs(Duration),
    ResetConnections(HostId),
    BreakSession(DriverId),
    /// The driver cannot reach these nodes. What it sends to one of them arrives only afterwards.
    CutOffDriver(DriverId, Vec<HostId>, Duration),
    KillDriver {
        driver: DriverId,
        noticed: bool,
    },
    Join(HostId),
    /// An operator asks every node to give up on the shard of this one.
    DeclareLost(HostId),
    /// An operator says that this dead node will not return.
    Forget(HostId),
    /// An operator tells every node to go on from the disks that there are.
    Resume,
    PlantPanic(Plant),
    FixPanics,
    /// An operator asks every node to run the quarantined shard of this one again.
    Retry(HostId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// Connections are refused, and what was written stays written.
    Killed,
    /// There is only silence, and only what was synced is sure to stay.
    PowerLost,
}

impl Fault {
    /// Nothing passes between the two sides, either way.
    pub fn split(one: Vec<HostId>, other: Vec<HostId>, flap: Option<Duration>, span: Duration) -> Self {
        let there = Cut { from: one.clone(), to: other.clone(), flap };
        Fault::Partition(vec![there, Cut { from: other, to: one, flap }], span)
    }
}
