//! Random programs that always end, and cannot deadlock.
//!
//! A method may wait only for actors older than its own, and for what it submits itself. So waiting never goes round.

use upwell_protocol::{Duration, NodeId, OnDivergence, Placement};

use super::scenes::{self, Rollout};
use super::{Checkpoints, Function, FunctionId, Instruction, Invocation, Library, Slot, brood, stepping};
use super::{divergence, extra_options, groups, overtaking};
use crate::rng::Rng;

/// Enough to outlast every crash that a run can cause.
pub const AMPLE_RETRIES: u32 = 1_000;
const MAX_DEPTH: usize = 3;
/// Some may leave for good, and two must be left.
const MIN_UNLIKE_NODES: usize = 5;

#[derive(Clone, Debug, Default)]
pub struct Workload {
    pub library: Library,
    /// One for each driver.
    pub scripts: Vec<FunctionId>,
}

/// What a slot is known to have in it.
#[derive(Clone, Debug)]
enum Content {
    Value { inner: Option<Box<Content>> },
    Actor { methods: Vec<(FunctionId, Content)> },
    Nothing,
}

const PLAIN: Content = Content::Value { inner: None };

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Script,
    Task,
    Constructor,
    Method,
}

/// A function that is being written.
struct Draft {
    role: Role,
    depth: usize,
    may_be_unseeded: bool,
    body: Vec<Instruction>,
    slots: Vec<Content>,
}

#[derive(Clone, Copy)]
enum Move {
    Compute,
    Unseeded,
    Put,
    Task,
    FanOut,
    Actor,
    Call,
    Kill,
    Get,
    Open,
    Wait,
    Pin,
    Release,
    Batch,
}

struct Generator {
    rng: Rng,
    library: Library,
    nodes: usize,
    /// Each run favours some moves and leaves others out, since an even mix seldom goes deep into anything.
    moves: Vec<Move>,
    deterministic_percent: usize,
    large_percent: usize,
    longest_compute_ms: usize,
}

impl Workload {
    /// Programs that share an actor and its node, where only a save may come between them, and ordinary rollouts.
    pub fn add_scenes_for_running_ahead(&mut self, seed: u64, nodes: usize) {
        let mut rng = Rng::new(seed, "neighbours");
        let placement = Placement::Node { node: NodeId(rng.below(nodes) as u32), soft: true };
        let (steps, deterministic, pause) = (rng.within(10..=80), rng.percent(40), rng.span_ms(1..=40));
        let script = scenes::neighbour(&mut self.library, steps, deterministic, pause, placement).script;
        self.scripts.extend(std::iter::repeat_n(script, rng.pick(&[0, 1, 2, 3])));
        if seed.is_multiple_of(3) {
            self.scripts.push(scenes::quitter(&mut self.library, placement).script);
        }
        if self.library.max_retries > 0 {
            let write = |library: &mut _| stepping::busy_simulator(library, &mut rng, Function::default(), placement);
            self.scripts.push(self.library.nondeterministic(write).script);
            self.scripts.push(stepping::noisy_simulator(&mut self.library, &mut rng, placement).script);
            self.scripts.push(stepping::acting_rollout(&mut self.library, placement).script);
        }
    }

