//! Which steps have been run again, which of those went another way, and what their drivers have been told.

use std::collections::BTreeSet;

use upwell_protocol::{ActorId, CallerId, Kind, Map, Set, ShardId, Spec, TaskId};

use super::{Origin, Promise, Violation};

#[derive(Default)]
pub struct Reruns {
    /// The shard of the node that made each start of each step.
    starts: Map<TaskId, Vec<ShardId>>,
    /// The token of the first saved call from each instruction of each step.
    calls: Map<(TaskId, usize), u64>,
    forked: Set<TaskId>,
    /// The actors and placement groups that each step has proposed, with their instructions.
    made: Map<TaskId, Vec<(usize, ActorId)>>,
    /// The token of the first proposal, saved or not, from each instruction of each step.
    proposals: Map<(TaskId, usize), u64>,
    /// The actors that may end if the step's replay differs.
    stakes: Map<TaskId, Vec<ActorId>>,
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

    /// A step's starts are counted in the logs of the shard that owns it, and of those that ran it.
    pub fn forget_starts_known_to(&mut self, shard: ShardId) {
        self.starts.retain(|step, shards| step.caller.shard != shard && !shards.contains(&shard));
    }

    /// Returns how often it has now been started.
    pub fn started(&mut self, step: TaskId, shard: ShardId) -> u32 {
        let starts = self.starts.entry(step).or_default();
        starts.push(shard);
        starts.len() as u32
    }

    /// A replay begins that may differ from `instruction` on. What the step has made since is at stake, as is `own`.
    pub fn stake(&mut self, step: TaskId, instruction: usize, own: Option<ActorId>) {
        let made = self.made.get(&step).into_iter().flatten().filter(|(at, _)| *at > instruction);
        self.stakes.insert(step, made.map(|(_, actor)| *actor).chain(own).collect());
    }

    pub fn take_stakes(&mut self, step: TaskId) -> Vec<ActorId> {
        self.stakes.remove(&step).unwrap_or_default()
    }

    pub fn proposes_otherwise(&mut self, step: TaskId, origin: &Origin) -> bool {
        *self.proposals.entry((step, origin.instruction)).or_insert(origin.token) != origin.token
    }

    pub fn warned(&mut self, driver: CallerId, key: &str) {
        self.warnings.insert((driver, key.into()));
    }

    /// A driver is given the result of its own task. If the run that forked is the one that made it, the warning came the
    /// same way, and first.
    pub fn handed(&self, task: &Spec) -> Result<(), Violation> {
        let is_due = self.forked.contains(&task.id) && self.starts.get(&task.id).map(Vec::len) == Some(2);
        match is_due && !self.warnings.contains(&(task.driver, format!("diverged:{}", task.label))) {
            true => Promise::Loudness.broken(format!("{:?} forked, and its driver was not warned", task.id)),
            false => Ok(()),
        }
    }
}
