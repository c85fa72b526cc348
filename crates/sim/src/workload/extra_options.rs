//! Scripts for generators, cancellation, overlapping calls and limits on retries.

use upwell_protocol::{Duration, ExtraOptions, Flow, OnDivergence, Placement};

use super::Instruction::{self, *};
use super::scenes::Scene;
use super::{Checkpoints, Function, FunctionId, Library, Slot};
use crate::rng::Rng;

/// Long enough to be cancelled in, through a failover.
const LINGER: Duration = Duration::from_secs(20);

pub fn draw(library: &mut Library, rng: &mut Rng, placement: Placement, workers_crash: bool) -> Scene {
    match rng.below(10) {
        0..3 => {
            let (flow, is_seeded) = (rng.pick(&[Flow::Free, Flow::Paced]), rng.percent(70));
            stream(library, rng, flow, is_seeded, placement)
        }
        3..5 => cancelled_tasks(library, rng, placement),
        5..7 => cancelled_calls(library, rng, placement),
        7 if workers_crash => poisoned_actor(library, rng, placement),
        _ => overlapping_calls(library, rng, placement),
    }
}

fn pause(rng: &mut Rng) -> Instruction {
    let longest_ms = rng.pick(&[2, 30, 600]);
    Compute(rng.span_ms(1..=longest_ms))
}

fn class(rng: &mut Rng, extra_options: ExtraOptions) -> Function {
    let checkpoints = rng.pick(&[Checkpoints::OnRequest, Checkpoints::OnRequest, Checkpoints::Never]);
    let extra_options = ExtraOptions { has_shutdown_hook: rng.percent(30), ..extra_options };
    Function { checkpoints, large: rng.percent(30), extra_options, ..Function::default() }
}

/// Has the driver run `body`, or else a task that may itself be moved and run again. The actor in `body`'s first slot,
/// if it is to have one, is made by `make`.
fn host(library: &mut Library, rng: &mut Rng, make: Option<Instruction>, body: Vec<Instruction>) -> FunctionId {
    let refs = Vec::from_iter(make.as_ref().map(|_| 0));
    let rest = match rng.percent(50) {
        true => body,
        false => vec![Task(library.add(Function::of(body)).with(&[], &refs), Placement::Spread), Get(vec![refs.len()])],
    };
    library.add(Function::of(make.into_iter().chain(rest)))
}

/// A task or a method yields, and its caller reads as it goes, mostly to the end. The star is the generator.
fn stream(library: &mut Library, rng: &mut Rng, flow: Flow, is_seeded: bool, placement: Placement) -> Scene {
    let (length, is_method, mut body) = (rng.within(6..=14), is_seeded && rng.percent(40), Vec::new());
    let mut slots = usize::from(is_method);
    for _ in 0..length {
        body.extend([pause(rng)].into_iter().chain((!is_seeded).then_some(Unseeded)));
        let export = rng.percent(20).then_some(slots);
        body.extend(export.map(|_| Put { large: false, export: None }));
        slots += usize::from(export.is_some());
        body.push(Yield { large: rng.percent(20), export });
    }
    let extra_options = ExtraOptions { stream: Some(flow), ..ExtraOptions::default() };
    let on_divergence = (!is_seeded && length % 2 != 0).then_some(OnDivergence::GoOn);
    let star = library.add(Function { extra_options, on_divergence, may_be_cancelled: true, ..Function::of(body) });
    let make =
        is_method.then(|| Actor(library.add(class(rng, ExtraOptions::default())).with(&[], &[]), placement, None));
    let result = usize::from(is_method);
    let mut body = vec![if is_method { Call(0, star.with(&[], &[])) } else { Task(star.with(&[], &[]), placement) }];
    let (mut link, stops_early) = (result + 1, rng.percent(20));
    for _ in 0..if stops_early { length / 2 } else { length + 1 } {
        body.extend([Next(link), Get(vec![link + 1])].into_iter().chain(rng.percent(30).then(|| pause(rng))));
        link += 2;
    }
    if !stops_early || rng.percent(50) {
        body.extend(stops_early.then_some(Cancel { slot: result, force: false, recursive: true }));
        body.push(Get(vec![result]));
    }
    Scene { script: host(library, rng, make, body), star }
}

/// The driver reads all of a slow task's stream. The star is the generator.
pub fn long_stream(
    library: &mut Library,
    flow: Flow,
    is_seeded: bool,
    on_divergence: Option<OnDivergence>,
    placement: Placement,
) -> Scene {
    let (length, item) = (20, [Compute(Duration::from_millis(50)), Yield { large: false, export: None }]);
    let body = (!is_seeded).then_some(Unseeded).into_iter().chain(std::iter::repeat_n(item, length).flatten());
    let star = library.add(Function {
        extra_options: ExtraOptions { stream: Some(flow), ..ExtraOptions::default() },
        on_divergence,
        ..Function::of(body)
    });
    let reads = (0..=length).flat_map(|index| [Next(1 + 2 * index), Get(vec![2 + 2 * index])]);
    let body = [Task(star.with(&[], &[]), placement)].into_iter().chain(reads);
    Scene { script: library.add(Function::of(body)), star }
}

