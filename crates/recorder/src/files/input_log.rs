//! The calling thread's input log, for a thread that stands in a system call.

use std::path::Path;
use std::ptr;

use pyo3::ffi;
use upwell_client::{Recorder, Site, TaskContext};
use upwell_files::entries::{Entry, Output};
use upwell_protocol::session::{InputStream, PutKind};
use upwell_protocol::{CallerId, TaskId};

use super::output_snapshots::InSyscall;
use super::{held, output_snapshots, reservations, sessions, unlogged};

/// What is larger goes to the object store.
const INLINE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
pub struct InputLog {
    recorder: Recorder<'static>,
    pub step: TaskId,
    pub input_stream: InputStream,
}

impl InputLog {
    /// None unless the thread is an input stream of a step that has inputs.
    pub fn of_this_thread() -> Option<Self> {
        // SAFETY: it only reads a key of the thread's. A library's own thread must not touch thread-local variables.
        let is_pythons = !unsafe { ffi::PyGILState_GetThisThreadState() }.is_null();
        let recorder = is_pythons.then(crate::inputs::recorder).flatten()?;
        let (step, input_stream) = recorder.reader().filter(|_| !upwell_client::OwnInputLog::is_mounted())?;
        Some(InputLog { recorder, step, input_stream })
    }

    /// For any thread.
    pub fn of_running_steps() -> Vec<Self> {
        let recorder = Recorder(crate::inputs::session());
        recorder
            .running_steps()
            .into_iter()
            .map(|step| InputLog { recorder, step, input_stream: InputStream::MAIN })
            .collect()
    }

    pub fn is_of(self, other: InputLog) -> bool {
        (self.step, self.input_stream.id) == (other.step, other.input_stream.id)
    }

    /// Does `work` as another input stream of the step, from any thread. None if the step has ended.
    pub fn as_input_stream<T>(self, id: u64, work: impl FnOnce() -> T) -> Option<T> {
        let outer = self.recorder.enter(Some((self.step, InputStream { id, shares_work: false })));
        let was_paused = Recorder::set_paused(false);
        let outcome = self.recorder.reader().filter(|(step, _)| *step == self.step).map(|_| work());
        Recorder::set_paused(was_paused);
        self.recorder.enter(outer);
        outcome
    }

    /// Whether the step is running, and has got past all that earlier attempts may have changed. For any thread.
    pub fn is_past_changes(self) -> bool {
        self.as_input_stream(self.input_stream.id, || !self.recorder.has_changes_ahead()).unwrap_or(false)
    }

    pub fn recall(self, site: Site) -> Option<Entry> {
        Entry::decode(&self.recorder.recall(site)?)
    }

    pub fn record(self, site: Site, entry: &Entry) {
        self.recorder.record(site, &entry.encode());
    }

    /// Records a change that the log lacks, and for which a save must follow. A race may have led a replay to it.
    pub fn begin(self, site: Site, entry: &Entry) {
        if crate::nondeterminism::races::Races::has_any() {
            // If the session is lost, that save fails too.
            _ = crate::nondeterminism::output_gate::doubt_new_change(Some(&InSyscall));
        }
        self.record(site, entry);
    }

    /// Ahead of the save for an append, and again once it `is_made` or replayed.
    pub fn note_append(self, path: &Path, is_made: bool) {
        let size_bytes = path.metadata().map_or(0, |it| it.len());
        let file = Site::of(&sessions::place_of(path).file);
        self.recorder.note_native_append(path, file, size_bytes, is_made);
        // With no cluster that save does not wait for the node.
        if !is_made && !self.is_durable() {
            self.recorder.0.map(|session| session.flush(&InSyscall));
        }
    }

    pub fn note_look(self, path: &Path) {
        self.recorder.note_first_look(path);
    }

