//! Checkpoints that are written while their workers go on: savepoints, and images of actors' processes.
//!
//! Only a worker knows what these cost it, so it chooses their moments. The node notes how far the history had got at
//! that moment, copies the bytes under the flow control for checkpoints, and only then cuts the history there.

use upwell_protocol::session::{Capture, Reply};
use upwell_protocol::{Map, Need, Purpose, SessionId, Time, Value};
use upwell_store::tables::{By, Extent, Job, Prefix, Progress, Record, StepId};

use crate::context::Context;
use crate::shard::log::{Ledger, Waiter};
use crate::shard::upkeep::Keeper;

/// By worker.
#[derive(Default)]
pub(crate) struct Drafts(Map<SessionId, Draft>);

struct Draft {
    point: Point,
    /// Once its worker has written it, with the lease that is to hold its base.
    written: Option<(Capture, By)>,
}

/// Where in its job a checkpoint was taken.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub step: StepId,
    /// `None` if it was before the step began.
    pub covered: Option<Prefix>,
    pub background: Extent,
    pub at: Time,
}

impl Point {
    /// Another checkpoint may have overtaken it, or its step may be over for good.
    fn is_in(&self, job: &Job) -> bool {
        match self.covered {
            Some(_) => job.step(self.step.index).is_some_and(|step| step.progress != Progress::Skipped),
            None => {
                let is_overtaken = job.savepoint().is_some_and(|(index, _)| index >= self.step.index);
                job.indices().start <= self.step.index && !is_overtaken
            }
        }
    }
}

impl Drafts {
    /// Without a `point`, the worker has chosen a moment at which it could not be resumed.
    pub fn begin(&mut self, worker: SessionId, point: Option<Point>) {
        if let Some(point) = point {
            self.0.entry(worker).or_insert(Draft { point, written: None });
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn is_under_way(&self, worker: SessionId) -> bool {
        self.0.contains_key(&worker)
    }

    /// Call [`Drafts::advance`] next.
    pub fn end(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        keeper: &mut Keeper,
        (worker, lease): (SessionId, By),
        capture: Option<Capture>,
    ) {
        let draft = self.0.get_mut(&worker);
        if draft.as_ref().is_some_and(|draft| draft.written.is_some()) {
            return let_go(ledger, keeper, capture);
        }
        match (draft, capture) {
            (Some(draft), Some(capture)) if has_room(cx, ledger, &capture) => draft.written = Some((capture, lease)),
            (_, capture) => {
                let_go(ledger, keeper, capture);
                self.0.remove(&worker);
                cx.reply(worker, Reply::Checkpointed { is_kept: false });
            }
        }
    }

    /// Cuts the history once the worker's checkpoint is copied, and then returns where.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        keeper: &mut Keeper,
        worker: SessionId,
        purpose: Purpose,
    ) -> Option<Point> {
        let Draft { point, written: Some((capture, lease)) } = self.0.get(&worker)? else { return None };
        let (point, tables) = (*point, ledger.tables());
        let is_base_new = capture.base.iter().all(|(id, _)| !tables.objects().contains(id.result(0)));
        let is_kept = is_base_new && tables.job(point.step.job).is_some_and(|job| point.is_in(job));
        if is_kept {
            let uncopied = capture.values().filter(|it| !keeper.secure(cx, ledger, Waiter::Draft(worker), it, purpose));
            if uncopied.count() > 0 {
                return None;
            }
            if let Some((id, value)) = capture.base.clone() {
                ledger.commit(cx, Record::Put { by: *lease, id, value, program: None, is_arguments: false });
            }
            let (step, state) = (point.step, capture.state.clone());
            let record = match point.covered {
                Some(covered) => Record::Savepoint { step, covered, state },
                None => Record::Checkpoint { step, background: point.background, state, is_image: true },
            };
            ledger.commit(cx, record);
            if capture.is_unrepeatable {
                ledger.commit(cx, Record::DropFallback(step.job));
            }
        }
        self.drop(ledger, keeper, worker);
        cx.reply(worker, Reply::Checkpointed { is_kept });
        is_kept.then_some(point)
    }

    /// Gives up one that is being copied, to make room. Returns its worker.
    pub fn give_up_one(&mut self, cx: &mut Context, ledger: &mut Ledger, keeper: &mut Keeper) -> Option<SessionId> {
        let copying = self.0.iter().filter(|(_, draft)| draft.written.is_some());
        let worker = copying.map(|(worker, _)| *worker).min()?;
        self.drop(ledger, keeper, worker);
        cx.reply(worker, Reply::Checkpointed { is_kept: false });
        Some(worker)
    }

    pub fn drop(&mut self, ledger: &mut Ledger, keeper: &mut Keeper, worker: SessionId) {
        let_go(ledger, keeper, self.0.remove(&worker).and_then(|draft| draft.written).map(|(capture, _)| capture));
    }
}

fn let_go(ledger: &mut Ledger, keeper: &mut Keeper, capture: Option<Capture>) {
    let blobs = capture.iter().flat_map(Capture::values).filter_map(Value::blob);
    blobs.for_each(|blob| keeper.let_go(ledger, blob.id));
}

/// Whether its blobs are here, and would fit on every copy. Its worker warns if they keep being turned away.
fn has_room(cx: &Context, ledger: &Ledger, capture: &Capture) -> bool {
    let blobs = || capture.values().filter_map(Value::blob);
    let size_bytes = blobs().map(|blob| blob.size_bytes).sum();
    let fits = cx.disks.shortage(cx.view, ledger.shard, size_bytes, Need::Upkeep).is_none();
    fits && blobs().all(|blob| cx.blobs.is_present(blob.id))
}
