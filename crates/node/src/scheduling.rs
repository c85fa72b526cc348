//! The node as one of the pool of global schedulers.

use upwell_protocol::{NodeId, Outlook, Overdue, PlacementMessage, Time, View, Want};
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
    let mut grant = |ticket: u64, want: &Want, overdue: Option<Overdue>| {
        // A shard that is away from home may well need the node that is asking on its behalf.
        let asker = Ticket::from(ticket).shard.home();
        let filter = want.shape.constraints.filter(view, &want.shape.resources);
        let suits = |node| !want.shape.constraints.are_selective() || view.living(node).is_some_and(&filter);
        global.grant(now, asker, (want, overdue), total, suits)
    };
    match message {
        PlacementMessage::Report(load) => {
            global.handle_report(now, from, load, Outlook::default());
            None
        }
        PlacementMessage::BusyReport(load, outlook) => {
            global.handle_report(now, from, load, outlook);
            None
        }
        PlacementMessage::Changes { since, load, outlook } => {
            (!global.handle_changes(now, from, since, &load, outlook)).then_some(PlacementMessage::ReportAll)
        }
        PlacementMessage::Spillback { ticket, wants } => {
            let grants = wants.iter().map(|want| grant(ticket, want, None)).collect();
            Some(PlacementMessage::Credit { ticket, grants })
        }
        PlacementMessage::Overdue { ticket, wants } => {
            let grants = wants.iter().map(|(want, line)| grant(ticket, want, *line)).collect();
            Some(PlacementMessage::Credit { ticket, grants })
        }
        PlacementMessage::Prospect(shard) => {
            Some(PlacementMessage::Prospects { shard, prospects: global.prospects(now, view) })
        }
        PlacementMessage::Survey { ticket, stuck, displaced } => {
            let stuck = global.first_stuck(now, stuck);
            Some(PlacementMessage::Surveyed {
                ticket,
                free: global.survey(view),
                stuck,
                displaced: global.displaced(now, displaced),
            })
        }
        PlacementMessage::Gauge(shard) => {
            Some(PlacementMessage::Gauged { shard, free_percent: global.free_percent(total) })
        }
        // These are for shards.
        PlacementMessage::Late { .. }
        | PlacementMessage::Gauged { .. }
        | PlacementMessage::Prospects { .. }
        | PlacementMessage::ReportAll
        | PlacementMessage::SaveUp { .. }
        | PlacementMessage::Credit { .. }
        | PlacementMessage::Surveyed { .. } => None,
    }
}
