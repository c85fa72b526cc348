//! Finds room for the placement groups that this shard owns.

use std::collections::BTreeSet;

use upwell_protocol::{Duration, GroupId, Map, NodeId, Resources, Time};
use upwell_scheduler::{Room, arrange};
use upwell_store::tables::{Decision, Record};

use super::ledger::Ledger;
use super::surveys::Surveys;
use crate::context::Context;

/// The pause before another look for room doubles from this...
const MIN_PAUSE: Duration = Duration::from_millis(2);
/// ...to this.
const MAX_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Planner {
    /// Groups that may have vacant bundles.
    waiting: BTreeSet<GroupId>,
    /// `None` during a survey, and while no group would fit even an empty cluster.
    survey_at: Option<Time>,
    pause: Duration,
}

fn rooms<'a>(cx: &Context<'a>, free: &Map<NodeId, Resources>) -> Vec<Room<'a>> {
    let view = cx.view;
    let nodes = view.members.keys().filter_map(|node| view.working(*node)).filter(|info| info.takes_work());
    nodes.map(|info| Room { info, free: free.get(&info.peer.node).unwrap_or(&info.resources).clone() }).collect()
}

impl Planner {
    /// The group is new, or a round of it has ended.
    pub fn consider(&mut self, now: Time, ledger: &Ledger, group: GroupId) {
        let tables = ledger.tables();
        let spec = tables.job(group.task).and_then(|job| job.group());
        if spec.is_some_and(|spec| tables.groups().needs_round(group, spec)) {
            self.waiting.insert(group);
            // After a refusal the same stale reports would lead to the same choice.
            if tables.groups().has_tried(group) { self.look_later(now) } else { self.hurry(now) }
        }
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

    pub fn poll(&mut self, cx: &mut Context, ledger: &Ledger, surveys: &mut Surveys) {
        if self.survey_at.take_if(|at| *at <= cx.now).is_some() {
            surveys.start(cx, ledger.shard, None);
        }
    }

    pub fn handle_survey(&mut self, cx: &mut Context, ledger: &mut Ledger, free: &Map<NodeId, Resources>) {
        let (mut rooms, empty) = (rooms(cx, free), rooms(cx, &Map::default()));
        for group in std::mem::take(&mut self.waiting) {
            let groups = ledger.tables().groups();
            let spec = ledger.tables().job(group.task).and_then(|job| job.group());
            let Some(spec) = spec.filter(|spec| groups.needs_round(group, spec)) else { continue };
            let layout = groups.layout(group, spec);
            if let Some(nodes) = arrange(spec, &layout, &mut rooms) {
                ledger.commit(cx, Record::Group(group, Decision::Try(nodes)));
                continue;
            }
            self.waiting.insert(group);
            if self.survey_at.is_none() && arrange(spec, &layout, &mut empty.clone()).is_some() {
                self.look_later(cx.now);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.survey_at
    }
}
