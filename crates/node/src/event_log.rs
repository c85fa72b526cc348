//! Works out what the operator's log should say about a node's views and its shards' saves.

use upwell_protocol::events::LogEvent;
use upwell_protocol::{Duration, Map, NodeId, Peer, ShardConfig, ShardId, Time, View};

/// A shard whose save has taken this long is reported to have stopped saving.
const STALLED_AFTER: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// A change to a shard is reported by its primary, or by the voters if it has none.
pub(crate) fn describe_view(me: Peer, before: Option<&View>, view: &View, events: &mut Vec<LogEvent>) {
    let version = view.version;
    if before.is_none() {
        events.push(LogEvent::Admitted { view: version, members: view.members.len() });
    }
    if before.is_none_or(|before| before.voters != view.voters) {
        events.push(LogEvent::Voters { voters: view.voters.clone(), view: version });
    }
    // Every node sees every change, so only the voters speak of other nodes.
    if let Some(before) = before {
        let nodes = if view.voters.contains(&me.node) { view.members.keys().copied().collect() } else { vec![me.node] };
        let changed =
            nodes.into_iter().filter(|it| before.slowness(*it) != view.slowness(*it) && view.living(*it).is_some());
        events.extend(changed.map(|node| LogEvent::SlowNode { node, how: view.slowness(node) }));
    }
    let unknown = ShardConfig::default();
    for shard in view.shards_changed_since(before) {
        let Some(new) = view.shards.get(&shard) else { continue };
        let old = before.and_then(|before| before.shards.get(&shard)).map_or(&unknown, |old| old);
        if new.primary == Some(me) {
            for copy in old.followers().filter(|copy| new.holders().all(|holder| holder != *copy)) {
                let is_alive = view.living(copy.node).is_some_and(|info| info.peer == *copy);
                events.push(LogEvent::CopyDropped { shard, copy: copy.node, is_alive, view: version });
            }
            let (backups, learners) = (nodes(&new.backups), nodes(&new.learners));
            events.push(LogEvent::Copies { shard, epoch: new.epoch, backups, learners, view: version });
        } else if old.primary == Some(me) {
            events.push(LogEvent::HandedOver { shard, to: new.primary.map(|peer| peer.node), view: version });
        }
        if new.primary.is_none() && view.voters.contains(&me.node) {
            let awaited = new.last_in_sync.keys().copied().collect();
            events.push(LogEvent::NoPrimary { shard, awaited, lost: new.lost, view: version });
        }
    }
}

fn nodes(peers: &[Peer]) -> Vec<NodeId> {
    peers.iter().map(|peer| peer.node).collect()
}

/// Notices when a shard stops saving, and when it goes on. It has no deadline, since heartbeats wake the node anyway.
#[derive(Default)]
pub(crate) struct SaveMonitor {
    next_check: Time,
    /// When the save began for which each stalled shard is waiting.
    stalled: Map<ShardId, Time>,
}

impl SaveMonitor {
    /// `saves` has each shard that is waiting for a save, and since when.
    pub fn poll(
        &mut self,
        now: Time,
        me: NodeId,
        view: &View,
        saves: impl Iterator<Item = (ShardId, Time)>,
        events: &mut Vec<LogEvent>,
    ) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + CHECK_INTERVAL;
        let stalled: Map<_, _> = saves.filter(|(_, since)| now - *since >= STALLED_AFTER).collect();
        for (&shard, &since) in self.stalled.iter().filter(|(shard, since)| stalled.get(shard) != Some(since)) {
            if view.primary(shard).is_some_and(|primary| primary.node == me) {
                events.push(LogEvent::SavesResumed { shard, after: now - since });
            }
        }
        for (&shard, &since) in stalled.iter().filter(|(shard, since)| self.stalled.get(shard) != Some(since)) {
            let backups = view.shards.get(&shard).map(|config| nodes(&config.backups)).unwrap_or_default();
            events.push(LogEvent::SavesStopped { shard, waited: now - since, backups });
        }
        self.stalled = stalled;
    }
}
