//! The thread that answers the children's calls.
//!
//! It looks at a call and answers it in one step, during which there is no pause. So an output snapshot has each child
//! either ahead of its call, with all that is known of that, or past it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use upwell_client::{Worker, write_lease};
use upwell_interpose::Global;
use upwell_link::supervisor::{Answer, HeldCall, Link};
use upwell_snapshot::incarnation;

use super::calls::{self, Kind, PathCall, WriteCall};
use super::changes::{Change, Deed, Sign};
use super::copiers::{Copiers, is_copier};
use super::former_pids;
use super::growing::Growing;
use super::maps::{self, Subject};
use super::scratch::Scratch;
use crate::files::output_snapshots::{self, Outcome};
use crate::files::{held, lending, lost};

/// Changes wait so long for the pause that follows a copy of the work item's files. None follows for a pickle.
const PAUSE_TIMEOUT: Duration = Duration::from_millis(250);

/// What a command has done to a path.
#[derive(Clone, Copy)]
pub struct Touch {
    pub is_made: bool,
    /// How much it has appended, if it has done nothing else to what is in the file.
    pub appended_bytes: Option<usize>,
}

type Stamp = Option<(u64, u64, i64)>;

pub struct State {
    /// The one change that may be made with no further output snapshot.
    permitted: Option<(Change, Sign)>,
    /// A map's file, if the permitted change takes its name.
    doomed: Option<held::Doomed>,
    /// Such a change has been made. That file is now only in the output snapshots, so no replay would do.
    has_lost_map: bool,
    /// A signal to the worker that has an output snapshot ahead of it, and the process that it is for.
    covered_signal: Option<(i32, u64)>,
    /// Those that have been made, and whose children have yet to hear their results.
    made: Vec<(Change, i64)>,
    growing: Growing,
    /// The files that children have begun afresh.
    emptied: BTreeSet<PathBuf>,
    copiers: Copiers,
    pub scratch: Scratch,
    is_superseded: bool,
    /// What has been changed since the last pause, each as it was when the work item's files were last copied.
    recent: BTreeMap<PathBuf, Stamp>,
    copied_at: Option<Instant>,
    has_paused: bool,
    /// By each command that is being followed.
    pub touched: BTreeMap<u64, BTreeMap<PathBuf, Touch>>,
    /// By any child, since that was last asked.
    pub news: BTreeMap<PathBuf, Touch>,
}

const NEW: State = State {
    permitted: None,
    doomed: None,
    has_lost_map: false,
    covered_signal: None,
    made: Vec::new(),
    growing: Growing::new(),
    emptied: BTreeSet::new(),
    copiers: Copiers::new(),
    scratch: Scratch::new(),
    is_superseded: false,
    recent: BTreeMap::new(),
    copied_at: None,
    has_paused: false,
    touched: BTreeMap::new(),
    news: BTreeMap::new(),
};

/// It is locked only with the turn to pause.
static STATE: Global<State> = Global::new(|| NEW);

fn state() -> MutexGuard<'static, State> {
    STATE.lock()
}

pub fn with_state<T>(work: impl FnOnce(&mut State) -> T) -> T {
    let _turn = upwell_snapshot::take_turn();
    work(&mut state())
}

pub fn end_task() {
    with_state(|state| std::mem::replace(state, NEW).note_output_snapshot(false));
}

fn stamp_of(path: &Path) -> Stamp {
    path.symlink_metadata()
        .ok()
        .map(|it| if it.is_dir() { (it.ino(), 0, 0) } else { (it.ino(), it.len(), it.mtime_nsec()) })
}

/// Ahead of a copy of the work item's files, which an output snapshot or an image will hold. The children run on until
/// its pause.
pub fn note_copy() {
    with_state(|state| {
        state.forget_past();
        state.recent.iter_mut().for_each(|(path, stamp)| *stamp = stamp_of(path));
        state.copied_at = Some(Instant::now());
    });
}

/// While the children are stopped, by the thread that has the turn. Returns whether that copy is true of this moment.
pub fn note_pause() -> bool {
    let state = &mut *state();
    state.growing.measure();
    state.scratch.note_pause();
    state.copiers.note_pause();
    state.permitted.iter_mut().for_each(|(change, sign)| *sign = change.sign());
    state.has_paused = true;
    state.copied_at.take().is_none() || state.recent.iter().all(|(path, stamp)| stamp_of(path) == *stamp)
}

