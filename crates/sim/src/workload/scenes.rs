//! Scripts for the situations that a random program would seldom stumble into.

use upwell_protocol::{Duration, Placement};

use super::Instruction::*;
use super::{Checkpoints, Function, FunctionId, Instruction, Library};

/// A script, and the function in it whose progress tells when to strike.
#[derive(Clone, Copy, Debug)]
pub struct Scene {
    pub script: FunctionId,
    pub star: FunctionId,
}

#[derive(Clone, Copy, Debug)]
pub struct Rollout {
    pub steps: usize,
    pub step_time: Duration,
    pub deterministic: bool,
    /// Whether the rollout's actions depend on its arguments and replies alone.
    pub seeded: bool,
    pub checkpoints: Checkpoints,
    pub placement: Placement,
}

/// A task steps a simulator, and then the driver steps it once more. The star is the step.
pub fn rollout(library: &mut Library, rollout: Rollout) -> Scene {
    let Rollout { steps, step_time, deterministic, seeded, checkpoints, placement } = rollout;
    let simulator = library.add(Function { deterministic, checkpoints, ..Function::default() });
    let step = library.add(Function { deterministic, ..Function::of([Compute(step_time)]) });
    let body = (1..=steps).flat_map(|reply| {
        let explore = (!seeded && reply > 1).then_some(Unseeded);
        explore.into_iter().chain([Call(0, step.with(&[], &[])), Get(vec![reply])])
    });
    let on_divergence = (!seeded).then_some(upwell_protocol::OnDivergence::GoOn);
    let task = library.add(Function { deterministic: deterministic && seeded, on_divergence, ..Function::of(body) });
    let script = library.add(Function::of([
        Actor(simulator.with(&[], &[]), placement, None),
        Task(task.with(&[], &[0]), Placement::Anywhere),
        Get(vec![1]),
        Call(0, step.with(&[], &[])),
        Get(vec![2]),
    ]));
    Scene { script, star: step }
}

/// A deterministic rollout steps a deterministic simulator, which the driver also steps now and then. The star is the
/// step.
pub fn shared_simulator(library: &mut Library, constructor: Function, placement: Placement) -> Scene {
    share_simulator(library, constructor, placement, &[])
}

/// The same, with a rollout that asks for room between a step and its reply.
pub fn paced_rollout(library: &mut Library, placement: Placement) -> Scene {
    share_simulator(library, Function::default(), placement, &[Pace])
}

fn share_simulator(library: &mut Library, constructor: Function, placement: Placement, aside: &[Instruction]) -> Scene {
    let (steps, step_time) = (200, Duration::from_millis(2));
    let deterministic = |body: Vec<_>| Function { deterministic: true, ..Function::of(body) };
    let (simulator, step) = (
        library.add(Function { deterministic: true, ..constructor }),
        library.add(deterministic(vec![Compute(step_time)])),
    );
    let turn = |reply| [&[Call(0, step.with(&[], &[]))], aside, &[Get(vec![reply])]].concat();
    let task = library.add(deterministic((1..=steps).flat_map(turn).collect()));
    let mut body = vec![Actor(simulator.with(&[], &[]), placement, None), Task(task.with(&[], &[0]), placement)];
    let interruptions = (2..2 + steps / 20).flat_map(|reply| [Compute(step_time * 30)].into_iter().chain(turn(reply)));
    body.extend(interruptions.chain([Get(vec![1])]));
    Scene { script: library.add(Function::of(body)), star: step }
}

/// Each link's large result feeds the next. The driver keeps only the last, and reads it before and after a pause.
pub fn chain(library: &mut Library, links: usize, link: Function, placement: Placement, pause: Duration) -> Scene {
    let star = library.add(link);
    let mut body = vec![Task(star.with(&[], &[]), placement)];
    body.extend((1..links).flat_map(|next| [Task(star.with(&[next - 1], &[]), placement), Release(next - 1)]));
    body.extend([Wait { slots: vec![links - 1], count: 1, timeout: None }, Compute(pause), Get(vec![links - 1])]);
    Scene { script: library.add(Function::of(body)), star }
}

/// A task reads a result where it was made. After a pause, the driver and another task read it too.
pub fn reread(library: &mut Library, maker: Function, placement: Placement, pause: Duration) -> Scene {
    let (maker, star) = (library.add(maker), library.add(Function::default()));
    let script = library.add(Function::of([
        Task(maker.with(&[], &[]), placement),
        Task(star.with(&[0], &[]), placement),
        Get(vec![1]),
        Compute(pause),
        Task(star.with(&[0], &[]), Placement::Spread),
        Get(vec![0, 2]),
    ]));
    Scene { script, star }
}

