//! Has the clocks of processor time go on in a restored process from where they stood in its image.
//!
//! The kernel starts them again from zero, so a loop that waits for one would spin for as long as the process had lived.
//! User code may have taken the functions out of their module long ago, so it is the functions themselves that change.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use pyo3::types::PyCFunction;
use pyo3::{ffi, prelude::*};
use rustix::process::getpid;
use rustix::thread::gettid;
use rustix::time::{ClockId, clock_gettime};

static PROCESS_OFFSET_NS: AtomicI64 = AtomicI64::new(0);
static MAIN_THREAD_OFFSET_NS: AtomicI64 = AtomicI64::new(0);

/// How every version of CPython begins a built-in function.
#[repr(C)]
struct BuiltIn {
    head: ffi::PyObject,
    definition: *mut ffi::PyMethodDef,
}

fn real_ns(clock: ClockId) -> i64 {
    let now = clock_gettime(clock);
    now.tv_sec * 1_000_000_000 + now.tv_nsec
}

#[pyfunction]
fn process_time_ns() -> i64 {
    real_ns(ClockId::ProcessCPUTime) + PROCESS_OFFSET_NS.load(Relaxed)
}

#[pyfunction]
fn thread_time_ns() -> i64 {
    real_ns(ClockId::ThreadCPUTime) + if gettid() == getpid() { MAIN_THREAD_OFFSET_NS.load(Relaxed) } else { 0 }
}

#[pyfunction]
fn process_time() -> f64 {
    process_time_ns() as f64 / 1e9
}

#[pyfunction]
fn thread_time() -> f64 {
    thread_time_ns() as f64 / 1e9
}

/// For the main thread.
#[pyfunction]
pub fn continue_cpu_clocks(py: Python, process_ns: i64, thread_ns: i64) -> PyResult<()> {
    PROCESS_OFFSET_NS.store(process_ns - real_ns(ClockId::ProcessCPUTime), Relaxed);
    MAIN_THREAD_OFFSET_NS.store(thread_ns - real_ns(ClockId::ThreadCPUTime), Relaxed);
    let time = py.import("time")?;
    for ours in [
        wrap_pyfunction!(process_time_ns, py)?,
        wrap_pyfunction!(thread_time_ns, py)?,
        wrap_pyfunction!(process_time, py)?,
        wrap_pyfunction!(thread_time, py)?,
    ] {
        if let Ok(theirs) = time.getattr(ours.getattr("__name__")?.extract::<String>()?)?.cast_into::<PyCFunction>() {
            let [ours, theirs] = [&ours, &theirs].map(|function| function.as_ptr().cast::<BuiltIn>());
            // SAFETY: both are built-in functions that take no arguments and ignore their module, the interpreter's
            // lock is held, and our definition is never freed.
            unsafe { (*theirs).definition = (*ours).definition };
        }
    }
    Ok(())
}
