//! What the executor knows of each worker that has been given anything.

use upwell_protocol::{Map, SessionId, TaskId};

#[derive(Default)]
pub(crate) struct Workers {
    by_session: Map<SessionId, Worker>,
    /// For each worker, the last task that it submitted while it was replaying. Such tasks redo lost work too.
    /// It is searched for each task that starts, so it stays apart, and nearly always empty.
    redone: Map<SessionId, TaskId>,
}

#[derive(Default)]
struct Worker {
    assignment: Assignment,
    /// It has been restored, and has not said [`upwell_protocol::session::Op::KnowsLead`].
    is_older_engine: bool,
    /// What it has said in an [`upwell_protocol::session::Op::Follow`], until its next submission.
    followed: Option<TaskId>,
}

#[derive(Clone, Copy, Default)]
pub(crate) enum Assignment {
    #[default]
    None,
    Actor(TaskId),
    Task(TaskId),
    /// It is loading the task's savepoint.
    RestoringTask(TaskId),
}

impl Assignment {
    pub fn actor(self) -> Option<TaskId> {
        if let Assignment::Actor(actor) = self { Some(actor) } else { None }
    }

    pub fn task(self) -> Option<TaskId> {
        if let Assignment::Task(task) = self { Some(task) } else { None }
    }

    pub fn restoring_task(self) -> Option<TaskId> {
        if let Assignment::RestoringTask(task) = self { Some(task) } else { None }
    }

    pub fn work_item(self) -> Option<TaskId> {
        match self {
            Assignment::None => None,
            Assignment::Actor(id) | Assignment::Task(id) | Assignment::RestoringTask(id) => Some(id),
        }
    }
}

impl Workers {
    pub fn assignment(&self, worker: SessionId) -> Assignment {
        self.by_session.get(&worker).map_or(Assignment::None, |worker| worker.assignment)
    }

    pub fn assign(&mut self, worker: SessionId, assignment: Assignment) {
        self.by_session.entry(worker).or_default().assignment = assignment;
    }

    pub fn running_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.by_session.values().filter_map(|worker| worker.assignment.task())
    }

    pub fn restoring_tasks(&self) -> impl Iterator<Item = (SessionId, TaskId)> {
        self.by_session.iter().filter_map(|(session, worker)| Some((*session, worker.assignment.restoring_task()?)))
    }

    pub fn is_older_engine(&self, worker: SessionId) -> bool {
        self.by_session.get(&worker).is_some_and(|worker| worker.is_older_engine)
    }

    pub fn set_older_engine(&mut self, worker: SessionId, is_older_engine: bool) {
        self.by_session.entry(worker).or_default().is_older_engine = is_older_engine;
    }

    pub fn follow(&mut self, worker: SessionId, task: TaskId) {
        self.by_session.entry(worker).or_default().followed = Some(task);
    }

    pub fn take_followed(&mut self, worker: SessionId) -> Option<TaskId> {
        self.by_session.get_mut(&worker)?.followed.take()
    }

    pub fn note_redone(&mut self, worker: SessionId, task: TaskId) {
        self.redone.insert(worker, task);
    }

    /// Whether a replay has submitted the task.
    pub fn is_redone(&self, task: TaskId) -> bool {
        self.redone.values().any(|last| last.caller == task.caller && task.position <= last.position)
    }

    pub fn remove(&mut self, worker: SessionId) -> Assignment {
        self.redone.remove(&worker);
        self.by_session.remove(&worker).map_or(Assignment::None, |worker| worker.assignment)
    }
}
