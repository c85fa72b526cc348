//! A driver: a script that follows its shard from node to node.

use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::{Duration, SessionId, ShardId, Time};
use upwell_session::{Fault, Role};

use super::caller::Caller;
use super::memory::Memory;
use super::pipe::{Delivery, Pipe, Upload};
use super::reader::outcome;
use super::thread::{Pause, Thread};
use crate::cluster::host_at;
use crate::context::{Context, DriverId, Event, HostId};
use crate::oracle::{Audience, Promise, Reading};
use crate::trace::Detail;
use crate::workload::FunctionId;

const REDIAL_PAUSE: Duration = Duration::from_millis(30);
/// How long it listens to a node that has fallen silent.
const TIMEOUT: Duration = Duration::from_millis(500);

pub enum DriverEvent {
    Redial,
    Connected(Pipe),
    Heard(SessionId, Box<Delivery>),
    Broken(SessionId),
    Computed,
    /// A wait may have run out of time.
    Alarm,
}

pub struct Driver {
    id: DriverId,
    script: FunctionId,
    runs_ahead: bool,
    nodes: usize,
    /// The node to try next, if there is any reason to prefer one.
    hint: Option<HostId>,
    /// A session that has not yet had its first reply.
    greeting: Option<Pipe>,
    /// From the first welcome on.
    running: Option<(Caller, Thread)>,
    /// The nodes that it cannot reach, and until when.
    cut: (Vec<HostId>, Time),
    /// A session whose replies no longer arrive.
    silent: Option<SessionId>,
    pub is_gone: bool,
    /// It has been told that a read depends on a quarantined shard.
    pub was_stuck: bool,
}

impl Driver {
    pub fn start(
        id: DriverId,
        script: FunctionId,
        runs_ahead: bool,
        first: HostId,
        nodes: usize,
        cx: &mut Context,
    ) -> Self {
        let mode = if runs_ahead { ", running ahead" } else { "" };
        cx.tell(Detail::Faults, format_args!("d{id} starts {script:?} at n{first}{mode}"));
        cx.after(Duration::ZERO, Event::Driver(id, DriverEvent::Redial));
        Driver {
            id,
            script,
            runs_ahead,
            nodes,
            hint: Some(first),
            greeting: None,
            running: None,
            cut: Default::default(),
            silent: None,
            is_gone: false,
            was_stuck: false,
        }
    }

    pub fn shard(&self) -> Option<ShardId> {
        self.running.as_ref().map(|(caller, _)| caller.session.caller.shard)
    }

    /// Whether it has begun, and has heard that its hold on each of its refs is saved.
    pub fn has_saved_holds(&self) -> bool {
        let Some((caller, thread)) = &self.running else { return false };
        thread.memory.refs().into_iter().all(|object| caller.wiretap.is_sure_of(object, 0))
    }

    pub fn describe(&self) -> String {
        match &self.running {
            Some((caller, thread)) => {
                let place = caller.pipe.as_ref().map(|pipe| (pipe.incarnation.host, pipe.session));
                format!("d{} is {:?}, in session {place:?}: {}", self.id, caller.session.caller, thread.describe())
            }
            None => format!("d{} has never been welcomed", self.id),
        }
    }

    pub fn handle(&mut self, event: DriverEvent, cx: &mut Context) {
        match event {
            DriverEvent::Connected(mut pipe) if self.is_gone => pipe.send(Upload::End { for_good: false }, cx),
            _ if self.is_gone => {}
            DriverEvent::Redial => {
                let host = self.hint.take().unwrap_or_else(|| cx.rng.below(self.nodes));
                if cx.now() < self.cut.1 && self.cut.0.contains(&host) {
                    return cx.after_about(REDIAL_PAUSE, Event::Driver(self.id, DriverEvent::Redial));
                }
                let resume = self.running.as_ref().map(|(caller, _)| caller.session.caller);
                cx.after_about(cx.costs.session_latency, Event::Dial { host, driver: self.id, resume });
            }
            DriverEvent::Connected(pipe) => self.greeting = Some(pipe),
            DriverEvent::Heard(session, _) | DriverEvent::Broken(session) if !self.is_in(session) => {}
            DriverEvent::Heard(session, _) if self.silent == Some(session) => {}
            DriverEvent::Heard(_, delivery) => match self.greeting.take() {
                Some(pipe) => self.greeted(pipe, &delivery.reply, cx),
                None => self.hear(*delivery, cx),
            },
            DriverEvent::Broken(_) => self.drop_session(cx),
            DriverEvent::Alarm => self.advance(cx),
            DriverEvent::Computed => {
                if let Some((_, thread)) = &mut self.running {
                    thread.computed();
                }
                self.advance(cx);
            }
        }
    }

    fn is_in(&self, session: SessionId) -> bool {
        let welcomed = self.running.as_ref().and_then(|(caller, _)| caller.pipe.as_ref());
        self.greeting.as_ref().or(welcomed).is_some_and(|pipe| pipe.session == session)
    }

