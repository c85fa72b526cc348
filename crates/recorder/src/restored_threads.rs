//! Holds a restored worker's other threads back until the one that took the image has put its session and its files in
//! order.
//!
//! They cannot stay where they were stopped, since they may have the heap's lock, or be in line for the interpreter's.
//! So each runs on until it would call a Python function, use the session, read a clock, or name a file or a process to
//! the kernel.

use std::ffi::{c_int, c_void};
use std::io::{Cursor, Write};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::{mem, ptr};

use pyo3::{ffi, prelude::*};
use rustix::fs::{Mode, OFlags};
use rustix::thread::{futex, gettid};
use upwell_snapshot::thread_ids;

const LOOK_EVERY: futex::Timespec = futex::Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// If the restoring thread is found in one wait for a lock so many times in a row, a thread that is held must have
/// that.
const LOOKS_FOR_DEADLOCK: u32 = 20;

type Evaluator = unsafe extern "C-unwind" fn(*mut ffi::PyThreadState, *mut c_void, c_int) -> *mut ffi::PyObject;

unsafe extern "C" {
    fn _PyInterpreterState_GetEvalFrameFunc(interpreter: *mut ffi::PyInterpreterState) -> *mut c_void;
    fn _PyInterpreterState_SetEvalFrameFunc(interpreter: *mut ffi::PyInterpreterState, evaluator: *mut c_void);
}

/// The handle of the thread that last took an image or an output snapshot of a worker, and its ID in a process restored
/// from that.
static CAPTURER: AtomicUsize = AtomicUsize::new(0);
static RESTORER: AtomicI32 = AtomicI32::new(0);
static ARE_HELD: AtomicU32 = AtomicU32::new(0);
static HAS_EVALUATOR: AtomicBool = AtomicBool::new(false);
/// The interpreter's own, or that of a debugger or a compiler.
static USUAL_EVALUATOR: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());

fn handle() -> usize {
    // SAFETY: it only reads the thread's own block.
    unsafe { libc::pthread_self() as usize }
}

/// For the thread that is about to take an image or an output snapshot.
pub fn before_capture() {
    CAPTURER.store(if crate::inputs::session().is_some() { handle() } else { 0 }, SeqCst);
}

/// Each thread of a restored process calls it, before any goes on.
pub fn begin() {
    upwell_interpose::arm();
    if CAPTURER.load(SeqCst) == handle() {
        RESTORER.store(gettid().as_raw_pid(), SeqCst);
        ARE_HELD.store(1, SeqCst);
    }
}

/// For the restoring thread, before it first lets go of the interpreter.
pub fn hold_at_calls(_: Python) {
    if ARE_HELD.load(SeqCst) != 0 && !HAS_EVALUATOR.swap(true, SeqCst) {
        // SAFETY: the interpreter's lock is held, and the new evaluator passes each frame on to the usual one.
        unsafe {
            let interpreter = ffi::PyInterpreterState_Get();
            USUAL_EVALUATOR.store(_PyInterpreterState_GetEvalFrameFunc(interpreter), SeqCst);
            _PyInterpreterState_SetEvalFrameFunc(interpreter, evaluate as Evaluator as *mut c_void);
        }
    }
}

#[pyfunction]
pub fn release_restored_threads(_py: Python) {
    if HAS_EVALUATOR.swap(false, SeqCst) {
        // SAFETY: the interpreter's lock is held, and that is the evaluator which it had.
        unsafe { _PyInterpreterState_SetEvalFrameFunc(ffi::PyInterpreterState_Get(), USUAL_EVALUATOR.load(SeqCst)) };
    }
    release();
}

fn release() {
    ARE_HELD.store(0, SeqCst);
    _ = futex::wake(&ARE_HELD, futex::Flags::PRIVATE, i32::MAX as u32);
}

unsafe extern "C-unwind" fn evaluate(
    thread: *mut ffi::PyThreadState,
    frame: *mut c_void,
    is_throwing: c_int,
) -> *mut ffi::PyObject {
    // SAFETY: Python calls this with its lock held, and with the arguments of the evaluator that it had before.
    unsafe {
        wait(Python::assume_attached());
        mem::transmute::<*mut c_void, Evaluator>(USUAL_EVALUATOR.load(SeqCst))(thread, frame, is_throwing)
    }
}

/// Only where the thread could let go of the interpreter in any case.
pub fn wait(_: Python) {
    if is_held() {
        crate::files::loans::released(await_release);
    }
}

/// For native code. A thread that has the interpreter goes on, since it may be in the middle of changing an object.
pub fn wait_unless_in_python() {
    if is_held() && !crate::files::loans::has_interpreter() {
        await_release();
    }
}

/// Those that the restoring thread starts are not.
fn is_held() -> bool {
    let is_other = |id| id != RESTORER.load(SeqCst) && thread_ids::first(id).is_some();
    ARE_HELD.load(SeqCst) != 0 && is_other(gettid().as_raw_pid())
}

/// It takes no lock, and leaves `errno` alone.
fn await_release() {
    let (mut last, mut looks) = (None, 0);
    while ARE_HELD.load(SeqCst) != 0 {
        if futex::wait(&ARE_HELD, futex::Flags::PRIVATE, 1, Some(&LOOK_EVERY)) == Err(rustix::io::Errno::TIMEDOUT) {
            let wait = restorers_wait();
            (looks, last) = (if wait.is_some() && wait == last { looks + 1 } else { 0 }, wait);
            if looks == LOOKS_FOR_DEADLOCK {
                release();
            }
        }
    }
}

/// Its system call and the first arguments, if it is waiting for a lock.
fn restorers_wait() -> Option<[u8; 24]> {
    let (mut path, mut call) = (Cursor::new([0; 48]), [0; 24]);
    write!(path, "/proc/self/task/{}/syscall", RESTORER.load(SeqCst)).ok()?;
    let path = &path.get_ref()[..path.position() as usize];
    let file = rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    rustix::io::read(file, &mut call).ok()?;
    let number = str::from_utf8(&call).ok()?.split(' ').next()?.parse();
    (number == Ok(libc::SYS_futex)).then_some(call)
}
