//! What callers make: submissions and puts, and the holds and the history that come with them.

use std::sync::Arc;

use upwell_protocol::{Failure, Kind, Lsn, ObjectId, Placement, Spec, TaskId, Value};

use super::call_queues::Unsent;
use super::delivery::Delivery;
use super::loss::Leg;
use super::names::Asker;
use super::objects::{Marks, RecoverySource, Waiter};
use super::record::{ActorMessage, By, Kill, ShardMessage};
use super::streams::Stream;
use super::work_item::{Answer, WorkItem};
use super::{Effect, Tables, actor_messages, names, orphan_sets};

const PINGS_LOST_OWNERS_SINCE: u32 = 38;

pub(super) fn submit(d: &mut Delivery, by: By, spec: Arc<Spec>) {
    let (id, tables) = (spec.id, &mut *d.tables);
    create(tables, by, id, spec.creates(), Some(&spec));
    tables.streams.extend(spec.stream().map(|flow| (id, Stream::new(flow))));
    // Nothing answers the making of an actor that has no name.
    tables.unfinished += u64::from(spec.returns > 0 || !matches!(spec.kind, Kind::Actor(..)));
    let (caller, parent) = match by {
        By::Lease { caller, work_item, .. } => (work_item.unwrap_or(TaskId { caller, position: u64::MAX }), None),
        By::Step { step, .. } => (step.work_item, tables.work_items.get(&step.work_item).zip(tables.step(step))),
    };
    let depth = parent.map_or(0, |(work_item, _)| work_item.depth.saturating_add(1));
    // A call lends its driver to whatever it makes, but what another program's actor makes does not end with that
    // driver.
    let is_lent = |work_item: &WorkItem| work_item.actor.is_some() && work_item.spec().driver != spec.driver;
    let is_detached =
        tables.work_items.get(&caller).is_some_and(|work_item| work_item.is_detached || is_lent(work_item));
    // A deterministic parent would submit this again, so the submission rests on no more than the parent does.
    let sure_parent = parent.filter(|(work_item, step)| step.spec.deterministic && !work_item.spec().runs_ahead);
    let rests_on = sure_parent.map_or(d.lsn, |(work_item, step)| work_item.basis_of(step));
    match &spec.kind {
        Kind::Task(_) => add_work_item(d, spec, depth, is_detached, rests_on),
        Kind::Actor(_, options) => {
            if !options.detached {
                orphan_sets::note_making(d, by, &spec, options.group.is_some(), is_detached);
            }
            let is_detached = is_detached || options.detached;
            let claim = options.name.clone().map(|name| ShardMessage::Claim { actor: id.actor(), name });
            // First, since the registry may be this shard, and answer at once.
            add_work_item(d, spec, depth, is_detached, rests_on);
            if let Some(claim) = claim {
                ask_registry(d, id, claim);
            }
            d.tables.objects.release_all([id.actor().object()]);
        }
        &Kind::Call(actor) => {
            tables.objects.hold_all(spec.holds().chain([actor.object()]));
            let goes_alone = spec.is_concurrent() && tables.lacking_argument(&spec).is_some();
            let barriers = tables.work_items.get_mut(&caller).map(|work_item| &mut work_item.barriers);
            let barrier = if goes_alone {
                let barrier =
                    barriers.and_then(|it| it.get(&actor).copied()).or(tables.call_queues.barrier(caller, actor));
                barrier.inspect(|it| tables.objects.hold_all([*it]))
            } else {
                // The call takes over the work item's barrier, with its hold. Later calls are behind this one.
                barriers.and_then(|it| it.remove(&actor))
            };
            let call = Unsent { spec: spec.clone(), barrier };
            let lacks_nothing = await_values(tables, id, call.spec.needs.iter().copied().chain(barrier));
            tables.call_queues.push(if goes_alone { id } else { caller }, actor, call);
            if lacks_nothing {
                d.proceed(id);
            }
        }
        &Kind::Kill { actor, restart } => {
            tables.expectations.expect_kill(id, actor);
            actor_messages::send(
                d,
                actor,
                ActorMessage::Kill { task: id, mode: if restart { Kill::Restart } else { Kill::ForGood } },
            );
        }
        &Kind::Ping(actor) => {
            tables.expectations.expect_kill(id, actor);
            let is_lost = tables.format >= PINGS_LOST_OWNERS_SINCE && tables.shard_outbox.is_closed(actor.owner());
            if tables.objects.debts.is_borrowing(actor.object()) && !is_lost {
                // This hold keeps nothing alive yet. The asker tries again.
                let doubt = Failure::ActorDied { class: actor.to_string(), reason: Failure::MAY_BE_ENDING.into() };
                return d.answer(id, doubt.into());
            }
            // By way of the owner, so as to come behind an `End` that it has sent.
            d.send(
                actor.owner(),
                ShardMessage::ToActor { actor, actor_message: ActorMessage::Kill { task: id, mode: Kill::Ping } },
            );
        }
        Kind::ListNames(prefix) => ask_registry(d, id, ShardMessage::ListNames { task: id, prefix: prefix.clone() }),
        &Kind::ListWarnings(driver) => {
            tables.expectations.expect(id, Leg { from: tables.shard, to: driver.shard, hops: 0 });
            d.send(driver.shard, ShardMessage::ListWarnings { task: id, driver });
        }
        Kind::OfferSource(offer) => {
            tables.expectations.expect(id, Leg { from: tables.shard, to: offer.driver.shard, hops: 0 });
            d.send(offer.driver.shard, ShardMessage::OfferSource { task: id, offer: offer.clone() });
        }
        Kind::Lookup(key) => look_up(d, id, key),
    }
}

