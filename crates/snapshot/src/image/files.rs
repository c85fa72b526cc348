//! The files that an image maps or has open, known by their contents.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::fd::RawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use object::read::elf::{FileHeader, ProgramHeader};
use object::{Endianness, ReadCache};
use rustix::fs::{Access, MemfdFlags, access, memfd_create};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::carried::{MAX_CARRIED_BYTES, MAX_SPARED_BYTES};
use super::{Digest, LibraryCache, digest};
use crate::tree::Segment;

/// A larger library is known by the digest that its linker gave it. PyTorch maps over 3 GB, and a machine that must
/// answer within seconds cannot read them.
const MAX_LIBRARY_READ_BYTES: u64 = 4 << 20;
const STAND_IN: &str = "/memfd:stand-in";
pub const SHARED_STAND_IN: &str = "/memfd:shared-stand-in";
const READ_BYTES: usize = 256 << 10;
/// A file that was changed more lately than this may change again and keep its time.
const CLOCK_GRAIN: Duration = Duration::from_millis(20);

/// Its place among an image's requirements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId(pub usize);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NeededFile {
    #[serde(with = "crate::stored_path")]
    pub path: PathBuf,
    pub bytes: u64,
    pub mode: u32,
    purpose: Purpose,
    /// `None` if no path led to it any more.
    inode: Option<u64>,
    /// A later file may be given the same inode.
    born: Option<SystemTime>,
    digest: Digest,
    /// While a file has this, it need not be read again.
    stamp: Option<Stamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    /// Programs and libraries are too large to carry, and alike on most machines.
    Code,
    Read,
    /// It is not read, as a log is not.
    Written,
    /// The caller answers for what it holds.
    Updated,
    /// The library that takes the image, as far as it is mapped. It is carried, since an upgrade replaces it.
    Engine,
    /// A [`Segment`]. It is always made anew, and is given its path if it had an inode.
    Shared,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Stamp {
    boot: Digest,
    device: u64,
    inode: u64,
    changed: SystemTime,
}

impl Stamp {
    fn of(metadata: &Metadata, boot: Digest) -> Self {
        let changed = SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
        Stamp { boot, device: metadata.dev(), inode: metadata.ino(), changed }
    }
}

/// Tells this machine, until it restarts, from every other.
pub fn boot() -> io::Result<Digest> {
    Ok(digest(upwell_proc::boot_id()?.as_bytes()))
}

/// If something else has taken the path, such as a named pipe, opening it must not wait.
fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).open(path)
}

pub struct OpenedFile {
    pub file: File,
    /// If the file is gone, and this is memory that is to be filled from the image.
    pub(super) stands_in_for: Option<NeededFile>,
}

/// Whether a descriptor or a mapping with this name is of a stand-in that an earlier restore made.
pub fn is_stand_in(name: &Path) -> bool {
    name.to_string_lossy().starts_with(STAND_IN)
}

/// Whether there is, or could be, a folder with this path.
pub fn can_make_folder(path: &Path) -> bool {
    let nearest = path.ancestors().find(|path| path.symlink_metadata().is_ok());
    path.is_dir() || nearest.is_some_and(|folder| folder.is_dir() && access(folder, Access::WRITE_OK).is_ok())
}

impl NeededFile {
    pub fn is_carried(&self) -> bool {
        let max_bytes = if self.inode.is_some() { MAX_CARRIED_BYTES } else { MAX_SPARED_BYTES };
        matches!(self.purpose, Purpose::Read | Purpose::Written) && self.bytes <= max_bytes
            || matches!(self.purpose, Purpose::Engine | Purpose::Shared)
    }

    pub(super) fn is_named_segment(&self) -> bool {
        self.purpose == Purpose::Shared && self.inode.is_some()
    }

    /// Any machine can make one again, and they come and go with each batch of a loader.
    pub fn is_segment(&self) -> bool {
        self.purpose == Purpose::Shared
    }

    fn open_segment(&self) -> io::Result<OpenedFile> {
        let file = match self.path.parent().filter(|_| self.is_named_segment()) {
            Some(folder) => {
                File::options().read(true).write(true).mode(self.mode).custom_flags(libc::O_TMPFILE).open(folder)?
            }
            None => memfd_create(c"shared-stand-in", MemfdFlags::CLOEXEC)?.into(),
        };
        file.set_len(self.bytes).map(|()| OpenedFile { file, stands_in_for: Some(self.clone()) })
    }

