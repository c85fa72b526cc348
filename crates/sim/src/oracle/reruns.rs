//! Which steps have been run again, which of those went another way, and what their drivers have been told.

use std::collections::BTreeSet;

use upwell_protocol::{ActorId, CallerId, Kind, Map, Set, Spec, TaskId};

use super::{Origin, Promise, Violation};

#[derive(Default)]
pub struct Reruns {
    starts: Map<TaskId, u32>,
    /// The token of the first saved call from each instruction of each step.
    calls: Map<(TaskId, usize), u64>,
    forked: Set<TaskId>,
    /// The actors and placement groups that each step has proposed, with their instructions.
    made: Map<TaskId, Vec<(usize, ActorId)>>,
    warnings: BTreeSet<(CallerId, String)>,
}

impl Reruns {
    pub fn submitted(&mut self, spec: &Spec, origin: &Origin) {
        if let (Kind::Actor(..), Some(step)) = (&spec.kind, origin.step) {
            self.made.entry(step).or_default().push((origin.instruction, spec.id.actor()));
        }
    }

    pub fn saved(&mut self, spec: &Spec, origin: &Origin) {
        if let Some(step) = origin.step.filter(|_| !matches!(spec.kind, Kind::Lookup(_)))
            && *self.calls.entry((step, origin.instruction)).or_insert(origin.token) != origin.token
        {
            self.forked.insert(step);
        }
    }

    pub fn unsave(&mut self, origin: &Origin) {
        if let Some(step) = origin.step {
            self.calls.remove(&(step, origin.instruction));
            self.forked.remove(&step);
        }
    }

    pub fn forget_starts(&mut self) {
        self.starts.clear();
    }

    /// Returns how often it has now been started.
    pub fn started(&mut self, step: TaskId) -> u32 {
        *self.starts.entry(step).and_modify(|starts| *starts += 1).or_insert(1)
    }

    pub fn made_after(&self, step: TaskId, instruction: usize) -> impl Iterator<Item = ActorId> {
        self.made.get(&step).into_iter().flatten().filter(move |(at, _)| *at > instruction).map(|(_, actor)| *actor)
    }

    pub fn warned(&mut self, driver: CallerId, key: &str) {
        self.warnings.insert((driver, key.into()));
    }

    /// A driver is given the result of its own task. If the run that forked is the one that made it, the warning came the
    /// same way, and first.
    pub fn handed(&self, task: &Spec) -> Result<(), Violation> {
        let is_due = self.forked.contains(&task.id) && self.starts.get(&task.id) == Some(&2);
        match is_due && !self.warnings.contains(&(task.driver, format!("diverged:{}", task.label))) {
            true => Promise::Loudness.broken(format!("{:?} forked, and its driver was not warned", task.id)),
            false => Ok(()),
        }
    }
}
