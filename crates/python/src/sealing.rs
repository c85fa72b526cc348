//! See [`upwell_link::sealing`].

use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::{buffer::PyUntypedBuffer, prelude::*};
use upwell_interpose::exempt;
use upwell_link::{Error, sealing};

use crate::images::Buffers;

fn change<T>(contents: &Bound<PyAny>, work: impl FnOnce(&mut [u8]) -> Result<T, Error>) -> PyResult<T> {
    let buffer = PyUntypedBuffer::get(contents)?;
    if buffer.readonly() || !buffer.is_c_contiguous() || buffer.buf_ptr().is_null() {
        return Err(PyValueError::new_err("the contents must be contiguous and writable"));
    }
    // SAFETY: it stays where it is while it is exported, and no other Python runs meanwhile.
    let contents = unsafe { std::slice::from_raw_parts_mut(buffer.buf_ptr().cast(), buffer.len_bytes()) };
    exempt(|| work(contents)).map_err(|error| PyOSError::new_err(error.to_string()))
}

#[pyfunction]
pub fn seal(node: &str, contents: &Bound<PyAny>) -> PyResult<Vec<u8>> {
    change(contents, |contents| sealing::seal(node, contents))
}

#[pyfunction]
pub fn unseal(node: &str, label: &[u8], sealed: Bound<PyAny>, contents: &Bound<PyAny>) -> PyResult<bool> {
    let sealed = Buffers::of(&[sealed])?;
    change(contents, |contents| sealing::unseal(node, label, sealed.slices()[0], contents))
}
