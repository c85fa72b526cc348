//! Stores to writable maps, which no system call shows: see `journal/stores-to-maps.md`.
//!
//! Such a map is *closed*, which is to say read-only, whenever its process has learned anything that is not saved. The
//! next store faults, and waits for a save that has what its blocks hold: an output snapshot, or else the step's input
//! log. Only then are those blocks opened. So a recovery makes again every store that the lost attempt may have made,
//! and does so in [`views`].

mod blocks;
mod calls;
mod faults;
mod fence;
mod lent_views;
mod native_forks;
mod preemption;
mod races;
mod segments;
mod spans;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{mem, ptr, thread};

use libc::pthread_t;
use upwell_client::{Site, write_lease};
use upwell_files::entries::{Entry, Outcome};
use upwell_interpose::Global;
use upwell_snapshot::Declined;

use self::blocks::{Identity, MappedFile, Originals};
pub use self::calls::{is_beside_lock, makes_map, note_map};
pub use self::fence::{await_lease, fence_fork};
pub use self::native_forks::{call_before_native_forks, expect_pythons_fork};
pub use self::preemption::handle_wait;
pub use self::segments::carry;
use super::input_log::{InputLog, fill};
use super::output_snapshots::{self, Outcome::Taken};
use super::stopwatch::Stopwatch;
use super::{children, covered, held, loans, repeats};
use crate::nondeterminism::Nondeterminism;

const TICK: Duration = Duration::from_millis(20);
/// Blocks stay open for so long after an output snapshot, or for so many times as long as that took.
const LEAST_OPENING: Duration = Duration::from_millis(250);
const OPENING_RATIO: u32 = 4;
/// A restored process has made the lost attempt's stores once it has run so many times as long as that could.
const TIMEOUT_RATIO: u32 = 8;

#[derive(Default)]
struct State {
    /// Those whose maps are to be protected.
    watched: BTreeSet<PathBuf>,
    /// The program's own code is running, though its calls are claimed.
    watches_all: bool,
    files: BTreeMap<Identity, MappedFile>,
    /// The threads that have stored since the blocks were last closed, or are about to.
    storing: Vec<pthread_t>,
    /// Those that stand in a store until it has been saved.
    waiting: Vec<pthread_t>,
    /// The one of those that takes the interpreter back from its output snapshot. A request for that would outlast the
    /// opening.
    resuming: Option<pthread_t>,
    /// In a restored process: those that have yet to get as far as the lost attempt may have.
    behind: Vec<pthread_t>,
    has_restored_views: bool,
    races: races::Races,
    /// The work item's own files have been read for a checkpoint, and whether a block has been opened since.
    has_opened_since_copy: Option<bool>,
    opening: Duration,
    open_for: Duration,
    is_ticking: bool,
    /// Since it began to tick, blocks have been opened that an output snapshot answers for.
    rests_on_output_snapshot: bool,
    fence: fence::Fence,
}

static STATE: Global<Option<State>> = Global::new(|| None);
static IS_OPEN: AtomicBool = AtomicBool::new(false);
/// It is held from a store's fault until its blocks are open.
static TURN: Global<()> = Global::new(|| ());
/// The state, for as long as a capture holds its lock.
static CAPTURED: AtomicPtr<State> = AtomicPtr::new(ptr::null_mut());

/// Its holder waits for no other thread, and never uses the session.
fn with_state<T>(work: impl FnOnce(&mut State) -> T) -> T {
    work(STATE.lock().get_or_insert_default())
}

fn this_thread() -> pthread_t {
    // SAFETY: it only reads the thread's pointer.
    unsafe { libc::pthread_self() }
}

impl State {
    fn file_at(&mut self, address: usize) -> Option<&mut MappedFile> {
        self.files.values_mut().find(|it| it.places_of(address..address + 1).next().is_some())
    }

    fn close(&mut self) {
        if IS_OPEN.swap(false, SeqCst) {
            self.files.values().for_each(MappedFile::close);
            self.fence.remove();
            self.storing.retain(|it| self.waiting.contains(it));
        }
    }

    fn open(&mut self) {
        self.is_ticking.then(|| self.fence.renew());
        IS_OPEN.store(true, SeqCst);
        self.files.values_mut().for_each(MappedFile::open);
    }

    fn is_in_doubt(&self) -> bool {
        self.files.values().any(|it| it.pages_in_doubt().next().is_some())
    }

    fn end_restored_views(&mut self) {
        self.races.end(self.files.values());
        self.files.values_mut().for_each(|it| it.end_views(true));
        (self.has_restored_views, self.behind) = (false, Vec::new());
    }
}

