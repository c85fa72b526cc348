//! The node as one of the pool of global schedulers.

use std::cell::Cell;

use upwell_protocol::{Class, Duration, Load, NodeId, Outlook, Overdue, PlacementMessage, Strain, Time, View, Want};
use upwell_scheduler::Global;

use crate::shard::Ticket;

pub(crate) fn answer(
    global: &mut Global,
    now: Time,
    view: &View,
    from: NodeId,
    message: PlacementMessage,
) -> Option<PlacementMessage> {
    let total = |node| view.working(node).filter(|info| info.takes_work()).map(|info| &info.resources);
    let mut grant = |ticket: u64, want: &Want, overdue: Option<Overdue>, waited: Duration| {
        // A shard that is away from home may well need the node that is asking on its behalf.
        let asker = Ticket::from(ticket).shard.home();
        let filter = want.shape.constraints.filter(view, &want.shape.resources);
        let suits = |node| !want.shape.constraints.are_selective() || view.living(node).is_some_and(&filter);
        // A very slow node gets only work that has waited, and has found no room elsewhere.
        let has_shunned = Cell::new(false);
        let is_quick = |node| {
            let is_slow = view.slowness(node).is_some_and(|how| how.is_grave());
            let is_shunned = is_slow && (node != asker || want.shape.class != Class::Task);
            has_shunned.set(has_shunned.get() || is_shunned);
            !is_shunned
        };
        let mut grants = global.grant(now, asker, (want, overdue), total, |node| suits(node) && is_quick(node));
        if let Some(Overdue { must_leave, .. }) = overdue.filter(|_| grants.is_empty() && has_shunned.get()) {
            let want = Want { may_queue: want.may_queue && must_leave, ..want.clone() };
            grants = global.grant(now, asker, (&want, overdue), total, suits);
        }
        if let Some(overdue) = overdue.filter(|_| grants.is_empty() && !waited.is_zero()) {
            let total = |node| total(node).filter(|_| suits(node));
            grants.extend(global.grant_turnover(now, asker, (want, overdue, waited), total).map(|node| (node, 1)));
        }
        grants
    };
    match message {
        PlacementMessage::Report(load) => {
            global.handle_report(now, from, load, Outlook::default());
            None
        }
        PlacementMessage::BusyReport(load, outlook) => handle_report(global, now, from, None, load, outlook),
        PlacementMessage::Changes { since, load, outlook } => {
            handle_report(global, now, from, Some(since), load, outlook)
        }
        PlacementMessage::StrainedReport { since, load, outlook, strain } => {
            handle_report(global, now, from, since, Load { strain, ..*load }, outlook)
        }
        PlacementMessage::CrampedReport { since, load, outlook, strain } => {
            let load = Load { strain: Strain { is_cramped: true, ..strain }, ..*load };
            handle_report(global, now, from, since, load, outlook)
        }
        PlacementMessage::Rebalance { want, actors } => {
            let suits = want.shape.constraints.filter(view, &want.shape.resources);
            let is_better =
                |node| node != from && view.slowness(node).is_none() && view.living(node).is_some_and(&suits);
            let asked = (&want, actors, total(from)?.cpu);
            let grants = global.grant_vacancies(now, asked, |node| total(node).filter(|_| is_better(node)));
            Some(PlacementMessage::Vacancies { shape: want.shape.clone(), grants })
        }
        PlacementMessage::Spillback { ticket, wants } => {
            let grants = wants.iter().map(|want| grant(ticket, want, None, Duration::ZERO)).collect();
            Some(PlacementMessage::Credit { ticket, grants })
        }
        PlacementMessage::Overdue { ticket, wants } => {
            let grants = wants.iter().map(|(want, line)| grant(ticket, want, *line, Duration::ZERO)).collect();
            Some(PlacementMessage::Credit { ticket, grants })
        }
        PlacementMessage::ShutOut { ticket, wants } => {
            let grants = wants.iter().map(|(want, line, waited)| grant(ticket, want, *line, *waited)).collect();
            Some(PlacementMessage::Credit { ticket, grants })
        }
        PlacementMessage::Prospect(shard) => {
            Some(PlacementMessage::Prospects { shard, prospects: global.prospects(now, view) })
        }
        PlacementMessage::Survey { ticket, stuck, displaced } => {
            let stuck = global.first_stuck(now, stuck);
            Some(PlacementMessage::Surveyed {
                ticket,
                free: global.survey(now, view),
                stuck,
                displaced: global.displaced(now, displaced),
            })
        }
        PlacementMessage::Gauge(shard) => {
            Some(PlacementMessage::Gauged { shard, free_percent: global.free_percent(total) })
        }
        // These are for shards.
        PlacementMessage::Late { .. }
        | PlacementMessage::Full(_)
        | PlacementMessage::Gauged { .. }
        | PlacementMessage::Prospects { .. }
        | PlacementMessage::ReportAll
        | PlacementMessage::SaveUp { .. }
        | PlacementMessage::Credit { .. }
        | PlacementMessage::Vacancies { .. }
        | PlacementMessage::Surveyed { .. } => None,
    }
}

/// With `since`, the load has only what has changed.
fn handle_report(
    global: &mut Global,
    now: Time,
    from: NodeId,
    since: Option<u32>,
    load: Load,
    outlook: Outlook,
) -> Option<PlacementMessage> {
    let Some(since) = since else {
        global.handle_report(now, from, load, outlook);
        return None;
    };
    (!global.handle_changes(now, from, since, &load, outlook)).then_some(PlacementMessage::ReportAll)
}
