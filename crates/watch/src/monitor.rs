//! Keeps up with a cluster, a round at a time. A round asks a fixed number of nodes, so a large cluster's take turns.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use upwell_protocol::jobs::{JobQuery, Listing};
use upwell_protocol::metrics::Reading;
use upwell_protocol::watch::{Histogram, Observation, Query, State};
use upwell_protocol::{NodeId, Outage, Peer, View};

use crate::congestion;
use crate::history::{ErrorRow, Event, History, PrintRow};
use crate::line::{Error, Line, NODES_PER_S, Sighting, unix_s};
use crate::listing::{NodeRow, SpanRow, WorkRow, spans_of};
use crate::programs::{ProgramRow, Programs};
use crate::user_metrics::{self, MetricRow};

const POINTS: usize = 600;
/// The stream of tasks comes from this many nodes, which are in every round, as the voters are.
const STREAM_NODES: usize = 4;
const STREAM_S: f64 = 3.0;
const SPANS_PER_NODE: u32 = 400;
const ROWS_PER_NODE: u32 = 32;
const ROWS_SHOWN: usize = 100;
const INCIDENTS_PER_NODE: u32 = 256;
const PRINTS_PER_NODE: u32 = 50;
const PROGRAMS_PER_NODE: u32 = 16;
const PROGRAMS_SHOWN: usize = 50;
const OUTAGES_SHOWN: usize = 5;

pub struct Monitor {
    line: Line,
    nodes: BTreeMap<NodeId, Known>,
    /// The last node to have had a turn.
    turn: Option<NodeId>,
    points: VecDeque<Point>,
    spans: Vec<SpanRow>,
    history: History,
    programs: Programs,
    /// What each node last said of these.
    submitted: BTreeMap<NodeId, Listing>,
    readings: BTreeMap<NodeId, Vec<Reading>>,
}

struct Known {
    latest: Observation,
    /// Between its last two answers.
    rates: Option<Rates>,
}

#[derive(Clone, Copy, Default)]
struct Rates {
    busy_cpus: f64,
    calls: f64,
    local_tasks: f64,
    foreign_tasks: f64,
}

#[derive(Clone, Serialize)]
pub struct Point {
    pub at_s: f64,
    /// Workers' processor time, and what is reserved, as shares of the living nodes' CPUs.
    pub busy: f64,
    pub reserved: f64,
    /// Tasks and calls.
    pub calls_per_s: f64,
    pub overhead_p50_ms: Option<f64>,
    pub overhead_p99_ms: Option<f64>,
    pub save_p99_ms: Option<f64>,
    /// The share of tasks that ran on the node that made them.
    pub local: Option<f64>,
}

#[derive(Serialize)]
pub struct Snapshot {
    pub at_s: f64,
    #[serde(rename = "jobs")]
    pub work_items: Vec<ProgramRow>,
    pub metrics: Vec<MetricRow>,
    pub prints: Vec<PrintRow>,
    pub points: Vec<Point>,
    pub nodes: Vec<NodeRow>,
    pub shards: usize,
    pub shards_short: usize,
    pub outages: Vec<String>,
    /// Set while some node's link is full.
    pub congestion: Option<String>,
    pub spans: Vec<SpanRow>,
    pub actors: Vec<WorkRow>,
    pub tasks: Vec<WorkRow>,
    pub events: Vec<Event>,
    pub errors: Vec<ErrorRow>,
}

impl Rates {
    fn between(old: &Observation, new: &Observation) -> Self {
        let seconds = new.account.now_us.saturating_sub(old.account.now_us).max(1) as f64 / 1e6;
        let rate = |count: fn(&Observation) -> u64| count(new).saturating_sub(count(old)) as f64 / seconds;
        Rates {
            busy_cpus: rate(|it| it.usage.worker_cpu_us) / 1e6,
            calls: rate(|it| it.account.totals.tasks + it.account.totals.calls),
            local_tasks: rate(|it| it.status.counts.tasks_started_where_made),
            foreign_tasks: rate(|it| it.status.counts.tasks_started_for_others),
        }
    }
}

/// Who is asked in one round: the regulars, and then as many others as fit, going on after `turn`.
fn roll(living: &[Peer], is_regular: impl Fn(&Peer) -> bool, turn: &mut Option<NodeId>) -> Vec<Peer> {
    let (before, after) = living.split_at(living.partition_point(|peer| Some(peer.node) <= *turn));
    let others = after.iter().chain(before).filter(|peer| !is_regular(peer));
    let round: Vec<_> =
        living.iter().filter(|peer| is_regular(peer)).chain(others).take(NODES_PER_S).copied().collect();
    *turn = round.last().map(|peer| peer.node);
    round
}

