//! What the calling thread is in the middle of.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use upwell_interpose::per_thread;
use upwell_protocol::ObjectId;
use upwell_session::Context;

use crate::inputs::span;

per_thread! {
    static CURRENT: Cell<Option<(u64, Context)>> = const { Cell::new(None) };
}

/// Whether the calling thread acts for the step of all zeros, as those do that make a checkpoint's parts. Outputs may
/// be waiting for that checkpoint, so the gate lets such a thread's requests pass.
pub fn is_checkpointing() -> bool {
    CURRENT.get().and_then(|(_, context)| context.step) == Some(ObjectId::from_bytes([0; ObjectId::BYTES]).task)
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
        CURRENT.get().filter(|(session, _)| *session == self.0).map_or_else(Context::default, |(_, context)| context)
    }

    pub fn set(&self, context: Context) {
        CURRENT.set(Some((self.0, context)));
        span::end();
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Context) -> T) -> T {
        let mut context = self.get();
        let output = change(&mut context);
        self.set(context);
        output
    }
}
