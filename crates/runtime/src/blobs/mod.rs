//! The object store: which blobs this node has. Only the event loop knows them by ID.

mod arena;
mod blob_folder;
mod draft;
mod files;
mod pages;
mod partial;
mod persister;
mod scrub;
mod space;
mod store;

use std::collections::hash_map::Entry;
use std::sync::atomic::Ordering::Relaxed;
use std::{env, io, sync::Arc};

pub use arena::Buffer;
use blob_folder::BlobFolder;
pub use blob_folder::{BlobFile, WriteMode};
use draft::HeadStart;
use files::{OnDisk, SpillFiles};
pub use partial::{Partial, Partials};
use persister::Persister;
use scrub::Rounds;
use space::Space;
pub use space::reserve_bytes;
use store::is_large;
pub use store::{Content, Store};
use tracing::warn;
use upwell_node::Input;
use upwell_protocol::{BlobId, DiskSpace, Duration, Map, SessionId, Time, earliest};

use crate::Error;
use crate::disk::{At, Folder, pulse::Pulse};
use crate::mailbox::{Event, Inbox, Mailbox, News};
use crate::memory::{is_swapped, swapped_bytes};
use crate::os::threads::{ChoreThread, Chores, Priority};

/// Shared memory and spare files that have gone unused for between one and two of these are given back.
const TRIM_GAP: Duration = Duration::from_secs(5);
/// The disk's room is measured in any turn, but not more often than the first of these or less often than the second.
const MIN_MEASURING_GAP: Duration = Duration::from_millis(10);
const MAX_MEASURING_GAP: Duration = Duration::from_millis(500);

pub struct Blobs {
    /// It stops before `table` is dropped, so that the end of a life removes no files.
    janitor: ChoreThread,
    /// Spills and restores.
    mover: ChoreThread,
    persistence: Option<Persistence>,
    table: Map<BlobId, Stored>,
    pub store: Arc<Store>,
    trim_at: Option<Time>,
    mailbox: Mailbox,
}

struct Persistence {
    blob_folder: Arc<BlobFolder>,
    small: Persister,
    large: Persister,
    rounds: Rounds,
    measured_at: Option<Time>,
    /// What the node was last told.
    reported: Option<DiskSpace>,
}

struct Stored {
    content: Arc<Content>,
    file: FileState,
}

enum FileState {
    None(HeadStart),
    Writing,
    Written(Arc<OnDisk>),
}

impl Blobs {
    pub fn open(folder: Option<&Folder>, size_bytes: u64, mailbox: Mailbox) -> Result<Self, Error> {
        let janitor = ChoreThread::start("janitor", Priority::Normal)?;
        let mover = ChoreThread::start("mover", Priority::Normal)?;
        let spill_folder = folder.map_or_else(env::temp_dir, |folder| folder.path.clone());
        let space = folder.map(|folder| Space::new(folder.path.clone()).at(&folder.path)).transpose()?.map(Arc::new);
        let spill_files = SpillFiles::new(spill_folder, space.clone(), janitor.chores.clone());
        let store = Arc::new(Store::new(size_bytes, spill_files, mailbox.clone())?);
        let mut blobs =
            Blobs { janitor, mover, persistence: None, table: Map::default(), store, trim_at: None, mailbox };
        if let Some((folder, space)) = folder.map(Folder::blobs).zip(space) {
            let blob_folder = BlobFolder::new(folder, space, blobs.janitor());
            for (blob, file) in blob_folder.find().at(&blob_folder.folder)? {
                let (size_bytes, disk) = (file.size_bytes, Arc::new(OnDisk::Persisted(file)));
                // A power cut can leave a damaged file beside the good one. To fail here would drop all that are still
                // to come.
                if blobs.table.contains_key(&blob) && !disk.is_intact().unwrap_or(false) {
                    continue;
                }
                let content = blobs.store.on_disk(size_bytes, disk.clone());
                blobs.table.insert(blob, Stored { content, file: FileState::Written(disk) });
            }
            let start =
                |priority| Persister::start(priority, blob_folder.clone(), blobs.store.clone(), blobs.mailbox.clone());
            let (small, large) = (start(Priority::Urgent)?, start(Priority::Normal)?);
            blobs.persistence = Some(Persistence {
                blob_folder,
                small,
                large,
                rounds: Rounds::default(),
                measured_at: None,
                reported: None,
            });
        }
        Ok(blobs)
    }

    pub fn janitor(&self) -> Chores {
        self.janitor.chores.clone()
    }

    pub fn pulses(&self) -> impl Iterator<Item = &Pulse> {
        self.persistence.iter().flat_map(|persistence| [&persistence.small.pulse, &persistence.large.pulse])
    }

    pub fn sizes(&self) -> impl Iterator<Item = (BlobId, u64)> {
        self.table.iter().map(|(blob, stored)| (*blob, stored.content.size_bytes))
    }

    pub fn ids(&self) -> Vec<BlobId> {
        let mut ids: Vec<_> = self.table.keys().copied().collect();
        ids.sort_unstable();
        ids
    }

    pub fn size_bytes(&self) -> u64 {
        self.table.values().map(|stored| stored.content.size_bytes).sum()
    }

