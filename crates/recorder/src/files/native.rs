//! Puts what a step's native code does to files in the step's input log, so that a replay reads the same and changes
//! nothing.
//!
//! A step may change a file in a way that the input log cannot follow: by a map, by a library's own thread, or too
//! often. It is then *unlogged*, as its input log says, and all of its native calls are made for real in every attempt.
//! Its reads are too, or it would write back what is stale.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, process};

use upwell_client::{Clock, Site};
use upwell_files::entries::{Entry, Outcome, Request};
use upwell_interpose::{Global, Syscall};
use upwell_protocol::TaskId;

use super::calls::{self, ByDescriptor, ByPath, PathArgument};
use super::input_log::{InputLog, fill};
use super::sessions::{self, FAILED, Past, Session, Step};
use super::{barrier, displaced, held, lost, opened};

/// The input stream, and the site, of the entry which says that a step is unlogged.
const UNLOGGED: u64 = 0x756e_6c6f_6767_6564;
/// Each change waits for a save and a sync, so a step that makes a million would never end.
const MAX_WAITED: Duration = Duration::from_secs(20);
const MAX_READ_BYTES: usize = 256 << 20;
/// An input log moves between nodes in one piece.
const LARGE_INPUT_LOG_BYTES: usize = 8 << 20;
const MAX_CALLS: usize = 50_000;
const MAX_STEPS: usize = 2048;
/// Stands for the root, in the copies that `native_files.py` gives a library.
const MIRROR: &str = ".upwell-mirror";
const NOT_FOR_CONTENTS: i32 = libc::O_TMPFILE | libc::O_PATH | libc::O_DIRECT;

struct StepState {
    input_log: InputLog,
    /// The process that has looked whether it is unlogged. One that is restored from an image must look again.
    reader: u32,
    is_unlogged: bool,
    has_written: bool,
    /// Those that have logged changes.
    changed: BTreeSet<PathBuf>,
    /// Those that were lost with their disk, and that this attempt writes for real.
    afresh: BTreeSet<PathBuf>,
    waited: Duration,
    read_bytes: usize,
    calls: usize,
}

struct State {
    steps: BTreeMap<TaskId, StepState>,
    /// One is taken out while its thread is in a call.
    sessions: BTreeMap<RawFd, Option<Session>>,
    /// The files and folders that a restore has made again. They lack the logged changes, so all steps write them for
    /// real.
    rebuilt: BTreeSet<PathBuf>,
}

static STATE: Global<State> =
    Global::new(|| State { steps: BTreeMap::new(), sessions: BTreeMap::new(), rebuilt: BTreeSet::new() });
static OPEN_SESSIONS: AtomicUsize = AtomicUsize::new(0);
static HAS_STEPS: AtomicBool = AtomicBool::new(false);
/// Files have been changed in this attempt behind the input log's back, so what that says of them no longer holds.
static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);

fn state() -> MutexGuard<'static, State> {
    STATE.lock()
}

fn with_step<T>(input_log: InputLog, act: impl FnOnce(&mut StepState) -> T) -> Option<T> {
    state().steps.get_mut(&input_log.step).map(act)
}

pub fn end_task() {
    super::unlogged::end_task();
    super::reservations::end_task();
    if HAS_STEPS.load(Relaxed) || IS_SUSPENDED.load(Relaxed) {
        [&HAS_STEPS, &IS_SUSPENDED].iter().for_each(|flag| flag.store(false, Relaxed));
        let mut state = state();
        state.steps.clear();
        state.rebuilt.clear();
    }
}

pub fn set_rebuilt(places: BTreeSet<PathBuf>) {
    HAS_STEPS.fetch_or(!places.is_empty(), Relaxed);
    let State { steps, sessions, rebuilt } = &mut *state();
    *rebuilt = places;
    sessions.retain(|_, session| session.as_ref().is_none_or(|it| !lies_in(&it.path, rebuilt)));
    OPEN_SESSIONS.store(sessions.len(), Relaxed);
    steps.values_mut().for_each(|step| step.changed.retain(|path| !lies_in(path, rebuilt)));
}

fn lies_in(path: &Path, places: &BTreeSet<PathBuf>) -> bool {
    let place = || displaced::find(path.into()).or_else(|| super::place_of(path));
    !places.is_empty() && place().is_some_and(|place| place.ancestors().any(|it| places.contains(it)))
}

/// Whether a replay of the calling thread's step makes none of its native changes again.
pub fn is_logging() -> bool {
    upwell_interpose::is_up() && logging_input_log().is_some()
}

