//! What a caller can do about a submission besides wait for it: cancel it, pace it, or be told when it is ready.

use upwell_protocol::session::Op;
use upwell_protocol::{Cancel, ObjectId, TaskId};
use upwell_session::{self as session, Answer, Question, ReadError, Ticket, Urgency};

use crate::threads::waiters::Want;
use crate::{Error, Host, Outcome, Outgoing, Recorder, Session, Site, Template};

#[derive(Clone, Copy)]
pub struct Caller<'a>(pub &'a Session);

/// A get that nobody has waited for, and its value.
pub type Arrival = (Ticket, Result<Outcome, Error>);

impl Caller<'_> {
    /// Returns once the request is saved, which may be long before anything comes of it.
    pub fn cancel(self, host: &impl Host, cancel: Cancel) -> Result<(), Error> {
        let submitter = &self.0.submitter;
        let number = Recorder(Some(self.0)).next_number(Site::of(&("cancel", cancel.task)));
        let serial = number.map_or(0, |number| number | Cancel::OF_A_STEP);
        let made = submitter.exchange.open()?.speak().cancel(Cancel { serial, ..cancel });
        submitter.settle(host, made)
    }

    /// Whether this is an unfinished actor call that was made in this process's shard.
    pub fn is_call(self, host: &impl Host, task: TaskId) -> Result<bool, Error> {
        let exchange = &self.0.submitter.exchange;
        let mut state = exchange.open()?;
        let question = Question::new(state.now(), &mut state.session, None, Op::IsCall(task));
        Ok(matches!(exchange.drive(host, state, question)??, Some(Answer::Ready(indices)) if !indices.is_empty()))
    }

    /// Whether the thread is replaying, and this is the submission that it made next of those to the same callee.
    pub fn is_next_in_history(self, host: &impl Host, template: &Template, args: &Outgoing) -> Result<bool, Error> {
        let submitter = &self.0.submitter;
        let op = Op::IsNextInHistory(template.digest(submitter.digest(host, args), &[]));
        let mut state = submitter.exchange.open()?;
        let Some(step) = state.session.replayed_step(submitter.contexts.get()) else { return Ok(false) };
        let question = Question::new(state.now(), &mut state.session, Some(step), op);
        let answer = submitter.exchange.drive(host, state, question)??;
        Ok(matches!(answer, Some(Answer::Ready(indices)) if !indices.is_empty()))
    }

    /// Why the thread's step is not to use an input of this size, if it is not. See [`Op::MayRecord`].
    pub fn lack_of_room(self, host: &impl Host, size_bytes: u64) -> Result<Option<String>, Error> {
        let submitter = &self.0.submitter;
        let mut state = submitter.exchange.open()?;
        let step = state.session.within(submitter.contexts.get());
        let question = Question::new(state.now(), &mut state.session, step, Op::MayRecord(size_bytes));
        match submitter.exchange.drive(host, state, question)?.map_err(Error::from) {
            Err(Error::Stuck(reason)) => Ok(Some(reason)),
            other => other.map(|_| None),
        }
    }

    /// Tells the producer of a paced stream how many of its items have been taken.
    pub fn consume(self, task: TaskId, count: u32) -> Result<(), Error> {
        self.0.submitter.exchange.open()?.speak().tell(None, Op::Consume { task, count });
        Ok(())
    }

    /// The value comes from [`Caller::next_arrivals`], on whichever thread calls that.
    pub fn begin_get(self, object: ObjectId) -> Result<Ticket, Error> {
        let mut state = self.0.submitter.exchange.open()?;
        let (now, session) = (state.now(), state.speak());
        let step = session.within(self.0.submitter.contexts.get());
        let ticket = Question::new(now, session, step, Op::Get(vec![object])).detach(session);
        session.write(Urgency::Now);
        Ok(ticket)
    }

    pub fn next_arrivals(self, host: &impl Host) -> Result<Vec<Arrival>, Error> {
        let want = Want::Heard(session::Want::Arrival);
        let answers = self.0.submitter.exchange.wait(host, want, None)?.session.take_arrivals();
        let open = |answer| match answer {
            Answer::Values(mut deliveries) if deliveries.len() == 1 => self.0.open(deliveries.remove(0)),
            Answer::Stuck(reason) => Err(Error::Stuck(reason)),
            _ => Err(ReadError::Breach("gave a get the wrong answer").into()),
        };
        Ok(answers.into_iter().map(|(ticket, answer)| (ticket, open(answer))).collect())
    }
}
