//! What a worker says and hears in the middle of a step.

use std::{sync::Arc, thread};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use upwell_client as client;
use upwell_protocol::{Digest, ObjectId, TaskId, watch::Remark};
use upwell_recorder::{host::OrRaise, ids::id_bytes, inputs::InputLog, nondeterminism, source::Source};

use crate::refs::ObjectRef;
use crate::session::Session;

type StepId = [u8; ObjectId::BYTES];

fn task_of(step: StepId) -> TaskId {
    ObjectId::from_bytes(step).task
}

#[pyclass(frozen, module = "upwell._native")]
pub struct TaskContext(Py<Session>);

impl TaskContext {
    fn client(&self) -> client::TaskContext<'_> {
        client::TaskContext(&self.0.get().client)
    }
}

#[pymethods]
impl TaskContext {
    #[new]
    fn new(session: Py<Session>) -> Self {
        TaskContext(session)
    }

    fn on_cancel(&self, listener: Py<PyAny>) -> PyResult<()> {
        let (listener, untold) = (Arc::new(listener), Arc::new(Mutex::new(Vec::<TaskId>::new())));
        // The interpreter's lock must not be awaited under the session's. One thread tells of all that have come by the
        // time that it has that lock.
        let tell = move |step: TaskId| {
            let (listener, batch, mut untold) = (listener.clone(), untold.clone(), untold.lock());
            let call = move |py: Python| {
                let steps = std::mem::take(&mut *batch.lock());
                for step in steps {
                    _ = listener.call1(py, (id_bytes(py, step.result(0)),)).map_err(|it| it.print(py));
                }
            };
            let teller = thread::Builder::new().name("upwell-cancel".into());
            if !untold.is_empty() || teller.spawn(|| Python::try_attach(call)).is_ok() {
                untold.push(step);
            }
        };
        self.client().on_cancel(tell).or_raise()
    }

    #[pyo3(signature = (step=None))]
    fn is_cancelled(&self, step: Option<StepId>) -> PyResult<bool> {
        self.client().is_cancelled(step.map(task_of)).or_raise()
    }

    fn note_cancelled(&self, step: StepId) -> PyResult<()> {
        self.client().note_cancelled(task_of(step)).or_raise()
    }

    fn report_interruption(&self, step: StepId) -> PyResult<()> {
        self.client().report_interruption(task_of(step)).or_raise()
    }

    fn is_to_unwind(&self, step: StepId) -> PyResult<bool> {
        Ok(self.client().unwinding(task_of(step)).or_raise()?.is_some())
    }

    fn may_undo(&self, step: StepId) -> PyResult<bool> {
        Ok(self.client().unwinding(task_of(step)).or_raise()?.is_some_and(|it| it.may_undo))
    }

    fn is_last_unwinding(&self, step: StepId) -> PyResult<bool> {
        Ok(self.client().unwinding(task_of(step)).or_raise()?.is_some_and(|it| it.is_last_try))
    }

    fn holds_dropped_actors(&self, step: StepId) -> PyResult<bool> {
        self.client().holds_dropped_actors(task_of(step)).or_raise()
    }

    fn is_any_step_behind(&self) -> PyResult<bool> {
        self.client().is_any_step_behind().or_raise()
    }

    fn count_outputs(&self, step: StepId) -> PyResult<u64> {
        self.client().count_outputs(task_of(step)).or_raise()
    }

    fn end_reads(&self, step: StepId) -> PyResult<()> {
        self.client().end_reads(task_of(step)).or_raise()
    }

    fn act_for(&self, step: Option<StepId>) {
        self.client().act_for(step.map(task_of));
    }

