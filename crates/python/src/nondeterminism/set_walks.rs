//! Notices that the user's code walks a set whose order rests on addresses. Most objects are hashed by a number
//! instead, but not those that the worker had before its first step, such as built-in classes and functions.

use std::sync::OnceLock;

use pyo3::types::PySet;
use pyo3::{ffi, prelude::*};

use crate::inputs::{Hashing, hashing_of};

/// A loop may take one member at a time from a large set, so only the next ones are looked at.
const MAX_SLOTS: usize = 256;
const MAX_MEMBERS: usize = 16;

static ITER: OnceLock<ffi::getiterfunc> = OnceLock::new();
static POP: OnceLock<ffi::PyCFunction> = OnceLock::new();

pub fn watch(py: Python) -> PyResult<()> {
    let method = py.get_type::<PySet>().getattr("pop")?.as_ptr().cast::<ffi::PyMethodDescrObject>();
    // SAFETY: that is a method of no arguments, and the interpreter's lock is held. It and the slots are only wrapped.
    unsafe {
        let definition = &mut (*method).d_method;
        if POP.set((**definition).ml_meth.PyCFunction).is_ok() {
            let ml_meth = ffi::PyMethodDefPointer { PyCFunction: pop };
            *definition = Box::leak(Box::new(ffi::PyMethodDef { ml_meth, ..**definition }));
            ITER.get_or_init(|| ffi::PySet_Type.tp_iter.expect("a set can be walked"));
            ffi::PySet_Type.tp_iter = Some(iter);
            ffi::PyFrozenSet_Type.tp_iter = Some(iter);
        }
    }
    Ok(())
}

// SAFETY, for all that follow: Python calls a slot or a method with its lock held, and with a living set.

unsafe extern "C" fn iter(set: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: as above.
    unsafe {
        look_at(set);
        ITER.get().expect("it is kept first")(set)
    }
}

unsafe extern "C" fn pop(set: *mut ffi::PyObject, none: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: as above.
    unsafe {
        look_at(set);
        POP.get().expect("it is kept first")(set, none)
    }
}

unsafe fn look_at(set: *mut ffi::PyObject) {
    // SAFETY: as above. No Python code runs while the members are borrowed.
    let (py, hashing) = unsafe {
        let members = crate::sets::next_members(set.cast(), MAX_SLOTS).take(MAX_MEMBERS);
        (Python::assume_attached(), members.map(|it| hashing_of(it)).max().filter(|_| ffi::PySet_Size(set) > 1))
    };
    match hashing {
        None | Some(Hashing::Repeatable) => {}
        _ if !super::ids::is_users_frame(py) => {}
        Some(Hashing::ByFixedAddress) => super::note_fixed_addresses(),
        Some(Hashing::ByAddress) => super::note_as_draw(),
    }
}
