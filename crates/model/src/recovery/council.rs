//! The voters, their disks and the convener's messages, and every step that they can take.

use std::collections::{BTreeMap, BTreeSet};

use super::{Budget, Defect, Recovery};

/// The voter with the lowest ID.
const CONVENER: Node = 0;

type Node = usize;
/// The first has the seat.
type Incarnation = u8;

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

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Voter {
    incarnation: Incarnation,
    promised: Option<Ballot>,
    /// On disk.
    accepted: Option<Proposal>,
    /// All that the disk has held, for as long as it may yet go bad.
    earlier: BTreeSet<Proposal>,
    pub decision: Option<Delta>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    ballot: Ballot,
    promises: BTreeMap<Node, (Incarnation, Option<Proposal>)>,
    delta: Option<Delta>,
    accepted_by: BTreeSet<Node>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Message {
    Prepare(Ballot),
    /// For the incarnation that promised.
    Accept(Ballot, Delta, Incarnation),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Council {
    pub voters: Vec<Voter>,
    /// Raft's latest proposal, and the seats that have ever logged it.
    raft: Option<(u8, BTreeSet<Node>)>,
    attempt: Option<Attempt>,
    pub last_round: u8,
    sent: BTreeSet<(Node, Message)>,
    pub decisions: BTreeSet<Delta>,
    /// Whether the convener's later incarnations rank higher (1) or lower (-1).
    order: i8,
    budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Propose { leader: Node },
    Log(Node),
    Commit { leader: Node },
    Convene,
    Deliver { to: Node, message: Message, is_answered: bool },
    Pull { by: Node, delta: Delta },
    Restart(Node),
    RestartWithDisk(Node, Option<Proposal>),
}

impl Council {
    pub fn new(model: &Recovery, order: i8) -> Self {
        let (raft, attempt, last_round, sent, decisions) = Default::default();
        let voters = vec![Voter::default(); model.voters];
        Council { voters, raft, attempt, last_round, sent, decisions, order, budget: model.budget }
    }

    pub fn routine_steps(&self, model: &Recovery) -> Vec<Step> {
        let mut steps = Vec::new();
        if let Some((_, logged)) = &self.raft {
            steps.extend(self.seats(model).map(Step::Log));
            steps.extend(
                self.seats(model).filter(|_| logged.len() >= model.majority()).map(|leader| Step::Commit { leader }),
            );
        }
        let unchanged = self.voters.iter().filter(|voter| voter.incarnation == 0).count();
        if unchanged < model.majority() && self.attempt.is_none() && self.voters[CONVENER].decision.is_none() {
            steps.push(Step::Convene);
        }
        for &(to, message) in self.sent.iter().filter(|(to, _)| self.voters[*to].decision.is_none()) {
            steps.extend([true, false].map(|is_answered| Step::Deliver { to, message, is_answered }));
        }
        if let Some(delta) = self.voters.iter().find_map(|voter| voter.decision) {
            let behind = (0..model.voters).filter(|node| self.voters[*node].decision.is_none());
            steps.extend(behind.map(|by| Step::Pull { by, delta }));
        }
        steps
    }

    pub fn budgeted_steps(&self, model: &Recovery, steps: &mut Vec<Step>) {
        let lacks_the_last = |node: &Node| self.raft.as_ref().is_none_or(|(_, logged)| !logged.contains(node));
        let electors: Vec<_> = self.seats(model).filter(lacks_the_last).collect();
        if self.budget.raft_proposals > 0 && electors.len() >= model.majority() {
            steps.extend(electors.into_iter().map(|leader| Step::Propose { leader }));
        }
        for (node, voter) in self.voters.iter().enumerate().filter(|_| self.budget.restarts > 0) {
            steps.push(Step::Restart(node));
            let disks = voter.earlier.iter().copied().map(Some).chain([None]).filter(|disk| *disk != voter.accepted);
            steps.extend(disks.filter(|_| self.budget.bad_disks > 0).map(|disk| Step::RestartWithDisk(node, disk)));
        }
    }

    pub fn after(&self, model: &Recovery, step: Step) -> Council {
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
            Step::Deliver { to, message: Message::Prepare(ballot), is_answered } => {
                let ballot = next.voters[to].promise(ballot);
                if is_answered {
                    next.handle_promise(model, to, ballot);
                }
            }
            Step::Deliver { to, message: Message::Accept(ballot, delta, promiser), is_answered } => {
                let voter = &self.voters[to];
                let is_addressee = voter.incarnation == promiser || model.has(Defect::AcceptsForAnEarlierIncarnation);
                if voter.promised == Some(ballot) && is_addressee {
                    next.accept(to, Proposal { rank: Rank::Ballot(ballot), delta });
                    if is_answered {
                        next.handle_accepted(model, to, ballot);
                    }
                }
            }
            Step::Pull { by, delta } => next.decide(by, delta),
            Step::Restart(node) => next.restart(node, self.voters[node].accepted),
            Step::RestartWithDisk(node, disk) => {
                next.budget.bad_disks -= 1;
                next.restart(node, disk);
            }
        }
        next.forget_what_cannot_matter(model);
        next
    }

    pub fn raft_can_act(&self, model: &Recovery) -> bool {
        self.raft.is_none() && self.seats(model).count() >= model.majority()
    }

    pub fn raft_has_committed(&self, model: &Recovery, delta: Delta) -> bool {
        self.raft_delta() == Some(delta) && self.raft.iter().any(|(_, logged)| logged.len() >= model.majority())
    }

    /// What the present attempt has decided.
    pub fn recovered(&self, model: &Recovery) -> Option<(Ballot, Delta)> {
        let attempt = self.attempt.as_ref().filter(|attempt| attempt.accepted_by.len() >= quorum(model))?;
        Some((attempt.ballot, attempt.delta?))
    }

    /// So that states which differ only in that are one.
    fn forget_what_cannot_matter(&mut self, model: &Recovery) {
        let may_restart = self.budget.restarts > 0;
        if !may_restart || self.budget.bad_disks == 0 {
            self.budget.bad_disks = 0;
            self.voters.iter_mut().for_each(|voter| voter.earlier.clear());
        }
        let present = self.attempt.as_ref().map(|attempt| attempt.ballot);
        self.sent.retain(|&(to, message)| {
            let voter = &self.voters[to];
            match message {
                Message::Prepare(ballot) => may_restart || Some(ballot) == present || Some(ballot) > voter.promised,
                Message::Accept(..) if model.has(Defect::AcceptsForAnEarlierIncarnation) => true,
                Message::Accept(ballot, _, promiser) => promiser == voter.incarnation && Some(ballot) == voter.promised,
            }
        });
    }

    /// The voters that still take part in Raft for this version.
    fn seats(&self, model: &Recovery) -> impl Iterator<Item = Node> {
        let stays = model.has(Defect::KeepsItsSeatAfterPromising);
        let is_seated = move |voter: &Voter| {
            voter.incarnation == 0 && voter.decision.is_none() && (stays || voter.promised.is_none())
        };
        (0..model.voters).filter(move |node| is_seated(&self.voters[*node]))
    }

    fn raft_delta(&self) -> Option<Delta> {
        self.raft.as_ref().map(|(term, _)| Delta(Rank::Term(*term)))
    }

    fn log(&mut self, node: Node) {
        let (term, logged) = self.raft.as_mut().expect("there is a proposal");
        logged.insert(node);
        let rank = Rank::Term(*term);
        self.accept(node, Proposal { rank, delta: Delta(rank) });
    }

    fn accept(&mut self, node: Node, proposal: Proposal) {
        let voter = &mut self.voters[node];
        voter.accepted = voter.accepted.max(Some(proposal));
        voter.earlier.extend(voter.accepted);
    }

    fn decide(&mut self, node: Node, delta: Delta) {
        self.voters[node].decision = Some(delta);
        self.decisions.insert(delta);
    }

    fn convene(&mut self) {
        self.last_round += 1;
        let ballot = Ballot { round: self.last_round, convener: self.order * self.voters[CONVENER].incarnation as i8 };
        self.attempt = Some(Attempt { ballot, promises: BTreeMap::new(), delta: None, accepted_by: BTreeSet::new() });
        self.sent.extend((0..self.voters.len()).map(|to| (to, Message::Prepare(ballot))));
    }

    fn handle_promise(&mut self, model: &Recovery, from: Node, ballot: Ballot) {
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| ballot >= attempt.ballot) else { return };
        let Voter { incarnation, accepted, .. } = self.voters[from];
        let (first, _) = *attempt.promises.entry(from).or_insert((incarnation, accepted));
        if ballot > attempt.ballot || (first != incarnation && !model.has(Defect::MissesASecondRestart)) {
            (self.attempt, self.last_round) = (None, ballot.round);
        } else if attempt.delta.is_none() && attempt.promises.len() >= quorum(model) {
            let in_doubt = attempt.promises.values().filter_map(|(_, accepted)| *accepted).max();
            let in_doubt = in_doubt.filter(|_| !model.has(Defect::IgnoresWhatIsInDoubt));
            let delta = *attempt.delta.insert(in_doubt.map_or(Delta(Rank::Ballot(ballot)), |proposal| proposal.delta));
            let promisers = attempt.promises.iter();
            self.sent.extend(promisers.map(|(to, (promiser, _))| (*to, Message::Accept(ballot, delta, *promiser))));
        }
    }

    fn handle_accepted(&mut self, model: &Recovery, from: Node, ballot: Ballot) {
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.ballot == ballot) else { return };
        if attempt.promises.get(&from).is_some_and(|(promiser, _)| *promiser == self.voters[from].incarnation) {
            attempt.accepted_by.insert(from);
        }
        if let Some((_, delta)) = self.recovered(model) {
            self.decide(CONVENER, delta);
        }
    }

    fn restart(&mut self, node: Node, accepted: Option<Proposal>) {
        self.budget.restarts -= 1;
        let voter = &mut self.voters[node];
        (voter.incarnation, voter.promised, voter.accepted, voter.decision) =
            (voter.incarnation + 1, None, accepted, None);
        if node == CONVENER {
            (self.attempt, self.last_round) = (None, 0);
        }
    }
}

impl Voter {
    /// Returns the highest ballot that it has seen.
    fn promise(&mut self, ballot: Ballot) -> Ballot {
        let on_disk = self.accepted.and_then(|proposal| match proposal.rank {
            Rank::Ballot(ballot) => Some(ballot),
            Rank::Term(_) => None,
        });
        *self.promised.insert([self.promised, on_disk].into_iter().flatten().fold(ballot, Ballot::max))
    }
}

fn quorum(model: &Recovery) -> usize {
    if model.has(Defect::SettlesForAMajority) { model.majority() } else { model.voters }
}
