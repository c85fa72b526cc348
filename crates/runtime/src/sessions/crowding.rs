//! When a node's machine has no room for a process for each blocked task.
//!
//! A dormant task is run twice, and not all that a task does can be recorded. So none is made dormant until then.

use std::fs;

use rustix::process::{Resource, getrlimit};

use crate::os;

const MAX_SESSIONS: u64 = 2_048;
/// Each worker takes a few descriptors and threads, and others need some too.
const LIMIT_PER_SESSION: u64 = 8;
const CROWDED_MEMORY_PERCENT: u64 = 60;

/// How many blocked tasks the operator lets keep their processes, whatever room there is.
pub fn chosen_bound() -> Option<usize> {
    std::env::var("UPWELL_BLOCKED_TASKS").ok()?.parse().ok()
}

pub fn is_crowded(sessions: usize) -> bool {
    let in_container = fs::read_to_string("/sys/fs/cgroup/pids.max").ok().and_then(|text| text.trim().parse().ok());
    let limits = [getrlimit(Resource::Nofile).current, getrlimit(Resource::Nproc).current, in_container];
    chosen_bound().is_some() || lacks_room(sessions as u64, limits.into_iter().flatten().min(), os::memory::usage())
}

fn lacks_room(sessions: u64, limit: Option<u64>, memory: Option<(u64, u64)>) -> bool {
    sessions >= MAX_SESSIONS
        || limit.is_some_and(|limit| sessions * LIMIT_PER_SESSION >= limit)
        || memory.is_none_or(|(used_bytes, all_bytes)| used_bytes >= all_bytes / 100 * CROWDED_MEMORY_PERCENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_crowded_once_memory_or_any_limit_runs_short() {
        assert!(!lacks_room(300, Some(65_536), Some((500, 1_000))));
        assert!(lacks_room(300, Some(65_536), Some((700, 1_000))));
        assert!(lacks_room(300, Some(2_048), Some((0, 1_000))));
        assert!(lacks_room(3_000, None, Some((0, 1_000))));
        assert!(lacks_room(300, None, None));
    }
}
