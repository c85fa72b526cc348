//! `upwell list`.

use serde::Serialize;
use upwell_protocol::watch::Query;
use upwell_watch::listing::{self, JobRow, Listed, NamedMetricRow, NodeRow, WorkRow};
use upwell_watch::{FunctionRow, ProgramRow, unix_s, words};

use super::args::{List, Things};
use crate::{error::Error, say, table::table};

pub fn list(args: &List) -> Result<(), Error> {
    // One more than is wanted shows whether there are more.
    let (line, asked) = (&mut super::line(&args.target)?, args.limit.saturating_add(1));
    let work = |line, tasks, actors| {
        listing::work(line, args.node, &Query { tasks, actors, ..Query::default() }, asked as usize)
    };
    match args.things {
        Things::Nodes => print(args, Listed::new(listing::nodes(line, args.node, asked as usize)?, []), nodes),
        Things::Jobs => print(args, listing::jobs(line, args.node, asked as usize)?, jobs),
        Things::Metrics => print(args, listing::metrics(line, args.node)?, metrics),
        Things::Actors => print(args, work(line, 0, asked)?, actors),
        Things::Tasks => print(args, work(line, asked, 0)?, tasks),
    }
    Ok(())
}

fn print<T: Serialize>(args: &List, listed: Listed<T>, lay_out: fn(&[T]) -> String) {
    let Listed { mut rows, silent, crowded } = listed;
    let has_more = rows.len() > args.limit as usize;
    rows.truncate(args.limit as usize);
    say(if args.json { serde_json::json!(rows).to_string() } else { lay_out(&rows) });
    if has_more {
        eprintln!("There are more: raise --limit, or choose a --node.");
    } else if let Some(node) = crowded.first() {
        eprintln!("There may be more: node {node} has listed as many as it can.");
    }
    if !silent.is_empty() {
        let nodes = Vec::from_iter(silent).join(", ");
        eprintln!(
            "This is incomplete: node {nodes}, or its shard, has not answered. `upwell status` shows what is down."
        );
    }
}

fn nodes(rows: &[NodeRow]) -> String {
    let cells = |it: &NodeRow| {
        let cpus = format!("{} of {}", it.reserved_cpus, it.cpus);
        let [running, queued, actors] = [it.running, it.queued, it.actors].map(|count| count.to_string());
        let (stored, copies) = (words::bytes(it.blob_bytes), it.copies.to_string());
        let gpus = if it.gpus > 0.0 { format!("{} of {}", it.reserved_gpus, it.gpus) } else { "-".into() };
        let memory = format!("{} of {}", words::bytes(it.memory_used_bytes), words::bytes(it.memory_bytes));
        [
            it.id.clone(),
            it.machine.clone(),
            it.state.into(),
            cpus,
            gpus,
            memory,
            running,
            queued,
            actors,
            stored,
            copies,
        ]
    };
    table(
        [
            "ID",
            "MACHINE",
            "STATE",
            "CPUS HELD",
            "GPUS HELD",
            "MEMORY",
            "RUNNING",
            "QUEUED",
            "ACTORS",
            "STORED",
            "COPIES",
        ],
        rows.iter().map(cells),
    )
}

fn jobs(rows: &[JobRow]) -> String {
    let cells = |it: &JobRow| {
        let program = it.program.clone().unwrap_or(ProgramRow { state: "idle", ..ProgramRow::default() });
        let sum = |count: fn(&FunctionRow) -> u64| program.functions.iter().map(count).sum::<u64>().to_string();
        let [done, failed, left] = [sum(|it| it.succeeded), sum(|it| it.failed), sum(|it| it.running + it.waiting)];
        let started =
            program.started_s.map(|at_s| format!("{} ago", words::duration(((unix_s() - at_s) * 1e6) as u64)));
        let until_s = program.ended_s.unwrap_or_else(unix_s);
        let took = program.started_s.map(|at_s| words::duration(((until_s - at_s) * 1e6) as u64));
        let state = match program.exit_status.filter(|_| program.state != "stopped") {
            Some(status) => format!("{} ({status})", program.state),
            None => program.state.into(),
        };
        let [name, owner, node, started, took, command] =
            [program.name, program.owner, it.node.clone(), started, took, program.command]
                .map(|cell| cell.unwrap_or("-".into()));
        [it.id.clone(), name, owner, state, node, started, took, done, failed, left, command]
    };
    let heading = ["ID", "NAME", "OWNER", "STATE", "NODE", "STARTED", "TIME", "DONE", "FAILED", "LEFT", "COMMAND"];
    table(heading, rows.iter().map(cells))
}

fn metrics(rows: &[NamedMetricRow]) -> String {
    let cells = |NamedMetricRow { job, row }: &NamedMetricRow| {
        let labels = Vec::from_iter(row.labels.iter().map(|(key, value)| format!("{key}={value:?}"))).join(",");
        let value = row.count.map_or(row.value.to_string(), |count| format!("mean {} of {count}", row.value));
        let changed = format!("{} ago", words::duration(((unix_s() - row.at_s) * 1e6) as u64));
        [job.clone().unwrap_or(row.driver.clone()), row.name.clone(), labels, row.kind.into(), value, changed]
    };
    table(["JOB", "NAME", "LABELS", "KIND", "VALUE", "CHANGED"], rows.iter().map(cells))
}

fn actors(rows: &[WorkRow]) -> String {
    let cells = |it: &WorkRow| {
        let actor = it.actor.as_ref()?;
        let (name, age) = (actor.name.clone(), actor.checkpoint_age_us.map(words::duration));
        let [name, age] = [name, age].map(|cell| cell.unwrap_or("-".into()));
        let (replay, restarts) = (words::duration(actor.replay_us), actor.restarts.to_string());
        let (origin, kept) = (format!("{:?}", actor.restores_from).to_lowercase(), words::bytes(actor.kept_bytes));
        let [id, class, node] = [&it.id, &it.label, &it.node].map(String::clone);
        Some([id, class, name, node, it.state.into(), origin, age, replay, kept, restarts])
    };
    table(
        ["ID", "CLASS", "NAME", "NODE", "STATE", "RESTORES FROM", "CHECKPOINT AGE", "TO REPLAY", "KEPT", "RESTARTS"],
        rows.iter().filter_map(cells),
    )
}

fn tasks(rows: &[WorkRow]) -> String {
    let cells = |it: &WorkRow| {
        let origin = if it.has_savepoint { "savepoint" } else { "beginning" };
        [it.id.clone(), it.label.clone(), it.node.clone(), origin.into(), it.why.clone()]
    };
    table(["ID", "FUNCTION", "NODE", "RESTORES FROM", "STATE"], rows.iter().map(cells))
}
