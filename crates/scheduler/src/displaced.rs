//! Actors that have lost their machines go before new actors and groups, which might hold their resources for ever.

use std::collections::BTreeMap;

use upwell_protocol::{Class, Duration, Load, Resources, Shape, Time};

/// Such an actor's shard asks many times in this, for as long as it has found no room. Once it has, the claim must last
/// until the actor is there, which takes two saves.
const LIFETIME: Duration = Duration::from_secs(3);

/// What those need beside cores, which they can share, and when that was last asked for.
#[derive(Default)]
pub(crate) struct DisplacedActors(BTreeMap<Resources, Time>);

impl DisplacedActors {
    /// One that only some nodes suit must not keep the rest idle.
    pub fn note(&mut self, now: Time, shape: &Shape) {
        self.0.retain(|_, at| now - *at < LIFETIME);
        if shape.class == Class::DisplacedActor
            && !shape.resources.other.is_empty()
            && !shape.constraints.are_selective()
        {
            self.0.insert(shape.resources.clone(), now);
        }
    }

    /// The resources of a node that one of them can have, once its tasks have ended.
    pub fn claimed(&self, now: Time, load: &Load) -> impl Iterator<Item = &String> {
        let fitting =
            self.0.iter().filter(move |(needs, at)| now - **at < LIFETIME && load.capacity.covers_other(needs));
        fitting.flat_map(|(needs, _)| needs.other.keys())
    }

    pub fn claim(&self, now: Time, load: &Load, needs: &Resources) -> bool {
        self.claimed(now, load).any(|name| needs.other.contains_key(name))
    }
}
