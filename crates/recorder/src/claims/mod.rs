//! Tells this process's changes to a locked file from those of any other, so that a restore undoes only its own.
//!
//! A lock dies with its holder, and the file does not say who wrote last. So each change that this process makes is
//! noted in a *claim* on the file, as it is made. A claim has a period of *ownership*, which ends when anything else is
//! found to have changed the file. An image may put the file back only within the ownership in which it was taken.

#[cfg(target_arch = "x86_64")]
mod brief_locks;
#[cfg(target_arch = "x86_64")]
mod detours;
mod record;

/// No other processor has images.
#[cfg(not(target_arch = "x86_64"))]
mod detours {
    pub fn install() {}
}
#[cfg(not(target_arch = "x86_64"))]
mod brief_locks {
    pub fn install() {}

    pub fn take() -> Vec<(std::ffi::OsString, bool)> {
        Vec::new()
    }
}

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{mem, process, ptr};

use pyo3::prelude::*;
use upwell_interpose::Global;

#[cfg(target_arch = "x86_64")]
pub use self::detours::{account, is_claimed, programs_syscall};
use self::record::Claim;

static CLAIMS: Global<Vec<Claim>> = Global::new(Vec::new);
/// A fork has the same detours, and counts as another process.
static CLAIMANT_PID: AtomicU32 = AtomicU32::new(0);

/// With signals held back, since a handler may write, or stop this thread for an image.
fn with_locked<S, T>(state: &Global<S>, act: impl FnOnce(&mut S) -> T) -> T {
    // SAFETY: all zeros is a valid set of signals, and only these two are written to.
    unsafe {
        let (mut all, mut before) = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigdelset(&mut all, libc::SIGSYS); // To block it would lift the filter that eviction needs.
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, &mut before);
        let outcome = act(&mut state.lock());
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, ptr::null_mut());
        outcome
    }
}

/// In a process that has been restored from an output snapshot. It has another ID, but is no fork.
pub fn resume() {
    if CLAIMANT_PID.load(Relaxed) != 0 {
        CLAIMANT_PID.store(process::id(), Relaxed);
    }
}

#[pyfunction]
#[pyo3(signature = (path, *, is_mapped = false, ownership = None))]
pub fn claim_file(path: PathBuf, is_mapped: bool, ownership: Option<i64>) -> i64 {
    let ownership = with_locked(&CLAIMS, |claims| {
        let place = claims.iter().position(|claim| claim.path() == path).unwrap_or_else(|| {
            claims.push(Claim::new(&path));
            claims.len() - 1
        });
        claims[place].renew(is_mapped, ownership)
    });
    static DETOURS: Once = Once::new();
    CLAIMANT_PID.store(process::id(), Relaxed);
    crate::files::suspend_logging(); // An undo would erase what an input log says is done.
    if !upwell_interpose::is_up() {
        DETOURS.call_once(detours::install);
    }
    ownership
}

#[pyfunction]
pub fn take_brief_locks() -> Vec<(OsString, bool)> {
    static DETOURS: Once = Once::new();
    CLAIMANT_PID.store(process::id(), Relaxed);
    DETOURS.call_once(brief_locks::install);
    brief_locks::take()
}

#[pyfunction]
pub fn keep_claims(paths: Vec<PathBuf>) {
    with_locked(&CLAIMS, |claims| claims.retain(|claim| paths.iter().any(|path| claim.path() == path)));
}

#[pyfunction]
pub fn has_only_changes_of(path: PathBuf, ownership: i64) -> bool {
    Claim::new(&path).has_only_changes_of(ownership)
}
