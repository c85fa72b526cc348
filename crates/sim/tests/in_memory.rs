//! With `memory` durability, a shard whose copies have all ended goes on only if one of them is known to have its tail.

use upwell_protocol::{Durability, Duration, NodeId, ShardConfig, ShardId, Status};
use upwell_sim::workload::Library;
use upwell_sim::{Cut, Death, Detail, Fault, HostId, Promise, Setup, Simulation, Violation};

const TIMINGS: u64 = 8;
const MACHINES: usize = 9;
const PATIENCE: Duration = Duration::from_secs(60);
/// Long enough for a fault to be noticed.
const PAUSE: Duration = Duration::from_secs(8);

type Outcome = Result<(), Violation>;

/// Plays with a shard of two copies, neither of which is on a voter.
fn stage(play: impl Fn(&mut Simulation, ShardId) -> Outcome) {
    for seed in 0..TIMINGS {
        let mut setup = Setup::plain(seed, MACHINES);
        (setup.charter.durability, setup.charter.copies) = (Durability::Memory, 2);
        let mut sim = Simulation::new(setup, Library::default(), Detail::Faults);
        let outcome = sim.require(Promise::Recovery, PATIENCE, Simulation::is_whole).and_then(|()| {
            sim.run_for(PAUSE)?;
            let view = sim.view().expect("the cluster is whole");
            let is_apart = |shard: &&ShardId| {
                hosts(&view.shards[*shard]).iter().all(|host| !view.voters.contains(&NodeId(*host as u32)))
            };
            play(&mut sim, *view.shards.keys().find(is_apart).expect("four nodes do not vote"))
        });
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}

fn config(sim: &Simulation, shard: ShardId) -> ShardConfig {
    ShardConfig::clone(&sim.view().expect("some node has joined").shards[&shard])
}

/// The primary's comes first.
fn hosts(config: &ShardConfig) -> Vec<HostId> {
    config.primary.iter().chain(&config.backups).chain(&config.learners).map(|copy| copy.node.0 as HostId).collect()
}

fn kill(hosts: Vec<HostId>, downtime: Duration) -> Fault {
    Fault::Stop { hosts, how: Death::Killed, damage: None, downtime }
}

#[test]
fn a_copy_that_was_cut_off_before_it_heard_that_it_was_proven_still_has_the_tail() {
    stage(|sim, shard| {
        sim.strike(Fault::Freeze(hosts(&config(sim, shard))[1..].to_vec(), 2 * PAUSE));
        assert!(sim.run_until(PATIENCE, |sim| !config(sim, shard).learners.is_empty())?);
        let learning = config(sim, shard);
        let copies = hosts(&learning);
        let is_learning = |status: &Status| status.view.as_ref().is_some_and(|view| *view.shards[&shard] == learning);
        let knowing = |sim: &Simulation| {
            sim.statuses().filter(|status| copies.contains(&(status.node.0 as HostId))).filter(is_learning).count()
        };
        assert!(sim.run_until(PATIENCE, |sim| knowing(sim) == 2)?);

        let others: Vec<_> = (0..MACHINES).filter(|host| !copies.contains(host)).collect();
        sim.strike(Fault::Partition(vec![Cut { from: others.clone(), to: copies.clone(), flap: None }], PAUSE));
        assert!(sim.run_until(PAUSE, |sim| config(sim, shard).backups == learning.learners)?, "it was never proven");
        assert_eq!(knowing(sim), 2, "it heard that it was proven");
        sim.strike(Fault::split(copies.clone(), others, None, PAUSE));
        sim.strike(kill(copies[..1].to_vec(), PAUSE));
        assert!(sim.run_until(PAUSE, |sim| config(sim, shard).primary.is_none())?, "the shard never lost its primary");
        sim.outlast_faults()?;
        sim.require(Promise::Recovery, PATIENCE, Simulation::is_whole)
    });
}

#[test]
fn a_copy_that_was_killed_does_not_get_its_tail_back_by_ending_its_next_life_in_good_order() {
    stage(|sim, shard| {
        let copies = hosts(&config(sim, shard));
        sim.strike(kill(copies.clone(), PAUSE));
        sim.run_for(2 * PAUSE)?;
        sim.strike(Fault::Freeze(copies, PAUSE));
        sim.run_for(2 * PAUSE)?;
        assert_eq!(sim.trace().story().matches("restarts itself").count(), 2);
        assert_eq!(config(sim, shard).primary, None);
        Ok(())
    });
}
