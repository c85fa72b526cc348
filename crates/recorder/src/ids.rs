//! How IDs are spelled in Python.

use std::str::FromStr;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use upwell_protocol::{BadId, ObjectId};

pub fn parse_id<T: FromStr<Err = BadId>>(text: &str) -> PyResult<T> {
    text.parse().map_err(|error: BadId| PyValueError::new_err(error.to_string()))
}

pub fn id_from(bytes: &[u8]) -> PyResult<ObjectId> {
    let error = |_| PyValueError::new_err(format!("an ID has {} bytes", ObjectId::BYTES));
    bytes.try_into().map(ObjectId::from_bytes).map_err(error)
}

pub fn id_bytes(py: Python<'_>, id: ObjectId) -> Bound<'_, PyBytes> {
    PyBytes::new(py, &id.to_bytes())
}
