//! How a job gets on: its steps finish, its log is cut by checkpoints, and it fails or moves to another shard.

use upwell_protocol::session::Finish;
use upwell_protocol::{Body, Failure, ShardId, TaskId, Value};

use super::background::Extent;
use super::delivery::Delivery;
use super::job::{Job, Progress, StepId};
use super::loss::Leg;
use super::objects::{Custody, Marks, Waiter};
use super::record::{Letter, MoveReason};
use super::submissions::admit_copied;
use super::{Tables, cancel, chains, errands, fallback, luggage, streams};

pub(super) fn finish_step(
    d: &mut Delivery,
    id: StepId,
    Finish { mut results, digest, checkpoint: state, took_us, .. }: Finish,
) {
    let was_refused = results.iter().any(|result| matches!(result.body, Body::Failure(Failure::OutOfDisk { .. })));
    let is_answered = d.tables.jobs.named(id.job).unwinding(id.index).is_some();
    let is_overruled = wind_up(d, id, &mut results) || was_refused;
    let tables = &mut *d.tables;
    let linked_at = chains::note_finish(tables, id.job, took_us, d.lsn);
    let job = tables.jobs.named(id.job);
    let is_actor = job.actor.is_some();
    job.crashes = 0;
    let keeps_no_history = job.spec().keeps_no_history();
    if is_overruled || (keeps_no_history && id.index == 0) {
        job.upset(d.lsn);
    }
    let (program, step) = (job.spec().program_ahead(), job.step(id.index).expect("a running step is in its job"));
    // A kill or another caller could get in ahead of an actor's reply, and so of what a task has made of one.
    let is_protected = !is_actor && step.history.is_empty();
    let basis = step.rests_on.max(linked_at.unwrap_or_default());
    let step = job.step_mut(id.index);
    assert_eq!(step.progress, Progress::Open, "a result is sealed once");
    step.progress = Progress::Finished(digest);

    let mut blobs = Vec::new();
    for (index, &blob) in (0..).zip(&results).filter_map(|(index, value)| Some((index, value.blob()?))) {
        let lineage = || Custody::Lineage { recipe: step.spec.clone(), index, blob };
        tables.objects.admit_blob(blob.id, || if blob.rebuild_us == 0 { Custody::Copied } else { lineage() });
        blobs.push(blob.id.object());
    }
    let (task, shard) = (step.spec.id, tables.shard);
    // Code that runs ahead may have read what no lineage would bring back.
    let is_ahead = program.is_some() || step.spec.runs_ahead;
    let is_implied = step.spec.deterministic && is_protected && !is_overruled && !is_ahead;
    let marks = Marks {
        copied: d.lsn,
        reproducible: if is_implied { basis } else { d.lsn },
        needs_privacy: !is_actor && linked_at.is_none(),
        program,
    };
    if is_answered || (is_actor && task == id.job) {
        // A constructor has no results: the one that its spec may list is the registry's to give.
    } else if task.owner() == shard {
        d.seal_results(task, results.into_iter().map(|value| (marks, value)), shard);
    } else {
        d.send(task.owner(), Letter::Results { task, values: results });
    }
    d.tables.objects.release_all(blobs);
    match state {
        _ if !is_actor => drop(remove_job(d, id.job)),
        _ if keeps_no_history => {
            let freed = d.tables.jobs.named(id.job).forget(id.index);
            d.tables.objects.release_all(freed);
        }
        Some(state) => {
            let job = d.tables.jobs.named(id.job);
            let (background, index) = (job.background_extent(), job.end_of_finished(id.index));
            // A call brings a checkpoint because it could not be replayed. A constructor brings one in any case.
            if id.index == 0 {
                fallback::begin(d.tables, id.job)
            } else {
                fallback::give_up(d.tables, id.job)
            }
            checkpoint(d.tables, StepId { index, ..id }, background, state, false)
        }
        None => {}
    }
}

