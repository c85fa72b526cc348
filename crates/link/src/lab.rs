//! An experiment: wake each worker on a core that is known to be free. All processes of a machine count themselves on
//! their cores in shared memory, and whoever wakes a thread confines it to a free core until it runs.
//!
//! `LAB` lists variants, with commas between, which take turns every 250 ms. Each is a set of these letters:
//!
//! - `p`: nodes place the workers that they wake; `u`: so do a worker's threads; `a`: even on the core they last had
//! - `s`: an actor stays awake for 10 ms; `b`: with a slice as long; `m`: and is moved if its core has been taken
//! - `e`: idle cores go before those of actors that are only staying awake; `i`: the disk's interrupts keep their core
//! - `k`: each of four nodes keeps to a quarter of the cores; `l`: loops always spin; `r`: and leave a shared core
#![allow(clippy::all, missing_docs, unsafe_code)]
use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::*};

static V: LazyLock<Vec<String>> =
    LazyLock::new(|| std::env::var("LAB").unwrap_or_default().split(',').map(String::from).collect());
pub fn on(name: char) -> bool {
    let ms = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as usize;
    V[ms / 250 % V.len()].contains(name)
}
#[repr(C)]
struct Board {
    nodes: AtomicU32,
    spinning: [AtomicU32; 64],
    cores: [AtomicU32; 64],
    seats: [Seat; 32768],
}
#[repr(C)]
struct Seat {
    state: AtomicU32,
    cpu: AtomicU32,
    leader: AtomicU32,
    next: AtomicU32,
}
static B: LazyLock<&'static Board> = LazyLock::new(|| unsafe {
    use std::os::fd::AsRawFd;
    let f = std::fs::OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(std::env::var("LAB_BOARD").unwrap_or("/dev/shm/lab-board".into()))
        .unwrap();
    f.set_len(size_of::<Board>() as u64).unwrap();
    &*(libc::mmap(std::ptr::null_mut(), size_of::<Board>(), 3, libc::MAP_SHARED, f.as_raw_fd(), 0) as *const Board)
});
static ALL: LazyLock<(CpuSet, Vec<usize>)> = LazyLock::new(|| {
    let s = sched_getaffinity(None).unwrap();
    (s, (0..64).filter(|c| s.is_set(*c)).collect())
});
thread_local! { static MINE: Cell<Option<usize>> = const { Cell::new(None) }; static ME: (u32, u32) = (gettid().as_raw_pid() as u32, std::process::id()); }
fn seat(tid: u32) -> &'static Seat {
    &B.seats[tid as usize % 32768]
}
static INDEX: LazyLock<usize> = LazyLock::new(|| B.nodes.fetch_add(1, Relaxed) as usize % 4);
pub struct Spinning(usize);
impl Spinning {
    pub fn new() -> Self {
        let c = sched_getcpu();
        B.spinning[c].store(tid(), Relaxed);
        Spinning(c)
    }
}
impl Drop for Spinning {
    fn drop(&mut self) {
        B.spinning[self.0].store(0, Relaxed);
    }
}
pub fn dodge() {
    let c = sched_getcpu();
    if !on('r') || (B.cores[c].load(Relaxed) <= 1 && B.spinning[c].load(Relaxed) == 0 && !(on('i') && c == 31)) {
        return;
    }
    if let Some(&to) = ALL
        .1
        .iter()
        .find(|c| B.cores[**c].load(Relaxed) == 0 && B.spinning[**c].load(Relaxed) == 0 && !(on('i') && **c == 31))
    {
        let mut only = CpuSet::new();
        only.set(to);
        _ = sched_setaffinity(None, &only);
        _ = sched_setaffinity(None, &ALL.0);
        occupy();
    }
}
pub fn tid() -> u32 {
    ME.with(|m| m.0)
}
pub fn vacate() {
    if let Some(c) = MINE.take() {
        B.cores[c].fetch_sub(1, Relaxed);
    }
}
pub fn occupy() {
    let c = sched_getcpu();
    if MINE.get() == Some(c) {
        return;
    }
    vacate();
    B.cores[c].fetch_add(1, Relaxed);
    MINE.set(Some(c));
}
pub fn asleep<T>(leads: bool, wait: impl FnOnce() -> T) -> T {
    let (tid, pid) = ME.with(|m| *m);
    let s = seat(tid);
    LazyLock::force(&ALL);
    if leads {
        seat(pid).leader.store(tid, Relaxed);
    }
    s.cpu.store(sched_getcpu() as u32, Relaxed);
    vacate();
    s.state.store(1, SeqCst);
    let out = wait();
    let state = loop {
        match s.state.load(SeqCst) {
            2 => std::thread::yield_now(),
            x => {
                if s.state.compare_exchange(x, 0, SeqCst, SeqCst).is_ok() {
                    break x;
                }
            }
        }
    };
    if state >= 3 {
        MINE.set(Some(s.next.load(Relaxed) as usize));
        if state == 4 {
            _ = sched_setaffinity(None, &ALL.0);
        }
    }
    if tid == pid {
        occupy()
    } else {
        vacate()
    }
    out
}
pub fn place_leader(pid: u32) {
    let tid = seat(pid).leader.load(Relaxed);
    if tid != 0 && on('p') {
        place(tid)
    }
}
pub fn place(tid: u32) {
    let s = seat(tid);
    if s.state.compare_exchange(1, 2, SeqCst, SeqCst).is_err() {
        return;
    }
    let prev = s.cpu.load(Relaxed) as usize;
    let n = ALL.1.len();
    let all = if on('k') {
        &ALL.1[*INDEX * n / 4..][..n / 4]
    } else if on('i') {
        &ALL.1[..n - 1]
    } else {
        &ALL.1[..]
    };
    let at = all.iter().position(|c| *c == prev).unwrap_or(0);
    let claim =
        |c: &&usize| B.cores[**c].load(Relaxed) == 0 && B.cores[**c].compare_exchange(0, 1, Relaxed, Relaxed).is_ok();
    let order = all[at..].iter().chain(&all[..at]);
    let free = on('e')
        .then(|| order.clone().filter(|c| [0, tid].contains(&B.spinning[**c].load(Relaxed))).find(claim))
        .flatten()
        .or_else(|| order.clone().find(claim));
    let state = match free {
        None => 1,
        Some(&c) => {
            s.next.store(c as u32, Relaxed);
            if c == prev && !on('a') {
                3
            } else {
                let mut only = CpuSet::new();
                only.set(c);
                _ = sched_setaffinity(Pid::from_raw(tid as i32), &only);
                4
            }
        }
    };
    s.state.store(state, SeqCst);
}
