//! Which of a node's actors has which core. It lies near the end of the node's shared memory, where workers read it
//! with no request. It is advice, so a reader may find it out of date.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use memmap2::MmapRaw;
use rustix::thread::CpuSet;
use upwell_protocol::ActorId;

const NOBODY: u64 = 0;

#[repr(C)]
pub struct CoreMap {
    /// No core from this one on is anybody's.
    end: AtomicU64,
    holders: [AtomicU64; CpuSet::MAX_CPU],
}

/// Stands for an actor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder(u64);

impl From<ActorId> for Holder {
    fn from(actor: ActorId) -> Self {
        Holder(BuildHasherDefault::<DefaultHasher>::new().hash_one(actor).max(NOBODY + 1))
    }
}

impl CoreMap {
    /// With what follows it in the memory.
    pub const TRAILER_BYTES: u64 = size_of::<CoreMap>() as u64 + crate::boot::TRAILER_BYTES;

    /// In a mapping of all of a node's memory.
    pub fn of(memory: &MmapRaw) -> Option<&CoreMap> {
        let offset = memory.len().checked_sub(Self::TRAILER_BYTES as usize)?;
        let map = memory.as_ptr().wrapping_add(offset).cast::<CoreMap>();
        // SAFETY: it is aligned and lies within the mapping, and any bytes are valid for it. Relaxed loads of a word
        // may be made from memory that is read-only.
        map.is_aligned().then(|| unsafe { &*map })
    }

    /// Only for the node.
    pub fn set(&self, core: usize, holder: Option<Holder>) {
        self.holders[core].store(holder.map_or(NOBODY, |it| it.0), Relaxed);
        let last = self.holders.iter().rposition(|it| it.load(Relaxed) != NOBODY);
        self.end.store(last.map_or(0, |last| last as u64 + 1), Relaxed);
    }

    pub fn has(&self, core: usize, holder: Holder) -> bool {
        self.holders[core].load(Relaxed) == holder.0
    }

    pub fn core_of(&self, holder: Holder) -> Option<usize> {
        (0..self.holders.len().min(self.end.load(Relaxed) as usize)).find(|core| self.has(*core, holder))
    }
}
