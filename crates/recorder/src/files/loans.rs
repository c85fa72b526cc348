//! An extension that keeps the interpreter's lock counts on no other thread running Python meanwhile. So a thread that
//! must let go of it in the middle of native code only *lends* it, and none but the engine's threads may borrow it.
//!
//! The interpreter takes its lock under a mutex, and waits for it on a condition. Its calls of those functions come
//! here, where any other thread is held back until the loan is over.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]

use std::cell::{Cell, OnceCell};
use std::ffi::{CString, c_int};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::{io, mem, ptr};

use libc::{pthread_cond_t, pthread_mutex_t, sem_t, timespec};
use pyo3::{ffi, prelude::*, types::PyTuple};
use rustix::thread::futex;
use upwell_interpose::{per_thread, synchronise};

/// The names of the threads that may always borrow. Those that they start inherit them.
const BORROWERS: [&str; 3] = ["upwell-cuts", "upwell-files", "upwell-image"];

static LOANS: AtomicU32 = AtomicU32::new(0);
/// Borrowers that wait for one of Python's locks.
static BLOCKED_BORROWERS: AtomicU32 = AtomicU32::new(0);

/// How often one has been found so since the last of them got its lock.
static LOOKS: AtomicU32 = AtomicU32::new(0);
const LOOKS_FOR_DEADLOCK: u32 = 200;

per_thread! {
    static PERMITS: Cell<u32> = const { Cell::new(0) };
    /// It has outlasted its permit. It next takes the mutex in order to give the interpreter up.
    static MUST_LET_GO: Cell<bool> = const { Cell::new(false) };
}

/// A library's own thread must not touch thread-local variables.
pub fn is_pythons_thread() -> bool {
    // SAFETY: it only reads a key of the thread's.
    !unsafe { ffi::PyGILState_GetThisThreadState() }.is_null()
}

/// `PyGILState_Check` is always true once there has been a subinterpreter.
pub fn has_interpreter() -> bool {
    // SAFETY: it only compares the thread's state with the current one.
    is_pythons_thread() && unsafe { ffi::compat::PyThreadState_GetUnchecked() == ffi::PyGILState_GetThisThreadState() }
}

/// While it lasts, its thread may borrow, since it is in a part of the engine for which an output snapshot may have to
/// wait.
pub struct Permit(());

impl Permit {
    pub fn begin() -> Option<Self> {
        is_pythons_thread().then(|| (PERMITS.set(PERMITS.get() + 1), Permit(())).1)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        PERMITS.set(PERMITS.get() - 1);
        if is_barred() && has_interpreter() {
            MUST_LET_GO.set(true);
            (!upwell_interpose::is_exempt()).then(|| released(|| ()));
        }
    }
}

pub fn has_permit() -> bool {
    is_pythons_thread() && PERMITS.get() > 0
}

/// A [`Permit`] for a block of Python.
#[pyclass(frozen, module = "upwell._native")]
pub struct Borrowing;

#[pymethods]
impl Borrowing {
    #[new]
    fn new() -> Self {
        Borrowing
    }

    #[staticmethod]
    fn start_thread(name: &str, function: &Bound<PyAny>, arguments: &Bound<PyTuple>) -> PyResult<u64> {
        let _permit = Permit::begin();
        let (own, module) = (rustix::thread::name().map_err(io::Error::from)?, function.py().import("_thread")?);
        _ = rustix::thread::set_name(&CString::new(name)?);
        let started = module.call_method1("start_new_thread", (function, arguments));
        _ = rustix::thread::set_name(&own);
        started?.extract()
    }

    fn __enter__(&self) {
        mem::forget(Permit::begin());
    }

    #[pyo3(signature = (*_error))]
    fn __exit__(&self, _error: &Bound<PyTuple>) {
        drop(Permit(()));
    }
}

/// Only where the thread could let go of the interpreter in any case.
pub fn released<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: the lock is given up only by a thread that has it, and is taken again before any Python is touched.
    unsafe {
        let thread = has_interpreter().then(|| ffi::PyEval_SaveThread());
        let outcome = work();
        thread.inspect(|thread| ffi::PyEval_RestoreThread(*thread));
        outcome
    }
}

/// It would unless Python has called the engine.
pub fn would_lend() -> bool {
    upwell_interpose::is_exempt() && has_interpreter()
}

pub fn without_interpreter<T>(work: impl FnOnce() -> T) -> T {
    if !would_lend() {
        return released(work);
    }
    let _permit = Permit::begin();
    LOANS.fetch_add(1, SeqCst);
    let outcome = released(work);
    LOANS.fetch_sub(1, SeqCst);
    _ = futex::wake(&LOANS, futex::Flags::PRIVATE, i32::MAX as u32);
    outcome
}

