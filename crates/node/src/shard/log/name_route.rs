//! Chooses the shards through which this one looks names up. They form a tree by seniority, under the registry.
//! Once the first registry is lost there is no tree, and all lookups go to its successor.

use std::iter;

use upwell_protocol::{Outage, ShardId, View};
use upwell_store::tables::Record;

use super::shard_log::ShardLog;
use crate::context::Context;

/// Call before a lookup is submitted. A route stays for as long as all of its shards are saving.
pub(crate) fn review(cx: &mut Context, shard_log: &mut ShardLog) {
    let (view, fan_out, current) = (cx.view, cx.copies.limits().name_fan_out, shard_log.tables().name_route());
    let is_sound = !current.is_empty() && current.iter().all(|shard| Outage::of(view, *shard).is_none());
    if !is_sound && !view.is_lost(view.registry) && view.members.len() > fan_out * fan_out {
        let route = route(view, shard_log.shard, fan_out);
        if route != current {
            shard_log.commit(cx, Record::NameRoute(route));
        }
    }
}

/// Call once losses are recorded. Shards hear of them at different times, but all come to the same successor in the
/// end.
pub(crate) fn replace_lost_registry(cx: &mut Context, shard_log: &mut ShardLog) {
    if shard_log.tables().shard_outbox().is_closed(shard_log.tables().registry()) {
        let view = cx.view;
        let left = || view.shards.keys().copied().filter(|shard| !view.is_lost(*shard));
        let successor = left().min_by_key(|shard| view.seniority(shard.home())).expect("this shard is left");
        let owners = if successor == shard_log.shard { left().collect() } else { Vec::new() };
        shard_log.commit(cx, Record::Succession { successor, owners });
    }
}

/// No route has more shards than this.
pub(super) fn longest(cx: &Context) -> u32 {
    ancestors(cx.view.members.len(), cx.copies.limits().name_fan_out).count() as u32 + 1
}

fn ancestors(seniority: usize, fan_out: usize) -> impl Iterator<Item = usize> {
    // The registry has claims to see to as well, so it is given fewer children than the others.
    let parent = move |seniority: &usize| Some(seniority.checked_sub(fan_out + 1)? / (fan_out * fan_out) + 1);
    iter::successors(Some(seniority), parent).skip(1)
}

fn route(view: &View, shard: ShardId, fan_out: usize) -> Vec<ShardId> {
    let ancestors = ancestors(view.seniority(shard.home()), fan_out);
    let shards = ancestors.filter_map(|wanted| view.members.values().find(|member| member.seniority == wanted));
    let shards = shards.map(|member| member.info.peer.node.shard()).filter(|shard| Outage::of(view, *shard).is_none());
    shards.chain([view.registry]).collect()
}
