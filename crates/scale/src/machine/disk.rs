//! A disk that takes time and keeps nothing: no machine here comes back to read it.

use upwell_protocol::{DiskOp, Duration, Time, Volume};

use crate::client::Content;
use crate::costs::{Costs, micros};
use crate::meter::{Count, Meter};

/// Blobs are written in pieces of this size, so a log's sync waits for one at most.
const BLOB_PIECE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Disk {
    volumes: [Writer; 2],
    small_blobs_done_at: Time,
    blobs_done_at: Time,
}

/// One volume's thread. All that is asked of it while it syncs shares the next sync.
#[derive(Default)]
struct Writer {
    unsynced_bytes: u64,
    last_sync_begins_at: Time,
    done_at: Time,
}

impl Disk {
    /// For a sync, returns its ticket and when it is done.
    pub fn perform(
        &mut self,
        now: Time,
        volume: Volume,
        op: DiskOp,
        costs: &Costs,
        meter: &mut Meter,
    ) -> Option<(u64, Time)> {
        let writer = &mut self.volumes[volume as usize];
        match op {
            DiskOp::Append { bytes, .. } | DiskOp::Write { bytes, .. } | DiskOp::Replace { bytes, .. } => {
                writer.unsynced_bytes += bytes.len() as u64;
                meter.add(Count::DiskBytes, bytes.len() as u64);
                None
            }
            DiskOp::Remove { .. } => None,
            DiskOp::Sync { ticket } => {
                if writer.last_sync_begins_at <= now {
                    let queued = if self.blobs_done_at > now { costs.write(BLOB_PIECE_BYTES) } else { Duration::ZERO };
                    writer.last_sync_begins_at = writer.done_at.max(now);
                    writer.done_at = writer.last_sync_begins_at + queued + micros(costs.sync_us);
                    meter.add(Count::Syncs, 1);
                }
                writer.done_at = writer.done_at + costs.write(std::mem::take(&mut writer.unsynced_bytes));
                Some((ticket, writer.done_at))
            }
        }
    }

    /// When the blob is on disk.
    pub fn persist(&mut self, now: Time, content: Content, costs: &Costs, meter: &mut Meter) -> Time {
        meter.add(Count::DiskBytes, content.size_bytes);
        let writing = costs.write(content.size_bytes);
        self.blobs_done_at = self.blobs_done_at.max(now) + writing;
        if !content.is_small() {
            return self.blobs_done_at + micros(costs.sync_us);
        }
        // It has half of the disk at least.
        self.small_blobs_done_at = self.blobs_done_at.min(self.small_blobs_done_at.max(now) + 2 * writing);
        self.small_blobs_done_at + micros(costs.sync_us)
    }
}
