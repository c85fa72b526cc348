//! A *session* is native code's use of one descriptor, from its opening to its closing.
//!
//! Each call is in the input log with its outcome, and each change is saved as begun before it is made. A replay is
//! given the outcomes and changes nothing. Where the entries end, it goes on with the file, if that is as they left it.

use std::collections::VecDeque;
use std::fs::{self, Metadata};
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};
use std::{process, thread};

use rustix::fs::{MemfdFlags, Mode, OFlags, fgetxattr, fremovexattr, memfd_create};
use upwell_client::Site;
use upwell_files::entries::{Entry, Outcome, Place, Request, Stamp};
use upwell_interpose::Syscall;

use super::append_marks::Begun;
use super::calls::{self, ByDescriptor};
use super::input_log::{InputLog, fill};
use super::opened::{borrow, stamp_at};
use super::{barrier, held, locks, marks, output_snapshots, reservations};

/// The mark of a session's latest change, whose outcome is saved only with the next.
const LAST_CHANGE: &str = "user.upwell.last_change";
const LOCK_TICK: Duration = Duration::from_millis(20);
/// NFS, Lustre, GPFS, CephFS, BeeGFS, SMB and FUSE.
const SERVED: [i64; 8] =
    [0x6969, 0x0bd0_0bd0, 0x4750_4653, 0x00c3_6400, 0x1983_0326, 0xff53_4d42, 0xfe53_4d42, 0x6573_5546];
pub const FAILED: i64 = -libc::EIO as i64;

pub struct Session {
    pub input_log: InputLog,
    pub path: PathBuf,
    token: u64,
    flags: i32,
    descriptor: RawFd,
    /// What earlier attempts did, and this one has yet to come to.
    past: VecDeque<Entry>,
    /// The process that has looked for that. One that is restored from an image must look again.
    reader: u32,
    /// The log says that it was closed, so the descriptor is not the file's.
    is_over: bool,
    has_changed: bool,
    has_diverged: bool,
}

/// What a replay makes of a session that is in its input log.
pub enum Past {
    Session(Session),
    /// It must use the file itself.
    Unlogged,
    /// It must open the file anew.
    Abandoned,
}

/// What becomes of a call.
pub enum Step {
    Answer(i64),
    /// It is made as any other is.
    Pass,
    /// It has been made, with this result, or has yet to be. Either way the input log has no room for it.
    Unlogged(Option<i64>),
}

pub fn place_of(path: &Path) -> Place {
    let identity = |path: &Path| {
        let born = |it: &Metadata| Some(it.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64);
        fs::metadata(path).map_or((0, 0), |it| (it.ino(), born(&it).unwrap_or(0)))
    };
    let folder = path.parent().unwrap_or(path);
    Place { file: identity(path), folder: identity(folder), boot: if is_served(folder) { 0 } else { boot() } }
}

pub fn is_served(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| SERVED.contains(&it.f_type))
}

/// It is read once in each process, since an actor's call that reads a file unseen is given a checkpoint.
fn boot() -> u64 {
    static READER: AtomicU32 = AtomicU32::new(0);
    static BOOT: AtomicU64 = AtomicU64::new(0);
    if READER.load(SeqCst) != process::id() {
        BOOT.store(Site::of(&upwell_proc::boot_id().map(String::into_bytes).unwrap_or_default()).0, SeqCst);
        READER.store(process::id(), SeqCst);
    }
    BOOT.load(SeqCst)
}

/// Whether what was done there the first time is still in effect.
pub fn is_in_place(first: Place, path: &Path) -> bool {
    let now = place_of(path);
    // A server need not say when a file was made, even if its own disk does.
    let is_same = |one: (u64, u64), other: (u64, u64)| one == other || (one.0 == other.0 && one.1.min(other.1) == 0);
    let is_same_machine = first.boot == now.boot || first.boot.min(now.boot) == 0;
    is_same(first.file, now.file) || (is_same(first.folder, now.folder) && is_same_machine)
}

impl Session {
    /// For a descriptor that has just been opened.
    pub fn new(input_log: InputLog, path: PathBuf, token: u64, flags: i32, descriptor: RawFd) -> Self {
        let (past, reader) = (VecDeque::new(), process::id());
        Session {
            input_log,
            path,
            token,
            flags,
            descriptor,
            past,
            reader,
            is_over: false,
            has_changed: false,
            has_diverged: false,
        }
    }

