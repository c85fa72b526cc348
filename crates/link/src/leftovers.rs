//! Ending the processes that a worker has started, whatever has become of their parents, groups and sessions.
//!
//! A replay starts a child again, and must not meet the first one. So a worker has a *mark*, which all that it starts
//! inherits, and a process whose mark is that of no living worker is a *leftover*. What no replay would start again is
//! *released*: its mark is taken off.
//!
//! The mark is a number in the limit on real-time scheduling, of some hundred thousand years. All state is in the
//! kernel, so a restored image has none to put right.

use std::time::{Duration, Instant};
use std::{fs, ptr, thread};

use rustix::process::{Pid, PidfdFlags, Signal, getpgid, getpid, pidfd_open, pidfd_send_signal};

/// From the top: two bits that say that it is a mark, the worker's PID, a random number, and the number of a command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(pub u64);

const TAG: u64 = 0b01 << 62;
/// Of a process that has been released under a name.
const NAME_TAG: u64 = 0b10 << 62;
const PID_SHIFT: u32 = 40;
const COMMAND_BITS: u32 = 20;
/// A process holds its ports and locks until its memory has been freed. One that is stuck on a disk may never end.
const TIMEOUT: Duration = Duration::from_secs(2);
const POLL_PERIOD: Duration = Duration::from_millis(1);
/// These remove the shared memory of a process that has died, and then end by themselves.
const JANITORS: [&str; 2] = ["resource_tracker", "torch_shm_manager"];

impl Mark {
    /// `None` unless this process is a worker.
    pub fn own() -> Option<Mark> {
        Mark::of_worker(getpid())
    }

    fn of_worker(pid: Pid) -> Option<Mark> {
        Mark::of(pid).filter(|mark| mark.worker() == Some(pid))
    }

    fn of(pid: Pid) -> Option<Mark> {
        limit_of(pid).map(|limit| limit.rlim_cur).filter(|limit| limit >> 62 == TAG >> 62).map(Mark)
    }

    /// For this process, as a new worker.
    pub fn draw() -> Mark {
        let random = u64::from_le_bytes(crate::random()) % (1 << PID_SHIFT);
        Mark(TAG | u64::from(getpid().as_raw_pid().cast_unsigned()) << PID_SHIFT | random).for_command(0)
    }

    /// The same worker's. What it starts in any other way has the number 0.
    pub fn for_command(self, number: u64) -> Mark {
        Mark(self.0 >> COMMAND_BITS << COMMAND_BITS | (number % (1 << COMMAND_BITS)))
    }

    /// It has no effect if the machine has a lower limit of its own.
    pub fn wear(self) {
        set_limit(getpid(), self.0);
    }

    fn worker(self) -> Option<Pid> {
        Pid::from_raw(((self.0 ^ TAG) >> PID_SHIFT) as i32)
    }

    fn is_kin_of(self, other: Mark) -> bool {
        self.for_command(0) == other.for_command(0)
    }
}

