//! `upwell list`.

use serde::Serialize;
use upwell_protocol::watch::Query;
use upwell_watch::listing::{self, JobRow, NodeRow, WorkRow};
use upwell_watch::words;

use super::args::{List, Things};
use crate::{error::Error, say, table::table};

pub fn list(args: &List) -> Result<(), Error> {
    // One more than is wanted shows whether there are more.
    let (line, asked) = (&mut super::line(&args.target)?, args.limit.saturating_add(1));
    let work = |line, tasks, actors| {
        listing::work(line, args.node, &Query { tasks, actors, ..Query::default() }, asked as usize)
    };
    match args.things {
        Things::Nodes => print(args, listing::nodes(line, args.node, asked as usize)?, nodes),
        Things::Jobs => print(args, listing::jobs(line, args.node, asked as usize)?, jobs),
        Things::Actors => print(args, work(line, 0, asked)?, actors),
        Things::Tasks => print(args, work(line, asked, 0)?, tasks),
    }
    Ok(())
}

fn print<T: Serialize>(args: &List, mut rows: Vec<T>, lay_out: fn(&[T]) -> String) {
    let has_more = rows.len() > args.limit as usize;
    rows.truncate(args.limit as usize);
    say(if args.json { serde_json::json!(rows).to_string() } else { lay_out(&rows) });
    if has_more {
        eprintln!("There are more: raise --limit, or choose a --node.");
    }
}

fn nodes(rows: &[NodeRow]) -> String {
    let cells = |it: &NodeRow| {
        let cpus = format!("{} of {}", it.reserved_cpus, it.cpus);
        let [running, queued, actors] = [it.running, it.queued, it.actors].map(|count| count.to_string());
        let (stored, copies) = (words::bytes(it.blob_bytes), it.copies.to_string());
        [it.id.clone(), it.machine.clone(), it.state.into(), cpus, running, queued, actors, stored, copies]
    };
    table(
        ["ID", "MACHINE", "STATE", "CPUS HELD", "RUNNING", "QUEUED", "ACTORS", "STORED", "COPIES"],
        rows.iter().map(cells),
    )
}

fn jobs(rows: &[JobRow]) -> String {
    table(["ID", "KIND", "NODE"], rows.iter().map(|it| [it.id.clone(), it.kind.into(), it.node.clone()]))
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
