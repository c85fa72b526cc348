//! Serves what an actor's threads and coroutines make outside its calls, so that it too takes effect once.

use upwell_protocol::session::Reply;
use upwell_protocol::{Digest, TaskId};
use upwell_store::tables::{Answer, By, Event, Place, Record, Slot, StepId};

use super::reads::ReadId;
use crate::context::Context;
use crate::shard::execution::{Host, judge_background};
use crate::shard::log::{Deferred, Ledger, Mark};

/// Records a submission or a put, unless an earlier worker already did. Returns its true ID.
pub(super) fn make(
    cx: &mut Context,
    ledger: &mut Ledger,
    host: &mut Host,
    ReadId { session, number }: ReadId,
    (proposed, question): (TaskId, Digest),
    record: impl FnOnce(By) -> Record,
) -> TaskId {
    let replayed = host.background_replayed.take();
    let history = history_of(ledger, host);
    let (position, end) = (replayed.unwrap_or(usize::MAX).min(history.len()), history.len());
    let id = match history.get(position).cloned() {
        Some(Event { question: asked, answer: Answer::Made(id), .. }) if asked == question => {
            host.background_replayed = Some(position + 1).filter(|next| *next < end);
            id
        }
        Some(_) if !judge_background(cx, ledger, host, "one of its threads or tasks made a different call") => {
            return proposed;
        }
        _ => {
            let slot = Some(Slot { place: Place::Main(position), question });
            ledger.commit(cx, record(By::Step { step: StepId::background(host.job), slot }));
            proposed
        }
    };
    if replayed.is_some() {
        let identity = Reply::Identity { number, id, replaying: host.background_replayed.is_some() };
        ledger.wait_for(Mark::Mirrored, ledger.appended(), Deferred::Reply(session, identity.into()));
    }
    id
}

/// A worker takes a checkpoint only when it has replayed all that it is going to. Returns whether the actor goes on.
pub(super) fn handle_checkpoint(cx: &mut Context, ledger: &mut Ledger, host: &mut Host) -> bool {
    let replayed = host.background_replayed.as_mut().map(|position| std::mem::replace(position, usize::MAX));
    replayed.is_none_or(|position| position >= history_of(ledger, host).len())
        || judge_background(cx, ledger, host, "one of its threads or tasks left out a call")
}

fn history_of<'a>(ledger: &'a Ledger, host: &Host) -> &'a [Event] {
    ledger.tables().step(StepId::background(host.job)).map_or(&[], |step| &step.history)
}
