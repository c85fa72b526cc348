//! Runs the children that a worker has kept, in the thread that asks for their values.

use std::time::{Duration, Instant};

use bytes::Bytes;
use upwell_protocol::{Digest, INLINE_LIMIT_BYTES, ObjectId, TaskId, Time};

use super::tally;
use super::work::Step;
use crate::state::State;
use crate::threads::context::Context;
use crate::threads::exchange::Locked;
use crate::values::digest::Hash;
use crate::{Delivery, Error, Incoming, Order, Outgoing, Recipe, Ref, Session};

/// The side of a [`Session`] that deals with its [`upwell_scheduler::Nursery`].
#[derive(Clone, Copy)]
pub struct Children<'a>(pub &'a Session);

/// What a thread was doing before it turned to kept children.
#[derive(Clone, Copy)]
pub struct Interlude(Context);

impl Children<'_> {
    /// Returns the ref of a submission that need not be made.
    pub(crate) fn keep(self, recipe: &Recipe, args: &Outgoing) -> Result<Option<Ref>, Error> {
        let author = &self.0.author;
        let mut state = author.exchange.open()?;
        let is_free = |step: &Step| step.is_task && (step.implied || !author.saves) && !step.replaying;
        let Some(step) = author.step(&state).filter(|step| step.deterministic && is_free(step)) else {
            return Ok(None);
        };
        let (id, args) = (author.next_id(), args.to_vec());
        let Some(child) = recipe.newborn(id, step.id, &args) else { return Ok(None) };
        let (now, deadline) = (state.time(Instant::now()), state.nursery.deadline());
        let program = state.work.program_of(Some(step), author.caller);
        let shared = state.nursery.keep(now, child, || recipe.spec(id, program, &[]));
        if shared.is_some() {
            alert_keeper(&state, now, deadline);
        }
        Ok(shared.map(|spec| self.0.lease.of_kept(id.result(0), spec)))
    }

    /// On whose behalf this thread reads, if it may be shown kept children at all.
    fn reader(self, step: Option<TaskId>, state: &Locked) -> Option<Option<TaskId>> {
        (!state.nursery.is_empty() && (step.is_some() || state.work.is_all_declared())).then_some(step)
    }

    /// `None` if there is certainly no child to run. Otherwise it must be given back to [`Children::leave`].
    pub fn enter(self, objects: &[ObjectId]) -> Result<Option<Interlude>, Error> {
        let state = self.0.author.exchange.open()?;
        Ok(objects.iter().any(|id| state.nursery.is_waiting(id.task)).then(|| Interlude(self.0.author.contexts.get())))
    }

    /// Takes objects from `wanted` until one is of a child that can run now, and makes that the thread's step.
    pub fn start(self, from: Interlude, wanted: &mut impl Iterator<Item = ObjectId>) -> Result<Option<Order>, Error> {
        let author = &self.0.author;
        let mut state = author.exchange.open()?;
        let Some(reader) = self.reader(from.0.step, &state) else { return Ok(None) };
        let began = Instant::now();
        let (now, deadline) = (state.time(began), state.nursery.deadline());
        let Some(mut run) = wanted.find_map(|object| state.nursery.start(now, reader, object.task)) else {
            return Ok(None);
        };
        state.work.begin(&run, began);
        alert_keeper(&state, now, deadline);
        author.contexts.set(Context { step: Some(run.spec.id), ..Context::default() });
        let values = run.values.drain(..).filter_map(|code| Delivery::inline(&code)).collect();
        Ok(Some(Order::Run(run, values)))
    }

    /// If it can, ends the thread's step with this result, and makes `next` its step. Returns that child's arguments,
    /// which are all that its order would differ in.
    pub fn go_on(self, result: &Outgoing, next: TaskId) -> Result<Option<Incoming>, Error> {
        let (author, context) = (&self.0.author, self.0.author.contexts.get());
        let Some(step) = context.step.filter(|_| result.size_bytes() <= INLINE_LIMIT_BYTES) else { return Ok(None) };
        let mut state = author.exchange.open()?;
        let began = Instant::now();
        let now = state.time(began);
        // This brings no deadline nearer.
        let Some(args) = state.nursery.go_on(now, step, &result.to_vec(), next).map(Bytes::copy_from_slice) else {
            return Ok(None);
        };
        state.work.succeed(step, next, began);
        state.unreported.tally.kept += 1;
        drop(state);
        author.contexts.set(Context { step: Some(next), ..Context::default() });
        Incoming::parse(args, Vec::new()).map(Some)
    }

    /// Fails if the thread's own step has been cancelled, since nothing could interrupt that while its children ran.
    pub fn leave(self, Interlude(context): Interlude) -> Result<(), Error> {
        let cut_short = self.0.author.contexts.get().step.filter(|step| Some(*step) != context.step);
        self.0.author.contexts.set(context);
        let mut state = self.0.author.exchange.open()?;
        if let Some(child) = cut_short {
            state.withdraw(child);
        }
        tally::report_if_due(&mut state, Instant::now());
        let is_cancelled = context.step.is_some_and(|step| state.work.cancellations.contains(step));
        if is_cancelled { Err(Error::Cancelled) } else { Ok(()) }
    }

    /// For each object, its value if that is kept here.
    pub(crate) fn values(self, objects: &[ObjectId]) -> Result<Vec<Option<Delivery>>, Error> {
        let state = self.0.author.exchange.open()?;
        let reader = self.reader(self.0.author.contexts.get().step, &state);
        let delivery = |bytes| Delivery { body: Ok(Bytes::copy_from_slice(bytes)), refs: Vec::new() };
        Ok(objects.iter().map(|id| state.nursery.value(reader?, *id).map(delivery)).collect())
    }

    /// The thread's step has drawn entropy that is not recorded.
    pub fn note_entropy(self) -> Result<(), Error> {
        let mut state = self.0.author.exchange.open()?;
        if let Some(step) = self.0.author.contexts.get().step {
            let news = state.nursery.handle_entropy(step);
            state.reveal(news);
        }
        Ok(())
    }

    /// From now on no child of the thread's step runs in this process.
    pub fn keep_apart(self) -> Result<(), Error> {
        let mut state = self.0.author.exchange.open()?;
        if let Some(step) = self.0.author.contexts.get().step {
            state.nursery.keep_apart(step);
        }
        Ok(())
    }
}

/// What [`Session::submit`] would have sent as the digest of a child with these arguments.
pub(crate) fn digest_of(seed: Digest, args: &[u8]) -> Digest {
    let args = Incoming::parse(args.to_vec().into(), Vec::new()).expect("it was laid out here");
    let (stream, buffers) = (vec![&args.stream[..]], args.buffers.iter().map(|buffer| &buffer[..]).collect());
    Hash::from(seed).then(Outgoing { tag: args.tag, stream, buffers, refs: Vec::new() }.digest()).into()
}

/// Wakes the keeper in time, if the nursery's deadline has just come nearer.
fn alert_keeper(state: &State, now: Time, earlier_deadline: Option<Time>) {
    if let Some(at) = state.nursery.deadline().filter(|at| earlier_deadline.is_none_or(|earlier| *at < earlier)) {
        state.alarm.ring_within(at - now);
    }
}

/// Submits the kept children that have waited too long. Returns how soon to look again.
pub(crate) fn poll(state: &mut State, now: Instant) -> Option<Duration> {
    let now = state.time(now);
    let news = state.nursery.poll(now);
    state.reveal(news);
    state.nursery.deadline().map(|at| at - now)
}
