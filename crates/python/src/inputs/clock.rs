//! `time.time` and its kin, for a worker. Busy loops call them millions of times a second, so they are not Python.

use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::{IntoPyObjectExt, ffi, intern, prelude::*};
use upwell_client::{Clock, Site};
use upwell_protocol::Map;

use super::recorder;

/// Code that is compiled again and again would otherwise be kept for ever.
const MAX_CALLERS: usize = 10_000;

/// What a call at one place in the code is given.
#[derive(Clone, Copy)]
enum Treatment {
    /// The present, unrecorded, since it goes into a timeout.
    Real,
    Recorded(Site),
}

/// By the address of the code, which is kept alive, and the instruction.
type Callers = Map<(usize, i32), (Treatment, Py<PyAny>)>;

#[pyclass(frozen, dict, module = "upwell._native")]
pub struct ClockReader {
    clock: Clock,
    is_in_ns: bool,
    /// Takes a frame. Returns its site or None.
    classify: Py<PyAny>,
    callers: Mutex<Callers>,
}

impl ClockReader {
    fn treatment(&self, py: Python) -> PyResult<Treatment> {
        // SAFETY: the thread is attached. The frame is borrowed or null, and its code is a new reference.
        let (frame, code) = unsafe {
            let Some(frame) = Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) else {
                return Ok(Treatment::Real);
            };
            let code = Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame.as_ptr().cast()).cast());
            (frame, code)
        };
        let key = (code.as_ptr() as usize, frame.getattr(intern!(py, "f_lasti"))?.extract()?);
        if let Some((treatment, _)) = self.callers.lock().get(&key) {
            return Ok(*treatment);
        }
        let site: Option<u64> = self.classify.call1(py, (frame,))?.extract(py)?;
        let treatment = site.map_or(Treatment::Real, |site| Treatment::Recorded(Site(site)));
        let mut callers = self.callers.lock();
        // Dropped only once the lock is free, since dropping code can run any.
        let _forgotten = (callers.len() >= MAX_CALLERS).then(|| std::mem::take(&mut *callers));
        callers.insert(key, (treatment, code.unbind()));
        drop(callers);
        Ok(treatment)
    }

    fn in_units<'py>(&self, py: Python<'py>, time_ns: i64) -> PyResult<Bound<'py, PyAny>> {
        if self.is_in_ns { time_ns.into_bound_py_any(py) } else { (time_ns as f64 / 1e9).into_bound_py_any(py) }
    }
}

#[pymethods]
impl ClockReader {
    #[new]
    fn new(clock: i32, is_in_ns: bool, classify: Py<PyAny>) -> PyResult<Self> {
        let clock = match clock {
            libc::CLOCK_REALTIME => Clock::Wall,
            libc::CLOCK_MONOTONIC => Clock::Monotonic,
            libc::CLOCK_PROCESS_CPUTIME_ID => Clock::ProcessTime,
            libc::CLOCK_THREAD_CPUTIME_ID => Clock::ThreadTime,
            _ => return Err(PyValueError::new_err("this clock cannot be recorded")),
        };
        Ok(ClockReader { clock, is_in_ns, classify, callers: Mutex::default() })
    }

    fn __call__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        crate::restored_threads::wait(py);
        let Some(recorder) = recorder() else { return self.in_units(py, self.clock.real_ns()) };
        match self.treatment(py)? {
            Treatment::Real => self.in_units(py, self.clock.real_ns()),
            Treatment::Recorded(site) => self.in_units(py, recorder.read_clock(site, self.clock)),
        }
    }

    /// For a shim that has found the site itself.
    fn at<'py>(&self, py: Python<'py>, site: u64) -> PyResult<Bound<'py, PyAny>> {
        self.in_units(py, recorder().map_or_else(|| self.clock.real_ns(), |it| it.read_clock(Site(site), self.clock)))
    }

    fn __reduce__<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        this.getattr("__qualname__")
    }
}
