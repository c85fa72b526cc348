//! What drivers and workers can both ask for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use upwell_link::Address;
use upwell_link::bequest::Bequest;
use upwell_protocol::session::{NodeReport, Notice, Op, Warning};
use upwell_protocol::wire::ClientFrame;
use upwell_protocol::{
    CallerId, Digest, Failure, INLINE_LIMIT_BYTES, Invalid, MAX_RETURNS, NodeId, ObjectId, ShardId, Spec, require,
};
use upwell_session::{
    self as session, Answer, Confirmation, Context, Get, Got, Made, Purpose, Question, Role, Urgency, Wait,
};

use crate::Mutex;
use crate::long_wait::{Budget, PART_OBJECTS, get_in_parts, wait_in_parts};
use crate::state::State;
use crate::submitter::Submitter;
use crate::threads::alarm::Bell;
use crate::threads::context::{self, Contexts};
use crate::threads::exchange::Exchange;
use crate::threads::fork::Birthplace;
use crate::threads::io_thread;
use crate::threads::waiters::Want;
use crate::transport::connection::{Welcome, breach};
use crate::transport::dial;
use crate::transport::dial::Dialled;
use crate::values::lease::Lease;
use crate::values::payload::ARGS_ELSEWHERE;
use crate::worker::hand_off;
use crate::{Delivery, Ending, Error, Host, Incoming, Outcome, Outgoing, Plain, Ref, Template};

/// Long enough for a whole cluster to be restarted.
pub const RECONNECT_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a result is held back for a warning to be shown first, and how often to look whether it has been.
const WARNING_TIMEOUT: Duration = Duration::from_secs(1);
const WARNING_TICK: Duration = Duration::from_millis(1);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Each request is made for the calling thread's step, or else for the actor's running step, or else on the lease.
/// Objects are passed by ID, and the caller keeps its refs to them until the call returns.
pub struct Session {
    pub(crate) submitter: Submitter,
    pub(crate) lease: Arc<Lease>,
    pub(crate) io_thread: Mutex<Option<thread::JoinHandle<()>>>,
    /// Shards that are known to be this cluster's.
    shards: Mutex<BTreeSet<ShardId>>,
    /// The state's, so that a read need not lock that again.
    has_unshown_warning: Arc<AtomicBool>,
    /// The leases of the drivers on this cluster from which this process was forked.
    ancestors: OnceLock<Vec<Arc<Lease>>>,
    /// Its own hold on each of their objects that it has used.
    inherited: Mutex<BTreeMap<ObjectId, Ref>>,
}

impl Session {
    /// From then on the driver follows its shard, until no node at all has answered for `reconnect_timeout`.
    pub fn driver(host: &impl Host, address: &Address, reconnect_timeout: Duration) -> Result<Self, Error> {
        Self::new(dial::driver(host, address, reconnect_timeout)?)
    }

    pub(crate) fn new(Dialled { role, connection, roaming, alarm }: Dialled) -> Result<Self, Error> {
        let (birthplace, Welcome { caller, saves, boot, .. }) = (Birthplace::here(), connection.welcome);
        if role == Role::Worker {
            crate::Clock::follow(boot);
        }
        let lease = Lease::new(alarm.clone(), birthplace);
        let mut state = State::new(role, connection, lease.clone(), alarm.clone(), Bell::new()?);
        state.contacts.extend(roaming.iter().flat_map(|it| it.discovery.view().contacts()));
        let has_unshown_warning = state.has_unshown_warning.clone();
        let exchange = Exchange::new(state, alarm, birthplace);
        let io_thread = Mutex::new(Some(io_thread::spawn(exchange.clone(), roaming)?));
        let submitter = Submitter { exchange, contexts: Contexts::new(), caller: Mutex::new(caller), role, saves };
        let (shards, (ancestors, inherited)) = (Mutex::new([caller.shard].into()), Default::default());
        Ok(Session { submitter, lease, io_thread, shards, has_unshown_warning, ancestors, inherited })
    }

    pub fn caller(&self) -> CallerId {
        *self.submitter.caller.lock()
    }

    /// The node that the process is attached to, or was last.
    pub fn node(&self) -> Result<NodeId, Error> {
        Ok(self.submitter.exchange.lock()?.node)
    }

