//! `upwell top`.

use std::io::{self, IsTerminal};
use std::{thread, time::Duration};

use upwell_watch::listing::NodeRow;
use upwell_watch::{Monitor, Snapshot, words};

use super::args::Top;
use crate::{error::Error, say, table::table};

const PERIOD: Duration = Duration::from_secs(1);
const NODES_SHOWN: usize = 12;
const LINES_PER_LIST: usize = 4;
/// Workers report it every 10 s, while it is notable.
const SNAPSHOT_SHARE: &str = "upwell_snapshot_share";
const MAX_SHARE_AGE_S: f64 = 25.0;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

pub fn top(args: &Top) -> Result<(), Error> {
    let mut monitor = Monitor::new(super::line(&args.target)?);
    let mut latest = Ok(monitor.refresh()?);
    if args.once || args.json || !io::stdout().is_terminal() {
        thread::sleep(PERIOD);
        let snapshot = monitor.refresh()?;
        say(if args.json { serde_json::json!(snapshot).to_string() } else { screen(snapshot) });
        return Ok(());
    }
    loop {
        say(format_args!(
            "{CLEAR_SCREEN}{}",
            latest.map_or_else(|error: upwell_watch::Error| error.to_string(), screen)
        ));
        thread::sleep(PERIOD);
        latest = monitor.refresh();
    }
}

fn or_dash(value: Option<f64>, digits: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.digits$}"))
}

fn screen(mut snapshot: Snapshot) -> String {
    // Whatever is amiss comes first, and then the longest queues.
    snapshot.nodes.sort_by_key(|node| (node.state == "unheard", node.state == "ready", u32::MAX - node.queued));
    let Snapshot { nodes, at_s, .. } = &snapshot;
    let up = nodes.iter().filter(|node| node.state != "down").count();
    let mut lines =
        vec![format!("{up} of {} nodes up, {} shard(s) short of copies", nodes.len(), snapshot.shards_short)];
    lines.extend(snapshot.points.last().map(|point| {
        let percent = |share: Option<f64>| share.map_or("-".into(), |share| format!("{:.0}%", share * 100.0));
        let ms = |ms: Option<f64>| ms.map_or("-".into(), |ms| format!("{ms:.2} ms"));
        let [busy, reserved, local] = [Some(point.busy), Some(point.reserved), point.local].map(percent);
        let [p50, p99, save] = [point.overhead_p50_ms, point.overhead_p99_ms, point.save_p99_ms].map(ms);
        format!(
            "CPUs busy {busy}, reserved {reserved}; calls/s {:.0}; placed locally {local}\n\
             Overhead p50 {p50}, p99 {p99}; saves p99 {save}",
            point.calls_per_s
        )
    }));
    lines.extend(snapshot.outages.iter().chain(&snapshot.congestion).cloned());

    let cells = |it: &NodeRow| {
        let (busy, calls) = (format!("{} of {}", or_dash(it.busy_cpus, 1), it.cpus), or_dash(it.calls_per_s, 0));
        let [queued, actors] = [it.queued, it.actors].map(|count| count.to_string());
        [it.id.clone(), it.machine.clone(), it.state.into(), busy, calls, queued, actors, words::bytes(it.blob_bytes)]
    };
    let heading = ["NODE", "MACHINE", "STATE", "CPUS BUSY", "CALLS/S", "QUEUED", "ACTORS", "STORED"];
    lines.push(format!("\n{}", table(heading, nodes.iter().take(NODES_SHOWN).map(cells))));

    let mut list = |title: &str, items: Vec<String>| {
        lines.extend((!items.is_empty()).then(|| format!("\n{title}")));
        lines.extend(items.iter().take(LINES_PER_LIST).map(|item| format!("  {item}")));
    };
    let ago = |then_s: f64| words::duration(((at_s - then_s) * 1e6) as u64);
    let waiting = snapshot.tasks.iter().filter(|task| task.state != "running");
    list("Waiting", waiting.map(|task| format!("{} {}", task.label, task.why)).collect());
    let shares = snapshot.metrics.iter().filter(|it| it.name == SNAPSHOT_SHARE && at_s - it.at_s < MAX_SHARE_AGE_S);
    let mut shares: Vec<_> = shares.filter_map(|it| Some((it.value * 100.0, it.labels.get("work")?))).collect();
    shares.sort_by(|one, other| other.0.total_cmp(&one.0));
    list("Time in snapshots", shares.iter().map(|(percent, work)| format!("{percent:.0}% {work}")).collect());
    let failures = snapshot.events.iter().rev().filter(|event| event.is_cause);
    list("Failures", failures.map(|it| format!("{} ago: {}", ago(it.at_s), it.text)).collect());
    list("Errors", snapshot.errors.iter().map(|it| format!("{} × {}: {}", it.count, it.function, it.cause)).collect());
    lines.join("\n")
}
