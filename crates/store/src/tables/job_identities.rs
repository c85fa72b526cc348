//! How the listed jobs are known, other than by their drivers.
//!
//! A job's name is claimed in the registry by its script's actor. This shard does not give it back when that actor ends,
//! but when the job is no longer listed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, CallerId, Name};

use super::delivery::Delivery;
use super::{Tables, succession};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct JobIdentities(BTreeMap<CallerId, Identity>);

#[derive(Debug, Serialize, Deserialize)]
struct Identity {
    program: String,
    /// Once the actor that has won it has ended.
    name: Option<(ActorId, Name)>,
}

impl JobIdentities {
    pub fn add(&mut self, job: CallerId, program: String) {
        self.0.entry(job).or_insert(Identity { program, name: None });
    }

    pub fn program_of(&self, job: CallerId) -> Option<String> {
        self.0.get(&job).map(|it| it.program.clone())
    }

    pub fn kept_names(&self) -> impl Iterator<Item = (ActorId, Name)> {
        self.0.values().filter_map(|it| it.name.clone())
    }
}

/// Returns whether the name of this actor, which has ended, is to stay taken. A job's driver makes no other actor.
pub(super) fn keeps_name(tables: &mut Tables, actor: ActorId, won: Option<Name>) -> bool {
    let Some(identity) = tables.job_identities.0.get_mut(&actor.task.caller) else { return false };
    identity.name = won.map(|name| (actor, name)).or(identity.name.take());
    identity.name.as_ref().is_some_and(|(holder, _)| *holder == actor)
}

/// The job is no longer listed.
pub(super) fn forget(d: &mut Delivery, job: CallerId) {
    d.tables.script_lines.remove(&job);
    if let Some((actor, name)) = d.tables.job_identities.0.remove(&job).and_then(|it| it.name) {
        succession::give_back(d, actor, name.key, None);
    }
}

pub(super) fn forget_unlisted(d: &mut Delivery) {
    let unlisted = d.tables.job_identities.0.keys().filter(|job| d.tables.jobs.get(**job).is_none());
    Vec::from_iter(unlisted.copied()).into_iter().for_each(|job| forget(d, job));
}
