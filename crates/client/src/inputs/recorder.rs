//! What the host's clocks and other sources of input ask of the session.

use std::cell::{Cell, RefCell};
use std::mem::ManuallyDrop;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use upwell_interpose::{Global, ThreadEnd, per_thread};
use upwell_protocol::session::{InputStream, NativeAppend, Op, PutKind, When};
use upwell_protocol::{ObjectId, TaskId, codec};
use upwell_session::{Confirmation, Context, Made, Urgency};
use xxhash_rust::xxh3::xxh3_64;

use super::burst::{Burst, NativeReading};
use super::input_log::{InputLog, Key, Site};
use super::timeline::{Anchor, Clock};
use super::track::Track;
use super::{StepInputs, span};
use crate::Mutex;
use crate::threads::exchange::Locked;
use crate::{Error, Host, Outgoing, Session};

/// A look costs a few microseconds, so calls that follow each other more quickly than this share one.
const LOOK_GAP: Duration = Duration::from_micros(200);
const OWN_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// Small files are only summarised once this much of an input log is unlogged, which leaves room for what must be
/// recorded.
const MAX_LOGGED_BYTES: usize = 32 << 20;
/// A thread of no step has nothing to hold an object by, so all of its inputs are in its input log.
const MAX_OWN_INPUT_BYTES: usize = 1 << 20;

/// Stands for the input log, the input stream and the site of the latest reading of a clock. An estimate lags, and so
/// would be earlier than what another thread, coroutine or call has been shown meanwhile.
static LATEST_READER: AtomicU64 = AtomicU64::new(0);

per_thread! {
    static IS_PAUSED: Cell<bool> = const { Cell::new(false) };
    static OWN_INPUT_LOG: ManuallyDrop<RefCell<Option<OwnInputLog>>> = const { ManuallyDrop::new(RefCell::new(None)) };
}

static UNMOUNTING: ThreadEnd = ThreadEnd::new(|| _ = OwnInputLog::mount(None));

/// The inputs of an actor's thread that belongs to no step. Whoever logs that thread's work logs these with it.
///
/// If that is among the actor's turns, each entry has a *heading*, the size of its inputs in four bytes, and those.
#[derive(Clone, Default)]
pub struct OwnInputLog(Arc<Mutex<StepInputs>>, Bytes);

/// Those among the turns whose earlier attempts went on to change the outside.
static WITH_CHANGES: Global<Vec<Weak<Mutex<StepInputs>>>> = Global::new(Vec::new);

impl OwnInputLog {
    /// `past` is all that was taken from earlier attempts' input logs, in order.
    pub fn new(past: &[u8], heading: &[u8]) -> Self {
        let mut inputs = StepInputs::default();
        inputs.input_log.add_past(past);
        inputs.input_log.decode();
        let has_changes = !heading.is_empty() && inputs.input_log.has_save_ahead();
        let own = OwnInputLog(Arc::new(Mutex::new(inputs)), Bytes::copy_from_slice(heading));
        has_changes.then(|| WITH_CHANGES.lock().push(Arc::downgrade(&own.0)));
        own
    }

    /// Whether any thread's replay has yet to come to a change that is logged.
    pub(crate) fn has_any_changes_ahead() -> bool {
        let mut logs = WITH_CHANGES.lock();
        logs.retain(|it| it.upgrade().is_some_and(|it| it.lock().input_log.has_changes_ahead()));
        !logs.is_empty()
    }

    pub fn take(&self) -> Vec<u8> {
        self.0.lock().input_log.take_pieces().concat()
    }

    pub fn has_news(&self) -> bool {
        self.0.lock().input_log.may_have_pieces()
    }

    /// Returns the size of the entry. The session's lock keeps entries in order, whichever threads take them.
    pub(crate) fn add_to_turns(&self, state: &mut Locked) -> usize {
        let inputs = self.take();
        if inputs.is_empty() || self.1.is_empty() {
            return 0;
        }
        let entry = [&self.1[..], &(inputs.len() as u32).to_le_bytes(), &inputs].concat();
        state.session.note_turn(&entry, false);
        entry.len()
    }

