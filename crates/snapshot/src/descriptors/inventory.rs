//! Finds what each descriptor is. That allocates, so it is done before the pause and confirmed during it.

use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::event::PollFlags;
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, fstatfs, stat, tell};
use rustix::io::{FdFlags, fcntl_getfd, ioctl_fionread};

use super::channels;
use super::inotify::{self, twins};
use super::listings::Listing;
use super::sockets::Socket;
use super::terminals::{self, Terminal};
use super::timers::Timer;
use super::{Descriptor, Target};
use crate::image::FileCatalog;
use crate::output_snapshot::watch;
use crate::sys::{self, borrow, field, hex_field};
use crate::tree::{Held, Tree, ids, supervisor};
use crate::{Declined, Options};

const STATELESS_DEVICES: &[&str] = &["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
const GPU_DEVICES: &[&str] = &["/dev/nvidia", "/dev/dri/", "/dev/kfd", "/dev/dxg", "/dev/accel"];
const KERNEL_FILESYSTEMS: &[i64] = &[libc::PROC_SUPER_MAGIC, libc::SYSFS_MAGIC, libc::CGROUP2_SUPER_MAGIC];

const LEADS_OUT: &str = "leads out of the process";
/// Room for what is put in a channel between the inventory and the pause.
pub const MAX_ARRIVING_BYTES: usize = 64 << 10;

pub struct Inventory<'a>(Vec<Entry<'a>>);

struct Entry<'a> {
    number: RawFd,
    path: PathBuf,
    kind: Kind,
    /// The caller answers for what its file holds.
    is_updated: bool,
    /// All of that member's descriptors, if it is borrowed from one.
    lenders: Option<&'a [Held]>,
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
    Segment,
    Process(i32),
    Path,
    Listing,
    NamedPipe,
    Terminal(Terminal),
    Slave(RawFd),
    /// With the inode of its other end, which for a pipe is its own.
    Channel {
        peer: u64,
        /// If it is by TCP.
        connection: Option<Socket>,
    },
    EventCounter,
    Epoll,
    Socket(Socket),
    EndedPipe,
    Watcher(inotify::Instance),
    Twin,
    Timer(Timer),
    Signals(u64),
    OwnProcess,
    Gauge(PathBuf),
}

