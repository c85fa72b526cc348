//! Rows of nodes, jobs, actors, tasks and spans. Their fields are what `--json` prints.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use upwell_link::Address;
use upwell_protocol::jobs::JobQuery;
use upwell_protocol::metrics::Reading;
use upwell_protocol::watch::{MAX_LISTED, Observation, Origin, Query, State, WorkItemReport};
use upwell_protocol::{CallerId, Duty, Member, NodeId, Peer, UNIT, View};

use crate::line::{Error, Line, NODES_PER_S, Sighting};
use crate::programs::{ProgramRow, Programs};
use crate::user_metrics::{self, MetricRow};
use crate::{jobs, words};

/// The class of the actor that runs a submitted script.
pub const SCRIPT_CLASS: &str = "SubmittedScript";
pub const SCRIPT_METHOD: &str = "run_submitted_script";

/// With what it may lack.
#[derive(Serialize)]
pub struct Listed<T> {
    pub rows: Vec<T>,
    /// The nodes that have not answered, or whose shards have not.
    pub silent: BTreeSet<String>,
    /// Those that have listed as many as they can.
    pub crowded: BTreeSet<String>,
}

impl<T> Listed<T> {
    pub fn new(rows: Vec<T>, silent: impl IntoIterator<Item = NodeId>) -> Self {
        Listed { rows, silent: silent.into_iter().map(|it| it.to_string()).collect(), crowded: BTreeSet::new() }
    }
}

impl Listed<WorkRow> {
    fn add(&mut self, sighting: &Sighting, view: &View) {
        let work_items = &sighting.seen.account.work_items;
        self.crowded.extend((work_items.len() >= MAX_LISTED).then(|| sighting.node().to_string()));
        self.rows.extend(work_items.iter().map(|work_item| WorkRow::new(work_item, sighting.node(), view)));
    }
}

fn unheard(asked: &[Peer], heard: impl Iterator<Item = NodeId>) -> impl Iterator<Item = NodeId> {
    let heard = BTreeSet::from_iter(heard);
    asked.iter().map(|peer| peer.node).filter(move |node| !heard.contains(node))
}

#[derive(Clone, Default, Serialize)]
pub struct NodeRow {
    pub id: String,
    pub machine: String,
    pub state: &'static str,
    pub cpus: f64,
    pub reserved_cpus: f64,
    pub gpus: f64,
    pub reserved_gpus: f64,
    pub is_spot: bool,
    pub memory_used_bytes: u64,
    pub memory_bytes: u64,
    pub disk_free_bytes: Option<u64>,
    pub disk_is_full: bool,
    pub running: u32,
    pub queued: u32,
    pub actors: u32,
    pub objects: u64,
    pub blob_bytes: u64,
    pub store_bytes: u64,
    /// In-sync copies of its shard.
    pub copies: usize,
    /// These three take two answers to know. What workers use beyond `cpus` is in `extra_cores`.
    pub busy_cpus: Option<f64>,
    pub extra_cores: Option<f64>,
    pub calls_per_s: Option<f64>,
}

#[derive(Clone, Serialize)]
pub struct WorkRow {
    pub id: String,
    pub label: String,
    pub node: String,
    pub driver: String,
    pub state: &'static str,
    pub why: String,
    pub has_savepoint: bool,
    pub is_call: bool,
    #[serde(flatten)]
    pub actor: Option<ActorColumns>,
}

#[derive(Clone, Serialize)]
pub struct ActorColumns {
    pub name: Option<String>,
    pub restarts: u32,
    pub checkpoint_age_us: Option<u64>,
    pub replay_steps: u64,
    pub replay_us: u64,
    pub kept_bytes: u64,
    pub restores_from: Origin,
}

#[derive(Serialize)]
pub struct JobRow {
    pub id: String,
    /// A "script" that was submitted, a "driver" that is connected, or a "past" driver or script.
    pub kind: &'static str,
    pub node: Option<String>,
    #[serde(flatten)]
    pub program: Option<ProgramRow>,
}

#[derive(Serialize)]
pub struct NamedMetricRow {
    /// Its name, if it was submitted.
    pub job: Option<String>,
    #[serde(flatten)]
    pub row: MetricRow,
}

#[derive(Clone, Serialize)]
pub struct SpanRow {
    pub id: String,
    pub function: String,
    pub node: String,
    pub worker: u32,
    pub end_s: f64,
    pub took_us: u32,
}

