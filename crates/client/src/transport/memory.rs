//! A node's shared memory, and pins from it.

use std::collections::hash_map::Entry;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use memmap2::{Advice, MmapOptions, MmapRaw};
use upwell_link::bequest::Bequest;
use upwell_link::core_map::{CoreMap, Key};
use upwell_protocol::{BlobId, Map, Set};

use crate::Mutex;
use crate::threads::alarm::{Alarm, CHORE_DELAY};
use crate::threads::fork::{Birthplace, Uninherited};

/// The most pieces that Linux takes in one write.
const PIECES_PER_WRITE: usize = 1024;
/// A write locks the whole of the memory, so other clients wait for about so much.
const WRITE_BYTES: usize = 512 << 10;

/// Mapped read-only, so that no stray write of a user's can change a value. It lives as long as any pin does.
pub struct Memory {
    file: OwnedFd,
    map: MmapRaw,
    /// A driver's second mapping, to which no value points.
    writable: OnceLock<io::Result<MmapRaw>>,
    pins: Mutex<Pins>,
    alarm: Arc<Alarm>,
    birthplace: Birthplace,
    /// A node takes back all pins when the socket closes, so they keep it open even after the session has ended.
    socket: Arc<Uninherited>,
}

#[derive(Default)]
struct Pins {
    /// How often each blob is on loan from each place.
    open: Map<(BlobId, Range<usize>), usize>,
    returns: Vec<BlobId>,
    /// An image is being written that has these in it, so they are not given back yet.
    pinned: Set<BlobId>,
    bequest: Option<Bequest>,
}

/// A fork has a hole in place of the second mapping, and may have put memory of its own there.
impl Drop for Memory {
    fn drop(&mut self) {
        if !self.birthplace.is_here() {
            std::mem::forget(self.writable.take());
        }
    }
}

impl Memory {
    pub fn map(file: OwnedFd, socket: Arc<Uninherited>, alarm: Arc<Alarm>) -> io::Result<Arc<Self>> {
        let map = MmapOptions::new().map_raw_read_only(&file)?;
        let birthplace = Birthplace::here();
        Ok(Arc::new(Memory { file, map, writable: OnceLock::new(), pins: Mutex::default(), alarm, birthplace, socket }))
    }

