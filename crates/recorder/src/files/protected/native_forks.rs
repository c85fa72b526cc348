//! A fork by native code runs none of Python's hooks, which see to the maps that it inherits. These do the same.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use pyo3::prelude::*;

use super::{spans, this_thread};
use crate::files::{children, loans, output_snapshots};

/// Lets a replay of work with no output snapshots give the fork a view, or find that it cannot.
static PREPARE: OnceLock<Py<PyAny>> = OnceLock::new();
/// The thread whose fork is Python's own.
static PYTHONS: AtomicU64 = AtomicU64::new(0);
static HAS_MAPS: AtomicBool = AtomicBool::new(false);

pub fn call_before_native_forks(prepare: Py<PyAny>) {
    PREPARE.get_or_init(|| prepare);
}

pub fn expect_pythons_fork() {
    PYTHONS.store(this_thread(), SeqCst);
}

fn may_have_output_snapshot() -> bool {
    output_snapshots::is_possible() && output_snapshots::without_interpreter(output_snapshots::begin)
}

extern "C" fn before() {
    HAS_MAPS.store(spans::has_any(), SeqCst);
    if PYTHONS.load(SeqCst) == this_thread() || !spans::has_any() || may_have_output_snapshot() {
        return;
    }
    if let Some(prepare) = PREPARE.get().filter(|_| loans::is_pythons_thread()) {
        Python::try_attach(|py| prepare.call0(py).map_err(|error| error.write_unraisable(py, None)));
    } else {
        spans::all().for_each(|(span, _)| super::note_unsaved_stores(&span));
    }
}

fn take_is_pythons() -> bool {
    PYTHONS.compare_exchange(this_thread(), 0, SeqCst, SeqCst).is_ok()
}

extern "C" fn in_parent() {
    take_is_pythons();
}

extern "C" fn in_child() {
    if !take_is_pythons() && HAS_MAPS.load(SeqCst) {
        children::maps::announce_fork(true);
    }
}

/// Call it after [`spans::lift_in_forks`], so that a child has its maps as it will keep them.
pub fn watch() {
    // SAFETY: the first runs before the C library has taken its locks, and the others after it has freed them.
    unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
}
