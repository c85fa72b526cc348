//! Work that must find the idle cores.

use upwell_protocol::{Duration, Placement};
use upwell_sim::finish_work;
use upwell_sim::workload::scenes::Scene;
use upwell_sim::workload::{Function, Instruction::*, Library};

use crate::{GO_AWAY, MACHINES, stage};

const TASKS: usize = 100;

#[test]
fn a_fan_out_on_a_pending_value_uses_every_node() {
    for (large, placement) in [(false, Placement::Anywhere), (true, Placement::Anywhere), (true, GO_AWAY)] {
        let write = |library: &mut Library| {
            let learn = library.add(Function { large, ..Function::of([Compute(Duration::from_secs(2))]) });
            let star = library.add(Function::of([Compute(Duration::from_millis(300))]));
            let rollouts = std::iter::repeat_n(Task(star.with(&[0], &[]), Placement::Anywhere), TASKS);
            let submissions = [BeginBatch, Task(learn.with(&[], &[]), placement)].into_iter().chain(rollouts);
            let script = Function::of(submissions.chain([EndBatch, Get((1..=TASKS).collect())]));
            Scene { script: library.add(script), star }
        };
        stage(write, |sim, rollout| {
            sim.forbid_idleness();
            finish_work(sim)?;
            let starts = sim.oracle().starts_of(rollout);
            let shares = Vec::from_iter((0..MACHINES).map(|host| starts.iter().filter(|it| **it == host).count()));
            assert!(shares.iter().all(|share| (1..2 * TASKS / MACHINES).contains(share)), "{shares:?}");
            assert!(sim.statuses().all(|status| status.counts.most_moves <= 3));
            Ok(())
        });
    }
}
