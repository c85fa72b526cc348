//! Tells a disk that hangs from one that is slow: whoever is writing says so, and says again whenever a piece is done.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use upwell_protocol::Time;

use crate::os::clock;

thread_local! {
    static CURRENT: RefCell<Option<Pulse>> = const { RefCell::new(None) };
}

/// Of one writer. It holds the time of its last progress, or zero while it has nothing to do.
#[derive(Clone, Default)]
pub struct Pulse(Arc<AtomicU64>);

impl Pulse {
    /// Does work on the disk, which is to call [`beat`] between its pieces.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        CURRENT.set(Some(self.clone()));
        self.begin();
        let outcome = work();
        self.end();
        CURRENT.set(None);
        outcome
    }

    pub fn begin(&self) {
        self.0.store(clock::now().0.max(1), Relaxed);
    }

    pub fn end(&self) {
        self.0.store(0, Relaxed);
    }

    /// When the piece that is under way began.
    pub fn waiting_since(&self) -> Option<Time> {
        Some(self.0.load(Relaxed)).filter(|since| *since > 0).map(Time)
    }
}

pub fn beat() {
    CURRENT.with_borrow(|pulse| pulse.iter().for_each(Pulse::begin));
}
