//! What the end of an attempt means for its step: a result, nothing new, or proof that its code does not repeat itself.

use upwell_protocol::session::Finish;
use upwell_protocol::{Duration, Failure};
use upwell_store::tables::{Progress, Record};

use super::checkpoints::Effort;
use super::divergence::Replay;
use crate::context::Context;
use crate::shard::log::ShardLog;

pub(super) fn record(cx: &mut Context, shard_log: &mut ShardLog, mut replay: Replay, finish: Finish) {
    let (attempt, tables) = (&*replay.attempt, shard_log.tables());
    let id = attempt.step;
    let (Some(work_item), Some(step)) = (tables.work_item(id.work_item), tables.step(id)) else { return };
    let is_new = step.progress == Progress::Open;
    let took = Duration::from_micros(finish.took_us.into());
    cx.event_buffer.note_step(cx.now, &step.spec, attempt.session, finish.took_us);
    if is_new {
        let has_failed = finish.results.iter().any(|result| result.is_error);
        cx.event_buffer.programs.note_end(cx.now, &step.spec, finish.took_us, has_failed);
    }
    if let Some(overhead) = attempt.overhead(cx.now, took) {
        cx.event_buffer.totals.overhead.note(overhead);
    }
    if let Some(instance) = &mut replay.instance {
        instance.stats.note_step(cx, work_item, finish.took_us, is_new);
        let effort = Effort {
            took,
            work: Duration::from_micros(finish.work_us.into()),
            holds_objects: step.holds_any(),
            args_bytes: step.spec.args.len() as u64,
        };
        instance.handle_finished(cx.now, id, effort, finish.checkpoint.as_ref().filter(|_| is_new));
    }
    // A step that was interrupted has not had the chance to repeat itself.
    let is_cancelled = || tables.cancellation(id).is_some();
    if step.spec.deterministic {
        if !attempt.was_faithful(step, finish.digest) && (work_item.actor.is_some() || !is_cancelled()) {
            let divergence = Failure::Diverged { function: step.spec.label.clone() };
            let failure =
                work_item.actor.as_ref().map(|actor| actor.died(divergence.to_string())).unwrap_or(divergence);
            return shard_log.commit(cx, Record::Fail { work_item: id.work_item, failure });
        }
    } else if attempt.is_replaying() && !is_cancelled() {
        replay.finish(cx, shard_log, finish.digest);
        if shard_log.tables().work_item(id.work_item).is_none() {
            return;
        }
    }
    if is_new {
        shard_log.commit(cx, Record::Finish { step: id, finish });
    }
}
