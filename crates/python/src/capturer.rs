//! Savepoints, and the session's part in images of the process.

use std::ffi::{c_int, c_void};
use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use pyo3::types::PyBytes;
use pyo3::{ffi, prelude::*};
use upwell_client::{self as client, CaptureStage, Order};
use upwell_protocol::{Digest, ObjectId};
use upwell_recorder::{host::OrRaise, pending_calls, source::Source};

use crate::refs::ObjectRef;
use crate::{order, session::Session};

static ON_LONG_STEP: OnceLock<Py<PyAny>> = OnceLock::new();
/// The main thread has been asked to call that, and has yet to.
static IS_ASKED: AtomicBool = AtomicBool::new(false);
static ASKER: Mutex<Option<JoinHandle<()>>> = Mutex::new(None);

/// A signal would cut short the system calls of the user's libraries. A pending call disturbs nothing, but the
/// interpreter notices one from another thread only as it takes its lock again, so the asker must take that away.
fn ask_main_thread() {
    extern "C" fn call(_: *mut c_void) -> c_int {
        let status = pending_calls::run(ON_LONG_STEP.get());
        IS_ASKED.store(false, SeqCst);
        status
    }
    // SAFETY: any thread may add a pending call.
    let add = |_: Python| unsafe { ffi::Py_AddPendingCall(Some(call), std::ptr::null_mut()) } == 0;
    // The interpreter of a submitted script ends before its step does.
    let ask = move || _ = Python::try_attach(|py| IS_ASKED.store(add(py), SeqCst));
    if !IS_ASKED.swap(true, SeqCst) {
        let asker = thread::Builder::new().name("upwell-asker".into()).spawn(ask);
        *ASKER.lock() = asker.inspect_err(|_| IS_ASKED.store(false, SeqCst)).ok();
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Capturer(Py<Session>);

impl Capturer {
    fn client(&self) -> client::Capturer<'_> {
        client::Capturer(&self.0.get().client)
    }
}

#[pymethods]
impl Capturer {
    #[new]
    fn new(session: Py<Session>) -> Self {
        Capturer(session)
    }

    fn on_long_step(&self, listener: Py<PyAny>) -> PyResult<()> {
        ON_LONG_STEP.get_or_init(|| listener);
        self.client().on_long_step(ask_main_thread).or_raise()
    }

    fn remind(&self) {
        ask_main_thread();
    }

    fn put_off_reminders(&self, seconds: f64) -> PyResult<()> {
        self.client().put_off_reminders(std::time::Duration::from_secs_f64(seconds)).or_raise()
    }

    #[getter]
    fn saves(&self) -> bool {
        self.client().saves()
    }

    #[getter]
    fn dropped_bytes(&self) -> u64 {
        self.client().dropped_bytes()
    }

    #[getter]
    fn made(&self) -> PyResult<u64> {
        self.client().made().or_raise()
    }

    fn cursor(&self) -> PyResult<Option<Vec<u8>>> {
        self.client().cursor().or_raise()
    }

    #[pyo3(signature = (*, is_in_step, is_unrepeatable))]
    fn begin(&self, is_in_step: bool, is_unrepeatable: bool) -> PyResult<()> {
        self.client().begin(is_in_step, is_unrepeatable).or_raise()
    }

    fn name_base(&self) -> PyResult<ObjectRef> {
        self.client().name_base().map(ObjectRef).or_raise()
    }

    fn find_reference(&self, py: Python, kind: [u8; 16], proposed: &ObjectRef) -> PyResult<Option<ObjectRef>> {
        let found = self.client().find_reference(&self.0.get().host(py), Digest(kind), &proposed.0);
        Ok(found.or_raise()?.map(ObjectRef))
    }

    fn end(
        &self,
        py: Python,
        state: Option<Bound<PyAny>>,
        base: Option<(Bound<ObjectRef>, Bound<PyAny>)>,
    ) -> PyResult<()> {
        let session = self.0.get();
        let state = state.map(|payload| crate::payload::source(&session.client, &payload)).transpose()?;
        let whole = base.as_ref().map(|(_, payload)| Source::without_refs(payload)).transpose()?;
        let (state, whole) = (state.as_ref().map(Source::outgoing), whole.as_ref().map(Source::outgoing));
        let base = base.map(|(base, _)| base.get().0.id().task).zip(whole.as_ref());
        self.client().end(&session.host(py), state.as_ref(), base).or_raise()
    }

    fn is_under_way(&self) -> PyResult<bool> {
        Ok(self.client().stage().or_raise()? == CaptureStage::UnderWay)
    }

    fn was_kept(&self) -> PyResult<bool> {
        Ok(self.client().stage().or_raise()? == CaptureStage::Kept)
    }

    #[pyo3(signature = (fit=None))]
    fn report_unfit(&self, fit: Option<&str>) -> PyResult<()> {
        self.client().report_unfit(fit.map(upwell_recorder::ids::parse_id).transpose()?).or_raise()
    }

    fn await_resumed<'py>(
        &self,
        py: Python<'py>,
        step: [u8; ObjectId::BYTES],
        cursor: &[u8],
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let session = self.0.get();
        let run = self.client().await_resumed(&session.host(py), ObjectId::from_bytes(step).task, cursor).or_raise()?;
        run.map(|run| order::to_python(py, &session.client, Order::Run(run, Vec::new()))).transpose()
    }

    fn suspend(&self, py: Python) -> PyResult<Holdings> {
        let holdings = self.client().suspend().or_raise()?;
        let asker = ASKER.lock().take();
        py.detach(|| asker.map(JoinHandle::join));
        Ok(Holdings(holdings))
    }

    fn carry_on(&self) -> PyResult<()> {
        self.client().carry_on().or_raise()
    }

    fn hand_over<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyBytes>, Vec<RawFd>)> {
        let (handover, descriptors) = self.client().hand_over().or_raise()?;
        Ok((PyBytes::new(py, &handover), descriptors.to_vec()))
    }

    fn take_over(&self, handover: &[u8], descriptors: [RawFd; 2]) -> PyResult<()> {
        // SAFETY: the restore has just opened them for this process, and nothing else knows their numbers.
        let descriptors = descriptors.map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) });
        self.client().take_over(handover, descriptors).or_raise()
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Holdings(client::Holdings);

#[pymethods]
impl Holdings {
    #[getter]
    fn descriptors(&self) -> Vec<RawFd> {
        self.0.descriptors.clone()
    }

    #[getter]
    fn ranges(&self) -> Vec<(usize, usize)> {
        self.0.ranges()
    }

    fn refs(&self) -> Vec<ObjectRef> {
        self.0.refs.iter().cloned().map(ObjectRef).collect()
    }
}
