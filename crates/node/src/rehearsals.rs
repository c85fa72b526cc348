//! A backup that is about to be handed a large shard *rehearses*: it builds the tables beforehand, and keeps them up to
//! date. So the shard stands still only for its last records, and not for a replay of its whole log.
//!
//! The primary is not told when its successor is ready. It allows a time that follows from the log's size, and a
//! successor that needs longer goes on from where it is. See `journal/rehearsing-a-handover.md`.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Duty, Epoch, NodeId, ShardId, Time, View};
use upwell_store::copies::Contents;

use crate::context::Context;
use crate::replay::{Purpose, Rehearsed};
use crate::{Output, Replay};

const LOOK_GAP: Duration = Duration::from_millis(250);
/// A quiet core is four times as fast.
const REPLAYED_BYTES_PER_MS: usize = 50_000;
/// A machine that is being taken away may have only half a minute.
const MAX_ALLOWANCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Rehearsals {
    stages: BTreeMap<ShardId, Stage>,
    /// No deadline is set for it, since a node hears from its peers as often.
    look_at: Time,
    view_version: u64,
    /// Those that this node is to be handed, by that view.
    expected: Vec<ShardId>,
    /// Since when each shard's own node could have had it back, by its configuration's version.
    homecomings: BTreeMap<ShardId, (u64, Time)>,
}

enum Stage {
    Running,
    Ready(Box<Rehearsed>),
    /// The promotion will meet the same panic, and deal with it.
    Failed,
}

/// How long a successor is given.
pub(crate) fn allowance(cx: &Context, shard: ShardId) -> Duration {
    let size_bytes = cx.copies.bytes_if_large(shard).unwrap_or(0);
    Duration::from_millis((size_bytes / REPLAYED_BYTES_PER_MS) as u64).min(MAX_ALLOWANCE)
}

/// As the coordinator will choose, unless something else changes first.
fn successor(view: &View, shard: ShardId, count_led: impl Fn(NodeId) -> usize) -> Option<NodeId> {
    let (config, home) = (view.shards.get(&shard)?, shard.home());
    let (primary, stays) = (config.primary?.node, |node| view.duty(node) == Duty::Working);
    if config.backups.iter().chain(&config.learners).any(|it| it.node == home) && stays(home) {
        return Some(home);
    }
    let backups = config.backups.iter().map(|it| it.node).filter(|_| !stays(primary));
    backups.filter(|node| stays(*node)).min_by_key(|node| count_led(*node))
}

impl Rehearsals {
    /// Those that `is_promoted` are left to [`Rehearsals::take`].
    pub fn poll(&mut self, cx: &mut Context, is_promoted: impl Fn(ShardId) -> bool) {
        if cx.now < self.look_at {
            return;
        }
        self.look_at = cx.now + LOOK_GAP;
        if std::mem::replace(&mut self.view_version, cx.view.version) != cx.view.version {
            let count_led =
                |node| cx.view.shards.values().filter(|it| it.primary.is_some_and(|it| it.node == node)).count();
            let is_mine = |shard: &ShardId| successor(cx.view, *shard, count_led) == Some(cx.me());
            self.expected = cx.copies.shards().filter(is_mine).collect();
        }
        let is_over = |shard: &ShardId, stage: &mut Stage| {
            !self.expected.contains(shard) && !is_promoted(*shard) && !matches!(stage, Stage::Running)
        };
        for (shard, stage) in self.stages.extract_if(.., is_over) {
            if let Stage::Ready(it) = stage {
                cx.outbox.push(Output::Replay(Replay::disposal(cx, shard, it.tables)));
            }
        }
        for shard in self.expected.clone() {
            if cx.copies.bytes_if_large(shard).is_some() && !is_promoted(shard) {
                self.go_on(cx, shard);
            }
        }
    }

    fn go_on(&mut self, cx: &mut Context, shard: ShardId) {
        let is_behind =
            |it: &Rehearsed| cx.copies.whole_batches(shard, Some(it.at)).is_none_or(|rest| rest.end != it.at);
        if self.stages.get(&shard).is_none_or(|stage| matches!(stage, Stage::Ready(it) if is_behind(it))) {
            let replay = self.take(cx, shard, Epoch(0), Purpose::Rehearsal).or_else(|| {
                Some(Replay::new(cx, shard, Epoch(0), cx.copies.whole_batches(shard, None)?, Purpose::Rehearsal))
            });
            if let Some(replay) = replay {
                self.stages.insert(shard, Stage::Running);
                cx.outbox.push(Output::Replay(replay));
            }
        }
    }

    pub fn is_running(&self, shard: ShardId) -> bool {
        matches!(self.stages.get(&shard), Some(Stage::Running))
    }

    /// `None` if it has panicked.
    pub fn handle_end(&mut self, shard: ShardId, rehearsed: Option<Box<Rehearsed>>) {
        self.stages.insert(shard, rehearsed.map_or(Stage::Failed, Stage::Ready));
    }

    /// A replay of the rest of the log, unless that has been cut short or compacted since.
    pub fn take(&mut self, cx: &mut Context, shard: ShardId, epoch: Epoch, purpose: Purpose) -> Option<Replay> {
        let Stage::Ready(earlier) = self.stages.remove(&shard)? else { return None };
        let Some(rest): Option<Contents> = cx.copies.whole_batches(shard, Some(earlier.at)) else {
            cx.outbox.push(Output::Replay(Replay::disposal(cx, shard, earlier.tables)));
            return None;
        };
        Some(Replay::new(cx, shard, epoch, rest, purpose).after(earlier))
    }

    /// Whether a primary is to wait before it says that the shard's own node is in sync, which would hand it over. It
    /// never does while the shard lacks a copy.
    pub fn delays_homecoming(&mut self, cx: &Context, shard: ShardId, version: u64) -> bool {
        self.homecomings
            .retain(|shard, (version, _)| cx.view.shards.get(shard).is_some_and(|it| it.version == *version));
        let (_, since) = *self.homecomings.entry(shard).or_insert((version, cx.now));
        cx.view.has_all_copies(shard) && cx.now < since + allowance(cx, shard)
    }
}