/// For the rest of this task, or of this actor's process.
pub fn suspend() {
    IS_SUSPENDED.store(true, Relaxed);
    stop_logging(None);
}

/// For one step, or for all. Their sessions end as they are next used.
fn stop_logging(step: Option<TaskId>) {
    let mut state = state();
    let steps =
        state.steps.values_mut().filter(|it| step.is_none_or(|step| step == it.input_log.step) && !it.is_unlogged);
    let input_logs: Vec<_> = steps.map(|it| (it.is_unlogged = true, (it.input_log, it.has_written)).1).collect();
    drop(state);
    for (input_log, has_written) in input_logs {
        input_log.as_input_stream(UNLOGGED, || {
            input_log.record(Site(UNLOGGED), &Entry::Unlogged);
            // A replay would now make its logged changes again.
            has_written.then(super::covered::cover_past);
            input_log.save_by_next_change();
        });
    }
}

/// The calling thread's input log, if its calls are to be on that.
fn logging_input_log() -> Option<InputLog> {
    let input_log = InputLog::of_this_thread()?;
    if with_step(input_log, |step| step.reader) != Some(process::id()) {
        let is_unlogged = input_log.as_input_stream(UNLOGGED, || input_log.recall(Site(UNLOGGED))).flatten().is_some();
        let mut state = state();
        if state.steps.len() >= MAX_STEPS {
            state.steps.pop_first();
        }
        let step = state.steps.entry(input_log.step).or_insert_with(|| StepState {
            input_log,
            reader: 0,
            is_unlogged,
            has_written: false,
            changed: BTreeSet::new(),
            afresh: BTreeSet::new(),
            waited: Duration::ZERO,
            read_bytes: 0,
            calls: 0,
        });
        (step.reader, step.is_unlogged) = (process::id(), step.is_unlogged || is_unlogged);
        HAS_STEPS.store(true, Relaxed);
    }
    if IS_SUSPENDED.load(Relaxed) || with_step(input_log, |step| step.waited > MAX_WAITED)? {
        stop_logging(Some(input_log.step));
    }
    with_step(input_log, |step| (!step.is_unlogged).then(|| (step.calls += 1, input_log).1))?
}

/// Reads alone are not worth giving up what has been logged.
fn has_room_for_reads(input_log: InputLog) -> bool {
    with_step(input_log, |step| step.calls < MAX_CALLS && step.read_bytes < MAX_READ_BYTES).unwrap_or(false)
}

/// A file is about to be used for real. If it has logged changes, a replay that left them out could not do that.
fn note_unlogged_use(path: &Path) {
    let steps: Vec<_> =
        state().steps.values().filter(|it| it.changed.contains(path)).map(|it| it.input_log.step).collect();
    steps.into_iter().for_each(|step| stop_logging(Some(step)));
}

pub fn is_for_input_log(path: &Path) -> bool {
    super::is_users(path) && !path.starts_with("/dev") && !upwell_interpose::is_installed(&calls::c_string(path))
}

/// The result, unless the call is to be made as any other is.
pub fn handle_path(call: &Syscall, kind: ByPath, arguments: &[PathArgument]) -> Option<i64> {
    let is_change = match kind {
        ByPath::Open { flags } => flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) != 0,
        ByPath::Remove | ByPath::Move => true,
        _ => false,
    };
    let is_pythons = InputLog::of_this_thread().is_some();
    if !is_pythons && !HAS_STEPS.load(Relaxed) {
        return None;
    }
    let paths: Vec<_> = arguments.iter().map(|it| it.absolute(call)).collect::<Option<_>>()?;
    if !paths.iter().any(|path| is_for_input_log(path)) {
        return None;
    }
    let is_logged_kind = !matches!(kind, ByPath::Make | ByPath::Other);
    let Some(input_log) = is_logged_kind.then(logging_input_log).flatten() else {
        if is_change && HAS_STEPS.load(Relaxed) {
            // What it writes may come of what earlier calls were given by the input log.
            let input_logs: Vec<_> =
                state().steps.values().filter(|it| !it.is_unlogged).map(|it| it.input_log).collect();
            if !input_logs.is_empty() {
                upwell_interpose::note(call);
            }
            // A replay that still has changes ahead met no such call at this point the first time.
            input_logs
                .into_iter()
                .filter(|input_log| input_log.is_past_changes())
                .for_each(|input_log| stop_logging(Some(input_log.step)));
        } else if !matches!(kind, ByPath::Ask { .. }) && (is_logged_kind || !calls::only_looks(call)) {
            paths.iter().for_each(|path| note_unlogged_use(path));
            // A folder or a link is made again, and for the same reasons only if those are saved.
            _ = InputLog::of_this_thread()
                .filter(|input_log| !is_logged_kind && with_step(*input_log, |_| ()).is_some())
                .map(InputLog::save);
        }
        return None;
    };
    let is_afresh = |path: &PathBuf| {
        with_step(input_log, |step| step.afresh.contains(path)).unwrap_or(true) || lies_in(path, &state().rebuilt)
    };
    match (kind, &paths[..]) {
        (ByPath::Move, [source, target]) if is_afresh(source) => begin_afresh(input_log, target),
        (ByPath::Move, [_, target]) if is_afresh(target) => (stop_logging(Some(input_log.step)), None).1,
        (_, [path]) if is_afresh(path) => None,
        (ByPath::Open { flags }, [path]) if flags & NOT_FOR_CONTENTS == 0 => open(input_log, call, path, flags),
        (ByPath::Ask { output }, [path]) => ask(input_log, call, path, output),
        (ByPath::Remove | ByPath::Move, _) => change(input_log, call, &paths),
        _ => None,
    }
}

