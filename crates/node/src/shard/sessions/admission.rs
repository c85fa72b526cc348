//! Checks a request against its shard's state, before anything of it is logged.
//!
//! The tables assert that their records make sense, and a record is for ever. So whatever a client could get wrong is
//! turned away here, at the cost of that client's session alone.

use upwell_protocol::session::{Op, Request, Stage};
use upwell_protocol::{Invalid, Kind, SessionId, Spec, require};
use upwell_store::tables::{Progress, Tables};

use crate::shard::execution::Executor;

pub(super) fn check(
    tables: &Tables,
    executor: &mut Executor,
    session: SessionId,
    request: &Request,
) -> Result<(), Invalid> {
    let step = executor.attempt(session, request.within).and_then(|attempt| tables.step(attempt.step));
    match &request.op {
        Op::Submit { spec, child, .. } => {
            let has_begun = child.is_some_and(|child| child.stage == Stage::Begun);
            let is_on_actor = executor.actor_on(session).is_some();
            require(!has_begun || !is_on_actor, Invalid::Other("an actor runs no tasks"))?;
            check_is_new(tables, spec)
        }
        Op::Direct { spec, .. } => check_is_new(tables, spec),
        Op::Put { id, .. } => require(!tables.objects().contains(id.result(0)), Invalid::ReusedId(*id)),
        Op::Finish(finish) if let Some(step) = step.filter(|step| step.progress == Progress::Open) => {
            let is_constructor = matches!(step.spec.kind, Kind::Actor(..));
            let count = finish.results.len();
            require(is_constructor || count == step.spec.returns as usize, Invalid::ResultCount(count))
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