/// Claims the name, finds whoever has it and calls that actor. The star is the method.
pub fn named_actor(library: &mut Library, name: &str, pause: Duration, kill: bool) -> Scene {
    let (class, star) = (library.add(Function::default()), library.add(Function::default()));
    let mut body = vec![
        Actor(class.with(&[], &[]), Placement::Spread, Some(name.to_owned())),
        Get(vec![1]),
        Compute(pause),
        Lookup(name.to_owned()),
        Open(2),
        Call(3, star.with(&[], &[])),
        Call(0, star.with(&[], &[])),
        Get(vec![4, 5]),
    ];
    // Lookups on other nodes race with the kill, and more of them follow it.
    let seeker = library.add(Function::of([Lookup(name.to_owned()), Get(vec![0])]));
    let seekers = || (0..4).map(|_| Task(seeker.with(&[], &[]), Placement::Spread));
    body.extend(seekers().chain([Get(vec![6, 7])]));
    if kill {
        body.extend([Kill { actor: 3, restart: false }, Get(vec![10])].into_iter().chain(seekers()));
    }
    body.push(Get((6..if kill { 15 } else { 10 }).collect()));
    Scene { script: library.add(Function::of(body)), star }
}

/// For several drivers at once. Each has a task step the same named actor, all on one node. The star is the method.
pub fn neighbour(
    library: &mut Library,
    steps: usize,
    deterministic: bool,
    pause: Duration,
    placement: Placement,
) -> Scene {
    let name = || "neighbour".to_owned();
    let draw = Task(library.add(Function::of([Unseeded])).with(&[], &[]), placement);
    let mut add = |body: Vec<Instruction>| library.add(Function { deterministic, ..Function::of(body) });
    let (class, star) = (add(vec![]), add(vec![draw, Get(vec![1])]));
    let step = |nth| [Call(0, star.with(&[], &[])), Get(vec![nth]), Compute(pause)];
    let stepper = add((1..=steps).flat_map(step).collect());
    let find = [Actor(class.with(&[], &[]), placement, Some(name())), Get(vec![1]), Lookup(name()), Open(2)];
    let body = find.into_iter().chain([Task(stepper.with(&[], &[3]), placement), Get(vec![4])]);
    Scene { script: library.add(Function::of(body)), star }
}

/// More tasks wait for one result than a node will start processes for, so they share workers. The star is the waiter.
pub fn crowd(library: &mut Library, size: usize, deterministic: bool, placement: Placement, pause: Duration) -> Scene {
    let slow = library.add(Function::of([Compute(pause), Unseeded]));
    let body = [Put { large: false, export: None }, Get(vec![0]), Put { large: false, export: Some(1) }];
    let star = library.add(Function { deterministic, export: Some(2), ..Function::of(body) });
    let mut body = vec![Task(slow.with(&[], &[]), Placement::Anywhere), BeginBatch];
    body.extend((0..size).map(|_| Task(star.with(&[], &[0]), placement)));
    body.extend([EndBatch, Get((0..=size).collect())]);
    Scene { script: library.add(Function::of(body)), star }
}

/// Many tasks of one function at once, which are bundled while they are brief. Those of the second wave wait for a slow
/// result, so their bundles are cut short.
pub fn flurry(
    library: &mut Library,
    size: usize,
    deterministic: bool,
    run_time: Duration,
    placement: Placement,
) -> Scene {
    let [quick, slow] = [1, 300].map(|ms| library.add(Function::of([Compute(Duration::from_millis(ms))])));
    let star = library.add(Function { deterministic, ..Function::of([Compute(run_time)]) });
    let reader = library.add(Function { deterministic, ..Function::of([Get(vec![0]), AwaitRoom(size as u64)]) });
    let mut body = vec![Task(quick.with(&[], &[]), placement), Get(vec![0]), BeginBatch];
    body.extend((0..size).map(|_| Task(star.with(&[0], &[]), placement)));
    body.extend((0..size / 4).map(|_| Task(reader.with(&[], &[0]), placement)));
    body.push(AwaitRoom(size as u64 / 2));
    let pending = 1 + size + size / 4;
    body.extend([Get((0..pending).collect()), Task(slow.with(&[], &[]), Placement::Spread)]);
    body.extend((0..size / 4).map(|_| Task(reader.with(&[], &[pending]), placement)));
    body.extend([EndBatch, Get((0..=pending + size / 4).collect())]);
    Scene { script: library.add(Function::of(body)), star }
}

