//! Keeps a member from noticing that it was stopped in a system call.
//!
//! The kernel begins most calls again. But one that has moved some bytes returns their count, and some waits with a
//! timeout fail. Such a thread is sent to a *sequel*: a page of code in its process, which makes the rest of the call
//! and goes back with the result of the whole.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::{c_int, c_long};
use std::mem::offset_of;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::{fs, io, slice};

use libc::*;

use super::sleeps::LastRun;
use super::status;
use super::tracee::{Memory, Tracee};
use crate::arch::{self, Registers, SequelFrame};
use crate::maps::Mapping;
use crate::sys::{self, PAGE_BYTES};

const VECTOR: usize = size_of::<SequelFrame>();
const FRAME_BYTES: usize = (VECTOR + UIO_MAXIOV as usize * size_of::<iovec>()).next_multiple_of(PAGE_BYTES);
const CONTROL: usize = offset_of!(msghdr, msg_control);
const MARK_BYTES: usize = 8;
/// Of `/dev/zero` and `/dev/urandom`, which fill any buffer.
const MEMORY_DEVICES: u32 = 1;
const NS_PER_MS: i64 = 1_000_000;

/// Has the address of its code.
#[derive(Clone, Copy)]
struct Sequel(usize);

/// A call that a stop may have cut short.
pub struct Unfinished<'a> {
    thread: &'a Tracee,
    memory: Memory,
    /// The one that the thread is in.
    sequel: Option<Sequel>,
    frame: SequelFrame,
    /// When the call began to wait, if that is known.
    began: Option<LastRun>,
}

/// How the rest of a call differs from the whole. Each number is the place of an argument in an [`arch::Call`].
#[derive(Clone, Copy)]
enum Shape {
    Items {
        start: usize,
        count: usize,
        item_bytes: usize,
    },
    Vector,
    Message,
    Milliseconds(usize),
    Length(usize),
    /// It only waits for its socket.
    Same,
}

/// With the option that has its timeout, if it is made on a socket.
fn shape_of(number: c_long) -> Option<(Shape, Option<c_int>)> {
    let items = |start, item_bytes| Shape::Items { start, count: start + 1, item_bytes };
    let (receives, sends) = (Some(SO_RCVTIMEO), Some(SO_SNDTIMEO));
    Some(match number {
        SYS_read | SYS_recvfrom => (items(2, 1), receives),
        SYS_write | SYS_sendto => (items(2, 1), sends),
        SYS_readv => (Shape::Vector, receives),
        SYS_writev | SYS_pwritev2 => (Shape::Vector, sends),
        SYS_recvmsg => (Shape::Message, receives),
        SYS_sendmsg => (Shape::Message, sends),
        SYS_recvmmsg => (items(2, size_of::<mmsghdr>()), receives),
        SYS_sendmmsg => (items(2, size_of::<mmsghdr>()), sends),
        SYS_sendfile => (items(3, 0), sends),
        SYS_accept | SYS_accept4 => (Shape::Same, receives),
        SYS_connect => (Shape::Same, sends),
        SYS_getrandom => (items(1, 1), None),
        SYS_rt_sigtimedwait => (Shape::Length(3), None),
        SYS_epoll_pwait2 | SYS_semtimedop => (Shape::Length(4), None),
        SYS_io_getevents => (Shape::Length(5), None),
        _ => (Shape::Milliseconds(arch::POLLS.iter().find(|(poll, _)| *poll == number)?.1 + 1), None),
    })
}

impl Sequel {
    fn at(memory: &Memory, address: usize) -> Option<Self> {
        let start = address / PAGE_BYTES * PAGE_BYTES;
        (memory.read(start, MARK_BYTES).ok()? == arch::sequel_code()[..MARK_BYTES]).then_some(Sequel(start))
    }

