//! Which steps have been run again, which of those went another way, and what their drivers have been told.

use std::collections::BTreeSet;

use upwell_protocol::session::CallSite;
use upwell_protocol::{ActorId, CallerId, Map, Set, ShardId, Spec, TaskId};

use super::{Origin, Promise, Violation};

#[derive(Default)]
pub struct Reruns {
    /// The shard of the node that made each start of each step.
    starts: Map<TaskId, Vec<ShardId>>,
    /// The saved call or creation from each site of each step.
    calls: Map<(TaskId, CallSite), TaskId>,
    /// The steps that have had a call taken for another.
    guessed: Set<TaskId>,
    /// The token of the first proposal, saved or not, from each instruction of each step.
    proposals: Map<(TaskId, usize), u64>,
    /// The actor that may end if the step's replay differs.
    stakes: Map<TaskId, ActorId>,
    warnings: BTreeSet<(CallerId, String)>,
}

impl Reruns {
    /// However a re-run differs, no instruction calls one actor twice, or makes two.
    pub fn saved(&mut self, spec: &Spec, origin: &Origin) -> Result<(), Violation> {
        let Some(site) = origin.step.zip(origin.site(spec)) else { return Ok(()) };
        match *self.calls.entry(site).or_insert(spec.id) {
            first if first == spec.id => Ok(()),
            first => Promise::ActorCalls.broken(format!("a re-run made {first:?} again, as {:?}", spec.id)),
        }
    }

    pub fn unsave(&mut self, call: TaskId) {
        for ((step, _), _) in self.calls.iter().filter(|(_, saved)| **saved == call) {
            self.guessed.remove(step);
        }
        self.calls.retain(|_, saved| *saved != call);
    }

    pub fn note_guess(&mut self, step: Option<TaskId>) {
        self.guessed.extend(step);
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

    /// A replay begins that may differ, and so end its `own` actor.
    pub fn stake(&mut self, step: TaskId, own: Option<ActorId>) {
        self.stakes.extend(own.map(|actor| (step, actor)));
    }

    pub fn take_stake(&mut self, step: TaskId) -> Option<ActorId> {
        self.stakes.remove(&step)
    }

    pub fn proposes_otherwise(&mut self, step: TaskId, origin: &Origin) -> bool {
        *self.proposals.entry((step, origin.instruction)).or_insert(origin.token) != origin.token
    }

    pub fn warned(&mut self, driver: CallerId, key: &str) {
        self.warnings.insert((driver, key.into()));
    }

    /// A driver is given the result of its own task. If the run that differed is the one that made it, the warning came
    /// the same way, and first. A node may have begun it several times, since it guesses only for a cold process.
    pub fn handed(&self, task: &Spec) -> Result<(), Violation> {
        let is_one_rerun =
            |starts: &Vec<ShardId>| matches!(starts[..], [_, _]) || matches!(starts[..], [_, a, b] if a == b);
        let is_due = self.guessed.contains(&task.id) && self.starts.get(&task.id).is_some_and(is_one_rerun);
        match is_due && !self.warnings.contains(&(task.driver, format!("diverged:{}", task.label))) {
            true => Promise::Loudness.broken(format!("{:?} differed, and its driver was not warned", task.id)),
            false => Ok(()),
        }
    }
}