/// Ahead of a call that begins a file afresh. A replay makes that again, but not to another machine's file.
pub fn spare_anothers(call: &Syscall, argument: PathArgument) -> Option<()> {
    let input_log = InputLog::of_this_thread()?;
    let paths = [argument.absolute(call).filter(|path| is_for_input_log(path))?];
    let ([path], site) = (&paths, site_of(call, &paths, libc::O_TRUNC));
    let Some(Entry::Opened { place, .. }) = input_log.recall(site) else {
        input_log
            .record(site, &Entry::Opened { token: 0, is_new: true, stamp: (0, 0), place: sessions::place_of(path) });
        return None;
    };
    let is_anothers = path.is_file() && !sessions::is_in_place(place, path) && !super::is_own(path);
    (is_anothers && displaced::find(path.clone()).is_none())
        .then(|| displaced::add(path, Site::of(&input_log.step).0))?
}

/// Ahead of a write that waits for no save. After a gap this machine may have been frozen, and its work item given to
/// another.
pub fn confirm_attempt(descriptor: RawFd) -> Option<i64> {
    const MAX_GAP_NS: i64 = 500_000_000;
    static LAST_NS: AtomicI64 = AtomicI64::new(0);
    upwell_interpose::is_rewritten(descriptor).then_some(())?;
    let now_ns = Clock::Monotonic.real_ns();
    let is_late = now_ns - LAST_NS.swap(now_ns, Relaxed) > MAX_GAP_NS;
    if let Some(input_log) = (is_late && !upwell_interpose::is_in_handler()).then(InputLog::of_this_thread).flatten() {
        input_log.record(Site::of(&"alive"), &Entry::Unlogged);
        if !input_log.save() {
            return Some(FAILED);
        }
    }
    None
}

fn begin_afresh(input_log: InputLog, path: &Path) -> Option<i64> {
    with_step(input_log, |step| step.afresh.insert(path.into()));
    None
}

fn note_change(input_log: InputLog, paths: &[PathBuf]) {
    with_step(input_log, |step| step.changed.extend(paths.iter().cloned()));
}

fn site_of(call: &Syscall, paths: &[PathBuf], flags: i32) -> Site {
    let name = |path: &PathBuf| match path.ancestors().find(|folder| folder.ends_with(MIRROR)) {
        Some(mirror) => Path::new("/").join(path.strip_prefix(mirror).unwrap_or(path)).into_os_string(),
        None => path.into(),
    };
    Site::of(&("native", call.number, paths.iter().map(name).collect::<Vec<_>>(), flags))
}

/// The first entry at a site that is no intent, and whether the file was there when an intent before it was saved.
fn recall_outcome(input_log: InputLog, site: Site) -> (Option<Entry>, Option<bool>) {
    let mut was_there = None;
    loop {
        match input_log.recall(site) {
            Some(Entry::Begun(_, stamp)) => was_there = was_there.or(Some(stamp.is_some())),
            entry => return (entry, was_there),
        }
    }
}

/// Saves the intent to change what is at this path, or confirms that an earlier attempt's is saved.
fn begin(input_log: InputLog, site: Site, request: Request, path: &Path, is_begun: bool) -> bool {
    let began = Instant::now();
    if !is_begun {
        input_log.begin(site, &Entry::Begun(request, path.symlink_metadata().ok().as_ref().map(opened::stamp_of)));
    }
    let is_saved = input_log.confirm_past() && input_log.save();
    with_step(input_log, |step| step.waited += began.elapsed());
    is_saved
}

