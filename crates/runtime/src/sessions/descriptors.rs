//! How many more workers the node's limit of open files allows.

use std::fs;

use rustix::process::{Resource, getrlimit};

/// Its socket, its process, and two pipes.
const PER_WORKER: u64 = 4;
/// This part of the limit is kept for logs, values, peers and drivers...
const RESERVES_PER_LIMIT: u64 = 8;
/// ...but no more than this.
const MAX_RESERVE: u64 = 1_024;

pub fn limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub fn room_for_workers() -> usize {
    let limit = limit();
    let open = fs::read_dir("/proc/self/fd").map_or(limit, |listing| listing.count() as u64);
    (limit.saturating_sub(open + (limit / RESERVES_PER_LIMIT).min(MAX_RESERVE)) / PER_WORKER) as usize
}
