//! Keeps the time for a shard's [leases on names](name_leases).

use upwell_protocol::{Duration, Time};
use upwell_store::tables::Record;
use upwell_store::tables::name_leases::{self, Lapse};

use super::{name_route, shard_log::ShardLog};
use crate::context::Context;

/// Long enough for a crowd that starts together to be served by one question.
const LEASE: Duration = Duration::from_secs(3);

/// A new primary knows the age of nothing, so its leases end at once, and its recalls begin again.
#[derive(Default)]
pub(crate) struct NameTimer {
    leases_end: Time,
    /// When the recalls up to this number may end.
    recalls_end: Option<(Time, u64)>,
}

impl NameTimer {
    /// Call before anything that may answer a lookup.
    pub fn end_leases(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        if cx.now >= self.leases_end {
            self.leases_end = cx.now + LEASE;
            if name_leases::has_leases(shard_log.tables()) {
                shard_log.commit(cx, Record::NameLapse(Lapse::Leases));
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        self.end_leases(cx, shard_log);
        let down = name_leases::sources(shard_log.tables()).filter(|source| cx.view.primary(*source).is_none());
        for source in down.collect::<Vec<_>>() {
            shard_log.commit(cx, Record::NameLapse(Lapse::Source(source)));
        }
        self.recalls_end.take_if(|(_, last)| name_leases::recalls(shard_log.tables()).all(|number| number > *last));
        if let Some((_, last)) = self.recalls_end.take_if(|(at, _)| *at <= cx.now) {
            shard_log.commit(cx, Record::NameLapse(Lapse::Recalls(last)));
        }
        if self.recalls_end.is_none() {
            // Each shard of a route may have asked just as the lease of the next ran out. One more is for slack.
            let latest = name_leases::recalls(shard_log.tables()).max();
            self.recalls_end = latest.map(|last| (cx.now + LEASE * (name_route::longest(cx) + 1), last));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.recalls_end.map(|(at, _)| at)
    }
}