impl NodeRow {
    pub fn new(member: &Member, view: &View, seen: Option<&Observation>) -> Self {
        let (node, cpu) = (member.info.peer.node, member.info.resources.cpu);
        let state = match seen {
            _ if !member.alive => "down",
            _ if member.duty != Duty::Working => "draining",
            _ if view.awaits_room(node) => "disk full",
            _ if view.working(node).is_none() => "joining",
            Some(_) => "ready",
            None => "unheard",
        };
        let row = NodeRow {
            id: node.to_string(),
            machine: member.info.machine.clone(),
            state,
            cpus: cpu as f64 / UNIT as f64,
            gpus: member.info.resources.gpus() as f64 / UNIT as f64,
            is_spot: member.info.is_spot(),
            copies: view.shards.get(&node.shard()).map_or(0, |it| it.in_sync().count()),
            ..NodeRow::default()
        };
        let Some(Observation { account, usage, status, .. }) = seen.filter(|_| member.alive) else { return row };
        // A task that wakes from a get takes its CPU back even if none is free.
        let reserved = |all: i64, free: i64| {
            if matches!(state, "joining" | "disk full") { 0.0 } else { (all - free.max(0)) as f64 / UNIT as f64 }
        };
        NodeRow {
            reserved_cpus: reserved(cpu, account.free.cpu),
            reserved_gpus: reserved(member.info.resources.gpus(), account.free.gpus()),
            memory_used_bytes: usage.memory_used_bytes,
            memory_bytes: usage.memory_bytes,
            disk_free_bytes: status.disk.map(|disk| disk.free_bytes),
            disk_is_full: status.disk.is_some_and(|disk| disk.is_full()),
            running: account.running,
            queued: account.queued,
            actors: account.actor_count,
            objects: status.counts.objects,
            blob_bytes: usage.blob_bytes,
            store_bytes: usage.store_bytes,
            ..row
        }
    }
}

impl WorkRow {
    pub fn new(work_item: &WorkItemReport, node: NodeId, view: &View) -> Self {
        let actor = work_item.stats.as_ref().map(|stats| ActorColumns {
            name: stats.name.as_deref().map(|key| words::actor_name(key).to_owned()),
            restarts: stats.restarts,
            checkpoint_age_us: stats.checkpoint_age_us,
            replay_steps: stats.replay_steps,
            replay_us: stats.replay_us,
            kept_bytes: stats.kept_bytes,
            restores_from: stats.restores_from,
        });
        let (id, label, node, driver) =
            (work_item.id.to_string(), work_item.label.clone(), node.to_string(), work_item.driver.to_string());
        let (state, why) = (words::state(&work_item.state), words::why(work_item, view));
        WorkRow {
            id,
            label,
            node,
            driver,
            state,
            why,
            has_savepoint: work_item.has_savepoint,
            is_call: work_item.callee.is_some(),
            actor,
        }
    }
}

pub fn nodes(line: &mut Line, only: Option<NodeId>, limit: usize) -> Result<Vec<NodeRow>, Error> {
    let view = line.view()?;
    let is_wanted = |member: &&Member| only.is_none_or(|node| node == member.info.peer.node);
    let members: Vec<_> = view.listed_members().filter(is_wanted).take(limit).collect();
    let peers: Vec<_> = members.iter().filter(|member| member.alive).map(|member| member.info.peer).collect();
    let sightings = line.ask(&peers, |_| Query::default());
    let seen = |node| sightings.binary_search_by_key(&node, Sighting::node).ok().map(|i| &sightings[i].seen);
    Ok(members.iter().map(|member| NodeRow::new(member, &view, seen(member.info.peer.node))).collect())
}

/// The tasks or the actors that `query` asks for. Nodes are asked only until there are enough.
pub fn work(line: &mut Line, only: Option<NodeId>, query: &Query, limit: usize) -> Result<Listed<WorkRow>, Error> {
    let (peers, view) = (line.peers(only)?, line.view()?);
    let mut listed = Listed::new(Vec::new(), jobs::waiting_shards(&view).filter(|_| only.is_none()));
    for page in peers.chunks(NODES_PER_S) {
        let sightings = line.ask(page, |_| query.clone());
        listed.silent.extend(unheard(page, sightings.iter().map(Sighting::node)).map(|node| node.to_string()));
        sightings.iter().for_each(|sighting| listed.add(sighting, &view));
        if listed.rows.len() >= limit {
            break;
        }
    }
    listed.rows.truncate(limit);
    Ok(listed)
}

