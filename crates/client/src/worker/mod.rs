//! What only a worker does: take orders, and answer them.

pub mod affinity;
pub mod cancel_signal;
pub mod capturer;
pub mod effort;
pub mod footprint;
pub mod gate;
pub mod hand_off;
pub mod last_words;
pub mod lead;
mod long_steps;
mod peers;
pub mod pool;
pub mod shutdown;
mod spin_wait;
pub mod task_context;
pub mod write_lease;

use std::mem;
use std::time::{Duration, Instant};

use upwell_link::frame::FRAME_LIMIT_BYTES;
use upwell_protocol::session::{ExitRecord, Finish, Op, Spool};
use upwell_protocol::{Digest, Failure, INLINE_LIMIT_BYTES, Kind, Spec, TaskId, Value, Variables, codec};
use upwell_session::Context;

use self::affinity::Affinity;
use crate::state::State;
use crate::threads::waiters::Want;
use crate::transport::dial;
use crate::values::digest::Hash;
use crate::values::payload::ARGS_ELSEWHERE;
use crate::{Delivery, Error, Host, Order, Outgoing, Session};

/// How long an actor that has ended waits for its node to take note.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A step's results are one request and one record. Once this much of them is inline, the others become blobs...
const INLINE_RESULTS_BYTES: usize = 32 << 20;
/// ...but for small ones, which cost a node far more as blobs, each with a file, than in one long record.
const SMALL_RESULT_BYTES: usize = 8 << 10;
/// Once this much is inline, only those are that are no longer than the name of a blob, so that the request fits a
/// frame.
const INLINE_SMALL_RESULTS_BYTES: usize = FRAME_LIMIT_BYTES / 4 * 3;
const TINY_RESULT_BYTES: usize = 64;
const SWEEP_DELAY: Duration = Duration::from_millis(250);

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
            args => Delivery { refs: mem::take(&mut spec.refs), ..Delivery::plain(args) },
        };
        let has_code = !matches!(spec.kind, Kind::Call(_)) && !values.is_empty();
        Ok(Inputs { code: has_code.then(|| values.remove(0)), args, values })
    }
}

