//! Goes ahead of each system call, so that the program notices nothing of its maps' protection.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::{fs, mem, thread};

use libc::*;
use upwell_interpose::{Effect, Global, Syscall, read_memory};

use super::blocks::{Identity, Map, MappedFile, Originals, PAGE_BYTES};
use super::{IS_OPEN, STATE, State, admit, faults, spans, this_thread, with_state};
use crate::files::calls::{self, ByDescriptor};
use crate::files::input_log::fill;
use crate::files::{children, held, native, opened, output_snapshots};

const MAX_PIECES: usize = 1024;
const MAX_YIELDS: usize = 10_000;
/// Stands for a device among the threads, and so never gives up what it has pinned.
const DEVICE: pthread_t = 0;

static HAS_PINS: AtomicBool = AtomicBool::new(false);
/// The addresses that each thread's instruction is storing to, while that is run alone.
static STEPS: Global<Vec<(pthread_t, usize)>> = Global::new(Vec::new);
/// The descriptor by which the program last took a lock, and whether it has stored since.
static LOCKED: AtomicI32 = AtomicI32::new(-1);
static HAS_STORED: AtomicBool = AtomicBool::new(false);

pub fn go_ahead_of(call: &Syscall) -> Option<i64> {
    let [first, second, third, fourth, fifth, _] = call.arguments;
    children::maps::go_ahead_of(call);
    match call.number {
        faults::REPORT if second == faults::OF_STORE => return Some(begin_store(first)),
        faults::REPORT if second == faults::OF_STEP => return Some(end_step()),
        SYS_rt_sigaction => return set_action(first as c_int, second, third),
        SYS_mmap if fourth as c_int & MAP_FIXED == 0 => return None,
        SYS_mremap => return resize(call),
        SYS_mprotect if third as c_int == spans::WRITABLE && spans::overlaps(&span(first, second)) => return Some(0),
        SYS_munmap | SYS_mmap | SYS_mprotect => return (remove_maps(span(first, second)), None).1,
        SYS_madvise if spans::overlaps(&span(first, second)) && third as c_int == MADV_DONTNEED => return Some(0),
        SYS_madvise if ![MADV_REMOVE, MADV_POPULATE_WRITE].contains(&(third as c_int)) => return None,
        SYS_rt_sigreturn | SYS_brk => return None,
        _ if !spans::has_any() => return None,
        SYS_clone | SYS_clone3 => pass_call(true), // A new thread has no part in the fence.
        _ => pass_call(!call.is_claimed && call.effect() != Effect::Harmless),
    }
    pass_descriptor(call);
    let lend_pieces = |[table, count]: [usize; 2]| {
        let pieces = (0..count.min(MAX_PIECES)).map(|at| words_at(table.wrapping_add(at * size_of::<iovec>())));
        pieces.for_each(|[start, length]| lend(span(start, length)));
    };
    let lend_message = |header: usize| lend_pieces(words_at(header.wrapping_add(mem::offset_of!(msghdr, msg_iov))));
    match call.number {
        SYS_read | SYS_pread64 | SYS_recvfrom => lend(span(second, third)),
        SYS_getrandom | SYS_madvise => lend(span(first, second)),
        SYS_readv | SYS_preadv | SYS_preadv2 | SYS_process_vm_readv | SYS_vmsplice => lend_pieces([second, third]),
        SYS_recvmsg => lend_message(second),
        SYS_recvmmsg => (0..third.min(MAX_PIECES)).for_each(|at| lend_message(second + at * size_of::<mmsghdr>())),
        SYS_futex if second as c_int & FUTEX_CMD_MASK == FUTEX_WAKE_OP => lend(span(fifth, 1)),
        SYS_futex if (FUTEX_LOCK_PI..=FUTEX_TRYLOCK_PI).contains(&(second as c_int & FUTEX_CMD_MASK)) => {
            lend(span(first, 1))
        }
        SYS_io_submit | SYS_io_uring_enter | SYS_io_uring_register => lend_to(DEVICE, 0..usize::MAX),
        SYS_ioctl => lend_to_driver(second, third),
        SYS_clone if first & CLONE_VM as usize == 0 => prepare_fork(),
        _ => cover_release(call),
    }
    None
}

fn span(start: usize, length: usize) -> Range<usize> {
    start..start.saturating_add(length)
}

fn words_at<const N: usize>(address: usize) -> [usize; N] {
    let mut words = [[0; 8]; N];
    read_memory(address, words.as_flattened_mut());
    words.map(usize::from_ne_bytes)
}