    /// The caller answers for what the other file holds.
    pub(super) fn substitute(&mut self, path: &Path) {
        (self.path, self.purpose) = (path.into(), Purpose::Updated);
    }

    /// Whether any change to it would show in how it is described.
    pub fn is_settled(&self) -> bool {
        self.stamp.is_some()
    }

    /// A file that is only read may yet be stored to through another's map, which need leave no date.
    pub(super) fn is_unchanging(&self) -> bool {
        self.purpose == Purpose::Engine && self.is_settled()
    }

    /// Whether a machine that would do for the one would do for the other.
    pub fn is_same_need(&self, other: &NeededFile) -> bool {
        let is_alike = |it: &NeededFile| (it.purpose, it.is_carried(), (!it.is_carried()).then_some(it.digest));
        is_alike(self) == is_alike(other) && self.path.as_os_str() == other.path.as_os_str()
    }

    pub fn is_output(&self) -> bool {
        self.purpose == Purpose::Written && self.inode.is_some()
    }

    /// Whether the process can go on with what has its path here.
    fn is_met_by(&self, file: &File, boot: Digest) -> io::Result<bool> {
        let metadata = file.metadata()?;
        let may_be_longer = matches!(self.purpose, Purpose::Read | Purpose::Engine);
        let is_long_enough = metadata.len() == self.bytes || (may_be_longer && metadata.len() > self.bytes);
        // The process would have seen a change to its own file, had it lived.
        let is_own = !matches!(self.purpose, Purpose::Code | Purpose::Engine)
            && self.inode == Some(metadata.ino())
            && metadata.created().ok() == self.born;
        let is_same =
            || Ok(self.stamp == Some(Stamp::of(&metadata, boot)) || digest_of(file, self.bytes)? == self.digest);
        match metadata.is_file() {
            true if self.is_output() || is_own => Ok(true),
            true if is_long_enough => is_same(),
            _ => Ok(false),
        }
    }

    fn open_if_met(&self, path: &Path, boot: Digest) -> io::Result<Option<File>> {
        open(path).and_then(|file| Ok(self.is_met_by(&file, boot)?.then_some(file)))
    }

    pub(super) fn is_library(&self) -> bool {
        self.purpose == Purpose::Code
    }

    pub(super) fn has_copy_at(&self, path: &Path) -> bool {
        matches!(boot().and_then(|boot| self.open_if_met(path, boot)), Ok(Some(_)))
    }

    /// Whether it is needed in place, and is larger than the files that are carried or that always have spares.
    pub fn is_large(&self, purpose: Purpose) -> bool {
        self.purpose == purpose && self.bytes > MAX_CARRIED_BYTES && !self.is_carried()
    }

    /// An input that keeps changing has one name, so that its versions do not pile up.
    fn name_of_large_cached_file(&self) -> Digest {
        if self.purpose == Purpose::Code { self.digest } else { digest(self.path.as_os_str().as_encoded_bytes()) }
    }

    pub fn cache_large_file(&self, library_cache: LibraryCache, boot: Digest) -> io::Result<()> {
        let original = self.open_if_met(&self.path, boot)?;
        original
            .map_or(Ok(()), |original| library_cache.add_large(self.name_of_large_cached_file(), &original, self.bytes))
    }

    /// If it is a library that is here, and that is small enough.
    pub fn cache_file(&self, library_cache: LibraryCache, boot: Digest) -> io::Result<()> {
        if self.purpose != Purpose::Code || self.bytes > MAX_CARRIED_BYTES || library_cache.renew(self.digest) {
            return Ok(());
        }
        self.open_if_met(&self.path, boot)?.map_or(Ok(()), |library| library_cache.add(self.digest, &library))
    }

