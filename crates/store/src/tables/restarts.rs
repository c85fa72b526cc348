//! Actors that keep no history. Such an actor's log has only the calls that are still open, and when it loses its
//! process the log begins again with its constructor.
//!
//! None of its calls is run until that call and the end of the constructor are saved. So whoever takes over the shard
//! knows of every call that may have begun, and runs none twice unless it may be retried.

use upwell_protocol::session::Warning;
use upwell_protocol::{Failure, TaskId};

use super::delivery::Delivery;
use super::record::ShardMessage;
use super::work_item::StepId;
use super::{Effect, actor_messages, cancel, crashes};

/// A new primary has taken over, so every process of this shard has gone.
pub(super) fn lose_all(d: &mut Delivery) {
    let running = d.tables.work_items.open().filter(|(_, work_item)| work_item.has_state_to_lose());
    let mut actors: Vec<_> = running.map(|(id, _)| *id).collect();
    actors.sort_unstable();
    actors.into_iter().for_each(|id| lose(d, id, "its node was lost"));
}

/// The actor's worker has gone, so the indices of its steps may change.
pub(super) fn lose(d: &mut Delivery, id: TaskId, cause: &str) {
    let work_item = d.tables.work_items.named(id);
    let (class, driver) = (work_item.spec().label.clone(), work_item.spec().driver);
    if !crashes::may_restart(work_item) {
        let reason = format!("{cause}, and max_restarts allows no more restarts");
        return actor_messages::bury(d, id, Failure::ActorDied { class, reason }, None);
    }
    for index in work_item.indices() {
        let failure = |function, _| Failure::ActorRestarted { class: class.clone(), function };
        crashes::charge(d, StepId { work_item: id, index }, failure);
    }
    let work_item = d.tables.work_items.named(id);
    let before: Vec<_> = work_item.holds().collect();
    work_item.begin_again(d.lsn);
    d.effects.extend(cancel::marked_steps(work_item).map(Effect::Cancelled));
    d.tables.objects.hold_all(work_item.holds());
    d.tables.objects.release_gradually(before, d.tables.release_ration());

    // A caller that had no call in flight would not know otherwise.
    let text =
        format!("An actor of {class} has started again from its constructor, as recovery=\"restart\" asks: {cause}.");
    d.send(driver.shard, ShardMessage::Warn(driver, Warning { key: format!("restarted:{class}"), text }));
}
