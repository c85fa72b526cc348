//! Bytes, and their moves between memory and disk. Every thread shares this, and it knows nothing of IDs.
//!
//! The methods that say that they block are for background threads. The event loop only ever waits for locks that
//! are held for a few instructions.

use std::cmp::Reverse;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use tracing::warn;
use upwell_protocol::Map;

use super::arena::{Arena, Buffer};
use super::files::{OnDisk, SpillFiles, is_damage};
use crate::log::Throttle;
use crate::mailbox::{Event, Mailbox, News};
use crate::os::threads::Priority;

/// Larger blobs are persisted by a thread of their own, so that they never delay the small ones.
const SMALL_LIMIT_BYTES: u64 = 2 << 20;

type Contents = Mutex<Map<u64, Weak<Content>>>;

pub struct Store {
    pub arena: Arc<Arena>,
    contents: Arc<Contents>,
    /// Numbers each content and each use of one.
    clock: AtomicU64,
    evictor: Mutex<Evictor>,
    closed: AtomicBool,
    mailbox: Mailbox,
}

/// The bytes of a blob, in memory or on disk or both. They last as long as any `Arc` of this does.
pub struct Content {
    serial: u64,
    /// Only roughly right for a blob that has not been read since start-up.
    pub size_bytes: u64,
    last_used: AtomicU64,
    places: Mutex<Places>,
    /// What was last read back. One that found no shared room lives only while it is in use, and is not read twice.
    loading: Mutex<Weak<Buffer>>,
    contents: Arc<Contents>,
}

struct Places {
    memory: Option<Arc<Buffer>>,
    disk: Option<Arc<OnDisk>>,
}

struct Evictor {
    files: SpillFiles,
    /// The least recently used is last. Sorting is paid for once for many evictions.
    candidates: Vec<(u64, Weak<Content>)>,
    complaints: Throttle,
}

impl Store {
    pub fn new(size_bytes: u64, files: SpillFiles, mailbox: Mailbox) -> io::Result<Self> {
        Ok(Store {
            arena: Arena::new(size_bytes)?,
            contents: Arc::default(),
            clock: AtomicU64::default(),
            evictor: Mutex::new(Evictor { files, candidates: Vec::new(), complaints: Throttle::default() }),
            closed: AtomicBool::default(),
            mailbox,
        })
    }

    pub fn in_memory(&self, buffer: Buffer) -> Arc<Content> {
        self.in_shared(Arc::new(buffer))
    }

    /// For a buffer that others may still be reading.
    pub fn in_shared(&self, buffer: Arc<Buffer>) -> Arc<Content> {
        self.add(buffer.bytes().len() as u64, Places { memory: Some(buffer), disk: None })
    }

    pub fn on_disk(&self, size_bytes: u64, disk: Arc<OnDisk>) -> Arc<Content> {
        self.add(size_bytes, Places { memory: None, disk: Some(disk) })
    }

    fn add(&self, size_bytes: u64, places: Places) -> Arc<Content> {
        let serial = self.clock.fetch_add(1, Relaxed);
        let content = Arc::new(Content {
            serial,
            size_bytes,
            last_used: serial.into(),
            places: Mutex::new(places),
            loading: Mutex::default(),
            contents: self.contents.clone(),
        });
        self.contents.lock().unwrap().insert(serial, Arc::downgrade(&content));
        content
    }

    /// The bytes, if they are in memory. This counts as a use.
    pub fn resident(&self, content: &Content) -> Option<Arc<Buffer>> {
        content.last_used.store(self.clock.fetch_add(1, Relaxed), Relaxed);
        content.places.lock().unwrap().memory.clone()
    }

    /// Blocks to read the bytes back if need be. With `None`, the event loop has been told what went wrong.
    pub fn load(&self, content: &Arc<Content>) -> Option<Arc<Buffer>> {
        let mut loaded = content.loading.lock().unwrap();
        if let Some(buffer) = self.resident(content).or_else(|| loaded.upgrade()) {
            return Some(buffer);
        }
        if self.is_closed() {
            return None;
        }
        let disk = content.places.lock().unwrap().disk.clone().expect("what is not in memory is on disk");
        match disk.read(|size_bytes| self.any_room(size_bytes)).map(Arc::new) {
            Ok(buffer) => {
                if buffer.offset().is_some() {
                    content.places.lock().unwrap().memory = Some(buffer.clone());
                } else {
                    *loaded = Arc::downgrade(&buffer);
                }
                return Some(buffer);
            }
            Err(error) if is_damage(&error) => {
                warn!("a blob on disk is damaged: {error}");
                self.mailbox.tell(News::Damaged(content.clone()));
            }
            Err(error) => self.mailbox.post(Event::Failed(error.into())),
        }
        None
    }

