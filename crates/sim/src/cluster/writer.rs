//! One incarnation's writes to its disk: how long they take, and whether they keep to the rules.

use std::collections::BTreeSet;

use upwell_protocol::{DiskImage, DiskOp, Time, Volume};

use super::disk::Disk;
use super::events::HostEvent;
use crate::context::{Context, Event, HostIncarnation};
use crate::oracle::Promise;

pub struct Writer {
    incarnation: HostIncarnation,
    /// When each volume's latest sync completes.
    busy_until: [Time; 2],
    /// The files that this incarnation found, and those that it has appended to.
    found: BTreeSet<(Volume, String)>,
    pub appended: BTreeSet<(Volume, String)>,
    pub is_failing: bool,
}

impl Writer {
    pub fn new(now: Time, incarnation: HostIncarnation, image: &DiskImage) -> Self {
        let volumes = [(Volume::Log, &image.log), (Volume::Coordinator, &image.coordinator)];
        let found = volumes.iter().flat_map(|(volume, files)| files.keys().map(|name| (*volume, name.clone())));
        Writer {
            incarnation,
            busy_until: [now; 2],
            found: found.collect(),
            appended: BTreeSet::new(),
            is_failing: false,
        }
    }

    pub fn log_busy_until(&self) -> Time {
        self.busy_until[Volume::Log as usize]
    }

    pub fn stall(&mut self, until: Time) {
        self.busy_until = self.busy_until.map(|busy_until| busy_until.max(until));
    }

    pub fn write(&mut self, volume: Volume, op: DiskOp, disk: &mut Disk, cx: &mut Context) {
        match &op {
            DiskOp::Append { file, .. } | DiskOp::Write { file, .. } => {
                let key = (volume, file.clone());
                if self.found.contains(&key) {
                    cx.oracle.flag(Promise::Contract, format!("{file} was found at start-up, and then appended to"));
                }
                self.appended.insert(key);
            }
            DiskOp::Remove { file } | DiskOp::Replace { file, .. } => {
                self.found.remove(&(volume, file.clone()));
                self.appended.remove(&(volume, file.clone()));
            }
            DiskOp::Sync { ticket } => {
                let busy_until = &mut self.busy_until[volume as usize];
                *busy_until =
                    (cx.now() + cx.rng.around(cx.costs.sync) + cx.sync_delay(self.incarnation.host)).max(*busy_until);
                cx.agenda.add(*busy_until, Event::Host(self.incarnation, HostEvent::Synced(volume, *ticket)));
            }
        }
        disk.write(volume, op);
    }
}
