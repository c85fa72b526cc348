//! Notices that a replay is about to make a change again which no input log has. That takes a work item that could have
//! no output snapshot ahead of it, or whose last snapshot was of no use.
//!
//! A step's input log names each file that has had such a change. A later attempt fails before it changes one of those
//! by what is in it now. So does one whose logged changes rested on a file that it can no longer read as it was.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{MutexGuard, OnceLock};

use upwell_client::Site;
use upwell_files::entries::{Entry, Place, Stamp};
use upwell_interpose::Global;
use upwell_protocol::{CallerId, TaskId, session::Warning};

use super::input_log::InputLog;
use super::{held, sessions};

/// The input stream, and the site, of the entries that name those files.
const CHANGED: u64 = 0x6368_616e_6765_6421;

/// So many files that a step reads are known by their dates, since an input log moves between nodes in one piece.
const MAX_STAMPED: usize = 50_000;

/// A file's inode and birth.
type Identity = (u64, u64);

#[derive(Default)]
struct Files {
    /// The process that has read the input log. One that is restored from an image must read on.
    reader: u64,
    by_earlier_attempts: BTreeSet<Identity>,
    /// Since the last image.
    by_this_attempt: BTreeSet<Identity>,
    /// The sites of those that it has read since then.
    read: BTreeSet<u64>,
    /// This attempt has read one that an earlier attempt went on to change.
    has_read_ahead: bool,
}

static STEPS: Global<BTreeMap<TaskId, Files>> = Global::new(BTreeMap::new);
/// The driver, if this is an actor that has been recovered and can have no output snapshots. Its threads may have
/// changed files between its calls, where no input log would name them.
pub static RECOVERED_WITHOUT_OUTPUT_SNAPSHOTS: OnceLock<CallerId> = OnceLock::new();

fn steps() -> MutexGuard<'static, BTreeMap<TaskId, Files>> {
    STEPS.lock()
}

/// A library's thread may be working for any of them. But a script's run of Tune or Train has a recovery of its own.
fn running_input_logs() -> Vec<InputLog> {
    let is_recorded =
        || super::loans::is_pythons_thread() && crate::inputs::recorder().is_some_and(|it| it.is_recording());
    if upwell_client::last_words::is_outside_history() && !is_recorded() {
        return Vec::new();
    }
    let input_logs = InputLog::of_running_steps();
    steps().retain(|step, _| input_logs.iter().any(|input_log| input_log.step == *step));
    for input_log in &input_logs {
        let reader = std::mem::replace(&mut steps().entry(input_log.step).or_default().reader, held::this_process());
        if reader != held::this_process() {
            let recall = || match input_log.recall(Site(CHANGED))? {
                Entry::Opened { place, .. } => Some(place.file),
                _ => None,
            };
            let past = input_log.as_input_stream(CHANGED, || Vec::from_iter(std::iter::from_fn(recall)));
            steps().entry(input_log.step).or_default().by_earlier_attempts.extend(past.unwrap_or_default());
        }
    }
    input_logs
}

/// A replay from an image is given only the entries that follow it.
pub fn handle_image() {
    steps().values_mut().for_each(|files| (files.by_this_attempt, files.read) = Default::default());
}

/// For a file that is about to be read with nothing to record that. The input log is given its size and its date,
/// unless it `is_writable`: a library that finds its own change there may well leave it at that.
pub fn note_read(path: &Path, stamp: Stamp, is_writable: bool) {
    let site = Site::of(&(CHANGED, path.as_os_str()));
    for input_log in running_input_logs() {
        let mut steps = steps();
        let files = steps.entry(input_log.step).or_default();
        let has_earlier = !files.by_earlier_attempts.is_empty();
        files.has_read_ahead |= has_earlier && files.by_earlier_attempts.contains(&sessions::place_of(path).file);
        let is_first = !is_writable && files.read.len() < MAX_STAMPED && files.read.insert(site.0);
        drop(steps);
        is_first.then(|| input_log.as_input_stream(CHANGED, || compare(input_log, site, path, stamp)));
    }
}

