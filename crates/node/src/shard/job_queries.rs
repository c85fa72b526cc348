//! Tells a watcher of the jobs that a node's shards list, and of the metrics that they keep. It can only read.

use upwell_protocol::jobs::{JobQuery, JobReport, Listing, Page};
use upwell_protocol::{CallerId, Lsn, codec};
use upwell_store::tables::jobs;

use super::Shard;
use super::log::Mark;

pub(crate) fn answer<'a>(shards: impl Iterator<Item = &'a Shard>, query: &JobQuery) -> Vec<u8> {
    // What it has inherited may yet be lost.
    let shards: Vec<_> = shards.filter(|shard| shard.is_saving()).collect();
    match *query {
        JobQuery::List => {
            let reports = |shard: &&'a Shard| {
                let shard = *shard;
                shard.shard_log.tables().jobs().drivers().filter_map(move |driver| report(shard, driver))
            };
            let jobs = shards.iter().flat_map(reports).collect();
            codec::encode(&Listing { shards: shards.iter().map(|shard| shard.shard_log.shard).collect(), jobs })
        }
        JobQuery::Output { driver, from } => codec::encode(&shards.iter().find_map(|shard| page(shard, driver, from))),
        JobQuery::Metrics => {
            let readings = |shard: &&'a Shard| shard.shard_log.tables().metrics().readings(shard.shard_log.shard);
            codec::encode(&Vec::from_iter(shards.iter().flat_map(readings)))
        }
    }
}

fn is_saved(shard: &Shard) -> impl Fn(Lsn) -> bool {
    |lsn| shard.shard_log.has_reached(Mark::Replicated, lsn)
}

fn report(shard: &Shard, driver: CallerId) -> Option<JobReport> {
    jobs::report(shard.shard_log.tables(), driver, is_saved(shard))
}

fn page(shard: &Shard, driver: CallerId, from: u64) -> Option<Page> {
    let output = &shard.shard_log.tables().jobs().get(driver)?.output;
    let (saved, all) = (output.saved_count(is_saved(shard)), output.count());
    Some(Page { blocks: output.page(from), saved, all, job: report(shard, driver)? })
}
