//! A large blob travels in stripes, side by side, since one core cannot encrypt as fast as a good network carries.

use std::io::{self, Read};
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::time::Duration;
use std::{mem, slice};

use upwell_link::blob::{Header, Stripe};
use upwell_protocol::{BlobId, Map};

use crate::blobs::Buffer;

const MAX_STRIPES: usize = 4;
const MIN_STRIPE_BYTES: usize = 2 << 20;
/// Each stripe keeps a core busy at either end, and most of a machine's cores are for its workers.
const CORES_PER_STRIPE: usize = 8;
/// How long a stripe that is in waits for the others, after the last sign of any of them.
const PATIENCE: Duration = Duration::from_secs(10);
const PIECE_BYTES: usize = 256 << 10;

pub fn count_for(size_bytes: usize, cores: usize) -> usize {
    (size_bytes / MIN_STRIPE_BYTES).min(cores / CORES_PER_STRIPE).clamp(1, MAX_STRIPES)
}

/// The blobs of which some stripe is arriving. One is dropped when none of its connections waits for it any more.
#[derive(Default)]
pub struct Assemblies(Mutex<Map<(BlobId, u64), Weak<Assembly>>>);

struct Assembly {
    size_bytes: u64,
    progress: Mutex<Progress>,
    ended: Condvar,
}

struct Progress {
    /// With the address of its bytes, from the first stripe's beginning to the last one's end.
    room: Option<(Buffer, usize)>,
    claimed: Vec<bool>,
    missing_bytes: usize,
    has_failed: bool,
}

impl Assemblies {
    /// Reads one stripe and waits for the others. The thread that completes the blob is given it.
    pub fn receive(
        &self,
        header: Header,
        stripe: Stripe,
        stream: &mut impl Read,
        allocate: impl FnOnce(u64) -> io::Result<Buffer>,
    ) -> io::Result<Option<Buffer>> {
        let assembly = self.join(header, stripe);
        let outcome = assembly.receive(header, stripe, stream, allocate);
        assembly.progress.lock().unwrap().has_failed |= outcome.is_err();
        assembly.ended.notify_all();
        outcome
    }

    fn join(&self, Header { blob, size_bytes, .. }: Header, stripe: Stripe) -> Arc<Assembly> {
        let mut all = self.0.lock().unwrap();
        all.retain(|_, assembly| assembly.strong_count() > 0);
        let entry = all.entry((blob, stripe.transfer)).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let claimed = vec![false; stripe.count.into()];
            let progress = Progress { room: None, claimed, missing_bytes: size_bytes as usize, has_failed: false };
            let assembly = Arc::new(Assembly { size_bytes, progress: progress.into(), ended: Condvar::new() });
            *entry = Arc::downgrade(&assembly);
            assembly
        })
    }
}

impl Assembly {
    fn receive(
        &self,
        header: Header,
        stripe: Stripe,
        stream: &mut impl Read,
        allocate: impl FnOnce(u64) -> io::Result<Buffer>,
    ) -> io::Result<Option<Buffer>> {
        let (start, span) = (self.claim(header, stripe, allocate)?, header.span());
        for offset in span.clone().step_by(PIECE_BYTES) {
            let size_bytes = PIECE_BYTES.min(span.end - offset);
            // SAFETY: the piece lies in the room, which stays in `self` while any of its bytes are missing. Only this
            // thread has claimed the stripe, and nothing reads the room before it is full.
            stream.read_exact(unsafe { slice::from_raw_parts_mut((start + offset) as *mut u8, size_bytes) })?;
            let mut progress = self.progress.lock().unwrap();
            progress.missing_bytes -= size_bytes;
            if progress.missing_bytes == 0 {
                return Ok(progress.room.take().map(|(buffer, _)| buffer));
            }
        }
        self.await_the_rest().map(|()| None)
    }

    /// Returns the address of the blob's room.
    fn claim(
        &self,
        header: Header,
        stripe: Stripe,
        allocate: impl FnOnce(u64) -> io::Result<Buffer>,
    ) -> io::Result<usize> {
        let mut progress = self.progress.lock().unwrap();
        let belongs = header.size_bytes == self.size_bytes && usize::from(stripe.count) == progress.claimed.len();
        let claim = progress.claimed.get_mut(usize::from(stripe.index)).filter(|_| belongs);
        if claim.is_none_or(|claimed| mem::replace(claimed, true)) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        if let Some((_, start)) = progress.room {
            return Ok(start);
        }
        let mut buffer = allocate(self.size_bytes)?;
        let start = buffer.bytes_mut().as_mut_ptr() as usize;
        progress.room = Some((buffer, start));
        Ok(start)
    }

    fn await_the_rest(&self) -> io::Result<()> {
        let mut progress = self.progress.lock().unwrap();
        while progress.missing_bytes > 0 {
            let before = progress.missing_bytes;
            let is_under_way = |progress: &mut Progress| progress.missing_bytes > 0 && !progress.has_failed;
            progress = self.ended.wait_timeout_while(progress, PATIENCE, is_under_way).unwrap().0;
            if progress.has_failed || progress.missing_bytes == before {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// Sends three stripes, of which the last may break off. Returns what each of their threads ends with.
    fn assemble(bytes: &[u8], cut_bytes: usize) -> Vec<io::Result<Option<Buffer>>> {
        let (assemblies, blob) = (Assemblies::default(), upwell_protocol::ObjectId::from_bytes([1; 24]).task.blob());
        let stripe = |index| Stripe { transfer: 7, index, count: 3 };
        let header = |index| Header { blob, size_bytes: bytes.len() as u64, stripe: Some(stripe(index)) };
        let _begun = assemblies.join(header(0), stripe(0));
        let receive = |index| {
            let wire = [&header(index).encode(), &bytes[header(index).span()]].concat();
            let mut wire = &wire[..wire.len() - if index == 2 { cut_bytes } else { 0 }];
            let header = Header::read(&mut wire)?;
            assemblies.receive(header, header.stripe.unwrap(), &mut wire, Buffer::private)
        };
        thread::scope(|scope| {
            [0, 1, 2].map(|index| scope.spawn(move || receive(index))).map(|it| it.join().unwrap()).into()
        })
    }

    #[test]
    fn stripes_make_one_whole_blob_or_none() {
        let bytes: Vec<u8> = (0..2_000_003u32).map(|number| (number % 251) as u8).collect();
        let blobs: Vec<_> = assemble(&bytes, 0).into_iter().filter_map(Result::unwrap).collect();
        assert!(blobs.len() == 1 && blobs[0].bytes() == bytes);
        assert!(assemble(&bytes, 1).iter().all(Result::is_err));
    }
}