pub fn serve() {
    let (mut life, mut has_asked, mut preferred) = (incarnation(), true, 0);
    // An output snapshot that keeps a child waiting needs the interpreter, whose holder may be waiting for that child.
    let mut borrowing = None;
    loop {
        let Some(link) = super::link() else {
            borrowing = None;
            thread::park();
            continue;
        };
        let step = with_state(|state| {
            if held::is_output_snapshot_under_way() || super::link().is_none() {
                return Ok(Step::Later);
            }
            if std::mem::replace(&mut life, incarnation()) != life {
                (has_asked, preferred) = (true, 0);
            }
            if !std::mem::replace(&mut has_asked, true) {
                link.ask_for_call(std::mem::take(&mut preferred))?;
            }
            if state.copied_at.is_some_and(|it| it.elapsed() < PAUSE_TIMEOUT) || !write_lease::is_held() {
                return Ok(Step::Later);
            }
            if state.copiers.time_until_output_snapshot().is_some_and(|it| it.is_zero()) {
                return Ok(Step::Overdue);
            }
            let call = calls::simplified(link.take_call()?);
            has_asked = false;
            state.handle(link, &call)
        });
        borrowing.take_if(|_| !matches!(step, Ok(Step::Later)) || !held::is_output_snapshot_under_way());
        match step {
            Ok(Step::Answered) => {}
            Ok(Step::Later) => {
                (has_asked && borrowing.is_none()).then(|| await_call(link));
                if held::is_output_snapshot_under_way() {
                    borrowing.get_or_insert_with(|| (lending::Borrower::begin(), lending::watch())).1();
                }
                thread::sleep(output_snapshots::TICK);
            }
            Ok(Step::NeedsOutputSnapshot(thread)) => {
                preferred = thread;
                cover();
            }
            Ok(Step::Overdue) => {
                let is_kept = output_snapshots::gate().is_some_and(|gate| gate.is_covered());
                with_state(|state| state.copiers.take_need_of_output_snapshot(is_kept)).then(cover);
            }
            Ok(Step::Signals(call, signal)) => {
                // Restored from an output snapshot, it would only do so again. One that is started anew may find a
                // marker that it has left.
                super::signals::expect(&call, signal, || _ = super::has_changes().then(leave_to_history));
                _ = with_state(|_| (life == incarnation()).then(|| link.answer(&call, &send_signal(&call))));
            }
            Ok(Step::Sends(call)) => {
                crate::inputs::session().inspect(|session| Worker(session).catch_up_with_inputs());
                _ = with_state(|_| (life == incarnation()).then(|| link.answer(&call, &Answer::Pass)));
            }
            Ok(Step::Maps(call, subject)) => {
                let give =
                    |answer| with_state(|_| life == incarnation() && link.answer(&call, &answer).unwrap_or(false));
                match cover_map(&call, &subject).is_some_and(give) {
                    true => maps::withdraw_permit(),
                    false => preferred = call.thread,
                }
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => await_call(link),
            // Somebody has killed the supervisor, so the children can write no more. The work item is recovered.
            Err(_) => _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL),
        }
    }
}

fn await_call(link: Link) {
    let timeout = with_state(|state| state.copiers.time_until_output_snapshot()).and_then(|it| it.try_into().ok());
    _ = poll(&mut [PollFd::new(&link.0, PollFlags::IN)], timeout.as_ref());
}

enum Step {
    Answered,
    Later,
    /// Its pause has this thread make its call again.
    NeedsOutputSnapshot(i32),
    /// A copier's files have gone without an output snapshot for long enough.
    Overdue,
    Signals(HeldCall, i32),
    /// It may show what the worker has stored in memory that they share.
    Sends(HeldCall),
    Maps(HeldCall, Subject),
}

/// Returns the call's answer, unless it has had an output snapshot, and so is about to be made again.
fn cover_map(call: &HeldCall, subject: &Subject) -> Option<Answer> {
    if let Some(answer) = maps::permitted(call) {
        return Some(answer);
    }
    if output_snapshots::is_possible() && output_snapshots::begin() && maps::prepare(call, subject) {
        [&super::HAS_CHANGES, &super::HAS_LASTING_CHANGES].iter().for_each(|it| it.store(true, SeqCst));
        match take_output_snapshot() {
            Outcome::Taken => return None,
            Outcome::Superseded => return Some(Answer::Return(-libc::EIO as i64)),
            Outcome::Refused => leave_to_history(),
        }
    }
    // An earlier output snapshot would repeat its stores in silence. A replay warns, or has a copy of what a fork
    // inherits.
    if matches!(subject, Subject::File(_)) && call.arguments[2] as i32 & libc::PROT_WRITE != 0 {
        super::announce(leave_to_history);
    }
    Some(Answer::Pass)
}

fn send_signal(call: &HeldCall) -> Answer {
    former_pids::answer(call).unwrap_or(Answer::Pass)
}