    /// One that no thread is in.
    fn vacant(thread: &Tracee, memory: &Memory) -> io::Result<Self> {
        let is_like = |it: &&Mapping| !it.has_file() && it.protection.bits() as i32 == PROT_READ | PROT_EXEC;
        let mut earlier = memory.mappings.iter().filter(is_like).filter_map(|it| Sequel::at(memory, it.range.end - 1));
        if let Some(sequel) = earlier.find(|it| it.frame(memory).is_ok_and(|frame| frame.back == 0)) {
            return Ok(sequel);
        }
        let [code, data, private] =
            [PROT_READ | PROT_EXEC, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS].map(|it| it as usize);
        let start = thread.call(memory, SYS_mmap, &[0, PAGE_BYTES + FRAME_BYTES, code, private, usize::MAX])?;
        thread.call(memory, SYS_mprotect, &[start + PAGE_BYTES, FRAME_BYTES, data])?;
        memory.write(start, arch::sequel_code()).map(|()| Sequel(start))
    }

    /// The ends of its wait for a socket, and of its call.
    fn ends(self) -> [usize; 2] {
        let offsets = arch::sequel_code()[MARK_BYTES..].as_chunks().0;
        [0, 1].map(|place| self.0 + u32::from_le_bytes(offsets[place]) as usize)
    }

    fn address_of(self, offset_in_frame: usize) -> usize {
        self.0 + PAGE_BYTES + offset_in_frame
    }

    fn frame(self, memory: &Memory) -> io::Result<SequelFrame> {
        let bytes = memory.read(self.address_of(0), VECTOR)?;
        // SAFETY: there are just enough, and a frame holds only numbers.
        Ok(unsafe { bytes.as_ptr().cast::<SequelFrame>().read_unaligned() })
    }

    fn set_frame(self, memory: &Memory, frame: &SequelFrame) -> io::Result<()> {
        // SAFETY: a frame has no padding.
        memory.write(self.address_of(0), unsafe { slice::from_raw_parts(std::ptr::from_ref(frame).cast(), VECTOR) })
    }
}

impl<'a> Unfinished<'a> {
    /// It has the thread make no call.
    pub fn of(thread: &'a Tracee) -> Option<Self> {
        let registers = thread.registers;
        let (number, result, end) = (registers.call()?, registers.result(), registers.instruction());
        let is_over = result == -EINTR as isize || result > 0;
        let may_be_in_sequel = Sequel(end / PAGE_BYTES * PAGE_BYTES).ends()[1] == end;
        shape_of(number).filter(|_| is_over || (may_be_in_sequel && registers.interrupted_call().is_some()))?;
        let memory = Memory::of(thread.id).ok()?;
        let sequel = Sequel::at(&memory, end);
        let mut frame = match sequel {
            Some(sequel) => sequel.frame(&memory).ok()?,
            None => SequelFrame { back: end, whole: registers.whole_call(), ..SequelFrame::default() },
        };
        frame.moved += result.max(0) as usize;
        let began = thread.last_run.filter(|it| it.is_latest_of(thread.id));
        if frame.control_bytes == 0 && began.is_some() {
            frame.control_bytes = thread.control_bytes;
        }
        Some(Unfinished { thread, memory, sequel, frame, began })
    }

