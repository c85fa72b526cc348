//! Sending shard messages, and acting on them. A shard message to this same shard is opened on the spot.

use bytes::Bytes;
use upwell_protocol::{Body, Failure, Lsn, ObjectId, ShardId, Spec, TaskId, Value, codec};

use super::actor::Call;
use super::loss::Leg;
use super::names::Asker;
use super::objects::{Chore, Marks, Objects, Waiter};
use super::record::{ActorMessage, Envelope, ShardMessage};
use super::submissions::await_values;
use super::{
    Effect, Tables, absences, actor_messages, cancel, groups, loss, names, orphan_sets, sources, streams, succession,
    warnings,
};

/// A finished value travels with its ref if it costs little to send in vain. Asking for it would take two shard
/// messages.
const MAX_ENCLOSURE_BYTES: usize = 1 << 10;
const ALL_ENCLOSURES_BYTES: usize = 16 << 10;

/// The tables, while the record at `lsn` is being applied.
pub(super) struct Delivery<'a> {
    pub tables: &'a mut Tables,
    pub lsn: Lsn,
    pub effects: &'a mut Vec<Effect>,
}

fn is_small(value: &Value) -> bool {
    (1..=MAX_ENCLOSURE_BYTES).contains(&value.inline_bytes()) && value.refs.is_empty()
}

/// The small values among these. They hold nothing, so they add no holds to their shard message.
fn enclosures(objects: &Objects, ids: impl Iterator<Item = ObjectId>) -> impl Iterator<Item = (ObjectId, Value)> {
    let values = ids.filter_map(|id| Some((id, objects.value(id)?.0)));
    values.filter(|(_, value)| is_small(value)).scan(ALL_ENCLOSURES_BYTES, |room, (id, value)| {
        *room = room.checked_sub(ObjectId::BYTES + value.inline_bytes())?;
        Some((id, value.clone()))
    })
}

