//! Records the environment variables that a step reads, since a node that replays it may have others.
//!
//! Only the first read of each is logged. A replay is shown that value until its step ends, or sets the variable.
//! A node's credential is not recorded, since the work must go on with one that is valid.

use std::ffi::{CStr, CString, OsStr};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use pyo3::types::{PyBytes, PyDict, PyTuple, PyType};
use pyo3::{ffi, intern, prelude::*};
use upwell_client::{Recorder, Site, TaskContext, span};
use upwell_interpose::{Global, exempt};
use upwell_protocol::session::Warning;
use upwell_protocol::{Map, Set, TaskId};

use super::recorder;
use super::variable_entries::{self as entries, Past};

/// By these a process finds its node and its devices, so a replay must have the present ones.
const ASSIGNED: [&[u8]; 4] =
    [b"UPWELL_SOCKET", b"UPWELL_NODE_ADDRESS", b"UPWELL_NODE_KEY_FILE", b"CUDA_VISIBLE_DEVICES"];
const SCRATCH_WORDS: [&[u8]; 6] = [b"TMP", b"TEMP", b"TMPDIR", b"TEMPDIR", b"SCRATCH", b"JOBFS"];
const MAX_STAGED: usize = 10_000;

/// `None` if it was not set. Native code may keep the string for good.
type Value = Option<&'static CStr>;
type ByStep = Map<Option<TaskId>, Value>;

/// What earlier attempts read, by name, where this process has something else.
static FORMER: Global<Map<Vec<u8>, ByStep>> = Global::new(Default::default);
static SET_BY_PROGRAM: Global<Set<Vec<u8>>> = Global::new(Default::default);
/// The names that the program has looked up in the latest span to do so, and of which it was shown the present values.
/// To look one up again is no news.
static SETTLED: Global<(u64, Set<Vec<u8>>)> = Global::new(Default::default);

fn site_of(name: &[u8]) -> Site {
    Site::of(&("variable", name))
}

fn step_of(recorder: Recorder) -> Option<TaskId> {
    recorder.reader().map(|(step, _)| step)
}

fn note_read(name: &[u8], present: Option<&[u8]>) {
    let Some(recorder) = recorder().filter(|it| !ASSIGNED.contains(&name) && it.is_first_at(site_of(name))) else {
        return;
    };
    let is_nodes_credential = entries::is_credential(name) && !SET_BY_PROGRAM.lock().contains(name);
    let entry = if is_nodes_credential { vec![entries::LEFT_OUT] } else { exempt(|| entries::encode(name, present)) };
    let Some(past) = recorder.recall_or_record_aside(site_of(name), &entry).filter(|past| *past != entry) else {
        return;
    };
    match exempt(|| entries::compare(&past, present)) {
        Past::Same => {}
        Past::Other(Some(value)) if !exempt(|| keep_usable(name, &value, present, recorder.is_finished())) => {}
        Past::Other(value) => {
            let value = value.and_then(|it| CString::new(it).ok()).map(|it| &*Box::leak(it.into_boxed_c_str()));
            let step = step_of(recorder);
            FORMER.lock().entry(name.into()).or_default().insert(step, value);
        }
        Past::Lost => report_loss(recorder, &String::from_utf8_lossy(name)),
    }
}

/// Whether the step can go on with its former value, which may be a path that only another machine has.
///
/// A scratch folder is made again, with links to what has been staged in this machine's.
fn keep_usable(name: &[u8], former: &[u8], present: Option<&[u8]>, is_finished: bool) -> bool {
    let [former, present] = [former, present.unwrap_or_default()].map(|it| Path::new(OsStr::from_bytes(it)));
    if !(former.is_absolute() && present.is_absolute() && present.exists()) || former.exists() {
        return true;
    }
    let is_made = is_scratch(name)
        && present.is_dir()
        && fs::DirBuilder::new().recursive(true).mode(0o700).create(former).is_ok();
    for staged in fs::read_dir(present).into_iter().filter(|_| is_made).flatten().flatten().take(MAX_STAGED) {
        _ = std::os::unix::fs::symlink(staged.path(), former.join(staged.file_name()));
    }
    is_made || is_finished
}

fn is_scratch(name: &[u8]) -> bool {
    name.split(|byte| *byte == b'_').any(|word| SCRATCH_WORDS.contains(&word))
}

fn report_loss(recorder: Recorder, name: &str) {
    let Some((session, driver)) = recorder.0.zip(recorder.driver()) else { return };
    let text = format!(
        "The environment variable {name} has changed, and work that had read it is replayed with the new value. The \
         old one was encrypted in case it was a secret, and every node has been down since."
    );
    _ = session.warn_once(driver, Warning { key: format!("variable:{name}"), text });
    _ = TaskContext(session).report_read_afresh();
}

