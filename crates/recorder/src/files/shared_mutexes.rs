//! Follows the robust mutexes in a table of locks, such as LMDB's, for the sake of their [`reservations`].
//!
//! No system call shows that one is taken or given up, so the C library's functions are rebound. Any other kind of
//! mutex costs a test and a jump.

use std::arch::naked_asm;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::mem;
use std::os::fd::RawFd;
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use libc::{EOWNERDEAD, pthread_mutex_t};
use upwell_interpose::{Global, exempt};

use super::reservations::{self, Finding, Scope};
use super::{held, mutexes, opened, output_snapshots};

/// In glibc's mutex, in bytes.
const OWNER_OFFSET: usize = 8;
const KIND_OFFSET: usize = 16;
const ROBUST: u32 = 16;
/// Stands for the owner until the mutex has been made consistent.
const INCONSISTENT: c_int = c_int::MAX;

/// A clock and a time may follow the mutex.
type Function = unsafe extern "C" fn(*mut pthread_mutex_t, usize, usize) -> c_int;

/// The C library's `lock`, `trylock`, `timedlock`, `clocklock` and `unlock`.
pub static REAL: [AtomicUsize; 5] = [const { AtomicUsize::new(0) }; 5];
const UNLOCK: usize = 4;

struct Tables {
    descriptors: BTreeSet<RawFd>,
    /// For each mutex that has been used, its table and its offset there.
    places: BTreeMap<usize, Option<(RawFd, u64)>>,
}

static TABLES: Global<Tables> = Global::new(|| Tables { descriptors: BTreeSet::new(), places: BTreeMap::new() });
static HAS_TABLES: AtomicBool = AtomicBool::new(false);

fn tables() -> MutexGuard<'static, Tables> {
    TABLES.lock()
}

/// Native code has locked a part of this file.
pub fn note_table(descriptor: RawFd) {
    let mut tables = tables();
    tables.descriptors.insert(descriptor).then(|| tables.places.clear());
    HAS_TABLES.store(true, SeqCst);
}

pub fn forget_table(descriptor: RawFd) {
    if let Some(mut tables) = HAS_TABLES.load(SeqCst).then(tables) {
        tables.descriptors.remove(&descriptor).then(|| tables.places.clear());
        HAS_TABLES.store(!tables.descriptors.is_empty(), SeqCst);
    }
}

/// A fork has no interception, and is not followed.
fn place_of(mutex: *mut pthread_mutex_t) -> Option<(RawFd, Scope)> {
    (HAS_TABLES.load(SeqCst) && upwell_interpose::is_up() && !upwell_interpose::is_in_handler()).then_some(())?;
    let Tables { descriptors, places } = &mut *tables();
    let (descriptor, offset) = (*places.entry(mutex.addr()).or_insert_with(|| find(mutex.addr(), descriptors)))?;
    Some((descriptor, Scope::Mutex { offset }))
}

fn find(address: usize, tables: &BTreeSet<RawFd>) -> Option<(RawFd, u64)> {
    let table = upwell_proc::maps::read("self").ok()?;
    let line = upwell_proc::maps::lines(&table).find(|it| it.range.contains(&address))?;
    let is_mapped = |it: &&RawFd| rustix::fs::fstat(opened::borrow(**it)).is_ok_and(|it| it.st_ino == line.inode);
    Some((*tables.iter().find(is_mapped)?, line.offset + (address - line.range.start) as u64))
}

// SAFETY: none of these functions has a fourth argument of its own, and the stack is left as it is.
#[unsafe(naked)]
pub extern "C" fn enter<const FUNCTION: usize>() {
    naked_asm!(
        "mov rcx, [rip + {real} + {place}]",
        "test dword ptr [rdi + {kind}], {robust}",
        "jnz {handle}",
        "jmp rcx",
        real = sym REAL,
        place = const FUNCTION * size_of::<usize>(),
        kind = const KIND_OFFSET,
        robust = const ROBUST,
        handle = sym handle::<FUNCTION>,
    )
}

unsafe extern "C" fn handle<const FUNCTION: usize>(
    mutex: *mut pthread_mutex_t,
    second: usize,
    third: usize,
    real: Function,
) -> c_int {
    // SAFETY: it is the program's own call.
    let call = || unsafe { real(mutex, second, third) };
    match place_of(mutex) {
        None => call(),
        Some((descriptor, scope)) if FUNCTION == UNLOCK => unlock(descriptor, scope, call),
        // SAFETY: the program has given the mutex.
        Some((descriptor, scope)) => unsafe { lock(mutex, descriptor, scope, call) },
    }
}

/// # Safety
/// `take` must lock this robust mutex.
unsafe fn lock(mutex: *mut pthread_mutex_t, descriptor: RawFd, scope: Scope, take: impl Fn() -> c_int) -> c_int {
    // SAFETY: the thread holds the mutex. Its reservation goes on saying that its owner has died.
    let give_up = || unsafe {
        libc::pthread_mutex_consistent(mutex);
        mem::transmute::<usize, Function>(REAL[UNLOCK].load(SeqCst))(mutex, 0, 0)
    };
    loop {
        let (asker, mut result) = (exempt(rustix::thread::gettid), take());
        if ![0, EOWNERDEAD].contains(&result) {
            return result;
        }
        // SAFETY: the program has given the mutex.
        exempt(|| unsafe { mutexes::renew_owner(mutex.cast(), asker) });
        let finding = exempt(|| reservations::look(descriptor, scope, false, || _ = as_owner(give_up)));
        exempt(held::await_locks);
        match finding {
            Finding::Yielded { .. } => continue,
            Finding::Overdue => return libc::ENOLCK,
            Finding::Free => {}
            Finding::Orphaned => {
                // SAFETY: the thread holds the mutex, and leaves it as the C library does after such a death.
                unsafe { mutex.byte_add(OWNER_OFFSET).cast::<c_int>().write(INCONSISTENT) };
                result = EOWNERDEAD;
            }
        }
        reservations::add(descriptor, scope, 0);
        return result;
    }
}

/// An output snapshot finds out by itself which mutexes are held, so this one follows the call.
fn unlock(descriptor: RawFd, scope: Scope, give_up: impl Fn() -> c_int) -> c_int {
    exempt(held::await_locks);
    let released = reservations::begin_release(|it| (it.descriptor, it.scope) == (descriptor, scope));
    let result = as_owner(give_up);
    if released.iter().any(reservations::Lock::is_reserved)
        && output_snapshots::has_begun()
        && !upwell_interpose::is_claimed()
    {
        exempt(|| super::covered::cover_release(None));
    }
    reservations::end_release(&released, || result)
}

/// A process that is restored just ahead of the call is refused, since it has yet to take the mutex again.
fn as_owner(give_up: impl Fn() -> c_int) -> c_int {
    loop {
        let process = held::this_process();
        exempt(held::await_locks);
        match give_up() {
            libc::EPERM if held::this_process() != process => {}
            result => return result,
        }
    }
}
