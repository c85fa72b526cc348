//! Defers the appends of one descriptor to the node: see `effects/files/node_appends.py`.
//!
//! Once Python has found that one needed nothing else, `os.write` makes the next here, with no Python. That lasts until
//! anything happens that Python would have to look at. Whoever keeps books of appends catches up when it needs them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use upwell_client::Mutex;
use upwell_client::{Entry, Handed, Handover, Recorder, Site, identify, pickle_opcodes as op};
use upwell_interpose::{Exemption, Global, exempt};
use upwell_protocol::TaskId;
use upwell_protocol::appends::FileId;
use upwell_protocol::session::InputStream;

use super::{StepInputStream, recorder};
use crate::files::{self, descriptors};
use crate::host::{Interpreter, OrRaise};
use crate::nondeterminism::{Nondeterminism, exemptions, output_gate, races::Races};
use crate::simple::{HEADER, write_int};
use crate::vectorcall::Arguments;

/// After so many one is waited for, which brings any error to the program...
const MAX_DEFERRED: u32 = 1024;
const MAX_DEFERRED_BYTES: usize = 1 << 20;
/// ...as all are on a disk that may be about to fill...
const LEAST_FREE_BYTES: u64 = 64 << 20;
/// ...which is looked at this often.
const ROOM_LOOK_GAP: Duration = Duration::from_millis(50);
const MAX_JOINED_BYTES: usize = 2 << 10;

/// A permission to do without Python holds only while this is as it was.
static EPOCH: AtomicU64 = AtomicU64::new(1);

// These locks are only held with the interpreter's, and no Python runs meanwhile.
static PERMITTED: Global<BTreeMap<RawFd, Py<AppendRun>>> = Global::new(BTreeMap::new);
/// What has been appended to logs since Python last asked.
static LINES: Global<Vec<Lines>> = Global::new(Vec::new);
static OF_STEP: Global<OfStep> = Global::new(|| OfStep::new(None));

/// Writes that followed one another.
struct Lines {
    run: Py<AppendRun>,
    position: u64,
    bytes: Vec<u8>,
    /// Where one ends and the next begins.
    joints: Vec<usize>,
}

/// The path, the pickle of the disk, the inode, the position, the bytes and the joints.
type Piece<'py> = (OsString, Vec<u8>, u64, u64, Bound<'py, PyBytes>, Vec<usize>);

/// What the latest step has appended with no Python.
struct OfStep {
    step: Option<TaskId>,
    /// By the thread that has taken it.
    count: u64,
    /// The files, until Python begins to follow the step's markers.
    files: Option<Vec<Py<AppendRun>>>,
}

impl OfStep {
    const fn new(step: Option<TaskId>) -> Self {
        OfStep { step, count: 0, files: Some(Vec::new()) }
    }

