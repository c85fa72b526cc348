//! A shard's jobs by ID. Beyond a limit, tasks that have yet to run are kept encoded, in a sixth of the memory.
//!
//! Whether a job is on that *shelf* has no meaning, and may differ between two replays of one log.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Mutex, OnceLock};

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, CallerId, GroupId, Lsn, Map, TaskId, codec};

use super::actor::Actor;
use super::job::Job;

/// A caller numbers its tasks in a row, so this many neighbours share one key.
const ROW_LENGTH: u64 = 64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Jobs {
    open: Map<TaskId, Job>,
    shelf: Map<TaskId, Vec<Shelved>>,
    shelved: usize,
    /// `None` for no limit.
    #[serde(skip)]
    max_open: Option<usize>,
    /// The shelved jobs that have been decoded to be read, oldest first.
    #[serde(skip)]
    read: Mutex<VecDeque<TaskId>>,
    /// The jobs in placement groups, from when they are first asked for.
    #[serde(skip)]
    seated: OnceLock<BTreeSet<(GroupId, Option<TaskId>)>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Shelved {
    column: u8,
    #[serde(with = "serde_bytes")]
    bytes: Box<[u8]>,
    /// The encoding leaves this out.
    #[serde(skip)]
    rests_on: Lsn,
    #[serde(skip)]
    decoded: OnceLock<Box<Job>>,
}

fn row_and_column(id: TaskId) -> (TaskId, u8) {
    let column = id.position % ROW_LENGTH;
    (TaskId { position: id.position - column, ..id }, column as u8)
}

impl Shelved {
    fn decode(&self) -> Job {
        let mut job: Job = codec::decode(&self.bytes).expect("it was encoded as a job");
        job.step_mut(0).rests_on = self.rests_on;
        job
    }
}

impl Jobs {
    pub fn shelve_beyond(&mut self, max_open: usize) {
        self.max_open = Some(max_open);
    }

    pub fn len(&self) -> usize {
        self.open.len() + self.shelved
    }

    pub fn contains_key(&self, id: &TaskId) -> bool {
        self.open.contains_key(id) || self.find(*id).is_some()
    }

    pub fn get(&self, id: &TaskId) -> Option<&Job> {
        self.open.get(id).or_else(|| {
            let shelved = self.find(*id)?;
            Some(shelved.decoded.get_or_init(|| {
                self.read.lock().expect("nothing panics under it").push_back(*id);
                shelved.decode().into()
            }))
        })
    }

    pub fn get_mut(&mut self, id: &TaskId) -> Option<&mut Job> {
        if let Some(job) = self.take_down(*id) {
            self.open.insert(*id, job);
        }
        self.open.get_mut(id)
    }

    /// For a job that a record names: whoever wrote the record had the job in these same tables.
    pub fn named(&mut self, id: TaskId) -> &mut Job {
        self.get_mut(&id).expect("a record names only jobs that are here")
    }

    /// Living or dead.
    pub fn actor(&self, id: ActorId) -> Option<&Actor> {
        self.get(&id.task)?.actor.as_deref()
    }

    pub fn insert(&mut self, id: TaskId, job: Job) {
        if let Some((seated, group)) = self.seated.get_mut().zip(job.spec().group()) {
            seated.insert((group, Some(id)));
        }
        let is_crowded = self.max_open.is_some_and(|max_open| self.open.len() >= max_open);
        let is_shelved = self.find(id).is_some();
        let is_here = if is_crowded && job.is_untouched_task() && job.spec().group().is_none() {
            self.shelve(id, job);
            self.open.contains_key(&id)
        } else {
            self.open.insert(id, job).is_some()
        };
        assert!(!is_here && !is_shelved, "a job is in one place at a time");
    }

    pub fn remove(&mut self, id: &TaskId) -> Option<Job> {
        let job = self.open.remove(id).or_else(|| self.take_down(*id))?;
        if let Some((seated, group)) = self.seated.get_mut().zip(job.spec().group()) {
            seated.remove(&(group, Some(*id)));
        }
        Some(job)
    }

    /// In order.
    pub fn in_group(&self, group: GroupId) -> impl Iterator<Item = (TaskId, &Job)> {
        let list = || self.open.iter().filter_map(|(id, job)| Some((job.spec().group()?, Some(*id)))).collect();
        let members = self.seated.get_or_init(list).range((group, None)..).take_while(move |(it, _)| *it == group);
        members.filter_map(|(_, id)| id.map(|id| (id, &self.open[&id])))
    }

    /// Every actor, and every task that has left a trace or is in a placement group, among others.
    /// In no particular order.
    pub fn open(&self) -> impl Iterator<Item = (&TaskId, &Job)> {
        self.open.iter()
    }

    pub fn open_mut(&mut self) -> impl Iterator<Item = (&TaskId, &mut Job)> {
        self.open.iter_mut()
    }

    /// The rest.
    pub fn shelved(&self) -> impl Iterator<Item = TaskId> {
        self.shelf.iter().flat_map(|(row, jobs)| {
            jobs.iter().map(|job| TaskId { position: row.position + u64::from(job.column), ..*row })
        })
    }

    /// Up to `limit` shelved jobs from all over the shelf, each with how many it stands for.
    pub fn sample_shelf(&self, limit: usize) -> impl Iterator<Item = (Job, f64)> {
        let rows: Vec<_> = self.shelf.values().step_by(self.shelf.len().div_ceil(limit).max(1)).collect();
        let scale = self.shelved as f64 / rows.iter().map(|row| row.len()).sum::<usize>() as f64;
        // Another column of each, so as not to fall into step with a loop that submits several functions in turn.
        let picks = rows.into_iter().enumerate().filter(|(_, row)| !row.is_empty());
        picks.map(move |(index, row)| (row[index % row.len()].decode(), row.len() as f64 * scale))
    }

    /// The shelved jobs of one driver. A row has one caller, so its first job is taken to speak for the rest.
    pub fn shelved_of(&self, driver: CallerId) -> impl Iterator<Item = Job> {
        let is_wanted = move |job: &Job| job.spec().driver == driver;
        let rows = self.shelf.values().filter(move |row| row.first().is_some_and(|job| is_wanted(&job.decode())));
        rows.flatten().map(Shelved::decode).filter(is_wanted)
    }

    /// Visits them all, in no particular order, and keeps none decoded.
    pub fn for_each(&self, mut visit: impl FnMut(TaskId, &Job)) {
        self.open.iter().for_each(|(id, job)| visit(*id, job));
        self.shelved().for_each(|id| visit(id, &self.find(id).expect("it is shelved").decode()));
    }

    /// Forgets the decoded form of all but the jobs that were read last.
    pub fn tidy(&mut self) {
        let (read, kept) = (self.read.get_mut().expect("nothing panics under it"), self.max_open.unwrap_or_default());
        for (row, column) in read.drain(..read.len().saturating_sub(kept)).map(row_and_column) {
            let job = self.shelf.get_mut(&row).and_then(|jobs| jobs.iter_mut().find(|job| job.column == column));
            drop(job.and_then(|job| job.decoded.take()));
        }
    }

    fn find(&self, id: TaskId) -> Option<&Shelved> {
        let (row, column) = row_and_column(id);
        self.shelf.get(&row)?.iter().find(|job| job.column == column)
    }

    fn shelve(&mut self, id: TaskId, job: Job) {
        let (row, column) = row_and_column(id);
        let (bytes, rests_on) = (codec::encode(&job)[..].into(), job.step(0).expect("a task has a step").rests_on);
        // It is about to be read, for the sake of placing it.
        let decoded = OnceLock::from(Box::new(job));
        self.shelf.entry(row).or_default().push(Shelved { column, bytes, rests_on, decoded });
        self.read.get_mut().expect("nothing panics under it").push_back(id);
        self.shelved += 1;
    }

    fn take_down(&mut self, id: TaskId) -> Option<Job> {
        let (row, column) = row_and_column(id);
        let jobs = self.shelf.get_mut(&row)?;
        let mut job = jobs.swap_remove(jobs.iter().position(|job| job.column == column)?);
        if jobs.is_empty() {
            self.shelf.remove(&row);
        }
        self.shelved -= 1;
        Some(job.decoded.take().map_or_else(|| job.decode(), |decoded| *decoded))
    }
}
