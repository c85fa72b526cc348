//! Which of the jobs that have claimed a part of the cluster may run. See journal/sharing.md.
//!
//! It keeps no state. A plan follows from what the shards list, and is carried out by telling them.

mod deadlocks;
mod lingering;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::{thread, time::Duration};

use upwell_protocol::jobs::{Claim, Holding, Holdings, JobQuery, JobReport, Request, Standing};
use upwell_protocol::{CallerId, Command, NodeId, Resources, View};

use self::deadlocks::Site;
use self::lingering::Lingerer;
use crate::jobs;
use crate::line::{self, Error, Line, NODES_PER_S, unix_s};

const PERIOD: Duration = Duration::from_secs(1);
/// Two nodes may both take themselves for the usher, so a plan must hold for this long before it is carried out.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(250);
/// A job that still holds something this long after it was parked goes on.
const PARKING_LIMIT_MS: u64 = 60_000;
/// A deadlock is looked for once in so many periods, and broken if it is the same twice.
const DEADLOCK_PERIODS: u64 = 5;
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
    /// Every node and shard has answered.
    is_whole: bool,
}

struct Claimant {
    driver: CallerId,
    claim: Claim,
    standing: Standing,
    since_ms: u64,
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
        let is_whole = silent.is_empty() && answers.len() == peers.len();
        jobs.reverse();
        Ok(Scene::new(&view, &jobs, answers, is_whole))
    }

    fn new(view: &View, earliest_first: &[JobReport], answers: Vec<(NodeId, Holdings)>, is_whole: bool) -> Self {
        let mut capacity = Resources::default();
        view.working_nodes().for_each(|node| capacity.add(&node.resources));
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
            }
        }
        sites.sort_by_key(|site| site.info.peer.node);
        let unended = earliest_first.iter().filter(|job| job.ending.is_none()).map(|job| job.driver).zip(0..).collect();
        let names = earliest_first.iter().map(|job| (job.driver, jobs::name(job).to_owned())).collect();
        let lingerers = earliest_first.iter().filter(|job| job.ending.is_some() && job.may_have_actors);
        let is_parked = |job: &JobReport| job.turn.as_ref().is_some_and(|turn| turn.standing.is_parked());
        let lingerers = lingerers.map(|job| Lingerer { driver: job.driver, is_parked: is_parked(job) }).collect();
        let now_ms = (unix_s() * 1e3) as u64;
        Scene { capacity, claimants, holdings, sites, unended, lingerers, names, now_ms, is_whole }
    }

    /// Why this job waits, as the end of a sentence.
    pub fn reason_of(&self, job: CallerId) -> Option<String> {
        self.plan(None).reasons.remove(&Some(job))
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
            if self.now_ms > job.since_ms + PARKING_LIMIT_MS {
                plan.changes.push((job.driver, Standing::Unparkable));
            }
        }
        if !plan.changes.is_empty() {
            return plan;
        }
        let mut line = Vec::from_iter(waiting.iter().map(|job| (Some(*job), &job.claim)));
        if let Some(claim) = newcomer {
            line.insert(line.partition_point(|(_, it)| it.priority >= claim.priority), (None, claim));
        }
        // Nothing passes it, or a stream of small jobs would keep a large one waiting for ever.
        let mut first_unserved = None;
        for (job, Claim { resources: needs, priority }) in line {
            let (driver, own) = (job.map(|it| it.driver), job.map(|it| self.held(it)).unwrap_or_default());
            let reason = if let Some(Standing::Yielded { holder, room }) = job.map(|it| it.standing)
                && self.is_still_behind(holder, room)
            {
                format!("behind {}, since each held what the other waited for", self.name(Some(holder)))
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
                running.extend(job);
                continue;
            } else {
                first_unserved = Some(driver);
                if let Some(victims) = self.victims(&running, sum([&room, &coming]), needs, *priority) {
                    plan.changes.extend(victims.iter().map(|it| (it.driver, Standing::Parked)));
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

/// Runs beside a node for as long as that does. It asks only that node, unless its shards list a job that has not ended.
pub fn usher(mut line: Line, socket: &str, node: NodeId) {
    let (is_so, mut suspects) = (|query| line::ask_of_local_jobs(socket, query) == Some(true), Vec::new());
    let mut yielding = Vec::new();
    for period in 1_u64.. {
        thread::sleep(PERIOD);
        if is_so(JobQuery::HasWaiting) {
            _ = carry_out_plan(&mut line, node);
        }
        let earlier = std::mem::take(&mut yielding);
        if is_so(JobQuery::HasLingering) {
            yielding = make_lingerers_yield(&mut line, node, &earlier).unwrap_or_default();
        }
        if period.is_multiple_of(DEADLOCK_PERIODS) {
            let earlier = std::mem::take(&mut suspects);
            if is_so(JobQuery::HasUnended) {
                suspects = end_deadlock(&mut line, node, &earlier).unwrap_or_default();
            }
        }
    }
}

/// Parks those of this node's jobs that were found to be in the way `earlier` too. Returns all that are so now.
fn end_deadlock(line: &mut Line, node: NodeId, earlier: &[CallerId]) -> Result<Vec<CallerId>, Error> {
    let (view, requests) = (line.view()?, requests(line)?);
    if requests.iter().all(|it| it.driver == requests[0].driver) {
        return Ok(Vec::new());
    }
    let scene = Scene::of(line)?;
    let changes = if scene.is_whole { scene.break_deadlock(&requests) } else { Vec::new() };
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
fn carry_out_plan(line: &mut Line, node: NodeId) -> Result<(), Error> {
    let view = line.view()?;
    thread::sleep(PERIOD * (view.living_nodes().count() / NODES_PER_S) as u32);
    let mut changes = || -> Result<Vec<_>, Error> {
        let scene = Scene::of(line)?;
        let first = scene.claimants.iter().find(|it| it.standing.waits());
        let is_usher = first.and_then(|it| view.primary(it.driver.shard)).is_some_and(|peer| peer.node == node);
        Ok(if is_usher && scene.is_whole { scene.plan(None).changes } else { Vec::new() })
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

#[cfg(test)]
mod tests {
    use upwell_protocol::jobs::Standing::{Parked, Queued, Running, Unparkable};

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
            is_whole: true,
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
        assert_eq!(with(2, 5), [(2, Parked)]);
        assert_eq!(with(4, 5), [(1, Parked), (2, Parked)]);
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
