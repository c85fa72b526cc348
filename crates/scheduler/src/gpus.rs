//! Which of a node's GPUs each job has. A fraction is a share of one device, and never pieces of several.

use std::collections::BTreeMap;

use upwell_protocol::{Seat, TaskId, UNIT};

pub(crate) struct Gpus {
    /// What is left of each lot.
    free: BTreeMap<Lot, i64>,
    shares: BTreeMap<TaskId, Vec<Share>>,
}

/// The part of a device that one bundle has reserved, or that none has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lot {
    bundle: Option<Seat>,
    device: u32,
}

struct Share {
    lot: Lot,
    amount: i64,
}

impl Lot {
    fn is_for(self, seat: Option<Seat>) -> bool {
        self.bundle == seat || self.bundle.map(|bundle| Seat { bundle: None, ..bundle }) == seat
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
    fn choose(&self, seat: Option<Seat>, amount: i64) -> Option<Vec<Share>> {
        let mut shares: Vec<Share> = Vec::new();
        for amount in split(amount) {
            let is_unchosen = |lot: &Lot| shares.iter().all(|share| share.lot.device != lot.device);
            let roomy = self.free.iter().filter(|(lot, free)| **free >= amount && lot.is_for(seat) && is_unchosen(lot));
            let (&lot, _) = roomy.min_by_key(|(_, free)| **free)?;
            shares.push(Share { lot, amount });
        }
        Some(shares)
    }

    fn add(&mut self, lot: Lot, amount: i64) {
        *self.free.entry(lot).or_default() += amount;
    }

    pub fn has_room_for(&self, seat: Option<Seat>, amount: i64) -> bool {
        self.choose(seat, amount).is_some()
    }

    pub fn take(&mut self, job: TaskId, seat: Option<Seat>, amount: i64) {
        if amount > 0 {
            let shares = self.choose(seat, amount).expect("a job starts only if there is room");
            shares.iter().for_each(|share| self.add(share.lot, -share.amount));
            self.shares.insert(job, shares);
        }
    }

    pub fn give_back(&mut self, job: TaskId) {
        self.shares.remove(&job).into_iter().flatten().for_each(|share| self.add(share.lot, share.amount));
    }

    /// Moves all of a job's shares to these devices, within the same bundles, or else none.
    pub fn exchange(&mut self, job: TaskId, wanted: &[u32]) {
        let Some(held) = self.shares.get(&job).filter(|held| held.len() == wanted.len()) else { return };
        let moved = held.iter().zip(wanted).map(|(it, &device)| Share { lot: Lot { device, ..it.lot }, ..*it });
        let moved: Vec<_> = moved.collect();
        let mut free = self.free.clone();
        held.iter().for_each(|share| *free.entry(share.lot).or_default() += share.amount);
        moved.iter().for_each(|share| *free.entry(share.lot).or_default() -= share.amount);
        if free.values().all(|left| *left >= 0) {
            self.free = free;
            self.shares.insert(job, moved);
        }
    }

    pub fn devices(&self) -> impl Iterator<Item = u32> {
        self.free.keys().filter(|lot| lot.bundle.is_none()).map(|lot| lot.device)
    }

    /// Sets devices aside for a bundle, if there is room.
    pub fn reserve(&mut self, bundle: Seat, amount: i64) -> bool {
        let Some(shares) = self.choose(None, amount) else { return false };
        for Share { lot, amount } in shares {
            self.add(lot, -amount);
            self.add(Lot { bundle: Some(bundle), ..lot }, amount);
        }
        true
    }

    /// What a job still has of the bundle goes to the node when that job ends.
    pub fn release(&mut self, bundle: Seat) {
        let lots: Vec<_> = self.free.extract_if(.., |lot, _| lot.bundle == Some(bundle)).collect();
        lots.into_iter().for_each(|(lot, free)| self.add(Lot { bundle: None, ..lot }, free));
        self.shares.values_mut().flatten().for_each(|share| _ = share.lot.bundle.take_if(|it| *it == bundle));
    }

    pub fn of(&self, job: TaskId) -> Vec<u32> {
        self.shares.get(&job).into_iter().flatten().map(|share| share.lot.device).collect()
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId};

    use super::*;

    fn job(position: u64) -> TaskId {
        TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position }
    }

    #[test]
    fn fractions_share_a_device_and_leave_the_others_whole() {
        let mut gpus = Gpus::new(3 * UNIT);
        for (position, amount) in [UNIT / 2, UNIT / 4, 2 * UNIT].into_iter().enumerate() {
            gpus.take(job(position as u64), None, amount);
        }
        assert_eq!([0, 1, 2].map(|position| gpus.of(job(position))), [vec![0], vec![0], vec![1, 2]]);
    }

    #[test]
    fn a_fraction_is_never_pieced_together_from_two_devices() {
        let (mut gpus, most) = (Gpus::new(2 * UNIT), UNIT * 6 / 10);
        gpus.take(job(0), None, most);
        gpus.take(job(1), None, most);
        assert!(!gpus.has_room_for(None, most));
        gpus.give_back(job(1));
        assert!(gpus.has_room_for(None, UNIT));
    }

    #[test]
    fn jobs_in_different_bundles_get_different_devices() {
        let (mut gpus, seat) = (Gpus::new(2 * UNIT), |index| Seat { group: job(9).group(), bundle: Some(index) });
        for index in 0..2 {
            assert!(gpus.reserve(seat(index), UNIT));
            gpus.take(job(index.into()), Some(seat(index)), UNIT / 4);
        }
        assert_eq!([gpus.of(job(0)), gpus.of(job(1))], [[0], [1]]);
        gpus.release(seat(0));
        gpus.give_back(job(0));
        assert!(gpus.has_room_for(None, UNIT) && !gpus.has_room_for(None, UNIT + 1));
    }
}
