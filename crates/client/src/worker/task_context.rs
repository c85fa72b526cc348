//! What a worker says and hears in the middle of its steps, if they stream, overlap or are cancelled.

use upwell_protocol::session::{Op, Unwind};
use upwell_protocol::watch::Remark;
use upwell_protocol::{CallerId, Digest, Fingerprint, TaskId, Yield};
use upwell_session::{Context, Urgency};

use super::cancel_signal;
use crate::threads::waiters::Want;
use crate::values::digest::Hash;
use crate::{Error, Host, Outgoing, OwnInputLog, Ref, Session};

#[derive(Clone, Copy)]
pub struct TaskContext<'a>(pub &'a Session);

impl TaskContext<'_> {
    /// `listener` is told of each cancelled step that has been taken. It is called under the session's lock.
    pub fn on_cancel(self, listener: impl Fn(TaskId) + Send + 'static) -> Result<(), Error> {
        let exchange = &self.0.submitter.exchange;
        exchange.open()?.pool.on_cancel = Some(Box::new(listener));
        cancel_signal::pass_to(exchange.alarm.clone());
        Ok(())
    }

    /// By default, of the step for which the calling thread acts.
    pub fn is_cancelled(self, step: Option<TaskId>) -> Result<bool, Error> {
        let state = self.0.submitter.exchange.open()?;
        let step = step.or_else(|| Some(state.session.work().acting_for(self.0.submitter.contexts.get().step)?.id));
        Ok(step.is_some_and(|step| state.session.work().is_cancelled(step)))
    }

    pub fn note_cancelled(self, step: TaskId) -> Result<(), Error> {
        self.0.submitter.exchange.open()?.session.note_cancelled(step);
        Ok(())
    }

    pub fn report_interruption(self, step: TaskId) -> Result<(), Error> {
        self.0.submitter.exchange.open()?.speak().tell(Some(step), Op::Interrupted);
        Ok(())
    }

    pub fn unwinding(self, step: TaskId) -> Result<Option<Unwind>, Error> {
        Ok(self.0.submitter.exchange.open()?.session.work().unwinding(step).cloned())
    }

    /// Whether the process has a handle to any of [`Unwind::dropped`].
    pub fn holds_dropped_actors(self, step: TaskId) -> Result<bool, Error> {
        let dropped = self.unwinding(step)?.map(|it| it.dropped).unwrap_or_default();
        Ok(dropped.into_iter().any(|actor| self.0.lease.has_ref(actor)))
    }

    pub fn is_any_step_behind(self) -> Result<bool, Error> {
        let session = &self.0.submitter.exchange.open()?.session;
        Ok(session.work().has_finished_steps() || session.inputs.is_any_behind())
    }

    pub fn count_outputs(self, step: TaskId) -> Result<u64, Error> {
        Ok(self.0.submitter.exchange.open()?.session.work().acting_for(Some(step)).map_or(0, |step| step.outputs))
    }

    pub fn end_reads(self, step: TaskId) -> Result<(), Error> {
        let mut state = self.0.submitter.exchange.open()?;
        state.speak().end_reads(step);
        state.wake_satisfied();
        Ok(())
    }

    /// Makes this the calling thread's step. That is how a concurrent actor's calls get to its other threads.
    pub fn act_for(self, step: Option<TaskId>) {
        self.0.submitter.contexts.set(Context { step, ..self.0.submitter.contexts.get() });
    }

    /// Has the thread that takes the orders come back from its wait, before it takes any other.
    pub fn wake(self) -> Result<(), Error> {
        let mut state = self.0.submitter.exchange.open()?;
        state.session.wake();
        state.wake_satisfied();
        Ok(())
    }

    /// Returns what threads are to act for, if they work for this actor but for none of its steps.
    pub fn begin_background(self, driver: CallerId) -> Result<TaskId, Error> {
        let mut state = self.0.submitter.exchange.open()?;
        let now = state.now();
        state.session.inputs.has_logical_threads = true;
        Ok(state.session.begin_background(now, driver))
    }

    /// Adds an item to the stream of the thread's step, or with `None` says that there are no more. `so_far` is the
    /// digest of the items before it, and the one that is returned covers this too.
    pub fn yield_item(
        self,
        host: &impl Host,
        index: u32,
        item: Option<&Outgoing>,
        so_far: Digest,
    ) -> Result<Digest, Error> {
        let (submitter, mut blobs) = (&self.0.submitter, Vec::new());
        let step = submitter.contexts.get().step.ok_or(Error::NoStep)?;
        let own = item.map(|item| submitter.digest(host, item)).unwrap_or_default();
        let item = item.map(|item| submitter.stage(host, item, || own, &mut blobs)).transpose()?;
        let digest = Hash::from(so_far).then(own).into();
        let fingerprint = *own.0.first_chunk().expect("a digest is longer");
        let yielded = Yield { index, item, digest, fingerprint };
        yielded.validate()?;
        let mut state = submitter.exchange.wait(host, Want::Room, None)?;
        state.speak().send(Some(step), false, Op::Yield(yielded), blobs);
        state.session.write(Urgency::Soon);
        Ok(digest)
    }

    /// What the step's stream was given by earlier attempts, as far as this one has not been told.
    pub fn take_saved_items(self, step: TaskId) -> Result<Vec<(u32, Fingerprint)>, Error> {
        Ok(self.0.submitter.exchange.open()?.session.inputs.take_saved_items(step))
    }

    /// The lease holds it, since a work item that moved with it could reach the owner before the item that it is for.
    pub fn receipt(self, step: TaskId, index: u32) -> Result<Ref, Error> {
        let mut state = self.0.submitter.exchange.open()?;
        let (receipt, is_new) = self.0.lease.take(step.receipt(index));
        if is_new {
            state.speak().queue(None, Op::Hold(vec![receipt.id()]));
        }
        Ok(receipt)
    }

    /// Ends the thread's step, which has not begun. Does nothing if it has none.
    pub fn withdraw(self) -> Result<(), Error> {
        let submitter = &self.0.submitter;
        let mut state = submitter.exchange.open()?;
        if let Some(step) =
            submitter.contexts.get().step.filter(|step| state.session.work().acting_for(Some(*step)).is_some())
        {
            state.speak().withdraw(step);
        }
        submitter.contexts.set(Context::default());
        Ok(())
    }

    /// The entry goes ahead of the next request, unless it `is_urgent` or many have gathered.
    pub fn note_turn(self, entry: &[u8], is_urgent: bool) -> Result<(), Error> {
        self.0.submitter.exchange.open()?.session.note_turn(entry, is_urgent);
        Ok(())
    }

    /// The same for what a thread has read since last time. Returns the entry's size.
    pub fn note_inputs(self, input_log: &OwnInputLog) -> Result<usize, Error> {
        Ok(input_log.add_to_turns(&mut self.0.submitter.exchange.open()?))
    }

    /// The call of a concurrent actor for which the thread acts is about to run.
    pub fn announce(self) -> Result<(), Error> {
        self.0.submitter.exchange.open()?.session.announce(self.0.submitter.contexts.get().step);
        Ok(())
    }

    pub fn report_restored(self) -> Result<(), Error> {
        self.0.submitter.exchange.open()?.speak().report_restored();
        Ok(())
    }

    pub fn report_unsure(self) -> Result<(), Error> {
        self.say(Op::Unsure)
    }

    /// As [`Op::Unsure`], within the thread's step.
    pub fn report_doubt(self) -> Result<(), Error> {
        self.say_within_step(Op::Unsure)
    }

    pub fn report_stale_look(self) -> Result<(), Error> {
        self.say_within_step(Op::StaleLook)
    }

    pub fn report_read_afresh(self) -> Result<(), Error> {
        self.say_within_step(Op::ReadAfresh)
    }

    pub fn report_cancellation(self) -> Result<(), Error> {
        self.say_within_step(Op::ReadCancellation)
    }

    fn say_within_step(self, op: Op) -> Result<(), Error> {
        let mut state = self.0.submitter.exchange.open()?;
        if let Some(step) = state.session.reports_on(self.0.submitter.contexts.get()) {
            state.speak().tell(Some(step), op);
        }
        Ok(())
    }

    /// Says that the replay of the thread's step is not faithful. Does nothing if the thread acts for no step.
    pub fn report_divergence(self, reason: String) -> Result<(), Error> {
        self.say_within_step(Op::Diverge { reason })
    }

    /// See [`Op::Repeat`]. A flush that follows it returns only if the step goes on.
    pub fn report_repeat(self, reason: String) -> Result<(), Error> {
        self.say_within_step(Op::Repeat { reason })
    }

    /// Has the results of the thread's task copied, however cheap they would be to recompute.
    pub fn report_unrepeatable(self) -> Result<(), Error> {
        let step = self.0.submitter.contexts.get().step.ok_or(Error::NoStep)?;
        self.0.submitter.exchange.open()?.speak().queue(Some(step), Op::Unrepeatable);
        Ok(())
    }

    pub fn retire(self) -> Result<(), Error> {
        self.say(Op::Retire)
    }

    pub fn report_outdated(self) -> Result<(), Error> {
        self.say(Op::Outdated)
    }

    pub fn report_preparing(self) -> Result<(), Error> {
        self.say_within_step(Op::Preparing)
    }

    pub fn expect_shutdown_hook(self) -> Result<(), Error> {
        self.say(Op::ExpectShutdownHook)
    }

    /// The thread's step has raised, and its node is to keep what it would take to run that again.
    pub fn keep_recording(self, name: String) -> Result<(), Error> {
        let mut state = self.0.submitter.exchange.open()?;
        if let Some(step) = state.session.within(self.0.submitter.contexts.get()) {
            state.speak().queue(Some(step), Op::KeepRecording { name });
        }
        Ok(())
    }

    pub fn remark(self, remark: Remark) -> Result<(), Error> {
        self.say(Op::Remark(remark.into()))
    }

    fn say(self, op: Op) -> Result<(), Error> {
        let mut state = self.0.submitter.exchange.open()?;
        state.speak().queue(None, op);
        state.session.write(Urgency::Soon);
        Ok(())
    }
}
