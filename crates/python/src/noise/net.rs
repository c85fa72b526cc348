//! The net under the stand-ins: see the `interpose` crate.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStrExt;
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
    upwell_interpose::prepare((ffi::Py_IsInitialized as *const ()).addr(), &installed)
}

pub fn start(is_heeded: bool) {
    IS_HEEDED.store(is_heeded, Relaxed);
    upwell_interpose::start();
}
