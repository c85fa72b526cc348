//! How much memory and how many processes this process may have, by its machine and by its control groups.
//!
//! Slurm, systemd and containers each put a process in a group of their own making, of version 1 or 2. Every group
//! above that may have a limit too.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{env, io};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Less the pages of files, which the kernel can drop.
    pub used_bytes: u64,
    pub all_bytes: u64,
}

impl Usage {
    pub fn free_bytes(self) -> u64 {
        self.all_bytes.saturating_sub(self.used_bytes)
    }
}

/// The lowest of the limits.
pub fn limit_bytes() -> Option<u64> {
    usages(Path::new("/")).map(|usage| usage.all_bytes).min()
}

/// Of whichever has the least left.
pub fn usage() -> Option<Usage> {
    usages(Path::new("/")).min_by_key(|usage| usage.free_bytes())
}

/// Of whichever has the least left, of the groups in which running out costs more than one process. The kernel then
/// kills them all, as Kubernetes has it do, or stops them all until somebody else kills one.
pub fn fatal_usage() -> Option<Usage> {
    fatal_usage_in(Path::new("/"))
}

fn fatal_usage_in(root: &Path) -> Option<Usage> {
    let groups = groups(root, "memory");
    let is_fatal = |group: &PathBuf| {
        let control = fs::read_to_string(group.join("memory.oom_control")).unwrap_or_default();
        number(&group.join("memory.oom.group")).or(field(&control, "oom_kill_disable")) == Some(1)
    };
    // A limit above such a group is just as fatal to it.
    let fatal = groups.iter().skip_while(|group| !is_fatal(group));
    fatal.filter_map(|group| of_group(group, of_machine(root)?.all_bytes)).min_by_key(|usage| usage.free_bytes())
}

/// How many processes of this one's group the kernel has killed for lack of memory, or else of its machine.
pub fn kills() -> Option<u64> {
    let groups = groups(Path::new("/"), "memory").into_iter();
    let files = groups.flat_map(|group| ["memory.events", "memory.oom_control"].map(|name| group.join(name)));
    files.chain(["/proc/vmstat".into()]).find_map(|file| field(&fs::read_to_string(file).ok()?, "oom_kill"))
}

/// It counts threads too.
pub fn process_limit() -> Option<u64> {
    groups(Path::new("/"), "pids").into_iter().filter_map(|group| number(&group.join("pids.max"))).min()
}

/// A nameless file for what memory has no room for.
pub fn disk_file_in(folder: &Path) -> io::Result<File> {
    match is_in_memory(folder)? {
        true => Err(io::Error::other(format!("{} is in memory itself", folder.display()))),
        false => tempfile::tempfile_in(folder),
    }
}

pub fn is_in_memory(folder: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(folder)?.f_type == libc::TMPFS_MAGIC)
}

/// The same, in a temporary folder. The usual one is often in memory.
pub fn disk_file() -> io::Result<File> {
    disk_file_in(&env::temp_dir()).or_else(|_| disk_file_in(Path::new("/var/tmp")))
}

fn usages(root: &Path) -> impl Iterator<Item = Usage> {
    let machine = of_machine(root);
    let physical_bytes = machine.map_or(u64::MAX, |machine| machine.all_bytes);
    groups(root, "memory").into_iter().filter_map(move |group| of_group(&group, physical_bytes)).chain(machine)
}

fn of_machine(root: &Path) -> Option<Usage> {
    let text = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let (all_kib, available_kib) = (field(&text, "MemTotal:")?, field(&text, "MemAvailable:")?);
    Some(Usage { used_bytes: all_kib.saturating_sub(available_kib) << 10, all_bytes: all_kib << 10 })
}

