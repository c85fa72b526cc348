//! The interpreter as the client's host, and the client's errors as Python's.

use std::{hint::black_box, mem, ptr};

use pyo3::exceptions::{PyConnectionError, PyRuntimeError, PyValueError};
use pyo3::ffi::{PyObject, PyObject_Call};
use pyo3::types::{PyDict, PyTuple};
use pyo3::{ffi, intern, prelude::*};
use upwell_client::{Error, Host, Site};

pyo3::create_exception!(
    upwell._native,
    SessionLost,
    PyConnectionError,
    "The session is closed, its lease has expired, or its cluster is gone for good."
);

pyo3::create_exception!(
    upwell._native,
    ShardQuarantinedError,
    PyRuntimeError,
    "A get or a wait depends on a shard that a bug in Upwell has stopped. It may succeed once the shard runs again."
);

pyo3::import_exception!(upwell.exceptions, OutOfDiskError);

pub struct Interpreter<'a> {
    pub py: Python<'a>,
}

impl<'a> Interpreter<'a> {
    pub fn new(py: Python<'a>) -> Self {
        Interpreter { py }
    }
}

impl Host for Interpreter<'_> {
    fn block<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.py.detach(work)
    }

    /// Python runs signal handlers on its main thread alone.
    fn is_interruptible(&self) -> bool {
        thread_local! {
            static IS_MAIN: bool = rustix::thread::gettid() == rustix::process::getpid();
        }
        IS_MAIN.with(|is_main| *is_main)
    }

    fn stack(&self) -> u64 {
        users_stack(self.py).unwrap_or_default()
    }

    fn check_interrupt(&self) -> Result<(), Error> {
        self.py.check_signals().map_err(|raised| Error::Interrupted(raised.into()))
    }
}

/// The function and the line of each frame, as far as the worker's own, by which it ran the user's code.
///
/// Those of the worker that lie above these do not count, since only some processes have a wrapper around a submission.
fn users_stack(py: Python) -> PyResult<u64> {
    // SAFETY: the thread is attached, and the frame is borrowed or null.
    let mut next = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) };
    let mut stack = Site(0);
    while let Some(frame) = next.filter(|frame| !frame.is_none()) {
        let module = frame.getattr(intern!(py, "f_globals"))?.get_item(intern!(py, "__name__"));
        if !module.is_ok_and(|name| name.extract::<&str>().is_ok_and(|name| name.starts_with("upwell._worker"))) {
            let function = frame.getattr(intern!(py, "f_code"))?.getattr(intern!(py, "co_name"))?;
            let line: Option<i64> = frame.getattr(intern!(py, "f_lineno"))?.extract()?;
            stack = Site::of(&(stack, function.extract::<&str>()?, line));
        } else if stack != Site(0) {
            break;
        }
        next = Some(frame.getattr(intern!(py, "f_back"))?);
    }
    Ok(stack.0)
}

/// For a call that may block. If the interpreter ends meanwhile, Python unwinds the thread, which would abort the
/// process on reaching Rust. So the thread stays here instead.
pub fn call_or_stay<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    keywords: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    type Call = unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject, *mut PyObject) -> *mut PyObject;
    struct Stay;
    impl Drop for Stay {
        fn drop(&mut self) {
            loop {
                std::thread::park();
            }
        }
    }
    let (stay, keywords) = (Stay, keywords.map_or(ptr::null_mut(), Bound::as_ptr));
    // SAFETY: it is the same function, declared as one that may unwind. The arguments are alive, and of its types.
    unsafe {
        let call = mem::transmute::<*const (), Call>(black_box(PyObject_Call as *const ()));
        let returned = call(function.as_ptr(), args.as_ptr(), keywords);
        mem::forget(stay);
        Bound::from_owned_ptr_or_err(function.py(), returned)
    }
}

pub trait OrRaise<T> {
    fn or_raise(self) -> PyResult<T>;
}

impl<T> OrRaise<T> for Result<T, Error> {
    fn or_raise(self) -> PyResult<T> {
        self.map_err(|error| {
            let message = error.to_string();
            match error {
                Error::Interrupted(raised) => raised.downcast().map_or(PyRuntimeError::new_err(message), |it| *it),
                Error::Ended(_) | Error::OutcomeUnknown { .. } => SessionLost::new_err(message),
                Error::ForeignRef(_)
                | Error::OtherCluster(_)
                | Error::Invalid(_)
                | Error::Link(upwell_link::Error::BadAddress { .. }) => PyValueError::new_err(message),
                Error::Link(_) | Error::Unreachable { .. } | Error::NotReady { .. } => {
                    PyConnectionError::new_err(message)
                }
                Error::Stuck(_) => ShardQuarantinedError::new_err(message),
                Error::Refused(_) => OutOfDiskError::new_err(message),
                Error::NoStep | Error::BadPayload => PyRuntimeError::new_err(message),
                Error::System(error) => error.into(),
            }
        })
    }
}
