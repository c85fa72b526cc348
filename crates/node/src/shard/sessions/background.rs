//! Serves what an actor's threads and coroutines make outside its calls, so that it too takes effect once.

use upwell_protocol::session::{Branch, CallSite, Reply};
use upwell_protocol::{Digest, TaskId};
use upwell_store::tables::{Answer, By, Event, Record, Slot, StepId};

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
    (proposed, question, site): (TaskId, Digest, Option<CallSite>),
    record: impl FnOnce(By) -> Record,
) -> TaskId {
    let was_replaying = host.background_replayed.is_some();
    let mut matcher = host.background_replayed.take().unwrap_or_default();
    let mut earlier = matcher.claim(history_of(ledger, host), Branch::MAIN, question).cloned();
    if earlier.is_none() && !matcher.is_done() {
        if !judge_background(cx, ledger, host, "one of its threads or tasks made a different call") {
            return proposed;
        }
        earlier = site.and_then(|site| matcher.claim_alike(history_of(ledger, host), Branch::MAIN, site).cloned());
    }
    host.background_replayed = (!matcher.is_done()).then_some(matcher);
    let id = match earlier {
        Some(Event { answer: Answer::Made(id), .. }) => id,
        _ => {
            let slot = Some(Slot { branch: Branch::MAIN, question, site });
            ledger.commit(cx, record(By::Step { step: StepId::background(host.job), slot }));
            proposed
        }
    };
    if was_replaying {
        let identity = Reply::Identity { number, id, replaying: host.background_replayed.is_some() };
        ledger.wait_for(Mark::Mirrored, ledger.appended(), Deferred::Reply(session, identity.into()));
    }
    id
}

/// A worker takes a checkpoint only when it has replayed all that it is going to. Returns whether the actor goes on.
pub(super) fn handle_checkpoint(cx: &mut Context, ledger: &mut Ledger, host: &mut Host) -> bool {
    host.background_replayed.as_mut().map(std::mem::take).is_none_or(|matcher| matcher.is_done())
        || judge_background(cx, ledger, host, "one of its threads or tasks left out a call")
}

fn history_of<'a>(ledger: &'a Ledger, host: &Host) -> &'a [Event] {
    ledger.tables().step(StepId::background(host.job)).map_or(&[], |step| &step.history)
}
