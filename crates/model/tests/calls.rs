//! Each actor call runs once and in order, and each defence is needed for that.

use upwell_model::calls::*;
use upwell_model::{assert_broken, assert_sound};

const NO_FAULTS: Budget = Budget { failovers: 0, actor_moves: 0, task_moves: 0, checkpoints: 0 };

/// A driver and a task that share a shard, and an actor in another.
fn two_callers(failovers: u8) -> Calls {
    let budget = Budget { failovers, ..NO_FAULTS };
    Calls { shards: 2, actor_in: 1, driver_calls: 1, task_calls: 2, task_waits: true, budget, ..Calls::default() }
}

fn three_shards(budget: Budget) -> Calls {
    Calls { shards: 3, actor_in: 1, task_in: 2, budget, ..Calls::default() }
}

#[test]
fn calls_run_once_through_two_failovers() {
    assert_sound(Calls { driver_calls: 2, ..two_callers(2) }, &[REPLAYS, UNSAVED_REPLY]);
}

#[test]
fn calls_run_once_when_acknowledgements_are_late_or_lost() {
    assert_sound(Calls { late_acknowledgements: true, ..two_callers(2) }, &[REPLAYS, UNSAVED_REPLY]);
}

#[test]
fn replies_from_the_callers_own_shard_are_never_taken_back() {
    assert_sound(Calls { actor_in: 0, task_in: 1, driver_calls: 2, ..two_callers(2) }, &[REPLAYS, UNSAVED_REPLY]);
}

#[test]
fn a_task_that_is_killed_half_way_and_moved_repeats_no_call() {
    let budget = Budget { failovers: 1, task_moves: 1, actor_moves: 1, ..NO_FAULTS };
    assert_sound(Calls { task_calls: 2, task_waits: true, ..three_shards(budget) }, &[REPLAYS, CALLS_FROM_TWO_SHARDS]);
}

#[test]
fn calls_keep_their_order_while_their_actor_moves() {
    let budget = Budget { failovers: 1, actor_moves: 2, checkpoints: 1, ..NO_FAULTS };
    assert_sound(Calls { driver_calls: 2, task_in: 0, ..three_shards(budget) }, &[RESTORES]);
}

#[test]
fn nothing_is_freed_early_whenever_holds_are_given_back() {
    let budget = Budget { task_moves: 1, actor_moves: 1, ..NO_FAULTS };
    assert_sound(Calls { task_calls: 2, early_settling: true, ..three_shards(budget) }, &[CALLS_FROM_TWO_SHARDS]);
}

#[test]
fn a_call_behind_a_barrier_outlives_the_task_that_made_it() {
    let budget = Budget { failovers: 1, task_moves: 1, ..NO_FAULTS };
    assert_sound(Calls { task_calls: 2, ..three_shards(budget) }, &[CALLS_FROM_TWO_SHARDS]);
}

#[test]
fn a_task_that_passes_through_a_shard_again_keeps_its_latest_barrier() {
    let budget = Budget { task_moves: 3, ..NO_FAULTS };
    assert_sound(Calls { task_calls: 3, ..three_shards(budget) }, &[CALLS_FROM_TWO_SHARDS]);
}

#[test]
fn sending_a_shard_message_before_it_is_saved_changes_a_reply() {
    assert_broken(Calls { defect: Some(Defect::SendsUnsavedShardMessages), task_in: 1, ..two_callers(1) }, ONE_HISTORY);
}

#[test]
fn acknowledging_a_shard_message_before_it_is_saved_loses_a_call() {
    assert_broken(Calls { defect: Some(Defect::AcknowledgesUnsavedShardMessages), ..two_callers(1) }, COMPLETES);
}

#[test]
fn taking_a_shard_message_twice_trips_the_tables() {
    let model = Calls { defect: Some(Defect::TakesShardMessagesTwice), late_acknowledgements: true, ..two_callers(0) };
    assert_broken(model, NO_PANIC);
}

#[test]
fn showing_a_reply_before_it_is_saved_contradicts_the_actor() {
    assert_broken(Calls { defect: Some(Defect::ShowsUnsavedReplies), actor_in: 0, ..two_callers(1) }, ONE_HISTORY);
}

#[test]
fn a_task_that_runs_ahead_behind_its_gate_shows_no_reply_that_is_taken_back() {
    for actor_in in [0, 1] {
        assert_sound(Calls { task_runs_ahead: true, actor_in, ..two_callers(2) }, &[REPLAYS, UNSAVED_REPLY]);
    }
}

#[test]
fn a_task_that_runs_ahead_with_no_gate_contradicts_the_actor() {
    let model = Calls { defect: Some(Defect::HasNoOutputGate), task_runs_ahead: true, actor_in: 0, ..two_callers(1) };
    assert_broken(model, ONE_HISTORY);
}

#[test]
fn a_replay_that_ignores_its_history_repeats_a_call() {
    assert_broken(Calls { defect: Some(Defect::IgnoresHistory), ..two_callers(1) }, ONCE_AND_IN_ORDER);
}
