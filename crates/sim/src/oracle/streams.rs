//! What each run of each generator yielded, and what its readers have been given.

use std::collections::BTreeMap;

use upwell_protocol::{Map, TaskId};

use super::{Promise, Violation};
use crate::workload::Datum;

#[derive(Default)]
pub struct Streams(Map<TaskId, Stream>);

#[derive(Default)]
struct Stream {
    /// Every beginning of every run.
    runs: Vec<Vec<Datum>>,
    read: BTreeMap<u32, Datum>,
}

impl Streams {
    pub fn yielded(&mut self, task: TaskId, so_far: &[Datum]) {
        self.0.entry(task).or_default().runs.push(so_far.to_vec());
    }

    pub fn forget_readings(&mut self) {
        self.0.values_mut().for_each(|stream| stream.read.clear());
    }

    pub fn was_yielded(&self, task: TaskId, index: u32, item: &Datum) -> Result<(), Violation> {
        let mut runs = self.0.get(&task).into_iter().flat_map(|stream| &stream.runs);
        match runs.any(|run| run.get(index as usize) == Some(item)) {
            true => Ok(()),
            false => Promise::OneValue.broken(format!("no run of {task:?} yielded {item:?} as item {index}")),
        }
    }

    /// All that is read of a stream must have come from one run.
    pub fn read(&mut self, task: TaskId, index: u32, item: &Datum) -> Result<(), Violation> {
        let Stream { runs, read } = self.0.entry(task).or_default();
        read.insert(index, item.clone());
        match runs.iter().any(|run| read.iter().all(|(index, item)| run.get(*index as usize) == Some(item))) {
            true => Ok(()),
            false => Promise::OneValue.broken(format!("no one run of {task:?} yielded {read:?}")),
        }
    }
}
