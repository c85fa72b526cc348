//! Blobs on disk: persisted ones in a file each, and spilled ones in nameless files that die with the process.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{io, sync::Arc};

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use tracing::warn;
use upwell_protocol::Need;
use upwell_protocol::codec::CHECKSUM_SEED;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::space::Space;
use super::{BlobFile, Buffer};
use crate::disk::direct;
use crate::os::threads::Chores;

/// The size and then the checksum.
pub const HEADER_BYTES: usize = 16;
/// How much of a file is in memory at once while it is checked.
const CHECK_BYTES: u64 = 1 << 20;
/// Spill files are only ever appended to, so a new one is begun before offsets outgrow the file system.
const SPILL_FILE_BYTES: u64 = 64 << 30;
const SPILL_SEED: u64 = 0;

/// Where a blob can be read back from.
pub enum OnDisk {
    Persisted(BlobFile),
    Spilled(Spilled),
}

/// The part of a file that holds a blob's bytes.
struct Span {
    file: Arc<File>,
    offset: u64,
    size_bytes: u64,
    checksum: u64,
    seed: u64,
}

impl OnDisk {
    /// Reads into the memory that `room` gives for the blob's size. Fails with `InvalidData` if it is damaged.
    pub fn read(&self, room: impl FnOnce(u64) -> io::Result<Buffer>) -> io::Result<Buffer> {
        let span = self.open()?;
        let mut buffer = room(span.size_bytes)?;
        span.file.read_exact_at(buffer.bytes_mut(), span.offset)?;
        span.check(xxh3_64_with_seed(buffer.bytes(), span.seed)).map(|()| buffer)
    }

    /// Reads it all, and keeps none of it.
    pub fn is_intact(&self) -> io::Result<bool> {
        match self.open().and_then(|span| span.check(span.hash()?)) {
            Err(error) if is_damage(&error) => {
                warn!("a blob on disk is damaged: {error}");
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.open()?.file.sync_data()
    }

    fn open(&self) -> io::Result<Span> {
        match self {
            &OnDisk::Spilled(Spilled { ref file, offset, size_bytes, checksum, .. }) => {
                Ok(Span { file: file.clone(), offset, size_bytes, checksum, seed: SPILL_SEED })
            }
            OnDisk::Persisted(persisted) => {
                let file = File::open(&persisted.path)?;
                let mut header = [[0; HEADER_BYTES / 2]; 2];
                file.read_exact_at(header.as_flattened_mut(), 0)?;
                let [size_bytes, checksum] = header.map(u64::from_le_bytes);
                if size_bytes > file.metadata()?.len() {
                    return Err(io::Error::new(io::ErrorKind::InvalidData, "its file is too short"));
                }
                Ok(Span {
                    file: file.into(),
                    offset: HEADER_BYTES as u64,
                    size_bytes,
                    checksum,
                    seed: seed_of(&persisted.path),
                })
            }
        }
    }
}

impl Span {
    fn hash(&self) -> io::Result<u64> {
        let mut hasher = Xxh3::with_seed(self.seed);
        let mut room = vec![0; CHECK_BYTES.min(self.size_bytes) as usize];
        for start in (0..self.size_bytes).step_by(CHECK_BYTES as usize) {
            let piece = &mut room[..CHECK_BYTES.min(self.size_bytes - start) as usize];
            self.file.read_exact_at(piece, self.offset + start)?;
            hasher.update(piece);
        }
        // Otherwise the next check would read the page cache and not the disk.
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        Ok(hasher.digest())
    }

    fn check(&self, checksum: u64) -> io::Result<()> {
        let wrong = || io::Error::new(io::ErrorKind::InvalidData, "its checksum is wrong");
        (checksum == self.checksum).then_some(()).ok_or_else(wrong)
    }
}

/// As opposed to a shortage of memory or descriptors, which says nothing about the blob.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) || error.raw_os_error() == Some(libc::EIO)
}

/// What a persisted blob's bytes follow.
pub fn header(size_bytes: usize, checksum: u64) -> Vec<u8> {
    [size_bytes as u64, checksum].map(u64::to_le_bytes).concat()
}

/// After a power loss, a file that was used again may have its old name and its new bytes. So a checksum holds under
/// one name only.
pub fn seed_of(path: &Path) -> u64 {
    xxh3_64_with_seed(path.file_name().unwrap_or_default().as_encoded_bytes(), CHECKSUM_SEED)
}

pub struct SpillFiles {
    folder: PathBuf,
    /// `None` if no log needs that disk.
    space: Option<Arc<Space>>,
    janitor: Chores,
    current: Option<(Arc<File>, u64)>,
}

impl SpillFiles {
    pub fn new(folder: PathBuf, space: Option<Arc<Space>>, janitor: Chores) -> Self {
        SpillFiles { folder, space, janitor, current: None }
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<Spilled> {
        if self.space.as_ref().is_some_and(|space| !space.has_room(bytes.len() as i128, Need::Data)) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (file, offset) = match self.current.take() {
            Some((file, offset)) if offset < SPILL_FILE_BYTES => (file, offset),
            _ => (Arc::new(tempfile::tempfile_in(&self.folder)?), 0),
        };
        let size_bytes = bytes.len() as u64;
        self.current = Some((file.clone(), offset + direct::whole_blocks(size_bytes)));
        let checksum = xxh3_64_with_seed(bytes, SPILL_SEED);
        let piece = Spilled { file, offset, size_bytes, checksum, janitor: self.janitor.clone() };
        piece.file.write_all_at(bytes, offset)?;
        Ok(piece)
    }
}

/// A part of a spill file, whose blocks are given back when this is dropped.
pub struct Spilled {
    file: Arc<File>,
    offset: u64,
    size_bytes: u64,
    checksum: u64,
    janitor: Chores,
}

impl Drop for Spilled {
    fn drop(&mut self) {
        let (file, offset, size_bytes) = (self.file.clone(), self.offset, direct::whole_blocks(self.size_bytes));
        self.janitor.add(move || {
            let _ = fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, size_bytes);
        });
    }
}
