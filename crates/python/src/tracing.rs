//! Lets one thread trace another, which Python code cannot before 3.12. Only the events that were asked for reach
//! Python, so the libraries that a traced thread calls keep most of their speed.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::LazyLock;

use pyo3::ffi::{PyObject, PyThreadState, PyThreadState_Get};
use pyo3::prelude::*;

const CALL_EVENT: c_int = 0;
const OPCODE_EVENT: c_int = 7;

type TraceFunction = unsafe extern "C" fn(*mut PyObject, *mut PyObject, c_int, *mut PyObject) -> c_int;
type SetTrace = unsafe extern "C" fn(*mut PyThreadState, Option<TraceFunction>, *mut PyObject) -> c_int;

/// It is no part of the stable interface, and so is looked for.
static SET_TRACE: LazyLock<Option<SetTrace>> = LazyLock::new(|| {
    // SAFETY: the name ends in a zero, and every Python that exports the function gives it this signature.
    unsafe { std::mem::transmute::<*mut c_void, _>(libc::dlsym(libc::RTLD_DEFAULT, c"_PyEval_SetTrace".as_ptr())) }
});

/// The address of a thread's state.
#[pyclass(frozen, module = "upwell._native")]
pub struct Tracer(usize);

#[pymethods]
impl Tracer {
    #[new]
    fn new() -> Self {
        // SAFETY: the interpreter's lock is held.
        Tracer(unsafe { PyThreadState_Get() } as usize)
    }

    fn start(&self, callback: &Bound<PyAny>, with_calls: bool) -> bool {
        self.set(Some(if with_calls { trace::<true> } else { trace::<false> }), callback.as_ptr())
    }

    fn stop(&self) {
        self.set(None, null_mut());
    }
}

impl Tracer {
    fn set(&self, function: Option<TraceFunction>, callback: *mut PyObject) -> bool {
        // SAFETY: the interpreter's lock is held, and a tracer is not used once its thread has ended.
        SET_TRACE.is_some_and(|set_trace| unsafe { set_trace(self.0 as _, function, callback) } == 0)
    }
}

unsafe extern "C" fn trace<const WITH_CALLS: bool>(
    callback: *mut PyObject,
    frame: *mut PyObject,
    event: c_int,
    _: *mut PyObject,
) -> c_int {
    if event != OPCODE_EVENT && !(WITH_CALLS && event == CALL_EVENT) {
        return 0;
    }
    Python::attach(|py| {
        // SAFETY: both are alive when the interpreter calls this.
        let (callback, frame) =
            unsafe { (Bound::from_borrowed_ptr(py, callback), Bound::from_borrowed_ptr(py, frame)) };
        let args = (frame, event == CALL_EVENT).into_pyobject(py);
        args.and_then(|args| crate::host::call_or_stay(&callback, &args, None))
            .map_err(|error| error.restore(py))
            .map_or(-1, |_| 0)
    })
}
