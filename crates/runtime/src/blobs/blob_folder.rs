//! The folder of persisted blobs, which are in a file each.
//!
//! The file of a removed blob is kept for a while as a *spare*, and the next blob of about its size is written over it.
//! Freeing blocks can stop a disk for milliseconds, and every save on the machine would wait.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{io, mem};

use upwell_protocol::{BlobId, Need, ObjectId, Purpose};

use super::draft::Draft;
use super::files::HEADER_BYTES;
use super::space::Space;
use crate::disk::{self, DRAFT_SUFFIX, direct};
use crate::os::{self, threads::Chores};

const SPARES_LIMIT_BYTES: u64 = 256 << 20;
/// The last spare may go beyond that limit, on a disk that has room for so many more of its size.
const ROOM_PER_LARGE_SPARE: i128 = 16;
/// A spare serves a blob that is up to this many times larger or smaller.
const FIT_RATIO: u64 = 2;

pub struct BlobFolder {
    pub folder: PathBuf,
    pub space: Arc<Space>,
    janitor: Chores,
    /// By size, each with whether it was already here at the last trim. They are named as drafts, so no life finds
    /// them.
    spares: Mutex<BTreeMap<(u64, PathBuf), bool>>,
    /// Counts those that the janitor has yet to rename.
    spare_bytes: AtomicU64,
}

/// A persisted blob, whose file is given up when this is dropped. A reader may thus keep the file after the blob is
/// removed, so each file has a random suffix and the same ID can be persisted again meanwhile.
pub struct BlobFile {
    pub(super) path: PathBuf,
    pub size_bytes: u64,
    blob_folder: Arc<BlobFolder>,
}

/// How a blob's file is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteMode {
    /// In pieces, so that the log's syncs can pass between them.
    Gentle,
    /// In one write, since each is a round trip to the disk. A large blob is written two pieces at a time.
    Hurried,
    /// To the page cache, and under its own name at once, so that it outlasts the process before any sync.
    Replicated,
}

impl From<Purpose> for WriteMode {
    fn from(purpose: Purpose) -> Self {
        if purpose == Purpose::Awaited { WriteMode::Hurried } else { WriteMode::Gentle }
    }
}

impl BlobFolder {
    pub fn new(folder: PathBuf, space: Arc<Space>, janitor: Chores) -> Arc<Self> {
        Arc::new(BlobFolder { folder, space, janitor, spares: Mutex::default(), spare_bytes: AtomicU64::default() })
    }

    /// Every blob in the folder.
    pub fn find(self: &Arc<Self>) -> io::Result<Vec<(BlobId, BlobFile)>> {
        let mut found = Vec::new();
        for name in disk::list(&self.folder)? {
            if let Some(blob) = name.split_once('-').and_then(|(blob, _)| blob.parse::<ObjectId>().ok()?.as_blob()) {
                let path = self.folder.join(name);
                found.push((blob, path.metadata()?.len(), path));
            }
        }
        // Only now, since an error would have dropped the files that were found before it.
        Ok(found.into_iter().map(|(blob, size_bytes, path)| (blob, self.file(path, size_bytes))).collect())
    }

    /// Blocks. `None` if there is no room for it just now.
    pub fn draft(&self, blob: BlobId, size_bytes: usize, write_mode: WriteMode) -> io::Result<Option<Draft>> {
        let path = self.folder.join(format!("{blob}-{:016x}", os::random()?));
        let end = direct::whole_blocks((HEADER_BYTES + size_bytes) as u64);
        let (old_bytes, written_as) = self.take_spare(end).unwrap_or_else(|| (0, as_draft(&path)));
        let file = if write_mode == WriteMode::Replicated {
            direct::open_cached(&written_as)
        } else {
            direct::open(&written_as)
        }?;
        if !self.space.claim(&file, old_bytes, end) {
            return fs::remove_file(written_as).map(|()| None);
        }
        Ok(Some(Draft::new(file, written_as, path, end.max(old_bytes), self.janitor.clone())))
    }

    /// Blocks. Drafts that are committed together share the writing of the file system's own records.
    pub fn commit(self: &Arc<Self>, mut drafts: Vec<Draft>) -> io::Result<Vec<BlobFile>> {
        drafts.iter().try_for_each(|draft| draft.file.sync_data().map(|()| disk::pulse::beat()))?;
        drafts.iter_mut().try_for_each(Draft::take_name)?;
        disk::sync_folder(&self.folder)?;
        Ok(drafts.into_iter().map(|draft| self.file(draft.path.clone(), draft.file_bytes)).collect())
    }

    pub fn has_spares(&self) -> bool {
        self.spare_bytes.load(Relaxed) > 0
    }

    /// Blocks to remove the spares that nothing has wanted since the last call.
    pub fn trim(&self) {
        let unwanted: Vec<_> = self.spares.lock().unwrap().extract_if(.., |_, old| mem::replace(old, true)).collect();
        for ((size_bytes, path), _) in unwanted {
            let _ = fs::remove_file(path);
            self.spare_bytes.fetch_sub(size_bytes, Relaxed);
        }
    }

    fn file(self: &Arc<Self>, path: PathBuf, size_bytes: u64) -> BlobFile {
        BlobFile { path, size_bytes, blob_folder: self.clone() }
    }

    fn take_spare(&self, size_bytes: u64) -> Option<(u64, PathBuf)> {
        let mut spares = self.spares.lock().unwrap();
        let sized = |from, to| spares.range((from, PathBuf::new())..(to, PathBuf::new())).map(|(spare, _)| spare);
        let larger = sized(size_bytes, size_bytes * FIT_RATIO).next();
        let spare = larger.or_else(|| sized(size_bytes / FIT_RATIO, size_bytes).next_back())?.clone();
        spares.remove(&spare);
        self.spare_bytes.fetch_sub(spare.0, Relaxed);
        Some(spare)
    }
}

impl Drop for BlobFile {
    fn drop(&mut self) {
        let (blob_folder, path, size_bytes) = (self.blob_folder.clone(), mem::take(&mut self.path), self.size_bytes);
        let others_bytes = blob_folder.spare_bytes.fetch_add(size_bytes, Relaxed);
        self.blob_folder.janitor.add(move || {
            let is_roomy = || blob_folder.space.has_room(ROOM_PER_LARGE_SPARE * i128::from(size_bytes), Need::Data);
            let has_room =
                others_bytes + size_bytes <= SPARES_LIMIT_BYTES || (others_bytes <= SPARES_LIMIT_BYTES && is_roomy());
            let spare = as_draft(&path);
            if has_room && !blob_folder.space.is_tight() && fs::rename(&path, &spare).is_ok() {
                blob_folder.spares.lock().unwrap().insert((size_bytes, spare), false);
            } else {
                let _ = fs::remove_file(path);
                blob_folder.spare_bytes.fetch_sub(size_bytes, Relaxed);
            }
        });
    }
}

fn as_draft(path: &Path) -> PathBuf {
    let mut draft = path.as_os_str().to_owned();
    draft.push(DRAFT_SUFFIX);
    draft.into()
}