/// Returns whether this process can protect maps.
pub fn prepare() -> bool {
    static ONCE: Once = Once::new();
    if !upwell_interpose::is_up() || crate::inputs::session().is_none() || spans::is_in_fork() {
        return false;
    }
    ONCE.call_once(|| {
        faults::catch();
        spans::lift_in_forks();
        native_forks::watch();
        upwell_client::ON_INPUT.get_or_init(|| close);
        upwell_snapshot::ON_RESTORE.get_or_init(|| show_views);
        upwell_interpose::set_memory_watcher(Some(calls::go_ahead_of));
    });
    true
}

/// From now on each writable map of this file is protected, even if a stand-in makes it. With no path, that ends.
pub fn watch(path: Option<PathBuf>) {
    if prepare() {
        with_state(|state| match path {
            Some(path) => _ = state.watched.insert(path),
            None => state.watched.clear(),
        });
    }
}

/// For as long as this is on, each writable map is protected that would be if native code had made it.
pub fn watch_all(is_on: bool) {
    with_state(|state| state.watches_all = is_on);
}

/// Each map's address and size, and the address of a twin mapping that is always the file's and always writable.
pub fn list() -> Vec<(usize, usize, usize)> {
    let list = |state: &mut State| {
        state.files.values().flat_map(|it| &it.maps).map(|it| (it.span.start, it.span.len(), it.alias)).collect()
    };
    if spans::has_any() { with_state(list) } else { Vec::new() }
}

/// Ends the protection of the map that is there.
pub fn release(address: usize) {
    calls::remove_maps(address..address + 1);
}

/// For a path that is about to be removed or replaced. If a map's file has it, output snapshots take that along while
/// this lasts.
pub fn doom(path: &Path) -> Option<held::Doomed> {
    let is_mapped = spans::has_any() && path.symlink_metadata().is_ok_and(|it| spans::has_inode(it.ino()));
    is_mapped.then(|| held::Doomed::begin(path.into()))
}

pub fn is_protected(path: &Path) -> bool {
    spans::has_any() && path.metadata().is_ok_and(|it| spans::has_inode(it.ino()))
}

/// Whether a thread may store with no further save, or is about to be let.
pub fn may_be_storing() -> bool {
    let is_any_waiting = || STATE.try_lock().is_none_or(|it| it.as_ref().is_some_and(|it| !it.waiting.is_empty()));
    IS_OPEN.load(SeqCst) || is_any_waiting()
}

/// Whether a replay would read any of them as it is then, and not as it was.
pub fn has_uncopied() -> bool {
    spans::has_any() && with_state(|state| state.files.values().any(|it| !matches!(it.originals, Originals::Copied(_))))
}

/// The next store may rest on something that is not saved.
pub fn close() {
    if IS_OPEN.load(SeqCst) {
        with_state(State::close);
    }
}

/// The work item's own files are about to be read for a checkpoint, which must find the maps as those are.
pub fn close_for_copy() {
    if spans::has_any() {
        with_state(|state| {
            state.close();
            state.files.values_mut().for_each(|it| it.publish(true));
            state.has_opened_since_copy = Some(false);
        });
    }
}

/// Lets the calling thread store there. Returns false if none of it is in a map.
fn admit(wanted: Range<usize>) -> bool {
    let is_writable = |state: &mut State| state.files.values().any(|it| it.places_of(wanted.clone()).next().is_some());
    if !spans::overlaps(&wanted) || !with_state(is_writable) {
        return false;
    }
    let me = this_thread();
    let is_ready = |state: &mut State| IS_OPEN.load(SeqCst) && state.files.values().all(|it| it.has_runs_for(&wanted));
    if with_state(|state| is_ready(state) || (state.waiting.push(me), state.storing.push(me), false).2) {
        return true;
    }
    let _covering = held::Covering::begin();
    let _turn = TURN.try_lock().unwrap_or_else(|| output_snapshots::without_interpreter(|| TURN.lock()));
    if !with_state(is_ready) {
        save_and_open(&wanted);
    }
    with_state(|state| state.waiting.retain(|it| *it != me));
    true
}

