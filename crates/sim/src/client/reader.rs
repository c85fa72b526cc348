//! Takes in the values that a thread is shown, and tells the oracle of each.

use std::cmp::Ordering;

use upwell_protocol::session::Op;
use upwell_protocol::{ObjectId, Spec, StreamPart, TaskId, Value};

use super::caller::Caller;
use super::memory::Memory;
use super::pipe::Delivery;
use crate::context::Context;
use crate::oracle::Reading;
use crate::workload::Outcome;

#[derive(Default)]
pub struct Reader {
    step: Option<TaskId>,
    declared: bool,
    /// What a declared step has read. The engine may show it values that are not yet saved.
    pub readings: Vec<Reading>,
    /// What its open get asks for, with the values that were kept.
    pub getting: Vec<(ObjectId, Option<Value>)>,
}

impl Reader {
    pub fn of(spec: &Spec) -> Self {
        Reader { step: Some(spec.id), declared: spec.deterministic, ..Reader::default() }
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
            if self.declared {
                cx.oracle.glimpsed(&reading);
                self.step.inspect(|step| cx.oracle.reread(*step, self.readings.len(), &reading));
                self.readings.push(reading.clone());
            } else {
                cx.oracle.shown(&reading);
            }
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
                caller.send(None, false, Op::Hold(vec![next]), cx);
            }
            caller.send(None, false, Op::Consume { task, count: index + 1 }, cx);
        }
        if let Some(inner) = inner.filter(|_| self.step.is_none() || cx.oracle.is_answered_by_engine(wrapper)) {
            caller.send(self.step, false, Op::Hold(vec![inner]), cx);
        }
    }
}

/// Whether `indices` is an answer that the question allows.
pub fn answers(indices: &[u32], question: &Op, is_step: bool) -> bool {
    let Op::Wait { objects, count, timeout } = question else { return indices.is_empty() };
    let is_enough = match indices.len().cmp(&(*count as usize)) {
        Ordering::Less => timeout.is_some(),
        Ordering::Equal => true,
        Ordering::Greater => !is_step,
    };
    is_enough && indices.is_sorted_by(|a, b| a < b) && indices.iter().all(|index| (*index as usize) < objects.len())
}
