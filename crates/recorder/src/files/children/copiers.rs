//! A *copier*, such as `cp` or `tar`, makes the same files whenever it goes on from the same point. So one output
//! snapshot will do for a *batch* of files that it makes in a folder of the work item's own: a restore removes them,
//! and they are made anew. One that another process has taken meanwhile is not given its name again.
//!
//! Each name is first added to a list in an attribute of the folder, which outlasts whatever its entries do.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, XattrFlags, getxattr, memfd_create, removexattr, setxattr};
use rustix::io::Errno;
use upwell_client::{Clock, Site};
use upwell_link::supervisor::Answer;

use super::calls::{Kind, PathCall};

const PROGRAMS: [&str; 5] = ["cp", "tar", "bsdtar", "cpio", "unzip"];
/// What a copier has made gets an output snapshot within this time, since others may go on to use it.
const MAX_UNCOVERED: Duration = Duration::from_millis(250);
/// Half of what ext4 has for all the attributes of a folder.
const MAX_LIST_BYTES: usize = 2000;
/// Each entry is one of these, a name and a NUL. A restore leaves the second on all that it is about to remove.
const MADE: u8 = b'+';
const UNDONE: u8 = b'-';

#[derive(PartialEq)]
enum Stage {
    AwaitsOutputSnapshot,
    Open,
    /// Its list is needed until another output snapshot has been saved.
    Closed,
}

struct Batch {
    thread: i32,
    stage: Stage,
    folder: PathBuf,
    attribute: String,
    list: Vec<u8>,
    last: Option<PathBuf>,
}

pub struct Copiers {
    batches: Vec<Batch>,
    /// When the first file was made that a restore might still remove.
    uncovered_since: Option<Instant>,
    has_made_since_pause: bool,
    taken: BTreeSet<PathBuf>,
}

/// By its name, since the kernel takes a restored one for the worker's program.
pub fn is_copier(thread: i32) -> bool {
    let Ok(program) = fs::read_to_string(format!("/proc/{thread}/comm")) else { return false };
    let is_clone = |words: Vec<u8>| words.split(|byte| *byte == 0).nth(1) == Some(b"clone");
    PROGRAMS.contains(&program.trim_end())
        || (program.trim_end() == "git" && fs::read(format!("/proc/{thread}/cmdline")).is_ok_and(is_clone))
}

impl Copiers {
    pub const fn new() -> Self {
        Copiers { batches: Vec::new(), uncovered_since: None, has_made_since_pause: false, taken: BTreeSet::new() }
    }

    /// Whether the thread may make this file with no output snapshot.
    pub fn admit(&mut self, thread: i32, path: &Path) -> bool {
        let has_time = self.time_until_output_snapshot().is_none_or(|it| it > MAX_UNCOVERED / 4);
        let batch = self.batches.iter_mut().find(|it| it.thread == thread && it.stage == Stage::Open);
        let is_admitted = batch.is_some_and(|it| has_time && is_copier(thread) && it.add(path).is_some());
        self.has_made_since_pause |= is_admitted;
        self.uncovered_since = self.uncovered_since.or(is_admitted.then(Instant::now));
        is_admitted
    }

    /// The thread is about to have an output snapshot, and will then make this folder or a file in it.
    pub fn begin_batch(&mut self, thread: i32, folder: &Path, is_new: bool) {
        self.batches.iter_mut().filter(|it| it.thread == thread).for_each(|it| it.stage = Stage::Closed);
        if is_copier(thread) && (is_new || crate::files::is_own(folder)) {
            let attribute = format!("user.upwell.made.{:x}", Site::of(&(thread, Clock::Wall.real_ns())).0);
            let (stage, folder) = (Stage::AwaitsOutputSnapshot, folder.into());
            self.batches.push(Batch { thread, stage, folder, attribute, list: Vec::new(), last: None });
        }
    }

