//! Kills the largest worker just before the kernel would kill the whole node, as it does in a Kubernetes pod. It may
//! also choose the node's own process, if that was started with a score that its workers cannot outdo.
//!
//! Anywhere else the kernel kills one worker, at the last moment, and is left to. See S4555 in `journal/bugs`.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, PoisonError};
use std::{fs, io, process};

use tracing::warn;
use upwell_link::memory::{self, Usage};
use upwell_protocol::Duration;

use super::memory_kills::own_bytes;
use crate::os::process::Process;
use crate::os::threads::{self, Joined, Priority};

/// One part in this many of the limit is to stay free, or else this much.
const RESERVE_RATIO: u64 = 20;
const MOST_RESERVE_BYTES: u64 = 1 << 30;
/// It looks again before memory that filled this fast would be gone.
const FASTEST_BYTES_PER_US: u64 = 16_000;
const SHORTEST_GAP: Duration = Duration::from_millis(2);
const LONGEST_GAP: Duration = Duration::from_millis(250);
/// For whether the node has come to be in such a group.
const GROUP_GAP: Duration = Duration::from_secs(1);
/// A smaller process is no cause, and its end no cure...
const LEAST_VICTIM_RATIO: u64 = 50;
/// ...unless they have this part between them.
const LEAST_CROWD_RATIO: u64 = 4;
/// Workers have 1,000, to which the kernel adds each process's share of the memory in thousandths.
const RISKY_OOM_SCORE: i32 = 700;
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct MemoryMonitor {
    victims: Arc<Mutex<BTreeSet<u32>>>,
    _stop: Sender<()>,
    _thread: Joined,
}

impl MemoryMonitor {
    pub fn start() -> io::Result<Self> {
        let ((stop, stopped), victims) = (mpsc::channel(), Arc::<Mutex<BTreeSet<u32>>>::default());
        let noted = victims.clone();
        let thread = threads::spawn("memory", Priority::Urgent, move || {
            while stopped.recv_timeout(look(&noted)) == Err(RecvTimeoutError::Timeout) {}
        })?;
        Ok(MemoryMonitor { victims, _stop: stop, _thread: thread.into() })
    }

    /// Whether it has killed this process, which has ended.
    pub fn has_killed(&self, pid: u32) -> bool {
        self.victims.lock().unwrap_or_else(PoisonError::into_inner).remove(&pid)
    }
}

/// Returns when to look again.
fn look(victims: &Mutex<BTreeSet<u32>>) -> Duration {
    let Some(usage) = memory::fatal_usage().or_else(|| ranks_with_workers().then(memory::usage)?) else {
        return GROUP_GAP;
    };
    let spare_bytes = usage.free_bytes().saturating_sub((usage.all_bytes / RESERVE_RATIO).min(MOST_RESERVE_BYTES));
    if spare_bytes > 0 {
        return Duration::from_micros(spare_bytes / FASTEST_BYTES_PER_US).clamp(SHORTEST_GAP, LONGEST_GAP);
    }
    let Some((size_bytes, victim)) = largest(usage) else { return SHORTEST_GAP * 10 };
    victims.lock().unwrap_or_else(PoisonError::into_inner).insert(victim.pid());
    victim.kill();
    warn!("process {} is killed at {} MB, since the node's memory is all but full", victim.pid(), size_bytes >> 20);
    victim.await_exit(EXIT_TIMEOUT);
    SHORTEST_GAP
}

fn ranks_with_workers() -> bool {
    let score = fs::read_to_string("/proc/self/oom_score_adj").ok().and_then(|it| it.trim().parse().ok());
    score >= Some(RISKY_OOM_SCORE)
}

/// Of the fork server's descendants.
fn largest(usage: Usage) -> Option<(u64, Process)> {
    let fork_servers = Process::open(process::id()).ok()?.children();
    let (mut left, mut all) = (Vec::from_iter(fork_servers.iter().flat_map(Process::children)), Vec::new());
    while let Some(process) = left.pop() {
        left.extend(process.children());
        all.push((own_bytes(process.pid()).unwrap_or(0), process));
    }
    let is_crowd = all.iter().map(|(size_bytes, _)| size_bytes).sum::<u64>() > usage.all_bytes / LEAST_CROWD_RATIO;
    let largest = all.into_iter().max_by_key(|(size_bytes, _)| *size_bytes);
    largest.filter(|(size_bytes, _)| is_crowd || *size_bytes > usage.all_bytes / LEAST_VICTIM_RATIO)
}