fn save_and_open(wanted: &Range<usize>) {
    let has_output_snapshots = output_snapshots::gate().is_some_and(|it| it.is_armed());
    let added: Vec<_> = with_state(|state| {
        state.close();
        let files = state.files.values_mut().filter(|it| it.places_of(wanted.clone()).next().is_some());
        files.map(|file| (file.originals, file.add_runs(wanted, has_output_snapshots))).collect()
    });
    let mut lacks_originals = false;
    let mut is_logged = |(originals, runs): &(Originals, Vec<_>)| match *originals {
        Originals::Copied(_) => true,
        Originals::Logged { input_log, site, is_enough } => {
            lacks_originals |= !runs.iter().all(|it| record(input_log, site, it));
            is_enough && !lacks_originals
        }
        Originals::Unsaved => {
            lacks_originals = true;
            false
        }
    };
    let needs_output_snapshot = added.iter().filter(|it| !is_logged(it)).count() > 0;
    let input_logs = || added.iter().filter_map(|(originals, _)| originals.input_log());
    let began = Instant::now();
    let is_past =
        !needs_output_snapshot && added.iter().all(|it| it.1.is_empty()) && input_logs().all(InputLog::is_replaying);
    let reads_afresh = held::READS_AFRESH.load(SeqCst) && !output_snapshots::is_unrecorded();
    let is_in_output_snapshot = !is_past
        && (has_output_snapshots || needs_output_snapshot || reads_afresh)
        && output_snapshots::is_possible()
        && {
            input_logs().for_each(|input_log| {
                _ = input_log.as_input_stream(input_log.input_stream.id, || input_log.save_by_next_change())
            });
            // A replay would leave out its stores of the past, and so not notice that they differ.
            (needs_output_snapshot || covered::may_differ() || reads_afresh || Nondeterminism::must_read_afresh())
                .then(held::note_changes);
            segments::await_makers();
            let lends = loans::would_lend();
            let outcome = output_snapshots::without_interpreter(|| {
                let outcome = output_snapshots::take();
                with_state(|state| state.resuming = (lends && matches!(outcome, Taken)).then(this_thread));
                outcome
            });
            held::await_locks();
            matches!(outcome, Taken)
        };
    if !is_in_output_snapshot && lacks_originals {
        note_unsaved_stores(wanted);
    }
    if !is_in_output_snapshot && !is_past {
        input_logs()
            .for_each(|input_log| _ = input_log.as_input_stream(input_log.input_stream.id, || input_log.save()));
    }
    output_snapshots::end_if_orphaned();
    if !write_lease::is_held() {
        output_snapshots::without_interpreter(fence::await_lease);
    }
    let may_be_given_up = write_lease::until_us() != upwell_link::write_lease::UNLIMITED;
    let starts_ticking = with_state(|state| {
        state.rests_on_output_snapshot |= is_in_output_snapshot || state.has_restored_views;
        let starts_ticking =
            (state.rests_on_output_snapshot || may_be_given_up) && !mem::replace(&mut state.is_ticking, true);
        is_in_output_snapshot.then(|| preemption::begin_turn(began.elapsed()));
        state.resuming = None;
        state.races.begin_opening();
        state.open();
        state.has_opened_since_copy = state.has_opened_since_copy.map(|_| true);
        state.open_for = Duration::ZERO;
        let opened = state.files.values().filter(|it| !it.runs.is_empty()).map(|it| &it.path);
        opened.filter(|path| segments::is_one(path)).for_each(segments::note_store);
        if !state.has_restored_views {
            state.opening = began.elapsed().min(LEAST_OPENING) * OPENING_RATIO;
        }
        starts_ticking
    });
    if starts_ticking && thread::Builder::new().name("upwell-maps".into()).spawn(tick).is_err() {
        with_state(|state| state.is_ticking = false);
    }
}

/// For stores that a recovery would make again, so that it says so. An actor's next reply has a checkpoint, if it can.
fn note_unsaved_stores(wanted: &Range<usize>) {
    let unsaved = |state: &mut State| {
        let file = state.file_at(wanted.start).filter(|it| !it.copied_for.contains(&this_thread()))?;
        Some(file.path.clone())
    };
    if let Some(path) =
        with_state(unsaved).filter(|_| output_snapshots::gate().is_some() && !output_snapshots::is_unrecorded())
    {
        crate::nondeterminism::note();
        repeats::save(&repeats::note_change(&path, repeats::WriteMode::Tolerable));
    }
}

/// The calling thread's turn has begun with copies of just the maps at these addresses.
pub fn note_copies(addresses: &[usize]) {
    if spans::has_any() {
        with_state(|state| {
            state.files.values_mut().for_each(|file| file.copied_for.retain(|it| *it != this_thread()));
            addresses.iter().for_each(|it| _ = state.file_at(*it).map(|file| file.copied_for.push(this_thread())));
        });
    }
}

