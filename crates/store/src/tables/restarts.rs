//! Actors that keep no history. Such an actor's log has only the calls that are still open, and when it loses its process
//! the log begins again with its constructor.
//!
//! None of its calls is run until that call and the end of the constructor are saved. So whoever takes over the shard
//! knows of every call that may have begun, and runs none twice unless it may be retried.

use upwell_protocol::session::Warning;
use upwell_protocol::{Failure, TaskId};

use super::delivery::Delivery;
use super::job::StepId;
use super::record::Letter;
use super::{Effect, cancel, crashes, errands};

/// A new primary has taken over, so every process of this shard has gone.
pub(super) fn lose_all(d: &mut Delivery) {
    let running = d.tables.jobs.open().filter(|(_, job)| job.has_state_to_lose());
    let mut actors: Vec<_> = running.map(|(id, _)| *id).collect();
    actors.sort_unstable();
    actors.into_iter().for_each(|id| lose(d, id, "its node was lost"));
}

/// The actor's worker has gone, so the indices of its steps may change.
pub(super) fn lose(d: &mut Delivery, id: TaskId, cause: &str) {
    let job = d.tables.jobs.named(id);
    let (class, driver) = (job.spec().label.clone(), job.spec().driver);
    if !crashes::may_restart(job) {
        let reason = format!("{cause}, and max_restarts allows no more restarts");
        return errands::bury(d, id, Failure::ActorDied { class, reason }, None);
    }
    for index in job.indices() {
        let failure = |function, _| Failure::ActorRestarted { class: class.clone(), function };
        crashes::charge(d, StepId { job: id, index }, failure);
    }
    let job = d.tables.jobs.named(id);
    let before: Vec<_> = job.holds().collect();
    job.begin_again(d.lsn);
    d.effects.extend(cancel::marked_steps(job).map(Effect::Cancelled));
    d.tables.objects.hold_all(job.holds());
    d.tables.objects.release_gradually(before, d.tables.release_ration());

    // A caller that had no call in flight would not know otherwise.
    let text =
        format!("An actor of {class} has started again from its constructor, as recovery=\"restart\" asks: {cause}.");
    d.send(driver.shard, Letter::Warn(driver, Warning { key: format!("restarted:{class}"), text }));
}
