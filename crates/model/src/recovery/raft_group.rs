//! The voters, their disks and the convener's messages, and every step that they can take.

use std::collections::{BTreeMap, BTreeSet};

use upwell_coordinator::quorum::Evidence;

use super::{Budget, Defect, Recovery};

type Node = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Ballot {
    round: u8,
    pub convener: i8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Rank {
    Term(u8),
    Ballot(Ballot),
}

/// Named by the rank under which it was first proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Delta(pub Rank);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Proposal {
    rank: Rank,
    delta: Delta,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Disk {
    promised: Option<Ballot>,
    accepted: Option<Proposal>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Voter {
    has_restarted: bool,
    is_unsure: bool,
    pub is_gone: bool,
    disk: Disk,
    /// All that the disk has held, for as long as it may yet go bad.
    earlier: BTreeSet<Disk>,
    pub decision: Option<Delta>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    ballot: Ballot,
    promises: BTreeMap<Node, (Evidence, Option<Proposal>)>,
    delta: Option<Delta>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Message {
    Prepare(Ballot),
    Accept(Ballot, Delta),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RaftGroup {
    pub voters: Vec<Voter>,
    /// Raft's latest proposal, and the voter slots that have ever logged it.
    raft: Option<(u8, BTreeSet<Node>)>,
    attempt: Option<Attempt>,
    pub last_round: u8,
    /// Each is for every voter.
    sent: BTreeSet<Message>,
    /// Who has ever accepted each, and what it could show when it first did. Any convener may yet hear of it.
    acceptances: BTreeMap<(Ballot, Delta), BTreeMap<Node, Evidence>>,
    pub decisions: BTreeSet<Delta>,
    /// Positive if later conveners rank higher, and negative if lower.
    convener: i8,
    budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Propose {
        leader: Node,
    },
    Log(Node),
    Commit {
        leader: Node,
    },
    Convene,
    /// Another convener takes over, who knows nothing of the last one's ballots.
    Usurp,
    Deliver {
        to: Node,
        message: Message,
        is_answered: bool,
    },
    Learn {
        by: Node,
        delta: Delta,
    },
    Restart(Node, Disk),
    RestartWithBadDisk(Node, Disk),
    Destroy(Node),
}

impl RaftGroup {
    pub fn new(model: &Recovery, convener: i8) -> Self {
        let (raft, attempt, last_round, sent, acceptances, decisions) = Default::default();
        let voters = vec![Voter::default(); model.voters];
        RaftGroup { voters, raft, attempt, last_round, sent, acceptances, decisions, convener, budget: model.budget }
    }

    pub fn routine_steps(&self, model: &Recovery) -> Vec<Step> {
        let mut steps = Vec::new();
        if let Some((_, logged)) = &self.raft {
            steps.extend(self.voter_slots(model).map(Step::Log));
            let leader = self.voter_slots(model).next().filter(|_| logged.len() >= model.majority());
            steps.extend(leader.map(|leader| Step::Commit { leader }));
        }
        let undecided =
            || (0..model.voters).filter(|it| !self.voters[*it].is_gone && self.voters[*it].decision.is_none());
        let is_vacated = |node: Node| self.voters[node].has_restarted || self.voters[node].disk.promised.is_some();
        // A broken link may strand any number of voter slots, so one without a voter slot is enough.
        if self.attempt.is_none() && undecided().any(is_vacated) {
            steps.push(Step::Convene);
        }
        for (to, &message) in undecided().flat_map(|to| self.sent.iter().map(move |message| (to, message))) {
            steps.extend([true, false].map(|is_answered| Step::Deliver { to, message, is_answered }));
        }
        let known = self.voters.iter().find_map(|voter| voter.decision);
        if let Some(delta) = known.or(self.recovered(model).map(|(_, delta)| delta)) {
            steps.extend(undecided().next().map(|by| Step::Learn { by, delta }));
        }
        steps
    }

    pub fn budgeted_steps(&self, model: &Recovery, steps: &mut Vec<Step>) {
        let lacks_the_last = |node: &Node| self.raft.as_ref().is_none_or(|(_, logged)| !logged.contains(node));
        let electors: Vec<_> = self.voter_slots(model).filter(lacks_the_last).collect();
        if self.budget.raft_proposals > 0 && electors.len() >= model.majority() {
            steps.extend(electors.into_iter().map(|leader| Step::Propose { leader }));
        }
        steps.extend((self.budget.rivals > 0 && self.attempt.is_some()).then_some(Step::Usurp));
        for (node, voter) in self.voters.iter().enumerate().filter(|(_, voter)| !voter.is_gone) {
            steps.extend((self.budget.losses > 0).then_some(Step::Destroy(node)));
            if self.budget.restarts > 0 {
                let promised = voter.disk.promised.filter(|_| !model.has(Defect::ForgetsItsPromise));
                steps.push(Step::Restart(node, Disk { promised, ..voter.disk }));
                let disks = voter.earlier.iter().filter(|_| self.budget.bad_disks > 0);
                steps.extend(disks.map(|disk| Step::RestartWithBadDisk(node, *disk)));
            }
        }
    }

    pub fn after(&self, model: &Recovery, step: Step) -> RaftGroup {
        let mut next = self.clone();
        match step {
            Step::Propose { leader } => {
                next.budget.raft_proposals -= 1;
                next.raft = Some((self.raft.as_ref().map_or(1, |(term, _)| term + 1), BTreeSet::new()));
                next.log(leader);
            }
            Step::Log(node) => next.log(node),
            Step::Commit { leader } => next.decide(leader, self.raft_delta().expect("it was logged")),
            Step::Convene => next.convene(),
            Step::Usurp => {
                next.budget.rivals -= 1;
                (next.last_round, next.convener) = (0, self.convener + self.convener.signum());
                next.convene();
            }
            Step::Deliver { to, message: Message::Prepare(ballot), is_answered } => {
                let ballot = next.voters[to].promise(ballot);
                if is_answered {
                    next.handle_promise(model, to, ballot);
                }
            }
            Step::Deliver { to, message: Message::Accept(ballot, delta), .. } => {
                if self.voters[to].disk.promised == Some(ballot) {
                    next.voters[to].accept(Proposal { rank: Rank::Ballot(ballot), delta });
                    let acceptors = next.acceptances.entry((ballot, delta)).or_default();
                    acceptors.entry(to).or_insert(self.voters[to].evidence());
                    next.decisions.extend(model.is_quorum(acceptors.values().copied()).then_some(delta));
                }
            }
            Step::Learn { by, delta } => next.decide(by, delta),
            Step::Restart(node, disk) => next.restart(node, disk, model.reboots),
            Step::RestartWithBadDisk(node, disk) => {
                next.budget.bad_disks -= 1;
                next.restart(node, disk, true);
            }
            Step::Destroy(node) => {
                next.budget.losses -= 1;
                next.voters[node] = Voter { is_gone: true, ..Voter::default() };
            }
        }
        next.forget_what_cannot_matter();
        next
    }

    pub fn raft_can_act(&self, model: &Recovery) -> bool {
        self.voter_slots(model).count() >= model.majority()
    }

    /// One voter is lost, and each of the others has restarted.
    pub fn awaits_an_operator(&self) -> bool {
        self.voters.iter().any(|it| it.is_gone) && self.voters.iter().all(|it| it.is_gone || it.has_restarted)
    }

    pub fn raft_has_committed(&self, model: &Recovery, delta: Delta) -> bool {
        self.raft_delta() == Some(delta) && self.raft.iter().any(|(_, logged)| logged.len() >= model.majority())
    }

    /// What the present attempt has decided.
    pub fn recovered(&self, model: &Recovery) -> Option<(Ballot, Delta)> {
        let proposal = self.attempt.as_ref().and_then(|attempt| Some((attempt.ballot, attempt.delta?)))?;
        model.is_quorum(self.acceptances.get(&proposal)?.values().copied()).then_some(proposal)
    }

    /// So that states which differ only in that are one.
    fn forget_what_cannot_matter(&mut self) {
        if self.budget.restarts == 0 || self.budget.bad_disks == 0 {
            self.budget.bad_disks = 0;
            self.voters.iter_mut().for_each(|voter| voter.earlier.clear());
        }
    }

    /// The voters that still take part in Raft for this version.
    fn voter_slots(&self, model: &Recovery) -> impl Iterator<Item = Node> {
        let stays = model.has(Defect::KeepsItsVoterSlotAfterPromising);
        let has_voter_slot = move |voter: &Voter| {
            !voter.has_restarted
                && !voter.is_gone
                && voter.decision.is_none()
                && (stays || voter.disk.promised.is_none())
        };
        (0..model.voters).filter(move |node| has_voter_slot(&self.voters[*node]))
    }

    fn raft_delta(&self) -> Option<Delta> {
        self.raft.as_ref().map(|(term, _)| Delta(Rank::Term(*term)))
    }

    fn log(&mut self, node: Node) {
        let (term, logged) = self.raft.as_mut().expect("there is a proposal");
        logged.insert(node);
        let rank = Rank::Term(*term);
        self.voters[node].accept(Proposal { rank, delta: Delta(rank) });
    }

    fn decide(&mut self, node: Node, delta: Delta) {
        self.voters[node].decision = Some(delta);
        self.decisions.insert(delta);
    }

    fn convene(&mut self) {
        self.last_round += 1;
        let ballot = Ballot { round: self.last_round, convener: self.convener };
        self.attempt = Some(Attempt { ballot, promises: BTreeMap::new(), delta: None });
        self.sent.insert(Message::Prepare(ballot));
    }

    fn handle_promise(&mut self, model: &Recovery, from: Node, ballot: Ballot) {
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| ballot >= attempt.ballot) else { return };
        if ballot > attempt.ballot {
            (self.attempt, self.last_round) = (None, ballot.round);
        } else if attempt.delta.is_none() {
            attempt.promises.insert(from, (self.voters[from].evidence(), self.voters[from].disk.accepted));
            if model.is_quorum(attempt.promises.values().map(|(evidence, _)| *evidence)) {
                let in_doubt = std::mem::take(&mut attempt.promises).into_values().flat_map(|(_, it)| it).max();
                let in_doubt = in_doubt.filter(|_| !model.has(Defect::IgnoresWhatIsInDoubt));
                let delta = *attempt.delta.insert(in_doubt.map_or(Delta(Rank::Ballot(ballot)), |it| it.delta));
                self.sent.insert(Message::Accept(ballot, delta));
            }
        }
    }

    fn restart(&mut self, node: Node, disk: Disk, is_unsure: bool) {
        self.budget.restarts -= 1;
        let voter = &mut self.voters[node];
        voter.is_unsure |= is_unsure;
        (voter.has_restarted, voter.disk, voter.decision) = (true, disk, None);
    }
}

impl Voter {
    fn evidence(&self) -> Evidence {
        match (self.has_restarted, self.is_unsure) {
            (false, _) => Evidence::Unbroken,
            (true, false) => Evidence::Sure,
            (true, true) => Evidence::Disk,
        }
    }

    /// Returns the highest ballot that it has seen.
    fn promise(&mut self, ballot: Ballot) -> Ballot {
        let highest = self.disk.promised.map_or(ballot, |promised| promised.max(ballot));
        self.write(Disk { promised: Some(highest), ..self.disk });
        highest
    }

    fn accept(&mut self, proposal: Proposal) {
        self.write(Disk { accepted: self.disk.accepted.max(Some(proposal)), ..self.disk });
    }

    fn write(&mut self, disk: Disk) {
        self.earlier.extend(Some(std::mem::replace(&mut self.disk, disk)).filter(|before| *before != disk));
    }
}
