//! Looks for a task that stays queued beside an idle core which could run it.

use upwell_protocol::watch::{Account, Query, State, WorkItemReport};
use upwell_protocol::{Demand, Duration, Map, ObjectId, Placement, Time, UNIT};

use crate::context::HostId;
use crate::oracle::{Promise, Violation};

/// Well beyond a task's wait for its third move, and the slowest move.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
pub(crate) const LOOK_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Idleness {
    pub look_at: Time,
    /// Since when each has been seen so at every look.
    queued: Map<(HostId, ObjectId), Time>,
    idle: Map<HostId, Time>,
}

pub(crate) fn query() -> Query {
    Query { tasks: 16, ..Query::default() }
}

fn could_run_on_any_core(task: &WorkItemReport) -> bool {
    task.demand.as_ref().is_some_and(|Demand { resources, placement, constraints, .. }| {
        let needs_only_a_core = (1..=UNIT).contains(&resources.cpu) && resources.other.is_empty();
        needs_only_a_core && constraints.allow_any_node() && !matches!(placement, Placement::Node { .. })
    })
}

impl Idleness {
    /// `accounts` are those of the nodes that take work, while the cluster is sound.
    pub fn look(&mut self, now: Time, accounts: Vec<(HostId, Account)>) -> Result<(), Violation> {
        let before = std::mem::replace(self, Idleness { look_at: now + LOOK_GAP, ..Idleness::default() });
        for (host, account) in accounts {
            if account.free.cpu >= UNIT && account.work_items.is_empty() {
                self.idle.insert(host, before.idle.get(&host).copied().unwrap_or(now));
            }
            for task in account.work_items.iter().filter(|it| it.state == State::Queued && could_run_on_any_core(it)) {
                self.queued.insert((host, task.id), before.queued.get(&(host, task.id)).copied().unwrap_or(now));
            }
        }
        let has_lasted = |since: &Time| now - *since >= LONGEST_WAIT;
        let waiting = self.queued.iter().filter(|(_, since)| has_lasted(since)).map(|(task, _)| task).min();
        let idle = self.idle.iter().filter(|(_, since)| has_lasted(since)).map(|(host, _)| host).min();
        waiting.zip(idle).map_or(Ok(()), |((host, task), idle)| {
            Promise::Work.broken(format!("{task:?} has been queued on n{host} for {LONGEST_WAIT:?}, and n{idle} idle"))
        })
    }
}
