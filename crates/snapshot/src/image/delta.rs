//! A *delta* is all that has changed in a process between two output snapshots. An image and the deltas after it are a
//! *chain*.
//!
//! It is the digest of the delta or image before it, a compressed body, its own digest, and a mark of the format. The
//! body is a [`Summary`] and then the changed pages.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zstd::bulk::Decompressor;

use super::files::NeededFile;
use super::{Digest, Region, Requirements, digest};
use crate::Refused;
use crate::arch::Context;
use crate::descriptors::Descriptor;
use crate::process::Bounds;
use crate::tree::Member;

/// Its last byte is the version of the format, which covers [`Tip`] too.
const MAGIC: &[u8; 8] = b"upwlcut\x01";

/// A part of what an image has in its manifest. A delta repeats only those that have changed.
#[derive(Debug, Serialize, Deserialize)]
pub enum Item {
    /// Without the files.
    Requirements(Requirements),
    /// With the slot that has its pages, if it is carried.
    File(NeededFile, Option<usize>),
    Region(Region),
    Descriptor(Descriptor),
    Process {
        bounds: Bounds,
        vdso: Range<usize>,
        first_thread: Context,
    },
    Member(Member),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Summary<'a> {
    pub attachment: &'a [u8],
    /// They make the list of encoded items out of the last one.
    #[serde(borrow)]
    pub edits: Vec<Edit<'a>>,
    /// Pages that are their files' again, or zeros, or unmapped.
    pub dropped: Vec<Range<usize>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Edit<'a> {
    Keep(Range<usize>),
    Add(&'a [u8]),
}

/// What the next output snapshot must know of the chain so far. A restore hands it to the restored process.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tip {
    pub link: Digest,
    pub chain_bytes: usize,
    /// By address, in order.
    pub pages: Vec<(usize, Digest)>,
    pub files: Vec<(NeededFile, Option<usize>)>,
}

/// A list of encoded items.
#[derive(Clone, Default)]
pub struct Items {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Items {
    /// It fails for a path that is not text.
    pub fn push(&mut self, item: &Item) -> std::io::Result<()> {
        self.bytes = postcard::to_extend(item, std::mem::take(&mut self.bytes)).map_err(std::io::Error::other)?;
        self.ends.push(self.bytes.len());
        Ok(())
    }

    fn get(&self, place: usize) -> Option<&[u8]> {
        let end = *self.ends.get(place)?;
        Some(&self.bytes[place.checked_sub(1).map_or(0, |before| self.ends[before])..end])
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..).map_while(|place| self.get(place))
    }

    pub fn edits_since(&self, old: &Items) -> Vec<Edit<'_>> {
        let (mut edits, mut next, mut places) = (Vec::new(), 0, None::<FxHashMap<&[u8], usize>>);
        for item in self.iter() {
            let near = (next..next + 2).find(|place| old.get(*place) == Some(item));
            let far = || places.get_or_insert_with(|| old.iter().zip(0..).collect()).get(item).copied();
            let Some(place) = near.or_else(far) else {
                edits.push(Edit::Add(item));
                continue;
            };
            next = place + 1;
            match edits.last_mut() {
                Some(Edit::Keep(kept)) if kept.end == place => kept.end = next,
                _ => edits.push(Edit::Keep(place..next)),
            }
        }
        edits
    }
}

/// Has `pack` add the compressed body, and gives the delta's own digest.
pub fn seal(link: Digest, out: &mut Vec<u8>, pack: impl FnOnce(&mut Vec<u8>)) -> Digest {
    out.clear();
    out.extend_from_slice(&link);
    pack(out);
    let own = digest(out);
    out.extend_from_slice(&own);
    out.extend_from_slice(MAGIC);
    own
}

/// The digest of the image or the delta that it follows, and its own.
pub fn links_of(delta: &[u8]) -> Option<(Digest, Digest)> {
    Some((*delta.first_chunk()?, *delta.strip_suffix(MAGIC)?.last_chunk()?))
}

/// Gives the body of the delta that must follow `link`, and moves that on.
pub fn unseal(delta: &[u8], link: &mut Digest) -> Result<Vec<u8>, Refused> {
    let damaged = |why: &str| Refused::Damaged(format!("a delta {why}"));
    let sealed = delta.strip_suffix(MAGIC).and_then(|rest| rest.split_last_chunk());
    let (rest, own) = sealed.ok_or_else(|| damaged("is cut short, or of another format"))?;
    if digest(rest) != *own {
        return Err(damaged("does not match its digest"));
    }
    let packed = rest.strip_prefix(link).ok_or_else(|| damaged("is missing or out of order"))?;
    *link = *own;
    let body = Decompressor::upper_bound(packed).and_then(|bytes| zstd::bulk::decompress(packed, bytes).ok());
    body.ok_or_else(|| damaged("cannot be read"))
}
