//! The files that an image maps or has open, known by their contents.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use object::read::elf::{FileHeader, ProgramHeader};
use object::{Endianness, ReadCache};
use rustix::fs::{Access, MemfdFlags, access, memfd_create};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::outputs::MAX_CARRIED_BYTES;
use super::{Digest, Index, digest};

/// A larger library is known by the digest that its linker gave it. PyTorch maps over 3 GB, and a machine that must
/// answer within seconds cannot read them.
const MAX_LIBRARY_READ_BYTES: u64 = 4 << 20;
const READ_BYTES: usize = 256 << 10;
/// A file that was changed more lately than this may change again and keep its time.
const CLOCK_GRAIN: Duration = Duration::from_millis(20);

/// Its place among an image's requirements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId(pub usize);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NeededFile {
    pub path: PathBuf,
    pub bytes: u64,
    pub mode: u32,
    /// The process was writing it, so only its beginning has to match.
    may_grow: bool,
    digest: Digest,
    /// While a file has this, it need not be read again.
    stamp: Option<Stamp>,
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
    Ok(digest(&std::fs::read("/proc/sys/kernel/random/boot_id")?))
}

/// If something else has taken the path, such as a named pipe, opening it must not wait.
fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).open(path)
}

pub struct OpenedFile {
    pub file: File,
    /// If the file is absent, and this is memory that is to be filled from the image.
    pub(super) stands_in_for: Option<NeededFile>,
}

impl NeededFile {
    pub fn is_carried(&self) -> bool {
        self.may_grow && self.bytes <= MAX_CARRIED_BYTES
    }

    fn can_be_made(&self) -> bool {
        let nearest = self.path.ancestors().find(|path| path.symlink_metadata().is_ok());
        nearest.is_some_and(|folder| folder.is_dir() && access(folder, Access::WRITE_OK).is_ok())
    }

    /// The file, or else what is lacking.
    pub fn open(&self, boot: Digest) -> Result<OpenedFile, String> {
        let path = self.path.display();
        let check = || {
            if self.is_carried() && !self.path.exists() && self.can_be_made() {
                let file = memfd_create(c"output", MemfdFlags::CLOEXEC)?.into();
                return Ok(Some(OpenedFile { file, stands_in_for: Some(self.clone()) }));
            }
            let file = open(&self.path)?;
            let metadata = file.metadata()?;
            let is_same = metadata.is_file()
                && (metadata.len() == self.bytes || (self.may_grow && metadata.len() > self.bytes))
                && (self.stamp == Some(Stamp::of(&metadata, boot))
                    || digest_of(&file, self.bytes, self.may_grow)? == self.digest);
            io::Result::Ok(is_same.then_some(OpenedFile { file, stands_in_for: None }))
        };
        match check() {
            Ok(Some(file)) => Ok(file),
            Ok(None) => Err(format!("the file {path} as it was ({} bytes): the one here differs", self.bytes)),
            Err(error) => Err(format!("the file {path}: {error}")),
        }
    }
}

fn digest_of(mut file: &File, bytes: u64, may_grow: bool) -> io::Result<Digest> {
    if let Some(digest) = (bytes > MAX_LIBRARY_READ_BYTES && !may_grow).then(|| digest_of_library(file)).flatten() {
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

/// Gathers the files of an image that is being written.
pub struct FileCatalog<'a> {
    pub files: Vec<NeededFile>,
    earlier: &'a [Index],
    boot: Digest,
    paused_at: SystemTime,
}

impl<'a> FileCatalog<'a> {
    pub fn new(earlier: &'a [Index], paused_at: SystemTime) -> io::Result<Self> {
        Ok(FileCatalog { files: Vec::new(), earlier, boot: boot()?, paused_at })
    }

    /// `written` is how long the file was at the pause, if the process is writing it.
    pub fn add(&mut self, path: &Path, written: Option<u64>) -> io::Result<FileId> {
        let may_grow = written.is_some();
        if let Some(place) = self.files.iter().position(|file| file.path == path && file.may_grow == may_grow) {
            return Ok(FileId(place));
        }
        let named = |error: io::Error| io::Error::other(format!("{}: {error}", path.display()));
        let file = open(path).map_err(named)?;
        let metadata = file.metadata()?;
        let (stamp, bytes) = (Stamp::of(&metadata, self.boot), written.unwrap_or(metadata.len()));
        let is_settled = stamp.changed + CLOCK_GRAIN < SystemTime::now();
        let mut known = self.earlier.iter().flat_map(|index| &index.requirements().files);
        let digest = match known.find(|it| it.stamp == Some(stamp) && (it.bytes, it.may_grow) == (bytes, may_grow)) {
            Some(known) => known.digest,
            None => digest_of(&file, bytes, may_grow).map_err(named)?,
        };
        let changed = Stamp::of(&file.metadata()?, self.boot).changed;
        if !may_grow && (self.paused_at..=SystemTime::now()).contains(&changed) {
            return Err(named(io::Error::other("it changed while the image was being written")));
        }
        let (path, mode, stamp) = (path.into(), metadata.mode() & 0o777, is_settled.then_some(stamp));
        self.files.push(NeededFile { path, bytes, mode, may_grow, digest, stamp });
        Ok(FileId(self.files.len() - 1))
    }
}
