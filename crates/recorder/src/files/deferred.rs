//! Appends to a log that no input log has are *deferred*, so that many share one output snapshot. Their bytes stay in
//! the process, and a thread of the engine's makes them as one covered change. So they are in the snapshot, and are
//! written once that is saved.
//!
//! Whatever could show that they are missing waits for them: an output, a request of the outside, or a system call.
//! Those that cannot be written are tried until they are, or until a later append has been given the error.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::collections::VecDeque;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, io, mem, thread};

use libc::*;
use rustix::fs::{SeekFrom, Stat};
use upwell_interpose::{Effect, Global, Syscall};

use super::calls::{self, ByDescriptor, ByPath};
use super::{covered, held, input_log, opened, output_snapshots};

const MAX_PENDING_BYTES: u64 = 1 << 20;
const MAX_BATCHES: usize = 16;
/// While nobody waits, bytes gather for so many times as long as the last batch took, within a limit.
const REST_RATIO: u32 = 4;
const MAX_REST: Duration = Duration::from_millis(250);
const FAILED_PAUSE: Duration = Duration::from_secs(1);
/// Programs count on the numbers of their own descriptors.
const LEAST_DESCRIPTOR: RawFd = 256;

type Inode = (u64, u64);

struct Batch {
    inode: Inode,
    /// It shares the program's opening, so it follows the file wherever that is moved.
    file: OwnedFd,
    /// The writer takes them as it begins.
    bytes: Vec<u8>,
    size_bytes: usize,
}

struct Queue {
    batches: VecDeque<Batch>,
    has_writer: bool,
    /// The next append to that file fails with it.
    error: Option<(Inode, i64)>,
}

static QUEUE: Global<Queue> = Global::new(|| Queue { batches: VecDeque::new(), has_writer: false, error: None });
/// Batches, in the life of the process.
static BEGUN: AtomicU64 = AtomicU64::new(0);
static WRITTEN: AtomicU64 = AtomicU64::new(0);
static AWAITED: AtomicU64 = AtomicU64::new(0);
/// To close a batch's descriptor would give up the process's locks on that file.
static HAS_LOCKED_LOG: AtomicBool = AtomicBool::new(false);
/// Every append is then made at once, so that its caller has the error.
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock()
}

fn inode_of(status: &Stat) -> Inode {
    (status.st_dev, status.st_ino)
}

impl Queue {
    /// As it will be.
    fn size_of(&self, descriptor: RawFd) -> Option<u64> {
        let status = rustix::fs::fstat(opened::borrow(descriptor)).ok()?;
        let pending = self.batches.iter().filter(|it| it.inode == inode_of(&status)).map(|it| it.size_bytes as u64);
        pending.reduce(|sum, it| sum + it).map(|bytes| status.st_size as u64 + bytes)
    }
}

/// Returns once all that has been appended so far is in its file.
pub fn await_all() {
    let begun = BEGUN.load(SeqCst);
    // A fork has no writer, and no interception.
    if WRITTEN.load(SeqCst) < begun && upwell_interpose::is_up() && !upwell_interpose::is_in_handler() {
        AWAITED.fetch_max(begun, SeqCst);
        let _covering = held::Covering::begin();
        output_snapshots::without_interpreter(|| {
            while WRITTEN.load(SeqCst) < begun {
                thread::sleep(output_snapshots::TICK);
            }
        });
    }
}

fn is_awaited() -> bool {
    AWAITED.load(SeqCst) > WRITTEN.load(SeqCst)
}

/// The result, if the append is deferred.
pub fn add(call: &Syscall, descriptor: RawFd) -> Option<i64> {
    let (file, size_bytes) = (opened::borrow(descriptor), calls::written_bytes(call));
    let is_apt =
        held::was_covered() && !HAS_LOCKED_LOG.load(SeqCst) && !HAS_FAILED.load(SeqCst) && opened::is_log(descriptor);
    let (inode, mut queue) = (inode_of(&rustix::fs::fstat(file).ok()?), queue());
    if let Some((_, error)) = queue.error.take_if(|(failed, _)| *failed == inode) {
        return Some(error);
    }
    let pending_bytes = queue.batches.iter().fold(size_bytes, |sum, it| sum.saturating_add(it.size_bytes));
    (is_apt && pending_bytes as u64 <= MAX_PENDING_BYTES && queue.batches.len() < MAX_BATCHES).then_some(())?;
    let bytes = Some(calls::written_data(call)).filter(|it| it.len() == size_bytes && size_bytes > 0)?;
    if !queue.has_writer {
        thread::Builder::new().name("upwell-appends".into()).spawn(write_all).ok()?;
        queue.has_writer = true;
    }
    if let Some(batch) = queue.batches.iter_mut().find(|it| it.inode == inode && !it.bytes.is_empty()) {
        batch.bytes.extend(bytes);
        batch.size_bytes += size_bytes;
    } else {
        let file = rustix::io::fcntl_dupfd_cloexec(file, LEAST_DESCRIPTOR).ok()?;
        queue.batches.push_back(Batch { inode, file, bytes, size_bytes });
        BEGUN.fetch_add(1, SeqCst);
    }
    queue.size_of(descriptor).map(|size_bytes| rustix::fs::seek(file, SeekFrom::Start(size_bytes)));
    Some(size_bytes as i64)
}

