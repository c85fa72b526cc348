//! Deterministic rollouts that step a deterministic simulator quickly, amid other callers, kills and cancellations.

use upwell_protocol::{Duration, Placement};

use super::Instruction::*;
use super::scenes::Scene;
use super::{Checkpoints, Function, FunctionId, Instruction, Library};
use crate::rng::Rng;

pub const FEW_STEPS: usize = 24;

/// A rollout has a simulator to itself, but for one call of the driver's after a pause. The star is the step.
pub fn interrupted_once(library: &mut Library, placement: Placement, pause: Duration) -> Scene {
    library.max_retries = 1;
    let deterministic = |body: Vec<Instruction>| Function { deterministic: true, ..Function::of(body) };
    let [simulator, star] = [vec![], vec![Compute(pause / 200)]].map(|body| library.add(deterministic(body)));
    let turn = |reply| [Call(0, star.with(&[], &[])), Get(vec![reply])];
    let rollout = library.add(deterministic((1..=400).flat_map(turn).collect()));
    let start = [Actor(simulator.with(&[], &[]), placement, None), Task(rollout.with(&[], &[0]), placement)];
    let body = start.into_iter().chain([Compute(pause)]).chain(turn(2)).chain([Get(vec![1])]);
    Scene { script: library.add(Function::of(body)), star }
}

/// A rollout makes a few calls, of which the last takes `last_step`. After a pause the driver
/// kills the simulator, which has no checkpoints and takes `start` to construct. The star is the quick step.
pub fn killed_late(
    library: &mut Library,
    placement: Placement,
    start: Duration,
    last_step: Duration,
    pause: Duration,
) -> Scene {
    library.max_retries = 1;
    let [simulator, star, last] = [start, pause / 800, last_step].map(|time| {
        library.add(Function { deterministic: true, checkpoints: Checkpoints::Never, ..Function::of([Compute(time)]) })
    });
    let turn = |method: FunctionId, reply| [Call(0, method.with(&[], &[])), Get(vec![reply])];
    let steps = (1..FEW_STEPS).flat_map(|reply| turn(star, reply)).chain(turn(last, FEW_STEPS));
    let rollout = library.add(Function { deterministic: true, ..Function::of(steps) });
    let body = [Actor(simulator.with(&[], &[]), placement, None)].into_iter().chain(turn(star, 1)).chain([
        Task(rollout.with(&[], &[0]), placement),
        Compute(pause),
        Kill { actor: 0, restart: false },
        Get(vec![2, 3]),
    ]);
    Scene { script: library.add(Function::of(body)), star }
}

/// A rollout's one call is queued behind one of the driver's, which is the star. The simulator has no checkpoints and
/// takes `start` to construct. The driver cancels its call this long after that.
pub fn cancelled_ahead(library: &mut Library, placement: Placement, start: Duration, after: Duration) -> Scene {
    let deterministic = |body: Vec<Instruction>| Function {
        deterministic: true,
        checkpoints: Checkpoints::Never,
        ..Function::of(body)
    };
    let [simulator, step] = [vec![Compute(start)], vec![]].map(|body| library.add(deterministic(body)));
    let star =
        library.add(Function { may_be_cancelled: true, ..deterministic(vec![Compute(Duration::from_millis(300))]) });
    let rollout = library.add(deterministic(vec![Compute(start / 2), Call(0, step.with(&[], &[])), Get(vec![1])]));
    let body = [
        Actor(simulator.with(&[], &[]), placement, None),
        Call(0, step.with(&[], &[])),
        Call(0, star.with(&[], &[])),
        Task(rollout.with(&[], &[0]), placement),
        Get(vec![1]),
        Compute(after),
        Cancel { slot: 2, force: false, recursive: false },
        Get(vec![2, 3]),
    ];
    Scene { script: library.add(Function::of(body)), star }
}

