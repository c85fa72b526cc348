//! Records the environment variables that a step reads, since a node that replays it may have others.
//!
//! Only the first read of each is logged. A replay is shown that value until its step ends, or sets the variable.

use std::ffi::{CStr, CString};
use std::sync::LazyLock;

use parking_lot::Mutex;
use pyo3::types::{PyDict, PyTuple, PyType};
use pyo3::{ffi, intern, prelude::*};
use upwell_client::{Recorder, Site};
use upwell_protocol::{Map, TaskId};

use super::recorder;

/// By these a process finds its node and its devices, so a replay must have the present ones.
const ASSIGNED: [&[u8]; 4] =
    [b"UPWELL_SOCKET", b"UPWELL_NODE_ADDRESS", b"UPWELL_NODE_KEY_FILE", b"CUDA_VISIBLE_DEVICES"];

/// `None` if it was not set. Native code may keep the string for good.
type Value = Option<&'static CStr>;
type ByStep = Map<Option<TaskId>, Value>;

/// What earlier attempts read, by name, where this process has something else.
static FORMER: LazyLock<Mutex<Map<Vec<u8>, ByStep>>> = LazyLock::new(Mutex::default);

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
    let entry = present.map(|value| [value, b"\0"].concat()).unwrap_or_default();
    if let Some(past) = recorder.recall_or_record_aside(site_of(name), &entry).filter(|past| *past != entry) {
        let value = CString::from_vec_with_nul(past.into()).ok().map(|it| &*Box::leak(it.into_boxed_c_str()));
        let step = step_of(recorder);
        FORMER.lock().entry(name.into()).or_default().insert(step, value);
    }
}

fn former(name: &[u8]) -> Option<Value> {
    FORMER.lock().contains_key(name).then_some(())?;
    let step = step_of(recorder().filter(|it| it.is_recording())?);
    FORMER.lock().get(name)?.get(&step).copied()
}

unsafe extern "C" fn look_up(table: *mut ffi::PyObject, name: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: Python calls a slot with its lock held, and with living objects.
    let [table, name] = [table, name].map(|it| unsafe { Bound::from_borrowed_ptr(Python::assume_attached(), it) });
    let py = table.py();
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
        former(name).map_or(present, |value| value.map(CStr::to_bytes))
    }

    #[staticmethod]
    fn note_change(name: &[u8], is_programs: bool) {
        recorder().filter(|_| is_programs).map(|it| it.is_first_at(site_of(name)));
        FORMER.lock().remove(name);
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
