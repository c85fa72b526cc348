//! Which of the jobs that have claimed a part of the cluster may run. See journal/sharing.md.
//!
//! A plan follows from what the shards list, and is carried out by telling them.

mod deadlocks;
mod lingering;
mod usher;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::jobs::{Claim, Holding, Holdings, JobQuery, JobReport, Standing};
use upwell_protocol::{CallerId, NodeId, Resources, View};

use self::deadlocks::Site;
use self::lingering::Lingerer;
pub use self::usher::usher;
use crate::jobs;
use crate::line::{Error, Line, unix_s};

/// A job that still holds something this long after it was parked goes on.
const PARKING_LIMIT_MS: u64 = 60_000;
const MAX_NAMED: usize = 3;

/// The cluster at one moment.
pub struct Scene {
    capacity: Resources,
    /// Those that have not ended, the most urgent first.
    claimants: Vec<Claimant>,
    /// `None` stands for all detached actors and groups.
    holdings: BTreeMap<Option<CallerId>, Holding>,
    sites: Vec<Site>,
    /// Every job that has not ended, with its place in the order of submission.
    unended: BTreeMap<CallerId, usize>,
    /// Those that have, and may still have actors, in that order.
    lingerers: Vec<Lingerer>,
    names: BTreeMap<CallerId, String>,
    now_ms: u64,
    /// A node that has not answered, or whose shard has not.
    silent: Option<NodeId>,
    /// The parked jobs that have long kept another program waiting.
    needed: BTreeSet<CallerId>,
}

struct Claimant {
    driver: CallerId,
    claim: Claim,
    standing: Standing,
    since_ms: u64,
}

impl Claimant {
    /// What it waits for. A job that has begun goes on with whatever is left of the cluster, as it would after a death.
    fn wish(&self, claimable: &Resources) -> Claim {
        let mut wish = match self.standing {
            Standing::MadeWay { cpu, gpus } => Claim::new(cpu, gpus, self.claim.priority),
            _ => self.claim.clone(),
        };
        if self.standing.is_parked()
            && let rest = wish.resources.clone().at_most(claimable)
            && !is_nothing(&rest)
        {
            wish.resources = rest;
        }
        wish
    }
}

#[derive(Default, PartialEq, Debug)]
struct Plan {
    changes: Vec<(CallerId, Standing)>,
    /// Of each job that goes on waiting, as the end of a sentence. `None` is the newcomer.
    reasons: BTreeMap<Option<CallerId>, String>,
}

impl Scene {
    pub fn of(line: &mut Line) -> Result<Self, Error> {
        let (peers, view) = (line.peers(None)?, line.view()?);
        let (mut jobs, silent) = jobs::list(line)?;
        let answers = line.ask_of_jobs::<Holdings>(&peers, &JobQuery::Holdings);
        let unheard = peers.iter().map(|peer| peer.node).filter(|node| answers.iter().all(|(other, _)| other != node));
        let silent = unheard.chain(silent).next();
        jobs.reverse();
        Ok(Scene::new(&view, &jobs, answers, silent))
    }

