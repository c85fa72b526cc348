//! What takes the place of a library's function in a worker, and the guard in front of each global random generator.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pyo3::types::{PyDict, PyTuple};
use pyo3::{IntoPyObjectExt, intern, prelude::*};
use upwell_client::{span, tally};
use upwell_interpose::Exemption;

use crate::nondeterminism::exemptions;
use crate::vectorcall::{Arguments, Callee, Slot};

/// That of a generator whose draws cannot be intercepted. It is claimed whenever its thread comes back from the engine.
static UNWATCHED: OnceLock<Py<GeneratorGuard>> = OnceLock::new();

pub fn reclaim_generators(py: Python) -> PyResult<()> {
    UNWATCHED.get().map_or(Ok(()), |guard| guard.get().ensure(py))
}

/// Has a global generator seeded before a task first draws from it, and again when a replay has caught up.
#[pyclass(frozen, module = "upwell._native")]
pub struct GeneratorGuard {
    /// Seeds it if that is due, having called `mark`.
    claim: Py<PyAny>,
    /// Is held for each claim, and for each draw that takes this as its lock. It is re-entrant.
    lock: Py<PyAny>,
    claimed_in: AtomicU64,
}

#[pymethods]
impl GeneratorGuard {
    #[new]
    fn new(claim: Py<PyAny>, lock: Py<PyAny>) -> Self {
        GeneratorGuard { claim, lock, claimed_in: AtomicU64::new(0) }
    }

    fn ensure(&self, py: Python) -> PyResult<()> {
        // Another thread may get in while the claim returns.
        while self.claimed_in.load(Relaxed) != span::current() {
            self.claim.call0(py)?;
        }
        Ok(())
    }

    fn mark(&self) {
        self.claimed_in.store(span::current(), Relaxed);
    }

    fn unmark(&self) {
        self.claimed_in.store(0, Relaxed);
    }

    fn ensure_after_waits(this: Py<Self>) {
        UNWATCHED.get_or_init(|| this);
    }

    fn __enter__(&self, py: Python) -> PyResult<()> {
        self.lock.call_method0(py, intern!(py, "acquire"))?;
        tally::add();
        self.ensure(py).inspect_err(|_| _ = self.lock.call_method0(py, intern!(py, "release")))
    }

    fn __exit__(&self, py: Python, _kind: &Bound<PyAny>, _error: &Bound<PyAny>, _trace: &Bound<PyAny>) -> PyResult<()> {
        self.lock.call_method0(py, intern!(py, "release")).map(drop)
    }
}

/// Like a built-in function, and unlike one of Python's, it is not bound to an instance whose class holds it.
#[pyclass(frozen, dict, weakref, module = "upwell._native")]
pub struct Shim {
    function: Py<PyAny>,
    guard: Option<Py<GeneratorGuard>>,
    is_write: bool,
    slot: Slot,
}

impl Shim {
    #[inline]
    fn around<T>(&self, call: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        exemptions::with(Exemption::Inputs, || {
            if let Some(guard) = self.guard.as_ref().map(Py::get)
                && guard.claimed_in.load(Relaxed) != span::count_input()
            {
                Python::attach(|py| guard.ensure(py))?;
            }
            call()
        })
    }
}

impl Callee for Shim {
    fn slot(&self) -> &Slot {
        &self.slot
    }

    #[inline]
    fn call<'py>(&self, py: Python<'py>, arguments: Arguments) -> PyResult<Bound<'py, PyAny>> {
        if self.is_write
            && let Some(count) = super::append_runs::write(py, arguments)?
        {
            return count.into_bound_py_any(py);
        }
        self.around(|| arguments.forward(self.function.bind(py)))
    }
}

#[pymethods]
impl Shim {
    #[new]
    #[pyo3(signature = (function, guard=None, *, is_write=false))]
    fn new(function: Bound<'_, PyAny>, guard: Option<Py<GeneratorGuard>>, is_write: bool) -> PyResult<Bound<'_, Self>> {
        let (py, slot) = (function.py(), Slot::around::<Self>(&function));
        Shim { function: function.unbind(), guard, is_write, slot }.into_object(py)
    }

    #[pyo3(signature = (*args, **keywords))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        self.around(|| crate::host::call_or_stay(self.function.bind(args.py()), args, keywords))
    }

    fn __reduce__<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        this.getattr("__qualname__")
    }
}
