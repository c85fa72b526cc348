//! A tiny language that can say all that a user's program can say to the engine.
//!
//! A running function has one number, into which it mixes all that it learns, and a row of slots for refs and handles.
//! Its submissions and its result depend on that number, so a difference anywhere shows in everything downstream.

use serde::{Deserialize, Serialize};
use upwell_protocol::{Duration, ExtraOptions, GroupSpec, ObjectId, OnDivergence, Placement};

use super::groups::Constraints;

/// A task's first slots are the refs nested in its arguments. A method's are those that its constructor was given,
/// and then the one that it last kept. An instruction that names an empty slot does nothing, and fills none.
pub type Slot = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionId(pub usize);

/// A task, a constructor, a method or a driver's script.
#[derive(Clone, Debug, Default)]
pub struct Function {
    pub body: Vec<Instruction>,
    /// Claims to be deterministic. The claim is false if the body has [`Instruction::Unseeded`].
    pub deterministic: bool,
    /// Its results are blobs. For a constructor, its checkpoints are.
    pub large: bool,
    /// It may be retried even in a run that allows no other function to be.
    pub retried: bool,
    /// It has two results instead of one.
    pub pair: bool,
    /// The ref that its results contain.
    pub export: Option<Slot>,
    pub checkpoints: Checkpoints,
    /// With a stream, submitting it adds a slot for the first link.
    pub extra_options: ExtraOptions,
    /// Nothing that depends on its having run is checked.
    pub may_be_cancelled: bool,
    /// Its worker takes no more tasks.
    pub retires: bool,
    pub on_divergence: Option<OnDivergence>,
}

/// When an actor can be saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Checkpoints {
    #[default]
    OnRequest,
    Never,
    WithEveryReply,
}

#[derive(Clone, Debug)]
pub struct Invocation {
    pub function: FunctionId,
    /// Top-level ref arguments.
    pub needs: Vec<Slot>,
    /// Nested refs and handles.
    pub refs: Vec<Slot>,
}

#[derive(Clone, Debug)]
pub enum Instruction {
    Compute(Duration),
    /// Learns something that no other attempt will.
    Unseeded,
    Crash,
    /// Waits, for a while, until fewer submissions than this are unfinished.
    AwaitRoom(u64),
    /// Asks for room now and then, as a client does by what its whole process has submitted.
    /// So attempts differ in where.
    Pace,

    /// Adds a slot.
    Put {
        large: bool,
        export: Option<Slot>,
    },
    /// Adds a slot, for the large arguments of one task. That must follow, and then the release of the slot.
    PutArguments,
    /// Adds a slot for each result.
    Task(Invocation, Placement),
    /// Adds a slot for the handle. A named actor is detached, and adds another for whether its name was free.
    Actor(Invocation, Placement, Option<String>),
    /// Adds a slot.
    Call(Slot, Invocation),
    /// Adds a slot.
    Kill {
        actor: Slot,
        restart: bool,
    },
    /// Adds a slot, which can be opened to give the handle.
    Lookup(String),
    /// Adds a slot for the handle of a placement group.
    Group(GroupSpec),
    /// Applies to the tasks and actors that follow.
    Ask(Constraints),

    /// Waits for the reader if the stream is paced.
    Yield {
        large: bool,
        export: Option<Slot>,
    },
    /// Gets a link of a stream, and adds slots for its item and the next link.
    Next(Slot),
    Cancel {
        slot: Slot,
        force: bool,
        recursive: bool,
    },

    Get(Vec<Slot>),
    /// Gets a value, and adds a slot for the ref inside it.
    Open(Slot),
    Wait {
        slots: Vec<Slot>,
        count: u32,
        timeout: Option<Duration>,
    },
    /// Asks for a value and gives up at once, as an interrupted driver does.
    Glance(Slot),

    /// Adds a slot for an ID that was written down.
    Recall(ObjectId),
    /// Writes the ID down, for another driver to read.
    Pin(Slot),
    /// Empties the slot.
    Release(Slot),
    /// Stores the ref in the actor's state.
    Keep(Slot),
    BeginBatch,
    EndBatch,
    /// Waits until all that it has asked for is saved.
    Flush,
}

/// All the code of a run.
#[derive(Clone, Debug, Default)]
pub struct Library {
    functions: Vec<Function>,
    /// For every task and actor, but those that crash on purpose.
    pub max_retries: u32,
    /// How often a worker takes a savepoint as a step begins to compute, or an image of an actor that has no pickle.
    pub capture_percent: usize,
    /// How often a step has its worker send output snapshots with its outputs from then on.
    pub output_snapshot_percent: usize,
    pub workers_run_ahead: bool,
    /// How often a step appends to its machine's log as it begins to compute.
    pub append_percent: usize,
    /// How many output snapshots are only kept in reserve.
    pub reserve_percent: usize,
    /// A worker may find that it cannot restore those, or any checkpoint that has the history behind it.
    pub has_unlike_machines: bool,
    /// Added to every argument list and small value, to make logs grow.
    pub padding_bytes: usize,
}

impl Function {
    pub fn of(body: impl IntoIterator<Item = Instruction>) -> Self {
        Function { body: body.into_iter().collect(), ..Function::default() }
    }

    pub fn returns(&self) -> u32 {
        1 + u32::from(self.pair)
    }

    pub fn crashes(&self) -> bool {
        self.body.iter().any(|instruction| matches!(instruction, Instruction::Crash))
    }

    /// As its result, or as an item of its stream.
    pub fn makes_large_value(&self) -> bool {
        self.large || self.body.iter().any(|instruction| matches!(instruction, Instruction::Yield { large: true, .. }))
    }

    pub fn is_unseeded(&self) -> bool {
        self.first_unseeded().is_some()
    }

    /// Whether it submits anything after it has learnt what no other attempt will.
    pub fn may_call_otherwise(&self) -> bool {
        use Instruction::{Actor, Call, Task};
        let rest = &self.body[self.first_unseeded().unwrap_or(self.body.len())..];
        rest.iter().any(|instruction| matches!(instruction, Task(..) | Actor(..) | Call(..)))
    }

    pub fn first_unseeded(&self) -> Option<usize> {
        self.body.iter().position(|instruction| matches!(instruction, Instruction::Unseeded))
    }

    pub fn yields(&self) -> u32 {
        self.body.iter().filter(|instruction| matches!(instruction, Instruction::Yield { .. })).count() as u32
    }

    pub fn lies(&self) -> bool {
        self.deterministic && self.is_unseeded()
    }
}

impl FunctionId {
    pub fn with(self, needs: &[Slot], refs: &[Slot]) -> Invocation {
        Invocation { function: self, needs: needs.to_vec(), refs: refs.to_vec() }
    }
}

impl Library {
    pub fn has_liar(&self) -> bool {
        self.functions.iter().any(Function::lies)
    }

    /// Adds what `write` does, but with no claim of determinism.
    pub fn nondeterministic<T>(&mut self, write: impl FnOnce(&mut Library) -> T) -> T {
        let (first, written) = (self.functions.len(), write(self));
        self.functions[first..].iter_mut().for_each(|function| function.deterministic = false);
        written
    }

    pub fn add(&mut self, function: Function) -> FunctionId {
        self.functions.push(function);
        FunctionId(self.functions.len() - 1)
    }
}

impl std::ops::Index<FunctionId> for Library {
    type Output = Function;

    fn index(&self, id: FunctionId) -> &Function {
        &self.functions[id.0]
    }
}
