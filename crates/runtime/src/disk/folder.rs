//! The layout of a node's folder: `id`, `fingerprint`, `python`, `clock`, `log/`, `coordinator/` and `blobs/`.

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use upwell_link::{Fingerprint, Key, private};
use upwell_protocol::{Files, NodeId, Volume, codec::READABLE_VERSIONS};
use upwell_store::copies::{closed_to_first_release, format_of};

use super::first_python::{FRONT_OF_BLOB_BYTES, versions_in};
use super::set_aside::ABANDONED_PREFIX;
use super::{At, DRAFT_SUFFIX};
use crate::{Error, os};

pub const LOG_FOLDER: &str = "log";
const FINGERPRINT_FILE: &str = "fingerprint";
const PYTHON_FILE: &str = "python";
const PARTS: [&str; 3] = [LOG_FOLDER, "coordinator", "blobs"];
/// One that is damaged may well be another valid ID.
const ID_COPIES: usize = 3;
const ID_LINE_BYTES: usize = 9;

/// No other node can open the folder while this lives.
pub struct Folder {
    pub path: PathBuf,
    lock: File,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self, Error> {
        check_folder(path)?;
        let lock = private::open_folder(path).at(path)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::FolderInUse(path.to_owned())),
            Err(TryLockError::Error(error)) => return Err(error).at(path),
        }
        // Before anything else is read. What a later version wrote would be taken for damage, and removed.
        check_format(path)?;
        let folder = Folder { path: path.canonicalize().at(path)?, lock };
        for part in [folder.volume(Volume::Log), folder.volume(Volume::Coordinator), folder.blobs()] {
            fs::create_dir_all(&part).at(&part)?;
        }
        sync_folder(path).at(path)?;
        // The parent may be closed to this user, but then the folder is not new.
        let _ = folder.path.parent().map(sync_folder);
        Ok(folder)
    }

    /// The ID of the node that the folder belongs to. A folder that has none is given `wanted`, or a random one.
    pub fn claim(&self, wanted: Option<NodeId>) -> Result<NodeId, Error> {
        let path = self.path.join("id");
        let found = match fs::read(&path) {
            Ok(text) => parse_id(&text).map(Some).ok_or("it is damaged; give the node its --id"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => return Err(error).at(&path),
        };
        let id = match (found, wanted) {
            (Ok(Some(found)), Some(wanted)) if found != wanted => {
                return Err(Error::WrongFolder { dir: self.path.clone(), found, wanted });
            }
            (Ok(Some(found)), _) => found,
            (_, Some(wanted)) => wanted,
            (Ok(None), None) => NodeId(os::random()? as u32),
            (Err(damaged), None) => return Err(io::Error::new(io::ErrorKind::InvalidData, damaged)).at(&path),
        };
        let text = format!("{id}\n").repeat(ID_COPIES);
        if !fs::read(&path).is_ok_and(|found| found == text.as_bytes()) {
            replace(&path, text.as_bytes()).and_then(|()| sync_folder(&self.path)).at(&path)?;
        }
        Ok(id)
    }

    /// Refuses a folder that has the data of another cluster, whose nodes this one would wait for in vain.
    pub fn claim_for(&self, cluster: Fingerprint) -> Result<(), Error> {
        let refusal = |found| Error::OtherCluster { dir: self.path.clone(), found, wanted: cluster };
        self.mark(FINGERPRINT_FILE, cluster, refusal)
    }

    /// Refuses a folder that has another Python's bytecode, which would crash the workers.
    pub fn claim_for_python(&self, version: &str) -> Result<(), Error> {
        let refusal = |found| Error::OtherPython { dir: self.path.clone(), found, wanted: version.to_owned() };
        if !self.path.join(PYTHON_FILE).exists() {
            let mut found = versions_in(&self.volume(Volume::Log), u64::MAX);
            if !found.contains(version) {
                found.extend(versions_in(&self.blobs(), FRONT_OF_BLOB_BYTES));
            }
            if let Some(other) = found.last().filter(|_| !found.contains(version)) {
                return Err(refusal(other.clone()));
            }
        }
        self.mark(PYTHON_FILE, version, refusal)
    }

    /// A folder that has data keeps the first value that it was given.
    fn mark(&self, file: &str, value: impl Display, refusal: impl FnOnce(String) -> Error) -> Result<(), Error> {
        let path = self.path.join(file);
        let (ours, text) = (twice(value), fs::read_to_string(&path).unwrap_or_default());
        match text.split_once(' ') {
            _ if text == ours => Ok(()),
            Some((found, again)) if found == again && !PARTS.iter().all(|part| is_empty(&self.path.join(part))) => {
                Err(refusal(found.to_owned()))
            }
            _ => replace(&path, ours.as_bytes()).and_then(|()| sync_folder(&self.path)).at(&path),
        }
    }

    /// Moves the log and the blobs to a new folder, which it returns, and only then replaces the coordinator's files.
    /// Those are kept there too, since the log is of no use without them. If all this is cut short, the old files will
    /// have the node do it again.
    pub fn set_aside(&self, coordinator: &Files) -> Result<PathBuf, Error> {
        let aside = self.path.join(format!("{ABANDONED_PREFIX}{:08x}", os::random()? as u32));
        let (kept, old) = (aside.join("coordinator"), self.load(Volume::Coordinator)?);
        fs::create_dir_all(&kept).at(&kept)?;
        old.iter().try_for_each(|(name, bytes)| replace(&kept.join(name), bytes)).at(&kept)?;
        sync_folder(&kept).at(&kept)?;
        for part in [self.volume(Volume::Log), self.blobs()] {
            let moved = aside.join(part.file_name().expect("it is in the folder"));
            fs::rename(&part, moved).and_then(|()| fs::create_dir(&part)).at(&part)?;
        }
        sync_folder(&aside).and_then(|()| sync_folder(&self.path)).at(&self.path)?;
        let volume = self.volume(Volume::Coordinator);
        coordinator.iter().try_for_each(|(name, bytes)| replace(&volume.join(name), bytes)).at(&volume)?;
        sync_folder(&volume).at(&volume)?;
        Ok(aside)
    }

    pub fn volume(&self, volume: Volume) -> PathBuf {
        self.path.join(match volume {
            Volume::Log => LOG_FOLDER,
            Volume::Coordinator => "coordinator",
        })
    }

    pub fn blobs(&self) -> PathBuf {
        self.path.join("blobs")
    }

    /// The node will take what it finds to be lasting, but a killed process leaves unsynced writes. So each file is
    /// synced first, and read from the disk: after a failed sync, the cache may have what the disk has not.
    pub fn load(&self, volume: Volume) -> Result<Files, Error> {
        let folder = self.volume(volume);
        let load = |name: String| {
            let path = folder.join(&name);
            File::open(&path).and_then(|file| file.sync_data()).at(&path)?;
            let found = super::scrub::read(&path).at(&path)?;
            let Some(closed) = closed_to_first_release(&name, &found) else { return Ok((name, found)) };
            replace(&path, &closed).and_then(|()| sync_folder(&folder)).at(&path)?;
            Ok((name, closed))
        };
        list(&folder).at(&folder)?.into_iter().map(load).collect()
    }
}

