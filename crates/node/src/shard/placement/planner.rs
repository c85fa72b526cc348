//! Finds room for the placement groups that this shard owns.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{
    CallerId, Displaced, Duration, GroupId, GroupSpec, Layout, Map, NodeId, Prospect, Resources, Time, earliest,
};
use upwell_scheduler::{MAX_DISPLACED, Room, Searches, arrange};
use upwell_store::tables::{Decision, Displacement, Record};

use super::prospects::{Prospects, prefer_free_room};
use super::restarts::Restarts;
use super::surveys::Surveys;
use super::waiting;
use crate::context::Context;
use crate::shard::log::ShardLog;

/// The pause before another look for room doubles from this...
const MIN_PAUSE: Duration = Duration::from_millis(2);
/// ...to this.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// A survey looks at each waiting group. So that they take only a share of the node's time, the next waits this long for
/// each.
const PAUSE_PER_GROUP: Duration = Duration::from_micros(10);
/// A survey remembers so many kinds of group that it has found no room for.
const MAX_MISFITS: usize = 8;
/// Groups that have each lost a bundle may hold the room that the others need. So of those that have lacked one for
/// this long, all but the first give up the rest.
const STUCK_AFTER: Duration = Duration::from_secs(30);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);
const NOT_FOUND: &str =
    "is so tight that no way to fit it has been found yet. The search goes on. One more node would help.";
const TOO_LARGE: &str = "would not fit the living nodes even if they were idle. It waits for more to join.";

#[derive(Default)]
pub(crate) struct Planner {
    /// Groups that may have vacant bundles.
    waiting: BTreeSet<GroupId>,
    /// Those of them that hold bundles and would fit an empty cluster, and since when.
    broken: BTreeMap<GroupId, Time>,
    /// Those that have been whole, and have a round under way.
    returning: BTreeSet<GroupId>,
    pub restarts: Restarts,
    /// The first stuck group of the whole cluster, by the survey that is under way.
    first_stuck: Option<GroupId>,
    /// Those of the whole cluster, by the same survey.
    displaced: BTreeMap<GroupId, Displaced>,
    /// `None` during a survey, and while no group is displaced or would fit even an empty cluster.
    survey_at: Option<Time>,
    pause: Duration,
    /// None begins before this.
    rests_until: Time,
    prospects: Prospects,
    searches: Searches,
    /// The groups of which it is not known yet whether they would fit an empty cluster, and since when.
    undecided: BTreeMap<GroupId, Time>,
    warned: BTreeSet<(CallerId, Resources, &'static str)>,
}

fn rooms<'a>(cx: &Context<'a>, free: &Map<NodeId, Resources>) -> Vec<Room<'a>> {
    let view = cx.view;
    let nodes = view.working_nodes().filter(|info| info.takes_work());
    nodes.map(|info| Room { info, free: free.get(&info.peer.node).unwrap_or(&info.resources).clone() }).collect()
}

/// Whether the whole group would find room now, if it gave up the bundles that it has.
fn fits_afresh(spec: &GroupSpec, layout: &Layout, rooms: &[Room], searches: &mut Searches) -> bool {
    let mut rooms = rooms.to_vec();
    for (bundle, node) in spec.bundles.iter().zip(layout) {
        let own = rooms.iter_mut().filter(|room| Some(room.info.peer.node) == *node);
        own.for_each(|room| room.free.add(&bundle.resources));
    }
    arrange(spec, &vec![None; layout.len()], &mut rooms, searches).is_some()
}

fn lacks_room(shard_log: &ShardLog, group: GroupId) -> bool {
    let spec = shard_log.tables().work_item(group.task).and_then(|work_item| work_item.group());
    spec.is_some_and(|spec| shard_log.tables().groups().layout(group, spec).contains(&None))
}

impl Planner {
    /// The group is new, or a round of it has ended.
    pub fn consider(&mut self, now: Time, shard_log: &ShardLog, group: GroupId) {
        let tables = shard_log.tables();
        let spec = tables.work_item(group.task).and_then(|work_item| work_item.group());
        if spec.is_some_and(|spec| tables.groups().needs_round(group, spec)) {
            self.waiting.insert(group);
            // After a refusal the same stale reports would lead to the same choice.
            if tables.groups().has_tried(group) { self.look_later(now) } else { self.hurry(now) }
        } else if !lacks_room(shard_log, group) {
            self.prospects.handle_whole(group);
        }
    }

    /// These need no room until they are considered again.
    pub fn forget(&mut self, is_forgotten: impl Fn(GroupId) -> bool) {
        self.waiting.retain(|group| !is_forgotten(*group));
    }

