//! Notices that a replay is about to make a change again which no tape has. That takes a job that could have no cut ahead
//! of it, or whose last cut was of no use.
//!
//! A step's tape names each file that has had such a change. The node is told before a later attempt changes one of those
//! by what is in it now, and judges that as it does any replay that differs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use upwell_client::Site;
use upwell_files::entries::{Entry, Place};
use upwell_protocol::TaskId;

use super::tape::Tape;
use super::{held, sessions};

/// The branch, and the site, of the entries that name those files.
const CHANGED: u64 = 0x6368_616e_6765_6421;

/// A file's inode and birth.
type Identity = (u64, u64);

#[derive(Default)]
struct Files {
    /// The process that has read the tape. One that is restored from an image must read on.
    reader: u64,
    by_earlier_attempts: BTreeSet<Identity>,
    /// Since the last image.
    by_this_attempt: BTreeSet<Identity>,
    /// This attempt has read one that an earlier attempt went on to change.
    has_read_ahead: bool,
}

static STEPS: Mutex<BTreeMap<TaskId, Files>> = Mutex::new(BTreeMap::new());

fn steps() -> MutexGuard<'static, BTreeMap<TaskId, Files>> {
    STEPS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A library's thread may be working for any of them.
fn running_tapes() -> Vec<Tape> {
    let tapes = Tape::of_running_steps();
    steps().retain(|step, _| tapes.iter().any(|tape| tape.step == *step));
    for tape in &tapes {
        let reader = std::mem::replace(&mut steps().entry(tape.step).or_default().reader, held::this_process());
        if reader != held::this_process() {
            let recall = || match tape.recall(Site(CHANGED))? {
                Entry::Opened { place, .. } => Some(place.file),
                _ => None,
            };
            let past = tape.as_branch(CHANGED, || Vec::from_iter(std::iter::from_fn(recall)));
            steps().entry(tape.step).or_default().by_earlier_attempts.extend(past.unwrap_or_default());
        }
    }
    tapes
}

/// A replay from an image is given only the entries that follow it.
pub fn handle_image() {
    steps().values_mut().for_each(|files| files.by_this_attempt.clear());
}

/// For a file that is about to be read with nothing to record that.
pub fn note_read(path: &Path) {
    running_tapes();
    for files in steps().values_mut().filter(|files| !files.by_earlier_attempts.is_empty()) {
        files.has_read_ahead |= files.by_earlier_attempts.contains(&sessions::place_of(path).file);
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    /// It builds on what is in the file.
    InPlace,
    /// It leaves nothing of what was there, so it may as well be made twice, unless it rests on that.
    Afresh,
}

/// Ahead of a change to the file at this path. Returns the tapes that must be saved, if no cut is.
pub fn note_change(path: &Path, manner: Manner) -> Vec<Tape> {
    let place @ Place { file, .. } = sessions::place_of(path);
    let is_news = |tape: &Tape| {
        let mut steps = steps();
        let files = steps.entry(tape.step).or_default();
        let was_changed = files.by_earlier_attempts.remove(&file);
        let is_repeat = if manner == Manner::Afresh { std::mem::take(&mut files.has_read_ahead) } else { was_changed };
        let is_news = file != Identity::default() && files.by_this_attempt.insert(file);
        drop(steps);
        tape.as_branch(CHANGED, || {
            is_repeat.then(|| tape.report_repeat(path));
            if is_news {
                tape.record(Site(CHANGED), &Entry::Opened { token: 0, is_new: false, stamp: (0, 0), place });
                tape.send();
            }
        });
        is_news
    };
    running_tapes().into_iter().filter(is_news).collect()
}

/// Returns whether they are saved. If not, this attempt must change nothing.
pub fn save(tapes: &[Tape]) -> bool {
    tapes.iter().all(|tape| tape.as_branch(CHANGED, || tape.save_without_cut()).unwrap_or(true))
}