/// Puts a run's bytes in the input log, given its place in the file and its span. False if the step has no room for
/// them.
fn record(input_log: InputLog, site: Site, (place, span): &(usize, Range<usize>)) -> bool {
    let mut bytes = super::calls::copy_from(span.start, span.len());
    let request = (libc::SYS_mmap, [*place, bytes.len(), 0].map(|it| it as u64));
    bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1));
    let record = || {
        let output = input_log.output_of(bytes, true)?;
        input_log.record(site, &Entry::Done(request, Outcome { output, ..Outcome::default() }));
        Some(())
    };
    input_log.as_input_stream(input_log.input_stream.id, record).flatten().is_some()
}

/// What earlier attempts found in the runs that they stored to, each with its place in the file.
fn recall(input_log: InputLog, site: Site) -> Vec<(usize, Vec<u8>)> {
    let fetch = |entry| {
        let Entry::Done((_, [place, length, _]), outcome) = entry else { return None };
        let mut bytes = input_log.fetch(&outcome.output)?;
        bytes.resize(length as usize, 0);
        Some((place as usize, bytes))
    };
    std::iter::from_fn(|| input_log.recall(site)).filter_map(fetch).collect()
}

pub fn begin_thread() {
    upwell_interpose::adopt_thread();
    block_signals();
}

fn block_signals() {
    // SAFETY: all ones is a valid set. The program's signals are for its own threads.
    unsafe {
        let all = mem::transmute::<[u64; 16], libc::sigset_t>([u64::MAX; 16]);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, ptr::null_mut());
    }
}

/// Renews the fence, bounds what an output snapshot leaves in doubt, and has another follow the last store. Ticks are
/// counted, so that a pause of the whole process uses up nothing.
fn tick() {
    begin_thread();
    let (mut in_doubt, mut in_doubt_for, mut needs_output_snapshot) = (0, Duration::ZERO, false);
    let mut stopwatch = Stopwatch::new();
    let mut look = |state: &mut State, lap: Duration| {
        let opening = state.opening.max(LEAST_OPENING);
        state.open_for += TICK;
        if state.has_restored_views {
            let pages = state.files.values().flat_map(MappedFile::pages_in_doubt).count();
            let is_stalled = pages == mem::replace(&mut in_doubt, pages);
            in_doubt_for = if is_stalled { in_doubt_for + lap * state.waiting.is_empty().into() } else { TICK };
            if pages == 0 || in_doubt_for > opening * TIMEOUT_RATIO {
                state.end_restored_views();
            }
        } else if state.open_for > opening && state.rests_on_output_snapshot && !children::maps::has_views() {
            in_doubt = 0;
            state.close();
        }
        if IS_OPEN.load(SeqCst) && !state.fence.renew() {
            state.close();
        }
        state.is_ticking = IS_OPEN.load(SeqCst) || state.has_restored_views || !state.waiting.is_empty();
        needs_output_snapshot = !state.is_ticking && mem::take(&mut state.rests_on_output_snapshot);
        state.is_ticking
    };
    loop {
        thread::sleep(TICK);
        let lap = with_state(|it| it.has_restored_views).then(|| stopwatch.lap(&[std::process::id() as i32]));
        (lap.is_some() && stopwatch.take_notable()).then(repeats::tell_of_catching_up);
        let goes_on = with_state(|state| look(state, lap.unwrap_or_default()));
        races::refuse();
        if !goes_on {
            break;
        }
    }
    if needs_output_snapshot {
        segments::await_makers();
        _ = output_snapshots::gate().map(|gate| gate.want_output_snapshot());
    }
}

/// Has `take` capture the process, with a twin of each run that may be stored to before the next capture.
pub fn capture<T>(take: impl FnOnce() -> Result<T, Declined>) -> Result<T, Declined> {
    if !spans::has_any() {
        return take();
    }
    with_state(|state| {
        if state.has_opened_since_copy.take() == Some(true) {
            return Err(Declined::Failed("a thread was storing to one of its files".into()));
        }
        let was_open = IS_OPEN.load(SeqCst);
        for file in state.files.values_mut() {
            was_open.then(|| file.close());
            file.publish(true);
            file.keep_twins(!state.storing.is_empty());
        }
        state.behind.reserve(state.storing.len());
        CAPTURED.store(state, SeqCst);
        let outcome = take();
        CAPTURED.store(ptr::null_mut(), SeqCst);
        was_open.then(|| state.open());
        outcome
    })
}

