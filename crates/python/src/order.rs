//! What a worker is told to do.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::types::{PyBytes, PyString, PyTuple};
use pyo3::{IntoPyObjectExt, intern, prelude::*};
use upwell_client::{Delivery, Inputs, Order, Session};
use upwell_protocol::{CallerId, Kind, ObjectId, Spec, session};
use upwell_recorder::{host::OrRaise, ids::id_bytes};

use crate::payload;
use crate::text::{Amounts, amounts_of};

/// Of the arguments that this process has been given, as far as they are in the log itself.
static ARGS_BYTES: AtomicU64 = AtomicU64::new(0);

pub fn to_python<'py>(py: Python<'py>, client: &Arc<Session>, order: Order) -> PyResult<Bound<'py, PyAny>> {
    match order {
        Order::Run(mut run, values) => {
            ARGS_BYTES.fetch_add(run.spec.args.len() as u64, Relaxed);
            let Inputs { code, args, values } = Inputs::sort(Arc::make_mut(&mut run.spec), values).or_raise()?;
            Run::new(py, client.clone(), run, code, (args, values))?.into_bound_py_any(py)
        }
        Order::Restore { spec, checkpoint, gpus, has_retained_log } => {
            let unopened = Mutex::new(Some(checkpoint));
            Restore { client: client.clone(), spec, gpus, has_retained_log, unopened }.into_bound_py_any(py)
        }
        Order::Checkpoint(backlog) => {
            let is_pressing = backlog.is_heavy || !client.refers_to_all(&backlog.handles);
            let (is_leaving, is_tied) = (backlog.is_leaving, backlog.is_leaving && backlog.is_heavy);
            Checkpoint { is_pressing, is_leaving, is_tied }.into_bound_py_any(py)
        }
        Order::Turns { pieces, skipped } => {
            let pieces = pieces.iter().map(|piece| PyBytes::new(py, piece).unbind()).collect();
            let skipped = skipped.into_iter().map(|step| id_bytes(py, step.result(0)).unbind()).collect();
            PastTurns { pieces, skipped }.into_bound_py_any(py)
        }
        Order::ShutdownHook => ShutdownHook.into_bound_py_any(py),
        Order::Wake => Ok(py.None().into_bound(py)),
    }
}

/// Python reads a field that is an object already with no call, so those that every step asks for are.
#[pyclass(frozen, weakref, module = "upwell._native")]
pub struct Run {
    #[pyo3(get)]
    kind: Py<PyString>,
    #[pyo3(get)]
    id: Py<PyBytes>,
    #[pyo3(get)]
    label: Py<PyString>,
    #[pyo3(get)]
    driver: Py<PyString>,
    #[pyo3(get)]
    code_id: Py<PyAny>,
    #[pyo3(get)]
    gpus: Py<PyTuple>,
    #[pyo3(get)]
    call_options: Py<PyAny>,
    #[pyo3(get)]
    max_retries: Py<PyAny>,
    #[pyo3(get)]
    deterministic: Py<PyAny>,
    #[pyo3(get)]
    is_rerun: Py<PyAny>,
    client: Arc<Session>,
    run: session::Run,
    /// These change when the step goes on in a restored process.
    finished: AtomicBool,
    replaying: AtomicBool,
    code: Option<Delivery>,
    unopened: Mutex<Option<Given>>,
}

/// The arguments, and the values of the refs among them.
type Given = (Delivery, Vec<Delivery>);
type Opened<'py> = (Bound<'py, PyString>, u32, Bound<'py, PyAny>, Vec<Bound<'py, PyAny>>);

/// A series of like steps shares one object. Python caches the lookup of a method by the identity of its name.
struct Latest<K, T>(Mutex<Option<(K, Py<T>)>>);

impl<K: PartialEq + Clone, T> Latest<K, T> {
    fn get<'py>(&self, py: Python<'py>, key: &K, make: impl FnOnce() -> Bound<'py, T>) -> Py<T> {
        let mut latest = self.0.lock();
        latest.take_if(|(known, _)| known != key);
        latest.get_or_insert_with(|| (key.clone(), make().unbind())).1.clone_ref(py)
    }
}

