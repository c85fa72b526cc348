//! The jobs that this shard's drivers have submitted: what each is, how it has ended, and what it has printed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::jobs::{
    Claim, Description, Ending, Entry, Exit, JobNews, JobNote, JobReport, Origin, Standing, Stream, Turn,
};
use upwell_protocol::{Body, CallerId, Failure, Lsn, ObjectId, TaskId, Value};

use super::delivery::Delivery;
use super::job_output::JobOutput;
use super::objects::Marks;
use super::{Effect, Tables, job_identities, orphan_sets};

/// Of the output of one job, and of all in a shard, compressed. It is in every snapshot of the shard.
const MAX_JOB_BYTES: usize = 16 << 20;
const MAX_ALL_BYTES: usize = 64 << 20;
const MAX_ENDED_JOBS: usize = 1000;
const LINGERS_SINCE: u32 = 39;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Jobs {
    by_driver: BTreeMap<CallerId, Job>,
    /// The result that each running job ends with, which is held.
    awaited: BTreeMap<ObjectId, CallerId>,
    output_bytes: usize,
    /// Those that queued jobs wait for, which are held.
    tickets: BTreeMap<CallerId, (ObjectId, Bytes)>,
    parked: BTreeSet<CallerId>,
    /// The jobs of any shard whose absences say so.
    pub(super) heard_parked: BTreeSet<CallerId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    pub description: Description,
    submitted_ms: u64,
    /// Of the latest note.
    heard_ms: u64,
    /// Its first result and its last, once its script has been submitted.
    results: Option<(ObjectId, ObjectId)>,
    exits: BTreeMap<TaskId, (u64, Exit)>,
    is_stopped: bool,
    ending: Option<Ending>,
    #[serde(skip)]
    ended_at: Lsn,
    pub output: JobOutput,
    turn: Option<Turn>,
}

impl Jobs {
    pub fn get(&self, driver: CallerId) -> Option<&Job> {
        self.by_driver.get(&driver)
    }

    pub fn drivers(&self) -> impl Iterator<Item = CallerId> {
        self.by_driver.keys().copied()
    }

    pub(super) fn holds(&self) -> impl Iterator<Item = ObjectId> {
        self.awaited.keys().chain(self.tickets.values().map(|(ticket, _)| ticket)).copied()
    }

    pub fn has_waiting(&self) -> bool {
        !(self.tickets.is_empty() && self.parked.is_empty())
    }

    pub fn has_unended(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn parked(&self) -> &BTreeSet<CallerId> {
        &self.parked
    }

    pub(super) fn note_closing(&mut self, driver: CallerId) {
        let Some(job) = self.by_driver.get_mut(&driver) else { return };
        job.output.forget_keys();
        if job.has_ended() {
            self.parked.remove(&driver);
        }
    }

    pub(super) fn note_warning(&mut self, lsn: Lsn, driver: CallerId, text: &str) {
        self.write(driver, |job| {
            let bytes = format!("warning: {text}\n").into();
            job.output.add(lsn, &Entry { at_ms: job.heard_ms, stream: Stream::Stderr, origin: Origin::Engine, bytes })
        });
    }

    fn remove(&mut self, driver: CallerId) {
        let size_bytes = self.by_driver.remove(&driver).map_or(0, |job| job.output.size_bytes());
        self.output_bytes -= size_bytes;
        self.parked.remove(&driver);
    }

    /// Changes a job's output, and keeps to the limits.
    fn write(&mut self, driver: CallerId, change: impl FnOnce(&mut Job)) {
        self.resize(driver, |job| {
            change(job);
            job.output.shrink_to(MAX_JOB_BYTES);
        });
        if self.output_bytes > MAX_ALL_BYTES {
            self.make_room();
        }
    }

    fn resize(&mut self, driver: CallerId, change: impl FnOnce(&mut Job)) {
        let Some(job) = self.by_driver.get_mut(&driver) else { return };
        self.output_bytes -= job.output.size_bytes();
        change(job);
        self.output_bytes += job.output.size_bytes();
    }

    /// The largest output is halved, so that a short job's outlasts any flood. An ended job's counts as larger.
    fn make_room(&mut self) {
        const ENDED_WEIGHT: usize = 4;
        let weight = |job: &Job| job.output.size_bytes() * if job.ending.is_some() { ENDED_WEIGHT } else { 1 };
        let Some((driver, _)) = self.by_driver.iter().max_by_key(|(_, job)| weight(job)) else { return };
        self.resize(*driver, |Job { output, .. }| {
            let size_bytes = output.size_bytes();
            output.shrink_to(size_bytes / 2);
            if output.size_bytes() == size_bytes {
                output.clear();
            }
        });
    }
}

/// Whether an ended job's actors may still be at work.
fn may_linger(tables: &Tables, driver: CallerId) -> bool {
    tables.format >= LINGERS_SINCE && orphan_sets::has_wards(tables, driver)
}

fn drop_oldest(tables: &mut Tables) {
    let ended = tables.jobs.by_driver.iter().filter_map(|(driver, job)| Some((job.ending.as_ref()?.at_ms, *driver)));
    if ended.clone().count() > MAX_ENDED_JOBS
        && let Some((_, oldest)) = ended.filter(|(_, driver)| !may_linger(tables, *driver)).min()
    {
        tables.jobs.remove(oldest);
    }
}

impl Job {
    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    pub fn has_succeeded(&self) -> bool {
        self.results.and_then(|(_, last)| self.exits.get(&last.task)).is_some_and(|(_, exit)| *exit == Exit::Status(0))
    }