    /// The registers with which the thread makes the rest. None if there is no more to the call.
    pub fn go_on(mut self) -> io::Result<Option<Registers>> {
        let number = self.frame.whole[0] as c_long;
        let Some((shape, option)) = shape_of(number) else { return Ok(None) };
        let (moved, buffers) = (self.frame.moved, self.buffers_left(shape)?);
        let has_more = match shape {
            Shape::Items { count, .. } => self.frame.whole[count] > moved,
            _ => !buffers.is_empty(),
        };
        if moved > 0 && !(has_more && self.would_move_all()?) {
            return Ok(None);
        }
        let sequel = self.sequel.map_or_else(|| Sequel::vacant(self.thread, &self.memory), Ok)?;
        let (vector, timeout) = (sequel.address_of(VECTOR), sequel.address_of(offset_of!(SequelFrame, timeout)));
        self.memory.write(vector, &Vec::from_iter(buffers.as_flattened().iter().flat_map(|it| it.to_ne_bytes())))?;
        let mut rest = self.frame.whole;
        match shape {
            Shape::Items { start, count, item_bytes } => {
                (rest[start], rest[count]) = (rest[start] + moved * item_bytes, rest[count] - moved);
            }
            Shape::Vector if moved > 0 => (rest[2], rest[3]) = (vector, buffers.len()),
            Shape::Message if moved > 0 => {
                let mut control = [0; 2];
                if number == SYS_recvmsg {
                    control = [self.pairs_at(rest[2] + CONTROL, 1)?[0][0], self.frame.control_bytes];
                    self.frame.control_report = rest[2] + offset_of!(msghdr, msg_controllen);
                }
                self.frame.message = [0, 0, vector, buffers.len(), control[0], control[1], 0];
                rest[2] = sequel.address_of(offset_of!(SequelFrame, message));
            }
            Shape::Milliseconds(at) if rest[at] as c_int > 0 => {
                let left_ns = self.shorten(i64::from(rest[at] as c_int) * NS_PER_MS);
                rest[at] = (left_ns as usize).div_ceil(NS_PER_MS as usize);
            }
            Shape::Length(at) if rest[at] != 0 => {
                let [seconds, ns] = self.pairs_at(rest[at], 1)?[0];
                self.shorten(nanoseconds_of(seconds, ns));
                rest[at] = timeout;
            }
            _ => {}
        }
        self.frame.rest = rest;
        let [polled, called] = sequel.ends();
        let (end, first) = match option.and_then(|it| self.socket_option(it)).filter(|it| *it != [0; 2]) {
            // A socket's timeout cannot be shortened for one call.
            Some([seconds, us]) => {
                self.shorten(nanoseconds_of(seconds, us * 1000));
                let events = if option == Some(SO_RCVTIMEO) { POLLIN } else { POLLOUT };
                self.frame.poll = rest[1] as u32 as usize | (events as usize) << u32::BITS;
                self.frame.timed_out = -if number == SYS_connect { EINPROGRESS } else { EAGAIN } as isize;
                (polled, [SYS_ppoll as usize, sequel.address_of(offset_of!(SequelFrame, poll)), 1, timeout, 0, 0, 0])
            }
            None => (called, rest),
        };
        sequel.set_frame(&self.memory, &self.frame)?;
        Ok(Some(self.thread.registers.interrupted_in(first, end)))
    }

    /// Whether the call, which has moved some, would have gone on to its end.
    fn would_move_all(&self) -> io::Result<bool> {
        let ([number, descriptor, _, third, fourth, _, sixth], id) = (self.frame.whole, self.thread.id);
        let flags = match number as c_long {
            SYS_getrandom => return Ok(true),
            SYS_sendmsg | SYS_recvmsg => third as c_int,
            SYS_sendto | SYS_recvfrom | SYS_sendmmsg | SYS_recvmmsg => fourth as c_int,
            _ => 0,
        };
        let about = status::text_of(id, &format!("fdinfo/{}", descriptor as c_int))?;
        let mode = sys::field(&about, "flags:").and_then(|it| c_int::from_str_radix(it, 8).ok()).unwrap_or(0);
        let file = fs::metadata(format!("/proc/{id}/fd/{}", descriptor as c_int))?;
        if mode & O_NONBLOCK != 0 || flags & MSG_DONTWAIT != 0 {
            return Ok(false);
        }
        let is_stream = || self.socket_option(SO_TYPE) == Some([SOCK_STREAM as usize, 0]);
        Ok(match number as c_long {
            SYS_read | SYS_readv => file.file_type().is_char_device() && major(file.rdev()) == MEMORY_DEVICES,
            SYS_recvmsg if !self.can_keep_control()? => false,
            SYS_recvfrom | SYS_recvmsg => flags & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL && is_stream(),
            SYS_sendmmsg => !is_stream(),
            // The kernel has kept the interruption as the socket's next error, which this takes.
            SYS_recvmmsg => flags & MSG_WAITFORONE == 0 && self.socket_option(SO_ERROR).is_some(),
            SYS_pwritev2 if sixth as c_int & RWF_NOWAIT != 0 => false,
            SYS_sendfile => true,
            _ => !file.is_file() && !file.file_type().is_block_device(),
        })
    }

