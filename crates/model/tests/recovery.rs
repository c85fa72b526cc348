//! However voters restart, one delta is decided for a version and all learn of it. Each defence is needed for that.

use upwell_model::recovery::*;
use upwell_model::{assert_broken, assert_sound};

const EVERY_SITUATION: [&str; 4] = [RESEATS, DECIDES_AGAIN, OUTLIVES_CONVENER, STARTS_OVER];

fn council(voters: usize, restarts: u8, bad_disks: u8) -> Recovery {
    Recovery { voters, budget: Budget { raft_proposals: 2, restarts, bad_disks }, defect: None }
}

fn without(defect: Defect, model: Recovery) -> Recovery {
    Recovery { defect: Some(defect), ..model }
}

#[test]
fn two_voters_decide_once_through_four_restarts() {
    assert_sound(council(2, 4, 0), &EVERY_SITUATION);
}

#[test]
fn three_voters_decide_once_through_three_restarts_and_a_bad_disk() {
    assert_sound(council(3, 3, 1), &EVERY_SITUATION);
}

#[test]
fn four_voters_decide_once_through_two_restarts_and_a_bad_disk() {
    assert_sound(council(4, 2, 1), &[RESEATS, DECIDES_AGAIN]);
}

#[test]
fn two_bad_disks_can_take_a_committed_delta_with_them() {
    assert_broken(council(3, 2, 2), ONE_DECISION);
}

#[test]
fn ignoring_the_delta_in_doubt_decides_a_second() {
    assert_broken(without(Defect::IgnoresWhatIsInDoubt, council(3, 2, 0)), ONE_DECISION);
}

#[test]
fn a_majority_of_promises_may_rest_on_the_one_bad_disk() {
    assert_broken(without(Defect::SettlesForAMajority, council(3, 2, 1)), ONE_DECISION);
}

#[test]
fn a_voter_that_stays_in_raft_after_its_promise_commits_a_second_delta() {
    assert_broken(without(Defect::KeepsItsSeatAfterPromising, council(2, 1, 1)), ONE_DECISION);
}

#[test]
fn a_convener_that_misses_a_restart_within_its_round_waits_for_ever() {
    assert_broken(without(Defect::MissesASecondRestart, council(3, 3, 0)), DECIDES);
}

#[test]
fn accepting_on_the_strength_of_an_earlier_incarnations_promise_revives_a_dead_ballot() {
    assert_broken(without(Defect::AcceptsForAnEarlierIncarnation, council(2, 4, 0)), ONE_DECISION);
}
