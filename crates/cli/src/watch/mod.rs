//! `upwell dashboard`, `top`, `list`, `explain`, `logs`, `stop` and `delete`.

pub mod args;
mod list;
pub mod logs;
mod top;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::process::{Command, Stdio};
use std::{thread, time::Duration};

use serde_json::json;
use upwell_link::private;
use upwell_protocol::watch::{Query, State, WorkItemReport};
use upwell_protocol::{CallerId, ObjectId};
use upwell_watch::listing::{SCRIPT_CLASS, SCRIPT_METHOD};
use upwell_watch::{Line, Site, unix_s, words};

use self::args::{Dashboard, Delete, Explain, Stop, Verb};
use crate::error::Error;
use crate::python::Python;
use crate::target::Target;
use crate::{jobs, say};

const DASHBOARD_PORT: u16 = 7780;
const QUIET_ROUNDS: u32 = 3;
/// For a shard to get a primary, which takes a failover.
const MAX_WAITING_ROUNDS: u32 = 25;
const MAX_STOP_ROUNDS: u32 = 300;
const STOP_ROUND_GAP: Duration = Duration::from_millis(200);

pub fn run(verb: &Verb, python: &Python) -> Result<(), Error> {
    match verb {
        Verb::Dashboard(args) => dashboard(args),
        Verb::Top(args) => top::top(args),
        Verb::List(args) => list::list(args),
        Verb::Explain(args) => explain(args),
        Verb::Logs(args) => logs::logs(args),
        Verb::Delete(args) => delete(args),
        Verb::Stop(args) => stop(args, python),
    }
}

pub fn line(target: &Target) -> Result<Line, Error> {
    target.contacts().map(|(endpoints, key)| Line::new(endpoints, &key))
}

/// Also returns the address, with the port that was chosen.
pub fn listen(address: SocketAddr) -> Result<(TcpListener, SocketAddr), Error> {
    let listener = TcpListener::bind(address).and_then(|listener| Ok((listener.local_addr()?, listener)));
    listener.map(|(bound, listener)| (listener, bound)).map_err(|source| Error::Listen { address, source })
}

fn dashboard(args: &Dashboard) -> Result<(), Error> {
    let (endpoints, key) = args.target.contacts()?;
    Line::new(endpoints.clone(), &key).view()?;
    let on_loopback = |port| listen((Ipv4Addr::LOCALHOST, port).into());
    let (listener, address) =
        args.listen.map_or_else(|| on_loopback(DASHBOARD_PORT).or_else(|_| on_loopback(0)), listen)?;
    let link = format!("http://{address}/#token={}", key.token());
    say(format_args!("The dashboard is at {link}"));
    if !args.no_open {
        // Without a desktop, the link that was printed must do.
        thread::spawn(move || open_in_browser(&link, address.port()));
    }
    Site::new(endpoints, key, None).serve(listener)
}

/// By way of a private page that leads there, since every user can read a command's arguments.
fn open_in_browser(link: &str, port: u16) -> io::Result<()> {
    let folder = private::scratch(&std::env::temp_dir(), "dashboard");
    let page = folder.join(format!("{port}.html"));
    private::open_folder(&folder)?;
    private::write(&page, format!("<meta http-equiv=\"refresh\" content=\"0; url={link}\">\n").as_bytes())?;
    Command::new("xdg-open").arg(page).stdout(Stdio::null()).stderr(Stdio::null()).status().map(drop)
}

fn explain(Explain { id, target, json }: &Explain) -> Result<(), Error> {
    let mut line = line(target)?;
    let explanation = upwell_watch::explain_any(&mut line, id)?;
    if *json {
        say(json!(explanation));
        return Ok(());
    }
    for (depth, link) in explanation.chain.iter().enumerate() {
        let (indent, arrow) = ("  ".repeat(depth), if depth == 0 { "" } else { "↳ " });
        say(format_args!("{indent}{arrow}{}", words::printable(&link.text)));
        if depth > 0 {
            say(format_args!("{indent}  {}", link.id));
        }
    }
    explanation.congestion.iter().for_each(|text| say(words::printable(text)));
    if let Some(remark) = explanation.remark {
        say(words::printable(remark));
    }
    if explanation.story.is_empty() {
        return Ok(());
    }
    say("\nIts story, as far as living nodes remember:");
    for moment in &explanation.story {
        let when = moment.ago_s.map(|ago_s| format!("{} ago", words::duration((ago_s * 1e6) as u64)));
        say(format_args!("{:>14}  {}.", when.unwrap_or("at first".into()), words::printable(&moment.text)));
    }
    Ok(())
}

