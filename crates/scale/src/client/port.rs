//! The API that programs are written against. A program is a future that stops at each call, for its process to act on.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use upwell_protocol::session::Op;
use upwell_protocol::{ActorId, Duration, ObjectId, Placement, TaskId, Time};

use super::Datum;
use crate::meter::{Meter, Note};
use crate::programs::Function;
use crate::shape::node_on;

/// A task, an actor or a call.
pub struct Order {
    pub function: Function,
    pub callee: Option<ActorId>,
    pub placement: Placement,
    pub needs: Vec<ObjectId>,
    pub refs: Vec<ObjectId>,
}

impl Order {
    pub fn new(function: Function) -> Self {
        Order { function, callee: None, placement: Placement::Anywhere, needs: Vec::new(), refs: Vec::new() }
    }

    pub fn call(actor: ActorId, method: Function) -> Self {
        Order { callee: Some(actor), ..Order::new(method) }
    }

    /// On this machine, while it lives.
    pub fn on(self, machine: usize) -> Self {
        Order { placement: Placement::Node { node: node_on(machine), soft: true }, ..self }
    }

    pub fn needing(self, objects: impl IntoIterator<Item = ObjectId>) -> Self {
        Order { needs: objects.into_iter().collect(), ..self }
    }

    pub fn holding(mut self, object: ObjectId) -> Self {
        self.refs.push(object);
        self
    }
}

#[derive(Clone, Copy, Default)]
pub struct Made {
    pub id: Option<TaskId>,
    /// No earlier attempt had made it.
    pub is_new: bool,
}

/// A `get` on a thread of its own, which checks the answer and then makes the note.
pub struct Watch {
    pub object: ObjectId,
    pub expected: u64,
    pub note: Option<Note>,
}

impl Watch {
    pub(super) fn end(self, now: Time, found: u64, meter: &mut Meter) {
        let Watch { object, expected, note } = self;
        if found != expected {
            meter.wrong.push(format!("{object:?} was {found:x}, and not {expected:x}"));
        }
        if let Some(note) = note {
            meter.note(now, note);
        }
    }
}

pub(super) enum Want {
    Submit(Order),
    Put(Datum),
    Lookup(String),
    Get(Vec<ObjectId>),
    /// With a timeout, or without.
    Wait(ObjectId, Option<Duration>),
    Watch(Watch),
    /// The end of all watches.
    Join,
    /// A request that has no answer.
    Tell(Op),
    BeginBatch,
    EndBatch,
    SleepUntil(Time),
    Compute(Duration),
    Note(Note),
}

/// What passes between a program and its process.
#[derive(Default)]
pub(super) struct Exchange {
    pub want: Option<Want>,
    pub now: Time,
    pub made: Made,
    pub values: Vec<Datum>,
    pub was_ready: bool,
}

#[derive(Clone, Default)]
pub struct Port(Arc<Mutex<Exchange>>);

impl Port {
    pub(super) fn exchange(&self) -> MutexGuard<'_, Exchange> {
        self.0.lock().expect("no program has panicked")
    }

    /// The process polls again only once the want is met.
    fn ask(&self, want: Want) -> impl Future<Output = ()> + use<> {
        self.exchange().want = Some(want);
        let mut has_paused = false;
        poll_fn(move |_| if std::mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending })
    }

    async fn make(&self, want: Want) -> TaskId {
        self.ask(want).await;
        self.exchange().made.id.expect("something was made")
    }

    pub fn now(&self) -> Time {
        self.exchange().now
    }

    pub async fn submit(&self, order: Order) -> TaskId {
        self.make(Want::Submit(order)).await
    }

    /// Whether the last submission was not one that an earlier attempt had made.
    pub fn was_new(&self) -> bool {
        self.exchange().made.is_new
    }

    pub async fn put(&self, datum: Datum) -> ObjectId {
        self.make(Want::Put(datum)).await.result(0)
    }

    pub async fn look_up(&self, name: &str) -> ObjectId {
        self.make(Want::Lookup(name.into())).await.result(0)
    }

    pub async fn get_all(&self, objects: Vec<ObjectId>) -> Vec<Datum> {
        self.ask(Want::Get(objects)).await;
        std::mem::take(&mut self.exchange().values)
    }

    pub async fn get(&self, object: ObjectId) -> Datum {
        self.get_all(vec![object]).await.remove(0)
    }

    /// Waits for a value without fetching it.
    pub async fn wait(&self, object: ObjectId) {
        self.ask(Want::Wait(object, None)).await;
    }

    pub async fn is_ready(&self, object: ObjectId) -> bool {
        self.ask(Want::Wait(object, Some(Duration::ZERO))).await;
        self.exchange().was_ready
    }

    pub async fn watch(&self, watch: Watch) {
        self.ask(Want::Watch(watch)).await;
    }

    pub async fn join_watches(&self) {
        self.ask(Want::Join).await;
    }

    pub async fn hold(&self, object: ObjectId) {
        self.ask(Want::Tell(Op::Hold(vec![object]))).await;
    }

    pub async fn release(&self, objects: Vec<ObjectId>) {
        self.ask(Want::Tell(Op::Release(objects))).await;
    }

    /// What is submitted inside shares one wait for the log.
    pub async fn batch<T>(&self, block: impl Future<Output = T>) -> T {
        self.ask(Want::BeginBatch).await;
        let result = block.await;
        self.ask(Want::EndBatch).await;
        result
    }

    pub async fn sleep_until(&self, time: Time) {
        self.ask(Want::SleepUntil(time)).await;
    }

    pub async fn compute(&self, length: Duration) {
        self.ask(Want::Compute(length)).await;
    }

    pub async fn note(&self, note: Note) {
        self.ask(Want::Note(note)).await;
    }

    pub async fn check(&self, what: &str, found: u64, expected: u64) {
        if found != expected {
            self.note(Note::Wrong(format!("{what} was {found:x}, and not {expected:x}"))).await;
        }
    }
}
