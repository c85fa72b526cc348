//! Scripts that use placement groups, labels and priorities.

use upwell_protocol::{Bundle, Constraint, Duration, GroupSpec, Placement, Resources, Selector, Strategy, UNIT};

use super::Instruction::*;
use super::scenes::Scene;
use super::{Function, FunctionId, Library, Slot};
use crate::rng::Rng;

/// Bundles are made of a resource of their own, so that they can never take the last core from other scripts.
const DESK: &str = "desk";
/// Few enough that two groups often compete.
pub const DESKS_PER_NODE: usize = 2;
pub const SIDE_LABEL: &str = "side";

/// What a script asks for the tasks and actors that it submits next.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Constraints {
    /// A group, and perhaps one bundle. The work item takes a desk there, and nothing else.
    #[serde(rename = "seat")]
    pub bundle_slot: Option<(Slot, Option<u32>)>,
    /// Whether it would rather be on the left.
    pub left: bool,
    pub priority: i8,
}

pub fn desks(count: usize) -> Resources {
    Resources { cpu: 0, other: [(DESK.to_owned(), count as i64 * UNIT)].into() }
}

pub fn side_of(host: usize) -> &'static str {
    ["left", "right"][host % 2]
}

impl Constraints {
    /// With a retained log, since every node on the left may have gone for good.
    pub fn selectors(self) -> Vec<Selector> {
        let left = Constraint { key: SIDE_LABEL.to_owned(), values: Some(vec![side_of(0).to_owned()]), negated: false };
        if self.left { vec![Selector(vec![left]), Selector::default()] } else { Vec::new() }
    }
}

/// Makes a group, runs two waves of tasks in it and perhaps an actor, and then removes it or just lets go. A task
/// may do all that in the script's place.
pub fn script(rng: &mut Rng, library: &mut Library, nodes: usize) -> FunctionId {
    let strategy = rng.pick(&[Strategy::Pack, Strategy::Spread, Strategy::StrictPack, Strategy::StrictSpread]);
    // It must fit what is left of the cluster.
    let bundles = match strategy {
        Strategy::StrictSpread if nodes < 4 => 1,
        Strategy::Pack | Strategy::Spread if nodes >= 4 => 3,
        _ => 2,
    };
    let spec = GroupSpec { strategy, bundles: vec![Bundle { resources: desks(1), ..Bundle::default() }; bundles] };
    let (deterministic, large) = (rng.percent(50), rng.percent(30));
    let task = library.add(Function { deterministic, large, ..Function::of([Compute(rng.span_ms(5..=400))]) });
    let (class, method) = (library.add(Function::default()), library.add(Function::default()));

    let has_actor = bundles > 1 && rng.percent(50);
    let mut body = vec![Compute(rng.span_ms(1..=2_000)), Group(spec)];
    if has_actor {
        let constraints = Constraints { bundle_slot: Some((0, Some(0))), ..Constraints::default() };
        body.extend([Ask(constraints), Actor(class.with(&[], &[]), Placement::Anywhere, None)]);
    }
    let first = 1 + usize::from(has_actor);
    let mut slots = first;
    for _ in 0..2 {
        body.extend([Get((first..slots).collect()), Compute(rng.span_ms(20..=4_000))]);
        for _ in 0..rng.within(2..=8) {
            let bundle = rng.percent(60).then(|| rng.within(usize::from(has_actor)..=bundles - 1) as u32);
            let (bundle_slot, priority) = (rng.percent(80).then_some((0, bundle)), rng.pick(&[-1, 0, 0, 1]));
            body.extend([
                Ask(Constraints { bundle_slot, left: bundle_slot.is_none(), priority }),
                Task(task.with(&[], &[]), Placement::Anywhere),
            ]);
            slots += 1;
        }
        body.extend(has_actor.then(|| Call(1, method.with(&[], &[]))));
        slots += usize::from(has_actor);
    }
    if rng.percent(50) {
        body.extend([Compute(rng.span_ms(1..=500)), Kill { actor: 0, restart: false }]);
        body.extend([
            Ask(Constraints { bundle_slot: Some((0, None)), ..Constraints::default() }),
            Task(task.with(&[], &[]), Placement::Anywhere),
        ]);
        slots += 2;
    }
    body.push(Get((first..slots).collect()));
    let user = library.add(Function::of(body));
    if rng.percent(30) {
        return library.add(Function::of([Task(user.with(&[], &[]), Placement::Spread), Get(vec![0])]));
    }
    user
}

/// Two tasks whose groups have half of every node each. After `pause` each needs all of its bundles, and its actor.
pub fn rivals(library: &mut Library, nodes: usize, pause: Duration) -> Scene {
    let bundles = vec![Bundle { resources: desks(DESKS_PER_NODE / 2), ..Bundle::default() }; nodes];
    let [star, class, method] = [(); 3].map(|()| library.add(Function::default()));
    let bundle_slot =
        |bundle: usize| Ask(Constraints { bundle_slot: Some((0, Some(bundle as u32))), ..Constraints::default() });
    let mut body = vec![Group(GroupSpec { strategy: Strategy::Spread, bundles }), bundle_slot(0)];
    body.extend([
        Actor(class.with(&[], &[]), Placement::Anywhere, None),
        Call(1, method.with(&[], &[])),
        Compute(pause),
    ]);
    body.extend((1..nodes).flat_map(|bundle| [bundle_slot(bundle), Task(star.with(&[], &[]), Placement::Anywhere)]));
    body.extend([Get((2..nodes + 2).collect()), Call(1, method.with(&[], &[])), Get(vec![nodes + 2])]);
    body.push(Kill { actor: 0, restart: false });
    let rival = Task(library.add(Function::of(body)).with(&[], &[]), Placement::Anywhere);
    Scene { script: library.add(Function::of([rival.clone(), rival, Get(vec![0, 1])])), star }
}