    /// Unless `workers_crash`, nothing is allowed a retry, since losing a machine must never use one up.
    pub fn draw(seed: u64, nodes: usize, workers_crash: bool) -> Self {
        use Move::*;
        let mut rng = Rng::new(seed, "workload");
        let mut moves = vec![Compute, Task, Get];
        for kind in [Compute, Unseeded, Put, Task, FanOut, Actor, Call, Call, Call, Get, Open, Wait, Pin, Release] {
            moves.extend(std::iter::repeat_n(kind, rng.pick(&[0, 1, 1, 3])));
        }
        moves.extend([Kill, Batch].into_iter().filter(|_| rng.percent(40)));

        let mut library = Library::default();
        library.max_retries = if workers_crash { AMPLE_RETRIES } else { 0 };
        library.padding_bytes = rng.pick(&[0, 0, 0, 300]);
        let mut generator = Generator {
            deterministic_percent: rng.pick(&[0, 50, 50, 100]),
            large_percent: rng.pick(&[0, 20, 70]),
            longest_compute_ms: rng.pick(&[10, 100, 700]),
            rng,
            library,
            nodes,
            moves,
        };
        let mut scripts: Vec<_> = (0..generator.rng.within(1..=2)).map(|_| generator.script()).collect();
        scripts.extend((0..generator.rng.within(0..=3)).map(|_| generator.scene(workers_crash)));
        let (placement, mut rng) = (generator.soft_placement(), Rng::new(seed, "brood"));
        match rng.below(10) {
            0..3 => scripts.push(brood::brood(&mut generator.library, &mut rng, placement).script),
            3 => scripts.push(brood::rewarded_rollout(&mut generator.library, placement).script),
            4 => scripts.push(scenes::poller(&mut generator.library, rng.within(50..=300)).script),
            _ => {}
        }
        let mut rng = Rng::new(seed, "groups");
        scripts
            .extend((0..rng.pick(&[0, 0, 0, 1, 3])).map(|_| groups::script(&mut rng, &mut generator.library, nodes)));
        if workers_crash {
            scripts.extend((0..generator.rng.within(0..=2)).map(|_| generator.busy_simulator()));
        }
        if rng.percent(25) {
            scripts.push(scenes::orphan(&mut generator.library, rng.within(0..=30), rng.span_ms(1..=400)).script);
        }
        let mut rng = Rng::new(seed, "own handles");
        if rng.percent(15) {
            let (calls, pause) = (rng.within(1..=5), rng.span_ms(1..=2_000));
            scripts.push(scenes::given_itself(&mut generator.library, calls, pause, Placement::Spread).script);
        }
        let mut rng = Rng::new(seed, "extras");
        for _ in 0..rng.pick(&[0, 0, 1, 3]) {
            let placement = generator.soft_placement();
            scripts.push(extra_options::draw(&mut generator.library, &mut rng, placement, workers_crash).script);
        }
        let mut rng = Rng::new(seed, "overtaking");
        for _ in 0..rng.pick(&[0, 0, 1, 3]) {
            let placement = generator.soft_placement();
            scripts.push(overtaking::draw(&mut generator.library, &mut rng, placement).script);
        }
        let mut rng = Rng::new(seed, "divergence");
        for _ in 0..rng.pick(&[0, 0, 1, 2]) {
            let placement = generator.soft_placement();
            scripts.push(divergence::draw(&mut generator.library, &mut rng, placement).script);
        }
        let mut rng = Rng::new(seed, "captures");
        generator.library.capture_percent = rng.pick(&[0, 0, 20, 80]);
        generator.library.has_unlike_machines = nodes >= MIN_UNLIKE_NODES && rng.percent(50);
        Workload { library: generator.library, scripts }
    }
}

impl Draft {
    fn new(role: Role, depth: usize, may_be_unseeded: bool, slots: Vec<Content>) -> Self {
        Draft { role, depth, may_be_unseeded, body: Vec::new(), slots }
    }

    fn find(&self, wanted: impl Fn(&Content) -> bool) -> Vec<Slot> {
        (0..self.slots.len()).filter(|slot| wanted(&self.slots[*slot])).collect()
    }

    fn values(&self) -> Vec<Slot> {
        self.find(|content| matches!(content, Content::Value { .. }))
    }

    fn actors(&self) -> Vec<Slot> {
        self.find(|content| matches!(content, Content::Actor { .. }))
    }

    fn filled(&self) -> Vec<Slot> {
        self.find(|content| !matches!(content, Content::Nothing))
    }

    fn contents(&self, slots: &[Slot]) -> Vec<Content> {
        slots.iter().map(|slot| self.slots[*slot].clone()).collect()
    }

    fn wrapping(&self, export: Option<Slot>) -> Content {
        Content::Value { inner: export.map(|slot| Box::new(self.slots[slot].clone())) }
    }

    fn add(&mut self, instruction: Instruction, fills: impl IntoIterator<Item = Content>) {
        self.body.push(instruction);
        self.slots.extend(fills);
    }
}

impl Generator {
    fn script(&mut self) -> FunctionId {
        let mut draft = Draft::new(Role::Script, 0, true, Vec::new());
        for _ in 0..self.rng.within(3..=8) {
            (0..self.rng.within(1..=5)).for_each(|_| self.play(&mut draft));
            draft.body.push(Instruction::Compute(self.rng.span_ms(20..=2_000)));
        }
        draft.body.push(Instruction::Get(draft.values()));
        self.library.add(Function::of(draft.body))
    }

