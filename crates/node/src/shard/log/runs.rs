//! A *run* is a worker's appends to a file that it keeps open, most of which it does not wait for.
//!
//! Those can no longer be refused, and whoever watches the file is told when a writer closes it. So the node keeps the
//! file open too, until the worker closes it or goes.

use std::collections::BTreeMap;

use upwell_protocol::appends::{Appended, FileId};
use upwell_protocol::session::Reply;
use upwell_protocol::{Lsn, Map, SessionId};

use crate::context::Context;

#[derive(Default)]
pub(super) struct Runs {
    workers: BTreeMap<FileId, Vec<SessionId>>,
    /// Those that have no worker left.
    ending: Vec<FileId>,
    /// Of each worker's last deferred append to each file, with its request. Few ever ask, and a reply would wake them.
    outcomes: Map<SessionId, BTreeMap<FileId, (u64, Appended)>>,
    /// The end of the log as each worker last made an output, while that was held.
    outputs: Map<SessionId, Lsn>,
}

impl Runs {
    pub fn has(&self, file: FileId) -> bool {
        self.workers.contains_key(&file)
    }

    /// A run outlasts its workers until their appends are written.
    pub fn has_workers(&self, file: FileId) -> bool {
        self.workers.get(&file).is_some_and(|workers| !workers.is_empty())
    }

    pub fn join(&mut self, file: FileId, worker: SessionId) {
        let workers = self.workers.entry(file).or_default();
        if !workers.contains(&worker) {
            workers.push(worker);
        }
    }

    pub fn leave(&mut self, file: FileId, worker: SessionId) {
        let Some(workers) = self.workers.get_mut(&file) else { return };
        if workers.extract_if(.., |it| *it == worker).count() > 0 && workers.is_empty() {
            self.ending.push(file);
        }
    }

    pub fn remove_worker(&mut self, worker: SessionId) {
        self.outcomes.remove(&worker);
        self.outputs.remove(&worker);
        Vec::from_iter(self.workers.keys().copied()).into_iter().for_each(|file| self.leave(file, worker));
    }

    /// A file that need no longer stay open.
    pub fn poll_end(&mut self, is_written: impl Fn(FileId) -> bool) -> Option<FileId> {
        self.ending.retain(|file| self.workers.get(file).is_some_and(Vec::is_empty));
        let file = self.ending.extract_if(.., |file| is_written(*file)).next()?;
        self.workers.remove(&file);
        Some(file)
    }

    pub fn note_output(&mut self, worker: SessionId, end: Lsn) {
        self.outputs.insert(worker, end);
    }

    pub fn has_output_since(&self, worker: SessionId, lsn: Lsn) -> bool {
        self.outputs.get(&worker).is_some_and(|end| *end >= lsn)
    }

    pub fn note_outcome(&mut self, worker: SessionId, file: FileId, request: u64, outcome: Appended) {
        self.outcomes.entry(worker).or_default().insert(file, (request, outcome));
    }

    pub fn tell_outcomes(&mut self, cx: &mut Context, worker: SessionId) {
        for (number, outcome) in self.outcomes.remove(&worker).unwrap_or_default().into_values() {
            cx.reply(worker, Reply::Appended { number, outcome });
        }
    }
}
