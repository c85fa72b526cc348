//! A process's one session, as a driver or as a worker.

use std::{env, sync::Arc};

use parking_lot::Mutex;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::types::{PyBytes, PyCapsule, PyDict, PyList};
use pyo3::{IntoPyObjectExt, prelude::*};
use upwell_client::{self as client, Error, Outgoing, RECONNECT_TIMEOUT, Worker};
use upwell_protocol::session::{NodeReport, Warning};
use upwell_protocol::{Flow, Layout, Set, Variables, codec};
use upwell_recorder::{
    files::children::maps,
    host::{Interpreter, OrRaise, call_or_stay},
    ids::parse_id,
    inputs, nondeterminism,
    source::Source,
    task_turns,
};

use crate::payload::{self, Failure};
use crate::refs::{ObjectRef, Refs};
use crate::text::{self, NoticeParts, amounts_of, timeout_from};
use crate::{batch, order, template::Template, title};

/// How many seconds a driver goes on looking while no node answers.
const RECONNECT_VARIABLE: &str = "UPWELL_RECONNECT_TIMEOUT_S";

static CURRENT: Mutex<Option<Py<Session>>> = Mutex::new(None);

/// The process's open session.
pub fn current(py: Python) -> PyResult<Py<Session>> {
    let session = CURRENT.lock().as_ref().map(|session| session.clone_ref(py));
    session.ok_or_else(|| PyRuntimeError::new_err("this process is not connected to a cluster: call upwell.init()"))
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Session {
    pub client: Arc<client::Session>,
}

impl Session {
    fn install(py: Python, client: client::Session) -> PyResult<Py<Self>> {
        let session = Py::new(py, Session { client: Arc::new(client) })?;
        // Dropped only once the lock is free, since dropping it can run any code.
        let _earlier = CURRENT.lock().replace(session.clone_ref(py));
        Ok(session)
    }

    pub fn host<'a>(&'a self, py: Python<'a>) -> Interpreter<'a> {
        upwell_recorder::restored_threads::wait(py);
        Interpreter::new(py)
    }

    /// The engine's answer, or its failure.
    fn inquire<'py, T: IntoPyObject<'py>>(
        &self,
        py: Python<'py>,
        question: &client::Template,
        decode: impl FnOnce(&[u8]) -> Result<T, codec::Malformed>,
    ) -> PyResult<Bound<'py, PyAny>> {
        match self.client.inquire(&self.host(py), question).or_raise()? {
            Ok(bytes) => decode(&bytes).map_err(|_| Error::BadPayload).or_raise()?.into_bound_py_any(py),
            Err(failure) => Failure(failure).into_bound_py_any(py),
        }
    }

    fn source<'py>(&self, payload: &Bound<'py, PyAny>) -> PyResult<Source<'py>> {
        payload::source(&self.client, payload)
    }
}

#[pymethods]
impl Session {
    #[staticmethod]
    fn driver(py: Python, address: &str) -> PyResult<Py<Self>> {
        let address = address.parse().map_err(Error::Link).or_raise()?;
        let seconds = env::var(RECONNECT_VARIABLE).ok().map(|text| text.parse()).transpose();
        let seconds = seconds.map_err(|_| PyValueError::new_err(format!("{RECONNECT_VARIABLE} must be a number")))?;
        let timeout = timeout_from(seconds).unwrap_or(RECONNECT_TIMEOUT);
        Self::install(py, client::Session::driver(&Interpreter::new(py), &address, timeout).or_raise()?)
    }

    #[staticmethod]
    fn worker(py: Python, socket: &str, variables: u64) -> PyResult<Py<Self>> {
        let client = py.detach(|| Worker::connect(socket, Variables(variables))).or_raise()?;
        let session = Self::install(py, client)?;
        inputs::record_for(&session.get().client);
        title::begin();
        Ok(session)
    }

    #[getter]
    fn node_id(&self) -> PyResult<String> {
        Ok(self.client.node().or_raise()?.to_string())
    }

    fn inherit_refs(&self, parent: &Session) {
        self.client.inherit_refs(&parent.client);
    }

