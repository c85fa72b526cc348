//! How a pickle and its buffers are laid out as the bytes of a value.
//!
//! The first byte gives the form. A [`PLAIN`] payload is then just its stream. A [`FULL`] one has its tag, its number
//! of buffers and the size of each part, then the stream, and then each buffer at a multiple of [`ALIGNMENT_BYTES`].

use bytes::{Buf, Bytes};
use upwell_protocol::{Digest, Failure, ObjectId};

use super::digest::{Hash, digest};
use crate::{Error, Ref};

const PLAIN: u8 = 0;
const FULL: u8 = 1;
/// Stands for arguments that were too large for their submission, and are its last need instead.
pub const ARGS_ELSEWHERE: &[u8] = &[2];

/// The tag of a payload that is to be raised.
pub const ERROR_TAG: u8 = 1;

const ALIGNMENT_BYTES: usize = 64;

/// A payload on its way out. Whoever makes one keeps its `refs` held until the call that takes it returns.
#[derive(Clone, Debug, Default)]
pub struct Outgoing<'a> {
    /// Unless it is `ERROR_TAG`, it means something only to the caller.
    pub tag: u8,
    /// A pickle, in pieces.
    pub stream: Vec<&'a [u8]>,
    pub buffers: Vec<&'a [u8]>,
    pub refs: Vec<ObjectId>,
}

/// A payload that has arrived. Its parts are not copies.
#[derive(Clone, Debug, Default)]
pub struct Incoming {
    pub tag: u8,
    pub stream: Bytes,
    pub buffers: Vec<Bytes>,
    pub refs: Vec<Ref>,
}

pub type Outcome = Result<Incoming, Failure>;

impl<'a> Outgoing<'a> {
    pub fn plain(stream: &'a [u8]) -> Self {
        Outgoing { stream: vec![stream], ..Outgoing::default() }
    }

    pub fn digest(&self) -> Digest {
        Hash::from(digest(&self.stream, &self.buffers)).then_bytes(&[self.tag]).into()
    }

    pub fn size_bytes(&self) -> usize {
        let mut size_bytes = 0;
        self.lay_out(&self.header(), |piece| size_bytes += piece.len());
        size_bytes
    }

    pub fn to_bytes(&self) -> Bytes {
        self.to_vec().into()
    }

    pub(crate) fn to_vec(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.size_bytes());
        self.lay_out(&self.header(), |piece| bytes.extend_from_slice(piece));
        bytes
    }

    pub(crate) fn with_pieces<T>(&self, take: impl FnOnce(&[&[u8]]) -> T) -> T {
        let (header, mut pieces) = (self.header(), Vec::new());
        self.lay_out(&header, |piece| pieces.push(piece));
        take(&pieces)
    }

    pub(crate) fn distinct_refs(&self) -> Vec<ObjectId> {
        let mut refs = self.refs.clone();
        refs.sort_unstable();
        refs.dedup();
        refs
    }

    /// Empty for the plain form, which so costs no allocation.
    fn header(&self) -> Vec<u8> {
        if self.tag == 0 && self.buffers.is_empty() {
            return Vec::new();
        }
        let stream_bytes = self.stream.iter().map(|piece| piece.len()).sum();
        let numbers = [self.buffers.len(), stream_bytes].into_iter().chain(self.buffers.iter().map(|it| it.len()));
        [FULL, self.tag].into_iter().chain(numbers.flat_map(|number| (number as u64).to_le_bytes())).collect()
    }

    fn lay_out<'b>(&'b self, header: &'b [u8], mut emit: impl FnMut(&'b [u8])) {
        let header = if header.is_empty() { &[PLAIN] } else { header };
        let mut offset = 0;
        for piece in [header].into_iter().chain(self.stream.iter().copied()) {
            emit(piece);
            offset += piece.len();
        }
        for buffer in &self.buffers {
            let start = offset.next_multiple_of(ALIGNMENT_BYTES);
            emit(&[0; ALIGNMENT_BYTES][..start - offset]);
            emit(buffer);
            offset = start + buffer.len();
        }
    }
}

impl Incoming {
    pub fn parse(mut bytes: Bytes, refs: Vec<Ref>) -> Result<Self, Error> {
        match bytes.first() {
            // The engine's own results are empty.
            None => Ok(Incoming { refs, ..Incoming::default() }),
            Some(&PLAIN) => {
                bytes.advance(1);
                Ok(Incoming { stream: bytes, refs, ..Incoming::default() })
            }
            Some(&FULL) => Self::parse_full(&bytes, refs).ok_or(Error::BadPayload),
            Some(_) => Err(Error::BadPayload),
        }
    }

    fn parse_full(bytes: &Bytes, refs: Vec<Ref>) -> Option<Self> {
        let mut header = &bytes[1..];
        let tag = header.try_get_u8().ok()?;
        let mut number = || usize::try_from(header.try_get_u64_le().ok()?).ok();
        let (count, stream_bytes) = (number()?, number()?);
        let sizes: Vec<usize> = (0..count).map(|_| number()).collect::<Option<_>>()?;

        let mut end = bytes.len() - header.len();
        let mut part = |alignment: usize, size_bytes: usize| {
            let start = end.next_multiple_of(alignment);
            end = start.checked_add(size_bytes).filter(|end| *end <= bytes.len())?;
            Some(bytes.slice(start..end))
        };
        let stream = part(1, stream_bytes)?;
        let buffers = sizes.into_iter().map(|size_bytes| part(ALIGNMENT_BYTES, size_bytes)).collect::<Option<_>>()?;
        Some(Incoming { tag, stream, buffers, refs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_come_back_aligned_and_a_cut_payload_is_refused() {
        let sent = Outgoing { tag: 3, stream: vec![b"ab", b"c"], buffers: vec![b"one", b"", b"two"], refs: vec![] };
        let bytes = sent.to_bytes();
        assert_eq!(bytes.len(), sent.size_bytes());
        let received = Incoming::parse(bytes.clone(), vec![]).unwrap();
        assert_eq!((received.tag, &received.stream[..]), (3, &b"abc"[..]));
        assert_eq!(received.buffers, sent.buffers);
        assert_eq!((received.buffers[2].as_ptr().addr() - bytes.as_ptr().addr()) % ALIGNMENT_BYTES, 0);
        assert!((1..bytes.len()).all(|length| Incoming::parse(bytes.slice(..length), vec![]).is_err()));
    }
}
