//! The monotonic clock, and an alarm finer than `epoll`'s milliseconds.

use std::{io, os::fd::OwnedFd};

use mio::{Registry, Token};
use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use upwell_protocol::{Duration, Time};

const US_PER_S: u64 = 1_000_000;

pub fn now() -> Time {
    let now = time::clock_gettime(ClockId::Monotonic);
    Time(now.tv_sec as u64 * US_PER_S + now.tv_nsec as u64 / 1_000)
}

/// The CPU time of one thread, which any other may read.
#[derive(Clone, Copy)]
pub struct ThreadClock(libc::clockid_t);

impl ThreadClock {
    pub fn of_this_thread() -> io::Result<Self> {
        let mut id = 0;
        // SAFETY: the thread is alive, and `id` is a place for the answer.
        match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut id) } {
            0 => Ok(ThreadClock(id)),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    /// Zero once the thread has ended.
    pub fn read(self) -> Duration {
        let mut used = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `used` is a place for the answer, and a clock that has gone is only an error.
        unsafe { libc::clock_gettime(self.0, &mut used) };
        Duration::new(used.tv_sec as u64, used.tv_nsec as u32)
    }
}

pub struct Alarm {
    timer: OwnedFd,
    set_for: Option<Time>,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        super::watch(registry, &timer, token)?;
        Ok(Alarm { timer, set_for: None })
    }

    /// Rings at `deadline` or sooner. Most deadlines are put off before they come, and one needless ring costs less
    /// than a system call for each postponement.
    pub fn ring_by(&mut self, deadline: Time) -> io::Result<()> {
        if self.set_for.is_none_or(|set_for| deadline < set_for) {
            let it_value =
                Timespec { tv_sec: (deadline.0 / US_PER_S) as _, tv_nsec: (deadline.0 % US_PER_S * 1_000) as _ };
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.set_for = Some(deadline);
        }
        Ok(())
    }

    pub fn rang(&mut self) {
        self.set_for = None;
    }
}
