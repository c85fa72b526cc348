//! The folder in which a node keeps the recordings of failed steps, for a limited time and up to a limited size.
//!
//! A file has the format's version, the recording, and then the bytes of each of its blobs.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{cmp::Reverse, env, process, sync::Arc, time::Duration};

use bytes::Bytes;
use upwell_link::private;
use upwell_node::Recording;
use upwell_protocol::ObjectId;
use upwell_protocol::codec::{self, FORMAT_VERSION};
use upwell_protocol::debug::RECORDING_PIECE_BYTES;

use crate::blobs::Buffer;

/// Set to 0, it has a node keep none.
const SWITCH: &str = "UPWELL_RECORD_FAILURES";
const DRAFT_PREFIX: &str = "draft.";
const KEPT_FOR: Duration = Duration::from_secs(24 * 60 * 60);
const MAX_KEPT_BYTES: u64 = 2 << 30;
const MAX_KEPT_FILES: usize = 1_000;
/// No recording takes room from the log, or from the blobs that a program needs.
const MIN_FREE_BYTES: u64 = 1 << 30;
pub const SWEEP_GAP: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Recordings(PathBuf);

impl Recordings {
    pub(super) fn of_node(dir: Option<&Path>) -> Option<Self> {
        let recordings = dir.map_or_else(Self::of_embedded_nodes, |dir| Recordings(dir.join("failures")));
        recordings.sweep();
        env::var_os(SWITCH).is_none_or(|setting| setting != "0").then_some(recordings)
    }

    /// Such a node ends with its script, so this user's share a folder that outlasts them.
    pub fn of_embedded_nodes() -> Self {
        Recordings(private::scratch(&env::temp_dir(), "failures"))
    }

    /// A recording is code to be run, so another user's folder is neither read nor written.
    fn is_private(&self) -> bool {
        let is_own =
            |folder: Metadata| folder.uid() == rustix::process::geteuid().as_raw() && folder.mode() & 0o77 == 0;
        fs::symlink_metadata(&self.0).is_ok_and(is_own)
    }

    pub(super) fn write(
        &self,
        recording: &Recording,
        blobs: impl Iterator<Item = Option<Arc<Buffer>>>,
    ) -> io::Result<()> {
        private::open_folder(&self.0)?;
        let (header, disk) = (codec::encode(&(FORMAT_VERSION, recording)), rustix::fs::statvfs(&self.0)?);
        let size_bytes = header.len() as u64 + recording.blobs().iter().map(|blob| blob.size_bytes).sum::<u64>();
        if disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < MIN_FREE_BYTES + size_bytes {
            return Err(io::Error::other("the disk is nearly full"));
        }
        let draft = self.0.join(format!("{DRAFT_PREFIX}{}", process::id()));
        let mut file = File::create(&draft)?;
        file.write_all(&header)?;
        for blob in blobs {
            file.write_all(blob.ok_or(io::ErrorKind::NotFound)?.bytes())?;
        }
        let name: String = recording.name.chars().filter(char::is_ascii_alphanumeric).take(64).collect();
        fs::rename(draft, self.0.join(format!("{name}-{}", recording.failed.result(0))))
    }

    fn latest_first(&self) -> Vec<(PathBuf, Metadata)> {
        let entries = self.is_private().then(|| fs::read_dir(&self.0).ok()).flatten().into_iter().flatten().flatten();
        let entries = entries.filter(|entry| entry.file_name().to_str().is_some_and(is_own_name));
        let mut files: Vec<_> = entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?))).collect();
        files.sort_by_key(|(_, file)| Reverse(file.modified().ok()));
        files
    }

    pub(super) fn sweep(&self) {
        let mut total_bytes = 0;
        for (count, (path, file)) in self.latest_first().into_iter().enumerate() {
            total_bytes += file.len();
            let is_old = file.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age > KEPT_FOR));
            if is_old || count >= MAX_KEPT_FILES || total_bytes > MAX_KEPT_BYTES {
                _ = fs::remove_file(path);
            }
        }
    }

    /// As [`upwell_protocol::debug::Inquiry::Recording`].
    pub fn piece(&self, name: &str, offset: u64) -> Option<Bytes> {
        let is_named = |path: &Path| Some(path.file_name()?.to_str()?.split('-').any(|part| part == name));
        let (path, _) = self.latest_first().into_iter().find(|(path, _)| is_named(path) == Some(true))?;
        let (mut file, mut piece) = (File::open(path).ok()?, Vec::new());
        file.seek(SeekFrom::Start(offset)).ok()?;
        file.take(RECORDING_PIECE_BYTES as u64).read_to_end(&mut piece).ok()?;
        Some(piece.into())
    }
}

/// The folder may be one that the user had already.
fn is_own_name(name: &str) -> bool {
    name.strip_prefix(DRAFT_PREFIX).is_some_and(|pid| pid.parse::<u32>().is_ok())
        || name.split_once('-').is_some_and(|(_, id)| id.parse::<ObjectId>().is_ok())
}
