//! The gets and waits that are open.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::session::{FETCH_ALLOWANCE, Reply, VALUES_PER_REPLY, Warning, is_race};
use upwell_protocol::{
    CallerId, Digest, Duration, Lsn, Map, ObjectId, SessionId, Spec, TaskId, Time, Value, codec, earliest,
};
use upwell_store::tables::{Answer, By, Objects, Record, Slot, StepId};
use xxhash_rust::xxh3::xxh3_128;

use super::errors::ErrorWatch;
use super::eviction::{Eviction, LEAST_EVICTION};
use super::long_history::warn_if_long;
use super::prefetch::Prefetch;
use super::read_ahead::ReadAhead;
use crate::context::Context;
use crate::shard::execution::{Asks, Executor, Question, Verdict, losses};
use crate::shard::log::{Deferred, Lack, ShardLog, Visibility, Waiter};
use crate::shard::placement::parking;

/// A caller that is far ahead of the workers is held up this long at most, so that it cannot deadlock with them.
const ROOM_TIMEOUT: Duration = Duration::from_secs(1);
/// With no room in memory or on disk it is held up this many times as long, and then refused.
const MAX_ROOM_TIMEOUTS: u32 = 30;
/// A wait is mostly followed by a get, but not always, so it brings only values that cost little to send in vain.
const MAX_PREVIEW_BYTES: usize = 1 << 10;
const ALL_PREVIEWS_BYTES: usize = 256 << 10;
/// How far into a read a watcher looks, since the node's loop waits meanwhile.
const MAX_OBJECTS_INSPECTED: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReadId {
    pub session: SessionId,
    pub number: u64,
}

#[derive(Default)]
pub(crate) struct Reads {
    open: BTreeMap<ReadId, Read>,
    timeouts: BTreeSet<(Time, ReadId)>,
    /// Those that wait for room, by the backlog that each must see the shard fall below.
    crowded: BTreeSet<(u64, ReadId)>,
    /// The last submission that each session has added to a backlog which fills the memory, and its program.
    excess: Map<SessionId, (TaskId, CallerId)>,
    /// Those that have waited in vain for it to finish.
    overdue: BTreeSet<SessionId>,
    eviction: Eviction,
    errors: ErrorWatch,
    read_ahead: ReadAhead,
    prefetch: Prefetch,
}

struct Read {
    objects: Vec<ObjectId>,
    reader: Reader,
    /// The reader has been counted as blocked.
    blocked: bool,
    /// The step that lends out its CPU for that.
    waiter: Option<TaskId>,
    kind: Kind,
}

#[derive(Clone, Copy)]
pub(crate) struct Reader {
    pub task: Option<TaskId>,
    pub visibility: Visibility,
}

enum Kind {
    /// The objects before `sealed` are sealed.
    Get { sealed: usize },
    /// Ends once `lacking` more objects are sealed. With `fetch_until`, their blobs must be here by then too.
    Wait {
        lacking: usize,
        timeout: Option<Duration>,
        timeout_at: Option<Time>,
        fetch_until: Option<Time>,
        outcome: Outcome,
    },
    /// Ends once fewer submissions are unfinished. It lasts longer while its caller's `excess` is.
    Room { below: u64, timeout_at: Time, excess: Option<(TaskId, CallerId)>, timeouts: u32 },
}

