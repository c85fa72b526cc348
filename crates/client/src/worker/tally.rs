//! Counts, for watchers, the work that a worker does out of its node's sight, and reports it in bulk.

use std::mem;
use std::time::{Duration, Instant};

use upwell_protocol::session::Op;
use upwell_protocol::watch::{Remark, Tally};

use crate::state::State;

const REPORT_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Unreported {
    pub tally: Tally,
    last_report: Option<Instant>,
}

/// No timer calls this, so what a worker did just before it fell idle is reported with its next such work.
pub fn report_if_due(state: &mut State, now: Instant) {
    if state.unreported.last_report.is_none_or(|at| now >= at + REPORT_GAP) {
        state.unreported.last_report = Some(now);
        let remark = Remark::Tally(mem::take(&mut state.unreported.tally));
        state.queue(None, Op::Remark(remark.into()));
        state.write_soon();
    }
}
