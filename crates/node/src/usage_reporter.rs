//! Tells the leader what is on this node's disk, when that has changed or the leader has.

use upwell_protocol::{DiskSpace, DiskUsage, Duration, NodeId, Time, View};
use upwell_store::copies::Copies;

use crate::blobs::CopySizes;

/// The least time between two reports. It grows with the cluster, which bounds what the leader hears in a second.
const MIN_GAP: Duration = Duration::from_millis(100);
const GAP_PER_MEMBER: Duration = Duration::from_millis(2);
/// A report may be lost, and logs grow too. So one is made after this many of those gaps in any case.
const REFRESH_GAPS: u32 = 20;
/// Blobs have changed enough once they have by this small a part of the disk's reserve.
const NOTICEABLE_RATIO: u64 = 16;

#[derive(Default)]
pub(crate) struct UsageReporter {
    last: Option<(Option<NodeId>, DiskSpace, u64)>,
    reported_at: Time,
    due: Option<Time>,
}

impl UsageReporter {
    pub fn poll(
        &mut self,
        now: Time,
        view: &View,
        leader: Option<NodeId>,
        space: DiskSpace,
        copies: &Copies,
        sizes: &CopySizes,
    ) -> Option<DiskUsage> {
        let has_changed = self.last.is_none_or(|(told, earlier, blob_bytes)| {
            told != leader
                || space.differs_from(&earlier)
                || blob_bytes.abs_diff(sizes.total_bytes()) > space.reserve_bytes / NOTICEABLE_RATIO
        });
        let gap = MIN_GAP + GAP_PER_MEMBER * view.members.len() as u32;
        if now < *self.due.insert(self.reported_at + gap * if has_changed { 1 } else { REFRESH_GAPS }) {
            return None;
        }
        let last = Some((leader, space, sizes.total_bytes()));
        *self = UsageReporter { last, reported_at: now, due: Some(now + gap * REFRESH_GAPS) };
        let copies = copies.log_sizes().map(|(shard, log_bytes)| (shard, log_bytes + sizes.bytes_of(shard))).collect();
        Some(DiskUsage { space, copies })
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}