pub fn jobs(line: &mut Line, only: Option<NodeId>, limit: usize) -> Result<Listed<JobRow>, Error> {
    let (peers, (submitted, silent)) = (line.peers(only)?, jobs::list(line)?);
    let sightings = line.ask(&peers, |_| Query { actors: u32::MAX, programs: u32::MAX, ..Query::default() });
    let mut programs = Programs::default();
    sightings.iter().for_each(|sighting| programs.hear(sighting));
    // By driver: its ID, its kind and its node. A script takes the place of the driver that is waiting for it.
    let mut present = BTreeMap::new();
    for sighting in &sightings {
        let (account, node) = (&sighting.seen.account, sighting.node().to_string());
        for driver in account.drivers.iter().filter(|driver| !programs.is_upwells_own(**driver)) {
            present.entry(driver.to_string()).or_insert((driver.to_string(), "driver", Some(node.clone())));
        }
        for script in account.work_items.iter().filter(|work_item| is_script(work_item)) {
            if let State::Serving(run) = script.state {
                present.insert(script.driver.to_string(), (run.result(0).to_string(), "script", Some(node.clone())));
            }
        }
    }
    let ids: BTreeMap<_, _> = submitted.iter().map(|job| (job.driver.to_string(), job.id.to_string())).collect();
    let mut rows = Vec::new();
    for program in programs.rows(sightings.iter().map(|sighting| &sighting.seen.account), submitted.iter()) {
        let (id, kind, node) = present.remove(&program.driver).unwrap_or((program.driver.clone(), "past", None));
        let (id, kind) = match ids.get(&program.driver) {
            Some(id) => (id.clone(), if program.ended_s.is_some() { "past" } else { "script" }),
            None => (id, kind),
        };
        if only.is_none() || node.is_some() || !program.functions.is_empty() {
            rows.push(JobRow { id, kind, node, program: Some(program) });
        }
    }
    let idle = present.into_values().map(|(id, kind, node)| JobRow { id, kind, node, program: None });
    let ended = rows.partition_point(|row| row.program.as_ref().is_some_and(|it| it.ended_s.is_none()));
    rows.splice(ended..ended, idle);
    rows.truncate(limit);
    Ok(Listed::new(rows, unheard(&peers, sightings.iter().map(Sighting::node)).chain(silent)))
}

/// Whether this is the actor that runs a submitted script, or its call.
pub fn is_script(work_item: &WorkItemReport) -> bool {
    [SCRIPT_CLASS, SCRIPT_METHOD].contains(&work_item.label.as_str())
}

pub fn metrics(line: &mut Line, only: Option<NodeId>) -> Result<Listed<NamedMetricRow>, Error> {
    // A shard that does not list its jobs is not saving yet, and keeps its readings back too.
    let (peers, (submitted, silent)) = (line.peers(only)?, jobs::list(line)?);
    let readings = line.ask_of_jobs::<Vec<Reading>>(&peers, &JobQuery::Metrics);
    let names: BTreeMap<_, _> = submitted.iter().map(|job| (job.driver.to_string(), jobs::name(job))).collect();
    let rows = user_metrics::rows(readings.iter().map(|(node, readings)| (*node, &readings[..])));
    let named = |row: MetricRow| NamedMetricRow { job: names.get(&row.driver).map(|it| it.to_string()), row };
    let silent = unheard(&peers, readings.iter().map(|(node, _)| *node)).chain(silent);
    Ok(Listed::new(rows.into_iter().map(named).collect(), silent))
}

pub(crate) fn spans_of(sighting: &Sighting) -> impl Iterator<Item = SpanRow> {
    sighting.seen.account.spans.iter().rev().map(|span| SpanRow {
        id: span.task.result(0).to_string(),
        function: span.function.clone(),
        node: sighting.node().to_string(),
        worker: span.worker,
        end_s: sighting.when(span.at_us),
        took_us: span.took_us,
    })
}

/// All that nodes have sampled, as JSON. A large cluster gives fewer from each node.
pub fn spans_as_json(address: &Address) -> Result<String, Error> {
    const MAX_SPANS: u32 = 200_000;
    let query = |nodes: usize| Query { spans: MAX_SPANS / nodes.max(1) as u32, ..Query::default() };
    let sightings = match address {
        Address::Local(socket) => vec![Sighting::local(socket, &query(1))?],
        Address::Network { .. } => {
            let mut line = Line::open(address)?;
            let peers = line.peers(None)?;
            line.ask(&peers, |_| query(peers.len()))
        }
    };
    Ok(serde_json::json!(sightings.iter().flat_map(spans_of).collect::<Vec<_>>()).to_string())
}

/// The "jobs", "actors" or "tasks". By a node's socket it is only that node's actors or tasks.
/// With a `driver`, it is the work that a stop of that one's program would end.
pub fn as_json(address: &Address, things: &str, driver: Option<CallerId>) -> Result<String, Error> {
    let all_if = |wanted| if things == wanted { u32::MAX } else { 0 };
    let query = Query { actors: all_if("actors"), tasks: all_if("tasks"), driver, ..Query::default() };
    Ok(match address {
        Address::Local(socket) => {
            let sighting = Sighting::local(socket, &query)?;
            let view = sighting.seen.status.view.as_ref().ok_or(Error::NoView)?;
            let mut listed = Listed::new(Vec::new(), []);
            listed.add(&sighting, view);
            serde_json::json!(listed)
        }
        _ if things == "jobs" => serde_json::json!(jobs(&mut Line::open(address)?, None, usize::MAX)?),
        _ => serde_json::json!(work(&mut Line::open(address)?, None, &query, usize::MAX)?),
    }
    .to_string())
}
