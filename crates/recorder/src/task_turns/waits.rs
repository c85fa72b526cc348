//! Stands in for the methods by which a task's threads wait for a lock or a `SimpleQueue`.
//!
//! With turns, a thread takes the thing only in a turn of its own. Without them it waits as ever, but in slices, so that
//! it notices when they begin.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyTuple};
use upwell_interpose::per_thread;

use super::{TICK, are_on, name_at_point, take_turn};
use crate::host::call_or_stay;

per_thread! {
    static IS_IN_REAL_WAIT: Cell<bool> = const { Cell::new(false) };
}

/// A signal's handler may run in the middle of one, which could then succeed out of turn.
pub fn is_in_real_wait() -> bool {
    IS_IN_REAL_WAIT.get()
}

struct Kind {
    /// It takes the thing, whether to block, and a timeout.
    take: Py<PyAny>,
    /// It is native, and says whether the thing would keep a thread waiting. For an `RLock` it is the `repr`.
    is_busy: Py<PyAny>,
    /// What a queue raises in place of returning false.
    empty: Option<Py<PyAny>>,
    is_programs: Py<PyAny>,
    is_followed: AtomicBool,
}

pub struct Awaited(Arc<Kind>, Py<PyAny>);

impl Awaited {
    pub fn is_ready(&self, py: Python) -> bool {
        self.0.is_ready(self.1.bind(py))
    }
}

impl Kind {
    fn is_ready(&self, thing: &Bound<PyAny>) -> bool {
        let Ok(answer) = self.is_busy.bind(thing.py()).call1((thing,)) else { return true };
        match answer.cast::<PyBool>() {
            Ok(is_busy) => !is_busy.is_true(),
            Err(_) => answer.extract::<&str>().is_ok_and(|text| text.starts_with("<unlocked")),
        }
    }

    /// `None` stands for no limit.
    fn take_within<'py>(&self, thing: &Bound<'py, PyAny>, limit: Option<Duration>) -> PyResult<Bound<'py, PyAny>> {
        let py = thing.py();
        let args = match limit {
            None => (thing,).into_pyobject(py)?,
            Some(Duration::ZERO) => (thing, false).into_pyobject(py)?,
            Some(limit) => (thing, true, limit.as_secs_f64()).into_pyobject(py)?,
        };
        call_or_stay(self.take.bind(py), &args, None)
    }

    fn is_refusal(&self, py: Python, outcome: &PyResult<Bound<PyAny>>) -> bool {
        match (outcome, &self.empty) {
            (Ok(is_taken), None) => is_taken.is(PyBool::new(py, false)),
            (Err(error), Some(empty)) => error.is_instance(py, empty.bind(py)),
            _ => false,
        }
    }

    /// The limit of a call that blocks. `None` for any other, and for whatever Python should complain of.
    fn limit_of(&self, args: &Bound<PyTuple>, keywords: Option<&Bound<PyDict>>) -> Option<Option<Duration>> {
        let argument = |place, name| args.get_item(place).ok().or_else(|| keywords?.get_item(name).ok()?);
        let blocks = argument(1, if self.empty.is_some() { "block" } else { "blocking" });
        let timeout = argument(2, "timeout");
        let known = 1 + usize::from(blocks.is_some()) + usize::from(timeout.is_some());
        (known == args.len() + keywords.map_or(0, |it| it.len())).then_some(())?;
        blocks.is_none_or(|it| it.extract::<i64>().is_ok_and(|it| it != 0)).then_some(())?;
        let Some(timeout) = timeout.filter(|it| !(self.empty.is_some() && it.is_none())) else { return Some(None) };
        match timeout.extract::<f64>().ok()? {
            -1.0 if self.empty.is_none() => Some(None),
            seconds if 0.0 < seconds && seconds < 1e9 => Some(Some(Duration::from_secs_f64(seconds))),
            _ => None,
        }
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct WaitMethod {
    kind: Arc<Kind>,
    /// What makes a bound method.
    bind: Py<PyAny>,
}

#[pymethods]
impl WaitMethod {
    #[new]
    fn new(
        take: &Bound<PyAny>,
        is_busy: Py<PyAny>,
        empty: Option<Py<PyAny>>,
        is_programs: Py<PyAny>,
    ) -> PyResult<Self> {
        let bind = take.py().import("types")?.getattr("MethodType")?.unbind();
        let kind = Kind { take: take.clone().unbind(), is_busy, empty, is_programs, is_followed: true.into() };
        Ok(WaitMethod { kind: Arc::new(kind), bind })
    }

    fn retire(&self) {
        self.kind.is_followed.store(false, Relaxed);
    }

    fn __get__(this: &Bound<Self>, thing: &Bound<PyAny>, _kind: Option<&Bound<PyAny>>) -> PyResult<Py<PyAny>> {
        let (py, method) = (this.py(), this.get());
        if thing.is_none() { Ok(method.kind.take.clone_ref(py)) } else { method.bind.call1(py, (this, thing)) }
    }

    /// No signal's handler can run between the taking and the return.
    #[pyo3(signature = (*args, **keywords))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, kind) = (args.py(), &self.kind);
        let Some(mut left) = kind.is_followed.load(Relaxed).then(|| kind.limit_of(args, keywords)).flatten() else {
            return call_or_stay(kind.take.bind(py), args, keywords);
        };
        let thing = args.get_item(0)?;
        let mut outcome = kind.take_within(&thing, Some(Duration::ZERO));
        if !kind.is_refusal(py, &outcome) {
            return outcome;
        }
        let is_point = name_at_point().is_some()
            && call_or_stay(kind.is_programs.bind(py), &PyTuple::empty(py), None)?.is_truthy()?;
        while kind.is_refusal(py, &outcome) && left != Some(Duration::ZERO) {
            if !is_point || !kind.is_followed.load(Relaxed) {
                return kind.take_within(&thing, left);
            } else if let Some(name) = are_on().then(name_at_point).flatten() {
                let awaited = Awaited(kind.clone(), thing.clone().unbind());
                if take_turn(py, name, Some(awaited), &mut left)? == Some(true) {
                    left = left.and(Some(Duration::ZERO));
                }
                outcome = kind.take_within(&thing, Some(Duration::ZERO));
                if kind.is_refusal(py, &outcome) {
                    // A thread that won it in a real wait leaves it looking free until it has the interpreter again.
                    py.detach(std::thread::yield_now);
                }
            } else {
                let (slice, was_in_wait) = (left.map_or(TICK, |it| it.min(TICK)), IS_IN_REAL_WAIT.replace(true));
                outcome = kind.take_within(&thing, Some(slice));
                IS_IN_REAL_WAIT.set(was_in_wait);
                left = left.map(|it| it - slice);
                // A signal that came as the slice ended, or while the thread awaited the interpreter, interrupted nothing.
                if kind.is_refusal(py, &outcome) {
                    py.check_signals()?;
                }
            }
        }
        outcome
    }
}
