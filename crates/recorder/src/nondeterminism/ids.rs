//! Notices that the user's code asks for an `id`. No system call shows that, and no search finds a number worked out
//! from it. So it is with a thread's IDs, and with a `hash` that rests on an address.

use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::{ffi, intern, prelude::*};
use upwell_client::Mutex;
use upwell_protocol::Map;

use super::output_gate;
use crate::inputs::{Hashing, LastingIds, hashing_of};

/// Code that is compiled again and again would otherwise be kept for ever.
const MAX_FILES: usize = 10_000;

/// Whether each is the user's, by the address of its name, which is kept alive.
type Files = Map<usize, (bool, Py<PyAny>)>;

struct Watched {
    original: ffi::PyCFunction,
    /// Says by a file's name whether its calls count.
    counts: Py<PyAny>,
    files: Mutex<Files>,
}

static ID: OnceLock<Watched> = OnceLock::new();
static HASH: OnceLock<Watched> = OnceLock::new();
static OF_THREAD: [OnceLock<Watched>; 2] = [const { OnceLock::new() }; 2];
static ON_THREAD_ID: OnceLock<Py<PyAny>> = OnceLock::new();

pub fn watch(is_users: Bound<PyAny>) -> PyResult<()> {
    let builtins = is_users.py().import("builtins")?;
    // SAFETY: only the interpreter calls it, through which a thread can be unwound.
    let hash = unsafe { transmute::<Unwinding, ffi::PyCFunction>(hash) };
    wrap(builtins.getattr("hash")?, hash, &HASH, &is_users)?;
    wrap(builtins.getattr("id")?, id, &ID, &is_users)
}

pub fn watch_threads(counts: &Bound<PyAny>, listener: Py<PyAny>) -> PyResult<()> {
    let module = counts.py().import("_thread")?;
    ON_THREAD_ID.get_or_init(|| listener);
    wrap(module.getattr("get_ident")?, thread_id::<0>, &OF_THREAD[0], counts)?;
    wrap(module.getattr("get_native_id")?, thread_id::<1>, &OF_THREAD[1], counts)
}

/// The function stays the same object, since others have kept it.
fn wrap(
    function: Bound<PyAny>,
    wrapper: ffi::PyCFunction,
    place: &OnceLock<Watched>,
    counts: &Bound<PyAny>,
) -> PyResult<()> {
    let function = function.cast_into::<pyo3::types::PyCFunction>()?;
    // SAFETY: it is a built-in function of at most one argument, and the interpreter's lock is held. It is only
    // wrapped.
    unsafe {
        let definition = &mut (*function.as_ptr().cast::<ffi::PyCFunctionObject>()).m_ml;
        let original = (**definition).ml_meth.PyCFunction;
        if place.set(Watched { original, counts: counts.clone().unbind(), files: Mutex::default() }).is_ok() {
            let ml_meth = ffi::PyMethodDefPointer { PyCFunction: wrapper };
            *definition = Box::leak(Box::new(ffi::PyMethodDef { ml_meth, ..**definition }));
        }
    }
    Ok(())
}

/// What a slot or a built-in returns. Each of these asks Python whose code has called it, and a signal's handler may
/// raise meanwhile.
pub fn or_raise(py: Python, call: impl FnOnce() -> PyResult<*mut ffi::PyObject>) -> *mut ffi::PyObject {
    call().map_err(|error| error.restore(py)).unwrap_or_default()
}

unsafe extern "C" fn id(module: *mut ffi::PyObject, object: *mut ffi::PyObject) -> *mut ffi::PyObject {
    let watched = ID.get().expect("it is kept first");
    // SAFETY: Python calls a function with its lock held, and these are its arguments.
    unsafe {
        let py = Python::assume_attached();
        or_raise(py, || {
            let is_known = super::IS_NOTED.load(Relaxed) && output_gate::knows_of_new_draw();
            if !is_known && caller_counts(py, watched)? {
                super::note_as_draw();
            }
            if !super::spelling::has_spelt() {
                _ = innermost_code(py).map(|code| super::spelling::note_id(&code));
            }
            if LastingIds::are_kept()
                && (is_users_frame(py)? || (LastingIds::is_renumbered(object.addr()) && !is_engines_frame(py)))
            {
                return Ok(ffi::PyLong_FromSize_t(LastingIds::of(object.addr())));
            }
            Ok((watched.original)(module, object))
        })
    }
}

/// Python ends a daemon thread by unwinding it, and a `__hash__` may be running then.
type Unwinding = unsafe extern "C-unwind" fn(*mut ffi::PyObject, *mut ffi::PyObject) -> *mut ffi::PyObject;

unsafe extern "C-unwind" fn hash(module: *mut ffi::PyObject, object: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: as above. The original returns a new reference, or null.
    unsafe {
        let (py, original) = (Python::assume_attached(), HASH.get().expect("it is kept first").original);
        let result = transmute::<ffi::PyCFunction, Unwinding>(original)(module, object);
        if result.is_null() {
            return result;
        }
        or_raise(py, || note_hashing(py, hashing_of(object)).map(|()| result).inspect_err(|_| ffi::Py_DECREF(result)))
    }
}

pub fn note_hashing(py: Python, hashing: Hashing) -> PyResult<()> {
    match hashing {
        Hashing::Repeatable => {}
        _ if !is_users_frame(py)? => {}
        Hashing::ByFixedAddress => super::note_fixed_addresses(),
        Hashing::ByAddress => super::note_as_draw(),
    }
    Ok(())
}

unsafe extern "C" fn thread_id<const KIND: usize>(
    module: *mut ffi::PyObject,
    none: *mut ffi::PyObject,
) -> *mut ffi::PyObject {
    let (watched, listener) = OF_THREAD[KIND].get().zip(ON_THREAD_ID.get()).expect("they are kept first");
    // SAFETY: as above.
    unsafe {
        let py = Python::assume_attached();
        or_raise(py, || {
            if caller_counts(py, watched)? {
                crate::host::call_or_stay(listener.bind(py), &pyo3::types::PyTuple::empty(py), None)?;
            }
            Ok((watched.original)(module, none))
        })
    }
}

fn is_users_frame(py: Python) -> PyResult<bool> {
    ID.get().map_or(Ok(false), |watched| caller_counts(py, watched))
}

/// Only the engine is told addresses, since a library may share a table of `id`s with the user's code.
fn is_engines_frame(py: Python) -> bool {
    // SAFETY: the thread is attached, and the globals are borrowed or null.
    let globals = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetGlobals()) };
    let name = globals.and_then(|it| it.get_item(intern!(py, "__name__")).ok()?.extract::<String>().ok());
    name.is_some_and(|name| name.starts_with("upwell."))
}

fn innermost_code(py: Python) -> Option<Bound<PyAny>> {
    // SAFETY: the thread is attached. The frame is borrowed or null, and its code is a new reference.
    unsafe {
        let frame = ffi::PyEval_GetFrame();
        (!frame.is_null()).then(|| Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame).cast()))
    }
}

fn caller_counts(py: Python, Watched { counts, files, .. }: &Watched) -> PyResult<bool> {
    let Some(code) = innermost_code(py) else { return Ok(false) };
    let file = code.getattr(intern!(py, "co_filename"))?;
    if let Some((answer, _)) = files.lock().get(&file.as_ptr().addr()) {
        return Ok(*answer);
    }
    let (answer, mut files) = (counts.bind(py).call1((&file,))?.is_truthy()?, files.lock());
    if files.len() >= MAX_FILES {
        files.clear();
    }
    files.insert(file.as_ptr().addr(), (answer, file.unbind()));
    Ok(answer)
}
