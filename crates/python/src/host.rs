//! The interpreter as the client's host, and the client's errors as Python's.

use pyo3::exceptions::{PyConnectionError, PyKeyboardInterrupt, PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use upwell_client::{Error, Host};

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
    pub need_thread: Option<&'a Py<PyAny>>,
}

impl<'a> Interpreter<'a> {
    pub fn new(py: Python<'a>) -> Self {
        Interpreter { py, need_thread: None }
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

    fn check_interrupt(&self) -> Result<(), Error> {
        self.py.check_signals().map_err(|raised| Error::Interrupted(raised.into()))
    }

    fn start_thread(&self) -> Result<(), Error> {
        let started = self.need_thread.map(|need_thread| need_thread.call0(self.py)).transpose();
        started.map(drop).map_err(|raised| Error::Interrupted(raised.into()))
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
                Error::Cancelled => PyKeyboardInterrupt::new_err(()),
                Error::NoStep | Error::BadPayload => PyRuntimeError::new_err(message),
                Error::System(error) => error.into(),
            }
        })
    }
}
