//! Tells a program of its work items that get no worker, and of its actors that find no room. Other actors may hold it
//! for ever, which no task does.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::{CallerId, Duration, Resources, TaskId, Time};
use upwell_store::tables::WorkItem;

use super::waiting;
use crate::context::Context;
use crate::shard::execution::Executor;
use crate::shard::log::ShardLog;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Starvation {
    /// When to look whether each has been given its resources.
    looks: VecDeque<(Time, TaskId)>,
    warned: BTreeSet<(CallerId, Resources)>,
    told_why: BTreeSet<(CallerId, String)>,
    /// When to say that the machine's memory keeps recoveries waiting, if it still does.
    cramped: Option<Option<Time>>,
}

impl Starvation {
    pub fn watch(&mut self, now: Time, actor: TaskId) {
        self.looks.push_back((now + TIMEOUT, actor));
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor) {
        self.tell_if_cramped(cx, shard_log, executor);
        while let Some(&(_, id)) = self.looks.front().filter(|(at, _)| *at <= cx.now) {
            self.looks.pop_front();
            let is_staffed = executor.instances.contains_key(&id) || executor.worker_pool.has_started(id);
            let Some(work_item) = shard_log
                .tables()
                .work_item(id)
                .filter(|work_item| !is_staffed && !work_item.is_dead() && !work_item.has_state())
            else {
                continue;
            };
            let (spec, needs) = (work_item.spec(), &work_item.demand().resources);
            // One that no node could hold has been reported already.
            let could_fit = cx.view.living_nodes().any(|info| info.resources.covers(needs));
            if could_fit && self.warned.insert((spec.driver, needs.clone())) {
                let text = format!(
                    "The actor {} has waited {} s for {needs}. An actor holds its resources for as long as it lives, \
                     so if others have them, ask for less, end some, or add a node. `upwell list actors` shows them.",
                    spec.label,
                    TIMEOUT.as_secs(),
                );
                let (driver, cause) = (spec.driver, format!("room for {needs}"));
                waiting::warn(cx, shard_log, driver, cause, text);
            }
        }
    }

    fn tell_if_cramped(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor) {
        let is_cramped = executor.worker_pool.local.turns_recoveries_away();
        self.cramped = is_cramped.then(|| self.cramped.unwrap_or(Some(cx.now + TIMEOUT)));
        if self.cramped.as_mut().and_then(|at| at.take_if(|at| *at <= cx.now)).is_some() {
            let text = format!(
                "Node {} has almost no memory left. Actors that are being recovered wait for a node that has, so bring \
                 back a lost machine, add one, or end some work.",
                cx.me()
            );
            for driver in BTreeSet::from_iter(shard_log.tables().open_work_items().map(|it| it.spec().driver)) {
                waiting::warn(cx, shard_log, driver, "memory for recoveries", text.clone());
            }
        }
    }

    pub fn handle_no_workers(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor, reason: &str) {
        for id in executor.worker_pool.unstaffed() {
            if let Some(spec) = shard_log.tables().work_item(*id).map(WorkItem::spec)
                && self.told_why.insert((spec.driver, reason.into()))
            {
                let text =
                    format!("{} waits for a worker, and node {} cannot start one: {reason}.", spec.label, cx.me());
                let driver = spec.driver;
                waiting::warn(cx, shard_log, driver, reason, text);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.looks.front().map(|(at, _)| *at)
    }
}
