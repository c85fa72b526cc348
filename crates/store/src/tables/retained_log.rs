//! The history behind a work item's checkpoints, which is kept in case they cannot be restored.
//!
//! A checkpoint may need a library that has since been upgraded, or may simply not load. So what it cuts off a work
//! item is put aside as the work item's *retained log*, until the node finds that too costly. To fall back is to undo
//! those cuts.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::session::Backlog;
use upwell_protocol::{Conditions, Kind, ObjectId, Set, TaskId, Value, codec};

use super::delivery::Delivery;
use super::work_item::{Front, Step, StepId, WorkItem};
use super::{Effect, Tables};

/// What it takes to hold an object, whatever its size.
const HOLD_BYTES: u64 = 256;
const STEP_BYTES: u64 = 400;
const LARGE_CUT_BYTES: usize = 8 << 20;
/// For an object of another shard's, whose size nobody here has needed to know.
const UNKNOWN_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RetainedLog {
    /// What the actor was restored from before the first cut, unless that was its constructor.
    checkpoint: Option<Value>,
    is_image: bool,
    /// The oldest first.
    cuts: Vec<Kept>,
    /// Of all that the cuts and the checkpoint held, but for actors: those must end with their last handle in use.
    holds: Vec<ObjectId>,
}

/// Something that a checkpoint or a savepoint has taken off a work item.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Cut {
    Steps(Vec<Step>),
    Front { index: u64, front: Front },
    Turns(Vec<Bytes>),
}

/// A cut is hardly ever read, so it is kept encoded. But a large one is about to be given up, and is not worth that.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
enum Kept {
    Encoded(Bytes),
    Large { cut: Arc<Cut>, size_bytes: usize },
}

impl Kept {
    fn new(cut: Cut) -> Self {
        match codec::encode_within(&cut, LARGE_CUT_BYTES) {
            Some(bytes) => Kept::Encoded(bytes.into()),
            None => Kept::Large { size_bytes: codec::size(&cut), cut: cut.into() },
        }
    }

    fn size_bytes(&self) -> u64 {
        match self {
            Kept::Encoded(bytes) => bytes.len() as u64,
            Kept::Large { size_bytes, .. } => *size_bytes as u64,
        }
    }
}

impl From<Bytes> for Kept {
    fn from(bytes: Bytes) -> Self {
        Kept::Encoded(bytes)
    }
}

impl From<Kept> for Bytes {
    fn from(kept: Kept) -> Self {
        match kept {
            Kept::Encoded(bytes) => bytes,
            Kept::Large { cut, .. } => codec::encode_exactly(&*cut).into(),
        }
    }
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

impl WorkItem {
    fn retained_log(&self) -> Option<&RetainedLog> {
        self.extension.as_ref()?.retained_log.as_deref()
    }

    pub(super) fn states(&self) -> impl Iterator<Item = &Value> {
        let savepoint = self.savepoint().map(|(_, savepoint)| &savepoint.state);
        self.actor.iter().flat_map(|actor| &actor.checkpoint).chain(savepoint)
    }

    pub fn has_retained_log(&self) -> bool {
        self.retained_log().is_some()
    }

    /// Whether only a machine that its images fit can bring it back.
    pub fn rests_on_images(&self) -> bool {
        self.is_captured() && self.retained_log().is_none_or(|retained_log| retained_log.is_image)
    }

    pub(super) fn held_by_retained_log(&self) -> impl Iterator<Item = ObjectId> {
        self.retained_log().into_iter().flat_map(|retained_log| retained_log.holds.iter().copied())
    }

    /// Returns the holds that are no longer needed.
    pub(super) fn put_aside(&mut self, cut: Cut) -> Vec<ObjectId> {
        let mut freed = cut.holds();
        if let Some(retained_log) = self.extension.as_mut().and_then(|extension| extension.retained_log.as_mut()) {
            retained_log.cuts.push(Kept::new(cut));
            retained_log.holds.extend(freed.extract_if(.., |id| !id.is_actor()));
        }
        freed
    }
}

impl Tables {
    /// Whether the work item's retained log keeps no more than this alive, and no actor, beyond what its checkpoints do
    /// anyway.
    pub fn is_retained_log_within(&self, id: TaskId, limit_bytes: u64) -> bool {
        let Some((work_item, retained_log)) =
            self.work_item(id).and_then(|work_item| Some((work_item, work_item.retained_log()?)))
        else {
            return true;
        };
        let current = work_item.actor.as_ref().and_then(|actor| actor.checkpoint.as_ref()?.blob()).map(|blob| blob.id);
        let older = retained_log.checkpoint.iter().filter(|old| old.blob().is_none_or(|blob| Some(blob.id) != current));
        let own_bytes = retained_log.cuts.iter().map(Kept::size_bytes).chain(older.map(size_of)).sum();
        let room_bytes = limit_bytes.checked_sub(own_bytes);
        let handles = room_bytes.and_then(|room| self.weigh(work_item, retained_log.holds.iter().copied(), room));
        handles.is_some_and(|handles| handles.is_empty())
    }