/// Tasks are cancelled as they wait for arguments, queue, move, compute and block. The star is a child that lingers.
fn cancelled_tasks(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let cancellable = |body: Vec<_>| Function { may_be_cancelled: true, ..Function::of(body) };
    let star = library.add(cancellable(vec![Compute(LINGER)]));
    let parent = library.add(cancellable(vec![Task(star.with(&[], &[]), Placement::Spread), Get(vec![0])]));
    let brief =
        library.add(Function { retires: rng.percent(20), ..cancellable(vec![Compute(Duration::from_micros(50))]) });
    let mut body = vec![Task(parent.with(&[], &[]), placement), Task(star.with(&[0], &[]), placement), BeginBatch];
    let count = 2 + rng.within(0..=20);
    body.extend((2..count).map(|_| Task(brief.with(&[], &[]), placement)));
    let cancel = |slot, rng: &mut Rng| Cancel { slot, force: rng.percent(30), recursive: true };
    body.extend((2..count).step_by(3).map(|slot| cancel(slot, rng)));
    body.extend([EndBatch, pause(rng), cancel(1, rng), pause(rng), cancel(0, rng), Get((0..count).collect())]);
    Scene { script: host(library, rng, None, body), star }
}

/// A deterministic task gets three results, which fail from the last to the first. It acts on the error that came
/// first, and then lingers. That task is the star.
pub fn racing_errors(library: &mut Library, placement: Placement) -> Scene {
    let victim = library.add(Function { may_be_cancelled: true, ..Function::of([Compute(LINGER)]) });
    let body = [Get(vec![0, 1, 2]), Put { large: false, export: None }, Compute(LINGER)];
    let star = library.add(Function { deterministic: true, ..Function::of(body) });
    let mut body = vec![Task(victim.with(&[], &[]), Placement::Anywhere); 3];
    body.push(Task(star.with(&[], &[0, 1, 2]), placement));
    for slot in [2, 1, 0] {
        body.extend([Compute(Duration::from_secs(1)), Cancel { slot, force: false, recursive: false }]);
    }
    body.push(Get(vec![3]));
    Scene { script: library.add(Function::of(body)), star }
}

/// Some of a row of calls are cancelled, among them some that wait for an argument. The star is the method.
fn cancelled_calls(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let slow = library.add(Function::of([Compute(Duration::from_secs(1))]));
    let star = library.add(Function { may_be_cancelled: true, ..Function::of([pause(rng)]) });
    let make = Actor(library.add(class(rng, ExtraOptions::default())).with(&[], &[]), placement, None);
    let (mut body, calls) = (vec![Task(slow.with(&[], &[]), Placement::Spread)], 2..rng.within(6..=16));
    for slot in calls.clone() {
        body.push(Call(0, star.with(&Vec::from_iter(rng.percent(20).then_some(1)), &[])));
        body.extend(rng.percent(30).then(|| pause(rng)));
        body.extend(rng.percent(40).then(|| Cancel { slot: rng.within(2..=slot), force: false, recursive: true }));
    }
    body.push(Get(calls.collect()));
    Scene { script: host(library, rng, Some(make), body), star }
}

/// Calls of different lengths overlap, in waves that leave time for checkpoints. The star is the slowest method.
fn overlapping_calls(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let extra_options = ExtraOptions { is_concurrent: true, ..ExtraOptions::default() };
    let helper = library.add(Function::of([pause(rng)]));
    let bodies = [
        vec![Compute(Duration::from_millis(400))],
        vec![pause(rng)],
        Vec::new(),
        vec![Task(helper.with(&[], &[]), Placement::Spread), Get(vec![1])],
    ];
    let methods = bodies.map(|body| {
        library.add(Function {
            extra_options: extra_options.clone(),
            may_be_cancelled: true,
            large: rng.percent(20),
            ..Function::of(body)
        })
    });
    // A large checkpoint is slow to cut the log, and what is said meanwhile must outlast it.
    let make = Actor(
        library.add(Function { large: rng.percent(70), ..class(rng, extra_options) }).with(&[], &[]),
        placement,
        None,
    );
    let (mut body, mut end): (_, Slot) = (Vec::new(), 1);
    for _ in 0..rng.within(2..=14) {
        let wave = end..end + rng.within(2..=5);
        for slot in wave.clone() {
            let method = if slot == wave.end - 1 { methods[0] } else { rng.pick(&methods) };
            body.push(Call(0, method.with(&Vec::from_iter((slot > 1 && rng.percent(20)).then(|| slot - 1)), &[])));
            body.extend(rng.percent(10).then_some(Cancel { slot, force: false, recursive: false }));
        }
        end = wave.end;
        body.extend([Get(wave.collect())].into_iter().chain(rng.percent(20).then(|| Compute(rng.span_ms(1..=3_000)))));
    }
    Scene { script: host(library, rng, Some(make), body), star: methods[0] }
}

/// One of a row of calls takes its worker down every time, and has a limit of its own. That is the star. The actor may
/// have a limit too, against which a kill also counts.
fn poisoned_actor(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let extra_options = ExtraOptions { max_call_retries: Some(rng.pick(&[0, 1])), ..ExtraOptions::default() };
    let (star, sound) =
        (library.add(Function { extra_options, ..Function::of([Crash]) }), library.add(Function::default()));
    let limited = ExtraOptions { max_restarts: rng.pick(&[None, Some(1), Some(4)]), ..ExtraOptions::default() };
    let make = Actor(library.add(class(rng, limited)).with(&[], &[]), placement, None);
    let mut body = Vec::from([sound, sound, star, sound, star, sound].map(|method| Call(0, method.with(&[], &[]))));
    body.insert(rng.below(body.len()), Kill { actor: 0, restart: true });
    body.push(Get((1..=body.len()).collect()));
    Scene { script: host(library, rng, Some(make), body), star }
}
