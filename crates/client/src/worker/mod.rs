//! What only a worker does: take orders, and answer them.

mod bearing;
mod cancellations;
pub mod children;
pub mod effort;
pub mod nudge;
pub mod performer;
pub mod tally;
mod vigil;
pub mod work;

use std::ops::ControlFlow;
use std::time::{Duration, Instant};
use std::{mem, thread};

use upwell_protocol::session::{Finish, Op, Run};
use upwell_protocol::{Digest, Failure, Kind, Spec, codec};

use crate::hotline::answering;
use crate::threads::context::Context;
use crate::threads::waiters::Want;
use crate::transport::dial;
use crate::values::digest::Hash;
use crate::values::payload::ARGS_ELSEWHERE;
use crate::{Delivery, Error, Host, Order, Outgoing, Session};

/// How long an actor that has ended waits for its node to take note.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// The worker's side of a [`Session`].
#[derive(Clone, Copy)]
pub struct Worker<'a>(pub &'a Session);

/// What a step is handed, sorted back into what its caller gave to [`Session::submit`].
#[derive(Debug)]
pub struct Inputs {
    /// `None` for a call.
    pub code: Option<Delivery>,
    pub args: Delivery,
    pub values: Vec<Delivery>,
}

impl Inputs {
    /// Takes the arguments out of `spec`.
    pub fn sort(spec: &mut Spec, mut values: Vec<Delivery>) -> Result<Self, Error> {
        let args = match mem::take(&mut spec.args) {
            args if args == ARGS_ELSEWHERE => values.pop().ok_or(Error::BadPayload)?,
            args => Delivery { body: Ok(args), refs: mem::take(&mut spec.refs) },
        };
        let has_code = !matches!(spec.kind, Kind::Call(_)) && !values.is_empty();
        Ok(Inputs { code: has_code.then(|| values.remove(0)), args, values })
    }
}

