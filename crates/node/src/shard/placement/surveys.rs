//! Asks the global schedulers what is free, for a client that wants the cluster described or for the planner.

use std::collections::BTreeMap;

use upwell_protocol::session::{NodeReport, Reply};
use upwell_protocol::{
    Displaced, Duration, GroupId, Load, Map, Member, NodeId, PlacementMessage, Resources, ShardId, Time,
};

use super::ticket::Ticket;
use crate::context::Context;
use crate::shard::sessions::ReadId;

const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// How often a view that may be stale is looked at again.
pub(super) const STALE_VIEW_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Surveys {
    open: BTreeMap<u32, Survey>,
    last_number: u32,
    /// Those that want the latest members, and when each asked.
    awaiting_view: Vec<(Time, ReadId)>,
    look_at: Time,
}

struct Survey {
    /// `None` for the planner.
    asker: Option<ReadId>,
    unanswered: usize,
    timeout_at: Time,
    free: Map<NodeId, Resources>,
}

impl Surveys {
    pub fn start(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        asker: Option<ReadId>,
        stuck: Option<GroupId>,
        displaced: Vec<Displaced>,
    ) {
        self.last_number = self.last_number.wrapping_add(1);
        let (ticket, schedulers) = (Ticket { shard, number: self.last_number }.into(), &cx.view.schedulers);
        schedulers
            .iter()
            .for_each(|node| cx.send(*node, PlacementMessage::Survey { ticket, stuck, displaced: displaced.clone() }));
        let survey =
            Survey { asker, unanswered: schedulers.len(), timeout_at: cx.now + ANSWER_TIMEOUT, free: Map::default() };
        self.open.insert(self.last_number, survey);
    }

    pub fn describe_latest(&mut self, now: Time, asker: ReadId) {
        self.awaiting_view.push((now, asker));
    }

    pub fn handle_answer(&mut self, number: u32, free: Vec<(NodeId, Resources)>) {
        if let Some(survey) = self.open.get_mut(&number) {
            survey.unanswered = survey.unanswered.saturating_sub(1);
            survey.free.extend(free);
        }
    }

    /// `load_here` is fresher than any report. Returns what the planner asked for, once that is known.
    pub fn poll(&mut self, cx: &mut Context, load_here: Option<&Load>) -> Option<Map<NodeId, Resources>> {
        let (now, mut for_planner) = (cx.now, None);
        while self.awaiting_view.first().is_some_and(|(asked_at, _)| cx.is_view_as_recent_as(*asked_at)) {
            Self::describe(cx, self.awaiting_view.remove(0).1, &Map::default());
        }
        self.look_at = now + STALE_VIEW_GAP;
        for (_, mut survey) in self.open.extract_if(.., |_, survey| survey.unanswered == 0 || survey.timeout_at <= now)
        {
            let here = load_here.zip(cx.view.living(cx.me()));
            survey.free.extend(here.map(|(load, info)| (cx.me(), load.vacant().among(info.resources.other.keys()))));
            let Some(asker) = survey.asker else {
                for_planner = Some(survey.free);
                continue;
            };
            Self::describe(cx, asker, &survey.free);
        }
        for_planner
    }

    /// A living node that is not in `free` is shown as idle.
    pub fn describe(cx: &mut Context, asker: ReadId, free: &Map<NodeId, Resources>) {
        let report = |Member { info, alive, .. }: &Member| {
            let free = free.get(&info.peer.node).unwrap_or(&info.resources);
            NodeReport {
                info: info.clone(),
                alive: *alive,
                free: if *alive && !cx.view.awaits_room(info.peer.node) { free.clone() } else { Resources::default() },
            }
        };
        let nodes = cx.view.listed_members().map(report).collect();
        let shards = cx.view.shards.keys().copied().collect();
        cx.reply(asker.session, Reply::Cluster { number: asker.number, nodes, shards });
    }

    pub fn deadline(&self) -> Option<Time> {
        self.open.values().map(|survey| survey.timeout_at).chain(self.awaiting_view.first().map(|_| self.look_at)).min()
    }
}