    /// Nodes by which another driver can find this one's cluster, though all that it was given may have gone.
    pub fn contacts(&self) -> Result<Vec<SocketAddr>, Error> {
        Ok(self.submitter.exchange.lock()?.contacts.clone())
    }

    pub fn id_of(&self, object: &Ref) -> Result<ObjectId, Error> {
        let id = object.id();
        if object.is_of(&self.lease) {
            return Ok(id);
        }
        if !self.ancestors.get().into_iter().flatten().any(|lease| object.is_of(lease)) {
            return Err(Error::ForeignRef(id));
        }
        let own = self.hold(id)?;
        self.inherited.lock().insert(id, own);
        Ok(id)
    }

    /// Lets a forked process use the refs that it has from its parent, whose session was on the same cluster.
    pub fn inherit_refs(&self, parent: &Session) {
        let leases = parent.ancestors.get().into_iter().flatten().chain([&parent.lease]);
        self.ancestors.get_or_init(|| leases.cloned().collect());
    }

    /// Returns refs to the results, and then to the actor if this makes one.
    pub fn submit(
        &self,
        host: &impl Host,
        template: &Template,
        args: &Outgoing,
        needs: &[ObjectId],
    ) -> Result<Vec<Ref>, Error> {
        self.submit_as(host, template, args, needs, false)
    }

    /// A task that `reaches_actors` is given a [call site](upwell_protocol::session::CallSite), as a call is.
    pub fn submit_as(
        &self,
        host: &impl Host,
        template: &Template,
        args: &Outgoing,
        needs: &[ObjectId],
        reaches_actors: bool,
    ) -> Result<Vec<Ref>, Error> {
        if let Some(target) = &template.target {
            self.id_of(target)?;
        }
        require(template.returns <= MAX_RETURNS, Invalid::ResultCount(template.returns as usize))?;
        let is_large = args.size_bytes() > INLINE_LIMIT_BYTES;
        let digest = self.submitter.digest(host, args);
        let is_set_aside = self.pace(host, if is_large { ARGS_ELSEWHERE.len() } else { args.size_bytes() })?;
        let purpose = is_large.then_some(Purpose::Argument).or(is_set_aside.then_some(Purpose::Backlog));
        // Handles stay with the spec, where a history can let go of them.
        let put = |purpose| {
            let refs = args.refs.iter().copied().filter(|id| !id.is_actor()).collect();
            self.put_as(host, purpose, &Outgoing { refs, ..args.clone() }, digest)
        };
        let elsewhere = purpose.map(put).transpose()?;
        let (args, refs) = match elsewhere {
            Some(_) => {
                (Bytes::from(ARGS_ELSEWHERE), args.distinct_refs().into_iter().filter(|id| id.is_actor()).collect())
            }
            None => (args.to_bytes(), args.distinct_refs()),
        };
        let digest = template.digest(digest, needs);
        let site =
            (self.submitter.role == Role::Worker).then(|| template.site(|it| host.stack(it), reaches_actors)).flatten();
        let making = self.lease.begin_making();
        let made = self.submitter.make(host, Purpose::Shown, Vec::new(), |id, program| {
            let mut spec = Spec { args, refs, ..template.spec(id, program, needs) };
            spec.needs.extend(elsewhere.as_ref().map(Ref::id));
            Op::Submit { spec: Arc::new(spec), digest, site }
        })?;
        let refs = template.creates(made.id).map(|id| self.own(&made, id)).collect();
        drop(making);
        self.submitter.settle(host, made)?;
        match elsewhere.filter(|_| made.needs_save && self.submitter.contexts.get().open_batches == 0) {
            Some(args) => {
                let refusal = self.submitter.exchange.lock()?.session.refusal_of(args.id().task);
                refusal.map_or(Ok(refs), |failure| Err(Error::Refused(failure)))
            }
            None => Ok(refs),
        }
    }

    /// Returns whether the arguments are to be kept out of the node's memory.
    fn pace(&self, host: &impl Host, args_bytes: usize) -> Result<bool, Error> {
        // The gate would hold its question behind the outputs that are waiting for its checkpoint.
        if crate::is_checkpointing() {
            return Ok(false);
        }
        let mut state = self.submitter.exchange.open()?;
        if let Some(op) = state.session.pace(args_bytes) {
            drop(state);
            self.ask(host, op)?;
            state = self.submitter.exchange.open()?;
        }
        Ok(state.session.should_set_aside(args_bytes))
    }

