//! The files that a work item's descendants have mapped for writing: see `journal/childrens-stores.md`.
//!
//! Nothing sees their stores. So no child has such a map until an output snapshot holds it there, and every snapshot
//! has a *twin* of the file. Another snapshot follows each result or call that the worker is given, and each *period*.
//! A restored tree that finds the file changed makes the lost attempt's stores again in [`views`], for longer than
//! those can have taken.

mod own_maps;
mod views;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::SeqCst};
use std::sync::{MutexGuard, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io, ptr};

use upwell_interpose::{Global, exempt};
use upwell_link::supervisor::{Answer, HeldCall};
use upwell_snapshot::{Declined, Hold, Options, incarnation};

use self::own_maps::OwnMap;
pub use self::own_maps::table;
pub use self::views::{go_ahead_of, go_on, has_any_of, has_views, publish};
use super::changes::is_work_items;
use crate::files::input_log::InputLog;
use crate::files::stopwatch::Stopwatch;
use crate::files::{held, output_snapshots, protected, repeats};

const PAGE_BYTES: usize = 4 << 10;
/// Each output snapshot reads them through.
const MAX_TWINNED_BYTES: usize = 256 << 20;
/// A period is twice as long as the last if nothing has been stored.
const LEAST_PERIOD: Duration = Duration::from_secs(1);
const MAX_PERIOD: Duration = Duration::from_secs(8);
/// In any case it is so many times a pause's processor time, and so many times its length. The second is the smaller,
/// since a pause on a crowded machine is mostly a wait for cores, and a recovery takes up to four periods.
const COST_RATIO: u32 = 20;
const LENGTH_RATIO: u32 = 3;

struct MappedFile {
    path: PathBuf,
    inode: u64,
    /// Of all of it, or of a page if it has no twin.
    alias: OwnMap,
    /// What the tree found there at the last pause. A view and the file agree wherever they both agree with this.
    twin: Option<Vec<u8>>,
    /// Its date at the last capture.
    modified: Option<SystemTime>,
    view: Option<views::View>,
    /// By their pages, the bytes that were left in doubt and then shown to the view.
    suspects: BTreeMap<usize, Vec<bool>>,
    /// The tree has changed one of those.
    is_contested: bool,
    /// Whether a child had it at the last pause, or was about to.
    is_in_use: bool,
}

/// A call that has an output snapshot ahead of it.
struct Permit {
    arguments: [usize; 6],
    /// Of the files that it is for.
    aliases: Vec<usize>,
    /// Where it has been made in the child's stead.
    address: Option<usize>,
}

struct State {
    files: Vec<MappedFile>,
    permit: Option<Permit>,
    period: Duration,
    /// By the last pause.
    least_period: Duration,
    paused_at: Option<Instant>,
    /// The process whose mappings these are. A restored one has yet to look at its files.
    life: (u32, u32),
    /// The fewest bytes that the views have had in doubt, and for how long the tree has run since.
    progress: (usize, Duration),
    stopwatch: Stopwatch,
    is_shown_all: bool,
}

/// Its holder may take the turn to pause, and makes only exempt calls.
static STATE: Global<State> = Global::new(|| State {
    files: Vec::new(),
    permit: None,
    period: LEAST_PERIOD,
    least_period: Duration::ZERO,
    paused_at: None,
    life: (0, 0),
    progress: (0, Duration::ZERO),
    stopwatch: Stopwatch::new(),
    is_shown_all: false,
});
static HAS_ANY: AtomicBool = AtomicBool::new(false);
/// The state, for as long as a capture holds its lock.
static CAPTURED: AtomicPtr<State> = AtomicPtr::new(ptr::null_mut());
/// Whether the work item would be recovered.
static MAY_BE_KILLED: AtomicBool = AtomicBool::new(true);
static THREAD: OnceLock<Thread> = OnceLock::new();

fn lock() -> MutexGuard<'static, State> {
    STATE.lock()
}

fn with_state<T>(work: impl FnOnce(&mut State) -> T) -> T {
    exempt(|| work(&mut lock()))
}

