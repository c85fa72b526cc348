//! What has been said but not yet written to the socket.

use std::collections::VecDeque;
use std::{io, mem};

use bytes::Bytes;
use upwell_link::frame::{self, CHUNK_BYTES};
use upwell_protocol::wire::{Chunk, ClientFrame};
use upwell_protocol::{Blob, BlobId, INLINE_LIMIT_BYTES, Map};

/// Enough for anything that is inline, and what may have been ahead of it.
const ERASED_BYTES: usize = 2 * INLINE_LIMIT_BYTES;

#[derive(Default)]
pub struct Outbox {
    /// Being written, and done up to `written`.
    current: Vec<u8>,
    written: usize,
    /// Each blob, after the frames that precede it. Chunks are cut as they are needed, so as not to copy it all.
    blobs: VecDeque<(Vec<u8>, Chunk)>,
    /// The frames after the last blob.
    tail: Vec<u8>,
    /// How much has gone ahead of each blob that is sent in parts.
    begun: Map<BlobId, u64>,
}

impl Outbox {
    pub fn push(&mut self, frame: &ClientFrame) {
        frame::encode_into(frame, &mut self.tail);
    }

    /// The next part of a blob, which [`Outbox::push_blob`] is to end.
    pub fn push_part(&mut self, Blob { id: blob, size_bytes, .. }: Blob, bytes: Bytes) {
        let sent_bytes = self.begun.entry(blob).or_default();
        let offset = mem::replace(sent_bytes, *sent_bytes + bytes.len() as u64);
        self.push(&ClientFrame::Chunk(Chunk { blob, size_bytes, offset, bytes }));
    }

    pub fn push_blob(&mut self, blob: BlobId, bytes: Bytes) {
        let offset = self.begun.remove(&blob).unwrap_or(0);
        let rest = Chunk { blob, size_bytes: offset + bytes.len() as u64, offset, bytes };
        self.blobs.push_back((mem::take(&mut self.tail), rest));
    }

    pub fn size_bytes(&self) -> usize {
        let queued: usize = self.blobs.iter().map(|(before, rest)| before.len() + rest.bytes.len()).sum();
        self.current.len() - self.written + queued + self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.written == self.current.len() && self.blobs.is_empty() && self.tail.is_empty()
    }

    /// Zeroes the start of what has been written, if all has.
    pub fn erase(&mut self) {
        if self.is_empty() {
            self.written = 0;
            for buffer in [&mut self.current, &mut self.tail] {
                buffer.clear();
                buffer.spare_capacity_mut().iter_mut().take(ERASED_BYTES).for_each(|byte| _ = byte.write(0));
            }
        }
    }

    /// Calls `write` once. The outbox must not be empty.
    pub fn write_to(&mut self, sink: &mut impl io::Write) -> io::Result<usize> {
        if self.written == self.current.len() {
            self.refill();
        }
        let count = sink.write(&self.current[self.written..])?;
        self.written += count;
        Ok(count)
    }

    fn refill(&mut self) {
        self.current.clear();
        self.written = 0;
        let Some((before, rest)) = self.blobs.front_mut() else { return mem::swap(&mut self.current, &mut self.tail) };
        self.current.append(before);
        let bytes = rest.bytes.split_to(rest.bytes.len().min(CHUNK_BYTES));
        let chunk = Chunk { bytes, ..*rest };
        rest.offset += chunk.bytes.len() as u64;
        frame::encode_into(&ClientFrame::Chunk(chunk), &mut self.current);
        if rest.bytes.is_empty() {
            self.blobs.pop_front();
        }
    }
}
