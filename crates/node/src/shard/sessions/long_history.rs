//! Tells a driver, once, that one of its tasks has a history that is growing costly.

use upwell_protocol::session::Warning;
use upwell_store::tables::{By, Record};

use crate::context::Context;
use crate::shard::log::ShardLog;

/// Some tens of megabytes, and some seconds to replay.
const LONG_HISTORY: usize = 100_000;

/// Call before anything enters a history, since only the entry that passes the limit is remarked on.
pub(super) fn warn_if_long(cx: &mut Context, shard_log: &mut ShardLog, by: By) {
    if let By::Step { step, .. } = by
        && let Some(step) = shard_log.tables().step(step)
        && step.history.len() == LONG_HISTORY
    {
        let text = format!(
            "One run of {} has made {LONG_HISTORY} calls. They and their results are kept until it returns or has a savepoint, \
             and would all be replayed to recover it.",
            step.spec.label
        );
        let warning = Warning { key: format!("long history:{}", step.spec.label), text };
        shard_log.commit(cx, Record::Warn(step.spec.driver, warning));
    }
}
