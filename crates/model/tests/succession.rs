//! Old and empty disks bring back no Raft group that has ended, within limits that the last tests show.

use upwell_model::succession::*;
use upwell_model::{assert_broken, assert_sound};

const EVERY_SITUATION: [&str; 3] = [GROWN_AND_RECOVERED, RECOVERED_WITH_A_BAD_DISK, RECOVERED_BY_A_MAJORITY];

fn growing(nodes: usize, backups: u8, empty_disks: u8) -> Succession {
    let budget = Budget { raft_groups: 3, backups, empty_disks, moves: 0 };
    Succession { nodes, first: 1, has_laggards: false, budget, defect: None }
}

fn moving(nodes: usize, moves: u8) -> Succession {
    let budget = Budget { raft_groups: 2, backups: 0, empty_disks: 0, moves };
    Succession { first: 3, budget, ..growing(nodes, 0, 0) }
}

fn with_laggards(model: Succession) -> Succession {
    Succession { has_laggards: true, ..model }
}

fn without(defect: Defect, model: Succession) -> Succession {
    Succession { defect: Some(defect), ..model }
}

#[test]
fn one_old_disk_makes_no_fork_whoever_has_missed_what() {
    assert_sound(with_laggards(growing(3, 1, 0)), &EVERY_SITUATION);
    assert_broken(without(Defect::LoneFounderGoesOn, growing(3, 1, 0)), NO_FORK);
}

#[test]
fn one_empty_disk_makes_no_fork_whoever_has_missed_what() {
    assert_sound(with_laggards(growing(3, 0, 1)), &EVERY_SITUATION);
}

#[test]
fn a_backup_and_empty_disks_make_no_fork() {
    assert_sound(growing(3, 1, 2), &EVERY_SITUATION);
    assert_broken(without(Defect::CountsEmptyDisks, growing(3, 1, 1)), NO_FORK);
}

#[test]
fn two_folders_of_three_that_were_left_behind_make_no_fork() {
    assert_sound(moving(4, 2), &EVERY_SITUATION);
    assert_broken(without(Defect::TrustsAMajorityThatIsSure, moving(4, 2)), NO_FORK);
}

#[test]
fn backups_of_every_voter_do_make_one() {
    assert_broken(growing(3, 2, 0), NO_FORK);
}

#[test]
fn so_do_a_backup_an_empty_disk_and_a_voter_that_was_declared_dead() {
    assert_broken(with_laggards(growing(3, 1, 1)), NO_FORK);
}