fn write_all() {
    upwell_interpose::adopt_thread();
    while let Some((descriptor, bytes)) = begin_batch() {
        let (began, mut rest, mut failure) = (Instant::now(), &bytes[..], None);
        while !rest.is_empty() {
            let arguments = [descriptor as usize, rest.as_ptr().expose_provenance(), rest.len(), 0, 0, 0];
            let call = Syscall { number: SYS_write, arguments, caller: 0, is_claimed: false };
            covered::append(&call, |make| {
                let mut queue = queue(); // So that no size counts these bytes twice.
                let result = make();
                let is_told = failure.is_some() && queue.error.is_none();
                failure = Some(result).filter(|it| *it < 0 && !is_told);
                rest = if result > 0 { &rest[result as usize..] } else { failure.map_or(&[], |_| rest) };
                queue.batches[0].size_bytes = rest.len();
                queue.error = failure.map(|error| (queue.batches[0].inode, error));
            });
            failure.inspect(|error| pause_after(descriptor, *error));
        }
        queue().batches.pop_front();
        WRITTEN.fetch_add(1, SeqCst);
        let rested_at = Instant::now() + (began.elapsed() * REST_RATIO).min(MAX_REST);
        while Instant::now() < rested_at && !is_awaited() {
            thread::sleep(5 * output_snapshots::TICK);
        }
    }
}

fn pause_after(descriptor: RawFd, error: i64) {
    if !HAS_FAILED.swap(true, SeqCst) {
        let path = fs::read_link(opened::link_to(descriptor)).unwrap_or_default();
        let (path, error) = (path.display(), io::Error::from_raw_os_error(-error as i32));
        let warning = format!("upwell: appends to {path} cannot be written: {error}. Their work waits for that.\n");
        _ = rustix::io::write(opened::borrow(STDERR_FILENO), warning.as_bytes());
    }
    thread::sleep(FAILED_PAUSE);
}

fn begin_batch() -> Option<(RawFd, Vec<u8>)> {
    let mut queue = queue();
    queue.has_writer = !queue.batches.is_empty();
    queue.batches.front_mut().map(|batch| (batch.file.as_raw_fd(), mem::take(&mut batch.bytes)))
}

/// Ahead of each of the program's calls on files. The result, if that must allow for what is pending.
///
/// A logger may open its file for each line, and ask for its size. Neither waits.
pub fn go_ahead_of(call: &Syscall) -> Option<i64> {
    let (descriptor, kind) = (call.arguments[0] as RawFd, calls::by_descriptor(call));
    if matches!(kind, ByDescriptor::Lock { .. }) && opened::is_log(descriptor.max(0)) {
        HAS_LOCKED_LOG.store(true, SeqCst);
    }
    (WRITTEN.load(SeqCst) < BEGUN.load(SeqCst)).then_some(())?;
    let may_show = match (calls::by_path(call), kind) {
        (Some((ByPath::Open { flags }, _)), _) if flags & (O_ACCMODE | O_APPEND | O_TRUNC) == O_WRONLY | O_APPEND => {
            false
        }
        (Some((_, arguments)), _) => !arguments.iter().all(|it| it.is_installed(call)),
        (None, ByDescriptor::Ask { output }) if descriptor >= 0 => return answer(call, descriptor, output),
        (None, ByDescriptor::Close | ByDescriptor::Write) if opened::is_log(descriptor.max(0)) => false,
        (None, _) if upwell_interpose::is_accounted_for(descriptor) => false,
        (None, _) => call.effect() == Effect::Change || [SYS_fsync, SYS_fdatasync, SYS_pread64].contains(&call.number),
    };
    may_show.then(await_all);
    None
}

fn answer(call: &Syscall, descriptor: RawFd, output: Option<(usize, usize)>) -> Option<i64> {
    let size_bytes = queue().size_of(descriptor)?;
    let Some((place, _)) = output else {
        if call.arguments[2] as c_int != SEEK_END {
            return (await_all(), None).1;
        }
        let position = size_bytes.checked_add_signed(call.arguments[1] as i64)?;
        return rustix::fs::seek(opened::borrow(descriptor), SeekFrom::Start(position)).ok().map(|it| it as i64);
    };
    let field = if call.number == SYS_statx { offset_of!(statx, stx_size) } else { offset_of!(stat, st_size) };
    let result = calls::perform(call);
    // SAFETY: the kernel has just written a status there.
    (result == 0).then(|| unsafe { input_log::fill(call.arguments[place] + field, &size_bytes.to_ne_bytes()) });
    Some(result)
}
