//! What is only for people: the text that a driver is sent, and the name by which watchers know it.

use std::{collections::BTreeSet, mem};

use upwell_protocol::session::{Notice, Op};
use upwell_protocol::watch::Remark;

use crate::{RecordedInputs, Session, Urgency};

/// Notices wait for a reader that has paused until they take this much memory. Later ones are only counted.
const BACKLOG_LIMIT_BYTES: usize = 256 << 20;

const GAP: &str = "This script has lost its connection for a while, so what its tasks and actors printed meanwhile may be \
                   missing here. `upwell logs` has the latest lines of each living node.";

#[derive(Clone, Default)]
pub struct Notices {
    queue: Vec<Notice>,
    queued_bytes: usize,
    dropped_lines: u64,
    /// Some has come since the session last moved.
    has_had_output: bool,
    /// The keys of the saved warnings that this driver has had.
    warned_of: BTreeSet<String>,
}

impl Notices {
    /// Returns whether it is a saved warning that is new to this driver.
    pub fn push(&mut self, notice: Notice) -> bool {
        let is_saved = match &notice {
            Notice::Saved(warning) if !self.warned_of.insert(warning.key.clone()) => return false,
            notice => matches!(notice, Notice::Saved(_)),
        };
        self.has_had_output |= notice.is_output();
        if is_saved || self.queued_bytes < BACKLOG_LIMIT_BYTES {
            self.queued_bytes += notice.size_bytes();
            self.queue.push(notice);
        } else {
            self.dropped_lines += notice.lines();
        }
        is_saved
    }

    /// Output is not saved, so what was on its way when the connection broke has gone, and nobody has counted it.
    pub fn note_reconnection(&mut self) {
        if mem::take(&mut self.has_had_output) {
            self.queue.push(Notice::Warning(GAP.to_owned()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn take(&mut self) -> Vec<Notice> {
        self.queued_bytes = 0;
        self.queue.extend(Notice::for_dropped(mem::take(&mut self.dropped_lines)));
        mem::take(&mut self.queue)
    }
}

impl<I: RecordedInputs> Session<I> {
    /// Tells watchers what this driver's program is called.
    pub fn name_program(&mut self, name: String) {
        self.queue(None, Op::Remark(Remark::Name(name).into()));
        self.write(Urgency::Soon);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_no_longer_fits_is_counted() {
        let (mut notices, text) = (Notices::default(), "x".repeat(BACKLOG_LIMIT_BYTES));
        for text in [text, "one\ntwo\n".to_owned(), "three".to_owned()] {
            notices.push(Notice::Stdout { source: String::new(), text });
        }
        assert!(matches!(&notices.take()[..], [_, Notice::Warning(text)] if text.starts_with("3 lines")));
        assert!(notices.take().is_empty());
    }
}
