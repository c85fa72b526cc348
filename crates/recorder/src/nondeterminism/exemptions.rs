//! Keeps interception from noting what the engine's own Python does.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use upwell_interpose::{Exemption, set_exemption};

use crate::host::call_or_stay;

/// By the numbers that Python has for them.
pub const ALL_KINDS: [Exemption; 4] = [Exemption::None, Exemption::Inputs, Exemption::Loading, Exemption::All];

/// The thread has at least this exemption meanwhile.
#[inline]
pub fn with<T>(exemption: Exemption, work: impl FnOnce() -> T) -> T {
    let before = set_exemption(exemption);
    set_exemption(before.max(exemption));
    let outcome = work();
    set_exemption(before);
    outcome
}

/// Wraps a function or a method, and puts no frame between that and its caller.
#[pyclass(frozen, dict, module = "upwell._native")]
pub struct Exempted(pub Py<PyAny>, pub Exemption);

#[pymethods]
impl Exempted {
    #[pyo3(signature = (*args, **keywords))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        with(self.1, || call_or_stay(self.0.bind(args.py()), args, keywords))
    }

    fn __get__<'py>(
        this: Bound<'py, Self>,
        instance: Option<Bound<'py, PyAny>>,
        _class: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static METHOD: pyo3::sync::PyOnceLock<Py<PyAny>> = pyo3::sync::PyOnceLock::new();
        match instance.filter(|instance| !instance.is_none()) {
            Some(instance) => METHOD.import(this.py(), "types", "MethodType")?.call1((this, instance)),
            None => Ok(this.into_any()),
        }
    }

    /// A method is pickled by its class and its name.
    fn __reduce__<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        this.getattr("__qualname__")
    }

    /// So it has the function's name and code.
    fn __getattr__<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
        self.0.bind(py).getattr(name)
    }
}
