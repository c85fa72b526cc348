//! A process's POSIX timers. A restored one makes them again under the same IDs, with the time that was left.

use std::sync::OnceLock;
use std::{array, io, iter};

use serde::{Deserialize, Serialize};

use crate::sys::{self, address, address_mut, syscall};

/// A POSIX timer that sends this is the engine's own, which makes it again in a restored process.
pub static VALUE_OF_ENGINES_TIMERS: OnceLock<usize> = OnceLock::new();

/// The kernel numbers them in turn, so all the earlier ones must be made too.
const MAX_ID: usize = 100_000;
const MAX_OWN: usize = 32;
const LISTING_BYTES: usize = 8 << 10;
/// `CLOCK_PROCESS_CPUTIME_ID`, as the kernel shows it. Any other below zero names a thread or a process.
const OWN_CPU_CLOCK: isize = -6;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timer {
    pub id: usize,
    pub clock: usize,
    signal: usize,
    value: usize,
    /// One of the `SIGEV` constants, and the thread that it may name.
    notify: i32,
    target: i32,
    /// Its period, and the time that is left.
    pub setting: [usize; 4],
}

impl Timer {
    /// Those in a `timers` file of `/proc`, without their settings. One that could not be made again is `None`.
    pub fn listed(listing: &str) -> impl Iterator<Item = Option<Timer>> {
        let mut words = listing.split([' ', '\n', '/', '.']).filter(|word| !word.is_empty()).peekable();
        iter::from_fn(move || {
            words.peek()?;
            Some(Timer::parse(array::from_fn(|_| words.next().unwrap_or_default())))
        })
    }

    fn parse([_, id, _, signal, value, _, notify, kind, target, _, clock]: [&str; 11]) -> Option<Self> {
        let notify = match (notify, kind) {
            ("none", _) => libc::SIGEV_NONE,
            (_, "tid") => libc::SIGEV_THREAD_ID,
            _ => libc::SIGEV_SIGNAL,
        };
        Some(Timer {
            id: id.parse().ok()?,
            clock: clock.parse().ok().filter(|it: &isize| *it >= 0 || *it == OWN_CPU_CLOCK)? as usize,
            signal: signal.parse().ok()?,
            value: usize::from_str_radix(value, 16).ok()?,
            notify,
            target: target.parse().ok()?,
            setting: [0; 4],
        })
        .filter(|timer| timer.id <= MAX_ID || timer.is_engines())
    }

    fn is_engines(&self) -> bool {
        Some(&self.value) == VALUE_OF_ENGINES_TIMERS.get()
    }

    /// Its `sigevent`. `new_id` is for that of a thread.
    pub fn event(&self, new_id: impl Fn(i32) -> i32) -> [usize; 8] {
        [self.value, self.signal | (self.notify as usize) << u32::BITS, new_id(self.target) as usize, 0, 0, 0, 0, 0]
    }
}

/// The program's in this very process, in the order of their IDs. Nothing here allocates.
pub struct OwnTimers {
    timers: [Option<Timer>; MAX_OWN],
    pub are_all: bool,
}

impl OwnTimers {
    pub fn read() -> Self {
        let (mut own, mut buffer) = (OwnTimers { timers: [None; MAX_OWN], are_all: true }, [0; LISTING_BYTES]);
        let listing = match sys::read_into(c"/proc/self/timers", &mut buffer) {
            Ok(listing) => str::from_utf8(listing).unwrap_or_default(),
            Err(error) => return OwnTimers { are_all: error.kind() != io::ErrorKind::FileTooLarge, ..own },
        };
        let mut places = own.timers.iter_mut();
        for timer in Timer::listed(listing).filter(|it| !it.is_some_and(|it| it.is_engines())) {
            let Some((mut timer, place)) = timer.and_then(|it| Some((it, places.next()?))) else {
                own.are_all = false;
                continue;
            };
            // SAFETY: it writes four words there.
            _ = unsafe { syscall(libc::SYS_timer_gettime, [timer.id, address_mut(&mut timer.setting)]) };
            *place = Some(timer);
        }
        own.timers.sort_unstable_by_key(|timer| timer.map(|it| it.id));
        own
    }

    /// For a restored process. One whose thread has not come back keeps its ID, and signals nobody.
    pub fn make_again(&self, new_id: impl Fn(i32) -> Option<i32>) -> io::Result<()> {
        for &timer in self.timers.iter().flatten() {
            let thread = new_id(timer.target);
            let is_orphan = timer.notify == libc::SIGEV_THREAD_ID && thread.is_none();
            let notify = if is_orphan { libc::SIGEV_NONE } else { timer.notify };
            let (event, mut id) = (Timer { notify, ..timer }.event(|_| thread.unwrap_or(0)), 0_u32);
            // SAFETY: the kernel reads the event and the setting, and writes only the ID.
            unsafe {
                while syscall(libc::SYS_timer_create, [timer.clock, address(&event), address_mut(&mut id)])
                    .map(|_| (id as usize) < timer.id)?
                {
                    syscall(libc::SYS_timer_delete, [id as usize])?;
                }
                if id as usize != timer.id {
                    return Err(io::ErrorKind::AlreadyExists.into());
                }
                syscall(libc::SYS_timer_settime, [timer.id, 0, address(&timer.setting)])?;
            }
        }
        Ok(())
    }
}
