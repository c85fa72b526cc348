//! Copies of the libraries and large inputs that images need, which stand in once the originals are replaced or gone.
//!
//! A living process goes on with the library that it loaded, and so does a restored one. They are not links, since
//! whatever was done to a link would be done to the original.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::Digest;

/// Beyond this much of the small or of the large ones, those that have gone unread the longest are removed.
const MAX_BYTES: u64 = 2 << 30;
const MIN_FREE_BYTES: u64 = 1 << 30;
const LARGE: &str = "large";
/// An input that keeps changing is copied no more often than this.
const INPUT_GAP: Duration = Duration::from_secs(3600);

/// Their folder, which only this user may control.
#[derive(Clone, Copy)]
pub struct LibraryCache<'a>(pub &'a Path);

/// Only for writing, or else it would pass for a file that the process updates, which no image holds.
fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).open(path)
}

impl LibraryCache<'_> {
    pub(super) fn path_of(self, digest: Digest) -> PathBuf {
        self.0.join(format!("{:032x}", u128::from_le_bytes(digest)))
    }

    /// Whether there is one, which then counts as read.
    pub(super) fn renew(self, digest: Digest) -> bool {
        File::open(self.path_of(digest)).and_then(|spare| spare.read_exact_at(&mut [0], 0)).is_ok()
    }

    pub(super) fn add(self, digest: Digest, mut library: &File) -> io::Result<()> {
        let (bytes, path) = (library.metadata()?.len(), self.path_of(digest));
        self.make_room(bytes, false)?;
        let draft = path.with_extension(rustix::thread::gettid().as_raw_nonzero().to_string());
        let mut copy = create(&draft)?;
        library.rewind()?;
        let outcome = io::copy(&mut library, &mut copy).and_then(|_| copy.sync_data());
        outcome.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))
    }

    pub(super) fn path_of_large(self, name: Digest) -> PathBuf {
        self.path_of(name).with_extension(LARGE)
    }

    /// Of many processes that ask at once, only one copies it. A copy that is cut short fails the check before its use.
    pub(super) fn add_large(self, name: Digest, mut original: &File, bytes: u64) -> io::Result<()> {
        let path = self.path_of_large(name);
        if let Ok(spare) = path.metadata() {
            let is_current = spare.len() == bytes && spare.ctime() > original.metadata()?.ctime();
            if is_current || spare.modified()?.elapsed().is_ok_and(|age| age < INPUT_GAP) {
                return File::open(path)?.read_exact_at(&mut [0], 0);
            }
            fs::remove_file(&path)?;
        }
        self.make_room(bytes, true)?;
        original.rewind()?;
        io::copy(&mut original.take(bytes), &mut create(&path)?).map(drop)
    }

    fn make_room(self, bytes: u64, is_large: bool) -> io::Result<()> {
        let entries = fs::read_dir(self.0)?.flatten().filter(|it| is_own_name(&it.path()));
        let entries = entries.filter_map(|it| Some((it.metadata().ok()?, it.path())));
        let mut library_cache: Vec<_> =
            entries.filter(|(_, path)| (path.extension() == Some(LARGE.as_ref())) == is_large).collect();
        library_cache.sort_by_key(|(found, _)| std::cmp::Reverse(found.atime()));
        let mut total_bytes = bytes;
        for (found, path) in library_cache {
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

/// Of a spare or its draft. The folder may be one that the user had already.
fn is_own_name(path: &Path) -> bool {
    let is_digest = |stem: &str| stem.len() == 2 * size_of::<Digest>() && u128::from_str_radix(stem, 16).is_ok();
    path.file_stem().and_then(|stem| stem.to_str()).is_some_and(is_digest)
        && path.extension().is_none_or(|end| end == LARGE || end.to_str().is_some_and(|it| it.parse::<u32>().is_ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_spares_are_removed_to_make_room() {
        let folder = tempfile::tempdir().unwrap();
        let library_cache = LibraryCache(folder.path());
        let files = [library_cache.path_of([1; 16]), folder.path().join("libsimulator.so")];
        files.iter().for_each(|path| fs::write(path, "old").unwrap());
        _ = library_cache.make_room(MAX_BYTES, false);
        assert_eq!(files.map(|path| path.exists()), [false, true]);
    }
}
