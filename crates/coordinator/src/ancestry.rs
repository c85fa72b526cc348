//! Telling two histories of one cluster apart, and which of them is to be given up.
//!
//! A founder whose disk is from before anyone had joined cannot know that it is old, and recovers its council of one.
//! Nothing of such a *fork* may reach the history that went on. Several machines fork too if all of their disks are old,
//! but that is how an operator restores a backup, so it is never undone.

use upwell_protocol::coordination::{Ancestry, CouncilId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kinship {
    /// One is at most behind the other.
    Same,
    /// One machine took this history back to an old state, and it has fewer nodes. They set their data aside and join
    /// the other.
    Yields,
    Prevails,
    /// Neither is plainly the lesser, so both are left as they are, for an operator.
    Rivals,
}

pub(crate) fn compare(mine: &Ancestry, theirs: &Ancestry) -> Kinship {
    let shared = mine.recoveries.iter().zip(&theirs.recoveries).take_while(|(a, b)| a == b).count();
    let next = |ancestry: &Ancestry| ancestry.recoveries.get(shared).map_or(u64::MAX, |(version, _)| *version);
    // The version that they decided differently. Whoever did so by a recovery had forgotten the other's decision.
    let fork = next(mine).min(next(theirs));
    let yields = |this: &Ancestry, other: &Ancestry| {
        let is_lone = this.recoveries.get(shared).is_some_and(|(at, id)| *at == fork && id.is_of_lone_recovery());
        // If both recovered from one state, either may be the copy, and a copy may have gained the more nodes.
        is_lone && this.members < other.members && (next(other) != fork || this.members == 1)
    };
    if fork > mine.version.min(theirs.version) {
        Kinship::Same
    } else if yields(mine, theirs) {
        Kinship::Yields
    } else if yields(theirs, mine) {
        Kinship::Prevails
    } else {
        Kinship::Rivals
    }
}

pub(crate) fn last_recovery(recoveries: &[(u64, CouncilId)]) -> Option<CouncilId> {
    recoveries.last().map(|(_, council)| *council)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An odd ID is that of a lone recovery.
    fn ancestry(recoveries: &[(u64, u64)], version: u64, members: usize) -> Ancestry {
        Ancestry { recoveries: recoveries.iter().map(|(at, id)| (*at, CouncilId(*id))).collect(), version, members }
    }

    #[test]
    fn only_a_smaller_history_that_began_from_one_old_disk_is_given_up() {
        let cluster = ancestry(&[(3, 1), (20, 2)], 30, 3);
        for (other, kinship) in [
            (ancestry(&[], 2, 1), Kinship::Same),
            (ancestry(&[(3, 1)], 19, 3), Kinship::Same),
            (ancestry(&[(3, 1), (20, 2), (31, 3)], 31, 3), Kinship::Same),
            (ancestry(&[(3, 9)], 3, 1), Kinship::Prevails),
            (ancestry(&[(3, 1), (5, 9), (7, 8)], 99, 2), Kinship::Prevails),
            (ancestry(&[(3, 1), (5, 9)], 99, 3), Kinship::Rivals),
            (ancestry(&[(3, 1)], 20, 2), Kinship::Rivals),
            (ancestry(&[(3, 1), (9, 8)], 99, 2), Kinship::Rivals),
            (ancestry(&[(3, 9)], 9, 4), Kinship::Rivals),
        ] {
            assert_eq!(compare(&cluster, &other), kinship, "{other:?}");
            assert_eq!(compare(&other, &cluster) == Kinship::Yields, kinship == Kinship::Prevails);
        }
    }
}