/// Returns false if the disk has failed.
fn sync(input_log: InputLog, paths: &[PathBuf]) -> bool {
    !input_log.is_durable()
        || !upwell_files::sync(paths, super::claim_thread).is_err_and(|it| upwell_files::is_failure_to_write(&it))
}

fn done(call: &Syscall, result: i64) -> Entry {
    Entry::Done((call.number, [0; 3]), Outcome { result, ..Outcome::default() })
}

fn open(input_log: InputLog, call: &Syscall, path: &Path, flags: i32) -> Option<i64> {
    let (paths, is_writable) = ([path.to_owned()], flags & libc::O_ACCMODE != libc::O_RDONLY);
    let site = site_of(call, &paths, flags);
    let was_there = loop {
        let (token, is_new, stamp, place) = match recall_outcome(input_log, site) {
            (Some(Entry::Opened { token, is_new, stamp, place }), _) => (token, is_new, stamp, place),
            (Some(Entry::Done(_, outcome)), _) => return Some(outcome.result),
            (_, was_there) => break was_there,
        };
        let is_in_place = sessions::is_in_place(place, path);
        if !is_in_place && is_writable && (is_new || super::is_own(path)) {
            return begin_afresh(input_log, path);
        }
        match Session::recall(input_log, path.into(), token, flags, stamp, is_in_place) {
            Past::Session(session) => {
                if is_new {
                    super::note_own(path);
                }
                return Some(adopt(input_log, session, &paths));
            }
            Past::Unlogged => return (note_unlogged_use(path), None).1,
            Past::Abandoned => {}
        }
    };
    lost::require_for_path(ByPath::Open { flags }, path);
    let found = fs::metadata(path).ok();
    if found.as_ref().is_some_and(|it| !it.is_file()) || (!is_writable && !has_room_for_reads(input_log)) {
        return (note_unlogged_use(path), None).1;
    }
    let (is_made, restores) = (was_there == Some(false) && found.is_some(), held::restores());
    let is_new = flags & libc::O_TRUNC != 0 || (flags & libc::O_CREAT != 0 && (found.is_none() || is_made));
    if is_new && !begin(input_log, site, (call.number, [0; 3]), path, was_there.is_some()) {
        return Some(FAILED);
    }
    let is_made = || is_made || (held::restores() != restores && found.is_none());
    let result = barrier::pass(|| calls::perform(&if is_made() { calls::without_exclusion(call) } else { *call }));
    let Some(metadata) = fs::metadata(format!("/proc/thread-self/fd/{result}")).ok().filter(|_| result >= 0) else {
        input_log.record(site, &done(call, result));
        return Some(result);
    };
    if is_new && !sync(input_log, &paths) {
        // SAFETY: the program has not been given it.
        unsafe { rustix::io::close(result as RawFd) };
        input_log.record(site, &done(call, FAILED));
        return Some(FAILED);
    }
    let mut token = [0; 8];
    // SAFETY: it fills only that.
    unsafe { libc::getrandom(token.as_mut_ptr().cast(), token.len(), 0) };
    let (token, stamp) = (u64::from_ne_bytes(token), opened::stamp_of(&metadata));
    input_log.record(site, &Entry::Opened { token, is_new, stamp, place: sessions::place_of(path) });
    Some(adopt(input_log, Session::new(input_log, path.into(), token, flags, result as RawFd), &paths))
}

fn adopt(input_log: InputLog, session: Session, paths: &[PathBuf]) -> i64 {
    if session.is_writable() {
        note_change(input_log, paths);
    }
    if session.is_author() {
        upwell_interpose::mark_as_recorded(session.descriptor(), true);
    }
    let (mut state, descriptor) = (state(), session.descriptor());
    state.sessions.insert(descriptor, Some(session));
    OPEN_SESSIONS.store(state.sessions.len(), Relaxed);
    descriptor.into()
}

fn ask(input_log: InputLog, call: &Syscall, path: &Path, output: Option<(usize, usize)>) -> Option<i64> {
    let site = site_of(call, &[path.to_owned()], calls::write_mode_of(call));
    let address = output.map_or(0, |(place, _)| call.arguments[place]);
    if let Some(Entry::Done(_, outcome)) = input_log.recall(site) {
        // SAFETY: the same call has had these bytes written there.
        unsafe { fill(address, &input_log.fetch(&outcome.output)?) };
        return Some(outcome.result);
    }
    lost::require_for_path(ByPath::Ask { output }, path);
    // A folder that native code makes is made again, so a replay must see whether it is there.
    if !has_room_for_reads(input_log) || path.is_dir() {
        return None;
    }
    let result = calls::perform(call);
    let bytes = calls::copy_from(address, output.filter(|_| result == 0).map_or(0, |(_, length)| length));
    let output = input_log.output_of(bytes, false)?;
    input_log.record(site, &Entry::Done((call.number, [0; 3]), Outcome { result, position: 0, output }));
    Some(result)
}

