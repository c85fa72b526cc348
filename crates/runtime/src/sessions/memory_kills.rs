//! Tells a worker that was killed for its memory from one that was killed for another reason.

use std::io;
use std::os::unix::process::ExitStatusExt;

use upwell_link::memory;
use upwell_node::MemoryKill;
use upwell_protocol::{Duration, SessionId, Time};

use super::consoles::End;
use super::memory_monitor::MemoryMonitor;

/// The kernel only counts its kills. One that no worker's death has claimed for about this long was of another process.
const CLAIM_TIME: Duration = Duration::from_secs(10);
/// Nothing else would kill a smaller worker for its size.
const LARGE_BYTES: u64 = 256 << 20;
/// A worker is a rival if it has one part in this many of what the victim had.
const RIVAL_RATIO: u64 = 8;
const MIN_RIVAL_BYTES: u64 = 48 << 20;

pub struct KillCounter {
    monitor: MemoryMonitor,
    /// The kernel's count, as far as it is accounted for.
    claimed: Option<u64>,
    /// What that will be at least, from `expires_at` on.
    expiring: Option<u64>,
    expires_at: Time,
}

impl KillCounter {
    pub fn start() -> io::Result<Self> {
        Ok(KillCounter { monitor: MemoryMonitor::start()?, claimed: None, expiring: None, expires_at: Time::default() })
    }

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
        if !self.monitor.has_killed(pid) && !self.claim_kernels_kill() {
            return (peak_bytes >= LARGE_BYTES).then(|| MemoryKill {
                peak_bytes,
                is_certain: false,
                rivals: Vec::new(),
            });
        }
        let least_bytes = MIN_RIVAL_BYTES.max(peak_bytes / RIVAL_RATIO);
        let rivals = workers.filter(|(_, other)| *other != pid && own_bytes(*other) >= Some(least_bytes));
        Some(MemoryKill { peak_bytes, is_certain: true, rivals: rivals.map(|(session, _)| session).collect() })
    }

    fn claim_kernels_kill(&mut self) -> bool {
        let claimed = self.claimed.as_mut().filter(|claimed| memory::kills() > Some(**claimed));
        claimed.map(|claimed| *claimed += 1).is_some()
    }
}

pub(super) fn own_bytes(pid: u32) -> Option<u64> {
    memory::field(&upwell_proc::text_of(pid, "status").ok()?, "RssAnon:").map(|kib| kib << 10)
}