/// A fork has none.
pub fn has_any() -> bool {
    HAS_ANY.load(SeqCst) && super::is_linked()
}

/// What a call that maps is about.
pub enum Subject {
    File(PathBuf),
    /// All that a new fork has inherited.
    Inherited,
}

impl Subject {
    pub fn of(call: &HeldCall) -> Option<Self> {
        let [_, length, access, _, descriptor, _] = call.arguments;
        (call.number == libc::SYS_mmap).then_some(())?;
        let link = format!("/proc/{}/fd/{}", call.thread, descriptor as i32);
        // One that is only read may be made writable later, by a call that is not held.
        let may_write = || fs::symlink_metadata(&link).is_ok_and(|it| it.mode() & libc::S_IWUSR != 0);
        (access as i32 & libc::PROT_WRITE != 0 || may_write()).then_some(())?;
        let path = || fs::read_link(&link).ok();
        let is_meant = |it: &PathBuf| it.is_file() && (is_work_items(it) || protected::is_protected(it));
        if length == 0 { Some(Subject::Inherited) } else { path().filter(is_meant).map(Subject::File) }
    }
}

/// For a fork that has inherited writable maps. The call is held until an output snapshot has them, and then fails. One
/// that `is_native` asks for the supervisor's fence, since the thread of a fence of its own would make its `unshare`
/// fail.
pub fn announce_fork(is_native: bool) {
    let token = ptr::without_provenance_mut(std::process::id() as usize);
    // SAFETY: no map can have that length.
    unsafe { libc::mmap(token, 0, libc::PROT_WRITE, libc::MAP_SHARED, -1, (PAGE_BYTES * usize::from(is_native)) as _) };
}

/// The answer to a call that has had its output snapshot. Without one, it needs another.
pub fn permitted(call: &HeldCall) -> Option<Answer> {
    with_state(|state| {
        let permit = state.permit.as_mut().filter(|it| it.arguments == call.arguments)?;
        let file = state.files.iter().find(|it| permit.aliases.contains(&it.alias.address));
        if let (Some(view), 1.., None) = (file.and_then(|it| it.view.as_ref()), call.arguments[1], permit.address) {
            permit.address = Some(view.map_for(call)?);
        }
        // A fork that runs Python has a fence of its own.
        let is_fence = |it| upwell_proc::text_of(it, "comm").is_ok_and(|it| it == "upwell-maps\n");
        let [_, length, .., offset] = call.arguments;
        if let Some(file) =
            file.filter(|_| (length > 0 || offset > 0) && !upwell_proc::threads(call.thread).any(is_fence))
        {
            upwell_proc::number_in(call.thread, "status", "Tgid:").inspect(|it| file.fence(*it));
        }
        Some(permit.address.map_or(Answer::Pass, |it| Answer::Return(it as i64)))
    })
}

pub fn withdraw_permit() {
    with_state(|state| state.permit = None);
}

/// Ahead of an output snapshot for this call. Returns false if none could hold its files.
pub fn prepare(call: &HeldCall, subject: &Subject) -> bool {
    let paths = match subject {
        // A database survives a restart, but not a memory that is older than its table of locks.
        Subject::File(path) if protected::is_beside_lock(path, &format!("/proc/{}", call.thread)) => return false,
        Subject::File(path) => vec![path.clone()],
        Subject::Inherited => exempt(|| own_maps::writable_in(call.thread)),
    };
    let aliases = with_state(|state| {
        let aliases = Vec::from_iter(paths.iter().filter_map(|path| state.add(path).ok()));
        state.permit = Some(Permit { arguments: call.arguments, aliases: aliases.clone(), address: None });
        aliases
    });
    let start = || thread::Builder::new().name("upwell-maps".into()).spawn(serve).map(|it| it.thread().clone());
    let thread = THREAD.get().or_else(|| start().ok().map(|it| THREAD.get_or_init(|| it)));
    thread.inspect(|it| it.unpark()).is_some() && !aliases.is_empty()
}

