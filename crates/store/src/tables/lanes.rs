//! The unfinished actor calls that were submitted in this shard, in each caller's order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Map, ObjectId, Set, Spec, TaskId};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Lanes {
    /// By the calling job, or by a stand-in ID for a lease, and then by actor.
    lanes: Map<TaskId, BTreeMap<ActorId, Lane>>,
    lane_of: Map<TaskId, (TaskId, ActorId)>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Lane {
    /// Calls that wait for an argument, or are behind one that does.
    unsent: VecDeque<Unsent>,
    unfinished: u32,
    last: TaskId,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Unsent {
    pub spec: Arc<Spec>,
    /// The call holds this itself, since its caller may end or move on before it is sealed.
    pub barrier: Option<ObjectId>,
}

impl Unsent {
    pub fn holds(&self) -> impl Iterator<Item = ObjectId> {
        self.spec.holds().chain(self.barrier)
    }
}

impl Lanes {
    pub fn push(&mut self, caller: TaskId, actor: ActorId, call: Unsent) {
        let spec = &call.spec;
        self.lane_of.insert(spec.id, (caller, actor));
        let lane = self.lanes.entry(caller).or_default().entry(actor);
        let lane = lane.or_insert_with(|| Lane { unsent: VecDeque::new(), unfinished: 0, last: spec.id });
        (lane.unfinished, lane.last) = (lane.unfinished + 1, spec.id);
        lane.unsent.push_back(call);
    }

    /// The lane that `call` is in, as a caller and an actor.
    pub fn find(&self, call: TaskId) -> Option<(TaskId, ActorId)> {
        self.lane_of.get(&call).copied()
    }

    pub fn unsent_mut(&mut self, call: TaskId) -> Option<&mut Unsent> {
        let (caller, actor) = self.find(call)?;
        self.lanes.get_mut(&caller)?.get_mut(&actor)?.unsent.iter_mut().find(|unsent| unsent.spec.id == call)
    }

    /// The first in line, if `call` is yet to be sent.
    pub fn holding_up(&self, call: TaskId) -> Option<&Unsent> {
        let (caller, actor) = self.find(call)?;
        let unsent = &self.lanes.get(&caller)?.get(&actor)?.unsent;
        unsent.front().filter(|_| unsent.iter().any(|unsent| unsent.spec.id == call))
    }

    /// The last that any of the lane's calls waits behind.
    pub fn barrier(&self, caller: TaskId, actor: ActorId) -> Option<ObjectId> {
        self.lanes.get(&caller)?.get(&actor)?.unsent.iter().rev().find_map(|call| call.barrier)
    }

    pub fn pop_if(&mut self, caller: TaskId, actor: ActorId, is_ready: impl FnOnce(TaskId) -> bool) -> Option<Unsent> {
        self.lanes.get_mut(&caller)?.get_mut(&actor)?.unsent.pop_front_if(|call| is_ready(call.spec.id))
    }

    /// Returns the actor, if `task` was a call.
    pub fn finish(&mut self, task: TaskId) -> Option<ActorId> {
        let (caller, actor) = self.lane_of.remove(&task)?;
        let lanes = self.lanes.get_mut(&caller).expect("an unfinished call keeps its lane");
        let lane = lanes.get_mut(&actor).expect("an unfinished call keeps its lane");
        lane.unfinished -= 1;
        if lane.unfinished == 0 {
            lanes.remove(&actor);
        }
        if lanes.is_empty() {
            self.lanes.remove(&caller);
        }
        Some(actor)
    }

    /// In no particular order.
    pub fn unsent(&self) -> impl Iterator<Item = &Spec> {
        self.lanes.values().flat_map(BTreeMap::values).flat_map(|lane| &lane.unsent).map(|call| &*call.spec)
    }

    /// Each unfinished call holds its actor, and one that is yet to be sent holds its arguments too.
    pub fn holds(&self) -> impl Iterator<Item = ObjectId> {
        let unsent = self.lanes.values().flat_map(BTreeMap::values).flat_map(|lane| &lane.unsent);
        unsent.flat_map(Unsent::holds).chain(self.lane_of.values().map(|(_, actor)| actor.object()))
    }

    /// The unfinished calls that have left their lanes, each with its actor, in no particular order.
    pub fn sent(&self) -> impl Iterator<Item = (TaskId, ActorId)> {
        let unsent: Set<_> = self.unsent().map(|spec| spec.id).collect();
        self.lane_of.iter().filter(move |(call, _)| !unsent.contains(call)).map(|(call, (_, actor))| (*call, *actor))
    }

    /// The last call that `caller` made to each actor, where that call is unfinished.
    pub fn last_calls(&self, caller: TaskId) -> Vec<(ActorId, TaskId)> {
        let lasts = self.lanes.get(&caller).into_iter().flatten().map(|(actor, lane)| (*actor, lane.last));
        lasts.filter(|(_, last)| self.lane_of.contains_key(last)).collect()
    }
}
