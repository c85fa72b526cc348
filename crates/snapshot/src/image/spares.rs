//! Copies of the libraries that images need, which stand in once the originals have been upgraded or removed.
//!
//! A living process goes on with the library that it loaded, and so does a restored one. They are not links, since
//! whatever was done to a link would be done to the original.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::Digest;

/// Beyond this, those that have gone unread the longest are removed.
const MAX_BYTES: u64 = 2 << 30;
const MIN_FREE_BYTES: u64 = 1 << 30;

/// Their folder, which only this user may control.
#[derive(Clone, Copy)]
pub struct Spares<'a>(pub &'a Path);

impl Spares<'_> {
    pub(super) fn path_of(self, digest: Digest) -> PathBuf {
        self.0.join(format!("{:032x}", u128::from_le_bytes(digest)))
    }

    /// Whether there is one, which then counts as read.
    pub(super) fn renew(self, digest: Digest) -> bool {
        File::open(self.path_of(digest)).and_then(|spare| spare.read_exact_at(&mut [0], 0)).is_ok()
    }

    pub(super) fn add(self, digest: Digest, mut library: &File) -> io::Result<()> {
        let (bytes, path) = (library.metadata()?.len(), self.path_of(digest));
        self.make_room(bytes)?;
        let draft = path.with_extension(rustix::thread::gettid().as_raw_nonzero().to_string());
        let mut copy = File::create_new(&draft)?;
        library.rewind()?;
        let outcome = io::copy(&mut library, &mut copy).and_then(|_| copy.sync_data());
        outcome.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))
    }

    fn make_room(self, bytes: u64) -> io::Result<()> {
        let entries = fs::read_dir(self.0)?.flatten().filter_map(|it| Some((it.metadata().ok()?, it.path())));
        let mut spares: Vec<_> = entries.collect();
        spares.sort_by_key(|(found, _)| std::cmp::Reverse(found.atime()));
        let mut total_bytes = bytes;
        for (found, path) in spares {
            total_bytes += found.len();
            if total_bytes > MAX_BYTES {
                _ = fs::remove_file(path);
            }
        }
        let disk = rustix::fs::statvfs(self.0)?;
        let has_room = disk.f_bavail * disk.f_frsize >= MIN_FREE_BYTES + bytes;
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}
