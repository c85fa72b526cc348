//! Notices that an address has been spelt out in a text, as by the `repr` of a lock or a generator.
//!
//! Most such texts go nowhere, so that is not nondeterminism. But a request may hold one in any encoding.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::{intern, prelude::*};
use upwell_interpose::{Exemption, set_exemption};

/// By this task or actor. The text may be kept for as long as that lasts.
static HAS_SPELT: AtomicBool = AtomicBool::new(false);

pub fn has_spelt() -> bool {
    HAS_SPELT.load(Relaxed)
}

pub fn forget() {
    HAS_SPELT.store(false, Relaxed);
}

pub fn note() {
    let exemption = set_exemption(Exemption::None);
    set_exemption(exemption);
    if exemption == Exemption::None && !super::draws::is_ignored() {
        HAS_SPELT.store(true, Relaxed);
    }
}

/// For a library's call of `id`. `code` is that of the innermost frame, which does not name it if Cython is asking.
pub fn note_id(code: &Bound<PyAny>) -> PyResult<()> {
    let (py, name) = (code.py(), code.getattr(intern!(code.py(), "co_name"))?);
    let makes_text = name.is(intern!(py, "__repr__")) || name.is(intern!(py, "__str__"));
    for names in [intern!(py, "co_names"), intern!(py, "co_varnames"), intern!(py, "co_freevars")] {
        if !makes_text && code.getattr(names)?.contains(intern!(py, "id"))? {
            return Ok(());
        }
    }
    note();
    Ok(())
}