    /// Whether the rest of a `recvmsg` would lose no ancillary data, nor write over any.
    fn can_keep_control(&self) -> io::Result<bool> {
        let registers = self.thread.registers;
        let [start, _] = self.pairs_at(self.frame.whole[2] + CONTROL, 1)?[0];
        let has_just_returned = registers.call() == Some(SYS_recvmsg) && registers.result() > 0;
        let has_some = has_just_returned && self.pairs_at(registers.arguments()[1] + CONTROL, 1)?[0][1] != 0;
        Ok(start == 0 || (self.frame.control_bytes != 0 && !has_some))
    }

    /// The start and the size of each, for a call that has a vector of them.
    fn buffers_left(&self, shape: Shape) -> io::Result<Vec<[usize; 2]>> {
        let SequelFrame { whole: [_, _, second, third, ..], mut moved, .. } = self.frame;
        let [vector, length] = match shape {
            Shape::Vector => [second, third],
            Shape::Message => self.pairs_at(second + offset_of!(msghdr, msg_iov), 1)?[0],
            _ => return Ok(Vec::new()),
        };
        let left = self.pairs_at(vector, (length as u32).min(UIO_MAXIOV as u32) as usize)?.into_iter();
        let left = left.map(|[start, size_bytes]| {
            let used_bytes = moved.min(size_bytes);
            moved -= used_bytes;
            [start + used_bytes, size_bytes - used_bytes]
        });
        Ok(left.filter(|[_, size_bytes]| *size_bytes > 0).collect())
    }

    /// Puts what is left of a timeout in the frame, and returns that.
    fn shorten(&mut self, length_ns: i64) -> i64 {
        let (frame, now_ns) = (&mut self.frame, sys::monotonic_ns());
        frame.waited_ns = match self.sequel.is_some() && self.thread.registers.result() < 0 {
            // A restored process may have a clock that is behind.
            true => frame.waited_ns + (now_ns - frame.noted_ns).max(0),
            false => self.began.and_then(LastRun::age_ns).unwrap_or(0),
        };
        let left_ns = (length_ns - frame.waited_ns).max(0);
        (frame.noted_ns, frame.timeout) = (now_ns, sys::later([0; 2], left_ns));
        left_ns
    }

    fn pairs_at(&self, address: usize, count: usize) -> io::Result<Vec<[usize; 2]>> {
        let bytes = self.memory.read(address, count * size_of::<[usize; 2]>())?;
        let words: Vec<_> = bytes.as_chunks().0.iter().map(|word| usize::from_ne_bytes(*word)).collect();
        Ok(words.as_chunks().0.to_vec())
    }

    /// None unless the call is made on a socket.
    fn socket_option(&self, option: c_int) -> Option<[usize; 2]> {
        let room_bytes = size_of::<[usize; 2]>();
        let arguments = |at| [self.frame.whole[1], SOL_SOCKET as usize, option as usize, at, at + room_bytes];
        let [value @ .., _] =
            self.thread.call_with(&self.memory, SYS_getsockopt, [0, 0, room_bytes], arguments).ok()?;
        Some(value)
    }
}

/// The room for ancillary data of the `recvmsg` in which a thread is waiting, or zero. A stop overwrites that size.
pub fn control_room_of(thread: i32) -> usize {
    let read = || {
        let call = status::text_of(thread, "syscall").ok()?;
        let mut words = call.split(' ');
        (words.next()?.parse() == Ok(SYS_recvmsg)).then_some(())?;
        let (message, mut room) = (u64::from_str_radix(words.nth(1)?.strip_prefix("0x")?, 16).ok()?, [0; 8]);
        let memory = fs::File::open(format!("/proc/{thread}/mem")).ok()?;
        memory.read_exact_at(&mut room, message + offset_of!(msghdr, msg_controllen) as u64).ok()?;
        Some(usize::from_ne_bytes(room))
    };
    read().unwrap_or(0)
}

fn nanoseconds_of(seconds: usize, ns: usize) -> i64 {
    (seconds as i64).saturating_mul(1000 * NS_PER_MS).saturating_add(ns as i64)
}
