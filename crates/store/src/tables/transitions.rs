//! What each record does to the tables.

use std::collections::BTreeSet;
use std::sync::Arc;

use upwell_protocol::session::Finish;
use upwell_protocol::{BlobId, Failure, Kind, Lsn, ObjectId, ShardId, Spec, TaskId, Value};

use super::delivery::Delivery;
use super::estates;
use super::groups;
use super::job::{Answer, Job, Progress, StepId};
use super::lanes::{Unsent, completion};
use super::loss::{self, Leg};
use super::names::{self, Asker};
use super::objects::{Custody, Marks, Waiter};
use super::record::{By, Errand, Letter, MoveReason, Record};
use super::streams::{self, Stream};
use super::{Effect, Tables, booking, cancel, restarts};

pub(super) fn apply(mut delivery: Delivery, record: Record) {
    let d = &mut delivery;
    let tables = &mut *d.tables;
    match record {
        Record::Submit { by, spec } => submit(d, by, spec),
        Record::Refuse { by, spec, failure } => {
            create(tables, by, spec.id, spec.creates());
            spec.results().for_each(|id| tables.objects.seal(id, failure.clone().into(), Marks::at(d.lsn)));
            tables.objects.seal(spec.id.link(0), Value::done(), Marks::at(d.lsn));
            tables.objects.release_all(spec.creates());
        }
        Record::Put { by, id, value } => {
            let blob = admit_copied(tables, &value);
            create(tables, by, id, [id.result(0)]);
            tables.objects.seal(id.result(0), value, Marks::at(d.lsn));
            tables.objects.release_all(blob.into_iter().chain([id.result(0)]));
        }
        Record::Hold { by, objects } => hold(tables, by, objects, None),
        Record::Release { by, objects } => {
            if let By::Lease { caller, number, driver } = by {
                tables.leases.renew(caller, number, driver).release(objects, &mut tables.objects);
            }
        }
        Record::Pin { by, object } => {
            hold(tables, by, [], None);
            tables.leases.retain(object, &mut tables.objects);
        }
        Record::Cancel { by, cancel } => {
            hold(tables, by, [], None);
            d.send(cancel.task.owner(), Letter::Cancel(cancel));
        }
        Record::Consume { by, task, count } => {
            hold(tables, by, [], None);
            d.send(task.owner(), Letter::Consumed { task, count });
        }
        Record::Choose { by, ready } => hold(tables, by, [], Some(Answer::Ready(ready))),
        Record::Want(objects) => objects.into_iter().for_each(|id| _ = tables.objects.want(id, None)),
        Record::NameRoute(route) => tables.names.route = route,
        Record::Leave(caller) => {
            let is_driver = tables.leases.get(caller).is_some_and(|lease| lease.driver);
            tables.leases.end(caller, &mut tables.objects);
            if is_driver {
                streams::stop_pacing_for(d, caller);
            }
            estates::note_departure(d, caller);
        }

        Record::Finish { step, finish } => finish_step(d, step, finish),
        Record::Yield { step, yielded } => streams::produce(d, step, yielded),
        Record::Skip { step, failure } => cancel::skip(d, step, failure),
        Record::Turns { step, piece } => {
            tables.jobs.named(step.job).annex.get_or_insert_default().turns.push((step.index, piece))
        }
        Record::Checkpoint { step, state } => checkpoint(tables, step, state),
        Record::Crash { job, during } => crash(d, job, during),
        Record::Suspect(job) => tables.jobs.named(job).is_suspect = true,
        Record::Fail { job, failure } => fail_job(d, job, failure),
        Record::Move { job, to, reason } => move_job(d, job, to, reason),

        Record::Estate(driver, ruling) => estates::rule(d, driver, ruling),
        Record::Group(group, decision) => groups::decide(d, group, decision),

        Record::Copied(blob) => tables.objects.set_custody(blob, Custody::Copied),
        Record::Broken { blob, failure } => tables.objects.set_custody(blob, Custody::Broken(failure)),

        Record::Letter { from, envelope } => d.receive(from, &envelope),
        Record::Acknowledged { by, count } => tables.post.acknowledge(by, count),
        Record::Lost(shard) => {
            booking::end_all(d);
            loss::record(d, shard);
            groups::mourn(d, shard);
        }
        Record::Resume => {
            d.tables.jobs.open_mut().for_each(|(_, job)| job.count_restart());
            booking::resume(d);
            groups::lapse(d);
            let marked: BTreeSet<_> = d.tables.jobs.open().flat_map(|(_, job)| cancel::marked_steps(job)).collect();
            d.effects.extend(marked.into_iter().map(Effect::Cancelled));
        }
        Record::Hotline(actor) => booking::open_hotline(tables, actor),
        Record::HangUp(actor) => booking::hang_up(d, actor),
        Record::ForceKills(actor) => booking::force_kills(d, actor),
        Record::Unbook(task) => booking::end(d, task),
        Record::Settle => tables.objects.settle(),
        Record::Age => tables.leases.age(&mut tables.objects),
    }
    d.finish_chores();
}

