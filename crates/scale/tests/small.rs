//! Each scenario on a small cluster. Any wrong answer fails its run; what is asserted here besides is counts.

use clap::Parser;
use upwell_scale::Count;
use upwell_scale::scenarios::{ActorStart, Disaster, HotThings, Membership, OldActors, SlowDisks, Steady};

/// A tenth of the full load, on machines to match.
const LIGHT: &str = "scenario --cores 6 --actors 2 --rate 76 --threads 1";

fn scenario<S: Parser>(options: &str) -> S {
    let words = LIGHT.split_whitespace().chain(options.split_whitespace());
    S::from_arg_matches(&S::command().args_override_self(true).get_matches_from(words)).unwrap()
}

#[test]
fn a_run_is_the_same_on_any_number_of_threads() {
    let run = |threads| {
        let options = format!("--nodes 32 --seconds 0.3 --skewed --task-us 20000 --threads {threads}");
        let mut report = scenario::<Steady>(&options).run().unwrap();
        report.load.counts[Count::HostCpuUs] = Default::default();
        format!("{report:?}")
    };
    assert_eq!(run(1), run(4));
}

#[test]
fn a_node_pays_no_more_among_many_than_among_few() {
    let [few, many] =
        [20, 120].map(|nodes| scenario::<Steady>(&format!("--nodes {nodes} --seconds 0.5")).run().unwrap());
    for count in [Count::NodeCpuUs, Count::Messages, Count::MessageBytes] {
        let (few, many) = (few.load.counts[count], many.load.counts[count]);
        assert!(many.median <= 1.5 * few.median && many.most <= 2.0 * many.median, "{count:?}: {few:?}, {many:?}");
    }
    assert!(many.heap_bytes.unwrap().median <= 1.5 * few.heap_bytes.unwrap().median);
    assert!(many.peers.most <= 32.0, "{:?}", many.peers);
    assert!(many.schedulers.len() > few.schedulers.len());
}

#[test]
fn skewed_spillback_is_shared_among_global_schedulers() {
    let report = scenario::<Steady>("--nodes 80 --seconds 0.5 --skewed --task-us 20000").run().unwrap();
    let (credit, tasks) = (report.load.counts[Count::Credit], report.load.counts[Count::Tasks]);
    assert!(credit.total > 0.0 && credit.most <= tasks.total * 2.0 / report.schedulers.len() as f64, "{credit:?}");
    assert!(tasks.total >= 0.95 * f64::from(report.tasks_offered_per_s) * report.load.seconds, "{tasks:?}");
}

#[test]
fn the_coordinator_says_no_more_when_there_are_more_tasks() {
    let said = |rate| scenario::<Steady>(&format!("--seconds 1 --rate {rate}")).run().unwrap().load.counts;
    assert_eq!(said(0)[Count::CoordinationMessages].total, said(750)[Count::CoordinationMessages].total);
}

#[test]
fn a_change_of_membership_costs_each_node_a_few_messages() {
    let report = scenario::<Membership>("--nodes 200").run().unwrap();
    let idle = report.idle.counts[Count::CoordinationMessages];
    for change in [report.join, report.death].map(|period| period.counts[Count::CoordinationMessages]) {
        assert!(change.total - idle.total <= 12.0 * 200.0 && change.most - idle.most <= 200.0, "{change:?}");
    }
}

#[test]
fn what_every_node_wants_leaves_no_node_more_than_five_times() {
    let report = scenario::<HotThings>("--nodes 100").run().unwrap();
    for sent in [report.weights, report.code].map(|period| period.counts[Count::BlobsSent]) {
        assert!(sent.total >= 95.0 && sent.most <= 5.0, "{sent:?}");
    }
    assert!(report.handed_down.counts[Count::MailMessages].most < 100.0);
}

#[test]
fn the_owner_of_what_every_node_reads_by_its_id_hears_from_only_a_few() {
    let report = scenario::<HotThings>("--nodes 200").run().unwrap();
    for message_batch in [report.reference, report.weights].map(|period| period.counts[Count::MailMessages]) {
        assert!(message_batch.most <= 100.0, "{message_batch:?}");
    }
}

#[test]
fn the_learners_node_does_not_hear_from_every_reader_of_the_weights() {
    let options = "--nodes 150 --actors 1 --rate 0 --rewards --learner --skip-seconds 1.5 --seconds 1";
    let report = scenario::<Steady>(options).run().unwrap();
    assert!(
        report.load.counts[Count::BlobBytesReceived].median >= 1e6 && report.peers.most <= 100.0,
        "{:?}",
        report.peers
    );
}

#[test]
fn the_actors_of_one_driver_are_spread_over_the_cluster() {
    let actors = scenario::<ActorStart>("--nodes 100 --cores 64 --actors 20").run().unwrap().actors;
    assert!(actors.total == 2000.0 && actors.most <= 40.0, "{actors:?}");
}