    /// Since its end, its actors have been asked for their room, and have kept it.
    pub fn is_in_the_way(&self) -> bool {
        let since_end = self.turn.as_ref().zip(self.ending.as_ref()).filter(|(turn, end)| turn.since_ms > end.at_ms);
        since_end.is_some_and(|(turn, _)| turn.standing == Standing::Unparkable)
    }
}

/// `None` until its script has been submitted. An ending that is not saved yet is left out.
pub fn report(tables: &Tables, driver: CallerId, is_saved: impl Fn(Lsn) -> bool) -> Option<JobReport> {
    let job = tables.jobs.get(driver)?;
    let (id, result) = job.results?;
    let ending = job.ending.clone().filter(|_| is_saved(job.ended_at));
    // A successor's result comes by way of the shard that made it, and may overtake its note.
    let ending = ending.map(|ending| match job.exits.get(&result.task).filter(|_| ending.failure.is_none()) {
        Some(&(at_ms, exit)) => Ending { at_ms, exit: Some(exit), failure: None },
        None => ending,
    });
    Some(JobReport {
        driver,
        id,
        result,
        is_readable: tables.objects.contains(id)
            && !tables.objects.value(id).is_some_and(|(it, _)| matches!(it.body, Body::Failure(Failure::Expired))),
        description: job.description.clone(),
        program: tables.job_identities.program_of(driver),
        submitted_ms: job.submitted_ms,
        is_stopped: job.is_stopped,
        pause: tables.sources.pause_of(driver).filter(|_| ending.is_none()).map(str::to_owned),
        ending,
        // One that was parked as it ended has gone on.
        turn: job.turn.clone().filter(|it| !it.standing.is_parked() || tables.jobs.parked.contains(&driver)),
        may_have_actors: orphan_sets::has_wards(tables, driver),
    })
}

pub(super) fn receive(d: &mut Delivery, driver: CallerId, JobNote { at_ms, news }: JobNote) {
    let (jobs, lsn) = (&mut d.tables.jobs, d.lsn);
    if let JobNews::Submitted(description) = news {
        let (results, exits, is_stopped, ending, ended_at, output, turn) = Default::default();
        let (submitted_ms, heard_ms) = (at_ms, at_ms);
        let job =
            Job { description, submitted_ms, heard_ms, results, exits, is_stopped, ending, ended_at, output, turn };
        jobs.by_driver.entry(driver).or_insert(job);
        return;
    }
    let Some(job) = jobs.by_driver.get_mut(&driver) else { return };
    job.heard_ms = job.heard_ms.max(at_ms);
    match news {
        JobNews::Submitted(_) | JobNews::PrintedAt { .. } => {}
        JobNews::Identified(program) => {
            d.tables.job_identities.add(driver, program);
            d.tables.script_lines.entry(driver).or_default();
        }
        JobNews::Runs(result) => await_result(d, driver, result),
        JobNews::Wrote { run, stream, offset, bytes } => {
            let lines = d.tables.script_lines.get_mut(&driver);
            jobs.write(driver, |job| job.output.add_of_script(lsn, (run, stream), offset, (at_ms, bytes), lines))
        }
        JobNews::Printed { key, stream, source, actor, text } => {
            if key == 0 || job.output.is_news(key) {
                let entry = Entry { at_ms, stream, origin: Origin::Worker { source, actor }, bytes: text.into() };
                jobs.write(driver, |job| job.output.add(lsn, &entry));
            }
        }
        JobNews::Exited { run, exit } => {
            job.exits.insert(run, (at_ms, exit));
            jobs.write(driver, |job| job.output.end_script(lsn, at_ms, d.tables.script_lines.get_mut(&driver)));
        }
        JobNews::Stopped => job.is_stopped |= !job.has_ended(),
        JobNews::Deleted if job.has_ended() => {
            jobs.remove(driver);
            if may_linger(d.tables, driver) {
                d.tables.deleted_jobs.insert(driver);
                d.effects.push(Effect::JobEnded(driver));
            }
        }
        JobNews::Challenged if job.results.is_none() => {
            note_departure(d, driver);
            orphan_sets::expel_own(d, driver);
        }
        JobNews::Deleted | JobNews::Challenged => {}
        JobNews::Queued { ticket, value, claim } => {
            if job.turn.is_none() && ticket.task.caller == driver && !d.tables.objects.contains(ticket) {
                job.turn = Some(Turn { claim, standing: Standing::Queued, since_ms: at_ms });
                jobs.tickets.insert(driver, (ticket, value));
                d.tables.objects.create(ticket);
            }
        }
        JobNews::Stands(standing) => stand(d, driver, standing, at_ms),
    }
    if d.tables.jobs.get(driver).is_none() {
        job_identities::forget(d, driver);
    }
}

fn stand(d: &mut Delivery, driver: CallerId, standing: Standing, at_ms: u64) {
    let (may_linger, jobs) = (may_linger(d.tables, driver), &mut d.tables.jobs);
    let Some(job) = jobs.by_driver.get_mut(&driver).filter(|job| !job.has_ended() || may_linger) else { return };
    let former = match job.has_ended() {
        true if jobs.parked.contains(&driver) => Standing::Parked,
        true => Standing::Running,
        false => job.turn.as_ref().map_or(Standing::Running, |turn| turn.standing),
    };
    let text = match (former, standing) {
        (Standing::Running, Standing::Parked) if job.has_ended() => {
            Some("the job's actors are still busy, and are being parked while other work wants their room\n")
        }
        (Standing::Parked, Standing::Unparkable) if job.has_ended() => None,
        (Standing::Queued, Standing::Running) => None,
        (Standing::Running, Standing::Parked | Standing::MadeWay { .. }) => {
            Some("the job is being parked, to make room for a more urgent one\n")
        }
        (Standing::Running, Standing::Yielded { .. }) => {
            Some("the job is being parked, since it and another each hold what the other waits for, or to make room\n")
        }
        (former, Standing::Running) if former.is_parked() => Some("the job goes on\n"),
        (former, Standing::Unparkable) if former.is_parked() => {
            Some("the job goes on, since it could not give up all that it holds, or another program waits for it\n")
        }
        _ => return,
    };
    let claim = job.turn.take().map(|turn| turn.claim).unwrap_or_default();
    let is_plain = standing == Standing::Running && claim == Claim::default();
    job.turn = (!is_plain).then_some(Turn { claim, standing, since_ms: at_ms });
    if let Some(text) = text {
        let entry = Entry { at_ms, stream: Stream::Stderr, origin: Origin::Engine, bytes: text.into() };
        jobs.write(driver, |job| job.output.add(d.lsn, &entry));
    }
    end_wait(d, driver, true);
    d.tables.jobs.parked.extend(standing.is_parked().then_some(driver));
}

fn end_wait(d: &mut Delivery, driver: CallerId, may_run: bool) {
    let Tables { jobs, objects, .. } = &mut *d.tables;
    jobs.parked.remove(&driver);
    if let Some((ticket, value)) = jobs.tickets.remove(&driver) {
        objects.seal(ticket, if may_run { Value::inline(value) } else { Failure::Expired.into() }, Marks::at(d.lsn));
        objects.release_all([ticket]);
    }
}

/// One that has not got as far as its script never was a job.
pub(super) fn note_departure(d: &mut Delivery, driver: CallerId) {
    if d.tables.jobs.get(driver).is_some_and(|job| job.results.is_none()) {
        end_wait(d, driver, false);
        d.tables.jobs.remove(driver);
        job_identities::forget(d, driver);
    }
}

fn await_result(d: &mut Delivery, driver: CallerId, result: ObjectId) {
    let Tables { jobs, objects, .. } = &mut *d.tables;
    let job = jobs.by_driver.get_mut(&driver).expect("its caller has found it");
    let earlier = job.results.map(|(_, last)| last);
    if earlier == Some(result) || jobs.awaited.contains_key(&result) {
        return;
    }
    (job.results, job.ending) = (Some((job.results.map_or(result, |(first, _)| first), result)), None);
    objects.hold(result);
    objects.release_all(earlier.filter(|earlier| jobs.awaited.remove(earlier).is_some()));
    jobs.awaited.insert(result, driver);
    if !objects.want(result, None) {
        note_sealed(d, result);
    }
}

pub(super) fn note_sealed(d: &mut Delivery, result: ObjectId) {
    let Tables { jobs, objects, script_lines, .. } = &mut *d.tables;
    let Some(driver) = jobs.awaited.remove(&result) else { return };
    let failure = objects.value(result).and_then(|(value, _)| match &value.body {
        Body::Failure(failure) => Some(failure.to_string()),
        _ => value.is_error.then(|| "its script could not be started; `upwell wait` says why".to_owned()),
    });
    jobs.write(driver, |job| {
        (job.ending, job.ended_at) = (Some(Ending { at_ms: job.heard_ms, exit: None, failure }), d.lsn);
        job.output.end_script(d.lsn, job.heard_ms, script_lines.get_mut(&driver));
    });
    objects.release_all([result]);
    drop_oldest(d.tables);
    end_wait(d, driver, false);
    job_identities::forget_unlisted(d);
    d.tables.sources.note_end(driver);
    d.effects.push(Effect::JobEnded(driver));
}
