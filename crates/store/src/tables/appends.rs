//! The appends that a node makes for its workers, from when they are asked for until their file is synced.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::Epoch;
use upwell_protocol::appends::FileId;

use super::{StepId, Tables};

const ANCHOR_BYTES: usize = 64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Appends {
    pub files: BTreeMap<FileId, AppendedFile>,
    /// A number is written under at most once, so an append that is to be tried again is given a new one.
    next_number: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AppendedFile {
    pub path: Bytes,
    /// Of its marks.
    pub name: u64,
    /// That of the only primary that may have written any of these appends.
    pub epoch: Epoch,
    /// The end of the last that was synced. If that has gone, the cause is no power cut.
    pub anchor: Option<Placed>,
    pub placed: VecDeque<Placed>,
    /// They follow those.
    pub unplaced: VecDeque<Unplaced>,
    /// Of both kinds.
    pub size_bytes: u64,
}

/// It has been written, and may not be on the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placed {
    pub number: u64,
    pub position: u64,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unplaced {
    pub number: u64,
    pub bytes: Bytes,
    pub duty: Duty,
}

/// What becomes of an append that cannot be written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// These inputs tell its step to make it.
    GiveBack(StepId, Bytes),
    Keep,
    /// It has been given back. Its bytes only help to find others that may have been written with it.
    None,
    /// It is given back only if the file is out of reach, and its step has not ended.
    Defer(StepId, Bytes),
    /// It is kept, and this step takes it for made.
    Late(StepId),
}

impl Duty {
    /// For one that can no longer be given back.
    fn kept(&self) -> Duty {
        match self {
            Duty::GiveBack(step, _) | Duty::Defer(step, _) | Duty::Late(step) => Duty::Late(*step),
            Duty::Keep | Duty::None => Duty::Keep,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AppendRecord {
    /// Of a file that is listed, only the path changes.
    Open {
        path: Bytes,
        name: u64,
        epoch: Epoch,
    },
    Add {
        bytes: Bytes,
        duty: Duty,
    },
    /// This one's worker has gone, and the step's next attempt will take it for made.
    Keep(u64),
    /// So many of the bytes that are unplaced have been written there.
    Place {
        position: u64,
        size_bytes: u64,
    },
    /// None of those that are unplaced is in the file, and for now none can be written.
    Fail,
    /// This primary cannot reach the file, and so cannot tell whether they are in it.
    Strand,
    /// This primary has looked for each, the placed ones first. It is to write those that have no position, and
    /// their steps will take them for made.
    Settle {
        epoch: Epoch,
        positions: Vec<Option<u64>>,
    },
    /// Those that are placed, up to this number, are on the disk.
    Sync(u64),
    Close,
}

impl AppendedFile {
    pub fn is_empty(&self) -> bool {
        self.placed.is_empty() && self.unplaced.is_empty()
    }

    fn place(&mut self, mut position: u64, size_bytes: u64) {
        let end = position + size_bytes;
        while let Some(first) = self.unplaced.front_mut().filter(|_| position < end) {
            let bytes = first.bytes.split_to(first.bytes.len().min((end - position) as usize));
            let placed = Placed { number: first.number, position, bytes };
            position += placed.bytes.len() as u64;
            self.placed.push_back(placed);
            self.unplaced.pop_front_if(|it| it.bytes.is_empty());
        }
    }

    /// The latest come first, since the inputs of each replace those of later ones.
    fn give_back(&mut self, may_give: impl Fn(StepId) -> bool) -> Vec<(StepId, Bytes)> {
        let take = |it: &mut Unplaced| {
            let (duty, given) = match it.duty.clone() {
                Duty::GiveBack(step, inputs) => (Duty::None, Some((step, inputs))),
                Duty::Defer(step, inputs) if may_give(step) => (Duty::None, Some((step, inputs))),
                Duty::Defer(..) | Duty::Late(_) | Duty::Keep => (it.duty.kept(), None),
                Duty::None => (Duty::None, None),
            };
            it.duty = duty;
            given
        };
        self.unplaced.iter_mut().rev().filter_map(take).collect()
    }

    fn settle(&mut self, positions: Vec<Option<u64>>) {
        let placed = self.placed.drain(..).map(|it| Unplaced { number: it.number, bytes: it.bytes, duty: Duty::Keep });
        let all: Vec<_> = placed.chain(self.unplaced.drain(..)).collect();
        for (it, position) in all.into_iter().zip(positions) {
            match position {
                Some(position) => self.placed.push_back(Placed { number: it.number, position, bytes: it.bytes }),
                None if it.duty == Duty::None => {}
                None => self.unplaced.push_back(Unplaced { duty: it.duty.kept(), ..it }),
            }
        }
    }

    fn renumber(&mut self, next_number: &mut u64) {
        self.unplaced.retain(|it| it.duty != Duty::None);
        for it in &mut self.unplaced {
            it.number = std::mem::replace(next_number, *next_number + 1);
        }
        let placed = self.placed.iter().map(|it| &it.bytes);
        self.size_bytes = placed.chain(self.unplaced.iter().map(|it| &it.bytes)).map(|it| it.len() as u64).sum();
    }

    fn sync(&mut self, last: u64) {
        while let Some(Placed { number, position, bytes }) = self.placed.pop_front_if(|it| it.number <= last) {
            let start = bytes.len().saturating_sub(ANCHOR_BYTES);
            self.size_bytes -= bytes.len() as u64;
            self.anchor = Some(Placed { number, position: position + start as u64, bytes: bytes.slice(start..) });
        }
    }
}

pub(super) fn apply(tables: &mut Tables, id: FileId, record: AppendRecord) {
    let Appends { files, next_number } = &mut tables.appends;
    if let AppendRecord::Open { name, epoch, .. } = record {
        let (path, anchor, placed, unplaced, size_bytes) = Default::default();
        files.entry(id).or_insert(AppendedFile { path, name, epoch, anchor, placed, unplaced, size_bytes });
    }
    let (file, mut given_back) = (files.get_mut(&id).expect("the file has been opened"), Vec::new());
    match record {
        AppendRecord::Open { path, .. } => file.path = path,
        AppendRecord::Add { bytes, duty } => {
            file.size_bytes += bytes.len() as u64;
            file.unplaced.push_back(Unplaced { number: std::mem::replace(next_number, *next_number + 1), bytes, duty });
        }
        AppendRecord::Keep(number) => {
            file.unplaced.iter_mut().filter(|it| it.number == number).for_each(|it| it.duty = it.duty.kept())
        }
        AppendRecord::Place { position, size_bytes } => file.place(position, size_bytes),
        AppendRecord::Fail => {
            given_back = file.give_back(|_| false);
            file.renumber(next_number);
        }
        AppendRecord::Strand => {
            let is_open =
                |step: StepId| tables.work_items.get(&step.work_item).is_some_and(|it| it.is_open(step.index));
            given_back = file.give_back(is_open);
        }
        AppendRecord::Settle { epoch, positions } => {
            file.epoch = epoch;
            file.settle(positions);
            file.renumber(next_number);
        }
        AppendRecord::Sync(last) => file.sync(last),
        AppendRecord::Close => _ = files.remove(&id),
    }
    for (step, inputs) in given_back {
        if let Some(work_item) = tables.work_items.get_mut(&step.work_item).filter(|it| it.is_open(step.index)) {
            work_item.step_mut(step.index).add_inputs(&inputs, true);
        }
    }
}
