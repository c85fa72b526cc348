//! The supervisor itself.

use std::cell::Cell;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::RecvFlags;
use rustix::process::{Pid, PidfdFlags, Resource, Rlimit, getrlimit, pidfd_open, setrlimit};

use super::fence::{self, Fence};
use super::{CALL, DONE, FENCE, GIVE, HeldCall, LISTEN, NEXT, PASS, RESTART, RETURN, SENDERS, receive, send};
use crate::{leftovers, write_lease};

/// `ERESTARTNOINTR`: a thread that is about to be stopped makes its call again afterwards.
const MAKE_AGAIN: i64 = -513;
/// The thread that the worker would rather hear from may have ended, or gone into a signal's handler.
const PREFERENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// `SECCOMP_IOCTL_NOTIF_SET_FLAGS`, whose one flag has a caller and its listener hand each other their core.
const SET_FLAGS: libc::Ioctl = 0x4008_2104;
const KCMP_VM: usize = 1;

struct Listener {
    descriptor: OwnedFd,
    command: u64,
    /// Whether its processes may read memory that the worker stores to. `None` if that is too old to ask.
    shares_data: Cell<Option<bool>>,
    has_connected: Cell<bool>,
}

struct Supervisor {
    worker: Pid,
    /// Its socket, and what tells of its end. It is taken once either has.
    link: Option<[OwnedFd; 2]>,
    listeners: Vec<Rc<Listener>>,
    held: Vec<(Rc<Listener>, HeldCall)>,
    /// While the worker awaits a call: whose it would rather have, and until when.
    wanted: Option<(i32, Instant)>,
    /// With when it is next to be renewed.
    fence: Option<(Fence, Instant)>,
}

/// Serves this `worker` by the `socket`. Returns once that has ended, and so has all that it started.
pub fn run(worker: Pid, socket: OwnedFd) -> io::Result<()> {
    rustix::process::setsid()?;
    leftovers::release_self();
    rustix::thread::set_name(c"upwell-children")?;
    _ = fs::write("/proc/self/oom_score_adj", "0");
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let ending = pidfd_open(worker, PidfdFlags::empty())?;
    send(socket.as_fd(), &[DONE], None)?;
    let (link, wanted) = (Some([socket, ending]), Some((0, Instant::now())));
    let mut supervisor = Supervisor { worker, link, listeners: Vec::new(), held: Vec::new(), wanted, fence: None };
    while supervisor.link.is_some() || !supervisor.listeners.is_empty() {
        supervisor.turn();
    }
    Ok(())
}

impl Supervisor {
    fn turn(&mut self) {
        let descriptors = self.listeners.iter().map(|it| &it.descriptor).chain(self.link.iter().flatten());
        let mut watched: Vec<_> = descriptors.map(|it| PollFd::new(it, PollFlags::IN)).collect();
        let deadline = self.wanted.filter(|_| !self.held.is_empty()).map(|(_, deadline)| deadline);
        let deadline = deadline.into_iter().chain(self.fence.as_ref().map(|(_, due)| *due)).min();
        let timeout = deadline.and_then(|it| it.saturating_duration_since(Instant::now()).try_into().ok());
        _ = poll(&mut watched, timeout.as_ref());
        let events: Vec<_> = watched.iter().map(PollFd::revents).collect();
        let (of_listeners, of_worker) = events.split_at(self.listeners.len());
        for (listener, events) in mem::take(&mut self.listeners).into_iter().zip(of_listeners) {
            if let Some(call) = events.contains(PollFlags::IN).then(|| listener.take()).flatten() {
                self.handle_call(&listener, call);
            }
            self.listeners.extend((!events.contains(PollFlags::HUP)).then_some(listener));
        }
        if of_worker.iter().any(|it| !it.is_empty()) && self.handle_message().is_none() {
            self.link = None;
            mem::take(&mut self.held).into_iter().for_each(|(listener, call)| self.handle_call(&listener, call));
        }
        self.renew_fence();
        self.offer();
    }