impl State {
    /// Returns the address of its alias.
    fn add(&mut self, path: &Path) -> io::Result<usize> {
        let inode = path.metadata()?.ino();
        self.follow_names();
        if let Some(file) = self.files.iter().find(|it| it.inode == inode && it.path == path) {
            return Ok(file.alias.address);
        }
        let map = || OwnMap::of(fs::File::options().read(true).write(true).open(path)?.as_raw_fd(), PAGE_BYTES, false);
        // To close a descriptor of this thread's would give up the process's locks.
        let alias = upwell_files::apart(crate::files::claim_thread, map)?;
        let (address, path) = (alias.address, path.into());
        let (twin, modified, view, suspects, is_contested) = Default::default();
        self.files.push(MappedFile {
            path,
            inode,
            alias,
            twin,
            modified,
            view,
            suspects,
            is_contested,
            is_in_use: true,
        });
        self.life = incarnation();
        HAS_ANY.store(true, SeqCst);
        Ok(address)
    }

    /// An output snapshot carries one that has lost its name, as it does any memory that the tree shares.
    fn follow_names(&mut self) {
        let listed = own_maps::list("self");
        for file in &mut self.files {
            let found = listed.iter().find(|it| it.span.contains(&file.alias.address));
            found.inspect(|it| (file.path, file.inode) = (it.path.clone(), it.inode));
        }
        self.keep(|it| it.view.is_some() || it.path.is_file());
    }

    /// No recovery will make the stores to the others again, so those must outlive the machine.
    fn keep(&mut self, is_kept: impl Fn(&MappedFile) -> bool) {
        self.files.extract_if(.., |it| !is_kept(it)).for_each(|it| it.sync());
        HAS_ANY.store(!self.files.is_empty(), SeqCst);
    }

    /// A pause may allocate nothing that it keeps.
    fn make_room_for_twins(&mut self) {
        let mut room_bytes = MAX_TWINNED_BYTES;
        for file in &mut self.files {
            let Ok(status) = file.path.metadata() else { continue };
            let size_bytes = (status.len() as usize).max(1).next_multiple_of(PAGE_BYTES);
            let (old, has_room) = (file.alias.address, size_bytes <= room_bytes);
            if file.view.is_none() && (!has_room || file.twin.as_ref().is_none_or(|it| it.len() != size_bytes)) {
                file.twin = (has_room && file.alias.resize(size_bytes).is_ok()).then(|| vec![0; size_bytes]);
            }
            let aliases = self.permit.iter_mut().flat_map(|it| &mut it.aliases);
            aliases.filter(|it| **it == old).for_each(|it| *it = file.alias.address);
            room_bytes = room_bytes.saturating_sub(file.twin.as_ref().map_or(0, Vec::len));
            file.modified = status.modified().ok();
        }
    }
}

impl MappedFile {
    /// Returns whether it has changed. A page is written only if it differs, so zeros take no memory.
    fn renew_twin(&mut self) -> bool {
        if self.view.is_some() {
            return self.publish();
        }
        let pages = self.twin.iter_mut().flat_map(|it| it.chunks_mut(PAGE_BYTES)).zip((0..).step_by(PAGE_BYTES));
        let renew = |(twin, at): (&mut [u8], _)| {
            let page = self.alias.page_at(at);
            (*twin != page).then(|| twin.copy_from_slice(&page))
        };
        pages.filter_map(renew).count() > 0
    }

    /// For a process that may store to it. Any disk may be exported to other machines.
    fn fence(&self, process: i32) {
        if !self.path.starts_with("/dev") {
            _ = super::socket().fence(process, upwell_client::write_lease::memory(), MAY_BE_KILLED.load(SeqCst));
        }
    }

    fn date(&self) -> Option<SystemTime> {
        self.path.metadata().ok()?.modified().ok()
    }

    fn sync(&self) {
        _ = upwell_files::apart(crate::files::claim_thread, || fs::File::open(&self.path)?.sync_data());
    }
}

