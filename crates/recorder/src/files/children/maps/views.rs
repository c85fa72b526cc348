//! A *view* is shared memory that a restored tree has in the place of a file, and that begins as its twin.
//!
//! A byte that is otherwise in the file is *in doubt*: it is the lost attempt's, or another process's. Each byte that
//! the tree changes goes to the file, and is then in doubt no more. The tree has the file again once none is, or once
//! it has got further than the lost attempt can have.
//!
//! But it may have been waiting for one of them, so a tree that lives on is first *shown* the rest for as long again. If
//! it then changes any, that may have been its own all along, and the step raises.

use std::os::fd::{AsRawFd, IntoRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::fs::{MemfdFlags, fstat, ftruncate, memfd_create};
use upwell_interpose::Syscall;
use upwell_link::supervisor::{Filter, HeldCall};
use upwell_snapshot::remapping::{self, Pass, Replacement};
use upwell_snapshot::{Declined, Options, incarnation};

use super::own_maps::{self, OwnMap};
use super::{MappedFile, PAGE_BYTES, STATE, State, THREAD, has_any, with_state};
use crate::files::calls::{self, ByDescriptor};
use crate::files::stopwatch::Stopwatch;
use crate::files::{opened, output_snapshots, protected, repeats};

const NAME: &str = "/memfd:view-of-map";
const TICK: Duration = Duration::from_millis(1);
const LOOK_GAP: Duration = Duration::from_millis(20);
/// The lost attempt's children ran on for a period, perhaps so many times as fast as these do.
const SPEED_RATIO: u32 = 2;
/// They also ran while its next output snapshot was on its way, and until the lease of a node that was cut off had run
/// out.
const MARGIN: Duration = Duration::from_secs(5);
const MAX_PAUSES: u32 = 100;

static HAS_VIEWS: AtomicBool = AtomicBool::new(false);

pub struct View {
    memory: OwnMap,
    descriptor: RawFd,
    pub inode: u64,
    name: String,
    /// The places of the pages that were in doubt at the last look.
    in_doubt: Vec<usize>,
}

fn descendants() -> Vec<i32> {
    let (mut found, mut next) = ([vec![std::process::id() as i32], upwell_link::leftovers::orphans()].concat(), 0);
    while let Some(parent) = found.get(next).copied() {
        found.extend(upwell_proc::children(parent));
        next += 1;
    }
    found.split_off(1)
}

/// Whether any descendant shares a file that has one of these inodes.
pub fn has_any_of(inodes: &[u64]) -> bool {
    upwell_interpose::exempt(|| descendants().into_iter().flat_map(own_maps::inodes_in).any(|it| inodes.contains(&it)))
}

/// The tree cannot go on without this pause. If none can be had, the work item is recovered again.
fn insist<T>(mut pause: impl FnMut() -> Result<T, Declined>) -> T {
    let mut outcomes = (0..MAX_PAUSES).map(|_| pause().inspect_err(|_| thread::sleep(LOOK_GAP)));
    match outcomes.find(Result::is_ok).unwrap_or_else(pause) {
        Ok(outcome) => return outcome,
        Err(error) => eprintln!("a restored worker could not give its child processes their maps: {error}"),
    }
    crate::traps::exit_now(1)
}

impl View {
    /// None if nothing is in doubt.
    fn of(twin: &[u8], alias: &OwnMap, size_bytes: u64, has_suspects: bool) -> io::Result<Option<Self>> {
        let pages = || twin.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES));
        let in_doubt = Vec::from_iter(pages().filter(|(page, at)| *page != alias.page_at(*at)).map(|(_, at)| at));
        if in_doubt.is_empty() && !has_suspects {
            return Ok(None);
        }
        let name = format!("{NAME}-{:x}", alias.address);
        let file = memfd_create(name.trim_start_matches("/memfd:"), MemfdFlags::CLOEXEC)?;
        let file = rustix::io::fcntl_dupfd_cloexec(file, crate::files::children::LEAST_DESCRIPTOR)?;
        ftruncate(&file, size_bytes.max(twin.len() as u64))?;
        let (inode, memory) = (fstat(&file)?.st_ino, OwnMap::of(file.as_raw_fd(), twin.len(), true)?);
        pages().filter(|(page, _)| *page != [0; PAGE_BYTES]).for_each(|(page, at)| memory.write(at, page));
        Ok(Some(View { memory, descriptor: file.into_raw_fd(), inode, name, in_doubt }))
    }

    fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.descriptor).into()
    }

    /// Makes a child's call for its file.
    pub fn map_for(&self, call: &HeldCall) -> Option<usize> {
        let path = self.path();
        remapping::map_in(call.thread, &path, call.arguments, Pass(Filter::PASS)).ok()
    }

    /// An output snapshot has the twin for it.
    pub fn leave_out(&self, path: &Path, options: &mut Options) {
        options.stand_ins.push((format!("{} (deleted)", self.name).into(), path.into()));
        options.leave_mappings.push(NAME.into());
        options.leave_descriptors.push(self.descriptor);
    }
}

