//! A handle on a process that stays true to it, even once its number is used again.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::{fs, io, time::Duration};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, PidfdFlags, Signal, getpgid, getpriority_process, kill_process, pidfd_open, pidfd_send_signal,
    setpriority_process,
};
use upwell_link::leftovers::{self, Spared};
use upwell_link::{IO_THREAD_NAME, cores};

/// It becomes readable when the process ends. The last fields are its niceness when this was opened, and the IO thread
/// that it had when that was last looked for.
pub struct Process(OwnedFd, Pid, Option<i32>, AtomicI32);

impl Process {
    pub fn open(pid: u32) -> io::Result<Self> {
        let pid = i32::try_from(pid).ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Process(pidfd_open(pid, PidfdFlags::empty())?, pid, getpriority_process(Some(pid)).ok(), AtomicI32::new(0)))
    }

    pub fn pid(&self) -> u32 {
        self.1.as_raw_nonzero().get().cast_unsigned()
    }

    /// Of its main thread. See [`cores::set_slice`].
    pub fn set_slice(&self, slice: Duration) {
        cores::set_slice(Some(self.1), slice);
    }

    pub fn niceness(&self) -> Option<i32> {
        getpriority_process(Some(self.1)).ok()
    }

    /// None if its code has made it nicer.
    pub fn usual_niceness(&self) -> Option<i32> {
        self.niceness().filter(|present| Some(*present) <= self.2)
    }

    /// The one on which its main thread has last run.
    pub fn core(&self) -> Option<usize> {
        Some(upwell_proc::Stat::of(self.pid()).ok()?.core())
    }

    /// Of every thread, as far as this user may.
    pub fn set_niceness(&self, niceness: i32) {
        for thread in upwell_proc::threads(self.pid()).filter_map(Pid::from_raw) {
            let _ = setpriority_process(Some(thread), niceness);
        }
    }

    /// Has a worker read its socket, even while it computes. Any other process ignores this signal.
    ///
    /// It would cut a native wait of the program's short. So it is sent by the ID of the IO thread, which the kernel
    /// then prefers. A worker lacks that thread only while it is being captured or restored.
    pub fn send_cancel_signal(&self) {
        if self.io_thread().is_none_or(|thread| kill_process(thread, Signal::URG).is_err()) {
            let _ = pidfd_send_signal(&self.0, Signal::URG);
        }
    }

    fn io_thread(&self) -> Option<Pid> {
        let name_of = |thread: &i32| upwell_proc::text_of(self.pid(), &format!("task/{thread}/comm"));
        let is_io_thread = |thread: &i32| name_of(thread).is_ok_and(|name| name.trim_end() == IO_THREAD_NAME);
        let known = Some(self.3.load(Relaxed)).filter(is_io_thread);
        let thread = known.or_else(|| upwell_proc::threads(self.pid()).find(is_io_thread))?;
        self.3.store(thread, Relaxed);
        Pid::from_raw(thread)
    }

    /// The processor time of all its threads, unless it has ended.
    pub fn cpu_us(&self) -> Option<u64> {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: each call writes only to the local variable that it is given.
        let is_read = unsafe {
            libc::clock_getcpuclockid(self.1.as_raw_nonzero().get(), &mut clock) == 0
                && libc::clock_gettime(clock, &mut time) == 0
        };
        is_read.then(|| time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000)
    }

    /// For a worker. Lets these of its processes outlast it.
    pub fn release(&self, spared: Spared) {
        if !self.children().is_empty() {
            leftovers::release(self.1, spared);
        }
    }

    /// Kills each descendant that has files on a disk mapped for writing, and returns those.
    pub fn kill_descendants_with_maps(&self) -> BTreeSet<PathBuf> {
        let mut files = BTreeSet::new();
        for child in self.children() {
            files.extend(child.kill_descendants_with_maps());
            let table = upwell_proc::maps::read(child.pid()).unwrap_or_default();
            for file in upwell_proc::maps::lines(&table).filter_map(|line| line.written_path()) {
                if file.is_file() && !file.starts_with("/dev") {
                    child.kill();
                    files.insert(file.into());
                }
            }
        }
        files
    }

    pub fn children(&self) -> Vec<Process> {
        let pids = upwell_proc::children(self.pid().cast_signed());
        pids.filter_map(|pid| Process::open(pid.cast_unsigned()).ok()).collect()
    }

    /// Those in its process group, but for any that cleans up after it. The rest are left to the sweep that follows its
    /// end. This one is left stopped, so that it cannot replace them.
    pub fn kill_descendants(&self) {
        let (Ok(()), Ok(group)) = (pidfd_send_signal(&self.0, Signal::STOP), getpgid(Some(self.1))) else { return };
        for child in self.children() {
            if getpgid(Some(child.1)) == Ok(group) && !leftovers::is_janitor(child.1) {
                child.kill_descendants();
                child.kill();
            }
        }
    }

    pub fn await_exit(&self, timeout: Duration) {
        _ = poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Timespec::try_from(timeout).ok().as_ref());
    }

    /// Does nothing if it has ended already.
    pub fn kill(&self) {
        let _ = pidfd_send_signal(&self.0, Signal::KILL);
    }
}

/// How long the main thread of a process has waited for a core, in all its life.
pub fn time_in_line(pid: u32) -> Option<Duration> {
    let line = fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    line.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

impl AsFd for Process {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