/// Has the asker hold `objects`, and remember `answer` if it keeps a history.
fn hold(tables: &mut Tables, by: By, objects: impl IntoIterator<Item = ObjectId>, answer: Option<Answer>) {
    match by {
        By::Lease { caller, number, driver } => {
            tables.leases.renew(caller, number, driver).hold(objects, &mut tables.objects)
        }
        By::Step { step, slot } => {
            let step = tables.jobs.named(step.job).step_mut(step.index);
            tables.objects.hold_all(objects.into_iter().inspect(|id| step.held.push(*id)));
            if let Some((slot, answer)) = slot.zip(answer) {
                step.remember(slot, answer);
            }
        }
    }
}

/// Creates objects for the asker. Each has one hold more, which belongs to the work that will seal it.
fn create(tables: &mut Tables, by: By, id: TaskId, objects: impl IntoIterator<Item = ObjectId> + Clone) {
    objects.clone().into_iter().for_each(|id| tables.objects.create(id));
    hold(tables, by, objects, Some(Answer::Made(id)));
}

/// Takes a hold on the value's blob, which the caller gives up once the value is stored.
fn admit_copied(tables: &mut Tables, value: &Value) -> Option<BlobId> {
    let blob = value.blob()?.id;
    tables.objects.admit_blob(blob, || Custody::Copied);
    Some(blob)
}

fn submit(d: &mut Delivery, by: By, spec: Arc<Spec>) {
    let (id, tables) = (spec.id, &mut *d.tables);
    create(tables, by, id, spec.creates());
    tables.streams.extend(spec.stream().map(|flow| (id, Stream::new(flow))));
    // Nothing answers the making of an actor that has no name.
    tables.unfinished += u64::from(spec.returns > 0 || !matches!(spec.kind, Kind::Actor(..)));
    let (caller, parent) = match by {
        By::Lease { caller, .. } => (TaskId { caller, position: u64::MAX }, None),
        By::Step { step, .. } => (step.job, tables.jobs.get(&step.job).zip(tables.step(step))),
    };
    let depth = parent.map_or(0, |(job, _)| job.depth.saturating_add(1));
    // A declared parent would submit this again, so the submission rests on no more than the parent does.
    let rests_on = parent.filter(|(_, step)| step.spec.deterministic).map_or(d.lsn, |(_, step)| step.rests_on);
    match &spec.kind {
        Kind::Task(_) => add_job(d, spec, depth, rests_on),
        Kind::Actor(_, options) => {
            if !options.detached {
                estates::note_making(d, by, &spec, options.group.is_some());
            }
            if let Some(name) = options.name.clone() {
                ask_registry(d, id, Letter::Claim { actor: id.actor(), name });
            }
            add_job(d, spec, depth, rests_on);
            d.tables.objects.release_all([id.actor()]);
        }
        &Kind::Call(actor) => {
            // The call takes over the job's barrier, with its hold. Later calls are behind this one.
            let barrier = tables.jobs.get_mut(&caller).and_then(|job| job.barriers.remove(&actor));
            tables.objects.hold_all(spec.holds().chain([actor]));
            let call = Unsent { spec: spec.clone(), barrier };
            let lacks_nothing = await_values(tables, id, call.spec.needs.iter().copied().chain(barrier));
            let goes_alone = !lacks_nothing && barrier.is_none() && spec.is_concurrent();
            tables.lanes.push(if goes_alone { id } else { caller }, actor, call);
            booking::call(d, caller, actor, &spec, |d| {
                if lacks_nothing {
                    d.proceed(id);
                }
            });
        }
        &Kind::Kill { actor, restart } => {
            tables.expectations.expect_kill(id, actor);
            d.send_to_actor(actor, Errand::Kill { task: id, restart });
        }
        Kind::ListNames(prefix) => ask_registry(d, id, Letter::ListNames { task: id, prefix: prefix.clone() }),
        Kind::Lookup(key) => look_up(d, id, key),
    }
}