    #[getter]
    fn contacts(&self) -> PyResult<Vec<String>> {
        Ok(self.client.contacts().or_raise()?.iter().map(ToString::to_string).collect())
    }

    #[getter]
    fn caller_id(&self) -> String {
        self.client.caller().to_string()
    }

    fn close(this: &Bound<Self>) {
        let _closing = CURRENT.lock().take_if(|current| current.is(this));
        let client = &this.get().client;
        this.py().detach(|| client.close());
    }

    #[pyo3(signature = (template, args, needs, reaches_actors=false))]
    fn submit<'py>(
        &self,
        template: &Template,
        args: &Bound<'py, PyAny>,
        needs: &Bound<'py, PyAny>,
        reaches_actors: bool,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = args.py();
        task_turns::before_call(py)?;
        nondeterminism::note_request();
        nondeterminism::save_ahead_of(args)?;
        let needs = if needs.is_empty()? { Refs::default() } else { Refs::new(&self.client, needs.try_iter()?)? };
        let (host, args) = (self.host(py), self.source(args)?);
        let submit = || self.client.submit_as(&host, &template.0, &args.outgoing(), &needs.ids, reaches_actors);
        let made = batch::request(py, &self.client, submit);
        inputs::reclaim_generators(py)?;
        let mut made = made.or_raise()?.into_iter().map(ObjectRef);
        match made.len() {
            _ if template.0.is_actor() => (made.next_back(), made.next()).into_bound_py_any(py),
            0 | 1 => made.next().into_bound_py_any(py),
            _ if let Some(flow) = template.0.stream() => {
                let generator = py.import("upwell._core.generators")?.getattr("ObjectRefGenerator")?;
                call_or_stay(&generator, &(made.next(), made.next(), flow == Flow::Paced).into_pyobject(py)?, None)
            }
            _ => PyList::new(py, made).map(Bound::into_any),
        }
    }

    fn put(&self, py: Python, payload: &Bound<PyAny>) -> PyResult<ObjectRef> {
        nondeterminism::look_at(payload);
        let (host, source) = (self.host(py), self.source(payload)?);
        batch::request(py, &self.client, || self.client.put(&host, &source.outgoing())).map(ObjectRef).or_raise()
    }

    fn put_code(&self, py: Python, payload: &Bound<PyAny>) -> PyResult<ObjectRef> {
        self.client.put_code(&self.host(py), &self.source(payload)?.outgoing()).map(ObjectRef).or_raise()
    }

    fn lend_to_child<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyCapsule>> {
        PyCapsule::new_with_value(py, self.client.lend_to_child().or_raise()?, c"upwell.loans")
    }

    fn begin_batch(&self) {
        self.client.begin_batch();
    }

    fn end_batch(&self, py: Python) -> PyResult<()> {
        self.client.end_batch(&self.host(py)).or_raise()
    }

    fn get<'py>(&self, refs: &Bound<'py, PyList>, timeout_s: Option<f64>) -> PyResult<Option<Vec<Bound<'py, PyAny>>>> {
        let (py, refs) = (refs.py(), Refs::new(&self.client, refs.iter().map(Ok))?);
        let get = || self.client.get(&self.host(py), &refs.ids, timeout_from(timeout_s)).or_raise();
        let outcomes = task_turns::around_read(py, get)?;
        self.client.let_warnings_pass(&self.host(py));
        inputs::reclaim_generators(py)?;
        outcomes.is_some().then(maps::pass_result);
        outcomes.map(|all| all.into_iter().map(|outcome| payload::to_python(py, outcome)).collect()).transpose()
    }

    fn get_one<'py>(&self, py: Python<'py>, object: &ObjectRef) -> PyResult<Bound<'py, PyAny>> {
        let id = self.client.id_of(&object.0).or_raise()?;
        let outcome = task_turns::around_read(py, || self.client.get_one(&self.host(py), id).or_raise())?;
        self.client.let_warnings_pass(&self.host(py));
        inputs::reclaim_generators(py)?;
        maps::pass_result();
        payload::to_python(py, outcome)
    }

    fn wait<'py>(
        &self,
        refs: &Bound<'py, PyList>,
        count: usize,
        timeout_s: Option<f64>,
    ) -> PyResult<(Bound<'py, PyList>, Bound<'py, PyList>)> {
        let (py, Refs { mut objects, ids }) = (refs.py(), Refs::new(&self.client, refs.iter().map(Ok))?);
        // Refs usually come in the order made, which shows at once that they differ.
        if !ids.is_sorted_by(|a, b| a < b) && ids.iter().collect::<Set<_>>().len() < ids.len() {
            return Err(PyValueError::new_err("Wait requires a list of unique object refs."));
        }
        let wait = || self.client.wait(&self.host(py), &ids, count, timeout_from(timeout_s)).or_raise();
        let indices = task_turns::around_read(py, wait)?;
        inputs::reclaim_generators(py)?;
        (!indices.is_empty()).then(maps::pass_result);
        let (mut indices, mut positions) = (indices.into_iter().peekable(), 0..);
        let ready: Vec<_> =
            objects.extract_if(.., |_| indices.next_if_eq(&positions.next().unwrap_or(0)).is_some()).collect();
        Ok((PyList::new(py, ready)?, PyList::new(py, objects)?))
    }

    fn kill(&self, py: Python, actor: &ObjectRef, restart: bool) -> PyResult<ObjectRef> {
        nondeterminism::note_request();
        let template = client::Template::kill(actor.0.clone(), restart);
        Ok(ObjectRef(self.client.submit(&self.host(py), &template, &Outgoing::default(), &[]).or_raise()?.remove(0)))
    }

    fn lookup<'py>(&self, py: Python<'py>, key: String) -> PyResult<Bound<'py, PyAny>> {
        match self.client.lookup(&self.host(py), key).or_raise()? {
            Ok((actor, handle)) => (ObjectRef(actor), PyBytes::new(py, &handle)).into_bound_py_any(py),
            Err(failure) => Failure(failure).into_bound_py_any(py),
        }
    }

    fn ping<'py>(&self, py: Python<'py>, actor: &ObjectRef) -> PyResult<Bound<'py, PyAny>> {
        self.inquire(py, &client::Template::ping(actor.0.clone()), |_| Ok(None::<bool>))
    }

    fn list_names<'py>(&self, py: Python<'py>, prefix: String) -> PyResult<Bound<'py, PyAny>> {
        self.inquire(py, &client::Template::list_names(prefix), codec::decode::<Vec<String>>)
    }

    fn group_layout<'py>(&self, py: Python<'py>, group: &ObjectRef) -> PyResult<Bound<'py, PyAny>> {
        let spell = |layout: Layout| layout.into_iter().map(|node| Some(node?.to_string())).collect::<Vec<_>>();
        let question = client::Template::call("layout".into(), group.0.clone(), 1, false);
        self.inquire(py, &question, |bytes| codec::decode(bytes).map(spell))
    }

    fn members<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyDict>>> {
        self.client.members(&self.host(py)).or_raise()?.into_iter().map(|node| describe(py, node)).collect()
    }

    fn describe<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyDict>>> {
        self.client.describe(&self.host(py)).or_raise()?.into_iter().map(|node| describe(py, node)).collect()
    }

    fn next_notices(&self, py: Python) -> PyResult<Option<Vec<NoticeParts>>> {
        match self.client.next_notices(&self.host(py)) {
            Err(Error::Ended(_)) => Ok(None),
            notices => Ok(Some(notices.or_raise()?.into_iter().map(text::parts_of).collect())),
        }
    }

    fn next_order<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        title::follow(None);
        // SAFETY: the interpreter's lock is held.
        let collect = || _ = unsafe { pyo3::ffi::PyGC_Collect() };
        let order = Worker(&self.client).await_order(&self.host(py), collect).or_raise()?;
        title::follow(Some(&order));
        order::to_python(py, &self.client, order)
    }

    fn finish(
        &self,
        results: &Bound<PyList>,
        checkpoint: Option<&Bound<PyAny>>,
        digest_of: Option<&Bound<PyAny>>,
    ) -> PyResult<()> {
        let sources = results.iter().map(|result| match result.cast::<Failure>() {
            Ok(failure) => Ok(Err(failure.get().0.clone())),
            Err(_) => self.source(&result).map(Ok),
        });
        let sources: Vec<_> = sources.collect::<PyResult<_>>()?;
        let outgoing: Vec<_> =
            sources.iter().map(|it| it.as_ref().map(Source::outgoing).map_err(Clone::clone)).collect();
        let checkpoint = checkpoint.map(|payload| self.source(payload)).transpose()?;
        let digest_of = digest_of.map(|payload| self.source(payload)).transpose()?;
        let [checkpoint, digest_of] = [&checkpoint, &digest_of].map(|source| source.as_ref().map(Source::outgoing));
        let host = self.host(results.py());
        Worker(&self.client).finish(&host, &outgoing, checkpoint.as_ref(), digest_of.as_ref()).or_raise()
    }

    fn checkpoint(&self, py: Python, state: Option<&Bound<PyAny>>) -> PyResult<()> {
        let state = state.map(|payload| self.source(payload)).transpose()?;
        Worker(&self.client).checkpoint(&self.host(py), state.as_ref().map(Source::outgoing).as_ref()).or_raise()
    }

    fn exit(&self, py: Python, reason: String) {
        Worker(&self.client).exit(&self.host(py), reason);
        // Unlike `exit`, it runs no library's handlers under the other threads' feet.
        upwell_recorder::traps::exit_now(0)
    }

    fn name_program(&self, name: String) -> PyResult<()> {
        self.client.name_program(name).or_raise()
    }

    fn run_ahead(&self) -> PyResult<()> {
        crate::driver_gate::guard(&self.client);
        self.client.run_ahead().or_raise()
    }

    #[getter]
    fn runs_ahead(&self) -> PyResult<bool> {
        self.client.runs_ahead().or_raise()
    }

    fn flush(&self, py: Python) -> PyResult<()> {
        self.client.flush(&self.host(py)).or_raise()
    }

    fn warn_once(&self, driver: &str, key: String, text: String) -> PyResult<()> {
        self.client.warn_once(parse_id(driver)?, Warning { key, text }).or_raise()
    }

    fn list_warnings<'py>(&self, py: Python<'py>, driver: &str) -> PyResult<Bound<'py, PyAny>> {
        let spell = |all: Vec<Warning>| all.into_iter().map(|it| (it.key, it.text)).collect::<Vec<_>>();
        let question = client::Template::list_warnings(parse_id(driver)?);
        self.inquire(py, &question, |bytes| codec::decode(bytes).map(spell))
    }

    fn offer_source<'py>(
        &self,
        py: Python<'py>,
        driver: &str,
        key: String,
        source: Option<Vec<u8>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let offer = upwell_protocol::SourceOffer { driver: parse_id(driver)?, key, source: source.map(Into::into) };
        let question = client::Template::offer_source(offer);
        self.client.outside_history(|| self.inquire(py, &question, codec::decode::<Vec<(String, Vec<u8>)>>))
    }

    fn notify(&self, driver: &str, stream: &str, source: String, text: String) -> PyResult<()> {
        self.client.notify(parse_id(driver)?, text::notice_from(stream, source, text)?).or_raise()
    }

    fn print(
        &self,
        py: Python,
        driver: &str,
        stream: &str,
        source: String,
        text: String,
        needs_output_snapshot: bool,
    ) -> PyResult<()> {
        let (driver, notice) = (parse_id(driver)?, text::notice_from(stream, source, text)?);
        client::Worker(&self.client).print(&self.host(py), driver, notice, needs_output_snapshot).or_raise()
    }
}

fn describe(py: Python<'_>, NodeReport { info, alive, free }: NodeReport) -> PyResult<Bound<'_, PyDict>> {
    let node = PyDict::new(py);
    node.set_item("id", info.peer.node.to_string())?;
    node.set_item("alive", alive)?;
    node.set_item("host", info.peer.address.ip().to_string())?;
    node.set_item("port", info.peer.address.port())?;
    node.set_item("machine", info.machine)?;
    node.set_item("labels", info.labels)?;
    node.set_item("resources", amounts_of(&info.resources))?;
    node.set_item("free", amounts_of(&free))?;
    Ok(node)
}
