//! Ties the [cluster's clock](SharedClock) to this machine: its own clocks, its folder and its running workers.

use std::{os::fd::AsFd, path::PathBuf};

use upwell_link::boot::{self, monotonic_ns, this_boot};
use upwell_protocol::{Boot, Duration, Time};

use crate::blobs::Blobs;
use crate::disk::clock_note;
use crate::net::SharedClock;

const LOOK_GAP: Duration = Duration::from_millis(100);

pub struct Timekeeper {
    folder: Option<PathBuf>,
    look_at: Time,
    published_ns: Option<i64>,
}

impl Timekeeper {
    pub fn new(folder: Option<PathBuf>) -> Self {
        Timekeeper { folder, look_at: Time::default(), published_ns: None }
    }

    pub fn poll(&mut self, now: Time, clock: &mut SharedClock, blobs: &Blobs) {
        if now < self.look_at && !clock.has_news {
            return;
        }
        self.look_at = now + LOOK_GAP;
        let now_ns = monotonic_ns();
        if let Some((note, folder)) = clock.poll(now_ns, now_ns + boot::wall_ns()).zip(self.folder.clone()) {
            blobs.janitor().add(move || clock_note::write(&folder, note));
        }
        if let Some(offset_ns) = clock.told_offset_ns()
            && self.published_ns.replace(offset_ns) != Some(offset_ns)
        {
            boot::publish_offset(blobs.store.arena.as_fd(), offset_ns);
        }
    }
}

/// For a status: the cluster clock's start, by this machine's wall clock. It names this boot if that is the same.
pub fn by_wall_clock(clock: &SharedClock, founder: Boot) -> Boot {
    let (own, offset_ns) = (this_boot(), clock.offset_ns(founder));
    let id = if offset_ns == 0 { own.id } else { 0 };
    Boot { id, wall_ns: own.wall_ns - offset_ns }
}
