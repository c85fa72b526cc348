//! Sending letters, and acting on them. A letter to this same shard is opened on the spot.

use bytes::Bytes;
use upwell_protocol::{Body, Failure, Lsn, ObjectId, ShardId, Spec, TaskId, Value, codec};

use super::actor::Call;
use super::loss::Leg;
use super::names::Asker;
use super::objects::{Chore, Marks, Objects, Waiter};
use super::record::{Envelope, Errand, Letter};
use super::submissions::await_values;
use super::{
    Effect, Tables, absences, cancel, errands, estates, groups, loss, names, sources, streams, succession, warnings,
};

/// A finished value travels with its ref if it costs little to send in vain. Asking for it would take two letters.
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

/// The small values among these. They hold nothing, so they add no holds to their letter.
fn enclosures(objects: &Objects, ids: impl Iterator<Item = ObjectId>) -> impl Iterator<Item = (ObjectId, Value)> {
    let values = ids.filter_map(|id| Some((id, objects.value(id)?.0)));
    values.filter(|(_, value)| is_small(value)).scan(ALL_ENCLOSURES_BYTES, |room, (id, value)| {
        *room = room.checked_sub(ObjectId::BYTES + value.inline_bytes())?;
        Some((id, value.clone()))
    })
}

impl Delivery<'_> {
    /// Whatever the letter mentions must be held for the length of this call.
    pub fn send(&mut self, to: ShardId, letter: Letter) {
        if to == self.tables.shard {
            return self.open(to, letter);
        }
        if self.tables.post.is_closed(to) {
            return loss::bounce(self, letter);
        }
        let holds = self.post(to, letter);
        self.tables.objects.hold_all(holds);
    }

    /// Writes to another shard, which is not lost. Returns the objects that this one must now hold for it.
    pub fn post(&mut self, to: ShardId, letter: Letter) -> Vec<ObjectId> {
        let mut needs = letter.needs();
        needs.sort_unstable();
        needs.dedup();
        let objects = &self.tables.objects;
        let values = needs.iter().filter_map(|id| Some((*id, objects.value(*id)?.0.clone()))).collect();
        let mut envelope = Envelope { letter, values, hosts: Vec::new(), unsure: Vec::new() };
        let holds = envelope.holds();
        let optional = holds.iter().copied().filter(|id| id.owner() != to && needs.binary_search(id).is_err());
        envelope.values.extend(enclosures(objects, optional));
        envelope.hosts = holds.iter().filter_map(|id| id.as_actor()).map(|id| (id, self.tables.host(id))).collect();
        envelope.unsure = holds.iter().copied().filter(|id| objects.debts.is_borrowing(*id)).collect();
        let results = if let Letter::Results { values, .. } = &envelope.letter { &values[..] } else { &[] };
        let blobs = results.iter().chain(envelope.values.iter().map(|(_, value)| value)).filter_map(Value::blob);
        let own = blobs.filter(|blob| blob.id.owner() == self.tables.shard);
        self.effects.extend(own.map(|blob| Effect::BlobMentioned(blob.id, to)));
        let written = self.tables.post.write(to, codec::encode(&envelope));
        let posted =
            if matches!(envelope.letter, Letter::Release(_)) { Effect::PostedAtLeisure } else { Effect::Posted };
        self.effects.push(posted(to, written));
        holds
    }

    pub fn receive(&mut self, from: ShardId, part: &Bytes) {
        let Some(envelope) = self.tables.post.receive(from, part) else { return };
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
        self.tables.estates.note_arrival(&envelope.letter);
        self.open(from, envelope.letter);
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

    fn open(&mut self, from: ShardId, letter: Letter) {
        let tables = &mut *self.tables;
        match letter {
            Letter::Luggage(bag) => tables.luggage.store(from, bag, &mut tables.objects),
            Letter::Job(mut job) => {
                let (id, is_actor, hops) = (job.spec().id, job.actor.is_some(), job.hops);
                tables.objects.hold_all(job.holds());
                tables.luggage.claim(from, &mut job);
                self.effects.extend(cancel::marked_steps(&job).map(Effect::Cancelled));
                let is_ready = is_actor || await_values(tables, id, job.spec().needs.iter().copied());
                tables.jobs.insert(id, *job);
                self.effects.extend(is_ready.then_some(Effect::Ready(id)));
                if is_actor {
                    tables.forwards.remove(&id.actor());
                    self.send(id.owner(), Letter::Hosting(id.actor()));
                    loss::bury_if_cut_off(self, id);
                } else if id.owner() == tables.shard {
                    loss::follow(self, id, Leg { from: id.owner(), to: id.owner(), hops });
                }
            }
            Letter::Results { task, values } => {
                let marked = values.into_iter().map(|value| (self.marks(from, &value), value)).collect::<Vec<_>>();
                self.seal_results(task, marked, from);
            }
            Letter::Yielded { task, index, piece } => streams::receive(self, task, index, piece),
            Letter::Consumed { task, count } => streams::consume(self, task, count),
            Letter::Cancel(it) => cancel::seek(self, it),
            Letter::Chase { cancel, to } if to == tables.shard => cancel::arrive(self, cancel.task, cancel),
            Letter::Chase { cancel, to } => self.send(to, Letter::Chase { cancel, to }),
            Letter::Moved { task, to, hops } => {
                self.effects.push(Effect::PassedOn(task));
                loss::follow(self, task, Leg { from, to, hops })
            }
            Letter::GiveUp(task) => loss::give_up(self, task),
            Letter::ActorLost(actor) => loss::mourn(self, actor),
            Letter::ToActor { actor, errand } => errands::run(self, actor, errand),
            Letter::Hosting(actor) => tables.objects.set_host(actor, from),
            Letter::Forget(actor) => drop(tables.forwards.remove(&actor)),
            Letter::Borrow(id, route) => self.lend(id, from, &route),
            Letter::Lent(id) => self.end_borrow(id, from),
            Letter::Release(ids) => tables.objects.release_gradually(ids, tables.release_ration()),
            Letter::Want(id) => {
                if !tables.objects.want(id, Some(Waiter::Shard(from))) {
                    self.send_value(from, id);
                }
            }
            Letter::Value(_) => {}
            Letter::Entered(call) => tables.objects.seal(call.completion(), Value::done(), Marks::at(self.lsn)),
            Letter::Spent(spent) => super::abandonment::read(self, spent),
            Letter::Absence(driver, absence) => absences::hear(self, driver, absence),
            Letter::Estate(driver, word) => estates::read(self, from, driver, word),
            Letter::Warn(driver, warning) => warnings::receive(self, driver, warning),
            Letter::OfferSource { task, offer } => sources::receive(self, task, *offer),
            Letter::ListWarnings { task, driver } => warnings::list(self, task, driver),
            Letter::Group(group, note) => groups::read(self, from, group, note),
            Letter::Won(actor) => {
                succession::note_win(tables, actor);
                self.open(from, Letter::Results { task: actor.task, values: vec![Value::done()] });
            }
            Letter::Ended { actor, key, killer } => succession::give_back(self, actor, key, killer),
            Letter::Roll(roll) => succession::take_roll(self, from, roll),
            Letter::Claim { .. } | Letter::Lookup { .. } | Letter::ListNames { .. } | Letter::Unname { .. }
                if !succession::may_answer(tables) =>
            {
                tables.succession.defer(letter)
            }
            Letter::Claim { actor, name } => names::claim(self, actor, name),
            Letter::Lookup { task, key } => names::look_up(self, &key, vec![Asker::Task(task)], Vec::new()),
            Letter::ListNames { task, prefix } => names::list(self, task, prefix),
            Letter::Unname { actor, key, killer } => names::unname(self, actor, &key, killer),
            Letter::Hearsay(key, hearsay) => names::hear(self, from, &key, hearsay),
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
                self.send(to, Letter::Lent(id));
            }
        }
    }

    pub fn end_borrow(&mut self, id: ObjectId, from: ShardId) {
        for borrower in self.tables.objects.debts.end_borrow(id, from) {
            self.send(borrower, Letter::Lent(id));
        }
    }

    /// Ends a submission of this shard's, giving up the holds that it had on its results and on its actor.
    pub fn seal_results(&mut self, task: TaskId, results: impl IntoIterator<Item = (Marks, Value)>, from: ShardId) {
        if task.is_farewell() {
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
        if let Some(actor) = self.tables.lanes.finish(task) {
            objects.seal(task.completion(), Value::done(), Marks::at(self.lsn));
            objects.set_host(actor, from);
            objects.release_all([actor.object()]);
        }
        if has_failed {
            streams::handle_failure(self, task);
        }
    }

    pub fn answer(&mut self, task: TaskId, value: Value) {
        self.send(task.owner(), Letter::Results { task, values: vec![value] });
    }

    pub fn fail(&mut self, spec: &Spec, failure: &Failure) {
        let values = spec.results().map(|_| failure.clone().into()).collect();
        self.send(spec.id.owner(), Letter::Results { task: spec.id, values });
    }

    /// The submission lacks nothing now: a job is ready, and a call goes, with those behind it, if it is first in line.
    pub fn proceed(&mut self, id: TaskId) {
        let Some((caller, actor)) = self.tables.lanes.find(id) else { return self.effects.push(Effect::Ready(id)) };
        while let Some(call) = self.tables.lanes.pop_if(caller, actor, |call| !self.tables.lacking.contains_key(&call))
        {
            let holds: Vec<_> = call.holds().collect();
            let (sent, turn) = (call.spec.id, self.tables.objects.take_turn(actor));
            errands::send(self, actor, Errand::Call(Call { spec: call.spec, turn }));
            errands::send_fence(self, actor, sent);
            self.tables.objects.release_all(holds);
        }
    }

    /// Follows a record's consequences to their end. They queue rather than nest, since chains can be long.
    pub fn finish_chores(&mut self) {
        while let Some(chore) = self.tables.objects.chores.pop_front() {
            match chore {
                Chore::Borrow(id, lender, route) => self.send(lender, Letter::Borrow(id, route)),
                Chore::Want(id, lender) => self.send(lender, Letter::Want(id)),
                Chore::Release(ids, lender) => self.send(lender, Letter::Release(ids)),
                Chore::EndActor(actor, host) => self.send(host, Letter::ToActor { actor, errand: Errand::End }),
                Chore::Unwanted(task) => streams::stop_pacing_if_unread(self, task),
                Chore::FreeBlob(blob) => self.effects.push(Effect::BlobFreed(blob)),
                Chore::Sealed(id, waiters) => {
                    self.effects.push(Effect::Sealed(id));
                    waiters.into_iter().for_each(|waiter| self.wake(waiter, id));
                }
            }
        }
    }

    fn send_value(&mut self, to: ShardId, id: ObjectId) {
        let value = self.tables.objects.value(id).filter(|(value, _)| is_small(value));
        self.effects.extend(value.map(|_| Effect::Forwardable(id, to)));
        self.send(to, Letter::Value(id));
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
