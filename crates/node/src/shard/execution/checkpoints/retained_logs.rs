//! How much history is kept behind a work item's checkpoints, and when the work item falls back on it.

use upwell_protocol::{Demand, NodeInfo, TaskId};
use upwell_store::tables::{Record, WorkItem};

use crate::context::Context;
use crate::shard::log::ShardLog;

/// A retained log is in its node's memory, and moves with its work item.
const MAX_BYTES: u64 = 8 << 20;
const MAX_BYTES_IN_SHARD: u64 = 32 << 20;
/// An upgrade may have reached every machine of a large cluster, and each takes a worker to find out.
const MAX_UNFIT_NODES: usize = 8;

/// Follows each cut. The node runs so many `work_items` that may have retained logs.
pub(crate) fn trim(cx: &mut Context, shard_log: &mut ShardLog, work_item: TaskId, work_items: usize) {
    if !shard_log
        .tables()
        .is_retained_log_within(work_item, MAX_BYTES.min(MAX_BYTES_IN_SHARD / work_items.max(1) as u64))
    {
        shard_log.commit(cx, Record::DropRetainedLog(work_item));
    }
}

/// Returns whether it had one. Its worker is then replaced.
pub(crate) fn fall_back(cx: &mut Context, shard_log: &mut ShardLog, work_item: TaskId) -> bool {
    if shard_log.tables().work_item(work_item).is_some_and(|work_item| work_item.current_chain().is_some()) {
        shard_log.commit(cx, Record::FallBackFromChain(work_item));
        return true;
    }
    let has_retained_log = shard_log.tables().work_item(work_item).is_some_and(WorkItem::has_retained_log);
    if has_retained_log {
        shard_log.commit(cx, Record::FallBack(work_item));
    }
    has_retained_log
}

/// For a work item that is about to be placed.
pub(crate) fn fall_back_if_unfit(cx: &mut Context, shard_log: &mut ShardLog, work_item: TaskId) {
    let demand = shard_log
        .tables()
        .work_item(work_item)
        .map(WorkItem::demand)
        .filter(|demand| !demand.constraints.unfit.is_empty());
    let is_hopeless = |Demand { resources, constraints, .. }: &Demand| {
        let suits = constraints.filter(cx.view, resources);
        let fits = |node: &NodeInfo| node.resources.covers(resources) && suits(node);
        constraints.unfit.len() >= MAX_UNFIT_NODES || !cx.view.working_nodes().any(fits)
    };
    if demand.is_some_and(is_hopeless) {
        fall_back(cx, shard_log, work_item);
    }
}
