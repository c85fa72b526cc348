//! What the end of an attempt means for its step: a result, nothing new, or proof that its code does not repeat itself.

use upwell_protocol::session::{Finish, Notice};
use upwell_protocol::{Duration, Failure};
use upwell_store::tables::{Progress, Record};

use super::actor::Host;
use super::attempt::Attempt;
use super::checkpoints::Effort;
use crate::context::Context;
use crate::shard::log::Ledger;

/// `host` is that of the step's actor, if it has one.
pub(super) fn record(
    cx: &mut Context,
    ledger: &mut Ledger,
    attempt: &Attempt,
    host: Option<&mut Host>,
    finish: Finish,
) {
    let (id, tables) = (attempt.step, ledger.tables());
    let (Some(job), Some(step)) = (tables.job(id.job), tables.step(id)) else { return };
    let (is_new, faithful) = (step.progress == Progress::Open, attempt.was_faithful(step, finish.digest));
    let took = Duration::from_micros(finish.took_us.into());
    cx.chronicle.note_step(cx.now, &step.spec, attempt.session, finish.took_us);
    if attempt.is_timed {
        cx.chronicle.totals.overhead.note(cx.now - (attempt.started_at + took));
    }
    let divergence = || Failure::Diverged { function: step.spec.label.clone() };
    let mut must_repeat = step.spec.deterministic;
    if let Some(host) = host {
        must_repeat |= host.is_unsure;
        host.vitals.note_step(cx, job, finish.took_us, is_new);
        let effort =
            Effort { took, work: Duration::from_micros(finish.work_us.into()), holds_objects: step.holds_any() };
        host.handle_finished(cx.now, id, effort, finish.checkpoint.as_ref().filter(|_| is_new));
        if !faithful && !must_repeat && !std::mem::replace(&mut host.warned, true) {
            let class = &job.spec().label;
            let text = format!("{class} was restored, but {}. Its state may differ from before.", divergence());
            cx.notify(step.spec.driver, Notice::Warning(text + " Use checkpoint=\"every_call\" to prevent this."));
        }
    }
    // A step that was interrupted has not had the chance to repeat itself.
    if !faithful && must_repeat && (job.actor.is_some() || tables.cancellation(id).is_none()) {
        let failure = job.actor.as_ref().map_or_else(divergence, |actor| actor.died(divergence().to_string()));
        ledger.commit(cx, Record::Fail { job: id.job, failure });
    } else if is_new {
        ledger.commit(cx, Record::Finish { step: id, finish });
    }
}