fn begin_store(address: usize) -> i64 {
    if !admit(span(address, 1)) {
        return 0;
    }
    HAS_STORED.store(true, SeqCst);
    with_state(|state| state.has_restored_views.then(|| state.races.note_store(address)));
    // Another thread may have closed the blocks again, and it then faults once more.
    let is_past = with_state(|state| state.file_at(address)?.originals.input_log()).is_some_and(|it| it.is_replaying());
    let let_store =
        |state: &mut State| state.file_at(address).filter(|_| IS_OPEN.load(SeqCst))?.let_store(address, is_past);
    if with_state(let_store) != Some(true) {
        return faults::GO_ON;
    }
    STEPS.lock().push((this_thread(), address));
    faults::STEP
}

fn end_step() -> i64 {
    let steps: Vec<_> = STEPS.lock().extract_if(.., |it| it.0 == this_thread()).collect();
    steps.iter().for_each(|&(_, address)| _ = with_state(|state| state.file_at(address)?.end_step(address)));
    if steps.is_empty() { 0 } else { faults::GO_ON }
}

fn set_action(signal: c_int, new: usize, old: usize) -> Option<i64> {
    let before = faults::swap_action(signal, (new != 0).then(|| words_at(new)))?;
    if old != 0 {
        // SAFETY: the program has asked for its action to be written there.
        unsafe { fill(old, before.map(usize::to_ne_bytes).as_flattened()) };
    }
    Some(0)
}

/// The thread's last call is over. The C library may make this one with its allocator's lock held, so it may not wait.
pub fn pass_call(is_input: bool) {
    if HAS_PINS.load(SeqCst) || (is_input && IS_OPEN.load(SeqCst)) {
        let mut guard = (0..MAX_YIELDS).find_map(|_| STATE.try_lock().or_else(|| (thread::yield_now(), None).1));
        if let Some(state) = guard.as_deref_mut().and_then(Option::as_mut) {
            state.files.values_mut().for_each(|it| it.unpin(this_thread()));
            HAS_PINS.store(state.files.values().flat_map(|it| &it.pins).any(|it| it.0 != DEVICE), SeqCst);
            is_input.then(|| state.close());
        }
    }
}

/// To write a mapped file by its descriptor is to store to it. Neither that nor a read would see a view.
fn pass_descriptor(call: &Syscall) -> Option<()> {
    let kind = calls::by_descriptor(call);
    matches!(kind, ByDescriptor::Read | ByDescriptor::Write).then_some(())?;
    let status = rustix::fs::fstat(opened::borrow((call.arguments[0] as c_int).max(0))).ok()?;
    let identity = spans::has_inode(status.st_ino).then_some((status.st_dev, status.st_ino))?;
    let (address, has_input_log) = with_state(|state| {
        let file = state.files.get(&identity)?;
        Some((file.maps.first()?.span.start, file.originals.input_log().is_some()))
    })?;
    if kind == ByDescriptor::Write && !has_input_log {
        super::close();
        admit(span(address, 1));
    }
    super::rest();
    Some(())
}

/// The kernel would fail where a store faults.
fn lend(memory: Range<usize>) {
    lend_to(this_thread(), memory);
}

fn lend_to(thread: pthread_t, memory: Range<usize>) {
    if admit(memory.clone()) {
        with_state(|state| {
            state.files.values_mut().for_each(|it| it.pin(thread, &memory));
            [&HAS_PINS, &HAS_STORED].iter().for_each(|flag| flag.store(true, SeqCst));
        });
    }
}

/// A driver may keep any memory that its request points to. The request's number has its size.
fn lend_to_driver(request: usize, argument: usize) {
    let bytes = calls::copy_from(argument, (request >> 16) & 0x3fff);
    let words = bytes.as_chunks().0.iter().map(|it| usize::from_ne_bytes(*it));
    for address in words.filter(|it| spans::overlaps(&span(*it, 1))) {
        let whole =
            |state: &mut State| Some(state.file_at(address)?.places_of(span(address, 1)).next()?.0.span.clone());
        with_state(whole).into_iter().for_each(|memory| lend_to(DEVICE, memory));
    }
    lend(span(argument, bytes.len()));
}

/// Others may change the same bytes once a lock has been given up, so the stores under it must not be made again.
fn cover_release(call: &Syscall) {
    let descriptor = call.arguments[0] as c_int;
    let is_release = match calls::by_descriptor(call) {
        ByDescriptor::Lock { .. } if !calls::unlocks_all(calls::request_of(call)) => {
            return HAS_STORED.store(LOCKED.swap(descriptor, SeqCst) >= 0 && HAS_STORED.load(SeqCst), SeqCst);
        }
        ByDescriptor::Lock { .. } | ByDescriptor::Close => {
            LOCKED.compare_exchange(descriptor, -1, SeqCst, SeqCst).is_ok()
        }
        _ => false,
    };
    if is_release && descriptor >= 0 && HAS_STORED.load(SeqCst) && output_snapshots::is_possible() {
        let _covering = held::Covering::begin();
        super::catch_up(true);
        held::note_changes();
        output_snapshots::without_interpreter(|| held::take_output_snapshot(Some(descriptor)));
    }
}