/// In a restored process, before any other thread runs. It must not allocate.
fn show_views() {
    // SAFETY: this very thread holds the state's lock, further up its stack, and makes no use of it until this returns.
    if let Some(state) = unsafe { CAPTURED.load(SeqCst).as_mut() }.filter(|it| !it.storing.is_empty()) {
        state.files.values_mut().for_each(MappedFile::show_twins);
        state.behind.extend(&state.storing);
        state.has_restored_views = true;
    }
}

/// The calling thread has come to a point at which every attempt closes the blocks.
pub fn rest() {
    if !spans::has_any() {
        return segments::await_makers();
    }
    let me = this_thread();
    let has_caught_up = with_state(|state| {
        state.files.values_mut().for_each(|it| it.unpin(me));
        state.close();
        state.behind.retain(|it| *it != me);
        state.files.values_mut().filter(|_| state.has_restored_views).for_each(|it| it.publish(true));
        state.has_restored_views && state.behind.is_empty()
    });
    if has_caught_up {
        await_other_threads();
        with_state(State::end_restored_views);
    }
    races::refuse();
    segments::await_makers();
}

/// What is still in doubt is most likely another process's. But a thread may have stored beside the one that faulted.
fn await_other_threads() {
    let _covering = held::Covering::begin();
    let (mut stopwatch, mut waited) = (Stopwatch::new(), Duration::ZERO);
    let limit = |state: &State| LEAST_OPENING * if state.races.has_raced { TIMEOUT_RATIO } else { 1 };
    while with_state(|it| waited < limit(it) && it.is_in_doubt()) {
        output_snapshots::without_interpreter(|| thread::sleep(TICK));
        waited += upwell_interpose::exempt(|| stopwatch.lap(&[std::process::id() as i32]));
    }
}

/// The step's input log has a copy of the whole map. A replay is `shown` that, and may know that the stretch
/// `was_completed`.
pub fn begin_copied(address: usize, shown: Option<&[u8]>, was_completed: bool) {
    let Some(input_log) = InputLog::of_this_thread().filter(|_| spans::has_any()) else { return };
    with_state(|state| {
        let file = state.file_at(address)?;
        file.originals = Originals::Copied(input_log);
        let (shown, place) = (shown?, file.places_of(address..address + 1).next()?.1.start);
        file.forget_runs();
        file.add_past(place, shown, true);
        was_completed.then(|| file.do_without_steps());
        Some(())
    });
}

/// For a stretch that no attempt has completed. Unless it `has_views`, the file lacks what earlier attempts stored.
/// The input log `is_enough` if no earlier stretch would be replayed with this one's stores in the file.
pub fn begin_logged(address: usize, site: Site, has_views: bool, is_enough: bool) {
    let Some(input_log) = InputLog::of_this_thread().filter(|_| spans::has_any()) else { return };
    let past = recall(input_log, site);
    if past.is_empty() && output_snapshots::gate().is_some_and(|it| it.is_covered()) {
        return;
    }
    with_state(|state| {
        state.close();
        let file = state.file_at(address)?;
        file.forget_runs();
        file.originals = Originals::Logged { input_log, site, is_enough };
        past.into_iter().for_each(|(place, bytes)| file.add_past(place, &bytes, has_views));
        Some(())
    });
}

/// For a stretch that was completed. The span begins at that `offset` in its file.
///
/// # Safety
/// The span must be a private writable mapping.
pub unsafe fn show_originals(span: Range<usize>, offset: usize, site: Site) {
    let past = InputLog::of_this_thread().map(|input_log| recall(input_log, site)).unwrap_or_default();
    for (place, bytes) in past.iter().rev().filter(|(at, it)| offset <= *at && at + it.len() <= offset + span.len()) {
        // SAFETY: the caller's promise.
        unsafe { fill(span.start + place - offset, bytes) };
    }
}

/// Ahead of what may show another process the files. Unless what the step has stored `is_news`, they have it already.
pub fn catch_up(is_news: bool) {
    if !spans::has_any() {
        return rest();
    }
    is_news.then(lent_views::await_stores);
    with_state(|state| {
        state.behind.clear();
        state.files.values_mut().for_each(|it| it.publish(is_news || state.has_restored_views));
    });
    rest();
    let is_durable = output_snapshots::gate().is_some();
    with_state(|state| {
        for file in state.files.values_mut() {
            if is_news {
                file.end_views(true)
            } else {
                file.publish(false)
            }
            is_durable.then(|| file.sync());
        }
    });
}

/// A stretch is over.
pub fn end(is_news: bool) {
    catch_up(is_news);
    if spans::has_any() {
        with_state(|state| state.files.values_mut().for_each(|it| it.originals = Originals::Unsaved));
    }
}
