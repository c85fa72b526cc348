//! Submitted jobs, as the shards that list them tell it: which there are, how each stands, and what it has printed.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use upwell_protocol::jobs::{Block, Entry, Exit, JobQuery, JobReport, Listing, Origin, Page, Standing, Stream};
use upwell_protocol::{CallerId, NodeId, ObjectId, Peer, View, codec};

use crate::line::{Error, Line, unix_s};
use crate::words;

/// For a shard that is between two primaries, as all are just after a restart.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_millis(200);

/// The latest first, and the homes of the shards that have not answered.
pub fn list(line: &mut Line) -> Result<(Vec<JobReport>, Vec<NodeId>), Error> {
    let (peers, view) = (line.peers(None)?, line.view()?);
    let listings = line.ask_of_jobs::<Listing>(&peers, &JobQuery::List);
    let heard: BTreeSet<_> = listings.iter().flat_map(|(_, listing)| &listing.shards).collect();
    // One that has never had a primary has no job.
    let shards = view.shards.iter().filter(|(_, it)| !it.lost && (it.primary.is_some() || !it.last_in_sync.is_empty()));
    let silent = shards.filter(|(shard, _)| !heard.contains(shard)).map(|(shard, _)| shard.home()).collect();
    let mut jobs: Vec<_> = listings.into_iter().flat_map(|(_, listing)| listing.jobs).collect();
    jobs.sort_by_key(|job| std::cmp::Reverse((job.submitted_ms, job.driver)));
    // A primary that has just been replaced may still answer.
    jobs.dedup_by_key(|job| job.driver);
    Ok((jobs, silent))
}

/// The homes of those that have no primary, and may come back with work.
pub fn waiting_shards(view: &View) -> impl Iterator<Item = NodeId> {
    let shards = view.shards.iter().filter(|(_, it)| !it.lost && !it.last_in_sync.is_empty());
    shards.filter(|(_, it)| it.primary.is_none()).map(|(shard, _)| shard.home())
}

/// By its name, or by its script's if only one has that, or by its own ID or its driver's.
pub fn find(line: &mut Line, text: &str) -> Result<Option<JobReport>, Error> {
    let (id, driver) = (text.parse::<ObjectId>().ok(), text.parse::<CallerId>().ok());
    let is_named = |job: &&JobReport| {
        job.description.name.as_deref() == Some(text)
            || Some(job.driver) == driver
            || job.program.as_deref() == Some(text)
            || [Some(job.id), Some(job.result)].contains(&id)
    };
    let began = Instant::now();
    loop {
        let (jobs, silent) = list(line)?;
        if let Some(job) = jobs.iter().find(is_named) {
            return Ok(Some(job.clone()));
        }
        // Whoever has an ID has other ways to learn of it.
        let doubt = silent.first().copied().filter(|_| id.is_none() && driver.is_none());
        if doubt.is_some() && began.elapsed() < PATIENCE {
            thread::sleep(RETRY_GAP);
            continue;
        }
        let unnamed = jobs.iter().filter(|job| job.description.name.is_none() && job.description.script == text);
        return match (&Vec::from_iter(unnamed)[..], doubt) {
            // The silent shard may have another of that script, which is the one that is meant.
            ([] | [_], Some(node)) => Err(Error::JobsUnheard { name: text.into(), node }),
            ([], _) => Ok(None),
            ([job], _) => Ok(Some((*job).clone())),
            (jobs, _) => Err(Error::Namesakes { name: text.into(), count: jobs.len() }),
        };
    }
}

/// As the node behind this socket has it. `None` unless the job has been parked.
pub fn timeouts_begin_in_us(socket: &str, job: CallerId) -> Option<i64> {
    crate::line::ask_of_local_jobs(socket, JobQuery::TimeoutsBegin(job))?
}

pub fn name(job: &JobReport) -> &str {
    job.description.name.as_ref().unwrap_or(&job.description.script)
}