    /// Fills room that the node has allocated. The kernel copies, which spares a page fault for every page.
    pub fn write(&self, mut offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let mut slices: Vec<_> = pieces.iter().flat_map(|piece| piece.chunks(WRITE_BYTES)).map(IoSlice::new).collect();
        let mut left = &mut slices[..];
        while !left.is_empty() {
            let starts = left.iter().scan(0, |end, slice| Some(std::mem::replace(end, *end + slice.len())));
            let batch = &left[..starts.take(PIECES_PER_WRITE).take_while(|start| *start < WRITE_BYTES).count()];
            let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, batch, offset))?;
            offset += written as u64;
            IoSlice::advance_slices(&mut left, written);
        }
        Ok(())
    }

    /// The same, in a quarter of the time once the pages have been used. It is not for a worker, whose snapshots and
    /// output gate would have to reckon with a writable mapping.
    pub fn copy_in(&self, offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let map = || MmapOptions::new().map_raw(&self.file).and_then(|it| it.advise(Advice::DontFork).map(|()| it));
        // There may be a limit on the process's addresses.
        let Ok(map) = self.writable.get_or_init(map) else { return self.write(offset, pieces) };
        let (mut at, size_bytes) = (offset as usize, pieces.iter().map(|piece| piece.len()).sum());
        assert!(at.checked_add(size_bytes).is_some_and(|end| end <= map.len()), "room lies within the memory");
        // It only spares faults, and kernels before 5.14 lack it.
        _ = map.advise_range(Advice::PopulateWrite, at, size_bytes);
        for piece in pieces {
            // SAFETY: the room lies within the mapping, and the node lends it to nobody until it has been filled.
            unsafe { map.as_mut_ptr().add(at).copy_from_nonoverlapping(piece.as_ptr(), piece.len()) };
            at += piece.len();
        }
        Ok(())
    }

    /// The pin is returned when these bytes and all slices of them are dropped. `None` if it is out of bounds.
    pub fn borrow(self: &Arc<Self>, blob: BlobId, offset: u64, size_bytes: u64) -> Option<Bytes> {
        let end = offset.checked_add(size_bytes).filter(|end| *end <= self.map.len() as u64)?;
        let range = offset as usize..end as usize;
        *self.pins.lock().open.entry((blob, range.clone())).or_default() += 1;
        Some(Bytes::from_owner(BlobPin { memory: self.clone(), blob, range }))
    }

    pub fn returns(&self) -> Vec<BlobId> {
        let Pins { returns, pinned, .. } = &mut *self.pins.lock();
        returns.extract_if(.., |blob| !pinned.contains(blob)).collect()
    }

    /// Keeps what is on loan now, if anything is, for as long as any process has what this returns.
    pub fn lend_to_child(&self) -> io::Result<Option<Bequest>> {
        let pins = self.pins.lock();
        let parts: Vec<_> = pins.open.keys().map(|(_, range)| range.start as u64..range.end as u64).collect();
        (!parts.is_empty()).then(|| Bequest::new(self.file.as_fd(), parts)).transpose()
    }

    /// The connection is ending, so nothing will ask this on behalf of a later fork.
    pub fn lend_to_all_children(&self) {
        let bequest = self.lend_to_child().ok().flatten();
        self.pins.lock().bequest = bequest;
    }

    /// Each pin that the node has yet to be given back.
    pub fn owed(&self) -> Vec<BlobId> {
        let Pins { open, returns, .. } = &*self.pins.lock();
        let open = open.iter().flat_map(|((blob, _), count)| std::iter::repeat_n(*blob, *count));
        open.chain(returns.iter().copied()).collect()
    }

    /// Keeps what is on loan now until [`Memory::unpin`]. Returns each with its address and its length.
    pub fn pin(&self) -> Vec<(BlobId, (usize, usize))> {
        let Pins { open, pinned, .. } = &mut *self.pins.lock();
        pinned.extend(open.keys().map(|(blob, _)| *blob));
        open.keys().map(|(blob, range)| (*blob, (self.map.as_ptr().addr() + range.start, range.len()))).collect()
    }

    pub fn unpin(&self) {
        self.pins.lock().pinned.clear();
        self.alarm.ring_within(CHORE_DELAY);
    }

    pub fn has_address(&self, address: usize) -> bool {
        address.wrapping_sub(self.map.as_ptr().addr()) < self.map.len()
    }

    pub fn core_map(&self) -> Option<&CoreMap> {
        CoreMap::of(&self.map)
    }

    /// As [`CoreMap::post`].
    pub fn post(&self, core: usize, call: Key, message: &[u8]) {
        self.core_map().inspect(|map| map.post((self.file.as_fd(), self.map.len()), core, call, message));
    }

    /// Those of the socket and of the memory.
    pub fn descriptors(&self) -> [RawFd; 2] {
        [self.socket.as_fd().as_raw_fd(), self.file.as_raw_fd()]
    }
}

struct BlobPin {
    memory: Arc<Memory>,
    blob: BlobId,
    range: Range<usize>,
}

impl AsRef<[u8]> for BlobPin {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range was checked against the mapping, which this pin keeps alive, and the node does not let
        // lent bytes change.
        unsafe { std::slice::from_raw_parts(self.memory.map.as_ptr().add(self.range.start), self.range.len()) }
    }
}

impl Drop for BlobPin {
    fn drop(&mut self) {
        if self.memory.birthplace.is_here() {
            let Pins { open, returns, .. } = &mut *self.memory.pins.lock();
            if let Entry::Occupied(mut count) = open.entry((self.blob, self.range.clone())) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
            returns.push(self.blob);
            self.memory.alarm.ring_within(CHORE_DELAY);
        }
    }
}
