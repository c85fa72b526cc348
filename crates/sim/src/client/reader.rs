//! Takes in the values that a thread is shown, and tells the oracle of each.

use std::cmp::Ordering;

use upwell_protocol::session::{Op, Reply, is_race};
use upwell_protocol::{ObjectId, ShardId, Spec, StreamPart, TaskId, Value};

use super::caller::Caller;
use super::memory::Memory;
use super::pipe::Delivery;
use crate::context::Context;
use crate::oracle::{Audience, Cohort, Reading};
use crate::workload::Outcome;

#[derive(Default)]
pub struct Reader {
    /// The step, and the shard of the node that runs it.
    step: Option<(TaskId, ShardId)>,
    declared: bool,
    cohort: Option<Cohort>,
    /// What a step has read, if the engine may show it values that are not yet saved.
    pub readings: Vec<Reading>,
    /// What its open get asks for, with the values that were kept.
    pub getting: Vec<(ObjectId, Option<Value>)>,
    /// That get has met an error.
    has_met_error: bool,
}

impl Reader {
    pub fn of(spec: &Spec, shard: ShardId, cohort: Option<Cohort>) -> Self {
        Reader { step: Some((spec.id, shard)), declared: spec.deterministic, cohort, ..Reader::default() }
    }

    /// The wait that decides what the open get raises, if this answers its request `asked` and shows that it will
    /// raise.
    pub fn heed_errors(&mut self, asked: u64, reply: &Reply) -> Option<Op> {
        let objects: Vec<_> = self.getting.iter().map(|(object, _)| *object).collect();
        let must_wait = match reply {
            Reply::Ready { number, .. } => *number == asked,
            Reply::Values { number, values } if *number == asked && self.step.is_some() => {
                !self.has_met_error && is_race(&objects) && values.iter().any(|value| value.is_error)
            }
            _ => false,
        };
        self.has_met_error |= must_wait;
        must_wait.then_some(Op::Wait { count: objects.len() as u32, objects, timeout: None, until_error: true })
    }

    /// What to ask after this wait. The program catches the error, waits for the rest, and gets them all.
    pub fn resume_get(&self, answered: Op) -> Option<Op> {
        let Op::Wait { objects, count, timeout, until_error } = answered else { return None };
        let lacking = || self.getting.iter().filter(|(_, kept)| kept.is_none()).map(|(id, _)| *id).collect();
        self.has_met_error.then(|| match until_error {
            true => Op::Wait { objects, count, timeout, until_error: false },
            false => Op::Get(lacking()),
        })
    }

    /// Reads what the open get asked for. `fetched` is the part that was not kept.
    pub fn end_get(
        &mut self,
        memory: &mut Memory,
        fetched: &[Value],
        delivery: &Delivery,
        cx: &mut Context,
    ) -> Vec<Outcome> {
        let (objects, kept): (Vec<_>, Vec<_>) = std::mem::take(&mut self.getting).into_iter().unzip();
        self.has_met_error = false;
        let mut fetched = fetched.iter().cloned();
        let mut values: Vec<_> = kept.into_iter().filter_map(|kept| kept.or_else(|| fetched.next())).collect();
        values.extend(fetched);
        let outcomes = self.read(&objects, &values, delivery, cx);
        outcomes.iter().for_each(|outcome| memory.learn_outcome(outcome));
        outcomes
    }

    pub fn read(
        &mut self,
        objects: &[ObjectId],
        values: &[Value],
        delivery: &Delivery,
        cx: &mut Context,
    ) -> Vec<Outcome> {
        assert_eq!(objects.len(), values.len(), "the node answered {objects:?} with {values:?}");
        let read_one = |(object, value): (&ObjectId, &Value)| {
            let reading = Reading { object: *object, outcome: delivery.outcome(*object, value, &mut cx.oracle) };
            let audience = match self.step {
                None => Audience::Driver,
                Some(_) if let Some(cohort) = self.cohort => Audience::Ahead(cohort),
                Some((step, shard)) if self.declared => Audience::Declared { shard, step, nth: self.readings.len() },
                Some((_, shard)) => Audience::Undeclared { shard },
            };
            cx.oracle.read(audience, reading.clone());
            self.readings.extend((self.declared || self.cohort.is_some()).then(|| reading.clone()));
            reading.outcome
        };
        objects.iter().zip(values).map(read_one).collect()
    }

    /// Puts the refs that an opened value carries into new slots.
    pub fn take_up(
        &self,
        memory: &mut Memory,
        wrapper: ObjectId,
        outcome: &Outcome,
        caller: &mut Caller,
        cx: &mut Context,
    ) {
        let inner = outcome.as_ref().ok().and_then(|datum| datum.inner);
        memory.slots.push(inner);
        if let Some(StreamPart::Link(index)) = cx.oracle.stream_part(wrapper) {
            let (task, next) = (wrapper.task, inner.map(|_| wrapper.task.link(index + 1)));
            memory.slots.push(next);
            if let Some(next) = next.filter(|_| self.step.is_none()) {
                caller.send(None, Op::Hold(vec![next]), cx);
            }
            caller.send(None, Op::Consume { task, count: index + 1 }, cx);
        }
        if let Some(inner) = inner.filter(|_| self.step.is_none() || cx.oracle.is_answered_by_engine(wrapper)) {
            caller.send(self.step.map(|(step, _)| step), Op::Hold(vec![inner]), cx);
        }
    }
}

/// Whether `indices` is an answer that the question allows.
pub fn answers(indices: &[u32], question: &Op, is_step: bool) -> bool {
    let Op::Wait { objects, count, timeout, until_error } = question else { return indices.is_empty() };
    let is_enough = match indices.len().cmp(&(*count as usize)) {
        Ordering::Less => timeout.is_some() || (*until_error && indices.len() == 1),
        Ordering::Equal => true,
        Ordering::Greater => !is_step,
    };
    is_enough && indices.is_sorted_by(|a, b| a < b) && indices.iter().all(|index| (*index as usize) < objects.len())
}
