use std::collections::BTreeMap;

use clap::{Parser, ValueEnum};
use serde::Serialize;
use upwell_protocol::{Duration, ObjectId, Time};
use upwell_sim::Rng;

use super::bring_to_full_load;
use crate::cluster::{Cluster, Failure};
use crate::machine::Machine;
use crate::meter::{Count, Period, Span, Spread};
use crate::programs::chains::Chain;
use crate::programs::sharing::{hoard, keep_publishing, read};
use crate::shape::{Shape, node_on};

const BASELINE: Duration = Duration::from_secs(1);
/// Lineage is cut at regular depths, so chains of one length would all have the same stretch to recompute.
const DEPTH_VARIETY: u32 = 50;
/// A simulator that has taken no step for this long is not back.
const STALL: Duration = Duration::from_millis(500);
/// Of the victims, when they are chosen for their roles, one in this many is a global scheduler.
const VICTIMS_PER_SCHEDULER: usize = 5;

/// Many machines die together at full load. Each had made some deep chains, and the ends of half are then read.
#[derive(Parser)]
pub struct Disaster {
    #[arg(long, default_value_t = 2)]
    deaths: usize,
    #[arg(long, value_enum, default_value_t = Victims::Random)]
    victims: Victims,
    /// On each victim.
    #[arg(long, default_value_t = 8)]
    chains: usize,
    /// Of each chain.
    #[arg(long, default_value_t = 5_000)]
    depth: u32,
    /// Of values that were put in each shard, and whose copies must be restored.
    #[arg(long, default_value_t = 1_000)]
    stored_mb: u64,
    /// How long to observe for.
    #[arg(long, default_value_t = 7)]
    seconds: u64,
    #[arg(long, default_value_t = 250)]
    sample_ms: u64,
    #[command(flatten)]
    shape: Shape,
}

#[derive(Clone, Copy, ValueEnum)]
enum Victims {
    Random,
    /// Neighbours, from the start of the second rack.
    Rack,
    /// Two voters, of which one is the leader, several global schedulers, and the rest at random.
    Roles,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub victims: Vec<usize>,
    pub before: Period,
    /// From the deaths on.
    pub timeline: Vec<Period>,
    /// Until a survivor's view has every victim dead, and until every shard has all of its copies again.
    pub detected_s: Option<f64>,
    pub restored_s: Option<f64>,
    /// The peak of the integral of 1 - useful rate / (rate before * share of machines that survive).
    pub work_lost_s: f64,
    /// The longest that each simulator went without a new step.
    pub stall_s: Spread,
    pub simulators_still_stalled: usize,
    pub chains_read: usize,
    /// For those that answered in time, in rising order.
    pub chains_back_s: Vec<f64>,
    pub recomputed: Recomputed,
    /// The most moves of any work item that was started.
    pub most_moves: f64,
}

#[derive(Debug, Serialize)]
pub struct Recomputed {
    pub links: usize,
    pub more_than_once: usize,
    /// Of chains that nobody read.
    pub needlessly: usize,
}

impl Disaster {
    pub fn run(&self) -> Result<Report, Failure> {
        let cluster = &mut Cluster::start(self.shape)?;
        let victims = self.choose_victims(cluster);
        let survivors: Vec<_> = (0..self.shape.nodes).filter(|machine| !victims.contains(machine)).collect();
        let stored_bytes = self.stored_mb * 1_000_000;
        (0..self.shape.nodes).for_each(|machine| cluster.launch(machine, move |port| hoard(port, stored_bytes)));
        cluster.finish_scripts()?;
        let reads = self.make_chains(cluster, &victims, &survivors)?;
        bring_to_full_load(cluster, self.shape)?;
        survivors.iter().for_each(|&machine| cluster.launch(machine, move |port| keep_publishing(port, machine)));
        let before = cluster.observe(BASELINE)?;

        let (died_at, chains_read) = (cluster.now(), reads.len());
        cluster.meters().for_each(|meter| meter.links.clear());
        victims.iter().for_each(|victim| cluster.kill(*victim));
        for (machine, (end, answer)) in survivors.iter().rev().cycle().zip(reads) {
            cluster.launch(*machine, move |port| read(port, end, answer));
        }
        let (mut timeline, mut detected_s, mut restored_s) = (Vec::new(), None, None);
        while cluster.now() - died_at < Duration::from_secs(self.seconds) {
            timeline.push(cluster.observe(Duration::from_millis(self.sample_ms))?);
            let elapsed_s = (cluster.now() - died_at).as_secs_f64();
            let is_buried = |victim: &usize| cluster.view().is_some_and(|view| view.living(node_on(*victim)).is_none());
            detected_s = detected_s.or(victims.iter().all(is_buried).then_some(elapsed_s));
            restored_s = restored_s.or(cluster.is_settled().then_some(elapsed_s));
        }
        let endings = cluster.meters().flat_map(|meter| &meter.endings);
        let mut chains_back_s: Vec<_> = endings.map(|(at, _)| (*at - died_at).as_secs_f64()).collect();
        chains_back_s.sort_by(f64::total_cmp);

        let lives = lives(cluster, self.shape.nodes * self.shape.work.actors as usize);
        let fair_rate = before.rate(Count::UsefulUs) * survivors.len() as f64 / self.shape.nodes as f64;
        Ok(Report {
            work_lost_s: work_lost_s(&timeline, fair_rate),
            stall_s: Spread::of(lives.iter().map(|life| longest_stall(life, cluster.now()).as_secs_f64()).enumerate()),
            simulators_still_stalled: lives
                .iter()
                .filter(|life| life.iter().all(|it| it.last + STALL < cluster.now()))
                .count(),
            recomputed: recomputed(cluster),
            most_moves: cluster.spread(|machine| machine.counts().most_moves as usize).most,
            victims,
            before,
            timeline,
            detected_s,
            restored_s,
            chains_read,
            chains_back_s,
        })
    }

