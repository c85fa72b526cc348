//! Ends the actors that are still busy long after their job's script has ended, or once the job is deleted. Idle ones
//! end by themselves.
//!
//! Their calls are saved, and an endless loop looks like a long one. So until then they go on, but the job is parked
//! whenever other work wants their room. See the `watch` crate's `admission`.

use std::collections::BTreeMap;

use upwell_protocol::jobs::Description;
use upwell_protocol::{CallerId, Duration, ShardId, Time, earliest};
use upwell_store::tables::Record;
use upwell_store::tables::jobs::Job;
use upwell_store::tables::orphan_sets::{self, Ruling};

use crate::context::Context;
use crate::shard::log::{ShardLog, retention};

/// What is left of the job may have made more.
const REPEAT_GAP: Duration = Duration::from_secs(8);
/// Most jobs' actors have gone by then.
const BRIEF: Duration = Duration::from_secs(3);
/// After this a failed job's names are free, so that it can be run again. Another's last calls may still look them up.
const NAMES_LAST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Lingering(BTreeMap<CallerId, EndedJob>);

struct EndedJob {
    ended_at: Time,
    /// When its actors are next to be ended, if they ever are.
    due_at: Option<Time>,
    /// That time does not count.
    parked_since: Option<Time>,
    /// Unless the job has asked for its own time to linger.
    unname_at: Option<Time>,
}

impl Lingering {
    pub fn recover(cx: &Context, shard_log: &ShardLog) -> Self {
        let (mut lingering, tables) = (Lingering::default(), shard_log.tables());
        let jobs = tables.jobs().drivers().chain(tables.deleted_jobs().iter().copied());
        for driver in jobs.filter(|driver| orphan_sets::has_wards(tables, *driver)) {
            lingering.handle_end(cx, shard_log, driver);
        }
        lingering
    }

    /// Also for its deletion, and for the word that it has actors, which may come later.
    pub fn handle_end(&mut self, cx: &Context, shard_log: &ShardLog, driver: CallerId) {
        let linger = match shard_log.tables().jobs().get(driver) {
            Some(job) if !job.has_ended() => return,
            Some(job) if lingers_by_default(job) => Some(retention(cx)),
            Some(job) => job.description.linger_ms.map(Duration::from_millis),
            None if shard_log.tables().deleted_jobs().contains(&driver) => Some(Duration::ZERO),
            None => return,
        };
        let due_at = linger.map(|linger| cx.now + linger);
        let is_by_default = shard_log.tables().jobs().get(driver).is_some_and(lingers_by_default);
        let unname_at = is_by_default.then_some(cx.now + NAMES_LAST);
        let job = self.0.entry(driver).or_insert(EndedJob { ended_at: cx.now, due_at, parked_since: None, unname_at });
        (job.due_at, job.parked_since) = (earliest([job.due_at, due_at]), None);
    }

    pub fn has_any(&self, now: Time, shard_log: &ShardLog) -> bool {
        let has_wards = |driver: &CallerId| orphan_sets::has_wards(shard_log.tables(), *driver);
        self.0.iter().any(|(driver, job)| now - job.ended_at >= BRIEF && has_wards(driver))
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        self.0.retain(|driver, job| {
            if job.unname_at.take_if(|at| *at <= cx.now).is_some()
                && !shard_log.tables().jobs().get(*driver).is_some_and(Job::has_succeeded)
                && orphan_sets::has_wards(shard_log.tables(), *driver)
            {
                shard_log.commit(cx, Record::OrphanSet(*driver, Ruling::Unname(all_shards(cx))));
            }
            let tables = shard_log.tables();
            if tables.jobs().parked().contains(driver) {
                job.parked_since.get_or_insert(cx.now);
                return true;
            }
            if let Some(since) = job.parked_since.take() {
                let is_in_the_way =
                    tables.jobs().get(*driver).is_some_and(|it| lingers_by_default(it) && it.is_in_the_way());
                job.due_at = job.due_at.map(|at| if is_in_the_way { cx.now } else { at + (cx.now - since) });
            }
            let has_wards = orphan_sets::has_wards(tables, *driver);
            if job.due_at.is_none_or(|at| at > cx.now) {
                return has_wards;
            }
            if !has_wards || tables.jobs().get(*driver).is_some_and(|job| !job.has_ended()) {
                return false;
            }
            shard_log.commit(cx, Record::OrphanSet(*driver, Ruling::Expel(all_shards(cx))));
            job.due_at = Some(cx.now + REPEAT_GAP);
            true
        });
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0
            .values()
            .filter_map(|job| earliest([job.due_at.filter(|_| job.parked_since.is_none()), job.unname_at]))
            .min()
    }
}

fn lingers_by_default(job: &Job) -> bool {
    job.description.linger_ms == Some(Description::UNTIL_RETENTION)
}

fn all_shards(cx: &Context) -> Vec<ShardId> {
    cx.view.shards.keys().copied().filter(|shard| !cx.view.is_lost(*shard)).collect()
}
