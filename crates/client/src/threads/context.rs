//! What the calling thread is in the middle of.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use upwell_protocol::TaskId;
use upwell_protocol::session::Branch;

use crate::author::Made;
use crate::inputs::stint;

#[derive(Clone, Copy, Debug, Default)]
pub struct Context {
    /// The step that this thread took.
    pub step: Option<TaskId>,
    /// The step that started this thread or gave it its present work, and which of its branches that is.
    pub branch: Option<(TaskId, Branch)>,
    pub open_batches: u32,
    /// The last request whose save a batch has put off waiting for.
    pub owed: Option<Made>,
}

thread_local! {
    static CURRENT: Cell<(u64, Context)> = Cell::default();
}

/// One session's contexts. What a thread left unfinished in an earlier session does not show through.
#[derive(Debug)]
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
        stint::end();
    }
}
