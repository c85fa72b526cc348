//! Starting processes that outlive this one, and finding and ending them later.

use std::os::{fd::AsRawFd, unix::process::CommandExt};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{collections::HashMap, fs, io, thread};

use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};

use crate::error::Error;

/// How long a node gets to end by itself.
const TERM_GRACE: Duration = Duration::from_secs(5);
const KILL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// One process. A PID alone may since have been given to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    boot: String,
    started_ticks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Running,
    Frozen,
    Gone,
}

/// What `/proc/PID/stat` says.
struct Stat {
    state: State,
    parent: u32,
    started_ticks: u64,
}

fn stat(pid: u32) -> Option<Stat> {
    let stat = upwell_proc::Stat::of(pid).ok()?;
    let state = match stat.state() {
        // The first thread shows as a zombie while others still hold the process's ports and locks.
        _ if stat.is_gone() => State::Gone,
        'T' => State::Frozen,
        _ => State::Running,
    };
    Some(Stat { state, parent: stat.parent().cast_unsigned(), started_ticks: stat.started_ticks() })
}

fn boot() -> String {
    upwell_proc::boot_id().unwrap_or_default().trim().to_owned()
}

impl Process {
    pub fn find(pid: u32) -> Option<Self> {
        Some(Process { pid, boot: boot(), started_ticks: stat(pid)?.started_ticks })
    }

    pub fn state(&self) -> State {
        let same = |stat: &Stat| stat.started_ticks == self.started_ticks && self.boot == boot();
        stat(self.pid).filter(same).map_or(State::Gone, |stat| stat.state)
    }

    fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.state() != State::Gone) {
            // Whoever needs the process gone checks that it is.
            let _ = rustix::process::kill_process(pid, signal);
        }
    }
}

/// Starts a process out of the terminal's reach, with none of our descriptors: our caller may be waiting for a pipe to
/// close.
pub fn spawn_detached(command: &mut Command, log: fs::File) -> io::Result<Child> {
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let detach = || {
        leave_terminal();
        upwell_link::leftovers::close_descriptors_at_exec();
        Ok(())
    };
    // SAFETY: `detach` only makes system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(detach) }.spawn()
}

/// Goes out of reach of the terminal, as a new session would, but stays in its parent's. Linux may share the cores
/// equally between sessions, so only within one do nice workers give way to their driver.
pub fn leave_terminal() {
    // It fails only for a session's leader, which would hang up on all the rest.
    if rustix::process::setpgid(None, None).is_ok()
        && let Ok(terminal) = rustix::fs::open(c"/dev/tty", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
    {
        // Otherwise one task that prompted for a password would have all workers stopped, as a background job is.
        // SAFETY: this request takes no argument.
        unsafe { libc::ioctl(terminal.as_raw_fd(), libc::TIOCNOTTY) };
    }
}

/// Ends these processes, frozen or not, and all of their descendants. Returns once they are gone.
pub fn end(roots: &[Process]) -> Result<(), Error> {
    let family = with_descendants(roots);
    for root in roots {
        // One signal alone would have a node drain. Two of the same kind might arrive as one.
        root.signal(Signal::TERM);
        root.signal(Signal::INT);
        root.signal(Signal::CONT);
    }
    wait_until_gone(roots, TERM_GRACE);
    family.iter().for_each(|process| process.signal(Signal::KILL));
    wait_until_gone(&family, KILL_TIMEOUT).map_or(Ok(()), |stuck| Err(Error::Unkillable(stuck.pid)))
}

fn with_descendants(roots: &[Process]) -> Vec<Process> {
    let pids = upwell_proc::processes().map(i32::cast_unsigned);
    let mut children: HashMap<u32, Vec<Process>> = HashMap::new();
    let boot = boot();
    for (pid, Stat { parent, started_ticks, .. }) in pids.filter_map(|pid| Some((pid, stat(pid)?))) {
        children.entry(parent).or_default().push(Process { pid, boot: boot.clone(), started_ticks });
    }
    let mut unvisited: Vec<Process> = roots.iter().filter(|root| root.state() != State::Gone).cloned().collect();
    let mut family = Vec::new();
    while let Some(process) = unvisited.pop() {
        unvisited.extend(children.remove(&process.pid).unwrap_or_default());
        family.push(process);
    }
    family
}

/// Returns one that is still there when time is up.
fn wait_until_gone(processes: &[Process], timeout: Duration) -> Option<&Process> {
    let deadline = Instant::now() + timeout;
    processes.iter().find(|process| {
        while process.state() != State::Gone && Instant::now() < deadline {
            thread::sleep(POLL_PERIOD);
        }
        process.state() != State::Gone
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sleeper() -> (Child, Process) {
        let child = Command::new("sleep").arg("600").spawn().unwrap();
        let process = Process::find(child.id()).unwrap();
        (child, process)
    }

    #[test]
    fn a_process_that_merely_has_the_same_pid_is_left_alone() {
        let (mut child, process) = sleeper();
        let earlier = Process { started_ticks: process.started_ticks - 1, ..process.clone() };
        let before_a_reboot = Process { boot: "another".to_owned(), ..process.clone() };
        end(&[earlier, before_a_reboot]).unwrap();
        assert_eq!(process.state(), State::Running);
        child.kill().unwrap();
        child.wait().unwrap();
    }

    #[test]
    fn a_frozen_process_is_ended_too() {
        let (mut child, process) = sleeper();
        process.signal(Signal::STOP);
        while process.state() != State::Frozen {
            thread::yield_now();
        }
        end(&[process]).unwrap();
        assert!(child.try_wait().unwrap().is_some());
    }
}
