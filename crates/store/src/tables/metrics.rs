//! The metrics that programs have measured on this shard's node.
//!
//! A step says how much it has added in all, so a replay adds only what lies beyond the lost attempt. What has been
//! counted of an open step moves with its work item. A step that has finished says nothing when it is replayed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::metrics::{Change, Measures, MetricKind, Number, Reading, Series};
use upwell_protocol::{CallerId, ShardId, TaskId};

use super::Tables;
use super::delivery::Delivery;
use super::record::ShardMessage;

/// A program may make up labels without end. Beyond this, the tenth that have been idle longest are forgotten.
const MAX_SERIES: usize = 10_000;
const FEW_WORK_ITEMS: usize = 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Metrics {
    series: BTreeMap<(CallerId, Series), Kept>,
    /// By work item, and then by step.
    open: BTreeMap<TaskId, OpenSteps>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Kept {
    help: String,
    value: Number,
    at_ms: u64,
}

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

    pub(super) fn note_finish(&mut self, work_item: TaskId, step: TaskId) {
        if let Some(steps) = self.open.get_mut(&work_item)
            && steps.remove(&step).is_some()
            && steps.is_empty()
        {
            self.open.remove(&work_item);
        }
    }

    pub(super) fn take_over(&mut self, work_item: TaskId, steps: OpenSteps) {
        self.open.insert(work_item, steps);
    }

    fn forget_idlest(&mut self) {
        let mut idlest: Vec<_> = self.series.iter().map(|(key, kept)| (kept.at_ms, key.clone())).collect();
        idlest.sort_unstable();
        idlest.into_iter().take(MAX_SERIES / 10).for_each(|(_, key)| drop(self.series.remove(&key)));
    }
}

/// `work_item` is set if the step is open.
pub(super) fn add(tables: &mut Tables, driver: CallerId, work_item: Option<TaskId>, measures: Measures) {
    let Tables { metrics, work_items, .. } = tables;
    let (Measures { at_ms, step, changes }, mut of_no_step) = (measures, Counted::default());
    let counted = match work_item.zip(step) {
        Some((work_item, (step, updates))) => {
            if metrics.open.len().next_power_of_two().max(FEW_WORK_ITEMS) == metrics.open.len()
                && !metrics.open.contains_key(&work_item)
            {
                // Those that have failed never finish.
                metrics.open.retain(|id, _| work_items.get(id).is_some_and(|it| !it.is_dead()));
            }
            let counted = metrics.open.entry(work_item).or_default().entry(step).or_default();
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
        metrics.forget_idlest();
    }
}

/// The work item is about to move.
pub(super) fn send_ahead(d: &mut Delivery, work_item: TaskId, to: ShardId) {
    if let Some(steps) = d.tables.metrics.open.remove(&work_item) {
        d.send(to, ShardMessage::Counted(work_item, steps));
    }
}
