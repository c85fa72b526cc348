//! What keeps a shard that is down from holding up a name.
//!
//! A shard answers from what it was told only for a *lease*, which runs from when it asked. So once every lease has run
//! out, a recall need not wait for those that are silent. The primary keeps the time, and records each [`Lapse`].

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};
use upwell_protocol::ShardId;

use super::delivery::Delivery;
use super::{Tables, names};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct NameLeases {
    /// Listings that are kept only for the sake of a recall.
    pub expired: BTreeSet<String>,
    /// Inquiries whose answers will have expired when they come.
    pub overdue: BTreeSet<String>,
    /// The number of each recall, which it gets anew whenever it has more shards to await.
    pub recalls: BTreeMap<String, u64>,
    last_recall: u64,
    /// Answers that were given up on. A channel keeps its order, so each is the next of its kind from that shard.
    waived: Vec<(ShardId, String, Owed)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Owed {
    Tell,
    Forgotten,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Lapse {
    /// All that this shard has asked so far is too old to answer later lookups.
    Leases,
    /// The recalls up to this number have outlasted every lease.
    Recalls(u64),
    /// This shard is down, so those who have asked it go on to the next of their route.
    Source(ShardId),
}

impl NameLeases {
    pub fn note_recall(&mut self, key: &str) {
        self.last_recall += 1;
        self.recalls.insert(key.to_owned(), self.last_recall);
    }

    /// Returns whether this answer was given up on.
    pub fn take_waived(&mut self, from: ShardId, key: &str, owed: Owed) -> bool {
        let found = self.waived.iter().position(|it| (it.0, &*it.1, it.2) == (from, key, owed));
        found.map(|index| self.waived.swap_remove(index)).is_some()
    }

    pub fn mourn_shard(&mut self, lost: ShardId) {
        self.waived.retain(|(shard, ..)| *shard != lost);
    }
}

/// Whether [`Lapse::Leases`] would change anything.
pub fn has_leases(tables: &Tables) -> bool {
    let Tables { shard, registry, names, name_leases, .. } = tables;
    shard != registry
        && (names.listings.len() > name_leases.expired.len() || names.inquiries.len() > name_leases.overdue.len())
}

/// The numbers of the recalls that are under way. One from before there were leases has zero.
pub fn recalls(tables: &Tables) -> impl Iterator<Item = u64> {
    tables.names.recalls.keys().map(|key| tables.name_leases.recalls.get(key).copied().unwrap_or_default())
}

/// The shards whose answers are awaited, and that others could stand in for.
pub fn sources(tables: &Tables) -> impl Iterator<Item = ShardId> {
    tables.names.inquiries.values().filter(|inquiry| inquiry.route.len() > 1).map(|inquiry| inquiry.route[0])
}

pub(super) fn apply(d: &mut Delivery, lapse: Lapse) {
    let Tables { names, name_leases, .. } = &mut *d.tables;
    match lapse {
        Lapse::Leases => {
            name_leases.expired = names.listings.keys().cloned().collect();
            name_leases.overdue = names.inquiries.keys().cloned().collect();
        }
        Lapse::Recalls(last) => {
            let mut ended = Vec::new();
            for (key, recall) in names.recalls.iter_mut().filter(|it| name_leases.recalls.get(it.0) <= Some(&last)) {
                let silent = mem::take(&mut recall.awaited).into_iter();
                name_leases.waived.extend(silent.map(|shard| (shard, key.clone(), Owed::Forgotten)));
                ended.push(key.clone());
            }
            ended.iter().for_each(|key| names::end_recall_if_done(d, key));
        }
        Lapse::Source(down) => {
            let stuck = names.inquiries.extract_if(.., |_, it| it.route.len() > 1 && it.route[0] == down);
            for (key, names::Inquiry { route, askers, latecomers }) in stuck.collect::<Vec<_>>() {
                d.tables.name_leases.overdue.remove(&key);
                d.tables.name_leases.waived.push((down, key.clone(), Owed::Tell));
                names::look_up(d, &key, [askers, latecomers].concat(), route[1..].to_vec());
            }
        }
    }
}
