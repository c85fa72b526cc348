//! The interpreter as the client's host, and the client's errors as Python's.

mod call_sites;
pub mod codes;

use std::cell::OnceCell;
use std::os::fd::{IntoRawFd, RawFd};
use std::{hint::black_box, io, mem, ptr};

use pyo3::exceptions::{PyConnectionError, PyRuntimeError, PyValueError};
use pyo3::ffi::{PyObject, PyObject_Call};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use rustix::fs::{MemfdFlags, memfd_create};
use upwell_client::{Error, Host};
use upwell_interpose::per_thread;

use crate::files::loans::{self, Permit};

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
    /// An output snapshot waits for a blob that is being written.
    permit: OnceCell<Option<Permit>>,
}

impl<'a> Interpreter<'a> {
    pub fn new(py: Python<'a>) -> Self {
        Interpreter { py, permit: OnceCell::new() }
    }
}

impl Host for Interpreter<'_> {
    fn block<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.permit.get_or_init(Permit::begin);
        crate::task_turns::around_sleep(self.py, || self.py.detach(work))
    }

    /// Python runs signal handlers on its main thread alone.
    fn is_interruptible(&self) -> bool {
        per_thread! {
            static IS_MAIN: OnceCell<bool> = const { OnceCell::new() };
        }
        IS_MAIN.with(|it| *it.get_or_init(|| rustix::thread::gettid() == rustix::process::getpid()))
    }

    fn stack(&self, label: &str) -> u64 {
        call_sites::users_stack(self.py, label).unwrap_or_default()
    }

    fn check_interrupt(&self) -> Result<(), Error> {
        if loans::is_any_open() {
            return Ok(());
        }
        crate::nondeterminism::admit_signals(self.py);
        self.py.check_signals().map_err(|raised| Error::Interrupted(raised.into()))
    }
}

/// The handlers' changes to files may wait for output snapshots, which need the interpreter.
#[pyfunction]
pub fn exit_as_c_does(py: Python) {
    py.detach(|| std::process::exit(0))
}

/// The same handlers, for a process that must then tell its node that it ends.
#[pyfunction]
pub fn run_c_exit_handlers(py: Python) {
    unsafe extern "C" {
        fn __cxa_finalize(library: *mut libc::c_void);
    }
    // SAFETY: null stands for all libraries. The caller has no threads of the user's, and uses no library afterwards.
    py.detach(|| unsafe { __cxa_finalize(ptr::null_mut()) })
}

/// As `os.memfd_create`, which a Python that was built for an old C library lacks.
#[pyfunction]
pub fn memory_file(name: &str) -> io::Result<RawFd> {
    Ok(memfd_create(name, MemfdFlags::CLOEXEC)?.into_raw_fd())
}

/// For a call that may block. If the interpreter ends meanwhile, Python unwinds the thread, which would abort the
/// process on reaching Rust. So the thread stays here instead.
#[inline]
pub fn or_stay<T>(call: impl FnOnce() -> T) -> T {
    struct Stay;
    impl Drop for Stay {
        fn drop(&mut self) {
            loop {
                std::thread::park();
            }
        }
    }
    let stay = Stay;
    let returned = call();
    mem::forget(stay);
    returned
}

/// As [`or_stay`] has it.
pub fn call_or_stay<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    keywords: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    type Call = unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject, *mut PyObject) -> *mut PyObject;
    let keywords = keywords.map_or(ptr::null_mut(), Bound::as_ptr);
    // SAFETY: it is the same function, declared as one that may unwind. The arguments are alive, and of its types.
    unsafe {
        let call = mem::transmute::<*const (), Call>(black_box(PyObject_Call as *const ()));
        Bound::from_owned_ptr_or_err(function.py(), or_stay(|| call(function.as_ptr(), args.as_ptr(), keywords)))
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
