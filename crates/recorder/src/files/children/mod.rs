//! The changes that a work item's descendants make to files are [covered](super::covered) as its own are: each waits
//! for an output snapshot, which holds the child in that very call. [`upwell_link::supervisor`] is how the calls are
//! caught.

mod calls;
mod changes;
mod copiers;
mod former_pids;
mod growing;
pub mod maps;
mod scratch;
mod serving;
mod signals;

use std::cell::Cell;
use std::ffi::OsString;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{io, mem};

use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use upwell_interpose::{Global, per_thread};
use upwell_link::supervisor::{self, Link};

use super::child_changes::News;
use super::{displaced, held, output_snapshots};

/// As `FIRST_OF_ENGINE` in Python.
const LEAST_DESCRIPTOR: RawFd = 40;
/// In place of a command's number. With the first, a child is followed unless its thread's calls are claimed.
const UNNAMED: u64 = 0;
const RESTORED: u64 = u64::MAX;

/// The words that start a supervisor.
static LAUNCH: OnceLock<Vec<OsString>> = OnceLock::new();
/// It keeps its number for life.
static SOCKET: AtomicI32 = AtomicI32::new(-1);
/// The process in which that leads to a supervisor.
static LINKED_IN: AtomicU64 = AtomicU64::new(0);
/// From a restore until the work item has its files again.
static IS_UNSETTLED: AtomicBool = AtomicBool::new(false);
static THREAD: OnceLock<Thread> = OnceLock::new();
static LISTENER: OnceLock<Box<dyn Fn(News) + Send + Sync>> = OnceLock::new();
static IS_LISTENING: AtomicBool = AtomicBool::new(false);
/// It is told once more, of the first change that would show twice.
static AWAITS_LASTING: AtomicBool = AtomicBool::new(false);
/// The children have come from a snapshot that is no output snapshot, and the listener has yet to hear that.
static MAY_BE_BEHIND: AtomicBool = AtomicBool::new(false);
static HAS_CHANGES: AtomicBool = AtomicBool::new(false);
/// Some of those would show twice if the children were started again.
static HAS_LASTING_CHANGES: AtomicBool = AtomicBool::new(false);
static HAVE_CONNECTED: AtomicBool = AtomicBool::new(false);
/// There is no cluster, so only commands that are named are followed, and only for their signals.
static SAVES_NOTHING: AtomicBool = AtomicBool::new(false);
static MAY_BE_DISPLACED: AtomicBool = AtomicBool::new(false);

per_thread! {
    /// That which this thread is about to start.
    static COMMAND: Cell<u64> = const { Cell::new(UNNAMED) };
}

fn socket() -> Link<'static> {
    // SAFETY: it is asked for only once there is one, and that is never closed.
    Link(unsafe { BorrowedFd::borrow_raw(SOCKET.load(SeqCst)) })
}

pub fn is_linked() -> bool {
    SOCKET.load(SeqCst) >= 0 && LINKED_IN.load(SeqCst) == held::this_process()
}

fn link() -> Option<Link<'static>> {
    (is_linked() && !IS_UNSETTLED.load(SeqCst)).then(socket)
}

fn adopt(link: &OwnedFd) -> io::Result<()> {
    match SOCKET.load(SeqCst) {
        ..0 => SOCKET.store(rustix::io::fcntl_dupfd_cloexec(link, LEAST_DESCRIPTOR)?.into_raw_fd(), SeqCst),
        // SAFETY: the number is this module's, and a restore has only kept it.
        number => _ = unsafe { libc::dup3(link.as_raw_fd(), number, libc::O_CLOEXEC) },
    }
    _ = calls::FILTERS.len();
    LINKED_IN.store(held::this_process(), SeqCst);
    Ok(())
}

fn start_supervisor() -> io::Result<()> {
    if is_linked() {
        return Ok(());
    }
    let (program, words) = LAUNCH.get().and_then(|it| it.split_first()).ok_or(io::ErrorKind::NotFound)?;
    let (ours, its) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let mut command = Command::new(program);
    command.args(words).env_clear().envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
    // Its first process ends at once. A program that ignores SIGCHLD is told nothing of that.
    _ = command.stdin(its).stdout(Stdio::null()).stderr(Stdio::null()).status();
    drop(command);
    Link(ours.as_fd()).await_supervisor().and_then(|()| adopt(&ours))
}

fn start_thread() -> io::Result<()> {
    let serve = || {
        // SAFETY: the set is filled before it is used.
        unsafe {
            let mut all = std::mem::zeroed();
            libc::sigfillset(&mut all);
            libc::sigdelset(&mut all, libc::SIGSYS);
            libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
        }
        upwell_interpose::adopt_thread();
        serving::serve();
    };
    match THREAD.get() {
        Some(thread) => thread.unpark(),
        None => _ = THREAD.set(thread::Builder::new().name("upwell-children".into()).spawn(serve)?.thread().clone()),
    }
    Ok(())
}

