//! Well-behaved beginnings that lead to the fast paths, which random requests would never find.

use std::sync::Arc;

use upwell_node::Input;
use upwell_protocol::session::{Finish, Op, PutKind, Request};
use upwell_protocol::{Digest, Duration, ExtraOptions, Flow, Kind, SessionId, Spec, TaskId, Value};

use super::cluster::Cluster;
use super::draws::Draws;
use super::requests::plain_demand;
use crate::generate::generate;

const BURST_TASKS: usize = 12;

struct Scene<'a, 'b> {
    cluster: &'a mut Cluster,
    draws: &'a mut Draws<'b>,
}

/// Plays one from the start, with a new driver, as far as the state of the cluster lets it.
pub fn play(cluster: &mut Cluster, node: usize, draws: &mut Draws) -> Option<()> {
    let driver = cluster.open_session(node);
    cluster.tell(node, Input::DriverArrived { session: driver, resume: None });
    cluster.pass(Duration::ZERO);
    let (kind, length) = (draws.below(4), draws.below(6));
    let mut scene = Scene { cluster, draws };
    let id = scene.next_id(driver)?;
    scene.send(
        driver,
        None,
        Op::Put { id, value: Value::inline("code"), digest: Digest::default(), kind: PutKind::Code },
    )?;
    let task = Spec { kind: Kind::Task(plain_demand(1)), needs: vec![id.result(0)], ..deterministic()? };
    match kind {
        0 => scene.burst(driver, &task, length),
        1 => {
            let extra_options =
                ExtraOptions { stream: Some([Flow::Free, Flow::Paced][length % 2]), ..ExtraOptions::default() };
            scene.submit(driver, None, Spec { extra_options: Some(extra_options.into()), ..task }).map(drop)
        }
        _ => scene.rollout(driver, task, length),
    }
}

fn deterministic() -> Option<Spec> {
    Some(Spec { deterministic: true, returns: 1, ..generate(&mut Draws::new(&[])).ok()? })
}

impl Scene<'_, '_> {
    /// Brief tasks of one function, which come to be bundled.
    fn burst(&mut self, driver: SessionId, task: &Spec, finished: usize) -> Option<()> {
        let tasks: Vec<_> = (0..BURST_TASKS).filter_map(|_| self.submit(driver, None, task.clone())).collect();
        tasks.into_iter().take(finished).try_for_each(|task| self.finish(task))
    }

    /// A task that steps an actor.
    fn rollout(&mut self, driver: SessionId, task: Spec, steps: usize) -> Option<()> {
        let class = Spec { kind: Kind::Actor(plain_demand(0), Box::default()), returns: 0, ..task.clone() };
        let actor = self.submit(driver, None, class)?.actor();
        self.finish(actor.task)?;
        let task = self.submit(driver, None, Spec { refs: vec![actor.object()], ..task })?;
        let worker = self.cluster.worker_of(task)?;
        for _ in 0..steps {
            let call = self.submit(worker, Some(task), Spec { kind: Kind::Call(actor), ..deterministic()? })?;
            self.send(worker, Some(task), Op::Get(vec![call.result(0)]))?;
            self.finish(call)?;
        }
        Some(())
    }

    fn next_id(&self, session: SessionId) -> Option<TaskId> {
        let client = self.cluster.clients.get(&session)?;
        Some(TaskId { caller: client.caller?, position: client.requests.wrapping_add(1) })
    }

    fn submit(&mut self, session: SessionId, within: Option<TaskId>, spec: Spec) -> Option<TaskId> {
        let (id, digest) = (self.next_id(session)?, Digest::default());
        let spec = Arc::new(Spec { id, driver: id.caller, ..spec });
        self.draws.objects.extend(spec.creates());
        let op = Op::Submit { spec, digest, site: None };
        self.send(session, within, op).map(|()| id)
    }

    fn finish(&mut self, step: TaskId) -> Option<()> {
        let worker = self.cluster.worker_of(step)?;
        self.cluster.clients.get_mut(&worker)?.steps.retain(|spec| spec.id != step);
        let finish = Finish { results: vec![Value::done()], took_us: 1, ..generate(&mut Draws::new(&[])).ok()? };
        self.send(worker, Some(step), Op::Finish(finish))
    }

    fn send(&mut self, session: SessionId, within: Option<TaskId>, op: Op) -> Option<()> {
        let client = self.cluster.clients.get_mut(&session)?;
        client.requests = client.requests.wrapping_add(1);
        let request = Request { number: client.requests, within, confirm: true, op };
        self.cluster.request(session, request);
        self.cluster.pass(Duration::ZERO);
        Some(())
    }
}
