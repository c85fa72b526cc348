//! Tells the sockets on which the process serves: those that it has accepted, and those for datagrams that it has bound.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use libc::*;

use super::descriptors;
use super::sys::{self, address_mut};
use crate::Syscall;

static HAS_BOUND: AtomicBool = AtomicBool::new(false);
/// By port. A connection has that of its listener, whatever descriptor it is known by.
static HAS_LISTENED: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; 1 << 16];
/// By the low bits of the descriptor.
static WAS_BOUND: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; 1 << 16];

enum Name {
    Port(u16),
    Path,
}

fn name_of(socket: usize) -> Option<Name> {
    let (mut address, mut length) = ([0u16; 2], size_of::<[u16; 2]>() as socklen_t);
    // SAFETY: only those two are written to.
    let result = unsafe { sys::call(SYS_getsockname, [socket, address_mut(&mut address), address_mut(&mut length)]) };
    match (result, c_int::from(address[0])) {
        (0, AF_INET | AF_INET6) => Some(Name::Port(address[1])),
        (0, AF_UNIX) => (length as usize > size_of::<sa_family_t>()).then_some(Name::Path),
        _ => None,
    }
}

fn is_for_datagrams(socket: usize) -> bool {
    let (mut kind, mut length): (c_int, _) = (0, size_of::<c_int>() as socklen_t);
    let arguments = [socket, SOL_SOCKET as usize, SO_TYPE as usize, address_mut(&mut kind), address_mut(&mut length)];
    // SAFETY: only those two are written to.
    unsafe { sys::call(SYS_getsockopt, arguments) == 0 && kind == SOCK_DGRAM }
}

/// For each call, claimed or not.
pub fn look_at(call: &Syscall) {
    let socket = call.arguments[0];
    if call.number == SYS_bind {
        HAS_BOUND.store(true, SeqCst);
    }
    match call.number {
        SYS_bind | SYS_close if HAS_BOUND.load(SeqCst) => {
            WAS_BOUND[usize::from(socket as u16)].store(call.number == SYS_bind, SeqCst);
        }
        SYS_accept | SYS_accept4 => {
            HAS_BOUND.store(true, SeqCst);
            if let Some(Name::Port(port)) = name_of(socket) {
                HAS_LISTENED[usize::from(port)].store(true, SeqCst);
            }
        }
        _ => {}
    }
}

/// If the call sends to a client or receives from one, whether it sends.
pub fn sends_to_client(call: &Syscall) -> Option<bool> {
    let [first, _, third, ..] = call.arguments;
    let (socket, sends) = match call.number {
        SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendto | SYS_sendmsg | SYS_sendmmsg | SYS_sendfile => (first, true),
        SYS_shutdown | SYS_close => (first, true),
        SYS_splice => (third, true),
        SYS_read | SYS_readv | SYS_preadv2 | SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg => (first, false),
        _ => return None,
    };
    (HAS_BOUND.load(SeqCst) && descriptors::is_unknown(socket as c_int)).then_some(())?;
    let is_served = match name_of(socket)? {
        _ if is_for_datagrams(socket) => WAS_BOUND[usize::from(socket as u16)].load(SeqCst),
        Name::Port(port) => HAS_LISTENED[usize::from(port)].load(SeqCst),
        Name::Path => true,
    };
    is_served.then_some(sends)
}
