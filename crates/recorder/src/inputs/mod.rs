//! The recorder of a worker's inputs, and what stands in for Python's hottest sources of them.

pub mod append_runs;
mod cache_fills;
mod clock;
mod cpu_clocks;
mod identities;
mod lasting_ids;
mod lock_order;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
pub mod machine;
mod places;
mod reprs;
mod shim;
mod variable_entries;
pub mod variables;

use std::sync::{Arc, OnceLock};

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use upwell_client::{self as client, Clock, Entry, Handed, Handover, OwnInputLog, Site};
use upwell_interpose::{ClockRecorder, Reading};
use upwell_protocol::appends::Appended;
use upwell_protocol::session::{InputStream, PutKind};
use upwell_protocol::{TaskId, codec};

pub use self::cache_fills::watch_cache_fills;
pub use self::clock::ClockReader;
pub use self::cpu_clocks::continue_cpu_clocks;
pub(crate) use self::identities::hashing_of;
pub use self::identities::{Hashing, hash_by_number, hash_none_by_constant, number_plain_objects};
pub use self::lasting_ids::LastingIds;
pub use self::lock_order::LockOrder;
pub use self::places::Sites;
pub use self::shim::{GeneratorGuard, Shim, reclaim_generators};
pub use self::variables::Variables;
use crate::host::{Interpreter, OrRaise};
use crate::ids::id_bytes;

static WORKER: OnceLock<Arc<client::Session>> = OnceLock::new();

pub fn record_for(worker: &Arc<client::Session>) {
    WORKER.get_or_init(|| worker.clone());
}

pub const NATIVE_CLOCKS: ClockRecorder = ClockRecorder {
    record: |Reading { site, now_ns, is_in_a_row, place, ticks }| {
        crate::restored_threads::wait_unless_in_python();
        let reading = client::NativeReading { site: Site(site), now_ns, is_in_a_row, place, ticks };
        recorder().map_or(now_ns, |it| it.read_native_clock(reading))
    },
    // A restored thread finds that too many ticks have passed, or too few.
    estimate: |site, place, ticks| client::Recorder::estimate_native_clock(Site(site), place, ticks),
};

pub fn session() -> Option<&'static client::Session> {
    WORKER.get().map(Arc::as_ref)
}

/// None in a driver.
pub fn recorder() -> Option<client::Recorder<'static>> {
    let session = session();
    (session.is_some() || OwnInputLog::is_mounted()).then_some(client::Recorder(session))
}

#[pyclass(frozen, module = "upwell._native", name = "InputStream")]
pub struct StepInputStream(TaskId, InputStream);

#[pymethods]
impl StepInputStream {
    #[getter]
    fn id(&self) -> u64 {
        self.1.id
    }