    /// Either way, no restore is to remove what has been made so far.
    pub fn note_output_snapshot(&mut self, is_saved: bool) {
        (self.uncovered_since, self.has_made_since_pause) = (None, false);
        let is_over = |it: &mut Batch| !is_saved || it.stage == Stage::Closed || !is_copier(it.thread);
        self.batches.extract_if(.., is_over).for_each(|it| _ = removexattr(&it.folder, &it.attribute));
        self.batches.iter_mut().for_each(|it| it.stage = Stage::Open);
    }

    /// A restore would make again a file that is open now, so no other is to follow that without an output snapshot.
    pub fn note_pause(&mut self) {
        self.batches.iter_mut().filter(|it| it.stage == Stage::Open).for_each(|it| it.stage = Stage::Closed);
        self.has_made_since_pause = false;
    }

    pub fn time_until_output_snapshot(&self) -> Option<Duration> {
        self.uncovered_since.map(|it| MAX_UNCOVERED.saturating_sub(it.elapsed()))
    }

    /// Once that time is up. The output snapshot of a later pause will do if it `is_kept`.
    pub fn take_need_of_output_snapshot(&mut self, is_kept: bool) -> bool {
        self.uncovered_since.take().is_some() && (self.has_made_since_pause || !is_kept)
    }

    /// For a call that makes this path, if an earlier attempt did and another process has taken that.
    pub fn answer_if_taken(&self, thread: i32, path: &Path, asked: &PathCall) -> Option<Answer> {
        (self.taken.contains(path) && is_copier(thread)).then_some(())?;
        if asked.kind != Kind::Open {
            return Some(Answer::Return(0));
        }
        let closes_on_exec = asked.open_flags & libc::O_CLOEXEC != 0;
        Some(Answer::Give { file: memfd_create(c"taken", MemfdFlags::CLOEXEC).ok()?, closes_on_exec })
    }

    pub fn note_answered(&mut self, path: &Path) {
        self.taken.remove(path);
    }

    pub fn come_back(&mut self) {
        self.uncovered_since = None;
        for batch in &mut self.batches {
            batch.stage = Stage::Closed;
            self.taken.extend(batch.undo().unwrap_or_default());
        }
    }
}

impl Batch {
    fn store(&self, list: &[u8]) -> rustix::io::Result<()> {
        setxattr(&self.folder, &self.attribute, list, XattrFlags::empty())
    }

    /// Every entry but the last is of a file that was seen to be there.
    fn add(&mut self, path: &Path) -> Option<()> {
        let list = [&self.list[..], &[MADE], path.file_name()?.as_bytes(), &[0]].concat();
        let has_room = path.parent() == Some(&self.folder) && list.len() <= MAX_LIST_BYTES;
        (has_room && self.last.as_ref().is_none_or(|it| it.symlink_metadata().is_ok())).then_some(())?;
        self.store(&list).ok().map(|()| (self.list, self.last) = (list, Some(path.into())))
    }

    /// Removes what has been listed since the pause, and returns what others have taken. It may die halfway.
    fn undo(&mut self) -> Option<Vec<PathBuf>> {
        let (mut list, mut taken, mut undone) = (vec![0; MAX_LIST_BYTES], Vec::new(), Vec::new());
        let length = getxattr(&self.folder, &self.attribute, &mut list[..]).ok()?;
        list.truncate(length);
        let mut entries = list.get_mut(self.list.len()..)?.split_inclusive_mut(|byte| *byte == 0).peekable();
        while let Some([state, name @ .., _]) = entries.next() {
            let path = self.folder.join(OsStr::from_bytes(name));
            if *state == MADE && entries.peek().is_some() && path.symlink_metadata().is_err() {
                taken.push(path);
            } else {
                *state = UNDONE;
                undone.push(path);
            }
        }
        // The copier had come to give the folder its final rights, and will again.
        if !undone.is_empty() && self.store(&list) == Err(Errno::ACCESS) {
            let mode = self.folder.metadata().ok()?.mode() | libc::S_IWUSR;
            fs::set_permissions(&self.folder, Permissions::from_mode(mode)).ok()?;
        }
        self.store(&list).ok()?;
        undone.iter().for_each(|path| _ = fs::remove_file(path));
        self.list = list;
        Some(taken)
    }
}
