//! Telling two histories of one cluster apart, and which of them is to be given up.
//!
//! Voters whose disks are all old cannot know that, and recover a Raft group that has ended. Nothing of such a *fork*
//! may reach the history that went on. One that a single machine began is given up. Any other may be a backup that an
//! operator has restored, so it only stops.

use upwell_protocol::coordination::{RaftGroupId, RecoveryHistory};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kinship {
    /// One is at most behind the other.
    Same,
    /// One machine took this history back to an old state, and it has fewer nodes. They set their data aside and join
    /// the other.
    Yields,
    /// This history may lack what the other has saved, so it stops until an operator chooses.
    Stale,
    /// The other is the one to yield or to stop.
    Prevails,
}

pub(crate) fn compare(mine: &RecoveryHistory, theirs: &RecoveryHistory) -> Kinship {
    let shared = mine.recoveries.iter().zip(&theirs.recoveries).take_while(|(a, b)| a == b).count();
    let next = |recovery_history: &RecoveryHistory| {
        recovery_history.recoveries.get(shared).map_or(u64::MAX, |(version, _)| *version)
    };
    // The version that they decided differently. Whoever did so by a recovery had forgotten the other's decision.
    let fork = next(mine).min(next(theirs));
    let yields = |this: &RecoveryHistory, other: &RecoveryHistory| {
        let is_lone = this.recoveries.get(shared).is_some_and(|(at, id)| *at == fork && id.is_of_lone_recovery());
        // If both recovered from one state, either may be the copy, and a copy may have gained the more nodes.
        is_lone && this.members < other.members && (next(other) != fork || this.members == 1)
    };
    // Nothing shows which is the copy if both recovered from one state, so then it is the one that has come less far.
    let progress = |recovery_history: &RecoveryHistory| {
        (next(recovery_history), recovery_history.members, recovery_history.version)
    };
    if fork > mine.version.min(theirs.version) {
        Kinship::Same
    } else if yields(mine, theirs) {
        Kinship::Yields
    } else if yields(theirs, mine) || progress(mine) > progress(theirs) {
        Kinship::Prevails
    } else {
        Kinship::Stale
    }
}

pub(crate) fn last_recovery(recoveries: &[(u64, RaftGroupId)]) -> Option<RaftGroupId> {
    recoveries.last().map(|(_, raft_group)| *raft_group)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An odd ID is that of a lone recovery.
    fn recovery_history(recoveries: &[(u64, u64)], version: u64, members: usize) -> RecoveryHistory {
        RecoveryHistory {
            recoveries: recoveries.iter().map(|(at, id)| (*at, RaftGroupId(*id))).collect(),
            version,
            members,
        }
    }

    #[test]
    fn a_history_that_began_from_old_disks_stops_and_is_given_up_only_if_it_is_smaller_and_began_from_one() {
        use Kinship::*;
        let cluster = recovery_history(&[(3, 1), (20, 2)], 30, 3);
        for (other, fates) in [
            (recovery_history(&[], 2, 1), (Same, Same)),
            (recovery_history(&[(3, 1)], 19, 3), (Same, Same)),
            (recovery_history(&[(3, 1), (20, 2), (31, 3)], 31, 3), (Same, Same)),
            (recovery_history(&[(3, 9)], 3, 1), (Prevails, Yields)),
            (recovery_history(&[(3, 1), (5, 9), (7, 8)], 99, 2), (Prevails, Yields)),
            (recovery_history(&[(3, 1), (5, 9)], 99, 3), (Prevails, Stale)),
            (recovery_history(&[(3, 1)], 20, 2), (Stale, Prevails)),
            (recovery_history(&[(3, 1), (9, 8)], 99, 2), (Prevails, Stale)),
            (recovery_history(&[(3, 9)], 9, 4), (Stale, Prevails)),
            (recovery_history(&[(3, 1), (20, 4)], 30, 3), (Stale, Stale)),
        ] {
            assert_eq!((compare(&cluster, &other), compare(&other, &cluster)), fates, "{other:?}");
        }
    }
}
