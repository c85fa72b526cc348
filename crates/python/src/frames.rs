//! Where each of the interpreter's threads is.

use pyo3::{ffi, prelude::*};

/// `sys._current_frames` allocates while it has the list of threads locked. In Python 3.11 that may start a
/// collection, whose finalizers lose the interpreter's lock to a thread that then waits for the list for ever.
#[pyfunction]
pub fn current_frames(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    // SAFETY: the name is a C string, and the result is borrowed from `sys`.
    let list = unsafe { Bound::from_borrowed_ptr_or_err(py, ffi::PySys_GetObject(c"_current_frames".as_ptr())) }?;
    // SAFETY: this thread has the interpreter's lock, and keeps it until the collector is as it was.
    let was_enabled = unsafe { ffi::PyGC_Disable() } != 0;
    let frames = list.call0();
    if was_enabled {
        // SAFETY: as above.
        unsafe { ffi::PyGC_Enable() };
    }
    frames
}