fn enrol(command: u64) {
    let holds_all = MAY_BE_DISPLACED.load(SeqCst) || displaced::has_any() || super::lost::has_any();
    let filter = &calls::FILTERS[if SAVES_NOTHING.load(SeqCst) { 2 } else { holds_all.into() }];
    _ = socket().enrol(filter, command, command == RESTORED || upwell_interpose::shares_data());
}

/// Where the work item's file of this name is, or is to be.
fn place_of(path: &Path) -> PathBuf {
    let hidden = displaced::has_any().then(|| displaced::find_if(path, |_| true)).flatten();
    hidden.filter(|it| it.symlink_metadata().is_ok() || !super::is_own(path)).unwrap_or_else(|| path.into())
}

/// The change is logged only once `cover` is done. An attempt that dies ahead of its first output snapshot has changed
/// nothing, and the next must be free to start its children again.
fn announce(cover: impl FnOnce()) {
    let is_first_lasting = has_lasting_changes() && AWAITS_LASTING.swap(false, SeqCst);
    let is_news = IS_LISTENING.swap(false, SeqCst) || is_first_lasting;
    is_news.then(|| tell_listener(News::Asked { may_be_repeat: false }));
    cover();
    is_news.then(|| tell_listener(News::Admitted));
}

/// If this change can have no output snapshot, those of the last attempt may have had none.
fn note_lack_of_output_snapshot() {
    MAY_BE_BEHIND.swap(false, SeqCst).then(|| tell_listener(News::Asked { may_be_repeat: true }));
}

/// It needs the interpreter, which a thread that is waiting for this very child may hold.
fn tell_listener(news: News) {
    const TIMEOUT: Duration = Duration::from_secs(2);
    /// The last thread's. News that has been given up on is still heard ahead of the next.
    static HEARD: Global<Weak<()>> = Global::new(Weak::new);
    let ((done, is_done), unheard) = (mpsc::channel::<()>(), Arc::new(()));
    let earlier = mem::replace(&mut *HEARD.lock(), Arc::downgrade(&unheard));
    _ = thread::Builder::new().name("upwell-children".into()).spawn(move || {
        upwell_interpose::adopt_thread();
        while earlier.strong_count() > 0 {
            upwell_interpose::exempt(|| thread::sleep(TIMEOUT / 200));
        }
        LISTENER.get().inspect(|listener| listener(news));
        drop((unheard, done));
    });
    _ = is_done.recv_timeout(TIMEOUT);
}

pub fn listen_for_change() {
    IS_LISTENING.store(true, SeqCst);
    AWAITS_LASTING.store(true, SeqCst);
}

fn is_followed(needs_name: bool) -> bool {
    COMMAND.get() != UNNAMED || !needs_name
}

struct Hooks;

impl upwell_interpose::Children for Hooks {
    fn prepare(&self, is_claimed: bool) {
        upwell_client::shutdown::note_child();
        let has_cluster = output_snapshots::gate().is_some();
        if is_followed(is_claimed || !has_cluster) && !self.wants(is_claimed) {
            SAVES_NOTHING.store(!has_cluster, SeqCst);
            let _turn = upwell_snapshot::take_turn();
            _ = upwell_interpose::exempt(|| start_supervisor().and_then(|()| start_thread()));
        }
    }

    fn wants(&self, is_claimed: bool) -> bool {
        is_linked() && THREAD.get().is_some() && is_followed(is_claimed || SAVES_NOTHING.load(SeqCst))
    }

    fn present_id(&self, known: i32) -> i32 {
        upwell_snapshot::ids::present(known)
    }

    fn note_end(&self, child: i32, status: i32) {
        upwell_client::shutdown::note_end_of(child, status);
    }

    fn begin(&self) {
        enrol(COMMAND.get());
        // SAFETY: this new process has no further use for its copy.
        unsafe { libc::close(SOCKET.load(SeqCst)) };
    }
}

impl upwell_snapshot::Supervisor for Hooks {
    fn descriptor(&self) -> Option<RawFd> {
        is_linked().then(|| SOCKET.load(SeqCst))
    }

    fn restart_call_of(&self, thread: i32) {
        _ = is_linked().then(|| socket().restart_call_of(thread));
    }

    fn orphans(&self) -> Vec<i32> {
        upwell_link::leftovers::orphans()
    }

