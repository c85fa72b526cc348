//! Ways round broken links. Two nodes that cannot reach each other may both reach the voters, and then neither is dead.
//!
//! Whoever has waited too long for a peer *doubts* the link. Only then is it probed: directly, and if that brings no
//! echo, through one third node after another. An echo returns the way that its probe came, so it proves both
//! directions. A peer that is dead or slow answers by no way, and so costs nothing but probes.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, NodeId, Peer, Time, View};

const SEARCH_GAP: Duration = Duration::from_millis(200);
/// A relay route that is in use is checked this often, and so is the direct link.
const CHECK_GAP: Duration = Duration::from_secs(1);
/// How long a search goes on after anyone last cared.
const SEARCH_ROUNDS: u32 = 8;
/// After this many rounds without an echo, relays are asked to look for relays of their own.
const ONE_RELAY_ROUNDS: u32 = 8;
/// A link is worth a warning once so many rounds have had an echo through a relay, and none directly. Time alone would
/// show nothing, since a link that is not in use is not probed.
const WARN_AFTER_ROUNDS: u32 = 4;
/// A node that has lost one link has often lost many. So it warns once, and again only after this long a calm.
const CALM: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Bypasses {
    doubted: BTreeMap<Peer, Link>,
    /// When a link was last found to be worth a warning.
    alarmed_at: Option<Time>,
}

#[derive(Default)]
struct Link {
    /// The third node that last brought an echo, and in how many rounds one has.
    relay_route: Option<(Peer, u32)>,
    /// Rounds of probes since the last echo.
    silent_rounds: u32,
    /// None are left while nobody has a use for the link, so that an idle cluster stays idle.
    rounds_left: u32,
    probe_at: Time,
    relays_tried: usize,
}

pub(crate) struct Probe {
    pub to: Peer,
    pub via: Option<Peer>,
    pub may_go_onward: bool,
}

impl Bypasses {
    pub fn doubt(&mut self, peer: Peer) {
        self.doubted.entry(peer).or_default().rounds_left = SEARCH_ROUNDS;
    }

    /// The third node through which to reach the peer, if any.
    pub fn via(&mut self, peer: Peer) -> Option<Peer> {
        self.consult(peer)?.relay_route.map(|(via, _)| via)
    }

    /// Whether the peer is reached only through a third node, or not at all.
    pub fn is_broken(&mut self, peer: Peer) -> bool {
        self.consult(peer).is_some_and(|link| link.relay_route.is_some() || link.silent_rounds > 1)
    }

    /// What is known of a link is kept fresh by asking for it.
    fn consult(&mut self, peer: Peer) -> Option<&Link> {
        let link = self.doubted.get_mut(&peer)?;
        link.rounds_left = SEARCH_ROUNDS;
        Some(link)
    }

    pub fn handle_direct_echo(&mut self, peer: Peer) {
        self.doubted.remove(&peer);
    }

    /// Returns whether it is time to warn of this link.
    pub fn handle_relayed_echo(&mut self, now: Time, peer: Peer, via: Peer) -> bool {
        // One that was asked for in an earlier search has been overtaken by a direct echo.
        let Some(link) = self.doubted.get_mut(&peer).filter(|link| link.relays_tried > 0) else { return false };
        let rounds = link.relay_route.map_or(0, |(_, rounds)| rounds).saturating_add(link.silent_rounds.min(1));
        (link.relay_route, link.silent_rounds, link.rounds_left) = (Some((via, rounds)), 0, 0);
        link.probe_at = now + CHECK_GAP;
        rounds >= WARN_AFTER_ROUNDS && self.alarmed_at.replace(now).is_none_or(|at| now - at >= CALM)
    }

    pub fn handle_view(&mut self, view: &View) {
        let is_living = |peer: Peer| view.living(peer.node).is_some_and(|info| info.peer == peer);
        self.doubted.retain(|peer, _| is_living(*peer));
        for link in self.doubted.values_mut() {
            link.relay_route.take_if(|(via, _)| !is_living(*via));
        }
    }

    pub fn poll(&mut self, now: Time, me: NodeId, view: &View) -> Vec<Probe> {
        let mut probes = Vec::new();
        for (&to, link) in self.doubted.iter_mut().filter(|(_, link)| link.rounds_left > 0 && link.probe_at <= now) {
            let known = link.relay_route.map(|(via, _)| via);
            let fresh = (link.silent_rounds > 0).then(|| link.next_relay(view, me, to.node)).flatten();
            probes.push(Probe { to, via: None, may_go_onward: false });
            let may_go_onward = link.silent_rounds >= ONE_RELAY_ROUNDS;
            probes.extend(known.into_iter().chain(fresh).map(|via| Probe { to, via: Some(via), may_go_onward }));
            link.silent_rounds = link.silent_rounds.saturating_add(1);
            (link.rounds_left, link.probe_at) = (link.rounds_left - 1, now + SEARCH_GAP);
        }
        probes
    }

    pub fn deadline(&self) -> Option<Time> {
        self.doubted.values().filter(|link| link.rounds_left > 0).map(|link| link.probe_at).min()
    }
}

impl Link {
    /// Backups come first, since each is known to reach one of the two ends. Then come the voters, since
    /// they reach all that live.
    fn next_relay(&mut self, view: &View, me: NodeId, peer: NodeId) -> Option<Peer> {
        let backups = |node: NodeId| view.shards.get(&node.shard()).into_iter().flat_map(|config| &config.backups);
        let likely = backups(me).chain(backups(peer)).map(|backup| backup.node).chain(view.voters.iter().copied());
        let others = view.members.keys().copied();
        let relays =
            likely.chain(others).filter(|node| ![me, peer].contains(node)).filter_map(|node| view.living(node));
        // A first search seldom gets beyond the likely ones, so the members are listed only as far as is needed.
        let relays: Vec<_> = relays.take(self.relays_tried + 1).collect();
        let relay = relays[self.relays_tried.checked_rem(relays.len())?];
        self.relays_tried += 1;
        Some(relay.peer)
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::Incarnation;

    use super::*;

    fn peer(node: u32) -> Peer {
        Peer { node: NodeId(node), incarnation: Incarnation(1), address: ([127, 0, 0, 1], node as u16).into() }
    }

    #[test]
    fn a_relays_late_echo_does_not_break_a_link_that_has_answered() {
        let (mut bypasses, far, relay) = (Bypasses::default(), peer(2), peer(3));
        bypasses.doubt(far);
        bypasses.handle_direct_echo(far);
        bypasses.doubt(far);
        bypasses.handle_relayed_echo(Time(0), far, relay);
        assert_eq!((bypasses.via(far), bypasses.is_broken(far)), (None, false));
    }

    #[test]
    fn a_warning_takes_four_rounds_however_far_apart_they_are() {
        let (mut bypasses, far, relay) = (Bypasses::default(), peer(2), peer(3));
        let warnings = [0, 100, 200, 300].map(|at_s| {
            let link = bypasses.doubted.entry(far).or_default();
            (link.relays_tried, link.silent_rounds) = (1, 1);
            [0, 1]
                .map(|_| bypasses.handle_relayed_echo(Time(0) + Duration::from_secs(at_s), far, relay))
                .contains(&true)
        });
        assert_eq!(warnings, [false, false, false, true]);
    }
}
