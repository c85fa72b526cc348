//! An image is its blocks of compressed pages, then its manifest, then a trailer. The last two are its *index*.
//!
//! A page is known by its digest. One that an earlier image holds is only referred to, and one that is still a file's,
//! or all zeros, is not mentioned. So an image is a delta against whatever its writer was told will be kept.
//! Given the image of a sibling process, its *reference*, it has only the words in which its pages differ from those.

mod blocks;
pub mod carried;
mod chain;
pub mod changes;
pub mod delta;
mod files;
mod library_cache;
mod pages;
mod requirements;
mod words;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

pub use self::chain::{Chain, Place};
pub use self::files::{FileCatalog, FileId, NeededFile, OpenedFile, SHARED_STAND_IN, is_stand_in};
pub use self::library_cache::LibraryCache;
use self::pages::Counterparts;
pub use self::pages::{BLOCK_PAGES, Location, PageWriter, read_pages};
pub use self::requirements::Requirements;
use crate::Refused;
use crate::arch::Context;
use crate::descriptors::Descriptor;
use crate::process::Bounds;
use crate::tree::{self, Member};

/// Its last byte is the version of the format.
const MAGIC: &[u8; 8] = b"upwlimg\x02";
/// The manifest is followed by the counterparts of its pages, and its blocks are differences from those.
const MAGIC_WITH_REFERENCE: &[u8; 8] = b"upwlimg\x03";
/// The manifest is followed by its counterparts, if it has any, and by the members of its tree.
const MAGIC_WITH_MEMBERS: &[u8; 8] = b"upwlimg\x04";
const TRAILER_BYTES: usize = 8 + size_of::<Digest>() + MAGIC.len();
const COMPRESSION_LEVEL: i32 = 1;

pub type Digest = [u8; 16];

pub fn digest(bytes: &[u8]) -> Digest {
    xxh3_128(bytes).to_le_bytes()
}

/// The digest of an image's manifest, and so of all that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageId(pub [u8; 16]);

impl fmt::Display for ImageId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub requirements: Requirements,
    pub regions: Vec<Region>,
    pub pages: pages::PageTable,
    pub descriptors: Vec<Descriptor>,
    pub bounds: Bounds,
    /// Where the C library expects the kernel's functions for reading clocks.
    pub vdso: Range<usize>,
    pub first_thread: Context,
    #[serde(skip)]
    pub members: Vec<Member>,
}

/// The address space of one of an image's processes.
pub struct Space {
    pub regions: Vec<Region>,
    pub bounds: Bounds,
    pub vdso: Range<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Region {
    pub range: Range<usize>,
    pub protection: u32,
    pub is_shared: bool,
    pub grows_down: bool,
    /// Whether the image may have pages for it.
    pub has_pages: bool,
    /// And the offset in it.
    pub file: Option<(FileId, u64)>,
    /// For `madvise`.
    pub advice: Vec<i32>,
}

impl Region {
    /// From a member's own addresses to those at which it is stored.
    pub fn moved_up(self, bytes: usize) -> Self {
        Region { range: self.range.start + bytes..self.range.end + bytes, ..self }
    }
}

impl Manifest {
    pub fn space(&self, slot: usize, bounds: Bounds, vdso: Range<usize>) -> Space {
        let stored = tree::addresses_of(slot);
        let own =
            |it: &Region| Region { range: it.range.start - stored.start..it.range.end - stored.start, ..it.clone() };
        Space {
            regions: self.regions.iter().filter(|it| stored.contains(&it.range.start)).map(own).collect(),
            bounds,
            vdso,
        }
    }

    pub fn encode_index(&self, counterparts: Option<Counterparts>) -> std::io::Result<Vec<u8>> {
        let (encoded, magic) = match counterparts {
            _ if !self.members.is_empty() => {
                (postcard::to_stdvec(&(self, counterparts, &self.members)), MAGIC_WITH_MEMBERS)
            }
            None => (postcard::to_stdvec(self), MAGIC),
            Some(counterparts) => (postcard::to_stdvec(&(self, counterparts)), MAGIC_WITH_REFERENCE),
        };
        let encoded = encoded.map_err(std::io::Error::other)?;
        let packed = zstd::bulk::compress(&encoded, COMPRESSION_LEVEL)?;
        Ok([&packed[..], &(packed.len() as u64).to_le_bytes(), &digest(&packed), magic].concat())
    }
}

/// All of an image but its pages. It is what a later image needs in order to be a delta against this one.
#[derive(Debug)]
pub struct Index {
    id: ImageId,
    bytes: usize,
    pub(crate) manifest: Manifest,
    counterparts: Option<Counterparts>,
}

impl Index {
    /// From a whole image, or from any end of one that includes its index.
    pub fn read(image: &[u8]) -> Result<Self, Refused> {
        let damaged = |why: &str| Refused::Damaged(why.into());
        let (rest, magic) = image.split_last_chunk().ok_or_else(|| damaged("it is cut short"))?;
        if ![MAGIC, MAGIC_WITH_REFERENCE, MAGIC_WITH_MEMBERS].contains(&magic) {
            return Err(damaged("it is cut short, or of another format"));
        }
        let split = || {
            let (rest, id) = rest.split_last_chunk()?;
            let (rest, length) = rest.split_last_chunk()?;
            Some((&rest[rest.len().checked_sub(u64::from_le_bytes(*length) as usize)?..], ImageId(*id)))
        };
        let intact = split().filter(|(packed, id)| digest(packed) == id.0);
        let (packed, id) = intact.ok_or_else(|| damaged("its manifest does not match its digest"))?;
        let decode = |encoded: Vec<u8>| {
            let (manifest, rest) = postcard::take_from_bytes(&encoded).ok()?;
            if magic == MAGIC_WITH_MEMBERS {
                let (counterparts, members) = postcard::from_bytes(rest).ok()?;
                return Some((Manifest { members, ..manifest }, counterparts));
            }
            Some((manifest, (magic == MAGIC_WITH_REFERENCE).then(|| postcard::from_bytes(rest)).transpose().ok()?))
        };
        let decoded = zstd::decode_all(packed).ok().and_then(decode);
        let (manifest, counterparts) = decoded.ok_or_else(|| damaged("its manifest cannot be read"))?;
        Ok(Index { id, bytes: packed.len() + TRAILER_BYTES, manifest, counterparts })
    }

    pub fn id(&self) -> ImageId {
        self.id
    }

    /// The earlier images whose pages it uses. What those need in turn it does not, but for their references.
    pub fn needs(&self) -> &[ImageId] {
        &self.manifest.pages.needs
    }

    pub fn requirements(&self) -> &Requirements {
        &self.manifest.requirements
    }

    pub(crate) fn files(&self) -> &[NeededFile] {
        &self.manifest.requirements.files
    }

    /// How much of the end of the image is this index.
    pub fn index_bytes(&self) -> usize {
        self.bytes
    }

    pub fn image_bytes(&self) -> usize {
        self.manifest.pages.body_bytes() + self.bytes
    }

    /// How much memory a restore fills.
    pub fn memory_bytes(&self) -> usize {
        self.manifest.pages.memory_bytes()
    }
}
