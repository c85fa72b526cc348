//! What one client is due, in order. A reply waits here while its blobs are read back from disk or sent in chunks.

use std::collections::VecDeque;
use std::{iter, mem, sync::Arc};

use bytes::Bytes;
use upwell_link::frame::CHUNK_BYTES;
use upwell_protocol::session::Reply;
use upwell_protocol::wire::{Chunk, NodeFrame};
use upwell_protocol::{BlobId, SessionId};

use super::holdings::Holdings;
use crate::blobs::{Blobs, Buffer, Content};
use crate::net::Connection;

/// A reply whose inline values come to more than this goes in parts.
const LONG_REPLY_BYTES: usize = 4 * CHUNK_BYTES;

#[derive(Default)]
pub struct Outbox {
    items: VecDeque<Item>,
    front: Front,
}

#[allow(clippy::large_enum_variant, reason = "nearly every item is a frame, and a box would cost each an allocation")]
enum Item {
    Frame(NodeFrame),
    /// With `None`, the bytes were damaged, and the node is fetching them again.
    Blob(BlobId, Option<Arc<Content>>),
}

/// How far the blob at the front has got.
#[derive(Default)]
enum Front {
    #[default]
    Untouched,
    Loading,
    Loaded {
        buffer: Arc<Buffer>,
        sent_bytes: usize,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Empty,
    /// Until [`Outbox::loaded`].
    WaitingForDisk,
    /// Until the connection has written what it has.
    WaitingForSocket,
    /// Until a damaged blob is stored again.
    WaitingForRepair,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn push_frame(&mut self, frame: NodeFrame) {
        self.items.push_back(Item::Frame(frame));
    }

    /// Takes the payloads out of a long reply, to go ahead of it as fast as the client reads them.
    pub fn push_payloads(&mut self, reply: &mut Reply) {
        if reply.payloads_mut().map(|payload| payload.len()).sum::<usize>() <= LONG_REPLY_BYTES {
            return;
        }
        let mut payloads = reply.payloads_mut().map(mem::take).peekable();
        while payloads.peek().is_some() {
            let mut size_bytes = 0;
            let part =
                iter::from_fn(|| payloads.next_if(|_| size_bytes < CHUNK_BYTES).inspect(|it| size_bytes += it.len()));
            self.push_frame(NodeFrame::Payloads(part.collect()));
        }
    }

    pub fn push_blob(&mut self, blob: BlobId, content: Option<Arc<Content>>) {
        self.items.push_back(Item::Blob(blob, content));
    }

    pub fn loaded(&mut self, buffer: Option<Arc<Buffer>>) {
        let (Front::Loading, Some(Item::Blob(_, content))) = (&self.front, self.items.front_mut()) else { return };
        match buffer {
            Some(buffer) => self.front = Front::Loaded { buffer, sent_bytes: 0 },
            None => (self.front, *content) = (Front::Untouched, None),
        }
    }

    /// Moves what it can to the connection. `lender` is `None` for a client that does not share the node's memory.
    pub fn pump(
        &mut self,
        session: SessionId,
        connection: &mut Connection,
        mut lender: Option<&mut Holdings>,
        blobs: &Blobs,
    ) -> Progress {
        while let Some(item) = self.items.front() {
            let (blob, content) = match item {
                Item::Blob(blob, content) => (*blob, content),
                Item::Frame(NodeFrame::Payloads(_)) if connection.backlog_bytes() >= CHUNK_BYTES => {
                    return Progress::WaitingForSocket;
                }
                Item::Frame(frame) => {
                    connection.queue(frame);
                    self.items.pop_front();
                    continue;
                }
            };
            if matches!(self.front, Front::Untouched) {
                let Some(content) = content.clone().or_else(|| blobs.get(blob)) else {
                    return Progress::WaitingForRepair;
                };
                self.front = match blobs.store.resident(&content) {
                    Some(buffer) => Front::Loaded { buffer, sent_bytes: 0 },
                    None => {
                        blobs.load(session, content);
                        Front::Loading
                    }
                };
            }
            let Front::Loaded { buffer, sent_bytes } = &mut self.front else { return Progress::WaitingForDisk };
            if let (Some(holdings), Some(offset)) = (&mut lender, buffer.offset()) {
                connection.queue(&NodeFrame::Lent { blob, offset, size_bytes: buffer.bytes().len() as u64 });
                holdings.lend(blob, buffer.clone());
            } else if !send_chunk(connection, blob, buffer.bytes(), sent_bytes) {
                return Progress::WaitingForSocket;
            }
            self.front = Front::Untouched;
            self.items.pop_front();
        }
        Progress::Empty
    }
}

/// Queues the next chunk if the connection is ready for one. Returns whether that was the last.
fn send_chunk(connection: &mut Connection, blob: BlobId, bytes: &[u8], sent_bytes: &mut usize) -> bool {
    if connection.backlog_bytes() >= CHUNK_BYTES {
        return false;
    }
    let end = bytes.len().min(*sent_bytes + CHUNK_BYTES);
    let start = mem::replace(sent_bytes, end);
    let (size_bytes, offset) = (bytes.len() as u64, start as u64);
    let chunk = Chunk { blob, size_bytes, offset, bytes: Bytes::copy_from_slice(&bytes[start..end]) };
    connection.queue(&NodeFrame::Chunk(chunk));
    end == bytes.len()
}
