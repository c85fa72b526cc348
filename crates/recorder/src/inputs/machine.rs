//! Records what the C library tells native code of its machine's cores and memory.

use std::ffi::{c_int, c_long};
use std::slice;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use upwell_client::Site;

use super::recorder;

pub const GET_NPROCS: usize = 0;
pub const SYSCONF: usize = 1;
pub const AFFINITY: usize = 2;
pub const SYSINFO: usize = 3;
const OF_THE_MACHINE: [c_int; 4] =
    [libc::_SC_NPROCESSORS_CONF, libc::_SC_NPROCESSORS_ONLN, libc::_SC_PHYS_PAGES, libc::_SC_AVPHYS_PAGES];

pub static REAL: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];

#[unsafe(naked)]
pub extern "C" fn enter<const FUNCTION: usize>() {
    std::arch::naked_asm!("mov rcx, [rsp]", "jmp {}", sym ask::<FUNCTION>)
}

unsafe extern "C" fn ask<const FUNCTION: usize>(first: usize, second: usize, third: usize, caller: usize) -> c_long {
    type Function = extern "C" fn(usize, usize, usize) -> c_long;
    // SAFETY: that is the C library's function, and it takes no more than these arguments.
    let result = unsafe { std::mem::transmute::<usize, Function>(REAL[FUNCTION].load(Relaxed)) }(first, second, third);
    let (question, place, size_bytes) = match FUNCTION {
        GET_NPROCS => (0, 0, 0),
        SYSCONF if OF_THE_MACHINE.contains(&(first as c_int)) => (first as c_int, 0, 0),
        AFFINITY => (0, third, second),
        SYSINFO => (0, first, size_of::<libc::sysinfo>()),
        _ => return result,
    };
    if result as c_int == -1 || !upwell_interpose::is_recorded_caller(caller) {
        return result;
    }
    let mut returned = result.to_le_bytes();
    // SAFETY: the function has just filled that place in.
    let answer = if place == 0 { &mut returned } else { unsafe { slice::from_raw_parts_mut(place as _, size_bytes) } };
    let site = || Site::of(&("machine", FUNCTION, question, size_bytes));
    if let Some(past) = upwell_interpose::exempt(|| recorder()?.recall_or_record_aside(site(), answer)) {
        answer.copy_from_slice(&past);
    }
    c_long::from_le_bytes(returned)
}