    fn choose_victims(&self, cluster: &Cluster) -> Vec<usize> {
        let view = cluster.view().expect("the cluster has started");
        let mut victims = match self.victims {
            Victims::Random => Vec::new(),
            Victims::Rack => {
                (0..self.shape.nodes).filter(|machine| self.shape.rack_of(*machine) > 0).take(self.deaths).collect()
            }
            Victims::Roles => {
                let leader = cluster.living().find_map(Machine::leader).expect("the cluster has started");
                let other = view.voters.iter().find(|voter| **voter != leader).expect("there are several voters");
                let voters = cluster.machines_of(&[leader, *other]).into_iter();
                let schedulers = cluster.machines_of(&view.schedulers).into_iter();
                voters.chain(schedulers.take(self.deaths.div_ceil(VICTIMS_PER_SCHEDULER))).take(self.deaths).collect()
            }
        };
        let mut rng = Rng::new(self.shape.seed, "victims");
        while victims.len() < self.deaths {
            victims.extend(Some(rng.below(self.shape.nodes)).filter(|machine| !victims.contains(machine)));
        }
        victims
    }

    /// Survivors hold the ends of all chains. Returns those of the even ones, with what each must be.
    fn make_chains(
        &self,
        cluster: &mut Cluster,
        victims: &[usize],
        holders: &[usize],
    ) -> Result<Vec<(ObjectId, u64)>, Failure> {
        let homes = victims.iter().flat_map(|victim| std::iter::repeat_n(*victim, self.chains));
        let chain = |(number, machine)| Chain { number, machine, depth: self.depth + number / 2 % DEPTH_VARIETY };
        let chains: Vec<_> = (0..).zip(homes).map(chain).collect();
        chains.iter().zip(holders.iter().cycle()).for_each(|(&it, by)| cluster.launch(*by, move |port| it.make(port)));
        let ends = cluster.finish_scripts()?.into_iter().filter(|(_, end)| end.word % 2 == 0);
        Ok(ends.map(|(_, end)| (end.refs[0], chains[end.word as usize].answer())).collect())
    }
}

fn work_lost_s(timeline: &[Period], fair_rate: f64) -> f64 {
    let (mut lost_s, mut peak_s) = (0.0, 0.0);
    for period in timeline {
        lost_s += period.seconds * (1.0 - period.rate(Count::UsefulUs) / fair_rate);
        peak_s = f64::max(peak_s, lost_s);
    }
    peak_s
}

/// Each simulator's spans, in order.
fn lives(cluster: &mut Cluster, simulators: usize) -> Vec<Vec<Span>> {
    let mut lives = vec![Vec::new(); simulators];
    for (simulator, span) in cluster.meters().flat_map(|meter| &meter.spans) {
        lives[*simulator as usize].push(*span);
    }
    lives.iter_mut().for_each(|life| life.sort_by_key(|span| span.first));
    lives
}

fn longest_stall(life: &[Span], now: Time) -> Duration {
    let (mut last, mut longest) = (life.first().map(|span| span.first).unwrap_or_default(), Duration::ZERO);
    for span in life {
        (longest, last) = (longest.max(span.first - last).max(span.longest_pause), last.max(span.last));
    }
    longest.max(now - last)
}

fn recomputed(cluster: &mut Cluster) -> Recomputed {
    let mut runs = BTreeMap::<_, usize>::new();
    cluster.meters().flat_map(|meter| &meter.links).for_each(|link| *runs.entry(*link).or_default() += 1);
    Recomputed {
        links: runs.len(),
        more_than_once: runs.values().filter(|runs| **runs > 1).count(),
        needlessly: runs.keys().filter(|(chain, _)| chain % 2 == 1).count(),
    }
}
