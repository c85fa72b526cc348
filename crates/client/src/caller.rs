//! What a caller can do about a submission besides wait for it: cancel it, pace it, or be told when it is ready.

use upwell_protocol::session::Op;
use upwell_protocol::{Cancel, ObjectId, TaskId};

use crate::author::Made;
use crate::ledger::{Answer, Ticket};
use crate::threads::waiters::Want;
use crate::{Error, Host, Outcome, Session};

#[derive(Clone, Copy)]
pub struct Caller<'a>(pub &'a Session);

/// A get that nobody has waited for, and its value.
pub type Arrival = (Ticket, Result<Outcome, Error>);

impl Caller<'_> {
    /// Returns once the request is saved, which may be long before anything comes of it.
    pub fn cancel(self, host: &impl Host, cancel: Cancel) -> Result<(), Error> {
        let author = &self.0.author;
        let mut state = author.exchange.open()?;
        let number = state.send(None, author.saves, Op::Cancel(cancel), Vec::new());
        state.write();
        drop(state);
        author.settle(host, &Made { id: cancel.task, step: None, number, needs_save: author.saves })
    }

    /// Whether this is an unfinished actor call that was made in this process's shard.
    pub fn is_call(self, host: &impl Host, task: TaskId) -> Result<bool, Error> {
        let exchange = &self.0.author.exchange;
        let ticket = exchange.open()?.ask(None, Op::IsCall(task));
        Ok(matches!(exchange.answer(host, ticket, None)?, Some(Answer::Ready(indices)) if !indices.is_empty()))
    }

    /// Tells the producer of a paced stream how many of its items have been taken.
    pub fn consume(self, task: TaskId, count: u32) -> Result<(), Error> {
        let mut state = self.0.author.exchange.open()?;
        state.queue(None, Op::Consume { task, count });
        state.write();
        Ok(())
    }

    /// The value comes from [`Caller::next_arrivals`], on whichever thread calls that.
    pub fn begin_get(self, object: ObjectId) -> Result<Ticket, Error> {
        let mut state = self.0.author.exchange.open()?;
        let step = self.0.author.step(&state).map(|step| step.id);
        let ticket = state.ask(step, Op::Get(vec![object]));
        state.ledger.detach(ticket);
        state.write();
        Ok(ticket)
    }

    pub fn next_arrivals(self, host: &impl Host) -> Result<Vec<Arrival>, Error> {
        let answers = self.0.author.exchange.wait(host, Want::Arrival, None)?.ledger.take_arrivals();
        let open = |answer| match answer {
            Answer::Values(mut deliveries) if deliveries.len() == 1 => self.0.open(deliveries.remove(0)),
            Answer::Stuck(reason) => Err(Error::Stuck(reason)),
            _ => Err(Error::Cancelled),
        };
        Ok(answers.into_iter().map(|(ticket, answer)| (ticket, open(answer))).collect())
    }
}
