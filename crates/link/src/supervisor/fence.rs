//! Keeps a worker's commands from storing to their maps while the node has no [write lease](crate::write_lease).
//!
//! Nothing of the engine's runs in a command, so it is stopped from here until the lease is back. That would not do for
//! a frozen machine, on which the command may be thawed first. So a timer kills this process at the lease's end, unless
//! it is awake to put that off, and the kernel then kills the commands and their worker. The work item is recovered.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;
use std::{io, mem, ptr};

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};

use crate::leftovers;
use crate::write_lease::{self, UNLIMITED};

pub const TICK: Duration = Duration::from_millis(50);
/// With less of the lease left, they are stopped.
const MARGIN_US: u64 = 100_000;
/// The timer is put off so far while they are.
const GRACE_US: u64 = 1_000_000;
const F_SETSIG: i32 = 10;

/// Both ends of a pipe. The first to be closed has the other kill a process, unless this has been dropped.
struct Tie(Pid, [OwnedFd; 2]);

impl Tie {
    fn to(process: Pid) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        let tie = Tie(process, [reader.into(), writer.into()]);
        for end in &tie.1 {
            // SAFETY: they touch no memory.
            unsafe {
                libc::fcntl(end.as_raw_fd(), libc::F_SETOWN, process.as_raw_pid());
                libc::fcntl(end.as_raw_fd(), F_SETSIG, libc::SIGKILL);
            }
            fcntl_setfl(end, OFlags::ASYNC)?;
        }
        Ok(tie)
    }
}

impl Drop for Tie {
    fn drop(&mut self) {
        self.1.iter().for_each(|end| _ = fcntl_setfl(end, OFlags::empty()));
    }
}

pub struct Fence {
    worker: Tie,
    commands: Vec<Tie>,
    /// The node's.
    memory: OwnedFd,
    timer: libc::timer_t,
    are_stopped: bool,
    /// Work that would not be recovered is to outlast a pause.
    pub may_kill: bool,
}

impl Fence {
    pub fn new(worker: Pid, memory: OwnedFd) -> io::Result<Self> {
        let (worker, mut timer) = (Tie::to(worker)?, ptr::null_mut());
        // SAFETY: all zeros is a valid event. The call reads that, and writes only the timer.
        let is_made = unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
            libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) == 0
        };
        let fence = || Fence { worker, commands: Vec::new(), memory, timer, are_stopped: false, may_kill: false };
        is_made.then(fence).ok_or_else(io::Error::last_os_error)
    }

    pub fn add(&mut self, command: Pid) {
        if self.commands.iter().all(|it| it.0 != command) {
            self.commands.extend(Tie::to(command));
        }
    }

    /// For each tick. Returns whether it has any command left. What those start may have their maps too.
    pub fn renew(&mut self) -> bool {
        let worker = self.worker.0;
        let children = Vec::from_iter(self.commands.iter().flat_map(|it| leftovers::children_of(it.0)));
        children.into_iter().filter(|it| !leftovers::is_janitor(*it)).for_each(|child| self.add(child));
        self.commands.retain(|it| leftovers::is_running(it.0) && super::process::belongs_to(worker, it.0));
        let (now_us, until_us) = (write_lease::now_us(), write_lease::read(self.memory.as_fd()).unwrap_or(UNLIMITED));
        let has_lapsed = until_us < now_us + MARGIN_US;
        let death_us = if has_lapsed { now_us + GRACE_US } else { until_us };
        self.set_timer(if self.may_kill { death_us } else { UNLIMITED });
        let were_stopped = mem::replace(&mut self.are_stopped, has_lapsed);
        // Whoever has frozen one will thaw it too.
        if self.may_kill && has_lapsed && !were_stopped && self.commands.iter().any(|it| leftovers::is_stopped(it.0)) {
            _ = kill_process(worker, Signal::KILL);
            self.send(Signal::KILL);
        } else if has_lapsed || were_stopped {
            self.send(if has_lapsed { Signal::STOP } else { Signal::CONT });
        }
        !self.commands.is_empty()
    }

    fn send(&self, signal: Signal) {
        self.commands.iter().for_each(|it| _ = kill_process(it.0, signal));
    }

    fn set_timer(&self, until_us: u64) {
        let until = if until_us == UNLIMITED { Duration::ZERO } else { Duration::from_micros(until_us) };
        // SAFETY: all zeros is a valid setting, and the kernel only reads it.
        unsafe {
            let mut setting: libc::itimerspec = mem::zeroed();
            (setting.it_value.tv_sec, setting.it_value.tv_nsec) = (until.as_secs() as _, until.subsec_nanos().into());
            libc::timer_settime(self.timer, libc::TIMER_ABSTIME, &setting, ptr::null_mut());
        }
    }
}

impl Drop for Fence {
    /// Any that is left has lost its worker, and must not outlast the lease.
    fn drop(&mut self) {
        self.send(Signal::KILL);
        // SAFETY: it is this fence's own.
        unsafe { libc::timer_delete(self.timer) };
    }
}
