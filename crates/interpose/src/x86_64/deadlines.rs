//! Keeps a wait as long as it was meant to be, though its deadline was worked out from a reading that was replayed,
//! and though an output snapshot interrupts it.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;

use libc::*;

use super::clocks::{self, NS_PER_S};
use super::sys::read_words;
use super::thread::Thread;
use crate::Syscall;

/// One time, or an interval and a time.
pub type Times = [i64; 4];

/// Which argument points to a deadline, and what the kernel is to be given instead. `None` if it needs no correction.
pub fn corrected(call: &Syscall, thread: &Thread) -> Option<(usize, Times)> {
    let [first, second, ..] = call.arguments.map(|it| it as c_int);
    let is_of_real_time = clocks::is_monotonic(first) || first == CLOCK_REALTIME;
    let (argument, at) = match call.number {
        SYS_futex if [FUTEX_WAIT_BITSET, FUTEX_LOCK_PI, FUTEX_LOCK_PI2].contains(&(second & FUTEX_CMD_MASK)) => (3, 0),
        SYS_clock_nanosleep if second & TIMER_ABSTIME != 0 && is_of_real_time => (2, 0),
        SYS_timerfd_settime | SYS_timer_settime if second & TIMER_ABSTIME != 0 => (2, 2),
        _ => return None,
    };
    let corrections_ns = [false, true].map(|is_wall| clocks::correction_ns(thread, is_wall));
    let place = Some(call.arguments[argument]).filter(|_| corrections_ns != [0, 0])?;
    let mut times = Times::default();
    for start in (0..=at).step_by(2) {
        times[start..][..2].copy_from_slice(&read_words::<2>(place + start * size_of::<i64>())?.map(|it| it as i64));
    }
    let [seconds, ns] = [times[at], times[at + 1]];
    // All zeros turns a timer off, and the kernel refuses the rest.
    (seconds >= 0 && (0..NS_PER_S).contains(&ns) && (seconds, ns) != (0, 0)).then_some(())?;
    let total_ns = ns + corrections_ns[usize::from(clocks::is_wall(seconds))];
    let corrected = [seconds.saturating_add(total_ns.div_euclid(NS_PER_S)), total_ns.rem_euclid(NS_PER_S)];
    times[at..][..2].copy_from_slice(&corrected.max([0, 1]));
    Some((argument, times))
}

/// The same wait, in a form for which the kernel writes down the time that is left.
pub struct Countdown {
    pub number: i64,
    pub length: Times,
    /// The argument that is to point to that.
    pub argument: usize,
    /// Whether the next is to point there too, or else be null.
    pub is_next_the_same: bool,
}

/// `None` if it has such a form already, or there is none.
pub fn countdown(call: &Syscall) -> Option<Countdown> {
    let sleep = |argument: usize| {
        let [seconds, ns] = read_words::<2>(call.arguments[argument])?.map(|it| it as i64);
        Some(Countdown { number: call.number, length: [seconds, ns, 0, 0], argument, is_next_the_same: true })
    };
    match (call.number, call.arguments) {
        (SYS_poll, [_, _, timeout_ms, ..]) if timeout_ms as c_int > 0 => {
            let ns = i64::from(timeout_ms as c_int) * 1_000_000;
            let length = [ns / NS_PER_S, ns % NS_PER_S, 0, 0];
            Some(Countdown { number: SYS_ppoll, length, argument: 2, is_next_the_same: false })
        }
        (SYS_nanosleep, [_, 0, ..]) => sleep(0),
        (SYS_clock_nanosleep, [_, flags, _, 0, ..]) if flags as c_int == 0 => sleep(2),
        _ => None,
    }
}
