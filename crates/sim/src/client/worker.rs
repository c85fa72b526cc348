//! A worker process: some tasks stacked on each other, or one actor. It decides which of them runs next.

use upwell_protocol::session::Reply;
use upwell_protocol::{SessionId, TaskId};

use super::caller::Caller;
use super::pause::Pause;
use super::pipe::{Delivery, Pipe, Upload};
use super::work::{Bundle, Work};
use crate::cluster::HostEvent;
use crate::context::{Context, Event, Life};
use crate::hotline::Signal;
use crate::oracle::Promise;

pub struct Worker {
    life: Life,
    session: SessionId,
    /// Until the welcome.
    pipe: Option<Pipe>,
    /// From the welcome until the process dies.
    work: Option<Work>,
}

impl Worker {
    pub fn new(pipe: Pipe) -> Self {
        Worker { life: pipe.life, session: pipe.session, pipe: Some(pipe), work: None }
    }

    pub fn release_code(&mut self, cx: &mut Context) {
        if let Some(work) = &mut self.work {
            work.caller.release_code(cx);
        }
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        let steps = self.work.iter().flat_map(|work| &work.steps);
        steps.map(|step| format!("n{} s{} {}", self.life.host, self.session.0, step.thread.describe()))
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

    pub fn hear_hotline(&mut self, number: u64, signal: Signal, cx: &mut Context) {
        let Some(work) = &mut self.work else { return };
        // A call is over too soon for the nemesis to hit many at the moments that matter.
        if cx.library.crashes_on_hotlines && cx.rng.percent(2) {
            return self.crash(cx);
        }
        work.signals.push((number, signal));
        work.read_signals();
        self.advance(cx);
    }

    pub fn hear(&mut self, delivery: Delivery, cx: &mut Context) {
        if let Some(pipe) = self.pipe.take() {
            let Reply::Welcome { caller, .. } = delivery.reply else {
                return cx.oracle.flag(Promise::Contract, format!("{:?} came before a welcome", delivery.reply));
            };
            cx.oracle.admitted(caller);
            self.work = Some(Work::new(Caller::new(caller, pipe, cx)));
        } else if matches!(delivery.reply, Reply::Farewell) {
            // Or else its hook hangs.
            if cx.rng.percent(70) {
                self.crash(cx);
            }
        } else if let Some(work) = &mut self.work {
            work.hear(delivery, self.life, cx);
            work.read_signals();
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

    /// Some kept children may have waited too long.
    pub fn wake(&mut self, cx: &mut Context) {
        if let Some(Work { caller, .. }) = &mut self.work {
            let news = caller.nursery.poll(cx.agenda.now());
            caller.tell(news, cx);
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        self.run_steps(cx);
        if let Some(at) = self.work.as_ref().and_then(|work| work.caller.nursery.deadline()) {
            cx.after(at - cx.agenda.now(), Event::Host(self.life, HostEvent::Alarm(self.session)));
        }
    }

    fn run_steps(&mut self, cx: &mut Context) {
        while let Some(work) = &mut self.work {
            work.settle_hotlines(cx);
            let Some(index) = work.steps.iter().position(|step| step.is_runnable) else {
                let is_free = work.steps.is_empty() || work.is_concurrent(cx);
                match work.orders.pop_front_if(|_| is_free) {
                    Some(order) => work.obey(&order, self.life, cx),
                    None => return work.hurry(cx),
                }
                continue;
            };
            let step = &mut work.steps[index];
            step.is_runnable = false;
            match if step.doom.is_some() { Pause::Done } else { step.thread.run(&mut work.caller, cx) } {
                Pause::Blocked => work.hurry(cx),
                Pause::Computing(time) => {
                    cx.after_about(time, Event::Host(self.life, HostEvent::Computed(self.session, step.run.spec.id)));
                    if cx.agenda.now() + time >= work.write_by {
                        work.hurry(cx);
                    }
                    // Its results stay unwritten meanwhile, for a crash to lose.
                    if work.steps.len() == 1 && !work.is_concurrent(cx) {
                        return;
                    }
                }
                Pause::Minding(child) => {
                    let parent = Some(step.run.spec.id);
                    work.hurry(cx);
                    work.begin(&child, parent, &Delivery::bare(), self.life, cx);
                }
                Pause::Crashed => self.crash(cx),
                Pause::Done if work.actor.is_some() && !work.turns.is_due(step.run.spec.id) => {}
                // A crash that a kept child may have caused uses up no retry.
                Pause::Done if step.parent.is_some() && cx.rng.percent(1) => self.crash(cx),
                // Bundles are over too soon for the nemesis to hit many, and a crash in one uses up no retry.
                Pause::Done if work.bundle.is_some() && cx.rng.percent(3) => self.crash(cx),
                Pause::Done => {
                    let step = work.steps.remove(index);
                    work.pace(&step.run, cx);
                    let (id, parent) = (step.run.spec.id, step.parent);
                    cx.oracle.stayed(&step.run.spec, self.life, step.began..cx.agenda.now());
                    work.finish(step, cx);
                    work.caller.release_receipts(id, cx);
                    if work.is_concurrent(cx) {
                        work.steps.iter_mut().for_each(|step| step.is_runnable = true);
                    }
                    if let Some(parent) = work.steps.iter_mut().find(|step| Some(step.run.spec.id) == parent) {
                        parent.thread.computed();
                        parent.is_runnable = true;
                    }
                    if let Some(Bundle { followers, delivery, .. }) = work.bundle.take_if(|it| it.current == id) {
                        work.begin_next(followers, delivery, self.life, cx);
                    }
                }
            }
        }
    }
}
