//! Keeps a waiting thread from noticing that it was stopped, or that the monotonic clock is now another machine's.

use std::ffi::c_long;
use std::ptr;

use crate::{arch, sys};

const NS_PER_S: i64 = 1_000_000_000;

/// The system call in which a thread was blocked just before it was signalled.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    number: c_long,
    arguments: [usize; 6],
    stack: usize,
    instruction: usize,
}

impl Wait {
    pub fn of(thread: i32) -> Option<Self> {
        let mut buffer = [0; 256];
        let mut fields = sys::read_line(format_args!("/proc/self/task/{thread}/syscall"), &mut buffer)?.split(' ');
        let number = fields.next()?.parse().ok()?;
        let mut words = [0; 8];
        for word in &mut words {
            *word = usize::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok()?;
        }
        let [arguments @ .., stack, instruction] = words;
        Some(Wait { number, arguments, stack, instruction })
    }

    /// Whether the signal found the thread still here. The kernel steps back over a call that it will restart itself.
    pub fn was_interrupted(&self, frame: &libc::ucontext_t) -> bool {
        let found = arch::interruption(frame);
        let will_restart =
            self.instruction.wrapping_sub(found.instruction) <= 4 && found.result == self.number as isize;
        found.stack == self.stack && (will_restart || self.was_cut_short(frame))
    }

    fn was_cut_short(&self, frame: &libc::ucontext_t) -> bool {
        let found = arch::interruption(frame);
        found.instruction == self.instruction && found.result == -libc::EINTR as isize
    }

    /// A caller that is told `EINTR` works out from the monotonic clock how long is left, and on a machine that was
    /// started later it would sleep for days. So the call is made again with its deadline moved, where it can be.
    ///
    /// # Safety
    /// The thread must be stopped with this frame, and have been interrupted in this wait.
    pub unsafe fn continue_in(&self, frame: &mut libc::ucontext_t, clock_jump_ns: Option<i64>) {
        if !self.was_cut_short(frame) {
            return;
        }
        if let Some(deadline) = self.monotonic_deadline() {
            if let Some(jump_ns) = clock_jump_ns {
                // SAFETY: the thread gave this address to the kernel as a `timespec`, which it had just worked out.
                let deadline = unsafe { &mut *ptr::with_exposed_provenance_mut::<libc::timespec>(deadline) };
                let ns = deadline.tv_nsec + jump_ns;
                deadline.tv_sec = deadline.tv_sec.saturating_add(ns.div_euclid(NS_PER_S)).max(0);
                deadline.tv_nsec = ns.rem_euclid(NS_PER_S);
            }
            arch::restart_call(frame, self.number);
        } else if arch::SELECTS.contains(&self.number) {
            arch::restart_call(frame, self.number);
        } else if clock_jump_ns.is_some() && self.is_timed_poll() {
            // The time left is unknown, so it starts afresh.
            arch::restart_call(frame, self.number);
        }
    }

    fn monotonic_deadline(&self) -> Option<usize> {
        let [first, second, third, fourth, ..] = self.arguments;
        match self.number {
            libc::SYS_clock_nanosleep => {
                (first as i32 == libc::CLOCK_MONOTONIC && second as i32 == libc::TIMER_ABSTIME).then_some(third)
            }
            libc::SYS_futex => {
                (second as i32 & !libc::FUTEX_PRIVATE_FLAG == libc::FUTEX_WAIT_BITSET && fourth != 0).then_some(fourth)
            }
            _ => None,
        }
    }

    fn is_timed_poll(&self) -> bool {
        arch::POLLS.iter().any(|&(number, timeout)| number == self.number && self.arguments[timeout] as i32 >= 0)
    }
}
