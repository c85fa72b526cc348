//! Which of a node's GPUs each work item has. A fraction is a share of one device, and never pieces of several.

use std::collections::BTreeMap;

use upwell_protocol::{BundleSlot, TaskId, UNIT};

pub(crate) struct Gpus {
    /// What is left of each lot.
    free: BTreeMap<Lot, i64>,
    shares: BTreeMap<TaskId, Vec<Share>>,
}

/// The part of a device that one bundle has reserved, or that none has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lot {
    bundle: Option<BundleSlot>,
    device: u32,
}

struct Share {
    lot: Lot,
    amount: i64,
}

impl Lot {
    fn is_for(self, bundle_slot: Option<BundleSlot>) -> bool {
        self.bundle == bundle_slot || self.bundle.map(|bundle| BundleSlot { bundle: None, ..bundle }) == bundle_slot
    }
}

/// An amount as whole devices, and then what is over.
fn split(amount: i64) -> impl Iterator<Item = i64> {
    (0..amount).step_by(UNIT as usize).map(move |from| UNIT.min(amount - from))
}

impl Gpus {
    pub fn new(total: i64) -> Self {
        let lots = (0..).map(|device| Lot { bundle: None, device });
        Gpus { free: lots.zip(split(total)).collect(), shares: BTreeMap::new() }
    }

    /// A fraction goes to the fullest device that has room, which leaves the others whole.
    fn choose(&self, bundle_slot: Option<BundleSlot>, amount: i64) -> Option<Vec<Share>> {
        let mut shares: Vec<Share> = Vec::new();
        for amount in split(amount) {
            let is_unchosen = |lot: &Lot| shares.iter().all(|share| share.lot.device != lot.device);
            let roomy =
                self.free.iter().filter(|(lot, free)| **free >= amount && lot.is_for(bundle_slot) && is_unchosen(lot));
            let (&lot, _) = roomy.min_by_key(|(_, free)| **free)?;
            shares.push(Share { lot, amount });
        }
        Some(shares)
    }

    fn add(&mut self, lot: Lot, amount: i64) {
        *self.free.entry(lot).or_default() += amount;
    }

    pub fn has_room_for(&self, bundle_slot: Option<BundleSlot>, amount: i64) -> bool {
        self.choose(bundle_slot, amount).is_some()
    }

    pub fn take(&mut self, work_item: TaskId, bundle_slot: Option<BundleSlot>, amount: i64) {
        if amount > 0 {
            let shares = self.choose(bundle_slot, amount).expect("a job starts only if there is room");
            shares.iter().for_each(|share| self.add(share.lot, -share.amount));
            self.shares.insert(work_item, shares);
        }
    }

    pub fn give_back(&mut self, work_item: TaskId) {
        self.shares.remove(&work_item).into_iter().flatten().for_each(|share| self.add(share.lot, share.amount));
    }

    /// Moves all of a work item's shares to these devices, within the same bundles, or else none.
    pub fn exchange(&mut self, work_item: TaskId, wanted: &[u32]) {
        let Some(held) = self.shares.get(&work_item).filter(|held| held.len() == wanted.len()) else { return };
        let moved = held.iter().zip(wanted).map(|(it, &device)| Share { lot: Lot { device, ..it.lot }, ..*it });
        let moved: Vec<_> = moved.collect();
        let mut free = self.free.clone();
        held.iter().for_each(|share| *free.entry(share.lot).or_default() += share.amount);
        moved.iter().for_each(|share| *free.entry(share.lot).or_default() -= share.amount);
        if free.values().all(|left| *left >= 0) {
            self.free = free;
            self.shares.insert(work_item, moved);
        }
    }

    pub fn devices(&self) -> impl Iterator<Item = u32> {
        self.free.keys().filter(|lot| lot.bundle.is_none()).map(|lot| lot.device)
    }

    /// Sets devices aside for a bundle, if there is room.
    pub fn reserve(&mut self, bundle: BundleSlot, amount: i64) -> bool {
        let Some(shares) = self.choose(None, amount) else { return false };
        for Share { lot, amount } in shares {
            self.add(lot, -amount);
            self.add(Lot { bundle: Some(bundle), ..lot }, amount);
        }
        true
    }

    /// What a work item still has of the bundle goes to the node when that work item ends.
    pub fn release(&mut self, bundle: BundleSlot) {
        let lots: Vec<_> = self.free.extract_if(.., |lot, _| lot.bundle == Some(bundle)).collect();
        lots.into_iter().for_each(|(lot, free)| self.add(Lot { bundle: None, ..lot }, free));
        self.shares.values_mut().flatten().for_each(|share| _ = share.lot.bundle.take_if(|it| *it == bundle));
    }

    pub fn of(&self, work_item: TaskId) -> Vec<u32> {
        self.shares.get(&work_item).into_iter().flatten().map(|share| share.lot.device).collect()
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId};

    use super::*;

    fn work_item(position: u64) -> TaskId {
        TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position }
    }

    #[test]
    fn fractions_share_a_device_and_leave_the_others_whole() {
        let mut gpus = Gpus::new(3 * UNIT);
        for (position, amount) in [UNIT / 2, UNIT / 4, 2 * UNIT].into_iter().enumerate() {
            gpus.take(work_item(position as u64), None, amount);
        }
        assert_eq!([0, 1, 2].map(|position| gpus.of(work_item(position))), [vec![0], vec![0], vec![1, 2]]);
    }

    #[test]
    fn a_fraction_is_never_pieced_together_from_two_devices() {
        let (mut gpus, most) = (Gpus::new(2 * UNIT), UNIT * 6 / 10);
        gpus.take(work_item(0), None, most);
        gpus.take(work_item(1), None, most);
        assert!(!gpus.has_room_for(None, most));
        gpus.give_back(work_item(1));
        assert!(gpus.has_room_for(None, UNIT));
    }

    #[test]
    fn work_items_in_different_bundles_get_different_devices() {
        let (mut gpus, bundle_slot) =
            (Gpus::new(2 * UNIT), |index| BundleSlot { group: work_item(9).group(), bundle: Some(index) });
        for index in 0..2 {
            assert!(gpus.reserve(bundle_slot(index), UNIT));
            gpus.take(work_item(index.into()), Some(bundle_slot(index)), UNIT / 4);
        }
        assert_eq!([gpus.of(work_item(0)), gpus.of(work_item(1))], [[0], [1]]);
        gpus.release(bundle_slot(0));
        gpus.give_back(work_item(0));
        assert!(gpus.has_room_for(None, UNIT) && !gpus.has_room_for(None, UNIT + 1));
    }
}
