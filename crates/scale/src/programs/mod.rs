//! What drivers and workers run.
//!
//! Each caller can work out what it must be told, so every answer is checked where it is read, and no judge has to
//! remember anything. An actor mixes each call into its state, so a call that is lost, repeated or out of order spoils
//! every later reply.

pub mod aging;
pub mod chains;
pub mod learning;
pub mod sharing;
pub mod training;

use std::future::ready;
use std::ops::Range;
use std::pin::Pin;

use serde::{Deserialize, Serialize};
use upwell_protocol::{Duration, ObjectId};
use upwell_sim::mix;

use self::chains::Chain;
use self::learning::{FRAGMENT_BYTES, REPLAY_SHARD_BYTES};
use self::sharing::InputStream;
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
    Batch { is_shuffled: bool },
    Section(Range<usize>),
    Train { machine: usize, version: u64 },
    Learner,
    Herald,
    Offer,
    Learn,
    Announce,
    ReplayShard,
    Deposit,
    Sample,
    Rollout(Episode),
    HandDown(InputStream),
    Source(Round),
    Forge(Chain),
    Link { chain: Chain, depth: u32 },
}

pub enum Role {
    Task { cores: u32 },
    Actor { name: Option<&'static str>, cores: u32 },
}

/// What a function is given besides its arguments.
pub struct Inputs {
    /// The last of the values that it needs, if it needs any.
    pub value: Datum,
    /// The refs and actors among its arguments.
    pub refs: Vec<ObjectId>,
    /// Of the actor, for a method.
    pub state: Datum,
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
            Function::Batch { is_shuffled: false } => "batch",
            Function::Batch { is_shuffled: true } => "shuffled_batch",
            Function::Learner | Function::Herald => "Herald",
            Function::Section(_) => "section",
            Function::Train { .. } => "train",
            Function::Offer => "offer",
            Function::Learn => "learn",
            Function::Announce => "announce",
            Function::ReplayShard => "ReplayShard",
            Function::Deposit => "add",
            Function::Sample => "sample",
            Function::Rollout(_) => "rollout",
            Function::Source(_) => "source",
            Function::HandDown(_) => "hand_down",
            Function::Forge(_) => "forge",
            Function::Link { .. } => "link",
        }
    }

    pub fn role(&self) -> Role {
        match self {
            Function::Simulator { .. } => Role::Actor { name: None, cores: 1 },
            Function::Learner | Function::Herald | Function::ReplayShard => Role::Actor { name: None, cores: 0 },
            Function::Registered => Role::Actor { name: Some(sharing::NAME), cores: 1 },
            Function::Rollout(_) | Function::Source(_) | Function::Section(_) | Function::Train { .. } => {
                Role::Task { cores: 0 }
            }
            _ => Role::Task { cores: 1 },
        }
    }

    pub fn code_bytes(&self) -> u64 {
        if matches!(self, Function::ChoreWithLargeCode { .. }) { LARGE_CODE_BYTES } else { CODE_BYTES }
    }

    pub fn is_deterministic(&self, work: &Work) -> bool {
        match self {
            Function::Link { .. } => true,
            Function::Batch { is_shuffled: true } => false,
            _ => !work.undeclared,
        }
    }

    /// For a task that only computes from its arguments: for how many microseconds, and with what result.
    pub fn computation(&self, work: &Work) -> Option<(u32, u64)> {
        match *self {
            Function::Chore { token } | Function::ChoreWithLargeCode { token } => Some((work.task_us, chore(token))),
            Function::Reward { observation } => Some((REWARD_US, chore(observation))),
            _ => None,
        }
    }

    pub fn start(self, port: Port, Inputs { value, refs, state, machine, work }: Inputs) -> Program {
        match self {
            Function::Simulator { seed } => Box::pin(ready(Datum { size_bytes: work.state_bytes, ..seed.into() })),
            Function::Registered => Box::pin(ready(Datum { size_bytes: work.state_bytes, ..Datum::default() })),
            Function::Step { action, length_us } => Box::pin(compute(port, length_us, mix(state.word, action))),
            Function::Chore { .. } | Function::ChoreWithLargeCode { .. } | Function::Reward { .. } => {
                let (length_us, result) = self.computation(&work).expect("these only compute");
                Box::pin(compute(port, length_us, result))
            }
            Function::Batch { .. } => Box::pin(assemble(port, value.word)),
            Function::Section(machines) => Box::pin(learning::start_section(port, machines, refs)),
            Function::Train { machine, version } => Box::pin(training::train(port, machine, work, version, refs)),
            Function::Learner => Box::pin(learning::publish(port, 0)),
            Function::Learn => Box::pin(learning::publish(port, state.word + 1)),
            Function::Herald | Function::Announce => Box::pin(ready(value)),
            Function::Offer => Box::pin(ready(state)),
            Function::ReplayShard => Box::pin(ready(Datum { size_bytes: REPLAY_SHARD_BYTES, ..Datum::default() })),
            Function::Deposit => Box::pin(ready(value.word.into())),
            Function::Sample => Box::pin(ready(Datum { size_bytes: FRAGMENT_BYTES, ..state })),
            Function::Rollout(episode) => Box::pin(episode.play(port, refs, value.word, work)),
            Function::Source(round) => Box::pin(round.play(port, machine, work)),
            Function::HandDown(input_stream) => Box::pin(input_stream.visit(port, refs[0])),
            Function::Forge(chain) => Box::pin(chain.forge(port)),
            Function::Link { chain, depth } => Box::pin(chain.link(port, depth, value.word)),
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
