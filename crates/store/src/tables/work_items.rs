//! A shard's work items by ID. Beyond a limit, tasks that have yet to run are kept encoded, in a sixth of the memory.
//!
//! Whether a work item is on that *encoded queue* has no meaning, and may differ between two replays of one log.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Mutex, OnceLock};

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, CallerId, GroupId, Lsn, Map, TaskId, codec};

use super::actor::Actor;
use super::work_item::WorkItem;

/// A caller numbers its tasks in a row, so this many neighbours share one key.
const ROW_LENGTH: u64 = 64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct WorkItems {
    open: Map<TaskId, WorkItem>,
    #[serde(rename = "shelf")]
    encoded_queue: Map<TaskId, Vec<Encoded>>,
    #[serde(rename = "shelved")]
    encoded: usize,
    /// `None` for no limit.
    #[serde(skip)]
    max_open: Option<usize>,
    /// The encoded work items that have been decoded to be read, oldest first.
    #[serde(skip)]
    read: Mutex<VecDeque<TaskId>>,
    /// The work items in placement groups, from when they are first asked for.
    #[serde(skip)]
    seated: OnceLock<BTreeSet<(GroupId, Option<TaskId>)>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Encoded {
    column: u8,
    #[serde(with = "serde_bytes")]
    bytes: Box<[u8]>,
    /// The encoding leaves this out.
    #[serde(skip)]
    rests_on: Lsn,
    #[serde(skip)]
    decoded: OnceLock<Box<WorkItem>>,
}

fn row_and_column(id: TaskId) -> (TaskId, u8) {
    let column = id.position % ROW_LENGTH;
    (TaskId { position: id.position - column, ..id }, column as u8)
}

impl Encoded {
    fn decode(&self) -> WorkItem {
        let mut work_item: WorkItem = codec::decode(&self.bytes).expect("it was encoded as a job");
        work_item.step_mut(0).rests_on = self.rests_on;
        work_item
    }
}

impl WorkItems {
    pub fn encode_beyond(&mut self, max_open: usize) {
        self.max_open = Some(max_open);
    }

    pub fn len(&self) -> usize {
        self.open.len() + self.encoded
    }

    pub fn contains_key(&self, id: &TaskId) -> bool {
        self.open.contains_key(id) || self.find(*id).is_some()
    }

    pub fn get(&self, id: &TaskId) -> Option<&WorkItem> {
        self.open.get(id).or_else(|| {
            let encoded = self.find(*id)?;
            Some(encoded.decoded.get_or_init(|| {
                self.read.lock().expect("nothing panics under it").push_back(*id);
                encoded.decode().into()
            }))
        })
    }

    pub fn get_mut(&mut self, id: &TaskId) -> Option<&mut WorkItem> {
        if let Some(work_item) = self.take_down(*id) {
            self.open.insert(*id, work_item);
        }
        self.open.get_mut(id)
    }

    /// For a work item that a record names: whoever wrote the record had the work item in these same tables.
    pub fn named(&mut self, id: TaskId) -> &mut WorkItem {
        self.get_mut(&id).expect("a record names only jobs that are here")
    }

    /// Living or dead.
    pub fn actor(&self, id: ActorId) -> Option<&Actor> {
        self.get(&id.task)?.actor.as_deref()
    }

    pub fn insert(&mut self, id: TaskId, work_item: WorkItem) {
        if let Some((seated, group)) = self.seated.get_mut().zip(work_item.spec().group()) {
            seated.insert((group, Some(id)));
        }
        let is_crowded = self.max_open.is_some_and(|max_open| self.open.len() >= max_open);
        let is_encoded = self.find(id).is_some();
        let is_here = if is_crowded && work_item.is_untouched_task() && work_item.spec().group().is_none() {
            self.encode(id, work_item);
            self.open.contains_key(&id)
        } else {
            self.open.insert(id, work_item).is_some()
        };
        assert!(!is_here && !is_encoded, "a job is in one place at a time");
    }

    pub fn remove(&mut self, id: &TaskId) -> Option<WorkItem> {
        let work_item = self.open.remove(id).or_else(|| self.take_down(*id))?;
        if let Some((seated, group)) = self.seated.get_mut().zip(work_item.spec().group()) {
            seated.remove(&(group, Some(*id)));
        }
        Some(work_item)
    }

    /// In order.
    pub fn in_group(&self, group: GroupId) -> impl Iterator<Item = (TaskId, &WorkItem)> {
        let list =
            || self.open.iter().filter_map(|(id, work_item)| Some((work_item.spec().group()?, Some(*id)))).collect();
        let members = self.seated.get_or_init(list).range((group, None)..).take_while(move |(it, _)| *it == group);
        members.filter_map(|(_, id)| id.map(|id| (id, &self.open[&id])))
    }

    /// Every actor, and every task that has left a trace or is in a placement group, among others.
    /// In no particular order.
    pub fn open(&self) -> impl Iterator<Item = (&TaskId, &WorkItem)> {
        self.open.iter()
    }

    pub fn open_mut(&mut self) -> impl Iterator<Item = (&TaskId, &mut WorkItem)> {
        self.open.iter_mut()
    }

    /// The rest.
    pub fn encoded(&self) -> impl Iterator<Item = TaskId> {
        self.encoded_queue.iter().flat_map(|(row, work_items)| {
            work_items.iter().map(|work_item| TaskId { position: row.position + u64::from(work_item.column), ..*row })
        })
    }

    /// Up to `limit` encoded work items from all over the encoded queue, each with how many it stands for.
    pub fn sample_encoded_queue(&self, limit: usize) -> impl Iterator<Item = (WorkItem, f64)> {
        let rows: Vec<_> =
            self.encoded_queue.values().step_by(self.encoded_queue.len().div_ceil(limit).max(1)).collect();
        let scale = self.encoded as f64 / rows.iter().map(|row| row.len()).sum::<usize>() as f64;
        // Another column of each, so as not to fall into step with a loop that submits several functions in turn.
        let picks = rows.into_iter().enumerate().filter(|(_, row)| !row.is_empty());
        picks.map(move |(index, row)| (row[index % row.len()].decode(), row.len() as f64 * scale))
    }

    /// The encoded work items of one driver. A row has one caller, so its first work item is taken to speak for the
    /// rest.
    pub fn encoded_of(&self, driver: CallerId) -> impl Iterator<Item = WorkItem> {
        let is_wanted = move |work_item: &WorkItem| work_item.spec().driver == driver;
        let rows = self
            .encoded_queue
            .values()
            .filter(move |row| row.first().is_some_and(|work_item| is_wanted(&work_item.decode())));
        rows.flatten().map(Encoded::decode).filter(is_wanted)
    }

    /// Visits them all, in no particular order, and keeps none decoded.
    pub fn for_each(&self, mut visit: impl FnMut(TaskId, &WorkItem)) {
        self.open.iter().for_each(|(id, work_item)| visit(*id, work_item));
        self.encoded().for_each(|id| visit(id, &self.find(id).expect("it is shelved").decode()));
    }

    /// Forgets the decoded form of all but the work items that were read last.
    pub fn tidy(&mut self) {
        let (read, kept) = (self.read.get_mut().expect("nothing panics under it"), self.max_open.unwrap_or_default());
        for (row, column) in read.drain(..read.len().saturating_sub(kept)).map(row_and_column) {
            let work_item = self
                .encoded_queue
                .get_mut(&row)
                .and_then(|work_items| work_items.iter_mut().find(|work_item| work_item.column == column));
            drop(work_item.and_then(|work_item| work_item.decoded.take()));
        }
    }

    fn find(&self, id: TaskId) -> Option<&Encoded> {
        let (row, column) = row_and_column(id);
        self.encoded_queue.get(&row)?.iter().find(|work_item| work_item.column == column)
    }

    fn encode(&mut self, id: TaskId, work_item: WorkItem) {
        let (row, column) = row_and_column(id);
        let (bytes, rests_on) =
            (codec::encode(&work_item)[..].into(), work_item.step(0).expect("a task has a step").rests_on);
        // It is about to be read, for the sake of placing it.
        let decoded = OnceLock::from(Box::new(work_item));
        self.encoded_queue.entry(row).or_default().push(Encoded { column, bytes, rests_on, decoded });
        self.read.get_mut().expect("nothing panics under it").push_back(id);
        self.encoded += 1;
    }

    fn take_down(&mut self, id: TaskId) -> Option<WorkItem> {
        let (row, column) = row_and_column(id);
        let work_items = self.encoded_queue.get_mut(&row)?;
        let mut work_item = work_items.swap_remove(work_items.iter().position(|work_item| work_item.column == column)?);
        if work_items.is_empty() {
            self.encoded_queue.remove(&row);
        }
        self.encoded -= 1;
        Some(work_item.decoded.take().map_or_else(|| work_item.decode(), |decoded| *decoded))
    }
}