    fn scene(&mut self, workers_crash: bool) -> FunctionId {
        let (placement, pause) = (self.soft_placement(), self.rng.span_ms(500..=6_000));
        let (deterministic, large) = (self.rng.percent(60), self.rng.percent(80));
        let compute = Instruction::Compute(self.compute_time());
        let scene = match self.rng.below(12) {
            0 | 1 => {
                let link = Function { deterministic, large, ..Function::of([compute]) };
                scenes::chain(&mut self.library, self.rng.within(2..=10), link, placement, pause)
            }
            2 => {
                let maker = Function { deterministic, large, ..Function::of([Instruction::Unseeded]) };
                scenes::reread(&mut self.library, maker, placement, pause)
            }
            3 | 4 => {
                scenes::named_actor(&mut self.library, self.rng.pick(&["a", "b"]), pause / 4, self.rng.percent(50))
            }
            6 => {
                let (size, placement) = (self.rng.within(15..=25), self.affinity(true));
                scenes::crowd(&mut self.library, size, deterministic, placement, pause / 2)
            }
            9 | 10 => {
                let (size, run_time) = (self.rng.within(20..=80), Duration::from_micros(self.rng.below(150) as u64));
                scenes::flurry(&mut self.library, size, deterministic, run_time, placement)
            }
            11 => {
                let body = if deterministic { vec![] } else { vec![Instruction::Unseeded] };
                let task = Function { deterministic, large: self.rng.percent(30), ..Function::of(body) };
                scenes::large_arguments(&mut self.library, task, placement, pause / 4)
            }
            5 if workers_crash => scenes::crasher(&mut self.library),
            _ => {
                let rollout = Rollout {
                    steps: self.rng.within(5..=30),
                    step_time: self.rng.span_ms(5..=300),
                    deterministic,
                    seeded: self.rng.percent(60),
                    checkpoints: self.checkpoints(),
                    placement,
                };
                scenes::rollout(&mut self.library, rollout)
            }
        };
        scene.script
    }

    fn busy_simulator(&mut self) -> FunctionId {
        let class = Function { large: self.rng.percent(30), checkpoints: self.checkpoints(), ..Function::default() };
        let placement = self.soft_placement();
        stepping::busy_simulator(&mut self.library, &mut self.rng, class, placement).script
    }

    fn play(&mut self, draft: &mut Draft) {
        let may_nest = draft.depth < MAX_DEPTH;
        match self.rng.pick(&self.moves) {
            Move::Compute => draft.add(Instruction::Compute(self.compute_time()), []),
            Move::Unseeded if draft.may_be_unseeded => draft.add(Instruction::Unseeded, []),
            Move::Put => {
                let export = self.export(draft);
                let large = self.rng.percent(self.large_percent);
                draft.add(Instruction::Put { large, export }, [draft.wrapping(export)]);
            }
            Move::Task if may_nest => self.tasks(draft, 1),
            Move::FanOut if draft.depth < 2 => {
                let count = self.rng.within(2..=8);
                self.tasks(draft, count);
            }
            Move::Actor if draft.depth < 2 && draft.role != Role::Method => self.actor(draft),
            Move::Call if draft.role == Role::Script && draft.actors().is_empty() => self.actor(draft),
            Move::Call => self.calls(draft),
            Move::Kill if self.rng.percent(50) => {
                if let Some(actor) = self.rng.try_pick(&draft.actors()) {
                    draft.add(Instruction::Kill { actor, restart: self.rng.percent(60) }, [PLAIN]);
                }
            }
            Move::Get => {
                let slots = self.some(&draft.values(), 3);
                match slots[..] {
                    [slot] if draft.role == Role::Script && self.rng.percent(30) => {
                        draft.add(Instruction::Glance(slot), []);
                    }
                    _ => draft.add(Instruction::Get(slots), []),
                }
            }
            Move::Open => {
                let wrappers = draft.find(|content| matches!(content, Content::Value { inner: Some(_) }));
                if let Some(slot) = self.rng.try_pick(&wrappers)
                    && let Content::Value { inner: Some(inner) } = draft.slots[slot].clone()
                {
                    draft.add(Instruction::Open(slot), [*inner]);
                }
            }
            Move::Wait => {
                let slots = self.some(&draft.values(), 5);
                let timeout = self.rng.percent(60).then(|| self.compute_time() * self.rng.pick(&[0, 1, 1]));
                let count = self.rng.within(1..=slots.len().max(1)) as u32;
                draft.add(Instruction::Wait { slots, count, timeout }, []);
            }
            Move::Pin => draft.body.extend(self.rng.try_pick(&draft.values()).map(Instruction::Pin)),
            Move::Release if draft.role == Role::Script => {
                if let Some(slot) = self.rng.try_pick(&draft.filled()) {
                    draft.slots[slot] = Content::Nothing;
                    draft.add(Instruction::Release(slot), []);
                }
            }
            Move::Batch if draft.depth < 2 => {
                draft.add(Instruction::BeginBatch, []);
                (0..3).for_each(|_| self.play(draft));
                draft.add(Instruction::EndBatch, []);
            }
            _ => {}
        }
    }

    /// Writes out the rest of a function, and says what its results have in them.
    fn finish(&mut self, mut draft: Draft, traits: Function) -> (FunctionId, Content) {
        let first_own_slot = draft.slots.len();
        (0..self.rng.within(0..=6 / draft.depth)).for_each(|_| self.play(&mut draft));
        if matches!(draft.role, Role::Constructor | Role::Method) && self.rng.percent(40) {
            let own: Vec<_> = draft.values().into_iter().filter(|slot| *slot >= first_own_slot).collect();
            draft.body.extend(self.rng.try_pick(&own).map(Instruction::Keep));
        }
        let export = self.export(&draft);
        let result = draft.wrapping(export);
        let large = self.rng.percent(self.large_percent);
        (self.library.add(Function { body: draft.body, large, export, ..traits }), result)
    }

