//! Drivers that are cut off, or gone.

use upwell_protocol::Duration;
use upwell_sim::workload::{Checkpoints, Instruction::*};
use upwell_sim::{Damage, Death, Fault, Simulation, finish_work};

use crate::{
    AWAY, HOME, MACHINES, Outcome, PATIENCE, PAUSE, STEPS, destroy, late_submission, rollout, run_until_started, stage,
};

/// Cuts the driver's node off, and runs until the driver has made its submission there.
fn submit_while_cut_off(sim: &mut Simulation) -> Outcome {
    sim.run_for(PAUSE / 8 - Duration::from_millis(10))?;
    sim.strike(Fault::split(vec![HOME], (0..MACHINES).filter(|host| *host != HOME).collect(), None, PAUSE));
    assert!(sim.run_until(PATIENCE, |sim| sim.activity().requests >= 2)?);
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
