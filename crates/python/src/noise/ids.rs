//! Notices that the user's code asks for an `id`. No system call shows that, and no search finds a number worked out from it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};

use parking_lot::Mutex;
use pyo3::{ffi, intern, prelude::*};
use upwell_protocol::Map;

/// Code that is compiled again and again would otherwise be kept for ever.
const MAX_FILES: usize = 10_000;

/// Whether each is the user's, by the address of its name, which is kept alive.
type Files = Map<usize, (bool, Py<PyAny>)>;

static ORIGINAL: OnceLock<(ffi::PyCFunction, Py<PyAny>)> = OnceLock::new();
static FILES: LazyLock<Mutex<Files>> = LazyLock::new(Mutex::default);

/// The function stays the same object, since others have kept it.
pub fn watch(is_users: Bound<PyAny>) -> PyResult<()> {
    let function = is_users.py().import("builtins")?.getattr("id")?.cast_into::<pyo3::types::PyCFunction>()?;
    // SAFETY: it is a built-in function of one argument, and the interpreter's lock is held. It is only wrapped.
    unsafe {
        let definition = &mut (*function.as_ptr().cast::<ffi::PyCFunctionObject>()).m_ml;
        if ORIGINAL.set(((**definition).ml_meth.PyCFunction, is_users.unbind())).is_ok() {
            let ml_meth = ffi::PyMethodDefPointer { PyCFunction: id };
            *definition = Box::leak(Box::new(ffi::PyMethodDef { ml_meth, ..**definition }));
        }
    }
    Ok(())
}

unsafe extern "C" fn id(module: *mut ffi::PyObject, object: *mut ffi::PyObject) -> *mut ffi::PyObject {
    let (original, is_users) = ORIGINAL.get().expect("it is kept first");
    // SAFETY: Python calls a function with its lock held, and these are its arguments.
    unsafe {
        if !super::IS_NOTED.load(Relaxed) && is_called_by_user(is_users.bind(Python::assume_attached())).unwrap_or(true)
        {
            super::IS_NOTED.store(true, Relaxed);
        }
        original(module, object)
    }
}

fn is_called_by_user(is_users: &Bound<PyAny>) -> PyResult<bool> {
    let py = is_users.py();
    // SAFETY: the thread is attached. The frame is borrowed or null, and its code is a new reference.
    let code = unsafe {
        let frame = ffi::PyEval_GetFrame();
        if frame.is_null() {
            return Ok(false);
        }
        Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame).cast())
    };
    let file = code.getattr(intern!(py, "co_filename"))?;
    if let Some((answer, _)) = FILES.lock().get(&file.as_ptr().addr()) {
        return Ok(*answer);
    }
    let (answer, mut files) = (is_users.call1((&file,))?.is_truthy()?, FILES.lock());
    if files.len() >= MAX_FILES {
        files.clear();
    }
    files.insert(file.as_ptr().addr(), (answer, file.unbind()));
    Ok(answer)
}
