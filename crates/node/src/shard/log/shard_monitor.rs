//! Watches for shards that are not saving. It records those that are lost, and tells drivers why they wait for others.

use std::collections::BTreeSet;

use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::{Cause, Duration, Lsn, Outage, SessionId, Time, View};
use upwell_store::tables::Record;

use super::{name_route, shard_log::ShardLog};
use crate::context::Context;
use crate::shard::sessions::{Callers, ReadId, Reads};

/// Only what two looks in a row have seen is worth a warning, so an ordinary failover causes none.
const LOOK_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ShardMonitor {
    pub has_logged_loss: bool,
    view: Option<View>,
    /// Of other shards, as the view shows them.
    outages: Vec<Outage>,
    look_at: Option<Time>,
    last_look: Look,
    told: Vec<(SessionId, Outage)>,
}

#[derive(Default)]
struct Look {
    outages: Vec<Outage>,
    awaited: Option<Lsn>,
    /// The oldest open read of each driver.
    reads: BTreeSet<ReadId>,
}

impl ShardMonitor {
    /// Returns whether it is time to look for the reads that a quarantined shard holds up.
    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog, callers: &Callers, reads: &Reads) -> bool {
        if self.view.as_ref().is_none_or(|view| view.version != cx.view.version) {
            let mut shards =
                BTreeSet::from_iter(cx.view.shards_changed_since(self.view.replace(cx.view.clone()).as_ref()));
            shards.extend(self.outages.iter().map(|outage| outage.shard));
            shards.remove(&shard_log.shard);
            self.outages = shards.into_iter().filter_map(|shard| Outage::of(cx.view, shard)).collect();
            for Outage { shard, .. } in self.outages.extract_if(.., |outage| outage.cause == Cause::Lost) {
                if !shard_log.tables().shard_outbox().is_closed(shard) {
                    shard_log.commit(cx, Record::Lost(shard));
                    self.has_logged_loss = true;
                }
            }
            name_route::replace_lost_registry(cx, shard_log);
        }
        if self.look_at.take_if(|at| *at <= cx.now).is_none() {
            return false;
        }
        self.look(cx, shard_log, callers, reads);
        self.outages.iter().any(|outage| matches!(outage.cause, Cause::Quarantined(_)))
    }

    /// Call once all else has acted. While nothing is amiss and nothing is being saved, no timer runs.
    pub fn arm(&mut self, now: Time, shard_log: &ShardLog) {
        if self.look_at.is_none() && (!self.outages.is_empty() || shard_log.awaited().is_some()) {
            self.look_at = Some(now + LOOK_GAP);
        }
    }

    fn look(&mut self, cx: &mut Context, shard_log: &ShardLog, callers: &Callers, reads: &Reads) {
        let look = Look { outages: self.outages.clone(), awaited: shard_log.awaited(), reads: BTreeSet::new() };
        let before = std::mem::replace(&mut self.last_look, look);
        let own =
            before.awaited.filter(|lsn| !shard_log.is_saved(*lsn)).map(|_| Outage::observed(cx.view, shard_log.shard));
        let lasting: Vec<_> = self.outages.iter().filter(|outage| before.outages.contains(outage)).collect();
        self.told.retain(|(_, outage)| own.as_ref() == Some(outage) || lasting.contains(&outage));

        // A driver that is yet to be welcomed is warned by its own client.
        let drivers = callers.iter().filter(|(_, caller)| caller.driver);
        let drivers =
            drivers.filter(|(_, caller)| caller.welcomed_at == Lsn(0) || shard_log.is_saved(caller.welcomed_at));
        for (session, _) in drivers {
            let oldest = reads.of_session(session).first().copied();
            self.last_look.reads.extend(oldest);
            // What a read depends on may be many shards away, so any driver that is kept waiting is told.
            let is_waiting = oldest.is_some_and(|read| before.reads.contains(&read));
            for outage in lasting.iter().copied().filter(|_| is_waiting).chain(&own) {
                if !self.told.contains(&(session, outage.clone())) {
                    self.told.push((session, outage.clone()));
                    cx.reply(session, Reply::Notice(Notice::Warning(outage.to_string())));
                }
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.look_at
    }
}

/// Warns the shard's own drivers, and those whose work it has.
pub(crate) fn warn_drivers(cx: &mut Context, shard_log: &ShardLog, callers: &Callers, text: &str) {
    let own = callers.iter().filter(|(_, caller)| caller.driver).map(|(_, caller)| caller.id);
    let served = shard_log.tables().open_work_items().map(|work_item| work_item.spec().driver);
    for driver in own.chain(served).collect::<BTreeSet<_>>() {
        cx.notify(driver, Notice::Warning(text.into()));
    }
}