    /// Returns whether all is saved. If not, this attempt is no longer the step's, and must change nothing.
    #[must_use]
    pub fn save(self) -> bool {
        reservations::reserve_for_step();
        unlogged::cover_reads();
        if crate::nondeterminism::output_gate::prepare_logged_change(Some(&InSyscall)).is_err() {
            return false;
        }
        if !output_snapshots::has_begun() {
            return self.recorder.save(&InSyscall, true, false).is_ok();
        }
        // A replay would repeat its covered changes, so the work item keeps to its output snapshots.
        let _covering = held::Covering::begin();
        let is_saved = self.recorder.save_with_output_snapshot(&InSyscall, true, false, false).is_ok();
        held::await_locks();
        is_saved
    }

    /// The same for a work item that is left to its history.
    #[must_use]
    pub fn save_without_output_snapshot(self) -> bool {
        output_snapshots::gate().inspect(|gate| gate.leave_behind());
        self.recorder.save_input_log(&InSyscall, true, false).is_ok()
    }

    /// It is saved with the next output snapshot.
    pub fn send(self) {
        _ = self.recorder.save_input_log(&InSyscall, false, false);
    }

    /// For an entry that matters only once another change follows.
    pub fn save_by_next_change(self) {
        if output_snapshots::has_begun() { self.send() } else { _ = self.save() }
    }

    /// From now on the step fails if its calls differ from those that it had made.
    pub fn report_read_afresh(self) {
        self.recorder.0.map(|session| TaskContext(session).report_read_afresh());
    }

    /// The replay cannot go on rightly. This returns only if the work item has asked to go on regardless.
    pub fn give_up(self, reason: String) {
        self.report_read_afresh();
        let report = |session| TaskContext(session).report_divergence(reason).and_then(|()| session.flush(&InSyscall));
        self.recorder.0.map(report);
    }

    /// Ahead of a change that an earlier attempt has made. It returns only where `notices.refuse` does.
    pub fn refuse(self, reason: String) {
        let report = |session| TaskContext(session).report_repeat(reason).and_then(|()| session.flush(&InSyscall));
        self.recorder.0.map(report);
    }

    #[must_use]
    pub fn confirm_past(self) -> bool {
        self.recorder.confirm_past(&InSyscall).is_ok()
    }

    /// For any thread.
    pub fn is_replaying(self) -> bool {
        self.as_input_stream(self.input_stream.id, || self.recorder.is_replaying()).unwrap_or(false)
    }

    pub fn driver(self) -> Option<CallerId> {
        self.as_input_stream(self.input_stream.id, || self.recorder.driver())?
    }

    pub fn is_durable(self) -> bool {
        self.recorder.is_durable()
    }

    /// None if there is no room for them. `must_be_kept` says that the input log itself is large enough already.
    pub fn output_of(self, bytes: Vec<u8>, must_be_kept: bool) -> Option<Output> {
        const LEAST_KEPT_BYTES: usize = 512;
        if bytes.len() <= if must_be_kept { LEAST_KEPT_BYTES } else { INLINE_BYTES } {
            return Some(Output::Bytes(bytes));
        }
        (bytes.len() <= self.recorder.room_bytes()).then_some(())?;
        crate::nondeterminism::recorded_files::note(bytes.len());
        Some(Output::Kept(self.recorder.keep(&InSyscall, PutKind::File, &bytes)?.to_string()))
    }

    /// None if the store had no room for it.
    pub fn fetch(self, output: &Output) -> Option<Vec<u8>> {
        match output {
            Output::Bytes(bytes) => Some(bytes.clone()),
            Output::Kept(id) => self.recorder.fetch(&InSyscall, id.parse().ok()?).ok().flatten().map(Into::into),
        }
    }
}

/// A library may hold the interpreter's lock as it writes, and count on that. But no output snapshot can be taken
/// without it.
/// # Safety
/// A system call has been given this address, to fill with at least so much.
pub unsafe fn fill(address: usize, bytes: &[u8]) {
    if !bytes.is_empty() {
        // SAFETY: the caller's promise.
        unsafe { ptr::with_exposed_provenance_mut::<u8>(address).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }
}