impl Drop for Folder {
    /// Closing is not enough while a child, between its fork and its exec, has a copy of the descriptor.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

/// So that damage is not taken for another value.
pub fn twice(value: impl Display) -> String {
    format!("{value} {value}")
}

/// Whether this is the folder of a node of the cluster that is not running.
pub fn is_vacant_folder_of(dir: &Path, cluster: Fingerprint) -> bool {
    fs::read_to_string(dir.join(FINGERPRINT_FILE)).is_ok_and(|text| text == twice(cluster))
        && File::open(dir).is_ok_and(|lock| lock.try_lock().is_ok() && lock.unlock().is_ok())
}

/// Whether the folder says which cluster it belongs to, however damaged that is.
pub fn has_record(dir: &Path) -> bool {
    !is_empty(&dir.join("coordinator")) && dir.join("coordinator").exists()
}

/// Refuses a folder that is another user's, or that is neither a node's nor as good as empty. It changes nothing.
pub fn check_folder(dir: &Path) -> Result<(), Error> {
    let refused = |source| Error::Refused { dir: dir.to_owned(), source };
    private::check(dir).map_err(refused)?;
    // Either may have been lost or damaged.
    let has_parts = PARTS.iter().filter(|part| dir.join(part).is_dir()).count();
    let has_id = fs::read(dir.join("id")).is_ok_and(|text| parse_id(&text).is_some());
    if has_parts == PARTS.len() || (has_id && has_parts > 0) {
        return Ok(());
    }
    let is_expected = |path: &Path| match path.file_name().and_then(|name| name.to_str()).unwrap_or_default() {
        "lost+found" | "running.json" => true,
        "id" | FINGERPRINT_FILE | PYTHON_FILE => has_id,
        "failures" => has_id || is_empty(path),
        name if PARTS.contains(&name) => is_empty(path),
        name if name.starts_with(ABANDONED_PREFIX) || name.starts_with(super::clock_note::FILE) => has_id,
        // What the node prints may be sent here, and its key may have any name.
        name => name.ends_with(".log") || (path.metadata().is_ok_and(is_small_file) && Key::load(path).is_ok()),
    };
    match fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()).find(|path| !is_expected(path)) {
        Some(file) => private::check(&file).map_err(refused).and(Err(Error::OtherFiles { dir: dir.to_owned(), file })),
        None => Ok(()),
    }
}