impl Worker<'_> {
    /// A worker's session ends with its node.
    pub fn connect(socket: &str) -> Result<Session, Error> {
        Session::new(dial::worker(socket)?)
    }

    /// `None` if the time runs out. A run becomes the calling thread's step. After finishing it, the thread must come
    /// back here at least once, since idle threads do not take over the socket until it does.
    pub fn next_order(self, host: &impl Host, timeout: Option<Duration>) -> Result<Option<Order>, Error> {
        loop {
            if let ControlFlow::Break(order) = self.take_order(host, timeout)? {
                return Ok(order);
            }
        }
    }

    /// Continues if the order was a step that has been withdrawn.
    fn take_order(self, host: &impl Host, timeout: Option<Duration>) -> Result<ControlFlow<Option<Order>>, Error> {
        let author = &self.0.author;
        let me = thread::current().id();
        let mut state = author.exchange.open()?;
        state.work.begin_idling();
        if !state.is_met(Want::Order, me) {
            // No other thread could take over from an actor's.
            let timeout = timeout.filter(|_| !state.work.is_actor_thread(me));
            drop(state);
            let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
            let waited = author.exchange.wait(host, Want::Order, deadline);
            state = waited.inspect_err(|_| author.exchange.state.lock().work.end_idling())?;
        }
        state.work.end_idling();
        let order = state.work.take(me);
        if let Some(Order::Run(Run { spec, .. }, _) | Order::Restore { spec, .. }) = &order
            && matches!(spec.kind, Kind::Actor(..))
        {
            self.0.lease.become_actor(spec.id.actor().object());
        }
        if let Some(Order::Run(run, _)) = &order {
            if state.work.is_unwanted(run) {
                state.withdraw(run.spec.id);
                return Ok(ControlFlow::Continue(()));
            } else if !run.unhurried {
                // If this step ends the process, the node must know that those before it were over.
                state.write();
            }
            state.nursery.handle_run(run);
            author.contexts.set(Context { step: Some(run.spec.id), ..Context::default() });
        }
        Ok(ControlFlow::Break(order))
    }

    /// Ends the thread's step. An actor's step is compared, on a replay, by `digest_of` or else by its results.
    pub fn finish(
        self,
        host: &impl Host,
        results: &[Result<Outgoing, Failure>],
        checkpoint: Option<&Outgoing>,
        digest_of: Option<&Outgoing>,
    ) -> Result<(), Error> {
        let author = &self.0.author;
        let own = author.contexts.get().step.ok_or(Error::NoStep)?;
        let step = author.exchange.open()?.work.acting_for(Some(own)).ok_or(Error::NoStep)?;
        let digests_results = !step.is_task && digest_of.is_none();

        let mut hash = digest_of.filter(|_| !step.is_task).map(|it| author.digest(host, it)).unwrap_or_default().into();
        let (mut values, mut blobs) = (Vec::with_capacity(results.len()), Vec::new());
        for result in results {
            let digest_now = || match result {
                Ok(payload) => author.digest(host, payload),
                Err(failure) => Hash::default().then_bytes(&codec::encode(failure)).into(),
            };
            let digest = digests_results.then(digest_now);
            hash = digest.map_or(hash, |digest| Hash::then(hash, digest));
            match result {
                _ if step.finished => {}
                Ok(payload) => {
                    values.push(author.stage(host, payload, || digest.unwrap_or_else(digest_now), &mut blobs)?)
                }
                Err(failure) => values.push(failure.clone().into()),
            }
        }
        let checkpoint = checkpoint.map(|state| author.stage(host, state, Digest::default, &mut blobs)).transpose()?;

        let mut state = author.exchange.open()?;
        let now = Instant::now();
        state.decline_if_late(now);
        let may_wait = step.unhurried && !step.is_task && checkpoint.is_none() && state.work.queued() > 0;
        let took_us = (now - step.began).as_micros().try_into().unwrap_or(u32::MAX);
        let work_us = if step.is_task { 0 } else { state.work.work_of_call_us(took_us) };
        let finish = Finish { results: values, digest: hash.into(), checkpoint, took_us, work_us };
        // An error is sealed even for a kept child, since it may well not be the same another time.
        let is_plain = results.iter().all(|result| result.as_ref().is_ok_and(|payload| payload.tag == 0));
        let unkept = if is_plain { state.nursery.finish(own, finish) } else { Some(finish) };
        let is_kept = unkept.is_none();
        if let Some(finish) = unkept {
            answering::finish(&mut state, own, finish, blobs);
        }
        state.unreported.tally.kept += u64::from(is_kept);
        match state.work.finish(own) || is_kept {
            // The bundle's last task writes for all, or else the keeper does.
            true => {}
            false if may_wait => state.write_soon(),
            false => state.write(),
        }
        author.contexts.set(Context::default());
        Ok(())
    }

    /// Answers [`Order::Checkpoint`].
    pub fn checkpoint(self, host: &impl Host, checkpoint: Option<&Outgoing>) -> Result<(), Error> {
        let (author, mut blobs) = (&self.0.author, Vec::new());
        let value = checkpoint.map(|state| author.stage(host, state, Digest::default, &mut blobs)).transpose()?;
        let mut state = author.exchange.open()?;
        let took = state.work.checkpoint_began.take().map(|began| began.elapsed()).unwrap_or_default();
        let took_us = state.work.work_of_call_us(took.as_micros().try_into().unwrap_or(u32::MAX));
        if value.is_none() && !self.0.lease.refers_to_own_actor() {
            state.queue(None, Op::Disown);
        }
        state.send(None, false, Op::Checkpoint { state: value, took_us }, blobs);
        state.write();
        Ok(())
    }

    /// Ends the actor for good, and waits for the node to hang up, so that it does not take what follows for a crash.
    pub fn exit(self, host: &impl Host, reason: String) {
        let author = &self.0.author;
        let Ok(mut state) = author.exchange.open() else { return };
        let step = author.step(&state).map(|step| step.id);
        state.queue(step, Op::Exit { reason });
        drop(state);
        drop(author.exchange.wait(host, Want::Nothing, Some(Instant::now() + EXIT_TIMEOUT)));
    }
}
