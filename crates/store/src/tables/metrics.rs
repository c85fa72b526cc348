//! The metrics that programs have measured on this shard's node.
//!
//! A step says how much it has added in all, so a replay adds only what lies beyond the lost attempt. What has been
//! counted of an open step moves with its work item. A step that has finished says nothing when it is replayed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::metrics::{Change, Measures, MetricKind, Number, Reading, Series};
use upwell_protocol::{CallerId, ObjectId, ShardId, TaskId};

use super::delivery::Delivery;
use super::per_step::PerStep;
use super::record::ShardMessage;
use super::work_items::WorkItems;
use super::{Tables, WorkItem};

/// A program may make up labels without end. Beyond this, the tenth that have been idle longest are forgotten.
const MAX_SERIES: usize = 10_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Metrics {
    series: BTreeMap<(CallerId, Series), Kept>,
    pub(super) open: PerStep<Counted>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Kept {
    help: String,
    value: Number,
    at_ms: u64,
}

pub(super) type Gauges = Vec<((CallerId, Series), Kept)>;
pub(super) type OpenSteps = BTreeMap<TaskId, Counted>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Counted {
    updates: u64,
    sums: BTreeMap<Series, Number>,
}

impl Metrics {
    pub fn readings(&self, shard: ShardId) -> impl Iterator<Item = Reading> {
        self.series.iter().map(move |((driver, series), Kept { help, value, at_ms })| Reading {
            shard,
            driver: *driver,
            series: series.clone(),
            help: help.clone(),
            value: *value,
            at_ms: *at_ms,
        })
    }

    pub(super) fn take_over(&mut self, gauges: Gauges) {
        self.series.extend(gauges);
    }

    /// The actors that have ended come to share one value of each gauge.
    fn merge_ended(&mut self, shard: ShardId, work_items: &WorkItems) {
        let has_ended = |actor: ObjectId| work_items.get(&actor.task).is_none_or(WorkItem::is_dead);
        let is_of_ended = |series: &Series| series.setter().and_then(|it| it.parse().ok()).is_some_and(has_ended);
        for ((driver, series), kept) in Vec::from_iter(self.series.extract_if(.., |(_, series), _| is_of_ended(series)))
        {
            let sum = self.series.entry((driver, series.set_by(shard.home().to_string()))).or_default();
            *sum =
                Kept { value: (sum.value.get() + kept.value.get()).into(), at_ms: sum.at_ms.max(kept.at_ms), ..kept };
        }
    }

    /// Actors' gauges go first, since a gauge is right again once it is set, and a counter never.
    fn forget_idlest(&mut self) {
        let rank = |(key, kept): (&(CallerId, Series), &Kept)| (key.1.setter().is_none(), kept.at_ms, key.clone());
        let mut idlest: Vec<_> = self.series.iter().map(rank).collect();
        idlest.sort_unstable();
        idlest.into_iter().take(MAX_SERIES / 10).for_each(|(.., key)| drop(self.series.remove(&key)));
    }
}

/// `work_item` is set if the step is open.
pub(super) fn add(tables: &mut Tables, driver: CallerId, work_item: Option<TaskId>, measures: Measures) {
    let Tables { metrics, work_items, shard, .. } = tables;
    let (Measures { at_ms, step, changes }, mut of_no_step) = (measures, Counted::default());
    let counted = match work_item.zip(step) {
        Some((work_item, (step, updates))) => {
            let counted = metrics.open.entry(work_items, work_item, step);
            if updates <= counted.updates {
                return;
            }
            counted.updates = updates;
            counted
        }
        None => &mut of_no_step,
    };
    for Change { series, help, before, after } in changes {
        let is_gauge = series.kind == MetricKind::Gauge;
        let before = if is_gauge { before } else { counted.sums.insert(series.clone(), after).unwrap_or(before) };
        let kept = metrics.series.entry((driver, series)).or_default();
        let value = if is_gauge { after } else { (kept.value.get() + (after.get() - before.get())).into() };
        *kept = Kept { help, value, at_ms };
    }
    if metrics.series.len() > MAX_SERIES {
        metrics.merge_ended(*shard, work_items);
        if metrics.series.len() > MAX_SERIES - MAX_SERIES / 10 {
            metrics.forget_idlest();
        }
    }
}

/// The work item is about to move. An actor takes its gauges along, or they would count in the sums of two shards.
pub(super) fn send_ahead(d: &mut Delivery, work_item: &WorkItem, to: ShardId) {
    let (id, metrics) = (work_item.spec().id, &mut d.tables.metrics);
    let mut gauges = Gauges::new();
    if work_item.actor.is_some() && !metrics.series.is_empty() {
        let own = id.actor().object().to_string();
        gauges.extend(metrics.series.extract_if(.., |(_, series), _| series.setter() == Some(&own)));
    }
    if let Some(steps) = metrics.open.take(id) {
        d.send(to, ShardMessage::Counted(id, steps));
    }
    if !gauges.is_empty() {
        d.send(to, ShardMessage::Gauges(gauges));
    }
}
