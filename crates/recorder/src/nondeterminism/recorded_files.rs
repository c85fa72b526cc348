//! A file that a step has read is recorded only if the disks have room, and a replay would read any other anew. So a
//! worker asks ahead of a call, an item or a change. If a file was refused, its outputs wait for output snapshots,
//! which may use the room that nodes keep for checkpoints. A reply has a checkpoint anyway, if that is smaller than its
//! inputs.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pyo3::prelude::*;
use upwell_client::{Gate, Recorder};

use crate::files::output_snapshots;
use crate::host::{Interpreter, OrRaise};

/// To ask takes one more save, which is little beside the copying of so much.
const LEAST_BYTES: usize = 1 << 20;

static UNCONFIRMED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub fn note(size_bytes: usize) {
    UNCONFIRMED_BYTES.fetch_add(size_bytes, Relaxed);
}

pub fn confirm(py: Python) -> PyResult<()> {
    if UNCONFIRMED_BYTES.load(Relaxed) < LEAST_BYTES || !output_snapshots::is_possible() {
        return Ok(());
    }
    UNCONFIRMED_BYTES.store(0, Relaxed);
    let is_saved_anyway = super::is_noted() || output_snapshots::gate().is_some_and(Gate::is_armed);
    if !is_saved_anyway && !Recorder(crate::inputs::session()).confirm_files(&Interpreter::new(py)).or_raise()? {
        output_snapshots::without_interpreter(output_snapshots::begin);
    }
    Ok(())
}
