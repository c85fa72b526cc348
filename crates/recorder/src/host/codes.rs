//! What has been found out about each code object. The lock is only held with the interpreter's, and runs no Python.

use pyo3::{ffi, prelude::*};
use rustc_hash::FxHashMap;
use upwell_interpose::Global;

const MAX_CODES: usize = 4096;

/// By the address of the code, which is kept alive.
type ByAddress<T> = FxHashMap<usize, (T, Py<PyAny>)>;

pub(crate) struct CodeFacts<T>(Global<Option<ByAddress<T>>>);

impl<T: Clone> CodeFacts<T> {
    pub const fn new() -> Self {
        CodeFacts(Global::new(|| None))
    }

    /// `find` is given the frame's code, unless that is known.
    pub fn of(&self, frame: &Bound<PyAny>, find: impl FnOnce(&Bound<PyAny>) -> PyResult<T>) -> PyResult<T> {
        // SAFETY: it is a frame, whose code is a new reference.
        let code = unsafe { Bound::from_owned_ptr(frame.py(), ffi::PyFrame_GetCode(frame.as_ptr().cast()).cast()) };
        let address = code.as_ptr().addr();
        if let Some((known, _)) = self.0.lock().get_or_insert_default().get(&address) {
            return Ok(known.clone());
        }
        let found = find(&code)?;
        let _forgotten = self.0.lock().take_if(|all| all.len() >= MAX_CODES);
        let _twin = self.0.lock().get_or_insert_default().insert(address, (found.clone(), code.unbind()));
        Ok(found)
    }
}

/// The thread's frames, from the innermost.
pub fn stack(py: Python<'_>) -> impl Iterator<Item = Bound<'_, PyAny>> {
    // SAFETY: each is a frame, whose caller is a new reference or null.
    std::iter::successors(current_frame(py), move |frame| unsafe {
        Bound::from_owned_ptr_or_opt(py, ffi::PyFrame_GetBack(frame.as_ptr().cast()).cast())
    })
}

pub fn current_frame(py: Python<'_>) -> Option<Bound<'_, PyAny>> {
    // SAFETY: the thread is attached, and the frame is borrowed or null.
    unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) }
}
