//! What each actor must have applied, and who has each name.

use std::{collections::BTreeMap, mem::take};

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, GroupId, Kind, Map, Set, Spec, TaskId};

use super::{Origin, Promise, Violation};

/// One call in an actor's past, and the state that it left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub call: TaskId,
    pub token: u64,
    pub state: u64,
}

#[derive(Default)]
pub struct Actors {
    /// The past of the furthest reply that has been shown. Every other reply must lie along it.
    acknowledged: Map<ActorId, Vec<Applied>>,
    /// The tokens of the saved calls that each step has made to each actor, over all of its attempts.
    saved_calls: Map<(TaskId, ActorId), Vec<u64>>,
    /// Those that there were when each call was made. A re-run's new calls queue behind them.
    behind: Map<TaskId, Vec<u64>>,
    saved: Set<TaskId>,
    /// The tokens of calls that may never be applied. If one is, that must still be in its place.
    excused: Set<u64>,
    /// For each call that has been applied anywhere, the token of the one that its caller made before it.
    follows: Map<u64, u64>,
    /// How often someone has tried to end each.
    doomed: Map<ActorId, u32>,
    /// The actors whose kills have been answered, in order, and how many there were when each lookup was made.
    killed: Vec<ActorId>,
    killed_before: Map<TaskId, usize>,
    all_doomed: bool,
    /// An actor ends with its placement group.
    groups: Map<ActorId, GroupId>,
    claims: BTreeMap<ActorId, String>,
    /// The step and the instruction that proposed each, unless a driver did.
    makers: Map<ActorId, (TaskId, usize)>,
    winners: Map<String, Vec<ActorId>>,
    /// The actors that were known to have won the name when each lookup was made.
    lookups: Map<TaskId, Vec<ActorId>>,
}

/// What was known of names and kills when each lookup was made.
pub struct Lookups {
    winners: Map<TaskId, Vec<ActorId>>,
    killed: Vec<ActorId>,
    killed_before: Map<TaskId, usize>,
}

impl Actors {
    pub fn submitted(&mut self, spec: &Spec, &Origin { step, instruction, .. }: &Origin) {
        if let (Kind::Actor(..), Some(step)) = (&spec.kind, step) {
            self.makers.insert(spec.id.actor(), (step, instruction));
        }
        self.groups.extend(spec.group().map(|group| (spec.id.actor(), group)));
        match &spec.kind {
            Kind::Call(actor) => {
                let earlier = step.and_then(|step| self.saved_calls.get(&(step, *actor)));
                self.behind.extend(earlier.map(|tokens| (spec.id, tokens.clone())));
            }
            Kind::Actor(_, options) => self.claims.extend(options.name.clone().map(|name| (spec.id.actor(), name.key))),
            Kind::Kill { actor, restart: false } => self.doom(*actor),
            Kind::Lookup(name) => {
                self.lookups.extend(self.winners.get(name).map(|winners| (spec.id, winners.clone())));
                self.killed_before.insert(spec.id, self.killed.len());
            }
            Kind::Task(_)
            | Kind::Kill { .. }
            | Kind::ListNames(_)
            | Kind::ListWarnings(_)
            | Kind::OfferSource(_)
            | Kind::Ping(_) => {}
        }
    }

    pub fn saved(&mut self, spec: &Spec, origin: &Origin) {
        if let (Kind::Call(actor), Some(step)) = (&spec.kind, origin.step) {
            self.saved.insert(spec.id);
            self.saved_calls.entry((step, *actor)).or_default().push(origin.token);
        }
    }

    pub fn unsave(&mut self, call: TaskId, token: u64) {
        self.saved.remove(&call);
        self.saved_calls.values_mut().chain(self.behind.values_mut()).for_each(|all| all.retain(|it| *it != token));
    }

    /// Call [`Actors::restore_lookups`] once the readings that still stand have been shown again.
    pub fn forget_readings(&mut self) -> Lookups {
        let (winners, killed, killed_before) =
            (take(&mut self.lookups), take(&mut self.killed), take(&mut self.killed_before));
        (self.acknowledged, self.winners) = Default::default();
        Lookups { winners, killed, killed_before }
    }

    /// Each lookup is still held to what was known when it was made, as far as that is known yet.
    pub fn restore_lookups(&mut self, Lookups { mut winners, mut killed, mut killed_before }: Lookups) {
        let has_won = |actor: &ActorId| self.winners.values().any(|winners| winners.contains(actor));
        winners.values_mut().for_each(|winners| winners.retain(has_won));
        let is_killed = |actor: &ActorId| self.killed.contains(actor);
        for count in killed_before.values_mut() {
            *count = killed[..*count].iter().filter(|actor| is_killed(actor)).count();
        }
        killed.retain(is_killed);
        (self.lookups, self.killed, self.killed_before) = (winners, killed, killed_before);
    }

    pub fn excuse(&mut self, token: u64) {
        self.excused.insert(token);
    }

    pub fn applying(
        &mut self,
        call: TaskId,
        token: u64,
        follows: Option<u64>,
        past: &[Applied],
    ) -> Result<(), Violation> {
        let has = |token: u64| past.iter().any(|applied| applied.token == token);
        if has(token) {
            return Promise::ActorCalls.broken(format!("{call:?} is applied to a state that has it already"));
        }
        self.follows.extend(follows.map(|earlier| (token, earlier)));
        if past.iter().any(|applied| self.follows.get(&applied.token) == Some(&token)) {
            return Promise::ActorCalls.broken(format!("{call:?} is applied after a later call of its caller"));
        }
        if follows.is_some_and(|earlier| !has(earlier) && !self.excused.contains(&earlier)) {
            return Promise::ActorCalls.broken(format!("{call:?} is applied before an earlier call of its caller"));
        }
        Ok(())
    }

