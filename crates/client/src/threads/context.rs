//! What the calling thread is in the middle of.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use upwell_protocol::ObjectId;
use upwell_session::Context;

use crate::inputs::span;

thread_local! {
    static CURRENT: Cell<(u64, Context)> = Cell::default();
}

/// Whether the calling thread acts for the step of all zeros, as those do that make a checkpoint's parts. Outputs may
/// be waiting for that checkpoint, so the gate lets such a thread's requests pass.
pub fn is_checkpointing() -> bool {
    CURRENT.get().1.step == Some(ObjectId::from_bytes([0; ObjectId::BYTES]).task)
}

/// One session's contexts. What a thread left unfinished in an earlier session does not show through.
#[derive(Clone, Copy, Debug)]
pub struct Contexts(u64);

impl Contexts {
    pub fn new() -> Self {
        static SESSIONS: AtomicU64 = AtomicU64::new(0);
        Contexts(SESSIONS.fetch_add(1, Relaxed))
    }

    pub fn get(&self) -> Context {
        let (session, context) = CURRENT.get();
        if session == self.0 { context } else { Context::default() }
    }

    pub fn set(&self, context: Context) {
        CURRENT.set((self.0, context));
        span::end();
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Context) -> T) -> T {
        let mut context = self.get();
        let output = change(&mut context);
        self.set(context);
        output
    }
}
