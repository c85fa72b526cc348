//! `upwell logs`.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufWriter, Write};
use std::time::{Duration, Instant};
use std::{mem, thread};

use serde_json::json;
use upwell_protocol::ObjectId;
use upwell_protocol::jobs::{Author, Entry, JobReport, Origin, Stream};
use upwell_protocol::watch::Query;
use upwell_watch::jobs::{self, Batch, Reader};
use upwell_watch::{Line, NODES_PER_S, words};

use super::args::Logs;
use crate::error::{At, Error};

/// For one round, over all nodes.
const MAX_PRINTS: u32 = 20_000;
const POLL_GAP: Duration = Duration::from_millis(250);
/// For a shard to get a primary.
const PATIENCE: Duration = Duration::from_secs(30);
/// What a job's last tasks have printed comes from other shards.
const LAST_WORDS: Duration = Duration::from_secs(1);
/// A job's actors may go on for as long as results are kept, which is too long to follow them.
const BUSY_ACTORS: Duration = Duration::from_secs(10);
/// A line of the script's is shown unfinished once it is this long.
const MAX_LINE_BYTES: usize = 1 << 20;

pub fn logs(args: &Logs) -> Result<(), Error> {
    let mut line = super::line(&args.target)?;
    let Some(text) = &args.job else { return of_nodes(&mut line, args) };
    let (job, actor) = match jobs::find(&mut line, text)? {
        Some(job) => (job, args.actor.clone()),
        None => job_of_work(&mut line, text)?,
    };
    let kept = args.tail.map(|count| (count, VecDeque::new()));
    let mut screen = Screen { out: BufWriter::new(io::stdout()), is_json: args.json, kept, unfinished: [None, None] };
    let is_wanted = |entry: &Entry| match (&actor, &entry.origin) {
        (None, _) => true,
        (Some(text), Origin::Worker { actor: Some(author), .. }) => is_called(author, text),
        // The mark of a gap, where its lines may have been.
        (Some(_), origin) => *origin == Origin::Engine && entry.at_ms == 0,
    };
    let (mut has_any, mut written) = (false, Ok(()));
    read(&mut line, &job, args.follow, |Batch { entries, has_caught_up, .. }| {
        let mut wanted = entries.into_iter().filter(is_wanted).inspect(|_| has_any = true);
        let shown = wanted.try_for_each(|entry| screen.add(entry));
        written = shown.and_then(|()| if has_caught_up && args.follow { screen.flush() } else { Ok(()) });
        written.is_ok()
    })?;
    match written.and_then(|()| screen.finish()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        written => written.at("standard output".as_ref())?,
    }
    if let Some(actor) = actor.filter(|_| !has_any) {
        eprintln!("upwell: no actor of this job with the class, name or ID {actor:?} has printed anything");
    }
    Ok(())
}

/// Gives `take` the job's output until it returns false, or has had all. With `follow`, that is when the job has ended.
pub fn read(
    line: &mut Line,
    job: &JobReport,
    follow: bool,
    mut take: impl FnMut(Batch) -> bool,
) -> Result<JobReport, Error> {
    let (mut reader, mut heard_at, mut ended_at) = (Reader::new(job.driver), Instant::now(), None);
    let mut may_go_on = job.ending.is_none();
    loop {
        let Some(batch) = reader.read(line) else {
            // A follower outlasts a restart of the whole cluster.
            if (!follow && heard_at.elapsed() > PATIENCE) || is_gone(line, job) {
                return Err(Error::NoOutput(job.driver.shard.home()));
            }
            thread::sleep(POLL_GAP);
            continue;
        };
        heard_at = Instant::now();
        let (latest, has_caught_up, is_all) = (batch.job.clone(), batch.has_caught_up, batch.is_all);
        may_go_on |= latest.may_have_actors;
        let linger = latest.description.linger_ms.filter(|_| latest.may_have_actors).map(|it| match it {
            upwell_protocol::jobs::Description::UNTIL_RETENTION => BUSY_ACTORS,
            linger_ms => Duration::from_millis(linger_ms),
        });
        let patience = if may_go_on { LAST_WORDS + linger.unwrap_or_default() } else { Duration::ZERO };
        let is_over = latest.ending.is_some() && ended_at.get_or_insert(heard_at).elapsed() >= patience;
        if !take(batch) || (has_caught_up && (!follow || (is_over && is_all))) {
            return Ok(latest);
        }
        if has_caught_up {
            thread::sleep(POLL_GAP);
        }
    }
}

/// It has been deleted, or lost with its shard.
fn is_gone(line: &mut Line, job: &JobReport) -> bool {
    jobs::list(line).is_ok_and(|(all, silent)| {
        !silent.contains(&job.driver.shard.home()) && all.iter().all(|other| other.driver != job.driver)
    })
}

