//! What is only for people: the text that a driver is sent, and the counts that a worker reports for watchers.

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use upwell_protocol::session::{Notice, Op};
use upwell_protocol::watch::{Remark, Tally};
use upwell_protocol::{Duration, Time};

use crate::{RecordedInputs, Session, Urgency};

/// The oldest notices are dropped if nobody collects them.
const NOTICE_LIMIT: usize = 1 << 16;
const REPORT_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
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

/// The work that a worker has done out of its node's sight.
#[derive(Default)]
pub struct Unreported {
    pub tally: Tally,
    last_report: Option<Time>,
}

impl<I: RecordedInputs> Session<I> {
    /// Tells watchers what this driver's program is called.
    pub fn name_program(&mut self, name: String) {
        self.queue(None, Op::Remark(Remark::Name(name).into()));
        self.write(Urgency::Soon);
    }

    /// No timer calls this, so what a worker did just before it fell idle is reported with its next such work.
    pub fn report_if_due(&mut self, now: Time) {
        if self.unreported.last_report.is_none_or(|at| now >= at + REPORT_GAP) {
            self.unreported.last_report = Some(now);
            let remark = Remark::Tally(mem::take(&mut self.unreported.tally));
            self.queue(None, Op::Remark(remark.into()));
            self.write(Urgency::Soon);
        }
    }
}
