//! What a thread can learn of the machine's cores, and ask of the kernel's scheduler. All of it is advice: where a
//! request is refused, things are only slower.

use std::cell::Cell;
use std::fs::File;
use std::os::fd::AsFd;
use std::ptr;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::process::Pid;

/// Tasks are mostly brief and awaited, so they should cut in ahead of an actor that is in the middle of a long step,
/// rather than wait for the kernel's next tick. With less, a rollout would lose its core half way through a step's
/// work.
pub const TASK_SLICE: Duration = Duration::from_micros(700);
pub const ACTOR_SLICE: Duration = Duration::from_millis(3);
/// Lower descriptors are left to the user's code, as `_core/high_descriptors.py` has it.
const FIRST_OF_ENGINE: i32 = 40;

thread_local! {
    static READS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

/// It leads to the `READS` of a thread that has asked for them. To use that variable itself may allocate, and the write
/// lease is read by threads that are inside `malloc`.
static READS_KEY: OnceLock<Option<libc::pthread_key_t>> = OnceLock::new();

/// How many bytes the calling thread has read here since it first asked, and in how many reads. The kernel counts them
/// with all its others.
pub fn own_reads() -> (u64, u64) {
    let mut new_key = 0;
    // SAFETY: the key has no destructor.
    let create = || (unsafe { libc::pthread_key_create(&mut new_key, None) } == 0).then_some(new_key);
    READS.with(|reads| {
        // SAFETY: the key has been created.
        READS_KEY.get_or_init(create).map(|key| unsafe { libc::pthread_setspecific(key, ptr::from_ref(reads).cast()) });
        reads.get()
    })
}

/// Its flag changes nothing. By that a snapshot tells it from a descriptor that the user has of the same file.
fn open_for_life(path: &str) -> Option<File> {
    use std::os::unix::fs::OpenOptionsExt;
    let file = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(path).ok()?;
    Some(rustix::io::fcntl_dupfd_cloexec(&file, FIRST_OF_ENGINE).map_or(file, File::from))
}

fn read(file: &File, line: &mut [u8]) -> Option<usize> {
    read_at(file, line, 0)
}

/// It counts among the thread's [`own_reads`], or it would pass for a native library's.
pub(crate) fn read_at(file: impl AsFd, line: &mut [u8], offset: u64) -> Option<usize> {
    let (length, key) = (rustix::io::pread(file, line, offset).ok()?, READS_KEY.get().copied().flatten());
    // SAFETY: the value is null, or else this thread's `READS`, which lasts as long as the thread does.
    let counts = key.and_then(|key| unsafe { libc::pthread_getspecific(key).cast::<Cell<(u64, u64)>>().as_ref() });
    counts.inspect(|it| it.update(|(bytes, reads)| (bytes + length as u64, reads + 1)));
    Some(length)
}

/// Counts the threads on the whole machine that are running or waiting to.
pub struct RunQueues(Option<File>);

impl RunQueues {
    pub fn open() -> Self {
        RunQueues(open_for_life("/proc/loadavg"))
    }

    /// This thread is one of them.
    pub fn length(&self) -> Option<usize> {
        let mut line = [0; 64];
        let length = read(self.0.as_ref()?, &mut line)?;
        str::from_utf8(&line[..length]).ok()?.split_once('/')?.0.rsplit_once(' ')?.1.parse().ok()
    }
}

/// Tells how the thread that opened it has spent its life.
pub struct ThreadTimer(Option<File>);

#[derive(Clone, Copy)]
pub struct ThreadTimes {
    pub ran_us: u64,
    /// Ready to run, and waiting for a core.
    pub queued_us: u64,
}

impl ThreadTimer {
    pub fn open() -> Self {
        ThreadTimer(open_for_life("/proc/thread-self/schedstat"))
    }

    pub fn read(&self) -> Option<ThreadTimes> {
        let mut line = [0; 64];
        let length = read(self.0.as_ref()?, &mut line)?;
        let mut fields_us =
            str::from_utf8(&line[..length]).ok()?.split(' ').map(|ns| Some(ns.parse::<u64>().ok()? / 1000));
        Some(ThreadTimes { ran_us: fields_us.next()??, queued_us: fields_us.next()?? })
    }
}

/// All of the machine's, whichever of them this process may use.
pub fn count() -> usize {
    // SAFETY: it has no preconditions.
    unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as usize
}

/// Sets how long a thread runs before others get a turn. Of two that want one core, the one with less of its slice left
/// goes first. Threads that it starts inherit this, and kernels before 6.12 ignore it.
pub fn set_slice(thread: Option<Pid>, slice: Duration) {
    if let Ok(nice) = rustix::process::getpriority_process(thread) {
        schedule(thread, nice, slice, libc::SCHED_FLAG_KEEP_POLICY);
    }
}

/// Returns whether that was allowed.
pub fn schedule(thread: Option<Pid>, nice: i32, slice: Duration, flags: i32) -> bool {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: flags as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the structure, which is as large as it says.
    unsafe { libc::syscall(libc::SYS_sched_setattr, Pid::as_raw(thread), &raw const attributes, 0) == 0 }
}
