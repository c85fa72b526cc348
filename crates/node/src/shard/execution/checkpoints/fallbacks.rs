//! How much history is kept behind a job's checkpoints, and when the job falls back on it.

use upwell_protocol::{Demand, NodeInfo, TaskId};
use upwell_store::tables::{Job, Record};

use crate::context::Context;
use crate::shard::log::Ledger;

/// A fallback is in its node's memory, and moves with its job.
const MAX_BYTES: u64 = 8 << 20;
const MAX_BYTES_IN_SHARD: u64 = 32 << 20;
/// An upgrade may have reached every machine of a large cluster, and each takes a worker to find out.
const MAX_UNFIT_NODES: usize = 8;

/// Follows each cut. The node runs so many `jobs` that may have fallbacks.
pub(crate) fn trim(cx: &mut Context, ledger: &mut Ledger, job: TaskId, jobs: usize) {
    if !ledger.tables().is_fallback_within(job, MAX_BYTES.min(MAX_BYTES_IN_SHARD / jobs.max(1) as u64)) {
        ledger.commit(cx, Record::DropFallback(job));
    }
}

/// Returns whether it had one. Its worker is then replaced.
pub(crate) fn fall_back(cx: &mut Context, ledger: &mut Ledger, job: TaskId) -> bool {
    if ledger.tables().job(job).is_some_and(|job| job.current_chain().is_some()) {
        ledger.commit(cx, Record::FallBackFromChain(job));
        return true;
    }
    let has_fallback = ledger.tables().job(job).is_some_and(Job::has_fallback);
    if has_fallback {
        ledger.commit(cx, Record::FallBack(job));
    }
    has_fallback
}

/// For a job that is about to be placed.
pub(crate) fn fall_back_if_unfit(cx: &mut Context, ledger: &mut Ledger, job: TaskId) {
    let demand = ledger.tables().job(job).map(Job::demand).filter(|demand| !demand.terms.unfit.is_empty());
    let is_hopeless = |Demand { resources, terms, .. }: &Demand| {
        let suits = terms.filter(cx.view, resources);
        let fits = |node: &NodeInfo| node.resources.covers(resources) && suits(node);
        terms.unfit.len() >= MAX_UNFIT_NODES || !cx.view.working_nodes().any(fits)
    };
    if demand.is_some_and(is_hopeless) {
        fall_back(cx, ledger, job);
    }
}
