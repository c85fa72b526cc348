use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::event::{EventfdFlags, epoll, eventfd};
use rustix::fs::{Mode, OFlags, SeekFrom, fcntl_setfl, open, seek};
use rustix::io::{DupFlags, dup3, fcntl_dupfd_cloexec, write};
use rustix::net::{SendFlags, send, sockopt};
use rustix::pipe::{fcntl_setpipe_size, pipe};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use super::channels::Watch;
use super::{Descriptor, Target, named_pipes, terminals};
use crate::image::{Manifest, OpenedFile};
use crate::sys::{self, borrow, syscall};
use crate::tree::{Held, Member};

/// An image's descriptors, open under spare numbers. No file but a socket's has been created, cut short or written.
pub struct Reopened {
    /// Each with the number that it is to have, and whether it closes on `exec`.
    waiting: Vec<(OwnedFd, RawFd, bool)>,
    passed: Vec<OwnedFd>,
    /// An `epoll` set knows its members by their numbers, so they join it last.
    watches: Vec<(RawFd, Watch)>,
    /// The numbers of those that stand for processes, which have yet to be there, with the old IDs and the flags.
    processes: Vec<(RawFd, i32, OFlags)>,
}

impl Reopened {
    /// `files` are the image's, already checked. `own` are those that the process had before it began to restore, and
    /// `pass` are to outlive that, under any numbers. Sockets are bound from the working `folder`, or in a trial not at
    /// all.
    pub fn open(
        Manifest { descriptors, members, .. }: &Manifest,
        files: &[OpenedFile],
        own: &[RawFd],
        pass: &[RawFd],
        folder: Option<&Path>,
    ) -> io::Result<Self> {
        let numbers = members.iter().flat_map(Member::descriptors).map(|held| held.number);
        let spare =
            numbers.chain(descriptors.iter().map(|descriptor| descriptor.number)).max().map_or(0, |last| last + 1);
        let mut waiting: Vec<(OwnedFd, RawFd, bool)> = Vec::new();
        let (mut ends, mut watches) = (BTreeMap::<RawFd, OwnedFd>::new(), Vec::new());
        let mut processes = Vec::new();
        let dud = || open("/dev/null", OFlags::PATH, Mode::empty());
        for descriptor in descriptors {
            if let Target::Watcher(instance) = &descriptor.target {
                ends.extend([descriptor.number, instance.twin].into_iter().zip(instance.open(folder.is_none())?));
            }
        }
        for Descriptor { number, target, .. } in descriptors {
            if let Target::Terminal(terminal) = target {
                let (master, keeper) = terminal.open()?;
                ends.extend([(*number, master), (!number, keeper)]);
            }
        }
        for &Descriptor { number, closes_on_exec, flags, ref target } in descriptors {
            let flags = OFlags::from_bits_retain(flags) - OFlags::NOFOLLOW;
            let opened = match target {
                Target::Inherited if own.contains(&number) => borrow(number).try_clone_to_owned()?,
                Target::Inherited | Target::Left => dud()?,
                Target::Duplicate(original) => {
                    let found = waiting.iter().find(|(_, number, _)| number == original);
                    found.ok_or(io::ErrorKind::InvalidData)?.0.try_clone()?
                }
                Target::File { file, offset } => {
                    // Not by its path, which may have been given to another file since the check.
                    let checked = format!("/proc/thread-self/fd/{}", files[file.0].file.as_raw_fd());
                    // Whoever watches the file would take a trial for a writer.
                    let unwanted = if folder.is_none() { OFlags::TMPFILE | OFlags::ACCMODE } else { OFlags::TMPFILE };
                    let opened = open(checked, flags - unwanted, Mode::empty())?;
                    // A log that has been rotated goes on at its end, and with no hole.
                    let end = if flags.contains(OFlags::WRONLY) { seek(&opened, SeekFrom::End(0))? } else { u64::MAX };
                    seek(&opened, SeekFrom::Start(end.min(*offset)))?;
                    opened
                }
                Target::Process(id) => {
                    processes.push((number, *id, flags));
                    dud()?
                }
                Target::Terminal(_) => ends[&number].try_clone()?,
                Target::Slave(master) => terminals::open_slave(ends[master].as_fd(), flags)?,
                Target::NamedPipe { .. } if folder.is_none() => pipe()?.0,
                Target::NamedPipe { path, queued } => {
                    let (end, keeper) = named_pipes::open(path, flags, queued)?;
                    ends.insert(number, keeper);
                    end
                }
                Target::Listing(listing) => listing.open(flags)?,
                Target::Path(path) => open(path, flags, Mode::empty())?,
                Target::Channel { is_pipe, other_end, queued } => {
                    if !ends.contains_key(&number) {
                        let (one, other) = match is_pipe {
                            true if flags.contains(OFlags::WRONLY) => {
                                pipe().map(|(reader, writer)| (writer, reader))?
                            }
                            true => pipe()?,
                            false => UnixStream::pair().map(|(one, other)| (one.into(), other.into()))?,
                        };
                        ends.extend([(number, one), (*other_end, other)]);
                    }
                    refill(&ends[other_end], *is_pipe, queued)?;
                    ends[&number].try_clone()?
                }
                Target::Connection { socket, other_end, queued } => {
                    if !ends.contains_key(&number) {
                        let (one, other) = socket.connect_pair()?;
                        ends.extend([(number, one), (*other_end, other)]);
                    }
                    socket.set_options(&ends[&number]);
                    refill(&ends[other_end], false, queued)?;
                    ends[&number].try_clone()?
                }
                Target::EventCounter { count, is_semaphore } => {
                    let counter =
                        eventfd(0, if *is_semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() })?;
                    write(&counter, &count.to_ne_bytes())?;
                    counter
                }
                Target::Socket(socket) => socket.open(folder.unwrap_or(Path::new("/")), folder.is_none())?,
                Target::EndedPipe { queued } => {
                    let (reader, writer) = pipe()?;
                    refill(&writer, true, queued)?;
                    if flags.contains(OFlags::WRONLY) { writer } else { reader }
                }
                Target::Watcher(_) | Target::Twin => ends.remove(&number).map_or_else(dud, Ok)?,
                Target::Timer(timer) => timer.open()?,
                // SAFETY: the mask is of the size given, and the descriptor is new.
                Target::Signals(mask) => unsafe {
                    let arguments = [usize::MAX, sys::address(mask), size_of_val(mask)];
                    OwnedFd::from_raw_fd(syscall(libc::SYS_signalfd4, arguments)? as RawFd)
                },
                Target::OwnProcess => pidfd_open(rustix::process::getpid(), PidfdFlags::empty())?,
                Target::Gauge { path, offset } => {
                    let mut opened = File::from(open(path, flags, Mode::empty()).or_else(|_| dud())?);
                    _ = (*offset != 0).then(|| io::copy(&mut opened, &mut io::sink()));
                    opened.into()
                }
                Target::Epoll(members) => {
                    watches.extend(members.iter().map(|watch| (number, *watch)));
                    epoll::create(epoll::CreateFlags::empty())?
                }
            };
            if matches!(
                target,
                Target::Channel { .. }
                    | Target::Connection { .. }
                    | Target::EventCounter { .. }
                    | Target::Socket(_)
                    | Target::Terminal(_)
                    | Target::EndedPipe { .. }
                    | Target::Watcher(_)
                    | Target::Twin
                    | Target::Timer(_)
                    | Target::Signals(_)
                    | Target::OwnProcess
            ) {
                fcntl_setfl(&opened, flags)?;
            }
            waiting.push((fcntl_dupfd_cloexec(opened.as_fd(), spare)?, number, closes_on_exec));
        }
        let passed = pass.iter().map(|&number| fcntl_dupfd_cloexec(borrow(number), spare));
        Ok(Reopened { waiting, watches, processes, passed: passed.collect::<Result<_, _>>()? })
    }

    /// Those of a member, for the fork that is to become it.
    pub fn for_member(&self, held: &[Held], pass: RawFd) -> io::Result<Self> {
        let spare = held.iter().map(|held| held.number + 1).max().unwrap_or(0);
        let (mut waiting, mut watches, mut processes) = (Vec::new(), Vec::new(), Vec::new());
        for &Held { number, closes_on_exec, original, is_lent } in held {
            let found =
                self.waiting.iter().find(|(_, number, _)| *number == original).ok_or(io::ErrorKind::InvalidData)?;
            processes
                .extend(self.processes.iter().filter(|it| it.0 == original).map(|&(_, id, flags)| (number, id, flags)));
            waiting.push((fcntl_dupfd_cloexec(&found.0, spare)?, number, closes_on_exec));
            watches.extend(
                self.watches.iter().filter(|(set, _)| is_lent && *set == original).map(|(_, it)| (number, *it)),
            );
        }
        Ok(Reopened { waiting, watches, processes, passed: vec![fcntl_dupfd_cloexec(borrow(pass), spare)?] })
    }

    /// For a fork that has just begun a session. Gives a slave of the terminal with this master.
    pub fn take_control_of(&self, master: RawFd) -> io::Result<OwnedFd> {
        let found = self.waiting.iter().find(|(_, number, _)| *number == master).ok_or(io::ErrorKind::InvalidData)?;
        let slave = terminals::open_slave(found.0.as_fd(), OFlags::RDWR)?;
        Ok(rustix::process::ioctl_tiocsctty(&slave).map(|()| slave)?)
    }

    pub fn open_processes(&mut self, new_id: impl Fn(i32) -> io::Result<Pid>) -> io::Result<()> {
        for (opened, number, _) in &mut self.waiting {
            if let Some((_, old, flags)) = self.processes.iter().find(|(other, ..)| other == number) {
                dup3(pidfd_open(new_id(*old)?, PidfdFlags::empty())?, opened, DupFlags::CLOEXEC)?;
                fcntl_setfl(opened, *flags)?;
            }
        }
        Ok(())
    }

    /// Closes those that the process had only borrowed.
    pub fn give_back(&mut self, members: &[Member]) {
        let lent: Vec<_> =
            members.iter().flat_map(Member::descriptors).filter(|it| it.is_lent).map(|it| it.original).collect();
        self.waiting.retain(|(_, number, _)| !lent.contains(number));
        self.watches.retain(|(set, _)| !lent.contains(set));
    }

    pub fn passed(&self) -> impl Iterator<Item = RawFd> {
        self.passed.iter().map(AsRawFd::as_raw_fd)
    }

    /// Gives them their numbers, and closes every other descriptor.
    ///
    /// # Safety
    /// Nothing that owns a descriptor may run afterwards.
    pub unsafe fn install(self, enrol: impl FnOnce()) -> io::Result<()> {
        // A supervisor may hold any opening until the restored process can answer.
        let open = (sys::open_descriptors()?, enrol()).0;
        let mut kept: Vec<RawFd> = self.passed.into_iter().map(IntoRawFd::into_raw_fd).collect();
        for (opened, number, closes_on_exec) in self.waiting {
            let flags = if closes_on_exec { libc::O_CLOEXEC as usize } else { 0 };
            // SAFETY: the caller's promise.
            unsafe { syscall(libc::SYS_dup3, [opened.as_raw_fd() as usize, number as usize, flags]) }?;
            kept.push(number);
        }
        for (set, Watch { number, events, data, .. }) in self.watches {
            let (data, events) = (epoll::EventData::new_u64(data), epoll::EventFlags::from_bits_retain(events));
            epoll::add(borrow(set), borrow(number), data, events)?;
        }
        for number in open.into_iter().filter(|number| !kept.contains(number)) {
            // SAFETY: the caller's promise.
            unsafe { sys::close(number) };
        }
        Ok(())
    }
}

/// The program may have made the channel larger than a new one is.
pub(super) fn refill(end: &OwnedFd, is_pipe: bool, queued: &[u8]) -> io::Result<()> {
    const USUAL_BYTES: usize = 64 << 10;
    let written = match is_pipe {
        _ if queued.is_empty() => 0,
        true => {
            (queued.len() > USUAL_BYTES).then(|| fcntl_setpipe_size(end, queued.len())).transpose()?;
            write(end, queued)?
        }
        false => {
            (queued.len() > USUAL_BYTES)
                .then(|| sockopt::set_socket_send_buffer_size(end, queued.len()))
                .transpose()?;
            send(end, queued, SendFlags::DONTWAIT)?
        }
    };
    if written == queued.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
}
