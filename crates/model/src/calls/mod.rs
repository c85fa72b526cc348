//! Actor calls across failovers and moves: each runs once, in its caller's order, and all that it held is freed.
//!
//! Lanes, turns, barriers, forwards, shard messages, checkpoints and holds are the real [`upwell_store::tables`],
//! loaded from a real snapshot at every step. The node around them is a few rules, copied by hand: when a shard message
//! may leave, which one is taken, when a value may be shown, and how a replay consults its history. It leaves out:
//!
//! - Replication. A shard is a saved log with a short unsaved tail, and a failover cuts the tail.
//! - Deposed primaries. They can send only saved shard messages, which the model lets come at any time anyway.
//! - Placement. A work item may move anywhere at any moment, within the budget.
//! - Blobs, arguments that are refs, names, kills, crash limits, deterministic code, and replays that differ.
//!
//! Once no failover is left in the budget, records are saved as they are written, since nothing can cut them.

mod program;
mod shard;
mod world;

use stateright::{Model, Property};
use upwell_store::tables::Tables;

use self::program::{ACTOR, TASK_STEP};
use self::world::{Step, World};

pub const ONCE_AND_IN_ORDER: &str = "the actor runs each caller's calls once each, in order";
pub const ONE_HISTORY: &str = "every reply is its own call's, and all that is saved or shown fits one history";
pub const NO_PANIC: &str = "the tables' own assertions hold";
pub const COMPLETES: &str = "once nothing more can happen, every call has run";
pub const FREES_ALL: &str = "once nothing more can happen, no shard has a job, an object or a letter";

pub const REPLAYS: &str = "the task has calls to recall";
pub const CALLS_FROM_TWO_SHARDS: &str = "the task has made calls from two shards";
pub const RESTORES: &str = "the actor has moved, with a checkpoint and a call to run";
pub const UNSAVED_REPLY: &str = "the actor has run a call whose reply may yet be lost";

/// The driver is in shard 0, which therefore owns the actor and the task.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calls {
    pub shards: usize,
    pub actor_in: usize,
    pub task_in: usize,
    pub driver_calls: u8,
    pub task_calls: u8,
    /// Whether the task reads each reply before it goes on. If not, it ends with its calls under way.
    pub task_waits: bool,
    /// Whether it reads them unsaved. It may then show one outside, once the log is saved as far as it went then.
    pub task_runs_ahead: bool,
    /// Whether an acknowledgement is a step and a record of its own. If not, it is saved as soon as it is due.
    pub late_acknowledgements: bool,
    /// Whether holds are given back at any moment. If not, they are when nothing else can happen.
    pub early_settling: bool,
    pub budget: Budget,
    pub defect: Option<Defect>,
}

/// How often each may happen in one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub failovers: u8,
    pub actor_moves: u8,
    pub task_moves: u8,
    pub checkpoints: u8,
}

/// A defence to take away, to show that the checker would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    SendsUnsavedShardMessages,
    AcknowledgesUnsavedShardMessages,
    TakesShardMessagesTwice,
    ShowsUnsavedReplies,
    HasNoOutputGate,
    IgnoresHistory,
}

impl Calls {
    fn has(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn is_over(&self, world: &World) -> bool {
        world.routine_steps(self).is_empty()
    }
}

impl Model for Calls {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if !world.panicked {
            steps.extend(world.routine_steps(self));
            world.budgeted_steps(self, steps);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        Some(world.after(self, step))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE_AND_IN_ORDER, |_, world: &World| program::is_in_order(&world.history)),
            Property::always(ONE_HISTORY, |_, world: &World| !world.contradicted),
            Property::always(NO_PANIC, |_, world: &World| !world.panicked),
            Property::always(COMPLETES, |model: &Calls, world: &World| {
                world.history.len() >= usize::from(model.driver_calls + model.task_calls) || !model.is_over(world)
            }),
            Property::always(FREES_ALL, |model: &Calls, world: &World| {
                world.shards.iter().all(|shard| is_empty(&shard.live)) || !model.is_over(world)
            }),
            Property::sometimes(REPLAYS, |_, world: &World| {
                let histories = world.shards.iter().map(|shard| shard.live.step(TASK_STEP).map(|step| &step.history));
                histories.zip(&world.attempts).any(|(history, made)| history.map_or(0, Vec::len) > usize::from(*made))
            }),
            Property::sometimes(CALLS_FROM_TWO_SHARDS, |_, world: &World| {
                world.shards.iter().filter_map(|shard| shard.live.step(TASK_STEP)).any(|step| {
                    let mut owners = step.history.iter().filter_map(program::made).map(|call| call.owner());
                    owners.next().is_some_and(|first| owners.any(|owner| owner != first))
                })
            }),
            Property::sometimes(RESTORES, |model: &Calls, world: &World| {
                let mut elsewhere = (0..model.shards).filter(|at| *at != model.actor_in);
                elsewhere.any(|at| {
                    world.shards[at]
                        .live
                        .work_item(ACTOR)
                        .is_some_and(|work_item| work_item.indices().start > 0 && !work_item.indices().is_empty())
                })
            }),
            Property::sometimes(UNSAVED_REPLY, |_, world: &World| {
                let mut hosts = world.shards.iter().filter_map(|shard| shard.live.work_item(ACTOR));
                hosts.any(|work_item| program::restore(work_item).1.len() > world.history.len())
            }),
        ]
    }
}

fn is_empty(tables: &Tables) -> bool {
    let has_shard_messages = tables.shard_outbox().channels().any(|(_, channel)| !channel.outbox.is_empty());
    tables.work_item_count() == 0 && tables.objects().count() == 0 && !has_shard_messages
}
