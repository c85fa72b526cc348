//! How many workers and files the node's limit of open files allows.

use std::fs;

use rustix::process::{Resource, getrlimit};

/// Its socket, its process, and two pipes.
const PER_WORKER: u64 = 4;
/// One to read, and one to write. Such files may have half as large a part as the reserve.
const PER_APPENDED_FILE: u64 = 2;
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

pub fn room_for_appended_files() -> usize {
    (limit() / RESERVES_PER_LIMIT / 2 / PER_APPENDED_FILE) as usize
}
