//! Notices that the user's code walks a set whose order rests on addresses. Most objects are hashed by a number
//! instead, but not those that the worker had before its first step, such as built-in classes and functions.

use std::sync::OnceLock;

use pyo3::types::{PyDict, PySet};
use pyo3::{ffi, prelude::*};

use crate::inputs::hashing_of;

/// A loop may take one member at a time from a large set, so only the next ones are looked at.
const MAX_SLOTS: usize = 256;
const MAX_MEMBERS: usize = 16;

static ITER: OnceLock<ffi::getiterfunc> = OnceLock::new();
static POP: OnceLock<ffi::PyCFunction> = OnceLock::new();
static FROM_KEYS: OnceLock<ffi::PyCFunctionFast> = OnceLock::new();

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
    watch_from_keys(py)
}

/// It reads a set's table directly.
fn watch_from_keys(py: Python) -> PyResult<()> {
    let method = py.get_type::<PyDict>().getattr("__dict__")?.get_item("fromkeys")?;
    // SAFETY: that is a class method with this signature, and the interpreter's lock is held. It is only wrapped.
    unsafe {
        let definition = &mut (*method.as_ptr().cast::<ffi::PyMethodDescrObject>()).d_method;
        assert_eq!((**definition).ml_flags, ffi::METH_FASTCALL | ffi::METH_CLASS);
        if FROM_KEYS.set((**definition).ml_meth.PyCFunctionFast).is_ok() {
            let ml_meth = ffi::PyMethodDefPointer { PyCFunctionFast: from_keys };
            *definition = Box::leak(Box::new(ffi::PyMethodDef { ml_meth, ..**definition }));
        }
    }
    Ok(())
}

// SAFETY, for all that follow: Python calls a slot or a method with its lock held, and with a living set.

unsafe extern "C" fn iter(set: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: as above.
    unsafe { after_look_at(set, || ITER.get().expect("it is kept first")(set)) }
}

unsafe extern "C" fn pop(set: *mut ffi::PyObject, none: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: as above.
    unsafe { after_look_at(set, || POP.get().expect("it is kept first")(set, none)) }
}

unsafe extern "C" fn from_keys(
    class: *mut ffi::PyObject,
    args: *mut *mut ffi::PyObject,
    count: ffi::Py_ssize_t,
) -> *mut ffi::PyObject {
    // SAFETY: as above, once the first of so many arguments is known for a set.
    unsafe {
        let walk = || FROM_KEYS.get().expect("it is kept first")(class, args, count);
        if count > 0 && ffi::PyAnySet_Check(*args) != 0 { after_look_at(*args, walk) } else { walk() }
    }
}

unsafe fn after_look_at(set: *mut ffi::PyObject, walk: impl FnOnce() -> *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: as above. No Python code runs while the members are borrowed.
    let (py, hashing) = unsafe {
        let members = crate::sets::next_members(set.cast(), MAX_SLOTS).take(MAX_MEMBERS);
        (Python::assume_attached(), members.map(|it| hashing_of(it)).max().filter(|_| ffi::PySet_Size(set) > 1))
    };
    super::ids::or_raise(py, || {
        hashing.map_or(Ok(()), |hashing| super::ids::note_hashing(py, hashing))?;
        Ok(walk())
    })
}
