//! Deterministic parents with many brief children, which they read and then name in every possible way.

use upwell_protocol::{Duration, Placement};

use super::Instruction::{self, *};
use super::scenes::Scene;
use super::{Function, FunctionId, Library};
use crate::rng::Rng;

const ROUNDS: std::ops::RangeInclusive<usize> = 8..=30;

fn deterministic(body: impl IntoIterator<Item = Instruction>) -> Function {
    Function { deterministic: true, retried: true, ..Function::of(body) }
}

fn child(function: FunctionId) -> Instruction {
    Task(function.with(&[], &[]), Placement::Anywhere)
}

/// Each round makes some children, reads a few, and then names one of any round to the node. The star is the parent.
pub(super) fn brood(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let run_time = Duration::from_micros(rng.pick(&[0, 0, 50, 250]));
    let leaf = library.add(deterministic([Compute(run_time)]));
    let odd = match rng.below(4) {
        0 => Function { large: true, ..deterministic([]) },
        1 => Function { export: Some(0), ..deterministic([Put { large: false, export: None }]) },
        2 => deterministic([child(leaf), Get(vec![0])]),
        _ => Function::of([Unseeded]),
    };
    let (odd, successor) =
        (library.add(odd), library.add(Function { deterministic: rng.percent(50), ..Function::default() }));
    let (mut body, mut slots) = (Vec::new(), 0);
    for _ in 0..rng.within(ROUNDS) {
        let litter = slots..slots + rng.within(1..=5);
        body.extend(litter.clone().map(|_| child(if rng.percent(85) { leaf } else { odd })));
        slots = litter.end;
        body.push(Get(litter.filter(|_| rng.percent(80)).collect()));
        let named = rng.below(slots);
        let mention = match rng.below(8) {
            0 => Pin(named),
            1 => Task(successor.with(&[named], &[]), Placement::Spread),
            2 => Put { large: false, export: Some(named) },
            3 => Wait { slots: vec![named], count: 1, timeout: Some(Duration::ZERO) },
            _ => Get(vec![named]),
        };
        slots += usize::from(matches!(mention, Task(..) | Put { .. }));
        body.extend([mention, Compute(rng.span_ms(1..=120))]);
    }
    let star = library.add(Function { export: Some(rng.below(slots)), ..deterministic(body) });
    let script = Function::of([Task(star.with(&[], &[]), placement), Open(0), Get(vec![1])]);
    Scene { script: library.add(script), star }
}

/// A rollout reads a child's reward between steps of a simulator that the driver steps too. The star is the step.
pub fn rewarded_rollout(library: &mut Library, placement: Placement) -> Scene {
    let (steps, step_time) = (150, Duration::from_millis(2));
    let [simulator, reward] = [(); 2].map(|()| library.add(deterministic([])));
    let star = library.add(deterministic([Compute(step_time)]));
    let call = |reply| [Call(0, star.with(&[], &[])), Get(vec![reply])];
    let turn = |turn| call(2 * turn + 1).into_iter().chain([child(reward), Get(vec![2 * turn + 2])]);
    let rollout = library.add(deterministic((0..steps).flat_map(turn)));
    let mut body = vec![Actor(simulator.with(&[], &[]), placement, None), Task(rollout.with(&[], &[0]), placement)];
    body.extend((2..2 + steps / 20).flat_map(|reply| [Compute(step_time * 30)].into_iter().chain(call(reply))));
    body.push(Get(vec![1]));
    Scene { script: library.add(Function::of(body)), star }
}