/// The job that a living task or actor is part of, and the actor if it is one.
fn job_of_work(line: &mut Line, text: &str) -> Result<(JobReport, Option<String>), Error> {
    let no_job = || Error::NoSuchJob(text.into());
    let id: ObjectId = upwell_watch::resolve(line, text).map_err(|_| no_job())?;
    let work_item = upwell_watch::explain(line, id)?.work_item.ok_or_else(no_job)?;
    let job = jobs::find(line, &work_item.driver.to_string())?.ok_or_else(no_job)?;
    let actor = work_item.callee.map(|actor| actor.object()).or(id.is_actor().then_some(id));
    Ok((job, actor.filter(|_| !upwell_watch::listing::is_script(&work_item)).map(|id| id.to_string())))
}

fn is_called(Author { id, class, name }: &Author, text: &str) -> bool {
    class == text || name.as_deref().map(words::actor_name) == Some(text) || id.to_string() == text
}

/// Shows whole lines, so that those of the script and of its workers do not run into each other.
struct Screen {
    out: BufWriter<io::Stdout>,
    is_json: bool,
    /// The last so many, until all that there is has been read.
    kept: Option<(usize, VecDeque<Vec<u8>>)>,
    /// Of the script's two streams.
    unfinished: [Option<Entry>; 2],
}

impl Screen {
    fn add(&mut self, mut entry: Entry) -> io::Result<()> {
        if entry.origin != Origin::Script {
            return self.show(&entry);
        }
        let unfinished = &mut self.unfinished[usize::from(entry.stream == Stream::Stderr)];
        if let Some(earlier) = unfinished.take() {
            entry.bytes = [&earlier.bytes[..], &entry.bytes].concat().into();
        }
        let last = entry.bytes.iter().rposition(|byte| b"\r\n".contains(byte));
        let whole_bytes =
            if entry.bytes.len() > MAX_LINE_BYTES { entry.bytes.len() } else { last.map_or(0, |at| at + 1) };
        let rest = entry.bytes.split_off(whole_bytes);
        *unfinished = (!rest.is_empty()).then(|| Entry { bytes: rest, ..entry.clone() });
        self.show(&entry)
    }

    fn show(&mut self, Entry { at_ms, stream, origin, bytes }: &Entry) -> io::Result<()> {
        for line in bytes.split_inclusive(|byte| *byte == b'\n') {
            // Of a progress bar that has been drawn over and over, the last state.
            let line = line
                .strip_suffix(b"\n")
                .map_or_else(|| last_state(line), |line| Some(last_state(line).unwrap_or_default()));
            let Some(line) = line else { continue };
            let (source, actor) = match origin {
                Origin::Script => (None, None),
                Origin::Worker { source, actor } => (Some(source.as_str()), actor.as_ref()),
                Origin::Engine => (Some("upwell"), None),
            };
            let text = if self.is_json {
                let stream = if *stream == Stream::Stderr { "stderr" } else { "stdout" };
                let (at_s, text) = ((*at_ms > 0).then(|| *at_ms as f64 / 1e3), String::from_utf8_lossy(line));
                let actor = actor.map(|actor| actor.id.to_string());
                let fields = json!({"at_s": at_s, "stream": stream, "source": source, "actor": actor, "text": text});
                format!("{fields}\n").into_bytes()
            } else {
                [source.map_or(String::new(), |source| format!("({source}) ")).as_bytes(), line, b"\n"].concat()
            };
            match &mut self.kept {
                Some((count, lines)) => {
                    lines.push_back(text);
                    lines.drain(..lines.len().saturating_sub(*count));
                }
                None => self.out.write_all(&text)?,
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.kept.take().into_iter().flat_map(|(_, lines)| lines).try_for_each(|line| self.out.write_all(&line))?;
        self.out.flush()
    }

    fn finish(&mut self) -> io::Result<()> {
        mem::take(&mut self.unfinished).iter().flatten().try_for_each(|entry| self.show(entry))?;
        self.flush()
    }
}

fn last_state(line: &[u8]) -> Option<&[u8]> {
    line.rsplit(|byte| *byte == b'\r').find(|state| !state.is_empty())
}

fn of_nodes(line: &mut Line, Logs { node, follow, json, .. }: &Logs) -> Result<(), Error> {
    let mut heard = BTreeMap::new();
    loop {
        let peers = line.peers(*node)?;
        let prints = MAX_PRINTS / peers.len().max(1) as u32;
        let since_us = |incarnation| heard.get(&incarnation).copied().unwrap_or(0);
        let sightings = line.ask(&peers, |it| Query { since_us: since_us(it.incarnation), prints, ..Query::default() });
        let mut all = Vec::new();
        for sighting in &sightings {
            heard.insert(sighting.seen.incarnation, sighting.seen.account.now_us);
            all.extend(
                sighting.seen.account.prints.iter().rev().map(|it| (sighting.when(it.at_us), sighting.node(), it)),
            );
        }
        all.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (at_s, node, print) in all {
            let text = match json {
                true => {
                    json!({"at_s": at_s, "node": node.to_string(), "source": print.source, "text": print.text})
                        .to_string()
                        + "\n"
                }
                false => print.text.lines().map(|text| format!("{node} ({}) {text}\n", print.source)).collect(),
            };
            if io::stdout().write_all(text.as_bytes()).is_err() {
                return Ok(());
            }
        }
        if !follow {
            return Ok(());
        }
        thread::sleep(Duration::from_secs(peers.len().div_ceil(NODES_PER_S).max(1) as u64));
    }
}
