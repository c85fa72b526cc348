//! However voters restart, one delta is decided for a version and all learn of it. Each defence is needed for that.

use upwell_model::recovery::*;
use upwell_model::{assert_broken, assert_sound};

const EVERY_SITUATION: [&str; 4] = [RESEATS, DECIDES_AGAIN, OUTLIVES_CONVENER, STARTS_OVER];

fn raft_group(voters: usize, restarts: u8, bad_disks: u8) -> Recovery {
    let budget = Budget { raft_proposals: 2, restarts, bad_disks, losses: 0, rivals: 0 };
    Recovery { voters, forgets: false, reboots: true, budget, defect: None }
}

fn with_rivals(rivals: u8, model: Recovery) -> Recovery {
    Recovery { budget: Budget { rivals, ..model.budget }, ..model }
}

fn losing_one(model: Recovery) -> Recovery {
    Recovery { budget: Budget { losses: 1, raft_proposals: 1, ..model.budget }, ..model }
}

fn killed(model: Recovery) -> Recovery {
    Recovery { reboots: false, ..model }
}

fn without(defect: Defect, model: Recovery) -> Recovery {
    Recovery { defect: Some(defect), ..model }
}

#[test]
fn two_voters_decide_once_through_four_restarts() {
    assert_sound(with_rivals(1, raft_group(2, 4, 0)), &EVERY_SITUATION);
}

#[test]
fn three_voters_decide_once_through_three_restarts_and_a_bad_disk() {
    assert_sound(raft_group(3, 3, 1), &[RESEATS, DECIDES_AGAIN]);
}

#[test]
fn four_voters_decide_once_through_two_restarts_and_a_bad_disk() {
    assert_sound(raft_group(4, 2, 1), &[RESEATS, DECIDES_AGAIN]);
}

#[test]
fn three_voters_decide_once_with_two_conveners_and_a_bad_disk() {
    let model = with_rivals(1, raft_group(3, 2, 1));
    assert_sound(Recovery { budget: Budget { raft_proposals: 1, ..model.budget }, ..model }, &EVERY_SITUATION);
}

#[test]
fn four_voters_decide_once_with_two_conveners_and_a_bad_disk() {
    let model = with_rivals(1, raft_group(4, 2, 1));
    assert_sound(Recovery { budget: Budget { raft_proposals: 0, ..model.budget }, ..model }, &[OUTLIVES_CONVENER]);
}

#[test]
fn voters_that_are_killed_decide_once_though_one_never_returns_and_of_five_another_has_a_bad_disk() {
    for (voters, restarts, bad_disks) in [(3, 3, 0), (4, 2, 0), (5, 1, 1)] {
        assert_sound(killed(losing_one(raft_group(voters, restarts, bad_disks))), &[RESEATS, DECIDES_AGAIN]);
    }
}

#[test]
fn three_voters_that_are_killed_decide_once_with_a_bad_disk() {
    assert_sound(killed(raft_group(3, 2, 1)), &[RESEATS, DECIDES_AGAIN]);
}

#[test]
fn four_voters_decide_once_with_two_bad_disks_unless_they_do_without_any_one() {
    let model = raft_group(4, 2, 2);
    let model = Recovery { budget: Budget { raft_proposals: 1, ..model.budget }, ..model };
    assert_sound(model, &[RESEATS, DECIDES_AGAIN]);
    assert_broken(without(Defect::DoesWithoutAnyOne, model), ONE_DECISION);
}

#[test]
fn two_voters_of_three_with_their_own_disks_decide_once_if_the_third_is_forgotten() {
    let model = Recovery { forgets: true, ..with_rivals(1, losing_one(raft_group(3, 2, 0))) };
    assert_sound(model, &EVERY_SITUATION);
}

#[test]
fn two_bad_disks_can_take_a_committed_delta_with_them() {
    assert_broken(raft_group(3, 2, 2), ONE_DECISION);
}

#[test]
fn ignoring_the_delta_in_doubt_decides_a_second() {
    assert_broken(without(Defect::IgnoresWhatIsInDoubt, raft_group(3, 2, 0)), ONE_DECISION);
}

#[test]
fn a_majority_of_promises_may_rest_on_the_one_bad_disk() {
    assert_broken(without(Defect::SettlesForAMajority, raft_group(3, 2, 1)), ONE_DECISION);
    assert_broken(without(Defect::SettlesForAMajority, raft_group(5, 1, 1)), ONE_DECISION);
}

#[test]
fn a_voter_that_stays_in_raft_after_its_promise_commits_a_second_delta() {
    assert_broken(without(Defect::KeepsItsVoterSlotAfterPromising, raft_group(2, 1, 1)), ONE_DECISION);
}

#[test]
fn a_convener_that_wants_every_voter_waits_for_ever_for_one() {
    assert_broken(without(Defect::WaitsForEveryVoter, killed(losing_one(raft_group(4, 1, 0)))), DECIDES);
}

#[test]
fn a_voter_that_forgets_its_promise_revives_a_dead_ballot() {
    assert_broken(without(Defect::ForgetsItsPromise, with_rivals(1, raft_group(2, 3, 0))), ONE_DECISION);
}