impl<'a> Inventory<'a> {
    /// `own` are the descriptors that the capture itself is using.
    pub fn take(options: &Options, own: &[RawFd], tree: Option<&'a Tree>) -> Result<Self, Declined> {
        let (mut entries, tools) = (Vec::new(), tree.map(Tree::tools).unwrap_or_default());
        twins::renew(|number| {
            let is_borrowed = tree.is_some_and(|tree| tree.lenders_descriptors(number).is_some());
            !is_borrowed && !options.leave_descriptors.contains(&number)
        })?;
        for number in sys::open_descriptors()?.into_iter().filter(|number| !tools.contains(number)) {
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
                lenders: tree.and_then(|tree| tree.lenders_descriptors(number)),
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
        let watches: Vec<_> = ids::watches().chain(watch::descriptor()).chain(supervisor::descriptor()).collect();
        // These lead somewhere that nothing shows yet.
        let is_in_transit = |entry: &Entry| {
            entry.is_socket()
                && !options.carried_sockets.contains(&entry.status.st_ino)
                && !options.leave_descriptors.contains(&entry.number)
                && (entry.has_descriptors_queued()
                    || (channels::is_listening(entry.number) && channels::is_ready(entry.number, PollFlags::IN)))
        };
        let is_about_to_be_closed =
            |entry: &Entry| entry.path.ends_with("anon_inode:[pidfd]") && entry.info().contains("\nPid:\t-1");
        if tree.is_some()
            && !options.is_last_resort
            && entries.iter().any(|entry| is_in_transit(entry) || is_about_to_be_closed(entry))
        {
            return Err(Declined::Failed("a connection or a descriptor was on its way to or from a process".into()));
        }
        for place in 0..entries.len() {
            let entry = &entries[place];
            entries[place].kind = if options.inherit_descriptors.contains(&entry.number) {
                Kind::Inherited
            } else if (options.leave_descriptors.contains(&entry.number)
                && !tree.is_some_and(|tree| entry.is_segment(tree)))
                || own.contains(&entry.number)
                || watches.contains(&entry.number)
            {
                Kind::Left
            } else if twins::instance_of(entry.number).is_some() {
                Kind::Twin
            } else if let Some(instance) = inotify::Instance::read(entry.number)? {
                Kind::Watcher(instance)
            } else {
                entry.classify(&entries, place, options, tree).map_err(|why| entry.decline(why))?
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
                let is_carried = options.carries_sockets || (tree.is_some() && channels::has_ended(entry.number));
                inventory.0[place].kind = kind.filter(|_| is_carried).ok_or(declined)?;
            }
            let entry = &mut inventory.0[place];
            let room_bytes = match &entry.kind {
                Kind::Channel { .. } | Kind::NamedPipe | Kind::EndedPipe | Kind::EventCounter | Kind::Epoll => {
                    MAX_ARRIVING_BYTES
                }
                Kind::Watcher(instance) => MAX_ARRIVING_BYTES + instance.room_bytes(),
                _ => continue,
            };
            entry.contents = vec![0; ioctl_fionread(borrow(entry.number)).unwrap_or(0) as usize + room_bytes];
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
            matches!(one.kind, Kind::Channel { peer, .. } if peer == other.status.st_ino)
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
            let held = set.lenders.map(|all| all.iter().find(|it| it.number == watch.number).map(|it| it.original));
            let number = held.unwrap_or(Some(watch.number));
            let entry = self.0.iter().find(|it| (Some(it.number), it.status.st_ino) == (number, watch.inode));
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
            entry.offset = if matches!(entry.kind, Kind::File | Kind::Segment | Kind::Listing | Kind::Gauge(_)) {
                tell(descriptor)?
            } else {
                0
            };
            let length = match entry.kind {
                Kind::Channel { connection: Some(_), .. } if channels::has_unsent(entry.number) => {
                    return Err(rustix::io::Errno::AGAIN.into());
                }
                // What arrived after the inventory would be lost, and what was read would come twice.
                Kind::Socket(ref mut socket) => socket.refresh(entry.number).map(|()| 0)?,
                Kind::Channel { .. } | Kind::NamedPipe | Kind::EndedPipe if !entry.flags.contains(OFlags::WRONLY) => {
                    channels::peek(entry.number, entry.is_pipe(), &mut entry.contents)?
                }
                Kind::EventCounter | Kind::Epoll => {
                    let info =
                        sys::read_line(format_args!("/proc/thread-self/fdinfo/{}", entry.number), &mut entry.contents);
                    info.ok_or(io::ErrorKind::FileTooLarge)?.len()
                }
                Kind::Watcher(ref instance) => instance.peek(entry.number, &mut entry.contents)?,
                Kind::Timer(ref mut timer) => {
                    *timer = Timer::read(entry.number).ok_or(io::ErrorKind::InvalidData)?;
                    0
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
                    Target::File { file: files.add_open(&entry.path, entry.number, true, 0)?, offset: entry.offset }
                }
                Kind::File if entry.is_updated => {
                    Target::File { file: files.add_updated(&entry.path), offset: entry.offset }
                }
                Kind::File => {
                    let is_written = entry.flags.intersects(OFlags::WRONLY | OFlags::RDWR);
                    let file = files.add_open(&entry.path, entry.number, is_written, entry.status.st_size as u64)?;
                    Target::File { file, offset: entry.offset }
                }
                Kind::Process(id) => Target::Process(id),
                Kind::Segment => {
                    let file = files.add_segment(entry.status.st_dev, entry.status.st_ino, &entry.path)?;
                    Target::File { file: file.expect("it is one of the tree's"), offset: entry.offset }
                }
                Kind::NamedPipe => Target::NamedPipe { path: entry.path.clone(), queued: entry.contents.clone() },
                Kind::Terminal(ref terminal) => Target::Terminal(terminal.clone()),
                Kind::Slave(master) => Target::Slave(master),
                Kind::Listing => {
                    paths.push(entry.path.clone());
                    Target::Listing(Listing::at(&entry.path, entry.offset)?)
                }
                Kind::Path => {
                    paths.push(entry.path.clone());
                    Target::Path(entry.path.clone())
                }
                Kind::Channel { ref connection, .. } => {
                    let (other_end, queued) = (self.other_end(entry)?, entry.contents.clone());
                    match connection.clone() {
                        Some(socket) => Target::Connection { socket, other_end, queued },
                        None => Target::Channel { is_pipe: entry.is_pipe(), other_end, queued },
                    }
                }
                Kind::EventCounter => {
                    let info = String::from_utf8_lossy(&entry.contents);
                    let state = hex_field(&info, "eventfd-count:").zip(field(&info, "eventfd-semaphore:"));
                    let (count, semaphore) = state.ok_or_else(|| entry.decline("cannot be read on this kernel"))?;
                    Target::EventCounter { count, is_semaphore: semaphore == "1" }
                }
                Kind::Watcher(ref instance) => Target::Watcher(instance.with_queued(&entry.contents)),
                Kind::Twin => Target::Twin,
                Kind::Timer(timer) => Target::Timer(timer),
                Kind::Signals(mask) => Target::Signals(mask),
                Kind::OwnProcess => Target::OwnProcess,
                Kind::Gauge(ref path) => Target::Gauge { path: path.clone(), offset: entry.offset },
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

impl Entry<'_> {
    fn classify(
        &self,
        all: &[Entry],
        place: usize,
        options: &Options,
        tree: Option<&Tree>,
    ) -> Result<Kind, &'static str> {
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
        if let Some(kind) = tree.and_then(|tree| self.classify_in_tree(all, options, tree)) {
            return Ok(kind);
        }
        let is_the_kernels = || fstatfs(borrow(self.number)).is_ok_and(|it| KERNEL_FILESYSTEMS.contains(&it.f_type));
        // Each change that such a member makes has an output snapshot ahead of it, and it takes its locks again.
        let is_supervised = tree.is_some_and(|tree| tree.is_lender_supervised(self.number));
        let has_stray_lock =
            || !is_supervised && !options.locked_descriptors.contains(&self.number) && self.info().contains("\nlock:");
        match FileType::from_raw_mode(self.status.st_mode) {
            FileType::CharacterDevice if is_stateless => Ok(Kind::Path),
            FileType::Directory if !self.is_at_its_path() => Err("has no path to be opened by"),
            FileType::RegularFile | FileType::Directory if is_the_kernels() => {
                self.path_of_gauge(options).map(Kind::Gauge).ok_or("describes this machine")
            }
            FileType::RegularFile | FileType::Directory if has_stray_lock() => Err("holds a lock"),
            FileType::RegularFile if self.flags.contains(OFlags::RDWR) && !self.is_updated && !is_supervised => {
                Err("is open for both reading and writing, so a restored process could read its own future")
            }
            FileType::RegularFile if !self.flags.contains(OFlags::PATH) => Ok(Kind::File),
            FileType::Directory if tell(borrow(self.number)).unwrap_or(0) != 0 => {
                self.lenders.map(|_| Kind::Listing).ok_or("is being listed")
            }
            FileType::Directory => Ok(Kind::Path),
            FileType::Fifo if self.path.is_relative() || self.status.st_nlink == 0 => {
                Ok(Kind::Channel { peer: self.status.st_ino, connection: None })
            }
            FileType::Socket if !self.has_descriptors_queued() => {
                match channels::socket_peer(self.number, self.status.st_ino) {
                    Some((peer, true)) => Ok(Kind::Channel { peer, connection: None }),
                    _ if !options.carries_sockets && !options.carried_sockets.contains(&self.status.st_ino) => {
                        Err(LEADS_OUT)
                    }
                    _ if self.is_joined_to_any(all) => Err("is one of a pair that cannot be joined again as it was"),
                    _ => Socket::read(self.number).map(Kind::Socket).ok_or(LEADS_OUT),
                }
            }
            FileType::Fifo if self.has_both_ends_in(all) || channels::lacks_writer(self.number) => Ok(Kind::NamedPipe),
            FileType::Socket | FileType::Fifo => Err(LEADS_OUT),
            _ if self.path == Path::new("anon_inode:[eventfd]") => Ok(Kind::EventCounter),
            _ if self.path == Path::new("anon_inode:[eventpoll]") => Ok(Kind::Epoll),
            _ if self.path == Path::new("anon_inode:[timerfd]") => Ok(Kind::Timer(Timer::default())),
            _ if self.path == Path::new("anon_inode:[signalfd]") => {
                Ok(Kind::Signals(hex_field(&self.info(), "sigmask:").unwrap_or(0)))
            }
            _ if field(&self.info(), "\nPid:").is_some_and(|id| id.parse() == Ok(std::process::id())) => {
                Ok(Kind::OwnProcess)
            }
            _ => Err("has state in the kernel"),
        }
    }

    /// For one that is only read, and that is not about another process or a thread, whose ID would change.
    fn path_of_gauge(&self, options: &Options) -> Option<PathBuf> {
        let own = self.path.strip_prefix(format!("/proc/{}", std::process::id()));
        let path = own.map_or_else(|_| self.path.clone(), |rest| Path::new("/proc/self").join(rest));
        let names_another =
            path.starts_with("/proc") && path.iter().any(|it| it.to_string_lossy().parse::<u32>().is_ok());
        // The rest of another machine's text would not follow from what has been read, so it ends there, as a
        // connection does.
        let is_between_readings = |offset| offset == 0 || options.carries_sockets;
        let is_fit = self.flags & OFlags::ACCMODE == OFlags::RDONLY && !names_another;
        (is_fit && tell(borrow(self.number)).is_ok_and(is_between_readings)).then_some(path)
    }

    /// For what only the processes of a tree have between them.
    fn classify_in_tree(&self, all: &[Entry], options: &Options, tree: &Tree) -> Option<Kind> {
        if self.is_segment(tree) {
            let may_lack_lock = options.leave_descriptors.contains(&self.number);
            return (may_lack_lock || !self.info().contains("\nlock:")).then_some(Kind::Segment);
        }
        if self.path == Path::new("anon_inode:[pidfd]") {
            let id = field(&self.info(), "\nPid:")?.parse().ok()?;
            return tree.has(id).then_some(Kind::Process(id));
        }
        if let Some(device) = terminals::device_of(self.number) {
            let is_its =
                |it: &&Entry| terminals::is_master(&it.status) && terminals::device_of(it.number) == Some(device);
            return match all.iter().find(is_its).filter(|it| !options.leave_descriptors.contains(&it.number))?.number {
                master if master == self.number => Terminal::read(borrow(master)).ok().map(Kind::Terminal),
                master => Some(Kind::Slave(master)),
            };
        }
        let sockets = || all.iter().filter(|other| other.is_socket() && other.number != self.number);
        let peer_of = |entry: &Entry| match channels::ends_of_connection(entry.number) {
            Some([own, peer]) => sockets().find(|it| channels::ends_of_connection(it.number) == Some([peer, own])),
            None => {
                let (peer, _) = channels::peer(entry.number, entry.status.st_ino).filter(|(_, is_plain)| *is_plain)?;
                sockets().find(|it| it.status.st_ino == peer)
            }
        };
        let alone = || Socket::read(self.number).map(Kind::Socket);
        if !self.is_socket() {
            None
        } else if channels::is_listening(self.number) {
            let has_served_member =
                || sockets().any(|it| channels::was_accepted_by(it.number, self.number) && peer_of(it).is_some());
            alone().filter(|_| {
                self.lenders.is_some() || channels::listens_for_children(self.number) || has_served_member()
            })
        } else if let Some(peer) = peer_of(self) {
            let connection = channels::ends_of_connection(self.number).and_then(|_| Socket::read(self.number));
            match options.leave_descriptors.contains(&peer.number) {
                true => alone().filter(|_| self.lenders.is_some()),
                false => Some(Kind::Channel { peer: peer.status.st_ino, connection }),
            }
        } else {
            // One whose peer has gone, or that has never had one, leads nowhere.
            let is_over = self.lenders.is_some() && channels::is_ready(self.number, PollFlags::RDHUP);
            alone().filter(|_| is_over && !self.is_joined_to_any(all))
        }
    }

    fn has_both_ends_in(&self, all: &[Entry]) -> bool {
        let ends =
            || all.iter().filter(|it| is_same_file(&it.status, &self.status)).map(|it| it.flags & OFlags::ACCMODE);
        ends().any(|it| it != OFlags::RDONLY) && ends().any(|it| it != OFlags::WRONLY)
    }

    fn is_segment(&self, tree: &Tree) -> bool {
        tree.segments.iter().any(|it| it.is(self.status.st_dev, self.status.st_ino, &self.path))
    }

    fn has_descriptors_queued(&self) -> bool {
        field(&self.info(), "scm_fds:").is_some_and(|queued| queued != "0")
    }

    fn is_socket(&self) -> bool {
        FileType::from_raw_mode(self.status.st_mode) == FileType::Socket
    }

    /// Whether this and another of the process's are a pair of sockets. If the kernel does not say, any such pair may
    /// be.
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
        if self.lenders.is_some() {
            // A child is stopped wherever it is, and may be about to close it.
            return Declined::Failed(format!("a child process has {} open, which {why}", self.path.display()));
        }
        Declined::Descriptor { number: self.number, target: self.path.display().to_string(), why: why.into() }
    }
}

fn is_gpu(path: &Path) -> bool {
    GPU_DEVICES.iter().any(|device| path.to_string_lossy().starts_with(device))
}

pub fn is_same_file(one: &Stat, other: &Stat) -> bool {
    (one.st_dev, one.st_ino) == (other.st_dev, other.st_ino)
}

/// Whether they are one open file, with one offset. Containers forbid `kcmp`, so this marks one and looks at the other.
pub fn are_duplicates(one: RawFd, other: RawFd) -> bool {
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