fn look_up(d: &mut Delivery, id: TaskId, key: &str) {
    let Tables { shard, registry, expectations, names, post, .. } = &mut *d.tables;
    if names.route.is_empty() || post.is_closed(*registry) {
        return ask_registry(d, id, Letter::Lookup { task: id, key: key.to_owned() });
    }
    expectations.expect(id, Leg { from: *shard, to: *registry, hops: 0 });
    let route = names.route.clone();
    names::look_up(d, key, vec![Asker::Task(id)], route);
}

fn ask_registry(d: &mut Delivery, id: TaskId, question: Letter) {
    let Tables { shard, registry, expectations, .. } = &mut *d.tables;
    expectations.expect(id, Leg { from: *shard, to: *registry, hops: 0 });
    d.send(d.tables.registry, question);
}

fn add_job(d: &mut Delivery, spec: Arc<Spec>, depth: u16, rests_on: Lsn) {
    let (id, tables) = (spec.id, &mut *d.tables);
    // A named actor stays here until its claim is answered, so that nothing it writes to the registry overtakes that.
    let claim = spec.results().next().filter(|_| matches!(spec.kind, Kind::Actor(..)));
    let job = Job::new(spec, depth, rests_on);
    tables.objects.hold_all(job.holds());
    let lacks_nothing = await_values(tables, id, job.specs().flat_map(|spec| &spec.needs).copied().chain(claim));
    tables.jobs.insert(id, job);
    if lacks_nothing {
        d.proceed(id);
    }
}

/// Returns whether the values are all here already.
fn await_values(tables: &mut Tables, id: TaskId, values: impl Iterator<Item = ObjectId>) -> bool {
    let lacking = values.filter(|value| tables.objects.want(*value, Some(Waiter::Submission(id)))).count();
    if lacking > 0 {
        tables.lacking.insert(id, lacking as u32);
    }
    lacking == 0
}

fn finish_step(d: &mut Delivery, id: StepId, Finish { mut results, digest, checkpoint: state, .. }: Finish) {
    let is_overruled = wind_up(d, id, &mut results);
    let tables = &mut *d.tables;
    let job = tables.jobs.named(id.job);
    let is_actor = job.actor.is_some();
    job.crashes = 0;
    let step = job.step_mut(id.index);
    assert_eq!(step.progress, Progress::Open, "a result is sealed once");
    step.progress = Progress::Finished(digest);

    let mut blobs = Vec::new();
    for (index, &blob) in (0..).zip(&results).filter_map(|(index, value)| Some((index, value.blob()?))) {
        let lineage = || Custody::Lineage { recipe: step.spec.clone(), index, blob };
        tables.objects.admit_blob(blob.id, || if blob.rebuild_us == 0 { Custody::Copied } else { lineage() });
        blobs.push(blob.id);
    }
    let (task, shard) = (step.spec.id, tables.shard);
    let is_implied = step.spec.deterministic && !is_overruled;
    let marks = Marks { copied: d.lsn, reproducible: if is_implied { step.rests_on } else { d.lsn } };
    if is_actor && task == id.job {
        // A constructor has no results: the one that its spec may list is the registry's to give.
    } else if task.owner() == shard {
        d.seal_results(task, results.into_iter().map(|value| (marks, value)), shard);
    } else {
        d.send(task.owner(), Letter::Results { task, values: results });
    }
    d.tables.objects.release_all(blobs);
    match state {
        _ if !is_actor => drop(remove_job(d, id.job)),
        Some(state) => checkpoint(d.tables, StepId { index: id.index + 1, ..id }, state),
        None => {}
    }
}

