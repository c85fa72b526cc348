//! Decides what becomes of a shard that has panicked: it starts again from its log, or it is quarantined.
//!
//! It starts again on this same node, under a new epoch. Handing it to a backup would hand over the cause as well,
//! since drivers repeat their requests, shards repeat their shard messages, and the log is the same everywhere.

use std::collections::BTreeMap;

use upwell_protocol::{CallerId, Durability, Duration, Epoch, ShardChange, ShardId, Time, View};

/// A shard is quarantined at this many panics in a row.
const MAX_STRIKES: u32 = 3;
/// Panics are no longer in a row once the shard has run for this long between them.
const STRIKE_MEMORY: Duration = Duration::from_secs(600);
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Supervisor {
    strikes: BTreeMap<ShardId, Strikes>,
    /// The shards that have panicked, until the view shows what is to become of them.
    stopped: BTreeMap<ShardId, Stopped>,
}

struct Strikes {
    count: u32,
    /// The driver whose request was being served at the last.
    driver: Option<CallerId>,
    message: String,
    /// `None` until the shard is running again, since a replay may take any time.
    running_since: Option<Time>,
}

struct Stopped {
    epoch: Epoch,
    quarantine: Option<String>,
    propose_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Restart,
    /// The shard is restarted without the driver, which has now brought it down twice.
    EndDriver,
    Quarantine,
}

impl Supervisor {
    /// `driver` is the one whose request was being served, if any was.
    pub fn handle_panic(
        &mut self,
        now: Time,
        view: &View,
        (shard, epoch): (ShardId, Epoch),
        driver: Option<CallerId>,
        message: &str,
    ) -> Verdict {
        let is_recent = |earlier: &Strikes| earlier.running_since.is_none_or(|since| now - since < STRIKE_MEMORY);
        let earlier = self.strikes.remove(&shard).filter(is_recent);
        let count = earlier.as_ref().map_or(0, |earlier| earlier.count) + 1;
        let verdict = if view.cluster_config.durability == Durability::None {
            // There is no log to start again from.
            Verdict::Quarantine
        } else if driver.is_some() && earlier.is_some_and(|earlier| earlier.driver == driver) {
            Verdict::EndDriver
        } else if count >= MAX_STRIKES {
            Verdict::Quarantine
        } else {
            Verdict::Restart
        };
        if verdict != Verdict::Quarantine {
            // Those two were the driver's. Otherwise running its script once more would quarantine the shard.
            let (count, driver) = if verdict == Verdict::EndDriver { (count - 2, None) } else { (count, driver) };
            self.strikes.insert(shard, Strikes { count, driver, message: message.to_owned(), running_since: None });
        }
        let quarantine = (verdict == Verdict::Quarantine).then(|| message.to_owned());
        self.stopped.insert(shard, Stopped { epoch, quarantine, propose_at: now });
        verdict
    }

    /// Returns the message of the panic that the shard has now come back from, if it has.
    pub fn handle_running(&mut self, now: Time, shard: ShardId) -> Option<&str> {
        let strikes = self.strikes.get_mut(&shard).filter(|strikes| strikes.running_since.is_none())?;
        strikes.running_since = Some(now);
        Some(&strikes.message)
    }

    /// What to ask of the coordinator.
    pub fn poll(&mut self, now: Time, view: &View) -> Vec<ShardChange> {
        let mut changes = Vec::new();
        self.stopped.retain(|&shard, stopped| {
            let Some(config) = view.shards.get(&shard).filter(|config| config.epoch == stopped.epoch && !config.lost)
            else {
                return false;
            };
            if stopped.propose_at <= now {
                stopped.propose_at = now + PROPOSAL_INTERVAL;
                let quarantine = stopped.quarantine.clone();
                changes.push(ShardChange::Restart { shard, version: config.version, quarantine });
            }
            true
        });
        changes
    }

    pub fn deadline(&self) -> Option<Time> {
        self.stopped.values().map(|stopped| stopped.propose_at).min()
    }
}