/// What `upwell wait` exits with.
pub fn exit_status(job: &JobReport) -> Option<u8> {
    job.ending.as_ref().map(|ending| if let Some(Exit::Status(status)) = ending.exit { status } else { 1 })
}

pub fn state(job: &JobReport) -> &'static str {
    let standing = job.turn.as_ref().map(|turn| turn.standing);
    match exit_status(job) {
        None if standing == Some(Standing::Queued) => "queued",
        None if standing.is_some_and(Standing::is_parked) => "parked",
        None if job.pause.is_some() => "paused",
        None => "running",
        Some(0) => "ended",
        Some(_) if job.is_stopped => "stopped",
        Some(_) => "failed",
    }
}

/// Why its script has not ended by itself, if it has not.
pub fn mishap(job: &JobReport) -> Option<String> {
    let ending = job.ending.as_ref()?;
    match ending.exit {
        Some(Exit::Crash(0)) => Some("the script's worker died each time that it was run".into()),
        Some(Exit::Crash(signal)) => {
            Some(format!("the script's worker died each time that it was run, the last time of signal {signal}"))
        }
        _ => ending.failure.clone(),
    }
}

pub fn summary(job: &JobReport) -> String {
    let ago = |at_ms: u64| words::duration(((unix_s() * 1e3) as u64).saturating_sub(at_ms) * 1000);
    let (name, owner, command) = (name(job), &job.description.owner, &job.description.command);
    let [name, owner, command] = [name, owner, command].map(words::printable);
    let begun = format!("The job {name} was submitted by {owner} {} ago, as `{command}`.", ago(job.submitted_ms));
    if let Some(why) = &job.pause {
        return format!("{begun} It waits for `upwell resume`, since {why}.");
    }
    let (Some(ending), Some(status)) = (&job.ending, exit_status(job)) else { return begun };
    let verb = if state(job) == "stopped" { "was stopped" } else { state(job) };
    let why = mishap(job).filter(|_| !job.is_stopped).map_or(String::new(), |why| format!(": {why}"));
    format!("{begun} It {verb} {} ago, with status {status}{why}.", ago(ending.at_ms))
}

/// Reads one job's output from its start, whichever node has it.
pub struct Reader {
    driver: CallerId,
    next: u64,
    primary: Option<Peer>,
}

pub struct Batch {
    pub entries: Vec<Entry>,
    /// All that the job's shard has saved has now been read.
    pub has_caught_up: bool,
    /// And it has nothing else.
    pub is_all: bool,
    pub job: JobReport,
}

impl Reader {
    pub fn new(driver: CallerId) -> Self {
        Reader { driver, next: 0, primary: None }
    }

    /// `None` while the job's shard does not answer, or if it no longer lists the job.
    pub fn read(&mut self, line: &mut Line) -> Option<Batch> {
        let peer = self.primary.take().or_else(|| line.view().ok()?.primary(self.driver.shard))?;
        let query = JobQuery::Output { driver: self.driver, from: self.next };
        let Page { blocks, saved, all, job } = line.ask_of_jobs::<Option<Page>>(&[peer], &query).pop()?.1?;
        self.primary = Some(peer);
        let mut entries = Vec::new();
        for Block { first, is_compressed, bytes } in blocks.into_iter().take_while(|block| block.first <= saved) {
            if first > self.next {
                let bytes = format!("{} writes have been left out here, for lack of room\n", first - self.next).into();
                entries.push(Entry { at_ms: 0, stream: Stream::Stderr, origin: Origin::Engine, bytes });
                self.next = first;
            }
            let bytes = if is_compressed { zstd::decode_all(&bytes[..]).ok()?.into() } else { bytes };
            let mut rest = &bytes[..];
            for number in first..saved {
                let Ok((entry, after)) = codec::decode_first(rest) else { break };
                entries.extend((number == self.next).then_some(entry));
                (rest, self.next) = (after, self.next.max(number + 1));
            }
        }
        Some(Batch { entries, has_caught_up: self.next >= saved, is_all: self.next >= all, job })
    }
}