    fn tasks(&mut self, draft: &mut Draft, count: usize) {
        let deterministic = self.rng.percent(self.deterministic_percent);
        let (refs, pair) = (self.some(&draft.filled(), 3), self.rng.percent(15));
        let depth = draft.depth + if count > 1 { 2 } else { 1 };
        let child = Draft::new(Role::Task, depth, !deterministic, draft.contents(&refs));
        let on_divergence = (!deterministic).then_some(OnDivergence::GoOn);
        let (function, result) =
            self.finish(child, Function { deterministic, pair, on_divergence, ..Function::default() });
        for _ in 0..count {
            let invocation = Invocation { function, needs: self.some(&draft.values(), 2), refs: refs.clone() };
            let placement = if self.rng.percent(4) { self.affinity(false) } else { self.soft_placement() };
            draft.add(Instruction::Task(invocation, placement), vec![result.clone(); 1 + usize::from(pair)]);
        }
    }

    fn actor(&mut self, draft: &mut Draft) {
        let (deterministic, checkpoints) = (self.rng.percent(self.deterministic_percent), self.checkpoints());
        let elders = self.some(&draft.actors(), 2);
        // Only a checkpoint can bring back a state that a replay would not reach.
        let may_be_unseeded = !deterministic && checkpoints == Checkpoints::WithEveryReply;
        let on_divergence = may_be_unseeded.then_some(OnDivergence::GoOn);
        let traits = Function { deterministic, checkpoints, on_divergence, ..Function::default() };
        let constructor = Draft::new(Role::Constructor, MAX_DEPTH - 1, may_be_unseeded, draft.contents(&elders));
        let (function, _) = self.finish(constructor, traits.clone());
        let methods = (0..self.rng.within(1..=3))
            .map(|_| {
                let slots = draft.contents(&elders).into_iter().chain([PLAIN]).collect();
                self.finish(Draft::new(Role::Method, MAX_DEPTH - 1, may_be_unseeded, slots), traits.clone())
            })
            .collect();
        let invocation = Invocation { function, needs: self.some(&draft.values(), 1), refs: elders };
        draft.add(Instruction::Actor(invocation, self.soft_placement(), None), [Content::Actor { methods }]);
    }

    fn calls(&mut self, draft: &mut Draft) {
        let Some(actor) = self.rng.try_pick(&draft.actors()) else { return };
        let Content::Actor { methods } = draft.slots[actor].clone() else { return };
        if self.rng.percent(30) {
            // In step with the actor, as a rollout is.
            for _ in 0..self.rng.within(2..=6) {
                let (method, result) = self.rng.pick(&methods);
                draft.add(Instruction::Call(actor, method.with(&[], &[])), [result]);
                draft.add(Instruction::Get(vec![draft.slots.len() - 1]), []);
            }
            return;
        }
        for _ in 0..self.rng.within(1..=4 - draft.depth.min(3)) {
            let (method, result) = self.rng.pick(&methods);
            let needs = self.some(&draft.values(), 1);
            draft.add(Instruction::Call(actor, method.with(&needs, &[])), [result]);
        }
    }

    /// Up to `most` different slots, recent ones more often, so that chains form.
    fn some(&mut self, slots: &[Slot], most: usize) -> Vec<Slot> {
        let recent = &slots[slots.len().saturating_sub(self.rng.pick(&[most, 6, slots.len()]))..];
        let mut chosen: Vec<_> = (0..self.rng.within(0..=most)).filter_map(|_| self.rng.try_pick(recent)).collect();
        chosen.sort_unstable();
        chosen.dedup();
        chosen
    }

    fn export(&mut self, draft: &Draft) -> Option<Slot> {
        self.some(&draft.filled(), 1).pop()
    }

    fn compute_time(&mut self) -> Duration {
        self.rng.span_ms(1..=self.longest_compute_ms)
    }

    fn checkpoints(&mut self) -> Checkpoints {
        use Checkpoints::*;
        self.rng.pick(&[OnRequest, OnRequest, Never, WithEveryReply])
    }

    fn affinity(&mut self, soft: bool) -> Placement {
        Placement::Node { node: NodeId(self.rng.below(self.nodes) as u32), soft }
    }

    fn soft_placement(&mut self) -> Placement {
        match self.rng.below(4) {
            0 => Placement::Spread,
            1 => self.affinity(true),
            _ => Placement::Anywhere,
        }
    }
}
