//! A batch of submissions, as a context manager.

use pyo3::types::PyTuple;
use pyo3::{intern, prelude::*};

/// Python may be interrupted between any two of its own instructions, but never between these and their block.
#[pyclass(frozen, subclass, module = "upwell._native")]
pub struct Batch(Py<PyAny>);

#[pymethods]
impl Batch {
    #[new]
    fn new(session: Py<PyAny>) -> Self {
        Batch(session)
    }

    fn __enter__(&self, py: Python) -> PyResult<()> {
        self.0.call_method0(py, intern!(py, "begin_batch")).map(drop)
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python, _exception: &Bound<PyTuple>) -> PyResult<()> {
        self.0.call_method0(py, intern!(py, "end_batch")).map(drop)
    }
}