#[test]
fn machines_that_die_together_cost_only_what_is_needed_and_each_thing_once() {
    for victims in ["random", "rack", "roles"] {
        let options =
            format!("--nodes 40 --deaths 3 --rack-size 3 --victims {victims} --chains 2 --depth 500 --stored-mb 50");
        let report = scenario::<Disaster>(&options).run().unwrap();
        assert_eq!(report.chains_back_s.len(), report.chains_read, "{victims}");
        assert!((1..=50 * report.chains_read).contains(&report.recomputed.links), "{victims}: {:?}", report.recomputed);
        assert_eq!((report.recomputed.more_than_once, report.recomputed.needlessly), (0, 0), "{victims}");
        assert_eq!(report.simulators_still_stalled, 0, "{victims}");
        assert!(report.most_moves <= 2.0 && report.restored_s.is_some(), "{victims}");
        assert!(report.timeline.iter().all(|period| period.counts[Count::Restarts].total == 0.0), "{victims}");
    }
}

#[test]
fn rollouts_with_rewards_go_on_after_their_machines_die() {
    let report = scenario::<Disaster>("--rewards --chains 0 --stored-mb 0 --seconds 4").run().unwrap();
    assert!(report.before.counts[Count::TasksRun].total >= report.before.counts[Count::Steps].total);
    assert_eq!(report.simulators_still_stalled, 0);
}

#[test]
fn an_old_actor_replays_only_its_latest_calls_unless_it_cannot_be_pickled() {
    let replayed = |options: &str| {
        let report = scenario::<OldActors>(&format!("--nodes 5 --calls 60000 {options}")).run().unwrap();
        report.recovery.counts[Count::CallsReplayed].total
    };
    assert!(replayed("") <= 25_000.0);
    assert!(replayed("--unpicklable") >= 60_000.0);
}

#[test]
fn no_more_is_computed_than_a_host_has_cores_for() {
    let options = "--nodes 8 --nodes-each 2 --host-cores 1 --cores 1 --actors 4 --rate 0 --copies 3 --seconds 1";
    let useful_cores = scenario::<Steady>(options).run().unwrap().load.rate(Count::UsefulUs) / 1e6;
    assert!((3.0..=4.0).contains(&useful_cores), "{useful_cores}");
}

#[test]
fn no_more_is_sent_than_the_links_of_hosts_and_racks_can_carry() {
    let spread_s = |limit| {
        let options = format!("--nodes 16 --nodes-each 2 --rack-size 4 --copies 3 {limit}");
        scenario::<HotThings>(&options).run().unwrap().weights.seconds
    };
    // Some host has no copy of the 80 Mbit, and 10 Gbit is not the limit.
    assert!(spread_s("") < 0.4 && spread_s("--link-mbit 200") >= 0.4);
    assert!(spread_s("--rack-size 1 --rack-mbit 200") >= 0.4);
}

#[test]
fn the_learner_publishes_weights_for_every_section() {
    let options = "--nodes 52 --actors 1 --rate 0 --rewards --learner --seconds 1.5";
    let counts = scenario::<Steady>(options).run().unwrap().load.counts;
    assert!(counts[Count::Updates].total >= 2.0 && counts[Count::Episodes].total >= 52.0, "{counts:?}");
    assert!(counts[Count::BlobBytesReceived].median >= 1e6, "{counts:?}");
}

#[test]
fn lasting_spillback_goes_to_a_few_spill_targets_and_seldom_through_a_global_scheduler() {
    let hot = "--nodes 60 --nodes-each 2 --cores 1 --copies 3 --actors 0 --rate 750 --skewed --tunnel-us 60";
    let report = scenario::<Steady>(&format!("{hot} --skip-seconds 1 --seconds 1")).run().unwrap();
    let counts = report.load.counts;
    assert!(counts[Count::Tasks].total >= 0.98 * f64::from(report.tasks_offered_per_s), "{counts:?}");
    assert!(counts[Count::Credit].total <= counts[Count::TasksRun].total / 10.0, "{counts:?}");
    assert!(report.peers.most <= 48.0, "{:?}", report.peers);
}

#[test]
fn slow_disks_soon_hold_up_no_healthy_node_and_then_nothing_moves() {
    let seconds = scenario::<SlowDisks>("--nodes 24 --slow 2 --undeclared --workers-wait").run().unwrap();
    assert!(seconds[1].healthy_nodes_held_up >= 2, "{seconds:?}");
    let later = seconds[5..].iter().map(|it| (it.healthy_nodes_held_up, it.nodes_called_slow, it.views, it.restarts));
    assert_eq!(Vec::from_iter(later), [(0, 2, 0, 0.0); 2], "{seconds:?}");
}

#[test]
fn slow_disks_are_set_aside_though_workers_that_run_ahead_do_not_wait_for_them() {
    let seconds = scenario::<SlowDisks>("--nodes 24 --slow 2 --undeclared").run().unwrap();
    let later = seconds[5..].iter().map(|it| (it.healthy_nodes_held_up, it.nodes_called_slow, it.views, it.restarts));
    assert_eq!(Vec::from_iter(later), [(0, 2, 0, 0.0); 2], "{seconds:?}");
}
