//! Notices *nondeterminism*: what no replay would repeat, and nothing can record. The worker then saves the process
//! instead.

mod acts;
mod addresses;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
mod child_waits;
mod draws;
pub mod exemptions;
mod flags;
pub mod former_pids;
pub mod guard;
mod ids;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
mod instructions;
mod interception;
mod kept_ids;
pub mod output_gate;
mod pipes;
pub mod races;
mod reads;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
mod rebinding;
pub mod recorded_files;
mod servers;
mod set_walks;
pub mod spelling;
pub mod writes;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;
use upwell_client::Outgoing;
use upwell_interpose::{Global, per_thread};
use upwell_protocol::Digest;

use self::addresses::Address;
pub use self::interception::admit_signals;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
pub use self::rebinding::past_stub;
use crate::source::Source;

const MAX_SHOWN: usize = 4096;

/// There has been some since the process was last saved for it.
static IS_NOTED: AtomicBool = AtomicBool::new(false);
/// The lasting addresses that have been given away, each with whether an image has been taken since.
/// If so a replay has the same one, and it is nondeterminism no more. The lock is only held with the interpreter's.
static SHOWN: Global<BTreeMap<u64, bool>> = Global::new(BTreeMap::new);
/// A finalizer has made a call while the collector ran. That would run at other moments in a replay.
static COLLECTOR_CALLS: AtomicBool = AtomicBool::new(false);
/// Since the last reply, the user's `unrecorded` has been watched for secrets, and may have read one.
static WAS_WATCHED: AtomicBool = AtomicBool::new(false);
static HAS_SECRETS: AtomicBool = AtomicBool::new(false);
static HAS_LOOKED: AtomicBool = AtomicBool::new(false);
static BEFORE_OUTPUT: Global<Option<Py<PyAny>>> = Global::new(|| None);
static TAKE_SAVEPOINT: OnceLock<Py<PyAny>> = OnceLock::new();

per_thread! {
    static IS_COLLECTING: Cell<bool> = const { Cell::new(false) };
    /// Its calls are no outputs of the work item's. If they waited for appends, those would wait for an output
    /// snapshot, and that for its image.
    static WRITES_IMAGE: Cell<bool> = const { Cell::new(false) };
}

pub fn note() {
    IS_NOTED.store(true, Relaxed);
}

/// For a call or a kill.
pub fn note_request() {
    races::note_call();
    if IS_COLLECTING.get() {
        COLLECTOR_CALLS.store(true, Relaxed);
    }
}

/// For a value that a worker's step is about to give away.
pub fn look_at(payload: &Bound<PyAny>) {
    if draws::is_watching() {
        _ = Source::without_refs(payload).map(|source| note_addresses(&source.outgoing()));
    }
}

/// Returns whether it has anything that looks like one.
fn note_addresses(payload: &Outgoing) -> bool {
    // A copy of the whole environment has variables that are never replayed.
    if payload.stream.iter().any(|piece| memchr::memmem::find(piece, b"UPWELL_SOCKET").is_some()) {
        IS_NOTED.store(true, Relaxed);
    }
    let mut found = payload.stream.iter().flat_map(|piece| addresses::find(piece)).peekable();
    let has_any = found.peek().is_some();
    for address in found.filter(Address::is_mapped) {
        let mut shown = SHOWN.lock();
        let lasting = address.if_lasting().filter(|it| shown.len() < MAX_SHOWN || shown.contains_key(it));
        if !lasting.is_some_and(|it| *shown.entry(it).or_default()) {
            IS_NOTED.store(true, Relaxed);
            if lasting.is_none() {
                break;
            }
        }
    }
    has_any
}

/// It may come to name a file, or a row.
fn note_as_draw() {
    IS_NOTED.store(true, Relaxed);
    output_gate::note_draw();
}

/// Something rests on the addresses of objects that are never freed. A replay from an image has the same.
fn note_fixed_addresses() {
    const ALL_OF_THEM: u64 = 0;
    let is_saved = *SHOWN.lock().entry(ALL_OF_THEM).or_default();
    (!is_saved).then(note_as_draw);
}

/// Ahead of an output, for what may have happened at any time.
fn look_at_code() {
    #[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
    instructions::look().then(note_as_draw);
}

fn digest_without_addresses(payload: &Outgoing) -> Digest {
    let blank = |piece: &&[u8]| {
        let mut blanked = piece.to_vec();
        addresses::find(piece).for_each(|address| blanked[address.place].fill(b'0'));
        blanked
    };
    let pieces: Vec<_> = payload.stream.iter().map(blank).collect();
    Outgoing { stream: pieces.iter().map(Vec::as_slice).collect(), ..payload.clone() }.digest()
}

/// For the arguments of a call, or an item. The process may be a restored one when this returns.
pub fn save_ahead_of(payload: &Bound<PyAny>) -> PyResult<()> {
    if WRITES_IMAGE.get() {
        return Ok(());
    }
    crate::files::await_appends_for_output();
    look_at(payload);
    Nondeterminism::look_at_threads(payload.py())?;
    Nondeterminism::save_ahead(payload.py())
}

