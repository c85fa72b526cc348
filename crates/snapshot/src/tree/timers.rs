//! A member's POSIX timers, as the command `timeout` has.

use std::io;

use serde::{Deserialize, Serialize};

use super::tracee::{Memory, Tracee};
use super::{Living, status};
use crate::Declined;

/// The kernel numbers them in turn, so all the earlier ones must be made too.
const MAX_ID: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timer {
    id: usize,
    clock: usize,
    signal: usize,
    value: usize,
    /// One of the `SIGEV` constants, and the thread that it may name.
    manner: i32,
    target: i32,
    /// Its period, and the time that is left.
    setting: [usize; 4],
}

impl Timer {
    pub fn all_of(living: &Living) -> Result<Vec<Timer>, Declined> {
        let (listing, mut timers) = (status::text_of(living.id, "timers").unwrap_or_default(), Vec::new());
        let words: Vec<_> = listing.split([' ', '\n', '/', '.']).collect();
        for words in words.as_chunks().0 {
            let unusual = || Declined::Holds("a child process with an unusual POSIX timer".into());
            let timer = Timer::parse(words).ok_or_else(unusual)?;
            let (main, arguments) = (&living.threads.0[0], |at| [timer.id, at]);
            let setting = main.call_with(&living.memory, libc::SYS_timer_gettime, [0; 4], arguments)?;
            timers.push(Timer { setting, ..timer });
        }
        timers.sort_by_key(|timer| timer.id);
        Ok(timers)
    }

    fn parse([_, id, _, signal, value, _, manner, kind, target, _, clock]: &[&str; 11]) -> Option<Self> {
        let manner = match (*manner, *kind) {
            ("none", _) => libc::SIGEV_NONE,
            (_, "tid") => libc::SIGEV_THREAD_ID,
            _ => libc::SIGEV_SIGNAL,
        };
        Some(Timer {
            id: id.parse().ok().filter(|id| *id <= MAX_ID)?,
            clock: clock.parse().ok()?,
            signal: signal.parse().ok()?,
            value: usize::from_str_radix(value, 16).ok()?,
            manner,
            target: target.parse().ok()?,
            setting: [0; 4],
        })
    }

    /// In the order of their IDs. `new_id` is for that of a thread.
    pub fn make_again(&self, main: &Tracee, memory: &Memory, new_id: impl Fn(i32) -> i32) -> io::Result<()> {
        let (manner, target) = (self.signal | (self.manner as usize) << u32::BITS, new_id(self.target) as usize);
        loop {
            // Its ID is written over the end of the event, which is only padding.
            let (event, arguments) = ([self.value, manner, target, 0, 0, 0, 0, 0], |at| [self.clock, at, at + 56]);
            let [.., id] = main.call_with(memory, libc::SYS_timer_create, event, arguments)?;
            if id >= self.id {
                return main.call_with(memory, libc::SYS_timer_settime, self.setting, |at| [self.id, 0, at]).map(drop);
            }
            main.call(memory, libc::SYS_timer_delete, &[id])?;
        }
    }
}
