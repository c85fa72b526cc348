//! Gets values, and stops waiting for the rest of a list once one of them is an error.
//!
//! Which error comes first is a matter of timing, so a step's history must record it. But few gets meet any error. So a
//! get is first tried as if none would, which records nothing. If it meets one, what it was given is put aside, and a wait
//! decides what it raises. That wait names the whole list, whichever part of it this attempt had at hand.

use std::time::{Duration, Instant};

use upwell_protocol::session::{Op, VALUES_PER_REPLY, is_race};
use upwell_protocol::{ObjectId, Set};

use crate::hotline::calling;
use crate::ledger::Answer;
use crate::state::Role;
use crate::transport::connection::breach;
use crate::{Children, Delivery, Error, Host, Session};

/// A long list is asked for in parts. One that takes longer than this may be waiting for an error in a later part...
const PART_PATIENCE: Duration = Duration::from_secs(1);
/// ...so the node is then told of as many as this.
const MAX_OBJECTS_WATCHED: usize = 1 << 22;

/// `None` if the time runs out. If one is an error, the answer may be that one alone.
pub fn get(
    session: &Session,
    host: &impl Host,
    objects: &[ObjectId],
    timeout: Option<Duration>,
) -> Result<Option<Vec<Delivery>>, Error> {
    let is_race = is_race(objects);
    let must_record =
        |all: &[Delivery]| is_race && session.author.role == Role::Worker && all.iter().any(Delivery::is_error);
    if timeout.is_none()
        && let Some(all) = try_all(session, host, objects)?
        && !must_record(&all)
    {
        return Ok(Some(all));
    }
    let mut seen = Set::default();
    let distinct: Vec<_> = objects.iter().copied().filter(|id| seen.insert(*id)).collect();
    // A driver whose node has just died may find that what was ready is to come again.
    loop {
        match session.await_ready(host, &distinct, distinct.len(), timeout, is_race)?[..] {
            ref ready if ready.len() == distinct.len() => {}
            [failed] if is_race => return Ok(Some(vec![one(session, host, distinct[failed as usize])?])),
            _ => return Ok(None),
        }
        if let Some(all) = try_all(session, host, objects)? {
            return Ok(Some(all));
        }
    }
}

pub fn one(session: &Session, host: &impl Host, object: ObjectId) -> Result<Delivery, Error> {
    if let Some(delivery) = at_hand(session, &[object])?.pop().flatten() {
        return Ok(delivery);
    }
    let delivery = fetch_part(session, host, &[object], 0)?.and_then(|mut all| all.pop());
    delivery.ok_or_else(|| breach("gave up on a get of one object").into())
}

/// `None` if one is an error, and others are still to come.
fn try_all(session: &Session, host: &impl Host, objects: &[ObjectId]) -> Result<Option<Vec<Delivery>>, Error> {
    let mut deliveries = at_hand(session, objects)?;
    let lacking: Vec<_> = objects.iter().zip(&deliveries).filter(|(_, it)| it.is_none()).map(|(id, _)| *id).collect();
    let mut gaps = deliveries.iter_mut().filter(|delivery| delivery.is_none());
    for start in (0..lacking.len()).step_by(VALUES_PER_REPLY) {
        let Some(part) = fetch_part(session, host, &lacking, start)? else { return Ok(None) };
        for (delivery, gap) in part.into_iter().zip(&mut gaps) {
            *gap = Some(delivery);
        }
    }
    Ok(Some(deliveries.into_iter().flatten().collect()))
}

/// For each object, its value if the node need not be asked for that.
fn at_hand(session: &Session, objects: &[ObjectId]) -> Result<Vec<Option<Delivery>>, Error> {
    if session.author.role == Role::Worker {
        let mut values = Children(session).values(objects)?;
        if let ([object], [value @ None]) = (objects, &mut values[..]) {
            let (state, step) = (session.author.exchange.open()?, session.author.contexts.get().step);
            let may_read = !step.is_some_and(|step| state.nursery.must_see_reads_of(step));
            *value = state.readiness.preview(*object).filter(|preview| may_read && !preview.is_error());
        }
        return Ok(values);
    }
    let known = &mut session.author.exchange.open()?.readiness;
    known.note_read(objects);
    // The node must see an error among the rest, or it would wait for them.
    Ok(objects
        .iter()
        .map(|id| known.preview(*id).filter(|preview| objects.len() == 1 || !preview.is_error()))
        .collect())
}

/// As many from `start` on as fit in a reply. `None` if any of `objects` is an error, and others are still to come.
fn fetch_part(
    session: &Session,
    host: &impl Host,
    objects: &[ObjectId],
    start: usize,
) -> Result<Option<Vec<Delivery>>, Error> {
    let (author, (before, rest)) = (&session.author, objects.split_at(start));
    let part = &rest[..rest.len().min(VALUES_PER_REPLY)];
    if let Some(deliveries) = calling::fetch(host, &author.exchange, author.contexts.get().step, part)? {
        return Ok(Some(deliveries));
    }
    let ask = |objects: Vec<ObjectId>, deadline: Option<Instant>| {
        let mut state = author.exchange.open()?;
        let step = author.step(&state).map(|step| step.id);
        let ticket = state.ask(step, Op::Get(objects));
        drop(state);
        author.exchange.answer(host, ticket, deadline)
    };
    let answer = match ask(part.to_vec(), (part.len() < objects.len()).then(|| Instant::now() + PART_PATIENCE))? {
        None => ask(rest.iter().chain(before).copied().take(MAX_OBJECTS_WATCHED).collect(), None)?,
        answer => answer,
    };
    match answer {
        Some(Answer::Values(mut deliveries)) if deliveries.len() >= part.len() => {
            deliveries.truncate(part.len());
            Ok(Some(deliveries))
        }
        Some(Answer::Ready(_)) => Ok(None),
        _ => Err(breach("gave a get the wrong answer").into()),
    }
}
