//! The thread beside each node that looks at the cluster, and tells the jobs' shards what follows from that.

use std::collections::BTreeMap;
use std::{thread, time::Duration};

use upwell_protocol::jobs::{Asker, JobQuery, Listing, Request, Standing};
use upwell_protocol::{CallerId, Command, NodeId, TaskId, View};

use super::Scene;
use crate::line::{self, Error, Line, NODES_PER_S, unix_s};

const PERIOD: Duration = Duration::from_secs(1);
/// Two nodes may both take themselves for the usher, so a plan must hold for this long before it is carried out.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(250);
/// A deadlock is looked for once in so many periods, and broken if it is the same twice.
const DEADLOCK_PERIODS: u64 = 5;
/// A node or a shard is waited for while it may be changing hands. After that the queue goes on without its jobs.
const SILENCE_LIMIT_MS: u64 = 15_000;
/// A parked job's actor is brought back to answer another program. If it takes longer, it may need the rest of its job.
const ANSWER_LIMIT_MS: u64 = 45_000;
/// After a longer gap between two looks, a silence may be another. A look at 2,000 nodes takes half of this.
const MAX_GAP_MS: u64 = 90_000;

/// Since when this node has seen what it waits for.
#[derive(Default)]
pub(super) struct Patience {
    silent_since_ms: Option<u64>,
    looked_at_ms: u64,
    calls: BTreeMap<TaskId, u64>,
}

impl Patience {
    /// Returns whether the scene will do for a plan.
    pub fn judge(&mut self, scene: &mut Scene) -> bool {
        let now_ms = scene.now_ms;
        if now_ms > std::mem::replace(&mut self.looked_at_ms, now_ms) + MAX_GAP_MS {
            self.silent_since_ms = None;
        }
        let awaited = scene.holdings.iter().filter_map(|(job, holding)| Some(((*job)?, holding.awaited?)));
        let earlier = std::mem::take(&mut self.calls);
        for (job, call) in awaited {
            let since_ms = *self.calls.entry(call).or_insert(earlier.get(&call).copied().unwrap_or(now_ms));
            scene.needed.extend((now_ms > since_ms + ANSWER_LIMIT_MS).then_some(job));
        }
        self.silent_since_ms = scene.silent.map(|_| self.silent_since_ms.unwrap_or(now_ms));
        self.silent_since_ms.is_none_or(|since_ms| now_ms > since_ms + SILENCE_LIMIT_MS)
    }
}

/// Runs beside a node for as long as that does. It asks only that node, unless its shards list a job that has not ended.
pub fn usher(mut line: Line, socket: &str, node: NodeId) {
    let (is_so, mut suspects) = (|query| line::ask_of_local_jobs(socket, query) == Some(true), Vec::new());
    let (mut yielding, mut patience) = (Vec::new(), Patience::default());
    for period in 1_u64.. {
        thread::sleep(PERIOD);
        if is_so(JobQuery::HasWaiting) {
            _ = carry_out_plan(&mut line, node, &mut patience);
        }
        let earlier = std::mem::take(&mut yielding);
        if is_so(JobQuery::HasLingering) {
            yielding = make_lingerers_yield(&mut line, node, &earlier).unwrap_or_default();
        }
        if period.is_multiple_of(DEADLOCK_PERIODS) {
            let earlier = std::mem::take(&mut suspects);
            if is_so(JobQuery::HasUnended) {
                suspects =
                    end_deadlock(&mut line, node, has_claims(socket), &earlier, &mut patience).unwrap_or_default();
            }
        }
    }
}

fn has_claims(socket: &str) -> bool {
    let listing = line::ask_of_local_jobs::<Listing>(socket, JobQuery::List).unwrap_or_default();
    listing.jobs.iter().any(|job| job.ending.is_none() && job.turn.is_some())
}

/// Parks those of this node's jobs that were found to be in the way `earlier` too. Returns all that are so now.
fn end_deadlock(
    line: &mut Line,
    node: NodeId,
    has_claims: bool,
    earlier: &[CallerId],
    patience: &mut Patience,
) -> Result<Vec<CallerId>, Error> {
    let (view, requests) = (line.view()?, requests(line)?);
    let mut askers = requests.iter().filter(|it| it.asker == Asker::Program).map(|it| it.driver);
    if askers.next().is_none_or(|first| !has_claims && askers.all(|it| it == first)) {
        return Ok(Vec::new());
    }
    let mut scene = Scene::of(line)?;
    let changes = if patience.judge(&mut scene) { scene.break_deadlock(&requests) } else { Vec::new() };
    for &(job, standing) in &changes {
        if earlier.contains(&job) && view.primary(job.shard).is_some_and(|peer| peer.node == node) {
            set_standing(line, &view, job, standing);
        }
    }
    Ok(changes.into_iter().map(|(job, _)| job).collect())
}

/// The same for those that have ended, and are to be parked or to go on.
fn make_lingerers_yield(
    line: &mut Line,
    node: NodeId,
    earlier: &[(CallerId, Standing)],
) -> Result<Vec<(CallerId, Standing)>, Error> {
    let (view, requests) = (line.view()?, requests(line)?);
    let mut changes = Scene::of(line)?.make_lingerers_yield(&requests);
    changes.retain(|(job, _)| view.primary(job.shard).is_some_and(|peer| peer.node == node));
    for &(job, standing) in changes.iter().filter(|change| earlier.contains(change)) {
        set_standing(line, &view, job, standing);
    }
    Ok(changes)
}

/// All that waits for room. A large cluster is asked less often.
fn requests(line: &mut Line) -> Result<Vec<Request>, Error> {
    let peers = line.peers(None)?;
    thread::sleep(PERIOD * (peers.len() / NODES_PER_S) as u32);
    let answers = line.ask_of_jobs::<Vec<Request>>(&peers, &JobQuery::Requests);
    Ok(answers.into_iter().flat_map(|(_, it)| it).collect())
}

fn set_standing(line: &mut Line, view: &View, job: CallerId, standing: Standing) -> bool {
    let command = Command::SetStanding { job, standing, at_ms: (unix_s() * 1e3) as u64 };
    line.command(view.primary(job.shard).as_slice(), command)
}

/// That is for the node which lists the first job that waits.
fn carry_out_plan(line: &mut Line, node: NodeId, patience: &mut Patience) -> Result<(), Error> {
    let view = line.view()?;
    thread::sleep(PERIOD * (view.living_nodes().count() / NODES_PER_S) as u32);
    let mut changes = || -> Result<Vec<_>, Error> {
        let mut scene = Scene::of(line)?;
        let will_do = patience.judge(&mut scene);
        let first = scene.claimants.iter().find(|it| it.standing.waits());
        let is_usher = first.and_then(|it| view.primary(it.driver.shard)).is_some_and(|peer| peer.node == node);
        Ok(if is_usher && will_do { scene.plan(None).changes } else { Vec::new() })
    };
    let earlier = changes()?;
    if earlier.is_empty() {
        return Ok(());
    }
    thread::sleep(SECOND_LOOK_AFTER);
    for (job, standing) in changes()?.into_iter().take_while(|change| earlier.contains(change)) {
        if !set_standing(line, &view, job, standing) {
            break;
        }
    }
    Ok(())
}
