//! Ends the actors that are still busy some time after their job's script has ended. Idle ones end by themselves.

use std::collections::BTreeMap;

use upwell_protocol::{CallerId, Duration, Time};
use upwell_store::tables::Record;
use upwell_store::tables::orphan_sets::{self, Ruling};

use crate::context::Context;
use crate::shard::log::ShardLog;

/// What is left of the job may have made more.
const REPEAT_GAP: Duration = Duration::from_secs(8);

/// When each ended job's actors are next to be ended.
#[derive(Default)]
pub(crate) struct Lingering(BTreeMap<CallerId, Time>);

impl Lingering {
    pub fn recover(now: Time, shard_log: &ShardLog) -> Self {
        let (mut lingering, tables) = (Lingering::default(), shard_log.tables());
        for driver in tables.jobs().drivers().filter(|driver| orphan_sets::has_wards(tables, *driver)) {
            lingering.handle_end(now, shard_log, driver);
        }
        lingering
    }

    pub fn handle_end(&mut self, now: Time, shard_log: &ShardLog, driver: CallerId) {
        let job = shard_log.tables().jobs().get(driver).filter(|job| job.has_ended());
        if let Some(linger_ms) = job.and_then(|job| job.description.linger_ms) {
            self.0.insert(driver, now + Duration::from_millis(linger_ms));
        }
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        self.0.retain(|driver, due_at| {
            if *due_at > cx.now {
                return true;
            }
            let tables = shard_log.tables();
            let is_running = tables.jobs().get(*driver).is_some_and(|job| !job.has_ended());
            if is_running || !orphan_sets::has_wards(tables, *driver) {
                return false;
            }
            let shards = cx.view.shards.keys().copied().filter(|shard| !cx.view.is_lost(*shard)).collect();
            shard_log.commit(cx, Record::OrphanSet(*driver, Ruling::Expel(shards)));
            *due_at = cx.now + REPEAT_GAP;
            true
        });
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.values().copied().min()
    }
}