impl MappedFile {
    /// Gives the file what the tree has changed, and returns whether there was any. It does not allocate.
    pub(super) fn publish(&mut self) -> bool {
        let (Some(view), Some(twin), mut has_changed) = (&self.view, &mut self.twin, false) else { return false };
        for (twin, at) in twin.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            let page = view.memory.page_at(at);
            let is_suspect = |byte: usize| self.suspects.get(&at).is_some_and(|it| it[byte]);
            self.is_contested |= *twin != page && (0..PAGE_BYTES).any(|it| twin[it] != page[it] && is_suspect(it));
            if *twin != page && !self.is_contested {
                protected::await_lease();
                let mut start = 0;
                while let Some(first) = (start..PAGE_BYTES).find(|it| twin[*it] != page[*it]) {
                    start = (first..PAGE_BYTES).find(|it| twin[*it] == page[*it]).unwrap_or(PAGE_BYTES);
                    self.alias.write(at + first, &page[first..start]);
                }
                twin.copy_from_slice(&page);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Gives the view what else has changed in the file.
    fn show_others_stores(&mut self, are_suspect: bool) {
        let (Some(view), Some(twin)) = (&mut self.view, &mut self.twin) else { return };
        for (twin, at) in twin.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            let page = self.alias.page_at(at);
            for byte in (0..if *twin == page { 0 } else { PAGE_BYTES }).filter(|it| twin[*it] != page[*it]) {
                view.memory.write(at + byte, &page[byte..=byte]);
                if are_suspect && view.in_doubt.binary_search(&at).is_ok() {
                    self.suspects.entry(at).or_insert_with(|| vec![false; PAGE_BYTES])[byte] = true;
                }
            }
            (*twin != page).then(|| twin.copy_from_slice(&page));
        }
    }

    fn put_back(&mut self) {
        let pages = self.twin.iter().flat_map(|it| it.chunks(PAGE_BYTES)).zip((0..).step_by(PAGE_BYTES));
        pages.filter(|(page, at)| *page != self.alias.page_at(*at)).for_each(|(page, at)| self.alias.write(at, page));
        self.modified = self.date();
    }

    fn count_bytes_in_doubt(&mut self) -> usize {
        let (Some(view), Some(twin), mut count) = (&mut self.view, &self.twin, 0) else { return 0 };
        view.in_doubt.retain(|at| {
            let differing =
                twin[*at..].iter().zip(self.alias.page_at(*at)).filter(|(one, other)| *one != other).count();
            count += differing;
            differing > 0
        });
        count
    }
}

impl State {
    /// Returns how long it may be until the next time.
    pub(super) fn follow_views(&mut self) -> Duration {
        let began = Instant::now();
        self.files.iter_mut().for_each(|it| _ = it.publish());
        if self.files.iter().any(|it| it.is_contested) {
            return TICK;
        }
        if self.is_shown_all {
            self.files.iter_mut().for_each(|it| it.show_others_stores(false));
        } else {
            let bytes_in_doubt = self.files.iter_mut().map(MappedFile::count_bytes_in_doubt).sum();
            if bytes_in_doubt < self.progress.0 {
                self.progress = (bytes_in_doubt, Duration::ZERO);
            }
        }
        let is_explained = self.progress.0 == 0 && self.files.iter().all(|it| it.suspects.is_empty());
        if is_explained || (self.stopwatch.since_lap() > LOOK_GAP && self.has_overtaken_lost_attempt()) {
            self.end_views();
        }
        TICK.max(began.elapsed() / 4)
    }

    fn has_overtaken_lost_attempt(&mut self) -> bool {
        let is_view = |inode| self.files.iter().flat_map(|it| &it.view).any(|it| it.inode == inode);
        let mut viewers = descendants();
        viewers.retain(|it| own_maps::inodes_in(*it).any(is_view));
        let have_ended = viewers.is_empty() && self.permit.is_none() && !protected::may_be_storing();
        viewers.push(std::process::id() as i32);
        self.progress.1 += self.stopwatch.lap(&viewers);
        let is_time_up = self.progress.1 > self.period * SPEED_RATIO + MARGIN;
        if is_time_up && !std::mem::replace(&mut self.is_shown_all, true) {
            self.files.iter_mut().for_each(|it| it.show_others_stores(true));
            self.progress.1 = Duration::ZERO;
            return false;
        }
        // Its last stores may have come since the last look.
        (have_ended || is_time_up) && !self.files.iter_mut().any(|it| (it.publish(), it.is_contested).1)
    }

