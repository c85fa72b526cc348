//! Finds what each descriptor is. That allocates, so it is done before the pause and confirmed during it.

use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, fstatfs, stat, tell};
use rustix::io::{FdFlags, fcntl_getfd, ioctl_fionread};

use super::channels;
use super::sockets::Socket;
use super::{Descriptor, Target};
use crate::cut::watch;
use crate::image::FileCatalog;
use crate::sys::{self, borrow, field, hex_field};
use crate::{Declined, Options};

const STATELESS_DEVICES: &[&str] = &["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
const GPU_DEVICES: &[&str] = &["/dev/nvidia", "/dev/dri/", "/dev/kfd", "/dev/dxg", "/dev/accel"];
const KERNEL_FILESYSTEMS: &[i64] = &[libc::PROC_SUPER_MAGIC, libc::SYSFS_MAGIC, libc::CGROUP2_SUPER_MAGIC];

const LEADS_OUT: &str = "leads out of the process";
/// Room for what is put in a channel between the inventory and the pause.
pub const MAX_ARRIVING_BYTES: usize = 64 << 10;

pub struct Inventory(Vec<Entry>);

struct Entry {
    number: RawFd,
    path: PathBuf,
    kind: Kind,
    /// The caller answers for what its file holds.
    is_updated: bool,
    /// The rest is read again during the pause.
    status: Stat,
    flags: OFlags,
    closes_on_exec: bool,
    offset: u64,
    /// What is queued in a channel, or what the kernel says of a counter or a set. Its room is made beforehand.
    contents: Vec<u8>,
}

enum Kind {
    Inherited,
    Left,
    Duplicate(RawFd),
    File,
    Path,
    /// With the inode of its other end, which for a pipe is its own.
    Channel {
        peer: u64,
    },
    EventCounter,
    Epoll,
    Socket(Socket),
    EndedPipe,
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
            entries.push(Entry {
                number,
                is_updated: options.updated_files.contains(&path),
                path,
                kind: Kind::Left,
                status,
                flags,
                closes_on_exec: true,
                offset: 0,
                contents: Vec::new(),
            });
        }
        // A GPU's driver holds other descriptors too, and this is the reason that the user should hear.
        if let Some(gpu) = entries.iter().find(|entry| is_gpu(&entry.path)) {
            return Err(Declined::Gpu(gpu.path.display().to_string()));
        }
        entries.sort_by_key(|entry| (!options.inherit_descriptors.contains(&entry.number), entry.number));
        let watch = watch::descriptor();
        for place in 0..entries.len() {
            let entry = &entries[place];
            entries[place].kind = if options.inherit_descriptors.contains(&entry.number) {
                Kind::Inherited
            } else if options.leave_descriptors.contains(&entry.number)
                || own.contains(&entry.number)
                || watch == Some(entry.number)
            {
                Kind::Left
            } else {
                entry.classify(&entries, place, options).map_err(|why| entry.decline(why))?
            };
        }
        let mut inventory = Inventory(entries);
        for place in 0..inventory.0.len() {
            let entry = &inventory.0[place];
            if let (Kind::Channel { .. }, Err(declined)) = (&entry.kind, inventory.other_end(entry)) {
                let kind = match entry.is_pipe() {
                    true => channels::has_ended(entry.number).then_some(Kind::EndedPipe),
                    false => Socket::read(entry.number).map(Kind::Socket),
                };
                inventory.0[place].kind = kind.filter(|_| options.carries_sockets).ok_or(declined)?;
            }
            let entry = &mut inventory.0[place];
            if matches!(entry.kind, Kind::Channel { .. } | Kind::EndedPipe | Kind::EventCounter | Kind::Epoll) {
                let queued = ioctl_fionread(borrow(entry.number)).unwrap_or(0) as usize;
                entry.contents = vec![0; queued + MAX_ARRIVING_BYTES];
            }
        }
        Ok(inventory)
    }

    /// Whether the caller answers for a file on a disk.
    pub fn leaves_any_file(&self) -> bool {
        let is_on_disk = |entry: &Entry| {
            FileType::from_raw_mode(entry.status.st_mode) == FileType::RegularFile
                && !["/proc/", "/sys/", "/memfd:"].iter().any(|kind| entry.path.to_string_lossy().starts_with(kind))
        };
        self.0.iter().any(|entry| matches!(entry.kind, Kind::Left) && is_on_disk(entry))
    }

    pub fn numbers(&self) -> Vec<RawFd> {
        self.0.iter().map(|entry| entry.number).collect()
    }

    pub fn is_file(&self, number: RawFd) -> bool {
        self.0.iter().any(|entry| entry.number == number && matches!(entry.kind, Kind::File))
    }

    fn other_end(&self, end: &Entry) -> Result<RawFd, Declined> {
        let is_joined = |one: &Entry, other: &Entry| {
            matches!(one.kind, Kind::Channel { peer } if peer == other.status.st_ino)
                && one.status.st_dev == other.status.st_dev
        };
        let is_opposite =
            |other: &Entry| !end.is_pipe() || (end.flags ^ other.flags) & OFlags::ACCMODE == OFlags::WRONLY;
        let mut joined = self.0.iter().filter(|it| it.number != end.number && is_joined(end, it) && is_joined(it, end));
        match (joined.next(), joined.next()) {
            (Some(other), None) if is_opposite(other) => Ok(other.number),
            _ => Err(end.decline(LEADS_OUT)),
        }
    }

    fn describe_set(&self, set: &Entry) -> Result<Target, Declined> {
        let is_carried = |watch: &channels::Watch| {
            let entry = self.0.iter().find(|it| (it.number, it.status.st_ino) == (watch.number, watch.inode));
            entry.is_some_and(|entry| !matches!(entry.kind, Kind::Left | Kind::Inherited))
        };
        let watches =
            channels::watches(&String::from_utf8_lossy(&set.contents)).filter(|all| all.iter().all(is_carried));
        watches.map(Target::Epoll).ok_or_else(|| set.decline("watches a descriptor that is not carried"))
    }

    /// Reads what the writer could not, since it shares offsets and flags with the process. It does not allocate.
    pub fn refresh(&mut self) -> io::Result<()> {
        for entry in &mut self.0 {
            let descriptor = borrow(entry.number);
            if matches!(entry.kind, Kind::Left) {
                continue;
            }
            let status = fstat(descriptor)?;
            if !is_same_file(&status, &entry.status) {
                return Err(rustix::io::Errno::BADF.into());
            }
            (entry.status, entry.flags) = (status, fcntl_getfl(descriptor)?);
            entry.closes_on_exec = fcntl_getfd(descriptor)?.contains(FdFlags::CLOEXEC);
            entry.offset = if matches!(entry.kind, Kind::File) { tell(descriptor)? } else { 0 };
            let length = match entry.kind {
                // What arrived after the inventory would be lost, and what was read would come twice.
                Kind::Socket(ref mut socket) => socket.refresh(entry.number).map(|()| 0)?,
                Kind::Channel { .. } | Kind::EndedPipe if !entry.flags.contains(OFlags::WRONLY) => {
                    channels::peek(entry.number, entry.is_pipe(), &mut entry.contents)?
                }
                Kind::EventCounter | Kind::Epoll => {
                    let info =
                        sys::read_line(format_args!("/proc/thread-self/fdinfo/{}", entry.number), &mut entry.contents);
                    info.ok_or(io::ErrorKind::FileTooLarge)?.len()
                }
                _ => 0,
            };
            entry.contents.truncate(length);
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
                // A log that has gone is begun again.
                Kind::File if entry.is_updated && entry.flags.contains(OFlags::WRONLY | OFlags::APPEND) => {
                    Target::File { file: files.add_open(&entry.path, entry.number, Some(0))?, offset: entry.offset }
                }
                Kind::File if entry.is_updated => {
                    Target::File { file: files.add_updated(&entry.path), offset: entry.offset }
                }
                Kind::File => {
                    let written = entry.flags.contains(OFlags::WRONLY).then_some(entry.status.st_size as u64);
                    Target::File { file: files.add_open(&entry.path, entry.number, written)?, offset: entry.offset }
                }
                Kind::Path => {
                    paths.push(entry.path.clone());
                    Target::Path(entry.path.clone())
                }
                Kind::Channel { .. } => {
                    let other_end = self.other_end(entry)?;
                    Target::Channel { is_pipe: entry.is_pipe(), other_end, queued: entry.contents.clone() }
                }
                Kind::EventCounter => {
                    let info = String::from_utf8_lossy(&entry.contents);
                    let state = hex_field(&info, "eventfd-count:").zip(field(&info, "eventfd-semaphore:"));
                    let (count, semaphore) = state.ok_or_else(|| entry.decline("cannot be read on this kernel"))?;
                    Target::EventCounter { count, is_semaphore: semaphore == "1" }
                }
                Kind::Epoll => self.describe_set(entry)?,
                Kind::Socket(ref socket) => Target::Socket(socket.clone()),
                Kind::EndedPipe => Target::EndedPipe { queued: entry.contents.clone() },
            };
            let Entry { number, closes_on_exec, flags, .. } = *entry;
            descriptors.push(Descriptor { number, closes_on_exec, flags: flags.bits(), target });
        }
        Ok((descriptors, paths))
    }
}

