//! Finds the interpreter's objects by their classes. In Python that would be a third of a fork server's start.

use std::collections::hash_map::Entry;
use std::ffi::{c_int, c_void};

use pyo3::{ffi, intern, prelude::*, types::PyType};
use upwell_protocol::{Map, Set};

/// With those that the collector does not track, if anything leads to them. `is_wanted` is asked once for each class.
#[pyfunction]
pub fn find_objects<'py>(is_wanted: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let (mut verdicts, mut wanted) = (Map::default(), Vec::new());
    for object in &all_objects(is_wanted.py())? {
        let verdict = match verdicts.entry(object.get_type_ptr() as usize) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(is_wanted.call1((object.get_type(),))?.is_truthy()?),
        };
        if verdict {
            wanted.push(object.clone());
        }
    }
    Ok(wanted)
}

fn all_objects(py: Python) -> PyResult<Vec<Bound<PyAny>>> {
    let subclasses_of = py.get_type::<PyType>().getattr("__subclasses__")?;
    let mut pending: Vec<Bound<PyAny>> = py.import("gc")?.call_method0("get_objects")?.extract()?;
    pending.push(py.get_type::<PyAny>().into_any());
    // All are kept, so that no address is used twice.
    let (mut found, mut addresses) = (Vec::new(), Set::default());
    while let Some(object) = pending.pop() {
        if !addresses.insert(object.as_ptr() as usize) {
            continue;
        }
        push_referents(&object, &mut pending);
        if object.is_instance_of::<PyType>() {
            pending.push(object.getattr(intern!(py, "__dict__"))?);
            pending.extend(subclasses_of.call1((&object,))?.extract::<Vec<_>>()?);
        }
        found.push(object);
    }
    Ok(found)
}

/// As `gc.get_referents` finds them.
fn push_referents<'py>(object: &Bound<'py, PyAny>, referents: &mut Vec<Bound<'py, PyAny>>) {
    unsafe extern "C" fn visit(referent: *mut ffi::PyObject, referents: *mut c_void) -> c_int {
        // SAFETY: that is the vector below, and a traversal shows only living objects.
        unsafe {
            let referents = &mut *referents.cast::<Vec<Bound<PyAny>>>();
            referents.extend(Bound::from_borrowed_ptr_or_opt(Python::assume_attached(), referent));
        }
        0
    }
    // SAFETY: the interpreter's lock is held, and only an object of the collector's may be traversed.
    unsafe {
        if ffi::PyObject_IS_GC(object.as_ptr()) != 0
            && let Some(traverse) = (*object.get_type_ptr()).tp_traverse
        {
            traverse(object.as_ptr(), visit, std::ptr::from_mut(referents).cast());
        }
    }
}
