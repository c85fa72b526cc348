//! Tells a worker which of its work item's values have actors inside. It could not know that of one that it drops
//! unread, and the work item's history would keep those actors alive: see the store's `abandonment`.

use upwell_protocol::session::Reply;
use upwell_protocol::{ObjectId, SessionId};

use super::Executor;
use crate::context::Context;
use crate::shard::log::ShardLog;
use crate::shard::sessions::Callers;

fn news_of(shard_log: &ShardLog, value: ObjectId) -> Option<Reply> {
    let actors: Vec<_> =
        shard_log.tables().objects().value(value)?.0.refs.iter().copied().filter(|id| id.is_actor()).collect();
    (!actors.is_empty()).then_some(Reply::Carrier { value, actors })
}

/// The worker is about to replay a work item that holds these.
pub(super) fn tell_of_all(cx: &mut Context, shard_log: &ShardLog, worker: SessionId, values: &[ObjectId]) {
    values.iter().filter_map(|value| news_of(shard_log, *value)).for_each(|news| cx.reply(worker, news));
}

pub(crate) fn handle_sealed(
    cx: &mut Context,
    shard_log: &ShardLog,
    callers: &mut Callers,
    executor: &Executor,
    value: ObjectId,
) {
    let Some(news) = news_of(shard_log, value) else { return };
    let mut workers: Vec<_> = match callers.session_of(value.task.caller) {
        Some(maker) => callers.get(maker).filter(|maker| !maker.driver).map(|_| maker).into_iter().collect(),
        // The worker that asked for it may have died since.
        None => {
            let holds = |step| shard_log.tables().step(step).is_some_and(|step| step.held().contains(&value));
            executor.attempts.values().filter(|attempt| holds(attempt.step)).map(|attempt| attempt.session).collect()
        }
    };
    workers.sort_unstable();
    workers.into_iter().for_each(|worker| cx.reply(worker, news.clone()));
}
