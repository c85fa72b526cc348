//! Checkpoints in the middle of a step, which cut its history as an actor's checkpoint cuts its log.
//!
//! A savepoint belongs to its step. The checkpoint and the steps before that are kept too, since a call may yet be
//! skipped, and its actor must then go on as if it had not been called.

use serde::{Deserialize, Serialize};
use upwell_protocol::{Conditions, Kind, NodeId, ObjectId, Peer, Placement, TaskId, Value};

use super::delivery::Delivery;
use super::retained_log::{self, Cut};
use super::submissions::admit_copied;
use super::work_item::{Answer, Progress, Step, StepId, WorkItem};
use super::{Effect, Tables};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Savepoint {
    pub state: Value,
    /// How many items the step had yielded.
    pub yielded: u32,
    /// What it had submitted that may still be running, for a recursive cancellation to find.
    pub(super) unfinished: Vec<TaskId>,
}

/// How long each part of a step's history was at some moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Prefix {
    pub history: usize,
    pub(super) inputs: usize,
    held: usize,
    yielded: u32,
}

impl WorkItem {
    /// All that the step has done so far.
    pub fn prefix(&self, index: u64) -> Option<Prefix> {
        let Step { history, inputs, held, .. } = self.step(index)?;
        let (history, inputs, held) = (history.len(), inputs.len(), held.len());
        Some(Prefix { history, inputs, held, yielded: self.yielded(index) })
    }

    /// The last one, with its step's index. A new worker begins there.
    pub fn savepoint(&self) -> Option<(u64, &Savepoint)> {
        self.savepoint_before(self.indices().end)
    }

    fn savepoint_before(&self, end: u64) -> Option<(u64, &Savepoint)> {
        self.extension.as_ref()?.savepoints.range(..end).next_back().map(|(index, savepoint)| (*index, savepoint))
    }

    /// Whether a new worker would begin from a [`upwell_protocol::session::Capture`].
    pub fn is_captured(&self) -> bool {
        self.savepoint().is_some() || self.actor.as_ref().is_some_and(|actor| actor.is_image)
    }
}

pub(super) fn save(tables: &mut Tables, id: StepId, covered: Prefix, state: Value) {
    let blob = admit_copied(tables, &state);
    tables.objects.hold_all(state.holds());
    retained_log::begin(tables, id.work_item);
    let Tables { work_items, objects, .. } = &mut *tables;
    let work_item = work_items.named(id.work_item);
    let extension = work_item.extension.get_or_insert_default();
    extension.deaths.retain(|index, deaths| *index != id.index || deaths.has_gone_back);
    let earlier = extension.savepoints.remove(&id.index);
    let mut freed: Vec<_> = earlier.iter().flat_map(|earlier| earlier.state.holds()).collect();

    let step = work_item.step_mut(id.index);
    assert_ne!(step.progress, Progress::Skipped, "a skipped call has no part in its actor's state");
    let mut front = step.cut(covered);
    let made = front.history.iter().filter_map(|it| if let Answer::Made(task) = it.answer { Some(task) } else { None });
    let mut unfinished: Vec<_> = earlier.into_iter().flat_map(|earlier| earlier.unfinished).chain(made).collect();
    unfinished.retain(|task| objects.is_pending(task.result(0)));
    unfinished.sort_unstable();
    // The end of a task finds the streams that wait for it by its holds on their first links.
    let is_open_stream = |id: ObjectId| id == id.task.link(0) && unfinished.binary_search(&id.task).is_ok();
    front.held = step.held.extract_if(..covered.held, |id| !is_open_stream(*id)).collect();
    freed.extend(work_item.put_aside(Cut::Front { index: id.index, front }));

    let savepoint = Savepoint { state, yielded: covered.yielded, unfinished };
    work_item.extension.get_or_insert_default().savepoints.insert(id.index, savepoint);
    // That call has finished, so nothing will ever have to go back further.
    if let Some((index, _)) = work_item.savepoint_before(id.index).filter(|(index, _)| !work_item.is_open(*index)) {
        freed.extend(work_item.cut_before(index, None));
    }
    tables.objects.release_gradually(freed.into_iter().chain(blob), tables.release_ration());
}

pub(super) fn prefer(tables: &mut Tables, id: TaskId, node: NodeId) {
    let work_item = tables.work_items.named(id);
    work_item.last_move = None; // An affinity gives way to a spillback.
    if let Kind::Task(demand) | Kind::Actor(demand, _) = &mut work_item.spec_mut().kind {
        let mut conditions = Conditions::clone(&demand.constraints);
        conditions.unfit.retain(|earlier| earlier.node != node);
        (demand.constraints, demand.placement) = (conditions.into(), Placement::Node { node, soft: true });
    }
}

/// The work item is to be placed again, and never on this life of that node.
pub(super) fn shun(d: &mut Delivery, id: TaskId, node: Peer) {
    if let Kind::Task(demand) | Kind::Actor(demand, _) = &mut d.tables.work_items.named(id).spec_mut().kind {
        let mut conditions = Conditions::clone(&demand.constraints);
        conditions.unfit.retain(|earlier| earlier.node != node.node);
        conditions.unfit.push(node);
        demand.constraints = conditions.into();
    }
    d.effects.push(Effect::Misplaced(id));
}