    /// Attempts with different pasts can give the same error, and any one of them may be the one that counted. So some
    /// past must agree with what is known, and all that such pasts share becomes known. The latest comes first.
    pub fn acknowledge_any(&mut self, actor: ActorId, pasts: &[&[Applied]]) -> Result<(), Violation> {
        let shared = |a: &[Applied], b: &[Applied]| a.iter().zip(b).take_while(|(a, b)| a.state == b.state).count();
        let known = self.acknowledged.entry(actor).or_default();
        let possible = pasts.iter().copied().filter(|past| shared(known, past) == known.len().min(past.len()));
        let certain = possible.reduce(|one, other| &one[..shared(one, other)]);
        self.acknowledge(actor, certain.unwrap_or(pasts[0]))
    }

    fn acknowledge(&mut self, actor: ActorId, past: &[Applied]) -> Result<(), Violation> {
        let known = self.acknowledged.entry(actor).or_default();
        if let Some(index) = known.iter().zip(past).position(|(known, new)| known.state != new.state) {
            let (known, new) = (known[index], past[index]);
            return Promise::ActorCalls.broken(format!("call {index} of {actor:?} was {known:?}, and is now {new:?}"));
        }
        for next in past.iter().skip(known.len()) {
            known.push(*next);
            // A fenced node may go on for a moment with calls that are never saved, and those owe the others nothing.
            let mut behind =
                self.behind.get(&next.call).filter(|_| self.saved.contains(&next.call)).into_iter().flatten();
            if behind
                .any(|earlier| !self.excused.contains(earlier) && known.iter().all(|applied| applied.token != *earlier))
            {
                return Promise::ActorCalls
                    .broken(format!("{:?} overtook a saved call of an earlier attempt", next.call));
            }
        }
        Ok(())
    }

    pub fn acknowledged_calls(&self) -> usize {
        self.acknowledged.values().map(Vec::len).sum()
    }

    pub fn doom(&mut self, actor: ActorId) {
        *self.doomed.entry(actor).or_default() += 1;
    }

    pub fn was_killed(&mut self, actor: ActorId) {
        self.killed.push(actor);
    }

    /// Nothing outside the engine can tell which actors have been through a shard that is lost.
    pub fn doom_all(&mut self) {
        self.all_doomed = true;
    }

    pub fn any_doomed(&self) -> bool {
        self.all_doomed || !self.doomed.is_empty()
    }

    fn may_be_dead(&self, actor: ActorId) -> bool {
        self.all_doomed
            || self.doomed.contains_key(&actor)
            || self.groups.get(&actor).is_some_and(|group| self.doomed.contains_key(&group.actor()))
    }

    pub fn is_doomed(&self, actor: ActorId) -> bool {
        self.may_be_dead(actor) || self.claims.get(&actor).is_some_and(|name| self.has_lost(actor, name))
    }

    /// Whether an actor may have failed to get its name.
    fn has_lost(&self, actor: ActorId, name: &str) -> bool {
        self.has_rival(actor, name) && !self.winners.get(name).is_some_and(|winners| winners.contains(&actor))
    }

    /// What an earlier run made in its place is no rival, since a re-run is given that one.
    pub fn has_rival(&self, actor: ActorId, name: &str) -> bool {
        let is_twin = |rival| self.makers.get(&actor).is_some_and(|it| self.makers.get(rival) == Some(it));
        self.claims.iter().any(|(rival, claimed)| *rival != actor && claimed == name && !is_twin(rival))
    }

    pub fn won_name(&mut self, actor: ActorId) -> Result<(), Violation> {
        let Some(name) = self.claims.get(&actor) else { return Ok(()) };
        let winners = self.winners.entry(name.clone()).or_default();
        if !winners.contains(&actor) {
            winners.push(actor);
        }
        match winners.iter().filter(|winner| !self.all_doomed && !self.doomed.contains_key(winner)).count() {
            0 | 1 => Ok(()),
            _ => Promise::Names.broken(format!("{winners:?} all have the name {name:?}")),
        }
    }

    pub fn found(&mut self, lookup: TaskId, name: &str, actor: Option<ActorId>) -> Result<(), Violation> {
        match actor.filter(|actor| self.claims.get(actor).is_some_and(|claimed| claimed == name)) {
            Some(actor) if self.had_lost_name(actor, lookup) => {
                Promise::Names.broken(format!("a lookup of {name:?} found {actor:?}, whose kill had been answered"))
            }
            Some(actor) => self.won_name(actor),
            None => Promise::Names.broken(format!("a lookup of {name:?} found {actor:?}, which never claimed it")),
        }
    }

    /// The kill of an actor that is dead already is answered at once, so only a sole kill proves anything.
    fn had_lost_name(&self, actor: ActorId, lookup: TaskId) -> bool {
        let killed = &self.killed[..self.killed_before.get(&lookup).copied().unwrap_or(0)];
        killed.contains(&actor) && self.doomed[&actor] == 1 && !self.all_doomed
    }

    pub fn may_find_nothing(&self, lookup: TaskId) -> bool {
        self.lookups.get(&lookup).into_iter().flatten().all(|winner| self.may_be_dead(*winner))
    }

    pub fn names(&self) -> Vec<String> {
        let mut names: Vec<_> = self.claims.values().cloned().collect();
        names.sort();
        names.dedup();
        names
    }
}
