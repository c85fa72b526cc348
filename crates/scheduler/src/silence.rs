//! Finds the nodes that should report to a global scheduler and do not.
//!
//! A report is not answered, so its sender cannot tell that it was lost. And a node that no scheduler hears from is
//! given no work, not even the work that only it can do. So it is for the scheduler to notice.

use upwell_protocol::{Duration, NodeId, Time, View};

use crate::{Global, Schedulers};

const CHECK_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SilenceDetector {
    /// The nodes that report here, and the version of the view that says so.
    expected: (Vec<NodeId>, Option<u64>),
    check_at: Time,
}

impl SilenceDetector {
    /// The working nodes that have not been heard lately. It needs no timer, since the others' reports keep coming.
    pub fn poll(&mut self, now: Time, me: NodeId, view: &View, global: &Global) -> Vec<NodeId> {
        if now < self.check_at {
            return Vec::new();
        }
        self.check_at = now + CHECK_GAP;
        let (expected, version) = &mut self.expected;
        if version.replace(view.version) != Some(view.version) {
            let takers = view.working_nodes().filter(|info| info.takes_work()).map(|info| info.peer.node);
            *expected = takers.filter(|node| *node != me && Schedulers::of(view, *node).reports_to(me)).collect();
        }
        expected.iter().copied().filter(|node| !global.has_heard_from(now, *node)).collect()
    }
}
