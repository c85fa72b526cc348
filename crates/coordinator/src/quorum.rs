//! Whose word is enough to recover a Raft group. The model checker runs these very rules.
//!
//! A voter's disk may be old without knowing it, so the rules ask for every voter, in the hope of one good disk among
//! those that took part in any decision. An empty disk is known to be no such thing, and so does not count towards the
//! majority. Fewer will do only if one of them has been running all along.

/// What a voter that takes part in a recovery can show of its past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Evidence {
    /// It began with an empty disk, and has not been admitted since.
    Empty,
    /// It has a disk, of any age.
    Disk,
    /// Its machine's memory shows that it has all that the voter slot's holder wrote there. But a copy of its folder
    /// may have taken part in a recovery on another machine.
    Sure,
    /// It is the very process that was given the voter slot.
    Unbroken,
}

/// The voters of one Raft group, as a convener sees them.
#[derive(Clone, Copy)]
pub struct Turnout<'a> {
    pub voter_slots: usize,
    pub present: &'a [Evidence],
    /// How many of the others an operator has forgotten.
    pub gone: usize,
}

impl Turnout<'_> {
    /// Whoever is gone, it meets every majority.
    pub fn is_quorum(&self) -> bool {
        let is_everybody =
            self.present.len() + self.gone >= self.voter_slots && self.meets_every_majority(Evidence::Empty);
        // No recovery that copies of their folders took part in can have done without the one that is unbroken.
        is_everybody || (self.count(Evidence::Sure) >= self.majority() && self.count(Evidence::Unbroken) > 0)
    }

    /// Whether so many disks are empty that a single old one could bring back a Raft group that has ended. An operator
    /// who has forgotten a voter has vouched for the disks of the rest.
    pub fn rests_on_empty_disks(&self) -> bool {
        self.gone == 0 && self.count(Evidence::Disk) < self.majority() && !self.meets_every_majority(Evidence::Unbroken)
    }

    /// Every cluster begins with a Raft group of one, so a disk that has no other may be from long ago.
    pub fn is_alone_and_unsure(&self) -> bool {
        self.voter_slots == 1 && self.count(Evidence::Sure) == 0
    }

    fn meets_every_majority(&self, least: Evidence) -> bool {
        self.count(least) + self.majority() > self.voter_slots
    }

    fn count(&self, least: Evidence) -> usize {
        self.present.iter().filter(|evidence| **evidence >= least).count()
    }

    fn majority(&self) -> usize {
        self.voter_slots / 2 + 1
    }
}
