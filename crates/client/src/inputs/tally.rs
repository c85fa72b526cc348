//! Counts what a thread has read or asked, so that its host can tell whether a computation may rest on any of that.

use std::cell::Cell;

thread_local! {
    static COUNT: Cell<u64> = const { Cell::new(0) };
}

pub fn get() -> u64 {
    COUNT.get()
}

pub fn add() {
    COUNT.set(COUNT.get() + 1);
}

/// For the latest input, if every step that may rest on it is given it in another way.
pub fn take_back() {
    COUNT.set(COUNT.get().saturating_sub(1));
}
