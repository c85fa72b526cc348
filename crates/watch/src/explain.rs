//! Why a task or an actor is waiting, followed to its root, and what has happened to it.

use serde::Serialize;
use upwell_protocol::jobs::{Claim, JobReport};
use upwell_protocol::watch::{Outcome, Query, State, WorkItemReport};
use upwell_protocol::{ActorId, CallerId, NodeId, ObjectId, Resources, View};

use crate::admission::Scene;
use crate::line::{Error, Line, Sighting, unix_s};
use crate::{congestion, jobs, words};

/// Each link costs a question to every node.
const MAX_LINKS: usize = 8;
const MAX_STORY_PER_NODE: u32 = 32;

#[derive(Default, Serialize)]
pub struct Explanation {
    /// The subject, then what it waits for, then what that waits for.
    pub chain: Vec<Link>,
    /// How the chain ends, if not in its root.
    pub remark: Option<&'static str>,
    /// Set while the subject is unfinished and some node's link is full.
    pub congestion: Option<String>,
    /// Oldest first, as far as living nodes remember.
    pub story: Vec<Moment>,
    #[serde(skip)]
    #[serde(rename = "job")]
    pub work_item: Option<WorkItemReport>,
    /// Which has that work item.
    #[serde(skip)]
    pub node: Option<NodeId>,
}

#[derive(Serialize)]
pub struct Link {
    pub id: String,
    pub state: &'static str,
    pub text: String,
}

#[derive(Serialize)]
pub struct Moment {
    pub ago_s: Option<f64>,
    pub text: String,
}

/// The ID itself, or that of a job's script, or of the one living actor with this name in any namespace.
pub fn resolve(line: &mut Line, id_or_name: &str) -> Result<ObjectId, Error> {
    if let Ok(id) = id_or_name.parse() {
        return Ok(id);
    }
    match find_job(line, id_or_name)? {
        Some(job) => Ok(job.result),
        None => actor_named(line, id_or_name),
    }
}

/// A shard that is down must not keep an actor from being found.
fn find_job(line: &mut Line, text: &str) -> Result<Option<JobReport>, Error> {
    let is_name = text.parse::<ObjectId>().is_err() && text.parse::<CallerId>().is_err();
    if is_name && !jobs::list(line)?.1.is_empty() && actor_named(line, text).is_ok() {
        return Ok(None);
    }
    jobs::find(line, text)
}

/// Whatever a listing has printed this for.
pub fn explain_any(line: &mut Line, text: &str) -> Result<Explanation, Error> {
    let (id, link) = match (find_job(line, text)?, text.parse::<CallerId>()) {
        (Some(job), _) => {
            let mut link = Link { id: job.id.to_string(), state: jobs::state(&job), text: jobs::summary(&job) };
            let turn = job.turn.as_ref().filter(|turn| turn.standing.waits() && job.ending.is_none());
            if let Some(Claim { resources, priority }) = turn.map(|turn| &turn.claim) {
                let why = Scene::of(line)?.reason_of(job.driver).unwrap_or("for a moment longer".into());
                let asks = format!("asks for {resources} with priority {priority}, and ");
                let asks = if *resources == Resources::default() { "" } else { &asks };
                link.text += &format!(" It {asks}is {} {why}.", link.state);
            }
            ((job.ending.is_none() && turn.is_none()).then_some(job.result), link)
        }
        (None, Ok(driver)) => {
            let query = Query { driver: Some(driver), tasks: 1, ..Query::default() };
            let first = line.ask_all(&query)?.into_iter().find_map(|it| Some(it.seen.account.work_items.first()?.id));
            let (state, text) = match first {
                Some(_) => ("running", "This driver's program has unfinished work, such as this."),
                None => ("idle", "No node has unfinished work of this driver's program."),
            };
            (first, Link { id: driver.to_string(), state, text: text.into() })
        }
        (None, Err(_)) => {
            let id = text.parse().or_else(|_| actor_named(line, text))?;
            return explain(line, id);
        }
    };
    let mut explanation = id.map(|id| explain(line, id)).transpose()?.unwrap_or_default();
    explanation.chain.insert(0, link);
    Ok(explanation)
}

fn actor_named(line: &mut Line, id_or_name: &str) -> Result<ObjectId, Error> {
    let sightings = line.ask_all(&Query { actors: u32::MAX, ..Query::default() })?;
    let name_of =
        |work_item: &WorkItemReport| Some(words::actor_name(work_item.stats.as_ref()?.name.as_ref()?).to_owned());
    let work_items = sightings.iter().flat_map(|it| &it.seen.account.work_items);
    match work_items.filter(|work_item| name_of(work_item).as_deref() == Some(id_or_name)).collect::<Vec<_>>()[..] {
        [work_item] => Ok(work_item.id),
        ref work_items => Err(Error::NoSuchName { name: id_or_name.into(), count: work_items.len() }),
    }
}

pub enum Whereabouts {
    Placed {
        node: NodeId,
        machine: String,
        has_worker: bool,
    },
    /// It is on its way, or no node that knows of it has answered.
    Unknown,
    Ended,
}

