//! A pickler's `persistent_id`, which is the only hook that it asks about its built-in types. It is asked about every
//! object, and in Python it would take several times as long as all the rest.

use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::{
    buffer::PyUntypedBuffer,
    types::{PyList, PyString},
};
use pyo3::{ffi, prelude::*};
use rustc_hash::FxHashMap;

type ByAddress<T> = FxHashMap<usize, T>;

const STRING_MARKS: usize = 4093;
/// By address. A short string is looked up only if one that has a name shares its mark.
static MARKS: [AtomicBool; STRING_MARKS] = [const { AtomicBool::new(false) }; STRING_MARKS];

fn mark_of(string: *mut ffi::PyObject) -> &'static AtomicBool {
    &MARKS[string.addr() % STRING_MARKS]
}

#[pyclass(module = "upwell._native")]
#[derive(Default)]
pub struct Spotter {
    /// Each object, which must live for as long as its address is a key, and its name.
    names: ByAddress<(Py<PyAny>, Py<PyAny>)>,
    spotted: ByAddress<Py<PyAny>>,
}

#[pymethods]
impl Spotter {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn name(&mut self, py: Python, object: Py<PyAny>, name: Py<PyAny>) {
        if object.bind(py).is_exact_instance_of::<PyString>() {
            mark_of(object.as_ptr()).store(true, Relaxed);
        }
        self.names.entry(object.as_ptr().addr()).or_insert((object, name));
    }

    fn forget(&mut self, object: &Bound<PyAny>) {
        self.names.remove(&object.as_ptr().addr());
    }

    fn name_of(&self, object: &Bound<PyAny>) -> Option<Py<PyAny>> {
        self.names.get(&object.as_ptr().addr()).map(|(_, name)| name.clone_ref(object.py()))
    }

    #[pyo3(signature = (object, /))]
    fn spot(&mut self, object: &Bound<PyAny>) -> Option<Py<PyAny>> {
        let name = self.name_of(object);
        // SAFETY: it is a live object.
        if name.is_some() || unsafe { ffi::PyAnySet_CheckExact(object.as_ptr()) } != 0 {
            self.spotted.entry(object.as_ptr().addr()).or_insert_with(|| object.clone().unbind());
        }
        name
    }

    fn take_spotted<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        PyList::new(py, std::mem::take(&mut self.spotted).into_values())
    }
}

#[pyfunction]
pub fn address_of(exporter: &Bound<PyAny>) -> PyResult<usize> {
    Ok(PyUntypedBuffer::get(exporter)?.buf_ptr().addr())
}

/// A function that gives `None` for a number or a short string with no name, and passes any other object, and NaN, to
/// `spot`. Most objects are such, and to enter a method of ours takes longer than to pickle one.
#[pyfunction]
pub fn past_scalars<'py>(spot: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    static mut DEFINITION: ffi::PyMethodDef = ffi::PyMethodDef {
        ml_name: c"spot".as_ptr(),
        ml_meth: ffi::PyMethodDefPointer { PyCFunction: call_unless_scalar },
        ml_flags: ffi::METH_O,
        ml_doc: ptr::null(),
    };
    // SAFETY: the definition is static and nothing writes to it. The result is a new reference, or null with an error.
    unsafe { Bound::from_owned_ptr_or_err(spot.py(), ffi::PyCFunction_New(&raw mut DEFINITION, spot.as_ptr())) }
}

unsafe extern "C" fn call_unless_scalar(spot: *mut ffi::PyObject, object: *mut ffi::PyObject) -> *mut ffi::PyObject {
    const SHORT_CHARACTERS: isize = 256;
    // SAFETY: Python calls this with its lock held and both objects alive, and is given a new reference.
    unsafe {
        let is_float = ffi::PyFloat_CheckExact(object) != 0 && !ffi::PyFloat_AsDouble(object).is_nan();
        let is_number = is_float || ffi::PyLong_Check(object) != 0;
        let is_short = ffi::PyUnicode_CheckExact(object) != 0 && ffi::PyUnicode_GetLength(object) < SHORT_CHARACTERS;
        if is_number || (is_short && !mark_of(object).load(Relaxed)) {
            return ffi::Py_NewRef(ffi::Py_None());
        }
        ffi::PyObject_CallOneArg(spot, object)
    }
}
