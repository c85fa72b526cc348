//! One Raft group decides one version, by Raft or, once a voter has restarted, by the round of recovery.
//!
//! This is a model of `coordinator::recovery`, kept in step with the code by hand. It leaves out:
//!
//! - Raft's messages. A majority of voters that lack the last proposal may replace it, each voter may log the latest,
//!   and one that a majority has logged may be committed. That is all that Raft allows a leader with nothing
//!   uncommitted.
//! - Answers in flight. A promise arrives at once or never. What a convener sends stays in flight for ever.
//! - Conveners that gather promises at the same time. They take turns, with their ballots in either order.
//! - Syncs. A promise or a delta is on disk at once, and a decision never is, so a restart forgets it.
//! - Canvassing, which only holds a convener back, and which Raft group a voter with an empty disk belongs to.

mod raft_group;

use stateright::{Model, Property};
use upwell_coordinator::quorum::{Evidence, Turnout};

use self::raft_group::{RaftGroup, Rank, Step};

pub const ONE_DECISION: &str = "no two deltas are decided for one version";
pub const DECIDES: &str = "once nothing more can happen, every voter that is left knows the decision";

pub const RESEATS: &str = "recovery has decided on a new council";
pub const DECIDES_AGAIN: &str = "recovery has decided again what Raft had committed";
pub const OUTLIVES_CONVENER: &str = "a convener has decided what an earlier one proposed";
pub const STARTS_OVER: &str = "a convener has given up a ballot for a higher one";

#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    pub voters: usize,
    /// An operator has said that the voters which are lost will not return.
    pub forgets: bool,
    /// Each restart is one of the machine, so no voter is sure of its disk afterwards.
    pub reboots: bool,
    pub budget: Budget,
    pub defect: Option<Defect>,
}

/// How often each may happen in one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub raft_proposals: u8,
    pub restarts: u8,
    /// Of the restarts, those that find the disk empty, or as it was at any earlier time.
    pub bad_disks: u8,
    /// Voters that never return.
    pub losses: u8,
    /// Conveners after the first.
    pub rivals: u8,
}

/// A defence to take away, to show that the checker would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    IgnoresWhatIsInDoubt,
    SettlesForAMajority,
    DoesWithoutAnyOne,
    KeepsItsVoterSlotAfterPromising,
    ForgetsItsPromise,
    WaitsForEveryVoter,
}

impl Recovery {
    fn has(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn majority(&self) -> usize {
        self.voters / 2 + 1
    }

    /// An empty disk passes for an old one here, which allows more than the code does.
    fn is_quorum(&self, voters: impl Iterator<Item = Evidence>) -> bool {
        let present = Vec::from_iter(voters);
        let gone = if self.forgets { usize::from(self.budget.losses) } else { 0 };
        match self.defect {
            Some(Defect::SettlesForAMajority) => present.len() >= self.majority(),
            Some(Defect::DoesWithoutAnyOne) => present.len() >= self.voters - 1,
            Some(Defect::WaitsForEveryVoter) => present.len() == self.voters,
            _ => Turnout { voter_slots: self.voters, present: &present, gone }.is_quorum(),
        }
    }

    /// Rounds only grow, and a round is given up only for a rival, so a run that never rests would be a search that
    /// never ends.
    fn is_at_rest(&self, raft_group: &RaftGroup) -> bool {
        raft_group.routine_steps(self).into_iter().all(|step| raft_group.after(self, step) == *raft_group)
    }
}

impl Model for Recovery {
    type State = RaftGroup;
    type Action = Step;

    /// Incarnations are random, so of two ballots in one round either the earlier or the later may be the higher.
    fn init_states(&self) -> Vec<RaftGroup> {
        [1, -1].map(|convener| RaftGroup::new(self, convener)).into()
    }

    fn actions(&self, raft_group: &RaftGroup, steps: &mut Vec<Step>) {
        steps.extend(raft_group.routine_steps(self));
        raft_group.budgeted_steps(self, steps);
    }

    fn next_state(&self, raft_group: &RaftGroup, step: Step) -> Option<RaftGroup> {
        Some(raft_group.after(self, step)).filter(|next| next != raft_group)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_DECISION, |_, raft_group: &RaftGroup| raft_group.decisions.len() <= 1),
            Property::always(DECIDES, |model: &Recovery, raft_group: &RaftGroup| {
                raft_group.voters.iter().all(|voter| voter.is_gone || voter.decision.is_some())
                    || raft_group.raft_can_act(model)
                    || (raft_group.awaits_an_operator() && !model.forgets)
                    || !model.is_at_rest(raft_group)
            }),
            Property::sometimes(RESEATS, |model: &Recovery, raft_group: &RaftGroup| {
                raft_group.recovered(model).is_some_and(|(ballot, delta)| delta.0 == Rank::Ballot(ballot))
            }),
            Property::sometimes(DECIDES_AGAIN, |model: &Recovery, raft_group: &RaftGroup| {
                raft_group.recovered(model).is_some_and(|(_, delta)| raft_group.raft_has_committed(model, delta))
            }),
            Property::sometimes(OUTLIVES_CONVENER, |model: &Recovery, raft_group: &RaftGroup| {
                let is_earlier = |(now, delta): (raft_group::Ballot, raft_group::Delta)| matches!(delta.0, Rank::Ballot(then) if then.convener != now.convener);
                raft_group.recovered(model).is_some_and(is_earlier)
            }),
            Property::sometimes(STARTS_OVER, |_, raft_group: &RaftGroup| raft_group.last_round > 1),
        ]
    }
}
