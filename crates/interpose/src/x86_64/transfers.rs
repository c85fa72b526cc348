//! Has a call move the rest of its bytes, after a signal of the engine's has cut it short.
//!
//! The kernel restarts no call that has moved some, and a program that uses no signals may count on one to move all.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;
use std::mem::offset_of;

use libc::*;

use super::stubs::{AGAIN, Frame, TRANSFERS};
use super::sys::{address_mut, call, read_words, socket_option};
use crate::Syscall;

/// Of `/dev/zero` and `/dev/urandom`, which fill any buffer.
const MEMORY_DEVICES: u32 = 1;

/// It is set only under [`TRANSFERS`].
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// Of the program's own call.
    number: i64,
    /// These two count bytes, or else messages.
    moved: usize,
    last_asked: usize,
    is_cut_short: bool,
    /// The `msghdr` and the `iovec` of a piece that has room for ancillary data.
    message: [usize; 7],
    buffer: [usize; 2],
}

/// A call that moves the next of what is left.
struct Piece {
    number: i64,
    arguments: [usize; 6],
    count: usize,
}

/// `None` if nothing is left, or the call may end early in any case.
fn next_piece(number: i64, arguments: [usize; 6], moved: usize) -> Option<Piece> {
    let [descriptor, second, third, fourth, ..] = arguments;
    let rest = |start_at: usize, count_at: usize, item_bytes: usize| {
        let mut arguments = arguments;
        arguments[start_at] += moved * item_bytes;
        arguments[count_at] = arguments[count_at].checked_sub(moved).filter(|left| *left > 0)?;
        Some(Piece { number, arguments, count: arguments[count_at] })
    };
    let of_vector = |number, [vector, length]: [usize; 2], flags| {
        let [start, count] = buffer_at(vector, length, moved)?;
        Some(Piece { number, arguments: [descriptor, start, count, flags, 0, 0], count })
    };
    let of_message = |number| of_vector(number, read_words(second + offset_of!(msghdr, msg_iov))?, third);
    let is_stream = || socket_option::<c_int>(descriptor, SO_TYPE) == SOCK_STREAM;
    let waits_for_all = |flags: usize| flags as c_int & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL && is_stream();
    match number {
        SYS_write | SYS_sendto => rest(1, 2, 1),
        SYS_recvfrom if waits_for_all(fourth) => rest(1, 2, 1),
        SYS_read if is_memory_device(descriptor) => rest(1, 2, 1),
        SYS_readv if is_memory_device(descriptor) => of_vector(SYS_read, [second, third], 0),
        SYS_getrandom => rest(0, 1, 1),
        SYS_sendfile => rest(2, 3, 0),
        SYS_writev => of_vector(SYS_write, [second, third], 0),
        SYS_pwritev2 if fourth as i64 == -1 => of_vector(SYS_write, [second, third], 0),
        SYS_sendmsg => of_message(SYS_sendto),
        SYS_recvmsg if waits_for_all(third) => of_message(SYS_recvfrom),
        SYS_sendmmsg if !is_stream() => rest(1, 2, size_of::<mmsghdr>()),
        SYS_recvmmsg if fourth as c_int & MSG_WAITFORONE == 0 => {
            // The kernel has kept the interruption as the socket's next error.
            socket_option::<c_int>(descriptor, SO_ERROR);
            rest(1, 2, size_of::<mmsghdr>())
        }
        _ => None,
    }
}

/// What is left of the vector's first buffer that has not been used up.
fn buffer_at(vector: usize, length: usize, mut moved: usize) -> Option<[usize; 2]> {
    for index in 0..length {
        let [start, size_bytes] = read_words(vector + index * size_of::<iovec>())?;
        if moved < size_bytes {
            return Some([start + moved, size_bytes - moved]);
        }
        moved -= size_bytes;
    }
    None
}

fn is_memory_device(descriptor: usize) -> bool {
    // SAFETY: it holds only numbers, and the kernel writes one there.
    let status = unsafe {
        let mut status: stat = std::mem::zeroed();
        call(SYS_fstat, [descriptor, address_mut(&mut status)]);
        status
    };
    status.st_mode & S_IFMT == S_IFCHR && major(status.st_rdev) == MEMORY_DEVICES
}

/// The room for ancillary data of a `recvmsg` that waits for all. The kernel overwrites that size as the call ends.
pub fn control_room(call: &Syscall) -> Option<usize> {
    control_of(call.number, call.arguments).map(|[_, room_bytes]| room_bytes)
}

fn control_of(number: i64, [_, message, flags, ..]: [usize; 6]) -> Option<[usize; 2]> {
    (number == SYS_recvmsg && flags as c_int & MSG_WAITALL != 0).then_some(())?;
    read_words(message + offset_of!(msghdr, msg_control)).filter(|[start, _]| *start != 0)
}

/// Tells the program what ancillary data the last piece has brought, and returns whether there is any.
fn report_control(arguments: [usize; 6], progress: &Progress) -> bool {
    let [.., used_bytes, flags] = progress.message;
    let message = std::ptr::with_exposed_provenance_mut::<msghdr>(arguments[1]);
    // SAFETY: the kernel has written to these two for the first piece.
    unsafe {
        if progress.last_asked > 0 {
            (&raw mut (*message).msg_controllen).write_unaligned(used_bytes);
            (&raw mut (*message).msg_flags).write_unaligned(flags as c_int);
        }
        (&raw const (*message).msg_controllen).read_unaligned() > 0
    }
}

/// The signal has found the thread just behind a call whose result may be a count.
pub fn note_interruption(frame: &mut Frame) {
    if frame.duties & TRANSFERS == 0 {
        frame.duties |= TRANSFERS;
        frame.progress = Progress { number: frame.number, ..Progress::default() };
    }
    frame.progress.is_cut_short = true;
}

/// The call has returned to its stub, and has its own `arguments` again. It goes on, or is given its whole result.
pub fn go_on(arguments: [usize; 6], frame: &mut Frame, registers: &mut [i64]) {
    let progress = &mut frame.progress;
    let has_only_polled = frame.duties & AGAIN != 0;
    let count = if has_only_polled { 0 } else { frame.result.max(0) as usize };
    progress.moved += count;
    let may_go_on = std::mem::take(&mut progress.is_cut_short) || has_only_polled || count == progress.last_asked;
    let control = control_of(progress.number, arguments);
    let may_go_on = !(control.is_some() && count > 0 && report_control(arguments, progress)) && may_go_on;
    let Some(mut piece) = may_go_on.then(|| next_piece(progress.number, arguments, progress.moved)).flatten() else {
        (frame.number, frame.result) = (progress.number, progress.moved as i64);
        frame.duties &= !(TRANSFERS | AGAIN);
        return;
    };
    if let (Some([start, _]), [descriptor, buffer, count, flags, ..]) = (control, piece.arguments) {
        progress.buffer = [buffer, count];
        progress.message = [0, 0, address_mut(&mut progress.buffer), 1, start, frame.control_bytes, 0];
        (piece.number, piece.arguments) =
            (SYS_recvmsg, [descriptor, address_mut(&mut progress.message), flags, 0, 0, 0]);
    }
    (frame.number, progress.last_asked) = (piece.number, piece.count);
    piece.arguments.into_iter().enumerate().for_each(|(at, value)| frame.replace(registers, at, value as i64));
    frame.duties |= AGAIN;
}