/// Which of a worker's processes are to outlast it.
#[derive(Clone, Copy)]
pub enum Spared<'a> {
    /// All but those of these commands.
    AllBut(&'a [u64]),
    /// The same, of those that no longer descend from it. Another thread may be starting a child.
    OrphansBut(&'a [u64]),
    /// Those that have a process group other than the worker's.
    SetApart,
    Command(u64),
}

pub fn release(worker: Pid, spared: Spared) {
    replace_marks(worker, spared, libc::RLIM_INFINITY);
}

/// Releases what one of this worker's commands has left, so that only [`end_named`] ends it.
pub fn release_as(command: u64, name: u64) {
    replace_marks(getpid(), Spared::Command(command), NAME_TAG | name >> 2);
}

pub(crate) fn release_self() {
    set_limit(getpid(), libc::RLIM_INFINITY);
}

/// Kills this thread's process if it is a leftover of a worker that has ended. Returns whether it was.
pub(crate) fn end_if_left_by(worker: Pid, thread: Pid) -> bool {
    let is_left = has_mark_of(worker, thread) && !is_janitor(thread);
    is_left && rustix::process::kill_process(thread, Signal::KILL).is_ok()
}

/// Kills all that has been released under this name, and waits for it.
pub fn end_named(name: u64) {
    let is_named = |pid| limit_of(pid).is_some_and(|limit| limit.rlim_cur == NAME_TAG | name >> 2);
    repeat_for_all(|pid| is_named(pid) && is_running(pid) && kill_if(pid, is_named));
}

/// The question is asked once the ID can no longer come to mean another process.
fn kill_if(pid: Pid, is_meant: impl FnOnce(Pid) -> bool) -> bool {
    let process = pidfd_open(pid, PidfdFlags::empty()).ok().filter(|_| is_meant(pid));
    process.is_some_and(|process| pidfd_send_signal(process, Signal::KILL).is_ok())
}

fn replace_marks(worker: Pid, spared: Spared, limit: u64) {
    let (Some(own), group) = (Mark::of_worker(worker), getpgid(Some(worker))) else { return };
    let is_spared = |pid, mark: Mark| match spared {
        Spared::OrphansBut(_) if !mark.is_kin_of(own) || descends_from(worker, pid) => false,
        Spared::AllBut(kept) | Spared::OrphansBut(kept) => {
            mark.is_kin_of(own) && kept.iter().all(|number| mark != own.for_command(*number))
        }
        Spared::SetApart => mark.is_kin_of(own) && getpgid(Some(pid)) != group,
        Spared::Command(number) => mark == own.for_command(number),
    };
    repeat(|pid, mark| pid != worker && is_spared(pid, mark) && set_limit(pid, limit));
}

/// Whether this worker's descendants are all processes that would end with it, so that its image may hold them.
pub fn is_tree_whole() -> bool {
    let (Some(own), worker) = (Mark::own(), getpid()) else { return true };
    let is_own = |pid| Mark::of(pid).is_some_and(|mark| mark.is_kin_of(own));
    children_of(worker).all(|child| is_own(child) || is_janitor(child) || !is_running(child))
}

/// Those that would end with this worker and have lost their parents, as a daemon has.
pub fn orphans() -> Vec<i32> {
    let (Some(own), mut orphans) = (Mark::own(), Vec::new()) else { return Vec::new() };
    let is_own = |pid| Mark::of(pid).is_some_and(|mark| mark.is_kin_of(own));
    repeat_for_all(|pid| {
        let is_orphan = is_own(pid) && pid != getpid() && parent_of(pid).is_some_and(|it| !is_own(it));
        orphans.extend((is_orphan && is_running(pid) && !is_janitor(pid)).then_some(pid.as_raw_pid()));
        false
    });
    orphans
}

pub fn is_descendant(pid: i32) -> bool {
    Pid::from_raw(pid).is_some_and(|it| descends_from(getpid(), it))
}

pub(crate) fn descends_from(worker: Pid, pid: Pid) -> bool {
    std::iter::successors(parent_of(pid), |it| parent_of(*it)).any(|it| it == worker)
}

pub(crate) fn has_mark_of(worker: Pid, pid: Pid) -> bool {
    Mark::of(pid).is_some_and(|mark| mark.worker() == Some(worker))
}

/// For a restored child of this worker, and all that it has started.
pub fn mark_command(child: Pid, number: u64) {
    Mark::own().inspect(|own| _ = set_limit(child, own.for_command(number).0));
    children_of(child).for_each(|grandchild| mark_command(grandchild, number));
}

pub(crate) fn children_of(pid: Pid) -> impl Iterator<Item = Pid> {
    upwell_proc::children(pid.as_raw_pid()).filter_map(Pid::from_raw)
}

pub(crate) fn parent_of(pid: Pid) -> Option<Pid> {
    Pid::from_raw(stat_of(pid)?.parent())
}

fn stat_of(pid: Pid) -> Option<upwell_proc::Stat> {
    upwell_proc::Stat::of(pid.as_raw_pid()).ok()
}

/// Kills every leftover on this machine, and waits for them. The workers of the `doomed` process group count as dead.
pub fn sweep(doomed: Option<Pid>) {
    let is_alive = |mark: Mark| {
        mark.worker().is_some_and(|worker| {
            Mark::of(worker).is_some_and(|its| its.is_kin_of(mark))
                && (doomed.is_none() || getpgid(Some(worker)).ok() != doomed)
                && is_running(worker)
        })
    };
    repeat(|pid, mark| {
        // A worker's mark in another namespace has a PID that means nothing here.
        let is_worker = doomed.is_none() && mark.worker() == Some(pid);
        if is_worker || is_alive(mark) || !is_running(pid) || !is_in_this_namespace(pid) || is_janitor(pid) {
            return false;
        }
        kill_if(pid, |pid| Mark::of(pid) == Some(mark))
    });
}

/// Offers each marked process to `act`, until that acts on none. One may have forked meanwhile.
fn repeat(mut act: impl FnMut(Pid, Mark) -> bool) {
    repeat_for_all(|pid| Mark::of(pid).is_some_and(|mark| act(pid, mark)));
}

fn repeat_for_all(mut act: impl FnMut(Pid) -> bool) {
    let began = Instant::now();
    loop {
        let count = upwell_proc::processes().filter_map(Pid::from_raw).filter(|pid| act(*pid)).count();
        if count == 0 || began.elapsed() > TIMEOUT {
            return;
        }
        thread::sleep(POLL_PERIOD);
    }
}

/// A process whose main thread has ended looks like a zombie while its other threads run.
pub(crate) fn is_running(pid: Pid) -> bool {
    stat_of(pid).is_some_and(|stat| !stat.has_ended() || stat.threads() != 1)
}

/// By a signal.
pub(crate) fn is_stopped(pid: Pid) -> bool {
    stat_of(pid).is_some_and(|stat| stat.state() == 'T')
}

fn is_in_this_namespace(pid: Pid) -> bool {
    let theirs = fs::read_link(format!("/proc/{}/ns/pid", pid.as_raw_pid()));
    theirs.is_ok_and(|theirs| fs::read_link("/proc/self/ns/pid").is_ok_and(|ours| ours == theirs))
}

pub fn is_janitor(pid: Pid) -> bool {
    let command = fs::read(format!("/proc/{}/cmdline", pid.as_raw_pid())).unwrap_or_default();
    JANITORS.iter().any(|name| String::from_utf8_lossy(&command).contains(name))
}

fn limit_of(pid: Pid) -> Option<libc::rlimit> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: it writes only to the local variable that it is given.
    (unsafe { libc::prlimit(pid.as_raw_pid(), libc::RLIMIT_RTTIME, ptr::null(), &mut limit) } == 0).then_some(limit)
}

fn set_limit(pid: Pid, soft: u64) -> bool {
    let Some(limit) = limit_of(pid).map(|limit| libc::rlimit { rlim_cur: soft, ..limit }) else { return false };
    // SAFETY: it only reads the local variable that it is given.
    unsafe { libc::prlimit(pid.as_raw_pid(), libc::RLIMIT_RTTIME, &limit, ptr::null_mut()) == 0 }
}

/// All but the standard three. It is for a child between its fork and its exec.
pub fn close_descriptors_at_exec() {
    // SAFETY: this only marks descriptors. Kernels before 5.11 refuse, harmlessly.
    unsafe { libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_CLOEXEC) };
}
