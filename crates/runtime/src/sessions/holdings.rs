//! The memory that one client is reading or writing.

use std::collections::hash_map::Entry;
use std::{io, sync::Arc};

use upwell_protocol::{BlobId, Map, wire::Chunk};

use crate::blobs::{Buffer, Store};

/// Why a session cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Link(#[from] upwell_link::Error),
    #[error("it sent a frame that is out of place")]
    OutOfPlace,
    #[error("there is no memory for its blob: {0}")]
    NoMemory(io::Error),
    #[error("a blob that it is due is damaged or missing")]
    BlobLost,
}

#[derive(Default)]
pub struct Holdings {
    /// Pins are returned by ID, and an ID may have been lent from two places. So all stay until the last return.
    pins: Map<BlobId, BlobPin>,
    rooms: Map<BlobId, Buffer>,
    /// Blobs that are arriving in chunks, with how many bytes have.
    partial: Map<BlobId, (Buffer, usize)>,
}

#[derive(Default)]
struct BlobPin {
    count: u64,
    buffers: Vec<Arc<Buffer>>,
}

impl Holdings {
    /// Whether the client's process may touch shared memory that is held for it.
    pub fn is_mapped(&self) -> bool {
        !self.pins.is_empty() || !self.rooms.is_empty()
    }

    pub fn lend(&mut self, blob: BlobId, buffer: Arc<Buffer>) {
        let pin = self.pins.entry(blob).or_default();
        pin.count += 1;
        if !pin.buffers.iter().any(|lent| Arc::ptr_eq(lent, &buffer)) {
            pin.buffers.push(buffer);
        }
    }

    pub fn take_back(&mut self, blob: BlobId) {
        if let Entry::Occupied(mut pin) = self.pins.entry(blob) {
            pin.get_mut().count -= 1;
            if pin.get().count == 0 {
                pin.remove();
            }
        }
    }

    pub fn reserve(&mut self, blob: BlobId, room: Buffer) {
        self.rooms.insert(blob, room);
    }

    pub fn written(&mut self, blob: BlobId) -> Result<Buffer, Fault> {
        self.rooms.remove(&blob).ok_or(Fault::OutOfPlace)
    }

    /// Returns the blob once it is whole.
    pub fn add_chunk(&mut self, chunk: &Chunk, store: &Store) -> Result<Option<Buffer>, Fault> {
        let (mut buffer, filled) = match chunk.offset {
            0 => {
                let shared =
                    store.can_afford(chunk.size_bytes).then(|| store.arena.allocate(chunk.size_bytes)).flatten();
                (shared.map_or_else(|| Buffer::private(chunk.size_bytes), Ok).map_err(Fault::NoMemory)?, 0)
            }
            _ => self.partial.remove(&chunk.blob).ok_or(Fault::OutOfPlace)?,
        };
        let end = filled + chunk.bytes.len();
        let place = buffer.bytes_mut().get_mut(filled..end).filter(|_| filled as u64 == chunk.offset);
        place.ok_or(Fault::OutOfPlace)?.copy_from_slice(&chunk.bytes);
        if end == buffer.bytes().len() {
            return Ok(Some(buffer));
        }
        self.partial.insert(chunk.blob, (buffer, end));
        Ok(None)
    }
}
