//! Random clusters, workloads and faults.

use std::thread;

use upwell_protocol::Failure;
use upwell_sim::{
    Detail, Report, run_ahead, run_behind_gates, run_broken_links, run_catastrophe, run_in_memory, run_outage,
    run_panics, run_seed, run_seeds, run_sick, run_sparse_links, run_with_output_snapshots,
};

#[test]
fn a_thousand_seeds_keep_every_promise() {
    let failures = run_seeds(0..1_000, thread::available_parallelism().map_or(1, usize::from), run_seed);
    if let Some((seed, violation)) = failures.first() {
        let seeds: Vec<_> = failures.iter().map(|(seed, _)| seed).collect();
        let story = run_seed(*seed, Detail::Faults).simulation.trace().story().to_owned();
        panic!("seeds {seeds:?} failed. The first:\n{story}{violation}");
    }
}

#[test]
fn a_seed_replays_exactly_whether_or_not_it_is_watched() {
    let hash = |seed, detail| run_seed(seed, detail).simulation.trace().hash();
    for seed in 0..20 {
        let elsewhere = thread::spawn(move || hash(seed, Detail::Sessions)).join().unwrap();
        assert_eq!(hash(seed, Detail::Nothing), elsewhere, "seed {seed}");
    }
    assert_ne!(hash(0, Detail::Nothing), hash(1, Detail::Nothing));
}

#[test]
fn once_a_shard_is_lost_nothing_hangs_and_nothing_is_wrong() {
    let mut runs_with_losses = 0;
    for seed in 0..300 {
        let Report { verdict, simulation, .. } = run_catastrophe(seed, Detail::Faults);
        verdict.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", simulation.trace().story()));
        runs_with_losses += usize::from(simulation.oracle().failures_shown().contains(&Failure::Lost));
    }
    assert!(runs_with_losses > 100, "only {runs_with_losses} runs depended on the lost shard");
}

#[test]
fn shards_that_panic_and_start_again_keep_every_promise() {
    let (mut runs_with_quarantines, mut runs_with_bad_logs) = (0, 0);
    for seed in 0..200 {
        let Report { verdict, simulation, .. } = run_panics(seed, Detail::Faults);
        verdict.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", simulation.trace().story()));
        runs_with_quarantines += usize::from(simulation.trace().story().contains("is quarantined"));
        runs_with_bad_logs += usize::from(simulation.trace().story().contains("fails on replay, and is replaced"));
    }
    assert!(runs_with_quarantines > 20, "only {runs_with_quarantines} runs had a quarantine");
    assert!(runs_with_bad_logs > 0, "no snapshot met a panic");
}

#[test]
fn with_memory_durability_only_a_power_cut_to_every_copy_loses_anything_and_the_cluster_goes_on() {
    let mut runs_with_lost_tails = 0;
    for seed in 0..200 {
        let Report { verdict, simulation, .. } = run_in_memory(seed, Detail::Faults);
        verdict.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", simulation.trace().story()));
        runs_with_lost_tails += usize::from(simulation.oracle().tails_lost() > 0);
    }
    assert!(runs_with_lost_tails > 20, "only {runs_with_lost_tails} runs had a power cut between the marks");
}

#[test]
fn what_runs_ahead_of_the_log_shows_nothing_unsaved_beyond_its_own_program_and_node() {
    let failures = run_seeds(0..500, thread::available_parallelism().map_or(1, usize::from), run_ahead);
    assert_eq!(failures, []);
}

#[test]
fn no_act_of_a_worker_that_runs_ahead_shows_anything_unsaved() {
    let failures = run_seeds(0..500, thread::available_parallelism().map_or(1, usize::from), run_behind_gates);
    assert_eq!(failures, []);
}

#[test]
fn workers_go_on_from_hints() {
    let hints = |seed| run_behind_gates(seed, Detail::Nothing).simulation.activity().hints;
    let taken: u64 = (0..50).map(hints).sum();
    assert!(taken > 50, "only {taken} hints were taken");
}

#[test]
fn all_work_finishes_while_links_stay_broken() {
    for seed in 0..200 {
        let Report { verdict, simulation, .. } = run_broken_links(seed, Detail::Faults);
        verdict.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", simulation.trace().story()));
    }
}

#[test]
fn all_work_finishes_while_many_links_drop_packets_or_refuse_connections() {
    let failures = run_seeds(0..150, thread::available_parallelism().map_or(1, usize::from), run_sparse_links);
    assert_eq!(failures, []);
}

#[test]
fn after_a_power_cut_all_work_finishes_though_a_machine_never_returns_or_a_disk_is_old() {
    let mut runs_with_forks = 0;
    for seed in 0..200 {
        let Report { verdict, simulation, .. } = run_outage(seed, Detail::Faults);
        verdict.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", simulation.trace().story()));
        runs_with_forks += usize::from(simulation.trace().story().contains("sets its data aside"));
    }
    assert!(runs_with_forks > 15, "only {runs_with_forks} runs had a founder go on from its first disk");
}

#[test]
fn workers_that_go_on_from_output_snapshots_keep_every_promise() {
    let failures = run_seeds(0..500, thread::available_parallelism().map_or(1, usize::from), run_with_output_snapshots);
    assert_eq!(failures, []);
    let restores: usize = (0..50)
        .map(|seed| run_with_output_snapshots(seed, Detail::Nothing).simulation.restores_from_output_snapshots())
        .sum();
    assert!(restores > 50, "only {restores} workers went on from an output snapshot");
}

#[test]
fn so_do_those_whose_output_snapshots_are_kept_in_reserve() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    assert_eq!(run_seeds(0..300, threads, upwell_sim::run_with_reserves), []);
}

#[test]
fn each_append_is_made_once_and_outlasts_a_power_cut() {
    let (threads, run) = (thread::available_parallelism().map_or(1, usize::from), upwell_sim::run_with_appends);
    assert_eq!(run_seeds(0..300, threads, run), []);
    let repairs: usize = (0..50).map(|seed| run(seed, Detail::Nothing).simulation.repaired_appends()).sum();
    assert!(repairs > 10, "only {repairs} appends were made again after a power cut");
}

#[test]
fn slow_disks_and_links_break_no_promise() {
    let mut runs_with_slow_nodes = 0;
    for seed in 0..100 {
        let Report { verdict, simulation, .. } = run_sick(seed, Detail::Faults);
        verdict.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", simulation.trace().story()));
        runs_with_slow_nodes += usize::from(simulation.trace().story().contains("SlowNode"));
    }
    assert!(runs_with_slow_nodes > 10, "only {runs_with_slow_nodes} runs had a node count as slow");
}
