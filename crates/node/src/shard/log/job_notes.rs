//! Logs what the processes of a submitted job say, on its way to the shard that lists the job.

use upwell_protocol::jobs::{JobNews, JobNote};
use upwell_protocol::session::Warning;
use upwell_protocol::{CallerId, Duration, Need, TaskId, Time};
use upwell_store::tables::Record;

use super::shard_log::ShardLog;
use crate::context::Context;

/// A node logs a byte of its workers' prints in each microsecond, and may be this far ahead of that.
const BURST: Duration = Duration::from_secs(16);
/// About what a print takes beside its text.
const OVERHEAD_BYTES: usize = 100;
/// For a job's shard that is down.
const MAX_UNSENT_MESSAGES: usize = 200_000;

#[derive(Default)]
pub(crate) struct OutputBudget {
    paid_until: Time,
    /// The last job that has been told of its output being dropped.
    told: Option<CallerId>,
}

/// Among the prints of a step that is open, or of an actor's threads that belong to none.
#[derive(Clone, Copy)]
pub(crate) struct PrintPlace {
    pub work_item: TaskId,
    pub step: Option<TaskId>,
    pub number: u64,
}

pub(crate) fn keep(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    place: Option<PrintPlace>,
    driver: CallerId,
    note: JobNote,
) {
    if let (Some(PrintPlace { work_item, step, number }), JobNews::Printed { key, .. }) = (place, &note.news)
        && shard_log.tables().has_printed(work_item, step, number, *key)
    {
        return;
    }
    match refusal(cx, shard_log, driver, &note.news) {
        None if let Some(PrintPlace { work_item, step, number }) = place => {
            shard_log.commit(cx, Record::Printed { work_item, step, number, driver, note: Box::new(note) })
        }
        None => shard_log.commit(cx, Record::Job(driver, Box::new(note))),
        Some(_) if shard_log.output_budget.told.replace(driver) == Some(driver) => {}
        Some(why) => {
            let text = format!("Some of this job's output has not been kept, since {why}.");
            shard_log.commit(cx, Record::Warn(driver, Warning { key: format!("output:{why}"), text }))
        }
    }
}

fn refusal(cx: &Context, shard_log: &mut ShardLog, driver: CallerId, news: &JobNews) -> Option<&'static str> {
    let size_bytes = (news.size_bytes() + OVERHEAD_BYTES) as u64;
    let channel = shard_log.tables().shard_outbox().channel(driver.shard);
    match news {
        JobNews::Printed { .. } | JobNews::Wrote { .. }
            if cx.disks.shortage(cx.view, shard_log.shard, size_bytes, Need::Log).is_some() =>
        {
            Some("a disk was full")
        }
        JobNews::Printed { .. } if channel.is_some_and(|it| it.outbox.len() > MAX_UNSENT_MESSAGES) => {
            Some("the shard that keeps it was down")
        }
        JobNews::Printed { .. } if shard_log.output_budget.paid_until > cx.now + BURST => {
            Some("the workers of one node printed more than 1 MB a second")
        }
        JobNews::Printed { .. } => {
            let paid_until = &mut shard_log.output_budget.paid_until;
            *paid_until = cx.now.max(*paid_until) + Duration::from_micros(size_bytes);
            None
        }
        _ => None,
    }
}
