//! Rations the demotions of silent backups.
//!
//! Each costs two views, and leaves a shard a copy short for a moment. On noisy machines most would be false alarms. So
//! every node counts those that it sees, and once there have been enough it asks for no more, which spares the leader
//! the asking too. A silent backup is then evicted after the usual timeout.

use upwell_protocol::{Duration, Peer, Time, View};

/// The demotions of one machine's copies are one incident for this long.
const INCIDENT: Duration = Duration::from_secs(2);
/// In the long run there is one incident in this time. As many may come together as there may be slow machines.
const INTERVAL: Duration = Duration::from_secs(10);

/// The machine of each incident, when it began, and until when it counts.
#[derive(Default)]
pub(crate) struct Demotions(Vec<(String, Time, Time)>);

impl Demotions {
    pub fn allow(&self, now: Time, view: &View, copy: Peer) -> bool {
        self.is_open(now, view, copy)
            || self.0.iter().filter(|(.., end)| now < *end).count() < view.most_slow_machines()
    }

    pub fn note(&mut self, now: Time, view: &View, copy: Peer) {
        self.0.retain(|(.., end)| now < *end);
        if let Some(info) = view.living(copy.node).filter(|_| !self.is_open(now, view, copy)) {
            self.0.push((info.machine.clone(), now, now + INTERVAL * view.most_slow_machines() as u32));
        }
    }

    pub fn note_view(&mut self, now: Time, before: &View, view: &View) {
        for shard in view.shards_changed_since(Some(before)) {
            // A shard that has lost all its backups is proving them again after a restart.
            let configs = before.shards.get(&shard).zip(view.shards.get(&shard));
            if let Some((old, new)) = configs.filter(|(_, new)| !new.backups.is_empty()) {
                new.learners.iter().filter(|it| old.backups.contains(it)).for_each(|it| self.note(now, view, *it));
            }
        }
    }

    fn is_open(&self, now: Time, view: &View, copy: Peer) -> bool {
        let machine = view.living(copy.node).map(|info| &info.machine);
        self.0.iter().any(|(other, began, _)| Some(other) == machine && now - *began < INCIDENT)
    }
}
