//! Results that come one by one, while their step is still running.
//!
//! The work item counts what it has yielded, so an item is sent once however often the step is run. The submission's
//! owner turns the items into a list of objects, which readers follow with ordinary gets and waits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::{
    BlobId, CallerId, Cancel, Digest, Failure, Fingerprint, Flow, ObjectId, Spec, TaskId, Value, Yield,
};

use super::delivery::Delivery;
use super::extension::Yielded;
use super::objects::{Marks, RecoverySource};
use super::record::ShardMessage;
use super::work_item::{StepId, WorkItem};
use super::{Tables, cancel};

/// A re-run that has more items than this to repeat is matched with them by position alone.
const MAX_RECENT_ITEMS: usize = 4096;

/// At the owner, until its end has come. It holds the link that is to be sealed next, and every receipt.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Stream {
    flow: Flow,
    delivered: u32,
    /// How many items the reader has taken.
    consumed: u32,
    /// What overtook an earlier item, because the work item moved.
    early: BTreeMap<u32, Piece>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Piece {
    Item(Value),
    /// With a failure if the stream is cut short and the submission's own result would not say so.
    End(Option<Failure>),
}

impl Piece {
    pub fn holds(&self) -> impl Iterator<Item = ObjectId> {
        let item = if let Piece::Item(value) = self { Some(value) } else { None };
        item.into_iter().flat_map(Value::holds)
    }
}

impl Stream {
    pub fn new(flow: Flow) -> Self {
        Stream { flow, delivered: 0, consumed: 0, early: BTreeMap::new() }
    }
}

#[derive(Default)]
struct Standing {
    count: u32,
    digest: Digest,
    is_broken: bool,
}

impl Standing {
    fn of(work_item: &WorkItem, step: u64) -> Self {
        let standing = |&Yielded { count, digest, is_broken, .. }: &Yielded| Standing { count, digest, is_broken };
        work_item
            .extension
            .as_ref()
            .and_then(|extension| extension.yielded.get(&step))
            .map(standing)
            .unwrap_or_default()
    }
}

impl WorkItem {
    /// So many of the step's last items, with their indices, or none if they are not all known.
    pub fn last_items(&self, step: u64, wanted: u32) -> Vec<(u32, Fingerprint)> {
        let Some(so_far) = self.extension.as_ref().and_then(|extension| extension.yielded.get(&step)) else {
            return Vec::new();
        };
        let Some(older) = so_far.recent.len().checked_sub(wanted as usize) else { return Vec::new() };
        (so_far.count - wanted..).zip(so_far.recent.iter().skip(older).copied()).collect()
    }
}

/// Whether recording this would do anything. Of the items that a re-run repeats, only the last is compared.
pub fn is_news(work_item: &WorkItem, step: u64, yielded: &Yield) -> bool {
    let so_far = Standing::of(work_item, step);
    let is_open = work_item.is_open(step) && !so_far.is_broken && work_item.unwinding(step).is_none();
    is_open
        && match yielded.item {
            None => yielded.index < so_far.count,
            Some(_) if Some(yielded.index) == so_far.count.checked_sub(1) => yielded.digest != so_far.digest,
            Some(_) => yielded.index == so_far.count,
        }
}

/// Passes on a new item, or ends a stream whose re-run has not repeated it.
pub(super) fn produce(d: &mut Delivery, id: StepId, Yield { index, item, digest, fingerprint }: Yield) {
    let work_item = d.tables.work_items.named(id.work_item);
    let spec = work_item.step(id.index).expect("a running step is in its job").spec.clone();
    let program = work_item.spec().program_ahead();
    let so_far = work_item.extension.get_or_insert_default().yielded.entry(id.index).or_default();
    match item.filter(|_| index == so_far.count) {
        Some(item) => {
            (so_far.count, so_far.digest) = (index + 1, digest);
            if so_far.recent.len() == MAX_RECENT_ITEMS {
                so_far.recent.pop_front();
            }
            so_far.recent.push_back(fingerprint);
            let blob = item.blob().map(|blob| blob.id);
            if let Some(blob) = blob {
                d.tables.objects.admit_blob(blob, || RecoverySource::Copied);
            }
            send(d, &spec, index, Piece::Item(item));
            d.tables.objects.attribute([spec.id.link(index), spec.id.item(index)], d.lsn, program);
            d.tables.objects.release_all(blob.map(BlobId::object));
        }
        None => {
            so_far.is_broken = true;
            let (count, failure) = (so_far.count, Failure::StreamDiverged { function: spec.label.clone() });
            send(d, &spec, count, Piece::End(Some(failure)));
            cancel::mark(d, id, Cancel { task: spec.id, force: false, recursive: false, serial: 0 });
        }
    }
}

/// The step is over, and so is its stream if it has one. A broken stream's end is sent again, since the work item may
/// have moved, and its failure would then overtake the first and end the stream as if nothing were amiss.
pub(super) fn finish(d: &mut Delivery, id: StepId) {
    let Some(spec) = d.tables.step(id).map(|step| step.spec.clone()).filter(|spec| spec.stream().is_some()) else {
        return;
    };
    let Standing { count, is_broken, .. } = so_far(d.tables, id);
    let failure = is_broken.then(|| Failure::StreamDiverged { function: spec.label.clone() });
    send(d, &spec, count, Piece::End(failure));
    let program = d.tables.work_items.named(id.work_item).spec().program_ahead();
    d.tables.objects.attribute([spec.id.link(count)], d.lsn, program);
}

