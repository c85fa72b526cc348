//! Clients that say anything that can be encoded. Most of it is then mended just enough to get past the first checks.

use std::sync::Arc;

use upwell_node::Input;
use upwell_protocol::session::{Op, Request};
use upwell_protocol::{Body, CallerId, Demand, Kind, Resources, SessionId, Spec, TaskId, Value};

use super::cluster::Cluster;
use super::draws::Draws;
use crate::generate::generate;

const MAX_RESULTS: u32 = 4;

pub fn arrive(cluster: &mut Cluster, node: usize, draws: &mut Draws) {
    let (session, resume) = (cluster.open_session(node), generate(draws).unwrap_or_default());
    cluster.tell(node, Input::DriverArrived { session, resume });
}

pub fn leave(cluster: &mut Cluster, draws: &mut Draws) {
    if let Some((session, client)) = pick_client(cluster, draws).and_then(|it| cluster.clients.remove_entry(&it)) {
        cluster.tell(client.node, Input::Closed { session, for_good: draws.below(2) == 0 });
    }
}

/// Mostly a worker that has something to do, if there is one.
fn pick_client(cluster: &Cluster, draws: &mut Draws) -> Option<SessionId> {
    let is_any = draws.below(3) == 0 || cluster.clients.values().all(|client| client.steps.is_empty());
    let sessions = cluster.clients.iter().filter(|(_, client)| is_any || !client.steps.is_empty());
    let sessions: Vec<_> = sessions.map(|(session, _)| *session).collect();
    sessions.get(draws.below(sessions.len())).copied()
}

pub fn send(cluster: &mut Cluster, draws: &mut Draws) {
    let Some(session) = pick_client(cluster, draws) else { return };
    let client = cluster.clients.get_mut(&session).expect("it was just picked");
    let Some(caller) = client.caller else { return };
    if !draws.callers.contains(&caller) {
        draws.callers.push(caller);
    }
    let Ok(mut request) = generate::<Request>(draws) else { return };
    client.requests = client.requests.wrapping_add(1);
    let (node, id) = (client.node, TaskId { caller, position: client.requests });
    if !draws.rarely() {
        let index = if draws.rarely() { draws.below(client.steps.len()) } else { 0 };
        let step = client.steps.get(index).cloned();
        (request.number, request.within) = (client.requests, step.as_ref().map(|step| step.id).or(request.within));
        if step.is_some() && matches!(request.op, Op::Finish(_) | Op::Withdraw) {
            client.steps.remove(index);
        }
        mend(&mut request.op, id, step.as_deref(), draws);
    }
    for (value, position) in values_of(&mut request.op).zip(id.position << 32..) {
        if let Body::Blob(blob) = &mut value.body
            && !draws.rarely()
        {
            (blob.id, blob.rebuild_us) = (TaskId { caller, position }.blob(), 0);
            cluster.tell(node, Input::BlobStored(blob.id, blob.size_bytes));
        }
    }
    cluster.request(session, request);
}

fn mend(op: &mut Op, fresh: TaskId, step: Option<&Spec>, draws: &mut Draws) {
    match op {
        Op::Submit { spec, .. } => mend_spec(Arc::make_mut(spec), fresh, draws),
        Op::Put { id, .. } => {
            *id = fresh;
            draws.objects.push(fresh.result(0));
        }
        Op::Finish(finish) => {
            finish.results.resize(step.map_or(0, |step| step.returns.min(MAX_RESULTS) as usize), Value::done())
        }
        Op::Yield(_) if step.is_some_and(|step| step.stream().is_none()) => *op = Op::Flush,
        // What a rollout does after each call.
        Op::Get(objects) if objects.is_empty() => objects.extend(draws.objects.last().filter(|id| id.is_value())),
        Op::Get(objects) | Op::Wait { objects, .. } => objects.retain(|id| id.is_value()),
        _ => {}
    }
}

fn mend_spec(spec: &mut Spec, id: TaskId, draws: &mut Draws) {
    spec.id = id;
    spec.needs.retain(|need| need.is_value());
    if draws.below(3) > 0 {
        make_plain(spec, id.caller, draws);
    }
    let is_step = matches!(spec.kind, Kind::Task(_) | Kind::Call(_));
    if let Some(extra_options) = &mut spec.extra_options {
        (extra_options.is_void, extra_options.stream) = (false, extra_options.stream.filter(|_| is_step));
    }
    spec.returns = match &spec.kind {
        Kind::Actor(_, options) => options.name.is_some().into(),
        _ if is_step && spec.stream().is_none() => [1, 1, 0, 2][draws.below(4)],
        _ => 1,
    };
    draws.objects.extend(spec.creates());
}

pub fn plain_demand(cpus: u32) -> Demand {
    Demand { resources: Resources::cpus(cpus), max_retries: 1, ..Demand::default() }
}

/// Deterministic, and with no constraints, as the fast paths require.
fn make_plain(spec: &mut Spec, driver: CallerId, draws: &mut Draws) {
    (spec.deterministic, spec.extra_options, spec.driver) = (true, None, driver);
    let demand = plain_demand(draws.below(2) as u32);
    let actors: Vec<_> = draws.objects.iter().filter_map(|id| id.as_actor()).collect();
    match &mut spec.kind {
        Kind::Task(asked) => *asked = demand,
        Kind::Actor(asked, options) => (*asked, options.group) = (demand, None),
        Kind::Call(actor) => *actor = draws.pick(&actors).unwrap_or(*actor),
        _ => {}
    }
}

fn values_of(op: &mut Op) -> impl Iterator<Item = &mut Value> {
    let (values, last) = match op {
        Op::Finish(finish) => (&mut finish.results[..], finish.checkpoint.as_mut()),
        Op::Put { value, .. } => (&mut [][..], Some(value)),
        Op::OutputSnapshot(output_snapshot) => (&mut [][..], Some(&mut output_snapshot.state)),
        Op::Yield(yielded) => (&mut [][..], yielded.item.as_mut()),
        Op::Checkpoint { state, .. } => (&mut [][..], state.as_mut()),
        Op::EndCheckpoint(Some(capture)) => {
            (std::slice::from_mut(&mut capture.state), capture.base.as_mut().map(|(_, value)| value))
        }
        _ => (&mut [][..], None),
    };
    values.iter_mut().chain(last)
}
