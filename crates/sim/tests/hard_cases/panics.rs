//! A bug that panics costs one shard, which says so, and no node.

use upwell_node::Applying;
use upwell_protocol::{Durability, Failure, Kind, Peer, ShardId};
use upwell_sim::{Damage, Plant};
use upwell_store::tables::Record;

use super::*;

const BYSTANDER: HostId = 3;
/// The task of a driver that has nothing to do with the scene.
const SLOW: FunctionId = FunctionId(0);

fn with_bystander(write: impl Fn(&mut Library) -> Scene) -> impl Fn(&mut Library) -> Scene {
    move |library| {
        library.add(Function::of([Compute(PAUSE)]));
        write(library)
    }
}

fn plant(sim: &mut Simulation, host: HostId, at: fn(&Record, Applying) -> bool) {
    sim.strike(Fault::PlantPanic(Plant { shard: ShardId(host as u32), at, times: u32::MAX }));
}

fn incarnations(sim: &Simulation) -> Vec<Peer> {
    sim.view().expect("the cluster is up").living_nodes().map(|info| info.peer).collect()
}

fn quarantined(sim: &Simulation) -> Vec<HostId> {
    let view = sim.view().expect("the cluster is up");
    (0..MACHINES).filter(|host| view.is_quarantined(ShardId(*host as u32))).collect()
}

/// Waits for the shard to be quarantined, and sees that nothing else follows and that other work goes on.
fn await_quarantine(sim: &mut Simulation, host: HostId) -> Outcome {
    let before = incarnations(sim);
    sim.require(Promise::Recovery, TIMEOUT, |sim| !quarantined(sim).is_empty())?;
    let script = sim.add_script(Function::of([Task(SLOW.with(&[], &[]), Placement::Anywhere), Get(vec![0])]));
    let bystander = sim.start_driver(script, BYSTANDER);
    sim.require(Promise::Completion, TIMEOUT, |sim| !sim.living_drivers().contains(&bystander))?;
    assert!(!sim.was_stuck(bystander));
    assert_eq!((quarantined(sim), incarnations(sim)), (vec![host], before));
    Ok(())
}

fn mend(sim: &mut Simulation, host: HostId) {
    sim.strike(Fault::FixPanics);
    sim.strike(Fault::Retry(host));
}

fn is_shard_message(record: &Record, _: Applying) -> bool {
    matches!(record, Record::ShardMessage { .. })
}

/// The script's own task is at home, and waits for a call that waits for a task that is sent away.
fn chain(library: &mut Library) -> Scene {
    let (star, nothing) = (library.add(Function::default()), library.add(Function::default()));
    let stay = Placement::Node { node: NodeId(HOME as u32), soft: true };
    let middle = library.add(Function::of([
        Task(star.with(&[], &[]), GO_AWAY),
        Actor(nothing.with(&[], &[]), stay, None),
        Call(1, nothing.with(&[0], &[])),
        Get(vec![2]),
    ]));
    let elsewhere = Placement::Node { node: NodeId(0), soft: true };
    let script = [Compute(PAUSE / 8), Task(middle.with(&[], &[]), elsewhere), Task(nothing.with(&[0], &[]), stay)];
    Scene { script: library.add(Function::of(script.into_iter().chain([Get(vec![1])]))), star }
}

#[test]
fn a_request_that_panics_costs_its_driver_and_no_shard() {
    stage(late_submission(Vec::new()), |sim, star| {
        let before = incarnations(sim);
        plant(
            sim,
            HOME,
            |record, _| matches!(record, Record::Submit { spec, .. } if matches!(spec.kind, Kind::Task(_))),
        );
        // Running the script again must not add up to a quarantine.
        let script = sim.add_script(Function::of([Task(star.with(&[], &[]), Placement::Anywhere), Get(vec![0])]));
        for _ in 0..3 {
            sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty() && sim.is_whole())?;
            sim.start_driver(script, HOME);
        }
        sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty() && sim.is_whole())?;
        assert!(sim.oracle().starts_of(star).is_empty());
        assert_eq!(incarnations(sim), before);
        sim.strike(Fault::FixPanics);
        Ok(())
    });
}

