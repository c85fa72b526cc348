//! Says how a shard's work items stand, for a watcher. It can only read.

use std::ops::Range;

use upwell_protocol::watch::{Account, ActorStats, Backlog, MAX_LISTED, Origin, Outcome, Query, State, WorkItemReport};
use upwell_protocol::{Body, CallerId, Map, ObjectId, Spec, TaskId, Time};
use upwell_store::tables::{Progress, Step, WorkItem};

use super::execution::Executor;
use super::log::ShardLog;
use super::placement::parking::is_parked_task;
use super::placement::suspension::Suspension;
use super::sessions::Reads;
use crate::blobs::Blobs;

/// The node's loop waits for an answer to be made, so it looks no further down an actor's log for a call.
const MAX_SEARCHED_STEPS: usize = 50_000;
/// What an actor's log keeps is worked out from so many of its steps, and so many holds of each.
const MAX_SAMPLED: usize = 32;
/// What a long queue is made of is worked out from so many of its tasks.
const MAX_SAMPLED_TASKS: usize = 512;

pub(super) struct Inspection<'a> {
    pub now: Time,
    pub shard_log: &'a ShardLog,
    pub executor: &'a Executor,
    pub reads: &'a Reads,
    pub blobs: &'a Blobs,
    pub suspension: &'a Suspension,
}

