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

/// A hold that was asked of an object's owner, and may not be in place yet.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Borrow {
    unanswered: u32,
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

    /// The owner is being asked for a hold.
    pub fn borrow(&mut self, id: ObjectId) {
        self.borrows.entry(id).or_default().unanswered += 1;
    }

    pub fn is_borrowing(&self, id: ObjectId) -> bool {
        self.borrows.contains_key(&id)
    }

    /// The owner has taken a hold that this shard asked for.
    pub fn confirm_borrow(&mut self, id: ObjectId) {
        let borrow = self.borrows.get_mut(&id).expect("only a borrow is answered so");
        borrow.unanswered -= 1;
        if borrow.unanswered == 0 {
            borrow.lenders.iter().for_each(|lender| self.owed.entry(*lender).or_default().push(id));
            self.borrows.remove(&id);
        }
    }
}