impl Delivery<'_> {
    /// Whatever the shard message mentions must be held for the length of this call.
    pub fn send(&mut self, to: ShardId, shard_message: ShardMessage) {
        if to == self.tables.shard {
            return self.open(to, shard_message);
        }
        if self.tables.shard_outbox.is_closed(to) {
            return loss::bounce(self, shard_message);
        }
        let holds = self.post(to, shard_message);
        self.tables.objects.hold_all(holds);
    }

    /// Writes to another shard, which is not lost. Returns the objects that this one must now hold for it.
    pub fn post(&mut self, to: ShardId, shard_message: ShardMessage) -> Vec<ObjectId> {
        self.tables.destinations.note_sending(to, &shard_message);
        let mut needs = shard_message.needs();
        needs.sort_unstable();
        needs.dedup();
        let objects = &self.tables.objects;
        let values = needs.iter().filter_map(|id| Some((*id, objects.value(*id)?.0.clone()))).collect();
        let mut envelope = Envelope { shard_message, values, hosts: Vec::new(), unsure: Vec::new() };
        let holds = envelope.holds();
        let optional = holds.iter().copied().filter(|id| id.owner() != to && needs.binary_search(id).is_err());
        envelope.values.extend(enclosures(objects, optional));
        envelope.hosts = holds.iter().filter_map(|id| id.as_actor()).map(|id| (id, self.tables.host(id))).collect();
        envelope.unsure = holds.iter().copied().filter(|id| objects.debts.is_borrowing(*id)).collect();
        let results =
            if let ShardMessage::Results { values, .. } = &envelope.shard_message { &values[..] } else { &[] };
        let blobs = results.iter().chain(envelope.values.iter().map(|(_, value)| value)).filter_map(Value::blob);
        let own = blobs.filter(|blob| blob.id.owner() == self.tables.shard);
        self.effects.extend(own.map(|blob| Effect::BlobMentioned(blob.id, to)));
        let written = self.tables.shard_outbox.write(to, codec::encode(&envelope));
        let posted = if matches!(envelope.shard_message, ShardMessage::Release(_) | ShardMessage::Job(..)) {
            Effect::PostedAtLeisure
        } else {
            Effect::Posted
        };
        self.effects.push(posted(to, written));
        holds
    }

    pub fn receive(&mut self, from: ShardId, part: &Bytes) {
        let Some(envelope) = self.tables.shard_outbox.receive(from, part) else { return };
        let envelope: Envelope = codec::decode(&envelope).expect("a shard of this version wrote the letter");
        let (holds, objects) = (envelope.holds(), &mut self.tables.objects);
        let is_sure = |id: &ObjectId| envelope.unsure.binary_search(id).is_err();
        let new: Vec<_> = holds.iter().copied().filter(|id| objects.receive(*id, from, is_sure(id))).collect();
        for (actor, host) in envelope.hosts.into_iter().filter(|(actor, _)| new.binary_search(&actor.object()).is_ok())
        {
            objects.set_host(actor, host);
        }
        for (id, value) in envelope.values {
            let marks = self.marks(from, &value);
            self.tables.objects.seal(id, value, marks);
        }
        self.tables.orphan_sets.note_arrival(&envelope.shard_message);
        self.open(from, envelope.shard_message);
        self.tables.objects.release_all(holds);
    }

    /// What another shard sent is saved there, and would be sent again. But a driver that outlived this node would
    /// then name the refs inside before this shard had been lent them, so those values wait for the log.
    fn marks(&self, from: ShardId, value: &Value) -> Marks {
        match from == self.tables.shard {
            true => Marks::at(self.lsn),
            false => Marks { copied: if value.refs.is_empty() { Lsn(0) } else { self.lsn }, ..Marks::default() },
        }
    }

    fn open(&mut self, from: ShardId, shard_message: ShardMessage) {
        let tables = &mut *self.tables;
        match shard_message {
            ShardMessage::RefBatch(bag) => tables.ref_batch.store(from, bag, &mut tables.objects),
            ShardMessage::WorkItem(mut work_item) => {
                let (id, is_actor, hops) = (work_item.spec().id, work_item.actor.is_some(), work_item.hops);
                tables.objects.hold_all(work_item.holds());
                tables.ref_batch.claim(from, &mut work_item);
                self.effects.extend(cancel::marked_steps(&work_item).map(Effect::Cancelled));
                let is_ready = is_actor || await_values(tables, id, work_item.spec().needs.iter().copied());
                tables.work_items.insert(id, *work_item);
                self.effects.extend(is_ready.then_some(Effect::Ready(id)));
                if is_actor {
                    tables.forwards.remove(&id.actor());
                    self.send(id.owner(), ShardMessage::Hosting(id.actor()));
                    loss::bury_if_cut_off(self, id);
                } else if id.owner() == tables.shard {
                    loss::follow(self, id, Leg { from: id.owner(), to: id.owner(), hops });
                }
            }
            ShardMessage::Results { task, values } => {
                let marked = values.into_iter().map(|value| (self.marks(from, &value), value)).collect::<Vec<_>>();
                self.seal_results(task, marked, from);
            }
            ShardMessage::Yielded { task, index, piece } => streams::receive(self, task, index, piece),
            ShardMessage::Consumed { task, count } => streams::consume(self, task, count),
            ShardMessage::Cancel(it) => cancel::seek(self, it),
            ShardMessage::Chase { cancel, to } if to == tables.shard => cancel::arrive(self, cancel.task, cancel),
            ShardMessage::Chase { cancel, to } => self.send(to, ShardMessage::Chase { cancel, to }),
            ShardMessage::Moved { task, to, hops } => {
                self.effects.push(Effect::PassedOn(task));
                loss::follow(self, task, Leg { from, to, hops })
            }
            ShardMessage::GiveUp(task) => loss::give_up(self, task),
            ShardMessage::ActorLost(actor) => loss::mourn(self, actor),
            ShardMessage::ToActor { actor, actor_message } => actor_messages::run(self, actor, actor_message),
            ShardMessage::Hosting(actor) => tables.objects.set_host(actor, from),
            ShardMessage::Forget(actor) => drop(tables.forwards.remove(&actor)),
            ShardMessage::Borrow(id, route) => self.lend(id, from, &route),
            ShardMessage::Lent(id) => self.end_borrow(id, from),
            ShardMessage::Release(ids) => tables.objects.release_gradually(ids, tables.release_ration()),
            ShardMessage::Want(id) => {
                if !tables.objects.want(id, Some(Waiter::Shard(from))) {
                    self.send_value(from, id);
                }
            }
            ShardMessage::Value(_) => {}
            ShardMessage::Entered(call) => tables.objects.seal(call.completion(), Value::done(), Marks::at(self.lsn)),
            ShardMessage::Spent(spent) => super::abandonment::read(self, spent),
            ShardMessage::Absence(driver, absence) => absences::hear(self, driver, absence, false),
            ShardMessage::Parked(driver, absence) => absences::hear(self, driver, Some(absence), true),
            ShardMessage::OrphanSet(driver, word) => orphan_sets::read(self, from, driver, word),
            ShardMessage::Warn(driver, warning) => warnings::receive(self, driver, warning),
            ShardMessage::Job(driver, note) => super::jobs::receive(self, driver, *note),
            ShardMessage::Counted(work_item, steps) => tables.metrics.open.take_over(work_item, steps),
            ShardMessage::Prints(work_item, steps) => tables.prints.take_over(work_item, steps),
            ShardMessage::Gauges(gauges) => tables.metrics.take_over(gauges),
            ShardMessage::OfferSource { task, offer } => sources::receive(self, task, *offer),
            ShardMessage::ListWarnings { task, driver } => warnings::list(self, task, driver),
            ShardMessage::Group(group, note) => groups::read(self, from, group, note),
            ShardMessage::Won(actor) => {
                succession::note_win(tables, actor);
                self.open(from, ShardMessage::Results { task: actor.task, values: vec![Value::done()] });
            }
            ShardMessage::Ended { actor, key, killer } => succession::give_back(self, actor, key, killer),
            ShardMessage::Roll(roll) => succession::take_roll(self, from, roll),
            ShardMessage::Claim { .. }
            | ShardMessage::Lookup { .. }
            | ShardMessage::ListNames { .. }
            | ShardMessage::Unname { .. }
                if !succession::may_answer(tables) =>
            {
                tables.succession.defer(shard_message)
            }
            ShardMessage::Claim { actor, name } => names::claim(self, actor, name),
            ShardMessage::Lookup { task, key } => names::look_up(self, &key, vec![Asker::Task(task)], Vec::new()),
            ShardMessage::ListNames { task, prefix } => names::list(self, task, prefix),
            ShardMessage::Unname { actor, key, killer } => names::unname(self, actor, &key, killer),
            ShardMessage::Hearsay(key, hearsay) => names::hear(self, from, &key, hearsay),
        }
    }

    /// A borrow from this same shard is only ever of an object that it no longer has.
    fn lend(&mut self, id: ObjectId, to: ShardId, route: &[ShardId]) {
        if to == self.tables.shard {
            if self.tables.objects.is_pending(id) {
                // Its submission may still be on its way, and must find this answer even if the reader has let go.
                self.tables.leases.retain(id, &mut self.tables.objects);
            }
            self.tables.objects.seal(id, Failure::Expired.into(), Marks::at(self.lsn));
        } else {
            self.tables.hold_through(id, route);
            if self.tables.objects.debts.lend(id, to) {
                self.send(to, ShardMessage::Lent(id));
            }
        }
    }

    pub fn end_borrow(&mut self, id: ObjectId, from: ShardId) {
        for borrower in self.tables.objects.debts.end_borrow(id, from) {
            self.send(borrower, ShardMessage::Lent(id));
        }
    }

    /// Ends a submission of this shard's, giving up the holds that it had on its results and on its actor.
    pub fn seal_results(&mut self, task: TaskId, results: impl IntoIterator<Item = (Marks, Value)>, from: ShardId) {
        if task.is_shutdown_hook() {
            return;
        }
        self.effects.extend(self.tables.expectations.leg(task).map(|_| Effect::Returned(task)));
        if !loss::accept_results(self.tables, task) {
            return;
        }
        self.tables.unfinished = self.tables.unfinished.saturating_sub(1);
        let (objects, mut has_failed) = (&mut self.tables.objects, false);
        for (index, (marks, value)) in (0..).zip(results) {
            has_failed |= matches!(value.body, Body::Failure(_));
            objects.seal(task.result(index), value, marks);
            objects.release_all([task.result(index)]);
        }
        if let Some(actor) = self.tables.call_queues.finish(task) {
            objects.seal(task.completion(), Value::done(), Marks::at(self.lsn));
            objects.set_host(actor, from);
            objects.release_all([actor.object()]);
        }
        if has_failed {
            streams::handle_failure(self, task);
        }
    }

    pub fn answer(&mut self, task: TaskId, value: Value) {
        self.send(task.owner(), ShardMessage::Results { task, values: vec![value] });
    }

    pub fn fail(&mut self, spec: &Spec, failure: &Failure) {
        let values = spec.results().map(|_| failure.clone().into()).collect();
        self.send(spec.id.owner(), ShardMessage::Results { task: spec.id, values });
    }

    /// The submission lacks nothing now: a work item is ready, and a call goes, with those behind it, if it is first in
    /// line.
    pub fn proceed(&mut self, id: TaskId) {
        let Some((caller, actor)) = self.tables.call_queues.find(id) else {
            return self.effects.push(Effect::Ready(id));
        };
        while let Some(call) =
            self.tables.call_queues.pop_if(caller, actor, |call| !self.tables.lacking.contains_key(&call))
        {
            let holds: Vec<_> = call.holds().collect();
            let (sent, turn) = (call.spec.id, self.tables.objects.take_turn(actor));
            actor_messages::send(self, actor, ActorMessage::Call(Call { spec: call.spec, turn }));
            actor_messages::send_fence(self, actor, sent);
            self.tables.objects.release_all(holds);
        }
    }

    /// Follows a record's consequences to their end. They queue rather than nest, since chains can be long.
    pub fn finish_chores(&mut self) {
        while let Some(chore) = self.tables.objects.chores.pop_front() {
            match chore {
                Chore::Borrow(id, lender, route) => self.send(lender, ShardMessage::Borrow(id, route)),
                Chore::Want(id, lender) => self.send(lender, ShardMessage::Want(id)),
                Chore::Release(ids, lender) => self.send(lender, ShardMessage::Release(ids)),
                Chore::EndActor(actor, host) => {
                    self.send(host, ShardMessage::ToActor { actor, actor_message: ActorMessage::End })
                }
                Chore::Unwanted(task) => streams::stop_pacing_if_unread(self, task),
                Chore::FreeBlob(blob) => self.effects.push(Effect::BlobFreed(blob)),
                Chore::Sealed(id, waiters) => {
                    self.effects.push(Effect::Sealed(id));
                    super::jobs::note_sealed(self, id);
                    waiters.into_iter().for_each(|waiter| self.wake(waiter, id));
                }
            }
        }
    }

    fn send_value(&mut self, to: ShardId, id: ObjectId) {
        let value = self.tables.objects.value(id).filter(|(value, _)| is_small(value));
        self.effects.extend(value.map(|_| Effect::Forwardable(id, to)));
        self.send(to, ShardMessage::Value(id));
    }

    fn wake(&mut self, waiter: Waiter, sealed: ObjectId) {
        match waiter {
            Waiter::Shard(shard) => self.send_value(shard, sealed),
            Waiter::Submission(id) => {
                let Some(lacking) = self.tables.lacking.get_mut(&id) else { return };
                *lacking -= 1;
                if *lacking == 0 {
                    self.tables.lacking.remove(&id);
                    self.proceed(id);
                }
            }
        }
    }
}