    /// Something has happened that may make room.
    pub fn hurry(&mut self, now: Time) {
        (self.survey_at, self.pause) = ((!self.waiting.is_empty()).then_some(now), Duration::ZERO);
    }

    fn look_later(&mut self, now: Time) {
        if self.survey_at.is_none() {
            self.pause = (self.pause * 2).clamp(MIN_PAUSE, MAX_PAUSE);
            self.survey_at = Some(now + self.pause);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &ShardLog, surveys: &mut Surveys) {
        if self.searches.poll(cx.now) {
            self.look_later(cx.now);
        }
        if self.survey_at.take_if(|at| self.rests_until.max(*at) <= cx.now).is_some() {
            self.first_stuck = self.broken.keys().copied().find(|group| self.is_stuck(cx.now, *group));
            let groups = shard_log.tables().groups();
            self.returning.retain(|group| groups.asked(*group).next().is_some());
            let own =
                self.waiting.union(&self.returning).filter(|group| groups.was_whole(**group)).filter_map(|&group| {
                    let spec = shard_log.tables().work_item(group.task)?.group()?;
                    Some(Displaced { group, spec: spec.clone(), layout: groups.layout(group, spec) })
                });
            self.displaced.clear();
            self.prospects.ask(cx, shard_log.shard, groups, |group| lacks_room(shard_log, group));
            surveys.start(cx, shard_log.shard, None, self.first_stuck, own.take(MAX_DISPLACED).collect());
        }
    }

    fn is_stuck(&self, now: Time, group: GroupId) -> bool {
        self.broken.get(&group).is_some_and(|since| now - *since >= STUCK_AFTER)
    }

    pub fn handle_stuck(&mut self, group: Option<GroupId>) {
        self.first_stuck = self.first_stuck.into_iter().chain(group).min();
    }

    pub fn handle_displaced(&mut self, displaced: Vec<Displaced>) {
        self.displaced.extend(displaced.into_iter().map(|it| (it.group, it)));
    }

    pub fn handle_prospects(&mut self, prospects: Vec<Prospect>) {
        self.prospects.handle_answer(prospects);
    }

    pub fn handle_survey(&mut self, cx: &mut Context, shard_log: &mut ShardLog, free: &Map<NodeId, Resources>) {
        let (mut rooms, empty) = (rooms(cx, free), rooms(cx, &Map::default()));
        let (mut broken, mut undecided) = (BTreeMap::new(), BTreeMap::new());
        let mut waiting = Vec::from_iter(std::mem::take(&mut self.waiting));
        waiting.sort_by_key(|group| !shard_log.tables().groups().was_whole(*group));
        self.displaced.retain(|group, it| group.owner() != shard_log.shard && it.layout.len() == it.spec.bundles.len());
        // Their nodes' reports may not show them yet, and a node that refuses one may agree a moment later.
        for &group in &self.returning {
            let Some(spec) = shard_log.tables().work_item(group.task).and_then(|it| it.group()) else { continue };
            for (index, node, _) in shard_log.tables().groups().asked(group) {
                let asked = rooms.iter_mut().filter(|room| room.info.peer.node == node);
                asked.for_each(|room| room.free.subtract(&spec.bundles[index as usize].resources));
                self.prospects.note_planned(spec, &[(index, node)]);
            }
        }
        let mut misfits = Vec::new();
        for group in waiting {
            let groups = shard_log.tables().groups();
            let was_whole = groups.was_whole(group);
            if !was_whole {
                // Room that another shard's displaced group is about to take is left to it. If that would not be enough
                // for it, it holds nobody up.
                for displaced in std::mem::take(&mut self.displaced).into_values() {
                    match arrange(&displaced.spec, &displaced.layout, &mut rooms, &mut self.searches) {
                        Some(nodes) => self.prospects.note_planned(&displaced.spec, &nodes),
                        None => self.prospects.leave_room(cx, &displaced, &mut self.searches),
                    }
                }
            }
            let spec = shard_log.tables().work_item(group.task).and_then(|work_item| work_item.group());
            let Some(spec) = spec else { continue };
            if !groups.needs_round(group, spec) {
                if self.prospects.is_watching(group) && groups.asked(group).next().is_some() {
                    prefer_free_room(cx, groups, (group, spec), &mut rooms, &mut self.searches);
                    self.waiting.insert(group);
                    self.look_later(cx.now);
                }
                continue;
            }
            let layout = groups.layout(group, spec);
            let is_new = !was_whole && layout.iter().all(Option::is_none);
            // The room only shrinks as a survey goes on.
            let is_misfit = is_new && misfits.contains(spec);
            if is_misfit && self.survey_at.is_some() && self.prospects.is_behind(group) {
                self.waiting.insert(group);
                undecided.extend(self.undecided.get(&group).map(|since| (group, *since)));
                continue;
            }
            let in_free_room = arrange(spec, &layout, &mut rooms, &mut self.searches)
                .inspect(|it| self.prospects.note_planned(spec, it));
            let must_save_up = in_free_room.is_none();
            if let Some(nodes) =
                in_free_room.or_else(|| self.prospects.arrange(cx, group, spec, &layout, &mut self.searches))
            {
                if !was_whole && nodes.iter().any(|(_, node)| self.restarts.is_recent(cx.now, *node)) {
                    self.waiting.insert(group);
                    self.look_later(cx.now);
                    continue;
                }
                self.returning.extend(was_whole.then_some(group));
                let mut senders = BTreeSet::from_iter(groups.watchers(group).filter(|_| was_whole));
                let hosts = nodes.iter().map(|(_, node)| node.shard()).filter(|_| !senders.is_empty());
                for host in BTreeSet::from_iter(hosts) {
                    for shard in std::mem::replace(&mut senders, [host].into()) {
                        shard_log.commit(cx, Record::Group(group, Decision::Tell(host, Displacement::KeepFor(shard))));
                    }
                }
                shard_log.commit(cx, Record::Group(group, Decision::Try(nodes)));
                if must_save_up {
                    self.waiting.insert(group);
                    self.look_later(cx.now);
                }
                continue;
            }
            self.waiting.insert(group);
            if is_new && !is_misfit && misfits.len() < MAX_MISFITS && self.prospects.is_overdue(cx.now, group) {
                misfits.push(spec.clone());
            }
            let holds_bundles = layout.iter().any(Option::is_some);
            let doubts = self.searches.undecided();
            if self.survey_at.is_some() && !holds_bundles && !self.undecided.contains_key(&group) {
                continue;
            } else if arrange(spec, &layout, &mut empty.clone(), &mut self.searches).is_none() {
                if self.searches.undecided() > doubts {
                    let since = self.undecided.get(&group).copied().unwrap_or(cx.now);
                    undecided.insert(group, since);
                    if cx.now - since >= SEARCH_TIMEOUT {
                        self.warn_of(cx, shard_log, group, NOT_FOUND);
                    }
                    self.look_later(cx.now);
                    continue;
                }
                let vacant = vec![None; layout.len()];
                if !holds_bundles || arrange(spec, &vacant, &mut empty.clone(), &mut self.searches).is_none() {
                    self.warn_of(cx, shard_log, group, TOO_LARGE);
                    if was_whole {
                        self.look_later(cx.now);
                    }
                    continue;
                }
                // The bundles that are left stand in the way of the others, and always will.
                shard_log.commit(cx, Record::Group(group, Decision::Yield));
                self.look_later(cx.now);
                continue;
            }
            self.look_later(cx.now);
            let is_behind = || self.first_stuck.is_some_and(|first| first < group);
            if self.is_stuck(cx.now, group) && (is_behind() || fits_afresh(spec, &layout, &rooms, &mut self.searches)) {
                shard_log.commit(cx, Record::Group(group, Decision::Yield));
            } else if holds_bundles && was_whole {
                // One that has given room back has met no failure, so its other bundles' work must not be ended.
                broken.insert(group, self.broken.get(&group).copied().unwrap_or(cx.now));
            }
        }
        (self.broken, self.undecided) = (broken, undecided);
        self.searches.forget_unasked();
        self.rests_until = cx.now + (PAUSE_PER_GROUP * self.waiting.len() as u32).min(MAX_PAUSE);
    }

    fn warn_of(&mut self, cx: &mut Context, shard_log: &mut ShardLog, group: GroupId, verdict: &'static str) {
        let Some(spec) = shard_log.tables().work_item(group.task).and_then(|work_item| work_item.group()) else {
            return;
        };
        let mut total = Resources::default();
        spec.bundles.iter().for_each(|bundle| total.add(&bundle.resources));
        if let Some(driver) = shard_log.tables().work_item(group.task).map(|work_item| work_item.spec().driver)
            && self.warned.insert((driver, total.clone(), verdict))
        {
            let text = format!("A placement group of {} bundle(s), with {total} in all, {verdict}", spec.bundles.len());
            waiting::warn(cx, shard_log, driver, format_args!("{total} {verdict}"), text);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.survey_at.map(|at| at.max(self.rests_until)), self.searches.deadline()])
    }
}