    pub fn contains(&self, blob: BlobId) -> bool {
        self.table.contains_key(&blob)
    }

    pub fn get(&self, blob: BlobId) -> Option<Arc<Content>> {
        self.table.get(&blob).map(|stored| stored.content.clone())
    }

    /// A blob that the node believes to be here. If it is not, the node will be told.
    pub fn expect(&self, blob: BlobId, inbox: &mut Inbox) -> Option<Arc<Content>> {
        let content = self.get(blob);
        if content.is_none() {
            inbox.push(News::Missing(blob));
        }
        content
    }

    /// The first bytes to be stored under an ID are the ones that stay.
    pub fn insert(&mut self, blob: BlobId, content: Arc<Content>) {
        self.insert_with(blob, content, HeadStart::default());
    }

    /// Has a large blob's file written as far as its bytes have come.
    pub fn draft(&self, blob: BlobId, write_mode: WriteMode, partial: &Arc<Partial>) {
        if let Some(persistence) = self.persistence.as_ref().filter(|_| is_large(partial.size_bytes() as u64)) {
            persistence.large.add_part(blob, write_mode, partial);
        }
    }

    /// It replaces any other bytes of that ID.
    pub fn complete(&mut self, blob: BlobId, partial: &Partial) {
        self.remove(blob);
        self.insert_with(blob, self.store.in_shared(partial.buffer()), partial.head_start.clone());
    }

    fn insert_with(&mut self, blob: BlobId, content: Arc<Content>, head_start: HeadStart) {
        let Entry::Vacant(entry) = self.table.entry(blob) else { return };
        entry.insert(Stored { content: content.clone(), file: FileState::None(head_start) });
        if content.private_bytes().is_some_and(|bytes| !is_swapped(bytes)) {
            self.spill(&content);
        }
    }

    fn spill(&self, content: &Arc<Content>) {
        let content = Arc::downgrade(content);
        self.aside(move |store, _| content.upgrade().iter().for_each(|content| store.spill(content)));
    }

    /// Has so much shared memory given back in the background, as far as nobody is reading it.
    pub fn shrink_by(&self, size_bytes: u64) {
        if self.store.surplus_bytes.swap(size_bytes, Relaxed) == 0 && size_bytes > 0 {
            self.aside(|store, _| store.shrink());
        }
    }

    pub fn remove(&mut self, blob: BlobId) {
        self.table.remove(&blob);
    }

    /// Removes these bytes under each of their IDs, and returns those.
    pub fn remove_damaged(&mut self, content: &Arc<Content>) -> Vec<BlobId> {
        self.table.extract_if(|_, stored| Arc::ptr_eq(&stored.content, content)).map(|(blob, _)| blob).collect()
    }

    pub fn persist(&mut self, blob: BlobId, write_mode: WriteMode, inbox: &mut Inbox) {
        let Some(stored) = self.table.get_mut(&blob) else { return inbox.push(News::Missing(blob)) };
        let (persistence, head_start) = match (&stored.file, &self.persistence) {
            (FileState::Writing, _) => return,
            (FileState::Written(_), _) | (_, None) => return inbox.push(Input::BlobPersisted(blob)),
            (FileState::None(head_start), Some(persistence)) => (persistence, head_start.clone()),
        };
        stored.file = FileState::Writing;
        let persister = if is_large(stored.content.size_bytes) { &persistence.large } else { &persistence.small };
        persister.add(blob, write_mode, &stored.content, head_start);
    }

    pub fn is_writing(&self, blob: BlobId, content: &Arc<Content>) -> bool {
        let stored = self.table.get(&blob);
        stored.is_some_and(|it| Arc::ptr_eq(&it.content, content) && matches!(it.file, FileState::Writing))
    }

    /// Whether the file is still wanted. If not, it is removed.
    pub fn persisted(&mut self, blob: BlobId, content: &Arc<Content>, file: BlobFile) -> bool {
        let is_wanted = self.is_writing(blob, content);
        let Some(stored) = self.table.get_mut(&blob).filter(|_| is_wanted) else { return false };
        let disk = Arc::new(OnDisk::Persisted(file));
        content.found_on(disk.clone());
        stored.file = FileState::Written(disk);
        if content.private_bytes().is_some() {
            self.spill(content);
        }
        true
    }

    /// Blocks to read every file, and removes the damaged ones, so that no copy is counted as having them. The others
    /// are synced, since a process that was killed may have only replicated them.
    pub fn verify_all(&mut self) -> io::Result<()> {
        for blob in self.ids() {
            match &self.table[&blob].file {
                FileState::Written(disk) if disk.is_intact()? => disk.sync()?,
                _ => self.remove(blob),
            }
        }
        Ok(())
    }

    /// Has the next file checked in the background, if it is time.
    pub fn scrub(&mut self, now: Time) {
        let Some(Persistence { rounds, .. }) = &mut self.persistence else { return };
        let Some(blob) = rounds.next(now, self.table.keys().copied()) else { return };
        let Some(Stored { content, file: FileState::Written(disk) }) = self.table.get(&blob) else { return };
        rounds.pay_for(now, content.size_bytes);
        let (disk, mailbox) = (disk.clone(), self.mailbox.clone());
        self.janitor.chores.add(move || match disk.is_intact() {
            Ok(true) => {}
            Ok(false) => mailbox.tell(News::Rotten(blob)),
            Err(error) => warn!("cannot check the file of {blob:?}: {error}"),
        });
    }

