//! When a node's machine has no room for a process for each blocked task.
//!
//! An evicted task is run twice, and not all that a task does can be recorded. So none is evicted until then.
//! Nothing sees all that an extension module does. A worker that has loaded one is kept until the machine is all but
//! full, when the kernel would soon kill one, and its task be run twice in any case.

use std::collections::BTreeSet;

use rustix::process::{Resource, getrlimit};
use upwell_link::memory;

const MAX_SESSIONS: u64 = 2_048;
/// Each worker takes a few descriptors and threads, and others need some too.
const LIMIT_PER_SESSION: u64 = 8;
const CROWDED_MEMORY_PERCENT: u64 = 60;
const FULL_MEMORY_PERCENT: u64 = 90;

/// How many blocked tasks the operator lets keep their processes, whatever room there is.
pub fn chosen_bound() -> Option<usize> {
    std::env::var("UPWELL_BLOCKED_TASKS").ok()?.parse().ok()
}

#[derive(Debug, PartialEq)]
enum Room {
    Ample,
    Crowded,
    Full,
}

pub fn lacks_room_for(worker: u32, sessions: usize) -> bool {
    let limits = [getrlimit(Resource::Nofile).current, getrlimit(Resource::Nproc).current, memory::process_limit()];
    let usage = memory::usage().map(|usage| (usage.used_bytes, usage.all_bytes));
    let room = room(sessions as u64, limits.into_iter().flatten().min(), usage);
    chosen_bound().is_some() || room == Room::Full || (room == Room::Crowded && has_extensions(worker) == Some(false))
}

fn room(sessions: u64, limit: Option<u64>, memory: Option<(u64, u64)>) -> Room {
    let uses = |percent| memory.map(|(used_bytes, all_bytes)| used_bytes >= all_bytes / 100 * percent);
    if limit.is_some_and(|limit| sessions * LIMIT_PER_SESSION >= limit) || uses(FULL_MEMORY_PERCENT) == Some(true) {
        Room::Full
    } else if sessions >= MAX_SESSIONS || uses(CROWDED_MEMORY_PERCENT) != Some(false) {
        Room::Crowded
    } else {
        Room::Ample
    }
}

/// Whether the worker has native code that is neither its fork server's nor the standard library's.
fn has_extensions(worker: u32) -> Option<bool> {
    let fork_server = upwell_proc::Stat::of(worker).ok()?.parent().cast_unsigned();
    Some(libraries(worker)?.difference(&libraries(fork_server)?).any(|path| !path.contains("/lib-dynload/")))
}

fn libraries(pid: u32) -> Option<BTreeSet<String>> {
    let table = upwell_proc::maps::read(pid).ok()?;
    let code = upwell_proc::maps::lines(&table).filter(|line| line.access == "r-xp");
    Some(code.filter_map(|line| Some(line.path()?.to_string_lossy().into())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_crowded_before_memory_or_any_limit_runs_out() {
        assert_eq!(room(300, Some(65_536), Some((500, 1_000))), Room::Ample);
        assert_eq!(room(300, Some(65_536), Some((700, 1_000))), Room::Crowded);
        assert_eq!(room(3_000, None, Some((0, 1_000))), Room::Crowded);
        assert_eq!(room(300, None, None), Room::Crowded);
        assert_eq!(room(300, Some(65_536), Some((950, 1_000))), Room::Full);
        assert_eq!(room(300, Some(2_048), Some((0, 1_000))), Room::Full);
    }

    #[test]
    fn code_that_its_parent_lacks_is_an_extension() {
        use std::process::{Command, Stdio};
        let mut shell = Command::new("sh");
        let mut child =
            shell.args(["-c", "echo; read _"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        // `spawn` may return before its code is mapped.
        std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
        assert_eq!(has_extensions(child.id()), Some(true));
        child.kill().and_then(|()| child.wait()).unwrap();
    }
}