/// The submission must not run, so its results are the failure from the start, and its stream is empty.
pub(super) fn refuse(d: &mut Delivery, by: By, spec: &Spec, failure: &Failure) {
    create(d.tables, by, spec.id, spec.creates(), Some(spec));
    let (objects, marks) = (&mut d.tables.objects, Marks::at(d.lsn));
    spec.results().for_each(|id| objects.seal(id, failure.clone().into(), marks));
    objects.seal(spec.id.link(0), Value::done(), marks);
    objects.release_all(spec.creates());
}

pub(super) fn put(d: &mut Delivery, by: By, id: TaskId, value: Value, marks: Marks) {
    let blob = admit_copied(d.tables, &value);
    create(d.tables, by, id, [id.result(0)], None);
    d.tables.objects.seal(id.result(0), value, marks);
    d.tables.objects.release_all(blob.into_iter().chain([id.result(0)]));
}

fn look_up(d: &mut Delivery, id: TaskId, key: &str) {
    let Tables { shard, registry, expectations, names, shard_outbox, .. } = &mut *d.tables;
    if names.route.is_empty() || shard_outbox.is_closed(*registry) {
        return ask_registry(d, id, ShardMessage::Lookup { task: id, key: key.to_owned() });
    }
    expectations.expect(id, Leg { from: *shard, to: *registry, hops: 0 });
    let route = names.route.clone();
    names::look_up(d, key, vec![Asker::Task(id)], route);
}

fn ask_registry(d: &mut Delivery, id: TaskId, question: ShardMessage) {
    let Tables { shard, registry, expectations, .. } = &mut *d.tables;
    expectations.expect(id, Leg { from: *shard, to: *registry, hops: 0 });
    d.send(d.tables.registry, question);
}

fn add_work_item(d: &mut Delivery, spec: Arc<Spec>, depth: u32, is_detached: bool, rests_on: Lsn) {
    let (id, tables) = (spec.id, &mut *d.tables);
    // A named actor stays here until its claim is answered, so that nothing it writes to the registry overtakes that.
    let claim = spec.results().next().filter(|_| matches!(spec.kind, Kind::Actor(..)));
    let mut work_item = WorkItem::new(spec, depth, is_detached, rests_on);
    work_item.takeovers_at_birth = tables.chains.takeovers;
    tables.objects.hold_all(work_item.holds());
    let lacks_nothing = await_values(tables, id, work_item.specs().flat_map(|spec| &spec.needs).copied().chain(claim));
    let is_pinned =
        work_item.actor.is_none() && matches!(work_item.demand().placement, Placement::Node { soft: false, .. });
    tables.work_items.insert(id, work_item);
    if lacks_nothing {
        d.proceed(id);
    } else {
        tables.chains.linked_at = d.lsn;
        d.effects.extend(is_pinned.then_some(Effect::Pinned(id)));
    }
}

/// Returns whether the values are all here already.
pub(super) fn await_values(tables: &mut Tables, id: TaskId, values: impl Iterator<Item = ObjectId>) -> bool {
    let lacking = values.filter(|value| tables.objects.want(*value, Some(Waiter::Submission(id)))).count();
    if lacking > 0 {
        tables.lacking.insert(id, lacking as u32);
    }
    lacking == 0
}

/// Has the asker hold `objects`, and remember `answer` if it keeps a history.
pub(super) fn hold(
    tables: &mut Tables,
    by: By,
    objects: impl IntoIterator<Item = ObjectId>,
    answer: Option<(Answer, Option<&Spec>)>,
) {
    match by {
        By::Lease { caller, number, driver, .. } => {
            tables.leases.renew(caller, number, driver).hold(objects, &mut tables.objects)
        }
        By::Step { step, slot } => {
            let step = tables.work_items.named(step.work_item).step_mut(step.index);
            tables.objects.hold_all(objects.into_iter().inspect(|id| step.held.push(*id)));
            if let Some((slot, (answer, submitted))) = slot.zip(answer) {
                step.remember(slot, answer, submitted);
            }
        }
    }
}

/// Creates objects for the asker. Each has one hold more, which belongs to the work that will seal it.
pub(super) fn create(
    tables: &mut Tables,
    by: By,
    id: TaskId,
    objects: impl IntoIterator<Item = ObjectId> + Clone,
    submitted: Option<&Spec>,
) {
    objects.clone().into_iter().for_each(|id| tables.objects.create(id));
    hold(tables, by, objects, Some((Answer::Made(id), submitted)));
}

/// Takes a hold on the value's blob, which the caller gives up once the value is stored.
pub(super) fn admit_copied(tables: &mut Tables, value: &Value) -> Option<ObjectId> {
    let blob = value.blob()?.id;
    tables.objects.admit_blob(blob, || RecoverySource::Copied);
    Some(blob.object())
}

/// Counts a request that holds nothing as applied, so that a driver does not repeat it.
pub(super) fn note_request(tables: &mut Tables, by: By) {
    hold(tables, by, [], None);
}