    fn begin_background<'py>(&self, py: Python<'py>, driver: &str) -> PyResult<Bound<'py, PyBytes>> {
        Ok(id_bytes(py, self.client().begin_background(upwell_recorder::ids::parse_id(driver)?).or_raise()?.result(0)))
    }

    fn yield_item<'py>(
        &self,
        py: Python<'py>,
        index: u32,
        item: Option<&Bound<'py, PyAny>>,
        so_far: Option<[u8; 16]>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        item.map_or(Ok(()), nondeterminism::save_ahead_of)?;
        let session = self.0.get();
        let source = item.map(|item| crate::payload::source(&session.client, item)).transpose()?;
        let (item, so_far) = (source.as_ref().map(Source::outgoing), so_far.map(Digest).unwrap_or_default());
        Ok(PyBytes::new(py, &self.client().yield_item(&session.host(py), index, item.as_ref(), so_far).or_raise()?.0))
    }

    fn take_saved_items<'py>(&self, py: Python<'py>, step: StepId) -> PyResult<Vec<(u32, Bound<'py, PyBytes>)>> {
        let items = self.client().take_saved_items(task_of(step)).or_raise()?;
        Ok(items.iter().map(|(index, fingerprint)| (*index, PyBytes::new(py, fingerprint))).collect())
    }

    fn receipt(&self, step: StepId, index: u32) -> PyResult<ObjectRef> {
        self.client().receipt(task_of(step), index).map(ObjectRef).or_raise()
    }

    fn withdraw(&self) -> PyResult<()> {
        self.client().withdraw().or_raise()
    }

    fn note_turn(&self, entry: &[u8], is_urgent: bool) -> PyResult<()> {
        self.client().note_turn(entry, is_urgent).or_raise()
    }

    fn note_inputs(&self, input_log: &InputLog) -> PyResult<usize> {
        self.client().note_inputs(&input_log.0).or_raise()
    }

    fn announce(&self) -> PyResult<()> {
        self.client().announce().or_raise()
    }

    #[staticmethod]
    fn say_last_words() {
        // A call that has returned must not die with the process for want of its output snapshot.
        if let Some(session) = upwell_recorder::inputs::session().filter(|_| !client::is_checkpointing()) {
            client::Worker(session)
                .await_output_snapshot_for_lead(&upwell_recorder::files::output_snapshots::InSyscall, true);
        }
        client::last_words::say();
    }

    /// The process is about to signal this group.
    #[staticmethod]
    fn explain_end_of(group: i32) {
        client::shutdown::explain_end_of(group);
    }

    #[staticmethod]
    fn set_outside_history(is_outside: bool) {
        client::last_words::set_outside_history(is_outside);
    }

    fn report_restored(&self) -> PyResult<()> {
        self.client().report_restored().or_raise()
    }

    fn wake(&self) -> PyResult<()> {
        self.client().wake().or_raise()
    }

    fn report_unsure(&self) -> PyResult<()> {
        self.client().report_unsure().or_raise()
    }

    fn report_cancellation(&self) -> PyResult<()> {
        self.client().report_cancellation().or_raise()
    }

    fn report_read_afresh(&self) -> PyResult<()> {
        self.client().report_read_afresh().or_raise()
    }

    fn report_doubt(&self) -> PyResult<()> {
        self.client().report_doubt().or_raise()
    }

    fn report_divergence(&self, reason: String) -> PyResult<()> {
        self.client().report_divergence(reason).or_raise()
    }

    fn report_repeat(&self, reason: String) -> PyResult<()> {
        self.client().report_repeat(reason).or_raise()
    }

    fn report_error(&self, function: String, cause: String, traceback: String) -> PyResult<()> {
        self.client().remark(Remark::Raised { function, cause, traceback }).or_raise()
    }

    fn keep_recording(&self, name: String) -> PyResult<()> {
        self.client().keep_recording(name).or_raise()
    }

    fn expect_shutdown_hook(&self) -> PyResult<()> {
        self.client().expect_shutdown_hook().or_raise()
    }

    fn report_stale_look(&self) -> PyResult<()> {
        self.client().report_stale_look().or_raise()
    }

    fn report_outdated(&self) -> PyResult<()> {
        self.client().report_outdated().or_raise()
    }

    fn report_preparing(&self) -> PyResult<()> {
        self.client().report_preparing().or_raise()
    }

    fn report_unrepeatable(&self) -> PyResult<()> {
        self.client().report_unrepeatable().or_raise()
    }

    fn retire(&self) -> PyResult<()> {
        self.client().retire().or_raise()
    }
}
