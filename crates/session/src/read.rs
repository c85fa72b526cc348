//! Waits for objects, gets their values, and stops waiting for the rest of a list once one of them is an error.
//!
//! Which error comes first is a matter of timing, so a step's history must record it. But few gets meet any error. So a
//! get is first tried as if none would, which records nothing. If it meets one, what it was given is put aside, and a
//! wait decides what it raises. That wait names the whole list, whichever part of it this attempt had at hand.

use std::mem;

use upwell_protocol::session::{FETCH_ALLOWANCE, Op, VALUES_PER_REPLY, is_race};
use upwell_protocol::{Duration, ObjectId, Set, Time};

use crate::operation::ready;
use crate::{Answer, Context, Delivery, Hint, Operation, Progress, Question, ReadError, RecordedInputs, Role, Session};

/// How long after its timeout a wait is given up without the node's answer.
const TIMEOUT_GRACE: Duration = Duration::from_secs(1);
/// A long list is asked for in parts. One that takes longer than this may be waiting for an error in a later part,
/// so the node is then told of them all.
const PART_TIMEOUT: Duration = Duration::from_secs(1);

/// As [`Op::Wait`]. Its output is the indices of at most `count` objects that are ready, in ascending order.
#[derive(Clone, Debug)]
pub struct Wait(Waiting);

#[derive(Clone, Debug)]
enum Waiting {
    Known(Vec<u32>),
    /// Only a driver keeps `objects`, to remember what it learns of them.
    Asked {
        question: Question,
        objects: Vec<ObjectId>,
        count: usize,
        until_error: bool,
    },
}

impl Wait {
    pub fn new(
        now: Time,
        session: &mut Session<impl RecordedInputs>,
        context: Context,
        objects: &[ObjectId],
        count: usize,
        timeout: Option<Duration>,
        is_for_get: bool,
    ) -> Self {
        let (until_error, fetches) = (is_for_get && is_race(objects), is_for_get && timeout.is_some());
        // A step's waits are choices in its history, so a worker leaves them all to its node.
        let (count, is_driver) = (count.min(objects.len()), session.role != Role::Worker);
        let must_ask = fetches && objects.iter().any(|id| session.readiness.preview(*id).is_none());
        if is_driver
            && !must_ask
            && let Some(indices) = session.readiness.answer(now, objects, count)
        {
            return Wait(Waiting::Known(indices));
        }
        let step = session.speak_for(context).map(|step| step.id);
        let op = Op::Wait { objects: objects.to_vec(), count: count as u32, timeout, until_error, fetches };
        // A step's timeout is a choice too, and a parked job's does not run, so only a worker's node may call it.
        let least = if fetches { FETCH_ALLOWANCE } else { Duration::ZERO };
        let deadline =
            timeout.filter(|_| is_driver && step.is_none()).map(|timeout| now + timeout.max(least) + TIMEOUT_GRACE);
        let question = Question { deadline, ..Question::new(now, session, step, op) };
        let objects = if is_driver { objects.to_vec() } else { Vec::new() };
        Wait(Waiting::Asked { question, objects, count, until_error })
    }
}

impl Operation for Wait {
    type Output = Result<Vec<u32>, ReadError>;

    fn poll(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Progress<Self::Output> {
        let (question, objects, count, until_error) = match &mut self.0 {
            Waiting::Known(indices) => return Progress::Ready(Ok(mem::take(indices))),
            Waiting::Asked { question, objects, count, until_error } => (question, objects, *count, *until_error),
        };
        Progress::Ready(ready!(question.poll(now, session)).and_then(|answer| match answer {
            Some(Answer::Ready(mut indices)) => {
                if session.role != Role::Worker && (!until_error || indices.len() == count) {
                    session.readiness.learn(now, objects, &indices);
                }
                indices.truncate(count);
                Ok(indices)
            }
            None => Ok(Vec::new()),
            Some(_) => Err(ReadError::Breach("gave a wait the wrong answer")),
        }))
    }

    fn abandon(&mut self, session: &mut Session<impl RecordedInputs>) {
        if let Waiting::Asked { question, .. } = &mut self.0 {
            question.abandon(session);
        }
    }
}

/// `O` is the list of objects, owned or borrowed.
#[derive(Clone, Debug)]
pub struct Get<O> {
    context: Context,
    objects: O,
    timeout: Option<Duration>,
    stage: Stage,
}

#[derive(Debug)]
pub enum Got {
    All(Vec<Delivery>),
    /// This one is an error, and others were still to come.
    Error(ObjectId, Delivery),
    TimedOut,
}

#[derive(Clone, Debug)]
enum Stage {
    New,
    /// As if none were an error.
    Trying(Fetch),
    /// For these, which are the distinct ones.
    Waiting(Wait, Vec<ObjectId>),
    /// The wait has found them all ready.
    Fetching(Fetch),
    Raising(Fetch, ObjectId),
}

impl<O: AsRef<[ObjectId]>> Get<O> {
    pub fn new(context: Context, objects: O, timeout: Option<Duration>) -> Self {
        Get { context, objects, timeout, stage: Stage::New }
    }

