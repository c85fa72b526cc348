//! Finds room for a placement group on nodes that tasks keep busy.
//!
//! As a node does for a wide task, the owner first watches. Only the room counts that has changed hands since the group
//! began to wait, so that no node saves up, and none holds its bundles idle, behind a task that never ends.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{Displaced, GroupId, GroupSpec, Layout, Map, NodeId, PlacementMessage, Prospect, ShardId, Time};
use upwell_scheduler::{OVERDUE, Room, Searches, arrange, max_wait_after};

use crate::context::Context;

#[derive(Default)]
pub(super) struct Prospects {
    watched_since: BTreeMap<GroupId, Time>,
    /// By the survey that is under way, less what has been planned since.
    nodes: Map<NodeId, Prospect>,
}

impl Prospects {
    /// Call just before a survey, whose answers then follow these.
    pub fn ask(&mut self, cx: &mut Context, shard: ShardId, lacks_room: impl Fn(GroupId) -> bool) {
        self.nodes.clear();
        self.watched_since.retain(|group, _| lacks_room(*group));
        if self.watched_since.values().any(|since| cx.now - *since >= OVERDUE) {
            cx.view.schedulers.iter().for_each(|node| cx.send(*node, PlacementMessage::Prospect(shard)));
        }
    }

    pub fn handle_answer(&mut self, prospects: Vec<Prospect>) {
        self.nodes.extend(prospects.into_iter().map(|prospect| (prospect.node, prospect)));
    }

    pub fn handle_whole(&mut self, group: GroupId) {
        self.watched_since.remove(&group);
    }

    /// Leaves another shard's displaced group the room that it could save up.
    pub fn leave_room(&mut self, cx: &Context, displaced: &Displaced, searches: &mut Searches) {
        self.take(cx, &displaced.spec, &displaced.layout, Time(0), searches);
    }

    /// For a group that finds no free room. Tells the nodes that it chooses to save up.
    pub fn arrange(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        spec: &GroupSpec,
        layout: &Layout,
        searches: &mut Searches,
    ) -> Option<Vec<(u32, NodeId)>> {
        let since = *self.watched_since.entry(group).or_insert(cx.now);
        let chosen = (cx.now - since >= OVERDUE).then(|| self.take(cx, spec, layout, since, searches))??;
        self.watched_since.insert(group, cx.now);
        for node in BTreeSet::from_iter(chosen.iter().map(|(_, node)| *node)) {
            cx.send(node, PlacementMessage::SaveUp { group, max_wait: max_wait_after(cx.now - since) });
        }
        Some(chosen)
    }

    fn take(
        &mut self,
        cx: &Context,
        spec: &GroupSpec,
        layout: &Layout,
        since: Time,
        searches: &mut Searches,
    ) -> Option<Vec<(u32, NodeId)>> {
        let nodes = cx.view.working_nodes().take_while(|_| !self.nodes.is_empty()).filter(|info| info.takes_work());
        let rooms = nodes.filter_map(|info| {
            let Prospect { capacity, lasting, .. } = self.nodes.get(&info.peer.node)?;
            let mut free = capacity.clone();
            lasting.iter().filter(|(age, _)| *age >= cx.now - since).for_each(|(_, held)| free.subtract(held));
            Some(Room { info, free })
        });
        arrange(spec, layout, &mut Vec::from_iter(rooms), searches).inspect(|chosen| self.note_planned(spec, chosen))
    }

    pub fn note_planned(&mut self, spec: &GroupSpec, chosen: &[(u32, NodeId)]) {
        for (index, node) in chosen {
            self.nodes.entry(*node).and_modify(|it| it.capacity.subtract(&spec.bundles[*index as usize].resources));
        }
    }
}