    pub(super) fn end_views(&mut self) {
        if has_views() {
            self.follow_names();
            let back = |it: &MappedFile| {
                let from = it.view.as_ref()?.memory.address;
                Some(Replacement { from, to: it.alias.address, path: it.path.clone() })
            };
            let replacements = Vec::from_iter(self.files.iter().filter(|it| it.path.is_file()).filter_map(back));
            let files = &mut self.files;
            insist(|| {
                remapping::remap(&replacements, Pass(Filter::PASS), || files.iter_mut().for_each(|it| _ = it.publish()))
            });
            self.files.iter_mut().for_each(|it| (it.view, it.suspects) = Default::default());
            HAS_VIEWS.store(false, SeqCst);
        }
    }
}

pub fn has_views() -> bool {
    HAS_VIEWS.load(SeqCst)
}

pub fn await_end() {
    while has_views() {
        thread::sleep(TICK);
    }
}

/// In a restored process, whose children have yet to run. The files that were `rebuilt` lack what any attempt has
/// stored since they were copied.
pub fn go_on(rebuilt: &[PathBuf]) -> io::Result<()> {
    if !super::HAS_ANY.load(SeqCst) {
        return Ok(());
    }
    let changed = with_state(|state| {
        state.files.retain(|it| it.is_in_use);
        for file in &mut state.files {
            file.view = None;
            rebuilt.contains(&file.path).then(|| file.put_back());
        }
        state.follow_names();
        let changed = state.files.iter().filter(|it| it.twin.is_none() && it.modified != it.date());
        Vec::from_iter(changed.map(|it| it.path.clone()))
    });
    if changed.is_empty() {
        return show_views();
    }
    // The answer may have to wait for an output snapshot, which is for the calling thread to take.
    let refuse = move || {
        protected::begin_thread();
        changed.iter().for_each(|path| repeats::refuse_stores(path, "its child processes"));
        output_snapshots::end_if_orphaned();
        show_views()
    };
    thread::Builder::new().name("upwell-maps".into()).spawn(refuse).map(drop)
}

/// And lets the children run.
fn show_views() -> io::Result<()> {
    with_state(|state| {
        let mut replacements = Vec::new();
        for file in &mut state.files {
            let Some(twin) = &file.twin else { continue };
            file.view = View::of(twin, &file.alias, file.path.metadata()?.len(), !file.suspects.is_empty())?;
            let forth =
                |view: &View| Replacement { from: file.alias.address, to: view.memory.address, path: view.path() };
            replacements.extend(file.view.as_ref().map(forth));
        }
        for process in descendants() {
            let inodes = Vec::from_iter(own_maps::inodes_in(process));
            state.files.iter().filter(|it| inodes.contains(&it.inode)).for_each(|it| it.fence(process));
        }
        insist(|| remapping::remap(&replacements, Pass(Filter::PASS), || ()));
        (state.progress, state.stopwatch, state.is_shown_all) = ((usize::MAX, Duration::ZERO), Stopwatch::new(), false);
        (state.life, state.paused_at) = (incarnation(), Some(Instant::now()));
        HAS_VIEWS.store(!replacements.is_empty(), SeqCst);
        io::Result::Ok(())
    })?;
    has_views().then(protected::prepare);
    THREAD.get().inspect(|it| it.unpark());
    Ok(())
}

/// A step that goes on regardless has its stores published.
pub fn refuse_contested() {
    let contested =
        |state: &mut State| Vec::from_iter(state.files.iter().filter(|it| it.is_contested).map(|it| it.path.clone()));
    for path in with_state(contested) {
        repeats::refuse_stores(&path, "its child processes");
        let forget = |it: &mut MappedFile| (it.is_contested, it.suspects) = Default::default();
        with_state(|state| state.files.iter_mut().filter(|it| it.path == path).for_each(forget));
    }
}

/// Ahead of what may show another process the files.
pub fn publish() {
    if has_views() && has_any() {
        with_state(|state| state.files.iter_mut().for_each(|it| _ = it.publish()));
        refuse_contested();
        with_state(|state| state.files.iter_mut().for_each(|it| (it.publish(), it.sync()).1));
    }
}

/// No view shows in what the worker reads by a descriptor, nor in a new map. This may not allocate, nor wait for long.
pub fn go_ahead_of(call: &Syscall) -> Option<()> {
    const MAX_TICKS: u32 = 2000;
    has_views().then_some(())?;
    let is_read = calls::by_descriptor(call) == ByDescriptor::Read;
    let descriptor =
        if call.number == libc::SYS_mmap { call.arguments[4] } else { is_read.then_some(call.arguments[0])? };
    let status = fstat(opened::borrow(RawFd::try_from(descriptor).ok()?)).ok()?;
    (status.st_mode & libc::S_IFMT == libc::S_IFREG && status.st_size > 0).then_some(())?;
    let mut state = (0..MAX_TICKS).find_map(|_| STATE.try_lock().or_else(|| (thread::sleep(TICK), None).1))?;
    (state.life == incarnation()).then_some(())?;
    state.files.iter_mut().find(|it| it.inode == status.st_ino).map(|it| _ = it.publish())
}
