//! Tells a watcher of the jobs that a node's shards list, and of the metrics that they keep. It can only read.

use upwell_protocol::jobs::{Asker, Holdings, JobQuery, JobReport, Listing, Page, Request};
use upwell_protocol::{Bundle, CallerId, GroupSpec, Lsn, Placement, Resources, Strategy, Time, codec};
use upwell_store::tables::{WorkItem, jobs};

use super::Shard;
use super::log::Mark;
use super::placement::parking::{is_of_parked_job, is_parked_task, jobs_timeouts_begin_at, outlasts_parking};

const MAX_REQUESTS: usize = 64;

pub(crate) fn answer<'a>(now: Time, shards: impl Iterator<Item = &'a Shard>, query: &JobQuery) -> Vec<u8> {
    // What it has inherited may yet be lost.
    let shards: Vec<_> = shards.filter(|shard| shard.is_saving()).collect();
    match *query {
        JobQuery::List => {
            let reports = |shard: &&'a Shard| {
                let shard = *shard;
                shard.shard_log.tables().jobs().drivers().filter_map(move |driver| report(shard, driver))
            };
            let jobs = shards.iter().flat_map(reports).collect();
            codec::encode(&Listing { shards: shards.iter().map(|shard| shard.shard_log.shard).collect(), jobs })
        }
        JobQuery::Output { driver, from } => codec::encode(&shards.iter().find_map(|shard| page(shard, driver, from))),
        JobQuery::HasWaiting => codec::encode(&shards.iter().any(|it| it.shard_log.tables().jobs().has_waiting())),
        JobQuery::HasUnended => codec::encode(&shards.iter().any(|it| it.shard_log.tables().jobs().has_unended())),
        JobQuery::HasLingering => codec::encode(&shards.iter().any(|it| it.lingering.has_any(now, &it.shard_log))),
        JobQuery::Requests => {
            let mut requests = Vec::<Request>::new();
            for shard in shards {
                for request in shard.shard_log.tables().open_work_items().filter_map(|it| request_of(shard, it)) {
                    let alike = || requests.iter().filter(|it| it.asker == request.asker).count();
                    if !requests.contains(&request) && alike() < MAX_REQUESTS {
                        requests.push(request);
                    }
                }
            }
            codec::encode(&requests)
        }
        JobQuery::Holdings => {
            let mut holdings = Holdings::default();
            shards.iter().for_each(|shard| add_holdings(now, shard, &mut holdings));
            codec::encode(&holdings)
        }
        JobQuery::TimeoutsBegin(job) => {
            let begins =
                shards.iter().filter_map(|it| jobs_timeouts_begin_at(now, it.shard_log.tables(), &it.executor, job));
            let micros = |span: upwell_protocol::Duration| span.as_micros() as i64;
            codec::encode(&begins.max().map(|at| if at >= now { micros(at - now) } else { -micros(now - at) }))
        }
        JobQuery::Metrics => {
            let readings = |shard: &&'a Shard| shard.shard_log.tables().metrics().readings(shard.shard_log.shard);
            codec::encode(&Vec::from_iter(shards.iter().flat_map(readings)))
        }
    }
}