impl Monitor {
    pub fn new(line: Line) -> Self {
        let (nodes, turn, points, spans, history, programs, submitted, readings) = Default::default();
        Monitor { line, nodes, turn, points, spans, history, programs, submitted, readings }
    }

    /// Call it about once a second. Rates appear with the second call.
    pub fn refresh(&mut self) -> Result<Snapshot, Error> {
        let view = self.line.view()?;
        let living: Vec<_> = view.members.values().filter(|it| it.alive).map(|it| it.info.peer).collect();
        self.nodes.retain(|id, it| view.living(*id).is_some_and(|info| info.peer.incarnation == it.latest.incarnation));
        let working = living.iter().filter(|peer| view.living(peer.node).is_some_and(|info| info.takes_work()));
        let streaming: Vec<_> = working.take(STREAM_NODES).collect();
        let round = roll(&living, |peer| streaming.contains(&peer) || view.voters.contains(&peer.node), &mut self.turn);
        let sightings = self.line.ask(&round, |peer| Query {
            since_us: self.nodes.get(&peer.node).map_or(0, |known| known.latest.account.now_us),
            spans: if streaming.contains(&peer) { SPANS_PER_NODE } else { 0 },
            incidents: INCIDENTS_PER_NODE,
            errors: u32::MAX,
            prints: PRINTS_PER_NODE,
            programs: if self.nodes.contains_key(&peer.node) { PROGRAMS_PER_NODE } else { PROGRAMS_SHOWN as u32 },
            tasks: ROWS_PER_NODE,
            actors: ROWS_PER_NODE,
            ..Query::default()
        });
        let heard =
            Vec::from_iter(round.iter().copied().filter(|peer| sightings.iter().any(|it| it.node() == peer.node)));
        self.submitted.extend(self.line.ask_of_jobs(&heard, &JobQuery::List));
        self.readings.extend(self.line.ask_of_jobs(&heard, &JobQuery::Metrics));
        self.submitted.retain(|node, _| view.living(*node).is_some());
        self.readings.retain(|node, _| view.living(*node).is_some());
        // What a silent node last said would pass for the present.
        let is_silent = |peer: &&Peer| sightings.iter().all(|it| it.node() != peer.node);
        for peer in round.iter().filter(is_silent) {
            self.nodes.entry(peer.node).and_modify(|known| known.rates = None);
        }
        let (mut overhead, mut saves) = Default::default();
        // A life that the view does not show yet would be forgotten, and then tell its history twice.
        let is_current = |it: &Sighting| round.iter().any(|peer| peer.incarnation == it.seen.incarnation);
        sightings.into_iter().filter(is_current).for_each(|it| self.hear(it, &mut overhead, &mut saves));

        let nodes = self.node_rows(&view);
        self.points.extend(self.point(&nodes, &overhead, &saves));
        self.points.drain(..self.points.len().saturating_sub(POINTS));
        self.spans.retain(|span| span.end_s > unix_s() - STREAM_S);
        Ok(self.snapshot(&view, nodes))
    }

    fn hear(&mut self, sighting: Sighting, overhead: &mut Histogram, saves: &mut Histogram) {
        self.history.hear(&sighting);
        self.programs.hear(&sighting);
        self.spans.extend(spans_of(&sighting));
        let (node, mut latest) = (sighting.node(), sighting.seen);
        let rates = self.nodes.get(&node).map(|Known { latest: old, .. }| {
            overhead.add(&latest.account.totals.overhead.since(&old.account.totals.overhead));
            saves.add(&latest.account.totals.saves.since(&old.account.totals.saves));
            Rates::between(old, &latest)
        });
        (latest.account.spans, latest.account.incidents, latest.account.errors) = Default::default();
        (latest.account.prints, latest.account.programs) = Default::default();
        self.nodes.insert(node, Known { latest, rates });
    }

    fn node_rows(&self, view: &View) -> Vec<NodeRow> {
        let rows = view.listed_members().map(|member| {
            let known = self.nodes.get(&member.info.peer.node);
            let rates = known.and_then(|known| known.rates);
            let row = NodeRow::new(member, view, known.map(|known| &known.latest));
            // Nothing confines workers to the CPUs that their node offers, if the machine has more.
            let (busy_cpus, extra_cores) =
                rates.map(|it| (it.busy_cpus.min(row.cpus), (it.busy_cpus - row.cpus).max(0.0))).unzip();
            NodeRow { busy_cpus, extra_cores, calls_per_s: rates.map(|it| it.calls), ..row }
        });
        rows.collect()
    }

