//! A worker process: a task or an actor. It decides which of its steps runs next.

use upwell_protocol::session::{Op, Reply};
use upwell_protocol::{ObjectId, SessionId, TaskId, Time};
use upwell_session::{Hint, Order, Role, Want};

use super::caller::Caller;
use super::pipe::{Delivery, Pipe, Upload};
use super::thread::Pause;
use super::work::Work;
use crate::cluster::HostEvent;
use crate::context::{Context, Event, HostIncarnation};
use crate::oracle::Promise;

pub struct Worker {
    incarnation: HostIncarnation,
    session: SessionId,
    /// Until the welcome.
    pipe: Option<Pipe>,
    /// From the welcome until the process dies.
    work: Option<Work>,
    alarm: Option<Time>,
}

impl Worker {
    pub fn new(pipe: Pipe) -> Self {
        Worker { incarnation: pipe.incarnation, session: pipe.session, pipe: Some(pipe), work: None, alarm: None }
    }

    pub fn release_code(&mut self, cx: &mut Context) {
        if let Some(work) = &mut self.work {
            work.captures.release_base(&mut work.caller);
            work.caller.release_code(cx);
        }
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        let steps = self.work.iter().flat_map(|work| &work.steps);
        steps.map(|step| format!("n{} s{} {}", self.incarnation.host, self.session.0, step.thread.describe()))
    }

    pub fn computing(&self) -> impl Iterator<Item = TaskId> {
        let steps = self.work.iter().flat_map(|work| &work.steps);
        steps.filter(|step| step.thread.is_computing()).map(|step| step.run.spec.id)
    }

    pub fn crash(&mut self, cx: &mut Context) {
        self.die(true, cx);
    }

    pub fn die(&mut self, for_good: bool, cx: &mut Context) {
        if let Some(mut pipe) = self.pipe.take().or(self.work.take().and_then(|work| work.caller.pipe)) {
            pipe.send(Upload::End { for_good }, cx);
        }
    }

    pub fn hear(&mut self, delivery: Delivery, cx: &mut Context) {
        if let Some(pipe) = self.pipe.take() {
            let Reply::Welcome { caller, saves, .. } = delivery.reply else {
                return cx.oracle.flag(Promise::Contract, format!("{:?} came before a welcome", delivery.reply));
            };
            cx.oracle.admitted(caller);
            self.work = Some(Work::new(Caller::new(caller, Role::Worker, saves, pipe, cx)));
        } else if let Some(work) = &mut self.work {
            if matches!(&delivery.reply, Reply::DispatchBatch(runs) if !work.steps.is_empty() || runs.iter().any(|run| !run.deferrable))
            {
                cx.oracle.flag(Promise::Contract, format!("{:?} should not have been bundled", delivery.reply));
            }
            if matches!(&delivery.reply, Reply::Run(run) if run.spec.callee().is_none() && !work.steps.is_empty()) {
                cx.oracle.flag(Promise::Contract, format!("{:?} was sent to a worker that is busy", delivery.reply));
            }
            if work.caller.hear(delivery, cx).is_err() {
                return self.crash(cx);
            }
            self.advance(cx);
        }
    }

    pub fn computed(&mut self, id: TaskId, cx: &mut Context) {
        if let Some(step) = self.work.iter_mut().flat_map(|work| &mut work.steps).find(|step| step.run.spec.id == id) {
            step.thread.computed();
            step.is_runnable = true;
            self.advance(cx);
        }
    }

    pub fn handle_hint(&mut self, object: ObjectId, hint: &Hint, cx: &mut Context) {
        let Some(work) = self.work.as_mut().filter(|work| work.caller.session.caller == object.task.caller) else {
            return;
        };
        work.caller.hint = Some((object, hint.clone()));
        work.steps.iter_mut().for_each(|step| step.is_runnable |= step.thread.is_getting());
        self.advance(cx);
    }

    pub fn wake(&mut self, cx: &mut Context) {
        self.alarm.take_if(|at| *at <= cx.now());
        if let Some(work) = &mut self.work {
            work.caller.handle_timeout(cx);
            self.advance(cx);
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        while self.take_turn(cx) {}
        let deadline = self.work.as_ref().and_then(|work| work.caller.deadline());
        if let Some(at) = deadline.filter(|at| self.alarm.is_none_or(|alarm| *at < alarm)) {
            self.alarm = Some(at);
            cx.after(at - cx.now(), Event::Host(self.incarnation, HostEvent::Alarm(self.session)));
        }
    }

    /// Runs a step until it stops, or else takes an order. Returns whether there was either.
    fn take_turn(&mut self, cx: &mut Context) -> bool {
        let Some(work) = &mut self.work else { return false };
        work.caller.carry_out(cx);
        work.heed_cancellations();
        let session = &mut work.caller.session;
        if let Some(index) = work.steps.iter().position(|step| step.is_runnable || step.thread.can_go_on(session)) {
            self.run_step(index, cx);
            return true;
        }
        // Or else a crash in its next step would be counted against the one whose reply is held.
        let is_free = session.work().is_concurrent() || (work.steps.is_empty() && session.is_met(Want::Release));
        if !is_free || session.work().next_order().is_none() {
            // Otherwise what has been held back stays unwritten, for a crash to lose.
            if is_free {
                work.captures.end(&mut work.caller, cx);
                work.caller.flush(cx);
            }
            return work.take_output_snapshot_if_due(cx);
        }
        match session.take_order(cx.now()) {
            // Or else its exit hangs.
            Some(Order::ShutdownHook) if cx.rng.percent(70) => self.crash(cx),
            Some(Order::ShutdownHook) | None => {}
            Some(order) => work.obey(order, self.incarnation, cx),
        }
        true
    }

    fn run_step(&mut self, index: usize, cx: &mut Context) {
        let Some(work) = &mut self.work else { return };
        let (step, caller) = (&mut work.steps[index], &mut work.caller);
        let id = step.run.spec.id;
        step.is_runnable = false;
        let pause = match step.doom {
            Some(_) => step.thread.stop(caller, cx),
            None if step.thread.is_computing() => return,
            None => step.thread.run(caller, cx),
        };
        match pause {
            Pause::Blocked(_) => {
                work.captures.end(caller, cx);
                caller.flush(cx)
            }
            Pause::Computing(time) => {
                work.consider_savepoint(index, cx);
                if cx.library.capture_percent > 0 && cx.rng.percent(50) {
                    work.captures.end(&mut work.caller, cx);
                }
                cx.after_about(time, Event::Host(self.incarnation, HostEvent::Computed(self.session, id)))
            }
            Pause::Crashed => {
                caller.session.tell(Some(id), Op::Dying);
                caller.carry_out(cx);
                self.crash(cx)
            }
            Pause::Done if work.actor.is_some() && !work.turns.is_due(id) => {}
            // Dispatch batches are over too soon for the nemesis to hit many, and a crash in one uses up no retry.
            Pause::Done if caller.session.work().dispatch_batch_ends_at().is_some() && cx.rng.percent(3) => {
                self.crash(cx)
            }
            Pause::Done => {
                let step = work.steps.remove(index);
                cx.oracle.stayed(&step.run.spec, self.incarnation, step.began..cx.now());
                work.finish(step, cx);
                work.caller.release_receipts(id);
                if work.caller.session.work().is_concurrent() {
                    work.steps.iter_mut().for_each(|step| step.is_runnable = true);
                }
            }
        }
    }
}
