//! Keeps a node's watermarks where they outlast its process, but not its machine's boot.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use upwell_link::{Fingerprint, private};
use upwell_protocol::{Duration, NodeId, Time};

use crate::os;

/// Nobody removes the file of a node that was killed for good. So there are at most this many, besides those in use.
const FILES_KEPT: usize = 1_000;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

pub struct WatermarkFile {
    path: PathBuf,
    file: File,
    owner: (Fingerprint, NodeId),
    latest: Bytes,
    next_renewal: Time,
}

impl WatermarkFile {
    /// Also returns what the last life left.
    pub fn open(cluster: Fingerprint, node: NodeId) -> io::Result<(Self, Vec<u8>)> {
        let folder = folder()?;
        private::open_folder(&folder)?;
        // In a chroot the folder may be on a disk, and so outlast the boot, or come back with an old image.
        let boot = upwell_proc::boot_id().unwrap_or_default();
        let (path, mut left) = (folder.join(format!("{cluster}-{}-{node}", boot.trim())), Vec::new());
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // A copy of the node may be running.
        file.try_lock()?;
        file.read_to_end(&mut left)?;
        sweep(&folder)?;
        Ok((WatermarkFile { path, file, owner: (cluster, node), latest: Bytes::new(), next_renewal: Time(0) }, left))
    }

    /// If that fails, the next life finds none.
    pub fn write(&mut self, watermarks: Bytes) {
        if self.file.write_all_at(&watermarks, 0).is_err() {
            let _ = fs::remove_file(&self.path);
        }
        self.latest = watermarks;
    }

    /// Makes the file again if there was no room for it, or it has been removed, as by systemd when its user logs out.
    pub fn renew(&mut self, now: Time) {
        if now < self.next_renewal {
            return;
        }
        if !self.path.exists()
            && let Ok((mut renewed, _)) = Self::open(self.owner.0, self.owner.1)
        {
            renewed.write(self.latest.clone());
            *self = renewed;
        }
        self.next_renewal = now + RENEWAL_INTERVAL;
    }
}

impl Drop for WatermarkFile {
    /// Closing is not enough while a child, between its fork and its exec, has a copy of the descriptor.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

/// For a cluster that has been stopped.
pub fn remove_watermarks(cluster: Fingerprint) {
    let files =
        folder().and_then(|it| private::check(&it).and_then(|()| fs::read_dir(it))).into_iter().flatten().flatten();
    let is_ours = |file: &fs::DirEntry| file.file_name().to_string_lossy().starts_with(&format!("{cluster}-"));
    files.filter(is_ours).for_each(|file| remove_unless_in_use(&file.path()));
}

/// Any user can take a name there. The folder then gets one that cannot be foreseen, and is known by its owner.
fn folder() -> io::Result<PathBuf> {
    let (shared, user) = (Path::new("/dev/shm"), rustix::process::geteuid().as_raw());
    let usual = format!("upwell-{user}");
    let is_own = |entry: &fs::DirEntry| {
        entry.file_name().to_string_lossy().split('.').next() == Some(&usual)
            && entry.metadata().is_ok_and(|found| found.is_dir() && found.uid() == user)
    };
    Ok(match fs::read_dir(shared)?.flatten().filter(is_own).map(|entry| entry.path()).min() {
        Some(own) => own,
        None if shared.join(&usual).symlink_metadata().is_ok_and(|found| found.uid() != user) => {
            shared.join(format!("{usual}.{:x}", os::random()?))
        }
        None => shared.join(usual),
    })
}

fn remove_unless_in_use(path: &Path) {
    if File::open(path).is_ok_and(|file| file.try_lock().is_ok()) {
        let _ = fs::remove_file(path);
    }
}

fn sweep(folder: &Path) -> io::Result<()> {
    let dated = |entry: fs::DirEntry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()));
    let mut files: Vec<_> = fs::read_dir(folder)?.flatten().filter_map(dated).collect();
    files.sort_unstable();
    files.into_iter().rev().skip(FILES_KEPT).for_each(|(_, path)| remove_unless_in_use(&path));
    Ok(())
}