    /// The file, its spare or its stand-in, or else what is lacking.
    pub fn open(&self, library_cache: Option<LibraryCache>, boot: Digest) -> Result<OpenedFile, String> {
        let path = self.path.display();
        if self.is_segment() {
            return self.open_segment().map_err(|error| format!("shared memory for {path}: {error}"));
        }
        if self.purpose == Purpose::Updated {
            // A later date of reading would be taken for another process's. Only the file's owner may leave none.
            let open = |flags| File::options().read(true).write(true).custom_flags(flags).open(&self.path);
            let file = open(libc::O_NOATIME).or_else(|_| open(0));
            return file
                .map(|file| OpenedFile { file, stands_in_for: None })
                .map_err(|it| format!("the file {path}: {it}"));
        }
        let lack = match self.open_if_met(&self.path, boot) {
            Ok(Some(file)) if self.inode.is_some() => return Ok(OpenedFile { file, stands_in_for: None }),
            Ok(_) => format!("the file {path} as it was ({} bytes): the one here differs", self.bytes),
            Err(error) => format!("the file {path}: {error}"),
        };
        let spare = library_cache
            .filter(|_| self.purpose == Purpose::Code)
            .map(|library_cache| library_cache.path_of(self.digest));
        if let Some(Ok(Some(file))) = spare.map(|spare| self.open_if_met(&spare, boot)) {
            return Ok(OpenedFile { file, stands_in_for: None });
        }
        let spare = library_cache.map(|library_cache| library_cache.path_of_large(self.name_of_large_cached_file()));
        if let Some(Ok(Some(spare))) = spare
            .filter(|_| self.is_large(Purpose::Code) || self.is_large(Purpose::Read))
            .map(|it| self.open_if_met(&it, boot))
        {
            let file = if self.purpose == Purpose::Code { Ok(spare) } else { copy_to_stand_in(spare) };
            let file = file.map_err(|error| format!("memory for the file {path}: {error}"))?;
            return Ok(OpenedFile { file, stands_in_for: None });
        }
        let can_be_made = || !self.path.exists() && can_make_folder(&self.path);
        if !self.is_carried() || (self.is_output() && !can_be_made()) {
            return Err(lack);
        }
        let stand_in = || {
            let file = File::from(memfd_create(c"stand-in", MemfdFlags::CLOEXEC)?);
            file.set_len(self.bytes).map(|()| OpenedFile { file, stands_in_for: Some(self.clone()) })
        };
        stand_in().map_err(|error| format!("memory for the file {path}: {error}"))
    }
}

/// Later images carry it, since other machines may have no spare.
fn copy_to_stand_in(mut spare: File) -> io::Result<File> {
    let mut stand_in = File::from(memfd_create(c"stand-in", MemfdFlags::CLOEXEC)?);
    spare.rewind()?;
    io::copy(&mut spare, &mut stand_in).map(|_| stand_in)
}

fn digest_of(mut file: &File, bytes: u64) -> io::Result<Digest> {
    if let Some(digest) = (bytes > MAX_LIBRARY_READ_BYTES).then(|| digest_of_library(file)).flatten() {
        return Ok(digest);
    }
    file.rewind()?;
    let (mut reader, mut hasher) = (BufReader::with_capacity(READ_BYTES, file.take(bytes)), Xxh3::new());
    while let read @ [_, ..] = reader.fill_buf()? {
        hasher.update(read);
        let count = read.len();
        reader.consume(count);
    }
    Ok(hasher.digest128().to_le_bytes())
}

/// Tools that repair wheels move segments about and keep the build ID, so the layout counts too.
fn digest_of_library(file: &File) -> Option<Digest> {
    let cache = ReadCache::new(file);
    let header = object::elf::FileHeader64::<Endianness>::parse(&cache).ok()?;
    let endian = header.endian().ok()?;
    let segments = header.program_headers(endian, &cache).ok()?;
    let notes = segments.iter().filter_map(|segment| segment.notes(endian, &cache).ok().flatten()).flatten();
    let build_id = notes
        .map_while(Result::ok)
        .find(|note| note.name() == object::elf::ELF_NOTE_GNU && note.n_type(endian) == object::elf::NT_GNU_BUILD_ID)?;
    Some(digest(&[build_id.desc(), object::bytes_of_slice(segments)].concat()))
}

/// Gathers the files of an image that is being written, in a child of the process.
pub struct FileCatalog<'a> {
    /// Those that are carried stay open, since their paths may be given to others meanwhile.
    pub(super) files: Vec<(NeededFile, Option<File>)>,
    /// Those of earlier images, which need not be read again while they are unchanged.
    known: Vec<&'a NeededFile>,
    /// Whether the libraries among those are taken to be unchanged, as they are between output snapshots.
    pub trusts_libraries: bool,
    /// Whether an input may change as it is read, as one does that another process keeps rewriting.
    pub lets_inputs_change: bool,
    pub segments: &'a [Segment],
    /// The place among the files of each of those that has been added.
    added_segments: Vec<(usize, FileId)>,
    boot: Digest,
    paused_at: SystemTime,
}