    fn new(
        view: &View,
        earliest_first: &[JobReport],
        answers: Vec<(NodeId, Holdings)>,
        silent: Option<NodeId>,
    ) -> Self {
        let mut capacity = Resources::default();
        // What a silent node holds is not known, so none of it counts as free.
        let heard = BTreeSet::from_iter(answers.iter().map(|(node, _)| *node));
        view.working_nodes().filter(|it| heard.contains(&it.peer.node)).for_each(|node| capacity.add(&node.resources));
        let claimant = |job: &JobReport| {
            let turn = job.turn.clone().filter(|_| job.ending.is_none())?;
            Some(Claimant { driver: job.driver, claim: turn.claim, standing: turn.standing, since_ms: turn.since_ms })
        };
        let mut claimants = Vec::from_iter(earliest_first.iter().filter_map(claimant));
        claimants.sort_by_key(|it| Reverse(it.claim.priority));
        let owners = BTreeMap::from_iter(answers.iter().flat_map(|(_, answer)| answer.owners.iter().copied()));
        let (mut holdings, mut sites) = (BTreeMap::<_, Holding>::new(), Vec::new());
        for (node, Holdings { mut by_driver, reserved, .. }) in answers {
            for (group, bundles) in reserved {
                by_driver.entry(owners.get(&group).copied().flatten()).or_default().lasting.add(&bundles);
            }
            let lasting = by_driver.iter().map(|(holder, it)| (*holder, it.lasting.clone())).collect();
            sites.extend(view.living(node).filter(|it| it.takes_work()).map(|it| Site { info: it.clone(), lasting }));
            for (holder, more) in by_driver {
                let holding = holdings.entry(holder).or_default();
                holding.lasting.add(&more.lasting);
                holding.by_tasks.add(&more.by_tasks);
                holding.keeps_no_history |= more.keeps_no_history;
                holding.is_immovable |= more.is_immovable;
                holding.awaited = holding.awaited.into_iter().chain(more.awaited).min();
            }
        }
        sites.sort_by_key(|site| site.info.peer.node);
        let unended = earliest_first.iter().filter(|job| job.ending.is_none()).map(|job| job.driver).zip(0..).collect();
        let names = earliest_first.iter().map(|job| (job.driver, jobs::name(job).to_owned())).collect();
        let lingerers = earliest_first.iter().filter(|job| job.ending.is_some() && job.may_have_actors);
        let since_ms = |job: &JobReport| job.turn.as_ref().filter(|it| it.standing.is_parked()).map(|it| it.since_ms);
        let lingerers = lingerers.map(|job| Lingerer { driver: job.driver, parked_since_ms: since_ms(job) }).collect();
        let now_ms = (unix_s() * 1e3) as u64;
        Scene {
            capacity,
            claimants,
            holdings,
            sites,
            unended,
            lingerers,
            names,
            now_ms,
            silent,
            needed: BTreeSet::new(),
        }
    }

    /// Why this job waits, as the end of a sentence.
    pub fn reason_of(&self, job: CallerId) -> Option<String> {
        let silence = self.silent.map(|node| format!("a little for node {node}, or its shard, which does not answer"));
        self.plan(None).reasons.remove(&Some(job)).or(silence)
    }

    /// The same for one that is about to be submitted.
    pub fn forecast(&self, claim: &Claim) -> Option<String> {
        self.plan(Some(claim)).reasons.remove(&None)
    }

    /// Who has the kinds of resources that are needed, the one with most first.
    pub fn holders_of(&self, needs: &Resources, asker: CallerId) -> Option<String> {
        let share = |(holder, holding): (&Option<CallerId>, &Holding)| {
            let held = of_kinds(&sum([&holding.lasting, &holding.by_tasks]), needs);
            let name = if *holder == Some(asker) { "its own program".into() } else { self.name(*holder) };
            (!is_nothing(&held)).then_some((held, name))
        };
        let mut shares = Vec::from_iter(self.holdings.iter().filter_map(share));
        shares.sort_by(|(a, _), (b, _)| (&b.other, b.cpu).cmp(&(&a.other, a.cpu)));
        (!shares.is_empty()).then(|| listed(shares.iter().map(|(held, name)| format!("{held} by {name}"))))
    }

    fn name(&self, holder: Option<CallerId>) -> String {
        let Some(driver) = holder else { return "detached actors and groups".into() };
        self.names.get(&driver).cloned().unwrap_or_else(|| format!("the program {driver}"))
    }

    fn claimant(&self, job: CallerId) -> Option<&Claimant> {
        self.claimants.iter().find(|it| it.driver == job)
    }

    /// An actor that keeps no history would go on computing beside the urgent job.
    fn can_make_way(&self, job: CallerId) -> bool {
        self.holdings.get(&Some(job)).is_none_or(|it| !it.keeps_no_history && !it.is_immovable)
    }

    /// What its tasks would keep even while they wait for one of its actors is included.
    fn held(&self, job: &Claimant) -> Resources {
        let Some(holding) = self.holdings.get(&Some(job.driver)) else { return Resources::default() };
        let mut held = Resources { cpu: 0, ..holding.by_tasks.clone() };
        held.add(&holding.lasting);
        held
    }