    /// The calling thread's, if it has some for the turns. A signal's handler may have interrupted its use.
    pub(crate) fn with_news(with_native_clocks: bool) -> Option<Self> {
        let own = Self::mounted()?;
        let has_news =
            !own.1.is_empty() && own.0.try_lock_for(OWN_LOCK_TIMEOUT)?.input_log.has_news(with_native_clocks);
        has_news.then_some(own)
    }

    pub fn discard_past(&self) {
        self.0.lock().input_log.discard_past();
    }

    /// Has the calling thread read and write this input log, whatever step it acts for. Returns the one that it had.
    pub fn mount(input_log: Option<OwnInputLog>) -> Option<OwnInputLog> {
        span::end();
        input_log.is_some().then(|| UNMOUNTING.expect());
        OWN_INPUT_LOG.with(|it| it.replace(input_log))
    }

    /// A signal's handler may have interrupted its change.
    fn mounted() -> Option<Self> {
        OWN_INPUT_LOG.with(|it| it.try_borrow().ok()?.clone())
    }

    pub fn is_mounted() -> bool {
        OWN_INPUT_LOG.with(|it| it.try_borrow().is_ok_and(|it| it.is_some()))
    }
}

/// Each call is for the step and the input stream of the calling thread. If it has none, nothing is recalled or
/// recorded.
///
/// A worker's child has no session, and may have an input log of its own.
#[derive(Clone, Copy)]
pub struct Recorder<'a>(pub Option<&'a Session>);

/// What replaying a step would take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub unlogged_bytes: usize,
    /// Some of its inputs could not be recorded, in this attempt or an earlier one.
    pub has_gap: bool,
}

