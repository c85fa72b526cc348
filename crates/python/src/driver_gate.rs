//! The output gate of a driver that runs ahead: a system call that could show something first waits until its
//! submissions are saved. So a driver that dies loses only those of which it had shown nothing.
//!
//! It has interception with no recorder, since a driver is never replayed.

use std::fs::File;
use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, RawFd};
use std::sync::{Arc, Mutex, Weak};

use pyo3::{ffi, prelude::*};
use upwell_client::{Plain, Session};
use upwell_interpose::Showing;

static SESSION: Mutex<Weak<Session>> = Mutex::new(Weak::new());

/// Call it before any thread has been started.
#[pyfunction]
pub fn start_driver_gate() {
    // It may fail only for the clocks, and `start` does nothing if it has failed sooner.
    _ = upwell_interpose::prepare((ffi::Py_IsInitialized as *const ()).addr(), &[]);
    upwell_interpose::set_lead_gate(hold);
    upwell_interpose::start();
}

/// For what its node has sent, which shows nothing unsaved. Returns false, and writes nothing, if there is no gate.
#[pyfunction]
pub fn write_past_driver_gate(py: Python, descriptor: RawFd, bytes: &[u8]) -> io::Result<bool> {
    let has_gate = SESSION.lock().unwrap().strong_count() > 0;
    if has_gate {
        // SAFETY: the file is never closed, and a number that is not open has the write fail.
        let mut file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
        py.detach(|| file.write_all(bytes))?;
    }
    Ok(has_gate)
}

pub fn guard(session: &Arc<Session>) {
    if upwell_interpose::is_up() {
        *SESSION.lock().unwrap() = Arc::downgrade(session);
    }
}

fn hold(_: Showing) {
    // A native handler may have interrupted the very thread that reads the node's answers.
    if !upwell_interpose::is_in_handler() {
        let session = SESSION.lock().unwrap().upgrade();
        // If the session has ended, the program is told by its next request.
        session.inspect(|session| _ = session.await_provisional(&Plain));
    }
}
