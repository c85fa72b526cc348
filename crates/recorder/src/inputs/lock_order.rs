//! Records who takes a lock, with no Python in between: see `replay/locks.py`, which has the rest of a replay's work.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use pyo3::types::{PyDict, PyTuple};
use pyo3::{IntoPyObjectExt, ffi, intern, prelude::*};
use upwell_client::Site;
use upwell_protocol::TaskId;

use super::{StepInputStream, recorder};
use crate::host::call_or_stay;
use crate::host::codes::{self, CodeFacts};

static IS_USERS: CodeFacts<bool> = CodeFacts::new();

/// Of one task.
#[pyclass(frozen, module = "upwell._native")]
pub struct LockOrder {
    step: TaskId,
    site: Site,
    /// How many more turns may be taken in order.
    room: AtomicU64,
    /// The turn of an earlier attempt has been taken from the input log, and may still be due.
    is_behind: AtomicBool,
    is_users: Py<PyAny>,
    replay: Py<PyAny>,
}

#[pymethods]
impl LockOrder {
    #[new]
    fn new(input_stream: &StepInputStream, site: u64, room: u64, is_users: Py<PyAny>, replay: Py<PyAny>) -> Self {
        let (room, is_behind) = (room.into(), false.into());
        LockOrder { step: input_stream.0, site: Site(site), room, is_behind, is_users, replay }
    }

    #[getter]
    fn room(&self) -> u64 {
        self.room.load(Relaxed)
    }

    fn give_up(&self) {
        self.room.store(0, Relaxed);
    }

    fn catch_up(&self) {
        self.is_behind.store(false, Relaxed);
    }

    fn end_turn(&self, was_due: bool) {
        if self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(1)).is_ok() && !was_due {
            recorder().map(|it| it.record_turn(self.step, self.site));
        }
    }

    fn follow(this: Py<Self>, real: Py<PyAny>, is_lock: bool) -> OrderedMethod {
        OrderedMethod { order: this, real, is_lock }
    }
}

impl LockOrder {
    fn is_for_user(&self, py: Python) -> PyResult<bool> {
        let Some(frame) = codes::current_frame(py) else { return Ok(false) };
        IS_USERS.of(&frame, |code| {
            let filename = (code.getattr(intern!(py, "co_filename"))?,).into_pyobject(py)?;
            call_or_stay(self.is_users.bind(py), &filename, None)?.is_truthy()
        })
    }
}

/// Gives any other code than the user's the real method, so that nothing can come between that and its caller.
#[pyclass(frozen, module = "upwell._native")]
pub struct OrderedMethod {
    order: Py<LockOrder>,
    #[pyo3(get)]
    real: Py<PyAny>,
    is_lock: bool,
}

#[pymethods]
impl OrderedMethod {
    fn __get__(&self, thing: &Bound<PyAny>, kind: Option<&Bound<PyAny>>) -> PyResult<Py<PyAny>> {
        let (py, order) = (thing.py(), self.order.get());
        if thing.is_none() {
            return self.real.call_method1(py, intern!(py, "__get__"), (thing, kind));
        }
        // SAFETY: all three are alive, and the result is a new reference.
        let method = unsafe {
            match (*ffi::Py_TYPE(self.real.as_ptr())).tp_descr_get {
                Some(get) => {
                    let bound = get(self.real.as_ptr(), thing.as_ptr(), thing.get_type().as_ptr());
                    Bound::from_owned_ptr_or_err(py, bound)?.unbind()
                }
                None => self.real.clone_ref(py),
            }
        };
        if order.room() == 0 || !order.is_for_user(py)? {
            return Ok(method);
        }
        Turn { order: self.order.clone_ref(py), method, is_lock: self.is_lock }.into_py_any(py)
    }
}

#[pyclass(frozen, module = "upwell._native")]
struct Turn {
    order: Py<LockOrder>,
    method: Py<PyAny>,
    is_lock: bool,
}

#[pymethods]
impl Turn {
    /// A try that may fail is left alone. No signal's handler can run between the taking and its entry.
    #[pyo3(signature = (*args, **keywords))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, order) = (args.py(), self.order.get());
        let method = self.method.bind(py);
        let may_fail = self.is_lock && !(args.is_empty() && keywords.is_none_or(|it| it.is_empty()));
        if may_fail || crate::task_turns::are_on() {
            return call_or_stay(method, args, keywords);
        }
        if order.is_behind.load(Relaxed) || recorder().is_some_and(|it| it.has_past_turns(order.step, order.site)) {
            order.is_behind.store(true, Relaxed);
            return call_or_stay(order.replay.bind(py), &(method, args).into_pyobject(py)?, keywords);
        }
        let result = call_or_stay(method, args, keywords)?;
        if order.room() > 0 && recorder().is_some_and(|it| it.record_turn(order.step, order.site)) {
            order.end_turn(true);
        }
        Ok(result)
    }
}
