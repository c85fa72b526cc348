//! Has a wait go on for the time that is left, after a signal of the engine's has cut it short.
//!
//! The kernel restarts none of these calls once a handler has run, and says of few how long they had waited.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;

use libc::*;

use super::clocks::NS_PER_S;
use super::stubs::{self, AGAIN, CORRECT, Duties, Frame, POLLS, SYSCALL};
use super::sys::{address, address_mut, call, read_words, socket_option};
use super::transfers;
use super::trap::ARGUMENTS;

/// Above these bits, a call's duties have the time at which it began, in µs.
const DUTY_BITS: u32 = 8;
const IO_PGETEVENTS: i64 = 333;
const NS_PER_MS: i64 = 1_000_000;

#[derive(Clone, Copy)]
enum Timeout {
    /// It has none, or a deadline, or one that the kernel counts down.
    Kept,
    /// These two are in the argument of this number.
    Milliseconds(usize),
    Length(usize),
    /// It is this option of the socket, on which the call waits for these events.
    Socket(c_int, c_short),
}

fn timeout_of(number: i64, [_, second, ..]: [usize; 6]) -> Option<Timeout> {
    Some(match number {
        SYS_epoll_wait | SYS_epoll_pwait => Timeout::Milliseconds(3),
        SYS_futex if second as c_int & FUTEX_CMD_MASK == FUTEX_WAIT => Timeout::Length(3),
        SYS_nanosleep => Timeout::Length(0),
        SYS_clock_nanosleep if second as c_int == 0 => Timeout::Length(2),
        SYS_rt_sigtimedwait => Timeout::Length(2),
        SYS_epoll_pwait2 | SYS_semtimedop => Timeout::Length(3),
        SYS_io_getevents | IO_PGETEVENTS => Timeout::Length(4),
        SYS_read | SYS_readv | SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg | SYS_accept | SYS_accept4 => {
            Timeout::Socket(SO_RCVTIMEO, POLLIN)
        }
        SYS_write | SYS_writev | SYS_sendto | SYS_sendmsg | SYS_sendmmsg | SYS_sendfile | SYS_connect => {
            Timeout::Socket(SO_SNDTIMEO, POLLOUT)
        }
        // A `poll` that has a timeout is made as a `ppoll`.
        SYS_poll | SYS_ppoll | SYS_select | SYS_pselect6 | SYS_futex | SYS_clock_nanosleep | SYS_pause
        | SYS_rt_sigsuspend | SYS_semop | SYS_msgrcv | SYS_msgsnd => Timeout::Kept,
        _ => return None,
    })
}

pub fn now_us() -> i64 {
    let mut time = [0_i64; 2];
    // SAFETY: the kernel writes one `timespec` there.
    unsafe { call(SYS_clock_gettime, [CLOCK_MONOTONIC as usize, address_mut(&mut time)]) };
    time[0] * 1_000_000 + time[1] / 1000
}

/// What a call that is about to be made must add to its duties.
pub fn stamp(number: i64, arguments: [usize; 6]) -> Duties {
    match timeout_of(number, arguments) {
        None | Some(Timeout::Kept) => 0,
        Some(_) => (now_us() as usize) << DUTY_BITS,
    }
}

/// For the handler of such a signal, as it is about to return, and only if none of the program's is pending.
pub fn resume_wait(context: &mut ucontext_t) {
    let registers = &mut context.uc_mcontext.gregs;
    let frame = stubs::frame_after_call(registers[REG_RIP as usize] as usize, registers[REG_RSP as usize] as usize);
    let result = registers[REG_RAX as usize];
    let is_cut_short = |frame: &&mut Frame| result == -i64::from(EINTR) || (result > 0 && frame.duties & POLLS == 0);
    let Some(frame) = frame.filter(is_cut_short) else { return };
    if frame.duties & CORRECT == 0 {
        (frame.duties, frame.replaced) = (frame.duties | CORRECT, Default::default());
    }
    if result > 0 {
        return transfers::note_interruption(frame);
    }
    let number = if frame.duties & POLLS != 0 { Some(SYS_ppoll) } else { shorten(frame, registers) };
    if let Some(number) = number {
        registers[REG_RAX as usize] = number;
        registers[REG_RIP as usize] -= SYSCALL.len() as i64;
    }
}

/// Returns the number of the call that is to be made now.
fn shorten(frame: &mut Frame, registers: &mut [i64]) -> Option<i64> {
    let arguments = std::array::from_fn(|at| frame.replaced[at].unwrap_or(registers[ARGUMENTS[at] as usize]) as usize);
    // A restored process may have a clock that is behind, so it counts from here on.
    let (now_us, began_us) = (now_us(), (frame.duties >> DUTY_BITS) as i64);
    frame.duties = frame.duties % (1 << DUTY_BITS) + ((began_us.min(now_us) as usize) << DUTY_BITS);
    let left_of = |length_ns: i64| (length_ns - (now_us - began_us).max(0) * 1000).max(0);
    let times_of = |seconds: i64, ns: i64| {
        let left_ns = left_of(seconds.saturating_mul(NS_PER_S).saturating_add(ns));
        [left_ns / NS_PER_S, left_ns % NS_PER_S, 0, 0]
    };
    let place = address_mut(&mut frame.deadline) as i64;
    match timeout_of(frame.number, arguments)? {
        Timeout::Milliseconds(at) if arguments[at] as c_int > 0 => {
            let left_ns = left_of(i64::from(arguments[at] as c_int) * NS_PER_MS);
            frame.replace(registers, at, (left_ns + NS_PER_MS - 1) / NS_PER_MS);
        }
        // The kernel has written the rest of this sleep over its length.
        Timeout::Length(at)
            if registers[ARGUMENTS[at] as usize] == registers[ARGUMENTS[at + 1] as usize]
                && [SYS_nanosleep, SYS_clock_nanosleep].contains(&frame.number) => {}
        Timeout::Length(at) if arguments[at] != 0 => {
            let [seconds, ns] = read_words(arguments[at])?;
            frame.deadline = times_of(seconds as i64, ns as i64);
            frame.replace(registers, at, place);
        }
        Timeout::Socket(option, events) => {
            let [seconds, us] = Some(socket_option::<[i64; 2]>(arguments[0], option)).filter(|it| *it != [0; 2])?;
            frame.deadline = times_of(seconds, us * 1000);
            // That is a `pollfd`.
            frame.deadline[2] = i64::from(arguments[0] as u32) | i64::from(events) << u32::BITS;
            let poll = [address(&frame.deadline[2]) as i64, 1, place, 0];
            poll.into_iter().enumerate().for_each(|(at, value)| frame.replace(registers, at, value));
            frame.duties |= POLLS;
            return Some(SYS_ppoll);
        }
        _ => {}
    }
    Some(frame.number)
}

/// The wait for a socket is over. If that is ready, the call itself is made again.
pub fn end_poll(frame: &mut Frame) {
    frame.duties &= !POLLS;
    match frame.result {
        0 => frame.result = -i64::from(if frame.number == SYS_connect { EINPROGRESS } else { EAGAIN }),
        1.. => frame.duties |= AGAIN,
        _ => {}
    }
}
