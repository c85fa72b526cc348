//! Finds the segments of shared memory that a drain would part from some of their users.

use std::collections::BTreeSet;

use upwell_link::leftovers;

/// As in `_core/attached_segments.py`. Its first word is the PID of the maker's worker.
const SIGNATURE: &str = "user.upwell.signature";

fn is_made_here(path: &str) -> bool {
    let mut signature = [0; 512];
    let length = rustix::fs::getxattr(path, SIGNATURE, &mut signature[..]).unwrap_or(0);
    let worker = String::from_utf8_lossy(&signature[..length]).split(' ').next().and_then(|it| it.parse().ok());
    worker.is_some_and(leftovers::is_descendant)
}

/// A line for each that this node's work has made, and that a process outside the node has attached.
pub fn shared_with_outsiders() -> String {
    let mut lines = BTreeSet::new();
    for pid in upwell_proc::processes().filter(|it| !leftovers::is_descendant(*it)) {
        let table = upwell_proc::maps::read(pid).unwrap_or_default();
        let names = upwell_proc::maps::lines(&table).filter_map(|line| str::from_utf8(line.name).ok());
        let paths = names.filter_map(|name| name.find("/dev/shm/").map(|at| &name[at..]));
        lines.extend(paths.filter(|it| is_made_here(it)).map(|path| format!("process {pid} has attached {path}\n")));
    }
    lines.into_iter().collect()
}
