//! The net under the stand-ins: see the `interpose` crate.

use std::ffi::{OsString, c_int};
use std::io::{self, Write};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::ffi;

/// What the net notes counts as noise. That makes a replay of unknown libraries right, at the cost of an image with
/// each such output. It is off until the stand-ins claim all their calls: see `journal/the-net.md`.
static IS_HEEDED: AtomicBool = AtomicBool::new(false);

pub fn take() -> bool {
    IS_HEEDED.load(Relaxed) && upwell_interpose::take()
}

pub fn prepare(installed: &[OsString]) -> io::Result<()> {
    let installed: Vec<_> = installed.iter().map(|folder| folder.as_bytes()).collect();
    upwell_snapshot::ON_RESTORED_THREAD.get_or_init(|| upwell_interpose::arm);
    upwell_interpose::set_clock_recorder(crate::inputs::read_native_clock);
    upwell_interpose::prepare((ffi::Py_IsInitialized as *const ()).addr(), &installed)
}

pub fn start(is_heeded: bool) {
    IS_HEEDED.store(is_heeded, Relaxed);
    upwell_interpose::start();
}

/// Writes a line for each thing that is noted, and has its thread handle the signal before it goes on.
pub fn trace(descriptor: RawFd, signal: c_int) {
    static TARGET: OnceLock<(RawFd, c_int)> = OnceLock::new();
    TARGET.get_or_init(|| (descriptor, signal));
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