    pub fn put(&self, host: &impl Host, payload: &Outgoing) -> Result<Ref, Error> {
        let object = self.put_as(host, Purpose::Shown, payload, self.submitter.digest(host, payload))?;
        object.note_contents(payload.refs.iter().copied());
        self.lease.note_size(object.id(), payload.size_bytes());
        Ok(object)
    }

    /// Puts on the lease, and does not wait, since whatever uses the code comes later in the log.
    pub fn put_code(&self, host: &impl Host, payload: &Outgoing) -> Result<Ref, Error> {
        self.put_as(host, Purpose::Code, payload, Digest::default())
    }

    fn put_as(&self, host: &impl Host, purpose: Purpose, payload: &Outgoing, digest: Digest) -> Result<Ref, Error> {
        let mut blobs = Vec::new();
        let inline_limit_bytes = if purpose == Purpose::Backlog { 0 } else { INLINE_LIMIT_BYTES };
        let value = self.submitter.stage_within(inline_limit_bytes, host, payload, || digest, &mut blobs)?;
        let (is_code, is_large) = (purpose == Purpose::Code, value.blob().is_some());
        let making = self.lease.begin_making();
        let made =
            self.submitter.make(host, purpose, blobs, |id, _| Op::Put { id, value, digest, kind: purpose.into() })?;
        let object = self.own(&made, made.id.result(0));
        drop(making);
        // It may be refused, and must then not be remembered as stored.
        if is_code && is_large && self.submitter.saves {
            self.submitter.confirm(host, Some(Confirmation::acceptance(made)))?;
        }
        // It has passed the gate unconfirmed, and its checkpoint must know whether there was room for it.
        if purpose == Purpose::Shown && !made.needs_save && context::is_checkpointing() {
            self.wait(host, &[object.id()], 1, None)?;
            let refusal = self.submitter.exchange.lock()?.session.refusal_of(made.id);
            return refusal.map_or(Ok(object), |failure| Err(Error::Refused(failure)));
        }
        self.submitter.settle(host, made).map(|()| object)
    }

    /// Whoever made an object holds it already.
    fn own(&self, made: &Made, id: ObjectId) -> Ref {
        if made.step.is_none() {
            return self.lease.take(id).0;
        }
        if self.submitter.contexts.get().step.is_some() {
            return self.lease.share(id);
        }
        // A thread that a step started may outlive it.
        let (object, is_new) = self.lease.take(id);
        if is_new && let Ok(mut state) = self.submitter.exchange.open() {
            state.speak().queue(None, Op::Hold(vec![id]));
        }
        object
    }

    /// From now on this driver's or script's submissions and puts are provisional, and so are those of all its work
    /// items.
    pub fn run_ahead(&self) -> Result<(), Error> {
        self.submitter.exchange.open()?.session.run_ahead(self.submitter.contexts.get());
        Ok(())
    }

    /// Tells watchers what this driver's program is called.
    pub fn name_program(&self, name: String) -> Result<(), Error> {
        self.submitter.exchange.open()?.speak().name_program(name);
        Ok(())
    }

    /// Whether the calling thread's program runs ahead.
    pub fn runs_ahead(&self) -> Result<bool, Error> {
        Ok(self.submitter.exchange.lock()?.session.program_for(self.submitter.contexts.get()).runs_ahead)
    }

    /// Until the matching [`Session::end_batch`], this thread's submissions and puts do not wait for their save.
    pub fn begin_batch(&self) {
        self.submitter.contexts.change(Context::begin_batch);
    }

    pub fn is_batching(&self) -> bool {
        self.submitter.contexts.get().open_batches > 0
    }

    /// For code that shares a thread with an open batch, and is no part of it.
    pub fn outside_batch<T>(&self, request: impl FnOnce() -> T) -> T {
        let open_batches = self.submitter.contexts.change(|context| std::mem::take(&mut context.open_batches));
        let outcome = request();
        self.submitter.contexts.change(|context| context.open_batches = open_batches);
        outcome
    }

    pub fn end_batch(&self, host: &impl Host) -> Result<(), Error> {
        match self.submitter.contexts.change(Context::end_batch) {
            None => self.submitter.exchange.lock().map(|mut state| state.flush()),
            owed => self.submitter.confirm(host, owed),
        }
    }