/// Of a task or an actor.
pub fn locate(line: &mut Line, id: ObjectId) -> Result<Whereabouts, Error> {
    let (sightings, view) = (line.ask_all(&Query { about: Some(id), ..Query::default() })?, line.view()?);
    let Some((node, work_item)) =
        sightings.iter().find_map(|it| Some((it.node(), it.seen.account.work_items.first()?)))
    else {
        let has_ended =
            |it: &Sighting| it.seen.account.outcome.as_ref().is_some_and(|it| !matches!(it, Outcome::Pending));
        return Ok(if sightings.iter().any(has_ended) { Whereabouts::Ended } else { Whereabouts::Unknown });
    };
    Ok(match view.living(node) {
        _ if matches!(work_item.state, State::Dead(_)) => Whereabouts::Ended,
        Some(info) => Whereabouts::Placed { node, machine: info.machine.clone(), has_worker: work_item.pid.is_some() },
        None => Whereabouts::Unknown,
    })
}

pub fn explain(line: &mut Line, subject: ObjectId) -> Result<Explanation, Error> {
    let mut explanation = Explanation::default();
    let (mut next, mut seen) = (Some(subject), Vec::new());
    while let Some(id) = next {
        if seen.contains(&id.task) {
            explanation.remark = Some("That is a deadlock: the last of these waits for an earlier one.");
            break;
        } else if seen.len() == MAX_LINKS {
            explanation.remark = Some("The chain goes on: explain the last of these.");
            break;
        }
        let (spans, incidents) = (MAX_STORY_PER_NODE, MAX_STORY_PER_NODE);
        let sightings = line.ask_all(&Query { about: Some(id), spans, incidents, ..Query::default() })?;
        let work_item = sightings.iter().find_map(|it| Some((it.node(), it.seen.account.work_items.first()?)));
        if seen.is_empty() {
            (explanation.story, explanation.work_item) =
                (story(id, &sightings), work_item.map(|(_, work_item)| work_item.clone()));
            explanation.node = work_item.map(|(node, _)| node);
            let has_ended =
                |it: &Sighting| it.seen.account.outcome.as_ref().is_some_and(|it| !matches!(it, Outcome::Pending));
            let transfers = sightings.iter().map(|it| (it.node(), &it.seen.account.transfers));
            explanation.congestion =
                congestion::describe(transfers).filter(|_| work_item.is_some() || !sightings.iter().any(has_ended));
        }
        let view = line.view()?;
        explanation.chain.push(
            work_item.map_or_else(|| absent(id, &sightings, &view), |(node, work_item)| link(work_item, node, &view)),
        );
        if let Some((_, WorkItemReport { state: State::Queued, demand: Some(demand), driver, .. })) = work_item
            && demand.constraints.bundle_slot.is_none()
            && let Some(holders) = Scene::of(line)?.holders_of(&demand.resources, *driver)
            && let Some(link) = explanation.chain.last_mut()
        {
            link.text += &format!(" In use: {holders}.");
        }
        seen.push(id.task);
        next = work_item.and_then(|(_, work_item)| awaited_by(work_item));
    }
    Ok(explanation)
}

fn awaited_by(work_item: &WorkItemReport) -> Option<ObjectId> {
    match work_item.state {
        State::AwaitingArgument(on) | State::Blocked { on, .. } => Some(on),
        State::Behind(Some(call)) | State::Serving(call) => Some(call.result(0)),
        State::Behind(None) => work_item.callee.map(ActorId::object),
        _ => None,
    }
}

fn link(work_item: &WorkItemReport, node: NodeId, view: &View) -> Link {
    let noun = match (work_item.id.is_actor(), work_item.callee) {
        (true, _) => "actor",
        (_, Some(_)) => "call",
        _ => "task",
    };
    let mut text = format!("The {noun} {}, on node {node}, {}.", work_item.label, words::why(work_item, view));
    if let Some(pid) = work_item.pid {
        text += &format!(" Its worker has the PID {pid}.");
    }
    if work_item.crashes > 0 {
        text += &format!(" Its worker has died {} time(s).", work_item.crashes);
    }
    Link { id: work_item.id.to_string(), state: words::state(&work_item.state), text }
}

fn absent(id: ObjectId, sightings: &[Sighting], view: &View) -> Link {
    let (state, text) = match sightings.iter().find_map(|it| it.seen.account.outcome.as_ref()) {
        Some(Outcome::Finished) => ("finished", "It has finished.".into()),
        Some(Outcome::Failed(why)) => ("failed", format!("It has failed: {why}.")),
        Some(Outcome::Pending) => {
            ("moving", "It is on its way to a node or to its actor, or its node is silent.".into())
        }
        Some(Outcome::Forgotten) => ("forgotten", "Nothing holds it any longer, or it is of another cluster.".into()),
        None if view.shards.contains_key(&id.owner()) => {
            ("unknown", upwell_protocol::Outage::observed(view, id.owner()).to_string())
        }
        None => ("unknown", "This ID is not of this cluster.".into()),
    };
    Link { id: id.to_string(), state, text }
}

fn story(id: ObjectId, sightings: &[Sighting]) -> Vec<Moment> {
    let (mut moments, now) = (Vec::new(), unix_s());
    for sighting in sightings {
        let (account, node) = (&sighting.seen.account, sighting.node());
        let runs = account.spans.iter().map(|span| {
            (span.at_us, format!("{} ran on node {node} for {}", span.function, words::duration(span.took_us.into())))
        });
        let incidents = account.incidents.iter().rev().map(|it| (it.at_us, words::incident(it, node)));
        moments.extend(incidents.chain(runs).map(|(at_us, text)| (sighting.when(at_us), text)));
    }
    moments.sort_by(|a, b| a.0.total_cmp(&b.0));
    let made = Moment { ago_s: None, text: format!("It was made on node {}", id.owner().home()) };
    [made].into_iter().chain(moments.into_iter().map(|(at, text)| Moment { ago_s: Some(now - at), text })).collect()
}