    /// Has unused shared memory and spare files given back in the background, if it is time.
    pub fn trim(&mut self, now: Time) {
        let blob_folder = self
            .persistence
            .as_ref()
            .map(|persistence| &persistence.blob_folder)
            .filter(|blob_folder| blob_folder.has_spares());
        if self.trim_at.take_if(|at| *at <= now).is_some() {
            let store = self.store.clone();
            self.janitor.chores.add(move || store.arena.trim(|| !store.is_closed()));
            blob_folder
                .cloned()
                .into_iter()
                .for_each(|blob_folder| self.janitor.chores.add(move || blob_folder.trim()));
        }
        if self.trim_at.is_none() && (blob_folder.is_some() || self.store.arena.has_spare_pages()) {
            self.trim_at = Some(now + TRIM_GAP);
        }
    }

    /// Tells the node how much room the disk has, if it is time to look and that has changed.
    pub fn measure(&mut self, now: Time, inbox: &mut Inbox) {
        let Some(Persistence { blob_folder, measured_at, reported, .. }) = &mut self.persistence else { return };
        if measured_at.is_some_and(|at| now - at < MIN_MEASURING_GAP) {
            return;
        }
        *measured_at = Some(now);
        if let Some(space) =
            blob_folder.space.measure().filter(|space| reported.is_none_or(|it| space.differs_from(&it)))
        {
            *reported = Some(space);
            let sizes = self.table.values().map(|stored| stored.content.size_bytes);
            let blob_bytes = if space.is_full() { sizes.sum() } else { 0 };
            inbox.push(Input::DiskSpace(DiskSpace { blob_bytes, rewrite_bytes: swapped_bytes(), ..space }));
        }
        if blob_folder.space.is_tight() && blob_folder.has_spares() {
            let blob_folder = blob_folder.clone();
            self.janitor.chores.add(move || blob_folder.trim());
        }
    }

    /// Replaces a damaged file from memory. If the bytes are not there, this ends in [`News::Damaged`].
    pub fn rewrite(&mut self, blob: BlobId, inbox: &mut Inbox) {
        if let Some(Stored { file: file @ FileState::Written(_), .. }) = self.table.get_mut(&blob) {
            *file = FileState::None(HeadStart::default());
            self.persist(blob, WriteMode::Gentle, inbox);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let measured_at = self.persistence.as_ref().and_then(|persistence| persistence.measured_at);
        earliest([
            self.trim_at,
            measured_at.map(|at| at + MAX_MEASURING_GAP),
            self.persistence.as_ref().and_then(|persistence| persistence.rounds.deadline()),
        ])
    }

    /// Answered by [`Event::Room`].
    pub fn make_room(&self, session: SessionId, blob: BlobId, size_bytes: u64) {
        let (store, mailbox) = (self.store.clone(), self.mailbox.clone());
        self.mover
            .chores
            .add(move || mailbox.post(Event::Room { session, blob, buffer: store.shared_room(size_bytes) }));
    }

    /// For other work that may have to make room.
    pub fn aside(&self, work: impl FnOnce(&Store, &Mailbox) + Send + 'static) {
        let (store, mailbox) = (self.store.clone(), self.mailbox.clone());
        self.mover.chores.add(move || work(&store, &mailbox));
    }

    /// Answered by [`Event::Loaded`].
    pub fn load(&self, session: SessionId, content: Arc<Content>) {
        let (store, mailbox) = (self.store.clone(), self.mailbox.clone());
        self.mover.chores.add(move || mailbox.post(Event::Loaded { session, buffer: store.load(&content) }));
    }
}

impl Drop for Blobs {
    fn drop(&mut self) {
        self.store.close();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::net::UnixListener;

    use upwell_protocol::{CallerId, Epoch, ShardId, TaskId};

    use super::*;

    #[test]
    fn a_second_file_of_a_blob_that_cannot_be_opened_costs_no_other_blob() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, poll) = (Folder::open(dir.path()).unwrap(), mio::Poll::new().unwrap());
        let caller = CallerId { shard: ShardId(0), epoch: Epoch(1), serial: 0 };
        let ids = [0, 1].map(|position| BlobId { task: TaskId { caller, position } });
        for suffix in 0..2 {
            // A socket can be listed, and is not damaged.
            UnixListener::bind(dir.path().join("socket")).unwrap();
            fs::rename(dir.path().join("socket"), folder.blobs().join(format!("{}-{suffix}", ids[0]))).unwrap();
        }
        fs::write(folder.blobs().join(format!("{}-0", ids[1])), "bytes").unwrap();
        let (mailbox, _mail) = Mailbox::new(poll.registry(), mio::Token(0)).unwrap();
        assert!(Blobs::open(Some(&folder), 1 << 20, mailbox).unwrap().contains(ids[1]));
    }
}