/// The step will not run to its end. Its failure ends its stream, unless that is broken.
pub(super) fn abandon(d: &mut Delivery, id: StepId) {
    if so_far(d.tables, id).is_broken {
        finish(d, id);
    }
}

fn so_far(tables: &Tables, id: StepId) -> Standing {
    tables.work_items.get(&id.work_item).map(|work_item| Standing::of(work_item, id.index)).unwrap_or_default()
}

fn send(d: &mut Delivery, spec: &Spec, index: u32, piece: Piece) {
    d.send(spec.id.owner(), ShardMessage::Yielded { task: spec.id, index, piece });
}

pub(super) fn receive(d: &mut Delivery, task: TaskId, index: u32, piece: Piece) {
    let Some(stream) = d.tables.streams.get_mut(&task) else { return };
    d.tables.objects.hold_all(piece.holds());
    stream.early.insert(index, piece);
    while let Some(stream) = d.tables.streams.get_mut(&task)
        && let Some(piece) = stream.early.remove(&stream.delivered)
    {
        match piece {
            Piece::Item(item) => append(d, task, item),
            Piece::End(failure) => end(d, task, failure),
        }
    }
    end_if_gap_is_lost(d, task);
}

/// Takes over the holds that `item` has.
fn append(d: &mut Delivery, task: TaskId, item: Value) {
    let (stream, objects) = (d.tables.streams.get_mut(&task).expect("it has not ended"), &mut d.tables.objects);
    let (index, marks, holds) = (stream.delivered, Marks::at(d.lsn), item.holds().collect::<Vec<_>>());
    stream.delivered += 1;
    let refs = vec![task.item(index), task.link(index + 1)];
    // Someone may have made up the ID of what was yet to come, and been told that it has expired.
    refs.iter().for_each(|id| objects.create_or_hold(*id));
    objects.seal(task.item(index), item, marks);
    objects.seal(task.link(index), Value { refs, ..Value::done() }, marks);
    objects.release_all(holds.into_iter().chain([task.item(index), task.link(index)]));
    if stream.flow == Flow::Paced {
        // A re-run may have asked for the receipt before its item came, and been told to go on.
        let receipt = task.receipt(index);
        objects.create_or_hold(receipt);
        if index < stream.consumed {
            objects.seal(receipt, Value::done(), marks);
        }
    }
}

/// The submission has failed. If its stream's own end is here, the items that it overtook are still to come.
pub(super) fn handle_failure(d: &mut Delivery, task: TaskId) {
    let has_end = |stream: &Stream| stream.early.values().any(|piece| matches!(piece, Piece::End(_)));
    if !d.tables.streams.get(&task).is_some_and(has_end) {
        end(d, task, None);
    }
}

/// Nothing that comes later is added.
pub(super) fn end(d: &mut Delivery, task: TaskId, failure: Option<Failure>) {
    consume(d, task, u32::MAX);
    let Some(Stream { flow, delivered, early, .. }) = d.tables.streams.remove(&task) else { return };
    let objects = &mut d.tables.objects;
    objects.seal(task.link(delivered), failure.map_or_else(Value::done, Value::from), Marks::at(d.lsn));
    let receipts = (0..delivered).filter(|_| flow == Flow::Paced).map(|index| task.receipt(index));
    objects.release_all(early.values().flat_map(Piece::holds).chain(receipts).chain([task.link(delivered)]));
}

/// The reader has taken `count` items. With `u32::MAX` the producer never waits for it again.
pub(super) fn consume(d: &mut Delivery, task: TaskId, count: u32) {
    let Some(stream) = d.tables.streams.get_mut(&task).filter(|stream| stream.flow == Flow::Paced) else { return };
    for index in stream.consumed..count.min(stream.delivered) {
        d.tables.objects.seal(task.receipt(index), Value::done(), Marks::at(d.lsn));
    }
    stream.consumed = stream.consumed.max(count);
}

/// A reader holds some link, and through it all that follow. Saved work goes on without one, however it went.
pub(super) fn stop_pacing_if_unread(d: &mut Delivery, task: TaskId) {
    if d.tables.streams.get(&task).is_some_and(|stream| d.tables.objects.holds_on(task.link(stream.delivered)) == 1) {
        consume(d, task, u32::MAX);
    }
}

/// A driver's saved work goes on without it.
pub(super) fn stop_pacing_for(d: &mut Delivery, driver: CallerId) {
    let own: Vec<_> = d.tables.streams.keys().copied().filter(|task| task.caller == driver).collect();
    own.into_iter().for_each(|task| consume(d, task, u32::MAX));
}

/// A stream cannot be passed on, so it has no reader once the task that made it has ended.
pub(super) fn stop_pacing_for_task(d: &mut Delivery, work_item: &WorkItem) {
    if work_item.hops > 0 || !d.tables.streams.is_empty() {
        for ObjectId { task, .. } in work_item.holds().filter(|id| *id == id.task.link(0)) {
            d.send(task.owner(), ShardMessage::Consumed { task, count: u32::MAX });
        }
    }
}

pub(super) fn handle_loss(d: &mut Delivery) {
    let all: Vec<_> = d.tables.streams.keys().copied().collect();
    all.into_iter().for_each(|task| end_if_gap_is_lost(d, task));
}

/// Nothing says which shard a missing item was to come from, so once any is lost it may never come.
fn end_if_gap_is_lost(d: &mut Delivery, task: TaskId) {
    if d.tables.shard_outbox.has_losses() && d.tables.streams.get(&task).is_some_and(|stream| !stream.early.is_empty())
    {
        end(d, task, Some(Failure::Lost));
    }
}
