//! Ways to sleep on a socket and still be woken. Neither takes a lock, so any destructor may use them.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, epoll, eventfd, poll};

use super::fork::Uninherited;
use crate::Clock;

/// How long a release or a returned pin waits for a write to ride on.
pub const CHORE_DELAY: Duration = Duration::from_millis(50);

/// A socket, and what to wait for on it.
#[derive(Clone)]
pub struct Interest {
    pub socket: Arc<Uninherited>,
    pub events: PollFlags,
    pub relay: Option<Arc<Relay>>,
}

/// Is readable when a socket is. Linux expects a socket's writer to sleep next, and so wakes the reader on the writer's
/// core if it finds no idle one at once. But a node goes on working, and outranks the reader. A thread that sleeps on
/// this instead is woken without that hint.
pub struct Relay(OwnedFd);

impl Relay {
    pub fn new(socket: impl AsFd) -> io::Result<Self> {
        let relay = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&relay, socket, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
        Ok(Relay(relay))
    }

    pub fn descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Woken {
    pub readable: bool,
    pub writable: bool,
    pub by_signal: bool,
    rung: bool,
}

/// For one sleeper at a time. A ring is remembered until that sleeper hears it.
#[derive(Debug)]
pub struct Bell(OwnedFd);

impl Bell {
    pub fn new() -> io::Result<Self> {
        Ok(Bell(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    pub fn descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }

    /// For a restored process, in which the descriptor is a dud.
    pub fn renew(&self) -> io::Result<()> {
        // SAFETY: both are open, and the one that is replaced stays so for its owner.
        match unsafe { libc::dup3(Bell::new()?.descriptor(), self.descriptor(), libc::O_CLOEXEC) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    pub fn ring(&self) {
        // This fails only if the counter is full, and then the bell is ringing already.
        _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    pub fn sleep(&self, interest: Option<&Interest>, timeout: Option<Duration>) -> Woken {
        let bell = || PollFd::new(&self.0, PollFlags::IN);
        let socket = interest.map(|interest| match &interest.relay {
            Some(relay) if interest.events == PollFlags::IN => PollFd::new(&relay.0, PollFlags::IN),
            _ => PollFd::new(&*interest.socket, interest.events),
        });
        let count = 1 + usize::from(socket.is_some());
        let mut watched = [bell(), socket.unwrap_or_else(bell)];
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        if poll(&mut watched[..count], timeout.as_ref()).is_err() {
            return Woken { by_signal: true, ..Woken::default() };
        }
        let rung = !watched[0].revents().is_empty();
        if rung {
            _ = rustix::io::read(&self.0, &mut [0; 8]);
        }
        let happened = |event| watched[1].revents().intersects(event | PollFlags::HUP | PollFlags::ERR);
        let (readable, writable) = (happened(PollFlags::IN), happened(PollFlags::OUT));
        Woken { readable, writable, by_signal: false, rung }
    }

    /// As [`Bell::sleep`], but until `awake_until` the thread keeps its core, unless another wants it.
    pub fn doze(&self, interest: Option<Interest>, awake_until: Option<Instant>, timeout: Option<Duration>) -> Woken {
        while awake_until.is_some_and(|until| Instant::now() < until) {
            let woken = self.sleep(interest.as_ref(), Some(Duration::ZERO));
            if woken != Woken::default() {
                return woken;
            }
            std::thread::yield_now();
        }
        self.sleep(interest.as_ref(), timeout)
    }
}

/// The earliest time at which anyone wants the sleeper up. Setting it costs a system call only if that time moves.
#[derive(Debug)]
pub struct Alarm {
    bell: Bell,
    due_us: AtomicU64,
}

const NEVER: u64 = u64::MAX;

impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Alarm { bell: Bell::new()?, due_us: AtomicU64::new(NEVER) })
    }

    pub fn descriptor(&self) -> RawFd {
        self.bell.descriptor()
    }

    /// For a restored process, in which the descriptor is a dud and the clock may be another machine's.
    pub fn renew(&self) -> io::Result<()> {
        self.due_us.store(NEVER, SeqCst);
        self.bell.renew()
    }

    /// Call this after leaving the work where the sleeper will find it.
    pub fn ring_within(&self, delay: Duration) {
        if self.advance(delay) {
            self.bell.ring();
        }
    }

    /// Sleeps until the alarm is due, `timeout` has passed or the socket is ready.
    pub fn sleep(&self, interest: Option<Interest>, timeout: Option<Duration>) {
        if let Some(timeout) = timeout {
            self.advance(timeout);
        }
        loop {
            let (due_us, now_us) = (self.due_us.load(SeqCst), self.now_us());
            if due_us <= now_us {
                self.due_us.store(NEVER, SeqCst);
                return;
            }
            let woken =
                self.bell.sleep(interest.as_ref(), (due_us != NEVER).then(|| Duration::from_micros(due_us - now_us)));
            if woken.readable || woken.writable {
                return;
            }
        }
    }

    fn advance(&self, delay: Duration) -> bool {
        let due_us = self.now_us() + delay.as_micros() as u64;
        self.due_us.fetch_min(due_us, SeqCst) > due_us
    }

    fn now_us(&self) -> u64 {
        Clock::Monotonic.real_ns() as u64 / 1000
    }
}
