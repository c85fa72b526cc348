//! Chooses the way by which a request reaches the leader, who may be dead or out of reach.

use std::{collections::BTreeMap, net::SocketAddr};

use upwell_protocol::coordination::{Request, State};
use upwell_protocol::{Duration, Peer, Time};

use crate::random::Random;

/// When requests have brought no new view for this long, the leader may be out of reach, so one takes a detour.
const DETOUR_AFTER: Duration = Duration::from_millis(200);
/// How often a node reports that one address refuses connections.
const REFUSAL_REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Courier {
    /// Since when requests have gone out with no new view, and no detour, to follow them.
    unanswered_since: Option<Time>,
    refusals_reported: BTreeMap<SocketAddr, Time>,
}

impl Courier {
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
            Request::Suspect(peer) if leader.is_none_or(|leader| leader == peer) => state.council.seats.clone(),
            _ => leader.into_iter().collect(),
        };
        if !is_leading && now - *self.unanswered_since.get_or_insert(now) >= DETOUR_AFTER {
            self.unanswered_since = Some(now);
            let members = state.view.members.values().map(|member| member.info.peer);
            route.extend(members.skip(random.below(state.view.members.len().max(1))).take(1));
        }
        route
    }

    pub fn handle_news(&mut self) {
        self.unanswered_since = None;
    }

    /// Whether a refusal at this address is to be reported now. If so, it counts as reported.
    pub fn may_report(&mut self, now: Time, address: SocketAddr) -> bool {
        self.refusals_reported.retain(|_, at| now - *at < REFUSAL_REPORT_INTERVAL);
        let is_new = !self.refusals_reported.contains_key(&address);
        self.refusals_reported.entry(address).or_insert(now);
        is_new
    }
}
