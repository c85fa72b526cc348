//! No other processor has interception, so no map is protected there.

use std::{ops::Range, path::PathBuf};

use upwell_client::Site;

pub use self::{
    close as close_for_copy, close as expect_pythons_fork, close as fence_fork, close as rest, end as catch_up,
};

pub fn watch(_: Option<PathBuf>) {}
pub fn call_before_native_forks(_: pyo3::Py<pyo3::PyAny>) {}
pub fn watch_all(_: bool) {}
pub fn release(_: usize) {}
pub fn carry(_: PathBuf) {}
pub fn close() {}
pub fn note_copies(_: &[usize]) {}
pub fn begin_copied(_: usize, _shown: Option<&[u8]>, _was_completed: bool) {}
pub fn begin_logged(_: usize, _: Site, _has_views: bool, _is_enough: bool) {}
pub unsafe fn show_originals(_: Range<usize>, _: usize, _: Site) {}
pub fn end(_is_news: bool) {}

pub fn list() -> Vec<(usize, usize, usize)> {
    Vec::new()
}

pub fn has_uncopied() -> bool {
    false
}

pub fn capture<T>(take: impl FnOnce() -> T) -> T {
    take()
}
pub fn handle_wait(has_timed_out: bool, _is_engines: impl FnOnce() -> bool) -> bool {
    has_timed_out
}
