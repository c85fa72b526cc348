//! What each record does to the tables.

use std::collections::BTreeSet;

use upwell_protocol::ObjectId;

use super::delivery::Delivery;
use super::job::Answer;
use super::objects::{Custody, Marks};
use super::record::{By, Letter, Record};
use super::{
    Effect, absences, cancel, crashes, cuts, estates, fallback, groups, loss, progress, restarts, savepoints, streams,
    submissions, succession, unwinding,
};

pub(super) fn apply(mut delivery: Delivery, record: Record) {
    let d = &mut delivery;
    let tables = &mut *d.tables;
    cuts::outdate_reserve(tables, &record);
    unwinding::end_trial(tables, &record);
    match record {
        Record::Submit { by, spec } => submissions::submit(d, by, spec),
        Record::Refuse { by, spec, failure } => submissions::refuse(d, by, &spec, &failure),
        Record::Put { by, id, value, program, is_arguments } => {
            let marks = if is_arguments { Marks::default() } else { Marks { program, ..Marks::at(d.lsn) } };
            submissions::put(d, by, id, value, marks)
        }
        Record::Hold { by, objects, routes } => {
            let route_of = |id: &ObjectId| Some((*id, &routes.iter().find(|(owner, _)| *owner == id.owner())?.1));
            let routed: Vec<_> = objects.iter().filter_map(route_of).collect();
            routed.iter().for_each(|(id, route)| tables.hold_through(*id, route));
            submissions::hold(tables, by, objects, None);
            tables.objects.release_all(routed.into_iter().map(|(id, _)| id));
        }
        Record::Release { by, objects } => {
            if let By::Lease { caller, number, driver, .. } = by {
                tables.leases.renew(caller, number, driver).release(objects, &mut tables.objects);
            }
        }
        Record::Pin { by, object } => {
            submissions::note_request(tables, by);
            tables.leases.retain(object, &mut tables.objects);
        }
        Record::Cancel { by, cancel } => {
            submissions::note_request(tables, by);
            d.send(cancel.task.owner(), Letter::Cancel(cancel));
        }
        Record::Consume { by, task, count } => {
            submissions::note_request(tables, by);
            d.send(task.owner(), Letter::Consumed { task, count });
        }
        Record::Choose { by, ready } => submissions::hold(tables, by, [], Some((Answer::Ready(ready), None))),
        Record::Inputs { step, piece, is_provisional, has_marker } => {
            let job = tables.jobs.named(step.job);
            job.step_mut(step.index).add_inputs(&piece, is_provisional);
            if is_provisional {
                crashes::note_change(job, step.index, has_marker);
            }
        }
        Record::Want(objects) => objects.into_iter().for_each(|id| _ = tables.objects.want(id, None)),
        Record::NameRoute(route) => tables.names.route = route,
        Record::Succession { heir, owners } => succession::appoint(d, heir, owners),
        Record::Leave(caller) => {
            let is_driver = tables.leases.get(caller).is_some_and(|lease| lease.driver);
            tables.leases.end(caller, &mut tables.objects);
            if is_driver {
                streams::stop_pacing_for(d, caller);
            }
            estates::note_departure(d, caller);
        }

        Record::Finish { step, finish } => progress::finish_step(d, step, finish),
        Record::Yield { step, yielded } => streams::produce(d, step, yielded),
        Record::Skip { step, failure } => cancel::skip(d, step, failure),
        Record::Turns { job, piece } => tables.jobs.named(job).background_mut().turns.push(piece),
        Record::Checkpoint { step, background, state, is_image } => {
            fallback::begin(tables, step.job);
            progress::checkpoint(tables, step, background, state, is_image)
        }
        Record::Savepoint { step, covered, state } => savepoints::save(tables, step, covered, state),
        Record::FallBack(job) => fallback::fall_back(d, job),
        Record::DropFallback(job) => fallback::give_up(tables, job),
        Record::Cut { job, link } => cuts::extend(tables, job, *link),
        Record::Uncover(job) => cuts::uncover(tables, job),
        Record::DropChain(job) => cuts::discard(tables, job),
        Record::FallBackFromChain(job) => cuts::fall_back(d, job),
        Record::TurnToReserve(job) => cuts::turn_to_reserve(tables, job),
        Record::Unfit { job, node } => savepoints::shun(d, job, node),
        Record::Farewell(actor) => super::errands::bid_farewell(d, actor),
        Record::LetGo { job, before, running, actors } => {
            super::abandonment::let_go(d, job, super::Reach { before, running: &running }, &actors)
        }
        Record::Disown { job, steps } => {
            let freed = d.tables.jobs.named(job).disown(steps);
            d.tables.objects.release_all(freed);
        }
        Record::Crash { job, crash } => crashes::crash(d, job, crash),
        Record::Suspect(job) => tables.jobs.named(job).is_suspect = true,
        Record::Fail { job, failure } => {
            d.effects.extend(tables.jobs.named(job).actor.is_none().then_some(Effect::Stopped(job)));
            progress::fail_job(d, job, failure)
        }
        Record::Move { job, to, reason } => progress::move_job(d, job, to, reason),

        Record::Absence { driver, is_absent, shards } => absences::announce(d, driver, is_absent, shards),
        Record::Estate(driver, ruling) => estates::rule(d, driver, ruling),
        Record::Stop(driver) => tables.stops.add(driver),
        Record::Warn(driver, warning) => d.send(driver.shard, Letter::Warn(driver, warning)),
        Record::Group(group, decision) => groups::decide(d, group, decision),

        Record::Copied(blob) => tables.objects.set_custody(blob, Custody::Copied),
        Record::Broken { blob, failure } => tables.objects.set_custody(blob, Custody::Broken(failure)),

        Record::Letter { from, envelope } => d.receive(from, &envelope),
        Record::Forwarded { object, value } => tables.objects.seal(object, value, Marks::default()),
        Record::Acknowledged { by, count } => tables.post.acknowledge(by, count),
        Record::Lost(shard) => {
            loss::record(d, shard);
            groups::mourn(d, shard);
            absences::mourn(d, shard);
        }
        Record::Dropped { step, actors } => unwinding::note_dropped(tables, step, actors),
        Record::Readmit(job) => unwinding::readmit(d, job),
        Record::Unwind(step) => unwinding::try_again(tables, step),
        Record::Resume | Record::ResumeIn(_) => {
            if let Record::ResumeIn(format) = record {
                d.tables.format = format;
            }
            d.tables.jobs.open_mut().for_each(|(_, job)| job.count_restart());
            restarts::lose_all(d);
            d.tables.chains.takeovers += 1;
            cancel::mark_unsure_parents(d.tables);
            groups::lapse(d);
            let marked: BTreeSet<_> = d.tables.jobs.open().flat_map(|(_, job)| cancel::marked_steps(job)).collect();
            d.effects.extend(marked.into_iter().map(Effect::Cancelled));
        }
        Record::Settle => tables.objects.settle(tables.release_ration()),
        Record::Age => {
            tables.leases.age(&mut tables.objects);
            tables.warnings.age(&tables.leases);
            tables.sources.age(&tables.leases);
        }
    }
    d.finish_chores();
}
