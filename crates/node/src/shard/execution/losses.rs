//! Actors that are given values which were lost with their shards.
//!
//! That a step was told of a loss goes into its history, so its replay may be told the same. A finished step whose
//! replay meets any other loss had the value at first. Its actor ends, since it would otherwise go on from a state that
//! contradicts its earlier replies.

use upwell_protocol::session::Warning;
use upwell_protocol::{Body, Digest, Failure, ObjectId, TaskId, Value, codec};
use upwell_store::tables::{Progress, Record};
use xxhash_rust::xxh3::xxh3_128;

use super::{Asks, Executor, Question, Verdict};
use crate::context::Context;
use crate::shard::log::ShardLog;

/// Returns whether the attempt at `task` may be given these values of these objects.
pub(crate) fn admit(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &mut Executor,
    task: TaskId,
    objects: &[ObjectId],
    values: &[Value],
) -> bool {
    let Some(attempt) = executor.attempts.get_mut(&task) else { return true };
    let Some(instance) = executor.instances.get_mut(&attempt.step.work_item) else { return true };
    attempt.note_given(values);
    let lost = objects.iter().zip(values).filter(|(_, value)| matches!(value.body, Body::Failure(Failure::Lost)));
    let lost = Vec::from_iter(lost.map(|(object, _)| *object));
    let tables = shard_log.tables();
    let Some(step) = lost.first().and_then(|_| tables.step(attempt.step)) else { return true };
    instance.handle_loss();

    let (input_stream, digest) = (attempt.input_stream(), Digest(xxh3_128(&codec::encode(&lost)).to_le_bytes()));
    if attempt.recall(step, input_stream, digest).is_some() {
        attempt.news_of_catching_up(step).into_iter().for_each(|news| cx.reply(attempt.session, news));
        return true;
    }
    if step.progress != Progress::Open {
        let (label, object) = (&step.spec.label, lost[0]);
        let text = format!("An actor cannot be recovered: its call {label} had read {object}, which is gone for good.");
        shard_log.commit(cx, Record::Warn(step.spec.driver, Warning { key: format!("lost:{label}"), text }));
        shard_log.commit(cx, Record::Fail { work_item: attempt.step.work_item, failure: Failure::Lost });
        return false;
    }
    // A replay would take this loss for that of an earlier read, which this node's cache may have answered.
    let mut blobs = lost.iter().filter_map(|object| tables.objects().value(*object)?.0.blob());
    if !blobs.any(|blob| attempt.has_blob_of(blob.id.owner()))
        && let Verdict::New(by) = attempt.admit(step, Question { input_stream, digest, site: None, asks: Asks::Wait })
    {
        shard_log.commit(cx, Record::Choose { by, ready: Vec::new() });
    }
    true
}