    /// Nodes whose rates are not known yet are taken to be like the others.
    fn point(&self, nodes: &[NodeRow], overhead: &Histogram, saves: &Histogram) -> Option<Point> {
        let measured = || nodes.iter().filter(|node| node.busy_cpus.is_some());
        let cpus: f64 = measured().map(|node| node.cpus).sum();
        let all_cpus: f64 = nodes.iter().filter(|node| node.state != "down").map(|node| node.cpus).sum();
        let sum = |rate: fn(Rates) -> f64| self.nodes.values().filter_map(|it| it.rates).map(rate).sum::<f64>();
        let (local, foreign) = (sum(|it| it.local_tasks), sum(|it| it.foreign_tasks));
        let ms = |histogram: &Histogram, share| histogram.quantile_us(share).map(|us| us / 1e3);
        (cpus > 0.0).then(|| Point {
            at_s: unix_s(),
            busy: nodes.iter().filter_map(|node| node.busy_cpus).sum::<f64>() / cpus,
            reserved: measured().map(|node| node.reserved_cpus).sum::<f64>() / cpus,
            calls_per_s: sum(|it| it.calls) * all_cpus / cpus,
            overhead_p50_ms: ms(overhead, 0.5),
            overhead_p99_ms: ms(overhead, 0.99),
            save_p99_ms: ms(saves, 0.99),
            local: (local + foreign > 0.0).then(|| local / (local + foreign)),
        })
    }

    fn snapshot(&self, view: &View, nodes: Vec<NodeRow>) -> Snapshot {
        let work_items = self
            .nodes
            .iter()
            .flat_map(|(node, it)| it.latest.account.work_items.iter().map(move |work_item| (*node, work_item)));
        let (mut actors, mut tasks): (Vec<_>, Vec<_>) = work_items.partition(|(_, work_item)| work_item.id.is_actor());
        actors.sort_by_key(|(_, work_item)| {
            (std::cmp::Reverse(work_item.stats.as_ref().map(|it| it.restarts)), work_item.id)
        });
        // Those that are waiting come first, and of each caller's the oldest.
        tasks.sort_by_key(|(_, work_item)| (matches!(work_item.state, State::Running { .. }), work_item.id));
        let rows = |work_items: Vec<_>| {
            work_items
                .into_iter()
                .take(ROWS_SHOWN)
                .map(|(node, work_item)| WorkRow::new(work_item, node, view))
                .collect()
        };
        let outages = view.shards.keys().filter_map(|shard| Outage::of(view, *shard));
        let mut work_items = self.programs.rows(
            self.nodes.values().map(|known| &known.latest.account),
            self.submitted.values().flat_map(|listing| &listing.jobs),
        );
        let mut metrics = user_metrics::rows(self.readings.iter().map(|(node, readings)| (*node, &readings[..])));
        metrics.retain(|row| work_items.iter().take(PROGRAMS_SHOWN).any(|job| job.driver == row.driver));
        work_items.truncate(PROGRAMS_SHOWN);
        Snapshot {
            at_s: unix_s(),
            work_items,
            metrics,
            prints: self.history.prints.clone(),
            points: self.points.iter().cloned().collect(),
            nodes,
            shards: view.shards.len(),
            shards_short: view.shards.keys().filter(|shard| !view.has_all_copies(**shard)).count(),
            outages: outages.take(OUTAGES_SHOWN).map(|outage| outage.to_string()).collect(),
            congestion: congestion::describe(self.nodes.iter().map(|(node, it)| (*node, &it.latest.account.transfers))),
            spans: self.spans.clone(),
            actors: rows(actors),
            tasks: rows(tasks),
            events: self.history.events.clone(),
            errors: self.history.errors(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use upwell_protocol::Incarnation;

    use super::*;

    #[test]
    fn two_thousand_nodes_take_turns_in_rounds_of_a_fixed_size() {
        let peer = |id| Peer { node: NodeId(id), incarnation: Incarnation(0), address: ([127, 0, 0, 1], 1).into() };
        let (living, mut turn, mut asked) = ((0..2_000).map(peer).collect::<Vec<_>>(), None, BTreeSet::new());
        for _ in 0..37 {
            let round = roll(&living, |peer| peer.node.0 % 250 == 0, &mut turn);
            assert_eq!(round.len(), NODES_PER_S);
            assert!(round.contains(&peer(1_750)));
            asked.extend(round);
        }
        assert_eq!(asked.len(), living.len());
    }
}
