//! Chooses the shards through which this one borrows an object that it knows only by its ID.
//!
//! In a large cluster, nodes are grouped by seniority, and the groups in groups. One shard of each group borrows from
//! the next for all of it, so the owner of an ID that everyone reads hears from only a few. A route always leads to the
//! lender of a larger group than any that this shard lends to, whatever the view, so no two shards can borrow from each
//! other.

use std::iter;

use upwell_protocol::{ObjectId, Outage, ShardId, View};
use upwell_store::tables::{By, Record};

use super::shard_log::ShardLog;
use crate::context::Context;

/// The record by which `by` takes these holds.
pub(crate) fn hold(cx: &Context, shard_log: &ShardLog, by: By, objects: Vec<ObjectId>) -> Record {
    let limits = cx.copies.limits();
    let is_stray = |id: &&ObjectId| id.owner() != shard_log.shard && !shard_log.tables().objects().contains(**id);
    let mut routes: Vec<(ShardId, Vec<ShardId>)> = Vec::new();
    for owner in objects.iter().filter(|_| limits.is_large(cx.view)).filter(is_stray).map(|id| id.owner()) {
        if routes.iter().all(|(known, _)| *known != owner) {
            routes.push((owner, route(cx.view, shard_log.shard, owner, limits.group_size())));
        }
    }
    Record::Hold { by, objects, routes }
}

fn route(view: &View, shard: ShardId, owner: ShardId, group_size: usize) -> Vec<ShardId> {
    let me = view.seniority(shard.home());
    let sizes = iter::successors(Some(group_size), |size| size.checked_mul(group_size));
    // Owners differ in which member lends for a group, so that no shard lends for all of them.
    let lender_for = |size| me - me % size + view.seniority(owner.home()) % size;
    let lenders: Vec<_> = sizes.take_while(|size| *size < view.members.len()).map(lender_for).collect();
    let mut above = lenders.rsplit(|lender| *lender == me).next().unwrap_or_default().to_vec();
    above.dedup();
    let members = above.into_iter().filter_map(|wanted| view.members.values().find(|it| it.seniority == wanted));
    let shards = members.map(|member| member.info.peer.node.shard()).take_while(|lender| *lender != owner);
    shards.filter(|lender| Outage::of(view, *lender).is_none()).collect()
}
