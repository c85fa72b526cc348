//! The metrics that programs keep by `upwell.util.metrics`. Each shard adds up what is measured on its node.

use serde::{Deserialize, Serialize};

use crate::{CallerId, ShardId, TaskId};

/// A float that can be compared for equality.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Number(u64);

impl From<f64> for Number {
    fn from(value: f64) -> Self {
        Number(value.to_bits())
    }
}

impl Number {
    pub fn get(self) -> f64 {
        f64::from_bits(self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MetricKind {
    Counter,
    Gauge,
    Histogram,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Series {
    pub name: String,
    pub kind: MetricKind,
    /// Such as `_bucket`, for a histogram's parts.
    pub suffix: String,
    pub labels: Vec<(String, String)>,
}

impl Series {
    /// The label by which each actor has a gauge's value of its own. `util/metrics.py` gives it, and no reader sees it.
    const SETTER: &str = "__actor";

    pub fn setter(&self) -> Option<&str> {
        self.labels.iter().find(|(key, _)| key == Self::SETTER).map(|(_, actor)| actor.as_str())
    }

    pub fn set_by(self, setter: String) -> Self {
        let mut series = self.without_setter();
        series.labels.push((Self::SETTER.into(), setter));
        series
    }

    pub fn without_setter(mut self) -> Self {
        self.labels.retain(|(key, _)| key != Self::SETTER);
        self
    }
}

/// What has changed since a process last said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measures {
    /// Unix time, which the runtime fills in.
    pub at_ms: u64,
    /// The step that has measured these, and how many updates it has made in all. A replay counts them alike.
    pub step: Option<(TaskId, u64)>,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub series: Series,
    pub help: String,
    /// What the step had added to it when its process last said. A gauge has no use for this.
    pub before: Number,
    /// What it has added by now, or a gauge's value.
    pub after: Number,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub shard: ShardId,
    pub driver: CallerId,
    pub series: Series,
    pub help: String,
    pub value: Number,
    pub at_ms: u64,
}