    /// `None` if the time runs out. If one is an error, the answer may be that one alone.
    pub fn get(
        &self,
        host: &impl Host,
        objects: &[ObjectId],
        timeout: Option<Duration>,
    ) -> Result<Option<Vec<Outcome>>, Error> {
        let deliveries = self.fetch(host, objects, timeout)?;
        let open_all = |all: Vec<Delivery>| match all.len() == objects.len() {
            true => objects.iter().zip(all).map(|(object, delivery)| self.open_value(*object, delivery)).collect(),
            false => all.into_iter().map(|delivery| self.open(delivery)).collect(),
        };
        deliveries.map(open_all).transpose()
    }

    /// As [`Session::get`], for the commonest case.
    pub fn get_one(&self, host: &impl Host, object: ObjectId) -> Result<Outcome, Error> {
        self.open_value(object, self.fetch_one(host, object)?)
    }

    fn open_value(&self, object: ObjectId, delivery: Delivery) -> Result<Outcome, Error> {
        self.lease.note_size(object, delivery.body.as_ref().map_or(0, |body| body.len()));
        let outcome = self.open(delivery)?;
        self.lease.note_contents(object, outcome.iter().flat_map(|value| &value.refs).map(Ref::id));
        Ok(outcome)
    }

    fn fetch(
        &self,
        host: &impl Host,
        objects: &[ObjectId],
        timeout: Option<Duration>,
    ) -> Result<Option<Vec<Delivery>>, Error> {
        if objects.len() > PART_OBJECTS {
            let get = |part: &[ObjectId], timeout| self.fetch(host, part, Some(timeout));
            return get_in_parts(objects, self.budget(timeout), |it: &Delivery| it.is_error, get);
        }
        let (exchange, context) = (&self.submitter.exchange, self.submitter.contexts.get());
        let (mut state, mut get) = (exchange.open()?, Get::new(context, objects, timeout));
        if let (&[object], Role::Worker) = (objects, self.submitter.role) {
            state.place(|affinity, map| affinity.handle_get(map, object));
            let followed = state.core_map().and_then(|map| state.pool.affinity.followed(map, object));
            if let Some(followed) = followed.filter(|_| timeout.is_none() && state.session.may_take_hint(context)) {
                state = match hand_off::receive(exchange, host, state, followed, &mut get)? {
                    (_, Some(delivery)) => return Ok(Some(vec![delivery])),
                    (state, None) => state,
                };
            }
        }
        Ok(match exchange.drive(host, state, get)?? {
            Got::All(deliveries) => Some(deliveries),
            Got::Error(_, delivery) => Some(vec![delivery]),
            Got::TimedOut => None,
        })
    }

    fn budget(&self, timeout: Option<Duration>) -> Budget {
        Budget::new(timeout, self.submitter.role != Role::Worker)
    }

    fn fetch_one(&self, host: &impl Host, object: ObjectId) -> Result<Delivery, Error> {
        let delivery = self.fetch(host, &[object], None)?.and_then(|mut all| all.pop());
        delivery.ok_or_else(|| breach("gave up on a get of one object").into())
    }

    /// The indices of at most `count` objects that are ready, in ascending order.
    pub fn wait(
        &self,
        host: &impl Host,
        objects: &[ObjectId],
        count: usize,
        timeout: Option<Duration>,
    ) -> Result<Vec<u32>, Error> {
        if objects.len() > PART_OBJECTS {
            return wait_in_parts(objects, count, self.budget(timeout), |part, count, timeout| {
                self.wait(host, part, count, timeout)
            });
        }
        let (mut state, context) = (self.submitter.exchange.open()?, self.submitter.contexts.get());
        let wait = Wait::new(state.now(), &mut state.session, context, objects, count, timeout, false);
        Ok(self.submitter.exchange.drive(host, state, wait)??)
    }

    pub fn describe(&self, host: &impl Host) -> Result<Vec<NodeReport>, Error> {
        self.ask_for_nodes(host, Op::Describe)
    }

    /// See [`Op::ListMembers`].
    pub fn members(&self, host: &impl Host) -> Result<Vec<NodeReport>, Error> {
        self.ask_for_nodes(host, Op::ListMembers)
    }

