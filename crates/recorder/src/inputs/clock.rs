//! `time.time` and its kin, for a worker. Busy loops call them millions of times a second, so they are not Python.

use std::sync::OnceLock;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::{IntoPyObjectExt, ffi, prelude::*};
use upwell_client::{Clock, Site};

use super::places::Places;
use super::recorder;
use crate::vectorcall::{Arguments, Callee, Slot};

/// What a call at one place in the code is given.
#[derive(Clone, Copy)]
enum Treatment {
    /// The present, unrecorded.
    Real,
    /// The same, since it goes into one of the standard library's timeouts.
    Timeout,
    Recorded(Site),
}

/// What `classify` gives for a timeout.
const TIMEOUT: u64 = 0;

static ON_TIMEOUT: OnceLock<Py<PyAny>> = OnceLock::new();

#[pyclass(frozen, dict, module = "upwell._native")]
pub struct ClockReader {
    clock: Clock,
    is_in_ns: bool,
    /// Takes a frame. Returns its site, [`TIMEOUT`] or None.
    classify: Py<PyAny>,
    callers: Places<Treatment, 1>,
    slot: Slot,
}

impl Callee for ClockReader {
    fn slot(&self) -> &Slot {
        &self.slot
    }

    fn call<'py>(&self, py: Python<'py>, arguments: Arguments) -> PyResult<Bound<'py, PyAny>> {
        if arguments.is_empty() {
            self.__call__(py)
        } else {
            Err(PyTypeError::new_err("this clock takes no arguments"))
        }
    }
}

impl ClockReader {
    fn treatment(&self, py: Python) -> PyResult<Treatment> {
        // SAFETY: the thread is attached, and the frame is borrowed or null.
        let Some(frame) = (unsafe { Borrowed::from_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) }) else {
            return Ok(Treatment::Real);
        };
        let classify = || {
            let site: Option<u64> = self.classify.bind(py).call1((frame,))?.extract()?;
            Ok(match site {
                None => Treatment::Real,
                Some(TIMEOUT) => Treatment::Timeout,
                Some(site) => Treatment::Recorded(Site(site)),
            })
        };
        self.callers.with(&frame, 1, classify, |treatment| *treatment)
    }

    fn in_units<'py>(&self, py: Python<'py>, time_ns: i64) -> PyResult<Bound<'py, PyAny>> {
        if self.is_in_ns { time_ns.into_bound_py_any(py) } else { (time_ns as f64 / 1e9).into_bound_py_any(py) }
    }
}

#[pymethods]
impl ClockReader {
    #[new]
    fn new(py: Python<'_>, clock: i32, is_in_ns: bool, classify: Py<PyAny>) -> PyResult<Bound<'_, Self>> {
        let clock = match clock {
            libc::CLOCK_REALTIME => Clock::Wall,
            libc::CLOCK_MONOTONIC => Clock::Monotonic,
            libc::CLOCK_PROCESS_CPUTIME_ID => Clock::ProcessTime,
            libc::CLOCK_THREAD_CPUTIME_ID => Clock::ThreadTime,
            _ => return Err(PyValueError::new_err("this clock cannot be recorded")),
        };
        ClockReader { clock, is_in_ns, classify, callers: Places::default(), slot: Slot::of::<Self>() }.into_object(py)
    }

    fn __call__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        crate::restored_threads::wait(py);
        let Some(recorder) = recorder() else { return self.in_units(py, self.clock.real_ns()) };
        match self.treatment(py)? {
            Treatment::Real => self.in_units(py, self.clock.real_ns()),
            Treatment::Timeout => {
                ON_TIMEOUT.get().map(|listener| listener.call0(py)).transpose()?;
                self.in_units(py, self.clock.real_ns())
            }
            Treatment::Recorded(site) => self.in_units(py, recorder.read_clock(site, self.clock)),
        }
    }

    #[staticmethod]
    fn watch_timeouts(listener: Py<PyAny>) {
        ON_TIMEOUT.get_or_init(|| listener);
    }

    /// For a shim that has found the site itself.
    fn at<'py>(&self, py: Python<'py>, site: u64) -> PyResult<Bound<'py, PyAny>> {
        self.in_units(py, recorder().map_or_else(|| self.clock.real_ns(), |it| it.read_clock(Site(site), self.clock)))
    }

    fn __reduce__<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        this.getattr("__qualname__")
    }
}
