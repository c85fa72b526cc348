//! Records the address in a default `repr`, so that a replay makes the same text, and the same hash of that.
//!
//! An object keeps the one that it has shown. That is its own, unless it has been through a replay.

use std::ffi::{CStr, c_void};
use std::sync::OnceLock;

use pyo3::{ffi, prelude::*};
use upwell_interpose::{Exemption, Global};
use upwell_protocol::{Map, Set};

use super::identities::{block_of, site_of_object, watch_block};
use super::recorder;
use crate::nondeterminism::exemptions;

const ALIGNMENT_BYTES: usize = 16;

#[derive(Default)]
struct Shown {
    by_block: Map<usize, usize>,
    /// No two living objects show the same.
    taken: Set<usize>,
}

static SHOWN: Global<Shown> = Global::new(Default::default);
static OF_OBJECTS: OnceLock<ffi::reprfunc> = OnceLock::new();
static OF_FUNCTIONS: OnceLock<ffi::reprfunc> = OnceLock::new();

/// For `object`, for functions, and for the classes that are made from now on. After `number_plain_objects`.
pub fn record_reprs(py: Python) -> PyResult<()> {
    unsafe extern "C" fn of_object(object: *mut ffi::PyObject) -> *mut ffi::PyObject {
        // SAFETY: Python calls a slot with its lock held, and with a living object.
        unsafe { repr(object, &OF_OBJECTS) }
    }
    unsafe extern "C" fn of_function(function: *mut ffi::PyObject) -> *mut ffi::PyObject {
        // SAFETY: as above.
        unsafe { repr(function, &OF_FUNCTIONS) }
    }
    let classes: [(_, _, ffi::reprfunc); 2] = [
        (py.get_type::<PyAny>().into_any(), &OF_OBJECTS, of_object),
        (py.import("types")?.getattr("FunctionType")?, &OF_FUNCTIONS, of_function),
    ];
    for (class, original, own) in classes {
        let wrapper = class.getattr("__dict__")?.get_item("__repr__")?.as_ptr().cast::<ffi::PyWrapperDescrObject>();
        // SAFETY: that is a slot's wrapper, and the interpreter's lock is held. The slot is only wrapped.
        unsafe {
            let slot = &mut (*class.as_ptr().cast::<ffi::PyTypeObject>()).tp_repr;
            if slot.is_some_and(|it| original.set(it).is_ok()) {
                (*slot, (*wrapper).d_wrapped) = (Some(own), own as *mut c_void);
            }
        }
    }
    Ok(())
}

/// Its memory is being freed. Returns whether it had shown one.
pub fn forget(block: usize) -> bool {
    let mut shown = SHOWN.lock();
    shown.by_block.remove(&block).inspect(|address| _ = shown.taken.remove(address)).is_some()
}

unsafe fn repr(object: *mut ffi::PyObject, original: &OnceLock<ffi::reprfunc>) -> *mut ffi::PyObject {
    // SAFETY: as for a slot. The original returns a new string, or null.
    unsafe {
        let spell = || original.get().expect("it is kept first")(object);
        let class = ffi::Py_TYPE(object);
        let frees: [ffi::freefunc; 2] = [ffi::PyObject_Free, ffi::PyObject_GC_Del];
        // Nothing would say when any other has gone.
        if !frees.iter().any(|it| (*class).tp_free.map(|own| own as usize) == Some(*it as usize)) {
            return spell();
        }
        let (py, text) = (Python::assume_attached(), exemptions::with(Exemption::Inputs, spell));
        if text.is_null() {
            return text;
        }
        let shown = address_to_show(py, object as usize, block_of(object), CStr::from_ptr((*class).tp_name));
        if shown == object as usize {
            return text;
        }
        let ends = (format!("{:#x}>", object as usize), format!("{shown:#x}>"));
        let text = Bound::from_owned_ptr(py, text);
        text.call_method1("replace", ends).unwrap_or(text).into_ptr()
    }
}

fn address_to_show(py: Python, own: usize, block: usize, class: &CStr) -> usize {
    let input_log = recorder().filter(|it| it.is_recording()).and_then(|it| Some((it, site_of_object(py, class)?)));
    let past =
        input_log.and_then(|(recorder, site)| recorder.recall(site)?[..].try_into().ok().map(usize::from_le_bytes));
    let address = {
        let mut shown = SHOWN.lock();
        if let Some(known) = shown.by_block.get(&block) {
            *known
        } else {
            let free = (past.unwrap_or(own)..).step_by(ALIGNMENT_BYTES).find(|it| !shown.taken.contains(it));
            let address = free.expect("there is no end to them");
            shown.by_block.insert(block, address);
            shown.taken.insert(address);
            watch_block(block);
            address
        }
    };
    if let (Some((recorder, site)), None) = (input_log, past) {
        recorder.record(site, &address.to_le_bytes());
    }
    address
}