    /// Its claim, or what it holds if that is more.
    fn charge(&self, job: &Claimant) -> Resources {
        let (held, mut sum) = (self.held(job), job.claim.resources.clone());
        sum.add(&held);
        sum.subtract(&held.at_most(&job.claim.resources));
        sum
    }

    fn plan(&self, newcomer: Option<&Claim>) -> Plan {
        let (mut plan, mut claimable) = (Plan::default(), self.capacity.clone());
        let is_outsider = |holder: &Option<CallerId>| self.claimants.iter().all(|it| Some(it.driver) != *holder);
        let outsiders = Vec::from_iter(self.holdings.iter().filter(|(holder, _)| is_outsider(holder)));
        outsiders.iter().for_each(|(_, holding)| claimable.subtract(&holding.lasting));
        let (waiting, mut running): (Vec<_>, Vec<_>) = self.claimants.iter().partition(|it| it.standing.waits());
        let (mut room, mut coming) = (claimable.clone(), Resources::default());
        running.iter().for_each(|job| room.subtract(&self.charge(job)));
        for job in waiting.iter().filter(|job| !is_nothing(&self.held(job))) {
            room.subtract(&self.held(job));
            coming.add(&self.held(job));
        }
        let is_stuck = |job: &Claimant| !is_nothing(&self.held(job)) && self.now_ms > job.since_ms + PARKING_LIMIT_MS;
        let must_go_on = waiting.iter().filter(|job| is_stuck(job) || self.needed.contains(&job.driver));
        plan.changes.extend(must_go_on.map(|job| (job.driver, Standing::Unparkable)));
        if !plan.changes.is_empty() {
            return plan;
        }
        let mut line = Vec::from_iter(waiting.iter().map(|job| (Some(*job), job.wish(&claimable))));
        if let Some(claim) = newcomer {
            line.insert(line.partition_point(|(_, it)| it.priority >= claim.priority), (None, claim.clone()));
        }
        // Nothing passes it, or a stream of small jobs would keep a large one waiting for ever.
        let mut first_unserved = None;
        for (job, Claim { resources: needs, priority }) in &line {
            let (driver, own) = (job.map(|it| it.driver), job.map(|it| self.held(it)).unwrap_or_default());
            let reason = if let Some(Standing::Yielded { holder, room }) = job.map(|it| it.standing)
                && self.is_still_behind(holder, room)
            {
                format!(
                    "behind {}, since each held what the other waited for, or to make room",
                    self.name(Some(holder))
                )
            } else if !has_enough(&self.capacity, needs) {
                format!("until the cluster has {needs}; it has {}", of_kinds(&self.capacity, needs))
            } else if !has_enough(&claimable, needs) {
                let in_the_way = outsiders.iter().filter(|(_, it)| overlaps(&it.lasting, needs));
                format!("behind {}", listed(in_the_way.map(|(holder, _)| self.name(**holder))))
            } else if let Some(first) = first_unserved {
                format!("behind {}", self.name(first))
            } else if has_enough(&sum([&room, &own]), needs) {
                room.add(&own);
                room.subtract(needs);
                coming.subtract(&own);
                plan.changes.extend(driver.map(|driver| (driver, Standing::Running)));
                running.extend(*job);
                continue;
            } else {
                first_unserved = Some(driver);
                if let Some(victims) = self.victims(&running, sum([&room, &coming]), needs, *priority) {
                    let made_way = |charge: Resources| Standing::MadeWay { cpu: charge.cpu, gpus: charge.gpus() };
                    plan.changes.extend(victims.iter().map(|it| (it.driver, made_way(self.charge(it)))));
                    let leaving = waiting.iter().filter(|it| !is_nothing(&self.held(it)));
                    format!(
                        "until {} is parked",
                        listed(victims.iter().chain(leaving).map(|it| self.name(Some(it.driver))))
                    )
                } else {
                    let in_the_way = running.iter().filter(|it| overlaps(&self.charge(it), needs));
                    format!("behind {}", listed(in_the_way.map(|it| self.name(Some(it.driver)))))
                }
            };
            plan.reasons.insert(driver, reason);
        }
        plan
    }