/// A task whose calls all come out the same might as well have read the later file. That is not so for its changes,
/// which are not compared. The work item's own file may have been made again, with a new date.
fn compare(input_log: InputLog, site: Site, path: &Path, stamp: Stamp) {
    let (has_changes_ahead, is_in_place) = (!input_log.is_past_changes(), |place| sessions::is_in_place(place, path));
    match input_log.recall(site) {
        Some(Entry::Opened { stamp: first, .. }) if first == stamp => {}
        Some(Entry::Opened { place, .. }) if has_changes_ahead && is_in_place(place) && !super::is_own(path) => {
            input_log.give_up(format!("the file {} is not what it was when it was first read", path.display()));
        }
        Some(_) => input_log.report_read_afresh(),
        None => {
            input_log.record(site, &Entry::Opened { token: 0, is_new: false, stamp, place: sessions::place_of(path) })
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    /// It builds on what is in the file.
    InPlace,
    /// It leaves nothing of what was there, so it may as well be made twice, unless it rests on that.
    Afresh,
    /// It is a line of a log, a row, or a store to a map. Many do no harm twice, so no actor dies of that.
    Tolerable,
}

pub fn warn(driver: CallerId, text: String) {
    crate::inputs::session().map(|session| session.warn_once(driver, Warning { key: text.clone(), text }));
}

pub fn warn_running_steps(text: String) {
    InputLog::of_running_steps().iter().filter_map(|it| it.driver()).for_each(|driver| warn(driver, text.clone()));
}

fn warn_of_repeat(driver: CallerId, path: &Path) {
    let text = "A task or actor was recovered after a failure, with no output snapshot of its latest changes to";
    warn(driver, format!("{text} {}. It may make some of them twice.", path.display()));
}

pub fn tell_of_catching_up() {
    let text = "A task or actor was recovered, and waits to have made its stores to a memory map again. Until then it \
                does not see those of other processes.";
    warn_running_steps(text.into());
}

/// For a file that is not as it was saved, if the difference may be the work of these `storers` in the lost attempt.
pub fn refuse_stores(path: &Path, storers: &str) {
    for input_log in InputLog::of_running_steps() {
        let reason = format!("{storers} may have stored to {} since that was saved", path.display());
        input_log.as_input_stream(CHANGED, || input_log.refuse(reason));
        input_log.driver().into_iter().for_each(|driver| warn_of_repeat(driver, path));
    }
}

/// Ahead of a change to the file at this path. Returns the input logs that must be saved, if no output snapshot is.
pub fn note_change(path: &Path, write_mode: WriteMode) -> Vec<InputLog> {
    let place @ Place { file, .. } = sessions::place_of(path);
    let may_be_unnamed = || match write_mode {
        WriteMode::Tolerable => true,
        WriteMode::InPlace => InputLog::of_this_thread().is_none(),
        WriteMode::Afresh => false,
    };
    if let Some(driver) = RECOVERED_WITHOUT_OUTPUT_SNAPSHOTS.get().filter(|_| may_be_unnamed()) {
        static WARNED: Global<BTreeSet<Identity>> = Global::new(BTreeSet::new);
        let is_first = WARNED.lock().insert(file);
        is_first.then(|| warn_of_repeat(*driver, path));
    }
    let is_news = |input_log: &InputLog| {
        let mut steps = steps();
        let files = steps.entry(input_log.step).or_default();
        let was_changed = files.by_earlier_attempts.remove(&file);
        let is_repeat =
            if write_mode == WriteMode::Afresh { std::mem::take(&mut files.has_read_ahead) } else { was_changed };
        let is_news = file != Identity::default() && files.by_this_attempt.insert(file);
        drop(steps);
        let is_tolerable = write_mode == WriteMode::Tolerable;
        input_log.as_input_stream(CHANGED, || {
            let reason =
                || format!("it came to changes to {} that it had made before, with no output snapshot", path.display());
            if is_repeat {
                input_log.refuse(reason());
                match is_tolerable {
                    true => input_log.driver().into_iter().for_each(|driver| warn_of_repeat(driver, path)),
                    false => input_log.give_up(reason()),
                }
            }
            if is_news {
                input_log.record(Site(CHANGED), &Entry::Opened { token: 0, is_new: false, stamp: (0, 0), place });
                input_log.send();
            }
        });
        is_news
    };
    running_input_logs().into_iter().filter(is_news).collect()
}

/// For a change to this file that no system call stands for.
pub fn cover_or_note(path: &Path) {
    let unsaved = note_change(path, WriteMode::Tolerable);
    _ = held::cover(true) || save(&unsaved);
}

/// Returns whether they are saved. If not, this attempt must change nothing.
pub fn save(input_logs: &[InputLog]) -> bool {
    input_logs.iter().all(|input_log| {
        input_log.as_input_stream(CHANGED, || input_log.save_without_output_snapshot()).unwrap_or(true)
    })
}
