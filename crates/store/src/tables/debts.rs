//! What a shard owes to other shards for the objects that it holds, and what it has asked of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ObjectId, ShardId};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Debts {
    /// Holds to give back, in batches.
    owed: BTreeMap<ShardId, Vec<ObjectId>>,
    borrows: BTreeMap<ObjectId, Borrow>,
}

/// A hold that was asked of another shard, and may not be in place yet.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Borrow {
    unanswered: Vec<ShardId>,
    /// Shards that have borrowed the object from this one meanwhile, and are not answered yet.
    borrowers: Vec<ShardId>,
    /// Shards that have lent the object meanwhile. Theirs may be the only holds, so they are not given back yet.
    lenders: Vec<ShardId>,
}

impl Debts {
    pub fn owe(&mut self, lender: ShardId, id: ObjectId) {
        self.owed.entry(lender).or_default().push(id);
    }

    /// For a hold that this shard has no need of, provided that its own borrow is in place.
    pub fn owe_once_lent(&mut self, lender: ShardId, id: ObjectId) {
        match self.borrows.get_mut(&id) {
            Some(borrow) => borrow.lenders.push(lender),
            None => self.owe(lender, id),
        }
    }

    pub fn owes(&self) -> bool {
        !self.owed.is_empty()
    }

    pub fn take_owed(&mut self) -> BTreeMap<ShardId, Vec<ObjectId>> {
        std::mem::take(&mut self.owed)
    }

    pub fn borrow(&mut self, id: ObjectId, from: ShardId) {
        self.borrows.entry(id).or_default().unanswered.push(from);
    }

    pub fn is_borrowing(&self, id: ObjectId) -> bool {
        self.borrows.contains_key(&id)
    }

    /// Returns whether the borrower can be answered now. If not, [`Debts::end_borrow`] will return it.
    pub fn lend(&mut self, id: ObjectId, borrower: ShardId) -> bool {
        self.borrows.get_mut(&id).map(|borrow| borrow.borrowers.push(borrower)).is_none()
    }

    /// The borrows that a shard has yet to answer for other owners, one for each time that it was asked.
    pub fn relayed_by(&self, relay: ShardId) -> Vec<ObjectId> {
        let borrows = self.borrows.iter().filter(|(id, _)| id.owner() != relay);
        borrows
            .flat_map(|(id, borrow)| borrow.unanswered.iter().filter(|asked| **asked == relay).map(|_| *id))
            .collect()
    }

    /// That shard has taken a hold that this one asked for, or never will. Returns the borrowers to answer.
    pub fn end_borrow(&mut self, id: ObjectId, from: ShardId) -> Vec<ShardId> {
        let borrow = self.borrows.get_mut(&id).expect("only a borrow is answered so");
        borrow.unanswered.remove(borrow.unanswered.iter().position(|asked| *asked == from).expect("it was asked"));
        if !borrow.unanswered.is_empty() {
            return Vec::new();
        }
        let Borrow { lenders, borrowers, .. } = self.borrows.remove(&id).expect("it was just changed");
        lenders.into_iter().for_each(|lender| self.owe(lender, id));
        borrowers
    }
}