fn leave_to_history() {
    output_snapshots::gate().inspect(|gate| gate.leave_behind());
}

fn cover() {
    super::HAS_CHANGES.store(true, SeqCst);
    super::announce(snapshot_or_do_without);
}

fn snapshot_or_do_without() {
    if !output_snapshots::is_possible() {
        with_state(|state| state.copiers.note_output_snapshot(false));
        return super::note_lack_of_output_snapshot();
    }
    match take_output_snapshot() {
        Outcome::Taken => {}
        Outcome::Refused => {
            leave_to_history();
            super::note_lack_of_output_snapshot();
        }
        Outcome::Superseded => with_state(|state| state.is_superseded = true),
    }
}

fn take_output_snapshot() -> Outcome {
    let _covering = held::Covering::begin();
    let (life, outcome) = (incarnation(), held::take_output_snapshot(None));
    with_state(|state| (life == incarnation()).then(|| state.note_output_snapshot(matches!(outcome, Outcome::Taken))));
    outcome
}

impl State {
    fn forget_past(&mut self) {
        std::mem::take(&mut self.has_paused).then(|| self.recent.clear());
    }

    fn note_output_snapshot(&mut self, is_saved: bool) {
        self.scratch.note_output_snapshot(is_saved);
        self.copiers.note_output_snapshot(is_saved);
    }

    pub fn come_back(&mut self, is_from_output_snapshot: bool) {
        self.copied_at = None;
        self.scratch.come_back(is_from_output_snapshot);
        self.copiers.come_back();
        // Unless it has been made, it waits for another output snapshot, which looks at the files that are here.
        let permitted = self.permitted.take();
        self.made.extend(permitted.and_then(|(change, sign)| change.result_since(sign).map(|it| (change, it))));
        is_from_output_snapshot.then(|| self.growing.cut_back());
    }

    /// If the worker has been restored since the output snapshot, that signal is taken to be what ended it.
    fn signal_once(&mut self, link: Link, call: &HeldCall, signal: i32) -> io::Result<Step> {
        let Some((_, target)) = self.covered_signal.take_if(|(covered, _)| *covered == signal) else {
            self.covered_signal = Some((signal, held::this_process()));
            return Ok(Step::NeedsOutputSnapshot(call.thread));
        };
        let answer = if target == held::this_process() { send_signal(call) } else { Answer::Return(0) };
        link.answer(call, &answer).map(|_| Step::Answered)
    }

