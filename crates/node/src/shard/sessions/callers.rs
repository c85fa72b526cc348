//! The drivers and workers attached to a shard.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use upwell_protocol::session::{Op, PutKind, Request};
use upwell_protocol::{Blob, CallerId, Duration, Failure, Lsn, Map, ObjectId, SessionId, TaskId, Time};

use crate::LastResult;
use crate::shard::log::ProvisionalBlobs;

pub(crate) struct Callers {
    /// The last ID given out.
    last: CallerId,
    sessions: Map<SessionId, Caller>,
    session_of: Map<CallerId, SessionId>,
    /// Drivers that may come back, since when they have been away, and when their leases end if they do not.
    absent: BTreeMap<CallerId, Range<Time>>,
}

pub(crate) struct Caller {
    pub id: CallerId,
    pub driver: bool,
    /// Its latest submission was part of a program that runs ahead.
    pub runs_ahead: bool,
    /// The code of its latest submission, if that was a task in a driver's batch.
    pub batched_task: Option<ObjectId>,
    /// How long another such should run, as of its latest put. `None` too if others are waiting for the shard's saves.
    pub next_task_time: Option<Duration>,
    /// Its welcome, which nothing may overtake, waits for the log to be saved this far.
    pub welcomed_at: Lsn,
    /// Requests are served in order, and the first of these waits for its blobs to be copied.
    pub backlog: VecDeque<Request>,
    /// The first of those are ready to be served, each with its refusal, and wait for the rest that an output snapshot
    /// covers.
    pub ready: Vec<Option<Failure>>,
    /// Since when its backlog has been waiting for room on the disks.
    pub short_since: Option<Time>,
    /// The same for the result that it has been given as a hint.
    pub hinted_since: Option<Time>,
    /// Its driver has been told that a reply waits for that.
    pub has_told_of_wait: bool,
    /// The last of its tasks whose results lineage would not be sure to bring back.
    pub unrepeatable: Option<TaskId>,
    /// Set once a worker's process has ended, to whether that was a crash. Its session lasts until its backlog has been
    /// served.
    pub has_crashed: Option<bool>,
    /// What the runtime has made of that end, if it was a script's. Its turn comes after the backlog.
    pub last_result: Option<Box<LastResult>>,
}

impl Caller {
    /// Whether a driver's request has a blob that may well be freed before anything needs it to be saved.
    pub fn may_put_off_copying(&self, op: &Op) -> bool {
        let Op::Put { value, kind: PutKind::Arguments, .. } = op else { return self.runs_ahead };
        let outlasts_task = |(blob, takes): (&Blob, _)| ProvisionalBlobs::would_outlast(blob, takes);
        self.runs_ahead || value.blob().zip(self.next_task_time).is_some_and(outlasts_task)
    }

    fn new(id: CallerId) -> Self {
        Caller {
            id,
            driver: false,
            runs_ahead: false,
            batched_task: None,
            next_task_time: None,
            welcomed_at: Lsn(0),
            backlog: VecDeque::new(),
            ready: Vec::new(),
            short_since: None,
            hinted_since: None,
            has_told_of_wait: false,
            unrepeatable: None,
            has_crashed: None,
            last_result: None,
        }
    }
}

impl Callers {
    pub fn new(last: CallerId) -> Self {
        Callers { last, sessions: Map::default(), session_of: Map::default(), absent: BTreeMap::new() }
    }

    pub fn add_worker(&mut self, session: SessionId) -> CallerId {
        let id = self.next_id();
        self.add(session, Caller::new(id))
    }

    pub fn add_driver(&mut self, session: SessionId, resume: Option<CallerId>) -> CallerId {
        let id = resume.unwrap_or_else(|| self.next_id());
        self.absent.remove(&id);
        self.add(session, Caller { driver: true, ..Caller::new(id) })
    }

    pub fn next_id(&mut self) -> CallerId {
        self.last.serial += 1;
        self.last
    }

    fn add(&mut self, session: SessionId, caller: Caller) -> CallerId {
        let id = caller.id;
        self.session_of.insert(id, session);
        self.sessions.insert(session, caller);
        id
    }

    pub fn remove(&mut self, session: SessionId) -> Option<Caller> {
        let caller = self.sessions.remove(&session)?;
        self.session_of.remove(&caller.id);
        Some(caller)
    }

    pub fn get(&mut self, session: SessionId) -> Option<&mut Caller> {
        self.sessions.get_mut(&session)
    }

    pub fn driver_on(&self, session: SessionId) -> Option<CallerId> {
        self.sessions.get(&session).filter(|caller| caller.driver).map(|caller| caller.id)
    }

    pub fn session_of(&self, id: CallerId) -> Option<SessionId> {
        self.session_of.get(&id).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionId, &Caller)> {
        self.sessions.iter().map(|(session, caller)| (*session, caller))
    }

    pub fn expect_back(&mut self, driver: CallerId, during: Range<Time>) {
        self.absent.insert(driver, during);
    }

    /// Each driver that may come back, and since when it has been away.
    pub fn away(&self) -> impl Iterator<Item = (CallerId, Time)> {
        self.absent.iter().map(|(driver, during)| (*driver, during.start))
    }

    /// A driver that has been away too long.
    pub fn poll_departed(&mut self, now: Time) -> Option<CallerId> {
        self.absent.extract_if(.., |_, during| during.end <= now).next().map(|(driver, _)| driver)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.absent.values().map(|during| during.end).min()
    }
}