    fn with<T>(step: TaskId, work: impl FnOnce(&mut Self) -> T) -> T {
        let mut own = OF_STEP.lock();
        let _earlier = (own.step != Some(step)).then(|| std::mem::replace(&mut *own, Self::new(Some(step))));
        work(&mut own)
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct AppendRun {
    descriptor: RawFd,
    path: PathBuf,
    /// As it was opened.
    name: PathBuf,
    /// Those of its entries, and of a step's use of the outside.
    sites: [Site; 2],
    /// The opcodes that make it.
    disk: Vec<u8>,
    inode: u64,
    is_log: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Of the file, if nobody else is appending.
    end: u64,
    credit: u32,
    credit_bytes: usize,
    look_at: Option<Instant>,
    /// As of that many changes to the process's descriptors.
    file: Option<(FileId, Option<u64>)>,
    /// Who made the last that has an entry, and its end.
    last: Option<(TaskId, InputStream, u64)>,
    /// Since Python last asked: of those that have entries, and of those that have none.
    new_bytes: [usize; 2],
    /// The epochs in which those may do without Python.
    permits: [u64; 2],
}

const RECORDED: usize = 0;
const UNRECORDED: usize = 1;

#[pymethods]
impl AppendRun {
    #[new]
    fn new(descriptor: RawFd, paths: [PathBuf; 2], sites: [u64; 2], file: (Vec<u8>, u64, bool), end: u64) -> Self {
        let ([path, name], (disk, inode, is_log)) = (paths, file);
        let state =
            Mutex::new(State { end, credit: MAX_DEFERRED, credit_bytes: MAX_DEFERRED_BYTES, ..State::default() });
        AppendRun { descriptor, path, name, sites: sites.map(Site), disk, inode, is_log, state }
    }

    fn may_defer(&self, size_bytes: usize) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.credit > 0 && state.look_at.is_none_or(|at| at <= now) {
            state.look_at = Some(now + ROOM_LOOK_GAP);
            state.credit *= u32::from(descriptors::free_bytes(self.descriptor).is_ok_and(|it| it >= LEAST_FREE_BYTES));
            state.file = None;
        }
        let changes = upwell_interpose::descriptor_changes();
        if state.credit > 0 && state.file.is_none_or(|(_, known)| known.is_none() || known != changes) {
            let file = exempt(|| identify(self.descriptor)).filter(|it| it.inode == self.inode);
            state.file = file.map(|file| (file, changes));
        }
        let has_credit = state.credit > 0 && state.file.is_some() && size_bytes <= state.credit_bytes;
        // Only the output gate keeps others from missing it.
        has_credit && !upwell_interpose::is_exposed() && !output_gate::has_drawn()
    }

    fn defer(this: &Bound<Self>, data: &[u8], has_marker: Option<bool>) -> PyResult<bool> {
        Self::hand_over(this, data, has_marker, false)
    }

    fn permit(this: &Bound<Self>, has_entry: bool) {
        this.get().state.lock().permits[if has_entry { RECORDED } else { UNRECORDED }] = EPOCH.load(Relaxed);
        PERMITTED.lock().insert(this.get().descriptor, this.clone().unbind());
    }

    #[staticmethod]
    fn revoke_permits() {
        EPOCH.fetch_add(1, Relaxed);
    }

    fn end(this: &Bound<Self>) {
        this.get().state.lock().credit = 0;
        PERMITTED.lock().retain(|_, run| !this.is(run));
    }

    fn take_news(&self) -> (usize, usize, Option<(StepInputStream, u64)>) {
        let mut state = self.state.lock();
        let [logged_bytes, unrecorded_bytes] = std::mem::take(&mut state.new_bytes);
        let last = state.last.filter(|_| logged_bytes > 0).map(|(step, own, end)| (StepInputStream(step, own), end));
        (logged_bytes, unrecorded_bytes, last)
    }

    #[staticmethod]
    fn take_lines(py: Python<'_>) -> Vec<Piece<'_>> {
        let describe = |Lines { run, position, bytes, joints }| {
            let AppendRun { path, disk, inode, .. } = run.get();
            let disk = [&HEADER, &disk[..], &[op::STOP]].concat();
            (path.into(), disk, *inode, position, PyBytes::new(py, &bytes), joints)
        };
        let lines = std::mem::take(&mut *LINES.lock());
        lines.into_iter().map(describe).collect()
    }

    #[staticmethod]
    fn take_files(input_stream: &StepInputStream) -> Vec<OsString> {
        let files = OfStep::with(input_stream.0, |it| it.files.take()).unwrap_or_default();
        (!files.is_empty()).then(Self::revoke_permits);
        files.iter().map(|run| run.get().name.clone().into()).collect()
    }

    #[staticmethod]
    fn count_without_python() -> u64 {
        recorder().and_then(Recorder::reader).map_or(0, |(step, _)| OfStep::with(step, |it| it.count))
    }
}

impl AppendRun {
    /// It has an entry if it is said whether the step `has_marker`. Returns whether it has been deferred.
    fn hand_over(this: &Bound<Self>, data: &[u8], has_marker: Option<bool>, is_first: bool) -> PyResult<bool> {
        let (run, host) = (this.get(), Interpreter::new(this.py()));
        let Some(recorder) = recorder() else { return Ok(false) };
        if has_marker.is_some() {
            files::cover_reads();
            output_gate::prepare_logged_change(Some(&host)).or_raise()?;
        }
        let mut state = run.state.lock();
        let Some((file, _)) = state.file.filter(|_| state.credit > 0) else { return Ok(false) };
        let pickles = has_marker.map(|has_marker| (has_marker, run.entry_of(data), run.fallback_at(state.end)));
        let entry = pickles.as_ref().map(|(has_marker, bytes, fallback)| {
            let first_use = is_first.then_some(run.sites[1]);
            Entry { site: run.sites[0], bytes, fallback, has_marker: *has_marker, first_use }
        });
        let (descriptor, path) = (run.descriptor, run.path.as_os_str().as_bytes());
        let handover = Handover { descriptor, path, bytes: data, entry, will_sync: false, deferred_to: Some(file) };
        if !matches!(exempt(|| recorder.append(&host, handover)).or_raise()?, Handed::Deferred) {
            return Ok(false);
        }
        let position = state.end;
        state.end += data.len() as u64;
        (state.credit, state.credit_bytes) = (state.credit - 1, state.credit_bytes.saturating_sub(data.len()));
        state.new_bytes[usize::from(entry.is_none())] += data.len();
        if entry.is_some() {
            state.last = recorder.reader().map(|(step, own)| (step, own, state.end));
            run.is_log.then(|| note_line(this, position, data));
        }
        Ok(true)
    }

    /// The pickle of a tuple: its size, and the file's disk and inode.
    fn entry_of(&self, data: &[u8]) -> Vec<u8> {
        let mut pickle = Vec::with_capacity(128);
        pickle.extend(HEADER);
        write_int(data.len() as i128, &mut pickle);
        pickle.extend(&self.disk);
        write_int(self.inode.into(), &mut pickle);
        pickle.extend([op::TUPLE3, op::STOP]);
        pickle
    }

    /// That of a list: the disk, and the position from which what is given back may be in the file all the same.
    fn fallback_at(&self, position: u64) -> Vec<u8> {
        let mut pickle = Vec::with_capacity(128);
        pickle.extend(HEADER.iter().chain(&[op::EMPTY_LIST, op::MARK]).chain(&self.disk));
        write_int(position.into(), &mut pickle);
        pickle.extend([op::APPENDS, op::STOP]);
        pickle
    }

    fn is_permitted(&self, kind: usize) -> bool {
        self.state.lock().permits[kind] == EPOCH.load(Relaxed)
    }

    /// As `Handle.write` would, for one that it has permitted. False if that must see to it after all.
    fn append(this: &Bound<Self>, data: &[u8]) -> PyResult<bool> {
        let run = this.get();
        let Some(recorder) = recorder() else { return Ok(false) };
        let Some(((step, input_stream), has_taken_step)) = recorder.reader_with_no_past() else {
            return Ok(run.is_permitted(UNRECORDED) && run.may_defer(data.len()) && Self::defer(this, data, None)?);
        };
        let last = run.state.lock().last.filter(|(last, ..)| *last == step);
        let (is_new_file, is_first) = (last.is_none(), last.is_none_or(|(_, own, _)| own != input_stream));
        let is_permitted =
            || run.is_permitted(RECORDED) && (!is_new_file || OfStep::with(step, |it| it.files.is_some()));
        if !is_permitted() {
            return Ok(false);
        }
        Nondeterminism::look_at_threads(this.py())?;
        if !is_permitted() || Races::has_any() || !run.may_defer(data.len()) {
            return Ok(false);
        }
        if is_first {
            files::await_own_appends();
            files::mapped::note_change(&run.name);
        }
        recorder.note_lasting_change(false);
        if !Self::hand_over(this, data, Some(false), is_first)? {
            return Ok(false);
        }
        OfStep::with(step, |it| {
            it.count += u64::from(has_taken_step);
            it.files.iter_mut().filter(|_| is_new_file).for_each(|files| files.push(this.clone().unbind()));
        });
        Ok(true)
    }
}

fn note_line(run: &Bound<AppendRun>, position: u64, data: &[u8]) {
    let mut lines = LINES.lock();
    let is_before = |it: &&mut Lines| run.is(&it.run) && it.position + it.bytes.len() as u64 == position;
    match lines.last_mut().filter(is_before).filter(|it| it.bytes.len() < MAX_JOINED_BYTES) {
        Some(last) => {
            last.joints.push(last.bytes.len());
            last.bytes.extend(data);
        }
        None => lines.push(Lines { run: run.clone().unbind(), position, bytes: data.to_vec(), joints: Vec::new() }),
    }
}

pub fn end_task() {
    LINES.lock().clear();
}

/// Stands in for `os.write`, unless it gives `None`.
pub fn write(py: Python, arguments: Arguments) -> PyResult<Option<usize>> {
    let Some([descriptor, data]) = arguments.exactly(py) else { return Ok(None) };
    let descriptor = descriptor.cast_exact::<pyo3::types::PyInt>().ok().and_then(|it| it.extract().ok());
    let run = descriptor.and_then(|it| Some(PERMITTED.lock().get(&it)?.bind(py).clone()));
    let (Some(run), Ok(data)) = (run, data.cast_exact::<PyBytes>()) else { return Ok(None) };
    let data = data.as_bytes();
    Ok(exemptions::with(Exemption::All, || AppendRun::append(&run, data))?.then_some(data.len()))
}