    fn ask_for_nodes(&self, host: &impl Host, op: Op) -> Result<Vec<NodeReport>, Error> {
        match self.ask(host, op)? {
            Some(Answer::Cluster { nodes, shards }) => {
                self.shards.lock().extend(shards);
                Ok(nodes)
            }
            _ => Err(breach("did not describe the cluster").into()),
        }
    }

    /// See [`Op::KeepGpus`].
    pub fn keep_gpus(&self, host: &impl Host, former: Vec<u32>) -> Result<Vec<u32>, Error> {
        match self.ask(host, Op::KeepGpus(former))? {
            Some(Answer::Ready(devices)) => Ok(devices),
            _ => Err(breach("did not list its GPUs").into()),
        }
    }

    /// Checks an ID that came from outside the engine. Only its owner could say that it has expired, so a reader
    /// would wait for ever for one whose owner does not exist.
    pub fn check_origin(&self, host: &impl Host, object: ObjectId) -> Result<(), Error> {
        require(object.is_value() || object.is_actor(), Invalid::NotHoldable(object))?;
        let is_known = || self.shards.lock().contains(&object.owner());
        for op in [Op::ListMembers, Op::ListLatestMembers] {
            if !is_known() {
                self.ask_for_nodes(host, op)?;
            }
        }
        if is_known() { Ok(()) } else { Err(Error::OtherCluster(object)) }
    }

    pub(crate) fn ask(&self, host: &impl Host, op: Op) -> Result<Option<Answer>, Error> {
        let mut state = self.submitter.exchange.open()?;
        let step = state.session.within(self.submitter.contexts.get());
        let question = Question::new(state.now(), &mut state.session, step, op);
        Ok(self.submitter.exchange.drive(host, state, question)??)
    }

    /// A named actor, and its name's handle.
    pub fn lookup(&self, host: &impl Host, key: String) -> Result<Result<(Ref, Bytes), Failure>, Error> {
        let bytes = match self.inquire(host, &Template::lookup(key))? {
            Ok(bytes) => bytes,
            Err(failure) => return Ok(Err(failure)),
        };
        let actor = ObjectId::from_bytes(*bytes.first_chunk().ok_or(Error::BadPayload)?);
        Ok(Ok((self.hold(actor)?, bytes.slice(ObjectId::BYTES..))))
    }

    /// Whatever `act` asks enters no history, so a replay need not ask it.
    pub fn outside_history<T>(&self, act: impl FnOnce() -> T) -> T {
        let (contexts, no_step) = (&self.submitter.contexts, ObjectId::from_bytes([0; ObjectId::BYTES]).task);
        let context = contexts.get();
        contexts.set(upwell_session::Context { step: Some(no_step), ..Default::default() });
        let outcome = act();
        contexts.set(context);
        outcome
    }

    /// Submits a question that the engine answers itself, and waits for the answer.
    pub fn inquire(&self, host: &impl Host, question: &Template) -> Result<Result<Bytes, Failure>, Error> {
        let result = self.submit(host, question, &Outgoing::default(), &[])?;
        Ok(self.fetch_one(host, result[0].id())?.body)
    }

    /// Takes a value apart. Outside a step its refs are held on the lease, so the value must still be held itself.
    pub fn open(&self, Delivery { body, refs, .. }: Delivery) -> Result<Outcome, Error> {
        match body {
            Ok(bytes) if refs.is_empty() => Incoming::parse(bytes, Vec::new()).map(Ok),
            Ok(bytes) => Incoming::parse(bytes, self.hold_all(&refs, false)?).map(Ok),
            Err(failure) => Ok(Err(failure)),
        }
    }

    /// As [`Session::open`], for a function or a class that is about to run.
    pub fn open_code(&self, code: Delivery) -> Result<Outcome, Error> {
        let refs = code.refs.clone();
        self.open(code).inspect(|_| self.lease.leave_to_code(&refs))
    }

    /// Takes a hold on an object whose ID came from outside the engine.
    pub fn hold(&self, object: ObjectId) -> Result<Ref, Error> {
        Ok(self.hold_all(&[object], true)?.remove(0))
    }

