//! Keeps a machine that thaws from storing to blocks that were open when it froze.
//!
//! No check can go ahead of such a store. So each thread has a timer for the end of the node's write lease, which is put
//! off for as long as the process runs. After a freeze its signal is pending, and its handler waits for the lease.

use std::ffi::c_int;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;
use std::{mem, ptr, thread};

use upwell_client::write_lease;
use upwell_link::write_lease::{UNLIMITED, now_us};

/// With less of the lease left the blocks are closed, so that a node which only stalls interrupts nobody.
const MARGIN_US: u64 = 100_000;
const TICK: Duration = Duration::from_millis(10);

pub struct Fence {
    signal: c_int,
    timers: Vec<c_int>,
    until_us: u64,
}

impl Default for Fence {
    /// No thread that stores to a protected map could have this signal blocked.
    fn default() -> Self {
        Fence { signal: libc::SIGSEGV, timers: Vec::new(), until_us: 0 }
    }
}

impl Fence {
    /// Returns whether the blocks may stay open.
    pub fn renew(&mut self) -> bool {
        let until_us = write_lease::until_us();
        if until_us != self.until_us {
            let threads = upwell_proc::threads("self").filter(|_| until_us != UNLIMITED);
            let timers = threads.filter_map(|it| start_timer(it, self.signal, until_us)).collect();
            self.remove();
            (self.timers, self.until_us) = (timers, until_us);
        }
        until_us > now_us() + MARGIN_US
    }

    /// Once the blocks are closed. It neither allocates nor frees.
    pub fn remove(&mut self) {
        // SAFETY: it touches no memory.
        self.timers.drain(..).for_each(|timer| _ = unsafe { libc::syscall(libc::SYS_timer_delete, timer) });
        self.until_us = 0;
    }
}

/// How many threads of this fork are keeping the others still.
static HOLDERS: AtomicU32 = AtomicU32::new(0);

/// Returns the signal that stops a fork's threads. Its program may have a handler of `SIGSEGV`, which nothing keeps aside.
fn catch_in_fork() -> c_int {
    const SIGNAL: c_int = 8;
    extern "C" fn wait(_: c_int) {
        // SAFETY: it is this thread's own `errno`, which the code that was interrupted may be about to read.
        unsafe {
            let error = *libc::__errno_location();
            while HOLDERS.load(SeqCst) > 0 || write_lease::until_us() < now_us() {
                thread::sleep(TICK);
            }
            *libc::__errno_location() = error;
        }
    }
    // SAFETY: the handler only makes system calls.
    unsafe { libc::signal(libc::SIGRTMIN() + SIGNAL, wait as *const () as libc::sighandler_t) };
    libc::SIGRTMIN() + SIGNAL
}

/// For a thread of a fork that has all signals blocked. The others stand still meanwhile.
pub fn hold_fork(work: impl FnOnce()) {
    HOLDERS.fetch_add(1, SeqCst);
    let signal = catch_in_fork();
    // SAFETY: the signal has a handler.
    upwell_proc::threads("self").for_each(|thread| _ = unsafe { libc::syscall(libc::SYS_tkill, thread, signal) });
    thread::sleep(TICK);
    work();
    HOLDERS.fetch_sub(1, SeqCst);
}

/// For a worker's fork that has a writable map. Its blocks are never closed, so its fence stands for as long as it lives.
pub fn fence_fork() {
    static FENCED: AtomicU32 = AtomicU32::new(0);
    if write_lease::until_us() == UNLIMITED || FENCED.swap(std::process::id(), SeqCst) == std::process::id() {
        return;
    }
    let mut fence = Fence { signal: catch_in_fork(), ..Fence::default() };
    fence.renew();
    _ = thread::Builder::new().name("upwell-maps".into()).spawn(move || {
        super::block_signals();
        loop {
            thread::sleep(Duration::from_micros(MARGIN_US / 2));
            fence.renew();
        }
    });
}

fn start_timer(thread: c_int, signal: c_int, until_us: u64) -> Option<c_int> {
    let (mut timer, until): (c_int, _) = (0, Duration::from_micros(until_us));
    // SAFETY: all zeros is a valid event and a valid setting. The kernel reads those, and writes only the timer's number.
    unsafe {
        let (mut event, mut setting): (libc::sigevent, libc::itimerspec) = mem::zeroed();
        (event.sigev_notify, event.sigev_notify_thread_id) = (libc::SIGEV_THREAD_ID, thread);
        event.sigev_signo = signal;
        (setting.it_value.tv_sec, setting.it_value.tv_nsec) = (until.as_secs() as _, until.subsec_nanos().into());
        (libc::syscall(libc::SYS_timer_create, libc::CLOCK_BOOTTIME, &raw mut event, &raw mut timer) == 0).then(|| {
            let former = ptr::null_mut::<libc::itimerspec>();
            libc::syscall(libc::SYS_timer_settime, timer, libc::TIMER_ABSTIME, &raw const setting, former);
            timer
        })
    }
}

/// It may be called in a signal's handler.
pub fn await_lease() {
    while !write_lease::is_held() {
        thread::sleep(TICK);
    }
}
