//! Finds room for a placement group on nodes that smaller work keeps busy.
//!
//! As a node does for a wide task, the owner first watches. Only the room counts that has changed hands since the group
//! began to wait, so that no node saves up, and none holds its bundles idle, behind a task that never ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use upwell_protocol::{
    Displaced, Duration, GroupId, GroupSpec, Layout, Map, NodeId, PlacementMessage, Prospect, Resources, ShardId, Time,
};
use upwell_scheduler::{OVERDUE, Room, Searches, arrange, max_wait_after};
use upwell_store::tables::Groups;

use crate::context::Context;

#[derive(Default)]
pub(super) struct Prospects {
    watched_since: BTreeMap<GroupId, Time>,
    /// By the survey that is under way, less what has been planned since.
    nodes: Map<NodeId, Prospect>,
    /// The watched groups take turns to count on the room of actors and groups. If all of a sweep's saved up at once,
    /// much would stand idle.
    turns: VecDeque<GroupId>,
}

impl Prospects {
    /// Call just before a survey, whose answers then follow these.
    pub fn ask(&mut self, cx: &mut Context, shard: ShardId, groups: &Groups, lacks_room: impl Fn(GroupId) -> bool) {
        self.nodes.clear();
        self.watched_since.retain(|group, _| lacks_room(*group));
        if self.turns.front().is_some_and(|group| groups.asked(*group).next().is_none()) {
            self.turns.rotate_left(1);
        }
        self.turns.retain(|group| self.watched_since.contains_key(group));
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
        self.take(cx, &displaced.spec, &displaced.layout, Time(0), false, searches);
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
        let since = *self.watched_since.entry(group).or_insert_with(|| {
            self.turns.push_back(group);
            cx.now
        });
        let has_turn = self.turns.front() == Some(&group);
        let chosen = (cx.now - since >= OVERDUE).then(|| self.take(cx, spec, layout, since, has_turn, searches))??;
        self.watched_since.insert(group, cx.now);
        for node in BTreeSet::from_iter(chosen.iter().map(|(_, node)| *node)) {
            cx.send(node, PlacementMessage::SaveUp { group, max_wait: max_wait_after(cx.now - since) });
        }
        Some(chosen)
    }

    pub fn is_watching(&self, group: GroupId) -> bool {
        self.watched_since.contains_key(&group)
    }

    /// Whether it has waited for long enough to count on room that changes hands.
    pub fn is_overdue(&self, now: Time, group: GroupId) -> bool {
        self.watched_since.get(&group).is_some_and(|since| now - *since >= OVERDUE)
    }

    /// Whether it is watched, and it is another's turn.
    pub fn is_behind(&self, group: GroupId) -> bool {
        self.is_watching(group) && self.turns.front() != Some(&group)
    }

    fn take(
        &mut self,
        cx: &Context,
        spec: &GroupSpec,
        layout: &Layout,
        since: Time,
        has_turn: bool,
        searches: &mut Searches,
    ) -> Option<Vec<(u32, NodeId)>> {
        let nodes = cx.view.working_nodes().take_while(|_| !self.nodes.is_empty()).filter(|info| info.takes_work());
        let rooms = nodes.filter_map(|info| {
            let prospect = self.nodes.get(&info.peer.node)?;
            let free = prospect.turnover_within(&info.resources, cx.now - since);
            Some(Room { info, free: if has_turn { free } else { free.at_most(&prospect.capacity) } })
        });
        arrange(spec, layout, &mut Vec::from_iter(rooms), searches).inspect(|chosen| self.note_planned(spec, chosen))
    }

    pub fn note_planned(&mut self, spec: &GroupSpec, chosen: &[(u32, NodeId)]) {
        for (index, node) in chosen {
            let planned = &spec.bundles[*index as usize].resources;
            self.nodes.entry(*node).and_modify(|prospect| prospect.withhold(planned));
        }
    }
}

/// Calls off a round for which nodes are saving up, if other room has come free. That is then taken out of `rooms`.
pub(super) fn prefer_free_room(
    cx: &mut Context,
    groups: &Groups,
    (group, spec): (GroupId, &GroupSpec),
    rooms: &mut [Room],
    searches: &mut Searches,
) {
    let (asked, mut offered) = (groups.asked(group), rooms.to_vec());
    // What such a node has reported may or may not show the bundles.
    let mut granted = BTreeMap::from_iter(asked.clone().map(|(_, node, _)| (node, Resources::default())));
    for (index, node, _) in asked.clone().filter(|(.., has_agreed)| *has_agreed) {
        granted.entry(node).or_default().add(&spec.bundles[index as usize].resources);
    }
    for room in &mut offered {
        granted.remove(&room.info.peer.node).into_iter().for_each(|granted| room.free = granted);
    }
    let Some(chosen) = arrange(spec, &groups.layout(group, spec), &mut offered, searches) else { return };
    for (index, node) in chosen {
        let room = rooms.iter_mut().filter(|room| room.info.peer.node == node);
        room.for_each(|room| room.free.subtract(&spec.bundles[index as usize].resources));
    }
    for (_, node, _) in asked.filter(|(.., has_agreed)| !has_agreed) {
        cx.send(node, PlacementMessage::SaveUp { group, max_wait: Duration::ZERO });
    }
}
