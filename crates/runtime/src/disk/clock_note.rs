//! The file in which a node notes the cluster's time, for when every machine has rebooted.

use std::{fs, path::Path};

use upwell_protocol::Boot;

use super::folder::{replace, sync_folder, twice};
use crate::net::ClockNote;

pub const FILE: &str = "clock";

/// None if it is missing or damaged.
pub fn read(folder: &Path) -> Option<ClockNote> {
    let text = fs::read_to_string(folder.join(FILE)).ok()?;
    let (line, _) = text.split_once(' ').filter(|(line, again)| line == again)?;
    let numbers: Vec<i64> = line.split(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let [id, wall_ns, written_ns, origin_ns, started_ns] = numbers.try_into().ok()?;
    Some(ClockNote { boot: Boot { id: id.cast_unsigned(), wall_ns }, written_ns, origin_ns, started_ns })
}

/// If it fails, the last one stays.
pub fn write(folder: &Path, ClockNote { boot, written_ns, origin_ns, started_ns }: ClockNote) {
    let line = format!("{},{},{written_ns},{origin_ns},{started_ns}", boot.id.cast_signed(), boot.wall_ns);
    _ = replace(&folder.join(FILE), twice(line).as_bytes()).and_then(|()| sync_folder(folder));
}
