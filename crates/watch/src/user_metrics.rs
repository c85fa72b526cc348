//! What programs have measured by `upwell.util.metrics`: for Prometheus as one node has it, and summed for the page.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use upwell_protocol::metrics::{MetricKind, Reading, Series};
use upwell_protocol::{CallerId, NodeId};

#[derive(Serialize)]
pub struct MetricRow {
    pub driver: String,
    pub name: String,
    pub labels: BTreeMap<String, String>,
    pub kind: &'static str,
    /// A histogram's is its mean.
    pub value: f64,
    /// Of a histogram's observations.
    pub count: Option<f64>,
    pub at_s: f64,
}

fn word(kind: MetricKind) -> &'static str {
    match kind {
        MetricKind::Counter => "counter",
        MetricKind::Gauge => "gauge",
        MetricKind::Histogram => "histogram",
    }
}

/// As Ray names it.
fn family(Series { name, kind, .. }: &Series) -> String {
    let suffix = if *kind == MetricKind::Counter && !name.ends_with("_total") { "_total" } else { "" };
    format!("ray_{name}{suffix}")
}

fn escaped(text: &str) -> String {
    text.replace('\\', r"\\").replace('\n', r"\n")
}

fn number(value: f64) -> String {
    value.to_string().replace("inf", if value > 0.0 { "+Inf" } else { "Inf" })
}

/// A name for each family and kind. Prometheus would refuse a page on which two share one, or a histogram's part.
fn family_names(readings: &[Reading]) -> BTreeMap<(String, MetricKind), String> {
    let mut families =
        Vec::from_iter(BTreeSet::from_iter(readings.iter().map(|it| (family(&it.series), it.series.kind))));
    families.sort_by_key(|(_, kind)| *kind != MetricKind::Histogram);
    let mut taken = BTreeSet::new();
    let name = |(family, kind): (String, MetricKind)| {
        let suffixes = if kind == MetricKind::Histogram { &["", "_bucket", "_count", "_sum"][..] } else { &[""] };
        let mut name = family.clone();
        while suffixes.iter().any(|suffix| taken.contains(&format!("{name}{suffix}"))) {
            name += &format!("_{}{}", word(kind), if kind == MetricKind::Counter { "_total" } else { "" });
        }
        taken.extend(suffixes.iter().map(|suffix| format!("{name}{suffix}")));
        ((family, kind), name)
    };
    families.into_iter().map(name).collect()
}

/// A node that has taken over another's shard has that one's series too, so each is labelled with its shard.
pub(crate) fn render(readings: Vec<Reading>) -> String {
    let names = family_names(&readings);
    let renamed = |it: Reading| {
        let name = names[&(family(&it.series), it.series.kind)].clone();
        Reading { series: Series { name, ..it.series.without_setter() }, ..it }
    };
    let mut readings = Vec::from_iter(readings.into_iter().map(renamed));
    // Prometheus wants each family together, and a histogram's buckets in order.
    let order = |it: &Reading| {
        let (bounds, labels): (Vec<_>, Vec<_>) =
            it.series.labels.iter().cloned().partition(|(key, _)| key == "le" && it.series.suffix == "_bucket");
        let bound = bounds.first().and_then(|(_, bound)| bound.parse::<f64>().ok()).unwrap_or(0.0).to_bits() as i64;
        let bound = if bound < 0 { bound ^ i64::MAX } else { bound };
        (it.series.name.clone(), it.shard, it.driver, labels, it.series.suffix.clone(), bound)
    };
    readings.sort_by_cached_key(order);
    readings.dedup_by(|next, kept| {
        let is_same = (next.shard, next.driver, &next.series) == (kept.shard, kept.driver, &kept.series);
        if is_same {
            kept.value = (kept.value.get() + next.value.get()).into();
        }
        is_same
    });
    let (mut page, mut last) = (String::new(), None);
    for Reading { shard, driver, series, help, value, .. } in readings {
        let name = &series.name;
        if last.replace(name.clone()).as_ref() != Some(name) {
            page += &format!("# HELP {name} {}\n# TYPE {name} {}\n", escaped(&help), word(series.kind));
        }
        let label = |(key, value): &(String, String)| format!(",{key}=\"{}\"", escaped(value).replace('"', r#"\""#));
        let labels: String = series.labels.iter().map(label).collect();
        let (suffix, home, value) = (&series.suffix, shard.home(), number(value.get()));
        page += &format!("{name}{suffix}{{upwell_job=\"{driver}\",upwell_shard=\"{home}\"{labels}}} {value}\n");
    }
    page
}

/// From each node's. A gauge has a value for each actor, and one for all else, which is the latest on any node.
pub(crate) fn rows<'a>(by_node: impl Iterator<Item = (NodeId, &'a [Reading])>) -> Vec<MetricRow> {
    // Two nodes may have told of a shard that has just changed hands.
    let mut tellers = BTreeMap::new();
    let all = by_node.flat_map(|(node, readings)| readings.iter().map(move |reading| (node, reading)));
    let readings = all.filter(|(node, it)| tellers.entry(it.shard).or_insert(*node) == node).map(|(_, it)| it);
    let (mut gauges, others): (Vec<_>, Vec<_>) = readings.partition(|it| it.series.kind == MetricKind::Gauge);
    gauges.sort_by_key(|it| (it.driver, &it.series, std::cmp::Reverse(it.at_ms)));
    gauges.dedup_by_key(|it| (it.driver, &it.series));
    let mut rows = BTreeMap::<(CallerId, Series), MetricRow>::new();
    for Reading { driver, series, value, at_ms, .. } in gauges.into_iter().chain(others) {
        let (mut whole, at_s) = (series.clone().without_setter(), *at_ms as f64 / 1e3);
        let suffix = std::mem::take(&mut whole.suffix);
        if suffix == "_bucket" {
            continue;
        }
        let Series { name, kind, labels, .. } = &whole;
        let row = rows.entry((*driver, whole.clone())).or_insert_with(|| MetricRow {
            driver: driver.to_string(),
            name: name.clone(),
            labels: labels.iter().cloned().collect(),
            kind: word(*kind),
            value: 0.0,
            count: None,
            at_s,
        });
        *(if suffix == "_count" { row.count.get_or_insert(0.0) } else { &mut row.value }) += value.get();
        row.at_s = row.at_s.max(at_s);
    }
    rows.into_values().map(|row| MetricRow { value: row.value / row.count.unwrap_or(1.0), ..row }).collect()
}
