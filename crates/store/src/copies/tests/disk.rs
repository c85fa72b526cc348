//! A disk that keeps no more than it must.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use upwell_protocol::{BlobId, DiskOp, Files};

use super::Dice;

#[derive(Clone, Default)]
pub struct Disk {
    pub files: BTreeMap<String, Vec<u8>>,
    pub blobs: BTreeSet<BlobId>,
    pub unsynced: VecDeque<DiskOp>,
}

impl Disk {
    /// Makes everything up to the ticket last.
    pub fn sync(&mut self, ticket: u64) {
        let count = self.unsynced.iter().position(|op| *op == DiskOp::Sync { ticket }).map_or(0, |at| at + 1);
        for op in self.unsynced.drain(..count).collect::<Vec<_>>() {
            self.apply(op);
        }
    }

    pub fn lose_power(&mut self, dice: &mut Dice) {
        for op in std::mem::take(&mut self.unsynced) {
            match (dice.below(4), op) {
                (0, DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes }) => {
                    self.apply(DiskOp::Append { file, bytes: bytes.slice(..dice.index(bytes.len())) });
                }
                (1, DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes }) if dice.percent(70) => {
                    self.apply(DiskOp::Append { file, bytes: vec![0; bytes.len()].into() });
                }
                (0 | 1, _) => {}
                (_, op) => self.apply(op),
            }
        }
        if let Some(last) = self.files.values_mut().next_back() {
            last.resize(last.len() + dice.index(100), 0);
        }
    }

    pub fn flip_a_bit(&mut self, dice: &mut Dice) {
        let at = dice.index(self.bytes().max(1));
        if let Some(byte) = self.files.values_mut().flatten().nth(at) {
            *byte ^= 1 << dice.below(8);
        }
    }

    /// In two words, which is more than a frame can repair.
    pub fn flip_bits(&mut self, dice: &mut Dice) {
        let (at, bit) = (dice.index(self.bytes().max(1)), 1 << dice.below(8));
        self.files.values_mut().flatten().skip(at).step_by(4).take(2).for_each(|byte| *byte ^= bit);
    }

    pub fn bytes(&self) -> usize {
        self.files.values().map(Vec::len).sum()
    }

    pub fn segments_in_use(&self) -> usize {
        self.files.keys().filter(|&file| !self.unsynced.contains(&DiskOp::Remove { file: file.clone() })).count()
    }

    pub fn image(&self) -> Files {
        self.files.iter().map(|(name, bytes)| (name.clone(), bytes.clone().into())).collect()
    }

    fn apply(&mut self, op: DiskOp) {
        match op {
            DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes } => {
                self.files.entry(file).or_default().extend_from_slice(&bytes)
            }
            DiskOp::Replace { file, bytes } => drop(self.files.insert(file, bytes.into())),
            DiskOp::Remove { file } => drop(self.files.remove(&file)),
            DiskOp::Sync { .. } => {}
        }
    }
}
