//! Chooses the shards through which this one looks names up. They form a tree by seniority, under the registry.

use std::iter;

use upwell_protocol::{Outage, ShardId, View};
use upwell_store::tables::Record;

use super::ledger::Ledger;
use crate::context::Context;

/// Call before a lookup is submitted. A route stays for as long as all of its shards are saving.
pub(crate) fn review(cx: &mut Context, ledger: &mut Ledger) {
    let (view, fan_out, current) = (cx.view, cx.copies.limits().name_fan_out, ledger.tables().name_route());
    let is_sound = !current.is_empty() && current.iter().all(|shard| Outage::of(view, *shard).is_none());
    if !is_sound && view.members.len() > fan_out * fan_out {
        let route = route(view, ledger.shard, fan_out);
        if route != current {
            ledger.commit(cx, Record::NameRoute(route));
        }
    }
}

fn route(view: &View, shard: ShardId, fan_out: usize) -> Vec<ShardId> {
    // The registry has claims to see to as well, so it is given fewer children than the others.
    let parent = |seniority: &usize| Some(seniority.checked_sub(fan_out + 1)? / (fan_out * fan_out) + 1);
    let ancestors = iter::successors(Some(view.seniority(shard.home())), parent).skip(1);
    let shards = ancestors.filter_map(|wanted| view.members.values().find(|member| member.seniority == wanted));
    let shards = shards.map(|member| member.info.peer.node.shard()).filter(|shard| Outage::of(view, *shard).is_none());
    shards.chain([view.registry]).collect()
}
