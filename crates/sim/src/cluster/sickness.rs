//! Nodes that work, but slowly.

use upwell_protocol::{Duration, Time};

use crate::context::HostId;
use crate::rng::Rng;

/// TCP sends a lost packet again after this long, and holds back those behind it.
const RETRANSMISSION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub enum Sickness {
    /// Each sync takes about this much longer.
    SlowDisk(Duration),
    /// Each packet to the node or from it takes this much longer.
    SlowLink(Duration),
    LossyLink {
        percent: usize,
    },
}

/// Each with the time at which it ends.
#[derive(Default)]
pub struct Sicknesses(Vec<(HostId, Sickness, Time)>);

impl Sicknesses {
    pub fn add(&mut self, host: HostId, sickness: Sickness, until: Time) {
        self.0.push((host, sickness, until));
    }

    pub fn sync_delay(&self, now: Time, host: HostId, rng: &mut Rng) -> Duration {
        let delay =
            |sickness| if let Sickness::SlowDisk(delay) = sickness { rng.around(delay) } else { Duration::ZERO };
        self.of(now, [host; 2]).map(delay).sum()
    }

    pub fn packet_delay(&self, now: Time, ends: [HostId; 2], rng: &mut Rng) -> Duration {
        let delay = |sickness| match sickness {
            Sickness::SlowLink(delay) => delay,
            Sickness::LossyLink { percent } if rng.percent(percent) => RETRANSMISSION,
            _ => Duration::ZERO,
        };
        self.of(now, ends).map(delay).sum()
    }

    fn of(&self, now: Time, hosts: [HostId; 2]) -> impl Iterator<Item = Sickness> {
        self.0.iter().filter(move |(host, _, until)| hosts.contains(host) && now < *until).map(|(_, it, _)| *it)
    }
}
