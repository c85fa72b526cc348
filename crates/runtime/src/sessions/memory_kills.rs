//! Tells a worker that was killed for its memory from one that was killed for another reason.

use std::fs;
use std::os::unix::process::ExitStatusExt;

use upwell_link::memory;
use upwell_node::MemoryKill;
use upwell_protocol::{Duration, SessionId, Time};

use super::consoles::End;

/// The kernel only counts its kills. One that no worker's death has claimed for about this long was of another process.
const CLAIM_TIME: Duration = Duration::from_secs(10);
/// Nothing else would kill a smaller worker for its size.
const LARGE_BYTES: u64 = 256 << 20;
/// A worker is a rival if it has one part in this many of what the victim had.
const RIVAL_RATIO: u64 = 8;
const MIN_RIVAL_BYTES: u64 = 48 << 20;

#[derive(Default)]
pub struct KillCounter {
    /// The kernel's count, as far as it is accounted for.
    claimed: Option<u64>,
    /// What that will be at least, from `expires_at` on.
    expiring: Option<u64>,
    expires_at: Time,
}

impl KillCounter {
    pub fn poll(&mut self, now: Time) {
        if self.expires_at <= now {
            let count = memory::kills();
            self.claimed = self.claimed.max(self.expiring).or(count);
            (self.expiring, self.expires_at) = (count, now + CLAIM_TIME);
        }
    }

    /// `workers` are the living ones, with their PIDs.
    pub fn judge(&mut self, end: &End, workers: impl Iterator<Item = (SessionId, u32)>) -> Option<MemoryKill> {
        let &End { pid, peak_bytes, .. } = Some(end).filter(|end| end.status.signal() == Some(libc::SIGKILL))?;
        let Some(claimed) = self.claimed.as_mut().filter(|claimed| memory::kills() > Some(**claimed)) else {
            return (peak_bytes >= LARGE_BYTES).then(|| MemoryKill {
                peak_bytes,
                is_certain: false,
                rivals: Vec::new(),
            });
        };
        *claimed += 1;
        let least_bytes = MIN_RIVAL_BYTES.max(peak_bytes / RIVAL_RATIO);
        let rivals = workers.filter(|(_, other)| *other != pid && own_bytes(*other) >= Some(least_bytes));
        Some(MemoryKill { peak_bytes, is_certain: true, rivals: rivals.map(|(session, _)| session).collect() })
    }
}

fn own_bytes(pid: u32) -> Option<u64> {
    memory::field(&fs::read_to_string(format!("/proc/{pid}/status")).ok()?, "RssAnon:").map(|kib| kib << 10)
}
