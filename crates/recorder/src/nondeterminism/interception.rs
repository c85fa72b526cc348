//! Intercepts what the shims miss: see the `interpose` crate.

use std::ffi::{OsString, c_int};
use std::io::{self, Write};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::{ffi, prelude::*};

use crate::files::{mapped, output_snapshots};

pub static AFTER_THREADS: OnceLock<Py<PyAny>> = OnceLock::new();
static IS_FORK: AtomicBool = AtomicBool::new(false);

/// For a worker. Its listeners save it by its session, which a child that it forks cannot use.
pub fn keep_listeners_from_forks() {
    extern "C" fn in_child() {
        IS_FORK.store(true, Relaxed);
    }
    // SAFETY: the handler neither waits nor allocates.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
}

pub fn listener_in(cell: &OnceLock<Py<PyAny>>) -> Option<&Py<PyAny>> {
    cell.get().filter(|_| !IS_FORK.load(Relaxed))
}

/// Ahead of an output. A native library's thread that has run calls for output snapshots, since it may well run
/// again. So does a mapped file, which may be read at any time, and a race between Python's threads.
pub fn look_at_threads(py: Python, is_reply: bool) -> PyResult<()> {
    if is_reply && !output_snapshots::has_begun() && mapped::has_changed() {
        super::IS_NOTED.store(true, Relaxed);
    }
    let has_raced = super::races::Races::take();
    let (is_native, is_mapped) = (upwell_interpose::take_threads(), mapped::has_unrecorded(is_reply));
    let listener = listener_in(&AFTER_THREADS).filter(|_| has_raced || is_native || is_mapped);
    let causes = (is_reply, has_raced, is_native, is_mapped);
    if listener.map_or(Ok(false), |listener| listener.call1(py, causes)?.is_truthy(py))? {
        mapped::forget_unrecorded();
    }
    Ok(())
}

pub fn prepare(installed: &[OsString]) -> io::Result<()> {
    let installed: Vec<_> = installed.iter().map(|folder| folder.as_bytes()).collect();
    upwell_snapshot::ON_RESTORED_THREAD.get_or_init(|| crate::restored_threads::begin);
    upwell_snapshot::RESUME_WAIT.get_or_init(|| upwell_interpose::resume_wait);
    upwell_interpose::set_rewriter(super::draws::rewrite);
    upwell_interpose::set_clock_recorder(crate::inputs::NATIVE_CLOCKS);
    crate::files::observe();
    upwell_interpose::prepare((ffi::Py_IsInitialized as *const ()).addr(), &installed)
}

pub fn start() {
    upwell_interpose::set_output_gate(super::output_gate::hold);
    upwell_interpose::set_lead_gate(super::output_gate::hold_for_lead);
    upwell_interpose::set_lease(upwell_client::write_lease::is_held);
    upwell_client::lead::IS_EXPOSED.get_or_init(|| upwell_interpose::is_exposed);
    upwell_interpose::before_affinity_shows(upwell_client::affinity::unpin);
    upwell_interpose::start();
    upwell_client::affinity::IS_HIDDEN.get_or_init(|| upwell_interpose::is_caught);
}

/// A library's handlers wait until they could pass the output gate. Python's handler of `signal` must
/// [`admit_signals`].
pub fn postpone_handlers(signal: c_int) {
    static SIGNAL: OnceLock<c_int> = OnceLock::new();
    SIGNAL.get_or_init(|| signal);
    upwell_snapshot::VALUE_OF_ENGINES_TIMERS.get_or_init(|| upwell_interpose::POSTPONED_SIGNAL);
    // SAFETY: these only read the thread's state, or are meant for handlers. A library's own thread must not touch
    // thread-local variables.
    upwell_interpose::set_interpreter(unsafe {
        upwell_interpose::Interpreter {
            is_held: crate::files::loans::has_interpreter,
            ask_for_pause: || _ = SIGNAL.get().map(|signal| ffi::PyErr_SetInterruptEx(*signal)),
            set_unrecorded: |is_unrecorded| {
                !ffi::PyGILState_GetThisThreadState().is_null() && upwell_client::Recorder::set_paused(is_unrecorded)
            },
        }
    });
}

pub fn admit_signals(py: Python) {
    if upwell_interpose::has_postponed_signals() {
        py.detach(upwell_interpose::admit_postponed_signals);
    }
}

/// Writes a line for each thing that is noted, and has its thread handle the signal before it goes on.
pub fn trace(descriptor: RawFd, signal: c_int) {
    static TARGET: OnceLock<(RawFd, c_int)> = OnceLock::new();
    TARGET.get_or_init(|| (descriptor, signal));
    upwell_interpose::mark_as_output(descriptor);
    upwell_interpose::set_listener(|cause| {
        let (Some(&(descriptor, signal)), mut line) = (TARGET.get(), io::Cursor::new([0; 64])) else { return };
        _ = writeln!(line, "Noise: {cause}");
        // SAFETY: the line is that long, and the signal has a handler.
        unsafe {
            libc::write(descriptor, line.get_ref().as_ptr().cast(), line.position() as usize);
            libc::raise(signal);
        }
    });
}