impl Inspection<'_> {
    pub fn answer(&self, query: &Query, account: &mut Account) {
        let (tables, executor) = (self.shard_log.tables(), self.executor);
        account.free.add(&executor.worker_pool.local.load().free);
        account.queued += executor.worker_pool.local.load().queued;
        account.running += executor.attempts.len() as u32;
        account.actor_count += executor.instances.len() as u32;

        let is_detached = |id| tables.work_item(id).is_some_and(|work_item| work_item.is_detached);
        let is_wanted = |spec: &Spec| query.driver.is_none_or(|driver| spec.driver == driver && !is_detached(spec.id));
        let running = executor.attempts.keys().filter(|id| !executor.instances.contains_key(id));
        let waiting = tables.open_work_items().filter(|work_item| work_item.actor.is_none()).map(WorkItem::spec);
        let waiting = waiting
            .chain(tables.unsent_calls())
            .filter(|spec| is_wanted(spec) && !executor.attempts.contains_key(&spec.id));
        // Neither kind may crowd the other out of a short list.
        let (limit, mut waiting) = (MAX_LISTED.min(query.tasks as usize), waiting.map(|spec| self.report(spec)));
        let first: Vec<_> = waiting.by_ref().take(limit / 2).collect();
        let running = running.filter_map(|id| self.find(*id));
        let running = running
            .filter(|work_item| {
                query.driver.is_none_or(|driver| work_item.driver == driver && !is_detached(work_item.id.task))
            })
            .take(limit - first.len());
        let encoded = query.driver.into_iter().flat_map(|driver| tables.encoded_work_items_of(driver));
        let encoded = encoded.filter(|work_item| !work_item.is_detached).map(|work_item| self.report(work_item.spec()));
        account.work_items.extend(running.chain(first).chain(waiting).chain(encoded).take(limit));
        let actors = tables.open_work_items().filter(|work_item| {
            work_item.actor.as_ref().is_some_and(|actor| is_wanted(&actor.spec)) && work_item.group().is_none()
        });
        account
            .work_items
            .extend(actors.take(MAX_LISTED.min(query.actors as usize)).map(|work_item| self.report_actor(work_item)));

        if query.programs > 0 {
            account.backlog.extend(self.backlog());
        }
        if let Some(id) = query.about {
            account.work_items.extend(self.find(id.task));
            if id.owner() == self.shard_log.shard {
                account.outcome = Some(self.outcome(id));
            }
        }
    }

    fn backlog(&self) -> Vec<Backlog> {
        let tables = self.shard_log.tables();
        let sample: Vec<_> = tables.sample_encoded_work_items(MAX_SAMPLED_TASKS).collect();
        let work_items = tables.open_work_items().filter(|work_item| {
            work_item.group().is_none() && work_item.actor.as_ref().is_none_or(|it| it.death.is_none())
        });
        let steps = work_items
            .flat_map(|work_item| work_item.indices().rev().map_while(|index| work_item.step(index).filter(is_open)));
        let specs = steps.map(|step| &*step.spec).chain(tables.unsent_calls()).take(MAX_SEARCHED_STEPS);

        let mut counts = Map::<(CallerId, &str), (f64, u64)>::default();
        for (spec, weight) in
            specs.map(|spec| (spec, 1.0)).chain(sample.iter().map(|(work_item, weight)| (work_item.spec(), *weight)))
        {
            let (unfinished, running) = counts.entry((spec.driver, &spec.label)).or_default();
            *unfinished += weight;
            *running += u64::from(self.executor.attempts.contains_key(&spec.id));
        }
        let rows = counts.into_iter().take(MAX_LISTED).map(|((driver, function), (unfinished, running))| Backlog {
            driver,
            function: function.to_owned(),
            unfinished: unfinished.round() as u64,
            running,
        });
        rows.collect()
    }

    fn outcome(&self, id: ObjectId) -> Outcome {
        let objects = self.shard_log.tables().objects();
        match objects.value(id).map(|(value, _)| &value.body) {
            Some(Body::Failure(failure)) => Outcome::Failed(failure.to_string()),
            Some(_) if objects.is_error(id) => {
                Outcome::Failed("it raised an exception, which a get of it shows".into())
            }
            Some(_) => Outcome::Finished,
            None if objects.contains(id) => Outcome::Pending,
            None => Outcome::Forgotten,
        }
    }

    fn find(&self, id: TaskId) -> Option<WorkItemReport> {
        let tables = self.shard_log.tables();
        if let Some(work_item) = tables.work_item_or_tombstone(id) {
            return Some(if work_item.actor.is_some() {
                self.report_actor(work_item)
            } else {
                self.report(work_item.spec())
            });
        }
        if let Some(step) = self.executor.attempts.get(&id).and_then(|attempt| tables.step(attempt.step)) {
            return Some(self.report(&step.spec));
        }
        let actors = tables.open_work_items().filter(|work_item| work_item.actor.is_some());
        let logged = actors
            .flat_map(|work_item| work_item.indices().rev().map_while(|index| work_item.step(index).filter(is_open)));
        let mut calls = logged.map(|step| &*step.spec).chain(tables.unsent_calls()).take(MAX_SEARCHED_STEPS);
        calls.find(|spec| spec.id == id).map(|spec| self.report(spec))
    }

    fn report(&self, spec: &Spec) -> WorkItemReport {
        WorkItemReport {
            id: spec.id.result(0),
            label: spec.label.clone(),
            driver: spec.driver,
            callee: spec.callee(),
            demand: spec.demand().cloned(),
            state: self.state_of(spec),
            crashes: self.shard_log.tables().work_item(spec.id).map_or(0, WorkItem::crashes),
            has_savepoint: self
                .shard_log
                .tables()
                .work_item(spec.id)
                .is_some_and(|work_item| work_item.savepoint().is_some()),
            worker: self.executor.worker_of(spec.id),
            pid: None,
            stats: None,
        }
    }

    fn state_of(&self, spec: &Spec) -> State {
        let instance = spec.callee().and_then(|actor| self.executor.instances.get(&actor.task));
        let ahead = instance.and_then(|instance| self.shard_log.tables().step(*instance.in_flight().front()?));
        let ahead = ahead.map(|step| step.spec.id).filter(|id| *id != spec.id);
        let overlaps = instance.is_some_and(|instance| instance.allows_overlap());
        if let Some(attempt) = self.executor.attempts.get(&spec.id).filter(|_| ahead.is_none() || overlaps) {
            let for_us = (self.now - attempt.started_at()).as_micros() as u64;
            let awaited = self.reads.awaited_by(self.shard_log, attempt.session, spec.id);
            return awaited.map_or(State::Running { for_us }, |on| State::Blocked { on, for_us });
        }
        let evicted = self.reads.evicted_in(spec.id);
        if let Some(on) = evicted.and_then(|read| self.reads.awaited_by(self.shard_log, read.session, spec.id)) {
            return State::Blocked { on, for_us: 0 };
        }
        let objects = self.shard_log.tables().objects();
        let is_being_fetched = |id: &&ObjectId| {
            let blob = objects.value(**id).and_then(|(value, _)| value.blob());
            blob.is_some_and(|it| !self.blobs.is_present(it.id) && self.shard_log.is_waited_for(it.id.object()))
        };
        let tables = self.shard_log.tables();
        match spec.needs.iter().find(|id| objects.is_pending(**id)) {
            Some(argument) => State::AwaitingArgument(*argument),
            None if spec.callee().is_some() => State::Behind(ahead),
            None if tables.work_item(spec.id).is_some_and(|it| is_parked_task(tables, it)) => State::Suspended,
            None if self.executor.worker_pool.has_started(spec.id) => State::AwaitingWorker,
            None => match spec.needs.iter().find(is_being_fetched) {
                Some(argument) => State::FetchingArgument(*argument),
                None => State::Queued,
            },
        }
    }

    fn kept_bytes(&self, work_item: &WorkItem) -> u64 {
        let objects = self.shard_log.tables().objects();
        let size_of = |id: ObjectId| {
            objects.value(id).map_or(0, |(it, _)| it.blob().map_or(it.inline_bytes() as u64, |blob| blob.size_bytes))
        };
        let of_step = |step: &Step| {
            let (needs, held) = (&step.spec.needs, step.held());
            let own = step.spec.args.len() + step.inputs.len() + size_of_val(&step.history[..]);
            own as u64 + estimate(needs.len(), |at| size_of(needs[at])) + estimate(held.len(), |at| size_of(held[at]))
        };
        let Range { start, end } = work_item.indices();
        estimate((end - start) as usize, |at| work_item.step(start + at as u64).map_or(0, of_step))
    }

    fn report_actor(&self, work_item: &WorkItem) -> WorkItemReport {
        let (actor, tables) = (work_item.actor.as_ref().expect("it is an actor"), self.shard_log.tables());
        let (id, steps) = (actor.spec.id, work_item.indices());
        let mut report = self.report(work_item.step(0).map_or(&actor.spec, |constructor| &constructor.spec));
        let name = actor.options().name.as_ref().map(|name| name.key.clone());
        let (first, restores_from) = match (work_item.savepoint(), &actor.checkpoint) {
            (Some((index, _)), _) => (index, Origin::Savepoint),
            (None, Some(_)) => (steps.start, if actor.is_image { Origin::Snapshot } else { Origin::Pickle }),
            (None, None) => (steps.start, Origin::Constructor),
        };
        let (restarts, replay_steps, kept_bytes) = (actor.restarts, steps.end - first, self.kept_bytes(work_item));
        let mut stats = ActorStats { name, restarts, replay_steps, kept_bytes, restores_from, ..ActorStats::default() };
        if let Some(death) = &actor.death {
            report.state = State::Dead(death.to_string());
        } else if self.suspension.is_suspended(id) {
            report.state = State::Suspended;
        } else if let Some(instance) = self.executor.instances.get(&id) {
            let running = instance.in_flight().front().and_then(|step| tables.step(*step));
            let attempt = running.and_then(|step| self.executor.attempts.get(&step.spec.id));
            instance.stats.describe(self.now, attempt.map(|attempt| attempt.started_at()), &mut stats);
            report.state = match running {
                _ if instance.is_restoring() || running.is_some_and(|step| step.progress != Progress::Open) => {
                    State::Replaying { left: instance.stats.left_to_replay() }
                }
                Some(step) if step.spec.id == id => report.state,
                Some(step) => State::Serving(step.spec.id),
                None => State::Idle,
            };
        }
        WorkItemReport { id: id.actor().object(), stats: Some(stats), ..report }
    }
}

/// The sum of so many terms, from an even sample of them.
fn estimate(count: usize, term: impl Fn(usize) -> u64) -> u64 {
    // An odd stride does not fall into step with a loop that makes two things in turn.
    let sample = (0..count).step_by(count.div_ceil(MAX_SAMPLED) | 1);
    let sampled = sample.len().max(1) as u128;
    (u128::from(sample.map(term).sum::<u64>()) * count as u128 / sampled) as u64
}

fn is_open(step: &&Step) -> bool {
    step.progress == Progress::Open
}
