//! What drivers and workers run.
//!
//! Each caller can work out what it must be told, so every answer is checked where it is read, and no judge has to
//! remember anything. An actor mixes each call into its state, so a call that is lost, repeated or out of order spoils
//! every later reply.

pub mod aging;
pub mod chains;
pub mod sharing;
pub mod training;

use std::pin::Pin;

use serde::{Deserialize, Serialize};
use upwell_protocol::{Duration, ObjectId};
use upwell_sim::mix;

use self::chains::Chain;
use self::sharing::Branch;
use self::training::{Episode, REWARD_US, Round, assemble};
use crate::client::{Datum, Port};
use crate::shape::Work;

const CODE_BYTES: u64 = 500;
const LARGE_CODE_BYTES: u64 = 1_000_000;

pub type Program = Pin<Box<dyn Future<Output = Datum> + Send>>;
/// What a driver runs.
pub type Script = Box<dyn FnOnce(Port) -> Program + Send>;

/// What a worker runs: a function with its arguments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Function {
    Simulator { seed: u64 },
    Registered,
    Step { action: u64, length_us: u32 },
    Chore { token: u64 },
    ChoreWithLargeCode { token: u64 },
    Reward { observation: u64 },
    Batch,
    Rollout(Episode),
    HandDown(Branch),
    Source(Round),
    Forge(Chain),
    Link { chain: Chain, depth: u32 },
}

pub enum Role {
    Task { cores: u32 },
    Actor { name: Option<&'static str> },
}

/// What a function is given besides its arguments.
pub struct Inputs {
    /// The last of the values that it needs, if it needs any.
    pub value: u64,
    /// The ref or the actor among its arguments.
    pub handle: Option<ObjectId>,
    /// Of the actor, for a method.
    pub state: u64,
    /// Where it runs.
    pub machine: usize,
    pub work: Work,
}

impl Function {
    pub fn label(&self) -> &'static str {
        match self {
            Function::Simulator { .. } | Function::Registered => "Simulator",
            Function::Step { .. } => "step",
            Function::Chore { .. } => "chore",
            Function::ChoreWithLargeCode { .. } => "bulky",
            Function::Reward { .. } => "reward",
            Function::Batch => "batch",
            Function::Rollout(_) => "rollout",
            Function::Source(_) => "source",
            Function::HandDown(_) => "hand_down",
            Function::Forge(_) => "forge",
            Function::Link { .. } => "link",
        }
    }

    pub fn role(&self) -> Role {
        match self {
            Function::Simulator { .. } => Role::Actor { name: None },
            Function::Registered => Role::Actor { name: Some(sharing::NAME) },
            Function::Rollout(_) | Function::Source(_) => Role::Task { cores: 0 },
            _ => Role::Task { cores: 1 },
        }
    }

    pub fn code_bytes(&self) -> u64 {
        if matches!(self, Function::ChoreWithLargeCode { .. }) { LARGE_CODE_BYTES } else { CODE_BYTES }
    }

    pub fn is_declared(&self, work: &Work) -> bool {
        !work.undeclared || matches!(self, Function::Link { .. })
    }

    /// For a task that only computes from its arguments: for how many microseconds, and with what result.
    pub fn computation(&self, work: &Work) -> Option<(u32, u64)> {
        match *self {
            Function::Chore { token } | Function::ChoreWithLargeCode { token } => Some((work.task_us, chore(token))),
            Function::Reward { observation } => Some((REWARD_US, chore(observation))),
            _ => None,
        }
    }

    pub fn start(self, port: Port, Inputs { value, handle, state, machine, work }: Inputs) -> Program {
        match self {
            Function::Simulator { seed } => Box::pin(compute(port, 0, seed)),
            Function::Registered => Box::pin(compute(port, 0, 0)),
            Function::Step { action, length_us } => Box::pin(compute(port, length_us, mix(state, action))),
            Function::Chore { .. } | Function::ChoreWithLargeCode { .. } | Function::Reward { .. } => {
                let (length_us, result) = self.computation(&work).expect("these only compute");
                Box::pin(compute(port, length_us, result))
            }
            Function::Batch => Box::pin(assemble(port, value)),
            Function::Rollout(episode) => {
                Box::pin(episode.play(port, handle.and_then(ObjectId::as_actor).expect("it is given one"), value, work))
            }
            Function::Source(round) => Box::pin(round.play(port, machine, work)),
            Function::HandDown(branch) => {
                Box::pin(branch.visit(port, handle.and_then(ObjectId::as_actor).expect("it is given one").object()))
            }
            Function::Forge(chain) => Box::pin(chain.forge(port)),
            Function::Link { chain, depth } => Box::pin(chain.link(port, depth, value)),
        }
    }
}

fn chore(token: u64) -> u64 {
    mix(token, token)
}

async fn compute(port: Port, length_us: u32, result: u64) -> Datum {
    port.compute(Duration::from_micros(length_us.into())).await;
    result.into()
}
