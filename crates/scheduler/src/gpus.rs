//! Which of a node's GPUs each job has. A fraction is a share of one device, and never pieces of several.

use std::collections::BTreeMap;

use upwell_protocol::{TaskId, UNIT};

pub(crate) struct Gpus {
    /// What is left of each device.
    free: Vec<i64>,
    shares: BTreeMap<TaskId, Vec<Share>>,
}

struct Share {
    device: usize,
    amount: i64,
}

/// An amount as whole devices, and then what is over.
fn split(amount: i64) -> impl Iterator<Item = i64> {
    (0..amount).step_by(UNIT as usize).map(move |from| UNIT.min(amount - from))
}

impl Gpus {
    pub fn new(total: i64) -> Self {
        Gpus { free: split(total).collect(), shares: BTreeMap::new() }
    }

    /// A fraction goes to the fullest device that has room, which leaves the others whole.
    fn choose(&self, amount: i64) -> Option<Vec<Share>> {
        let mut shares: Vec<Share> = Vec::new();
        for amount in split(amount) {
            let unchosen = (0..self.free.len()).filter(|device| shares.iter().all(|share| share.device != *device));
            let device =
                unchosen.filter(|device| self.free[*device] >= amount).min_by_key(|device| self.free[*device])?;
            shares.push(Share { device, amount });
        }
        Some(shares)
    }

    pub fn has_room_for(&self, amount: i64) -> bool {
        self.choose(amount).is_some()
    }

    pub fn take(&mut self, job: TaskId, amount: i64) {
        if amount > 0 {
            let shares = self.choose(amount).expect("a job starts only if there is room");
            shares.iter().for_each(|share| self.free[share.device] -= share.amount);
            self.shares.insert(job, shares);
        }
    }

    pub fn give_back(&mut self, job: TaskId) {
        self.shares.remove(&job).into_iter().flatten().for_each(|share| self.free[share.device] += share.amount);
    }

    pub fn of(&self, job: TaskId) -> Vec<u32> {
        self.shares.get(&job).into_iter().flatten().map(|share| share.device as u32).collect()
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
            gpus.take(job(position as u64), amount);
        }
        assert_eq!([0, 1, 2].map(|position| gpus.of(job(position))), [vec![0], vec![0], vec![1, 2]]);
    }

    #[test]
    fn a_fraction_is_never_pieced_together_from_two_devices() {
        let (mut gpus, most) = (Gpus::new(2 * UNIT), UNIT * 6 / 10);
        gpus.take(job(0), most);
        gpus.take(job(1), most);
        assert!(!gpus.has_room_for(most));
        gpus.give_back(job(1));
        assert!(gpus.has_room_for(UNIT));
    }
}