    /// For a get that has not been polled, whose thread is about to wait for a [`Hint`]. The node is asked as well only
    /// if the step has a CPU to lend out meanwhile. Returns the value if that was at hand.
    pub fn expect_hint(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Option<Delivery> {
        session.decline();
        match session.work.has_cpu.then(|| self.poll(now, session))? {
            Progress::Ready(Ok(Got::All(mut all))) => all.pop(),
            _ => None,
        }
    }

    /// The value of its one object, if the thread may go on from this. The get is then over.
    pub fn take_hint(&mut self, session: &mut Session<impl RecordedInputs>, hint: Hint) -> Option<Delivery> {
        let (&[object], None) = (self.objects.as_ref(), self.timeout) else { return None };
        session.may_take_hint(self.context).then_some(())?;
        match &self.stage {
            Stage::New => {}
            // The node has no need to hear of that, since it is about to answer.
            Stage::Trying(Fetch { question: Some(it), .. }) if !session.requests.is_answered(it.ticket) => {
                session.requests.abandon(it.ticket);
            }
            _ => return None,
        }
        Some(session.go_on_from_hint(object, hint))
    }

    fn wait(&self, now: Time, session: &mut Session<impl RecordedInputs>) -> Stage {
        let (objects, mut seen) = (self.objects.as_ref(), Set::default());
        let distinct: Vec<_> = objects.iter().copied().filter(|id| seen.insert(*id)).collect();
        let wait = Wait::new(now, session, self.context, &distinct, distinct.len(), self.timeout, true);
        Stage::Waiting(wait, distinct)
    }
}

impl<O: AsRef<[ObjectId]>> Operation for Get<O> {
    type Output = Result<Got, ReadError>;

    fn poll(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Progress<Self::Output> {
        let (context, objects) = (self.context, self.objects.as_ref());
        let is_worker = session.role == Role::Worker;
        let must_record = |all: &[Delivery]| is_worker && all.iter().any(|it| it.is_error) && is_race(objects);
        Progress::Ready(loop {
            self.stage = match &mut self.stage {
                Stage::New if self.timeout.is_none() => Stage::Trying(Fetch::new(session, context, objects)),
                Stage::New => self.wait(now, session),
                Stage::Trying(fetch) => match ready!(fetch.poll(now, session)) {
                    Ok(Some(all)) if !must_record(&all) => break Ok(Got::All(all)),
                    Ok(_) => self.wait(now, session),
                    Err(error) => break Err(error),
                },
                Stage::Waiting(wait, distinct) => match ready!(wait.poll(now, session)).as_deref() {
                    Ok(ready) if ready.len() == distinct.len() => {
                        Stage::Fetching(Fetch::new(session, context, objects))
                    }
                    Ok(&[failed]) if is_race(objects) => {
                        let failed = distinct[failed as usize];
                        Stage::Raising(Fetch::new(session, context, &[failed]), failed)
                    }
                    Ok(_) => break Ok(Got::TimedOut),
                    Err(error) => break Err(error.clone()),
                },
                Stage::Fetching(fetch) => match ready!(fetch.poll(now, session)) {
                    Ok(Some(all)) => break Ok(Got::All(all)),
                    // A driver whose node has just died may find that what was ready is to come again.
                    Ok(None) => self.wait(now, session),
                    Err(error) => break Err(error),
                },
                Stage::Raising(fetch, failed) => {
                    let only = |all: Option<Vec<_>>| all?.pop().map(|delivery| Got::Error(*failed, delivery));
                    let breach = ReadError::Breach("gave up on a get of one object");
                    break ready!(fetch.poll(now, session)).and_then(|all| only(all).ok_or(breach));
                }
            };
        })
    }

    fn abandon(&mut self, session: &mut Session<impl RecordedInputs>) {
        match &mut self.stage {
            Stage::New => {}
            Stage::Waiting(wait, _) => wait.abandon(session),
            Stage::Trying(fetch) | Stage::Fetching(fetch) | Stage::Raising(fetch, _) => fetch.abandon(session),
        }
    }
}

/// Collects values from wherever they are. Its output is `None` if one is an error, and others are still to come.
#[derive(Clone, Debug)]
struct Fetch {
    context: Context,
    /// For each object, its value if the node need not be asked for that.
    at_hand: Vec<Option<Delivery>>,
    lacking: Vec<ObjectId>,
    /// The first of those.
    fetched: Vec<Delivery>,
    /// For the next, as many as fit in a reply.
    question: Option<Question>,
}

impl Fetch {
    fn new(session: &mut Session<impl RecordedInputs>, context: Context, objects: &[ObjectId]) -> Self {
        let at_hand = at_hand(session, objects);
        let lacking = objects.iter().zip(&at_hand).filter(|(_, it)| it.is_none()).map(|(id, _)| *id).collect();
        Fetch { context, at_hand, lacking, fetched: Vec::new(), question: None }
    }
}

impl Operation for Fetch {
    type Output = Result<Option<Vec<Delivery>>, ReadError>;