/// A rollout cancels its last call, once that has begun. The star is that call.
pub fn cancelled_step(library: &mut Library, placement: Placement) -> Scene {
    library.max_retries = 1;
    let deterministic = |body: Vec<Instruction>| Function { deterministic: true, ..Function::of(body) };
    let [simulator, step] = [vec![], vec![]].map(|body| library.add(deterministic(body)));
    let star =
        library.add(Function { may_be_cancelled: true, ..deterministic(vec![Compute(Duration::from_millis(300))]) });
    let steps = (1..FEW_STEPS).flat_map(|reply| [Call(0, step.with(&[], &[])), Get(vec![reply])]);
    let cancel = Cancel { slot: FEW_STEPS, force: false, recursive: false };
    let last = [Call(0, star.with(&[], &[])), Compute(Duration::from_millis(20)), cancel, Get(vec![FEW_STEPS])];
    let rollout = library.add(deterministic(steps.chain(last).collect()));
    let body =
        [Actor(simulator.with(&[], &[]), placement, None), Task(rollout.with(&[], &[0]), placement), Get(vec![1])];
    Scene { script: library.add(Function::of(body)), star }
}

/// A rollout makes a few calls, and the one in the middle takes `slow_step`. After a pause the
/// driver calls the simulator and restarts it, and leaves once it has those replies.
/// The star is the rollout's quick step.
pub fn restarted_late(library: &mut Library, placement: Placement, slow_step: Duration, pause: Duration) -> Scene {
    library.max_retries = 1;
    let [simulator, other, star, slow] = [Duration::ZERO, Duration::ZERO, pause / 400, slow_step]
        .map(|time| library.add(Function { deterministic: true, ..Function::of([Compute(time)]) }));
    let turn = |reply| [Call(0, if reply == FEW_STEPS / 2 { slow } else { star }.with(&[], &[])), Get(vec![reply])];
    let rollout = library.add(Function { deterministic: true, ..Function::of((1..=FEW_STEPS).flat_map(turn)) });
    let body = [
        Actor(simulator.with(&[], &[]), placement, None),
        Task(rollout.with(&[], &[0]), placement),
        Compute(pause),
        Call(0, other.with(&[], &[])),
        Kill { actor: 0, restart: true },
        Get(vec![2, 3]),
    ];
    Scene { script: library.add(Function::of(body)), star }
}

/// Short rollouts, one after another, step a simulator that never repeats a reply, and is saved with each. The star is
/// the step.
pub fn noisy_simulator(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let body = [Compute(rng.span_ms(1..=5)), Unseeded];
    let star = library.add(Function { checkpoints: Checkpoints::WithEveryReply, ..Function::of(body) });
    let turn = |reply| [Call(0, star.with(&[], &[])), Get(vec![reply])];
    let (simulator, steps) = (library.add(Function::default()), rng.within(4..=8));
    let rollout = library.add(Function::of((1..=steps).flat_map(turn)));
    let episode = |result| [Task(rollout.with(&[], &[0]), placement), Get(vec![result])];
    let body = [Actor(simulator.with(&[], &[]), placement, None)].into_iter().chain((1..=20).flat_map(episode));
    Scene { script: library.add(Function::of(body)), star }
}

