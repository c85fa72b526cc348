//! Refs, as Python objects.

use std::hash::{Hash, Hasher};

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyType};
use upwell_client::{Error, Ref, Session};
use upwell_protocol::{Invalid, ObjectId, require};
use upwell_recorder::{
    host::OrRaise,
    ids::{id_bytes, id_from, parse_id},
};

use crate::session;

#[pyclass(frozen, eq, hash, generic, weakref, module = "upwell")]
pub struct ObjectRef(pub Ref);

impl PartialEq for ObjectRef {
    fn eq(&self, other: &Self) -> bool {
        self.0.id() == other.0.id()
    }
}

impl Hash for ObjectRef {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.id().hash(hasher);
    }
}

#[pymethods]
impl ObjectRef {
    #[getter]
    fn _is_actor(&self) -> bool {
        self.0.id().is_actor()
    }

    #[getter]
    fn _id<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        id_bytes(py, self.0.id())
    }

    fn hex(&self, py: Python) -> PyResult<String> {
        Ok(self.write_down(py)?.to_string())
    }

    fn binary<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        Ok(id_bytes(py, self.write_down(py)?))
    }

    #[staticmethod]
    fn from_hex(py: Python, text: &str) -> PyResult<Self> {
        let id: ObjectId = parse_id(text)?;
        require(id.is_value(), Invalid::NotAValue(id)).map_err(Error::from).or_raise()?;
        Self::_from_any_hex(py, text)
    }

    #[staticmethod]
    fn _from_any_hex(py: Python, text: &str) -> PyResult<Self> {
        let id = parse_id(text)?;
        let session = current_or_parents(py)?;
        let session = session.get();
        session.client.check_origin(&session.host(py), id).or_raise()?;
        session.client.hold(id).map(ObjectRef).or_raise()
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyAny>, (String,))> {
        Ok((PyType::new::<Self>(py).getattr("_from_any_hex")?, (self.hex(py)?,)))
    }

    #[getter]
    fn _task_id<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        id_bytes(py, self.0.id().task.result(0))
    }

    fn _mark_scarce(&self) {
        self.0.mark_scarce();
    }

    fn _note_contents(&self, refs: Vec<PyRef<ObjectRef>>) {
        self.0.note_contents(refs.iter().map(|it| it.0.id()));
    }

    fn is_nil(&self) -> bool {
        false
    }

    fn __copy__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __deepcopy__(this: Py<Self>, _memo: &Bound<PyAny>) -> Py<Self> {
        this
    }

    /// It has no side effect, so what it shows is not promised to be readable later.
    fn __repr__(&self) -> String {
        format!("ObjectRef({})", self.0.id())
    }
}

impl ObjectRef {
    fn write_down(&self, py: Python) -> PyResult<ObjectId> {
        let session = current_or_parents(py)?;
        let session = session.get();
        let id = session.client.id_of(&self.0).or_raise()?;
        session.client.pin(&session.host(py), id).or_raise().map(|()| id)
    }
}

/// A ref may be the first thing that a child process uses.
fn current_or_parents(py: Python) -> PyResult<Py<session::Session>> {
    session::current(py).or_else(|_| {
        py.import("upwell._core.inherited_context")?.call_method0("join_parents_cluster")?;
        session::current(py)
    })
}

#[pyfunction]
pub fn adopt(py: Python, id: &[u8]) -> PyResult<ObjectRef> {
    let id = id_from(id)?;
    Ok(ObjectRef(session::current(py)?.get().client.adopt(id)))
}

/// Refs, kept alive for a call even if another thread empties the list that they came in, and their IDs.
#[derive(Default)]
pub struct Refs<'py> {
    pub objects: Vec<Bound<'py, ObjectRef>>,
    pub ids: Vec<ObjectId>,
}

impl<'py> Refs<'py> {
    pub fn new(client: &Session, items: impl Iterator<Item = PyResult<Bound<'py, PyAny>>>) -> PyResult<Self> {
        let (count, _) = items.size_hint();
        let mut refs = Refs { objects: Vec::with_capacity(count), ids: Vec::with_capacity(count) };
        for item in items {
            let object = item?.cast_into::<ObjectRef>().map_err(|error| {
                PyTypeError::new_err(format!("expected only ObjectRefs, but got {}", error.into_inner().get_type()))
            })?;
            refs.ids.push(client.id_of(&object.get().0).or_raise()?);
            refs.objects.push(object);
        }
        Ok(refs)
    }
}
