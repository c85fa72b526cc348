//! A result is made on a node that can no longer save it, and a kill or a cancellation comes before it is made again.

use upwell_protocol::{Duration, Failure, NodeId, Placement};
use upwell_sim::workload::overtaking::{PLOTS, overtaken};
use upwell_sim::workload::scenes::Scene;
use upwell_sim::workload::{Function, Instruction, Instruction::*, Library};
use upwell_sim::{Fault, finish_work};

use crate::{AWAY, GO_AWAY, HOME, MACHINES, PAUSE, TIMEOUT, destroy, run_until_started, stage, stage_unaudited};

const STAY_HOME: Placement = Placement::Node { node: NodeId(HOME as u32), soft: true };
const WORK: Duration = Duration::from_millis(400);

#[test]
fn no_kill_or_cancellation_replaces_a_result_that_a_lost_run_has_read() {
    for plot in PLOTS {
        // One of these falls within the re-run, however long the failover takes.
        for (placement, pause) in
            [2, 4, 6, 8].into_iter().flat_map(|nth| [(GO_AWAY, WORK * nth), (STAY_HOME, WORK * nth)])
        {
            stage(
                |library| overtaken(library, plot, placement, WORK, pause),
                |sim, star| {
                    sim.note(&format!("{plot:?} after {pause:?}"));
                    if sim.run_until(PAUSE, |sim| !sim.oracle().starts_of(star).is_empty())? {
                        let host = sim.oracle().starts_of(star)[0];
                        sim.run_for(WORK / 4)?;
                        let others = (0..MACHINES).filter(|other| *other != host).collect();
                        sim.strike(Fault::split(vec![host], others, None, PAUSE));
                        sim.run_for(WORK)?;
                        sim.strike(destroy(host));
                    }
                    finish_work(sim)
                },
            );
        }
    }
}

#[test]
fn a_kill_neither_waits_for_a_call_that_cannot_be_answered_nor_has_it_lost() {
    let write = |library: &mut Library| {
        let mut declare = |body: Vec<Instruction>| {
            library.add(Function { deterministic: true, may_be_cancelled: true, ..Function::of(body) })
        };
        let (class, endless) = (declare(vec![]), declare(vec![Compute(100 * TIMEOUT)]));
        let star = declare(vec![Task(endless.with(&[], &[]), STAY_HOME), Get(vec![1])]);
        let caller = declare(vec![Call(0, star.with(&[], &[])), Pin(1), Get(vec![1])]);
        let body = [
            Actor(class.with(&[], &[]), GO_AWAY, None),
            Task(caller.with(&[], &[0]), GO_AWAY),
            Compute(PAUSE),
            Cancel { slot: 1, force: false, recursive: false },
            Kill { actor: 0, restart: false },
            Get(vec![2]),
        ];
        Scene { script: library.add(Function::of(body)), star }
    };
    stage_unaudited(write, |sim, call| {
        run_until_started(sim, call, 1)?;
        sim.run_for(PAUSE / 4)?;
        sim.strike(destroy(AWAY));
        assert!(sim.run_until(3 * PAUSE, |sim| sim.living_drivers().is_empty())?, "the kill waited");
        assert!(!sim.oracle().failures_shown().contains(&Failure::Lost));
        Ok(())
    });
}
