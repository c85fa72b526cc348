//! Counts what a thread has read or asked, so that its host can tell whether a computation may rest on any of that.

use super::span::OF_THREAD;

pub fn get() -> u64 {
    OF_THREAD.with(|it| it.tally.get())
}

#[inline]
pub fn add() {
    OF_THREAD.with(|it| it.tally.update(|count| count + 1));
}

/// For the latest input, if every step that may rest on it is given it in another way.
pub fn take_back() {
    OF_THREAD.with(|it| it.tally.update(|count| count.saturating_sub(1)));
}
