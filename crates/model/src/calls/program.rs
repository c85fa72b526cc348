//! The user's program: a driver and a task that both call one actor.
//!
//! Each call has a one-byte name. The actor's state is the names of the calls that it has run, and each reply is that
//! state, so a reply shows whether any call before it was lost, repeated or out of turn.

use upwell_protocol::{Body, CallerId, Demand, Epoch, Kind, ShardId, Spec, TaskId, Value, session::Finish};
use upwell_store::tables::{Answer, By, Event, Progress, Record, StepId, WorkItem};

pub const DRIVER: CallerId = CallerId { shard: ShardId(0), epoch: Epoch(0), serial: 0 };
pub const ACTOR: TaskId = TaskId { caller: DRIVER, position: 1 };
pub const TASK: TaskId = TaskId { caller: DRIVER, position: 2 };
pub const TASK_STEP: StepId = StepId { work_item: TASK, index: 0 };

/// The names of each caller's calls count up from these.
pub const DRIVER_CALLS: u8 = b'A';
pub const TASK_CALLS: u8 = b'a';

/// Each request of the driver has the number of the ID that it makes.
pub fn submit_by_driver(spec: Spec) -> Record {
    Record::Submit {
        by: By::Lease { caller: DRIVER, number: spec.id.position, driver: true, work_item: None },
        spec: spec.into(),
    }
}

pub fn driver_call_id(number: u8) -> TaskId {
    TaskId { caller: DRIVER, position: TASK.position + 1 + u64::from(number) }
}

fn spec(id: TaskId, kind: Kind, returns: u32) -> Spec {
    let (label, args, needs, refs) = Default::default();
    Spec {
        id,
        driver: DRIVER,
        kind,
        label,
        args,
        needs,
        refs,
        returns,
        deterministic: false,
        runs_ahead: false,
        extra_options: None,
    }
}

fn demand() -> Demand {
    Demand::default()
}

pub fn actor() -> Spec {
    spec(ACTOR, Kind::Actor(demand(), Box::default()), 0)
}

pub fn task() -> Spec {
    Spec { refs: vec![ACTOR.actor().object()], ..spec(TASK, Kind::Task(demand()), 0) }
}

pub fn call(id: TaskId, name: u8) -> Spec {
    Spec { args: vec![name].into(), ..spec(id, Kind::Call(ACTOR.actor()), 1) }
}

pub fn finish(step: StepId, result: Option<Value>) -> Record {
    let (results, digest) = (result.into_iter().collect(), Default::default());
    Record::Finish { step, finish: Finish { results, digest, checkpoint: None, took_us: 0, work_us: 0 } }
}

pub fn made(event: &Event) -> Option<TaskId> {
    if let Answer::Made(call) = event.answer { Some(call) } else { None }
}

/// `None` if the value is a failure.
pub fn names(value: &Value) -> Option<&[u8]> {
    if let Body::Inline(names) = &value.body { Some(names) } else { None }
}

/// The actor's first step that has not finished, and its state after the checkpoint and a replay up to that step.
pub fn restore(work_item: &WorkItem) -> (StepId, Vec<u8>) {
    let checkpoint = work_item.actor.as_ref().and_then(|actor| names(actor.checkpoint.as_ref()?));
    let (mut index, mut state) = (work_item.indices().start, checkpoint.unwrap_or_default().to_vec());
    while let Some(step) = work_item.step(index).filter(|step| step.progress != Progress::Open) {
        state.extend(&step.spec.args);
        index += 1;
    }
    (StepId { work_item: ACTOR, index }, state)
}

/// Whether each caller's calls are there once each, in order, with no gap.
pub fn is_in_order(names: &[u8]) -> bool {
    let (drivers, tasks): (Vec<u8>, Vec<u8>) = names.iter().partition(|name| **name < TASK_CALLS);
    let counts_up = |names: Vec<u8>, first: u8| names.into_iter().zip(first..).all(|(name, due)| name == due);
    counts_up(drivers, DRIVER_CALLS) && counts_up(tasks, TASK_CALLS)
}