fn add_holdings(now: Time, shard: &Shard, holdings: &mut Holdings) {
    let (tables, executor) = (shard.shard_log.tables(), &shard.executor);
    let holder = |work_item: &WorkItem| (!work_item.is_detached).then_some(work_item.spec().driver);
    holdings.reserved.extend(tables.groups().reserved());
    holdings.owners.extend(tables.groups().planned().filter_map(|it| Some((it, holder(tables.work_item(it.task)?)))));
    let is_guest =
        |it: &WorkItem| it.actor.is_some() && is_of_parked_job(tables, it) && tables.awaited_call(it).is_some();
    if !tables.absences().is_empty() {
        for actor in tables.open_work_items().filter(|it| !it.is_dead() && is_guest(it)) {
            let awaited = &mut holdings.by_driver.entry(holder(actor)).or_default().awaited;
            *awaited = awaited.or(tables.awaited_call(actor));
        }
    }
    // One that is back only to answer another program will leave again.
    let stays = |it: &&WorkItem| outlasts_parking(it) || !is_guest(it);
    for work_item in executor.running_work_items().filter_map(|id| tables.work_item(id)).filter(stays) {
        let (holding, spec) = (holdings.by_driver.entry(holder(work_item)).or_default(), work_item.spec());
        let (mut held, task) = (
            work_item.demand().resources.clone(),
            executor.attempts.get(&spec.id).filter(|_| work_item.actor.is_none()),
        );
        let is_lasting = task.is_none_or(|it| executor.long_runs.seems_endless(spec.code(), now - it.started_at()));
        let stays = outlasts_parking(work_item);
        holding.keeps_no_history |= task.is_none() && stays;
        holding.is_immovable |= is_lasting && stays && (spec.group().is_some() || !held.other.is_empty());
        if task.is_some_and(|it| it.loan.is_blocked()) || (stays && is_of_parked_job(tables, work_item)) {
            held.cpu = 0;
        }
        if spec.group().is_none() {
            (if is_lasting { &mut holding.lasting } else { &mut holding.by_tasks }).add(&held);
        }
    }
}

/// What is in a group waits only for its own program. What is suspended waits for nothing, unless it has been parked.
fn request_of(shard: &Shard, work_item: &WorkItem) -> Option<Request> {
    let (tables, spec) = (shard.shard_log.tables(), work_item.spec());
    if work_item.is_dead() || spec.group().is_some() {
        return None;
    }
    let is_busy = || work_item.indices().rev().any(|index| work_item.is_open(index));
    let rests = tables.may_suspend(work_item) || tables.absences().driver_of(spec.id.group()).is_some();
    let asker = match rests {
        true if tables.is_parked(spec.driver) && (work_item.group().is_some() || is_busy()) => Asker::Parked,
        true => return None,
        false if work_item.is_detached => Asker::Detached,
        false if is_parked_task(tables, work_item) => Asker::Parked,
        false => Asker::Program,
    };
    let (driver, group) = (spec.driver, spec.id.group());
    if let Some(whole @ GroupSpec { strategy, bundles }) = work_item.group() {
        let vacant = bundles.iter().zip(tables.groups().layout(group, whole)).filter(|(_, site)| site.is_none());
        let mut bundles = Vec::from_iter(vacant.map(|(bundle, _)| bundle.clone()));
        if let (Strategy::StrictPack, [first, rest @ ..]) = (strategy, &mut bundles[..]) {
            rest.iter().for_each(|bundle| first.resources.add(&bundle.resources));
            bundles.truncate(1);
        }
        return (!bundles.is_empty()).then_some(Request {
            driver,
            bundles,
            is_spread: *strategy == Strategy::StrictSpread,
            node: None,
            asker,
        });
    }
    let demand = work_item.demand();
    let waits = demand.resources != Resources::default()
        && !shard.executor.worker_pool.has_started(spec.id)
        && !spec.needs.iter().any(|need| tables.objects().is_pending(*need));
    waits.then(|| {
        let selector = demand.constraints.selectors.last().cloned().unwrap_or_default();
        let node = if let Placement::Node { node, soft: false } = demand.placement { Some(node) } else { None };
        Request {
            driver,
            bundles: vec![Bundle { resources: demand.resources.clone(), selector }],
            is_spread: false,
            node,
            asker,
        }
    })
}

fn is_saved(shard: &Shard) -> impl Fn(Lsn) -> bool {
    |lsn| shard.shard_log.has_reached(Mark::Replicated, lsn)
}

fn report(shard: &Shard, driver: CallerId) -> Option<JobReport> {
    jobs::report(shard.shard_log.tables(), driver, is_saved(shard))
}

fn page(shard: &Shard, driver: CallerId, from: u64) -> Option<Page> {
    let output = &shard.shard_log.tables().jobs().get(driver)?.output;
    let (saved, all) = (output.saved_count(is_saved(shard)), output.count());
    Some(Page { blocks: output.page(from), saved, all, job: report(shard, driver)? })
}