impl<'a> FileCatalog<'a> {
    pub fn new(known: Vec<&'a NeededFile>, paused_at: SystemTime) -> io::Result<Self> {
        Ok(FileCatalog {
            files: Vec::new(),
            known,
            trusts_libraries: false,
            lets_inputs_change: false,
            segments: &[],
            added_segments: Vec::new(),
            boot: boot()?,
            paused_at,
        })
    }

    pub fn into_needed(self) -> Vec<NeededFile> {
        self.files.into_iter().map(|(needed, _)| needed).collect()
    }

    pub fn into_files(self) -> Vec<(NeededFile, Option<File>)> {
        self.files
    }

    pub fn needed(&self) -> impl Iterator<Item = &NeededFile> {
        self.files.iter().map(|(needed, _)| needed)
    }

    /// Adds all of these known files, or none. Libraries are taken to be unchanged.
    pub fn add_if_unchanged(&mut self, files: &[NeededFile]) -> bool {
        let is_unchanged = |file: &NeededFile| match file.purpose {
            Purpose::Updated => true,
            _ if file.is_carried() && !self.known.contains(&file) => false,
            Purpose::Code | Purpose::Engine => file.is_settled(),
            _ => file.path.metadata().is_ok_and(|now| file.stamp == Some(Stamp::of(&now, self.boot))),
        };
        let are_unchanged = files.iter().all(is_unchanged);
        self.files.extend(files.iter().filter(|_| are_unchanged).map(|file| (file.clone(), None)));
        are_unchanged
    }

    /// Without a look at the disk.
    pub fn add_known_library(&mut self, path: &Path, device: u64, inode: u64) -> Option<FileId> {
        let is_it = |it: &NeededFile| {
            it.stamp.is_some_and(|stamp| (stamp.inode, stamp.device, stamp.boot) == (inode, device, self.boot))
                && matches!(it.purpose, Purpose::Code | Purpose::Engine)
                && it.path.as_os_str() == path.as_os_str()
        };
        if !self.trusts_libraries {
            return None;
        }
        let place = self.files.iter().rposition(|(it, _)| is_it(it));
        if place.is_none() {
            let known = self.known.iter().find(|it| is_it(it))?;
            self.files.push(((*known).clone(), None));
        }
        Some(FileId(place.unwrap_or(self.files.len() - 1)))
    }

    pub fn add_mapped(&mut self, path: &Path) -> io::Result<FileId> {
        let is_mapped = |(it, _): &(NeededFile, _)| {
            it.path == path && matches!(it.purpose, Purpose::Code | Purpose::Read | Purpose::Engine)
        };
        if let Some(place) = self.files.iter().position(is_mapped) {
            return Ok(FileId(place));
        }
        open(path).and_then(|file| self.add(path, file, None)).map_err(|error| named(path, error))
    }

    /// Ahead of its mappings, none of which reaches beyond `mapped_bytes`.
    pub fn add_engine(&mut self, path: &Path, mapped_bytes: u64) -> io::Result<FileId> {
        if let Some(place) = self.files.iter().position(|(it, _)| it.purpose == Purpose::Engine) {
            return Ok(FileId(place));
        }
        let add = |file: File| {
            let bytes = mapped_bytes.min(file.metadata()?.len());
            self.add(path, file, Some((Purpose::Engine, bytes)))
        };
        open(path).and_then(add).map_err(|error| named(path, error))
    }

    /// If this is one.
    pub fn add_segment(&mut self, device: u64, inode: u64, name: &Path) -> io::Result<Option<FileId>> {
        let Some(place) = self.segments.iter().position(|it| it.is(device, inode, name)) else { return Ok(None) };
        if let Some((_, added)) = self.added_segments.iter().find(|(other, _)| *other == place) {
            return Ok(Some(*added));
        }
        let (Segment { link, bytes, copy, .. }, id) = (&self.segments[place], FileId(self.files.len()));
        // An output snapshot knows a file from one to the next by its path.
        let (path, inode) =
            (link.clone().unwrap_or_else(|| format!("segment {inode}").into()), link.as_ref().map(|_| inode));
        let (purpose, digest) = (Purpose::Shared, Digest::default());
        let needed = NeededFile { path, bytes: *bytes, mode: 0o600, purpose, inode, born: None, digest, stamp: None };
        self.files.push((needed, Some(copy.try_clone()?)));
        self.added_segments.push((place, id));
        Ok(Some(id))
    }