    /// `stamp` is the file's at the first opening.
    pub fn recall(input_log: InputLog, path: PathBuf, token: u64, flags: i32, stamp: Stamp, is_in_place: bool) -> Past {
        let mut session = Session::new(input_log, path, token, flags, -1);
        session.read_past();
        if session.past.iter().any(|entry| matches!(entry, Entry::Abandoned)) {
            return Past::Abandoned;
        }
        let is_kept = |entry: &Entry| match entry {
            Entry::Done(_, outcome) => input_log.fetch(&outcome.output).is_some(),
            entry => !matches!(entry, Entry::Unlogged),
        };
        if !session.past.iter().all(is_kept) {
            return Past::Unlogged;
        }
        session.is_over = matches!(session.past.back(), Some(Entry::Done((libc::SYS_close, _), _)));
        let has_locked =
            session.past.iter().any(|it| matches!(it, Entry::Done((libc::SYS_flock | libc::SYS_fcntl, _), _)));
        (has_locked && (session.is_over || session.locks().is_empty()))
            .then(|| reservations::end_session(&session.path, token));
        let closes_on_exec = if flags & libc::O_CLOEXEC == 0 { MemfdFlags::empty() } else { MemfdFlags::CLOEXEC };
        let opened = match session.is_over {
            true if session.is_author() => {
                session.open_nameless().or_else(|| memfd_create("replayed", closes_on_exec).ok())
            }
            false if session.is_author() => None,
            true => memfd_create("replayed", closes_on_exec).ok(),
            false => is_in_place.then(|| session.open_as_left(stamp)).flatten(),
        };
        let Some(opened) = opened else {
            input_log.record(Site(token), &Entry::Abandoned);
            return Past::Abandoned;
        };
        session.descriptor = opened.into_raw_fd();
        Past::Session(session)
    }

    /// It may grow large, so it is better on the disk.
    fn open_nameless(&self) -> Option<OwnedFd> {
        let kept = OFlags::from_bits_retain(self.flags as u32) & (OFlags::ACCMODE | OFlags::APPEND | OFlags::CLOEXEC);
        rustix::fs::open(self.path.parent()?, kept | OFlags::TMPFILE, Mode::RUSR | Mode::WUSR).ok()
    }

    fn read_past(&mut self) {
        self.past.extend(std::iter::from_fn(|| self.input_log.recall(Site(self.token))));
        self.reader = process::id();
    }

    /// The file, with the locks that the session held, unless another has changed it since. Those died with their
    /// holder, and the library's memory will describe the file as it was.
    fn open_as_left(&self, first: Stamp) -> Option<OwnedFd> {
        let flags = OFlags::from_bits_retain(self.flags as u32) - OFlags::CREATE - OFlags::EXCL;
        let file = rustix::fs::open(&self.path, flags, Mode::empty()).ok()?;
        let locks = self.locks();
        for request in &locks {
            while !calls::try_lock(*request, file.as_raw_fd()) {
                thread::sleep(LOCK_TICK);
            }
        }
        let (stamp, mut marked) = (stamp_at(file.as_raw_fd())?, [0; 8]);
        // Formats 35 and 36 leave only a digest.
        let digest = Site::of(&(self.token, stamp)).0.to_le_bytes();
        let is_marked = marks::is_last_change_by(&self.path, LAST_CHANGE, self.token)
            || (fgetxattr(&file, LAST_CHANGE, &mut marked).is_ok() && marked == digest);
        let is_as_expected = self.past.iter().rev().find_map(|entry| match entry {
            Entry::Begun(_, before) => Some(*before == Some(stamp)),
            // Its library had let others in.
            Entry::Done((libc::SYS_flock | libc::SYS_fcntl, _), _) if locks.is_empty() => Some(true),
            _ => None,
        });
        (self.only_appends() || is_as_expected.unwrap_or(first == stamp) || is_marked).then_some(())?;
        for request in locks {
            reservations::end_release(&locks::begin_unlocking(request, file.as_raw_fd()), || ());
            (!locks::is_unlocking(request)).then(|| locks::note(request, file.as_raw_fd(), self.token));
        }
        reservations::reserve_for_step();
        Some(file)
    }

    /// The requests that it had made since it last held none.
    fn locks(&self) -> Vec<Request> {
        let granted = self.past.iter().rev().filter_map(|entry| match entry {
            Entry::Done(request @ (libc::SYS_flock | libc::SYS_fcntl, _), Outcome { result: 0, .. }) => Some(*request),
            _ => None,
        });
        let mut locks = Vec::from_iter(granted.take_while(|request| !calls::unlocks_all(*request)));
        locks.reverse();
        locks
    }

    /// The log must not say that a change was made while a power cut could still undo it. Returns any error.
    fn sync(&self) -> Option<i64> {
        let error = self.input_log.is_durable().then(|| rustix::fs::fdatasync(borrow(self.descriptor)))?.err()?;
        upwell_files::is_failure_to_write(&error.into()).then(|| -i64::from(error.raw_os_error()))
    }

