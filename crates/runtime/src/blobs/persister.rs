//! A thread that puts blobs on the shelf. Those that have queued up meanwhile go together.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::{io, iter};

use upwell_protocol::BlobId;

use super::shelf::Shelf;
use super::{Content, Store};
use crate::disk::At;
use crate::mailbox::{Event, Mailbox, News};
use crate::os::threads::{self, Joined, Priority};

/// A group ends at about this size, since its first blob waits for its last.
const GROUP_BYTES: u64 = 2 << 20;
/// Each of a group's files is open until it ends.
const GROUP_BLOBS: usize = 32;

type Order = (BlobId, Weak<Content>);

/// Dropping it waits for the thread, which skips what is left once the store is closed.
pub struct Persister {
    orders: Sender<Order>,
    _thread: Joined,
}

impl Persister {
    pub fn start(priority: Priority, shelf: Arc<Shelf>, store: Arc<Store>, mailbox: Mailbox) -> io::Result<Self> {
        let (orders, queue) = mpsc::channel();
        let thread = threads::spawn("persist", priority, move || {
            while let Ok(first) = queue.recv() {
                if let Err(error) = persist_group(first, &queue, &shelf, &store, &mailbox).at(&shelf.folder) {
                    mailbox.post(Event::Failed(error));
                }
            }
        })?;
        Ok(Persister { orders, _thread: thread.into() })
    }

    /// Answered by [`News::Persisted`], unless the content is dropped first.
    pub fn add(&self, blob: BlobId, content: &Arc<Content>) {
        let _ = self.orders.send((blob, Arc::downgrade(content)));
    }
}

fn persist_group(
    first: Order,
    queue: &Receiver<Order>,
    shelf: &Arc<Shelf>,
    store: &Store,
    mailbox: &Mailbox,
) -> io::Result<()> {
    let (mut blobs, mut drafts, mut size_bytes) = (Vec::new(), Vec::new(), 0);
    for (blob, content) in iter::once(first).chain(queue.try_iter()).take(GROUP_BLOBS) {
        let Some(content) = content.upgrade().filter(|_| !store.is_closed()) else { continue };
        let Some(buffer) = store.load(&content) else { continue };
        drafts.push(shelf.draft(blob, buffer.bytes())?);
        size_bytes += content.size_bytes;
        blobs.push((blob, content));
        if size_bytes >= GROUP_BYTES {
            break;
        }
    }
    if !drafts.is_empty() {
        for ((blob, content), file) in blobs.into_iter().zip(shelf.commit(drafts)?) {
            mailbox.tell(News::Persisted(blob, content, file));
        }
    }
    Ok(())
}