impl Entry {
    fn classify(&self, all: &[Entry], place: usize, options: &Options) -> Result<Kind, &'static str> {
        let is_stateless = STATELESS_DEVICES.iter().any(|device| self.path == Path::new(device));
        if is_stateless && self.flags.contains(OFlags::PATH) {
            return Ok(Kind::Left); // By an earlier restore.
        }
        let is_original = |other: &&Entry| {
            !matches!(other.kind, Kind::Left)
                && is_same_file(&self.status, &other.status)
                && are_duplicates(self.number, other.number)
        };
        if let Some(original) = all[..place].iter().find(is_original) {
            return Ok(Kind::Duplicate(original.number));
        }
        let is_the_kernels = || fstatfs(borrow(self.number)).is_ok_and(|it| KERNEL_FILESYSTEMS.contains(&it.f_type));
        let has_stray_lock = || !options.locked_descriptors.contains(&self.number) && self.info().contains("\nlock:");
        match FileType::from_raw_mode(self.status.st_mode) {
            FileType::CharacterDevice if is_stateless => Ok(Kind::Path),
            FileType::Directory if !self.is_at_its_path() => Err("has no path to be opened by"),
            FileType::RegularFile | FileType::Directory if is_the_kernels() => Err("describes this machine"),
            FileType::RegularFile | FileType::Directory if has_stray_lock() => Err("holds a lock"),
            FileType::RegularFile if self.flags.contains(OFlags::RDWR) && !self.is_updated => {
                Err("is open for both reading and writing, so a restored process could read its own future")
            }
            FileType::RegularFile if !self.flags.contains(OFlags::PATH) => Ok(Kind::File),
            FileType::Directory if tell(borrow(self.number)).unwrap_or(0) != 0 => Err("is being listed"),
            FileType::Directory => Ok(Kind::Path),
            FileType::Fifo if self.path.is_relative() => Ok(Kind::Channel { peer: self.status.st_ino }),
            FileType::Socket if field(&self.info(), "scm_fds:").is_none_or(|queued| queued == "0") => {
                match channels::socket_peer(self.number, self.status.st_ino) {
                    Some((peer, true)) => Ok(Kind::Channel { peer }),
                    _ if !options.carries_sockets && !options.carried_sockets.contains(&self.status.st_ino) => {
                        Err(LEADS_OUT)
                    }
                    _ if self.is_joined_to_any(all) => Err("is one of a pair that cannot be joined again as it was"),
                    _ => Socket::read(self.number).map(Kind::Socket).ok_or(LEADS_OUT),
                }
            }
            FileType::Socket | FileType::Fifo => Err(LEADS_OUT),
            _ if self.path == Path::new("anon_inode:[eventfd]") => Ok(Kind::EventCounter),
            _ if self.path == Path::new("anon_inode:[eventpoll]") => Ok(Kind::Epoll),
            _ => Err("has state in the kernel"),
        }
    }

    /// Whether this and another of the process's are a pair of sockets. If the kernel does not say, any such pair may be.
    fn is_joined_to_any(&self, all: &[Entry]) -> bool {
        let is_here = |peer| all.iter().any(|it| (it.status.st_dev, it.status.st_ino) == (self.status.st_dev, peer));
        channels::is_of_a_pair(self.number)
            && channels::socket_peer(self.number, self.status.st_ino).is_none_or(|(peer, _)| is_here(peer))
    }

    fn is_at_its_path(&self) -> bool {
        stat(&self.path).is_ok_and(|named| is_same_file(&named, &self.status))
    }

    fn is_pipe(&self) -> bool {
        FileType::from_raw_mode(self.status.st_mode) == FileType::Fifo
    }

    fn info(&self) -> String {
        fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", self.number)).unwrap_or_default()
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

/// Whether they are one open file, with one offset. Containers forbid `kcmp`, so this marks one and looks at the other.
fn are_duplicates(one: RawFd, other: RawFd) -> bool {
    const F_SETSIG: i32 = 10;
    const F_GETSIG: i32 = 11;
    // SAFETY: the mark is the signal that a file would send if it were asked to, which hardly any is. It is put back.
    unsafe {
        let before = libc::fcntl(one, F_GETSIG);
        if before < 0 || before != libc::fcntl(other, F_GETSIG) {
            return false;
        }
        libc::fcntl(one, F_SETSIG, if before == 0 { libc::SIGIO } else { 0 });
        let has_followed = libc::fcntl(other, F_GETSIG) != before;
        libc::fcntl(one, F_SETSIG, before);
        has_followed
    }
}
