//! A thread that puts blobs in their folder. Those that have queued up meanwhile go together.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, mem};

use upwell_protocol::{BlobId, Need};

use super::blob_folder::{BlobFolder, WriteMode};
use super::draft::HeadStart;
use super::space::Space;
use super::store::is_large;
use super::{Content, Partial, Store};
use crate::disk::{At, pulse::Pulse};
use crate::mailbox::{Event, Mailbox, News};
use crate::os::threads::{self, Joined, Priority};

/// A group ends at about this size, since its first blob waits for its last.
const GROUP_BYTES: u64 = 2 << 20;
/// Each of a group's files is open until it ends.
const GROUP_BLOBS: usize = 32;

/// How often a blob for which there is no room is tried again.
const ROOM_RETRY_GAP: Duration = Duration::from_millis(50);

enum Job {
    Whole(Order),
    Part(BlobId, WriteMode, Weak<Partial>),
}

struct Order {
    blob: BlobId,
    write_mode: WriteMode,
    content: Weak<Content>,
    head_start: HeadStart,
    size_bytes: u64,
    space: Arc<Space>,
}

impl Drop for Order {
    fn drop(&mut self) {
        self.space.queued_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

/// Dropping it waits for the thread, which skips what is left once the store is closed.
pub struct Persister {
    orders: Sender<Job>,
    space: Arc<Space>,
    pub pulse: Pulse,
    _thread: Joined,
}

impl Persister {
    pub fn start(
        priority: Priority,
        blob_folder: Arc<BlobFolder>,
        store: Arc<Store>,
        mailbox: Mailbox,
    ) -> io::Result<Self> {
        let ((orders, queue), space) = (mpsc::channel(), blob_folder.space.clone());
        let pulse = Pulse::default();
        let own = pulse.clone();
        let thread = threads::spawn("persist", priority, move || {
            let (mut waiting, mut retried_at) = (Vec::new(), Instant::now());
            loop {
                let first = match waiting.is_empty() {
                    true => queue.recv().map_err(RecvTimeoutError::from),
                    false => queue.recv_timeout(ROOM_RETRY_GAP),
                };
                if matches!(first, Err(RecvTimeoutError::Disconnected)) {
                    return;
                }
                let mut retries = Vec::new();
                if retried_at.elapsed() >= ROOM_RETRY_GAP {
                    (retries, retried_at) = (mem::take(&mut waiting), Instant::now());
                }
                let mut orders =
                    retries.into_iter().map(Job::Whole).chain(first.ok()).chain(queue.try_iter()).peekable();
                while orders.peek().is_some() {
                    if let Err(error) = persist_group(&mut orders, &mut waiting, &blob_folder, &store, &own, &mailbox)
                        .at(&blob_folder.folder)
                    {
                        mailbox.post(Event::Failed(error));
                    }
                }
            }
        })?;
        Ok(Persister { orders, space, pulse, _thread: thread.into() })
    }

    /// Answered by [`News::Persisted`] once there is room, unless the content is dropped first.
    pub fn add(&self, blob: BlobId, write_mode: WriteMode, content: &Arc<Content>, head_start: HeadStart) {
        let (size_bytes, space) = (content.size_bytes, self.space.clone());
        space.queued_bytes.fetch_add(size_bytes, Relaxed);
        let content = Arc::downgrade(content);
        let _ = self.orders.send(Job::Whole(Order { blob, write_mode, content, head_start, size_bytes, space }));
    }

    pub fn add_part(&self, blob: BlobId, write_mode: WriteMode, partial: &Arc<Partial>) {
        let _ = self.orders.send(Job::Part(blob, write_mode, Arc::downgrade(partial)));
    }
}

/// Those for which there is no room are added to `waiting`.
fn persist_group(
    orders: &mut impl Iterator<Item = Job>,
    waiting: &mut Vec<Order>,
    blob_folder: &Arc<BlobFolder>,
    store: &Store,
    pulse: &Pulse,
    mailbox: &Mailbox,
) -> io::Result<()> {
    let (mut blobs, mut drafts, mut size_bytes) = (Vec::new(), Vec::new(), 0);
    for job in orders.take(GROUP_BLOBS) {
        let order = match job {
            Job::Whole(order) => order,
            Job::Part(blob, write_mode, partial) => {
                if let Some(partial) = partial.upgrade().filter(|_| !store.is_closed()) {
                    pulse.during(|| write_part(blob, write_mode, &partial, blob_folder))?;
                }
                continue;
            }
        };
        let Some(content) = order.content.upgrade().filter(|_| !store.is_closed()) else { continue };
        let begun = order.head_start.lock().unwrap().take();
        if begun.is_none() && !blob_folder.space.may_claim(order.size_bytes) {
            waiting.push(order);
            continue;
        }
        let Some(buffer) = store.load_for_copy(&content) else { continue };
        let is_too_large = is_large(order.size_bytes) && order.write_mode == WriteMode::Replicated;
        let write_mode = if is_too_large { WriteMode::Gentle } else { order.write_mode };
        let begin = || blob_folder.draft(order.blob, buffer.bytes().len(), write_mode);
        let Some(mut draft) = begun.map_or_else(|| pulse.during(begin), |draft| Ok(Some(draft)))? else {
            waiting.push(order);
            continue;
        };
        pulse.during(|| draft.finish(buffer.bytes(), write_mode))?;
        if write_mode == WriteMode::Replicated {
            mailbox.tell(News::Replicated(order.blob, content.clone()));
        }
        drafts.push(draft);
        size_bytes += content.size_bytes;
        blobs.push((order.blob, content));
        if size_bytes >= GROUP_BYTES {
            break;
        }
    }
    if !drafts.is_empty() {
        for ((blob, content), file) in blobs.into_iter().zip(pulse.during(|| blob_folder.commit(drafts))?) {
            mailbox.tell(News::Persisted(blob, content, file));
        }
    }
    Ok(())
}

/// Only where there is room to spare, since the rest may never come.
fn write_part(blob: BlobId, write_mode: WriteMode, partial: &Partial, blob_folder: &BlobFolder) -> io::Result<()> {
    let (mut draft, space) = (partial.head_start.lock().unwrap(), &blob_folder.space);
    if draft.is_none() && !space.is_tight() && space.has_room(2 * partial.size_bytes() as i128, Need::Data) {
        *draft = blob_folder.draft(blob, partial.size_bytes(), write_mode)?;
    }
    draft.as_mut().map_or(Ok(()), |draft| draft.extend(partial.beginning(), write_mode))
}
