//! Finds what each descriptor is. That allocates, so it is done before the pause and confirmed during it.

use std::fs;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, fstatfs, stat, tell};
use rustix::io::{FdFlags, fcntl_getfd};

use super::{Descriptor, Target};
use crate::image::FileCatalog;
use crate::sys::{self, borrow, syscall};
use crate::{Declined, Options};

const STATELESS_DEVICES: &[&str] = &["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
const GPU_DEVICES: &[&str] = &["/dev/nvidia", "/dev/dri/", "/dev/kfd", "/dev/dxg", "/dev/accel"];
const KERNEL_FILESYSTEMS: &[i64] = &[libc::PROC_SUPER_MAGIC, libc::SYSFS_MAGIC, libc::CGROUP2_SUPER_MAGIC];

pub struct Inventory(Vec<Entry>);

struct Entry {
    number: RawFd,
    path: PathBuf,
    kind: Kind,
    /// The rest is read again during the pause.
    status: Stat,
    flags: OFlags,
    closes_on_exec: bool,
    offset: u64,
}

enum Kind {
    Inherited,
    Left,
    Duplicate(RawFd),
    File,
    Path,
}

impl Inventory {
    /// `own` are the descriptors that the capture itself is using.
    pub fn take(options: &Options, own: &[RawFd]) -> Result<Self, Declined> {
        let mut entries = Vec::new();
        for number in sys::open_descriptors()? {
            // Another thread may close one meanwhile.
            let path = fs::read_link(format!("/proc/thread-self/fd/{number}"));
            let (Ok(path), Ok(status), Ok(flags)) = (path, fstat(borrow(number)), fcntl_getfl(borrow(number))) else {
                continue;
            };
            entries.push(Entry { number, path, kind: Kind::Left, status, flags, closes_on_exec: true, offset: 0 });
        }
        // A GPU's driver holds other descriptors too, and this is the reason that the user should hear.
        if let Some(gpu) = entries.iter().find(|entry| is_gpu(&entry.path)) {
            return Err(Declined::Gpu(gpu.path.display().to_string()));
        }
        entries.sort_by_key(|entry| (!options.inherit_descriptors.contains(&entry.number), entry.number));
        for place in 0..entries.len() {
            let entry = &entries[place];
            entries[place].kind = if options.inherit_descriptors.contains(&entry.number) {
                Kind::Inherited
            } else if options.leave_descriptors.contains(&entry.number) || own.contains(&entry.number) {
                Kind::Left
            } else {
                entry.classify(&entries[..place]).map_err(|why| entry.decline(why))?
            };
        }
        Ok(Inventory(entries))
    }

    /// Reads what the writer could not, since it shares offsets and flags with the process. It does not allocate.
    pub fn refresh(&mut self) -> Result<(), rustix::io::Errno> {
        for entry in &mut self.0 {
            let descriptor = borrow(entry.number);
            if matches!(entry.kind, Kind::Left) {
                continue;
            }
            let status = fstat(descriptor)?;
            if !is_same_file(&status, &entry.status) {
                return Err(rustix::io::Errno::BADF);
            }
            (entry.status, entry.flags) = (status, fcntl_getfl(descriptor)?);
            entry.closes_on_exec = fcntl_getfd(descriptor)?.contains(FdFlags::CLOEXEC);
            entry.offset = if matches!(entry.kind, Kind::File) { tell(descriptor)? } else { 0 };
        }
        Ok(())
    }

    /// `open` are the descriptors that there were at the pause. Gives the paths that must exist, too.
    pub fn describe(
        &self,
        open: &[RawFd],
        files: &mut FileCatalog,
    ) -> Result<(Vec<Descriptor>, Vec<PathBuf>), Declined> {
        if let Some(number) = open.iter().find(|&&number| self.0.iter().all(|entry| entry.number != number)) {
            return Err(Declined::Failed(format!("descriptor {number} was opened just as the process paused")));
        }
        let (mut descriptors, mut paths) = (Vec::new(), Vec::new());
        for entry in self.0.iter().filter(|entry| open.contains(&entry.number)) {
            let target = match entry.kind {
                Kind::Inherited => Target::Inherited,
                Kind::Left => Target::Left,
                Kind::Duplicate(original) => Target::Duplicate(original),
                Kind::File => {
                    let written = entry.flags.contains(OFlags::WRONLY).then_some(entry.status.st_size as u64);
                    let file = files.add(&entry.path, written)?;
                    if !entry.is_at_its_path() {
                        return Err(entry.decline("was replaced while the image was being written"));
                    }
                    Target::File { file, offset: entry.offset }
                }
                Kind::Path => {
                    paths.push(entry.path.clone());
                    Target::Path(entry.path.clone())
                }
            };
            let Entry { number, closes_on_exec, flags, .. } = *entry;
            descriptors.push(Descriptor { number, closes_on_exec, flags: flags.bits(), target });
        }
        Ok((descriptors, paths))
    }
}

impl Entry {
    fn classify(&self, earlier: &[Entry]) -> Result<Kind, &'static str> {
        let is_stateless = STATELESS_DEVICES.iter().any(|device| self.path == Path::new(device));
        if is_stateless && self.flags.contains(OFlags::PATH) {
            return Ok(Kind::Left); // By an earlier restore.
        }
        for other in earlier.iter().filter(|other| is_same_file(&self.status, &other.status)) {
            match share_an_offset(self.number, other.number) {
                Some(true) if !matches!(other.kind, Kind::Left) => return Ok(Kind::Duplicate(other.number)),
                None if !is_stateless => return Err("may share its offset with another, and `kcmp` is forbidden"),
                _ => {}
            }
        }
        let is_the_kernels = || fstatfs(borrow(self.number)).is_ok_and(|it| KERNEL_FILESYSTEMS.contains(&it.f_type));
        match FileType::from_raw_mode(self.status.st_mode) {
            FileType::CharacterDevice if is_stateless => Ok(Kind::Path),
            FileType::RegularFile | FileType::Directory if !self.is_at_its_path() => Err("has no path to be opened by"),
            FileType::RegularFile | FileType::Directory if is_the_kernels() => Err("describes this machine"),
            FileType::RegularFile | FileType::Directory if self.is_locked() => Err("holds a lock"),
            FileType::RegularFile if self.flags.contains(OFlags::RDWR) => {
                Err("is open for both reading and writing, so a restored process could read its own future")
            }
            FileType::RegularFile if !self.flags.contains(OFlags::PATH) => Ok(Kind::File),
            FileType::Directory if tell(borrow(self.number)).unwrap_or(0) != 0 => Err("is being listed"),
            FileType::Directory => Ok(Kind::Path),
            FileType::Socket | FileType::Fifo => Err("leads out of the process"),
            _ => Err("has state in the kernel"),
        }
    }

    fn is_at_its_path(&self) -> bool {
        stat(&self.path).is_ok_and(|named| is_same_file(&named, &self.status))
    }

    fn is_locked(&self) -> bool {
        fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", self.number)).is_ok_and(|it| it.contains("\nlock:"))
    }

    fn decline(&self, why: &str) -> Declined {
        Declined::Descriptor { number: self.number, target: self.path.display().to_string(), why: why.into() }
    }
}

fn is_gpu(path: &Path) -> bool {
    GPU_DEVICES.iter().any(|device| path.to_string_lossy().starts_with(device))
}

fn is_same_file(one: &Stat, other: &Stat) -> bool {
    (one.st_dev, one.st_ino) == (other.st_dev, other.st_ino)
}

fn share_an_offset(one: RawFd, other: RawFd) -> Option<bool> {
    let process = std::process::id() as usize;
    // SAFETY: it only compares two descriptors.
    unsafe { syscall(libc::SYS_kcmp, [process, process, 0, one as usize, other as usize]) }.ok().map(|order| order == 0)
}