    pub fn add_updated(&mut self, path: &Path) -> FileId {
        let (path, purpose, digest) = (path.into(), Purpose::Updated, Digest::default());
        let needed = NeededFile { path, bytes: 0, mode: 0, purpose, inode: None, born: None, digest, stamp: None };
        self.files.push((needed, None));
        FileId(self.files.len() - 1)
    }

    /// By this process's copy of the descriptor. `bytes` is how long the file was at the pause. One that is only read is
    /// taken at that length if it has grown since, as another's log does.
    pub fn add_open(&mut self, path: &Path, descriptor: RawFd, is_written: bool, bytes: u64) -> io::Result<FileId> {
        let add = |file: File| {
            let purpose = if is_written { Purpose::Written } else { Purpose::Read };
            let part = (is_written || file.metadata()?.len() > bytes).then_some((purpose, bytes));
            self.add(path, file, part)
        };
        open(format!("/proc/thread-self/fd/{descriptor}").as_ref()).and_then(add).map_err(|error| named(path, error))
    }

    /// `part` is the purpose and the length, if the file does not tell them.
    fn add(&mut self, path: &Path, file: File, part: Option<(Purpose, u64)>) -> io::Result<FileId> {
        let metadata = file.metadata()?;
        let (stamp, bytes) = (Stamp::of(&metadata, self.boot), part.map_or(metadata.len(), |(_, bytes)| bytes));
        let is_linked = path.metadata().is_ok_and(|named| (named.dev(), named.ino()) == (stamp.device, stamp.inode));
        let mut magic = [0; 4];
        let purpose = match part {
            Some((purpose, _)) => purpose,
            None if is_linked && file.read_exact_at(&mut magic, 0).is_ok() && magic == object::elf::ELFMAG => {
                Purpose::Code
            }
            None => Purpose::Read,
        };
        let mut known = self.known.iter();
        let digest = match known.find(|it| it.stamp == Some(stamp) && (it.bytes, it.purpose) == (bytes, purpose)) {
            Some(known) => known.digest,
            // The calls that wrote it will not be run again, so it must outlast a power cut.
            None if purpose == Purpose::Written => sync(&file, path).map(|()| Digest::default())?,
            None => {
                _ = (purpose == Purpose::Read).then(|| file.sync_data());
                digest_of(&file, bytes)?
            }
        };
        let is_settled = stamp.changed + CLOCK_GRAIN < SystemTime::now();
        let latest = file.metadata()?;
        let has_changed = (self.paused_at..=SystemTime::now()).contains(&Stamp::of(&latest, self.boot).changed);
        let has_only_grown = || latest.len() > bytes && digest_of(&file, bytes).is_ok_and(|it| it == digest);
        let may_change = || match purpose {
            Purpose::Read => self.lets_inputs_change || has_only_grown(),
            _ => purpose == Purpose::Written,
        };
        if has_changed && !may_change() {
            return Err(io::Error::other("it changed while the image was being written"));
        }
        let needed = NeededFile {
            path: path.into(),
            bytes,
            mode: metadata.mode() & 0o777,
            purpose,
            inode: is_linked.then_some(stamp.inode),
            born: metadata.created().ok(),
            digest,
            stamp: is_settled.then_some(stamp),
        };
        if !is_linked && !needed.is_carried() {
            return Err(io::Error::other("it has no path to be opened by, and is too large to carry"));
        }
        let file = needed.is_carried().then_some(file);
        self.files.push((needed, file));
        Ok(FileId(self.files.len() - 1))
    }
}

fn named(path: &Path, error: io::Error) -> io::Error {
    io::Error::other(format!("{}: {error}", path.display()))
}

fn sync(file: &File, path: &Path) -> io::Result<()> {
    // Some filesystems cannot sync a folder, and need not.
    _ = path.parent().map(|folder| File::open(folder)?.sync_all());
    file.sync_data()
}