    fn agrees_to_pause(&self, may_store_to: &dyn Fn(u64) -> bool) -> bool {
        maps::note_pause(may_store_to);
        !is_linked() || serving::note_pause()
    }

    fn start(&self) -> Option<RawFd> {
        start_supervisor().ok().map(|()| SOCKET.load(SeqCst))
    }

    fn enrol(&self) {
        enrol(RESTORED);
    }
}

/// For the fork server.
pub fn install(launch: Vec<OsString>, listener: impl Fn(News) + Send + Sync + 'static) {
    LISTENER.get_or_init(|| Box::new(listener));
    LAUNCH.get_or_init(|| launch);
    upwell_interpose::set_children(&Hooks);
    upwell_snapshot::SUPERVISOR.get_or_init(|| &Hooks);
}

/// In a process that was started by those words, with the socket as its input.
pub fn supervise() -> io::Result<()> {
    let worker = rustix::process::getppid().ok_or(io::ErrorKind::NotFound)?;
    std::env::set_current_dir("/")?;
    // SAFETY: the set is filled before it is read. A signal to all of a job's processes must not end this one.
    unsafe {
        let mut all = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
    }
    // SAFETY: the process has one thread, and nothing else uses its input. The fork is no child of the worker's.
    unsafe { if libc::fork() == 0 { supervisor::run(worker, OwnedFd::from_raw_fd(0)) } else { Ok(()) } }
}

/// In a restored process, with the link that its children have been given.
pub fn come_back(link: &OwnedFd) {
    IS_UNSETTLED.store(true, SeqCst);
    _ = adopt(link);
}

/// Once that has its files again.
pub fn settle_in() -> io::Result<()> {
    if !IS_UNSETTLED.load(SeqCst) {
        return Ok(());
    }
    serving::with_state(|state| state.come_back(held::is_output_snapshot_under_way()));
    MAY_BE_BEHIND.store(!held::is_output_snapshot_under_way(), SeqCst);
    IS_UNSETTLED.store(false, SeqCst);
    upwell_interpose::exempt(start_thread)
}

pub fn note_copy() {
    is_linked().then(serving::note_copy);
}

pub fn end_task() {
    maps::end_task();
    is_linked().then(|| former_pids::told().clear());
    is_linked().then(serving::end_task);
    [
        &HAS_CHANGES,
        &HAS_LASTING_CHANGES,
        &HAVE_CONNECTED,
        &IS_LISTENING,
        &AWAITS_LASTING,
        &MAY_BE_BEHIND,
        &MAY_BE_DISPLACED,
    ]
    .iter()
    .filter(|it| it.load(SeqCst))
    .for_each(|it| it.store(false, SeqCst));
}

pub fn has_changes() -> bool {
    HAS_CHANGES.load(SeqCst)
}

pub fn has_lasting_changes() -> bool {
    HAS_LASTING_CHANGES.load(SeqCst)
}

/// Of the command that is about to be the work item's only child. None once that has ended.
pub fn set_scratch_token(token: Option<u64>) {
    let set = |state: &mut serving::State| match token {
        Some(token) => state.scratch.begin_command(token),
        None => state.scratch.end_command(),
    };
    upwell_interpose::is_up().then(|| upwell_interpose::exempt(|| serving::with_state(set)));
}

pub fn have_connected() -> bool {
    HAVE_CONNECTED.load(SeqCst)
}

/// Ahead of a command. Unless it `may_be_given` one, only the signals that it sends are looked at.
pub fn expect_former_pids(pids: Vec<i32>, may_be_given: bool) {
    *former_pids::told() = pids;
    may_be_given.then(expect_displacement);
}

pub fn expect_displacement() {
    MAY_BE_DISPLACED.store(true, SeqCst);
}

/// What this thread starts from now on belongs to that command, if there is one.
pub fn name_command(command: Option<u64>) {
    COMMAND.set(command.unwrap_or(UNNAMED));
    if let Some(command) = command.filter(|_| upwell_interpose::is_up()) {
        serving::with_state(|state| _ = state.touched.entry(command).or_default());
    }
}

/// Each path that a command has changed, with whether it made that, and how much it has appended if that is all. With
/// no command, it is what any child has done since that was last asked.
pub fn take_touched(command: Option<u64>) -> Vec<(OsString, bool, Option<usize>)> {
    let take = |state: &mut serving::State| match command {
        Some(command) => state.touched.remove(&command).unwrap_or_default(),
        None => std::mem::take(&mut state.news),
    };
    let touched = if upwell_interpose::is_up() { serving::with_state(take) } else { Default::default() };
    touched.into_iter().map(|(path, it)| (path.into(), it.is_made, it.appended_bytes)).collect()
}
