//! Scripts that cannot be replayed, and actors that ask not to be.

use upwell_protocol::{Duration, ExtraOptions, OnDivergence, Placement};

use super::Instruction::{self, *};
use super::scenes::Scene;
use super::{Checkpoints, Function, FunctionId, Library, Slot};
use crate::rng::Rng;

/// Calls are made for long enough to meet a fault.
const WAVES: usize = 16;

pub fn draw(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let pause = rng.span_ms(50..=600);
    match rng.below(3) {
        0 => experiment(library, (!rng.percent(25)).then_some(OnDivergence::GoOn), pause, placement),
        1 => fickle_actor(library, rng.pick(&[Checkpoints::OnRequest, Checkpoints::Never]), pause, placement),
        _ => restarting_actor(library, rng.pick(&[None, Some(0), Some(2)]), rng.pick(&[0, 0, 1]), pause, placement),
    }
}

/// Waves of two calls to the actor. The replies fill the slots from `first` on.
fn waves(actor: Slot, method: FunctionId, first: Slot, pause: Duration) -> impl Iterator<Item = Instruction> {
    (first..first + 2 * WAVES).step_by(2).flat_map(move |slot| {
        let call = Call(actor, method.with(&[], &[]));
        [call.clone(), call, Get(vec![slot, slot + 1]), Compute(pause)]
    })
}

/// An unseeded task, which is the star, makes a named actor and steps it. Every run wants the same name.
pub fn experiment(
    library: &mut Library,
    on_divergence: Option<OnDivergence>,
    pause: Duration,
    placement: Placement,
) -> Scene {
    let (class, method) = (library.add(Function::default()), library.add(Function::default()));
    let make = Actor(class.with(&[], &[]), Placement::Spread, Some(format!("learner-{}", class.0)));
    let body = [Unseeded, make, Get(vec![1])].into_iter().chain(waves(0, method, 2, pause));
    let star = library.add(Function { on_divergence, ..Function::of(body) });
    Scene { script: library.add(Function::of([Task(star.with(&[], &[]), placement), Get(vec![0])])), star }
}

/// An actor's method, which is the star, is unseeded. So the actor must die rather than contradict its replies.
pub fn fickle_actor(library: &mut Library, checkpoints: Checkpoints, pause: Duration, placement: Placement) -> Scene {
    let class = library.add(Function { checkpoints, ..Function::default() });
    let star = library.add(Function::of([Unseeded]));
    let body = [Actor(class.with(&[], &[]), placement, None)].into_iter().chain(waves(0, star, 1, pause));
    Scene { script: library.add(Function::of(body)), star }
}

/// An actor keeps no history, and its constructor needs a large value. The star is its method.
pub fn restarting_actor(
    library: &mut Library,
    max_restarts: Option<u32>,
    retries: u32,
    pause: Duration,
    placement: Placement,
) -> Scene {
    let extra_options = ExtraOptions {
        keeps_no_history: true,
        max_restarts,
        max_call_retries: Some(retries),
        ..ExtraOptions::default()
    };
    let class =
        library.add(Function { extra_options, checkpoints: Checkpoints::Never, retried: true, ..Function::default() });
    let star = library.add(Function::of([Compute(pause)]));
    let make = [Put { large: true, export: None }, Actor(class.with(&[0], &[]), placement, None), Release(0)];
    let calls = waves(1, star, 2, Duration::ZERO);
    Scene { script: library.add(Function::of(make.into_iter().chain(calls))), star }
}
