//! A `timerfd` goes on from where it was. One that is set for a time of day keeps to that.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use serde::{Deserialize, Serialize};

use crate::sys::{self, address, field, syscall};

const SET_TICKS: usize = 0x4008_5400;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timer {
    clock: i32,
    flags: i32,
    /// How often it has expired since it was last read.
    ticks: u64,
    /// Its interval and its next expiry, as in an `itimerspec`.
    setting: [[i64; 2]; 2],
}

impl Timer {
    /// It does not allocate.
    pub fn read(number: i32) -> Option<Self> {
        let (mut setting, mut room) = ([[0_i64; 2]; 2], [0; 512]);
        // SAFETY: it writes one `itimerspec` there. It also brings the count of ticks up to date.
        unsafe { syscall(libc::SYS_timerfd_gettime, [number as usize, sys::address_mut(&mut setting)]) }.ok()?;
        let info = sys::read_line(format_args!("/proc/thread-self/fdinfo/{number}"), &mut room)?;
        let (clock, ticks) = (field(info, "clockid:")?.parse().ok()?, field(info, "ticks:")?.parse().ok()?);
        let flags = i32::from_str_radix(field(info, "settime flags:")?, 8).ok()?;
        if ticks > 0 && setting[0] == [0; 2] {
            setting[1] = [0; 2];
        }
        if clock != libc::CLOCK_REALTIME || flags & libc::TFD_TIMER_ABSTIME == 0 || setting[1] == [0; 2] {
            return Some(Timer { clock, flags: 0, ticks, setting });
        }
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
        setting[1] = sys::later([now.tv_sec + setting[1][0], now.tv_nsec], setting[1][1]);
        Some(Timer { clock, flags, ticks, setting })
    }

    pub fn open(&self) -> io::Result<OwnedFd> {
        // SAFETY: the descriptor is new, and each call reads a value of the type that it expects.
        unsafe {
            let timer = OwnedFd::from_raw_fd(syscall(libc::SYS_timerfd_create, [self.clock as usize])? as i32);
            let number = timer.as_raw_fd() as usize;
            syscall(libc::SYS_timerfd_settime, [number, self.flags as usize, address(&self.setting)])?;
            if self.ticks > 0 {
                syscall(libc::SYS_ioctl, [number, SET_TICKS, address(&self.ticks)])?;
            }
            Ok(timer)
        }
    }
}
