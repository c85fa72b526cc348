//! Chooses the way by which a request reaches the leader, who may be dead or out of reach.

use std::{collections::BTreeMap, net::SocketAddr};

use upwell_protocol::coordination::{Request, State};
use upwell_protocol::{Duration, Peer, ShardChange, Time};

use crate::random::Random;

/// When requests have brought no new view for this long, the leader may be out of reach, so one takes a detour.
const DETOUR_AFTER: Duration = Duration::from_millis(200);
/// How often a node reports that one address refuses connections.
const REFUSAL_REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LeaderRoute {
    /// Since when requests have gone out with no new view, and no detour, to follow them. Each change to a shard is
    /// timed by itself, or one that the leader keeps refusing would take every detour.
    unanswered_since: Vec<(Option<ShardChange>, Time)>,
    refusals_reported: BTreeMap<SocketAddr, Time>,
}

impl LeaderRoute {
    pub fn route(
        &mut self,
        now: Time,
        request: &Request,
        state: &State,
        leader: Option<Peer>,
        is_leading: bool,
        random: &mut Random,
    ) -> Vec<Peer> {
        let mut route: Vec<Peer> = match *request {
            Request::Suspect(peer)
            | Request::Lags { copy: peer, .. }
            | Request::Change(ShardChange::Demote { copy: peer, .. })
                if leader.is_none_or(|leader| leader == peer) =>
            {
                state.raft_group.voter_slots.clone()
            }
            _ => leader.into_iter().collect(),
        };
        // No view need follow a report of usage.
        if !is_leading && !matches!(request, Request::Usage(..)) && self.takes_detour(now, request) {
            let members = state.view.members.values().map(|member| member.info.peer);
            route.extend(members.skip(random.below(state.view.members.len().max(1))).take(1));
        }
        route
    }

    fn takes_detour(&mut self, now: Time, request: &Request) -> bool {
        let change = if let Request::Change(change) = request { Some(change) } else { None };
        let Some((_, since)) = self.unanswered_since.iter_mut().find(|(other, _)| other.as_ref() == change) else {
            self.unanswered_since.push((change.cloned(), now));
            return false;
        };
        let is_due = now - *since >= DETOUR_AFTER;
        if is_due {
            *since = now;
        }
        is_due
    }

    pub fn handle_news(&mut self) {
        self.unanswered_since.clear();
    }

    /// Whether a refusal at this address is to be reported now. If so, it counts as reported.
    pub fn may_report(&mut self, now: Time, address: SocketAddr) -> bool {
        self.refusals_reported.retain(|_, at| now - *at < REFUSAL_REPORT_INTERVAL);
        let is_new = !self.refusals_reported.contains_key(&address);
        self.refusals_reported.entry(address).or_insert(now);
        is_new
    }
}
