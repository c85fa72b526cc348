//! Which of a node's actors has which core, the last reply of each such actor, and whether the node is ending.
//!
//! It lies near the end of the node's shared memory, where workers read it with no request. It is advice, so a reader
//! may find it out of date.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::mem::offset_of;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use memmap2::MmapRaw;
use rustix::thread::CpuSet;
use xxhash_rust::xxh3::xxh3_64;

const WORD_BYTES: usize = size_of::<u64>();
/// With the rest of a mailbox, that makes a page.
pub const MAX_MESSAGE_BYTES: usize = 4096 - 3 * WORD_BYTES;

#[repr(C)]
pub struct CoreMap {
    /// The node has just been signalled to end. It comes first, since older engines find the rest from the end.
    is_shutting_down: AtomicU64,
    mailboxes: [Mailbox; CpuSet::MAX_CPU],
    /// No core from this one on is anybody's.
    end: AtomicU64,
    holders: [AtomicU64; CpuSet::MAX_CPU],
}

/// Has one message, about the last call of the core's actor.
#[repr(C)]
struct Mailbox {
    /// Its first half is a futex.
    call: AtomicU64,
    checksum: AtomicU64,
    size_bytes: AtomicU64,
    message: [AtomicU64; MAX_MESSAGE_BYTES / WORD_BYTES],
}

/// Stands for an actor or a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key(u64);

impl Key {
    const NONE: Key = Key(0);

    pub fn of(id: impl Hash) -> Self {
        Key(BuildHasherDefault::<DefaultHasher>::new().hash_one(id).max(1))
    }
}

/// A wait for a mailbox to change. It holds only an address, so it may outlast the mapping.
#[derive(Clone, Copy)]
pub struct Watch {
    address: usize,
    seen: u32,
}

impl Watch {
    /// It may return early.
    pub fn sleep(self, timeout: Duration) {
        let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
        // SAFETY: the kernel checks the address, and only reads there and at `timeout`.
        unsafe { libc::syscall(libc::SYS_futex, self.address, libc::FUTEX_WAIT, self.seen, &raw const timeout) };
    }
}

impl Mailbox {
    fn wake(&self) {
        // SAFETY: the address only names the futex.
        unsafe { libc::syscall(libc::SYS_futex, self.call.as_ptr(), libc::FUTEX_WAKE, i32::MAX) };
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
    pub fn set(&self, core: usize, actor: Option<Key>) {
        self.holders[core].store(actor.unwrap_or(Key::NONE).0, Relaxed);
        let last = self.holders.iter().rposition(|it| it.load(Relaxed) != Key::NONE.0);
        self.end.store(last.map_or(0, |last| last as u64 + 1), Relaxed);
        self.mailboxes[core].call.store(Key::NONE.0, Relaxed);
        self.mailboxes[core].wake();
    }

    /// Only for the node.
    pub fn set_shutting_down(&self, is_so: bool) {
        self.is_shutting_down.store(is_so.into(), Relaxed);
    }

    pub fn is_shutting_down(&self) -> bool {
        self.is_shutting_down.load(Relaxed) != 0
    }

    pub fn has(&self, core: usize, actor: Key) -> bool {
        self.holders[core].load(Relaxed) == actor.0
    }

    pub fn core_of(&self, actor: Key) -> Option<usize> {
        (0..self.holders.len().min(self.end.load(Relaxed) as usize)).find(|core| self.has(*core, actor))
    }

    /// For the core's actor, whose mapping of `memory` is read-only. Wakes whoever watches the mailbox.
    pub fn post(&self, (memory, size_bytes): (BorrowedFd, usize), core: usize, call: Key, message: &[u8]) {
        assert!(message.len() <= MAX_MESSAGE_BYTES);
        let head = [call.0, xxh3_64(message) ^ call.0, message.len() as u64].map(u64::to_ne_bytes);
        let first = size_bytes - Self::TRAILER_BYTES as usize + offset_of!(CoreMap, mailboxes);
        let offset = first + core * size_of::<Mailbox>();
        _ = rustix::io::pwrite(memory, &[head.as_flattened(), message].concat(), offset as u64);
        self.mailboxes[core].wake();
    }

    /// If the last message is about this call.
    pub fn watch(&self, core: usize, call: Key) -> Option<Watch> {
        let (word, [a, b, c, d, ..]) = (&self.mailboxes[core].call, call.0.to_ne_bytes());
        let watch = Watch { address: word.as_ptr().expose_provenance(), seen: u32::from_ne_bytes([a, b, c, d]) };
        (word.load(Relaxed) == call.0).then_some(watch)
    }

    /// The message about this call, unless there is another, or it is still being written.
    pub fn read(&self, core: usize, call: Key) -> Option<Vec<u8>> {
        let Mailbox { checksum, size_bytes, message, .. } = &self.mailboxes[core];
        let size_bytes = self.watch(core, call).map(|_| size_bytes.load(Relaxed) as usize)?;
        let words = message.get(..size_bytes.div_ceil(WORD_BYTES))?;
        let mut bytes = words.iter().map(|word| word.load(Relaxed).to_ne_bytes()).collect::<Vec<_>>().into_flattened();
        bytes.truncate(size_bytes);
        (xxh3_64(&bytes) ^ call.0 == checksum.load(Relaxed)).then_some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_message_is_read_only_whole_and_for_its_own_call() {
        let (file, size_bytes) = (tempfile::tempfile().unwrap(), 64 + CoreMap::TRAILER_BYTES as usize);
        file.set_len(size_bytes as u64).unwrap();
        let memory = memmap2::MmapOptions::new().map_raw_read_only(&file).unwrap();
        let (map, [first, second]) = (CoreMap::of(&memory).unwrap(), [1, 2].map(Key::of));
        map.post((file.as_fd(), size_bytes), 0, first, b"a first reply");
        assert_eq!(map.read(0, first).as_deref(), Some(&b"a first reply"[..]));
        assert!(map.read(0, second).is_none() && map.read(1, first).is_none());

        let watch = map.watch(0, first).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| map.post((file.as_fd(), size_bytes), 0, second, &[7; MAX_MESSAGE_BYTES]));
            watch.sleep(Duration::from_secs(3600));
        });
        assert_eq!(map.read(0, second), Some(vec![7; MAX_MESSAGE_BYTES]));
        file.write_all_at(b"torn", 1000).unwrap();
        assert_eq!(map.read(0, second), None);
    }
}