    fn renew_fence(&mut self) {
        let Some((fence, due)) = self.fence.as_mut().filter(|(_, due)| self.link.is_none() || *due <= Instant::now())
        else {
            return;
        };
        *due = Instant::now() + fence::TICK;
        if !fence.renew() || self.link.is_none() {
            self.fence = None;
        }
    }

    fn handle_call(&mut self, listener: &Rc<Listener>, call: HeldCall) {
        let is_signal = super::SIGNALLERS.iter().any(|(number, _)| *number == call.number);
        match Pid::from_raw(call.thread).filter(|_| listener.concerns_worker(&call)) {
            Some(thread) if self.link.is_some() && (is_signal || can_be_held(thread, self.worker)) => {
                self.held.push((listener.clone(), call));
            }
            // It is about to be swept away, and its successor goes on from before this call.
            Some(thread) if self.link.is_none() && leftovers::end_if_left_by(self.worker, thread) => {}
            _ => _ = listener.respond(call.id, None),
        }
    }

    /// None once the worker has ended, and all that it and its children have said has been read.
    fn handle_message(&mut self) -> Option<()> {
        let socket = self.link.as_ref()?[0].as_fd();
        match receive(socket, RecvFlags::DONTWAIT) {
            // That comes once, ahead of what is queued, if it has left a message unread.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => {}
            Ok(([LISTEN, command, sharing, ..], Some(descriptor))) => {
                // SAFETY: it touches no memory.
                unsafe { libc::ioctl(descriptor.as_raw_fd(), SET_FLAGS, 1_u64) };
                let (shares_data, has_connected) = ((sharing > 0).then_some(sharing > 1).into(), false.into());
                self.listeners.push(Listener { descriptor, command, shares_data, has_connected }.into());
            }
            Ok(([FENCE, process, may_kill, ..], Some(memory))) => {
                let fence = self.fence.take().map(|(it, _)| it).or_else(|| Fence::new(self.worker, memory).ok());
                self.fence = fence.map(|it| (it, Instant::now()));
                if let Some(((fence, _), process)) = self.fence.as_mut().zip(Pid::from_raw(process as i32)) {
                    fence.may_kill = may_kill != 0;
                    fence.add(process);
                }
            }
            Ok(([NEXT, 0, ..], _)) => self.wanted = Some((0, Instant::now())),
            Ok(([NEXT, thread, ..], _)) => self.wanted = Some((thread as i32, Instant::now() + PREFERENCE_TIMEOUT)),
            Ok(([RESTART, thread, ..], _doing)) => {
                for (listener, call) in self.held.extract_if(.., |(_, call)| call.thread == thread as i32) {
                    listener.respond(call.id, Some(MAKE_AGAIN));
                }
            }
            // The machine has been frozen since the worker looked at its lease.
            Ok(([PASS, _, until_us @ (1..), ..], _)) if until_us < write_lease::now_us() => {
                _ = send(socket, &[DONE, 0], None)
            }
            Ok(([kind @ (PASS | RETURN | GIVE), id, value, ..], file)) => {
                let held = self.held.extract_if(.., |(_, call)| call.id == id).next();
                let is_done = held.is_some_and(|(listener, _)| match file {
                    Some(file) => listener.give(id, &file, value != 0),
                    None => listener.respond(id, (kind == RETURN).then_some(value as i64)),
                });
                _ = send(socket, &[DONE, is_done.into()], None);
            }
            outcome => drop(outcome.ok()?),
        }
        Some(())
    }

    fn offer(&mut self) -> Option<()> {
        let (thread, deadline) = self.wanted?;
        let preferred = self.held.iter().find(|(_, call)| call.thread == thread);
        let (_, call) = preferred.or(self.held.first().filter(|_| Instant::now() >= deadline))?;
        let head = [CALL, call.id, call.thread as u64, call.command, call.number as u64];
        self.wanted = None;
        send(self.link.as_ref()?[0].as_fd(), &[&head[..], &call.arguments.map(|it| it as u64)].concat(), None).ok()
    }
}

