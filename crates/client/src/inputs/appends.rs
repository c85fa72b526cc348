//! Has the node make an append, which then enters the log together with the input that says so.

use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::{BorrowedFd, FromRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use bytes::Bytes;
use rustix::fs::{OFlags, SeekFrom};
use rustix::process::{Resource, getrlimit};
use upwell_protocol::TaskId;
use upwell_protocol::appends::{Append, Appended, FileId, MAX_APPEND_BYTES, Receipt};
use upwell_protocol::session::{InputStream, Op};
use upwell_session::{Answer, Context, Want};

use super::{OwnInputLog, Recorder, Site, StepInputs, unsynced};
use crate::state::{Machine, State};
use crate::threads::exchange::Locked;
use crate::threads::waiters;
use crate::{Error, Host, Plain, lead};

/// More inputs than this go ahead by themselves, since they may have to wait for room.
const MAX_RIDING_BYTES: usize = 1 << 10;

/// How many deferred ones the process could miss, and how many of those are known to have been tried.
static DEFERRED: AtomicU64 = AtomicU64::new(0);
static AWAITED: AtomicU64 = AtomicU64::new(0);

pub struct Handover<'a> {
    pub descriptor: RawFd,
    pub path: &'a [u8],
    pub bytes: &'a [u8],
    /// Unless it is a thread's that belongs to no step.
    pub entry: Option<Entry<'a>>,
    pub will_sync: bool,
    /// If it is deferred, the file, as [`identify`] has lately had it.
    pub deferred_to: Option<FileId>,
}

/// What says in the input log that an append has been made.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub site: Site,
    pub bytes: &'a [u8],
    /// If the append is given back this follows the entry in the log, or replaces it if the append is deferred.
    pub fallback: &'a [u8],
    pub has_marker: bool,
    /// Where to record that the step uses the outside, if this is its first use and nobody else has seen to that.
    pub first_use: Option<Site>,
}

pub enum Handed {
    /// Nothing has been recorded.
    Not,
    Answered(Appended),
    /// The process has gone on from an output snapshot meanwhile.
    Unanswered,
    Deferred,
}

/// The node goes on with the append whatever becomes of the wait, so nothing interrupts that.
struct Steady<'a, H>(&'a H);

impl<H: Host> Host for Steady<'_, H> {
    fn block<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.0.block(work)
    }
}

/// `None` unless the node's write would do just what the worker's own would.
pub fn identify(descriptor: RawFd) -> Option<FileId> {
    // SAFETY: it is only described, and is not closed here.
    let file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
    let flags = rustix::fs::fcntl_getfl(&*file).ok()?;
    let is_plain = flags.contains(OFlags::APPEND) && !flags.intersects(OFlags::DSYNC | OFlags::DIRECT);
    let is_writable = flags.intersects(OFlags::RWMODE) && getrlimit(Resource::Fsize).current.is_none();
    FileId::of(&file.metadata().ok().filter(|it| is_plain && is_writable && it.nlink() > 0)?)
}

/// Whether the thread belongs to no step, and may have the node append for it all the same.
fn is_stray(state: &State, context: Context) -> bool {
    let session = &state.session;
    session.work().member(context).is_none() && !session.inputs.is_actor && session.may_append_unrecorded()
}

/// Returns the step, the inputs that are to go with the append, and those that would give it back.
fn log_entry(
    state: &mut Locked,
    context: Context,
    Entry { site, bytes, fallback, has_marker, first_use }: Entry,
    is_deferred: bool,
) -> Option<(Option<TaskId>, Bytes, Bytes)> {
    let (step, input_stream) = state.session.work().reader(context).filter(|(step, _)| !step.finished)?;
    // A process that has been restored may have this append ahead of it in the log.
    if is_deferred && state.session.inputs.open(step.id).input_log.is_replaying(input_stream.id) {
        return None;
    }
    state.session.snapshot_for_change(false, false);
    if state.session.inputs.open(step.id).input_log.fresh_bytes() > MAX_RIDING_BYTES {
        Recorder::send_input_log(state, step.id, Some(has_marker));
    }
    let (input_log, key) = (&mut state.session.inputs.open(step.id).input_log, (input_stream.id, site));
    input_log.has_marker = has_marker;
    if let Some(first_use) = first_use {
        input_log.change_sites.extend([site, first_use]);
        input_log.record((input_stream.id, first_use), |track| track.record_flag(true));
    }
    input_log.note_save();
    let in_its_place = is_deferred.then(|| input_log.sequel(key, fallback));
    input_log.record(key, |track| track.record_bytes(bytes));
    let fallback = in_its_place.unwrap_or_else(|| input_log.sequel(key, fallback));
    Some((Some(step.id), input_log.take_pieces().concat().into(), fallback))
}