    fn hold_all(&self, objects: &[ObjectId], from_outside: bool) -> Result<Vec<Ref>, Error> {
        let mut state = self.submitter.exchange.open()?;
        let step = state.session.within(self.submitter.contexts.get());
        let mut unheld = Vec::new();
        let take = |id: &ObjectId| {
            let (object, is_new) =
                if step.is_some() { (self.lease.share(*id), from_outside) } else { self.lease.take(*id) };
            unheld.extend(is_new.then_some(*id));
            object
        };
        let refs = objects.iter().map(take).collect();
        if !unheld.is_empty() {
            state.speak().queue(step, Op::Hold(unheld));
            state.session.write(Urgency::Soon);
        }
        Ok(refs)
    }

    /// A ref to an object that something else keeps alive for now. It shares any hold that the lease has.
    pub fn adopt(&self, object: ObjectId) -> Ref {
        self.lease.share(object)
    }

    /// Call before a fork. The child is to keep this, and the parent is to drop it.
    pub fn lend_to_child(&self) -> Result<Option<Bequest>, Error> {
        let memory = self.submitter.exchange.lock()?.memory();
        Ok(memory.map(|memory| memory.lend_to_child()).transpose()?.flatten())
    }

    /// Makes an ID safe to write down: once this returns, the object is saved, and is kept for the retention period.
    pub fn pin(&self, host: &impl Host, object: ObjectId) -> Result<(), Error> {
        let confirmation = self.submitter.exchange.open()?.speak().pin(self.submitter.contexts.get(), object);
        self.submitter.confirm(host, confirmation)
    }

    /// Waits until all that this process has sent is as safe as a submission that has returned.
    pub fn flush(&self, host: &impl Host) -> Result<(), Error> {
        let number = self.submitter.exchange.open()?.speak().ask_for_save();
        self.submitter.exchange.wait(host, Want::Heard(session::Want::Replicated(number)), None).map(drop)
    }

    /// The same for what a driver has made by running ahead. It costs nothing once that is known to be saved.
    pub fn await_provisional(&self, host: &impl Host) -> Result<(), Error> {
        let mut state = self.submitter.exchange.open()?;
        let Some(want) = state.session.confirm_provisional() else { return Ok(()) };
        drop(state);
        self.submitter.exchange.wait(host, Want::Heard(want), None).map(drop)
    }

    pub fn notify(&self, driver: CallerId, notice: Notice) -> Result<(), Error> {
        self.submitter.exchange.open()?.speak().tell(None, Op::Notify { driver, notice });
        Ok(())
    }

    /// The warning is saved no later than anything that this process sends after it.
    pub fn warn_once(&self, driver: CallerId, warning: Warning) -> Result<(), Error> {
        self.submitter.exchange.open()?.speak().tell(None, Op::Warn { driver, warning });
        Ok(())
    }

    /// Waits for notices. Those that came before the session ended are returned before the error.
    pub fn next_notices(&self, host: &impl Host) -> Result<Vec<Notice>, Error> {
        let state = self.submitter.exchange.lock()?;
        self.has_unshown_warning.fetch_and(state.session.is_met(session::Want::Notice), Relaxed);
        drop(state);
        Ok(self.submitter.exchange.wait(host, Want::Notice, None)?.session.take_notices())
    }

    /// Call before handing a result to the user, who should first see any warning that came ahead of it.
    pub fn let_warnings_pass(&self, host: &impl Host) {
        if self.has_unshown_warning.load(Relaxed) {
            let since = Instant::now();
            while self.has_unshown_warning.load(Relaxed) && since.elapsed() < WARNING_TIMEOUT {
                host.block(|| thread::sleep(WARNING_TICK));
            }
            self.has_unshown_warning.store(false, Relaxed);
        }
    }

    /// Gives what is pending a little time to be saved, and says goodbye. Blocked calls fail.
    pub fn close(&self) {
        let exchange = &self.submitter.exchange;
        let Ok(mut state) = exchange.open() else { return };
        let deadline = Some(Instant::now() + CLOSE_TIMEOUT);
        state.queue_chores();
        let unsaved = if state.connection.is_some() { state.session.confirm_unsaved() } else { None };
        drop(state);
        if let Ok(mut state) = exchange.wait(&Plain, Want::Heard(session::Want::Saved(unsaved.unwrap_or(0))), deadline)
        {
            // The last prints may have come since anyone looked.
            state.read();
            if let Some(connection) = &mut state.connection {
                connection.outbox.push(&ClientFrame::Goodbye);
            }
        }
        drop(exchange.wait(&Plain, Want::Written, deadline));
        exchange.state().end(Ending::Closed);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.close();
    }
}
