//! Notices *noise*: what no replay would repeat, and nothing can record. The worker then saves the process instead.

mod addresses;
mod draws;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
mod rebinding;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;

use crate::payload::Source;

/// There has been some since the process was last saved for it.
static IS_NOTED: AtomicBool = AtomicBool::new(false);
static TAKE_SAVEPOINT: OnceLock<Py<PyAny>> = OnceLock::new();

/// For a value that a worker's step is about to give away.
pub fn look_at(payload: &Bound<PyAny>) {
    let has_address = |source: Source| source.outgoing().stream.into_iter().any(addresses::has_any);
    if draws::is_watching() && Source::new(None, payload).is_ok_and(has_address) {
        IS_NOTED.store(true, Relaxed);
    }
}

/// For the arguments of a call, or an item. The process may be a restored one when this returns.
pub fn save_ahead_of(payload: &Bound<PyAny>) -> PyResult<()> {
    look_at(payload);
    TAKE_SAVEPOINT.get().filter(|_| is_noted()).map_or(Ok(()), |take| take.call0(payload.py()).map(drop))
}

fn is_noted() -> bool {
    if draws::take() {
        IS_NOTED.store(true, Relaxed);
    }
    IS_NOTED.load(Relaxed)
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Noise;

#[pymethods]
impl Noise {
    #[staticmethod]
    fn watch() {
        draws::watch();
    }

    #[staticmethod]
    fn ahead_of_outputs(take_savepoint: Py<PyAny>) {
        TAKE_SAVEPOINT.get_or_init(|| take_savepoint);
    }

    #[staticmethod]
    fn set_ignored(is_ignored: bool) -> bool {
        draws::set_ignored(is_ignored)
    }

    #[staticmethod]
    fn note() {
        IS_NOTED.store(true, Relaxed);
    }

    #[staticmethod]
    #[pyo3(signature = (results=Vec::new()))]
    fn take(results: Vec<Bound<PyAny>>) -> bool {
        results.iter().for_each(look_at);
        is_noted() && IS_NOTED.swap(false, Relaxed)
    }
}
