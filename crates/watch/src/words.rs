//! States and incidents, in plain words.

use upwell_protocol::watch::{Incident, State, Subject, What, WorkItemReport};
use upwell_protocol::{Demand, NodeId, NodeInfo, Placement, View};

/// Its key begins with its namespace.
pub fn actor_name(key: &str) -> &str {
    key.split_once('/').map_or(key, |(_, name)| name)
}

pub fn duration(us: u64) -> String {
    match us as f64 {
        us if us < 1e3 => format!("{us} µs"),
        us if us < 1e6 => format!("{:.1} ms", us / 1e3),
        us if us < 120e6 => format!("{:.1} s", us / 1e6),
        us if us < 7_200e6 => format!("{:.0} min", us / 60e6),
        us => format!("{:.1} h", us / 3_600e6),
    }
}

pub fn bytes(count: u64) -> String {
    let power = (count.max(1).ilog10() / 3).min(4);
    format!("{:.0} {}", count as f64 / 1e3f64.powi(power as i32), ["B", "kB", "MB", "GB", "TB"][power as usize])
}

/// One word, for programs and for columns.
pub fn state(state: &State) -> &'static str {
    match state {
        State::AwaitingArgument(_) | State::Behind(_) => "waiting",
        State::FetchingArgument(_) => "fetching",
        State::Queued => "queued",
        State::AwaitingWorker => "starting",
        State::Running { .. } | State::Serving(_) => "running",
        State::Blocked { .. } => "blocked",
        State::Replaying { .. } => "replaying",
        State::Idle => "idle",
        State::Suspended => "suspended",
        State::Dead(_) => "dead",
    }
}

/// Follows the work item's name in a sentence.
pub fn why(work_item: &WorkItemReport, view: &View) -> String {
    match &work_item.state {
        State::AwaitingArgument(_) => "is waiting for an argument that has not been computed yet".into(),
        State::FetchingArgument(_) => "is waiting for a large argument to be fetched or rebuilt".into(),
        State::Behind(Some(_)) => "is behind an earlier call to its actor".into(),
        State::Behind(None) => "is waiting for its actor to be ready, or for an earlier call's arguments".into(),
        State::Queued => work_item.demand.as_ref().map(|demand| why_queued(demand, view)).unwrap_or_default(),
        State::AwaitingWorker => "has its resources, and is waiting for a worker process to start".into(),
        State::Running { for_us } => format!("has been running for {}", duration(*for_us)),
        State::Blocked { for_us, .. } => format!("began {} ago, and is blocked in a get or a wait", duration(*for_us)),
        State::Serving(_) => "is busy with a call".into(),
        State::Replaying { left } => format!("is recovering, with {left} step(s) left to replay"),
        State::Idle => "is idle".into(),
        State::Suspended => "is suspended, since its job is parked or its driver is out of touch".into(),
        State::Dead(reason) => format!("has ended: {reason}"),
    }
}

fn why_queued(demand: &Demand, view: &View) -> String {
    let Demand { resources: needs, placement, constraints, .. } = demand;
    let suits = constraints.filter(view, needs);

    let is_large_enough = |info: &&NodeInfo| info.resources.covers(needs);
    match placement {
        _ if let Some(node) = demand.awaited_disk(view) => {
            format!("needs node {node}, which takes no work while its disk is full. It waits for room there")
        }
        Placement::Node { node, soft: false } if view.working(*node).is_none() => {
            format!("may run only on node {node}, which is down")
        }
        _ if !constraints.unfit.is_empty() && !view.living_nodes().filter(is_large_enough).any(&suits) => {
            "cannot be restored from its snapshot on any node. The log of each says what it lacks".into()
        }
        _ if constraints.bundle_slot.is_some() => format!("is waiting for {needs} in its placement group"),
        _ if !view.living_nodes().any(|info| is_large_enough(&info)) => {
            format!("needs {needs}, which no node has. It waits for such a node to join")
        }
        _ if !view.living_nodes().filter(is_large_enough).any(suits) => {
            format!("needs {needs}, which no node with the labels that it selects has")
        }
        Placement::Node { node, .. } => format!("is queued until {needs} is free on node {node}"),
        _ => format!("is queued until {needs} is free. Other tasks, actors or groups hold it"),
    }
}

pub fn kind(what: &What) -> &'static str {
    match what {
        What::Died | What::Crashed | What::Failed(_) | What::Panicked(_) | What::CopiesShort => "failure",
        What::TakenOver { .. } | What::CopiesRestored { .. } | What::Rescued { .. } => "recovery",
        What::Restored { .. } | What::Rebuilt => "recovery",
        What::Joined | What::Left | What::Started | What::HeldBack => "change",
    }
}

/// `on` is the node that told of it.
pub fn incident(Incident { subject, what, .. }: &Incident, on: NodeId) -> String {
    let subject = match subject {
        Subject::Node(node, _) => format!("Node {node}"),
        Subject::Shard(shard) => format!("Shard {}", shard.home()),
        Subject::WorkItem(_, label) => label.clone(),
        Subject::Blob(_) => "A lost value".into(),
    };
    let what = match what {
        What::Joined => "joined".into(),
        What::Died => "died".into(),
        What::Left => "left".into(),
        // A small shard is rebuilt within one turn of the node's loop, during which its clock stands still.
        What::TakenOver { work_items, took_us: 0 } => {
            format!("was rebuilt on node {on}, with {work_items} task(s) and actor(s)")
        }
        What::TakenOver { work_items, took_us } => {
            format!("was rebuilt on node {on}, with {work_items} task(s) and actor(s), in {}", duration(*took_us))
        }
        What::Panicked(message) => format!("met a bug in Upwell on node {on}: {message}"),
        What::CopiesShort => "is short of copies".into(),
        What::CopiesRestored { took_us } => format!("has all its copies again, after {}", duration(*took_us)),
        What::Crashed => format!("lost its worker on node {on}"),
        What::Rescued { to } => format!("lost its node, and was sent to node {to}"),
        What::Started => format!("was started on node {on}"),
        What::Restored { replayed: 0, .. } => format!("was restored on node {on}, with nothing to replay"),
        What::Restored { replayed, took_us } => {
            format!("was restored on node {on}, replaying {replayed} step(s) in {}", duration(*took_us))
        }
        What::Failed(why) => format!("was ended: {}", why.lines().next().unwrap_or_default()),
        What::HeldBack => format!("comes faster than it can be done, so its callers on node {on} are held back"),
        What::Rebuilt => format!("was recomputed for node {on}"),
    };
    format!("{subject} {what}")
}

/// Users' text, with each character that a terminal would obey spelt out.
pub fn printable(text: &str) -> String {
    text.chars().map(|it| if it.is_control() { it.escape_debug().to_string() } else { it.to_string() }).collect()
}