#[test]
fn a_shard_message_that_panics_costs_its_reader_until_a_fix_and_then_nothing_is_lost() {
    stage(with_bystander(chain), |sim, _| {
        plant(sim, AWAY, is_shard_message);
        await_quarantine(sim, AWAY)?;
        assert!(sim.was_stuck(0), "the driver was left to hang");
        mend(sim, AWAY);
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown(), []);
        Ok(())
    });
}

#[test]
fn a_retry_without_a_fix_ends_in_quarantine_again() {
    stage_unaudited(with_bystander(chain), |sim, _| {
        plant(sim, AWAY, is_shard_message);
        await_quarantine(sim, AWAY)?;
        sim.strike(Fault::Retry(AWAY));
        assert!(sim.run_until(TIMEOUT, |sim| quarantined(sim).is_empty())?);
        await_quarantine(sim, AWAY)
    });
}

#[test]
fn giving_up_on_a_quarantined_shard_fails_what_depends_on_it() {
    stage_unaudited(with_bystander(chain), |sim, _| {
        plant(sim, AWAY, is_shard_message);
        await_quarantine(sim, AWAY)?;
        let before = incarnations(sim);
        sim.accept_loss(&[ShardId(AWAY as u32)]);
        sim.strike(Fault::DeclareLost(AWAY));
        sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty())?;
        assert!(sim.view().is_some_and(|view| view.is_lost(ShardId(AWAY as u32))));
        assert!(sim.oracle().failures_shown().iter().all(|failure| *failure == Failure::Lost));
        assert_eq!(incarnations(sim), before);
        Ok(())
    });
}

#[test]
fn a_record_that_panics_only_on_replay_costs_its_shard_whose_log_outlives_every_copy() {
    stage(with_bystander(rollout(false, true, Checkpoints::OnRequest)), |sim, step| {
        run_until_started(sim, step, STEPS / 2)?;
        let shard = ShardId(AWAY as u32);
        plant(sim, AWAY, |record, applying| applying == Applying::Replay && matches!(record, Record::Finish { .. }));
        let holders = sim.view().expect("it is up").shards[&shard].in_sync().map(|it| it.node.0 as HostId).collect();
        let mut holders = Vec::into_iter(holders);
        let wipe = |host| Fault::Stop {
            hosts: vec![host],
            how: Death::Killed,
            damage: Some(Damage::Emptied),
            downtime: PAUSE / 8,
        };
        sim.strike(wipe(holders.next().expect("it has a primary")));
        sim.run_for(PAUSE)?;
        await_quarantine(sim, AWAY)?;
        for host in holders {
            sim.strike(wipe(host));
            sim.run_for(PAUSE)?;
        }
        mend(sim, AWAY);
        finish_work(sim)?;
        assert_eq!(sim.oracle().acknowledged_calls(), STEPS + 1);
        Ok(())
    });
}

#[test]
fn a_node_that_keeps_no_log_ends_its_driver_rather_than_start_again_from_nothing() -> Outcome {
    let (mut setup, mut library) = (Setup::plain(0, 1), Library::default());
    (setup.cluster_config.durability, setup.cluster_config.copies) = (Durability::None, 1);
    let Scene { script, .. } = late_submission(Vec::new())(&mut library);
    let mut sim = Simulation::new(setup, library, Detail::Faults);
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
    sim.start_driver(script, 0);
    plant(&mut sim, 0, |record, _| matches!(record, Record::Finish { .. }));
    sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty())?;
    sim.run_for(PAUSE)?;
    mend(&mut sim, 0);
    sim.run_for(PAUSE)?;
    assert_eq!(quarantined(&sim), [0]);
    Ok(())
}
