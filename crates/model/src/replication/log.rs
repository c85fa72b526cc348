//! A copy's log.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub epoch: u8,
    /// No two records are alike. The entry that opens an epoch has 0.
    pub record: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub epoch: u8,
    pub index: u8,
}

/// One byte for each entry, lowest first, since the checker copies and hashes millions. No epoch is 0, so no entry is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(u64);

const MAX_ENTRIES: u8 = 8;
const RECORD_BITS: u8 = 2;
/// Where there is an attachment, the last write carries it.
pub const ATTACHING: u8 = 1;
/// The entry that says that the attaching one is saved.
pub const SEAL: u8 = 3;

impl Log {
    fn length(self) -> u8 {
        MAX_ENTRIES - (self.0.leading_zeros() / u8::BITS) as u8
    }

    /// The entry that follows `index`.
    pub fn after(self, index: u8) -> Option<Entry> {
        let byte = *self.0.to_le_bytes().get(usize::from(index))?;
        (byte != 0).then_some(Entry { epoch: byte >> RECORD_BITS, record: byte % (1 << RECORD_BITS) })
    }

    pub fn entries(self) -> impl Iterator<Item = Entry> {
        (0..).map_while(move |index| self.after(index))
    }

    pub fn tip(self) -> Position {
        let last = self.length().checked_sub(1).and_then(|index| self.after(index));
        Position { epoch: last.map_or(0, |entry| entry.epoch), index: self.length() }
    }

    pub fn push(&mut self, Entry { epoch, record }: Entry) {
        assert!(self.length() < MAX_ENTRIES && record < 1 << RECORD_BITS, "the budget is too large for this log");
        self.0 |= u64::from(epoch << RECORD_BITS | record) << (8 * self.length());
    }

    pub fn through(self, index: u8) -> Log {
        Log(self.0 & !u64::MAX.unbounded_shl(u8::BITS * u32::from(index)))
    }

    pub fn has(self, record: u8) -> bool {
        self.entries().any(|entry| entry.record == record)
    }

    pub fn before(self, record: u8) -> Log {
        self.through(self.entries().take_while(|entry| entry.record != record).count() as u8)
    }

    pub fn extends(self, other: Log) -> bool {
        self.through(other.length()) == other
    }

    /// The last index at which the two logs have the same epoch. Like the real copies, it never looks at a record.
    pub fn agreement(self, other: Log) -> u8 {
        let pairs = (1..).zip(self.entries().zip(other.entries()));
        pairs.filter(|(_, (mine, theirs))| mine.epoch == theirs.epoch).last().map_or(0, |(index, _)| index)
    }
}
