//! Cancelling a submission, pacing its stream, and hearing of its result without waiting.

use pyo3::{IntoPyObjectExt, prelude::*};
use upwell_client as client;
use upwell_protocol::{Cancel, TaskId};
use upwell_recorder::host::OrRaise;

use crate::{batch, payload, refs::ObjectRef, session::Session, template::Template};

#[pyclass(frozen, module = "upwell._native")]
pub struct Caller(Py<Session>);

impl Caller {
    fn client(&self) -> client::Caller<'_> {
        client::Caller(&self.0.get().client)
    }

    fn task_of(&self, object: &ObjectRef) -> PyResult<TaskId> {
        Ok(self.0.get().client.id_of(&object.0).or_raise()?.task)
    }
}

#[pymethods]
impl Caller {
    #[new]
    fn new(session: Py<Session>) -> Self {
        Caller(session)
    }

    fn cancel(&self, py: Python, object: &ObjectRef, force: bool, recursive: bool) -> PyResult<()> {
        let cancel = Cancel { task: self.task_of(object)?, force, recursive, serial: 0 };
        let session = self.0.get();
        batch::request(py, &session.client, || self.client().cancel(&session.host(py), cancel)).or_raise()
    }

    fn is_call(&self, py: Python, object: &ObjectRef) -> PyResult<bool> {
        self.client().is_call(&self.0.get().host(py), self.task_of(object)?).or_raise()
    }

    fn is_next_in_history(&self, template: &Template, args: &Bound<PyAny>) -> PyResult<bool> {
        let (host, args) = (self.0.get().host(args.py()), payload::source(&self.0.get().client, args)?);
        self.client().is_next_in_history(&host, &template.0, &args.outgoing()).or_raise()
    }

    fn lack_of_room(&self, py: Python, size_bytes: u64) -> PyResult<Option<String>> {
        self.client().lack_of_room(&self.0.get().host(py), size_bytes).or_raise()
    }

    fn keep_gpus(&self, py: Python, former: Vec<u32>) -> PyResult<Vec<u32>> {
        self.0.get().client.keep_gpus(&self.0.get().host(py), former).or_raise()
    }

    fn consume(&self, result: &ObjectRef, count: Option<u32>) -> PyResult<()> {
        self.client().consume(self.task_of(result)?, count.unwrap_or(u32::MAX)).or_raise()
    }

    fn begin_get(&self, py: Python, object: &ObjectRef) -> PyResult<u64> {
        // The thread that hears of it takes none.
        upwell_recorder::task_turns::TaskTurns::end(py)?;
        let id = self.0.get().client.id_of(&object.0).or_raise()?;
        Ok(self.client().begin_get(id).or_raise()?.0)
    }

    fn next_arrivals<'py>(&self, py: Python<'py>) -> PyResult<Vec<(u64, Bound<'py, PyAny>)>> {
        let to_python = |(ticket, outcome): client::Arrival| match outcome.or_raise() {
            Ok(outcome) => Ok((ticket.0, payload::to_python(py, outcome)?)),
            Err(error) => Ok((ticket.0, error.into_value(py).into_bound_py_any(py)?)),
        };
        self.client().next_arrivals(&self.0.get().host(py)).or_raise()?.into_iter().map(to_python).collect()
    }
}