impl<'a> Recorder<'a> {
    fn state(self) -> Option<Locked<'a>> {
        self.0?.submitter.exchange.lock().ok()
    }

    fn context(self) -> Context {
        self.0.map(|session| session.submitter.contexts.get()).unwrap_or_default()
    }

    /// `None` in a forked child too.
    fn session(self) -> Option<&'a Session> {
        self.0.filter(|_| self.state().is_some())
    }

    /// `work` is also given the input stream.
    pub(super) fn with_inputs<T>(self, work: impl FnOnce(&mut StepInputs, u64) -> T) -> Option<T> {
        if IS_PAUSED.get() {
            return None;
        }
        if let Some(own) = OwnInputLog::mounted() {
            return Some(work(&mut own.0.lock(), InputStream::MAIN.id));
        }
        let mut state = self.state()?;
        let (step, input_stream) = state.session.work().reader(self.context())?;
        Some(work(state.session.inputs.open(step.id), input_stream.id))
    }

    fn with_input_log<T>(self, site: Site, work: impl FnOnce(&mut InputLog, Key) -> T) -> Option<T> {
        self.with_inputs(|inputs, input_stream| work(&mut inputs.input_log, (input_stream, site)))
    }

    /// Adds the thread's input stream to an order that all of that step's share. False if it is none of those.
    pub fn record_turn(self, step: TaskId, site: Site) -> bool {
        let Some(mut state) = self.state().filter(|_| !IS_PAUSED.get() && !OwnInputLog::is_mounted()) else {
            return false;
        };
        let Some((_, own)) = state.session.work().reader(self.context()).filter(|(it, _)| it.id == step) else {
            return false;
        };
        let input_log = &mut state.session.inputs.open(step).input_log;
        input_log.record((site.0, site), |track| track.record_bytes(&own.id.to_le_bytes()));
        true
    }

    /// Adds to such an order, on behalf of any thread.
    pub fn record_turn_of(self, step: TaskId, site: Site, name: u64) {
        if let Some(mut state) = self.state() {
            state.session.inputs.open(step).input_log.record((site.0, site), |it| it.record_number(name.cast_signed()));
        }
    }

    /// What an earlier attempt had added next.
    pub fn recall_turn(self, step: TaskId, site: Site) -> Option<u64> {
        let mut state = self.state()?;
        let input_log = &mut state.session.inputs.steps.get_mut(&step)?.input_log;
        input_log.has_past((site.0, site)).then_some(())?;
        input_log.recall((site.0, site), Track::recall_number).map(i64::cast_unsigned)
    }

    /// Whether an earlier attempt has come further in that order.
    pub fn has_past_turns(self, step: TaskId, site: Site) -> bool {
        let Some(mut state) = self.state() else { return false };
        state.session.inputs.steps.get_mut(&step).is_some_and(|inputs| inputs.input_log.has_past((site.0, site)))
    }

    pub fn is_recording(self) -> bool {
        (OwnInputLog::is_mounted() && !IS_PAUSED.get()) || self.reader().is_some()
    }

    /// Names the next input stream that the thread starts at this site. Deterministic code has input streams too, for
    /// its history's sake.
    pub fn start_input_stream(self, site: Site, shares_work: bool) -> Option<(TaskId, InputStream)> {
        let mut state = self.state().filter(|_| !IS_PAUSED.get() && !OwnInputLog::is_mounted())?;
        let (step, parent) = state.session.work().member(self.context())?;
        let count = state.session.inputs.open(step.id).started.entry((parent.id, site)).or_default();
        *count += 1;
        Some((step.id, InputStream { id: xxh3_64(&codec::encode(&(parent.id, site, *count))), shares_work }))
    }

    /// A number that is one more than the last that this input stream drew here, and the same in every attempt.
    pub fn next_number(self, site: Site) -> Option<u64> {
        let (step, _) = self.reader().filter(|_| !OwnInputLog::is_mounted())?;
        self.with_inputs(|inputs, input_stream| {
            let count = inputs.started.entry((input_stream, site)).or_default();
            *count += 1;
            Site::of(&(step, input_stream, site)).0.wrapping_add(*count)
        })
    }

    /// Where a new seed of this generator would be recorded, if this is a moment at which it may be given one: before
    /// the step's first draw, and after each output, since that may be the last of its history.
    pub fn seeding_site(self, generator: Site) -> Option<Site> {
        self.with_inputs(|inputs, input_stream| {
            let outputs = inputs.outputs.filter(|_| input_stream == InputStream::MAIN.id).unwrap_or_default();
            match inputs.seeded_at.insert((input_stream, generator), outputs) {
                None => Some(generator),
                Some(last) => (last != outputs).then(|| Site(xxh3_64(&codec::encode(&(generator, outputs))))),
            }
        })?
    }

    /// The thread's step and input stream, if its inputs are being recorded.
    pub fn reader(self) -> Option<(TaskId, InputStream)> {
        let state = self.state().filter(|_| !IS_PAUSED.get())?;
        state.session.work().reader(self.context()).map(|(step, input_stream)| (step.id, input_stream))
    }

    /// The thread's, even while nothing is recorded.
    pub fn step(self) -> Option<TaskId> {
        self.state()?.session.work().member(self.context()).map(|(step, _)| step.id)
    }

    /// Of the thread's step.
    pub fn driver(self) -> Option<upwell_protocol::CallerId> {
        self.state()?.session.work().member(self.context()).map(|(step, _)| step.driver)
    }

    /// For a thread that belongs to none of them.
    pub fn running_steps(self) -> Vec<TaskId> {
        self.state().map(|state| state.session.work().begun()).unwrap_or_default()
    }

    /// Makes the calling thread an input stream of a step, or of none. Returns what it was.
    pub fn enter(self, input_stream: Option<(TaskId, InputStream)>) -> Option<(TaskId, InputStream)> {
        let context = self.context();
        self.0?.submitter.contexts.set(Context { input_stream, ..context });
        context.input_stream
    }

    pub(super) fn is_paused() -> bool {
        IS_PAUSED.get()
    }

    /// Returns whether the thread's recording was paused before.
    pub fn set_paused(is_paused: bool) -> bool {
        span::end();
        IS_PAUSED.replace(is_paused)
    }

    /// The process is doing something that a re-run would do again, so its tasks are never evicted.
    pub fn note_unrecorded() {
        crate::worker::footprint::note_unrecorded();
    }

    /// Whether the thread's step has yet to get past all that it did in earlier attempts.
    pub fn is_replaying(self) -> bool {
        let Some(state) = self.state() else { return false };
        let Some((step, _)) = state.session.work().reader(self.context()) else { return false };
        let inputs = state.session.inputs.steps.get(&step.id);
        inputs.map_or(step.finished, |inputs| inputs.is_behind() || (step.finished && !inputs.has_diverged))
    }

    /// Whether the thread's step is a call that has been answered, and is only being replayed.
    pub fn is_finished(self) -> bool {
        self.state()
            .is_some_and(|state| state.session.work().reader(self.context()).is_some_and(|(step, _)| step.finished))
    }

    /// Whether requests are held back until an output snapshot has been taken.
    pub fn awaits_output_snapshot(self) -> bool {
        self.state().is_some_and(|state| !state.session.is_met(upwell_session::Want::Release))
    }

    /// Whether an earlier attempt may have gone on from here to change the outside world.
    pub fn has_changes_ahead(self) -> bool {
        self.with_inputs(|inputs, _| inputs.input_log.has_changes_ahead()).unwrap_or(false)
    }

    /// Whether the thread's step keeps ending its own process, and is to find its marker as that is now.
    pub fn sees_marker(self) -> bool {
        self.with_inputs(|inputs, _| inputs.sees_marker).unwrap_or(false)
    }

    /// It rises with each output that the thread's step makes.
    pub fn count_outputs(self) -> u64 {
        self.with_inputs(|inputs, _| inputs.all_outputs).unwrap_or(0)
    }

    /// As [`Recorder::discard`], for every site and every input stream.
    pub fn discard_past(self) {
        self.with_inputs(|inputs, _| inputs.input_log.discard_past());
    }

    pub fn has_diverged(self) -> bool {
        self.state().is_some_and(|state| state.session.inputs.has_diverged)
    }

    /// Whether the call that is ending has not done just what is in its history, so that no replay could.
    pub fn take_difference(self) -> bool {
        let has_diverged =
            self.state().is_some_and(|mut state| std::mem::take(&mut state.session.inputs.has_just_diverged));
        has_diverged || self.is_replaying()
    }

    pub fn read_clock(self, site: Site, clock: Clock) -> i64 {
        let read = |inputs: &mut StepInputs, input_stream| {
            let lags = inputs.is_behind() || (!inputs.has_diverged && inputs.input_log.is_replaying(input_stream));
            let reader = std::ptr::from_ref(inputs).addr() as u64 ^ input_stream ^ site.0;
            inputs.input_log.read_clock(
                (input_stream, site),
                clock,
                lags,
                LATEST_READER.swap(reader, Relaxed) == reader,
            )
        };
        self.with_inputs(read).unwrap_or_else(|| clock.now_ns())
    }

    /// As [`Burst::estimate`].
    #[inline]
    pub fn estimate_native_clock(site: Site, place: u64, ticks: u64) -> Option<(i64, i64)> {
        LATEST_READER.store(0, Relaxed);
        Burst::estimate(site, place, ticks)
    }

    pub fn read_native_clock(self, reading: NativeReading) -> i64 {
        let NativeReading { site, now_ns, is_in_a_row, .. } = reading;
        LATEST_READER.store(0, Relaxed);
        // A library may read a clock as its thread ends, when that has gone.
        if let Some(time_ns) = Burst::add(reading).or_else(|| OWN_INPUT_LOG.try_with(|_| ()).err().and(Some(now_ns))) {
            return time_ns;
        }
        self.with_input_log(site, |input_log, key| input_log.read_native_clock(key, now_ns, is_in_a_row))
            .unwrap_or(now_ns)
    }

    /// The answer that was recorded, or else this one.
    pub fn decide(self, site: Site, present: bool) -> bool {
        let decide = |input_log: &mut InputLog, key| {
            input_log.recall(key, Track::recall_flag).unwrap_or_else(|| {
                input_log.record(key, |track| track.record_flag(present));
                present
            })
        };
        self.with_input_log(site, decide).unwrap_or(present)
    }

    pub fn recall(self, site: Site) -> Option<Bytes> {
        self.with_input_log(site, |input_log, key| input_log.recall(key, Track::recall_bytes))?
    }

    pub fn record(self, site: Site, entry: &[u8]) {
        self.with_input_log(site, |input_log, key| input_log.record(key, |track| track.record_bytes(entry)));
    }

    /// For an input that a replay may do without, and still be as far as the attempt that read it.
    pub fn recall_or_record_aside(self, site: Site, entry: &[u8]) -> Option<Bytes> {
        self.with_input_log(site, |input_log, key| input_log.recall_or_record_aside(key, entry))?
    }

    /// Whether the input stream has any, beyond those that lie aside.
    pub fn has_inputs(self) -> bool {
        self.with_inputs(|inputs, input_stream| inputs.input_log.has_inputs_of(input_stream)) == Some(true)
    }

    /// Its entries say only that a change was made, and give the code nothing that it could die of.
    pub fn note_change_site(self, site: Site) {
        self.with_inputs(|inputs, _| inputs.input_log.change_sites.insert(site));
    }

    /// See [`Op::HasChanged`].
    pub fn note_lasting_change(self, is_logged: bool) {
        let Some(mut state) = self.state() else { return };
        let Some((step, _)) = state.session.work().reader(self.context()).filter(|(it, _)| !it.finished) else {
            return;
        };
        let inputs = state.session.inputs.open(step.id);
        let is_news = inputs.changed_at.replace(inputs.all_outputs) != Some(inputs.all_outputs);
        if is_logged && is_news {
            state.speak().tell(Some(step.id), Op::HasChanged(When::Replayed));
        } else if !is_logged && state.session.has_chain() {
            state.speak().queue(Some(step.id), Op::HasChanged(When::Now));
        }
    }

    pub fn note_first_look(self, path: &Path) {
        self.with_inputs(|inputs, _| inputs.first_looks.insert(Site::of(&path.as_os_str()).0));
    }

    /// See [`Op::WillAppend`], or [`Op::HasAppended`] if it `is_made`.
    pub fn note_native_append(self, path: &Path, file: Site, size_bytes: u64, is_made: bool) {
        let Some(mut state) = self.state() else { return };
        let Some((step, _)) = state.session.work().reader(self.context()).filter(|(it, _)| !it.finished) else {
            return;
        };
        let inputs = state.session.inputs.open(step.id);
        let count = inputs.native_appends.entry(file.0).or_default();
        let append = NativeAppend { file: file.0, number: *count + 1, size_bytes };
        if is_made {
            *count += 1;
            state.speak().tell(Some(step.id), Op::HasAppended(append));
        } else if !inputs.first_looks.contains(&Site::of(&path.as_os_str()).0) {
            state.speak().queue(Some(step.id), Op::WillAppend(append));
        }
    }

    pub fn has_native_appends(self) -> bool {
        self.with_inputs(|inputs, _| !inputs.native_appends.is_empty()) == Some(true)
    }

    /// See [`When::Resumable`].
    pub fn note_resumable(self) {
        let Some(mut state) = self.state() else { return };
        let Some((step, _)) = state.session.work().reader(self.context()) else { return };
        if !std::mem::replace(&mut state.session.inputs.open(step.id).is_resumable, true) && !step.finished {
            state.speak().tell(Some(step.id), Op::HasChanged(When::Resumable));
        }
    }

    /// Whether the input stream has not asked this before.
    pub fn is_first_at(self, site: Site) -> bool {
        self.with_inputs(|inputs, input_stream| inputs.started.insert((input_stream, site), 1).is_none()) == Some(true)
    }

    /// What has yet to be recalled at this site never will be, by this attempt or a later one.
    pub fn discard(self, site: Site) {
        self.with_input_log(site, |input_log, key| input_log.record(key, |_| {}));
    }

    /// Whether the call that is ending has read any input, or it is time to ask the kernel what it has read unseen.
    pub fn is_worth_a_look(self) -> bool {
        let Some(mut state) = self.state() else { return false };
        let Some((step, _)) = state.session.work().reader(self.context()) else { return false };
        let (inputs, now) = (&mut state.session.inputs, Instant::now());
        let is_due = inputs.steps.contains_key(&step.id) || inputs.looked_at.is_none_or(|at| now - at >= LOOK_GAP);
        inputs.looked_at = if is_due { Some(now) } else { inputs.looked_at };
        is_due
    }

    /// Saves what the thread has read so far, since it is about to change the world by it, or has just done so.
    /// Unless it `waits`, that is only sent to the node.
    pub fn save(self, host: &impl Host, waits: bool, has_marker: bool) -> Result<(), Error> {
        self.state().iter_mut().for_each(|state| state.session.reserve_next_output_snapshot());
        self.save_with_output_snapshot(host, waits, has_marker, false)
    }

    /// The same, but an output snapshot that goes with it is kept in reserve only if whoever takes that finds a reason.
    pub fn save_with_output_snapshot(
        self,
        host: &impl Host,
        waits: bool,
        has_marker: bool,
        follows_up: bool,
    ) -> Result<(), Error> {
        let Some(session) = self.session() else { return Ok(()) };
        let has_changes_ahead = self.has_changes_ahead();
        session.submitter.exchange.open()?.session.snapshot_for_change(follows_up || !waits, has_changes_ahead);
        self.save_input_log(host, waits, has_marker)?;
        crate::Gate(session).await_release(host)
    }

    /// The same for a change whose output snapshot is another's to see to.
    pub fn save_input_log(self, host: &impl Host, waits: bool, has_marker: bool) -> Result<(), Error> {
        let Some(Session { submitter, .. }) = self.session() else { return Ok(()) };
        let mut state = submitter.exchange.open()?;
        let (id, number) = if let Some(own) = OwnInputLog::mounted() {
            own.0.lock().input_log.note_save();
            // Its input log is among the turns, which go ahead of any request.
            own.add_to_turns(&mut state);
            (state.session.next_id(), Some(state.speak().send(None, false, Op::Flush, Vec::new())))
        } else {
            let reader = state.session.work().reader(submitter.contexts.get());
            let Some((step, _)) = reader.filter(|(step, _)| !step.finished) else { return Ok(()) };
            (step.id, Self::send_input_log(&mut state, step.id, Some(has_marker)))
        };
        let Some(number) = number.filter(|_| waits && submitter.saves) else {
            state.session.write(Urgency::Now);
            return Ok(());
        };
        drop(state);
        submitter.confirm(host, Some(Confirmation::replicated(Made { id, step: None, number, needs_save: true })))
    }

    /// Ahead of a change. Returns the number of the last request, if there was anything to send.
    pub(crate) fn send_input_log(state: &mut Locked, step: TaskId, has_marker: Option<bool>) -> Option<u64> {
        let input_log = &mut state.session.inputs.open(step).input_log;
        let has_marker = has_marker.unwrap_or(input_log.has_marker);
        input_log.has_marker = has_marker;
        input_log.note_save();
        let (pieces, session) = (input_log.take_pieces(), state.speak());
        session.send_contents(step);
        let send =
            |piece| session.send(Some(step), false, Op::Inputs { piece, is_provisional: true, has_marker }, Vec::new());
        pieces.into_iter().map(send).max()
    }

    /// Waits until what earlier attempts recorded is saved, since this one may go on to change the world by that.
    pub fn confirm_past(self, host: &impl Host) -> Result<(), Error> {
        let Some(Session { submitter, .. }) = self.session() else { return Ok(()) };
        if !submitter.saves || self.with_inputs(|inputs, _| inputs.input_log.may_be_unsaved) != Some(true) {
            return Ok(());
        }
        let mut state = submitter.exchange.open()?;
        let reader = state.session.work().reader(submitter.contexts.get());
        if OwnInputLog::is_mounted() || reader.is_some_and(|(step, _)| !step.finished) {
            let (id, number) = (state.session.next_id(), state.speak().send(None, false, Op::Flush, Vec::new()));
            drop(state);
            submitter
                .confirm(host, Some(Confirmation::replicated(Made { id, step: None, number, needs_save: true })))?;
        } else {
            drop(state);
        }
        self.with_inputs(|inputs, _| inputs.input_log.may_be_unsaved = false);
        Ok(())
    }

    /// Whether the log outlives this machine.
    pub fn is_durable(self) -> bool {
        self.session().is_some_and(|session| session.submitter.saves)
    }

    /// The size of the largest input that [`Recorder::keep`] or the input log would take now.
    pub fn room_bytes(self) -> usize {
        let room_bytes = |inputs: &mut StepInputs| match inputs.input_log.fresh_bytes() {
            MAX_LOGGED_BYTES.. => 0,
            _ if OwnInputLog::is_mounted() => MAX_OWN_INPUT_BYTES,
            _ => inputs.contents.room_bytes(),
        };
        self.with_inputs(|inputs, _| room_bytes(inputs)).unwrap_or(0)
    }

    /// Has the object store keep a large input for a replay. Record what this returns.
    pub fn keep(self, host: &impl Host, kind: PutKind, content: &[u8]) -> Option<ObjectId> {
        self.reader().filter(|_| !OwnInputLog::is_mounted())?;
        let payload = Outgoing { buffers: vec![content], ..Outgoing::default() };
        let (digest, bytes) = host.block(|| (payload.digest(), payload.to_bytes()));
        let ids = self.state().map(|mut state| [(); 2].map(|()| state.session.next_id()))?;
        self.with_inputs(|inputs, _| inputs.contents.keep(ids, kind, digest, bytes))?
    }

    /// Sends the files that the step has kept since its last output. Returns whether the store has had room for all.
    pub fn confirm_files(self, host: &impl Host) -> Result<bool, Error> {
        let Some(session) = self.session() else { return Ok(true) };
        let mut state = session.submitter.exchange.open()?;
        let Some((step, _)) = state.session.work().reader(self.context()) else { return Ok(true) };
        let files = state.session.inputs.steps.get(&step.id).map(|it| it.contents.unsent_files()).unwrap_or_default();
        if files.is_empty() || step.finished {
            return Ok(true);
        }
        state.speak().send_contents(step.id);
        drop(state);
        Ok(session.get(host, &files, None)?.is_some_and(|outcomes| outcomes.iter().all(Result::is_ok)))
    }

    /// What was kept. `None` if the store had no room for it.
    pub fn fetch(self, host: &impl Host, kept: ObjectId) -> Result<Option<Bytes>, Error> {
        let Some(session) = self.session() else { return Ok(None) };
        Ok(session.get_one(host, kept)?.ok().and_then(|mut incoming| incoming.buffers.pop()))
    }

    pub fn usage(self) -> Option<Usage> {
        let mut state = self.state()?;
        let StepInputs { input_log, contents, .. } = state.session.inputs.steps.get_mut(&self.context().step?)?;
        input_log.decode();
        Some(Usage { unlogged_bytes: input_log.fresh_bytes() + contents.unsent_bytes(), has_gap: input_log.has_gap })
    }

    /// Whether a change could show an input that a recovery would not have.
    pub fn has_unsaved_inputs(self) -> bool {
        self.usage().is_none_or(|usage| usage.unlogged_bytes > 0)
            || self.state().is_some_and(|state| state.session.has_unawaited_inputs())
    }

    /// For a checkpoint.
    pub fn save_timeline() -> Bytes {
        codec::encode(&Anchor::now()).into()
    }

    pub fn restore_timeline(saved: &[u8]) {
        codec::decode(saved).into_iter().for_each(|anchor: Anchor| Clock::Monotonic.pass(anchor.monotonic_ns));
    }
}