    /// Those to park so that there is room, with none to spare. The more urgent, and then the older, are spared first.
    fn victims<'a>(
        &self,
        running: &[&'a Claimant],
        mut room: Resources,
        needs: &Resources,
        priority: i32,
    ) -> Option<Vec<&'a Claimant>> {
        let may_park = |job: &&Claimant| job.standing == Standing::Running && job.claim.priority < priority;
        let mut victims =
            Vec::from_iter(running.iter().copied().filter(may_park).filter(|job| self.can_make_way(job.driver)));
        victims.iter().for_each(|job| room.add(&self.charge(job)));
        has_enough(&room, needs).then(|| {
            victims.retain(|job| {
                room.subtract(&self.charge(job));
                let is_needed = !has_enough(&room, needs);
                if is_needed {
                    room.add(&self.charge(job));
                }
                is_needed
            });
            victims
        })
    }
}

fn sum(parts: [&Resources; 2]) -> Resources {
    let mut sum = parts[0].clone();
    sum.add(parts[1]);
    sum
}

fn of_kinds(amounts: &Resources, needs: &Resources) -> Resources {
    Resources { cpu: if needs.cpu > 0 { amounts.cpu } else { 0 }, ..amounts.among(needs.other.keys()) }
}

/// A shortage of what is not needed does not matter.
fn has_enough(room: &Resources, needs: &Resources) -> bool {
    (needs.cpu == 0 || room.cpu >= needs.cpu) && room.covers_other(needs)
}

fn is_nothing(held: &Resources) -> bool {
    held.cpu <= 0 && held.other.values().all(|amount| *amount <= 0)
}

fn overlaps(held: &Resources, needs: &Resources) -> bool {
    held.cpu.min(needs.cpu) > 0 || held.gpus().min(needs.gpus()) > 0
}

