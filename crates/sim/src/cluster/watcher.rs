//! Now and then asks a node all that a watcher can, in whatever state the faults have left it. It must not panic.

use upwell_node::Node;
use upwell_protocol::Time;
use upwell_protocol::watch::Query;

/// About one poll in this many is watched. The clock chooses which, so that no seed's randomness is drawn on.
const RARITY: u64 = 61;
const LISTED: u32 = 8;

pub fn look_at(node: &Node, now: Time) {
    if now.0.is_multiple_of(RARITY) {
        let query = Query { spans: 1, incidents: 1, errors: 1, tasks: LISTED, actors: LISTED, ..Query::default() };
        for work_item in node.account(now, &query).work_items {
            let found = node.account(now, &Query { about: Some(work_item.id), ..Query::default() }).work_items;
            assert!(found.iter().any(|it| it.id == work_item.id), "{work_item:?} is listed, and cannot be explained");
        }
    }
}