    /// Blocks to make room in the shared memory, by spilling. `None` if too much of it is pinned.
    pub fn shared_room(&self, size_bytes: u64) -> Option<Buffer> {
        if self.is_closed() || !self.arena.could_hold(size_bytes) {
            return None;
        }
        if let Some(buffer) = self.arena.allocate(size_bytes) {
            return Some(buffer);
        }
        self.arena.reclaim();
        let mut evictor = self.evictor.lock().unwrap();
        let mut sorted = false;
        while !self.is_closed() {
            if let Some(buffer) = self.arena.allocate(size_bytes) {
                return Some(buffer);
            }
            match evictor.candidates.pop() {
                Some((last_used, content)) => {
                    if let Some(content) = content.upgrade().filter(|now| now.last_used.load(Relaxed) == last_used) {
                        evictor.evict(&content)?;
                    }
                }
                None if sorted => break,
                None => (evictor.candidates, sorted) = (self.by_last_use(), true),
            }
        }
        None
    }

    /// Blocks as [`Store::shared_room`] does, but settles for private memory.
    pub fn any_room(&self, size_bytes: u64) -> io::Result<Buffer> {
        self.shared_room(size_bytes).map_or_else(|| Buffer::private(size_bytes), Ok)
    }

    /// Blocks to move the bytes out of memory, unless they are pinned.
    pub fn spill(&self, content: &Content) {
        if !self.is_closed() {
            self.evictor.lock().unwrap().evict(content);
        }
    }

    fn by_last_use(&self) -> Vec<(u64, Weak<Content>)> {
        let all: Vec<_> = self.contents.lock().unwrap().values().cloned().collect();
        let stamp = |weak: Weak<Content>| Some((weak.upgrade()?.last_used.load(Relaxed), weak));
        let mut stamped: Vec<_> = all.into_iter().filter_map(stamp).collect();
        stamped.sort_unstable_by_key(|(last_used, _)| Reverse(*last_used));
        stamped
    }

    /// The node's life is over, but its drivers may still be reading their loans. So no room is used again.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }
}

impl Evictor {
    /// `None` if the disk will not take it. A private buffer is let go even if pinned, since nobody will share it.
    fn evict(&mut self, content: &Content) -> Option<()> {
        let (buffer, on_disk) = {
            let places = content.places.lock().unwrap();
            let worthwhile = |buffer: &&Arc<Buffer>| Arc::strong_count(buffer) == 1 || buffer.offset().is_none();
            let Some(buffer) = places.memory.as_ref().filter(worthwhile) else { return Some(()) };
            (buffer.clone(), places.disk.is_some())
        };
        if !on_disk {
            let complain = |error| self.complaints.log(format_args!("cannot spill, so memory use will grow: {error}"));
            let piece = self.files.write(buffer.bytes()).map_err(complain).ok()?;
            content.places.lock().unwrap().disk.get_or_insert(Arc::new(OnDisk::Spilled(piece)));
        }
        content.places.lock().unwrap().memory = None;
        Some(())
    }
}

impl Content {
    pub fn priority(&self) -> Priority {
        if self.size_bytes <= SMALL_LIMIT_BYTES { Priority::Urgent } else { Priority::Normal }
    }

    pub fn is_private(&self) -> bool {
        self.places.lock().unwrap().memory.as_ref().is_some_and(|buffer| buffer.offset().is_none())
    }

    /// Evicting it then costs no write.
    pub fn found_on(&self, disk: Arc<OnDisk>) {
        self.places.lock().unwrap().disk = Some(disk);
    }
}

impl Drop for Content {
    fn drop(&mut self) {
        self.contents.lock().unwrap().remove(&self.serial);
    }
}
