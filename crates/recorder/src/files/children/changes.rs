//! What a child's call would change, and whether an earlier attempt has made that change.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use upwell_link::supervisor::{Answer, HeldCall};

use super::calls::{self, Kind, PathCall, WriteCall};
use crate::files::calls::c_string;
use crate::files::notes::{self, Act};

/// Memory that processes share by a name. An output snapshot holds that with their other memory.
const SHARED_MEMORY: [&str; 4] = ["/dev/shm/sem.", "/dev/shm/torch_", "/dev/shm/pym-", "/dev/shm/psm_"];
/// An append is known by no more of its beginning than this.
const MAX_SAMPLE_BYTES: usize = 1 << 20;
/// By which a file's date may lag a machine's clock.
const CLOCK_SLACK: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq)]
pub enum Deed {
    /// It is bound to fail, or only opens the file.
    Nothing,
    /// The path comes to be.
    Make,
    /// A file that is there is begun afresh.
    Empty,
    Remove,
    Move {
        target: PathBuf,
    },
    /// It does the same if it is made twice in a row.
    Write {
        offset: u64,
    },
    Append {
        sample: Vec<u8>,
        size_bytes: usize,
    },
}

/// A restored child that makes its call again asks for an equal one.
#[derive(Clone)]
pub struct Change {
    number: libc::c_long,
    arguments: [usize; 6],
    pub path: PathBuf,
    pub deed: Deed,
}

impl PartialEq for Change {
    fn eq(&self, other: &Self) -> bool {
        (self.number, self.arguments) == (other.number, other.arguments)
            && (self.deed == other.deed || !matches!(self.deed, Deed::Append { .. }))
            && super::place_of(&self.path) == super::place_of(&other.path)
    }
}

/// How a change's path was found while the children were stopped.
#[derive(Clone, Copy)]
pub struct Sign {
    /// Its inode and its size.
    found: Option<(u64, u64)>,
    /// The inode at a move's target.
    replaced: Option<u64>,
    seen_at: SystemTime,
}

pub fn is_work_items(path: &Path) -> bool {
    let is_memory = SHARED_MEMORY.iter().any(|start| path.as_os_str().as_bytes().starts_with(start.as_bytes()));
    crate::files::is_users(path) && !is_memory && !upwell_interpose::is_installed(&c_string(path))
}

impl Change {
    pub fn by_path(call: &HeldCall, asked: &PathCall) -> Option<Self> {
        let (first, last) = (asked.paths.first()?, asked.paths.last()?);
        asked.paths.iter().any(|path| is_work_items(path)).then_some(())?;
        let (path, has) = (if asked.kind == Kind::Make { last } else { first }, |flag| asked.open_flags & flag != 0);
        let deed = match (asked.kind, path.symlink_metadata().is_ok()) {
            (_, false) if !path.parent()?.is_dir() => Deed::Nothing,
            (Kind::Open, false) if has(libc::O_CREAT) => Deed::Make,
            (Kind::Open, true) if has(libc::O_TRUNC) && !has(libc::O_EXCL) && path.is_file() => Deed::Empty,
            (Kind::Make, false) => Deed::Make,
            (Kind::Remove, true) => Deed::Remove,
            (Kind::Move, true) => Deed::Move { target: last.clone() },
            (Kind::Resize, true) => Deed::Write { offset: 0 },
            _ => Deed::Nothing,
        };
        let place = |path: &Path| crate::files::place_of(path).unwrap_or_else(|| path.into());
        let path = if deed == Deed::Empty { path.canonicalize().ok()? } else { place(path) };
        Some(Change { number: call.number, arguments: call.arguments, path, deed })
    }

    pub fn by_descriptor(call: &HeldCall, asked: &WriteCall) -> Option<Self> {
        fs::metadata(&asked.link).ok().filter(|it| it.is_file() && it.nlink() > 0)?;
        let path = fs::read_link(&asked.link).ok().filter(|path| is_work_items(path))?;
        let deed = match asked.is_append.then(|| calls::written(call, MAX_SAMPLE_BYTES)) {
            Some((_, 0)) => return None,
            Some((sample, size_bytes)) => Deed::Append { sample, size_bytes },
            None => Deed::Write { offset: asked.offset },
        };
        Some(Change { number: call.number, arguments: call.arguments, path, deed })
    }

    /// Whether it gives another name to a file that is there.
    pub fn is_link(&self) -> bool {
        matches!(self.number, libc::SYS_link | libc::SYS_linkat)
    }

    pub fn makes_folder(&self) -> bool {
        matches!(self.number, libc::SYS_mkdir | libc::SYS_mkdirat)
    }

    pub fn target(&self) -> Option<&PathBuf> {
        if let Deed::Move { target } = &self.deed { Some(target) } else { None }
    }

    pub fn sign(&self) -> Sign {
        Sign {
            found: self.path.symlink_metadata().ok().map(|it| (it.ino(), it.len())),
            replaced: self.target().and_then(|it| it.symlink_metadata().ok()).map(|it| it.ino()),
            seen_at: SystemTime::now(),
        }
    }

    /// In a restored process. The call's result, if the child that was captured went on to make it.
    pub fn result_since(&self, sign: Sign) -> Option<i64> {
        let path = super::place_of(&self.path);
        let found = path.symlink_metadata().ok();
        match &self.deed {
            Deed::Make => (found?.created().ok().is_none_or(|born| born + CLOCK_SLACK >= sign.seen_at)
                || self.is_link())
            .then_some(0),
            // A move may also exchange the two.
            Deed::Remove | Deed::Move { .. } => found.is_none_or(|it| Some(it.ino()) == sign.replaced).then_some(0),
            Deed::Append { sample, size_bytes } => {
                let ((inode, start), mut tail) = (sign.found?, Vec::new());
                (found?.ino() == inode).then_some(())?;
                let read = |mut file: File| file.seek(SeekFrom::Start(start)).and_then(|_| file.read_to_end(&mut tail));
                upwell_files::apart(crate::files::claim_thread, || File::open(&path).and_then(read)).ok()?;
                // A kill may have cut it short. The child then writes the rest, as after any short write.
                let at = memchr::memmem::find(&tail, sample).or(sample.starts_with(&tail).then_some(0))?;
                Some((tail.len() - at).min(*size_bytes) as i64).filter(|count| *count > 0)
            }
            Deed::Nothing | Deed::Empty | Deed::Write { .. } => None,
        }
    }

    /// For one that has been made already, with this result.
    pub fn answer_as_made(asked: Option<PathCall>, result: i64) -> Answer {
        let Some(mut asked) = asked.filter(|it| it.kind == Kind::Open) else { return Answer::Return(result) };
        asked.open_flags &= !libc::O_EXCL;
        asked.perform()
    }

    /// Tells the owned files of the work item's own files.
    pub fn note(&self) {
        let (path, target) = (c_string(&self.path), self.target().map(|it| c_string(it)));
        let name = (libc::AT_FDCWD, path.as_c_str());
        match (&self.deed, &target) {
            (_, Some(target)) => notes::note(&[(Act::Move, name), (Act::Move, (libc::AT_FDCWD, target))]),
            (Deed::Make | Deed::Empty, _) => notes::note(&[(Act::Make, name)]),
            _ => notes::note(&[(Act::Write, name)]),
        };
    }
}
