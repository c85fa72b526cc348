//! What becomes of a parked job's tasks, and of all its work that could not be brought back. See journal/sharing.md.
//!
//! Nothing of this is in the log: a new primary withholds those tasks as it comes to place them.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{CallerId, Duration, TaskId, Time};
use upwell_store::tables::{Tables, WorkItem};

use super::lent_room::can_be_stopped;
use super::suspension::Step;
use crate::shard::execution::Executor;

/// A running task gets this long to end. Then it is replayed later, as after a crash.
const GRACE: Duration = Duration::from_secs(15);
/// No timeout of a job's runs for this long after it has gone on, since its actors and tasks have yet to be restored.
const RETURN_ALLOWANCE: Duration = Duration::from_secs(30);
/// Longer than any timeout that is meant to run out.
const MEMORY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct Parking {
    parked: BTreeMap<CallerId, ParkedJob>,
}

struct ParkedJob {
    since: Time,
    withheld: BTreeSet<TaskId>,
    /// These keep their processes, and lend out their cores.
    lenders: BTreeSet<TaskId>,
}

/// Whether parking leaves it running. A task's replay on a GPU would begin afresh, and might differ.
pub(crate) fn outlasts_parking(work_item: &WorkItem) -> bool {
    !can_be_stopped(work_item) || (work_item.actor.is_none() && work_item.demand().resources.gpus() > 0)
}

/// What is detached or recomputed may be for another program.
pub(crate) fn is_of_parked_job(tables: &Tables, work_item: &WorkItem) -> bool {
    tables.is_parked(work_item.spec().driver) && !work_item.is_detached && !work_item.spec().id.is_rerun()
}

/// Whether it is a task that is not to run until its job goes on.
pub(crate) fn is_parked_task(tables: &Tables, work_item: &WorkItem) -> bool {
    work_item.actor.is_none() && is_of_parked_job(tables, work_item) && !outlasts_parking(work_item)
}

/// From when the timeouts of this work item count at the earliest, if its job has been parked.
pub(crate) fn timeouts_begin_at(now: Time, tables: &Tables, executor: &Executor, id: TaskId) -> Option<Time> {
    let work_item = tables.work_item(id)?;
    jobs_timeouts_begin_at(now, tables, executor, work_item.spec().driver).filter(|_| !work_item.is_detached)
}

pub(crate) fn jobs_timeouts_begin_at(now: Time, tables: &Tables, executor: &Executor, job: CallerId) -> Option<Time> {
    Some(if tables.is_parked(job) { now } else { *executor.parked_at.get(&job)? } + RETURN_ALLOWANCE)
}

impl Parking {
    fn job(&mut self, now: Time, driver: CallerId) -> &mut ParkedJob {
        let begin = || ParkedJob { since: now, withheld: BTreeSet::new(), lenders: BTreeSet::new() };
        self.parked.entry(driver).or_insert_with(begin)
    }

    /// Returns whether the task, which is ready, is not to be placed.
    pub fn withholds(&mut self, now: Time, tables: &Tables, task: &WorkItem) -> bool {
        let (spec, is_withheld) = (task.spec(), is_parked_task(tables, task));
        if is_withheld {
            self.job(now, spec.driver).withheld.insert(spec.id);
        } else if let Some(job) = self.parked.get_mut(&spec.driver) {
            job.withheld.remove(&spec.id);
        }
        is_withheld
    }

    pub fn look(&mut self, now: Time, tables: &Tables, executor: &mut Executor) -> Vec<Step> {
        executor.parked_at.retain(|_, at| now - *at < MEMORY);
        let mut steps = Vec::from_iter(executor.worker_pool.parked_tasks.drain(..).map(Step::Place));
        for (driver, job) in self.parked.extract_if(.., |driver, _| !tables.is_parked(*driver)) {
            executor.parked_at.insert(driver, now);
            job.lenders.into_iter().for_each(|lender| executor.set_lending(lender, false));
            steps.extend(job.withheld.into_iter().map(Step::Place));
        }
        for driver in tables.absences().drivers().filter(|it| tables.is_parked(*it)) {
            executor.parked_at.insert(driver, now);
            self.job(now, driver);
        }
        if self.parked.is_empty() {
            return steps;
        }
        let running = executor.running_work_items().filter_map(|id| tables.work_item(id));
        for work_item in Vec::from_iter(running.filter(|it| is_of_parked_job(tables, it))) {
            let (spec, job) = (work_item.spec(), self.job(now, work_item.spec().driver));
            if outlasts_parking(work_item) {
                if spec.group().is_none() {
                    executor.set_lending(spec.id, true);
                    job.lenders.insert(spec.id);
                }
            } else if let Some(attempt) = executor.attempts.get(&spec.id).filter(|_| work_item.actor.is_none()) {
                let holds_only_cores = spec.group().is_none() && work_item.demand().resources.other.is_empty();
                if now - job.since >= GRACE && !(attempt.loan.is_blocked() && holds_only_cores) {
                    steps.push(Step::Stop(attempt.session));
                }
            }
        }
        steps
    }
}
