//! How a work item gets on: its steps finish, its log is cut by checkpoints, and it fails or moves to another shard.

use upwell_protocol::session::Finish;
use upwell_protocol::{Body, Failure, ShardId, TaskId, Value};

use super::background::Extent;
use super::delivery::Delivery;
use super::loss::Leg;
use super::objects::{Marks, RecoverySource, Waiter};
use super::record::{MoveReason, ShardMessage};
use super::submissions::admit_copied;
use super::work_item::{Progress, StepId, WorkItem};
use super::{Tables, actor_messages, cancel, chains, ref_batch, retained_log, streams};

pub(super) fn finish_step(
    d: &mut Delivery,
    id: StepId,
    Finish { mut results, digest, checkpoint: state, took_us, .. }: Finish,
) {
    let was_refused = results.iter().any(|result| matches!(result.body, Body::Failure(Failure::OutOfDisk { .. })));
    let is_answered = d.tables.work_items.named(id.work_item).unwinding(id.index).is_some();
    let is_overruled = wind_up(d, id, &mut results) || was_refused;
    let tables = &mut *d.tables;
    let linked_at = chains::note_finish(tables, id.work_item, took_us, d.lsn);
    let work_item = tables.work_items.named(id.work_item);
    let is_actor = work_item.actor.is_some();
    work_item.crashes = 0;
    let keeps_no_history = work_item.spec().keeps_no_history();
    if is_overruled || (keeps_no_history && id.index == 0) {
        work_item.upset(d.lsn);
    }
    let (program, step) =
        (work_item.spec().program_ahead(), work_item.step(id.index).expect("a running step is in its job"));
    // A kill or another caller could get in ahead of an actor's reply, and so of what a task has made of one.
    let is_protected = !is_actor && step.history.is_empty();
    let basis = step.rests_on.max(linked_at.unwrap_or_default());
    let step = work_item.step_mut(id.index);
    assert_eq!(step.progress, Progress::Open, "a result is sealed once");
    step.progress = Progress::Finished(digest);

    let mut blobs = Vec::new();
    for (index, &blob) in (0..).zip(&results).filter_map(|(index, value)| Some((index, value.blob()?))) {
        let lineage = || RecoverySource::Lineage { producer: step.spec.clone(), index, blob };
        tables.objects.admit_blob(blob.id, || if blob.rebuild_us == 0 { RecoverySource::Copied } else { lineage() });
        blobs.push(blob.id.object());
    }
    let (task, shard) = (step.spec.id, tables.shard);
    tables.metrics.open.note_finish(id.work_item, task);
    tables.prints.note_finish(id.work_item, task);
    // Code that runs ahead may have read what no lineage would bring back.
    let is_ahead = program.is_some() || step.spec.runs_ahead;
    let is_derivable = step.spec.deterministic && is_protected && !is_overruled && !is_ahead;
    let marks = Marks {
        copied: d.lsn,
        reproducible: if is_derivable { basis } else { d.lsn },
        needs_privacy: !is_actor && linked_at.is_none(),
        program,
    };
    if is_answered || (is_actor && task == id.work_item) {
        // A constructor has no results: the one that its spec may list is the registry's to give.
    } else if task.owner() == shard {
        d.seal_results(task, results.into_iter().map(|value| (marks, value)), shard);
    } else {
        d.send(task.owner(), ShardMessage::Results { task, values: results });
    }
    d.tables.objects.release_all(blobs);
    match state {
        _ if !is_actor => drop(remove_work_item(d, id.work_item)),
        _ if keeps_no_history => {
            let freed = d.tables.work_items.named(id.work_item).forget(id.index);
            d.tables.objects.release_all(freed);
        }
        Some(state) => {
            let work_item = d.tables.work_items.named(id.work_item);
            let (background, index) = (work_item.background_extent(), work_item.end_of_finished(id.index));
            // A call brings a checkpoint because it could not be replayed. A constructor brings one in any case.
            if id.index == 0 {
                retained_log::begin(d.tables, id.work_item)
            } else {
                retained_log::give_up(d.tables, id.work_item)
            }
            checkpoint(d.tables, StepId { index, ..id }, background, state, false)
        }
        None => {}
    }
}

