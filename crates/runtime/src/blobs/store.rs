//! Bytes, and their moves between memory and disk. Every thread shares this, and it knows nothing of IDs.
//!
//! The methods that say that they block are for background threads. The event loop only ever waits for locks that
//! are held for a few instructions.

use std::cmp::Reverse;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use tracing::warn;
use upwell_protocol::{Duration, Map, Time};

use super::arena::{Arena, Buffer};
use super::files::{OnDisk, SpillFiles, is_damage};
use crate::log::Throttle;
use crate::mailbox::{Event, Mailbox, News};
use crate::memory;
use crate::os::clock;

/// Larger blobs are persisted by a thread of their own, so that they never delay the small ones.
const SMALL_LIMIT_BYTES: u64 = 2 << 20;
/// One eviction is worth looking at so many contents. For each further one the evictor rests, ten times what it cost.
const CONTENTS_PER_EVICTION: usize = 256;
const REST_PER_CONTENT: Duration = Duration::from_micros(1);

pub fn is_large(size_bytes: u64) -> bool {
    size_bytes > SMALL_LIMIT_BYTES
}

type Contents = Mutex<Map<u64, Weak<Content>>>;

pub struct Store {
    pub arena: Arc<Arena>,
    contents: Arc<Contents>,
    /// Numbers each content and each use of one.
    clock: AtomicU64,
    evictor: Mutex<Evictor>,
    /// What [`Store::shrink`] is to give back.
    pub surplus_bytes: AtomicU64,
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
    /// Few were not pinned at the last sorting, so another is not worth its cost before this.
    sort_at: Time,
    complaints: Throttle,
}

impl Store {
    pub fn new(size_bytes: u64, files: SpillFiles, mailbox: Mailbox) -> io::Result<Self> {
        Ok(Store {
            arena: Arena::new(size_bytes)?,
            contents: Arc::default(),
            clock: AtomicU64::default(),
            evictor: Mutex::new(Evictor {
                files,
                candidates: Vec::new(),
                sort_at: Time::default(),
                complaints: Throttle::default(),
            }),
            surplus_bytes: AtomicU64::default(),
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
        self.load_into(content, Self::any_room)
    }

    /// The same, when the bytes are only to be sent or written.
    pub fn load_for_copy(&self, content: &Arc<Content>) -> Option<Arc<Buffer>> {
        self.load_into(content, Self::room_for_copy)
    }

    fn load_into(&self, content: &Arc<Content>, room: fn(&Self, u64) -> io::Result<Buffer>) -> Option<Arc<Buffer>> {
        let mut loaded = content.loading.lock().unwrap();
        if let Some(buffer) = self.resident(content).or_else(|| loaded.upgrade()) {
            return Some(buffer);
        }
        if self.is_closed() {
            return None;
        }
        let disk = content.places.lock().unwrap().disk.clone().expect("what is not in memory is on disk");
        match disk.read(|size_bytes| room(self, size_bytes)).map(Arc::new) {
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
        self.evict_until(|| self.arena.allocate(size_bytes))
    }

    /// Blocks.
    pub fn shrink(&self) {
        let surplus_bytes = self.surplus_bytes.swap(0, Relaxed);
        self.evict_until(|| (self.arena.spare_bytes() >= surplus_bytes).then_some(()));
        // The first round only marks them.
        (0..2).for_each(|_| self.arena.trim(|| !self.is_closed()));
    }

    fn evict_until<T>(&self, goal: impl Fn() -> Option<T>) -> Option<T> {
        let mut evictor = self.evictor.lock().unwrap();
        let mut sorted = false;
        while !self.is_closed() {
            if let Some(reached) = goal() {
                return Some(reached);
            }
            match evictor.candidates.pop() {
                Some((last_used, content)) => {
                    if let Some(content) = content.upgrade().filter(|now| now.last_used.load(Relaxed) == last_used) {
                        evictor.evict(&content)?;
                    }
                }
                None if sorted || clock::now() < evictor.sort_at => break,
                None => {
                    let all = self.contents.lock().unwrap().values().cloned().collect();
                    evictor.sort(all);
                    sorted = true;
                }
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

    /// The same, for a blob that no client here may ever read. So it leaves the workers their memory.
    pub fn room_for_copy(&self, size_bytes: u64) -> io::Result<Buffer> {
        if self.can_afford(size_bytes) { self.any_room(size_bytes) } else { Buffer::private(size_bytes) }
    }

    /// Whether the machine could spare the shared memory for such a blob.
    pub fn can_afford(&self, size_bytes: u64) -> bool {
        let fresh_bytes = || size_bytes.checked_sub(self.arena.spare_bytes());
        !is_large(size_bytes) || fresh_bytes().is_none_or(memory::can_spare)
    }

    /// The node's life is over, but its drivers may still be reading their pins. So no room is used again.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }
}

impl Places {
    /// A private buffer is let go even if pinned, since nobody will share it.
    fn evictable(&self) -> Option<&Arc<Buffer>> {
        self.memory.as_ref().filter(|buffer| Arc::strong_count(buffer) == 1 || buffer.offset().is_none())
    }
}

impl Evictor {
    fn sort(&mut self, all: Vec<Weak<Content>>) {
        let count = all.len();
        let stamp = |weak: Weak<Content>| {
            let content = weak.upgrade().filter(|content| content.places.lock().unwrap().evictable().is_some())?;
            Some((content.last_used.load(Relaxed), weak))
        };
        self.candidates = all.into_iter().filter_map(stamp).collect();
        self.candidates.sort_unstable_by_key(|(last_used, _)| Reverse(*last_used));
        let wasted = count.saturating_sub((self.candidates.len() + 1) * CONTENTS_PER_EVICTION);
        self.sort_at = clock::now() + REST_PER_CONTENT * wasted as u32;
    }

    /// `None` if the disk will not take it.
    fn evict(&mut self, content: &Content) -> Option<()> {
        let (buffer, on_disk) = {
            let places = content.places.lock().unwrap();
            let Some(buffer) = places.evictable() else { return Some(()) };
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
    /// Where its bytes are, if that is the node's heap.
    pub fn private_bytes(&self) -> Option<*const u8> {
        let places = self.places.lock().unwrap();
        places.memory.as_ref().filter(|buffer| buffer.offset().is_none()).map(|buffer| buffer.bytes().as_ptr())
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
