//! A member's POSIX timers, as the command `timeout` has.

use std::io;

use super::tracee::{Memory, Tracee};
use super::{Living, status};
use crate::Declined;
pub use crate::posix_timers::Timer;

impl Timer {
    pub fn all_of(living: &Living) -> Result<Vec<Timer>, Declined> {
        let (listing, mut timers) = (status::text_of(living.id, "timers").unwrap_or_default(), Vec::new());
        for timer in Timer::listed(&listing) {
            let mut timer =
                timer.ok_or_else(|| Declined::Holds("a child process with an unusual POSIX timer".into()))?;
            let (main, arguments) = (&living.threads.0[0], |at| [timer.id, at]);
            timer.setting = main.call_with(&living.memory, libc::SYS_timer_gettime, [0; 4], arguments)?;
            timers.push(timer);
        }
        timers.sort_by_key(|timer| timer.id);
        Ok(timers)
    }

    /// In the order of their IDs. `new_id` is for that of a thread.
    pub fn make_again(&self, main: &Tracee, memory: &Memory, new_id: impl Fn(i32) -> i32) -> io::Result<()> {
        loop {
            // Its ID is written over the end of the event, which is only padding.
            let arguments = |at| [self.clock, at, at + 56];
            let [.., id] = main.call_with(memory, libc::SYS_timer_create, self.event(&new_id), arguments)?;
            if id >= self.id {
                return main.call_with(memory, libc::SYS_timer_settime, self.setting, |at| [self.id, 0, at]).map(drop);
            }
            main.call(memory, libc::SYS_timer_delete, &[id])?;
        }
    }
}
