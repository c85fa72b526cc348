//! Lets Python run the kept children that a `get` asks for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::vec;

use pyo3::{prelude::*, types::PyBytes};
use upwell_client::{self as client, Interlude, Outgoing};
use upwell_protocol::ObjectId;

use crate::order::{self, Run};
use crate::{host::OrRaise, payload};

/// The kept children that a `get` asks for. Each becomes the thread's step as it is yielded.
#[pyclass(module = "upwell._native")]
pub struct Children {
    client: Arc<client::Session>,
    interlude: Interlude,
    wanted: vec::IntoIter<ObjectId>,
}

/// Has `run_children` run those of the objects' tasks that this process has kept.
pub fn run(run_children: &Bound<PyAny>, client: &Arc<client::Session>, objects: &[ObjectId]) -> PyResult<()> {
    let Some(interlude) = client::Children(client).enter(objects).or_raise()? else { return Ok(()) };
    let children = Children { client: client.clone(), interlude, wanted: Vec::from(objects).into_iter() };
    let outcome = run_children.call1((children,));
    client::Children(client).leave(interlude).or_raise()?;
    outcome.map(drop)
}

#[pymethods]
impl Children {
    /// If the next child is like the one that `run` stands for, finishes that one and has `run` stand for the next.
    fn go_on<'py>(&mut self, run: &Run, result: &Bound<'py, PyBytes>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let Some(next) = self.wanted.as_slice().first().map(|object| object.task) else { return Ok(None) };
        let going_on = client::Children(&self.client).go_on(&Outgoing::plain(result.as_bytes()), next);
        let Some(args) = going_on.or_raise()? else { return Ok(None) };
        self.wanted.next();
        run.position.store(next.position, Relaxed);
        payload::to_python(result.py(), Ok(args)).map(Some)
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let order = client::Children(&self.client).start(self.interlude, &mut self.wanted).or_raise()?;
        order.map(|order| order::to_python(py, &self.client, order)).transpose()
    }
}