/// Has `take` capture the process, with a twin of each file.
pub fn capture<T>(options: &Options, take: impl FnOnce(&Options) -> Result<T, Declined>) -> Result<T, Declined> {
    if !has_any() {
        return take(options);
    }
    with_state(|state| {
        state.follow_names();
        state.make_room_for_twins();
        let mut options = Options { hold: Hold::Parked, ..options.clone() };
        for file in &mut state.files {
            options.updated_files.push(file.path.clone());
            file.view.as_ref().inspect(|view| view.leave_out(&file.path, &mut options));
            file.is_in_use = false;
        }
        let (began, spent) = (Instant::now(), thread_time());
        CAPTURED.store(state, SeqCst);
        let outcome = take(&options);
        CAPTURED.store(ptr::null_mut(), SeqCst);
        if outcome.is_ok() && state.life == incarnation() {
            let cost = thread_time().saturating_sub(spent);
            state.least_period = (cost * COST_RATIO).max(began.elapsed() * LENGTH_RATIO);
            state.paused_at = Some(began);
            state.keep(|it| it.is_in_use || it.view.is_some());
        }
        outcome
    })
}

fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// While the children are stopped.
pub fn note_pause(may_store_to: &dyn Fn(u64) -> bool) {
    // SAFETY: this very thread holds the state's lock, further up its stack, and makes no use of it until this returns.
    let Some(state) = (unsafe { CAPTURED.load(SeqCst).as_mut() }) else { return };
    let mut has_changed = false;
    for file in &mut state.files {
        let is_awaited = state.permit.as_ref().is_some_and(|it| it.aliases.contains(&file.alias.address));
        file.is_in_use = is_awaited || file.view.is_some() || may_store_to(file.inode);
        has_changed |= file.is_in_use && file.renew_twin();
    }
    if !has_views() {
        let period = if has_changed { LEAST_PERIOD } else { (2 * state.period).min(MAX_PERIOD) };
        state.period = period.max(state.least_period);
    }
}

/// The files that the next output snapshot is to hold in place.
pub fn paths(has_retries: bool) -> Vec<OsString> {
    MAY_BE_KILLED.store(has_retries, SeqCst);
    let list =
        |state: &mut State| (state.follow_names(), state.files.iter().map(|it| it.path.clone().into()).collect()).1;
    if has_any() { with_state(list) } else { Vec::new() }
}

/// The worker has been given a result or a call. It may tell a child of that, or of what another process has stored.
pub fn pass_input() {
    if has_any() && with_state(|state| state.files.iter().any(|it| it.twin.is_some())) {
        output_snapshots::without_interpreter(views::await_end);
        cover();
    }
}

/// The same, unless the engine has asked for it, as it does in the middle of an output snapshot.
pub fn pass_result() {
    (has_any() && InputLog::of_this_thread().is_some() && !output_snapshots::is_unrecorded()).then(pass_input);
}

fn cover() {
    if output_snapshots::has_begun() {
        let _covering = held::Covering::begin();
        output_snapshots::without_interpreter(|| held::take_output_snapshot(None));
    }
}

fn serve() {
    protected::begin_thread();
    loop {
        let rest = with_state(|state| match state.paused_at {
            _ if state.life != incarnation() || state.files.is_empty() => LEAST_PERIOD,
            _ if has_views() => state.follow_views(),
            paused_at => paused_at.map_or(LEAST_PERIOD, |it| state.period.saturating_sub(it.elapsed())),
        });
        (has_views() && with_state(|state| state.stopwatch.take_notable())).then(repeats::tell_of_catching_up);
        has_views().then(views::refuse_contested);
        if rest.is_zero() {
            with_state(|state| state.paused_at = Some(Instant::now()));
            cover();
        }
        if HAS_ANY.load(SeqCst) { thread::park_timeout(rest) } else { thread::park() }
    }
}

pub fn end_task() {
    if has_any() {
        with_state(|state| {
            state.end_views();
            state.keep(|_| false);
            (state.permit, state.period, state.paused_at) = (None, LEAST_PERIOD, None);
        });
    }
}
