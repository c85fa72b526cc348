//! The vocabulary that every other crate shares: identities, submissions, messages, errors and the codec.

pub mod codec;
pub mod coordination;
pub mod hotline;
pub mod replication;
pub mod session;
pub mod wire;

mod cluster;
mod disk;
mod extras;
mod group;
mod ids;
mod message;
mod outage;
mod resources;
mod spec;
mod terms;
mod time;
mod value;

pub use cluster::*;
pub use disk::*;
pub use extras::*;
pub use group::*;
pub use ids::*;
pub use message::*;
pub use outage::*;
pub use resources::*;
pub use spec::*;
pub use terms::*;
pub use time::*;
pub use value::*;

/// A hash map whose order is the same on every run.
pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
/// A hash set whose order is the same on every run.
pub type Set<T> = rustc_hash::FxHashSet<T>;

/// Switches for experiments, read as they are used from the file `UP_SWITCHES`, which has eight bytes for each.
pub fn switch(index: usize) -> u64 {
    unsafe extern "C" {
        fn mmap(at: usize, size: usize, protection: i32, flags: i32, fd: i32, offset: i64) -> usize;
    }
    static AT: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
        let Some(file) = std::env::var("UP_SWITCHES").ok().and_then(|it| std::fs::File::open(it).ok()) else {
            return 0;
        };
        unsafe { mmap(0, 4096, 1, 1, std::os::fd::AsRawFd::as_raw_fd(&file), 0) }
    });
    if *AT == 0 { 0 } else { unsafe { (*AT as *const u64).add(index).read_volatile() } }
}

pub fn mark_task(tag: u64, id: TaskId) {
    mark(tag, id.position ^ (id.caller.serial as u64) << 32)
}
pub fn mark(tag: u64, id: u64) {
    if switch(12) == 0 {
        return;
    }
    unsafe extern "C" {
        fn mmap(at: usize, size: usize, protection: i32, flags: i32, fd: i32, offset: i64) -> usize;
        fn clock_gettime(c: i32, t: *mut [u64; 2]);
    }
    static AT: std::sync::LazyLock<(usize, u64)> = std::sync::LazyLock::new(|| {
        let file =
            std::fs::File::options().read(true).write(true).open(std::env::var("UP_SWITCHES").unwrap() + "m").unwrap();
        (unsafe { mmap(0, 32 << 20, 3, 1, std::os::fd::AsRawFd::as_raw_fd(&file), 0) }, std::process::id() as u64)
    });
    unsafe {
        let mut t = [0; 2];
        clock_gettime(1, &mut t);
        let n = 1
            + (*(AT.0 as *const std::sync::atomic::AtomicU64)).fetch_add(1, std::sync::atomic::Ordering::Relaxed)
                as usize;
        if n < 1 << 20 {
            (AT.0 as *mut [u64; 4]).add(n).write([t[0] * 1_000_000 + t[1] / 1000, tag, AT.1, id])
        }
    }
}