/// Ends what only some steps have: a stream, and a cancellation. Returns whether the step was cancelled.
fn wind_up(d: &mut Delivery, id: StepId, results: &mut [Value]) -> bool {
    let job = d.tables.jobs.named(id.job);
    if job.annex.is_none() && job.step_mut(id.index).spec.extras.is_none() {
        return false;
    }
    if job.unwinding(id.index).is_none() {
        streams::finish(d, id);
    }
    cancel::spread(d, id);
    let is_cancelled = d.tables.cancellation(id).is_some();
    let job = d.tables.jobs.named(id.job);
    if let Some(annex) = &mut job.annex {
        annex.close(id.index);
    }
    if is_cancelled && job.actor.is_some() {
        // The call may have taken effect all the same, and is replayed like any other.
        results.fill(Failure::Cancelled { function: job.step_mut(id.index).spec.label.clone() }.into());
    }
    is_cancelled
}

pub(super) fn checkpoint(tables: &mut Tables, step: StepId, background: Extent, state: Value, is_image: bool) {
    let blob = admit_copied(tables, &state);
    tables.objects.hold_all(state.holds());
    let freed = tables.jobs.named(step.job).checkpoint(step.index, background, state, is_image);
    tables.objects.release_gradually(freed.into_iter().chain(blob), tables.release_ration());
}

pub(super) fn fail_job(d: &mut Delivery, id: TaskId, failure: Failure) {
    if d.tables.jobs.named(id).actor.is_some() {
        return errands::bury(d, id, failure, None);
    }
    let job = remove_job(d, id);
    d.fail(job.spec(), &failure);
}

fn remove_job(d: &mut Delivery, id: TaskId) -> Job {
    let tables = &mut *d.tables;
    let job = tables.jobs.remove(&id).expect("a record names only jobs that are here");
    tables.objects.release_gradually(job.holds(), tables.release_ration());
    streams::stop_pacing_for_task(d, &job);
    job
}

pub(super) fn move_job(d: &mut Delivery, id: TaskId, to: ShardId, reason: MoveReason) {
    assert!(to != d.tables.shard, "a job moves only away");
    chains::mark_if_unsure(d.tables, id);
    let mut job = d.tables.jobs.remove(&id).expect("a record names only jobs that are here");
    if d.tables.lacking.remove(&id).is_some() {
        assert!(job.actor.is_none(), "only a task moves before it is ready");
        job.spec().needs.iter().for_each(|need| _ = d.tables.objects.stop_waiting(*need, Waiter::Submission(id)));
    }
    luggage::send_ahead(d, &mut job, to);
    let mut holds: Vec<_> = job.holds().collect();
    job.barriers.retain(|_, barrier| d.tables.objects.is_pending(*barrier));
    let mut sent = Vec::new();
    for (actor, call) in d.tables.lanes.last_calls(id) {
        if job.barriers.contains_key(&actor) {
            // No call has taken that barrier over, so the calls here are from an earlier stay, and came before it.
            continue;
        }
        let barrier = call.completion();
        d.tables.objects.create_or_hold(barrier);
        job.barriers.insert(actor, barrier);
        holds.push(barrier);
        if d.tables.lanes.holding_up(call).is_none() {
            sent.push((actor, call));
        }
    }
    let tables = &mut *d.tables;
    job.moved(tables.shard, reason);
    if job.actor.is_some() {
        tables.forwards.insert(id.actor(), to);
        tables.objects.set_host(id.actor(), to);
    } else if id.owner() == tables.shard {
        tables.expectations.expect(id, Leg { from: tables.shard, to, hops: job.hops });
    } else {
        d.send(id.owner(), Letter::Moved { task: id, to, hops: job.hops });
    }
    d.send(to, Letter::Job(Box::new(job)));
    // Only now, since an actor may have called itself, and that fence must follow it.
    sent.into_iter().for_each(|(actor, call)| errands::send_fence(d, actor, call));
    d.tables.objects.release_all(holds);
}