/// Watching changes nothing, so this only finds out what the ID is, and leaves the rest to a driver.
fn stop(Stop { job, target }: &Stop, python: &Python) -> Result<(), Error> {
    let mut line = line(target)?;
    let listed = upwell_watch::jobs::find(&mut line, job)?;
    if let Some(listed) = listed.as_ref().filter(|listed| listed.ending.is_none()) {
        let mark = upwell_protocol::Command::MarkStopped { job: listed.driver, at_ms: (unix_s() * 1e3) as u64 };
        let primary = line.view()?.primary(listed.driver.shard);
        line.command(primary.as_slice(), mark);
    }
    let job = &match (&listed, job.parse::<CallerId>()) {
        (Some(listed), _) => listed.result,
        (None, Err(_)) => upwell_watch::resolve(&mut line, job)?,
        (None, Ok(driver)) if !functions_of(&mut line, driver)?.is_empty() => {
            stop_program(&mut line, driver, target, python)?;
            say("The program's work has been stopped, and no more of it will start.");
            return Ok(());
        }
        (None, Ok(driver)) => return Err(Error::NothingToStop(format!("No node has work of {driver}."))),
    };
    let explanation = upwell_watch::explain(&mut line, *job)?;
    let found = match explanation.work_item {
        Some(found) => Some(found),
        None => successor_of(&mut line, *job)?,
    };
    let Some(found) = found else {
        let driver = listed.as_ref().map_or(job.task.caller, |listed| listed.driver);
        // Such a driver is an `upwell submit`, and has made nothing but the job.
        let has_run_script =
            listed.is_some() || functions_of(&mut line, driver)?.iter().any(|name| name == SCRIPT_METHOD);
        if (has_run_script || jobs::is_job(target, *job, python)?) && stop_program(&mut line, driver, target, python)? {
            say("The script had ended. What it had left running has been stopped.");
            return Ok(());
        }
        let listed = listed.filter(|listed| listed.ending.is_some());
        let why = listed.map_or_else(|| explanation.chain[0].text.clone(), |it| upwell_watch::jobs::summary(&it));
        return Err(Error::NothingToStop(why));
    };
    let host = found.callee.map(|actor| upwell_watch::explain(&mut line, actor.object())).transpose()?;
    let (kind, id) = match host.and_then(|it| it.work_item.zip(it.node)) {
        Some((host, node)) if host.label == SCRIPT_CLASS => {
            let script = |pid| format!("script:{node}:{pid}:{}", found.driver);
            let kind = host.pid.or(found.pid).map_or("call".into(), script);
            jobs::stop(target, &[(&kind, found.id), ("actor", host.id)], python)?;
            stop_program(&mut line, found.driver, target, python)?;
            say("The script has been stopped.");
            return Ok(());
        }
        _ if found.id.is_actor() => ("actor", found.id),
        _ => (if found.callee.is_some() { "call" } else { "task" }, found.id),
    };
    jobs::stop(target, &[(kind, id)], python)?;
    match kind {
        "call" => say("The call is cancelled. If it has begun it may go on, unless you stop its actor."),
        _ => say(format_args!("The {kind} has been stopped.")),
    }
    Ok(())
}

fn delete(Delete { job: text, target }: &Delete) -> Result<(), Error> {
    let mut line = line(target)?;
    let job = upwell_watch::jobs::find(&mut line, text)?.ok_or_else(|| Error::NoSuchJob(text.clone()))?;
    if job.ending.is_none() {
        return Err(Error::StillRunning(text.clone()));
    }
    for _ in 0..MAX_WAITING_ROUNDS {
        let primary = line.view()?.primary(job.driver.shard);
        line.command(primary.as_slice(), upwell_protocol::Command::DeleteJob(job.driver));
        let (jobs, silent) = upwell_watch::jobs::list(&mut line)?;
        if !silent.contains(&job.driver.shard.home()) && jobs.iter().all(|other| other.driver != job.driver) {
            say("The job and its output have been deleted.");
            return Ok(());
        }
        thread::sleep(STOP_ROUND_GAP);
    }
    Err(Error::NoOutput(job.driver.shard.home()))
}