/// The ID that most of its lines have. An older version wrote one line.
fn parse_id(text: &[u8]) -> Option<NodeId> {
    let lines: Vec<_> = text.chunks(ID_LINE_BYTES).collect();
    let agreed = lines.iter().find(|line| 2 * lines.iter().filter(|other| other == line).count() > lines.len())?;
    str::from_utf8(agreed).ok()?.trim().parse().ok()
}

fn is_small_file(found: fs::Metadata) -> bool {
    found.is_file() && found.len() < 4096
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_none())
}

/// Refuses a node's folder that a later version has written in. It changes nothing, so the node may be running.
///
/// The log's own frames tell. A file that did would be one more that could be damaged, or lost.
pub fn check_format(dir: &Path) -> Result<(), Error> {
    let files = fs::read_dir(dir.join(LOG_FOLDER)).into_iter().flatten().flatten();
    let formats = files.filter_map(|file| format_of(file.file_name().to_str()?, &fs::read(file.path()).ok()?));
    match formats.filter(|format| !READABLE_VERSIONS.contains(format)).max() {
        Some(found) => Err(Error::OtherFormat { dir: dir.to_owned(), found }),
        None => Ok(()),
    }
}

/// The names of a folder's finished files, which will last. Removes the drafts.
pub fn list(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        match entry?.file_name().into_string() {
            Ok(name) if name.ends_with(DRAFT_SUFFIX) => fs::remove_file(folder.join(name))?,
            Ok(name) => names.push(name),
            Err(_not_ours) => {}
        }
    }
    sync_folder(folder)?;
    Ok(names)
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// All or nothing. It lasts once the folder is synced.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(DRAFT_SUFFIX);
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_changes_which_node_a_folder_is() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder::open(dir.path()).unwrap(), dir.path().join("id"));
        let id = folder.claim(None).unwrap();
        for at in 0..ID_COPIES * ID_LINE_BYTES {
            let mut text = fs::read(&path).unwrap();
            text[at] ^= 1;
            fs::write(&path, text).unwrap();
            assert_eq!(folder.claim(None).unwrap(), id);
        }
    }

    #[test]
    fn what_is_set_aside_has_all_that_a_node_starts_from() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        let files = [folder.volume(Volume::Coordinator), folder.volume(Volume::Log), folder.blobs()];
        let files = files.map(|part| part.join("file"));
        files.iter().for_each(|file| fs::write(file, "old").unwrap());
        let aside = folder.set_aside(&Files::from([("file".to_owned(), "new".into())])).unwrap();
        for file in &files {
            assert_eq!(fs::read(aside.join(file.strip_prefix(dir.path()).unwrap())).unwrap(), b"old");
        }
        assert_eq!(files.map(|file| fs::read(file).ok()), [Some(b"new".to_vec()), None, None]);
    }

    /// A segment of one empty frame.
    fn write_segment(dir: &Path, segment: u32, format: u32) {
        let fields = [&[0; 4][..], &format.to_le_bytes(), &segment.to_le_bytes(), &[0; 9]].concat();
        let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&fields, u64::from(segment) << 32);
        let frame = [b"UPWL", &checksum.to_le_bytes()[..], &fields].concat();
        fs::write(dir.join(LOG_FOLDER).join(format!("{segment:010}.wal")), frame).unwrap();
    }

    #[test]
    fn one_segment_of_a_later_version_among_older_ones_has_the_folder_refused() {
        let dir = tempfile::tempdir().unwrap();
        drop(Folder::open(dir.path()).unwrap());
        (1..20).zip(READABLE_VERSIONS.cycle()).for_each(|(segment, it)| write_segment(dir.path(), segment, it));
        drop(Folder::open(dir.path()).unwrap());
        let later = READABLE_VERSIONS.end() + 1;
        write_segment(dir.path(), 20, later);
        assert!(matches!(Folder::open(dir.path()), Err(Error::OtherFormat { found, .. }) if found == later));
    }

    #[test]
    fn a_folder_serves_one_node_at_a_time_and_remembers_which() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        assert!(matches!(Folder::open(dir.path()), Err(Error::FolderInUse(_))));
        let id = folder.claim(None).unwrap();
        assert_eq!(folder.claim(None).unwrap(), id);
        assert!(matches!(folder.claim(Some(NodeId(!id.0))), Err(Error::WrongFolder { .. })));
    }
}
