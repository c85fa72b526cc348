//! Counts the finished work of each driver's program, by function. Only watchers read it.

use std::cmp::Reverse;

use upwell_protocol::watch::{Finished, ProgramReport};
use upwell_protocol::{CallerId, Map, Spec, Time};

/// Beyond this, the one that has been idle longest is forgotten.
const MAX_PROGRAMS: usize = 128;
/// A program may make up names without end. Those beyond this many are counted together.
const MAX_FUNCTIONS: usize = 128;
const OTHER_FUNCTIONS: &str = "(others)";
const MAX_NAME_CHARS: usize = 128;

#[derive(Default)]
pub(crate) struct Programs(Map<CallerId, Program>);

#[derive(Default)]
struct Program {
    name: Option<String>,
    first_at: Time,
    last_at: Time,
    functions: Map<String, Finished>,
}

impl Programs {
    pub fn note_name(&mut self, now: Time, driver: CallerId, name: &str) {
        self.program(now, driver).name = Some(name.chars().take(MAX_NAME_CHARS).collect());
    }

    pub fn note_end(&mut self, now: Time, spec: &Spec, took_us: u32, has_failed: bool) {
        let functions = &mut self.program(now, spec.driver).functions;
        let name = if functions.len() < MAX_FUNCTIONS || functions.contains_key(&spec.label) {
            &spec.label
        } else {
            OTHER_FUNCTIONS
        };
        let finished = match functions.get_mut(name) {
            Some(finished) => finished,
            None => functions.entry(name.to_owned()).or_default(),
        };
        *(if has_failed { &mut finished.failed } else { &mut finished.succeeded }) += 1;
        finished.took_us += u64::from(took_us);
    }

    pub fn report(&self, limit: usize) -> Vec<ProgramReport> {
        let mut latest: Vec<_> = self.0.iter().collect();
        latest.sort_by_key(|(_, program)| Reverse(program.last_at));
        let reports = latest.into_iter().take(limit).map(|(driver, program)| ProgramReport {
            driver: *driver,
            name: program.name.clone(),
            first_at_us: program.first_at.0,
            last_at_us: program.last_at.0,
            functions: program.functions.iter().map(|(name, finished)| (name.clone(), *finished)).collect(),
        });
        reports.collect()
    }

    fn program(&mut self, now: Time, driver: CallerId) -> &mut Program {
        if self.0.len() == MAX_PROGRAMS && !self.0.contains_key(&driver) {
            let idlest = self.0.iter().min_by_key(|(_, program)| program.last_at).map(|(driver, _)| *driver);
            self.0.retain(|driver, _| Some(*driver) != idlest);
        }
        let program = self.0.entry(driver).or_insert_with(|| Program { first_at: now, ..Program::default() });
        program.last_at = now;
        program
    }
}
