//! Kills and cancellations that are aimed at results which deterministic code may have read before they were saved.

use upwell_protocol::{Bundle, Duration, GroupSpec, Placement, Strategy};

use super::Instruction::{self, *};
use super::groups::{Constraints, desks};
use super::scenes::Scene;
use super::{Function, Library};
use crate::rng::Rng;

const LINKS: usize = 40;

/// How the result comes to be read, and how it is then aimed at.
#[derive(Clone, Copy, Debug)]
pub enum Plot {
    /// The driver cancels its own task, whose result is the argument of another.
    Argument,
    /// The same, in the middle of a chain of stars that share the work.
    Chain,
    /// A task gives the ref of its child to another, which cancels it.
    SharedChild,
    /// A task cancels one child, whose result is the argument of another.
    Sibling,
    /// The driver cancels a task that reads its child, and so the child too.
    Ancestor,
    /// The driver kills an actor whose reply to it a task reads.
    Reply,
    /// A task calls an actor, passes the reply on unread, and ends. The driver kills the actor.
    HandOver,
    /// The same, but the task reads the reply, and the driver cancels it first.
    CancelledCaller,
    /// The driver removes the placement group of an actor that a task calls.
    Group,
}

pub const PLOTS: [Plot; 9] = {
    use Plot::*;
    [Argument, Chain, SharedChild, Sibling, Ancestor, Reply, HandOver, CancelledCaller, Group]
};

pub fn draw(library: &mut Library, rng: &mut Rng, placement: Placement) -> Scene {
    let (work, pause) = (rng.span_ms(1..=400), rng.span_ms(1..=4_000));
    overtaken(library, rng.pick(&PLOTS), placement, work, work * 2 + pause)
}

/// The star takes `work`, and the kill or the cancellation comes after `pause`.
pub fn overtaken(library: &mut Library, plot: Plot, placement: Placement, work: Duration, pause: Duration) -> Scene {
    let work = if matches!(plot, Plot::Chain) { work / LINKS as u32 } else { work };
    let mut declare = |body: Vec<Instruction>| {
        library.add(Function { deterministic: true, may_be_cancelled: true, ..Function::of(body) })
    };
    let (star, consumer, class) = (declare(vec![Compute(work)]), declare(vec![]), declare(vec![Compute(work)]));
    let (task, call) = (Task(star.with(&[], &[]), placement), Call(0, star.with(&[], &[])));
    let (actor, kill) = (Actor(class.with(&[], &[]), placement, None), Kill { actor: 0, restart: false });
    let consume = |slot| Task(consumer.with(&[slot], &[]), placement);
    let cancel = |slot, recursive| Cancel { slot, force: false, recursive };
    let body = match plot {
        Plot::Argument => vec![task, consume(0), Compute(pause), cancel(0, false), Get(vec![0, 1])],
        Plot::Chain => {
            let links = (0..LINKS - 1).map(|slot| Task(star.with(&[slot], &[]), placement));
            let cancels = [Compute(pause), cancel(LINKS / 2 + 1, false), cancel(LINKS / 2, false)];
            let start = [BeginBatch, task].into_iter().chain(links).chain([EndBatch]);
            start.chain(cancels).chain([Get((0..LINKS).collect())]).collect()
        }
        Plot::SharedChild => {
            let canceller = declare(vec![Compute(pause), cancel(0, false), Get(vec![0])]);
            let parent =
                declare(vec![task, Task(canceller.with(&[], &[0]), Placement::Spread), Get(vec![0]), Get(vec![1])]);
            vec![Task(parent.with(&[], &[]), placement), Get(vec![0])]
        }
        Plot::Sibling => {
            let parent = declare(vec![task, consume(0), Compute(work * 3 / 4), cancel(0, false), Get(vec![0, 1])]);
            vec![Task(parent.with(&[], &[]), placement), Get(vec![0])]
        }
        Plot::Ancestor => {
            let parent = declare(vec![task, consume(0), Get(vec![0]), Get(vec![1]), Compute(pause)]);
            vec![Task(parent.with(&[], &[]), placement), Compute(pause), cancel(0, true), Get(vec![0])]
        }
        Plot::Reply => {
            let reader = Task(declare(vec![Get(vec![0])]).with(&[], &[1]), placement);
            vec![actor, call, reader, Compute(pause), kill, Get(vec![1, 2, 3])]
        }
        Plot::HandOver => {
            let caller =
                library.add(Function { deterministic: true, export: Some(2), ..Function::of([call, consume(1)]) });
            vec![actor, Task(caller.with(&[], &[0]), placement), Compute(pause), kill, Open(1), Get(vec![2, 3])]
        }
        Plot::CancelledCaller => {
            let caller = Task(declare(vec![call, consume(1), Get(vec![1]), Compute(pause)]).with(&[], &[0]), placement);
            vec![actor, caller, Compute(pause), cancel(1, false), kill, Get(vec![1, 2])]
        }
        Plot::Group => {
            let bundles = vec![Bundle { resources: desks(1), ..Bundle::default() }];
            let in_bundles = Ask(Constraints { bundle_slot: Some((0, None)), ..Constraints::default() });
            let caller = Task(declare(vec![call, Get(vec![1])]).with(&[], &[1]), Placement::Anywhere);
            let actor = Actor(class.with(&[], &[]), Placement::Anywhere, None);
            let make = [
                Group(GroupSpec { strategy: Strategy::Pack, bundles }),
                in_bundles,
                actor,
                Ask(Constraints::default()),
            ];
            make.into_iter().chain([caller, Compute(pause), kill, Get(vec![2, 3])]).collect()
        }
    };
    Scene { script: library.add(Function::of(body)), star }
}
