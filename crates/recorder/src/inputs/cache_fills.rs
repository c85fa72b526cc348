//! Reports the results that go into a `functools.cache`, and whether they may rest on an input.
//!
//! The slot of the type is wrapped, and not the cached function, so that no frame is added to the user's stack.

use std::cell::Cell;
use std::sync::OnceLock;

use pyo3::{ffi, prelude::*};
use upwell_client::tally;
use upwell_interpose::per_thread;

/// Later results of one cache are reported only if they rest on an input.
const MAX_REPORTED: isize = 16;
/// A count that no other field of a cache has.
const PROBING_MISSES: isize = 5;

/// Python ends a daemon thread by unwinding it.
type Call =
    unsafe extern "C-unwind" fn(*mut ffi::PyObject, *mut ffi::PyObject, *mut ffi::PyObject) -> *mut ffi::PyObject;

struct Watch {
    real: Call,
    /// Which word of a cache counts its misses.
    misses_at: usize,
    listener: Py<PyAny>,
}

static WATCH: OnceLock<Watch> = OnceLock::new();

per_thread! {
    static IS_REPORTING: Cell<bool> = const { Cell::new(false) };
}

#[pyfunction]
pub fn watch_cache_fills(py: Python, listener: Py<PyAny>) -> PyResult<()> {
    let probe = py.import("functools")?.call_method1("cache", (py.get_type::<pyo3::types::PyInt>(),))?;
    (0..PROBING_MISSES).try_for_each(|number| probe.call1((number,)).map(drop))?;
    // SAFETY: only the probe's own words are read, and the slot is wrapped under the interpreter's lock.
    unsafe {
        let kind = &mut *probe.get_type_ptr();
        let words = std::slice::from_raw_parts(probe.as_ptr().cast(), kind.tp_basicsize as usize / size_of::<isize>());
        let misses_at = words.iter().rposition(|it: &isize| *it == PROBING_MISSES).expect("a cache counts its misses");
        let real = std::mem::transmute::<ffi::ternaryfunc, Call>(kind.tp_call.expect("a cache can be called"));
        if WATCH.set(Watch { real, misses_at, listener }).is_ok() {
            kind.tp_call = Some(std::mem::transmute::<Call, ffi::ternaryfunc>(call));
        }
    }
    Ok(())
}

unsafe extern "C-unwind" fn call(
    cache: *mut ffi::PyObject,
    args: *mut ffi::PyObject,
    keywords: *mut ffi::PyObject,
) -> *mut ffi::PyObject {
    let watch = WATCH.get().expect("it is set ahead of the slot");
    // SAFETY: Python calls a slot with its lock held, and with a living cache.
    unsafe {
        let misses = || cache.cast::<isize>().add(watch.misses_at).read();
        let before = (misses(), inputs());
        let result = (watch.real)(cache, args, keywords);
        if !result.is_null() && misses() != before.0 && (misses() <= MAX_REPORTED || inputs() != before.1) {
            return report(watch, cache, result, inputs() != before.1);
        }
        result
    }
}

fn inputs() -> u64 {
    tally::get() + upwell_interpose::count()
}

/// Apart from [`call`], whose frame is on the stack once for each level of a cached recursion. Returns the result, or
/// null if a signal's handler has raised meanwhile.
#[inline(never)]
unsafe fn report(
    watch: &Watch,
    cache: *mut ffi::PyObject,
    result: *mut ffi::PyObject,
    has_read: bool,
) -> *mut ffi::PyObject {
    if IS_REPORTING.replace(true) {
        return result;
    }
    // SAFETY: as in `call`, which owns the result.
    let (py, cache, result) = unsafe {
        let py = Python::assume_attached();
        (py, Bound::from_borrowed_ptr(py, cache), Bound::from_owned_ptr(py, result))
    };
    let args = (cache, &result, has_read).into_pyobject(py);
    let outcome = args.and_then(|args| crate::host::call_or_stay(watch.listener.bind(py), &args, None));
    IS_REPORTING.set(false);
    outcome.map_err(|error| error.restore(py)).map_or(std::ptr::null_mut(), |_| result.into_ptr())
}