    pub fn descriptor(&self) -> RawFd {
        self.descriptor
    }

    pub fn token(&self) -> u64 {
        self.token
    }

    pub fn is_writable(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_RDONLY
    }

    /// It began with an empty file, so only its closing is logged. If that is not, a replay writes it all again.
    pub fn is_author(&self) -> bool {
        self.flags & libc::O_TRUNC != 0
    }

    fn only_writes(&self) -> bool {
        self.flags & libc::O_ACCMODE == libc::O_WRONLY
    }

    fn only_appends(&self) -> bool {
        self.only_writes() && self.flags & libc::O_APPEND != 0
    }

    /// From now on it is a descriptor like any other, of the file itself.
    pub fn end_logging(self) {
        self.input_log.as_input_stream(self.input_log.input_stream.id, || {
            self.input_log.record(Site(self.token), &Entry::Unlogged)
        });
        let flags = OFlags::from_bits_retain(self.flags as u32) - OFlags::CREATE - OFlags::EXCL - OFlags::TRUNC;
        if let Some(file) = self.is_over.then(|| rustix::fs::open(&self.path, flags, Mode::empty()).ok()).flatten() {
            _ = rustix::fs::seek(&file, rustix::fs::SeekFrom::Start(self.position()));
            // SAFETY: the number is the program's, and stays so.
            unsafe { libc::dup3(file.as_raw_fd(), self.descriptor, self.flags & libc::O_CLOEXEC) };
        }
    }

    fn position(&self) -> u64 {
        rustix::fs::tell(borrow(self.descriptor)).unwrap_or(0)
    }

    /// `is_input_log_large` has even a small read go to the store.
    pub fn handle(&mut self, call: &Syscall, is_input_log_large: bool) -> Step {
        let (kind, request) = (calls::by_descriptor(call), calls::request_of(call));
        if self.reader != process::id() {
            self.read_past();
        }
        if self.is_author() && kind == ByDescriptor::Close {
            self.is_over |= !self.past.is_empty();
            self.has_changed = !self.is_over;
            if let Some(error) = self.has_changed.then(|| self.sync()).flatten() {
                upwell_interpose::mark_as_closed(self.descriptor);
                return (calls::perform(call), Step::Answer(error)).1;
            }
        }
        match kind {
            ByDescriptor::Harmless => return Step::Pass,
            ByDescriptor::GetFlags => return Step::Answer((self.flags & !(libc::O_CLOEXEC | libc::O_CREAT)).into()),
            ByDescriptor::Other => return Step::Unlogged(None),
            ByDescriptor::Close if self.has_diverged || !self.past.is_empty() => return Step::Pass,
            _ if self.has_diverged => return Step::Answer(FAILED),
            _ => {}
        }
        let is_log = self.flags & libc::O_APPEND != 0 && !self.is_author();
        let is_append = is_log && kind == ByDescriptor::Write;
        (is_log && kind == ByDescriptor::Read).then(|| self.input_log.note_look(&self.path));
        let step = self.replay(call, kind, request).unwrap_or_else(|| {
            is_append.then(|| self.input_log.note_append(&self.path, false));
            self.perform(call, kind, request, is_input_log_large)
        });
        (is_append && matches!(step, Step::Answer(1..))).then(|| self.input_log.note_append(&self.path, true));
        step
    }

    /// None if the entries have ended.
    fn replay(&mut self, call: &Syscall, kind: ByDescriptor, request: Request) -> Option<Step> {
        let is_blind = kind == ByDescriptor::Write && self.only_writes() && (self.is_over || self.only_appends());
        // A line may hold the time, and be longer or shorter. Nothing that is read here could show that.
        let matches = |logged: &Request| *logged == request || (is_blind && logged.0 == request.0);
        let whole = || calls::written_bytes(call) as i64;
        if let (Some(Entry::Begun(logged, _)), Some(_)) = (self.past.front(), self.past.get(1))
            && matches(logged)
        {
            while matches!((self.past.front(), self.past.get(1)), (Some(Entry::Begun(..)), Some(_))) {
                self.past.pop_front();
            }
        }
        match self.past.front()? {
            Entry::Done(logged, outcome) if matches(logged) => {
                let result = if *logged == request { outcome.result } else { whole() };
                let output = self.input_log.fetch(&outcome.output)?;
                // SAFETY: the same request has had these bytes written there.
                output_of(call, kind).inspect(|address| unsafe { fill(*address, &output) });
                _ = rustix::fs::seek(borrow(self.descriptor), rustix::fs::SeekFrom::Start(outcome.position));
                self.has_changed |= matches!(kind, ByDescriptor::Write | ByDescriptor::Change);
                self.past.pop_front();
                Some(Step::Answer(result))
            }
            Entry::Begun(logged, stamp) if matches(logged) => {
                let start = self.start_of_append(call, *stamp);
                let is_made =
                    start.is_some_and(|it| Begun::recall(self.descriptor, Some(self.token), it).was_made(call));
                self.past.clear();
                is_made.then(|| {
                    _ = rustix::fs::seek(borrow(self.descriptor), rustix::fs::SeekFrom::End(0));
                    self.log(request, Outcome { result: whole(), ..Outcome::default() });
                    Step::Answer(whole())
                })
            }
            _ if is_blind && self.is_over => Some(Step::Answer(whole())),
            _ if self.past.iter().any(|entry| matches!(entry, Entry::Begun(..))) => {
                self.has_diverged = true;
                Some(Step::Answer(FAILED))
            }
            _ => Some(Step::Unlogged(None)),
        }
    }

