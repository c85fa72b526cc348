//! Runs what the main thread has been asked to do between two of its bytecodes.

use std::ffi::{CStr, c_int, c_void};

use pyo3::{ffi, prelude::*};
use upwell_interpose::Global;

type Switch = unsafe extern "C" fn(*mut ffi::PyThreadState);

/// Python 3.10 has neither.
static TRACING: Global<Option<(Switch, Switch)>> =
    Global::new(|| find(c"PyThreadState_EnterTracing").zip(find(c"PyThreadState_LeaveTracing")));

fn find(name: &CStr) -> Option<Switch> {
    // SAFETY: that is the signature of both.
    unsafe { std::mem::transmute::<*mut c_void, Option<Switch>>(libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr())) }
}

/// Returns what a pending call must. No profiler or tracer sees the `listener`: Python 3.11 would not begin a function
/// that is traced while another pending call is waiting, nor make that call until this one has returned.
pub fn run(listener: Option<&Py<PyAny>>) -> c_int {
    let Some(listener) = listener else { return 0 };
    Python::attach(|py| {
        let tracing = (py.version_info() < (3, 12)).then(|| *TRACING.lock()).flatten();
        // SAFETY: this thread has the interpreter's lock.
        let flip = |switch: Switch| unsafe { switch(ffi::PyThreadState_Get()) };
        tracing.inspect(|(enter, _)| flip(*enter));
        let outcome = listener.call0(py);
        tracing.inspect(|(_, leave)| flip(*leave));
        outcome.map_or_else(|error| (error.restore(py), -1).1, |_| 0)
    })
}
