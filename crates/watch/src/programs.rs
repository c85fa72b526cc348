//! Users' jobs, past and present, and how far each of their functions has got. One job is all that one driver
//! started.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use upwell_protocol::jobs::JobReport;
use upwell_protocol::watch::{Account, Finished};
use upwell_protocol::{CallerId, Incarnation};

use crate::jobs;
use crate::line::Sighting;
use crate::listing::{SCRIPT_CLASS, SCRIPT_METHOD};

/// Beyond this, the one that has been idle longest is forgotten.
const MAX_PROGRAMS: usize = 200;
/// What `_commands/jobs.py` calls its driver.
const COMMAND_NAME: &str = "<upwell>";
/// The task of `_worker/checkpoint/image/machines.py`.
const CHECK_FUNCTION: &str = "check_snapshot";

/// What nodes have counted. It outlasts them, for as long as the watcher runs.
#[derive(Default)]
pub(crate) struct Programs(BTreeMap<CallerId, Program>);

struct Program {
    name: Option<String>,
    first_s: f64,
    last_s: f64,
    finished: BTreeMap<Incarnation, Vec<(String, Finished)>>,
}

#[derive(Clone, Default, Serialize)]
pub struct ProgramRow {
    pub driver: String,
    pub name: Option<String>,
    /// "running" while it has unfinished work, else "idle" while its driver is connected, and else "ended". A submitted
    /// job goes by its script: "queued", "running", "parked" or "paused", and then "ended" with status 0, or "failed" or "stopped".
    pub state: &'static str,
    /// Only a submitted job has these four. The first is the ID by which its own code knows it.
    pub job_id: Option<String>,
    pub owner: Option<String>,
    pub command: Option<String>,
    pub exit_status: Option<u8>,
    pub started_s: Option<f64>,
    pub ended_s: Option<f64>,
    pub last_active_s: Option<f64>,
    pub functions: Vec<FunctionRow>,
}

#[derive(Clone, Default, Serialize)]
pub struct FunctionRow {
    pub function: String,
    pub succeeded: u64,
    pub failed: u64,
    pub running: u64,
    pub waiting: u64,
    pub took_us: u64,
}

impl ProgramRow {
    fn of_submitted(self, job: &JobReport) -> Self {
        ProgramRow {
            name: Some(jobs::name(job).into()),
            state: jobs::state(job),
            job_id: job.program.clone(),
            owner: Some(job.description.owner.clone()),
            command: Some(job.description.command.clone()),
            exit_status: jobs::exit_status(job),
            started_s: Some(job.submitted_ms as f64 / 1e3),
            ended_s: job.ending.as_ref().map(|ending| ending.at_ms as f64 / 1e3),
            ..self
        }
    }
}

impl Programs {
    pub fn hear(&mut self, sighting: &Sighting) {
        for report in &sighting.seen.account.programs {
            let (first_s, last_s) = (sighting.when(report.first_at_us), sighting.when(report.last_at_us));
            let new = Program { name: None, first_s, last_s, finished: BTreeMap::new() };
            let program = self.0.entry(report.driver).or_insert(new);
            program.name = report.name.clone().or(program.name.take());
            (program.first_s, program.last_s) = (program.first_s.min(first_s), program.last_s.max(last_s));
            program.finished.insert(sighting.seen.incarnation, report.functions.clone());
        }
        while self.0.len() > MAX_PROGRAMS {
            let idlest = self.0.iter().min_by(|a, b| a.1.last_s.total_cmp(&b.1.last_s)).map(|(driver, _)| *driver);
            self.0.retain(|driver, _| Some(*driver) != idlest);
        }
    }

    /// `present` is what each living node last said. Those that have not ended come first, and then the latest.
    pub fn rows<'a>(
        &'a self,
        present: impl Iterator<Item = &'a Account>,
        submitted: impl Iterator<Item = &'a JobReport>,
    ) -> Vec<ProgramRow> {
        let mut functions = BTreeMap::<CallerId, BTreeMap<&str, FunctionRow>>::new();
        for (driver, program) in &self.0 {
            let rows = functions.entry(*driver).or_default();
            for (name, finished) in program.finished.values().flatten() {
                let row = rows.entry(name).or_default();
                row.succeeded += finished.succeeded;
                row.failed += finished.failed;
                row.took_us += finished.took_us;
            }
        }
        let mut connected = BTreeSet::new();
        for account in present {
            connected.extend(account.drivers.iter().copied());
            for backlog in &account.backlog {
                let row = functions.entry(backlog.driver).or_default().entry(&backlog.function).or_default();
                row.running += backlog.running;
                row.waiting += backlog.unfinished.saturating_sub(backlog.running);
            }
        }
        let submitted: BTreeMap<_, _> = submitted.map(|job| (job.driver, job)).collect();
        // A driver that did nothing was no job, and a worker that asks whether its image would fit elsewhere is no driver.
        functions.retain(|driver, functions| {
            submitted.contains_key(driver)
                || !(functions.keys().all(|name| *name == CHECK_FUNCTION) || self.is_upwells_own(*driver))
        });
        submitted.keys().for_each(|driver| _ = functions.entry(*driver).or_default());
        let rows = functions.into_iter().map(|(driver, functions)| {
            let row = self.row(driver, functions, connected.contains(&driver));
            submitted.get(&driver).map_or(row.clone(), |job| row.of_submitted(job))
        });
        let mut rows: Vec<_> = rows.collect();
        let rank = |row: &ProgramRow| (row.ended_s.is_some(), -row.started_s.unwrap_or(f64::MAX));
        rows.sort_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("times are numbers"));
        rows
    }

    /// It is that of a command. That of `upwell submit` is a job only while its shard lists it as one.
    pub fn is_upwells_own(&self, driver: CallerId) -> bool {
        self.0.get(&driver).is_some_and(|program| program.name.as_deref() == Some(COMMAND_NAME))
    }

    fn row(&self, driver: CallerId, functions: BTreeMap<&str, FunctionRow>, is_connected: bool) -> ProgramRow {
        let program = self.0.get(&driver);
        let state = match functions.values().any(|row| row.running + row.waiting > 0) {
            true => "running",
            false if is_connected => "idle",
            false => "ended",
        };
        let own =
            functions.into_iter().filter(|(name, _)| ![SCRIPT_CLASS, SCRIPT_METHOD, CHECK_FUNCTION].contains(name));
        ProgramRow {
            driver: driver.to_string(),
            name: program.and_then(|program| program.name.clone()),
            state,
            started_s: program.map(|program| program.first_s),
            ended_s: program.map(|program| program.last_s).filter(|_| state == "ended"),
            last_active_s: program.map(|program| program.last_s),
            functions: own.map(|(name, row)| FunctionRow { function: name.to_owned(), ..row }).collect(),
            ..ProgramRow::default()
        }
    }
}
