//! What the end of an attempt means for its step: a result, nothing new, or proof that its code does not repeat itself.

use upwell_protocol::session::Finish;
use upwell_protocol::{Duration, Failure};
use upwell_store::tables::{Progress, Record};

use super::checkpoints::Effort;
use super::divergence::Replay;
use crate::context::Context;
use crate::shard::log::Ledger;

pub(super) fn record(cx: &mut Context, ledger: &mut Ledger, mut replay: Replay, finish: Finish) {
    let (attempt, tables) = (&*replay.attempt, ledger.tables());
    let id = attempt.step;
    let (Some(job), Some(step)) = (tables.job(id.job), tables.step(id)) else { return };
    let is_new = step.progress == Progress::Open;
    let took = Duration::from_micros(finish.took_us.into());
    cx.chronicle.note_step(cx.now, &step.spec, attempt.session, finish.took_us);
    if is_new {
        let has_failed = finish.results.iter().any(|result| result.is_error);
        cx.chronicle.programs.note_end(cx.now, &step.spec, finish.took_us, has_failed);
    }
    if attempt.is_timed {
        cx.chronicle.totals.overhead.note(cx.now - (attempt.started_at + took));
    }
    if let Some(host) = &mut replay.host {
        host.vitals.note_step(cx, job, finish.took_us, is_new);
        let effort = Effort {
            took,
            work: Duration::from_micros(finish.work_us.into()),
            holds_objects: step.holds_any(),
            args_bytes: step.spec.args.len() as u64,
        };
        host.handle_finished(cx.now, id, effort, finish.checkpoint.as_ref().filter(|_| is_new));
    }
    // A step that was interrupted has not had the chance to repeat itself.
    let is_cancelled = || tables.cancellation(id).is_some();
    if step.spec.deterministic {
        if !attempt.was_faithful(step, finish.digest) && (job.actor.is_some() || !is_cancelled()) {
            let divergence = Failure::Diverged { function: step.spec.label.clone() };
            let failure = job.actor.as_ref().map(|actor| actor.died(divergence.to_string())).unwrap_or(divergence);
            return ledger.commit(cx, Record::Fail { job: id.job, failure });
        }
    } else if attempt.replaying && !is_cancelled() {
        replay.finish(cx, ledger, finish.digest);
        if ledger.tables().job(id.job).is_none() {
            return;
        }
    }
    if is_new {
        ledger.commit(cx, Record::Finish { step: id, finish });
    }
}