    /// The size that the file had, if the call is an append.
    fn start_of_append(&self, call: &Syscall, before: Option<Stamp>) -> Option<u64> {
        let is_append = calls::by_descriptor(call) == ByDescriptor::Write && self.flags & libc::O_APPEND != 0;
        before.filter(|_| is_append).map(|(size_bytes, _)| size_bytes)
    }

    fn perform(&mut self, call: &Syscall, kind: ByDescriptor, request: Request, is_input_log_large: bool) -> Step {
        let (file, site) = (borrow(self.descriptor), Site(self.token));
        match kind {
            ByDescriptor::Write | ByDescriptor::Change => {
                let (stamp, restores) = (stamp_at(self.descriptor), held::restores());
                let append =
                    self.start_of_append(call, stamp).map(|it| Begun::new(self.descriptor, Some(self.token), it));
                self.input_log.begin(site, &Entry::Begun(request, stamp));
                if !self.input_log.save() {
                    return Step::Answer(FAILED);
                }
                let make = || match &append {
                    Some(it) if held::restores() != restores && it.was_made(call) => calls::written_bytes(call) as i64,
                    Some(it) => it.make(call),
                    None => calls::perform(call),
                };
                let make = || {
                    if self.only_appends() {
                        make()
                    } else {
                        marks::around(self.descriptor, LAST_CHANGE, self.token, make)
                    }
                };
                let result = barrier::pass(|| {
                    if output_snapshots::has_begun() { held::change(self.descriptor, make) } else { make() }
                });
                let result = self.sync().unwrap_or(result);
                self.has_changed = true;
                self.log(request, Outcome { result, ..Outcome::default() });
                Step::Answer(result)
            }
            ByDescriptor::Close => {
                self.input_log.record(site, &Entry::Done(request, Outcome::default()));
                let must_save = self.has_changed || reservations::is_releasing(self.descriptor);
                if must_save && self.input_log.save() && self.has_changed && !self.only_appends() && !self.is_author() {
                    _ = fremovexattr(file, LAST_CHANGE);
                }
                Step::Pass
            }
            ByDescriptor::Lock { .. }
                if locks::is_unlocking(request) || reservations::is_releasing(self.descriptor) =>
            {
                self.log(request, Outcome::default());
                // Others may come in as soon as it has been given up.
                let must_save = self.has_changed || reservations::is_releasing(self.descriptor);
                Step::Answer(if must_save && !self.input_log.save() { FAILED } else { calls::perform(call) })
            }
            ByDescriptor::Lock { waits: true } => {
                self.log(request, Outcome::default());
                Step::Pass
            }
            _ => {
                let result = match calls::perform(call) {
                    result if matches!(kind, ByDescriptor::Lock { .. }) => {
                        locks::handle_result(call, result, Some(self.token))
                    }
                    result => result,
                };
                let length = match kind {
                    ByDescriptor::Read => result.max(0) as usize,
                    ByDescriptor::Ask { output: Some((_, length)) } if result == 0 => length,
                    _ => 0,
                };
                let bytes = output_of(call, kind).map(|address| calls::copy_from(address, length)).unwrap_or_default();
                let Some(output) = self.input_log.output_of(bytes, is_input_log_large) else {
                    return Step::Unlogged(Some(result));
                };
                self.log(request, Outcome { result, position: 0, output });
                Step::Answer(result)
            }
        }
    }

    fn log(&self, request: Request, outcome: Outcome) {
        self.input_log
            .record(Site(self.token), &Entry::Done(request, Outcome { position: self.position(), ..outcome }));
    }
}

/// The address that a call fills.
fn output_of(call: &Syscall, kind: ByDescriptor) -> Option<usize> {
    match kind {
        ByDescriptor::Read => Some(call.arguments[1]),
        ByDescriptor::Ask { output } => output.map(|(place, _)| call.arguments[place]),
        _ => None,
    }
}
