//! The node as one of the pool of global schedulers.

use upwell_protocol::{NodeId, PlacementMessage, Time, View, Want};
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
    match message {
        PlacementMessage::Report(load) => {
            global.handle_report(now, from, load);
            None
        }
        PlacementMessage::Overflow { ticket, wants } => {
            // A shard that is away from home may well need the node that is asking on its behalf.
            let asker = Ticket::from(ticket).shard.home();
            let grant = |want: &Want| {
                let filter = want.shape.terms.filter(view, &want.shape.resources);
                let suits = |node| !want.shape.terms.are_selective() || view.living(node).is_some_and(&filter);
                global.grant(now, asker, want, total, suits)
            };
            let grants = wants.iter().map(grant).collect();
            Some(PlacementMessage::Credit { ticket, grants })
        }
        PlacementMessage::Survey { ticket, stuck, displaced } => {
            let stuck = global.first_stuck(now, stuck);
            Some(PlacementMessage::Surveyed {
                ticket,
                free: global.survey(),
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
        | PlacementMessage::Credit { .. }
        | PlacementMessage::Surveyed { .. } => None,
    }
}