/// One or two rollouts step a simulator, which the driver calls, restarts or kills meanwhile.
/// The star is the plain step.
pub fn busy_simulator(library: &mut Library, rng: &mut Rng, class: Function, placement: Placement) -> Scene {
    let step_time = Duration::from_micros(rng.pick(&[20, 300, 2_000, 10_000]));
    let deterministic =
        |body: Vec<Instruction>| Function { deterministic: true, checkpoints: class.checkpoints, ..Function::of(body) };
    let star = library.add(deterministic(vec![Compute(step_time)]));
    let unwanted = library.add(Function { may_be_cancelled: true, ..deterministic(vec![Compute(step_time)]) });
    let reward = library.add(Function { deterministic: rng.percent(50), ..Function::default() });
    // A method's slot 0 is the one that it last kept.
    let odd_steps = [
        Function { large: true, ..deterministic(vec![]) },
        Function { export: Some(1), ..deterministic(vec![Put { large: false, export: None }]) },
        deterministic(vec![Put { large: true, export: None }]),
        deterministic(vec![Task(reward.with(&[], &[]), Placement::Anywhere), Get(vec![1])]),
    ];
    let odd_steps = odd_steps.map(|step| library.add(step));
    let simulator = library.add(Function { deterministic: true, ..class.clone() });
    let successor = library.add(deterministic(vec![Call(0, star.with(&[], &[])), Get(vec![1])]));

    let (steps, rollouts) = (rng.within(20..=120), rng.pick(&[1, 1, 2]));
    let mut body = vec![Actor(simulator.with(&[], &[]), placement, None)];
    for _ in 0..rollouts {
        let rollout = library.add(deterministic(rollout(rng, steps, star, &odd_steps, reward, successor)));
        body.push(Task(rollout.with(&[], &[0]), Placement::Anywhere));
    }
    let interruptions = rng.within(0..=6);
    for reply in (1 + rollouts..).take(interruptions) {
        let cancel = Cancel { slot: reply, force: false, recursive: false };
        let order = match rng.below(4) {
            0 => vec![Kill { actor: 0, restart: rng.percent(50) }],
            1 => vec![Call(0, unwanted.with(&[], &[])), Compute(rng.around(step_time)), cancel],
            _ => vec![Call(0, star.with(&[], &[]))],
        };
        let pause = rng.around((step_time + Duration::from_millis(1)) * (steps / interruptions) as u32);
        body.extend([Compute(pause)].into_iter().chain(order).chain([Get(vec![reply])]));
    }
    body.push(Get((1..=rollouts).collect()));
    Scene { script: library.add(Function::of(body)), star }
}

fn rollout(
    rng: &mut Rng,
    steps: usize,
    step: FunctionId,
    odd_steps: &[FunctionId],
    reward: FunctionId,
    successor: FunctionId,
) -> Vec<Instruction> {
    let (odd_percent, reward_percent) = (rng.pick(&[0, 3, 15]), rng.pick(&[0, 20, 100]));
    let (mut body, mut reply) = (Vec::new(), 1);
    for _ in 0..steps {
        let method = if rng.percent(odd_percent) { rng.pick(odd_steps) } else { step };
        body.push(Call(0, method.with(&[], &[])));
        let mut slots = 1;
        if rng.percent(reward_percent) {
            body.push(Task(reward.with(&[reply][..rng.below(2)], &[]), Placement::Anywhere));
            slots += 1;
        }
        if rng.percent(odd_percent) {
            let oddity = match rng.below(7) {
                0 => Put { large: true, export: None },
                1 => Call(0, step.with(&[], &[])),
                2 => Glance(reply),
                3 => Get(vec![rng.within(1..=reply)]),
                4 => Wait { slots: vec![reply], count: 1, timeout: Some(Duration::ZERO) },
                5 => Task(successor.with(&[reply], &[0]), Placement::Anywhere),
                _ => Compute(rng.span_ms(1..=700)),
            };
            slots += usize::from(matches!(oddity, Put { .. } | Call(..) | Task(..)));
            body.push(oddity);
        }
        body.push(Get(vec![reply]));
        reply += slots;
    }
    body.push(Get((1..reply).collect()));
    body
}

/// A rollout computes both while its step runs and after it. So it may act on a reply when all else that it knows is
/// saved. The star is the step.
pub fn acting_rollout(library: &mut Library, placement: Placement) -> Scene {
    let (step, chore) = (Duration::from_millis(30), Duration::from_micros(100));
    let [simulator, star] = [vec![], vec![Compute(step)]].map(|body| library.add(Function::of(body)));
    // After a long chore the hint may be there already, and the node is then never asked.
    let meanwhile = |reply: usize| Compute(if reply.is_multiple_of(4) { chore } else { step });
    let turn = |reply| [Call(0, star.with(&[], &[])), meanwhile(reply), Get(vec![reply]), Compute(chore)];
    let rollout = library.add(Function::of((1..=FEW_STEPS).flat_map(turn)));
    let body =
        [Actor(simulator.with(&[], &[]), placement, None), Task(rollout.with(&[], &[0]), placement), Get(vec![1])];
    Scene { script: library.add(Function::of(body)), star }
}
