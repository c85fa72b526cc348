//! The unit of writing: a header and some encoded pieces, under one checksum.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 4 | [`MAGIC`] |
//! | 8 | xxh3 of all that follows, seeded with the frame's address, so that it is valid nowhere else |
//! | 4 | The length of the payload |
//! | 4 | The format's version |
//! | 4 | [`Header::incarnation`] |
//! | 8 | [`Header::synced`] |
//! | 1 | [`Header::ends_segment`] |
//!
//! This layout must be the same in every version, since it is how a node tells that its folder is another's.

use bytes::{Buf, BufMut};
use upwell_protocol::codec::FORMAT_VERSION;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Address, repair};

const MAGIC: [u8; 4] = *b"UPWL";
pub const HEADER_BYTES: usize = 33;
pub const CHECKSUM: std::ops::Range<usize> = 4..12;

#[derive(Clone, Copy)]
pub struct Header {
    /// The first segment that the writer wrote after it started.
    pub incarnation: u32,
    /// All that this incarnation wrote before this address had been synced. So a flaw there is damage, not a torn
    /// write.
    pub synced: Address,
    pub ends_segment: bool,
}

pub struct Frame<'a> {
    pub header: Header,
    pub version: u32,
    pub payload: &'a [u8],
}

/// Fills in the header and the sums, for which `frame` has room at its start and its end.
pub fn finish(frame: &mut [u8], at: Address, header: Header) {
    let payload_bytes = u32::try_from(frame.len() - HEADER_BYTES).expect("a frame is far smaller than 4 GB");
    let mut fields = &mut frame[CHECKSUM.end..HEADER_BYTES];
    fields.put_u32_le(payload_bytes);
    fields.put_u32_le(FORMAT_VERSION);
    fields.put_u32_le(header.incarnation);
    fields.put_u64_le(header.synced.to_bits());
    fields.put_u8(header.ends_segment.into());
    seal(frame, at);
}

/// The same contents, as this version's.
pub fn restamp(frame: &mut [u8], at: Address) {
    (&mut frame[CHECKSUM.end + size_of::<u32>()..]).put_u32_le(FORMAT_VERSION);
    seal(frame, at);
}

/// Fills in all that follows from the rest.
pub fn seal(frame: &mut [u8], at: Address) {
    frame[..CHECKSUM.start].copy_from_slice(&MAGIC);
    repair::write_sums(frame);
    let checksum = xxh3_64_with_seed(&frame[CHECKSUM.end..], at.to_bits());
    frame[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
}

/// How long the frame at the start of `bytes` says that it is.
pub fn claimed_bytes(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + bytes.get(CHECKSUM.end..)?.try_get_u32_le().ok()? as usize)
}

/// The frame at the start of `bytes`, if there is a sound one.
pub fn read(bytes: &[u8], at: Address) -> Option<Frame<'_>> {
    let mut fields = bytes.get(..HEADER_BYTES)?.strip_prefix(&MAGIC)?;
    let checksum = fields.get_u64_le();
    let frame = bytes.get(..HEADER_BYTES + fields.get_u32_le() as usize)?;
    let version = fields.get_u32_le();
    let header = Header {
        incarnation: fields.get_u32_le(),
        synced: Address::from_bits(fields.get_u64_le()),
        ends_segment: fields.get_u8() != 0,
    };
    let sound = checksum == xxh3_64_with_seed(&frame[CHECKSUM.end..], at.to_bits());
    sound.then(|| Frame { header, version, payload: &frame[HEADER_BYTES..] })
}