/// A removal, or a move.
fn change(input_log: InputLog, call: &Syscall, paths: &[PathBuf]) -> Option<i64> {
    let (site, source) = (site_of(call, paths, 0), &paths[0]);
    upwell_interpose::note(call);
    note_change(input_log, paths);
    let was_there = match recall_outcome(input_log, site) {
        (Some(Entry::Done(_, outcome)), _) => return Some(outcome.result),
        (_, was_there) => was_there,
    };
    (paths.len() > 1 && was_there.is_none()).then(|| lost::require_for_path(ByPath::Move, source));
    if source.is_dir() {
        return (stop_logging(Some(input_log.step)), None).1; // The files in it are known by their paths.
    }
    let (is_there, restores) = (source.symlink_metadata().is_ok(), held::restores());
    if !begin(input_log, site, (call.number, [0; 3]), source, was_there.is_some()) {
        return Some(FAILED);
    }
    let result = barrier::pass(|| {
        let was_there = was_there.or((held::restores() != restores).then_some(is_there));
        if was_there == Some(true) && source.symlink_metadata().is_err() { 0 } else { calls::perform(call) }
    });
    let result = if sync(input_log, paths) { result } else { FAILED };
    input_log.record(site, &done(call, result));
    Some(if input_log.save() { result } else { FAILED })
}

/// That of the descriptor's session, or 0.
pub fn token_of(descriptor: RawFd) -> u64 {
    state().sessions.get(&descriptor).and_then(Option::as_ref).map_or(0, Session::token)
}

/// The result, unless the call is to be made as any other is.
pub fn handle_descriptor(call: &Syscall, is_stand_ins: bool) -> Option<i64> {
    (OPEN_SESSIONS.load(Relaxed) > 0).then_some(())?;
    let kind = calls::by_descriptor(call);
    // The engine looks at every descriptor ahead of an image.
    let only_looks = matches!(kind, ByDescriptor::Ask { .. } | ByDescriptor::GetFlags);
    if kind == ByDescriptor::Harmless || (is_stand_ins && only_looks) {
        return None;
    }
    let (descriptor, session) = {
        let mut state = state();
        let (descriptor, slot) = state.sessions.iter_mut().find(|(descriptor, _)| calls::uses(call, **descriptor))?;
        if slot.as_ref().is_some_and(Session::is_author) && ![ByDescriptor::Close, ByDescriptor::Other].contains(&kind)
        {
            return None;
        }
        (*descriptor, slot.take())
    };
    let Some(mut session) = session else {
        return (suspend(), None).1; // Two threads are using it at once.
    };
    let is_change = matches!(kind, ByDescriptor::Write | ByDescriptor::Change);
    let input_log = (!is_stand_ins).then(logging_input_log).flatten().filter(|it| it.is_of(session.input_log));
    let step = input_log.filter(|input_log| session.is_writable() || has_room_for_reads(*input_log)).map(|input_log| {
        let (began, is_input_log_large) =
            (Instant::now(), with_step(input_log, |it| it.read_bytes > LARGE_INPUT_LOG_BYTES));
        let step = session.handle(call, is_input_log_large.unwrap_or(true));
        with_step(input_log, |it| match step {
            Step::Answer(count @ 1..) if kind == ByDescriptor::Read => it.read_bytes += count as usize,
            _ if is_change || kind == ByDescriptor::Close => {
                it.has_written |= is_change;
                it.waited += began.elapsed();
            }
            _ => {}
        });
        step
    });
    if is_change && !is_stand_ins {
        upwell_interpose::note(call);
    }
    let (result, is_logged) = match step {
        Some(Step::Answer(result)) => (Some(result), true),
        Some(Step::Pass) => (None, true),
        Some(Step::Unlogged(result)) => (result.inspect(|_| upwell_interpose::note(call)), false),
        None => (None, false),
    };
    let mut state = state();
    if is_logged && kind != ByDescriptor::Close {
        state.sessions.insert(descriptor, Some(session));
        return result;
    }
    state.sessions.remove(&descriptor);
    OPEN_SESSIONS.store(state.sessions.len(), Relaxed);
    drop(state);
    if !is_logged {
        note_unlogged_use(&session.path);
        (!is_stand_ins && !session.is_writable()).then(|| super::unlogged::note_file(&session.path, false));
        session.end_logging();
    }
    result
}