impl Recorder<'_> {
    /// Returns once the append is saved and in its file, or has been given back.
    pub fn append(self, host: &impl Host, handover: Handover) -> Result<Handed, Error> {
        let Handover { descriptor, path, bytes, entry, will_sync, deferred_to } = handover;
        let is_apt = (1..=MAX_APPEND_BYTES).contains(&bytes.len()) && !OwnInputLog::is_mounted();
        let file = is_apt.then(|| deferred_to.or_else(|| identify(descriptor))).flatten();
        let (Some(session), Some(file), is_deferred) = (self.0, file, deferred_to.is_some()) else {
            return Ok(Handed::Not);
        };
        let (exchange, context) = (&session.submitter.exchange, session.submitter.contexts.get());
        // A change that needs an output snapshot is made by its own process, which can tell that it has gone on from
        // that.
        let Some(mut state) = exchange.lock().ok().filter(|it| !it.session.is_gated()) else { return Ok(Handed::Not) };
        let has_marker = entry.as_ref().is_some_and(|it| it.has_marker);
        let (step, inputs, fallback) = match entry {
            Some(entry) if let Some(logged) = log_entry(&mut state, context, entry, is_deferred) => logged,
            None if is_stray(&state, context) => Default::default(),
            _ => return Ok(Handed::Not),
        };

        let nonce = Site::of(&(state.session.caller, SystemTime::now())).0;
        let (size_bytes, [path, bytes]) = (bytes.len(), [path, bytes].map(Bytes::copy_from_slice));
        let append = Append { file, path, nonce, bytes, inputs, has_marker, fallback, is_deferred, will_sync };
        let Some(ticket) = state.speak().append(step, append) else {
            Self::note_deferred_append();
            // SAFETY: it has just been described, and is only moved on.
            _ = rustix::fs::seek(unsafe { BorrowedFd::borrow_raw(descriptor) }, SeekFrom::Current(size_bytes as i64));
            drop(state);
            // Another thread may have exposed the process since, and waited only for earlier ones.
            lead::is_exposed().then(|| self.await_appends());
            return Ok(Handed::Deferred);
        };
        drop(state);
        let mut state = exchange.wait(&Steady(host), waiters::Want::Heard(Want::Answer(ticket)), None)?;
        Ok(match state.session.take_answer(ticket) {
            Some(Answer::Appended(Some(outcome))) => Handed::Answered(outcome),
            _ => Handed::Unanswered,
        })
    }

    /// As [`Recorder::reader`], if nothing of an earlier attempt's is left to look at. Then whether the thread has taken
    /// that step.
    pub fn reader_with_no_past(self) -> Option<((TaskId, InputStream), bool)> {
        let session = self.0.filter(|_| !OwnInputLog::is_mounted() && !Self::is_paused())?;
        let (state, context) = (session.submitter.exchange.lock().ok()?, session.submitter.contexts.get());
        let (step, input_stream) = state.session.work().reader(context)?;
        let has_past = |it: &StepInputs| {
            it.is_behind() || it.sees_marker || it.input_log.may_be_unsaved || it.input_log.has_unread()
        };
        let is_fresh = !step.finished && !state.session.inputs.steps.get(&step.id).is_some_and(has_past);
        is_fresh.then_some(((step.id, input_stream), context.step.is_some()))
    }

    /// The worker has made one by itself, and is about to record it.
    pub fn note_unsynced(self, descriptor: RawFd) {
        let state = self.0.and_then(|session| session.submitter.exchange.lock().ok());
        state.filter(|state| state.session.saves).inspect(|_| unsynced::note(descriptor));
    }

    /// It has recorded that. Returns how many bytes of inputs wait for the sync.
    pub fn follow_own_append(self, host: &impl Host) -> Result<usize, Error> {
        let Some(session) = self.0 else { return Ok(0) };
        let unsent_bytes = self.with_inputs(|inputs, _| {
            inputs.input_log.appended_bytes = inputs.input_log.fresh_bytes();
            inputs.input_log.appended_bytes
        });
        let has_changes_ahead = self.has_changes_ahead();
        session.submitter.exchange.open()?.session.snapshot_for_change(true, has_changes_ahead);
        crate::Gate(session).await_release(host).map(|()| unsent_bytes.unwrap_or(0))
    }

    /// As [`Recorder::recall_or_record_aside`], for what says no more than the next append, and so is no news for that.
    pub fn recall_or_record_for_append(self, site: Site, entry: &[u8]) -> Option<Bytes> {
        let fresh_bytes = || self.with_inputs(|inputs, _| inputs.input_log.fresh_bytes()).unwrap_or(0);
        let (before_bytes, past) = (fresh_bytes(), self.recall_or_record_aside(site, entry));
        let added_bytes = fresh_bytes().saturating_sub(before_bytes);
        self.with_inputs(|inputs, _| inputs.input_log.appended_bytes += added_bytes);
        past
    }

    /// Whether the step has unlogged inputs that its last append did not have.
    pub fn has_news_for_append(self) -> bool {
        let has_news = |inputs: &mut StepInputs, _| {
            inputs.input_log.fresh_bytes() + inputs.contents.unsent_bytes() > inputs.input_log.appended_bytes
        };
        OwnInputLog::is_mounted() || self.with_inputs(has_news) != Some(false)
    }

    /// Ahead of a result, which has no inputs ahead of it if it is a task's.
    pub fn sync_own_appends(self) {
        let session = self.0.filter(|_| unsynced::has_any());
        session.and_then(|session| session.submitter.exchange.lock().ok()).inspect(|_| unsynced::sync());
    }

    /// Whether [`Recorder::append`] would take one of this thread's that has no entry.
    pub fn may_append_unrecorded(self) -> bool {
        let Some(session) = self.0 else { return false };
        session.submitter.exchange.lock().is_ok_and(|state| is_stray(&state, session.submitter.contexts.get()))
    }

    /// By this worker, or by one whose work it is about to learn of.
    pub(crate) fn note_deferred_append() {
        DEFERRED.fetch_add(1, SeqCst);
    }

    /// It takes no lock, and does not allocate.
    pub fn has_deferred_appends() -> bool {
        AWAITED.load(SeqCst) < DEFERRED.load(SeqCst)
    }

    /// Ahead of whatever could show that they are missing. It needs no output snapshot, and so no other thread.
    pub fn await_appends(self) {
        Self::has_deferred_appends().then(|| self.await_node(&Plain, Machine::await_appends));
    }

    /// Ahead of a call, an item or a result.
    pub fn await_appends_for_output(self) {
        let state = self.0.filter(|_| Self::has_deferred_appends()).and_then(|it| it.submitter.exchange.lock().ok());
        if state.is_some_and(|state| !state.session.runs_behind_gate()) {
            self.await_appends();
        }
    }

    /// To a request that follows all others.
    pub fn await_answer(self, host: &impl Host) {
        self.await_node(&Steady(host), Machine::await_answer);
    }

    fn await_node(self, host: &impl Host, ask: impl FnOnce(&mut Machine) -> Option<Want>) {
        let Some(session) = self.0 else { return };
        let exchange = &session.submitter.exchange;
        let Some(mut state) = exchange.lock().ok().filter(|state| !state.pool.is_suspended) else { return };
        let (deferred, want) = (DEFERRED.load(SeqCst), ask(&mut state.session));
        drop(state);
        // The node has gone, so the process was about to end.
        if want.is_some_and(|want| exchange.wait(host, waiters::Want::Heard(want), None).is_err()) {
            _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
        }
        AWAITED.fetch_max(deferred, SeqCst);
    }

    /// Of the last append that was deferred to this file. It is given once.
    pub fn take_deferred_outcome(self, descriptor: RawFd) -> Option<Appended> {
        self.await_node(&Plain, Machine::await_deferred_outcomes);
        self.0?.submitter.exchange.lock().ok()?.session.take_deferred_outcome(identify(descriptor)?)
    }

    /// The log lets go of those appends with its next save. If the worker `closes` the file, so does the node.
    pub fn note_synced(self, receipt: Receipt, closes: bool) {
        let op = || if closes { Op::Synced(receipt) } else { Op::SyncedOpen(receipt) };
        let state = self.0.and_then(|session| session.submitter.exchange.lock().ok());
        state.into_iter().for_each(|mut state| state.speak().tell(None, op()));
    }
}
