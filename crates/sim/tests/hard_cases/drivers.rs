//! Drivers that are cut off, or gone.

use std::cell::Cell;

use upwell_protocol::{Bundle, Duration, GroupSpec, Placement, Strategy};
use upwell_sim::workload::groups::{Constraints, DESKS_PER_NODE, desks};
use upwell_sim::workload::scenes::Scene;
use upwell_sim::workload::{Checkpoints, Function, FunctionId, Instruction::*, Library};
use upwell_sim::{Damage, Death, Fault, Simulation, finish_work};

use crate::{
    AWAY, HOME, MACHINES, Outcome, PAUSE, STEPS, TIMEOUT, destroy, late_submission, rollout, run_until_started, stage,
};

/// Cuts the driver's node off, and runs until the driver has made its submission there.
fn submit_while_cut_off(sim: &mut Simulation) -> Outcome {
    sim.run_for(PAUSE / 8 - Duration::from_millis(10))?;
    sim.strike(Fault::split(vec![HOME], (0..MACHINES).filter(|host| *host != HOME).collect(), None, PAUSE));
    assert!(sim.run_until(TIMEOUT, |sim| sim.activity().requests >= 2)?);
    Ok(())
}

#[test]
fn a_submission_made_during_a_partition_is_delayed_and_not_dropped() {
    stage(late_submission(vec![Unseeded]), |sim, _| {
        submit_while_cut_off(sim)?;
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown(), []);
        Ok(())
    });
}

#[test]
fn a_submission_with_an_unknown_outcome_is_settled_by_its_id() {
    stage(late_submission(vec![Unseeded]), |sim, _| {
        submit_while_cut_off(sim)?;
        sim.strike(Fault::KillDriver { driver: 0, noticed: true });
        // The audit reads every ID that a gone driver had, and fails if one hangs.
        Ok(())
    });
}

#[test]
fn saved_work_outlives_its_driver_and_another_driver_reads_it() {
    stage(late_submission(vec![Compute(PAUSE), Unseeded]), |sim, task| {
        run_until_started(sim, task, 1)?;
        sim.run_for(PAUSE / 8)?;
        sim.strike(Fault::KillDriver { driver: 0, noticed: false });
        sim.strike(destroy(HOME));
        finish_work(sim)?;
        assert_eq!(sim.oracle().starts_of(task).len(), 2);
        Ok(())
    });
}

#[test]
fn a_driver_carries_on_after_power_is_lost_everywhere() {
    for damage in [None, Some(Damage::Emptied), Some(Damage::Old)] {
        stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
            sim.run_for(PAUSE / 8)?;
            sim.strike(Fault::BackUpDisks);
            run_until_started(sim, step, 3 * STEPS / 4)?;
            let (how, downtime) = (Death::PowerLost, PAUSE / 4);
            sim.strike(Fault::Stop { hosts: (0..MACHINES).collect(), how, damage: None, downtime });
            sim.strike(Fault::Stop { hosts: vec![AWAY], how, damage, downtime });
            finish_work(sim)?;
            assert_eq!(sim.oracle().acknowledged_calls(), STEPS + 1);
            Ok(())
        });
    }
}

/// The driver fills every node with a placement group, and calls an actor in it before and after a pause.
/// The star is the call.
fn hoarder(library: &mut Library, pause: Duration) -> Scene {
    let [class, star] = [(); 2].map(|()| library.add(Function::default()));
    let bundles = vec![Bundle { resources: desks(DESKS_PER_NODE), ..Bundle::default() }; MACHINES];
    let body = [
        Group(GroupSpec { strategy: Strategy::StrictSpread, bundles }),
        Ask(Constraints { bundle_slot: Some((0, Some(0))), ..Constraints::default() }),
        Actor(class.with(&[], &[]), Placement::Anywhere, None),
        Call(1, star.with(&[], &[])),
        Get(vec![2]),
        Compute(pause),
        Call(1, star.with(&[], &[])),
        Get(vec![3]),
    ];
    Scene { script: library.add(Function::of(body)), star }
}

/// Runs a second such script beside the first, whose driver `strike` takes out of touch, and waits for it to end.
fn run_again_after(strike: impl Fn(&mut Simulation), then: impl Fn(&mut Simulation) -> Outcome) {
    let again = Cell::new(FunctionId(0));
    let write = |library: &mut Library| {
        again.set(hoarder(library, Duration::ZERO).script);
        hoarder(library, PAUSE)
    };
    stage(write, |sim, call| {
        run_until_started(sim, call, 1)?;
        sim.run_for(PAUSE / 8)?;
        strike(sim);
        let second = sim.start_driver(again.get(), AWAY);
        let has_ended = sim.run_until(TIMEOUT / 2, |sim| !sim.living_drivers().contains(&second))?;
        assert!(has_ended, "the second run found no room:\n{}", sim.describe());
        then(sim)
    });
}

#[test]
fn a_driver_that_dies_with_its_node_soon_gives_way_to_the_next() {
    let strike = |sim: &mut Simulation| {
        sim.strike(Fault::KillDriver { driver: 0, noticed: false });
        sim.strike(Fault::Stop { hosts: vec![HOME], how: Death::PowerLost, damage: None, downtime: PAUSE / 2 });
    };
    run_again_after(strike, finish_work);
}

#[test]
fn a_driver_that_was_only_cut_off_gets_its_group_back_and_its_actor_as_it_was() {
    let strike = |sim: &mut Simulation| {
        sim.strike(Fault::CutOffDriver(0, (0..MACHINES).collect(), TIMEOUT));
        sim.strike(Fault::Stop { hosts: vec![HOME], how: Death::Killed, damage: None, downtime: PAUSE / 2 });
    };
    run_again_after(strike, |sim| {
        finish_work(sim)?;
        assert_eq!((sim.oracle().failures_shown(), sim.oracle().acknowledged_calls()), (&[][..], 4));
        Ok(())
    });
}