    #[getter]
    fn step<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        id_bytes(py, self.0.result(0))
    }

    fn sibling(&self, id: u64) -> Self {
        StepInputStream(self.0, InputStream { id, shares_work: false })
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct InputLog(pub OwnInputLog);

#[pymethods]
impl InputLog {
    #[new]
    #[pyo3(signature = (past=&[][..], heading=&[][..]))]
    fn new(past: &[u8], heading: &[u8]) -> Self {
        InputLog(OwnInputLog::new(past, heading))
    }

    fn has_news(&self) -> bool {
        self.0.has_news()
    }

    fn take(&self) -> Vec<u8> {
        self.0.take()
    }

    fn discard_past(&self) {
        self.0.discard_past()
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Recorder;

#[pymethods]
impl Recorder {
    #[staticmethod]
    fn is_recording() -> bool {
        recorder().is_some_and(|it| it.is_recording())
    }

    #[staticmethod]
    fn is_replaying() -> bool {
        recorder().is_some_and(|it| it.is_replaying())
    }

    #[staticmethod]
    fn has_changes_ahead() -> bool {
        recorder().is_some_and(|it| it.has_changes_ahead())
    }

    #[staticmethod]
    fn discount_input() {
        client::tally::take_back();
    }

    #[staticmethod]
    fn has_inputs() -> bool {
        recorder().is_some_and(|it| it.has_inputs())
    }

    #[staticmethod]
    fn sees_marker() -> bool {
        recorder().is_some_and(|it| it.sees_marker())
    }

    #[staticmethod]
    fn count_outputs() -> u64 {
        recorder().map_or(0, |it| it.count_outputs())
    }

    #[staticmethod]
    fn discard_past() {
        recorder().inspect(|it| it.discard_past());
    }

    #[staticmethod]
    fn take_difference() -> bool {
        recorder().is_some_and(|it| it.take_difference())
    }

    #[staticmethod]
    fn has_diverged() -> bool {
        recorder().is_some_and(|it| it.has_diverged())
    }

    #[staticmethod]
    fn note_unrecorded() {
        client::Recorder::note_unrecorded()
    }

    #[staticmethod]
    fn set_paused(is_paused: bool) -> bool {
        client::Recorder::set_paused(is_paused)
    }

    #[staticmethod]
    fn recall(py: Python<'_>, site: u64) -> Option<Bound<'_, PyBytes>> {
        Some(PyBytes::new(py, &recorder()?.recall(Site(site))?))
    }

    #[staticmethod]
    fn record(site: u64, entry: &[u8]) {
        recorder().inspect(|it| it.record(Site(site), entry));
    }

    #[staticmethod]
    fn recall_or_record_aside<'py>(py: Python<'py>, site: u64, entry: &[u8]) -> Option<Bound<'py, PyBytes>> {
        Some(PyBytes::new(py, &recorder()?.recall_or_record_aside(Site(site), entry)?))
    }

    #[staticmethod]
    fn recall_or_record_for_append<'py>(py: Python<'py>, site: u64, entry: &[u8]) -> Option<Bound<'py, PyBytes>> {
        Some(PyBytes::new(py, &recorder()?.recall_or_record_for_append(Site(site), entry)?))
    }

    #[staticmethod]
    fn note_change_site(site: u64) {
        recorder().inspect(|it| it.note_change_site(Site(site)));
    }

    #[staticmethod]
    fn note_lasting_change(is_logged: bool) {
        recorder().inspect(|it| it.note_lasting_change(is_logged));
    }

    #[staticmethod]
    fn note_first_look(path: std::path::PathBuf) {
        recorder().inspect(|it| it.note_first_look(&path));
    }

    #[staticmethod]
    fn has_native_appends() -> bool {
        recorder().is_some_and(|it| it.has_native_appends())
    }

    #[staticmethod]
    fn note_resumable() {
        recorder().inspect(|it| it.note_resumable());
    }

    #[staticmethod]
    fn discard(site: u64) {
        recorder().inspect(|it| it.discard(Site(site)));
    }

    #[staticmethod]
    fn decide(site: u64, present: bool) -> bool {
        recorder().map_or(present, |it| it.decide(Site(site), present))
    }

    #[staticmethod]
    fn wall_ns(site: u64) -> i64 {
        recorder().map_or_else(|| Clock::Wall.real_ns(), |it| it.read_clock(Site(site), Clock::Wall))
    }

    #[staticmethod]
    fn seeding_site(generator: u64) -> Option<u64> {
        Some(recorder()?.seeding_site(Site(generator))?.0)
    }

    #[staticmethod]
    fn is_worth_a_look() -> bool {
        recorder().is_some_and(|it| it.is_worth_a_look())
    }

    #[staticmethod]
    #[pyo3(signature = (*, waits=true, has_marker=false, follows_up=false))]
    fn save(py: Python, waits: bool, has_marker: bool, follows_up: bool) -> PyResult<()> {
        (waits && !follows_up).then(crate::files::cover_reads);
        if !follows_up {
            let host = waits.then(|| Interpreter::new(py));
            crate::nondeterminism::output_gate::prepare_logged_change(host.as_ref()).or_raise()?;
        }
        recorder()
            .map_or(Ok(()), |it| it.save_with_output_snapshot(&Interpreter::new(py), waits, has_marker, follows_up))
            .or_raise()
    }

    #[staticmethod]
    fn append<'py>(
        py: Python<'py>,
        entry: Option<(u64, Bound<PyBytes>, Bound<PyBytes>, bool)>,
        descriptor: i32,
        path: &[u8],
        bytes: &[u8],
        will_sync: bool,
    ) -> PyResult<Bound<'py, PyAny>> {
        let host = Interpreter::new(py);
        if entry.is_some() {
            crate::files::cover_reads();
            crate::nondeterminism::output_gate::prepare_logged_change(Some(&host)).or_raise()?;
        }
        let entry = entry.as_ref().map(|(site, bytes, fallback, has_marker)| Entry {
            site: Site(*site),
            bytes: bytes.as_bytes(),
            fallback: fallback.as_bytes(),
            has_marker: *has_marker,
            first_use: None,
        });
        let handover = Handover { descriptor, path, bytes, entry, will_sync, deferred_to: None };
        match recorder().map_or(Ok(Handed::Not), |it| it.append(&host, handover)).or_raise()? {
            Handed::Not => Ok(py.None().into_bound(py)),
            Handed::Unanswered | Handed::Deferred => true.into_bound_py_any(py),
            Handed::Answered(Appended::Refused) => false.into_bound_py_any(py),
            Handed::Answered(Appended::Failed(errno)) => errno.into_bound_py_any(py),
            Handed::Answered(made) => describe_made(py, made).into_bound_py_any(py),
        }
    }

    #[staticmethod]
    fn may_append_unrecorded() -> bool {
        recorder().is_some_and(|it| it.may_append_unrecorded())
    }

    #[staticmethod]
    fn note_unsynced(descriptor: i32) {
        recorder().inspect(|it| it.note_unsynced(descriptor));
    }

    #[staticmethod]
    fn follow_own_append(py: Python) -> PyResult<usize> {
        recorder().map_or(Ok(0), |it| it.follow_own_append(&Interpreter::new(py))).or_raise()
    }

    #[staticmethod]
    fn has_news_for_append() -> bool {
        crate::nondeterminism::output_gate::has_new_draw() || recorder().is_none_or(|it| it.has_news_for_append())
    }

    #[staticmethod]
    fn await_appends() {
        await_nodes_appends();
    }

    #[staticmethod]
    fn take_deferred_outcome(py: Python<'_>, descriptor: i32) -> Option<(u64, u64, Bound<'_, PyBytes>)> {
        describe_made(py, recorder()?.take_deferred_outcome(descriptor)?)
    }

    #[staticmethod]
    fn note_synced(receipt: &[u8], closes: bool) {
        recorder().zip(codec::decode(receipt).ok()).inspect(|(it, receipt)| it.note_synced(*receipt, closes));
    }

    #[staticmethod]
    fn await_node(py: Python) {
        recorder().inspect(|it| it.await_answer(&Interpreter::new(py)));
    }

    #[staticmethod]
    fn raise_sync_error(descriptor: i32) -> std::io::Result<()> {
        client::unsynced::take_error(descriptor).map_or(Ok(()), |errno| Err(std::io::Error::from_raw_os_error(errno)))
    }

    #[staticmethod]
    fn doubt_new_change(py: Python) -> PyResult<()> {
        crate::nondeterminism::output_gate::doubt_new_change(Some(&Interpreter::new(py))).or_raise()
    }

    #[staticmethod]
    fn send(py: Python) -> PyResult<()> {
        recorder().map_or(Ok(()), |it| it.save_input_log(&Interpreter::new(py), false, false)).or_raise()
    }

    #[staticmethod]
    #[pyo3(signature = (*, is_for_append=false))]
    fn confirm_past(py: Python, is_for_append: bool) -> PyResult<()> {
        if is_for_append {
            crate::files::await_own_appends()
        } else {
            crate::files::await_appends()
        }
        recorder().map_or(Ok(()), |it| it.confirm_past(&Interpreter::new(py))).or_raise()
    }

    #[staticmethod]
    fn is_durable() -> bool {
        recorder().is_some_and(|it| it.is_durable())
    }

    #[staticmethod]
    fn room_bytes() -> usize {
        recorder().map_or(0, |it| it.room_bytes())
    }

    #[staticmethod]
    fn keep(py: Python, content: &[u8], is_file: bool) -> Option<String> {
        is_file.then(|| crate::nondeterminism::recorded_files::note(content.len()));
        let kind = if is_file { PutKind::File } else { PutKind::Input };
        recorder()?.keep(&Interpreter::new(py), kind, content).map(|id| id.to_string())
    }

    #[staticmethod]
    fn fetch<'py>(py: Python<'py>, kept: &str) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let Some((recorder, kept)) = recorder().zip(kept.parse().ok()) else { return Ok(None) };
        Ok(recorder.fetch(&Interpreter::new(py), kept).or_raise()?.map(|content| PyBytes::new(py, &content)))
    }

    #[staticmethod]
    fn usage() -> Option<(usize, bool)> {
        recorder()?.usage().map(|usage| (usage.unlogged_bytes, usage.has_gap))
    }

    #[staticmethod]
    fn has_unsaved_inputs() -> bool {
        recorder().is_none_or(|it| it.has_unsaved_inputs())
    }

    #[staticmethod]
    fn input_stream() -> Option<StepInputStream> {
        recorder()?
            .reader()
            .filter(|_| !OwnInputLog::is_mounted())
            .map(|(step, input_stream)| StepInputStream(step, input_stream))
    }

    #[staticmethod]
    fn main_input_stream() -> Option<StepInputStream> {
        recorder()?.step().map(|step| StepInputStream(step, InputStream::MAIN))
    }

    #[staticmethod]
    fn start_input_stream(site: u64, shares_work: bool) -> Option<StepInputStream> {
        recorder()?
            .start_input_stream(Site(site), shares_work)
            .map(|(step, input_stream)| StepInputStream(step, input_stream))
    }

    #[staticmethod]
    fn enter(input_stream: Option<&StepInputStream>) -> Option<StepInputStream> {
        recorder()?
            .enter(input_stream.map(|it| (it.0, it.1)))
            .map(|(step, input_stream)| StepInputStream(step, input_stream))
    }

    #[staticmethod]
    fn mount(input_log: Option<&InputLog>) -> Option<InputLog> {
        OwnInputLog::mount(input_log.map(|input_log| input_log.0.clone())).map(InputLog)
    }

    #[staticmethod]
    fn engines_reads() -> (u64, u64) {
        upwell_link::cores::own_reads()
    }

    #[staticmethod]
    fn save_timeline(py: Python<'_>) -> Bound<'_, PyBytes> {
        PyBytes::new(py, &client::Recorder::save_timeline())
    }

    #[staticmethod]
    fn restore_timeline(saved: &[u8]) {
        client::Recorder::restore_timeline(saved);
    }
}

/// Returns once the node has tried every append that the worker has not waited for.
pub fn await_nodes_appends() {
    if client::Recorder::has_deferred_appends() {
        recorder().inspect(|it| it.await_appends());
    }
}

pub fn sync_own_appends() {
    client::Recorder(session()).sync_own_appends();
}

fn describe_made(py: Python<'_>, outcome: Appended) -> Option<(u64, u64, Bound<'_, PyBytes>)> {
    let Appended::Made { position, size_bytes, receipt } = outcome else { return None };
    Some((position, size_bytes, PyBytes::new(py, &codec::encode(&receipt))))
}
