//! The leader's part in failure detection. A node is dead if a neighbour reports it and it answers the leader
//! neither directly nor through its `relays`.
//!
//! A refused connection may be a firewall's. So it only shortens the wait, once too few ways are left for an answer.
//!
//! With one judge, a broken link between two other nodes kills neither. And since joining takes the same round
//! trip, a node that was declared dead stays out until its fault has healed.
//!
//! Congestion may come too suddenly to have been reported. So the voters are pinged along with each suspect, and no
//! silence convicts until most of them have answered. If they were slow, the suspect may be too.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::coordination::{Body, RaftGroup, State};
use upwell_protocol::events::{LogEvent, Suspicion};
use upwell_protocol::{Duration, Peer, Time, Timeouts};

use crate::delays::{self, Delays};
use crate::{outbox::Outbox, relays, topology};

/// How often a suspect is asked before the leader's timeout ends.
const PINGS: u32 = 12;
/// A suspect that has used up this part of it has probably died, and then nobody is left to report its neighbours.
const WIDEN_AFTER_ONE_IN: u32 = 4;
/// A node that nobody has reported is asked for this many timeouts. If it is dead, it is reported sooner: by whoever
/// becomes its neighbour once the dead around it have been buried.
const UNREPORTED_TIMEOUTS: u32 = 3;
/// How long a verdict waits for other open cases, so that deaths that came together are committed together.
const GATHER_FOR: Duration = Duration::from_millis(100);
/// How long an answer counts as evidence that a node is fit for a voter slot.
const REPORT_ALIVE_FOR: Duration = Duration::from_millis(1000);

struct Case {
    opened: Time,
    /// When the node was reported as silent. One that is asked as a precaution may never be.
    accused: Option<Time>,
    /// It is to have a voter slot, so the leader cannot just let the matter drop.
    is_needed: bool,
    next_ping: Time,
    widened: bool,
    /// The voters that it has refused a connection, the leader included.
    has_refused: BTreeSet<Peer>,
    convicted: Option<Time>,
    /// The nodes that have answered since it was opened, and how soon. Only voters are kept.
    controls: BTreeMap<Peer, Duration>,
}

impl Case {
    /// Otherwise all that is known is that the leader cannot reach it, which may well be the leader's own fault.
    fn matters(&self) -> bool {
        self.accused.is_some() || self.is_needed || self.convicted.is_some()
    }

    /// How long most voters took to answer, once they have.
    fn control_time(&self, me: Peer, raft_group: &RaftGroup) -> Option<Duration> {
        let answered = |voter_slot: &Peer| {
            if *voter_slot == me { Some(Duration::ZERO) } else { self.controls.get(voter_slot).copied() }
        };
        let mut times: Vec<_> = raft_group.voter_slots.iter().filter_map(answered).collect();
        times.sort_unstable();
        times.get(raft_group.majority() - 1).copied()
    }
}

pub(crate) struct FailureProbe {
    timeouts: Timeouts,
    cases: BTreeMap<Peer, Case>,
    answered: BTreeMap<Peer, Time>,
    /// When the cases were opened of those that were lately declared dead. Their answers may yet come.
    closed: BTreeMap<Peer, Time>,
    /// The voters that have been pinged for comparison, and have yet to answer.
    controls: BTreeSet<Peer>,
    unlogged: Vec<LogEvent>,
}

impl FailureProbe {
    pub fn new(timeouts: Timeouts) -> Self {
        let (cases, answered, closed, controls, unlogged) = Default::default();
        FailureProbe { timeouts, cases, answered, closed, controls, unlogged }
    }

    /// For a node that has been silent for a while already.
    pub fn open(&mut self, now: Time, peer: Peer, why: Suspicion) {
        self.open_from(now, now, peer, why);
    }

    /// For one that will have been by `then`.
    pub fn open_from(&mut self, now: Time, then: Time, peer: Peer, why: Suspicion) {
        let accused = self.case(now, peer, why).accused.get_or_insert(then);
        *accused = then.min(*accused);
    }

    /// For one of which nothing is known. Its silence says little, since the leader has yet to connect to it.
    pub fn check(&mut self, now: Time, peer: Peer, why: Suspicion) {
        let is_needed = matches!(why, Suspicion::Candidate);
        self.case(now, peer, why).is_needed |= is_needed;
    }

    fn case(&mut self, now: Time, peer: Peer, why: Suspicion) -> &mut Case {
        if !self.cases.contains_key(&peer) {
            self.unlogged.push(LogEvent::Suspected { suspect: peer, why });
        }
        let (accused, is_needed, widened, has_refused, convicted, controls) = Default::default();
        let case = Case { opened: now, accused, is_needed, next_ping: now, widened, has_refused, convicted, controls };
        self.cases.entry(peer).or_insert(case)
    }

    pub fn dismiss(&mut self, peer: Peer) {
        self.cases.remove(&peer);
    }

    pub fn acquit(&mut self, now: Time, peer: Peer, delays: &mut Delays) {
        let too_late = !self.cases.contains_key(&peer);
        if let Some(opened) = self.cases.remove(&peer).map(|case| case.opened).or_else(|| self.closed.remove(&peer)) {
            delays.note_answer(now, peer.node, now - opened);
            self.unlogged.push(LogEvent::Answered { suspect: peer, after: now - opened, too_late });
        }
        if self.controls.remove(&peer) {
            self.cases.values_mut().for_each(|case| _ = case.controls.entry(peer).or_insert(now - case.opened));
        }
        self.answered.insert(peer, now);
    }

