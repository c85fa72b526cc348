//! Keeps a waiting thread from noticing that it was stopped, or that the monotonic clock is now another machine's.

use std::ffi::c_long;
use std::ptr;

use crate::process::SignalAction;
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

    /// For a thread that began to wait just as it was signalled, or had yet to go back to its wait after the last stop.
    pub fn shown_by(frame: &libc::ucontext_t) -> Option<Self> {
        let (found, arguments) = (arch::interruption(frame), arch::call_arguments(frame));
        let wait = |number, instruction| Wait { number, arguments, stack: found.stack, instruction };
        if let Some(after) = arch::end_of_call_at(found.instruction) {
            let wait = wait(found.result as c_long, after);
            let is_futex_wait = wait.number == libc::SYS_futex
                && [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET].contains(&(arguments[1] as i32 & libc::FUTEX_CMD_MASK));
            return (is_futex_wait || wait.monotonic_deadline().is_some() || arch::SELECTS.contains(&wait.number))
                .then_some(wait);
        }
        // The result has taken the place of the call's number, but no other call has such arguments as these two.
        let number = if arguments[5] as u32 == u32::MAX { libc::SYS_futex } else { libc::SYS_clock_nanosleep };
        let wait = wait(number, found.instruction);
        (wait.was_cut_short(frame) && arch::follows_call(found.instruction) && wait.monotonic_deadline().is_some())
            .then_some(wait)
    }

    /// Whether the signal found the thread still here. The kernel steps back over a call that it will restart itself.
    pub fn was_interrupted(&self, frame: &libc::ucontext_t) -> bool {
        let found = arch::interruption(frame);
        let will_restart =
            self.instruction.wrapping_sub(found.instruction) <= 4 && found.result == self.number as isize;
        found.stack == self.stack
            && arch::call_arguments(frame) == self.arguments
            && (will_restart || self.was_cut_short(frame))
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
        // SAFETY: the caller's promise.
        clock_jump_ns.inspect(|jump_ns| unsafe { self.move_deadline(|_| *jump_ns) });
        // The time that is left of a poll is unknown, so after a restore it starts afresh.
        let can_go_on = self.monotonic_deadline().is_some()
            || arch::SELECTS.contains(&self.number)
            || self.poll_timeout_ms().is_some_and(|timeout_ms| timeout_ms < 0 || clock_jump_ns.is_some());
        if can_go_on && self.was_cut_short(frame) {
            arch::restart_call(frame, self.number);
        }
    }

    /// If it has one, by as much as `by_ns` gives for it.
    ///
    /// # Safety
    /// The thread must be stopped in this wait.
    pub unsafe fn move_deadline(&self, by_ns: impl FnOnce(i64) -> i64) {
        let Some(deadline) = self.monotonic_deadline() else { return };
        // SAFETY: the thread gave this address to the kernel as a `timespec`, which it had just worked out.
        let deadline = unsafe { &mut *ptr::with_exposed_provenance_mut::<libc::timespec>(deadline) };
        let ns = deadline.tv_nsec + by_ns(deadline.tv_sec.saturating_mul(NS_PER_S));
        deadline.tv_sec = deadline.tv_sec.saturating_add(ns.div_euclid(NS_PER_S)).max(0);
        deadline.tv_nsec = ns.rem_euclid(NS_PER_S);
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

    fn poll_timeout_ms(&self) -> Option<i32> {
        let (_, timeout) = arch::POLLS.iter().find(|(number, _)| *number == self.number)?;
        Some(self.arguments[*timeout] as i32)
    }
}

/// Cuts short the wait to which a thread is going back, if one of these signals would have, had it not been stopped.
pub fn interrupt_for(signals: u64, frame: &mut libc::ucontext_t) {
    // SAFETY: the set begins with the kernel's word.
    let unblocked = signals & !unsafe { ptr::from_ref(&frame.uc_sigmask).cast::<u64>().read() };
    let number = arch::interruption(frame).result as c_long;
    let is_never_restarted = number == libc::SYS_clock_nanosleep
        || arch::SELECTS.contains(&number)
        || arch::POLLS.iter().any(|(poll, _)| *poll == number);
    let interrupts = |signal: i32| {
        let action = SignalAction::of(signal);
        action.handler > libc::SIG_IGN && (is_never_restarted || action.flags & libc::SA_RESTART as usize == 0)
    };
    if (1..=u64::BITS as i32).any(|signal| unblocked >> (signal - 1) & 1 != 0 && interrupts(signal)) {
        arch::cut_call_short(frame);
    }
}