    fn greeted(&mut self, pipe: Pipe, reply: &Reply, cx: &mut Context) {
        match (reply, &mut self.running) {
            (Reply::Redirect(peer), _) => {
                self.hint = peer.map(|peer| host_at(peer.address));
                self.greeting = Some(pipe);
                self.drop_session(cx);
            }
            (Reply::Welcome { caller: id, saves, .. }, None) => {
                cx.oracle.admitted(*id);
                let thread = Thread::script(self.script, Memory::new(cx.rng.word(), &[]), self.runs_ahead);
                let mut caller = Caller::new(*id, Role::RoamingDriver, *saves, pipe, cx);
                if self.runs_ahead {
                    caller.session.run_ahead(Default::default());
                }
                self.running = Some((caller, thread));
                self.advance(cx);
            }
            (Reply::Welcome { caller: id, applied, .. }, Some((caller, _))) if *id == caller.session.caller => {
                cx.tell(Detail::Faults, format_args!("d{} resumes at n{}", self.id, pipe.incarnation.host));
                match caller.resume(pipe, *applied, cx) {
                    Ok(()) => caller.flush(cx),
                    Err(fault) => {
                        cx.oracle.flag(Promise::NeverDropped, format!("d{} cannot resume: {fault:?}", self.id))
                    }
                }
            }
            _ => cx.oracle.flag(Promise::Contract, format!("d{} was greeted with {reply:?}", self.id)),
        }
    }

    fn hear(&mut self, delivery: Delivery, cx: &mut Context) {
        let Some((caller, thread)) = &mut self.running else { return };
        match &delivery.reply {
            Reply::Stuck { .. } => self.was_stuck = true,
            Reply::Previews(previews) => {
                for (object, value) in previews {
                    let outcome = outcome(*object, &delivery.unpack(value, &mut cx.oracle), &mut cx.oracle);
                    cx.oracle.read(Audience::Driver, Reading { object: *object, outcome });
                }
            }
            Reply::Notice(Notice::Warning(text)) => {
                cx.tell(Detail::Faults, format_args!("d{} is warned: {text}", self.id));
            }
            Reply::Notice(Notice::Saved(warning)) => {
                cx.tell(Detail::Faults, format_args!("d{} is warned: {}", self.id, warning.text));
                cx.oracle.warned(caller.session.caller, &warning.key);
            }
            _ => {}
        }
        match caller.hear(delivery, cx) {
            Ok(()) if thread.can_go_on(&caller.session) => self.advance(cx),
            Ok(()) => {}
            Err(Fault::Terminated(_)) => self.leave(false, cx),
            Err(fault) => cx.oracle.flag(Promise::Contract, format!("d{} has met {fault:?}", self.id)),
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        let Some((caller, thread)) = self.running.as_mut().filter(|(_, thread)| !thread.is_computing()) else { return };
        let pause = thread.run(caller, cx);
        caller.flush(cx);
        match pause {
            Pause::Blocked(None) => {}
            Pause::Blocked(Some(until)) => cx.agenda.add(until, Event::Driver(self.id, DriverEvent::Alarm)),
            Pause::Computing(time) => cx.after(time, Event::Driver(self.id, DriverEvent::Computed)),
            Pause::Done | Pause::Crashed => self.leave(true, cx),
        }
    }

    pub fn cut_off(&mut self, hosts: Vec<HostId>, until: Time, cx: &mut Context) {
        let pipe = self.greeting.as_mut().or_else(|| self.running.as_mut()?.0.pipe.as_mut());
        if let Some(pipe) = pipe.filter(|pipe| hosts.contains(&pipe.incarnation.host)) {
            pipe.stall(until);
            self.silent = Some(pipe.session);
            cx.after_about(TIMEOUT, Event::Driver(self.id, DriverEvent::Broken(pipe.session)));
        }
        self.cut = (hosts, until);
    }

    /// The connection breaks, and the driver looks for its shard again.
    pub fn drop_session(&mut self, cx: &mut Context) {
        if self.hang_up(false, cx) {
            cx.after_about(REDIAL_PAUSE, Event::Driver(self.id, DriverEvent::Redial));
        }
    }

    fn hang_up(&mut self, for_good: bool, cx: &mut Context) -> bool {
        let pipe = self.greeting.take().or_else(|| self.running.as_mut()?.0.pipe.take());
        pipe.map(|mut pipe| pipe.send(Upload::End { for_good }, cx)).is_some()
    }

    /// The driver ends or dies. Unless `noticed`, its node cannot tell that from a broken connection.
    pub fn leave(&mut self, noticed: bool, cx: &mut Context) {
        if std::mem::replace(&mut self.is_gone, true) {
            return;
        }
        cx.tell(Detail::Faults, format_args!("d{} is gone", self.id));
        self.hang_up(noticed, cx);
        if let Some((caller, thread)) = &self.running {
            caller.wiretap.doubtful_cancels().for_each(|task| cx.oracle.doubt_cancel(task));
            for object in thread.memory.refs().into_iter().filter(|object| !object.is_actor()) {
                let is_held = caller.wiretap.is_sure_of(object, caller.wiretap.replicated_for_sure(cx));
                if !caller.wiretap.is_sure_of(object, 0) {
                    cx.oracle.notebook.note_only_replicated(object, caller.session.caller.shard);
                }
                cx.oracle.notebook.write(object, is_held, cx.agenda.now());
            }
        }
    }
}