/// For a thread that waits for an output snapshot, and asks some ten times a second. Whether a borrower needs a lock
/// that a thread which is held back must have, so that there can be no snapshot until the loan is over.
pub fn is_deadlocked() -> bool {
    is_any_open() && BLOCKED_BORROWERS.load(SeqCst) > 0 && LOOKS.fetch_add(1, SeqCst) >= LOOKS_FOR_DEADLOCK
}

fn has_borrowers_name() -> bool {
    rustix::thread::name().is_ok_and(|name| BORROWERS.iter().any(|it| it.as_bytes() == name.as_bytes()))
}

fn may_borrow() -> bool {
    PERMITS.get() > 0 || has_borrowers_name()
}

/// A fork has no interception, and no lender.
pub fn is_any_open() -> bool {
    LOANS.load(SeqCst) > 0 && upwell_interpose::is_up()
}

fn is_barred() -> bool {
    is_any_open() && !may_borrow()
}

/// # Safety
/// The thread must have the mutex. A condition that has woken it is signalled again, for the sake of a borrower.
unsafe fn await_turn(mutex: *mut pthread_mutex_t, condition: *mut pthread_cond_t) {
    if is_any_open() && MUST_LET_GO.take() {
        return;
    }
    while is_barred() {
        // SAFETY: the caller's promise.
        unsafe {
            (!condition.is_null()).then(|| libc::pthread_cond_broadcast(condition));
            libc::pthread_mutex_unlock(mutex);
            while let loans @ 1.. = LOANS.load(SeqCst) {
                _ = futex::wait(&LOANS, futex::Flags::PRIVATE, loans, None);
            }
            libc::pthread_mutex_lock(mutex);
        }
    }
}

/// These five take the place of the `real` ones, and spare the interpreter a trap for each futex. This one is for those
/// that unlock, signal or post.
pub(crate) unsafe extern "C" fn wake(
    what: usize,
    _: usize,
    _: usize,
    real: unsafe extern "C" fn(usize) -> c_int,
) -> c_int {
    // SAFETY: it is the interpreter's own call.
    synchronise(false, || unsafe { real(what) })
}

pub(crate) unsafe extern "C" fn lock(
    mutex: *mut pthread_mutex_t,
    _: usize,
    _: usize,
    real: unsafe extern "C" fn(*mut pthread_mutex_t) -> c_int,
) -> c_int {
    // SAFETY: it is the interpreter's own call.
    unsafe { (synchronise(false, || real(mutex)), await_turn(mutex, ptr::null_mut())).0 }
}

pub(crate) unsafe extern "C-unwind" fn timed_wait(
    condition: *mut pthread_cond_t,
    mutex: *mut pthread_mutex_t,
    deadline: *const timespec,
    real: unsafe extern "C-unwind" fn(*mut pthread_cond_t, *mut pthread_mutex_t, *const timespec) -> c_int,
) -> c_int {
    // SAFETY: it is the interpreter's own call.
    let result = unsafe { (synchronise(true, || real(condition, mutex, deadline)), await_turn(mutex, condition)).0 };
    let has_timed_out = result == libc::ETIMEDOUT;
    if super::protected::handle_wait(has_timed_out, may_borrow) == has_timed_out { result } else { 0 }
}

/// By this one it waits for a thread that has asked for its lock to take that. One that is held back never would.
pub(crate) unsafe extern "C-unwind" fn wait(
    condition: *mut pthread_cond_t,
    mutex: *mut pthread_mutex_t,
    _: usize,
    real: unsafe extern "C-unwind" fn(*mut pthread_cond_t, *mut pthread_mutex_t) -> c_int,
) -> c_int {
    // SAFETY: it is the interpreter's own call.
    if is_any_open() { 0 } else { unsafe { real(condition, mutex) } }
}

pub(crate) unsafe extern "C-unwind" fn semaphore_wait(
    semaphore: *mut sem_t,
    _: usize,
    _: usize,
    real: unsafe extern "C-unwind" fn(*mut sem_t) -> c_int,
) -> c_int {
    per_thread! {
        static WAS_NAMED: OnceCell<bool> = const { OnceCell::new() };
    }
    let count = u32::from(PERMITS.get() > 0 || WAS_NAMED.with(|it| *it.get_or_init(has_borrowers_name)));
    BLOCKED_BORROWERS.fetch_add(count, SeqCst);
    // SAFETY: it is the interpreter's own call.
    let wait = || unsafe { real(semaphore) };
    // A thread that keeps the interpreter may have to lend it.
    let result = if has_interpreter() { wait() } else { synchronise(false, wait) };
    BLOCKED_BORROWERS.fetch_sub(count, SeqCst);
    (count > 0).then(|| LOOKS.store(0, SeqCst));
    result
}
