//! What an actor's work item has beyond its steps: its checkpoint, and the calls that are yet to enter its log.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorOptions, Failure, GroupId, Kind, Lsn, ObjectId, ShardId, Spec, TaskId, Value};

use super::places::Places;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Actor {
    /// The constructor's spec, without its arguments.
    pub spec: Spec,
    /// The same with its arguments, if the actor keeps no history and so will need them again.
    pub(super) constructor: Option<Arc<Spec>>,
    pub checkpoint: Option<Value>,
    /// Its checkpoint is an image of its process.
    pub is_image: bool,
    pub death: Option<Failure>,
    /// Its last handle has gone. It lives on only until a worker has run its hooks.
    pub is_dismissed: bool,
    /// How often it has lost its worker or its machine. Only watchers read this.
    pub restarts: u32,
    /// For each calling shard, the call that is due next.
    due: BTreeMap<ShardId, Turn>,
    /// Calls that overtook an earlier one, because the route to the actor changed.
    early: BTreeMap<(ShardId, Turn), Call>,
    /// Those that have overtaken a call likewise.
    pub(super) fences: Vec<Fence>,
    /// Its state rests on this record, besides those that order its calls.
    #[serde(skip)]
    pub(super) upset_at: Lsn,
    /// The shards that forward shard messages to this actor.
    pub(super) trail: Vec<ShardId>,
    /// Of its steps.
    #[serde(skip)]
    pub(super) places: Places,
}

/// A call's place among those that one shard sends to one actor. A shard forgets an actor when it holds it no longer,
/// by which time all its calls have finished; if it calls again, it does so in a later `series`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Turn {
    pub series: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Call {
    pub spec: Arc<Spec>,
    pub turn: Turn,
}

/// Asks to be told once `call` is in the actor's log. Its caller has moved, and may call from elsewhere only then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Fence {
    pub call: TaskId,
    /// The first that its shard had yet to take.
    pub turn: Turn,
}

impl Actor {
    pub fn has_shutdown_hook(&self) -> bool {
        self.spec.extra_options.as_ref().is_some_and(|extra_options| extra_options.has_shutdown_hook)
    }

    pub(super) fn new(constructor: &Arc<Spec>) -> Self {
        Actor {
            spec: constructor.without_arguments(),
            constructor: constructor.keeps_no_history().then(|| constructor.clone()),
            checkpoint: None,
            is_image: false,
            death: None,
            is_dismissed: false,
            restarts: 0,
            due: BTreeMap::new(),
            early: BTreeMap::new(),
            fences: Vec::new(),
            upset_at: Lsn(0),
            places: Places::default(),
            trail: Vec::new(),
        }
    }

    pub fn options(&self) -> &ActorOptions {
        let Kind::Actor(_, options) = &self.spec.kind else { unreachable!("an actor is made from an actor's spec") };
        options
    }

    pub fn died(&self, reason: impl Into<String>) -> Failure {
        Failure::ActorDied { class: self.spec.label.clone(), reason: reason.into() }
    }

    /// The shards that shard messages to this actor may pass through.
    pub(super) fn route(&self) -> impl Iterator<Item = ShardId> {
        self.trail.iter().copied().chain([self.spec.id.owner()])
    }

    /// Takes a call in its turn among those of its shard, and gives `log` each that may now enter the actor's log.
    pub(super) fn accept(&mut self, call: Call, mut log: impl FnMut(Arc<Spec>)) {
        let (from, turn) = (call.spec.id.owner(), call.turn);
        let due = self.due.entry(from).or_default();
        *due = (*due).max(Turn { series: turn.series, number: 0 });
        assert!(turn >= *due, "letters arrive once, so no turn is taken twice");
        if turn > *due {
            self.early.insert((from, turn), call);
            return;
        }
        let mut next = Some(call);
        while let Some(Call { spec, .. }) = next {
            log(spec);
            due.number += 1;
            next = self.early.remove(&(from, *due));
        }
    }

    /// Removes the fences whose calls are in its log, and returns those calls.
    pub(super) fn take_entered(&mut self) -> Vec<TaskId> {
        let is_passed = |it: &mut Fence| self.due.get(&it.call.owner()).is_some_and(|due| *due >= it.turn);
        self.fences.extract_if(.., is_passed).map(|fence| fence.call).collect()
    }

    /// Whether each call of that shard's with an earlier turn has entered its log.
    pub(super) fn has_all_before(&self, shard: ShardId, turn: Turn) -> bool {
        self.due.get(&shard).is_some_and(|due| *due >= turn)
    }

    /// The calls that are here and not in its log.
    pub(super) fn unlogged(&self) -> impl Iterator<Item = &Arc<Spec>> {
        self.early.values().map(|call| &call.spec)
    }

    /// Returns the calls that were not in its log.
    pub(super) fn bury(&mut self, death: Failure) -> impl Iterator<Item = Arc<Spec>> {
        (self.death, self.checkpoint, self.constructor) = (Some(death), None, None);
        self.fences.clear();
        std::mem::take(&mut self.early).into_values().map(|call| call.spec)
    }

    pub(super) fn holds(&self) -> impl Iterator<Item = ObjectId> {
        // A detached actor outlives its handles by being one of them.
        let own = self.options().detached.then(|| self.spec.id.actor().object());
        let arguments = self.constructor.iter().flat_map(|spec| spec.holds());
        self.checkpoint
            .iter()
            .flat_map(Value::holds)
            .chain(arguments)
            .chain(own)
            .chain(self.spec.group().map(GroupId::object))
    }
}