/// Ends what only some steps have: a stream, and a cancellation. Returns whether the step was cancelled.
fn wind_up(d: &mut Delivery, id: StepId, results: &mut [Value]) -> bool {
    let job = d.tables.jobs.named(id.job);
    if job.annex.is_none() && job.step_mut(id.index).spec.extras.is_none() {
        return false;
    }
    streams::finish(d, id);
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

fn remove_job(d: &mut Delivery, id: TaskId) -> Job {
    booking::end(d, id);
    let tables = &mut *d.tables;
    let job = tables.jobs.remove(&id).expect("a record names only jobs that are here");
    tables.objects.release_all(job.holds());
    streams::stop_pacing_for_task(d, &job);
    job
}

fn checkpoint(tables: &mut Tables, step: StepId, state: Value) {
    let blob = admit_copied(tables, &state);
    tables.objects.hold_all(state.holds());
    let freed = tables.jobs.named(step.job).checkpoint(step.index, state);
    tables.objects.release_all(freed.into_iter().chain(blob));
}

fn crash(d: &mut Delivery, id: TaskId, during: Option<u64>) {
    let job = d.tables.jobs.named(id);
    job.count_restart();
    if restarts::has_limits(job, during) {
        return restarts::crash(d, id, during);
    }
    job.crashes += 1;
    let (crashes, max_retries) = (job.crashes, job.demand().max_retries);
    if crashes <= max_retries {
        return;
    }
    let culprit = during.and_then(|index| job.step(index).map(|step| (index, step)));
    let function = culprit.map_or(job.spec(), |(_, step)| &step.spec).label.clone();
    let failure = Failure::WorkerCrashed { function: function.clone(), crashes };
    match (&job.actor, culprit) {
        // One poisonous call need not take its actor with it, unless the actor asked never to be restarted.
        (Some(_), Some((index @ 1.., step))) if step.progress == Progress::Open && max_retries > 0 => {
            job.crashes = 0;
            cancel::skip(d, StepId { job: id, index }, Failure::CallCrashed { function, crashes });
        }
        (Some(actor), _) => {
            let death = actor.died(failure.to_string());
            d.bury(id, death, None);
        }
        (None, _) => fail_job(d, id, failure),
    }
}

pub(super) fn fail_job(d: &mut Delivery, id: TaskId, failure: Failure) {
    if d.tables.jobs.named(id).actor.is_some() {
        return d.bury(id, failure, None);
    }
    let job = remove_job(d, id);
    d.fail(job.spec(), &failure);
}

fn move_job(d: &mut Delivery, id: TaskId, to: ShardId, reason: MoveReason) {
    let tables = &mut *d.tables;
    assert!(to != tables.shard && !tables.lacking.contains_key(&id), "only a ready job moves, and only away");
    let mut job = tables.jobs.remove(&id).expect("a record names only jobs that are here");
    let mut holds: Vec<_> = job.holds().collect();
    job.barriers.retain(|_, barrier| tables.objects.is_pending(*barrier));
    for (actor, call) in tables.lanes.last_calls(id) {
        if job.barriers.contains_key(&actor) {
            // No call has taken that barrier over, so the calls here are from an earlier stay, and came before it.
            continue;
        }
        let barrier = completion(call);
        if tables.objects.contains(barrier) {
            tables.objects.hold(barrier)
        } else {
            tables.objects.create(barrier)
        }
        job.barriers.insert(actor, barrier);
        holds.push(barrier);
    }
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
    d.tables.objects.release_all(holds);
}
