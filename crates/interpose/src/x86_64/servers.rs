//! Tells the sockets on which the process serves: those that it has accepted, and those for datagrams that it has
//! bound.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::sync::atomic::{AtomicBool, AtomicU16, AtomicUsize, Ordering::SeqCst};

use libc::*;

use super::descriptors;
use super::sys::{self, address_mut};
use crate::Syscall;

static HAS_BOUND: AtomicBool = AtomicBool::new(false);
/// By port. A connection has that of its listener, whatever descriptor it is known by.
static HAS_LISTENED: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; 1 << 16];
/// By the low bits of the descriptor.
static WAS_BOUND: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; 1 << 16];

/// The last sockets that it has connected, until their ports are known.
static DIALING: [AtomicUsize; 64] = [const { AtomicUsize::new(NO_SOCKET) }; 64];
static DIALS: AtomicUsize = AtomicUsize::new(0);
/// By the port of such a socket, that of its peer.
static DIALED: [AtomicU16; 1 << 16] = [const { AtomicU16::new(0) }; 1 << 16];
const NO_SOCKET: usize = usize::MAX;

enum Name {
    Port(u16),
    Path,
}

fn name_of(socket: usize) -> Option<Name> {
    ask_name(SYS_getsockname, socket)
}

pub fn is_of_network(descriptor: usize) -> bool {
    matches!(name_of(descriptor), Some(Name::Port(_)))
}

fn ask_name(call: c_long, socket: usize) -> Option<Name> {
    let (mut address, mut length) = ([0u16; 2], size_of::<[u16; 2]>() as socklen_t);
    // SAFETY: only those two are written to.
    let result = unsafe { sys::call(call, [socket, address_mut(&mut address), address_mut(&mut length)]) };
    match (result, c_int::from(address[0])) {
        (0, AF_INET | AF_INET6) => Some(Name::Port(address[1])),
        (0, AF_UNIX) => (length as usize > size_of::<sa_family_t>()).then_some(Name::Path),
        _ => None,
    }
}

/// Its first word.
fn option_of(socket: usize, name: c_int) -> Option<c_int> {
    let (mut value, mut length): (c_int, _) = (0, size_of::<c_int>() as socklen_t);
    let arguments = [socket, SOL_SOCKET as usize, name as usize, address_mut(&mut value), address_mut(&mut length)];
    // SAFETY: only those two are written to.
    unsafe { sys::call(SYS_getsockopt, arguments) == 0 }.then_some(value)
}

fn learn_ports() {
    for place in DIALING.iter().filter(|place| place.load(SeqCst) != NO_SOCKET) {
        let socket = place.load(SeqCst);
        match (name_of(socket), ask_name(SYS_getpeername, socket)) {
            (Some(Name::Port(own)), Some(Name::Port(peer))) => DIALED[usize::from(own)].store(peer, SeqCst),
            (Some(Name::Port(_)), _) => continue,
            _ => {}
        }
        _ = place.compare_exchange(socket, NO_SOCKET, SeqCst, SeqCst);
    }
}

/// A replay would send again what the process has sent itself.
fn has_outside_client(socket: usize, port: u16) -> bool {
    learn_ports();
    matches!(ask_name(SYS_getpeername, socket), Some(Name::Port(peer)) if DIALED[usize::from(peer)].load(SeqCst) != port)
}

/// For each call, claimed or not.
pub fn look_at(call: &Syscall) {
    let socket = call.arguments[0];
    if call.number == SYS_bind {
        HAS_BOUND.store(true, SeqCst);
    }
    if call.number == SYS_close && HAS_BOUND.load(SeqCst) {
        learn_ports();
    }
    match call.number {
        SYS_connect => DIALING[DIALS.fetch_add(1, SeqCst) % DIALING.len()].store(socket, SeqCst),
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
        _ if option_of(socket, SO_TYPE) == Some(SOCK_DGRAM) => WAS_BOUND[usize::from(socket as u16)].load(SeqCst),
        Name::Port(port) => HAS_LISTENED[usize::from(port)].load(SeqCst) && has_outside_client(socket, port),
        // SAFETY: it has no arguments.
        Name::Path => option_of(socket, SO_PEERCRED) != Some(unsafe { sys::call(SYS_getpid, []) } as c_int),
    };
    is_served.then_some(sends)
}
