//! How long a silence may last. Safety never depends on these: they trade false alarms against time to recover.

use crate::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// On a healthy network, a node that is silent for this long is declared dead. The other waits are parts of it.
    pub failure: Duration,
    /// However slow the network has been, no one of those waits grows beyond this.
    pub longest: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Timeouts::USUAL
    }
}

impl Timeouts {
    pub const USUAL: Timeouts = Timeouts { failure: Duration::from_millis(1600), longest: Duration::from_secs(20) };

    /// Until a neighbour reports a node, or a primary asks to have a backup replaced.
    pub fn suspicion(self) -> Duration {
        self.failure * 5 / 8
    }

    /// The rest, in which the suspect may answer the leader.
    pub fn verdict(self) -> Duration {
        self.failure - self.suspicion()
    }

    /// Until a primary asks to do without a backup that does not answer. A false alarm costs little.
    pub fn demotion(self) -> Duration {
        self.failure / 20
    }

    /// Until the voters elect another leader.
    pub fn leader_silence(self) -> Duration {
        self.failure * 3 / 4
    }

    /// Until a leader that hears from no majority steps down.
    pub fn majority_silence(self) -> Duration {
        self.failure * 17 / 16
    }

    /// Until a node whose disk finishes no write falls silent. A healthy disk may stall for longer than a network does.
    pub fn hung_disk(self) -> Duration {
        self.failure * 5
    }

    /// One of the waits above, made longer because the network is slow.
    pub fn with_grace(self, usual: Duration, grace: Duration) -> Duration {
        (usual + grace).min(self.longest).max(usual)
    }
}