fn listed(names: impl Iterator<Item = String>) -> String {
    let mut names = Vec::from_iter(names);
    if names.len() > MAX_NAMED + 1 {
        let rest = names.split_off(MAX_NAMED).len();
        names.push(format!("{rest} more"));
    }
    match names.split_last() {
        Some((last, others)) if !others.is_empty() => format!("{} and {last}", others.join(", ")),
        _ => names.concat(),
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::jobs::Standing::{MadeWay, Parked, Queued, Running, Unparkable};
    use upwell_protocol::{TaskId, UNIT};

    use super::*;

    pub(super) fn driver(number: usize) -> CallerId {
        format!("{number:024x}").parse().unwrap()
    }

    /// Of 8 CPUs. Each job has its standing, its claim, its priority and what it holds, and is named by its place.
    pub(super) fn scene(jobs: &[(Standing, u32, i32, u32)], outsider_cpus: u32) -> Scene {
        let holding = |cpus| Holding { lasting: Resources::cpus(cpus), ..Holding::default() };
        let mut scene = Scene {
            capacity: Resources::cpus(8),
            claimants: Vec::new(),
            holdings: [(None, holding(outsider_cpus))].into(),
            sites: Vec::new(),
            unended: BTreeMap::new(),
            lingerers: Vec::new(),
            names: BTreeMap::new(),
            now_ms: 0,
            silent: None,
            needed: BTreeSet::new(),
        };
        for (number, &(standing, cpus, priority, held)) in jobs.iter().enumerate() {
            let claim = Claim { resources: Resources::cpus(cpus), priority };
            scene.claimants.push(Claimant { driver: driver(number), claim, standing, since_ms: 0 });
            scene.holdings.insert(Some(driver(number)), holding(held));
            scene.names.insert(driver(number), number.to_string());
        }
        scene.claimants.sort_by_key(|it| Reverse(it.claim.priority));
        scene
    }

    fn changes(scene: &Scene) -> Vec<(u32, Standing)> {
        scene.plan(None).changes.into_iter().map(|(driver, standing)| (driver.serial, standing)).collect()
    }

    fn made_way(cpus: i64) -> Standing {
        MadeWay { cpu: cpus * UNIT, gpus: 0 }
    }

    #[test]
    fn a_parked_job_waits_for_what_it_was_charged_or_for_all_that_is_left() {
        assert_eq!(changes(&scene(&[(Running, 2, 0, 8), (Queued, 4, 1, 0)], 0)), [(0, made_way(8))]);
        assert_eq!(changes(&scene(&[(made_way(8), 2, 0, 0), (Queued, 4, 1, 0)], 0)), [(1, Running)]);
        assert_eq!(changes(&scene(&[(made_way(12), 12, 0, 0)], 1)), [(0, Running)]);
        assert_eq!(changes(&scene(&[(made_way(12), 12, 0, 0)], 8)), []);
    }

    #[test]
    fn neither_a_silent_shard_nor_a_parked_callee_is_waited_for_without_end() {
        let (mut scene, mut patience) =
            (scene(&[(made_way(8), 8, 0, 0), (Running, 2, 1, 0)], 0), usher::Patience::default());
        scene.silent = Some(NodeId(1));
        scene.holdings.get_mut(&Some(driver(0))).unwrap().awaited = Some(TaskId { caller: driver(1), position: 1 });
        let mut look = |now_s: u64| {
            scene.now_ms = now_s * 1000;
            patience.judge(&mut scene).then(|| changes(&scene))
        };
        assert_eq!([1, 10, 20, 50].map(&mut look), [None, None, Some(vec![]), Some(vec![(0, Unparkable)])]);
    }

    #[test]
    fn a_small_job_does_not_pass_a_large_one() {
        let scene = scene(&[(Queued, 4, 0, 0), (Queued, 6, 0, 0), (Queued, 1, 0, 0)], 0);
        assert_eq!(changes(&scene), [(0, Running)]);
        assert_eq!([1, 2].map(|it| scene.reason_of(driver(it)).unwrap()), ["behind 0", "behind 1"]);
    }

    #[test]
    fn unless_no_jobs_end_would_make_room_for_that() {
        let scene = scene(&[(Queued, 9, 0, 0), (Queued, 7, 0, 0), (Queued, 6, 0, 0)], 2);
        assert_eq!(changes(&scene), [(2, Running)]);
        assert_eq!(scene.reason_of(driver(0)).unwrap(), "until the cluster has {CPU: 9}; it has {CPU: 8}");
        assert_eq!(scene.reason_of(driver(1)).unwrap(), "behind detached actors and groups");
    }

    #[test]
    fn a_job_is_charged_what_it_holds_beyond_its_claim() {
        assert_eq!(changes(&scene(&[(Running, 2, 0, 5), (Queued, 4, 0, 0)], 0)), []);
    }

    #[test]
    fn no_more_are_parked_than_must_be_and_none_in_vain() {
        let running = [(Running, 2, 1, 2), (Running, 2, 0, 2), (Running, 2, 0, 2), (Unparkable, 2, 0, 2)];
        let with = |cpus, priority| changes(&scene(&[&running[..], &[(Queued, cpus, priority, 0)]].concat(), 0));
        assert_eq!(with(2, 5), [(2, made_way(2))]);
        assert_eq!(with(4, 5), [(1, made_way(2)), (2, made_way(2))]);
        assert_eq!([with(8, 5), with(6, 1), with(2, 0)], [[], [], []]);
    }

    #[test]
    fn the_urgent_job_waits_until_the_room_is_free_or_the_other_has_failed_to_park() {
        let mut leaving = scene(&[(Parked, 4, 0, 3), (Running, 4, 0, 4), (Queued, 4, 1, 0)], 0);
        assert_eq!((changes(&leaving), leaving.reason_of(driver(2))), (vec![], Some("until 0 is parked".into())));
        leaving.now_ms = PARKING_LIMIT_MS + 1;
        assert_eq!(changes(&leaving), [(0, Unparkable)]);
        assert_eq!(changes(&scene(&[(Parked, 4, 0, 0), (Running, 4, 0, 4), (Queued, 4, 1, 0)], 0)), [(2, Running)]);
    }
}
