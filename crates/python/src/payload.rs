//! Payloads, from Python's objects and back to them.

use std::ffi::c_int;

use bytes::Bytes;
use pyo3::types::{PyBytes, PyList};
use pyo3::{IntoPyObjectExt, ffi, prelude::*};
use upwell_client::{Incoming, Outcome, Outgoing, Session};
use upwell_protocol::{self as protocol, INLINE_LIMIT_BYTES};
use upwell_recorder::source::{HeldRefs, Source};

use crate::refs::{ObjectRef, Refs};

/// With its refs, which must be this session's.
pub fn source<'py>(client: &Session, payload: &Bound<'py, PyAny>) -> PyResult<Source<'py>> {
    Source::new(payload, |list| {
        let Refs { objects, ids } = Refs::new(client, list.iter().map(Ok))?;
        Ok(HeldRefs { objects: objects.into_iter().map(Bound::into_any).collect(), ids })
    })
}

pub fn to_python(py: Python<'_>, outcome: Outcome) -> PyResult<Bound<'_, PyAny>> {
    let Incoming { tag, stream, buffers, refs } = match outcome {
        Ok(incoming) => incoming,
        Err(failure) => return Failure(failure).into_bound_py_any(py),
    };
    let is_small = stream.len() <= INLINE_LIMIT_BYTES;
    let stream = if is_small { PyBytes::new(py, &stream).into_any() } else { View(stream).into_bound_py_any(py)? };
    if is_small && tag == 0 && buffers.is_empty() && refs.is_empty() {
        return Ok(stream);
    }
    let buffers = PyList::new(py, buffers.into_iter().map(View))?;
    (tag, stream, buffers, PyList::new(py, refs.into_iter().map(ObjectRef))?).into_bound_py_any(py)
}

/// Read-only bytes, often in shared memory, which stay on loan for as long as any array is made of them.
#[pyclass(frozen, module = "upwell._native")]
struct View(Bytes);

#[pymethods]
impl View {
    unsafe fn __getbuffer__(this: Bound<Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let bytes = &this.get().0;
        let (start, length, read_only) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as isize, 1);
        // SAFETY: Python supplies `view`. It takes a reference to `this`, whose bytes never move or change, and it
        // refuses a request to write.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, length, read_only, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }

    fn __len__(&self) -> usize {
        self.0.len()
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Failure(pub protocol::Failure);

#[pymethods]
impl Failure {
    #[getter]
    fn kind(&self) -> &'static str {
        use upwell_protocol::Failure::*;
        match self.0 {
            WorkerCrashed { .. } => "WorkerCrashed",
            ActorDied { .. } => "ActorDied",
            Diverged { .. } | ReplayDiffered { .. } => "Diverged",
            Expired => "Expired",
            Unschedulable { is_actor: false, .. } => "Unschedulable",
            Unschedulable { is_actor: true, .. } => "ActorUnschedulable",
            GroupRemoved { is_actor: false, .. } => "GroupRemoved",
            GroupRemoved { is_actor: true, .. } => "ActorGroupRemoved",
            NameTaken(_) => "NameTaken",
            NameUnknown(_) => "NameUnknown",
            Lost => "Lost",
            OutOfDisk { .. } => "OutOfDisk",
            CallCrashed { .. } => "CallCrashed",
            Cancelled { .. } => "Cancelled",
            Aborted { .. } => "Aborted",
            StreamDiverged { .. } => "StreamDiverged",
            ActorRestarted { .. } => "ActorRestarted",
        }
    }

    #[getter]
    fn message(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("{:?}", self.0)
    }
}

#[pyfunction]
pub fn digest<'py>(payload: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    Ok(PyBytes::new(payload.py(), &Source::without_refs(payload)?.outgoing().digest().0))
}

#[pyfunction]
pub fn stand_in<'py>(payload: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    let source = Source::without_refs(payload)?;
    let Outgoing { stream, buffers, .. } = source.outgoing();
    Ok(PyBytes::new(payload.py(), &upwell_client::stand_in(&stream, &buffers)))
}
