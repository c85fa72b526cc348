//! The unfinished actor calls that were submitted in this shard, in each caller's order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Map, ObjectId, Set, Spec, TaskId};

use super::places::Places;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct CallQueues {
    /// By the calling work item, or by a stand-in ID for a lease, and then by actor.
    #[serde(rename = "lanes")]
    call_queues: Map<TaskId, BTreeMap<ActorId, CallQueue>>,
    #[serde(rename = "lane_of")]
    call_queue_of: Map<TaskId, (TaskId, ActorId)>,
}

#[derive(Debug, Serialize, Deserialize)]
struct CallQueue {
    /// Calls that wait for an argument, or are behind one that does.
    unsent: VecDeque<Unsent>,
    unfinished: u32,
    last: TaskId,
    /// How many have left `unsent` since `places` was begun.
    #[serde(skip)]
    sent: u64,
    #[serde(skip)]
    places: Places,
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

impl CallQueues {
    pub fn push(&mut self, caller: TaskId, actor: ActorId, call: Unsent) {
        let spec = &call.spec;
        self.call_queue_of.insert(spec.id, (caller, actor));
        let call_queue = self.call_queues.entry(caller).or_default().entry(actor);
        let (unsent, unfinished, sent, places) = Default::default();
        let call_queue = call_queue.or_insert(CallQueue { unsent, unfinished, last: spec.id, sent, places });
        (call_queue.unfinished, call_queue.last) = (call_queue.unfinished + 1, spec.id);
        call_queue.unsent.push_back(call);
    }

    /// The call queue that `call` is in, as a caller and an actor.
    pub fn find(&self, call: TaskId) -> Option<(TaskId, ActorId)> {
        self.call_queue_of.get(&call).copied()
    }

    pub fn unsent_mut(&mut self, call: TaskId) -> Option<&mut Unsent> {
        let (caller, actor) = self.find(call)?;
        let CallQueue { unsent, sent, places, .. } = self.call_queues.get_mut(&caller)?.get_mut(&actor)?;
        let place =
            places.find(call, *sent..*sent + unsent.len() as u64, |at| unsent[(at - *sent) as usize].spec.id)?;
        unsent.get_mut((place - *sent) as usize)
    }

    /// The first in line, if `call` is yet to be sent.
    pub fn holding_up(&self, call: TaskId) -> Option<&Unsent> {
        let (caller, actor) = self.find(call)?;
        let unsent = &self.call_queues.get(&caller)?.get(&actor)?.unsent;
        unsent.front().filter(|_| unsent.iter().any(|unsent| unsent.spec.id == call))
    }

    /// The last that any of the call queue's calls waits behind.
    pub fn barrier(&self, caller: TaskId, actor: ActorId) -> Option<ObjectId> {
        self.call_queues.get(&caller)?.get(&actor)?.unsent.iter().rev().find_map(|call| call.barrier)
    }

    pub fn pop_if(&mut self, caller: TaskId, actor: ActorId, is_ready: impl FnOnce(TaskId) -> bool) -> Option<Unsent> {
        let call_queue = self.call_queues.get_mut(&caller)?.get_mut(&actor)?;
        call_queue.unsent.pop_front_if(|call| is_ready(call.spec.id)).inspect(|_| call_queue.sent += 1)
    }

    /// Returns the actor, if `task` was a call.
    pub fn finish(&mut self, task: TaskId) -> Option<ActorId> {
        let (caller, actor) = self.call_queue_of.remove(&task)?;
        let call_queues = self.call_queues.get_mut(&caller).expect("an unfinished call keeps its lane");
        let call_queue = call_queues.get_mut(&actor).expect("an unfinished call keeps its lane");
        call_queue.unfinished -= 1;
        if call_queue.unfinished == 0 {
            call_queues.remove(&actor);
        }
        if call_queues.is_empty() {
            self.call_queues.remove(&caller);
        }
        Some(actor)
    }

    /// In no particular order.
    pub fn unsent(&self) -> impl Iterator<Item = &Spec> {
        self.call_queues
            .values()
            .flat_map(BTreeMap::values)
            .flat_map(|call_queue| &call_queue.unsent)
            .map(|call| &*call.spec)
    }

    /// Each unfinished call holds its actor, and one that is yet to be sent holds its arguments too.
    pub fn holds(&self) -> impl Iterator<Item = ObjectId> {
        let unsent = self.call_queues.values().flat_map(BTreeMap::values).flat_map(|call_queue| &call_queue.unsent);
        unsent.flat_map(Unsent::holds).chain(self.call_queue_of.values().map(|(_, actor)| actor.object()))
    }

    /// The unfinished calls that have left their call queues, each with its actor, in no particular order.
    pub fn sent(&self) -> impl Iterator<Item = (TaskId, ActorId)> {
        let unsent: Set<_> = self.unsent().map(|spec| spec.id).collect();
        self.call_queue_of
            .iter()
            .filter(move |(call, _)| !unsent.contains(call))
            .map(|(call, (_, actor))| (*call, *actor))
    }

    /// The last call that `caller` made to each actor, where that call is unfinished.
    pub fn last_calls(&self, caller: TaskId) -> Vec<(ActorId, TaskId)> {
        let lasts =
            self.call_queues.get(&caller).into_iter().flatten().map(|(actor, call_queue)| (*actor, call_queue.last));
        lasts.filter(|(_, last)| self.call_queue_of.contains_key(last)).collect()
    }
}
