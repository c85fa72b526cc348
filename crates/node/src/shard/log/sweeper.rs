//! Commits the records that only the passing of time calls for. A shard with nothing to let go of sets no timer.

use upwell_protocol::{Duration, Time, earliest};
use upwell_store::tables::{RETENTION_TICKS, Record};

use super::shard_log::ShardLog;
use crate::context::Context;

/// Holds are given back to other shards in batches, this often.
const SETTLE_GAP: Duration = Duration::from_millis(50);

/// How long the refs of a driver that has gone are kept.
pub(crate) fn retention(cx: &Context) -> Duration {
    Duration::from_secs(cx.view.cluster_config.retention_s.into())
}

#[derive(Default)]
pub(crate) struct Sweeper {
    settle_at: Option<Time>,
    age_at: Option<Time>,
}

impl Sweeper {
    pub fn arm(&mut self, cx: &Context, shard_log: &ShardLog) {
        let tables = shard_log.tables();
        if tables.objects().owes() {
            self.settle_at.get_or_insert(cx.now + SETTLE_GAP);
        }
        if tables.leases().retains_any() || tables.warnings().iter().next().is_some() || !tables.sources().is_empty() {
            self.age_at.get_or_insert(cx.now + retention(cx) / RETENTION_TICKS.into());
        }
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        if self.settle_at.take_if(|at| *at <= cx.now).is_some() {
            shard_log.commit(cx, Record::Settle);
        }
        if self.age_at.take_if(|at| *at <= cx.now).is_some() {
            shard_log.commit(cx, Record::Age);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.settle_at, self.age_at])
    }
}