fn former(name: &[u8]) -> Option<Value> {
    FORMER.lock().get(name).filter(|it| !it.is_empty())?;
    let step = step_of(recorder().filter(|it| it.is_recording())?);
    FORMER.lock().get(name)?.get(&step).copied()
}

unsafe extern "C" fn look_up(table: *mut ffi::PyObject, name: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: Python calls a slot with its lock held, and with living objects.
    let [table, name] = [table, name].map(|it| unsafe { Bound::from_borrowed_ptr(Python::assume_attached(), it) });
    let py = table.py();
    let is_settled = |(span, names): &(u64, Set<Vec<u8>>)| {
        *span == span::current() && name.cast_exact::<PyBytes>().is_ok_and(|it| names.contains(it.as_bytes()))
    };
    if SETTLED.try_lock().is_some_and(|it| is_settled(&it)) {
        // SAFETY: a dict has that slot, and the table is one.
        let value =
            unsafe { (*ffi::PyDict_Type.tp_as_mapping).mp_subscript.unwrap_unchecked()(table.as_ptr(), name.as_ptr()) };
        (!value.is_null()).then(upwell_interpose::note_secret);
        return value;
    }
    let call = || crate::host::call_or_stay(&table.getattr(intern!(py, "look_up"))?, &PyTuple::new(py, [name])?, None);
    call().map_err(|error| error.restore(py)).map_or(std::ptr::null_mut(), Bound::into_ptr)
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Variables;

#[pymethods]
impl Variables {
    #[staticmethod]
    fn divert_lookups(table: &Bound<PyType>) -> PyResult<()> {
        assert!(table.is_subclass_of::<PyDict>()?);
        // SAFETY: such a class has the slots of a mapping, and the interpreter's lock is held.
        unsafe { (*(*table.as_type_ptr()).tp_as_mapping).mp_subscript = Some(look_up) };
        Ok(())
    }

    #[staticmethod]
    fn read<'a>(name: &[u8], present: Option<&'a [u8]>, is_input: bool) -> Option<&'a [u8]> {
        is_input.then(|| note_read(name, present));
        present.is_some().then(upwell_interpose::note_secret);
        former(name).map_or(present, |value| value.map(CStr::to_bytes))
    }

    #[staticmethod]
    fn is_scratch(name: &[u8]) -> bool {
        is_scratch(name)
    }

    #[staticmethod]
    fn keep_usable(name: &[u8], former: &[u8], present: &[u8]) -> bool {
        exempt(|| keep_usable(name, former, Some(present), false))
    }

    #[staticmethod]
    fn settle(name: &[u8]) {
        let Some(mut settled) = SETTLED.try_lock() else { return };
        if std::mem::replace(&mut settled.0, span::current()) != span::current() {
            settled.1.clear();
        }
        settled.1.insert(name.into());
    }

    #[staticmethod]
    fn unsettle() {
        SETTLED.lock().1.clear();
    }

    #[staticmethod]
    fn has_shown_former() -> bool {
        !FORMER.lock().is_empty()
    }

    #[staticmethod]
    fn note_change(name: &[u8], is_programs: bool) {
        Self::unsettle();
        recorder().filter(|_| is_programs).map(|it| it.is_first_at(site_of(name)));
        (is_programs && entries::is_credential(name)).then(|| SET_BY_PROGRAM.lock().insert(name.into()));
        FORMER.lock().get_mut(name).map(ByStep::clear);
    }
}

#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
pub mod native {
    use std::ffi::{CStr, c_char};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    pub static GETENV: AtomicUsize = AtomicUsize::new(0);

    #[unsafe(naked)]
    pub extern "C" fn getenv() {
        std::arch::naked_asm!("mov rsi, [rsp]", "jmp {}", sym read)
    }

    unsafe extern "C" fn read(name: *const c_char, caller: usize) -> *const c_char {
        // SAFETY: that is the C library's function, and this is its argument. It returns a C string or null.
        unsafe {
            let real =
                std::mem::transmute::<usize, extern "C" fn(*const c_char) -> *const c_char>(GETENV.load(Relaxed));
            let present = real(name);
            if !upwell_interpose::is_recorded_caller(caller) {
                return present;
            }
            upwell_interpose::exempt(|| {
                let name = CStr::from_ptr(name).to_bytes();
                super::note_read(name, (!present.is_null()).then(|| CStr::from_ptr(present).to_bytes()));
                super::former(name).map_or(present, |value| value.map_or(std::ptr::null(), CStr::as_ptr))
            })
        }
    }
}
