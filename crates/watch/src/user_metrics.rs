//! What programs have measured by `upwell.util.metrics`: for Prometheus as one node has it, and summed for the page.

use std::collections::BTreeMap;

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

/// A node that has taken over another's shard has that one's series too, so each is labelled with its shard.
pub(crate) fn render(mut readings: Vec<Reading>) -> String {
    // Prometheus wants each family together, and a histogram's buckets in order.
    let order = |it: &Reading| {
        let (bounds, labels): (Vec<_>, Vec<_>) =
            it.series.labels.iter().cloned().partition(|(key, _)| key == "le" && it.series.suffix == "_bucket");
        let bound = bounds.first().and_then(|(_, bound)| bound.parse::<f64>().ok()).unwrap_or(0.0).to_bits() as i64;
        let bound = if bound < 0 { bound ^ i64::MAX } else { bound };
        (family(&it.series), it.series.kind, it.shard, it.driver, labels, it.series.suffix.clone(), bound)
    };
    readings.sort_by_cached_key(order);
    let (mut page, mut last) = (String::new(), None::<(String, MetricKind)>);
    for Reading { shard, driver, series, help, value, .. } in readings {
        let name = family(&series);
        match &last {
            // Two programs disagree on what it is, and Prometheus would refuse the whole page.
            Some((other, kind)) if *other == name && *kind != series.kind => continue,
            Some((other, _)) if *other == name => {}
            _ => page += &format!("# HELP {name} {}\n# TYPE {name} {}\n", escaped(&help), word(series.kind)),
        }
        let label = |(key, value): &(String, String)| format!(",{key}=\"{}\"", escaped(value).replace('"', r#"\""#));
        let labels: String = series.labels.iter().map(label).collect();
        let (suffix, home, value) = (&series.suffix, shard.home(), number(value.get()));
        page += &format!("{name}{suffix}{{upwell_job=\"{driver}\",upwell_shard=\"{home}\"{labels}}} {value}\n");
        last = Some((name, series.kind));
    }
    page
}

/// From each node's. Of a gauge, the latest value on any.
pub(crate) fn rows<'a>(by_node: impl Iterator<Item = (NodeId, &'a [Reading])>) -> Vec<MetricRow> {
    // Two nodes may have told of a shard that has just changed hands.
    let mut tellers = BTreeMap::new();
    let all = by_node.flat_map(|(node, readings)| readings.iter().map(move |reading| (node, reading)));
    let readings = all.filter(|(node, it)| tellers.entry(it.shard).or_insert(*node) == node).map(|(_, it)| it);
    let mut rows = BTreeMap::<(CallerId, &str, MetricKind, &[(String, String)]), MetricRow>::new();
    for Reading { driver, series, value, at_ms, .. } in readings.filter(|it| it.series.suffix != "_bucket") {
        let (Series { name, kind, suffix, labels }, at_s) = (series, *at_ms as f64 / 1e3);
        let row = rows.entry((*driver, name, *kind, labels)).or_insert_with(|| MetricRow {
            driver: driver.to_string(),
            name: name.clone(),
            labels: labels.iter().cloned().collect(),
            kind: word(*kind),
            value: 0.0,
            count: None,
            at_s,
        });
        match kind {
            MetricKind::Gauge if at_s >= row.at_s => row.value = value.get(),
            MetricKind::Gauge => {}
            _ if suffix == "_count" => *row.count.get_or_insert(0.0) += value.get(),
            _ => row.value += value.get(),
        }
        row.at_s = row.at_s.max(at_s);
    }
    rows.into_values().map(|row| MetricRow { value: row.value / row.count.unwrap_or(1.0), ..row }).collect()
}