fn is_noted() -> bool {
    output_gate::look_for_draws();
    if writes::take_update() | upwell_interpose::take() {
        IS_NOTED.store(true, Relaxed);
    }
    IS_NOTED.load(Relaxed)
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Nondeterminism;

#[pymethods]
impl Nondeterminism {
    #[staticmethod]
    fn watch(py: Python) -> PyResult<()> {
        draws::watch();
        kept_ids::install(py)
    }

    #[staticmethod]
    fn prepare_interception(installed: Vec<OsString>) -> std::io::Result<()> {
        interception::prepare(&installed)
    }

    #[staticmethod]
    fn start_interception() {
        interception::start();
    }

    #[staticmethod]
    fn postpone_handlers(signal: i32) {
        interception::postpone_handlers(signal);
    }

    #[staticmethod]
    fn hold_handlers(are_held: bool) -> bool {
        upwell_interpose::hold_handlers(are_held)
    }

    #[staticmethod]
    fn admit_signals(py: Python) {
        admit_signals(py);
    }

    #[staticmethod]
    fn after_threads(listener: Py<PyAny>) {
        interception::AFTER_THREADS.get_or_init(|| listener);
        interception::keep_listeners_from_forks();
    }

    #[staticmethod]
    pub fn look_at_threads(py: Python) -> PyResult<()> {
        look_at_code();
        let listener = BEFORE_OUTPUT.lock().take();
        listener.map_or(Ok(()), |listener| listener.call0(py).map(drop))?;
        interception::look_at_threads(py, false)
    }

    #[staticmethod]
    fn trace(descriptor: i32, signal: i32) {
        interception::trace(descriptor, signal);
    }

    #[staticmethod]
    #[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
    fn note_left_children(children: Vec<i32>) {
        child_waits::note_left(&children);
    }

    #[staticmethod]
    fn has_served() -> bool {
        servers::HAS_SERVED.load(Relaxed)
    }

    #[staticmethod]
    fn exempt_connections() {
        servers::IS_EXEMPTED.store(true, Relaxed);
    }

    #[staticmethod]
    fn has_interception() -> bool {
        upwell_interpose::is_up()
    }

    #[staticmethod]
    fn count() -> u64 {
        upwell_interpose::count()
    }

    #[staticmethod]
    fn cause() -> Option<String> {
        upwell_interpose::cause().map(|cause| cause.to_string())
    }

    #[staticmethod]
    fn watch_id(is_users: Bound<PyAny>) -> PyResult<()> {
        set_walks::watch(is_users.py())?;
        ids::watch(is_users)
    }

    #[staticmethod]
    fn watch_thread_ids(counts: &Bound<PyAny>, listener: Py<PyAny>) -> PyResult<()> {
        ids::watch_threads(counts, listener)
    }

    #[staticmethod]
    fn ahead_of_outputs(take_savepoint: Py<PyAny>) {
        TAKE_SAVEPOINT.get_or_init(|| take_savepoint);
    }

    #[staticmethod]
    fn before_first_output(listener: Py<PyAny>) {
        let _earlier = BEFORE_OUTPUT.lock().replace(listener);
    }

    #[staticmethod]
    fn note_new_library() {
        #[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
        instructions::look();
    }

    #[staticmethod]
    fn after_updates(listener: Py<PyAny>) {
        writes::AFTER_CLOSE.get_or_init(|| listener);
    }

    #[staticmethod]
    fn set_holds_lock(holds: bool) {
        writes::set_holds_lock(holds);
    }

    #[staticmethod]
    fn present_child(known: i32) -> i32 {
        upwell_snapshot::ids::present(known)
    }

    #[staticmethod]
    fn note_former_pid(pid: u32) {
        former_pids::note(pid);
    }

    #[staticmethod]
    fn set_ignored(is_ignored: bool) -> bool {
        upwell_interpose::set_claimed(is_ignored)
    }

    #[staticmethod]
    fn set_exemption(exemption: usize) -> usize {
        upwell_interpose::set_exemption(exemptions::ALL_KINDS[exemption]) as usize
    }

    #[staticmethod]
    fn exempted(function: Py<PyAny>, exemption: usize) -> exemptions::Exempted {
        exemptions::Exempted(function, exemptions::ALL_KINDS[exemption])
    }

    #[staticmethod]
    fn flag_next_folder_change(flags: Vec<PathBuf>) -> bool {
        flags::set_due(flags)
    }

    #[staticmethod]
    fn mark_as_recorded(descriptor: i32, with_writes: bool) {
        upwell_interpose::mark_as_recorded(descriptor, with_writes);
    }

    #[staticmethod]
    fn mark_as_sink(descriptor: i32) {
        upwell_interpose::mark_as_sink(descriptor);
    }

    #[staticmethod]
    fn mark_as_unrecorded(descriptor: i32) {
        upwell_interpose::mark_as_closed(descriptor);
    }

    #[staticmethod]
    fn note() {
        note();
    }

    #[staticmethod]
    fn take() -> bool {
        is_noted() && IS_NOTED.swap(false, Relaxed)
    }

    #[staticmethod]
    fn take_for_draw() -> bool {
        output_gate::take_nondeterminism_for_draw()
    }

    #[staticmethod]
    fn forget_spelt_addresses() {
        spelling::forget();
    }

    #[staticmethod]
    fn before_fork() {
        output_gate::hold_pythons_fork();
    }

    #[staticmethod]
    fn has_drawn() -> bool {
        output_gate::has_drawn()
    }

    #[staticmethod]
    fn has_new_draw() -> bool {
        output_gate::has_new_draw()
    }

    #[staticmethod]
    fn hold_send(py: Python) {
        let worker = crate::inputs::session().map(upwell_client::Worker).filter(|it| it.has_unsaved_past(true));
        worker.inspect(|worker| py.detach(|| worker.await_saved_past(&upwell_client::Plain)));
    }

    #[staticmethod]
    fn cover_send() {
        crate::files::cover_send();
    }

    #[staticmethod]
    fn take_draw_for_print() -> bool {
        look_at_code();
        output_gate::take_draw_for_print()
    }

    #[staticmethod]
    fn is_noted() -> bool {
        is_noted()
    }

    #[staticmethod]
    fn save_ahead(py: Python) -> PyResult<()> {
        recorded_files::confirm(py)?;
        interception::listener_in(&TAKE_SAVEPOINT)
            .filter(|_| is_noted())
            .map_or(Ok(()), |take| take.call0(py).map(drop))
    }

    #[staticmethod]
    fn watch_for_secrets(is_beginning: bool) {
        WAS_WATCHED.store(true, Relaxed);
        upwell_interpose::watch_for_secrets(is_beginning);
    }

    #[staticmethod]
    fn suspend_watch(is_suspended: bool) {
        upwell_interpose::suspend_watch(is_suspended);
    }

    #[staticmethod]
    pub fn may_have_secrets() -> bool {
        HAS_SECRETS.fetch_or(WAS_WATCHED.load(Relaxed) && upwell_interpose::take_secret(), Relaxed);
        HAS_SECRETS.load(Relaxed)
    }

    #[staticmethod]
    pub fn must_read_afresh() -> bool {
        HAS_LOOKED.fetch_or(WAS_WATCHED.load(Relaxed) && upwell_interpose::take_look(), Relaxed);
        HAS_LOOKED.load(Relaxed) || Self::may_have_secrets()
    }

    #[staticmethod]
    fn take_at_reply(py: Python) -> PyResult<bool> {
        crate::files::await_appends_for_output();
        crate::inputs::sync_own_appends();
        look_at_code();
        let _unheard = BEFORE_OUTPUT.lock().take();
        let is_nondeterministic = Self::take();
        writes::forget();
        if WAS_WATCHED.swap(false, Relaxed) {
            upwell_interpose::take_secret();
            upwell_interpose::take_look();
            HAS_SECRETS.store(false, Relaxed);
            HAS_LOOKED.store(false, Relaxed);
        }
        interception::look_at_threads(py, true).map(|()| is_nondeterministic)
    }

    #[staticmethod]
    fn take_collectors_calls() -> bool {
        COLLECTOR_CALLS.load(Relaxed) && COLLECTOR_CALLS.swap(false, Relaxed)
    }

    #[staticmethod]
    fn note_collection(phase: &str, _info: &Bound<PyAny>) {
        IS_COLLECTING.set(phase == "start");
    }

    #[staticmethod]
    fn take_descriptor_change() -> bool {
        upwell_interpose::take_descriptor_change()
    }

    #[staticmethod]
    fn replace_has_read(has_read: bool) -> bool {
        reads::replace(has_read)
    }

    #[staticmethod]
    fn watch_pipes(inodes: Vec<u64>) {
        pipes::watch(&inodes);
    }

    #[staticmethod]
    fn has_read_pipe() -> bool {
        pipes::has_read()
    }

    #[staticmethod]
    fn written() -> Vec<(OsString, bool)> {
        writes::list()
    }

    #[staticmethod]
    fn note_image() {
        writes::note_checkpoint();
        // One that is taken for nondeterminism is waited for.
        (!is_noted()).then(output_gate::take_draw);
        crate::files::handle_image(!is_noted());
        SHOWN.lock().values_mut().for_each(|is_saved| *is_saved = true);
    }

    #[staticmethod]
    fn cover_if_watched(path: OsString) {
        crate::files::watched::cover(path.as_ref());
    }

    #[staticmethod]
    fn note_writer_of_image() {
        WRITES_IMAGE.set(true);
    }

    #[staticmethod]
    fn forget_images() {
        SHOWN.lock().clear();
    }

    #[staticmethod]
    fn look_at_results(results: Vec<Bound<PyAny>>) -> Option<(Vec<u8>, Vec<u8>)> {
        let sources: Vec<_> = results.iter().map(|it| Source::without_refs(it).ok()).collect::<Option<_>>()?;
        let payloads = || sources.iter().map(Source::outgoing);
        let digests = |digest: fn(&Outgoing) -> Digest| payloads().flat_map(|it| digest(&it).0).collect();
        let has_any = payloads().filter(note_addresses).count() > 0;
        has_any.then(|| (digests(|it| it.digest()), digests(digest_without_addresses)))
    }
}
