//! The blobs that this node is looking for, and when it next asks for each.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use upwell_protocol::{BlobId, Duration, Map, Time};

use crate::spreading::Detour;
use crate::trackers::Tracking;

/// A blob that makes no progress for this long is sought again. That costs a few small messages, and never its bytes.
pub(super) const FIRST_RETRY: Duration = Duration::from_millis(250);
const MAX_RETRY_DOUBLINGS: u32 = 4;

pub(super) struct Pull {
    pub at: Time,
    pub tries: u32,
    /// Where to ask next, in place of the blob's shard.
    pub source: Option<SocketAddr>,
    pub detour: Detour,
    /// Whether the last request brought a referral or an offer.
    pub is_answered: bool,
    /// `None` for a pull that goes to the primary.
    pub tracking: Option<Tracking>,
}

impl Pull {
    pub fn new(at: Time, source: Option<SocketAddr>) -> Self {
        Pull { at, tries: 0, source, detour: Detour::default(), is_answered: false, tracking: None }
    }

    /// The same pull, once it has asked again.
    pub fn retried(self, now: Time) -> Self {
        let at = now + FIRST_RETRY * (1 << self.tries.min(MAX_RETRY_DOUBLINGS));
        Pull { at, tries: self.tries + 1, source: None, is_answered: false, ..self }
    }
}

#[derive(Default)]
pub(super) struct Pulls {
    pulls: Map<BlobId, Pull>,
    timers: BTreeSet<(Time, BlobId)>,
}

impl Pulls {
    pub fn contains(&self, blob: BlobId) -> bool {
        self.pulls.contains_key(&blob)
    }

    /// Its time is changed only by [`Pulls::schedule`].
    pub fn get_mut(&mut self, blob: BlobId) -> Option<&mut Pull> {
        self.pulls.get_mut(&blob)
    }

    /// The soonest first.
    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.timers.iter().map(|(_, blob)| *blob)
    }

    pub fn schedule(&mut self, blob: BlobId, pull: Pull) {
        self.stop(blob);
        self.timers.insert((pull.at, blob));
        self.pulls.insert(blob, pull);
    }

    pub fn stop(&mut self, blob: BlobId) -> Option<Pull> {
        let pull = self.pulls.remove(&blob)?;
        self.timers.remove(&(pull.at, blob));
        Some(pull)
    }

    pub fn poll_due(&mut self, now: Time) -> Option<(BlobId, Pull)> {
        let &(_, blob) = self.timers.first().filter(|(at, _)| *at <= now)?;
        Some((blob, self.stop(blob).expect("a timer belongs to a pull")))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.first().map(|(at, _)| *at)
    }
}