/// The lost attempt made no store after this one with no output snapshot. But a replay's child makes its stores again.
fn prepare_fork() {
    with_state(|state| {
        state.has_restored_views.then(|| state.end_restored_views());
        state.files.values_mut().for_each(MappedFile::lend_views);
    });
}

fn end_views_of(identity: Identity) {
    let input_log = with_state(|state| state.files.get(&identity).filter(|it| it.has_views())?.originals.input_log());
    let is_news = !input_log.is_some_and(|it| it.is_replaying());
    is_news.then(super::lent_views::await_stores);
    with_state(|state| state.has_restored_views.then(|| state.races.end(state.files.values())));
    with_state(|state| state.files.get_mut(&identity).map(|it| it.end_views(is_news)));
    super::races::refuse();
}

pub fn remove_maps(within: Range<usize>) -> Vec<(Identity, Map)> {
    let mut removed = Vec::new();
    let find = |state: &mut State| Some(*state.files.iter().find(|it| it.1.is_mapped_in(&within))?.0);
    while let Some(identity) = spans::overlaps(&within).then(|| with_state(find)).flatten() {
        end_views_of(identity);
        with_state(|state| {
            state.close();
            let file = state.files.entry(identity).or_default();
            removed.extend(file.remove_maps(&within).into_iter().map(|map| (identity, map)));
            state.files.retain(|_, it| !it.maps.is_empty());
        });
    }
    removed
}

/// Whether it maps a file that is to be protected, or one that is.
pub fn makes_map(call: &Syscall) -> bool {
    let [_, _, protection, flags, descriptor, _] = call.arguments.map(|it| it as c_int);
    if (call.number, flags & (MAP_SHARED | MAP_ANONYMOUS)) != (SYS_mmap, MAP_SHARED) || spans::is_in_fork() {
        return false;
    }
    let is_wanted = |path: PathBuf| {
        let is_programs = (!call.is_claimed || with_state(|state| state.watches_all))
            && native::is_for_input_log(&path)
            && path.is_file()
            && !is_beside_lock(&path, "/proc/thread-self");
        with_state(|state| state.watched.contains(&path)) || is_programs
    };
    match protection {
        PROT_READ => rustix::fs::fstat(opened::borrow(descriptor.max(0))).is_ok_and(|it| spans::has_inode(it.st_ino)),
        spans::WRITABLE => fs::read_link(opened::link_to(descriptor)).is_ok_and(is_wanted) && super::prepare(),
        _ => false,
    }
}

/// Such a map is a database's table of locks, which all its users change at any time, or else is guarded by one. The
/// `process` is known by its folder.
pub fn is_beside_lock(path: &Path, process: &str) -> bool {
    let mut open = fs::read_dir(Path::new(process).join("fd")).into_iter().flatten().flatten();
    open.any(|it| {
        let about = || fs::read_to_string(Path::new(process).join("fdinfo").join(it.file_name()));
        fs::read_link(it.path()).is_ok_and(|it| it.parent() == path.parent())
            && about().is_ok_and(|it| it.contains("\nlock:"))
    })
}

/// Once such a call has been made.
pub fn note_map(call: &Syscall, result: i64) {
    let [_, length, protection, _, descriptor, offset] = call.arguments;
    if let Ok(status) = rustix::fs::fstat(opened::borrow(descriptor as c_int)) {
        let path = fs::read_link(opened::link_to(descriptor as c_int)).ok();
        let identity = (status.st_dev, status.st_ino);
        add_map(identity, result, length, offset, protection as c_int == spans::WRITABLE);
        with_state(|state| state.files.get_mut(&identity).map(|it| it.path = path.unwrap_or_default()));
    }
}

fn add_map(identity: Identity, result: i64, length: usize, offset: usize, is_writable: bool) {
    if let Ok(address) = usize::try_from(result) {
        is_writable.then(|| end_views_of(identity));
        with_state(|state| {
            state.close();
            let file = state.files.entry(identity).or_default();
            file.add_map(span(address, length.next_multiple_of(PAGE_BYTES)), offset, identity.1, is_writable);
            if is_writable { file.originals = Originals::Unsaved } else { file.show_views_again() }
        });
    }
}

fn resize(call: &Syscall) -> Option<i64> {
    let [address, old_length, length, ..] = call.arguments;
    let path = spans::overlaps(&span(address, 1)).then(|| with_state(|it| Some(it.file_at(address)?.path.clone())));
    let (identity, map) = remove_maps(span(address, old_length)).pop()?;
    // SAFETY: it is the program's own call.
    let result = unsafe { call.perform() };
    add_map(identity, result, length, map.offset + address.saturating_sub(map.span.start), true);
    with_state(|state| state.files.get_mut(&identity).zip(path.flatten()).map(|(file, path)| file.path = path));
    Some(result)
}