/// `None` unless it has a limit that could be reached.
fn of_group(group: &Path, physical_bytes: u64) -> Option<Usage> {
    let versions = [("memory.max", "memory.current", ""), ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_")];
    versions.into_iter().find_map(|(limit, current, prefix)| {
        let all_bytes = number(&group.join(limit)).filter(|limit| *limit < physical_bytes)?;
        let stat = fs::read_to_string(group.join("memory.stat")).unwrap_or_default();
        let cached =
            ["active_file", "inactive_file"].into_iter().filter_map(|it| field(&stat, &format!("{prefix}{it}")));
        let used_bytes = number(&group.join(current)).unwrap_or(0).saturating_sub(cached.sum());
        Some(Usage { used_bytes, all_bytes })
    })
}

/// The folders of this process's group and of those above it. In a container only the last may be there.
fn groups(root: &Path, controller: &str) -> Vec<PathBuf> {
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let hierarchies = memberships.lines().filter_map(|line| match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        [_, "", group] => Some(("", group)),
        [_, controllers, group] if controllers.split(',').any(|it| it == controller) => Some((controller, group)),
        _ => None,
    });
    let folders = hierarchies.flat_map(|(hierarchy, group)| {
        let mount = root.join("sys/fs/cgroup").join(hierarchy);
        Path::new(group.trim_start_matches('/')).ancestors().map(move |group| mount.join(group))
    });
    folders.collect()
}

fn number(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

/// The number after this word, in one of the kernel's files.
pub fn field(text: &str, name: &str) -> Option<u64> {
    text.split_whitespace().skip_while(|word| *word != name).nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tightest(files: &[(&str, &str)]) -> Option<Usage> {
        usages(root_with(files).path()).min_by_key(|usage| usage.free_bytes())
    }

    fn root_with(files: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files.iter().chain(&[("proc/meminfo", "MemTotal: 100 kB\nMemAvailable: 60 kB")]) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        }
        root
    }

    #[test]
    fn only_a_group_that_is_killed_as_a_whole_is_fatal() {
        let fatal = |as_a_whole| {
            let root = root_with(&[
                ("proc/self/cgroup", "0::/pod/container"),
                ("sys/fs/cgroup/pod/container/memory.oom.group", as_a_whole),
                ("sys/fs/cgroup/pod/memory.max", "1000"),
                ("sys/fs/cgroup/pod/memory.current", "900"),
            ]);
            fatal_usage_in(root.path())
        };
        assert_eq!([fatal("0"), fatal("1")], [None, Some(Usage { used_bytes: 900, all_bytes: 1000 })]);
    }

    #[test]
    fn the_limit_of_a_group_above_its_own_counts_in_either_version() {
        let second = tightest(&[
            ("proc/self/cgroup", "0::/job/step"),
            ("sys/fs/cgroup/job/step/memory.max", "max"),
            ("sys/fs/cgroup/job/memory.max", "1000"),
            ("sys/fs/cgroup/job/memory.current", "900"),
            ("sys/fs/cgroup/job/memory.stat", "inactive_file 200\nactive_file 100"),
        ]);
        let first = tightest(&[
            ("proc/self/cgroup", "4:cpu,memory:/job/step\n0::/"),
            ("sys/fs/cgroup/memory/job/step/memory.limit_in_bytes", "9223372036854771712"),
            ("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "1000"),
            ("sys/fs/cgroup/memory/job/memory.usage_in_bytes", "900"),
            ("sys/fs/cgroup/memory/job/memory.stat", "inactive_file 1\ntotal_inactive_file 200\ntotal_active_file 100"),
        ]);
        assert_eq!([first, second], [Some(Usage { used_bytes: 600, all_bytes: 1000 }); 2]);
    }

    #[test]
    fn a_machine_that_is_fuller_than_the_group_counts_instead() {
        let usage = tightest(&[("proc/self/cgroup", "0::/"), ("sys/fs/cgroup/memory.max", "100000")]);
        assert_eq!(usage, Some(Usage { used_bytes: 40 << 10, all_bytes: 100 << 10 }));
    }
}
