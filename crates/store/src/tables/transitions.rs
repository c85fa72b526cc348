//! What each record does to the tables.

use std::collections::BTreeSet;

use upwell_protocol::ObjectId;
use upwell_protocol::jobs::JobNews;

use super::delivery::Delivery;
use super::objects::{Marks, RecoverySource};
use super::record::{By, Record, ShardMessage};
use super::work_item::Answer;
use super::{
    Effect, absences, cancel, crashes, groups, inexact, loss, orphan_sets, output_snapshots, progress, restarts,
    retained_log, savepoints, streams, submissions, succession, unwinding, waypoints,
};

pub(super) fn apply(mut delivery: Delivery, record: Record) {
    let d = &mut delivery;
    let tables = &mut *d.tables;
    output_snapshots::outdate_reserve(tables, &record);
    inexact::clear_if_covered(tables, &record);
    waypoints::forget_if_cut(tables, &record);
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
            d.send(cancel.task.owner(), ShardMessage::Cancel(cancel));
        }
        Record::Consume { by, task, count } => {
            submissions::note_request(tables, by);
            d.send(task.owner(), ShardMessage::Consumed { task, count });
        }
        Record::Choose { by, ready } => submissions::hold(tables, by, [], Some((Answer::Ready(ready), None))),
        Record::Inputs { step, piece, is_provisional, has_marker } => {
            let work_item = tables.work_items.named(step.work_item);
            work_item.step_mut(step.index).add_inputs(&piece, is_provisional);
            if is_provisional {
                crashes::note_change(work_item, step.index, has_marker);
            }
        }
        Record::Append(file, record) => super::appends::apply(tables, file, record),
        Record::Want(objects) => objects.into_iter().for_each(|id| _ = tables.objects.want(id, None)),
        Record::NameRoute(route) => tables.names.route = route,
        Record::KeepDestinations(epoch) => tables.destinations.since = Some(epoch),
        Record::NameLapse(lapse) => super::name_leases::apply(d, lapse),
        Record::Succession { successor, owners } => succession::appoint(d, successor, owners),
        Record::Leave(caller) => {
            let is_driver = tables.leases.get(caller).is_some_and(|lease| lease.driver);
            tables.leases.end(caller, &mut tables.objects);
            if is_driver {
                super::jobs::note_departure(d, caller);
                streams::stop_pacing_for(d, caller);
            }
            orphan_sets::note_departure(d, caller);
        }

        Record::Finish { step, finish } => progress::finish_step(d, step, finish),
        Record::Yield { step, yielded } => streams::produce(d, step, yielded),
        Record::Skip { step, failure } => cancel::skip(d, step, failure),
        Record::Turns { work_item, piece } => tables.work_items.named(work_item).background_mut().turns.push(piece),
        Record::Checkpoint { step, background, state, is_image } => {
            retained_log::begin(tables, step.work_item);
            progress::checkpoint(tables, step, background, state, is_image)
        }
        Record::Savepoint { step, covered, state } => savepoints::save(tables, step, covered, state),
        Record::CutBackground(work_item, covered) => {
            let freed = tables.work_items.named(work_item).cut_background(covered);
            tables.objects.release_gradually(freed, tables.release_ration());
        }
        Record::FallBack(work_item) => retained_log::fall_back(d, work_item),
        Record::DropRetainedLog(work_item) => retained_log::give_up(tables, work_item),
        Record::OutputSnapshot { work_item, link } => output_snapshots::extend(tables, work_item, *link),
        Record::Uncover(work_item) => output_snapshots::uncover(tables, work_item),
        Record::Inexact { work_item, reason } => inexact::note(tables, work_item, reason),
        Record::Waypoint { work_item, is_next_idle } => waypoints::add(tables, work_item, is_next_idle),
        Record::GoBack(work_item) => _ = waypoints::go_back(tables, work_item),
        Record::DropChain(work_item) => output_snapshots::discard(tables, work_item),
        Record::FallBackFromChain(work_item) => output_snapshots::fall_back(d, work_item),
        Record::TurnToReserve(work_item) => output_snapshots::turn_to_reserve(tables, work_item),
        Record::Prefer(work_item, node) => savepoints::prefer(tables, work_item, node),
        Record::Unfit { work_item, node } => savepoints::shun(d, work_item, node),
        Record::ExpectShutdownHook(actor) => super::actor_messages::expect_shutdown_hook(d, actor),
        Record::ShutdownHook(actor) => super::actor_messages::queue_shutdown_hook(d, actor),
        Record::LetGo { work_item, before, running, actors } => {
            super::abandonment::let_go(d, work_item, super::Reach { before, running: &running }, &actors)
        }
        Record::Disown { work_item, steps } => {
            let freed = d.tables.work_items.named(work_item).disown(steps);
            d.tables.objects.release_all(freed);
        }
        Record::Crash { work_item, crash } => crashes::crash(d, work_item, crash),
        Record::GotFurther(step) => crashes::note_progress(tables.work_items.named(step.work_item), step.index),
        Record::Interrupted(step) => cancel::spread(d, step),
        Record::Suspect(work_item) => tables.work_items.named(work_item).is_suspect = true,
        Record::Fail { work_item, failure } => {
            d.effects.extend(tables.work_items.named(work_item).actor.is_none().then_some(Effect::Stopped(work_item)));
            progress::fail_work_item(d, work_item, failure)
        }
        Record::Move { work_item, to, reason } => progress::move_work_item(d, work_item, to, reason),

        Record::Absence { driver, is_absent, shards } => absences::announce(d, driver, is_absent, shards),
        Record::OrphanSet(driver, ruling) => orphan_sets::rule(d, driver, ruling),
        Record::Stop(driver) => tables.stops.add(driver),
        Record::Warn(driver, warning) => d.send(driver.shard, ShardMessage::Warn(driver, warning)),
        Record::Job(driver, note) => {
            // Nothing says that its sender holds it.
            let named = if let JobNews::Runs(result) = note.news { Some(result) } else { None };
            tables.objects.hold_all(named);
            d.send(driver.shard, ShardMessage::Job(driver, note));
            d.tables.objects.release_all(named);
        }
        Record::Printed { work_item, step, number, driver, note } => {
            super::prints::keep(d, (work_item, step), number, driver, note)
        }
        Record::MeasuredOnce { actor, key, driver, measures } => {
            if !tables.has_printed(actor, None, 0, key) {
                super::prints::note(tables, (actor, None), 0, key);
                super::metrics::add(tables, driver, None, *measures)
            }
        }
        Record::Measured { driver, work_item, measures } => super::metrics::add(tables, driver, work_item, *measures),
        Record::Group(group, decision) => groups::decide(d, group, decision),

        Record::Copied(blob) => tables.objects.set_recovery_source(blob, RecoverySource::Copied),
        Record::Broken { blob, failure } => tables.objects.set_recovery_source(blob, RecoverySource::Broken(failure)),

        Record::ShardMessage { from, envelope } => d.receive(from, &envelope),
        Record::Forwarded { object, value } => tables.objects.seal(object, value, Marks::default()),
        Record::Acknowledged { by, count } => tables.shard_outbox.acknowledge(by, count),
        Record::Lost(shard) => {
            loss::record(d, shard);
            groups::mourn(d, shard);
            absences::mourn(d, shard);
        }
        Record::Dropped { step, actors } => unwinding::note_dropped(tables, step, actors),
        Record::Readmit(work_item) => unwinding::readmit(d, work_item),
        Record::Unwind(step) => unwinding::try_again(tables, step),
        Record::Resume | Record::ResumeIn(_) => {
            if let Record::ResumeIn(format) = record {
                d.tables.format = format;
            }
            d.tables.work_items.open_mut().for_each(|(_, work_item)| work_item.count_restart());
            restarts::lose_all(d);
            d.tables.chains.takeovers += 1;
            cancel::mark_unsure_parents(d.tables);
            groups::lapse(d);
            let marked: BTreeSet<_> =
                d.tables.work_items.open().flat_map(|(_, work_item)| cancel::marked_steps(work_item)).collect();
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
