//! The net under the stand-ins: see the `interpose` crate.

use std::ffi::{OsString, c_int};
use std::io::{self, Write};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::ffi;

/// A native library's thread that has run counts as noise. That makes a replay right whatever such threads have raced for.
/// But JAX and Arrow use theirs in every call, so it is off unless there are cuts: see `journal/the-net.md`.
static HEEDS_THREADS: AtomicBool = AtomicBool::new(false);

pub fn take() -> bool {
    upwell_interpose::take() | (upwell_interpose::take_threads() && HEEDS_THREADS.load(Relaxed))
}

pub fn prepare(installed: &[OsString]) -> io::Result<()> {
    let installed: Vec<_> = installed.iter().map(|folder| folder.as_bytes()).collect();
    upwell_snapshot::ON_RESTORED_THREAD.get_or_init(|| upwell_interpose::arm);
    upwell_interpose::set_rewriter(super::draws::rewrite);
    upwell_interpose::set_clock_recorder(crate::inputs::read_native_clock);
    upwell_interpose::prepare((ffi::Py_IsInitialized as *const ()).addr(), &installed)
}

pub fn start(heeds_threads: bool) {
    HEEDS_THREADS.store(heeds_threads, Relaxed);
    upwell_interpose::set_before_outside_change(crate::inputs::await_saved_order);
    upwell_interpose::start();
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
