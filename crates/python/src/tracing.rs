//! Lets one thread trace another, which Python code cannot before 3.12. Only the events that were asked for reach
//! Python, so the libraries that a traced thread calls keep most of their speed.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::LazyLock;

use pyo3::ffi::{PyObject, PyThreadState, PyThreadState_Get};
use pyo3::types::PyInt;
use pyo3::{intern, prelude::*};

const CALL_EVENT: c_int = 0;
const OPCODE_EVENT: c_int = 7;

type TraceFunction = unsafe extern "C" fn(*mut PyObject, *mut PyObject, c_int, *mut PyObject) -> c_int;
type SetTrace = unsafe extern "C" fn(*mut PyThreadState, Option<TraceFunction>, *mut PyObject) -> c_int;

/// It is no part of the stable interface, and so is looked for.
static SET_TRACE: LazyLock<Option<SetTrace>> = LazyLock::new(|| {
    // SAFETY: the name ends in a zero, and every Python that exports the function gives it this signature.
    unsafe { std::mem::transmute::<*mut c_void, _>(libc::dlsym(libc::RTLD_DEFAULT, c"_PyEval_SetTrace".as_ptr())) }
});

/// From Python 3.11 on. It passes over an instruction for a fraction of what the attribute costs.
static GET_OFFSET: LazyLock<Option<unsafe extern "C" fn(*mut PyObject) -> c_int>> = LazyLock::new(|| {
    // SAFETY: as above.
    unsafe { std::mem::transmute::<*mut c_void, _>(libc::dlsym(libc::RTLD_DEFAULT, c"PyFrame_GetLasti".as_ptr())) }
});

/// The offset of an instruction, and what some of its frame's variables hold there.
type Place = (i32, Vec<(Py<PyAny>, i64)>);

#[pyclass(frozen)]
struct Listener {
    callback: Py<PyAny>,
    sought: Option<Place>,
}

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

    fn start(&self, callback: Bound<PyAny>, sought: Option<Place>) -> PyResult<bool> {
        let listener = Bound::new(callback.py(), Listener { callback: callback.clone().unbind(), sought })?;
        Ok(self.set(Some(trace), listener.as_ptr()))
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

fn is_at(frame: &Bound<PyAny>, (offset, counters): &Place) -> PyResult<bool> {
    if frame.getattr(intern!(frame.py(), "f_lasti"))?.extract::<i32>()? != *offset {
        return Ok(false);
    }
    if counters.is_empty() {
        return Ok(true);
    }
    let variables = frame.getattr(intern!(frame.py(), "f_locals"))?;
    let holds =
        |value: Bound<PyAny>, count| value.is_exact_instance_of::<PyInt>() && value.extract().ok() == Some(count);
    Ok(counters.iter().all(|(name, count)| variables.get_item(name).is_ok_and(|value| holds(value, *count))))
}

unsafe extern "C" fn trace(listener: *mut PyObject, frame: *mut PyObject, event: c_int, _: *mut PyObject) -> c_int {
    if event != OPCODE_EVENT && event != CALL_EVENT {
        return 0;
    }
    // SAFETY: the interpreter calls this with its lock held and both alive, and the first is what `start` gave it.
    let (listener, frame) = unsafe {
        let py = Python::assume_attached();
        (Bound::from_borrowed_ptr(py, listener).cast_into_unchecked::<Listener>(), Bound::from_borrowed_ptr(py, frame))
    };
    if let (OPCODE_EVENT, Some((offset, _)), Some(get_offset)) = (event, &listener.get().sought, *GET_OFFSET)
        // SAFETY: it is a frame.
        && unsafe { get_offset(frame.as_ptr()) } != *offset
    {
        return 0;
    }
    Python::attach(|py| {
        let tell = || {
            let is_wanted = match &listener.get().sought {
                // A generator is entered again for each of its items.
                Some(_) if event == CALL_EVENT => !frame.getattr(intern!(py, "f_trace_opcodes"))?.is_truthy()?,
                Some(place) => is_at(&frame, place)?,
                None => event == OPCODE_EVENT,
            };
            if is_wanted {
                let args = (&frame, event == CALL_EVENT).into_pyobject(py)?;
                upwell_recorder::host::call_or_stay(listener.get().callback.bind(py), &args, None)?;
            }
            Ok(())
        };
        tell().map_err(|error: PyErr| error.restore(py)).map_or(-1, |()| 0)
    })
}
