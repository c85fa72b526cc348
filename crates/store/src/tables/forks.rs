//! What becomes of the part of a history that a re-run has not repeated.
//!
//! Its calls stay applied. But nothing of the step can reach the actors and placement groups that it made, and the
//! re-run may need their resources and their names. So they are killed.

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, TaskId};

use super::delivery::Delivery;
use super::job::{Act, Answer, Event, Step, StepId};
use super::record::{By, Errand, Kill};
use super::{errands, submissions};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unrepeated {
    /// All of [`Step::history`] from here on.
    pub position: usize,
    /// Places in [`Step::branches`], in order.
    pub branches: Vec<usize>,
}

impl Unrepeated {
    pub fn events<'a>(&self, step: &'a Step) -> impl Iterator<Item = &'a Event> {
        let branches = self.branches.iter().map(|place| &step.branches[*place].1);
        step.history.get(self.position..).unwrap_or_default().iter().chain(branches)
    }

    pub fn actors(&self, step: &Step) -> impl Iterator<Item = ActorId> {
        self.events(step).filter_map(|event| match (event.act, &event.answer) {
            (Act::Creation(_), Answer::Made(id)) => Some(id.actor()),
            _ => None,
        })
    }
}

pub(super) fn fork(d: &mut Delivery, id: StepId, rest: &Unrepeated, kills: TaskId) {
    let step = d.tables.jobs.named(id.job).step_mut(id.index);
    let actors: Vec<_> = rest.actors(step).collect();
    step.history.truncate(rest.position);
    let mut places = 0..;
    step.branches.retain(|_| places.next().is_some_and(|place| rest.branches.binary_search(&place).is_err()));

    for (position, actor) in (kills.position..).zip(actors) {
        let task = TaskId { position, ..kills };
        submissions::create(d.tables, By::Step { step: id, slot: None }, task, [task.result(0)], None);
        d.tables
            .jobs
            .named(id.job)
            .annex
            .get_or_insert_default()
            .kills
            .entry(id.index)
            .or_default()
            .push(task.result(0));
        d.tables.unfinished += 1;
        d.tables.expectations.expect_kill(task, actor);
        errands::send(d, actor, Errand::Kill { task, manner: Kill::Abandoned });
    }
}
