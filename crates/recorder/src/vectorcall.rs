//! Lets Python call one of this module's objects as quickly as a built-in function, with no tuple of arguments.

use std::{mem, ptr};

use pyo3::ffi::{self, PyObject};
use pyo3::pyclass::boolean_struct::True;
use pyo3::{PyClass, prelude::*};

use crate::host::or_stay;

type Function = unsafe extern "C-unwind" fn(*mut PyObject, *const *mut PyObject, usize, *mut PyObject) -> *mut PyObject;

/// Where Python looks for an object's function. If that has none, its class's `__call__` is used.
#[repr(transparent)]
pub struct Slot(Option<Function>);

/// Those of a call that is under way.
#[derive(Clone, Copy)]
pub struct Arguments {
    values: *const *mut PyObject,
    count_and_flag: usize,
    names: *mut PyObject,
}

pub trait Callee: PyClass<Frozen = True> + Into<PyClassInitializer<Self>> + Sync {
    fn slot(&self) -> &Slot;

    fn call<'py>(&self, py: Python<'py>, arguments: Arguments) -> PyResult<Bound<'py, PyAny>>;

    /// The only way to make one.
    fn into_object(self, py: Python<'_>) -> PyResult<Bound<'_, Self>> {
        let object = Bound::new(py, self)?;
        let (class, slot) = (object.as_any().get_type().as_type_ptr(), ptr::from_ref(object.get().slot()));
        // SAFETY: every instance has its slot at that offset, since the class has no subclasses.
        unsafe {
            (*class).tp_vectorcall_offset = (slot.addr() - object.as_ptr().addr()) as isize;
            (*class).tp_flags |= ffi::Py_TPFLAGS_HAVE_VECTORCALL;
        }
        Ok(object)
    }
}

impl Slot {
    pub fn of<T: Callee>() -> Self {
        Slot(Some(enter::<T>))
    }

    /// For an object that will [forward](Arguments::forward) its calls to that function.
    pub fn around<T: Callee>(function: &Bound<PyAny>) -> Self {
        Slot(function_of(function).and(Slot::of::<T>().0))
    }
}

unsafe extern "C-unwind" fn enter<T: Callee>(
    callee: *mut PyObject,
    values: *const *mut PyObject,
    count_and_flag: usize,
    names: *mut PyObject,
) -> *mut PyObject {
    // SAFETY: Python calls this with its lock held, and for a living object whose slot has it.
    let (py, callee) = unsafe {
        let py = Python::assume_attached();
        (py, Borrowed::from_ptr(py, callee).cast_unchecked::<T>())
    };
    let outcome = callee.get().call(py, Arguments { values, count_and_flag, names });
    outcome.map_err(|error| Python::attach(|py| error.restore(py))).map_or(ptr::null_mut(), Bound::into_ptr)
}

/// Only of the two kinds that keep theirs for life.
#[inline]
fn function_of(function: &Bound<PyAny>) -> Option<Function> {
    let (object, class) = (function.as_ptr(), function.get_type_ptr());
    // SAFETY: those classes say where their instances have a slot.
    unsafe {
        (class == &raw mut ffi::PyFunction_Type || class == &raw mut ffi::PyCFunction_Type).then_some(())?;
        object.byte_offset((*class).tp_vectorcall_offset).cast::<Option<Function>>().read()
    }
}

impl Arguments {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.count_and_flag & !ffi::PY_VECTORCALL_ARGUMENTS_OFFSET == 0 && self.names.is_null()
    }

    /// If there are just so many, and all are given by position.
    #[inline]
    pub fn exactly<'a, 'py, const N: usize>(&'a self, py: Python<'py>) -> Option<[Borrowed<'a, 'py, PyAny>; N]> {
        let fits = self.count_and_flag & !ffi::PY_VECTORCALL_ARGUMENTS_OFFSET == N && self.names.is_null();
        // SAFETY: the caller keeps that many alive.
        fits.then(|| std::array::from_fn(|at| unsafe { Borrowed::from_ptr(py, *self.values.add(at)) }))
    }

    /// To the function that the slot was made [around](Slot::around).
    #[inline]
    pub fn forward<'py>(self, function: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        type WithNone = unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject) -> *mut PyObject;
        let (object, call) = (function.as_ptr(), function_of(function).expect("the slot would be empty"));
        // SAFETY: the arguments are alive and well formed. A built-in function with those flags has that signature.
        unsafe {
            let built_in = (function.get_type_ptr() == &raw mut ffi::PyCFunction_Type && self.is_empty())
                .then(|| &*object.cast::<ffi::PyCFunctionObject>())
                .filter(|it| (*it.m_ml).ml_flags == ffi::METH_NOARGS);
            let returned = or_stay(|| match built_in {
                Some(it) => mem::transmute::<ffi::PyCFunction, WithNone>((*it.m_ml).ml_meth.PyCFunction)(
                    it.m_self,
                    ptr::null_mut(),
                ),
                None => call(object, self.values, self.count_and_flag, self.names),
            });
            Bound::from_owned_ptr_or_err(function.py(), returned)
        }
    }
}
