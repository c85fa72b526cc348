//! A disk with one queue, as virtual ones often are, ends every write on one core, in kernel threads that cannot move.
//! A loop that stayed awake there would hold up every save on the machine.

use std::fs;

use rustix::thread::{sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A core is the disk's if it has ended this share of the machine's reads and writes.
const LEAST_SHARE_PERCENT: u64 = 75;

#[derive(Debug, PartialEq, Eq)]
pub struct DiskCore(usize);

impl DiskCore {
    pub fn find() -> Option<Self> {
        Self::among(&fs::read_to_string("/proc/softirqs").ok()?)
    }

    fn among(softirqs: &str) -> Option<Self> {
        let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
        let counts: Vec<u64> = row.split_whitespace().map_while(|count| count.parse().ok()).collect();
        let total: u64 = counts.iter().sum();
        counts.iter().position(|count| 100 * count > LEAST_SHARE_PERCENT * total).map(DiskCore)
    }

    /// Moves this thread to another core, if it is on that one. It is not confined, since its children would be too.
    pub fn step_off(&self) {
        if sched_getcpu() == self.0
            && let Ok(allowed) = sched_getaffinity(None)
        {
            let mut others = allowed;
            others.unset(self.0);
            let _ = sched_setaffinity(None, &others).and_then(|()| sched_setaffinity(None, &allowed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_is_the_disks_only_if_it_ends_most_writes() {
        let among = |counts| DiskCore::among(&format!("     CPU0 CPU1 CPU2\n  TIMER: 900 1 1\n  BLOCK: {counts}\n"));
        assert_eq!(among("3 0 900"), Some(DiskCore(2)));
        assert_eq!(among("400 300 500"), None);
        assert_eq!(among("0 0 0"), None);
    }
}