impl Run {
    fn new(
        py: Python,
        client: Arc<Session>,
        run: session::Run,
        code: Option<Delivery>,
        given: Given,
    ) -> PyResult<Self> {
        static LABEL: Latest<String, PyString> = Latest(Mutex::new(None));
        static DRIVER: Latest<CallerId, PyString> = Latest(Mutex::new(None));
        static CODE: Latest<ObjectId, PyBytes> = Latest(Mutex::new(None));
        let (spec, extras) = (&run.spec, run.spec.extra_options.as_ref());
        let kind = match spec.kind {
            Kind::Actor(..) => intern!(py, "constructor"),
            Kind::Call(_) => intern!(py, "call"),
            _ => intern!(py, "task"),
        };
        let code_id = code.as_ref().map(|_| CODE.get(py, &spec.needs[0], || id_bytes(py, spec.needs[0])));
        Ok(Run {
            kind: kind.clone().unbind(),
            id: id_bytes(py, spec.id.result(0)).unbind(),
            label: LABEL.get(py, &spec.label, || PyString::new(py, &spec.label)),
            driver: DRIVER.get(py, &spec.driver, || PyString::new(py, &spec.driver.to_string())),
            code_id: code_id.into_py_any(py)?,
            gpus: PyTuple::new(py, &run.gpus)?.unbind(),
            call_options: extras.map(|it| &it.call_options[..]).filter(|it| !it.is_empty()).into_py_any(py)?,
            max_retries: spec.demand().map(|it| it.max_retries).or_else(|| extras?.max_call_retries).into_py_any(py)?,
            deterministic: spec.deterministic.into_py_any(py)?,
            is_rerun: spec.id.is_rerun().into_py_any(py)?,
            finished: run.finished.into(),
            replaying: run.replaying.into(),
            unopened: Mutex::new(Some(given)),
            client,
            run,
            code,
        })
    }
}

#[pymethods]
impl Run {
    #[getter]
    fn actor_id<'py>(&self, py: Python<'py>) -> Option<Bound<'py, PyBytes>> {
        match self.run.spec.kind {
            Kind::Actor(..) => Some(id_bytes(py, self.run.spec.id.actor().object())),
            Kind::Call(actor) => Some(id_bytes(py, actor.object())),
            _ => None,
        }
    }

    #[getter]
    fn resources(&self) -> Amounts {
        demanded(&self.run.spec)
    }

    #[getter]
    fn may_crash(&self) -> bool {
        self.run.deferrable
    }

    #[getter]
    fn finished(&self) -> bool {
        self.finished.load(Relaxed)
    }

    #[getter]
    fn replaying(&self) -> bool {
        self.replaying.load(Relaxed)
    }

    fn go_on_as(&self, again: &Run) {
        self.finished.store(again.finished(), Relaxed);
        self.replaying.store(again.replaying(), Relaxed);
    }

    fn code<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        payload::to_python(py, self.client.open_code(self.code.clone().ok_or_else(no_code)?).or_raise()?)
    }

    fn open<'py>(&self, py: Python<'py>) -> PyResult<Opened<'py>> {
        let (args, values) = self.unopened.lock().take().ok_or_else(opened_already)?;
        let values = values.into_iter().map(|value| open(py, &self.client, value)).collect::<PyResult<_>>()?;
        Ok((self.label.bind(py).clone(), self.run.spec.returns, open(py, &self.client, args)?, values))
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Restore {
    client: Arc<Session>,
    spec: Arc<Spec>,
    #[pyo3(get)]
    gpus: Vec<u32>,
    #[pyo3(get)]
    has_retained_log: bool,
    unopened: Mutex<Option<Delivery>>,
}

#[pymethods]
impl Restore {
    #[getter]
    fn actor_id<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        id_bytes(py, self.spec.id.actor().object())
    }

    #[getter]
    fn driver(&self) -> String {
        self.spec.driver.to_string()
    }

    #[getter]
    fn resources(&self) -> Amounts {
        demanded(&self.spec)
    }

    fn open<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let checkpoint = self.unopened.lock().take().ok_or_else(opened_already)?;
        open(py, &self.client, checkpoint)
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Checkpoint {
    #[pyo3(get)]
    is_pressing: bool,
    #[pyo3(get)]
    is_leaving: bool,
    #[pyo3(get)]
    is_tied: bool,
}

#[pymethods]
impl Checkpoint {
    #[staticmethod]
    fn args_bytes() -> u64 {
        ARGS_BYTES.load(Relaxed)
    }
}

#[pyclass(frozen, get_all, module = "upwell._native")]
pub struct PastTurns {
    pieces: Vec<Py<PyBytes>>,
    skipped: Vec<Py<PyBytes>>,
}

#[pyclass(frozen, module = "upwell._native")]
pub struct ShutdownHook;

fn open<'py>(py: Python<'py>, client: &Session, delivery: Delivery) -> PyResult<Bound<'py, PyAny>> {
    payload::to_python(py, client.open(delivery).or_raise()?)
}

fn demanded(spec: &Spec) -> Amounts {
    spec.demand().map(|demand| amounts_of(&demand.resources)).unwrap_or_default()
}

fn no_code() -> PyErr {
    PyRuntimeError::new_err("a call has no code of its own")
}

fn opened_already() -> PyErr {
    PyRuntimeError::new_err("an order can be opened only once")
}