    /// What a checkpoint before step `end` would free. It is heavy if that is more than this.
    pub fn backlog(&self, id: TaskId, end: u64, limit_bytes: u64) -> Backlog {
        let weigh = |work_item: &WorkItem| {
            let finished = (work_item.indices().start..end).chain([StepId::background(id).index]);
            let steps = finished.filter_map(|index| work_item.step(index));
            let turns = work_item.background().into_iter().flat_map(|it| &it.turns).map(|piece| piece.len() as u64);
            let own = steps.clone().map(|step| STEP_BYTES + (step.spec.args.len() + step.inputs.len()) as u64);
            let room_bytes = own.chain(turns).try_fold(limit_bytes, u64::checked_sub)?;
            let mut handles = self.weigh(work_item, steps.flat_map(Step::holds), room_bytes)?;
            handles.extend(work_item.states().flat_map(Value::holds).filter(|held| held.is_actor()));
            Some(handles)
        };
        let handles = self.work_item(id).and_then(weigh);
        let others = handles.iter().flatten().copied().filter(|held| held.is_actor() && *held != id.actor().object());
        Backlog { is_heavy: handles.is_none(), is_leaving: false, handles: others.collect() }
    }

    /// The actors that these holds keep alive and the work item's checkpoints do not, unless the values outgrow the
    /// room. A value that is not here yet is listed too, since it may turn out to have a handle in it.
    fn weigh(
        &self,
        work_item: &WorkItem,
        holds: impl Iterator<Item = ObjectId>,
        mut room_bytes: u64,
    ) -> Option<Vec<ObjectId>> {
        let mut seen: Set<_> = work_item.states().flat_map(Value::holds).collect();
        let (mut holds, mut inner, mut handles) = (holds, Vec::new(), Vec::new());
        while let Some(held) = inner.pop().or_else(|| holds.next()) {
            let size_bytes = match self.objects.value(held) {
                _ if !seen.insert(held) => 0,
                Some((value, _)) => {
                    inner.extend(&value.refs);
                    size_of(value)
                }
                None => {
                    handles.extend((held.is_actor() || self.objects.is_pending(held)).then_some(held));
                    if self.objects.is_unasked(held) { UNKNOWN_BYTES } else { 0 }
                }
            };
            room_bytes = room_bytes.checked_sub(HOLD_BYTES + size_bytes)?;
        }
        Some(handles)
    }
}

fn size_of(value: &Value) -> u64 {
    value.blob().map_or(value.inline_bytes() as u64, |blob| blob.size_bytes)
}

/// Comes before a cut. A work item that has no retained log begins one, unless a savepoint has left it nowhere to
/// begin.
pub(super) fn begin(tables: &mut Tables, id: TaskId) {
    let work_item = tables.work_items.named(id);
    if work_item.has_retained_log() || work_item.savepoint().is_some() {
        return;
    }
    let (checkpoint, is_image) =
        work_item.actor.as_ref().map_or((None, false), |it| (it.checkpoint.clone(), it.is_image));
    let holds: Vec<_> = checkpoint.iter().flat_map(Value::holds).filter(|id| !id.is_actor()).collect();
    tables.objects.hold_all(holds.iter().copied());
    work_item.extension.get_or_insert_default().retained_log =
        Some(RetainedLog { checkpoint, is_image, cuts: Vec::new(), holds }.into());
}

pub(super) fn give_up(tables: &mut Tables, id: TaskId) {
    if let Some(retained_log) =
        tables.work_items.named(id).extension.as_mut().and_then(|extension| extension.retained_log.take())
    {
        tables.objects.release_gradually(retained_log.holds, tables.release_ration());
    }
}

/// The work item is as if it had had no checkpoint or savepoint since its retained log began, and any node may try it
/// again.
pub(super) fn fall_back(d: &mut Delivery, id: TaskId) {
    let work_item = d.tables.work_items.named(id);
    let before: Vec<_> = work_item.holds().collect();
    let extension = work_item.extension.get_or_insert_default();
    let RetainedLog { checkpoint, is_image, cuts, .. } =
        *extension.retained_log.take().expect("it has one to fall back on");
    extension.savepoints.clear();
    for cut in cuts.into_iter().rev().map(Bytes::from) {
        match codec::decode(&cut).expect("it was encoded as a cut") {
            Cut::Steps(steps) => work_item.prepend(steps),
            Cut::Front { index, front } => work_item.step_mut(index).rejoin(front),
            Cut::Turns(turns) => drop(work_item.background_mut().turns.splice(..0, turns)),
        }
    }
    if let Some(actor) = &mut work_item.actor {
        (actor.checkpoint, actor.is_image) = (checkpoint, is_image);
    }
    if let Kind::Task(demand) | Kind::Actor(demand, _) = &mut work_item.spec_mut().kind {
        demand.constraints = Conditions { unfit: Vec::new(), ..Conditions::clone(&demand.constraints) }.into();
    }
    work_item.crashes = 0;
    d.tables.objects.hold_all(work_item.holds());
    d.tables.objects.release_gradually(before, d.tables.release_ration());
    d.effects.push(Effect::Stopped(id));
}