/// Batches of tasks, each with large arguments of its own.
pub fn large_arguments(library: &mut Library, task: Function, placement: Placement, pause: Duration) -> Scene {
    const BATCHES: usize = 4;
    const TASKS_PER_BATCH: usize = 3;
    let (star, mut body) = (library.add(task), Vec::new());
    for batch in 0..BATCHES {
        let slots = (batch * TASKS_PER_BATCH..(batch + 1) * TASKS_PER_BATCH).map(|nth| 2 * nth);
        body.push(BeginBatch);
        body.extend(
            slots.clone().flat_map(|slot| [PutArguments, Task(star.with(&[slot], &[]), placement), Release(slot)]),
        );
        body.extend([Compute(pause / 100), EndBatch, Get(slots.map(|slot| slot + 1).collect()), Compute(pause)]);
    }
    Scene { script: library.add(Function::of(body)), star }
}

/// The driver waits for one result that is saved, and is told of others that nobody has waited to see saved.
pub fn poller(library: &mut Library, rounds: usize) -> Scene {
    let star = library.add(Function::of([Compute(Duration::from_millis(3)), Unseeded]));
    let task = || Task(star.with(&[], &[]), Placement::Anywhere);
    let round = |round| {
        let (pause, slots) = (Duration::from_millis(5), vec![0, round]);
        [task(), Compute(pause), Wait { slots, count: 1, timeout: None }, Compute(pause)]
    };
    let mut body = vec![task(), Get(vec![0])];
    body.extend((1..=rounds).flat_map(round));
    body.push(Get((0..=rounds).collect()));
    Scene { script: library.add(Function::of(body)), star }
}

/// A task that takes its worker down every time, and another that needs its result.
pub fn crasher(library: &mut Library) -> Scene {
    let star = library.add(Function::of([Compute(Duration::from_millis(5)), Crash]));
    let successor = library.add(Function::default());
    let body = [
        Task(star.with(&[], &[]), Placement::Spread),
        Task(successor.with(&[0], &[]), Placement::Anywhere),
        Get(vec![0, 1]),
    ];
    Scene { script: library.add(Function::of(body)), star }
}

/// A task hands an actor a large value and then makes another call, and takes its worker down at once. The star is the
/// method.
pub fn quitter(library: &mut Library, placement: Placement) -> Scene {
    let (class, star) = (library.add(Function::default()), library.add(Function::default()));
    let calls = [Call(0, star.with(&[1], &[])), Call(0, star.with(&[], &[]))];
    let task = library.add(Function::of([Put { large: true, export: None }].into_iter().chain(calls).chain([Crash])));
    let body = [
        Actor(class.with(&[], &[]), Placement::Anywhere, None),
        Task(task.with(&[], &[0]), placement),
        Get(vec![1]),
        Compute(Duration::from_secs(1)),
    ];
    Scene { script: library.add(Function::of(body)), star }
}

/// The driver leaves at once, and its actor holds itself. A chain of tasks that nobody waits for goes on calling it.
/// The star is the method.
pub fn orphan(library: &mut Library, links: usize, pause: Duration) -> Scene {
    let keeps_log = Function { checkpoints: Checkpoints::Never, ..Function::default() };
    let (class, star) = (library.add(keeps_log.clone()), library.add(keeps_log));
    let mut link = library.add(Function::of([Call(0, star.with(&[], &[]))]));
    for _ in 0..links {
        link = library.add(Function::of([Compute(pause), Task(link.with(&[], &[0]), Placement::Spread)]));
    }
    let body = [
        Actor(class.with(&[], &[]), Placement::Anywhere, None),
        Put { large: false, export: Some(0) },
        Call(0, star.with(&[1], &[])),
        Task(link.with(&[], &[0]), Placement::Spread),
    ];
    Scene { script: library.add(Function::of(body)), star }
}

/// A task makes an actor that cannot be saved, and passes it its own handle now and then. The star is the method.
pub fn given_itself(library: &mut Library, calls: usize, pause: Duration, placement: Placement) -> Scene {
    let keeps_log = Function { checkpoints: Checkpoints::Never, ..Function::default() };
    let (class, star) = (library.add(keeps_log.clone()), library.add(keeps_log));
    let turns = (1..=calls).flat_map(|reply| [Call(0, star.with(&[], &[0])), Get(vec![reply]), Compute(pause)]);
    let maker = library.add(Function::of([Actor(class.with(&[], &[]), placement, None)].into_iter().chain(turns)));
    let body = [Task(maker.with(&[], &[]), Placement::Anywhere), Get(vec![0])];
    Scene { script: library.add(Function::of(body)), star }
}