    fn poll(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Progress<Self::Output> {
        while self.fetched.len() < self.lacking.len() {
            let (before, rest) = self.lacking.split_at(self.fetched.len());
            let part = &rest[..rest.len().min(VALUES_PER_REPLY)];
            let ask = |session: &mut Session<_>, objects, deadline| {
                let step = session.within(self.context);
                Some(Question { deadline, ..Question::new(now, session, step, Op::Get(objects)) })
            };
            let answer = match &mut self.question {
                Some(question) => ready!(question.poll(now, session)),
                None => {
                    let deadline = (part.len() < self.lacking.len()).then(|| now + PART_TIMEOUT);
                    self.question = ask(session, part.to_vec(), deadline);
                    continue;
                }
            };
            self.question = match answer {
                Ok(None) => ask(session, rest.iter().chain(before).copied().collect(), None),
                Ok(Some(Answer::Values(mut values))) if values.len() >= part.len() => {
                    values.truncate(part.len());
                    if self.fetched.is_empty() {
                        self.fetched = values
                    } else {
                        self.fetched.append(&mut values)
                    }
                    None
                }
                Ok(Some(Answer::Ready(_))) => return Progress::Ready(Ok(None)),
                Ok(Some(_)) => return Progress::Ready(Err(ReadError::Breach("gave a get the wrong answer"))),
                Err(error) => return Progress::Ready(Err(error)),
            };
        }
        let (at_hand, fetched) = (mem::take(&mut self.at_hand), mem::take(&mut self.fetched));
        if at_hand.len() == fetched.len() {
            return Progress::Ready(Ok(Some(fetched)));
        }
        let mut fetched = fetched.into_iter();
        Progress::Ready(Ok(at_hand.into_iter().map(|value| value.or_else(|| fetched.next())).collect()))
    }

    fn abandon(&mut self, session: &mut Session<impl RecordedInputs>) {
        if let Some(question) = &mut self.question {
            question.abandon(session);
        }
    }
}

fn at_hand(session: &mut Session<impl RecordedInputs>, objects: &[ObjectId]) -> Vec<Option<Delivery>> {
    if session.role == Role::Worker {
        let preview =
            |id: &ObjectId| (objects.len() == 1).then(|| session.readiness.preview(*id))?.filter(|it| !it.is_error);
        return objects.iter().map(preview).collect();
    }
    session.readiness.note_read(objects);
    // The node must see an error among the rest, or it would wait for them.
    let preview = |id: &ObjectId| session.readiness.preview(*id).filter(|it| objects.len() == 1 || !it.is_error);
    objects.iter().map(preview).collect()
}
