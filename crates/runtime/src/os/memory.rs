//! How much memory is in use where the node runs.

use std::fs;

/// Used bytes and all bytes: of the container if it has a limit, and otherwise of the machine.
pub fn usage() -> Option<(u64, u64)> {
    of_container().or_else(of_machine)
}

fn of_container() -> Option<(u64, u64)> {
    let read = |file| fs::read_to_string(format!("/sys/fs/cgroup/memory.{file}")).ok();
    let (limit, current): (u64, u64) = (read("max")?.trim().parse().ok()?, read("current")?.trim().parse().ok()?);
    Some((current.saturating_sub(field(&read("stat")?, "inactive_file")?), limit))
}

fn of_machine() -> Option<(u64, u64)> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let (all_kib, available_kib) = (field(&text, "MemTotal:")?, field(&text, "MemAvailable:")?);
    Some((all_kib.saturating_sub(available_kib) << 10, all_kib << 10))
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.split_whitespace().skip_while(|word| *word != name).nth(1)?.parse().ok()
}