enum Outcome {
    /// The first `count` that are ready. If that might have been otherwise, the step's history records the question.
    First { count: usize, question: Option<Question<'static>> },
    /// All, or else one that is an error, or else none.
    AllOrError { question: Option<Question<'static>> },
    /// None, since their blobs did not come in time.
    Late { question: Option<Question<'static>> },
    /// As an earlier attempt chose. The read's objects are just the chosen ones.
    Replayed(Vec<u32>),
}

impl Outcome {
    /// Makes the answer that none is ready.
    fn give_up(&mut self) {
        if let Outcome::First { question, .. } | Outcome::AllOrError { question } = *self {
            *self = Outcome::Late { question };
        }
    }
}

impl Read {
    /// Whether it lacks values, and has no other reason to end before long.
    fn may_last(&self, now: Time, table: &Objects) -> bool {
        let lacks_values = match self.kind {
            // One of this length is part of a longer get, whose reader will soon ask for more.
            Kind::Get { sealed } => sealed < self.objects.len() && self.objects.len() != VALUES_PER_REPLY,
            Kind::Wait { lacking, timeout_at, .. } => {
                lacking > 0 && timeout_at.is_none_or(|at| at > now + LEAST_EVICTION)
            }
            Kind::Room { .. } => false,
        };
        lacks_values && !(self.ends_at_an_error() && self.objects.iter().any(|id| table.is_error(*id)))
    }

    fn ends_at_an_error(&self) -> bool {
        match self.kind {
            Kind::Get { .. } => is_race(&self.objects),
            Kind::Wait { ref outcome, .. } => matches!(outcome, Outcome::AllOrError { .. }),
            Kind::Room { .. } => false,
        }
    }
}

impl Reads {
    pub fn get(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        id: ReadId,
        reader: Reader,
        objects: Vec<ObjectId>,
    ) {
        self.prefetch.handle_get(shard_log, &objects);
        shard_log.ask_for(cx, objects.iter().copied());
        self.open.insert(id, Read { objects, reader, blocked: false, waiter: None, kind: Kind::Get { sealed: 0 } });
        self.advance(cx, shard_log, executor, id);
    }

    pub fn wait(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        id: ReadId,
        reader: Reader,
        wait: Wait,
    ) {
        let Wait { mut objects, mut count, mut timeout, until_error, fetches } = wait;
        count = count.min(objects.len());
        let is_choice = reader.task.is_some() && (count < objects.len() || timeout.is_some() || until_error);
        let attempt = executor.attempt(id.session, reader.task).filter(|_| is_choice);
        let question = attempt.as_ref().map(|attempt| {
            let digest = digest_of_wait(&objects, count, until_error);
            Question { input_stream: attempt.input_stream(), digest, site: None, asks: Asks::Wait }
        });
        let recalled = attempt.zip(question).and_then(|(attempt, Question { input_stream, digest, .. })| {
            attempt.recall(shard_log.tables().step(attempt.step)?, input_stream, digest)
        });
        let mut outcome =
            if until_error { Outcome::AllOrError { question } } else { Outcome::First { count, question } };
        if let Some(Answer::Ready(indices)) = recalled {
            objects = indices.iter().map(|index| objects[*index as usize]).collect();
            (count, timeout, outcome) = (objects.len(), None, Outcome::Replayed(indices));
        }
        shard_log.ask_for(cx, objects.iter().copied());
        let pending: Vec<_> =
            objects.iter().copied().filter(|id| shard_log.tables().objects().is_pending(*id)).collect();
        // Such a wait follows a get that has met an error, and has had its grace.
        let has_failed = matches!(outcome, Outcome::AllOrError { .. })
            && timeout.is_none()
            && objects.iter().any(|id| shard_log.tables().objects().is_error(*id));
        let lacking = if has_failed { 0 } else { count.saturating_sub(objects.len() - pending.len()) };
        if lacking > 0 && timeout != Some(Duration::ZERO) {
            pending.into_iter().for_each(|object| shard_log.park(object, Waiter::Read(id)));
        }
        let timeout_at = timeout.map(|timeout| cx.now + timeout);
        let fetch_until = timeout_at.filter(|_| fetches).map(|at| at.max(cx.now + FETCH_ALLOWANCE));
        self.timeouts.extend(timeout_at.map(|at| (at, id)));
        self.open.insert(
            id,
            Read {
                objects,
                reader,
                blocked: false,
                waiter: None,
                kind: Kind::Wait { lacking, timeout, timeout_at, fetch_until, outcome },
            },
        );
        self.advance(cx, shard_log, executor, id);
    }

    pub fn handle_submission(&mut self, cx: &Context, shard_log: &ShardLog, session: SessionId, spec: &Spec) {
        if shard_log.tables().unfinished() >= cx.longest_backlog() {
            self.excess.insert(session, (spec.id, spec.driver));
        }
    }

    /// Whether the session has waited in vain for room in the backlog, and there is still none.
    pub fn is_out_of_room(&mut self, cx: &Context, shard_log: &ShardLog, session: SessionId) -> bool {
        if !self.overdue.is_empty() && shard_log.tables().unfinished() < cx.longest_backlog() {
            self.overdue.clear();
        }
        self.overdue.contains(&session)
    }

    pub fn await_room(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        id: ReadId,
        reader: Reader,
        below: u64,
    ) {
        let (below, timeout_at) = (below.min(cx.unhindered_backlog()), cx.now + ROOM_TIMEOUT);
        self.timeouts.insert((timeout_at, id));
        self.crowded.insert((below, id));
        let kind = Kind::Room { below, timeout_at, excess: self.excess.remove(&id.session), timeouts: 0 };
        self.open.insert(id, Read { objects: Vec::new(), reader, blocked: false, waiter: None, kind });
        self.advance(cx, shard_log, executor, id);
    }

    pub fn handle_sealed(&mut self, cx: &mut Context, shard_log: &mut ShardLog, object: ObjectId) {
        self.prefetch.handle_sealed(cx, shard_log, object);
    }

    /// One thing that the read was parked on has come.
    pub fn retry(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: ReadId) {
        if let Some(Read { kind: Kind::Wait { lacking, .. }, .. }) = self.open.get_mut(&id) {
            *lacking = lacking.saturating_sub(1);
        }
        self.advance(cx, shard_log, executor, id);
    }

    fn advance(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: ReadId) {
        let Some(read) = self.open.get_mut(&id) else { return };
        // What a parked job waits for cannot come, so the timeout counts from when the job is back.
        if let Kind::Wait { lacking: 1.., timeout: Some(timeout), timeout_at: Some(at), fetch_until, .. } =
            &mut read.kind
            && *at <= cx.now
            && !timeout.is_zero()
            && let Some(reader) = self.eviction.task_of(id).or_else(|| executor.work_item_on(id.session))
            && let Some(begin) = parking::timeouts_begin_at(cx.now, shard_log.tables(), executor, reader)
            && let later = begin + *timeout
            && later > cx.now
        {
            self.timeouts.remove(&(std::mem::replace(at, later), id));
            self.timeouts.insert((later, id));
            *fetch_until = fetch_until.map(|until| until.max(later));
        }
        if let Some(task) = self.eviction.task_of(id) {
            return if is_over_for_evicted(cx, shard_log, id, read, task) {
                self.close(shard_log, executor, id)
            };
        }
        match &mut read.kind {
            Kind::Get { sealed } => {
                let (waiter, shown) = (Waiter::Read(id), &read.objects[..read.objects.len().min(VALUES_PER_REPLY)]);
                let all_sealed = shard_log.await_seals(waiter, &read.objects, *sealed);
                match all_sealed.and_then(|()| shard_log.gather(cx, waiter, shown, shown.len(), read.reader.visibility))
                {
                    Ok(values) => {
                        if read.reader.visibility.is_deterministic() {
                            shown.iter().for_each(|object| shard_log.private.note_read(object.task));
                        }
                        let task = read.reader.task.filter(|task| executor.attempt(id.session, Some(*task)).is_some());
                        if task.is_none_or(|task| losses::admit(cx, shard_log, executor, task, shown, &values)) {
                            let following = match read.objects[..] {
                                [object] => self.read_ahead.after(shard_log, object, read.reader.visibility),
                                _ => Vec::new(),
                            };
                            let lead =
                                shard_log.lead_of(shown.iter().chain(&following).copied(), read.reader.visibility);
                            shard_log.warn_if_unsaved(cx, id.session, lead);
                            let previews = previews_of(shard_log, following.into_iter());
                            if !previews.is_empty() {
                                cx.reply(id.session, Reply::Previews(previews));
                            }
                            cx.reply(id.session, Reply::Values { number: id.number, values });
                        }
                        return self.close(shard_log, executor, id);
                    }
                    Err(Lack::Value(index)) => *sealed = index,
                    Err(Lack::Blob) => *sealed = read.objects.len(),
                    // A save is over sooner than another task could make use of the core.
                    Err(Lack::Save) => return *sealed = read.objects.len(),
                }
            }
            Kind::Wait { lacking: 0, timeout_at, fetch_until: Some(until), outcome, .. }
                if !are_blobs_here(cx, shard_log, id, &read.objects) =>
            {
                if *until <= cx.now {
                    outcome.give_up();
                    answer_wait(cx, shard_log, executor, id, read);
                    return self.close(shard_log, executor, id);
                }
                timeout_at.replace(*until).into_iter().for_each(|at| _ = self.timeouts.remove(&(at, id)));
                self.timeouts.insert((*until, id));
            }
            Kind::Wait { lacking, timeout_at, .. } if *lacking == 0 || timeout_at.is_some_and(|at| at <= cx.now) => {
                let is_vain = *lacking > 0;
                answer_wait(cx, shard_log, executor, id, read);
                self.close(shard_log, executor, id);
                if is_vain {
                    executor.handle_vain_wait(cx.now, shard_log, id.session);
                }
                return;
            }
            Kind::Room { timeout_at, excess: Some((task, driver)), timeouts, .. }
                if *timeout_at <= cx.now
                    && shard_log.tables().unfinished() >= cx.longest_backlog()
                    && shard_log.tables().is_under_way(*task) =>
            {
                *timeouts += 1;
                if *timeouts >= MAX_ROOM_TIMEOUTS {
                    self.overdue.insert(id.session);
                    cx.reply(id.session, Reply::Ready { number: id.number, indices: Vec::new() });
                    return self.close(shard_log, executor, id);
                }
                self.timeouts.remove(&(*timeout_at, id));
                *timeout_at = cx.now + ROOM_TIMEOUT;
                self.timeouts.insert((*timeout_at, id));
                if *timeouts == 1 {
                    let text = format!(
                        "remote() waits, since node {} has {} unfinished tasks and calls, and memory for no more. If \
                         they need something that has yet to be submitted, submit that first",
                        cx.me(),
                        shard_log.tables().unfinished()
                    );
                    shard_log.commit(cx, Record::Warn(*driver, Warning { key: "no memory for backlog".into(), text }));
                }
            }
            Kind::Room { below, timeout_at, .. }
                if shard_log.tables().unfinished() < *below || *timeout_at <= cx.now =>
            {
                cx.reply(id.session, Reply::Ready { number: id.number, indices: Vec::new() });
                return self.close(shard_log, executor, id);
            }
            Kind::Wait { .. } | Kind::Room { .. } => {}
        }
        if std::mem::replace(&mut read.blocked, true) {
            return;
        }
        if read.ends_at_an_error() {
            self.errors.add(cx.now, id);
        }
        read.waiter = executor.waiter(id.session, read.reader.task);
        if let Some(task) = read.waiter {
            executor.block(id.session, task);
        }
        let Some(attempt) = executor.attempt(id.session, read.reader.task) else { return };
        if read.objects.iter().any(|id| shard_log.tables().objects().is_pending(*id)) {
            attempt.note_blocked();
        }
        if read.may_last(cx.now, shard_log.tables().objects()) && self.eviction.allows(shard_log, attempt) {
            self.eviction.add_candidate(cx.now, id, attempt);
        }
    }

    /// The read's worker has accepted an offer. Returns whether its task is now evicted, so that it must be ended.
    pub fn make_evicted(&mut self, now: Time, shard_log: &ShardLog, executor: &mut Executor, id: ReadId) -> bool {
        let is_only_read = self.of_session(id.session) == [id];
        let Some(read) =
            self.open.get(&id).filter(|read| is_only_read && read.may_last(now, shard_log.tables().objects()))
        else {
            return false;
        };
        let attempt = executor.attempt(id.session, read.reader.task);
        let Some(attempt) = attempt.filter(|attempt| self.eviction.allows(shard_log, attempt)) else { return false };
        let task = attempt.step.work_item;
        executor.make_evicted(task);
        self.eviction.remove(id);
        self.eviction.begin(id, task);
        true
    }

    /// The read that an evicted task waits in.
    pub fn evicted_in(&self, task: TaskId) -> Option<ReadId> {
        self.eviction.read_of(task)
    }

    /// Has a task queued again, if it is evicted.
    pub fn wake(&mut self, shard_log: &mut ShardLog, executor: &mut Executor, task: TaskId) {
        self.evicted_in(task).into_iter().for_each(|read| self.close(shard_log, executor, read));
    }

    /// The session is over.
    pub fn close_all(&mut self, shard_log: &mut ShardLog, executor: &mut Executor, session: SessionId) {
        self.excess.remove(&session);
        self.overdue.remove(&session);
        for read in self.of_session(session) {
            if self.eviction.task_of(read).is_none() {
                self.close(shard_log, executor, read);
            }
        }
    }

    /// Call once all else has acted.
    pub fn offer_eviction(&mut self, cx: &mut Context) {
        while let Some(read) = self.eviction.poll(cx.now, cx.copies.limits().blocked_tasks) {
            cx.reply(read.session, Reply::OfferEviction(read.number));
        }
    }

    /// One of the read's objects is an error.
    fn cut_short(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: ReadId) {
        let read = &self.open[&id];
        match read.kind {
            _ if self.eviction.task_of(id).is_some() => {}
            // It lacks no more than a blob or a save.
            Kind::Get { sealed } if sealed == read.objects.len() => return,
            Kind::Wait { lacking: 0, .. } => return,
            Kind::Get { .. } => cx.reply(id.session, Reply::Ready { number: id.number, indices: Vec::new() }),
            Kind::Wait { .. } | Kind::Room { .. } => answer_wait(cx, shard_log, executor, id, read),
        }
        self.close(shard_log, executor, id);
    }

    pub fn close(&mut self, shard_log: &mut ShardLog, executor: &mut Executor, id: ReadId) {
        let Some(read) = self.open.remove(&id) else { return };
        self.errors.remove(id);
        let parked_on = match read.kind {
            Kind::Get { sealed } => read.objects.get(sealed..=sealed).unwrap_or_default(),
            Kind::Wait { timeout_at, .. } => {
                if let Some(at) = timeout_at {
                    self.timeouts.remove(&(at, id));
                }
                &read.objects
            }
            Kind::Room { below, timeout_at, .. } => {
                self.timeouts.remove(&(timeout_at, id));
                self.crowded.remove(&(below, id));
                &[]
            }
        };
        parked_on.iter().for_each(|object| shard_log.unpark(*object, Waiter::Read(id)));
        if let Some(task) = read.waiter {
            executor.unblock(id.session, task);
        }
        if let Some(task) = self.eviction.remove(id) {
            shard_log.retry(Waiter::WorkItem(task));
        }
    }

    /// A value that the task is waiting for, if there is one.
    pub fn awaited_by(&self, shard_log: &ShardLog, session: SessionId, task: TaskId) -> Option<ObjectId> {
        let reads = self.open.range(ReadId { session, number: 0 }..=ReadId { session, number: u64::MAX });
        let objects = reads.filter(|(_, read)| read.reader.task == Some(task)).flat_map(|(_, read)| match read.kind {
            Kind::Get { sealed } => &read.objects[sealed..],
            Kind::Wait { .. } | Kind::Room { .. } => &read.objects,
        });
        objects.copied().take(MAX_OBJECTS_INSPECTED).find(|id| shard_log.tables().objects().is_pending(*id))
    }

    /// Pending values of which the read cannot end without at least one. `None` if it will end in any case.
    pub fn indispensable(&self, shard_log: &ShardLog, id: ReadId) -> Option<Vec<ObjectId>> {
        let read = self.open.get(&id)?;
        let mut pending = read.objects.iter().copied().filter(|id| shard_log.tables().objects().is_pending(*id));
        match read.kind {
            Kind::Get { .. } => pending.next().map(|first| vec![first]),
            Kind::Wait { lacking: lacking @ 1.., timeout_at: None, .. } => {
                Some(pending.skip(lacking - 1).collect()).filter(|rest: &Vec<_>| !rest.is_empty())
            }
            Kind::Wait { .. } | Kind::Room { .. } => None,
        }
    }

    pub fn is_open(&self, id: ReadId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn is_made_by(&self, id: ReadId, task: TaskId) -> bool {
        self.open.get(&id).is_some_and(|read| read.reader.task == Some(task))
    }

    pub fn of_session(&self, session: SessionId) -> Vec<ReadId> {
        let ids = ReadId { session, number: 0 }..=ReadId { session, number: u64::MAX };
        self.open.range(ids).map(|(id, _)| *id).collect()
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor) {
        while let Some(&(_, id)) = self.timeouts.first().filter(|(at, _)| *at <= cx.now) {
            self.timeouts.pop_first();
            self.advance(cx, shard_log, executor, id);
        }
        while let Some(&(_, id)) = self.crowded.last().filter(|(below, _)| shard_log.tables().unfinished() < *below) {
            self.advance(cx, shard_log, executor, id);
        }
        for id in self.errors.poll(cx.now, shard_log.tables().objects(), |id| &self.open[&id].objects) {
            self.cut_short(cx, shard_log, executor, id);
        }
    }

    /// Call once all else has acted.
    pub fn arm(&mut self, now: Time, shard_log: &ShardLog) {
        self.errors.arm(now, shard_log.tables().objects());
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.timeouts.first().map(|(at, _)| *at), self.errors.deadline(), self.eviction.deadline()])
    }
}

pub(crate) struct Wait {
    pub objects: Vec<ObjectId>,
    pub count: usize,
    pub timeout: Option<Duration>,
    pub until_error: bool,
    pub fetches: bool,
}

/// What a history knows a wait by.
pub(crate) fn digest_of_wait(objects: &[ObjectId], count: usize, until_error: bool) -> Digest {
    Digest(xxh3_128(&codec::encode(&(objects, count, until_error))).to_le_bytes())
}

fn previews_of(shard_log: &ShardLog, ready: impl Iterator<Item = ObjectId>) -> Vec<(ObjectId, Value)> {
    let values = ready.filter_map(|id| Some((id, shard_log.tables().objects().value(id)?.0)));
    let small =
        values.filter(|(_, value)| (1..=MAX_PREVIEW_BYTES).contains(&value.inline_bytes()) && value.refs.is_empty());
    let within_limit = small.scan(ALL_PREVIEWS_BYTES, |room, (id, value)| {
        *room = room.checked_sub(ObjectId::BYTES + value.inline_bytes())?;
        Some((id, value.clone()))
    });
    within_limit.collect()
}

/// If not, they are fetched, and the read is retried.
fn are_blobs_here(cx: &mut Context, shard_log: &mut ShardLog, id: ReadId, objects: &[ObjectId]) -> bool {
    let values = objects.iter().filter_map(|object| Some(shard_log.tables().objects().value(*object)?.0));
    let large = values.filter(|value| value.blob().is_some()).cloned().collect();
    shard_log.fetch(cx, Waiter::Read(id), large).is_ok()
}

fn all_or_error(table: &Objects, objects: &[ObjectId]) -> Vec<u32> {
    let indices = 0..objects.len() as u32;
    match objects.iter().any(|id| table.is_pending(*id)) {
        true => indices.filter(|index| table.is_error(objects[*index as usize])).take(1).collect(),
        false => indices.collect(),
    }
}

/// A timeout enters the task's history, or else its re-run would wait all over again.
fn is_over_for_evicted(cx: &mut Context, shard_log: &mut ShardLog, id: ReadId, read: &mut Read, task: TaskId) -> bool {
    let (table, step) = (shard_log.tables().objects(), StepId { work_item: task, index: 0 });
    let (ready, question) = match &mut read.kind {
        Kind::Get { sealed } => {
            let Err(Lack::Value(index)) = shard_log.await_seals(Waiter::Read(id), &read.objects, *sealed) else {
                return true;
            };
            *sealed = index;
            return false;
        }
        Kind::Wait { lacking: 1.., timeout_at, .. } if timeout_at.is_none_or(|at| cx.now < at) => return false,
        Kind::Wait { lacking: 1.., outcome: Outcome::AllOrError { question }, .. } => {
            (all_or_error(table, &read.objects), *question)
        }
        Kind::Wait { lacking: 1.., outcome: Outcome::First { count, question }, .. } => {
            let ready = (0..).zip(&read.objects).filter(|(_, id)| !table.is_pending(**id));
            (ready.map(|(index, _)| index).take(*count).collect(), *question)
        }
        Kind::Wait { .. } | Kind::Room { .. } => return true,
    };
    if let Some(Question { input_stream, digest, site, .. }) =
        question.filter(|_| shard_log.tables().step(step).is_some())
    {
        let by = By::Step { step, slot: Some(Slot { input_stream, question: digest, site }) };
        shard_log.commit(cx, Record::Choose { by, ready });
    }
    true
}

fn answer_wait(cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, id: ReadId, read: &Read) {
    let Kind::Wait { outcome, .. } = &read.kind else { unreachable!("only a wait is answered so") };
    let attempt = executor.attempt(id.session, read.reader.task);
    let mut lsn =
        attempt.as_ref().filter(|attempt| attempt.is_replaying()).map(|attempt| attempt.began()).unwrap_or_default();
    let (indices, question) = match outcome {
        Outcome::Replayed(indices) => (indices.clone(), None),
        Outcome::Late { question } => (Vec::new(), *question),
        Outcome::AllOrError { question } => {
            let indices = all_or_error(shard_log.tables().objects(), &read.objects);
            let chosen = indices.iter().map(|index| read.objects[*index as usize]);
            lsn = lsn.max(shard_log.showable_at(chosen, read.reader.visibility));
            (indices, *question)
        }
        Outcome::First { count, question } => {
            let mut ready = (0..).zip(&read.objects).filter(|(_, id)| !shard_log.tables().objects().is_pending(**id));
            let (mut indices, objects): (Vec<u32>, Vec<ObjectId>) =
                ready.by_ref().take(*count).map(|(index, id)| (index, *id)).unzip();
            lsn = lsn.max(shard_log.showable_at(objects.into_iter(), read.reader.visibility));
            if read.reader.task.is_none() {
                let showable_at = |id: &ObjectId| shard_log.showable_at([*id].into_iter(), read.reader.visibility);
                let is_free = |at: Lsn| at <= lsn || shard_log.is_saved(at);
                indices.extend(ready.filter(|(_, id)| is_free(showable_at(id))).map(|(index, _)| index));
            }
            (indices, *question)
        }
    };
    let ready = indices.iter().filter_map(|index| read.objects.get(*index as usize)).copied();
    let is_replayed = matches!(outcome, Outcome::Replayed(_));
    let lead = if is_replayed { Lsn(0) } else { shard_log.lead_of(ready, read.reader.visibility) };
    shard_log.warn_if_unsaved(cx, id.session, lead);
    let replay = executor.replay(id.session, read.reader.task);
    let verdict = replay.zip(question).and_then(|(mut replay, question)| replay.consult(cx, shard_log, question));
    if let Some(Verdict::New(by)) = verdict {
        warn_if_long(cx, shard_log, by);
        shard_log.commit(cx, Record::Choose { by, ready: indices.clone() });
        // What deterministic code does next is derivable only if this choice is saved.
        lsn = if read.reader.visibility.is_deterministic() { shard_log.appended() } else { lsn };
    }
    let attempt = executor.attempt(id.session, read.reader.task);
    if let Some(news) = attempt.and_then(|attempt| attempt.news_of_catching_up(shard_log.tables().step(attempt.step)?))
    {
        cx.reply(id.session, news);
    }
    if read.reader.task.is_none() {
        let previews = previews_of(shard_log, indices.iter().map(|index| read.objects[*index as usize]));
        if !previews.is_empty() {
            shard_log.wait_for(
                read.reader.visibility.mark(),
                lsn,
                Deferred::Reply(id.session, Reply::Previews(previews).into()),
            );
        }
    }
    shard_log.wait_for(
        read.reader.visibility.mark(),
        lsn,
        Deferred::Reply(id.session, Reply::Ready { number: id.number, indices }.into()),
    );
}
