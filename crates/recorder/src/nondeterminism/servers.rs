//! A work item that serves is sent what no history has, so only an output snapshot can bring it back. Each of its
//! answers waits for one.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use upwell_interpose::Syscall;

use crate::files;

/// Its connections are those of a process group, whose members are replayed together.
pub static IS_EXEMPTED: AtomicBool = AtomicBool::new(false);
pub static HAS_SERVED: AtomicBool = AtomicBool::new(false);

/// For a call that nothing logs.
pub fn hold(call: &Syscall) {
    let sends = upwell_interpose::sends_to_client(call).filter(|_| !IS_EXEMPTED.load(SeqCst));
    match sends.inspect(|_| HAS_SERVED.store(true, SeqCst)) {
        Some(true) => _ = files::cover_answer(),
        // What it is sent may have no answer.
        Some(false) => files::cover_soon(),
        None => {}
    }
}
