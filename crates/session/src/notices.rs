//! What is only for people: the text that a driver is sent, and the name by which watchers know it.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::session::{Notice, Op};
use upwell_protocol::watch::Remark;

use crate::{RecordedInputs, Session, Urgency};

/// The oldest notices are dropped if nobody collects them.
const NOTICE_LIMIT: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct Notices {
    queue: VecDeque<Notice>,
    /// The keys of the saved warnings that this driver has had.
    warned_of: BTreeSet<String>,
}

impl Notices {
    /// Returns whether it is a saved warning that is new to this driver.
    pub fn push(&mut self, notice: Notice) -> bool {
        if matches!(&notice, Notice::Saved(warning) if !self.warned_of.insert(warning.key.clone())) {
            return false;
        }
        let is_saved = |notice: &Notice| matches!(notice, Notice::Saved(_));
        if self.queue.len() >= NOTICE_LIMIT
            && let Some(oldest) = self.queue.iter().position(|it| !is_saved(it))
        {
            self.queue.remove(oldest);
        }
        let is_warning = is_saved(&notice);
        self.queue.push_back(notice);
        is_warning
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn take(&mut self) -> Vec<Notice> {
        self.queue.drain(..).collect()
    }
}

impl<I: RecordedInputs> Session<I> {
    /// Tells watchers what this driver's program is called.
    pub fn name_program(&mut self, name: String) {
        self.queue(None, Op::Remark(Remark::Name(name).into()));
        self.write(Urgency::Soon);
    }
}
