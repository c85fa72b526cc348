//! What a thread asks of a session and may have to wait for. It is polled, so a real thread can sleep between polls and
//! a simulated one can give way.

use upwell_protocol::session::Op;
use upwell_protocol::{TaskId, Time};

use crate::{Answer, RecordedInputs, Session, Ticket};

pub trait Operation {
    type Output;

    /// Not to be called again once it is ready.
    fn poll(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Progress<Self::Output>;

    /// Its thread has stopped waiting.
    fn abandon(&mut self, _: &mut Session<impl RecordedInputs>) {}
}

#[derive(Debug)]
pub enum Progress<T> {
    Ready(T),
    /// Poll again when this is met, or at that time.
    Pending(Want, Option<Time>),
}

impl<T> Progress<T> {
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Progress<U> {
        Progress::Ready(change(match self {
            Progress::Ready(output) => output,
            Progress::Pending(want, until) => return Progress::Pending(want, until),
        }))
    }
}

/// The output of a [`Progress`], or else returns that it is pending.
macro_rules! ready {
    ($progress:expr) => {
        match $progress {
            $crate::Progress::Ready(output) => output,
            $crate::Progress::Pending(want, until) => return $crate::Progress::Pending(want, until),
        }
    };
}
pub(crate) use ready;

/// Something that a session may have to hear first. See [`Session::is_met`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    Answer(Ticket),
    /// With `disk` durability that is the same as saved.
    Replicated(u64),
    Saved(u64),
    /// All that the node had logged when this request came is replicated.
    SavedAsOf(u64),
    /// The answer to any question that nobody waits for by itself.
    Arrival,
    /// Little enough is unsaved that more may be sent.
    Room,
    Order,
    /// An output waits for an output snapshot, which could be taken now.
    OutputSnapshot,
    /// The same, or else the chain is behind and could be brought up to date.
    OutputSnapshotOrLapse,
    /// No output is held.
    Release,
    /// None up to this request is.
    Passed(u64),
    /// The node has said whether it keeps the last output snapshot.
    Verdict,
    /// It has said of each request of a replay whether there are more to repeat.
    Identities,
    Notice,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// It depends on a quarantined shard, as this says.
    Stuck(String),
    /// The node has broken the protocol in this way.
    Breach(&'static str),
}

/// A request that has an answer. Its output is `None` if the deadline passes first.
#[derive(Clone, Debug)]
pub struct Question {
    pub(crate) ticket: Ticket,
    pub(crate) deadline: Option<Time>,
}

impl Question {
    pub fn new(now: Time, session: &mut Session<impl RecordedInputs>, within: Option<TaskId>, op: Op) -> Self {
        Question { ticket: session.ask(now, within, op), deadline: None }
    }

    /// No thread waits for it. The answer comes from [`Session::take_arrivals`].
    pub fn detach(self, session: &mut Session<impl RecordedInputs>) -> Ticket {
        session.requests.detach(self.ticket);
        self.ticket
    }
}

impl Operation for Question {
    type Output = Result<Option<Answer>, ReadError>;

    fn poll(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Progress<Self::Output> {
        Progress::Ready(match session.requests.take_answer(self.ticket) {
            Some(Answer::Stuck(reason)) => Err(ReadError::Stuck(reason)),
            Some(answer) => Ok(Some(answer)),
            None if self.deadline.is_some_and(|deadline| deadline <= now) => {
                self.abandon(session);
                Ok(None)
            }
            None => return Progress::Pending(Want::Answer(self.ticket), self.deadline),
        })
    }

    fn abandon(&mut self, session: &mut Session<impl RecordedInputs>) {
        if let Some(number) = session.requests.abandon(self.ticket) {
            session.tell(None, Op::Abandon(number));
        }
    }
}