    /// A refusal counts only against a node that is already suspect: it may date from before the node started.
    pub fn handle_refused(&mut self, now: Time, me: Peer, peer: Peer, voter: Peer) {
        let Some(case) = self.cases.get_mut(&peer).filter(|case| case.opened < now) else { return };
        if case.has_refused.insert(voter) && voter == me {
            (case.accused, case.next_ping) = (Some(case.accused.map_or(now, |at| at.min(now))), now);
        }
    }

    /// A voter that has refused the leader can bring no answer either.
    fn convict_by_refusals(&mut self, now: Time, me: Peer, raft_group: &RaftGroup) {
        let refusing = self.cases.iter().filter(|(_, case)| case.has_refused.contains(&me));
        let refusing: BTreeSet<_> = refusing.map(|(peer, _)| *peer).collect();
        for (peer, case) in self.cases.iter_mut().filter(|(peer, _)| refusing.contains(peer)) {
            let may_answer = |voter: &Peer| !case.has_refused.contains(voter) && !refusing.contains(voter);
            if case.convicted.is_none() && !relays::are_enough(raft_group, me, *peer, may_answer) {
                case.convicted = Some(now);
                self.unlogged.push(LogEvent::Refused { suspect: *peer, after: now - case.opened });
            }
        }
    }

    pub fn reports_alive(&self, peer: Peer) -> bool {
        self.answered.contains_key(&peer) && !self.cases.contains_key(&peer)
    }

    /// The nodes to declare dead now.
    pub fn verdicts(&self, now: Time) -> Vec<Peer> {
        if self.verdicts_due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.cases.iter().filter(|(_, case)| case.convicted.is_some()).map(|(peer, _)| *peer).collect()
    }

    pub fn verdicts_due(&self) -> Option<Time> {
        let first = self.cases.values().filter_map(|case| case.convicted).min()?;
        Some(if self.cases.values().all(|case| case.convicted.is_some()) { first } else { first + GATHER_FOR })
    }

    pub fn poll(&mut self, now: Time, me: Peer, state: &State, delays: &Delays, outbox: &mut Outbox) {
        self.answered.retain(|_, at| now - *at < REPORT_ALIVE_FOR);
        self.closed.retain(|_, opened| now - *opened < self.timeouts.longest);
        let (timeouts, raft_group) = (self.timeouts, &state.raft_group);
        let max_wait_with = |peer: &Peer, control_time: Duration| {
            let grace = delays.urgent_grace(now, [me.node, peer.node], timeouts).max(delays::grace(control_time));
            timeouts.with_grace(timeouts.verdict(), grace)
        };
        let unreported_limit = timeouts.failure * UNREPORTED_TIMEOUTS;
        self.cases.retain(|_, case| case.matters() || now - case.opened < unreported_limit);
        self.convict_by_refusals(now, me, raft_group);
        let mut unwatched = Vec::new();
        for (peer, case) in &mut self.cases {
            let (after, voters_took) = (now - case.opened, case.control_time(me, raft_group));
            let max_wait = max_wait_with(peer, voters_took.unwrap_or(timeouts.longest));
            let as_if_accused = case.opened + unreported_limit;
            if now >= case.accused.map_or(as_if_accused, |at| at.min(as_if_accused)) + max_wait
                && case.convicted.is_none()
            {
                case.convicted = Some(now);
                self.unlogged.push(LogEvent::TimedOut { suspect: *peer, after, max_wait, voters_took });
            }
            let seems_dead = case.accused.is_some_and(|at| now - at >= max_wait / WIDEN_AFTER_ONE_IN);
            if !case.widened && (case.convicted.is_some() || seems_dead) {
                case.widened = true;
                unwatched.extend(topology::neighbours(state, peer.node).into_iter().map(|next| (next, peer.node)));
            }
        }
        unwatched.into_iter().for_each(|(peer, of)| self.check(now, peer, Suspicion::NeighbourOf(of)));
        // Reports of a node go on coming for a while after its death.
        let is_stale = |event: &LogEvent| matches!(event, LogEvent::Suspected { suspect, .. } if *suspect == me || !topology::is_living(&state.view, *suspect));
        self.unlogged.drain(..).filter(|event| !is_stale(event)).for_each(|event| outbox.log(event));
        let over = self.cases.extract_if(.., |peer, _| *peer == me || !topology::is_living(&state.view, *peer));
        self.closed.extend(over.map(|(peer, case)| (peer, case.opened)));
        let mut pinged = BTreeSet::new();
        for (peer, case) in self.cases.iter_mut().filter(|(_, case)| now >= case.next_ping) {
            case.next_ping = now + max_wait_with(peer, Duration::ZERO) / PINGS;
            pinged.insert(*peer);
            let is_long_silent = case.matters() && now - case.opened >= timeouts.verdict() / WIDEN_AFTER_ONE_IN;
            let takes_detours = is_long_silent || case.has_refused.contains(&me);
            for voter in relays::candidates(raft_group, me, *peer).filter(|_| takes_detours) {
                outbox.send(voter.address, Body::Detour { leader: me, suspect: *peer, is_answered: false });
            }
            if case.control_time(me, raft_group).is_none() {
                let silent = raft_group
                    .voter_slots
                    .iter()
                    .filter(|voter_slot| **voter_slot != me && !case.controls.contains_key(voter_slot));
                self.controls.extend(silent.clone());
                pinged.extend(silent);
            }
        }
        self.controls.retain(|control| raft_group.voter_slots.contains(control));
        pinged.into_iter().for_each(|peer| outbox.send(peer.address, Body::Ping));
    }

    pub fn deadline(&self) -> Option<Time> {
        self.cases.values().map(|case| case.next_ping).min()
    }
}
