//! Checks a request against its shard's state, before anything of it is logged.
//!
//! The tables assert that their records make sense, and a record is for ever. So whatever a client could get wrong is
//! turned away here, at the cost of that client's session alone.

use upwell_protocol::session::{Op, Request};
use upwell_protocol::{Invalid, Kind, SessionId, Spec, require};
use upwell_store::tables::{Progress, StepId, Tables};

use super::reads::{ReadId, Reads};
use crate::shard::execution::Executor;

pub(super) fn check(
    tables: &Tables,
    executor: &mut Executor,
    reads: &Reads,
    session: SessionId,
    request: &Request,
) -> Result<(), Invalid> {
    let id = executor.attempt(session, request.within).map(|attempt| attempt.step);
    let step = id.and_then(|id| tables.step(id));
    let is_constructor = step.is_some_and(|step| matches!(step.spec.kind, Kind::Actor(..)));
    let early_checkpoint = Invalid::Other("a checkpoint follows the results that it covers");
    match &request.op {
        Op::Submit { spec, .. } => check_is_new(tables, spec),
        Op::Put { id, .. } => require(!tables.objects().contains(id.result(0)), Invalid::ReusedId(*id)),
        Op::Finish(finish) if let Some(step) = step.filter(|step| step.progress == Progress::Open) => {
            let is_out_of_turn = |id: StepId| {
                tables.work_item(id.work_item).is_some_and(|work_item| {
                    (work_item.indices().start..id.index).any(|index| work_item.is_open(index))
                })
            };
            require(finish.checkpoint.is_none() || !id.is_some_and(is_out_of_turn), early_checkpoint)?;
            let count = finish.results.len();
            require(is_constructor || count == step.spec.returns as usize, Invalid::ResultCount(count))
        }
        Op::Checkpoint { state: Some(_), .. } => require(
            !executor.host_on(session).is_some_and(|instance| instance.is_amid_checkpointed_step()),
            early_checkpoint,
        ),
        Op::Withdraw => require(!is_constructor, Invalid::Other("a constructor cannot be cancelled")),
        Op::Get(_) | Op::Wait { .. } | Op::AwaitRoom { .. } => {
            let is_open = reads.is_open(ReadId { session, number: request.number });
            require(!is_open, Invalid::Other("a read with that number is open"))
        }
        Op::Yield(_) if let Some(step) = step => {
            require(step.spec.stream().is_some(), Invalid::Other("this step has no stream"))
        }
        _ => Ok(()),
    }
}

fn check_is_new(tables: &Tables, spec: &Spec) -> Result<(), Invalid> {
    let exists = tables.is_under_way(spec.id) || spec.creates().any(|id| tables.objects().contains(id));
    require(!exists, Invalid::ReusedId(spec.id))
}
