//! The modules that a program has imported and that its driver had not foreseen. Its driver's shard keeps the first
//! source that any worker offers for each, so that all of them run the same. See journal/a-job-keeps-its-code.md.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{CallerId, SourceOffer, TaskId, Value, codec};

use super::delivery::Delivery;
use super::leases::Leases;

const MAX_BYTES_PER_PROGRAM: usize = 16 << 20;
/// `upwell submit` leaves this among its sources.
const JOB_NOTE: &str = "<job>";
/// The notes of a job that pauses at errors, as `_core/pauses.py` has them.
const PAUSE_NOTE: &str = "<pause>";
const STEP_NOTE: &str = "<step>";
const LEFT_NOTE: &str = "<left>";
const ANSWER_NOTE: &str = "<answer>";
const PLAN_NOTE: &str = "<plan>";
const END_NOTE: &str = "<ended>";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sources(BTreeMap<CallerId, ProgramSources>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct ProgramSources {
    by_key: BTreeMap<String, Bytes>,
    size_bytes: u64,
    /// The ticks of the retention period since there was last any sign of the program.
    idle_ticks: u8,
}

impl Sources {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn is_submitter(&self, driver: CallerId) -> bool {
        self.0.get(&driver).is_some_and(|sources| sources.by_key.contains_key(JOB_NOTE))
    }

    /// Why the job waits for an answer, if it does.
    pub(super) fn pause_of(&self, driver: CallerId) -> Option<&str> {
        let notes = &self.0.get(&driver)?.by_key;
        let keys_from = |prefix: &str| notes.range(prefix.to_owned()..).map(|(key, _)| key);
        let answers = keys_from(ANSWER_NOTE).take_while(|key| key.starts_with(ANSWER_NOTE)).count();
        let prefix = format!("{STEP_NOTE}{answers:06}");
        let mut steps = keys_from(&prefix).map_while(|key| Some((key, key.strip_prefix(&prefix)?))).peekable();
        if steps.peek().is_none() {
            // Format 38 named no steps.
            let prefix = format!("{PAUSE_NOTE}{answers:06}");
            return keys_from(&prefix).next()?.strip_prefix(&prefix);
        }
        let (waiting, _) = steps.find(|(_, step)| !notes.contains_key(&format!("{LEFT_NOTE}{answers:06}{step}")))?;
        str::from_utf8(&notes[waiting]).ok()
    }

    /// Nobody will answer a pause of this job any more.
    pub(super) fn note_end(&mut self, driver: CallerId) {
        if let Some(sources) = self.0.get_mut(&driver).filter(|it| it.by_key.contains_key(PLAN_NOTE)) {
            sources.by_key.insert(END_NOTE.to_owned(), Bytes::new());
        }
    }

    pub(super) fn age(&mut self, leases: &Leases) {
        self.0.retain(|driver, sources| leases.age_program(*driver, &mut sources.idle_ticks));
    }

    /// Returns all whose keys begin with the offer's.
    fn settle(&mut self, SourceOffer { driver, key, source }: SourceOffer) -> Vec<(&String, &Bytes)> {
        if let Some(source) = source {
            let sources = self.0.entry(driver).or_default();
            let size_bytes = sources.size_bytes + (key.len() + source.len()) as u64;
            if size_bytes <= MAX_BYTES_PER_PROGRAM as u64 && !sources.by_key.contains_key(&key) {
                sources.size_bytes = size_bytes;
                // A copy, since the offer is a slice of a whole batch of the log.
                sources.by_key.insert(key.clone(), Bytes::copy_from_slice(&source));
            }
        }
        let Some(sources) = self.0.get_mut(&driver) else { return Vec::new() };
        sources.idle_ticks = 0;
        sources.by_key.range(key.clone()..).take_while(|(other, _)| other.starts_with(&key)).collect()
    }
}

pub(super) fn receive(d: &mut Delivery, task: TaskId, offer: SourceOffer) {
    let found = codec::encode(&d.tables.sources.settle(offer));
    d.answer(task, Value::inline(found));
}
