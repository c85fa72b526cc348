//! The history behind a job's checkpoints, which is kept in case they cannot be restored.
//!
//! A checkpoint may need a library that has since been upgraded, or may simply not load. So what it cuts off a job is put
//! aside as the job's *fallback*, until the node finds that too costly. To fall back is to undo those cuts.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{Conditions, Kind, ObjectId, Set, TaskId, Value, codec};

use super::delivery::Delivery;
use super::job::{Front, Job, Step};
use super::{Effect, Tables};

/// What it takes to hold an object, whatever its size.
const HOLD_BYTES: u64 = 256;
/// For an object of another shard's, whose size nobody here has needed to know.
const UNKNOWN_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fallback {
    /// What the actor was restored from before the first cut, unless that was its constructor.
    checkpoint: Option<Value>,
    is_image: bool,
    /// The oldest first. They stay encoded, since they are hardly ever read.
    cuts: Vec<Bytes>,
    /// Of all that the cuts and the checkpoint held, but for actors: those must end with their last handle in use.
    holds: Vec<ObjectId>,
}

/// Something that a checkpoint or a savepoint has taken off a job.
#[derive(Serialize, Deserialize)]
pub(super) enum Cut {
    Steps(Vec<Step>),
    Front { index: u64, front: Front },
    Turns(Vec<Bytes>),
}

impl Cut {
    fn holds(&self) -> Vec<ObjectId> {
        match self {
            Cut::Steps(steps) => steps.iter().flat_map(Step::holds).collect(),
            Cut::Front { front, .. } => front.held.clone(),
            Cut::Turns(_) => Vec::new(),
        }
    }
}

impl Job {
    fn fallback(&self) -> Option<&Fallback> {
        self.annex.as_ref()?.fallback.as_deref()
    }

    pub fn has_fallback(&self) -> bool {
        self.fallback().is_some()
    }

    pub(super) fn held_by_fallback(&self) -> impl Iterator<Item = ObjectId> {
        self.fallback().into_iter().flat_map(|fallback| fallback.holds.iter().copied())
    }

    /// Returns the holds that are no longer needed.
    pub(super) fn put_aside(&mut self, cut: Cut) -> Vec<ObjectId> {
        let mut freed = cut.holds();
        if let Some(fallback) = self.annex.as_mut().and_then(|annex| annex.fallback.as_mut()) {
            fallback.cuts.push(codec::encode(&cut).into());
            fallback.holds.extend(freed.extract_if(.., |id| !id.is_actor()));
        }
        freed
    }
}

impl Tables {
    /// Whether the job's fallback keeps no more than this alive, and no actor, beyond what its checkpoints do anyway.
    pub fn is_fallback_within(&self, id: TaskId, limit_bytes: u64) -> bool {
        let Some((job, fallback)) = self.job(id).and_then(|job| Some((job, job.fallback()?))) else { return true };
        let savepoint = job.savepoint().map(|(_, savepoint)| &savepoint.state);
        let states = job.actor.iter().flat_map(|actor| &actor.checkpoint).chain(savepoint);
        let mut seen: Set<_> = states.clone().flat_map(Value::holds).collect();
        let older =
            fallback.checkpoint.iter().filter(|old| old.blob().is_none_or(|it| !seen.contains(&it.id.object())));
        let mut bytes = fallback.cuts.iter().map(|cut| cut.len() as u64).chain(older.map(size_of)).sum::<u64>();
        bytes += HOLD_BYTES * fallback.holds.len() as u64;
        let mut unvisited = if bytes <= limit_bytes { fallback.holds.clone() } else { Vec::new() };
        while let Some(held) = unvisited.pop().filter(|_| bytes <= limit_bytes) {
            match self.objects.value(held) {
                _ if !seen.insert(held) => {}
                _ if held.is_actor() => return false,
                Some((value, _)) => {
                    bytes += size_of(value) + HOLD_BYTES * value.refs.len() as u64;
                    unvisited.extend(&value.refs);
                }
                None => bytes += if self.objects.is_unasked(held) { UNKNOWN_BYTES } else { 0 },
            }
        }
        bytes <= limit_bytes
    }
}

fn size_of(value: &Value) -> u64 {
    value.blob().map_or(value.inline_bytes() as u64, |blob| blob.size_bytes)
}

/// Comes before a cut. A job that has no fallback begins one, unless a savepoint has left it nowhere to begin.
pub(super) fn begin(tables: &mut Tables, id: TaskId) {
    let job = tables.jobs.named(id);
    if job.has_fallback() || job.savepoint().is_some() {
        return;
    }
    let (checkpoint, is_image) = job.actor.as_ref().map_or((None, false), |it| (it.checkpoint.clone(), it.is_image));
    let holds: Vec<_> = checkpoint.iter().flat_map(Value::holds).filter(|id| !id.is_actor()).collect();
    tables.objects.hold_all(holds.iter().copied());
    job.annex.get_or_insert_default().fallback =
        Some(Fallback { checkpoint, is_image, cuts: Vec::new(), holds }.into());
}

pub(super) fn give_up(tables: &mut Tables, id: TaskId) {
    if let Some(fallback) = tables.jobs.named(id).annex.as_mut().and_then(|annex| annex.fallback.take()) {
        tables.objects.release_gradually(fallback.holds, tables.release_ration());
    }
}

/// The job is as if it had had no checkpoint or savepoint since its fallback began, and any node may try it again.
pub(super) fn fall_back(d: &mut Delivery, id: TaskId) {
    let job = d.tables.jobs.named(id);
    let before: Vec<_> = job.holds().collect();
    let annex = job.annex.get_or_insert_default();
    let Fallback { checkpoint, is_image, cuts, .. } = *annex.fallback.take().expect("it has one to fall back on");
    annex.savepoints.clear();
    for cut in cuts.iter().rev() {
        match codec::decode(cut).expect("it was encoded as a cut") {
            Cut::Steps(steps) => job.prepend(steps),
            Cut::Front { index, front } => job.step_mut(index).rejoin(front),
            Cut::Turns(turns) => drop(job.background_mut().turns.splice(..0, turns)),
        }
    }
    if let Some(actor) = &mut job.actor {
        (actor.checkpoint, actor.is_image) = (checkpoint, is_image);
    }
    if let Kind::Task(demand) | Kind::Actor(demand, _) = &mut job.spec_mut().kind {
        demand.terms = Conditions { unfit: Vec::new(), ..Conditions::clone(&demand.terms) }.into();
    }
    job.crashes = 0;
    d.tables.objects.hold_all(job.holds());
    d.tables.objects.release_gradually(before, d.tables.release_ration());
    d.effects.push(Effect::Stopped(id));
}
