//! Serves what an actor's threads and coroutines make outside its calls, so that it too takes effect once.

use upwell_protocol::session::{CallSite, InputStream, Reply};
use upwell_protocol::{Digest, TaskId};
use upwell_store::tables::{Answer, By, Event, Record, Slot, StepId};

use super::reads::ReadId;
use crate::context::Context;
use crate::shard::execution::{ActorInstance, judge_background};
use crate::shard::log::{Deferred, Mark, ShardLog};

/// Records a submission or a put, unless an earlier worker already did. Returns its true ID.
pub(super) fn make(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    instance: &mut ActorInstance,
    ReadId { session, number }: ReadId,
    (proposed, question, site): (TaskId, Digest, Option<CallSite>),
    record: impl FnOnce(By) -> Record,
) -> TaskId {
    let was_replaying = instance.background_replayed.is_some();
    let mut matcher = instance.background_replayed.take().unwrap_or_default();
    let mut earlier = matcher.claim(history_of(shard_log, instance), InputStream::MAIN, question).cloned();
    if earlier.is_none() && !matcher.is_done() {
        if !judge_background(cx, shard_log, instance, "one of its threads or tasks made a different call") {
            return proposed;
        }
        earlier = site
            .and_then(|site| matcher.claim_alike(history_of(shard_log, instance), InputStream::MAIN, site).cloned());
    }
    instance.background_replayed = (!matcher.is_done()).then_some(matcher);
    let id = match earlier {
        Some(Event { answer: Answer::Made(id), .. }) => id,
        _ => {
            let slot = Some(Slot { input_stream: InputStream::MAIN, question, site });
            shard_log.commit(cx, record(By::Step { step: StepId::background(instance.work_item), slot }));
            proposed
        }
    };
    if was_replaying {
        let identity = Reply::Identity { number, id, replaying: instance.background_replayed.is_some() };
        shard_log.wait_for(Mark::Replicated, shard_log.appended(), Deferred::Reply(session, identity.into()));
    }
    id
}

/// A worker takes a checkpoint only when it has replayed all that it is going to. Returns whether the actor goes on.
pub(super) fn handle_checkpoint(cx: &mut Context, shard_log: &mut ShardLog, instance: &mut ActorInstance) -> bool {
    instance.background_replayed.as_mut().map(std::mem::take).is_none_or(|matcher| matcher.is_done())
        || judge_background(cx, shard_log, instance, "one of its threads or tasks left out a call")
}

fn history_of<'a>(shard_log: &'a ShardLog, instance: &ActorInstance) -> &'a [Event] {
    shard_log.tables().step(StepId::background(instance.work_item)).map_or(&[], |step| &step.history)
}