impl Worker<'_> {
    /// A worker's session ends with its node.
    pub fn connect(socket: &str, variables: Variables) -> Result<Session, Error> {
        let session = Session::new(dial::worker(socket, variables)?).inspect(last_words::listen)?;
        session.submitter.exchange.open()?.pool.footprint = footprint::Footprint::take();
        Ok(session)
    }

    /// One thread takes all of a worker's orders. A run becomes its step.
    pub fn next_order(self, host: &impl Host) -> Result<Order, Error> {
        loop {
            if let Some(order) = self.take_order(host)? {
                return Ok(order);
            }
        }
    }

    /// As [`Worker::next_order`]. An idle process makes no garbage, and so would never collect that in which its tasks
    /// have left refs. So `collect` is called if it has been idle for a moment with such refs.
    pub fn await_order(self, host: &impl Host, collect: impl Fn()) -> Result<Order, Error> {
        if self.0.lease.has_inherited() {
            let until = Some(Instant::now() + SWEEP_DELAY);
            let is_idle = !self.0.submitter.exchange.wait(host, Want::Order, until)?.is_met(Want::Order);
            if is_idle && self.0.lease.begin_sweep() {
                collect();
            }
        }
        self.next_order(host)
    }

    /// `None` if the order was a step that has been withdrawn.
    fn take_order(self, host: &impl Host) -> Result<Option<Order>, Error> {
        let submitter = &self.0.submitter;
        submitter.exchange.open()?.place(Affinity::handle_idle);
        let mut state = submitter.exchange.wait(host, Want::Order, None)?;
        let State { session, pool, .. } = &mut *state;
        let order = session.work().next_order().expect("it was waited for");
        pool.handle_order(order);
        if let Some(spec) = order.spec().filter(|spec| matches!(spec.kind, Kind::Actor(..))) {
            self.0.lease.become_actor(spec.id.actor().object());
        }
        let is_nondeterministic = matches!(order, Order::Run(run, _) if !run.spec.deterministic);
        let now = state.now();
        if is_nondeterministic && let Some(delay) = state.pool.long_steps.handle_step(now) {
            submitter.exchange.alarm.ring_within(delay);
        }
        let Some(order) = state.session.take_order(now) else { return Ok(None) };
        if let Order::Run(run, _) = &order {
            submitter.contexts.set(Context::of(run.spec.id));
        }
        Ok(Some(order))
    }

    /// Ends the thread's step. An actor's step is compared, on a replay, by `digest_of` or else by its results.
    pub fn finish(
        self,
        host: &impl Host,
        results: &[Result<Outgoing, Failure>],
        checkpoint: Option<&Outgoing>,
        digest_of: Option<&Outgoing>,
    ) -> Result<(), Error> {
        let submitter = &self.0.submitter;
        let own = submitter.contexts.get().step.ok_or(Error::NoStep)?;
        let step = submitter.exchange.open()?.session.work().acting_for(Some(own)).ok_or(Error::NoStep)?;
        let digests_results = !step.is_task && digest_of.is_none();

        let mut hash =
            digest_of.filter(|_| !step.is_task).map(|it| submitter.digest(host, it)).unwrap_or_default().into();
        let (mut values, mut blobs) = (Vec::with_capacity(results.len()), Vec::new());
        let mut inline_bytes = 0;
        for result in results {
            let digest_now = || match result {
                Ok(payload) => submitter.digest(host, payload),
                Err(failure) => Hash::default().then_bytes(&codec::encode(failure)).into(),
            };
            let digest = digests_results.then(digest_now);
            hash = digest.map_or(hash, |digest| Hash::then(hash, digest));
            match result {
                _ if step.finished => {}
                Ok(payload) => {
                    let limit_bytes = match inline_bytes {
                        ..INLINE_RESULTS_BYTES => INLINE_LIMIT_BYTES,
                        INLINE_RESULTS_BYTES..INLINE_SMALL_RESULTS_BYTES => SMALL_RESULT_BYTES,
                        _ => TINY_RESULT_BYTES,
                    };
                    let digest = || digest.unwrap_or_else(digest_now);
                    let value = submitter.stage_within(limit_bytes, host, payload, digest, &mut blobs)?;
                    inline_bytes += value.inline_bytes();
                    values.push(value);
                }
                Err(failure) => values.push(failure.clone().into()),
            }
        }
        let checkpoint =
            checkpoint.map(|state| submitter.stage(host, state, Digest::default, &mut blobs)).transpose()?;

        if shutdown::has_had_child() || values.iter().any(|value| value.is_error) {
            shutdown::look_at_children();
        }
        let mut state = submitter.exchange.open()?;
        let now = state.now();
        let (State { session, pool, .. }, took_us) = (&mut *state, step.took_us(now));
        let is_weighed = !step.is_task || step.deterministic;
        let work_us = if is_weighed { pool.work_of_call_us(session.work(), took_us) } else { 0 };
        pool.spin_wait.handle_finish();
        if step.is_task || checkpoint.is_some() {
            state.inherit_holds();
        }
        let finish = Finish { results: values, digest: hash.into(), checkpoint, took_us, work_us };
        let core = state.core_map().and_then(|map| state.pool.affinity.own_core(map));
        let hint = core.and_then(|_| state.session.hint_of(own, &finish));
        state.speak().finish(now, own, finish, blobs);
        if let Some(core) = core {
            hand_off::post(&mut state, core, own, hint);
        }
        submitter.contexts.set(Context::default());
        Ok(())
    }

    /// The buffers of `result` are left to the node.
    pub fn make_exit_record(
        self,
        step: TaskId,
        result: &Outgoing,
        checkpoint: Option<&Outgoing>,
        spools: [Spool; 2],
    ) -> Result<(), Error> {
        let checkpoint = checkpoint.map(|it| Value { refs: it.distinct_refs(), ..Value::inline(it.to_bytes()) });
        let (pickle, refs, mut state) =
            (result.stream.concat().into(), result.distinct_refs(), self.0.submitter.exchange.open()?);
        let exit_record = ExitRecord { step, pickle, refs, blob: state.session.next_id().blob(), checkpoint, spools };
        state.speak().tell(None, Op::ExitRecord(exit_record.into()));
        Ok(())
    }

    /// Answers [`Order::Checkpoint`].
    pub fn checkpoint(self, host: &impl Host, checkpoint: Option<&Outgoing>) -> Result<(), Error> {
        let (submitter, mut blobs) = (&self.0.submitter, Vec::new());
        let value = checkpoint.map(|state| submitter.stage(host, state, Digest::default, &mut blobs)).transpose()?;
        let mut state = submitter.exchange.open()?;
        let State { session, pool, .. } = &mut *state;
        let took = pool.checkpoint_began.take().map(|began| began.elapsed()).unwrap_or_default();
        let took_us = pool.work_of_call_us(session.work(), took.as_micros().try_into().unwrap_or(u32::MAX));
        if value.is_some() {
            state.inherit_holds();
        }
        state.speak().checkpoint(value, blobs, took_us, self.0.lease.refers_to_own_actor());
        Ok(())
    }

    /// Ends the actor for good, and waits for the node to hang up, so that it does not take what follows for a crash.
    pub fn exit(self, host: &impl Host, reason: String) {
        let submitter = &self.0.submitter;
        let Ok(mut state) = submitter.exchange.open() else { return };
        let step = state.session.within(submitter.contexts.get());
        state.speak().queue(step, Op::Exit { reason });
        drop(state);
        drop(submitter.exchange.wait(host, Want::Nothing, Some(Instant::now() + EXIT_TIMEOUT)));
    }
}
