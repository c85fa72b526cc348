//! Weighs what primaries say of the backups that hold them up.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, NodeId, Peer, Time};

/// One primary may itself be at fault. So it must keep on for this long, unless another says the same.
const LONE_WITNESS: Duration = Duration::from_secs(5);
/// A complaint that is not repeated in this time is forgotten.
const LAPSE: Duration = Duration::from_secs(4);

struct Complaint {
    witness: NodeId,
    first: Time,
    last: Time,
}

#[derive(Default)]
pub(crate) struct Complaints(BTreeMap<Peer, Complaint>);

impl Complaints {
    /// Returns whether the backup's node is now taken to be slow.
    pub fn note(&mut self, now: Time, copy: Peer, witness: NodeId) -> bool {
        self.0.retain(|_, complaint| now - complaint.last < LAPSE);
        let complaint = self.0.entry(copy).or_insert(Complaint { witness, first: now, last: now });
        complaint.last = now;
        complaint.witness != witness || now - complaint.first >= LONE_WITNESS
    }
}