impl Listener {
    fn concerns_worker(&self, call: &HeldCall) -> bool {
        match call.number {
            libc::SYS_connect => self.has_connected.set(true),
            libc::SYS_mmap if maps_data(call) => self.shares_data.update(|it| it.map(|_| true)),
            libc::SYS_sendto if call.arguments[5] as u32 != 0 => return true,
            _ => {}
        }
        // Until one has connected, a local socket is taken to lead to its relatives.
        let may_reach_server = || call.sends_locally().is_some_and(|is_local| !is_local || self.has_connected.get());
        let is_on_file = |link| fs::read_link(link).is_ok_and(|it| is_file(&it));
        call.descriptor().is_none_or(|link| !SENDERS.contains(&call.number) && is_on_file(link))
            || (self.shares_data.get() == Some(true) && may_reach_server())
    }

    fn take(&self) -> Option<HeldCall> {
        // SAFETY: it holds only numbers, and the kernel fills it in.
        let notice = unsafe {
            let mut notice: libc::seccomp_notif = mem::zeroed();
            (libc::ioctl(self.descriptor.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notice) == 0)
                .then_some(notice)
        }?;
        let (number, arguments) = (notice.data.nr.into(), notice.data.args.map(|it| it as usize));
        Some(HeldCall { id: notice.id, thread: notice.pid as i32, command: self.command, number, arguments })
    }

    /// With no result, the call is made. Returns whether its thread was still waiting.
    fn respond(&self, id: u64, result: Option<i64>) -> bool {
        let flags = if result.is_none() { libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32 } else { 0 };
        let result = result.unwrap_or(0);
        let response = libc::seccomp_notif_resp { id, val: result.max(0), error: result.min(0) as i32, flags };
        // SAFETY: the kernel only reads it.
        unsafe { libc::ioctl(self.descriptor.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) == 0 }
    }

    fn give(&self, id: u64, file: &OwnedFd, closes_on_exec: bool) -> bool {
        let gift = libc::seccomp_notif_addfd {
            id,
            flags: libc::SECCOMP_ADDFD_FLAG_SEND as u32,
            srcfd: file.as_raw_fd() as u32,
            newfd: 0,
            newfd_flags: if closes_on_exec { libc::O_CLOEXEC as u32 } else { 0 },
        };
        // SAFETY: the kernel only reads it.
        let is_given = unsafe { libc::ioctl(self.descriptor.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_ADDFD, &gift) } >= 0;
        is_given || self.respond(id, Some(-libc::EMFILE as i64))
    }
}

fn is_file(path: &Path) -> bool {
    path.is_absolute() && !path.starts_with("/proc") && (!path.starts_with("/dev") || path.starts_with("/dev/shm"))
}

/// For an `mmap` that is shared. The C library maps its tables so, and its semaphores.
fn maps_data(call: &HeldCall) -> bool {
    let [_, size_bytes, access, _, descriptor, _] = call.arguments;
    let is_systems = |path: PathBuf| path.starts_with("/usr") || path.starts_with("/lib");
    let path = || fs::read_link(format!("/proc/{}/fd/{}", call.thread, descriptor as i32));
    size_bytes != size_of::<libc::sem_t>() && (access as i32 & libc::PROT_WRITE != 0 || !path().is_ok_and(is_systems))
}

/// Whether an output snapshot of the worker could hold this thread where it is. The parent of a `vfork` cannot be
/// stopped.
fn can_be_held(thread: Pid, worker: Pid) -> bool {
    let Some(parent) = leftovers::parent_of(thread) else { return false };
    // SAFETY: it touches no memory.
    let order = unsafe { libc::syscall(libc::SYS_kcmp, thread.as_raw_pid(), parent.as_raw_pid(), KCMP_VM, 0, 0) };
    order != 0 && belongs_to(worker, thread)
}

pub(super) fn belongs_to(worker: Pid, process: Pid) -> bool {
    leftovers::has_mark_of(worker, process) || leftovers::descends_from(worker, process)
}
