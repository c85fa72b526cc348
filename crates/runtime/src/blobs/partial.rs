//! Blobs that are arriving. Several threads fill one at once, while others relay what it already has.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::{ptr, slice};

use rangemap::RangeSet;
use upwell_protocol::{Map, PartialBlob};

use super::Buffer;
use super::draft::HeadStart;

/// A slot is locked while its room is being made, which may take a spill. The map never is.
#[derive(Default)]
pub struct Partials(Mutex<Map<PartialBlob, Arc<Slot>>>);

#[derive(Default)]
struct Slot {
    making: Mutex<()>,
    partial: OnceLock<Arc<Partial>>,
}

pub struct Partial {
    buffer: Arc<Buffer>,
    /// The address of the buffer's bytes.
    start: usize,
    size_bytes: usize,
    /// Each byte is written once, by the thread that added it here. So a repeated piece disturbs no reader.
    claimed: Mutex<RangeSet<usize>>,
    /// Shared by the threads that are between claiming and having written.
    writing: RwLock<()>,
    pub(super) head_start: HeadStart,
}

impl Partials {
    /// Blocks as `allocate` does.
    pub fn get_or_make(
        &self,
        key: PartialBlob,
        size_bytes: u64,
        allocate: impl FnOnce(u64) -> io::Result<Buffer>,
    ) -> io::Result<Arc<Partial>> {
        let slot = self.0.lock().unwrap().entry(key).or_default().clone();
        let _alone = slot.making.lock().unwrap();
        let partial = match slot.partial.get() {
            Some(partial) => partial,
            None => {
                let buffer = allocate(size_bytes)?;
                slot.partial.get_or_init(|| Arc::new(Partial::new(buffer)))
            }
        };
        let fits = partial.size_bytes as u64 == size_bytes;
        fits.then(|| partial.clone()).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    pub fn get(&self, key: PartialBlob) -> Option<Arc<Partial>> {
        self.0.lock().unwrap().get(&key)?.partial.get().cloned()
    }

    pub fn remove(&self, key: PartialBlob) -> Option<Arc<Partial>> {
        self.0.lock().unwrap().remove(&key)?.partial.get().cloned()
    }
}

impl Partial {
    fn new(mut buffer: Buffer) -> Self {
        let bytes = buffer.bytes_mut();
        let (start, size_bytes) = (bytes.as_mut_ptr() as usize, bytes.len());
        let (claimed, writing, head_start) = Default::default();
        Partial { buffer: Arc::new(buffer), start, size_bytes, claimed, writing, head_start }
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// When this returns, that part of the blob is in place, whoever wrote it.
    pub fn write(&self, offset: usize, bytes: &[u8]) {
        let range = offset..offset + bytes.len();
        assert!(!range.is_empty() && range.end <= self.size_bytes, "a write lies within its blob");
        let writing = self.writing.read().unwrap();
        let mut claimed = self.claimed.lock().unwrap();
        let gaps: Vec<_> = claimed.gaps(&range).collect();
        claimed.insert(range.clone());
        drop(claimed);
        for gap in &gaps {
            let from = &bytes[gap.start - offset..gap.end - offset];
            // SAFETY: the gap lies in the buffer, which `self` keeps. No other thread has claimed it, and nothing reads
            // it until the piece that it belongs to has been reported.
            unsafe { ptr::copy_nonoverlapping(from.as_ptr(), (self.start + gap.start) as *mut u8, from.len()) };
        }
        drop(writing);
        if gaps != [range] {
            drop(self.writing.write().unwrap());
        }
    }

    /// `None` unless all of the range has been written.
    pub fn read(&self, range: Range<usize>) -> Option<&[u8]> {
        let _settled = self.writing.write().unwrap();
        let is_written = range.end <= self.size_bytes && self.claimed.lock().unwrap().gaps(&range).next().is_none();
        // SAFETY: the range lies in the buffer, its writers have finished, and no byte is written twice.
        is_written.then(|| unsafe { slice::from_raw_parts((self.start + range.start) as *const u8, range.len()) })
    }

    /// The bytes up to the first that has not been written.
    pub fn beginning(&self) -> &[u8] {
        let end = self.claimed.lock().unwrap().get(&0).map_or(0, |range| range.end);
        self.read(0..end).expect("they were claimed")
    }

    /// Call only once every byte has been written.
    pub fn buffer(&self) -> Arc<Buffer> {
        assert!(self.claimed.lock().unwrap().gaps(&(0..self.size_bytes)).next().is_none(), "a blob has no gaps");
        self.buffer.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn overlapping_pieces_from_several_threads_make_one_blob() {
        let bytes: Vec<u8> = (0..2_000_003u32).map(|number| (number % 251) as u8).collect();
        let partial = Partial::new(Buffer::private(bytes.len() as u64).unwrap());
        partial.write(10, &bytes[10..20]);
        assert!(partial.read(0..20).is_none() && partial.read(10..20) == Some(&bytes[10..20]));
        thread::scope(|scope| {
            for step in [7_001, 16_384, 100_000] {
                let (bytes, partial) = (&bytes, &partial);
                scope.spawn(move || bytes.chunks(step).zip(0..).for_each(|(part, at)| partial.write(at * step, part)));
            }
        });
        assert!(partial.buffer().bytes() == bytes);
    }
}