/// The call of a job's script that has been started afresh. A job's ID begins with its driver's.
fn successor_of(line: &mut Line, job: ObjectId) -> Result<Option<WorkItemReport>, Error> {
    let (peers, query) =
        (line.peers(None)?, Query { driver: Some(job.task.caller), actors: u32::MAX, ..Query::default() });
    let mut actors = line.ask(&peers, |_| query.clone()).into_iter().flat_map(|it| it.seen.account.work_items);
    let call = actors.find_map(|actor| match actor.state {
        State::Serving(call) if actor.label == SCRIPT_CLASS => Some(call.result(0)),
        _ => None,
    });
    Ok(call.map(|call| upwell_watch::explain(line, call)).transpose()?.and_then(|it| it.work_item))
}

/// Those that the driver's program has run or is to run, as far as living nodes remember.
fn functions_of(line: &mut Line, driver: CallerId) -> Result<Vec<String>, Error> {
    let (peers, mut names) = (line.peers(None)?, Vec::new());
    for sighting in line.ask(&peers, |_| Query {
        driver: Some(driver),
        programs: u32::MAX,
        tasks: 1,
        actors: 1,
        ..Query::default()
    }) {
        let account = sighting.seen.account;
        let programs = account.programs.into_iter().filter(|program| program.driver == driver);
        names.extend(programs.flat_map(|program| program.functions).map(|(name, _)| name));
        names.extend(account.work_items.into_iter().map(|job| job.label));
    }
    Ok(names)
}

/// Ends every task and actor that has this driver, however it came about, but for detached actors and their own.
/// Then ends the programs that they have started. Returns whether there was anything.
fn stop_program(line: &mut Line, driver: CallerId, target: &Target, python: &Python) -> Result<bool, Error> {
    let (mut quiet_rounds, mut busy_rounds, mut has_found) = (0, 0, false);
    let (mut waiting, mut waiting_rounds) = (None, 0);
    // What is on its way between two nodes is seen at neither.
    while quiet_rounds < QUIET_ROUNDS {
        let view = line.view()?;
        let peers: Vec<_> = view.living_nodes().map(|info| info.peer).collect();
        waiting = upwell_watch::jobs::waiting_shards(&view).next();
        let sightings =
            line.ask(&peers, |_| Query { driver: Some(driver), tasks: u32::MAX, actors: u32::MAX, ..Query::default() });
        // Only after looking, so that the first round can tell whether there was anything.
        let is_complete =
            line.command(&peers, upwell_protocol::Command::Stop(driver)) && sightings.len() == peers.len();
        let jobs = sightings.into_iter().flat_map(|sighting| sighting.seen.account.work_items);
        let work: Vec<_> = jobs
            .filter(|job| job.callee.is_none() && !matches!(job.state, State::Dead(_)))
            .map(|job| (if job.id.is_actor() { "actor" } else { "task" }, job.id))
            .collect();
        if !work.is_empty() {
            jobs::stop(target, &work, python)?;
            has_found = true;
        }
        if waiting.is_some() && waiting_rounds < MAX_WAITING_ROUNDS {
            (quiet_rounds, waiting_rounds) = (0, waiting_rounds + 1);
        } else if is_complete && work.is_empty() {
            quiet_rounds += 1;
        } else if busy_rounds < MAX_STOP_ROUNDS {
            (quiet_rounds, busy_rounds) = (0, busy_rounds + 1);
        } else {
            return Err(Error::NotStopped);
        }
        thread::sleep(STOP_ROUND_GAP);
    }
    has_found |= jobs::sweep(target, driver, python)?;
    let children = jobs::children(target, driver, python)?;
    let outcomes: Vec<_> = children.into_iter().map(|child| stop_program(line, child, target, python)).collect();
    for outcome in outcomes {
        has_found |= outcome?;
    }
    waiting.map_or(Ok(has_found), |shard| Err(Error::StopMissedShard(shard)))
}
