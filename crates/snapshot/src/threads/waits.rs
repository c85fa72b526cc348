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
    /// For a sleep that has been begun again: how much of it had passed at least, and when that was.
    slept: Option<(i64, i64)>,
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
        Some(Wait { number, arguments, stack, instruction, slept: None })
    }

    /// For a thread that began to wait just as it was signalled, or had yet to go back to its wait after the last stop.
    pub fn shown_by(frame: &libc::ucontext_t) -> Option<Self> {
        let (found, arguments) = (arch::interruption(frame), arch::call_arguments(frame));
        let wait = |number, instruction| Wait { number, arguments, stack: found.stack, instruction, slept: None };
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
    pub unsafe fn continue_in(&mut self, frame: &mut libc::ucontext_t, clock_jump_ns: Option<i64>) {
        // SAFETY: the caller's promise.
        clock_jump_ns.inspect(|jump_ns| unsafe { self.move_deadline(|_| *jump_ns) });
        if !self.was_cut_short(frame) {
            return;
        }
        // SAFETY: as above.
        if unsafe { self.has_slept_enough(clock_jump_ns.is_some()) } {
            return arch::finish_call(frame);
        }
        // The time that is left of a poll is unknown, so after a restore it starts afresh.
        let can_go_on = self.deadline().is_some()
            || arch::PAUSES.contains(&self.number)
            || self.sleep().is_some_and(|(length, rest)| rest == length || rest == 0)
            || arch::SELECTS.contains(&self.number)
            || self.poll_timeout_ms().is_some_and(|timeout_ms| timeout_ms < 0 || clock_jump_ns.is_some());
        if can_go_on {
            arch::restart_call(frame, self.number);
        }
    }

    /// Takes over what is known of the same sleep from the last stop.
    pub fn after(self, former: Option<Wait>) -> Self {
        Wait { slept: former.and_then(|former| former.slept), ..self }
    }

    /// The addresses of a sleep's length, and of the place for what is left of it.
    fn sleep(&self) -> Option<(usize, usize)> {
        match (self.number, self.arguments) {
            (libc::SYS_nanosleep, [length, rest, ..]) => Some((length, rest)),
            (libc::SYS_clock_nanosleep, [_, flags, length, rest, ..]) if flags as i32 == 0 => Some((length, rest)),
            _ => None,
        }
    }

    /// Nothing says what is left of a sleep that has no place for it, such as `usleep`'s. It is begun again, and ended
    /// at the first stop by which it has surely lasted long enough. So it may be three times as long, but never short.
    ///
    /// # Safety
    /// The thread must be stopped in this wait.
    unsafe fn has_slept_enough(&mut self, is_restored: bool) -> bool {
        let Some((length, 0)) = self.sleep() else { return false };
        // SAFETY: the thread gave this address to the kernel as a `timespec`.
        let length = unsafe { ptr::with_exposed_provenance::<libc::timespec>(length).read_unaligned() };
        let (length_ns, now_ns) =
            (length.tv_sec.saturating_mul(NS_PER_S).saturating_add(length.tv_nsec), sys::monotonic_ns());
        // If it has had the time to end, this is another.
        let earlier = self.slept.filter(|(_, at_ns)| !is_restored && now_ns - at_ns < length_ns);
        let slept_ns = earlier.map_or(0, |(slept_ns, at_ns)| slept_ns + (now_ns - at_ns));
        self.slept = (slept_ns < length_ns).then_some((slept_ns, now_ns));
        self.slept.is_none()
    }

    /// If it has one, by as much as `by_ns` gives for it.
    ///
    /// # Safety
    /// The thread must be stopped in this wait.
    pub unsafe fn move_deadline(&self, by_ns: impl FnOnce(i64) -> i64) {
        let Some(deadline) = self.monotonic_deadline() else { return };
        // SAFETY: the thread gave this address to the kernel as a `timespec`, which it had just worked out.
        let deadline = unsafe { &mut *ptr::with_exposed_provenance_mut::<libc::timespec>(deadline) };
        let by_ns = by_ns(deadline.tv_sec.saturating_mul(NS_PER_S));
        [deadline.tv_sec, deadline.tv_nsec] = sys::later([deadline.tv_sec, deadline.tv_nsec], by_ns);
    }

    /// Its address, for a call of another process.
    pub fn monotonic_deadline_of(number: c_long, arguments: [usize; 6]) -> Option<usize> {
        Wait { number, arguments, stack: 0, instruction: 0, slept: None }.monotonic_deadline()
    }

    /// Its address, and whether it is on the monotonic clock.
    fn deadline(&self) -> Option<(usize, bool)> {
        let [first, second, third, fourth, ..] = self.arguments;
        match self.number {
            libc::SYS_clock_nanosleep if second as i32 == libc::TIMER_ABSTIME => {
                Some((third, first as i32 == libc::CLOCK_MONOTONIC))
            }
            libc::SYS_futex if second as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT_BITSET && fourth != 0 => {
                Some((fourth, second as i32 & libc::FUTEX_CLOCK_REALTIME == 0))
            }
            _ => None,
        }
    }

    fn monotonic_deadline(&self) -> Option<usize> {
        self.deadline().filter(|(_, is_monotonic)| *is_monotonic).map(|(deadline, _)| deadline)
    }

    fn poll_timeout_ms(&self) -> Option<i32> {
        let (_, timeout) = arch::POLLS.iter().find(|(number, _)| *number == self.number)?;
        Some(self.arguments[*timeout] as i32)
    }
}

/// The handlers that these signals will run on the thread once it goes on.
pub fn handlers_due(signals: u64, frame: &libc::ucontext_t) -> impl Iterator<Item = SignalAction> + use<> {
    // SAFETY: the set begins with the kernel's word.
    let unblocked = signals & !unsafe { ptr::from_ref(&frame.uc_sigmask).cast::<u64>().read() };
    let due = (1..=u64::BITS as i32).filter(move |signal| unblocked >> (signal - 1) & 1 != 0);
    due.map(SignalAction::of).filter(|action| action.handler > libc::SIG_IGN)
}

/// Cuts short the wait to which a thread is going back, if one of these signals would have, had it not been stopped.
pub fn interrupt_for(signals: u64, frame: &mut libc::ucontext_t) {
    let number = arch::interruption(frame).result as c_long;
    let is_never_restarted = [libc::SYS_clock_nanosleep, libc::SYS_nanosleep].contains(&number)
        || arch::PAUSES.contains(&number)
        || arch::SELECTS.contains(&number)
        || arch::POLLS.iter().any(|(poll, _)| *poll == number);
    if handlers_due(signals, frame).any(|action| is_never_restarted || action.flags & libc::SA_RESTART as usize == 0) {
        arch::cut_call_short(frame);
    }
}
