//! Blobs travel unframed, each after a header, so that they can be read straight into their room.

use std::io::{self, Read};
use std::ops::Range;

use upwell_protocol::{BlobId, ObjectId};

/// In a size, says that a [`Stripe`] follows.
const STRIPED: u64 = 1 << 63;

/// What precedes the bytes of a blob, or of one of its stripes. Numbers are little-endian.
#[derive(Clone, Copy)]
pub struct Header {
    pub blob: BlobId,
    pub size_bytes: u64,
    pub stripe: Option<Stripe>,
}

#[derive(Clone, Copy)]
pub struct Stripe {
    /// Drawn anew for each sending, so that the stripes of two are never mixed.
    pub transfer: u64,
    pub index: u8,
    pub count: u8,
}

impl Header {
    pub fn encode(self) -> Vec<u8> {
        let size = self.size_bytes | if self.stripe.is_some() { STRIPED } else { 0 };
        let stripe = self.stripe.map(|it| [&it.transfer.to_le_bytes()[..], &[it.index, it.count]].concat());
        [&self.blob.object().to_bytes()[..], &size.to_le_bytes(), &stripe.unwrap_or_default()].concat()
    }

    pub fn read(stream: &mut impl Read) -> io::Result<Self> {
        let blob = ObjectId::from_bytes(take(stream)?).as_blob().ok_or(io::ErrorKind::InvalidData)?;
        let size = u64::from_le_bytes(take(stream)?);
        let mut header = Header { blob, size_bytes: size & !STRIPED, stripe: None };
        if size & STRIPED != 0 {
            let (transfer, [index, count]) = (u64::from_le_bytes(take(stream)?), take(stream)?);
            if index >= count {
                return Err(io::ErrorKind::InvalidData.into());
            }
            header.stripe = Some(Stripe { transfer, index, count });
        }
        Ok(header)
    }

    /// The part of the blob that follows. Those of one blob's stripes do not overlap, and leave no gap.
    pub fn span(self) -> Range<usize> {
        let (index, count) = self.stripe.map_or((0, 1), |it| (it.index.into(), it.count.into()));
        let edge = |index: u128| (u128::from(self.size_bytes) * index / count) as usize;
        edge(index)..edge(index + 1)
    }
}

fn take<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}