/// Ends what only some steps have: a stream, and a cancellation. Returns whether the step was cancelled.
fn wind_up(d: &mut Delivery, id: StepId, results: &mut [Value]) -> bool {
    let work_item = d.tables.work_items.named(id.work_item);
    if work_item.extension.is_none() && work_item.step_mut(id.index).spec.extra_options.is_none() {
        return false;
    }
    if work_item.unwinding(id.index).is_none() {
        streams::finish(d, id);
    }
    if d.tables.format < cancel::SPARES_CLEAN_UP_SINCE {
        cancel::spread(d, id);
    }
    let is_cancelled = d.tables.cancellation(id).is_some();
    let work_item = d.tables.work_items.named(id.work_item);
    if let Some(extension) = &mut work_item.extension {
        extension.close(id.index);
    }
    if is_cancelled && work_item.actor.is_some() {
        // The call may have taken effect all the same, and is replayed like any other.
        results.fill(Failure::Cancelled { function: work_item.step_mut(id.index).spec.label.clone() }.into());
    }
    is_cancelled
}

pub(super) fn checkpoint(tables: &mut Tables, step: StepId, background: Extent, state: Value, is_image: bool) {
    let blob = admit_copied(tables, &state);
    tables.objects.hold_all(state.holds());
    let freed = tables.work_items.named(step.work_item).checkpoint(step.index, background, state, is_image);
    tables.objects.release_gradually(freed.into_iter().chain(blob), tables.release_ration());
}

pub(super) fn fail_work_item(d: &mut Delivery, id: TaskId, failure: Failure) {
    if d.tables.work_items.named(id).actor.is_some() {
        return actor_messages::bury(d, id, failure, None);
    }
    let work_item = remove_work_item(d, id);
    d.fail(work_item.spec(), &failure);
}

fn remove_work_item(d: &mut Delivery, id: TaskId) -> WorkItem {
    let tables = &mut *d.tables;
    let work_item = tables.work_items.remove(&id).expect("a record names only jobs that are here");
    tables.prints.take(id);
    tables.metrics.open.take(id);
    tables.objects.release_gradually(work_item.holds(), tables.release_ration());
    streams::stop_pacing_for_task(d, &work_item);
    work_item
}

pub(super) fn move_work_item(d: &mut Delivery, id: TaskId, to: ShardId, reason: MoveReason) {
    assert!(to != d.tables.shard, "a job moves only away");
    chains::mark_if_unsure(d.tables, id);
    let mut work_item = d.tables.work_items.remove(&id).expect("a record names only jobs that are here");
    if d.tables.lacking.remove(&id).is_some() {
        assert!(work_item.actor.is_none(), "only a task moves before it is ready");
        work_item.spec().needs.iter().for_each(|need| _ = d.tables.objects.stop_waiting(*need, Waiter::Submission(id)));
    }
    super::metrics::send_ahead(d, &work_item, to);
    super::prints::send_ahead(d, id, to);
    ref_batch::send_ahead(d, &mut work_item, to);
    let mut holds: Vec<_> = work_item.holds().collect();
    work_item.barriers.retain(|_, barrier| d.tables.objects.is_pending(*barrier));
    let mut sent = Vec::new();
    for (actor, call) in d.tables.call_queues.last_calls(id) {
        if work_item.barriers.contains_key(&actor) {
            // No call has taken that barrier over, so the calls here are from an earlier stay, and came before it.
            continue;
        }
        let barrier = call.completion();
        d.tables.objects.create_or_hold(barrier);
        work_item.barriers.insert(actor, barrier);
        holds.push(barrier);
        if d.tables.call_queues.holding_up(call).is_none() {
            sent.push((actor, call));
        }
    }
    let tables = &mut *d.tables;
    work_item.moved(tables.shard, reason);
    if work_item.actor.is_some() {
        tables.forwards.insert(id.actor(), to);
        tables.objects.set_host(id.actor(), to);
    } else if id.owner() == tables.shard {
        tables.expectations.expect(id, Leg { from: tables.shard, to, hops: work_item.hops });
    } else {
        d.send(id.owner(), ShardMessage::Moved { task: id, to, hops: work_item.hops });
    }
    d.send(to, ShardMessage::WorkItem(Box::new(work_item)));
    // Only now, since an actor may have called itself, and that fence must follow it.
    sent.into_iter().for_each(|(actor, call)| actor_messages::send_fence(d, actor, call));
    super::cancel::retry_early(d, id.actor());
    d.tables.objects.release_all(holds);
}