    fn handle(&mut self, link: Link, call: &HeldCall) -> io::Result<Step> {
        if let Some(signal) = super::signals::for_worker(&former_pids::translated(*call)) {
            return if self.has_lost_map && output_snapshots::has_begun() {
                self.signal_once(link, call, signal)
            } else {
                Ok(Step::Signals(*call, signal))
            };
        }
        if let Some(answer) = former_pids::answer(call) {
            return link.answer(call, &answer).map(|_| Step::Answered);
        }
        // No output snapshot from before that may be the last, or a restore would not know that it may have.
        if calls::connects(call) && !super::HAVE_CONNECTED.swap(true, SeqCst) && super::has_changes() {
            return Ok(Step::NeedsOutputSnapshot(call.thread));
        }
        if call.sends_locally().is_some() {
            return match upwell_interpose::shares_data() {
                true => Ok(Step::Sends(*call)),
                false => link.answer(call, &Answer::Pass).map(|_| Step::Answered),
            };
        }
        if let Some(subject) = Subject::of(call) {
            return Ok(Step::Maps(*call, subject));
        }
        calls::translate_group(call);
        let (mut by_path, write) = (PathCall::of(call), WriteCall::of(call));
        let mut is_displaced = false;
        for path in by_path.iter_mut().flat_map(|it| &mut it.paths) {
            let place = former_pids::present_path(path).unwrap_or_else(|| super::place_of(path));
            is_displaced |= std::mem::replace(path, place) != *path;
        }
        if let Some(asked) = by_path.as_ref().filter(|it| it.kind == Kind::Open && !is_displaced) {
            lost::require_for_child(asked.open_flags, &asked.paths[0]);
        }
        let change = match (&by_path, &write) {
            (Some(asked), _) => Change::by_path(call, asked),
            (_, asked) => asked.as_ref().and_then(|asked| Change::by_descriptor(call, asked)),
        };
        let make = |asked: Option<PathCall>| asked.filter(|_| is_displaced).map_or(Answer::Pass, |it| it.perform());
        let made = self.made.iter().position(|(it, _)| Some(it) == change.as_ref()).map(|it| self.made.remove(it));
        let (change, made) = made.map_or((change, None), |(change, result)| (Some(change), Some(result)));
        let Some(change) = change.filter(|it| it.deed != Deed::Nothing) else {
            return link.answer(call, &make(by_path)).map(|_| Step::Answered);
        };
        if self.is_superseded {
            return link.answer(call, &Answer::Return(-libc::EIO as i64)).map(|_| Step::Answered);
        }
        let is_new = made.is_none() && change.deed == Deed::Make && !is_displaced;
        let is_new_file = is_new && !change.makes_folder();
        if let Some(asked) = by_path.as_ref().filter(|_| is_new_file)
            && let Some(answer) = self.copiers.answer_if_taken(call.thread, &change.path, asked)
        {
            link.answer(call, &answer)?.then(|| self.copiers.note_answered(&change.path));
            return Ok(Step::Answered);
        }
        let is_secretive = by_path.as_ref().is_some_and(PathCall::is_secretive);
        let is_admitted = (made.is_none() && self.scratch.admits(&change, is_secretive))
            || (is_new_file && self.copiers.admit(call.thread, &change.path))
            || write.as_ref().is_some_and(|write| self.growing.admits(&change.path, write));
        let flags = by_path.as_ref().filter(|it| it.kind == Kind::Open).map_or(0, |it| it.open_flags);
        let permit = self.permitted.take_if(|(it, _)| made.is_none() && *it == change);
        if made.is_none() && permit.is_none() && !is_admitted {
            if let Some(folder) = change.path.ancestors().nth(is_new_file.into()).filter(|_| is_new) {
                self.copiers.begin_batch(call.thread, folder, !is_new_file);
            }
            super::HAS_LASTING_CHANGES.fetch_or(!self.is_repeatable(&change, flags), SeqCst);
            self.scratch.prepare_for_output_snapshot();
            self.permitted = Some((change.clone(), change.sign()));
            let losing = if change.deed == Deed::Remove { Some(&change.path) } else { change.target() };
            self.doomed = losing.and_then(|it| crate::files::protected::doom(it));
            self.has_lost_map |= self.doomed.is_some();
            return Ok(Step::NeedsOutputSnapshot(call.thread));
        }
        self.forget_past();
        for path in [&change.path].into_iter().chain(change.target()) {
            self.recent.entry(path.clone()).or_insert_with(|| stamp_of(path));
        }
        (made.is_none() && write.is_some_and(|it| it.is_locked)).then(|| upwell_snapshot::mark_change(&change.path));
        let answer = match made {
            Some(result) => Change::answer_as_made(by_path, result),
            None => make(by_path),
        };
        match (link.answer_by(write_lease::until_us(), call, &answer)?, answer) {
            (true, _) => {
                self.doomed.take_if(|_| permit.is_some());
                let is_copy = change.deed == Deed::Make && flags != 0 && is_copier(call.thread);
                (flags & libc::O_TRUNC != 0 || is_copy).then(|| self.growing.begin(&change.path, PathBuf::new()));
                self.note(call.command, &change, flags);
            }
            (false, Answer::Pass) => self.permitted = permit.or(self.permitted.take()),
            (false, Answer::Return(result)) => self.made.push((change, result)),
            (false, Answer::Give { .. }) => self.made.push((change, 0)),
        }
        Ok(Step::Answered)
    }

    /// Whether a child that was started again would only write over it, as a download does.
    fn is_repeatable(&mut self, change: &Change, open_flags: i32) -> bool {
        if open_flags & (libc::O_TRUNC | libc::O_EXCL) == libc::O_TRUNC {
            self.emptied.insert(change.path.clone());
        }
        self.emptied.contains(&change.path) && !matches!(change.deed, Deed::Remove | Deed::Move { .. })
    }

    fn note(&mut self, command: u64, change: &Change, open_flags: i32) {
        change.note();
        let added_bytes = match change.deed {
            Deed::Append { size_bytes, .. } => Some(size_bytes),
            _ => (change.deed == Deed::Make && open_flags & libc::O_APPEND != 0).then_some(0),
        };
        // A restored child no longer says whose it is.
        let is_its = |(other, _): &(&u64, _)| [**other, super::RESTORED].contains(&command);
        for touched in self.touched.iter_mut().filter(is_its).map(|(_, it)| it).chain([&mut self.news]) {
            let target = change.target().map(|it| (it, true));
            for (path, is_made) in [(&change.path, change.deed == Deed::Make)].into_iter().chain(target) {
                let touch = touched.entry(path.clone()).or_insert(Touch { is_made, appended_bytes: Some(0) });
                touch.appended_bytes = touch.appended_bytes.zip(added_bytes).map(|(earlier, added)| earlier + added);
            }
        }
    }
}
