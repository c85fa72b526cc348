//! Takes in the values that a thread is shown, and tells the oracle of each.

use upwell_protocol::session::Op;
use upwell_protocol::{ObjectId, ShardId, Spec, StreamPart, TaskId, codec};
use upwell_session::Delivery;

use super::caller::Caller;
use super::memory::Memory;
use crate::context::Context;
use crate::oracle::{Audience, Cohort, Oracle, Promise, Reading};
use crate::workload::{Datum, Outcome};

#[derive(Clone, Default)]
pub struct Reader {
    /// The step, and the shard of the node that runs it.
    step: Option<(TaskId, ShardId)>,
    deterministic: bool,
    cohort: Option<Cohort>,
    /// What a step has read, if the engine may show it values that are not yet saved.
    pub readings: Vec<Reading>,
}

impl Reader {
    pub fn of(spec: &Spec, shard: ShardId, cohort: Option<Cohort>) -> Self {
        Reader { step: Some((spec.id, shard)), deterministic: spec.deterministic, cohort, ..Reader::default() }
    }

    pub fn move_to(&mut self, shard: ShardId) {
        self.step = self.step.map(|(step, _)| (step, shard));
    }

    pub fn read(
        &mut self,
        memory: &mut Memory,
        objects: &[ObjectId],
        values: &[Delivery],
        caller: &mut Caller,
        cx: &mut Context,
    ) -> Vec<Outcome> {
        assert_eq!(objects.len(), values.len(), "the node answered {objects:?} with {values:?}");
        let read_one = |(object, value): (&ObjectId, &Delivery)| {
            let reading = Reading { object: *object, outcome: outcome(*object, value, &mut cx.oracle) };
            let audience = match self.step {
                None => Audience::Driver,
                Some(_) if let Some(cohort) = self.cohort => Audience::Ahead(cohort),
                Some((step, shard)) if self.deterministic => {
                    Audience::Deterministic { shard, step, nth: self.readings.len() }
                }
                Some(_) if let Some(cohort) = caller.gate.cohort(&caller.session, cx) => {
                    caller.gate.note_reading(&reading);
                    Audience::BehindGate(cohort)
                }
                Some((_, shard)) => Audience::Nondeterministic { shard },
            };
            cx.oracle.read(audience, reading.clone());
            let is_judged = matches!(audience, Audience::Driver | Audience::Nondeterministic { .. });
            self.readings.extend((!is_judged).then(|| reading.clone()));
            memory.learn_outcome(&reading.outcome);
            reading.outcome
        };
        objects.iter().zip(values).map(read_one).collect()
    }

    /// It may be wrong, so it is judged only once the worker has shown it, by an act or a result.
    pub fn read_hint(
        &mut self,
        memory: &mut Memory,
        object: ObjectId,
        value: &Delivery,
        caller: &mut Caller,
        cx: &mut Context,
    ) -> Outcome {
        if self.deterministic || self.cohort.is_some() || caller.gate.cohort(&caller.session, cx).is_none() {
            cx.oracle.flag(Promise::Contract, format!("{:?} took a hint, with no gate", self.step));
        }
        cx.activity.hints += 1;
        let reading = Reading { object, outcome: outcome(object, value, &mut cx.oracle) };
        caller.gate.note_reading(&reading);
        memory.learn_outcome(&reading.outcome);
        self.readings.push(reading.clone());
        reading.outcome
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
                caller.session.queue(None, Op::Hold(vec![next]));
            }
            caller.session.tell(None, Op::Consume { task, count: index + 1 });
        }
        if let Some(inner) = inner.filter(|_| self.step.is_none() || cx.oracle.is_answered_by_engine(wrapper)) {
            caller.session.tell(self.step.map(|(step, _)| step), Op::Hold(vec![inner]));
        }
    }
}

pub fn outcome(object: ObjectId, value: &Delivery, oracle: &mut Oracle) -> Outcome {
    let bytes = value.body.clone()?;
    if let Some(StreamPart::Link(index)) = oracle.stream_part(object) {
        if !value.refs.is_empty() && value.refs != [object.task.item(index), object.task.link(index + 1)] {
            oracle.flag(Promise::OneValue, format!("{object:?} leads to {:?}", value.refs));
        }
        return Ok(Datum { number: value.refs.len() as u64, inner: value.refs.first().copied() });
    }
    if oracle.is_answered_by_engine(object) {
        return Ok(Datum { number: 0, inner: bytes.first_chunk().copied().map(ObjectId::from_bytes) });
    }
    let datum = codec::decode_first::<Datum>(&bytes).map(|(datum, _)| datum).unwrap_or_default();
    if value.refs != datum.inner.as_slice() {
        oracle.flag(Promise::OneValue, format!("{object:?} came with the refs {:?} for {datum:?}", value.refs));
    }
    Ok(datum)
}
